//! The rate at which blocks may be ordered while only a quorum reports them.
//!
//! The others may be Byzantine and feign lag, or honest and starve because the Byzantine reporters
//! withhold their batches. No holder can tell. So the rate is high until the others wait for old
//! batches, and then falls to what the reporters beyond f, which alone are certain to serve, can spread.

use std::{collections::VecDeque, time::Duration};

use vatrena_types::{BatchId, BlockHeader};

/// The share of the paced rate while nobody starves.
pub(crate) const DISPUTED_LINK_SHARE: f64 = 0.6;
/// What each honest reporter spreads at least, among any number of lagging validators.
const HOLDER_LINK_SHARE: f64 = 0.1;
/// What it serves in all, which is more for each if only few validators lag.
const SERVED_LINK_SHARE: f64 = 0.45;
/// A batch is old if it was finalized at the oldest of these samples: two to three seconds ago.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLE_COUNT: usize = 3;
/// The share returns over this time, so that a lasting attack is met again before it has a large lead.
const RECOVERY_TIME: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Starvation {
    /// Finalized headers, oldest first.
    samples: VecDeque<BlockHeader>,
    next_sample_at: Duration,
    starved_at: Option<Duration>,
}

impl Starvation {
    pub fn record_block(&mut self, now: Duration, header: &BlockHeader) {
        if now >= self.next_sample_at {
            self.next_sample_at = now + SAMPLE_INTERVAL;
            if self.samples.len() == SAMPLE_COUNT {
                self.samples.pop_front();
            }
            self.samples.push_back(header.clone());
        }
    }

    /// Notes a validator's urgent request. One that catches up after an outage sends none for old batches.
    pub fn record_request(&mut self, now: Duration, id: BatchId) {
        let old_entry = (self.samples.front())
            .filter(|_| self.samples.len() == SAMPLE_COUNT)
            .and_then(|header| header.lanes.get(usize::from(id.lane)));
        if old_entry.is_some_and(|entry| id.height <= entry.height) {
            self.starved_at = Some(now);
        }
    }

    /// Returns the share of the paced rate for a block that `holder_count` validators beyond f have
    /// reported, and that `lagging_count` lack.
    pub fn get_share(&self, now: Duration, holder_count: usize, lagging_count: usize) -> f64 {
        let Some(starved_at) = self.starved_at else {
            return DISPUTED_LINK_SHARE;
        };
        let holder_share = HOLDER_LINK_SHARE.max(SERVED_LINK_SHARE / lagging_count.max(1) as f64);
        let recovery = (now - starved_at).div_duration_f64(RECOVERY_TIME);
        DISPUTED_LINK_SHARE.min(holder_share * holder_count as f64 + recovery * DISPUTED_LINK_SHARE)
    }
}
