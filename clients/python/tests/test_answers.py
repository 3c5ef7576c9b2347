"""The client applies the rules of the status to what a real node answers."""

import contextlib
import re
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from dataclasses import replace
from datetime import UTC, date, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from conftest import run_devnet
from test_proofs import shift_child_clocks

from vatrena import (
    Client,
    FormatError,
    Outcome,
    OutcomeUnknownError,
    PaymentDetails,
    QuotaExceededError,
    SecretKey,
    Settlement,
    WithheldError,
)
from vatrena._connection import Connection
from vatrena._submission import _submit_to_validator
from vatrena.status import Answer
from vatrena.transaction import Transaction
from vatrena.v1 import ledger_pb2

_OVERDRAFT_AMOUNT = "5000000"


def send_payment(
    client: Client,
    directory: Path,
    amount: str,
    details: PaymentDetails,
    business_date: date | None = None,
) -> Settlement:
    return client.send_payment(
        SecretKey.load_file(directory / "keys/alice.key"),
        payer="alice",
        payee="bob",
        amount=amount,
        currency="EUR",
        details=details,
        business_date=business_date,
    )


def intercept_next_answer(
    monkeypatch: pytest.MonkeyPatch, edit_answer: Callable[[ledger_pb2.Settlement], None]
) -> None:
    """Pass the settlement of the next submission to `edit_answer`, before the client gets it."""
    open_stream = Connection.open_stream

    def edit_batch(batch: ledger_pb2.SubmitBatchesResponse) -> ledger_pb2.SubmitBatchesResponse:
        for response in batch.responses:
            if response.WhichOneof("event") in ("settlement", "non_final_outcome"):
                edit_answer(response.settlement)
                monkeypatch.setattr(Connection, "open_stream", open_stream)
        return batch

    @contextlib.contextmanager
    def open_edited_stream(connection: Connection, *arguments: Any) -> Iterator[Any]:
        with open_stream(connection, *arguments) as batches:
            yield map(edit_batch, batches)

    monkeypatch.setattr(Connection, "open_stream", open_edited_stream)


def record_answers(
    monkeypatch: pytest.MonkeyPatch, edit_answer: Callable[[Answer], Answer]
) -> list[tuple[int, Answer]]:
    """Return a list that gets each validator's verified answer, after `edit_answer`."""
    answers: list[tuple[int, Answer]] = []

    def submit_and_record(pool: Any, index: int, *arguments: Any) -> Iterator[Any]:
        for tag, result in _submit_to_validator(pool, index, *arguments):
            if isinstance(result, Answer):
                answers.append((index, edit_answer(result)))
            yield tag, answers[-1][1] if isinstance(result, Answer) else result

    monkeypatch.setattr("vatrena._submission._submit_to_validator", submit_and_record)
    return answers


