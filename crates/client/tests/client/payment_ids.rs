//! The answers to payments with ids, also from a validator that selects its receipts to mislead.

use std::time::Duration;

use vatrena_client::{ClientOptions, NodeError, Settled, SubmitError};
use vatrena_types::{
    BusinessDateError, Day, Outcome, PaymentDetails, Transaction, TransactionBody,
    TransactionError,
    testing::{TestNetwork, derive_key},
};

use crate::mock::{ACCOUNT_NAME, Behavior, MockNetwork, get_unix_time_ms};

const WINDOW_DAYS: u16 = 2;

async fn start_network(behaviors: &[Behavior]) -> MockNetwork {
    MockNetwork::start_network(
        TestNetwork::with_payment_ids(3, Some(WINDOW_DAYS)),
        behaviors,
    )
    .await
}

fn sign_payment(
    mock: &MockNetwork,
    [reference, instruction_id]: [&str; 2],
    age_days: u16,
) -> Transaction {
    let details = PaymentDetails {
        reference: reference.parse().ok(),
        instruction_id: instruction_id.parse().ok(),
        business_date: Some(Day(Day::from_timestamp_ms(get_unix_time_ms()).0 - age_days)),
        ..PaymentDetails::default()
    };
    mock.network
        .sign_detailed_payment(ACCOUNT_NAME, "bob", 1, &details)
}

/// Orders a payment in a block of its business date.
fn append_payment(mock: &MockNetwork, ids: [&str; 2], age_days: u16) -> Transaction {
    let (payment, mut ledger) = (sign_payment(mock, ids, age_days), mock.ledger.lock());
    ledger.clock_lag_ms = Day(age_days).get_start_ms();
    ledger.append_transaction(0, payment.clone());
    payment
}

async fn submit_payment(mock: &MockNetwork, payment: Transaction) -> Result<Settled, SubmitError> {
    mock.create_client()
        .submit(payment)
        .wait_for_settlement()
        .await
        .cloned()
}

