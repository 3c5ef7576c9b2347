//! The outcomes of each block, and the proofs that they yield.
//!
//! A record holds one byte per transaction and one root per batch, so an old receipt is rebuilt by
//! reading and hashing one batch.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{
    Batch, CertificateError, Committee, Digest, Height, Outcome, Resolution, ResultCertificate,
    ResultHeader, SettlementProof, StateCertificate, ValidatorIndex, hash_batch_results,
    merkle::{MerklePath, MerkleTree},
};

use crate::{build_batch_result_tree, build_block_result_tree};

/// In an encoding, this lane marks a group of resolutions.
const RESOLUTION_LANE: ValidatorIndex = ValidatorIndex(u16::MAX);

/// The outcomes of one batch, or one group of the resolutions that follow a block's batches.
#[derive(Debug, Clone)]
pub struct BatchResults {
    pub lane: ValidatorIndex,
    pub lane_height: u64,
    pub outcomes: Vec<Outcome>,
    root: Digest,
    /// With the digest of its batch, since a forked lane has several batches at one height.
    tree: Option<(Digest, Arc<MerkleTree>)>,
    /// Present for a group.
    resolutions: Option<Arc<[Resolution]>>,
}

impl BorshSerialize for BatchResults {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.resolutions {
            Some(resolutions) => (RESOLUTION_LANE, &resolutions[..]).serialize(writer),
            None => (self.lane, self.lane_height, &self.outcomes, self.root).serialize(writer),
        }
    }
}

impl BorshDeserialize for BatchResults {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let lane = ValidatorIndex::deserialize_reader(reader)?;
        if lane == RESOLUTION_LANE {
            return Ok(Self::from_group(&Vec::deserialize_reader(reader)?));
        }
        let (lane_height, outcomes, root) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            lane,
            lane_height,
            outcomes,
            root,
            tree: None,
            resolutions: None,
        })
    }
}

impl BatchResults {
    pub fn new(batch: &Batch, outcomes: Vec<Outcome>, keeps_tree: bool) -> Self {
        let tree = build_batch_result_tree(batch.get_transactions(), &outcomes);
        Self {
            lane: batch.get_id().lane,
            lane_height: batch.get_id().height,
            outcomes,
            root: tree.get_root(),
            tree: keeps_tree.then(|| (batch.get_id().digest, Arc::new(tree))),
            resolutions: None,
        }
    }

    /// Splits the result of [`Ledger::finish_block`](crate::Ledger::finish_block) into its groups.
    pub fn iter_groups(resolutions: &[Resolution]) -> impl Iterator<Item = Self> {
        resolutions
            .chunks(vatrena_types::RESOLUTION_GROUP_SIZE)
            .map(Self::from_group)
    }

    fn from_group(resolutions: &[Resolution]) -> Self {
        let tree = Resolution::build_tree(resolutions);
        Self {
            lane: RESOLUTION_LANE,
            lane_height: 0,
            outcomes: resolutions
                .iter()
                .map(|resolution| resolution.outcome)
                .collect(),
            root: tree.get_root(),
            tree: Some((Digest::ZERO, Arc::new(tree))),
            resolutions: Some(resolutions.into()),
        }
    }

    pub fn get_root(&self) -> Digest {
        self.root
    }

    /// Returns `None` for the outcomes of a batch.
    pub fn get_resolutions(&self) -> Option<&[Resolution]> {
        self.resolutions.as_deref()
    }

    /// Returns whether this is the group of resolutions at the index of `path` under `results_root`.
    pub fn is_group_at(&self, path: &MerklePath, results_root: Digest) -> bool {
        self.resolutions.is_some()
            && path.compute_root(hash_batch_results(&self.root)) == Some(results_root)
    }

    /// Returns whether these are the results of `batch`, at the index of `path`, under `results_root`.
    pub fn matches_root(&self, batch: &Batch, path: &MerklePath, results_root: Digest) -> bool {
        let (id, transactions) = (batch.get_id(), batch.get_transactions());
        (self.lane, self.lane_height) == (id.lane, id.height)
            && path.compute_root(hash_batch_results(&self.root)) == Some(results_root)
            && transactions.len() == self.outcomes.len()
            && build_batch_result_tree(transactions, &self.outcomes).get_root() == self.root
    }

