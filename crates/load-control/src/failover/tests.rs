use super::*;

const LATENCY: Duration = Duration::from_millis(100);
const BLOCK_INTERVAL: Duration = Duration::from_millis(25);

/// Returns a policy whose validators have committed 5,000 payments a second, and the time after that.
fn create_trained_policy(validator_count: usize) -> (FailoverPolicy, Duration) {
    let (mut policy, mut now) = (
        FailoverPolicy::new(validator_count, BLOCK_INTERVAL, 1),
        LATENCY,
    );
    commit_payments(
        &mut policy,
        &mut now,
        20_000,
        0..validator_count as NodeIndex,
    );
    (policy, now)
}

fn commit_payments(
    policy: &mut FailoverPolicy,
    now: &mut Duration,
    count: usize,
    indexes: Range<NodeIndex>,
) {
    for index in indexes.cycle().take(count) {
        *now += Duration::from_micros(200);
        policy.record_completion(index, Stage::Commit, *now - LATENCY, *now);
    }
}

fn start_attempts(policy: &FailoverPolicy, now: Duration) -> Attempts {
    let mut attempts = Attempts::new(now);
    attempts.record_copy(policy, 0, now);
    attempts
}

/// Returns the size of each hedge up to `end`.
fn run_attempts(policy: &mut FailoverPolicy, attempts: &mut Attempts, end: Duration) -> Vec<usize> {
    let mut sizes = Vec::new();
    while let Some(now) = attempts.get_deadline().filter(|deadline| *deadline <= end) {
        if let Some(Action::Hedge(indexes)) =
            attempts.handle_deadline(policy, false, |_| false, now)
        {
            sizes.push(indexes.len());
            (indexes.into_iter()).for_each(|index| attempts.record_copy(policy, index, now));
        }
    }
    sizes
}

fn count_healthy(policy: &FailoverPolicy) -> usize {
    policy.scoreboard.healthy_indexes.len()
}

#[test]
fn lone_payment_sends_more_copies_in_later_rounds() {
    let (mut policy, now) = create_trained_policy(64);
    let mut attempts = start_attempts(&policy, now);
    assert_eq!(
        run_attempts(&mut policy, &mut attempts, now + LATENCY * 3 / 2),
        []
    );
    assert_eq!(
        run_attempts(&mut policy, &mut attempts, now + 10 * LATENCY),
        [1, 4, 8, 8, 8]
    );
    assert_eq!(count_healthy(&policy), 64);
}

#[test]
fn answer_from_the_log_makes_no_payment_late() {
    let (mut policy, mut now) = create_trained_policy(4);
    let started_at = now;
    policy.record_completion(1, Stage::Commit, now, now);
    commit_payments(&mut policy, &mut now, 499, 0..4);
    let lateness = policy.progress[0].get_lateness(started_at);
    assert_eq!(lateness, Duration::ZERO);
}

/// Returns the time and the size of each hedge of a payment, while `indexes` commit others for 300 ms.
fn list_hedges(
    policy: &mut FailoverPolicy,
    mut now: Duration,
    indexes: Range<NodeIndex>,
) -> Vec<(u128, usize)> {
    let (started_at, mut attempts) = (now, start_attempts(policy, now));
    let mut hedges = Vec::new();
    for _ in 0..60 {
        commit_payments(policy, &mut now, 25, indexes.clone());
        let sizes = run_attempts(policy, &mut attempts, now);
        hedges.extend(
            sizes
                .iter()
                .map(|size| ((now - started_at).as_millis(), *size)),
        );
    }
    hedges
}

#[test]
fn skipped_copies_are_hedged_before_their_timeout() {
    let (mut policy, now) = create_trained_policy(16);
    assert_eq!(list_hedges(&mut policy, now, 0..16), [(140, 1), (275, 8)]);
}

#[test]
fn answer_from_the_log_skips_no_copy() {
    let (mut policy, now) = create_trained_policy(16);
    policy.record_completion(0, Stage::Commit, now + LATENCY, now + LATENCY);
    assert!(!policy.has_skipped_copy(0, now));
}

#[test]
fn answers_that_a_paused_client_handles_out_of_order_cause_no_early_hedge() {
    let (mut policy, now) = create_trained_policy(16);
    let mut attempts = start_attempts(&policy, now);
    let resumed_at = now + LATENCY * 3 / 2;
    policy.record_completion(0, Stage::Commit, now + LATENCY / 2, resumed_at);
    assert!(policy.has_skipped_copy(0, now));
    assert_eq!(
        attempts.handle_deadline(&mut policy, false, |_| false, resumed_at),
        None
    );
}

