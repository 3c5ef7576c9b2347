"""Records one short run against real validators, which every test shares."""

import os
from pathlib import Path

import pytest

from promise_check.campaign import CampaignOptions, run_scenario
from promise_check.scenarios import build_scenario

_DEFAULT_BINARY = Path(__file__).parents[3] / "target" / "debug" / "vatrena"
_BASE_PORT = 24_900


@pytest.fixture(scope="session")
def run_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The directory of a run in which one validator is wiped and then all are killed."""
    binary = Path(os.environ.get("VATRENA_BINARY", _DEFAULT_BINARY))
    options = CampaignOptions(binary.parent, background_rate=10, recorded_rate=10)
    directory = tmp_path_factory.mktemp("promise-check") / "run"
    run_scenario(build_scenario("smoke:4", seed=1, duration_s=10), directory, _BASE_PORT, options)
    return directory
