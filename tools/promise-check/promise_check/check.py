"""The offline check of a record. README.md lists the promises."""

import collections
import itertools
from collections.abc import Sequence
from typing import TypeVar

from .check_raw import RawChecker
from .check_shipped import ShippedChecker
from .history import Findings, History, describe_source
from .record import (
    COLLECTOR,
    FORMAT_VERSION,
    Event,
    Expectations,
    FinalCollection,
    ForbiddenCall,
    LogRead,
    Network,
    ValidatorReport,
)

_MAX_PRINTED_VIOLATIONS = 5
_DENIAL_STATUSES = ("UNAUTHENTICATED", "PERMISSION_DENIED")
# A record without any of these would pass vacuously.
_REQUIRED_COUNTS = [
    "commit receipts",
    "settlement receipts",
    "account proofs",
    "lookups",
    "feed entries",
    "streamed pages",
    "signed absences",
    "library calls",
    "cli calls",
    "outcome settled",
    "outcome sequence_used",
    "outcome duplicate",
    "outcome voided",
    "holders",
]

E = TypeVar("E", bound=Event)


def select_events(events: Sequence[Event], kind: type[E]) -> list[E]:
    return [event for event in events if isinstance(event, kind)]


def check_record(events: Sequence[Event]) -> Findings:
    [network] = select_events(events, Network)
    if network.format_version != FORMAT_VERSION:
        raise ValueError(f"record version {network.format_version}, expected {FORMAT_VERSION}")
    [collection] = select_events(events, FinalCollection)
    expectations = [Expectations(), *select_events(events, Expectations)][-1]
    final_reads = [read for read in select_events(events, LogRead) if read.client == COLLECTOR]
    history = History(network, final_reads, expectations)
    raw_checker = RawChecker(history)
    for checker in (raw_checker, ShippedChecker(history)):
        for event in events:
            checker.check_event(event)
        checker.finish_check()

    excused = {*expectations.byzantine, *expectations.left_down}
    for validator in sorted(set(range(len(history.genesis.validators))) - excused):
        _check_recovery(history, raw_checker, collection, validator)
    reports = select_events(events, ValidatorReport)
    for report in reports:
        if report.validator not in excused:
            _check_validator_report(history, report)
    _check_timing(history, expectations, collection, reports)
    findings = history.findings
    for call in select_events(events, ForbiddenCall):
        findings.counts["denied calls"] += call.status in _DENIAL_STATUSES
        is_compliant = call.status != "OK" or call.validator in history.byzantine
        findings.check_condition(is_compliant, "P10", f"{describe_source(call)}: answered {call}")
    for name in _REQUIRED_COUNTS:
        findings.check_condition(findings.counts[name] > 0, "coverage", f"the record has no {name}")
    return findings


def format_findings(findings: Findings) -> str:
    lines = [", ".join(f"{count} {name}" for name, count in sorted((+findings.counts).items()))]
    by_promise = collections.defaultdict(list)
    for violation in findings.violations:
        by_promise[violation.promise].append(violation.message)
    for promise, messages in sorted(by_promise.items()):
        lines.append(f"VIOLATED {promise}, {len(messages)} times:")
        lines += (f"  {message}" for message in messages[:_MAX_PRINTED_VIOLATIONS])
    return "\n".join(lines if by_promise else [*lines, "no violation"])


def _check_recovery(
    history: History, raw_checker: RawChecker, collection: FinalCollection, validator: int
) -> None:
    account_times_s = (raw_checker.last_account_times_s[validator, n] for n in collection.accounts)
    duties = {
        "serve the whole log": history.log_end_ms[validator] > collection.log_end_ms,
        "prove every account": min(account_times_s) >= collection.time_s,
        "commit a payment": raw_checker.last_commit_times_s[validator] >= collection.time_s,
    }
    for duty, is_fulfilled in duties.items():
        message = f"validator {validator} did not {duty} after the load"
        history.findings.check_condition(is_fulfilled, "P5", message)


def _check_validator_report(history: History, report: ValidatorReport) -> None:
    findings, prefix = history.findings, f"validator {report.validator}"
    findings.counts["audits"] += 1
    findings.check_condition(not report.unexpected_exit, "exit", f"{report.unexpected_exit}")
    message = f"{prefix} ended in phase {report.last_phase}, expected voting"
    findings.check_condition(report.last_phase == "voting", "P5", message)
    message = f"{prefix} fails the audit: {report.audit_error}"
    if not findings.check_condition(not report.audit_error, "P5", message):
        return
    # The final log ends with up to a few empty blocks that a slower validator was not asked for.
    last_body_height = max((b.header.ref.height for b in history.blocks if b.batches), default=0)
    message = f"{prefix} stores {report.audit_height} blocks, expected at least {last_body_height}"
    findings.check_condition(report.audit_height >= last_body_height, "P5", message)
    if report.audit_height <= len(history.blocks):
        history.check_block_hash(report.audit_height, report.audit_block_hash, report)


def _check_timing(
    history: History,
    expectations: Expectations,
    collection: FinalCollection,
    reports: list[ValidatorReport],
) -> None:
    findings, headers = history.findings, [block.header for block in history.blocks]
    breach_count = sum(report.breach_count for report in reports)
    findings.counts["epochs"] = len(history.boundary_heights) + 1
    findings.counts["views"] = len({header.ref.view for header in headers})
    findings.counts["voter sets"] = sum(header.voter_set > 0 for header in headers)
    findings.counts["reported breaches of delta"] = breach_count
    times_ms = (block.header.timestamp_ms for block in history.blocks if block.batches)
    loaded_times_ms = (min(time_ms, expectations.load_end_ms) for time_ms in times_ms)
    intervals_ms = (end - start for start, end in itertools.pairwise(loaded_times_ms))
    findings.max_block_interval_ms = max(intervals_ms, default=0)
    if expectations.exceeds_delta:
        findings.check_condition(breach_count > 0, "P7", "no validator reported a breach of delta")
    if (since_ms := expectations.stable_view_since_ms) is not None:
        until_ms = collection.log_end_ms
        views = {h.ref.view for h in headers if since_ms <= h.timestamp_ms <= until_ms}
        message = f"blocks have views {sorted(views)} although only bulk links were slow"
        findings.check_condition(len(views) == 1, "P4", message)
