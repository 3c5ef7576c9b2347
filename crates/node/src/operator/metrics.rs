//! The [`StatusReport`] in the OpenMetrics text format. The files in `deploy/` build on these names.

use std::fmt;

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};

use super::{
    finding::{FindingCode, MemberState, Verdict},
    report::{MemberReport, StatusReport, Tolerance},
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
    // A disk that could not be read must not look full.
    let get_disk_value = |byte_count| if report.disk_total_bytes > 0 { Value::from_integer(byte_count) } else { Value::Gauge(f64::NAN) };
    vec![
        ("delta_seconds", "The delay bound of control messages", Value::from_milliseconds(report.delta_ms)),
        ("quorum", "Validators needed for a certificate", Value::from_integer(report.quorum as u64)),
        ("view", "The current view", Value::from_integer(report.view)),
        ("finalized_height", "The newest finalized block", Value::from_integer(report.finalized.height)),
        ("assembled_height", "The block up to which all data is stored", Value::from_integer(report.assembled.height)),
        ("executed_height", "The newest executed block", Value::from_integer(report.executed.height)),
        ("certified_height", "The block up to which results are certified", Value::from_integer(report.certified_height)),
        ("snapshot_height", "The block of the newest state snapshot", Value::from_integer(report.snapshot_height)),
        ("missing_blocks", "Blocks below a transferred snapshot that the node has yet to fetch", Value::from_integer(report.missing_heights.as_ref().map_or(0, |heights| *heights.end() + 1 - *heights.start()))),
        ("finality_age_seconds", "Time since a block was finalized", Value::from_milliseconds(report.finality_age_ms)),
        ("assembly_lag_seconds", "How long a finalized block has waited for its data", Value::from_milliseconds(report.waits.assembly_ms)),
        ("pending_fetches", "Requests for batches that a source has neither answered nor declined", Value::from_integer(report.pending_fetch_count)),
        ("execution_lag_seconds", "How long a stored block has waited for execution", Value::from_milliseconds(report.waits.execution_ms)),
        ("certification_lag_seconds", "How long an executed block has waited for its result certificate", Value::from_milliseconds(report.waits.certification_ms)),
        ("own_stall_seconds", "Longest pause of this node in the last 10 s", Value::from_milliseconds(report.own_stall_ms)),
        ("max_clock_skew_seconds", "How far validators' clocks may differ", Value::from_milliseconds(report.max_clock_skew_ms)),
        ("ready", "1 while payments commit and settle through this node", Value::from_integer(report.verdict.is_ready())),
        ("api_connections", "Authenticated client connections", Value::from_integer(report.api.connection_count)),
        ("api_connection_limit", "The most client connections allowed", Value::from_integer(report.api.connection_limit)),
        ("api_log_streams", "Open log streams", Value::from_integer(report.api.log_stream_count)),
        ("api_submissions", "Transactions that clients submitted", Value::Counter(report.api.submitted_count)),
        ("api_replays", "Submissions answered from the log", Value::Counter(report.api.replay_count)),
        ("transactions", "Ordered transactions stored", Value::Counter(report.assembled_transaction_count)),
        ("skipped_signatures", "Transactions whose signatures this validator took from the statements of others", Value::Counter(report.skipped_signature_count)),
        ("log_bytes", "Ordered bytes stored", Value::Counter(report.assembled_bytes)),
        ("bulk_sent_bytes", "Bytes sent on the bulk plane", Value::Counter(report.bulk_bytes_sent)),
        ("bulk_received_bytes", "Bytes received on the bulk plane", Value::Counter(report.bulk_bytes_received)),
        ("index_ids", "Payment ids in the files of the index", Value::from_integer(report.index.id_count)),
        ("index_filter_bytes", "Memory of the loaded filters of payment ids", Value::from_integer(report.index.filter_bytes)),
        ("index_reads_per_thousand_ids", "Expected disk reads for a thousand new payment ids", Value::from_integer(report.index.reads_per_thousand_ids)),
        ("index_repaired_pages", "Pages of the index that were restored from parity", Value::Counter(report.index.repaired_page_count)),
        ("index_missing_blocks", "Blocks that the index lacks and is rebuilding from the log", Value::from_integer(report.index.missing_block_count)),
        ("scan_height", "The block up to which the scan's pass has verified the log", Value::from_integer(report.scan.height)),
        ("scan_end_height", "The block at which the scan's pass ends", Value::from_integer(report.scan.end_height)),
        ("scan_passes", "Completed passes of the scan over the log", Value::Counter(report.scan.pass_count)),
        ("scan_read_bytes", "Bytes that the scan has read", Value::Counter(report.scan.read_bytes)),
        ("store_sealed_height", "Height up to which the object store has the log", Value::from_integer(report.store.as_ref().map_or(0, |store| store.sealed_height.0))),
        ("store_evicted_height", "Height up to which only the object store has the log", Value::from_integer(report.store.as_ref().map_or(0, |store| store.evicted_height.0))),
        ("store_backup_height", "Height of the newest snapshot in the object store", Value::from_integer(report.store.as_ref().map_or(0, |store| store.backup_height.0))),
        ("scan_unavailable_batches", "Batches that the pass skipped because their archive is unavailable", Value::from_integer(report.scan.unavailable_batch_count)),
        ("disk_available_bytes", "Free space of the volume of data/batches", get_disk_value(report.disk_available_bytes)),
        ("disk_size_bytes", "Size of the data disk", get_disk_value(report.disk_total_bytes)),
    ]
}

