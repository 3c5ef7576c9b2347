#!/usr/bin/env python3
"""Measures whether a tree of followers slows the validators, on one machine.

It runs `vatrena-bench` with the validators and the load on the first cores, and the followers on
the others. Each follower has two upstreams in the level above it, and the first level reads from
validators. Compare the output with that for `--followers 0`. It fails on a violation, or if a
follower is not current during the load. Each follower takes about 50 threads and 70 MB.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

HOST = "127.0.0.1"
FIRST_FOLLOWER_PORT = 20_000
START_DELAY_S = 25
SAMPLE_INTERVAL_S = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--followers", type=int, default=300)
    parser.add_argument("--fan-out", type=int, default=4, help="followers per node of a level")
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--validator-cores", type=int, default=8)
    parser.add_argument("--rate", type=int, default=1_000, help="payments a second")
    # A follower's work at a low rate is mostly per batch and per block.
    parser.add_argument("--interval-ms", type=int, default=200, help="of blocks and batches")
    parser.add_argument("--duration-s", type=int, default=20)
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    return parser.parse_args()


def run_program(*arguments: object) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True)


def start_program(cores: list[int], log_path: Path, *arguments: object) -> subprocess.Popen[bytes]:
    command = ["taskset", "-c", ",".join(map(str, cores)), *map(str, arguments)]
    with log_path.open("w") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def set_config_key(node_directory: Path, key: str, value: object) -> None:
    path = node_directory / "node.toml"
    content = re.sub(rf"(?m)^{key} = .*\n", "", path.read_text())
    path.write_text(f"{key} = {json.dumps(value)}\n{content}")


def create_followers(arguments: argparse.Namespace, directory: Path) -> list[Path]:
    """Write the followers' directories, and admit each follower at its upstreams."""
    network, fan_out = directory / "network", arguments.fan_out
    followers = [directory / f"follower-{index}" for index in range(arguments.followers)]
    genesis = tomllib.loads((network / "genesis.toml").read_text())
    names = [validator["name"] for validator in genesis["validator"]]
    keys: list[str] = []
    admitted_keys: dict[Path, list[str]] = {}
    for index, follower in enumerate(followers):
        if (parent := index // fan_out - 1) < 0:
            members = {index % arguments.validators, (index + 1) % arguments.validators}
            upstreams = {network / f"validator-{member}": names[member] for member in members}
        else:
            sibling = parent - parent % fan_out + (parent + 1) % fan_out
            upstreams = {
                followers[node]: f"{keys[node]}@{HOST}:{FIRST_FOLLOWER_PORT + 4 * node + 1}"
                for node in (parent, sibling)
            }
        output = run_program(
            *(arguments.programs / "vatrena", "follower", "init", "--dir", follower),
            *("--genesis", network / "genesis.toml"),
            *("--base-port", FIRST_FOLLOWER_PORT + 4 * index),
            *(f"--upstream={name}" for name in upstreams.values()),
        )
        keys.append(output.split()[2])
        set_config_key(follower, "api_threads", 1)
        for upstream in upstreams:
            admitted_keys.setdefault(upstream, []).append(keys[index])
    for upstream, follower_keys in admitted_keys.items():
        set_config_key(upstream, "followers", follower_keys)
    return followers


def read_status(follower_index: int) -> Any:
    url = f"http://{HOST}:{FIRST_FOLLOWER_PORT + 4 * follower_index + 3}/status"
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, None, 5) as answer:
        return json.load(answer)


def sample_followers(arguments: argparse.Namespace, start_time: int) -> list[Any]:
    """Return the status of every follower at several times of the load."""
    statuses = []
    for offset_s in range(5, arguments.duration_s - SAMPLE_INTERVAL_S, SAMPLE_INTERVAL_S):
        time.sleep(max(start_time + offset_s - time.time(), 0))
        statuses += [read_status(index) for index in range(arguments.followers)]
    return statuses


def print_summary(report: Any, statuses: list[Any]) -> None:
    commit_ms, settle_ms = report["steady_commit_ms"], report["steady_settle_ms"]
    cpu_s = statistics.mean(validator["cpu_seconds"] for validator in report["validators"])
    print(
        f"commit p50 {commit_ms['p50']} ms, p99 {commit_ms['p99']} ms;"
        f" settle p99 {settle_ms['p99']} ms; {cpu_s:.2f} s of CPU time per validator"
    )
    if statuses:
        ages_ms = [
            status["unix_time_ms"] - status["executed"]["timestamp_ms"] for status in statuses
        ]
        print(
            f"age of a follower's executed block: p50 {statistics.median(ages_ms)} ms,"
            f" max {max(ages_ms)} ms, in {len(statuses)} samples"
        )


def run_network(arguments: argparse.Namespace, directory: Path) -> None:
    bench, network = arguments.programs / "vatrena-bench", directory / "network"
    (directory / "hosts.txt").write_text(f"{HOST} both\n")
    run_program(
        *(bench, "generate", "workloads/unshaped-16.toml", "--hosts", directory / "hosts.txt"),
        *("--dir", network, "--validators", arguments.validators, "--rate", arguments.rate),
        *("--duration-s", arguments.duration_s, "--with=accounts=10000", "--with=clients=200"),
        f"--with=block_interval_ms={arguments.interval_ms}",
        f"--set=batch_interval_ms={arguments.interval_ms}",
    )
    followers = create_followers(arguments, directory)
    cores = sorted(os.sched_getaffinity(0))
    validator_cores = cores[: arguments.validator_cores]
    follower_cores = cores[arguments.validator_cores :] or cores
    start_time, result = int(time.time()) + START_DELAY_S, directory / "result.json.gz"
    processes = [
        start_program(
            *(validator_cores, directory / "host.log", bench, "host", "--dir", network),
            *("--name", HOST, "--start-at", start_time, "--result", result),
        )
    ]
    try:
        for index, follower in enumerate(followers):
            # A node starts further threads for each core that it may use.
            own_cores = [
                follower_cores[(index + offset) % len(follower_cores)] for offset in range(3)
            ]
            node = (arguments.programs / "vatrena", "node", "--dir", follower)
            processes.append(start_program(own_cores, follower / "node.log", *node))
        statuses = sample_followers(arguments, start_time)
        if processes[0].wait() != 0:
            sys.exit((directory / "host.log").read_text())
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()
    run_program(bench, "merge", result, "--report", directory / "report.json")
    print_summary(json.loads((directory / "report.json").read_text()), statuses)
    if refusals := [reason for status in statuses if (reason := status["api"]["read_refusal"])]:
        sys.exit(f"followers refused reads in {len(refusals)} samples, such as: {refusals[0]}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_network(parse_arguments(), Path(temporary_directory))
