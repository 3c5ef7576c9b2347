//! The admission window and the failover policy in a closed loop, around a network of limited capacity.
//!
//! The runs are deterministic. `--nocapture` prints them second by second, and `SEED` varies them.

mod pipeline;

use std::time::Duration;

use pipeline::{Behavior, Pipeline};
use vatrena_load_control::simulation::{LoadReport, OfferedLoad, SimulatedClients, TICK};

/// Payments a second. Each client group then sees about as many as a load process of the main workload.
const CAPACITY: f64 = 10_000.0;
const FAULT_TIME_S: usize = 4;
const MAX_DUPLICATE_FRACTION: f64 = 0.05;
const RECOVERY_TIME_S: usize = 5;
const FAULT_RUN_S: usize = FAULT_TIME_S + RECOVERY_TIME_S + 4;
const OVERLOAD_END_S: usize = 15;
const ATTACKS: [Behavior; 6] = [
    Behavior::Censor(1.0),
    Behavior::Censor(0.5),
    Behavior::Slow(Duration::from_millis(100)),
    Behavior::Slow(Duration::from_secs(2)),
    Behavior::RefuseAll,
    Behavior::WithholdSettlements,
];

struct Scenario {
    validator_count: usize,
    /// The offered fraction of the capacity in each second.
    load: Vec<f64>,
    skew: f64,
    /// Added to `SEED`.
    seed_offset: u64,
}

impl Scenario {
    /// `apply_fault` runs at [`FAULT_TIME_S`].
    fn run_loop(&self, name: &str, apply_fault: impl Fn(&mut Pipeline, Duration)) -> LoadReport {
        self.run_pipeline(name, apply_fault).0
    }

    fn run_pipeline(
        &self,
        name: &str,
        apply_fault: impl Fn(&mut Pipeline, Duration),
    ) -> (LoadReport, Pipeline) {
        let seed = std::env::var("SEED").map_or(0, |seed| seed.parse().expect("SEED is a u64"))
            + self.seed_offset;
        let mut pipeline = Pipeline::new(self.validator_count, CAPACITY as usize, seed);
        let load = OfferedLoad {
            rates: self.load.iter().map(|load| load * CAPACITY).collect(),
            skew: self.skew,
        };
        let mut clients =
            SimulatedClients::new(&load, self.validator_count, pipeline.block_interval, seed);
        let mut now = Duration::ZERO;
        while !clients.is_finished(now) {
            if now == Duration::from_secs(FAULT_TIME_S as u64) {
                apply_fault(&mut pipeline, now);
            }
            pipeline.run_tick(now);
            for (index, payment, answer) in pipeline.answers.drain(..) {
                clients.handle_answer(payment, index, answer, now);
            }
            for (lane, payment) in pipeline.executed.drain(..) {
                clients.record_execution(payment, lane, now);
            }
            for (index, payment) in clients.run_tick(now) {
                pipeline.submit_copy(index, payment);
            }
            now += TICK;
        }
        let report = clients.build_report();
        println!("{name}, {} validators: {report}", self.validator_count);
        (report, pipeline)
    }
}

fn create_scenario(validator_count: usize, load: Vec<f64>) -> Scenario {
    Scenario {
        validator_count,
        load,
        // The first validator has twice the mean number of clients.
        skew: 2.0 / (validator_count as f64).sqrt(),
        seed_offset: 0,
    }
}

/// Gives f validators the behavior at once. They also stop voting, which adds Δ to each commit.
fn run_fault(scenario: &Scenario, behavior: Behavior) -> LoadReport {
    let report = scenario.run_loop(&format!("{behavior:?}"), |pipeline, _| {
        if behavior != Behavior::Honest {
            let indexes = (1..scenario.validator_count - 1).step_by(2);
            indexes.for_each(|index| pipeline.set_behavior(index, behavior));
            pipeline.ordering_delay = Duration::from_millis(100);
        }
    });
    assert!(report.get_duplicate_fraction() <= MAX_DUPLICATE_FRACTION);
    report
}

