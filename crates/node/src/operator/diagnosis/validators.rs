//! Which validators count toward f.

use super::{Diagnosis, format_milliseconds, is_common_cause};
use crate::{
    control::{ControlLinkReport, Phase, StorageFaults},
    operator::{
        finding::{Finding, FindingCode as Code, MemberState, Party, Verdict},
        report::{MemberReport, RECENT_SECONDS},
    },
};

/// The share of Δ above which a delay is reported, although it is no breach.
const MARGIN_PERCENT: u64 = 75;
/// Even if the cause is common, a peer is named if it is this many times slower than the median peer.
const OUTLIER_MULTIPLE: u64 = 2;
const START_ACTION: &str =
    "Ask these members to start their validators, or to check their control ports.";
const STALL_CAUSES: &str =
    "a paused process or virtual machine, swapping, CPU starvation, or a failed host or link";
const CLOCK_ACTION: &str = "Check time synchronization, for example with `chronyc tracking`";
/// A node whose clock is further ahead of the majority's, beyond `max_clock_skew_ms`, counts as not serving.
const MAX_SERVING_CLOCK_LEAD_MS: u64 = 4_000;

impl Diagnosis<'_> {
    pub(super) fn check_validators(&mut self) {
        if self.report.control.is_some() {
            self.check_presence();
            self.check_storage();
            self.check_data_path();
            self.check_delays();
        }
        self.check_own_stall();
        self.check_clocks();
        self.check_evidence();
    }

    fn get_link(&self, index: usize) -> &ControlLinkReport {
        &self.report.control.as_ref().expect("a validator").links[index]
    }

    /// Worsens the state of each validator in `parties`.
    fn raise_states(&mut self, parties: &[Party], state: MemberState) {
        for member in &mut self.report.members {
            if parties.iter().any(|party| party.name == member.name) {
                member.state = member.state.max(state);
            }
        }
    }

    fn raise_own_state(&mut self, state: MemberState) {
        if let Some(index) = self.report.own_index {
            let member = &mut self.report.members[usize::from(index)];
            member.state = member.state.max(state);
        }
    }

    fn check_presence(&mut self) {
        let (max_silence_ms, has_stalled) =
            (2 * self.report.delta_ms, self.report.own_stall_ms > 0);
        let is_entering_epoch = self.report.is_entering_epoch || self.report.was_entering_epoch;
        let is_reconnecting = self.report.is_reconnecting();
        let has_startup_wait =
            (self.report.control.as_ref()).is_some_and(|control| control.startup_wait.is_some());
        for index in 0..self.report.members.len() {
            let link = self.get_link(index);
            let starting_state =
                match is_entering_epoch && self.report.members[index].recent_invalid_count == 0 {
                    true => MemberState::Starting,
                    false => MemberState::NotVoting,
                };
            // The start-up of an epoch ends with every validator's abstention from its first view.
            let abstaining_state = match is_entering_epoch {
                true => MemberState::Starting,
                false => MemberState::Abstaining,
            };
            let is_recovering = self.report.get_faults(index).is_recovering;
            let is_silent = link.silence_ms > max_silence_ms;
            self.report.members[index].state = match link.is_connected {
                _ if self.report.is_own_index(index) => match self.report.get_phase() {
                    Some(Phase::Starting) if has_startup_wait => MemberState::NotVoting,
                    Some(Phase::Starting) => starting_state,
                    Some(Phase::Abstaining) => abstaining_state,
                    _ if is_recovering => MemberState::Abstaining,
                    _ => MemberState::Timely,
                },
                false if is_silent && !is_reconnecting => MemberState::Down,
                true if !link.is_live && !is_silent && !has_stalled => starting_state,
                true if link.is_live && link.is_abstaining => abstaining_state,
                true if link.is_live && is_recovering => MemberState::Abstaining,
                true if link.is_live => MemberState::Timely,
                _ => MemberState::Unknown,
            };
        }

        self.check_absences();

        let abstainers = self.select_members(|index, member| match member.state {
            MemberState::NotVoting => {
                Some((1, "starting, or ignored for invalid messages".to_owned()))
            }
            MemberState::Abstaining if self.report.get_faults(index).is_recovering => {
                Some((0, "waiting for its peers after a stall".to_owned()))
            }
            MemberState::Abstaining => Some((0, "abstaining after a restart".to_owned())),
            _ => None,
        });
        let finding = Finding::new_degraded(
            Code::Abstaining,
            "These validators are reachable but do not vote yet.",
            "Restart no other validator until this has ended. If it lasts, ask these members for their status.",
        );
        self.add_about(abstainers, finding);
    }

    /// The findings `slow_disk`, `state_transfer` and `incomplete_log` describe this node's own faults.
    fn check_storage(&mut self) {
        let own_faults = self
            .report
            .control
            .as_ref()
            .map(|control| control.storage_faults);
        if own_faults.is_some_and(StorageFaults::has_disk_fault) {
            self.raise_own_state(MemberState::StorageFault);
        }
        let parties = self.select_peers(|index, _| {
            let faults = self.get_link(index).storage_faults;
            let (severity, detail) = match (faults.is_wal_blocked, faults.is_log_incomplete) {
                (true, _) => (
                    1,
                    "a sync of its write-ahead log has not returned, so it cannot vote",
                ),
                _ if faults.is_store_blocked => (
                    1,
                    "a write or sync of its blocks, batches or results has not returned",
                ),
                (false, true) => (0, "it has lost data, and may still lack blocks"),
                (false, false) => return None,
            };
            Some((severity, detail.to_owned()))
        });
        self.raise_states(&parties, MemberState::StorageFault);
        let finding = Finding::new_degraded(
            Code::ValidatorStorage,
            "These validators report a fault of their storage.",
            "Stop no other validator until this has ended. Ask these members for their status.",
        );
        self.add_about(parties, finding);
    }

    /// A validator that votes in time is still no part of a quorum that stores and settles payments, unless
    /// it has a bulk link and is current. The finding `bulk_absent` describes the links.
    fn check_data_path(&mut self) {
        if !self.report.can_certify_results() {
            self.raise_own_state(MemberState::Lagging);
        }
        self.raise_states(&self.select_silent_bulk_links(), MemberState::Unknown);
        if !self.report.is_entering_epoch {
            self.raise_states(&self.select_without_bulk_link(), MemberState::BulkDown);
        }
        let lagging = self.select_peers(|index, _| {
            let link = self.get_link(index);
            (link.is_live && link.storage_faults.is_lagging).then(Default::default)
        });
        self.raise_states(&lagging, MemberState::Lagging);
        let finding = Finding::new_degraded(
            Code::ValidatorLag,
            "These validators vote, but report that they have yet to catch up or to rebuild an index, so they settle no new payment.",
            "Stop no other validator until they have caught up. If this lasts, ask these members to check their links and bulk_mbit_s.",
        );
        self.add_about(lagging, finding);

        let timeout_ms = self.report.get_progress_timeout_ms();
        let unlinked = self.select_peers(|index, member| {
            let others = self.report.iter_unlinked_indexes(index);
            let names = Vec::from_iter(others.map(|other| &*self.report.members[other].name));
            (member.link_outage_ms > timeout_ms).then(|| {
                (
                    names.len() as u64,
                    format!("no timely connection to {}", names.join(", ")),
                )
            })
        });
        self.raise_states(&unlinked, MemberState::Unknown);
        let finding = Finding::new_degraded(
            Code::PeerLinkDown,
            "These validators report a missing, late or silent connection to others that this node reaches.",
            "Stop no other validator until this has ended. Ask these members to check their addresses, firewalls and links.",
        );
        self.add_about(unlinked, finding);
    }

    pub(super) fn select_silent_bulk_links(&self) -> Vec<Party> {
        self.select_peers(|index, member| {
            (member.is_bulk_silent && self.get_link(index).is_live && self.report.own_stall_ms == 0)
                .then(|| (0, "the connection is open, but silent".to_owned()))
        })
    }

    pub(super) fn select_without_bulk_link(&self) -> Vec<Party> {
        self.select_peers(|index, member| {
            (self.get_link(index).is_live && !member.is_bulk_connected)
                .then(|| (0, member.last_error.clone().unwrap_or_default()))
        })
    }

    /// Describes the validators that are down, and for which `has_timed_out` has the given value.
    fn select_absent(&self, has_timed_out: bool) -> Vec<Party> {
        self.select_peers(|index, member| {
            let link = self.get_link(index);
            (member.state == MemberState::Down && link.has_timed_out == has_timed_out).then(|| {
                let silence = format_milliseconds(link.silence_ms);
                let cause = match &member.last_error {
                    _ if has_timed_out => "its connection timed out",
                    Some(error) => error,
                    None => "it has not connected",
                };
                let detail = format!("nothing received for {silence}; {cause}");
                (link.silence_ms, detail)
            })
        })
    }

    /// A process that has ended closes or refuses its connections, and a paused one lets them time
    /// out. So the second kind stays in `validator_stall`, which has the action for it.
    fn check_absences(&mut self) {
        let (size, quorum) = (self.report.members.len(), self.report.quorum);
        let (stopped, timed_out) = (self.select_absent(false), self.select_absent(true));
        let present_count = size - stopped.len() - timed_out.len();
        let message = format!(
            "{present_count} of {size} validators are reachable, and a block needs {quorum}."
        );
        if present_count >= quorum {
            let finding = Finding::new_degraded(Code::ValidatorsAbsent, message, START_ACTION);
            return self.add_about(stopped, finding);
        }
        let mut action = match (stopped.is_empty(), timed_out.is_empty()) {
            (false, true) => START_ACTION.to_owned(),
            (true, _) => format!("Ask these members to check for {STALL_CAUSES}."),
            (false, false) => format!(
                "Ask the members whose connections timed out to check for {STALL_CAUSES}, and the others to start their validators."
            ),
        };
        if present_count == 1 {
            action.insert_str(
                0,
                "No peer is reachable, so check this host's network and firewall first. ",
            );
        }
        action += " Payments resume by themselves; do not restart this node or change its data.";
        let finding = Finding::new(
            Code::NoQuorum,
            Verdict::Stopped,
            format!("Only {message}"),
            &action,
        );
        self.add_about([stopped, timed_out].concat(), finding);
    }

    fn check_delays(&mut self) {
        let delta_ms = self.report.delta_ms;
        let is_reconnecting = self.report.is_reconnecting();
        for member in &mut self.report.members {
            // No heartbeat is due from a peer that is between two epochs.
            if is_reconnecting && member.state == MemberState::Unknown {
                member.recent_gap_ms = 0;
            }
            // A gap consists of up to Δ between two heartbeats, and of their delay.
            let gap_delay_us =
                (member.recent_gap_ms.checked_sub(delta_ms)).map(|excess_ms| 1_000 * excess_ms);
            member.worst_delay_us = member.recent_delay_us.max(gap_delay_us);
        }
        let get_worst_ms =
            |member: &MemberReport| member.worst_delay_us.unwrap_or(0).div_ceil(1_000);
        // A pause also delays the messages that it interrupts, so a delay does not rule one out.
        let is_stalling = |member: &MemberReport| member.recent_gap_ms > 2 * delta_ms;
        let connected = (self.report.iter_control_links())
            .filter(|(_, link)| link.is_connected)
            .map(|(index, _)| &self.report.members[index]);
        // A fault of this node's link that silences one peer makes all of them late. So while one
        // peer stays timely, the silence of another is not this node's fault.
        let has_timely_peer = connected
            .clone()
            .any(|member| get_worst_ms(member) <= delta_ms);
        let is_ambiguous = |member: &MemberReport| {
            get_worst_ms(member) > delta_ms && !(has_timely_peer && is_stalling(member))
        };
        let ambiguous_count = connected
            .clone()
            .filter(|member| is_ambiguous(member))
            .count();
        let mut worst_values_ms: Vec<_> = connected.map(get_worst_ms).collect();
        worst_values_ms.sort_unstable();
        let mut excused_ms = 0;
        if is_common_cause(ambiguous_count, worst_values_ms.len()) {
            let median_ms = worst_values_ms[(worst_values_ms.len() - 1) / 2];
            excused_ms = OUTLIER_MULTIPLE * median_ms;
            // One node cannot tell its own slow link from a slow network, in which safety is lost.
            let own_index = self.report.own_index.map(usize::from);
            for (index, member) in self.report.members.iter_mut().enumerate() {
                if member.state == MemberState::Timely
                    && (is_ambiguous(member) || own_index == Some(index))
                {
                    member.state = MemberState::Unknown;
                }
            }
            // Without a timely peer, nothing distinguishes the late ones.
            let parties = self.select_peers(|index, member| {
                let delay_ms = get_worst_ms(member);
                (has_timely_peer && self.get_link(index).is_connected && is_ambiguous(member))
                    .then(|| (delay_ms, format_milliseconds(delay_ms)))
            });
            let finding = Finding::new(
                Code::OwnDeltaBreach,
                Verdict::AtRisk,
                format!(
                    "Messages of {ambiguous_count} of {} connected peers exceeded Δ = {delta_ms} ms in the last \
                     {RECENT_SECONDS} s (median {}). Either this node or the whole network is slow.",
                    worst_values_ms.len(),
                    format_milliseconds(median_ms),
                ),
                "Check this host's link and CPU. If other members see the same, more validators are late than the protocol tolerates; lower the load.",
            );
            self.add_finding(Finding { parties, ..finding });
        }
        let is_accountable = |member: &MemberReport| {
            member.state != MemberState::Down
                && (!is_ambiguous(member) || get_worst_ms(member) > excused_ms)
        };

        let mut stalling = self.select_absent(true);
        stalling.extend(self.select_peers(|_, member| {
            let detail = format!("silent for {}", format_milliseconds(member.recent_gap_ms));
            (is_accountable(member) && is_stalling(member))
                .then_some((member.recent_gap_ms, detail))
        }));
        let select_delays = |range_ms: std::ops::RangeInclusive<u64>| {
            self.select_peers(|_, member| {
                let delay_ms = get_worst_ms(member);
                (is_accountable(member) && !is_stalling(member) && range_ms.contains(&delay_ms))
                    .then(|| (delay_ms, format_milliseconds(delay_ms)))
            })
        };
        let late = select_delays(delta_ms + 1..=u64::MAX);
        let marginal = select_delays(delta_ms * MARGIN_PERCENT / 100 + 1..=delta_ms);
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

    fn check_own_stall(&mut self) {
        if self.report.own_stall_ms > 0 {
            let duration = format_milliseconds(self.report.own_stall_ms);
            self.raise_own_state(MemberState::Stalling);
            self.add_finding(Finding::new_degraded(
                Code::OwnStall,
                format!("This node was paused for {duration} in the last {RECENT_SECONDS} s."),
                "Check this host for a paused virtual machine, swapping, a CPU limit or CPU starvation.",
            ));
        }
    }

    /// A clock is wrong if it differs from a majority that agrees. Half of the allowed skew is reported,
    /// since two clocks can be off in opposite directions.
    fn check_clocks(&mut self) {
        let max_skew_ms = self.report.max_clock_skew_ms;
        let is_near =
            |offset_ms: i64, reference_ms: i64| offset_ms.abs_diff(reference_ms) <= max_skew_ms / 2;
        let mut offsets_ms: Vec<_> = (self.report.members.iter())
            .filter_map(|member| member.clock_offset_ms)
            .chain([0])
            .collect();
        offsets_ms.sort_unstable();
        let median_ms = offsets_ms[offsets_ms.len() / 2];
        let agreeing_count = offsets_ms
            .iter()
            .filter(|&&offset| is_near(offset, median_ms))
            .count();
        let majority_ms = Some(median_ms).filter(|_| 2 * agreeing_count > offsets_ms.len());
        let reference_ms = majority_ms.unwrap_or(0);
        let describe_offset = |offset_ms: i64| {
            let direction = if offset_ms > reference_ms {
                "ahead"
            } else {
                "behind"
            };
            format!(
                "{} {direction}",
                format_milliseconds(offset_ms.abs_diff(reference_ms))
            )
        };
        let select_beyond = |limit_ms: u64| {
            self.select_peers(|_, member| {
                let offset_ms = member.clock_offset_ms?;
                let distance_ms = offset_ms.abs_diff(reference_ms);
                (distance_ms > limit_ms).then(|| (distance_ms, describe_offset(offset_ms)))
            })
        };
        let (deviating, faulty) = (select_beyond(max_skew_ms / 2), select_beyond(max_skew_ms));
        self.raise_states(&faulty, MemberState::ClockOffset);
        let limit = format!("Clocks may differ by {}.", format_milliseconds(max_skew_ms));
        let (message, action) = match majority_ms {
            Some(_) => (
                format!("The clocks of these validators differ from the majority's. {limit}"),
                "Ask them to check their time synchronization.".to_owned(),
            ),
            None => (
                format!(
                    "The clocks of these validators differ from this node's, and no majority agrees on the time. {limit}"
                ),
                format!(
                    "{CLOCK_ACTION}. If this host's clock is right, ask these members to correct theirs."
                ),
            ),
        };
        self.add_about(
            deviating,
            Finding::new_degraded(Code::ClockOffset, message, &action),
        );
        if !is_near(0, reference_ms) {
            if reference_ms.unsigned_abs() > max_skew_ms {
                self.raise_own_state(MemberState::ClockOffset);
            }
            let message = format!(
                "This node's clock differs from the majority's: it is {}. {limit}",
                describe_offset(0)
            );
            let action = format!("{CLOCK_ACTION}. Do not restart the node for this.");
            // The API judges deadlines by this clock, so it refuses payments as expired.
            let verdict = match reference_ms < -((max_skew_ms + MAX_SERVING_CLOCK_LEAD_MS) as i64) {
                true => Verdict::NotServing,
                false => Verdict::Degraded,
            };
            self.add_finding(Finding::new(
                Code::OwnClockOffset,
                verdict,
                message,
                &action,
            ));
        }
    }

    fn check_evidence(&mut self) {
        let equivocators = self.select_members(|index, _| {
            let evidence = (self.report.evidence.iter())
                .find(|entry| usize::from(entry.validator) == index)?;
            Some((0, format!("data/evidence/{}", evidence.file_name)))
        });
        self.raise_states(&equivocators, MemberState::Byzantine);
        let finding = Finding::new(
            Code::Equivocation,
            Verdict::AtRisk,
            "These validators signed two conflicting proposals.",
            "Verify each file with `vatrena evidence`, send it to the other members, and treat the key as compromised.",
        );
        self.add_about(equivocators, finding);
    }
}
