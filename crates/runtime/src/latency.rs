//! Statistics of a duration: a histogram since start-up, and a short history by second.

use std::{collections::VecDeque, ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};

/// The inclusive upper bounds of the histogram buckets. One more bucket holds the rest.
pub const BUCKET_BOUNDS_MS: [u64; 20] = [
    1, 2, 3, 5, 7, 10, 15, 20, 25, 35, 50, 65, 80, 100, 125, 150, 200, 500, 1_000, 5_000,
];

/// The number of seconds with samples that [`LatencyStatistics::history`] keeps.
pub const HISTORY_SECONDS: usize = 12;

/// The samples of one second of the node's wall clock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencySecond {
    pub unix_time_s: u64,
    pub count: u64,
    /// Samples above Δ.
    pub breach_count: u64,
    pub max_us: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyStatistics {
    pub count: u64,
    /// Samples above Δ.
    pub breach_count: u64,
    pub max_us: u64,
    pub sum_us: u64,
    /// Samples per bucket of [`BUCKET_BOUNDS_MS`], not cumulative.
    pub bucket_counts: [u64; BUCKET_BOUNDS_MS.len() + 1],
    /// Oldest first. The last entry may still grow. A second without samples has no entry.
    pub history: VecDeque<LatencySecond>,
}

impl LatencyStatistics {
    /// Records a sample. Returns whether it is the first breach of `delta` in its second.
    pub fn record_sample(&mut self, latency: Duration, delta: Duration, unix_time_ms: u64) -> bool {
        let latency_us = u64::try_from(latency.as_micros()).unwrap_or(u64::MAX);
        let is_breach = latency > delta;
        self.count += 1;
        self.breach_count += u64::from(is_breach);
        self.max_us = self.max_us.max(latency_us);
        self.sum_us = self.sum_us.saturating_add(latency_us);
        self.bucket_counts[BUCKET_BOUNDS_MS.partition_point(|bound| bound * 1_000 < latency_us)] +=
            1;

        let unix_time_s = unix_time_ms / 1_000;
        let mut second = (self
            .history
            .pop_back_if(|second| second.unix_time_s == unix_time_s))
        .unwrap_or(LatencySecond {
            unix_time_s,
            ..LatencySecond::default()
        });
        second.count += 1;
        second.breach_count += u64::from(is_breach);
        second.max_us = second.max_us.max(latency_us);
        if self.history.len() == HISTORY_SECONDS {
            self.history.pop_front();
        }
        self.history.push_back(second);
        is_breach && second.breach_count == 1
    }

    /// Merges the seconds of the history that are in `range_s`.
    pub fn summarize_seconds(&self, range_s: RangeInclusive<u64>) -> LatencySecond {
        let unix_time_s = *range_s.start();
        let seconds = (self.history.iter()).filter(|second| range_s.contains(&second.unix_time_s));
        seconds.fold(
            LatencySecond {
                unix_time_s,
                ..LatencySecond::default()
            },
            |sum, second| LatencySecond {
                unix_time_s,
                count: sum.count + second.count,
                breach_count: sum.breach_count + second.breach_count,
                max_us: sum.max_us.max(second.max_us),
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn breaches_are_counted_in_total_and_by_second() {
        let mut statistics = LatencyStatistics::default();
        let mut record = |latency_ms, time_ms| {
            statistics.record_sample(
                Duration::from_millis(latency_ms),
                Duration::from_millis(50),
                time_ms,
            )
        };
        let samples = [
            (50, 1_000),
            (51, 1_500),
            (9_000, 1_999),
            (60, 2_000),
            (1, 2_001),
        ];
        let first_breaches = samples.map(|(latency_ms, time_ms)| record(latency_ms, time_ms));
        assert_eq!(first_breaches, [false, true, false, true, false]);
        assert_eq!(
            statistics.bucket_counts,
            [
                1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 0, 0, 0, 0, 1
            ]
        );
        assert_eq!((statistics.breach_count, statistics.max_us), (3, 9_000_000));
        let expected = LatencySecond {
            unix_time_s: 2,
            count: 2,
            breach_count: 1,
            max_us: 60_000,
        };
        assert_eq!(statistics.summarize_seconds(2..=9), expected);
    }

    #[test]
    fn history_is_bounded_and_extreme_samples_saturate() {
        let mut statistics = LatencyStatistics::default();
        for second in 0..100 {
            statistics.record_sample(Duration::MAX, Duration::ZERO, second * 1_000);
        }
        assert_eq!(
            (statistics.history.len(), statistics.sum_us),
            (HISTORY_SECONDS, u64::MAX)
        );
    }
}
