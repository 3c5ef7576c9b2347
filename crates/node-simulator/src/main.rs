//! Runs whole nodes and their clients on the simulated kernel, under seeded faults, and checks the history.
//! `README.md` of this crate describes what it models and checks.
//!
//! The kernel also answers `getrandom`, so the thread-local generators of `rand` follow from the seed.

mod changes;
mod checker;
mod clients;
mod cluster;
mod faults;
mod history;
mod holding_probe;
mod inspection;
mod network;
mod node_process;
mod report;
mod run;
mod scenarios;
mod seeds;
mod store_volume;
mod votes;
mod wal_damage;

use std::process::ExitCode;

use clap::Parser;

/// Simulates whole nodes and their clients under faults. Exits with 1 if a seed violates a promise.
#[derive(Parser)]
struct Arguments {
    #[arg(long, value_enum, default_value_t)]
    scenario: scenarios::Scenario,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Number of consecutive seeds.
    #[arg(long = "seeds", default_value_t = 1)]
    seed_count: u64,
    /// Number of seeds that run at a time. Default: the number of cores.
    #[arg(long = "jobs")]
    job_count: Option<usize>,
    /// Prints the faults and the logs of every node.
    #[arg(long = "trace")]
    is_traced: bool,
    /// Prints in how many seeds each fault and each log message occurred.
    #[arg(long = "coverage")]
    prints_coverage: bool,
    /// Runs the first seed in this process.
    #[arg(long = "child", hide = true)]
    is_child: bool,
}

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    if arguments.is_child {
        report::exit_with_report(run::run_seed(arguments.scenario, arguments.first_seed));
    }
    seeds::run_seeds(&arguments)
}
