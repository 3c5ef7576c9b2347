"""The secrets with which a client encrypts, decrypts and recognizes payloads."""

import base64
import contextlib
import functools
import hmac
import os
import re
import secrets
import zlib
from dataclasses import replace

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from ._arguments import convert_file_errors
from ._plaintext import (
    Payload,
    compress_payload,
    decode_fields,
    decompress_bytes,
    list_content_attributes,
)
from .errors import FormatError, MissingKeyError
from .genesis import Genesis
from .payment import PaymentDetails
from .transaction import Transaction

_BLOCK_PATTERN = re.compile(rb"-----BEGIN VATRENA (DIGEST|DECRYPTION) KEY-----([^-]*)")
_MAX_FILE_BYTES = 1 << 20
_SECRET_BYTES = 32
_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_128_GCM)
_HPKE_INFO = b"vatrena/6/session-key"
_DIGEST_DOMAINS = (b"vatrena/6/payload-content", b"vatrena/6/payload-context")
_FORMAT_VERSION = b"\x01"
_KEY_ID_BYTES, _SLOT_BYTES, _NONCE_BYTES, _DIGEST_BYTES = 4, 68, 12, 8
# The parts of an envelope.
_SLOTS = slice(1, 1 + 2 * _SLOT_BYTES)
_NONCE = slice(_SLOTS.stop, _SLOTS.stop + _NONCE_BYTES)
_DIGESTS = slice(_NONCE.stop, _NONCE.stop + 2 * _DIGEST_BYTES)
_MAX_SESSION_USES = 1 << 16
_MAX_CACHED_SESSIONS = 4_096
# Each can take a few megabytes.
_MAX_CACHED_TRANSACTIONS = 8