fn check_attacks(validator_count: usize, load: f64, attacks: &[Behavior]) {
    let scenario = create_scenario(validator_count, vec![load; FAULT_RUN_S]);
    let recovered_seconds = FAULT_TIME_S + RECOVERY_TIME_S..FAULT_RUN_S;
    let crash = run_fault(&scenario, Behavior::Crashed);
    assert!(crash.get_longest_wait_ms() <= 1_000);
    for &behavior in attacks {
        let report = run_fault(&scenario, behavior);
        let [p99_ms, crash_p99_ms] =
            [&report, &crash].map(|report| report.get_commit_p99_ms(recovered_seconds.clone()));
        assert!(2 * p99_ms <= 3 * crash_p99_ms, "{p99_ms}, {crash_p99_ms}");
        assert!(report.get_longest_wait_ms() <= 1_500);
        for second in FAULT_TIME_S + 1..FAULT_RUN_S {
            assert!(report.get_goodput(second) >= 0.9 * load * CAPACITY);
            assert!(report.count_used_lanes(second) >= validator_count * 15 / 32);
        }
    }
}

#[test]
fn seven_of_sixteen_attackers_cost_little_more_than_a_crash_near_capacity() {
    check_attacks(16, 0.9, &ATTACKS);
}

#[test]
fn thirty_one_of_sixty_four_attackers_cost_little_more_than_a_crash() {
    check_attacks(64, 0.75, &ATTACKS[..4]);
}

/// The excess of 2 s of capacity waits at the clients, and takes 4 s at half of the load.
fn check_overload(validator_count: usize, behavior: Behavior) {
    let load = [[0.5; 5], [1.2; 5], [1.2; 5], [0.5; 5], [0.5; 5]].concat();
    let scenario = create_scenario(validator_count, load[..22].to_vec());
    let report = run_fault(&scenario, behavior);
    for second in 8..OVERLOAD_END_S {
        assert!(
            report.get_goodput(second) >= 0.9 * CAPACITY,
            "second {second}"
        );
    }
    assert!(report.refusal_count > 0);
    assert!(report.get_longest_wait_ms() <= 5_000);
    assert!(report.get_commit_p99_ms(OVERLOAD_END_S + RECOVERY_TIME_S..22) <= 450);
}

#[test]
fn overload_keeps_goodput_and_ends_with_the_excess() {
    check_overload(16, Behavior::Honest);
    check_overload(64, Behavior::Honest);
}

#[test]
fn overload_beside_faulty_validators_keeps_goodput_and_ends_with_the_excess() {
    for behavior in [Behavior::Crashed, ATTACKS[0], ATTACKS[1], ATTACKS[3]] {
        check_overload(16, behavior);
    }
}

#[test]
fn validators_that_pass_probes_and_then_censor_get_few_chances() {
    let scenario = create_scenario(16, vec![0.3; 64]);
    let report = run_fault(&scenario, Behavior::CensorBetweenProbes);
    assert!(report.get_fraction_over(400) <= 0.015);
    assert!(report.get_longest_wait_ms() <= 1_500);
}

#[test]
fn validators_that_censor_one_payment_in_twenty_are_left() {
    let scenario = create_scenario(16, vec![0.5; FAULT_RUN_S]);
    let report = run_fault(&scenario, Behavior::Censor(0.05));
    assert!(report.get_commit_p99_ms(FAULT_TIME_S + RECOVERY_TIME_S..FAULT_RUN_S) <= 300);
}

#[test]
fn validators_that_censor_one_payment_in_a_hundred_are_demoted() {
    let scenario = create_scenario(16, vec![0.5; 20]);
    let lane_count = run_fault(&scenario, Behavior::Censor(0.01)).count_used_lanes(19);
    assert!(lane_count <= 9, "{lane_count} lanes are still in use");
}

#[test]
fn commits_take_under_a_second_while_f_validators_censor() {
    for seed_offset in 0..5 {
        let scenario = Scenario {
            seed_offset,
            ..create_scenario(16, vec![0.5; 20])
        };
        let fraction = run_fault(&scenario, Behavior::Censor(0.01)).get_fraction_over(1_000);
        assert!(
            fraction == 0.0,
            "{fraction} of the commits took over a second"
        );
    }
}

