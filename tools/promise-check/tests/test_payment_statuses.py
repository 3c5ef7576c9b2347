"""The programs report true statuses, and each false one that is planted is reported."""

import datetime
from dataclasses import replace

import pytest

from payment_check.instructions import Answer, Status
from payment_check.oracle import Oracle, Sending

NEW_ID = "INV-NEVER-SENT"


def list_violated_promises(oracle: Oracle, sendings: list[Sending]) -> set[str]:
    findings = Oracle(oracle.history, sendings, oracle.lookups).check_answers()
    return {violation.promise for violation in findings.violations}


def find_settled_sending(oracle: Oracle) -> Sending:
    """Return a settled row that is dated on the day of its sending, so not before the horizon."""
    return next(
        item
        for item in reversed(oracle.sendings)
        if item.answer.status is Status.SETTLED and item.row.date == item.end_time.date()
    )


def test_true_statuses_have_no_violation(oracle: Oracle) -> None:
    findings = oracle.check_answers()
    assert findings.violations == []
    assert all(findings.counts[f"rows {name}"] > 0 for name in ("ACSC", "RJCT", "withheld"))


@pytest.mark.parametrize(
    ("changes", "status", "promise"),
    [
        ({}, Status.REJECTED, "true RJCT"),
        ({}, Status.REJECTED, "stable status"),
        ({}, Status.WITHHELD, "stable status"),
        ({"amount": "0.01", "tx_id": NEW_ID}, Status.REJECTED, "proven RJCT"),
        ({"amount": "illegible"}, Status.REJECTED, "true RJCT"),
        ({"amount": "0.01"}, Status.SETTLED, "true ACSC"),
        ({"uetr": "", "tx_id": NEW_ID, "instr_id": ""}, Status.SETTLED, "true ACSC"),
        ({"amount": "0.01", "tx_id": NEW_ID}, Status.REJECTED, "final status"),
    ],
)
def test_false_status_is_reported(
    oracle: Oracle, changes: dict[str, str], status: Status, promise: str
) -> None:
    settled = find_settled_sending(oracle)
    time = settled.end_time + datetime.timedelta(seconds=1)
    row = replace(settled.row, **changes)  # type: ignore[arg-type]
    planted = replace(settled, row=row, answer=Answer(status), start_time=time, end_time=time)
    assert promise in list_violated_promises(oracle, [*oracle.sendings, planted])


def test_payment_without_a_row_is_reported(oracle: Oracle) -> None:
    amount = find_settled_sending(oracle).row.amount
    sendings = [item for item in oracle.sendings if item.row.amount != amount]
    assert "instructed" in list_violated_promises(oracle, sendings)
