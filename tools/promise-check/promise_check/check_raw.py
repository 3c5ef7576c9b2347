"""Checks the gRPC answers.

Whatever verifies must agree with the history, whoever sent it. Every answer of an honest validator
must also verify, be recent enough, and be true where it has no proof.
"""

import collections

from vatrena.v1 import ledger_pb2

from .assertions import AssertionChecker, encode_absence
from .certificate import verify_commit_certificate
from .encoding import InvalidDataError, require_condition
from .history import History, describe_source, verify_log_read
from .proofs import ReceiptVerifier, Settlement, verify_account_proof
from .record import Event, LogRead, SettlementExpected, Submission, SubmitAnswer, UnaryRead
from .transaction import FIRST_NON_CONSUMING_OUTCOME, Identity, Transaction

_RETRYABLE_CAUSES = (ledger_pb2.REFUSAL_CAUSE_OVERLOADED, ledger_pb2.REFUSAL_CAUSE_UNAVAILABLE)


class RawChecker:
    def __init__(self, history: History) -> None:
        self._history, self._findings = history, history.findings
        self._assertions = AssertionChecker(history)
        self._submissions: dict[tuple[str, int, int], bytes] = {}
        self._verifiers: dict[tuple[str, int], ReceiptVerifier] = collections.defaultdict(
            lambda: ReceiptVerifier(history.genesis)
        )
        self._unrefused_copies: collections.Counter[tuple[int, bytes]] = collections.Counter()
        self._expected_settlements: set[Identity] = set()
        self._settlements: set[Identity] = set()
        self.last_commit_times_s: dict[int, float] = collections.defaultdict(float)
        self.last_account_times_s: dict[tuple[int, str], float] = collections.defaultdict(float)

    def check_event(self, event: Event) -> None:
        if isinstance(event, Submission):
            self._submissions[event.client, event.stream, event.tag] = event.transaction
            self._unrefused_copies[event.validator, event.transaction] += 1
        elif isinstance(event, SettlementExpected):
            key = Transaction.decode_bytes(event.transaction).get_identity()
            self._expected_settlements.add(key)
        elif isinstance(event, SubmitAnswer | UnaryRead | LogRead):
            try:
                self._check_answer(event)
            except InvalidDataError as error:
                is_byzantine = event.validator in self._history.byzantine
                self._findings.counts["refused lies"] += is_byzantine
                promise = "answers" if isinstance(event, SubmitAnswer) else "P3"
                message = f"{describe_source(event)}: {error}"
                self._findings.check_condition(is_byzantine, promise, message)

    def finish_check(self) -> None:
        for key in sorted(self._expected_settlements - self._settlements, key=repr):
            self._findings.check_condition(False, "progress", f"{key} got no settlement receipt")
        for (validator, data), count in self._unrefused_copies.items():
            if count > 0 or validator in self._history.byzantine:
                continue
            if self._find_defect(data) is None:
                transaction = Transaction.decode_bytes(data)
                self._findings.check_condition(
                    all(
                        e.lane != validator for e in self._history.ledger.executions[transaction.id]
                    ),
                    "answers",
                    f"validator {validator} refused and ordered {transaction.id.hex()}",
                )

    def _check_answer(self, event: SubmitAnswer | UnaryRead | LogRead) -> None:
        if isinstance(event, SubmitAnswer):
            self._check_submit_answer(event)
        elif isinstance(event, LogRead):
            self._check_log_read(event)
        elif event.method == "GetAccount":
            self._check_account(event)
        elif event.method == "GetSettlement":
            self._check_lookup(event)
        elif event.method in ("GetFeed", "FollowFeed"):
            self._assertions.check_page(event)
        else:
            self._check_head(event)

    def _find_defect(self, data: bytes) -> int | None:
        """Return the cause for which no validator may accept `data`, if there is one."""
        try:
            transaction = Transaction.decode_bytes(data)
        except InvalidDataError:
            return ledger_pb2.REFUSAL_CAUSE_MALFORMED
        if transaction.chain_id != self._history.genesis.chain_id:
            return ledger_pb2.REFUSAL_CAUSE_WRONG_NETWORK
        if not transaction.has_valid_signature():
            return ledger_pb2.REFUSAL_CAUSE_INVALID_SIGNATURE
        return None

    def _check_submit_answer(self, event: SubmitAnswer) -> None:
        response = ledger_pb2.SubmitResponse.FromString(event.response)
        if response.HasField("expected_delay_ms"):
            return
        if response.HasField("new_epoch"):
            epoch, last_epoch = response.new_epoch.epoch, len(self._history.boundary_heights)
            require_condition(
                1 <= epoch <= last_epoch, f"epoch {epoch} was announced, the last is {last_epoch}"
            )
            return
        data = self._submissions.get((event.client, event.stream, response.tag))
        if data is None:
            raise InvalidDataError(f"an answer has unknown tag {response.tag}")
        if response.HasField("refusal"):
            self._findings.counts["refusals"] += 1
            self._unrefused_copies[event.validator, data] -= 1
            require_condition(
                response.refusal.cause in (*_RETRYABLE_CAUSES, self._find_defect(data)),
                f"false refusal: {response.refusal.message}",
            )
            return
        submitted = Transaction.decode_bytes(data)
        verifier = self._verifiers[event.client, event.stream]
        executions = self._history.ledger.executions[submitted.id]
        if response.HasField("commit"):
            block = verifier.verify_commit(response.commit, submitted)
            self._findings.counts["commit receipts"] += 1
            self.last_commit_times_s[event.validator] = max(
                event.time_s, self.last_commit_times_s[event.validator]
            )
            self._history.check_block_ref(block, event)
            self._findings.check_condition(
                any(execution.height == block.height for execution in executions),
                "P1",
                f"{describe_source(event)}: {submitted.id.hex()} is not in block {block.height}",
            )
        elif response.HasField("settlement"):
            settlement = verifier.verify_settlement(response.settlement, submitted)
            self._history.check_settlement(settlement, event)
            holders = list(map(verifier.verify_settlement, response.settlement.holders))
            for holder in holders:
                self._history.check_settlement(holder, event)
            key = settlement.transaction.get_identity()
            require_condition(key == submitted.get_identity(), f"unrelated receipt {key}")
            self._check_holders(settlement, holders)
            require_condition(
                self._find_defect(data) is None, "an invalid transaction was accepted"
            )
            self._settlements.add(key)
        elif response.HasField("unreadable_settlement"):
            self._findings.counts["unreadable settlements"] += 1
            require_condition(bool(executions), f"{submitted.id.hex()} is not in the log")
        else:
            code = response.non_final_outcome
            self._findings.counts["non-final outcomes"] += 1
            require_condition(
                code >= FIRST_NON_CONSUMING_OUTCOME and any(e.outcome == code for e in executions),
                f"{submitted.id.hex()} never had non-final outcome {code}",
            )

    def _check_holders(self, own: Settlement, holders: list[Settlement]) -> None:
        """Require that `own` is the first receipt of its identity, with exactly its holders."""
        ledger, identity = self._history.ledger, own.transaction.get_identity()
        first = ledger.find_first_execution(own.transaction)
        actual = (own.transaction.id, own.header.height, own.outcome)
        if first is None or actual != (first.transaction.id, first.height, first.outcome):
            raise InvalidDataError(f"the receipt of {identity} is not its first one")
        actual_ids = {holder.transaction.id for holder in holders}
        expected_ids = {holder.transaction.id for holder in ledger.list_holders(first)}
        self._findings.counts["holders"] += len(holders)
        require_condition(
            actual_ids == expected_ids,
            f"the {len(actual_ids)} holders of {identity} are not the replay's {len(expected_ids)}",
        )

    def _check_log_read(self, event: LogRead) -> None:
        blocks, defect = verify_log_read(event, self._history.genesis)
        for block in blocks:
            ref = block.header.ref
            self._findings.counts["blocks read"] += 1
            for epoch in block.epochs:
                self._history.check_epoch(ref.height, epoch, event)
            if not self._history.check_block_ref(ref, event):
                break
            self._findings.check_condition(
                block.outcomes in (b"", self._history.blocks[ref.height - 1].outcomes),
                "P6",
                f"{describe_source(event)}: other certified outcomes at height {ref.height}",
            )
        require_condition(not defect, defect)

    def _check_head(self, event: UnaryRead) -> None:
        certificate = ledger_pb2.GetHeadResponse.FromString(event.response).certificate
        head = verify_commit_certificate(certificate, self._history.genesis)
        self._findings.counts["heads"] += 1
        self._history.check_block_ref(head, event)
        minimum_height = ledger_pb2.GetHeadRequest.FromString(event.request).minimum_height
        _require_recent(head.height, minimum_height)

    def _check_account(self, event: UnaryRead) -> None:
        request = ledger_pb2.GetAccountRequest.FromString(event.request)
        response = ledger_pb2.GetAccountResponse.FromString(event.response)
        ledger = self._history.ledger
        if response.HasField("absence"):
            height = self._check_absence(response.absence, request)
            is_absent = ledger.get_account(request.name, height) is None
            require_condition(is_absent, f"account {request.name} is denied at height {height}")
            return
        proven = verify_account_proof(response.proof, self._history.genesis)
        name, height = proven.name, proven.header.height
        self._findings.counts["account proofs"] += 1
        if self._history.check_state_header(proven.header, event):
            expected = ledger.get_account(name, height)
            prefix = f"{describe_source(event)}: account {name} at height {height}"
            self._findings.check_condition(
                proven.account == expected,
                "P6",
                f"{prefix} is {proven.account}, expected {expected}",
            )
            self._findings.check_condition(
                proven.used_ranges in (None, ledger.list_used_ranges(name, height)),
                "P6",
                f"{prefix} has other used sequences than the replay",
            )
        require_condition(
            (name, proven.used_ranges is not None) == (request.name, request.with_sequences),
            f"the proof of {name} does not answer the request for {request.name}",
        )
        _require_recent(height, request.minimum_height)
        key = (event.validator, name)
        self.last_account_times_s[key] = max(event.time_s, self.last_account_times_s[key])

    def _check_lookup(self, event: UnaryRead) -> None:
        request = ledger_pb2.GetSettlementRequest.FromString(event.request)
        response = ledger_pb2.GetSettlementResponse.FromString(event.response)
        key = (request.payer, request.sequence)
        self._findings.counts["lookups"] += 1
        if response.HasField("absence"):
            height = self._check_absence(response.absence, request)
            consumer = self._history.ledger.find_consumer(*key)
            is_absent = consumer is None or consumer.height > height
            require_condition(is_absent, f"the settlement of {key} is denied at height {height}")
            return
        settlement = ReceiptVerifier(self._history.genesis).verify_settlement(response.settlement)
        self._history.check_settlement(settlement, event)
        is_related = settlement.transaction.get_identity() == key
        require_condition(is_related, f"the receipt is not for {key}")

    def _check_absence(
        self,
        absence: ledger_pb2.Absence,
        request: ledger_pb2.GetAccountRequest | ledger_pb2.GetSettlementRequest,
    ) -> int:
        self._findings.counts["absences"] += 1
        if request.nonce:
            self._assertions.verify_assertion(absence, encode_absence(request))
            self._findings.counts["signed absences"] += 1
        _require_recent(absence.height, request.minimum_height)
        block = self._history.get_block(absence.height)
        require_condition(
            absence.timestamp_ms == (block.header.timestamp_ms if block else 0),
            f"absence timestamp {absence.timestamp_ms} is not that of block {absence.height}",
        )
        return absence.height


def _require_recent(height: int, minimum_height: int) -> None:
    message = f"stale answer at height {height}, expected at least {minimum_height}"
    require_condition(height >= minimum_height, message)
