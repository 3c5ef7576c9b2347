//! Ledger time after all wall clocks have stepped.

use std::time::Duration;

use crate::harness::{Cluster, milliseconds};

fn step_clocks(cluster: &mut Cluster, offset_ms: i64) {
    for validator in &mut cluster.validators {
        validator.clock_offset_ms = offset_ms;
    }
}

/// Returns the timestamp of the first validator's newest block, minus the true time.
fn get_log_offset_ms(cluster: &Cluster) -> i64 {
    let (_, tip) = cluster.validators[0]
        .stored_blocks
        .last_key_value()
        .unwrap();
    tip.timestamp_ms.cast_signed() - cluster.get_time().wall_ms.cast_signed()
}

#[test]
fn step_of_all_clocks_is_followed_once_it_has_lasted_a_hundredth_of_its_size() {
    for (step_ms, wait_ms) in [(13_000, 5_000), (60_000, 5_000), (3_600_000, 36_000)] {
        let mut cluster = Cluster::start_loaded(4);
        step_clocks(&mut cluster, step_ms);
        cluster.run_for(milliseconds(wait_ms - 500));
        assert!(get_log_offset_ms(&cluster) < 1_000, "step {step_ms} ms");
        cluster.run_for(milliseconds(2_000));
        let lag_ms = step_ms - get_log_offset_ms(&cluster);
        assert!(lag_ms < 1_000, "the log is {lag_ms} ms behind the clocks");
    }
}

#[test]
fn short_step_of_all_clocks_does_not_enter_the_log() {
    let mut cluster = Cluster::start_loaded(4);
    for _ in 0..3 {
        step_clocks(&mut cluster, 60_000);
        cluster.run_for(milliseconds(3_000));
        step_clocks(&mut cluster, 0);
        cluster.run_for(milliseconds(1_000));
        assert!(get_log_offset_ms(&cluster) < 1_000);
    }
}

/// Checkpoints and deadlines follow the timestamps, so those must not stand still.
#[test]
fn timestamps_of_a_log_that_is_dated_ahead_advance_slower_than_the_clocks() {
    for is_idle in [false, true] {
        let mut cluster = Cluster::start_loaded(4);
        let all = cluster.list_validators();
        cluster.kill_validators(&all);
        step_clocks(&mut cluster, 40_000);
        cluster.start_validators(&all);
        cluster.run_for(milliseconds(2_000));
        step_clocks(&mut cluster, 0);
        if is_idle {
            cluster.active_lanes.clear();
        }
        cluster.run_for(milliseconds(2_000));
        let (offset_ms, term) = (get_log_offset_ms(&cluster), cluster.get_term());
        cluster.run_for(milliseconds(10_000));
        let advance_ms = 10_000 + get_log_offset_ms(&cluster) - offset_ms;
        assert!((1_500..5_500).contains(&advance_ms), "{advance_ms} ms");
        cluster.wait_until(Duration::from_secs(60), |cluster| {
            get_log_offset_ms(cluster) <= 0
        });
        assert_eq!(cluster.get_term(), term);
    }
}

/// Restarts all validators with clocks that are 300 s fast, and returns the log's offset in milliseconds.
fn restart_with_fast_clocks() -> i64 {
    let mut cluster = Cluster::start_loaded(4);
    let all = cluster.list_validators();
    cluster.kill_validators(&all);
    step_clocks(&mut cluster, 300_000);
    cluster.start_validators(&all);
    cluster.run_for(milliseconds(2_000));
    get_log_offset_ms(&cluster)
}

/// A known issue: a starting validator does not distinguish an outage from a clock that is ahead.
#[test]
#[should_panic(expected = "the log is dated ahead")]
fn restart_with_fast_clocks_does_not_date_the_log_ahead() {
    let offset_ms = restart_with_fast_clocks();
    assert!(
        offset_ms < 1_000,
        "the log is dated ahead by {offset_ms} ms"
    );
}

#[test]
fn restart_with_fast_clocks_dates_the_log_no_further_ahead_than_the_clocks() {
    let offset_ms = restart_with_fast_clocks();
    assert!(
        offset_ms.abs_diff(300_000) < 1_000,
        "the log is dated ahead by {offset_ms} ms"
    );
}
