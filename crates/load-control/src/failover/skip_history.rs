//! How often a validator has skipped a copy, over minutes.
//!
//! A lane keeps its order, so a correct validator seems to skip a copy only if the client's connection delays it.
//! A score forgets within seconds, and cannot tell a censor of one payment in a hundred from that.

use std::time::Duration;

/// The time constant with which the counts decay.
const MEMORY: Duration = Duration::from_secs(60);
/// The skips within this time count once, since one stalled connection delays many copies.
const MIN_SKIP_INTERVAL: Duration = Duration::from_millis(500);
/// A validator may skip this multiple of the median's fraction.
const MAX_MEDIAN_MULTIPLE: f64 = 4.0;

#[derive(Clone, Debug, Default)]
pub(super) struct SkipHistory {
    skip_count: f64,
    copy_count: f64,
    next_skip_at: Duration,
}

impl SkipHistory {
    pub fn compute_decay_factor(elapsed: Duration) -> f64 {
        (-elapsed.div_duration_f64(MEMORY)).exp()
    }

    pub fn apply_decay(&mut self, factor: f64) {
        self.skip_count *= factor;
        self.copy_count *= factor;
    }

    pub fn record_commit(&mut self) {
        self.copy_count += 1.0;
    }

    pub fn record_skip(&mut self, now: Duration) {
        if now >= self.next_skip_at {
            self.next_skip_at = now + MIN_SKIP_INTERVAL;
            self.skip_count += 1.0;
            self.copy_count += 1.0;
        }
    }

    pub fn get_skipped_fraction(&self) -> f64 {
        self.skip_count / self.copy_count.max(1.0)
    }

    /// Returns the number of skips that `median_fraction`, of all validators, does not explain.
    pub fn count_excess_skips(&self, median_fraction: f64) -> f64 {
        self.skip_count - MAX_MEDIAN_MULTIPLE * median_fraction * self.copy_count
    }
}
