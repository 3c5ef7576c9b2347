"""The reservation of an id that a sender adds to a settled payment, as the command line makes it.

The ledger does not execute such a repetition, so a later one with only the added id would be paid.
"""

import uuid

from .payment import Attribute, PaymentClaim, PaymentDetails
from .receipt import Outcome, SettlementReceipt
from .transaction import ReserveId, Transaction

# The remittance of the reservation, and the attributes that name the original payment.
ADDED_ID_KIND = b"an id that was added to a settled payment"
# The same for a row of a file that is not known to be the original. Readers do not follow it.
UNCONFIRMED_ID_KIND = b"an id of a row that may repeat a settled payment"
_ORIGINAL_UETR_ATTRIBUTE = "original_uetr"
_ORIGINAL_REFERENCE_ATTRIBUTE = "original_reference"


def parse_original_claim(receipt: SettlementReceipt) -> PaymentClaim | None:
    """Return a claim of the original payment, if `receipt` is that of an added id."""
    transaction, details = receipt.transaction, receipt.transaction.details
    kinds = (ADDED_ID_KIND, UNCONFIRMED_ID_KIND)
    if transaction.body.operation != ReserveId() or transaction.remittance not in kinds:
        return None
    if details is None or not details.attributes:
        return None
    attribute = details.attributes[0]
    if attribute.name == _ORIGINAL_REFERENCE_ATTRIBUTE:
        return PaymentClaim(details.member, attribute.text)
    if attribute.name != _ORIGINAL_UETR_ATTRIBUTE:
        return None
    try:
        return PaymentClaim(details.member, uuid.UUID(attribute.text))
    except ValueError:
        return None


def is_original_receipt(original: SettlementReceipt, reservation: SettlementReceipt) -> bool:
    """Only the payer can add an id, and a later use of a forgotten id is not the original."""
    return (
        reservation.transaction.remittance == ADDED_ID_KIND
        and original.transaction.body.payer == reservation.transaction.body.payer
        and original.proof.header.height < reservation.proof.header.height
    )


def has_conflicting_ids(own: PaymentDetails, other: PaymentDetails) -> bool:
    pairs = ((own.uetr, other.uetr), (own.reference, other.reference))
    return any(None not in pair and pair[0] != pair[1] for pair in pairs)


def may_be_version(submitted: Transaction, receipt: SettlementReceipt) -> bool:
    """Return whether `receipt`, which has an id of `submitted`, settled the same transfer."""
    own, other = submitted.body, receipt.transaction.body
    has_same_transfer = (own.payer, own.operation) == (other.payer, other.operation)
    return has_same_transfer and receipt.proof.outcome is Outcome.SETTLED


def may_reserve_ids(own: PaymentDetails, other: PaymentDetails) -> bool:
    """Return false if the sender may mean a new payment, which could then not keep its UETR."""
    if own.uetr is None or other.uetr is not None:
        return own.uetr in (None, other.uetr)
    end_to_end_ids = {own.end_to_end_id, other.end_to_end_id}
    return len(end_to_end_ids) == 1 or "" in end_to_end_ids


def list_reservations(own: PaymentDetails, original: PaymentDetails) -> list[PaymentDetails]:
    """Return the details of one `ReserveId` for each id of `own` that `original` lacks."""
    if original.uetr is not None:
        attributes = (Attribute(_ORIGINAL_UETR_ATTRIBUTE, str(original.uetr)),)
    else:
        attributes = (Attribute(_ORIGINAL_REFERENCE_ATTRIBUTE, str(original.reference)),)
    reservations = []
    if own.uetr not in (None, original.uetr):
        reservations.append(PaymentDetails(own.member, uetr=own.uetr, attributes=attributes))
    if own.reference not in (None, original.reference):
        reservations.append(PaymentDetails(own.member, None, own.reference, attributes=attributes))
    return reservations
