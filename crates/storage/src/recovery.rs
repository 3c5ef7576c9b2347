//! Applies the members' decision after a loss or a fork beyond the fault model, and deletes nothing of the log.
//!
//! The commit starts a new segment in each store. Whatever the earlier segments have above the kept block is
//! *set aside*: headers and results are absent for readers, and batches are *quarantined*. A quarantined batch is
//! served and assembled by its digest, but it is not pending, so it is never acknowledged and resumes no lane.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{Digest, Height};

use crate::batch_store::quarantine_batches;
use crate::disk::DiskPath;
use crate::error::{IoContext, Result};
use crate::files::{DirectoryLock, create_directory, remove_durably, write_atomically};
use crate::manifest::{Edit, Manifest, StoreEdit};
use crate::node_directory::{
    BATCHES_DIRECTORY, BLOCKS_DIRECTORY, FEED_INDEX_DIRECTORY, RESULTS_DIRECTORY,
    SEQUENCE_INDEX_DIRECTORY, SNAPSHOT_DIRECTORY,
};
use crate::segment_store::SegmentStore;
use crate::{HeightStore, LogCursor, LogGap, snapshot_store};

const INDEX_DIRECTORIES: [&str; 2] = [SEQUENCE_INDEX_DIRECTORY, FEED_INDEX_DIRECTORY];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryPlan {
    pub agreed_height: Height,
    pub agreed_hash: Digest,
    /// The block up to which whatever this node stores is on the agreed chain.
    pub kept: LogCursor,
    /// The caller's data, which is committed atomically with the rest.
    pub decision: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecoverySummary {
    pub set_aside_header_count: u64,
    pub set_aside_result_count: u64,
    pub quarantined_batch_count: u64,
}

/// A recovery's entry in the manifest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recovery {
    plan: RecoveryPlan,
    /// By store: the first segment that is written after the recovery. It has 0 for each index directory that gets a
    /// marker file, which release 0.6.0 and a restore from the object store do not write.
    first_segments: BTreeMap<String, u32>,
    /// Whether the derived files above the kept block are gone.
    is_finished: bool,
    /// Whether it comes from a backup. Its cuts apply, but the caller's other files may be older than it.
    pub is_restored: bool,
}

/// A recovery as one store sees it.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    pub first_segment: u32,
    pub kept: LogCursor,
}

impl Manifest {
    pub(crate) fn list_recovery_plans(&self) -> Vec<RecoveryPlan> {
        self.get_state()
            .recoveries
            .values()
            .map(|recovery| recovery.plan.clone())
            .collect()
    }
}

impl Recovery {
    /// Returns the entry for a data directory that has nothing of the abandoned chain.
    pub(crate) fn create_applied(plan: RecoveryPlan) -> Self {
        Self {
            plan,
            first_segments: BTreeMap::new(),
            is_finished: true,
            is_restored: false,
        }
    }

    pub(crate) fn get_cut(&self, store_name: &str) -> Option<Cut> {
        Some(Cut {
            first_segment: *self.first_segments.get(store_name)?,
            kept: self.plan.kept.clone(),
        })
    }
}

impl Cut {
    pub fn get_kept_lane_height(&self, lane: usize) -> u64 {
        self.kept.lane_heights.get(lane).copied().unwrap_or(0)
    }

    pub fn excludes_height(&self, segment: u32, height: Height) -> bool {
        segment < self.first_segment && height > self.kept.height
    }

    pub fn excludes_batch(&self, segment: u32, lane: usize, lane_height: u64) -> bool {
        segment < self.first_segment && lane_height > self.get_kept_lane_height(lane)
    }
}

