"""The status table, on the vectors that the Rust library generates."""

import json
from dataclasses import replace
from datetime import timedelta
from typing import Any

import pytest
from conftest import REPOSITORY
from conftest import VECTORS as GENESIS_VECTORS

from vatrena import (
    Genesis,
    Outcome,
    SecretKey,
    Settlement,
    SettlementReceipt,
    Transaction,
    WithheldError,
)
from vatrena._details_codec import EPOCH
from vatrena._signing import sign_cancellation
from vatrena.certificate import ResultCertificate, ResultHeader
from vatrena.merkle import MerklePath
from vatrena.outcome import SettlementProof
from vatrena.status import (
    Answer,
    compute_claim_date,
    compute_past_status,
    compute_status,
    compute_stored_status,
)
from vatrena.transaction import Issue, ReserveId

VECTORS = json.loads((REPOSITORY / "test-vectors/payment-status.json").read_text())
STATUS_NAMES = {Outcome.SETTLED: "settled", Outcome.VOIDED: "voided", Outcome.ID_USED: "duplicate"}


def decode_transaction(index: int) -> Transaction:
    return Transaction.decode_bytes(bytes.fromhex(VECTORS["transactions"][index]))


def create_genesis(version: int) -> Genesis:
    genesis = Genesis.parse_toml(GENESIS_VECTORS["genesis"]["toml"])
    assert genesis.find_settling_member("member-2.EUR") is not None
    return replace(genesis, version=version)


def create_receipt(vector: dict[str, Any]) -> SettlementReceipt:
    header = ResultHeader(vector["height"], bytes(32), vector["timestamp_ms"], bytes(32))
    path = MerklePath(0, 1, ())
    proof = SettlementProof(Outcome(vector["outcome"]), path, path, header)
    return SettlementReceipt(
        decode_transaction(vector["transaction"]), proof, ResultCertificate(header, ())
    )


def format_status(result: Settlement | WithheldError) -> str:
    if isinstance(result, WithheldError):
        return "withheld"
    return STATUS_NAMES.get(result.outcome, "rejected")


@pytest.mark.parametrize("case", VECTORS["cases"], ids=lambda case: case["name"])
def test_status_equals_that_of_the_rust_library(case: dict[str, Any]) -> None:
    payment, genesis = decode_transaction(case["payment"]), create_genesis(case["genesis_version"])
    horizon = EPOCH + timedelta(days=case["horizon"])
    receipts = list(map(create_receipt, case["receipts"]))
    if case["own"] is None:
        result = compute_past_status(payment, receipts, horizon, genesis)
    else:
        own = create_receipt(case["own"])
        answer = Answer(
            own, [receipt for receipt in receipts if Answer(own).is_holder(receipt, horizon)]
        )
        answer.check_relations(payment, horizon)
        result = compute_status(payment, answer, genesis)
    assert format_status(result) == case["status"]


def test_status_of_a_lookup_equals_that_of_the_rust_library() -> None:
    receipts = [create_receipt(lookup["receipt"]) for lookup in VECTORS["lookups"]]
    assert any(isinstance(receipt.transaction.body.operation, ReserveId) for receipt in receipts)
    genesis = create_genesis(5)
    statuses = [
        format_status(compute_stored_status(Answer(receipt), genesis)) for receipt in receipts
    ]
    assert statuses == [lookup["status"] for lookup in VECTORS["lookups"]]


@pytest.mark.parametrize("vector", VECTORS["cancellations"])
def test_cancellation_equals_that_of_the_rust_library(vector: dict[str, int]) -> None:
    transaction, expected = map(decode_transaction, (vector["transaction"], vector["cancellation"]))
    cancellation = sign_cancellation(SecretKey(bytes(32)), transaction, 0)
    assert cancellation.body.operation == expected.body.operation
    assert cancellation.details == expected.details
    assert cancellation.business_date == expected.business_date


def test_claim_of_an_earlier_release_lasts_two_retention_periods() -> None:
    vectors = (vector for case in VECTORS["cases"] for vector in case["receipts"])
    receipts = (create_receipt(vector | {"timestamp_ms": 0}) for vector in vectors)
    receipt = next(receipt for receipt in receipts if receipt.transaction.has_legacy_ids)
    first_day = receipt.transaction.business_date or EPOCH
    assert compute_claim_date(receipt, 3) == first_day + timedelta(days=8)


@pytest.mark.parametrize("key_suffix", ["", ":" + "cd" * 32])
def test_an_issue_with_another_approval_is_a_repetition(key_suffix: str) -> None:
    template = decode_transaction(0)
    issue = replace(template, body=replace(template.body, operation=Issue("alice", 1_000)))
    first = replace(issue, remittance=f"approval:1:{'ab' * 64}{key_suffix}".encode())
    repetition = replace(issue, remittance=f"approval:2:{'ef' * 64}".encode())
    assert repetition.has_same_instruction(first)
    assert not replace(issue, remittance=first.remittance + b":").has_same_instruction(first)
