"""Records two short runs against real validators, which the tests share."""

import contextlib
import os
import random
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from planting import EditedRecord

from payment_check.campaign import Campaign, CampaignScenario
from payment_check.clearing import ClearingCampaign
from payment_check.clearing_oracle import ClearingRecord
from payment_check.instant import InstantCampaign
from payment_check.instant_oracle import InstantRecord
from payment_check.oracle import Oracle
from promise_check.campaign import CampaignOptions, run_scenario
from promise_check.scenarios import build_scenario

_DEFAULT_BINARY = Path(__file__).parents[3] / "target" / "debug" / "vatrena"
_BINARY = Path(os.environ.get("VATRENA_BINARY", _DEFAULT_BINARY)).resolve()
_TLS_PROXY = _BINARY.parents[1] / "debug" / "examples" / "tls_proxy"
"""Built by `cargo test --no-run` or `cargo build --examples`."""
_SLOT_BASE_PORTS = range(24_000, 32_000, 32)


@contextlib.contextmanager
def reserve_port_slot() -> Iterator[int]:
    """Yield the first of 32 ports, with the lock of the Rust tests' `PortReservation`."""
    with socket.socket(socket.AF_UNIX) as lock:
        for base_port in random.sample(_SLOT_BASE_PORTS, len(_SLOT_BASE_PORTS)):
            with contextlib.suppress(OSError):
                lock.bind(f"\0vatrena-ports-{base_port}")
                break
        else:
            raise RuntimeError(f"every port slot in {_SLOT_BASE_PORTS} is reserved")
        yield base_port


@pytest.fixture(scope="session")
def run_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The directory of a run in which one validator is wiped and then all are killed."""
    options = CampaignOptions(_BINARY.parent, background_rate=10, recorded_rate=10)
    directory = tmp_path_factory.mktemp("promise-check") / "run"
    scenario = build_scenario("smoke:4", seed=1, duration_s=10)
    with reserve_port_slot() as base_port:
        run_scenario(scenario, directory, base_port, options)
    return directory


@pytest.fixture
def record(run_directory: Path) -> EditedRecord:
    return EditedRecord(run_directory)


@pytest.fixture(scope="session")
def oracle(tmp_path_factory: pytest.TempPathFactory) -> Oracle:
    """What the programs reported in a short campaign of payments with ids, and its log."""
    scenario = CampaignScenario(_BINARY, _TLS_PROXY, seed=1, phase_count=2, phase_duration_s=5)
    directory = tmp_path_factory.mktemp("payment-check") / "run"
    with reserve_port_slot() as base_port:
        return Campaign(scenario, directory, base_port).record_run()


@pytest.fixture(scope="session")
def instant_record(tmp_path_factory: pytest.TempPathFactory) -> InstantRecord:
    """What the CLI reported about instant payments during two faults and a change."""
    scenario = CampaignScenario(_BINARY, _TLS_PROXY, seed=1, phase_count=2, phase_duration_s=9)
    directory = tmp_path_factory.mktemp("instant-check") / "run"
    with reserve_port_slot() as base_port:
        return InstantCampaign(scenario, directory, base_port).record_run()


@pytest.fixture(scope="session")
def clearing_record(tmp_path_factory: pytest.TempPathFactory) -> ClearingRecord:
    """What three hubs exchanged with their gateways during two faults, a change and a block."""
    scenario = CampaignScenario(_BINARY, _TLS_PROXY, seed=1, phase_count=2, phase_duration_s=10)
    directory = tmp_path_factory.mktemp("gateway-check") / "run"
    with reserve_port_slot() as base_port:
        return ClearingCampaign(scenario, directory, base_port).record_run()
