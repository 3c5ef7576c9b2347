"""Signed transactions. Amounts are integers in minor units."""

import functools
import re
import secrets
from dataclasses import dataclass, replace
from datetime import date, datetime, timedelta
from typing import Annotated, Self

from ._borsh import (
    BYTES_CODEC,
    U16,
    U64,
    AccountName,
    Bytes32,
    Codec,
    CurrencyCode,
    Reader,
    encode_value,
)
from .crypto import SigningKey, hash_message, is_signed_by
from .errors import FormatError, VerificationError
from .merkle import hash_leaf
from .payment import Claim, PaymentDetails, SequenceClaim

MAX_TRANSACTION_BYTES = 65_536
_APPROVAL_PATTERN = re.compile(rb"approval:[0-9]+:[0-9a-fA-F]{128}")
EPOCH = date(1970, 1, 1)

_DATED_VERSION = 5
_DETAILED_VERSIONS = (2, 4, _DATED_VERSION)
_NONCE_VERSIONS = (3, 4)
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
    """Signed by a customer. It consumes the ids of its details and moves nothing."""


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
)


@dataclass(frozen=True)
class TransactionBody:
    chain_id: Bytes32
    key: Bytes32
    payer: AccountName
    sequence: U64
    expires_at_ms: U64
    operation: Operation


@dataclass(frozen=True)
class Transaction:
    body: TransactionBody
    remittance: bytes
    signature: bytes
    details: PaymentDetails | None = None
    nonce: bytes = b""
    business_date: date | None = None
    """The day to which a payment with ids belongs. A network that forgets ids requires it."""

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
        _check_details(body, details, business_date)
        nonce = b""
        if not (details and details.list_claims()):
            nonce = secrets.token_bytes(_NONCE_BYTES)
        elif body.sequence == 0:
            body = replace(body, sequence=secrets.randbits(64))
        signed_bytes = _encode_signed_bytes(body, details, business_date, nonce, remittance)
        _check_length(len(signed_bytes) + _SIGNATURE_BYTES)
        transaction_id = hash_message(_DOMAIN, signed_bytes)
        signature = key.sign_message(_DOMAIN, transaction_id)
        transaction = cls(body, remittance, signature, details, nonce, business_date)
        vars(transaction).update(id=transaction_id, _signed_bytes=signed_bytes)
        return transaction

    @classmethod
    def decode_bytes(cls, data: bytes) -> Self:
        """Parse `data` without verifying the signature."""
        _check_length(len(data))
        signed_bytes = data[:-_SIGNATURE_BYTES]
        reader = Reader(signed_bytes)
        if (version := reader.read_bytes(1)[0]) not in range(1, 6):
            raise FormatError(f"transaction version {version} is not supported, expected 1 to 5")
        body = reader.read_value(TransactionBody)
        details = reader.read_value(PaymentDetails) if version in _DETAILED_VERSIONS else None
        business_date = None
        if version == _DATED_VERSION:
            business_date = EPOCH + timedelta(days=int.from_bytes(reader.read_bytes(2), "little"))
        _check_details(body, details, business_date)
        nonce = reader.read_bytes(_NONCE_BYTES if version in _NONCE_VERSIONS else 0)
        remittance = reader.read_bytes(reader.get_remaining_length())
        transaction = cls(body, remittance, data[-_SIGNATURE_BYTES:], details, nonce, business_date)
        if details and transaction.encode_bytes() != data:
            raise FormatError("the payment details are not in canonical form")
        vars(transaction)["id"] = hash_message(_DOMAIN, signed_bytes)
        return transaction

    def encode_bytes(self) -> bytes:
        return self._signed_bytes + self.signature

    # `sign_body` and `decode_bytes` fill the cached properties from the bytes that they have.
    @functools.cached_property
    def _signed_bytes(self) -> bytes:
        fields = (self.body, self.details, self.business_date, self.nonce, self.remittance)
        return _encode_signed_bytes(*fields)

    @functools.cached_property
    def id(self) -> bytes:
        """The hash of every field but the signature."""
        return hash_message(_DOMAIN, self._signed_bytes)

    def hash_leaf(self) -> bytes:
        return hash_leaf(self.id + self.signature)

    def has_payment_id(self) -> bool:
        return bool(self.details and self.details.list_claims())

    def list_claims(self) -> list[Claim]:
        """Return what the transaction consumes: its UETR and reference, or else its sequence."""
        id_claims = self.details.list_claims() if self.details else []
        return id_claims or [SequenceClaim(self.body.payer, self.body.sequence)]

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

    def _get_instruction(self) -> tuple[str, int, Operation, PaymentDetails | None, bytes]:
        is_approval = not isinstance(self.body.operation, Pay) and _APPROVAL_PATTERN.fullmatch(
            self.remittance
        )
        return (
            self.body.payer,
            0 if self.has_payment_id() else self.body.sequence,
            self.body.operation,
            self.details,
            b"" if is_approval else self.remittance,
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


def _encode_signed_bytes(
    body: TransactionBody,
    details: PaymentDetails | None,
    business_date: date | None,
    nonce: bytes,
    remittance: bytes,
) -> bytes:
    version = _DATED_VERSION if business_date else 1 + bool(details) + 2 * bool(nonce)
    encoded_details = encode_value(details) if details else b""
    if business_date:
        encoded_details += encode_value(business_date.toordinal() - EPOCH.toordinal(), U16)
    return bytes([version]) + encode_value(body) + encoded_details + nonce + remittance


def _check_details(
    body: TransactionBody, details: PaymentDetails | None, business_date: date | None
) -> None:
    has_ids = bool(details and details.list_claims())
    if business_date and not has_ids:
        raise FormatError("a business date requires a UETR or a reference")
    if isinstance(body.operation, ReserveId) and not has_ids:
        raise FormatError("ReserveId requires a UETR or a reference")
    if details and not isinstance(body.operation, Pay | ReserveId):
        raise FormatError("only Pay and ReserveId have payment details")


def _check_length(length: int) -> None:
    if length > MAX_TRANSACTION_BYTES:
        raise FormatError(f"transaction has {length} bytes, the maximum is {MAX_TRANSACTION_BYTES}")
