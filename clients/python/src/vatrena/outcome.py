"""The outcome of a transaction, and its proof against the results of a block."""

import enum
from dataclasses import dataclass
from typing import Self

from ._borsh import U16, U32, U64, Bytes32, Reader, ReasonCode, encode_value
from .certificate import ResultHeader
from .crypto import hash_message
from .errors import VerificationError
from .merkle import MerklePath, compute_root, hash_leaf

_DUPLICATE_CODES = range(32, 48)
_FIRST_NON_CONSUMING_CODE = 128


class Outcome(enum.IntEnum):
    """What executing a transaction did. Only `SETTLED` changes balances or accounts."""

    SETTLED = 0
    INSUFFICIENT_FUNDS = 1
    UNKNOWN_ACCOUNT = 2
    CURRENCY_MISMATCH = 3
    PAYER_FROZEN = 4
    PAYEE_FROZEN = 5
    INVALID_AMOUNT = 6
    NOT_PERMITTED = 7
    ACCOUNT_EXISTS = 8
    INVALID_KEY = 9
    UNKNOWN_CURRENCY = 10
    WRONG_DEBTOR_AGENT = 11
    WRONG_CREDITOR_AGENT = 12
    FOREIGN_ACCOUNT = 13
    MEMBER_LIMIT = 14
    INVALID_DIRECTORY = 15
    NOT_APPROVED = 16
    INVALID_CHANGE = 17
    VOIDED = 18
    NOT_READY = 19
    PAYER_BLOCKED = 20
    PAYEE_BLOCKED = 21
    ABOVE_LIMIT = 22
    RESERVED = 23
    TOO_LATE = 24
    DECLINED = 25
    TIMED_OUT = 26
    NOT_RESERVED = 27
    UNKNOWN_ORIGINAL = 28
    ORIGINAL_TOO_OLD = 29
    ABOVE_ORIGINAL = 30
    ALREADY_RETURNED = 31
    # The code of a duplicate is 32 plus the mask of its used ids.
    vars().update({f"DUPLICATE_{mask}": 32 + mask for mask in range(16)})
    NOT_RECALLED = 48
    SEQUENCE_USED = 128
    UNKNOWN_PAYER = 129
    WRONG_KEY = 130
    EXPIRED = 131
    SEQUENCE_RETIRED = 132
    ID_USED = 133
    WRONG_MEMBER = 134
    SEQUENCE_LIMIT = 135
    DATE_OUT_OF_RANGE = 136
    INACTIVE_VERSION = 137
    READINESS_RECORDED = 138
    WRONG_SERIAL = 139

    def is_duplicate(self) -> bool:
        return self in _DUPLICATE_CODES

    def get_duplicate_mask(self) -> int:
        """Return a bit for each used id field, and bit 3 for a claim of an older format."""
        return self - _DUPLICATE_CODES.start if self.is_duplicate() else 0

    def can_end_reservation(self) -> bool:
        return self in (Outcome.SETTLED, Outcome.DECLINED, Outcome.TIMED_OUT)

    def consumes_sequence(self) -> bool:
        return self < _FIRST_NON_CONSUMING_CODE


def _encode_result(outcome: Outcome, reason: str | None) -> bytes:
    return bytes([outcome]) + (encode_value(_Reason(reason)) if reason else b"")


def hash_result(transaction_id: bytes, outcome: Outcome, reason: str | None = None) -> bytes:
    """Return a transaction's leaf in the result tree of its batch."""
    return hash_leaf(transaction_id + _encode_result(outcome, reason))


@dataclass
class _Reason:
    code: ReasonCode


@dataclass(frozen=True)
class SettlementProof:
    outcome: Outcome
    result_path: MerklePath
    batch_path: MerklePath
    header: ResultHeader
    reason: str | None = None
    """Present exactly if `outcome` is `DECLINED`. It follows the outcome in the encoding."""

    @classmethod
    def read_encoding(cls, reader: Reader) -> Self:
        outcome = reader.read_value(Outcome)
        reason = reader.read_value(_Reason).code if outcome is Outcome.DECLINED else None
        result_path, batch_path = reader.read_value(MerklePath), reader.read_value(MerklePath)
        return cls(outcome, result_path, batch_path, reader.read_value(ResultHeader), reason)

    def write_encoding(self) -> bytes:
        return _encode_result(self.outcome, self.reason) + b"".join(
            map(encode_value, (self.result_path, self.batch_path, self.header))
        )

    def verify_outcome(self, transaction_id: bytes) -> None:
        """Check that `header` commits to a final `outcome` of the transaction."""
        if not self.outcome.consumes_sequence():
            raise VerificationError(f"outcome {self.outcome.name} is not final")
        batch_root = self.result_path.compute_root(
            hash_result(transaction_id, self.outcome, self.reason)
        )
        self.batch_path.verify_leaf(hash_leaf(batch_root), self.header.results_root, "outcome")


@dataclass(frozen=True)
class Resolution:
    """The final state of the `Reserve` with `transaction_id`, which is in the block at `height`."""

    transaction_id: Bytes32
    height: U64
    ordinal: U32
    claim_day: U16
    payer_index: U32
    payee_index: U32
    outcome: Outcome
    reason: ReasonCode | None


@dataclass(frozen=True)
class ResolutionGroup:
    resolutions: tuple[Resolution, ...]

    def compute_root(self) -> bytes:
        leaves = [
            hash_result(item.transaction_id, item.outcome, item.reason) for item in self.resolutions
        ]
        return compute_root(
            [*leaves, hash_leaf(hash_message("vatrena/6/resolutions", encode_value(self)))]
        )
