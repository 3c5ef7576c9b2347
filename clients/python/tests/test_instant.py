"""Instant payments, returns and recalls: the shared vectors, and a running network."""

import json
import subprocess
import uuid
from dataclasses import replace
from datetime import datetime
from pathlib import Path
from typing import Any

import pytest
from conftest import REPOSITORY, run_devnet

from vatrena import (
    Accept,
    AccountProof,
    Client,
    FollowUp,
    FormatError,
    Genesis,
    Issue,
    NotSentError,
    Outcome,
    OutcomeUnknownError,
    Pay,
    PaymentDetails,
    Reserve,
    Return,
    SecretKey,
    Settlement,
    SettlementReceipt,
    Transaction,
    WithheldError,
)
from vatrena._borsh import decode_value
from vatrena.assertion import compute_reservation_key
from vatrena.outcome import ResolutionGroup

VECTORS = json.loads((REPOSITORY / "test-vectors/clearing.json").read_text())
GENESIS = Genesis.parse_toml(VECTORS["genesis"]["toml"])


@pytest.mark.parametrize("vector", VECTORS["transactions"], ids=lambda vector: vector["operation"])
def test_operations_equal_those_of_the_rust_library(vector: dict[str, Any]) -> None:
    transaction = Transaction.decode_bytes(bytes.fromhex(vector["bytes"]))
    transaction.verify_signature(GENESIS.chain_id)
    operation, original = transaction.body.operation, transaction.get_original()
    assert (type(operation).__name__, transaction.id.hex()) == (vector["operation"], vector["id"])
    assert replace(transaction).encode_bytes().hex() == vector["bytes"]
    assert original is None or original.id.hex() == VECTORS["transactions"][0]["id"]
    if isinstance(operation, Accept):
        assert operation.payment == compute_reservation_key(1, "TX-1")


def test_resolutions_and_accounts_verify() -> None:
    vectors = VECTORS["resolutions"]
    group = decode_value(ResolutionGroup, bytes.fromhex(vectors["group"]))
    assert group.compute_root().hex() == vectors["root"]
    for vector in vectors["receipts"]:
        receipt = decode_value(SettlementReceipt, bytes.fromhex(vector["bytes"]))
        receipt.verify_receipt(GENESIS)
        assert receipt.is_follow_up(receipt.transaction, FollowUp.RESOLUTION)
        assert not receipt.is_follow_up(receipt.transaction, FollowUp.RETURN)
        assert (receipt.proof.outcome.name.lower(), receipt.proof.reason) == (
            vector["outcome"],
            vector["reason"],
        )
    for vector in VECTORS["accounts"]:
        proof = decode_value(AccountProof, bytes.fromhex(vector["bytes"]))
        proof.verify_proof(GENESIS)
        assert (proof.account.is_frozen, proof.account.reserved_amount) == (
            vector["is_frozen"],
            vector["reserved_amount"],
        )


@pytest.mark.parametrize("vector", VECTORS["timeout"])
def test_timeout_follows_from_the_genesis_file(vector: dict[str, Any]) -> None:
    genesis = Genesis.parse_toml(vector["toml"])
    assert (genesis.chain_id.hex(), genesis.instant_timeout_ms) == (
        vector["chain_id"],
        vector["timeout_ms"],
    )


