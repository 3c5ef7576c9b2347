"""Checks what the Python library and the CLI reported, even with Byzantine validators."""

import collections
import functools

from .encoding import InvalidDataError
from .history import History, describe_source
from .proofs import ReceiptVerifier, Settlement
from .record import (
    BalanceCall,
    Event,
    Instruction,
    LogCall,
    LookupCall,
    PaymentCall,
    PaymentFileCall,
)
from .transaction import (
    FIRST_NON_CONSUMING_OUTCOME,
    Outcome,
    Transaction,
    format_outcome,
    is_duplicate,
)

_EXIT_ALL_SETTLED, _EXIT_SOME_REJECTED = 0, 3


class ShippedChecker:
    def __init__(self, history: History) -> None:
        self._history, self._findings = history, history.findings
        self._read_remittance = functools.cache(history.keyring.read_remittance)
        self._seen_heights: dict[str, int] = collections.defaultdict(int)
        """By client, the greatest height that one of its calls has reported."""
        self._statuses: dict[Instruction, set[str]] = collections.defaultdict(set)

    def check_event(self, event: Event) -> None:
        try:
            match event:
                case PaymentCall():
                    height = self._check_payment(event)
                case PaymentFileCall():
                    height = self._check_payment_file(event)
                case BalanceCall():
                    height = self._check_balance(event)
                case LookupCall():
                    height = self._check_lookup(event)
                case LogCall():
                    height = self._check_log(event)
                case _:
                    return
        except InvalidDataError as error:
            self._check_condition(False, "reports", event, f"invalid receipt: {error}")
            return
        self._findings.counts[f"{event.client.partition('-')[0]} calls"] += 1
        self._seen_heights[event.client] = max(self._seen_heights[event.client], height)

    def finish_check(self) -> None:
        for instruction, statuses in self._statuses.items():
            consumer = self._history.ledger.find_consumer(instruction.payer, instruction.sequence)
            took_effect = consumer is not None and self._is_instruction(
                consumer.transaction, instruction
            )
            self._findings.check_condition(
                statuses != {"error"} or not took_effect,
                "reports",
                f"{instruction} took effect, but was reported as an error instead of unknown",
            )

    def _check_condition(self, condition: bool, promise: str, event: Event, message: str) -> None:
        self._findings.check_condition(condition, promise, f"{describe_source(event)}: {message}")

    def _verify_receipt(self, data: bytes, key: tuple[str, int], event: Event) -> Settlement:
        settlement = ReceiptVerifier(self._history.genesis).verify_settlement_file(data)
        self._history.check_settlement(settlement, event)
        is_related = settlement.transaction.get_identity() == key
        self._check_condition(is_related, "reports", event, f"the receipt is not for {key}")
        return settlement

    def _check_payment(self, call: PaymentCall) -> int:
        instruction = call.instruction
        self._statuses[instruction].add(call.status)
        if call.status != "final":
            self._findings.counts[f"payments reported {call.status}"] += 1
            return 0
        key = (instruction.payer, instruction.sequence)
        if not call.receipt_file:
            message = f"{instruction} is reported as {call.outcome}, and then as unused"
            self._check_condition(False, "reports", call, message)
            return 0
        settlement = self._verify_receipt(call.receipt_file, key, call)
        is_own = self._is_instruction(settlement.transaction, instruction)
        outcome = format_outcome(settlement.outcome if is_own else Outcome.SEQUENCE_USED)
        actual, expected = (call.outcome, call.height), (outcome, settlement.header.height)
        message = f"{instruction} is reported as {actual}, expected {expected}"
        self._check_condition(actual == expected, "reports", call, message)
        return call.height

    def _check_payment_file(self, call: PaymentFileCall) -> int:
        remittances = {remittance.encode() for remittance in call.remittances}
        rows = [
            execution
            for execution in self._history.ledger.log
            if execution.transaction.payer == call.payer
            and self._read_remittance(execution.transaction) in remittances
            and execution.outcome < FIRST_NON_CONSUMING_OUTCOME
            and not is_duplicate(execution.outcome)
        ]
        distinct_count = len({self._read_remittance(row.transaction) for row in rows})
        message = f"{len(rows)} transactions executed for {distinct_count} rows of a payment file"
        self._check_condition(len(rows) == distinct_count, "P6", call, message)
        if call.exit_code not in (_EXIT_ALL_SETTLED, _EXIT_SOME_REJECTED):
            return 0
        settled_count = sum(row.outcome is Outcome.SETTLED for row in rows)
        self._check_condition(
            distinct_count == len(remittances)
            and (settled_count == len(remittances)) == (call.exit_code == _EXIT_ALL_SETTLED),
            "reports",
            call,
            f"pay-file exited with {call.exit_code}, but of {len(remittances)} rows "
            f"{distinct_count} executed and {settled_count} settled",
        )
        return max((row.height for row in rows), default=0)

    def _check_balance(self, call: BalanceCall) -> int:
        seen_height = self._seen_heights[call.client]
        if call.balance is None:
            is_absent = self._history.ledger.get_account(call.account, seen_height) is None
            self._check_condition(is_absent, "P3", call, f"account {call.account} is denied")
            return 0
        message = f"balance at height {call.height} after the client saw height {seen_height}"
        self._check_condition(call.height >= seen_height, "P3", call, message)
        message = f"the balance at height {call.height} is beyond the final log"
        self._check_condition(call.height <= len(self._history.blocks), "P1", call, message)
        account = self._history.ledger.get_account(call.account, call.height)
        expected = account and account.balance
        message = f"{call.account} has {call.balance} at height {call.height}, expected {expected}"
        self._check_condition(call.balance == expected, "P6", call, message)
        return call.height

    def _check_lookup(self, call: LookupCall) -> int:
        key, seen_height = (call.payer, call.sequence), self._seen_heights[call.client]
        if call.receipt_file:
            return self._verify_receipt(call.receipt_file, key, call).header.height
        consumer = self._history.ledger.find_consumer(*key)
        message = f"{key} is reported as unused after the client saw height {seen_height}"
        self._check_condition(
            consumer is None or consumer.height > seen_height, "P3", call, message
        )
        return 0

    def _check_log(self, call: LogCall) -> int:
        seen_height, last_height = self._seen_heights[call.client], call.from_height - 1
        for height, block_hash, outcomes in call.blocks:
            message = f"block {height} follows block {last_height}"
            self._check_condition(height == last_height + 1, "P3", call, message)
            last_height = height
            if self._history.check_block_hash(height, block_hash, call):
                expected = list(map(format_outcome, self._history.blocks[height - 1].outcomes))
                message = f"block {height} has other outcomes than the final log"
                self._check_condition(outcomes == expected, "P3", call, message)
        message = f"the log ends at {last_height} after the client saw height {seen_height}"
        self._check_condition(
            not call.is_complete or last_height >= seen_height, "P3", call, message
        )
        return last_height if call.blocks else 0

    def _is_instruction(self, transaction: Transaction, instruction: Instruction) -> bool:
        operation = transaction.operation
        actual = (operation.account, operation.value, self._read_remittance(transaction))
        return actual == (instruction.payee, instruction.amount, instruction.remittance.encode())
