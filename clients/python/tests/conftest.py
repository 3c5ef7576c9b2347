"""Fixtures: the shared test vectors, and a local network of real validators."""

import contextlib
import json
import os
import random
import select
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

REPOSITORY = Path(__file__).parents[3]
VECTORS: dict[str, Any] = json.loads((REPOSITORY / "test-vectors/v1.json").read_text())
VECTORS_2: dict[str, Any] = json.loads((REPOSITORY / "test-vectors/v2.json").read_text())
ASSERTION_VECTORS: dict[str, Any] = json.loads(
    (REPOSITORY / "test-vectors/assertions.json").read_text()
)
VECTORS_3: dict[str, Any] = json.loads((REPOSITORY / "test-vectors/v3.json").read_text())

_MAX_START_ATTEMPTS = 5
_START_TIMEOUT_S = 120
_SLOT_BASE_PORTS = range(24_000, 32_000, 32)


@pytest.fixture(scope="session")
def binary() -> str:
    path = shutil.which(os.environ.get("VATRENA_BINARY", REPOSITORY / "target/debug/vatrena"))
    assert path, "run `cargo build -p vatrena`, or set VATRENA_BINARY"
    return path


@pytest.fixture
def devnet(binary: str, tmp_path: Path) -> Iterator[Path]:
    """The directory of a running network of three validators."""
    with run_devnet(binary, tmp_path):
        yield tmp_path


@contextlib.contextmanager
def reserve_port_slot() -> Iterator[int]:
    """Yield the first of 32 ports, with the lock of the Rust tests' `PortReservation`."""
    with socket.socket(socket.AF_UNIX) as lock:
        for base_port in random.sample(_SLOT_BASE_PORTS, len(_SLOT_BASE_PORTS)):
            with contextlib.suppress(OSError):
                lock.bind(f"\0vatrena-ports-{base_port}")
                break
        else:
            raise RuntimeError(f"every port slot in {_SLOT_BASE_PORTS} is reserved")
        yield base_port


@contextlib.contextmanager
def run_devnet(
    binary: str, directory: Path, validator_count: int = 3, options: tuple[str, ...] = ()
) -> Iterator[None]:
    for _ in range(_MAX_START_ATTEMPTS):
        command = [binary, "devnet", f"--validators={validator_count}", f"--dir={directory}"]
        with (
            reserve_port_slot() as base_port,
            subprocess.Popen(
                [*command, f"--base-port={base_port}", *options], stdout=subprocess.PIPE, text=True
            ) as process,
        ):
            assert process.stdout
            try:
                assert select.select([process.stdout], [], [], _START_TIMEOUT_S)[0], "not ready"
                # The devnet exits without a line if one of its ports is taken.
                if process.stdout.readline().startswith("ready"):
                    yield
                    return
            finally:
                process.terminate()
    # Not `pytest.fail`, whose exception an expected failure may accept.
    raise RuntimeError(f"the devnet did not start in {_MAX_START_ATTEMPTS} attempts")
