"""The claims under which one UUID can be paid, as the command line looks them up.

A UETR and each spelling of it as a reference are different claims, and one id for the sender. So a
payment looks up the aliases of each of its UUIDs: the UETR, and the references in the four common
spellings. A UUID that those lookups would miss is reserved as a UETR before its payment is sent.
"""

import re
import uuid
from collections.abc import Callable

from ._added_ids import (
    IdState,
    derive_marker,
    is_own_reservation,
    list_ids,
    may_be_version,
    parse_original_claim,
)
from .receipt import Outcome, SettlementReceipt
from .transaction import Transaction

_HYPHENATED = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}"
# The spellings that the command line parses. `uuid.UUID` accepts more.
_UUID_SPELLING = re.compile(
    rf"([0-9a-f]{{32}})|(?:urn:uuid:)?({_HYPHENATED})|\{{({_HYPHENATED}|[0-9a-f]{{32}})\}}",
    re.ASCII | re.IGNORECASE,
)


def _parse_uuid(payment_id: uuid.UUID | str) -> uuid.UUID | None:
    """Return the UETR that `payment_id` is or spells."""
    if isinstance(payment_id, uuid.UUID):
        return payment_id
    if match := _UUID_SPELLING.fullmatch(payment_id.strip()):
        uetr = uuid.UUID("".join(match.groups("")))
        return uetr if uetr.version == 4 else None
    return None


def list_normalized_ids(submitted: Transaction) -> list[uuid.UUID | str]:
    """Return the ids of `submitted`, with the UETR in place of a reference that spells one."""
    return [_parse_uuid(payment_id) or payment_id for payment_id in list_ids(submitted)]


def _list_aliases(uetr: uuid.UUID) -> list[uuid.UUID | str]:
    return [uetr, str(uetr).upper(), uetr.hex.upper(), str(uetr), uetr.hex]


def find_uncommon_uuid(submitted: Transaction) -> tuple[uuid.UUID, uuid.UUID | str] | None:
    """Return a UUID that `submitted` claims under no alias, with the id that spells it."""
    ids = list_ids(submitted)
    for payment_id in ids:
        if (uetr := _parse_uuid(payment_id)) and set(ids).isdisjoint(_list_aliases(uetr)):
            return uetr, payment_id
    return None


def is_spelling_reservation(receipt: SettlementReceipt, ids: list[uuid.UUID | str]) -> bool:
    """Return whether `receipt` reserves a UETR for a reference among `ids` that spells it."""
    claim = parse_original_claim(receipt)
    return (
        claim is not None
        and isinstance(claim.id, str)
        and claim.id in ids
        and _parse_uuid(claim.id) in list_ids(receipt.transaction)
    )


def find_alias_version(
    submitted: Transaction, find_state: Callable[[uuid.UUID | str], IdState], forgets_ids: bool
) -> SettlementReceipt | None:
    """Return a receipt under an alias of `submitted`, or its marker, that may be of a version."""
    ids = list_ids(submitted)
    uetrs = dict.fromkeys(filter(None, map(_parse_uuid, ids)))
    for alias in (alias for uetr in uetrs for alias in _list_aliases(uetr) if alias not in ids):
        receipt, is_readable = find_state(alias)
        # Only on a network that forgets ids can a marker outlast the other use of its id.
        if receipt is None and is_readable and not forgets_ids:
            continue
        if not (receipt and may_be_version(submitted, receipt)):
            receipt = find_state(derive_marker(submitted, alias)).receipt
        if receipt and not is_own_reservation(submitted, receipt):
            return receipt
        # Only a withheld version reserves a reference. The id that it names decides nothing if
        # another transfer has it.
        if receipt and isinstance(alias, str) and (claim := parse_original_claim(receipt)):
            used = find_state(claim.id).receipt
            if (
                used
                and used.proof.outcome is Outcome.SETTLED
                and not may_be_version(submitted, used)
            ):
                return receipt
    return None
