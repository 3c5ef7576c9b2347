"""The protocol version and the id horizon that certified changes lead to."""

import json
from datetime import date
from typing import Any

import pytest
from conftest import REPOSITORY

from vatrena import Genesis, UnsupportedProtocolError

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


def test_outdated_client_names_the_version_that_it_lacks() -> None:
    with pytest.raises(UnsupportedProtocolError, match="epoch 1 requires protocol 7"):
        Genesis.parse_toml(VECTORS["unsupported"])
