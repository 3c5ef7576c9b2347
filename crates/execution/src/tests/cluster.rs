//! Nodes with real stores and execution threads, whose log the test writes and whose messages it routes.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use tempfile::TempDir;
use vatrena_ledger::accounts_file::{AccountRow, AccountsWriter};
use vatrena_replica::{
    Membership, Peer, Role,
    routing::{BulkInput, ChainInput, Channel, ControlInput, ExecutionInput, PeerEvent},
};
use vatrena_runtime::{
    Gauge, QueueReceiver, QueueSender, SharedWatch, Supervisor, WatchWriter,
    watch::{FinalizedHeight, IsFinalityRestored, create_watch},
};
use vatrena_storage::{BatchStore, BlockStore, FinalizedLog, NodeDirectory};
use vatrena_types::{
    Batch, BlockFields, BlockHeader, CommitVote, FinalizedBlock, Height, IdRetention, PeerIndex,
    SecretKey, Transaction, ValidatorIndex,
    testing::{TestNetwork, derive_key, extend_block, get_euro, parse_account},
};

use crate::{
    AssertionInput, AssertionQueue, ExecutionContext, ExecutionMetrics, ExecutionQueues,
    Settlements,
};

pub const CUSTOMERS: [&str; 3] = ["alice", "bob", "carol"];
pub const OPENING_BALANCE: u64 = 1_000;
const QUEUE_BYTES: usize = 64 << 20;
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct TestNode {
    pub supervisor: Supervisor,
    pub settlements: Settlements,
    pub executed_height: Gauge,
    pub executed_transaction_count: Gauge,
    pub skipped_signature_count: Gauge,
    pub verification_queue: Arc<crate::VerificationQueue>,
    pub snapshot_height: Gauge,
    /// 0 until the test sets it, as in a node that has finalized no block since its start.
    pub finalized_height: WatchWriter<FinalizedHeight>,
    pub is_finality_restored: WatchWriter<IsFinalityRestored>,
    input: QueueSender<ExecutionInput>,
    control: QueueReceiver<ControlInput>,
    bulk: QueueReceiver<BulkInput>,
    pub chain: QueueReceiver<ChainInput>,
}

/// Replaces or drops a message, given its sender.
pub type MessageFilter = Box<dyn FnMut(PeerIndex, Bytes) -> Option<Bytes>>;

/// The validators, and then one follower of validator 0.
pub struct Cluster {
    pub network: TestNetwork,
    pub blocks: Vec<(FinalizedBlock, Vec<Batch>)>,
    pub snapshot_interval_blocks: u64,
    pub increment_interval_transactions: u64,
    /// The lowest timestamp of the next block.
    pub time_ms: u64,
    /// Whether a starting node has every batch in its cache, as if it had verified and sealed it.
    pub marks_batches_verified: bool,
    pub control_filter: MessageFilter,
    pub bulk_filter: MessageFilter,
    nodes: Vec<Option<TestNode>>,
    accounts_file: Vec<u8>,
    root: TempDir,
}

/// Returns a network of the genesis version `version`, and its opening accounts.
pub fn create_network(
    validator_count: usize,
    version: u32,
    retention: IdRetention,
) -> (TestNetwork, Vec<u8>) {
    let mut writer = AccountsWriter::default();
    for name in CUSTOMERS {
        let (account, member, key) = (
            parse_account(name),
            parse_account("member-0"),
            derive_key(name).get_public_key(),
        );
        writer.write_row(
            &AccountRow {
                account,
                member,
                currency: get_euro(),
                key,
                balance: OPENING_BALANCE,
                credit_limit: 0,
            },
            2,
        );
    }
    let (accounts_file, digest) = writer.finish_file();
    let mut genesis = TestNetwork::new(validator_count).genesis;
    genesis.accounts_sha256 = Some(digest);
    genesis.parameters.id_retention_days = retention;
    genesis.version = version;
    (TestNetwork::from_genesis(genesis), accounts_file)
}

