"""Members that are launched as docs/launch.md says, on loopback and with a movable clock."""

import contextlib
import datetime
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from promise_check.keys import read_key_file

MEMBERS = ("bank-a", "bank-b", "bank-c", "bank-d")
BICS = dict(zip(MEMBERS, ("BANKAAAA", "BANKBBBB", "BANKCCCC", "BANKDDDD"), strict=True))
FOLLOWER = "follower"
PORTS_PER_NODE = 4
LYING_MEMBER = MEMBERS[-1]
LIES_FILE_NAME = "lies.log"

_LYING_PORT_OFFSET = PORTS_PER_NODE * (len(MEMBERS) + 1)
FIRST_FREE_PORT_OFFSET = _LYING_PORT_OFFSET + PORTS_PER_NODE
_DELTA_MS = 100
_SNAPSHOT_INTERVAL_BLOCKS = 32
"""Short enough that a node with an empty disk starts by state transfer."""
_COMMAND_TIMEOUT_S = 180
_READY_TIMEOUT_S = 90
_POLL_INTERVAL_S = 0.1
_HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Result = subprocess.CompletedProcess[str]


def reap_process(process: subprocess.Popen[str] | subprocess.Popen[bytes]) -> None:
    """Wait for `process`, and delete what libfaketime leaves after `_exit` or a signal."""
    process.wait()
    for prefix in ("faketime_shm", "sem.faketime_sem"):
        Path(f"/dev/shm/{prefix}_{process.pid}").unlink(missing_ok=True)


