//! Latency and extra load while 31 of 64 validators fail, in virtual time.
//!
//! The clock advances only when every task is idle, so the results do not depend on the machine's
//! speed. Run with `--nocapture` to see them.

use std::{sync::atomic::Ordering, time::Duration};

use futures_util::future::join_all;
use tokio::time::{Instant, interval, sleep, sleep_until};
use vatrena_client::{
    ClientOptions, GroupStatistics, LogContent, SubmitError, proto::RefusalCause,
};

use crate::{
    mock::{Behavior, MockNetwork, get_unix_time_ms},
    submissions::sign_with_expiry,
};

const VALIDATOR_COUNT: usize = 64;
const FAULTY_COUNT: usize = 31;
const CLIENT_COUNT: usize = 2 * VALIDATOR_COUNT;
const PAYMENTS_PER_SECOND: usize = 1_000;
const FAULT_TIME: Duration = Duration::from_secs(2);
const VIEW_CHANGE_DURATION: Duration = Duration::from_millis(450);

struct Measurements {
    /// Sorted commit and settlement latencies in ms, for each second of submission since the fault.
    commit_ms: Vec<Vec<u128>>,
    settlement_ms: Vec<Vec<u128>>,
    statistics: GroupStatistics,
}

fn get_p99(sorted: &[u128]) -> u128 {
    sorted[sorted.len() * 99 / 100]
}

fn get_maximum(seconds: &[Vec<u128>]) -> u128 {
    seconds.iter().flatten().copied().max().unwrap()
}

async fn start_network() -> MockNetwork {
    start_network_of(VALIDATOR_COUNT).await
}

async fn start_network_of(validator_count: usize) -> MockNetwork {
    // Socket readiness does not hold back the virtual clock, so this bounds each hop at 1 ms.
    tokio::spawn(async {
        let mut ticks = interval(Duration::from_millis(1));
        loop {
            ticks.tick().await;
        }
    });
    let mock = MockNetwork::start(validator_count, &[]).await;
    mock.pipeline.schedule_blocks();
    mock
}

async fn measure_fault(
    name: &str,
    duration_after_fault_s: usize,
    apply_fault: impl FnOnce(&MockNetwork),
) -> Measurements {
    let mock = start_network().await;
    let group = mock.create_group();
    let create_client = |index| {
        group.create_client(ClientOptions {
            preferred_validator: Some((index % VALIDATOR_COUNT) as u16),
            ..ClientOptions::default()
        })
    };
    let clients: Vec<_> = (0..CLIENT_COUNT).map(create_client).collect();
    join_all(
        clients
            .iter()
            .map(async |client| client.connect().await.unwrap()),
    )
    .await;

    let (started_at, warm_up_count) = (
        Instant::now(),
        FAULT_TIME.as_secs() as usize * PAYMENTS_PER_SECOND,
    );
    let (mut apply_fault, mut payments) = (Some(apply_fault), Vec::new());
    for index in 0..warm_up_count + duration_after_fault_s * PAYMENTS_PER_SECOND {
        let scheduled_at =
            started_at + Duration::from_secs(index as u64) / PAYMENTS_PER_SECOND as u32;
        sleep_until(scheduled_at).await;
        if let Some(apply_fault) = apply_fault.take_if(|_| index == warm_up_count) {
            apply_fault(&mock);
        }
        let mut submission =
            clients[index * 37 % CLIENT_COUNT].submit(mock.sign_payment(index as u64));
        payments.push(tokio::spawn(async move {
            submission.wait_for_commit().await.unwrap();
            let commit_ms = scheduled_at.elapsed().as_millis();
            submission.wait_for_settlement().await.unwrap();
            (commit_ms, scheduled_at.elapsed().as_millis())
        }));
    }
    let (commit_ms, settlement_ms): (Vec<_>, Vec<_>) = join_all(payments)
        .await
        .into_iter()
        .map(Result::unwrap)
        .unzip();
    // Payments that were in flight at the fault count toward its first second.
    let sort_by_second = |latencies: Vec<u128>| {
        let mut seconds: Vec<_> = latencies[warm_up_count..]
            .chunks(PAYMENTS_PER_SECOND)
            .map(<[_]>::to_vec)
            .collect();
        seconds[0].extend(&latencies[warm_up_count - PAYMENTS_PER_SECOND / 5..warm_up_count]);
        seconds.iter_mut().for_each(|second| second.sort_unstable());
        seconds
    };
    let result = Measurements {
        commit_ms: sort_by_second(commit_ms),
        settlement_ms: sort_by_second(settlement_ms),
        statistics: group.get_statistics(),
    };
    println!(
        "{name}: commit p99 by second {:?}, maximum {} ms; settlement maximum {} ms; {:?}",
        result
            .commit_ms
            .iter()
            .map(|second| get_p99(second))
            .collect::<Vec<_>>(),
        get_maximum(&result.commit_ms),
        get_maximum(&result.settlement_ms),
        result.statistics,
    );
    result
}