#[rustfmt::skip]
fn list_control_metrics(control: &ControlReport) -> Vec<Metric<'_>> {
    vec![
        ("voting", "1 while this validator votes", Value::from_integer(control.phase == Phase::Voting)),
        ("control_sent_bytes", "Bytes sent on the control plane", Value::Counter(control.bytes_sent)),
        ("control_received_bytes", "Bytes received on the control plane", Value::Counter(control.bytes_received)),
        ("control_stalls", "Intervals above the delay bound in which the control thread did not run", Value::Counter(control.stalls.count)),
        ("finality_seconds", "From a block's timestamp to its finalization", Value::Histogram(&control.finality)),
        ("wal_sync_seconds", "Duration of write-ahead log syncs", Value::Histogram(&control.wal_sync)),
        ("bulk_egress_ratio", "Share of the link allowed for bulk output", Value::Gauge(control.bulk_egress_percent as f64 / 100.0)),
        ("bulk_ingress_ratio", "Share of the link allowed for bulk input", Value::Gauge(control.bulk_ingress_percent as f64 / 100.0)),
    ]
}

#[rustfmt::skip]
fn list_tolerance_metrics(tolerance: &Tolerance) -> Vec<Metric<'_>> {
    vec![
        ("tolerated_faults", "Faulty validators that the network tolerates", Value::from_integer(tolerance.tolerated_count as u64)),
        ("validators_down", "Validators that are not connected", Value::from_integer(tolerance.down_count as u64)),
        ("validators_untimely", "Validators that are faulty without being down or proven Byzantine", Value::from_integer(tolerance.untimely_count as u64)),
        ("validators_byzantine", "Validators with stored evidence of equivocation", Value::from_integer(tolerance.byzantine_count as u64)),
        ("validators_unknown", "Validators that may be faulty or timely", Value::from_integer(tolerance.unknown_count as u64)),
        ("spare_faults", "How many more validators may fail, even if the unknown ones are faulty", Value::from_integer(tolerance.spare_count as u64)),
        ("worst_delay_seconds", "Worst control delay or overdue heartbeat of any peer in the last 10 s", Value::from_microseconds(tolerance.worst_delay_us)),
        ("quorum_delay_seconds", "The same within the fastest quorum", Value::from_microseconds(tolerance.quorum_delay_us)),
        ("timely_delay_max_seconds", "Worst control delay of the validators that are not faulty; it falls when the slowest becomes faulty", Value::from_microseconds(tolerance.worst_timely_delay_us)),
    ]
}

