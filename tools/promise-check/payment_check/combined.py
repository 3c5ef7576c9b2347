"""Pays, resends and reads from single nodes, while faults and operators' procedures combine."""

import contextlib
import csv
import itertools
import json
import random
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

from promise_check.history import Findings

from .combined_oracle import (
    CombinedRecord,
    CounterRead,
    ForbiddenCommand,
    NodeState,
    PaymentFile,
    ReservationRead,
)
from .incidents import Incidents
from .instant import BANKS, InstantTraffic
from .instant_oracle import OPENING_BALANCE, Transfer
from .namespace_network import NamespaceNetwork, wait_until
from .network import FOLLOWER, LYING_MEMBER, MEMBERS, Result

_INSTANT_WORKER_COUNT = 3
_FILE_ROW_COUNT = 200
_FINAL_RERUN_COUNT = 5
_MEMBER = MEMBERS[0]
_CLIENT = f"{_MEMBER}-own"
_PAYEES = ("counter", "file-payee", "forbidden-payee", "allowed-payee")
_LONG_TIMEOUT_MS = 3_600_000
_DEFAULT_TIMEOUT_MS = 7_000


@dataclass(frozen=True)
class CombinedScenario:
    program: Path
    namespace_prefix: str
    link_mbit_s: int
    seed: int
    incident_count: int
    old_program: Path | None = None
    """Runs the network until the upgrade."""


