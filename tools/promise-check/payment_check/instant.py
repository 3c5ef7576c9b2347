"""Reserves, answers, recalls and returns payments with the CLI and Python, while nodes fail."""

import contextlib
import csv
import itertools
import json
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from decimal import Decimal
from pathlib import Path

from promise_check.history import Findings

from .campaign import CampaignScenario, inject_fault
from .instant_oracle import OPENING_BALANCE, BlockedPeriod, InstantRecord, Report, Transfer
from .network import LIES_FILE_NAME, MEMBERS, Network

BANKS = MEMBERS[:3]
_CLIENTS = ("own", "own", "lying")
_WORKER_COUNT = 12
_RETRY_TIMEOUT_S = 120
_CENT = Decimal("0.01")
_REJECTION = "reject --reason=AC04"
_ANSWERS = [["accept"], [], [_REJECTION], ["accept", _REJECTION], *[["accept"]] * 3]
_LATE_DELAY_RANGE_S = (5.5, 7.5)
"""Around the default `instant_timeout_ms`."""


class InstantCampaign:
    def __init__(self, scenario: CampaignScenario, directory: Path, base_port: int) -> None:
        self._scenario, self._network = scenario, Network(directory, scenario.program, base_port)
        self._fault_random, self._random = (random.Random(scenario.seed) for _ in range(2))
        self._findings = Findings()
        self._traffic = InstantTraffic(self._network, self._random, self._findings, _CLIENTS)
        self._record = self._traffic.record

    def run_check(self) -> Findings:
        findings = self.record_run().check_promises()
        findings.counts += self._findings.counts
        return findings

    def record_run(self) -> InstantRecord:
        network = self._network
        network.directory.mkdir()
        with contextlib.ExitStack() as stack:
            stack.callback(network.stop_nodes)
            network.launch_members(None)
            self._scenario.prepare_members(network)
            network.start_nodes()
            for bank in BANKS:
                network.open_account(f"{bank}.EUR", bank, OPENING_BALANCE)
                for name in set(_CLIENTS):
                    network.create_client(bank, name, "submit,read-own")
                network.redirect_to_lying_node(f"{bank}-lying")
            stack.enter_context(network.run_lying_node(self._scenario.tls_proxy))
            self._run_phases()
            self._traffic.read_accounts()
        self._findings.counts["lies"] = len(
            (network.directory / LIES_FILE_NAME).read_text().split()
        )
        network.require_success("audit", "--genesis=genesis.toml", self._random.choice(MEMBERS))
        return self._record

    def _run_phases(self) -> None:
        has_ended = threading.Event()

        def run_worker() -> None:
            while not has_ended.is_set():
                self._traffic.make_payment()

        with ThreadPoolExecutor(_WORKER_COUNT) as executor:
            futures = [executor.submit(run_worker) for _ in range(_WORKER_COUNT)]
            try:
                for phase in range(self._scenario.phase_count):
                    self._run_phase(phase)
            finally:
                has_ended.set()
            for future in futures:
                future.result()

    def _run_phase(self, phase: int) -> None:
        network = self._network
        inject_fault(network, self._fault_random, self._scenario, self._findings)
        network.wait_until_ready()
        if phase % 3 == 0:
            network.make_change(f"--set=availability_ttl_ms={10_001 + phase}")
            self._findings.counts["changes"] += 1
        elif phase % 3 == 1:
            account = f"{self._fault_random.choice(BANKS)}.EUR"
            network.require_success("account", "block", account)
            start_s = time.monotonic()
            time.sleep(self._scenario.phase_duration_s / 3)
            self._record.blocked_periods.append(BlockedPeriod(account, start_s, time.monotonic()))
            network.require_success("account", "unblock", account)


