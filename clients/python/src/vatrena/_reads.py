"""The calls of `Client` that read accounts, feeds and the log."""

import secrets
from collections.abc import Callable, Iterator
from dataclasses import replace
from decimal import Decimal
from typing import Generic, TypeVar, cast

from . import _readers
from ._arguments import check_type
from ._borsh import U64, AccountName, decode_value, encode_value
from ._connection import Connection
from ._input import (
    normalize_account,
)
from ._validators import NONCE_BYTES, ValidatorPool
from .account import Account, AccountProof, Member
from .assertion import (
    AccountAbsent,
    AccountSubject,
    FeedCursor,
    Subject,
    select_member_subject,
)
from .certificate import (
    verify_assertion,
)
from .directory import Directory, MemberRecord
from .errors import (
    FormatError,
    UnknownAccountError,
    VerificationError,
)
from .feed import FeedPage
from .genesis import Genesis
from .log import Block
from .recovery import get_recovery_number
from .v1 import ledger_pb2

_T = TypeVar("_T")


class _PoolAttribute(Generic[_T]):
    """An attribute of `Client` that its `ValidatorPool` stores."""

    def __set_name__(self, _: type, name: str) -> None:
        self._name = name

    def __get__(self, client: "ReadCalls", _: type) -> _T:
        return cast(_T, getattr(client._pool, self._name))

    def __set__(self, client: "ReadCalls", value: _T) -> None:
        setattr(client._pool, self._name, value)


class ReadCalls:
    _pool: ValidatorPool

    genesis = _PoolAttribute[Genesis]()
    timeout_s = _PoolAttribute[float]()
    high_water_mark = _PoolAttribute[int]()
    max_answer_age_s = _PoolAttribute[float]()

    def get_head_height(self) -> int:
        """Return a height that includes every block that a quorum had finalized before the call."""
        self._pool.read_value(self._pool.raise_to_current_height)
        return self.high_water_mark

    def get_account(self, name: str) -> Account:
        """Return the verified state of an account, at the height of `get_head_height` or above."""
        return self._find_account(name, self._pool.read_current_value)

    def get_recent_account(self, name: str) -> Account:
        """Like `get_account` in one call to one node, which may omit the latest blocks.

        The state is at or above `high_water_mark`, and at most `max_answer_age_s` old by its
        timestamp. So it includes what was finalized before the last `get_head_height`.
        """
        return self._find_account(name, self._pool.read_value)

    def _find_account(
        self,
        name: str,
        read_value: Callable[[Callable[[Connection, float], Account | None]], Account | None],
    ) -> Account:
        name = normalize_account(name)
        encode_value(name, AccountName)
        request = ledger_pb2.GetAccountRequest(name=name, nonce=secrets.token_bytes(NONCE_BYTES))

        def ask_validator(connection: Connection, timeout_s: float) -> Account | None:
            request.minimum_height = self.high_water_mark
            response_type = ledger_pb2.GetAccountResponse
            response = connection.call_method("GetAccount", request, response_type, timeout_s)
            if response.HasField("absence"):
                self._pool.check_freshness(response.absence)
                verify_assertion(response.absence, AccountAbsent(request.nonce, name), self.genesis)
                return None
            proof = decode_value(AccountProof, response.proof)
            if proof.account.name != name:
                raise VerificationError(f"proof of account {proof.account.name}, expected {name}")
            self._pool.check_freshness(proof.certificate.statement)
            proof.verify_proof(self.genesis)
            self._pool.raise_high_water_mark(proof.certificate.statement.height)
            self._pool.raise_log_timestamp(proof.certificate.statement.timestamp_ms)
            return proof.account

        account = read_value(ask_validator)
        if account is None:
            raise UnknownAccountError(f"account {name} does not exist")
        return account

    def get_balance(self, name: str) -> Decimal:
        """Return the verified balance of an account, in its currency."""
        account = self.get_account(name)
        if isinstance(account.role, Member):
            raise UnknownAccountError(f"{name} is an administrative account and holds no funds")
        return self.genesis.get_currency(account.role.currency).convert_to_decimal(account.balance)

    def get_directory(self) -> Directory | None:
        """Return the verified directory of members, or `None` if the network has adopted none."""
        status = self.get_account(self.genesis.validators[0].name).status
        return status.directory if isinstance(status, MemberRecord) else None

    def _refresh_genesis(self) -> None:
        """Follow the changes up to a current block. Any credential may read the directory."""
        self.get_directory()

    def _find_member_index(self, name: str) -> int:
        """Return the index of a member, which a change may have added."""
        if all(validator.name != name for validator in self.genesis.validators):
            self._refresh_genesis()
        return self.genesis.get_validator_index(name)

    def read_feed(
        self,
        *,
        member: str | None = None,
        account: str | None = None,
        partition: tuple[int, int] | None = None,
        cursor: FeedCursor | None = None,
        follow: bool = False,
    ) -> Iterator[FeedPage]:
        """Yield the feed of `member` or of `account` from `cursor`, verified to be complete.

        It ends at the head of the log. With `follow` it waits for entries without end, and yields
        about one empty page per second while there are none. After an `UnavailableError`, call it
        again with the `next_cursor` of the last page. With `partition=(index, count)`, it yields
        one of `count` disjoint parts of a member's feed. It raises `FormatError` for a cursor
        whose block a recovery may have abandoned.
        """
        check_type("cursor", cursor, FeedCursor | None)
        subject: Subject
        if member is not None and account is None:
            subject = select_member_subject(
                self._find_member_index(member), (0, 1) if partition is None else partition
            )
        elif partition is not None:
            raise FormatError(f"partition is {partition!r}, expected it only with member")
        elif account is not None and member is None:
            subject = AccountSubject(normalize_account(account))
        else:
            raise FormatError("expected either member or account")
        yield from _readers.read_feed(self._pool, subject, cursor, follow=follow)

    def get_latest_cursor(self) -> FeedCursor:
        """Return the cursor that skips every block that was committed before the call."""
        return FeedCursor(
            self.get_head_height() + 1, 0, 0, get_recovery_number(self.genesis.recoveries)
        )

    def follow_log(self, from_height: int = 1) -> Iterator[Block]:
        """Yield consecutive verified blocks without end; an idle network makes one per second.

        After an `UnavailableError`, call it again with the height that comes next.
        """
        encode_value(from_height, U64)
        return (
            self._attach_keyring(block) for block in _readers.follow_log(self._pool, from_height)
        )

    def follow_own_settlements(self, from_height: int = 1) -> Iterator[Block]:
        """Like `follow_log`, with only the results that a `read-own` credential may read.

        No proof shows that a validator sends all of them, so this merges the streams of a quorum.
        """
        encode_value(from_height, U64)
        for block in _readers.follow_own_settlements(self._pool, from_height):
            yield self._attach_keyring(block)

    def _attach_keyring(self, block: Block) -> Block:
        return replace(block, results=replace(block.results, keyring=self._pool.keyring))
