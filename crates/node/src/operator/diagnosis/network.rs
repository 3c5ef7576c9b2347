//! Faults of peers and links that do not count toward f.

use vatrena_network::BulkShares;

use super::{Diagnosis, format_milliseconds};
use crate::operator::{
    finding::{Finding, FindingCode as Code, Party, Verdict},
    report::RECENT_SECONDS,
    trends::VIEW_CHANGE_WINDOW,
};

const SLOW_BULK_ROUND_TRIP_DELTAS: u64 = 10;
/// A validator that restarts quickly can be refused once or twice.
const MIN_DUPLICATE_COUNT: u64 = 3;
/// If the bulk links to this share of the connected peers are affected, the advice points to this node.
const COMMON_CAUSE_PERCENT: usize = 75;
const MIN_CHURN_COUNT: u64 = 3;

impl Diagnosis<'_> {
    pub(super) fn check_network(&mut self) {
        self.check_upstreams();
        self.check_bulk_links();
        self.check_misbehavior();
        self.check_leader_churn();
    }

    fn check_upstreams(&mut self) {
        let upstreams = &self.report.upstreams;
        let absent: Vec<_> = (upstreams.iter().filter(|upstream| !upstream.is_connected))
            .map(|upstream| Party {
                name: upstream.name.clone(),
                detail: format!(
                    "{}: {}",
                    upstream.address,
                    upstream.last_error.as_deref().unwrap_or("connecting")
                ),
            })
            .collect();
        let (impact, message) = match absent.len() == upstreams.len() {
            true => (
                Verdict::NotServing,
                "This node is connected to none of its upstreams.",
            ),
            false => (
                Verdict::Degraded,
                "This node is not connected to these upstreams.",
            ),
        };
        // Validators admit a member's node without configuration.
        let action = match self.report.membership {
            Some(_) => "Ask these members to start their validators, or to check their bulk ports.",
            None => {
                "Check that they run, that their bulk ports are reachable, and that `followers` in their node.toml has this node's key."
            }
        };
        self.add_about(
            absent,
            Finding::new(Code::UpstreamsAbsent, impact, message, action),
        );
    }

    fn check_bulk_links(&mut self) {
        let limit_ms = SLOW_BULK_ROUND_TRIP_DELTAS * self.report.delta_ms;
        let slow = self.select_peers(|_, member| {
            let round_trip_ms = member.bulk_round_trip_us? / 1_000;
            // A round trip includes the time for which either end did not run.
            let is_explained = self.report.own_stall_ms > 0 || member.recent_gap_ms > 0;
            (round_trip_ms > limit_ms && !is_explained)
                .then(|| (round_trip_ms, format_milliseconds(round_trip_ms)))
        });
        let finding = Finding::new_degraded(
            Code::SlowBulk,
            format!(
                "The bulk round trip to these validators exceeds {}, which delays their payments.",
                format_milliseconds(limit_ms)
            ),
            "Check the links to them, and that bulk_mbit_s is the real link rate at both ends.",
        );
        self.add_bulk_finding(slow, finding);

        let Some(control) = &self.report.control else {
            return;
        };
        let percent = control
            .bulk_egress_percent
            .min(control.bulk_ingress_percent);
        let absent = [
            self.select_without_bulk_link(),
            self.select_silent_bulk_links(),
        ]
        .concat();
        let finding = Finding::new_degraded(
            Code::BulkAbsent,
            "These validators are connected on the control port, but not on the bulk port.",
            "Check their bulk_address in the genesis file, and the firewalls at both ends.",
        );
        self.add_bulk_finding(absent, finding);
        if 2 * percent < BulkShares::default().egress_percent {
            self.add_finding(Finding::new_degraded(
                Code::BulkBackoff,
                format!("Control messages are queueing, so bulk data is limited to {percent}% of bulk_mbit_s."),
                "Lower bulk_mbit_s to the real rate of this host's link, remove other traffic from it, or add CPU.",
            ));
        }
    }

    /// Adds `finding` about the bulk links to `peers`. If nearly all are affected, it points to this node.
    fn add_bulk_finding(&mut self, peers: Vec<Party>, mut finding: Finding) {
        let connected_count = (self.report.members.iter().enumerate())
            .filter(|&(index, member)| match &self.report.control {
                Some(control) => {
                    !self.report.is_own_index(index) && control.links[index].is_connected
                }
                None => member.is_bulk_connected,
            })
            .count();
        if peers.len() > 1 && 100 * peers.len() >= COMMON_CAUSE_PERCENT * connected_count {
            finding.message +=
                " Nearly all peers are affected, so the cause is probably at this node.";
            finding.action = "Check this host's link and firewall, and its bulk_listen and bulk_mbit_s, before you contact these members.".to_owned();
        }
        self.add_about(peers, finding);
    }

    fn check_misbehavior(&mut self) {
        let duplicates = self.select_peers(|_, member| {
            let count = member.recent_duplicate_count;
            (count >= MIN_DUPLICATE_COUNT).then(|| (count, format!("{count} refused connections")))
        });
        let finding = Finding::new(
            Code::DuplicateKey,
            Verdict::AtRisk,
            "Two processes use the key of each of these validators.",
            "Tell these members at once to stop the second process. If they did not start it, the key is stolen.",
        );
        self.add_about(duplicates, finding);

        let senders = self.select_peers(|_, member| {
            let count = member.recent_invalid_count;
            (count > 0).then(|| (count, format!("{count} in the last {RECENT_SECONDS} s")))
        });
        let finding = Finding::new_degraded(
            Code::InvalidMessages,
            "These validators sent control messages that no honest validator sends.",
            "Send them the lines of this node's log that say \"invalid control message\", and ask which version they run.",
        );
        self.add_about(senders, finding);

        let owners = self.select_members(|_, member| {
            (member.lane_fork_count > 0).then(|| (member.lane_fork_count, String::new()))
        });
        let finding = Finding::new_degraded(
            Code::LaneFork,
            "These validators signed two batches for one height since this node started.",
            "Ask whether they replaced or restored a disk. If they did not, treat the key as compromised.",
        );
        self.add_about(owners, finding);
    }

    fn check_leader_churn(&mut self) {
        let count = self.report.recent_counts.view_changes;
        if count < MIN_CHURN_COUNT {
            return;
        }
        // This node's own blames are no evidence: its own stall or clock causes them too.
        self.add_finding(Finding::new_degraded(
            Code::LeaderChurn,
            format!(
                "The leader changed {count} times in {} s, and each change delays payments.",
                VIEW_CHANGE_WINDOW.as_secs()
            ),
            "Act on the other findings first. If there are none, compare the reasons in the validators' log lines that say \"blaming the leader\".",
        ));
    }
}
