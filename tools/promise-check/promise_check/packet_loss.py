"""Drops packets on the loopback device of a new network namespace. Needs root and nftables."""

import ctypes
import json
import os
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass

CONTROL_PORT_OFFSET, BULK_PORT_OFFSET, API_PORT_OFFSET = range(3)

_CLONE_NEWNET = 0x40000000
_PARTS_PER_PERCENT = 100


@dataclass(frozen=True)
class LossRule:
    """Applies to the connections that were accepted on `ports`."""

    ports: tuple[int, ...]
    percent: float
    directions: tuple[str, ...] = ("sport", "dport")
    """`sport` selects the packets from the listener, and `dport` those to it."""


class LossyLoopback:
    def __init__(self) -> None:
        """Move this thread, and each thread or process that it starts, into a new namespace."""
        if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET) != 0:
            cause = os.strerror(ctypes.get_errno())
            raise OSError(f"packet loss needs root: unshare(CLONE_NEWNET) failed: {cause}")
        self._namespace_id = _read_namespace_id()
        # With segmentation offload, one drop would discard up to 64 KiB.
        options = ["mtu", "1500", "gso_max_segs", "1"]
        subprocess.run(["ip", "link", "set", "lo", "up", *options], check=True)
        self._run_nft(
            "add table inet loss; add counter inet loss dropped;"
            "add chain inet loss input { type filter hook input priority 0; }"
        )

    def replace_rules(self, rules: Sequence[LossRule]) -> None:
        commands = [
            "add rule inet loss input meta l4proto { tcp, udp } "
            f"th {direction} {{ {', '.join(map(str, rule.ports))} }} "
            f"numgen random mod {100 * _PARTS_PER_PERCENT} "
            f"<= {round(rule.percent * _PARTS_PER_PERCENT) - 1} counter name dropped drop"
            for rule in rules
            for direction in rule.directions
        ]
        self._run_nft(";".join(["flush chain inet loss input", *commands]))

    def read_drop_count(self) -> int:
        items = json.loads(self._run_nft("list counter inet loss dropped"))["nftables"]
        return int(items[-1]["counter"]["packets"])

    def _run_nft(self, commands: str) -> bytes:
        if _read_namespace_id() != self._namespace_id:
            raise RuntimeError("the calling thread is outside the namespace of this LossyLoopback")
        return subprocess.check_output(["nft", "--json", commands])


def _read_namespace_id() -> str:
    return os.readlink("/proc/thread-self/ns/net")