fn set_faulty_behavior(mock: &MockNetwork, behavior: Behavior) {
    (0..FAULTY_COUNT).for_each(|index| mock.set_behavior(index, behavior));
}

#[track_caller]
fn assert_recovery(result: &Measurements, max_wait_ms: u128) {
    assert!(get_maximum(&result.settlement_ms) <= max_wait_ms);
    assert!(
        get_p99(result.commit_ms.last().unwrap()) <= 200
            && get_p99(result.settlement_ms.last().unwrap()) <= 250
    );
}

#[tokio::test(start_paused = true)]
async fn mass_crash_costs_little_more_than_its_view_change() {
    let result = measure_fault("crashed", 2, |mock| {
        (0..FAULTY_COUNT).for_each(|index| mock.kill_validator(index));
        mock.pipeline.pause_blocks(VIEW_CHANGE_DURATION);
    });
    assert_recovery(&result.await, 800);
}

#[tokio::test(start_paused = true)]
async fn censors_are_avoided_within_seconds() {
    let result = measure_fault("censoring", 3, |mock| {
        set_faulty_behavior(mock, Behavior::Silent)
    });
    assert_recovery(&result.await, 1_500);
}

#[tokio::test(start_paused = true)]
async fn slow_validators_are_avoided_within_seconds() {
    let result = measure_fault("slow", 3, |mock| {
        set_faulty_behavior(mock, Behavior::Slow(Duration::from_secs(2)))
    });
    assert_recovery(&result.await, 1_500);
}

#[tokio::test(start_paused = true)]
async fn validators_that_are_too_fast_for_a_hedge_but_slower_than_the_rest_are_avoided() {
    let result = measure_fault("starved", 4, |mock| {
        (0..6).for_each(|index| mock.set_behavior(index, Behavior::Slow(Duration::from_millis(70))))
    });
    assert!(get_p99(result.await.commit_ms.last().unwrap()) <= 165);
}

#[tokio::test(start_paused = true)]
async fn censors_are_hedged_promptly_while_many_correct_validators_are_demoted() {
    let result = measure_fault("censoring after a stall", 4, |mock| {
        let behaviors = mock.behaviors.clone();
        let set_behaviors = move |indexes: std::ops::Range<usize>, behavior| {
            indexes.for_each(|index| *behaviors[index].lock() = behavior)
        };
        set_behaviors(0..26, Behavior::Silent);
        tokio::spawn(async move {
            sleep(Duration::from_millis(500)).await;
            set_behaviors(26..40, Behavior::Silent);
            sleep(Duration::from_millis(1_400)).await;
            set_behaviors(26..40, Behavior::Honest);
            set_behaviors(40..45, Behavior::Silent);
        });
    });
    assert_recovery(&result.await, 1_000);
}

#[tokio::test(start_paused = true)]
async fn loss_on_all_links_displaces_few_payments() {
    let result = measure_fault("lossy", 8, |mock| {
        (0..VALIDATOR_COUNT)
            .for_each(|index| mock.set_behavior(index, Behavior::Lossy(Duration::from_millis(400))))
    });
    assert!(
        result.await.statistics.shared_first_attempt_count <= 8 * PAYMENTS_PER_SECOND as u64 / 10
    );
}

