"""A true record passes, and each violation that is planted in it is reported."""

from dataclasses import replace
from pathlib import Path

import pytest
from planting import EditedRecord
from vatrena.v1 import ledger_pb2

from promise_check.certificate import COMMIT_DOMAIN, RESULT_DOMAIN, STATE_DOMAIN
from promise_check.check import check_record
from promise_check.encoding import MerklePath, Reader, compute_root, encode_integer
from promise_check.proofs import ReceiptVerifier, verify_account_proof
from promise_check.record import (
    COLLECTOR,
    BalanceCall,
    Expectations,
    FinalCollection,
    ForbiddenCall,
    LogCall,
    LogRead,
    LookupCall,
    PaymentCall,
    PaymentFileCall,
    SettlementExpected,
    SubmitAnswer,
    UnaryRead,
    ValidatorReport,
)
from promise_check.transaction import Kind, Operation, Outcome, Transaction
from promise_check.wallet import Wallet

SINGLE_LEAF_PATH = encode_integer(0, 4) + encode_integer(1, 4) + encode_integer(0, 4)
# The last bytes of an `Account`: balance, credit limit, frozen flag and digest of the sequences.
BALANCE_OFFSET_FROM_END = 8 + 8 + 1 + 32


def sign_payment(record: EditedRecord, amount: int = 1, secret_key: bytes = b"") -> bytes:
    """Sign a payment of a recorded account under a sequence that it has not used."""
    *_, payee, payer, _ = record.find_last(FinalCollection).accounts
    payment = Operation(Kind.PAY, payee, amount, record.genesis.currencies[0].code)
    wallet = Wallet(record.genesis, {}, Path(), run_id=0, account_count=0, client_index=255)
    return wallet.sign_operation(payer, payment, secret_key=secret_key)


def add_certified_head(record: EditedRecord, height: int) -> None:
    statement = bytes(16) + encode_integer(height) + bytes(32)
    head = ledger_pb2.GetHeadResponse(
        certificate=record.certify_statement(COMMIT_DOMAIN, statement)
    )
    record.add_read("GetHead", ledger_pb2.GetHeadRequest(), head)


def find_account_read(record: EditedRecord) -> UnaryRead:
    return record.find_last(UnaryRead, lambda read: read.client == COLLECTOR)


def find_final_payment(record: EditedRecord) -> PaymentCall:
    return record.find_last(
        PaymentCall, lambda call: call.status == "final" and call.outcome != "sequence_used"
    )


def test_true_record_has_no_violation(record: EditedRecord) -> None:
    assert check_record(record.events).violations == []


def test_correct_appended_block_is_no_violation(record: EditedRecord) -> None:
    block_count = check_record(record.events).counts["blocks"]
    record.append_block(sign_payment(record, 10**15), Outcome.INSUFFICIENT_FUNDS)
    findings = check_record(record.events)
    assert (findings.violations, findings.counts["blocks"]) == ([], block_count + 1)


