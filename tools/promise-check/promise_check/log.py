"""Blocks, batches and the verification of a `ReadLog` stream."""

import functools
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Self

from vatrena.v1 import ledger_pb2

from .certificate import (
    BlockRef,
    ExecutionHeader,
    read_commit_certificate,
    verify_result_certificate,
)
from .encoding import (
    SIGNATURE_BYTES,
    Reader,
    compute_root,
    decode_value,
    encode_integer,
    hash_message,
    require_condition,
)
from .genesis import Genesis
from .transaction import Transaction

_END_OF_EPOCH, _VOTER_SET = 2, 3
_VOTER_SET_BYTES = 32


@dataclass(frozen=True)
class BatchHeader:
    lane: int
    height: int
    parent: bytes
    transactions_root: bytes
    transaction_count: int
    size_bytes: int
    digest: bytes

    @classmethod
    def read_from(cls, reader: Reader) -> Self:
        start = reader.offset
        return cls(
            lane=reader.read_integer(2),
            height=reader.read_integer(),
            parent=reader.read_digest(),
            transactions_root=reader.read_digest(),
            transaction_count=reader.read_integer(4),
            size_bytes=reader.read_integer(4),
            digest=hash_message("vatrena/1/batch", reader.get_bytes_since(start)),
        )


@dataclass(frozen=True)
class Batch:
    header: BatchHeader
    transactions: list[Transaction]


@dataclass(frozen=True)
class LaneEntry:
    height: int
    batch_count: int
    tip: bytes

    @classmethod
    def read_from(cls, reader: Reader) -> Self:
        return cls(reader.read_integer(), reader.read_integer(4), reader.read_digest())

    def encode_bytes(self) -> bytes:
        return encode_integer(self.height) + encode_integer(self.batch_count, 4) + self.tip

    def verify_batches(self, lane: int, headers: Sequence[BatchHeader]) -> None:
        """Require that `headers` are consecutive batches that this entry orders, up to its tip."""
        require_condition(
            0 < len(headers) <= self.batch_count
            and all(header.lane == lane for header in headers)
            and (headers[-1].height, headers[-1].digest) == (self.height, self.tip)
            and all(
                (child.height, child.parent) == (parent.height + 1, parent.digest)
                for parent, child in itertools.pairwise(headers)
            ),
            f"the batches do not lead to the tip of lane {lane} at lane height {self.height}",
        )


@dataclass(frozen=True)
class BlockHeader:
    ref: BlockRef
    parent: bytes
    timestamp_ms: int
    lanes_root: bytes
    lanes: list[LaneEntry]
    """Empty in a `BlockSummary`."""
    change_digest: bytes
    """Empty unless the block ends its epoch."""
    voter_set: int
    """A bitmap of the fast voters on the child, or 0 if the block names none."""

    @classmethod
    def read_from(cls, reader: Reader, *, is_summary: bool = False) -> Self:
        start = reader.offset
        view, round_number, height = (reader.read_integer() for _ in range(3))
        parent, timestamp_ms = reader.read_digest(), reader.read_integer()
        setting = reader.read_integer(1)
        require_condition(setting <= _VOTER_SET, f"unknown child setting {setting}")
        change_digest = b""
        if setting == _END_OF_EPOCH:
            boundary_height, change_digest = reader.read_integer(), reader.read_digest()
            require_condition(
                boundary_height == height, f"block {height} is padding of {boundary_height}"
            )
        bitmap = reader.read_bytes(_VOTER_SET_BYTES) if setting == _VOTER_SET else b""
        voter_set = int.from_bytes(bitmap, "little")
        common_fields = reader.get_bytes_since(start)
        if is_summary:
            lanes, lanes_root = [], reader.read_digest()
        else:
            lanes = reader.read_list(LaneEntry.read_from)
            lanes_root = compute_root([entry.encode_bytes() for entry in lanes])
        block_hash = hash_message("vatrena/1/block", common_fields + lanes_root)
        ref = BlockRef(view, round_number, height, block_hash)
        return cls(ref, parent, timestamp_ms, lanes_root, lanes, change_digest, voter_set)


@dataclass(frozen=True)
class Block:
    header: BlockHeader
    batches: list[Batch]
    """In execution order. Empty in a stream of headers."""
    outcomes: bytes
    """The certified outcomes. Empty unless the stream has them."""
    epochs: frozenset[int | None]
    """The epochs in which the block's own certificates were signed."""


class _EndOfStreamError(Exception):
    pass


