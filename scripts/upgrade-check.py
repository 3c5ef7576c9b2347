#!/usr/bin/env python3
"""Launches three members with a released `vatrena`, and upgrades them as CHANGELOG.md says.

Checks that balances, receipts, statements, feeds and `audit` hold, also for archived blocks, and
that no rerun of a payment or a file moves money. From release 0.6.0, the upgrade rolls as
docs/upgrades.md says: payments continue, and nodes go back after SIGTERM and after SIGKILL.
"""

import argparse
import contextlib
import csv
import datetime
import io
import json
import os
import re
import secrets
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

BICS = {"bank-a": "BANKAAAA", "bank-b": "BANKBBBB", "bank-c": "BANKCCCC"}
MEMBERS = list(BICS)
ARCHIVED_MEMBER = "bank-c"
FOLLOWER = "follower"
TIMEOUT_S = 120
# Fill three segments of 1 MiB.
LARGE_ROW_COUNT, REMITTANCE_BYTES = 400, 8_000
LOAD_ROW_COUNT = 200
PAY = "pay --from alice --to bob --amount"


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_S} s until {description}")
        time.sleep(0.2)


def set_setting(path: str, name: str, value: object) -> None:
    content = re.sub(rf"(?m)^{name} = .*\n", "", Path(path).read_text())
    Path(path).write_text(f"{name} = {json.dumps(value)}\n{content}")


