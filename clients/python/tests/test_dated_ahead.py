"""A network whose log is dated ahead of its clocks, after one start with wrong ones."""

from pathlib import Path

import pytest
from conftest import run_devnet
from test_proofs import pay_bob, shift_child_clocks

from vatrena import Client, ExpiredError, Pay, SecretKey


def test_payment_without_a_deadline_settles(binary: str, tmp_path: Path) -> None:
    with pytest.MonkeyPatch.context() as monkeypatch:
        shift_child_clocks(monkeypatch, 7_200)
        with run_devnet(binary, tmp_path):
            pass
    with run_devnet(binary, tmp_path), Client(tmp_path / "genesis.toml") as client:
        for sequence in (1, 2):
            settlement = pay_bob(client, tmp_path, sequence=sequence)
            assert settlement.is_settled
            assert not settlement.is_repeated


def test_cancellation_takes_effect(binary: str, tmp_path: Path) -> None:
    with pytest.MonkeyPatch.context() as monkeypatch:
        shift_child_clocks(monkeypatch, 7_200)
        with run_devnet(binary, tmp_path):
            pass
    with run_devnet(binary, tmp_path), Client(tmp_path / "genesis.toml") as client:
        key = SecretKey.load_file(tmp_path / "keys/alice.key")
        transaction = client.sign_operation(key, "alice", 1, Pay("bob", "EUR", 1))
        with pytest.raises(ExpiredError):
            client.cancel_transaction(key, transaction)