    fn get_memory_bytes(&self) -> usize {
        let tree_bytes_per_outcome = if self.tree.is_some() {
            2 * size_of::<Digest>()
        } else {
            0
        };
        size_of::<Self>()
            + self.outcomes.len() * (1 + tree_bytes_per_outcome)
            + self.get_resolutions().map_or(0, size_of_val)
    }
}

/// The outcomes of one block.
#[derive(Debug)]
pub struct BlockResults {
    batches: Vec<BatchResults>,
    tree: MerkleTree,
}

impl BlockResults {
    pub fn new(batches: Vec<BatchResults>) -> Self {
        let tree = build_block_result_tree(batches.iter().map(|batch| batch.root));
        Self { batches, tree }
    }

    pub fn get_root(&self) -> Digest {
        self.tree.get_root()
    }

    /// Returns the outcomes of the batches, followed by the groups of resolutions.
    pub fn get_batches(&self) -> &[BatchResults] {
        &self.batches
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.batches
            .iter()
            .map(|batch| batch.get_memory_bytes() + 2 * size_of::<Digest>())
            .sum()
    }
}

/// A block whose outcomes have a certificate.
#[derive(Debug)]
pub struct SettledBlock {
    results: BlockResults,
    certificate: Arc<ResultCertificate>,
    /// The index of the batch, and the index in it, of each transaction with the outcome `Reserved`.
    reservations: OnceLock<Vec<(u32, u32)>>,
}

impl SettledBlock {
    pub fn new(results: BlockResults, certificate: Arc<ResultCertificate>) -> Self {
        Self {
            results,
            certificate,
            reservations: OnceLock::new(),
        }
    }

    pub fn get_height(&self) -> Height {
        self.certificate.statement.height
    }

    pub fn get_certificate(&self) -> &Arc<ResultCertificate> {
        &self.certificate
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.results.get_memory_bytes()
    }

    /// Returns the outcomes of the block's batches in execution order.
    pub fn get_batches(&self) -> &[BatchResults] {
        let all = self.get_batches_and_groups();
        &all[..all.partition_point(|results| results.resolutions.is_none())]
    }

    /// Returns [`Self::get_batches`], followed by the groups of resolutions.
    pub fn get_batches_and_groups(&self) -> &[BatchResults] {
        self.results.get_batches()
    }

    pub fn iter_resolution_groups(&self) -> impl Iterator<Item = &[Resolution]> {
        self.get_batches_and_groups()
            .iter()
            .filter_map(BatchResults::get_resolutions)
    }

    /// Returns a prover for the group at `index` of [`Self::get_batches_and_groups`], if that is a group.
    pub fn create_group_prover(&self, index: usize) -> Option<BatchProver> {
        let group = self.get_batches_and_groups().get(index)?;
        Some(BatchProver {
            resolutions: Some(group.resolutions.clone()?),
            header: self.certificate.statement,
            outcomes: group.outcomes.clone(),
            batch_path: self.results.tree.get_path(index),
            tree: group.tree.as_ref()?.1.clone(),
        })
    }

    /// Iterates over the outcomes of all transactions in execution order.
    pub fn iter_outcomes(&self) -> impl Iterator<Item = Outcome> {
        self.get_batches()
            .iter()
            .flat_map(|batch| batch.outcomes.iter().copied())
    }

    /// Returns a prover for `batch`, or `None` if the block does not order that batch. Unless the
    /// batch is a recent one of the node's own lane, this hashes two nodes per transaction.
    pub fn create_prover(&self, batch: &Batch) -> Option<BatchProver> {
        let (id, transactions) = (batch.get_id(), batch.get_transactions());
        let mut batches = self.get_batches().iter().enumerate();
        let (batch_index, results) = batches
            .find(|(_, results)| (results.lane, results.lane_height) == (id.lane, id.height))?;
        let tree = match &results.tree {
            Some((digest, tree)) if *digest == id.digest => tree.clone(),
            _ => Arc::new(build_batch_result_tree(transactions, &results.outcomes)),
        };
        (transactions.len() == results.outcomes.len() && tree.get_root() == results.root).then(
            || BatchProver {
                header: self.certificate.statement,
                outcomes: results.outcomes.clone(),
                batch_path: self.results.tree.get_path(batch_index),
                tree,
                resolutions: None,
            },
        )
    }