def test_an_answer_without_the_renewal_counts_only_from_a_quorum(
    devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Client(devnet / "genesis.toml") as client:
        answers = record_answers(monkeypatch, lambda answer: replace(answer, lacks_renewal=True))
        assert send_payment(client, devnet, "1", PaymentDetails(0, uuid.uuid4())).is_settled
        assert len({index for index, _ in answers}) == client.genesis.get_quorum() > 1


def test_the_rejection_of_another_payment_is_not_reported(
    devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Client(devnet / "genesis.toml") as client:
        other = ledger_pb2.Settlement()
        intercept_next_answer(monkeypatch, other.CopyFrom)
        rejected = send_payment(client, devnet, _OVERDRAFT_AMOUNT, PaymentDetails(0, reference="A"))
        other.transaction = rejected.receipt.transaction.encode_bytes()
        intercept_next_answer(monkeypatch, lambda answer: answer.CopyFrom(other))
        assert send_payment(client, devnet, "1", PaymentDetails(0, reference="B")).is_settled


def test_a_holder_that_one_node_omits_comes_from_another(
    devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Client(devnet / "genesis.toml") as client:
        assert send_payment(client, devnet, "1", PaymentDetails(0, reference="A")).is_settled
        intercept_next_answer(monkeypatch, lambda answer: answer.ClearField("holders"))
        assert send_payment(client, devnet, "1", PaymentDetails(0, uuid.uuid4(), "A")).is_settled


@pytest.mark.parametrize("encoding", ["{0}", "{1}", "{{{1}}}", "urn:uuid:{0}", "{2}"])
def test_a_lookup_finds_a_uuid_of_version_7_in_another_encoding(
    devnet: Path, encoding: str
) -> None:
    value = uuid.UUID(f"01941f29-7c00-7a3b-8c4d-{uuid.uuid4().hex[-12:]}")
    texts = str(value).upper(), str(value).replace("f", "F", 1)
    details = PaymentDetails(0, reference=encoding.format(value, *texts))
    with Client(devnet / "genesis.toml") as client:
        payment = send_payment(client, devnet, "1", details).receipt
        for payment_id in (value, value.hex):
            receipt = client.find_payment("member-0", payment_id)
            assert receipt
            assert receipt.transaction.id == payment.transaction.id


def create_clock(
    binary: str, directory: Path, monkeypatch: pytest.MonkeyPatch
) -> Callable[[int], None]:
    """Return a function that sets the clocks of the client and of a stopped devnet to a day."""
    get_time = time.time

    def advance_to_day(day: int) -> None:
        shift_child_clocks(monkeypatch, day * 86_400)
        monkeypatch.setattr(time, "time", lambda: get_time() + day * 86_400)
        confirmation = [binary, "member", "confirm-clock", "--dir=validator-0"]
        subprocess.run(confirmation, cwd=directory, check=True)

    return advance_to_day


def test_a_lookup_finds_a_payment_whose_ids_a_cancellation_has_renewed(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    uetr, genesis_path = uuid.uuid4(), tmp_path / "genesis.toml"
    advance_to_day = create_clock(binary, tmp_path, monkeypatch)
    with (
        run_devnet(binary, tmp_path, 1, ("--id-retention-days=2",)),
        Client(genesis_path) as client,
    ):
        today = datetime.now(UTC).date()
        payment = send_payment(client, tmp_path, "1", PaymentDetails(0, uetr), today).receipt
    advance_to_day(2)
    with run_devnet(binary, tmp_path, 1), Client(genesis_path) as client:
        key = SecretKey.load_file(tmp_path / "keys/alice.key")
        assert client.cancel_transaction(key, payment.transaction).is_settled
    advance_to_day(3)
    with run_devnet(binary, tmp_path, 1), Client(genesis_path) as client:
        receipt = client.find_payment("member-0", uetr)
    assert receipt
    assert receipt.transaction.id == payment.transaction.id


@pytest.mark.parametrize("is_single", [False, True])
def test_expired_transaction_renews_its_ids(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_single: bool
) -> None:
    first_date, details = datetime.now(UTC).date(), PaymentDetails(0, uuid.uuid4())
    genesis_path = tmp_path / "genesis.toml"
    advance_to_day = create_clock(binary, tmp_path, monkeypatch)
    with (
        run_devnet(binary, tmp_path, 1, ("--id-retention-days=2",)),
        Client(genesis_path) as client,
    ):
        signed = send_payment(client, tmp_path, "1", details, first_date).receipt.transaction
    advance_to_day(2)
    with run_devnet(binary, tmp_path, 1), Client(genesis_path) as client:
        answers = record_answers(monkeypatch, lambda answer: answer)
        first = (
            client.submit_until_final(signed)
            if is_single
            else client.submit_transactions([signed])[0]
        )
        assert first.is_settled
        assert not answers[-1][1].lacks_renewal
    advance_to_day(3)
    with run_devnet(binary, tmp_path, 1), Client(genesis_path) as client:
        with contextlib.suppress(WithheldError):
            send_payment(client, tmp_path, "1", details, first_date + timedelta(days=3))
        balance = client.get_balance("bob")
    assert balance == 1_000_001


def test_the_payees_member_cannot_renew_an_id_with_an_expired_transaction(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    first_date, details = datetime.now(UTC).date(), PaymentDetails(0, reference="1001")
    genesis_path = tmp_path / "genesis.toml"
    advance_to_day = create_clock(binary, tmp_path, monkeypatch)
    with (
        run_devnet(binary, tmp_path, 2, ("--id-retention-days=2",)),
        Client(genesis_path) as client,
    ):
        signed = send_payment(client, tmp_path, "1", details, first_date).receipt.transaction
        issue = "credential issue payee --member=member-1 --scope=submit,read-own"
        subprocess.run([binary, *issue.split()], cwd=tmp_path, check=True)
        issue = "credential issue payer --member=member-0 --scope=submit,read-own"
        subprocess.run([binary, *issue.split()], cwd=tmp_path, check=True)
        other_details = PaymentDetails(0, reference="1002")
        other = send_payment(client, tmp_path, "1", other_details, first_date).receipt.transaction
    for day in (2, 3):
        advance_to_day(day)
        confirmation = [binary, "member", "confirm-clock", "--dir=validator-1"]
        subprocess.run(confirmation, cwd=tmp_path, check=True)
        # A node with anonymous access ignores credentials.
        setting = f"anonymous_access = {str(day != 2).lower()}"
        for path in tmp_path.glob("validator-*/node.toml"):
            path.write_text(re.sub(r"anonymous_access = \w+", setting, path.read_text()))
        with (
            run_devnet(binary, tmp_path, 2),
            Client(genesis_path, credential=tmp_path / "payee.pem") as payee_client,
            Client(genesis_path, credential=tmp_path / "payer.pem") as payer_client,
            Client(genesis_path) as client,
        ):
            if day == 2:
                with pytest.raises(QuotaExceededError, match="only a credential of the payer's"):
                    payee_client.submit_transactions([signed])
                assert payer_client.submit_transactions([other])[0].is_settled
            else:
                later_date = first_date + timedelta(days=day)
                assert send_payment(client, tmp_path, "2", details, later_date).is_settled
                with pytest.raises(WithheldError):
                    send_payment(client, tmp_path, "2", other_details, later_date)


@pytest.mark.xfail(
    strict=True, raises=WithheldError, reason="anonymous_access ignores the credential"
)
def test_the_payees_member_cannot_renew_an_id_under_anonymous_access(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    first_date, details = datetime.now(UTC).date(), PaymentDetails(0, reference="1001")
    genesis_path = tmp_path / "genesis.toml"
    advance_to_day = create_clock(binary, tmp_path, monkeypatch)
    with (
        run_devnet(binary, tmp_path, 2, ("--id-retention-days=2",)),
        Client(genesis_path) as client,
    ):
        signed = send_payment(client, tmp_path, "1", details, first_date).receipt.transaction
        issue = "credential issue payee --member=member-1 --scope=submit,read-own"
        subprocess.run([binary, *issue.split()], cwd=tmp_path, check=True)
    for day in (2, 3):
        advance_to_day(day)
        confirmation = [binary, "member", "confirm-clock", "--dir=validator-1"]
        subprocess.run(confirmation, cwd=tmp_path, check=True)
        with (
            run_devnet(binary, tmp_path, 2),
            Client(genesis_path, credential=tmp_path / "payee.pem") as payee_client,
            Client(genesis_path) as client,
        ):
            if day == 2:
                payee_client.submit_transactions([signed])
            else:
                later_date = first_date + timedelta(days=day)
                assert send_payment(client, tmp_path, "2", details, later_date).is_settled


def test_the_answer_to_another_member_does_not_reveal_whether_an_id_is_used(
    binary: str, tmp_path: Path
) -> None:
    today, genesis_path = datetime.now(UTC).date(), tmp_path / "genesis.toml"
    with (
        run_devnet(binary, tmp_path, 2, ("--id-retention-days=3",)),
        Client(genesis_path) as client,
    ):
        details = PaymentDetails(0, reference="USED")
        paid_body = send_payment(client, tmp_path, "1", details, today).receipt.transaction.body
        issue = "credential issue other --member=member-1 --scope=submit"
        subprocess.run([binary, *issue.split()], cwd=tmp_path, check=True)
    for path in tmp_path.glob("validator-*/node.toml"):
        setting = "anonymous_access = false"
        path.write_text(re.sub(r"anonymous_access = \w+", setting, path.read_text()))
    with (
        run_devnet(binary, tmp_path, 2),
        Client(genesis_path, credential=tmp_path / "other.pem") as client,
    ):
        # The second signer covers the payer's genuine bytes, which the payee's bank has.
        for signer in ("member-1.EUR", paid_body.payer):
            key = SecretKey.load_file(tmp_path / "keys" / f"{signer}.key")
            expires_at_ms = int(time.time() * 1000) - 600_000
            body = replace(paid_body, payer=signer, key=key.public_key, expires_at_ms=expires_at_ms)
            for reference in ("USED", "UNUSED"):
                details, yesterday = PaymentDetails(0, reference=reference), today - timedelta(1)
                expired = Transaction.sign_body(body, b"", key, details, yesterday)
                with pytest.raises(QuotaExceededError, match="only a credential of the payer's"):
                    client.submit_transactions([expired])


def test_an_expired_receipt_does_not_get_a_future_payment_sent(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    first_date, details = datetime.now(UTC).date(), PaymentDetails(0, uuid.uuid4())
    genesis_path = tmp_path / "genesis.toml"
    advance_to_day = create_clock(binary, tmp_path, monkeypatch)
    with (
        run_devnet(binary, tmp_path, 1, ("--id-retention-days=1",)),
        Client(genesis_path) as client,
    ):
        old_answer = Answer(send_payment(client, tmp_path, "1", details, first_date).receipt)
    advance_to_day(3)
    monkeypatch.setattr("vatrena._settlement.find_claim", lambda *_, **__: old_answer)
    with run_devnet(binary, tmp_path, 1), Client(genesis_path, time_zone=UTC) as client:
        tomorrow = datetime.fromtimestamp(time.time(), UTC).date() + timedelta(days=1)
        with contextlib.suppress(FormatError):
            send_payment(client, tmp_path, "1", details, tomorrow)
        # Midnight may have passed meanwhile.
        is_due = datetime.fromtimestamp(time.time(), UTC).date() == tomorrow
        assert is_due or client.get_balance("bob") == 1_000_001


def test_a_rejection_before_the_horizon_does_not_hide_a_later_payment(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    first_date, details = datetime.now(UTC).date(), PaymentDetails(0, uuid.uuid4())
    genesis_path, delay = tmp_path / "genesis.toml", timedelta(days=4)
    with (
        run_devnet(binary, tmp_path, 2, ("--id-retention-days=2",)),
        Client(genesis_path) as client,
    ):
        old_answer = ledger_pb2.Settlement()
        intercept_next_answer(monkeypatch, old_answer.CopyFrom)
        first = send_payment(client, tmp_path, _OVERDRAFT_AMOUNT, details, first_date)
        assert first.outcome is Outcome.INSUFFICIENT_FUNDS
        old_answer.transaction = first.receipt.transaction.encode_bytes()
        issue = [binary, "issue", "alice", f"--amount={_OVERDRAFT_AMOUNT}"]
        subprocess.run(issue, cwd=tmp_path, check=True)
    offset_s, get_time = int(delay.total_seconds()), time.time
    shift_child_clocks(monkeypatch, offset_s)
    monkeypatch.setattr(time, "time", lambda: get_time() + offset_s)
    for index in range(2):
        confirmation = [binary, "member", "confirm-clock", f"--dir=validator-{index}"]
        subprocess.run(confirmation, cwd=tmp_path, check=True)
    with run_devnet(binary, tmp_path, 2), Client(genesis_path) as client:
        second = send_payment(client, tmp_path, _OVERDRAFT_AMOUNT, details, first_date + delay)
        assert second.is_settled
        intercept_next_answer(monkeypatch, lambda answer: answer.CopyFrom(old_answer))
        with pytest.raises(WithheldError):
            send_payment(client, tmp_path, _OVERDRAFT_AMOUNT, details, first_date)


def test_a_resending_before_the_horizon_renews_its_ids(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    first_date, details = datetime.now(UTC).date(), PaymentDetails(0, uuid.uuid4())
    genesis_path = tmp_path / "genesis.toml"
    advance_to_day = create_clock(binary, tmp_path, monkeypatch)
    with (
        run_devnet(binary, tmp_path, 1, ("--id-retention-days=1",)),
        Client(genesis_path) as client,
    ):
        signed = send_payment(client, tmp_path, "1", details, first_date).receipt.transaction
    advance_to_day(1)
    with run_devnet(binary, tmp_path, 1), Client(genesis_path) as client:
        assert send_payment(client, tmp_path, "1", details, first_date).is_settled
    advance_to_day(2)
    with run_devnet(binary, tmp_path, 1), Client(genesis_path) as client:
        with pytest.raises(WithheldError, match="cannot renew"):
            client.submit_until_final(signed)
        assert send_payment(client, tmp_path, "1", details, first_date).is_settled
    advance_to_day(3)
    with run_devnet(binary, tmp_path, 1), Client(genesis_path) as client:
        with contextlib.suppress(WithheldError):
            send_payment(client, tmp_path, "1", details, first_date + timedelta(days=3))
        assert client.get_balance("bob") == 1_000_001


def test_a_resending_with_a_replaced_key_has_no_final_status_on_a_later_day(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    first_date, details = datetime.now(UTC).date(), PaymentDetails(0, uuid.uuid4())
    genesis_path, key_path = tmp_path / "genesis.toml", tmp_path / "keys/alice.key"
    advance_to_day = create_clock(binary, tmp_path, monkeypatch)
    with (
        run_devnet(binary, tmp_path, 1, ("--id-retention-days=1",)),
        Client(genesis_path) as client,
    ):
        assert send_payment(client, tmp_path, "1", details, first_date).is_settled
        replaced_key = key_path.read_bytes()
        subprocess.run([binary, "account", "rotate-key", "alice"], cwd=tmp_path, check=True)
    key_path.write_bytes(replaced_key)
    advance_to_day(1)
    with (
        run_devnet(binary, tmp_path, 1),
        Client(genesis_path) as client,
        pytest.raises(OutcomeUnknownError, match="current key"),
    ):
        send_payment(client, tmp_path, "1", details, first_date)
