"""Signed transactions. Amounts are integers in minor units."""

import functools
import re
import secrets
from dataclasses import dataclass, field, replace
from datetime import date, datetime
from typing import Annotated, Self

from ._borsh import (
    BYTES_CODEC,
    U16,
    U32,
    U64,
    AccountName,
    Bytes16,
    Bytes32,
    Codec,
    CurrencyCode,
    Reader,
    ReasonCode,
    encode_value,
)
from ._details_codec import encode_details, encode_legacy_details, read_details, read_legacy_details
from ._plaintext import Payload
from .crypto import SigningKey, hash_message, is_signed_by
from .errors import FormatError, VerificationError
from .merkle import hash_leaf
from .payment import (
    Claim,
    IdNamespace,
    PaymentDetails,
    SequenceClaim,
    canonicalize_id,
    normalize_id,
)

MAX_TRANSACTION_BYTES = 65_536
MAX_FOLLOW_UP_BYTES = MAX_TRANSACTION_BYTES + 4_096
"""The limit of a transaction with an original."""
_APPROVAL_PATTERN = re.compile(rb"approval:[0-9]+:[0-9a-fA-F]{128}(:[0-9a-f]{64})?")

_DATED_VERSION = 5
_ID_VERSION = 6
_SKIPPING_VERSION = 7
_LEGACY_DETAILED_VERSIONS = (2, 4, _DATED_VERSION)
_NONCE_VERSIONS = (3, 4, _SKIPPING_VERSION)
_NONCE_BYTES = 16
_DOMAIN = "vatrena/1/transaction"
_SIGNATURE_BYTES = 64


@dataclass(frozen=True)
class Pay:
    """Signed by a customer."""

    payee: AccountName
    currency: CurrencyCode
    amount: U64


@dataclass(frozen=True)
class OpenAccount:
    """Signed by the member bank at which the account is opened."""

    account: AccountName
    currency: CurrencyCode
    key: Bytes32


@dataclass(frozen=True)
class SetFrozen:
    """Signed by the account's member bank."""

    account: AccountName
    is_frozen: bool


@dataclass(frozen=True)
class RotateKey:
    """Signed by the account itself or its member bank."""

    account: AccountName
    key: Bytes32


@dataclass(frozen=True)
class SetCreditLimit:
    """Signed by the issuer of the account's currency."""

    account: AccountName
    credit_limit: U64


@dataclass(frozen=True)
class Issue:
    """Signed by the issuer of the account's currency."""

    account: AccountName
    amount: U64


@dataclass(frozen=True)
class Redeem:
    """Signed by the issuer of the account's currency."""

    account: AccountName
    amount: U64


@dataclass(frozen=True)
class ApproveDirectory:
    """Signed by a member bank. The remittance is an encoded `Directory`."""


@dataclass(frozen=True)
class ReserveId:
    """Occurs only in logs from before protocol version 2, in which `Void` replaces it."""


@dataclass(frozen=True)
class RevokeCredential:
    """Signed by the member bank that issued the API credential."""

    serial: U64


@dataclass(frozen=True)
class SetSecondKey:
    """Signed by an issuer. Its later transactions need an approval by `key` as remittance."""

    key: Bytes32 | None


@dataclass(frozen=True)
class ApproveChange:
    """Signed by a member bank. The remittance is an encoded `Change`."""


@dataclass(frozen=True)
class ApproveExtendedChange:
    """Takes the role of `ApproveChange` for a change with the action `ProtectNames`."""


@dataclass(frozen=True)
class Void:
    """Signed by a customer. It claims the ids of its details and moves nothing."""

    reason: ReasonCode = "DS02"
    """A status reason of ISO 20022. The default is a cancellation."""


@dataclass(frozen=True)
class ApproveVersionedChange:
    """Takes the role of `ApproveChange` for a change with a versioned action."""


@dataclass(frozen=True)
class DeclareReadiness:
    """Signed by a validator's voting key. It states the latest protocol version of its node."""

    version: U16


@dataclass(frozen=True)
class Reserve:
    """Signed by a customer. It starts an instant payment, which the payee answers."""

    payee: AccountName
    currency: CurrencyCode
    amount: U64
    accepted_at_ms: U64 | None = None


@dataclass(frozen=True)
class Accept:
    """Signed by the payee of a reservation. `payment` is the digest of one of its ids."""

    payment: Bytes16


