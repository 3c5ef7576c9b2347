"""Each violation of the rule for payment ids that is planted in a true record is reported."""

import uuid
from dataclasses import replace
from pathlib import Path

import pytest
from planting import EditedRecord
from vatrena.v1 import ledger_pb2

from promise_check.check import check_record
from promise_check.payment_ids import DAY_MS, IdClaims, IdWindow
from promise_check.record import FinalCollection, SubmitAnswer
from promise_check.transaction import CANCELLATION, Details, Kind, Operation, Outcome
from promise_check.wallet import Wallet

UETR = uuid.UUID("8a562c67-ca16-48ba-b074-65581be6f011")
REFERENCE = Details(0, reference="X")
BOTH_IDS = Details(0, UETR.bytes, "X")
OVERDRAFT = Outcome.INSUFFICIENT_FUNDS


def append_overdraft(
    record: EditedRecord, details: Details, outcome: int, *, is_void: bool = False
) -> None:
    *_, payee, payer, _ = record.find_last(FinalCollection).accounts
    payment = Operation(Kind.PAY, payee, 10**15, record.genesis.currencies[0].code)
    wallet = Wallet(record.genesis, {}, Path(), run_id=0, account_count=0)
    data = wallet.sign_operation(payer, CANCELLATION if is_void else payment, details=details)
    record.append_block(data, outcome)


def find_duplicate(record: EditedRecord) -> tuple[SubmitAnswer, ledger_pb2.SubmitResponse]:
    parse = ledger_pb2.SubmitResponse.FromString
    answer = record.find_last(SubmitAnswer, lambda event: parse(event.response).settlement.holders)
    return answer, parse(answer.response)


@pytest.mark.parametrize(
    ("resending", "expected_code"),
    [
        (BOTH_IDS, "23"),
        (Details(0, instruction_id="X"), "24"),
        (Details(0, reference=UETR.hex.upper()), "22"),
    ],
    ids=["unchanged", "moved", "respelled"],
)
def test_executed_resending_is_reported(
    record: EditedRecord, resending: Details, expected_code: str
) -> None:
    append_overdraft(record, BOTH_IDS, OVERDRAFT)
    append_overdraft(record, resending, OVERDRAFT)
    record.assert_violation("P6", f"outcomes 01, but the replay gives {expected_code}")


def test_duplicate_that_does_not_claim_its_added_id_is_reported(record: EditedRecord) -> None:
    append_overdraft(record, REFERENCE, OVERDRAFT)
    append_overdraft(record, BOTH_IDS, Outcome.DUPLICATE + 2)
    append_overdraft(record, Details(0, reference="x"), OVERDRAFT)
    assert check_record(record.events).violations == []
    append_overdraft(record, Details(0, UETR.bytes), OVERDRAFT)
    record.assert_violation("P6", "outcomes 01, but the replay gives 21")


def test_payment_after_its_void_is_reported(record: EditedRecord) -> None:
    append_overdraft(record, REFERENCE, Outcome.VOIDED, is_void=True)
    append_overdraft(record, REFERENCE, OVERDRAFT)
    record.assert_violation("P6", "outcomes 01, but the replay gives 22")


def test_executed_date_after_tomorrow_is_reported(record: EditedRecord) -> None:
    today = record.blocks[-1].header.timestamp_ms // DAY_MS
    append_overdraft(record, replace(REFERENCE, business_date=today + 3), OVERDRAFT)
    record.assert_violation("P6", "outcomes 01, but the replay gives 88")


def test_omitted_holder_is_reported(record: EditedRecord) -> None:
    answer, response = find_duplicate(record)
    del response.settlement.holders[-1]
    record.events.append(replace(answer, response=response.SerializeToString()))
    record.assert_violation("answers", "are not the replay's")


def test_holder_in_place_of_the_own_receipt_is_reported(record: EditedRecord) -> None:
    answer, response = find_duplicate(record)
    forged = ledger_pb2.SubmitResponse(tag=response.tag, settlement=response.settlement.holders[0])
    record.events.append(replace(answer, response=forged.SerializeToString()))
    record.assert_violation("answers", "unrelated receipt")


def test_claim_lapses_one_window_after_its_last_sending() -> None:
    claims, window, masks = IdClaims(), IdWindow(), []
    for day in (100, 102, 104, 107):
        window = window.advance_to(day * DAY_MS, retention_days=2)
        masks.append(claims.claim_ids(replace(REFERENCE, business_date=day), window))
    assert masks == [0, 2, 2, 0]


def test_longer_window_accepts_no_forgotten_date() -> None:
    window = IdWindow().advance_to(100 * DAY_MS, retention_days=2)
    assert not window.accepts_date(None)
    window = window.advance_to(101 * DAY_MS, retention_days=None)
    assert list(filter(window.accepts_date, range(200))) == [98, 99, 100, 101, 102]
    assert window.accepts_date(None)
