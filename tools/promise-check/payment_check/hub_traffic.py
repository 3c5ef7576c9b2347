"""What the hubs of several banks send to their gateways, and how they answer each other."""

import contextlib
import datetime
import itertools
import random
import threading
import time
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from decimal import Decimal
from http import HTTPStatus

from . import messages
from .clearing_oracle import ClearingRecord, Exchange
from .hub import Hub
from .messages import Item, MessageType, Transfer, parse_items

_SENDER_COUNT = 12
_MAX_CONCURRENT_CALLS = 128
_MAX_BATCH_SIZE = 8
_CENT = Decimal("0.01")
_ACCEPTANCE, _REJECTION = "", "AC04"
_ANSWERS = [[_ACCEPTANCE], [], [_REJECTION], [_ACCEPTANCE, _REJECTION], *[[_ACCEPTANCE] * 2] * 3]
"""The concurrent answers to an instant payment, by its number."""
_LATE_DELAY_RANGE_S = (5.5, 7.5)
_ACCEPTANCE_AGES_S = (0, 0, 0, 0, 5, 6.8, 60, -60)
"""How long before its sending the debtor's bank has accepted an instant payment."""

_Call = tuple[str, str, *tuple[Transfer, ...]]
"""The posting bank, the message, and the payment of each of its transactions."""


def _get_time() -> datetime.datetime:
    return datetime.datetime.now(datetime.UTC)


