"""A lookup is found, proven absent at a current height, or unknown; and who answers it."""

import contextlib
import subprocess
import time
from collections.abc import Callable, Iterator
from datetime import date, timedelta
from pathlib import Path
from typing import Any

import grpc
import pytest
from test_credentials import network  # noqa: F401

from vatrena import (
    AccessDeniedError,
    Client,
    NotSentError,
    OpenAccount,
    Outcome,
    Pay,
    PaymentDetails,
    Reserve,
    SecretKey,
    Settlement,
    Transaction,
    UnknownAccountError,
)
from vatrena._connection import Connection
from vatrena.v1 import ledger_pb2

_Interceptor = Callable[[int, str, Any], Any]


@pytest.fixture(scope="module")
def directory(binary: str, network: Path) -> Path:  # noqa: F811
    """A network with the credentials `member-0.pem` and `member-1.pem`."""
    for name in ("member-0", "member-1"):
        arguments = ["credential", "issue", name, f"--member={name}", "--scope=submit,read-own"]
        subprocess.run([binary, *arguments], cwd=network, check=True)
    return network


def create_client(directory: Path, member: str = "member-0", **options: Any) -> Client:
    return Client(directory / "genesis.toml", credential=directory / f"{member}.pem", **options)


def send_payment(client: Client, directory: Path, **options: Any) -> Settlement:
    options = {"payer": "alice", "payee": "bob", "amount": "1", "currency": "EUR"} | options
    return client.send_payment(SecretKey.load_file(directory / "keys/alice.key"), **options)


def intercept_calls(monkeypatch: pytest.MonkeyPatch, client: Client, handle: _Interceptor) -> None:
    """Pass each validator index, method and request to `handle`, whose result is the answer."""
    call_method = Connection.call_method
    keys = [client.genesis.get_transport_key(index) for index in range(3)]

    def intercept(connection: Connection, method: str, request: Any, *arguments: Any) -> Any:
        response = handle(keys.index(connection.node_key), method, request)
        return (
            call_method(connection, method, request, *arguments) if response is None else response
        )

    monkeypatch.setattr(Connection, "call_method", intercept)


def create_status(code: grpc.StatusCode) -> Exception:
    class Status(grpc.RpcError):
        def code(self) -> grpc.StatusCode:
            return code

        def details(self) -> str:
            return code.name

    grpc.Call.register(Status)
    return Status()


def test_payload_of_an_unknown_payer_is_encrypted_to_nobody(directory: Path) -> None:
    with create_client(directory, "member-1") as client, pytest.raises(UnknownAccountError):
        send_payment(client, directory, payer="alica", sequence=1, remittance="Salary")