@dataclass
class Network:
    directory: Path
    program: Path
    base_port: int
    clock_offset_s: int = 0
    nodes: list[str] = field(default_factory=lambda: list(MEMBERS))
    processes: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)
    variables: dict[str, str] = field(default_factory=dict)
    """Added to the environment of every process."""
    node_programs: dict[str, Path] = field(default_factory=dict)
    """Replaces `program` for the nodes that it names."""

    def list_members(self) -> list[str]:
        return [node for node in self.nodes if node in MEMBERS]

    def get_time(self) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(time.time() + self.clock_offset_s, datetime.UTC)

    def set_time(self, instant: datetime.datetime) -> None:
        """Set the clock of every process that starts from now on."""
        self.clock_offset_s = round(instant.timestamp() - time.time())

    def build_environment(self, time_zone: str = "UTC") -> dict[str, str]:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
        if library is None:
            raise FileNotFoundError("libfaketimeMT.so.1 is missing; install Debian's faketime")
        return {
            **os.environ,
            **self.variables,
            "LD_PRELOAD": str(library),
            "FAKETIME": f"{self.clock_offset_s:+}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "TZ": time_zone,
            "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)),
        }

    def run_command(
        self,
        *arguments: object,
        client: str = MEMBERS[0],
        interruption: tuple[float, signal.Signals] | None = None,
        time_zone: str = "UTC",
        program: str = "",
    ) -> Result:
        """Run `vatrena` or `program` as `client`. `interruption` is (delay_s, signal)."""
        command = list(map(str, (program or self.program, *arguments)))
        config = {"VATRENA_CONFIG": f"{client}/client.toml"}
        with subprocess.Popen(
            command,
            cwd=self.directory,
            env=self.build_environment(time_zone) | config,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as process:
            delay_s, signal_number = interruption or (_COMMAND_TIMEOUT_S, signal.SIGKILL)
            try:
                output = process.communicate(timeout=delay_s)
            except subprocess.TimeoutExpired:
                process.send_signal(signal_number)
                if interruption is None:
                    raise
                output = process.communicate(timeout=_COMMAND_TIMEOUT_S)
        reap_process(process)
        return Result(command, process.returncode, *output)

    def require_success(self, *arguments: object, client: str = MEMBERS[0]) -> str:
        result = self.run_command(*arguments, client=client)
        if result.returncode != 0:
            raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def launch_members(self, retention_days: int | None) -> None:
        members = self.list_members()
        for member in members:
            self.initialize_member(member)
        chain_id = self.require_success(
            *("genesis", "assemble", "--name", "check", "--delta-ms", _DELTA_MS),
            *(() if retention_days is None else ("--id-retention-days", retention_days)),
            *(f"{member}/descriptor.toml" for member in members),
        ).split()[-1]
        for member in members:
            self.join_member(member, "genesis.toml", chain_id)

    def initialize_member(self, member: str) -> None:
        self.require_success(
            *("member", "init", "--dir", member, "--name", member),
            *("--host", self.get_host(member), *self.list_link_options(member)),
            *("--routing-id", BICS[member]),
            *(("--issue", "EUR:2") if member == MEMBERS[0] else ()),
        )

    def join_member(self, member: str, genesis_name: str, chain_id: str) -> None:
        options = ("--dir", member, "--genesis", genesis_name, "--chain-id", chain_id)
        self.require_success("member", "join", *options)
        interval = _SNAPSHOT_INTERVAL_BLOCKS
        self.set_option(f"{member}/node.toml", "snapshot_interval_blocks", interval)

    def add_follower(self) -> str:
        """Create the follower, and return the line of `client.toml` that selects it."""
        self.nodes.append(FOLLOWER)
        output = self.require_success(
            *("follower", "init", "--dir", FOLLOWER, "--genesis", "genesis.toml"),
            *("--listen", self.get_host(FOLLOWER), *self.list_link_options(FOLLOWER)),
            *(f"--upstream={member}" for member in MEMBERS),
        )
        key = next(word for word in output.replace('"', " ").split() if len(word) == 64)
        for member in MEMBERS:
            self.set_option(f"{member}/node.toml", "followers", [key])
        return self.format_node_selection(FOLLOWER, key)

    def format_node_selection(self, node: str, key: str) -> str:
        """Return the line of `client.toml` with which a client reads only from `node`."""
        address = f"{self.get_host(node)}:{self.get_base_port(node) + 2}"
        return f'followers = [{{ key = "{key}", api_address = "{address}" }}]\n'

    def create_client(self, member: str, name: str, scopes: str, settings: str = "") -> str:
        """Set up a client with a credential and the customers' keys, and return its directory."""
        directory = self.directory / f"{member}-{name}"
        ignored = shutil.ignore_patterns(f"{member}.key", "*.keyring", "issuer-*")
        shutil.copytree(self.directory / member / "keys", directory / "keys", ignore=ignored)
        shutil.copy(self.directory / member / "genesis.toml", directory)
        self.issue_credential(member, name, scopes)
        (directory / "client.toml").write_text(f'credential = "client.pem"\n{settings}')
        return directory.name

    def issue_credential(self, member: str, name: str, scopes: str) -> None:
        """Give a client of `create_client` a new credential, also while it runs."""
        path = self.directory / f"{member}-{name}" / "new.pem"
        options = ("--scope", scopes, "--out", path)
        unique_name = f"{name}-{time.monotonic_ns()}"
        self.require_success("credential", "issue", unique_name, *options, client=member)
        path.replace(path.with_name("client.pem"))

    def generate_encryption_key(self, member: str) -> str:
        """Return the option of `change propose` that sets the new key."""
        output = self.require_success("member", "new-encryption-key", client=member)
        return f"--encryption-key={output.strip()}"

    def redirect_to_lying_node(self, client: str) -> None:
        """Make `client` ask the API of `run_lying_node` first. The CLI uses its TLS proxy."""
        text = (self.directory / "genesis.toml").read_text()
        address = f':{self.get_base_port(LYING_MEMBER) + 2}"'
        for name, offset in [("genesis.toml", 0), ("genesis-proxy.toml", 2)]:
            port = self.base_port + _LYING_PORT_OFFSET + offset
            (self.directory / client / name).write_text(text.replace(address, f':{port}"'))
        self.set_option(f"{client}/client.toml", "genesis", "genesis-proxy.toml")
        self.set_option(f"{client}/client.toml", "preferred_validator", LYING_MEMBER)

    @contextlib.contextmanager
    def run_lying_node(self, tls_proxy: Path) -> Iterator[None]:
        """Serve a Byzantine API of `LYING_MEMBER`. Each lie adds a line to `LIES_FILE_NAME`."""
        client = self.create_client(LYING_MEMBER, "upstream", "submit,read-all")
        port = self.base_port + _LYING_PORT_OFFSET
        arguments = LYING_MEMBER, f"{client}/client.pem", str(port)
        with (
            (self.directory / LIES_FILE_NAME).open("wb") as log,
            subprocess.Popen(
                [sys.executable, "-m", f"{__package__}.lying_node", *arguments],
                cwd=self.directory,
                env=self.build_environment() | {"LD_PRELOAD": ""},
                stdin=subprocess.PIPE,
                stdout=log,
            ),
            subprocess.Popen(
                [tls_proxy, str(port + 2), str(port + 1)], bufsize=0, stdin=subprocess.PIPE
            ) as proxy,
        ):
            assert proxy.stdin
            proxy.stdin.write(read_key_file(self.directory / LYING_MEMBER / "transport.key"))
            yield

    def set_option(self, file_name: str, key: str, value: object) -> None:
        path = self.directory / file_name
        lines = [line for line in path.read_text().splitlines() if line.split(" = ")[0] != key]
        path.write_text("\n".join([f"{key} = {json.dumps(value)}", *lines, ""]))

    def get_option(self, file_name: str, key: str) -> object:
        return tomllib.loads((self.directory / file_name).read_text()).get(key)

    def open_account(self, name: str, member: str, balance: int) -> None:
        self.require_success("account", "open", name, client=member)
        if balance > 0:
            self.require_success("issue", name, "--amount", balance)

    def start_node(self, node: str) -> None:
        with (self.directory / f"{node}.log").open("ab") as log:
            self.processes[node] = subprocess.Popen(
                [self.node_programs.get(node, self.program), "node", "--dir", node],
                cwd=self.directory,
                env=self.build_environment(),
                stdout=log,
                stderr=log,
            )

    def stop_node(self, node: str, stop_signal: signal.Signals) -> int:
        """Return the exit code."""
        process = self.processes.pop(node)
        process.send_signal(stop_signal)
        reap_process(process)
        return process.returncode

    def kill_node(self, node: str) -> None:
        self.stop_node(node, signal.SIGKILL)

    def wipe_disk(self, node: str) -> None:
        shutil.rmtree(self.directory / node / "data")

    def restore_disk(self, node: str) -> bool:
        """Replace the data of `node` by its last backup, and return whether there is one."""
        self.wipe_disk(node)
        return self.run_command("restore", "--dir", node).returncode == 0

    def delete_id_index(self, node: str) -> None:
        shutil.rmtree(self.directory / node / "data" / "sequence-index")

    def start_nodes(self) -> None:
        for node in self.nodes:
            self.start_node(node)
        self.wait_until_ready()

    def stop_nodes(self) -> None:
        for process in self.processes.values():
            process.terminate()
            process.send_signal(signal.SIGCONT)
        while self.processes:
            reap_process(self.processes.popitem()[1])

    def restart_nodes(self, instant: datetime.datetime) -> None:
        """Stop all nodes, and start them with their clocks at `instant`."""
        self.stop_nodes()
        self.set_time(instant)
        for member in MEMBERS:
            self.require_success("member", "confirm-clock", "--dir", member)
        self.start_nodes()

    def wait_until_ready(self) -> None:
        deadline_s = time.monotonic() + _READY_TIMEOUT_S
        for node, process in list(self.processes.items()):
            while not self._is_ready(node):
                if process.poll() is not None or time.monotonic() > deadline_s:
                    log = (self.directory / f"{node}.log").read_text()[-1000:]
                    raise RuntimeError(f"{node} is not ready (exit code {process.poll()}): {log}")
                time.sleep(_POLL_INTERVAL_S)

    def make_change(self, *options: object, approvers: Sequence[str] = ()) -> None:
        name = f"change-{time.monotonic_ns()}"
        approvers = approvers or self.list_members()
        approvals = [f"{name}.{member}" for member in approvers]
        self.require_success("change", "propose", *options, "--output", name)
        for member, approval in zip(approvers, approvals, strict=True):
            self.require_success("change", "list", client=member)
            self.require_success("change", "approve", name, "--output", approval, client=member)
        # `submit` refuses a change until the validators have reported their state to each other.
        deadline_s = time.monotonic() + _READY_TIMEOUT_S
        while (result := self.run_command("change", "submit", name, *approvals)).returncode != 0:
            if time.monotonic() > deadline_s:
                raise RuntimeError(f"the change {options} failed: {result.stderr}")
            time.sleep(1)
        self.wait_until_ready()

    def get_host(self, node: str) -> str:
        return "127.0.0.1"

    def list_link_options(self, node: str) -> tuple[object, ...]:
        return "--base-port", self.get_base_port(node)

    def read_operator_page(self, node: str, path: str) -> bytes:
        url = f"http://{self.get_host(node)}:{self.get_base_port(node) + 3}/{path}"
        with _HTTP.open(url, timeout=5) as response:
            return bytes(response.read())

    def get_base_port(self, node: str) -> int:
        return self.base_port + PORTS_PER_NODE * self.nodes.index(node)

    def _is_ready(self, node: str) -> bool:
        try:
            self.read_operator_page(node, "ready")
        except OSError:
            return False
        return True
