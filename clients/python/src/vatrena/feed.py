"""Feeds that are verified to be complete.

Each entry has a settlement proof, which also fixes its position in the log, and q validators
sign the digest of a page's positions. A member's feed has thousands of entries a second, so the
proofs are checked in their encoded form, and a transaction is decoded when it is first used.
"""

import bisect
import functools
import itertools
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from ._borsh import U32, decode_value, encode_value
from .assertion import AccountSubject, FeedCursor, FeedRange, PartitionSubject, Subject
from .certificate import ResultCertificate, verify_assertion, verify_certificate
from .crypto import hash_message
from .errors import FormatError, VerificationError
from .genesis import Genesis
from .keyring import Keyring, decode_transaction
from .merkle import MerklePath, hash_leaf
from .outcome import Outcome, SettlementProof
from .receipt import SettlementReceipt
from .recovery import get_recovery_number
from .transaction import Pay, Reserve, Return, Transaction, compute_transaction_id
from .v1 import ledger_pb2

_POSITIONS_DOMAIN = "vatrena/4/feed-positions"
_ENTRIES_DOMAIN = "vatrena/5/feed-entries"
# The index, the leaf count and the sibling count of a Merkle path.
_PATH_PREFIX = struct.Struct("<III")
_POSITION = struct.Struct("<QII")
_MAX_RANGE_COUNT = 32
_MAX_ENTRY_COUNT = 8_192
_DIGEST_BYTES = 32
_DECLINED_CODE = bytes([Outcome.DECLINED])
_REASON_BYTES = 4
_RESULT_HEADER_BYTES = 80


@dataclass(frozen=True)
class FeedEntry:
    """A transaction with a final outcome. All of it is verified but the payer's signature."""

    position: FeedCursor
    certificate: ResultCertificate = field(repr=False)
    _encoded_proof: bytes = field(repr=False)
    _encoded_transaction: bytes = field(repr=False)
    _keyring: Keyring | None = field(default=None, repr=False, compare=False)

    @property
    def transaction(self) -> Transaction:
        """Decoded and decrypted when it is used. The entry does not keep the result."""
        return decode_transaction(self._encoded_transaction, self._keyring)

    def count_bytes(self) -> int:
        return len(self._encoded_proof) + len(self._encoded_transaction)

    @property
    def outcome(self) -> Outcome:
        return Outcome(self._encoded_proof[0])

    @property
    def timestamp_ms(self) -> int:
        return self.certificate.statement.timestamp_ms

    @property
    def next_cursor(self) -> FeedCursor:
        """The cursor that resumes the feed after this entry."""
        own = self.position
        return replace(own, transaction_index=own.transaction_index + 1)

    def build_receipt(self, genesis: Genesis) -> SettlementReceipt:
        """Return the entry's receipt, for which it also verifies the payer's signature."""
        proof = decode_value(SettlementProof, self._encoded_proof)
        receipt = SettlementReceipt(self.transaction, proof, self.certificate)
        receipt.verify_receipt(genesis)
        return receipt


@dataclass(frozen=True)
class FeedPage:
    """All entries of a feed between two cursors."""

    entries: tuple[FeedEntry, ...]
    """In log order. They include the subject's own rejected transactions, and other operations."""
    next_cursor: FeedCursor
    """Where the feed continues. Store it together with the effects of `entries`."""
    is_at_head: bool
    """Whether the page reaches the end of a current block, the one with `timestamp_ms`."""
    timestamp_ms: int

    def count_entry_bytes(self) -> int:
        """Return the encoded size of the entries, without their certificates."""
        return sum(entry.count_bytes() for entry in self.entries)

    def iterate_settled_payments(self) -> Iterator[tuple[FeedEntry, Pay | Reserve | Return]]:
        """Yield the entries that are payments and have moved money, each with its operation."""
        for entry in self.entries:
            operation = entry.transaction.body.operation
            if entry.outcome is Outcome.SETTLED and isinstance(operation, Pay | Reserve | Return):
                yield entry, operation


def create_request(
    subject: Subject, start: FeedCursor, minimum_height: int, *, waits: bool
) -> ledger_pb2.GetFeedRequest:
    # Raises `FormatError` for a value out of range.
    encode_value(subject)
    encode_value(start)
    cursor = ledger_pb2.Cursor(
        height=start.height,
        batch_index=start.batch_index,
        transaction_index=start.transaction_index,
    )
    request = ledger_pb2.GetFeedRequest(start=cursor, minimum_height=minimum_height, waits=waits)
    if isinstance(subject, AccountSubject):
        request.account = subject.name
    else:
        request.member = subject.member
    if isinstance(subject, PartitionSubject):
        request.partition_index, request.partition_count = subject.index, subject.count
    return request


