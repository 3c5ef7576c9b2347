//! The latency of each stage of a payment's path, from the validators' own histograms.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatrena_node::latency::{BUCKET_BOUNDS_MS, LatencyStatistics};
use vatrena_node::operator::StatusReport;

type BucketCounts = [u64; BUCKET_BOUNDS_MS.len() + 1];

/// Percentiles interpolated within the histogram's buckets.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct StagePercentiles {
    pub p50: f64,
    pub p99: f64,
}

/// Bucket counts by stage name.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct StageHistograms(BTreeMap<String, BucketCounts>);

impl StageHistograms {
    /// Reads the counts since the validator's process started.
    pub fn read_status(status: &StatusReport) -> Self {
        let mut histograms = Self::default();
        let mut add_statistics = |name: &str, statistics: &LatencyStatistics| {
            histograms.add_counts(name, statistics.bucket_counts)
        };
        for (stage, statistics) in &status.stages {
            add_statistics(&stage.to_string(), statistics);
        }
        if let Some(control) = &status.control {
            add_statistics("finality", &control.finality);
            add_statistics("wal_sync", &control.wal_sync);
            control
                .links
                .iter()
                .for_each(|link| add_statistics("control_delay", &link.delay));
        }
        histograms
    }

    /// Adds the samples that `current` has and `previous` does not.
    pub fn add_difference(&mut self, current: &Self, previous: &Self) {
        for (name, counts) in &current.0 {
            let earlier = previous.0.get(name).copied().unwrap_or_default();
            self.add_counts(
                name,
                std::array::from_fn(|bucket| counts[bucket].saturating_sub(earlier[bucket])),
            );
        }
    }

    fn add_counts(&mut self, name: &str, counts: BucketCounts) {
        let totals = self.0.entry(name.to_owned()).or_default();
        totals
            .iter_mut()
            .zip(counts)
            .for_each(|(total, count)| *total += count);
    }

    pub fn compute_percentiles<'a>(
        histograms: impl IntoIterator<Item = &'a Self>,
    ) -> BTreeMap<String, StagePercentiles> {
        let mut sum = Self::default();
        histograms
            .into_iter()
            .for_each(|histogram| sum.add_difference(histogram, &Self::default()));
        let get_percentiles = |counts| {
            Some(StagePercentiles {
                p50: get_quantile_ms(counts, 0.5)?,
                p99: get_quantile_ms(counts, 0.99)?,
            })
        };
        sum.0
            .iter()
            .filter_map(|(name, counts)| Some((name.clone(), get_percentiles(counts)?)))
            .collect()
    }
}

/// Returns `None` without samples, and the last bound for a quantile beyond it.
fn get_quantile_ms(counts: &BucketCounts, quantile: f64) -> Option<f64> {
    let mut remaining =
        Some(counts.iter().sum::<u64>()).filter(|&total| total > 0)? as f64 * quantile;
    let mut lower_ms = 0.0;
    for (&count, upper_ms) in counts
        .iter()
        .zip(BUCKET_BOUNDS_MS.map(|bound| bound as f64))
    {
        if remaining <= count as f64 {
            return Some(
                ((lower_ms + (upper_ms - lower_ms) * remaining / count as f64) * 10.0).round()
                    / 10.0,
            );
        }
        (remaining, lower_ms) = (remaining - count as f64, upper_ms);
    }
    Some(lower_ms)
}
