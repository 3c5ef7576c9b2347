//! One fault of the leader in a loaded network, and the longest wait that it causes.

use std::time::Duration;

use super::{Behavior, LeaderStrategy, Scenario, World, run_scenario};

const INCIDENT_TIME: Duration = Duration::from_secs(4);
const OBSERVATION_TIME: Duration = Duration::from_millis(3_500);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Incident {
    /// The leader's process dies.
    Crash,
    /// The same, while f - 1 validators withhold their votes.
    CrashLeavingQuorum,
    /// A Byzantine leader begins this strategy. The other f - 1 withhold their votes, and lose the election.
    Attack(LeaderStrategy),
}

impl Incident {
    /// Returns the longest time from the sealing of a batch to its commit, on the network of `base`.
    pub fn measure_longest_wait(self, base: &Scenario) -> Duration {
        let fault_limit = (base.validator_count - 1) / 2;
        let (byzantine_count, strategy) = match self {
            Self::CrashLeavingQuorum => (fault_limit - 1, LeaderStrategy::Genuine),
            Self::Attack(strategy) => (fault_limit, strategy),
            Self::Crash => (0, LeaderStrategy::Genuine),
        };
        let time = INCIDENT_TIME + Duration::from_millis(base.seed % 8 * 7);
        let report = run_scenario(&Scenario {
            byzantine_count,
            // The last of f leaders from this view on also leads the first term.
            first_byzantine_view: Some((base.validator_count + 2 - fault_limit) as u64),
            behaviors: vec![Behavior::Silent],
            leader_strategies: vec![strategy],
            incident: Some((time, self)),
            fault_period: time + OBSERVATION_TIME,
            time_limit: Some(time + OBSERVATION_TIME),
            ..base.clone()
        });
        assert_eq!(report.outcome, Ok(Duration::ZERO), "seed {}", base.seed);
        let commits = report.commits.iter();
        let delays = commits
            .filter(|commit| commit.sealed_at + commit.delay > time)
            .map(|commit| commit.delay);
        let has_resumed = (report.commits.last().zip(report.term_starts.first()))
            .is_some_and(|(commit, term_start)| commit.sealed_at > *term_start);
        delays
            .max()
            .filter(|_| has_resumed)
            .unwrap_or(OBSERVATION_TIME)
    }
}

impl World {
    pub(super) fn awaits_incident(&self) -> bool {
        self.scenario
            .incident
            .is_some_and(|(time, _)| self.now < time)
    }

    pub(super) fn start_incident(&mut self, incident: Incident) {
        let view = self.checker.highest_view;
        let host = self.committee.get_leader(view).into();
        match incident {
            Incident::Crash | Incident::CrashLeavingQuorum => {
                self.restart_host(host, 2 * OBSERVATION_TIME);
            }
            Incident::Attack(_) => self.start_leader_strategy(view),
        }
    }
}
