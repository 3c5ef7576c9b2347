"""The `[[recovery]]` tables of a genesis file, by which a client refuses abandoned blocks."""

import itertools
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from .crypto import hash_message
from .errors import FormatError, VerificationError

if TYPE_CHECKING:
    from .assertion import FeedCursor

_VIEWS_PER_RECOVERY = 1 << 32


@dataclass(frozen=True)
class RecoveryRecord:
    number: int
    id: bytes
    agreed_height: int
    agreed_hash: bytes
    disputed_ranges: tuple[tuple[int, int], ...] = ()
    """The inclusive ranges of heights at which an abandoned chain may have other blocks."""
    kept_blocks: dict[int, bytes] = field(default_factory=dict, hash=False, repr=False)
    """The hashes of the continued chain in those ranges, by height."""

    def check_block(self, height: int, block_hash: bytes) -> None:
        if height == self.agreed_height:
            kept_hash: bytes | None = self.agreed_hash
        elif any(first <= height <= last for first, last in self.disputed_ranges):
            kept_hash = self.kept_blocks.get(height)
        else:
            return
        if kept_hash is None:
            raise VerificationError(
                f"the chain had forked at height {height}, and the record of recovery "
                f"{self.number} does not say which block it has kept"
            )
        if block_hash != kept_hash:
            raise _create_abandoned_error(self, height)


def parse_records(tables: Iterable[dict[str, Any]]) -> tuple[RecoveryRecord, ...]:
    records = tuple(
        RecoveryRecord(
            int(table["number"]),
            bytes.fromhex(table["id"]),
            int(table["agreed_height"]),
            bytes.fromhex(table["agreed_hash"]),
            tuple((int(first), int(last)) for first, last in table.get("disputed_ranges", ())),
            {int(height): bytes.fromhex(text) for height, text in table.get("kept_blocks", ())},
        )
        for table in tables
    )
    for earlier, later in itertools.pairwise(records):
        if earlier.number >= later.number or earlier.agreed_height > later.agreed_height:
            raise ValueError("the [[recovery]] tables are not in ascending order")
    return records


def find_recovery(records: Sequence[RecoveryRecord], height: int | None) -> RecoveryRecord | None:
    """Return the last recovery before the block at `height`, or the last of all."""
    earlier = [record for record in records if height is None or record.agreed_height < height]
    return earlier[-1] if earlier else None


def get_recovery_number(records: Sequence[RecoveryRecord]) -> int:
    return records[-1].number if records else 0


def check_cursor(records: Sequence[RecoveryRecord], cursor: "FeedCursor") -> None:
    """Raise `FormatError` if a recovery has reused the heights before `cursor`."""
    if (number := cursor.recovery_number) is None:
        return
    if number > get_recovery_number(records):
        raise FormatError(f"cursor {cursor} is from after a recovery that the genesis file lacks")
    first_heights = (
        height
        for record in records
        if record.number > number
        for height in (record.agreed_height + 1, *(first for first, _ in record.disputed_ranges))
    )
    height = min(first_heights, default=math.inf)
    if (cursor.height, cursor.batch_index, cursor.transaction_index) > (height, 0, 0):
        raise FormatError(
            f"cursor {cursor} is from before a recovery that may have abandoned the blocks from "
            f"{height} on; reconcile the entries that were read from those blocks, and continue "
            f"with cursor {height}"
        )


def derive_history_id(chain_id: bytes, record: RecoveryRecord | None) -> bytes:
    """Return what a signature after the recovery of `record` covers instead of `chain_id`."""
    return hash_message("vatrena/6/recovered-network", chain_id + record.id) if record else chain_id


def check_view(records: Sequence[RecoveryRecord], height: int, view: int) -> None:
    """Check that a block was proposed after the last recovery below its height, and no other."""
    number, expected = view // _VIEWS_PER_RECOVERY, find_recovery(records, height)
    if number > get_recovery_number(records):
        raise VerificationError(
            f"the block follows recovery {number}, which the genesis file lacks; add it with "
            "`vatrena recovery apply --genesis`"
        )
    if number != (expected.number if expected else 0):
        raise _create_abandoned_error(records[-1], height)


def check_stated_recovery(records: Sequence[RecoveryRecord], stated_number: int) -> None:
    """Raise `ConnectionError` if the last recovery that a node states is not the known one."""
    known_number = get_recovery_number(records)
    if stated_number < known_number:
        raise ConnectionError(f"the node has not applied recovery {known_number}")
    if stated_number > known_number:
        raise ConnectionError(
            f"the node states that the network has made recovery {stated_number}, which the "
            "genesis file lacks; get the decision from your member, and run "
            "`vatrena recovery apply --genesis FILE DECISION`"
        )


def _create_abandoned_error(record: RecoveryRecord, height: int) -> VerificationError:
    return VerificationError(
        f"recovery {record.number} has abandoned this block at height {height}"
    )
