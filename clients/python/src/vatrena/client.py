"""The verifying client."""

import contextlib
import functools
import os
from datetime import date, datetime, tzinfo
from decimal import Decimal
from pathlib import Path
from typing import Self

from ._arguments import check_duration, check_type
from ._borsh import U64, encode_text, encode_value
from ._clearing import ClearingCalls
from ._encryption import Encryptor
from ._input import (
    normalize_account,
)
from ._settlement import check_not_cancelled
from ._signing import DEFAULT_TIMEOUT_S
from ._validators import ValidatorPool
from .crypto import SigningKey
from .errors import (
    FormatError,
    VatrenaError,
)
from .genesis import Genesis
from .keyring import Keyring
from .payment import PaymentDetails
from .status import (
    Settlement,
)
from .transaction import (
    Pay,
)


def _load_default_keyring(
    genesis: Genesis | str | os.PathLike[str], credential: str | os.PathLike[str] | None
) -> Keyring:
    if credential is not None:
        return Keyring(credential)
    if isinstance(genesis, Genesis):
        return Keyring()
    return Keyring(*sorted(Path(genesis).parent.glob("keys/*.keyring")))


class Client(ClearingCalls):
    """Submits transactions and reads the ledger, trusting only the genesis file.

    It verifies every answer, and moves to another validator when one is down, slow or lying. No
    read returns a state older than `high_water_mark`, the greatest height verified so far; store
    that value and pass it to the next client to keep the guarantee across restarts. It first asks
    the validator named `preferred_validator`, or a random one. An instance is not thread-safe.

    It follows the changes of the committee by their proofs; `genesis` is in the latest known epoch.

    A balance or an absence includes every block that a quorum had finalized before the call. Its
    block is also at most `max_answer_age_s` old by this machine's clock; by default, the age up to
    which a node serves its state.

    `credential` is the path of a file from `vatrena credential issue`. Only validators with
    `anonymous_access`, such as those of a devnet, serve a client that has none.

    Only the two members of a payment can read its remittance and details. `keyring` has the keys
    for that. The default is those in the credential or, without one, those in the directory `keys`
    beside the genesis file, where a devnet has them.

    A payment settles when it is sent, so one whose business date is after today in `time_zone`, by
    default the system's, raises `FormatError` unless an earlier attempt has an outcome.

    Releases 0.1.0 and 0.2.0 recorded too few ids. On a network that they launched, a payment that
    they may have made raises `WithheldError` and is not sent, unless `unpaid_before_upgrade` states
    that no release before 0.6.0 has made any payment that this client is given.
    """

    def __init__(
        self,
        genesis: Genesis | str | os.PathLike[str],
        *,
        credential: str | os.PathLike[str] | None = None,
        keyring: Keyring | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        high_water_mark: int = 0,
        max_answer_age_s: float | None = None,
        preferred_validator: str | None = None,
        unpaid_before_upgrade: bool = False,
        time_zone: tzinfo | None = None,
    ) -> None:
        check_duration("timeout_s", timeout_s, allows_infinity=True)
        check_duration("max_answer_age_s", max_answer_age_s or 0, allows_infinity=True)
        encode_value(high_water_mark, U64)
        check_type("unpaid_before_upgrade", unpaid_before_upgrade, bool)
        check_type("keyring", keyring, Keyring | None)
        check_type("time_zone", time_zone, tzinfo | None)
        self._time_zone = time_zone
        self._is_unpaid_before_upgrade = unpaid_before_upgrade
        self._pool = ValidatorPool(
            genesis if isinstance(genesis, Genesis) else Genesis.load_file(genesis),
            credential=credential,
            keyring=keyring or _load_default_keyring(genesis, credential),
            timeout_s=timeout_s,
            high_water_mark=high_water_mark,
            max_answer_age_s=max_answer_age_s,
            preferred_validator=preferred_validator,
        )
        self._encryptor = Encryptor(self._pool, self._refresh_genesis)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._pool.close()

    def send_payment(
        self,
        key: SigningKey,
        *,
        payer: str,
        payee: str,
        amount: Decimal | str,
        currency: str,
        sequence: int | None = None,
        details: PaymentDetails | None = None,
        remittance: str = "",
        deadline: datetime | None = None,
        business_date: date | None = None,
    ) -> Settlement:
        """Pay, and return the verified outcome.

        The idempotency key is either `sequence`, or the ids in `details`. Repeating a payment with
        its key returns the first outcome and moves no more money. Do so after an
        `OutcomeUnknownError`, except its subclass `WithheldError`, which is final.

        With a `deadline`, only a block dated by then can execute the payment. The call waits
        until its outcome is final either way: before it raises `ExpiredError`, it cancels the
        idempotency key, so that no other attempt can take effect. A new attempt needs a new key.

        A network with an id window requires a `business_date` with ids. A repetition must keep it.
        """
        check_type("details", details, PaymentDetails | None)
        if (sequence is None) != bool(details and details.list_claims()):
            raise FormatError("expected either a sequence, or details with a UETR or a reference")
        operation = Pay(payee, currency, self._parse_amount(amount, currency))
        if self.genesis.version == 1 and not (details and details.creditor_agent):
            details = self._add_settling_agent(payer, normalize_account(payee), details)
        sign_payment = functools.partial(
            self.sign_operation,
            key,
            payer,
            sequence or 0,
            operation,
            encode_text(remittance),
            deadline=deadline,
            details=details,
            business_date=business_date,
        )
        transaction = sign_payment()
        if deadline is None:
            return check_not_cancelled(
                transaction, self._settle_attempt(key, transaction, sign_payment)
            )
        if settlement := self._settle_before_expiry(transaction, key):
            return check_not_cancelled(transaction, settlement)
        # A read moves past unresponsive validators without using up the timeout.
        with contextlib.suppress(VatrenaError):
            self.get_head_height()
        return self.cancel_transaction(key, transaction)
