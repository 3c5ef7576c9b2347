"""A gRPC channel to one validator, authenticated by its key in the genesis file."""

import os
import queue
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, TypeVar, cast

import grpc
from cryptography import x509
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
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
_EPOCH_KEY = "vatrena-epoch"
_RECOVERY_KEY = "vatrena-recovery"
_MAX_STATED_DIGITS = 20
_SERVICE_PATH = "/vatrena.v1.Ledger/"
_MAX_CREDENTIAL_BYTES = 65_536
_MAX_FEED_PAGE_BYTES = 9 << 20
# The time after which the next address of a name is tried as well (RFC 8305, section 5).
_CONNECTION_ATTEMPT_DELAY_S = 0.25

_T = TypeVar("_T")
_Response = TypeVar("_Response", bound=Message)


def load_credential(path: str | os.PathLike[str]) -> bytes:
    """Return the certificate and the key of a credential file, in the strict PEM of gRPC."""
    with convert_file_errors(path) as file_path, file_path.open("rb") as file:
        content = file.read(_MAX_CREDENTIAL_BYTES)
    try:
        certificate = x509.load_pem_x509_certificate(content)
        private_key = load_pem_private_key(content, password=None)
    except (TypeError, ValueError) as error:
        raise FormatError(f"{path} does not hold a PEM certificate and a private key") from error
    if certificate.public_key() != private_key.public_key():
        raise FormatError(f"the private key in {path} does not match its certificate")
    key = private_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return certificate.public_bytes(Encoding.PEM) + key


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


def _race_calls(function: Callable[[str], _T], arguments: list[str], deadline_s: float) -> _T:
    """Return the first result of staggered calls. Each blocks, and so has its own thread."""
    results = queue.SimpleQueue[_T | Exception]()

    def store_result(argument: str) -> None:
        try:
            results.put(function(argument))
        except Exception as error:
            results.put(error)

    unstarted, failure_count = arguments[::-1], 0
    while (timeout_s := deadline_s - time.monotonic()) > 0:
        if unstarted:
            threading.Thread(target=store_result, args=[unstarted.pop()], daemon=True).start()
        with suppress(queue.Empty):
            result = results.get(timeout=min(timeout_s, _CONNECTION_ATTEMPT_DELAY_S))
            if not isinstance(result, Exception):
                return result
            if (failure_count := failure_count + 1) == len(arguments):
                raise result
    raise TimeoutError(f"no answer for {', '.join(arguments)}")


def _fetch_certificate(address: str, timeout_s: float) -> tuple[str, bytes]:
    """Return the gRPC target of the first IP address that answers, and its certificate."""
    deadline_s = time.monotonic() + timeout_s
    host, _, port = address.rpartition(":")

    def resolve_name(name: str) -> list[str]:
        entries = socket.getaddrinfo(name, port, type=socket.SOCK_STREAM)
        return [str(socket_address[0]) for *_, socket_address in entries]

    def fetch_from(ip_address: str) -> tuple[str, bytes]:
        pem = ssl.get_server_certificate((ip_address, int(port)), timeout=timeout_s)
        target = f"ipv6:[{ip_address}]" if ":" in ip_address else f"ipv4:{ip_address}"
        return f"{target}:{port}", pem.encode()

    ip_addresses = _race_calls(resolve_name, [host.strip("[]")], deadline_s)
    return _race_calls(fetch_from, ip_addresses, deadline_s)


def _check_endorsement(address: str, pem: bytes, key: bytes) -> None:
    """Fail unless the validator's `key` has signed the key of the self-signed certificate `pem`."""
    certificate = x509.load_pem_x509_certificate(pem)
    key_info = certificate.public_key().public_bytes(
        Encoding.DER, PublicFormat.SubjectPublicKeyInfo
    )
    for uri in _list_uris(certificate):
        signature = bytes.fromhex(uri.removeprefix(_ENDORSEMENT_PREFIX))
        if is_signed_by(key, _ENDORSEMENT_DOMAIN, key_info, signature):
            return
    raise VerificationError(f"the certificate of {address} is not endorsed by key {key.hex()}")


def _read_stated_number(call: Any, key: str) -> int:
    """Wait for the headers of a response, and return the value of `key` in them, or 0."""
    text = dict(call.initial_metadata() or ()).get(key, "0")
    return int(text) if len(text) <= _MAX_STATED_DIGITS and text.isdecimal() else 0


class Connection:
    """A validator generates its certificate at start, so discard a connection after a failure."""

    def __init__(
        self, address: str, key: bytes, timeout: float, credential: bytes | None = None
    ) -> None:
        """`credential` is the content of a credential file: a certificate and its key in PEM."""
        try:
            target, certificate = _fetch_certificate(address, timeout)
            _check_endorsement(address, certificate, key)
        except VerificationError:
            raise
        except Exception as error:
            # The X.509 parser raises unrelated exception types, and the server is not trusted.
            raise ConnectionError(f"cannot connect to {address}: {error}") from error
        self.node_key = key
        self._channel = grpc.secure_channel(
            target,
            grpc.ssl_channel_credentials(certificate, credential, credential),
            options=[
                ("grpc.ssl_target_name_override", _SERVER_NAME),
                # The certificate was fetched without a proxy.
                ("grpc.enable_http_proxy", 0),
                ("grpc.use_local_subchannel_pool", 1),
                ("grpc.max_receive_message_length", _MAX_FEED_PAGE_BYTES),
            ],
        )

        # Called with the epoch that the node states, before the answer to a read is returned.
        self.handle_epoch: Callable[[int], None] = lambda _: None
        # The epoch that the node stated when it opened the last stream of submissions.
        self.stream_epoch = 0
        # The number of the last recovery that the node stated in its last answer.
        self.stated_recovery = 0

    def close(self) -> None:
        self._channel.close()

    def call_method(
        self, method: str, request: Message, response_type: type[_Response], timeout: float
    ) -> _Response:
        call: Any = self._channel.unary_unary(
            _SERVICE_PATH + method, type(request).SerializeToString, response_type.FromString
        )
        response, status = call.with_call(request, timeout=timeout)
        self.stated_recovery = _read_stated_number(status, _RECOVERY_KEY)
        if method != "GetChanges":
            self.handle_epoch(_read_stated_number(status, _EPOCH_KEY))
        # gRPC returns `None` if the server ends the call with the status OK and no message.
        if response is None:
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
            # A log stream has no timeout, and its node ends it at a change.
            if timeout is not None:
                self.stream_epoch = _read_stated_number(responses, _EPOCH_KEY)
            yield responses
        finally:
            responses.cancel()
