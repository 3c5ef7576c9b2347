//! The outcomes of each block, in memory and on disk.
//!
//! A record holds one byte per transaction and one root per batch, so an old receipt is rebuilt by
//! reading and hashing one batch.

use std::{collections::VecDeque, path::Path, sync::Arc};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::watch;
use vatrena_ledger::{build_batch_result_tree, build_block_result_tree};
use vatrena_storage::{HeightStore, StorageError};
use vatrena_types::{
    Batch, CertificateError, Committee, Digest, Outcome, ResultCertificate, ResultHeader,
    SettlementProof, StateCertificate, ValidatorIndex, decode, encode,
    merkle::{MerklePath, MerkleTree},
};

/// Complete blocks stay in memory up to both of these bounds.
const MAX_RECENT_BLOCKS: usize = 512;
const MAX_RECENT_BYTES: usize = 48 << 20;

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
    pub(crate) fn new(batch: &Batch, outcomes: Vec<Outcome>, keeps_tree: bool) -> Self {
        let tree = build_batch_result_tree(batch.get_transactions(), &outcomes);
        Self {
            lane: batch.get_id().lane,
            lane_height: batch.get_id().height,
            outcomes,
            root: tree.get_root(),
            tree: keeps_tree.then(|| (batch.get_id().digest, Arc::new(tree))),
        }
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
pub(crate) struct BlockResults {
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
    pub(crate) fn new(results: BlockResults, certificate: Arc<ResultCertificate>) -> Self {
        Self {
            results,
            certificate,
        }
    }

    pub fn get_height(&self) -> u64 {
        self.certificate.statement.height
    }

    pub fn get_certificate(&self) -> &Arc<ResultCertificate> {
        &self.certificate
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
    pub(crate) fn matches_certificate(&self) -> bool {
        self.results.get_root() == self.certificate.statement.results_root
    }

    /// Returns the batch, and the index in it, of the block's transaction at `ordinal`.
    pub(crate) fn locate_transaction(&self, ordinal: u32) -> Option<(&BatchResults, usize)> {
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
            result_path: self.tree.get_path(index),
            batch_path: self.batch_path.clone(),
            header: self.header,
        })
    }
}

/// The certificates of a complete block.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Certificates {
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
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ResultRecord {
    pub certificates: Certificates,
    pub batches: Vec<BatchResults>,
}

impl ResultRecord {
    const FORMAT_VERSION: u8 = 1;

    /// Reads the record at `height` of `store`.
    pub fn read_record(store: &HeightStore, height: u64) -> Result<Option<Self>> {
        let Some(bytes) = store.get_record(height)? else {
            return Ok(None);
        };
        let (version, expected) = (bytes.first().copied().unwrap_or(0), Self::FORMAT_VERSION);
        ensure!(
            version == expected,
            "the result record at height {height} has format version {version}, expected {expected}"
        );
        Ok(Some(decode(&bytes[1..])?))
    }

    pub fn into_block(self) -> SettledBlock {
        SettledBlock::new(BlockResults::new(self.batches), self.certificates.results)
    }
}

#[derive(Default)]
struct RecentBlocks {
    /// Consecutive heights, with the memory of each.
    blocks: VecDeque<(Arc<SettledBlock>, usize)>,
    size_bytes: usize,
}

/// The certified blocks: the recent ones in memory, and the complete ones on disk.
pub(crate) struct ResultStore {
    store: HeightStore,
    recent: Mutex<RecentBlocks>,
    certified_height: watch::Sender<u64>,
}

impl ResultStore {
    pub fn open(directory: &Path) -> Result<Self> {
        Ok(Self {
            store: HeightStore::open(directory)?,
            recent: Mutex::default(),
            certified_height: watch::Sender::new(0),
        })
    }

    /// Declares the blocks up to the snapshot at `height` certified.
    pub fn resume_after(&self, height: u64) {
        self.certified_height.send_replace(height);
    }

    /// Returns the height up to which every record was stored.
    pub fn get_stored_height(&self) -> u64 {
        self.store.get_contiguous_height()
    }

    pub fn get_certified_height(&self) -> u64 {
        *self.certified_height.borrow()
    }

    pub fn subscribe_height(&self) -> watch::Receiver<u64> {
        self.certified_height.subscribe()
    }

    /// Makes the next certified block visible, and evicts old blocks up to `complete_height`.
    pub fn publish_block(&self, block: Arc<SettledBlock>, complete_height: u64) {
        let (height, block_bytes) = (block.get_height(), block.results.get_memory_bytes());
        let mut recent = self.recent.lock();
        recent.blocks.push_back((block, block_bytes));
        recent.size_bytes += block_bytes;
        while (recent.blocks.len() > MAX_RECENT_BLOCKS || recent.size_bytes > MAX_RECENT_BYTES)
            && let Some((_, evicted_bytes)) = recent
                .blocks
                .pop_front_if(|(oldest, _)| oldest.get_height() <= complete_height)
        {
            recent.size_bytes -= evicted_bytes;
        }
        drop(recent);
        self.certified_height.send_replace(height);
    }

    fn get_recent_block(&self, height: u64) -> Option<Arc<SettledBlock>> {
        let recent = self.recent.lock();
        let offset = height.checked_sub(recent.blocks.front()?.0.get_height())?;
        Some(recent.blocks.get(usize::try_from(offset).ok()?)?.0.clone())
    }

    /// Returns `None` if the block is not certified, or if its record is corrupt and awaits repair.
    pub fn get_block(&self, height: u64) -> Result<Option<Arc<SettledBlock>>> {
        if height > self.get_certified_height() {
            return Ok(None);
        }
        match self.get_recent_block(height) {
            Some(block) => Ok(Some(block)),
            None => Ok(self
                .read_record(height)?
                .map(|record| Arc::new(record.into_block()))),
        }
    }

    /// Returns `None` if the record is missing or corrupt.
    pub fn read_record(&self, height: u64) -> Result<Option<ResultRecord>> {
        match ResultRecord::read_record(&self.store, height) {
            Err(error)
                if error
                    .downcast_ref()
                    .is_some_and(StorageError::is_corruption) =>
            {
                Ok(None)
            }
            result => result,
        }
    }

    pub fn write_record(
        &self,
        certificates: &Certificates,
        batches: &[BatchResults],
    ) -> Result<()> {
        let record = encode(&(ResultRecord::FORMAT_VERSION, certificates, batches));
        Ok(self
            .store
            .put_record(certificates.results.statement.height, &record)?)
    }

    /// Returns the lowest height at which a read found a corrupt record.
    pub fn find_corrupt_height(&self) -> Option<u64> {
        self.store.get_corrupt_heights().first().copied()
    }

    pub fn sync_records(&self) -> Result<()> {
        Ok(self.store.sync_records()?)
    }
}
