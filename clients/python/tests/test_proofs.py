"""Only a proof or a quorum yields a final answer."""

import contextlib
import json
import subprocess
import time
import uuid
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from conftest import REPOSITORY, run_devnet

from vatrena import (
    AccessDeniedError,
    Client,
    ExpiredError,
    FormatError,
    Issue,
    OpenAccount,
    Outcome,
    OutcomeUnknownError,
    Pay,
    PaymentDetails,
    QuotaExceededError,
    SecretKey,
    Settlement,
    UnavailableError,
    VatrenaError,
    encode_receipt_file,
    verify_receipt_file,
)
from vatrena._connection import Connection


def pay_bob(client: Client, directory: Path, **arguments: Any) -> Settlement:
    key = SecretKey.load_file(directory / "keys/alice.key")
    arguments = {"amount": "1", **arguments}
    return client.send_payment(key, payer="alice", payee="bob", currency="EUR", **arguments)


def shift_child_clocks(monkeypatch: pytest.MonkeyPatch, offset_s: int) -> None:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    assert library, "install Debian's faketime"
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("FAKETIME", f"{offset_s:+}")
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
    monkeypatch.setenv("FAKETIME_DISABLE_SHM", "1")


def apply_change(binary: str, directory: Path, options: str, members: list[str]) -> None:
    approvals = [f"{member}.approval" for member in members]
    commands = [f"change propose --output change.toml {options}"]
    for member, approval in zip(members, approvals, strict=True):
        commands.append(f"change approve change.toml --member {member} --output {approval}")
    commands.append(f"change submit --timeout 100 change.toml {' '.join(approvals)}")
    deadline_s = time.monotonic() + 100
    while commands:
        command = [binary, *commands[0].split()]
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
        # `change submit` sends nothing while a validator still starts the previous epoch.
        if "leaves no live quorum" not in result.stderr or time.monotonic() > deadline_s:
            assert result.returncode == 0, result.stderr
            commands.pop(0)