@dataclass(frozen=True)
class Reject:
    """Like `Accept`, but it releases the reserved amount."""

    payment: Bytes16
    reason: ReasonCode


@dataclass(frozen=True)
class Return:
    """Signed by the payee of a settled payment. `payee` is the payer of that payment."""

    payee: AccountName
    currency: CurrencyCode
    amount: U64
    reason: ReasonCode


@dataclass(frozen=True)
class Recall:
    """Signed by the payer of a settled payment. It asks for a return, and moves nothing."""

    payee: AccountName
    reason: ReasonCode


@dataclass(frozen=True)
class RefuseRecall:
    """Signed by the payee of a recalled payment. It moves nothing."""

    payer: AccountName
    reason: ReasonCode


@dataclass(frozen=True)
class SetBlocks:
    """Signed by the issuer of the account's currency."""

    account: AccountName
    blocks_debits: bool
    blocks_credits: bool


@dataclass(frozen=True)
class SetMaxPayment:
    """Signed by an issuer. It sets or removes the largest payment in its currency."""

    amount: U64 | None


@dataclass(frozen=True)
class Defund:
    """Signed by a settlement account, which returns its own funds to the issuer."""

    issuer: AccountName
    currency: CurrencyCode
    amount: U64


# The order of the members defines the encoded tags.
Operation = (
    Pay
    | OpenAccount
    | SetFrozen
    | RotateKey
    | SetCreditLimit
    | Issue
    | Redeem
    | ApproveDirectory
    | ReserveId
    | RevokeCredential
    | SetSecondKey
    | ApproveChange
    | ApproveExtendedChange
    | Void
    | ApproveVersionedChange
    | DeclareReadiness
    | Reserve
    | Accept
    | Reject
    | Return
    | Recall
    | RefuseRecall
    | SetBlocks
    | SetMaxPayment
    | Defund
)

_FollowUpOperation = Return | Recall | RefuseRecall

NAMESPACES: dict[type, IdNamespace] = {
    Pay: IdNamespace.PAYMENT,
    Reserve: IdNamespace.PAYMENT,
    ReserveId: IdNamespace.PAYMENT,
    Return: IdNamespace.RETURN,
    Recall: IdNamespace.RECALL,
    RefuseRecall: IdNamespace.RECALL_REFUSAL,
    Accept: IdNamespace.ANSWER,
    Reject: IdNamespace.ANSWER,
    Issue: IdNamespace.ISSUER,
    Redeem: IdNamespace.ISSUER,
    Defund: IdNamespace.DEFUNDING,
}


@dataclass(frozen=True)
class TransactionBody:
    chain_id: Bytes32
    key: Bytes32
    payer: AccountName
    sequence: U64
    expires_at_ms: U64
    operation: Operation


