"""Names and credential files as operators set them up."""

import socket
import subprocess
import threading
from pathlib import Path

import pytest

from vatrena import Client
from vatrena._connection import Connection


def test_files_may_start_with_a_byte_order_mark(binary: str, devnet: Path) -> None:
    subprocess.run(
        [binary, "credential", "issue", "reader", "--scope=read-own"], cwd=devnet, check=True
    )
    for path in [devnet / "genesis.toml", devnet / "reader.pem"]:
        path.write_text(path.read_text(), encoding="utf-8-sig")
    with Client(devnet / "genesis.toml", credential=devnet / "reader.pem") as client:
        assert client.get_balance("alice") == 1_000_000


def test_name_resolution_ends_with_the_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    is_finished = threading.Event()
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: is_finished.wait(60))
    with pytest.raises(ConnectionError, match="no answer for validator"):
        Connection("validator.invalid:7402", bytes(32), 0.1)
    is_finished.set()
