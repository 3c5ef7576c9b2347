"""The reservation of an id that a sender adds to a settled payment, as the command line makes it.

The ledger does not execute such a repetition, so a later one with only the added id would be paid.
"""

import contextlib
import uuid
from collections.abc import Callable
from typing import Any, NamedTuple

from ._borsh import BYTES_CODEC, AccountName, Reference, String, encode_value
from .crypto import hash_message
from .errors import OutcomeUnknownError
from .payment import Attribute, PaymentClaim, PaymentDetails
from .receipt import Outcome, SettlementReceipt
from .transaction import Operation, ReserveId, Transaction

# The remittance of the reservation, and the attributes that name the original payment.
ADDED_ID_KIND = b"an id that was added to a settled payment"
# The same for a row of a file that is not known to be the original. Readers do not follow it.
UNCONFIRMED_ID_KIND = b"an id of a row that may repeat a settled payment"
# The remittance of a transfer marker.
PAID_KIND = b"an id of a transfer that may be paid"
# The remittance of a transfer marker that does not withhold the original that it names.
_PENDING_KIND = b"an id of a row that is withheld for an unsent one"
# The remittance of the reservation of a reference within a payee and an amount.
HOLDER_KIND = b"transactions with a UETR or a TxId"
_ORIGINAL_UETR_ATTRIBUTE = "original_uetr"
_ORIGINAL_REFERENCE_ATTRIBUTE = "original_reference"
# The digest of the payer, the payee and the amount for which the id is reserved.
_TRANSFER_ATTRIBUTE = "transfer"
_DIGEST_DIGITS = 32
_REMEDY = "if it is another payment, send this one under new ids"
_OPERATION_TYPE: Any = Operation
_MAX_HOLDER_COUNT = 32


class IdState(NamedTuple):
    """The result of a lookup that a payer's key authorizes."""

    receipt: SettlementReceipt | None
    # False if another payer has used the id, and the credential cannot read its receipt.
    is_readable: bool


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


def _list_named_ids(reservation: Transaction) -> list[uuid.UUID | str]:
    ids: list[uuid.UUID | str] = []
    for attribute in reservation.details.attributes if reservation.details else ():
        if attribute.name == _ORIGINAL_REFERENCE_ATTRIBUTE:
            ids.append(attribute.text)
        elif attribute.name == _ORIGINAL_UETR_ATTRIBUTE:
            with contextlib.suppress(ValueError):
                ids.append(uuid.UUID(attribute.text))
    return ids


def parse_original_claim(receipt: SettlementReceipt) -> PaymentClaim | None:
    """Return a claim of the original payment, if `receipt` is that of an added id."""
    transaction, details = receipt.transaction, receipt.transaction.details
    kinds = (ADDED_ID_KIND, UNCONFIRMED_ID_KIND)
    if transaction.body.operation != ReserveId() or transaction.remittance not in kinds:
        return None
    named_ids = _list_named_ids(transaction)
    return PaymentClaim(details.member, named_ids[0]) if details and named_ids else None


def has_settled_transfer(reservation: Transaction) -> bool:
    """Return whether `reservation` has the digest of a transfer, and states that it has settled."""
    attributes = reservation.details.attributes if reservation.details else ()
    has_digest = any(item.name == _TRANSFER_ATTRIBUTE for item in attributes)
    return has_digest and reservation.remittance == ADDED_ID_KIND