class Keyring:
    """The digest keys and the decryption keys in `MEMBER.keyring` files and in credentials."""

    def __init__(self, *paths: str | os.PathLike[str]) -> None:
        self._digest_keys: list[tuple[str, bytes]] = []
        # With the start of the public key.
        self._decryption_keys: list[tuple[bytes, X25519PrivateKey]] = []
        # By the two recipients: the slots, the cipher and the number of its uses.
        self._sessions: dict[tuple[bytes, bytes], tuple[bytes, AESGCM, int]] = {}
        self._find_cipher = functools.lru_cache(_MAX_CACHED_SESSIONS)(self._decrypt_session_key)
        for path in paths:
            with convert_file_errors(path) as file_path, file_path.open("rb") as file:
                content = file.read(_MAX_FILE_BYTES)
            try:
                for kind, digits in _BLOCK_PATTERN.findall(content):
                    self._add_key(kind, base64.b64decode(digits))
            except ValueError:
                raise FormatError(f"{path} has a malformed key block") from None

    def _add_key(self, kind: bytes, block: bytes) -> None:
        secret, member = block[:_SECRET_BYTES], block[_SECRET_BYTES:].decode()
        if not member:
            raise ValueError
        if kind == b"DIGEST":
            self._digest_keys.append((member, secret))
        else:
            key = X25519PrivateKey.from_private_bytes(secret)
            self._decryption_keys.append((key.public_key().public_bytes_raw()[:_KEY_ID_BYTES], key))

    def encrypt_payload(
        self, genesis: Genesis, signer: str, other_member: int, payload: Payload
    ) -> PaymentDetails:
        """Return the details that `signer` signs, with no remittance, in place of `payload`."""
        details, nonce = payload.details, secrets.token_bytes(_NONCE_BYTES)
        recipients = genesis.select_recipients(details.member, other_member)
        digest_key = self._select_digest_key(genesis.validators[details.member].name)
        slots, cipher = self._use_session(recipients)
        stream = compress_payload(payload)
        parts = (
            _FORMAT_VERSION,
            slots,
            nonce,
            _compute_digests(digest_key, nonce, payload),
            cipher.encrypt(nonce, stream, signer.encode()),
        )
        return replace(
            details,
            end_to_end_id="",
            debtor_name="",
            creditor_name="",
            attributes=(),
            sealed_payload=b"".join(parts),
        )

    def _select_digest_key(self, member: str) -> bytes:
        if not self._digest_keys:
            raise MissingKeyError(
                "this client has no digest key; use a credential that was issued from a key "
                "directory with the member's keyring, or pass that keyring to the Client"
            )
        return min(self._digest_keys, key=lambda entry: entry[0] != member)[1]

    def _use_session(self, recipients: tuple[bytes, bytes]) -> tuple[bytes, AESGCM]:
        session = self._sessions.get(recipients)
        if session is None or session[2] == _MAX_SESSION_USES:
            secret = AESGCM.generate_key(128)
            slots = b"".join(
                key[:_KEY_ID_BYTES]
                + _SUITE.encrypt(secret, X25519PublicKey.from_public_bytes(key), _HPKE_INFO)
                for key in recipients
            )
            session = slots, AESGCM(secret), 0
        slots, cipher, use_count = session
        self._sessions[recipients] = slots, cipher, use_count + 1
        return slots, cipher

    def decrypt_transaction(self, transaction: Transaction) -> Transaction:
        """Return `transaction` with its payload and that of its original, as far as readable."""
        if original := transaction.get_original():
            decrypted_original = self.decrypt_transaction(original)
            transaction = replace(transaction, decrypted_original=decrypted_original)
        header, envelope = transaction.details, _find_envelope(transaction)
        if header and envelope and (cipher := self._find_cipher(envelope[_SLOTS])):
            with contextlib.suppress(InvalidTag, ValueError, zlib.error):
                ciphertext, signer = envelope[_DIGESTS.stop :], transaction.body.payer.encode()
                stream = cipher.decrypt(envelope[_NONCE], ciphertext, signer)
                payload = decode_fields(decompress_bytes(stream, header), header)
                return transaction.attach_payload(payload)
        return transaction

    def _decrypt_session_key(self, slots: bytes) -> AESGCM | None:
        for slot in (slots[:_SLOT_BYTES], slots[_SLOT_BYTES:]):
            for key_id, key in self._decryption_keys:
                if slot.startswith(key_id):
                    with contextlib.suppress(InvalidTag, ValueError):
                        return AESGCM(_SUITE.decrypt(slot[_KEY_ID_BYTES:], key, _HPKE_INFO))
        return None

    def recognize_transaction(self, transaction: Transaction, expected: Payload) -> Transaction:
        """Return `transaction` with those parts of `expected` that its digests confirm.

        So a client without a decryption key recognizes its own payment.
        """
        header, envelope = transaction.details, _find_envelope(transaction)
        if not (header and envelope):
            return transaction
        for _, key in self._digest_keys:
            digests = _compute_digests(key, envelope[_NONCE], expected)
            if envelope[_DIGESTS].startswith(digests[:_DIGEST_BYTES]):
                details = decode_fields(expected.encode_fields(), header).details
                if digests != envelope[_DIGESTS]:
                    details = replace(details, attributes=list_content_attributes(details))
                return transaction.attach_payload(Payload(details, expected.remittance))
        return transaction


@functools.lru_cache(_MAX_CACHED_TRANSACTIONS)
def decode_transaction(encoding: bytes, keyring: Keyring | None) -> Transaction:
    """Parse and decrypt a transaction.

    The result can be a thousand times the size of `encoding`, so pages and blocks keep only that.
    """
    transaction = Transaction.decode_bytes(encoding)
    return keyring.decrypt_transaction(transaction) if keyring else transaction


def _find_envelope(transaction: Transaction) -> bytes | None:
    """A clear payload beside the sealed one makes the envelope malformed."""
    details = transaction.details
    if not (details and (envelope := details.sealed_payload)):
        return None
    is_valid = envelope.startswith(_FORMAT_VERSION) and len(envelope) >= _DIGESTS.stop
    return envelope if is_valid and Payload(details, transaction.remittance).is_empty() else None


def _compute_digests(key: bytes, nonce: bytes, payload: Payload) -> bytes:
    return b"".join(
        hmac.digest(key, domain + b"\0" + nonce + data, "sha256")[:_DIGEST_BYTES]
        for domain, data in zip(_DIGEST_DOMAINS, payload.encode_digest_inputs(), strict=True)
    )
