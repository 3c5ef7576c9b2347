//! A dense Merkle tree over the accounts, updated in place.
//!
//! It has the shape of [`MerkleTree`](vatrena_types::merkle::MerkleTree), so both give the same roots
//! and paths. Changing k of n leaves hashes about k * (log2(n / k) + 1) nodes.

use vatrena_types::merkle::{self, MerklePath};
use vatrena_types::{Digest, prefetch_value};

use crate::{AccountIndex, AccountState, Workers};

/// Hashing passes over each account three times, so it takes as many accounts as stay in the L2 cache.
const GROUP_ACCOUNT_COUNT: usize = 512;
/// The nodes of one level that a worker builds at a time.
const PART_NODE_COUNT: usize = 32_768;
/// A worker takes at least this many changes, and hashes them up to the roots of subtrees of [`SUBTREE_DEPTH`].
const PART_CHANGE_COUNT: usize = 4_096;
/// Four threads hash faster than the executor executes, even if no two changes share a subtree.
const MAX_PART_COUNT: usize = 4;
const SUBTREE_DEPTH: usize = 12;
/// The changed nodes whose cache misses overlap.
const PREFETCH_NODE_COUNT: usize = 24;

type Change = (AccountIndex, AccountState);
/// The index of a node in its level, and its digest.
type Node = (u32, Digest);

/// Takes 64 bytes per account.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct StateTree {
    /// Leaves first. Unless the tree is empty, the last level has one node.
    levels: Vec<Vec<Digest>>,
}

/// The nodes in which another version of a tree differs from it.
#[derive(Debug)]
pub struct TreeUpdate {
    leaf_count: u32,
    /// For each level, runs of nodes in ascending order.
    levels: Vec<Vec<Vec<Node>>>,
}

impl TreeUpdate {
    fn find_node(&self, depth: usize, index: u32) -> Option<Digest> {
        let runs = self.levels.get(depth)?;
        let run = runs
            .iter()
            .find(|run| run.last().is_some_and(|last| last.0 >= index))?;
        Some(run[run.binary_search_by_key(&index, |node| node.0).ok()?].1)
    }
}

impl StateTree {
    pub fn new(accounts: &[AccountState]) -> Self {
        Self::build_tree(accounts, &Workers::default())
    }

