//! Frees a full volume before the node starts.
//!
//! While its store is down, headers, revocations or other programs can still fill a node's volume. At the next start, its other
//! threads would fail again before `tiering` has evicted anything, and the operator has nothing to delete.
//! An eviction itself writes tables, checkpoints and a compacted segment, so a reserve file keeps room for it.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use vatrena_replica::Membership;
use vatrena_storage::{DiskBudget, DiskSpace, FinalizedLog, ResultStore, TierWorker};

use super::{ROUND_INTERVAL, create_owner, old_disk, run_command};
use crate::config::{NodeConfig, NodeDirectory};
use crate::wiring::Stores;

const RESERVE_FILE: &str = "eviction-reserve";
const RESERVE_CHUNK_BYTES: u64 = 256 << 10;

/// After this time without an upload or an eviction, nothing more can be freed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the result of `open_stores`. A node with a store, and with less than half of `min_free_disk_mib`
/// on its volume, evicts first.
pub(crate) fn open_with_free_space(
    (directory, config): (&NodeDirectory, &NodeConfig),
    membership: &Membership,
    open_stores: impl Fn() -> Result<Stores>,
) -> Result<Stores> {
    if config.store.is_none() {
        return open_stores();
    }
    let budget = DiskBudget::new(
        directory.get_data_directory(),
        config.disk_budget_mib,
        config.min_free_disk_mib,
    );
    if measure_volume(directory, &budget)
        .is_ok_and(|space| space.free_bytes < space.min_free_bytes / 2)
    {
        _ = std::fs::remove_file(directory.get_data_directory().join(RESERVE_FILE));
        if let Err(error) = evict_blocks((directory, config), membership, &open_stores()?.log) {
            tracing::warn!(error = format!("{error:#}"), "cannot free disk space");
        }
    }
    let stores = open_stores()?;
    // If the store is still down, the node must not use up the reserve.
    if let Err(error) = allocate_reserve(directory, config, &budget) {
        tracing::warn!(%error, "cannot allocate {RESERVE_FILE}");
    }
    Ok(stores)
}

/// Returns the free space of the volume, which `disk_budget_mib` does not limit, and what the node must keep free.
fn measure_volume(directory: &NodeDirectory, budget: &DiskBudget) -> Result<DiskSpace> {
    Ok(DiskSpace {
        min_free_bytes: budget.measure_space()?.min_free_bytes,
        ..DiskSpace::measure_volume(&directory.get_batches_directory())?
    })
}

fn allocate_reserve(
    directory: &NodeDirectory,
    config: &NodeConfig,
    budget: &DiskBudget,
) -> std::io::Result<()> {
    let size_bytes =
        (u64::from(2 * config.segment_mib) << 20).min(budget.measure_space()?.min_free_bytes / 2);
    let path = directory.get_data_directory().join(RESERVE_FILE);
    let file = std::fs::OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)?;
    let mut chunk = vec![0; RESERVE_CHUNK_BYTES as usize];
    for offset in (file.metadata()?.len()..size_bytes).step_by(chunk.len()) {
        // A file system that compresses would allocate nothing for zeros.
        rand::fill(&mut chunk[..]);
        file.write_all_at(&chunk, offset)?;
    }
    Ok(())
}

/// Seals and evicts until twice `min_free_disk_mib` is free, nothing more can be evicted, or the store fails.
/// It attaches a sealed log to `log`, so the node must open its stores again.
fn evict_blocks(
    (directory, config): (&NodeDirectory, &NodeConfig),
    membership: &Membership,
    log: &Arc<FinalizedLog>,
) -> Result<()> {
    tracing::warn!("the disk is nearly full, so the node first moves its log to the store");
    let segment_bytes = config.segment_mib << 20;
    let results =
        ResultStore::open_with_segment_bytes(&directory.get_results_directory(), segment_bytes)?;
    let results = results.get_height_store();
    results.set_base_height(log.get_gap().get_base_height());
    run_command(directory, |sealed_log| {
        log.attach_sealed_log(Some(sealed_log));
        results.attach_sealed_log(Some(sealed_log));
        let tier_config = config
            .store
            .as_ref()
            .map(|store| store.create_tier_config(create_owner(membership), segment_bytes));
        let Some(mut worker) =
            tier_config.and_then(|tier_config| TierWorker::new(log.clone(), tier_config))
        else {
            return Ok(());
        };
        old_disk::apply_unchecked_height(directory, membership, &mut worker)?;
        let (origin, mut progress, mut progressed_at) =
            (Instant::now(), Default::default(), Instant::now());
        while let Ok(space) = measure_volume(directory, log.get_disk_budget())
            && space.free_bytes < 2 * space.min_free_bytes
            && progressed_at.elapsed() < IDLE_TIMEOUT
        {
            let has_work = worker.run_round(origin.elapsed(), Some(results), space);
            // The next rounds upload later blocks, which must not make this disk look old.
            if worker.is_disk_outdated() == Some(false) {
                old_disk::delete_unchecked_height(directory)?;
            }
            let report = worker.create_report(origin.elapsed());
            let heights = (report.sealed_height, report.evicted_height);
            // The retries of a failed step are no progress.
            let is_busy = (has_work || worker.has_uploads()) && report.failure.is_none();
            if std::mem::replace(&mut progress, heights) != heights || is_busy {
                progressed_at = Instant::now();
            }
            if !has_work {
                std::thread::sleep(ROUND_INTERVAL);
            }
        }
        Ok(())
    })
}
