//! What a verifier must know of a recovery in order to refuse the certificates of abandoned blocks.
//!
//! Those certificates have valid signatures. Three rules tell them from the ones of the continued chain:
//!
//! - Results and states above an agreed block, and all assertions and head bounds, are signed with the id of the
//!   recovery; see [`Statement::IS_BOUND_TO_RECOVERY`].
//! - The view of a commit certificate shows after which recovery its block was proposed.
//! - A fork may begin below the agreed block. At those *disputed* heights, only the listed hashes are valid.

use std::{fmt, ops::Deref, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Certificate, CertificateError, CommitVote, Committee, Digest, FeedCursor, FeedCursorError,
    Genesis, Height, ResultHeader, StateHeader, Statement, StatementScope,
    crypto::implement_serde_as_text, recovery_point::get_recovery_number,
};

/// A `[[recovery]]` table of the genesis file. No quorum certifies it, so it is trusted as that file is.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryRecord {
    pub number: u16,
    /// The digest of the members' decision.
    pub id: Digest,
    pub agreed_height: Height,
    pub agreed_hash: Digest,
    /// The first and the last height of each range in which an abandoned chain may have other blocks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disputed_ranges: Vec<(Height, Height)>,
    /// The blocks of the continued chain in those ranges, in ascending order of height.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_blocks: Vec<(Height, Digest)>,
}

impl RecoveryRecord {
    fn check_block(&self, height: Height, hash: Digest) -> Result<(), CertificateError> {
        let number = self.number;
        let is_disputed = |&(first, last): &(Height, Height)| (first..=last).contains(&height);
        let kept_hash = if height == self.agreed_height {
            self.agreed_hash
        } else if self.disputed_ranges.iter().any(is_disputed) {
            let index = self
                .kept_blocks
                .binary_search_by_key(&height, |&(height, _)| height)
                .map_err(|_| CertificateError::DisputedBlock { height, number })?;
            self.kept_blocks[index].1
        } else {
            return Ok(());
        };
        match hash == kept_hash {
            true => Ok(()),
            false => Err(CertificateError::AbandonedBlock { height, number }),
        }
    }

    /// Returns the lowest height at which the recovery may have abandoned a block.
    fn get_first_affected_height(&self) -> Height {
        let first_heights = self.disputed_ranges.iter().map(|&(first, _)| first);
        first_heights.fold(self.agreed_height.saturating_add(1), Height::min)
    }
}

/// The recoveries that a log has passed through, oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<RecoveryRecord>")]
pub struct Recoveries(Arc<[RecoveryRecord]>);

impl From<Vec<RecoveryRecord>> for Recoveries {
    fn from(records: Vec<RecoveryRecord>) -> Self {
        Self(records.into())
    }
}

impl Deref for Recoveries {
    type Target = [RecoveryRecord];

    fn deref(&self) -> &[RecoveryRecord] {
        &self.0
    }
}

impl Serialize for Recoveries {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

/// A statement about one block. At most one per height is certified on a chain.
pub trait BlockStatement: Statement {
    fn get_height(&self) -> Height;

    fn get_block_hash(&self) -> Digest;

    fn get_view(&self) -> Option<u64> {
        None
    }
}

impl BlockStatement for CommitVote {
    fn get_height(&self) -> Height {
        self.0.height
    }

    fn get_block_hash(&self) -> Digest {
        self.0.hash
    }

    fn get_view(&self) -> Option<u64> {
        Some(self.0.view)
    }
}

impl BlockStatement for ResultHeader {
    fn get_height(&self) -> Height {
        self.height
    }

    fn get_block_hash(&self) -> Digest {
        self.block_hash
    }
}

impl BlockStatement for StateHeader {
    fn get_height(&self) -> Height {
        self.height
    }

    fn get_block_hash(&self) -> Digest {
        self.block_hash
    }
}

impl<T: BlockStatement> Certificate<T> {
    /// Like [`Self::verify_quorum`], and also checks that no known recovery has abandoned the block. Use it
    /// unless hash links have shown that the block is in the log.
    pub fn verify_finality(&self, committee: &Committee) -> Result<(), CertificateError> {
        let (height, hash) = (self.statement.get_height(), self.statement.get_block_hash());
        let expected_number = committee
            .find_recovery(StatementScope::Block(height))
            .map_or(0, |record| record.number);
        if let Err(error) = self.verify_quorum(committee) {
            return Err(match (error, expected_number) {
                (CertificateError::InvalidSignature, number @ 1..) if T::IS_BOUND_TO_RECOVERY => {
                    CertificateError::NotSignedAfterRecovery { height, number }
                }
                (error, _) => error,
            });
        }
        let last_number = committee.recoveries.last().map_or(0, |last| last.number);
        match self.statement.get_view().map(get_recovery_number) {
            Some(number) if number > last_number => Err(CertificateError::UnknownRecovery(number)),
            Some(number) if number != expected_number => Err(CertificateError::AbandonedBlock {
                height,
                number: last_number,
            }),
            _ => (committee.recoveries.iter())
                .try_for_each(|record| record.check_block(height, hash)),
        }
    }
}

impl Committee {
    /// Returns the recovery whose id the bound statements of `scope` are signed with.
    pub(crate) fn find_recovery(&self, scope: StatementScope) -> Option<&RecoveryRecord> {
        self.recoveries.iter().rfind(|record| match scope {
            StatementScope::Block(height) => record.agreed_height < height,
            StatementScope::Current | StatementScope::Lane(..) => true,
        })
    }
}

impl Genesis {
    /// Returns the number of the last recovery, or 0.
    pub fn get_recovery_number(&self) -> u16 {
        self.recoveries.last().map_or(0, |last| last.number)
    }

