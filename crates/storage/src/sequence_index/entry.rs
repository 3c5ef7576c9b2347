//! What the index stores.

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{Day, Height, IdDigest, Transaction};

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Key {
    pub(super) high: u64,
    pub(super) low: u64,
}

impl Key {
    const ID_FLAG: u64 = 1 << 63;

    /// `account` is the payer's index in the ledger.
    pub fn from_sequence(account: u32, sequence: u64) -> Self {
        Self {
            high: account.into(),
            low: sequence,
        }
    }

    pub fn from_id(IdDigest(digest): IdDigest) -> Self {
        Self {
            high: (digest >> u64::BITS) as u64 | Self::ID_FLAG,
            low: digest as u64,
        }
    }

    /// Iterates over the keys that `transaction` consumes, whose payer has the index `account`.
    #[inline]
    pub fn iter_consumed(transaction: &Transaction, account: u32) -> impl Iterator<Item = Self> {
        let digests = transaction.get_id_digests();
        let sequence_key = Self::from_sequence(account, transaction.get_body().sequence);
        (digests.iter().copied().map(Self::from_id))
            .chain(digests.is_empty().then_some(sequence_key))
    }

    pub(super) fn is_id(self) -> bool {
        self.high & Self::ID_FLAG != 0
    }

    /// The inverse of [`Self::from_id`].
    pub fn to_digest(self) -> IdDigest {
        IdDigest(u128::from(self.high & !Self::ID_FLAG) << u64::BITS | u128::from(self.low))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub height: Height,
    /// The transaction's index among all transactions of the block, in execution order.
    pub ordinal: u32,
}

/// An id has one entry for each date under which it is claimed: that of the first such transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub key: Key,
    pub position: Position,
    /// The date of the claim. Once the horizon is later, lookups ignore the entry of an id, and a merge may drop it.
    pub last_day: Day,
}

/// Drops all but the first entry of each key and date, so that resending an id does not grow the index.
#[derive(Default)]
pub(super) struct RepetitionFilter {
    key: Key,
    days: Vec<Day>,
}

impl RepetitionFilter {
    /// Returns whether to keep `entry`. Entries must be in ascending order.
    #[inline]
    pub fn admit_entry(&mut self, entry: &Entry) -> bool {
        if std::mem::replace(&mut self.key, entry.key) != entry.key {
            self.days.clear();
        } else if self.days.contains(&entry.last_day) {
            return false;
        }
        self.days.push(entry.last_day);
        true
    }
}
