"""Fixtures: the shared test vectors, and a local network of real validators."""

import contextlib
import json
import os
import random
import select
import shutil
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
def run_devnet(
    binary: str, directory: Path, validator_count: int = 3, options: tuple[str, ...] = ()
) -> Iterator[None]:
    for _ in range(_MAX_START_ATTEMPTS):
        port = str(random.randrange(24_000, 32_000))
        command = [binary, "devnet", f"--validators={validator_count}", f"--dir={directory}"]
        command += [f"--base-port={port}", *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout
            try:
                assert select.select([process.stdout], [], [], _START_TIMEOUT_S)[0], "not ready"
                # The devnet exits without a line if one of its ports is taken.
                if process.stdout.readline().startswith("ready"):
                    yield
                    return
            finally:
                process.terminate()
    pytest.fail("the devnet did not start")
