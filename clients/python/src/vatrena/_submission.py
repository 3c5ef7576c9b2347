"""Submits transactions, looks up their claims, and verifies the answers."""

import collections
import contextlib
import secrets
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from datetime import date

from ._borsh import U64, AccountName, Reference, decode_value, encode_value
from ._connection import Connection
from ._details_codec import EPOCH, convert_to_day
from ._validators import NONCE_BYTES, ValidatorPool
from .assertion import (
    ClaimUnused,
    FollowUpClaim,
)
from .certificate import (
    ResultCertificate,
    ResultHeader,
    verify_assertion,
    verify_certificate,
)
from .change import requires_renewal_proof
from .errors import (
    AccessDeniedError,
    NotSentError,
    OutcomeUnknownError,
    OutsideScopeError,
    QuotaExceededError,
    VatrenaError,
    VerificationError,
)
from .outcome import Outcome, SettlementProof
from .payment import Claim, FollowUp, SequenceClaim
from .receipt import SettlementReceipt
from .status import Answer, compute_claim_date
from .transaction import (
    Transaction,
)
from .v1 import ledger_pb2

# A message of `SubmitBatches` ends with the request that takes it past this size, which keeps it
# within the node's limits. Each request counts `_REQUEST_OVERHEAD_BYTES` extra.
_REQUEST_BATCH_BYTES = 60_000
_REQUEST_OVERHEAD_BYTES = 64
_LAST_ANSWER_KINDS = ("settlement", "non_final_outcome", "unreadable_settlement", "refusal")

# The verified certificates of one stream, which it does not repeat.
_Certificates = dict[ResultHeader, ResultCertificate]


class NoEffectError(OutcomeUnknownError):
    """A quorum of validators reports an outcome that consumed no sequence and no id."""


class UnusableSequenceError(NoEffectError):
    """A quorum reports that the sequence is used, skipped or retired, and gives no receipt."""


def submit_group(
    pool: ValidatorPool, transactions: Sequence[Transaction]
) -> list[Answer | VatrenaError]:
    """Submit each transaction to one validator after another, until its answer is complete.

    An unproven report, or an answer that lacks a holder or the renewal of the ids, counts once a
    quorum has given one.
    """
    pending = dict(enumerate(transactions))
    results: dict[int, Answer | VatrenaError] = {}
    # By epoch, tag and kind of report. The fault limit holds for each epoch alone.
    reporters: dict[tuple[int, int, type], set[int]] = collections.defaultdict(set)
    # The tags whose answers all lack the renewal, and are fewer than a quorum.
    unrenewed_tags: set[int] = set()
    error_type: type[OutcomeUnknownError] = NotSentError

    def has_quorum(index: int, tag: int, result: Answer | VatrenaError) -> bool:
        witnesses = reporters[pool.genesis.epoch, tag, type(result)]
        witnesses.add(index)
        return len(witnesses) >= pool.genesis.get_quorum()

    try:
        for index, timeout_s in pool.iterate_attempts(pool.attempt_timeout_s):
            with pool.absorb_failure(index):
                pool.connect_validator(index)
                error_type = OutcomeUnknownError
                for tag, result in _submit_to_validator(pool, index, dict(pending), timeout_s):
                    is_complete = False
                    if isinstance(result, Answer):
                        if not result.lacks_renewal:
                            unrenewed_tags.discard(tag)
                        elif tag not in results:
                            unrenewed_tags.add(tag)
                        best = _select_better_answer(result, results.get(tag))
                        results[tag] = replace(best, lacks_renewal=tag in unrenewed_tags)
                        is_complete = not (tag in unrenewed_tags or result.count_missing_holders())
                    if is_complete or has_quorum(index, tag, result):
                        if isinstance(result, Answer) or tag not in unrenewed_tags:
                            unrenewed_tags.discard(tag)
                            results.setdefault(tag, result)
                        del pending[tag]
            if not pending:
                break
        error: VatrenaError = error_type(pool.describe_timeout("outcome"))
    except AccessDeniedError as denial:
        error = denial
    for tag in unrenewed_tags:
        results[tag] = OutcomeUnknownError(
            "the payment has an outcome, but the renewal of its ids is not proven"
        )
    _refuse_unrenewed_answers(pool, results)
    return [results.get(tag, error) for tag in range(len(transactions))]


