"""Members in the network namespaces of `run-combined`, with object stores and a Byzantine node."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from promise_check.scenarios import Scenario

from .network import FOLLOWER, LYING_MEMBER, MEMBERS, Network

JOINING_MEMBER = "bank-e"
_CLIENT_HOST = "clients"
_HOSTS = (*MEMBERS, FOLLOWER, JOINING_MEMBER, _CLIENT_HOST)
_LYING_INDEX = MEMBERS.index(LYING_MEMBER)
_S3_PORT = 8443
_S3_SERVICES = ("master", "volume", "filer", "s3")
_S3_CREDENTIALS = {"accessKey": "node", "secretKey": "secret"}
_WAIT_TIMEOUT_S = 240


def wait_until(description: str, predicate: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + _WAIT_TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"expected within {_WAIT_TIMEOUT_S} s: {description}")
        time.sleep(0.3)


def wait_for_ready_version(network: Network, validator_count: int) -> str:
    """Return the later protocol version for which every validator is ready."""
    pattern = rf"({validator_count}) of \1 validators are ready for protocol version (\d+)"
    matches: list[tuple[str, str]] = []

    def read_readiness() -> bool:
        matches.extend(re.findall(pattern, network.run_command("change", "list").stdout))
        return bool(matches)

    wait_until("every validator is ready for a later protocol version", read_readiness)
    return matches[0][1]


@dataclass
class NamespaceNetwork(Network):
    namespace_prefix: str = ""
    link_mbit_s: int = 100
    behavior: str | None = None
    """That of `LYING_MEMBER`, whose node is `vatrena-bench validator`. `None` is honest."""

    def get_host(self, node: str) -> str:
        return f"192.0.2.{_HOSTS.index(node) + 1}"

    def list_link_options(self, node: str) -> tuple[object, ...]:
        return *super().list_link_options(node), "--bulk-mbit-s", self.link_mbit_s

    def build_environment(self, time_zone: str = "UTC") -> dict[str, str]:
        certificate_path = str(self.directory / "s3" / "ca.pem")
        overrides = {"LD_PRELOAD": "", "SSL_CERT_FILE": certificate_path}
        return super().build_environment(time_zone) | overrides

    def prepare_adversary(self) -> str:
        """Give `LYING_MEMBER` the voting key that `vatrena-bench` lies with, and return that."""
        directory = self.directory / "adversary"
        directory.mkdir()
        scenario = Scenario("adversary", 1, len(MEMBERS), duration_s=10)
        scenario.add_byzantine_fault([_LYING_INDEX], 1, "silent")
        workload = scenario.format_workload(rate=1).partition("[network]")[0]
        (directory / "workload.toml").write_text(workload)
        (directory / "hosts.txt").write_text("127.0.0.1 both\n")
        command = [
            _locate_benchmark(self.program),
            "generate",
            "workload.toml",
            "--hosts=hosts.txt",
        ]
        subprocess.run([*command, "--dir=."], cwd=directory, check=True, stdout=subprocess.DEVNULL)
        node_directory = directory / f"validator-{_LYING_INDEX}"
        shutil.move(node_directory / "node.key", self.directory / LYING_MEMBER / "node-2.key")
        shutil.rmtree(node_directory)
        node_directory.symlink_to(self.directory / LYING_MEMBER)
        shutil.copy(self.directory / "genesis.toml", directory)
        return self.require_success("key", "show", f"{LYING_MEMBER}/node-2.key").split()[-1]

    def start_node(self, node: str) -> None:
        program = self.node_programs.get(node, self.program)
        command = [str(program), "node", f"--dir={node}"]
        if node == LYING_MEMBER:
            options = "--dir=adversary", f"--index={_LYING_INDEX}"
            command = [_locate_benchmark(program), "validator", *options]
        with (self.directory / f"{node}.log").open("ab") as log:
            self.processes[node] = subprocess.Popen(
                ["ip", "netns", "exec", f"{self.namespace_prefix}-{_HOSTS.index(node)}", *command],
                bufsize=0,
                cwd=self.directory,
                env=self.build_environment(),
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
            )
        if node == LYING_MEMBER:
            self.set_behavior(self.behavior)

    def set_behavior(self, behavior: str | None) -> None:
        self.behavior = behavior
        fault = {"kind": "byzantine", "behavior": behavior, "validators": [_LYING_INDEX]}
        faults = [fault | {"start_s": 0, "end_s": 0}] if behavior else []
        if process := self.processes.get(LYING_MEMBER):
            assert process.stdin
            process.stdin.write(json.dumps(faults).encode() + b"\n")

    def count_lies(self) -> int:
        path = self.directory / "adversary" / f"validator-{_LYING_INDEX}.lies.json"
        return sum(json.loads(path.read_text()).values()) if path.exists() else 0

    def list_client_genesis_files(self) -> list[Path]:
        paths = [self.directory / "genesis.toml", *self.directory.glob("bank-*/genesis.toml")]
        return [path for path in paths if path.parent.name not in self.nodes]

    def set_attached(self, node: str, is_attached: bool) -> None:
        """A detached node's packets are dropped, and its connections stay open."""
        command = ["ip", "-n", f"{self.namespace_prefix}-switch", "link", "set"]
        bridge = ["master", "switch"] if is_attached else ["nomaster"]
        subprocess.run([*command, f"port{_HOSTS.index(node)}", *bridge], check=True)

    def read_status(self, node: str) -> dict[str, Any]:
        """Return `/status`, or an empty dictionary if the node does not answer."""
        try:
            return dict(json.loads(self.read_operator_page(node, "status")))
        except OSError:
            return {}

    def configure_node(self, node: str) -> None:
        """Make a short run evict its log, to an S3 server or, on every third host, a directory."""
        path = f"{node}/node.toml"
        address = f"{self.get_host(node)}:{self.get_base_port(node) + 3}"
        settings = {"segment_mib": 1, "disk_budget_mib": 64, "min_free_disk_mib": 8}
        settings |= {"batch_cache_mib": 1, "api_threads": 1, "snapshot_interval_blocks": 128}
        for key, value in (settings | {"operator_listen": address}).items():
            self.set_option(path, key, value)
        table = (
            f'location = "../store-{node}"'
            if _HOSTS.index(node) % 3 == 1
            else f'location = "s3://ledger/{node}"\ncredentials_file = "../s3/credentials.toml"\n'
            f'endpoint = "https://{self.get_host(_CLIENT_HOST)}:{_S3_PORT}"'
        )
        with (self.directory / path).open("a") as file:
            file.write(f"[store]\n{table}\nseal_interval_s = 2\nbackup_interval_s = 5\n")
        wait_until(
            f"`store init` succeeds for {node}",
            lambda: self.run_command("store", "init", "--dir", node).returncode == 0,
        )

    @contextlib.contextmanager
    def run_s3_server(self) -> Iterator[subprocess.Popen[bytes]]:
        directory, host = self.directory / "s3", self.get_host(_CLIENT_HOST)
        directory.mkdir()
        request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
        for options in (
            "-subj /CN=ca -keyout ca.key -out ca.pem",
            "-subj /CN=s3 -keyout s3.key -out s3.pem -CA ca.pem -CAkey ca.key "
            f"-addext subjectAltName=IP:{host} -addext basicConstraints=CA:FALSE",
        ):
            arguments = f"{request} {options}".split()
            subprocess.run(arguments, cwd=directory, check=True, capture_output=True)
        identity = {"name": "node", "credentials": [_S3_CREDENTIALS], "actions": ["Admin"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        (directory / "credentials.toml").touch(0o600)
        (directory / "credentials.toml").write_text(
            'access_key_id = "{accessKey}"\nsecret_access_key = "{secretKey}"\n'.format_map(
                _S3_CREDENTIALS
            )
        )
        # The server names its sockets in /tmp by these ports, so concurrent runs need their own.
        first_port = 10_000 + len(_S3_SERVICES) * (os.getpid() % 2_400)
        ports = (f"-{name}.port={port} " for port, name in enumerate(_S3_SERVICES, first_port))
        command = (
            f"weed server -dir=. -ip={host} -ip.bind={host} -master.telemetry=false "
            "-master.volumeSizeLimitMB=256 -volume.max=100 -volume.minFreeSpace=0 "
            f"-s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.port.https={_S3_PORT} "
            f"-s3.cert.file=s3.pem -s3.key.file=s3.key {''.join(ports)}"
            "-s3.localSocket=s3.sock -filer.localSocket=filer.sock"
        )
        with (
            (directory / "weed.log").open("wb") as log,
            subprocess.Popen(command.split(), cwd=directory, stdout=log, stderr=log) as server,
        ):
            try:
                yield server
            finally:
                server.kill()

    def _is_ready(self, node: str) -> bool:
        return bool(node == LYING_MEMBER and self.behavior) or super()._is_ready(node)


def _locate_benchmark(program: Path) -> str:
    return str(program.with_name("vatrena-bench"))
