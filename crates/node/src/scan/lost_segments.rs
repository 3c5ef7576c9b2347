//! The thread that tells whether the node still lacks a batch or a header of a missing segment.
//!
//! A repair appends to the last segment, so a segment stays missing after its records are repaired.
//! The indexes tell whether a record is still in it, far sooner than a pass over the records does.

use std::{
    collections::BTreeSet,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::{RecordKey, Result, SegmentMonitor};
use vatrena_types::{Height, ValidatorIndex};

use super::ScanContext;

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An archive that does not answer must not suspend the checks for long.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// A check lists every segment, so the next one waits this many times its duration.
const INTERVAL_MULTIPLE: u32 = 100;

/// The missing segments of one store.
struct MissingSegments {
    monitor: SegmentMonitor,
    numbers: BTreeSet<u32>,
    has_new_numbers: bool,
    due_at: Instant,
}

pub(super) fn run_checks(context: &ScanContext) {
    let monitors = [
        context.log.get_batch_reader().create_monitor(),
        context.log.get_block_store().create_monitor(),
        context
            .settlements
            .get_stores()
            .0
            .get_height_store()
            .create_monitor(),
    ];
    let [mut batches, mut headers, mut results] = monitors.map(|monitor| MissingSegments {
        monitor,
        numbers: BTreeSet::new(),
        has_new_numbers: false,
        due_at: Instant::now(),
    });
    // The pass at start-up covers these.
    results.take_new_loss();
    while !context.supervisor.is_stopping() {
        if results.take_new_loss() {
            context.is_pass_requested.store(true, Relaxed);
        }
        if (batches.take_new_loss() | headers.take_new_loss())
            && wait_for_lost_records(context, &mut batches, &mut headers).is_some()
        {
            match batches.has_new_numbers || headers.has_new_numbers {
                // The last pass may have preceded this loss.
                true => context.is_pass_requested.store(true, Relaxed),
                false => context.status.has_lost_records.store(false, Relaxed),
            }
        }
        std::thread::sleep(STOP_CHECK_INTERVAL);
    }
}

impl MissingSegments {
    fn refresh_if_due(&mut self) {
        let started_at = Instant::now();
        if started_at < self.due_at {
            return;
        }
        // The next check repeats one that has failed.
        if let Ok(report) = self.monitor.check_segments() {
            self.has_new_numbers |= !report.missing_numbers.is_subset(&self.numbers);
            self.numbers = report.missing_numbers;
        }
        let interval = INTERVAL_MULTIPLE * started_at.elapsed();
        self.due_at = Instant::now() + interval.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
    }

    fn take_new_loss(&mut self) -> bool {
        self.refresh_if_due();
        std::mem::take(&mut self.has_new_numbers)
    }

    /// Returns whether `segment`, the result of an index lookup, is damaged or missing.
    fn is_lost(&mut self, segment: Result<Option<u32>>) -> bool {
        self.refresh_if_due();
        match segment {
            Ok(number) => number.is_some_and(|number| self.numbers.contains(&number)),
            Err(error) => error.is_corruption(),
        }
    }
}

/// Waits until no assembled block has a record in a missing segment. Returns `None` if the node stops first.
fn wait_for_lost_records(
    context: &ScanContext,
    missing_batches: &mut MissingSegments,
    missing_headers: &mut MissingSegments,
) -> Option<()> {
    let (blocks, batches) = (
        context.log.get_block_store(),
        context.log.get_batch_reader(),
    );
    let assembled_height = context.log.get_assembled_height();
    let evicted = context.log.get_evicted_cursor();
    for (lane, last_height) in ValidatorIndex::enumerate(batches.get_assembled_lane_heights()) {
        for height in evicted.get_lane_height(lane.into()) + 1..=last_height {
            wait_for_record(context, || {
                missing_batches.is_lost(batches.find_segment(lane, height))
                    && !context.log.is_sealed(RecordKey::Batch((lane, height)))
            })?;
        }
    }
    for height in Height::iter_range(evicted.height + 1..=blocks.get_heights().get_highest_height())
    {
        wait_for_record(context, || {
            missing_headers.is_lost(blocks.find_segment(height))
                && !context.log.is_sealed(RecordKey::Header(height))
        })?;
    }
    // The store does not list the heights that it lost after its last checkpoint.
    wait_for_record(context, || {
        blocks.get_contiguous_height() < assembled_height
    })
}

fn wait_for_record(context: &ScanContext, mut is_lost: impl FnMut() -> bool) -> Option<()> {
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
