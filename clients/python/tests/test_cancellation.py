"""A cancellation proves an expiry only if it has every claim of the payment."""

import uuid
from datetime import UTC, datetime
from pathlib import Path

import pytest

from vatrena import Client, ExpiredError, OutcomeUnknownError, Pay, PaymentDetails, SecretKey


def test_cancellation_of_one_of_two_ids_yields_unknown(devnet: Path) -> None:
    key, uetr = SecretKey.load_file(devnet / "keys/alice.key"), uuid.uuid4()
    both_ids = PaymentDetails(0, uetr, "R-1")
    with Client(devnet / "genesis.toml") as client:
        reference_attempt, uetr_attempt, combined_attempt = (
            client.sign_operation(key, "alice", 0, Pay("bob", "EUR", 100), details=details)
            for details in (PaymentDetails(0, None, "R-1"), PaymentDetails(0, uetr), both_ids)
        )
        with pytest.raises(ExpiredError):
            client.cancel_transaction(key, reference_attempt)
        with pytest.raises(OutcomeUnknownError, match="only one of its ids"):
            client.cancel_transaction(key, combined_attempt)
        for deadline in (datetime.now(UTC), None):
            with pytest.raises(OutcomeUnknownError, match="only one of its ids"):
                client.send_payment(
                    key,
                    payer="alice",
                    payee="bob",
                    amount="1",
                    currency="EUR",
                    details=both_ids,
                    deadline=deadline,
                )
        assert client.submit_until_final(uetr_attempt).is_settled