#[tokio::test(start_paused = true)]
async fn refused_reads_do_not_multiply() {
    let mock = start_network().await;
    (0..VALIDATOR_COUNT)
        .for_each(|index| mock.set_behavior(index, Behavior::Refuse(RefusalCause::Overloaded)));
    let client = mock.create_group().create_client(ClientOptions {
        timeout: Duration::from_secs(2),
        ..ClientOptions::default()
    });
    let results = join_all((0..500).map(|_| client.get_head_height())).await;
    assert!(results.iter().all(Result::is_err));
    // Each read would otherwise ask all 64 validators ten times a second.
    let call_count = mock.pipeline.refused_read_count.load(Ordering::Relaxed);
    assert!((500..=5_000).contains(&call_count), "{call_count}");
}

#[tokio::test(start_paused = true)]
async fn validators_that_withhold_settlements_are_avoided_within_seconds() {
    let result = measure_fault("withholding", 3, |mock| {
        set_faulty_behavior(mock, Behavior::WithholdSettlements)
    });
    assert_recovery(&result.await, 1_500);
}

#[tokio::test(start_paused = true)]
async fn validators_that_refuse_late_are_avoided_within_seconds() {
    let result = measure_fault("refusing late", 3, |mock| {
        set_faulty_behavior(mock, Behavior::RefuseLate)
    });
    assert_recovery(&result.await, 1_500);
}

#[tokio::test(start_paused = true)]
async fn view_change_causes_no_retry_storm() {
    let result = measure_fault("view change", 2, |mock| {
        mock.pipeline.pause_blocks(VIEW_CHANGE_DURATION)
    })
    .await;
    assert_recovery(&result, 700);
    assert!(result.statistics.hedge_count <= 50 && result.statistics.probe_count == 0);
}

#[tokio::test(start_paused = true)]
async fn delay_of_all_bulk_traffic_causes_no_retry_storm() {
    let delay_all = |mock: &MockNetwork| {
        (0..VALIDATOR_COUNT)
            .for_each(|index| mock.set_behavior(index, Behavior::Slow(Duration::from_secs(3))))
    };
    let result = measure_fault("all slow", 5, delay_all).await;
    assert!(get_maximum(&result.settlement_ms) <= 3_300);
    assert!(result.statistics.hedge_count <= 5 * PAYMENTS_PER_SECOND as u64 / 10);
}

#[tokio::test(start_paused = true)]
async fn payments_refused_by_every_validator_resume_in_order() {
    let result = measure_fault("all overloaded", 2, |mock| {
        let behaviors = mock.behaviors.clone();
        behaviors
            .iter()
            .for_each(|behavior| *behavior.lock() = Behavior::Refuse(RefusalCause::Overloaded));
        tokio::spawn(async move {
            sleep(Duration::from_secs(1)).await;
            behaviors
                .iter()
                .for_each(|behavior| *behavior.lock() = Behavior::Honest);
        });
    })
    .await;
    assert!(get_maximum(&result.commit_ms) <= 1_400);
    assert!(result.statistics.refusal_count <= 2 * PAYMENTS_PER_SECOND as u64);
}

#[tokio::test(start_paused = true)]
async fn new_client_alone_gets_past_the_censors() {
    let mock = start_network().await;
    set_faulty_behavior(&mock, Behavior::Silent);
    let pay = async |sequence| {
        let started_at = Instant::now();
        mock.create_client()
            .submit(mock.sign_payment(sequence))
            .wait_for_settlement()
            .await
            .unwrap();
        started_at.elapsed().as_millis()
    };
    let mut latencies_ms = join_all((0..100).map(pay)).await;
    latencies_ms.sort_unstable();
    println!(
        "alone: settlement median {} ms, maximum {} ms",
        latencies_ms[50], latencies_ms[99]
    );
    assert!(latencies_ms[99] <= 3_000);
}

