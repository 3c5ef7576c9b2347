//! Execution of the finalized log, and certification of its results. It follows finality and never
//! delays it. `docs/ledger.md` describes the threads and the files.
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
//! The snapshot is the only cursor. It is written after every block up to its height is complete and
//! synced, and execution resumes above it. So for every height that a validator has executed, it
//! either stores the certificates or signs again, even if all validators crash at once.

mod certifier;
mod executor;
mod fetcher;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod index;
mod indexer;
mod messages;
mod reader;
pub(crate) mod results;
mod rounds;
mod server;
mod settlements;
mod snapshot;
mod state;
#[cfg(test)]
pub(crate) mod tests;

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context as _, Result};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use vatrena_ledger::{Ledger, StateTree};
use vatrena_types::Genesis;

use self::{executor::Backlog, index::SequenceIndex, results::ResultStore, state::CertifiedState};
pub use self::{
    results::{BatchProver, BatchResults, SettledBlock},
    settlements::{LookupError, Settlements},
};
use crate::{config::NodeDirectory, context::Context};

/// What the execution threads and the [`Settlements`] handles share.
struct Shared {
    /// The newest executed state. The executor locks it for one batch at a time.
    ledger: Mutex<Ledger>,
    index: SequenceIndex,
    results: ResultStore,
    backlog: Backlog,
    certified_state: RwLock<CertifiedState>,
    certified_state_height: watch::Sender<u64>,
}

/// Loads the newest valid snapshot, or else the opening accounts, and starts the execution threads.
pub fn start_threads(context: &Arc<Context>) -> Result<Settlements> {
    let results = ResultStore::open(&context.directory.get_results_directory())?;
    let snapshot_directory = get_snapshot_directory(&context.directory);
    let snapshot = snapshot::load_snapshot(
        &snapshot_directory,
        &context.committee,
        results.get_stored_height(),
    );
    let (ledger, tree, certificate) = match snapshot {
        Some(snapshot) => (snapshot.ledger, snapshot.tree, Some(snapshot.certificate)),
        None => {
            let ledger = load_genesis_ledger(&context.genesis, &context.directory)?;
            let tree = StateTree::new(ledger.get_accounts());
            (ledger, tree, None)
        }
    };
    let (height, timestamp_ms) = certificate.as_ref().map_or((0, 0), |certificate| {
        (
            certificate.statement.height,
            certificate.statement.timestamp_ms,
        )
    });
    tracing::info!(
        height,
        account_count = ledger.get_accounts().len(),
        "execution resumes"
    );
    results.resume_after(height);
    context.status.executed_height.set(height);
    context.status.executed_timestamp_ms.set(timestamp_ms);
    context.status.certified_height.set(height);

    let shared = Arc::new(Shared {
        index: SequenceIndex::open(
            context
                .directory
                .get_data_directory()
                .join("sequence-index"),
            height + 1,
        )?,
        results,
        backlog: Backlog::default(),
        certified_state: RwLock::new(CertifiedState::new(
            ledger.get_accounts().to_vec(),
            tree.clone(),
            certificate,
        )),
        certified_state_height: watch::Sender::new(height),
        ledger: Mutex::new(ledger),
    });
    // The backlog bounds the bytes in these two channels.
    let (certifier_sender, certifier_receiver) = certifier::create_channel();
    let (state_sender, state_receiver) = crossbeam_channel::unbounded();

    let chunks = reader::start_thread(context, height + 1)?;
    let snapshots = snapshot::start_thread(context, &shared, snapshot_directory)?;
    let requests = server::start_thread(context, &shared)?;
    indexer::start_threads(context, &shared)?;
    state::start_thread(
        context,
        &shared,
        tree,
        state_receiver,
        certifier_sender.clone(),
        snapshots,
    )?;
    certifier::start_thread(
        context,
        &shared,
        certifier_receiver,
        state_sender.clone(),
        requests,
    )?;
    executor::start_thread(
        context,
        &shared,
        timestamp_ms,
        chunks,
        certifier_sender,
        state_sender,
    )?;
    Ok(Settlements::new(context.clone(), shared))
}

/// Returns the state at height 0, with the opening accounts of `directory` if the genesis file pins any.
pub(crate) fn load_genesis_ledger(genesis: &Genesis, directory: &NodeDirectory) -> Result<Ledger> {
    let path = directory.get_accounts_path();
    let contents = genesis
        .accounts_sha256
        .map(|_| std::fs::read(&path))
        .transpose();
    let contents = contents
        .with_context(|| format!("cannot read the opening accounts in {}", path.display()))?;
    Ledger::create_genesis(genesis, contents.as_deref())
        .with_context(|| format!("cannot use {}", path.display()))
}

fn get_snapshot_directory(directory: &NodeDirectory) -> PathBuf {
    directory.get_data_directory().join("snapshots")
}

/// Blocks until `receiver` has an item. Returns `None` when the node stops.
fn receive_item<T>(context: &Context, receiver: &crossbeam_channel::Receiver<T>) -> Option<T> {
    while !context.is_stopping() {
        match receiver.recv_timeout(crate::context::STOP_CHECK_INTERVAL) {
            Ok(item) => return Some(item),
            Err(error) if error.is_disconnected() => break,
            Err(_) => {}
        }
    }
    None
}
