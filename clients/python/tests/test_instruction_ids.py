"""A reference that a payment file has used as an `InstrId`, and the read that checks it."""

import contextlib
import os
import re
import signal
import subprocess
import threading
import time
import uuid
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest
from conftest import run_devnet
from test_proofs import pay_bob, shift_child_clocks

from vatrena import Client, OutcomeUnknownError, PaymentDetails, SecretKey, Settlement
from vatrena._added_ids import HOLDER_KIND, _derive_transfer_reference
from vatrena.transaction import Pay, ReserveId

SECOND_PAYER = "member-0.EUR"


def pay_message(
    binary: str,
    directory: Path,
    payer: str,
    instruction_id: str,
    amount: str = "1",
    age_days: int = 1,
) -> None:
    now = datetime.fromtimestamp(time.time(), UTC)
    (directory / "message.xml").write_text(
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>'
        f"<GrpHdr><MsgId>M</MsgId><CreDtTm>{now:%Y-%m-%dT%H:%M:%SZ}</CreDtTm><NbOfTxs>1</NbOfTxs>"
        "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf>"
        f"<PmtId><InstrId>{instruction_id}</InstrId><UETR>{uuid.uuid4()}</UETR></PmtId>"
        f'<IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt>'
        f"<IntrBkSttlmDt>{now.date() - timedelta(days=age_days)}</IntrBkSttlmDt>"
        f"<DbtrAcct><Id><Othr><Id>{payer}</Id></Othr></Id></DbtrAcct>"
        "<CdtrAcct><Id><Othr><Id>bob</Id></Othr></Id></CdtrAcct>"
        "</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"
    )
    subprocess.run([binary, "pay-file", "message.xml"], cwd=directory, check=True)


def send_payment(
    client: Client, directory: Path, payer: str, details: PaymentDetails, **options: Any
) -> Settlement:
    if client.genesis.id_retention_days is not None:
        options["business_date"] = datetime.now(UTC).date()
    key = SecretKey.load_file(directory / "keys" / f"{payer}.key")
    return client.send_payment(
        key, payer=payer, payee="bob", amount="1", currency="EUR", details=details, **options
    )


@pytest.mark.parametrize("options", [(), ("--id-retention-days=5",)])
def test_an_instruction_id_is_not_paid_again_as_a_reference(
    binary: str, tmp_path: Path, options: tuple[str, ...]
) -> None:
    with run_devnet(binary, tmp_path, 1, options), Client(tmp_path / "genesis.toml") as client:
        for payer, instruction_id in [
            ("alice", "X-1"),
            ("alice", "X-2"),
            (SECOND_PAYER, "X-2"),
            ("alice", "X-3"),
        ]:
            pay_message(binary, tmp_path, payer, instruction_id)
        uetr = uuid.uuid4()
        for payer, details in [
            ("alice", PaymentDetails(0, uetr, "X-1")),
            ("alice", PaymentDetails(0, uetr)),
            (SECOND_PAYER, PaymentDetails(0, reference="X-2")),
        ]:
            with pytest.raises(OutcomeUnknownError, match="if it is another payment"):
                send_payment(client, tmp_path, payer, details)
        details = PaymentDetails(0, reference="X-3")
        assert send_payment(client, tmp_path, SECOND_PAYER, details).is_settled
        assert client.get_balance("bob") == Decimal("1000005")