#[test]
fn tokens_bound_the_hedges_of_late_payments_but_not_of_very_late_ones() {
    let (mut policy, mut now) = create_trained_policy(64);
    let mut payments = vec![start_attempts(&policy, now); 10_000];
    let mut count_hedged = |policy: &mut FailoverPolicy, now| {
        payments.retain_mut(|attempts| {
            (attempts.handle_deadline(policy, false, |_| false, now)).is_none()
        });
        10_000 - payments.len()
    };
    commit_payments(&mut policy, &mut now, 1_100, 1..64);
    let hedged_count = count_hedged(&mut policy, now);
    assert!((2_400..=2_600).contains(&hedged_count), "{hedged_count}");
    commit_payments(&mut policy, &mut now, 1_100, 1..64);
    assert_eq!(count_hedged(&mut policy, now), 10_000);
}

#[test]
fn hedges_lookups_and_probes_take_no_tokens_from_each_other() {
    let (mut policy, now) = create_trained_policy(4);
    while policy.progress[Stage::Settlement as usize].take_tokens(1) {}
    assert!(policy.progress[Stage::Commit as usize].take_tokens(2_000));
    while policy.progress[Stage::Commit as usize].take_tokens(1) {}
    policy.record_fault(0, now);
    assert_eq!(policy.take_due_probe(now + 10 * LATENCY), Some(0));
}

#[test]
fn timeout_recovers_after_an_outage() {
    let (mut policy, mut now) = create_trained_policy(4);
    let started_at = now;
    now += Duration::from_secs(600);
    (0..500).for_each(|_| policy.record_completion(0, Stage::Commit, started_at, now));
    assert!(policy.get_timeout(Stage::Commit) < 3 * LATENCY);
}

#[test]
fn lateness_leaves_a_majority_healthy_unless_a_quarter_is_far_better() {
    let (mut policy, now) = create_trained_policy(64);
    (0..64).for_each(|index| {
        policy
            .scoreboard
            .raise_score(index, f32::from(index) / 4.0, now)
    });
    assert!((33..64).contains(&count_healthy(&policy)));
    (24..64).for_each(|index| policy.record_fault(index, now));
    assert!((16..=24).contains(&count_healthy(&policy)));
    (0..24).for_each(|index| policy.record_fault(index, now));
    assert_eq!(count_healthy(&policy), 64);
}

#[test]
fn each_repeated_demotion_multiplies_the_time_to_promotion() {
    let (mut policy, mut now) = create_trained_policy(4);
    let mut measure_demotion = |healthy_s| {
        now += Duration::from_secs(healthy_s);
        let demoted_at = now;
        policy.record_fault(0, now);
        while policy.get_health(0) != ValidatorHealth::Healthy {
            commit_payments(&mut policy, &mut now, 50, 1..4);
            if let Some(index) = policy.take_due_probe(now) {
                policy.record_completion(index, Stage::Commit, now, now);
            }
        }
        (now - demoted_at).as_secs_f64().round() as u64
    };
    assert_eq!([0, 0, 0, 30].map(&mut measure_demotion), [4, 14, 56, 4]);
}

#[test]
fn advertised_delay_demotes_only_while_most_validators_are_fast() {
    let mut policy = FailoverPolicy::new(8, BLOCK_INTERVAL, 1);
    let delay = Duration::from_secs(6);
    (0..3).for_each(|index| policy.record_expected_delay(index, delay, LATENCY));
    assert_eq!(policy.scoreboard.healthy_indexes, [3, 4, 5, 6, 7]);
    (3..8).for_each(|index| policy.record_expected_delay(index, delay, LATENCY));
    assert_eq!(count_healthy(&policy), 8);
}

