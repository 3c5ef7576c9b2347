"""Resends every message of three hubs on later days, while their ids are reused.

The hubs send one message at a time, so each change of a balance belongs to one message.
"""

import contextlib
import datetime
import json
import random
import re
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from decimal import Decimal
from http import HTTPStatus
from pathlib import Path

from promise_check.history import Findings

from . import messages
from .campaign import CampaignScenario
from .gateways import INSTANCE_COUNT, Gateways
from .messages import Transfer, parse_items
from .network import BICS, FIRST_FREE_PORT_OFFSET, MEMBERS, Network
from .schemas import validate_messages

_BANKS = MEMBERS[:3]
_OPENING_BALANCE = 10**6
_ID_COUNT = 8
"""So few that the banks reuse their ids, within the id window and after it."""
_AMOUNTS = (Decimal("10.00"), Decimal("25.00"))
_RETENTION_DAYS = (None, 1, 1, 2)
_MESSAGES_PER_DAY = 40
_MAX_CONCURRENT_CALLS = 8
_OPTIONAL_QUOTES = (
    "<OrgnlEndToEndId>.*?</OrgnlEndToEndId>",
    "<OrgnlUETR>.*?</OrgnlUETR>",
    "<OrgnlIntrBkSttlmAmt .*?</OrgnlIntrBkSttlmAmt>",
    "<OrgnlIntrBkSttlmDt>.*?</OrgnlIntrBkSttlmDt>",
    "(?<=<OrgnlTxRef>)<IntrBkSttlmDt>.*?</IntrBkSttlmDt>",
    "<CdtrAgt>.*?</CdtrAgt>",
)


@dataclass
class _Message:
    bank: str
    xml: str
    status_request: str
    """Quotes the `EndToEndId` of the payment, which no other payment has."""
    final_statuses: set[str] = field(default_factory=set)


