"""The faults and the operators' procedures of the combined campaign.

Each stays within the fault model. A lost or old disk counts as Byzantine, so with four members it
excludes a Byzantine validator. More than f nodes fail only while every node is honest.
"""

import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from promise_check.history import Findings

from .namespace_network import JOINING_MEMBER, NamespaceNetwork, wait_for_ready_version, wait_until
from .network import FOLLOWER, LYING_MEMBER, MEMBERS

_BEHAVIORS = (
    *("equivocate", "withhold_body", "vary_body", "slow_leader", "censor", "false_ack"),
    *("bad_sync", "bad_sync", "stale_read", "stale_read", "junk_headers", "delay_finality"),
)
_AVAILABILITY_TTL_S = 11
_MAX_ELECTION_COUNT = 12


class Incidents:
    def __init__(
        self,
        network: NamespaceNetwork,
        s3_server: subprocess.Popen[bytes],
        generator: random.Random,
        findings: Findings,
        new_program: Path | None,
    ) -> None:
        """Without `new_program`, the upgrade is a rehearsal with `test_protocol`."""
        self._new_program = new_program
        self._network, self._s3_server = network, s3_server
        self._random, self._counts = generator, findings.counts
        self._decision_name: str | None = None

    def draw_schedule(self, count: int) -> list[Callable[[], None]]:
        """Return `count` incidents. A member joins in the first third."""
        repeatable = [
            *(self.kill_nodes, self.pause_nodes, self.detach_nodes, self.pause_s3_server),
            *(self.wipe_disk, self.roll_back_disk, self.restore_across_change),
            *(self.replace_keys_of_detached_node, self.recover_network, self.mount_volume_late),
        ]
        schedule = [self.upgrade_under_lying_leader]
        while len(schedule) < count - 1:
            schedule += self._random.sample(repeatable, len(repeatable))
        schedule = self._random.sample(schedule[: count - 1], count - 1)
        schedule.insert(self._random.randint(0, count // 3), self.admit_member)
        return schedule

    def run_incident(self, incident: Callable[[], None]) -> None:
        self._counts[f"incident {incident.__name__}"] += 1
        incident()
        self._network.set_behavior(None)
        self._network.wait_until_ready()
        for node in self._network.nodes:
            self._wait_for_whole_log(node)

    def kill_nodes(self) -> None:
        nodes = self._select_failing_nodes()
        for node in nodes:
            self._network.kill_node(node)
        for node in nodes:
            time.sleep(self._random.uniform(0, 2))
            self._network.start_node(node)

    def pause_nodes(self) -> None:
        processes = [self._network.processes[node] for node in self._select_failing_nodes()]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        for process in processes:
            time.sleep(self._random.uniform(0, 10 / len(processes)))
            process.send_signal(signal.SIGCONT)

    def detach_nodes(self) -> None:
        nodes = self._select_failing_nodes()
        for node in nodes:
            self._network.set_attached(node, False)
        for node in nodes:
            time.sleep(self._random.uniform(2, 16 / len(nodes)))
            self._network.set_attached(node, True)

    def pause_s3_server(self) -> None:
        self._s3_server.send_signal(signal.SIGSTOP)
        self.kill_nodes()
        time.sleep(self._random.uniform(3, 15))
        self._s3_server.send_signal(signal.SIGCONT)

    def wipe_disk(self) -> None:
        node = self._select_node_for_disk_loss()
        self._network.kill_node(node)
        self._network.wipe_disk(node)
        self._restart_after_disk_loss(node)

    def roll_back_disk(self) -> None:
        """Return `data` to a copy that precedes a change, while the object store stays current."""
        network, node = self._network, self._select_node_for_disk_loss()
        data, copy = network.directory / node / "data", network.directory / "old-data"
        network.kill_node(node)
        subprocess.run(["cp", "-a", data, copy], check=True)
        network.start_node(node)
        self._change_parameter()
        time.sleep(self._random.uniform(0, 8))
        network.kill_node(node)
        network.wipe_disk(node)
        copy.rename(data)
        self._restart_after_disk_loss(node)

    def mount_volume_late(self) -> None:
        """Run a node on an empty mount point, and then on the volume. It may refuse the first."""
        network, node = self._network, self._select_node_for_disk_loss()
        data, volume = network.directory / node / "data", network.directory / "volume"
        network.kill_node(node)
        mount_point = self._random.choice([data, *sorted(filter(Path.is_dir, data.iterdir()))])
        print(f"  {mount_point.name}", flush=True)
        mount_point.rename(volume)
        mount_point.mkdir()
        network.start_node(node)
        time.sleep(self._random.uniform(2, 15))
        network.kill_node(node)
        shutil.rmtree(mount_point)
        volume.rename(mount_point)
        self._restart_after_disk_loss(node)

    def restore_across_change(self) -> None:
        network, node = self._network, self._select_node_for_disk_loss()
        wait_until(
            f"{node} has a backup",
            lambda: (network.read_status(node).get("store") or {}).get("backup_height"),
        )
        network.kill_node(node)
        network.wipe_disk(node)
        # Beside a Byzantine validator, too few others may be ready for `change submit`.
        behavior = network.behavior
        network.set_behavior(None)
        self._change_parameter()
        network.set_behavior(behavior)
        network.require_success("restore", "--dir", node)
        self._restart_after_disk_loss(node)

    def replace_keys_of_detached_node(self) -> None:
        network, node = self._network, self._random.choice(MEMBERS[:-1])
        path = f"{node}/node-{time.monotonic_ns()}.key"
        key = network.require_success("key", "generate", path).split()[-1]
        network.set_attached(node, False)
        process = network.processes.pop(node)
        try:
            network.make_change(f"--validator-key={node}={key}")
        finally:
            network.processes[node] = process
        network.set_attached(node, True)

    def recover_network(self) -> None:
        """Follow docs/recovery.md after too few lost disks to lose a committed block."""
        network, validators = self._network, self._list_validators()
        for node in network.nodes:
            network.kill_node(node)
        for node in self._random.sample(validators, (len(validators) - 1) // 2):
            network.wipe_disk(node)
            network.require_success("restore", "--dir", node)
        prefix = f"recovery-{time.monotonic_ns()}"
        reports = [f"{prefix}.{node}" for node in network.nodes]
        for node, report in zip(network.nodes, reports, strict=True):
            network.require_success("recovery", "inspect", "--dir", node, "--output", report)
        options = "--genesis=genesis.toml", "--output", prefix
        print(network.require_success("recovery", "decide", *options, *reports), flush=True)
        self._decision_name = prefix
        for node in network.nodes:
            network.require_success("recovery", "apply", "--dir", node, prefix)
            network.start_node(node)
        for path in network.list_client_genesis_files():
            network.require_success("recovery", "apply", "--genesis", path, prefix)

    def admit_member(self) -> None:
        network, member = self._network, JOINING_MEMBER
        network.nodes.append(member)
        network.require_success(
            *("member", "init", "--dir", member, "--name", member),
            *("--host", network.get_host(member), *network.list_link_options(member)),
        )
        self._start_lying()
        network.make_change(f"--add-member={member}/descriptor.toml", f"--suspend={member}")
        network.require_success("change", "export", "--output=current.toml")
        chain_id = network.read_status(MEMBERS[0])["chain_id"]
        options = "--genesis=current.toml", f"--chain-id={chain_id}"
        network.require_success("member", "join", "--dir", member, *options)
        network.configure_node(member)
        if network.get_option(f"{MEMBERS[0]}/node.toml", "test_protocol"):
            network.set_option(f"{member}/node.toml", "test_protocol", True)
        if self._decision_name:
            network.require_success("recovery", "apply", "--dir", member, self._decision_name)
        network.start_node(member)
        self._wait_for_whole_log(member)
        network.make_change(f"--resume={member}")

    def upgrade_under_lying_leader(self) -> None:
        """Follow docs/upgrades.md. The Byzantine validator leads when each restart begins."""
        network = self._network
        for node in self._random.sample(network.nodes, len(network.nodes)):
            network.set_behavior(None)
            self._elect_lying_member()
            self._start_lying()
            time.sleep(self._random.uniform(0, 0.5))
            if self._new_program:
                network.node_programs[node] = self._new_program
            else:
                network.set_option(f"{node}/node.toml", "test_protocol", True)
            self._restart_gracefully(node)
        network.program = self._new_program or network.program
        network.set_behavior(None)
        version = wait_for_ready_version(network, len(self._list_validators()))
        self._elect_lying_member()
        self._start_lying()
        network.make_change(f"--protocol-version={version}")

    def _elect_lying_member(self) -> None:
        for _ in range(_MAX_ELECTION_COUNT):
            self._network.wait_until_ready()
            index = self._network.read_status(MEMBERS[0]).get("leader")
            leader = None if index is None else self._list_validators()[index]
            if leader == LYING_MEMBER:
                self._counts["steps under a Byzantine leader"] += 1
                return
            self._restart_gracefully(leader or MEMBERS[0])

    def _restart_gracefully(self, node: str) -> None:
        process = self._network.processes[node]
        process.terminate()
        if process.wait() != 0:
            raise RuntimeError(f"{node} exited with {process.returncode} after SIGTERM")
        self._network.start_node(node)

    def _list_validators(self) -> list[str]:
        return [node for node in self._network.nodes if node != FOLLOWER]

    def _start_lying(self) -> None:
        self._network.set_behavior(self._random.choice(_BEHAVIORS))
        print(f"  {LYING_MEMBER}: {self._network.behavior}", flush=True)

    def _select_failing_nodes(self) -> list[str]:
        nodes = self._network.nodes
        count = self._random.choice([1, 1, self._random.randint(2, len(nodes))])
        if count == 1:
            self._start_lying()
        selection = self._random.sample(nodes, count)
        print(f"  {selection}", flush=True)
        return selection

    def _select_node_for_disk_loss(self) -> str:
        if JOINING_MEMBER in self._network.nodes:
            self._start_lying()
        node = self._random.choice(self._network.nodes)
        print(f"  {node}", flush=True)
        return node

    def _restart_after_disk_loss(self, node: str) -> None:
        self._network.start_node(node)
        if self._random.randrange(2):
            time.sleep(self._random.uniform(0.3, 4))
            self._network.kill_node(node)
            self._network.start_node(node)
        time.sleep(_AVAILABILITY_TTL_S)
        if node != LYING_MEMBER:
            self._wait_for_whole_log(node)

    def _change_parameter(self) -> None:
        self._counts["changes of a parameter"] += 1
        skew_ms = 1000 + self._counts["changes of a parameter"]
        self._network.make_change(f"--set=max_clock_skew_ms={skew_ms}")

    def _wait_for_whole_log(self, node: str) -> None:
        def has_whole_log() -> bool:
            if (code := self._network.processes[node].poll()) is not None:
                raise RuntimeError(f"{node} exited unasked with {code}")
            status = self._network.read_status(node)
            is_current = bool(status) and status["api"]["read_refusal"] is None
            return is_current and status["missing_heights"] is None

        wait_until(f"{node} is current and has the whole log", has_whole_log)
