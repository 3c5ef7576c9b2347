"""A payment with two ids is rejected only once both are used."""

import contextlib
import functools
import uuid
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
from conftest import run_devnet
from test_attempts import require_credentials, run_command

from vatrena import (
    Client,
    Defund,
    ExpiredError,
    Outcome,
    OutcomeUnknownError,
    Pay,
    PaymentDetails,
    SecretKey,
    Transaction,
    WithheldError,
)

_PAST_DEADLINE = datetime(2020, 1, 1, tzinfo=UTC)


def create_details() -> tuple[PaymentDetails, PaymentDetails, PaymentDetails]:
    """Return details with a new UETR, with a new reference, and with both."""
    uetr = uuid.uuid4()
    reference = f"R-{uetr.hex}"
    both_ids = PaymentDetails(0, uetr, reference)
    return PaymentDetails(0, uetr), PaymentDetails(0, None, reference), both_ids


def send_payment(client: Client, key: SecretKey, **options: Any) -> Outcome:
    options = {"payer": "alice", "payee": "bob", "amount": "1", "currency": "EUR", **options}
    try:
        return client.send_payment(key, **options).outcome
    except ExpiredError:
        return Outcome.EXPIRED
    except WithheldError as error:
        if "no readable transaction" not in str(error):
            raise
        return Outcome.ID_USED


def sign_attempt(client: Client, key: SecretKey, details: PaymentDetails) -> Transaction:
    return client.sign_operation(key, "alice", 0, Pay("bob", "EUR", 100), details=details)


def assert_attempt_is_not_executed(client: Client, attempt: Transaction) -> None:
    with contextlib.suppress(WithheldError):
        assert client.submit_until_final(attempt).receipt.transaction != attempt


def test_no_attempt_with_one_id_settles_after_a_rejection_under_the_other(
    binary: str, tmp_path: Path
) -> None:
    with run_devnet(binary, tmp_path, 1):
        run_command(binary, tmp_path, "account open carl --member member-0 --currency EUR")
        run_command(binary, tmp_path, "credential issue gateway --scope submit")
    require_credentials(tmp_path)
    keys = {name: SecretKey.load_file(tmp_path / f"keys/{name}.key") for name in ("alice", "carl")}
    first_uses: list[tuple[dict[str, Any], Outcome]] = [
        ({}, Outcome.PAYEE_FROZEN),
        ({"payee": "carl"}, Outcome.ID_USED),
        ({"payer": "carl"}, Outcome.ID_USED),
        ({"deadline": _PAST_DEADLINE}, Outcome.EXPIRED),
    ]
    with (
        run_devnet(binary, tmp_path, 1),
        Client(tmp_path / "genesis.toml", credential=tmp_path / "gateway.pem") as client,
    ):
        key = keys["alice"]
        for options, expected in first_uses:
            for used_index, deadline in (0, None), (1, None), (1, _PAST_DEADLINE):
                details = create_details()
                run_command(binary, tmp_path, "account freeze bob")
                first_key = keys[options.get("payer", "alice")]
                send_payment(client, first_key, details=details[used_index], **options)
                run_command(binary, tmp_path, "account unfreeze bob")
                # A repetition must have the same outcome.
                for _ in range(2):
                    outcome = send_payment(client, key, details=details[2], deadline=deadline)
                    assert outcome is expected
                attempt = sign_attempt(client, key, details[1 - used_index])
                assert_attempt_is_not_executed(client, attempt)


@pytest.mark.parametrize("cancelled_count", [1, 2])
def test_cancellation_ends_the_attempts_with_either_id(devnet: Path, cancelled_count: int) -> None:
    key, details = SecretKey.load_file(devnet / "keys/alice.key"), create_details()
    with Client(devnet / "genesis.toml") as client:
        attempts = [sign_attempt(client, key, item) for item in details]
        for attempt in [*attempts[:cancelled_count], attempts[2]]:
            with pytest.raises(ExpiredError):
                client.cancel_transaction(key, attempt)
        for deadline in _PAST_DEADLINE, None:
            outcome = send_payment(client, key, details=details[2], deadline=deadline)
            assert outcome is Outcome.EXPIRED
        for attempt in attempts:
            assert_attempt_is_not_executed(client, attempt)


@pytest.mark.parametrize("cancelled_index", [0, 1])
def test_cancellation_is_withheld_after_a_settled_attempt_with_the_other_id(
    devnet: Path, cancelled_index: int
) -> None:
    key, details = SecretKey.load_file(devnet / "keys/alice.key"), create_details()
    with Client(devnet / "genesis.toml") as client:
        attempts = [sign_attempt(client, key, item) for item in details]
        with pytest.raises(ExpiredError):
            client.cancel_transaction(key, attempts[cancelled_index])
        settlement = client.submit_until_final(attempts[1 - cancelled_index])
        assert settlement.is_settled
        with pytest.raises(WithheldError, match=f"settled at height {settlement.height}"):
            client.cancel_transaction(key, attempts[2])


@pytest.mark.parametrize("settled_index", [0, 1])
def test_cancellation_claims_the_id_that_a_settled_attempt_lacks(
    devnet: Path, settled_index: int
) -> None:
    key, details = SecretKey.load_file(devnet / "keys/alice.key"), create_details()
    with Client(devnet / "genesis.toml") as client:
        attempts = [sign_attempt(client, key, item) for item in details]
        assert client.submit_until_final(attempts[settled_index]).is_settled
        for _ in range(2):
            assert client.cancel_transaction(key, attempts[2]).is_settled
        assert_attempt_is_not_executed(client, attempts[1 - settled_index])