def _refuse_unrenewed_answers(
    pool: ValidatorPool, results: dict[int, Answer | VatrenaError]
) -> None:
    """Replace each answer without a renewal, unless this machine's date is ahead of the network's.

    No validator could renew its ids, so a final status would outlast them.
    """
    answers = {
        tag: result
        for tag, result in results.items()
        if isinstance(result, Answer) and result.lacks_renewal
    }
    network_date = date.max
    if answers:
        with contextlib.suppress(VatrenaError):
            pool.read_value(pool.raise_to_current_height)
            network_date = convert_to_day(pool.log_timestamp_ms)
    for tag, answer in answers.items():
        if compute_claim_date(answer.own, pool.genesis.id_retention_days) < network_date:
            results[tag] = OutcomeUnknownError(
                "the payment has an outcome, but this resending has not renewed its ids; "
                "sign it with the payer's current key"
            )


def _select_better_answer(answer: Answer, earlier: Answer | VatrenaError | None) -> Answer:
    if isinstance(earlier, Answer):
        return min(earlier, answer, key=Answer.count_missing_holders)
    return answer


def _create_request_batches(
    transactions: dict[int, Transaction],
) -> list[ledger_pb2.SubmitBatchesRequest]:
    batches: list[ledger_pb2.SubmitBatchesRequest] = []
    size_bytes = _REQUEST_BATCH_BYTES
    for tag, transaction in transactions.items():
        if size_bytes >= _REQUEST_BATCH_BYTES:
            batches.append(ledger_pb2.SubmitBatchesRequest())
            size_bytes = 0
        encoded = transaction.encode_bytes()
        batches[-1].requests.add(tag=tag, transaction=encoded)
        size_bytes += len(encoded) + _REQUEST_OVERHEAD_BYTES
    return batches


def _follow_announcement(pool: ValidatorPool, index: int, epoch: int, timeout_s: float) -> None:
    if epoch > pool.genesis.epoch and not pool.follow_changes(index, timeout_s):
        raise VerificationError(f"it states epoch {epoch}, and has no change that leads there")


def _submit_to_validator(
    pool: ValidatorPool, index: int, pending: dict[int, Transaction], timeout_s: float
) -> Iterator[tuple[int, Answer | VatrenaError]]:
    """Yield each tag with its verified answer, or with an unproven outcome or refusal."""
    requests = _create_request_batches(pending)
    certificates: _Certificates = {}
    connection = pool.connect_validator(index)
    with (
        pool.judge_duration(index),
        connection.open_stream(
            "SubmitBatches", requests, ledger_pb2.SubmitBatchesResponse, timeout_s
        ) as batches,
    ):
        _follow_announcement(pool, index, connection.stream_epoch, timeout_s)
        for response in (response for batch in batches for response in batch.responses):
            kind = response.WhichOneof("event")
            if kind == "new_epoch":
                _follow_announcement(pool, index, response.new_epoch.epoch, timeout_s)
            if kind not in _LAST_ANSWER_KINDS or response.tag not in pending:
                continue
            submitted = pending.pop(response.tag)
            if kind == "settlement":
                answer = _verify_answer(pool, response.settlement, submitted, certificates)
                lacks_renewal = _lacks_renewal(pool, response.settlement, answer.own)
                yield response.tag, replace(answer, lacks_renewal=lacks_renewal)
            elif kind == "non_final_outcome":
                outcome = decode_value(Outcome, bytes([response.non_final_outcome % 256]))
                message = f"{submitted.list_claims()[0]} had no effect ({outcome.name.lower()})"
                is_unusable = outcome in (Outcome.SEQUENCE_USED, Outcome.SEQUENCE_RETIRED)
                error_type = UnusableSequenceError if is_unusable else NoEffectError
                yield response.tag, error_type(f"{message}; that is final only once it has expired")
            elif response.refusal.cause == ledger_pb2.REFUSAL_CAUSE_EXPECTED_REJECTION:
                yield response.tag, QuotaExceededError(response.refusal.message)
            else:
                cause = response.unreadable_settlement or f"refused: {response.refusal.message}"
                pool.last_error = f"validator {index}: {cause}"
                if response.refusal.cause == ledger_pb2.REFUSAL_CAUSE_NOT_PERMITTED:
                    pool.record_denial(index, OutsideScopeError(response.refusal.message))
            if not pending:
                return


def needs_renewal(pool: ValidatorPool, own: SettlementReceipt) -> bool:
    """Return whether a resending today must make the ids of `own` last longer."""
    return (
        requires_renewal_proof(pool.genesis)
        and not _is_in_force_under_any_window(pool, own)
        and (own.transaction.business_date or date.min) >= pool.compute_id_horizon()
    )