def test_half_of_the_committee_cannot_prove_an_absence(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    call_method = Connection.call_method

    def drop_last_signature(connection: Connection, method: str, *arguments: Any) -> Any:
        response = call_method(connection, method, *arguments)
        if method == "GetSettlement":
            # A count of 2, and the first two of three entries of 66 bytes.
            response.absence.signatures = b"\2\0\0\0" + response.absence.signatures[4:-66]
        return response

    with run_devnet(binary, tmp_path, 4), Client(tmp_path / "genesis.toml") as client:
        assert client.find_receipt("alice", 1) is None
        assert list(client.read_feed(account="alice"))
        monkeypatch.setattr(Connection, "call_method", drop_last_signature)
        client.timeout_s = 3
        with pytest.raises(UnavailableError, match="2 signatures, expected 3"):
            client.find_receipt("alice", 1)


def test_own_settlements_are_merged_from_a_quorum_of_the_current_committee(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    open_stream, stream_count = Connection.open_stream, 0

    @contextlib.contextmanager
    def omit_from_first_streams(connection: Connection, *arguments: Any) -> Iterator[Any]:
        nonlocal stream_count
        stream_count += 1
        is_faulty = stream_count <= 2
        with open_stream(connection, *arguments) as responses:
            yield (item for item in responses if not (is_faulty and item.HasField("settlement")))

    with run_devnet(binary, tmp_path, 4), Client(tmp_path / "genesis.toml") as payer:
        members = ["member-0", "member-1", "member-2"]
        apply_change(binary, tmp_path, "--suspend member-3", members)
        payer.get_balance("bob")
        with Client(payer.genesis) as client:
            assert client.genesis.get_quorum() == 2
            apply_change(binary, tmp_path, "--resume member-3", members[:2])
            height = pay_bob(payer, tmp_path, sequence=1).height
            monkeypatch.setattr(Connection, "open_stream", omit_from_first_streams)
            block = next(client.follow_own_settlements(height))
    assert [transaction.body.payer for transaction, _ in block.results] == ["alice"]


def test_deadline_is_not_final_while_an_earlier_attempt_is_valid(devnet: Path) -> None:
    # A copy with the wrong key has no effect, and stays valid until it expires.
    (devnet / "keys/alice.key").write_bytes((devnet / "keys/bob.key").read_bytes())
    with Client(devnet / "genesis.toml") as client:
        with pytest.raises(OutcomeUnknownError, match="wrong_key"):
            pay_bob(client, devnet, sequence=1)
        with pytest.raises(OutcomeUnknownError, match="cancellation is not confirmed"):
            pay_bob(client, devnet, sequence=1, deadline=datetime.now(UTC))


def test_command_without_a_deadline_reports_no_expiry(
    binary: str, devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    shift_child_clocks(monkeypatch, -120)
    arguments = "pay --from alice --to bob --amount 1 --sequence 1 --json"
    command = [binary, *arguments.split()]
    result = subprocess.run(command, cwd=devnet, stdout=subprocess.PIPE, check=False)
    assert json.loads(result.stdout)["status"] in ("unknown", "settled")


def test_repetition_may_omit_details_and_renew_its_approval(devnet: Path) -> None:
    with Client(devnet / "genesis.toml") as client:
        details = PaymentDetails(0, creditor_agent="BANK BB BB", debtor_name="Alice")
        assert pay_bob(client, devnet, sequence=1, details=details).is_settled
        assert pay_bob(client, devnet, sequence=1).is_repeated
        with pytest.raises(
            OutcomeUnknownError, match=r"sequence 1 of alice has settled.*may be this one"
        ):
            pay_bob(client, devnet, sequence=1, details=PaymentDetails(0, debtor_name="Eve"))

        key = SecretKey.load_file(devnet / "keys/issuer-eur.key")
        for expires_at_ms in (1, 2):
            approval = f"approval:{expires_at_ms}:{'ab' * 64}".encode()
            transaction = client.sign_operation(key, "issuer-eur", 1, Issue("bob", 1), approval)
            assert client.submit_transactions([transaction])[0].is_settled


def test_altered_copy_of_a_known_change_is_refused(binary: str, devnet: Path) -> None:
    apply_change(binary, devnet, "--set delta_ms=100", ["member-0", "member-1"])
    with Client(devnet / "genesis.toml") as client:
        content = encode_receipt_file(pay_bob(client, devnet, sequence=1).receipt, client.genesis)
    verify_receipt_file(content, client.genesis)
    (proof,) = client.genesis.list_change_proofs()
    for index in range(content.index(proof), len(content)):
        altered = content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :]
        with pytest.raises(VatrenaError):
            verify_receipt_file(altered, client.genesis)


def test_lookups_after_the_retention(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def run_command(arguments: str) -> subprocess.CompletedProcess[str]:
        command = [binary, *arguments.split()]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)

    def pay_with_reference(client: Client, reference: str, amount: str) -> Settlement:
        today = datetime.fromtimestamp(time.time(), UTC).date()
        details = PaymentDetails(0, reference=reference)
        return pay_bob(client, tmp_path, amount=amount, details=details, business_date=today)

    genesis_path, call_method = tmp_path / "genesis.toml", Connection.call_method
    old_answers = []

    def record_answer(connection: Connection, method: str, *arguments: Any) -> Any:
        old_answers.append(call_method(connection, method, *arguments))
        return old_answers[-1]

    def replay_answer(connection: Connection, method: str, *arguments: Any) -> Any:
        if method == "GetSettlement" and old_answers:
            return old_answers.pop()
        return call_method(connection, method, *arguments)

    with (
        run_devnet(binary, tmp_path, 2, ("--id-retention-days=2",)),
        Client(genesis_path) as client,
    ):
        assert pay_bob(client, tmp_path, sequence=1).is_settled
        assert pay_with_reference(client, "REUSED", "1").is_settled
        assert pay_with_reference(client, "SINGLE", "1").is_settled
        monkeypatch.setattr(Connection, "call_method", record_answer)
        client.find_payment("member-0", "REUSED")
        monkeypatch.undo()
    old_answers[:-1] = []

    # Four days later, the ids are remembered and can be used again.
    offset_s, get_time = int(timedelta(days=4).total_seconds()), time.time
    shift_child_clocks(monkeypatch, offset_s)
    monkeypatch.setattr(time, "time", lambda: get_time() + offset_s)
    for index in range(2):
        run_command(f"member confirm-clock --dir validator-{index}").check_returncode()
        path = tmp_path / f"validator-{index}/node.toml"
        path.write_text(
            path.read_text().replace("anonymous_access = true", "anonymous_access = false")
        )
    for name, index in (("payer", 0), ("payee", 1)):
        options = f"--scope submit,read-own --member member-{index}"
        run_command(f"credential issue {name} {options}").check_returncode()
    with (
        run_devnet(binary, tmp_path, 2),
        Client(genesis_path, credential=tmp_path / "payer.pem") as client,
        Client(genesis_path, credential=tmp_path / "payee.pem", timeout_s=10) as payee,
    ):
        newest = pay_with_reference(client, "REUSED", "5000000")
        assert newest.outcome is Outcome.INSUFFICIENT_FUNDS
        # The state is from the new day once it includes that payment.
        client.get_balance("alice")
        assert payee.find_receipt("alice", 1)
        with pytest.raises(AccessDeniedError):
            payee.find_receipt("alice", 2)
        with pytest.raises(AccessDeniedError):
            payee.find_payment("member-0", "SINGLE")
        result = run_command("lookup --payer alice --sequence 1 --timeout 100")
        assert result.stdout.startswith("settled"), result.stderr
        monkeypatch.setattr(Connection, "call_method", replay_answer)
        assert client.find_payment("member-0", "REUSED") == newest.receipt


def test_invalid_arguments_raise_format_errors(devnet: Path) -> None:
    with Client(devnet / "genesis.toml") as client:
        with pytest.raises(FormatError):
            client.find_receipt("alice", -1)
        dated = {"details": PaymentDetails(0, reference="A"), "business_date": datetime.now(UTC)}
        named = {"details": PaymentDetails(0, reference="A", debtor_name="\udc80")}
        for arguments in ({"sequence": 1, "remittance": "\udc80"}, dated, named):
            with pytest.raises(FormatError):
                pay_bob(client, devnet, **arguments)


@pytest.fixture
def legacy_network(binary: str, tmp_path: Path) -> Iterator[Path]:
    """A network of version 0.1.0 that requires credentials. member-2 holds `member-1.EUR`."""

    def run_command(arguments: str) -> subprocess.CompletedProcess[str]:
        command = [binary, *arguments.split()]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)

    archive = REPOSITORY / "crates/cli/tests/fixtures/0.1.0/test-network.tar.gz"
    subprocess.run(["tar", "-x", "--no-same-owner", "-f", archive], cwd=tmp_path, check=True)
    for index in range(3):
        run_command(f"member confirm-clock --dir validator-{index}").check_returncode()
        path = tmp_path / f"validator-{index}/node.toml"
        lines = [line for line in path.read_text().splitlines() if "anonymous_access" not in line]
        path.write_text("\n".join(["anonymous_access = false", *lines]))
    for member in ("member-0", "member-2"):
        options = f"--scope submit,read-own --member {member}"
        run_command(f"credential issue {member} {options}").check_returncode()
    run_command("credential issue all --scope submit,read-all").check_returncode()
    (tmp_path / "own.toml").write_text("credential = 'member-0.pem'")
    genesis_path = tmp_path / "genesis.toml"
    with run_devnet(binary, tmp_path):
        with Client(genesis_path, credential=tmp_path / "member-2.pem") as client:
            member_key = SecretKey.load_file(tmp_path / "keys/member-2.key")
            operation = OpenAccount("member-1.EUR", "EUR", member_key.public_key)
            transaction = client.sign_operation(member_key, "member-2", 77, operation)
            assert client.submit_transactions([transaction])[0].is_settled
        yield tmp_path


def test_settlement_account_at_another_member_is_not_paid(
    binary: str, legacy_network: Path
) -> None:
    key = SecretKey.load_file(legacy_network / "keys/alice.key")
    for name, error in (("all", FormatError), ("member-0", AccessDeniedError)):
        credential = legacy_network / f"{name}.pem"
        with (
            Client(legacy_network / "genesis.toml", credential=credential) as client,
            pytest.raises(error),
        ):
            client.send_payment(
                key, payer="alice", payee="member-1.EUR", amount="1", currency="EUR", sequence=77
            )
    arguments = "pay --from alice --to member-1.EUR --amount 1 --config own.toml"
    command = [binary, *arguments.split()]
    result = subprocess.run(
        command, cwd=legacy_network, capture_output=True, text=True, check=False
    )
    assert "cannot check which member holds member-1.EUR" in result.stderr


def test_signed_payment_to_another_members_account_is_rejected(
    binary: str, legacy_network: Path
) -> None:
    key = SecretKey.load_file(legacy_network / "keys/alice.key")
    with Client(legacy_network / "genesis.toml", credential=legacy_network / "all.pem") as client:
        payment = client.sign_operation(key, "alice", 77, Pay("member-1.EUR", "EUR", 1))
        with pytest.raises(QuotaExceededError, match="another member holds it"):
            client.submit_transactions([payment])
        apply_change(binary, legacy_network, "--protect-names", ["member-0", "member-1"])
        assert client.submit_transactions([payment])[0].outcome is Outcome.FOREIGN_ACCOUNT
        assert client.get_balance("member-1.EUR") == 0


def test_expiry_ends_the_valid_attempt_of_another_client(binary: str, devnet: Path) -> None:
    key, operation = SecretKey.load_file(devnet / "keys/alice.key"), Pay("bob", "EUR", 100)
    with Client(devnet / "genesis.toml") as client, Client(devnet / "genesis.toml") as other:
        opening_balance = client.get_balance("bob")
        for sequence, details in [(1, None), (None, PaymentDetails(0, reference="A"))]:
            delayed = other.sign_operation(key, "alice", sequence or 0, operation, details=details)
            for deadline in (datetime.now(UTC), None):
                with pytest.raises(ExpiredError):
                    pay_bob(client, devnet, sequence=sequence, details=details, deadline=deadline)
            assert not other.submit_until_final(delayed).is_settled
        assert client.get_balance("bob") == opening_balance
        # An attempt that comes first is the outcome.
        first = other.sign_operation(key, "alice", 2, operation)
        assert other.submit_until_final(first).is_settled
        assert client.cancel_transaction(key, first).is_settled
    command = [binary, "lookup", "--reference=A", "--json"]
    result = subprocess.run(command, cwd=devnet, stdout=subprocess.PIPE, check=False)
    assert (result.returncode, json.loads(result.stdout)["reason"]) == (3, "expired")


def test_deadline_is_not_final_while_another_clients_attempt_is_valid(devnet: Path) -> None:
    (devnet / "keys/alice.key").write_bytes((devnet / "keys/bob.key").read_bytes())
    for deadline in (None, datetime.now(UTC)):
        with Client(devnet / "genesis.toml") as client, pytest.raises(OutcomeUnknownError):
            pay_bob(client, devnet, sequence=1, deadline=deadline)


def test_replayed_head_proves_no_balance_and_no_end_of_a_feed(
    devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    call_method, answers = Connection.call_method, dict[str, Any]()

    def replay_first_answer(connection: Connection, method: str, *arguments: Any) -> Any:
        if method not in answers:
            answers[method] = call_method(connection, method, *arguments)
        return answers[method]

    with Client(devnet / "genesis.toml") as client:
        monkeypatch.setattr(Connection, "call_method", replay_first_answer)
        client.get_balance("bob")
    with Client(devnet / "genesis.toml", max_answer_age_s=3_600, timeout_s=2) as client:
        for read_value in (client.get_balance, lambda name: next(client.read_feed(account=name))):
            with pytest.raises(UnavailableError, match="signature of validator"):
                read_value("bob")


def test_new_client_refuses_a_superseded_balance(
    devnet: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    call_method, answers = Connection.call_method, list[Any]()

    def replay_first_account_once(connection: Connection, method: str, *arguments: Any) -> Any:
        if method != "GetAccount":
            return call_method(connection, method, *arguments)
        answers.append(call_method(connection, method, *arguments))
        return answers[0] if len(answers) == 2 else answers[-1]

    monkeypatch.setattr(Connection, "call_method", replay_first_account_once)
    with Client(devnet / "genesis.toml") as client:
        opening_balance = client.get_balance("bob")
        pay_bob(client, devnet, sequence=1)
    with Client(devnet / "genesis.toml", max_answer_age_s=3_600) as client:
        assert client.get_balance("bob") == opening_balance + 1


def test_forgotten_sequence_has_a_final_outcome(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    genesis_path = tmp_path / "genesis.toml"
    with (
        run_devnet(binary, tmp_path, 1, ("--id-retention-days=2",)),
        Client(genesis_path) as client,
    ):
        assert pay_bob(client, tmp_path, sequence=1).is_settled
    offset_s, get_time = int(timedelta(days=4).total_seconds()), time.time
    shift_child_clocks(monkeypatch, offset_s)
    monkeypatch.setattr(time, "time", lambda: get_time() + offset_s)
    command = [binary, "member", "confirm-clock", "--dir", "validator-0"]
    subprocess.run(command, cwd=tmp_path, check=True)
    with run_devnet(binary, tmp_path, 1), Client(genesis_path) as client:
        # The state is from the new day once it includes that payment.
        assert pay_bob(client, tmp_path, sequence=2).is_settled
        client.get_balance("alice")
        client.timeout_s = 3
        assert pay_bob(client, tmp_path, sequence=1, deadline=datetime.now(UTC)).is_repeated


@pytest.mark.parametrize("has_holder", [True, False])
def test_one_node_cannot_answer_a_lookup_with_a_duplicate_of_the_settled_payment(
    devnet: Path, monkeypatch: pytest.MonkeyPatch, has_holder: bool
) -> None:
    call_method, uetr, lies = Connection.call_method, uuid.uuid4(), []

    def lie_once(connection: Connection, method: str, request: Any, *arguments: Any) -> Any:
        if method != "GetSettlement" or lies:
            return call_method(connection, method, request, *arguments)
        other_request = type(request)(
            member=0, uetr=str(uetr), nonce=request.nonce, minimum_height=request.minimum_height
        )
        lies.append(call_method(connection, method, other_request, *arguments))
        assert len(lies[0].settlement.holders) == 1
        if not has_holder:
            del lies[0].settlement.holders[:]
        return lies[0]

    with Client(devnet / "genesis.toml") as client:
        today = datetime.now(UTC).date()
        first, duplicate = (
            pay_bob(client, devnet, amount=amount, details=details, business_date=today)
            for amount, details in (
                ("10", PaymentDetails(0, reference="INV-1")),
                ("12", PaymentDetails(0, uetr, "INV-1")),
            )
        )
        assert first.is_settled
        assert not duplicate.is_settled
        monkeypatch.setattr(Connection, "call_method", lie_once)
        receipt = client.find_payment("member-0", "INV-1")
    assert lies
    assert receipt
    assert receipt.transaction.id == first.receipt.transaction.id
