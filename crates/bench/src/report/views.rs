//! The view changes of a run, and their check against P4.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::timeliness::LateLinks;
use crate::counters::Counters;
use crate::history::Violations;
use crate::host::VIEWS_PER_EPOCH;
use crate::result::ValidatorResult;
use crate::schedule::FaultSchedule;
use crate::workload::{FaultKind, Workload};

/// A fault can explain a view change that is seen this long after it, plus the multiple of Δ.
const CAUSE_WINDOW_S: f64 = 2.0;
const CAUSE_WINDOW_DELTAS: f64 = 10.0;

/// A late message is counted in the second of its arrival, which may follow the view change.
const ARRIVAL_MARGIN_S: f64 = 1.0;

/// The end of one view.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ViewChange {
    pub view: u64,
    /// When an honest validator was first seen in a later view.
    pub time_s: f64,
    pub leader: Option<usize>,
    pub is_leader_faulty: bool,
    /// Set if its control links met Δ, but enough of them were slow to explain a quorum of blames.
    /// The timeouts follow the measured delays, so such a leader may be replaced.
    pub is_leader_slow: bool,
    /// The validators that had a fault or were untimely shortly before.
    pub faulty_count: usize,
    /// The number of honest validators that blamed the leader, by reason.
    pub blames: Counters,
}

/// Everything that makes a validator count as faulty.
pub struct FaultHistory<'a> {
    pub workload: &'a Workload,
    pub schedule: &'a FaultSchedule,
    /// The links on which a message breached Δ.
    pub late_links: LateLinks,
    /// The links on which a message was slow enough to expire a timeout.
    pub slow_links: LateLinks,
    /// Validators that failed outside the schedule, at an unknown time.
    pub failed_validators: BTreeSet<usize>,
}

fn list_seconds(from_s: f64, to_s: f64) -> RangeInclusive<usize> {
    from_s as usize..=to_s.next_down() as usize
}

impl<'a> FaultHistory<'a> {
    pub fn new(
        workload: &'a Workload,
        schedule: &'a FaultSchedule,
        validators: &[ValidatorResult],
        failed_validators: BTreeSet<usize>,
    ) -> Self {
        Self {
            workload,
            schedule,
            late_links: LateLinks::collect_links(validators, |seen| &seen.late_senders),
            slow_links: LateLinks::collect_links(validators, |seen| &seen.slow_senders),
            failed_validators,
        }
    }

    /// Returns the validators that are faulty at some time in `from_s..to_s`. See
    /// [`LateLinks::find_untimely`] for `spared`.
    pub fn find_faulty(&self, from_s: f64, to_s: f64, spared: Option<usize>) -> BTreeSet<usize> {
        let mut faulty = self
            .late_links
            .find_untimely(list_seconds(from_s, to_s), spared);
        faulty.extend(&self.failed_validators);
        let is_faulty =
            |&validator: &usize| self.schedule.is_faulty_between(validator, from_s, to_s);
        faulty.extend((0..self.workload.validators).filter(is_faulty));
        // A validator that lost data abstains for a time that the schedule does not know.
        let disk_faults = self.schedule.faults.iter().filter(|fault| {
            matches!(fault.kind, FaultKind::WipeDisk | FaultKind::RollbackDisk)
                && fault.start_s < to_s
        });
        faulty.extend(disk_faults.flat_map(|fault| fault.validators.iter().flatten()));
        faulty
    }

    /// Lists the views that ended during the run, as the `honest` validators saw them.
    pub fn list_view_changes(&self, honest: &[&ValidatorResult]) -> Vec<ViewChange> {
        let observations = honest.iter().map(|validator| &validator.observations);
        let initial_view = observations
            .clone()
            .filter_map(|seen| seen.initial_view)
            .max();
        let leaders: BTreeMap<_, _> = observations
            .clone()
            .flat_map(|seen| seen.leaders.clone())
            .collect();
        let window_s = CAUSE_WINDOW_S + CAUSE_WINDOW_DELTAS * self.workload.delta_ms as f64 / 1e3;
        let describe_change = |view: u64| {
            let later_views = observations
                .clone()
                .flat_map(|seen| seen.view_times_s.range(view + 1..));
            let time_s = later_views.map(|(_, &time_s)| time_s).reduce(f64::min)?;
            let leader = leaders.get(&view).copied();
            let (from_s, to_s) = (time_s - window_s, time_s + ARRIVAL_MARGIN_S);
            let faulty = self.find_faulty(from_s, to_s, leader);
            let slow_link_count = leader.map_or(0, |leader| {
                self.slow_links
                    .count_links(list_seconds(from_s, to_s), leader)
            });
            let mut blames = Counters::default();
            for reason in observations
                .clone()
                .filter_map(|seen| seen.blame_reasons.get(&view))
            {
                blames.add_count(reason, 1);
            }
            Some(ViewChange {
                view,
                time_s,
                leader,
                is_leader_faulty: leader
                    .map_or(!faulty.is_empty(), |leader| faulty.contains(&leader)),
                is_leader_slow: slow_link_count > 0
                    && slow_link_count + faulty.len() > self.workload.validators / 2,
                faulty_count: faulty.len(),
                blames,
            })
        };
        // An election skips to the winner's view, so view numbers are not consecutive.
        let views = (leaders.range(initial_view.unwrap_or(0)..)).map(|(&view, _)| view);
        // No leader is replaced by the end of an epoch, or by the next one's first election.
        let is_replacement = |&(view, next_view): &(u64, u64)| {
            view / VIEWS_PER_EPOCH == next_view / VIEWS_PER_EPOCH
                && (view == 0 || view % VIEWS_PER_EPOCH != 0)
        };
        (views.clone().zip(views.skip(1)).filter(is_replacement))
            .map_while(|(view, _)| describe_change(view))
            .collect()
    }
}

