"""Ids, account names and deadlines, as callers give them."""

import os
import signal
import subprocess
import uuid
from contextlib import nullcontext
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest
from conftest import run_devnet

from vatrena import (
    Client,
    ExpiredError,
    FormatError,
    Outcome,
    OutcomeUnknownError,
    Pay,
    PaymentDetails,
    QuotaExceededError,
    SecretKey,
    Settlement,
    WithheldError,
)
from vatrena._connection import Connection
from vatrena._input import normalize_account
from vatrena.v1 import ledger_pb2


def send_payment(client: Client, devnet: Path, payer: str = "alice", **options: Any) -> Settlement:
    key = SecretKey.load_file(devnet / "keys" / f"{payer}.key")
    return client.send_payment(key, payer=payer, payee="bob", amount="1", currency="EUR", **options)


def test_every_spelling_of_an_id_names_one_payment(devnet: Path, binary: str) -> None:
    with Client(devnet / "genesis.toml") as client:
        uetr = uuid.uuid4()
        first = send_payment(client, devnet, details=PaymentDetails(0, uetr, "Caf\u00e9 1"))
        repeated = send_payment(client, devnet, details=PaymentDetails(0, uetr, " Cafe\u0301 1 "))
        assert (repeated.is_settled, repeated.is_repeated) == (True, True)
        for payment_id in (str(uetr), str(uetr).upper(), "Cafe\u0301 1\t"):
            receipt = client.find_payment("member-0", payment_id)
            assert receipt
            assert receipt.transaction == first.receipt.transaction
        arguments = ["pay", "--from=alice", "--to=bob", "--amount=1", "--reference=Caf\u00e9 1 "]
        subprocess.run([binary, *arguments, f"--uetr={uetr}"], cwd=devnet, check=True)
        assert client.get_balance("bob") == Decimal("1000001")


def test_a_repetition_may_change_the_agent_but_not_the_remittance(devnet: Path) -> None:
    with Client(devnet / "genesis.toml") as client:
        for agent in ["BANKBBBB", "BANKBBBB123"]:
            details = PaymentDetails(0, reference="A", creditor_agent=agent)
            assert send_payment(client, devnet, details=details, remittance="Invoice 17").is_settled
        with pytest.raises(WithheldError, match="may be this one"):
            send_payment(client, devnet, details=details, remittance="Invoice 18")
        repetition = send_payment(client, devnet, details=details)
        assert (repetition.is_settled, repetition.is_repeated) == (True, True)
        assert client.get_balance("bob") == Decimal("1000001")


def test_no_version_of_a_settled_payment_is_rejected_or_paid(devnet: Path) -> None:
    first_uetr, second_uetr = uuid.uuid4(), uuid.uuid4()
    with Client(devnet / "genesis.toml") as client:
        assert send_payment(client, devnet, details=PaymentDetails(0, first_uetr, "A")).is_settled
        other = PaymentDetails(0, second_uetr)
        assert send_payment(client, devnet, "member-0.EUR", details=other).is_settled
        for uetr, reference in [(first_uetr, "B"), (None, "B"), (second_uetr, "A")]:
            with pytest.raises(OutcomeUnknownError, match="if it is another payment"):
                send_payment(client, devnet, details=PaymentDetails(0, uetr, reference))
        assert client.get_balance("bob") == Decimal("1000002")


def test_an_iban_with_punctuation_is_no_account_name() -> None:
    name = "DE89-3704-0044-0532-0130-00"
    with pytest.raises(FormatError, match="expected 'DE89370400440532013000'"):
        normalize_account(name)
    assert normalize_account(f"={name}") == name


def test_no_id_of_a_withheld_payment_is_paid_later(devnet: Path, binary: str) -> None:
    uetrs = [uuid.uuid4() for _ in range(6)]
    past = datetime.now(UTC) - timedelta(minutes=1)
    with Client(devnet / "genesis.toml") as client:
        first = PaymentDetails(0, uetrs[0], "A")
        assert send_payment(client, devnet, details=first).is_settled
        other = PaymentDetails(0, uetrs[1], "B")
        assert send_payment(client, devnet, "member-0.EUR", details=other).is_settled
        for uetr, reference, deadline in [
            (uetrs[2], "A", None),
            (uetrs[2], "C", None),
            (uetrs[3], "C", past),
            (uetrs[3], None, None),
            # Another transfer has one of these ids.
            (uetrs[0], "B", None),
            (uetrs[1], "A", None),
        ]:
            details = PaymentDetails(0, uetr, reference)
            with pytest.raises(OutcomeUnknownError, match="if it is another payment"):
                send_payment(client, devnet, details=details, deadline=deadline)
        for option in ("--reference=C", f"--uetr={uetrs[2]}", f"--uetr={uetrs[3]}"):
            arguments = [binary, "pay", "--from=alice", "--to=bob", "--amount=1", option]
            assert subprocess.run(arguments, cwd=devnet, check=False).returncode == 4
        assert client.get_balance("bob") == Decimal("1000002")


