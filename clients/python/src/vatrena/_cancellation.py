"""A payment of zero that consumes the claims of another transaction. The ledger rejects it."""

from .payment import PaymentDetails
from .transaction import Pay, Transaction

CANCELLATION_REMITTANCE = b"cancelled after its deadline"
# That for the unused id of a payment that is rejected under its other one.
UNDECIDED_ID_KIND = b"cancelled, since the other id of its payment is used"
# The code of ISO 4217 for a transaction without a currency.
_NO_CURRENCY = "XXX"


def create_cancellation_fields(transaction: Transaction) -> tuple[Pay, PaymentDetails | None]:
    operation, details = transaction.body.operation, transaction.details
    currency = operation.currency if isinstance(operation, Pay) else _NO_CURRENCY
    payment = Pay(transaction.body.payer, currency, 0)
    if details is None or not details.list_claims():
        return payment, None
    return payment, PaymentDetails(details.member, details.uetr, details.reference)


def is_cancellation_of(
    first: Transaction, submitted: Transaction, remittance: bytes = CANCELLATION_REMITTANCE
) -> bool:
    """Return whether `first`, which has a claim of `submitted`, is its payer's cancellation."""
    operation = first.body.operation
    return (
        isinstance(operation, Pay)
        and (operation.amount, first.remittance) == (0, remittance)
        and first.body.payer == submitted.body.payer
    )
