//! Start-up and shutdown of a node.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use tokio::{
    runtime::Runtime,
    signal::unix::{Signal, SignalKind, signal},
};
use vatrena_api::{OwnLane, SocketBudget};
use vatrena_execution::Settlements;
use vatrena_replica::Membership;
use vatrena_runtime::{STOP_CHECK_INTERVAL, SharedWatch, Supervisor};
use vatrena_storage::{
    BatchStore, BlockStore, DiskBudget, FinalizedLog, LogGap, StorageError,
    disk::PinnedDirectories, read_checksummed, set_archive_timeout, write_checksummed,
};
use vatrena_types::{Digest, Genesis, MAX_VALIDATORS};

use crate::{
    Hooks,
    archive_wait::start_with_archive,
    change_poller::fetch_later_epoch,
    config::{NodeConfig, NodeDirectory},
    epochs::{
        MissingChange, check_boundary_blocks, check_protocol, check_stored_lane_count,
        ensure_changes_recorded, read_known_genesis, store_boundary_blocks, store_changes,
    },
    first_start::consume_unused_key_record,
    fork::{ChainForked, ensure_no_fork},
    identity::read_first_membership,
    lost_disk::mark_lost_stores,
    signals::StopSignals,
    status::Status,
    upstream_poller::fetch_upstream_epoch,
    wiring::{Stores, Subsystems, start_subsystems},
};

pub(crate) const CHAIN_ID_FILE_VERSION: u32 = 1;
/// How often a node that needs a change asks the validators for it.
const CHANGE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a thread waits for a system call on an archived segment.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);

/// A running validator or follower.
pub struct Node {
    pub(crate) supervisor: Supervisor,
    status: Arc<Status>,
    membership: SharedWatch<Membership>,
    /// `None` until all threads run.
    subsystems: Option<Subsystems>,
    pinned_directories: Arc<PinnedDirectories>,
}

impl Node {
    /// Recovers the data in `directory` and starts every thread.
    pub fn start_threads(directory: &Path, hooks: Hooks) -> Result<Self> {
        let directory = NodeDirectory(directory.to_owned());
        let config = NodeConfig::read_file(&directory.get_config_path())?;
        let genesis = read_known_genesis(&directory)?;
        check_protocol(&config, &genesis)?;
        Self::start_in_epoch(&directory, &config, genesis, hooks)
    }

    fn start_in_epoch(
        directory: &NodeDirectory,
        config: &NodeConfig,
        genesis: Genesis,
        hooks: Hooks,
    ) -> Result<Self> {
        ensure_no_fork(directory)?;
        let membership = read_first_membership(directory, config, genesis)?;
        let socket_budget =
            SocketBudget::reserve_descriptors(config.max_api_connections, membership.peers.len())?;
        if let Err(error) = consume_unused_key_record(directory) {
            tracing::warn!(
                error = format!("{error:#}"),
                "the key is in use, so delete this file"
            );
        }
        set_archive_timeout(ARCHIVE_TIMEOUT);
        let pinned_directories = PinnedDirectories::pin_tree(&directory.get_data_directory())?;
        // A volume may have been mounted since the first check.
        ensure_no_fork(directory)?;
        let stores = crate::store::open_with_free_space((directory, config), &membership, || {
            open_stores(directory, config, &membership)
        })?;
        let committee = membership.committee.clone();
        let supervisor = Supervisor::default();
        let mut node = Self {
            subsystems: None,
            status: Arc::new(Status::new(MAX_VALIDATORS)),
            pinned_directories: Arc::new(pinned_directories),
            supervisor,
            membership: SharedWatch::new(membership),
        };
        node.watch_directories()?;

        match start_subsystems(
            &node.supervisor,
            &node.status,
            (directory, config),
            &node.membership,
            stores,
            socket_budget,
            hooks,
        ) {
            Ok(subsystems) => node.subsystems = Some(subsystems),
            Err(error) => return node.stop_threads().and(Err(error)),
        }
        tracing::info!(
            version = env!("CARGO_PKG_VERSION"),
            chain_id = %committee.get_chain_id(),
            epoch = committee.get_epoch(),
            api_address = %config.api_listen,
            status_page = %format_args!("http://{}/", config.operator_listen),
            "the node has started"
        );
        Ok(node)
    }

    /// Stops the node if a directory of its data is mounted, unmounted or replaced.
    fn watch_directories(&self) -> Result<()> {
        let directories = self.pinned_directories.clone();
        self.supervisor
            .spawn_thread("directories", move |supervisor| {
                while !supervisor.is_stopping() {
                    directories.check_directories()?;
                    std::thread::sleep(STOP_CHECK_INTERVAL);
                }
                Ok(())
            })
    }

    pub fn get_status(&self) -> &Arc<Status> {
        &self.status
    }

    pub fn get_membership(&self) -> &SharedWatch<Membership> {
        &self.membership
    }

    /// For a benchmark that bypasses the client API.
    pub fn get_own_lane(&self) -> &OwnLane {
        &self.subsystems.as_ref().expect("all threads run").own_lane
    }

    /// Returns `None` until execution has started.
    pub fn get_settlements(&self) -> Option<&Settlements> {
        self.subsystems.as_ref()?.settlements.get()
    }

    /// Tells every thread to stop, without waiting for it.
    pub fn request_stop(&self) {
        self.supervisor.request_stop();
    }

    /// Stops every thread, and returns the failure that stopped the node earlier, if any.
    pub fn stop_threads(self) -> Result<()> {
        self.request_stop();
        self.supervisor.join_threads()
    }
}

