"""Receipts, which are verifiable with the genesis file alone."""

import itertools
from dataclasses import dataclass

from ._arguments import check_type
from ._borsh import decode_value, encode_value
from ._details_codec import needs_certificate
from .block import BatchHeader, BlockSummary, LaneEntry
from .certificate import (
    CommitCertificate,
    ResultCertificate,
    find_signing_epoch,
    verify_certificate,
)
from .change import CertifiedChange, apply_changes
from .errors import FormatError, VerificationError
from .genesis import Genesis
from .merkle import MerklePath
from .outcome import Outcome, SettlementProof
from .payment import FollowUp
from .transaction import EmbeddedTransaction, Recall, RefuseRecall, Reserve, Return, Transaction

_FILE_PREFIX = b"VATRENA-RECEIPT\x01"
_CHANGES_FILE_PREFIX = b"VATRENA-RECEIPT\x02"
_FOLLOW_UP_OPERATIONS = {
    FollowUp.RETURN: Return,
    FollowUp.RECALL: Recall,
    FollowUp.RECALL_REFUSAL: RefuseRecall,
}


@dataclass(frozen=True)
class CommitProof:
    transaction_path: MerklePath
    batches: tuple[BatchHeader, ...]
    lane_entry: LaneEntry
    lane_path: MerklePath
    blocks: tuple[BlockSummary, ...]


@dataclass(frozen=True)
class CommitReceipt:
    """Proves that a transaction is in the finalized log. It does not prove that money moved."""

    transaction: EmbeddedTransaction
    proof: CommitProof
    certificate: CommitCertificate

    def verify_receipt(self, genesis: Genesis) -> None:
        proof, batches, blocks = self.proof, self.proof.batches, self.proof.blocks
        if not batches or not blocks:
            raise VerificationError("the proof has no batch header or no block header")
        self.transaction.verify_signature(genesis.chain_id)
        leaf = self.transaction.hash_leaf()
        proof.transaction_path.verify_leaf(leaf, batches[0].transactions_root, "transaction")
        proof.lane_entry.verify_batches(proof.lane_path.index, batches)
        proof.lane_path.verify_leaf(proof.lane_entry.hash_leaf(), blocks[0].lanes_root, "lane")
        for parent, child in itertools.pairwise(blocks):
            if child.parent != parent.compute_ref().hash or child.is_padding():
                raise VerificationError("the block headers do not form a hash chain")
        verify_certificate(self.certificate, blocks[-1].compute_ref(), genesis)


@dataclass(frozen=True)
class SettlementReceipt:
    """Proves the final outcome of a transaction."""

    transaction: EmbeddedTransaction
    proof: SettlementProof
    certificate: ResultCertificate

    def verify_receipt(self, genesis: Genesis) -> None:
        self.proof.verify_outcome(self.transaction.id)
        self.transaction.verify_signature(genesis.chain_id)
        verify_certificate(self.certificate, self.proof.header, genesis)

    def is_follow_up(self, payment: Transaction, kind: FollowUp) -> bool:
        """Return whether this is the follow-up of `kind` of `payment`, and has taken effect."""
        transaction, outcome = self.transaction, self.proof.outcome
        if kind is FollowUp.RESOLUTION:
            is_reserve = isinstance(transaction.body.operation, Reserve)
            return is_reserve and transaction.id == payment.id and outcome.can_end_reservation()
        original = transaction.get_original()
        return (
            outcome is Outcome.SETTLED
            and isinstance(transaction.body.operation, _FOLLOW_UP_OPERATIONS[kind])
            and original is not None
            and original.id == payment.id
        )

    def encode_original(self) -> bytes:
        """Return the `PaymentDetails.original` of a return or a recall of this payment."""
        encoding = encode_value(self.transaction, EmbeddedTransaction) + encode_value(self.proof)
        if needs_certificate(self.transaction.encode_bytes()):
            encoding += encode_value(self.certificate)
        return encoding

    def get_position(self) -> tuple[int, int, int]:
        return self.proof.header.height, self.proof.batch_path.index, self.proof.result_path.index


Receipt = CommitReceipt | SettlementReceipt


@dataclass(frozen=True)
class _ReceiptFile:
    receipt: Receipt


@dataclass(frozen=True)
class _ReceiptFileWithChanges(_ReceiptFile):
    changes: tuple[CertifiedChange, ...]


def encode_receipt_file(receipt: Receipt, genesis: Genesis | None = None) -> bytes:
    """Return the content of a file that `vatrena verify` accepts.

    With `Client.genesis`, the file has the changes that let the first genesis file verify it.
    """
    if genesis and genesis.find_epoch(receipt.certificate.statement.height).epoch < genesis.epoch:
        genesis = find_signing_epoch(receipt.certificate, genesis)
    if genesis and (proofs := genesis.list_change_proofs()):
        changes = tuple(decode_value(CertifiedChange, proof) for proof in proofs)
        return _CHANGES_FILE_PREFIX + encode_value(_ReceiptFileWithChanges(receipt, changes))
    return _FILE_PREFIX + encode_value(_ReceiptFile(receipt))


def verify_receipt_file(content: bytes, genesis: Genesis) -> Receipt:
    """Decode and verify the content of a receipt file."""
    check_type("content", content, bytes | bytearray)
    check_type("genesis", genesis, Genesis)
    if content.startswith(_CHANGES_FILE_PREFIX):
        file = decode_value(_ReceiptFileWithChanges, content.removeprefix(_CHANGES_FILE_PREFIX))
        receipt, genesis = file.receipt, apply_changes(genesis, map(encode_value, file.changes))
    elif content.startswith(_FILE_PREFIX):
        receipt = decode_value(_ReceiptFile, content.removeprefix(_FILE_PREFIX)).receipt
    else:
        raise FormatError("not a receipt file of format version 1 or 2")
    receipt.verify_receipt(genesis)
    return receipt
