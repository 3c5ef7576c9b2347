"""A malformed argument raises a `VatrenaError`, and no built-in exception."""

import functools
import math
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest

from vatrena import (
    Attribute,
    Client,
    ExpiredError,
    FormatError,
    Genesis,
    Pay,
    PaymentDetails,
    SecretKey,
    verify_receipt_file,
)


def test_unreadable_files_raise_format_error(devnet: Path) -> None:
    (devnet / "binary").write_bytes(b"\xff")
    loaders: list[Callable[[Any], object]] = [
        Genesis.load_file,
        SecretKey.load_file,
        Client,
        lambda path: Client(devnet / "genesis.toml", credential=path),
    ]
    for load_file in loaders:
        for path in devnet / "missing", devnet, devnet / "binary", "\0", 1:
            with pytest.raises(FormatError):
                load_file(path)
        with pytest.raises(FileNotFoundError, match="missing"):
            load_file(devnet / "missing")


def test_arguments_of_a_wrong_type_raise_format_error(devnet: Path) -> None:
    key, failures = SecretKey.load_file(devnet / "keys/alice.key"), []
    with Client(devnet / "genesis.toml") as client:
        balance = client.get_balance("bob")
        payer = {"key": key, "payer": "alice", "sequence": 1}
        payment = {**payer, "payee": "bob", "amount": "1", "currency": "EUR"}
        operation = {**payer, "operation": Pay("bob", "EUR", 1)}
        attempt = client.sign_operation(key, "alice", 1, Pay("bob", "EUR", 1))

        def send_details(member: Any = 0, **fields: Any) -> None:
            details = PaymentDetails(member, **fields)
            client.sign_operation(key, "alice", 0, Pay("bob", "EUR", 1), details=details)

        def send_attribute(name: Any = "name", text: Any = "text") -> None:
            send_details(attributes=[Attribute(name, text)])

        # Each function has valid arguments, and the names of its optional parameters.
        calls: list[tuple[Callable[..., object], dict[str, Any], str]] = [
            (client.send_payment, payment, "details remittance deadline business_date"),
            (client.sign_operation, operation, "remittance validity_s deadline details"),
            (send_details, {}, "member uetr reference debtor_agent debtor_name attributes"),
            (send_attribute, {}, "name text"),
            (client.submit_transactions, {}, "transactions"),
            (client.submit_until_final, {}, "transaction"),
            (client.cancel_transaction, {"key": key, "transaction": attempt}, ""),
            (client.find_receipt, {"payer": "alice", "sequence": 1}, ""),
            (client.find_payment, {"member": "member-0", "payment_id": "R"}, ""),
            (client.get_balance, {}, "name"),
            (client.read_feed, {"account": "bob"}, "cursor"),
            (client.follow_log, {}, "from_height"),
            (client.follow_own_settlements, {}, "from_height"),
            (Client, {"genesis": client.genesis}, "timeout_s high_water_mark max_answer_age_s"),
            (SecretKey, {}, "seed"),
            (functools.partial(verify_receipt_file, genesis=client.genesis), {}, "content"),
        ]
        for call_function, arguments, optional_names in calls:
            for name in [*arguments, *optional_names.split()]:
                for value in object(), {"name": "text"}, [("name", "text")], float("nan"):
                    try:
                        result = call_function(**{**arguments, name: value})
                        if isinstance(result, Iterator):
                            next(result)
                        failures.append(f"{name}={value!r}: no error")
                    except FormatError:
                        pass
                    except Exception as error:
                        failures.append(f"{name}={value!r}: {error!r}")
        assert failures == []
        assert client.get_balance("bob") == balance


@pytest.mark.parametrize("name", ["timeout_s", "max_answer_age_s"])
def test_infinite_limit_allows_reads_and_submissions(devnet: Path, name: str) -> None:
    key = SecretKey.load_file(devnet / "keys/alice.key")
    limits: dict[str, Any] = {name: math.inf}
    with Client(devnet / "genesis.toml", **limits) as client:
        client.get_balance("bob")
        deadline = datetime.now(UTC) + timedelta(seconds=60)
        payment = client.send_payment(
            key,
            payer="alice",
            payee="bob",
            amount="1",
            currency="EUR",
            sequence=1,
            deadline=deadline,
        )
        assert payment.is_settled
        assert client.find_receipt("alice", 1) is not None


def test_validity_is_finite_under_an_infinite_timeout(devnet: Path) -> None:
    key, payment = SecretKey.load_file(devnet / "keys/alice.key"), Pay("bob", "EUR", 1)
    with Client(devnet / "genesis.toml", timeout_s=math.inf) as client:
        with pytest.raises(FormatError, match="validity_s is inf"):
            client.sign_operation(key, "alice", 1, payment, validity_s=math.inf)
        transaction = client.sign_operation(key, "alice", 1, payment)
        with pytest.raises(ExpiredError):
            client.cancel_transaction(key, transaction)
