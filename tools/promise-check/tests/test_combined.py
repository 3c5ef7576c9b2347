"""The oracle of the combined campaign reports each planted violation.

The record is built here, since the campaign needs root and an S3 server.
"""

from dataclasses import replace
from decimal import Decimal
from typing import Any

import pytest

from payment_check.combined_oracle import (
    CombinedRecord,
    CounterRead,
    ForbiddenCommand,
    NodeState,
    PaymentFile,
    ReservationRead,
)

STATEMENTS = {"bank-a.EUR": [Decimal(5), Decimal(-2)]}
NODE_STATE = NodeState("bank-a", {1: "aa", 2: "bb"}, STATEMENTS, audit_error="")
BALANCES = {"counter": Decimal(3), "file-payee": Decimal(200), "forbidden-payee": Decimal(0)}
RECORD = CombinedRecord(
    counter_reads=[CounterRead("follower", Decimal(2), confirmed_count=2, sent_count=3)],
    counter_payment_count=3,
    files=[PaymentFile("FILE-0", Decimal(200), exit_codes=[4, 0, 0])],
    forbidden_commands=[ForbiddenCommand("balance", exit_code=1)],
    reservation_reads=[ReservationRead("bank-b", "OPEN-0", "pending")],
    balances=BALANCES,
    statements=STATEMENTS,
    node_states=[NODE_STATE, replace(NODE_STATE, node="bank-b", block_hashes={1: "aa"})],
)


def add_node_state(**changes: Any) -> dict[str, object]:
    return {"node_states": [NODE_STATE, replace(NODE_STATE, **changes)]}


def test_true_record_has_no_violation() -> None:
    assert RECORD.check_promises().violations == []


@pytest.mark.parametrize(
    ("changes", "promise"),
    [
        ({"counter_reads": [CounterRead("bank-a", Decimal(1), 2, 3)]}, "current balance"),
        ({"counter_reads": [CounterRead("bank-a", Decimal(4), 2, 3)]}, "current balance"),
        ({"counter_reads": []}, "coverage"),
        ({"files": [PaymentFile("FILE-0", Decimal(200), [0, 3, 0])]}, "file status"),
        ({"files": [PaymentFile("FILE-0", Decimal(200), [0, 4])]}, "file status"),
        ({"forbidden_commands": [ForbiddenCommand("balance", 0)]}, "P10"),
        ({"forbidden_commands": [ForbiddenCommand("pay", 3)]}, "P10"),
        ({"balances": BALANCES | {"forbidden-payee": Decimal(1)}}, "P10"),
        ({"balances": BALANCES | {"counter": Decimal(2)}}, "P6"),
        ({"balances": BALANCES | {"file-payee": Decimal(201)}}, "P6"),
        ({"reservation_reads": [ReservationRead("bank-b", "0", "unknown")]}, "open reservation"),
        (add_node_state(block_hashes={1: "aa", 2: "cc"}), "P2"),
        (add_node_state(block_hashes={1: "aa", 3: "cc"}), "P3"),
        (add_node_state(statements={"bank-a.EUR": [Decimal(5)]}), "P5"),
        (add_node_state(audit_error="exit code 1"), "P5"),
    ],
)
def test_planted_fault_is_reported(changes: dict[str, Any], promise: str) -> None:
    violations = replace(RECORD, **changes).check_promises().violations
    assert {violation.promise for violation in violations} == {promise}
