//! The thread that restores the damaged index entries of headers and results that a read has met, and
//! indexes the segments that were restored after an index rebuild.
//!
//! Execution may wait for such an entry, no peer may have its record, and the scan may reach it days later.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_types::Height;

use super::{ScanContext, log::report_search_failure};

const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A search that restores nothing is repeated after this many times its duration.
const RETRY_INTERVAL_MULTIPLE: u32 = 100;

/// When each recently searched height of one store may be searched again.
#[derive(Default)]
struct RetryTimes(BTreeMap<Height, Instant>);

pub(super) fn run_repairs(context: &ScanContext) -> anyhow::Result<()> {
    let blocks = context.log.get_block_store();
    let results = context.settlements.get_stores().0.get_height_store();
    let [mut header_retries, mut result_retries] = <[RetryTimes; 2]>::default();
    let mut reindex_at = Instant::now();
    while !context.supervisor.is_stopping() {
        std::thread::sleep(STOP_CHECK_INTERVAL);
        context.check_spare_disk_space();
        let started_at = Instant::now();
        if started_at >= reindex_at {
            blocks.index_restored_records()?;
            results.index_restored_records()?;
            reindex_at = compute_retry_time(started_at);
        }
        header_retries.search_due_heights(context, blocks.get_corrupt_heights(), |height| {
            let heights = blocks.find_damaged_entries(height)?;
            report_search_failure(blocks.restore_entries(*heights.start()));
            Some(heights)
        });
        result_retries.search_due_heights(context, results.get_corrupt_heights(), |height| {
            let heights = results.find_damaged_entries(height)?;
            report_search_failure(results.restore_entries(*heights.start()));
            Some(heights)
        });
    }
    Ok(())
}

fn compute_retry_time(started_at: Instant) -> Instant {
    Instant::now() + MIN_RETRY_INTERVAL.max(RETRY_INTERVAL_MULTIPLE * started_at.elapsed())
}

impl RetryTimes {
    /// `search_around` returns the heights whose records it has sought.
    fn search_due_heights(
        &mut self,
        context: &ScanContext,
        corrupt_heights: BTreeSet<Height>,
        search_around: impl Fn(Height) -> Option<RangeInclusive<Height>>,
    ) {
        let now = Instant::now();
        self.0.retain(|_, retry_at| now < *retry_at);
        for height in corrupt_heights {
            if self.0.contains_key(&height) || context.supervisor.is_stopping() {
                continue;
            }
            let started_at = Instant::now();
            let heights = search_around(height).unwrap_or(height..=height);
            let retry_at = compute_retry_time(started_at);
            self.0
                .extend(Height::iter_range(heights).map(|height| (height, retry_at)));
        }
    }
}