@pytest.mark.parametrize("options", [(), ("--id-retention-days=5",)])
@pytest.mark.parametrize("has_deadline", [False, True])
def test_a_file_that_runs_before_a_submission_of_send_payment_is_not_paid_too(
    binary: str, tmp_path: Path, options: tuple[str, ...], has_deadline: bool
) -> None:
    class DelayedClient(Client):
        """Runs a file with `instruction_id` before it first submits a `delayed_operation`."""

        delayed_operation: type | None = None
        instruction_id = ""

        def _settle_group(self, transactions: Any) -> Any:
            if type(transactions[0].body.operation) is self.delayed_operation:
                self.delayed_operation = None
                with contextlib.suppress(subprocess.CalledProcessError):
                    pay_message(binary, tmp_path, "alice", self.instruction_id)
            return super()._settle_group(transactions)

    deadline = datetime.now(UTC) + timedelta(minutes=10) if has_deadline else None
    with (
        run_devnet(binary, tmp_path, 1, options),
        DelayedClient(tmp_path / "genesis.toml") as client,
    ):
        opening_balance = client.get_balance("bob")
        client.delayed_operation, client.instruction_id = Pay, "X-1"
        details = PaymentDetails(0, reference="X-1")
        assert send_payment(client, tmp_path, "alice", details, deadline=deadline).is_settled
        assert client.delayed_operation is None
        assert client.get_balance("bob") == opening_balance + 1

        client.delayed_operation, client.instruction_id = ReserveId, "X-2"
        details = PaymentDetails(0, reference="X-2")
        with pytest.raises(OutcomeUnknownError, match="its reference is the InstrId"):
            send_payment(client, tmp_path, "alice", details, deadline=deadline)
        assert client.get_balance("bob") == opening_balance + 2


def test_a_repetition_after_a_timeout_reads_the_reservation_of_an_instruction_id(
    binary: str, tmp_path: Path
) -> None:
    class TimeoutClient(Client):
        """Submits reservations, and times out before it submits a payment."""

        def _settle_group(self, transactions: Any) -> Any:
            if isinstance(transactions[0].body.operation, Pay):
                raise TimeoutError
            return super()._settle_group(transactions)

    with (
        run_devnet(binary, tmp_path, 1),
        TimeoutClient(tmp_path / "genesis.toml") as timeout_client,
        Client(tmp_path / "genesis.toml") as client,
    ):
        first, second = (PaymentDetails(0, reference=reference) for reference in ("X-1", "X-2"))
        for details in (first, second):
            with pytest.raises(TimeoutError):
                send_payment(timeout_client, tmp_path, "alice", details)

        # A file of this version is withheld for the attempt, and does not withhold it.
        with pytest.raises(subprocess.CalledProcessError):
            pay_message(binary, tmp_path, "alice", "X-1")
        assert send_payment(client, tmp_path, "alice", first).is_settled

        # Version 0.4.0 submits this reservation, and pays whether or not it exists already.
        key = SecretKey.load_file(tmp_path / "keys" / "alice.key")
        payment = client.sign_operation(key, "alice", 0, Pay("bob", "EUR", 100), details=second)
        details = PaymentDetails(0, reference=_derive_transfer_reference(payment))
        client._settle_transaction(
            client.sign_operation(key, "alice", 0, ReserveId(), HOLDER_KIND, details=details)
        )
        with pytest.raises(OutcomeUnknownError, match="its reference is the InstrId"):
            send_payment(client, tmp_path, "alice", second)


def test_a_uuid_of_32_digits_in_braces_is_not_paid_again_as_a_uetr(devnet: Path) -> None:
    uetr = uuid.uuid4()
    with Client(devnet / "genesis.toml") as client:
        details = PaymentDetails(0, reference=f"{{{uetr.hex}}}")
        assert send_payment(client, devnet, "alice", details).is_settled
        with pytest.raises(OutcomeUnknownError, match="under new ids"):
            send_payment(client, devnet, "alice", PaymentDetails(0, uetr))


def test_a_version_of_a_withheld_row_is_not_rejected_for_the_uetr_that_its_reservation_names(
    binary: str, devnet: Path
) -> None:
    pay_message(binary, devnet, "alice", "X-1")
    uetr, template = uuid.uuid4(), (devnet / "message.xml").read_text()
    for other_ids, amount, expected_exit_code in [(f"<UETR>{uetr}</UETR>", 50, 0), ("", 1, 3)]:
        message = re.sub("<InstrId>.*</UETR>", f"<InstrId>{uetr}</InstrId>{other_ids}", template)
        (devnet / "message.xml").write_text(message.replace('"EUR">1<', f'"EUR">{amount}<'))
        result = subprocess.run([binary, "pay-file", "message.xml"], cwd=devnet, check=False)
        assert result.returncode == expected_exit_code
    with (
        Client(devnet / "genesis.toml") as client,
        pytest.raises(OutcomeUnknownError, match="under new ids"),
    ):
        send_payment(client, devnet, "alice", PaymentDetails(0, uetr))


