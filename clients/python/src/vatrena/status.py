"""The status of a payment as a pure function of verified receipts; see `docs/payment-ids.md`.

A node selects the receipts. By omitting some it can cause a withheld status, but no false one.
"""

import uuid
from collections.abc import Sequence
from dataclasses import dataclass, replace
from datetime import date, timedelta

from ._details_codec import convert_to_day
from ._input import normalize_remittance
from ._similarity import has_same_content, has_same_period, has_same_transfer, may_be_paid_by
from .errors import VerificationError, WithheldError
from .genesis import Genesis
from .outcome import Outcome
from .payment import PaymentDetails, PaymentId, normalize_id
from .receipt import SettlementReceipt
from .transaction import Pay, Reserve, ReserveId, Transaction, Void

# With a payment of zero, this remittance cancels a sequence.
CANCELLATION_REMITTANCE = b"cancelled after its deadline"

_LEGACY_CLAIM_BIT = 8
_PAYING_OUTCOMES = (Outcome.SETTLED, Outcome.RESERVED)
# No release before 0.3.0 can use a network with this genesis version or a later one.
_FIRST_VERSION_WITH_ALL_IDS = 3


@dataclass(frozen=True)
class Settlement:
    """The outcome of a submitted transaction. `RESERVED` is pending, and any other is final."""

    outcome: Outcome
    """`SEQUENCE_USED` or `ID_USED` if a different instruction consumed the sequence or an id."""
    is_repeated: bool
    """Whether this is the outcome of an earlier, separately signed copy of the instruction."""
    receipt: SettlementReceipt
    """The verified receipt of the transaction that consumed the sequence or an id."""

    @property
    def is_settled(self) -> bool:
        return self.outcome is Outcome.SETTLED

    @property
    def height(self) -> int:
        return self.receipt.proof.header.height


@dataclass(frozen=True)
class Answer:
    """The own receipt of a transaction and, if that is a duplicate, the holders of its used ids."""

    own: SettlementReceipt
    holders: Sequence[SettlementReceipt] = ()
    lacks_renewal: bool = False
    """Whether it answers a resending on a later day, without a proof that this renewed the ids."""

    def list_used_ids(self) -> list[PaymentId]:
        mask, details = self.own.proof.outcome.get_duplicate_mask(), self.own.transaction.details
        fields = enumerate(details.get_id_fields() if details and mask else ())
        return [normalize_id(id_) for index, id_ in fields if id_ and mask >> index & 1]

    def has_legacy_claim(self) -> bool:
        return bool(self.own.proof.outcome.get_duplicate_mask() & _LEGACY_CLAIM_BIT)

    def count_missing_holders(self) -> int:
        return sum(
            not any(id_ in _list_ids(holder.transaction) for holder in self.holders)
            for id_ in self.list_used_ids()
        )

    def is_holder(self, receipt: SettlementReceipt, horizon: date) -> bool:
        """Return whether `receipt` had a used id. `horizon` is that of the own receipt's block."""
        transaction, own_details = receipt.transaction, self.own.transaction.details
        claim_date = compute_claim_date(receipt, None)
        return (
            (self.has_legacy_claim() if transaction.has_legacy_ids else claim_date >= horizon)
            and not receipt.proof.outcome.is_duplicate()
            and receipt.get_position() < self.own.get_position()
            and (
                transaction.details and (transaction.details.member, transaction.details.namespace)
            )
            == (own_details and (own_details.member, own_details.namespace))
            and not _list_ids(transaction).isdisjoint(self.list_used_ids())
        )

    def find_cancelled_attempt(self) -> SettlementReceipt | None:
        """If the own transaction is a cancellation, return the holder with its ids and its date."""
        own = self.own.transaction
        attempts = (each for each in self.holders if is_own_transaction(own, each.transaction))
        return next(attempts, None) if is_cancellation(own) else None

    def check_relations(self, submitted: Transaction, horizon: date) -> None:
        if not is_own_transaction(submitted, self.own.transaction):
            raise VerificationError(f"the settlement is not for {submitted.list_claims()[0]}")
        if not all(self.is_holder(holder, horizon) for holder in self.holders):
            raise VerificationError("a holder does not have a used id of the duplicate")


def compute_claim_date(receipt: SettlementReceipt, legacy_retention_days: int | None) -> date:
    """Return the last horizon at which the ids of `receipt` are used."""
    transaction = receipt.transaction
    block_day = convert_to_day(receipt.proof.header.timestamp_ms)
    if not transaction.has_legacy_ids:
        return max(transaction.business_date or date.max, block_day)
    if legacy_retention_days is None:
        return date.max
    retention = timedelta(days=2 * legacy_retention_days + 2)
    return max(transaction.business_date or block_day, block_day) + retention


def is_own_transaction(submitted: Transaction, other: Transaction) -> bool:
    """Return whether `other` has the sequence, or the id fields and the date, of `submitted`."""
    if not (submitted.details and other.details and submitted.has_payment_id()):
        return other.list_claims() == submitted.list_claims()
    return (
        not other.has_legacy_ids
        and other.details.namespace == submitted.details.namespace
        and other.details.member == submitted.details.member
        and other.details.get_id_fields() == submitted.details.get_id_fields()
        and other.business_date == submitted.business_date
    )


def is_cancellation(transaction: Transaction) -> bool:
    operation = transaction.body.operation
    is_zero = isinstance(operation, Pay) and operation.amount == 0
    return operation == Void() or (is_zero and transaction.remittance == CANCELLATION_REMITTANCE)


