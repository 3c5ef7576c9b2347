//! Where the slowest payments spent their time.
//!
//! No process knows the run's 99th percentile, so each sums the traces of all its payments by
//! latency bucket. The buckets of the slowest 1% are selected after merging.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The ratio of a latency bucket's upper bound to its lower bound.
const BUCKET_RATIO: f64 = 1.03;

const TAIL_FRACTION: f64 = 0.01;

/// One payment from its scheduled submit time to its commit receipt.
pub struct PaymentTrace {
    /// In seconds since the start: scheduled, handed to the library, the copy that committed was
    /// sent, the block's timestamp, the receipt was verified.
    pub times_s: [f64; 5],
    /// The validator that got the first copy.
    pub first_validator: usize,
    pub load_process: usize,
    /// Whether another validator delivered the receipt.
    pub is_rerouted: bool,
    pub copy_count: u32,
}

impl PaymentTrace {
    pub fn get_submit_time_s(&self) -> f64 {
        self.times_s[0]
    }
}

type Distribution = BTreeMap<usize, u64>;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct TraceSum {
    payment_count: u64,
    rerouted_count: u64,
    stage_sums_s: [f64; 4],
    by_first_validator: Distribution,
    by_copy_count: Distribution,
    by_second: Distribution,
    by_load_process: Distribution,
}

impl TraceSum {
    fn merge_from(&mut self, other: &Self) {
        self.payment_count += other.payment_count;
        self.rerouted_count += other.rerouted_count;
        for (sum_s, other_s) in self.stage_sums_s.iter_mut().zip(other.stage_sums_s) {
            *sum_s += other_s;
        }
        for (target, source) in [
            (&mut self.by_first_validator, &other.by_first_validator),
            (&mut self.by_copy_count, &other.by_copy_count),
            (&mut self.by_second, &other.by_second),
            (&mut self.by_load_process, &other.by_load_process),
        ] {
            for (&key, count) in source {
                *target.entry(key).or_default() += count;
            }
        }
    }

    fn compute_means(&self) -> StageMeans {
        let [generator, failover, ordering, receipt] = (self.stage_sums_s)
            .map(|sum_s| (sum_s * 1e4 / self.payment_count.max(1) as f64).round() / 10.0);
        StageMeans {
            generator,
            failover,
            ordering,
            receipt,
        }
    }
}

/// The mean time that a set of payments spent in each stage, in milliseconds.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct StageMeans {
    /// From the scheduled submit time to the hand-over to the client library.
    pub generator: f64,
    /// From there until the library sent the copy that committed.
    pub failover: f64,
    /// From there to the block's timestamp. The two last stages include clock skew between hosts.
    pub ordering: f64,
    /// From there to the verified receipt.
    pub receipt: f64,
}

/// The slowest 1% of the committed payments, rounded up to whole latency buckets.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct TailReport {
    pub payment_count: u64,
    /// Payments whose receipt came from another validator than the first.
    pub rerouted_count: u64,
    pub stages_ms: StageMeans,
    /// The same over all payments, for comparison.
    pub overall_stages_ms: StageMeans,
    pub by_first_validator: Distribution,
    /// By the number of copies sent until the receipt.
    pub by_copy_count: Distribution,
    /// By the second of the scheduled submit time.
    pub by_second: Distribution,
    pub by_load_process: Distribution,
}

/// Sums of traces by latency bucket.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct TailTraces(BTreeMap<u32, TraceSum>);

impl TailTraces {
    pub fn record_trace(&mut self, trace: &PaymentTrace) {
        let times_s = trace.times_s;
        let bucket = ((times_s[4] - times_s[0]) * 1e3).log(BUCKET_RATIO) as u32;
        let sum = self.0.entry(bucket).or_default();
        sum.payment_count += 1;
        sum.rerouted_count += u64::from(trace.is_rerouted);
        for (sum_s, bounds_s) in sum.stage_sums_s.iter_mut().zip(times_s.windows(2)) {
            *sum_s += bounds_s[1] - bounds_s[0];
        }
        for (distribution, key) in [
            (&mut sum.by_first_validator, trace.first_validator),
            (&mut sum.by_copy_count, trace.copy_count as usize),
            (&mut sum.by_second, times_s[0] as usize),
            (&mut sum.by_load_process, trace.load_process),
        ] {
            *distribution.entry(key).or_default() += 1;
        }
    }

    pub fn merge_from(&mut self, other: &Self) {
        for (&bucket, sum) in &other.0 {
            self.0.entry(bucket).or_default().merge_from(sum);
        }
    }

    pub fn build_report(&self) -> TailReport {
        let (mut overall, mut tail) = (TraceSum::default(), TraceSum::default());
        self.0.values().for_each(|sum| overall.merge_from(sum));
        for sum in self.0.values().rev() {
            if (tail.payment_count as f64) < TAIL_FRACTION * overall.payment_count as f64 {
                tail.merge_from(sum);
            }
        }
        TailReport {
            payment_count: tail.payment_count,
            rerouted_count: tail.rerouted_count,
            stages_ms: tail.compute_means(),
            overall_stages_ms: overall.compute_means(),
            by_first_validator: tail.by_first_validator,
            by_copy_count: tail.by_copy_count,
            by_second: tail.by_second,
            by_load_process: tail.by_load_process,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tail_is_selected_over_all_processes() {
        let build_traces = |payment_count, first_validator, failover_s: f64| {
            let trace = PaymentTrace {
                times_s: [0.0, 0.001, failover_s, failover_s + 0.05, failover_s + 0.08]
                    .map(|time_s| 7.0 + time_s),
                first_validator,
                load_process: 0,
                is_rerouted: first_validator == 3,
                copy_count: 1 + u32::from(first_validator == 3),
            };
            let mut traces = TailTraces::default();
            (0..payment_count).for_each(|_| traces.record_trace(&trace));
            traces
        };
        let mut traces = build_traces(990, 0, 0.001);
        let json = serde_json::to_string(&build_traces(10, 3, 0.201)).unwrap();
        traces.merge_from(&serde_json::from_str(&json).unwrap());
        let report = traces.build_report();
        assert_eq!((report.payment_count, report.rerouted_count), (10, 10));
        let expected = StageMeans {
            generator: 1.0,
            failover: 200.0,
            ordering: 50.0,
            receipt: 30.0,
        };
        assert_eq!(report.stages_ms, expected);
        assert_eq!(report.overall_stages_ms.failover, 2.0);
        assert_eq!(report.by_first_validator, [(3, 10)].into());
        assert_eq!(report.by_copy_count, [(2, 10)].into());
        assert_eq!(report.by_second, [(7, 10)].into());
    }
}
