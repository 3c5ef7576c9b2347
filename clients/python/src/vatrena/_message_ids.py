"""Whether the hub of a bank can quote the ids of a payment in ISO 20022; see docs/gateway.md."""

import re
import uuid

from .errors import FormatError
from .genesis import Genesis
from .payment import canonicalize_id
from .transaction import Pay, Reserve, Transaction

_MAX_ID_CHARS = 35
_HAS_SHORT_FORM = re.compile(
    r"row-[0-9a-f]{32}|[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
    r"|[0-9A-F]{8}(-[0-9A-F]{4}){3}-[0-9A-F]{12}"
)
_IS_READ_AS_ANOTHER_ID = re.compile(
    r"(?i:NOTPROVIDED)|(row|uu:|UU:)[0-9a-f]{32}|seq:\+?[0-9a-zA-Z]{1,13}:.*|.*[\ufffe\uffff].*",
    re.ASCII,
)


def is_quotable_reference(reference: str) -> bool:
    if isinstance(canonicalize_id(reference), uuid.UUID) or _HAS_SHORT_FORM.fullmatch(reference):
        return True
    return len(reference) <= _MAX_ID_CHARS and not _IS_READ_AS_ANOTHER_ID.fullmatch(reference)


def check_round_trip(genesis: Genesis, transaction: Transaction) -> FormatError | None:
    """Return the refusal of a payment to a settlement account whose hub could not return it."""
    details, operation = transaction.details, transaction.body.operation
    if details is None or details.uetr or not isinstance(operation, Pay | Reserve):
        return None
    references = list(filter(None, (details.reference, details.instruction_id)))
    if (
        not references
        or any(map(is_quotable_reference, references))
        or genesis.find_settling_member(operation.payee) is None
    ):
        return None
    return FormatError(
        f"{operation.payee} is a settlement account, and its bank could not quote the id "
        f"{references[0]!r} in ISO 20022: expected a UUID, or at most {_MAX_ID_CHARS} characters "
        "that are neither NOTPROVIDED nor a reserved short form; nothing was sent"
    )
