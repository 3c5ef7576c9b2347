"""The verifying client."""

import collections
import contextlib
import enum
import functools
import itertools
import math
import os
import random
import secrets
import time
import unicodedata
import uuid
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from datetime import UTC, date, datetime
from decimal import Decimal
from typing import Self, TypeVar

import grpc

from ._added_ids import (
    ADDED_ID_KIND,
    HOLDER_KIND,
    PAID_KIND,
    UNCONFIRMED_ID_KIND,
    IdState,
    create_attributes,
    create_holder_attributes,
    create_id_details,
    derive_marker,
    describe_holder,
    describe_version,
    find_instruction_holder,
    find_marked_transfer,
    find_successor_holder,
    follow_lapsed_reservations,
    has_conflicting_ids,
    is_original_receipt,
    list_ids,
    list_version_ids,
    may_be_version,
    parse_original_claim,
)
from ._arguments import check_duration, check_key, check_type
from ._borsh import U64, AccountName, Reference, decode_value, encode_text, encode_value
from ._cancellation import (
    CANCELLATION_REMITTANCE,
    UNDECIDED_ID_KIND,
    create_cancellation_fields,
    is_cancellation_of,
)
from ._connection import Connection, load_credential, parse_credential_member
from ._input import (
    check_uetr,
    list_payment_ids,
    normalize_account,
    normalize_operation,
    normalize_reference,
    normalize_remittance,
)
from ._retention import (
    compute_reuse_date,
    convert_to_day,
    covers_date,
    find_date_error,
    is_future_date,
    is_receipt_final,
)
from ._reused_ids import MissingMarkers, find_missing_markers
from ._uuid_aliases import (
    find_alias_version,
    find_uncommon_uuid,
    is_spelling_reservation,
    list_normalized_ids,
)
from .account import Account, AccountProof, Customer, Member
from .assertion import (
    AccountAbsent,
    AccountSubject,
    ClaimUnused,
    FeedCursor,
    MemberSubject,
    NoLaterBlock,
)
from .certificate import (
    ResultCertificate,
    ResultHeader,
    StateHeader,
    verify_assertion,
    verify_certificate,
)
from .change import apply_changes, compute_revocation_delay_ms
from .crypto import SigningKey
from .directory import Directory, MemberRecord
from .errors import (
    AccessDeniedError,
    ExpiredError,
    FormatError,
    IdUsedError,
    NotSentError,
    OutcomeUnknownError,
    QuotaExceededError,
    UnavailableError,
    UnknownAccountError,
    VatrenaError,
    VerificationError,
)
from .feed import FeedPage, create_request, verify_page
from .genesis import Genesis
from .log import Block, Settlements, verify_blocks, verify_settlements
from .payment import Attribute, Claim, PaymentClaim, PaymentDetails, SequenceClaim
from .receipt import Outcome, SettlementProof, SettlementReceipt
from .transaction import (
    EPOCH,
    Operation,
    Pay,
    ReserveId,
    RevokeCredential,
    RotateKey,
    Transaction,
    TransactionBody,
)
from .v1 import ledger_pb2

# One validator gets this long, or 20 delta if that is longer, before the next one is asked.
_MIN_ATTEMPT_TIMEOUT_S = 3.0
# A validator could hold a reader back, so a log stream moves to the next one once it has waited
# this many attempt timeouts for blocks that were older than `_MAX_PAGE_AGE_MS`.
_LOG_STREAM_TIMEOUT_FACTOR = 3
# The pause after as many attempts as there are validators.
_RETRY_PAUSE_S = 0.2
# A transaction stays valid for this long after the timeout, which allows for clock differences.
_EXPIRY_MARGIN_S = 60
_DEFAULT_TIMEOUT_S = 30.0
_MAX_TRANSACTIONS_IN_FLIGHT = 5_000
# A message of `SubmitBatches` ends with the request that takes it past this size, which keeps it
# within the node's limits. Each request counts `_REQUEST_OVERHEAD_BYTES` extra.
_REQUEST_BATCH_BYTES = 60_000
_REQUEST_OVERHEAD_BYTES = 64
_NONCE_BYTES = 16
# From this genesis version on, the validators accept only normalized ids.
_CHECKED_IDS_VERSION = 3
# A receipt needs the proof that it is current from this long before its id can be used again.
_REUSE_MARGIN_S = 3_600
_PAST_DEADLINE = datetime.fromtimestamp(0, UTC)
# A feed stays at its validator only while the pages reach a block of at most this age.
_MAX_PAGE_AGE_MS = 2_000
# A node's rate for reads grows only while it is used. So a reader that is behind stays at one node
# for this long, if each page has entries of `_LARGE_PAGE_BYTES`.
_CATCH_UP_DURATION_S = 20
_LARGE_PAGE_BYTES = 16 << 10
_FORGOTTEN_ID_MESSAGE = "another payment has the id, and the network may have forgotten this one"
_LAST_ANSWER_KINDS = ("settlement", "non_final_outcome", "unreadable_settlement", "refusal")
# What a validator that is down, slow or lying can cause.
_VALIDATOR_ERRORS = (grpc.RpcError, OSError, FormatError, VerificationError)
_TIMEOUT_CODE = grpc.StatusCode.DEADLINE_EXCEEDED
_DENIAL_CODES = (grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.PERMISSION_DENIED)

_T = TypeVar("_T")
_Item = TypeVar("_Item", Block, tuple[Block, Settlements])


@dataclass(frozen=True)
class Settlement:
    """The final outcome of a submitted transaction."""

    outcome: Outcome
    """`SEQUENCE_USED` or `ID_USED` if a different instruction consumed the sequence or an id."""
    is_repeated: bool
    """Whether this is the outcome of an earlier, separately signed copy of the instruction."""
    receipt: SettlementReceipt
    """The verified receipt of the transaction that consumed the sequence."""

    @property
    def is_settled(self) -> bool:
        return self.outcome is Outcome.SETTLED

    @property
    def height(self) -> int:
        return self.receipt.proof.header.height


class _Precheck(enum.Enum):
    """What the reads before a payment require of it."""

    SUBMIT = enum.auto()
    RESERVE_REFERENCE = enum.auto()
    WITHHOLD = enum.auto()


class _NoEffectError(OutcomeUnknownError):
    """A quorum of validators reports an outcome that consumed no sequence."""


# The results that concern one transaction, and say nothing about the others.
_Answer = Settlement | _NoEffectError | IdUsedError | QuotaExceededError
# The use of one claim of a transaction, whose receipt the credential may be unable to read.
_ClaimUse = Settlement | IdUsedError


def _convert_report(submitted: Transaction, report: Outcome | str) -> VatrenaError:
    """Return the error for an unproven outcome, or for the message of a refusal."""
    claim = submitted.list_claims()[0]
    if isinstance(report, str):
        return QuotaExceededError(report)
    if report is Outcome.ID_USED:
        return IdUsedError(f"another payment has used an id of the payment with {claim} (id_used)")
    return _NoEffectError(
        f"{claim} had no effect ({report.name.lower()}); that is final only once it has expired"
    )


def _has_same_remittance(submitted: Transaction, other: Transaction) -> bool:
    """Return whether `submitted` is a payment with the remittance of `other`, once normalized."""
    return isinstance(submitted.body.operation, Pay) and (
        normalize_remittance(submitted.remittance) == normalize_remittance(other.remittance)
    )


