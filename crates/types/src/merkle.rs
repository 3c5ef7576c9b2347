//! Merkle trees with the shape and prefixes of RFC 6962, whose root also commits to the leaf count.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Digest,
    parallel_hash::{append_fixed_length_hashes, hash_encodings},
};

const LEAF_PREFIX: u8 = 0;
const NODE_PREFIX: u8 = 1;
const ROOT_PREFIX: u8 = 2;
const NODE_MESSAGE_BYTES: usize = 1 + 2 * size_of::<Digest>();

/// Hashes the content of a leaf, given as two concatenated parts.
pub fn hash_leaf(first_part: &[u8], second_part: &[u8]) -> Digest {
    Digest::hash_parts(&[&[LEAF_PREFIX], first_part, second_part])
}

/// Hashes an inner node.
pub fn hash_node(left: &Digest, right: &Digest) -> Digest {
    Digest::hash_parts(&[&[NODE_PREFIX], &left.0, &right.0])
}

/// Binds the top node, [`Digest::ZERO`] for an empty tree, to the leaf count.
pub fn hash_root(leaf_count: u32, top_node: &Digest) -> Digest {
    Digest::hash_parts(&[&[ROOT_PREFIX], &leaf_count.to_le_bytes(), &top_node.0])
}

/// Hashes many leaves, each of which is the canonical encoding of a value.
pub fn hash_leaves<T: BorshSerialize>(values: impl IntoIterator<Item = T>) -> Vec<Digest> {
    hash_encodings(&[LEAF_PREFIX], values)
}

/// Like [`hash_leaves`], but faster, for values whose encodings have exactly `MESSAGE_BYTES - 1` bytes.
pub(crate) fn hash_fixed_length_leaves<const MESSAGE_BYTES: usize>(
    values: impl IntoIterator<Item = impl BorshSerialize>,
) -> Vec<Digest> {
    let mut leaves = Vec::new();
    append_fixed_length_hashes::<MESSAGE_BYTES>(LEAF_PREFIX, values, &mut leaves);
    leaves
}

/// Hashes many inner nodes, given their left and right children.
pub fn hash_nodes<'a>(children: impl IntoIterator<Item = &'a [Digest; 2]>) -> Vec<Digest> {
    let mut parents = Vec::new();
    append_fixed_length_hashes::<NODE_MESSAGE_BYTES>(NODE_PREFIX, children, &mut parents);
    parents
}

/// Returns the level above `level`. A node without a sibling is promoted unchanged.
pub fn hash_level(level: &[Digest]) -> Vec<Digest> {
    let mut parents = Vec::new();
    append_parents(level, &mut parents);
    parents
}

fn append_parents(level: &[Digest], parents: &mut Vec<Digest>) {
    let (pairs, unpaired) = level.as_chunks::<2>();
    parents.reserve(pairs.len() + unpaired.len());
    append_fixed_length_hashes::<NODE_MESSAGE_BYTES>(NODE_PREFIX, pairs, parents);
    parents.extend(unpaired);
}

/// Returns the root over leaf hashes.
pub fn compute_root(leaves: impl IntoIterator<Item = Digest>) -> Digest {
    MerkleTree::new(leaves).get_root()
}

/// A tree that keeps its inner nodes, to issue many paths.
#[derive(Debug, Clone)]
pub struct MerkleTree {
    /// All levels, leaves first.
    nodes: Vec<Digest>,
    leaf_count: u32,
}

impl MerkleTree {
    /// Builds the tree over hashes made by [`hash_leaf`].
    pub fn new(leaves: impl IntoIterator<Item = Digest>) -> Self {
        let leaves = leaves.into_iter();
        let mut nodes = Vec::with_capacity(2 * leaves.size_hint().0 + 8);
        nodes.extend(leaves);
        let leaf_count = u32::try_from(nodes.len()).expect("a tree has fewer than 2^32 leaves");
        let mut level = 0..nodes.len();
        let mut parents = Vec::new();
        while level.len() > 1 {
            append_parents(&nodes[level.clone()], &mut parents);
            nodes.append(&mut parents);
            level = level.end..nodes.len();
        }
        Self { nodes, leaf_count }
    }

    pub fn get_root(&self) -> Digest {
        hash_root(self.leaf_count, self.nodes.last().unwrap_or(&Digest::ZERO))
    }

    /// Returns the path of the leaf at `index`, which must be less than the leaf count.
    pub fn get_path(&self, index: usize) -> MerklePath {
        let mut width = self.leaf_count as usize;
        assert!(
            index < width,
            "leaf index {index} exceeds leaf count {width}"
        );
        let (mut level_start, mut position) = (0, index);
        let mut siblings = Vec::with_capacity(width.ilog2() as usize + 1);
        while width > 1 {
            if position ^ 1 < width {
                siblings.push(self.nodes[level_start + (position ^ 1)]);
            }
            level_start += width;
            position /= 2;
            width = width.div_ceil(2);
        }
        MerklePath {
            index: index as u32,
            leaf_count: self.leaf_count,
            siblings,
        }
    }
}

/// The siblings from a leaf up to the top node.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MerklePath {
    pub index: u32,
    pub leaf_count: u32,
    pub siblings: Vec<Digest>,
}

impl MerklePath {
    /// Returns the root that the path implies for `leaf`, or `None` if `index`, `leaf_count` and the
    /// number of siblings are inconsistent.
    pub fn compute_root(&self, leaf: Digest) -> Option<Digest> {
        if self.index >= self.leaf_count {
            return None;
        }
        let mut siblings = self.siblings.iter();
        let (mut node, mut position, mut width) = (leaf, self.index, self.leaf_count);
        while width > 1 {
            if position % 2 == 1 {
                node = hash_node(siblings.next()?, &node);
            } else if position + 1 < width {
                node = hash_node(&node, siblings.next()?);
            }
            position /= 2;
            width = width.div_ceil(2);
        }
        siblings
            .next()
            .is_none()
            .then(|| hash_root(self.leaf_count, &node))
    }
}