impl Cluster {
    pub fn new(validator_count: usize) -> Self {
        Self::with_retention(validator_count, IdRetention::default())
    }

    /// Starts with the rule of transaction version 6.
    pub fn with_payment_ids(validator_count: usize, window_days: Option<u16>) -> Self {
        Self::from_network(create_network(
            validator_count,
            vatrena_types::GENESIS_VERSION,
            IdRetention(window_days),
        ))
    }

    pub fn with_retention(validator_count: usize, retention: IdRetention) -> Self {
        Self::from_network(create_network(validator_count, 2, retention))
    }

    fn from_network((network, accounts_file): (TestNetwork, Vec<u8>)) -> Self {
        let validator_count = network.signers.len();
        Self {
            network,
            blocks: Vec::new(),
            snapshot_interval_blocks: 1 << 20,
            increment_interval_transactions: u64::MAX,
            time_ms: 0,
            marks_batches_verified: false,
            control_filter: Box::new(|_, bytes| Some(bytes)),
            bulk_filter: Box::new(|_, bytes| Some(bytes)),
            nodes: (0..=validator_count).map(|_| None).collect(),
            accounts_file,
            root: tempfile::tempdir().unwrap(),
        }
    }

    pub fn get_height(&self) -> Height {
        Height(self.blocks.len() as u64)
    }

    /// Appends a block with one batch per (lane, transactions). Nodes see it when they next start.
    pub fn append_block(&mut self, contents: Vec<(usize, Vec<Transaction>)>) {
        let genesis_block = BlockHeader::create_genesis(&self.network.committee);
        let parent = self
            .blocks
            .last()
            .map_or(&genesis_block, |(block, _)| &block.header);
        let mut tips: Vec<_> = parent
            .lanes
            .iter()
            .zip(0..)
            .map(|(entry, lane)| entry.get_tip_id(ValidatorIndex(lane)))
            .collect();
        let mut batches = Vec::new();
        for (lane, transactions) in contents {
            let batch = Batch::seal_transactions(
                &self.network.signers[lane],
                tips[lane].height + 1,
                tips[lane].digest,
                transactions,
            );
            tips[lane] = batch.get_id();
            batches.push(batch);
        }
        tips.retain(|tip| tip.height > parent.lanes[usize::from(tip.lane)].height);
        let fields = BlockFields::clone(&extend_block(parent, &tips));
        let header = BlockHeader::new(BlockFields {
            timestamp_ms: fields.timestamp_ms.max(self.time_ms),
            ..fields
        });
        let certificate = Some(Arc::new(
            self.network.certify_statement(CommitVote(header.get_ref())),
        ));
        self.blocks.push((
            FinalizedBlock {
                header,
                certificate,
            },
            batches,
        ));
    }

    pub fn get_directory(&self, index: usize) -> NodeDirectory {
        NodeDirectory(self.root.path().join(format!("node-{index}")))
    }

    /// Stores the blocks that the stopped node lacks. Returns its log.
    pub fn write_log(&self, index: usize) -> FinalizedLog {
        let directory = self.get_directory(index);
        let block_store = BlockStore::open(&directory.get_blocks_directory()).unwrap();
        let (mut writer, reader, _) = BatchStore::open(
            &directory.get_batches_directory(),
            self.network.signers.len(),
        )
        .unwrap();
        std::fs::write(directory.get_accounts_path(), &self.accounts_file).unwrap();
        let mut stored_batches = Vec::new();
        for (block, batches) in &self.blocks[block_store.get_contiguous_height().0 as usize..] {
            block_store.put_block(block).unwrap();
            for batch in batches {
                let location = writer.append_batch(batch).unwrap();
                writer.mark_ordered(batch.get_id().lane, batch.get_id().height, location);
                stored_batches.push((batch, location));
            }
        }
        let lane_heights: Vec<_> = self
            .blocks
            .last()
            .unwrap()
            .0
            .header
            .lanes
            .iter()
            .map(|entry| entry.height)
            .collect();
        writer
            .write_checkpoint(self.get_height(), &lane_heights)
            .unwrap();
        let log = FinalizedLog::new(block_store, reader, self.get_height(), 1 << 20);
        if self.marks_batches_verified {
            for (batch, location) in stored_batches {
                log.cache_batch(Arc::new(batch.clone().mark_verified()), Instant::now());
                let header = &self.blocks.last().unwrap().0.header;
                log.publish_block(header, &[(*batch.get_signed_header(), location)]);
            }
        }
        log
    }

