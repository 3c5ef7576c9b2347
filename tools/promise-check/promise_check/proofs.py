"""Receipts and account proofs."""

import itertools
from dataclasses import dataclass, field

from vatrena.v1 import ledger_pb2

from .certificate import (
    RESULT_DOMAIN,
    STATE_DOMAIN,
    BlockRef,
    ExecutionHeader,
    read_execution_certificate,
    read_execution_header,
    verify_commit_certificate,
    verify_result_certificate,
)
from .change import Change
from .encoding import MerklePath, Reader, decode_value, hash_message, require_condition
from .genesis import Genesis
from .ledger import Account, Role
from .log import BatchHeader, BlockHeader, LaneEntry
from .transaction import FIRST_NON_CONSUMING_OUTCOME, Transaction

_SETTLEMENT_FILE_PREFIX = b"VATRENA-RECEIPT\x01\x01"
_LATER_EPOCH_FILE_PREFIX = b"VATRENA-RECEIPT\x02\x01"


@dataclass(frozen=True)
class Settlement:
    transaction: Transaction
    outcome: int
    header: ExecutionHeader


@dataclass(frozen=True)
class ProvenAccount:
    name: str
    account: Account
    used_ranges: list[tuple[int, int]] | None
    header: ExecutionHeader


@dataclass
class ReceiptVerifier:
    """Verifies the receipts of one stream, which sends each certificate only once."""

    genesis: Genesis
    _certified: set[BlockRef | ExecutionHeader] = field(default_factory=set)

    def verify_commit(self, message: ledger_pb2.Commit, transaction: Transaction) -> BlockRef:
        """Return the block that contains `transaction`."""
        if message.certificate:
            self._certified.add(verify_commit_certificate(message.certificate, self.genesis))
        blocks = decode_value(message.proof, lambda reader: _read_commit_proof(reader, transaction))
        self._require_certified(blocks[-1].ref, transaction)
        return blocks[0].ref

    def verify_settlement(
        self, message: ledger_pb2.Settlement, submitted: Transaction | None = None
    ) -> Settlement:
        if message.certificate:
            self._certified.add(verify_result_certificate(message.certificate, self.genesis))
        if message.transaction or submitted is None:
            transaction = Transaction.decode_bytes(message.transaction)
        else:
            transaction = submitted
        settlement = decode_value(
            message.proof, lambda reader: _read_settlement_proof(reader, transaction)
        )
        self._require_certified(settlement.header, transaction)
        return settlement

    def verify_settlement_file(self, data: bytes) -> Settlement:
        def read_receipt(reader: Reader) -> Settlement:
            prefix = reader.read_bytes(len(_SETTLEMENT_FILE_PREFIX))
            has_changes = prefix == _LATER_EPOCH_FILE_PREFIX
            require_condition(
                has_changes or prefix == _SETTLEMENT_FILE_PREFIX, f"invalid prefix {prefix!r}"
            )
            transaction = Transaction.decode_bytes(reader.read_prefixed_bytes())
            settlement = _read_settlement_proof(reader, transaction)
            header = read_execution_certificate(reader, self.genesis, RESULT_DOMAIN)
            self._certified.add(header)
            boundaries = (
                reader.read_list(lambda r: _read_certified_change(r, self.genesis))
                if has_changes
                else []
            )
            epoch = sum(height < header.height for height in boundaries)
            require_condition(
                header.epoch == epoch, f"a receipt of epoch {header.epoch} follows {epoch} changes"
            )
            return settlement

        settlement = decode_value(data, read_receipt)
        self._require_certified(settlement.header, settlement.transaction)
        return settlement

    def _require_certified(
        self, statement: BlockRef | ExecutionHeader, transaction: Transaction
    ) -> None:
        require_condition(
            statement in self._certified, f"no certificate was sent for height {statement.height}"
        )
        require_condition(
            transaction.chain_id == self.genesis.chain_id and transaction.has_valid_signature(),
            "the transaction has a wrong chain id or an invalid signature",
        )


def _read_certified_change(reader: Reader, genesis: Genesis) -> int:
    """Verify a change, and return the height of its boundary block."""
    change = Change.read_from(reader)
    boundary = BlockHeader.read_from(reader)
    results = read_execution_certificate(reader, genesis, RESULT_DOMAIN)
    require_condition(
        (change.chain_id, change.digest) == (genesis.chain_id, boundary.change_digest)
        and (results.epoch, results.block_hash) == (change.epoch - 1, boundary.ref.hash),
        f"the change to epoch {change.epoch} is not certified",
    )
    return boundary.ref.height


