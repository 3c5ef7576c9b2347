"""Sends random versions of payments through real programs, while nodes fail and days pass."""

import contextlib
import datetime
import pickle
import random
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from promise_check import record
from promise_check.genesis import Genesis
from promise_check.history import Findings, History
from promise_check.packet_loss import API_PORT_OFFSET, LossRule, LossyLoopback
from promise_check.recorder import read_whole_log
from promise_check.wallet import Wallet

from .deployment import create_store, create_token, has_store
from .instructions import Channel, get_member, send_instruction
from .library import look_up_with_library, send_with_library
from .network import FOLLOWER, LIES_FILE_NAME, MEMBERS, Network
from .oracle import Lookup, Oracle, Sending
from .schemas import validate_messages
from .workload import OPENING_BALANCES, Workload

_SENDER_COUNT = 12
_LYING_CLIENT = "lying"
"""The suffix of the clients that ask a Byzantine node first."""
_SCOPES = {
    "all": "submit,read-all",
    "own": "submit,read-own",
    _LYING_CLIENT: "submit,read-own",
    "submit": "submit",
}
_LOSS_PERCENTS = (1, 5, 20, 100)
_RETENTION_DAYS = (None, 1, 1, 2, 3)


@dataclass(frozen=True)
class CampaignScenario:
    program: Path
    tls_proxy: Path
    seed: int
    phase_count: int
    phase_duration_s: float
    schema_directory: Path | None = None
    """Has the schemas of ISO 20022, such as `pacs.008.001.08.xsd`."""
    uses_token: bool = False
    uses_stores: bool = False
    admits_member: bool = False
    loopback: LossyLoopback | None = None
    """Adds packet loss to the faults."""

    def prepare_members(self, network: Network) -> None:
        """Call it before the nodes start."""
        for member in network.list_members():
            if self.uses_token:
                create_token(network, member)
            if self.uses_stores:
                create_store(network, member)


def inject_fault(
    network: Network, generator: random.Random, scenario: CampaignScenario, findings: Findings
) -> None:
    if scenario.loopback and generator.randrange(2):
        nodes = generator.sample(network.nodes, generator.randint(1, len(network.nodes)))
        offsets = range(API_PORT_OFFSET + 1)
        ports = tuple(network.get_base_port(node) + offset for node in nodes for offset in offsets)
        scenario.loopback.replace_rules([LossRule(ports, generator.choice(_LOSS_PERCENTS))])
        time.sleep(scenario.phase_duration_s * 2 / 3)
        scenario.loopback.replace_rules([])
        findings.counts["dropped packets"] = scenario.loopback.read_drop_count()
        time.sleep(scenario.phase_duration_s / 3)
    else:
        _inject_node_fault(network, generator, scenario.phase_duration_s, findings)


def _inject_node_fault(
    network: Network, generator: random.Random, duration_s: float, findings: Findings
) -> None:
    third_s = duration_s / 3
    fault = generator.choice(["none", "kill", "delete_index", "pause", "wipe"])
    if fault in ("none", "wipe") and has_store(network, network.nodes[0]):
        fault = "restore"
    count = {"none": 0, "wipe": 1, "restore": 1}.get(
        fault, generator.randint(1, len(network.nodes))
    )
    nodes = generator.sample(network.list_members() if fault == "restore" else network.nodes, count)
    findings.counts[f"nodes with fault {fault}"] += count
    time.sleep(third_s)
    for node in nodes:
        if fault == "pause":
            network.processes[node].send_signal(signal.SIGSTOP)
        else:
            network.kill_node(node)
    time.sleep(generator.uniform(0, third_s))
    for node in nodes:
        if fault == "wipe":
            network.wipe_disk(node)
        elif fault == "restore":
            findings.counts["restored backups"] += network.restore_disk(node)
        elif fault == "delete_index":
            network.delete_id_index(node)
        if fault == "pause":
            network.processes[node].send_signal(signal.SIGCONT)
        else:
            network.start_node(node)
    time.sleep(third_s)