    pub fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let follower = self.network.signers.len();
        for index in indexes {
            let role = match self.network.signers.get(index) {
                Some(signer) => Role::Validator(signer.clone().into()),
                None => Role::Follower,
            };
            let peers = (0..=follower).map(|peer| Peer {
                key: derive_node_key(peer).get_public_key(),
                bulk_address: None,
                is_source: match role {
                    Role::Validator(_) => peer != index && peer != follower,
                    Role::Follower => peer == 0,
                },
            });
            let supervisor = Supervisor::default();
            let [executed_height, executed_transaction_count, snapshot_height] =
                [(); 3].map(|()| Gauge::default());
            let skipped_signature_count = Gauge::default();
            let verification_queue = Arc::new(crate::VerificationQueue::new(true));
            let (finalized_height, finalized_height_reader) = create_watch();
            let (is_finality_restored, restoration_reader) = create_watch();
            let context = ExecutionContext {
                supervisor: supervisor.clone(),
                directory: self.get_directory(index),
                membership: SharedWatch::new(Membership {
                    genesis: Arc::new(self.network.genesis.clone()),
                    committee: self.network.committee.clone(),
                    timing: self.network.genesis.parameters,
                    member: role.get_validator_index(),
                    lacks_key: false,
                    transport_key: derive_node_key(index),
                    peers: peers.collect(),
                    role,
                }),
                id_filter_bytes: 1 << 20,
                signature_verifier: crate::SignatureVerifier::new(crate::VerifierSetting::Auto)
                    .unwrap(),
                verification_queue: verification_queue.clone(),
                snapshot_interval_blocks: self.snapshot_interval_blocks,
                log: Arc::new(self.write_log(index)),
                finalized_height: finalized_height_reader,
                is_finality_restored: restoration_reader,
                executed_height: create_watch().0,
                enter_epoch: Arc::new(drop),
                metrics: ExecutionMetrics {
                    executed_height: executed_height.create_writer(),
                    executed_transaction_count: executed_transaction_count.create_writer(),
                    skipped_signature_count: skipped_signature_count.create_writer(),
                    snapshot_height: snapshot_height.create_writer(),
                    ..ExecutionMetrics::default()
                },
            };
            let results = crate::open_results(
                &context.directory,
                &context.log,
                vatrena_storage::DEFAULT_SEGMENT_BYTES,
            )
            .unwrap();
            let (input_sender, input) = supervisor.create_queue("execution", QUEUE_BYTES);
            let (control, control_receiver) = supervisor.create_queue("control", QUEUE_BYTES);
            let (bulk, bulk_receiver) = supervisor.create_queue("bulk", QUEUE_BYTES);
            let (chain, chain_receiver) = supervisor.create_queue("chain", QUEUE_BYTES);
            let queues = ExecutionQueues {
                chain,
                input,

                control,
                bulk,
            };
            let (sender, receiver) = supervisor.create_queue("assertions", QUEUE_BYTES);
            self.nodes[index] = Some(TestNode {
                settlements: crate::start_with_increments(
                    context,
                    results,
                    queues,
                    AssertionQueue { sender, receiver },
                    self.increment_interval_transactions,
                )
                .unwrap(),
                supervisor,
                executed_height,
                executed_transaction_count,
                skipped_signature_count,
                verification_queue,
                snapshot_height,
                finalized_height,
                is_finality_restored,
                input: input_sender,
                control: control_receiver,
                bulk: bulk_receiver,
                chain: chain_receiver,
            });
            for peer in (0..follower).filter(|&peer| peer != index) {
                self.deliver_input(
                    PeerIndex(peer),
                    ExecutionInput::Peer(PeerEvent::Connected(PeerIndex(index))),
                );
                self.deliver_input(
                    PeerIndex(index),
                    ExecutionInput::Peer(PeerEvent::Connected(PeerIndex(peer))),
                );
            }
        }
    }

    /// Stops every node, and returns the first failure.
    pub fn stop_nodes(&mut self) -> Result<()> {
        let nodes: Vec<_> = self.nodes.iter_mut().filter_map(Option::take).collect();
        nodes.iter().for_each(|node| node.supervisor.request_stop());
        nodes
            .iter()
            .map(|node| node.supervisor.join_threads())
            .fold(Ok(()), Result::and)
    }

    pub fn get_node(&self, index: usize) -> &TestNode {
        self.nodes[index].as_ref().unwrap()
    }

    /// Routes messages until `condition` holds.
    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !condition(self) {
            assert!(
                Instant::now() < deadline,
                "the condition does not hold after {TIMEOUT:?}"
            );
            (0..self.nodes.len()).for_each(|sender| self.route_messages(PeerIndex(sender)));
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Routes messages until every running node has stored the record of every block.
    pub fn run_until_complete(&mut self) {
        self.run_until(|cluster| {
            cluster.nodes.iter().flatten().all(|node| {
                let results = &node.settlements.shared.results;
                results
                    .get_certified_height()
                    .min(results.get_stored_height())
                    == cluster.get_height()
            })
        });
    }

    pub fn deliver_input(&self, receiver: PeerIndex, input: ExecutionInput) {
        if let Some(node) = &self.nodes[receiver] {
            node.input.push_or_drop(input, 0);
        }
    }

    fn route_messages(&mut self, sender: PeerIndex) {
        let Some(node) = &self.nodes[sender] else {
            return;
        };
        for input in node.control.drain_items() {
            if let ControlInput::BroadcastExecution(payload) = input
                && let Some(payload) = (self.control_filter)(sender, payload)
            {
                assert!(payload.len() <= 3_000);
                for receiver in (0..self.network.signers.len())
                    .filter(|&receiver| receiver != usize::from(sender))
                {
                    self.deliver_input(
                        PeerIndex(receiver),
                        ExecutionInput::Signatures(
                            sender.to_validator(self.network.signers.len()).unwrap(),
                            payload.clone(),
                        ),
                    );
                }
            }
        }
        for input in node.bulk.drain_items() {
            let BulkInput::Send {
                peer,
                channel,
                payload,
            } = input
            else {
                continue;
            };
            match ((self.bulk_filter)(sender, payload), &self.nodes[peer]) {
                (Some(payload), Some(receiver)) if channel == Channel::Assertions => {
                    let queue = &receiver.settlements.shared.assertions;
                    queue.push_or_drop(AssertionInput::Peer(sender, payload), 0);
                }
                (Some(payload), _) => self.deliver_input(
                    peer,
                    ExecutionInput::Peer(PeerEvent::Message(sender, payload)),
                ),
                (None, _) => {}
            }
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        _ = self.stop_nodes();
    }
}

fn derive_node_key(index: usize) -> SecretKey {
    derive_key(&format!("validator-{index}"))
}

/// Returns the files under `directory`, in order of name.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = std::fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    paths
}

/// Flips one bit in the first occurrence of `pattern` in the first segment of the store in `directory`.
pub fn corrupt_segment(directory: &Path, pattern: &[u8]) {
    let path = &list_files(&directory.join("segments"))[0];
    let mut contents = std::fs::read(path).unwrap();
    let offset = contents
        .windows(pattern.len())
        .position(|window| window == pattern)
        .unwrap();
    contents[offset] ^= 1;
    std::fs::write(path, contents).unwrap();
}
