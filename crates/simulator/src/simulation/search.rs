//! An adaptive adversary: climbs towards the attack that delays an honest payment the longest.

use std::time::Duration;

use super::{
    AttackSettings, Behavior, DelayProfile, LeaderStrategy, Report, Scenario, random::Random,
    run_scenario,
};

/// The best attack so far, and its outcome.
#[derive(Debug, Clone)]
pub struct WorstDelay {
    pub scenario: Scenario,
    pub report: Report,
}

impl WorstDelay {
    /// A broken promise outranks every delay.
    pub fn get_score(&self) -> (bool, Duration) {
        (
            self.report.outcome.is_err(),
            self.report.max_payment_delays.settlement,
        )
    }
}

/// Hill climbing over the behaviors, the leaders' strategies, their timings, and the pattern of
/// delays on the control links. Honest validators suffer no fault.
pub struct DelaySearch {
    random: Random,
    worst: WorstDelay,
}

impl DelaySearch {
    pub fn new(scenario: Scenario) -> Self {
        Self {
            random: Random::new(scenario.seed, 2),
            worst: WorstDelay {
                report: run_scenario(&scenario),
                scenario,
            },
        }
    }

    /// Tries `step_count` variations, each of the best attack so far, or stops at a failure.
    pub fn climb(mut self, step_count: usize) -> WorstDelay {
        for _ in 0..step_count {
            if self.worst.report.outcome.is_err() {
                break;
            }
            let mut scenario = self.worst.scenario.clone();
            for _ in 0..=self.random.draw_below(3) {
                self.vary_attack(&mut scenario);
            }
            let report = run_scenario(&scenario);
            let candidate = WorstDelay { scenario, report };
            if candidate.get_score() >= self.worst.get_score() {
                self.worst = candidate;
            }
        }
        self.worst
    }

    fn vary_attack(&mut self, scenario: &mut Scenario) {
        let random = &mut self.random;
        let honest_count = scenario.validator_count - scenario.byzantine_count;
        let fresh = AttackSettings::generate(honest_count, scenario.get_delta(), random);
        // A timing is best just short of a timeout, so it moves in steps of every size.
        let mut vary_timing = |timing: &mut Duration, fresh: Duration| {
            let step = random.draw_scaled_duration(*timing, 5);
            *timing = random.choose_item(&[fresh, *timing + step, *timing + step, *timing - step]);
        };
        let mut attack = scenario.attack;
        vary_timing(&mut attack.leader_delay, fresh.leader_delay);
        vary_timing(&mut attack.release_interval, fresh.release_interval);
        match random.draw_below(12) {
            0 | 1 => scenario.attack.leader_delay = attack.leader_delay,
            2 => scenario.attack.release_interval = attack.release_interval,
            3 => scenario.attack.victim_count = fresh.victim_count,
            4 => {
                scenario.attack = AttackSettings {
                    edge_percent: fresh.edge_percent,
                    flood_frame_count: fresh.flood_frame_count,
                    hoard_depth: fresh.hoard_depth,
                    ..scenario.attack
                };
            }
            5..8 => {
                let behavior = random.choose_item(&Behavior::ALL);
                match scenario
                    .behaviors
                    .iter()
                    .position(|&known| known == behavior)
                {
                    Some(index) => _ = scenario.behaviors.remove(index),
                    None => scenario.behaviors.push(behavior),
                }
            }
            8 | 9 => {
                scenario.leader_strategies.truncate(random.draw_index(2));
                (scenario.leader_strategies).push(random.choose_item(&LeaderStrategy::ALL));
            }
            10 => {
                use DelayProfile::*;
                scenario.delay_profile =
                    random.choose_item(&[Fast, Uniform, Extreme, Maximal, Grouped]);
            }
            _ => scenario.seed = random.draw_below(u64::MAX),
        }
    }
}
