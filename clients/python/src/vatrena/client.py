"""The verifying client."""

import contextlib
import functools
import itertools
import math
import os
import secrets
import time
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from datetime import date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Generic, Self, TypeVar, cast

from . import _readers
from ._arguments import check_duration, check_key, check_type
from ._borsh import U64, AccountName, decode_value, encode_text, encode_value
from ._clearing import ClearingCalls, select_namespace
from ._connection import Connection, parse_credential_member
from ._details_codec import convert_to_day
from ._encryption import Encryptor, recognize_answer
from ._input import (
    list_payment_ids,
    normalize_account,
    normalize_details,
    normalize_operation,
)
from ._submission import NoEffectError, find_claim, resolve_reservation, submit_group
from ._validators import NONCE_BYTES, ValidatorPool
from .account import Account, AccountProof, Customer, Member
from .assertion import (
    AccountAbsent,
    AccountSubject,
    FeedCursor,
    Subject,
    select_member_subject,
)
from .certificate import (
    verify_assertion,
)
from .change import compute_revocation_delay_ms
from .crypto import SigningKey
from .directory import Directory, MemberRecord
from .errors import (
    AccessDeniedError,
    ExpiredError,
    FormatError,
    NotSentError,
    OutcomeUnknownError,
    QuotaExceededError,
    UnavailableError,
    UnknownAccountError,
    VatrenaError,
    VerificationError,
    WithheldError,
)
from .feed import FeedPage
from .genesis import Genesis
from .keyring import Keyring
from .log import Block
from .outcome import Outcome
from .payment import PaymentClaim, PaymentDetails, SequenceClaim
from .receipt import SettlementReceipt
from .status import (
    CANCELLATION_REMITTANCE,
    Answer,
    Settlement,
    compute_past_status,
    compute_status,
    is_cancellation,
    may_be_unrecorded,
)
from .transaction import (
    Operation,
    Pay,
    RevokeCredential,
    RotateKey,
    Transaction,
    TransactionBody,
    Void,
)
from .v1 import ledger_pb2

# A transaction stays valid for this long after the timeout, which allows for clock differences.
_EXPIRY_MARGIN_S = 60
_DEFAULT_TIMEOUT_S = 30.0
_MAX_TRANSACTIONS_IN_FLIGHT = 5_000
# The first protocol version in which the ledger accepts this client's payment ids.
_PAYMENT_IDS_PROTOCOL = 2
# The code of ISO 4217 for a transaction without a currency.
_NO_CURRENCY = "XXX"
# The results that concern one transaction, and say nothing about the others.
_INDIVIDUAL_RESULTS = Settlement | NoEffectError | WithheldError | QuotaExceededError | FormatError

_T = TypeVar("_T")


class _PoolAttribute(Generic[_T]):
    """An attribute of `Client` that its `ValidatorPool` stores."""

    def __set_name__(self, _: type, name: str) -> None:
        self._name = name

    def __get__(self, client: "Client", _: type) -> _T:
        return cast(_T, getattr(client._pool, self._name))

    def __set__(self, client: "Client", value: _T) -> None:
        setattr(client._pool, self._name, value)


def _load_default_keyring(
    genesis: Genesis | str | os.PathLike[str], credential: str | os.PathLike[str] | None
) -> Keyring:
    if credential is not None:
        return Keyring(credential)
    if isinstance(genesis, Genesis):
        return Keyring()
    return Keyring(*sorted(Path(genesis).parent.glob("keys/*.keyring")))


def _unwrap_result(result: Settlement | VatrenaError) -> Settlement:
    if isinstance(result, VatrenaError):
        raise result
    return result


