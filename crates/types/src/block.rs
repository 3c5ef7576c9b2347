//! Block headers and the statements that consensus signs about them.
//!
//! A block hash covers the lane entries through a Merkle root, so a receipt carries one entry, not n.

use std::{
    hash::{Hash, Hasher},
    io,
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchId, Certificate, Committee, Digest, Height, MAX_VALIDATORS, Statement, StatementScope,
    ValidatorIndex, ValidatorSet, encode,
    encoding::to_io_error,
    merkle::{self, MerkleTree},
};

/// How the *child* of a block is voted for (C2 of `docs/protocol.md`).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum VoteSetting {
    /// Fast votes of all voters, and votes after 2Δ.
    Wide,
    /// Votes after Δ.
    Narrow,
    /// The epoch ends with the empty block at `height`, its *boundary block*. That block's descendants
    /// in the same epoch are *padding*: they repeat this value, are voted for as with
    /// [`Self::Narrow`], serve only to commit the boundary block, and are no part of the log.
    EndOfEpoch { height: Height, change: Digest },
    /// Like [`Self::Wide`], but only these members cast fast votes; see [`Committee::is_valid_voter_set`].
    VoterSet(ValidatorSet),
}

impl VoteSetting {
    /// Returns the members of a [`Self::VoterSet`].
    pub fn get_voter_set(self) -> Option<ValidatorSet> {
        match self {
            Self::VoterSet(members) => Some(members),
            _ => None,
        }
    }

    fn marks_padding(self, block_height: Height) -> bool {
        matches!(self, Self::EndOfEpoch { height, .. } if height != block_height)
    }
}

/// The state of one lane after a block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LaneEntry {
    /// The height of the lane's last ordered batch; 0 if there is none.
    pub height: u64,
    /// The number of batches that this block orders: `tip` and its nearest ancestors.
    pub batch_count: u32,
    /// The digest of the lane's last ordered batch; zero if there is none.
    pub tip: Digest,
}

impl LaneEntry {
    /// Returns the lane heights that the block orders.
    pub fn get_heights(&self) -> RangeInclusive<u64> {
        self.height
            .saturating_sub(self.batch_count.into())
            .saturating_add(1)..=self.height
    }

    pub fn get_tip_id(&self, lane: ValidatorIndex) -> BatchId {
        BatchId {
            lane,
            height: self.height,
            digest: self.tip,
        }
    }

    /// Returns the entry of a child block that does not advance the lane.
    #[must_use]
    pub fn repeat_tip(&self) -> Self {
        Self {
            batch_count: 0,
            ..*self
        }
    }

    /// Returns the entry of a child block that advances the lane to `tip`, if that is higher.
    pub fn advance_tip(&self, tip: &BatchId) -> Option<Self> {
        let batch_count = u32::try_from(tip.height.checked_sub(self.height)?).ok()?;
        (batch_count > 0).then_some(Self {
            height: tip.height,
            batch_count,
            tip: tip.digest,
        })
    }

    /// Returns whether the entry is a valid successor of the parent block's entry.
    pub fn continues_entry(&self, parent: &Self) -> bool {
        parent.height.checked_add(self.batch_count.into()) == Some(self.height)
            && (self.batch_count > 0 || self.tip == parent.tip)
    }

    pub fn hash_leaf(&self) -> Digest {
        merkle::hash_leaf(&encode(self), &[])
    }
}

/// The content of a block header.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlockFields {
    pub view: u64,
    pub round: u64,
    pub height: Height,
    pub parent: Digest,
    /// Unix time; strictly increasing along the chain.
    pub timestamp_ms: u64,
    pub child_setting: VoteSetting,
    /// One entry per member that the network has had up to this block.
    pub lanes: Vec<LaneEntry>,
}

impl BlockFields {
    /// Returns the entry of `lane`, which is empty if its member was added after this block.
    #[inline]
    pub fn get_lane_entry(&self, lane: ValidatorIndex) -> LaneEntry {
        (self.lanes.get(usize::from(lane)).copied()).unwrap_or_default()
    }

