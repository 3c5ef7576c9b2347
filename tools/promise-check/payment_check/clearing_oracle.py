"""Compares what banks sent to and got from their gateways with the entries of their statements.

Each payment and each return has its own amount, which identifies it in a statement.
"""

import collections
import datetime
from dataclasses import dataclass, field
from decimal import Decimal

from promise_check.history import Findings

from .messages import Item, MessageType, Transfer, find_message_id, parse_items

FINAL_STATUSES = frozenset({"ACSC", "RJCT"})
INSTANT_TIMEOUT = datetime.timedelta(seconds=7)

_CLOCK_TOLERANCE = datetime.timedelta(seconds=3)
"""Bounds how far a block's timestamp is behind the time of its finalization."""
_ADMISSION_REASONS = frozenset({"AC03", "AM02", "AM04", "CNOR", "TM01"})
"""The reasons of an instant payment that was never reserved."""
_LEDGER_REASONS = _ADMISSION_REASONS | {"AB05", "AC06"}
_PAYMENT_TYPES = (MessageType.PAYMENT, MessageType.STATUS, MessageType.STATUS_REQUEST)


@dataclass(frozen=True)
class Exchange:
    """One transaction that `bank` has posted, and the status that it got."""

    bank: str
    transfer: Transfer
    request: Item
    status: str
    reason: str
    start_time: datetime.datetime
    end_time: datetime.datetime


@dataclass
class BankRecord:
    inbox: list[str] = field(default_factory=list)
    """The messages that the hub has read with a cursor, while gateways and validators failed."""
    reread_inbox: list[str] = field(default_factory=list)
    partitions: list[list[str]] = field(default_factory=list)
    streams: dict[str, list[str]] = field(default_factory=dict)
    statement: list[dict[str, str]] = field(default_factory=list)
    period_statements: list[dict[str, str]] = field(default_factory=list)
    """The rows of the statements of consecutive periods, with their running balances."""
    entries: list[Decimal] = field(default_factory=list)
    """The signed amounts in the statement of its settlement account."""
    opening_balance: Decimal = Decimal(0)
    closing_balance: Decimal = Decimal(0)
    reserved_amount: Decimal = Decimal(0)


@dataclass
class ClearingRecord:
    exchanges: list[Exchange] = field(default_factory=list)
    responses: list[str] = field(default_factory=list)
    banks: dict[str, BankRecord] = field(default_factory=dict)
    leaks: list[str] = field(default_factory=list)
    """Where a bank that had no part in any payment has a customer's data."""


class ClearingOracle:
    def __init__(self, record: ClearingRecord) -> None:
        self._record, self._findings = record, Findings()
        self._unexplained_entries = {
            name: collections.Counter(bank.entries) for name, bank in record.banks.items()
        }
        self._deliveries = collections.defaultdict[tuple[str, str], list[tuple[str, Item]]](list)
        for name, bank in record.banks.items():
            for item in (item for xml in bank.inbox for item in parse_items(xml)):
                self._deliveries[item.get_payment_key()].append((name, item))
                self._findings.counts[f"delivered {item.type}"] += 1

    def check_record(self) -> Findings:
        groups = collections.defaultdict[tuple[str, str], list[Exchange]](list)
        for exchange in self._record.exchanges:
            groups[exchange.transfer.debtor_bank, exchange.transfer.tx_id].append(exchange)
            name = f"{exchange.request.type} {exchange.status} {exchange.reason}"
            self._findings.counts[name.strip()] += 1
        for key, exchanges in groups.items():
            check = _PaymentCheck(exchanges, self._deliveries[key], self._findings)
            for name, amount in check.check_payment():
                self._unexplained_entries[name][amount] -= 1
        unknown_keys = self._deliveries.keys() - groups.keys()
        self._findings.check_condition(not unknown_keys, "delivery", f"nobody sent {unknown_keys}")
        self._findings.check_condition(not self._record.leaks, "privacy", str(self._record.leaks))
        for name, bank in self._record.banks.items():
            self._check_bank(name, bank)
        return self._findings

    def _check_bank(self, name: str, bank: BankRecord) -> None:
        check_condition = self._findings.check_condition
        excess = {key: count for key, count in self._unexplained_entries[name].items() if count}
        message = f"{name}: the statement's entries minus the reported settlements are {excess}"
        check_condition(not excess, "reconciliation", message)
        actual = bank.closing_balance, bank.reserved_amount
        expected = bank.opening_balance + sum(bank.entries), Decimal(0)
        message = f"{name} has the balance and reserved amount {actual}, expected {expected}"
        check_condition(actual == expected, "reconciliation", message)
        message = f"{name}: the statements of the periods differ from the whole one"
        check_condition(bank.period_statements == bank.statement, "reconciliation", message)
        first, second = (list(map(parse_items, xml)) for xml in (bank.inbox, bank.reread_inbox))
        message = f"{name} has read {len(first)} messages, and then {len(second)} that differ"
        check_condition(first == second, "inbox", message)
        expected_items = [item for items in second for item in items]
        partitions = [[i for xml in part for i in parse_items(xml)] for part in bank.partitions]
        union = collections.Counter(item for partition in partitions for item in partition)
        message = f"{name}: the partitions differ from the whole inbox"
        check_condition(union == collections.Counter(expected_items), "inbox", message)
        part_counts = collections.Counter(
            key for partition in partitions for key in set(map(Item.get_payment_key, partition))
        )
        split_keys = [key for key, count in part_counts.items() if count > 1]
        check_condition(not split_keys, "inbox", f"{name}: {split_keys} are in several partitions")
        for partition in partitions:
            is_ordered = partition == list(filter(set(partition).__contains__, expected_items))
            check_condition(is_ordered, "inbox", f"{name}: a partition is not in log order")
        expected_streams: dict[str, list[str]] = {"instant": [], "ordinary": []}
        for xml, [item] in zip(bank.reread_inbox, second, strict=True):
            is_instant = item.type is MessageType.STATUS or (
                item.type is MessageType.PAYMENT and item.find_text("/LclInstrm/Cd") == "INST"
            )
            expected_streams["instant" if is_instant else "ordinary"].append(xml)
        message = f"{name}: the streams differ from the whole inbox"
        check_condition(bank.streams == expected_streams, "inbox", message)
        id_count = len(set(map(find_message_id, bank.reread_inbox)))
        message = f"{name}: {len(second)} messages have {id_count} distinct MsgIds"
        check_condition(id_count == len(second), "message id", message)


