"""Makes calls that P10 forbids, at random validators, also while they start and catch up."""

import contextlib
import random
import time
from collections.abc import Iterator
from pathlib import Path

import grpc
from google.protobuf.message import Message
from vatrena._connection import Connection
from vatrena.v1 import ledger_pb2

from .record import ForbiddenCall
from .transaction import Kind, Operation
from .wallet import Wallet

_CALL_INTERVAL_S = 0.1
_TIMEOUT_S = 1.0


def generate_forbidden_calls(
    wallet: Wallet, submitter_path: Path, end_time_s: float
) -> Iterator[ForbiddenCall]:
    """Read without a credential or with only the scope `submit`, and submit without one."""
    *_, payee, payer = wallet.list_accounts()
    payment = Operation(Kind.PAY, payee, 1, wallet.genesis.currencies[0].code)
    reads: list[tuple[str, Message]] = [
        ("GetAccount", ledger_pb2.GetAccountRequest(name=payer)),
        ("GetFeed", ledger_pb2.GetFeedRequest(account=payer)),
        ("GetSettlement", ledger_pb2.GetSettlementRequest(payer=payer, sequence=1)),
        (
            "ReadLog",
            ledger_pb2.ReadLogRequest(from_height=1, content=ledger_pb2.LOG_CONTENT_OUTCOMES),
        ),
    ]
    submission = ledger_pb2.SubmitRequest(transaction=wallet.sign_operation(payer, payment))
    calls = [
        (credential, *read) for credential in (None, submitter_path.read_bytes()) for read in reads
    ]
    calls.append((None, "Submit", submission))
    while time.time() < end_time_s:
        time.sleep(_CALL_INTERVAL_S)
        credential, method, request = random.choice(calls)
        validator = random.randrange(len(wallet.genesis.validators))
        entry = wallet.genesis.validators[validator]
        key = entry.transport_key or entry.key
        response_type = getattr(ledger_pb2, f"{method}Response")
        try:
            with (
                contextlib.closing(
                    Connection(entry.api_address, key, _TIMEOUT_S, credential)
                ) as connection,
                connection.open_stream(method, [request], response_type, _TIMEOUT_S) as responses,
            ):
                next(iter(responses))
            status = grpc.StatusCode.OK
        except grpc.RpcError as error:
            status = error.code()
        except OSError:
            continue
        yield ForbiddenCall(validator, method, credential is not None, status.name)