def _lacks_renewal(
    pool: ValidatorPool, event: ledger_pb2.Settlement, own: SettlementReceipt
) -> bool:
    """Return whether `own` is of an earlier day, and `event` proves no claim on its ids today."""
    if not needs_renewal(pool, own):
        return False
    if not event.HasField("renewal"):
        return True
    renewal = _verify_receipt(pool, event.renewal, None, {})
    return not (
        renewal.proof.outcome.is_duplicate()
        and _is_in_force_under_any_window(pool, renewal)
        and all(map(renewal.transaction.has_claim, own.transaction.list_claims()))
    )


def _create_lookup_request(claim: Claim) -> ledger_pb2.GetSettlementRequest:
    if isinstance(claim, SequenceClaim):
        encode_value(claim.payer, AccountName)
        encode_value(claim.sequence, U64)
        return ledger_pb2.GetSettlementRequest(payer=claim.payer, sequence=claim.sequence)
    if isinstance(claim.id, str):
        encode_value(claim.id, Reference)
        return ledger_pb2.GetSettlementRequest(
            member=claim.member, namespace=claim.namespace, reference=claim.id
        )
    return ledger_pb2.GetSettlementRequest(
        member=claim.member, namespace=claim.namespace, uetr=str(claim.id)
    )


def find_claim(
    pool: ValidatorPool,
    claim: Claim,
    *,
    submitted: Transaction | None = None,
    after_expiry: bool = False,
    omits_bytes: bool = False,
) -> Answer | None:
    """Return the use of `claim`, or `None` if it is proven unused.

    `submitted` proves the payer's key, and has the business date. With `after_expiry`, the result
    is its own answer, and an absence is from after its expiry.

    The validator can order `submitted`, unless `omits_bytes`. It then proves no key.
    """
    request = _create_lookup_request(claim)
    request.nonce = secrets.token_bytes(NONCE_BYTES)
    min_timestamp_ms = None
    if submitted is not None:
        request.transaction_id = submitted.id
        request.transaction = b"" if omits_bytes else submitted.encode_bytes()
        request.business_date = ((submitted.business_date or EPOCH) - EPOCH).days
        request.answers_transaction = after_expiry and submitted.has_payment_id()
        min_timestamp_ms = submitted.body.expires_at_ms + 1 if after_expiry else None
    # The answers that lack a holder, by epoch and validator.
    partial_answers: dict[int, dict[bytes, Answer]] = collections.defaultdict(dict)

    def ask_validator(connection: Connection, timeout_s: float) -> Answer | None:
        request.minimum_height = pool.high_water_mark
        response_type = ledger_pb2.GetSettlementResponse
        response = connection.call_method("GetSettlement", request, response_type, timeout_s)
        if response.HasField("absence"):
            pool.check_freshness(response.absence, min_timestamp_ms)
            predicate = ClaimUnused.from_claim(request.nonce, claim, request.business_date)
            verify_assertion(response.absence, predicate, pool.genesis)
            pool.raise_log_timestamp(response.absence.timestamp_ms)
            return None
        answer = _verify_answer(pool, response.settlement, submitted if after_expiry else None, {})
        if not answer.own.transaction.has_claim(claim):
            raise VerificationError(f"the settlement is not for {claim}")
        if not after_expiry:
            # A node may answer with a duplicate, although an executed transaction has the id.
            holders = (holder for holder in answer.holders if holder.transaction.has_claim(claim))
            answer = next((Answer(own) for own in holders if is_in_force(pool, own)), answer)
        if submitted is None and not is_in_force(pool, answer.own):
            horizon = pool.compute_claim_horizon()
            raise VerificationError(f"the receipt's claim on {claim} has expired before {horizon}")
        if not answer.count_missing_holders():
            return answer
        answers = partial_answers[pool.genesis.epoch]
        answers[connection.node_key] = answer
        if len(answers) < pool.genesis.get_quorum():
            raise VerificationError(f"the answer lacks the receipt that has used {claim}")
        return min(answers.values(), key=Answer.count_missing_holders)

    if after_expiry:
        return pool.read_value(ask_validator)
    with contextlib.suppress(OutsideScopeError):
        answer = pool.read_value(ask_validator)
        if answer and _is_in_force_under_any_window(pool, answer.own):
            return answer
    # The one correct node behind an absence or a denial may not have executed the newest block yet,
    # and the node behind a receipt may hide a change after which its id was forgotten.
    return pool.read_current_value(ask_validator)


