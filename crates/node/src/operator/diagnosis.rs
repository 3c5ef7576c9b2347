//! Explains from one [`StatusReport`] why the node or the network is slow or stalled.

use super::report::{Finding, LogPosition, MemberReport, Severity, StatusReport};
use crate::control::{ControlLinkReport, ControlReport, Phase};
use crate::latency::{LatencySecond, LatencyStatistics};

/// How far back a breach of Δ or a slow sync is still reported.
pub const RECENT_SECONDS: u64 = 10;
/// How far storage or execution may trail finality before the node counts as not ready.
const MAX_LAG_MS: u64 = 10_000;
/// How far storage may trail finality before the lanes that it waits for are named.
const LANE_LAG_MS: u64 = 2_000;
const SLOW_BULK_ROUND_TRIP_DELTAS: u64 = 10;
const MIN_DISK_PERCENT: u64 = 10;

pub fn diagnose_status(report: &StatusReport) -> Vec<Finding> {
    let mut diagnosis = Diagnosis {
        report,
        findings: Vec::new(),
    };
    if let Some(control) = &report.control {
        diagnosis.check_connections();
        diagnosis.check_phase(control);
        diagnosis.check_delays(control);
        diagnosis.check_bulk_links(control);
    }
    diagnosis.check_finality();
    diagnosis.check_lag();
    diagnosis.check_misbehavior();
    diagnosis.check_disk();
    diagnosis.findings.sort_by_key(|finding| finding.severity);
    diagnosis.findings
}

/// Merges the last [`RECENT_SECONDS`] of `statistics`.
pub fn summarize_recent(report: &StatusReport, statistics: &LatencyStatistics) -> LatencySecond {
    statistics.summarize_since((report.unix_time_ms / 1_000).saturating_sub(RECENT_SECONDS))
}

struct Diagnosis<'a> {
    report: &'a StatusReport,
    findings: Vec<Finding>,
}