def test_own_validator_that_lags_does_not_hide_the_payees_member(
    directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def answer_from_the_past(index: int, method: str, request: Any) -> Any:
        if (index, method) != (0, "GetAccountMembers") or list(request.names) != ["carol"]:
            return None
        if request.minimum_height > lagging_height:
            raise create_status(grpc.StatusCode.UNAVAILABLE)
        return ledger_pb2.GetAccountMembersResponse(members=[-1])

    with create_client(directory) as client, create_client(directory, "member-1") as payee_client:
        send_payment(client, directory, sequence=10, remittance="Rent")
        lagging_height = client.high_water_mark
        key = SecretKey.load_file(directory / "keys/member-1.key")
        opening = OpenAccount("carol", "EUR", key.public_key)
        payee_client.submit_until_final(payee_client.sign_operation(key, "member-1", 900, opening))
        intercept_calls(monkeypatch, client, answer_from_the_past)
        assert send_payment(
            client, directory, payee="carol", sequence=11, remittance="R"
        ).is_settled
        receipt = payee_client.find_receipt("alice", 11)
    assert receipt
    assert receipt.transaction.remittance == b"R"


def test_payment_that_was_signed_before_its_payee_was_opened_does_not_settle_unreadable(
    directory: Path,
) -> None:
    with create_client(directory) as client:
        key = SecretKey.load_file(directory / "keys/alice.key")
        payment = client.sign_operation(key, "alice", 20, Pay("dora", "EUR", 1), b"Invoice")
        key = SecretKey.load_file(directory / "keys/member-1.key")
        opening = OpenAccount("dora", "EUR", key.public_key)
        assert client.submit_until_final(
            client.sign_operation(key, "member-1", 901, opening)
        ).is_settled
        assert client.submit_until_final(payment).outcome is Outcome.UNKNOWN_ACCOUNT


def test_payees_member_finds_a_reference_that_looks_like_a_uuid(directory: Path) -> None:
    reference = "0123456789abcdef0123456789abcdef"
    with create_client(directory) as client:
        send_payment(client, directory, details=PaymentDetails(0, reference=reference))
    with create_client(directory, "member-1") as client:
        assert client.find_payment("member-0", reference)
        with pytest.raises(AccessDeniedError):
            client.find_payment("member-0", "f" * 32)


def test_denials_of_a_liar_and_a_validator_that_lags_do_not_hide_a_credit(
    directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def deny_lookup(index: int, method: str, request: Any) -> None:
        if method == "GetSettlement" and index != correct_index:
            is_refused = index != liar_index and request.minimum_height >= payment_height
            codes = grpc.StatusCode
            raise create_status(codes.UNAVAILABLE if is_refused else codes.PERMISSION_DENIED)

    with create_client(directory) as client:
        settlement = send_payment(client, directory, details=PaymentDetails(0, reference="LATE"))
        payment_height = settlement.receipt.proof.header.height
    with create_client(directory, "member-1") as client:
        liar_index, _, correct_index = client._pool.queue
        intercept_calls(monkeypatch, client, deny_lookup)
        assert client.find_payment("member-0", "LATE")


def test_receipt_of_an_earlier_day_needs_the_current_epoch(
    directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    methods = list[str]()
    with create_client(directory) as client:
        details = PaymentDetails(0, reference="OLD")
        send_payment(client, directory, details=details, business_date=date(2024, 1, 7))
        intercept_calls(monkeypatch, client, lambda _, method, __: methods.append(method))
        later_ms = (time.time() + timedelta(days=2).total_seconds()) * 1000
        monkeypatch.setattr(client._pool, "get_log_time_ms", lambda: later_ms)
        assert client.find_payment("member-0", "OLD")
    assert "GetHead" in methods


def test_silent_own_validator_is_not_asked_for_every_payee(
    directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    unanswered_requests = list[Any]()

    def drop_request(index: int, method: str, request: Any) -> None:
        if (index, method) == (0, "GetAccountMembers"):
            unanswered_requests.append(request)
            raise TimeoutError

    with create_client(directory, preferred_validator="member-1") as client:
        intercept_calls(monkeypatch, client, drop_request)
        key = SecretKey.load_file(directory / "keys/alice.key")
        client.sign_operation(key, "alice", 30, Pay("bob", "EUR", 1), b"Invoice")
    assert len(unanswered_requests) == 1


def test_client_leaves_a_validator_that_answers_just_in_time(
    directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    indexes = list[int]()

    def delay_answer(index: int, method: str, _: Any) -> None:
        if method == "GetHead":
            indexes.append(index)
            time.sleep(client._pool.attempt_timeout_s / 2 * (index == 0))

    with create_client(directory, preferred_validator="member-0") as client:
        intercept_calls(monkeypatch, client, delay_answer)
        client.get_head_height()
        client.get_head_height()
    assert indexes.count(0) == 1


def test_announced_epoch_without_its_change_ends_the_attempt(
    directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    open_stream, methods = Connection.open_stream, list[str]()

    @contextlib.contextmanager
    def announce_epochs(*_: Any) -> Iterator[Any]:
        monkeypatch.setattr(Connection, "open_stream", open_stream)
        event = ledger_pb2.SubmitResponse(new_epoch=ledger_pb2.NewEpoch(epoch=1))
        yield [ledger_pb2.SubmitBatchesResponse(responses=[event] * 100)]

    with create_client(directory) as client:
        intercept_calls(monkeypatch, client, lambda _, method, __: methods.append(method))
        monkeypatch.setattr(Connection, "open_stream", announce_epochs)
        assert send_payment(client, directory, sequence=40).is_settled
    assert methods.count("GetChanges") < 10


def test_follow_up_names_the_signers_member_and_not_that_of_the_credential(directory: Path) -> None:
    with create_client(directory) as client:
        details = PaymentDetails(0, reference="RECALLED")
        original = send_payment(client, directory, details=details).receipt
    with create_client(directory, "member-1") as client:
        key = SecretKey.load_file(directory / "keys/alice.key")
        assert client.recall_payment(key, original, reference="C-1", reason="DUPL").is_settled


def test_account_name_from_the_ledger_is_not_normalized(
    directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Only an older network can have such an account: it has the shape of an IBAN, and is none.
    name, key = "DE00123456789012345678", SecretKey.load_file(directory / "keys/alice.key")
    answers = list[Transaction]()

    def keep_answer(_key: SecretKey, answer: Transaction, *_: Any) -> None:
        answers.append(answer)
        raise NotSentError

    with create_client(directory) as client:
        operation, details = Reserve(f"={name}", "EUR", 1, None), PaymentDetails(0, reference="I-1")
        reserve = client.sign_operation(key, "alice", 0, operation, details=details)
        monkeypatch.setattr(client, "_get_member", lambda _: 0)
        monkeypatch.setattr(client, "_settle_attempt", keep_answer)
        with pytest.raises(NotSentError):
            client.accept_payment(key, reserve)
    assert [answer.body.payer for answer in answers] == [name]


def test_a_reference_with_the_digits_of_a_uuid_is_another_id(directory: Path) -> None:
    reference = "20270110-000000000042-000000000007"
    with create_client(directory) as client:
        details = PaymentDetails(0, reference=reference.replace("-", ""))
        assert send_payment(client, directory, details=details).is_settled
        assert client.find_payment("member-0", reference) is None