def _check_not_cancelled(submitted: Transaction, settlement: Settlement) -> Settlement:
    first = settlement.receipt.transaction
    if is_cancellation(first) and first.body.payer == submitted.body.payer:
        claim = submitted.list_claims()[0]
        raise ExpiredError(f"{claim} is cancelled, so a new attempt needs another sequence or id")
    return settlement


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

    Releases 0.1.0 and 0.2.0 recorded too few ids. On a network that they launched, a payment that
    they may have made raises `WithheldError` and is not sent, unless `unpaid_before_upgrade` states
    that no release before 0.6.0 has made any payment that this client is given.
    """

    genesis = _PoolAttribute[Genesis]()
    timeout_s = _PoolAttribute[float]()
    high_water_mark = _PoolAttribute[int]()
    max_answer_age_s = _PoolAttribute[float]()

    def __init__(
        self,
        genesis: Genesis | str | os.PathLike[str],
        *,
        credential: str | os.PathLike[str] | None = None,
        keyring: Keyring | None = None,
        timeout_s: float = _DEFAULT_TIMEOUT_S,
        high_water_mark: int = 0,
        max_answer_age_s: float | None = None,
        preferred_validator: str | None = None,
        unpaid_before_upgrade: bool = False,
    ) -> None:
        check_duration("timeout_s", timeout_s, allows_infinity=True)
        check_duration("max_answer_age_s", max_answer_age_s or 0, allows_infinity=True)
        encode_value(high_water_mark, U64)
        check_type("unpaid_before_upgrade", unpaid_before_upgrade, bool)
        check_type("keyring", keyring, Keyring | None)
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
            return _check_not_cancelled(
                transaction, self._settle_attempt(transaction, sign_payment)
            )
        if settlement := self._settle_before_expiry(transaction):
            return _check_not_cancelled(transaction, settlement)
        # A read moves past unresponsive validators without using up the timeout.
        with contextlib.suppress(VatrenaError):
            self.get_head_height()
        return self.cancel_transaction(key, transaction)

    def _parse_amount(self, amount: Decimal | str, currency: str) -> int:
        if all(entry.code != currency for entry in self.genesis.currencies):
            self._refresh_genesis()
        return self.genesis.get_currency(currency).parse_amount(amount)

    def _send_operation(
        self,
        key: SigningKey,
        signer: str,
        operation: Operation,
        details: PaymentDetails,
        business_date: date | None,
        remittance: bytes = b"",
    ) -> Settlement:
        check_type("details", details, PaymentDetails)
        sign_attempt = functools.partial(
            self.sign_operation,
            key,
            signer,
            0,
            operation,
            remittance,
            details=details,
            business_date=business_date,
        )
        transaction = sign_attempt()
        return _check_not_cancelled(transaction, self._settle_attempt(transaction, sign_attempt))

    def _settle_before_expiry(self, transaction: Transaction) -> Settlement | None:
        expires_at_s = transaction.body.expires_at_ms / 1000
        while (started_at_s := time.time()) < expires_at_s:
            (result,) = self._settle_group([transaction])
            if isinstance(result, Settlement | AccessDeniedError | WithheldError):
                return _unwrap_result(result)
            time.sleep(max(min(started_at_s + self.timeout_s, expires_at_s) - time.time(), 0))
        return None

    def _settle_attempt(
        self,
        attempt: Transaction,
        sign_again: Callable[[], Transaction],
        payment: Transaction | None = None,
    ) -> Settlement:
        """Submit `attempt`, and a new one if the log is dated after its expiry."""
        payments = [payment] if payment else None
        (result,) = self._settle_group([attempt], payments)
        if (
            isinstance(result, NoEffectError)
            and self._pool.log_timestamp_ms > attempt.body.expires_at_ms
        ):
            (result,) = self._settle_group([sign_again()], payments)
        return _unwrap_result(result)

    def _settle_group(
        self, transactions: Sequence[Transaction], payments: Sequence[Transaction] | None = None
    ) -> list[Settlement | VatrenaError]:
        """Return the status of each transaction, or of each of the `payments` that they cancel."""
        if self.genesis.protocol_version < _PAYMENT_IDS_PROTOCOL:
            self._check_activation(transactions)
        refusals = list(map(self._check_recorded, transactions))
        sendable = list(itertools.compress(transactions, (not error for error in refusals)))
        sent_answers = iter(submit_group(self._pool, sendable) if sendable else ())
        answers = [error or next(sent_answers) for error in refusals]
        if any(isinstance(answer, NoEffectError | QuotaExceededError) for answer in answers):
            # The cause may be the date of the log.
            with contextlib.suppress(VatrenaError):
                self._refresh_genesis()
        results = list(map(self._compute_status, payments or transactions, answers))
        self._wait_for_revocations(results)
        return results

    def _check_recorded(self, transaction: Transaction) -> WithheldError | None:
        if self._is_unpaid_before_upgrade or not may_be_unrecorded(
            transaction, self.genesis.version, self._pool.compute_id_horizon()
        ):
            return None
        return WithheldError(
            "a version before 0.3.0 launched this network and recorded too few ids, so nothing "
            "shows whether it made this payment; if the payer's statement lacks it, create the "
            "Client with unpaid_before_upgrade=True; nothing was sent"
        )

    def _check_activation(self, transactions: Sequence[Transaction]) -> None:
        if any(map(Transaction.has_payment_id, transactions)):
            try:
                self._refresh_genesis()
            except UnavailableError as error:
                raise NotSentError(str(error)) from error
            if self.genesis.protocol_version < _PAYMENT_IDS_PROTOCOL:
                raise NotSentError(
                    "payment ids need protocol version 2, which the members activate with "
                    "`vatrena change propose --protocol-version 2`"
                )

    def _compute_status(
        self, payment: Transaction, answer: Answer | VatrenaError
    ) -> Settlement | VatrenaError:
        try:
            return self._apply_status_table(payment, answer)
        except UnavailableError as error:
            return OutcomeUnknownError(str(error))

    def _resolve_reservations(self, payment: Transaction, answer: Answer) -> Answer:
        """Replace each reservation with its final state, unless this call has just sent it."""
        if answer.own.transaction is payment and not answer.holders:
            return answer
        own, *holders = (
            resolve_reservation(self._pool, receipt) for receipt in (answer.own, *answer.holders)
        )
        return Answer(own, holders)

    def _apply_status_table(
        self, payment: Transaction, answer: Answer | VatrenaError
    ) -> Settlement | VatrenaError:
        if not isinstance(answer, Answer | NoEffectError | QuotaExceededError | ExpiredError):
            return answer
        if payment.has_unreadable_payload():
            payment = self._pool.keyring.decrypt_transaction(payment)
        horizon = self._pool.compute_id_horizon()
        if (payment.business_date or date.max) >= horizon:
            if isinstance(answer, Answer):
                answer = self._resolve_reservations(payment, answer)
                answer = recognize_answer(self._pool, payment, answer)
                return compute_status(payment, answer, self.genesis.version)
            return self._find_date_error(payment) or answer
        # An own receipt proves no rejection now, since its ids may have paid under a later date.
        try:
            answers = [
                find_claim(self._pool, claim, submitted=payment) for claim in payment.list_claims()
            ]
        except AccessDeniedError:
            answers = []
        receipts = [
            resolve_reservation(self._pool, receipt)
            for found in (recognize_answer(self._pool, payment, item) for item in answers if item)
            for receipt in (found.own, *found.holders)
        ]
        return compute_past_status(payment, receipts, horizon, self.genesis.version)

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
        if day > last_day and self.genesis.protocol_version >= _PAYMENT_IDS_PROTOCOL:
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
        """Return the member of `payer` or, if that account is unreadable, of the credential.

        The ledger rejects a payment that names a wrong member, and consumes no sequence for it.
        """
        try:
            return self._get_member(payer)
        except AccessDeniedError:
            if self._pool.credential is None:
                raise
            return self._find_member_index(parse_credential_member(self._pool.credential))

    def _get_member(self, account: str) -> int:
        role = self.get_recent_account(account).role
        if not isinstance(role, Customer):
            raise FormatError(f"{account} is not a customer account")
        return role.member

    def _compute_default_validity_s(self) -> float:
        timeout_s = _DEFAULT_TIMEOUT_S if self.timeout_s == math.inf else self.timeout_s
        return timeout_s + _EXPIRY_MARGIN_S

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
        details = details and select_namespace(normalize_details(details), operation)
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

    def submit_transactions(self, transactions: Sequence[Transaction]) -> list[Settlement]:
        """Submit `transactions` and return their outcomes. They execute in no particular order.

        The timeout applies to each group of 5,000; once it has passed, no further group is sent.
        Unless all have an outcome, it raises an `OutcomeUnknownError` whose `results` has the
        settlement or the error of each one. Submitting all of them again is safe.
        """
        check_type("transactions", transactions, Sequence)
        for transaction in transactions:
            check_type("an element of transactions", transaction, Transaction)
        results: list[Settlement | VatrenaError] = []
        for start in range(0, len(transactions), _MAX_TRANSACTIONS_IN_FLIGHT):
            results += self._settle_group(transactions[start : start + _MAX_TRANSACTIONS_IN_FLIGHT])
            if not all(isinstance(result, _INDIVIDUAL_RESULTS) for result in results[start:]):
                break
        errors = [result for result in results if isinstance(result, VatrenaError)]
        if not errors:
            return [result for result in results if isinstance(result, Settlement)]
        if all(isinstance(result, AccessDeniedError) for result in results):
            raise errors[0]
        unsent_count = len(transactions) - len(results)
        error = OutcomeUnknownError(
            f"{len(errors) + unsent_count} of {len(transactions)} transactions have no outcome; "
            f"the first: {errors[0]}"
        )
        error.results = results + [NotSentError("not sent: an earlier group failed")] * unsent_count
        raise error

    def submit_until_final(self, transaction: Transaction) -> Settlement:
        """Submit `transaction` and return its outcome, or raise `ExpiredError` after its expiry.

        The expiry binds this signed copy; `cancel_transaction` ends all others too. It raises
        `OutcomeUnknownError` only if the network finalizes no block within the timeout after the
        expiry, or if the copy has expired and another transaction has one of its ids.
        """
        check_type("transaction", transaction, Transaction)
        if settlement := self._settle_before_expiry(transaction):
            return settlement
        claims = transaction.list_claims()
        find_answer = functools.partial(
            find_claim, self._pool, submitted=transaction, after_expiry=True
        )
        try:
            # An earlier attempt may have only one of the ids, so each must be absent.
            answer = next(filter(None, map(find_answer, claims)), None)
        except UnavailableError as error:
            raise OutcomeUnknownError(str(error)) from error
        expiry = ExpiredError(f"the transaction for {claims[0]} expired without effect")
        result = self._compute_status(transaction, answer or expiry)
        self._wait_for_revocations([result])
        return _unwrap_result(result)

    def cancel_transaction(self, key: SigningKey, transaction: Transaction) -> Settlement:
        """End every attempt with the sequence or the ids of `transaction`, whoever has signed it.

        It claims the ids with a `Void`, or the sequence with a payment of zero, and raises
        `ExpiredError`. If an attempt has come first, the result is that of a repetition with
        `send_payment`.
        """
        check_key(key)
        check_type("transaction", transaction, Transaction)
        sign_cancellation = functools.partial(self._sign_cancellation, key, transaction)
        try:
            settlement = self._settle_attempt(sign_cancellation(), sign_cancellation, transaction)
        except WithheldError:
            raise
        except (OutcomeUnknownError, AccessDeniedError) as error:
            raise OutcomeUnknownError(
                f"an attempt may be valid, and its cancellation is not confirmed: {error}"
            ) from error
        return _check_not_cancelled(transaction, settlement)

    def _sign_cancellation(self, key: SigningKey, transaction: Transaction) -> Transaction:
        expires_at_ms = int(
            self._pool.get_log_time_ms() + self._compute_default_validity_s() * 1000
        )
        body = replace(transaction.body, key=key.public_key, expires_at_ms=expires_at_ms)
        if (own := transaction.details) and transaction.has_payment_id():
            ids = PaymentDetails(
                own.member, own.uetr, own.reference, instruction_id=own.instruction_id
            )
            body = replace(body, sequence=0, operation=Void())
            return Transaction.sign_body(body, b"", key, ids, transaction.business_date)
        currency = body.operation.currency if isinstance(body.operation, Pay) else _NO_CURRENCY
        body = replace(body, operation=Pay(body.payer, currency, 0))
        return Transaction.sign_body(body, CANCELLATION_REMITTANCE, key)

    def _wait_for_revocations(self, results: Iterable[Settlement | VatrenaError]) -> None:
        """Wait until every correct node refuses the credentials that `results` have ended."""
        for result in results:
            if not isinstance(result, Settlement) or not result.is_settled:
                continue
            operation = result.receipt.transaction.body.operation
            if isinstance(operation, RevokeCredential) or (
                isinstance(operation, RotateKey)
                and any(entry.name == operation.account for entry in self.genesis.validators)
            ):
                time_ms = result.receipt.certificate.statement.timestamp_ms
                time.sleep(compute_revocation_delay_ms(self.genesis, time_ms) / 1000)
                return

    def find_receipt(self, payer: str, sequence: int) -> SettlementReceipt | None:
        """Return the receipt of the transaction that consumed a sequence, or `None` if none has."""
        answer = find_claim(self._pool, SequenceClaim(normalize_account(payer), sequence))
        return answer.own if answer else None

    def find_payment(self, member: str, payment_id: uuid.UUID | str) -> SettlementReceipt | None:
        """Return the receipt for a payment id of the payer's `member`, or `None`.

        If only a duplicate has the id, it is the receipt that decides the duplicate's status.
        An instant payment has the outcome `RESERVED` only while it has no final state.
        """
        member_index = self._find_member_index(member)
        claims = (PaymentClaim(member_index, id_) for id_ in list_payment_ids(payment_id))
        answer = next(filter(None, (find_claim(self._pool, claim) for claim in claims)), None)
        if answer is None or not answer.own.proof.outcome.is_duplicate():
            return resolve_reservation(self._pool, answer.own) if answer else None
        settlement = _unwrap_result(self._compute_status(answer.own.transaction, answer))
        return answer.own if settlement.outcome is Outcome.ID_USED else settlement.receipt

    def get_directory(self) -> Directory | None:
        """Return the verified directory of members, or `None` if the network has adopted none."""
        status = self.get_account(self.genesis.validators[0].name).status
        return status.directory if isinstance(status, MemberRecord) else None

    def _refresh_genesis(self) -> None:
        """Follow the changes up to a current block. Any credential may read the directory."""
        self.get_directory()

    def _find_member_index(self, name: str) -> int:
        """Return the index of a member, which a change may have added."""
        if all(validator.name != name for validator in self.genesis.validators):
            self._refresh_genesis()
        return self.genesis.get_validator_index(name)

    def get_head_height(self) -> int:
        """Return a height that includes every block that a quorum had finalized before the call."""
        self._pool.read_value(self._pool.raise_to_current_height)
        return self.high_water_mark

    def get_account(self, name: str) -> Account:
        """Return the verified state of an account, at the height of `get_head_height` or above."""
        return self._find_account(name, self._pool.read_current_value)

    def get_recent_account(self, name: str) -> Account:
        """Like `get_account` in one call to one node, which may omit the latest blocks.

        The state is at or above `high_water_mark`, and at most `max_answer_age_s` old by its
        timestamp. So it includes what was finalized before the last `get_head_height`.
        """
        return self._find_account(name, self._pool.read_value)

    def _find_account(
        self,
        name: str,
        read_value: Callable[[Callable[[Connection, float], Account | None]], Account | None],
    ) -> Account:
        name = normalize_account(name)
        encode_value(name, AccountName)
        request = ledger_pb2.GetAccountRequest(name=name, nonce=secrets.token_bytes(NONCE_BYTES))

        def ask_validator(connection: Connection, timeout_s: float) -> Account | None:
            request.minimum_height = self.high_water_mark
            response_type = ledger_pb2.GetAccountResponse
            response = connection.call_method("GetAccount", request, response_type, timeout_s)
            if response.HasField("absence"):
                self._pool.check_freshness(response.absence)
                verify_assertion(response.absence, AccountAbsent(request.nonce, name), self.genesis)
                return None
            proof = decode_value(AccountProof, response.proof)
            if proof.account.name != name:
                raise VerificationError(f"proof of account {proof.account.name}, expected {name}")
            self._pool.check_freshness(proof.certificate.statement)
            proof.verify_proof(self.genesis)
            self._pool.raise_high_water_mark(proof.certificate.statement.height)
            self._pool.raise_log_timestamp(proof.certificate.statement.timestamp_ms)
            return proof.account

        account = read_value(ask_validator)
        if account is None:
            raise UnknownAccountError(f"account {name} does not exist")
        return account

    def get_balance(self, name: str) -> Decimal:
        """Return the verified balance of an account, in its currency."""
        account = self.get_account(name)
        if isinstance(account.role, Member):
            raise UnknownAccountError(f"{name} is an administrative account and holds no funds")
        return self.genesis.get_currency(account.role.currency).convert_to_decimal(account.balance)

    def read_feed(
        self,
        *,
        member: str | None = None,
        account: str | None = None,
        partition: tuple[int, int] | None = None,
        cursor: FeedCursor | None = None,
        follow: bool = False,
    ) -> Iterator[FeedPage]:
        """Yield the feed of `member` or of `account` from `cursor`, verified to be complete.

        It ends at the head of the log. With `follow` it waits for entries without end, and yields
        about one empty page per second while there are none. After an `UnavailableError`, call it
        again with the `next_cursor` of the last page. With `partition=(index, count)`, it yields
        one of `count` disjoint parts of a member's feed.
        """
        check_type("cursor", cursor, FeedCursor | None)
        subject: Subject
        if member is not None and account is None:
            subject = select_member_subject(
                self._find_member_index(member), (0, 1) if partition is None else partition
            )
        elif partition is not None:
            raise FormatError(f"partition is {partition!r}, expected it only with member")
        elif account is not None and member is None:
            subject = AccountSubject(normalize_account(account))
        else:
            raise FormatError("expected either member or account")
        yield from _readers.read_feed(self._pool, subject, cursor, follow=follow)

    def get_latest_cursor(self) -> FeedCursor:
        """Return the cursor that skips every block that was committed before the call."""
        return FeedCursor(self.get_head_height() + 1)

    def follow_log(self, from_height: int = 1) -> Iterator[Block]:
        """Yield consecutive verified blocks without end; an idle network makes one per second.

        After an `UnavailableError`, call it again with the height that comes next.
        """
        encode_value(from_height, U64)
        return (
            self._decrypt_block(block) for block in _readers.follow_log(self._pool, from_height)
        )

    def follow_own_settlements(self, from_height: int = 1) -> Iterator[Block]:
        """Like `follow_log`, with only the results that a `read-own` credential may read.

        No proof shows that a validator sends all of them, so this merges the streams of a quorum.
        """
        encode_value(from_height, U64)
        for block in _readers.follow_own_settlements(self._pool, from_height):
            yield self._decrypt_block(block)

    def _decrypt_block(self, block: Block) -> Block:
        decrypt_transaction = self._pool.keyring.decrypt_transaction
        results = ((decrypt_transaction(entry), outcome) for entry, outcome in block.results)
        return replace(block, results=tuple(results))