class CombinedCampaign:
    def __init__(self, scenario: CombinedScenario, directory: Path, base_port: int) -> None:
        self._scenario, self._random = scenario, random.Random(scenario.seed)
        self._network = NamespaceNetwork(
            directory, scenario.old_program or scenario.program, base_port
        )
        self._network.namespace_prefix = scenario.namespace_prefix
        self._network.link_mbit_s = scenario.link_mbit_s
        self._record, self._findings = CombinedRecord(), Findings()
        self._instant = InstantTraffic(self._network, self._random, self._findings, ("own",))
        self._open_reservations: dict[str, Transfer] = {}
        self._selections: dict[str, str] = {}
        self._sent_count, self._credential_numbers = 0, itertools.count()
        self._revoked_clients: list[str] = []

    def run_check(self) -> Findings:
        network = self._network
        network.directory.mkdir()
        with network.run_s3_server() as s3_server, contextlib.ExitStack() as stack:
            stack.callback(network.stop_nodes)
            self._launch_network()
            generator = random.Random(self._scenario.seed)
            new_program = self._scenario.old_program and self._scenario.program
            incidents = Incidents(network, s3_server, generator, self._findings, new_program)
            self._run_incidents(incidents)
            self._collect_final_state()
        findings = self._findings
        for part in (self._record.check_promises(), self._instant.record.check_promises()):
            findings.counts += part.counts
            findings.violations += part.violations
        findings.counts["lies"] = network.count_lies()
        for name in ("lies", "nodes that have evicted blocks"):
            findings.check_condition(findings.counts[name] > 0, "coverage", f"no {name}")
        return findings

    def _launch_network(self) -> None:
        network = self._network
        network.launch_members(None)
        self._selections[FOLLOWER] = network.add_follower()
        key = network.prepare_adversary()
        for node in network.nodes:
            network.configure_node(node)
        network.start_nodes()
        network.make_change(
            f"--validator-key={LYING_MEMBER}={key}", f"--set=instant_timeout_ms={_LONG_TIMEOUT_MS}"
        )
        network.open_account("payer", _MEMBER, 100 * OPENING_BALANCE)
        for account in _PAYEES:
            network.open_account(account, _MEMBER, 0)
        for bank in BANKS:
            network.open_account(f"{bank}.EUR", bank, OPENING_BALANCE)
            network.create_client(bank, "own", "submit,read-own")
        network.create_client(_MEMBER, "all", "read-all")
        network.create_client(_MEMBER, "submit", "submit")
        for number in range(self._scenario.incident_count):
            payment = Transfer(f"{BANKS[0]}.EUR", f"{BANKS[1]}.EUR", number + Decimal("0.5"))
            self._open_reservations[f"OPEN-{number}"] = payment
            self._instant.reserve_payment(payment, f"OPEN-{number}")
        network.make_change(f"--set=instant_timeout_ms={_DEFAULT_TIMEOUT_MS}")

    def _run_incidents(self, incidents: Incidents) -> None:
        has_ended = threading.Event()

        def repeat_action(action: Callable[[], None], pause_s: float) -> None:
            while not has_ended.wait(pause_s):
                action()

        actions = [
            *[(self._instant.make_payment, 0.1)] * _INSTANT_WORKER_COUNT,
            *[(self._increment_counter, 0.05), (self._pay_file, 0.5), (self._revoke_credential, 5)],
            *[(self._read_counter, 0.1)] * 3,
            (self._run_forbidden_command, 0.5),
        ]
        self._update_selections()
        with ThreadPoolExecutor(len(actions)) as executor:
            futures = [executor.submit(repeat_action, *action) for action in actions]
            try:
                for incident in incidents.draw_schedule(self._scenario.incident_count):
                    print(f"{time.strftime('%X')} {incident.__name__}", flush=True)
                    incidents.run_incident(incident)
                    self._update_selections()
                    self._answer_open_reservation()
                    for future in filter(Future.done, futures):
                        future.result()
            finally:
                has_ended.set()
            for future in futures:
                future.result()

    def _update_selections(self) -> None:
        for node in set(self._network.nodes) - set(self._selections):
            key = self._network.read_status(node)["transport_key"]
            self._selections[node] = self._network.format_node_selection(node, key)

    def _run_command(self, command: str, client: str = _CLIENT) -> Result:
        start_s = time.monotonic()
        result = self._network.run_command(*command.split(), client=client)
        with (self._network.directory / "commands.log").open("a") as log:
            output = f"{result.stdout[:300]!r} {result.stderr[-600:]!r}"
            log.write(f"{start_s:.3f} {client} {command}: {result.returncode} {output}\n")
        return result

    def _read_from_node(self, node: str, command: str, client: str = f"{_MEMBER}-all") -> Result:
        """Ask only `node`, as a client that knows no height and only the first genesis file."""
        with tempfile.TemporaryDirectory(prefix=node, dir=self._network.directory) as directory:
            settings = f'genesis = "../genesis.toml"\ncredential = "../{client}/client.pem"\n'
            Path(directory, "client.toml").write_text(settings + self._selections[node])
            return self._run_command(command, Path(directory).name)

    def _require_from_node(self, node: str, command: str) -> str:
        results: list[Result] = []

        def try_command() -> bool:
            results.append(self._read_from_node(node, command))
            return bool(results[-1].stdout) and results[-1].returncode != 1

        wait_until(f"{node} answers `{command}`", try_command)
        return results[-1].stdout

    def _increment_counter(self) -> None:
        self._sent_count += 1
        command = f"pay --from=payer --to=counter --amount=1 --reference=COUNT-{self._sent_count}"
        wait_until(f"`{command}` settles", lambda: self._run_command(command).returncode == 0)
        self._record.counter_payment_count = self._sent_count

    def _read_counter(self) -> None:
        node = self._random.choice(list(self._selections))
        confirmed_count = self._record.counter_payment_count
        result = self._read_from_node(node, "balance counter --json --timeout=4", _CLIENT)
        if result.returncode == 0:
            balance = Decimal(json.loads(result.stdout)["balance"])
            read = CounterRead(node, balance, confirmed_count, self._sent_count)
            self._record.counter_reads.append(read)

    def _pay_file(self) -> None:
        """Pay a new file, or rerun an earlier one, whose receipts may be in the object stores."""
        files = self._record.files
        if files and self._random.randrange(3) == 0:
            return self._run_file(self._random.choice(files))
        name, amount = f"FILE-{len(files)}", len(files) + 1
        rows = (
            f"payer,file-payee,{amount},{name}-{index},Invoice {self._random.randbytes(60).hex()}\n"
            for index in range(_FILE_ROW_COUNT)
        )
        header = "payer,payee,amount,payment_id,remittance\n"
        (self._network.directory / "files").mkdir(exist_ok=True)
        (self._network.directory / "files" / name).write_text(header + "".join(rows))
        files.append(PaymentFile(name, Decimal(amount * _FILE_ROW_COUNT)))
        return self._run_file(files[-1])

    def _run_file(self, file: PaymentFile) -> None:
        command = f"pay-file files/{file.name} --batch-id={file.name} --timeout=10"
        file.exit_codes.append(self._run_command(command).returncode)

    def _revoke_credential(self) -> None:
        name = f"revoked-{next(self._credential_numbers)}"
        client = self._network.create_client(_MEMBER, name, "submit,read-all")
        payment = self._run_command("pay --from=payer --to=allowed-payee --amount=1", client)
        credential = self._network.directory / client / "client.pem"
        revocation = self._run_command(f"credential revoke --file={credential}", _MEMBER)
        if payment.returncode == revocation.returncode == 0:
            self._findings.counts["revocations"] += 1
            self._revoked_clients.append(client)

    def _run_forbidden_command(self) -> None:
        node = self._random.choice(
            [node for node in list(self._selections) if node != LYING_MEMBER]
        )
        clients = [f"{_MEMBER}-submit", f"{BANKS[1]}-own", *self._revoked_clients[-1:] * 3]
        client = self._random.choice(clients + self._revoked_clients[:2])
        if client in self._revoked_clients and node in MEMBERS and self._random.randrange(2):
            self._network.set_option(f"{client}/client.toml", "preferred_validator", node)
            command = "pay --from=payer --to=forbidden-payee --amount=1 --timeout=2"
            result = self._run_command(command, client)
        else:
            command = "balance counter --timeout=2"
            result = self._read_from_node(node, command, client)
        description = f"`{command}` of {client} at {node}"
        self._record.forbidden_commands.append(ForbiddenCommand(description, result.returncode))

    def _answer_open_reservation(self) -> None:
        """Ask each node for a reservation that has been open since the launch, and then end it."""
        reference, payment = self._open_reservations.popitem()
        for node in self._network.nodes:
            command = f"lookup --json --member={BANKS[0]} --reference={reference}"
            status = json.loads(self._require_from_node(node, command))["status"]
            self._record.reservation_reads.append(ReservationRead(node, reference, status))
        self._instant.answer_payment(payment, reference, self._random.randrange(3) > 0)

    def _collect_final_state(self) -> None:
        network, record = self._network, self._record
        for file in record.files:
            for _ in range(_FINAL_RERUN_COUNT):
                if file.exit_codes[-1] != 0:
                    self._run_file(file)
        self._instant.read_accounts()
        record.statements = self._instant.record.statements
        for account in _PAYEES:
            output = network.require_success("balance", account, "--json")
            record.balances[account] = Decimal(json.loads(output)["balance"])
        logs, statements = {}, {}
        for node in network.nodes:
            store = network.read_status(node)["store"]
            self._findings.counts["nodes that have evicted blocks"] += store["evicted_height"] > 0
            blocks = map(json.loads, self._require_from_node(node, "log --json").splitlines())
            logs[node] = {block["height"]: block["hash"] for block in blocks}
            statements[node] = {
                name: self._read_statement(node, name) for name in record.statements
            }
        network.stop_nodes()
        for node in network.nodes:
            audit = network.run_command("audit", "--threads=2", "--genesis=genesis.toml", node)
            error = f"exit code {audit.returncode}: {audit.stderr}" if audit.returncode else ""
            record.node_states.append(NodeState(node, logs[node], statements[node], error))

    def _read_statement(self, node: str, account: str) -> list[Decimal]:
        lines = self._require_from_node(node, f"statement {account}").splitlines()
        return [Decimal(row["amount"]) for row in csv.DictReader(lines)]
