"""The client against real validators."""

import dataclasses
import itertools
import os
import re
import signal
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest
from conftest import REPOSITORY

from vatrena import (
    Client,
    ExpiredError,
    Genesis,
    Issue,
    NotSentError,
    OpenAccount,
    Outcome,
    OutcomeUnknownError,
    Pay,
    PaymentDetails,
    SecretKey,
    Settlement,
    UnavailableError,
    UnknownAccountError,
    VatrenaError,
    WithheldError,
    encode_receipt_file,
    verify_receipt_file,
)
from vatrena._connection import Connection
from vatrena.log import verify_blocks
from vatrena.v1 import ledger_pb2


@pytest.fixture
def client(devnet: Path) -> Iterator[Client]:
    with Client(devnet / "genesis.toml", preferred_validator="member-1") as client:
        yield client


def load_key(devnet: Path, account: str) -> SecretKey:
    return SecretKey.load_file(devnet / "keys" / f"{account}.key")


def pay_bob(client: Client, devnet: Path, amount: str, sequence: int) -> Settlement:
    key = load_key(devnet, "alice")
    return client.send_payment(
        key, payer="alice", payee="bob", amount=amount, currency="EUR", sequence=sequence
    )


def kill_validator(devnet: Path, index: int) -> None:
    os.kill(int((devnet / f"validator-{index}/node.pid").read_text()), signal.SIGKILL)


def test_payment_id_takes_effect_once(client: Client, devnet: Path) -> None:
    def pay_with_details(payer: str, amount: str, details: PaymentDetails) -> Settlement:
        key = load_key(devnet, payer)
        return client.send_payment(
            key, payer=payer, payee="bob", amount=amount, currency="EUR", details=details
        )

    uetr = uuid.UUID("8a562c67-ca16-48ba-b074-65581be6f011")
    details = PaymentDetails(0, uetr, "TX-1", "BANKAAAAXXX", "BANKBBBBXXX", debtor_name="Alice")
    first = pay_with_details("alice", "12.50", details)
    repeated = pay_with_details("alice", "12.50", details)
    assert (first.is_settled, repeated.is_settled, repeated.is_repeated) == (True, True, True)
    with pytest.raises(WithheldError):
        pay_with_details("alice", "12.50", PaymentDetails(0, reference="TX-1"))
    for payer, amount, reused in [
        ("alice", "12.51", details),
        ("member-0.EUR", "12.50", details),
    ]:
        conflict = pay_with_details(payer, amount, reused)
        assert conflict.outcome is Outcome.ID_USED
        assert conflict.receipt.transaction == first.receipt.transaction
    with pytest.raises(OutcomeUnknownError, match=f"with UETR {uetr} .* may be this one"):
        pay_with_details("alice", "12.50", dataclasses.replace(details, debtor_name="Other"))
    misrouted = PaymentDetails(0, reference="TX-2", creditor_agent="BANKCCCC")
    assert pay_with_details("alice", "1", misrouted).outcome is Outcome.WRONG_CREDITOR_AGENT
    assert client.get_balance("bob") == Decimal("1000012.50")

    assert client.find_payment("member-0", uetr) == client.find_payment("member-0", "TX-1")
    receipt = client.find_payment("member-0", uetr)
    assert receipt
    assert receipt.transaction.details == details
    assert client.find_payment("member-1", uetr) is None
    assert client.get_directory() == client.genesis.initial_directory


def test_payment_takes_effect_once(client: Client, devnet: Path) -> None:
    first = pay_bob(client, devnet, "12.50", 1)
    repeated = pay_bob(client, devnet, "12.50", 1)
    assert (first.is_settled, first.is_repeated) == (True, False)
    assert (repeated.is_settled, repeated.is_repeated, repeated.height) == (
        True,
        True,
        first.height,
    )
    assert pay_bob(client, devnet, "12.51", 1).outcome is Outcome.SEQUENCE_USED
    assert pay_bob(client, devnet, "1000000", 2).outcome is Outcome.INSUFFICIENT_FUNDS
    assert client.get_balance("bob") == Decimal("1000012.50")

    receipt = client.find_receipt("alice", 1)
    assert receipt
    assert receipt.transaction == first.receipt.transaction
    assert client.find_receipt("alice", 3) is None
    with pytest.raises(UnknownAccountError):
        client.get_balance("carol")
    wrong_key = client.sign_operation(load_key(devnet, "bob"), "alice", 3, Pay("bob", "EUR", 1))
    with pytest.raises(OutcomeUnknownError, match="wrong_key"):
        client.submit_transactions([wrong_key])


