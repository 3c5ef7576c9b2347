//! Counts the segments that a connection has lost: those that TCP retransmitted, and that the peer had not received.
//! Delayed acknowledgements and stalled hosts cause the other retransmissions.

use std::time::Duration;

/// A link is lossy for this long after each lost segment.
pub(super) const LOSSY_DURATION: Duration = Duration::from_secs(30);
/// The loss rate covers between one and two windows of this many segments.
const WINDOW_SEGMENT_COUNT: u32 = 1_000;

/// The kernel's counters of a connection. They wrap.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SegmentCounts {
    pub sent_count: u32,
    pub retransmitted_count: u32,
    /// The retransmitted segments that the receiver had already (RFC 2883).
    pub duplicate_count: u32,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    sent_count: u32,
    lost_count: u32,
}

#[derive(Default)]
pub(super) struct LossDetector {
    sample: SegmentCounts,
    sampled_at: Duration,
    totals: Totals,
    /// The totals at the start of the previous and of the current window.
    window_starts: [Totals; 2],
    lossy_until: Duration,
}

impl LossDetector {
    pub fn record_counts(&mut self, now: Duration, delta: Duration, counts: SegmentCounts) {
        // By then, the receiver has reported the duplicates among the sampled retransmissions.
        if now < self.sampled_at + 2 * delta {
            return;
        }
        let lost_count = (self.sample.retransmitted_count).saturating_sub(counts.duplicate_count);
        if lost_count > self.totals.lost_count {
            (self.totals.lost_count, self.lossy_until) = (lost_count, now + LOSSY_DURATION);
        }
        self.totals.sent_count = self.sample.sent_count;
        (self.sample, self.sampled_at) = (counts, now);
        let [_, current] = self.window_starts;
        if (self.totals.sent_count).wrapping_sub(current.sent_count) >= WINDOW_SEGMENT_COUNT {
            self.window_starts = [current, self.totals];
        }
    }

    pub fn is_lossy(&self, now: Duration) -> bool {
        now < self.lossy_until
    }

    /// Returns the lost segments per thousand recent ones. The first losses of a new connection count as those of a
    /// whole window.
    pub fn get_loss_permille(&self) -> u32 {
        let [start, _] = self.window_starts;
        let sent_count = (self.totals.sent_count).wrapping_sub(start.sent_count);
        (self.totals.lost_count - start.lost_count).saturating_mul(1_000)
            / sent_count.max(WINDOW_SEGMENT_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_rate_omits_duplicates_and_follows_the_recent_segments() {
        let (mut detector, mut counts) = (LossDetector::default(), SegmentCounts::default());
        let mut now = Duration::ZERO;
        let mut send_segments = |lost_per_hundred: u32| {
            for _ in 0..30 {
                // A duplicate is reported one sample after its retransmission.
                counts.duplicate_count += 3 * u32::from(counts.sent_count > 0);
                counts.retransmitted_count += 3 + lost_per_hundred;
                counts.sent_count += 100;
                now += Duration::from_secs(1);
                detector.record_counts(now, Duration::from_millis(100), counts);
            }
            detector.get_loss_permille()
        };
        assert_eq!([0, 2, 0].map(&mut send_segments), [0, 20, 0]);
    }
}
