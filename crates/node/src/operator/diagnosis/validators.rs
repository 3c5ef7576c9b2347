//! The validators that count toward f whatever their links do.

use super::{Diagnosis, format_milliseconds};
use crate::{
    control::{ControlLinkReport, Phase, StorageFaults, TimingBounds},
    operator::{
        finding::{Finding, FindingCode as Code, MemberState, Party, Verdict},
        report::RECENT_SECONDS,
    },
};

const START_ACTION: &str =
    "Ask these members to start their validators, or to check their control ports.";
pub(super) const STALL_CAUSES: &str =
    "a paused process or virtual machine, swapping, CPU starvation, or a failed host or link";
const CLOCK_ACTION: &str = "Check time synchronization, for example with `chronyc tracking`";
/// A node whose clock is further ahead of the majority's, beyond `max_clock_skew_ms`, counts as not serving.
const MAX_SERVING_CLOCK_LEAD_MS: u64 = 4_000;

impl Diagnosis<'_> {
    pub(super) fn check_validators(&mut self) {
        let is_validator = self.report.control.is_some();
        if is_validator {
            self.check_presence();
            self.check_storage();
            self.check_lags();
            self.check_timing_bounds();
        }
        self.check_own_stall();
        self.check_clocks();
        self.check_evidence();
        if is_validator {
            self.check_links();
        }
    }

    fn get_link(&self, index: usize) -> &ControlLinkReport {
        &self.report.control.as_ref().expect("a validator").links[index]
    }

    /// Worsens the state of each validator in `parties`.
    pub(super) fn raise_states(&mut self, parties: &[Party], state: MemberState) {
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
            &self.describe_abstention_action(),
        );
        self.add_about(abstainers, finding);
    }

    /// A recovery (S4 of `docs/protocol.md`) can wait a minute for a peer that does not answer.
    fn describe_abstention_action(&self) -> String {
        let members = self.report.members.iter().enumerate();
        let has_recovery = members.clone().any(|(index, member)| {
            member.state == MemberState::Abstaining && self.report.get_faults(index).is_recovering
        });
        let awaited_names = Vec::from_iter(members.filter_map(|(index, member)| {
            (!self.report.is_own_index(index) && !self.report.is_heard(index))
                .then_some(&*member.name)
        }));
        match has_recovery && !awaited_names.is_empty() {
            true => format!(
                "Have {} resumed or restarted: a recovery from a stall can wait over a minute for a validator that does not answer. Restart none of those that wait.",
                awaited_names.join(", ")
            ),
            false => "Restart no other validator until this has ended. If it lasts, ask these members for their status.".to_owned(),
        }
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

    /// A validator that votes in time is still no part of a quorum that settles payments, unless it is current.
    fn check_lags(&mut self) {
        if !self.report.can_certify_results() {
            self.raise_own_state(MemberState::Lagging);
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
    }

    /// `min_delta_ms` and `min_clock_skew_ms` must be equal on all validators. The most common values count as right.
    fn check_timing_bounds(&mut self) {
        let report = &*self.report;
        let list_bounds = |index: usize| match report.is_own_index(index) {
            true => report.control.as_ref().map(|control| control.raised_bounds),
            false => (self.get_link(index).is_live).then(|| self.get_link(index).raised_bounds),
        };
        let all_bounds = Vec::from_iter((0..report.members.len()).filter_map(list_bounds));
        let count_equal = |bounds| all_bounds.iter().filter(|&&other| other == bounds).count();
        let common_bounds = (all_bounds.iter().copied())
            .max_by_key(|&bounds| (count_equal(bounds), bounds))
            .flatten();
        let describe_bounds = |bounds: Option<TimingBounds>| match bounds {
            Some(TimingBounds {
                delta_ms,
                max_clock_skew_ms,
            }) => {
                format!("Δ = {delta_ms} ms and a clock skew of {max_clock_skew_ms} ms")
            }
            None => "the parameters of the network".to_owned(),
        };
        let parties = self.select_members(|index, _| {
            let bounds = list_bounds(index).filter(|&bounds| bounds != common_bounds)?;
            Some((0, format!("it uses {}", describe_bounds(bounds))))
        });
        // A change of the parameters reaches the validators at different times.
        if self.report.is_epoch_starting() {
            return self.raise_states(&parties, MemberState::Unknown);
        }
        self.raise_states(&parties, MemberState::Misconfigured);
        let finding = Finding::new_degraded(
            Code::TimingMismatch,
            format!(
                "These validators have other timing bounds than most, which use {}.",
                describe_bounds(common_bounds)
            ),
            "Give `min_delta_ms` and `min_clock_skew_ms` the same values in node.toml of every validator, or delete them, and restart the edited nodes.",
        );
        self.add_about(parties, finding);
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
    pub(super) fn select_absent(&self, has_timed_out: bool) -> Vec<Party> {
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
        let (impact, addition) = match present_count {
            _ if self.report.finalized.height == 0 => (
                Verdict::NotServing,
                " This node has no block yet, as at the launch of a network.",
            ),
            // Closed and refused connections show that peers have stopped, whereas timeouts fit a failed link too.
            1 if size - stopped.len() >= quorum => (
                Verdict::NotServing,
                " This node cannot tell whether payments settle elsewhere.",
            ),
            _ => (Verdict::Stopped, ""),
        };
        let finding = Finding::new(
            Code::NoQuorum,
            impact,
            format!("Only {message}{addition}"),
            &action,
        );
        self.add_about([stopped, timed_out].concat(), finding);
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