class ResendingCampaign:
    def __init__(self, scenario: CampaignScenario, directory: Path, base_port: int) -> None:
        self._scenario, self._network = scenario, Network(directory, scenario.program, base_port)
        self._random, self._findings = random.Random(scenario.seed), Findings()
        self._retention_days = self._random.choice(_RETENTION_DAYS)
        self._gateways: dict[str, Gateways] = {}
        self._messages: list[_Message] = []
        self._payments: list[tuple[Transfer, str]] = []
        """Each with its `EndToEndId`."""

    def run_check(self) -> Findings:
        network = self._network
        network.directory.mkdir()
        network.set_time(network.get_time().replace(hour=12) + datetime.timedelta(1))
        with contextlib.ExitStack() as stack:
            stack.callback(network.stop_nodes)
            network.launch_members(self._retention_days)
            self._scenario.prepare_members(network)
            network.start_nodes()
            for index, bank in enumerate(_BANKS):
                network.open_account(f"{bank}.EUR", bank, _OPENING_BALANCE)
                port = network.base_port + FIRST_FREE_PORT_OFFSET + INSTANCE_COUNT * index
                self._gateways[bank] = Gateways(network, bank, port)
                stack.callback(self._gateways[bank].kill_instances)
            for _ in range(self._scenario.phase_count):
                self._start_day()
                self._resend_messages()
                for _ in range(_MESSAGES_PER_DAY):
                    self._send_new_message()
                self._resend_messages()
        return self._findings

    def _start_day(self) -> None:
        network = self._network
        for gateways in self._gateways.values():
            gateways.kill_instances()
        network.restart_nodes(network.get_time() + datetime.timedelta(1))
        if self._random.randrange(4) == 0:
            self._check_exchange_of_bics()
        days = self._random.choice([*_RETENTION_DAYS, *[self._retention_days] * 12])
        if days != self._retention_days:
            self._retention_days = days
            network.make_change(f"--set=id_retention_days={days or 'unlimited'}")
            self._findings.counts["changes of the window"] += 1
        for gateways in self._gateways.values():
            gateways.start_instances()

    def _check_exchange_of_bics(self) -> None:
        first, second = self._random.sample(_BANKS, 2)
        bics = {BICS[first]: BICS[second], BICS[second]: BICS[first]}
        text = self._network.require_success("member", "directory")
        text = re.sub("|".join(bics), lambda match: bics[match[0]], text)
        (self._network.directory / "directory.toml").write_text(text)
        result = self._network.run_command("member", "approve", "directory.toml", client=first)
        description = f"the exchange of {bics} has the exit code {result.returncode}"
        self._findings.check_condition(result.returncode == 1, "permanent BIC", description)

    def _send_new_message(self) -> None:
        today, own_id = self._network.get_time().date(), str(self._random.randrange(_ID_COUNT))
        if not self._payments or self._random.randrange(2):
            self._send_payment(own_id, today)
            return
        transfer, end_to_end_id = self._random.choice(self._payments[-_MESSAGES_PER_DAY:])
        returned = messages.format_return(
            replace(transfer, date=today), own_id, _AMOUNTS[0], "FOCR"
        )
        returned = returned.replace(
            f"<OrgnlTxRef><IntrBkSttlmDt>{today}", f"<OrgnlTxRef><IntrBkSttlmDt>{transfer.date}"
        )
        bank, xml = self._random.choice(
            [
                *[(transfer.creditor_bank, returned)] * 3,
                (transfer.debtor_bank, messages.format_recall(transfer, own_id)),
                (transfer.creditor_bank, messages.format_recall_refusal(transfer, own_id)),
            ]
        )
        request = messages.format_status_request(
            replace(transfer, tx_id=own_id, uetr="", date=today), messages.find_schema_name(xml)
        )
        xml = re.sub("(?<=<CreDtTm>).{10}", str(today), _replace_end_to_end_id(xml, end_to_end_id))
        for pattern in self._random.sample(_OPTIONAL_QUOTES, self._random.choice([0, 3, 6])):
            xml = re.sub(pattern, "", xml)
        request = _replace_end_to_end_id(request, end_to_end_id)
        message = _Message(bank, xml, request)
        self._send_first_attempt(message, _AMOUNTS[0] * ("<PmtRtr>" in xml))

    def _send_payment(self, tx_id: str, today: datetime.date) -> None:
        debtor, creditor = self._random.sample(_BANKS, 2)
        transfer = Transfer(
            debtor,
            creditor,
            tx_id,
            self._random.choice(_AMOUNTS),
            today - datetime.timedelta(self._random.choice([0, 0, 0, 1])),
            uetr=self._random.choice(["", "", str(uuid.uuid4())]),
        )
        end_to_end_id = f"E-{len(self._payments)}"
        self._payments.append((transfer, end_to_end_id))
        xml, request = (
            _replace_end_to_end_id(format_message(transfer), end_to_end_id)
            for format_message in (messages.format_payment, messages.format_status_request)
        )
        message = _Message(debtor, xml, request)
        self._send_first_attempt(message, transfer.amount)

    def _send_first_attempt(self, message: _Message, amount: Decimal) -> None:
        opening_balance = self._read_balance(message.bank)
        status = self._post_message(message, message.xml)
        debit = opening_balance - self._read_balance(message.bank)
        is_true = debit == amount * (status == "ACSC")
        # Two hubs' messages can differ only in their `MsgId`, and the second is then a resending.
        is_resending = debit == 0 and any(
            (other.bank, parse_items(other.xml)) == (message.bank, parse_items(message.xml))
            for other in self._messages
        )
        description = f"{status} with a debit of {debit} for {message}"
        self._findings.check_condition(is_true or is_resending, "true status", description)
        if status:
            self._messages.append(message)

    def _resend_messages(self) -> None:
        def resend_message(message: _Message) -> None:
            for xml in message.xml, message.status_request:
                self._post_message(message, xml)

        balances = list(map(self._read_balance, _BANKS))
        with ThreadPoolExecutor(_MAX_CONCURRENT_CALLS) as executor:
            list(executor.map(resend_message, self._messages))
        actual = list(map(self._read_balance, _BANKS))
        description = f"resendings have changed the balances from {balances} to {actual}"
        self._findings.check_condition(actual == balances, "at most once", description)

    def _post_message(self, message: _Message, xml: str) -> str:
        """Post `xml`, which is `message` or asks about it. Return no status for a refusal."""
        response = self._gateways[message.bank].create_hub().post_message(xml)
        if response.status != HTTPStatus.OK:
            self._findings.counts[f"HTTP {response.status}"] += 1
            return ""
        validate_messages([response.body], self._scenario.schema_directory, self._findings)
        [report], [request] = parse_items(response.body), parse_items(xml)
        status = report.get_status()
        self._findings.counts[f"{request.type} {status} {report.get_reason()}".strip()] += 1
        if status != "PDNG":
            is_stable = message.final_statuses <= {status} or status in message.final_statuses
            description = f"{request.type} got {response.body} after {message}"
            self._findings.check_condition(is_stable, "one status", description)
            message.final_statuses.add(status)
        return status

    def _read_balance(self, bank: str) -> Decimal:
        output = self._network.require_success("balance", f"{bank}.EUR", "--json", client=bank)
        return Decimal(json.loads(output)["balance"])


def _replace_end_to_end_id(xml: str, end_to_end_id: str) -> str:
    return re.sub("(?<=EndToEndId>)[^<]+", end_to_end_id, xml)
