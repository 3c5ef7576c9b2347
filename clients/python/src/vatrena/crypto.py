"""Domain-separated SHA-256 and Ed25519."""

import hashlib
import os
from typing import Protocol, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ._arguments import convert_file_errors
from ._zip215 import is_valid_signature
from .errors import FormatError

_KEY_FILE_PREFIX = "vatrena-secret-key-1:"


def frame_message(domain: str, message: bytes) -> bytes:
    """Return the bytes that are hashed or signed for `message` under `domain`."""
    return bytes([len(domain)]) + domain.encode() + message


def hash_message(domain: str, message: bytes) -> bytes:
    """Return the SHA-256 of `message` under `domain`."""
    return hashlib.sha256(frame_message(domain, message)).digest()


def is_signed_by(public_key: bytes, domain: str, message: bytes, signature: bytes) -> bool:
    """Return whether `signature` on `message` under `domain` is valid under ZIP-215."""
    return is_valid_signature(public_key, frame_message(domain, message), signature)


class SigningKey(Protocol):
    """A `SecretKey`, or a `vatrena.token.TokenKey`."""

    public_key: bytes

    def sign_message(self, domain: str, message: bytes) -> bytes: ...


class SecretKey:
    """An Ed25519 signing key. Its `repr` shows only the public key."""

    def __init__(self, seed: bytes) -> None:
        """Expand `seed`, the 32-byte private key of RFC 8032."""
        try:
            self._private_key = Ed25519PrivateKey.from_private_bytes(seed)
        except (TypeError, ValueError):
            raise FormatError("invalid seed: expected 32 bytes") from None
        self.public_key: bytes = self._private_key.public_key().public_bytes_raw()

    @classmethod
    def load_file(cls, path: str | os.PathLike[str]) -> Self:
        """Read a key file that the `vatrena` command wrote."""
        with convert_file_errors(path) as file_path:
            content = file_path.read_bytes()
        try:
            _, digits = content.decode("utf-8-sig").split(_KEY_FILE_PREFIX)
            return cls(bytes.fromhex(digits))
        except ValueError:
            raise FormatError(
                f"key file {path} must hold {_KEY_FILE_PREFIX} and 64 hexadecimal digits; "
                "vatrena.token.TokenKey loads one that refers to a token"
            ) from None

    def sign_message(self, domain: str, message: bytes) -> bytes:
        return self._private_key.sign(frame_message(domain, message))

    def __repr__(self) -> str:
        return f"SecretKey(public_key={self.public_key.hex()})"