def test_client_reserves_answers_recalls_and_returns(devnet: Path) -> None:
    alice, bob = (SecretKey.load_file(devnet / f"keys/{name}.key") for name in ("alice", "bob"))

    def create_arguments(reference: str, amount: str = "5") -> dict[str, Any]:
        details = PaymentDetails(0, reference=reference)
        return {
            "payer": "alice",
            "payee": "bob",
            "amount": amount,
            "currency": "EUR",
            "details": details,
        }

    def reserve_payment(reference: str, *, wait: bool = False) -> Settlement:
        return client.reserve_payment(alice, **create_arguments(reference), wait=wait)

    with Client(devnet / "genesis.toml") as client:
        reserve = reserve_payment("A").receipt.transaction
        assert reserve_payment("A").outcome is Outcome.RESERVED
        # A rejection would invite new ids, although the payee may accept.
        with pytest.raises(WithheldError, match="was reserved"):
            client.send_payment(alice, **create_arguments("A"))
        settled = client.accept_payment(bob, reserve)
        assert settled.proof.outcome is Outcome.SETTLED
        assert client.reject_payment(bob, reserve, "AC04").proof == settled.proof
        repetition = reserve_payment("A")
        assert (repetition.is_settled, repetition.is_repeated) == (True, True)
        # The own receipt of the id still says `RESERVED`.
        with pytest.raises(WithheldError, match="has settled"):
            client.send_payment(alice, **create_arguments("A"))
        assert client.cancel_transaction(alice, reserve).is_settled
        added = PaymentDetails(0, uuid.uuid4(), "A")
        assert client.reserve_payment(
            alice, **create_arguments("A") | {"details": added}
        ).is_settled
        found = client.find_payment("member-0", str(added.uetr))
        assert found
        assert found.proof == settled.proof
        assert client.send_payment(alice, **create_arguments("A", "6")).outcome is Outcome.ID_USED

        declined = client.reject_payment(bob, reserve_payment("B").receipt.transaction, "AC04")
        assert (declined.proof.outcome, declined.proof.reason) == (Outcome.DECLINED, "AC04")
        assert reserve_payment("B").outcome is Outcome.DECLINED
        assert client.send_payment(alice, **create_arguments("B")).outcome is Outcome.ID_USED
        with pytest.raises(FormatError, match="expected a settled payment"):
            client.return_payment(bob, declined, reference="R", reason="FOCR")
        assert reserve_payment("C", wait=True).outcome is Outcome.TIMED_OUT

        assert client.find_follow_up(settled, FollowUp.RECALL) is None
        assert client.recall_payment(alice, settled, reference="A", reason="DUPL").is_settled
        assert client.refuse_recall(bob, settled, reference="A", reason="NOAS").is_settled
        returns = [
            client.return_payment(bob, settled, reference=reference, reason="FOCR", amount="2")
            for reference in ("A", "A", "R")
        ]
        assert [(result.outcome, result.is_repeated) for result in returns] == [
            (Outcome.SETTLED, False),
            (Outcome.SETTLED, True),
            (Outcome.ALREADY_RETURNED, False),
        ]
        assert all(client.find_follow_up(settled, kind) for kind in FollowUp)
        # A payment with a sequence carries its certificate.
        paid = client.send_payment(alice, **create_arguments("") | {"details": None}, sequence=1)
        assert client.return_payment(bob, paid.receipt, reference="S", reason="FOCR").is_settled
        assert client.get_balance("bob") == 1_000_003


def test_repeated_issue_reports_the_first_outcome(devnet: Path) -> None:
    key, details = (
        SecretKey.load_file(devnet / "keys/issuer-eur.key"),
        PaymentDetails(0, reference="I"),
    )
    with Client(devnet / "genesis.toml") as client:
        for is_repeated in (False, True):
            issue = client.sign_operation(key, "issuer-eur", 0, Issue("bob", 100), details=details)
            (settlement,) = client.submit_transactions([issue])
            assert (settlement.is_settled, settlement.is_repeated) == (True, is_repeated)
        assert client.get_balance("bob") == 1_000_001


