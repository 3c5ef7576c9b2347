//! What the threads of one node share: identity, settings, queues, the log and the stop signal.

use std::{
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, SystemTime},
};

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use vatrena_types::{
    BatchId, BlockHeader, Committee, Digest, FinalizedBlock, Genesis, Parameters, PublicKey,
    SecretKey, Signer, ValidatorIndex,
};

use crate::{
    bulk::{BulkInput, OwnLane},
    config::{NodeConfig, NodeDirectory},
    log::Log,
    queue::Queue,
    status::Status,
};

/// The longest time for which a thread blocks without checking [`Context::is_stopping`].
pub const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(100);

const MIB: usize = 1 << 20;

/// An index into [`Context::peers`]. A validator's peer index is its validator index.
pub type PeerIndex = usize;

/// A node that may connect on the bulk plane.
#[derive(Debug, Clone)]
pub struct Peer {
    pub key: PublicKey,
    /// Where this node can dial the peer.
    pub bulk_address: Option<String>,
    /// Whether this node asks the peer for data: a validator asks the other validators, and a
    /// follower its upstreams.
    pub is_source: bool,
}

/// What the bulk thread reports about one channel of the bulk plane.
#[derive(Debug)]
pub enum PeerEvent {
    Connected(PeerIndex),
    Disconnected(PeerIndex),
    Message(PeerIndex, Bytes),
}

#[derive(Debug)]
pub enum ControlInput {
    /// The batch and its ancestors above the lane's finalized height are verified and synced.
    Held(BatchId),
    /// The block store durably holds every header up to `contiguous_height`, and every
    /// [`ChainInput::Finalized`] up to `received_height`.
    LogStored {
        contiguous_height: u64,
        received_height: u64,
    },
    /// No peer's block store has this finalized header; ask their write-ahead logs. The answer is a
    /// [`ChainInput::Header`].
    RequestHeader { height: u64, hash: Digest },
    /// Signatures on execution results for all other validators, at most 3,000 bytes, sent lazily.
    BroadcastExecution(Bytes),
}

#[derive(Debug)]
pub enum ChainInput {
    /// In ascending height, possibly with gaps.
    Finalized(FinalizedBlock),
    Header(BlockHeader),
    Peer(PeerEvent),
}

#[derive(Debug)]
pub enum ExecutionInput {
    /// A peer's [`ControlInput::BroadcastExecution`].
    Signatures(ValidatorIndex, Bytes),
    /// Another execution thread has a result for the certifier.
    WakeUp,
    Peer(PeerEvent),
}

/// The input queue of each thread. A full queue drops the item, and every protocol recovers from that.
pub struct Queues {
    pub control: Queue<ControlInput>,
    pub bulk: Queue<BulkInput>,
    pub chain: Queue<ChainInput>,
    pub execution: Queue<ExecutionInput>,
    /// Finalized blocks for commit receipts, in ascending height, possibly with gaps.
    pub receipts: Queue<FinalizedBlock>,
}

