//! How much may be requested: what live batches leave of the ingress rate, whatever the round trip.

use std::time::Duration;

use vatrena_flow::{RateLimit, RateLimiter, RateMeter};
use vatrena_types::ValidatorIndex;

use crate::PacedRates;

/// The share of the ingress rate that fetching gets whatever the live rate.
const MIN_FETCH_SHARE: f64 = 0.1;
const REQUEST_BURST: Duration = Duration::from_millis(100);
const INITIAL_BATCH_BYTES: f64 = 65_536.0;
/// The weight of the latest batch in a lane's mean size.
const SIZE_SMOOTHING: f64 = 0.125;

#[derive(Debug)]
pub(crate) struct Pacer {
    pub rates: PacedRates,
    live_rate: RateMeter,
    /// Charged with an estimate while a range is outstanding, and with each batch that arrives.
    limiter: RateLimiter,
    /// For each lane, the mean size of its ordered or fetched batches. An owner can distort only its own.
    mean_batch_bytes: Vec<Option<f64>>,
}

impl Pacer {
    pub fn new(lane_count: usize, ingress_bytes_per_second: f64) -> Self {
        Self {
            rates: PacedRates::from_link_rate(ingress_bytes_per_second),
            live_rate: RateMeter::default(),
            limiter: RateLimiter::new(RateLimit::per_second(1, 1)),
            mean_batch_bytes: vec![None; lane_count],
        }
    }

    pub fn set_lane_count(&mut self, lane_count: usize) {
        self.mean_batch_bytes.resize(lane_count, None);
    }

    /// Counts a received batch. `is_fetched` holds for the first copy of an ordered one, on request.
    pub fn record_arrival(&mut self, now: Duration, size_bytes: usize, is_fetched: bool) {
        if is_fetched {
            self.limiter.consume_tokens(now, size_bytes as u64);
        } else {
            self.live_rate.add_bytes(now, size_bytes);
        }
    }

    pub fn record_size(&mut self, lane: ValidatorIndex, size_bytes: usize) {
        let mean = self.mean_batch_bytes[lane].get_or_insert(size_bytes as f64);
        *mean += SIZE_SMOOTHING * (size_bytes as f64 - *mean);
    }

    pub fn get_batch_bytes(&self, lane: ValidatorIndex) -> u64 {
        self.mean_batch_bytes[lane].unwrap_or(INITIAL_BATCH_BYTES) as u64
    }

    pub fn get_spare_rate(&self, now: Duration) -> f64 {
        let ingress_rate = self.rates.ingress;
        (ingress_rate - self.live_rate.get_rate(now)).max(MIN_FETCH_SHARE * ingress_rate)
    }

    /// Adapts the pace to the live rate, and to the priority at which the next answers arrive.
    pub fn update_rate(&mut self, now: Duration, is_catch_up: bool) {
        let max_rate = if is_catch_up {
            self.rates.catch_up_ingress
        } else {
            f64::MAX
        };
        let limit = RateLimit::with_burst_duration(
            self.get_spare_rate(now).min(max_rate) as u64,
            REQUEST_BURST,
        );
        self.limiter.set_limit(now, limit);
    }

    pub fn admits_request(&self, now: Duration) -> bool {
        self.limiter.has_tokens(now)
    }

    pub fn charge_estimate(&mut self, now: Duration, size_bytes: u64) {
        self.limiter.consume_tokens(now, size_bytes);
    }

    pub fn refund_estimate(&mut self, now: Duration, size_bytes: u64) {
        self.limiter.refund_tokens(now, size_bytes);
    }
}