def write_message(path: str, transaction_id: str, date: datetime.date) -> None:
    """Writes a pacs.008 message in which alice pays 7.00 EUR to bob."""
    Path(path).write_text(f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
<FIToFICstmrCdtTrf><GrpHdr><MsgId>M-{transaction_id}</MsgId><CreDtTm>{date}T00:00:00Z</CreDtTm>
<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf>
<PmtId><EndToEndId>E-1</EndToEndId><TxId>{transaction_id}</TxId><UETR>{uuid.uuid4()}</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">7.00</IntrBkSttlmAmt><IntrBkSttlmDt>{date}</IntrBkSttlmDt>
<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Alice</Nm></Dbtr><DbtrAcct><Id><Othr><Id>alice</Id></Othr></Id>
</DbtrAcct><DbtrAgt><FinInstnId><BICFI>BANKAAAA</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>BANKBBBB</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Bob</Nm></Cdtr>
<CdtrAcct><Id><Othr><Id>bob</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf>
</Document>""")


def assert_records_kept(records: list[Any], old_records: list[Any]) -> None:
    """Asserts that `records` equal `old_records`, apart from fields that were added since."""
    assert len(records) == len(old_records) > 0, (len(records), len(old_records))
    for record, old_record in zip(records, old_records, strict=True):
        assert old_record.items() <= record.items(), (record, old_record)


class Network:
    """Three members in the working directory. `program` is the default for nodes and commands."""

    def __init__(self, program: Path) -> None:
        self.program = program
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # Release 0.2.0 prints the version 0.1.0, and introduced credentials.
        printed_minor = int(self.run_command("--version").split(".")[1])
        self.old_minor = max(printed_minor, 2 if "credential" in self.run_command("help") else 1)

    def try_command(self, arguments: str, client: str) -> subprocess.CompletedProcess[str]:
        environment = os.environ | {"VATRENA_CONFIG": f"{client}/client.toml"}
        command = [str(self.program), *arguments.split()]
        return subprocess.run(command, capture_output=True, text=True, env=environment)

    def run_command(self, arguments: str, client: str = "bank-a") -> str:
        result = self.try_command(arguments, client)
        assert result.returncode == 0, result
        return result.stdout

    def start_node(self, name: str, program: Path) -> None:
        with open(f"{name}/node.log", "ab") as log:
            self.processes[name] = subprocess.Popen([program, "node", "--dir", name], stderr=log)

    def start_nodes(self) -> None:
        for member in MEMBERS:
            self.start_node(member, self.program)

    def stop_nodes(self) -> None:
        for process in self.processes.values():
            process.terminate()
        while self.processes:
            self.processes.popitem()[1].wait()

    def read_status(self, member: str) -> Any:
        return json.loads(self.try_command(f"status --json --dir {member}", member).stdout or "{}")

    def read_height(self, name: str) -> int:
        return int(self.read_status(name).get("executed", {}).get("height", 0))

    def wait_for_height(self, name: str, height: int) -> None:
        def has_height() -> bool:
            assert self.processes[name].poll() is None, f"{name} has exited, see {name}/node.log"
            return self.read_height(name) >= height

        wait_until(f"{name} has executed height {height}", has_height)

    def wait_for_blocks(self, block_count: int) -> None:
        wait_until("the node executes", lambda: self.read_height(ARCHIVED_MEMBER))
        self.wait_for_height(ARCHIVED_MEMBER, self.read_height(ARCHIVED_MEMBER) + block_count)

    def read_balances(self) -> list[str]:
        return [self.run_command(f"balance {name}").split()[1] for name in ["alice", "bob"]]

    def read_statement(self) -> list[Any]:
        return list(csv.DictReader(io.StringIO(self.run_command("statement bob", "bank-b"))))

    def read_feed(self) -> list[Any]:
        return list(map(json.loads, self.run_command("feed --json", "bank-b").splitlines()))

    def make_change(self, options: str) -> None:
        """Leaves out bank-a, whose clients must learn of the change by themselves."""
        self.run_command(f"change propose {options} --output change.toml", "bank-b")
        for member in ["bank-b", "bank-c"]:
            self.run_command(f"change approve change.toml --output {member}.approval", member)
        self.run_command("change submit change.toml bank-b.approval bank-c.approval", "bank-b")
        for path in ["change.toml", "bank-b.approval", "bank-c.approval"]:
            os.remove(path)

    def issue_credential(self) -> None:
        Path("system/credential.pem").unlink(missing_ok=True)
        name = f"system-{secrets.token_hex(4)}"
        self.run_command(
            f"credential issue {name} --scope submit,read-own --out system/credential.pem"
        )
        set_setting("system/client.toml", "credential", "credential.pem")


def add_follower(network: Network, base_port: int) -> None:
    options = f"--dir {FOLLOWER} --genesis genesis.toml --base-port {base_port} --bulk-mbit-s 1000"
    options += "".join(f" --upstream {member}" for member in MEMBERS)
    keys = re.findall(r"[0-9a-f]{64}", network.run_command(f"follower init {options}"))
    for member in MEMBERS:
        set_setting(f"{member}/node.toml", "followers", keys[:1])
    network.start_node(FOLLOWER, network.program)


def add_store(network: Network) -> None:
    Path("store").mkdir()
    with open(f"{ARCHIVED_MEMBER}/node.toml", "a") as config:
        config.write('\n[store]\nlocation = "../store"\n')
        config.write("seal_interval_s = 1\nbackup_interval_s = 1\n")
    network.run_command(f"store init --dir {ARCHIVED_MEMBER}")


def launch_network(network: Network, base_port: int) -> None:
    for index, member in enumerate(MEMBERS):
        options = f"--dir {member} --name {member} --base-port {base_port + 4 * index}"
        options += " --issue EUR:2" * (index == 0)
        options += f" --bic {BICS[member]}" * (network.old_minor >= 2)
        network.run_command(f"member init --host 127.0.0.1 {options}")
        set_setting(f"{member}/node.toml", "segment_mib", 1)
        set_setting(f"{member}/node.toml", "snapshot_interval_blocks", 4)
    descriptors = " ".join(f"{member}/descriptor.toml" for member in MEMBERS)
    output = network.run_command(f"genesis assemble --name clearing --delta-ms 200 {descriptors}")
    chain_id = output.split()[-1]
    for member in MEMBERS:
        options = f"--dir {member} --genesis genesis.toml --chain-id {chain_id}"
        network.run_command(f"member join {options}")
    if network.old_minor >= 6:
        add_follower(network, base_port + 4 * len(MEMBERS))
        add_store(network)
    network.start_nodes()
    network.wait_for_blocks(1)
    network.run_command("account open alice")
    network.run_command("account open bob", "bank-b")
    network.run_command("issue alice --amount 10000")
    # A bank's system, which has a credential instead of the member's keys.
    Path("system/keys").mkdir(parents=True)
    shutil.copy("genesis.toml", "system")
    shutil.copy("bank-a/keys/alice.key", "system/keys")
    Path("system/client.toml").touch()
    if network.old_minor >= 2:
        network.issue_credential()


def send_old_payments(network: Network) -> list[str]:
    """Returns the commands, each of which has moved money."""
    remittances = (secrets.token_hex(REMITTANCE_BYTES // 2) for _ in range(LARGE_ROW_COUNT))
    rows = "".join(f"alice,bob,1.00,{remittance}\n" for remittance in remittances)
    Path("large.csv").write_text(f"payer,payee,amount,remittance\n{rows}")
    Path("ids.csv").write_text("payer,payee,amount,payment_id\nalice,bob,3.00,ID-1\n")
    write_message("old.xml", "TX-1", datetime.datetime.now(datetime.UTC).date())
    commands = [f"{PAY} 12.50 --sequence 1", "pay-file large.csv --batch-id first"]
    commands.append("pay-file old.xml")
    if network.old_minor >= 2:
        commands += ["pay-file ids.csv --batch-id second", f"{PAY} 4 --reference INV-1"]
    for command in commands:
        network.run_command(command, "system")
    network.run_command("lookup --payer alice --sequence 1 --receipt old.receipt")
    return commands


def archive_segments(network: Network) -> None:
    # `archive` keeps the log above the last run of the sequence index, which a restart writes.
    network.wait_for_blocks(9)
    network.stop_nodes()
    network.start_nodes()
    network.wait_for_blocks(3)
    network.run_command(f"archive --dir {ARCHIVED_MEMBER} --to archive --keep 0")
    assert Path(ARCHIVED_MEMBER, "data/batches/segments/0000000000.segment").is_symlink()


def upgrade_nodes(network: Network, program: Path) -> None:
    network.stop_nodes()
    network.program = program
    for member in MEMBERS:
        set_setting(f"{member}/node.toml", "bulk_mbit_s", 1000)
    for client in [*MEMBERS, "system"]:
        set_setting(f"{client}/client.toml", "id_fields", ["uetr", "tx_id"])
        set_setting(f"{client}/client.toml", "time_zone", "UTC")
    network.start_nodes()
    network.wait_for_blocks(1)


def activate_protocol(network: Network) -> None:
    if network.old_minor == 1:
        directory = network.run_command("member directory")
        for member, bic in BICS.items():
            pattern = rf'(?s)(name = "{member}".*?routing_ids = )\[\]'
            directory = re.sub(pattern, rf'\1["{bic}"]', directory, count=1)
        Path("directory.toml").write_text(directory)
        for member in ["bank-b", "bank-c"]:
            network.run_command("member approve directory.toml", member)
    options = "--protocol-version 4" + " --protect-names" * (network.old_minor == 1)
    for member in MEMBERS:
        key = network.run_command("member new-encryption-key", member).strip()
        options += f" --encryption-key {key}"
    network.issue_credential()
    wait_for_readiness(network)
    network.make_change(options)


def wait_for_readiness(network: Network) -> None:
    wait_until(
        "the validators are ready",
        lambda: "3 of 3 validators are ready" in network.run_command("change list"),
    )


def migrate_archive(network: Network) -> None:
    """Moves the archived blocks into an object store, and deletes the archive."""
    add_store(network)
    data_directory = Path(ARCHIVED_MEMBER, "data")
    assert any(data_directory.glob("*/archived.manifest"))
    network.stop_nodes()
    network.start_nodes()
    wait_until(
        "the archive is unused",
        lambda: not any(data_directory.glob("*/archived.manifest")),
    )
    network.stop_nodes()
    shutil.rmtree("archive")
    network.run_command(f"audit --genesis genesis.toml {ARCHIVED_MEMBER}")
    network.start_nodes()
    network.wait_for_blocks(1)


def send_new_payments(network: Network) -> None:
    option = " --unpaid-before-upgrade" * (network.old_minor <= 2)
    horizon = datetime.datetime.now(datetime.UTC).date()
    # Only the activation that ends protocol version 1 sets the horizon ahead.
    horizon += datetime.timedelta(days=2 if network.old_minor < 6 else 0)
    write_message("new.xml", "TX-2", horizon)
    old_balance = float(network.read_balances()[1])
    for _ in range(2):
        network.run_command(f"{PAY} 5 --reference INV-2 --remittance secret{option}", "system")
        network.run_command(f"pay-file new.xml --business-date {horizon}{option}", "system")
    assert float(network.read_balances()[1]) == old_balance + 12
    assert "secret" in network.run_command("statement bob", "bank-b")
    assert "secret" not in network.run_command("statement bob", "bank-c")
    network.run_command("account rotate-key alice")
    network.run_command("redeem alice --amount 100")


@contextlib.contextmanager
def run_load(network: Network) -> Iterator[Callable[[], None]]:
    """Pays files from carol to dave, and asserts at the end that each row has settled once.

    Yields a function that waits until a file that starts after the call has settled.
    """
    Path("load.csv").write_text("payer,payee,amount\n" + "carol,dave,0.01\n" * LOAD_ROW_COUNT)
    shutil.copytree("system", "load", dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.state*"))
    shutil.copy("bank-a/keys/carol.key", "load/keys")

    def read_cents() -> int:
        return int(re.sub(r"\D", "", network.run_command("balance dave").split()[1]))

    initial_cents, file_count, stop_event = read_cents(), 0, threading.Event()

    def pay_files() -> None:
        nonlocal file_count
        while not stop_event.is_set():
            network.run_command(f"pay-file load.csv --batch-id {secrets.token_hex(8)}", "load")
            file_count += 1

    def wait_for_file() -> None:
        expected_count = file_count + 2
        wait_until("a file has settled", lambda: task.done() or file_count >= expected_count)
        if task.done():
            task.result()

    with ThreadPoolExecutor(1) as executor:
        task = executor.submit(pay_files)
        try:
            yield wait_for_file
        finally:
            stop_event.set()
    task.result()
    assert read_cents() - initial_cents == file_count * LOAD_ROW_COUNT


def roll_nodes(network: Network, names: list[str], program: Path, stop_signal: int) -> None:
    """Restarts the nodes `names` with `program`, one at a time and under load."""
    with run_load(network) as wait_for_file:
        for name in names:
            print(f"restarting {name} with {program} after {signal.Signals(stop_signal).name}")
            if name != FOLLOWER:
                wait_until_stop_is_safe(network, name)
            network.processes[name].send_signal(stop_signal)
            exit_code = network.processes[name].wait()
            assert exit_code == (0 if stop_signal == signal.SIGTERM else -stop_signal), exit_code
            wait_for_file()
            audit = [str(program), "audit", "--genesis", "genesis.toml", name]
            subprocess.run(audit, check=True, stdout=subprocess.DEVNULL)
            network.start_node(name, program)
            wait_for_file()
            network.wait_for_height(name, max(map(network.read_height, MEMBERS)))
            codes = {finding["code"] for finding in network.read_status(name)["findings"]}
            assert "damaged_data" not in codes, codes
            assert "has no write-ahead log" not in Path(name, "node.log").read_text()


def wait_until_stop_is_safe(network: Network, member: str) -> None:
    command = f"status --dir {member} --check-stop"
    wait_until(
        f"{member} can stop",
        lambda: network.try_command(command, member).returncode == 0,
    )


def upgrade_by_rolling(
    network: Network, new_program: Path, rerun_commands: Callable[[str], None]
) -> None:
    old_program = network.program
    network.run_command("account open carol")
    network.run_command("account open dave", "bank-b")
    network.run_command("issue carol --amount 1000000")
    # Each version is the majority in turn, and settles payments with one node of the other.
    for member in MEMBERS:
        roll_nodes(network, [member], new_program, signal.SIGTERM)
        rerun_commands(f"with the old client after the upgrade of {member}")
    roll_nodes(network, [FOLLOWER], new_program, signal.SIGTERM)
    wait_for_readiness(network)
    for stop_signal in [signal.SIGTERM, signal.SIGKILL]:
        roll_nodes(network, [*MEMBERS, FOLLOWER], old_program, stop_signal)
        rerun_commands(f"after going back with {stop_signal.name}")
        roll_nodes(network, MEMBERS[:1], new_program, stop_signal)
        network.program = new_program
        roll_nodes(network, [*MEMBERS[1:], FOLLOWER], new_program, stop_signal)
        rerun_commands("with the new client")
        network.program = old_program
    roll_nodes(network, [FOLLOWER], old_program, signal.SIGTERM)

    network.program = new_program
    with run_load(network) as wait_for_file:
        wait_for_readiness(network)
        network.make_change("--protocol-version 4")
        wait_for_file()
    rerun_commands("after the activation")
    assert network.processes[FOLLOWER].wait(TIMEOUT_S) != 0
    assert "requires protocol 4" in Path(FOLLOWER, "node.log").read_text()
    network.start_node(FOLLOWER, new_program)
    network.wait_for_height(FOLLOWER, network.read_height(ARCHIVED_MEMBER))
    network.program = old_program
    refusal = network.try_command("balance alice", "bank-a")
    assert refusal.returncode != 0, refusal
    assert "requires protocol 4" in refusal.stderr, refusal
    network.program = new_program


def upgrade_with_stop(
    network: Network, new_program: Path, rerun_commands: Callable[[str], None]
) -> None:
    upgrade_nodes(network, new_program)
    rerun_commands("before the activation")
    refusal = network.try_command(f"{PAY} 5 --reference INV-2 --unpaid-before-upgrade", "bank-a")
    assert "--protocol-version 4" in refusal.stdout + refusal.stderr, refusal
    activate_protocol(network)
    rerun_commands("after the activation")
    migrate_archive(network)
    rerun_commands("without the archive")


def check_upgrade(network: Network, new_program: Path, base_port: int) -> None:
    launch_network(network, base_port)
    commands = send_old_payments(network)
    if network.old_minor < 6:
        archive_segments(network)
    balances, statement = network.read_balances(), network.read_statement()
    feed = network.read_feed() if network.old_minor >= 4 else None

    def assert_history_kept() -> None:
        assert network.read_balances() == balances
        assert_records_kept(network.read_statement(), statement)
        new_feed = network.read_feed()
        assert sum(entry.get("payee") == "bob" for entry in new_feed) == len(statement)
        if feed:
            assert_records_kept(new_feed[: len(feed)], feed)
        network.run_command("lookup --payer alice --sequence 1 --receipt new.receipt")
        old_output, new_output = (
            network.run_command(f"verify --genesis genesis.toml {name}.receipt")
            for name in ["old", "new"]
        )
        assert old_output == new_output
        assert "alice pays 12.50 EUR to bob" in old_output
        os.remove("new.receipt")

    def rerun_commands(stage: str) -> None:
        exit_codes = [network.try_command(command, "system").returncode for command in commands]
        print(f"exit codes of the reruns {stage}: {exit_codes}")
        # Exit code 3 would report a settled payment as rejected.
        assert set(exit_codes) <= ({0} if network.old_minor >= 6 else {0, 1, 4})
        assert_history_kept()

    upgrade_network = upgrade_by_rolling if network.old_minor >= 6 else upgrade_with_stop
    upgrade_network(network, new_program, rerun_commands)
    send_new_payments(network)
    network.wait_for_blocks(2)
    names = list(network.processes)
    network.stop_nodes()
    for name in names:
        network.run_command(f"audit --genesis genesis.toml {name}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=Path, help="the `vatrena` of release 0.1.0 to 0.6.0")
    parser.add_argument("new_program", type=Path)
    parser.add_argument("--base-port", type=int, default=7400, help="the first of 16 ports")
    arguments = parser.parse_args()
    network = Network(arguments.old_program.resolve())
    new_program = arguments.new_program.resolve()
    directory = tempfile.mkdtemp()
    print(f"working in {directory}, which stays after a failure")
    os.chdir(directory)
    try:
        check_upgrade(network, new_program, arguments.base_port)
    finally:
        network.stop_nodes()
    shutil.rmtree(directory)
    print(f"the upgrade from 0.{network.old_minor}.0 passed")


if __name__ == "__main__":
    main()