def verify_stream(
    items: Sequence[bytes], from_height: int, content: int, genesis: Genesis
) -> Iterator[Block]:
    """Yield each block of the encoded `ReadLogResponse`s once it is complete and certified."""
    responses = map(ledger_pb2.ReadLogResponse.FromString, items)

    def read_response(expected_kind: str) -> ledger_pb2.ReadLogResponse:
        response = next(responses, None)
        if response is None:
            raise _EndOfStreamError
        kind = response.WhichOneof("item")
        require_condition(kind == expected_kind, f"log item is {kind}, expected {expected_kind}")
        return response

    def read_body(header: BlockHeader) -> Block:
        batches: list[Batch] = []
        outcomes, epochs = b"", {header.ref.epoch}
        lane_count = len(genesis.validators)
        for offset in range(lane_count if content != ledger_pb2.LOG_CONTENT_HEADERS else 0):
            lane = (header.ref.height + offset) % lane_count
            entry = header.lanes[lane]
            if entry.batch_count > 0:
                new = [
                    _decode_batch(read_response("batch").batch) for _ in range(entry.batch_count)
                ]
                entry.verify_batches(lane, [batch.header for batch in new])
                batches += new
        if content == ledger_pb2.LOG_CONTENT_OUTCOMES:
            message = read_response("outcomes").outcomes
            outcomes = message.outcomes
            results = verify_result_certificate(message.certificate, genesis)
            epochs.add(results.epoch)
            require_condition(
                results == compute_result_header(header, batches, outcomes),
                f"the result certificate does not cover the outcomes at {header.ref.height}",
            )
        return Block(header, batches, outcomes, frozenset(epochs))

    uncertified: list[BlockHeader] = []
    parent: BlockHeader | None = None
    try:
        for height in itertools.count(from_height):
            header, is_certified = _decode_block(read_response("block").block, genesis)
            require_condition(
                header.ref.height == height, f"block {header.ref.height}, expected {height}"
            )
            if parent is not None:
                _verify_continuity(parent, header)
            parent = header
            uncertified.append(header)
            while is_certified and uncertified:
                yield read_body(uncertified.pop(0))
    except _EndOfStreamError:
        return


def compute_result_header(
    header: BlockHeader, batches: Sequence[Batch], outcomes: bytes
) -> ExecutionHeader:
    count = sum(len(batch.transactions) for batch in batches)
    require_condition(len(outcomes) == count, f"{len(outcomes)} outcomes, expected {count}")
    codes = iter(outcomes)
    batch_roots = [
        compute_root([transaction.id + bytes([next(codes)]) for transaction in batch.transactions])
        for batch in batches
    ]
    root = compute_root(batch_roots)
    return ExecutionHeader(header.ref.height, header.ref.hash, header.timestamp_ms, root)


def _verify_continuity(parent: BlockHeader, child: BlockHeader) -> None:
    height = child.ref.height
    require_condition(child.parent == parent.ref.hash, f"block {height} has another parent")
    require_condition(
        child.timestamp_ms > parent.timestamp_ms, f"the timestamp does not rise at block {height}"
    )
    require_condition(
        [entry.height - entry.batch_count for entry in child.lanes]
        == [entry.height for entry in parent.lanes],
        f"the lane ranges of block {height} do not continue its parent's",
    )


@functools.cache
def _decode_block(data: bytes, genesis: Genesis) -> tuple[BlockHeader, bool]:
    """Return the header of a `FinalizedBlock`, and whether it has its own certificate."""

    def read_block(reader: Reader) -> tuple[BlockHeader, bool]:
        header = BlockHeader.read_from(reader)
        require_condition(len(header.lanes) == len(genesis.validators), "wrong number of lanes")
        require_condition(
            header.voter_set == 0
            or header.voter_set.bit_length()
            <= len(header.lanes)
            < 2 * header.voter_set.bit_count(),
            f"the voter set {header.voter_set:#b} is no quorum of the committee",
        )
        is_certified = reader.read_bool()
        ref = read_commit_certificate(reader, genesis) if is_certified else header.ref
        require_condition(
            ref == header.ref, f"the certificate is not for block {header.ref.height}"
        )
        return replace(header, ref=ref), is_certified

    return decode_value(data, read_block)


@functools.cache
def _decode_batch(data: bytes) -> Batch:
    def read_batch(reader: Reader) -> Batch:
        header = BatchHeader.read_from(reader)
        reader.read_bytes(SIGNATURE_BYTES)
        encoded = (reader.read_prefixed_bytes() for _ in range(header.transaction_count))
        return Batch(header, [Transaction.decode_bytes(item) for item in encoded])

    batch = decode_value(data, read_batch)
    root = compute_root([item.id + item.signature for item in batch.transactions])
    require_condition(
        (root, len(data)) == (batch.header.transactions_root, batch.header.size_bytes),
        f"batch {batch.header.height} of lane {batch.header.lane} does not match its header",
    )
    return batch