class _PaymentCheck:
    """Checks all messages about one `TxId`. The first exchange has its true content."""

    def __init__(
        self, exchanges: list[Exchange], deliveries: list[tuple[str, Item]], findings: Findings
    ) -> None:
        self._transfer = min(exchanges, key=lambda item: item.start_time).transfer
        self._exchanges = [item for item in exchanges if item.transfer == self._transfer]
        self._conflicts = [item for item in exchanges if item.transfer != self._transfer]
        self._deliveries, self._findings = deliveries, findings

    def check_payment(self) -> list[tuple[str, Decimal]]:
        """Return the statement entries that the reported statuses imply."""
        transfer, status = self._transfer, self._check_statuses()
        is_settled = status[0] == "ACSC"
        self._check_promise(all(item.status != "ACSC" for item in self._conflicts), "content")
        if transfer.is_instant:
            self._check_decision(*status)
        self._check_payment_deliveries(*status)
        amounts = [transfer.amount] * is_settled + [
            -item for item in self._check_returns(is_settled)
        ]
        for message_type in (MessageType.RETURN, MessageType.RECALL, MessageType.RECALL_REFUSAL):
            self._check_forwarding(message_type)
        return [
            entry
            for amount in amounts
            for entry in ((transfer.debtor_bank, -amount), (transfer.creditor_bank, amount))
        ]

    def _check_promise(self, condition: bool, promise: str) -> None:
        if condition:
            return
        exchanges = [
            f"{item.start_time:%M:%S.%f}-{item.end_time:%M:%S.%f} {item.bank} {item.request.type} "
            f"{item.request.get_status()}: {item.status} {item.reason}"
            for item in self._exchanges + self._conflicts
        ]
        deliveries = [
            f"{bank} {item.type} {item.get_status()} {item.get_reason()}"
            for bank, item in self._deliveries
        ]
        message = f"{self._transfer}: posted {exchanges}, delivered {deliveries}"
        self._findings.check_condition(condition, promise, message)

    def _list_exchanges(self, *types: MessageType) -> list[Exchange]:
        return [item for item in self._exchanges if item.request.type in types]

    def _list_deliveries(self, message_type: MessageType) -> list[tuple[str, Item]]:
        return [(bank, item) for bank, item in self._deliveries if item.type is message_type]

    def _list_parties(self) -> list[str]:
        return sorted([self._transfer.debtor_bank, self._transfer.creditor_bank])

    def _check_statuses(self) -> tuple[str, str]:
        """Return the one final status of the payment, and its reason."""
        exchanges = [
            item
            for item in self._list_exchanges(*_PAYMENT_TYPES)
            if item.bank in self._list_parties()
        ]
        final = [item for item in exchanges if item.status in FINAL_STATUSES]
        statuses = {(item.status, item.reason) for item in final} | {
            (item.get_status(), item.get_reason())
            for _, item in self._list_deliveries(MessageType.STATUS)
        }
        self._check_promise(len(statuses) == 1, "one status")
        for exchange in exchanges:
            may_be_pending = exchange.request.type is MessageType.STATUS_REQUEST and (
                self._is_ambiguous(exchange)
                or not any(item.end_time < exchange.start_time for item in final)
            )
            self._check_promise(exchange in final or may_be_pending, "final status")
        return min(statuses, default=("", ""))

    def _is_ambiguous(self, exchange: Exchange) -> bool:
        """Return whether a second payment may have had the ids of a status request."""
        return any(
            item.request.type is MessageType.PAYMENT and item.start_time < exchange.end_time
            for item in self._conflicts
        )

    def _check_decision(self, status: str, reason: str) -> None:
        """Check that the creditor's bank or the deadline has decided an instant payment."""
        transfer, exchanges = self._transfer, self._list_exchanges(*_PAYMENT_TYPES)
        answers = [
            item
            for item in self._list_exchanges(MessageType.STATUS)
            if item.bank == transfer.creditor_bank and item.request.get_reason() == reason
        ]
        self._check_promise(bool(answers) or reason in _LEDGER_REASONS, "decision")
        start_time = min(item.start_time for item in exchanges) - _CLOCK_TOLERANCE
        if reason == "AB05":
            earliest_deadline = (
                min(transfer.acceptance_time or start_time, start_time) + INSTANT_TIMEOUT
            )
            end_times = (item.end_time for item in exchanges if item.reason == reason)
            self._check_promise(all(time > earliest_deadline for time in end_times), "deadline")
        if status == "ACSC" and transfer.acceptance_time:
            limit = transfer.acceptance_time + INSTANT_TIMEOUT + _CLOCK_TOLERANCE
            self._check_promise(any(item.start_time < limit for item in answers), "deadline")

    def _check_payment_deliveries(self, status: str, reason: str) -> None:
        transfer, payments = self._transfer, self._list_deliveries(MessageType.PAYMENT)
        # A blocked account rejects a payment either before or after its reservation.
        is_admitted = bool(payments) if reason == "AC06" else reason not in _ADMISSION_REASONS
        is_reserved = transfer.is_instant and is_admitted
        expected = [transfer.creditor_bank] * (is_reserved or status == "ACSC")
        self._check_promise([bank for bank, _ in payments] == expected, "delivery")
        receivers = sorted(bank for bank, _ in self._list_deliveries(MessageType.STATUS))
        allowed = (
            [self._list_parties()]
            if is_reserved
            else [[], [transfer.debtor_bank] * transfer.is_instant]
        )
        self._check_promise(receivers in allowed, "delivery")
        for _, item in payments:
            self._check_content(self._list_exchanges(MessageType.PAYMENT)[0].request, item)

    def _check_content(self, sent: Item, delivered: Item) -> None:
        missing = collections.Counter(sent.leaves) - collections.Counter(delivered.leaves)
        message = f"the delivered {sent.type} of {self._transfer} lacks {list(missing)}"
        self._findings.check_condition(not missing, "content", message)

    def _check_returns(self, is_settled: bool) -> list[Decimal]:
        """Return the amount of each return that is reported as settled."""
        settled = {
            (item.bank, item.request): Decimal(item.request.find_text("/RtrdIntrBkSttlmAmt"))
            for item in self._list_exchanges(MessageType.RETURN)
            if item.status == "ACSC"
        }
        is_valid = all(
            bank == self._transfer.creditor_bank and amount <= self._transfer.amount
            for (bank, _), amount in settled.items()
        )
        self._check_promise(is_valid and len(settled) <= is_settled, "return")
        return list(settled.values())

    def _check_forwarding(self, message_type: MessageType) -> None:
        """Check that each accepted message reaches the other bank once, and no other does."""
        transfer, id_paths = self._transfer, ("/RtrId", "/CxlId", "/CxlStsId")
        is_recall = message_type is MessageType.RECALL
        receiver = transfer.creditor_bank if is_recall else transfer.debtor_bank
        statuses = collections.defaultdict[tuple[str, Item], set[str]](set)
        parties = self._list_parties()
        exchanges = [item for item in self._list_exchanges(message_type) if item.bank in parties]
        for exchange in exchanges:
            statuses[exchange.bank, exchange.request].add(exchange.status)
        # A lying node may disclose the proof that correct ones deny to a concurrent copy.
        is_unchanged = all(
            later.status == final.status
            or (later.status == "PDNG" and later.start_time < final.end_time)
            for final in exchanges
            for later in exchanges
            if final.status != "PDNG" and (later.bank, later.request) == (final.bank, final.request)
        )
        self._check_promise(is_unchanged, "one status")
        # The creditor's bank cannot read a payment that never reached it, so it has no proof.
        is_unreadable = not is_recall and not self._list_deliveries(MessageType.PAYMENT)
        is_final = all("PDNG" not in item for item in statuses.values())
        self._check_promise(is_final or is_unreadable, "final status")
        accepted = {
            request.find_text(*id_paths): request
            for (_, request), status in statuses.items()
            if not status <= {"RJCT", "PDNG"}
        }
        deliveries = self._list_deliveries(message_type)
        actual = sorted((bank, item.find_text(*id_paths)) for bank, item in deliveries)
        self._check_promise(actual == [(receiver, key) for key in sorted(accepted)], "delivery")
        for _, item in deliveries:
            self._check_content(accepted.get(item.find_text(*id_paths), item), item)
