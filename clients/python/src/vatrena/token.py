"""Keys in a PKCS#11 token. This module needs the extra `vatrena[pkcs11]`."""

import contextlib
import getpass
import os
import threading
import tomllib
from collections.abc import Callable
from typing import Self, TypeVar, cast

import pkcs11

from ._arguments import convert_file_errors
from .crypto import frame_message, is_signed_by
from .errors import FormatError, VatrenaError

_REFERENCE_HEADER = "# vatrena-token-key-1"
_PIN_ERRORS = (pkcs11.PinIncorrect, pkcs11.PinInvalid, pkcs11.PinLenRange, pkcs11.PinLocked)

_T = TypeVar("_T")

# A session serves one call at a time.
_session_lock = threading.Lock()


class TokenError(VatrenaError):
    """The token refused a login or a signature, or lacks the key."""


def _read_private_file(path: str | os.PathLike[str]) -> str:
    with convert_file_errors(path) as file_path:
        metadata = file_path.stat()
        mode = metadata.st_mode & 0o777
        # Kubernetes gives a Secret to root, and opens the files of a volume to the owner's group.
        has_own_group = metadata.st_uid == metadata.st_gid
        group_bits = 0o040 if metadata.st_uid == 0 else 0o060 if has_own_group else 0
        if mode & 0o077 & ~group_bits:
            raise FormatError(f"{path} has mode {mode:o}, expected 600, or 440 if root owns it")
        return file_path.read_text(encoding="utf-8-sig")


class _Login:
    """The one session of this process with a token. It is reopened when the token drops it."""

    def __init__(self, module: str, label: str) -> None:
        self._module, self._label = module, label
        self.pin: str | None = None
        self.pin_file: str | None = None
        # Another attempt with a refused PIN could lock the token.
        self._refused_pin: str | None = None
        self._session: pkcs11.Session | None = None
        self._keys: dict[bytes, pkcs11.SignMixin] = {}

    def use_key(self, key_id: bytes, operation: Callable[[pkcs11.SignMixin], _T]) -> _T:
        """Run `operation`. After a failure, try a new session, and then a reinitialized module.

        A module may keep a lost connection to its device, or an old list of slots, until then.
        """
        with _session_lock:
            if self._session is not None:
                with contextlib.suppress(pkcs11.PKCS11Error):
                    return operation(self._find_key(self._session, key_id))
            try:
                return operation(self._find_key(self._replace_session(), key_id))
            except (*_PIN_ERRORS, pkcs11.NoSuchKey):
                raise
            except pkcs11.PKCS11Error:
                self._finalize_module()
            return operation(self._find_key(self._replace_session(), key_id))

    def _close_session(self) -> None:
        if self._session is not None:
            with contextlib.suppress(pkcs11.PKCS11Error):
                self._session.close()
        self._session, self._keys = None, {}

    def _replace_session(self) -> pkcs11.Session:
        self._close_session()
        self._session = self._open_session()
        return self._session

    def _finalize_module(self) -> None:
        """End every session of the module. The next `pkcs11.lib` initializes it again."""
        for login in _logins.values():
            if login._module == self._module:
                login._close_session()
        with contextlib.suppress(pkcs11.PKCS11Error):
            pkcs11.lib(self._module).finalize()

    def _find_key(self, session: pkcs11.Session, key_id: bytes) -> pkcs11.SignMixin:
        if key_id not in self._keys:
            object_class, key_type = pkcs11.ObjectClass.PRIVATE_KEY, pkcs11.KeyType.EC_EDWARDS
            key = session.get_key(object_class, key_type, id=key_id)
            self._keys[key_id] = cast(pkcs11.SignMixin, key)
        return self._keys[key_id]

    def _open_session(self) -> pkcs11.Session:
        token = pkcs11.lib(self._module).get_token(token_label=self._label)
        pin = self._read_pin()
        if pin == self._refused_pin:
            raise TokenError(f"token {self._label!r} has already refused this PIN")
        try:
            return token.open(user_pin=pin)
        except pkcs11.UserAlreadyLoggedIn:
            return token.open()
        except _PIN_ERRORS:
            self.pin, self._refused_pin = None, pin
            raise

    def _read_pin(self) -> str:
        if self.pin is None and self.pin_file is not None:
            return _read_private_file(self.pin_file).rstrip("\r\n")
        self.pin = self.pin or getpass.getpass(f"PIN of token {self._label!r}: ")
        return self.pin


_logins: dict[tuple[str, str], _Login] = {}


class TokenKey:
    """An Ed25519 key that signs in a token. It can stand wherever a `SecretKey` can."""

    def __init__(self, public_key: bytes, key_id: bytes, login: _Login) -> None:
        self.public_key = public_key
        self._key_id, self._login = key_id, login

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
        login = _logins.setdefault((module, label), _Login(module, label))
        login.pin, login.pin_file = pin or login.pin, table["token"].get("pin_file")
        try:
            return login.use_key(key_id, lambda _: cls(public_key, key_id, login))
        except pkcs11.PKCS11Error as error:
            raise TokenError(f"cannot use {path} with token {label!r}: {error!r}") from error

    def sign_message(self, domain: str, message: bytes) -> bytes:
        """Return a verified signature, so that a wrong key fails before anything is sent."""
        data = frame_message(domain, message)
        try:
            signature = self._login.use_key(
                self._key_id, lambda key: key.sign(data, mechanism=pkcs11.Mechanism.EDDSA)
            )
        except pkcs11.PKCS11Error as error:
            raise TokenError(f"cannot sign with {self!r}: {error!r}") from error
        if not is_signed_by(self.public_key, domain, message, signature):
            raise TokenError(f"the token's signature is not valid for {self!r}")
        return signature

    def __repr__(self) -> str:
        return f"TokenKey(public_key={self.public_key.hex()})"
