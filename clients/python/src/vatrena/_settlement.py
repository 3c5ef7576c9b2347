"""The calls of `Client` that submit or look up transactions, and return their statuses."""

import contextlib
import functools
import itertools
import time
import uuid
from collections.abc import Callable, Iterable, Sequence
from datetime import date, datetime, tzinfo

from ._arguments import check_key, check_type
from ._details_codec import convert_to_day
from ._encryption import recognize_answer
from ._input import (
    list_payment_ids,
    normalize_account,
)
from ._message_ids import check_round_trip
from ._signing import SigningCalls, sign_cancellation
from ._submission import (
    NoEffectError,
    UnusableSequenceError,
    find_claim,
    find_first_claim,
    is_in_force,
    needs_renewal,
    resolve_reservation,
    submit_group,
)
from .change import compute_revocation_delay_ms
from .crypto import SigningKey
from .errors import (
    AccessDeniedError,
    ExpiredError,
    FormatError,
    NotSentError,
    OutcomeUnknownError,
    OutsideScopeError,
    QuotaExceededError,
    UnavailableError,
    VatrenaError,
    WithheldError,
)
from .genesis import PAYMENT_IDS_PROTOCOL
from .outcome import Outcome
from .payment import PaymentClaim, PaymentDetails, SequenceClaim
from .receipt import SettlementReceipt
from .status import (
    Answer,
    Settlement,
    compute_past_status,
    compute_status,
    compute_stored_status,
    is_cancellation,
    may_be_unrecorded,
)
from .transaction import (
    Accept,
    Operation,
    Reject,
    RevokeCredential,
    RotateKey,
    Transaction,
    Void,
)

_MAX_TRANSACTIONS_IN_FLIGHT = 5_000
# The time between two reads of the head, while this machine's date is later than the network's.
_HEAD_READ_INTERVAL_S = 0.1


class _RefusedError(NotSentError):
    """A refusal that a repetition does not change, of a payment whose ids cannot be looked up."""


# The results that concern one transaction, and say nothing about the others.
_FINAL_RESULTS = Settlement | ExpiredError | WithheldError | FormatError | _RefusedError
_INDIVIDUAL_RESULTS = _FINAL_RESULTS | NoEffectError | QuotaExceededError


def _unwrap_result(result: Settlement | VatrenaError) -> Settlement:
    if isinstance(result, VatrenaError):
        raise result
    return result


def check_not_cancelled(submitted: Transaction, settlement: Settlement) -> Settlement:
    first = settlement.receipt.transaction
    is_own = settlement.outcome is Outcome.VOIDED or first.body.payer == submitted.body.payer
    if is_cancellation(first) and is_own:
        claim = first.list_claims()[0]
        raise ExpiredError(f"{claim} is cancelled, so a new attempt needs another sequence or id")
    return settlement


