//! The node's object store: its client, the thread `tiering`, and the commands that work on a stopped node.

mod client;
mod config;
mod full_disk;
mod http;
mod old_disk;

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use vatrena_execution::Settlements;
use vatrena_network::{ClientClass, Direction, LinkBudget};
use vatrena_replica::Membership;
use vatrena_runtime::Supervisor;
use vatrena_storage::{FinalizedLog, LogCursor, Manifest, RestoreSummary, SealedLog, TierWorker};
use vatrena_types::{Digest, Height, ValidatorIndex};

use self::client::StoreClient;
pub use self::config::StoreConfig;
pub(crate) use self::full_disk::open_with_free_space;
use crate::{
    config::{NodeConfig, NodeDirectory, read_genesis},
    status::Status,
};

const ROUND_INTERVAL: Duration = Duration::from_millis(20);
/// A server fills a connection's receive window at once, however slowly the node reads. So that window is what
/// the link carries in this time.
const RECEIVE_WINDOW_TIME: Duration = Duration::from_millis(5);
const MIN_RECEIVE_WINDOW_BYTES: usize = 32 << 10;
/// The share of `bulk_mbit_s` that a command uses, since another node may vote over the same link.
const COMMAND_LINK_SHARE: f64 = 0.8;

/// Returns `None` if `config` has no store. It does not access the store.
fn create_sealed_log(
    directory: &NodeDirectory,
    config: &NodeConfig,
    chain_id: Digest,
    budget: &LinkBudget,
    supervisor: &Supervisor,
) -> Result<Option<Arc<SealedLog>>> {
    let Some(store) = &config.store else {
        return Ok(None);
    };
    let window_bytes = (config.has_remote_peers() && !store.separate_link).then(|| {
        let window_bytes = RECEIVE_WINDOW_TIME.as_secs_f64() * config.get_link_bytes_per_second();
        MIN_RECEIVE_WINDOW_BYTES.max(window_bytes as usize)
    });
    let link = (budget.clone(), window_bytes);
    let client = StoreClient::new(&directory.0, store, link, supervisor.clone())
        .with_context(|| format!("cannot use the store {}", store.location))?;
    Ok(Some(SealedLog::open(
        directory.get_data_directory(),
        Arc::new(client),
        chain_id,
    )?))
}

/// Returns the sealed log for a program that reads the node's files, if it has sealed any block. Reads of evicted
/// blocks fail if that does not answer now.
pub fn open_sealed_log(directory: &NodeDirectory) -> Result<Option<Arc<SealedLog>>> {
    if !Manifest::open(directory.get_data_directory())?.has_sealed_blocks() {
        return Ok(None);
    }
    let (config, chain_id) = (
        NodeConfig::read_file(&directory.get_config_path())?,
        read_chain_id(directory)?,
    );
    let sealed_log = create_sealed_log(
        directory,
        &config,
        chain_id,
        &LinkBudget::new(false),
        &Supervisor::default(),
    )?;
    Ok(sealed_log.inspect(|sealed_log| _ = sealed_log.check_store()))
}

fn read_chain_id(directory: &NodeDirectory) -> Result<Digest> {
    Ok(read_genesis(&directory.get_genesis_path())?
        .build_committee()
        .get_chain_id())
}

fn run_command<T>(
    directory: &NodeDirectory,
    command: impl FnOnce(&Arc<SealedLog>) -> vatrena_storage::Result<T>,
) -> Result<T> {
    let (config, supervisor) = (
        NodeConfig::read_file(&directory.get_config_path())?,
        Supervisor::default(),
    );
    let (budget, rate) = (
        LinkBudget::new(config.has_remote_peers()),
        (COMMAND_LINK_SHARE * config.get_link_bytes_per_second()) as u64,
    );
    for direction in [Direction::Egress, Direction::Ingress] {
        budget.set_rates(direction, rate, [rate; ClientClass::COUNT]);
    }
    let chain_id = read_chain_id(directory)?;
    let sealed_log = create_sealed_log(directory, &config, chain_id, &budget, &supervisor)?
        .with_context(|| {
            format!(
                "{} has no table [store]",
                directory.get_config_path().display()
            )
        })?;
    supervisor.spawn_thread("link-budget", move |supervisor| {
        budget.run_dispatcher(|| supervisor.is_stopping());
        Ok(())
    })?;
    let result = command(&sealed_log);
    supervisor.request_stop();
    supervisor.join_threads()?;
    Ok(result?)
}