def may_be_unrecorded(transaction: Transaction, genesis_version: int, horizon: date) -> bool:
    """Return whether release 0.1.0 or 0.2.0 may have made this payment without claiming its ids."""
    details = transaction.details
    if not (
        details and details.list_claims() and isinstance(transaction.body.operation, Pay | Reserve)
    ):
        return False
    # Release 0.1.0 recorded no ids, and 0.2.0 did not claim an instruction id.
    lacks_claim = genesis_version == 1 or (details.uetr is None and details.reference is None)
    is_accepted = (transaction.business_date or date.max) >= horizon
    return genesis_version < _FIRST_VERSION_WITH_ALL_IDS and lacks_claim and is_accepted


def compute_status(
    submitted: Transaction, answer: Answer, genesis: Genesis
) -> Settlement | WithheldError:
    """Return the status by an `answer` that has passed `check_relations`."""
    own = answer.own
    if own.transaction is submitted and not own.proof.outcome.is_duplicate():
        return Settlement(own.proof.outcome, False, own)
    if not submitted.has_payment_id():
        return _compute_sequence_status(submitted, own)
    if own.proof.outcome is Outcome.VOIDED:
        return _report_receipt(submitted, own)
    holders = answer.holders if own.proof.outcome.is_duplicate() else [own]
    # The receipt of a reservation does not show whether its payee has accepted it.
    paying_holders = [holder for holder in holders if holder.proof.outcome in _PAYING_OUTCOMES]
    for holder in paying_holders:
        has_used_ids = _list_ids(holder.transaction).issuperset(answer.list_used_ids())
        if has_used_ids and _is_same_payment(submitted, holder, genesis):
            return _report_receipt(submitted, holder)
    for holder in paying_holders:
        if isinstance(submitted.body.operation, Void) or may_be_paid_by(
            submitted, holder.transaction, genesis
        ):
            return _create_similarity_error(holder, "new ids")
    if answer.count_missing_holders():
        return WithheldError(
            f"the payment with {submitted.list_claims()[0]} is withheld: an id is used, "
            "and no readable transaction shows whether that paid it; "
            "if it is another payment, send this one under new ids"
        )
    if answer.has_legacy_claim():
        return WithheldError("an id was used before protocol version 2, so it may have been paid")
    for holder in holders:
        if has_same_content(submitted, holder.transaction):
            return _report_receipt(submitted, holder)
    return Settlement(Outcome.ID_USED, False, holders[0])


def compute_stored_status(answer: Answer, genesis: Genesis) -> Settlement | WithheldError:
    """Return the status of the transaction that a lookup has returned."""
    stored = answer.own.transaction
    if isinstance(stored.body.operation, ReserveId):
        return WithheldError(
            f"a version before 0.6.0 has reserved {stored.list_claims()[0]} and moved no money "
            "under it, but may have made the payment under another id"
        )
    return compute_status(stored, answer, genesis)


def compute_past_status(
    submitted: Transaction,
    receipts: Sequence[SettlementReceipt],
    horizon: date,
    genesis: Genesis,
) -> Settlement | WithheldError:
    """Return the status of a payment that is dated before `horizon`, by lookups of its ids."""
    for receipt in receipts:
        if (
            receipt.proof.outcome is Outcome.SETTLED
            and has_same_period(submitted, receipt, genesis.version)
            and _is_same_payment(submitted, receipt, genesis)
        ):
            return _report_receipt(submitted, receipt)
    return WithheldError(
        f"business date {submitted.business_date} is before {horizon}, the first one that the "
        "network accepts, and no receipt shows that the payment has settled"
    )


def _list_ids(transaction: Transaction) -> set[PaymentId]:
    return set(map(normalize_id, transaction.details.list_ids() if transaction.details else ()))


def _is_same_payment(submitted: Transaction, holder: SettlementReceipt, genesis: Genesis) -> bool:
    """An id other than a version 4 UUID may be a restarting counter, so it needs the period."""
    details = holder.transaction.details or PaymentDetails(0)
    has_uuid = any(isinstance(id_, uuid.UUID) for id_ in details.list_ids())
    return (
        has_same_content(submitted, holder.transaction)
        and _list_ids(holder.transaction) <= _list_ids(submitted)
        and (has_uuid or has_same_period(submitted, holder, genesis.version))
    )


def _report_receipt(submitted: Transaction, receipt: SettlementReceipt) -> Settlement:
    return Settlement(receipt.proof.outcome, receipt.transaction.id != submitted.id, receipt)


def _create_similarity_error(receipt: SettlementReceipt, remedy: str) -> WithheldError:
    state = "has settled" if receipt.proof.outcome is Outcome.SETTLED else "was reserved"
    return WithheldError(
        f"a transfer with {receipt.transaction.list_claims()[0]} {state} at height "
        f"{receipt.proof.header.height}, and may be this one; "
        f"if it is another payment, send this one under {remedy}"
    )


def _compute_sequence_status(
    submitted: Transaction, receipt: SettlementReceipt
) -> Settlement | WithheldError:
    """A detail that a repetition omits is not compared."""
    first, own_details, repetition = receipt.transaction, submitted.details, submitted
    if not own_details or (first.details or PaymentDetails(own_details.member)).covers_details(
        own_details
    ):
        repetition = replace(repetition, details=first.details)
    remittances = {
        normalize_remittance(transaction.remittance) for transaction in (submitted, first)
    }
    if isinstance(submitted.body.operation, Pay) and len(remittances) == 1:
        repetition = replace(repetition, remittance=first.remittance)
    # Only an equal sealed payload shows that an unreadable one is this payment's.
    if first.has_unreadable_payload():
        repetition = submitted
    if repetition.has_same_instruction(first):
        return _report_receipt(submitted, receipt)
    if has_same_transfer(submitted, first) and receipt.proof.outcome is Outcome.SETTLED:
        return _create_similarity_error(receipt, "a new sequence")
    return Settlement(Outcome.SEQUENCE_USED, False, receipt)
