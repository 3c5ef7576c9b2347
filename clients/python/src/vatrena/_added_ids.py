"""The reservation of an id that a sender adds to a settled payment, as the command line makes it.

The ledger does not execute such a repetition, so a later one with only the added id would be paid.
"""

import uuid
from typing import Any

from ._borsh import BYTES_CODEC, AccountName, Reference, String, encode_value
from .crypto import hash_message
from .payment import Attribute, PaymentClaim, PaymentDetails
from .receipt import Outcome, SettlementReceipt
from .transaction import Operation, ReserveId, Transaction

# The remittance of the reservation, and the attributes that name the original payment.
ADDED_ID_KIND = b"an id that was added to a settled payment"
# The same for a row of a file that is not known to be the original. Readers do not follow it.
UNCONFIRMED_ID_KIND = b"an id of a row that may repeat a settled payment"
_ORIGINAL_UETR_ATTRIBUTE = "original_uetr"
_ORIGINAL_REFERENCE_ATTRIBUTE = "original_reference"
# The digest of the payer, the payee and the amount for which the id is reserved.
_TRANSFER_ATTRIBUTE = "transfer"
_DIGEST_DIGITS = 32
_REMEDY = "if it is another payment, send this one under new ids"
_OPERATION_TYPE: Any = Operation


def _derive_reference(kind: str, content: bytes) -> str:
    message = encode_value(kind, String) + BYTES_CODEC.write(content)
    digest = hash_message("vatrena/2/payment-file/reference", message)
    return f"{kind}-{digest.hex()[:_DIGEST_DIGITS]}"


def _hash_transfer(submitted: Transaction) -> str:
    operation = encode_value(submitted.body.operation, _OPERATION_TYPE)
    payer = encode_value(submitted.body.payer, AccountName)
    return _derive_reference("transfer", payer + operation)


def list_ids(transaction: Transaction) -> list[uuid.UUID | str]:
    claims = transaction.list_claims()
    return [claim.id for claim in claims if isinstance(claim, PaymentClaim)]


def derive_marker(submitted: Transaction, payment_id: uuid.UUID | str) -> str:
    """Return the reference that `submitted` reserves if another transfer has `payment_id`."""
    operation = encode_value(submitted.body.operation, _OPERATION_TYPE)
    if isinstance(payment_id, uuid.UUID):
        return _derive_reference("uetr-transfer", payment_id.bytes + operation)
    optional_reference = b"\x01" + encode_value(payment_id, Reference)
    return _derive_reference("txid-transfer", optional_reference + operation)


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
    """Return whether `receipt` settled the transfer of `submitted`, or reserves an id for it."""
    own, other = submitted.body, receipt.transaction.body
    if (details := receipt.transaction.details) and parse_original_claim(receipt):
        transfers = {item.text for item in details.attributes if item.name == _TRANSFER_ATTRIBUTE}
        return transfers <= {_hash_transfer(submitted)}
    has_same_transfer = (own.payer, own.operation) == (other.payer, other.operation)
    return has_same_transfer and receipt.proof.outcome is Outcome.SETTLED


def get_original_id(version: SettlementReceipt) -> uuid.UUID | str:
    claim = parse_original_claim(version)
    return claim.id if claim else list_ids(version.transaction)[0]


def list_added_ids(submitted: Transaction, version: SettlementReceipt) -> list[uuid.UUID | str]:
    used_ids = [*list_ids(version.transaction), get_original_id(version)]
    return [own for own in list_ids(submitted) if own not in used_ids]


def create_id_details(member: int, payment_id: uuid.UUID | str) -> PaymentDetails:
    if isinstance(payment_id, uuid.UUID):
        return PaymentDetails(member, uetr=payment_id)
    return PaymentDetails(member, reference=payment_id)


def create_attributes(submitted: Transaction, version: SettlementReceipt) -> tuple[Attribute, ...]:
    """Return the attributes of a `ReserveId` for an id that `submitted` adds to `version`."""
    original_id = get_original_id(version)
    is_uetr = isinstance(original_id, uuid.UUID)
    name = _ORIGINAL_UETR_ATTRIBUTE if is_uetr else _ORIGINAL_REFERENCE_ATTRIBUTE
    transfer = Attribute(_TRANSFER_ATTRIBUTE, _hash_transfer(submitted))
    return Attribute(name, str(original_id)), transfer


def describe_version(version: SettlementReceipt) -> str:
    if claim := parse_original_claim(version):
        cause = f"the id is reserved, since it may belong to the payment with the id {claim.id}"
        return f"{cause}; look that one up and, {_REMEDY}"
    subject = f"the payment with {version.transaction.list_claims()[0]}"
    return f"{subject} has one of its ids, and may be this one; {_REMEDY}"
