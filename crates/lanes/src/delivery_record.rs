//! Whether an owner delivers its lane to this node, or leaves it to fetch the ordered batches.
//!
//! It only informs the operator: a node cannot prove that a batch was not sent to it.

use std::time::Duration;

use vatrena_flow::RateMeter;

/// Longer than the loss of a relay lasts.
const AVERAGING_TIME: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct DeliveryRecord {
    pushed_rate: RateMeter,
    fetched_rate: RateMeter,
    /// The batches up to this height were ordered while this node could not receive them.
    excused_height: u64,
}

impl DeliveryRecord {
    pub fn new() -> Self {
        Self {
            pushed_rate: RateMeter::new(AVERAGING_TIME),
            fetched_rate: RateMeter::new(AVERAGING_TIME),
            excused_height: 0,
        }
    }

    pub fn excuse_batches(&mut self, height: u64) {
        self.excused_height = self.excused_height.max(height);
    }

    /// Counts a pushed copy, however late it is.
    pub fn record_push(&mut self, now: Duration, size_bytes: usize) {
        self.pushed_rate.add_bytes(now, size_bytes);
    }

    /// Counts the first copy of an ordered batch, which this node has requested.
    pub fn record_fetch(&mut self, now: Duration, height: u64, size_bytes: usize) {
        if height > self.excused_height {
            self.fetched_rate.add_bytes(now, size_bytes);
        }
    }

    /// Returns the bytes per second that this node fetches, or 0 unless they are most of the lane.
    pub fn get_withheld_rate(&self, now: Duration) -> f64 {
        let fetched_rate = self.fetched_rate.get_rate(now);
        f64::from(fetched_rate > self.pushed_rate.get_rate(now)) * fetched_rate
    }
}
