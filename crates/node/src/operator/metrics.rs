//! The [`StatusReport`] in the OpenMetrics text format. `deploy/alerts.yml` builds on these names.

use std::fmt;

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};
use vatrena_runtime::QueueStatistics;

use super::{
    diagnosis::{measure_lag, summarize_recent},
    report::{MemberReport, StatusReport},
};
use crate::control::{ControlLinkReport, ControlReport, Phase};
use crate::latency::{BUCKET_BOUNDS_MS, LatencyStatistics};

pub(super) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) fn encode_metrics(report: StatusReport) -> String {
    let mut registry = Registry::with_prefix("vatrena");
    registry.register_collector(Box::new(report));
    let mut output = String::new();
    text::encode(&mut output, &registry).expect("writing to a string cannot fail");
    output
}

#[derive(Clone, Copy)]
enum Value<'a> {
    Counter(u64),
    Gauge(f64),
    Histogram(&'a LatencyStatistics),
}

impl Value<'_> {
    fn from_integer(value: impl Into<u64>) -> Self {
        Self::Gauge(value.into() as f64)
    }

    fn from_milliseconds(value: u64) -> Self {
        Self::Gauge(value as f64 / 1e3)
    }

    fn from_microseconds(value: Option<u64>) -> Self {
        Self::Gauge(value.map_or(f64::NAN, |value| value as f64 / 1e6))
    }

    fn get_type(self) -> MetricType {
        match self {
            Self::Counter(_) => MetricType::Counter,
            Self::Gauge(_) => MetricType::Gauge,
            Self::Histogram(_) => MetricType::Histogram,
        }
    }

    fn encode_value(self, mut encoder: MetricEncoder<'_>) -> fmt::Result {
        match self {
            Self::Counter(value) => encoder.encode_counter::<NoLabelSet, _, u64>(&value, None),
            Self::Gauge(value) => encoder.encode_gauge(&value),
            Self::Histogram(statistics) => {
                let bounds = BUCKET_BOUNDS_MS
                    .iter()
                    .map(|&bound| bound as f64 / 1e3)
                    .chain([f64::INFINITY]);
                let buckets: Vec<_> = bounds.zip(statistics.bucket_counts).collect();
                let sum = statistics.sum_us as f64 / 1e6;
                encoder.encode_histogram::<NoLabelSet>(sum, statistics.count, &buckets, None)
            }
        }
    }
}

/// Name, help text and value.
type Metric<'a> = (&'static str, &'static str, Value<'a>);

#[rustfmt::skip]
fn list_node_metrics(report: &StatusReport) -> Vec<Metric<'_>> {
    let lag_ms = measure_lag(report.assembled, report.finalized).1;
    let execution_lag_ms = measure_lag(report.executed, report.assembled).1;
    vec![
        ("delta_seconds", "The delay bound of control messages", Value::from_milliseconds(report.delta_ms)),
        ("quorum", "Validators needed for a certificate", Value::from_integer(report.quorum as u64)),
        ("view", "The current view", Value::from_integer(report.view)),
        ("finalized_height", "The newest finalized block", Value::from_integer(report.finalized.height)),
        ("assembled_height", "The block up to which all data is stored", Value::from_integer(report.assembled.height)),
        ("executed_height", "The newest executed block", Value::from_integer(report.executed.height)),
        ("certified_height", "The block up to which results are certified", Value::from_integer(report.certified_height)),
        ("snapshot_height", "The block of the newest state snapshot", Value::from_integer(report.snapshot_height)),
        ("finality_age_seconds", "Time since a block was finalized", Value::from_milliseconds(report.finality_age_ms)),
        ("assembly_lag_seconds", "How far stored data trails finality", Value::from_milliseconds(lag_ms)),
        ("execution_lag_seconds", "How far execution trails stored data", Value::from_milliseconds(execution_lag_ms)),
        ("transactions", "Ordered transactions stored", Value::Counter(report.assembled_transaction_count)),
        ("log_bytes", "Ordered bytes stored", Value::Counter(report.assembled_bytes)),
        ("bulk_sent_bytes", "Bytes sent on the bulk plane", Value::Counter(report.bulk_bytes_sent)),
        ("bulk_received_bytes", "Bytes received on the bulk plane", Value::Counter(report.bulk_bytes_received)),
        ("disk_available_bytes", "Free space of the data disk", Value::from_integer(report.disk_available_bytes)),
        ("disk_size_bytes", "Size of the data disk", Value::from_integer(report.disk_total_bytes)),
    ]
}

