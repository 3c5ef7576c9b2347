"""Gateways keep their promises under faults, and each planted violation is reported."""

import copy
import re
from collections.abc import Callable
from dataclasses import replace
from decimal import Decimal

import pytest

from payment_check.clearing_oracle import ClearingOracle, ClearingRecord, Exchange
from payment_check.messages import CUSTOMER_IBANS, OTHER_IBAN, MessageType

BANK = "bank-a"


def find_settlement(record: ClearingRecord, message_type: MessageType) -> Exchange:
    exchanges = (item for item in record.exchanges if item.request.type is message_type)
    return next(item for item in exchanges if item.status == "ACSC")


def contradict_status(record: ClearingRecord) -> None:
    record.exchanges.append(replace(find_settlement(record, MessageType.PAYMENT), status="RJCT"))


def settle_other_payload(record: ClearingRecord) -> None:
    exchange = find_settlement(record, MessageType.PAYMENT)
    transfer = replace(exchange.transfer, creditor_iban=OTHER_IBAN)
    record.exchanges.append(replace(exchange, transfer=transfer, start_time=exchange.end_time))


def remove_answers(record: ClearingRecord) -> None:
    record.exchanges = [
        item for item in record.exchanges if item.request.type is not MessageType.STATUS
    ]


def settle_every_return(record: ClearingRecord) -> None:
    returns = [item for item in record.exchanges if item.request.type is MessageType.RETURN]
    record.exchanges += [replace(item, status="ACSC") for item in returns]


def withdraw_return_status(record: ClearingRecord) -> None:
    exchange = find_settlement(record, MessageType.RETURN)
    record.exchanges.append(replace(exchange, status="PDNG", start_time=exchange.end_time))


def deliver_twice(record: ClearingRecord) -> None:
    record.banks[BANK].inbox *= 2


def alter_deliveries(record: ClearingRecord) -> None:
    for bank in record.banks.values():
        bank.inbox = [xml.replace(CUSTOMER_IBANS[1], OTHER_IBAN) for xml in bank.inbox]


def remove_partitions(record: ClearingRecord) -> None:
    record.banks[BANK].partitions.clear()


def exchange_streams(record: ClearingRecord) -> None:
    streams = record.banks[BANK].streams
    streams["instant"], streams["ordinary"] = streams["ordinary"], streams["instant"]


def repeat_message_id(record: ClearingRecord) -> None:
    bank = record.banks[BANK]
    bank.reread_inbox = [re.sub("<MsgId>[^<]*", "<MsgId>M", xml) for xml in bank.reread_inbox]


def add_entry(record: ClearingRecord) -> None:
    record.banks[BANK].entries.append(Decimal("0.01"))


def alter_opening_balance(record: ClearingRecord) -> None:
    record.banks[BANK].period_statements[-1]["balance"] = "0.01"


def test_true_record_has_no_violation(clearing_record: ClearingRecord) -> None:
    findings = ClearingOracle(clearing_record).check_record()
    assert findings.violations == []
    assert all(findings.counts[f"delivered {name}"] for name in ("pacs.008", "pacs.004"))
    assert findings.counts["pacs.008 RJCT AB05"] > 0


@pytest.mark.parametrize(
    ("plant_fault", "promise"),
    [
        (contradict_status, "one status"),
        (settle_other_payload, "content"),
        (remove_answers, "decision"),
        (settle_every_return, "return"),
        (withdraw_return_status, "one status"),
        (deliver_twice, "delivery"),
        (alter_deliveries, "content"),
        (remove_partitions, "inbox"),
        (exchange_streams, "inbox"),
        (repeat_message_id, "message id"),
        (alter_opening_balance, "reconciliation"),
        (add_entry, "reconciliation"),
    ],
)
def test_planted_fault_is_reported(
    clearing_record: ClearingRecord, plant_fault: Callable[[ClearingRecord], None], promise: str
) -> None:
    record = copy.deepcopy(clearing_record)
    plant_fault(record)
    violations = ClearingOracle(record).check_record().violations
    assert promise in {violation.promise for violation in violations}
