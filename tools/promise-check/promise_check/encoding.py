"""Borsh, hashes, signatures and Merkle trees, as docs/formats.md specifies them."""

import hashlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Self, TypeVar

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

DIGEST_BYTES = 32
SIGNATURE_BYTES = 64

T = TypeVar("T")


class InvalidDataError(Exception):
    """Bytes are malformed, or do not prove what they claim."""


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        raise InvalidDataError(message)


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        start, self.offset = self.offset, self.offset + length
        if self.offset > len(self.data):
            raise InvalidDataError(f"expected {self.offset} bytes, found {len(self.data)}")
        return self.data[start : self.offset]

    def read_integer(self, length: int = 8, *, signed: bool = False) -> int:
        return int.from_bytes(self.read_bytes(length), "little", signed=signed)

    def read_bool(self) -> bool:
        value = self.read_integer(1)
        require_condition(value <= 1, f"invalid bool {value}")
        return value == 1

    def read_digest(self) -> bytes:
        return self.read_bytes(DIGEST_BYTES)

    def read_name(self) -> str:
        return self.read_bytes(self.read_integer(1)).decode("latin-1")

    def read_code(self) -> str:
        return self.read_bytes(3).decode("latin-1")

    def read_prefixed_bytes(self) -> bytes:
        return self.read_bytes(self.read_integer(4))

    def read_string(self, prefix_bytes: int = 4) -> str:
        return self.read_bytes(self.read_integer(prefix_bytes)).decode(errors="surrogateescape")

    def read_option(self, read_value: Callable[[Self], T]) -> T | None:
        return read_value(self) if self.read_bool() else None

    def read_list(self, read_element: Callable[[Self], T]) -> list[T]:
        return [read_element(self) for _ in range(self.read_integer(4))]

    def get_bytes_since(self, start: int) -> bytes:
        return self.data[start : self.offset]


def decode_value(data: bytes, read_value: Callable[[Reader], T]) -> T:
    reader = Reader(data)
    value = read_value(reader)
    require_condition(reader.offset == len(data), f"{len(data) - reader.offset} trailing bytes")
    return value


def encode_integer(value: int, length: int = 8) -> bytes:
    return value.to_bytes(length, "little")


def encode_name(name: str) -> bytes:
    return bytes([len(name)]) + name.encode()


def encode_strings(texts: Sequence[str]) -> bytes:
    """Encode a list of ASCII strings."""
    encoded = (encode_integer(len(text), 4) + text.encode() for text in texts)
    return encode_integer(len(texts), 4) + b"".join(encoded)


def hash_message(domain: str, message: bytes) -> bytes:
    return hashlib.sha256(encode_name(domain) + message).digest()


def derive_public_key(secret_key: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(secret_key).public_key().public_bytes_raw()


def sign_message(secret_key: bytes, domain: str, message: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(secret_key).sign(encode_name(domain) + message)


def is_valid_signature(key: bytes, domain: str, message: bytes, signature: bytes) -> bool:
    """Apply RFC 8032, which is stricter than ZIP-215. No recorded client signs an edge case."""
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, encode_name(domain) + message)
    except InvalidSignature:
        return False
    return True


def _hash_leaf(content: bytes) -> bytes:
    return hashlib.sha256(b"\x00" + content).digest()


def _hash_node(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\x01" + left + right).digest()


def _hash_root(leaf_count: int, top_node: bytes) -> bytes:
    return hashlib.sha256(b"\x02" + encode_integer(leaf_count, 4) + top_node).digest()


def compute_root(contents: Sequence[bytes]) -> bytes:
    nodes = [_hash_leaf(content) for content in contents] or [bytes(DIGEST_BYTES)]
    while len(nodes) > 1:
        parents = [_hash_node(*nodes[i : i + 2]) for i in range(0, len(nodes) - 1, 2)]
        nodes = parents + nodes[2 * len(parents) :]
    return _hash_root(len(contents), nodes[0])


@dataclass(frozen=True)
class MerklePath:
    index: int
    leaf_count: int
    siblings: list[bytes]

    @classmethod
    def read_from(cls, reader: Reader) -> Self:
        index, leaf_count = reader.read_integer(4), reader.read_integer(4)
        return cls(index, leaf_count, reader.read_list(Reader.read_digest))

    def compute_root(self, content: bytes) -> bytes:
        require_condition(self.index < self.leaf_count, f"path index {self.index} is out of range")
        node, index, width = _hash_leaf(content), self.index, self.leaf_count
        siblings = self.siblings[::-1]
        while width > 1:
            if index % 2 == 1 or index + 1 < width:
                require_condition(bool(siblings), "the path has too few siblings")
                sibling = siblings.pop()
                node = _hash_node(sibling, node) if index % 2 == 1 else _hash_node(node, sibling)
            index, width = index // 2, (width + 1) // 2
        require_condition(not siblings, "the path has too many siblings")
        return _hash_root(self.leaf_count, node)