def test_lost_receipts_are_reported(record: EditedRecord) -> None:
    record.remove_events(LogRead, lambda read: read.client == COLLECTOR)
    items = record.final_read.items
    record.events.append(replace(record.final_read, items=items[: len(items) // 2]))
    record.assert_violation("P1", "is not in block", "is lost")


def test_fork_is_reported_even_if_a_byzantine_validator_shows_it(record: EditedRecord) -> None:
    record.events.append(Expectations(byzantine=[0]))
    add_certified_head(record, 5)
    record.assert_violation("P2", "block 5 is 0000")


def test_fork_on_a_disk_is_reported(record: EditedRecord) -> None:
    height = len(record.blocks)
    report = record.find_last(ValidatorReport)
    record.change_event(report, audit_height=height, audit_block_hash=bytes(32))
    record.assert_violation("P2", f"block {height} is 0000")


def test_gap_in_a_stream_is_reported_unless_its_sender_is_byzantine(record: EditedRecord) -> None:
    record.events.append(replace(record.final_read, client="raw", from_height=2))
    record.assert_violation("P3", "block 1, expected 2")
    record.events.append(Expectations(byzantine=[record.final_read.validator]))
    assert check_record(record.events).violations == []


def test_changed_batch_is_reported(record: EditedRecord) -> None:
    items = list(record.final_read.items)
    parse = ledger_pb2.ReadLogResponse.FromString
    index = next(i for i, item in enumerate(items) if parse(item).HasField("batch"))
    items[index] = items[index][:-1] + bytes([items[index][-1] ^ 1])
    record.change_event(record.final_read, items=items)
    record.assert_violation("P3", "does not match its header")


def test_invalid_certificate_is_reported(record: EditedRecord) -> None:
    certificate = record.certify_statement(RESULT_DOMAIN, bytes(56))
    response = ledger_pb2.GetHeadResponse(certificate=certificate)
    record.add_read("GetHead", ledger_pb2.GetHeadRequest(), response)
    record.assert_violation("P3", "invalid vatrena/1/commit-vote signature")


def test_stale_account_proof_is_reported(record: EditedRecord) -> None:
    read = find_account_read(record)
    request = ledger_pb2.GetAccountRequest.FromString(read.request)
    request.minimum_height = len(record.blocks) + 1
    record.change_event(read, request=request.SerializeToString())
    record.assert_violation("P3", "stale answer")


def test_false_absences_are_reported(record: EditedRecord) -> None:
    instruction = find_final_payment(record).instruction
    payer, sequence = instruction.payer, instruction.sequence
    head = record.blocks[-1].header
    absence = ledger_pb2.Absence(height=head.ref.height, timestamp_ms=head.timestamp_ms)
    lookup = ledger_pb2.GetSettlementRequest(payer=payer, sequence=sequence)
    record.add_read("GetSettlement", lookup, ledger_pb2.GetSettlementResponse(absence=absence))
    request = ledger_pb2.GetAccountRequest(name=payer)
    record.add_read("GetAccount", request, ledger_pb2.GetAccountResponse(absence=absence))
    record.assert_violation("P3", "the settlement of", f"account {payer} is denied")


def test_absence_without_signatures_is_reported(record: EditedRecord) -> None:
    head = record.blocks[-1].header
    absence = ledger_pb2.Absence(
        height=head.ref.height, timestamp_ms=head.timestamp_ms, signatures=bytes(4)
    )
    request = ledger_pb2.GetAccountRequest(name="no-such-account", nonce=bytes(16))
    record.add_read("GetAccount", request, ledger_pb2.GetAccountResponse(absence=absence))
    record.assert_violation("P3", "vatrena/4/assertion certificate")


def test_incomplete_feed_pages_are_reported(record: EditedRecord) -> None:
    parse = ledger_pb2.GetFeedResponse.FromString
    read = record.find_last(
        UnaryRead, lambda e: e.method == "GetFeed" and parse(e.response).entries
    )
    page = parse(read.response)
    del page.entries[-1]
    record.events.append(replace(read, response=page.SerializeToString()))
    request = ledger_pb2.GetFeedRequest.FromString(read.request)
    request.account = "no-such-account"
    record.add_read("GetFeed", request, ledger_pb2.GetFeedResponse(ranges=page.ranges))
    record.assert_violation("P3", "are not the replay's", "invalid vatrena/4/assertion signature")


def test_gap_between_streamed_pages_is_reported(record: EditedRecord) -> None:
    parse = ledger_pb2.GetFeedResponse.FromString
    read = record.find_last(
        UnaryRead, lambda e: e.method == "FollowFeed" and parse(e.response).entries
    )
    request = ledger_pb2.GetFeedRequest.FromString(read.request)
    request.start.Clear()
    record.change_event(read, request=request.SerializeToString())
    record.assert_violation("P3", "invalid vatrena/4/assertion signature")


def test_certificate_of_another_epoch_is_reported(record: EditedRecord) -> None:
    ref = record.blocks[0].header.ref
    statement = b"".join(map(encode_integer, (ref.view, ref.round, ref.height))) + ref.hash
    certificate = record.certify_statement(COMMIT_DOMAIN, statement, epoch=1)
    response = ledger_pb2.GetHeadResponse(certificate=certificate)
    record.add_read("GetHead", ledger_pb2.GetHeadRequest(), response)
    record.assert_violation("P2", "certified in epoch 1, expected 0")


def test_answer_to_a_forbidden_call_is_reported(record: EditedRecord) -> None:
    record.change_event(record.find_last(ForbiddenCall), status="OK")
    record.assert_violation("P10", "answered")


def test_shipped_reads_that_go_backwards_are_reported(record: EditedRecord) -> None:
    call = find_final_payment(record)
    payer, sequence, client = call.instruction.payer, call.instruction.sequence, call.client
    second_block = [2, record.blocks[1].header.ref.hash, ["expired"]]
    record.events += [
        BalanceCall(payer, 0, call.height - 1, client=client),
        BalanceCall(payer, None, client=client),
        LookupCall(payer, sequence, b"", client=client),
        LogCall(1, [second_block], is_complete=True, client=client),
    ]
    record.assert_violation(
        "P3",
        "balance at height",
        "is denied",
        "is reported as unused",
        "block 2 follows block 0",
        "has other outcomes",
        "the log ends at 2",
    )


def test_view_change_under_slow_bulk_links_is_reported(record: EditedRecord) -> None:
    record.events.append(Expectations(stable_view_since_ms=0))
    record.assert_violation("P4", "only bulk links were slow")


def test_validator_that_does_not_recover_is_reported(record: EditedRecord) -> None:
    record.remove_events(LogRead, lambda read: read.validator == 1)
    record.remove_events(UnaryRead, lambda read: read.validator == 2)
    record.remove_events(SubmitAnswer, lambda answer: answer.validator == 3)
    record.assert_violation(
        "P5",
        "validator 1 did not serve the whole log",
        "validator 2 did not prove every account",
        "validator 3 did not commit a payment",
    )


@pytest.mark.parametrize(
    ("field", "value", "promise", "message_part"),
    [
        ("last_phase", "abstaining", "P5", "ended in phase abstaining"),
        ("audit_error", "corrupt batch", "P5", "fails the audit"),
        ("audit_height", 1, "P5", "stores 1 blocks"),
        ("unexpected_exit", "panic", "exit", "panic"),
    ],
)
def test_unhealthy_validator_is_reported(
    record: EditedRecord, field: str, value: object, promise: str, message_part: str
) -> None:
    record.change_event(record.find_last(ValidatorReport), **{field: value})
    record.assert_violation(promise, message_part)


def test_double_debit_is_reported(record: EditedRecord) -> None:
    event = record.find_last(SettlementExpected, lambda event: event.client == COLLECTOR)
    record.append_block(event.transaction, Outcome.SETTLED)
    record.assert_violation("P6", "outcomes 00, but the replay gives 80")


def test_settled_overdraft_is_reported(record: EditedRecord) -> None:
    record.append_block(sign_payment(record, 10**15), Outcome.SETTLED)
    record.assert_violation("P6", "outcomes 00, but the replay gives 01")


def test_payment_with_another_key_is_reported(record: EditedRecord) -> None:
    record.append_block(sign_payment(record, secret_key=bytes(32)), Outcome.SETTLED)
    record.assert_violation("P6", "outcomes 00, but the replay gives 82")


def test_payment_without_signature_is_reported(record: EditedRecord) -> None:
    record.append_block(sign_payment(record)[:-64] + bytes(64), Outcome.SETTLED)
    record.assert_violation("P6", "unauthorized transaction")


def test_contradictory_settlement_receipt_is_reported(record: EditedRecord) -> None:
    data = sign_payment(record)
    call = find_final_payment(record)
    header = ReceiptVerifier(record.genesis).verify_settlement_file(call.receipt_file).header
    transaction = Transaction.decode_bytes(data)
    root = compute_root([compute_root([transaction.id + b"\0"])])
    certificate = record.certify_execution(RESULT_DOMAIN, replace(header, root=root))
    proof = b"\0" + 2 * SINGLE_LEAF_PATH + certificate[:80]
    settlement = ledger_pb2.Settlement(proof=proof, certificate=certificate, transaction=data)
    request = ledger_pb2.GetSettlementRequest(
        payer=transaction.payer, sequence=transaction.sequence
    )
    response = ledger_pb2.GetSettlementResponse(settlement=settlement)
    record.add_read("GetSettlement", request, response)
    record.assert_violation("P6", "expected one of []")


def test_created_money_is_reported(record: EditedRecord) -> None:
    read = find_account_read(record)
    proof = ledger_pb2.GetAccountResponse.FromString(read.response).proof
    proven = verify_account_proof(proof, record.genesis)
    account_length = proof.index(proven.account.key) + 32 + BALANCE_OFFSET_FROM_END
    account = bytearray(proof[:account_length])
    account[-BALANCE_OFFSET_FROM_END] ^= 1
    root = MerklePath.read_from(Reader(SINGLE_LEAF_PATH)).compute_root(bytes(account))
    certificate = record.certify_execution(STATE_DOMAIN, replace(proven.header, root=root))
    forged = bytes(account) + b"\0" + SINGLE_LEAF_PATH + certificate
    request = ledger_pb2.GetAccountRequest(name=proven.name)
    record.add_read("GetAccount", request, ledger_pb2.GetAccountResponse(proof=forged))
    record.assert_violation(
        "P6", f"account {proven.name} at height", "a second certified state root"
    )


def test_wrong_shipped_balance_is_reported(record: EditedRecord) -> None:
    call = record.find_last(BalanceCall, lambda call: call.balance is not None)
    record.change_event(call, balance=10**15)
    record.assert_violation("P6", f"has {10**15} at height")


def test_payment_file_row_that_is_paid_twice_is_reported(record: EditedRecord) -> None:
    # The collector's payments all have an empty remittance.
    payer = record.find_last(FinalCollection).accounts[-2]
    record.events.append(PaymentFileCall(payer, [""], exit_code=4))
    record.events.append(PaymentFileCall(payer, ["never sent"], exit_code=0))
    record.assert_violation("P6", "executed for 1 rows")
    record.assert_violation("reports", "pay-file exited with 0")


def test_silent_breach_of_delta_is_reported(record: EditedRecord) -> None:
    record.remove_events(ValidatorReport, lambda report: report.breach_count > 0)
    record.events.append(Expectations(exceeds_delta=True))
    record.assert_violation("P7", "no validator reported")


def test_misreported_payment_is_reported(record: EditedRecord) -> None:
    call = find_final_payment(record)
    record.change_event(call, outcome="expired")
    record.assert_violation("reports", "is reported as ('expired'")
    record.events.append(PaymentCall(call.instruction, "final", "sequence_used", call.height))
    record.assert_violation("reports", "and then as unused")
    record.remove_events(PaymentCall, lambda other: other.instruction == call.instruction)
    record.events.append(PaymentCall(call.instruction, "error"))
    record.assert_violation("reports", "an error instead of unknown")


@pytest.mark.parametrize(
    ("fields", "message_part"),
    [
        ({"refusal": {"cause": ledger_pb2.REFUSAL_CAUSE_INVALID_SIGNATURE}}, "false refusal"),
        ({"refusal": {"cause": ledger_pb2.REFUSAL_CAUSE_OVERLOADED}}, "refused and ordered"),
        ({"non_final_outcome": Outcome.UNKNOWN_PAYER}, "never had non-final outcome"),
    ],
)
def test_false_answer_is_reported(
    record: EditedRecord, fields: dict[str, object], message_part: str
) -> None:
    parse = ledger_pb2.SubmitResponse.FromString
    answer = record.find_last(
        SubmitAnswer, lambda e: e.client == COLLECTOR and parse(e.response).HasField("commit")
    )
    response = ledger_pb2.SubmitResponse(tag=parse(answer.response).tag)
    response.MergeFrom(ledger_pb2.SubmitResponse(**fields))  # type: ignore[arg-type]
    # One copy of the answer for each time that the transaction may have been sent.
    record.events += [replace(answer, response=response.SerializeToString())] * 10
    record.assert_violation("answers", message_part)


def test_unresolved_payment_is_reported(record: EditedRecord) -> None:
    record.events.append(SettlementExpected(sign_payment(record)))
    record.assert_violation("progress", "got no settlement receipt")


def test_vacuous_record_is_reported(record: EditedRecord) -> None:
    record.remove_events(SubmitAnswer, lambda _: True)
    record.assert_violation("coverage", "no commit receipts")


def test_announcement_of_an_epoch_that_never_began_is_reported(record: EditedRecord) -> None:
    answer, _ = record.find_answer("commit")
    response = ledger_pb2.SubmitResponse(new_epoch=ledger_pb2.NewEpoch(epoch=1))
    record.events.append(replace(answer, response=response.SerializeToString()))
    record.assert_violation("answers", "epoch 1 was announced, the last is 0")