def verify_page(
    subject: Subject,
    start: FeedCursor,
    response: ledger_pb2.GetFeedResponse,
    genesis: Genesis,
    keyring: Keyring | None = None,
) -> FeedPage:
    entries, recovery_number = [], get_recovery_number(genesis.recoveries)
    certificate, encoded_header, batch_indexes = None, b"", dict[tuple[bytes, bytes], int]()
    for proof, item in zip(_expand_proofs(response), response.entries, strict=True):
        transaction = item.transaction
        if certificate is None or proof[-_RESULT_HEADER_BYTES:] != encoded_header:
            certificate = decode_value(ResultCertificate, item.certificate)
            verify_certificate(certificate, decode_value(SettlementProof, proof).header, genesis)
            encoded_header, batch_indexes = proof[-_RESULT_HEADER_BYTES:], {}
        header = certificate.statement
        result_length = 1 + _REASON_BYTES * proof.startswith(_DECLINED_CODE)
        result_path, remainder = _read_path(proof[result_length:-_RESULT_HEADER_BYTES])
        leaf = hash_leaf(compute_transaction_id(transaction) + proof[:result_length])
        batch_key = (result_path.compute_root(leaf), remainder)
        if batch_key not in batch_indexes:
            batch_path, remainder = _read_path(remainder)
            if remainder:
                raise FormatError(f"{len(remainder)} bytes follow the paths of a proof")
            batch_path.verify_leaf(hash_leaf(batch_key[0]), header.results_root, "outcome")
            batch_indexes[batch_key] = batch_path.index
        position = (header.height, batch_indexes[batch_key], result_path.index, recovery_number)
        entries.append(FeedEntry(FeedCursor(*position), certificate, proof, transaction, keyring))
    end, last = _verify_ranges(subject, start, response, entries, genesis), response.ranges[-1]
    page = FeedPage(tuple(entries), end, end.height > last.height, last.timestamp_ms)
    if not (page.entries or page.is_at_head or end.height > start.height):
        raise VerificationError(f"an empty page ends at {end}, before block {start.height} does")
    return page


def _expand_proofs(response: ledger_pb2.GetFeedResponse) -> Iterator[bytes]:
    """Yield the proof of each entry, with the end that it shares with the previous one."""
    if (entry_count := len(response.entries)) > _MAX_ENTRY_COUNT:
        raise FormatError(
            f"the page has {entry_count} entries, expected at most {_MAX_ENTRY_COUNT}"
        )
    proof = b""
    shared_sizes = itertools.chain(response.shared_proof_bytes, itertools.repeat(0))
    for item, shared_bytes in zip(response.entries, shared_sizes, strict=False):
        if shared_bytes > len(proof):
            raise FormatError(f"an entry shares {shared_bytes} bytes with a proof of {len(proof)}")
        proof = item.proof + proof[len(proof) - shared_bytes :]
        yield proof


def _verify_ranges(
    subject: Subject,
    start: FeedCursor,
    response: ledger_pb2.GetFeedResponse,
    entries: list[FeedEntry],
    genesis: Genesis,
) -> FeedCursor:
    """Check that the ranges have exactly `entries`, and return their end."""
    range_count = len(response.ranges)
    if not 1 <= range_count <= _MAX_RANGE_COUNT:
        raise FormatError(f"the page has {range_count} ranges, expected 1 to {_MAX_RANGE_COUNT}")
    unchecked_entries = iter(entries)
    cursors = (entry.position for entry in entries)
    positions = [(item.height, item.batch_index, item.transaction_index) for item in cursors]
    for number, item in enumerate(response.ranges, 1):
        fields = (item.end.height, item.end.batch_index, item.end.transaction_index)
        count = len(positions) if number == range_count else bisect.bisect_left(positions, fields)
        encoding = b"".join(_POSITION.pack(*position) for position in positions[:count])
        domain, message = _POSITIONS_DOMAIN, encode_value(count, U32) + encoding
        # Retired keys can certify other results, so the assertion covers those of ended epochs.
        headers = [
            entry._encoded_proof[-_RESULT_HEADER_BYTES:]
            for position, entry in zip(positions[:count], unchecked_entries, strict=False)
            if position[0] < genesis.first_height
        ]
        if results := [header for header, _ in itertools.groupby(headers)]:
            domain = _ENTRIES_DOMAIN
            message += encode_value(len(results), U32) + b"".join(results)
        digest = hash_message(domain, message)
        end = FeedCursor(*fields, get_recovery_number(genesis.recoveries))
        try:
            verify_assertion(item, FeedRange(subject, start, end, digest), genesis)
        except VerificationError as error:
            raise VerificationError(
                f"the {count} entries from {start} to {end} are not certified as complete: {error}"
            ) from error
        start, positions = end, positions[count:]
    return start


def _read_path(data: bytes) -> tuple[MerklePath, bytes]:
    """Return the Merkle path at the start of `data`, and the bytes that follow it."""
    try:
        index, leaf_count, sibling_count = _PATH_PREFIX.unpack_from(data)
        siblings = _get_sibling_layout(sibling_count).unpack_from(data, _PATH_PREFIX.size)
    except struct.error as error:
        raise FormatError(f"invalid Merkle path: {error}") from error
    length = _PATH_PREFIX.size + sibling_count * _DIGEST_BYTES
    return MerklePath(index, leaf_count, siblings), data[length:]


@functools.cache
def _get_sibling_layout(sibling_count: int) -> struct.Struct:
    if sibling_count > 32:
        raise FormatError(f"a Merkle path has {sibling_count} siblings, expected at most 32")
    return struct.Struct(f"{_DIGEST_BYTES}s" * sibling_count)