def test_receipts_are_interchangeable_with_the_command(
    client: Client, devnet: Path, binary: str
) -> None:
    (devnet / "from-python").write_bytes(
        encode_receipt_file(pay_bob(client, devnet, "1", 1).receipt)
    )
    for arguments in (
        "verify --genesis genesis.toml from-python",
        "pay --from alice --to bob --amount 1 --sequence 1 --receipt from-rust",
    ):
        subprocess.run([binary, *arguments.split()], cwd=devnet, check=True)
    verify_receipt_file((devnet / "from-rust").read_bytes(), client.genesis)
    assert client.get_balance("bob") == Decimal("1000001")


def test_log_lists_many_transactions_in_order(client: Client, devnet: Path) -> None:
    carol_key = SecretKey(os.urandom(32))
    for signer, operation in (
        ("member-0", OpenAccount("carol", "EUR", carol_key.public_key)),
        ("issuer-eur", Issue("carol", 1_200)),
    ):
        transaction = client.sign_operation(load_key(devnet, signer), signer, 1, operation)
        assert client.submit_transactions([transaction])[0].is_settled
    payments = [
        client.sign_operation(carol_key, "carol", sequence, Pay("bob", "EUR", 1))
        for sequence in range(1_500)
    ]
    settlements = client.submit_transactions(payments)
    assert [settlement.receipt.transaction for settlement in settlements] == payments
    assert sum(settlement.is_settled for settlement in settlements) == 1_200

    blocks = list(itertools.islice(client.follow_log(), client.high_water_mark))
    assert all(child.parent == parent.hash for parent, child in itertools.pairwise(blocks))
    outcomes = [outcome for block in blocks for _, outcome in block.results]
    assert outcomes.count(Outcome.SETTLED) == 1_202


def test_bulk_call_of_large_and_small_transactions_fits_the_message_limits(
    client: Client, devnet: Path
) -> None:
    key, payment = load_key(devnet, "alice"), Pay("bob", "EUR", 1)
    lengths = [59_000, 65_000, 65_000, *[0] * 1_100]
    transactions = [
        client.sign_operation(key, "alice", sequence, payment, os.urandom(length))
        for sequence, length in enumerate(lengths)
    ]
    for settlement in client.submit_transactions(transactions):
        assert settlement.is_settled
        receipt = verify_receipt_file(encode_receipt_file(settlement.receipt), client.genesis)
        assert receipt == settlement.receipt


def test_failover_and_unknown_outcome(client: Client, devnet: Path) -> None:
    blocks = client.follow_log()
    assert next(blocks).height == 1
    kill_validator(devnet, 1)
    height = pay_bob(client, devnet, "1", 1).height
    assert [block.height for block in itertools.islice(blocks, height)] == [*range(2, height + 2)]

    kill_validator(devnet, 2)
    client.timeout_s = 1
    with pytest.raises(OutcomeUnknownError):
        pay_bob(client, devnet, "1", 2)


def test_bulk_call_keeps_its_outcomes_when_others_fail(client: Client, devnet: Path) -> None:
    transactions = [
        client.sign_operation(load_key(devnet, signer), "alice", sequence, Pay("bob", "EUR", 1))
        for sequence, signer in enumerate(["alice", "bob", "alice"])
    ]
    with pytest.raises(OutcomeUnknownError, match="1 of 3 transactions") as caught:
        client.submit_transactions(transactions)
    first, second, third = caught.value.results
    assert isinstance(first, Settlement)
    assert isinstance(third, Settlement)
    assert (first.is_settled, third.is_settled) == (True, True)
    assert "wrong_key" in str(second)


def test_payment_is_not_sent_while_no_validator_is_reachable(client: Client, devnet: Path) -> None:
    for index in range(3):
        kill_validator(devnet, index)
    client.timeout_s = 0.5
    with pytest.raises(NotSentError):
        pay_bob(client, devnet, "1", 1)


