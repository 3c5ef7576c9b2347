//! A fixed set of seeds, and scenarios that each aim at one promise or one known failure.

mod common;

use std::time::Duration;

use common::{assert_seeds_pass, find_failure, find_report, run_passing_scenario};
use vatrena_consensus::RemovedRule;
use vatrena_simulator::simulation::{
    Behavior, DelayProfile, Failure, FaultKind, FaultModel, LeaderStrategy, Mark, Report, Scenario,
    run_scenario,
};
use vatrena_types::Parameters;

/// Returns a scenario without faults or behaviors. The seed still selects delays and parameters.
fn build_scenario(seed: u64, validator_count: usize, byzantine_count: usize) -> Scenario {
    let scenario = Scenario::generate(seed);
    Scenario {
        validator_count,
        byzantine_count,
        link_bytes_per_second: 1e8,
        transactions_per_batch: 1,
        fault_model: FaultModel::Hybrid,
        fault_kinds: Vec::new(),
        fault_interval: 4 * scenario.get_delta(),
        fault_period: 100 * scenario.get_delta(),
        reactive_fault_percent: 3,
        reactive_stall_percent: 0,
        max_control_delay: scenario.get_delta() * 4 / 5,
        slow_link_delay: Duration::ZERO,
        quorum_outage: None,
        behaviors: Vec::new(),
        leader_strategies: vec![LeaderStrategy::Genuine],
        ..scenario
    }
}

/// Returns a scenario in which f Byzantine validators lead most views, and time their certificates.
fn build_forking_scenario(seed: u64, validator_count: usize) -> Scenario {
    let scenario = build_scenario(seed, validator_count, (validator_count - 1) / 2);
    Scenario {
        fault_kinds: vec![FaultKind::ForcedViewChange],
        fault_interval: 8 * scenario.get_delta(),
        max_control_delay: scenario.get_delta(),
        behaviors: vec![Behavior::TimeCertificates],
        leader_strategies: vec![LeaderStrategy::Equivocate],
        ..scenario
    }
}

/// A seed that was found before voter sets existed takes the same path only without them.
fn run_regression_scenario(mut scenario: Scenario) {
    for has_voter_sets in [false, true] {
        scenario.has_voter_sets = has_voter_sets;
        run_passing_scenario(&scenario);
    }
}

fn finds_fork(build: impl Fn(u64) -> Scenario + Sync) -> bool {
    let build_filtered = |seed| Scenario {
        failure_filter: |failure| matches!(failure, Failure::Fork(..) | Failure::NoProgress { .. }),
        ..build(seed)
    };
    find_failure(0..900, build_filtered, |failure| {
        matches!(failure, Failure::Fork(..))
    })
}

#[test]
fn generated_scenarios_pass_and_take_the_rare_paths() {
    let mut marks = FaultKind::ALL.map(Mark::FaultInjected).to_vec();
    marks.extend([
        Mark::RivalBlocksSigned,
        Mark::ForgedBlockCommitted,
        Mark::VoterSetCertified,
        Mark::EquivocationDetected,
        Mark::CensorshipBlamed,
        Mark::ByzantineMuted,
        Mark::WalRewritten,
        Mark::HeaderRecoveredFromWal,
        Mark::LaneForked,
        Mark::BatchFetched,
        Mark::BatchRejected,
        Mark::HeaderFetched,
        Mark::StalledBetweenWrites,
        Mark::StallClosedConnections,
        Mark::RecoveryStarted,
        Mark::QueueItemDropped,
        Mark::ByzantineThrottled,
    ]);
    assert_seeds_pass(0..600, &marks, Scenario::generate);
}

/// A fetch window of one request would starve a validator on these links.
#[test]
fn catch_up_completes_on_narrow_links() {
    assert_seeds_pass(0..20, &[Mark::BatchFetched], |seed| Scenario {
        link_bytes_per_second: 2e5,
        transactions_per_batch: 16,
        has_final_load: false,
        fault_kinds: vec![FaultKind::EmptyDisk, FaultKind::Partition],
        ..build_scenario(seed, 5, 0)
    });
}

