"""Keys in a PKCS#11 token. This module needs the extra `vatrena[pkcs11]`."""

import getpass
import os
import threading
import tomllib
from typing import Self, cast

import pkcs11

from ._arguments import convert_file_errors
from .crypto import frame_message, is_signed_by
from .errors import FormatError, VatrenaError

_REFERENCE_HEADER = "# vatrena-token-key-1"

# A process logs in once per module and token, and a session serves one call at a time.
_sessions: dict[tuple[str, str], pkcs11.Session] = {}
_session_lock = threading.Lock()


class TokenError(VatrenaError):
    """The token refused a login or a signature, or lacks the key."""


def _read_private_file(path: str | os.PathLike[str]) -> str:
    with convert_file_errors(path) as file_path:
        mode = file_path.stat().st_mode & 0o777
        if mode & 0o077:
            raise FormatError(f"{path} has mode {mode:o}, expected 600")
        return file_path.read_text(encoding="utf-8")


def _read_pin(label: str, pin_file: str | None) -> str:
    if pin_file is None:
        return getpass.getpass(f"PIN of token {label!r}: ")
    return _read_private_file(pin_file).rstrip("\r\n")


class TokenKey:
    """An Ed25519 key that signs in a token. It can stand wherever a `SecretKey` can."""

    def __init__(self, public_key: bytes, private_key: pkcs11.SignMixin) -> None:
        self.public_key = public_key
        self._private_key = private_key

    @classmethod
    def load_file(cls, path: str | os.PathLike[str], pin: str | None = None) -> Self:
        """Read a key file that refers to a token, and log in.

        Without `pin`, the PIN is read from the token's `pin_file`, or else from the terminal.
        """
        text = _read_private_file(path)
        if not text.startswith(_REFERENCE_HEADER):
            raise FormatError(f"key file {path} must start with {_REFERENCE_HEADER!r}")
        try:
            table = tomllib.loads(text)
            public_key, key_id = bytes.fromhex(table["public_key"]), bytes.fromhex(table["id"])
            module, label = table["token"]["module"], table["token"]["label"]
        except (KeyError, TypeError, ValueError) as error:
            raise FormatError(f"malformed key file {path}: {error!r}") from error
        try:
            with _session_lock:
                if (module, label) not in _sessions:
                    token = pkcs11.lib(module).get_token(token_label=label)
                    pin = pin or _read_pin(label, table["token"].get("pin_file"))
                    _sessions[module, label] = token.open(user_pin=pin)
                private_key = _sessions[module, label].get_key(
                    pkcs11.ObjectClass.PRIVATE_KEY, pkcs11.KeyType.EC_EDWARDS, id=key_id
                )
        except pkcs11.PKCS11Error as error:
            raise TokenError(f"cannot use {path} with token {label!r}: {error!r}") from error
        return cls(public_key, cast(pkcs11.SignMixin, private_key))

    def sign_message(self, domain: str, message: bytes) -> bytes:
        """Return a verified signature, so that a wrong key fails before anything is sent."""
        try:
            with _session_lock:
                signature = self._private_key.sign(
                    frame_message(domain, message), mechanism=pkcs11.Mechanism.EDDSA
                )
        except pkcs11.PKCS11Error as error:
            raise TokenError(f"cannot sign with {self!r}: {error!r}") from error
        if not is_signed_by(self.public_key, domain, message, signature):
            raise TokenError(f"the token's signature is not valid for {self!r}")
        return signature

    def __repr__(self) -> str:
        return f"TokenKey(public_key={self.public_key.hex()})"
