//! What Byzantine leaders can cost, and that noise deposes no honest one. `vatrena-simulator leaders`
//! runs the same scenarios with 64 validators.

#[expect(dead_code, reason = "these tests look for no failure")]
mod common;

use std::time::Duration;

use common::{assert_seeds_pass, run_passing_scenario};
use vatrena_simulator::simulation::{
    Behavior, DelaySearch, LeaderStrategy, Mark, Objective, Scenario, measure_outage,
};

const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The first term has started.
const SETTLED_AT: Duration = Duration::from_secs(4);

#[test]
fn leader_that_uses_its_deadlines_keeps_p99_below_600_ms_or_is_replaced() {
    let mut has_stayed = false;
    for (order_delay_ms, acceptance_delay_ms) in
        [(100, 0), (135, 10), (170, 0), (100, 60), (490, 590)]
    {
        let mut scenario = Scenario::create_loaded(0, 7, Duration::from_secs(12));
        scenario.attack.leader_delay = milliseconds(order_delay_ms);
        scenario.attack.release_interval = milliseconds(acceptance_delay_ms);
        let report = run_passing_scenario(&scenario);
        let p99 = report.get_commit_percentile(99, SETTLED_AT, None);
        match report.term_starts.first() {
            Some(&replaced_at) => assert!(replaced_at < SETTLED_AT + milliseconds(2_000)),
            None => assert!(p99 < milliseconds(600), "{p99:?}"),
        }
        has_stayed |= report.term_starts.is_empty();
    }
    assert!(has_stayed);
}

#[test]
fn search_finds_no_sustained_delay_above_600_ms() {
    let scenario = Scenario::create_loaded(0, 3, Duration::from_secs(10));
    let report = DelaySearch::new(scenario, Objective::Sustained)
        .climb(30)
        .report;
    assert!(report.outcome.is_ok(), "{:?}", report.outcome);
    assert!((milliseconds(400)..milliseconds(600)).contains(&report.get_sustained_delay()));
}

#[test]
fn each_leader_that_fails_at_its_deadline_costs_at_most_700_ms() {
    let report = run_passing_scenario(&Scenario {
        leader_strategies: vec![LeaderStrategy::Silent],
        ..Scenario::create_loaded(0, 15, Duration::from_secs(8))
    });
    let starts: Vec<_> = (report.term_starts.iter())
        .filter(|time| **time > SETTLED_AT)
        .collect();
    assert!(starts.len() >= 3, "{starts:?}");
    assert!(
        starts
            .windows(2)
            .all(|pair| *pair[1] - *pair[0] <= milliseconds(700)),
        "{starts:?}"
    );
}

#[test]
fn byzantine_validators_win_their_share_of_the_elections() {
    let (outages, term_counts): (Vec<_>, Vec<_>) =
        (0..60).map(|seed| measure_outage(seed, 7)).unzip();
    let mean = outages.iter().sum::<Duration>() / outages.len() as u32;
    assert!(mean < milliseconds(1_500), "{mean:?}");
    let first_win_count = term_counts.iter().filter(|count| **count == 1).count();
    assert!((20..45).contains(&first_win_count), "{term_counts:?}");
}

#[test]
fn resignations_after_absent_headers_neither_throttle_a_peer_nor_inflate_the_deadlines() {
    assert_seeds_pass(0..2, &[Mark::AbsentHeadersSigned], |seed| Scenario {
        leader_strategies: [
            vec![LeaderStrategy::SignAbsentHeaders; 11],
            vec![LeaderStrategy::Silent],
        ]
        .concat(),
        ..Scenario::create_loaded(seed, 25, Duration::from_secs(5))
    });
}

#[test]
fn noisy_links_and_starved_hosts_depose_no_honest_leader() {
    for (seed, byzantine_count) in [(0, 0), (1, 0), (2, 7)] {
        let scenario = Scenario::create_noisy(seed, 16, byzantine_count, Duration::from_secs(10));
        assert_eq!(run_passing_scenario(&scenario).term_starts, []);
    }
}

#[test]
fn finality_takes_under_a_second_on_loaded_hosts_with_exactly_a_quorum() {
    for seed in 0..8 {
        let mut scenario = Scenario::create_noisy(seed, 32, 15, Duration::from_secs(8));
        scenario.behaviors = vec![Behavior::Silent];
        for commit in run_passing_scenario(&scenario).commits {
            assert!(
                commit.sealed_at < SETTLED_AT || commit.delay < milliseconds(1_000),
                "finality with exactly a quorum took {:?} in seed {seed}",
                commit.delay
            );
        }
    }
}
