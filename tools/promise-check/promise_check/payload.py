"""Decrypts the payloads of docs/formats.md with the keyrings of a test network."""

import base64
import re
import uuid
import zlib
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .encoding import InvalidDataError, Reader, require_condition
from .transaction import Details, Transaction

_DICTIONARY_PATH = Path(__file__).parents[3] / "crates" / "payload" / "dictionary.bin"
_KEY_PATTERN = re.compile(r"-----BEGIN VATRENA DECRYPTION KEY-----([^-]+)")
_HPKE_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_128_GCM)
_HPKE_INFO = b"vatrena/6/session-key"
_KEY_ID_BYTES, _SEALED_KEY_BYTES, _NONCE_BYTES, _DIGEST_BYTES = 4, 64, 12, 8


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
        slots = [list(map(reader.read_bytes, (_KEY_ID_BYTES, _SEALED_KEY_BYTES))) for _ in range(2)]
        nonce, _ = map(reader.read_bytes, (_NONCE_BYTES, 2 * _DIGEST_BYTES))
        try:
            key_id, sealed_key = next(slot for slot in slots if slot[0] in self._keys)
            cipher = AESGCM(_HPKE_SUITE.decrypt(sealed_key, self._keys[key_id], _HPKE_INFO))
            data = cipher.decrypt(nonce, reader.data[reader.offset :], transaction.payer.encode())
        except (StopIteration, InvalidTag) as error:
            raise InvalidDataError(f"no key decrypts transaction {transaction.id.hex()}") from error
        decompressor = zlib.decompressobj(-zlib.MAX_WBITS, _build_dictionary(details))
        return Reader(decompressor.decompress(data)).read_prefixed_bytes()
