"""The subset of Borsh that the ledger uses, driven by type annotations.

A dataclass is a struct, a union of dataclasses is an enum in declaration order, `T | None` is an
option and `tuple[T, ...]` is a vector. `Annotated` attaches the codec of a primitive. A class with
`read_encoding` and `write_encoding` defines its own.
"""

import dataclasses
import enum
import functools
import itertools
import operator
import re
import struct
import types
import typing
import uuid
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple, TypeVar

from ._arguments import check_type
from .errors import FormatError

_T = TypeVar("_T")


class Reader:
    """A cursor over bytes."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def get_remaining_length(self) -> int:
        return len(self._data) - self._offset

    def read_bytes(self, length: int) -> bytes:
        start = self._offset
        value = self._data[start : start + length]
        if len(value) != length:
            raise FormatError(f"expected {length} more bytes at offset {start}")
        self._offset = start + length
        return value

    def read_value(self, value_type: type[_T]) -> _T:
        codec_key: Any = value_type
        value: _T = _get_codec(codec_key).read(self)
        return value


class Codec(NamedTuple):
    read: Callable[[Reader], Any]
    write: Callable[[Any], bytes]
    layout: str | None = None
    """The `struct` format of a value that has a fixed size and needs no check."""


def encode_text(text: str) -> bytes:
    check_type("text", text, str)
    try:
        return text.encode()
    except UnicodeEncodeError as error:
        raise FormatError(f"{text!r} cannot be encoded as UTF-8") from error


def encode_value(value: object, value_type: Any = None) -> bytes:
    """Return the canonical encoding of `value`, as `value_type` or else as its own class."""
    encoded_type: Any = value_type or type(value)
    try:
        return _get_codec(encoded_type).write(value)
    except FormatError:
        raise
    except (AttributeError, TypeError, ValueError) as error:
        raise FormatError(f"cannot encode {value!r}: {error}") from error


def decode_value(value_type: type[_T], data: bytes) -> _T:
    """Decode a `value_type` that spans all of `data`."""
    reader = Reader(data)
    value = reader.read_value(value_type)
    if remaining_length := reader.get_remaining_length():
        raise FormatError(f"{remaining_length} bytes follow the encoded value")
    return value


def _create_integer_codec(length: int, *, signed: bool = False) -> Codec:
    def write_integer(value: int) -> bytes:
        if type(value) is not int:
            raise FormatError(f"expected an integer, got {value!r}")
        try:
            return value.to_bytes(length, "little", signed=signed)
        except OverflowError:
            raise FormatError(f"{value} is out of range for a {length}-byte integer") from None

    layout = {1: "B", 2: "H", 4: "I", 8: "Q"}[length]
    return Codec(
        lambda reader: int.from_bytes(reader.read_bytes(length), "little", signed=signed),
        write_integer,
        layout.lower() if signed else layout,
    )


def _create_array_codec(length: int) -> Codec:
    def write_array(value: bytes) -> bytes:
        if len(value) != length:
            raise FormatError(f"expected {length} bytes, got {len(value)}")
        return value

    return Codec(lambda reader: reader.read_bytes(length), write_array, f"{length}s")


def _create_prefixed_codec(length_codec: Codec) -> Codec:
    return Codec(
        lambda reader: reader.read_bytes(length_codec.read(reader)),
        lambda value: length_codec.write(len(value)) + value,
    )


def _create_text_codec(
    bytes_codec: Codec, description: str, pattern: str, max_bytes: int | None = None
) -> Codec:
    expression = re.compile(pattern, re.DOTALL)

    def check_text(text: str) -> str:
        if not expression.fullmatch(text):
            raise FormatError(f"invalid {description} {text!r}: expected {pattern}")
        if max_bytes is not None and len(encode_text(text)) > max_bytes:
            raise FormatError(f"invalid {description} {text!r}: expected at most {max_bytes} bytes")
        return text

    return Codec(
        lambda reader: check_text(bytes_codec.read(reader).decode(errors="replace")),
        lambda text: bytes_codec.write(encode_text(check_text(text))),
    )


_U8_CODEC = _create_integer_codec(1)
_U32_CODEC = _create_integer_codec(4)
BYTES_CODEC = _create_prefixed_codec(_U32_CODEC)
_ACCOUNT_NAME_CODEC = _create_text_codec(
    _create_prefixed_codec(_U8_CODEC._replace(read=lambda reader: reader.read_bytes(1)[0])),
    "account name",
    "[A-Za-z0-9][A-Za-z0-9._-]{0,33}",
)

U8 = Annotated[int, _U8_CODEC]
U16 = Annotated[int, _create_integer_codec(2)]
U32 = Annotated[int, _U32_CODEC]
U64 = Annotated[int, _create_integer_codec(8)]
I64 = Annotated[int, _create_integer_codec(8, signed=True)]
Bytes16 = Annotated[bytes, _create_array_codec(16)]
Bytes32 = Annotated[bytes, _create_array_codec(32)]
Bytes64 = Annotated[bytes, _create_array_codec(64)]
String = Annotated[str, _create_text_codec(BYTES_CODEC, "string", ".*")]
AccountName = Annotated[str, _ACCOUNT_NAME_CODEC]
CurrencyCode = Annotated[str, _create_text_codec(_create_array_codec(3), "currency", "[A-Z]{3}")]
_REFERENCE_RULE = ("reference", r"[^\x00-\x1f\x7f-\x9f]+", 140)
_ROUTING_ID_RULE = ("routing id", "[A-Z0-9]{1,35}")
_SHORT_BYTES_CODEC = _create_prefixed_codec(_U8_CODEC)
Reference = Annotated[str, _create_text_codec(BYTES_CODEC, *_REFERENCE_RULE)]
Reference8 = Annotated[str, _create_text_codec(_SHORT_BYTES_CODEC, *_REFERENCE_RULE)]
RoutingId = Annotated[str, _create_text_codec(BYTES_CODEC, *_ROUTING_ID_RULE)]
RoutingId8 = Annotated[str, _create_text_codec(_SHORT_BYTES_CODEC, *_ROUTING_ID_RULE)]
Text16 = Annotated[
    str, _create_text_codec(_create_prefixed_codec(_create_integer_codec(2)), "string", ".*")
]
ReasonCode = Annotated[str, _create_text_codec(_create_array_codec(4), "reason", "[A-Z0-9]{4}")]
AccountPrefix = Annotated[
    str, _create_text_codec(BYTES_CODEC, "account prefix", "[A-Z0-9?][A-Z0-9?._-]{0,33}")
]


def _write_uetr(value: object) -> bytes:
    if not isinstance(value, uuid.UUID):
        raise FormatError(f"invalid UETR {value!r}: expected a uuid.UUID")
    return value.bytes


Uetr = Annotated[
    uuid.UUID, Codec(lambda reader: uuid.UUID(bytes=reader.read_bytes(16)), _write_uetr)
]


def _create_tag_codec(values: dict[int, Any]) -> Codec:
    def read_tag(reader: Reader) -> Any:
        tag = reader.read_bytes(1)[0]
        if tag not in values:
            raise FormatError(f"invalid tag {tag}: expected one of {list(values)}")
        return values[tag]

    return Codec(read_tag, lambda value: _U8_CODEC.write(int(value)))


def _create_fields_reader(codecs: list[Codec]) -> Callable[[Reader], tuple[Any, ...]]:
    """Return a reader of consecutive fields that all have a layout, or of one that has none."""
    if codecs[0].layout is None:
        read_field = codecs[0].read
        return lambda reader: (read_field(reader),)
    layout = struct.Struct("<" + "".join(str(codec.layout) for codec in codecs))
    return lambda reader: layout.unpack(reader.read_bytes(layout.size))


def _create_struct_codec(struct_type: Any) -> Codec:
    annotations = typing.get_type_hints(struct_type, include_extras=True)
    fields = (f for f in dataclasses.fields(struct_type) if f.metadata.get("is_encoded", True))
    codecs = {f.name: _get_codec(annotations[f.name]) for f in fields}
    runs = itertools.groupby(codecs.items(), lambda item: item[1].layout is None and item[0])
    readers = [_create_fields_reader([codec for _, codec in run]) for _, run in runs]
    writers = [(operator.attrgetter(name), codec.write) for name, codec in codecs.items()]

    def read_struct(reader: Reader) -> Any:
        values: tuple[Any, ...] = ()
        for read_fields in readers:
            values += read_fields(reader)
        return struct_type(*values)

    return Codec(read_struct, lambda value: b"".join([write(get(value)) for get, write in writers]))


def _create_vector_codec(element: Codec) -> Codec:
    layout = element.layout and struct.Struct("<" + element.layout)

    def read_vector(reader: Reader) -> tuple[Any, ...]:
        # The declared length allocates nothing: reading fails at the end of the input.
        length = _U32_CODEC.read(reader)
        if not layout:
            return tuple(element.read(reader) for _ in range(length))
        return tuple(itertools.chain(*layout.iter_unpack(reader.read_bytes(length * layout.size))))

    return Codec(
        read_vector,
        lambda values: _U32_CODEC.write(len(values)) + b"".join(map(element.write, values)),
    )


def _create_option_codec(element: Codec) -> Codec:
    return Codec(
        lambda reader: element.read(reader) if reader.read_value(bool) else None,
        lambda value: b"\x00" if value is None else b"\x01" + element.write(value),
    )


def _create_enum_codec(variants: tuple[Any, ...]) -> Codec:
    tag_codec = _create_tag_codec(dict(enumerate(variants)))
    return Codec(
        lambda reader: reader.read_value(tag_codec.read(reader)),
        lambda value: bytes([variants.index(type(value))]) + encode_value(value),
    )


@functools.cache
def _get_codec(value_type: Any) -> Codec:
    origin, arguments = typing.get_origin(value_type), typing.get_args(value_type)
    if origin is Annotated:
        return typing.cast(Codec, arguments[1])
    if origin is tuple:
        return _create_vector_codec(_get_codec(arguments[0]))
    if origin in (types.UnionType, typing.Union):
        is_option = arguments[-1] is types.NoneType
        if is_option:
            return _create_option_codec(_get_codec(arguments[0]))
        return _create_enum_codec(arguments)
    if value_type is bool:
        return _create_tag_codec({0: False, 1: True})
    if issubclass(value_type, enum.IntEnum):
        return _create_tag_codec({member.value: member for member in value_type})
    if hasattr(value_type, "read_encoding"):
        return Codec(value_type.read_encoding, value_type.write_encoding)
    return _create_struct_codec(value_type)
