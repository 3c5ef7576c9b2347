"""Certificates: exactly a quorum of validator signatures on one statement."""

import contextlib
import functools
import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from typing import ClassVar

from ._borsh import U16, U64, Bytes32, Bytes64, decode_value, encode_value
from .assertion import Assertion, Predicate
from .crypto import is_signed_by
from .errors import VerificationError
from .genesis import Genesis
from .recovery import RecoveryRecord, check_view, derive_history_id, find_recovery
from .v1 import ledger_pb2

# All receipts of one block share a certificate, so recent verdicts are kept.
_VERIFIED_CERTIFICATE_COUNT = 256


@dataclass(frozen=True)
class BlockRef:
    view: U64
    round: U64
    height: U64
    hash: Bytes32


@dataclass(frozen=True)
class ResultHeader:
    """The outcomes of one block."""

    height: U64
    block_hash: Bytes32
    timestamp_ms: U64
    results_root: Bytes32


@dataclass(frozen=True)
class StateHeader:
    """The accounts after one block."""

    height: U64
    block_hash: Bytes32
    timestamp_ms: U64
    accounts_root: Bytes32


@dataclass(frozen=True)
class ValidatorSignature:
    signer: U16
    signature: Bytes64


@dataclass(frozen=True)
class CommitCertificate:
    """Finalizes a block and its ancestors."""

    DOMAIN: ClassVar[str] = "vatrena/1/commit-vote"
    statement: BlockRef
    signatures: tuple[ValidatorSignature, ...]


@dataclass(frozen=True)
class ResultCertificate:
    DOMAIN: ClassVar[str] = "vatrena/1/results"
    statement: ResultHeader
    signatures: tuple[ValidatorSignature, ...]


@dataclass(frozen=True)
class StateCertificate:
    DOMAIN: ClassVar[str] = "vatrena/1/state"
    statement: StateHeader
    signatures: tuple[ValidatorSignature, ...]


@dataclass(frozen=True)
class AssertionCertificate:
    """Its signers are a quorum of the latest known epoch."""

    DOMAIN: ClassVar[str] = "vatrena/4/assertion"
    statement: Assertion
    signatures: tuple[ValidatorSignature, ...]


Certificate = CommitCertificate | ResultCertificate | StateCertificate | AssertionCertificate


def verify_assertion(
    answer: ledger_pb2.Absence | ledger_pb2.FeedRange, predicate: Predicate, genesis: Genesis
) -> None:
    """Check that the signatures of `answer` are on `predicate`, at the block that it names."""
    statement = Assertion(answer.height, answer.timestamp_ms, predicate)
    certificate = decode_value(AssertionCertificate, encode_value(statement) + answer.signatures)
    verify_certificate(certificate, statement, genesis)


def verify_certificate(certificate: Certificate, expected: object, genesis: Genesis) -> None:
    """Check that exactly a quorum of distinct validators signed the statement `expected`."""
    if certificate.statement != expected:
        raise VerificationError("the certificate is for a different statement than the proof")
    # Only the present validators vouch for an assertion, whichever block it names.
    if isinstance(certificate, AssertionCertificate):
        _verify_signatures(certificate, genesis)
    else:
        _check_not_abandoned(certificate.statement, genesis)
        find_signing_epoch(certificate, genesis)


def _check_not_abandoned(
    statement: BlockRef | ResultHeader | StateHeader, genesis: Genesis
) -> None:
    if isinstance(statement, BlockRef):
        check_view(genesis.recoveries, statement.height, statement.view)
    block_hash = statement.hash if isinstance(statement, BlockRef) else statement.block_hash
    for record in genesis.recoveries:
        record.check_block(statement.height, block_hash)


def find_signing_epoch(
    certificate: CommitCertificate | ResultCertificate | StateCertificate, genesis: Genesis
) -> Genesis:
    """Verify the signatures, and return the epoch of the signers.

    That is the epoch of the block, or a later one that has certified lost results or states again.
    """
    own = genesis.find_epoch(certificate.statement.height)
    try:
        _verify_signatures(certificate, own)
    except VerificationError:
        later: Genesis | None = None if isinstance(certificate, CommitCertificate) else genesis
        while later and later.epoch > own.epoch:
            with contextlib.suppress(VerificationError):
                _verify_signatures(certificate, later)
                return later
            later = later.previous
        raise
    return own


@functools.lru_cache(maxsize=_VERIFIED_CERTIFICATE_COUNT)
def _verify_signatures(certificate: Certificate, genesis: Genesis) -> None:
    statements = [encode_value(certificate.statement)] * len(certificate.signatures)
    match certificate:
        case CommitCertificate():
            recovery = None
        case AssertionCertificate():
            recovery = find_recovery(genesis.recoveries, None)
        case _:
            recovery = find_recovery(genesis.recoveries, certificate.statement.height)
    verify_quorum(certificate.DOMAIN, certificate.signatures, statements, genesis, recovery)


def verify_quorum(
    domain: str,
    signatures: Sequence[ValidatorSignature],
    statements: list[bytes],
    genesis: Genesis,
    recovery: RecoveryRecord | None,
    *,
    is_unanimous: bool = False,
) -> None:
    """Check that exactly a quorum of distinct validators, or all, have signed a statement each.

    The signatures cover the id of `recovery`.
    """
    quorum = len(genesis.list_active_members()) if is_unanimous else genesis.get_quorum()
    if len(signatures) != quorum:
        raise VerificationError(f"certificate has {len(signatures)} signatures, expected {quorum}")
    if any(left.signer >= right.signer for left, right in itertools.pairwise(signatures)):
        raise VerificationError("certificate signers are not distinct and ascending")
    epoch, members = encode_value(genesis.epoch, U64), genesis.list_active_members()
    history_id = derive_history_id(genesis.chain_id, recovery)
    for entry, statement in zip(signatures, statements, strict=True):
        message = history_id + epoch + statement
        if entry.signer not in members or not is_signed_by(
            genesis.validators[entry.signer].key, domain, message, entry.signature
        ):
            raise VerificationError(
                f"certificate signature of validator {entry.signer} is not valid on this network"
                + (f" after recovery {recovery.number}" if recovery else "")
            )
