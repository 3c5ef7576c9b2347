#!/usr/bin/env python3
"""Times the start of a stopped validator of a network of one, and the execution of its whole log.

    vatrena-bench run workloads/replay.toml --dir DIRECTORY --report report.json
    scripts/measure-replay.py target/release/vatrena DIRECTORY/validator-0 report.json

It deletes the node's results, indexes and snapshots, unless `--from-snapshot` is given.
"""

import argparse
import collections
import json
import os
import shutil
import subprocess
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

POLL_INTERVAL_S = 0.05


def read_status(address: str) -> dict[str, Any]:
    with urllib.request.urlopen(f"http://{address}/status", timeout=60) as response:
        status: dict[str, Any] = json.load(response)
    return status


def read_thread_seconds(process_id: int) -> dict[str, float]:
    seconds: dict[str, float] = collections.defaultdict(float)
    for task in Path(f"/proc/{process_id}/task").iterdir():
        name = (task / "comm").read_text().strip()
        seconds[name] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def read_memory_mib(process_id: int, field: str) -> int:
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) // 1024


def measure_node(process: subprocess.Popen[str], address: str, count: int) -> None:
    assert process.stderr
    launched_at = time.monotonic()
    if not any("the node has started" in line for line in process.stderr):
        raise SystemExit("the node has exited")
    os.set_blocking(process.stderr.fileno(), False)
    started_at = time.monotonic()
    start_mib, initial_seconds = (
        read_memory_mib(process.pid, "VmRSS"),
        read_thread_seconds(process.pid),
    )
    print(f"start {started_at - launched_at:.1f} s, {start_mib} MiB")
    status = read_status(address)
    last_height = max(status["finalized"]["height"], status["assembled"]["height"])
    while read_status(address)["executed"]["height"] < last_height:
        time.sleep(POLL_INTERVAL_S)
    elapsed_s, seconds = time.monotonic() - started_at, read_thread_seconds(process.pid)
    costs_us = {
        name: 1e6 * (total - initial_seconds.get(name, 0)) / count
        for name, total in seconds.items()
    }
    ranking = sorted(costs_us.items(), key=lambda item: -item[1])
    print(
        "µs per transaction:",
        ", ".join(f"{name} {cost:.2f}" for name, cost in ranking if cost >= 0.02),
    )
    rate = count / elapsed_s
    peak_mib = read_memory_mib(process.pid, "VmHWM")
    print(f"peak {peak_mib} MiB; {count} transactions, {rate:.0f} per second")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("directory", type=Path)
    parser.add_argument("report", type=Path, help="the report of the run that wrote the log")
    parser.add_argument("--from-snapshot", action="store_true")
    arguments = parser.parse_args()
    if not arguments.from_snapshot:
        for name in ("results", "snapshots", "feed-index", "sequence-index"):
            shutil.rmtree(arguments.directory / "data" / name, ignore_errors=True)
        (arguments.directory / "data" / "verified-blocks").unlink(missing_ok=True)
    config = tomllib.loads((arguments.directory / "node.toml").read_text())
    command = [arguments.program, "node", "--dir", arguments.directory]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            measure_node(
                process,
                config["operator_listen"],
                json.loads(arguments.report.read_text())["committed"],
            )
        finally:
            process.terminate()


if __name__ == "__main__":
    main()
