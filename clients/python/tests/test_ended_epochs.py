"""What a client concludes from a change about the accounts and the nodes of the ended epoch."""

import subprocess
import time
from pathlib import Path

from test_proofs import apply_change

from vatrena import Client, Genesis, RevokeCredential, SecretKey

MEMBERS = ["member-0", "member-1"]


def run_command(binary: str, directory: Path, arguments: str) -> str:
    command = [binary, *arguments.split()]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, check=True).stdout


def test_client_derives_the_substitutes_of_taken_names(binary: str, devnet: Path) -> None:
    run_command(binary, devnet, "member init --dir bank-x --name bank-x --host 127.0.0.1")
    for name in ("issuer-usd", "bank-x"):
        run_command(binary, devnet, f"account open {name} --currency EUR --member member-2")
    run_command(binary, devnet, "pay --from alice --to issuer-usd --amount 2")
    run_command(binary, devnet, "pay --from issuer-usd --to bob --amount 1 --sequence 1")
    key = run_command(binary, devnet, "key generate issuer.key").strip()
    options = f"--add-currency USD:2={key} --add-member bank-x/descriptor.toml --suspend bank-x"
    apply_change(binary, devnet, options, MEMBERS)
    run_command(binary, devnet, "change export --output current.toml")
    genesis = Genesis.load_file(devnet / "current.toml")
    issuer, member = genesis.get_currency("USD").issuer, genesis.validators[3]
    assert [genesis.resolve_name(name) for name in ("issuer-usd", "bank-x", "alice")] == [
        issuer,
        member.name,
        "alice",
    ]
    with Client(genesis, timeout_s=100) as client:
        assert client.get_account(issuer).key.hex() == key
        assert client.get_account(member.name).key == member.admin_key
        assert client.find_receipt("issuer-usd", 1)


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
