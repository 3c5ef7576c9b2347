"""Verification of a `ReadLog` stream."""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import overload

from ._borsh import decode_value
from .block import Batch, BlockHeader, FinalizedBlock
from .certificate import ResultCertificate, ResultHeader, verify_certificate
from .errors import VerificationError
from .genesis import Genesis
from .keyring import Keyring, decode_transaction
from .merkle import compute_root, hash_leaf
from .outcome import Outcome, Resolution, ResolutionGroup, SettlementProof, hash_result
from .receipt import SettlementReceipt
from .transaction import Transaction, compute_transaction_id
from .v1 import ledger_pb2

# Bounds the memory that a validator can make a reader spend on headers that are not yet final.
_MAX_UNCERTIFIED_HEADERS = 16_384

_RESOLUTION_GROUP_SIZE = 1_024
_MAX_RESOLUTION_GROUPS = 16_384

_Responses = Iterator[ledger_pb2.ReadLogResponse]
Settlements = dict[tuple[int, int], tuple[bytes, Outcome]]
"""By the index of the batch in the block, and of the transaction in the batch."""


@dataclass(frozen=True)
class BlockResults(Sequence[tuple[Transaction, Outcome]]):
    """Transactions with their outcomes. Each is decoded and decrypted when it is used."""

    encoded_results: tuple[tuple[bytes, Outcome], ...] = ()
    keyring: Keyring | None = field(default=None, repr=False, compare=False)

    def __len__(self) -> int:
        return len(self.encoded_results)

    def __iter__(self) -> Iterator[tuple[Transaction, Outcome]]:
        return (self[index] for index in range(len(self)))

    @overload
    def __getitem__(self, index: int) -> tuple[Transaction, Outcome]: ...
    @overload
    def __getitem__(self, index: slice) -> "BlockResults": ...
    def __getitem__(self, index: int | slice) -> "tuple[Transaction, Outcome] | BlockResults":
        if isinstance(index, slice):
            return BlockResults(self.encoded_results[index], self.keyring)
        encoding, outcome = self.encoded_results[index]
        return decode_transaction(encoding, self.keyring), outcome


@dataclass(frozen=True)
class Block:
    """A finalized block. A transaction took effect only if its outcome is `SETTLED`."""

    height: int
    hash: bytes
    parent: bytes
    timestamp_ms: int
    results: BlockResults
    resolutions: tuple[Resolution, ...] = ()
    """From `follow_log`: the instant payments that have reached their final state."""


def verify_blocks(responses: _Responses, from_height: int, genesis: Genesis) -> Iterator[Block]:
    """Yield the consecutive blocks of a stream with outcomes, each after it is verified."""
    while True:
        for header in _read_certified_headers(responses, from_height, genesis):
            yield _read_content(responses, header, genesis)
            from_height += 1


def verify_settlements(
    responses: _Responses, from_height: int, genesis: Genesis
) -> Iterator[tuple[Block, Settlements]]:
    """Yield the consecutive blocks of a stream with settlements, without `results`."""
    while True:
        for header in _read_certified_headers(responses, from_height, genesis):
            block_hash = header.compute_ref().hash
            block = Block(
                header.height, block_hash, header.parent, header.timestamp_ms, BlockResults()
            )
            yield block, _read_settlements(responses, block, genesis)
            from_height += 1


def _read_settlements(responses: _Responses, block: Block, genesis: Genesis) -> Settlements:
    encoded = _read_item(responses, "outcomes").outcomes.certificate
    certificate = decode_value(ResultCertificate, encoded)
    settlements: Settlements = {}
    for response in responses:
        if response.HasField("end_of_settlements"):
            return settlements
        transaction = Transaction.decode_bytes(response.settlement.transaction)
        proof = decode_value(SettlementProof, response.settlement.proof)
        SettlementReceipt(transaction, proof, certificate).verify_receipt(genesis)
        position = proof.batch_path.index, proof.result_path.index
        if proof.header.block_hash != block.hash or position in settlements:
            raise VerificationError(f"a settlement is repeated, or not of block {block.height}")
        settlements[position] = response.settlement.transaction, proof.outcome
    raise VerificationError(f"the settlements of block {block.height} have no end")


def _read_item(responses: _Responses, *expected_kinds: str) -> ledger_pb2.ReadLogResponse:
    response = next(responses, None)
    if response is None or response.WhichOneof("item") not in expected_kinds:
        raise VerificationError(f"expected {expected_kinds[0]} next in the log stream")
    return response


def _read_certified_headers(
    responses: _Responses, from_height: int, genesis: Genesis
) -> list[BlockHeader]:
    headers: list[BlockHeader] = []
    for height in range(from_height, from_height + _MAX_UNCERTIFIED_HEADERS):
        block = decode_value(FinalizedBlock, _read_item(responses, "block").block)
        header = block.header
        lane_count = len(genesis.find_epoch(height).validators)
        if header.height != height or len(header.lanes) != lane_count or header.is_padding():
            raise VerificationError(f"expected a block at height {height}, got {header.height}")
        if headers and header.parent != headers[-1].compute_ref().hash:
            raise VerificationError(f"block {height} does not extend its predecessor")
        headers.append(header)
        if block.certificate:
            verify_certificate(block.certificate, header.compute_ref(), genesis)
            return headers
    raise VerificationError(f"{_MAX_UNCERTIFIED_HEADERS} blocks in a row have no certificate")


def _read_content(responses: _Responses, header: BlockHeader, genesis: Genesis) -> Block:
    batches: list[Batch] = []
    for lane, entry in header.get_advanced_lanes():
        lane_batches = [
            Batch.decode_bytes(_read_item(responses, "batch").batch)
            for _ in range(entry.batch_count)
        ]
        entry.verify_batches(lane, tuple(batch.header for batch in lane_batches))
        batches += lane_batches

    groups = []
    while (response := _read_item(responses, "outcomes", "resolutions")).HasField("resolutions"):
        groups.append(decode_value(ResolutionGroup, response.resolutions))
        if (
            len(groups) > _MAX_RESOLUTION_GROUPS
            or len(groups[-1].resolutions) > _RESOLUTION_GROUP_SIZE
        ):
            raise VerificationError(f"block {header.height} has too many resolutions")
    item = response.outcomes
    transactions = [encoding for batch in batches for encoding in batch.encoded_transactions]
    if len(item.outcomes) != len(transactions):
        raise VerificationError(f"expected {len(transactions)} outcomes, got {len(item.outcomes)}")
    outcomes = {code: decode_value(Outcome, bytes([code])) for code in set(item.outcomes)}
    results = tuple(zip(transactions, map(outcomes.__getitem__, item.outcomes), strict=True))
    leaves = (
        hash_result(compute_transaction_id(encoding), outcome) for encoding, outcome in results
    )
    roots = [
        compute_root(itertools.islice(leaves, batch.header.transaction_count)) for batch in batches
    ]
    roots += (group.compute_root() for group in groups)
    results_root = compute_root(map(hash_leaf, roots))
    resolutions = tuple(item for group in groups for item in group.resolutions)
    block_hash = header.compute_ref().hash
    expected = ResultHeader(header.height, block_hash, header.timestamp_ms, results_root)
    verify_certificate(decode_value(ResultCertificate, item.certificate), expected, genesis)
    return Block(
        header.height,
        block_hash,
        header.parent,
        header.timestamp_ms,
        BlockResults(results),
        resolutions,
    )
