"""The test vectors that the Rust implementation generates and checks."""

import json
import uuid
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import replace
from datetime import timedelta
from decimal import Decimal
from typing import Any

import pytest
from conftest import ASSERTION_VECTORS, REPOSITORY, VECTORS, VECTORS_2, VECTORS_3

from vatrena import (
    AccountProof,
    FormatError,
    Genesis,
    MemberRecord,
    SecretKey,
    SettlementReceipt,
    Transaction,
    VerificationError,
    encode_receipt_file,
    verify_receipt_file,
)
from vatrena._borsh import decode_value, encode_value
from vatrena._details_codec import EPOCH
from vatrena._zip215 import check_cofactored_equation, is_valid_signature
from vatrena.assertion import FeedRange
from vatrena.certificate import AssertionCertificate, verify_certificate
from vatrena.feed import create_request, verify_page
from vatrena.head_proof import HeadProof
from vatrena.merkle import compute_root, hash_leaf
from vatrena.payment import canonicalize_id
from vatrena.status import Answer
from vatrena.v1 import ledger_pb2

GENESIS = Genesis.parse_toml(VECTORS["genesis"]["toml"])
VECTORS_6 = json.loads((REPOSITORY / "test-vectors/v6.json").read_text())
HEAD_VECTORS = json.loads((REPOSITORY / "test-vectors/head-proofs.json").read_text())
GENESIS_2 = Genesis.parse_toml(VECTORS_2["genesis"]["toml"])


def verify_receipt(content: bytes) -> None:
    assert encode_receipt_file(verify_receipt_file(content, GENESIS)) == content


def verify_account_proof(content: bytes) -> None:
    proof = decode_value(AccountProof, content)
    proof.verify_proof(GENESIS)
    assert encode_value(proof) == content


def test_chain_id() -> None:
    assert GENESIS.chain_id.hex() == VECTORS["genesis"]["chain_id"]
    assert GENESIS_2.chain_id.hex() == VECTORS_2["genesis"]["chain_id"]


def assert_signs_alike(transaction: Transaction, key: SecretKey) -> None:
    """Signing gives the same bytes, except for the new nonce of a transaction with a sequence."""
    signed = Transaction.sign_body(
        transaction.body, transaction.remittance, key, transaction.details
    )
    if transaction.has_payment_id():
        assert signed == transaction
    else:
        assert len(signed.nonce) == 16
        assert signed.nonce != transaction.nonce
        signed.verify_signature(transaction.body.chain_id)
        assert (
            replace(signed, nonce=transaction.nonce, signature=transaction.signature) == transaction
        )


@pytest.mark.parametrize(
    "vector",
    VECTORS_2["transactions"] + VECTORS_3["transactions"],
    ids=lambda vector: vector["name"],
)
def test_transactions_of_later_versions(vector: dict[str, Any]) -> None:
    transaction = Transaction.decode_bytes(bytes.fromhex(vector["bytes"]))
    transaction.verify_signature(GENESIS_2.chain_id)
    assert transaction.id.hex() == vector["id"]
    assert [str(claim) for claim in transaction.list_claims()] == [
        claim.replace('"', "'") for claim in vector["claims"]
    ]
    assert transaction.encode_bytes().hex() == vector["bytes"]
    if not transaction.has_legacy_ids:
        assert_signs_alike(transaction, SecretKey(bytes.fromhex(vector["secret_key"])))


@pytest.mark.parametrize(
    "vector",
    VECTORS_2["malformed_transactions"] + VECTORS_3["malformed_transactions"],
    ids=lambda vector: vector["name"],
)
def test_malformed_transactions(vector: dict[str, Any]) -> None:
    with pytest.raises(FormatError):
        Transaction.decode_bytes(bytes.fromhex(vector["bytes"]))


def test_version_2_proofs() -> None:
    receipt = verify_receipt_file(bytes.fromhex(VECTORS_2["receipt"]), GENESIS_2)
    details = receipt.transaction.details
    assert details is not None
    assert (details.creditor_agent, details.debtor_name) == ("BANKBBBB123", "Müller GmbH")
    proof = decode_value(AccountProof, bytes.fromhex(VECTORS_2["account_proof"]))
    proof.verify_proof(GENESIS_2)
    assert isinstance(proof.account.status, MemberRecord)
    assert proof.account.status.directory == GENESIS_2.initial_directory


@pytest.mark.parametrize("vector", VECTORS["transactions"], ids=lambda vector: vector["operation"])
def test_transactions(vector: dict[str, Any]) -> None:
    transaction = Transaction.decode_bytes(bytes.fromhex(vector["bytes"]))
    transaction.verify_signature(GENESIS.chain_id)
    body = transaction.body
    assert (type(body.operation).__name__, transaction.id.hex()) == (
        vector["operation"],
        vector["id"],
    )
    assert (body.payer, body.sequence) == (vector["payer"], vector["sequence"])
    assert {
        name: value.hex() if isinstance(value, bytes) else value
        for name, value in vars(body.operation).items()
    } == vector["fields"]
    assert transaction.remittance.hex() == vector["remittance"]
    assert transaction.encode_bytes().hex() == vector["bytes"]
    if not transaction.has_legacy_ids:
        assert_signs_alike(transaction, SecretKey(bytes.fromhex(vector["secret_key"])))


def test_merkle_roots() -> None:
    for vector in VECTORS["merkle_roots"]:
        leaves = (hash_leaf(bytes.fromhex(content)) for content in vector["leaf_contents"])
        assert compute_root(leaves).hex() == vector["root"]


