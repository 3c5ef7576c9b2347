"""A gRPC channel to one validator, authenticated by its key in the genesis file."""

import os
import ssl
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, TypeVar, cast

import grpc
from cryptography import x509
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    PublicFormat,
    load_pem_private_key,
)
from google.protobuf.message import Message

from ._arguments import convert_file_errors
from ._borsh import AccountName, Reader
from .crypto import is_signed_by
from .errors import FormatError, VerificationError

_SERVER_NAME = "vatrena"
_ENDORSEMENT_DOMAIN = "vatrena/1/api-certificate"
_ENDORSEMENT_PREFIX = "vatrena:endorsement:"
_GRANT_PREFIX = "vatrena:credential:"
_CHAIN_ID_BYTES = 32
_SERVICE_PATH = "/vatrena.v1.Ledger/"
_MAX_CREDENTIAL_BYTES = 65_536
_MAX_FEED_PAGE_BYTES = 9 << 20

_Response = TypeVar("_Response", bound=Message)


def load_credential(path: str | os.PathLike[str]) -> bytes:
    """Return the content of a credential file. gRPC would report a bad one only in its log."""
    with convert_file_errors(path) as file_path, file_path.open("rb") as file:
        content = file.read(_MAX_CREDENTIAL_BYTES)
    try:
        certificate = x509.load_pem_x509_certificate(content)
        private_key = load_pem_private_key(content, password=None)
    except (TypeError, ValueError) as error:
        raise FormatError(f"{path} does not hold a PEM certificate and a private key") from error
    if certificate.public_key() != private_key.public_key():
        raise FormatError(f"the private key in {path} does not match its certificate")
    return content


def parse_credential_member(credential: bytes) -> str:
    """Return the name of the member that the grant of `credential` states, unverified."""
    for uri in _list_uris(x509.load_pem_x509_certificate(credential)):
        if uri.startswith(_GRANT_PREFIX):
            with suppress(ValueError):
                grant = bytes.fromhex(uri.removeprefix(_GRANT_PREFIX))
                return str(Reader(grant[_CHAIN_ID_BYTES:]).read_value(AccountName))
    raise FormatError(f"the credential has no valid {_GRANT_PREFIX} URI")


def _list_uris(certificate: x509.Certificate) -> list[str]:
    return [
        uri
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for uri in extension.value.get_values_for_type(x509.UniformResourceIdentifier)
    ]


def _fetch_endorsed_certificate(address: str, key: bytes, timeout: float) -> bytes:
    """Return the server's self-signed certificate, if the validator's `key` has signed its key."""
    host, _, port = address.rpartition(":")
    pem = ssl.get_server_certificate((host.strip("[]"), int(port)), timeout=timeout).encode()
    certificate = x509.load_pem_x509_certificate(pem)
    key_info = certificate.public_key().public_bytes(
        Encoding.DER, PublicFormat.SubjectPublicKeyInfo
    )
    for uri in _list_uris(certificate):
        signature = bytes.fromhex(uri.removeprefix(_ENDORSEMENT_PREFIX))
        if is_signed_by(key, _ENDORSEMENT_DOMAIN, key_info, signature):
            return pem
    raise VerificationError(f"the certificate of {address} is not endorsed by key {key.hex()}")


class Connection:
    """A validator generates its certificate at start, so discard a connection after a failure."""

    def __init__(
        self, address: str, key: bytes, timeout: float, credential: bytes | None = None
    ) -> None:
        """`credential` is the content of a credential file: a certificate and its key in PEM."""
        try:
            certificate = _fetch_endorsed_certificate(address, key, timeout)
        except VerificationError:
            raise
        except Exception as error:
            # The X.509 parser raises unrelated exception types, and the server is not trusted.
            raise ConnectionError(f"cannot connect to {address}: {error}") from error
        self._channel = grpc.secure_channel(
            address,
            grpc.ssl_channel_credentials(certificate, credential, credential),
            options=[
                ("grpc.ssl_target_name_override", _SERVER_NAME),
                # The certificate was fetched without a proxy.
                ("grpc.enable_http_proxy", 0),
                ("grpc.use_local_subchannel_pool", 1),
                ("grpc.max_receive_message_length", _MAX_FEED_PAGE_BYTES),
            ],
        )

    def close(self) -> None:
        self._channel.close()

    def call_method(
        self, method: str, request: Message, response_type: type[_Response], timeout: float
    ) -> _Response:
        call: Any = self._channel.unary_unary(
            _SERVICE_PATH + method, type(request).SerializeToString, response_type.FromString
        )
        # gRPC returns `None` if the server ends the call with the status OK and no message.
        if (response := call(request, timeout=timeout)) is None:
            raise VerificationError(f"the answer to {method} has no message")
        return cast(_Response, response)

    @contextmanager
    def limit_duration(self, timeout_s: float) -> Iterator[None]:
        """Close the connection and raise `TimeoutError` if the block takes over `timeout_s`."""
        is_expired = threading.Event()

        def close_expired() -> None:
            is_expired.set()
            self.close()

        timer = threading.Timer(timeout_s, close_expired)
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()
            if is_expired.is_set():
                raise TimeoutError(f"no complete answer within {timeout_s:.1f} s")

    @contextmanager
    def open_stream(
        self,
        method: str,
        requests: Iterable[Message],
        response_type: type[_Response],
        timeout: float | None,
    ) -> Iterator[Iterator[_Response]]:
        """Send `requests` and yield the responses. Leaving the block cancels the call."""
        call: Any = self._channel.stream_stream(
            _SERVICE_PATH + method,
            lambda request: cast(Message, request).SerializeToString(),
            response_type.FromString,
        )
        responses = call(iter(requests), timeout=timeout)
        try:
            yield responses
        finally:
            responses.cancel()
