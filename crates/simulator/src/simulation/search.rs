//! An adaptive adversary: climbs towards the attack that delays honest payments the most.

use std::time::Duration;

use super::{
    AttackSettings, Behavior, DelayProfile, LeaderStrategy, Report, Scenario, random::Random,
    run_scenario,
};

const EVENTS_PER_STEP: u64 = 250_000;

/// What the search maximizes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Objective {
    /// The longest time to a settlement.
    Longest,
    /// [`Report::get_sustained_delay`].
    Sustained,
}

/// The best attack so far, and its outcome.
#[derive(Debug, Clone)]
pub struct WorstDelay {
    pub scenario: Scenario,
    pub report: Report,
}

impl WorstDelay {
    /// A broken promise outranks every delay.
    pub fn get_score(&self, objective: Objective) -> (bool, Duration) {
        let delay = match objective {
            Objective::Longest => self.report.max_payment_delays.settlement,
            Objective::Sustained => self.report.get_sustained_delay(),
        };
        (self.report.outcome.is_err(), delay)
    }
}

/// Hill climbing over the behaviors, the leaders' strategies, their timings, and the pattern of
/// delays on the control links. Honest validators suffer no fault.
pub struct DelaySearch {
    random: Random,
    objective: Objective,
    worst: WorstDelay,
}

impl DelaySearch {
    pub fn new(scenario: Scenario, objective: Objective) -> Self {
        Self {
            objective,
            random: Random::new(scenario.seed, 2),
            worst: WorstDelay {
                report: run_scenario(&scenario),
                scenario,
            },
        }
    }

    /// Tries `step_count` variations, each of the best attack so far, or stops at a failure. A flood
    /// multiplies a run's cost, so a variation counts once per `EVENTS_PER_STEP` events.
    pub fn climb(mut self, step_count: usize) -> WorstDelay {
        let mut spent_step_count = 0;
        while spent_step_count < step_count as u64 && self.worst.report.outcome.is_ok() {
            let mut scenario = self.worst.scenario.clone();
            for _ in 0..=self.random.draw_below(3) {
                self.vary_attack(&mut scenario);
            }
            let report = run_scenario(&scenario);
            spent_step_count += report.event_count.div_ceil(EVENTS_PER_STEP);
            let candidate = WorstDelay { scenario, report };
            let (has_failed, mut min_delay) = self.worst.get_score(self.objective);
            // A flood that is kept for a chance gain would multiply the cost of every later step.
            if candidate.report.event_count > 2 * self.worst.report.event_count {
                min_delay += min_delay / 10;
            }
            if candidate.get_score(self.objective) >= (has_failed, min_delay) {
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
                let strategies = [&LeaderStrategy::BASIC[..], &LeaderStrategy::SCRIPTED].concat();
                (scenario.leader_strategies).push(random.choose_item(&strategies));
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

/// By then every validator has finished its start-up.
const OUTAGE_START: Duration = Duration::from_millis(2_500);
const MAX_OUTAGE: Duration = Duration::from_secs(60);

/// Returns for how long no payment commits after a term is ended without cause, and how many terms
/// that takes. The lottery is fair, and a Byzantine winner uses its whole deadline and commits nothing.
pub fn measure_outage(seed: u64, validator_count: usize) -> (Duration, usize) {
    let report = run_scenario(&Scenario {
        first_byzantine_view: None,
        behaviors: Vec::new(),
        leader_strategies: vec![LeaderStrategy::Silent],
        batch_interval: Duration::from_millis(50),
        outage_start: Some(OUTAGE_START),
        ..Scenario::create_loaded(seed, validator_count, OUTAGE_START + MAX_OUTAGE)
    });
    assert!(report.outcome.is_ok(), "seed {seed}: {:?}", report.outcome);
    let term_count = (report.term_starts.iter())
        .filter(|time| **time >= OUTAGE_START)
        .count();
    (report.simulated_time - OUTAGE_START, term_count)
}
