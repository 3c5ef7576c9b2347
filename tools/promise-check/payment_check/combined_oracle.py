"""Checks what the combined campaign records besides its instant payments."""

from dataclasses import dataclass, field
from decimal import Decimal

from promise_check.history import Findings

_EXIT_USAGE, _EXIT_REJECTED = 2, 3


@dataclass(frozen=True)
class CounterRead:
    """One node's balance of an account that gets sequential payments of 1."""

    node: str
    balance: Decimal
    confirmed_count: int
    """The payments that had settled when the read began."""
    sent_count: int
    """The payments that had been sent when it ended."""


@dataclass
class PaymentFile:
    name: str
    total: Decimal
    exit_codes: list[int] = field(default_factory=list)


@dataclass(frozen=True)
class ForbiddenCommand:
    """A command with a revoked credential, or outside its credential's scope."""

    description: str
    exit_code: int


@dataclass(frozen=True)
class ReservationRead:
    """One node's status of a reservation that has neither an answer nor a past deadline."""

    node: str
    reference: str
    status: str


@dataclass(frozen=True)
class NodeState:
    """What one node alone has served after the load, and its audit."""

    node: str
    block_hashes: dict[int, str]
    statements: dict[str, list[Decimal]]
    audit_error: str


@dataclass
class CombinedRecord:
    counter_reads: list[CounterRead] = field(default_factory=list)
    counter_payment_count: int = 0
    files: list[PaymentFile] = field(default_factory=list)
    forbidden_commands: list[ForbiddenCommand] = field(default_factory=list)
    reservation_reads: list[ReservationRead] = field(default_factory=list)
    balances: dict[str, Decimal] = field(default_factory=dict)
    """The last ones of the accounts `counter`, `file-payee` and `forbidden-payee`."""
    statements: dict[str, list[Decimal]] = field(default_factory=dict)
    """Those that the oracle of the instant payments checks."""
    node_states: list[NodeState] = field(default_factory=list)

    def check_promises(self) -> Findings:
        findings = Findings()
        for read in self.counter_reads:
            findings.counts[f"balances from {read.node}"] += 1
            is_current = read.confirmed_count <= read.balance <= read.sent_count
            findings.check_condition(is_current, "current balance", str(read))
        for file in self.files:
            findings.counts["runs of files"] += len(file.exit_codes)
            is_paid = file.exit_codes[-1] == 0 and _EXIT_REJECTED not in file.exit_codes
            findings.check_condition(is_paid, "file status", str(file))
        for command in self.forbidden_commands:
            findings.counts["forbidden commands"] += 1
            is_refused = command.exit_code not in (0, _EXIT_USAGE, _EXIT_REJECTED)
            findings.check_condition(is_refused, "P10", str(command))
        for reservation in self.reservation_reads:
            findings.counts["lookups of open reservations"] += 1
            is_open = reservation.status == "pending"
            findings.check_condition(is_open, "open reservation", str(reservation))
        for account, expected, promise in [
            ("counter", self.counter_payment_count, "P6"),
            ("file-payee", sum(file.total for file in self.files), "P6"),
            ("forbidden-payee", 0, "P10"),
        ]:
            message = f"{account} has {self.balances[account]}, expected {expected}"
            findings.check_condition(self.balances[account] == expected, promise, message)
        self._check_node_states(findings)
        for name in ("counter_reads", "files", "forbidden_commands", "reservation_reads"):
            findings.check_condition(bool(getattr(self, name)), "coverage", f"no {name}")
        return findings

    def _check_node_states(self, findings: Findings) -> None:
        hashes: dict[int, str] = {}
        for state in self.node_states:
            heights = list(state.block_hashes)
            findings.counts["blocks"] = len(heights)
            is_gap_free = bool(heights) and heights == list(range(1, len(heights) + 1))
            findings.check_condition(is_gap_free, "P3", f"the log of {state.node} has a gap")
            forks = [h for h, d in state.block_hashes.items() if hashes.setdefault(h, d) != d]
            findings.check_condition(not forks, "P2", f"{state.node} differs at {forks[:1]}")
            message = f"{state.node} serves other statements"
            findings.check_condition(state.statements == self.statements, "P5", message)
            message = f"{state.node} fails the audit: {state.audit_error}"
            findings.check_condition(not state.audit_error, "P5", message)
