"""Statements without a Merkle proof, which a quorum of validators signs on demand."""

import re
import uuid
from dataclasses import dataclass, field

from ._borsh import U8, U16, U32, U64, AccountName, Bytes16, Bytes32, Reference, Uetr, encode_value
from .crypto import hash_message
from .errors import FormatError
from .payment import Claim, FollowUp, IdNamespace, PaymentId, SequenceClaim, canonicalize_id

_MAX_PARTITION_COUNT = 64


@dataclass(frozen=True, order=True, init=False)
class FeedCursor:
    """The position of a transaction in the log. The default is the start of the log."""

    height: U64
    batch_index: U32
    transaction_index: U32
    recovery_number: int | None = field(default=0, compare=False, metadata={"is_encoded": False})
    """The last recovery before the position was read. A mere height refers to the present log."""

    def __init__(
        self,
        height: int = 0,
        batch_index: int | None = None,
        transaction_index: int = 0,
        recovery_number: int | None = None,
    ) -> None:
        if recovery_number is None and batch_index is not None:
            recovery_number = 0
        vars(self).update(
            height=height,
            batch_index=batch_index or 0,
            transaction_index=transaction_index,
            recovery_number=recovery_number,
        )

    @classmethod
    def parse_text(cls, text: str) -> "FeedCursor":
        """Parse a height, or the result of `str`, which is also the command line's format."""
        match = re.fullmatch(r"([0-9]+)(?:\.([0-9]+)\.([0-9]+)(?:r([0-9]+))?)?", text)
        if match is None:
            raise FormatError(f"invalid cursor {text!r}: expected HEIGHT.BATCH.TRANSACTION")
        return cls(*map(int, filter(None, match.groups())))

    def __str__(self) -> str:
        suffix = f"r{self.recovery_number}" if self.recovery_number else ""
        return f"{self.height}.{self.batch_index}.{self.transaction_index}{suffix}"


@dataclass(frozen=True)
class MemberSubject:
    member: U16


@dataclass(frozen=True)
class AccountSubject:
    name: AccountName


@dataclass(frozen=True)
class PartitionSubject:
    member: U16
    index: U8
    count: U8


Subject = MemberSubject | AccountSubject | PartitionSubject


def select_member_subject(member: int, partition: tuple[int, int]) -> Subject:
    """Return the subject of `partition`, an index and a count, of the feed of `member`."""
    match partition:
        case (0, 1):
            return MemberSubject(member)
        case (int(index), int(count)) if 0 <= index < count <= _MAX_PARTITION_COUNT:
            return PartitionSubject(member, index, count)
    raise FormatError(
        f"invalid partition {partition!r}: expected (index, count), with an index below a count "
        f"of 1 to {_MAX_PARTITION_COUNT}"
    )


@dataclass(frozen=True)
class _UetrId:
    uetr: Uetr


@dataclass(frozen=True)
class _ReferenceId:
    reference: Reference


@dataclass(frozen=True)
class _EncodedSequenceClaim:
    payer: AccountName
    sequence: U64


@dataclass(frozen=True)
class _EncodedPaymentClaim:
    member: U16
    id: _UetrId | _ReferenceId


@dataclass(frozen=True)
class _EncodedNamespacedClaim:
    namespace: IdNamespace
    claim: _EncodedPaymentClaim


@dataclass(frozen=True)
class FollowUpClaim:
    kind: FollowUp
    transaction_id: Bytes32


def compute_reservation_key(member: int, payment_id: PaymentId) -> bytes:
    """Return the value by which `Accept` and `Reject` name a payment with this id of `member`."""
    claim = _encode_payment_claim(member, canonicalize_id(payment_id))
    digest = hash_message("vatrena/2/payment-id", encode_value(claim))
    return (int.from_bytes(digest[:16]) >> 1).to_bytes(16)


def _encode_payment_claim(member: int, id_: PaymentId) -> _EncodedPaymentClaim:
    return _EncodedPaymentClaim(
        member, _UetrId(id_) if isinstance(id_, uuid.UUID) else _ReferenceId(id_)
    )


@dataclass(frozen=True)
class AccountAbsent:
    nonce: Bytes16
    name: AccountName


@dataclass(frozen=True)
class ClaimUnused:
    nonce: Bytes16
    claim: _EncodedSequenceClaim | _EncodedPaymentClaim | _EncodedNamespacedClaim | FollowUpClaim
    business_date: U16

    @classmethod
    def from_claim(cls, nonce: bytes, claim: Claim, business_date: int) -> "ClaimUnused":
        if isinstance(claim, SequenceClaim):
            return cls(nonce, _EncodedSequenceClaim(claim.payer, claim.sequence), business_date)
        encoded = _encode_payment_claim(claim.member, claim.id)
        if claim.namespace is IdNamespace.PAYMENT:
            return cls(nonce, encoded, business_date)
        return cls(nonce, _EncodedNamespacedClaim(claim.namespace, encoded), business_date)


@dataclass(frozen=True)
class FeedRange:
    subject: Subject
    start: FeedCursor
    end: FeedCursor
    positions_digest: Bytes32


Predicate = AccountAbsent | ClaimUnused | FeedRange


@dataclass(frozen=True)
class Assertion:
    """`predicate` holds in the log up to the block with `height` and `timestamp_ms`."""

    height: U64
    timestamp_ms: U64
    predicate: Predicate
