//! Latencies and counters of one or more load processes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::tail::{PaymentTrace, TailTraces};
use crate::counters::Counters;
use crate::histogram::LatencyHistogram;

/// Payments and reads scheduled earlier are excluded from the steady-state figures.
pub const WARM_UP: Duration = Duration::from_secs(5);

/// A commit counts toward the throughput only if it arrives within this time of the last phase's
/// end. Otherwise a backlog that drains after the run would pass for sustained throughput.
const THROUGHPUT_GRACE: Duration = Duration::from_secs(1);

/// The commit and settle latencies of a set of correctly signed payments.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct PaymentLatencies {
    pub submitted_count: u64,
    pub commit: LatencyHistogram,
    pub settle: LatencyHistogram,
}

impl PaymentLatencies {
    fn create_coarse() -> Self {
        Self {
            submitted_count: 0,
            commit: LatencyHistogram::create_coarse(),
            settle: LatencyHistogram::create_coarse(),
        }
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.submitted_count += other.submitted_count;
        self.commit.merge_from(&other.commit);
        self.settle.merge_from(&other.settle);
    }
}

/// The latencies of one kind of read.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ReadLatencies {
    pub total: LatencyHistogram,
    pub steady: LatencyHistogram,
}

impl ReadLatencies {
    /// Records a read that was due at `time`. Without a `latency`, it is infinitely slow.
    pub fn record_read(&mut self, time: Duration, latency: Option<Duration>) {
        let steady = (time >= WARM_UP).then_some(&mut self.steady);
        for histogram in steady.into_iter().chain([&mut self.total]) {
            match latency {
                Some(latency) => histogram.record_latency(latency),
                None => histogram.record_infinite(),
            }
        }
    }

    fn merge_from(&mut self, other: &Self) {
        self.total.merge_from(&other.total);
        self.steady.merge_from(&other.steady);
    }
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct LoadStatistics {
    pub total: PaymentLatencies,
    pub steady: PaymentLatencies,
    /// Indexed by the second of the scheduled submit time.
    pub seconds: Vec<PaymentLatencies>,
    /// From a payment's scheduled submit time to its hand-over to the client library.
    pub scheduling_lag: LatencyHistogram,
    /// The same for lookups.
    pub lookup_scheduling_lag: LatencyHistogram,
    pub warm_up_tail: TailTraces,
    pub steady_tail: TailTraces,
    /// From a block's timestamp to the verification of a commit receipt in it.
    pub block_to_receipt: LatencyHistogram,
    pub payment_lookup: ReadLatencies,
    pub balance_lookup: ReadLatencies,
    /// From a block's timestamp to its verification by a log reader.
    pub log_read_lag: ReadLatencies,
    /// From a block's timestamp to the verification of a settlement receipt in it, and of a feed's entry.
    pub settlement_lag: ReadLatencies,
    pub feed_lag: ReadLatencies,
    pub account_feed_lag: ReadLatencies,
    /// How far each feed reader is behind when the phases end.
    pub feed_backlog: LatencyHistogram,
    pub absence_lookup: ReadLatencies,
    /// From an instant payment's scheduled submit time to its verification by the creditor's bank, and to that
    /// of its final status by the debtor's bank.
    pub creditor_notice: ReadLatencies,
    pub final_status: ReadLatencies,
    /// Commits that count toward the throughput.
    pub timely_commit_count: u64,
    pub counters: Counters,
}

impl LoadStatistics {
    fn update_latencies(&mut self, submit_time: Duration, update: impl Fn(&mut PaymentLatencies)) {
        let second = submit_time.as_secs() as usize;
        self.reserve_seconds(second + 1);
        update(&mut self.seconds[second]);
        update(&mut self.total);
        if submit_time >= WARM_UP {
            update(&mut self.steady);
        }
    }

    pub fn reserve_seconds(&mut self, second_count: usize) {
        if self.seconds.len() < second_count {
            (self.seconds).resize_with(second_count, PaymentLatencies::create_coarse);
        }
    }

    pub fn record_submission(&mut self, submit_time: Duration) {
        self.update_latencies(submit_time, |latencies| latencies.submitted_count += 1);
    }

    pub fn record_commit(
        &mut self,
        submit_time: Duration,
        latency: Duration,
        run_duration: Duration,
    ) {
        self.update_latencies(submit_time, |set| set.commit.record_latency(latency));
        if submit_time + latency <= run_duration + THROUGHPUT_GRACE {
            self.timely_commit_count += 1;
        }
    }

    pub fn record_trace(&mut self, trace: &PaymentTrace) {
        match trace.get_submit_time_s() < WARM_UP.as_secs_f64() {
            true => self.warm_up_tail.record_trace(trace),
            false => self.steady_tail.record_trace(trace),
        }
    }

    pub fn record_settlement(&mut self, submit_time: Duration, latency: Duration) {
        self.update_latencies(submit_time, |set| set.settle.record_latency(latency));
    }

    /// Counts every submitted payment without a receipt as infinitely slow.
    pub fn record_unresolved(&mut self) {
        for set in (self.seconds.iter_mut()).chain([&mut self.total, &mut self.steady]) {
            set.commit.fill_with_infinite(set.submitted_count);
            set.settle.fill_with_infinite(set.submitted_count);
        }
    }

    /// Returns the time of the last settlement receipt, at most 1 s late; infinity if one is missing.
    pub fn get_end_s(&self) -> f64 {
        let get_end_s = |(latencies, end_second): (&PaymentLatencies, u32)| {
            let max_ms = latencies
                .settle
                .get_quantile_ms(1.0)
                .unwrap_or(f64::INFINITY);
            f64::from(end_second) + max_ms / 1e3
        };
        self.seconds
            .iter()
            .zip(1..)
            .map(get_end_s)
            .fold(0.0, f64::max)
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.total.merge_from(&other.total);
        self.steady.merge_from(&other.steady);
        self.reserve_seconds(other.seconds.len());
        for (target, source) in self.seconds.iter_mut().zip(&other.seconds) {
            target.merge_from(source);
        }
        self.scheduling_lag.merge_from(&other.scheduling_lag);
        self.lookup_scheduling_lag
            .merge_from(&other.lookup_scheduling_lag);
        self.warm_up_tail.merge_from(&other.warm_up_tail);
        self.steady_tail.merge_from(&other.steady_tail);
        self.block_to_receipt.merge_from(&other.block_to_receipt);
        self.payment_lookup.merge_from(&other.payment_lookup);
        self.balance_lookup.merge_from(&other.balance_lookup);
        self.log_read_lag.merge_from(&other.log_read_lag);
        self.settlement_lag.merge_from(&other.settlement_lag);
        self.feed_lag.merge_from(&other.feed_lag);
        self.account_feed_lag.merge_from(&other.account_feed_lag);
        self.feed_backlog.merge_from(&other.feed_backlog);
        self.absence_lookup.merge_from(&other.absence_lookup);
        self.creditor_notice.merge_from(&other.creditor_notice);
        self.final_status.merge_from(&other.final_status);
        self.timely_commit_count += other.timely_commit_count;
        self.counters.merge_from(&other.counters);
    }
}
