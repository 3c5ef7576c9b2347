//! A lookup has three results: found, proven absent at a current height, and unknown.

use std::{sync::atomic::Ordering, time::Duration};

use futures_util::future::join_all;
use rand::{
    SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};
use tokio::{task::unconstrained, time::Instant};
use tonic::Code;
use vatrena_client::{Client, ClientGroup, ClientOptions, Credential, Grant, NodeError};
use vatrena_types::{
    Claim, Day, Digest, FeedSubject, Height, PaymentDetails, RecoveryRecord, SavedCursor,
    ValidatorIndex,
    testing::{TestNetwork, derive_key, parse_account},
};

use crate::mock::{ACCOUNT_NAME, Behavior, MockNetwork, get_unix_time_ms};

/// For reads that may end without an answer.
fn create_short_lived_client(mock: &MockNetwork) -> Client {
    mock.create_group().create_client(ClientOptions {
        preferred_validator: Some(0),
        timeout: Duration::from_secs(2),
        max_answer_age: Some(Duration::from_secs(3_600)),
        ..ClientOptions::default()
    })
}

#[tokio::test]
async fn no_mix_of_failures_reports_a_readable_payment_as_absent_or_foreign() {
    use Behavior::*;
    const BYZANTINE: [Behavior; 4] = [DenyLookups, DenyLookups, ClaimAbsence, CutOff];
    const CORRECT: [Behavior; 5] = [
        Honest,
        LagExecution,
        LagExecution,
        FailLookups(Code::Unavailable),
        FailLookups(Code::Unauthenticated),
    ];
    join_all((0..48).map(async |seed| {
        let (mut generator, fault_limit) = (SmallRng::seed_from_u64(seed), 1 + seed as usize % 2);
        let mut behaviors = Vec::from_iter((0..=2 * fault_limit).map(|index| {
            let choices = if index < fault_limit {
                &BYZANTINE[..]
            } else {
                &CORRECT
            };
            *choices.choose(&mut generator).unwrap()
        }));
        behaviors.shuffle(&mut generator);
        let mock = MockNetwork::start(behaviors.len(), &behaviors).await;
        mock.append_payments(2);
        let client = create_short_lived_client(&mock);
        match client.get_settlement(parse_account(ACCOUNT_NAME), 2).await {
            Ok(settled) => assert!(settled.is_some(), "seed {seed}: {behaviors:?}"),
            Err(error) => assert!(
                !error.is_outside_scope(),
                "seed {seed}: {behaviors:?}: {error}"
            ),
        }
    }))
    .await;
}

#[tokio::test]
async fn a_quorum_of_equal_denials_tells_the_scope_from_the_credential() {
    let [scope, credential] =
        [Code::PermissionDenied, Code::Unauthenticated].map(Behavior::FailLookups);
    for (behaviors, is_outside_scope) in [
        ([credential, scope, scope], true),
        ([scope, credential, credential], false),
    ] {
        let mock = MockNetwork::start(3, &behaviors).await;
        mock.append_payments(2);
        let client = mock.create_client();
        let result = client.get_settlement(parse_account(ACCOUNT_NAME), 2).await;
        let error = result.unwrap_err();
        assert!(error.is_access_denied(), "{error}");
        assert_eq!(error.is_outside_scope(), is_outside_scope, "{behaviors:?}");
    }
}

/// While the clock stands still, the limit on repeated calls admits 2,000. So the 2,001 lookups fail if
/// even one call of each counts as repeated.
#[tokio::test]
async fn the_calls_for_a_quorum_of_denials_are_not_limited_like_repeated_calls() {
    let behaviors = [Behavior::FailLookups(Code::PermissionDenied); 7];
    let mock = MockNetwork::start(behaviors.len(), &behaviors).await;
    mock.append_payments(2);
    let (client, payer) = (mock.create_client(), parse_account(ACCOUNT_NAME));
    // A paused clock does not advance while a blocking task runs.
    tokio::time::pause();
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(60)));
    let started_at = Instant::now();
    let lookups = (0..2_001)
        .map(|sequence| client.get_dated_settlement(Claim::Sequence { payer, sequence }, None));
    for result in join_all(lookups).await {
        let error = result.unwrap_err();
        assert!(error.is_outside_scope(), "{error}");
    }
    assert_eq!(started_at.elapsed(), Duration::ZERO);
}

/// While the clock is paused, no lookup ends, so they hold every permit and every stream of the group's reads.
#[tokio::test]
async fn a_client_with_its_own_read_queue_does_not_wait_behind_the_lookups_of_its_group() {
    const LOOKUP_COUNT: u64 = 5_000;
    let mock = MockNetwork::start(3, &[Behavior::DenyLookups; 3]).await;
    mock.append_payments(2);
    let (client, payer) = (mock.create_client(), parse_account(ACCOUNT_NAME));
    let urgent_client = client.clone_with_read_queue();
    // A paused clock does not advance while a blocking task runs.
    tokio::time::pause();
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(60)));
    let started_at = Instant::now();
    let mut lookups = join_all((0..LOOKUP_COUNT).map(|sequence| {
        unconstrained(client.get_dated_settlement(Claim::Sequence { payer, sequence }, None))
    }));
    tokio::select! {
        biased;
        _ = unconstrained(&mut lookups) => panic!("the lookups have ended before the read"),
        proof = urgent_client.get_account(payer) => assert!(proof.unwrap().is_some()),
    }
    assert_eq!(started_at.elapsed(), Duration::ZERO);
    assert_eq!(client.get_high_water_mark(), 2);
    assert_ne!(client.get_verified_time_ms(), 0);
}

