//! The commands that measure the worst case: of a payment's delay, and of an iteration's CPU time.

use std::{num::NonZeroUsize, time::Duration};

use vatrena_simulator::simulation::{
    CpuModel, DelaySearch, Mark, Objective, Scenario, WorstDelay, run_scenario,
};

/// Returns a run time whose second half follows the start-up and f Byzantine leaders that fail.
fn get_sustained_run_time(validator_count: usize) -> Duration {
    let fault_limit = (validator_count as u32 - 1) / 2;
    2 * (Duration::from_millis(2_500) + Duration::from_millis(700) * fault_limit)
}

#[derive(clap::Args)]
pub struct SearchArguments {
    /// Committee size n, of which f are Byzantine and lead the first views.
    #[arg(long = "validators", default_value_t = 7, value_parser = clap::value_parser!(u16).range(3..=256))]
    validator_count: u16,
    /// Variations that each climb tries. A long run counts as several.
    #[arg(long = "steps", default_value_t = 300)]
    step_count: usize,
    /// Independent climbs, each on a thread of its own.
    #[arg(long = "climbs", default_value = "4")]
    climb_count: NonZeroUsize,
    #[arg(long, value_enum, default_value = "longest")]
    objective: Objective,
    /// Of the first climb.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

impl SearchArguments {
    /// Returns whether no attack broke a promise.
    pub fn search_delays(&self) -> bool {
        let validator_count = usize::from(self.validator_count);
        let climb = |index: usize| {
            let seed = self.seed.wrapping_add(index as u64);
            let scenario = match self.objective {
                Objective::Longest => {
                    Scenario::create_default(seed, validator_count, (validator_count - 1) / 2)
                }
                Objective::Sustained => Scenario::create_loaded(
                    seed,
                    validator_count,
                    get_sustained_run_time(validator_count),
                ),
            };
            DelaySearch::new(scenario, self.objective).climb(self.step_count)
        };
        let results: Vec<_> = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..self.climb_count.get())
                .map(|index| scope.spawn(move || climb(index)))
                .collect();
            (threads
                .into_iter()
                .map(|thread| thread.join().expect("no simulation panics")))
            .collect()
        });
        for WorstDelay { scenario, report } in &results {
            let delays = report.max_payment_delays;
            println!(
                "commit {:.2?}, settlement {:.2?}, sustained {:.2?}: {:?}, {:?}",
                delays.commit,
                delays.settlement,
                report.get_sustained_delay(),
                scenario.leader_strategies,
                scenario.behaviors
            );
        }
        let worst = (results
            .iter()
            .max_by_key(|result| result.get_score(self.objective)))
        .expect("there is a climb");
        println!(
            "worst: {:?}\n{:?}",
            worst.report.max_payment_delays, worst.scenario
        );
        (worst.report.outcome.as_ref())
            .inspect_err(|failure| println!("{failure}"))
            .is_ok()
    }
}

#[derive(clap::Args)]
pub struct CpuArguments {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Simulated seconds.
    #[arg(long = "seconds", default_value_t = 4)]
    duration_s: u64,
}

impl CpuArguments {
    /// Returns whether all runs kept every promise, and every iteration within Δ/5.
    pub fn measure_iterations(&self) -> bool {
        let scenarios =
            Scenario::combine_attacks(self.seed, 64, Duration::from_secs(self.duration_s));
        let models = [CpuModel::Counted { slowdown: 1 }, CpuModel::Measured];
        std::thread::scope(|scope| {
            let mut threads = Vec::new();
            for (leaders, scenario) in ["Byzantine", "honest"].into_iter().zip(&scenarios) {
                for cpu_model in models {
                    let scenario = Scenario {
                        cpu_model,
                        ..scenario.clone()
                    };
                    threads.push(scope.spawn(move || report_cpu_time(leaders, &scenario)));
                }
            }
            (threads.into_iter()).fold(true, |has_passed, thread| {
                has_passed & thread.join().expect("no simulation panics")
            })
        })
    }
}

fn report_cpu_time(leaders: &str, scenario: &Scenario) -> bool {
    let (report, limit) = (run_scenario(scenario), scenario.get_delta() / 5);
    println!(
        "{leaders} leaders, {:?}: longest iteration {:.2?} of {limit:?}, busiest thread {:.0}%; {} blocks, {} view changes",
        scenario.cpu_model,
        report.max_iteration_time,
        100.0
            * report
                .max_control_cpu_time
                .div_duration_f64(report.simulated_time),
        report.committed_height,
        report.coverage.get_count(Mark::ViewChanged),
    );
    let outcome = report.outcome.inspect_err(|failure| println!("{failure}"));
    outcome.is_ok() && report.max_iteration_time <= limit
}
