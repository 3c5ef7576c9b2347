//! Runs each seed in a process of its own, and summarizes the reports.

use std::{
    collections::BTreeMap,
    fs::File,
    os::{fd::AsRawFd as _, unix::process::CommandExt as _},
    process::{Command, ExitCode},
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result};
use clap::ValueEnum as _;
use rayon::prelude::*;
use rustix::fs::{MemfdFlags, memfd_create};
use vatrena_simulated_kernel::remove_entropy_sources;

use crate::{Arguments, report::Report};

pub fn run_seeds(arguments: &Arguments) -> Result<ExitCode> {
    let (started_at, program) = (Instant::now(), copy_program()?);
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(arguments.job_count.unwrap_or(0))
        .build()?;
    let seeds = (0..arguments.seed_count).map(|offset| arguments.first_seed.wrapping_add(offset));
    let runs = seeds
        .par_bridge()
        .map(|seed| run_child(&program, seed, arguments));
    let reports: Vec<Report> = pool.install(|| runs.collect::<Result<_>>())?;
    if arguments.prints_coverage {
        let mut seed_counts = BTreeMap::<&str, u64>::new();
        for message in reports.iter().flat_map(|report| &report.messages) {
            *seed_counts.entry(message).or_default() += 1;
        }
        for (message, seed_count) in seed_counts {
            println!("{seed_count:>8} {message}");
        }
    }
    let failure_count = reports
        .iter()
        .filter(|report| report.failure.is_some())
        .count();
    let simulated_time: Duration = reports.iter().map(|report| report.simulated_time).sum();
    println!(
        "{} seeds passed, {failure_count} failed; {simulated_time:.0?} of simulated time in {:.1?}",
        reports.len() - failure_count,
        started_at.elapsed()
    );
    Ok(ExitCode::from(u8::from(failure_count > 0)))
}

/// Returns a copy of this program in memory. Its path would otherwise affect the heap addresses of a run.
fn copy_program() -> Result<File> {
    let mut copy = File::from(memfd_create(env!("CARGO_PKG_NAME"), MemfdFlags::CLOEXEC)?);
    std::io::copy(&mut File::open("/proc/self/exe")?, &mut copy)?;
    Ok(copy)
}

fn run_child(program: &File, seed: u64, arguments: &Arguments) -> Result<Report> {
    let (scenario, is_traced) = (
        arguments
            .scenario
            .to_possible_value()
            .expect("no scenario is hidden"),
        arguments.is_traced,
    );
    let output = remove_entropy_sources(&mut Command::new(format!(
        "/proc/self/fd/{}",
        program.as_raw_fd()
    )))
    .arg0(env!("CARGO_PKG_NAME"))
    .args([
        "--child",
        "--scenario",
        scenario.get_name(),
        "--first-seed",
        &seed.to_string(),
    ])
    .output()
    .context("cannot start a process without address randomization")?;
    let log = String::from_utf8_lossy(&output.stderr);
    if is_traced {
        print!("{log}");
    }
    let report = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| Report {
        failure: Some(format!(
            "{} after: {}",
            output.status,
            log.lines()
                .find(|line| line.contains("panicked"))
                .or(log.lines().last())
                .unwrap_or_default()
        )),
        ..Report::default()
    });
    match &report.failure {
        Some(failure) => println!(
            "seed {seed} failed at {:.3?}: {failure}",
            report.simulated_time
        ),
        None if is_traced => println!(
            "seed {seed} has the trace digest {:016x}",
            report.trace_digest
        ),
        None => {}
    }
    Ok(report)
}
