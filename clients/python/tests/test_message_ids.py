"""A payment to a bank has an id by which the hub of that bank can return it."""

import json
import uuid
from pathlib import Path

import pytest
from conftest import REPOSITORY

from vatrena import Client, FormatError, PaymentDetails, SecretKey, Settlement
from vatrena._message_ids import is_quotable_reference


def test_references_are_quotable_as_in_the_shared_vectors() -> None:
    vectors = json.loads((REPOSITORY / "test-vectors/message-ids.json").read_text())
    for reference, transaction_id in vectors["references"]:
        assert is_quotable_reference(reference) == (transaction_id is not None), reference


def test_a_payment_to_a_bank_is_refused_if_no_message_can_quote_its_id(devnet: Path) -> None:
    key = SecretKey.load_file(devnet / "keys/alice.key")
    with Client(devnet / "genesis.toml") as client:

        def send_payment(payee: str, details: PaymentDetails) -> Settlement:
            return client.send_payment(
                key, payer="alice", payee=payee, amount="1", currency="EUR", details=details
            )

        with pytest.raises(FormatError, match="could not quote the id"):
            send_payment("member-0.EUR", PaymentDetails(0, reference="X" * 36))
        assert send_payment("bob", PaymentDetails(0, reference="X" * 36)).is_settled
        details = PaymentDetails(0, uuid.uuid4(), "Y" * 36)
        assert send_payment("member-0.EUR", details).receipt.transaction.details == details
