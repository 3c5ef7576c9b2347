"""Signed transactions. Amounts are integers in minor units."""

import functools
from dataclasses import dataclass
from typing import Annotated, Self

from ._borsh import (
    BYTES_CODEC,
    U64,
    AccountName,
    Bytes32,
    Codec,
    CurrencyCode,
    Reader,
    encode_value,
)
from .crypto import SecretKey, hash_message, is_signed_by
from .errors import FormatError, VerificationError
from .merkle import hash_leaf

MAX_TRANSACTION_BYTES = 65_536

_VERSION = b"\x01"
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


# The order of the members defines the encoded tags.
Operation = Pay | OpenAccount | SetFrozen | RotateKey | SetCreditLimit | Issue | Redeem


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

    @classmethod
    def sign_body(cls, body: TransactionBody, remittance: bytes, key: SecretKey) -> Self:
        """Sign a transaction with `key`, whose public key must be `body.key`."""
        if body.key != key.public_key:
            raise FormatError(f"body.key is {body.key.hex()}, but the signing key is {key!r}")
        signed_bytes = _encode_signed_bytes(body, remittance)
        _check_length(len(signed_bytes) + _SIGNATURE_BYTES)
        return cls(body, remittance, key.sign_message(_DOMAIN, hash_message(_DOMAIN, signed_bytes)))

    @classmethod
    def decode_bytes(cls, data: bytes) -> Self:
        """Parse `data` without verifying the signature."""
        _check_length(len(data))
        reader = Reader(data[:-_SIGNATURE_BYTES])
        if (version := reader.read_bytes(1)) != _VERSION:
            raise FormatError(f"transaction version {version[0]} is not supported, expected 1")
        body = reader.read_value(TransactionBody)
        remittance = reader.read_bytes(reader.get_remaining_length())
        return cls(body, remittance, data[-_SIGNATURE_BYTES:])

    def encode_bytes(self) -> bytes:
        return _encode_signed_bytes(self.body, self.remittance) + self.signature

    @functools.cached_property
    def id(self) -> bytes:
        """The hash of every field but the signature."""
        return hash_message(_DOMAIN, _encode_signed_bytes(self.body, self.remittance))

    def hash_leaf(self) -> bytes:
        return hash_leaf(self.id + self.signature)

    def has_same_instruction(self, other: "Transaction") -> bool:
        """Return whether `other` is a repetition: equal but for the expiry time and the key."""
        return self._get_instruction() == other._get_instruction()

    def verify_signature(self, chain_id: bytes) -> None:
        if self.body.chain_id != chain_id:
            raise VerificationError(
                f"transaction is for network {self.body.chain_id.hex()}, expected {chain_id.hex()}"
            )
        if not is_signed_by(self.body.key, _DOMAIN, self.id, self.signature):
            raise VerificationError("transaction signature is not valid")

    def _get_instruction(self) -> tuple[str, int, Operation, bytes]:
        return self.body.payer, self.body.sequence, self.body.operation, self.remittance


# A transaction inside a batch or a receipt is prefixed with its length.
EmbeddedTransaction = Annotated[
    Transaction,
    Codec(
        lambda reader: Transaction.decode_bytes(BYTES_CODEC.read(reader)),
        lambda transaction: BYTES_CODEC.write(transaction.encode_bytes()),
    ),
]


def _encode_signed_bytes(body: TransactionBody, remittance: bytes) -> bytes:
    return _VERSION + encode_value(body) + remittance


def _check_length(length: int) -> None:
    if length > MAX_TRANSACTION_BYTES:
        raise FormatError(f"transaction has {length} bytes, the maximum is {MAX_TRANSACTION_BYTES}")