def test_validators_refuse_ids_that_a_client_has_not_checked(
    devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("vatrena._signing.normalize_details", lambda details: details)
    with Client(devnet / "genesis.toml", timeout_s=2) as client:
        with pytest.raises(OutcomeUnknownError, match="refused: invalid UETR"):
            send_payment(client, devnet, details=PaymentDetails(0, uuid.UUID(int=0)))
        assert client.get_balance("bob") == Decimal("1000000")


def test_signing_checks_what_it_is_given(devnet: Path) -> None:
    key = SecretKey.load_file(devnet / "keys/alice.key")
    with Client(devnet / "genesis.toml") as client:
        for sequence, payee, details, expected in [
            (911, "bob", PaymentDetails(0, reference="N3"), "claims no sequence"),
            (0, "bob", PaymentDetails(0, uuid.UUID(int=0)), "version 4"),
            (0, "bob", PaymentDetails(0, reference="A\u200b"), "invisible"),
            (1, "DE88370400440532013000", None, "invalid IBAN"),
            (1, "DE5137040044053201300", None, "invalid IBAN"),
        ]:
            with pytest.raises(FormatError, match=expected):
                client.sign_operation(key, "alice", sequence, Pay(payee, "EUR", 1), details=details)
        deadline = datetime(2030, 1, 1, 0, 0, 0, 999_999, UTC)
        operation = Pay("de89 3704 0044 0532 0130 00", "EUR", 1)
        body = client.sign_operation(key, "alice", 1, operation, deadline=deadline).body
        assert body.operation == Pay("DE89370400440532013000", "EUR", 1)
        assert body.expires_at_ms == 1_893_456_000_999
        deadline = datetime.now(UTC).replace(microsecond=0) + timedelta(minutes=5)
        transaction = send_payment(
            client, devnet, sequence=1, deadline=deadline
        ).receipt.transaction
        assert transaction.body.expires_at_ms == deadline.timestamp() * 1000


def test_expiry_is_final_while_one_of_five_validators_is_paused(
    binary: str, tmp_path: Path
) -> None:
    with run_devnet(binary, tmp_path, validator_count=5):
        pid = int((tmp_path / "validator-2/node.pid").read_text())
        os.kill(pid, signal.SIGSTOP)
        try:
            # The paused validator is asked first, and takes the whole timeout.
            genesis = tmp_path / "genesis.toml"
            deadline = datetime.now(UTC) - timedelta(minutes=1)
            with (
                Client(genesis, timeout_s=3, preferred_validator="member-2") as client,
                pytest.raises(ExpiredError),
            ):
                send_payment(client, tmp_path, sequence=1, deadline=deadline)
        finally:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize(
    "details", [PaymentDetails(0, reference="A"), PaymentDetails(0, uetr=uuid.uuid4())]
)
def test_unproven_answers_end_the_call_after_two_of_three_validators(
    devnet: Path, monkeypatch: pytest.MonkeyPatch, details: PaymentDetails
) -> None:
    refusal = ledger_pb2.Refusal(cause=ledger_pb2.REFUSAL_CAUSE_EXPECTED_REJECTION, message="quota")
    for response, error_type in [
        (ledger_pb2.SubmitResponse(refusal=refusal), QuotaExceededError),
        (ledger_pb2.SubmitResponse(non_final_outcome=Outcome.WRONG_MEMBER), OutcomeUnknownError),
    ]:
        batch = ledger_pb2.SubmitBatchesResponse(responses=[response])
        open_stream = Mock(side_effect=lambda *_, answer=batch: nullcontext(iter([answer])))
        monkeypatch.setattr(Connection, "open_stream", open_stream)
        with Client(devnet / "genesis.toml") as client, pytest.raises(error_type):
            send_payment(client, devnet, details=details)
        assert open_stream.call_count == 2