/// A known issue: when the attack begins, a few payments meet two censors in a row.
#[test]
#[should_panic(expected = "of the commits took over a second")]
fn commits_take_under_a_second_when_31_of_64_validators_begin_to_censor() {
    let scenario = create_scenario(64, vec![0.75; FAULT_RUN_S]);
    let fraction = run_fault(&scenario, Behavior::Censor(0.5)).get_fraction_over(1_000);
    assert!(
        fraction == 0.0,
        "{fraction} of the commits took over a second"
    );
}

#[test]
fn copies_at_a_demoted_censor_are_hedged_before_they_are_late() {
    let scenario = create_scenario(64, vec![0.75; FAULT_RUN_S]);
    let p99_ms = run_fault(&scenario, Behavior::Censor(0.5)).get_commit_p99_ms(0..FAULT_RUN_S);
    assert!(p99_ms <= 550, "p99 is {p99_ms} ms");
}

#[test]
fn healthy_network_refuses_nothing_and_keeps_its_clients_from_the_first_second() {
    let report = run_fault(&create_scenario(16, vec![0.9; 6]), Behavior::Honest);
    assert_eq!(report.refusal_count, 0);
    assert!(report.get_displaced_fraction() <= 0.03 && report.get_duplicate_fraction() <= 0.005);
    assert!(report.get_commit_p99_ms(0..6) <= 175);
}

#[test]
fn tenfold_rise_of_the_load_below_the_capacity_gets_no_refusal() {
    let load = [vec![0.08; 8], vec![0.8; 4]].concat();
    let scenario = Scenario {
        skew: 0.0,
        ..create_scenario(4, load)
    };
    // Each lane's load rises from 0.8 to 8 MB/s, which the minimum window does not cover.
    let report = scenario.run_loop("burst", |pipeline, _| pipeline.scale_bytes(4));
    assert_eq!(report.refusal_count, 0);
}

#[test]
fn member_with_more_clients_than_its_uplink_carries_sheds_them() {
    let scenario = Scenario {
        skew: 1.6,
        ..create_scenario(16, vec![0.6; FAULT_RUN_S])
    };
    let report = run_fault(&scenario, Behavior::Honest);
    assert!(report.get_longest_wait_ms() <= 1_500);
    assert!((2..FAULT_RUN_S).all(|second| report.get_goodput(second) >= 0.5 * CAPACITY));
}

#[test]
fn delay_of_the_whole_network_causes_no_storm() {
    let pause_blocks: fn(&mut Pipeline, Duration) =
        |pipeline, now| pipeline.paused_until = now + Duration::from_millis(700);
    let slow_ordering: fn(&mut Pipeline, Duration) =
        |pipeline, _| pipeline.ordering_delay = Duration::from_millis(500);
    for (name, apply_fault) in [
        ("view change", pause_blocks),
        ("slow leader", slow_ordering),
    ] {
        let report = create_scenario(16, vec![0.8; 8]).run_loop(name, apply_fault);
        assert!(report.refusal_count <= 20 && report.count_used_lanes(6) == 16);
        assert!(
            report.get_displaced_fraction() <= 0.03 && report.get_duplicate_fraction() <= 0.005
        );
        assert!(report.get_longest_wait_ms() <= 900);
    }
}

#[test]
fn censors_among_lanes_that_often_stall_cause_no_storm() {
    let scenario = create_scenario(16, vec![0.5; FAULT_RUN_S]);
    let report = scenario.run_loop("stalls and censors", |pipeline, _| {
        pipeline.stall_probability = 0.025;
        (1..15)
            .step_by(2)
            .for_each(|index| pipeline.set_behavior(index, Behavior::Censor(0.25)));
    });
    assert!(report.get_duplicate_fraction() <= MAX_DUPLICATE_FRACTION);
    assert!(report.get_longest_wait_ms() <= 3_500);
    assert!((0..FAULT_RUN_S).all(|second| report.count_used_lanes(second) >= 9));
}

#[test]
fn mass_crash_with_a_view_change_refuses_little() {
    let report =
        create_scenario(64, vec![0.5; 7]).run_loop("crash and view change", |pipeline, now| {
            (1..63)
                .step_by(2)
                .for_each(|index| pipeline.set_behavior(index, Behavior::Crashed));
            pipeline.paused_until = now + Duration::from_millis(600);
            pipeline.ordering_delay = Duration::from_millis(100);
        });
    assert!(report.refusal_count <= 100);
    assert!(report.get_longest_wait_ms() <= 1_000);
}

