//! How much may be requested: what live batches leave of the ingress rate, whatever the round trip.
//!
//! Rate control can leave [`crate::Priority::CatchUp`] a quarter of the live rate, which is less than a
//! validator may miss of the new batches. So a part of a catch-up is requested at the priority of those.
//!
//! A disk can be far slower than the link. So the unanswered requests for old blocks count toward the limit
//! of its queue, except for what it stores while they are answered. Until that queue has been full, the disk
//! is assumed to be as fast as the link, so that a distant validator needs no slow start.

use std::time::Duration;

use vatrena_flow::{RateLimit, RateLimiter, RateMeter, get_min_answer_bytes};
use vatrena_types::ValidatorIndex;

use crate::{
    PacedRates,
    budget::{LEDGER_AVERAGING_TIME, MAX_QUEUE_TIME},
    traffic::FetchLimit,
};

/// The share of the ingress rate that fetching gets whatever the live rate.
const MIN_FETCH_SHARE: f64 = 0.1;
/// The same while the node reads more slowly than it receives. Further answers would only wait in its sockets.
const SATURATED_FETCH_SHARE: f64 = 0.025;
/// A validator that is behind receives up to this multiple of the ledger's rate at live priority.
const LIVE_LEDGER_FACTOR: f64 = 2.0;
const PEAK_DECAY_TIME: Duration = Duration::from_secs(30);
const REQUEST_BURST: Duration = Duration::from_millis(100);
/// An answer may take two round trips and this time, of which it may wait half at its source.
const ANSWER_TIME: Duration = Duration::from_secs(1);
/// For this long after its queue was full, only the measured rate of the disk counts.
const FULL_QUEUE_MEMORY: Duration = Duration::from_secs(30);
const INITIAL_BATCH_BYTES: f64 = 65_536.0;
/// The weight of the latest batch in a lane's mean size.
const SIZE_SMOOTHING: f64 = 0.125;

/// The limit that a request is charged to, besides that of all requests.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    /// For a recent block or an ancestor. A source answers or declines at once.
    Urgent,
    /// For an old block, at the priority of new batches.
    Live,
    CatchUp,
}

#[derive(Debug)]
pub(crate) struct Pacer {
    pub rates: PacedRates,
    /// What a requested batch counts at least, as it does at its source.
    pub min_batch_bytes: u64,
    /// Whether the node's input waits to be read.
    is_saturated: bool,
    live_rate: RateMeter,
    /// Estimated from the finalized headers, so it does not fall when pushes are lost.
    ordered_rate: RateMeter,
    /// Its decaying maximum, which outlasts a stall that waits for this node.
    peak_ordered_rate: RateMeter,
    /// Of all batches that have been verified and synced.
    stored_rate: RateMeter,
    /// When a request last waited for the disk's queue.
    pub queue_full_at: Option<Duration>,
    /// The estimates of the outstanding ranges with [`Pace::Live`] or [`Pace::CatchUp`].
    outstanding_bytes: u64,
    /// Charged with an estimate while a range is outstanding, and with each batch that arrives.
    limiter: RateLimiter,
    /// The same for [`Pace::Live`] and [`Pace::CatchUp`].
    live_limiter: RateLimiter,
    catch_up_limiter: RateLimiter,
    /// For each lane, the mean size of its ordered or fetched batches. An owner can distort only its own.
    mean_batch_bytes: Vec<Option<f64>>,
}

impl Pacer {
    pub fn new(lane_count: usize, ingress_bytes_per_second: f64) -> Self {
        let limiter = RateLimiter::new(RateLimit::per_second(1, 1));
        Self {
            rates: PacedRates::from_link_rate(ingress_bytes_per_second),
            min_batch_bytes: get_min_answer_bytes(ingress_bytes_per_second) as u64,
            is_saturated: false,
            live_rate: RateMeter::default(),
            ordered_rate: RateMeter::new(LEDGER_AVERAGING_TIME),
            peak_ordered_rate: RateMeter::new(PEAK_DECAY_TIME),
            stored_rate: RateMeter::new(ANSWER_TIME),
            queue_full_at: None,
            outstanding_bytes: 0,
            limiter,
            live_limiter: limiter,
            catch_up_limiter: limiter,
            mean_batch_bytes: vec![None; lane_count],
        }
    }

    pub fn set_lane_count(&mut self, lane_count: usize) {
        self.mean_batch_bytes.resize(lane_count, None);
    }

    /// Counts a received batch. `pace` is `Some` for the first copy of an ordered one, on request.
    pub fn record_arrival(&mut self, now: Duration, size_bytes: usize, pace: Option<Pace>) {
        match pace {
            Some(pace) => self.consume_tokens(now, pace, size_bytes as u64),
            None => self.live_rate.add_bytes(now, size_bytes),
        }
    }