    /// Returns whether this is a boundary block or padding.
    pub fn ends_epoch(&self) -> bool {
        matches!(self.child_setting, VoteSetting::EndOfEpoch { .. })
    }

    pub fn is_padding(&self) -> bool {
        self.child_setting.marks_padding(self.height)
    }

    /// Returns the digest of the change that follows this block, if it is a boundary block.
    pub fn get_boundary_change(&self) -> Option<Digest> {
        match self.child_setting {
            VoteSetting::EndOfEpoch { height, change } if height == self.height => Some(change),
            _ => None,
        }
    }

    /// Builds the tree from which commit proofs take their lane paths.
    pub fn build_lane_tree(&self) -> MerkleTree {
        MerkleTree::new(self.lanes.iter().map(LaneEntry::hash_leaf))
    }

    /// Iterates over the lanes that the block advances, in execution order: the first lane rotates
    /// with the block height, so that no lane is favored.
    pub fn iter_advanced_lanes(&self) -> impl Iterator<Item = (ValidatorIndex, &LaneEntry)> {
        let first_lane = self
            .height
            .0
            .checked_rem(self.lanes.len() as u64)
            .unwrap_or(0) as usize;
        (first_lane..self.lanes.len())
            .chain(0..first_lane)
            .map(|lane| (ValidatorIndex::from_usize(lane), &self.lanes[lane]))
            .filter(|(_, entry)| entry.batch_count > 0)
    }

    /// Iterates over the (lane, lane height) of the block's batches, in execution order.
    pub fn iter_batches(&self) -> impl Iterator<Item = (ValidatorIndex, u64)> {
        self.iter_advanced_lanes()
            .flat_map(|(lane, entry)| entry.get_heights().map(move |height| (lane, height)))
    }
}

/// A header with its lane entries replaced by their Merkle root: the preimage of the block hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlockSummary {
    pub view: u64,
    pub round: u64,
    pub height: Height,
    pub parent: Digest,
    pub timestamp_ms: u64,
    pub child_setting: VoteSetting,
    pub lanes_root: Digest,
}

impl BlockSummary {
    pub fn is_padding(&self) -> bool {
        self.child_setting.marks_padding(self.height)
    }

    pub fn compute_ref(&self) -> BlockRef {
        let hash = Digest::hash_value("vatrena/1/block", self);
        BlockRef {
            view: self.view,
            round: self.round,
            height: self.height,
            hash,
        }
    }
}

/// Identifies a block. References order by rank, (view, round), first.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BlockRef {
    pub view: u64,
    pub round: u64,
    pub height: Height,
    pub hash: Digest,
}

#[derive(Debug)]
struct SharedHeader {
    fields: BlockFields,
    hashes: OnceLock<(BlockRef, BlockSummary)>,
}

/// An immutable header that is cheap to clone. It is encoded as its [`BlockFields`], and hashed on
/// first use, so that dropping an unsolicited one costs little.
#[derive(Debug, Clone)]
pub struct BlockHeader(Arc<SharedHeader>);

impl PartialEq for BlockHeader {
    fn eq(&self, other: &Self) -> bool {
        self.0.fields == other.0.fields
    }
}

impl Eq for BlockHeader {}

impl Hash for BlockHeader {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.fields.hash(hasher);
    }
}

impl BlockHeader {
    pub fn new(fields: BlockFields) -> Self {
        let hashes = OnceLock::new();
        Self(Arc::new(SharedHeader { fields, hashes }))
    }

    fn get_hashes(&self) -> &(BlockRef, BlockSummary) {
        self.0.hashes.get_or_init(|| {
            let summary = BlockSummary {
                view: self.view,
                round: self.round,
                height: self.height,
                parent: self.parent,
                timestamp_ms: self.timestamp_ms,
                child_setting: self.child_setting,
                lanes_root: self.build_lane_tree().get_root(),
            };
            (summary.compute_ref(), summary)
        })
    }

    /// Returns whether the hash of this header or of a clone has been computed.
    #[cfg(any(test, feature = "testing"))]
    pub fn is_hashed(&self) -> bool {
        self.0.hashes.get().is_some()
    }