def _read_commit_proof(reader: Reader, transaction: Transaction) -> list[BlockHeader]:
    transaction_path = MerklePath.read_from(reader)
    batches = reader.read_list(BatchHeader.read_from)
    entry, lane_path = LaneEntry.read_from(reader), MerklePath.read_from(reader)
    blocks = reader.read_list(lambda r: BlockHeader.read_from(r, is_summary=True))
    entry.verify_batches(lane_path.index, batches)
    root = transaction_path.compute_root(transaction.id + transaction.signature)
    require_condition(root == batches[0].transactions_root, "invalid transaction path")
    require_condition(
        bool(blocks) and lane_path.compute_root(entry.encode_bytes()) == blocks[0].lanes_root,
        "invalid lane path",
    )
    require_condition(
        all(child.parent == parent.ref.hash for parent, child in itertools.pairwise(blocks)),
        "the blocks are not a hash chain",
    )
    return blocks


def _read_settlement_proof(reader: Reader, transaction: Transaction) -> Settlement:
    outcome = reader.read_integer(1)
    result_path, batch_path = MerklePath.read_from(reader), MerklePath.read_from(reader)
    header = read_execution_header(reader)
    require_condition(outcome < FIRST_NON_CONSUMING_OUTCOME, f"outcome {outcome} has no receipt")
    batch_root = result_path.compute_root(transaction.id + bytes([outcome]))
    require_condition(batch_path.compute_root(batch_root) == header.root, "invalid result path")
    return Settlement(transaction, outcome, header)


def verify_account_proof(data: bytes, genesis: Genesis) -> ProvenAccount:
    def read_proof(reader: Reader) -> ProvenAccount:
        name, account = reader.read_name(), _read_account(reader)
        sequences_digest = reader.read_digest()
        leaf = reader.get_bytes_since(0)
        used_ranges = _read_sequences(reader, sequences_digest) if reader.read_bool() else None
        root = MerklePath.read_from(reader).compute_root(leaf)
        header = read_execution_certificate(reader, genesis, STATE_DOMAIN)
        require_condition(root == header.root, f"invalid path of account {name}")
        return ProvenAccount(name, account, used_ranges, header)

    return decode_value(data, read_proof)


def _read_account(reader: Reader) -> Account:
    tag = reader.read_integer(1)
    require_condition(tag < len(Role), f"unknown role tag {tag}")
    role = Role(tag)
    return Account(
        role=role,
        member=None if role is Role.ISSUER else reader.read_integer(2),
        currency="" if role is Role.MEMBER else reader.read_code(),
        key=reader.read_digest(),
        balance=reader.read_integer(signed=True),
        credit_limit=reader.read_integer(),
        is_frozen=_read_status(reader),
    )


def _read_status(reader: Reader) -> bool:
    """Return whether the account is frozen. A member's record or a salt is skipped."""

    def read_profile(reader: Reader) -> None:
        reader.read_name()
        for _ in ("routing_ids", "account_prefixes"):
            reader.read_list(Reader.read_string)
        reader.read_integer(4)

    tag = reader.read_integer(1)
    require_condition(tag <= 3, f"unknown status tag {tag}")
    if tag == 3:
        is_frozen = reader.read_bool()
        reader.read_integer(16)
        return is_frozen
    if tag == 2:
        reader.read_option(lambda r: r.read_list(read_profile))
        reader.read_option(Reader.read_digest)
        reader.read_list(Reader.read_integer)
    return tag == 1


def _read_sequences(reader: Reader, expected_digest: bytes) -> list[tuple[int, int]]:
    def read_range(reader: Reader) -> tuple[int, int]:
        return reader.read_integer(), reader.read_integer()

    start = reader.offset
    reader.read_integer(), reader.read_integer(4)
    ranges = [read_range(reader)] if reader.read_bool() else []
    page_count = reader.read_integer(4)
    preimage = reader.get_bytes_since(start)
    for _ in range(page_count):
        page_start = reader.offset
        ranges += reader.read_list(read_range)
        preimage += hash_message("vatrena/1/sequence-page", reader.get_bytes_since(page_start))
    digest = hash_message("vatrena/1/sequences", preimage)
    require_condition(digest == expected_digest, "the sequences do not match their digest")
    return sorted(ranges)
