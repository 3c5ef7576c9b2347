"""A client that speaks gRPC to chosen validators, and records every message unfiltered."""

import contextlib
import itertools
import queue
import random
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import grpc
from google.protobuf.message import Message
from vatrena._connection import Connection
from vatrena.v1 import ledger_pb2

from .certificate import verify_commit_certificate
from .encoding import InvalidDataError
from .genesis import Genesis, Validator
from .proofs import ReceiptVerifier
from .record import LogRead, RecordWriter, SettlementExpected, Submission, SubmitAnswer, UnaryRead
from .transaction import Identity, Transaction

_CONNECT_TIMEOUT_S = 2.0
_RECONNECT_INTERVAL_S = 0.05
_STREAM_TIMEOUT_S = 86_400.0
_RESEND_INTERVAL_S = 1.5
_POLL_INTERVAL_S = 0.05
_RESPONSE_TYPES: dict[str, type[Message]] = {
    "GetAccount": ledger_pb2.GetAccountResponse,
    "GetFeed": ledger_pb2.GetFeedResponse,
    "GetHead": ledger_pb2.GetHeadResponse,
    "GetSettlement": ledger_pb2.GetSettlementResponse,
}
# gRPC raises ValueError for a call on a channel that another thread has closed.
_TRANSPORT_ERRORS = (grpc.RpcError, OSError, ValueError)


def connect_validator(validator: Validator, credential_path: Path) -> Connection:
    credential = credential_path.read_bytes()
    key = validator.transport_key or validator.key
    return Connection(validator.api_address, key, _CONNECT_TIMEOUT_S, credential)


def stream_log(
    connection: Connection, request: ledger_pb2.ReadLogRequest, timeout_s: float
) -> Iterator[ledger_pb2.ReadLogResponse]:
    """Yield responses until the stream fails or `timeout_s` has passed."""
    with (
        contextlib.suppress(*_TRANSPORT_ERRORS),
        connection.open_stream("ReadLog", [request], ledger_pb2.ReadLogResponse, timeout_s) as call,
    ):
        yield from call


@dataclass
class _Stream:
    number: int
    connection: Connection
    requests: queue.SimpleQueue[ledger_pb2.SubmitRequest | None] = field(
        default_factory=queue.SimpleQueue
    )
    transactions: dict[int, bytes] = field(default_factory=dict)


@dataclass
class _PendingTransaction:
    data: bytes
    pinned_validator: int | None
    sent_at_s: float = field(default_factory=time.monotonic)


