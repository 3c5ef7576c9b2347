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
    pub(super) fn to_digest(self) -> IdDigest {
        IdDigest(u128::from(self.high & !Self::ID_FLAG) << u64::BITS | u128::from(self.low))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub height: Height,
    /// The transaction's index among all transactions of the block, in execution order.
    pub ordinal: u32,
}

/// An id that was consumed again after its `last_day` has one entry for each time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub key: Key,
    pub position: Position,
    /// After this day the entry of an id is expired: lookups ignore it, and a merge may drop it.
    pub last_day: Day,
}