def test_signature_edge_cases() -> None:
    for vector in VECTORS["signatures"]:
        arguments = [bytes.fromhex(vector[name]) for name in ("key", "message", "signature")]
        assert is_valid_signature(*arguments) == vector["is_valid"], vector
        assert check_cofactored_equation(*arguments) == vector["is_valid"], vector


@pytest.mark.parametrize(
    ("vector", "verify_content"),
    [pytest.param(vector, verify_receipt, id=vector["name"]) for vector in VECTORS["receipts"]]
    + [
        pytest.param(vector, verify_account_proof, id=vector["name"])
        for vector in VECTORS["account_proofs"]
    ],
)
def test_proofs(vector: dict[str, Any], verify_content: Callable[[bytes], None]) -> None:
    content = bytes.fromhex(vector["bytes"])
    invalid_contents = [content]
    if vector["is_valid"]:
        verify_content(content)
        invalid_contents = [content + b"\0"]
        for offset, byte in enumerate(content):
            invalid_contents.append(content[:offset])
            invalid_contents.append(content[:offset] + bytes([byte ^ 1]) + content[offset + 1 :])
    for invalid_content in invalid_contents:
        with pytest.raises((FormatError, VerificationError)):
            verify_content(invalid_content)


def test_amounts_are_exact() -> None:
    euro = GENESIS.get_currency("EUR")
    assert [euro.parse_amount(text) for text in ("12", "12.5", Decimal("1E+2"))] == [
        1200,
        1250,
        10000,
    ]
    assert str(euro.convert_to_decimal(-(2**63 - 1))) == "-92233720368547758.07"
    invalid_amounts: list[Any] = ["1.005", "1,50", "-1", "1e3", "9" * 20, Decimal("NaN"), 12.5, 12]
    for amount in invalid_amounts:
        with pytest.raises(FormatError):
            euro.parse_amount(amount)


@pytest.mark.parametrize("vector", ASSERTION_VECTORS["certificates"], ids=lambda item: item["name"])
def test_assertion_certificate(vector: dict[str, Any]) -> None:
    content = bytes.fromhex(vector["bytes"])
    certificate = decode_value(AssertionCertificate, content)
    assert encode_value(certificate) == content
    if vector["is_valid"]:
        verify_certificate(certificate, certificate.statement, GENESIS)
    else:
        with pytest.raises(VerificationError):
            verify_certificate(certificate, certificate.statement, GENESIS)


@pytest.mark.parametrize(
    ("name", "is_valid"),
    [("empty account feed", True), ("empty prefix", True), ("empty part of a block", False)],
)
def test_empty_page_must_reach_a_later_block(name: str, *, is_valid: bool) -> None:
    (vector,) = (item for item in ASSERTION_VECTORS["certificates"] if item["name"] == name)
    content = bytes.fromhex(vector["bytes"])
    assertion = decode_value(AssertionCertificate, content).statement
    predicate = assertion.predicate
    assert isinstance(predicate, FeedRange)
    response = ledger_pb2.GetFeedResponse()
    response.ranges.add(
        end=create_request(predicate.subject, predicate.end, 0, waits=False).start,
        height=assertion.height,
        timestamp_ms=assertion.timestamp_ms,
        signatures=content.removeprefix(encode_value(assertion)),
    )
    if is_valid:
        page = verify_page(predicate.subject, predicate.start, response, GENESIS)
        assert page.next_cursor == predicate.end
    else:
        with pytest.raises(VerificationError, match="an empty page"):
            verify_page(predicate.subject, predicate.start, response, GENESIS)


def test_transactions_of_versions_6_and_7() -> None:
    for vector in VECTORS_6["transactions"]:
        transaction = Transaction.decode_bytes(bytes.fromhex(vector["bytes"]))
        transaction.verify_signature(bytes.fromhex(VECTORS_6["genesis"]["chain_id"]))
        assert (transaction.id.hex(), transaction.encode_bytes().hex()) == (
            vector["id"],
            vector["bytes"],
        )
    for vector in VECTORS_6["malformed_transactions"]:
        with pytest.raises(FormatError):
            Transaction.decode_bytes(bytes.fromhex(vector["bytes"]))
    for vector in VECTORS_6["id_texts"]:
        assert isinstance(canonicalize_id(vector["text"]), uuid.UUID) == vector["is_uuid"], vector


@pytest.mark.parametrize("vector", VECTORS_6["answers"], ids=lambda vector: vector["name"])
def test_answer_with_holders(vector: dict[str, Any]) -> None:
    own, *holders = (
        decode_value(SettlementReceipt, bytes.fromhex(text))
        for text in [vector["own"], *vector["holders"]]
    )
    answer, submitted = (
        Answer(own, holders),
        Transaction.decode_bytes(bytes.fromhex(vector["submitted"])),
    )
    with nullcontext() if vector["is_valid"] else pytest.raises(VerificationError):
        for receipt in [own, *holders]:
            receipt.verify_receipt(Genesis.parse_toml(VECTORS_6["genesis"]["toml"]))
        answer.check_relations(submitted, EPOCH + timedelta(days=vector["horizon"]))
        assert answer.count_missing_holders() == vector["missing_holder_count"]


@pytest.mark.parametrize("vector", HEAD_VECTORS["proofs"], ids=lambda vector: vector["name"])
def test_head_proof(vector: dict[str, Any]) -> None:
    proof = decode_value(HeadProof, bytes.fromhex(vector["bytes"]))
    with nullcontext() if vector["height"] else pytest.raises(VerificationError):
        assert (
            proof.verify_height(bytes.fromhex(HEAD_VECTORS["nonce"]), GENESIS) == vector["height"]
        )
