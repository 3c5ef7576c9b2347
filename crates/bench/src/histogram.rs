//! A mergeable, serializable latency histogram that also counts infinite latencies.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Percentiles in milliseconds. `None` (JSON `null`) is an infinite latency.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

/// Latencies in microseconds. A percentile is the upper bound of its bucket; the maximum is exact.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(into = "SparseHistogram", try_from = "SparseHistogram")]
pub struct LatencyHistogram {
    buckets: Histogram<u64>,
    max_us: u64,
    infinite_count: u64,
}

impl Default for LatencyHistogram {
    /// Returns an empty histogram with an error below 0.1%.
    fn default() -> Self {
        Self::with_digits(3)
    }
}

impl LatencyHistogram {
    /// Returns an empty histogram with an error below 1%, which serializes to far fewer bytes.
    pub fn create_coarse() -> Self {
        Self::with_digits(2)
    }

    fn with_digits(significant_digits: u8) -> Self {
        Self {
            buckets: Histogram::new(significant_digits).expect("at most 5 significant digits"),
            max_us: 0,
            infinite_count: 0,
        }
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        (self.buckets.record(latency_us)).expect("the histogram resizes automatically");
        self.max_us = self.max_us.max(latency_us);
    }

    pub fn record_infinite(&mut self) {
        self.infinite_count += 1;
    }

    /// Counts as infinite every one of `total_count` operations that has no latency yet.
    pub fn fill_with_infinite(&mut self, total_count: u64) {
        self.infinite_count = total_count - self.buckets.len();
    }

    pub fn merge_from(&mut self, other: &Self) {
        (self.buckets.add(&other.buckets)).expect("the histogram resizes automatically");
        self.max_us = self.max_us.max(other.max_us);
        self.infinite_count += other.infinite_count;
    }

    pub fn get_finite_count(&self) -> u64 {
        self.buckets.len()
    }

    /// Returns the nearest-rank `quantile` in milliseconds: 0 if empty, `None` if infinite.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = (quantile * (self.buckets.len() + self.infinite_count) as f64).ceil() as u64;
        if rank == 0 {
            return Some(0.0);
        }
        let mut cumulative_count = 0;
        let bucket = self.buckets.iter_recorded().find(|bucket| {
            cumulative_count += bucket.count_at_value();
            cumulative_count >= rank
        })?;
        Some(bucket.value_iterated_to().min(self.max_us) as f64 / 1e3)
    }

    pub fn get_percentiles(&self) -> Percentiles {
        Percentiles {
            p50: self.get_quantile_ms(0.5),
            p99: self.get_quantile_ms(0.99),
            p999: self.get_quantile_ms(0.999),
            max: self.get_quantile_ms(1.0),
        }
    }
}

/// The serialized form: non-empty buckets only, with delta-encoded values that compress well.
#[derive(Deserialize, Serialize)]
struct SparseHistogram {
    significant_digits: u8,
    value_deltas_us: Vec<u64>,
    counts: Vec<u64>,
    max_us: u64,
    infinite_count: u64,
}

impl From<LatencyHistogram> for SparseHistogram {
    fn from(histogram: LatencyHistogram) -> Self {
        let mut previous_us = 0;
        let (value_deltas_us, counts) = (histogram.buckets.iter_recorded())
            .map(|bucket| {
                let value_us = bucket.value_iterated_to();
                let delta_us = value_us - std::mem::replace(&mut previous_us, value_us);
                (delta_us, bucket.count_at_value())
            })
            .unzip();
        Self {
            significant_digits: histogram.buckets.sigfig(),
            value_deltas_us,
            counts,
            max_us: histogram.max_us,
            infinite_count: histogram.infinite_count,
        }
    }
}

impl TryFrom<SparseHistogram> for LatencyHistogram {
    type Error = anyhow::Error;

    fn try_from(sparse: SparseHistogram) -> anyhow::Result<Self> {
        let mut buckets = Histogram::new(sparse.significant_digits)?;
        let mut value_us = 0u64;
        for (delta_us, count) in sparse.value_deltas_us.into_iter().zip(sparse.counts) {
            value_us = value_us.saturating_add(delta_us);
            buckets.record_n(value_us, count)?;
        }
        Ok(Self {
            buckets,
            max_us: sparse.max_us,
            infinite_count: sparse.infinite_count,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_histogram(latencies_ms: std::ops::RangeInclusive<u64>) -> LatencyHistogram {
        let mut histogram = LatencyHistogram::default();
        latencies_ms.for_each(|ms| histogram.record_latency(Duration::from_millis(ms)));
        histogram
    }

    #[test]
    fn infinite_latencies_occupy_the_highest_ranks() {
        let mut histogram = build_histogram(1..=995);
        histogram.fill_with_infinite(1000);
        let percentiles = histogram.get_percentiles();
        assert!((500.0..500.5).contains(&percentiles.p50.unwrap()));
        assert!((990.0..991.0).contains(&percentiles.p99.unwrap()));
        assert_eq!((percentiles.p999, percentiles.max), (None, None));
    }

    #[test]
    fn serialization_and_merging_preserve_percentiles() {
        let json = serde_json::to_string(&build_histogram(501..=1000)).unwrap();
        let mut merged = build_histogram(1..=500);
        merged.merge_from(&serde_json::from_str(&json).unwrap());
        let expected = build_histogram(1..=1000).get_percentiles();
        assert_eq!(merged.get_percentiles(), expected);
        assert_eq!(expected.max, Some(1000.0));
    }
}
