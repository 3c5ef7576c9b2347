"""Quorum certificates over blocks, results and states."""

import functools
from dataclasses import dataclass, field, replace

from .encoding import (
    SIGNATURE_BYTES,
    InvalidDataError,
    Reader,
    decode_value,
    encode_integer,
    is_valid_signature,
    require_condition,
)
from .genesis import Genesis

COMMIT_DOMAIN = "vatrena/1/commit-vote"
RESULT_DOMAIN = "vatrena/1/results"
STATE_DOMAIN = "vatrena/1/state"
ASSERTION_DOMAIN = "vatrena/4/assertion"

_EPOCHS = range(16)
"""A run has few changes, which keep the validators and their keys."""


@dataclass(frozen=True)
class BlockRef:
    view: int
    round: int
    height: int
    hash: bytes
    epoch: int | None = field(default=None, compare=False)
    """The epoch in which its certificate was signed, if it was read from one."""


@dataclass(frozen=True)
class ExecutionHeader:
    """A `ResultHeader` or a `StateHeader`."""

    height: int
    block_hash: bytes
    timestamp_ms: int
    root: bytes
    epoch: int | None = field(default=None, compare=False)
    """The epoch in which its certificate was signed, if it was read from one."""

    def encode_bytes(self) -> bytes:
        height, timestamp = encode_integer(self.height), encode_integer(self.timestamp_ms)
        return height + self.block_hash + timestamp + self.root


def read_execution_header(reader: Reader) -> ExecutionHeader:
    height, block_hash = reader.read_integer(), reader.read_digest()
    return ExecutionHeader(height, block_hash, reader.read_integer(), reader.read_digest())


def read_commit_certificate(reader: Reader, genesis: Genesis) -> BlockRef:
    """Return the statement of the certificate at `reader`, after verifying it."""
    start = reader.offset
    view, round_number, height = (reader.read_integer() for _ in range(3))
    statement = BlockRef(view, round_number, height, reader.read_digest())
    epoch = read_signatures(reader, genesis, COMMIT_DOMAIN, reader.get_bytes_since(start))
    return replace(statement, epoch=epoch)


def read_execution_certificate(reader: Reader, genesis: Genesis, domain: str) -> ExecutionHeader:
    """Return the statement of the certificate at `reader`, after verifying it."""
    start = reader.offset
    statement = read_execution_header(reader)
    epoch = read_signatures(reader, genesis, domain, reader.get_bytes_since(start))
    return replace(statement, epoch=epoch)


def verify_commit_certificate(data: bytes, genesis: Genesis) -> BlockRef:
    return decode_value(data, lambda reader: read_commit_certificate(reader, genesis))


def verify_result_certificate(data: bytes, genesis: Genesis) -> ExecutionHeader:
    return decode_value(
        data, lambda reader: read_execution_certificate(reader, genesis, RESULT_DOMAIN)
    )


def build_signed_message(genesis: Genesis, statement: bytes, epoch: int = 0) -> bytes:
    return genesis.chain_id + encode_integer(epoch) + statement


_is_valid_cached_signature = functools.cache(is_valid_signature)


def read_signatures(reader: Reader, genesis: Genesis, domain: str, statement: bytes) -> int:
    """Verify the signatures of a certificate on `statement`, and return their epoch."""
    return verify_signatures(read_signature_list(reader), genesis, domain, statement)


def read_signature_list(reader: Reader) -> list[tuple[int, bytes]]:
    return list(reader.read_list(lambda r: (r.read_integer(2), r.read_bytes(SIGNATURE_BYTES))))


def verify_signatures(
    entries: list[tuple[int, bytes]], genesis: Genesis, domain: str, statement: bytes
) -> int:
    """Like `read_signatures`, for decoded signers and signatures."""
    signers = [signer for signer, _ in entries]
    validator_count = len(genesis.validators)
    quorum = validator_count // 2 + 1
    require_condition(
        len(signers) == quorum
        and signers == sorted(set(signers))
        and signers[-1] < validator_count,
        f"signers {signers} of a {domain} certificate are not an ascending quorum",
    )
    for epoch in _EPOCHS:
        message = build_signed_message(genesis, statement, epoch)
        if all(
            _is_valid_cached_signature(genesis.validators[signer].key, domain, message, signature)
            for signer, signature in entries
        ):
            return epoch
    raise InvalidDataError(f"invalid {domain} signature of one of the validators {signers}")
