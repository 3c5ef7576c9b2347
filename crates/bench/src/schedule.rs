//! The fault schedule: when each fault begins and ends, and which validators it affects.
//!
//! Every host computes the same schedule. Only a target that is a role stays open until it begins.

use std::time::Duration;

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::random::{Stream, create_generator};
use crate::workload::{Behavior, FaultKind, FaultTarget, Role, Workload};

/// Minimum age of the disk image that `rollback_disk` restores, at the time the fault begins.
const ROLLBACK_AGE_S: f64 = 5.0;

/// Time after a fault's end in which its validators still restart and exchange state.
const RECOVERY_MARGIN_S: f64 = 2.0;

/// The parameters of a `slow_cpu` fault.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct CpuLimit {
    pub withheld_percent: f64,
    pub core_count: Option<usize>,
}

/// A fault with absolute times, in seconds from the start of the first phase.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct ScheduledFault {
    pub kind: FaultKind,
    pub behavior: Option<Behavior>,
    pub delay_ms: Option<f64>,
    pub cpu_limit: Option<CpuLimit>,
    #[serde(default)]
    pub except_byzantine: bool,
    pub start_s: f64,
    pub end_s: f64,
    #[serde(default)]
    pub role: Option<Role>,
    /// `None` until `role` is resolved.
    pub validators: Option<Vec<usize>>,
}

impl ScheduledFault {
    pub fn affects_validator(&self, validator: usize) -> bool {
        self.validators.iter().flatten().any(|&v| v == validator)
    }

    /// Returns the additional one-way delay of a `slow_bulk` or `slow_control` fault.
    pub fn get_delay(&self) -> Duration {
        Duration::from_secs_f64(self.delay_ms.unwrap_or(0.0) / 1e3)
    }

    fn overlaps_fault(&self, other: &Self) -> bool {
        self.start_s < other.end_s && other.start_s < self.end_s
    }
}

/// What happens to a fault at an event. At equal times, events run in this order.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Transition {
    End,
    SnapshotDisk,
    Begin,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FaultEvent {
    /// Negative for a disk snapshot that precedes the first phase.
    pub time_s: f64,
    pub transition: Transition,
    pub fault_index: usize,
}

/// The faults of a run, ordered by start time.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(transparent)]
pub struct FaultSchedule {
    pub faults: Vec<ScheduledFault>,
}

impl FaultSchedule {
    /// Builds the schedule. A random target prefers validators without an overlapping fault.
    pub fn new(workload: &Workload) -> Self {
        let run_end_s = workload.get_duration().as_secs_f64();
        let mut faults: Vec<_> = (workload.faults.iter())
            .map(|fault| ScheduledFault {
                kind: fault.kind,
                behavior: fault.behavior,
                delay_ms: fault.delay_ms,
                cpu_limit: fault.withheld_percent.map(|withheld_percent| CpuLimit {
                    withheld_percent,
                    core_count: fault.core_count,
                }),
                except_byzantine: fault.except_byzantine,
                start_s: fault.at_s,
                // A fault that ends when it begins, such as an immediate restart, must begin first.
                end_s: (fault.duration_s.map_or(run_end_s, |d| fault.at_s + d))
                    .max(fault.at_s.next_up()),
                role: match fault.validators {
                    FaultTarget::Role(role) => Some(role),
                    _ => None,
                },
                validators: match &fault.validators {
                    FaultTarget::List(indexes) => Some(indexes.clone()),
                    _ => None,
                },
            })
            .collect();
        for (index, fault) in workload.faults.iter().enumerate() {
            let FaultTarget::Random { random } = fault.validators else {
                continue;
            };
            let mut generator = create_generator(workload.seed, Stream::FaultTarget, index as u64);
            let mut candidates: Vec<_> = (0..workload.validators).collect();
            candidates.shuffle(&mut generator);
            candidates.sort_by_key(|&validator| {
                faults.iter().any(|other| {
                    other.kind != FaultKind::SlowBulk
                        && other.overlaps_fault(&faults[index])
                        && other.affects_validator(validator)
                })
            });
            candidates.truncate(random);
            candidates.sort_unstable();
            faults[index].validators = Some(candidates);
        }
        faults.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        Self { faults }
    }

    /// Resolves the role of the fault at `fault_index`, which begins now under `leader`.
    pub fn resolve_role(&mut self, fault_index: usize, leader: Option<usize>) {
        let (earlier, [fault, ..]) = self.faults.split_at_mut(fault_index) else {
            return;
        };
        match fault.role {
            None => {}
            Some(Role::Leader) => fault.validators = leader.map(|leader| vec![leader]),
            Some(Role::Byzantine) => {
                let byzantine_faults = earlier
                    .iter()
                    .filter(|fault| fault.kind == FaultKind::Byzantine);
                let validators =
                    byzantine_faults.flat_map(|fault| fault.validators.iter().flatten());
                fault.validators = Some(validators.copied().collect());
            }
        }
    }

    /// Returns all events in the order in which they run.
    pub fn list_events(&self) -> Vec<FaultEvent> {
        let mut events = Vec::new();
        for (fault_index, fault) in self.faults.iter().enumerate() {
            let mut push_event = |time_s, transition| {
                events.push(FaultEvent {
                    time_s,
                    transition,
                    fault_index,
                });
            };
            if fault.kind == FaultKind::RollbackDisk {
                push_event(fault.start_s - ROLLBACK_AGE_S, Transition::SnapshotDisk);
            }
            push_event(fault.start_s, Transition::Begin);
            push_event(fault.end_s, Transition::End);
        }
        events.sort_by(|left, right| {
            (left.time_s.total_cmp(&right.time_s)).then(left.transition.cmp(&right.transition))
        });
        events
    }

