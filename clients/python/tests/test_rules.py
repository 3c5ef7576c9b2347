"""The protocol version and the id horizon that certified changes lead to."""

import json
from datetime import date
from typing import Any

import pytest
from conftest import REPOSITORY

from vatrena import Genesis, UnsupportedProtocolError
from vatrena._borsh import decode_value
from vatrena.block import BlockHeader, BlockSummary, VoterSet

VECTORS = json.loads((REPOSITORY / "test-vectors" / "rules.json").read_text())


@pytest.mark.parametrize("vector", VECTORS["histories"], ids=lambda vector: vector["name"])
def test_rules_follow_from_the_changes(vector: dict[str, Any]) -> None:
    genesis = Genesis.parse_toml(vector["toml"])
    assert genesis.protocol_version == vector["protocol_version"]
    assert genesis.id_window_days == vector["id_retention_days"]
    horizons = [genesis.compute_id_horizon(date.fromisoformat(day)) for day in vector["days"]]
    assert list(map(str, horizons)) == vector["horizons"]
    horizons = [genesis.compute_claim_horizon(date.fromisoformat(day)) for day in vector["days"]]
    assert list(map(str, horizons)) == vector["claim_horizons"]


@pytest.mark.parametrize(
    ("name", "expected"),
    [("from version 1 to 3", date(2024, 10, 6)), ("activated", date(2024, 10, 4))],
)
def test_follow_up_is_dated_later_only_if_version_3_has_ended_version_1(
    name: str, expected: date
) -> None:
    (vector,) = (vector for vector in VECTORS["histories"] if vector["name"] == name)
    assert Genesis.parse_toml(vector["toml"]).select_follow_up_date(date(2024, 10, 4)) == expected


def test_outdated_client_names_the_version_that_it_lacks() -> None:
    with pytest.raises(UnsupportedProtocolError, match="epoch 1 requires protocol 7"):
        Genesis.parse_toml(VECTORS["unsupported"])


def test_block_with_a_voter_set_has_the_hash_of_the_vector() -> None:
    vector = json.loads((REPOSITORY / "test-vectors" / "voter-set.json").read_text())
    bitmap = sum(1 << member for member in vector["members"]).to_bytes(32, "little")
    header = decode_value(BlockHeader, bytes.fromhex(vector["header"]))
    summary = decode_value(BlockSummary, bytes.fromhex(vector["summary"]))
    assert header.child_setting == summary.child_setting == VoterSet(bitmap)
    assert header.compute_ref().hash.hex() == summary.compute_ref().hash.hex() == vector["hash"]