def test_outcome_is_final_after_the_deadline(client: Client, devnet: Path) -> None:
    def pay_by_deadline(signer: str, sequence: int, validity_s: float) -> Settlement:
        return client.send_payment(
            load_key(devnet, signer),
            payer="alice",
            payee="bob",
            amount="1",
            currency="EUR",
            sequence=sequence,
            deadline=datetime.now(UTC) + timedelta(seconds=validity_s),
        )

    # Another key cannot cancel the attempts of the right one.
    with pytest.raises(OutcomeUnknownError, match="wrong_key"):
        pay_by_deadline("bob", 1, 1)
    for validity_s in (-1, 60):
        with pytest.raises(ExpiredError):
            pay_by_deadline("alice", 1, validity_s)
    assert pay_by_deadline("alice", 2, 60).is_settled
    assert pay_by_deadline("alice", 2, -1).is_repeated


def test_old_balances_and_absences_are_refused(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.get_balance("bob")
    get_time = time.time
    monkeypatch.setattr(time, "time", lambda: get_time() + 100)
    client.timeout_s = 2
    for read_value in (
        lambda: client.get_balance("bob"),
        lambda: client.get_balance("carol"),
        lambda: client.find_receipt("alice", 1),
    ):
        with pytest.raises(UnavailableError, match="outdated answer"):
            read_value()


def test_validator_with_another_key_is_refused(devnet: Path) -> None:
    genesis = Genesis.load_file(devnet / "genesis.toml")
    addresses = (*genesis.api_addresses[1:], genesis.api_addresses[0])
    with (
        Client(dataclasses.replace(genesis, api_addresses=addresses), timeout_s=1) as client,
        pytest.raises(UnavailableError, match="is not endorsed by key"),
    ):
        client.get_balance("bob")


def test_stale_and_substituted_answers_are_refused(
    client: Client, devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    call_method, answers = Connection.call_method, dict[str, Any]()

    def repeat_first_answer(connection: Connection, method: str, *arguments: Any) -> Any:
        if method == "GetHead":
            return call_method(connection, method, *arguments)
        return answers.get(method) or answers.setdefault(
            method, call_method(connection, method, *arguments)
        )

    monkeypatch.setattr(Connection, "call_method", repeat_first_answer)
    client.get_balance("bob")
    pay_bob(client, devnet, "1", 1)
    client.find_receipt("alice", 1)
    client.timeout_s = 0.5
    with pytest.raises(UnavailableError, match="stale answer"):
        client.get_balance("bob")
    with pytest.raises(UnavailableError, match="proof of account bob"):
        client.get_balance("alice")
    with pytest.raises(UnavailableError, match="not for sequence 2 of alice"):
        client.find_receipt("alice", 2)


def test_changed_log_stream_is_refused(client: Client, devnet: Path) -> None:
    height = pay_bob(client, devnet, "1", 1).height
    genesis, items = client.genesis, list[ledger_pb2.ReadLogResponse]()
    request = ledger_pb2.ReadLogRequest(from_height=height, content=ledger_pb2.LOG_CONTENT_OUTCOMES)
    connection = Connection(genesis.api_addresses[0], genesis.get_transport_key(0), 30)
    with connection.open_stream("ReadLog", [request], ledger_pb2.ReadLogResponse, 30) as responses:
        for response in responses:
            items.append(response)
            if response.HasField("outcomes"):
                break
    connection.close()
    assert next(verify_blocks(iter(items), height, genesis)).results

    batch = next(item for item in items if item.batch)
    changed_batch = ledger_pb2.ReadLogResponse(batch=batch.batch.replace(b"\x03bob", b"\x03eve"))
    outcomes = ledger_pb2.BlockOutcomes()
    outcomes.CopyFrom(items[-1].outcomes)
    outcomes.outcomes = bytes([Outcome.INSUFFICIENT_FUNDS]) + outcomes.outcomes[1:]
    for changed_items, expected_height in (
        (items, height - 1),
        ([item for item in items if item is not batch], height),
        ([changed_batch if item is batch else item for item in items], height),
        ([*items[:-1], ledger_pb2.ReadLogResponse(outcomes=outcomes)], height),
    ):
        with pytest.raises(VatrenaError):
            next(verify_blocks(iter(changed_items), expected_height, genesis))


def test_readme_example(devnet: Path) -> None:
    readme = (REPOSITORY / "clients/python/README.md").read_text()
    (example,) = re.findall(r"```python\n(.*?)```", readme, re.DOTALL)
    command = [sys.executable, "-c", example.replace("devnet/", "")]
    assert subprocess.check_output(command, cwd=devnet, text=True).startswith("SETTLED 1000012.50")