impl Diagnosis<'_> {
    fn add_finding(&mut self, severity: Severity, code: &str, message: String, indexes: &[usize]) {
        let members = indexes
            .iter()
            .filter_map(|&index| self.report.members.get(index));
        let validators = members.map(|member| member.name.clone()).collect();
        self.findings.push(Finding {
            severity,
            code: code.to_owned(),
            message,
            validators,
        });
    }

    /// Adds a warning about the validators at `indexes`, unless there is none.
    fn warn_about(&mut self, indexes: &[usize], code: &str, message: impl Into<String>) {
        if !indexes.is_empty() {
            self.add_finding(Severity::Warning, code, message.into(), indexes);
        }
    }

    fn select_links(&self, predicate: impl Fn(&ControlLinkReport) -> bool) -> Vec<usize> {
        let links = self.report.iter_control_links();
        links
            .filter(|(_, link)| predicate(link))
            .map(|(index, _)| index)
            .collect()
    }

    fn select_members(&self, predicate: impl Fn(&MemberReport) -> bool) -> Vec<usize> {
        let members = self.report.members.iter().enumerate();
        members
            .filter(|(_, member)| predicate(member))
            .map(|(index, _)| index)
            .collect()
    }

    fn check_connections(&mut self) {
        let (size, quorum) = (self.report.members.len(), self.report.quorum);
        let absent = self.select_links(|link| !link.is_connected);
        let present_count = size - absent.len();
        if present_count < quorum {
            let message = format!(
                "Only {present_count} of {size} validators are reachable, and a block needs \
                 {quorum}. Either this node is cut off, or these validators are down"
            );
            self.add_finding(Severity::Critical, "no_quorum", message, &absent);
        } else {
            let message = format!(
                "{present_count} of {size} validators are reachable; finality stops below \
                 {quorum}, and slows when votes must wait for a timer. Not connected"
            );
            self.warn_about(&absent, "validators_absent", message);
        }
    }

    fn check_phase(&mut self, control: &ControlReport) {
        let (view, leader) = (self.report.view, usize::from(self.report.leader));
        match control.phase {
            Phase::Starting => {
                let message = "This node is starting, and waits for the state of its peers";
                self.add_finding(Severity::Critical, "starting", message.to_owned(), &[]);
            }
            Phase::ChangingView => {
                let message = format!("The leader was replaced. View {view} is starting under");
                self.warn_about(&[leader], "view_change", message);
            }
            Phase::Abstaining => {
                let message =
                    "This node has restarted, and abstains from rounds in which it may have voted";
                self.add_finding(Severity::Warning, "abstaining", message.to_owned(), &[]);
            }
            Phase::Voting => {}
        }
    }

    fn check_delays(&mut self, control: &ControlReport) {
        let report = self.report;
        let delta_ms = report.delta_ms;
        let late = self.select_links(|link| summarize_recent(report, &link.delay).breach_count > 0);
        let worst_us = late
            .iter()
            .map(|&index| summarize_recent(report, &control.links[index].delay).max_us);
        let summary = format!(
            "Control messages took up to {} ms in the last {RECENT_SECONDS} s, above Δ = {delta_ms} ms",
            worst_us.max().unwrap_or(0).div_ceil(1_000)
        );
        if late.len() > 1 && 2 * late.len() > self.select_links(|link| link.is_connected).len() {
            let message =
                format!("{summary}. Most peers are late, so check this node's link and CPU. Late");
            self.warn_about(&late, "own_delta_breach", message);
        } else {
            self.warn_about(&late, "delta_breach", format!("{summary}. Late"));
        }

        // A late message also leaves a gap, whose cause the findings above already name.
        let get_gap_us =
            |link: &ControlLinkReport| summarize_recent(report, &link.message_gaps).max_us;
        let mut stalled = self.select_links(|link| get_gap_us(link) > 0);
        stalled.retain(|index| !late.contains(index));
        let gaps_us = stalled
            .iter()
            .map(|&index| get_gap_us(&control.links[index]));
        let message = format!(
            "No heartbeat arrived for up to {} ms in the last {RECENT_SECONDS} s, although one is \
             due every Δ = {delta_ms} ms. Paused or short of CPU",
            gaps_us.max().unwrap_or(0).div_ceil(1_000)
        );
        self.warn_about(&stalled, "validator_stall", message);

        let wal_sync = summarize_recent(report, &control.wal_sync);
        if wal_sync.breach_count > 0 {
            let message = format!(
                "Syncing this node's write-ahead log took up to {} ms, which delays its votes",
                wal_sync.max_us / 1_000
            );
            self.add_finding(Severity::Warning, "slow_disk", message, &[]);
        }
    }

    fn check_bulk_links(&mut self, control: &ControlReport) {
        let mut absent = self.select_links(|link| link.is_connected);
        absent.retain(|&index| !self.report.members[index].is_bulk_connected);
        self.warn_about(
            &absent,
            "bulk_absent",
            "The control port is reachable but the bulk port is not, for",
        );

        let limit_ms = SLOW_BULK_ROUND_TRIP_DELTAS * self.report.delta_ms;
        let slow = self.select_members(|member| {
            member.is_bulk_connected && member.bulk_round_trip_us > Some(limit_ms * 1_000)
        });
        let message = format!(
            "The bulk round trip exceeds {limit_ms} ms, which delays payments submitted through"
        );
        self.warn_about(&slow, "slow_bulk", message);

        let percent = control
            .bulk_egress_percent
            .min(control.bulk_ingress_percent);
        if 2 * percent < vatrena_network::BulkShares::default().egress_percent {
            let message = format!(
                "Control messages are queueing, so bulk data is limited to {percent}% of \
                 bulk_mbit_s. The link is slower than configured or shared, or the CPU is saturated"
            );
            self.add_finding(Severity::Warning, "bulk_backoff", message, &[]);
        }
    }

    fn check_finality(&mut self) {
        let report = self.report;
        // An idle leader proposes every second, and is replaced after 1 s + 14Δ without finality.
        let stall_ms = 3_000 + report.block_interval_ms + 20 * report.delta_ms;
        let LogPosition {
            height,
            timestamp_ms,
        } = report.finalized;
        let clock_offset_ms = report
            .unix_time_ms
            .abs_diff(timestamp_ms + report.finality_age_ms);
        if report.finality_age_ms > stall_ms {
            let message = format!(
                "No block was finalized for {} s, since height {height}. The leader of view {} is",
                report.finality_age_ms / 1_000,
                report.view
            );
            self.add_finding(
                Severity::Critical,
                "no_finality",
                message,
                &[report.leader.into()],
            );
        } else if report.uptime_ms > stall_ms
            && clock_offset_ms > report.max_clock_skew_ms + stall_ms
        {
            let message = format!(
                "The newest block's timestamp differs from this node's clock by {} s. Either this \
                 node is catching up, or its clock is wrong",
                clock_offset_ms / 1_000
            );
            self.add_finding(Severity::Warning, "clock_offset", message, &[]);
        }
    }

    fn check_lag(&mut self) {
        let StatusReport {
            finalized,
            assembled,
            executed,
            ..
        } = *self.report;
        let (block_count, lag_ms) = measure_lag(assembled, finalized);
        if lag_ms > LANE_LAG_MS {
            let severity = if lag_ms > MAX_LAG_MS {
                Severity::Critical
            } else {
                Severity::Warning
            };
            let message =
                format!("This node lacks the data of the last {block_count} finalized blocks");
            let lanes = self.select_members(|member| member.lane_lag > 0);
            let suffix = if lanes.is_empty() {
                ""
            } else {
                ". It waits for the lanes of"
            };
            self.add_finding(severity, "lane_lag", message + suffix, &lanes);
        }
        let (block_count, lag_ms) = measure_lag(executed, assembled);
        if lag_ms > MAX_LAG_MS {
            let message =
                format!("Execution on this node is {block_count} blocks behind its stored log");
            self.add_finding(Severity::Critical, "execution_lag", message, &[]);
        }
    }

    fn check_misbehavior(&mut self) {
        let liars: Vec<_> = self
            .report
            .evidence
            .iter()
            .map(|entry| entry.validator.into())
            .collect();
        self.warn_about(
            &liars,
            "equivocation",
            "Conflicting proposals are stored in data/evidence, signed by",
        );
        let forkers = self.select_members(|member| member.lane_fork_count > 0);
        self.warn_about(
            &forkers,
            "lane_fork",
            "A lane forked, after a lost disk or by malice. Its owner is",
        );
        let twins = self.select_links(|link| link.duplicate_connection_count > 0);
        self.warn_about(
            &twins,
            "duplicate_key",
            "A second connection was refused while the first was live, with the key of",
        );
        let senders = self.select_links(|link| link.invalid_message_count > 0);
        self.warn_about(
            &senders,
            "invalid_messages",
            "Invalid control messages came from",
        );
    }

    fn check_disk(&mut self) {
        let StatusReport {
            disk_available_bytes,
            disk_total_bytes,
            ..
        } = *self.report;
        if disk_available_bytes < disk_total_bytes / 100 * MIN_DISK_PERCENT {
            let message = format!(
                "The data disk has {} MiB left, under {MIN_DISK_PERCENT}%. The node stops when it is full",
                disk_available_bytes >> 20
            );
            self.add_finding(Severity::Warning, "disk_space", message, &[]);
        }
    }
}

