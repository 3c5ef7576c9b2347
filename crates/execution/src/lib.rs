//! Execution of the finalized log, and certification of its results. It follows finality and never
//! delays it. `docs/ledger.md` describes the rules and the certificates.
//!
//! ```text
//! Log -> reader -> executor -- results ---------------> certifier <-> peers' signatures
//!                    |   \---- changes -> state hasher <-> |    \---> result store -> server
//!                    v                        v            v
//!              sequence index          snapshot writer   Settlements (API)
//! ```
//!
//! A block is *executed*, then *certified* when its results have q signatures, then *complete* when
//! its state, if it is a checkpoint, has q signatures too and its record is in the result store.
//!
//! The snapshot with its increments is the only cursor. Each is written after every block up to its height is
//! complete and synced, and execution resumes above it. So for every height that a validator has executed, it
//! either stores the certificates or signs again, even if all validators crash at once.

mod assertions;
pub mod audit;
mod balance_samples;
mod boundary;
mod certification;
mod claims;
mod context;
mod executor;
mod feeds;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod id_lookups;
mod increments;
mod indexer;
mod prefetcher;
mod reader;
mod resolutions;
mod result_builder;
mod settlements;
mod signature_verifier;
mod signatures;
mod snapshot;
mod state;
#[cfg(test)]
mod tests;
mod validity;
mod verification_queue;
mod verified_blocks;
mod volume;

use std::{
    fs::File,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize},
    },
};

use anyhow::{Context as _, Result};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use vatrena_ledger::{Ledger, Workers};
use vatrena_runtime::{QueueSender, STOP_CHECK_INTERVAL, watch::ExecutedHeight};
use vatrena_storage::{
    FinalizedLog, NodeDirectory, ResultStore,
    feed_index::FeedIndex,
    sequence_index::SequenceIndex,
    snapshot_store::{LoadedState, load_state},
};
use vatrena_types::{Genesis, Height};

pub use self::{
    assertions::{AssertionInput, AssertionQueue, MIN_WITNESS_RUN_COUNT},
    boundary::EnterEpoch,
    certification::{StoredLog, StoredRecords, is_divergence},
    context::{ExecutionContext, ExecutionMetrics, ExecutionQueues},
    feeds::BatchEntries,
    resolutions::ReserveReader,
    settlements::{LookupError, Settlements},
    signature_verifier::{SignatureVerifier, VerifierSetting},
    verification_queue::VerificationQueue,
};
use self::{
    executor::Backlog, signatures::SignatureChecker, snapshot::SnapshotVersions,
    state::CertifiedState, validity::Validity, verified_blocks::VerifiedBlocks,
};

/// The backlog bounds the items of the queues that follow the executor, and accounts for their heap
/// memory. This capacity is far above that bound, so a full queue stops the node.
const BACKLOG_QUEUE_BYTES: usize = 16 << 20;
/// More threads only contend for page faults and memory.
const MAX_WORKER_COUNT: usize = 16;

/// What the execution threads and the [`Settlements`] handles share.
struct Shared {
    /// The height of the snapshot or increment from which execution has started.
    resumed_height: Height,

    /// The newest executed state. The executor locks it for a few milliseconds at a time.
    ledger: RwLock<Ledger>,
    /// The last block that `ledger` and both indexes have. After a restart, an index may also have later ones.
    executed_height: AtomicU64,
    index: SequenceIndex,
    feed_index: FeedIndex,
    balance_samples: Option<balance_samples::SampleStore>,
    assertions: QueueSender<AssertionInput>,
    results: ResultStore,
    verified_blocks: VerifiedBlocks,
    backlog: Backlog,
    is_snapshot_requested: AtomicBool,
    /// See [`Settlements::needs_result_records`].
    needs_result_records: AtomicBool,
    volume: Mutex<volume::VolumeMeter>,
    workers: Workers,
    unhashed_checkpoint_count: AtomicUsize,
    snapshot_versions: Mutex<SnapshotVersions>,
    certified_state: RwLock<CertifiedState>,
    certified_state_height: watch::Sender<Height>,
}

/// Opens the result store of a node whose `log` has a decided gap. A segment is sealed at `segment_bytes`.
pub fn open_results(
    directory: &NodeDirectory,
    log: &FinalizedLog,
    segment_bytes: u32,
) -> Result<ResultStore> {
    let results =
        ResultStore::open_with_segment_bytes(&directory.get_results_directory(), segment_bytes)?;
    let store = results.get_height_store();
    store.set_base_height(log.get_gap().get_base_height());
    store.attach_sealed_log(log.get_sealed_log());
    Ok(results)
}

/// Loads the newest valid snapshot, or else the opening accounts, and its increments. Then starts the execution threads.
pub fn start_threads(
    context: ExecutionContext,
    results: ResultStore,
    queues: ExecutionQueues,
    assertions: AssertionQueue,
) -> Result<Settlements> {
    start_with_increments(
        context,
        results,
        queues,
        assertions,
        increments::INTERVAL_TRANSACTIONS,
    )
}

