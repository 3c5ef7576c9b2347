"""Transactions and outcomes."""

import enum
import functools
from dataclasses import dataclass
from typing import Self

from .encoding import (
    SIGNATURE_BYTES,
    Reader,
    derive_public_key,
    encode_integer,
    encode_name,
    hash_message,
    is_valid_signature,
    require_condition,
    sign_message,
)

_DOMAIN = "vatrena/1/transaction"
_VERSION = b"\x01"
_DETAILED_VERSIONS = (2, 4)
_NONCE_LENGTHS = {1: 0, 2: 0, 3: 16, 4: 16}
FIRST_NON_CONSUMING_OUTCOME = 128


class Outcome(enum.IntEnum):
    SETTLED = 0
    INSUFFICIENT_FUNDS = 1
    UNKNOWN_ACCOUNT = 2
    CURRENCY_MISMATCH = 3
    PAYER_FROZEN = 4
    PAYEE_FROZEN = 5
    INVALID_AMOUNT = 6
    NOT_PERMITTED = 7
    ACCOUNT_EXISTS = 8
    UNKNOWN_CURRENCY = 10
    WRONG_DEBTOR_AGENT = 11
    WRONG_CREDITOR_AGENT = 12
    SEQUENCE_USED = 128
    UNKNOWN_PAYER = 129
    WRONG_KEY = 130
    EXPIRED = 131
    ID_USED = 133
    WRONG_MEMBER = 134


class Kind(enum.IntEnum):
    PAY = 0
    OPEN_ACCOUNT = 1
    SET_FROZEN = 2
    ROTATE_KEY = 3
    SET_CREDIT_LIMIT = 4
    ISSUE = 5
    REDEEM = 6
    RESERVE_ID = 8
    REVOKE_CREDENTIAL = 9
    APPROVE_CHANGE = 11


_KINDS_WITH_CURRENCY = (Kind.PAY, Kind.OPEN_ACCOUNT)
_KINDS_WITH_KEY = (Kind.OPEN_ACCOUNT, Kind.ROTATE_KEY)


@dataclass(frozen=True, slots=True)
class Operation:
    kind: Kind
    account: str
    value: int = 0
    """The amount, the credit limit, the frozen flag or the serial number."""
    currency: str = ""
    key: bytes = b""

    @classmethod
    def read_from(cls, reader: Reader) -> Self:
        tag = reader.read_integer(1)
        require_condition(tag in list(Kind), f"unknown operation tag {tag}")
        kind = Kind(tag)
        if kind in (Kind.RESERVE_ID, Kind.REVOKE_CREDENTIAL, Kind.APPROVE_CHANGE):
            return cls(kind, "", reader.read_integer() if kind is Kind.REVOKE_CREDENTIAL else 0)
        account = reader.read_name()
        currency = reader.read_code() if kind in _KINDS_WITH_CURRENCY else ""
        if kind in _KINDS_WITH_KEY:
            return cls(kind, account, 0, currency, reader.read_digest())
        value = reader.read_bool() if kind is Kind.SET_FROZEN else reader.read_integer()
        return cls(kind, account, value, currency)

    def encode_bytes(self) -> bytes:
        last_field = self.key or encode_integer(
            self.value, 1 if self.kind is Kind.SET_FROZEN else 8
        )
        return bytes([self.kind]) + encode_name(self.account) + self.currency.encode() + last_field


@dataclass(frozen=True, slots=True)
class Details:
    """The payment details that the ledger enforces."""

    member: int
    ids: tuple[bytes | str, ...]
    """The UETR and the reference, as far as they are present."""
    debtor_agent: str | None
    creditor_agent: str | None

    @classmethod
    def read_from(cls, reader: Reader) -> Self:
        member, uetr = reader.read_integer(2), reader.read_option(lambda r: r.read_bytes(16))
        reference, debtor_agent, creditor_agent = (
            reader.read_option(Reader.read_string) for _ in range(3)
        )
        for _ in ("end_to_end_id", "debtor_name", "creditor_name"):
            reader.read_string()
        reader.read_list(lambda r: (r.read_string(), r.read_string()))
        ids = tuple(item for item in (uetr, reference) if item is not None)
        return cls(member, ids, debtor_agent, creditor_agent)


@dataclass(frozen=True, slots=True)
class Transaction:
    id: bytes
    chain_id: bytes
    key: bytes
    payer: str
    sequence: int
    expires_at_ms: int
    operation: Operation
    details: Details | None
    nonce: bytes
    remittance: bytes
    signature: bytes

    @classmethod
    def decode_bytes(cls, data: bytes) -> Self:
        reader = Reader(data[:-SIGNATURE_BYTES])
        version = reader.read_integer(1)
        require_condition(version in _NONCE_LENGTHS, "unknown transaction version")
        return cls(
            id=hash_message(_DOMAIN, reader.data),
            chain_id=reader.read_digest(),
            key=reader.read_digest(),
            payer=reader.read_name(),
            sequence=reader.read_integer(),
            expires_at_ms=reader.read_integer(),
            operation=Operation.read_from(reader),
            details=Details.read_from(reader) if version in _DETAILED_VERSIONS else None,
            nonce=reader.read_bytes(_NONCE_LENGTHS[version]),
            remittance=reader.data[reader.offset :],
            signature=data[-SIGNATURE_BYTES:],
        )

    def has_valid_signature(self) -> bool:
        return _verify_signature(self.key, self.id, self.signature)

    def list_ids(self) -> list[tuple[int, bytes | str]]:
        """Return each payment id with its member. A transaction that has one uses no sequence."""
        return [(self.details.member, item) for item in self.details.ids] if self.details else []

    def get_idempotency_key(self) -> tuple[str, int]:
        return self.payer, self.sequence


@functools.cache
def _verify_signature(key: bytes, transaction_id: bytes, signature: bytes) -> bool:
    return is_valid_signature(key, _DOMAIN, transaction_id, signature)


def sign_transaction(
    chain_id: bytes,
    secret_key: bytes,
    payer: str,
    sequence: int,
    expires_at_ms: int,
    operation: Operation,
    remittance: bytes = b"",
) -> bytes:
    fields = [
        _VERSION,
        chain_id,
        derive_public_key(secret_key),
        encode_name(payer),
        encode_integer(sequence),
        encode_integer(expires_at_ms),
        operation.encode_bytes(),
        remittance,
    ]
    signed_bytes = b"".join(fields)
    return signed_bytes + sign_message(secret_key, _DOMAIN, hash_message(_DOMAIN, signed_bytes))
