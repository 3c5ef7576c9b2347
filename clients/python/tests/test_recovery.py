"""A verifier that has the record of a recovery refuses the abandoned blocks."""

import json
from contextlib import nullcontext
from typing import Any

import pytest
from conftest import REPOSITORY

from vatrena import Genesis, VerificationError, verify_receipt_file
from vatrena._borsh import decode_value
from vatrena.head_proof import HeadProof

VECTORS = json.loads((REPOSITORY / "test-vectors/recovery.json").read_text())
NETWORKS = [Genesis.parse_toml(text) for text in VECTORS["genesis_files"]]


@pytest.mark.parametrize("vector", VECTORS["receipts"], ids=lambda vector: vector["name"])
def test_receipt(vector: dict[str, Any]) -> None:
    for genesis, is_valid in zip(NETWORKS, vector["is_valid"], strict=True):
        with nullcontext() if is_valid else pytest.raises(VerificationError):
            verify_receipt_file(bytes.fromhex(vector["bytes"]), genesis)


@pytest.mark.parametrize("vector", VECTORS["head_proofs"])
def test_head_proof(vector: dict[str, Any]) -> None:
    proof = decode_value(HeadProof, bytes.fromhex(vector["bytes"]))
    for genesis, is_valid in zip(NETWORKS, vector["is_valid"], strict=True):
        with nullcontext() if is_valid else pytest.raises(VerificationError):
            proof.verify_height(bytes.fromhex(vector["nonce"]), genesis)
