"""A network that forgets ids."""

import json
import subprocess
import time
import uuid
from datetime import UTC, date, datetime, timedelta
from pathlib import Path

import pytest
from conftest import run_devnet
from test_attempts import require_credentials
from test_proofs import pay_bob, shift_child_clocks

from vatrena import (
    AccessDeniedError,
    Client,
    FormatError,
    NotSentError,
    Outcome,
    OutcomeUnknownError,
    PaymentDetails,
    SecretKey,
    Settlement,
)


def test_a_dated_payment_settles_once_and_an_old_one_is_refused(
    binary: str, tmp_path: Path
) -> None:
    today = datetime.now(UTC).date()
    with (
        run_devnet(binary, tmp_path, options=("--id-retention-days=5",)),
        Client(tmp_path / "genesis.toml") as client,
    ):
        key = SecretKey.load_file(tmp_path / "keys/alice.key")

        def send_payment(business_date: date | None) -> Settlement:
            return client.send_payment(
                key,
                payer="alice",
                payee="bob",
                amount="1",
                currency="EUR",
                details=PaymentDetails(member=0, reference="TX-1"),
                business_date=business_date,
            )

        for business_date, cause in [
            (None, "needs a business_date"),
            (today - timedelta(days=7), "more than 5 days ago"),
            (today + timedelta(days=3), "in the future"),
        ]:
            with pytest.raises(FormatError, match=cause):
                send_payment(business_date)
        first, second = send_payment(today), send_payment(today - timedelta(days=1))
        assert (first.is_settled, first.is_repeated) == (True, False)
        assert (second.is_settled, second.is_repeated) == (True, True)
        assert second.receipt.transaction.business_date == today
        arguments = (
            f"pay --from alice --to bob --amount 1 --reference TX-1 --business-date {today} --json"
        )
        output = subprocess.check_output([binary, *arguments.split()], cwd=tmp_path)
        assert json.loads(output)["repeated"]


def test_an_added_id_is_withheld_after_its_use_by_another_transfer_has_lapsed(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    first_date, uetr = datetime.now(UTC).date(), uuid.uuid4()

    def send_payment(day_count: int, amount: str, details: PaymentDetails) -> Settlement:
        business_date = first_date + timedelta(days=day_count)
        with Client(tmp_path / "genesis.toml") as client:
            return pay_bob(
                client, tmp_path, amount=amount, details=details, business_date=business_date
            )

    reference_only = PaymentDetails(0, reference="REF-1")
    with run_devnet(binary, tmp_path, 2, ("--id-retention-days=2",)):
        first = send_payment(0, "1", reference_only)
    block_time = datetime.fromtimestamp(first.receipt.proof.header.timestamp_ms / 1000, UTC)
    first_date = block_time.date()
    offset_s, get_time = int(timedelta(days=3).total_seconds()), time.time
    shift_child_clocks(monkeypatch, offset_s)
    monkeypatch.setattr(time, "time", lambda: get_time() + offset_s)
    for index in range(2):
        arguments = [binary, "member", "confirm-clock", f"--dir=validator-{index}"]
        subprocess.run(arguments, cwd=tmp_path, check=True)
    with run_devnet(binary, tmp_path, 2):
        both_ids = PaymentDetails(0, uetr, "REF-1")
        for details in (PaymentDetails(0, uetr), both_ids, both_ids):
            assert send_payment(3, "500", details).is_settled
        # The first use of the reference does not cover this date.
        with pytest.raises(OutcomeUnknownError, match="if it is another payment"):
            send_payment(4, "500", reference_only)
        assert send_payment(4, "7", PaymentDetails(0, reference="REF-2")).is_settled


def test_a_failed_read_of_the_markers_is_no_unknown_outcome(binary: str, tmp_path: Path) -> None:
    def send_payment(timeout_s: float) -> None:
        details, today = PaymentDetails(0, reference="REF-1"), datetime.now(UTC).date()
        with Client(tmp_path / "genesis.toml", timeout_s=timeout_s) as client:
            pay_bob(client, tmp_path, details=details, business_date=today)

    with run_devnet(binary, tmp_path, 1, ("--id-retention-days=5",)):
        require_credentials(tmp_path)
    with pytest.raises(NotSentError):
        send_payment(1)
    with run_devnet(binary, tmp_path, 1), pytest.raises(AccessDeniedError):
        send_payment(30)


def test_a_use_with_a_later_date_proves_no_rejection(binary: str, tmp_path: Path) -> None:
    details, today = PaymentDetails(0, reference="REF-1"), datetime.now(UTC).date()
    with (
        run_devnet(binary, tmp_path, 1, ("--id-retention-days=5",)),
        Client(tmp_path / "genesis.toml") as client,
    ):

        def send_payment(amount: str, business_date: date) -> Settlement:
            return pay_bob(
                client, tmp_path, amount=amount, details=details, business_date=business_date
            )

        assert send_payment("1", today).is_settled
        assert send_payment("2", today).outcome is Outcome.ID_USED
        with pytest.raises(OutcomeUnknownError):
            send_payment("2", today - timedelta(days=1))


@pytest.mark.parametrize("uses_command", [False, True])
def test_the_reuse_of_a_lapsed_id_with_the_scope_submit_does_not_hide_its_payment(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, uses_command: bool
) -> None:
    def get_today() -> date:
        return datetime.fromtimestamp(time.time(), UTC).date()

    def run_command(arguments: str) -> None:
        subprocess.run([binary, *arguments.split()], cwd=tmp_path, check=True)

    def send_payment(amount: str) -> Settlement:
        details, today = PaymentDetails(0, reference="REF-1"), get_today()
        with Client(tmp_path / "genesis.toml", credential=tmp_path / "gateway.pem") as client:
            return pay_bob(client, tmp_path, amount=amount, details=details, business_date=today)

    with run_devnet(binary, tmp_path, 2, ("--id-retention-days=2",)):
        run_command("credential issue gateway --scope submit --member member-0")
        assert send_payment("1").is_settled
    require_credentials(tmp_path)
    offset_s, get_time = int(timedelta(days=4).total_seconds()), time.time
    shift_child_clocks(monkeypatch, offset_s)
    monkeypatch.setattr(time, "time", lambda: get_time() + offset_s)
    for index in range(2):
        run_command(f"member confirm-clock --dir=validator-{index}")
    with run_devnet(binary, tmp_path, 2):
        if uses_command:
            config = tmp_path / "client.toml"
            lines = [line for line in config.read_text().splitlines() if "credential" not in line]
            config.write_text("\n".join(['credential = "gateway.pem"', *lines]))
            options = f"--reference REF-1 --business-date {get_today()}"
            run_command(f"pay --from alice --to bob --amount 2 {options}")
        reuse = send_payment("2")
        assert (reuse.is_settled, reuse.is_repeated) == (True, uses_command)
        with pytest.raises(OutcomeUnknownError, match="if it is another payment"):
            send_payment("1")
        assert send_payment("3").outcome is Outcome.ID_USED
