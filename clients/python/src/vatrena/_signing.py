"""The calls of `Client` that complete, encrypt and sign a transaction."""

import contextlib
import math
from dataclasses import replace
from datetime import date, datetime, timedelta
from decimal import Decimal

from ._arguments import check_duration, check_key, check_type
from ._details_codec import convert_to_day
from ._encryption import Encryptor
from ._input import (
    normalize_account,
    normalize_details,
    normalize_operation,
)
from ._reads import ReadCalls
from .account import Customer
from .crypto import SigningKey
from .errors import (
    FormatError,
    OutsideScopeError,
    UnknownAccountError,
)
from .genesis import PAYMENT_IDS_PROTOCOL
from .payment import PaymentDetails
from .status import (
    CANCELLATION_REMITTANCE,
)
from .transaction import (
    NAMESPACES,
    Operation,
    Pay,
    Transaction,
    TransactionBody,
    Void,
)

# A transaction stays valid for this long after the timeout, which allows for clock differences.
_EXPIRY_MARGIN_S = 60

DEFAULT_TIMEOUT_S = 30.0

# The code of ISO 4217 for a transaction without a currency.
_NO_CURRENCY = "XXX"


class SigningCalls(ReadCalls):
    _encryptor: Encryptor

    def sign_operation(
        self,
        key: SigningKey,
        payer: str,
        sequence: int,
        operation: Operation,
        remittance: bytes = b"",
        *,
        validity_s: float | None = None,
        deadline: datetime | None = None,
        details: PaymentDetails | None = None,
        business_date: date | None = None,
    ) -> Transaction:
        """Sign a transaction that expires at `deadline`, or else after `validity_s`.

        The default is the timeout plus 60 s, or 90 s if the timeout is infinite. With a UETR or a
        reference, `sequence` must be 0. To encrypt a payment's remittance and details, it reads the
        member of each account once.
        """
        check_key(key)
        check_type("remittance", remittance, bytes | bytearray | memoryview)
        check_duration("validity_s", 0 if validity_s is None else validity_s)
        check_type("deadline", deadline, datetime | None)
        check_type("details", details, PaymentDetails | None)
        check_type("business_date", business_date, date | None)
        if sequence != 0 and details and details.list_claims():
            raise FormatError(
                f"sequence is {sequence}, expected 0: a payment with a UETR or a reference "
                "claims no sequence"
            )
        if deadline is not None and validity_s is not None:
            raise FormatError("expected either deadline or validity_s")
        details = details and _select_namespace(normalize_details(details), operation)
        if validity_s is None:
            validity_s = self._compute_default_validity_s()
        now_s = self._pool.get_log_time_ms() / 1000
        expires_at_s = now_s + validity_s if deadline is None else deadline.timestamp()
        body = TransactionBody(
            self.genesis.chain_id,
            key.public_key,
            normalize_account(payer),
            sequence,
            int(expires_at_s * 1000),
            normalize_operation(operation),
        )
        if encrypted := self._encryptor.encrypt_payload(body, details, bytes(remittance)):
            sealed_details, payload = encrypted
            transaction = Transaction.sign_body(body, b"", key, sealed_details, business_date)
            transaction = transaction.attach_payload(payload)
        else:
            transaction = Transaction.sign_body(body, remittance, key, details, business_date)
        if error := self._find_date_error(transaction):
            raise error
        return transaction

    def _sign_cancellation(
        self, key: SigningKey, transaction: Transaction, business_date: date | None = None
    ) -> Transaction:
        expires_at_ms = self._pool.get_log_time_ms() + self._compute_default_validity_s() * 1000
        return sign_cancellation(key, transaction, int(expires_at_ms), business_date)

    def _parse_amount(self, amount: Decimal | str, currency: str) -> int:
        if all(entry.code != currency for entry in self.genesis.currencies):
            self._refresh_genesis()
        return self.genesis.get_currency(currency).parse_amount(amount)

    def _find_date_error(self, transaction: Transaction) -> FormatError | None:
        day = transaction.business_date
        if day is None:
            if transaction.has_payment_id() and self.genesis.id_window_days is not None:
                return FormatError("the network has an id window, so ids require a business_date")
            return None
        today = convert_to_day(
            self._pool.get_log_time_ms() + self.genesis.parameters.max_clock_skew_ms
        )
        last_day = max(today + timedelta(days=1), self.genesis.compute_id_horizon(today))
        if day > last_day and self.genesis.protocol_version >= PAYMENT_IDS_PROTOCOL:
            return FormatError(f"business_date is {day}, expected at most {last_day}")
        return None

    def _add_settling_agent(
        self, payer: str, payee: str, details: PaymentDetails | None
    ) -> PaymentDetails | None:
        """Version 0.1.0 let any member open the settlement account of another.

        With the owner as the creditor agent, the ledger checks who holds `payee`. Without a
        directory, this client does, unless a change has made the ledger protect the names.
        """
        names = [validator.name for validator in self.genesis.validators]
        name, _, code = payee.rpartition(".")
        if name not in names or all(entry.code != code for entry in self.genesis.currencies):
            return details
        owner, directory = names.index(name), self.get_directory()
        if directory and (routing_ids := directory.members[owner].routing_ids):
            details = details or PaymentDetails(self._find_payer_member(payer))
            return replace(details, creditor_agent=routing_ids[0])
        if self.genesis.protects_names:
            return details
        with contextlib.suppress(UnknownAccountError):
            if (holder := self._get_member(payee)) != owner:
                raise FormatError(
                    f"{payee} is an account at {names[holder]}, "
                    f"and not the settlement account of {name}"
                )
        return details

    def _find_payer_member(self, payer: str) -> int:
        """Return the member of `payer`, which need not be that of the credential."""
        try:
            return self._get_member(payer)
        except OutsideScopeError:
            return self._encryptor.get_member(normalize_account(payer))

    def _get_member(self, account: str) -> int:
        try:
            role = self.get_recent_account(account).role
        except UnknownAccountError:
            role = self.get_account(account).role
        if not isinstance(role, Customer):
            raise FormatError(f"{account} is not a customer account")
        return role.member

    def _compute_default_validity_s(self) -> float:
        timeout_s = DEFAULT_TIMEOUT_S if self.timeout_s == math.inf else self.timeout_s
        return timeout_s + _EXPIRY_MARGIN_S


def sign_cancellation(
    key: SigningKey, transaction: Transaction, expires_at_ms: int, business_date: date | None = None
) -> Transaction:
    """Sign a transaction that has the claims of `transaction`, and moves nothing.

    `business_date` replaces that of `transaction`.
    """
    body = replace(transaction.body, key=key.public_key, expires_at_ms=expires_at_ms)
    if (own := transaction.details) and transaction.has_payment_id():
        ids = PaymentDetails(
            own.member,
            own.uetr,
            own.reference,
            instruction_id=own.instruction_id,
            namespace=own.namespace,
        )
        body = replace(body, sequence=0, operation=Void())
        day = business_date or transaction.business_date
        return Transaction.sign_body(body, b"", key, ids, day)
    currency = body.operation.currency if isinstance(body.operation, Pay) else _NO_CURRENCY
    body = replace(body, operation=Pay(body.payer, currency, 0))
    return Transaction.sign_body(body, CANCELLATION_REMITTANCE, key)


def _select_namespace(details: PaymentDetails, operation: Operation) -> PaymentDetails:
    """Return `details` in the namespace of `operation`, if that has one."""
    namespace = NAMESPACES.get(type(operation), details.namespace)
    return details if namespace is details.namespace else replace(details, namespace=namespace)