    /// Returns the chain id until the first recovery, and another value after each one. Heights and changes that
    /// a client has stored are valid only while it is the same.
    pub fn compute_history_id(&self) -> Digest {
        let chain_id = self.compute_chain_id();
        let last = self.recoveries.last();
        last.map_or(chain_id, |last| derive_history_id(chain_id, last.id))
    }

    /// Returns the network with `recoveries` instead of its own, and with the changes that they leave valid.
    #[must_use]
    pub fn with_recoveries(&self, recoveries: &[RecoveryRecord]) -> Self {
        let mut genesis = self.find_epoch(Height(0)).clone();
        (genesis.epoch.recovery, genesis.recoveries) = (None, recoveries.to_vec().into());
        // The changes before an abandoned one stay applied.
        _ = genesis.apply_changes(&self.list_changes(0));
        genesis
    }

    /// Returns the form in which a reader stores `position` between runs.
    pub fn save_cursor(&self, position: FeedCursor) -> SavedCursor {
        SavedCursor {
            position,
            recovery_number: Some(self.get_recovery_number()),
        }
    }

    /// Fails if a feed that resumed at `cursor` could skip entries, because a recovery has reused its heights.
    pub fn restore_cursor(&self, cursor: SavedCursor) -> Result<FeedCursor, StaleCursor> {
        let known_number = cursor.recovery_number.unwrap_or(self.get_recovery_number());
        if known_number > self.get_recovery_number() {
            return Err(StaleCursor::UnknownRecovery(cursor));
        }
        let later_records = (self.recoveries.iter()).filter(|record| record.number > known_number);
        match later_records
            .map(RecoveryRecord::get_first_affected_height)
            .min()
        {
            Some(height) if cursor.position > FeedCursor::from_height(height) => {
                Err(StaleCursor::Abandoned { cursor, height })
            }
            _ => Ok(cursor.position),
        }
    }
}

pub(crate) fn derive_history_id(network_id: Digest, recovery_id: Digest) -> Digest {
    Digest::hash_value("vatrena/6/recovered-network", &(network_id, recovery_id))
}

/// A position in the log, with the last recovery before it was read. Its text is that of the position, followed
/// by `r` and the number of that recovery if there is one. A mere height refers to the present log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SavedCursor {
    position: FeedCursor,
    recovery_number: Option<u16>,
}

impl SavedCursor {
    /// Returns the cursor at which the block at `height` of the present log starts.
    pub fn from_height(height: Height) -> Self {
        Self {
            position: FeedCursor::from_height(height),
            recovery_number: None,
        }
    }
}

impl Deref for SavedCursor {
    type Target = FeedCursor;

    fn deref(&self) -> &FeedCursor {
        &self.position
    }
}

implement_serde_as_text!(SavedCursor);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StaleCursor {
    #[error(
        "cursor {cursor} is from before a recovery that may have abandoned the blocks from {height} on; \
         reconcile the entries that were read from those blocks, and continue with cursor {height}"
    )]
    Abandoned { cursor: SavedCursor, height: Height },
    #[error("cursor {0} is from after a recovery that the genesis file lacks")]
    UnknownRecovery(SavedCursor),
}

impl FromStr for SavedCursor {
    type Err = FeedCursorError;

    fn from_str(text: &str) -> Result<Self, FeedCursorError> {
        let (position, recovery_number) = match text.split_once('r') {
            Some((position, number)) => (position, Some(number.parse().ok())),
            None => (text, text.contains('.').then_some(Some(0))),
        };
        let create_error = || FeedCursorError(text.to_owned());
        Ok(Self {
            position: position.parse().map_err(|_| create_error())?,
            recovery_number: recovery_number
                .map(|number| number.ok_or_else(create_error))
                .transpose()?,
        })
    }
}

impl fmt::Display for SavedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.recovery_number {
            Some(number @ 1..) => write!(formatter, "{}r{number}", self.position),
            _ => self.position.fmt(formatter),
        }
    }
}
