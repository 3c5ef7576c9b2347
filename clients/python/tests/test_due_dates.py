"""A date that is not due moves no money, and hides no status."""

import math
import time
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import pytest
from conftest import run_devnet
from test_answers import send_payment
from test_proofs import shift_child_clocks

from vatrena import (
    Client,
    FormatError,
    OutcomeUnknownError,
    Pay,
    PaymentDetails,
    SecretKey,
    WithheldError,
)

_DAY_S = 86_400


def test_a_future_date_is_refused_unless_the_payment_was_made(devnet: Path) -> None:
    east_zone, west_zone = (timezone(timedelta(hours=hours)) for hours in (14, -12))
    day, details = datetime.now(east_zone).date(), PaymentDetails(0, reference="R-1")
    with (
        Client(devnet / "genesis.toml", time_zone=east_zone) as east_client,
        Client(devnet / "genesis.toml", time_zone=west_zone) as west_client,
    ):
        with pytest.raises(FormatError, match="is after today"):
            send_payment(west_client, devnet, "1", details, day)
        for client, is_repeated in ((east_client, False), (west_client, True)):
            settlement = send_payment(client, devnet, "1", details, day)
            assert (settlement.is_settled, settlement.is_repeated) == (True, is_repeated)


def test_only_the_date_of_a_block_shows_that_a_payment_is_before_the_horizon(
    binary: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The network is at noon yesterday, so this process has a later horizon.
    now_s = int(time.time())
    shift_child_clocks(monkeypatch, -_DAY_S // 2 - now_s % _DAY_S)
    horizon = datetime.fromtimestamp(now_s, UTC).date() - timedelta(days=2)
    details = PaymentDetails(0, reference="R-1")
    with (
        run_devnet(binary, tmp_path, 1, ("--id-retention-days=1",)),
        Client(tmp_path / "genesis.toml", timeout_s=2, max_answer_age_s=math.inf) as client,
    ):
        # An attempt with another key has no effect, and leaves the payment payable.
        key, operation = SecretKey.load_file(tmp_path / "keys/bob.key"), Pay("bob", "EUR", 100)
        attempt = client.sign_operation(
            key, "alice", 0, operation, details=details, business_date=horizon
        )
        with pytest.raises(OutcomeUnknownError) as error:
            client.submit_transactions([attempt])
        assert not isinstance(error.value.results[0], WithheldError)
