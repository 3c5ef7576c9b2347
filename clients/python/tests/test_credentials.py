"""Credentials through the stock gRPC library, against validators that require them."""

import itertools
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from conftest import run_devnet

from vatrena import (
    AccessDeniedError,
    Client,
    ExpiredError,
    FormatError,
    Outcome,
    OutcomeUnknownError,
    Pay,
    PaymentDetails,
    RevokeCredential,
    SecretKey,
    Settlement,
    WithheldError,
)

_REVOCATION_TIMEOUT_S = 120


@pytest.fixture(scope="module")
def network(binary: str, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("network")
    with run_devnet(binary, directory):
        pass
    for path in directory.glob("validator-*/node.toml"):
        text = path.read_text()
        path.write_text(text.replace("anonymous_access = true", "anonymous_access = false"))
    with run_devnet(binary, directory):
        yield directory


@pytest.fixture
def run_command(binary: str, network: Path) -> Callable[[str], None]:
    def run(arguments: str) -> None:
        subprocess.run(
            [binary, *arguments.split(), "--config=client.toml"], cwd=network, check=True
        )

    return run


def test_a_client_without_a_credential_is_denied(network: Path) -> None:
    with Client(network / "genesis.toml") as client:
        with pytest.raises(AccessDeniedError, match="no credential"):
            client.get_balance("alice")
        with pytest.raises(AccessDeniedError, match="no credential"):
            next(client.follow_log())
    with pytest.raises(FormatError, match="PEM"):
        Client(network / "genesis.toml", credential=network / "genesis.toml")


def test_a_submitter_that_repeats_a_payment_after_its_deadline_gets_the_first_outcome(
    network: Path, run_command: Callable[[str], None]
) -> None:
    run_command("credential issue repeater --member member-0 --scope submit")
    key = SecretKey.load_file(network / "keys/alice.key")
    payment = Pay("member-0.EUR", "EUR", 1)
    with Client(network / "genesis.toml", credential=network / "repeater.pem") as client:
        first = client.submit_until_final(client.sign_operation(key, "alice", 100, payment))
        deadline = datetime.now(UTC) - timedelta(minutes=1)
        copy = client.sign_operation(key, "alice", 100, payment, deadline=deadline)
        repetition = client.submit_until_final(copy)
    assert repetition.is_settled
    assert repetition.receipt.transaction == first.receipt.transaction


def test_a_submitter_is_not_told_that_a_settled_payment_is_rejected(
    network: Path, run_command: Callable[[str], None]
) -> None:
    run_command("credential issue resender --member member-0 --scope submit")
    with Client(network / "genesis.toml", credential=network / "resender.pem") as client:

        def send_payment(
            payer: str, amount: str, details: PaymentDetails, deadline: datetime | None = None
        ) -> Settlement:
            return client.send_payment(
                SecretKey.load_file(network / f"keys/{payer}.key"),
                payer=payer,
                payee="member-2.EUR",
                amount=amount,
                currency="EUR",
                details=details,
                deadline=deadline,
            )

        own_uetr, other_uetr, unused_uetr = (uuid.uuid4() for _ in range(3))
        first = send_payment("alice", "1", PaymentDetails(0, reference="A"))
        assert first.is_settled
        assert send_payment("alice", "2", PaymentDetails(0, own_uetr)).is_settled
        assert send_payment("member-0.EUR", "1", PaymentDetails(0, other_uetr)).is_settled
        past = datetime.now(UTC) - timedelta(minutes=1)
        for uetr in (own_uetr, other_uetr):
            with pytest.raises(OutcomeUnknownError, match="may be this one"):
                send_payment("alice", "1", PaymentDetails(0, uetr, "A"))
        repetition = send_payment("alice", "1", PaymentDetails(0, unused_uetr, "A"), past)
        assert (repetition.is_settled, repetition.is_repeated) == (True, True)
        assert repetition.receipt.transaction.id == first.receipt.transaction.id
        conflict = send_payment("alice", "3", PaymentDetails(0, own_uetr, "A"))
        assert conflict.outcome is Outcome.ID_USED
        with pytest.raises(WithheldError):
            send_payment("alice", "3", PaymentDetails(0, other_uetr, "B"))
        with pytest.raises(ExpiredError):
            send_payment("alice", "1", PaymentDetails(0, uuid.uuid4(), "D"), past)
        for uetr, deadline in [(other_uetr, None), (unused_uetr, past)]:
            with pytest.raises(WithheldError):
                send_payment("alice", "1", PaymentDetails(0, uetr, "C"), deadline)


def test_a_submitter_learns_that_its_payment_has_expired(
    network: Path, run_command: Callable[[str], None]
) -> None:
    run_command("credential issue late --member member-0 --scope submit")
    key, deadline = SecretKey.load_file(network / "keys/alice.key"), datetime.now(UTC)
    with Client(network / "genesis.toml", credential=network / "late.pem") as client:
        payment = Pay("bob", "EUR", 1)
        late = client.sign_operation(key, "alice", 200, payment, b"x" * 2_000, deadline=deadline)
        with pytest.raises(ExpiredError):
            client.submit_until_final(late)


def test_a_revocation_returns_once_it_is_in_force(
    network: Path, run_command: Callable[[str], None]
) -> None:
    run_command("credential issue revoker --member member-2 --scope submit")
    key = SecretKey.load_file(network / "keys/member-2.key")
    with Client(network / "genesis.toml", credential=network / "revoker.pem") as client:
        revocation = client.sign_operation(key, "member-2", 1, RevokeCredential(1))
        started_at_s = time.monotonic()
        assert client.submit_transactions([revocation])[0].is_settled
        elapsed_ms = (time.monotonic() - started_at_s) * 1000
        assert elapsed_ms >= client.genesis.parameters.compute_revocation_delay_ms()


def test_scopes_and_revocation(network: Path, run_command: Callable[[str], None]) -> None:
    run_command("credential issue payer --member member-0 --scope submit")
    run_command("credential issue reader --member member-1 --scope read-own")
    key = SecretKey.load_file(network / "keys/alice.key")
    with Client(network / "genesis.toml", credential=network / "payer.pem") as client:
        settlements = [
            client.send_payment(
                key, payer="alice", payee=payee, amount="1", currency="EUR", sequence=sequence
            )
            for sequence, payee in enumerate(["member-0.EUR", "bob"])
        ]
        assert all(settlement.is_settled for settlement in settlements)
        with pytest.raises(AccessDeniedError, match="cannot read account alice"):
            client.get_balance("alice")

    height = settlements[1].height
    with Client(
        network / "genesis.toml", credential=network / "reader.pem", high_water_mark=height
    ) as client:
        assert client.get_balance("bob") == 1_000_001
        blocks = itertools.islice(client.follow_own_settlements(), height)
        visible = [transaction.id for block in blocks for transaction, _ in block.results]
        assert visible == [settlements[1].receipt.transaction.id]
        with pytest.raises(AccessDeniedError, match="cannot read the whole log"):
            next(client.follow_log())
        with pytest.raises(AccessDeniedError, match="lacks the scope submit"):
            client.send_payment(
                key, payer="alice", payee="bob", amount="1", currency="EUR", sequence=2
            )
        with pytest.raises(AccessDeniedError) as denial:
            client.submit_transactions(
                [client.sign_operation(key, "alice", 2, Pay("bob", "EUR", 1))]
            )
        assert denial.value.results == [denial.value]

        stream = client.follow_own_settlements(height)
        next(stream)
        run_command("credential revoke reader")
        deadline_s = time.monotonic() + _REVOCATION_TIMEOUT_S
        with pytest.raises(AccessDeniedError, match="has revoked"):
            list(itertools.takewhile(lambda _: time.monotonic() < deadline_s, stream))


def test_cancellation_of_a_settled_revocation_waits_for_the_delay(
    network: Path, run_command: Callable[[str], None]
) -> None:
    run_command("credential issue canceller --member member-2 --scope submit")
    key = SecretKey.load_file(network / "keys/member-2.key")
    with Client(network / "genesis.toml", credential=network / "canceller.pem") as client:
        revocation = client.sign_operation(key, "member-2", 2, RevokeCredential(2))
        assert client.submit_transactions([revocation])[0].is_settled
        started_at_s = time.monotonic()
        assert client.cancel_transaction(key, revocation).is_settled
        elapsed_ms = (time.monotonic() - started_at_s) * 1000
        assert elapsed_ms >= client.genesis.parameters.compute_revocation_delay_ms()