/// Offers twice what the slowest needed validator executes for 40 s, and returns the longest settlement lag.
/// The links have `link_factor` times their usual rate.
fn check_slow_execution(has_equal_executors: bool, link_factor: f64) -> Duration {
    const DURATION_S: usize = 40;
    let execution_rate = 0.3 * CAPACITY;
    let scenario = create_scenario(4, vec![0.6; DURATION_S]);
    let (report, pipeline) = scenario.run_pipeline("slow execution", |pipeline, _| {
        pipeline.execution_rate = execution_rate;
        pipeline.link_bytes_per_second *= link_factor;
        pipeline.has_equal_executors = has_equal_executors;
    });
    for start in (FAULT_TIME_S..DURATION_S).step_by(6) {
        let goodput = (start..start + 6).map(|second| report.get_goodput(second));
        let fraction = goodput.sum::<f64>() / 6.0 / execution_rate;
        assert!(
            fraction >= 0.85,
            "{fraction} of the capacity from second {start}"
        );
    }
    println!("longest settlement lag: {:?}", pipeline.max_settlement_lag);
    pipeline.max_settlement_lag
}

#[test]
fn admission_follows_the_slowest_executor_of_the_quorum() {
    for link_factor in [1.0, 100.0] {
        let lag = check_slow_execution(false, link_factor);
        // The lease at this Δ.
        assert!(lag < Duration::from_secs(8), "{lag:?}");
    }
}

#[test]
fn validators_that_are_all_short_of_cpu_time_keep_their_executors_busy() {
    let lag = check_slow_execution(true, 1.0);
    assert!(lag <= Duration::from_secs(2), "{lag:?}");
}

/// Crashes two of five validators, which have half of the clients.
fn crash_two_validators(pipeline: &mut Pipeline) {
    pipeline.set_behavior(0, Behavior::Crashed);
    pipeline.set_behavior(4, Behavior::Crashed);
}

#[test]
fn lanes_that_take_over_clients_admit_the_load_while_settlement_pauses_for_five_seconds() {
    let scenario = create_scenario(5, vec![0.4; FAULT_RUN_S]);
    let report = scenario.run_loop("crash and catch-up", |pipeline, now| {
        crash_two_validators(pipeline);
        pipeline.settlement_paused_until = now + Duration::from_secs(5);
    });
    let p99_ms = report.get_commit_p99_ms(FAULT_TIME_S + 1..FAULT_RUN_S);
    assert!(p99_ms <= 500, "the commit p99 is {p99_ms} ms");
}

/// A known issue: the lane windows bound the unsettled bytes, also while the cause is a catch-up that will end.
#[test]
#[should_panic(expected = "commits pause during the catch-up")]
fn lanes_that_take_over_clients_admit_the_load_during_a_catch_up_of_eight_seconds() {
    const DURATION_S: usize = FAULT_RUN_S + 3;
    let scenario = create_scenario(5, vec![0.4; DURATION_S]);
    let report = scenario.run_loop("crash and long catch-up", |pipeline, now| {
        crash_two_validators(pipeline);
        pipeline.settlement_paused_until = now + Duration::from_secs(8);
    });
    let p99_ms = report.get_commit_p99_ms(FAULT_TIME_S + 1..DURATION_S);
    assert!(
        p99_ms <= 1_000,
        "commits pause during the catch-up: their p99 is {p99_ms} ms"
    );
}

#[test]
fn lanes_that_take_over_clients_follow_the_slowest_executor_of_the_quorum() {
    let scenario = create_scenario(5, vec![0.6; 40]);
    let (_, pipeline) = scenario.run_pipeline("crash and slow execution", |pipeline, _| {
        crash_two_validators(pipeline);
        pipeline.execution_rate = 0.3 * CAPACITY;
    });
    let lag = pipeline.max_settlement_lag;
    println!("longest settlement lag: {lag:?}");
    // The lease at this Δ.
    assert!(lag < Duration::from_secs(8), "{lag:?}");
}
