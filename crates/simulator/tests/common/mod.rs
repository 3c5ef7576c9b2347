//! Runs the scenarios of a range of seeds on a few threads.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering},
};

use vatrena_simulator::simulation::{Coverage, Failure, Mark, Report, Scenario, run_scenario};

const THREAD_COUNT: u64 = 4;

/// Returns the results of `run` for interleaved parts of `seeds`.
fn run_in_parallel<T: Send>(
    seeds: Range<u64>,
    run: impl Fn(std::iter::StepBy<Range<u64>>) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let spawn_thread = |offset| {
            let (run, seeds) = (&run, seeds.start + offset..seeds.end);
            scope.spawn(move || run(seeds.step_by(THREAD_COUNT as usize)))
        };
        let threads: Vec<_> = (0..THREAD_COUNT).map(spawn_thread).collect();
        (threads.into_iter().map(|thread| thread.join().unwrap())).collect()
    })
}

pub fn run_passing_scenario(scenario: &Scenario) -> Report {
    let report = run_scenario(scenario);
    if let Err(failure) = &report.outcome {
        panic!("at {:?}: {failure}\n{scenario:?}", report.simulated_time);
    }
    report
}

/// Runs the scenario of each seed, and asserts that all pass and that each of `marks` occurs.
pub fn assert_seeds_pass(
    seeds: Range<u64>,
    marks: &[Mark],
    build: impl Fn(u64) -> Scenario + Sync,
) {
    let mut coverage = Coverage::default();
    let run_seeds = |seeds: std::iter::StepBy<_>| {
        seeds
            .map(|seed| run_passing_scenario(&build(seed)))
            .collect::<Vec<_>>()
    };
    for report in run_in_parallel(seeds, run_seeds).iter().flatten() {
        coverage.add_coverage(&report.coverage);
    }
    for &mark in marks {
        assert_ne!(coverage.get_count(mark), 0, "{mark:?} never occurred");
    }
}

/// Returns whether the scenario of some seed ends with an expected report.
pub fn find_report(
    seeds: Range<u64>,
    build: impl Fn(u64) -> Scenario + Sync,
    is_expected: impl Fn(&Report) -> bool + Sync,
) -> bool {
    let is_found = AtomicBool::new(false);
    run_in_parallel(seeds, |seeds| {
        for seed in seeds.take_while(|_| !is_found.load(Ordering::Relaxed)) {
            is_found.fetch_or(is_expected(&run_scenario(&build(seed))), Ordering::Relaxed);
        }
    });
    is_found.into_inner()
}

pub fn find_failure(
    seeds: Range<u64>,
    build: impl Fn(u64) -> Scenario + Sync,
    is_expected: fn(&Failure) -> bool,
) -> bool {
    find_report(seeds, build, |report| {
        report.outcome.as_ref().is_err_and(is_expected)
    })
}