#[rustfmt::skip]
fn list_control_metrics(control: &ControlReport) -> Vec<Metric<'_>> {
    vec![
        ("voting", "1 while this validator votes", Value::from_integer(control.phase == Phase::Voting)),
        ("control_sent_bytes", "Bytes sent on the control plane", Value::Counter(control.bytes_sent)),
        ("control_received_bytes", "Bytes received on the control plane", Value::Counter(control.bytes_received)),
        ("control_stalls", "Stalls that restarted the safety timers", Value::Counter(control.stall_count)),
        ("finality_seconds", "From a block's timestamp to its finalization", Value::Histogram(&control.finality)),
        ("wal_sync_seconds", "Duration of write-ahead log syncs", Value::Histogram(&control.wal_sync)),
        ("bulk_egress_ratio", "Share of the link allowed for bulk output", Value::Gauge(control.bulk_egress_percent as f64 / 100.0)),
        ("bulk_ingress_ratio", "Share of the link allowed for bulk input", Value::Gauge(control.bulk_ingress_percent as f64 / 100.0)),
    ]
}

#[rustfmt::skip]
fn list_member_metrics(member: &MemberReport, has_equivocated: bool) -> Vec<Metric<'static>> {
    vec![
        ("bulk_connected", "1 while the bulk connection is up", Value::from_integer(member.is_bulk_connected)),
        ("bulk_round_trip_seconds", "Round trip of the bulk connection", Value::from_microseconds(member.bulk_round_trip_us)),
        ("lane_finalized_height", "The newest finalized batch", Value::from_integer(member.lane_finalized_height)),
        ("lane_lag_batches", "Finalized batches not stored yet", Value::from_integer(member.lane_lag)),
        ("lane_forks", "Conflicting batches seen", Value::Counter(member.lane_fork_count)),
        ("equivocation_evidence", "1 if conflicting proposals are stored", Value::from_integer(has_equivocated)),
    ]
}

#[rustfmt::skip]
fn list_link_metrics<'a>(report: &StatusReport, link: &'a ControlLinkReport) -> Vec<Metric<'a>> {
    let recent_max_us = Some(summarize_recent(report, &link.delay).max_us);
    vec![
        ("control_connected", "1 while the control connection is up", Value::from_integer(link.is_connected)),
        ("control_round_trip_seconds", "Round trip of the control connection", Value::from_microseconds(link.round_trip_us)),
        ("control_delay_seconds", "From the sender's decision to handling", Value::Histogram(&link.delay)),
        ("control_delay_max_seconds", "Worst control delay of the last 10 s", Value::from_microseconds(recent_max_us)),
        ("delta_breaches", "Control messages later than the delay bound", Value::Counter(link.delay.breach_count)),
        ("invalid_messages", "Invalid control messages", Value::Counter(link.invalid_message_count)),
        ("duplicate_connections", "Refused second connections with one key", Value::Counter(link.duplicate_connection_count)),
    ]
}

