//! The earlier versions of changed accounts, with which one copy of the accounts also serves proofs and snapshots.
//!
//! The *retained state* is that of the newest released checkpoint, or the one from which the ledger was created.

use std::{borrow::Cow, collections::VecDeque};

use vatrena_types::{SequenceCopies, prefetch_value};

use crate::{AccountIndex, AccountState, ChangedExtents, Extent, Ledger};

/// The accounts whose cache misses overlap.
const PREFETCH_ACCOUNT_COUNT: usize = 16;

/// The parts of accounts that have changed since a checkpoint, as they were then.
///
/// The balance is saved at an account's first change. Its sequences, or all of it, are saved at the first change of
/// that [`Extent`], so a saved account can have a later balance and later sequences.
#[derive(Debug, Clone, Default)]
pub struct AccountVersions {
    /// The indexes are unsorted, and apart from the values, so that a search reads only a few pages.
    balance_indexes: Vec<AccountIndex>,
    balances: Vec<i64>,
    sequence_indexes: Vec<AccountIndex>,
    sequences: SequenceCopies,
    account_indexes: Vec<AccountIndex>,
    accounts: Vec<AccountState>,
}

impl AccountVersions {
    fn create_successor(&self) -> Self {
        fn create_vector<T>(previous: &[T]) -> Vec<T> {
            Vec::with_capacity(previous.len() * 9 / 8)
        }
        Self {
            balance_indexes: create_vector(&self.balance_indexes),
            balances: create_vector(&self.balances),
            sequence_indexes: create_vector(&self.sequence_indexes),
            sequences: self.sequences.create_successor(),
            account_indexes: create_vector(&self.account_indexes),
            accounts: create_vector(&self.accounts),
        }
    }

    fn list_indexes(&self) -> [(Extent, &[AccountIndex]); 3] {
        [
            (Extent::Balance, &self.balance_indexes),
            (Extent::Sequences, &self.sequence_indexes),
            (Extent::Account, &self.account_indexes),
        ]
    }

    /// Adds the changes to `extents`.
    pub fn record_extents(&self, extents: &mut ChangedExtents) {
        for (extent, indexes) in self.list_indexes() {
            for &index in indexes {
                extents.add_change(index, extent);
            }
        }
    }

    /// Extends the versions of an earlier checkpoint, whose changes are `extents`, by these. An account belongs to
    /// the element of `chunks` at its index divided by `chunk_length`, and is omitted if that is `None`.
    pub fn merge_into(
        &self,
        (chunks, chunk_length): (&mut [Option<Self>], u32),
        extents: &mut ChangedExtents,
    ) {
        for (extent, indexes) in self.list_indexes() {
            for (position, &index) in indexes.iter().enumerate() {
                let Some(Some(chunk)) = chunks.get_mut((index / chunk_length) as usize) else {
                    continue;
                };
                if extents.add_change(index, extent) >= Some(extent) {
                    continue;
                }
                match extent {
                    Extent::Balance => {
                        chunk.balance_indexes.push(index);
                        chunk.balances.push(self.balances[position]);
                    }
                    Extent::Sequences => {
                        chunk.sequence_indexes.push(index);
                        (chunk.sequences).push_set(&self.sequences.restore_set(position));
                    }
                    Extent::Account => {
                        chunk.account_indexes.push(index);
                        chunk.accounts.push(self.accounts[position].clone());
                    }
                }
            }
        }
    }
}

/// The oldest saved parts of one account.
#[derive(Clone, Copy, Default)]
struct SavedParts<'a> {
    balance: Option<i64>,
    sequences: Option<(&'a SequenceCopies, usize)>,
    account: Option<&'a AccountState>,
}

impl<'a> SavedParts<'a> {
    /// Call it for the oldest `versions` first, and for each of those in ascending order of `extent`.
    fn add_part(&mut self, versions: &'a AccountVersions, extent: Extent, position: usize) {
        match extent {
            _ if self.account.is_some() => {}
            Extent::Balance => _ = self.balance.get_or_insert(versions.balances[position]),
            Extent::Sequences => {
                _ = self
                    .sequences
                    .get_or_insert((&versions.sequences, position))
            }
            Extent::Account => self.account = Some(&versions.accounts[position]),
        }
    }

