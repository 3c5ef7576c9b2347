//! Which validators count toward f, and how much of the tolerance is left.

use super::{Diagnosis, format_milliseconds, is_common_cause};
use crate::{
    control::{ControlLinkReport, Phase},
    operator::{
        finding::{Finding, FindingCode as Code, MemberState, Party, Verdict},
        report::{MemberReport, RECENT_SECONDS, Tolerance},
    },
};

/// The share of Δ above which a delay is reported, although it is no breach.
const MARGIN_PERCENT: u64 = 75;
/// Even if the cause is common, a peer is named if it is this many times slower than the median peer.
const OUTLIER_MULTIPLE: u64 = 2;
const CLOCK_ACTION: &str = "Check time synchronization, for example with `chronyc tracking`";

impl Diagnosis<'_> {
    pub(super) fn check_validators(&mut self) {
        if self.report.control.is_some() {
            self.check_presence();
            self.check_delays();
        }
        self.check_own_stall();
        self.check_clocks();
        self.check_evidence();
        self.check_tolerance();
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
        for index in 0..self.report.members.len() {
            let link = self.get_link(index);
            let is_silent = link.silence_ms > max_silence_ms;
            self.report.members[index].state = match link.is_connected {
                _ if self.report.is_own_index(index) => match self.report.get_phase() {
                    Some(Phase::Starting) => MemberState::NotVoting,
                    Some(Phase::Abstaining) => MemberState::Abstaining,
                    _ => MemberState::Timely,
                },
                false if is_silent => MemberState::Down,
                true if !link.is_live && !is_silent && !has_stalled => MemberState::NotVoting,
                true if link.is_live && link.is_abstaining => MemberState::Abstaining,
                true if link.is_live => MemberState::Timely,
                _ => MemberState::Unknown,
            };
        }

        let (size, quorum) = (self.report.members.len(), self.report.quorum);
        let down = self.select_peers(|index, member| {
            let (silence_ms, error) = (self.get_link(index).silence_ms, &member.last_error);
            let error = error.as_deref().unwrap_or("it has not connected");
            (member.state == MemberState::Down).then(|| {
                let silence = format_milliseconds(silence_ms);
                (
                    silence_ms,
                    format!("nothing received for {silence}; {error}"),
                )
            })
        });
        let present_count = size - down.len();
        let finding = if present_count >= quorum {
            Finding::new_degraded(
                Code::ValidatorsAbsent,
                format!(
                    "{present_count} of {size} validators are reachable, and a block needs {quorum}."
                ),
                "Ask these members to start their validators, or to check their control ports.",
            )
        } else {
            let action = match present_count {
                1 => {
                    "No peer is reachable, so check this host's network and firewall first. If they work, ask these members to start their validators."
                }
                _ => {
                    "Ask these members to start their validators. Payments resume by themselves; do not restart this node or change its data."
                }
            };
            let message = format!(
                "Only {present_count} of {size} validators are reachable, and a block needs {quorum}."
            );
            Finding::new(Code::NoQuorum, Verdict::Stopped, message, action)
        };
        self.add_about(down, finding);

        let abstainers = self.select_members(|_, member| match member.state {
            MemberState::NotVoting => {
                Some((1, "starting, or ignored for invalid messages".to_owned()))
            }
            MemberState::Abstaining => Some((0, "abstaining after a restart".to_owned())),
            _ => None,
        });
        let finding = Finding::new_degraded(
            Code::Abstaining,
            "These validators are reachable but do not vote yet.",
            "Restart no other validator until this has ended, which it does by itself.",
        );
        self.add_about(abstainers, finding);
    }

    fn check_delays(&mut self) {
        let delta_ms = self.report.delta_ms;
        let get_delay_ms =
            |member: &MemberReport| member.recent_delay_us.unwrap_or(0).div_ceil(1_000);
        // A gap consists of up to Δ between two heartbeats, and of their delay.
        let get_worst_ms = |member: &MemberReport| {
            get_delay_ms(member).max(member.recent_gap_ms.saturating_sub(delta_ms))
        };
        let mut worst_values_ms: Vec<_> = (self.report.iter_control_links())
            .filter(|(_, link)| link.is_connected)
            .map(|(index, _)| get_worst_ms(&self.report.members[index]))
            .collect();
        worst_values_ms.sort_unstable();
        let late_count = worst_values_ms
            .iter()
            .filter(|&&value| value > delta_ms)
            .count();
        let mut excused_ms = 0;
        if is_common_cause(late_count, worst_values_ms.len()) {
            let median_ms = worst_values_ms[(worst_values_ms.len() - 1) / 2];
            excused_ms = OUTLIER_MULTIPLE * median_ms;
            // One node cannot tell its own slow link from a slow network, in which safety is lost.
            for member in &mut self.report.members {
                if member.state == MemberState::Timely && get_worst_ms(member) > delta_ms {
                    member.state = MemberState::Unknown;
                }
            }
            self.raise_own_state(MemberState::Late);
            self.add_finding(Finding::new(
                Code::OwnDeltaBreach,
                Verdict::AtRisk,
                format!(
                    "Messages of {late_count} of {} connected peers exceeded Δ = {delta_ms} ms in the last \
                     {RECENT_SECONDS} s (median {}). Either this node or the whole network is slow.",
                    worst_values_ms.len(),
                    format_milliseconds(median_ms),
                ),
                "Check this host's link and CPU. If other members see the same, more validators are late than the protocol tolerates; lower the load.",
            ));
        }
        let is_accountable = |member: &MemberReport| {
            member.state != MemberState::Down && get_worst_ms(member) > excused_ms
        };

        // A late message leaves a gap too, so a gap is the sender's stall only beyond the delay.
        let is_stalling = |member: &MemberReport| {
            member.recent_gap_ms > 2 * delta_ms && get_worst_ms(member) > get_delay_ms(member)
        };
        let stalling = self.select_peers(|_, member| {
            let detail = format!("silent for {}", format_milliseconds(member.recent_gap_ms));
            (is_accountable(member) && is_stalling(member))
                .then_some((member.recent_gap_ms, detail))
        });
        let select_delays = |range_ms: std::ops::RangeInclusive<u64>| {
            self.select_peers(|_, member| {
                let delay_ms = get_delay_ms(member);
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
                "Ask them to check for a paused virtual machine, swapping, CPU starvation or an interrupted link.",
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
            self.add_finding(Finding::new_degraded(
                Code::OwnClockOffset,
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

    fn check_tolerance(&mut self) {
        let report = &*self.report;
        if report.control.is_none() {
            return;
        }
        let count_members = |predicate: fn(MemberState) -> bool| {
            (report.members.iter())
                .filter(|member| predicate(member.state))
                .count()
        };
        let faulty_count = count_members(MemberState::is_faulty);
        let down_count = count_members(|state| state == MemberState::Down);
        let byzantine_count = count_members(|state| state == MemberState::Byzantine);
        let untimely_count = faulty_count - down_count - byzantine_count;
        let tolerated_count = (report.members.len() - 1) / 2;
        let timely_members = report
            .members
            .iter()
            .filter(|member| !member.state.is_faulty());
        self.report.tolerance = Some(Tolerance {
            tolerated_count,
            down_count,
            untimely_count,
            byzantine_count,
            worst_timely_delay_us: timely_members
                .filter_map(|member| member.recent_delay_us)
                .max(),
        });

        let summary = format!(
            "{faulty_count} faulty, {tolerated_count} tolerated: {down_count} down, {untimely_count} untimely, \
             {byzantine_count} proven Byzantine."
        );
        if faulty_count > tolerated_count {
            let message = format!(
                "{summary} Progress is not guaranteed, and a Byzantine validator could fork the chain."
            );
            let action = "Treat this as an incident for all members, and restore the validators that the other findings name.";
            self.add_finding(Finding::new(
                Code::ToleranceExceeded,
                Verdict::AtRisk,
                message,
                action,
            ));
        } else if faulty_count > 0 && 2 * faulty_count >= tolerated_count {
            let message = format!("{summary} At least half of the tolerance is used.");
            let action = "Postpone all maintenance, and restore the validators that the other findings name.";
            self.add_finding(Finding::new(
                Code::ToleranceLow,
                Verdict::AtRisk,
                message,
                action,
            ));
        }
    }
}
