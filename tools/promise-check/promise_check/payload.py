"""Decrypts the payloads of docs/formats.md with the keyrings of a test network."""

import base64
import hmac
import re
import uuid
import zlib
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .encoding import InvalidDataError, Reader, require_condition
from .transaction import Details, Transaction

_DICTIONARY_PATH = Path(__file__).parents[3] / "crates" / "payload" / "dictionary.bin"
_KEY_PATTERN = re.compile(r"-----BEGIN VATRENA DECRYPTION KEY-----([^-]+)")
_KEM_SUITE, _HPKE_SUITE = b"KEM\0\x20", b"HPKE\0\x20\0\1\0\1"
"""X25519, HKDF-SHA256 and AES-128-GCM, as RFC 9180 numbers them."""
_HPKE_INFO = b"vatrena/6/session-key"
_KEY_ID_BYTES, _NONCE_BYTES, _DIGEST_BYTES = 4, 12, 8


def _extract_key(suite: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
    return hmac.digest(salt, b"HPKE-v1" + suite + label + material, "sha256")


def _expand_key(suite: bytes, key: bytes, label: bytes, info: bytes, length: int) -> bytes:
    """`length` is at most one hash."""
    message = length.to_bytes(2) + b"HPKE-v1" + suite + label + info + b"\1"
    return hmac.digest(key, message, "sha256")[:length]


def _open_slot(key: X25519PrivateKey, encapsulation: bytes, ciphertext: bytes) -> bytes:
    """Decrypt in the base mode of HPKE, which the oldest supported `cryptography` lacks."""
    point = key.exchange(X25519PublicKey.from_public_bytes(encapsulation))
    kem_key = _extract_key(_KEM_SUITE, b"", b"eae_prk", point)
    kem_context = encapsulation + key.public_key().public_bytes_raw()
    shared_secret = _expand_key(_KEM_SUITE, kem_key, b"shared_secret", kem_context, 32)
    secret = _extract_key(_HPKE_SUITE, shared_secret, b"secret", b"")
    context = b"\0" + _extract_key(_HPKE_SUITE, b"", b"psk_id_hash", b"")
    context += _extract_key(_HPKE_SUITE, b"", b"info_hash", _HPKE_INFO)
    nonce = _expand_key(_HPKE_SUITE, secret, b"base_nonce", context, _NONCE_BYTES)
    cipher = AESGCM(_expand_key(_HPKE_SUITE, secret, b"key", context, 16))
    return cipher.decrypt(nonce, ciphertext, b"")


def _build_dictionary(details: Details) -> bytes:
    uetr = details.uetr and uuid.UUID(bytes=details.uetr)
    ids = uetr, details.reference, details.instruction_id
    texts = (str(item) for item in (*ids, details.debtor_agent, details.creditor_agent) if item)
    return _DICTIONARY_PATH.read_bytes() + "".join(texts).encode()


class Keyring:
    def __init__(self, pem: str) -> None:
        secrets = (base64.b64decode(block)[:32] for block in _KEY_PATTERN.findall(pem))
        keys = map(X25519PrivateKey.from_private_bytes, secrets)
        self._keys = {key.public_key().public_bytes_raw()[:_KEY_ID_BYTES]: key for key in keys}

    def read_remittance(self, transaction: Transaction) -> bytes:
        details = transaction.details
        if not (details and details.sealed_payload):
            return transaction.remittance
        reader = Reader(details.sealed_payload)
        require_condition(reader.read_integer(1) == 1, "unknown payload version")
        slots = [list(map(reader.read_bytes, (_KEY_ID_BYTES, 32, 32))) for _ in range(2)]
        nonce, _ = map(reader.read_bytes, (_NONCE_BYTES, 2 * _DIGEST_BYTES))
        try:
            key_id, *slot = next(slot for slot in slots if slot[0] in self._keys)
            cipher = AESGCM(_open_slot(self._keys[key_id], *slot))
            data = cipher.decrypt(nonce, reader.data[reader.offset :], transaction.payer.encode())
        except (StopIteration, InvalidTag) as error:
            raise InvalidDataError(f"no key decrypts transaction {transaction.id.hex()}") from error
        decompressor = zlib.decompressobj(-zlib.MAX_WBITS, _build_dictionary(details))
        return Reader(decompressor.decompress(data)).read_prefixed_bytes()
