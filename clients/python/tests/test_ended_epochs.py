"""What a client concludes from a change about the accounts and the nodes of the ended epoch."""

import subprocess
import time
from pathlib import Path
from typing import Any

import pytest
from test_proofs import apply_change

from vatrena import Client, Genesis, RevokeCredential, SecretKey, UnavailableError
from vatrena._connection import Connection

MEMBERS = ["member-0", "member-1"]


def run_command(binary: str, directory: Path, arguments: str) -> str:
    command = [binary, *arguments.split()]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, check=True).stdout


def test_receipt_of_a_displaced_account_is_refused(
    binary: str, devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    run_command(binary, devnet, "account open issuer-usd --currency EUR --member member-2")
    run_command(binary, devnet, "pay --from alice --to issuer-usd --amount 2")
    run_command(binary, devnet, "pay --from issuer-usd --to bob --amount 1 --sequence 1")
    responses: list[Any] = []
    call_method = Connection.call_method

    def replay_settlement(connection: Connection, method: str, *arguments: Any) -> Any:
        if method != "GetSettlement":
            return call_method(connection, method, *arguments)
        if not responses:
            responses.append(call_method(connection, method, *arguments))
        return responses[0]

    monkeypatch.setattr(Connection, "call_method", replay_settlement)
    assert Client(Genesis.load_file(devnet / "genesis.toml")).find_receipt("issuer-usd", 1)
    key = run_command(binary, devnet, "key generate issuer.key").strip()
    apply_change(binary, devnet, f"--add-currency USD:2={key}", MEMBERS)
    run_command(binary, devnet, "change export --output current.toml")
    client = Client(Genesis.load_file(devnet / "current.toml"), timeout_s=3)
    with pytest.raises(UnavailableError, match="earlier account named issuer-usd"):
        client.find_receipt("issuer-usd", 1)


def test_revocation_waits_for_the_delay_of_the_ended_epoch(binary: str, devnet: Path) -> None:
    apply_change(binary, devnet, "--set max_clock_skew_ms=2000", MEMBERS)
    run_command(binary, devnet, "change export --output current.toml")
    genesis = Genesis.load_file(devnet / "current.toml")
    started_at_s = time.monotonic()
    apply_change(binary, devnet, "--set max_clock_skew_ms=1000", MEMBERS)
    key = SecretKey.load_file(devnet / "keys/member-0.key")
    client = Client(genesis, timeout_s=100)
    revocation = client.sign_operation(key, "member-0", 1, RevokeCredential(7))
    assert client.submit_transactions([revocation])[0].is_settled
    elapsed_ms = 1_000 * (time.monotonic() - started_at_s)
    assert elapsed_ms >= genesis.parameters.compute_revocation_delay_ms()