pub struct Context {
    pub directory: NodeDirectory,
    pub config: NodeConfig,
    pub genesis: Genesis,
    pub committee: Arc<Committee>,
    pub secret_key: SecretKey,
    /// `None` on a follower.
    pub signer: Option<Signer>,
    /// The validators in genesis order, then the other upstreams, then the followers.
    pub peers: Vec<Peer>,
    pub queues: Queues,
    pub log: Log,
    pub own_lane: OwnLane,
    pub status: Status,
    stop_signal: watch::Sender<bool>,
    failure: Mutex<Option<anyhow::Error>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Context {
    pub(crate) fn new(
        directory: NodeDirectory,
        config: NodeConfig,
        genesis: Genesis,
        secret_key: SecretKey,
        log: Log,
    ) -> Result<Self> {
        let committee = Arc::new(genesis.build_committee());
        let signer = Signer::new(committee.clone(), secret_key.clone());
        let own_key = secret_key.get_public_key();
        ensure!(
            signer.is_some() || !config.upstreams.is_empty(),
            "key {own_key} is not a validator in the genesis file, and node.toml lists no upstreams to follow"
        );
        ensure!(
            signer.is_none() || config.upstreams.is_empty(),
            "key {own_key} is a validator, so node.toml must not list upstreams"
        );
        Ok(Self {
            peers: list_peers(&genesis, &config, own_key, signer.is_some()),
            queues: Queues {
                control: Queue::new(64 * MIB),
                bulk: Queue::new(512 * MIB),
                chain: Queue::new(64 * MIB),
                execution: Queue::new(64 * MIB),
                receipts: Queue::new(16 * MIB),
            },
            own_lane: OwnLane::default(),
            status: Status::new(committee.get_size()),
            stop_signal: watch::Sender::new(false),
            failure: Mutex::new(None),
            threads: Mutex::new(Vec::new()),
            directory,
            config,
            genesis,
            committee,
            secret_key,
            signer,
            log,
        })
    }

    /// Returns the configured batch interval, or 4/5 of the committee's recommended block interval.
    pub fn get_batch_interval(&self) -> Duration {
        let recommended = Parameters::recommend_values(
            self.genesis.parameters.delta_ms,
            self.committee.get_size(),
        );
        Duration::from_millis(
            self.config
                .batch_interval_ms
                .unwrap_or(recommended.block_interval_ms * 4 / 5),
        )
    }

    /// Hands a block that consensus finalized to the threads that act on finality. Returns whether
    /// the chain thread's queue accepted it.
    pub fn publish_finalized(&self, block: &FinalizedBlock) -> bool {
        let signature_bytes = block
            .certificate
            .as_ref()
            .map_or(0, |certificate| size_of_val(&certificate.signatures[..]));
        let heap_bytes = size_of_val(&block.header.lanes[..]) + signature_bytes;
        self.status.finalized_height.set(block.header.height);
        self.status
            .finalized_timestamp_ms
            .set(block.header.timestamp_ms);
        _ = self.queues.receipts.try_push(block.clone(), heap_bytes);

        _ = self
            .queues
            .bulk
            .try_push(BulkInput::Finalized(block.header.clone()), heap_bytes);
        self.queues
            .chain
            .try_push(ChainInput::Finalized(block.clone()), heap_bytes)
            .is_ok()
    }

    /// Starts a thread. If `body` fails, the node stops and reports the error.
    pub fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        body: impl FnOnce(&Arc<Self>) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (context, description) = (self.clone(), format!("the {name} thread failed"));
        let run_body = move || {
            if let Err(error) = body(&context) {
                context.report_failure(error.context(description));
            }
        };
        let thread = std::thread::Builder::new()
            .name(name.to_owned())
            .spawn(run_body);
        self.threads
            .lock()
            .push(thread.with_context(|| format!("cannot start the {name} thread"))?);
        Ok(())
    }

    /// Stops the node because of `error`. The first error is the one reported.
    pub fn report_failure(&self, error: anyhow::Error) {
        tracing::error!("stopping: {error:#}");
        self.failure.lock().get_or_insert(error);
        self.request_stop();
    }

    pub fn request_stop(&self) {
        self.stop_signal.send_replace(true);
    }

    pub fn is_stopping(&self) -> bool {
        *self.stop_signal.borrow()
    }

    pub async fn wait_for_stop(&self) {
        _ = self
            .stop_signal
            .subscribe()
            .wait_for(|is_stopping| *is_stopping)
            .await;
    }

    /// Waits for every thread to exit, and returns the failure that stopped the node, if any.
    pub(crate) fn join_threads(&self) -> Result<()> {
        let take_thread = || self.threads.lock().pop();
        while let Some(thread) = take_thread() {
            ensure!(thread.join().is_ok(), "a thread panicked");
        }
        self.failure.lock().take().map_or(Ok(()), Err)
    }
}

fn list_peers(
    genesis: &Genesis,
    config: &NodeConfig,
    own_key: PublicKey,
    is_validator: bool,
) -> Vec<Peer> {
    let validators = genesis.validators.iter().map(|validator| Peer {
        key: validator.key,
        bulk_address: is_validator.then(|| validator.bulk_address.clone()),
        is_source: is_validator && validator.key != own_key,
    });
    let mut peers: Vec<_> = validators.collect();
    for upstream in &config.upstreams {
        let peer = Peer {
            key: upstream.key,
            bulk_address: Some(upstream.bulk_address.clone()),
            is_source: true,
        };
        match peers.iter_mut().find(|known| known.key == upstream.key) {
            Some(known) => *known = peer,
            None => peers.push(peer),
        }
    }
    for &key in &config.followers {
        if peers.iter().all(|known| known.key != key) {
            peers.push(Peer {
                key,
                bulk_address: None,
                is_source: false,
            });
        }
    }
    peers
}

/// Returns the wall clock as Unix time.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