class RawClient:
    """Keeps a `Submit` stream to every validator, and reconnects as soon as one restarts."""

    def __init__(self, genesis: Genesis, credential_path: Path, writer: RecordWriter) -> None:
        self.genesis = genesis
        self._credential_path = credential_path
        self.high_water_mark = 0
        self.last_committed: Transaction | None = None
        self._writer = writer
        self._counter = itertools.count()
        self._streams: dict[int, _Stream] = {}
        self._pending: dict[Identity, _PendingTransaction] = {}
        self._is_closed = False
        self._threads = [
            threading.Thread(target=self._run_streams, args=(validator,), daemon=True)
            for validator in range(len(genesis.validators))
        ]
        for thread in self._threads:
            thread.start()

    def close(self) -> None:
        self._is_closed = True
        for thread in self._threads:
            while thread.is_alive():
                for stream in list(self._streams.values()):
                    stream.connection.close()
                thread.join(_POLL_INTERVAL_S)

    def choose_validators(self, count: int) -> list[int]:
        """Return up to `count` random connected validators."""
        connected = list(self._streams)
        return random.sample(connected, min(count, len(connected)))

    def send_copies(self, data: bytes, validators: list[int]) -> None:
        for validator in validators:
            if stream := self._streams.get(validator):
                tag = next(self._counter)
                stream.transactions[tag] = data
                self._writer.write_event(Submission(validator, stream.number, tag, data))
                stream.requests.put(ledger_pb2.SubmitRequest(tag=tag, transaction=data))

    def submit_transaction(
        self, data: bytes, copy_count: int = 1, pinned_validator: int | None = None
    ) -> None:
        """Send `data` now, and again from `resend_overdue` until it has a receipt."""
        self._writer.write_event(SettlementExpected(data))
        pending = _PendingTransaction(data, pinned_validator)
        self._pending[Transaction.decode_bytes(data).get_identity()] = pending
        self._send_pending(pending, copy_count)

    def resend_overdue(self) -> None:
        for pending in list(self._pending.values()):
            if time.monotonic() - pending.sent_at_s > _RESEND_INTERVAL_S:
                self._send_pending(pending, 1)

    def wait_for_settlements(self, timeout_s: float) -> bool:
        deadline_s = time.monotonic() + timeout_s
        while self._pending and time.monotonic() < deadline_s:
            self.resend_overdue()
            time.sleep(_POLL_INTERVAL_S)
        return not self._pending

    def call_method(
        self, validator: int, method: str, request: Message, timeout_s: float
    ) -> Message | None:
        """Record a unary read, and return its response if it succeeded."""
        stream = self._streams.get(validator)
        if stream is None:
            return None
        try:
            response_type = _RESPONSE_TYPES[method]
            response = stream.connection.call_method(method, request, response_type, timeout_s)
        except _TRANSPORT_ERRORS:
            return None
        messages = request.SerializeToString(), response.SerializeToString()
        self._writer.write_event(UnaryRead(validator, method, *messages))
        if isinstance(response, ledger_pb2.GetHeadResponse):
            with contextlib.suppress(InvalidDataError):
                head = verify_commit_certificate(response.certificate, self.genesis)
                self._raise_high_water_mark(head.height)
        return response

    def read_log(
        self, validator: int, request: ledger_pb2.ReadLogRequest, timeout_s: float
    ) -> list[bytes]:
        """Record and return the items that a log stream delivers within `timeout_s`."""
        stream = self._streams.get(validator)
        if stream is None:
            return []
        responses = stream_log(stream.connection, request, timeout_s)
        items = [response.SerializeToString() for response in responses]
        self._writer.write_event(LogRead(validator, request.from_height, request.content, items))
        return items

    def follow_feed(
        self, validator: int, request: ledger_pb2.GetFeedRequest, timeout_s: float
    ) -> None:
        """Record the pages that a stream delivers within `timeout_s`, and advance `request`."""
        stream = self._streams.get(validator)
        if stream is None:
            return
        with (
            contextlib.suppress(*_TRANSPORT_ERRORS),
            stream.connection.open_stream(
                "FollowFeed", [request], ledger_pb2.GetFeedResponse, timeout_s
            ) as pages,
        ):
            for page in pages:
                messages = request.SerializeToString(), page.SerializeToString()
                self._writer.write_event(UnaryRead(validator, "FollowFeed", *messages))
                if page.ranges:
                    request.start.CopyFrom(page.ranges[-1].end)

    def _send_pending(self, pending: _PendingTransaction, copy_count: int) -> None:
        pinned = pending.pinned_validator
        validators = self.choose_validators(copy_count) if pinned is None else [pinned]
        if validators:
            pending.sent_at_s = time.monotonic()
            self.send_copies(pending.data, validators)

    def _raise_high_water_mark(self, height: int) -> None:
        self.high_water_mark = max(self.high_water_mark, height)

    def _run_streams(self, validator: int) -> None:
        while not self._is_closed:
            with contextlib.suppress(*_TRANSPORT_ERRORS):
                connection = connect_validator(
                    self.genesis.validators[validator], self._credential_path
                )
                stream = self._streams[validator] = _Stream(next(self._counter), connection)
                try:
                    self._receive_answers(validator, stream)
                finally:
                    del self._streams[validator]
                    stream.requests.put(None)
                    connection.close()
            time.sleep(_RECONNECT_INTERVAL_S)

    def _receive_answers(self, validator: int, stream: _Stream) -> None:
        verifier = ReceiptVerifier(self.genesis)
        requests: Iterator[Message] = iter(stream.requests.get, None)
        with stream.connection.open_stream(
            "Submit", requests, ledger_pb2.SubmitResponse, _STREAM_TIMEOUT_S
        ) as responses:
            for response in responses:
                encoded = response.SerializeToString()
                self._writer.write_event(SubmitAnswer(validator, stream.number, encoded))
                # The offline check reports an invalid answer.
                with contextlib.suppress(InvalidDataError):
                    data = stream.transactions.get(response.tag, b"")
                    self._handle_answer(verifier, Transaction.decode_bytes(data), response)

    def _handle_answer(
        self, verifier: ReceiptVerifier, submitted: Transaction, response: ledger_pb2.SubmitResponse
    ) -> None:
        if response.HasField("commit"):
            self._raise_high_water_mark(verifier.verify_commit(response.commit, submitted).height)
            self.last_committed = submitted
        elif response.HasField("settlement"):
            settlement = verifier.verify_settlement(response.settlement, submitted)
            # A holder can carry a certificate that later answers omit.
            for holder in response.settlement.holders:
                verifier.verify_settlement(holder)
            self._raise_high_water_mark(settlement.header.height)
            self._pending.pop(settlement.transaction.get_identity(), None)
