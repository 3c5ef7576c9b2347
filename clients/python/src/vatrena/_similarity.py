"""Compares a payment with a transaction that has one of its ids."""

import contextlib
from dataclasses import replace
from datetime import date

from ._details_codec import convert_to_day
from ._input import normalize_remittance
from ._plaintext import list_content_attributes
from .genesis import Genesis
from .payment import PaymentDetails
from .receipt import SettlementReceipt
from .transaction import Pay, Recall, RefuseRecall, Reserve, ReserveId, Return, Transaction, Void

_SOURCE_ATTRIBUTE = "source"
_CSV_DATE_ATTRIBUTE = "date"
_DATE_READING_SEPARATOR = " or "
_DATE_ATTRIBUTES = ("IntrBkSttlmDt", _CSV_DATE_ATTRIBUTE)
# On a network with an earlier genesis version, a payment may not have recorded its row's date.
_RECORDED_DATES_VERSION = 3


def has_same_transfer(own: Transaction, other: Transaction) -> bool:
    transfer = _describe_transfer(own)
    return transfer is not None and transfer == _describe_transfer(other)


def may_be_paid_by(own: Transaction, other: Transaction, genesis: Genesis) -> bool:
    """Settlement between agents replaces a customer's account by that of its bank."""
    first, second = own.body.operation, other.body.operation
    if not (isinstance(first, Pay | Reserve) and isinstance(second, Pay | Reserve)):
        return has_same_transfer(own, other) or _follows_reused_id(own, other)

    def is_bank(account: str) -> bool:
        names = [account, *(name for name, other in genesis.substitutes if other == account)]
        return any(genesis.find_settling_member(name) is not None for name in names)

    accounts = (own.body.payer, first.payee), (other.body.payer, second.payee)
    if not any(is_bank(payer) and is_bank(payee) for payer, payee in accounts):
        return has_same_transfer(own, other)
    return (first.currency, first.amount) == (second.currency, second.amount) and all(
        left == right or is_bank(left) != is_bank(right)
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
    original = transaction.get_original()
    original_id = original and original.id
    if isinstance(operation, Pay | Reserve | Return):
        return payer, operation.payee, operation.currency, operation.amount, original_id
    if isinstance(operation, Recall | RefuseRecall):
        return payer, replace(operation, reason=""), original_id
    if transaction.has_payment_id() and not isinstance(operation, Void | ReserveId):
        return payer, operation
    return None


def _describe_kind(transaction: Transaction) -> object:
    operation = transaction.body.operation
    has_reason = isinstance(operation, Return | Recall | RefuseRecall)
    return operation if has_reason else type(operation)


def has_same_content(own: Transaction, other: Transaction) -> bool:
    """Ids, agents, dates and the source are no content, since a resending may change them.

    A detail that a single payment omits is not compared.
    """
    own_payload, other_payload = (
        entry.details and entry.details.sealed_payload for entry in (own, other)
    )
    pairs = zip(_list_content(own), _list_content(other), strict=True)
    return (
        has_same_transfer(own, other)
        and _describe_kind(own) == _describe_kind(other)
        # An unreadable payload equals only itself.
        and own_payload == other_payload
        and all(first == second or not (first or _is_row(own)) for first, second in pairs)
    )


def has_same_period(own: Transaction, holder: SettlementReceipt, genesis_version: int) -> bool:
    """Return whether `holder` has the dates and the batch of `own`, and if needed its source."""
    other, day = holder.transaction, own.business_date
    if not (_has_same_batch(own, other) and _has_same_row_dates(own, other)):
        return False
    if not other.has_legacy_ids:
        return day == other.business_date and (
            day is not None or _has_compatible_source(own, other)
        )
    if recorded_date := _find_stated_date(other):
        return day == recorded_date
    source = _get_attribute(other, _SOURCE_ATTRIBUTE)
    if source and source == _get_attribute(own, _SOURCE_ATTRIBUTE):
        return True
    if day is None:
        return _has_compatible_source(own, other)
    return genesis_version >= _RECORDED_DATES_VERSION and day == convert_to_day(
        holder.proof.header.timestamp_ms
    )


def _is_row(transaction: Transaction) -> bool:
    """A row of a file states all of its details and its batch id."""
    names = _SOURCE_ATTRIBUTE, _CSV_DATE_ATTRIBUTE
    return any(_get_attribute(transaction, name) is not None for name in names)


def _find_batch_source(transaction: Transaction) -> str | None:
    """Releases before 0.6.0 appended the digest of the title to the source."""
    source = (_get_attribute(transaction, _SOURCE_ATTRIBUTE) or "").partition(" ")[0]
    return source if source.startswith("batch-") else None


def _has_same_batch(own: Transaction, other: Transaction) -> bool:
    return not _is_row(own) or _find_batch_source(own) == _find_batch_source(other)


def _list_date_readings(transaction: Transaction) -> list[set[str]]:
    attributes = transaction.details.attributes if transaction.details else ()
    dates = (attribute.text for attribute in attributes if attribute.name == _CSV_DATE_ATTRIBUTE)
    return [set(text.split(_DATE_READING_SEPARATOR)) for text in dates]


def _has_same_row_dates(own: Transaction, other: Transaction) -> bool:
    other_readings = set[str]().union(*_list_date_readings(other))
    return not other_readings or all(
        readings & other_readings for readings in _list_date_readings(own)
    )


def _list_content(transaction: Transaction) -> list[object]:
    details = transaction.details or PaymentDetails(0)
    names = details.end_to_end_id, details.debtor_name, details.creditor_name
    texts = b"" if transaction.has_approval() else transaction.remittance, *map(str.encode, names)
    return [*map(normalize_remittance, texts), list(list_content_attributes(details))]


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
