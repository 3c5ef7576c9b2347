//! Start-up and shutdown of a node.

use std::{
    path::Path,
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Result, ensure};
use tokio::signal::unix::{SignalKind, signal};
use vatrena_api::SocketBudget;
use vatrena_runtime::Supervisor;
use vatrena_storage::{
    BatchStore, BlockStore, FinalizedLog, LogGap, read_checksummed, write_checksummed,
};
use vatrena_types::Digest;

use crate::{
    Hooks,
    config::NodeDirectory,
    epochs::{Restart, store_boundary_blocks, store_changes},
    fork::ensure_no_fork,
    identity::Identity,
    signals::StopSignals,
    status::Status,
    wiring::{Stores, start_subsystems},
};

pub(crate) const CHAIN_ID_FILE_VERSION: u32 = 1;

/// A running validator or follower.
pub struct Node {
    supervisor: Supervisor,
    status: Arc<Status>,
    identity: Identity,
    restart: Restart,
    log: Weak<FinalizedLog>,
}

impl Node {
    /// Recovers the data in `directory` and starts every thread.
    pub fn start_threads(directory: &Path, hooks: Hooks) -> Result<Self> {
        let identity = Identity::read_directory(directory)?;
        ensure_no_fork(&identity.directory)?;
        let socket_budget = SocketBudget::reserve_descriptors(
            identity.config.max_api_connections,
            identity.peers.len(),
        )?;
        let stores = open_stores(&identity)?;
        let supervisor = Supervisor::default();
        let node = Self {
            status: Arc::new(Status::new(identity.committee.get_size())),
            restart: Restart::new(supervisor.clone()),
            log: Arc::downgrade(&stores.log),
            supervisor,
            identity,
        };
        let identity = &node.identity;
        if let Err(error) = start_subsystems(
            &node.supervisor,
            &node.status,
            identity,
            stores,
            socket_budget,
            hooks,
            &node.restart,
        ) {
            node.stop_threads()?;
            return Err(error);
        }
        tracing::info!(
            version = env!("CARGO_PKG_VERSION"),
            chain_id = %identity.committee.get_chain_id(),
            epoch = identity.committee.get_epoch(),
            api_address = %identity.config.api_listen,
            status_page = %format_args!("http://{}/", identity.config.operator_listen),
            "the node has started"
        );
        Ok(node)
    }

    pub fn get_status(&self) -> &Arc<Status> {
        &self.status
    }

    /// Tells every thread to stop, without waiting for it.
    pub fn request_stop(&self) {
        self.supervisor.request_stop();
    }

    /// Stops every thread, and returns the failure that stopped the node earlier, if any.
    pub fn stop_threads(self) -> Result<()> {
        self.finish_run().map(drop)
    }

    /// Like [`Self::stop_threads`]. Returns whether the threads stopped in order to start again.
    fn finish_run(self) -> Result<bool> {
        self.request_stop();
        self.supervisor.join_threads()?;
        let Some(genesis) = self.restart.take_request() else {
            return Ok(false);
        };
        store_changes(&self.identity.directory, &genesis)?;
        tracing::info!(epoch = genesis.get_epoch(), "entering an epoch");
        // A read of the operator's thread, which nothing joins, may still lock the stores.
        while self.log.strong_count() > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(true)
    }
}

fn open_stores(identity: &Identity) -> Result<Stores> {
    let Identity {
        directory,
        config,
        committee,
        ..
    } = identity;
    LogGap::mark_if_empty(directory, committee.get_epoch())?;
    let blocks = BlockStore::open_with_segment_bytes(
        &directory.get_blocks_directory(),
        config.segment_mib << 20,
    )?;
    // The block store's lock keeps a second process from writing the file.
    bind_data_directory(directory, committee.get_chain_id())?;
    if committee.get_epoch() > 0 {
        // The genesis file may have later changes, and an audit reads only the data directory.
        store_changes(directory, &identity.genesis)?;
        store_boundary_blocks(&blocks, committee)?;
    }
    let (batch_writer, batch_reader, recovered) = BatchStore::open_with_segment_bytes(
        &directory.get_batches_directory(),
        committee.get_size(),
        config.segment_mib << 20,
    )?;
    let log = FinalizedLog::new(
        blocks,
        batch_reader,
        recovered.assembled_height,
        config.batch_cache_mib << 20,
    );
    Ok(Stores {
        log: Arc::new(log),
        batch_writer,
        recovered,
    })
}

/// Records `chain_id` in the data directory, and refuses a directory that has another one.
fn bind_data_directory(directory: &NodeDirectory, chain_id: Digest) -> Result<()> {
    let path = directory.get_chain_id_path();
    let stored_id: Option<Digest> = match read_checksummed(&path, CHAIN_ID_FILE_VERSION) {
        Err(error) if error.is_corruption() => {
            tracing::warn!(%error, "replacing the chain id file");
            None
        }
        result => result?,
    };
    let Some(stored_id) = stored_id else {
        return Ok(write_checksummed(&path, CHAIN_ID_FILE_VERSION, &chain_id)?);
    };
    ensure!(
        stored_id == chain_id,
        "{} belongs to the network with chain id {stored_id}, but {} has chain id {chain_id}; \
         restore that network's genesis file, or move the data directory away",
        directory.get_data_directory().display(),
        directory.get_genesis_path().display(),
    );
    Ok(())
}

/// Runs the node in `directory` until SIGINT, SIGTERM, [`Node::request_stop`] or a failure.
/// `handle_start` is called once all threads run. A signal during start-up takes effect after it.
///
/// All threads start again in each epoch, with new hooks.
pub fn run_node(
    directory: &Path,
    create_hooks: impl Fn() -> Hooks,
    handle_start: impl FnOnce(&Node),
) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let mut signals = runtime.block_on(async { StopSignals::install_handlers() })?;
    let mut hangups = runtime.block_on(async { signal(SignalKind::hangup()) })?;
    let mut node = Node::start_threads(directory, create_hooks())?;
    handle_start(&node);
    loop {
        let is_signaled = runtime.block_on(async {
            let ignore_hangups = async {
                while hangups.recv().await.is_some() {
                    tracing::info!("ignoring SIGHUP; a change to node.toml needs a restart");
                }
            };
            tokio::select! {
                () = ignore_hangups => false,
                () = signals.wait_for_signal() => {
                    tracing::info!("stopping on a signal");
                    true
                }
                () = node.supervisor.wait_for_stop() => false,
            }
        });
        if !node.finish_run()? || is_signaled {
            return Ok(());
        }
        node = Node::start_threads(directory, create_hooks())?;
    }
}
