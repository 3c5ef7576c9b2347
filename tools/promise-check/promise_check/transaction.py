"""Transactions and outcomes."""

import enum
import functools
import re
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
_NONCE_LENGTHS = {1: 0, 2: 0, 3: 16, 4: 16, 6: 0, 7: 16}
_UUID_PATTERN = re.compile(
    r"(?:urn:uuid:|(\{))?([0-9a-f]{8}(-?)[0-9a-f]{4}(?:\3)4[0-9a-f]{3}\3[89ab][0-9a-f]{3}\3[0-9a-f]{12})"
    r"(?(1)\})",
    re.IGNORECASE | re.ASCII,
)
PAYMENT_ID_VERSION = 6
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
    INVALID_CHANGE = 17
    VOIDED = 18
    DUPLICATE = 32
    """The code of a duplicate is this plus its mask, which is below 16."""
    SEQUENCE_USED = 128
    UNKNOWN_PAYER = 129
    WRONG_KEY = 130
    EXPIRED = 131
    WRONG_MEMBER = 134
    DATE_OUT_OF_RANGE = 136
    INACTIVE_VERSION = 137


def is_duplicate(code: int) -> bool:
    return code & ~0xF == Outcome.DUPLICATE


def format_outcome(code: int) -> str:
    return (Outcome.DUPLICATE if is_duplicate(code) else Outcome(code)).name.lower()


class Kind(enum.IntEnum):
    PAY = 0
    OPEN_ACCOUNT = 1
    SET_FROZEN = 2
    ROTATE_KEY = 3
    SET_CREDIT_LIMIT = 4
    ISSUE = 5
    REDEEM = 6
    REVOKE_CREDENTIAL = 9
    APPROVE_CHANGE = 11
    VOID = 13
    APPROVE_VERSIONED_CHANGE = 14


CHANGE_APPROVALS = (Kind.APPROVE_CHANGE, Kind.APPROVE_VERSIONED_CHANGE)
_VALUE_LENGTHS = {Kind.REVOKE_CREDENTIAL: 8, Kind.VOID: 4} | dict.fromkeys(CHANGE_APPROVALS, 0)
"""The bytes after the tag of each operation that names no account."""
_KINDS_WITH_CURRENCY = (Kind.PAY, Kind.OPEN_ACCOUNT)
_KINDS_WITH_KEY = (Kind.OPEN_ACCOUNT, Kind.ROTATE_KEY)


@dataclass(frozen=True, slots=True)
class Operation:
    kind: Kind
    account: str
    value: int = 0
    """The amount, the credit limit, the frozen flag, or else the bytes after the tag."""
    currency: str = ""
    key: bytes = b""

    @classmethod
    def read_from(cls, reader: Reader) -> Self:
        tag = reader.read_integer(1)
        require_condition(tag in list(Kind), f"unknown operation tag {tag}")
        kind = Kind(tag)
        if kind in _VALUE_LENGTHS:
            return cls(kind, "", reader.read_integer(_VALUE_LENGTHS[kind]))
        account = reader.read_name()
        currency = reader.read_code() if kind in _KINDS_WITH_CURRENCY else ""
        if kind in _KINDS_WITH_KEY:
            return cls(kind, account, 0, currency, reader.read_digest())
        value = reader.read_bool() if kind is Kind.SET_FROZEN else reader.read_integer()
        return cls(kind, account, value, currency)

    def encode_bytes(self) -> bytes:
        if self.kind in _VALUE_LENGTHS:
            return bytes([self.kind]) + encode_integer(self.value, _VALUE_LENGTHS[self.kind])
        last_field = self.key or encode_integer(
            self.value, 1 if self.kind is Kind.SET_FROZEN else 8
        )
        return bytes([self.kind]) + encode_name(self.account) + self.currency.encode() + last_field


CANCELLATION = Operation(Kind.VOID, "", int.from_bytes(b"DS02", "little"))

CanonicalId = tuple[int, bytes | str]
"""A member, and a UUID or any other text."""
Identity = tuple[object, ...]
"""What a transaction shares with the one whose receipt answers it."""