def find_first_claim(pool: ValidatorPool, claims: Iterable[Claim]) -> Answer | None:
    """Return the use of the first of `claims` that is readable, or `None` if all are unused.

    A payee's member is denied each id of the payer's member but those of its credits.
    """
    denial = None
    for claim in claims:
        try:
            if answer := find_claim(pool, claim):
                return answer
        except OutsideScopeError as error:
            denial = error
    if denial:
        raise denial
    return None


def find_follow_up(
    pool: ValidatorPool, payment: Transaction, kind: FollowUp, *, waits: bool = False
) -> SettlementReceipt | None:
    """Return the follow-up of `payment`, or `None` if it is proven to have none.

    With `waits`, the node delays an absence by about half a second, and it need not be current.
    """
    request = ledger_pb2.GetSettlementRequest(
        follow_up=kind,
        transaction_id=payment.id,
        transaction=payment.encode_bytes(),
        nonce=secrets.token_bytes(NONCE_BYTES),
        waits=waits,
    )

    def ask_validator(connection: Connection, timeout_s: float) -> SettlementReceipt | None:
        request.minimum_height = pool.high_water_mark
        response_type = ledger_pb2.GetSettlementResponse
        response = connection.call_method("GetSettlement", request, response_type, timeout_s)
        if response.HasField("absence"):
            pool.check_freshness(response.absence, None)
            claim = FollowUpClaim(kind, payment.id)
            verify_assertion(response.absence, ClaimUnused(request.nonce, claim, 0), pool.genesis)
            return None
        receipt = _verify_receipt(pool, response.settlement, payment, {})
        if not receipt.is_follow_up(payment, kind):
            raise VerificationError(
                f"the settlement is no {kind.name.lower()} of {payment.list_claims()[0]}"
            )
        return receipt

    receipt = pool.read_value(ask_validator)
    return receipt if receipt or waits else pool.read_current_value(ask_validator)


def resolve_reservation(pool: ValidatorPool, receipt: SettlementReceipt) -> SettlementReceipt:
    """Return the final state of a reservation, or `receipt` if it is proven to have none."""
    if receipt.proof.outcome is not Outcome.RESERVED:
        return receipt
    return find_follow_up(pool, receipt.transaction, FollowUp.RESOLUTION) or receipt


def is_in_force(pool: ValidatorPool, receipt: SettlementReceipt) -> bool:
    claim_date = compute_claim_date(receipt, pool.genesis.id_retention_days)
    return claim_date >= pool.compute_claim_horizon()


def _is_in_force_under_any_window(pool: ValidatorPool, receipt: SettlementReceipt) -> bool:
    claim_date = compute_claim_date(receipt, pool.genesis.id_retention_days)
    today = convert_to_day(pool.get_log_time_ms())
    return not receipt.transaction.has_payment_id() or claim_date >= today


def _verify_answer(
    pool: ValidatorPool,
    event: ledger_pb2.Settlement,
    submitted: Transaction | None,
    certificates: _Certificates,
) -> Answer:
    own = _verify_receipt(pool, event, submitted, certificates)
    holders = [_verify_receipt(pool, holder, None, certificates) for holder in event.holders]
    answer, header = Answer(own, holders), own.proof.header
    # A lookup without `submitted` may return any transaction, also one with ids in an older format.
    if holders or (submitted and own.transaction is not submitted):
        epoch, day = pool.genesis.find_epoch(header.height), convert_to_day(header.timestamp_ms)
        answer.check_relations(submitted or own.transaction, epoch.compute_claim_horizon(day))
    return answer


def _verify_receipt(
    pool: ValidatorPool,
    event: ledger_pb2.Settlement,
    submitted: Transaction | None,
    certificates: _Certificates,
) -> SettlementReceipt:
    transaction = submitted
    if event.transaction or transaction is None:
        transaction = Transaction.decode_bytes(event.transaction)
        transaction.verify_signature(pool.genesis.chain_id)
        transaction = pool.keyring.decrypt_transaction(transaction)
    proof = decode_value(SettlementProof, event.proof)
    proof.verify_outcome(transaction.id)
    if (certificate := certificates.get(proof.header)) is None:
        certificate = decode_value(ResultCertificate, event.certificate)
        verify_certificate(certificate, proof.header, pool.genesis)
        certificates[proof.header] = certificate
        pool.raise_high_water_mark(proof.header.height)
        pool.confirm_epoch(proof.header.timestamp_ms)
    return SettlementReceipt(transaction, proof, certificate)