@pytest.mark.parametrize(
    ("genesis_version", "details", "is_withheld"),
    [
        (1, PaymentDetails(0, reference="A"), True),
        (2, PaymentDetails(0, instruction_id="A"), True),
        (2, PaymentDetails(0, reference="A"), False),
        (3, PaymentDetails(0, instruction_id="A"), False),
    ],
)
def test_payment_that_an_old_release_may_have_made_is_not_sent(
    monkeypatch: pytest.MonkeyPatch,
    genesis_version: int,
    details: PaymentDetails,
    is_withheld: bool,
) -> None:
    sent: list[Transaction] = []

    def record_group(_: object, transactions: list[Transaction]) -> list[NotSentError]:
        sent.extend(transactions)
        return [NotSentError("no validator")] * len(transactions)

    monkeypatch.setattr("vatrena._settlement.submit_group", record_group)
    for is_unpaid in (False, True):
        sent.clear()
        with Client(
            replace(GENESIS, version=genesis_version), unpaid_before_upgrade=is_unpaid
        ) as client:
            payment = client.sign_operation(
                SecretKey(bytes(32)), "alice", 0, Pay("bob", "EUR", 1), details=details
            )
            with pytest.raises(OutcomeUnknownError) as failure:
                client.submit_transactions([payment])
        is_sent = is_unpaid or not is_withheld
        assert bool(sent) == is_sent
        assert isinstance(failure.value.results[0], NotSentError if is_sent else WithheldError)


def test_client_reads_every_state_of_an_instant_payment(binary: str, devnet: Path) -> None:
    def run_payment(arguments: str, expected_exit_code: int = 0) -> None:
        command = [binary, "payment", *arguments.split(), "--from=alice"]
        result = subprocess.run(command, cwd=devnet, capture_output=True, text=True, check=False)
        assert result.returncode == expected_exit_code, result

    def find_state(reference: str) -> tuple[Outcome, str | None]:
        receipt = client.find_payment("member-0", reference)
        assert receipt
        return receipt.proof.outcome, receipt.proof.reason

    with Client(devnet / "genesis.toml") as client:
        run_payment("reserve --to=bob --amount=5 --reference=A --no-wait", 4)
        assert client.get_account("alice").reserved_amount == 500
        assert find_state("A") == (Outcome.RESERVED, None)
        run_payment("accept --reference=A")
        run_payment("return --reference=A --id=A --reason=DUPL --amount=2")
        run_payment("reserve --to=bob --amount=7 --reference=B --no-wait", 4)
        run_payment("reject --reference=B --reason=AC04", 3)
        assert find_state("A") == (Outcome.SETTLED, None)
        assert find_state("B") == (Outcome.DECLINED, "AC04")

        entries, movements = [], []
        for page in client.read_feed(account="alice"):
            entries += page.entries
            movements += [
                (type(operation), operation.amount)
                for _, operation in page.iterate_settled_payments()
            ]
            if page.is_at_head:
                break
        assert movements == [(Reserve, 500), (Return, 200)]
        assert entries[-1].build_receipt(client.genesis).proof.reason == "AC04"

        outcomes = []
        for block in client.follow_log():
            outcomes += [resolution.outcome for resolution in block.resolutions]
            if block.height == entries[-1].position.height:
                break
        assert outcomes == [Outcome.SETTLED, Outcome.DECLINED]


def test_payment_of_an_earlier_release_is_found_and_returned(binary: str, tmp_path: Path) -> None:
    archive = REPOSITORY / "crates/cli/tests/fixtures/0.2.0/paid-files.tar.gz"
    subprocess.run(
        ["tar", "--extract", "--no-same-owner", "--file", archive], cwd=tmp_path, check=True
    )
    with (
        run_devnet(binary, tmp_path, validator_count=2),
        Client(tmp_path / "genesis.toml") as client,
    ):
        receipt = client.find_payment("member-0", "RT-1")
        assert receipt
        payment = receipt.transaction.body.operation
        assert isinstance(payment, Pay)
        key = SecretKey.load_file(tmp_path / f"keys/{payment.payee}.key")
        assert client.find_follow_up(receipt, FollowUp.RETURN) is None
        assert client.return_payment(key, receipt, reference="R", reason="FOCR").is_settled


def test_an_acceptance_time_needs_a_zone(devnet: Path) -> None:
    with Client(devnet / "genesis.toml") as client, pytest.raises(FormatError, match="tzinfo"):
        client.reserve_payment(
            SecretKey.load_file(devnet / "keys/alice.key"),
            payer="alice",
            payee="bob",
            amount="1",
            currency="EUR",
            details=PaymentDetails(0, uuid.uuid4()),
            accepted_at=datetime.fromisoformat("2027-10-31T02:20:00"),
        )