    #[inline]
    fn restore_account(self, current: &'a AccountState) -> Cow<'a, AccountState> {
        let Some(balance) = self.balance else {
            return Cow::Borrowed(current);
        };
        let mut account = self.account.unwrap_or(current).clone();
        account.balance = balance;
        if let Some((copies, position)) = self.sequences {
            account.sequences = copies.restore_set(position);
        }
        Cow::Owned(account)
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
        let (previous, latest) = (self.extents.add_change(index, extent), &mut self.latest);
        if previous.is_none() {
            latest.balance_indexes.push(index);
            latest.balances.push(account.balance);
        }
        match extent {
            Extent::Sequences if previous < Some(extent) => {
                latest.sequence_indexes.push(index);
                latest.sequences.push_set(&account.sequences);
            }
            Extent::Account if previous < Some(extent) => {
                latest.account_indexes.push(index);
                latest.accounts.push(account.clone());
            }
            _ => {}
        }
    }

    /// Iterates from the oldest to the newest.
    fn iter_versions(&self) -> impl Iterator<Item = &AccountVersions> {
        self.checkpoints.iter().chain([&self.latest])
    }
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
        let mut indexes = log.latest.balance_indexes.clone();
        indexes.sort_unstable();
        log.extents.clear_changes(&indexes);
        let next = log.latest.create_successor();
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

    /// Returns the current accounts at `indexes`.
    pub fn copy_accounts(&self, indexes: &[AccountIndex]) -> Vec<(AccountIndex, AccountState)> {
        (indexes
            .iter()
            .copied()
            .zip(self.iter_accounts(indexes).cloned()))
        .collect()
    }

    /// Iterates over the current accounts at `indexes`, and prefetches what a clone of each needs.
    fn iter_accounts(&self, indexes: &[AccountIndex]) -> impl Iterator<Item = &AccountState> {
        (0..indexes.len()).map(move |position| {
            if let Some(&index) = indexes.get(position + 2 * PREFETCH_ACCOUNT_COUNT) {
                prefetch_value(self.get_account(index));
            }
            if let Some(&index) = indexes.get(position + PREFETCH_ACCOUNT_COUNT) {
                self.get_account(index).sequences.prefetch_header();
            }
            self.get_account(indexes[position])
        })
    }

    /// Iterates over the accounts at `indexes`, which ascend, in the retained state. With the merged `released`
    /// versions since an earlier checkpoint, it yields them at that one. The state must have the accounts.
    pub fn iter_retained_accounts<'a>(
        &'a self,
        indexes: &[AccountIndex],
        released: Option<&'a AccountVersions>,
    ) -> impl Iterator<Item = Cow<'a, AccountState>> {
        let mut saved = vec![SavedParts::default(); indexes.len()];
        let bounds = indexes.first().zip(indexes.last());
        let range = bounds.map_or(0..0, |(first, last)| *first..last + 1);
        for versions in released.into_iter().chain(self.change_log.iter_versions()) {
            for (extent, saved_indexes) in versions.list_indexes() {
                for (position, index) in saved_indexes.iter().enumerate() {
                    if range.contains(index)
                        && let Ok(rank) = indexes.binary_search(index)
                    {
                        saved[rank].add_part(versions, extent, position);
                    }
                }
            }
        }
        (saved.into_iter().zip(self.iter_accounts(indexes)))
            .map(|(parts, current)| parts.restore_account(current))
    }

    /// Returns an account of the retained state, which must have it.
    pub fn copy_retained_account(&self, index: AccountIndex) -> AccountState {
        let mut parts = SavedParts::default();
        for versions in self.change_log.iter_versions() {
            for (extent, indexes) in versions.list_indexes() {
                // `contains` uses vector instructions, and `position` does not.
                if indexes.contains(&index)
                    && let Some(position) = indexes.iter().position(|&other| other == index)
                {
                    parts.add_part(versions, extent, position);
                }
            }
        }
        parts.restore_account(self.get_account(index)).into_owned()
    }
}