    /// Returns the batch, and the index in it, of the transaction at `ordinal` among those with the outcome `Reserved`.
    pub fn locate_reservation(&self, ordinal: u32) -> Option<(&BatchResults, usize)> {
        let reservations = self.reservations.get_or_init(|| {
            let mut reservations = Vec::new();
            for (batch_index, results) in (0..).zip(self.get_batches()) {
                let outcomes = (0..).zip(&results.outcomes);
                let reserved = outcomes.filter(|(_, outcome)| **outcome == Outcome::Reserved);
                reservations.extend(reserved.map(|(index, _)| (batch_index, index)));
            }
            reservations
        });
        let &(batch_index, index) = reservations.get(ordinal as usize)?;
        Some((
            &self.get_batches_and_groups()[batch_index as usize],
            index as usize,
        ))
    }

    /// Returns whether the roots of the batches yield the certified root.
    pub fn matches_certificate(&self) -> bool {
        self.results.get_root() == self.certificate.statement.results_root
    }

    /// Returns the index in [`Self::get_batches_and_groups`], and the index in that, of the result at `ordinal`.
    pub fn locate_result(&self, ordinal: u32) -> Option<(usize, usize)> {
        let mut index = ordinal as usize;
        for (batch_index, batch) in self.get_batches_and_groups().iter().enumerate() {
            if index < batch.outcomes.len() {
                return Some((batch_index, index));
            }
            index -= batch.outcomes.len();
        }
        None
    }
}

/// Issues the settlement proofs of one batch.
#[derive(Debug)]
pub struct BatchProver {
    header: ResultHeader,
    outcomes: Vec<Outcome>,
    batch_path: MerklePath,
    tree: Arc<MerkleTree>,
    resolutions: Option<Arc<[Resolution]>>,
}

impl BatchProver {
    pub fn get_outcomes(&self) -> &[Outcome] {
        &self.outcomes
    }

    /// Returns the proof for the transaction at `index`, or `None` if it did not consume its sequence.
    pub fn prove_outcome(&self, index: usize) -> Option<SettlementProof> {
        let outcome = *self.outcomes.get(index)?;
        outcome.consumes_sequence().then(|| SettlementProof {
            outcome,
            reason: self
                .resolutions
                .as_ref()
                .and_then(|group| group[index].reason),
            result_path: self.tree.get_path(index),
            batch_path: self.batch_path.clone(),
            header: self.header,
        })
    }
}

/// The certificates of a complete block.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Certificates {
    pub results: Arc<ResultCertificate>,
    /// Present at a checkpoint.
    pub state: Option<Arc<StateCertificate>>,
}

impl Certificates {
    pub fn verify_quorums(&self, committee: &Committee) -> Result<(), CertificateError> {
        self.results.verify_quorum(committee)?;
        self.state
            .as_ref()
            .map_or(Ok(()), |state| state.verify_quorum(committee))
    }
}

/// What the result store holds for a complete block, after a version byte.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct ResultRecord {
    pub certificates: Certificates,
    pub batches: Vec<BatchResults>,
}

impl ResultRecord {
    pub fn into_block(self) -> SettledBlock {
        SettledBlock::new(BlockResults::new(self.batches), self.certificates.results)
    }

    /// Returns the batches from `first_batch_index` on, up to the one that reaches `max_bytes`.
    pub fn into_part(self, first_batch_index: usize, max_bytes: usize) -> RecordPart {
        let BlockResults { batches, tree } = BlockResults::new(self.batches);
        let mut size_bytes = 0;
        let add_path = |(index, results)| {
            let entry = (size_bytes < max_bytes).then(|| (results, tree.get_path(index)))?;
            size_bytes += borsh::object_length(&entry).expect("results are encodable");
            Some(entry)
        };
        let batches = batches.into_iter().enumerate().skip(first_batch_index);
        RecordPart {
            certificates: self.certificates,
            batches: batches.map_while(add_path).collect(),
        }
    }
}

/// Consecutive batches of a record that exceeds one message. Each has its path to the certified root, so
/// the parts of a record can come from different peers.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct RecordPart {
    pub certificates: Certificates,
    pub batches: Vec<(BatchResults, MerklePath)>,
}
