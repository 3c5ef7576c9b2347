"""The final log and its replay, against which every recorded answer is compared."""

import bisect
import collections
from dataclasses import dataclass, field

from vatrena.v1 import ledger_pb2

from .certificate import BlockRef, ExecutionHeader
from .change import Change
from .encoding import InvalidDataError, decode_value
from .genesis import Genesis
from .ledger import Ledger
from .log import Block, compute_result_header, verify_stream
from .payload import Keyring
from .payment_ids import IdWindow
from .proofs import Settlement
from .record import Event, Expectations, LogRead, Network
from .transaction import CHANGE_APPROVALS, FIRST_NON_CONSUMING_OUTCOME, Transaction, format_outcome


@dataclass(frozen=True)
class Violation:
    promise: str
    message: str


@dataclass
class Findings:
    violations: list[Violation] = field(default_factory=list)
    counts: collections.Counter[str] = field(default_factory=collections.Counter)
    max_block_interval_ms: int = 0
    """Between consecutive blocks with transactions, during the load."""
    """How much was compared, by kind."""

    def check_condition(self, condition: bool, promise: str, message: str) -> bool:
        if not condition:
            self.violations.append(Violation(promise, message))
        return condition


@dataclass(frozen=True)
class Entry:
    position: tuple[int, int, int]
    """The height, the index of the batch and the index of the transaction."""
    transaction: Transaction
    outcome: int


def describe_source(event: Event) -> str:
    validator = getattr(event, "validator", None)
    origin = "" if validator is None else f" from validator {validator}"
    return f"{event.client}{origin} at {event.time_s:.3f}"


def verify_log_read(read: LogRead, genesis: Genesis) -> tuple[list[Block], str]:
    """Return the blocks that `read` proves, and the defect at which it ended, if any."""
    blocks: list[Block] = []
    try:
        blocks.extend(verify_stream(read.items, read.from_height, read.content, genesis))
    except InvalidDataError as error:
        return blocks, str(error)
    return blocks, ""


