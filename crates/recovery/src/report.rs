//! What one stopped node has. Its size depends on the logarithm of the log's length, and on the damage.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_consensus::VoteCertificate;
use vatrena_types::{
    AccountId, BatchId, BlockHeader, CertifiedChange, CommitCertificate, Committee, Digest,
    Genesis, Height, PublicKey, RecoveryRecord, ResultCertificate,
};

/// The consecutive samples with one distance.
const SAMPLES_PER_LEVEL: u64 = 1_024;

/// The hashes of some blocks of one chain.
pub type ChainHashes = BTreeMap<Height, Digest>;

/// A quorum's signatures, which show that a block is valid.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockCertificate {
    Commit(Arc<CommitCertificate>),
    Results(Arc<ResultCertificate>),
    /// The block may have been committed, although no surviving disk has that certificate.
    Lock(VoteCertificate),
}

impl BlockCertificate {
    pub fn get_block(&self) -> (Height, Digest) {
        match self {
            Self::Commit(commit) => (commit.statement.0.height, commit.statement.0.hash),
            Self::Results(results) => (results.statement.height, results.statement.block_hash),
            Self::Lock(lock) => (lock.get_block().height, lock.get_block().hash),
        }
    }

    pub(crate) fn is_valid(&self, committee: &Committee) -> bool {
        match self {
            Self::Commit(commit) => commit.verify_quorum(committee).is_ok(),
            Self::Results(results) => results.verify_quorum(committee).is_ok(),
            Self::Lock(lock) => lock.verify_votes(committee).is_ok(),
        }
    }
}

/// One directory of a member's node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct MemberDirectory {
    pub name: AccountId,
    /// Differs in every copy of the directory, and after it has applied a decision.
    pub directory_id: Digest,
}

/// Whether a node lacks the segments of its headers, its batches and its results.
pub type AbsentStores = [bool; 3];

impl MemberDirectory {
    /// Returns the directory as a report names it. A decision thus shows which stores the report lacked.
    pub fn bind_absent_stores(self, absent: AbsentStores) -> Self {
        let directory_id = match absent.contains(&true) {
            true => Digest::hash_value("vatrena/6/partial-directory", &(self.directory_id, absent)),
            false => self.directory_id,
        };
        Self {
            directory_id,
            ..self
        }
    }
}

impl crate::Decision {
    /// Returns the stores that the report of `member` lacked, or `None` if the decision has no such report.
    pub fn find_reported_stores(&self, member: MemberDirectory) -> Option<AbsentStores> {
        let mut subsets = (0..8).map(|mask| [1, 2, 4].map(|bit| mask & bit != 0));
        subsets.find(|&absent| self.members.contains(&member.bind_absent_stores(absent)))
    }
}

/// The directory of a validator whose own files may lack the change that has put its key in force.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberKeys {
    pub keys: Vec<PublicKey>,
    /// See [`MemberDirectory::directory_id`].
    pub directory_id: Digest,
}

impl MemberKeys {
    /// Returns the member that has one of the keys in the first such epoch of `epochs`.
    pub fn find_member<'a>(
        &self,
        epochs: impl IntoIterator<Item = &'a Genesis>,
    ) -> Option<MemberDirectory> {
        let mut validators = epochs.into_iter().flat_map(|epoch| &epoch.validators);
        let validator = validators.find(|validator| self.keys.contains(&validator.key))?;
        Some(MemberDirectory {
            name: validator.name,
            directory_id: self.directory_id,
        })
    }
}

/// Data that a node has or has had, and that may hold finalized blocks which no decision can keep.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Omission {
    /// No block above it is affected. It is 0 for damage that hides no block.
    pub last_height: Height,
    pub description: String,
}

/// Nothing in it is verified, and its parts may be of different chains.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub chain_id: Digest,
    /// `None` for a follower.
    pub member: Option<MemberDirectory>,
    /// Replaces `member` if no change that the node knows names one of its keys.
    pub unknown_member: Option<MemberKeys>,
    /// The number of the last recovery that the node has applied, or 0.
    pub recovery_number: u16,
    /// The recoveries in the node's genesis file, and in each earlier copy of that.
    pub recovery_lists: Vec<Vec<RecoveryRecord>>,
    pub has_fork_evidence: bool,
    /// The changes in each file that has some.
    pub change_lists: Vec<Vec<Arc<CertifiedChange>>>,
    /// The hash of the highest block of the disk and the object store.
    pub highest_hash: Option<Digest>,
    /// The hash of the last block of the object store, if that has another chain than the disk.
    pub forked_store_hash: Option<Digest>,
    pub omissions: Vec<Omission>,
    /// Samples of the node's *own chain*: the blocks that it has assembled, and their stored descendants.
    pub own_chain: ChainHashes,
    /// The first and the last height of each range of the own chain whose headers and batches are stored.
    pub complete_ranges: Vec<(Height, Height)>,
    /// The headers outside those ranges, and at their ends.
    pub headers: Vec<BlockHeader>,
    pub certificates: Vec<BlockCertificate>,
    /// Those from before the node's last recovery. Their blocks may extend a chain, but are no fork.
    pub earlier_certificates: Vec<BlockCertificate>,
    /// The parent digest of each intact batch outside the complete ranges.
    pub batch_parents: BTreeMap<BatchId, Digest>,
}

impl Report {
    pub fn get_node_name(&self) -> String {
        match (self.member, &self.unknown_member) {
            (Some(member), _) => member.name.to_string(),
            (None, Some(_)) => "a validator whose key only a later change names".to_owned(),
            (None, None) => "a follower".to_owned(),
        }
    }

    /// Returns the greatest height up to which the own chain is known to be a part of `chain`.
    pub(crate) fn find_common_height(&self, chain: &ChainHashes) -> Height {
        let common = self
            .own_chain
            .iter()
            .rfind(|&(height, hash)| chain.get(height) == Some(hash));
        common.map_or(Height(0), |(&height, _)| height)
    }
}

/// Iterates over the heights at which a chain that ends at `last_height` is sampled, with repetitions. They are
/// multiples of powers of two, so two chains whose lengths differ by d have a common one within d / 512 of the
/// shorter one's end.
pub fn iter_sample_heights(last_height: Height) -> impl Iterator<Item = Height> {
    (0..u64::BITS).flat_map(move |level| {
        let last_index = last_height.0 >> level;
        (last_index.saturating_sub(SAMPLES_PER_LEVEL) + 1..=last_index)
            .map(move |index| Height(index << level))
    })
}

/// Returns the batches that `header` orders, or `None` if `find_parent` does not know one of them.
pub fn list_batches(
    header: &BlockHeader,
    find_parent: impl Fn(&BatchId) -> Option<Digest>,
) -> Option<Vec<BatchId>> {
    let mut batches = Vec::new();
    for (lane, entry) in header.iter_advanced_lanes() {
        let mut digest = entry.tip;
        for height in entry.get_heights().rev() {
            let id = BatchId {
                lane,
                height,
                digest,
            };
            digest = find_parent(&id)?;
            batches.push(id);
        }
    }
    Some(batches)
}
