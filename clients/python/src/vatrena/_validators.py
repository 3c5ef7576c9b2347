"""The connections to the validators, and the choice of which one to ask next."""

import collections
import contextlib
import math
import os
import random
import secrets
import time
from collections.abc import Callable, Iterator
from datetime import date
from typing import TypeVar

import grpc

from ._borsh import decode_value
from ._connection import Connection, load_credential
from ._details_codec import convert_to_day
from .block import BlockSummary
from .certificate import (
    CommitCertificate,
    StateHeader,
    verify_certificate,
)
from .change import apply_changes
from .errors import (
    AccessDeniedError,
    FormatError,
    OutsideScopeError,
    UnavailableError,
    VerificationError,
)
from .genesis import Genesis
from .head_proof import HeadProof
from .keyring import Keyring
from .recovery import check_stated_recovery
from .v1 import ledger_pb2

# One validator gets this long, or 20 delta if that is longer, before the next one is asked.
_MIN_ATTEMPT_TIMEOUT_S = 3.0
# The pause after as many attempts as there are validators.
_RETRY_PAUSE_S = 0.2
NONCE_BYTES = 16
# What a validator that is down, slow or lying can cause.
_VALIDATOR_ERRORS = (grpc.RpcError, OSError, FormatError, VerificationError)
_TIMEOUT_CODE = grpc.StatusCode.DEADLINE_EXCEEDED
_DENIAL_TYPES = {
    grpc.StatusCode.UNAUTHENTICATED: AccessDeniedError,
    grpc.StatusCode.PERMISSION_DENIED: OutsideScopeError,
}
# An answer that takes this part of an attempt's timeout makes the next call begin at another
# validator. The answer to an instant payment takes two calls.
_SLOW_ANSWER_FRACTION = 1 / 3
# How long a validator counts as unreliable after a failure or a slow answer.
_UNRELIABLE_DURATION_S = 60

_T = TypeVar("_T")


