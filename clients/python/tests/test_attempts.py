"""Repetitions, denials and narrow credentials."""

import contextlib
import itertools
import json
import re
import subprocess
import time
import uuid
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
from conftest import REPOSITORY, run_devnet

from vatrena import (
    AccessDeniedError,
    Attribute,
    Client,
    ExpiredError,
    Outcome,
    OutcomeUnknownError,
    Pay,
    PaymentDetails,
    SecretKey,
    Settlement,
)


def run_command(binary: str, directory: Path, arguments: str) -> str:
    return subprocess.check_output([binary, *arguments.split()], cwd=directory, text=True)


def require_credentials(directory: Path) -> None:
    for path in directory.glob("validator-*/node.toml"):
        lines = [line for line in path.read_text().splitlines() if "anonymous_access" not in line]
        path.write_text("\n".join(["anonymous_access = false", *lines]))


def extract_legacy_network(binary: str, directory: Path) -> None:
    archive = REPOSITORY / "crates/cli/tests/fixtures/0.1.0/test-network.tar.gz"
    subprocess.run(["tar", "-x", "--no-same-owner", "-f", archive], cwd=directory, check=True)
    for index in range(3):
        run_command(binary, directory, f"member confirm-clock --dir validator-{index}")


def test_expired_repetition_with_an_added_id_finds_the_first_payment(devnet: Path) -> None:
    key, operation = SecretKey.load_file(devnet / "keys/alice.key"), Pay("bob", "EUR", 100)
    with Client(devnet / "genesis.toml") as client:
        details = PaymentDetails(0, None, "INV-17")
        first = client.sign_operation(key, "alice", 0, operation, details=details)
        assert client.submit_until_final(first).is_settled
        details = PaymentDetails(0, uuid.uuid4(), "INV-17")
        repetition = client.sign_operation(
            key, "alice", 0, operation, details=details, deadline=datetime.now(UTC)
        )
        client.timeout_s = 2
        with pytest.raises(OutcomeUnknownError):
            client.submit_until_final(repetition)
        client.timeout_s = 30
        settlement = client.cancel_transaction(key, repetition)
    assert (settlement.outcome, settlement.receipt.transaction.id) == (Outcome.SETTLED, first.id)


@pytest.mark.parametrize("attributes", [[], [Attribute("invoice", "17")]])
def test_repetition_with_a_list_of_attributes_returns_the_first_outcome(
    devnet: Path, attributes: Any
) -> None:
    key, details = (
        SecretKey.load_file(devnet / "keys/alice.key"),
        PaymentDetails(0, attributes=attributes),
    )
    with Client(devnet / "genesis.toml") as client:
        for _ in range(2):
            assert client.send_payment(
                key,
                payer="alice",
                payee="bob",
                amount="1",
                currency="EUR",
                sequence=1,
                details=details,
            ).is_settled


def test_own_settlements_of_an_even_committee_end_with_a_denial(
    binary: str, tmp_path: Path
) -> None:
    with run_devnet(binary, tmp_path, 4):
        run_command(binary, tmp_path, "credential issue reader --scope read-own")
    require_credentials(tmp_path)
    with run_devnet(binary, tmp_path, 4):
        credential = tmp_path / "reader.pem"
        with Client(tmp_path / "genesis.toml", credential=credential, timeout_s=20) as client:
            blocks = client.follow_own_settlements()
            next(blocks)
            run_command(binary, tmp_path, "credential revoke reader")
            with pytest.raises(AccessDeniedError):
                list(itertools.islice(blocks, 1_000))


def test_submit_scope_pays_a_settlement_account_on_a_legacy_network(
    binary: str, tmp_path: Path
) -> None:
    extract_legacy_network(binary, tmp_path)
    require_credentials(tmp_path)
    run_command(binary, tmp_path, "credential issue gateway --scope submit --member member-0")
    with (
        run_devnet(binary, tmp_path),
        Client(tmp_path / "genesis.toml", credential=tmp_path / "gateway.pem") as client,
    ):
        run_command(binary, tmp_path, "account open member-1.EUR --member member-1")
        text = run_command(binary, tmp_path, "member directory")
        routing_ids = iter(["BANKAAAA", "BANKBBBB", "BANKCCCC"])
        text = re.sub(r"routing_ids = .*", lambda _: f"routing_ids = ['{next(routing_ids)}']", text)
        (tmp_path / "directory.toml").write_text(re.sub("(?m)^the network has no.*", "", text))
        for index in range(2):
            run_command(binary, tmp_path, f"member approve directory.toml --member member-{index}")
        deadline_s = time.monotonic() + 60
        while client.get_directory() is None:
            assert time.monotonic() < deadline_s, "the directory was not adopted within 60 s"
            time.sleep(0.1)
        key = SecretKey.load_file(tmp_path / "keys/alice.key")
        settlement = client.send_payment(
            key, payer="alice", payee="member-1.EUR", amount="1", currency="EUR", sequence=77
        )
    assert settlement.is_settled


def test_repetition_returns_the_first_outcome_after_an_admission(
    binary: str, tmp_path: Path
) -> None:
    def send_payment(sequence: int) -> Settlement:
        key = SecretKey.load_file(tmp_path / "keys/alice.key")
        with Client(tmp_path / "genesis.toml", timeout_s=100) as client:
            client.get_balance("alice")
            return client.send_payment(
                key,
                payer="alice",
                payee="bank-x.EUR",
                amount="1",
                currency="EUR",
                sequence=sequence,
            )

    extract_legacy_network(binary, tmp_path)
    with run_devnet(binary, tmp_path):
        run_command(binary, tmp_path, "account open bank-x.EUR --member member-1 --timeout 100")
        assert send_payment(77).is_settled
        for arguments in (
            "member init --dir bank-x --name bank-x --host 127.0.0.1 --base-port 23900",
            "change propose --output change.toml --add-member bank-x/descriptor.toml",
            "change approve change.toml --member member-0 --output 0.approval",
            "change approve change.toml --member member-1 --output 1.approval",
        ):
            run_command(binary, tmp_path, arguments)
        command = [
            binary,
            "change",
            "submit",
            "--timeout=100",
            "change.toml",
            "0.approval",
            "1.approval",
        ]
        deadline_s = time.monotonic() + 100
        # It exits with 1, and sends nothing, while a validator is starting.
        while exit_code := subprocess.run(command, cwd=tmp_path, check=False).returncode:
            assert exit_code == 1
            assert time.monotonic() < deadline_s, "the change was not submitted within 100 s"
            time.sleep(0.1)
        repetition = send_payment(77)
        assert (repetition.outcome, repetition.is_repeated) == (Outcome.SETTLED, True)
        assert send_payment(78).outcome is Outcome.FOREIGN_ACCOUNT


def test_payment_under_a_skipped_sequence_is_rejected(binary: str, devnet: Path) -> None:
    command = "pay --from alice --to bob --amount 1 --json"
    first, _, last = (
        json.loads(run_command(binary, devnet, command))["sequence"] for _ in range(3)
    )
    key = SecretKey.load_file(devnet / "keys/alice.key")
    with Client(devnet / "genesis.toml") as client, contextlib.suppress(ExpiredError):
        sequence = next(
            item for item in range(first, last) if not client.find_receipt("alice", item)
        )
        settlement = client.send_payment(
            key, payer="alice", payee="bob", amount="1", currency="EUR", sequence=sequence
        )
        assert not settlement.is_settled
