"""Compares a payment with a transaction that has one of its ids."""

import contextlib
from datetime import date

from ._details_codec import convert_to_day
from ._plaintext import list_content_attributes
from .payment import PaymentDetails
from .receipt import SettlementReceipt
from .transaction import Pay, Reserve, ReserveId, Return, Transaction, Void

_SOURCE_ATTRIBUTE = "source"
_CSV_DATE_ATTRIBUTE = "date"
_DATE_ATTRIBUTES = ("IntrBkSttlmDt", _CSV_DATE_ATTRIBUTE)
# On a network with an earlier genesis version, a payment may not have recorded its row's date.
_RECORDED_DATES_VERSION = 3


def has_same_transfer(own: Transaction, other: Transaction) -> bool:
    transfer = _describe_transfer(own)
    return transfer is not None and transfer == _describe_transfer(other)


def may_be_paid_by(own: Transaction, other: Transaction) -> bool:
    """Settlement between agents replaces a customer's account by one like `bank-a.EUR`."""
    first, second = own.body.operation, other.body.operation
    if not (isinstance(first, Pay | Reserve) and isinstance(second, Pay | Reserve)):
        return has_same_transfer(own, other) or _follows_reused_id(own, other)
    suffix = f".{first.currency}"
    accounts = (own.body.payer, first.payee), (other.body.payer, second.payee)
    if not any(payer.endswith(suffix) and payee.endswith(suffix) for payer, payee in accounts):
        return has_same_transfer(own, other)
    return (first.currency, first.amount) == (second.currency, second.amount) and all(
        left == right or left.endswith(suffix) != right.endswith(suffix)
        for left, right in zip(*accounts, strict=True)
    )


def _follows_reused_id(own: Transaction, other: Transaction) -> bool:
    """A caller may find the original by its id, and gets a later payment once that has expired."""
    first, second = own.get_original(), other.get_original()
    if first is None or second is None or first.id == second.id:
        return False
    own_ids, other_ids = (
        (entry.details or PaymentDetails(0)).list_ids() for entry in (first, second)
    )
    return not set(own_ids).isdisjoint(other_ids)


def _describe_transfer(transaction: Transaction) -> object:
    """Return what `transaction` does, in one phase or in two, or `None` if it does nothing."""
    payer, operation = transaction.body.payer, transaction.body.operation
    if isinstance(operation, Pay | Reserve | Return):
        return payer, operation.payee, operation.currency, operation.amount
    if transaction.has_payment_id() and not isinstance(operation, Void | ReserveId):
        return payer, operation
    return None


def has_same_content(own: Transaction, other: Transaction) -> bool:
    """Ids, agents, dates and the source are no content, since a resending may change them."""
    return has_same_transfer(own, other) and _list_content(own) == _list_content(other)


def has_same_period(own: Transaction, holder: SettlementReceipt, genesis_version: int) -> bool:
    """Return whether `holder` has the business date of `own`, and if needed its source."""
    other, day = holder.transaction, own.business_date
    if not other.has_legacy_ids:
        is_of_batch = (_get_attribute(own, _SOURCE_ATTRIBUTE) or "").startswith("batch-")
        needs_source = day is None or is_of_batch
        return day == other.business_date and (
            not needs_source or _has_compatible_source(own, other)
        )
    if recorded_date := _find_stated_date(other):
        return day == recorded_date
    source = _get_attribute(other, _SOURCE_ATTRIBUTE)
    if source and source.partition(" title-")[0] == _get_attribute(own, _SOURCE_ATTRIBUTE):
        return True
    if day is None:
        return _has_compatible_source(own, other)
    return genesis_version >= _RECORDED_DATES_VERSION and day == convert_to_day(
        holder.proof.header.timestamp_ms
    )


def _list_content(transaction: Transaction) -> list[object]:
    details = transaction.details or PaymentDetails(0)
    original = transaction.get_original()
    texts = (
        b"" if transaction.has_approval() else transaction.remittance,
        original and original.id,
        details.sealed_payload,
        details.end_to_end_id,
        details.debtor_name,
        details.creditor_name,
    )
    return [*texts, *list_content_attributes(details)]


def _get_attribute(transaction: Transaction, name: str) -> str | None:
    attributes = transaction.details.attributes if transaction.details else ()
    return next((attribute.text for attribute in attributes if attribute.name == name), None)


def _has_compatible_source(own: Transaction, other: Transaction) -> bool:
    return all(
        _get_attribute(own, name) in (None, _get_attribute(other, name))
        for name in (_SOURCE_ATTRIBUTE, _CSV_DATE_ATTRIBUTE)
    )


def _find_stated_date(transaction: Transaction) -> date | None:
    if transaction.business_date:
        return transaction.business_date
    for name in _DATE_ATTRIBUTES:
        with contextlib.suppress(ValueError):
            return date.fromisoformat(_get_attribute(transaction, name) or "")
    return None
