//! Command line of the simulator and the model checker.

mod attacks;
mod leaders;
mod packets;
mod seeds;
mod traffic;

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use vatrena_simulator::model::{ModelConfig, check_model};

/// Searches for violations of the Vatrena protocol's promises. Exits with 1 on finding one.
#[derive(Parser)]
enum Command {
    /// Runs the real state machines against a seeded adversary.
    Run(seeds::SeedArguments),
    /// Searches for the attack that delays honest payments the most.
    Search(attacks::SearchArguments),
    /// Measures the delays under the worst known leaders, and on noisy hosts.
    Leaders(leaders::LeaderArguments),
    /// Measures the longest wait when the leader crashes or begins an attack.
    Incidents(leaders::LeaderArguments),
    /// Reports the longest iteration of a control thread among 64 validators under all attacks, by
    /// the cost model and by this thread's CPU time.
    Cpu(attacks::CpuArguments),
    /// Runs clients, admission and links of limited capacity in a closed loop, and prints each second.
    Traffic(traffic::TrafficArguments),
    /// Counts the control messages and writes of the main job, without faults and with f silent validators.
    Packets(packets::PacketArguments),
    /// Visits every state of an abstract model of the consensus rules.
    Model(ModelConfig),
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Run(arguments) => ExitCode::from(u8::from(!arguments.run_seeds())),
        Command::Search(arguments) => ExitCode::from(u8::from(!arguments.search_delays())),
        Command::Leaders(arguments) => ExitCode::from(u8::from(!arguments.measure_leaders())),
        Command::Incidents(arguments) => {
            arguments.measure_incidents();
            ExitCode::SUCCESS
        }
        Command::Cpu(arguments) => ExitCode::from(u8::from(!arguments.measure_iterations())),
        Command::Traffic(arguments) => ExitCode::from(u8::from(!arguments.run_traffic())),
        Command::Packets(arguments) => ExitCode::from(u8::from(!arguments.count_packets())),
        Command::Model(config) => run_model(&config),
    }
}

fn run_model(config: &ModelConfig) -> ExitCode {
    let started_at = Instant::now();
    let report = match check_model(config) {
        Ok(report) => report,
        Err(error) => {
            eprintln!("error: {error}");
            return ExitCode::from(2);
        }
    };
    for line in report.fork_trace.iter().flatten() {
        println!("  {line}");
    }
    let (verdict, exit_code) = match report.fork_trace {
        Some(_) => ("FORK", ExitCode::FAILURE),
        None => ("no fork", ExitCode::SUCCESS),
    };
    println!(
        "{config}: {verdict}, {} states, {:.1} s",
        report.state_count,
        started_at.elapsed().as_secs_f64()
    );
    exit_code
}
