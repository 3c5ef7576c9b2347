"""A verifier that has the record of a recovery refuses the abandoned blocks."""

import json
import shutil
import subprocess
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import pytest
from conftest import REPOSITORY, run_devnet

from vatrena import (
    Client,
    FeedCursor,
    FormatError,
    Genesis,
    SecretKey,
    SettlementReceipt,
    UnavailableError,
    VerificationError,
    verify_receipt_file,
)
from vatrena._borsh import decode_value
from vatrena.head_proof import HeadProof

VECTORS = json.loads((REPOSITORY / "test-vectors/recovery.json").read_text())
NETWORKS = [Genesis.parse_toml(text) for text in VECTORS["genesis_files"]]


@pytest.mark.parametrize("vector", VECTORS["receipts"], ids=lambda vector: vector["name"])
def test_receipt(vector: dict[str, Any]) -> None:
    for genesis, is_valid in zip(NETWORKS, vector["is_valid"], strict=True):
        with nullcontext() if is_valid else pytest.raises(VerificationError):
            verify_receipt_file(bytes.fromhex(vector["bytes"]), genesis)


@pytest.mark.xfail(strict=True, reason="its inputs are the same as without a recovery")
def test_verifier_without_the_decision_refuses_an_abandoned_receipt() -> None:
    vector = next(each for each in VECTORS["receipts"] if each["is_valid"] == [True, False])
    with pytest.raises(VerificationError):
        verify_receipt_file(bytes.fromhex(vector["bytes"]), NETWORKS[0])


@pytest.mark.parametrize("vector", VECTORS["head_proofs"])
def test_head_proof(vector: dict[str, Any]) -> None:
    proof = decode_value(HeadProof, bytes.fromhex(vector["bytes"]))
    for genesis, is_valid in zip(NETWORKS, vector["is_valid"], strict=True):
        with nullcontext() if is_valid else pytest.raises(VerificationError):
            proof.verify_height(bytes.fromhex(vector["nonce"]), genesis)


def test_client_continues_only_with_the_decision(binary: str, tmp_path: Path) -> None:
    directory, backup = tmp_path / "devnet", tmp_path / "backup"
    genesis_path, names = directory / "genesis.toml", [f"validator-{index}" for index in range(3)]

    def run_command(*arguments: str) -> None:
        subprocess.run([binary, "recovery", *arguments], cwd=directory, check=True)

    def send_payment(sequence: int) -> SettlementReceipt:
        key = SecretKey.load_file(directory / "keys/alice.key")
        with Client(genesis_path, timeout_s=120) as client:
            return client.send_payment(
                key, payer="alice", payee="bob", amount="1", currency="EUR", sequence=sequence
            ).receipt

    with run_devnet(binary, directory):
        kept = send_payment(1)
    shutil.copytree(directory, backup, symlinks=True)
    with run_devnet(binary, directory):
        abandoned = send_payment(2)
        with Client(genesis_path, timeout_s=120) as client:
            *_, page = client.read_feed(account="bob")
    shutil.rmtree(directory)
    backup.rename(directory)
    for name in names:
        run_command("inspect", f"--dir={name}", f"--output={name}.report")
    reports = [f"{name}.report" for name in names]
    run_command("decide", "--genesis=genesis.toml", "--output=decision", *reports)
    for option in [*(f"--dir={name}" for name in names), "--genesis=genesis.toml"]:
        run_command("apply", option, "decision")

    with run_devnet(binary, directory), Client(genesis_path, timeout_s=120) as client:
        kept.verify_receipt(client.genesis)
        with pytest.raises(VerificationError):
            abandoned.verify_receipt(client.genesis)
        assert client.find_receipt("alice", 2) is None
        continued = send_payment(3)
        entries = [entry for page in client.read_feed(account="bob") for entry in page.entries]
        assert [entry.transaction.id for entry in entries] == [
            kept.transaction.id,
            continued.transaction.id,
        ]
        for stale in (page.next_cursor, FeedCursor.parse_text(str(page.next_cursor))):
            with pytest.raises(FormatError, match="continue with cursor") as error:
                next(client.read_feed(account="bob", cursor=stale))
        rewound = FeedCursor.parse_text(str(error.value).split()[-1])
        pages = list(client.read_feed(account="bob", cursor=rewound))
        assert [entry for page in pages for entry in page.entries] == entries[1:]
        for cursor in (pages[-1].next_cursor, entries[-1].next_cursor, client.get_latest_cursor()):
            stored = FeedCursor.parse_text(str(cursor))
            assert not next(client.read_feed(account="bob", cursor=stored)).entries
        without_record = Genesis.parse_toml(genesis_path.read_text().split("[[recovery]]")[0])
        with Client(without_record, timeout_s=2) as outdated, pytest.raises(UnavailableError):
            outdated.get_balance("bob")