def _create_settlement(submitted: Transaction, receipt: SettlementReceipt) -> Settlement:
    if receipt.transaction is submitted:
        return Settlement(receipt.proof.outcome, False, receipt)
    own, first = submitted.details, receipt.transaction.details
    # A detail that the repetition omits is not compared, as on the command line.
    repetition = submitted
    if not first:
        if own and PaymentDetails(own.member).covers_details(own):
            repetition = replace(submitted, details=None)
    elif not own or first.covers_details(own):
        repetition = replace(submitted, details=first)
        if submitted.has_payment_id() and not submitted.remittance:
            repetition = replace(repetition, remittance=receipt.transaction.remittance)
    if _has_same_remittance(submitted, receipt.transaction):
        repetition = replace(repetition, remittance=receipt.transaction.remittance)
    if not repetition.has_same_instruction(receipt.transaction):
        outcome = Outcome.ID_USED if submitted.has_payment_id() else Outcome.SEQUENCE_USED
        return Settlement(outcome, False, receipt)
    return Settlement(receipt.proof.outcome, receipt.transaction.id != submitted.id, receipt)


def _is_cancellation(submitted: Transaction, use: _ClaimUse) -> bool:
    return isinstance(use, Settlement) and is_cancellation_of(use.receipt.transaction, submitted)


def _is_version(submitted: Transaction, use: _ClaimUse) -> bool:
    return isinstance(use, Settlement) and may_be_version(submitted, use.receipt)


def _check_sequence_conflict(submitted: Transaction, receipt: SettlementReceipt) -> None:
    """Raise `OutcomeUnknownError` if `receipt` may be that of `submitted` with other details.

    Two different, non-empty remittances identify two payments.
    """
    own, other = submitted.remittance, receipt.transaction.remittance
    is_payment = isinstance(submitted.body.operation, Pay)
    is_compatible = not own or not other or _has_same_remittance(submitted, receipt.transaction)
    if is_payment and may_be_version(submitted, receipt) and is_compatible:
        raise OutcomeUnknownError(
            f"an equal transfer with sequence {submitted.body.sequence} has settled at height "
            f"{receipt.proof.header.height}, and may be this one; "
            "if it is another payment, send this one under a new sequence"
        )


def _is_undecided_id(submitted: Transaction, use: _ClaimUse) -> bool:
    return isinstance(use, Settlement) and is_cancellation_of(
        use.receipt.transaction, submitted, UNDECIDED_ID_KIND
    )


def _rank_use(submitted: Transaction, use: _ClaimUse) -> tuple[bool, bool, bool]:
    """The use with the greater rank of the two ids of `submitted` gives its outcome."""
    is_undecided_id = _is_undecided_id(submitted, use)
    return _is_version(submitted, use), not is_undecided_id, not _is_cancellation(submitted, use)


def _list_undecided_ids(submitted: Transaction, use: _ClaimUse) -> list[uuid.UUID | str]:
    """Return the ids under which an attempt may take effect, although `use` rejects `submitted`."""
    ids = list_ids(submitted)
    if len(ids) < 2 or _is_version(submitted, use):
        return []
    used_ids = list_ids(use.receipt.transaction) if isinstance(use, Settlement) else []
    return [payment_id for payment_id in ids if payment_id not in used_ids]


def _check_not_cancelled(submitted: Transaction, use: _ClaimUse) -> Settlement:
    if isinstance(use, IdUsedError):
        raise use
    if _is_cancellation(submitted, use):
        claim = submitted.list_claims()[0]
        raise ExpiredError(f"{claim} is cancelled, so a new attempt needs another sequence or id")
    return use


def _create_request_batches(
    transactions: dict[int, Transaction],
) -> list[ledger_pb2.SubmitBatchesRequest]:
    batches: list[ledger_pb2.SubmitBatchesRequest] = []
    size_bytes = _REQUEST_BATCH_BYTES
    for tag, transaction in transactions.items():
        if size_bytes >= _REQUEST_BATCH_BYTES:
            batches.append(ledger_pb2.SubmitBatchesRequest())
            size_bytes = 0
        encoded = transaction.encode_bytes()
        batches[-1].requests.add(tag=tag, transaction=encoded)
        size_bytes += len(encoded) + _REQUEST_OVERHEAD_BYTES
    return batches


def _create_lookup_request(claim: Claim) -> ledger_pb2.GetSettlementRequest:
    if isinstance(claim, SequenceClaim):
        encode_value(claim.payer, AccountName)
        encode_value(claim.sequence, U64)
        return ledger_pb2.GetSettlementRequest(payer=claim.payer, sequence=claim.sequence)
    if isinstance(claim.id, str):
        encode_value(claim.id, Reference)
        return ledger_pb2.GetSettlementRequest(member=claim.member, reference=claim.id)
    return ledger_pb2.GetSettlementRequest(member=claim.member, uetr=str(claim.id))


