"""The proof that no block above some height was final when a client created its nonce."""

from dataclasses import dataclass

from ._borsh import U16, U64, Bytes32, Bytes64, encode_value
from .certificate import ValidatorSignature, verify_quorum
from .crypto import hash_message
from .genesis import Genesis
from .recovery import find_recovery


@dataclass(frozen=True)
class HeadSignature:
    signer: U16
    height: U64
    signature: Bytes64


@dataclass(frozen=True)
class HeadProof:
    path: tuple[Bytes32, ...]
    signatures: tuple[HeadSignature, ...]
    is_immediate: bool
    """Whether the signers have not waited for delta, so that all voters must have signed."""

    def verify_height(self, nonce: bytes, genesis: Genesis) -> int:
        """Verify the proof in the epoch of `genesis`, and return the least current height."""
        root = hash_message("vatrena/6/nonce", nonce)
        for sibling in self.path:
            root = hash_message("vatrena/6/nonce-tree", b"".join(sorted([root, sibling])))
        verify_quorum(
            "vatrena/6/head-bound",
            [ValidatorSignature(entry.signer, entry.signature) for entry in self.signatures],
            [
                root + encode_value(entry.height, U64) + bytes([self.is_immediate])
                for entry in self.signatures
            ],
            genesis,
            find_recovery(genesis.recoveries, None),
            is_unanimous=self.is_immediate,
        )
        return max(entry.height for entry in self.signatures)
