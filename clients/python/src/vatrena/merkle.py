"""Merkle trees with the shape of RFC 6962, whose root also commits to the leaf count."""

import hashlib
from collections.abc import Iterable
from dataclasses import dataclass

from ._borsh import U32, Bytes32
from .errors import VerificationError


def hash_leaf(content: bytes) -> bytes:
    return hashlib.sha256(b"\x00" + content).digest()


def _hash_node(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\x01" + left + right).digest()


def _hash_root(leaf_count: int, top_node: bytes) -> bytes:
    return hashlib.sha256(b"\x02" + leaf_count.to_bytes(4, "little") + top_node).digest()


def compute_root(leaves: Iterable[bytes]) -> bytes:
    """Return the root over hashes made by `hash_leaf`."""
    level = list(leaves)
    leaf_count = len(level)
    while len(level) > 1:
        unpaired = level[len(level) // 2 * 2 :]
        level = [*map(_hash_node, level[::2], level[1::2]), *unpaired]
    return _hash_root(leaf_count, level[0] if level else bytes(32))


@dataclass(frozen=True)
class MerklePath:
    """The siblings from a leaf up to the top node."""

    index: U32
    leaf_count: U32
    siblings: tuple[Bytes32, ...]

    def compute_root(self, leaf: bytes) -> bytes:
        """Return the root that the path implies for `leaf`."""
        node, siblings = leaf, iter(self.siblings)
        index, width, sibling_count = self.index, self.leaf_count, 0
        while width > 1:
            if index ^ 1 < width:
                sibling, sibling_count = next(siblings, b""), sibling_count + 1
                node = _hash_node(sibling, node) if index & 1 else _hash_node(node, sibling)
            index, width = index // 2, (width + 1) // 2
        if self.index >= self.leaf_count or sibling_count != len(self.siblings):
            raise VerificationError(
                f"{len(self.siblings)} siblings are not a Merkle path "
                f"for leaf {self.index} of {self.leaf_count}"
            )
        return _hash_root(self.leaf_count, node)

    def verify_leaf(self, leaf: bytes, root: bytes, subject: str) -> None:
        if self.compute_root(leaf) != root:
            raise VerificationError(f"the Merkle path does not prove the {subject}")
