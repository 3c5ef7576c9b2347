//! Applies the rule of [`crate::operator::fault_set`], and describes the validators that it selects.

use vatrena_types::{ValidatorIndex, ValidatorSet};

use super::{Diagnosis, format_milliseconds, validators::STALL_CAUSES};
use crate::operator::{
    fault_set::BreachGraph,
    finding::{Finding, FindingCode as Code, MemberState},
    report::{MemberReport, RECENT_SECONDS},
};

/// The share of Δ above which a delay is reported, although it is no breach.
const MARGIN_PERCENT: u64 = 75;
/// A lower loss of packets is not reported.
const MIN_LOSS_PERMILLE: u32 = 5;

impl Diagnosis<'_> {
    /// Call it after the checks that find a validator faulty whatever its links do.
    pub(super) fn check_links(&mut self) {
        let (delta_ms, is_reconnecting) = (self.report.delta_ms, self.report.is_reconnecting());
        for member in &mut self.report.members {
            // No heartbeat is due from a peer that is between two epochs.
            if is_reconnecting && member.state == MemberState::Unknown {
                member.recent_gap_ms = 0;
            }
            member.worst_delay_us = member.compute_worst_delay_us(delta_ms);
        }
        let graph = self.report.build_breach_graph();
        let known_faulty = (self.report).select_validators(|index, member| {
            member.state != MemberState::Timely || self.report.is_peer_report_missing(index)
        });
        let fault_set = graph.find_fault_set(known_faulty);

        // While no peer is heard, nothing distinguishes their silence from a fault of this node's link.
        let is_isolated =
            !(self.report.iter_control_links()).any(|(index, _)| self.report.is_heard(index));
        self.describe_delays(match is_isolated {
            true => ValidatorSet::default(),
            false => fault_set,
        });
        self.describe_bulk_links(fault_set);
        self.describe_lossy_links();
        // What remains was measured by the peers, or has ended.
        let remaining = (self.report)
            .select_validators(|_, member| member.state == MemberState::Timely)
            .intersect(&fault_set);
        // At the start of an epoch, the reports still list connections that had yet to open.
        let is_uncertain = is_isolated || self.report.is_epoch_starting();
        for validator in remaining.iter() {
            self.report.members[validator].state = match is_uncertain {
                true => MemberState::Unknown,
                false => MemberState::LinkFault,
            };
        }
        if !is_uncertain {
            self.describe_own_links(&graph, remaining, fault_set);
            self.describe_peer_links(&graph, remaining, fault_set);
        }
    }

    fn describe_delays(&mut self, fault_set: ValidatorSet) {
        let delta_ms = self.report.delta_ms;
        let is_accountable = |index, member: &MemberReport| {
            fault_set.contains(ValidatorIndex::from_usize(index))
                && member.state != MemberState::Down
        };
        // A pause also delays the messages that it interrupts, so a delay does not rule one out.
        let is_stalling = |member: &MemberReport| member.recent_gap_ms > 2 * delta_ms;
        let mut stalling = self.select_absent(true);
        stalling.extend(self.select_peers(|index, member| {
            let detail = format!("silent for {}", format_milliseconds(member.recent_gap_ms));
            (is_accountable(index, member) && is_stalling(member))
                .then_some((member.recent_gap_ms, detail))
        }));
        let describe_delay = |member: &MemberReport, range_ms: std::ops::RangeInclusive<u64>| {
            let delay_ms = member.worst_delay_us?.div_ceil(1_000);
            (member.state != MemberState::Down
                && !is_stalling(member)
                && range_ms.contains(&delay_ms))
            .then(|| (delay_ms, format_milliseconds(delay_ms)))
        };
        let late = self.select_peers(|index, member| {
            describe_delay(member, delta_ms + 1..=u64::MAX)
                .filter(|_| is_accountable(index, member))
        });
        let marginal = self.select_peers(|_, member| {
            describe_delay(member, delta_ms * MARGIN_PERCENT / 100 + 1..=delta_ms)
        });
        self.raise_states(&stalling, MemberState::Stalling);
        self.raise_states(&late, MemberState::Late);
        for (parties, code, message, action) in [
            (
                stalling,
                Code::ValidatorStall,
                format!(
                    "These validators fell silent in the last {RECENT_SECONDS} s, although a heartbeat is due every Δ = {delta_ms} ms."
                ),
                format!("Ask them to check for {STALL_CAUSES}.").as_str(),
            ),
            (
                late,
                Code::DeltaBreach,
                format!(
                    "Messages of these validators exceeded Δ = {delta_ms} ms in the last {RECENT_SECONDS} s."
                ),
                "Ask them to check their link, their CPU and their bulk_mbit_s.",
            ),
            (
                marginal,
                Code::DeltaMargin,
                format!(
                    "Messages of these validators took over {MARGIN_PERCENT}% of Δ = {delta_ms} ms in the last {RECENT_SECONDS} s."
                ),
                "Find the cause before Δ is breached: at these members, or on this host if most are listed.",
            ),
        ] {
            self.add_about(parties, Finding::new_degraded(code, message, action));
        }
    }

    /// A lossy link is no fault while its messages are timely.
    fn describe_lossy_links(&mut self) {
        let parties = self.select_peers(|index, _| {
            let permille = self
                .report
                .control
                .as_ref()?
                .links
                .get(index)?
                .loss_permille;
            let detail = format!("{:.1}%", f64::from(permille) / 10.0);
            (permille >= MIN_LOSS_PERMILLE).then_some((permille.into(), detail))
        });
        let finding = Finding::new_degraded(
            Code::PacketLoss,
            "Control packets to these validators are being lost.",
            "Check the paths to these members, or this host's link if most are listed. Keep the control ports open for UDP, which replaces lost packets.",
        );
        self.add_about(parties, finding);
    }

    /// Only sets states. The finding `bulk_absent` describes the links.
    fn describe_bulk_links(&mut self, fault_set: ValidatorSet) {
        let silent = (self.select_silent_bulk_links(), MemberState::Unknown);
        let closed = (self.select_without_bulk_link(), MemberState::BulkDown);
        let closed = Some(closed).filter(|_| !self.report.is_entering_epoch);
        for (mut parties, state) in [silent].into_iter().chain(closed) {
            parties.retain(|party| {
                (fault_set.iter()).any(|index| self.report.members[index].name == party.name)
            });
            self.raise_states(&parties, state);
        }
    }

    fn describe_own_links(
        &mut self,
        graph: &BreachGraph,
        remaining: ValidatorSet,
        fault_set: ValidatorSet,
    ) {
        let report = &*self.report;
        let Some(own_index) = report.own_index.filter(|&index| remaining.contains(index)) else {
            return;
        };
        let peers = graph.get_neighbors(own_index).subtract(&fault_set);
        let inbound_count = (peers.iter())
            .filter(|&peer| report.has_recent_breach(peer.into()))
            .count();
        let outbound_count = (report.iter_peer_breaches())
            .filter(|&(reporter, peer)| {
                report.is_own_index(peer) && peers.contains(ValidatorIndex::from_usize(reporter))
            })
            .count();
        self.add_finding(Finding::new_degraded(
            Code::OwnDeltaBreach,
            format!(
                "This node's connections were late or missing in the last {RECENT_SECONDS} s, so it counts as faulty. \
                 Correct peers that report a fault of its output: {outbound_count}. Correct peers whose input has one here: {inbound_count}."
            ),
            "If this node has just restarted, wait. Otherwise check this host's link in both directions, its CPU and its bulk_mbit_s.",
        ));
    }

    fn describe_peer_links(
        &mut self,
        graph: &BreachGraph,
        mut remaining: ValidatorSet,
        fault_set: ValidatorSet,
    ) {
        if let Some(own_index) = self.report.own_index {
            remaining.remove(own_index);
        }
        // If a validator explains only one breach, the other end could explain it as well.
        let ends = remaining.iter().fold(remaining, |ends, validator| {
            let peers = graph.get_neighbors(validator).subtract(&fault_set);
            match peers.len() {
                1 => ends.union(&peers),
                _ => ends,
            }
        });
        let parties = self.select_peers(|index, _| {
            let validator =
                Some(ValidatorIndex::from_usize(index)).filter(|&end| ends.contains(end))?;
            let peers = graph.get_neighbors(validator);
            let names = Vec::from_iter(peers.iter().map(|peer| &*self.report.members[peer].name));
            let detail = match names.len() {
                0 => "it has just reconnected".to_owned(),
                1..=3 => format!("no timely connection to {}", names.join(", ")),
                count => format!("no timely connection to {count} validators"),
            };
            Some((names.len() as u64, detail))
        });
        let finding = Finding::new_degraded(
            Code::PeerLinkDown,
            format!(
                "Connections of these validators were missing, late or silent in the last {RECENT_SECONDS} s."
            ),
            "Stop no other validator until this has ended. Unless they have just restarted, ask these members to check their addresses, firewalls and links.",
        );
        self.add_about(parties, finding);
    }
}