class InstantTraffic:
    """Uses the settlement accounts of `BANKS`. Each bank needs a client of each of `clients`."""

    def __init__(
        self,
        network: Network,
        generator: random.Random,
        findings: Findings,
        clients: tuple[str, ...],
    ) -> None:
        self._network, self._random, self._findings = network, generator, findings
        self._clients, self.record = clients, InstantRecord()
        self._numbers = {bank: itertools.count(1) for bank in BANKS}

    def reserve_payment(self, payment: Transfer, reference: str) -> None:
        self.record.payments.append(payment)
        options = f"--to={payment.payee} --amount={payment.amount} --no-wait"
        command = f"payment reserve --from={payment.payer} --reference={reference} {options}"
        if (report := self._run_command(payment, payment.payer, command)).status != "pending":
            raise RuntimeError(f"`{command}` got {report}")

    def answer_payment(self, payment: Transfer, reference: str, is_accepted: bool) -> None:
        answer = "accept" if is_accepted else _REJECTION
        command = f"payment {answer} --from={payment.payer} --reference={reference}"
        report = self._repeat_until_final(payment, payment.payee, command)
        is_followed = (report.status == "settled") == is_accepted
        self._findings.check_condition(is_followed, "open reservation", f"`{command}`: {report}")

    def read_accounts(self) -> None:
        for bank in BANKS:
            self._read_account(f"{bank}.EUR")

    def make_payment(self) -> None:
        debtor, creditor = self._random.sample(BANKS, 2)
        number = next(self._numbers[debtor])
        amount = number + 10 * _CENT * BANKS.index(debtor)
        amount += 2 * OPENING_BALANCE * (self._random.randrange(12) == 0)
        payment = Transfer(f"{debtor}.EUR", f"{creditor}.EUR", amount)
        self.record.payments.append(payment)
        ids = f"--from={payment.payer} --reference=ID-{number}"
        reserve = f"payment reserve {ids} --to={payment.payee} --amount={amount}"
        self._run_command(payment, payment.payer, f"{reserve} --no-wait")
        if self._random.randrange(8) == 0:
            time.sleep(self._random.uniform(*_LATE_DELAY_RANGE_S))
        calls = [
            (payment.payee, f"payment {text} {ids}") for text in _ANSWERS[number % len(_ANSWERS)]
        ]
        calls += [(payment.payer, reserve), (payment.payer, f"lookup {ids}")]
        with ThreadPoolExecutor(len(calls)) as executor:
            list(executor.map(lambda call: self._run_command(payment, *call), calls))
        self._repeat_until_final(payment, payment.payer, reserve)
        for account in (payment.payer, payment.payee):
            self._run_command(payment, account, f"lookup --member={debtor} --reference=ID-{number}")
        if payment.is_settled() and self._random.randrange(2):
            self._return_payment(payment, ids, f"ID-{number}")

    def _return_payment(self, payment: Transfer, ids: str, recall_id: str) -> None:
        """Recall `payment`, and send three concurrent returns, of which one is too large."""
        recall = f"payment recall {ids} --id={recall_id} --reason=DUPL"
        report = self._repeat_until_final(replace(payment, reports=[]), payment.payer, recall)
        if report.status != "settled":
            raise RuntimeError(f"`{recall}` got {report}")
        amounts = (payment.amount + offset * _CENT for offset in (-1, 0, 1))
        payment.returns = [Transfer(payment.payee, payment.payer, amount) for amount in amounts]

        def send_return(item: Transfer) -> None:
            options = f"--id=RETURN-{item.amount} --reason=FOCR --amount={item.amount}"
            self._repeat_until_final(item, item.payer, f"payment return {ids} {options}")

        with ThreadPoolExecutor(len(payment.returns)) as executor:
            list(executor.map(send_return, payment.returns * 2))

    def _repeat_until_final(self, transfer: Transfer, account: str, command: str) -> Report:
        deadline_s = time.monotonic() + _RETRY_TIMEOUT_S
        while not (report := self._run_command(transfer, account, command)).is_final():
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"`{command}` has no final status after {_RETRY_TIMEOUT_S} s")
            time.sleep(0.2)
        return report

    def _run_command(self, transfer: Transfer, account: str, command: str) -> Report:
        network, start_s = self._network, time.monotonic()
        arguments = *command.split(), "--json", "--timeout=10"
        client = _get_client(account, self._random.choice(self._clients))
        if self._random.randrange(4) > 0:
            result = network.run_command(*arguments, client=client)
        else:
            module = f"{__package__}.instant_library"
            result = network.run_command("-m", module, client, *arguments, program=sys.executable)
            self._findings.counts["Python calls"] += 1
            if result.returncode != 0:
                raise RuntimeError(
                    f"{result.args} exited with {result.returncode}: {result.stderr}"
                )
        with (network.directory / "commands.log").open("a") as log:
            log.write(f"{start_s:.3f} {client} {result}\n")
        fields = json.loads(result.stdout or '{"status": "failed"}')
        reason = " ".join(filter(None, map(fields.get, ("reason", "reason_code"))))
        name = command.removeprefix("payment ").split()[0]
        report = Report(name, fields["status"], reason, start_s, time.monotonic())
        transfer.reports.append(report)
        return report

    def _read_account(self, account: str) -> None:
        network, client = self._network, _get_client(account)
        lines = network.require_success("statement", account, client=client).splitlines()
        self.record.statements[account] = [Decimal(row["amount"]) for row in csv.DictReader(lines)]
        fields = json.loads(network.require_success("balance", account, "--json", client=client))
        self.record.balances[account] = Decimal(fields["balance"]), Decimal(fields["reserved"])


def _get_client(account: str, name: str = "own") -> str:
    return account.replace(".EUR", f"-{name}")
