"""The encoding and the compression of a payload; see `docs/formats.md`."""

import math
import zlib
from collections.abc import Iterable
from dataclasses import dataclass, replace
from importlib import resources

from ._borsh import BYTES_CODEC, Reader, encode_text
from .errors import FormatError
from .payment import Attribute, PaymentDetails

MAX_PLAINTEXT_BYTES = 256 << 10
MAX_ATTRIBUTE_COUNT = 16_384
_MAX_EXPANSION_FACTOR = 16
_ATTRIBUTE_OVERHEAD_BYTES = 64
# The most bytes that escaping a character adds in XML.
_ESCAPE_OVERHEAD_BYTES = 4
# What an envelope has besides its compressed payload.
_ENVELOPE_OVERHEAD_BYTES = 181
# The end-to-end id, the two names and the document.
_FIXED_TEXT_COUNT = 4
NON_CONTENT_ATTRIBUTES = frozenset(
    ("source", "date", "IntrBkSttlmDt", "PmtId/UETR", "PmtId/TxId", "PmtId/InstrId")
)
"""A resending may change these."""
_SEPARATOR = b"\xff"
_PADDING_BYTES = 32
_DICTIONARY = resources.files("vatrena").joinpath("dictionary.bin").read_bytes()


@dataclass(frozen=True)
class Payload:
    """What only the two members read. Of `details`, that is the texts and the attributes."""

    details: PaymentDetails
    remittance: bytes
    document: str = ""

    def is_empty(self) -> bool:
        return not any(
            (*self._list_names(), self.details.attributes, self.remittance, self.document)
        )

    def _list_names(self) -> list[str]:
        return [self.details.end_to_end_id, self.details.debtor_name, self.details.creditor_name]

    def encode_fields(self) -> bytes:
        texts = [*self._list_names(), self.document]
        return _encode_texts(self.remittance, texts, self.details.attributes)

    def count_escaped_characters(self) -> int:
        """Count the characters outside the document that a gateway escapes in XML."""
        texts = self._list_names()
        texts += [text for item in self.details.attributes for text in (item.name, item.text)]
        data = self.remittance + encode_text("".join(texts))
        return sum(map(data.count, b"&<>\r"))

    def encode_digest_inputs(self) -> tuple[bytes, bytes]:
        """Return the encodings of the content, and of the other attributes."""
        others = (item for item in self.details.attributes if item.name in NON_CONTENT_ATTRIBUTES)
        return (
            _encode_texts(
                self.remittance, self._list_names(), list_content_attributes(self.details)
            ),
            _encode_texts(b"", [], others),
        )


def list_content_attributes(details: PaymentDetails) -> tuple[Attribute, ...]:
    return tuple(item for item in details.attributes if item.name not in NON_CONTENT_ATTRIBUTES)


def _encode_texts(remittance: bytes, texts: list[str], attributes: Iterable[Attribute]) -> bytes:
    texts = texts + [text for item in attributes for text in (item.name, item.text)]
    return BYTES_CODEC.write(remittance) + b"".join(
        encode_text(text) + _SEPARATOR for text in texts
    )


def _check_attribute_count(count: int) -> None:
    if count > MAX_ATTRIBUTE_COUNT:
        raise FormatError(
            f"the payload has {count} attributes, the maximum is {MAX_ATTRIBUTE_COUNT}"
        )


def decode_fields(data: bytes, header: PaymentDetails) -> Payload:
    """Invert `Payload.encode_fields`, or raise `ValueError`. `header` has the clear fields."""
    reader = Reader(data)
    remittance = BYTES_CODEC.read(reader)
    encoded_texts = reader.read_bytes(reader.get_remaining_length())
    _check_attribute_count((encoded_texts.count(_SEPARATOR) - _FIXED_TEXT_COUNT) // 2)
    *parts, rest = encoded_texts.split(_SEPARATOR)
    if rest:
        raise FormatError("the last text of the payload has no end")
    end_to_end_id, debtor_name, creditor_name, document, *texts = map(bytes.decode, parts)
    details = replace(
        header,
        end_to_end_id=end_to_end_id,
        debtor_name=debtor_name,
        creditor_name=creditor_name,
        attributes=tuple(Attribute(*pair) for pair in zip(texts[::2], texts[1::2], strict=True)),
        sealed_payload=None,
    )
    return Payload(details, remittance, document)


def _build_dictionary(header: PaymentDetails) -> bytes:
    ids = (*header.get_id_fields(), header.debtor_agent, header.creditor_agent)
    return _DICTIONARY + encode_text("".join(str(id_) for id_ in ids if id_ is not None))


def compress_payload(payload: Payload) -> bytes:
    """Return a raw DEFLATE stream, padded with zeros until it is within the expansion limit."""
    data, header = payload.encode_fields(), payload.details
    _check_attribute_count(len(header.attributes))
    if len(data) > MAX_PLAINTEXT_BYTES:
        raise FormatError(
            f"the payload has {len(data)} bytes, the maximum is {MAX_PLAINTEXT_BYTES}"
        )
    compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS, zdict=_build_dictionary(header))
    expanded_bytes = len(data) + _ATTRIBUTE_OVERHEAD_BYTES * len(header.attributes)
    expanded_bytes += _ESCAPE_OVERHEAD_BYTES * payload.count_escaped_characters()
    min_length = math.ceil(expanded_bytes / _MAX_EXPANSION_FACTOR) - _ENVELOPE_OVERHEAD_BYTES
    stream = (compressor.compress(data) + compressor.flush()).ljust(min_length, b"\0")
    return stream + bytes(-len(stream) % _PADDING_BYTES)


def decompress_bytes(data: bytes, header: PaymentDetails) -> bytes:
    """Raise `ValueError` or `zlib.error` unless `data` is a stream within the size limit."""
    decompressor = zlib.decompressobj(-zlib.MAX_WBITS, _build_dictionary(header))
    output = decompressor.decompress(data, MAX_PLAINTEXT_BYTES + 1)
    if len(output) > MAX_PLAINTEXT_BYTES or not decompressor.eof:
        raise FormatError("the payload is truncated or too large")
    return output
