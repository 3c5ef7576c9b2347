"""Rolls a network of the previous release as docs/upgrades.md says, while its banks pay."""

import contextlib
import json
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from decimal import Decimal
from pathlib import Path

from .campaign import CampaignScenario, inject_fault
from .clearing import BANKS, ClearingCampaign
from .clearing_oracle import ClearingRecord
from .hub_traffic import HubTraffic
from .namespace_network import wait_for_ready_version, wait_until
from .network import FOLLOWER, MEMBERS

_FILE_ROW_COUNT = 100
_FILE_TOTAL = Decimal(_FILE_ROW_COUNT)
_FILE_CLIENT = f"{MEMBERS[0]}-files"
_EXIT_UNKNOWN = 4
_EXIT_TIMEOUT_S = 120


class UpgradeCampaign(ClearingCampaign):
    def __init__(
        self, scenario: CampaignScenario, old_program: Path, directory: Path, base_port: int
    ) -> None:
        super().__init__(replace(scenario, program=old_program), directory, base_port)
        self._old_program, self._new_program = old_program, scenario.program
        self._file_count = 0
        self._date_option = f"--business-date={self._network.get_time().date()}"

    def record_run(self) -> ClearingRecord:
        network = self._network
        network.directory.mkdir()
        with contextlib.ExitStack() as stack:
            stack.callback(network.stop_nodes)
            self._launch_network()
            stack.enter_context(network.run_lying_node(self._scenario.tls_proxy))
            hubs = {bank: self._connect_bank(bank, stack) for bank in BANKS}
            traffic = HubTraffic(hubs, self._record, self._scenario.seed)
            with traffic.run_hubs(), self._run_file_payments():
                self._upgrade_network()
            traffic.resend_messages()
            self._check_old_results()
            for bank, hub in hubs.items():
                self._read_bank(bank, hub)
        for node in network.nodes:
            network.require_success("audit", "--genesis=genesis.toml", node)
        return self._record

    def _launch_network(self) -> None:
        network = self._network
        network.launch_members(self._random.choice([None, 30]))
        network.add_follower()
        self._scenario.prepare_members(network)
        network.node_programs = dict.fromkeys(network.nodes, self._old_program)
        network.start_nodes()
        network.open_account("payer", MEMBERS[0], 10**8)
        for account in ("payee", "file-payee"):
            network.open_account(account, MEMBERS[1], 0)
        network.create_client(MEMBERS[0], "files", "submit,read-own")
        self._old_results = self._send_single_payment()

    def _upgrade_network(self) -> None:
        network, half = self._network, len(MEMBERS) // 2
        # Each release has a quorum of its own in turn, and in between neither has one.
        self._roll_nodes([*MEMBERS[:half], FOLLOWER], self._new_program)
        self._inject_faults()
        self._roll_nodes([MEMBERS[0], FOLLOWER], self._old_program, signal.SIGKILL)
        self._roll_nodes([MEMBERS[1]], self._old_program)
        self._roll_nodes(self._random.sample(MEMBERS, len(MEMBERS)), self._new_program)

        network.program = self._new_program
        for gateways in self._gateways.values():
            for port in gateways.ports:
                gateways.kill_instances(port)
                gateways.start_instances()
                self._wait_for_payments()
        self._activate_protocol()
        self._inject_faults()

    def _inject_faults(self) -> None:
        for _ in range(self._scenario.phase_count // 2):
            inject_fault(self._network, self._random, self._scenario, self._findings)
            self._network.wait_until_ready()

    def _roll_nodes(
        self, nodes: list[str], program: Path, stop_signal: signal.Signals = signal.SIGTERM
    ) -> None:
        network = self._network
        for node in nodes:
            print(f"{time.strftime('%X')} {stop_signal.name} {node}, start {program}", flush=True)
            if node != FOLLOWER:
                self._wait_until_stop_is_safe(node)
            exit_code = network.stop_node(node, stop_signal)
            if exit_code != (0 if stop_signal is signal.SIGTERM else -stop_signal):
                raise RuntimeError(f"{node} exited with {exit_code} after {stop_signal.name}")
            self._wait_for_payments()
            options = "--threads=2", "--genesis=genesis.toml", node
            audit = network.run_command("audit", *options, program=str(program))
            self._findings.check_condition(audit.returncode == 0, "upgrade", str(audit))
            network.node_programs[node] = program
            network.start_node(node)
            network.wait_until_ready()
            self._wait_for_payments()
            status = json.loads(network.read_operator_page(node, "status"))
            is_intact = all(finding["code"] != "damaged_data" for finding in status["findings"])
            message = f"{node} reports {status['findings']} with {program}"
            self._findings.check_condition(is_intact, "upgrade", message)
            self._findings.counts["restarts with another release"] += 1

    def _wait_until_stop_is_safe(self, node: str) -> None:
        command = "status", "--dir", node, "--check-stop"
        program = str(self._network.node_programs[node])
        wait_until(
            f"{node} can stop",
            lambda: self._network.run_command(*command, program=program).returncode == 0,
        )

    def _activate_protocol(self) -> None:
        """Activate the new release's version while the follower still runs the old release."""
        network = self._network
        version = wait_for_ready_version(network, len(MEMBERS))
        print(f"{time.strftime('%X')} activate protocol version {version}", flush=True)
        with contextlib.ExitStack() as stack:
            follower = network.processes.pop(FOLLOWER)
            stack.callback(follower.kill)
            network.make_change(f"--protocol-version={version}")
            follower.wait(_EXIT_TIMEOUT_S)
        client = network.run_command("balance", "payer", program=str(self._old_program))
        follower_log = (network.directory / f"{FOLLOWER}.log").read_text()
        for exit_code, output in [
            (follower.returncode, follower_log),
            (client.returncode, client.stderr),
        ]:
            is_refused = exit_code != 0 and f"requires protocol {version}" in output
            message = f"an outdated program exited with {exit_code}: {output[-500:]}"
            self._findings.check_condition(is_refused, "upgrade", message)
        network.node_programs[FOLLOWER] = self._new_program
        network.start_node(FOLLOWER)
        network.wait_until_ready()
        self._wait_for_payments()

    @contextlib.contextmanager
    def _run_file_payments(self) -> Iterator[None]:
        """Pay new files, and after each one rerun an earlier one."""
        has_ended = threading.Event()

        def pay_files() -> None:
            while not has_ended.wait(0.2):
                self._pay_file(self._file_count)
                self._file_count += 1
                self._pay_file(self._random.randrange(self._file_count))

        rows = "payer,file-payee,1.00\n" * _FILE_ROW_COUNT
        (self._network.directory / "payments.csv").write_text(f"payer,payee,amount\n{rows}")
        with ThreadPoolExecutor(1) as executor:
            self._file_task = executor.submit(pay_files)
            try:
                yield
            finally:
                has_ended.set()
        self._file_task.result()

    def _pay_file(self, index: int) -> None:
        def try_file() -> bool:
            command = "pay-file", "payments.csv", f"--batch-id=FILE-{index}", self._date_option
            result = self._network.run_command(*command, client=_FILE_CLIENT)
            self._findings.counts[f"runs of files with exit code {result.returncode}"] += 1
            is_true = result.returncode in (0, _EXIT_UNKNOWN)
            self._findings.check_condition(is_true, "file status", str(result))
            return result.returncode != _EXIT_UNKNOWN

        wait_until(f"file {index} has a final status", try_file)

    def _wait_for_payments(self) -> None:
        """Wait until a file that starts after this call has settled."""
        expected_count = self._file_count + 2
        wait_until(
            "a file settles", lambda: self._file_task.done() or self._file_count >= expected_count
        )
        if self._file_task.done():
            self._file_task.result()

    def _send_single_payment(self) -> tuple[str, str]:
        """Return the verified content of the payment's receipt, and the payee's balance."""
        run_command, path = self._network.require_success, f"{time.monotonic_ns()}.receipt"
        options = "--from=payer", "--to=payee", "--amount=12.50", "--reference=INV-1"
        run_command("pay", *options, self._date_option)
        run_command("lookup", f"--member={MEMBERS[0]}", "--reference=INV-1", "--receipt", path)
        receipt = run_command("verify", "--genesis=genesis.toml", path)
        return receipt, self._read_balance("payee")

    def _read_balance(self, account: str) -> str:
        output = self._network.require_success("balance", account, "--json")
        return str(json.loads(output)["balance"])

    def _check_old_results(self) -> None:
        for index in range(self._file_count):
            self._pay_file(index)
        for actual, expected in [
            (self._send_single_payment(), self._old_results),
            (Decimal(self._read_balance("file-payee")), self._file_count * _FILE_TOTAL),
        ]:
            message = f"the reruns after the upgrade resulted in {actual}, expected {expected}"
            self._findings.check_condition(actual == expected, "at most once", message)