def test_cancellation_is_unknown_after_an_equal_transfer_with_other_details(devnet: Path) -> None:
    key, details = SecretKey.load_file(devnet / "keys/alice.key"), create_details()[1]
    with Client(devnet / "genesis.toml") as client:
        assert send_payment(client, key, details=details) is Outcome.SETTLED
        attempt = sign_attempt(client, key, replace(details, debtor_name="Alice"))
        with pytest.raises(OutcomeUnknownError, match="may be this one"):
            client.cancel_transaction(key, attempt)


@pytest.mark.parametrize("settled_index", [0, 1])
def test_cancellation_of_an_added_id_does_not_hide_the_settled_payment(
    devnet: Path, settled_index: int
) -> None:
    key, details = SecretKey.load_file(devnet / "keys/alice.key"), create_details()
    with Client(devnet / "genesis.toml") as client:
        assert send_payment(client, key, details=details[settled_index]) is Outcome.SETTLED
        assert send_payment(client, key, details=details[2], amount="2") is Outcome.ID_USED
        balance = client.get_balance("bob")
        for _ in range(2):
            assert send_payment(client, key, details=details[2]) is Outcome.SETTLED
        attempt = sign_attempt(client, key, details[1 - settled_index])
        with pytest.raises(WithheldError):
            client.submit_until_final(attempt)
        assert client.get_balance("bob") == balance


def test_submit_scope_resolves_an_added_id(binary: str, tmp_path: Path) -> None:
    with run_devnet(binary, tmp_path, 1):
        run_command(binary, tmp_path, "credential issue gateway --scope submit")
    require_credentials(tmp_path)
    key = SecretKey.load_file(tmp_path / "keys/alice.key")
    with (
        run_devnet(binary, tmp_path, 1),
        Client(tmp_path / "genesis.toml", credential=tmp_path / "gateway.pem") as client,
    ):
        for settled_index in 0, 1:
            details = create_details()
            pay = functools.partial(
                client.send_payment, key, payer="alice", payee="bob", amount="1", currency="EUR"
            )
            first = pay(details=details[settled_index])
            for _ in range(2):
                result = pay(details=details[2])
                assert result.is_settled
                assert result.receipt.transaction.id == first.receipt.transaction.id


def test_settled_sequence_with_other_details_is_unknown(devnet: Path) -> None:
    key, details = (
        SecretKey.load_file(devnet / "keys/alice.key"),
        PaymentDetails(0, debtor_name="A"),
    )
    with Client(devnet / "genesis.toml") as client:
        send_attempt = functools.partial(send_payment, client, key, sequence=901, remittance="May")
        assert send_attempt() is Outcome.SETTLED
        with pytest.raises(OutcomeUnknownError, match="may be this one"):
            send_attempt(details=details)
        with pytest.raises(OutcomeUnknownError, match="may be this one"):
            send_attempt(remittance="", deadline=_PAST_DEADLINE)
        attempt = client.sign_operation(key, "alice", 901, Pay("bob", "EUR", 100), details=details)
        with pytest.raises(OutcomeUnknownError, match="may be this one"):
            client.cancel_transaction(key, attempt)
        with pytest.raises(WithheldError, match="may be this one"):
            send_attempt(remittance="June")
        assert send_attempt(amount="2") is Outcome.SEQUENCE_USED


@pytest.mark.parametrize(
    ("sequence", "normalized", "original"),
    [(911, "May", "May "), (912, "Caf\u00e9", "Cafe\u0301"), (913, "A\nB\nC", "A\r\nB\rC")],
)
def test_remittance_is_compared_in_the_normal_form_of_files(
    devnet: Path, sequence: int, normalized: str, original: str
) -> None:
    key = SecretKey.load_file(devnet / "keys/alice.key")
    with Client(devnet / "genesis.toml") as client:
        send_attempt = functools.partial(send_payment, client, key, sequence=sequence)
        assert send_attempt(remittance=normalized) is Outcome.SETTLED
        assert send_attempt(remittance=original) is Outcome.SETTLED
        with pytest.raises(OutcomeUnknownError, match="may be this one"):
            send_attempt(remittance=original, details=PaymentDetails(0, debtor_name="A"))


def test_cancellation_claims_the_ids_of_its_own_kind_of_operation(devnet: Path) -> None:
    key = SecretKey.load_file(devnet / "keys/member-0.EUR.key")
    with Client(devnet / "genesis.toml") as client:
        operation = Defund(client.genesis.currencies[0].issuer, "EUR", 100)
        settled, cancelled = (
            client.sign_operation(
                key, "member-0.EUR", 0, operation, details=PaymentDetails(0, reference=reference)
            )
            for reference in ("D-1", "D-2")
        )
        assert client.submit_until_final(settled).is_settled
        assert client.cancel_transaction(key, settled).is_settled
        with pytest.raises(ExpiredError):
            client.cancel_transaction(key, cancelled)
        assert client.submit_until_final(cancelled).outcome is Outcome.VOIDED
        details = PaymentDetails(0, reference="D-2")
        assert send_payment(client, key, payer="member-0.EUR", details=details) is Outcome.SETTLED


def test_any_customer_of_the_member_cancels_a_payment_by_its_ids(devnet: Path) -> None:
    keys = {
        name: SecretKey.load_file(devnet / f"keys/{name}.key") for name in ("alice", "member-0.EUR")
    }
    reference = create_details()[1]
    with Client(devnet / "genesis.toml") as client:
        send_payment(client, keys["alice"], details=reference, deadline=_PAST_DEADLINE)
        for payer, key in keys.items():
            assert send_payment(client, key, payer=payer, details=reference) is Outcome.EXPIRED
