"""A Byzantine API for one validator, which answers with valid receipts of other transactions.

It forwards each call to that validator. In the response it omits holders, adds unrelated ones, or
substitutes another receipt, with or without a shared payment id. Every proof verifies.
"""

import collections
import contextlib
import datetime
import random
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc
import vatrena
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from google.protobuf.message import Message
from vatrena._connection import Connection
from vatrena.v1 import ledger_pb2

from promise_check.encoding import Reader, sign_message
from promise_check.genesis import Genesis, Validator
from promise_check.keys import read_key_file
from promise_check.raw_client import connect_validator
from promise_check.transaction import is_duplicate

_MAX_CONCURRENT_CALLS = 256
_MAX_HOLDER_COUNT = 5
_FEED_TIMEOUT_S = 5
_RETRY_INTERVAL_S = 0.2
_SERVICE = ledger_pb2.DESCRIPTOR.services_by_name["Ledger"]


def _create_server_credentials(transport_key: bytes) -> grpc.ServerCredentials:
    """Return a certificate that `transport_key` endorses, as docs/formats.md specifies."""
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=vatrena")
    key_info = key.public_key().public_bytes(
        serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    )
    endorsement = sign_message(transport_key, "vatrena/1/api-certificate", key_info)
    uri = x509.UniformResourceIdentifier(f"vatrena:endorsement:{endorsement.hex()}")
    validity = datetime.datetime(2000, 1, 1), datetime.datetime(9999, 1, 1)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName("vatrena"), uri]), critical=False)
        .sign(key, hashes.SHA256())
    )
    pem = serialization.Encoding.PEM
    key_pem = key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return grpc.ssl_server_credentials([(key_pem, certificate.public_bytes(pem))])


class ReceiptStore:
    """The receipts of the log, by payment id and proof."""

    def __init__(self) -> None:
        self._receipts = collections.defaultdict[object, dict[bytes, ledger_pb2.Settlement]](dict)
        self._all_receipts: list[ledger_pb2.Settlement] = []
        self._lock = threading.Lock()

    def add_receipt(self, receipt: ledger_pb2.Settlement) -> None:
        with self._lock:
            self._all_receipts.append(receipt)
            for payment_id in _list_ids(receipt.transaction):
                self._receipts[payment_id][receipt.proof] = receipt

    def falsify_response(self, response: Any, submitted: bytes) -> None:
        """Replace the settlement of `response` or its holders, and print which."""
        settlement = response.settlement
        ids = _list_ids(settlement.transaction or submitted)
        with self._lock:
            related = {key: item for id_ in ids for key, item in self._receipts[id_].items()}
        substitutes = [item for proof, item in related.items() if proof != settlement.proof]
        if self._all_receipts and random.randrange(4) == 0:
            print("unrelated\n", end="", flush=True)
            settlement.CopyFrom(random.choice(self._all_receipts))
            return
        if not substitutes:
            return
        kind = "holders" if settlement.holders and random.randrange(2) else "receipt"
        print(f"{kind}\n", end="", flush=True)
        if kind == "receipt":
            settlement.CopyFrom(random.choice(substitutes))
        if is_duplicate(settlement.proof[0]):
            executed = [item for item in related.values() if not is_duplicate(item.proof[0])]
            holders = [item for item in executed if random.randrange(3)]
            del settlement.holders[:]
            settlement.holders.extend(holders[:_MAX_HOLDER_COUNT])


def _list_ids(transaction: bytes) -> set[object]:
    """Return the ids of `transaction` and of its original, without their member or namespace."""
    decoded = vatrena.Transaction.decode_bytes(transaction)
    originals = filter(None, [decoded.details.original if decoded.details else None])
    details = [decoded.details, *(_decode_original(data).details for data in originals)]
    return {payment_id for item in details if item for payment_id in item.list_ids()}


def _decode_original(data: bytes) -> vatrena.Transaction:
    return vatrena.Transaction.decode_bytes(Reader(data).read_prefixed_bytes())


