"""Compares what the programs reported with the money that the verified log has moved.

It states what each status promises to a bank, and does not repeat how a client derives one.
"""

import collections
import datetime
import json
import re
from dataclasses import dataclass

from promise_check.history import Findings, History
from promise_check.ledger import Execution, parse_amount
from promise_check.transaction import (
    FIRST_NON_CONSUMING_OUTCOME,
    CanonicalId,
    Kind,
    Outcome,
    canonicalize_id,
    is_duplicate,
)

from .instructions import Answer, Channel, Instruction, Row, Status, get_member, parse_json_answer
from .network import MEMBERS, Result
from .workload import OPENING_BALANCES

_EPOCH_DATE = datetime.date(1970, 1, 1)
_CLOCK_TOLERANCE = datetime.timedelta(seconds=2)


@dataclass(frozen=True)
class Sending:
    row: Row
    instruction: Instruction
    client: str
    answer: Answer
    start_time: datetime.datetime
    end_time: datetime.datetime

    def get_ids(self) -> frozenset[CanonicalId]:
        member = MEMBERS.index(get_member(self.row.payer))
        texts = (self.row.uetr, self.row.tx_id, self.row.instr_id)
        return frozenset((member, canonicalize_id(text)) for text in texts if text)

    def get_date(self) -> int | None:
        return (self.row.date - _EPOCH_DATE).days if self.row.date else None

    def get_transfer(self) -> tuple[object, ...]:
        """Return the payer, the payee and the amount, with `None` for each that is illegible."""
        row = self.row
        amount = parse_amount(row.amount, 2) if re.fullmatch(r"\d+\.\d\d", row.amount) else None
        return *(None if "/" in name else name for name in (row.payer, row.payee)), amount


@dataclass(frozen=True)
class Lookup:
    member: str
    payment_id: str
    result: Result
    start_time: datetime.datetime
    end_time: datetime.datetime


