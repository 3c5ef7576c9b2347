//! The `packets` command.

use std::time::Duration;

use rayon::prelude::*;
use vatrena_simulator::simulation::{ControlTraffic, Report, Scenario, run_scenario};

use crate::seeds::RuleSwitches;

/// The defaults are those of `workloads/main.toml`.
#[derive(clap::Args)]
pub struct PacketArguments {
    #[arg(long = "validators", default_value_t = 64, value_parser = clap::value_parser!(u16).range(3..=256))]
    validator_count: u16,
    #[arg(long = "seconds", default_value_t = 8, value_parser = clap::value_parser!(u64).range(6..))]
    duration_s: u64,
    /// Scales the control delays, whose median is 17 ms at 100.
    #[arg(long, default_value_t = 25)]
    noise_percent: u32,
    /// Of every eight hosts, this many lose 25 to 50% of their CPU time.
    #[arg(long, default_value_t = 0)]
    starved_eighths: usize,
    #[command(flatten)]
    switches: RuleSwitches,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

impl PacketArguments {
    /// Returns whether no run broke a promise.
    pub fn count_packets(&self) -> bool {
        let count = usize::from(self.validator_count);
        let duration = Duration::from_secs(self.duration_s);
        let silent_counts = [0, (count - 1) / 2];
        let run_case = |silent_count| {
            run_scenario(&self.switches.apply_switches(Scenario {
                starved_eighths: self.starved_eighths,
                lazy_delay: Duration::from_millis(30),
                batch_interval: Duration::from_millis(28) / count as u32,
                ..Scenario::create_main(
                    self.seed,
                    count,
                    silent_count,
                    self.noise_percent,
                    duration,
                )
            }))
        };
        let reports: Vec<_> = silent_counts.into_par_iter().map(run_case).collect();
        for (silent_count, report) in silent_counts.into_iter().zip(&reports) {
            println!("{silent_count} of {count} silent: {:?}", report.outcome);
            print_rates(report, count - silent_count);
        }
        reports.iter().all(|report| report.outcome.is_ok())
    }
}

/// Prints what the mean honest validator sends to the other honest ones in a second.
fn print_rates(report: &Report, honest_count: usize) {
    let (traffic, start) = (&report.control_traffic, ControlTraffic::START_TIME);
    let divisor = honest_count as f64 * report.simulated_time.saturating_sub(start).as_secs_f64();
    let print_row = |name: &str, count: u64, size_bytes: u64| {
        let (rate, kilobytes) = (count as f64 / divisor, size_bytes as f64 / divisor / 1e3);
        println!("  {name:<22} {rate:>7.0} {kilobytes:>7.0} kB");
    };
    let messages = &traffic.messages.0;
    for (name, entry) in messages {
        print_row(name, entry.count, entry.size_bytes);
    }
    let size_bytes = messages.values().map(|entry| entry.size_bytes).sum();
    let message_count = messages.values().map(|entry| entry.count).sum();
    print_row("all messages", message_count, size_bytes);
    print_row("writes", traffic.write_count, size_bytes);
    let [p50, p99] = [50, 99].map(|percent| report.get_commit_percentile(percent, start, None));
    let commits = (report.commits.iter()).filter(|commit| commit.sealed_at >= start);
    let voting_delays = commits.map(|commit| commit.delay.saturating_sub(commit.proposal_delay));
    let voting_delay =
        voting_delays.clone().sum::<Duration>() / voting_delays.count().max(1) as u32;
    println!(
        "  {:.0} iterations; commit p50 {p50:.1?}, p99 {p99:.1?}; mean from the proposal {voting_delay:.1?}",
        traffic.iteration_count as f64 / divisor
    );
}