#[tokio::test]
async fn validators_that_lag_cannot_report_an_account_as_absent() {
    let mock = MockNetwork::start(3, &[Behavior::LagExecution; 3]).await;
    mock.append_payments(2);
    let payee = parse_account("bob");
    let client = create_short_lived_client(&mock);
    client.find_account_member(payee).await.unwrap_err();

    (0..2).for_each(|index| mock.set_behavior(index, Behavior::Honest));
    let member = mock.create_client().find_account_member(payee).await;
    assert_eq!(member.unwrap(), Some(ValidatorIndex(0)));
}

/// The only validator that answers may hide a change that has shortened the id window.
#[tokio::test]
async fn a_receipt_of_an_earlier_day_needs_the_current_epoch() {
    for (age_days, is_accepted) in [(0, true), (4, false)] {
        let network = TestNetwork::with_payment_ids(3, None);
        let behaviors = [Behavior::CutOff, Behavior::Down, Behavior::Down];
        let mock = MockNetwork::start_network(network, &behaviors).await;
        let today = Day::from_timestamp_ms(get_unix_time_ms());
        let details = PaymentDetails {
            reference: "TX-1".parse().ok(),
            // The day may end during the test.
            business_date: Some(Day(today.0 + 1 - age_days)),
            ..PaymentDetails::default()
        };
        let payment = (mock.network).sign_detailed_payment(ACCOUNT_NAME, "bob", 1, &details);
        mock.ledger.lock().clock_lag_ms = Day(age_days).get_start_ms();
        mock.ledger.lock().append_transaction(0, payment.clone());
        mock.append_payments(1);
        let client = match is_accepted {
            true => mock.create_client(),
            false => create_short_lived_client(&mock),
        };
        let result = client.get_settlement_by_claim(payment.get_claim()).await;
        assert_eq!(result.is_ok(), is_accepted, "age {age_days}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_leave_a_validator_that_has_fallen_silent() {
    const READ_COUNT: usize = 20;
    let mock = MockNetwork::start(3, &[]).await;
    mock.append_payments(1);
    let (client, payer) = (mock.create_client(), parse_account(ACCOUNT_NAME));
    client.get_settlement(payer, 1).await.unwrap();
    mock.set_behavior(0, Behavior::Silent);
    for _ in 0..READ_COUNT {
        client.get_settlement(payer, 1).await.unwrap().unwrap();
    }
    let unanswered_count = mock.pipeline.unanswered_read_count.load(Ordering::Relaxed);
    assert!(unanswered_count <= READ_COUNT / 4, "{unanswered_count}");
}

#[tokio::test(start_paused = true)]
async fn a_silent_own_validator_does_not_delay_every_new_payee() {
    const PAYEE_COUNT: u32 = 20;
    let mock = MockNetwork::start(3, &[Behavior::Silent]).await;
    let chain_id = mock.network.committee.get_chain_id();
    let grant = Grant::create_unrestricted(chain_id, parse_account("member-0"));
    let credential = Credential::issue_in_memory(grant, &[derive_key("member-0")]);
    let group = mock.create_group().with_credential(credential);
    let (client, started_at) = (
        group.create_client(ClientOptions::default()),
        Instant::now(),
    );
    for index in 0..PAYEE_COUNT {
        let payee = parse_account(&format!("payee-{index}"));
        client.find_account_member(payee).await.unwrap().unwrap();
    }
    let mean_duration = started_at.elapsed() / PAYEE_COUNT;
    assert!(
        mean_duration < Duration::from_millis(500),
        "{mean_duration:?}"
    );
}

#[tokio::test]
async fn a_feed_refuses_a_cursor_above_the_agreed_block_of_a_later_recovery() {
    let mock = MockNetwork::start(3, &[]).await;
    mock.append_payments(3);
    let subject = FeedSubject::Account(parse_account(ACCOUNT_NAME));
    let mut reader = (mock.create_client()).read_feed(subject, SavedCursor::default());
    let stored_text = reader.read_page().await.unwrap().next_cursor.to_string();

    let genesis = mock.network.genesis.with_recoveries(&[RecoveryRecord {
        number: 1,
        id: Digest([1; 32]),
        agreed_height: Height(2),
        agreed_hash: Digest::ZERO,
        disputed_ranges: Vec::new(),
        kept_blocks: Vec::new(),
    }]);
    let client = ClientGroup::new(&genesis).create_client(ClientOptions::default());
    let mut reader = client.read_feed(subject, stored_text.parse().unwrap());
    for result in [reader.read_page().await, reader.wait_for_page().await] {
        let error = result.unwrap_err();
        assert!(
            matches!(error.last_error, NodeError::StaleCursor(_)),
            "{error}"
        );
    }
    assert_eq!(reader.get_cursor().to_string(), stored_text);
}