class Oracle:
    def __init__(self, history: History, sendings: list[Sending], lookups: list[Lookup]) -> None:
        self.history, self.sendings, self.lookups = history, sendings, lookups
        self._findings = Findings(list(history.findings.violations), history.findings.counts.copy())
        self._executions: dict[CanonicalId, list[Execution]] = collections.defaultdict(list)
        self._sendings: dict[CanonicalId, list[Sending]] = collections.defaultdict(list)
        for execution in history.ledger.log:
            if execution.outcome < FIRST_NON_CONSUMING_OUTCOME:
                for payment_id in _get_ids(execution):
                    self._executions[payment_id].append(execution)
        for sending in sendings:
            for payment_id in sending.get_ids():
                self._sendings[payment_id].append(sending)

    def check_answers(self) -> Findings:
        for execution in self.history.ledger.log:
            if _is_payment(execution):
                self._check_payment(execution)
        for sending in self.sendings:
            self._findings.counts[f"rows {sending.answer.status}"] += 1
            self._check_sending(sending)
        for lookup in self.lookups:
            self._check_lookup(lookup)
        return self._findings

    def _list_executions(self, ids: frozenset[CanonicalId]) -> list[Execution]:
        by_index = {item.index: item for key in ids for item in self._executions[key]}
        return [by_index[index] for index in sorted(by_index)]

    def _list_sendings(self, ids: frozenset[CanonicalId]) -> list[Sending]:
        return [sending for key in ids for sending in self._sendings[key]]

    def _get_time(self, execution: Execution) -> datetime.datetime:
        timestamp_ms = self.history.blocks[execution.height - 1].header.timestamp_ms
        return datetime.datetime.fromtimestamp(timestamp_ms / 1000, datetime.UTC)

    def _get_horizon(self, instant: datetime.datetime) -> int:
        """Return the latest horizon that a client may have applied at `instant`."""
        timestamp_ms = int((instant + _CLOCK_TOLERANCE).timestamp() * 1000)
        window = self.history.find_window(timestamp_ms)
        return window.advance_to(timestamp_ms, window.retention_days).horizon

    def _get_earliest_horizon(self, instant: datetime.datetime) -> int:
        """Return the horizon of a block that was final before `instant`."""
        timestamp_ms = int((instant - _CLOCK_TOLERANCE).timestamp() * 1000)
        return self.history.find_window(timestamp_ms).horizon

    def _list_own_executions(self, sending: Sending) -> list[Execution]:
        identity = sending.get_ids(), sending.get_date()
        executions = self._list_executions(sending.get_ids())
        return [item for item in executions if (_get_ids(item), _get_date(item)) == identity]

    def _has_all_holders(self, own: Execution) -> bool:
        """Return whether an executed transaction, not a duplicate, had each used id of `own`."""
        used_ids = {
            key
            for key in _get_ids(own)
            for item in self._executions[key]
            if item.index < own.index and item.get_claim_date() >= own.window.horizon
        }
        return used_ids <= frozenset().union(*map(_get_ids, self.history.ledger.list_holders(own)))

    def _has_lapsed_holder(self, sending: Sending, horizon: int) -> bool:
        """An undated duplicate outlasts its dated holder, which a later window drops."""
        return sending.get_date() is None and any(
            holder.get_claim_date() < horizon
            for own in self._list_own_executions(sending)
            if is_duplicate(own.outcome)
            for holder in self.history.ledger.list_holders(own)
        )

    def _check_payment(self, payment: Execution) -> None:
        ids, check_condition = _get_ids(payment), self._findings.check_condition
        is_instructed = any(
            (sending.get_ids(), sending.get_transfer(), sending.get_date(), sending.row.currency)
            == (ids, _get_transfer(payment), _get_date(payment), "EUR")
            and sending.answer.status in (Status.SETTLED, Status.UNKNOWN)
            for sending in self._list_sendings(ids)
        )
        message = f"no row that was reported as settled or unknown has {payment}"
        check_condition(is_instructed, "instructed", message)
        for earlier in self._list_executions(ids):
            is_in_force = earlier.get_claim_date() >= payment.window.horizon
            message = f"{payment} has an id of {earlier}"
            is_first = earlier.index >= payment.index or not is_in_force
            check_condition(is_first, "at most once", message)

    def _check_sending(self, sending: Sending) -> None:
        status, date, ids = sending.answer.status, sending.get_date(), sending.get_ids()
        executions, horizon = self._list_executions(ids), self._get_horizon(sending.end_time)
        payments = [item for item in executions if _is_payment(item) and _may_equal(sending, item)]
        is_current = date is None or date >= horizon

        def check_status(condition: bool, promise: str) -> None:
            summary = [(e.height, e.outcome, _get_date(e), _get_transfer(e)) for e in executions]
            self._findings.check_condition(condition, promise, f"{sending}; the log has {summary}")

        if status is Status.SETTLED:
            is_single_payment = sending.instruction.channel in (Channel.PAY, Channel.PYTHON)
            may_omit_remittance = is_single_payment and not sending.row.remittance
            check_status(
                any(
                    _is_own_payment(sending, item)
                    and (
                        may_omit_remittance
                        or self.history.keyring.read_remittance(item.transaction)
                        == sending.row.remittance.encode()
                    )
                    and self._get_time(item) <= sending.end_time
                    for item in payments
                ),
                "true ACSC",
            )
        elif status is Status.REJECTED:
            # A later payment under another date may reuse the ids once they have lapsed.
            is_paid = any(
                _get_date(item) == date
                or (item.get_claim_date() >= horizon and self._get_time(item) <= sending.end_time)
                for item in payments
            )
            check_status(not is_paid, "true RJCT")
            own_executions = self._list_own_executions(sending)
            check_status(any(map(self._has_all_holders, own_executions)), "proven RJCT")
            is_accepted = date is None or date >= self._get_earliest_horizon(sending.start_time)
            check_status(is_accepted, "proven RJCT")
        if status is Status.REJECTED or (status is Status.WITHHELD and is_current):
            check_status(all(self._executions[key] for key in ids), "final status")
        if status in (Status.REJECTED, Status.WITHHELD) and is_current and _is_payable(sending):
            is_shared = any(
                _get_version(s) != _get_version(sending) for s in self._list_sendings(ids)
            )
            check_status(is_shared, "progress")
        if status in (Status.SETTLED, Status.REJECTED, Status.WITHHELD):
            earlier_statuses = {
                other.answer.status
                for other in self._list_sendings(ids)
                if other.end_time < sending.start_time
                and _get_content(other) == _get_content(sending)
                and (other.client == sending.client or status is not Status.WITHHELD)
            }
            final_statuses = earlier_statuses & {Status.SETTLED, Status.REJECTED}
            may_be_forgotten = status is Status.WITHHELD and (
                not is_current or self._has_lapsed_holder(sending, horizon)
            )
            check_status(final_statuses <= {status} or may_be_forgotten, "stable status")

    def _check_lookup(self, lookup: Lookup) -> None:
        key = (MEMBERS.index(lookup.member), canonicalize_id(lookup.payment_id))
        payments = list(filter(_is_payment, self._executions[key]))
        status = parse_json_answer(lookup.result).status
        self._findings.counts[f"lookups {status}"] += 1
        if status is Status.SETTLED:
            reported_id = bytes.fromhex(json.loads(lookup.result.stdout)["id"])
            # An id that a resending has added leads to the payment too.
            ids = frozenset().union(*map(_get_ids, self._executions[key]))
            related = filter(_is_payment, self._list_executions(ids))
            is_true = any(item.transaction.id == reported_id for item in related)
        else:
            is_denied = status is not Status.WITHHELD and bool(lookup.result.stdout)
            is_true = not is_denied or not any(
                self._get_time(item) + _CLOCK_TOLERANCE < lookup.start_time
                and item.get_claim_date() >= self._get_horizon(lookup.end_time)
                for item in payments
            )
        self._findings.check_condition(is_true, "true lookup", f"{lookup}; paid are {payments}")