class SettlementCalls(SigningCalls):
    _is_unpaid_before_upgrade: bool
    _time_zone: tzinfo | None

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
        unsent_count = len(transactions) - len(results)
        error: OutcomeUnknownError | AccessDeniedError = OutcomeUnknownError(
            f"{len(errors) + unsent_count} of {len(transactions)} transactions have no outcome; "
            f"the first: {errors[0]}"
        )
        denials = [result for result in results if isinstance(result, AccessDeniedError)]
        if len(denials) == len(results):
            error = denials[0]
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
        if answer and needs_renewal(self._pool, answer.own):
            return _unwrap_result(self._settle_group([transaction])[0])
        expiry = ExpiredError(f"the transaction for {claims[0]} expired without effect")
        result = self._compute_status(transaction, answer or expiry)
        result = self._confirm_result(transaction, result, None)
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
        sign_attempt = functools.partial(self._sign_cancellation, key, transaction)
        try:
            settlement = self._settle_attempt(key, sign_attempt(), sign_attempt, transaction)
        except WithheldError:
            raise
        except (OutcomeUnknownError, AccessDeniedError) as error:
            raise OutcomeUnknownError(
                f"an attempt may be valid, and its cancellation is not confirmed: {error}"
            ) from error
        return check_not_cancelled(transaction, settlement)

    def find_receipt(self, payer: str, sequence: int) -> SettlementReceipt | None:
        """Return the receipt of the transaction that consumed a sequence, or `None` if none has."""
        answer = find_claim(self._pool, SequenceClaim(normalize_account(payer), sequence))
        return answer.own if answer else None

    def find_payment(self, member: str, payment_id: uuid.UUID | str) -> SettlementReceipt | None:
        """Return the receipt for a payment id of the payer's `member`, or `None`.

        If only a duplicate has the id, it is the receipt that decides the duplicate's status.
        It raises `WithheldError` if no receipt shows whether the payment was made.
        An instant payment has the outcome `RESERVED` only while it has no final state.
        """
        member_index = self._find_member_index(member)
        claims = (PaymentClaim(member_index, id_) for id_ in list_payment_ids(payment_id))
        answer = find_first_claim(self._pool, claims)
        if answer is None:
            return None
        if attempt := answer.find_cancelled_attempt():
            answer = Answer(attempt)
        if answer.own.proof.outcome.is_duplicate():
            result = self._compute_status(answer.own.transaction, answer)
        else:
            answer = Answer(resolve_reservation(self._pool, answer.own))
            result = compute_stored_status(answer, self.genesis)
        settlement = _unwrap_result(result)
        return answer.own if settlement.outcome is Outcome.ID_USED else settlement.receipt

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
        return check_not_cancelled(
            transaction, self._settle_attempt(key, transaction, sign_attempt)
        )

    def _settle_before_expiry(
        self, transaction: Transaction, key: SigningKey | None = None
    ) -> Settlement | None:
        expires_at_s = transaction.body.expires_at_ms / 1000
        while (started_at_s := time.time()) < expires_at_s:
            (result,) = self._settle_group([transaction], key=key)
            if isinstance(result, _FINAL_RESULTS | AccessDeniedError):
                return _unwrap_result(result)
            time.sleep(max(min(started_at_s + self.timeout_s, expires_at_s) - time.time(), 0))
        return None

    def _settle_attempt(
        self,
        key: SigningKey,
        attempt: Transaction,
        sign_again: Callable[[], Transaction],
        payment: Transaction | None = None,
    ) -> Settlement:
        """Submit `attempt`, and a new one if the log is dated after its expiry."""
        payments = [payment] if payment else None
        (result,) = self._settle_group([attempt], payments, key)
        if (
            isinstance(result, NoEffectError)
            and self._pool.log_timestamp_ms > attempt.body.expires_at_ms
        ):
            (result,) = self._settle_group([sign_again()], payments, key)
        return _unwrap_result(result)

    def _settle_group(
        self,
        transactions: Sequence[Transaction],
        payments: Sequence[Transaction] | None = None,
        key: SigningKey | None = None,
    ) -> list[Settlement | VatrenaError]:
        """Return the status of each transaction, or of each of the `payments` that they cancel.

        `key` is the one that has signed `transactions`, if the caller has it.
        """
        if self.genesis.protocol_version < PAYMENT_IDS_PROTOCOL:
            self._check_activation(transactions)
        refusals = [
            self._check_is_due(each, key)
            or self._check_round_trip(each, key)
            or self._check_recorded(each)
            for each in transactions
        ]
        sendable = list(itertools.compress(transactions, (not error for error in refusals)))
        sent_answers = iter(submit_group(self._pool, sendable) if sendable else ())
        answers = [error or next(sent_answers) for error in refusals]
        if any(isinstance(answer, NoEffectError | QuotaExceededError) for answer in answers):
            # The cause may be the date of the log.
            with contextlib.suppress(VatrenaError):
                self._refresh_genesis()
        results = [
            self._confirm_result(payment, self._compute_status(payment, answer), key)
            for payment, answer in zip(payments or transactions, answers, strict=True)
        ]
        self._wait_for_revocations(results)
        return results

    def _check_is_due(
        self, transaction: Transaction, key: SigningKey | None
    ) -> VatrenaError | None:
        """Refuse a future business date, unless an id is used."""
        day, operation = transaction.business_date, transaction.body.operation
        if day is None or isinstance(operation, Void | Accept | Reject):
            return None
        today = datetime.fromtimestamp(self._pool.get_log_time_ms() / 1000, self._time_zone).date()
        if day <= today:
            return None
        try:
            # An activation can put the horizon after today, and only that date can then be paid.
            self._refresh_genesis()
        except UnavailableError as error:
            return NotSentError(str(error))
        except AccessDeniedError as error:
            return error
        if day <= self._pool.compute_id_horizon():
            return None
        refusal = FormatError(
            f"business_date {day} is after today, {today}, and a payment settles when it is sent; "
            "nothing was sent"
        )
        return self._refuse_unless_used(transaction, key, refusal)

    def _check_round_trip(
        self, transaction: Transaction, key: SigningKey | None
    ) -> VatrenaError | None:
        refusal = check_round_trip(self.genesis, transaction)
        return refusal and self._refuse_unless_used(transaction, key, refusal)

    def _refuse_unless_used(
        self, transaction: Transaction, key: SigningKey | None, refusal: VatrenaError
    ) -> VatrenaError | None:
        """A transaction with a used id moves no money, and gets the status of an earlier one.

        A validator could order `transaction`, so an expired cancellation proves the key instead.
        """
        submitted = transaction if key is None else sign_cancellation(key, transaction, 0)
        try:
            answers = (
                find_claim(self._pool, claim, submitted=submitted, omits_bytes=key is None)
                for claim in transaction.list_claims()
            )
            if any(answer and is_in_force(self._pool, answer.own) for answer in answers):
                return None
        except UnavailableError as error:
            return NotSentError(str(error))
        except OutsideScopeError:
            if key is None:
                return _RefusedError(
                    f"{refusal}; whether an earlier call has paid it is unknown, since that lookup "
                    "needs the scope `read-own`, or the payer's key as in `send_payment`"
                )
        except AccessDeniedError as error:
            return error
        return refusal

    def _confirm_horizon(self, day: date) -> None:
        """Wait for a block whose horizon is after `day`. Until then, it can be paid."""
        deadline_s = time.monotonic() + self.timeout_s
        while self.genesis.compute_id_horizon(convert_to_day(self._pool.log_timestamp_ms)) <= day:
            if time.monotonic() >= deadline_s:
                raise UnavailableError(
                    f"business date {day} is before the horizon by this machine's clock, "
                    "and no block has confirmed that in time"
                )
            time.sleep(_HEAD_READ_INTERVAL_S)
            self.get_head_height()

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
            if self.genesis.protocol_version < PAYMENT_IDS_PROTOCOL:
                raise NotSentError(
                    "payment ids need protocol version 2 or later, which the members activate with "
                    "`vatrena change propose --protocol-version 4`"
                )

    def _compute_status(
        self, payment: Transaction, answer: Answer | VatrenaError
    ) -> Settlement | VatrenaError:
        try:
            return self._apply_status_table(payment, answer)
        except (UnavailableError, AccessDeniedError) as error:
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
        if isinstance(answer, UnusableSequenceError) and not payment.has_payment_id():
            claim = payment.list_claims()[0]
            # The absence is current, so it holds after the sequence has become unusable.
            if find_claim(self._pool, claim, submitted=payment) is None:
                return ExpiredError(f"{claim} is skipped or retired, so no attempt can have it")
        if payment.has_unreadable_payload():
            payment = self._pool.keyring.decrypt_transaction(payment)
        horizon = self._pool.compute_id_horizon()
        if (day := payment.business_date or date.max) >= horizon:
            if isinstance(answer, Answer):
                answer = self._resolve_reservations(payment, answer)
                answer = recognize_answer(self._pool, payment, answer)
                return compute_status(payment, answer, self.genesis)
            return self._find_date_error(payment) or answer
        self._confirm_horizon(day)
        # An own receipt proves no rejection now, since its ids may have paid under a later date.
        try:
            answers = [
                find_claim(self._pool, claim, submitted=payment) for claim in payment.list_claims()
            ]
        except OutsideScopeError:
            answers = []
        in_force = [item for item in answers if item and is_in_force(self._pool, item.own)]
        receipts = [
            resolve_reservation(self._pool, receipt)
            for found in (recognize_answer(self._pool, payment, item) for item in in_force)
            for receipt in (found.own, *found.holders)
        ]
        return compute_past_status(payment, receipts, horizon, self.genesis)

    def _confirm_result(
        self, payment: Transaction, result: Settlement | VatrenaError, key: SigningKey | None
    ) -> Settlement | VatrenaError:
        """Return `result` once the ids of `payment` last a whole id window from today.

        A payment that is dated before the horizon was only looked up, so it has renewed no id.
        """
        horizon = self._pool.compute_id_horizon()
        if (
            not isinstance(result, Settlement)
            or self.genesis.id_window_days is None
            or (payment.business_date or date.max) >= horizon
        ):
            return result
        if key is None:
            return WithheldError(
                f"business date {payment.business_date} is before {horizon}, so these bytes cannot "
                "renew their ids; `send_payment` does, and `find_payment` shows the outcome"
            )
        day = max(convert_to_day(self._pool.get_log_time_ms()), horizon)
        (answer,) = submit_group(self._pool, [self._sign_cancellation(key, payment, day)])
        if isinstance(answer, Answer):
            return result
        return OutcomeUnknownError(
            f"the payment has an outcome, but the renewal of its ids is not confirmed: {answer}"
        )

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
