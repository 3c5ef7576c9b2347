//! The thread that removes the links to the newest files of a mounted archive, once they are lost and repaired.
//!
//! The archive check probes the newest link, so it reports `archive_unavailable` until that removal.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::{ArchiveMonitor, LogGap, Result, remove_lost_link};
use vatrena_types::{Height, ValidatorIndex};

use super::ScanContext;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn run_checks(context: &ScanContext) {
    let directories = context.directory.list_log_directories();
    let monitors = (directories.each_ref()).map(|path| RefCell::new(ArchiveMonitor::new(path)));
    let wait_functions = [
        SegmentRepair::wait_for_batches,
        SegmentRepair::wait_for_headers,
        SegmentRepair::wait_for_results,
    ];
    while !context.supervisor.is_stopping() {
        for (index, wait_for_records) in wait_functions.iter().enumerate() {
            let repair = SegmentRepair {
                context,
                // The archive check reports a listing that fails.
                lost_numbers: (monitors[index].borrow_mut().list_lost_segments())
                    .unwrap_or_default(),
                monitor: &monitors[index],
                has_requested_pass: Cell::new(false),
            };
            if !repair.lost_numbers.is_empty()
                && repair.wait_for_complete_indexes().is_some()
                && wait_for_records(&repair).is_some()
                && let Err(error) = (repair.lost_numbers.iter())
                    .try_for_each(|&number| remove_lost_link(&directories[index], number))
            {
                tracing::warn!(%error, "cannot remove the link to a lost file");
            }
        }
        let due_at = Instant::now() + CHECK_INTERVAL;
        while Instant::now() < due_at && !context.supervisor.is_stopping() {
            std::thread::sleep(STOP_CHECK_INTERVAL);
        }
    }
}

/// Waits until no index entry names one of `lost_numbers`, even after a crash. Each method returns `None` if
/// the node stops first, the set of lost segments changes, or a sync fails.
struct SegmentRepair<'a> {
    context: &'a ScanContext,
    lost_numbers: BTreeSet<u32>,
    monitor: &'a RefCell<ArchiveMonitor>,
    has_requested_pass: Cell<bool>,
}

impl SegmentRepair<'_> {
    /// An index that was rebuilt without a segment has no entries for its records, until peers supply them.
    fn wait_for_complete_indexes(&self) -> Option<()> {
        let log = &self.context.log;
        let (results, _) = self.context.settlements.get_stores();
        let (blocks, results) = (log.get_block_store(), results.get_height_store());
        let height = (log.get_assembled_height())
            .max(blocks.get_heights().get_highest_height())
            .max(results.get_heights().get_highest_height());
        self.wait_until(|| {
            log.get_gap() == LogGap::Absent
                && log.get_assembled_height() >= height
                && blocks.get_contiguous_height() >= height
                && results.contains_prefix(height)
        })
    }

    fn wait_for_batches(&self) -> Option<()> {
        let batches = self.context.log.get_batch_reader();
        let lane_heights = batches.get_assembled_lane_heights();
        for (lane, last_height) in ValidatorIndex::enumerate(lane_heights.clone()) {
            for height in 1..=last_height {
                self.wait_for_record(|| batches.find_segment(lane, height))?;
            }
        }
        self.wait_until(|| batches.is_index_durable(&lane_heights))
    }

    fn wait_for_headers(&self) -> Option<()> {
        let blocks = self.context.log.get_block_store();
        Height::iter_range(Height(1)..=blocks.get_heights().get_highest_height())
            .try_for_each(|height| self.wait_for_record(|| blocks.find_segment(height)))?;
        blocks.sync_blocks().ok()
    }

    fn wait_for_results(&self) -> Option<()> {
        let (results, _) = self.context.settlements.get_stores();
        let results = results.get_height_store();
        Height::iter_range(Height(1)..=results.get_heights().get_highest_height())
            .try_for_each(|height| self.wait_for_record(|| results.find_segment(height)))?;
        results.sync_records().ok()
    }

    fn wait_for_record(&self, find_segment: impl Fn() -> Result<Option<u32>>) -> Option<()> {
        let is_intact = |number| !self.lost_numbers.contains(&number);
        self.wait_until(|| find_segment().is_ok_and(|number| number.is_some_and(is_intact)))
    }

    fn wait_until(&self, is_repaired: impl Fn() -> bool) -> Option<()> {
        let mut listed_at = Instant::now();
        while !self.context.supervisor.is_stopping() {
            if is_repaired() {
                return Some(());
            }
            if listed_at.elapsed() >= CHECK_INTERVAL {
                // No repair moves the records of a restored file.
                if self.monitor.borrow_mut().list_lost_segments().ok()? != self.lost_numbers {
                    return None;
                }
                listed_at = Instant::now();
            }
            if !self.has_requested_pass.replace(true) {
                self.context.is_pass_requested.store(true, Relaxed);
            }
            std::thread::sleep(STOP_CHECK_INTERVAL);
        }
        None
    }
}
