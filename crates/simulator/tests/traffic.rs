//! Clients, admission and the bulk plane in a closed loop, on links of 2.2 times the normal load.

use std::time::Duration;

use rayon::{ThreadPoolBuilder, prelude::*};
use vatrena_load_control::simulation::{LoadReport, OfferedLoad};
use vatrena_simulator::simulation::{Behavior, TrafficFault, TrafficScenario};

const RATE: f64 = 2_000.0;
const PAYMENT_BYTES: usize = 2_048;
const LINK_RATIO: f64 = 2.2;

/// Three of seven validators have the fault from the second second on.
fn run_traffic(rates: Vec<f64>, fault: TrafficFault, seed: u64) -> LoadReport {
    let scenario = TrafficScenario {
        seed,
        validator_count: 7,
        load: OfferedLoad { rates, skew: 0.5 },
        payment_bytes: PAYMENT_BYTES,
        link_bytes_per_second: LINK_RATIO * RATE * PAYMENT_BYTES as f64,
        fault,
        fault_time: Duration::from_secs(1),
    };
    let report = scenario.run_traffic();
    println!("{:?}: {report}", scenario.fault);
    assert_eq!(report.failure, None);
    assert!(report.load.get_duplicate_fraction() <= 0.05);
    report.load
}

/// Returns the p99 of commits once the fault has lasted 4 s.
fn measure_fault(fault: TrafficFault, seed: u64) -> u32 {
    let report = run_traffic(vec![RATE; 9], fault, seed);
    assert!(report.get_longest_wait_ms() <= 1_500);
    assert!(report.get_settlement_p99_ms(5..9) <= 800);
    report.get_commit_p99_ms(5..9)
}

fn create_withholding_fault() -> TrafficFault {
    TrafficFault::Byzantine(vec![Behavior::WithholdBody, Behavior::FalseAck])
}

#[test]
fn byzantine_validators_cost_little_more_than_crashed_ones() {
    let crash_p99_ms = measure_fault(TrafficFault::Crash, 0);
    for (fault, seed) in [
        (TrafficFault::Censor, 0),
        (TrafficFault::Byzantine(vec![Behavior::Silent]), 0),
        (create_withholding_fault(), 0),
        // In these seeds, honest validators lose their clients, and so their credit at the only holder.
        (create_withholding_fault(), 2),
        (create_withholding_fault(), 6),
    ] {
        assert!(2 * measure_fault(fault, seed) <= 3 * crash_p99_ms);
    }
}

#[test]
fn withholding_costs_little_more_than_a_crash_in_every_seed() {
    let crash_p99_ms = measure_fault(TrafficFault::Crash, 0);
    let check_seed = |seed| {
        let report = run_traffic(vec![RATE; 9], create_withholding_fault(), seed);
        let p99_ms = report.get_commit_p99_ms(5..9);
        assert!(
            2 * p99_ms <= 3 * crash_p99_ms,
            "withholding delays commits in seed {seed}: {p99_ms} ms against {crash_p99_ms} ms"
        );
    };
    let pool = ThreadPoolBuilder::new().num_threads(4).build().unwrap();
    pool.install(|| (4..36).into_par_iter().for_each(check_seed));
}

#[test]
fn load_beyond_the_links_keeps_goodput_and_is_over_within_seconds() {
    let link_rate = LINK_RATIO * RATE;
    let rates = [vec![RATE; 2], vec![1.2 * link_rate; 5], vec![RATE; 7]].concat();
    let report = run_traffic(rates, TrafficFault::None, 0);
    assert!(report.refusal_count > 0);
    assert!((3..7).all(|second| report.get_goodput(second) >= 0.8 * link_rate));
    let goodputs: Vec<_> = (3..9).map(|second| report.get_goodput(second)).collect();
    assert!(goodputs.iter().sum::<f64>() >= 0.8 * link_rate * goodputs.len() as f64);
    assert!(goodputs.iter().all(|&goodput| goodput >= 0.7 * link_rate));
    assert!(2 * report.get_commit_p99_ms(12..14) <= 3 * report.get_commit_p99_ms(1..2));
}

/// See `journal/bugs/bug-full-relays-shed-copies-under-overload.md`.
#[test]
#[should_panic(expected = "goodput is below 80% of the link rate")]
fn load_beyond_the_links_keeps_goodput_in_every_seed() {
    let link_rate = LINK_RATIO * RATE;
    let rates = [vec![RATE; 2], vec![1.2 * link_rate; 5], vec![RATE; 7]].concat();
    let check_seed = |seed| {
        let report = run_traffic(rates.clone(), TrafficFault::None, seed);
        let goodputs: Vec<_> = (3..7).map(|second| report.get_goodput(second)).collect();
        assert!(
            goodputs.iter().all(|&goodput| goodput >= 0.8 * link_rate),
            "goodput is below 80% of the link rate {link_rate:.0} in seed {seed}: {goodputs:?}"
        );
    };
    let pool = ThreadPoolBuilder::new().num_threads(4).build().unwrap();
    pool.install(|| (0..16).into_par_iter().for_each(check_seed));
}