class Campaign:
    def __init__(self, scenario: CampaignScenario, directory: Path, base_port: int) -> None:
        self._scenario, self._random = scenario, random.Random(scenario.seed)
        self._network = Network(directory, scenario.program, base_port)
        self._workload = Workload(random.Random(scenario.seed))
        self._sendings: list[Sending] = []
        self._lookups: list[Lookup] = []
        self._findings = Findings()

    def run_check(self) -> Findings:
        findings = self.record_run().check_answers()
        findings.counts += self._findings.counts
        reports = map(Path.read_text, self._network.directory.glob("files/*.report.xml"))
        validate_messages(reports, self._scenario.schema_directory, findings)
        return findings

    def record_run(self) -> Oracle:
        network, retention_days = self._network, self._random.choice(_RETENTION_DAYS)
        network.directory.mkdir()
        with contextlib.ExitStack() as stack:
            stack.callback(network.stop_nodes)
            self._launch_network(retention_days)
            stack.enter_context(network.run_lying_node(self._scenario.tls_proxy))
            for phase in range(self._scenario.phase_count):
                if phase > 0:
                    self._advance_clock()
                with self._run_senders():
                    next_days = self._random.choice([*_RETENTION_DAYS, *[retention_days] * 6])
                    if next_days != retention_days:
                        retention_days = next_days
                        network.make_change(f"--set=id_retention_days={next_days or 'unlimited'}")
                        self._findings.counts["changes of the window"] += 1
                    elif phase % 3 == 1:
                        self._rotate_encryption_key()
                    inject_fault(network, self._random, self._scenario, self._findings)
                network.wait_until_ready()
            return self._collect_log()

    def _launch_network(self, retention_days: int | None) -> None:
        network = self._network
        network.launch_members(retention_days)
        follower_setting = network.add_follower()
        self._scenario.prepare_members(network)
        network.start_nodes()
        for account, balance in OPENING_BALANCES.items():
            network.open_account(account, get_member(account), balance)
        for member in MEMBERS[:2]:
            network.open_account(f"{member}.EUR", member, 0)
        settings = 'id_fields = ["uetr", "tx_id", "instr_id"]\n'
        for member in MEMBERS[:2]:
            network.create_client(member, FOLLOWER, "read-own", settings + follower_setting)
            for name, scopes in _SCOPES.items():
                network.create_client(member, name, scopes, settings)
            network.redirect_to_lying_node(f"{member}-{_LYING_CLIENT}")

    def _rotate_encryption_key(self) -> None:
        """Rotate a member's key. Only one of its clients gets a credential with the new key."""
        member = self._random.choice(MEMBERS[:2])
        option = self._network.generate_encryption_key(member)
        self._network.issue_credential(member, "own", _SCOPES["own"])
        self._network.make_change(option)
        self._findings.counts["rotations of encryption keys"] += 1

    def _advance_clock(self) -> None:
        """Move to a later day, or to just before its end, so that the phase spans midnight."""
        instant = self._network.get_time() + datetime.timedelta(
            self._random.choice([1, 1, 1, 2, 4])
        )
        if self._random.randrange(2):
            instant = instant.replace(hour=12)
        else:
            instant = instant.replace(hour=0, minute=0, second=0) - datetime.timedelta(seconds=5)
        self._network.restart_nodes(max(instant, self._network.get_time()))

    @contextlib.contextmanager
    def _run_senders(self) -> Iterator[None]:
        has_ended = threading.Event()

        def run_sender() -> None:
            while not has_ended.is_set():
                self._send_instruction()

        with ThreadPoolExecutor(_SENDER_COUNT) as executor:
            futures = [executor.submit(run_sender) for _ in range(_SENDER_COUNT)]
            try:
                yield
            finally:
                has_ended.set()
            for future in futures:
                future.result()

    def _send_instruction(self) -> None:
        network, start_time = self._network, self._network.get_time()
        instruction = self._workload.build_instruction(start_time)
        row = instruction.rows[0]
        member = get_member(row.payer)
        is_file = instruction.channel in (Channel.PACS008, Channel.CSV)
        names = list(_SCOPES)[:3] if is_file else [*_SCOPES, _LYING_CLIENT, _LYING_CLIENT]
        client = f"{member}-{random.choice(names)}"
        interruption = random.uniform(0, 0.3), random.choice([signal.SIGKILL, signal.SIGINT])
        if instruction.channel is Channel.PYTHON:
            answers = [send_with_library(network, instruction, client)]
        else:
            is_interrupted = random.randrange(8) == 0
            answers = send_instruction(
                network, instruction, client, interruption if is_interrupted else None
            )
        period = start_time, network.get_time()
        self._findings.counts[f"{instruction.channel} calls"] += 1
        self._sendings += [
            Sending(row, instruction, client, answer, *period)
            for row, answer in zip(instruction.rows, answers, strict=True)
        ]
        if random.randrange(3) == 0:
            payment_id = random.choice(
                [text for text in (row.uetr, row.tx_id, row.instr_id) if text]
            )
            client = (
                f"{member}-{random.choice(['all', 'own', FOLLOWER, _LYING_CLIENT, _LYING_CLIENT])}"
            )
            if client.endswith(FOLLOWER) or random.randrange(2):
                option = "--uetr" if payment_id == row.uetr else "--reference"
                arguments = ("--json", "--timeout=3", "--member", member, option, payment_id)
                result = network.run_command("lookup", *arguments, client=client)
            else:
                result = look_up_with_library(network, member, payment_id, client)
            self._lookups.append(Lookup(member, payment_id, result, period[1], network.get_time()))

    def _collect_log(self) -> Oracle:
        directory = self._network.directory
        genesis_toml = (directory / "genesis.toml").read_text()
        credential_path = directory / f"{MEMBERS[0]}-all" / "client.pem"
        wallet = Wallet(Genesis.parse_toml(genesis_toml), {}, credential_path, 0, 0)
        end_ms = int(self._network.get_time().timestamp() * 1000)
        reads = read_whole_log(wallet, 0, end_ms, timeout_s=120)
        keyring_pem = "".join(path.read_text() for path in directory.glob("*/keys/*.keyring"))
        arguments = record.Network(genesis_toml, b"", keyring_pem), reads, record.Expectations()
        with (directory / "record.pickle").open("wb") as file:
            pickle.dump((arguments, self._sendings, self._lookups), file)
        history = History(*arguments)
        for kind in (directory / LIES_FILE_NAME).read_text().split():
            history.findings.counts[f"answers with substituted {kind}"] += 1
        return Oracle(history, self._sendings, self._lookups)
