//! The stalls of the control thread, so that the delays which they cause are not charged to peers.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use crate::latency::LatencyStatistics;

/// A stall also explains as long again, up to this limit, for reconnecting and reading the backlog.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(2);
const MAX_INTERVAL_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct OwnStalls {
    pub statistics: LatencyStatistics,
    /// The latest stalls with their recovery times: disjoint, and oldest first.
    intervals: VecDeque<Range<Instant>>,
}

impl OwnStalls {
    /// Records a stall of `duration` that ended at `now`.
    pub fn record_stall(&mut self, duration: Duration, now: Instant, unix_time_ms: u64) {
        (self.statistics).record_sample(duration, Duration::ZERO, unix_time_ms);
        let start = now.checked_sub(duration).unwrap_or(now);
        let end = now + duration.min(MAX_RECOVERY_TIME);
        match self.intervals.back_mut() {
            Some(last) if last.end >= start => last.end = last.end.max(end),
            _ => self.intervals.push_back(start..end),
        }
        if self.intervals.len() > MAX_INTERVAL_COUNT {
            self.intervals.pop_front();
        }
    }

    /// Returns the part of the `duration` before `now` that no stall explains.
    pub fn subtract_stalls(&self, duration: Duration, now: Instant) -> Duration {
        let Some(start) = now.checked_sub(duration) else {
            return duration;
        };
        let overlaps = (self.intervals.iter().rev())
            .take_while(|interval| interval.end > start)
            .map(|interval| interval.end.min(now) - interval.start.max(start));
        duration.saturating_sub(overlaps.sum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_outside_of_stalls_and_their_recovery_remains() {
        let (mut stalls, origin) = (OwnStalls::default(), Instant::now());
        let get_time = |time_ms| origin + Duration::from_millis(time_ms);
        for (duration_ms, end_ms) in [(100, 1_000), (50, 1_100), (5_000, 9_000)] {
            stalls.record_stall(Duration::from_millis(duration_ms), get_time(end_ms), 0);
        }
        // The stalls explain 900..1,150 and 4,000..11,000.
        for (duration_ms, end_ms, expected_ms) in [
            (400, 1_200, 150),
            (5_100, 9_050, 50),
            (500, 11_200, 200),
            (12_000, 12_000, 4_750),
        ] {
            let rest = stalls.subtract_stalls(Duration::from_millis(duration_ms), get_time(end_ms));
            assert_eq!(rest.as_millis(), expected_ms);
        }
    }
}