fn start_with_increments(
    context: ExecutionContext,
    results: ResultStore,
    queues: ExecutionQueues,
    assertions: AssertionQueue,
    increment_interval_transactions: u64,
) -> Result<Settlements> {
    let context = &Arc::new(context);
    let membership = context.membership.get_value();
    let snapshot_directory = context.directory.get_snapshot_directory();
    let workers = create_workers();
    let LoadedState {
        certificate,
        mut ledger,
        tree,
        snapshot,
        transaction_count,
    } = load_state(
        &snapshot_directory,
        &membership.committee,
        results.get_resumable_height(),
        &workers,
        || load_genesis_ledger(&membership.genesis, &context.directory, &workers),
    )?;
    let (height, timestamp_ms) = certificate.as_ref().map_or((Height(0), 0), |certificate| {
        (
            certificate.statement.height,
            certificate.statement.timestamp_ms,
        )
    });
    ledger.set_network(membership.genesis.find_epoch(height));
    tracing::info!(
        height = height.0,
        snapshot_height = snapshot.map_or(0, |header| header.height.0),
        account_count = ledger.get_accounts().len(),
        "execution resumes"
    );
    results.resume_after(height);
    context.executed_height.set_value(ExecutedHeight(height));
    context.metrics.executed_height.set(u64::from(height));
    context.metrics.executed_timestamp_ms.set(timestamp_ms);
    context.metrics.certified_height.set(u64::from(height));

    let disk_budget = context.log.get_disk_budget();
    let shared = Arc::new(Shared {
        resumed_height: height,
        executed_height: height.0.into(),
        index: SequenceIndex::open(
            disk_budget.limit_path(context.directory.get_sequence_index_directory()),
            (
                height + 1,
                membership.genesis.find_horizon(height, timestamp_ms),
            ),
            context.id_filter_bytes,
        )?,
        feed_index: FeedIndex::open_with_store(
            disk_budget.limit_path(context.directory.get_feed_index_directory()),
            height + 1,
            context.log.get_sealed_log(),
        )?,
        balance_samples: balance_samples::SampleStore::open_files(
            context
                .directory
                .get_data_directory()
                .join("balance-samples"),
            height,
            (disk_budget.measure_space()).map_or(u64::MAX, |space| space.total_bytes),
        )
        .inspect_err(|error| tracing::warn!("cannot use the balance samples: {error}"))
        .ok(),
        assertions: assertions.sender,
        results,
        verified_blocks: VerifiedBlocks::read_file(
            &context.directory.get_verified_blocks_path(),
            &context.log,
            height,
        ),
        backlog: Backlog::default(),
        is_snapshot_requested: AtomicBool::new(false),
        needs_result_records: AtomicBool::new(false),
        volume: Mutex::default(),
        workers,
        unhashed_checkpoint_count: AtomicUsize::new(0),
        snapshot_versions: Mutex::default(),
        certified_state: RwLock::new(CertifiedState::new(tree, certificate)),
        certified_state_height: watch::Sender::new(height),
        ledger: RwLock::new(ledger),
    });
    let (certifier_sender, certifier_receiver) = context
        .supervisor
        .create_queue("executed_blocks", BACKLOG_QUEUE_BYTES);
    let (state_sender, state_receiver) = context
        .supervisor
        .create_queue("checkpoints", BACKLOG_QUEUE_BYTES);

    let settlements = Settlements::new(context, shared.clone());
    feeds::start_threads(context, &settlements)?;
    assertions::start_threads(
        context,
        &settlements,
        assertions.receiver,
        queues.bulk.clone(),
    )?;
    let validity = Arc::new(Validity::new(context, &shared, queues.control.clone()));
    let checker = SignatureChecker::start_threads(context, &shared, validity.clone())?;
    let chunks = reader::start_thread(context, &shared, checker, height + 1)?;
    let snapshots = snapshot::start_thread(context, &shared, snapshot, transaction_count)?;
    let increments = increments::start_thread(context, &shared, increment_interval_transactions)?;
    indexer::start_threads(context, &shared)?;
    verified_blocks::start_thread(context, &shared)?;
    state::start_thread(
        context,
        &shared,
        state_receiver,
        certifier_sender.clone(),
        (snapshots, increments),
    )?;
    let outputs = (queues.control.clone(), queues.bulk.clone());
    certification::start_threads(
        context,
        &shared,
        queues,
        certifier_receiver,
        state_sender.clone(),
        validity,
    )?;
    executor::start_thread(
        context,
        &shared,
        timestamp_ms,
        chunks,
        certifier_sender,
        state_sender,
        outputs,
    )?;
    Ok(settlements)
}

fn create_workers() -> Workers {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Workers::new(core_count.min(MAX_WORKER_COUNT))
}

/// Returns the state at height 0, with the opening accounts of `directory` if the genesis file pins any.
pub(crate) fn load_genesis_ledger(
    genesis: &Genesis,
    directory: &NodeDirectory,
    workers: &Workers,
) -> Result<Ledger> {
    let path = directory.get_accounts_path();
    let file = genesis
        .accounts_sha256
        .map(|_| File::open(&path))
        .transpose();
    let file =
        file.with_context(|| format!("cannot read the opening accounts in {}", path.display()))?;
    Ledger::read_genesis(genesis, file, workers)
        .with_context(|| format!("cannot use {}", path.display()))
}

/// Blocks until `receiver` has an item. Returns `None` when the node stops.
fn receive_item<T>(
    context: &ExecutionContext,
    receiver: &crossbeam_channel::Receiver<T>,
) -> Option<T> {
    while !context.is_stopping() {
        match receiver.recv_timeout(STOP_CHECK_INTERVAL) {
            Ok(item) => return Some(item),
            Err(error) if error.is_disconnected() => break,
            Err(_) => {}
        }
    }
    None
}