/// Returns by how many blocks and milliseconds `position` trails `head`.
pub(super) fn measure_lag(position: LogPosition, head: LogPosition) -> (u64, u64) {
    match head.height.saturating_sub(position.height) {
        0 => (0, 0),
        block_count => (
            block_count,
            head.timestamp_ms.saturating_sub(position.timestamp_ms),
        ),
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::time::Duration;

    use super::*;
    use crate::operator::EvidenceReport;

    const NOW_MS: u64 = 1_800_000_000_000;

    /// Returns the report of healthy validator 0 of 5.
    pub(in crate::operator) fn create_report() -> StatusReport {
        let head = LogPosition {
            height: 100,
            timestamp_ms: NOW_MS,
        };
        let create_member = |index| MemberReport {
            name: format!("bank-{index}"),
            is_bulk_connected: true,
            ..MemberReport::default()
        };
        let control = ControlReport {
            phase: Phase::Voting,
            bulk_egress_percent: 85,
            bulk_ingress_percent: 85,
            links: vec![
                ControlLinkReport {
                    is_connected: true,
                    ..ControlLinkReport::default()
                };
                5
            ],
            ..ControlReport::default()
        };
        StatusReport {
            own_index: Some(0),
            unix_time_ms: NOW_MS,
            uptime_ms: 60_000,
            delta_ms: 50,
            quorum: 3,
            leader: 4,
            finalized: head,
            assembled: head,
            executed: head,
            control: Some(control),
            members: (0..5).map(create_member).collect(),
            ..StatusReport::default()
        }
    }

    pub(in crate::operator) fn get_link(
        report: &mut StatusReport,
        index: usize,
    ) -> &mut ControlLinkReport {
        &mut report.control.as_mut().unwrap().links[index]
    }

    pub(in crate::operator) fn record_breach(report: &mut StatusReport, index: usize, age_ms: u64) {
        let (latency, delta) = (Duration::from_millis(80), Duration::from_millis(50));
        get_link(report, index)
            .delay
            .record_sample(latency, delta, NOW_MS - age_ms);
    }

    fn list_findings(change: impl FnOnce(&mut StatusReport)) -> Vec<String> {
        let mut report = create_report();
        change(&mut report);
        let describe =
            |finding: Finding| [vec![finding.code], finding.validators].concat().join(" ");
        diagnose_status(&report).into_iter().map(describe).collect()
    }

    #[test]
    fn message_gap_names_the_sender_unless_its_messages_are_late() {
        let findings = list_findings(|report| {
            let (gap, max_gap) = (Duration::from_millis(150), Duration::from_millis(100));
            for (index, age_ms) in [(1, 0), (2, 0), (3, 11_000)] {
                let gaps = &mut get_link(report, index).message_gaps;
                gaps.record_sample(gap, max_gap, NOW_MS - age_ms);
            }
            record_breach(report, 2, 0);
        });
        assert_eq!(findings, ["delta_breach bank-2", "validator_stall bank-1"]);
    }

    #[test]
    fn healthy_node_has_no_finding() {
        assert_eq!(
            list_findings(|report| record_breach(report, 1, 11_000)),
            [""; 0]
        );
    }

    #[test]
    fn stall_names_the_absent_validators_and_the_leader() {
        let findings = list_findings(|report| {
            (2..5).for_each(|index| get_link(report, index).is_connected = false);
            report.finality_age_ms = 9_000;
        });
        assert_eq!(
            findings,
            ["no_quorum bank-2 bank-3 bank-4", "no_finality bank-4"]
        );
        let findings = list_findings(|report| get_link(report, 2).is_connected = false);
        assert_eq!(findings, ["validators_absent bank-2"]);
    }

    #[test]
    fn breach_is_attributed_to_this_node_if_most_peers_are_late() {
        assert_eq!(
            list_findings(|report| record_breach(report, 3, 0)),
            ["delta_breach bank-3"]
        );
        let findings =
            list_findings(|report| (1..4).for_each(|index| record_breach(report, index, 0)));
        assert_eq!(findings, ["own_delta_breach bank-1 bank-2 bank-3"]);
    }

    #[test]
    fn lag_names_the_slow_lane() {
        let findings = list_findings(|report| {
            report.assembled = LogPosition {
                height: 10,
                timestamp_ms: NOW_MS - 3_000,
            };
            report.members[2].lane_lag = 40;
            report.members[2].bulk_round_trip_us = Some(4_000_000);
        });
        assert_eq!(findings, ["slow_bulk bank-2", "lane_lag bank-2"]);
    }

    #[test]
    fn local_faults_and_evidence_are_reported() {
        let findings = list_findings(|report| {
            report.unix_time_ms += 60_000;
            report.executed = LogPosition::default();
            report.evidence.push(EvidenceReport {
                validator: 1,
                file_name: String::new(),
            });
            (report.disk_available_bytes, report.disk_total_bytes) = (9_000, 100_000);
        });
        assert_eq!(
            findings,
            [
                "execution_lag",
                "clock_offset",
                "equivocation bank-1",
                "disk_space"
            ]
        );
    }
}
