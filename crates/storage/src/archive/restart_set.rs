//! The segments that a restart reads, which therefore must not be archived.

use std::collections::BTreeSet;

use vatrena_types::{FinalizedBlock, decode};

use crate::error::{Result, StorageError};
use crate::segment_store::SegmentStore;
use crate::{
    HeightStore, LogGap, Manifest, NodeDirectory, batch_store, sequence_index, snapshot_store,
};

pub(crate) struct RestartSet {
    /// Start-up scans this segment and all later ones.
    pub first_scanned: u32,
    /// The segments of the unordered batches, and of the records that execution reads again.
    pub numbers: BTreeSet<u32>,
}

impl RestartSet {
    pub const ALL: Self = Self {
        first_scanned: 0,
        numbers: BTreeSet::new(),
    };

    /// Reads the set of each of [`NodeDirectory::list_log_directories`], without a lock. A running node
    /// only ever needs fewer of its sealed segments.
    pub fn read_directory(node: &NodeDirectory) -> Result<[Self; 3]> {
        // Execution resumes at a snapshot, and the sequence index is completed from its last run.
        // Nothing waits for the index below a transferred snapshot, and the older log may not fit the disk.
        let gap = LogGap::read_file(&node.get_batches_directory())?;
        let base_height = gap.get_base_height().unwrap_or_default();
        // After the loss of a segment, the rebuild of a gap in the index fetches records into the segments of the
        // new log, and waits for the space that only archiving those can free.
        let has_lost_segment = node.list_log_directories().iter().any(|directory| {
            SegmentStore::open_read_only(&directory.into())
                .and_then(|store| store.list_absent_numbers())
                .is_ok_and(|numbers| !numbers.is_empty())
        }) || !Manifest::open(node.get_data_directory())?
            .get_damage()
            .is_empty();
        let height = snapshot_store::read_lowest_height(&node.get_snapshot_directory().into()).min(
            sequence_index::read_covered_height(
                &node.get_sequence_index_directory().into(),
                base_height,
                has_lost_segment,
            ),
        );
        let directory = node.get_blocks_directory();
        let Some(bytes) = HeightStore::open_unlocked(&directory)?.get_record(height)? else {
            return Ok([Self::ALL; 3]);
        };
        let block: FinalizedBlock = decode(&bytes)
            .map_err(|error| StorageError::new_corrupt(&directory, error.to_string()))?;
        let lane_heights: Vec<_> = block.header.lanes.iter().map(|lane| lane.height).collect();
        let [batches, blocks, results] = node.list_log_directories();
        Ok([
            batch_store::read_restart_set(
                &*SegmentStore::open_read_only(&batches.into())?,
                &lane_heights,
            )?,
            HeightStore::read_restart_set(&blocks, height)?,
            HeightStore::read_restart_set(&results, height)?,
        ])
    }

    pub fn contains_segment(&self, number: u32) -> bool {
        number >= self.first_scanned || self.numbers.contains(&number)
    }
}