@dataclass(frozen=True, eq=False)
class Transaction:
    """Once its payload is decrypted, `remittance` and `details` have the plaintext."""

    body: TransactionBody
    remittance: bytes
    signature: bytes
    details: PaymentDetails | None = None
    nonce: bytes = b""
    business_date: date | None = None
    """The day to which a payment with ids belongs. A network with an id window requires it."""
    skipped_sequence_count: int | None = None
    """How many sequences below its own the transaction retires."""
    has_legacy_ids: bool = False
    """Whether it has ids in a format from before protocol version 2."""
    document: str = ""
    """The ISO 20022 elements that a decrypted payment came from."""
    signed_details: PaymentDetails | None = field(default=None, repr=False)
    """What is signed in place of a decrypted `remittance` and `details`."""
    decrypted_original: "Transaction | None" = field(default=None, repr=False)

    def __eq__(self, other: object) -> bool:
        """A transaction equals its decrypted copy."""
        return isinstance(other, Transaction) and self.encode_bytes() == other.encode_bytes()

    def __hash__(self) -> int:
        return hash(self.id)

    @classmethod
    def sign_body(
        cls,
        body: TransactionBody,
        remittance: bytes,
        key: SigningKey,
        details: PaymentDetails | None = None,
        business_date: date | None = None,
    ) -> Self:
        """Sign a transaction with `key`, whose public key must be `body.key`.

        A nonce hides the content from those who see the id in another payment's proof. With a UETR
        or a reference, it replaces a sequence of 0.
        """
        if body.key != key.public_key:
            raise FormatError(f"body.key is {body.key.hex()}, but the signing key is {key!r}")
        if isinstance(business_date, datetime):
            raise FormatError(f"business_date is the datetime {business_date}, expected a date")
        nonce = b""
        if not (details and details.list_claims()):
            nonce = secrets.token_bytes(_NONCE_BYTES)
        elif body.sequence == 0:
            body = replace(body, sequence=secrets.randbits(64))
        # Without ids, only the version that can skip sequences has a sealed payload.
        skipped_count = 0 if nonce and details and details.sealed_payload else None
        transaction = cls(body, remittance, b"", details, nonce, business_date, skipped_count)
        transaction._check_details()
        _check_length(len(transaction._signed_bytes) + _SIGNATURE_BYTES, body.operation)
        vars(transaction)["signature"] = key.sign_message(_DOMAIN, transaction.id)
        return transaction

    @classmethod
    def decode_bytes(cls, data: bytes) -> Self:
        """Parse `data` without verifying the signature."""
        signed_bytes, signature = data[:-_SIGNATURE_BYTES], data[-_SIGNATURE_BYTES:]
        reader = Reader(signed_bytes)
        if not 1 <= (version := reader.read_bytes(1)[0]) <= _SKIPPING_VERSION:
            raise FormatError(f"transaction version {version} is not supported, expected 1 to 7")
        body = reader.read_value(TransactionBody)
        _check_length(len(data), body.operation)
        details, business_date, skipped_count = None, None, None
        if version == _SKIPPING_VERSION:
            skipped_count = int.from_bytes(reader.read_bytes(4), "little")
        if version == _ID_VERSION or (version == _SKIPPING_VERSION and reader.read_value(bool)):
            details, business_date = read_details(reader)
        elif version in _LEGACY_DETAILED_VERSIONS:
            details, business_date = read_legacy_details(reader, has_date=version == _DATED_VERSION)
        nonce = reader.read_bytes(_NONCE_BYTES if version in _NONCE_VERSIONS else 0)
        remittance = reader.read_bytes(reader.get_remaining_length())
        has_legacy_ids = version < _ID_VERSION and bool(details and details.list_claims())
        transaction = cls(
            body,
            remittance,
            signature,
            details,
            nonce,
            business_date,
            skipped_count,
            has_legacy_ids,
        )
        transaction._check_details()
        if details and transaction.encode_bytes() != data:
            raise FormatError("the payment details are not in canonical form")
        vars(transaction)["id"] = hash_message(_DOMAIN, signed_bytes)
        return transaction

    def _check_details(self) -> None:
        operation, has_ids = self.body.operation, self.has_payment_id()
        if self.business_date and not has_ids:
            raise FormatError("a business date requires a UETR or a reference")
        name, details = type(operation).__name__, self.details
        needs_original = isinstance(operation, _FollowUpOperation)
        if not has_ids and (
            needs_original or isinstance(operation, ReserveId | Void | Reserve | Accept | Reject)
        ):
            raise FormatError(f"{name} requires a UETR or a reference")
        if isinstance(operation, Void if self.has_legacy_ids else ReserveId):
            raise FormatError("Void replaces ReserveId from transaction version 6 on")
        if details is None:
            return
        if not has_ids and not isinstance(operation, Pay):
            raise FormatError("only Pay has payment details without an id")
        if not isinstance(operation, Void) and details.namespace != NAMESPACES.get(type(operation)):
            raise FormatError(
                f"{name} has no payment details in namespace {details.namespace.name}"
            )
        if needs_original != bool(details.original):
            raise FormatError("exactly Return, Recall and RefuseRecall have an original")

    def encode_bytes(self) -> bytes:
        return self._signed_bytes + self.signature

    @functools.cached_property
    def _signed_bytes(self) -> bytes:
        details, day = self.signed_details or self.details, self.business_date
        remittance = b"" if self.signed_details else self.remittance
        if details and self.has_payment_id() and not self.has_legacy_ids:
            version, fields = _ID_VERSION, encode_details(details, day)
        elif self.skipped_sequence_count is not None:
            version, fields = _SKIPPING_VERSION, encode_value(self.skipped_sequence_count, U32)
            fields += b"\x01" + encode_details(details, day) if details else b"\x00"
        else:
            version = _DATED_VERSION if day else 1 + bool(details) + 2 * bool(self.nonce)
            fields = encode_legacy_details(details, day) if details else b""
        return bytes([version]) + encode_value(self.body) + fields + self.nonce + remittance

    @functools.cached_property
    def id(self) -> bytes:
        """The hash of every field but the signature."""
        return hash_message(_DOMAIN, self._signed_bytes)

    def hash_leaf(self) -> bytes:
        return hash_transaction_leaf(self.encode_bytes())

    def get_original(self) -> "Transaction | None":
        """Return the payment that a return, a recall or the refusal of a recall is about."""
        if self.decrypted_original:
            return self.decrypted_original
        original = self.details and self.details.original
        return Transaction.decode_bytes(BYTES_CODEC.read(Reader(original))) if original else None

    def has_unreadable_payload(self) -> bool:
        """Return whether the payload is encrypted, and this client could not read it."""
        return bool(self.details and self.details.sealed_payload)

    def attach_payload(self, payload: Payload) -> Self:
        """Return the same signed transaction, with the plaintext of its sealed payload."""
        transaction = replace(
            self,
            remittance=payload.remittance,
            details=payload.details,
            document=payload.document,
            signed_details=self.details,
        )
        vars(transaction)["id"] = self.id
        return transaction

    def has_payment_id(self) -> bool:
        return bool(self.details and self.details.list_claims())

    def list_claims(self) -> list[Claim]:
        """Return what the transaction consumes: its ids, or else its sequence."""
        id_claims = self.details.list_claims() if self.details else []
        return id_claims or [SequenceClaim(self.body.payer, self.body.sequence)]

    def has_claim(self, claim: Claim) -> bool:
        if isinstance(claim, SequenceClaim) or self.details is None:
            return claim in self.list_claims()
        # A UUID of another version than 4 also stands for its encodings as text.
        ids = self.details.list_ids()
        has_id = canonicalize_id(claim.id) in ids or (
            not self.has_legacy_ids and claim.id in map(normalize_id, ids)
        )
        return has_id and (claim.member, claim.namespace) == (
            self.details.member,
            self.details.namespace,
        )

    def has_same_instruction(self, other: "Transaction") -> bool:
        """Return whether `other` is a repetition: equal but for expiry, key and approval."""
        return self._get_instruction() == other._get_instruction()

    def verify_signature(self, chain_id: bytes) -> None:
        if self.body.chain_id != chain_id:
            raise VerificationError(
                f"transaction is for network {self.body.chain_id.hex()}, expected {chain_id.hex()}"
            )
        if not is_signed_by(self.body.key, _DOMAIN, self.id, self.signature):
            raise VerificationError("transaction signature is not valid")

    def has_approval(self) -> bool:
        """Return whether the remittance is the approval of an issuer's second key."""
        is_payment = isinstance(self.body.operation, Pay | Reserve | Return)
        return not is_payment and bool(_APPROVAL_PATTERN.fullmatch(self.remittance))

    def _get_instruction(self) -> tuple[str, int, Operation, PaymentDetails | None, bytes]:
        return (
            self.body.payer,
            0 if self.has_payment_id() else self.body.sequence,
            self.body.operation,
            self.details,
            b"" if self.has_approval() else self.remittance,
        )


# A transaction inside a batch or a receipt is prefixed with its length.
EmbeddedTransaction = Annotated[
    Transaction,
    Codec(
        lambda reader: Transaction.decode_bytes(BYTES_CODEC.read(reader)),
        lambda transaction: BYTES_CODEC.write(transaction.encode_bytes()),
    ),
]


def compute_transaction_id(encoding: bytes) -> bytes:
    """Return the id of an encoded transaction, without parsing it."""
    return hash_message(_DOMAIN, encoding[:-_SIGNATURE_BYTES])


def hash_transaction_leaf(encoding: bytes) -> bytes:
    """Return the leaf of an encoded transaction in its batch, without parsing it."""
    return hash_leaf(compute_transaction_id(encoding) + encoding[-_SIGNATURE_BYTES:])


def _check_length(length: int, operation: Operation) -> None:
    limit = (
        MAX_FOLLOW_UP_BYTES if isinstance(operation, _FollowUpOperation) else MAX_TRANSACTION_BYTES
    )
    if length > limit:
        raise FormatError(f"transaction has {length} bytes, the maximum is {limit}")
