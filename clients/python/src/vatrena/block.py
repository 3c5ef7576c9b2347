"""Batches and block headers."""

import enum
from dataclasses import dataclass
from typing import Annotated, Self

from ._borsh import U8, U16, U32, U64, Bytes32, Bytes64, Codec, Reader, decode_value, encode_value
from .certificate import BlockRef, CommitCertificate
from .crypto import hash_message
from .errors import VerificationError
from .merkle import compute_root, hash_leaf
from .transaction import hash_transaction_leaf


@dataclass(frozen=True)
class BatchHeader:
    lane: U16
    height: U64
    parent: Bytes32
    transactions_root: Bytes32
    transaction_count: U32
    size_bytes: U32

    def compute_digest(self) -> bytes:
        return hash_message("vatrena/1/batch", encode_value(self))


@dataclass(frozen=True)
class _SignedBatchHeader:
    header: BatchHeader
    signature: Bytes64


@dataclass(frozen=True)
class Batch:
    header: BatchHeader
    encoded_transactions: tuple[bytes, ...]

    @classmethod
    def decode_bytes(cls, data: bytes) -> Self:
        """Parse `data`, and check the transactions against the header."""
        reader = Reader(data)
        header = reader.read_value(_SignedBatchHeader).header
        transactions = []
        while reader.get_remaining_length():
            length = int.from_bytes(reader.read_bytes(4), "little")
            transactions.append(reader.read_bytes(length))
        actual = (compute_root(map(hash_transaction_leaf, transactions)), len(transactions))
        expected = (header.transactions_root, header.transaction_count)
        if actual != expected or len(data) != header.size_bytes:
            raise VerificationError("batch body does not match the count, size or Merkle root")
        return cls(header, tuple(transactions))


@dataclass(frozen=True)
class LaneEntry:
    """The state of one lane after a block, which orders `tip` and its nearest ancestors."""

    height: U64
    batch_count: U32
    tip: Bytes32

    def hash_leaf(self) -> bytes:
        return hash_leaf(encode_value(self))

    def verify_batches(self, lane: int, headers: tuple[BatchHeader, ...]) -> None:
        """Check that `headers` are a hash chain that ends at `tip` and that the block orders."""
        if not 0 < len(headers) <= self.batch_count:
            raise VerificationError(
                f"the block orders {self.batch_count} batches of lane {lane}, not {len(headers)}"
            )
        height, digest = self.height, self.tip
        for header in reversed(headers):
            if (header.lane, header.height, header.compute_digest()) != (lane, height, digest):
                raise VerificationError(
                    f"the block does not order the batch at height {header.height} of lane {lane}"
                )
            height, digest = height - 1, header.parent


class VoteSetting(enum.IntEnum):
    WIDE = 0
    NARROW = 1


@dataclass(frozen=True)
class EndOfEpoch:
    """The epoch ends at `height`. A later block with this marker is padding, and not in the log."""

    height: U64
    change: Bytes32


@dataclass(frozen=True)
class VoterSet:
    """Like `VoteSetting.WIDE`, but only the validators in the bitmap cast fast votes."""

    bitmap: Bytes32


ChildSetting = VoteSetting | EndOfEpoch | VoterSet

_END_OF_EPOCH_TAG, _VOTER_SET_TAG = b"\x02", b"\x03"


def _read_child_setting(reader: Reader) -> ChildSetting:
    tag = reader.read_bytes(1)
    if tag == _END_OF_EPOCH_TAG:
        return reader.read_value(EndOfEpoch)
    if tag == _VOTER_SET_TAG:
        return reader.read_value(VoterSet)
    return decode_value(VoteSetting, tag)


def _write_child_setting(value: ChildSetting) -> bytes:
    if isinstance(value, EndOfEpoch):
        return _END_OF_EPOCH_TAG + encode_value(value)
    if isinstance(value, VoterSet):
        return _VOTER_SET_TAG + encode_value(value)
    return encode_value(int(value), U8)


@dataclass(frozen=True)
class _BlockFields:
    view: U64
    round: U64
    height: U64
    parent: Bytes32
    timestamp_ms: U64
    child_setting: Annotated[ChildSetting, Codec(_read_child_setting, _write_child_setting)]

    def is_padding(self) -> bool:
        setting = self.child_setting
        return isinstance(setting, EndOfEpoch) and setting.height != self.height

    def _hash_with_lanes(self, lanes_root: bytes) -> BlockRef:
        digest = hash_message("vatrena/1/block", encode_value(self, _BlockFields) + lanes_root)
        return BlockRef(self.view, self.round, self.height, digest)


@dataclass(frozen=True)
class BlockSummary(_BlockFields):
    """A header with its lane entries replaced by their Merkle root."""

    lanes_root: Bytes32

    def compute_ref(self) -> BlockRef:
        return self._hash_with_lanes(self.lanes_root)


@dataclass(frozen=True)
class BlockHeader(_BlockFields):
    lanes: tuple[LaneEntry, ...]

    def compute_ref(self) -> BlockRef:
        return self._hash_with_lanes(compute_root(map(LaneEntry.hash_leaf, self.lanes)))

    def get_advanced_lanes(self) -> list[tuple[int, LaneEntry]]:
        """Return the lanes that the block advances, in execution order."""
        lane_count = len(self.lanes)
        lanes = ((self.height + offset) % lane_count for offset in range(lane_count))
        return [(lane, self.lanes[lane]) for lane in lanes if self.lanes[lane].batch_count]


@dataclass(frozen=True)
class FinalizedBlock:
    """A header. Without a certificate of its own, a descendant's certificate finalizes it."""

    header: BlockHeader
    certificate: CommitCertificate | None
