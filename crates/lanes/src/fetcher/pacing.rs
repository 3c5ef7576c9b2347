//! How much may be requested: requests are paced to the spare ingress rate, and a window of one round
//! trip bounds what is outstanding. The rate therefore does not depend on the round trip.

use std::time::Duration;

use vatrena_flow::{PeerScores, RateLimit, RateLimiter, RateMeter};
use vatrena_types::ValidatorIndex;

/// The window is this margin plus 3/2 median round trips at the ingress rate.
const WINDOW_MARGIN: Duration = Duration::from_millis(150);
const MIN_WINDOW_BYTES: u64 = 2 << 20;
/// Nothing is requested while this many fetched bytes await verification or a sync.
const MAX_UNVERIFIED_BYTES: usize = 32 << 20;
const INITIAL_BATCH_BYTES: f64 = 65_536.0;
/// The estimate of a batch is at least this, which bounds the number of outstanding ones.
const MIN_BATCH_BYTES: u64 = 2 << 10;
const SATURATED_INGRESS_SHARE: f64 = 0.75;
/// The share of the ingress rate that live and fetched batches together may fill.
const FETCH_INGRESS_SHARE: f64 = 0.98;
/// The share of the ingress rate that fetching gets whatever the live rate.
const MIN_FETCH_INGRESS_SHARE: f64 = 0.1;
const REQUEST_BURST: Duration = Duration::from_millis(100);
/// A source that delivers a range more slowly than this share of the ingress rate times out.
const MIN_SOURCE_INGRESS_SHARE: f64 = 0.01;
/// A source reads the batches of a range one after another, however small they are.
const MIN_TRANSFER_TIME: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub(crate) struct Pacer {
    ingress_bytes_per_second: f64,
    live_rate: RateMeter,
    fetch_rate: RateMeter,
    request_limiter: RateLimiter,
    /// For each lane, the mean size of its fetched batches. An owner can distort only its own.
    mean_batch_bytes: Vec<Option<f64>>,
}

impl Pacer {
    pub fn new(lane_count: usize, ingress_bytes_per_second: f64) -> Self {
        Self {
            ingress_bytes_per_second,
            live_rate: RateMeter::default(),
            fetch_rate: RateMeter::default(),
            request_limiter: RateLimiter::new(RateLimit::per_second(1, 1)),
            mean_batch_bytes: vec![None; lane_count],
        }
    }

    pub fn set_ingress_rate(&mut self, bytes_per_second: f64) {
        self.ingress_bytes_per_second = bytes_per_second;
    }

    /// Counts a batch that was admitted although no block is known to order it.
    pub fn record_live_batch(&mut self, now: Duration, size_bytes: usize) {
        self.live_rate.add_bytes(now, size_bytes);
    }

    pub fn record_ordered_batch(&mut self, now: Duration, lane: ValidatorIndex, size_bytes: usize) {
        self.fetch_rate.add_bytes(now, size_bytes);
        let size_bytes = size_bytes as f64;
        let mean = self.mean_batch_bytes[lane].get_or_insert(size_bytes);
        *mean += (size_bytes - *mean) / 16.0;
    }

    pub fn get_batch_bytes(&self, lane: ValidatorIndex) -> u64 {
        let mean = self.mean_batch_bytes[lane];
        (mean.unwrap_or(INITIAL_BATCH_BYTES) as u64).max(MIN_BATCH_BYTES)
    }

    pub fn get_transfer_time(&self, size_bytes: usize) -> Duration {
        let rate = (MIN_SOURCE_INGRESS_SHARE * self.ingress_bytes_per_second).max(1.0);
        Duration::from_secs_f64(size_bytes as f64 / rate).max(MIN_TRANSFER_TIME)
    }

    pub fn is_saturated(&self, now: Duration) -> bool {
        self.live_rate.get_rate(now) + self.fetch_rate.get_rate(now)
            > SATURATED_INGRESS_SHARE * self.ingress_bytes_per_second
    }

    /// Adapts the pace to the live rate, and returns the bytes that may be outstanding.
    pub fn renew_window(
        &mut self,
        now: Duration,
        peers: &PeerScores,
        unverified_bytes: usize,
    ) -> u64 {
        let ingress_rate = self.ingress_bytes_per_second;
        let spare_rate = (FETCH_INGRESS_SHARE * ingress_rate - self.live_rate.get_rate(now))
            .max(MIN_FETCH_INGRESS_SHARE * ingress_rate);
        let limit = RateLimit::with_burst_duration(spare_rate as u64, REQUEST_BURST);
        self.request_limiter.set_limit(now, limit);
        if unverified_bytes >= MAX_UNVERIFIED_BYTES {
            return 0;
        }
        let window = WINDOW_MARGIN + peers.get_median_round_trip() * 3 / 2;
        ((window.as_secs_f64() * ingress_rate) as u64).max(MIN_WINDOW_BYTES)
    }

    pub fn admits_request(&self, now: Duration) -> bool {
        self.request_limiter.has_tokens(now)
    }

    pub fn charge_request(&mut self, now: Duration, size_bytes: u64) {
        self.request_limiter.consume_tokens(now, size_bytes);
    }
}