class HubTraffic:
    def __init__(
        self, hubs: dict[str, Hub], record: ClearingRecord, seed: int, banks: Sequence[str] = ()
    ) -> None:
        """All of `banks` get payments, also those that have no hub yet."""
        self.hubs, self._record, self._random = hubs, record, random.Random(seed)
        self._banks = list(banks or hubs)
        self._numbers = {bank: itertools.count(1) for bank in self._banks}
        self._tasks = ThreadPoolExecutor(_SENDER_COUNT + len(self._banks))
        self._readers: list[Future[None]] = []
        self._transfers: dict[tuple[str, str], Transfer] = {}
        self._calls = ThreadPoolExecutor(_MAX_CONCURRENT_CALLS)
        self._answers: list[Future[str]] = []
        self._posted_calls: set[_Call] = set()
        self._stops_sending, self._stops_reading = threading.Event(), threading.Event()

    @contextlib.contextmanager
    def run_hubs(self) -> Iterator[None]:
        """On exit, wait until each payment is final and each inbox is read."""
        with self._calls, self._tasks as executor:
            self._readers += [executor.submit(self._follow_inbox, bank) for bank in self.hubs]
            senders = [executor.submit(self._send_payments) for _ in range(_SENDER_COUNT)]
            try:
                yield
                self._stops_sending.set()
                for sender in senders:
                    sender.result()
            finally:
                self._stops_sending.set()
                self._stops_reading.set()
            for reader in self._readers:
                reader.result()
            for answer in self._answers:
                answer.result()

    def add_hub(self, bank: str, hub: Hub) -> None:
        self.hubs = self.hubs | {bank: hub}
        self._readers.append(self._tasks.submit(self._follow_inbox, bank))

    def resend_messages(self) -> None:
        """Post each distinct message again. Call it after `run_hubs`."""
        with ThreadPoolExecutor(_SENDER_COUNT) as executor:
            list(executor.map(lambda call: self._post_message(*call), list(self._posted_calls)))

    def _follow_inbox(self, bank: str) -> None:
        cursor = ""
        while True:
            is_last = self._stops_reading.is_set()
            page, cursor = self.hubs[bank].read_page(cursor=cursor, wait_s=2)
            if is_last and not page:
                return
            self._record.banks[bank].inbox += page
            for item in (item for xml in page for item in parse_items(xml)):
                if item.type is MessageType.PAYMENT and item.find_text("/LclInstrm/Cd") == "INST":
                    self._answer_payment(self._transfers[item.get_payment_key()])

    def _answer_payment(self, transfer: Transfer) -> None:
        is_late = self._random.randrange(8) == 0
        delay_s = self._random.uniform(*_LATE_DELAY_RANGE_S) * is_late

        def post_answer(reason: str) -> str:
            time.sleep(delay_s)
            xml = messages.format_answer(transfer, reason)
            return self._post_message(transfer.creditor_bank, xml, transfer)

        reasons = _ANSWERS[int(transfer.amount) % len(_ANSWERS)]
        self._answers += [self._calls.submit(post_answer, reason) for reason in reasons]

    def _send_payments(self) -> None:
        while not self._stops_sending.is_set():
            debtor = self._random.choice(list(self.hubs))
            count = self._random.choice([1, 1, 1, self._random.randint(2, _MAX_BATCH_SIZE)])
            transfers = [self._build_transfer(debtor) for _ in range(count)]
            xml, transfer = messages.format_payment(*transfers), transfers[0]
            payment: _Call = (debtor, xml, *transfers)
            calls = [payment] * self._random.choice([1, 1, 2])
            calls.append((debtor, messages.format_status_request(transfer), transfer))
            status = self._post_concurrently(calls)[0]
            has_creditor = transfer.creditor_bank in self.hubs
            is_recalled = has_creditor and status == "ACSC" and self._random.randrange(2)
            # After the reuse of its id, no recall selects the payment.
            if is_recalled:
                self._recall_payment(transfer)
            self._repeat_payment(transfer)
            if has_creditor and self._random.randrange(2):
                self._return_payment(transfer)

    def _build_transfer(self, debtor: str) -> Transfer:
        """All banks count their ids from 1, in payments, recalls and returns alike."""
        banks, number, now = self._banks, next(self._numbers[debtor]), _get_time()
        amount = number + 10 * _CENT * banks.index(debtor)
        if self._random.randrange(12) == 0:
            amount += 2 * self._record.banks[debtor].opening_balance
        is_instant = self._random.randrange(3) > 0
        age = datetime.timedelta(seconds=self._random.choice(_ACCEPTANCE_AGES_S))
        transfer = Transfer(
            debtor,
            self._random.choice([bank for bank in banks if bank != debtor]),
            f"ID-{number}",
            amount,
            now.date(),
            uetr=self._random.choice(["", str(uuid.uuid4())]),
            is_instant=is_instant,
            acceptance_time=now - age if is_instant and self._random.randrange(4) else None,
        )
        self._transfers[debtor, transfer.tx_id] = transfer
        return transfer

    def _repeat_payment(self, transfer: Transfer) -> None:
        """Resend `transfer`, also with another payload or amount, and ask for the statuses."""
        debtor, other = transfer.debtor_bank, replace(transfer, creditor_iban=messages.OTHER_IBAN)
        # Its `EndToEndId` differs too, which is all that the status request quotes of the amount.
        different = replace(transfer, amount=transfer.amount + 5 * _CENT)
        calls = [
            (debtor, messages.format_payment(transfer), transfer),
            (debtor, messages.format_payment(other), other),
            (debtor, messages.format_status_request(transfer), transfer),
            (debtor, messages.format_status_request(transfer, is_complete=True), transfer),
            (debtor, messages.format_status_request(other, is_complete=True), other),
            (debtor, messages.format_payment(different), different),
            (debtor, messages.format_status_request(different), different),
        ]
        self._post_concurrently(self._random.sample(calls, 4))

    def _recall_payment(self, transfer: Transfer) -> None:
        recall = messages.format_recall(transfer, transfer.tx_id)
        self._post_concurrently([(transfer.debtor_bank, recall, transfer)] * 2)
        if self._random.randrange(2):
            refusal = messages.format_recall_refusal(transfer, f"R-{transfer.amount}")
            self._post_concurrently([(transfer.creditor_bank, refusal, transfer)] * 2)

    def _return_payment(self, transfer: Transfer) -> None:
        """Send three competing returns twice each. One exceeds the payment."""
        amounts = [transfer.amount + offset * _CENT for offset in (-1, 0, 1)]
        returns = [messages.format_return(transfer, f"R-{item}", item, "FOCR") for item in amounts]
        self._post_concurrently([(transfer.creditor_bank, xml, transfer) for xml in returns] * 2)

    def _post_concurrently(self, calls: Sequence[_Call]) -> list[str]:
        futures = [self._calls.submit(self._post_message, *call) for call in calls]
        return [future.result() for future in futures]

    def _post_message(self, bank: str, xml: str, *transfers: Transfer) -> str:
        """Record the status of each transaction, and return that of the first."""
        start_time = _get_time()
        self._posted_calls.add((bank, xml, *transfers))
        response = self.hubs[bank].post_message(xml)
        if response.status != HTTPStatus.OK:
            raise RuntimeError(f"{bank} got {response} for {xml}")
        self._record.responses.append(response.body)
        reports: list[Item] = parse_items(response.body)
        period = start_time, _get_time()
        self._record.exchanges += [
            Exchange(bank, transfer, request, report.get_status(), report.get_reason(), *period)
            for transfer, request, report in zip(transfers, parse_items(xml), reports, strict=True)
        ]
        return reports[0].get_status()