def is_original_receipt(original: SettlementReceipt, reservation: SettlementReceipt) -> bool:
    """Only the payer can add an id, and a later use of a forgotten id is not the original."""
    return (
        original.transaction.body.payer == reservation.transaction.body.payer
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


def list_version_ids(version: SettlementReceipt) -> list[uuid.UUID | str]:
    """Return the ids that `version` has or names, that of the original payment first."""
    claim = parse_original_claim(version)
    return [*([claim.id] if claim else []), *list_ids(version.transaction)]


def _derive_transfer_reference(submitted: Transaction) -> str | None:
    """Return the claim of the reference of `submitted` as an `InstrId`, within its transfer."""
    if submitted.details is None or submitted.details.reference is None:
        return None
    operation = encode_value(submitted.body.operation, _OPERATION_TYPE)
    content = encode_value(submitted.details.reference, Reference) + operation
    return _derive_reference("instrid-transfer", content)


def _derive_payer_successor(submitted: Transaction, reference: str) -> str:
    content = encode_value(reference, Reference) + encode_value(submitted.body.payer, AccountName)
    return _derive_reference("instrid-next", content)


def is_own_reservation(submitted: Transaction, receipt: SettlementReceipt) -> bool:
    """Return whether `receipt` reserves an id for `submitted`, and names one of its own ids."""
    claim = parse_original_claim(receipt)
    return bool(claim and claim.id in list_ids(submitted) and may_be_version(submitted, receipt))


def _list_other_holder_ids(
    submitted: Transaction, reservation: Transaction
) -> list[uuid.UUID | str] | None:
    """Return the ids of the holder of `reservation`, if it withholds `submitted`."""
    holder_ids = _list_named_ids(reservation)
    if not holder_ids:
        # Before 0.5.0, all payers shared one reservation, which named no ids.
        return list_ids(reservation)
    has_same_payer = reservation.body.payer == submitted.body.payer
    return holder_ids if has_same_payer and holder_ids[0] not in list_ids(submitted) else None


def find_instruction_holder(
    submitted: Transaction, find_state: Callable[[uuid.UUID | str], IdState]
) -> list[uuid.UUID | str] | None:
    """Return the ids of an equal transfer whose `InstrId` is the reference of `submitted`.

    `vatrena pay-file` reserves an `InstrId` within the payee and the amount, and names those ids.
    It then reserves a successor that is derived from the payer.
    """
    if (reference := _derive_transfer_reference(submitted)) is None:
        return None
    first = find_state(reference).receipt
    if not (first and (holder_ids := _list_other_holder_ids(submitted, first.transaction))):
        return find_successor_holder(submitted, find_state)
    # An unpaid holder is withheld for `submitted` if that has the payer's successor.
    if (
        _list_named_ids(first.transaction)
        and (successor := find_state(_derive_payer_successor(submitted, reference)).receipt)
        and successor.transaction.body.payer == submitted.body.payer
        and not _list_other_holder_ids(submitted, successor.transaction)
    ):
        receipt = find_state(holder_ids[0]).receipt
        if receipt is None or is_own_reservation(submitted, receipt):
            return None
    return holder_ids


def find_successor_holder(
    submitted: Transaction, resolve_state: Callable[[str], IdState]
) -> list[uuid.UUID | str] | None:
    """Like `find_instruction_holder`, from the payer's successor on.

    A reference reserves only that, since the first reservation is the only trace of version 0.4.0.
    """
    if (reference := _derive_transfer_reference(submitted)) is None:
        return None
    for _ in range(_MAX_HOLDER_COUNT):
        reference = _derive_payer_successor(submitted, reference)
        receipt, is_readable = resolve_state(reference)
        if receipt:
            holder_ids = _list_other_holder_ids(submitted, receipt.transaction)
            if holder_ids or receipt.transaction.body.payer == submitted.body.payer:
                return holder_ids
        elif is_readable:
            return None
    raise OutcomeUnknownError(f"{_MAX_HOLDER_COUNT} other payers hold reservations of its InstrId")


def follow_lapsed_reservations(
    submitted: Transaction,
    find_state: Callable[[uuid.UUID | str], IdState],
    find_newest_state: Callable[[str], IdState],
) -> list[uuid.UUID | str] | None:
    """Like `find_instruction_holder`, through reservations that have lapsed.

    A row cannot renew a reservation that is in force, so its payment or its successor reservation
    may outlast those that lead to it. `find_newest_state` also returns a lapsed use.
    """
    if (first := _derive_transfer_reference(submitted)) is None:
        return None
    reference = _derive_payer_successor(submitted, first)
    # No row is sent after more than `_MAX_HOLDER_COUNT` other holders.
    for _ in range(_MAX_HOLDER_COUNT + 1):
        receipt, is_readable = find_newest_state(reference)
        if receipt is None and is_readable:
            break
        if not (
            receipt
            and receipt.transaction.body.payer == submitted.body.payer
            and (holder_ids := _list_named_ids(receipt.transaction))
        ):
            reference = _derive_payer_successor(submitted, reference)
            continue
        # A rejected attempt of `submitted` has successors like any other holder.
        if holder_ids[0] not in list_ids(submitted) and (
            find_state(reference).receipt
            or ((used := find_state(holder_ids[0]).receipt) and may_be_version(submitted, used))
        ):
            return holder_ids
        reference = derive_marker(submitted, holder_ids[0])
    return None


def derive_transfer_marker(payer: str, operation: Operation, payment_id: uuid.UUID | str) -> str:
    """Return the marker of the normalized `payment_id` within a transfer; see docs/formats.md."""
    if isinstance(payment_id, uuid.UUID):
        id_text = f"UETR {payment_id}"
    else:
        escaped = payment_id.replace("\\", "\\\\").replace('"', '\\"')
        id_text = f'reference "{escaped}"'
    transfer = encode_value(payer, AccountName) + encode_value(operation, _OPERATION_TYPE)
    return _derive_reference("id-transfer", encode_value(id_text, String) + transfer)


def find_marked_transfer(
    submitted: Transaction, ids: list[uuid.UUID | str], find_state: Callable[[str], IdState]
) -> list[uuid.UUID | str] | None:
    """Return the original's id, if one of `ids` has a marker within the transfer of `submitted`.

    On a network that forgets ids, `vatrena pay-file` marks each id of a paid or a withheld row.
    """
    for payment_id in ids:
        marker = derive_transfer_marker(submitted.body.payer, submitted.body.operation, payment_id)
        if receipt := find_state(marker).receipt:
            original_ids = _list_named_ids(receipt.transaction)
            is_pending = receipt.transaction.remittance == _PENDING_KIND
            if original_ids and not (is_pending and original_ids[0] in list_ids(submitted)):
                return original_ids
    return None


def create_id_details(member: int, payment_id: uuid.UUID | str) -> PaymentDetails:
    if isinstance(payment_id, uuid.UUID):
        return PaymentDetails(member, uetr=payment_id)
    return PaymentDetails(member, reference=payment_id)


def create_attributes(
    submitted: Transaction, original_id: uuid.UUID | str
) -> tuple[Attribute, ...]:
    """Return the attributes of a `ReserveId` for an id that `submitted` adds to `original_id`."""
    transfer = Attribute(_TRANSFER_ATTRIBUTE, _hash_transfer(submitted))
    return _create_id_attribute(original_id), transfer


def create_holder_attributes(submitted: Transaction) -> tuple[Attribute, ...]:
    """Return the attributes that name `submitted` as a holder. The reference is the required id."""
    ids = sorted(list_ids(submitted), key=lambda payment_id: isinstance(payment_id, uuid.UUID))
    return tuple(map(_create_id_attribute, ids))


def _create_id_attribute(payment_id: uuid.UUID | str) -> Attribute:
    is_uetr = isinstance(payment_id, uuid.UUID)
    name = _ORIGINAL_UETR_ATTRIBUTE if is_uetr else _ORIGINAL_REFERENCE_ATTRIBUTE
    return Attribute(name, str(payment_id))


def describe_version(version: SettlementReceipt) -> str:
    if claim := parse_original_claim(version):
        cause = f"the id is reserved, since it may belong to the payment with the id {claim.id}"
        return f"{cause}; look that one up and, {_REMEDY}"
    subject = f"the payment with {version.transaction.list_claims()[0]}"
    return f"{subject} has one of its ids, and may be this one; {_REMEDY}"


def describe_holder(holder_id: uuid.UUID | str) -> str:
    subject = f"an equal transaction with the id {holder_id}"
    cause = f"its reference is the InstrId of {subject}, or they share another id"
    return f"{cause}, so it may be this one; {_REMEDY}"
