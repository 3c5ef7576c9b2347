"""Compares the statuses of instant payments and returns with the statements of their accounts.

Each payment and each return has its own amount, which identifies it in a statement.
"""

import collections
from dataclasses import dataclass, field
from decimal import Decimal

from promise_check.history import Findings

OPENING_BALANCE = 10**8


@dataclass(frozen=True)
class Report:
    """What one command has reported about a transfer."""

    command: str
    status: str
    reason: str
    start_s: float
    end_s: float

    def is_final(self) -> bool:
        return self.status in ("settled", "rejected")


@dataclass
class Transfer:
    payer: str
    payee: str
    amount: Decimal
    reports: list[Report] = field(default_factory=list)
    returns: list["Transfer"] = field(default_factory=list)

    def is_settled(self) -> bool:
        return any(report.status == "settled" for report in self.reports)


@dataclass(frozen=True)
class BlockedPeriod:
    account: str
    start_s: float
    end_s: float

    def contains_settlement(self, transfer: Transfer) -> bool:
        """Return whether `transfer` has certainly moved the account's money within the period."""
        ends = [report.end_s for report in transfer.reports if report.status == "settled"]
        starts = [item.start_s for item in transfer.reports if item.command in ("accept", "return")]
        return (
            self.account in (transfer.payer, transfer.payee)
            and bool(ends and starts)
            and self.start_s < min(starts)
            and min(ends) < self.end_s
        )


@dataclass
class InstantRecord:
    blocked_periods: list[BlockedPeriod] = field(default_factory=list)
    payments: list[Transfer] = field(default_factory=list)
    statements: dict[str, list[Decimal]] = field(default_factory=dict)
    """By account, the signed amount of each entry."""
    balances: dict[str, tuple[Decimal, Decimal]] = field(default_factory=dict)
    """By account, the booked and the reserved amount after the last deadline."""

    def check_promises(self) -> Findings:
        findings = Findings()
        entries = {name: collections.Counter([Decimal(OPENING_BALANCE)]) for name in self.balances}
        for payment in self.payments:
            is_accepted = any(report.command == "accept" for report in payment.reports)
            findings.check_condition(
                is_accepted >= payment.is_settled(), "acceptance", str(payment)
            )
            amounts = [item.amount for item in payment.returns if item.is_settled()]
            is_valid = len(amounts) <= payment.is_settled() and sum(amounts) <= payment.amount
            findings.check_condition(is_valid, "one return", str(payment))
            is_blocked = any("blocked" in r.reason for i in payment.returns for r in i.reports)
            is_returned = bool(amounts) or is_blocked or not payment.returns
            findings.check_condition(is_returned, "progress", str(payment))
            for transfer in (payment, *payment.returns):
                _check_reports(transfer, findings)
                for period in self.blocked_periods:
                    message = f"{transfer} has settled in {period}"
                    findings.check_condition(
                        not period.contains_settlement(transfer), "block", message
                    )
                entries[transfer.payer][-transfer.amount] += transfer.is_settled()
                entries[transfer.payee][transfer.amount] += transfer.is_settled()
        for name, expected in entries.items():
            actual = collections.Counter(self.statements[name])
            message = f"{name} lacks {list(expected - actual)}, and has {list(actual - expected)}"
            findings.check_condition(actual == expected, "statement", message)
            balance = sum(expected.elements(), Decimal(0)), Decimal(0)
            message = f"{name} has {self.balances[name]}, expected {balance}"
            findings.check_condition(self.balances[name] == balance, "balance", message)
        return findings


def _check_reports(transfer: Transfer, findings: Findings) -> None:
    final = [report for report in transfer.reports if report.is_final()]
    outcomes = {(report.status, report.reason) for report in final}
    findings.check_condition(len(outcomes) == 1, "one status", str(transfer))
    for report in transfer.reports:
        findings.counts[f"{report.command} {report.status} {report.reason}".strip()] += 1
        is_stale = any(other.end_s < report.start_s for other in final) and not report.is_final()
        is_answered_lookup = report.command == "lookup" and report.status != "failed"
        findings.check_condition(
            not (is_stale and is_answered_lookup), "true lookup", str(transfer)
        )