/// P4: with at most f faulty validators, a leader that is neither among them nor slow stays.
pub fn check_leader_stability(
    changes: &[ViewChange],
    workload: &Workload,
    violations: &mut Violations,
) {
    for change in changes {
        if !change.is_leader_faulty
            && !change.is_leader_slow
            && change.faulty_count <= workload.get_fault_limit()
        {
            let message = format!(
                "view {} ended at {:.1} s although its leader was timely and only {} validators were faulty; blames: {}",
                change.view, change.time_s, change.faulty_count, change.blames
            );
            violations.add_violation("P4", message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host::Observations;
    use crate::workload::tests::build_workload;

    const LEADER: usize = 7;

    /// Returns the violations of a run of 8 validators (f = 3) whose first view ends at 10.5 s.
    /// Each of `late_links` is a second, a sender and a receiver.
    fn check_run(
        faults: &str,
        late_links: &[(usize, usize, usize)],
        slow_peers: &[usize],
    ) -> Vec<String> {
        let workload = build_workload(faults);
        let build_result = |index| ValidatorResult {
            index,
            observations: Observations {
                initial_view: Some(4),
                view_times_s: [(5, 10.5)].into(),
                leaders: [(4, LEADER), (5, 0)].into(),
                blame_reasons: [(4, "silence".to_owned())].into(),
                ..Observations::default()
            },
            ..ValidatorResult::default()
        };
        let mut validators: Vec<_> = (0..workload.validators).map(build_result).collect();
        for &(second, sender, receiver) in late_links {
            let late_senders = &mut validators[receiver].observations.late_senders;
            late_senders.entry(second).or_default().push(sender);
        }
        for &peer in slow_peers {
            validators[peer]
                .observations
                .slow_senders
                .insert(10, vec![LEADER]);
        }
        let schedule = FaultSchedule::new(&workload);
        let history = FaultHistory::new(&workload, &schedule, &validators, BTreeSet::new());
        let changes = history.list_view_changes(&validators.iter().collect::<Vec<_>>());
        assert_eq!(changes.len(), 1);
        let mut violations = Violations::default();
        check_leader_stability(&changes, &workload, &mut violations);
        violations.0
    }

    /// Returns a late link from every other validator to each of `receivers`.
    fn list_late_links(second: usize, receivers: &[usize]) -> Vec<(usize, usize, usize)> {
        let links = receivers
            .iter()
            .flat_map(|&receiver| (0..8).map(move |sender| (second, sender, receiver)));
        links
            .filter(|(_, sender, receiver)| sender != receiver)
            .collect()
    }

    #[test]
    fn replacement_of_a_timely_leader_is_reported_with_up_to_f_faulty() {
        let kill_two = "[[fault]]\nat_s = 1\nkind = 'kill'\nvalidators = [4, 5]";
        for (faults, late_links, expected_count) in [
            ("", Vec::new(), 0),
            ("", vec![(10, LEADER, 2)], 1),
            ("", list_late_links(2, &[LEADER]), 0),
            ("", list_late_links(9, &[0, 1, 2]), 3),
            (kill_two, list_late_links(10, &[1]), 3),
        ] {
            let expected = format!(
                "P4: view 4 ended at 10.5 s although its leader was timely and only {expected_count} validators were faulty; blames: silence 8"
            );
            assert_eq!(check_run(faults, &late_links, &[]), [expected]);
        }
    }

    #[test]
    fn replacement_is_accepted_only_if_the_leader_was_slow_for_a_quorum() {
        assert_eq!(check_run("", &[], &[0, 1, 2, 3]).len(), 1);
        assert_eq!(check_run("", &[], &[0, 1, 2, 3, 4]).len(), 0);
    }

    #[test]
    fn replacement_is_accepted_with_a_faulty_leader_or_more_than_f_faulty() {
        let kill_leader = "[[fault]]\nat_s = 10\nkind = 'kill'\nvalidators = [7]";
        for (faults, late_links) in [
            (kill_leader, Vec::new()),
            ("", list_late_links(10, &[LEADER])),
            ("", list_late_links(9, &[0, 1, 2, 3])),
        ] {
            assert_eq!(check_run(faults, &late_links, &[]), Vec::<String>::new());
        }
    }
}