#[test]
fn generated_scenarios_pass_without_voter_sets() {
    assert_seeds_pass(0..600, &[Mark::ForgedBlockCommitted], |seed| Scenario {
        has_voter_sets: false,
        ..Scenario::generate(seed)
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        let scenario = Scenario::generate(seed);
        assert_eq!(run_scenario(&scenario), run_scenario(&scenario));
    }
}

#[test]
fn removing_a_safety_rule_forks() {
    use RemovedRule::*;
    for removed_rules in [&[CommitWait], &[ViewChangeWait], &[Lock], &[LockFirst]] {
        let has_fork = finds_fork(|seed| Scenario {
            removed_rules,
            delay_profile: DelayProfile::Maximal,
            reactive_stall_percent: 20,
            ..build_forking_scenario(seed, 5)
        });
        assert!(has_fork, "no fork without {removed_rules:?}");
    }
}

/// P8.
#[test]
fn changing_the_voter_set_forks_only_without_a_confirmed_parent() {
    let build = |seed, removed_rules| Scenario {
        removed_rules,
        delay_profile: DelayProfile::Grouped,
        leader_strategies: vec![LeaderStrategy::Equivocate],
        reactive_stall_percent: 20,
        ..build_forking_scenario(seed, 3 + seed as usize % 2 * 2)
    };
    assert_seeds_pass(0..200, &[Mark::VoterSetCertified], |seed| build(seed, &[]));
    assert!(finds_fork(|seed| build(
        seed,
        &[RemovedRule::VoterSetChange]
    )));
}

#[test]
fn stalls_of_every_honest_validator_cause_no_fork() {
    let marks = [
        Mark::StalledBetweenWrites,
        Mark::StallClosedConnections,
        Mark::StallOutlastedStartupTimeout,
        Mark::HostSuspended,
        Mark::FullSocketClosedConnection,
        Mark::ForgedBlockCommitted,
    ];
    assert_seeds_pass(0..150, &marks, |seed| Scenario {
        fault_kinds: vec![
            FaultKind::ForcedViewChange,
            FaultKind::Stall,
            FaultKind::Pause,
        ],
        reactive_stall_percent: 60,
        ..build_forking_scenario(seed, 3 + seed as usize % 4 * 2)
    });
}

/// Returns a scenario with long pauses, and one Byzantine validator that has a twin.
fn build_pausing_scenario(seed: u64, validator_count: usize) -> Scenario {
    let mut scenario = build_scenario(seed, validator_count, 1);
    scenario.attack.twin_switch_percent = 0;
    scenario.max_stall = 4 * Duration::from_millis(scenario.parameters.startup_timeout_ms);
    Scenario {
        fault_kinds: vec![FaultKind::Pause],
        fault_interval: scenario.max_stall / 8,
        fault_period: 4 * scenario.max_stall,
        reactive_fault_percent: 0,
        batch_interval: 16 * scenario.get_delta(),
        behaviors: vec![Behavior::Twins],
        ..scenario
    }
}

/// Each honest validator works with a twin of the Byzantine one while the other is stalled.
#[test]
fn alternating_long_stalls_fork_only_with_a_short_timeout_for_the_recovery() {
    let build = |seed, removed_rules| Scenario {
        removed_rules,
        ..build_pausing_scenario(seed, 3)
    };
    assert_seeds_pass(0..60, &[Mark::StallOutlastedStartupTimeout], |seed| {
        build(seed, &[])
    });
    assert!(finds_fork(|seed| build(seed, &[RemovedRule::StallTimeout])));
}

/// S4: a recovery does not wait for the crashed validator.
#[test]
fn long_stalls_beside_a_crashed_validator_and_a_twin_cause_no_fork() {
    assert_seeds_pass(0..12, &[Mark::StallOutlastedStartupTimeout], |seed| {
        Scenario {
            fault_kinds: vec![FaultKind::Pause, FaultKind::Pause, FaultKind::Crash],
            ..build_pausing_scenario(seed, 5)
        }
    });
}

/// The write-ahead log drops the header of a vote that is still queued, since another block of its height is final.
#[test]
fn vote_may_follow_the_replacement_of_its_synced_header() {
    run_regression_scenario(Scenario::generate(1_200_046_926));
}

/// The clocks are correct for 111 µs between two steps, and the leader has an input but no tick in that time.
#[test]
fn clock_step_does_not_inherit_the_duration_of_a_corrected_one() {
    run_regression_scenario(Scenario::generate(1_711_017_521));
}

/// The leader and two voters lack the header of the highest lock, and the Byzantine validators report no lock.
#[test]
fn round_zero_is_timely_although_few_validators_have_its_parent() {
    run_regression_scenario(Scenario::generate(1_710_007_692));
}

/// The input that opens the window may not verify a complaint (S3), so the leader must do that meanwhile.
#[test]
fn leader_with_a_full_window_orders_forwarded_complaints_in_time() {
    let scenario = Scenario::generate(1_100_024_327);
    assert_eq!(
        (scenario.parameters.window_rounds, scenario.delay_profile),
        (2, DelayProfile::NearByzantine),
        "the seed draws another scenario"
    );
    run_regression_scenario(scenario);
}

#[test]
fn every_machine_recovers_from_the_overflow_of_its_queue() {
    assert_seeds_pass(0..100, &[Mark::QueueItemDropped], |seed| Scenario {
        fault_kinds: vec![FaultKind::QueueOverflow],
        behaviors: vec![Behavior::Silent, Behavior::BadSync],
        ..build_scenario(seed, 5, 2)
    });
}

#[test]
fn altered_answers_during_catch_up_halt_no_validator() {
    assert_seeds_pass(0..60, &[Mark::HeaderFetched], |seed| Scenario {
        fault_kinds: vec![FaultKind::EmptyDisk, FaultKind::Crash],
        behaviors: vec![Behavior::BadSync],
        ..build_scenario(seed, 7, 2)
    });
}

#[test]
fn certificates_at_timer_edges_cause_no_fork() {
    let marks = [Mark::RivalBlocksSigned, Mark::ForgedBlockCommitted];
    assert_seeds_pass(0..100, &marks, |seed| {
        build_forking_scenario(seed, 3 + seed as usize % 3 * 2)
    });
}

#[test]
fn thirty_one_byzantine_validators_of_64_cause_no_fork() {
    assert_seeds_pass(
        0..1,
        &[Mark::ByzantineLed(LeaderStrategy::Equivocate)],
        |seed| {
            let scenario = build_forking_scenario(seed, 64);
            Scenario {
                fault_period: 40 * scenario.get_delta(),
                has_final_load: false,
                behaviors: vec![
                    Behavior::TimeCertificates,
                    Behavior::FalseAck,
                    Behavior::WithholdBody,
                ],
                ..scenario
            }
        },
    );
}

/// P7. One Byzantine validator in an odd committee is outside the promise, and shows that the delays suffice.
#[test]
fn unbounded_delays_fork_only_with_too_many_byzantine_validators() {
    let build = |seed, validator_count, byzantine_count| {
        let scenario = build_forking_scenario(seed, validator_count);
        Scenario {
            byzantine_count,
            fault_model: FaultModel::Asynchronous,
            fault_kinds: vec![
                FaultKind::SlowControl,
                FaultKind::Partition,
                FaultKind::Pause,
                FaultKind::PowerLoss,
                FaultKind::ForcedViewChange,
            ],
            ..scenario
        }
    };
    for (validator_count, byzantine_count) in [(3, 0), (5, 0), (4, 1)] {
        assert_seeds_pass(0..40, &[], |seed| {
            build(seed, validator_count, byzantine_count)
        });
    }
    assert!(finds_fork(|seed| build(seed, 3, 1)));
}

/// P4.
#[test]
fn slow_bulk_data_changes_no_leader() {
    for seed in 0..20 {
        let scenario = build_scenario(seed, 5, 0);
        let report = run_passing_scenario(&Scenario {
            max_bulk_delay: Duration::from_secs(seed % 2 * 2),
            fault_kinds: vec![FaultKind::SlowBulk, FaultKind::BulkReset],
            ..scenario
        });
        assert_eq!(
            report.coverage.get_count(Mark::ViewChanged),
            0,
            "seed {seed}"
        );
    }
}

#[test]
fn a_validator_behind_a_slow_link_is_sent_each_batch_at_most_three_times_on_average() {
    for seed in 0..12 {
        let scenario = build_scenario(seed, 7, 0);
        let Report { coverage, .. } = run_passing_scenario(&Scenario {
            slow_link_delay: Duration::from_millis([200, 1_000, 3_000][seed as usize % 3]),
            batch_interval: scenario.get_delta(),
            fault_period: Duration::from_secs(10),
            has_final_load: false,
            ..scenario
        });
        let [sealed_count, sent_count] = [Mark::BatchSealed, Mark::BatchSentToFirstValidator]
            .map(|mark| coverage.get_count(mark));
        assert!(
            sent_count <= 3 * sealed_count,
            "seed {seed}: {sent_count} copies of {sealed_count} batches"
        );
        assert_eq!(coverage.get_count(Mark::ViewChanged), 0, "seed {seed}");
    }
}

#[test]
fn power_loss_of_all_loses_no_committed_block() {
    let marks = [Mark::FaultInjected(FaultKind::TotalPowerLoss)];
    assert_seeds_pass(0..40, &marks, |seed| Scenario {
        fault_kinds: vec![FaultKind::TotalPowerLoss, FaultKind::PowerLoss],
        behaviors: vec![Behavior::UnderstateHistory, Behavior::WithholdBody],
        ..build_scenario(seed, 5, seed as usize % 3)
    });
}

#[test]
fn a_validator_on_an_old_or_empty_disk_never_contradicts_itself() {
    let marks = [FaultKind::OldDisk, FaultKind::EmptyDisk].map(Mark::FaultInjected);
    assert_seeds_pass(0..40, &marks, |seed| Scenario {
        fault_kinds: vec![
            FaultKind::OldDisk,
            FaultKind::EmptyDisk,
            FaultKind::ForcedViewChange,
        ],
        behaviors: vec![Behavior::UnderstateHistory, Behavior::Twins],
        leader_strategies: vec![LeaderStrategy::Equivocate],
        ..build_scenario(seed, 7, 2)
    });
}

/// Every ordered batch of a Byzantine validator has exactly one honest holder at first.
#[test]
fn everyone_obtains_withheld_and_varied_bodies() {
    let marks = [Mark::BatchFetched, Mark::BatchRejected, Mark::LaneForked];
    assert_seeds_pass(0..30, &marks, |seed| Scenario {
        behaviors: vec![
            Behavior::WithholdBody,
            Behavior::VaryBody,
            Behavior::FalseAck,
            Behavior::Twins,
        ],
        leader_strategies: vec![LeaderStrategy::Genuine, LeaderStrategy::Equivocate],
        ..build_scenario(seed, 5, 2)
    });
}

#[test]
fn leader_that_is_slower_than_its_deadlines_is_blamed() {
    // Byzantine peers would get the proposals at once, and serve their headers in time.
    for seed in 0..4 {
        let mut scenario = Scenario::create_default(seed, 5, 1);
        scenario.leader_strategies = vec![LeaderStrategy::SlowLeader];
        scenario.attack.leader_delay = 8 * scenario.get_delta();
        let coverage = run_passing_scenario(&scenario).coverage;
        assert_ne!(coverage.get_count(Mark::ByzantineBlamed), 0, "seed {seed}");
    }
}

#[test]
fn censors_are_blamed_and_every_lane_advances_in_time_under_them_and_slow_leaders() {
    for (strategy, mark) in [
        (LeaderStrategy::Censor, Mark::CensorshipBlamed),
        (
            LeaderStrategy::SlowLeader,
            Mark::ByzantineLed(LeaderStrategy::SlowLeader),
        ),
    ] {
        assert_seeds_pass(0..30, &[mark], |seed| Scenario {
            leader_strategies: vec![strategy],
            ..build_scenario(seed, 5, 2)
        });
    }
}

#[test]
fn timestamps_stay_bounded_and_payments_resume_when_clocks_are_stepped() {
    let kinds = [FaultKind::ClockStep, FaultKind::QuorumClockStep];
    assert_seeds_pass(0..60, &kinds.map(Mark::FaultInjected), |seed| Scenario {
        fault_kinds: [&kinds[..], &[FaultKind::Pause, FaultKind::ForcedViewChange]].concat(),
        leader_strategies: vec![LeaderStrategy::Equivocate],
        ..build_scenario(seed, 5, 1)
    });
}

#[test]
fn restarts_while_clocks_are_stepped_cause_no_fork_or_loss() {
    let marks = [Mark::FaultInjected(FaultKind::QuorumClockStep)];
    assert_seeds_pass(0..100, &marks, |seed| Scenario {
        fault_kinds: vec![
            FaultKind::ClockStep,
            FaultKind::QuorumClockStep,
            FaultKind::PowerLoss,
            FaultKind::ForcedViewChange,
        ],
        leader_strategies: vec![LeaderStrategy::Equivocate],
        ..build_scenario(seed, 3 + seed as usize % 2 * 2, seed as usize % 2)
    });
}

#[test]
fn commits_resume_within_seconds_after_ten_minutes_without_a_quorum() {
    for seed in 0..3 {
        let report = run_passing_scenario(&Scenario {
            fault_model: FaultModel::Asynchronous,
            quorum_outage: Some(Duration::from_secs(600)),
            has_final_load: false,
            ..build_scenario(seed, 5, 0)
        });
        assert!(report.simulated_time > Duration::from_secs(600));
        assert!(
            report.outcome.unwrap() < Duration::from_secs(3),
            "seed {seed}"
        );
    }
}

#[test]
fn relayed_lanes_recover_from_gaps_and_backlogs() {
    assert_seeds_pass(0..20, &[Mark::BatchRelayed, Mark::BatchFetched], |seed| {
        let scenario = build_scenario(seed, 7, 0);
        Scenario {
            link_bytes_per_second: 2e5,
            transactions_per_batch: 16,
            batch_interval: scenario.get_delta(),
            has_final_load: false,
            fault_model: FaultModel::Asynchronous,
            fault_kinds: vec![
                FaultKind::Partition,
                FaultKind::SlowBulk,
                FaultKind::PowerLoss,
            ],
            ..scenario
        }
    });
}

/// In this seed, a validator starts behind, and every commit needs it once its clock is corrected.
#[test]
fn a_validator_whose_clock_was_corrected_forwards_deposes_no_leader() {
    run_regression_scenario(Scenario::generate(92_003_767));
}

/// In this seed, an owner's control queue refuses every own batch up to the end of the holders' windows.
#[test]
fn a_lane_advances_after_its_held_batches_overflowed_the_control_queue() {
    run_regression_scenario(Scenario::generate(310_000_004));
}

/// In this seed, a source declines the last two of seven batches whose size was estimated far too high.
#[test]
fn a_partly_declined_range_does_not_stop_the_fetching_on_a_narrow_link() {
    run_regression_scenario(Scenario::generate(310_016_608));
}

/// In this seed, the leader ends a recovery without the answers of some peers.
#[test]
fn a_leader_that_abstains_proposes_until_its_abstention_ends() {
    run_regression_scenario(Scenario::generate(320_049_165));
}

const BOUNDARY_MARKS: [Mark; 2] = [Mark::BoundaryCommitted, Mark::PaddingCommitted];

#[test]
fn generated_scenarios_end_their_epoch_at_one_block() {
    assert_seeds_pass(0..300, &BOUNDARY_MARKS, |seed| {
        Scenario::add_change(Scenario::generate(seed))
    });
}

#[test]
fn byzantine_leaders_neither_forge_nor_prevent_a_boundary() {
    assert_seeds_pass(0..200, &BOUNDARY_MARKS, |seed| {
        Scenario::add_change(build_forking_scenario(seed, 3 + seed as usize % 3 * 2))
    });
}

#[test]
fn power_loss_of_all_loses_no_boundary() {
    assert_seeds_pass(0..100, &BOUNDARY_MARKS, |seed| {
        Scenario::add_change(Scenario {
            fault_kinds: vec![FaultKind::TotalPowerLoss, FaultKind::PowerLoss],
            ..build_forking_scenario(seed, 5)
        })
    });
}

/// In this seed, only padding certifies the boundary block, and a full queue drops it.
#[test]
fn a_dropped_boundary_block_is_stored() {
    run_regression_scenario(Scenario::generate(2373).add_change());
}

/// Forced view changes bring the silent leaders back until the hop allowance has doubled several times.
#[test]
fn payments_settle_after_silent_leaders_whose_terms_the_back_off_has_extended() {
    let build = |seed| Scenario {
        parameters: Parameters::recommend_values(100, 11),
        max_control_delay: Duration::from_millis(80),
        delay_profile: DelayProfile::Maximal,
        max_bulk_delay: Duration::from_millis(10),
        first_byzantine_view: Some(1),
        leader_strategies: vec![LeaderStrategy::Silent],
        fault_kinds: vec![FaultKind::ForcedViewChange],
        fault_interval: Duration::from_secs(3),
        fault_period: Duration::from_secs(120),
        batch_interval: Duration::from_secs(1),
        reactive_fault_percent: 0,
        ..build_scenario(seed, 11, 5)
    };
    // The progress check allows 10 s, and 4 s for each Byzantine leader without a back-off.
    assert!(find_report(0..200, build, |report| {
        *report.outcome.as_ref().unwrap() > Duration::from_secs(31)
    }));
}

/// They keep the round trip to a quorum short, while every quorum of attestations takes 1.6Δ.
#[test]
fn byzantine_validators_that_are_near_everyone_and_attest_nothing_stop_no_lane() {
    assert_seeds_pass(0..12, &[Mark::CensorshipBlamed], |seed| Scenario {
        parameters: Parameters::recommend_values(200, 5),
        max_control_delay: Duration::from_millis(160),
        delay_profile: DelayProfile::NearByzantine,
        first_byzantine_view: Some(1 + seed % 2),
        behaviors: vec![Behavior::WithholdAttestations],
        leader_strategies: vec![LeaderStrategy::Censor],
        fault_period: Duration::from_secs(10),
        ..build_scenario(seed, 5, 2)
    });
}

/// Two have a leader whose clock was behind, and two an election that honest validators split.
#[test]
fn seeds_with_corrected_clocks_and_split_elections_pass() {
    for seed in [520_037_033, 530_008_027, 520_056_797, 530_015_832] {
        run_regression_scenario(Scenario::generate(seed));
    }
}

/// In each, a leader has blamed an earlier view of its term.
#[test]
fn seeds_with_a_second_view_of_a_term_pass() {
    for seed in [680, 1_817, 2_896, 3_153] {
        run_regression_scenario(Scenario::generate(seed));
    }
}

/// The last host is in a stall of 60 s when all lose power.
#[test]
fn all_hosts_return_in_time_from_a_power_loss_during_a_stall() {
    run_regression_scenario(Scenario::generate(910_004_416));
}