class Client:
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
    """

    def __init__(
        self,
        genesis: Genesis | str | os.PathLike[str],
        *,
        credential: str | os.PathLike[str] | None = None,
        timeout_s: float = _DEFAULT_TIMEOUT_S,
        high_water_mark: int = 0,
        max_answer_age_s: float | None = None,
        preferred_validator: str | None = None,
    ) -> None:
        check_duration("timeout_s", timeout_s, allows_infinity=True)
        check_duration("max_answer_age_s", max_answer_age_s or 0, allows_infinity=True)
        encode_value(high_water_mark, U64)
        self.genesis = genesis if isinstance(genesis, Genesis) else Genesis.load_file(genesis)
        self.timeout_s = timeout_s
        self.high_water_mark = high_water_mark
        self._has_default_answer_age = max_answer_age_s is None
        self.max_answer_age_s = max_answer_age_s or 0.0
        # The first validator of the queue is in use.
        self._queue = collections.deque[int]()
        if preferred_validator is not None:
            self._queue.append(self.genesis.get_validator_index(preferred_validator))
        self._credential = None if credential is None else load_credential(credential)
        # The validators that have denied access to the current call, in the current epoch.
        self._denials: set[int] = set()
        self._connections: dict[int, Connection] = {}
        self._last_error = "no validator was asked"
        # That of the block up to which the last absence of a claim was proven.
        self._absence_timestamp_ms = 0
        # The latest timestamp of a verified account, for a log that is dated ahead.
        self._account_timestamp_ms = 0
        # Whether the current attempt follows a failed one, and has only the rest of the timeout.
        self._is_partial_retry = False
        # Whether the validator of the current attempt has begun to send its answer.
        self._is_answer_started = False
        # The Unix time at which the current read began.
        self._read_started_at_s = 0.0
        self._enter_epoch()

    def _enter_epoch(self) -> None:
        """Derive what depends on the epoch of `genesis`. An active validator in use stays so."""
        genesis, members = self.genesis, self.genesis.list_active_members()
        first = [index for index in list(self._queue)[:1] if index in members]
        others = [index for index in random.sample(members, len(members)) if index not in first]
        self._queue = collections.deque(first + others)
        self._fault_limit = genesis.get_fault_limit()
        self._denials.clear()
        self._attempt_timeout_s = max(_MIN_ATTEMPT_TIMEOUT_S, genesis.parameters.delta_ms / 50)
        if self._has_default_answer_age:
            self.max_answer_age_s = genesis.parameters.compute_max_state_age_ms() / 1000
        # Retired keys can put any timestamp on a block of their epoch.
        self._raise_high_water_mark(genesis.first_height)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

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

        The idempotency key is either `sequence`, or the UETR and the reference in `details`.
        Repeating a payment with its key returns the first outcome and moves no more money. Do so
        after an `OutcomeUnknownError`. An id that a repetition adds is reserved for that payment.
        Before a payment with two ids is reported as rejected, an unused one of them is cancelled.

        With a `deadline`, only a block dated by then can execute the payment. The call waits
        until its outcome is final either way: before it raises `ExpiredError`, it cancels the
        idempotency key, so that no other attempt can take effect. A new attempt needs a new key.

        A network that forgets ids requires a `business_date` with them. A repetition must keep it.
        """
        check_type("details", details, PaymentDetails | None)
        if (sequence is None) != bool(details and details.list_claims()):
            raise FormatError("expected either a sequence, or details with a UETR or a reference")
        if all(entry.code != currency for entry in self.genesis.currencies):
            self._refresh_genesis()
        operation = Pay(payee, currency, self.genesis.get_currency(currency).parse_amount(amount))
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
        settle: Callable[[Transaction], Settlement] = self._settle_transaction
        if deadline is not None:
            settle = functools.partial(self._settle_or_cancel, key)
        transaction = sign_payment()
        precheck, markers = self._repeat_precheck(key, transaction, deadline)
        self._reserve_markers(key, transaction, markers.other_transfers, deadline)
        is_withheld = precheck is _Precheck.WITHHOLD
        if precheck is _Precheck.RESERVE_REFERENCE:
            is_withheld = self._reserve_reference(key, transaction, deadline)
        self._reserve_uncommon_uuid(key, transaction)
        if is_withheld:
            self._check_no_version_settled(key, transaction, None)
        use: _ClaimUse
        try:
            try:
                use = settle(transaction)
            except _NoEffectError:
                if deadline or not self._has_log_passed(transaction.body.expires_at_ms):
                    raise
                transaction = sign_payment()
                use = settle(transaction)
        except IdUsedError as error:
            use = error
        # `_decide_ids` may cancel a lapsed id, which hides its earlier use as a rejection does.
        if _list_undecided_ids(transaction, use) or (
            isinstance(use, Settlement)
            and use.receipt.transaction.id == transaction.id
            and not use.is_settled
        ):
            # The receipt proves the rejection even if a reservation fails.
            with contextlib.suppress(VatrenaError):
                self._reserve_markers(key, transaction, markers.own_transfer, None)
        return self._decide_ids(key, transaction, use)

    def _decide_ids(self, key: SigningKey, transaction: Transaction, use: _ClaimUse) -> Settlement:
        """Return or raise the final outcome of `transaction`, given the `use` of one claim."""
        use = self._reconcile_ids(key, transaction, self._skip_cancelled_id(key, transaction, use))
        if _list_undecided_ids(transaction, use):
            # An attempt may have come before the cancellation.
            use = self._cancel_undecided_ids(key, transaction, use)
            use = self._reconcile_ids(key, transaction, use)
        return _check_not_cancelled(transaction, use)

    def _skip_cancelled_id(
        self, key: SigningKey, submitted: Transaction, use: _ClaimUse
    ) -> _ClaimUse:
        """Return a version of `submitted` under its other id, if `use` is a cancellation of one.

        The ledger answers with the use of either id, and a cancellation states no transfer.
        """
        if _is_cancellation(submitted, use) or _is_undecided_id(submitted, use):
            for payment_id in _list_undecided_ids(submitted, use):
                receipt = self._find_payer_receipt(key, submitted, payment_id)
                if receipt and may_be_version(submitted, receipt):
                    return _create_settlement(submitted, receipt)
        return use

    def _reconcile_ids(self, key: SigningKey, submitted: Transaction, use: _ClaimUse) -> _ClaimUse:
        """Return the outcome of `submitted` by all of its ids, given the `use` of one of them."""
        if isinstance(use, IdUsedError) or _is_cancellation(submitted, use):
            self._check_no_version_settled(key, submitted, None)
            return use
        if use.outcome is Outcome.SEQUENCE_USED:
            _check_sequence_conflict(submitted, use.receipt)
        if use.outcome is Outcome.ID_USED:
            use = self._settle_added_ids(key, submitted, use.receipt)
        is_earlier_outcome = use.is_repeated or use.outcome is Outcome.ID_USED
        if submitted.has_payment_id() and is_earlier_outcome and not use.is_settled:
            self._check_no_version_settled(key, submitted, use)
        return use

    def _cancel_undecided_ids(
        self, key: SigningKey, submitted: Transaction, use: _ClaimUse
    ) -> _ClaimUse:
        """Cancel each id that `use` lacks, and return the use that decides `submitted`."""
        for payment_id in _list_undecided_ids(submitted, use):
            assert submitted.details is not None
            details = create_id_details(submitted.details.member, payment_id)
            other: _ClaimUse
            try:
                attempt = replace(submitted, details=details)
                receipt = self._submit_cancellation(key, attempt, UNDECIDED_ID_KIND)
                other = _create_settlement(submitted, receipt)
            except IdUsedError as error:
                other = error
            if _rank_use(submitted, other) > _rank_use(submitted, use):
                use = other
        return use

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

    def _has_log_passed(self, expires_at_ms: int) -> bool:
        """Return whether a verified block is dated after `expires_at_ms`."""
        with contextlib.suppress(VatrenaError):
            # Every credential may read a member's administrative account.
            self.get_account(self.genesis.validators[0].name)
        return self._account_timestamp_ms > expires_at_ms

    def _find_payer_member(self, payer: str) -> int:
        """Return the member of `payer` or, if that account is unreadable, of the credential.

        The ledger rejects a payment that names a wrong member, and consumes no sequence for it.
        """
        try:
            return self._get_member(payer)
        except AccessDeniedError:
            if self._credential is None:
                raise
            return self._find_member_index(parse_credential_member(self._credential))

    def _get_member(self, account: str) -> int:
        role = self.get_recent_account(account).role
        if not isinstance(role, Customer):
            raise FormatError(f"{account} is not a customer account")
        return role.member

    def _settle_transaction(self, transaction: Transaction) -> Settlement:
        (result,) = self._settle_group([transaction])
        if isinstance(result, VatrenaError):
            raise result
        return result

    def _settle_added_ids(
        self, key: SigningKey, submitted: Transaction, first: SettlementReceipt
    ) -> Settlement:
        """Return the outcome of `submitted`, which may repeat a payment that had fewer ids."""
        receipt = self._find_original_as_payer(key, submitted, self._find_original(first))
        own, original = submitted.details, receipt.transaction.details
        settlement = Settlement(Outcome.ID_USED, False, receipt)
        if own and original and (receipt is not first or not has_conflicting_ids(own, original)):
            details = replace(own, uetr=original.uetr, reference=original.reference)
            settlement = _create_settlement(replace(submitted, details=details), receipt)
        if settlement.is_settled:
            self._reserve_added_ids(key, submitted, list_version_ids(receipt), ADDED_ID_KIND)
        return settlement

    def _reserve_added_ids(
        self,
        key: SigningKey,
        submitted: Transaction,
        version_ids: Sequence[uuid.UUID | str],
        kind: bytes,
    ) -> None:
        """Reserve each id that is not in `version_ids` or, if another transfer has it, its marker.

        The reservations name the first of `version_ids` as the original.
        """
        for added_id in (own for own in list_ids(submitted) if own not in version_ids):
            self._reserve_id(key, submitted, added_id, version_ids[0], kind)

    def _reserve_id(
        self,
        key: SigningKey,
        submitted: Transaction,
        added_id: uuid.UUID | str,
        original_id: uuid.UUID | str,
        kind: bytes,
    ) -> None:
        attributes = create_attributes(submitted, original_id)
        marker = derive_marker(submitted, added_id)
        for payment_id, remittance in [(added_id, kind), (marker, UNCONFIRMED_ID_KIND)]:
            transaction = self._sign_reservation(key, submitted, payment_id, remittance, attributes)
            with contextlib.suppress(IdUsedError):
                receipt = self._settle_transaction(transaction).receipt
                if may_be_version(submitted, self._find_original(receipt)):
                    break

    def _reserve_uncommon_uuid(self, key: SigningKey, submitted: Transaction) -> None:
        """Reserve the reference of `submitted` as a UETR, if it is a UUID that no lookup finds."""
        if spelling := find_uncommon_uuid(submitted):
            uetr, reference = spelling
            try:
                self._reserve_id(key, submitted, uetr, reference, UNCONFIRMED_ID_KIND)
            except (OutcomeUnknownError, UnavailableError) as error:
                raise NotSentError(f"UETR {uetr} cannot be reserved: {error}") from error

    def _sign_reservation(
        self,
        key: SigningKey,
        submitted: Transaction,
        payment_id: uuid.UUID | str,
        remittance: bytes = b"",
        attributes: tuple[Attribute, ...] = (),
        deadline: datetime | None = None,
    ) -> Transaction:
        assert submitted.details is not None
        details = create_id_details(submitted.details.member, payment_id)
        return self.sign_operation(
            key,
            f"={submitted.body.payer}",
            0,
            ReserveId(),
            remittance,
            deadline=deadline,
            details=replace(details, attributes=attributes),
            business_date=submitted.business_date,
        )

    def _reserve_reference(
        self, key: SigningKey, submitted: Transaction, deadline: datetime | None
    ) -> bool:
        """Reserve the reference of `submitted` like an `InstrId`, within its payee and amount.

        Return whether an equal transfer holds that reservation, and `submitted` must be withheld.
        """
        attributes = create_holder_attributes(submitted)
        consume_id = functools.partial(
            self._consume_id, key, submitted, HOLDER_KIND, attributes, deadline
        )
        try:
            holder_ids = find_successor_holder(submitted, consume_id)
            return bool(holder_ids) and not self._has_used_id(key, submitted)
        except (OutcomeUnknownError, UnavailableError) as error:
            raise NotSentError(f"the reference cannot be reserved: {error}") from error

    def _consume_id(
        self,
        key: SigningKey,
        submitted: Transaction,
        kind: bytes,
        attributes: tuple[Attribute, ...],
        deadline: datetime | None,
        reference: str,
    ) -> IdState:
        """Reserve `reference` from the payer of `submitted`, and return its state afterwards."""
        settle = self._settle_transaction if deadline is None else self.submit_until_final
        sign_reservation = functools.partial(
            self._sign_reservation, key, submitted, reference, kind, attributes, deadline
        )
        reservation = sign_reservation()
        try:
            try:
                return IdState(settle(reservation).receipt, is_readable=True)
            except _NoEffectError:
                if deadline or not self._has_log_passed(reservation.body.expires_at_ms):
                    raise
                return IdState(settle(sign_reservation()).receipt, is_readable=True)
        except IdUsedError:
            return IdState(None, is_readable=False)
        except ExpiredError:
            # The log has passed `deadline`, so `submitted` cannot take effect either.
            return IdState(None, is_readable=True)

    def _find_missing_markers(self, key: SigningKey, submitted: Transaction) -> MissingMarkers:
        if self.genesis.id_retention_days is None:
            return MissingMarkers({}, {})
        find_state = functools.partial(self._find_id_state, key, submitted)
        find_newest_state = functools.partial(find_state, is_dated=False)
        return find_missing_markers(submitted, find_state, find_newest_state)

    def _reserve_markers(
        self,
        key: SigningKey,
        submitted: Transaction,
        markers: dict[str, Attribute],
        deadline: datetime | None,
    ) -> None:
        consume_id = functools.partial(self._consume_id, key, submitted, PAID_KIND)
        try:
            for marker, attribute in markers.items():
                receipt, is_readable = consume_id((attribute,), deadline, marker)
                # The cancellation that follows `deadline` also claims the lapsed id.
                if receipt is None and is_readable:
                    consume_id((attribute,), None, marker)
        except (OutcomeUnknownError, UnavailableError) as error:
            raise NotSentError(f"the marker of a lapsed id cannot be reserved: {error}") from error

    def _repeat_precheck(
        self, key: SigningKey, submitted: Transaction, deadline: datetime | None
    ) -> tuple[_Precheck, MissingMarkers]:
        """Return `_precheck_payment` and the missing markers. Reads repeat until `deadline`."""
        while True:
            retry_at_s = time.time() + self.timeout_s
            try:
                precheck = self._precheck_payment(key, submitted)
                return precheck, self._find_missing_markers(key, submitted)
            except OutcomeUnknownError as error:
                # The reads precede the submission, so this call has sent no payment.
                if isinstance(error.__cause__, AccessDeniedError):
                    raise error.__cause__ from None
                if deadline is None or time.time() >= deadline.timestamp():
                    raise NotSentError(str(error)) from error
                time.sleep(max(min(retry_at_s, deadline.timestamp()) - time.time(), 0))

    def _precheck_payment(self, key: SigningKey, submitted: Transaction) -> _Precheck:
        """Return `WITHHOLD` if no id of `submitted` is used, but an equal transfer has one of them.

        It has the reference as its `InstrId`, an alias of a UUID or, on a network that forgets
        ids, a marker.
        """
        ids = list_ids(submitted)
        find_receipt = functools.partial(self._find_payer_receipt, key, submitted)
        is_marked = bool(
            self._find_instruction_holder(key, submitted)
            or self._find_alias_version(key, submitted)
        )
        if not is_marked and self.genesis.id_retention_days is not None:
            receipts = (find_receipt(derive_marker(submitted, payment_id)) for payment_id in ids)
            payers = (receipt.transaction.body.payer for receipt in receipts if receipt)
            is_marked = submitted.body.payer in payers
        has_reference = any(isinstance(payment_id, str) for payment_id in ids)
        if not (is_marked or has_reference) or self._has_used_id(key, submitted):
            return _Precheck.SUBMIT
        return _Precheck.WITHHOLD if is_marked else _Precheck.RESERVE_REFERENCE

    def _has_used_id(self, key: SigningKey, submitted: Transaction) -> bool:
        find_receipt = functools.partial(self._find_payer_receipt, key, submitted)
        return any(map(find_receipt, list_ids(submitted)))

    def _find_instruction_holder(
        self, key: SigningKey, submitted: Transaction
    ) -> list[uuid.UUID | str] | None:
        find_state = functools.partial(self._find_id_state, key, submitted)
        holder_ids = find_instruction_holder(submitted, find_state)
        if holder_ids or self.genesis.id_retention_days is None:
            return holder_ids
        find_newest_state = functools.partial(find_state, is_dated=False)
        holder_ids = follow_lapsed_reservations(submitted, find_state, find_newest_state)
        ids = list_normalized_ids(submitted)
        return holder_ids or find_marked_transfer(submitted, ids, find_state)

    def _find_alias_version(
        self, key: SigningKey, submitted: Transaction
    ) -> SettlementReceipt | None:
        find_state = functools.partial(self._find_id_state, key, submitted)
        return find_alias_version(submitted, find_state, self.genesis.id_retention_days is not None)

    def _check_no_version_settled(
        self, key: SigningKey, submitted: Transaction, known: Settlement | None
    ) -> None:
        """Raise `OutcomeUnknownError` if an id of `submitted` leads to the same transfer.

        Its other ids are reserved first.
        """
        version = known.receipt if known and may_be_version(submitted, known.receipt) else None
        ids = list_ids(submitted)
        markers = [derive_marker(submitted, payment_id) for payment_id in ids]
        for payment_id in ids + markers:
            if version is None and (
                receipt := self._find_payer_receipt(key, submitted, payment_id)
            ):
                is_marked = payment_id in markers and not (known and known.is_repeated)
                version = receipt if is_marked or may_be_version(submitted, receipt) else None
        if version := version or self._find_alias_version(key, submitted):
            self._reserve_added_ids(key, submitted, list_version_ids(version), UNCONFIRMED_ID_KIND)
            raise OutcomeUnknownError(describe_version(version))
        if not (known and known.is_repeated) and (
            holder_ids := self._find_instruction_holder(key, submitted)
        ):
            self._reserve_added_ids(key, submitted, holder_ids, UNCONFIRMED_ID_KIND)
            raise OutcomeUnknownError(describe_holder(holder_ids[0]))

    def _find_payer_receipt(
        self, key: SigningKey, submitted: Transaction, payment_id: uuid.UUID | str
    ) -> SettlementReceipt | None:
        """Return the receipt under `payment_id`, or `None` if the payer has not used it."""
        return self._find_id_state(key, submitted, payment_id).receipt

    def _find_id_state(
        self,
        key: SigningKey,
        submitted: Transaction,
        payment_id: uuid.UUID | str,
        is_dated: bool = True,
    ) -> IdState:
        def find_receipt(payment_id: uuid.UUID | str) -> SettlementReceipt | None:
            # It proves the payer's key, and has expired, so it cannot take effect.
            proof = self._sign_reservation(key, submitted, payment_id, deadline=_PAST_DEADLINE)
            if not is_dated:
                # A dated proof authorizes only a receipt that covers its business date.
                proof = Transaction.sign_body(proof.body, b"", key, proof.details, None)
            receipt = self._find_claim(proof.list_claims()[0], None, proof, is_dated=is_dated)
            return receipt and self._find_original(receipt)

        try:
            with contextlib.suppress(AccessDeniedError):
                return IdState(find_receipt(payment_id), is_readable=True)
            # Another payer has the id, unless the credential is denied an unused one too.
            return IdState(find_receipt(uuid.uuid4()), is_readable=False)
        except (AccessDeniedError, UnavailableError) as error:
            raise OutcomeUnknownError(str(error)) from error

    def _resolve_added_id(self, receipt: SettlementReceipt) -> SettlementReceipt:
        """Like `_find_original`, but raise `OutcomeUnknownError` for an unresolved added id."""
        original = self._find_original(receipt)
        if parse_original_claim(original):
            raise OutcomeUnknownError(describe_version(original))
        return original

    def _find_original(self, receipt: SettlementReceipt) -> SettlementReceipt:
        """Return the original payment's receipt if `receipt` is that of a confirmed added id."""
        claim = parse_original_claim(receipt)
        if claim is None or receipt.transaction.remittance != ADDED_ID_KIND:
            return receipt
        with contextlib.suppress(AccessDeniedError, FormatError):
            original = self._find_id(claim.member, claim.id)
            if original and is_original_receipt(original, receipt):
                return original
        return receipt

    def _find_original_as_payer(
        self, key: SigningKey, submitted: Transaction, receipt: SettlementReceipt
    ) -> SettlementReceipt:
        """Like `_find_original`. The payer's `key` authorizes the lookup for the scope `submit`."""
        reservation, claim = receipt.transaction, parse_original_claim(receipt)
        is_own = reservation.body.payer == submitted.body.payer
        is_spelling = is_spelling_reservation(receipt, list_ids(submitted))
        if claim and is_own and (reservation.remittance == ADDED_ID_KIND or is_spelling):
            with contextlib.suppress(FormatError):
                original = self._find_payer_receipt(key, submitted, claim.id)
                # The reservation of a spelled UETR precedes its payment.
                if original and (is_spelling or is_original_receipt(original, receipt)):
                    own, other = submitted.details, original.transaction.details
                    if own and other and not has_conflicting_ids(own, other):
                        return original
        return receipt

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
        reference, `sequence` must be 0.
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
        details = details and self._normalize_details(details)
        if validity_s is None:
            validity_s = self._compute_default_validity_s()
        now_s = max(time.time(), self._account_timestamp_ms / 1000)
        expires_at_s = now_s + validity_s if deadline is None else deadline.timestamp()
        body = TransactionBody(
            self.genesis.chain_id,
            key.public_key,
            normalize_account(payer),
            sequence,
            int(expires_at_s * 1000),
            normalize_operation(operation),
        )
        transaction = Transaction.sign_body(body, remittance, key, details, business_date)
        if error := self._find_date_error(transaction):
            raise FormatError(error)
        return transaction

    def _find_date_error(self, transaction: Transaction) -> str | None:
        latest_ms = time.time() * 1000 + self.genesis.parameters.max_clock_skew_ms
        latest_ms = max(latest_ms, self._absence_timestamp_ms)
        return find_date_error(self.genesis.id_retention_days, transaction, latest_ms)

    def _normalize_details(self, details: PaymentDetails) -> PaymentDetails:
        if details.uetr is not None:
            check_uetr(details.uetr)
        if details.reference is None:
            return details
        reference = normalize_reference(details.reference)
        # Version 0.2.0 took a reference as it was given, and may have paid under that spelling.
        is_legacy = self.genesis.version < _CHECKED_IDS_VERSION
        if reference == details.reference or (
            is_legacy and self._find_id(details.member, details.reference)
        ):
            return details
        return replace(details, reference=reference)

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
            if not all(isinstance(result, _Answer) for result in results[start:]):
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
        expiry, or if it may have forgotten the claim.
        """
        check_type("transaction", transaction, Transaction)
        body, claim = transaction.body, transaction.list_claims()[0]
        while (started_at_s := time.time()) * 1000 < body.expires_at_ms:
            (result,) = self._settle_group([transaction])
            if isinstance(result, Settlement):
                return result
            if isinstance(result, AccessDeniedError | IdUsedError):
                raise result
            resume_at_s = min(started_at_s + self.timeout_s, body.expires_at_ms / 1000)
            time.sleep(max(resume_at_s - time.time(), 0))
        try:
            # An earlier attempt may have only one of the ids, so each must be absent.
            for own_claim in transaction.list_claims():
                if receipt := self._find_claim(own_claim, body.expires_at_ms + 1, transaction):
                    break
        except UnavailableError as error:
            raise OutcomeUnknownError(str(error)) from error
        except AccessDeniedError:
            # The scope `submit` learns of another payer's payment only in answer to a submission.
            (result,) = self._settle_group([transaction])
            if isinstance(result, Settlement):
                return result
            if isinstance(result, IdUsedError):
                raise result from None
            raise
        if receipt is None:
            if date_error := self._find_date_error(transaction):
                raise OutcomeUnknownError(date_error)
            raise ExpiredError(f"the transaction for {claim} expired without effect")
        if not is_receipt_final(self.genesis.id_retention_days, transaction, receipt):
            raise OutcomeUnknownError(_FORGOTTEN_ID_MESSAGE)
        settlement = _create_settlement(transaction, receipt)
        self._wait_for_revocations([settlement])
        return settlement

    def cancel_transaction(self, key: SigningKey, transaction: Transaction) -> Settlement:
        """End every attempt with the sequence or the ids of `transaction`, whoever has signed it.

        It consumes them with a payment of zero, which the ledger rejects, and raises
        `ExpiredError`. If an attempt has come first, it returns that one's outcome, as a
        repetition with `send_payment` does. It raises `OutcomeUnknownError` if an equal transfer
        with other details has settled under one of the ids.
        """
        check_key(key)
        check_type("transaction", transaction, Transaction)
        use: _ClaimUse
        try:
            use = _create_settlement(transaction, self._submit_cancellation(key, transaction))
        except IdUsedError as error:
            use = error
        settlement = self._decide_ids(key, transaction, use)
        self._wait_for_revocations([settlement])
        return settlement

    def _submit_cancellation(
        self, key: SigningKey, transaction: Transaction, remittance: bytes = CANCELLATION_REMITTANCE
    ) -> SettlementReceipt:
        """Return the receipt of the cancellation, or of an earlier use of one of its claims."""
        payment, details = create_cancellation_fields(transaction)

        def sign_cancellation() -> Transaction:
            log_time_ms = max(self._absence_timestamp_ms, self._account_timestamp_ms)
            now_s = max(time.time(), log_time_ms / 1000)
            expires_at_ms = int((now_s + self._compute_default_validity_s()) * 1000)
            body = replace(
                transaction.body, key=key.public_key, expires_at_ms=expires_at_ms, operation=payment
            )
            return Transaction.sign_body(body, remittance, key, details, transaction.business_date)

        cancellation = sign_cancellation()
        try:
            try:
                return self._settle_transaction(cancellation).receipt
            except _NoEffectError:
                if not self._has_log_passed(cancellation.body.expires_at_ms):
                    raise
                return self._settle_transaction(sign_cancellation()).receipt
        except (OutcomeUnknownError, AccessDeniedError) as error:
            raise OutcomeUnknownError(
                f"an attempt may be valid, and its cancellation is not confirmed: {error}"
            ) from error

    def _settle_or_cancel(self, key: SigningKey, transaction: Transaction) -> Settlement:
        try:
            return self.submit_until_final(transaction)
        except ExpiredError:
            pass
        return _create_settlement(transaction, self._submit_cancellation(key, transaction))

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
        claim = SequenceClaim(normalize_account(payer), sequence)
        return self._find_claim(claim)

    def find_payment(self, member: str, payment_id: uuid.UUID | str) -> SettlementReceipt | None:
        """Return the receipt for a UETR or a reference of the payer's `member`, or `None`."""
        member_index = self._find_member_index(member)
        ids = list_payment_ids(payment_id)
        receipts = filter(None, (self._find_id(member_index, id_) for id_ in ids))
        receipt = next(receipts, None)
        if receipt and is_spelling_reservation(receipt, ids):
            receipt = next(receipts, receipt)
        return receipt and self._resolve_added_id(receipt)

    def _find_id(self, member: int, payment_id: uuid.UUID | str) -> SettlementReceipt | None:
        if isinstance(payment_id, str) and any(
            unicodedata.category(character) == "Cc" for character in payment_id
        ):
            return None
        claim, retention_days = PaymentClaim(member, payment_id), self.genesis.id_retention_days
        receipt = self._find_claim(claim)
        # An id that the network forgets can have several receipts. One is the answer only if the id
        # cannot have been used again, or is proven unused for all later dates.
        while receipt and retention_days is not None:
            reuse_date = compute_reuse_date(retention_days, receipt)
            if is_future_date(reuse_date, (time.time() + _REUSE_MARGIN_S) * 1000):
                break
            later = self._find_claim(claim, None, None, reuse_date)
            if later is None:
                # Once this use is forgotten, a later one may be too.
                age = convert_to_day(self._absence_timestamp_ms) - reuse_date
                return receipt if age.days <= retention_days else None
            receipt = later
        return receipt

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

    def _find_claim(
        self,
        claim: Claim,
        minimum_timestamp_ms: int | None = None,
        submitted: Transaction | None = None,
        business_date: date | None = None,
        is_dated: bool = True,
    ) -> SettlementReceipt | None:
        request = _create_lookup_request(claim)
        if submitted is not None:
            request.transaction_id = submitted.id
            request.transaction = submitted.encode_bytes()
            business_date = submitted.business_date if is_dated else None
        request.business_date = ((business_date or EPOCH) - EPOCH).days
        request.minimum_height = self.high_water_mark
        request.nonce = secrets.token_bytes(_NONCE_BYTES)

        def ask_validator(connection: Connection, timeout_s: float) -> SettlementReceipt | None:
            response_type = ledger_pb2.GetSettlementResponse
            response = connection.call_method("GetSettlement", request, response_type, timeout_s)
            if response.HasField("absence"):
                self._check_freshness(response.absence, minimum_timestamp_ms)
                predicate = ClaimUnused.from_claim(request.nonce, claim, request.business_date)
                verify_assertion(response.absence, predicate, self.genesis)
                self._absence_timestamp_ms = response.absence.timestamp_ms
                return None
            receipt = self._verify_settlement(response.settlement, [claim], {})
            if not covers_date(self.genesis.id_retention_days, receipt, business_date):
                raise VerificationError(f"the receipt of {claim} does not cover {business_date}")
            return receipt

        return self._read_value(ask_validator)

    def get_head_height(self) -> int:
        """Return a height that includes every block that a quorum had finalized before the call."""
        self._read_value(self._raise_to_current_height)
        return self.high_water_mark

    def _raise_to_current_height(self, connection: Connection, timeout_s: float) -> None:
        nonce = secrets.token_bytes(_NONCE_BYTES)
        request = ledger_pb2.GetHeadRequest(minimum_height=self.high_water_mark, nonce=nonce)
        response = connection.call_method("GetHead", request, ledger_pb2.GetHeadResponse, timeout_s)
        verify_assertion(response.later_blocks, NoLaterBlock(nonce), self.genesis)
        self._check_freshness(response.later_blocks)
        self._raise_high_water_mark(response.later_blocks.height)

    def _read_current_value(self, ask_validator: Callable[[Connection, float], _T]) -> _T:
        """Like `_read_value`, after the high-water mark has been raised to the current height."""
        is_current = False

        def ask_for_both(connection: Connection, timeout_s: float) -> _T:
            nonlocal is_current
            ends_at_s = time.monotonic() + timeout_s
            if not is_current:
                self._raise_to_current_height(connection, timeout_s)
                is_current = True
            return ask_validator(connection, max(ends_at_s - time.monotonic(), 0))

        return self._read_value(ask_for_both)

    def get_account(self, name: str) -> Account:
        """Return the verified state of an account, at the height of `get_head_height` or above."""
        return self._find_account(name, self._read_current_value)

    def get_recent_account(self, name: str) -> Account:
        """Like `get_account` in one call to one node, which may omit the latest blocks.

        The state is at or above `high_water_mark`, and at most `max_answer_age_s` old by its
        timestamp. So it includes what was finalized before the last `get_head_height`.
        """
        return self._find_account(name, self._read_value)

    def _find_account(
        self,
        name: str,
        read_value: Callable[[Callable[[Connection, float], Account | None]], Account | None],
    ) -> Account:
        name = normalize_account(name)
        encode_value(name, AccountName)
        request = ledger_pb2.GetAccountRequest(name=name, nonce=secrets.token_bytes(_NONCE_BYTES))

        def ask_validator(connection: Connection, timeout_s: float) -> Account | None:
            request.minimum_height = self.high_water_mark
            response_type = ledger_pb2.GetAccountResponse
            response = connection.call_method("GetAccount", request, response_type, timeout_s)
            if response.HasField("absence"):
                self._check_freshness(response.absence)
                verify_assertion(response.absence, AccountAbsent(request.nonce, name), self.genesis)
                return None
            proof = decode_value(AccountProof, response.proof)
            if proof.account.name != name:
                raise VerificationError(f"proof of account {proof.account.name}, expected {name}")
            self._check_freshness(proof.certificate.statement)
            proof.verify_proof(self.genesis)
            self._raise_high_water_mark(proof.certificate.statement.height)
            timestamp_ms = proof.certificate.statement.timestamp_ms
            self._account_timestamp_ms = max(self._account_timestamp_ms, timestamp_ms)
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
        cursor: FeedCursor | None = None,
        follow: bool = False,
    ) -> Iterator[FeedPage]:
        """Yield the feed of `member` or of `account` from `cursor`, verified to be complete.

        It ends at the head of the log. With `follow` it waits for entries without end, and yields
        about one empty page per second while there are none. After an `UnavailableError`, call it
        again with the `next_cursor` of the last page.
        """
        check_type("cursor", cursor, FeedCursor | None)
        subject: MemberSubject | AccountSubject
        if member is not None and account is None:
            subject = MemberSubject(self._find_member_index(member))
        elif account is not None and member is None:
            subject = AccountSubject(normalize_account(account))
        else:
            raise FormatError("expected either member or account")
        selected_at_s = time.monotonic()
        while True:
            page = self._read_page(subject, cursor or FeedCursor(), waits=follow)
            # A validator could hold the reader back with short or old pages.
            is_catching_up = (
                not page.is_at_head
                and page.count_entry_bytes() >= _LARGE_PAGE_BYTES
                and time.monotonic() < selected_at_s + _CATCH_UP_DURATION_S
            )
            if not is_catching_up:
                selected_at_s = time.monotonic()
                if not page.is_at_head or time.time() * 1000 > page.timestamp_ms + _MAX_PAGE_AGE_MS:
                    self._queue.rotate(-1)
            yield page
            if page.is_at_head and not follow:
                return
            cursor = page.next_cursor

    def _read_page(
        self, subject: MemberSubject | AccountSubject, start: FeedCursor, *, waits: bool
    ) -> FeedPage:
        def ask_validator(connection: Connection, timeout_s: float) -> FeedPage:
            request = create_request(subject, start, self.high_water_mark, waits=waits)
            response_type = ledger_pb2.GetFeedResponse
            response = connection.call_method("GetFeed", request, response_type, timeout_s)
            page = verify_page(subject, start, response, self.genesis)
            self._check_freshness(response.ranges[-1])
            if waits and page.next_cursor == start:
                raise VerificationError(f"the page does not advance beyond cursor {start}")
            self._raise_high_water_mark(response.ranges[-1].height)
            return page

        return (self._read_value if waits else self._read_current_value)(ask_validator)

    def follow_log(self, from_height: int = 1) -> Iterator[Block]:
        """Yield consecutive verified blocks without end; an idle network makes one per second.

        After an `UnavailableError`, call it again with the height that comes next.
        """
        encode_value(from_height, U64)
        content = ledger_pb2.LOG_CONTENT_OUTCOMES
        return self._follow_stream(from_height, content, verify_blocks, set())

    def follow_own_settlements(self, from_height: int = 1) -> Iterator[Block]:
        """Like `follow_log`, with only the results that a `read-own` credential may read.

        No proof shows that a validator sends all of them, so this merges the streams of a quorum.
        """
        encode_value(from_height, U64)
        content = ledger_pb2.LOG_CONTENT_SETTLEMENTS
        while True:
            epoch, occupied = self.genesis.epoch, set[int]()
            with contextlib.ExitStack() as stack:
                streams = [
                    stack.enter_context(
                        contextlib.closing(
                            self._follow_stream(from_height, content, verify_settlements, occupied)
                        )
                    )
                    for _ in range(self.genesis.get_quorum())
                ]
                # A change makes the client read the block again, from a quorum of the new epoch.
                while True:
                    items = [next(stream) for stream in streams if self.genesis.epoch == epoch]
                    if self.genesis.epoch != epoch:
                        break
                    merged = {key: value for _, part in items for key, value in part.items()}
                    block, _ = items[0]
                    from_height = block.height + 1
                    yield replace(block, results=tuple(merged[key] for key in sorted(merged)))

    def _follow_stream(
        self,
        from_height: int,
        content: ledger_pb2.LogContent,
        verify_items: Callable[
            [Iterator[ledger_pb2.ReadLogResponse], int, Genesis], Iterator[_Item]
        ],
        occupied: set[int],
    ) -> Generator[_Item, None, None]:
        """Yield one item per block, from validators that no other stream has in `occupied`."""
        next_height, epoch = max(from_height, 1), self.genesis.epoch

        def note_response(response: ledger_pb2.ReadLogResponse) -> ledger_pb2.ReadLogResponse:
            self._is_answer_started = True
            return response

        def read_items(connection: Connection, timeout_s: float) -> Generator[_Item, None, None]:
            request = ledger_pb2.ReadLogRequest(from_height=next_height, content=content)
            delay_s = 0.0
            with connection.open_stream(
                "ReadLog", [request], ledger_pb2.ReadLogResponse, None
            ) as responses:
                items = verify_items(map(note_response, responses), next_height, self.genesis)
                while delay_s < _LOG_STREAM_TIMEOUT_FACTOR * timeout_s:
                    # The time between two items is spent by the caller or by other streams.
                    started_at_s = time.monotonic()
                    with connection.limit_duration(timeout_s):
                        item = next(items)
                    block = item if isinstance(item, Block) else item[0]
                    if abs(time.time() * 1000 - block.timestamp_ms) > _MAX_PAGE_AGE_MS:
                        delay_s += time.monotonic() - started_at_s
                    yield item

        def start_stream(
            connection: Connection, timeout_s: float
        ) -> tuple[int, _Item, Generator[_Item, None, None]]:
            items = read_items(connection, timeout_s)
            index, first_item = self._queue[0], next(items)
            if is_occupied(index):
                items.close()
                raise ConnectionError("it serves another stream, and too many others deny access")
            return index, first_item, items

        def is_occupied(index: int) -> bool:
            # After a change, the other streams may occupy every validator that remains.
            return index in occupied and self.genesis.epoch == epoch

        def is_excluded(index: int) -> bool:
            # Once no quorum can serve, the occupied validators are asked for their denials.
            spare_count = len(self._queue) - self.genesis.get_quorum()
            return is_occupied(index) and len(self._denials) <= spare_count

        while True:
            subject = f"block {next_height}"
            index, first_item, items = self._read_value(start_stream, is_excluded, subject)
            occupied.add(index)
            with self._absorb_failure(index), contextlib.closing(items):
                for item in itertools.chain([first_item], items):
                    self._raise_high_water_mark(next_height)
                    next_height += 1
                    yield item
            occupied.discard(index)
            if self._queue[0] == index:
                self._queue.rotate(-1)

    def _settle_group(self, transactions: Sequence[Transaction]) -> list[Settlement | VatrenaError]:
        pending = dict(enumerate(transactions))
        results: dict[int, Settlement | VatrenaError] = {}
        # By epoch, tag and kind of report. The fault limit holds for each epoch alone.
        reporters: dict[tuple[int, int, type], set[int]] = collections.defaultdict(set)
        error_type: type[OutcomeUnknownError] = NotSentError
        try:
            for index, timeout_s in self._iterate_attempts(self._attempt_timeout_s):
                with self._absorb_failure(index):
                    self._connect_validator(index)
                    error_type = OutcomeUnknownError
                    for tag, result in self._submit_to_validator(index, dict(pending), timeout_s):
                        if isinstance(result, Settlement):
                            results[tag] = result
                            del pending[tag]
                            continue
                        report = _convert_report(pending[tag], result)
                        if isinstance(report, IdUsedError) and self._find_date_error(pending[tag]):
                            report = _NoEffectError(_FORGOTTEN_ID_MESSAGE)
                        witnesses = reporters[self.genesis.epoch, tag, type(report)]
                        witnesses.add(index)
                        if len(witnesses) >= self.genesis.get_quorum():
                            results[tag] = report
                            del pending[tag]
                if not pending:
                    break
            error: VatrenaError = error_type(self._describe_timeout("outcome"))
        except AccessDeniedError as denial:
            error = denial
        self._wait_for_revocations(results.values())
        return [results.get(tag, error) for tag in range(len(transactions))]

    def _submit_to_validator(
        self, index: int, pending: dict[int, Transaction], timeout_s: float
    ) -> Iterator[tuple[int, Settlement | Outcome | str]]:
        """Yield each tag with its settlement, an unproven outcome, or why its quota refuses it."""
        requests = _create_request_batches(pending)
        certificates: dict[ResultHeader, ResultCertificate] = {}
        with self._connect_validator(index).open_stream(
            "SubmitBatches", requests, ledger_pb2.SubmitBatchesResponse, timeout_s
        ) as batches:
            for response in (response for batch in batches for response in batch.responses):
                kind = response.WhichOneof("event")
                if kind not in _LAST_ANSWER_KINDS or response.tag not in pending:
                    continue
                submitted = pending.pop(response.tag)
                if kind == "settlement":
                    event = response.settlement
                    yield response.tag, self._convert_settlement(event, submitted, certificates)
                elif kind == "non_final_outcome":
                    code = bytes([response.non_final_outcome % 256])
                    yield response.tag, decode_value(Outcome, code)
                elif response.refusal.cause == ledger_pb2.REFUSAL_CAUSE_EXPECTED_REJECTION:
                    yield response.tag, response.refusal.message
                else:
                    cause = response.unreadable_settlement or f"refused: {response.refusal.message}"
                    self._last_error = f"validator {index}: {cause}"
                    if response.refusal.cause == ledger_pb2.REFUSAL_CAUSE_NOT_PERMITTED:
                        self._record_denial(index, response.refusal.message)
                if not pending:
                    return

    def _convert_settlement(
        self,
        event: ledger_pb2.Settlement,
        submitted: Transaction,
        certificates: dict[ResultHeader, ResultCertificate],
    ) -> Settlement:
        if event.transaction:
            receipt = self._verify_settlement(event, submitted.list_claims(), certificates)
        else:
            receipt = self._verify_outcome(event, submitted, certificates)
        if not is_receipt_final(self.genesis.id_retention_days, submitted, receipt):
            raise VerificationError(_FORGOTTEN_ID_MESSAGE)
        return _create_settlement(submitted, receipt)

    def _verify_settlement(
        self,
        event: ledger_pb2.Settlement,
        expected: list[Claim],
        certificates: dict[ResultHeader, ResultCertificate],
    ) -> SettlementReceipt:
        """Verify a settlement whose transaction the validator supplies."""
        transaction = Transaction.decode_bytes(event.transaction)
        if set(expected).isdisjoint(transaction.list_claims()):
            raise VerificationError(f"the settlement is not for {expected[0]}")
        transaction.verify_signature(self.genesis.chain_id)
        return self._verify_outcome(event, transaction, certificates)

    def _verify_outcome(
        self,
        event: ledger_pb2.Settlement,
        transaction: Transaction,
        certificates: dict[ResultHeader, ResultCertificate],
    ) -> SettlementReceipt:
        """Verify a proof. `certificates` holds verified ones, which its stream does not repeat."""
        proof = decode_value(SettlementProof, event.proof)
        proof.verify_outcome(transaction.id)
        if (certificate := certificates.get(proof.header)) is None:
            certificate = decode_value(ResultCertificate, event.certificate)
            verify_certificate(certificate, proof.header, self.genesis)
            certificates[proof.header] = certificate
        receipt = SettlementReceipt(transaction, proof, certificate)
        self._raise_high_water_mark(proof.header.height)
        return receipt

    def _read_value(
        self,
        ask_validator: Callable[[Connection, float], _T],
        is_excluded: Callable[[int], bool] = lambda _: False,
        subject: str = "answer",
    ) -> _T:
        """Return the first proven answer.

        The first timeout of up to f validators is not counted. Those are not asked again, as long
        as f + 1 others remain that `is_excluded` permits, so that one of them is correct.
        The timeout of an attempt doubles when it has ended a transfer, or has expired q times.
        """
        unresponsive, timeout_count = set[int](), 0
        self._read_started_at_s = time.time()
        deadline = time.monotonic() + self.timeout_s
        timeout_s = initial_timeout_s = min(self._attempt_timeout_s, self.timeout_s)
        for index, _ in self._iterate_attempts(timeout_s, allowance_s=math.inf):
            if (started_at_s := time.monotonic()) >= deadline:
                break
            candidates = [other for other in self._queue if not is_excluded(other)]
            if len(responsive := set(candidates) - unresponsive) > self._fault_limit:
                candidates = list(responsive)
            if index not in candidates:
                continue
            epoch, self._is_answer_started = self.genesis.epoch, False
            timeout_s = max(min(timeout_s, deadline - started_at_s), initial_timeout_s)
            with self._absorb_failure(index):
                return ask_validator(self._connect_validator(index), timeout_s)
            elapsed_s = time.monotonic() - started_at_s
            if self.genesis.epoch != epoch:
                unresponsive.clear()
                initial_timeout_s = min(self._attempt_timeout_s, self.timeout_s)
            elif elapsed_s >= timeout_s:
                timeout_count += 1
                if self._is_answer_started or timeout_count % self.genesis.get_quorum() == 0:
                    timeout_s *= 2
                if index not in unresponsive and len(unresponsive) < self._fault_limit:
                    unresponsive.add(index)
                    deadline += elapsed_s
        raise UnavailableError(self._describe_timeout(subject))

    def _iterate_attempts(
        self, attempt_timeout_s: float, allowance_s: float = 0
    ) -> Iterator[tuple[int, float]]:
        """Yield the index and the time limit of one validator after another, until the timeout."""
        deadline = time.monotonic() + self.timeout_s + allowance_s
        self._denials.clear()
        is_retry = False
        while True:
            for _ in range(len(self._queue)):
                remaining_s = deadline - time.monotonic()
                if remaining_s <= 0:
                    return
                self._is_partial_retry = is_retry and remaining_s < attempt_timeout_s
                is_retry = True
                yield self._queue[0], min(attempt_timeout_s, remaining_s)
                self._queue.rotate(-1)
            time.sleep(_RETRY_PAUSE_S)

    @contextlib.contextmanager
    def _absorb_failure(self, index: int) -> Iterator[None]:
        try:
            yield
        except _VALIDATOR_ERRORS as error:
            cause = error.details() if isinstance(error, grpc.Call) else error
            # An attempt that the call's own timeout ends says less than the failure before it.
            is_timeout = isinstance(error, grpc.Call) and error.code() == _TIMEOUT_CODE
            if is_timeout and isinstance(error, grpc.Call) and error.initial_metadata():
                self._is_answer_started = True
            if not (is_timeout and self._is_partial_retry):
                self._last_error = f"validator {index}: {cause}"
            if connection := self._connections.pop(index, None):
                connection.close()
            if isinstance(error, grpc.Call) and error.code() in _DENIAL_CODES:
                self._record_denial(index, str(cause))

    def _record_denial(self, index: int, reason: str) -> None:
        self._denials.add(index)
        if len(self._denials) >= self.genesis.get_quorum():
            raise AccessDeniedError(reason)

    def _connect_validator(self, index: int) -> Connection:
        if index not in self._connections:
            address, key = self.genesis.api_addresses[index], self.genesis.get_transport_key(index)
            timeout_s = min(self._attempt_timeout_s, self.timeout_s)
            self._connections[index] = Connection(address, key, timeout_s, self._credential)
            self._follow_changes(self._connections[index], timeout_s)
        return self._connections[index]

    def _follow_changes(self, connection: Connection, timeout_s: float) -> None:
        """A node closes its connections when it enters an epoch, so each is asked only once."""
        request = ledger_pb2.GetChangesRequest(after_epoch=self.genesis.epoch)
        response_type = ledger_pb2.GetChangesResponse
        response = connection.call_method("GetChanges", request, response_type, timeout_s)
        genesis = apply_changes(self.genesis, response.changes)
        if genesis.epoch > self.genesis.epoch:
            self.genesis = genesis
            self._enter_epoch()
            # Any of them, this one included, may be to a retired key.
            self.close()
            raise ConnectionError(f"the network has entered epoch {genesis.epoch}")

    def _check_freshness(
        self,
        block: ledger_pb2.Absence | ledger_pb2.FeedRange | StateHeader,
        minimum_timestamp_ms: int | None = None,
    ) -> None:
        if minimum_timestamp_ms is None:
            # The read may have followed a change of the default age.
            minimum_timestamp_ms = int(
                max(self._read_started_at_s - self.max_answer_age_s, 0) * 1000
            )
        if block.height < self.high_water_mark:
            raise VerificationError(
                f"stale answer at height {block.height}, expected at least {self.high_water_mark}"
            )
        if block.timestamp_ms < minimum_timestamp_ms:
            raise VerificationError(
                f"outdated answer from a block with timestamp {block.timestamp_ms} ms, "
                f"expected at least {minimum_timestamp_ms} ms by this machine's clock"
            )

    def _raise_high_water_mark(self, height: int) -> None:
        self.high_water_mark = max(self.high_water_mark, height)

    def _describe_timeout(self, subject: str) -> str:
        return f"no verified {subject} within {self.timeout_s} s; last error: {self._last_error}"