#[test]
fn reconnecting_does_not_clear_a_score() {
    let (mut policy, now) = create_trained_policy(8);
    policy.record_fault(0, now);
    for index in [0, 1] {
        policy.record_connection_failure(index, now);
        assert_eq!(policy.get_health(index), ValidatorHealth::Unreachable);
        policy.record_expected_delay(index, Duration::ZERO, now);
    }
    assert_eq!(policy.scoreboard.healthy_indexes, [1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn demoted_validator_gets_payments_while_every_healthy_one_refuses() {
    let (mut policy, mut now) = create_trained_policy(4);
    policy.record_fault(0, now);
    now += Duration::from_secs(1);
    (1..4).for_each(|index| policy.record_busy(index, Duration::MAX, now));
    assert_eq!(policy.choose_route(&mut Route::new(1), now), None);
    let mut backlog = Backlog::default();
    backlog.push_entry(now, "newer");
    backlog.push_entry(now - LATENCY, "older");
    let released = backlog.release_entries(&mut policy, RELEASE_INTERVAL, now, |_| false);
    assert_eq!(released, ["older"]);
    let action = Attempts::new(now).handle_release(&mut policy, |_| false, now);
    assert_eq!(action, Some(Action::Retry(0)));
}

#[test]
fn payment_with_a_copy_at_every_validator_stays_out_of_the_backlog() {
    let (mut policy, now) = create_trained_policy(1);
    let mut attempts = start_attempts(&policy, now);
    for _ in 0..10 {
        let now = attempts.get_deadline().unwrap();
        assert_eq!(
            attempts.handle_deadline(&mut policy, false, |_| false, now),
            None
        );
    }
}

#[test]
fn refusal_under_overload_explains_lateness_but_not_a_skipped_copy() {
    for (has_backlog, first_committing_index, is_hedge_expected) in
        [(true, 1, false), (false, 1, true), (true, 0, true)]
    {
        let (mut policy, mut now) = create_trained_policy(4);
        let mut attempts = start_attempts(&policy, now);
        policy.record_busy(0, LATENCY, now);
        commit_payments(&mut policy, &mut now, 1_100, first_committing_index..4);
        while policy.progress[0].take_timeout_hedges(1, now) {}
        let action = attempts.handle_deadline(&mut policy, has_backlog, |_| false, now);
        assert_eq!(action.is_some(), is_hedge_expected);
    }
}

#[test]
fn spare_copies_do_not_promote_a_validator() {
    let (mut policy, mut now) = create_trained_policy(4);
    policy.record_fault(0, now);
    commit_payments(&mut policy, &mut now, 20_000, 0..4);
    assert_eq!(policy.get_health(0), ValidatorHealth::Suspect);
}

#[test]
fn slow_minority_does_not_raise_the_timeout_to_its_own_latency() {
    let (mut policy, mut now) = create_trained_policy(16);
    for index in (0..16).cycle().take(50_000) {
        now += Duration::from_micros(200);
        let latency = if index < 7 { 10 * LATENCY } else { LATENCY / 4 };
        policy.record_completion(index, Stage::Settlement, now - latency, now);
    }
    assert!(policy.get_timeout(Stage::Settlement) < 3 * LATENCY);
}

#[test]
fn first_copies_avoid_the_latest_leader_while_another_validator_is_usable() {
    let (mut policy, now) = create_trained_policy(32);
    for (height, leader) in [(5, 1), (9, 2), (7, 3)] {
        policy.record_leader(height, leader);
    }
    let count_kept_routes = |policy: &mut FailoverPolicy, index| {
        let is_kept = |_: &_| policy.choose_route(&mut Route::new(index), now) == Some(index);
        (0..1_000).filter(is_kept).count()
    };
    let counts = [1, 2, 3].map(|index| count_kept_routes(&mut policy, index));
    assert!(matches!(counts, [1_000, ..100, 1_000]), "{counts:?}");
    for index in (0..32).filter(|&index| index != 2) {
        policy.record_busy(index, LATENCY, now);
    }
    assert_eq!(count_kept_routes(&mut policy, 2), 1_000);
}

#[test]
fn backlog_drains_after_one_failed_connection_to_each_validator() {
    let (mut policy, mut now) = create_trained_policy(3);
    (0..3).for_each(|index| policy.record_connection_failure(index, now));
    let (mut backlog, mut indexes) = (Backlog::default(), (0..3).cycle());
    (0..10_000).for_each(|_| backlog.push_entry(now, ()));
    let deadline = now + Duration::from_secs(3);
    while now < deadline {
        now += RELEASE_INTERVAL;
        // The group's shared connections stay open, so no new connection reports an expected delay.
        for () in backlog.release_entries(&mut policy, RELEASE_INTERVAL, now, |()| false) {
            policy.record_completion(indexes.next().unwrap(), Stage::Commit, now - LATENCY, now);
        }
    }
    assert!(backlog.is_empty());
    assert!((0..3).all(|index| policy.get_health(index) == ValidatorHealth::Healthy));
}

#[test]
fn commit_of_a_copy_from_before_a_failure_does_not_make_its_validator_reachable() {
    let (mut policy, now) = create_trained_policy(3);
    policy.record_connection_failure(0, now);
    policy.record_completion(0, Stage::Commit, now - LATENCY, now);
    assert_eq!(policy.get_health(0), ValidatorHealth::Unreachable);
}