    /// Returns the first block of the committee's epoch, which is empty, and final without a
    /// certificate. No other block has view 0.
    pub fn create_genesis(committee: &Committee) -> Self {
        if let Some(change) = committee.get_last_change() {
            return change.boundary.create_next_genesis(committee.get_size());
        }
        Self::new(BlockFields {
            view: 0,
            round: 0,
            height: Height(0),
            parent: committee.get_chain_id(),
            timestamp_ms: 0,
            child_setting: VoteSetting::Wide,
            lanes: vec![LaneEntry::default(); committee.get_size()],
        })
    }

    fn create_next_genesis(&self, lane_count: usize) -> Self {
        let lanes = ValidatorIndex::iter_below(lane_count.max(self.lanes.len()));
        Self::new(BlockFields {
            view: 0,
            round: 0,
            height: self.height.saturating_add(1),
            parent: self.get_hash(),
            timestamp_ms: self.timestamp_ms.saturating_add(1),
            child_setting: VoteSetting::Wide,
            lanes: (lanes.map(|lane| self.get_lane_entry(lane).repeat_tip())).collect(),
        })
    }

    pub fn get_hash(&self) -> Digest {
        self.get_ref().hash
    }

    pub fn get_ref(&self) -> BlockRef {
        self.get_hashes().0
    }

    pub fn get_summary(&self) -> BlockSummary {
        self.get_hashes().1
    }

    /// Returns whether this block can follow `parent` in the log.
    pub fn extends_header(&self, parent: &Self) -> bool {
        if parent.ends_epoch() {
            return !parent.is_padding() && *self == parent.create_next_genesis(self.lanes.len());
        }
        self.extends_in_epoch(parent)
    }

    /// Returns whether the hash link, height, timestamp and lane ranges continue `parent` within one
    /// epoch, where only padding follows the boundary block.
    pub fn extends_in_epoch(&self, parent: &Self) -> bool {
        let has_valid_end = match parent.ends_epoch() {
            true => self.child_setting == parent.child_setting,
            false => !self.is_padding(),
        };
        has_valid_end
            && !(self.ends_epoch() && self.iter_advanced_lanes().next().is_some())
            && self.parent == parent.get_hash()
            && parent.height.checked_add(1) == Some(self.height)
            && self.timestamp_ms > parent.timestamp_ms
            && self.lanes.len() == parent.lanes.len()
            && self
                .lanes
                .iter()
                .zip(&parent.lanes)
                .all(|(entry, previous)| entry.continues_entry(previous))
    }
}

impl std::ops::Deref for BlockHeader {
    type Target = BlockFields;

    fn deref(&self) -> &BlockFields {
        &self.0.fields
    }
}

impl BorshSerialize for BlockHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.fields.serialize(writer)
    }
}

impl BorshDeserialize for BlockHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let fields = BlockFields::deserialize_reader(reader)?;
        if !(1..=MAX_VALIDATORS).contains(&fields.lanes.len()) {
            return Err(to_io_error(format!(
                "block has {} lanes",
                fields.lanes.len()
            )));
        }
        Ok(Self::new(fields))
    }
}

macro_rules! define_block_statement {
    ($(#[$attribute:meta])* $name:ident, $domain:literal, $get_scope:expr) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub BlockRef);

        impl Statement for $name {
            const DOMAIN: &'static str = $domain;

            fn get_scope(&self) -> StatementScope {
                $get_scope(self.0.height)
            }
        }
    };
}

define_block_statement!(
    /// The leader proposes the block.
    Proposal, "vatrena/1/proposal", |_| StatementScope::Current
);
define_block_statement!(
    /// The signer accepted the block and saw no rival.
    Vote, "vatrena/1/vote", |_| StatementScope::Current
);
define_block_statement!(
    /// The signer durably locked the block while its view was active.
    CommitVote, "vatrena/1/commit-vote", StatementScope::Block
);

pub type QuorumCertificate = Certificate<Vote>;
/// Finalizes a block and its ancestors.
pub type CommitCertificate = Certificate<CommitVote>;

/// A finalized header. Without a certificate of its own, a descendant's certificate proves it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalizedBlock {
    pub header: BlockHeader,
    pub certificate: Option<Arc<CommitCertificate>>,
}