/// Encodes `rows`, which list the same metrics for each validator, as labelled families. Validator
/// names contain no character that needs escaping.
fn encode_families(
    encoder: &mut DescriptorEncoder<'_>,
    rows: &[(&str, Vec<Metric<'_>>)],
) -> fmt::Result {
    let Some((_, first_row)) = rows.first() else {
        return Ok(());
    };
    for (column, &(name, help, value)) in first_row.iter().enumerate() {
        let mut family = encoder.encode_descriptor(name, help, None, value.get_type())?;
        for (validator, row) in rows {
            row[column]
                .2
                .encode_value(family.encode_family(&[("validator", *validator)])?)?;
        }
    }
    Ok(())
}

type QueueMetric = (
    &'static str,
    &'static str,
    fn(&QueueStatistics) -> Value<'static>,
);

#[rustfmt::skip]
const QUEUE_METRICS: [QueueMetric; 3] = [
    ("queue_bytes", "Memory of the items in a queue between threads", |queue| Value::from_integer(queue.queued_bytes)),
    ("queue_capacity_bytes", "Bound of a queue between threads", |queue| Value::from_integer(queue.capacity_bytes)),
    ("queue_dropped", "Items that a full queue dropped", |queue| Value::Counter(queue.dropped_count)),
];

impl Collector for StatusReport {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let control_metrics = self.control.iter().flat_map(list_control_metrics);
        for (name, help, value) in list_node_metrics(self).into_iter().chain(control_metrics) {
            value.encode_value(encoder.encode_descriptor(name, help, None, value.get_type())?)?;
        }
        let help = "Latency of one stage of a payment's path";
        let mut family =
            encoder.encode_descriptor("stage_seconds", help, None, MetricType::Histogram)?;
        for (stage, statistics) in &self.stages {
            Value::Histogram(statistics)
                .encode_value(family.encode_family(&[("stage", stage.to_string())])?)?;
        }
        for (name, help, get_value) in QUEUE_METRICS {
            let Some(first) = self.queues.first() else {
                break;
            };
            let mut family =
                encoder.encode_descriptor(name, help, None, get_value(first).get_type())?;
            for queue in &self.queues {
                get_value(queue)
                    .encode_value(family.encode_family(&[("queue", queue.name.as_str())])?)?;
            }
        }
        let member_rows = self.members.iter().enumerate().map(|(index, member)| {
            let has_equivocated = self
                .evidence
                .iter()
                .any(|entry| usize::from(entry.validator) == index);
            (
                member.name.as_str(),
                list_member_metrics(member, has_equivocated),
            )
        });
        encode_families(&mut encoder, &member_rows.collect::<Vec<_>>())?;
        let link_rows = self.iter_control_links().map(|(index, link)| {
            (
                self.members[index].name.as_str(),
                list_link_metrics(self, link),
            )
        });
        encode_families(&mut encoder, &link_rows.collect::<Vec<_>>())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::operator::diagnosis::tests::{create_report, record_breach};

    #[test]
    fn breach_appears_under_the_validator_name() {
        let mut report = create_report();
        record_breach(&mut report, 3, 0);
        let text = encode_metrics(report);
        for expected_line in [
            "vatrena_delta_breaches_total{validator=\"bank-3\"} 1",
            "vatrena_control_delay_max_seconds{validator=\"bank-3\"} 0.08",
            "vatrena_control_delay_seconds_bucket{le=\"+Inf\",validator=\"bank-3\"} 1",
            "vatrena_finalized_height 100.0",
            "# EOF",
        ] {
            assert!(
                text.lines().any(|line| line == expected_line),
                "no {expected_line} in {text}"
            );
        }
    }

    #[test]
    fn dropped_items_appear_under_the_queue_name() {
        let supervisor = vatrena_runtime::Supervisor::default();
        supervisor.create_queue("chain", 0).0.push_or_drop(0_u8, 0);
        let text = encode_metrics(StatusReport {
            queues: supervisor.list_queue_statistics(),
            ..create_report()
        });
        assert!(
            text.contains("\nvatrena_queue_dropped_total{queue=\"chain\"} 1\n"),
            "{text}"
        );
    }

    #[test]
    fn alert_rules_use_only_exported_metrics() {
        let text = encode_metrics(create_report());
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");
        let rules = std::fs::read_to_string(path).unwrap();
        let words =
            rules.split(|character: char| !character.is_ascii_lowercase() && character != '_');
        for name in words.filter(|word| word.starts_with("vatrena_")) {
            assert!(
                text.lines()
                    .any(|line| line.split(['{', ' ']).next() == Some(name)),
                "{name} is not exported"
            );
        }
    }
}
