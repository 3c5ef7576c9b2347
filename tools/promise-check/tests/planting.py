"""Edits a true record. With the validators' keys, it can certify what a faulty quorum might."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any, TypeVar

from vatrena.v1 import ledger_pb2

from promise_check.campaign import RECORD_FILE_NAME
from promise_check.certificate import (
    COMMIT_DOMAIN,
    RESULT_DOMAIN,
    ExecutionHeader,
    build_signed_message,
)
from promise_check.check import check_record, select_events
from promise_check.encoding import (
    Reader,
    compute_root,
    decode_value,
    encode_integer,
    sign_message,
)
from promise_check.genesis import Genesis
from promise_check.history import verify_log_read
from promise_check.keys import read_key_file
from promise_check.log import Batch, BatchHeader, BlockHeader, LaneEntry, compute_result_header
from promise_check.record import (
    COLLECTOR,
    Event,
    LogRead,
    Network,
    Submission,
    SubmitAnswer,
    UnaryRead,
    ValidatorReport,
    read_record,
)
from promise_check.transaction import Transaction

E = TypeVar("E", bound=Event)


class EditedRecord:
    def __init__(self, directory: Path) -> None:
        self.events = read_record(directory / RECORD_FILE_NAME)
        self.genesis = Genesis.parse_toml(self.find_last(Network).genesis_toml)
        quorum = len(self.genesis.validators) // 2 + 1
        self._keys = [read_key_file(directory / f"validator-{i}/node.key") for i in range(quorum)]
        self.final_read = self.find_last(LogRead, lambda read: read.client == COLLECTOR)
        self.blocks = verify_log_read(self.final_read, self.genesis)[0]

    def assert_violation(self, promise: str, *message_parts: str) -> None:
        violations = check_record(self.events).violations
        messages = [violation.message for violation in violations if violation.promise == promise]
        for part in message_parts:
            assert any(part in message for message in messages), violations[:5]

    def find_last(self, kind: type[E], predicate: Callable[[E], object] = lambda _: True) -> E:
        return [event for event in select_events(self.events, kind) if predicate(event)][-1]

    def find_answer(self, field: str) -> tuple[SubmitAnswer, ledger_pb2.SubmitResponse]:
        parse = ledger_pb2.SubmitResponse.FromString
        answer = self.find_last(
            SubmitAnswer, lambda e: parse(e.response).WhichOneof("event") == field
        )
        return answer, parse(answer.response)

    def find_transaction(self, answer: SubmitAnswer) -> Transaction:
        key = (answer.client, ledger_pb2.SubmitResponse.FromString(answer.response).tag)
        submission = self.find_last(Submission, lambda event: (event.client, event.tag) == key)
        return Transaction.decode_bytes(submission.transaction)

    def change_event(self, event: Event, **changes: Any) -> None:
        self.events[self.events.index(event)] = replace(event, **changes)

    def remove_events(self, kind: type[E], predicate: Callable[[E], object]) -> None:
        self.events = [e for e in self.events if not (isinstance(e, kind) and predicate(e))]

    def add_read(self, method: str, request: Any, response: Any) -> None:
        messages = request.SerializeToString(), response.SerializeToString()
        self.events.append(UnaryRead(0, method, *messages))

    def certify_statement(self, domain: str, statement: bytes, epoch: int = 0) -> bytes:
        message = build_signed_message(self.genesis, statement, epoch)
        signatures = [
            encode_integer(signer, 2) + sign_message(key, domain, message)
            for signer, key in enumerate(self._keys)
        ]
        return statement + encode_integer(len(signatures), 4) + b"".join(signatures)

    def certify_execution(self, domain: str, header: ExecutionHeader) -> bytes:
        return self.certify_statement(domain, header.encode_bytes())

    def append_block(self, transaction: bytes, outcome: int) -> None:
        """Extend the longest final log by a certified block with `transaction` in lane 0."""
        # The disks may hold the true block of that height.
        self.remove_events(ValidatorReport, lambda _: True)
        reads = [read for read in select_events(self.events, LogRead) if read.client == COLLECTOR]
        read = max(reads, key=lambda read: len(verify_log_read(read, self.genesis)[0]))
        parent = verify_log_read(read, self.genesis)[0][-1].header
        decoded, entry = Transaction.decode_bytes(transaction), parent.lanes[0]
        body = bytes(64) + encode_integer(len(transaction), 4) + transaction
        prefix = bytes(2) + encode_integer(entry.height + 1) + entry.tip
        prefix += compute_root([decoded.id + decoded.signature]) + encode_integer(1, 4)
        batch_bytes = prefix + encode_integer(len(prefix) + 4 + len(body), 4) + body
        batch = Batch(BatchHeader.read_from(Reader(batch_bytes)), [decoded])

        lanes = [LaneEntry(entry.height + 1, 1, batch.header.digest)]
        lanes += (replace(other, batch_count=0) for other in parent.lanes[1:])
        numbers = (parent.ref.view, parent.ref.round + 1, parent.ref.height + 1)
        position = b"".join(map(encode_integer, numbers))
        header_bytes = position + parent.ref.hash + encode_integer(parent.timestamp_ms + 1) + b"\0"
        header_bytes += encode_integer(len(lanes), 4) + b"".join(e.encode_bytes() for e in lanes)
        header = decode_value(header_bytes, BlockHeader.read_from)
        certificate = self.certify_statement(COMMIT_DOMAIN, position + header.ref.hash)
        results = compute_result_header(header, [batch], bytes([outcome]))
        outcomes = ledger_pb2.BlockOutcomes(
            certificate=self.certify_execution(RESULT_DOMAIN, results), outcomes=bytes([outcome])
        )
        responses = [
            ledger_pb2.ReadLogResponse(block=header_bytes + b"\1" + certificate),
            ledger_pb2.ReadLogResponse(batch=batch_bytes),
            ledger_pb2.ReadLogResponse(outcomes=outcomes),
        ]
        self.change_event(read, items=read.items + [r.SerializeToString() for r in responses])
