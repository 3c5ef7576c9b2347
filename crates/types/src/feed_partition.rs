//! The division of a member's feed into partitions, which are read and certified independently.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, FeedCursor, Operation, Transaction};

/// The most partitions of one feed.
pub const MAX_FEED_PARTITION_COUNT: u8 = 64;

/// Selects the partition of an entry. A payment, its resolution and its follow-ups have the same key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartitionKey(pub u16);

impl PartitionKey {
    /// Returns the key of an entry for which [`Self::from_transaction`] has none.
    pub fn from_position(position: FeedCursor) -> Self {
        let index_sum = u64::from(position.batch_index) + u64::from(position.transaction_index);
        Self(position.height.0.wrapping_add(index_sum) as u16)
    }

    /// Returns the key of the `Reserve` with `transaction_id`, and of its resolution.
    pub fn from_reservation(transaction_id: &Digest) -> Self {
        Self(u16::from_le_bytes([
            transaction_id.0[0],
            transaction_id.0[1],
        ]))
    }

    /// Returns the key of a `Reserve` or of a follow-up. The key of any other entry follows from its
    /// position, so the feed index need not store it.
    #[inline]
    pub fn from_transaction(transaction: &Transaction) -> Option<Self> {
        let find_reservation_key = |transaction: &Transaction| {
            matches!(transaction.get_body().operation, Operation::Reserve { .. })
                .then(|| Self::from_reservation(&transaction.get_id()))
        };
        match transaction.get_original() {
            None => find_reservation_key(transaction),
            Some(original) => find_reservation_key(&original.transaction)
                .or_else(|| Some(Self::from_position(FeedCursor::from_proof(&original.proof)))),
        }
    }
}

/// The entries whose [`PartitionKey`] modulo `count` is `index`. Its text is `INDEX/COUNT`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize)]
pub struct FeedPartition {
    index: u8,
    count: u8,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid partition {0:?}: expected INDEX/COUNT such as 0/4, with an index below a count of 1 to {MAX_FEED_PARTITION_COUNT}"
)]
pub struct FeedPartitionError(String);

impl FeedPartition {
    /// Has all entries.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn new(index: u32, count: u32) -> Result<Self, FeedPartitionError> {
        if index >= count || count > MAX_FEED_PARTITION_COUNT.into() {
            return Err(FeedPartitionError(format!("{index}/{count}")));
        }
        let [index, count] = [index, count].map(|value| value as u8);
        Ok(Self { index, count })
    }

    pub fn get_index(self) -> u8 {
        self.index
    }

    pub fn get_count(self) -> u8 {
        self.count
    }

    pub fn contains_key(self, key: PartitionKey) -> bool {
        key.0 % u16::from(self.count) == u16::from(self.index)
    }
}

impl Default for FeedPartition {
    fn default() -> Self {
        Self::WHOLE
    }
}

impl BorshDeserialize for FeedPartition {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let [index, count] = <[u8; 2]>::deserialize_reader(reader)?;
        Self::new(index.into(), count.into())
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl FromStr for FeedPartition {
    type Err = FeedPartitionError;

    fn from_str(text: &str) -> Result<Self, FeedPartitionError> {
        let parse_fields = || {
            let (index, count) = text.split_once('/')?;
            Self::new(index.parse().ok()?, count.parse().ok()?).ok()
        };
        parse_fields().ok_or_else(|| FeedPartitionError(text.to_owned()))
    }
}

impl fmt::Display for FeedPartition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decode;

    #[test]
    fn a_partition_has_an_index_below_a_bounded_count() {
        for text in ["0/1", "2/8", "63/64"] {
            assert_eq!(text.parse::<FeedPartition>().unwrap().to_string(), text);
        }
        for text in ["", "1", "0/0", "4/4", "0/65", "0/257", "-1/4", "1/2/3"] {
            assert!(text.parse::<FeedPartition>().is_err(), "{text:?}");
        }
        for encoding in [[0, 0], [4, 4], [0, 65]] {
            assert!(decode::<FeedPartition>(&encoding).is_err(), "{encoding:?}");
        }
    }
}