    /// Returns the faults in force at `time_s`. A validator is removed from a `byzantine` fault
    /// once a later one has begun for it.
    pub fn list_active_faults(&self, time_s: f64) -> Vec<ScheduledFault> {
        let begun_count = self.faults.partition_point(|fault| fault.start_s <= time_s);
        let begun = &self.faults[..begun_count];
        let is_byzantine = |fault: &ScheduledFault| fault.kind == FaultKind::Byzantine;
        let mut active = Vec::new();
        for (index, fault) in begun.iter().enumerate() {
            if time_s >= fault.end_s {
                continue;
            }
            let mut fault = fault.clone();
            if is_byzantine(&fault)
                && let Some(validators) = &mut fault.validators
            {
                validators.retain(|&validator| {
                    !(begun[index + 1..].iter())
                        .any(|later| is_byzantine(later) && later.affects_validator(validator))
                });
            }
            active.push(fault);
        }
        active
    }

    /// Returns whether `validator` counts toward the fault limit at some time in `from_s..to_s`.
    pub fn is_faulty_between(&self, validator: usize, from_s: f64, to_s: f64) -> bool {
        self.faults.iter().any(|fault| {
            fault.kind.counts_as_faulty()
                && fault.affects_validator(validator)
                && fault.start_s < to_s
                && (fault.kind == FaultKind::Byzantine || from_s < fault.end_s + RECOVERY_MARGIN_S)
        })
    }

    /// Returns whether `validator` is Byzantine at any time of the run.
    pub fn is_byzantine(&self, validator: usize) -> bool {
        (self.faults.iter())
            .any(|fault| fault.kind == FaultKind::Byzantine && fault.affects_validator(validator))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::build_workload;

    fn build_schedule(faults: &[&str]) -> FaultSchedule {
        let tables: Vec<_> = (faults.iter())
            .map(|fault| format!("[[fault]]\n{}\n", fault.replace("; ", "\n")))
            .collect();
        FaultSchedule::new(&build_workload(&tables.concat()))
    }

    #[test]
    fn random_target_avoids_overlapping_faults() {
        let schedule = build_schedule(&[
            "at_s = 3; kind = 'kill'; validators = { random = 3 }",
            "at_s = 1; kind = 'pause'; validators = [0, 1, 2, 4, 6]",
        ]);
        assert_eq!(schedule.faults[1].validators, Some(vec![3, 5, 7]));
        assert_eq!(schedule.faults[1].end_s, 20.0);
    }

    #[test]
    fn random_target_spares_validators_with_a_slow_cpu() {
        let schedule = build_schedule(&[
            "at_s = 1; kind = 'slow_cpu'; withheld_percent = 50; validators = [0, 1, 2, 4, 6]",
            "at_s = 3; kind = 'kill'; validators = { random = 3 }",
        ]);
        assert_eq!(schedule.faults[1].validators, Some(vec![3, 5, 7]));
        assert!(!schedule.is_faulty_between(0, 0.0, 20.0));
    }

    #[test]
    fn events_are_ordered_and_rollback_has_an_early_snapshot() {
        let schedule = build_schedule(&[
            "at_s = 2; duration_s = 0; kind = 'rollback_disk'; validators = 'leader'",
        ]);
        let events = schedule.list_events();
        let transitions: Vec<_> = events.iter().map(|event| event.transition).collect();
        let expected = [Transition::SnapshotDisk, Transition::Begin, Transition::End];
        assert_eq!(transitions, expected);
        assert_eq!(events[0].time_s, -3.0);
    }

    #[test]
    fn byzantine_role_includes_a_resolved_leader() {
        let mut schedule = build_schedule(&[
            "at_s = 1; kind = 'byzantine'; behavior = 'flood'; validators = [1]",
            "at_s = 2; kind = 'byzantine'; behavior = 'silent'; validators = 'leader'",
            "at_s = 3; kind = 'kill'; validators = 'byzantine'",
        ]);
        (0..3).for_each(|fault_index| schedule.resolve_role(fault_index, Some(6)));
        assert_eq!(schedule.faults[2].validators, Some(vec![1, 6]));
    }

    #[test]
    fn later_byzantine_fault_replaces_the_behavior() {
        let schedule = build_schedule(&[
            "at_s = 1; kind = 'byzantine'; behavior = 'flood'; validators = [1, 2]",
            "at_s = 5; duration_s = 2; kind = 'byzantine'; behavior = 'silent'; validators = [2]",
        ]);
        let list_validators = |time_s| -> Vec<_> {
            let active = schedule.list_active_faults(time_s).into_iter();
            active.map(|fault| fault.validators.unwrap()).collect()
        };
        assert_eq!(list_validators(2.0), [vec![1, 2]]);
        assert_eq!(list_validators(6.0), [vec![1], vec![2]]);
        assert_eq!(list_validators(8.0), [vec![1]]);
        assert!(schedule.is_faulty_between(2, 30.0, 31.0));
        assert!(!schedule.is_faulty_between(2, 0.0, 0.5));
    }
}
