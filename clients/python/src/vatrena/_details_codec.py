"""The two encodings of payment details: that of transaction versions 6 and 7, and the older one."""

from dataclasses import dataclass
from datetime import date, timedelta
from typing import Annotated, Any

from ._borsh import (
    BYTES_CODEC,
    U8,
    U16,
    Codec,
    Reader,
    Reference,
    Reference8,
    RoutingId,
    RoutingId8,
    String,
    Text16,
    Uetr,
    encode_value,
)
from .certificate import ResultCertificate
from .errors import FormatError
from .outcome import SettlementProof
from .payment import Attribute, IdNamespace, PaymentDetails

EPOCH = date(1970, 1, 1)


def _read_sealed_payload(reader: Reader) -> bytes:
    if not (length := int.from_bytes(reader.read_bytes(2), "little")):
        raise FormatError("the sealed payload is empty")
    return reader.read_bytes(length)


def _read_original(reader: Reader) -> bytes:
    transaction = BYTES_CODEC.read(reader)
    encoding = BYTES_CODEC.write(transaction) + encode_value(reader.read_value(SettlementProof))
    if needs_certificate(transaction):
        encoding += encode_value(reader.read_value(ResultCertificate))
    return encoding


def needs_certificate(original: bytes) -> bool:
    """Return whether the encoded payment, unlike one of version 6, can precede the activation."""
    return not original.startswith(b"\x06")


_SealedPayload = Annotated[
    bytes, Codec(_read_sealed_payload, lambda payload: encode_value(len(payload), U16) + payload)
]
_Day = Annotated[
    date,
    Codec(
        lambda reader: EPOCH + timedelta(days=int.from_bytes(reader.read_bytes(2), "little")),
        lambda day: encode_value((day - EPOCH).days, U16),
    ),
]
# In the order of the bits of `_Prefix.flags`.
_OPTIONAL_FIELDS: dict[str, Any] = {
    "uetr": Uetr,
    "reference": Reference8,
    "instruction_id": Reference8,
    "business_date": _Day,
    "debtor_agent": RoutingId8,
    "creditor_agent": RoutingId8,
    "sealed_payload": _SealedPayload,
    "original": Annotated[bytes, Codec(_read_original, bytes)],
}


@dataclass
class _Prefix:
    namespace: IdNamespace
    member: U16
    flags: U8


@dataclass
class _Texts:
    end_to_end_id: Text16
    debtor_name: Text16
    creditor_name: Text16
    attribute_count: U16


@dataclass
class _Attribute:
    name: Text16
    text: Text16


@dataclass
class _LegacyDetails:
    member: U16
    uetr: Uetr | None
    reference: Reference | None
    debtor_agent: RoutingId | None
    creditor_agent: RoutingId | None
    end_to_end_id: String
    debtor_name: String
    creditor_name: String
    attributes: tuple[Attribute, ...]


def convert_to_day(timestamp_ms: float) -> date:
    """Return the day in UTC, or the last one that a transaction can state."""
    return EPOCH + timedelta(days=min(timestamp_ms // 86_400_000, 0xFFFF))


def encode_details(details: PaymentDetails, business_date: date | None) -> bytes:
    values, flags, parts = vars(details) | {"business_date": business_date}, 0, []
    for bit_index, (name, value_type) in enumerate(_OPTIONAL_FIELDS.items()):
        if values[name] is not None:
            flags |= 1 << bit_index
            parts.append(encode_value(values[name], value_type))
    texts = _Texts(
        details.end_to_end_id, details.debtor_name, details.creditor_name, len(details.attributes)
    )
    parts.append(encode_value(texts))
    parts += (encode_value(attribute, _Attribute) for attribute in details.attributes)
    return encode_value(_Prefix(details.namespace, details.member, flags)) + b"".join(parts)


def read_details(reader: Reader) -> tuple[PaymentDetails, date | None]:
    prefix = reader.read_value(_Prefix)
    values: dict[str, Any] = {
        name: reader.read_value(value_type)
        for bit_index, (name, value_type) in enumerate(_OPTIONAL_FIELDS.items())
        if prefix.flags >> bit_index & 1
    }
    values |= vars(reader.read_value(_Texts))
    business_date = values.pop("business_date", None)
    attributes = tuple(
        Attribute(**vars(reader.read_value(_Attribute)))
        for _ in range(values.pop("attribute_count"))
    )
    return PaymentDetails(
        prefix.member, attributes=attributes, namespace=prefix.namespace, **values
    ), business_date


def encode_legacy_details(details: PaymentDetails, business_date: date | None) -> bytes:
    return encode_value(details, _LegacyDetails) + (
        encode_value(business_date, _Day) if business_date else b""
    )


def read_legacy_details(reader: Reader, *, has_date: bool) -> tuple[PaymentDetails, date | None]:
    details = PaymentDetails(**vars(reader.read_value(_LegacyDetails)))
    return details, reader.read_value(_Day) if has_date else None
