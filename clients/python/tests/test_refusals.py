"""A payment that the client refuses reaches no validator, since any validator could order it."""

import subprocess
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import pytest
from test_credentials import network  # noqa: F401
from test_lookups import create_client, intercept_calls, send_payment

from vatrena import (
    FormatError,
    NotSentError,
    OutcomeUnknownError,
    Pay,
    PaymentDetails,
    SecretKey,
    Transaction,
)

_EAST_ZONE, _WEST_ZONE = (timezone(timedelta(hours=hours)) for hours in (14, -12))


@pytest.fixture(scope="module")
def directory(binary: str, network: Path) -> Path:  # noqa: F811
    """A network with the credentials `submit.pem` and `read-own.pem` of `member-0`."""
    for scope in ("submit", "read-own"):
        arguments = ["credential", "issue", scope, "--member=member-0", f"--scope=submit,{scope}"]
        subprocess.run([binary, *arguments], cwd=network, check=True)
    return network


@pytest.mark.parametrize("scope", ["submit", "read-own"])
def test_the_lookup_before_a_refusal_has_no_valid_transaction(
    directory: Path, monkeypatch: pytest.MonkeyPatch, scope: str
) -> None:
    day, key = datetime.now(_EAST_ZONE).date(), SecretKey.load_file(directory / "keys/alice.key")
    details, requests = PaymentDetails(0, reference="UNSENT"), list[Any]()
    with create_client(directory, scope, time_zone=_WEST_ZONE) as client:
        intercept_calls(monkeypatch, client, lambda _index, _method, call: requests.append(call))
        for deadline in (None, datetime.now(_EAST_ZONE) + timedelta(hours=1)):
            with pytest.raises(FormatError, match="is after today"):
                send_payment(
                    client, directory, details=details, business_date=day, deadline=deadline
                )
        long_id = PaymentDetails(0, reference="X" * 36)
        with pytest.raises(FormatError, match="could not quote the id"):
            send_payment(client, directory, payee="member-1.EUR", details=long_id)
        payment = client.sign_operation(
            key, "alice", 0, Pay("bob", "EUR", 1), details=details, business_date=day
        )
        error_type = NotSentError if scope == "submit" else FormatError
        with pytest.raises(OutcomeUnknownError, match="is after today") as error:
            client.submit_transactions([payment])
    attached = [getattr(request, "transaction", b"") for request in requests]
    expiries_ms = {Transaction.decode_bytes(data).body.expires_at_ms for data in attached if data}
    assert expiries_ms == {0}
    assert isinstance(error.value.results[0], error_type)


def test_a_refusal_with_the_scope_submit_stops_no_later_group_and_is_not_repeated(
    directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    day, key = datetime.now(_EAST_ZONE).date(), SecretKey.load_file(directory / "keys/alice.key")
    monkeypatch.setattr("vatrena._settlement._MAX_TRANSACTIONS_IN_FLIGHT", 1)
    with create_client(directory, "submit", time_zone=_WEST_ZONE) as client:
        early, due = (
            client.sign_operation(
                key,
                "alice",
                0,
                Pay("bob", "EUR", 1),
                details=PaymentDetails(0, reference=reference),
                business_date=business_date,
            )
            for reference, business_date in (("EARLY", day), ("DUE", day - timedelta(days=2)))
        )
        with pytest.raises(OutcomeUnknownError) as error:
            client.submit_transactions([early, due])
        assert error.value.results[1].is_settled
        with pytest.raises(NotSentError, match="is after today"):
            client.submit_until_final(early)


def test_the_scope_submit_learns_the_outcome_of_a_payment_that_is_not_due(directory: Path) -> None:
    day, key = datetime.now(_EAST_ZONE).date(), SecretKey.load_file(directory / "keys/alice.key")
    details = PaymentDetails(0, reference="PAID")
    with (
        create_client(directory, "submit", time_zone=_EAST_ZONE) as east_client,
        create_client(directory, "submit", time_zone=_WEST_ZONE) as west_client,
    ):
        payment = east_client.sign_operation(
            key, "alice", 0, Pay("bob", "EUR", 100), details=details, business_date=day
        )
        for client in (east_client, west_client):
            assert client.submit_transactions([payment])[0].is_settled
        repetition = send_payment(west_client, directory, details=details, business_date=day)
        assert (repetition.is_settled, repetition.is_repeated) == (True, True)