def test_a_deadline_outlasts_a_stall_before_the_submission(binary: str, tmp_path: Path) -> None:
    with (
        run_devnet(binary, tmp_path, 1),
        Client(tmp_path / "genesis.toml", timeout_s=2) as client,
    ):
        pid = int((tmp_path / "validator-0" / "node.pid").read_text())
        os.kill(pid, signal.SIGSTOP)
        timer = threading.Timer(3 * client.timeout_s, os.kill, (pid, signal.SIGCONT))
        timer.start()
        try:
            deadline = datetime.now(UTC) + timedelta(minutes=5)
            details = PaymentDetails(0, reference="A")
            assert send_payment(client, tmp_path, "alice", details, deadline=deadline).is_settled
        finally:
            timer.join()


def test_a_payer_whose_name_is_verbatim_pays_with_an_id(devnet: Path, binary: str) -> None:
    name = "DE89-3704-0044-0532-0130-00"
    for arguments in (["account", "open", f"={name}"], ["issue", f"={name}", "--amount=1"]):
        subprocess.run([binary, *arguments], cwd=devnet, check=True)
    with Client(devnet / "genesis.toml") as client:
        settlement = client.send_payment(
            SecretKey.load_file(devnet / "keys" / f"{name}.key"),
            payer=f"={name}",
            payee="bob",
            amount="1",
            currency="EUR",
            details=PaymentDetails(0, reference="INV-1"),
        )
        assert settlement.is_settled


def test_a_uetr_is_not_paid_again_as_a_reference(binary: str, tmp_path: Path) -> None:
    with run_devnet(binary, tmp_path, 1, ()), Client(tmp_path / "genesis.toml") as client:
        uetr = uuid.uuid4()
        assert send_payment(client, tmp_path, "alice", PaymentDetails(0, uetr=uetr)).is_settled
        with pytest.raises(OutcomeUnknownError):
            send_payment(client, tmp_path, "alice", PaymentDetails(0, reference=str(uetr)))


@pytest.mark.parametrize("options", [(), ("--id-retention-days=5",)])
def test_a_uuid_is_paid_once_in_any_spelling(
    binary: str, tmp_path: Path, options: tuple[str, ...]
) -> None:
    def list_spellings(uetr: uuid.UUID) -> list[PaymentDetails]:
        references = str(uetr), uetr.hex.upper(), f"{{{uetr}}}", f"URN:UUID:{uetr}"
        return [PaymentDetails(0, uetr), *(PaymentDetails(0, None, text) for text in references)]

    with run_devnet(binary, tmp_path, 1, options), Client(tmp_path / "genesis.toml") as client:
        opening_balance = client.get_balance("bob")
        for first_index in range(5):
            spellings = list_spellings(uuid.uuid4())
            first = spellings.pop(first_index)
            assert send_payment(client, tmp_path, "alice", first).is_settled
            for details in spellings:
                with pytest.raises(OutcomeUnknownError, match="under new ids"):
                    send_payment(client, tmp_path, "alice", details)
            assert send_payment(client, tmp_path, "alice", first).is_settled
        assert client.get_balance("bob") == opening_balance + 5


def test_command_finds_a_uuid_that_was_paid_in_braces(binary: str, devnet: Path) -> None:
    uetr = uuid.uuid4()
    with Client(devnet / "genesis.toml") as client:
        details = PaymentDetails(0, reference=f"{{{uetr}}}")
        assert send_payment(client, devnet, "alice", details).is_settled
    command = [binary, *f"pay --from alice --to bob --amount 1 --reference {uetr.hex}".split()]
    assert subprocess.run(command, cwd=devnet, check=False).returncode == 4


def test_another_transfer_under_an_alias_is_paid(devnet: Path) -> None:
    key, uetr = SecretKey.load_file(devnet / "keys/alice.key"), uuid.uuid4()
    with Client(devnet / "genesis.toml") as client:
        details = PaymentDetails(0, uetr)
        assert client.send_payment(
            key, payer="alice", payee="bob", amount="2", currency="EUR", details=details
        ).is_settled
        details = PaymentDetails(0, reference=f"{{{uetr}}}")
        assert send_payment(client, devnet, "alice", details).is_settled
        with pytest.raises(OutcomeUnknownError, match="under new ids"):
            send_payment(client, devnet, "alice", PaymentDetails(0, reference=str(uetr)))