fn open_stores(
    directory: &NodeDirectory,
    config: &NodeConfig,
    membership: &Membership,
) -> Result<Stores> {
    let committee = &membership.committee;
    mark_lost_stores(directory)?;
    LogGap::mark_if_empty(directory)?;
    let blocks = BlockStore::open_with_segment_bytes(
        &directory.get_blocks_directory(),
        config.segment_mib << 20,
    )?;
    // The block store's lock keeps a second process from writing the file.
    bind_data_directory(directory, committee.get_chain_id())?;
    crate::store::record_unchecked_height((directory, config), membership, &blocks)?;
    if committee.get_epoch() > 0 {
        check_boundary_blocks(directory, &blocks, committee, 0)?;
        // The genesis file may have later changes, and an audit does not read that file.
        store_changes(directory, &membership.genesis)?;
        if membership.role.is_validator() {
            ensure_changes_recorded(directory, &membership.genesis)?;
        }
        store_boundary_blocks(&blocks, committee, 0)?;
    }
    check_stored_lane_count(&blocks, committee)?;
    let batches_directory = directory.get_batches_directory();
    BatchStore::rebuild_lost_index(&batches_directory, committee, &blocks)?;
    let (batch_writer, batch_reader, recovered) = BatchStore::open_with_segment_bytes(
        &batches_directory,
        committee.get_size(),
        config.segment_mib << 20,
    )?;
    let log = FinalizedLog::new(
        blocks,
        batch_reader,
        recovered.assembled_height,
        config.batch_cache_mib << 20,
    )
    .with_disk_budget(DiskBudget::new(
        directory.get_data_directory(),
        config.disk_budget_mib,
        config.min_free_disk_mib,
    ));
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

/// Starts the node. Its keys and data may be of a later epoch than its changes, so after a failure it
/// asks the validators, and its upstreams, for those. Returns `None` if a signal ends the wait for them.
fn start_node(
    directory: &NodeDirectory,
    config: &NodeConfig,
    create_hooks: &impl Fn() -> Hooks,
    runtime: &Runtime,
    signals: &mut StopSignals,
) -> Result<Option<Node>> {
    let (mut fetched_changes, mut has_warned) = (Vec::new(), false);
    loop {
        let mut genesis = read_known_genesis(directory)?;
        genesis.apply_changes(&fetched_changes)?;
        check_protocol(config, &genesis)?;
        let start_in_epoch =
            || Node::start_in_epoch(directory, config, genesis.clone(), create_hooks());
        let error = match start_with_archive(runtime, signals, start_in_epoch) {
            Err(error) if !error.is::<ChainForked>() => error,
            result => return result,
        };
        // Only a change adds a lane.
        let error = match error.downcast_ref() {
            Some(StorageError::LaneCountMismatch { .. }) => error.context(MissingChange {
                known_epoch: genesis.get_epoch(),
            }),
            _ => error,
        };
        let mut next = runtime.block_on(fetch_later_epoch(directory, &genesis));
        // After another failure, this may be a second process, which must not take the first one's connections.
        if next.is_none()
            && error.is::<MissingChange>()
            && !config.upstreams.is_empty()
            && let Ok(membership) = read_first_membership(directory, config, genesis.clone())
        {
            next = fetch_upstream_epoch(&membership)?;
        }
        if let Some(next) = next {
            tracing::info!(epoch = next.get_epoch(), "a peer has supplied changes");
            fetched_changes = next.list_changes(0);
            continue;
        } else if !error.is::<MissingChange>() {
            return Err(error);
        } else if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(error = format!("{error:#}"), "waiting for a change");
        }
        let wait_for_signal =
            async { tokio::time::timeout(CHANGE_RETRY_INTERVAL, signals.wait_for_signal()).await };
        if runtime.block_on(wait_for_signal).is_ok() {
            return Ok(None);
        }
    }
}

/// Runs the node in `directory` until SIGINT, SIGTERM, [`Node::request_stop`] or a failure.
/// `handle_start` is called once all threads run. A signal during start-up takes effect after it.
/// `create_hooks` is called for each attempt to start.
pub fn run_node(
    directory: &Path,
    create_hooks: impl Fn() -> Hooks,
    handle_start: impl FnOnce(&Node),
) -> Result<()> {
    let main_thread = MainThread::install_handlers()?;
    let directory = NodeDirectory(directory.to_owned());
    let config = NodeConfig::read_file(&directory.get_config_path())?;
    run_configured_node(
        main_thread,
        (&directory, &config),
        create_hooks,
        handle_start,
    )
}

/// The runtime on which the main thread waits, and its signals.
pub(crate) struct MainThread {
    runtime: Runtime,
    signals: StopSignals,
    hangups: Signal,
}

impl MainThread {
    pub fn install_handlers() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        Ok(Self {
            signals: runtime.block_on(async { StopSignals::install_handlers() })?,
            hangups: runtime.block_on(async { signal(SignalKind::hangup()) })?,
            runtime,
        })
    }
}

/// Like [`run_node`], with `config` in place of the file in `directory`.
pub(crate) fn run_configured_node(
    main_thread: MainThread,
    (directory, config): (&NodeDirectory, &NodeConfig),
    create_hooks: impl Fn() -> Hooks,
    handle_start: impl FnOnce(&Node),
) -> Result<()> {
    let MainThread {
        runtime,
        mut signals,
        mut hangups,
    } = main_thread;
    let Some(node) = start_node(directory, config, &create_hooks, &runtime, &mut signals)? else {
        return Ok(());
    };
    handle_start(&node);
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
    if is_signaled && let Some(Subsystems { planned_stop, .. }) = &node.subsystems {
        runtime.block_on(async {
            tokio::select! {
                () = planned_stop.drain_node() => {}
                () = node.supervisor.wait_for_stop() => {}
            }
        });
    }
    runtime
        .block_on(signals.run_stop(is_signaled, move || node.stop_threads()))
        .map(drop)
}