@dataclass(frozen=True, slots=True)
class Details:
    """The payment details that the ledger enforces."""

    member: int
    uetr: bytes | None = None
    reference: str | None = None
    instruction_id: str | None = None
    business_date: int | None = None
    debtor_agent: str | None = None
    creditor_agent: str | None = None
    sealed_payload: bytes = b""

    @classmethod
    def read_from(cls, reader: Reader) -> Self:
        """Read the `Details` of versions 2 and 4."""
        member, uetr = reader.read_integer(2), reader.read_option(lambda r: r.read_bytes(16))
        reference, debtor_agent, creditor_agent = (
            reader.read_option(Reader.read_string) for _ in range(3)
        )
        _skip_payload(reader, 4)
        return cls(member, uetr, reference, None, None, debtor_agent, creditor_agent)

    @classmethod
    def read_header(cls, reader: Reader) -> Self:
        """Read a `Header` and its `Payload`."""
        namespace, member, flags = map(reader.read_integer, (1, 2, 1))
        require_condition(namespace == 0 and flags < 128, f"namespace {namespace}, flags {flags}")
        details = cls(
            member,
            uetr=reader.read_bytes(16) if flags & 1 else None,
            reference=reader.read_string(1) if flags & 2 else None,
            instruction_id=reader.read_string(1) if flags & 4 else None,
            business_date=reader.read_integer(2) if flags & 8 else None,
            debtor_agent=reader.read_string(1) if flags & 16 else None,
            creditor_agent=reader.read_string(1) if flags & 32 else None,
            sealed_payload=reader.read_bytes(reader.read_integer(2)) if flags & 64 else b"",
        )
        _skip_payload(reader, 2)
        return details

    def encode_header(self) -> bytes:
        """Return a `Header` without agents, and an empty `Payload`."""
        texts = (self.reference, self.instruction_id)
        fields = [self.uetr or b"", *(encode_name(text) if text else b"" for text in texts)]
        fields.append(encode_integer(self.business_date, 2) if self.business_date else b"")
        flags = sum(bool(item) << bit for bit, item in enumerate(fields))
        return b"".join([b"\0", encode_integer(self.member, 2), bytes([flags]), *fields, bytes(8)])

    def get_canonical_ids(self) -> dict[int, CanonicalId]:
        """Return each id by its bit in the mask of a duplicate."""
        ids = {1: self.uetr, 2: self.reference, 4: self.instruction_id}
        return {bit: (self.member, canonicalize_id(item)) for bit, item in ids.items() if item}


def canonicalize_id(payment_id: bytes | str) -> bytes | str:
    match = isinstance(payment_id, str) and _UUID_PATTERN.fullmatch(payment_id)
    return bytes.fromhex(match[2].replace("-", "")) if match else payment_id


def _skip_payload(reader: Reader, prefix_bytes: int) -> None:
    for _ in ("end_to_end_id", "debtor_name", "creditor_name"):
        reader.read_string(prefix_bytes)
    for _ in range(2 * reader.read_integer(prefix_bytes)):
        reader.read_string(prefix_bytes)


def _read_details(reader: Reader, version: int) -> Details | None:
    if version == 7:
        return reader.read_option(Details.read_header)
    if version == PAYMENT_ID_VERSION:
        return Details.read_header(reader)
    return Details.read_from(reader) if version in (2, 4) else None


@dataclass(frozen=True, slots=True)
class Transaction:
    id: bytes
    version: int
    chain_id: bytes
    key: bytes
    payer: str
    sequence: int
    expires_at_ms: int
    operation: Operation
    skipped_sequence_count: int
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
            version=version,
            chain_id=reader.read_digest(),
            key=reader.read_digest(),
            payer=reader.read_name(),
            sequence=reader.read_integer(),
            expires_at_ms=reader.read_integer(),
            operation=Operation.read_from(reader),
            skipped_sequence_count=reader.read_integer(4) if version == 7 else 0,
            details=_read_details(reader, version),
            nonce=reader.read_bytes(_NONCE_LENGTHS[version]),
            remittance=reader.data[reader.offset :],
            signature=data[-SIGNATURE_BYTES:],
        )

    def has_valid_signature(self) -> bool:
        return _verify_signature(self.key, self.id, self.signature)

    def get_canonical_ids(self) -> dict[int, CanonicalId]:
        """Return the payment ids. A transaction that has one uses no sequence."""
        return self.details.get_canonical_ids() if self.details else {}

    def get_identity(self) -> Identity:
        if (details := self.details) and details.get_canonical_ids():
            ids = details.uetr, details.reference, details.instruction_id
            return details.member, *ids, details.business_date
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
    details: Details | None = None,
) -> bytes:
    fields = [
        bytes([PAYMENT_ID_VERSION if details else 1]),
        chain_id,
        derive_public_key(secret_key),
        encode_name(payer),
        encode_integer(sequence),
        encode_integer(expires_at_ms),
        operation.encode_bytes(),
        details.encode_header() if details else b"",
        remittance,
    ]
    signed_bytes = b"".join(fields)
    return signed_bytes + sign_message(secret_key, _DOMAIN, hash_message(_DOMAIN, signed_bytes))