#[tokio::test(start_paused = true)]
async fn shared_connection_is_closed_only_once_it_is_idle() {
    let mock = start_network_of(3).await;
    let client = mock.create_client();
    for (idle_s, expected_connection_count) in [(0, 1), (20, 1), (20, 1), (31, 2)] {
        sleep(Duration::from_secs(idle_s)).await;
        client
            .get_status(vatrena_types::ValidatorIndex(1))
            .await
            .unwrap();
        let connection_count = client.get_group().get_statistics().connection_count;
        assert_eq!(
            connection_count, expected_connection_count,
            "idle_s is {idle_s}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn log_reader_leaves_a_validator_that_trickles_blocks() {
    let mock = start_network().await;
    mock.append_payments(40);
    mock.set_behavior(0, Behavior::Slow(Duration::from_millis(400)));
    let (mut reader, started_at) = (
        mock.create_client().read_log(1, LogContent::Headers),
        Instant::now(),
    );
    while reader.get_next_height() <= 40 {
        reader.read_block().await.unwrap();
    }
    assert!(started_at.elapsed() < Duration::from_secs(6));
}

#[tokio::test(start_paused = true)]
async fn overload_confirms_the_capacity_and_sends_none_of_the_rest() {
    const OFFERED_RATE: u32 = 4_000;
    const CARRIED_RATE: u32 = 1_700;
    const DURATION_S: u32 = 14;
    let mock = start_network_of(4).await;
    mock.pipeline.limit_rate(CARRIED_RATE);
    // Without a send deadline, the queue would reach this timeout after 7 s.
    let client = mock.create_group().create_client(ClientOptions {
        timeout: Duration::from_secs(4),
        ..ClientOptions::default()
    });
    let (started_at, mut payments) = (Instant::now(), Vec::new());
    for sequence in 0..u64::from(OFFERED_RATE * DURATION_S) {
        sleep_until(started_at + Duration::from_secs(sequence) / OFFERED_RATE).await;
        let mut submission = client.submit(mock.sign_payment(sequence));
        payments.push(tokio::spawn(async move {
            submission
                .wait_for_settlement()
                .await
                .map(|_| started_at.elapsed().as_secs())
        }));
    }
    let results = join_all(payments).await;
    sleep(Duration::from_secs(2)).await;
    let received_sequences = mock.pipeline.received_sequences.lock();
    let mut confirmed_counts = [0; 2 * DURATION_S as usize];
    for (sequence, result) in (0..).zip(results) {
        match result.unwrap() {
            Ok(second) => confirmed_counts[second as usize] += 1,
            Err(SubmitError::NotSent { .. }) => assert!(!received_sequences.contains(&sequence)),
            Err(error) => panic!("sequence {sequence}: {error}"),
        }
    }
    let steady_counts = &confirmed_counts[2..DURATION_S as usize];
    assert!(
        steady_counts
            .iter()
            .all(|&count| count >= CARRIED_RATE * 9 / 10),
        "{confirmed_counts:?}"
    );
}

/// The head of a backlog that is half a timeout long is always just before its send deadline.
#[tokio::test(start_paused = true)]
async fn payment_that_is_released_before_its_send_deadline_is_not_withdrawn() {
    let mock = start_network_of(1).await;
    mock.set_behavior(0, Behavior::Down);
    let client = mock.create_group().create_client(ClientOptions {
        timeout: Duration::from_secs(4),
        ..ClientOptions::default()
    });
    let mut submission = client.submit(mock.sign_payment(1));
    let end_outage = async {
        sleep(Duration::from_millis(1_200)).await;
        mock.set_behavior(0, Behavior::DelayHandshakes(Duration::from_millis(900)));
    };
    let (result, ()) = tokio::join!(submission.wait_for_settlement(), end_outage);
    result.unwrap();
}

/// A payment that has expired by the client's clock can still be valid by the ledger's.
#[tokio::test(start_paused = true)]
async fn payment_that_only_a_lookup_has_given_to_a_validator_is_not_reported_as_unsent() {
    let mock = start_network_of(1).await;
    mock.set_behavior(0, Behavior::FailLookups(tonic::Code::Unavailable));
    mock.pipeline.limit_rate(1);
    let client = mock.create_client();
    for sequence in 2..200 {
        let mut submission = client.submit(mock.sign_payment(sequence));
        tokio::spawn(async move { submission.wait_for_commit().await.map(drop) });
    }
    sleep(Duration::from_secs(1)).await;
    let expires_at_ms = get_unix_time_ms() + 500;
    let mut submission = client.submit(sign_with_expiry(&mock, "alice", expires_at_ms));
    submission.set_deadline(Instant::now() + Duration::from_secs(4));
    let error = submission.wait_for_settlement().await.unwrap_err();
    assert!(!mock.pipeline.received_sequences.lock().contains(&1));
    assert!(matches!(error, SubmitError::Unknown { .. }), "{error}");
}
