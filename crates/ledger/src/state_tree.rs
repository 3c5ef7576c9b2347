//! A dense Merkle tree over the accounts, updated in place.
//!
//! It has the shape of [`MerkleTree`](vatrena_types::merkle::MerkleTree), so both give the same roots
//! and paths. Changing k of n leaves hashes about k * (log2(n / k) + 1) nodes.

use vatrena_types::Digest;
use vatrena_types::merkle::{self, MerklePath};

use crate::{AccountIndex, AccountState};

/// Hashing passes over each account three times, so it takes as many accounts as stay in the L2 cache.
const GROUP_ACCOUNT_COUNT: usize = 512;

/// Takes 64 bytes per account.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct StateTree {
    /// Leaves first. Unless the tree is empty, the last level has one node.
    levels: Vec<Vec<Digest>>,
}

/// The nodes that an update changed, with which a copy of the tree follows without hashing.
#[derive(Debug, Default)]
pub struct TreeUpdate {
    /// For each level, (index, digest) in ascending order.
    levels: Vec<Vec<(u32, Digest)>>,
}

impl StateTree {
    pub fn new(accounts: &[AccountState]) -> Self {
        let mut leaves = Vec::with_capacity(accounts.len());
        for group in accounts.chunks(GROUP_ACCOUNT_COUNT) {
            leaves.extend(AccountState::hash_leaves(group.iter()));
        }
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(merkle::hash_level(level));
        }
        Self { levels }
    }

    pub fn get_root(&self) -> Digest {
        let top_node = self.levels.last().and_then(|level| level.first());
        merkle::hash_root(self.get_leaf_count(), top_node.unwrap_or(&Digest::ZERO))
    }

    /// Returns the path of the account at `index`, which must exist.
    pub fn get_path(&self, index: AccountIndex) -> MerklePath {
        let levels = self.levels.iter().enumerate();
        let siblings = levels.filter_map(|(depth, level)| level.get((index as usize >> depth) ^ 1));
        MerklePath {
            index,
            leaf_count: self.get_leaf_count(),
            siblings: siblings.copied().collect(),
        }
    }

    /// Rehashes the accounts returned by [`Ledger::take_changes`](crate::Ledger::take_changes).
    pub fn update_accounts(&mut self, changes: &[(AccountIndex, AccountState)]) -> TreeUpdate {
        let mut update = TreeUpdate::default();
        let mut nodes = Vec::with_capacity(changes.len());
        for group in changes.chunks(GROUP_ACCOUNT_COUNT) {
            let leaves = AccountState::hash_leaves(group.iter().map(|(_, account)| account));
            nodes.extend(group.iter().map(|(index, _)| *index).zip(leaves));
        }
        while !nodes.is_empty() {
            let level = self.write_nodes(update.levels.len(), &nodes);
            let parents = if level.len() > 1 {
                hash_parents(level, &nodes)
            } else {
                Vec::new()
            };
            update.levels.push(std::mem::replace(&mut nodes, parents));
        }
        update
    }

    /// Applies an update that was computed on an equal tree.
    pub fn apply_update(&mut self, update: &TreeUpdate) {
        for (depth, nodes) in update.levels.iter().enumerate() {
            self.write_nodes(depth, nodes);
        }
    }

    fn get_leaf_count(&self) -> u32 {
        self.levels.first().map_or(0, |leaves| leaves.len() as u32)
    }

    /// Overwrites or appends `nodes` in the level at `depth`, and returns that level.
    fn write_nodes(&mut self, depth: usize, nodes: &[(u32, Digest)]) -> &[Digest] {
        if depth == self.levels.len() {
            self.levels.push(Vec::new());
        }
        let level = &mut self.levels[depth];
        for &(index, digest) in nodes {
            if index as usize == level.len() {
                level.push(digest);
            } else {
                level[index as usize] = digest;
            }
        }
        level
    }
}

fn hash_parents(level: &[Digest], changed: &[(u32, Digest)]) -> Vec<(u32, Digest)> {
    let mut indexes: Vec<_> = changed.iter().map(|(index, _)| index / 2).collect();
    indexes.dedup();
    let (pairs, unpaired) = level.as_chunks();
    let digests = merkle::hash_nodes(
        indexes
            .iter()
            .filter_map(|&index| pairs.get(index as usize)),
    );
    // Only the last index can be that of the unpaired node.
    indexes
        .into_iter()
        .zip(digests.into_iter().chain(unpaired.iter().copied()))
        .collect()
}
