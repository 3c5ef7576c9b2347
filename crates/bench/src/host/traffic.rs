//! The rates of one validator's segments, wake-ups and control messages.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatrena_node::operator::StatusReport;

/// The increase of the validator's counters between consecutive reports of one process.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct TrafficTotals {
    counts: BTreeMap<String, u64>,
    duration_s: f64,
    /// The time and the counters of the last report.
    #[serde(skip)]
    previous: Option<(f64, BTreeMap<String, u64>)>,
}

impl TrafficTotals {
    pub fn handle_restart(&mut self) {
        self.previous = None;
    }

    pub fn record_status(&mut self, status: &StatusReport, time_s: f64) {
        let counters = list_counters(status);
        if let Some((previous_time_s, previous)) = &self.previous {
            self.duration_s += time_s - previous_time_s;
            for (name, count) in &counters {
                *self.counts.entry(name.clone()).or_default() +=
                    count.saturating_sub(previous.get(name).copied().unwrap_or(0));
            }
        }
        self.previous = Some((time_s, counters));
    }

    /// Returns the increase per second of each counter that has risen.
    pub fn compute_rates(&self) -> BTreeMap<String, f64> {
        let counts = self.counts.iter().filter(|(_, count)| **count > 0);
        let compute_rate = |count: u64| (count as f64 / self.duration_s * 10.0).round() / 10.0;
        (counts.map(|(name, &count)| (name.clone(), compute_rate(count)))).collect()
    }
}

fn list_counters(status: &StatusReport) -> BTreeMap<String, u64> {
    let mut counters = BTreeMap::new();
    for (plane, traffic) in status.iter_traffic() {
        counters.insert(format!("{plane}.wake_ups"), traffic.wake_up_count);
        for (group, counts) in [
            (plane, &traffic.segment_counts),
            ("messages", &traffic.message_counts),
            ("message_bytes", &traffic.message_bytes),
        ] {
            counters
                .extend((counts.iter()).map(|(name, &count)| (format!("{group}.{name}"), count)));
        }
    }
    counters
}
