"""Only a proof or a quorum yields a final answer."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import run_devnet

from vatrena import Client, SecretKey, Settlement, UnavailableError
from vatrena._connection import Connection


def pay_bob(client: Client, directory: Path, **arguments: Any) -> Settlement:
    key = SecretKey.load_file(directory / "keys/alice.key")
    arguments = {"amount": "1", **arguments}
    return client.send_payment(key, payer="alice", payee="bob", currency="EUR", **arguments)


def apply_change(binary: str, directory: Path, options: str, members: list[str]) -> None:
    approvals = [f"{member}.approval" for member in members]
    commands = [f"change propose --output change.toml {options}"]
    for member, approval in zip(members, approvals, strict=True):
        commands.append(f"change approve change.toml --member {member} --output {approval}")
    commands.append(f"change submit --timeout 100 change.toml {' '.join(approvals)}")
    deadline_s = time.monotonic() + 100
    while commands:
        command = [binary, *commands[0].split()]
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
        # `change submit` sends nothing while a validator still starts the previous epoch.
        if "leaves no live quorum" not in result.stderr or time.monotonic() > deadline_s:
            assert result.returncode == 0, result.stderr
            commands.pop(0)


def test_half_of_the_committee_cannot_prove_an_absence(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    call_method = Connection.call_method

    def drop_last_signature(connection: Connection, method: str, *arguments: Any) -> Any:
        response = call_method(connection, method, *arguments)
        if method == "GetSettlement":
            response.absence.remaining_signatures = b""
        return response

    with run_devnet(binary, tmp_path, 4), Client(tmp_path / "genesis.toml") as client:
        assert client.find_receipt("alice", 1) is None
        assert list(client.read_feed(account="alice"))
        monkeypatch.setattr(Connection, "call_method", drop_last_signature)
        client.timeout_s = 3
        with pytest.raises(UnavailableError, match="2 signatures, expected 3"):
            client.find_receipt("alice", 1)


def test_own_settlements_are_merged_from_a_quorum_of_the_current_committee(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    open_stream, stream_count = Connection.open_stream, 0

    @contextlib.contextmanager
    def omit_from_first_streams(connection: Connection, *arguments: Any) -> Iterator[Any]:
        nonlocal stream_count
        stream_count += 1
        is_faulty = stream_count <= 2
        with open_stream(connection, *arguments) as responses:
            yield (item for item in responses if not (is_faulty and item.HasField("settlement")))

    with run_devnet(binary, tmp_path, 4), Client(tmp_path / "genesis.toml") as payer:
        members = ["member-0", "member-1", "member-2"]
        apply_change(binary, tmp_path, "--suspend member-3", members)
        payer.get_balance("bob")
        with Client(payer.genesis) as client:
            assert client.genesis.get_quorum() == 2
            apply_change(binary, tmp_path, "--resume member-3", members[:2])
            height = pay_bob(payer, tmp_path, sequence=1).height
            monkeypatch.setattr(Connection, "open_stream", omit_from_first_streams)
            block = next(client.follow_own_settlements(height))
    assert [transaction.body.payer for transaction, _ in block.results] == ["alice"]