    /// Like [`Self::new`], in parallel.
    pub fn build_tree(accounts: &[AccountState], workers: &Workers) -> Self {
        let mut leaves = workers.fill_vector(Digest::ZERO, accounts.len());
        workers.map_parts(
            leaves
                .chunks_mut(PART_NODE_COUNT)
                .zip(accounts.chunks(PART_NODE_COUNT)),
            |(leaves, accounts)| {
                for (leaves, group) in leaves
                    .chunks_mut(GROUP_ACCOUNT_COUNT)
                    .zip(accounts.chunks(GROUP_ACCOUNT_COUNT))
                {
                    leaves.copy_from_slice(&AccountState::hash_leaves(group.iter()));
                }
            },
        );
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let mut parents = workers.fill_vector(Digest::ZERO, level.len().div_ceil(2));
            let parts = parents
                .chunks_mut(PART_NODE_COUNT)
                .zip(level.chunks(2 * PART_NODE_COUNT));
            workers.map_parts(parts, |(parents, children)| {
                parents.copy_from_slice(&merkle::hash_level(children))
            });
            levels.push(parents);
        }
        Self { levels }
    }

    pub fn get_root(&self) -> Digest {
        let top_node = self.levels.last().and_then(|level| level.first());
        merkle::hash_root(self.get_leaf_count(), top_node.unwrap_or(&Digest::ZERO))
    }

    pub fn get_leaf_count(&self) -> u32 {
        self.levels.first().map_or(0, |leaves| leaves.len() as u32)
    }

    /// Returns the path of the account at `index`, which must exist.
    pub fn get_path(&self, index: AccountIndex) -> MerklePath {
        self.find_earlier_path(index, &[])
            .expect("the account exists")
    }

    /// Returns the path of the account at `index` before the swaps that have left `undos`, oldest first.
    /// Returns `None` if it did not exist then.
    pub fn find_earlier_path(
        &self,
        index: AccountIndex,
        undos: &[TreeUpdate],
    ) -> Option<MerklePath> {
        let leaf_count = self.count_earlier_leaves(undos);
        let find_sibling = |(depth, level): (usize, &Vec<Digest>)| {
            let sibling = (u64::from(index) >> depth) as u32 ^ 1;
            let earlier = || undos.iter().find_map(|undo| undo.find_node(depth, sibling));
            (sibling < compute_width(leaf_count, depth))
                .then(|| earlier().unwrap_or(level[sibling as usize]))
        };
        (index < leaf_count).then(|| MerklePath {
            index,
            leaf_count,
            siblings: self
                .levels
                .iter()
                .enumerate()
                .filter_map(find_sibling)
                .collect(),
        })
    }

    /// Returns the number of accounts before the swaps that have left `undos`.
    pub fn count_earlier_leaves(&self, undos: &[TreeUpdate]) -> u32 {
        undos
            .first()
            .map_or(self.get_leaf_count(), |undo| undo.leaf_count)
    }

    /// Rehashes the accounts returned by [`Ledger::take_changes`](crate::Ledger::take_changes).
    pub fn update_accounts(&mut self, changes: &[Change]) {
        self.swap_nodes(&mut self.compute_update(changes, &Workers::default()));
    }

    /// Hashes `changes`, which are in ascending order and have every new account, without changing the tree.
    pub fn compute_update(&self, changes: &[Change], workers: &Workers) -> TreeUpdate {
        let leaf_count = self
            .get_leaf_count()
            .max(changes.last().map_or(0, |(index, _)| index + 1));
        let top_depth = u64::from(leaf_count).next_power_of_two().ilog2() as usize;
        let subtree_depth = top_depth.min(SUBTREE_DEPTH);
        let subtrees = workers.map_parts(split_changes(changes), |part| {
            let mut leaves = Vec::with_capacity(part.len());
            for group in part.chunks(GROUP_ACCOUNT_COUNT) {
                group
                    .iter()
                    .for_each(|(_, account)| account.sequences.prefetch_header());
                group
                    .iter()
                    .for_each(|(_, account)| account.sequences.prefetch_ranges());
                let digests = AccountState::hash_leaves(group.iter().map(|(_, account)| account));
                leaves.extend(group.iter().map(|(index, _)| *index).zip(digests));
            }
            let mut levels = vec![leaves];
            for depth in 0..subtree_depth {
                levels.push(self.hash_parents(depth, leaf_count, &levels[depth]));
            }
            levels
        });
        let mut levels = vec![Vec::new(); subtree_depth + 1];
        for subtree in subtrees {
            levels
                .iter_mut()
                .zip(subtree)
                .for_each(|(runs, run)| runs.push(run));
        }
        for depth in subtree_depth..top_depth {
            levels.push(vec![self.hash_parents(
                depth,
                leaf_count,
                &levels[depth].concat(),
            )]);
        }
        TreeUpdate { leaf_count, levels }
    }

    /// Applies a result of [`Self::compute_update`], and leaves the replaced nodes in `update`.
    pub fn swap_nodes(&mut self, update: &mut TreeUpdate) {
        let previous_count = self.get_leaf_count();
        self.levels.resize(update.levels.len(), Vec::new());
        for (depth, (level, runs)) in self.levels.iter_mut().zip(&mut update.levels).enumerate() {
            level.resize(
                compute_width(update.leaf_count, depth) as usize,
                Digest::ZERO,
            );
            for run in runs {
                for run_index in 0..run.len() {
                    if let Some(&(index, _)) = run.get(run_index + PREFETCH_NODE_COUNT) {
                        prefetch_value(&level[index as usize]);
                    }
                    let (index, digest) = &mut run[run_index];
                    std::mem::swap(&mut level[*index as usize], digest);
                }
            }
        }
        update.leaf_count = previous_count;
    }

    /// Returns the parents of the `changed` nodes at `depth`, in a tree that grows to `leaf_count`.
    fn hash_parents(&self, depth: usize, leaf_count: u32, changed: &[Node]) -> Vec<Node> {
        let (level, width) = (
            self.levels.get(depth).map_or(&[][..], Vec::as_slice),
            compute_width(leaf_count, depth),
        );
        let (mut indexes, mut pairs) = (
            Vec::with_capacity(changed.len()),
            Vec::with_capacity(changed.len()),
        );
        let mut unpaired = None;
        let mut upcoming = changed.iter().skip(PREFETCH_NODE_COUNT);
        for children in changed.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
            for (index, _) in upcoming.by_ref().take(children.len()) {
                level
                    .get(*index as usize ^ 1)
                    .into_iter()
                    .for_each(prefetch_value);
            }
            let (index, digest) = children[0];
            indexes.push(index / 2);
            match children {
                [_, right] => pairs.push([digest, right.1]),
                _ if index % 2 == 1 => pairs.push([level[index as usize - 1], digest]),
                _ if index + 1 < width => pairs.push([digest, level[index as usize + 1]]),
                _ => unpaired = Some(digest),
            }
        }
        indexes
            .into_iter()
            .zip(merkle::hash_nodes(&pairs).into_iter().chain(unpaired))
            .collect()
    }
}

fn compute_width(leaf_count: u32, depth: usize) -> u32 {
    u64::from(leaf_count).div_ceil(1 << depth) as u32
}

/// Splits `changes` into parts that share no subtree.
fn split_changes(mut changes: &[Change]) -> impl Iterator<Item = &[Change]> {
    let min_length = PART_CHANGE_COUNT.max(changes.len().div_ceil(MAX_PART_COUNT));
    std::iter::from_fn(move || {
        let (last_index, _) = changes.get(min_length).or(changes.last())?;
        let length = changes
            .partition_point(|(index, _)| index >> SUBTREE_DEPTH <= last_index >> SUBTREE_DEPTH);
        changes.split_off(..length)
    })
}
