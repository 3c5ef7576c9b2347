"""Runs a scenario on loopback. `vatrena-bench host` applies the faults and the background load."""

import collections
import contextlib
import gzip
import http.client
import json
import signal
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .check import check_record
from .history import Findings
from .packet_loss import LossRule, LossyLoopback
from .record import Expectations, RecordWriter, ValidatorReport, read_record
from .recorder import RecorderOptions, record_clients
from .scenarios import PacketLoss, Scenario

RECORD_FILE_NAME = "record.jsonl.gz"
PORTS_PER_VALIDATOR = 4
_OPERATOR_PORT_OFFSET = 3
_HOST = "127.0.0.1"
_START_DELAY_S = 5
_STATUS_INTERVAL_S = 0.5
_LINGER_S = 3


@dataclass(frozen=True)
class CampaignOptions:
    binary_directory: Path
    background_rate: float
    recorded_rate: float


class _StatusMonitor(threading.Thread):
    """Polls each validator's `/status`, whose counters restart with the process."""

    def __init__(self, base_port: int, validator_count: int) -> None:
        super().__init__(daemon=True)
        self.phases = ["unknown"] * validator_count
        self.breach_counts: dict[int, int] = collections.defaultdict(int)
        self.stop_event = threading.Event()
        self._base_port = base_port

    def run(self) -> None:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while not self.stop_event.wait(_STATUS_INTERVAL_S):
            for validator in range(len(self.phases)):
                port = self._base_port + PORTS_PER_VALIDATOR * validator + _OPERATOR_PORT_OFFSET
                with (
                    contextlib.suppress(OSError, http.client.HTTPException),
                    opener.open(f"http://{_HOST}:{port}/status", timeout=0.3) as response,
                ):
                    self._handle_report(validator, json.load(response)["control"])

    def _handle_report(self, validator: int, report: dict[str, Any] | None) -> None:
        # A validator that enters an epoch is a follower until it has the whole log.
        if report is None:
            self.phases[validator] = "following"
            return
        self.phases[validator] = report["phase"]
        count = sum(link["delay"]["breach_count"] for link in report["links"])
        self.breach_counts[validator] = max(self.breach_counts[validator], count)