    /// Counts the batches of `lane` that have just been finalized.
    pub fn record_ordered(&mut self, now: Duration, lane: ValidatorIndex, batch_count: u64) {
        let size_bytes = batch_count as f64 * self.mean_batch_bytes[lane].unwrap_or(0.0);
        self.ordered_rate.add_bytes(now, size_bytes as usize);
        let excess_rate = self.ordered_rate.get_rate(now) - self.peak_ordered_rate.get_rate(now);
        let excess_bytes = excess_rate.max(0.0) * PEAK_DECAY_TIME.as_secs_f64();
        self.peak_ordered_rate.add_bytes(now, excess_bytes as usize);
    }

    pub fn record_stored(&mut self, now: Duration, size_bytes: usize) {
        (self.stored_rate).add_bytes(now, size_bytes.max(self.min_batch_bytes as usize));
    }

    /// Returns by how much the outstanding ranges of old blocks exceed what the disk stores until they are answered.
    pub fn get_excess_bytes(&self, now: Duration, round_trip: Duration) -> usize {
        let answer_time = ANSWER_TIME + 2 * round_trip;
        let mut stored_bytes = self.stored_rate.get_rate(now) * answer_time.as_secs_f64();
        if (self.queue_full_at).is_none_or(|time| now > time + FULL_QUEUE_MEMORY) {
            stored_bytes = stored_bytes.max(self.rates.ingress * round_trip.as_secs_f64());
        }
        self.outstanding_bytes.saturating_sub(stored_bytes as u64) as usize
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

    /// Adapts the limits to the live rate.
    pub fn update_limits(&mut self, now: Duration, read_delay: Duration) {
        let (mut spare_rate, live_rate) = (self.get_spare_rate(now), self.live_rate.get_rate(now));
        self.is_saturated = read_delay > MAX_QUEUE_TIME;
        if self.is_saturated {
            spare_rate = SATURATED_FETCH_SHARE * self.rates.ingress;
        }
        let ledger_rate = self.peak_ordered_rate.get_rate(now).max(live_rate);
        for (limiter, rate) in [
            (&mut self.limiter, spare_rate),
            (
                &mut self.live_limiter,
                LIVE_LEDGER_FACTOR * ledger_rate - live_rate,
            ),
            (&mut self.catch_up_limiter, self.rates.catch_up_ingress),
        ] {
            let limit = RateLimit::with_burst_duration(rate as u64, REQUEST_BURST);
            limiter.set_limit(now, limit);
        }
    }

    /// Returns the first of `paces` at which a request may be sent.
    pub fn select_pace(&self, now: Duration, paces: &[Pace]) -> Result<Pace, FetchLimit> {
        if !self.limiter.has_tokens(now) {
            return Err(match self.is_saturated {
                true => FetchLimit::Reading,
                false => FetchLimit::Ingress,
            });
        }
        let has_tokens = |pace: &Pace| match pace {
            Pace::Urgent => true,
            Pace::Live => self.live_limiter.has_tokens(now),
            Pace::CatchUp => self.catch_up_limiter.has_tokens(now),
        };
        (paces.iter().copied().find(has_tokens)).ok_or(FetchLimit::CatchUp)
    }

    /// Returns whether the answers must not travel at [`crate::Priority::CatchUp`], as those without credit do.
    pub fn needs_live_priority(&self, now: Duration, pace: Pace) -> bool {
        match pace {
            // It is not paced by that limit. On a full link, it would only displace pushes.
            Pace::Urgent => self.rates.catch_up_ingress < self.get_spare_rate(now),
            Pace::Live => true,
            Pace::CatchUp => false,
        }
    }

    fn iter_limiters(&mut self, pace: Pace) -> impl Iterator<Item = &mut RateLimiter> {
        let own_limiter = match pace {
            Pace::Urgent => None,
            Pace::Live => Some(&mut self.live_limiter),
            Pace::CatchUp => Some(&mut self.catch_up_limiter),
        };
        own_limiter.into_iter().chain([&mut self.limiter])
    }

    fn consume_tokens(&mut self, now: Duration, pace: Pace, size_bytes: u64) {
        (self.iter_limiters(pace)).for_each(|limiter| limiter.consume_tokens(now, size_bytes));
    }

    /// Charges a range that is estimated at `size_bytes`, until [`Self::refund_estimate`].
    pub fn charge_estimate(&mut self, now: Duration, pace: Pace, size_bytes: u64) {
        if pace != Pace::Urgent {
            self.outstanding_bytes += size_bytes;
        }
        self.consume_tokens(now, pace, size_bytes);
    }

    /// Ends a range that was charged `size_bytes`. The limiters keep `declined_bytes` of those.
    pub fn refund_estimate(
        &mut self,
        now: Duration,
        pace: Pace,
        size_bytes: u64,
        declined_bytes: u64,
    ) {
        if pace != Pace::Urgent {
            self.outstanding_bytes -= size_bytes;
        }
        let refund_bytes = size_bytes.saturating_sub(declined_bytes);
        (self.iter_limiters(pace)).for_each(|limiter| limiter.refund_tokens(now, refund_bytes));
    }
}