#[rustfmt::skip]
fn list_member_metrics(member: &MemberReport) -> Vec<Metric<'static>> {
    vec![
        ("validator_faulty", "1 while the validator counts toward the tolerated faults", Value::from_integer(member.state.is_faulty())),
        ("clock_offset_seconds", "The validator's wall clock minus this node's", Value::Gauge(member.clock_offset_ms.map_or(f64::NAN, |offset| offset as f64 / 1e3))),
        ("ordering_lag_seconds", "How long a batch of the lane has waited to be ordered", Value::from_milliseconds(member.ordering_wait_ms)),
        ("bulk_connected", "1 while the bulk connection is up", Value::from_integer(member.is_bulk_connected)),
        ("bulk_round_trip_seconds", "Round trip of the bulk connection", Value::from_microseconds(member.bulk_round_trip_us)),
        ("lane_finalized_height", "The newest finalized batch", Value::from_integer(member.lane_finalized_height)),
        ("lane_lag_batches", "Finalized batches not stored yet", Value::from_integer(member.lane_lag)),
        ("lane_withheld_bytes_per_second", "The rate at which the lane's ordered batches are fetched, if most were never delivered", Value::from_integer(member.withheld_bytes_per_second)),
        ("lane_forks", "Conflicting batches seen", Value::Counter(member.lane_fork_count)),
        ("equivocation_evidence", "1 if conflicting proposals are stored", Value::from_integer(member.state == MemberState::Byzantine)),
    ]
}

#[rustfmt::skip]
fn list_link_metrics<'a>(member: &MemberReport, link: &'a ControlLinkReport) -> Vec<Metric<'a>> {
    vec![
        ("control_connected", "1 while the control connection is up", Value::from_integer(link.is_connected)),
        ("control_round_trip_seconds", "Round trip of the control connection", Value::from_microseconds(link.round_trip_us)),
        ("control_delay_seconds", "From the sender's decision to handling", Value::Histogram(&link.delay)),
        ("control_delay_max_seconds", "Worst control delay of the last 10 s, without this node's stalls", Value::from_microseconds(member.recent_delay_us)),
        ("delta_breaches", "Control messages later than the delay bound, without this node's stalls", Value::Counter(link.sender_delay.breach_count)),
        ("message_gaps", "Silences of over twice the delay bound, without this node's stalls", Value::Counter(link.message_gaps.count)),
        ("control_loss_ratio", "Share of the recent control packets to the validator that were lost", Value::Gauge(f64::from(link.loss_permille) / 1e3)),
        ("invalid_messages", "Invalid control messages", Value::Counter(link.invalid_message_count)),
        ("duplicate_connections", "Refused second connections with one key", Value::Counter(link.duplicate_connection_count)),
    ]
}

/// Label values are identifiers and validator names, which contain no character that needs escaping.
type Labels = Vec<(&'static str, String)>;

/// The metrics with one set of labels.
type Row<'a> = (Labels, Vec<Metric<'a>>);