def run_scenario(
    scenario: Scenario, directory: Path, base_port: int, options: CampaignOptions
) -> Findings:
    """Run `scenario` in the new `directory`, which keeps its workload, record, logs and disks."""
    directory.mkdir(parents=True)
    loopback = LossyLoopback() if scenario.losses else None
    benchmark = options.binary_directory / "vatrena-bench"
    program = options.binary_directory / "vatrena"
    workload_path, hosts_path = directory / "workload.toml", directory / "hosts.txt"
    result_path, record_path = directory / "host.json.gz", directory / RECORD_FILE_NAME
    workload_path.write_text(scenario.format_workload(options.background_rate))
    hosts_path.write_text(f"{_HOST} both\n")
    generate_arguments = [f"--hosts={hosts_path}", f"--dir={directory}", f"--base-port={base_port}"]
    subprocess.run([benchmark, "generate", workload_path, *generate_arguments], check=True)

    start_s = int(time.time()) + _START_DELAY_S
    host_command = [
        *(
            str(benchmark),
            "host",
            f"--dir={directory}",
            f"--result={result_path}",
            f"--name={_HOST}",
        ),
        *(f"--start-at={start_s}", f"--linger-s={_LINGER_S}", "--catch-up-timeout-s=10"),
    ]
    end_s = start_s + scenario.duration_s
    monitor = _StatusMonitor(base_port, scenario.validator_count)
    with subprocess.Popen(host_command) as host, ThreadPoolExecutor(2) as executor:
        monitor.start()
        # The host would stop its validators soon after the load, so it is suspended from the end
        # of the load until the recorder has finished.
        suspension = threading.Timer(end_s - time.time(), host.send_signal, [signal.SIGSTOP])
        suspension.start()
        damage = executor.submit(_apply_damages, scenario, directory, start_s)
        loss = executor.submit(_apply_losses, scenario, loopback, base_port, start_s)
        try:
            rate, timeout_s = options.recorded_rate, scenario.recovery_timeout_s
            record_clients(RecorderOptions(directory, program, record_path, end_s, rate, timeout_s))
        except BaseException:
            host.kill()
            raise
        finally:
            monitor.stop_event.set()
            suspension.cancel()
            host.send_signal(signal.SIGCONT)
    damage.result()
    drop_count = loss.result()
    if host.returncode != 0:
        raise RuntimeError(f"vatrena-bench host exited with {host.returncode}")

    result = json.loads(gzip.decompress(result_path.read_bytes()))
    byzantine_faults = (fault for fault in result["schedule"] if fault["kind"] == "byzantine")
    byzantine = sorted({index for fault in byzantine_faults for index in fault["validators"] or []})
    stable_since_ms = (start_s + 1) * 1000 if scenario.has_stable_view else None
    with contextlib.closing(RecordWriter(record_path, "operator")) as writer:
        writer.write_event(
            Expectations(byzantine, [], stable_since_ms, scenario.exceeds_delta, int(end_s * 1000))
        )
        for entry in result["validators"]:
            writer.write_event(_inspect_validator(program, directory, entry, monitor))
    findings = check_record(read_record(record_path))
    epoch_count, expected_count = (
        findings.counts["epochs"],
        1 + len(scenario.change_times_s),
    )
    message = f"the log has {epoch_count} epochs, expected {expected_count}"
    findings.check_condition(epoch_count == expected_count, "progress", message)
    findings.check_condition(findings.counts["denied calls"] > 0, "coverage", "no call was denied")
    findings.check_condition(drop_count > 0 or not loopback, "coverage", "no packet was dropped")
    findings.counts["faults"] = len(scenario.faults) + len(scenario.losses)
    findings.counts["dropped packets"] = drop_count
    findings.counts["lies"] = sum(sum(e["lie_counts"].values()) for e in result["validators"])
    return findings


def _apply_damages(scenario: Scenario, directory: Path, start_s: int) -> None:
    for time_s, validator, damage_files in scenario.damages:
        time.sleep(max(0, start_s + time_s - time.time()))
        changes = damage_files(directory / f"validator-{validator}" / "data", scenario.random)
        with (directory / f"validator-{validator}.log").open("a") as log:
            log.writelines(f"promise-check: {change}\n" for change in changes)


def _apply_losses(
    scenario: Scenario, loopback: LossyLoopback | None, base_port: int, start_s: int
) -> int:
    """Return the number of dropped packets."""
    if loopback is None:
        return 0

    def build_rule(loss: PacketLoss) -> LossRule:
        bases = (base_port + PORTS_PER_VALIDATOR * validator for validator in loss.validators)
        ports = tuple(base + offset for base in bases for offset in loss.port_offsets)
        return LossRule(ports, loss.percent, loss.directions)

    for time_s in sorted(item for loss in scenario.losses for item in (loss.start_s, loss.end_s)):
        time.sleep(max(0, start_s + time_s - time.time()))
        active = (loss for loss in scenario.losses if loss.start_s <= time_s < loss.end_s)
        loopback.replace_rules(list(map(build_rule, active)))
    return loopback.read_drop_count()


def _inspect_validator(
    program: Path, directory: Path, entry: dict[str, Any], monitor: _StatusMonitor
) -> ValidatorReport:
    index = entry["index"]
    audit = subprocess.run(
        [program, "audit", "--json", "--threads=1", "--genesis=genesis.toml", f"validator-{index}"],
        cwd=directory,
        capture_output=True,
        text=True,
    )
    summary = json.loads(audit.stdout) if audit.returncode == 0 else {}
    return ValidatorReport(
        validator=index,
        unexpected_exit=entry["unexpected_exit"],
        last_phase=monitor.phases[index],
        breach_count=monitor.breach_counts[index],
        audit_error="" if summary else f"exit code {audit.returncode}: {audit.stderr}",
        audit_height=summary.get("height", 0),
        audit_block_hash=bytes.fromhex(summary.get("block_hash", "")),
    )
