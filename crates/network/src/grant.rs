//! Ingress pacing. A receiver divides its ingress rate into one grant per peer, and each sender
//! paces its output to that receiver at the granted rate.
//!
//! A grant is a rate and not a window of bytes, so it needs no round trip per window and also works
//! on a link with seconds of delay.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use crate::clock::Clock;
use crate::frame::Priority;
use crate::pacer::Pacer;

/// The share of the ingress rate that is always divided equally, so that an idle peer can start.
const RESERVED_SHARE: f64 = 0.1;
/// A peer is offered this multiple of its recent rate, which is how its grant grows.
const DEMAND_HEADROOM: f64 = 1.5;
/// The recent rate is the last measurement, or this share of the previous recent rate if higher.
const RATE_DECAY: f64 = 0.8;
/// Live frames may run this far ahead of the grant, so that a burst of batches does not wait. It
/// also bounds the queue that all peers together can cause by starting at once.
const LIVE_ADVANCE: Duration = Duration::from_millis(50);
/// A sender ignores lower grants, which bounds the time for which one chunk can block a connection.
const MIN_GRANT_BYTES_PER_SECOND: u64 = 32 << 10;

/// The receiver's view of one connection.
#[derive(Default)]
pub(crate) struct IssuedGrant {
    counted_bytes: u64,
    recent_bytes_per_second: f64,
    current: Option<NonZeroU64>,
    announced: Option<NonZeroU64>,
}

impl IssuedGrant {
    /// Returns the peer's demand, given the connection's total of received bytes.
    pub(crate) fn measure_demand(&mut self, received_bytes: u64, elapsed: Duration) -> f64 {
        let new_bytes = received_bytes - std::mem::replace(&mut self.counted_bytes, received_bytes);
        let rate = new_bytes as f64 / elapsed.as_secs_f64();
        self.recent_bytes_per_second = rate.max(RATE_DECAY * self.recent_bytes_per_second);
        DEMAND_HEADROOM * self.recent_bytes_per_second
    }

    pub(crate) fn set_rate(&mut self, bytes_per_second: Option<f64>) {
        self.current = bytes_per_second.and_then(|rate| NonZeroU64::new((rate as u64).max(1)));
    }

    /// Whether the next write should carry the grant: it has changed by more than a tenth.
    pub(crate) fn has_changed(&self) -> bool {
        match (self.current, self.announced) {
            (Some(current), Some(announced)) => {
                current.get().abs_diff(announced.get()) > announced.get() / 10
            }
            (current, announced) => current != announced,
        }
    }

    /// Whether the grant is worth a write of its own: it has changed, and it constrains the peer.
    pub(crate) fn is_urgent(&self) -> bool {
        let lower_rate = self.current.into_iter().chain(self.announced).min();
        self.has_changed()
            && lower_rate.is_some_and(|rate| 2.0 * self.recent_bytes_per_second > rate.get() as f64)
    }

    pub(crate) fn announce_rate(&mut self) -> Option<NonZeroU64> {
        self.announced = self.current;
        self.current
    }
}

/// Divides `total_rate` among `demands`: max-min fair if it is scarce, and the rest equally. The
/// grants add up to `total_rate`, so the peers together never exceed it.
pub(crate) fn allocate_grants(total_rate: f64, demands: &[f64]) -> Vec<f64> {
    let mut ascending_demands = demands.to_vec();
    ascending_demands.sort_by(f64::total_cmp);
    let mut remaining_rate = (1.0 - RESERVED_SHARE) * total_rate;
    let mut ceiling = 0.0;
    for (index, demand) in ascending_demands.into_iter().enumerate() {
        ceiling = demand.min(remaining_rate / (demands.len() - index) as f64);
        remaining_rate -= ceiling;
    }
    let equal_share = (remaining_rate + RESERVED_SHARE * total_rate) / demands.len() as f64;
    demands
        .iter()
        .map(|demand| demand.min(ceiling) + equal_share)
        .collect()
}

/// The sender's view of one connection.
pub(crate) struct ReceivedGrant(Pacer);

impl ReceivedGrant {
    pub(crate) fn new(clock: Clock) -> Self {
        Self(Pacer::new(clock))
    }

    pub(crate) fn set_rate(&mut self, grant: Option<NonZeroU64>, now: Instant) {
        let rate = grant.map(|rate| rate.get().max(MIN_GRANT_BYTES_PER_SECOND));
        self.0.set_rate(rate, now);
    }

    pub(crate) fn get_available_bytes(&self, priority: Priority, now: Instant) -> usize {
        self.0.get_available_bytes(now, get_advance(priority))
    }

    pub(crate) fn consume_bytes(&mut self, now: Instant, byte_count: usize) {
        self.0.consume_bytes(now, byte_count);
    }

    /// Returns when `priority` may be sent again, or `None` if it may be sent at `now`.
    pub(crate) fn get_resume_time(&self, priority: Priority, now: Instant) -> Option<Instant> {
        self.0.get_resume_time(now, get_advance(priority))
    }
}

fn get_advance(priority: Priority) -> Duration {
    match priority {
        Priority::Live => LIVE_ADVANCE,
        Priority::Repair | Priority::CatchUp => Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn small_demands_are_met_and_large_ones_share_the_rest() {
        let grants = allocate_grants(1000.0, &[0.0, 5000.0, 100.0, 600.0]);
        assert_eq!(grants, [25.0, 425.0, 125.0, 425.0]);
    }

    #[test]
    fn live_frames_run_ahead_of_the_grant_by_a_bounded_time() {
        let now = Instant::now();
        let mut grant = ReceivedGrant::new(Clock::new(now));
        grant.set_rate(NonZeroU64::new(1_000_000), now);
        grant.consume_bytes(now, 40_000);
        assert_eq!(grant.get_available_bytes(Priority::Repair, now), 0);
        assert!(grant.get_available_bytes(Priority::Live, now) > 0);
        assert_eq!(grant.get_resume_time(Priority::Live, now), None);
        grant.consume_bytes(now, 20_000);
        assert!(grant.get_resume_time(Priority::Live, now) > Some(now));
    }

    proptest! {
        #[test]
        fn grants_add_up_to_the_ingress_rate(demands in prop::collection::vec(0.0..1e8, 1..64)) {
            let sum: f64 = allocate_grants(1e9, &demands).iter().sum();
            prop_assert!((sum - 1e9).abs() < 1.0);
        }
    }
}