#[tokio::test]
async fn a_later_copy_never_replaces_the_first_receipt() {
    for behavior in [Behavior::ServeLastCopy, Behavior::OmitHolders] {
        let mock = start_network(&[behavior]).await;
        let payment = append_payment(&mock, ["X", "Y"], 0);
        let answer = submit_payment(&mock, payment.clone()).await.unwrap();
        let lookup = mock
            .create_client()
            .get_settlement_by_claim(payment.get_claim())
            .await;
        for settled in [answer, lookup.unwrap().unwrap()] {
            assert_eq!(
                (settled.get_outcome(), settled.get_height()),
                (Outcome::Settled, 1),
                "{behavior:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_resending_renews_its_ids_although_one_validator_answers_from_the_log() {
    let mock = start_network(&[Behavior::SkipOrdering]).await;
    let payment = append_payment(&mock, ["X", ""], 1);
    mock.ledger.lock().clock_lag_ms = 0;
    let settled = submit_payment(&mock, payment).await.unwrap();
    assert_eq!(settled.get_height(), 1);
    let block_count = mock.ledger.lock().blocks.len();
    assert!(block_count > 1, "the resending has not renewed its ids");
}

#[tokio::test]
async fn an_answer_with_a_renewal_counts_from_one_validator() {
    let mock = start_network(&[Behavior::Honest, Behavior::Silent, Behavior::Silent]).await;
    let payment = append_payment(&mock, ["X", "Y"], 1);
    mock.ledger.lock().clock_lag_ms = 0;
    let settled = submit_payment(&mock, payment).await.unwrap();
    assert_eq!(settled.get_height(), 1);
}

#[tokio::test]
async fn a_quorums_answer_without_a_renewal_counts_only_on_the_networks_day_of_its_claim() {
    for has_block_of_today in [false, true] {
        let mock = start_network(&[Behavior::SkipOrdering; 3]).await;
        let payment = append_payment(&mock, ["X", "Y"], 1);
        if has_block_of_today {
            append_payment(&mock, ["Z", ""], 0);
        }
        let client = mock.create_group().create_client(ClientOptions {
            max_answer_age: Some(Duration::from_secs(2 * 86_400)),
            ..ClientOptions::default()
        });
        let mut submission = client.submit(payment);
        match submission.wait_for_settlement().await {
            Ok(settled) => assert!(!has_block_of_today && settled.get_height() == 1),
            Err(error) => assert!(
                has_block_of_today && error.to_string().contains("has not renewed"),
                "{error}"
            ),
        }
        assert!(submission.get_history().copy_count >= 2);
    }
}

#[tokio::test]
async fn a_holder_is_missing_only_if_a_quorum_omits_it() {
    for (omitting_count, expected_holder_count) in [(1, 1), (3, 0)] {
        let mock = start_network(&vec![Behavior::OmitHolders; omitting_count]).await;
        append_payment(&mock, ["X", ""], 0);
        let settled = submit_payment(&mock, sign_payment(&mock, ["Y", "X"], 0))
            .await
            .unwrap();
        assert!(settled.get_outcome().is_duplicate());
        assert_eq!(settled.holders.len(), expected_holder_count);
    }
}

#[tokio::test]
async fn a_holder_is_not_accepted_as_the_own_receipt() {
    let mock = start_network(&[Behavior::ServeFirstBlock]).await;
    append_payment(&mock, ["X", ""], 1);
    let settled = submit_payment(&mock, sign_payment(&mock, ["X", ""], 0))
        .await
        .unwrap();
    assert!(settled.get_outcome().is_duplicate(), "{settled:?}");
}

#[tokio::test]
async fn a_lookup_returns_only_a_claim_in_force() {
    for (ages_in_days, expected_height) in [
        (&[4, 0][..], Some(2)),
        (&[20, 10, 1], Some(3)),
        (&[1], Some(1)),
        (&[20, 3], None),
    ] {
        let mock = start_network(&[Behavior::ServeFirstBlock]).await;
        let payments = Vec::from_iter(
            ages_in_days
                .iter()
                .map(|&age_days| append_payment(&mock, ["X", ""], age_days)),
        );
        // A real network has a recent head.
        append_payment(&mock, ["Y", ""], 0);
        let settled = mock
            .create_client()
            .get_settlement_by_claim(payments[0].get_claim())
            .await
            .unwrap();
        assert_eq!(
            settled.map(|settled| settled.get_height()),
            expected_height,
            "{ages_in_days:?}"
        );
    }
}

#[tokio::test]
async fn a_payment_that_the_rules_refuse_is_not_sent() {
    let mock = start_network(&[]).await;
    append_payment(&mock, ["Y", ""], 0);
    let result = submit_payment(&mock, sign_payment(&mock, ["X", ""], WINDOW_DAYS + 1)).await;
    assert!(
        matches!(
            result,
            Err(SubmitError::Invalid(TransactionError::BusinessDate(
                BusinessDateError::TooOld { .. }
            )))
        ),
        "{result:?}"
    );

    let legacy = MockNetwork::start(3, &[]).await;
    append_payment(&legacy, ["Y", ""], 0);
    let result = submit_payment(&legacy, sign_payment(&legacy, ["X", ""], 0)).await;
    assert!(
        matches!(
            result,
            Err(SubmitError::Invalid(TransactionError::InactiveVersion(_)))
        ),
        "{result:?}"
    );
    assert_eq!(
        [mock, legacy].map(|mock| mock.ledger.lock().id_receipts.len()),
        [1, 1]
    );
}

#[tokio::test]
async fn expired_repetition_with_an_added_id_is_not_reported_as_expired() {
    let mock = start_network(&[Behavior::Report(Outcome::Expired); 3]).await;
    let first = append_payment(&mock, ["X", ""], 0);
    let mut details = first.get_details().unwrap().clone();
    details.uetr = Some("7f1c2a9e-3b4d-4e5f-8a6b-9c0d1e2f3a4b".parse().unwrap());
    let body = TransactionBody {
        expires_at_ms: 1,
        ..*first.get_body()
    };
    let key = derive_key(ACCOUNT_NAME);
    let repetition =
        Transaction::sign_with_nonce(body, Some(&details), Default::default(), &[], &key);
    let mut submission = mock.create_client().submit(repetition.unwrap());
    let result = submission.wait_for_final_outcome().await;
    assert!(
        matches!(
            result,
            Err(SubmitError::Unknown {
                last_error: NodeError::Inconclusive(_),
                ..
            })
        ),
        "{result:?}"
    );
}

#[tokio::test]
async fn an_absence_is_no_answer_once_the_horizon_has_passed_the_business_date() {
    let mock = start_network(&[Behavior::Report(Outcome::Expired); 3]).await;
    mock.ledger
        .lock()
        .append_transaction(0, mock.network.sign_payment(ACCOUNT_NAME, 1, "bob", 1));
    mock.ledger.lock().clock_lead_ms = Day(1).get_start_ms();
    for (age_days, is_final) in [(WINDOW_DAYS - 1, true), (WINDOW_DAYS, false)] {
        let expired = sign_payment(&mock, ["X", ""], age_days).sign_cancellation(
            1,
            [1; 16],
            &derive_key(ACCOUNT_NAME),
        );
        match submit_payment(&mock, expired.unwrap()).await {
            Err(SubmitError::NoEffect {
                is_expired: true, ..
            }) if is_final => {}
            Err(SubmitError::Unknown {
                last_error: NodeError::Inconclusive(_),
                ..
            }) if !is_final => {}
            result => panic!("age {age_days}: {result:?}"),
        }
    }
}

/// The first validator's absence is signed by a quorum, as of a block that is no longer the newest.
#[tokio::test]
async fn sender_finds_a_payment_in_the_newest_block() {
    let mock = MockNetwork::start(3, &[Behavior::CutOff]).await;
    mock.ledger.lock().clock_lead_ms = 3_600_000;
    mock.append_payments(2);
    let payment = vatrena_sender::Payment::from_transaction(&mock.sign_payment(2));
    let sender = vatrena_sender::Sender::new(mock.create_client());
    let decision = sender
        .look_up_payment(&payment, None::<&vatrena_types::SecretKey>)
        .await;
    assert!(decision.unwrap().is_some());
}
