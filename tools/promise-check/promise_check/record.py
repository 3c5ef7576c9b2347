"""The record: JSON lines of events, in the order in which each client observed them.

Records may be concatenated. Within one, a long byte string appears once and then by digest.
"""

import base64
import gzip
import hashlib
import json
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

FORMAT_VERSION = 1
COLLECTOR = "collector"
"""The client that opens the accounts, and reads the final state."""
_MAX_REPEATED_BYTES = 512

Status = Literal["final", "unknown", "error"]


@dataclass(frozen=True, kw_only=True)
class Event:
    client: str = ""
    time_s: float = field(default_factory=time.time)


@dataclass(frozen=True)
class Network(Event):
    genesis_toml: str
    accounts_file: bytes
    keyring_pem: str
    """The decryption keys of the members whose customers pay."""
    format_version: int = FORMAT_VERSION


@dataclass(frozen=True)
class Submission(Event):
    """One copy of a transaction, sent on a `Submit` stream."""

    validator: int
    stream: int
    tag: int
    transaction: bytes


@dataclass(frozen=True)
class SubmitAnswer(Event):
    validator: int
    stream: int
    response: bytes


@dataclass(frozen=True)
class SettlementExpected(Event):
    """The client resends this authorized transaction until it has a settlement receipt."""

    transaction: bytes


@dataclass(frozen=True)
class UnaryRead(Event):
    """A gRPC call that succeeded, or one page of a feed's stream, with its protobuf messages."""

    validator: int
    method: str
    request: bytes
    response: bytes


@dataclass(frozen=True)
class LogRead(Event):
    validator: int
    from_height: int
    content: int
    items: list[bytes]


@dataclass(frozen=True)
class ForbiddenCall(Event):
    """A call without a credential, or outside its scope, with the name of its gRPC status."""

    validator: int
    method: str
    has_credential: bool
    status: str


@dataclass(frozen=True)
class FinalCollection(Event):
    """After the load, every validator is asked for a payment, `accounts` and its whole log."""

    accounts: list[str]
    log_end_ms: int


@dataclass(frozen=True)
class Instruction:
    payer: str
    sequence: int
    payee: str
    amount: int
    remittance: str


@dataclass(frozen=True)
class PaymentCall(Event):
    """This and the other `*Call` events are what the CLI or the Python library reported."""

    instruction: Instruction
    status: Status
    outcome: str = ""
    """The outcome's name if `status` is final, else the error message."""
    height: int = 0
    receipt_file: bytes = b""


@dataclass(frozen=True)
class PaymentFileCall(Event):
    """One run of `pay-file`, in which each row pays 1 minor unit."""

    payer: str
    remittances: list[str]
    exit_code: int


@dataclass(frozen=True)
class BalanceCall(Event):
    account: str
    balance: int | None
    """`None` if the client reported that the account does not exist."""
    height: int = 0


@dataclass(frozen=True)
class LookupCall(Event):
    payer: str
    sequence: int
    receipt_file: bytes
    """Empty if the client reported that the sequence is unused."""


@dataclass(frozen=True)
class LogCall(Event):
    from_height: int
    blocks: list[list[Any]]
    """Height, hash, and the outcome names of the block's transactions."""
    is_complete: bool
    """Whether the client claimed to have reached the head."""


@dataclass(frozen=True)
class Expectations(Event):
    """What only the operator of the faults knows."""

    byzantine: list[int] = field(default_factory=list)
    left_down: list[int] = field(default_factory=list)
    stable_view_since_ms: int | None = None
    """The time from which only bulk links were slow."""
    exceeds_delta: bool = False
    load_end_ms: int = 0
    """Later blocks do not count toward the longest interval between blocks."""


@dataclass(frozen=True)
class ValidatorReport(Event):
    """What the operator of a validator saw during the run, and on its disk afterwards."""

    validator: int
    unexpected_exit: str | None
    last_phase: str
    breach_count: int
    audit_error: str
    audit_height: int
    audit_block_hash: bytes


_TYPES: dict[str, type] = {kind.__name__: kind for kind in (*Event.__subclasses__(), Instruction)}


class RecordWriter:
    """Appends the events of `client` to the file at `path`. Thread-safe."""

    def __init__(self, path: Path, client: str) -> None:
        self._client = client
        self._file = gzip.open(path, "at", compresslevel=1)  # noqa: SIM115
        self._lock = threading.Lock()
        self._written_digests: set[str] = set()

    def write_event(self, event: Event) -> None:
        with self._lock:
            fields = self._convert_value(event) | {"client": self._client}
            self._file.write(json.dumps(fields, default=self._convert_value) + "\n")

    def close(self) -> None:
        with self._lock:
            self._file.close()

    def _convert_value(self, value: object) -> dict[str, Any]:
        if not isinstance(value, bytes):
            return {"type": type(value).__name__, **vars(value)}
        if len(value) <= _MAX_REPEATED_BYTES:
            return {"base64": base64.b64encode(value).decode()}
        digest = hashlib.sha256(value).hexdigest()
        if digest in self._written_digests:
            return {"sha256": digest}
        self._written_digests.add(digest)
        return {"sha256": digest, "base64": base64.b64encode(value).decode()}


def read_record(path: Path) -> list[Event]:
    byte_strings: dict[str, bytes] = {}

    def convert_object(fields: dict[str, Any]) -> object:
        if "type" in fields:
            return _TYPES[fields.pop("type")](**fields)
        if "base64" not in fields:
            return byte_strings[fields["sha256"]]
        value = base64.b64decode(fields["base64"])
        return byte_strings.setdefault(fields["sha256"], value) if "sha256" in fields else value

    with gzip.open(path, "rt") as file:
        return [json.loads(line, object_hook=convert_object) for line in file]