class History:
    """The longest whole log that any validator served after the load."""

    def __init__(self, network: Network, final_reads: list[LogRead], expectations: Expectations):
        self.genesis = Genesis.parse_toml(network.genesis_toml)
        self.keyring = Keyring(network.keyring_pem)
        self.byzantine = set(expectations.byzantine)
        self.findings = Findings()
        self.ledger = Ledger(self.genesis, network.accounts_file)
        self.blocks: list[Block] = []
        self.log_end_ms: dict[int, int] = collections.defaultdict(int)
        """By validator, the last timestamp of its whole log."""
        self.result_headers: dict[int, ExecutionHeader] = {}
        self._state_roots: dict[int, bytes] = {}
        for read in final_reads:
            assert (read.from_height, read.content) == (1, ledger_pb2.LOG_CONTENT_OUTCOMES)
            if blocks := verify_log_read(read, self.genesis)[0]:
                end_ms = max(self.log_end_ms[read.validator], blocks[-1].header.timestamp_ms)
                self.log_end_ms[read.validator] = end_ms
                self.blocks = max(self.blocks, blocks, key=len)
        self.boundary_heights = [b.header.ref.height for b in self.blocks if b.header.change_digest]
        self.entries: list[Entry] = []
        """Each transaction of the log with a final outcome, in log order."""
        self._windows: list[IdWindow] = []
        self._retention_days = self.genesis.id_retention_days
        for block in self.blocks:
            self._replay_block(block)

    def get_block(self, height: int) -> Block | None:
        return self.blocks[height - 1] if 0 < height <= len(self.blocks) else None

    def find_window(self, timestamp_ms: int) -> IdWindow:
        """Return the window of the last block up to `timestamp_ms`."""
        count = bisect.bisect_right(self.blocks, timestamp_ms, key=lambda b: b.header.timestamp_ms)
        return self._windows[max(count - 1, 0)]

    def check_block_hash(self, height: int, block_hash: bytes, event: Event) -> bool:
        """Check that a certified block is in the final log."""
        source, block = describe_source(event), self.get_block(height)
        if block is None:
            message = f"{source}: block {height} is lost; the final log has {len(self.blocks)}"
            return self.findings.check_condition(False, "P1", message)
        return self.findings.check_condition(
            block.header.ref.hash == block_hash,
            "P2",
            f"{source}: block {height} is {block_hash.hex()}, "
            f"but {block.header.ref.hash.hex()} in the final log",
        )

    def check_epoch(self, height: int, epoch: int | None, event: Event) -> None:
        """Check that a certificate for `height` was signed in the epoch that contains it."""
        expected = bisect.bisect_left(self.boundary_heights, height)
        self.findings.check_condition(
            epoch in (None, expected),
            "P2",
            f"{describe_source(event)}: height {height} is certified in epoch {epoch}, "
            f"expected {expected}",
        )

    def check_block_ref(self, ref: BlockRef, event: Event) -> bool:
        self.check_epoch(ref.height, ref.epoch, event)
        return self.check_block_hash(ref.height, ref.hash, event)

    def check_state_header(self, header: ExecutionHeader, event: Event) -> bool:
        self.findings.check_condition(
            self._state_roots.setdefault(header.height, header.root) == header.root,
            "P6",
            f"{describe_source(event)}: a second certified state root at height {header.height}",
        )
        self.check_epoch(header.height, header.epoch, event)
        return header.height == 0 or self.check_block_hash(header.height, header.block_hash, event)

    def check_settlement(self, settlement: Settlement, event: Event) -> None:
        """Check that a valid settlement receipt is that of an execution of the replay."""
        header, transaction = settlement.header, settlement.transaction
        self.findings.counts["settlement receipts"] += 1
        if not self.check_block_hash(header.height, header.block_hash, event):
            return
        expected = [(item.height, item.outcome) for item in self.ledger.executions[transaction.id]]
        actual = (header.height, settlement.outcome)
        self.findings.check_condition(
            actual in expected and header == self.result_headers[header.height],
            "P6",
            f"{describe_source(event)}: the receipt of {transaction.get_identity()} has "
            f"height and outcome {actual}, expected one of {expected}",
        )

    def _apply_change(self, digest: bytes) -> None:
        approvals = (
            decode_value(execution.transaction.remittance, Change.read_from)
            for execution in self.ledger.log
            if execution.transaction.operation.kind in CHANGE_APPROVALS
        )
        self.ledger.epoch += 1
        change = next(item for item in approvals if item.digest == digest)
        retention_days = [self._retention_days, *change.retention_days][-1]
        if self._retention_days is None and retention_days is not None:
            self.ledger.renew_claims()
        self._retention_days = retention_days

    def _replay_block(self, block: Block) -> None:
        height, timestamp_ms = block.header.ref.height, block.header.timestamp_ms
        outcomes = bytearray()
        self.ledger.window = self.ledger.window.advance_to(timestamp_ms, self._retention_days)
        self._windows.append(self.ledger.window)
        for batch_index, batch in enumerate(block.batches):
            for index, item in enumerate(batch.transactions):
                self.findings.check_condition(
                    item.chain_id == self.genesis.chain_id and item.has_valid_signature(),
                    "P6",
                    f"block {height} has unauthorized transaction {item.id.hex()}",
                )
                lane = batch.header.lane
                outcome = self.ledger.execute_transaction(item, height, timestamp_ms, lane)
                self.findings.counts[f"outcome {format_outcome(outcome)}"] += 1
                outcomes.append(outcome)
                if outcome < FIRST_NON_CONSUMING_OUTCOME:
                    self.entries.append(Entry((height, batch_index, index), item, outcome))
        self.findings.check_condition(
            outcomes == block.outcomes,
            "P6",
            f"block {height} has certified outcomes {block.outcomes.hex()}, "
            f"but the replay gives {outcomes.hex()}",
        )
        header = compute_result_header(block.header, block.batches, bytes(outcomes))
        self.result_headers[height] = header
        if block.header.change_digest:
            self._apply_change(block.header.change_digest)
        self.findings.counts["blocks"] += 1
        self.findings.counts["transactions"] += len(outcomes)
