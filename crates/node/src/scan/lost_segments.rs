//! The thread that tells whether the node still lacks a batch or a header of a missing segment.
//!
//! A repair appends to the last segment, so a gap in the segment numbers is permanent and proves nothing.
//! The indexes tell whether a record is still in it, far sooner than a pass over the records does.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::count_missing_segments;
use vatrena_types::{Height, ValidatorIndex};

use super::ScanContext;

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A check lists every segment, so the next one waits this many times its duration.
const INTERVAL_MULTIPLE: u32 = 100;

pub(super) fn run_checks(context: &ScanContext) {
    let directories = [
        context.directory.get_batches_directory(),
        context.directory.get_blocks_directory(),
    ];
    let mut checked_counts = [0; 2];
    while !context.supervisor.is_stopping() {
        let started_at = Instant::now();
        let counts = directories.each_ref().map(count_missing_segments);
        let due_at = started_at + MIN_CHECK_INTERVAL.max(INTERVAL_MULTIPLE * started_at.elapsed());
        // The next check repeats a listing that has failed.
        if let [Ok(batch_count), Ok(header_count)] = counts
            && checked_counts != [batch_count, header_count]
        {
            checked_counts = [batch_count, header_count];
            if wait_for_lost_records(context).is_some() {
                context.status.has_lost_records.store(false, Relaxed);
            }
        }
        while Instant::now() < due_at && !context.supervisor.is_stopping() {
            std::thread::sleep(STOP_CHECK_INTERVAL);
        }
    }
}

/// Waits until no assembled block has a record in a missing segment. Returns `None` if the node stops first.
fn wait_for_lost_records(context: &ScanContext) -> Option<()> {
    let (blocks, batches) = (
        context.log.get_block_store(),
        context.log.get_batch_reader(),
    );
    let assembled_height = context.log.get_assembled_height();
    for (lane, last_height) in ValidatorIndex::enumerate(batches.get_assembled_lane_heights()) {
        for height in 1..=last_height {
            wait_for_record(context, || batches.is_lost(lane, height))?;
        }
    }
    for height in Height::iter_range(Height(1)..=blocks.get_heights().get_highest_height()) {
        wait_for_record(context, || blocks.is_lost(height))?;
    }
    // The store does not list the heights that it lost after its last checkpoint.
    wait_for_record(context, || {
        blocks.get_contiguous_height() < assembled_height
    })
}

fn wait_for_record(context: &ScanContext, is_lost: impl Fn() -> bool) -> Option<()> {
    while !context.supervisor.is_stopping() {
        if !is_lost() {
            return Some(());
        }
        if !context.status.has_lost_records.swap(true, Relaxed) {
            tracing::warn!(
                "a segment of batches or headers is missing; the scan has its records fetched"
            );
            context.is_pass_requested.store(true, Relaxed);
        }
        std::thread::sleep(STOP_CHECK_INTERVAL);
    }
    None
}
