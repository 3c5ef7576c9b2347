"""Payment ids on a running network, also together with the command line."""

import subprocess
import uuid
from datetime import UTC, date, datetime, timedelta
from pathlib import Path

import pytest
from conftest import run_devnet

from vatrena import (
    Client,
    FormatError,
    Outcome,
    PaymentDetails,
    SecretKey,
    Settlement,
    WithheldError,
)


def send_payment(
    directory: Path, details: PaymentDetails, business_date: date | None = None, amount: str = "1"
) -> Settlement:
    with Client(directory / "genesis.toml") as client:
        return client.send_payment(
            SecretKey.load_file(directory / "keys/alice.key"),
            payer="alice",
            payee="bob",
            amount=amount,
            currency="EUR",
            details=details,
            business_date=business_date,
        )


def assert_paid_once(directory: Path) -> None:
    with Client(directory / "genesis.toml") as client:
        assert client.get_balance("bob") == 1_000_001


def test_moved_added_and_dropped_ids_do_not_pay_again(binary: str, devnet: Path) -> None:
    uetr = uuid.uuid4()
    arguments = ["pay", "--from=alice", "--to=bob", "--amount=1", f"--uetr={uetr}"]
    subprocess.run([binary, *arguments], cwd=devnet, check=True)
    for details in [
        PaymentDetails(0, reference=f"{{{uetr.hex.upper()}}}"),
        PaymentDetails(0, instruction_id=uetr.urn),
        PaymentDetails(0, uetr=uetr, reference="ADDED"),
    ]:
        settlement = send_payment(devnet, details)
        assert (settlement.is_settled, settlement.is_repeated) == (True, True)
    with pytest.raises(WithheldError):
        send_payment(devnet, PaymentDetails(0, instruction_id="ADDED"))
    assert send_payment(devnet, PaymentDetails(0, uetr), amount="2").outcome is Outcome.ID_USED
    with Client(devnet / "genesis.toml") as client:
        assert client.find_payment("member-0", "ADDED") == client.find_payment("member-0", uetr)
    assert_paid_once(devnet)


def test_id_window_requires_a_date_within_it(binary: str, tmp_path: Path) -> None:
    today, details = datetime.now(UTC).date(), PaymentDetails(0, reference="TX-1")
    with run_devnet(binary, tmp_path, options=("--id-retention-days=5",)):
        for business_date in [None, today + timedelta(days=3)]:
            with pytest.raises(FormatError, match="business_date"):
                send_payment(tmp_path, details, business_date)
        with pytest.raises(WithheldError, match="is before"):
            send_payment(tmp_path, details, today - timedelta(days=6))
        assert not send_payment(tmp_path, details, today).is_repeated
        assert send_payment(tmp_path, details, today).is_repeated
        with pytest.raises(WithheldError, match="may be this one"):
            send_payment(tmp_path, details, today - timedelta(days=1))
        assert_paid_once(tmp_path)
