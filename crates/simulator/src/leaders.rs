//! The command that measures what Byzantine leaders cost, and what noise does to honest ones.

use std::time::Duration;

use rayon::prelude::*;
use vatrena_simulator::simulation::{
    BatchCommit, DelayProfile, Incident, LeaderStrategy, Scenario, measure_outage, run_scenario,
};

use crate::seeds::{RuleName, RuleSwitches};

/// The first term has started.
const SETTLED_AT: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct LeaderArguments {
    #[arg(long = "validators", default_value_t = 64, value_parser = clap::value_parser!(u16).range(3..=256))]
    validator_count: u16,
    /// Simulated seconds of each sustained attack.
    #[arg(long = "seconds", default_value_t = 12, value_parser = clap::value_parser!(u64).range(6..))]
    duration_s: u64,
    /// Runs in which an honest leader is lost.
    #[arg(long = "outages", default_value_t = 100)]
    outage_count: u64,
    /// Runs of each scenario, with consecutive seeds. `RAYON_NUM_THREADS` limits the threads.
    #[arg(long = "runs", default_value_t = 1)]
    run_count: u64,
    /// Runs only the scenarios whose name contains this text.
    #[arg(long, default_value = "")]
    filter: String,
    /// Rule to remove from those scenarios, to measure what it costs.
    #[arg(long = "remove-rule", value_enum)]
    removed_rule: Option<RuleName>,
    #[command(flatten)]
    switches: RuleSwitches,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

impl LeaderArguments {
    fn list_scenarios(&self) -> Vec<(String, Scenario)> {
        let (count, duration) = (
            usize::from(self.validator_count),
            Duration::from_secs(self.duration_s),
        );
        let loaded = Scenario::create_loaded(self.seed, count, duration);
        let fault_limit = loaded.byzantine_count;
        let mut scenarios = vec![
            (
                "no Byzantine validator".to_owned(),
                Scenario {
                    byzantine_count: 0,
                    ..loaded.clone()
                },
            ),
            (
                "f withhold their votes".to_owned(),
                Scenario {
                    first_byzantine_view: Some(2),
                    ..loaded.clone()
                },
            ),
            (
                "starved hosts, links of 15 ms, f withhold".to_owned(),
                Scenario {
                    delay_profile: DelayProfile::Maximal,
                    max_control_delay: Duration::from_millis(15),
                    ..Scenario::create_noisy(self.seed, count, fault_limit, duration)
                },
            ),
            (
                "noisy hosts".to_owned(),
                Scenario::create_noisy(self.seed, count, 0, duration),
            ),
            (
                "noisy hosts, f withhold and blame".to_owned(),
                Scenario::create_noisy(self.seed, count, fault_limit, duration),
            ),
        ];
        for silent_count in [0, fault_limit] {
            for noise_percent in [40, 80] {
                scenarios.push((
                    format!("main, {silent_count} silent, noise {noise_percent}%"),
                    Scenario::create_main(self.seed, count, silent_count, noise_percent, duration),
                ));
            }
        }
        for (order_delay_ms, acceptance_delay_ms) in [(155, 10), (260, 0), (190, 240), (490, 590)] {
            let mut scenario = loaded.clone();
            scenario.attack.leader_delay = Duration::from_millis(order_delay_ms);
            scenario.attack.release_interval = Duration::from_millis(acceptance_delay_ms);
            scenarios.push((
                format!(
                    "leaders order {order_delay_ms} ms and commit {acceptance_delay_ms} ms late"
                ),
                scenario,
            ));
        }
        scenarios.retain(|(name, _)| name.contains(&self.filter));
        scenarios
    }

    /// Returns whether no run broke a promise.
    pub fn measure_leaders(&self) -> bool {
        let scenarios = self.list_scenarios();
        let results: Vec<_> = (scenarios.par_iter())
            .map(|(name, scenario)| self.measure_scenario(name, scenario))
            .collect();
        if self.outage_count > 0 {
            self.measure_outages();
        }
        !results.contains(&false)
    }

    fn measure_scenario(&self, name: &str, scenario: &Scenario) -> bool {
        let run_seed = |offset| run_scenario(&self.vary_scenario(scenario, offset));
        let reports: Vec<_> = (0..self.run_count).into_par_iter().map(run_seed).collect();
        let format_stage = |get_delay: fn(&BatchCommit) -> Duration| {
            let commits = reports.iter().flat_map(|report| &report.commits);
            let commits = commits.filter(|commit| commit.sealed_at >= SETTLED_AT);
            let mut delays: Vec<_> = commits.map(get_delay).collect();
            delays.sort_unstable();
            let [p50, p99] = [50, 99].map(|percent| {
                (delays.get(delays.len() * percent / 100)).map_or(0, Duration::as_millis)
            });
            format!("{p50} / {p99}")
        };
        let term_starts: Vec<_> = reports.iter().map(|report| &report.term_starts).collect();
        println!(
            "{name}: p50 / p99 in ms: commit {}, of which holding {}, ordering {}, voting {}; terms began at {term_starts:.2?}",
            format_stage(|commit| commit.delay),
            format_stage(|commit| commit.holding_delay),
            format_stage(|commit| commit.proposal_delay.saturating_sub(commit.holding_delay)),
            format_stage(|commit| commit.delay.saturating_sub(commit.proposal_delay)),
        );
        let failures = (reports.iter()).filter_map(|report| report.outcome.as_ref().err());
        failures.inspect(|failure| println!("{failure}")).count() == 0
    }

    /// Prints the longest wait of each incident, on quiet and on noisy hosts.
    pub fn measure_incidents(&self) {
        use LeaderStrategy::{Censor, Equivocate, Silent};
        let count = usize::from(self.validator_count);
        let networks = [
            ("quiet", Scenario::create_loaded(0, count, Duration::ZERO)),
            ("noisy", Scenario::create_noisy(0, count, 0, Duration::ZERO)),
        ];
        let faults = [Incident::Crash, Incident::CrashLeavingQuorum];
        for incident in faults
            .into_iter()
            .chain([Silent, Censor, Equivocate].map(Incident::Attack))
        {
            for (network, base) in &networks {
                let name = format!("{incident:?}, {network}");
                if !name.contains(&self.filter) {
                    continue;
                }
                let mut waits_ms: Vec<_> = (0..self.run_count)
                    .into_par_iter()
                    .map(|offset| {
                        incident
                            .measure_longest_wait(&self.vary_scenario(base, offset))
                            .as_millis()
                    })
                    .collect();
                waits_ms.sort_unstable();
                println!("{name}: longest waits in ms {waits_ms:?}");
            }
        }
    }

    fn vary_scenario(&self, scenario: &Scenario, seed_offset: u64) -> Scenario {
        Scenario {
            seed: self.seed.wrapping_add(seed_offset),
            removed_rules: self.removed_rule.map_or(&[], RuleName::get_rules),
            ..self.switches.apply_switches(scenario.clone())
        }
    }

    fn measure_outages(&self) {
        let (mut outages, term_counts): (Vec<_>, Vec<_>) = (0..self.outage_count)
            .into_par_iter()
            .map(|offset| self.seed.wrapping_add(offset))
            .map(|seed| measure_outage(seed, self.validator_count.into()))
            .unzip();
        outages.sort_unstable();
        println!(
            "{} outages with {} elections: mean {:.2?}, p99 {:.2?}, longest {:.2?}; {} over 5 s",
            outages.len(),
            term_counts.iter().sum::<usize>(),
            outages.iter().sum::<Duration>() / outages.len() as u32,
            outages[outages.len() * 99 / 100],
            outages[outages.len() - 1],
            (outages.iter())
                .filter(|outage| outage.as_secs() >= 5)
                .count(),
        );
    }
}
