//! The earlier versions of changed accounts, with which one copy of the accounts also serves proofs and snapshots.
//!
//! The *retained state* is that of the newest released checkpoint, or the one from which the ledger was created.

use std::{collections::VecDeque, ops::Range};

use vatrena_types::prefetch_value;

use crate::{AccountIndex, AccountState, ChangedExtents, Extent, Ledger};

/// The accounts whose cache misses overlap.
const PREFETCH_ACCOUNT_COUNT: usize = 16;

/// The accounts that changed between two checkpoints, as they were at the first.
#[derive(Debug, Clone, Default)]
pub struct AccountVersions {
    /// Unsorted, and apart from the accounts, so that a search reads only a few pages.
    indexes: Vec<AccountIndex>,
    accounts: Vec<AccountState>,
    /// In ascending order of index. It is empty until the second checkpoint.
    extents: Vec<(AccountIndex, Extent)>,
}

impl AccountVersions {
    pub fn get_extents(&self) -> &[(AccountIndex, Extent)] {
        &self.extents
    }

    /// Prefetches what dropping each version changes.
    pub fn into_versions(self) -> impl Iterator<Item = (AccountIndex, AccountState)> {
        let mut accounts = self.accounts.into_iter();
        self.indexes.into_iter().filter_map(move |index| {
            let get_upcoming = |distance| accounts.as_slice().get(distance);
            if let Some(account) = get_upcoming(2 * PREFETCH_ACCOUNT_COUNT) {
                account.sequences.prefetch_header();
            }
            if let Some(account) = get_upcoming(PREFETCH_ACCOUNT_COUNT) {
                account.sequences.prefetch_ranges();
            }
            Some((index, accounts.next()?))
        })
    }

    pub fn iter_range(
        &self,
        range: Range<AccountIndex>,
    ) -> impl Iterator<Item = (AccountIndex, &AccountState)> {
        let versions = self.indexes.iter().copied().zip(&self.accounts);
        versions.filter(move |(index, _)| range.contains(index))
    }
}

#[derive(Debug, Clone, Default)]
pub(crate) struct ChangeLog {
    /// The changes since the last checkpoint.
    extents: ChangedExtents,
    latest: AccountVersions,
    /// One for each checkpoint that is not released, oldest first.
    checkpoints: VecDeque<AccountVersions>,
}

impl ChangeLog {
    #[inline]
    pub fn prefetch_extent(&self, index: AccountIndex) {
        self.extents.prefetch_extent(index);
    }

    /// Call it before each change of `account`.
    #[inline]
    pub fn record_change(&mut self, index: AccountIndex, extent: Extent, account: &AccountState) {
        if self.extents.add_change(index, extent) {
            // The next atomic instruction waits for the stores of the clone.
            let upcoming = (self.latest.accounts.spare_capacity_mut()).get(PREFETCH_ACCOUNT_COUNT);
            upcoming.into_iter().for_each(prefetch_value);
            self.latest.indexes.push(index);
            self.latest.accounts.push(account.clone());
        }
    }

    /// Iterates from the oldest to the newest.
    fn iter_versions(&self) -> impl DoubleEndedIterator<Item = &AccountVersions> {
        self.checkpoints.iter().chain([&self.latest])
    }
}

/// Iterates over `accounts`, and prefetches what a clone of each needs.
fn iter_prefetched(accounts: Vec<&AccountState>) -> impl Iterator<Item = &AccountState> {
    (0..accounts.len()).map(move |position| {
        if let Some(&account) = accounts.get(position + 2 * PREFETCH_ACCOUNT_COUNT) {
            prefetch_value(account);
        }
        if let Some(account) = accounts.get(position + PREFETCH_ACCOUNT_COUNT) {
            account.sequences.prefetch_header();
        }
        accounts[position]
    })
}

impl Ledger {
    /// Ends a checkpoint, releases it, and returns the accounts that changed since the previous one.
    pub fn take_changes(&mut self) -> Vec<(AccountIndex, AccountState)> {
        let indexes = self.end_checkpoint();
        self.release_checkpoint();
        self.copy_accounts(&indexes)
    }

    /// Returns the indexes of the accounts that changed since the previous checkpoint, in ascending order.
    pub fn end_checkpoint(&mut self) -> Vec<AccountIndex> {
        let log = &mut self.change_log;
        log.latest.extents = log.extents.take_changes();
        let indexes = Vec::from_iter(log.latest.extents.iter().map(|(index, _)| *index));
        let change_count = indexes.len();
        let capacity = change_count + change_count / 8;
        let next = AccountVersions {
            indexes: Vec::with_capacity(capacity),
            accounts: Vec::with_capacity(capacity),
            extents: Vec::new(),
        };
        log.checkpoints
            .push_back(std::mem::replace(&mut log.latest, next));
        indexes
    }

    /// Makes the oldest unreleased checkpoint the retained state, and returns the versions that this supersedes.
    pub fn release_checkpoint(&mut self) -> AccountVersions {
        self.change_log
            .checkpoints
            .pop_front()
            .expect("a checkpoint ends before it is released")
    }

    /// Returns accounts of the retained state, which must have them.
    pub fn copy_retained_accounts(&self, range: Range<AccountIndex>) -> Vec<AccountState> {
        let indexes = Vec::from_iter(range);
        self.iter_retained_accounts(&indexes).cloned().collect()
    }

    /// Iterates over the accounts of the retained state at `indexes`, which ascend, and prefetches what a clone needs.
    pub fn iter_retained_accounts(
        &self,
        indexes: &[AccountIndex],
    ) -> impl Iterator<Item = &AccountState> {
        let mut accounts = Vec::from_iter(indexes.iter().map(|&index| self.get_account(index)));
        let range =
            (indexes.first().zip(indexes.last())).map_or(0..0, |(first, last)| *first..last + 1);
        for versions in self.change_log.iter_versions().rev() {
            for (index, account) in versions.iter_range(range.clone()) {
                if let Ok(position) = indexes.binary_search(&index) {
                    accounts[position] = account;
                }
            }
        }
        iter_prefetched(accounts)
    }

    /// Returns the current accounts at `indexes`.
    pub fn copy_accounts(&self, indexes: &[AccountIndex]) -> Vec<(AccountIndex, AccountState)> {
        let accounts = Vec::from_iter(indexes.iter().map(|&index| self.get_account(index)));
        (indexes
            .iter()
            .copied()
            .zip(iter_prefetched(accounts).cloned()))
        .collect()
    }

    /// Returns an account of the retained state, which must have it.
    pub fn get_retained_account(&self, index: AccountIndex) -> &AccountState {
        // `contains` uses vector instructions, and `position` does not.
        let mut versions = self
            .change_log
            .iter_versions()
            .filter(|versions| versions.indexes.contains(&index));
        let version = versions.find_map(|versions| versions.iter_range(index..index + 1).next());
        version.map_or(self.get_account(index), |(_, account)| account)
    }
}