/// Sets aside everything above `plan.kept` in the data directory of a stopped node. After a crash, either all of
/// it is set aside or none.
pub fn commit_recovery(
    data_directory: impl Into<DiskPath>,
    plan: &RecoveryPlan,
) -> Result<RecoverySummary> {
    let data_directory = data_directory.into();
    let open_store = |name| -> Result<_> {
        let directory = data_directory.join(name);
        let lock = DirectoryLock::acquire_exclusive(&directory)?;
        Ok((SegmentStore::open_writable(&directory)?, lock))
    };
    let (blocks, _blocks_lock) = open_store(BLOCKS_DIRECTORY)?;
    let (batches, _batches_lock) = open_store(BATCHES_DIRECTORY)?;
    let (results, _results_lock) = open_store(RESULTS_DIRECTORY)?;
    let mut first_segments = BTreeMap::from(INDEX_DIRECTORIES.map(|name| (name.to_owned(), 0)));
    for store in [&blocks, &batches, &results] {
        first_segments.insert(store.name.clone(), sync_last_segment(store)?);
    }
    let kept_height = plan.kept.height;
    let count_above = |store: &SegmentStore| -> Result<u64> {
        let heights = HeightStore::open_unlocked(store.get_store_directory())?.get_heights();
        let above = Height::iter_range(kept_height + 1..=heights.get_highest_height());
        Ok(above
            .filter(|&height| heights.contains_height(height))
            .count() as u64)
    };
    let summary = RecoverySummary {
        set_aside_header_count: count_above(&blocks)?,
        set_aside_result_count: count_above(&results)?,
        quarantined_batch_count: quarantine_batches(&batches, &plan.kept)?,
    };
    let recovery = Recovery {
        plan: plan.clone(),
        first_segments,
        is_finished: false,
        is_restored: false,
    };
    let manifest = &batches.manifest;
    let index = manifest.get_state().recoveries.len() as u32;
    let mut tier = manifest.get_state().tier.clone();
    tier.contents.truncate_log(&plan.kept);
    let mut edits = vec![Edit::SetRecovery(index, recovery), Edit::SetTierState(tier)];
    if manifest.get_state().evicted.height > kept_height {
        edits.push(Edit::SetEvicted(plan.kept.clone()));
    }
    for store in [&blocks, &batches, &results] {
        let height = store.read_state(|state| state.complete_height.min(kept_height));
        edits.push(Edit::Store(
            store.name.clone(),
            StoreEdit::SetCompleteHeight(height),
        ));
    }
    manifest.commit_edits(&edits)?;
    finish_recoveries(manifest)?;
    Ok(summary)
}

/// Makes what a killed node has left in its last segment durable, and returns the number of the next one.
fn sync_last_segment(store: &SegmentStore) -> Result<u32> {
    if let Some(&number) = store.files.list_numbers()?.last() {
        let file = store.open_segment(number)?;
        file.sync_data()
            .with_path("sync", &store.files.get_path(number))?;
    }
    Ok(store.list_numbers()?.last().map_or(0, |last| last + 1))
}

/// Returns the committed recoveries, oldest first. It omits those that the manifest has lost and regained from a
/// backup, so that the caller applies them again. It modifies no file.
pub fn list_recoveries(data_directory: impl Into<DiskPath>) -> Result<Vec<RecoveryPlan>> {
    let manifest = Manifest::open(data_directory)?;
    let state = manifest.get_state();
    let recoveries = state
        .recoveries
        .values()
        .filter(|recovery| !recovery.is_restored);
    Ok(recoveries.map(|recovery| recovery.plan.clone()).collect())
}

/// Removes the derived files that a committed recovery has invalidated, and backs up the manifest. Every store does
/// so before it writes.
pub(crate) fn finish_recoveries(manifest: &Manifest) -> Result<()> {
    let recoveries = manifest.get_state().recoveries.clone();
    let data_directory = manifest.get_data_directory();
    for (index, mut recovery) in recoveries {
        let kept_height = recovery.plan.kept.height;
        for name in INDEX_DIRECTORIES {
            // The directory may be a volume that was not mounted before, so only its own marker shows the removal.
            let directory = data_directory.join(name);
            let marker = directory.join(format!("recovery-{index}"));
            if !recovery.is_finished
                || recovery.first_segments.contains_key(name)
                    && !marker.try_exists().with_path("inspect", &marker)?
            {
                create_directory(&directory)?;
                remove_runs_above(&directory, kept_height)?;
                write_atomically(marker, &[])?;
            }
        }
        if recovery.is_finished {
            continue;
        }
        let batches_directory = data_directory.join(BATCHES_DIRECTORY);
        if LogGap::read_file(&batches_directory)?.get_base_height() > Some(kept_height) {
            LogGap::Absent.write_file(&batches_directory)?;
        }
        snapshot_store::set_aside_snapshots(&data_directory.join(SNAPSHOT_DIRECTORY), kept_height)?;
        recovery.is_finished = true;
        let edits = [Edit::SetRecovery(index, recovery)];
        // In the backup it is finished, or else a restore would remove the derived files of the agreed chain.
        manifest.apply_uncommitted(edits.to_vec());
        manifest.write_backup(manifest.get_recovery_backup_path(index))?;
        manifest.commit_edits(&edits)?;
    }
    Ok(())
}

/// The name of a run of either index begins with its first and its last height.
fn remove_runs_above(directory: &DiskPath, kept_height: Height) -> Result<()> {
    for path in directory.list_directory().with_path("list", directory)? {
        let parse_last_height = || {
            let stem = path.file_name()?.to_str()?.strip_suffix(".run")?;
            stem.split('-').nth(1)?.parse::<Height>().ok()
        };
        if parse_last_height() > Some(kept_height) {
            remove_durably(&path)?;
        }
    }
    Ok(())
}