/// Returns tables whose rows all list the same metrics.
#[rustfmt::skip]
fn list_tables(report: &StatusReport) -> Vec<Vec<Row<'_>>> {
    let label = |name, value: &dyn fmt::Display| vec![(name, value.to_string())];
    let mut unlabelled = list_node_metrics(report);
    unlabelled.extend(report.control.iter().flat_map(list_control_metrics));
    unlabelled.extend(report.tolerance.iter().flat_map(list_tolerance_metrics));
    let (api, members) = (&report.api, &report.members);
    vec![
        vec![(Vec::new(), unlabelled)],
        Verdict::ALL.iter().map(|verdict| (label("verdict", verdict), vec![
            ("verdict", "1 for the present verdict", Value::from_integer(*verdict == report.verdict)),
        ])).collect(),
        FindingCode::ALL.iter().map(|&code| (label("code", &code), vec![
            ("finding", "The impact of a finding: 0 absent, 1 degraded, 2 at risk, 3 not serving, 4 stopped", Value::from_integer(report.get_finding(code).map_or(0, |finding| finding.impact as u64))),
        ])).collect(),
        members.iter().map(|member| (label("validator", &member.name), list_member_metrics(member))).collect(),
        report.iter_control_links().map(|(index, link)| (label("validator", &members[index].name), list_link_metrics(&members[index], link))).collect(),
        report.upstreams.iter().map(|upstream| (label("upstream", &upstream.name), vec![
            ("upstream_connected", "1 while the follower is connected to the upstream", Value::from_integer(upstream.is_connected)),
        ])).collect(),
        report.stages.iter().map(|(stage, statistics)| (label("stage", stage), vec![
            ("stage_seconds", "Latency of one stage of a payment's path. assembly, execution and certification count from the block's timestamp", Value::Histogram(statistics)),
        ])).collect(),
        report.scan.damage.iter().map(|(kind, counts)| (label("kind", kind), vec![
            ("scan_damage_found", "Damaged records and files that the scan has found", Value::Counter(counts.found_count)),
            ("scan_damage_unrepaired", "Those that are not repaired yet", Value::from_integer(counts.unrepaired_count)),
        ])).collect(),
        report.queues.iter().map(|queue| (label("queue", &queue.name), vec![
            ("queue_bytes", "Bytes in a queue between two threads", Value::from_integer(queue.queued_bytes)),
            ("queue_capacity_bytes", "The capacity of the queue", Value::from_integer(queue.capacity_bytes)),
            ("queue_dropped", "Items that the full queue refused", Value::Counter(queue.dropped_count)),
        ])).collect(),
        api.closed_connection_counts.iter().map(|(cause, &count)| (label("cause", cause), vec![
            ("api_closed_connections", "Client connections that the node closed", Value::Counter(count)),
        ])).collect(),
        api.credential_expiries.iter().map(|(member, expiry)| (label("member", member), vec![
            ("credential_expiry_timestamp_seconds", "When the first of the member's connected credentials expires", Value::from_milliseconds(expiry.expires_at_ms)),
        ])).collect(),
        report.batch_bytes.iter().map(|(cause, &size_bytes)| (label("cause", cause), vec![
            ("batch_bytes", "Bytes of batches. Sent: direct as the owner, relayed, served on request from the peer's credit, served_spare from spare capacity; shed is not relayed for lack of capacity. Received: pushed and fetched as the first copy, duplicate, discarded. Estimated requests: declined, timed_out, hedged", Value::Counter(size_bytes)),
        ])).collect(),
        report.iter_traffic().flat_map(|(plane, traffic)| traffic.segment_counts.iter().map(move |(kind, &count)| ([label("plane", &plane), label("kind", kind)].concat(), vec![
            ("sent_segments", "TCP segments to peers: those with data, the retransmitted ones among them, and those with only an ack. Also sent datagrams, and received ones that repaired a loss", Value::Counter(count)),
        ]))).collect(),
        report.iter_traffic().map(|(plane, traffic)| (label("plane", &plane), vec![
            ("wake_ups", "Wake-ups of the plane's thread", Value::Counter(traffic.wake_up_count)),
        ])).collect(),
        report.control.iter().map(|control| &control.traffic).flat_map(|traffic| traffic.message_counts.iter().zip(traffic.message_bytes.values())).map(|((name, &count), &size_bytes)| (label("type", name), vec![
            ("control_sent_messages", "Control messages, counted once for each recipient", Value::Counter(count)),
            ("control_sent_message_bytes", "Their bytes, without the transport's framing", Value::Counter(size_bytes)),
        ])).collect(),
        report.fetch_waits_ms.iter().map(|(limit, &time_ms)| (label("limit", limit), vec![
            ("fetch_wait_milliseconds", "How long due requests for ordered batches have waited: for what live batches leave of the ingress rate, for the catch_up rate, for verification and the disk, or for the reading of earlier input. A node that lags without waiting waits for its sources", Value::Counter(time_ms)),
        ])).collect(),
        api.refusal_counts.iter().map(|(cause, &count)| (label("cause", cause), vec![
            ("api_refusals", "Refused submissions", Value::Counter(count)),
        ])).collect(),
        api.call_counts.iter().flat_map(|(method, counts)| counts.iter().map(move |(status, &count)| ([label("method", method), label("status", status)].concat(), vec![
            ("api_calls", "Calls by method and initial gRPC status", Value::Counter(count)),
        ]))).collect(),
    ]
}