/// See [`vatrena_storage::initialize_store`]. The node may be running.
pub fn initialize_store(directory: &NodeDirectory) -> Result<bool> {
    run_command(directory, |sealed_log| {
        vatrena_storage::initialize_store(sealed_log)
    })
}

/// See [`vatrena_storage::restore_node`].
pub fn restore_node(directory: &NodeDirectory) -> Result<RestoreSummary> {
    let (_, writer) = run_command(directory, |sealed_log| {
        vatrena_storage::inspect_store(sealed_log)
    })?;
    if let (Some(writer), Some(member)) = (writer, find_member(directory)?) {
        ensure!(
            writer == member,
            "the store belongs to validator {writer}, and this node is validator {member}; correct `store.location`"
        );
    }
    run_command(directory, |sealed_log| {
        vatrena_storage::restore_node(directory.get_data_directory(), sealed_log)
    })
}

/// Returns the validator whose key the node has, if the genesis file shows that.
fn find_member(directory: &NodeDirectory) -> Result<Option<ValidatorIndex>> {
    let genesis = read_genesis(&directory.get_genesis_path())?;
    // A key that a change has introduced is unknown before the restore.
    Ok(crate::identity::read_node_key(directory, &genesis)
        .ok()
        .and_then(|(member, _)| member))
}

/// Returns the last block that the node's store has, and the hash of the store's block at that height or at
/// `max_height`, whichever is lower. Without a store the height is 0. The hash is `None` if that block is damaged.
pub(crate) fn read_sealed_end(
    directory: &NodeDirectory,
    max_height: Height,
) -> Result<(LogCursor, Option<Digest>)> {
    if NodeConfig::read_file(&directory.get_config_path())?
        .store
        .is_none()
    {
        return Ok((LogCursor::default(), None));
    }
    run_command(directory, |sealed_log| {
        let (cursor, _) = vatrena_storage::inspect_store(sealed_log)?;
        let height = Some(cursor.height.min(max_height)).filter(|&height| height > 0);
        match height
            .map(|height| sealed_log.read_block_hash(height))
            .transpose()
        {
            Err(error) if error.is_corruption() => Ok((cursor, None)),
            result => Ok((cursor, result?)),
        }
    })
}

/// Attaches the sealed log to `log` and starts the thread, if the node has a store. That seals nothing before the
/// returned cell has the node's results.
pub(crate) fn start_thread(
    supervisor: &Supervisor,
    (node_directory, node_config): (&crate::config::NodeDirectory, &crate::config::NodeConfig),
    membership: &Membership,
    budget: &LinkBudget,
    log: Arc<FinalizedLog>,
    status: Arc<Status>,
) -> Result<Arc<OnceLock<Settlements>>> {
    let (directory, config, member) = (node_directory, node_config, membership.member);
    let evicted_height = log.get_evicted_cursor().height;
    ensure!(
        config.store.is_some() || evicted_height == 0,
        "only a store has this node's blocks up to {evicted_height}, but {} has no table [store]",
        directory.get_config_path().display()
    );
    let sealed_log = create_sealed_log(
        directory,
        config,
        membership.committee.get_chain_id(),
        budget,
        supervisor,
    )?;
    log.attach_sealed_log(sealed_log.as_ref());
    let settlements = Arc::<OnceLock<Settlements>>::default();
    let tier_config = config
        .store
        .as_ref()
        .map(|store| store.create_tier_config(member, config.segment_mib << 20));
    let Some(mut worker) =
        tier_config.and_then(|tier_config| TierWorker::new(log.clone(), tier_config))
    else {
        return Ok(settlements);
    };
    *status.store.lock() = Some(worker.create_report(Duration::ZERO));
    let (thread_settlements, origin) = (settlements.clone(), Instant::now());
    supervisor.spawn_thread("tiering", move |supervisor| {
        while !supervisor.is_stopping() {
            let results = thread_settlements
                .get()
                .map(|settlements| settlements.get_stores().0.get_height_store());
            worker.set_snapshot_height(Height(status.snapshot_height.get()));
            // The status reports a failed measurement.
            let space = log.get_disk_budget().measure_space().unwrap_or_default();
            let has_work = worker.run_round(origin.elapsed(), results, space);
            *status.store.lock() = Some(worker.create_report(origin.elapsed()));
            if !has_work {
                std::thread::sleep(ROUND_INTERVAL);
            }
        }
        Ok(())
    })?;
    Ok(settlements)
}
