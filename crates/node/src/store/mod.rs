//! The node's object store: its client, the thread `tiering`, and the commands that work on a stopped node.

mod client;
mod config;
mod credentials;
mod full_disk;
mod http;
mod old_disk;
#[cfg(test)]
mod s3_tests;

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use vatrena_execution::Settlements;
use vatrena_network::{ClientClass, Direction, LinkBudget};
use vatrena_replica::{
    Membership,
    fork_evidence::{ConflictingProof, FinalityProof, ForkEvidence},
};
use vatrena_runtime::{SharedWatch, Supervisor};
use vatrena_storage::{
    FinalizedLog, Manifest, ObjectClient, RestoreSummary, SealedLog, StoreFork, StoreInspection,
    StoreOwner, TierWorker, inspect_store,
};
use vatrena_types::{Digest, Height};

use self::client::StoreClient;
pub use self::config::StoreConfig;
pub(crate) use self::full_disk::open_with_free_space;
pub use self::old_disk::confirm_disk;
pub(crate) use self::old_disk::{SharedDiskCheck, record_unchecked_height};
use crate::{
    config::{NodeConfig, NodeDirectory, read_genesis},
    epochs::apply_stored_changes,
    fork::record_fork,
    identity::read_node_key,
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
fn create_client(
    directory: &NodeDirectory,
    config: &NodeConfig,
    budget: &LinkBudget,
    supervisor: &Supervisor,
) -> Result<Option<Arc<dyn ObjectClient>>> {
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
    Ok(Some(Arc::new(client)))
}

fn create_sealed_log(
    directory: &NodeDirectory,
    config: &NodeConfig,
    chain_id: Digest,
    budget: &LinkBudget,
    supervisor: &Supervisor,
) -> Result<Option<Arc<SealedLog>>> {
    let open_log = |client| SealedLog::open(directory.get_data_directory(), client, chain_id);
    Ok(create_client(directory, config, budget, supervisor)?
        .map(open_log)
        .transpose()?)
}

/// Returns the client for a program that reads the node's files, if the node has a store.
pub(crate) fn create_reading_client(
    directory: &NodeDirectory,
) -> Result<Option<Arc<dyn ObjectClient>>> {
    let config = NodeConfig::read_file(&directory.get_config_path())?;
    create_client(
        directory,
        &config,
        &LinkBudget::new(false),
        &Supervisor::default(),
    )
}

fn create_reading_log(directory: &NodeDirectory) -> Result<Option<Arc<SealedLog>>> {
    let config = NodeConfig::read_file(&directory.get_config_path())?;
    let (budget, supervisor) = (LinkBudget::new(false), Supervisor::default());
    create_sealed_log(
        directory,
        &config,
        read_chain_id(directory)?,
        &budget,
        &supervisor,
    )
}

/// Returns the sealed log as the manifest lists it, if that has any block. Reads of evicted blocks fail if the store
/// does not answer now.
pub(crate) fn open_listed_log(directory: &NodeDirectory) -> Result<Option<Arc<SealedLog>>> {
    if !Manifest::open(directory.get_data_directory())?.has_sealed_blocks() {
        return Ok(None);
    }
    Ok(create_reading_log(directory)?.inspect(|sealed_log| _ = sealed_log.check_store()))
}

/// Returns the sealed log for a program that reads the node's files. If the manifest is lost, the store itself shows
/// what is sealed.
pub fn open_sealed_log(directory: &NodeDirectory) -> Result<Option<Arc<SealedLog>>> {
    let (data_directory, blocks_directory) = (
        directory.get_data_directory(),
        directory.get_blocks_directory(),
    );
    if Manifest::open(&data_directory)?.lists_store(&blocks_directory)
        || !directory.get_config_path().try_exists()?
    {
        return open_listed_log(directory);
    }
    Ok(create_reading_log(directory)?
        .inspect(|sealed_log| _ = inspect_store(&data_directory, sealed_log)))
}

/// Returns the node of `membership` as the owner of a store.
pub(crate) fn create_owner(membership: &Membership) -> StoreOwner {
    let validator = (membership.member).map(|member| &membership.genesis.validators[member]);
    StoreOwner {
        member: membership.member,
        key: validator.map_or_else(
            || membership.transport_key.get_public_key(),
            |entry| entry.key,
        ),
    }
}

/// Fails unless the store of `inspection` is that of the stopped node in `directory`.
pub(crate) fn check_owner(
    directory: &NodeDirectory,
    sealed_log: &SealedLog,
    inspection: &StoreInspection,
) -> Result<()> {
    let mut genesis = read_genesis(&directory.get_genesis_path())?;
    // A change may have introduced the node's key. Those before an invalid one stay applied.
    _ = apply_stored_changes(directory, &mut genesis);
    _ = genesis.apply_changes(&inspection.changes);
    let (member, key) = read_node_key(directory, &genesis)?;
    let key = key.get_public_key();
    let result = inspection.check_owner(sealed_log, &StoreOwner { member, key });
    if member.is_none()
        && NodeConfig::read_file(&directory.get_config_path())?
            .upstreams
            .is_empty()
    {
        return result.context(
            "no known change names this node's key; if one has added it, replace genesis.toml with the output of \
             `vatrena change export`",
        );
    }
    Ok(result?)
}

fn read_chain_id(directory: &NodeDirectory) -> Result<Digest> {
    Ok(read_genesis(&directory.get_genesis_path())?
        .build_committee()
        .get_chain_id())
}

fn run_command<T>(
    directory: &NodeDirectory,
    command: impl FnOnce(&Arc<SealedLog>) -> Result<T>,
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
    result
}

/// See [`vatrena_storage::initialize_store`]. The node may be running.
pub fn initialize_store(directory: &NodeDirectory) -> Result<bool> {
    run_command(directory, |sealed_log| {
        Ok(vatrena_storage::initialize_store(sealed_log)?)
    })
}

/// See [`vatrena_storage::restore_node`].
pub fn restore_node(directory: &NodeDirectory) -> Result<RestoreSummary> {
    run_command(directory, |sealed_log| {
        let data_directory = directory.get_data_directory();
        let inspection = inspect_store(&data_directory, sealed_log)?;
        check_owner(directory, sealed_log, &inspection)?;
        Ok(vatrena_storage::restore_node(
            data_directory,
            sealed_log,
            inspection,
        )?)
    })
}

/// Returns the evidence of `fork`, unless a recovery has settled that already.
fn create_evidence(log: &FinalizedLog, fork: &StoreFork) -> Option<ForkEvidence> {
    Some(ForkEvidence {
        conflicting: ConflictingProof::Results(fork.certificate.clone()?),
        height: fork.height,
        own: FinalityProof::collect_blocks(fork.height, |height| log.get_block(height).ok()?),
    })
}

/// Attaches the sealed log to `log` and starts the thread, if the node has a store. That seals nothing before the
/// returned cell has the node's results.
pub(crate) fn start_thread(
    supervisor: &Supervisor,
    (node_directory, node_config): (&crate::config::NodeDirectory, &crate::config::NodeConfig),
    memberships: &SharedWatch<Membership>,
    budget: &LinkBudget,
    log: Arc<FinalizedLog>,
    status: Arc<Status>,
) -> Result<Arc<OnceLock<Settlements>>> {
    let (directory, config, membership) = (node_directory, node_config, memberships.get_value());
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
        .map(|store| store.create_tier_config(create_owner(&membership), config.segment_mib << 20));
    let Some(mut worker) =
        tier_config.and_then(|tier_config| TierWorker::new(log.clone(), tier_config))
    else {
        return Ok(settlements);
    };
    *status.store.lock() = Some(worker.create_report(Duration::ZERO));
    if membership.member.is_some() {
        old_disk::start_check(directory, &membership, &status, &mut worker)?;
    }
    let (thread_settlements, origin) = (settlements.clone(), Instant::now());
    let (directory, memberships) = (directory.clone(), memberships.clone());
    supervisor.spawn_thread("tiering", move |supervisor| {
        let mut is_disk_checked = false;
        while !supervisor.is_stopping() {
            let results = thread_settlements
                .get()
                .map(|settlements| settlements.get_stores().0.get_height_store());
            worker.set_snapshot_height(Height(status.snapshot_height.get()));
            // The status reports a failed measurement.
            let space = (log.get_disk_budget().measure_eviction_space()).unwrap_or_default();
            let has_work = worker.run_round(origin.elapsed(), results, space);
            let mut report = worker.create_report(origin.elapsed());
            is_disk_checked = is_disk_checked
                || old_disk::advance_check(
                    (supervisor, &directory),
                    &status,
                    &worker,
                    &mut report,
                )?;
            *status.store.lock() = Some(report);
            if let Some(evidence) = worker
                .get_fork()
                .and_then(|fork| create_evidence(&log, fork))
            {
                // The other threads stop first: nothing more may be signed or answered.
                supervisor.request_stop();
                return Err(record_fork(
                    &directory,
                    &memberships.get_value().committee,
                    evidence,
                ));
            }
            if !has_work {
                std::thread::sleep(ROUND_INTERVAL);
            }
        }
        Ok(())
    })?;
    Ok(settlements)
}
