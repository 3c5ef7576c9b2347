//! The outcomes of each block, and the proofs that they yield.
//!
//! A record holds one byte per transaction and one root per batch, so an old receipt is rebuilt by
//! reading and hashing one batch.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{
    Batch, CertificateError, Committee, Digest, Height, Outcome, ResultCertificate, ResultHeader,
    SettlementProof, StateCertificate, ValidatorIndex, hash_batch_results,
    merkle::{MerklePath, MerkleTree},
};

use crate::{build_batch_result_tree, build_block_result_tree};

/// The outcomes of one batch.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct BatchResults {
    pub lane: ValidatorIndex,
    pub lane_height: u64,
    pub outcomes: Vec<Outcome>,
    root: Digest,
    /// With the digest of its batch, since a forked lane has several batches at one height.
    #[borsh(skip)]
    tree: Option<(Digest, Arc<MerkleTree>)>,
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
        }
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
        size_of::<Self>() + self.outcomes.len() * (1 + tree_bytes_per_outcome)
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
}

impl SettledBlock {
    pub fn new(results: BlockResults, certificate: Arc<ResultCertificate>) -> Self {
        Self {
            results,
            certificate,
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
        self.results.get_batches()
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
            },
        )
    }

    /// Returns whether the roots of the batches yield the certified root.
    pub fn matches_certificate(&self) -> bool {
        self.results.get_root() == self.certificate.statement.results_root
    }

    /// Returns the batch, and the index in it, of the block's transaction at `ordinal`.
    pub fn locate_transaction(&self, ordinal: u32) -> Option<(&BatchResults, usize)> {
        let mut index = ordinal as usize;
        for batch in self.get_batches() {
            if index < batch.outcomes.len() {
                return Some((batch, index));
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
            reason: None,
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
