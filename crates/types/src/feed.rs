//! Feeds: the transactions that concern one account or one member, in log order.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Digest, FeedPartition, Height, ResultHeader, SettlementProof, ValidatorIndex,
    crypto::implement_serde_as_text,
};

/// The most entries that one [`Predicate::FeedRange`](crate::Predicate::FeedRange) covers.
pub const MAX_FEED_PAGE_ENTRIES: usize = 8_192;
/// The most blocks of ended epochs whose results one range covers. Each costs every signer a read.
pub const MAX_FEED_RANGE_RESULTS: usize = 512;
/// The most assertions that cover one page.
pub const MAX_FEED_PAGE_RANGES: usize = 32;
/// Bounds the encoding of one response of `GetFeed` or `FollowFeed`.
pub const MAX_FEED_PAGE_BYTES: usize = 9 << 20;

/// An account's feed has each transaction that the account signed and that has a final outcome, and each
/// settled one that targets it. A member's feed is the union of the feeds of its accounts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum FeedSubject {
    Member(ValidatorIndex),
    Account(AccountId),
    /// A part of a member's feed.
    Partition(ValidatorIndex, FeedPartition),
}

impl FeedSubject {
    /// Returns the subject of `partition` of the feed of `member`.
    pub fn from_partition(member: ValidatorIndex, partition: FeedPartition) -> Self {
        match partition {
            FeedPartition::WHOLE => Self::Member(member),
            _ => Self::Partition(member, partition),
        }
    }

    /// Returns `None` for the feed of an account.
    pub fn get_member(self) -> Option<ValidatorIndex> {
        match self {
            Self::Member(member) | Self::Partition(member, _) => Some(member),
            Self::Account(_) => None,
        }
    }

    pub fn get_partition(self) -> FeedPartition {
        match self {
            Self::Partition(_, partition) => partition,
            Self::Member(_) | Self::Account(_) => FeedPartition::WHOLE,
        }
    }
}

impl fmt::Display for FeedSubject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(index) => write!(formatter, "the feed of the member at index {index}"),
            Self::Account(name) => write!(formatter, "the feed of account {name}"),
            Self::Partition(member, partition) => write!(
                formatter,
                "partition {partition} of {}",
                Self::Member(*member)
            ),
        }
    }
}

/// The position of a transaction in the log. It is the same on every node. As the start of a read it is
/// inclusive, and need not name an existing transaction. Its text is `HEIGHT.BATCH.TRANSACTION`.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct FeedCursor {
    pub height: Height,
    /// The index of the batch in its block, in execution order.
    pub batch_index: u32,
    /// The index of the transaction in its batch.
    pub transaction_index: u32,
}

impl FeedCursor {
    /// Returns the position at which the block at `height` starts.
    pub fn from_height(height: Height) -> Self {
        Self {
            height,
            ..Self::default()
        }
    }

    /// Returns the position that `proof` proves, once it has been checked.
    pub fn from_proof(proof: &SettlementProof) -> Self {
        Self {
            height: proof.header.height,
            batch_index: proof.batch_path.index,
            transaction_index: proof.result_path.index,
        }
    }

    /// Returns the cursor that resumes a feed after the entry at this position.
    pub fn get_successor(self) -> Self {
        Self {
            transaction_index: self.transaction_index.saturating_add(1),
            ..self
        }
    }

    /// Returns the digest of a list of positions.
    pub fn hash_positions(positions: &[Self]) -> Digest {
        Digest::hash_value("vatrena/4/feed-positions", &positions)
    }

    /// Like [`Self::hash_positions`], and also covers `results`: those of each block of an ended epoch
    /// that has one of the positions, in ascending height. Retired keys can certify other results.
    pub fn hash_entries(positions: &[Self], results: &[ResultHeader]) -> Digest {
        match results {
            [] => Self::hash_positions(positions),
            _ => Digest::hash_value("vatrena/5/feed-entries", &(positions, results)),
        }
    }

    /// Iterates over the heights of `positions` below `first_height`, each with the index of its first position.
    pub fn iter_ended_blocks(
        positions: &[Self],
        first_height: Height,
    ) -> impl Iterator<Item = (usize, Height)> {
        let heights = positions.iter().map(|position| position.height).enumerate();
        heights.filter(move |&(index, height)| {
            height < first_height && (index == 0 || positions[index - 1].height != height)
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid cursor {0:?}: expected a height, or HEIGHT.BATCH.TRANSACTION such as 1204.3.17")]
pub struct FeedCursorError(pub(crate) String);

impl FromStr for FeedCursor {
    type Err = FeedCursorError;

    fn from_str(text: &str) -> Result<Self, FeedCursorError> {
        let parse_fields = || match text.split('.').collect::<Vec<_>>()[..] {
            [height] => Some(Self::from_height(height.parse().ok()?)),
            [height, batch_index, transaction_index] => Some(Self {
                height: height.parse().ok()?,
                batch_index: batch_index.parse().ok()?,
                transaction_index: transaction_index.parse().ok()?,
            }),
            _ => None,
        };
        parse_fields().ok_or_else(|| FeedCursorError(text.to_owned()))
    }
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            height,
            batch_index,
            transaction_index,
        } = self;
        write!(formatter, "{height}.{batch_index}.{transaction_index}")
    }
}

implement_serde_as_text!(FeedCursor);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_text_round_trips_and_a_height_is_the_start_of_its_block() {
        let cursor: FeedCursor = "1204.3.17".parse().unwrap();
        assert_eq!(cursor.get_successor().to_string(), "1204.3.18");
        assert_eq!("7".parse(), Ok(FeedCursor::from_height(Height(7))));
        for text in ["", "1.2", "1.2.3.4", "-1", "1.2.4294967296", "a.b.c"] {
            assert!(text.parse::<FeedCursor>().is_err(), "{text:?}");
        }
    }
}
