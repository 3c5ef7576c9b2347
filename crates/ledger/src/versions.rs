//! The earlier versions of changed accounts, with which one copy of the accounts also serves proofs and snapshots.
//!
//! The *retained state* is that of the newest released checkpoint, or the one from which the ledger was created.

use std::{collections::VecDeque, ops::Range};

use crate::{AccountIndex, AccountState, Ledger};

/// The accounts that changed between two checkpoints, as they were at the first.
#[derive(Debug, Clone, Default)]
pub struct AccountVersions {
    /// Unsorted, and apart from the accounts, so that a search reads only a few pages.
    indexes: Vec<AccountIndex>,
    accounts: Vec<AccountState>,
}

impl AccountVersions {
    pub fn into_versions(self) -> impl Iterator<Item = (AccountIndex, AccountState)> {
        self.indexes.into_iter().zip(self.accounts)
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
    /// One bit per account, set if it changed since the last checkpoint.
    changed_bitmap: Vec<u64>,
    latest: AccountVersions,
    /// One for each checkpoint that is not released, oldest first.
    checkpoints: VecDeque<AccountVersions>,
}

impl ChangeLog {
    pub fn set_account_count(&mut self, account_count: usize) {
        self.changed_bitmap.resize(account_count.div_ceil(64), 0);
    }

    /// Call it before each change of `account`.
    #[inline]
    pub fn record_change(&mut self, index: AccountIndex, account: &AccountState) {
        let (word, mask) = (
            &mut self.changed_bitmap[index as usize / 64],
            1 << (index % 64),
        );
        if *word & mask == 0 {
            *word |= mask;
            self.latest.indexes.push(index);
            self.latest.accounts.push(account.clone());
        }
    }

    /// Iterates from the oldest to the newest.
    fn iter_versions(&self) -> impl DoubleEndedIterator<Item = &AccountVersions> {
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
        let change_count = log.latest.indexes.len();
        let mut indexes = Vec::with_capacity(change_count);
        for (word, first_index) in log.changed_bitmap.iter_mut().zip((0..).step_by(64)) {
            while *word != 0 {
                indexes.push(first_index + word.trailing_zeros());
                *word &= *word - 1;
            }
        }
        let capacity = change_count + change_count / 8;
        let next = AccountVersions {
            indexes: Vec::with_capacity(capacity),
            accounts: Vec::with_capacity(capacity),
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
        let mut accounts = self.accounts[range.start as usize..range.end as usize].to_vec();
        for versions in self.change_log.iter_versions().rev() {
            for (index, account) in versions.iter_range(range.clone()) {
                accounts[(index - range.start) as usize] = account.clone();
            }
        }
        accounts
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