class ValidatorPool:
    """Asks one validator at a time, follows the epochs, and refuses stale answers."""

    def __init__(
        self,
        genesis: Genesis,
        *,
        credential: str | os.PathLike[str] | None,
        keyring: Keyring,
        timeout_s: float,
        high_water_mark: int,
        max_answer_age_s: float | None,
        preferred_validator: str | None,
    ) -> None:
        self.genesis = genesis
        self.keyring = keyring
        self.timeout_s = timeout_s
        self.high_water_mark = high_water_mark
        self._has_default_answer_age = max_answer_age_s is None
        self.max_answer_age_s = max_answer_age_s or 0.0
        # The first validator of the queue is in use.
        self.queue = collections.deque[int]()
        if preferred_validator is not None:
            self.queue.append(self.genesis.get_validator_index(preferred_validator))
        self.credential = None if credential is None else load_credential(credential)
        # The validators that have denied access to the current call, in the current epoch.
        self.denials: dict[int, type[AccessDeniedError]] = {}
        # The monotonic time of each validator's last failure or slow answer.
        self._failed_at_s: dict[int, float] = {}
        # A validator whose answer to the previous call was slow.
        self._slow_index: int | None = None
        self._connections: dict[int, Connection] = {}
        self.last_error = "no validator was asked"
        # The latest verified block time, for a log that is dated ahead.
        self.log_timestamp_ms = 0
        # A Unix time at which the epoch of `genesis` was still in force.
        self.epoch_confirmed_at_s = 0.0
        # Whether the current attempt follows a failed one, and has only the rest of the timeout.
        self._is_partial_retry = False
        # Whether the validator of the current attempt has begun to send its answer.
        self.is_answer_started = False
        # The Unix time at which the current read began.
        self._read_started_at_s = 0.0
        self._enter_epoch()

    def _enter_epoch(self) -> None:
        """Derive what depends on the epoch of `genesis`. An active validator in use stays so."""
        genesis, members = self.genesis, self.genesis.list_active_members()
        first = [index for index in list(self.queue)[:1] if index in members]
        others = [index for index in random.sample(members, len(members)) if index not in first]
        self.queue = collections.deque(first + others)
        self._fault_limit = genesis.get_fault_limit()
        self.denials.clear()
        self.attempt_timeout_s = max(_MIN_ATTEMPT_TIMEOUT_S, genesis.parameters.delta_ms / 50)
        if self._has_default_answer_age:
            self.max_answer_age_s = genesis.parameters.compute_max_state_age_ms() / 1000
        # Retired keys can put any timestamp on a block of their epoch.
        self.raise_high_water_mark(genesis.first_height)

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def raise_to_current_height(self, connection: Connection, timeout_s: float) -> None:
        nonce = secrets.token_bytes(NONCE_BYTES)
        request = ledger_pb2.GetHeadRequest(minimum_height=self.high_water_mark, nonce=nonce)
        response = connection.call_method("GetHead", request, ledger_pb2.GetHeadResponse, timeout_s)
        block = decode_value(BlockSummary, response.block)
        certificate = decode_value(CommitCertificate, response.certificate)
        verify_certificate(certificate, block.compute_ref(), self.genesis)
        min_height = decode_value(HeadProof, response.head_proof).verify_height(nonce, self.genesis)
        if block.height < min_height:
            raise VerificationError(f"the head is {block.height}, expected at least {min_height}")
        self.check_freshness(block)
        self.raise_high_water_mark(block.height)
        self.raise_log_timestamp(block.timestamp_ms)

    def read_current_value(
        self, ask_validator: Callable[[Connection, float], _T], *, is_transfer: bool = False
    ) -> _T:
        """Like `_read_value`, after the high-water mark has been raised to the current height."""
        is_current = False

        def ask_for_both(connection: Connection, timeout_s: float) -> _T:
            nonlocal is_current
            ends_at_s = time.monotonic() + timeout_s
            if not is_current:
                self.raise_to_current_height(connection, timeout_s)
                is_current = True
            return ask_validator(connection, max(ends_at_s - time.monotonic(), 0))

        return self.read_value(ask_for_both, is_transfer=is_transfer)

    def read_value(
        self,
        ask_validator: Callable[[Connection, float], _T],
        is_excluded: Callable[[int], bool] = lambda _: False,
        subject: str = "answer",
        *,
        is_transfer: bool = False,
    ) -> _T:
        """Return the first proven answer. Unless `is_transfer`, its duration is judged.

        The first timeout of up to f validators is not counted. Those are not asked again, as long
        as f + 1 others remain that `is_excluded` permits, so that one of them is correct.
        The timeout of an attempt doubles when it has ended a transfer, or has expired q times.
        """
        unresponsive, timeout_count = set[int](), 0
        self._read_started_at_s = time.time()
        deadline = time.monotonic() + self.timeout_s
        timeout_s = initial_timeout_s = min(self.attempt_timeout_s, self.timeout_s)
        for index, _ in self.iterate_attempts(timeout_s, allowance_s=math.inf):
            if (started_at_s := time.monotonic()) >= deadline:
                break
            candidates = [other for other in self.queue if not is_excluded(other)]
            if len(responsive := set(candidates) - unresponsive) > self._fault_limit:
                candidates = list(responsive)
            if index not in candidates:
                continue
            epoch, self.is_answer_started = self.genesis.epoch, False
            timeout_s = max(min(timeout_s, deadline - started_at_s), initial_timeout_s)
            with self.absorb_failure(index):
                connection = self.connect_validator(index)
                with contextlib.nullcontext() if is_transfer else self.judge_duration(index):
                    return ask_validator(connection, timeout_s)
            elapsed_s = time.monotonic() - started_at_s
            if self.genesis.epoch != epoch:
                unresponsive.clear()
                initial_timeout_s = min(self.attempt_timeout_s, self.timeout_s)
            elif elapsed_s >= timeout_s:
                timeout_count += 1
                if self.is_answer_started or timeout_count % self.genesis.get_quorum() == 0:
                    timeout_s *= 2
                if index not in unresponsive and len(unresponsive) < self._fault_limit:
                    unresponsive.add(index)
                    deadline += elapsed_s
        raise UnavailableError(self.describe_timeout(subject))

    def iterate_attempts(
        self, attempt_timeout_s: float, allowance_s: float = 0
    ) -> Iterator[tuple[int, float]]:
        """Yield the index and the time limit of one validator after another, until the timeout."""
        deadline = time.monotonic() + self.timeout_s + allowance_s
        self.denials.clear()
        if self.queue[0] == self._slow_index:
            self.queue.rotate(-1)
        is_retry, self._slow_index = False, None
        while True:
            for _ in range(len(self.queue)):
                remaining_s = deadline - time.monotonic()
                if remaining_s <= 0:
                    return
                self._is_partial_retry = is_retry and remaining_s < attempt_timeout_s
                is_retry = True
                yield self.queue[0], min(attempt_timeout_s, remaining_s)
                self.queue.rotate(-1)
            time.sleep(_RETRY_PAUSE_S)

    @contextlib.contextmanager
    def judge_duration(self, index: int) -> Iterator[None]:
        """Record the validator as unreliable if the block succeeds slowly."""
        started_at_s = time.monotonic()
        yield
        if time.monotonic() > started_at_s + _SLOW_ANSWER_FRACTION * self.attempt_timeout_s:
            self._failed_at_s[index] = time.monotonic()
            self._slow_index = index

    def is_unreliable(self, index: int) -> bool:
        return time.monotonic() < self._failed_at_s.get(index, -math.inf) + _UNRELIABLE_DURATION_S

    @contextlib.contextmanager
    def absorb_failure(self, index: int) -> Iterator[None]:
        try:
            yield
        except _VALIDATOR_ERRORS as error:
            cause = error.details() if isinstance(error, grpc.Call) else error
            # An attempt that the call's own timeout ends says less than the failure before it.
            is_timeout = isinstance(error, grpc.Call) and error.code() == _TIMEOUT_CODE
            if is_timeout and isinstance(error, grpc.Call) and error.initial_metadata():
                self.is_answer_started = True
            if not (is_timeout and self._is_partial_retry):
                self.last_error = f"validator {index}: {cause}"
            if connection := self._connections.pop(index, None):
                connection.close()
            if isinstance(error, grpc.Call) and error.code() in _DENIAL_TYPES:
                self.record_denial(index, _DENIAL_TYPES[error.code()](str(cause)))
            else:
                self._failed_at_s[index] = time.monotonic()

    def record_denial(self, index: int, denial: AccessDeniedError) -> None:
        """Raise `denial` once a quorum has given one of its type. Any f validators may lie."""
        self.denials[index] = type(denial)
        if list(self.denials.values()).count(type(denial)) >= self.genesis.get_quorum():
            raise denial

    def connect_validator(self, index: int) -> Connection:
        if index not in self._connections:
            address, key = self.genesis.api_addresses[index], self.genesis.get_transport_key(index)
            timeout_s = min(self.attempt_timeout_s, self.timeout_s)
            self._connections[index] = Connection(address, key, timeout_s, self.credential)
            connection = self._connections[index]
            connection.handle_epoch = lambda epoch: self._restart_attempt(index, epoch, timeout_s)
            if self.follow_changes(index, timeout_s):
                raise ConnectionError(f"the network has entered epoch {self.genesis.epoch}")
        return self._connections[index]

    def _restart_attempt(self, index: int, stated_epoch: int, timeout_s: float) -> None:
        """End a read whose answer is of a later epoch, since its request was made for this one."""
        if stated_epoch > self.genesis.epoch:
            self.follow_changes(index, timeout_s)
            raise ConnectionError(f"the validator states that it has entered epoch {stated_epoch}")

    def follow_changes(self, index: int, timeout_s: float) -> bool:
        """Ask a connected validator for later changes, and return whether it has any.

        Raises `ConnectionError` if one of them ends the connection to that validator.
        """
        request = ledger_pb2.GetChangesRequest(after_epoch=self.genesis.epoch)
        response = self._connections[index].call_method(
            "GetChanges", request, ledger_pb2.GetChangesResponse, timeout_s
        )
        check_stated_recovery(self.genesis.recoveries, self._connections[index].stated_recovery)
        previous, genesis = self.genesis, apply_changes(self.genesis, response.changes)
        if genesis.epoch == previous.epoch:
            return False
        self.genesis = genesis
        self._enter_epoch()
        for other in list(self._connections):
            if (
                other not in self.queue
                or previous.get_transport_key(other) != genesis.get_transport_key(other)
                or previous.api_addresses[other] != genesis.api_addresses[other]
            ):
                self._connections.pop(other).close()
        if index not in self._connections:
            raise ConnectionError(f"epoch {genesis.epoch} has replaced the validator")
        return True

    def check_freshness(
        self,
        block: ledger_pb2.Absence | ledger_pb2.FeedRange | StateHeader | BlockSummary,
        minimum_timestamp_ms: int | None = None,
    ) -> None:
        if minimum_timestamp_ms is None:
            # The read may have followed a change of the default age.
            minimum_timestamp_ms = int(
                max(self._read_started_at_s - self.max_answer_age_s, 0) * 1000
            )
        if block.height < self.high_water_mark:
            raise VerificationError(
                f"stale answer at height {block.height}, expected at least {self.high_water_mark}"
            )
        if block.timestamp_ms < minimum_timestamp_ms:
            raise VerificationError(
                f"outdated answer from a block with timestamp {block.timestamp_ms} ms, "
                f"expected at least {minimum_timestamp_ms} ms by this machine's clock"
            )

    def raise_high_water_mark(self, height: int) -> None:
        self.high_water_mark = max(self.high_water_mark, height)

    def describe_timeout(self, subject: str) -> str:
        return f"no verified {subject} within {self.timeout_s} s; last error: {self.last_error}"

    def raise_log_timestamp(self, timestamp_ms: int) -> None:
        self.log_timestamp_ms = max(self.log_timestamp_ms, timestamp_ms)
        self.confirm_epoch(timestamp_ms)

    def confirm_epoch(self, timestamp_ms: int) -> None:
        """Record the timestamp of a verified block."""
        time_s = min(timestamp_ms / 1000, time.time())
        self.epoch_confirmed_at_s = max(self.epoch_confirmed_at_s, time_s)

    def get_log_time_ms(self) -> float:
        return max(time.time() * 1000, self.log_timestamp_ms)

    def compute_id_horizon(self) -> date:
        return self.genesis.compute_id_horizon(convert_to_day(self.get_log_time_ms()))

    def compute_claim_horizon(self) -> date:
        return self.genesis.compute_claim_horizon(convert_to_day(self.get_log_time_ms()))
