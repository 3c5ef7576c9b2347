//! How much of the fault tolerance is left, given the state of each validator.

use super::Diagnosis;
use crate::control::Phase;
use crate::operator::{
    finding::{Finding, FindingCode as Code, MemberState, Verdict},
    report::{StatusReport, Tolerance},
};

impl Diagnosis<'_> {
    pub(super) fn check_tolerance(&mut self) {
        if self.report.control.is_none() {
            return;
        }
        let tolerance = measure_tolerance(self.report);
        let (min_count, mut max_count) = tolerance.count_faulty().into_inner();
        if self.report.is_reconnecting() {
            // The unknown validators are those that have yet to connect.
            max_count = min_count;
        }
        let message = format!("{}. Faults: {}.", tolerance.summary, tolerance.breakdown);
        if min_count > tolerance.tolerated_count {
            let consequence = match min_count - count_only_blocked(self.report)
                > tolerance.tolerated_count
            {
                true => {
                    " Progress is not guaranteed, and a Byzantine validator could fork the chain."
                }
                false => " Progress is not guaranteed.",
            };
            self.add_finding(Finding::new(
                Code::ToleranceExceeded,
                Verdict::AtRisk,
                message + consequence,
                "Treat this as an incident for all members, and restore the validators that the other findings name.",
            ));
        } else if max_count > 0 && 2 * max_count >= tolerance.tolerated_count {
            self.add_finding(Finding::new(
                Code::ToleranceLow,
                Verdict::AtRisk,
                message,
                match min_count {
                    0 => "Postpone all maintenance, and act on the other findings.",
                    _ => "Postpone all maintenance, and restore the validators that the other findings name.",
                },
            ));
        }
        self.check_full_disks(&tolerance);
        self.report.tolerance = Some(tolerance);
    }

    /// Reports the validators without disk space if they, and not only the faults, halve how many more may fail.
    fn check_full_disks(&mut self, tolerance: &Tolerance) {
        let faulty_count = *tolerance.count_faulty().end();
        if tolerance.spare_count + faulty_count >= tolerance.tolerated_count
            || 2 * tolerance.spare_count > tolerance.tolerated_count
        {
            return;
        }
        let parties = self
            .select_members(|index, _| self.report.lacks_disk_space(index).then(Default::default));
        let finding = Finding::new_degraded(
            Code::ValidatorDisksFull,
            format!(
                "These validators refuse payments for lack of disk space, and may stop storing those of others. Validators that accept payments: {}.",
                self.report.iter_accepting_indexes().count()
            ),
            "Stop no validator that has disk space. Ask these members to free some, or to enlarge their disks.",
        );
        self.add_about(parties, finding);
    }
}

/// Counts the validators whose only fault is a blocked sync, a lag, a bulk link or a recovery, which affects liveness but not safety.
fn count_only_blocked(report: &StatusReport) -> usize {
    let Some(control) = &report.control else {
        return 0;
    };
    let is_only_blocked = |index: usize| {
        let link = &control.links[index];
        let (state, faults) = (report.members[index].state, report.get_faults(index));
        let is_voting = match report.is_own_index(index) {
            true => control.phase != Phase::Abstaining,
            false => link.is_live && !link.is_abstaining,
        };
        let is_blocked = matches!(
            state,
            MemberState::StorageFault | MemberState::Lagging | MemberState::BulkDown
        );
        ((is_blocked && is_voting) || (state == MemberState::Abstaining && faults.is_recovering))
            && !faults.is_log_incomplete
    };
    (0..report.members.len())
        .filter(|&index| is_only_blocked(index))
        .count()
}

fn measure_tolerance(report: &StatusReport) -> Tolerance {
    let members = report.members.iter();
    let count_members = |state| {
        members
            .clone()
            .filter(|member| member.state == state)
            .count()
    };
    let [down_count, byzantine_count, unknown_count] = [
        MemberState::Down,
        MemberState::Byzantine,
        MemberState::Unknown,
    ]
    .map(count_members);
    let min_count = members
        .clone()
        .filter(|member| member.state.is_faulty())
        .count();
    let (max_count, tolerated_count) = (min_count + unknown_count, (members.len() - 1) / 2);
    let untimely_count = min_count - down_count - byzantine_count;

    // A full disk is no fault, but it may have no share left for a lane, whose batches a quorum must hold.
    let accepting_count = report.iter_accepting_indexes().count();
    let spare_count = tolerated_count
        .saturating_sub(max_count)
        .min(accepting_count.saturating_sub(report.quorum));
    let outlook = match spare_count {
        _ if min_count > tolerated_count => "exceeded".to_owned(),
        _ if max_count > tolerated_count => "possibly exceeded".to_owned(),
        0 => "no more may fail".to_owned(),
        _ => format!("{spare_count} more may fail"),
    };
    let mut range = min_count.to_string();
    let mut breakdown =
        format!("{down_count} down, {untimely_count} untimely, {byzantine_count} proven Byzantine");
    if unknown_count > 0 {
        range += &format!(" to {max_count}");
        breakdown += &format!(", {unknown_count} unknown");
    }

    // A peer without a measurement is not known to be fast.
    let mut delays_us: Vec<_> = (report.iter_control_links())
        .filter_map(|(index, _)| report.members[index].worst_delay_us)
        .collect();
    delays_us.sort_unstable();
    Tolerance {
        summary: format!("{range} faulty, {tolerated_count} tolerated: {outlook}"),
        breakdown,
        tolerated_count,
        down_count,
        untimely_count,
        byzantine_count,
        unknown_count,
        spare_count,
        worst_delay_us: delays_us.last().copied(),
        // This validator is one of the quorum.
        quorum_delay_us: (report.quorum.checked_sub(2))
            .and_then(|index| delays_us.get(index).copied()),
        worst_timely_delay_us: (members.filter(|member| !member.state.is_faulty()))
            .filter_map(|member| member.recent_delay_us)
            .max(),
    }
}
