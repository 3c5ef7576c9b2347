"""Instant payments keep their promises under faults, and each planted violation is reported."""

import copy
from collections.abc import Callable
from dataclasses import replace
from decimal import Decimal

import pytest

from payment_check.instant_oracle import BlockedPeriod, InstantRecord, Report, Transfer

LAST_TIME_S = float("inf")


def contradict_status(_: InstantRecord, payment: Transfer) -> None:
    payment.reports.append(Report("reserve", "rejected", "timed_out", 0, 0))


def add_stale_lookup(_: InstantRecord, payment: Transfer) -> None:
    payment.reports.append(Report("lookup", "unknown", "", LAST_TIME_S, LAST_TIME_S))


def remove_acceptance(_: InstantRecord, payment: Transfer) -> None:
    payment.reports = [replace(report, command="reserve") for report in payment.reports]


def repeat_returns(_: InstantRecord, payment: Transfer) -> None:
    payment.returns *= 2


def repeat_credit(record: InstantRecord, payment: Transfer) -> None:
    record.statements[payment.payee].append(payment.amount)


def keep_funds_reserved(record: InstantRecord, payment: Transfer) -> None:
    record.balances[payment.payer] = record.balances[payment.payer][0], Decimal(1)


def block_payee(record: InstantRecord, payment: Transfer) -> None:
    record.blocked_periods.append(BlockedPeriod(payment.payee, 0, LAST_TIME_S))


def test_true_record_has_no_violation(instant_record: InstantRecord) -> None:
    findings = instant_record.check_promises()
    assert findings.violations == []
    assert findings.counts["reserve rejected timed_out"] > 0
    assert findings.counts["return settled FOCR"] > 0


@pytest.mark.parametrize(
    ("plant_fault", "promise"),
    [
        (contradict_status, "one status"),
        (add_stale_lookup, "true lookup"),
        (remove_acceptance, "acceptance"),
        (repeat_returns, "one return"),
        (block_payee, "block"),
        (repeat_credit, "statement"),
        (keep_funds_reserved, "balance"),
    ],
)
def test_planted_fault_is_reported(
    instant_record: InstantRecord,
    plant_fault: Callable[[InstantRecord, Transfer], None],
    promise: str,
) -> None:
    record = copy.deepcopy(instant_record)
    returned = (item for item in record.payments if any(map(Transfer.is_settled, item.returns)))
    plant_fault(record, next(returned))
    assert promise in {violation.promise for violation in record.check_promises().violations}