@pytest.mark.parametrize("template", ["{{{0.hex}}}", "{{{0}}}", "{0.urn}"])
def test_the_reservation_of_its_uetr_does_not_hide_a_settled_reference(
    binary: str, devnet: Path, template: str
) -> None:
    uetr = uuid.uuid4()
    reference = template.format(uetr)
    with Client(devnet / "genesis.toml") as client:
        first = send_payment(client, devnet, "alice", PaymentDetails(0, reference=reference))
        receipt = client.find_payment("member-0", reference)
        assert receipt is not None
        assert receipt.transaction == first.receipt.transaction
        repetition = send_payment(client, devnet, "alice", PaymentDetails(0, uetr, reference))
        assert (repetition.is_settled, repetition.is_repeated) == (True, True)
    arguments = f"pay --from alice --to bob --amount 1 --reference {reference} --uetr {uetr}"
    assert b"first attempt" in subprocess.check_output([binary, *arguments.split()], cwd=devnet)


@pytest.mark.parametrize(
    ("retention_days", "payment_day", "repetition_day", "has_own_attempt", "reference"),
    [
        (2, 3, 4, False, "X-1"),
        (2, 3, 4, True, "X-1"),
        (5, 9, 13, False, "X-1"),
        (5, 9, 13, False, "\uff77\uff9e-1"),
    ],
    ids=["lapsed", "own-holder", "forgotten", "non-ascii"],
)
def test_a_paid_instruction_id_is_found_after_its_first_reservation_has_lapsed(
    binary: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    retention_days: int,
    payment_day: int,
    repetition_day: int,
    has_own_attempt: bool,
    reference: str,
) -> None:
    amount, get_time = "50000000", time.time

    def shift_clocks(day_count: int) -> None:
        offset_s = int(timedelta(days=day_count).total_seconds())
        shift_child_clocks(monkeypatch, offset_s)
        monkeypatch.setattr(time, "time", lambda: get_time() + offset_s)
        for index in range(2):
            arguments = [binary, "member", "confirm-clock", f"--dir=validator-{index}"]
            subprocess.run(arguments, cwd=tmp_path, check=True)

    with run_devnet(binary, tmp_path, 2, (f"--id-retention-days={retention_days}",)):
        if has_own_attempt:
            arguments = f"pay --from alice --to bob --amount {amount} --reference {reference}"
            arguments += f" --business-date {datetime.now(UTC).date()}"
            assert subprocess.call([binary, *arguments.split()], cwd=tmp_path) == 3
        with pytest.raises(subprocess.CalledProcessError, match="exit status 3"):
            pay_message(binary, tmp_path, "alice", reference, amount, age_days=0)
        subprocess.run([binary, "issue", "alice", "--amount=100000000"], cwd=tmp_path, check=True)
    shift_clocks(payment_day)
    with run_devnet(binary, tmp_path, 2):
        age_days = payment_day - retention_days - 1
        pay_message(binary, tmp_path, "alice", reference, amount, age_days)
    shift_clocks(repetition_day)
    with run_devnet(binary, tmp_path, 2), Client(tmp_path / "genesis.toml") as client:
        # The ledger forgets a reservation when it executes a block.
        subprocess.run([binary, "issue", "alice", "--amount=1"], cwd=tmp_path, check=True)
        details = PaymentDetails(0, reference=reference)
        today = datetime.fromtimestamp(time.time(), UTC).date()
        with pytest.raises(OutcomeUnknownError, match="its reference is the InstrId"):
            pay_bob(client, tmp_path, amount=amount, details=details, business_date=today)


def test_a_uetr_that_is_reserved_for_an_instruction_id_is_not_unused(
    binary: str, devnet: Path
) -> None:
    instruction_id = uuid.uuid4().hex
    pay_message(binary, devnet, "alice", instruction_id)
    with Client(devnet / "genesis.toml") as client, pytest.raises(OutcomeUnknownError):
        client.find_payment("member-0", instruction_id)
