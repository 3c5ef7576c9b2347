//! The table from an account's name to its index. It is never iterated, so its order affects no result.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use vatrena_types::{AccountId, AccountStatus};

use crate::index_table::IndexTable;
use crate::{AccountIndex, AccountState, Workers};

/// The shards are built in parallel, and one that grows moves only its own names.
const SHARD_COUNT: usize = 64;
const PART_ACCOUNT_COUNT: usize = 65_536;
/// Bounds the memory of the hashes that wait for their shards.
const ROUND_ACCOUNT_COUNT: usize = 32 * PART_ACCOUNT_COUNT;

#[derive(Debug, Clone)]
pub(crate) struct NameIndex {
    shards: [IndexTable; SHARD_COUNT],
    hasher: RandomState,
}

impl Default for NameIndex {
    fn default() -> Self {
        Self {
            shards: std::array::from_fn(|_| IndexTable::default()),
            hasher: RandomState::default(),
        }
    }
}

/// A table uses the upper half of a hash.
#[inline]
fn select_shard(hash: u64) -> usize {
    hash as usize % SHARD_COUNT
}

/// Fails with `index` if its name is in `shard`.
fn insert_hash(
    shard: &mut IndexTable,
    accounts: &[AccountState],
    (hash, index): (u64, AccountIndex),
) -> Result<(), AccountIndex> {
    let is_match = |other: AccountIndex| accounts[other as usize].id == accounts[index as usize].id;
    shard.insert_index(hash, index, is_match).map_err(|_| index)
}

impl NameIndex {
    #[inline]
    pub fn hash_name(&self, name: &AccountId) -> u64 {
        self.hasher.hash_one(name)
    }

    #[inline]
    pub fn prefetch_name(&self, hash: u64) {
        self.shards[select_shard(hash)].prefetch_slots(hash);
    }

    #[inline]
    pub fn find_index(
        &self,
        hash: u64,
        is_match: impl Fn(AccountIndex) -> bool,
    ) -> Option<AccountIndex> {
        self.shards[select_shard(hash)].find_index(hash, is_match)
    }

    /// Adds the accounts from `first_index` on. Fails with the index of one whose name an earlier account has.
    pub fn insert_names(
        &mut self,
        accounts: &[AccountState],
        first_index: usize,
        workers: &Workers,
    ) -> Result<(), AccountIndex> {
        let hasher = &self.hasher;
        let hash_account = |index: usize| {
            let account = &accounts[index];
            let index =
                AccountIndex::try_from(index).expect("memory holds fewer than 2^32 accounts");
            // A page of reservations has no name of its own.
            (!matches!(account.status, AccountStatus::Reservations(_)))
                .then(|| (hasher.hash_one(account.id), index))
        };
        if accounts.len() - first_index <= PART_ACCOUNT_COUNT {
            let mut entries = (first_index..accounts.len()).filter_map(hash_account);
            return entries.try_for_each(|entry| {
                insert_hash(&mut self.shards[select_shard(entry.0)], accounts, entry)
            });
        }
        for round_start in (first_index..accounts.len()).step_by(ROUND_ACCOUNT_COUNT) {
            let round_end = accounts.len().min(round_start + ROUND_ACCOUNT_COUNT);
            let parts = workers.map_parts(
                (round_start..round_end).step_by(PART_ACCOUNT_COUNT),
                |start| {
                    let mut lists = vec![Vec::new(); SHARD_COUNT];
                    for entry in
                        (start..round_end.min(start + PART_ACCOUNT_COUNT)).filter_map(hash_account)
                    {
                        lists[select_shard(entry.0)].push(entry);
                    }
                    lists
                },
            );
            let results = workers.map_parts(
                self.shards.iter_mut().enumerate(),
                |(shard_index, shard)| {
                    let missing_count = (accounts.len() - round_start) / SHARD_COUNT;
                    shard.reserve_slots(missing_count);
                    let mut entries = parts.iter().flat_map(|lists| &lists[shard_index]);
                    entries.try_for_each(|&entry| insert_hash(shard, accounts, entry))
                },
            );
            if let Some(index) = results.into_iter().filter_map(Result::err).min() {
                return Err(index);
            }
        }
        Ok(())
    }
}
