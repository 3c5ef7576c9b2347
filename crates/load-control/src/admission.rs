//! How many bytes a validator lets wait for their commit.
//!
//! By Little's law, the rate at which a lane's batches reach a quorum times a target delay keeps their
//! wait for that quorum at the target, whether the bottleneck is a CPU, a link or a disk, here or at
//! another validator. The target is several times the delay without load, so below saturation the
//! window stays ahead of the load, also when that multiplies in a failover.

use std::time::Duration;

/// The retry hint of a validator whose window is full. It is shorter than the queue, which
/// thus does not run empty meanwhile.
pub const OVERLOAD_RETRY_AFTER: Duration = Duration::from_millis(100);

/// What an admitted transaction is charged beyond its encoding: its parsed form, tree nodes and ticket.
pub const TRANSACTION_OVERHEAD_BYTES: usize = 512;

/// What the target delay allows for sealing, syncs and queueing.
const QUEUE_DELAY: Duration = Duration::from_millis(250);
/// Ordering does not depend on the load, so what waits for it is added to the window. False
/// acknowledgements can pass a queue off as ordering, so at most the bytes of this many Δ count.
const MAX_ORDERING_DELTAS: u32 = 12;
/// Commits go on until the bytes of this time wait for execution or its certificates. A validator that
/// lagged unnoticed has that long to catch up once every quorum needs it.
pub const SETTLEMENT_DELAY: Duration = Duration::from_secs(15);
/// About 500 payments, which carries a lane whose latency is over the target for another reason.
const MIN_WINDOW_BYTES: usize = 512 << 10;
const MAX_ADMITTED_BYTES: usize = 512 << 20;
/// The assumed rate until one is measured.
const INITIAL_BYTES_PER_SECOND: f64 = 16e6;
/// The time constant of the rate's moving average.
const AVERAGING_TIME: Duration = Duration::from_secs(1);

/// The state of a validator's own lane.
#[derive(Debug, Clone, Copy, Default)]
pub struct LaneProgress {
    /// What a quorum has acknowledged since the start.
    pub disseminated_bytes: u64,
    /// What is admitted and not committed.
    pub uncommitted_bytes: usize,
    /// The part of that which a quorum has acknowledged.
    pub ordering_bytes: usize,
    /// The round trip of the bulk links, without their queues.
    pub bulk_round_trip: Duration,
}

/// How many admitted bytes may be without a commit, and how many without a settlement.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct AdmissionLimits {
    pub max_uncommitted_bytes: usize,
    pub max_unsettled_bytes: usize,
}

/// Derives the [`AdmissionLimits`] from the progress of the own lane.
#[derive(Debug, Clone)]
pub struct AdmissionWindow {
    block_interval: Duration,
    max_ordering_delay: Duration,
    bytes_per_second: f64,
    sampled_at: Duration,
    sampled_bytes: u64,
}

impl AdmissionWindow {
    pub fn new(delta: Duration, block_interval: Duration, now: Duration) -> Self {
        Self {
            block_interval,
            max_ordering_delay: MAX_ORDERING_DELTAS * delta + block_interval,
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            sampled_at: now,
            sampled_bytes: 0,
        }
    }

    /// Returns the limits until the next call, which should follow within a block interval.
    pub fn update_limits(&mut self, now: Duration, lane: &LaneProgress) -> AdmissionLimits {
        self.update_rate(now, lane);
        let get_bytes = |delay: Duration| (self.bytes_per_second * delay.as_secs_f64()) as usize;
        // A relayed or repaired batch takes up to three round trips.
        let target_delay = QUEUE_DELAY + 3 * lane.bulk_round_trip + self.block_interval;
        let window_bytes = get_bytes(target_delay).max(MIN_WINDOW_BYTES);
        let ordering_bytes = (lane.ordering_bytes).min(get_bytes(self.max_ordering_delay));
        let unsettled_windows = 1.0 + SETTLEMENT_DELAY.div_duration_f64(target_delay);
        let unsettled_bytes = (window_bytes as f64 * unsettled_windows) as usize;
        AdmissionLimits {
            max_uncommitted_bytes: (window_bytes + ordering_bytes).min(MAX_ADMITTED_BYTES),
            max_unsettled_bytes: (unsettled_bytes + ordering_bytes).min(MAX_ADMITTED_BYTES),
        }
    }

    /// A sample ends with progress, since the time between two bursts belongs to the rate. Time in
    /// which nothing waits does not, or the window would be smallest when load begins.
    fn update_rate(&mut self, now: Duration, lane: &LaneProgress) {
        let elapsed = now.saturating_sub(self.sampled_at);
        let byte_count = lane.disseminated_bytes - self.sampled_bytes;
        if elapsed.is_zero() || (byte_count == 0 && lane.uncommitted_bytes > lane.ordering_bytes) {
            return;
        }
        if byte_count > 0 {
            let weight = 1.0 - (-elapsed.div_duration_f64(AVERAGING_TIME)).exp();
            let sample = byte_count as f64 / elapsed.as_secs_f64();
            self.bytes_per_second += weight * (sample - self.bytes_per_second);
        }
        (self.sampled_at, self.sampled_bytes) = (now, lane.disseminated_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(50);

    #[test]
    fn window_follows_the_dissemination_rate_and_adds_what_waits_for_ordering() {
        let mut window = AdmissionWindow::new(Duration::from_millis(100), STEP, Duration::ZERO);
        let (mut now, mut disseminated_bytes) = (Duration::ZERO, 0);
        let mut run_lane = |bytes_per_second: u64, ordering_ms, round_trip_ms| {
            let mut limits = AdmissionLimits::default();
            for _ in 0..400 {
                now += STEP;
                disseminated_bytes += bytes_per_second / 20;
                let lane = LaneProgress {
                    disseminated_bytes,
                    uncommitted_bytes: 100 * bytes_per_second as usize,
                    ordering_bytes: bytes_per_second as usize * ordering_ms / 1_000,
                    bulk_round_trip: Duration::from_millis(round_trip_ms),
                };
                limits = window.update_limits(now, &lane);
            }
            [limits.max_uncommitted_bytes, limits.max_unsettled_bytes]
                .map(|bytes| (bytes + 500) / 1_000)
        };
        assert_eq!(run_lane(10_000_000, 50, 50), [5_000, 155_000]);
        assert_eq!(run_lane(0, 0, 50), [4_500, 154_500], "idle time counted");
        assert_eq!(run_lane(10_000_000, 550, 50), [10_000, 160_000]);
        assert_eq!(run_lane(10_000_000, 60_000, 50), [17_000, 167_000]);
        assert_eq!(run_lane(10_000_000, 50, 1_050), [35_000, 185_000]);
        assert_eq!(run_lane(100, 50, 50), [524, 18_001]);
    }
}
