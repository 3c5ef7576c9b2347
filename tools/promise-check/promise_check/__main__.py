"""Records clients of a Vatrena network and checks the promises. Exits with 3 on a violation."""

import argparse
import multiprocessing
import os
import shutil
import sys
import tempfile
import time
import tomllib
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .campaign import PORTS_PER_VALIDATOR, CampaignOptions, run_scenario
from .check import check_record, format_findings
from .history import Findings, Violation
from .record import Expectations, read_record
from .recorder import RecorderOptions, record_clients
from .scenarios import CAMPAIGN, build_scenario

_EXIT_VIOLATION = 3
_CORES_PER_JOB = 3
_MAX_DEFAULT_JOBS = 6


def _run_recorder(arguments: argparse.Namespace) -> bool:
    options = RecorderOptions(
        network_directory=arguments.network,
        program=arguments.binaries / "vatrena",
        output_path=arguments.output,
        end_time_s=time.time() + arguments.duration_s,
        rate=arguments.rate,
        recovery_timeout_s=arguments.recovery_timeout_s,
    )
    record_clients(options)
    return True


def _run_check(arguments: argparse.Namespace) -> bool:
    events = read_record(arguments.record)
    if arguments.byzantine or arguments.left_down:
        events.append(Expectations(arguments.byzantine, arguments.left_down))
    findings = check_record(events)
    print(format_findings(findings))
    return not findings.violations


def _run_campaign(arguments: argparse.Namespace) -> bool:
    scenarios = [
        build_scenario(specification, seed, arguments.duration_s)
        for seed in arguments.seeds
        for specification in arguments.scenarios
    ]
    for scenario in scenarios:
        scenario.node_settings = tomllib.loads("\n".join(arguments.node_setting))
        if arguments.bulk_loss_percent:
            scenario.add_bulk_loss(arguments.bulk_loss_percent)
    options = CampaignOptions(arguments.binaries, arguments.background_rate, arguments.rate)
    root = Path(tempfile.mkdtemp(prefix="promise-check-", dir=arguments.dir)).resolve()
    port_count = PORTS_PER_VALIDATOR * max(scenario.validator_count for scenario in scenarios)
    total, failed_count = Findings(), 0
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(arguments.jobs, context, max_tasks_per_child=1) as executor:
        futures = [
            executor.submit(
                run_scenario, item, root / item.name, arguments.base_port + i * port_count, options
            )
            for i, item in enumerate(scenarios)
        ]
        for scenario, future in zip(scenarios, futures, strict=True):
            if error := future.exception():
                findings = Findings([Violation("run", "".join(traceback.format_exception(error)))])
            else:
                findings = future.result()
            total.counts += findings.counts
            total.violations += findings.violations
            if findings.violations:
                failed_count += 1
                print(f"FAILED {root / scenario.name}\n{format_findings(findings)}", flush=True)
            else:
                keys = ("faults", "lies", "views", "voter sets", "transactions")
                counts = ", ".join(f"{findings.counts[key]} {key}" for key in keys)
                interval = f"blocks at most {findings.max_block_interval_ms} ms apart"
                print(f"passed {scenario.name}: {counts}, {interval}", flush=True)
                shutil.rmtree(root / scenario.name)
    print(f"{failed_count} of {len(scenarios)} scenarios failed: {format_findings(total)}")
    if failed_count == 0:
        root.rmdir()
    return failed_count == 0


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("promise_check", description=__doc__)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="record clients of a running network")
    record.set_defaults(run_command=_run_recorder)
    record.add_argument("network", type=Path, help="a devnet's or a benchmark's directory")
    record.add_argument("--output", type=Path, required=True, help="the record to write")
    record.add_argument(
        "--recovery-timeout-s", type=float, default=30, help="the limit of each step after the load"
    )

    check = commands.add_parser("check", help="check a record")
    check.set_defaults(run_command=_run_check)
    check.add_argument("record", type=Path)
    for option, subject in [
        ("--byzantine", "were Byzantine"),
        ("--left-down", "were not restarted"),
    ]:
        description = f"indexes of the validators that {subject}"
        check.add_argument(option, type=int, nargs="+", default=[], help=description)

    campaign = commands.add_parser("campaign", help="run, record and check fault scenarios")
    campaign.set_defaults(run_command=_run_campaign)
    campaign.add_argument("scenarios", nargs="*", default=CAMPAIGN, metavar="FAMILY:VALIDATORS")
    campaign.add_argument("--seeds", type=int, nargs="+", default=[1])
    job_count = min(max(len(os.sched_getaffinity(0)) // _CORES_PER_JOB, 1), _MAX_DEFAULT_JOBS)
    campaign.add_argument(
        "--jobs", type=int, default=job_count, help="scenarios that run concurrently"
    )
    campaign.add_argument("--dir", type=Path, help="where failed scenarios stay")
    campaign.add_argument("--base-port", type=int, default=24_000)
    campaign.add_argument("--background-rate", type=float, default=500, help="payments per second")
    campaign.add_argument(
        "--bulk-loss-percent", type=float, help="drop bulk and client packets; needs root"
    )
    campaign.add_argument(
        "--node-setting", action="append", default=[], help="a line of every node.toml"
    )
    for command in (record, campaign):
        command.add_argument(
            "--binaries",
            type=lambda text: Path(text).resolve(),
            required=True,
            help="the directory of vatrena and vatrena-bench",
        )
        command.add_argument("--duration-s", type=float, default=30, help="duration of the load")
        command.add_argument("--rate", type=float, default=60, help="actions/s per raw client")
    return parser


if __name__ == "__main__":
    parsed_arguments = _build_parser().parse_args()
    sys.exit(0 if parsed_arguments.run_command(parsed_arguments) else _EXIT_VIOLATION)