impl Collector for StatusReport {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        for rows in list_tables(self) {
            let columns = rows.iter().take(1).flat_map(|(_, metrics)| metrics);
            for (column, &(name, help, value)) in columns.enumerate() {
                let mut family = encoder.encode_descriptor(name, help, None, value.get_type())?;
                if rows[0].0.is_empty() {
                    value.encode_value(family)?;
                    continue;
                }
                for (labels, metrics) in &rows {
                    let (.., value) = metrics[column];
                    value.encode_value(family.encode_family(labels)?)?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use vatrena_runtime::Supervisor;

    use super::*;
    use crate::{
        operator::diagnosis::{diagnose_status, tests::create_report},
        stages::Stage,
    };

    /// Returns the metrics of a validator in whose report every table has a row.
    fn encode_sample_metrics() -> String {
        let (mut report, supervisor) = (create_report(5), Supervisor::default());
        let link = &mut report.control.as_mut().unwrap().links[3];
        for statistics in [&mut link.delay, &mut link.sender_delay] {
            statistics.record_sample(Duration::from_millis(80), Duration::from_millis(50), 0);
        }
        report.members[3].recent_delay_us = Some(80_000);
        let (sender, _receiver) = supervisor.create_queue("chain", 100);
        sender.push_or_drop((), 101);
        report.queues = supervisor.list_queue_statistics();
        report.stages.entry(Stage::Sealing).or_default();
        let api = &mut report.api;
        api.closed_connection_counts.insert("limit".to_owned(), 2);
        api.refusal_counts.insert("overloaded".to_owned(), 3);
        api.call_counts
            .insert("Submit".to_owned(), [("Ok".to_owned(), 4)].into());
        diagnose_status(&mut report);
        encode_metrics(report)
    }

    #[test]
    fn measurements_appear_under_their_labels() {
        let text = encode_sample_metrics();
        for expected_line in [
            r#"vatrena_delta_breaches_total{validator="bank-3"} 1"#,
            r#"vatrena_control_delay_max_seconds{validator="bank-3"} 0.08"#,
            r#"vatrena_control_delay_seconds_bucket{le="+Inf",validator="bank-3"} 1"#,
            r#"vatrena_finding{code="delta_breach"} 1.0"#,
            r#"vatrena_finding{code="no_quorum"} 0.0"#,
            r#"vatrena_verdict{verdict="at_risk"} 1.0"#,
            r#"vatrena_queue_dropped_total{queue="chain"} 1"#,
            r#"vatrena_api_calls_total{method="Submit",status="Ok"} 4"#,
            "vatrena_validators_untimely 1.0",
            "# EOF",
        ] {
            let is_found = text.lines().any(|line| line == expected_line);
            assert!(is_found, "no {expected_line} in {text}");
        }
    }

    #[test]
    fn alert_rules_and_dashboard_use_only_exported_metrics() {
        let text = encode_sample_metrics();
        for file_name in ["alerts.yml", "grafana-dashboard.json"] {
            let path = format!("{}/../../deploy/{file_name}", env!("CARGO_MANIFEST_DIR"));
            let content = std::fs::read_to_string(path).unwrap();
            let words = content
                .split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
            let names: Vec<_> = words.filter(|word| word.starts_with("vatrena_")).collect();
            assert!(!names.is_empty(), "{file_name} has no query");
            for name in names {
                let is_exported = text
                    .lines()
                    .any(|line| line.split(['{', ' ']).next() == Some(name));
                assert!(is_exported, "{name} of {file_name} is not exported");
            }
        }
    }
}
