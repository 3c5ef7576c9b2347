"""The rules of a network that forgets ids; see "Forgetting ids" in docs/ledger.md."""

from datetime import date, timedelta

from .receipt import Outcome, SettlementReceipt
from .transaction import EPOCH, ReserveId, Transaction

_MILLISECONDS_PER_DAY = 86_400_000
_MAX_DAY_NUMBER = 2**16 - 1
_MAX_FUTURE = timedelta(days=1)
_GRACE = timedelta(days=1)


def convert_to_day(timestamp_ms: float) -> date:
    return EPOCH + timedelta(days=min(timestamp_ms // _MILLISECONDS_PER_DAY, _MAX_DAY_NUMBER))


def is_future_date(business_date: date, timestamp_ms: float) -> bool:
    """Return whether a payment of `business_date` cannot take effect by `timestamp_ms`."""
    return business_date > convert_to_day(timestamp_ms) + _MAX_FUTURE


def compute_reuse_date(retention_days: int, receipt: SettlementReceipt) -> date:
    """Return the first business date for which the ids of `receipt` are unused."""
    day = convert_to_day(receipt.proof.header.timestamp_ms)
    last_date = max(receipt.transaction.business_date or day, day) + timedelta(days=retention_days)
    return last_date + _GRACE + timedelta(days=1)


def covers_date(
    retention_days: int | None, receipt: SettlementReceipt, business_date: date | None
) -> bool:
    """Return whether the claims of `receipt` are used for a payment of `business_date`."""
    if retention_days is None or business_date is None or not receipt.transaction.has_payment_id():
        return True
    return business_date < compute_reuse_date(retention_days, receipt)


def find_date_error(
    retention_days: int | None, transaction: Transaction, timestamp_ms: float
) -> str | None:
    """Return why the business date keeps `transaction` from taking effect at `timestamp_ms`."""
    if retention_days is None or not transaction.has_payment_id():
        return None
    business_date, day = transaction.business_date, convert_to_day(timestamp_ms)
    if business_date is None:
        return (
            f"the network forgets ids after {retention_days} days, "
            "so a payment with an id needs a business_date"
        )
    if is_future_date(business_date, timestamp_ms):
        return f"business date {business_date} is in the future"
    if business_date + timedelta(days=retention_days) < day:
        return (
            f"business date {business_date} is more than {retention_days} days ago, so the network "
            "may have paid this payment and forgotten its ids"
        )
    return None


def is_receipt_final(
    retention_days: int | None, submitted: Transaction, receipt: SettlementReceipt
) -> bool:
    """Return whether `receipt`, which shares a claim with `submitted`, decides its outcome."""
    own_date, other_date = submitted.business_date, receipt.transaction.business_date
    if retention_days is None or own_date is None:
        return True
    own, other = submitted.body, receipt.transaction.body
    is_same_transfer = (own.payer, own.operation) == (other.payer, other.operation)
    is_paid = is_same_transfer and receipt.proof.outcome is Outcome.SETTLED
    # A use with a later date may hide an earlier one, which may be this payment.
    period = timedelta()
    if is_paid or own.operation == ReserveId():
        period = timedelta(days=retention_days) + _GRACE
    day = convert_to_day(receipt.proof.header.timestamp_ms)
    other_date = other_date or day
    return covers_date(retention_days, receipt, own_date) and other_date <= own_date + period
