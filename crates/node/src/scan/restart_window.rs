//! Bounds the part of the log that an eviction must keep, by the free space of the disk.
//!
//! An eviction keeps what a restart reads: the log above the older snapshot and the last run of each
//! index. Both are due after a number of blocks or entries, which a small disk may not hold. On a node with the
//! archive of an earlier release they are also due after each start, so that the next start needs no archive.

use vatrena_storage::LocalSegmentMeter;
use vatrena_types::Height;

use super::ScanContext;

/// New runs and snapshots are due once the log has grown by this fraction of the usable space.
const GROWTH_DIVISOR: u64 = 16;
/// The first snapshot may precede the blocks that order the new batches. The others replace both files.
const SNAPSHOT_COUNT: usize = 3;

pub(super) struct RestartWindow {
    meter: LocalSegmentMeter,
    /// The smallest size of the local batch segments since the last request.
    base_bytes: u64,
    remaining_snapshot_count: usize,
    /// The height of the newest snapshot when the next one was requested.
    snapshot_height: u64,
    /// The assembled height at start-up, until execution has reached it.
    replay_end_height: Option<Height>,
}

impl RestartWindow {
    pub fn new(context: &ScanContext) -> Self {
        Self {
            meter: LocalSegmentMeter::new(&context.directory.get_batches_directory()),
            base_bytes: u64::MAX,
            remaining_snapshot_count: 0,
            snapshot_height: 0,
            replay_end_height: Some(context.log.get_assembled_height()),
        }
    }

    /// Requests the next snapshot and the runs if they are due.
    pub fn advance_if_due(&mut self, context: &ScanContext) {
        let snapshot_height = context.status.snapshot_height.get();
        if self.remaining_snapshot_count == 0
            && (self.has_log_grown(context) || self.may_have_replayed_archive(context))
        {
            self.remaining_snapshot_count = SNAPSHOT_COUNT;
        } else if self.remaining_snapshot_count > 0 && snapshot_height > self.snapshot_height {
            self.remaining_snapshot_count -= 1;
        } else {
            return;
        }
        self.snapshot_height = snapshot_height;
        if self.remaining_snapshot_count > 0 {
            context.settlements.request_snapshot();
        } else {
            context.settlements.get_stores().1.request_run();
            context.settlements.get_feed_index().request_run();
        }
    }

    /// Returns true at most once, at the end of the replay.
    fn may_have_replayed_archive(&mut self, context: &ScanContext) -> bool {
        let certified_height = context.settlements.get_certified_height();
        (self.replay_end_height)
            .take_if(|height| *height <= certified_height)
            .is_some()
            && (context.log.get_batch_reader().get_manifest()).has_archived_segments()
    }

    /// After a failed measurement, the next segment causes another.
    fn has_log_grown(&mut self, context: &ScanContext) -> bool {
        let Ok(Some(size_bytes)) = self.meter.measure_after_change() else {
            return false;
        };
        let growth_bytes = size_bytes.saturating_sub(self.base_bytes);
        let has_grown = context
            .log
            .get_disk_budget()
            .measure_space()
            .is_ok_and(|space| growth_bytes > space.get_usable_bytes() / GROWTH_DIVISOR);
        if has_grown || size_bytes < self.base_bytes {
            self.base_bytes = size_bytes;
        }
        has_grown
    }
}
