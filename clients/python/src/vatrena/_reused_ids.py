"""The markers that keep the reuse of a lapsed id from hiding the earlier payment with that id."""

import uuid
from collections.abc import Callable
from typing import NamedTuple

from ._added_ids import (
    IdState,
    _create_id_attribute,
    derive_transfer_marker,
    has_settled_transfer,
    list_ids,
    may_be_version,
    parse_original_claim,
)
from ._uuid_aliases import _parse_uuid, find_uncommon_uuid
from .payment import Attribute
from .receipt import Outcome
from .transaction import Pay, Transaction

_UNUSED = IdState(None, is_readable=True)


class MissingMarkers(NamedTuple):
    """Each marker maps to the attribute that names its id."""

    # They are reserved before the payment is sent.
    other_transfers: dict[str, Attribute]
    # They would withhold the payment's own repetition, so they are reserved after its rejection.
    own_transfer: dict[str, Attribute]


def find_missing_markers(
    submitted: Transaction,
    find_state: Callable[[uuid.UUID | str], IdState],
    find_newest_state: Callable[[uuid.UUID | str], IdState],
) -> MissingMarkers:
    """Return the missing marker of each settled transfer whose lapsed id `submitted` may claim.

    `find_newest_state` also returns a lapsed use.
    """
    markers, ids = MissingMarkers({}, {}), list_ids(submitted)
    if spelling := find_uncommon_uuid(submitted):
        ids.append(spelling[0])
    for payment_id in ids:
        receipt = find_newest_state(payment_id).receipt
        if receipt is None or find_state(payment_id) != _UNUSED:
            continue
        is_settled = receipt.proof.outcome is Outcome.SETTLED
        if claim := parse_original_claim(receipt):
            original = find_newest_state(claim.id).receipt
            # Another transfer may have reused `claim.id`.
            if original and may_be_version(original.transaction, receipt):
                # `original` may be a rejected repetition of the settled transfer.
                is_settled = original.proof.outcome is Outcome.SETTLED or (
                    is_settled and has_settled_transfer(receipt.transaction)
                )
                receipt = original
        payer, operation = receipt.transaction.body.payer, receipt.transaction.body.operation
        if isinstance(operation, Pay) and is_settled:
            marker = derive_transfer_marker(payer, operation, _parse_uuid(payment_id) or payment_id)
            if find_newest_state(marker) == _UNUSED:
                is_own = (payer, operation) == (submitted.body.payer, submitted.body.operation)
                reservations = markers.own_transfer if is_own else markers.other_transfers
                reservations[marker] = _create_id_attribute(payment_id)
    return markers
