"""Payments that claim a lapsed id, and the markers that they reserve."""

import contextlib
import subprocess
import time
import uuid
from collections.abc import Iterator
from datetime import UTC, date, datetime, timedelta
from pathlib import Path

import pytest
from conftest import run_devnet
from test_attempts import require_credentials
from test_proofs import pay_bob, shift_child_clocks

from vatrena import (
    Client,
    ExpiredError,
    IdUsedError,
    Outcome,
    OutcomeUnknownError,
    PaymentDetails,
    SecretKey,
)
from vatrena._added_ids import derive_transfer_marker
from vatrena.transaction import Pay, ReserveId

SOLE_UETR, ADDED_UETR, UNFUNDED_UETR = (uuid.UUID(int=index, version=4) for index in (1, 2, 3))
# The balance of alice covers this amount once.
UNFUNDED_AMOUNT = "50000000"


class DisclosureError(Exception):
    """A credential has learned the transfer of another payer."""


def get_today() -> date:
    return datetime.fromtimestamp(time.time(), UTC).date()


def open_client(directory: Path) -> Client:
    return Client(directory / "genesis.toml", credential=directory / "gateway.pem")


def send_payment(
    directory: Path,
    amount: str,
    uetr: uuid.UUID | None = None,
    reference: str | None = None,
    deadline: datetime | None = None,
) -> Outcome:
    details, today = PaymentDetails(0, uetr, reference), get_today()
    with open_client(directory) as client:
        return pay_bob(
            client,
            directory,
            amount=amount,
            details=details,
            business_date=today,
            deadline=deadline,
        ).outcome


@pytest.fixture
def lapsed_devnet(binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Path]:
    """The directory of a running network on which the three paid UETRs have lapsed."""

    def run_command(arguments: str) -> None:
        subprocess.run([binary, *arguments.split()], cwd=tmp_path, check=True)

    with run_devnet(binary, tmp_path, 2, ("--id-retention-days=2",)):
        run_command("credential issue gateway --scope submit --member member-0")
        run_command("account open guesser --currency EUR --member member-0")
        run_command(f"issue alice --amount {UNFUNDED_AMOUNT}")
        for arguments in [
            ("7", SOLE_UETR, None),
            ("1", None, "X-1"),
            ("1", ADDED_UETR, "X-1"),
            (UNFUNDED_AMOUNT, UNFUNDED_UETR, None),
        ]:
            assert send_payment(tmp_path, *arguments) is Outcome.SETTLED
    require_credentials(tmp_path)
    offset_s, get_time = int(timedelta(days=4).total_seconds()), time.time
    shift_child_clocks(monkeypatch, offset_s)
    monkeypatch.setattr(time, "time", lambda: get_time() + offset_s)
    for index in range(2):
        run_command(f"member confirm-clock --dir=validator-{index}")
    with run_devnet(binary, tmp_path, 2):
        yield tmp_path


def test_the_reuse_of_an_added_id_does_not_mark_a_later_transfer(lapsed_devnet: Path) -> None:
    assert send_payment(lapsed_devnet, "10", reference="X-1") is Outcome.SETTLED
    assert send_payment(lapsed_devnet, "100", ADDED_UETR) is Outcome.SETTLED
    assert send_payment(lapsed_devnet, "10", ADDED_UETR) is Outcome.ID_USED


def test_the_reuse_of_an_added_id_marks_the_original_transfer(lapsed_devnet: Path) -> None:
    assert send_payment(lapsed_devnet, "100", ADDED_UETR) is Outcome.SETTLED
    with pytest.raises(OutcomeUnknownError, match="if it is another payment"):
        send_payment(lapsed_devnet, "1", ADDED_UETR)


def test_a_rejected_repetition_does_not_hide_the_payment(lapsed_devnet: Path) -> None:
    for _ in range(2):
        outcome = send_payment(lapsed_devnet, UNFUNDED_AMOUNT, UNFUNDED_UETR)
        assert outcome is Outcome.INSUFFICIENT_FUNDS
    with pytest.raises(OutcomeUnknownError, match="if it is another payment"):
        send_payment(lapsed_devnet, UNFUNDED_AMOUNT, reference=UNFUNDED_UETR.hex)


def test_another_cancellation_does_not_expire_a_marked_transfer(lapsed_devnet: Path) -> None:
    deadline = datetime.fromtimestamp(time.time() - 1, UTC)
    with pytest.raises(ExpiredError):
        send_payment(lapsed_devnet, "100", SOLE_UETR, deadline=deadline)
    with pytest.raises(OutcomeUnknownError, match="if it is another payment"):
        send_payment(lapsed_devnet, "7", SOLE_UETR)


@pytest.mark.xfail(
    strict=True,
    raises=DisclosureError,
    reason="journal/bug-marker-confirms-other-payers-transfer.md",
)
def test_a_marker_does_not_confirm_the_transfer_of_another_payer(lapsed_devnet: Path) -> None:
    assert send_payment(lapsed_devnet, "100", SOLE_UETR) is Outcome.SETTLED
    key, unused_amounts = SecretKey.load_file(lapsed_devnet / "keys/guesser.key"), []
    with open_client(lapsed_devnet) as client:
        for amount in (600, 700):
            marker = derive_transfer_marker("alice", Pay("bob", "EUR", amount), SOLE_UETR)
            details = PaymentDetails(0, reference=marker)
            reservation = client.sign_operation(
                key, "guesser", 0, ReserveId(), details=details, business_date=get_today()
            )
            with contextlib.suppress(IdUsedError):
                client.submit_until_final(reservation)
                unused_amounts.append(amount)
    assert 600 in unused_amounts
    if 700 not in unused_amounts:
        raise DisclosureError("only the marker with the paid amount is id_used")


def test_a_repetition_with_a_used_reference_does_not_hide_the_payment(lapsed_devnet: Path) -> None:
    assert send_payment(lapsed_devnet, "100", reference="INV-1") is Outcome.SETTLED
    for uetr, reference in [(SOLE_UETR, "INV-1"), (None, SOLE_UETR.hex), (SOLE_UETR, None)]:
        with pytest.raises(OutcomeUnknownError, match="if it is another payment"):
            send_payment(lapsed_devnet, "7", uetr, reference)


def test_a_rejection_under_the_original_id_does_not_unmark_an_added_id(
    binary: str, lapsed_devnet: Path
) -> None:
    subprocess.run([binary, "account", "freeze", "alice"], cwd=lapsed_devnet, check=True)
    assert send_payment(lapsed_devnet, "1", reference="X-1") is not Outcome.SETTLED
    assert send_payment(lapsed_devnet, "1", ADDED_UETR) is not Outcome.SETTLED
    with pytest.raises(OutcomeUnknownError, match="if it is another payment"):
        send_payment(lapsed_devnet, "1", reference=ADDED_UETR.hex)
