"""The markers that keep the reuse of a lapsed id from hiding the earlier payment with that id."""

import uuid
from collections.abc import Callable

from ._added_ids import (
    IdState,
    _create_id_attribute,
    derive_transfer_marker,
    list_ids,
    parse_original_claim,
)
from ._uuid_aliases import _parse_uuid, find_uncommon_uuid
from .payment import Attribute
from .receipt import Outcome
from .transaction import Pay, Transaction

_UNUSED = IdState(None, is_readable=True)


def find_missing_markers(
    submitted: Transaction,
    find_state: Callable[[uuid.UUID | str], IdState],
    find_newest_state: Callable[[uuid.UUID | str], IdState],
) -> dict[str, Attribute]:
    """Return the missing marker of each settled transfer whose lapsed id `submitted` may claim.

    Each maps to the attribute that names that id. `find_newest_state` also returns a lapsed use.
    """
    markers, ids = {}, list_ids(submitted)
    if spelling := find_uncommon_uuid(submitted):
        ids.append(spelling[0])
    for payment_id in ids:
        receipt = find_newest_state(payment_id).receipt
        if receipt is None or find_state(payment_id) != _UNUSED:
            continue
        if claim := parse_original_claim(receipt):
            receipt = find_newest_state(claim.id).receipt or receipt
        payer, operation = receipt.transaction.body.payer, receipt.transaction.body.operation
        # A marker within the transfer of `submitted` would withhold its own repetition.
        if (
            isinstance(operation, Pay)
            and receipt.proof.outcome is Outcome.SETTLED
            and (payer, operation) != (submitted.body.payer, submitted.body.operation)
        ):
            marker = derive_transfer_marker(payer, operation, _parse_uuid(payment_id) or payment_id)
            if find_newest_state(marker) == _UNUSED:
                markers[marker] = _create_id_attribute(payment_id)
    return markers
