//! The thread that restores the damaged index entries of headers and results that a read has met.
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

pub(super) fn run_repairs(context: &ScanContext) {
    let blocks = context.log.get_block_store();
    let results = context.settlements.get_stores().0.get_height_store();
    let [mut header_retries, mut result_retries] = <[RetryTimes; 2]>::default();
    while !context.supervisor.is_stopping() {
        std::thread::sleep(STOP_CHECK_INTERVAL);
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
            let interval = MIN_RETRY_INTERVAL.max(RETRY_INTERVAL_MULTIPLE * started_at.elapsed());
            let retry_at = Instant::now() + interval;
            (self.0).extend(Height::iter_range(heights).map(|height| (height, retry_at)));
        }
    }
}