class LyingNode(grpc.GenericRpcHandler):
    def __init__(self, validator: Validator, credential_path: Path) -> None:
        self._validator, self._credential_path = validator, credential_path
        self._connection: Connection | None = None
        self._store = ReceiptStore()

    def collect_receipts(self, member: int) -> None:
        """Follow the feed of `member` without end."""
        request = ledger_pb2.GetFeedRequest(member=member, waits=True)
        while True:
            try:
                page = self._connect_upstream().call_method(
                    "GetFeed", request, ledger_pb2.GetFeedResponse, _FEED_TIMEOUT_S
                )
            except (grpc.RpcError, OSError):
                self._connection = None
                time.sleep(_RETRY_INTERVAL_S)
                continue
            certificate = b""
            for entry in page.entries:
                entry.certificate = certificate = entry.certificate or certificate
                self._store.add_receipt(entry)
            request.start.CopyFrom(page.ranges[-1].end)

    def _connect_upstream(self) -> Connection:
        connection = self._connection or connect_validator(self._validator, self._credential_path)
        self._connection = connection
        return connection

    def service(self, handler_call_details: grpc.HandlerCallDetails) -> Any:
        method = _SERVICE.methods_by_name[handler_call_details.method.rpartition("/")[2]]
        response_type = getattr(ledger_pb2, method.output_type.name)

        def handle_call(requests: Iterator[Any], context: grpc.ServicerContext) -> Iterator[Any]:
            try:
                yield from self._forward_call(method.name, requests, response_type, context)
            except (grpc.RpcError, OSError) as error:
                code = error.code() if isinstance(error, grpc.Call) else grpc.StatusCode.UNAVAILABLE
                if code is grpc.StatusCode.UNAVAILABLE:
                    self._connection = None
                context.abort(code, str(error))

        return grpc.stream_stream_rpc_method_handler(
            handle_call,
            getattr(ledger_pb2, method.input_type.name).FromString,
            response_type.SerializeToString,
        )

    def _forward_call(
        self,
        method_name: str,
        requests: Iterator[Any],
        response_type: Any,
        context: grpc.ServicerContext,
    ) -> Iterator[Message]:
        submitted: dict[int, bytes] = {}

        def record_requests() -> Iterator[Message]:
            with contextlib.suppress(grpc.RpcError):
                for request in requests:
                    for item in getattr(request, "requests", [request]):
                        if isinstance(item, ledger_pb2.SubmitRequest):
                            submitted[item.tag] = item.transaction
                        elif isinstance(item, ledger_pb2.GetSettlementRequest):
                            item.ClearField("known_certificates")
                    yield request

        connection = self._connect_upstream()
        call: Any
        with connection.open_stream(method_name, record_requests(), response_type, None) as call:
            context.add_callback(call.cancel)
            context.send_initial_metadata(call.initial_metadata() or ())
            for response in call:
                for item in getattr(response, "responses", [response]):
                    if method_name != "ReadLog" and _has_outcome(item):
                        transaction = submitted.get(getattr(item, "tag", 0), b"")
                        self._store.falsify_response(item, transaction)
                yield response


def _has_outcome(response: Message) -> bool:
    return any(
        field.name in ("settlement", "non_final_outcome") for field, _ in response.ListFields()
    )


def run_server(member_directory: Path, credential_path: Path, port: int) -> None:
    """Serve the API with TLS on `port`, and without on the next one, until standard input ends."""
    genesis = Genesis.parse_toml((member_directory / "genesis.toml").read_text())
    validator = next(item for item in genesis.validators if item.name == member_directory.name)
    node = LyingNode(validator, credential_path)
    for member in range(len(genesis.validators)):
        threading.Thread(target=node.collect_receipts, args=[member], daemon=True).start()
    server = grpc.server(ThreadPoolExecutor(_MAX_CONCURRENT_CALLS), [node])
    credentials = _create_server_credentials(read_key_file(member_directory / "transport.key"))
    server.add_secure_port(f"127.0.0.1:{port}", credentials)
    server.add_insecure_port(f"127.0.0.1:{port + 1}")
    server.start()
    sys.stdin.read()
    server.stop(grace=None)


if __name__ == "__main__":
    run_server(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]))
