"""Three banks clear payments through their gateways, while gateways and validators fail."""

import contextlib
import csv
import itertools
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

from promise_check.history import Findings

from .campaign import CampaignScenario, inject_fault
from .clearing_oracle import BankRecord, ClearingOracle, ClearingRecord
from .deployment import admit_member, create_token
from .gateways import INSTANCE_COUNT, Gateways
from .hub import Hub
from .hub_traffic import HubTraffic
from .messages import CUSTOMER_IBANS, CUSTOMER_MARKER
from .network import FIRST_FREE_PORT_OFFSET, LIES_FILE_NAME, MEMBERS, Network
from .schemas import validate_messages

*BANKS, _THIRD_BANK = MEMBERS
_JOINING_BANK = BANKS[-1]
_OPENING_BALANCE = 10**8
_PARTITION_COUNT = 3
_CUT_OFF_COUNT = 5


class ClearingCampaign:
    def __init__(self, scenario: CampaignScenario, directory: Path, base_port: int) -> None:
        self._scenario, self._network = scenario, Network(directory, scenario.program, base_port)
        self._random, self._findings = random.Random(scenario.seed), Findings()
        self._record, self._gateways = ClearingRecord(), dict[str, Gateways]()

    def run_check(self) -> Findings:
        findings = ClearingOracle(self.record_run()).check_record()
        findings.counts += self._findings.counts
        findings.violations += self._findings.violations
        inboxes = (xml for bank in self._record.banks.values() for xml in bank.inbox)
        messages = *self._record.responses, *inboxes
        validate_messages(messages, self._scenario.schema_directory, findings)
        return findings

    def record_run(self) -> ClearingRecord:
        network, scenario = self._network, self._scenario
        network.directory.mkdir()
        with contextlib.ExitStack() as stack:
            stack.callback(network.stop_nodes)
            if scenario.admits_member:
                network.nodes.remove(_JOINING_BANK)
            network.launch_members(self._random.choice([None, 30]))
            scenario.prepare_members(network)
            network.start_nodes()
            stack.enter_context(network.run_lying_node(self._scenario.tls_proxy))
            founders = [bank for bank in BANKS if bank in network.nodes]
            hubs = {bank: self._connect_bank(bank, stack) for bank in founders}
            traffic = HubTraffic(hubs, self._record, scenario.seed, BANKS)
            with traffic.run_hubs():
                for phase in range(scenario.phase_count):
                    if scenario.admits_member and phase == scenario.phase_count // 3:
                        self._admit_bank()
                        traffic.add_hub(_JOINING_BANK, self._connect_bank(_JOINING_BANK, stack))
                    self._run_phase(phase)
            for bank, hub in traffic.hubs.items():
                self._read_bank(bank, hub)
            log = network.require_success("log", "--transactions", "--json", client=_THIRD_BANK)
        self._find_customer_data(log)
        lies = (network.directory / LIES_FILE_NAME).read_text().split()
        self._findings.counts["lies"] = len(lies)
        network.require_success("audit", "--genesis=genesis.toml", _THIRD_BANK)
        return self._record

    def _admit_bank(self) -> None:
        admit_member(self._network, _JOINING_BANK, self._scenario.uses_stores)
        if self._scenario.uses_token:
            create_token(self._network, _JOINING_BANK)
        self._findings.counts["admitted members"] += 1

    def _connect_bank(self, bank: str, stack: contextlib.ExitStack) -> Hub:
        network, index = self._network, BANKS.index(bank)
        network.open_account(f"{bank}.EUR", bank, _OPENING_BALANCE)
        self._record.banks[bank] = BankRecord(opening_balance=Decimal(_OPENING_BALANCE))
        first_port = network.base_port + FIRST_FREE_PORT_OFFSET + INSTANCE_COUNT * index
        gateways = self._gateways[bank] = Gateways(network, bank, first_port)
        if index == 0:
            network.redirect_to_lying_node(gateways.client)
        stack.callback(gateways.kill_instances)
        gateways.start_instances()
        return gateways.create_hub()

    def _run_phase(self, phase: int) -> None:
        network, duration_s = self._network, self._scenario.phase_duration_s
        with ThreadPoolExecutor() as executor:
            kills = executor.submit(self._kill_gateways, random.Random(self._random.random()))
            inject_fault(network, self._random, self._scenario, self._findings)
            kills.result()
        network.wait_until_ready()
        if phase % 3 == 0:
            network.make_change(f"--set=availability_ttl_ms={10_001 + phase}")
            self._findings.counts["changes"] += 1
        elif phase % 3 == 1:
            account = f"{self._random.choice(list(self._gateways))}.EUR"
            network.require_success("account", "block", account)
            time.sleep(duration_s / 5)
            network.require_success("account", "unblock", account)
        else:
            self._rotate_encryption_key(self._random.choice(list(self._gateways)))

    def _kill_gateways(self, generator: random.Random) -> None:
        for gateways in generator.sample(list(self._gateways.values()), len(self._gateways)):
            ports = generator.sample(gateways.ports, generator.randint(1, INSTANCE_COUNT))
            time.sleep(generator.uniform(0, self._scenario.phase_duration_s / 4))
            gateways.kill_instances(*ports)
            time.sleep(generator.uniform(0, 1))
            gateways.start_instances()
            self._findings.counts["killed gateways"] += len(ports)

    def _rotate_encryption_key(self, bank: str) -> None:
        option = self._network.generate_encryption_key(bank)
        self._network.issue_credential(bank, "gateway", "submit,read-own")
        self._gateways[bank].kill_instances()
        self._gateways[bank].start_instances()
        self._network.make_change(option)
        self._findings.counts["rotations of encryption keys"] += 1

    def _read_bank(self, bank: str, hub: Hub) -> None:
        record, account = self._record.banks[bank], f"{bank}.EUR"
        record.reread_inbox = hub.read_inbox()
        record.streams = {name: hub.read_inbox(stream=name) for name in ("instant", "ordinary")}
        record.partitions = [
            hub.read_inbox(f"{index}/{_PARTITION_COUNT}") for index in range(_PARTITION_COUNT)
        ]

        def run_command(*arguments: str) -> str:
            return self._network.require_success(*arguments, client=self._gateways[bank].client)

        def read_statement(*options: str) -> list[dict[str, str]]:
            return list(csv.DictReader(run_command("statement", account, *options).splitlines()))

        rows = record.statement = read_statement()
        times = sorted(set(self._random.choices([row["time"] for row in rows], k=_CUT_OFF_COUNT)))
        for since, until in itertools.pairwise([None, *times, None]):
            options = [f"--since={since}"] * bool(since) + [f"--until={until}"] * bool(until)
            record.period_statements += read_statement(*options)
        record.entries = [Decimal(row["amount"]) for row in rows if row["type"] != "issue"]
        self._record.responses.append(run_command("statement", account, "--format=camt053"))
        fields = json.loads(run_command("balance", account, "--json"))
        record.closing_balance = Decimal(fields["balance"])
        record.reserved_amount = Decimal(fields["reserved"])

    def _find_customer_data(self, log: str) -> None:
        directory = self._network.directory
        paths = [directory / f"{_THIRD_BANK}.log", *(directory / _THIRD_BANK).rglob("*")]
        contents = {str(path): path.read_bytes() for path in paths if path.is_file()}
        self._record.leaks = [
            f"{name} has {text}"
            for name, data in (contents | {"its `vatrena log`": log.encode()}).items()
            for text in (CUSTOMER_MARKER, *CUSTOMER_IBANS)
            if text.encode() in data
        ]
