"""The calls of `Client` for instant payments, returns and recalls."""

import time
import uuid
from dataclasses import replace
from datetime import date, datetime
from decimal import Decimal

from ._arguments import check_type
from ._borsh import encode_text
from ._details_codec import EPOCH, convert_to_day
from ._input import quote_account
from ._settlement import SettlementCalls
from ._submission import find_follow_up
from .assertion import compute_reservation_key
from .crypto import SigningKey
from .errors import FormatError, OutcomeUnknownError, UnavailableError
from .outcome import Outcome
from .payment import FollowUp, PaymentDetails
from .receipt import SettlementReceipt
from .status import Settlement
from .transaction import (
    Accept,
    Operation,
    Pay,
    Recall,
    RefuseRecall,
    Reject,
    Reserve,
    Return,
    Transaction,
)


class ClearingCalls(SettlementCalls):
    def reserve_payment(
        self,
        key: SigningKey,
        *,
        payer: str,
        payee: str,
        amount: Decimal | str,
        currency: str,
        details: PaymentDetails,
        remittance: str = "",
        business_date: date | None = None,
        accepted_at: datetime | None = None,
        wait: bool = True,
    ) -> Settlement:
        """Start an instant payment, and return its final state once it has one.

        That is `SETTLED`, `DECLINED`, `TIMED_OUT`, or the cause why nothing was reserved. Without
        `wait`, the outcome is `RESERVED` while the payee can answer. The timeout of the ledger
        starts at `accepted_at`, if that is in the past. Repeat it like `send_payment`.
        """
        check_type("accepted_at", accepted_at, datetime | None)
        if accepted_at and accepted_at.utcoffset() is None:
            raise FormatError(f"accepted_at is {accepted_at}, expected a time with a tzinfo")
        accepted_at_ms = int(accepted_at.timestamp() * 1000) if accepted_at else None
        operation = Reserve(payee, currency, self._parse_amount(amount, currency), accepted_at_ms)
        settlement = self._send_operation(
            key, payer, operation, details, business_date, encode_text(remittance)
        )
        if settlement.outcome is not Outcome.RESERVED or not wait:
            return settlement
        receipt = self.wait_for_resolution(settlement.receipt.transaction)
        return replace(settlement, outcome=receipt.proof.outcome, receipt=receipt)

    def wait_for_resolution(self, reserve: Transaction) -> SettlementReceipt:
        """Return the final state of the transaction in a receipt with the outcome `RESERVED`."""
        _get_reserve(reserve)
        deadline_s = time.monotonic() + self._pool.timeout_s
        try:
            while time.monotonic() < deadline_s:
                if receipt := find_follow_up(self._pool, reserve, FollowUp.RESOLUTION, waits=True):
                    return receipt
        except UnavailableError as error:
            raise OutcomeUnknownError(str(error)) from error
        raise OutcomeUnknownError(f"{reserve.list_claims()[0]} has no final state within timeout_s")

    def accept_payment(self, key: SigningKey, reserve: Transaction) -> SettlementReceipt:
        """Settle an instant payment with its payee's `key`, and return its final state.

        That is not `SETTLED` if a rejection or the timeout came first, or an account is blocked.
        """
        return self._answer_payment(key, reserve, None)

    def reject_payment(
        self, key: SigningKey, reserve: Transaction, reason: str
    ) -> SettlementReceipt:
        """Like `accept_payment`, but release the funds with an ISO 20022 code such as `AC04`."""
        check_type("reason", reason, str)
        return self._answer_payment(key, reserve, reason)

    def _answer_payment(
        self, key: SigningKey, reserve: Transaction, reason: str | None
    ) -> SettlementReceipt:
        payee = quote_account(_get_reserve(reserve).payee)
        ids = reserve.details or PaymentDetails(0)
        payment = compute_reservation_key(ids.member, ids.list_ids()[0])
        details = PaymentDetails(self._find_payer_member(payee), uetr=uuid.uuid4())
        today = max(convert_to_day(self._pool.get_log_time_ms()), self._pool.compute_id_horizon())
        operation = Accept(payment) if reason is None else Reject(payment, reason)
        self._send_operation(key, payee, operation, details, today)
        return self.wait_for_resolution(reserve)

    def return_payment(
        self,
        key: SigningKey,
        original: SettlementReceipt,
        *,
        reference: str,
        reason: str,
        amount: Decimal | str | None = None,
        business_date: date | None = None,
    ) -> Settlement:
        """Pay back a settled payment, or `amount` of it, with its payee's `key`.

        A payment is returned at most once. `reference` identifies the return, so a repetition with
        it returns the first outcome. `reason` is an ISO 20022 code such as `FOCR`.
        """
        payer, payment = _get_settled_payment(original)
        minor_units = (
            payment.amount if amount is None else self._parse_amount(amount, payment.currency)
        )
        operation = Return(payer, payment.currency, minor_units, reason)
        return self._send_follow_up(
            key, payment.payee, operation, original, reference, business_date
        )

    def recall_payment(
        self,
        key: SigningKey,
        original: SettlementReceipt,
        *,
        reference: str,
        reason: str,
        business_date: date | None = None,
    ) -> Settlement:
        """Ask the payee for a return, with the payer's `key`. It moves no money."""
        payer, payment = _get_settled_payment(original)
        operation = Recall(payment.payee, reason)
        return self._send_follow_up(key, payer, operation, original, reference, business_date)

    def refuse_recall(
        self,
        key: SigningKey,
        original: SettlementReceipt,
        *,
        reference: str,
        reason: str,
        business_date: date | None = None,
    ) -> Settlement:
        """Refuse the recall of `original`, with its payee's `key`."""
        payer, payment = _get_settled_payment(original)
        operation = RefuseRecall(payer, reason)
        return self._send_follow_up(
            key, payment.payee, operation, original, reference, business_date
        )

    def _send_follow_up(
        self,
        key: SigningKey,
        signer: str,
        operation: Operation,
        original: SettlementReceipt,
        reference: str,
        business_date: date | None,
    ) -> Settlement:
        signer = quote_account(signer)
        details = PaymentDetails(
            self._find_payer_member(signer),
            reference=reference,
            original=original.encode_original(),
        )
        if type(business_date) is date and business_date >= EPOCH:
            business_date = self.genesis.select_follow_up_date(business_date)
        return self._send_operation(key, signer, operation, details, business_date)

    def find_follow_up(
        self, payment: SettlementReceipt, kind: FollowUp
    ) -> SettlementReceipt | None:
        """Return the resolution, the return, the first recall or the first refusal of a recall.

        `None` means that `payment` is proven to have none. If it finds none, and the id window has
        passed since the payment, it raises `OutcomeUnknownError`.
        """
        check_type("payment", payment, SettlementReceipt)
        check_type("kind", kind, FollowUp)
        if receipt := find_follow_up(self._pool, payment.transaction, kind):
            return receipt
        header, horizon = payment.proof.header, self._pool.compute_id_horizon()
        day = convert_to_day(header.timestamp_ms)
        if self._pool.genesis.compute_first_follow_up_date(header.height, day) < horizon:
            raise OutcomeUnknownError(f"the network has forgotten the ids before {horizon}")
        return None


def _get_reserve(transaction: Transaction) -> Reserve:
    check_type("reserve", transaction, Transaction)
    if not isinstance(operation := transaction.body.operation, Reserve):
        raise FormatError(f"the operation is {type(operation).__name__}, expected Reserve")
    return operation


def _get_settled_payment(original: SettlementReceipt) -> tuple[str, Pay | Reserve]:
    check_type("original", original, SettlementReceipt)
    body, outcome = original.transaction.body, original.proof.outcome
    if outcome is not Outcome.SETTLED or not isinstance(body.operation, Pay | Reserve):
        raise FormatError(
            f"original is a {type(body.operation).__name__} with the outcome {outcome.name}, "
            "expected a settled payment"
        )
    return body.payer, body.operation