def _get_ids(execution: Execution) -> frozenset[CanonicalId]:
    return frozenset(execution.transaction.get_canonical_ids().values())


def _get_date(execution: Execution) -> int | None:
    details = execution.transaction.details
    return details.business_date if details else None


def _get_transfer(execution: Execution) -> tuple[object, ...]:
    operation = execution.transaction.operation
    return execution.transaction.payer, operation.account, operation.value


def _get_version(sending: Sending) -> tuple[object, ...]:
    return _get_content(sending), sending.instruction.options


def _get_content(sending: Sending) -> tuple[object, ...]:
    """Return what an unchanged rerun keeps. An undated row belongs to its file."""
    instruction = sending.instruction
    is_bound = instruction.channel is Channel.CSV and sending.row.date is None
    return sending.row, instruction.channel, frozenset(instruction.rows if is_bound else ())


def _is_payment(execution: Execution) -> bool:
    return (execution.transaction.operation.kind, execution.outcome) == (Kind.PAY, Outcome.SETTLED)


def _is_payable(sending: Sending) -> bool:
    row = sending.row
    return (
        OPENING_BALANCES.get(row.payer, 0) > 0
        and row.payee in OPENING_BALANCES
        and row.currency == "EUR"
        and None not in sending.get_transfer()
        and not any(option.startswith("--deadline") for option in sending.instruction.options)
    )


def _may_equal(sending: Sending, payment: Execution) -> bool:
    pairs = zip(sending.get_transfer(), _get_transfer(payment), strict=True)
    return all(stated in (None, paid) for stated, paid in pairs)


def _is_own_payment(sending: Sending, payment: Execution) -> bool:
    """Return whether `payment` may be the row's. Under another date, a text id may be reused."""
    shares_uuid = any(
        isinstance(value, bytes) for _, value in sending.get_ids() & _get_ids(payment)
    )
    return (sending.get_transfer(), sending.row.currency) == (_get_transfer(payment), "EUR") and (
        shares_uuid or sending.get_date() == _get_date(payment)
    )
