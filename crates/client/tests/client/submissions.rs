use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use vatrena_client::{
    Client, ClientOptions, Settled, SubmitError, ValidatorHealth, proto::RefusalCause,
};
use vatrena_types::{
    Outcome, Transaction, TransactionBody, TransactionError,
    testing::{TestNetwork, derive_key},
};

use crate::mock::{ACCOUNT_NAME, Behavior, MockNetwork, get_unix_time_ms};

/// Pays, and checks both receipts offline.
async fn settle_payment(mock: &MockNetwork, client: &Client, sequence: u64) -> Settled {
    let mut submission = client.submit(mock.sign_payment(sequence));
    let committed = submission.wait_for_commit().await.unwrap().clone();
    committed
        .receipt
        .verify_receipt(&mock.network.committee)
        .unwrap();
    assert!(client.get_high_water_mark() >= committed.get_height());
    let settled = submission.wait_for_settlement().await.unwrap().clone();
    settled
        .receipt
        .verify_receipt(&mock.network.committee)
        .unwrap();
    assert_eq!(
        (settled.get_outcome(), settled.get_transaction()),
        (Outcome::Settled, submission.get_transaction())
    );
    settled
}

#[tokio::test]
async fn repeated_payment_gets_the_first_receipt_and_a_different_one_is_rejected() {
    let mock = MockNetwork::start(4, &[]).await;
    let client = mock.create_client();
    let first = settle_payment(&mock, &client, 1).await;
    assert_eq!(
        settle_payment(&mock, &client, 1).await.receipt,
        first.receipt
    );

    let mut other = client.submit(mock.network.sign_payment(ACCOUNT_NAME, 1, "carol", 2));
    let settled = other.wait_for_settlement().await.unwrap();
    assert_eq!(
        (settled.get_outcome(), &settled.receipt),
        (Outcome::SequenceUsed, &first.receipt)
    );
}

#[tokio::test]
async fn settles_with_a_faulty_minority_of_each_kind() {
    let behaviors = [
        Behavior::Down,
        Behavior::Silent,
        Behavior::Refuse(RefusalCause::InvalidSignature),
        Behavior::Refuse(RefusalCause::WrongNetwork),
        Behavior::Refuse(RefusalCause::Unspecified),
        Behavior::Refuse(RefusalCause::Overloaded),
        Behavior::Refuse(RefusalCause::Unavailable),
        Behavior::ForgeCertificates,
        Behavior::WithholdSettlements,
        Behavior::ClaimAbsence,
        Behavior::ServeFirstBlock,
    ];
    join_all(behaviors.map(async |behavior| {
        let mock = MockNetwork::start(7, &[behavior; 3]).await;
        mock.append_payments(1);
        settle_payment(&mock, &mock.create_client(), 2).await;
    }))
    .await;
}

#[tokio::test]
async fn accepts_no_commit_proof_with_a_flipped_bit() {
    let mock = MockNetwork::start(3, &[]).await;
    for byte_index in (0..330).step_by(3) {
        mock.set_behavior(0, Behavior::FlipBit { byte_index });
        let mut submission = mock
            .create_client()
            .submit(mock.sign_payment(byte_index as u64));
        assert_ne!(
            submission.wait_for_commit().await.unwrap().validator_index,
            0,
            "byte {byte_index}"
        );
    }
}

#[tokio::test]
async fn rejects_a_server_with_another_validators_key() {
    let mut mock = MockNetwork::start(1, &[]).await;
    mock.network.genesis.validators[0].key = derive_key("other").get_public_key();
    let error = mock.create_client().get_status(0).await.unwrap_err();
    assert!(
        error.to_string().contains("key is not the expected"),
        "{error}"
    );
}

#[tokio::test]
async fn fetches_a_certificate_that_no_connection_delivers() {
    let mock = MockNetwork::start(1, &[Behavior::OmitCertificates]).await;
    let client = mock.create_client();
    settle_payment(&mock, &client, 1).await;
    assert!(client.get_group().get_statistics().certificate_fetch_count >= 1);
}

#[tokio::test]
async fn refused_fetch_of_a_certificate_does_not_end_the_stream() {
    let mock = MockNetwork::start(1, &[Behavior::RefuseFirstFetches]).await;
    let client = mock.create_client();
    let mut submission = client.submit(mock.sign_payment(1));
    submission.wait_for_commit().await.unwrap();
    assert_eq!(submission.get_history().copy_count, 1);
    assert!(client.get_group().get_statistics().certificate_fetch_count >= 3);
}

#[tokio::test]
async fn reports_locally_confirmed_refusals_as_invalid() {
    let mock = MockNetwork::start(3, &[Behavior::Refuse(RefusalCause::InvalidSignature)]).await;
    let client = mock.create_client();
    let forged =
        Transaction::sign_body(*mock.sign_payment(1).get_body(), &[], &derive_key("other"))
            .unwrap();
    let error = client.submit(forged).wait_for_commit().await.unwrap_err();
    assert!(
        matches!(
            error,
            SubmitError::Invalid(TransactionError::InvalidSignature)
        ),
        "{error}"
    );
    assert_eq!(
        client.get_group().get_validator_health()[0],
        ValidatorHealth::Healthy
    );

    let foreign = TestNetwork::new(2).sign_payment(ACCOUNT_NAME, 1, "bob", 1);
    let error = client
        .submit(foreign)
        .wait_for_settlement()
        .await
        .unwrap_err();
    assert!(
        matches!(
            error,
            SubmitError::Invalid(TransactionError::WrongNetwork { .. })
        ),
        "{error}"
    );
}

pub fn sign_with_expiry(mock: &MockNetwork, payer: &str, expires_at_ms: u64) -> Transaction {
    let body = TransactionBody {
        expires_at_ms,
        ..*mock.network.sign_payment(payer, 1, "bob", 1).get_body()
    };
    Transaction::sign_body(body, &[], &derive_key(payer)).unwrap()
}

#[tokio::test]
async fn reports_expiry_only_if_an_honest_validator_confirms_it() {
    let mock = MockNetwork::start(3, &[Behavior::ClaimAbsence]).await;
    let transaction = sign_with_expiry(&mock, "nobody", get_unix_time_ms() + 3_600_000);
    let error = mock
        .create_client()
        .submit(transaction)
        .wait_for_settlement()
        .await
        .unwrap_err();
    assert!(
        matches!(
            error,
            SubmitError::NoEffect {
                reported_outcome: Some(Outcome::UnknownPayer),
                is_expired: false
            }
        ),
        "{error}"
    );
}

#[tokio::test]
async fn outcome_is_final_after_the_payers_deadline() {
    let refusal = Behavior::Refuse(RefusalCause::Overloaded);
    // A payment that is never ordered, and one that is ordered without effect.
    for (payer, behaviors) in [
        (ACCOUNT_NAME, &[refusal; 3][..]),
        ("nobody", &[Behavior::ClaimAbsence]),
    ] {
        let mock = MockNetwork::start(3, behaviors).await;
        let expires_at_ms = get_unix_time_ms() + 1_000;
        let mut submission =
            mock.create_client()
                .submit(sign_with_expiry(&mock, payer, expires_at_ms));
        let error = submission.wait_for_final_outcome().await.unwrap_err();
        assert!(
            matches!(
                error,
                SubmitError::NoEffect {
                    is_expired: true,
                    ..
                }
            ),
            "{error}"
        );
        assert!(get_unix_time_ms() > expires_at_ms);
    }
}

#[tokio::test]
async fn finds_at_the_deadline_a_settlement_that_no_stream_reported() {
    let mock = MockNetwork::start(3, &[Behavior::Refuse(RefusalCause::Overloaded); 3]).await;
    let transaction = sign_with_expiry(&mock, ACCOUNT_NAME, get_unix_time_ms() + 500);
    mock.ledger
        .lock()
        .append_transaction(0, transaction.clone());
    let mut submission = mock.create_client().submit(transaction);
    assert_eq!(
        submission
            .wait_for_final_outcome()
            .await
            .unwrap()
            .get_outcome(),
        Outcome::Settled
    );
}

#[tokio::test]
async fn reports_not_sent_while_no_validator_is_reachable_and_resumes_after_it() {
    let mock = MockNetwork::start(3, &[Behavior::Down; 3]).await;
    let mut submission = mock.create_client().submit(mock.sign_payment(1));
    submission.set_deadline(Instant::now() + Duration::from_millis(400));
    let error = submission.wait_for_commit().await.unwrap_err();
    assert!(matches!(error, SubmitError::NotSent { .. }), "{error}");

    mock.set_behavior(1, Behavior::Honest);
    submission.set_deadline(Instant::now() + Duration::from_secs(60));
    submission.wait_for_settlement().await.unwrap();
}

#[tokio::test]
async fn commit_wait_ends_when_another_transaction_has_the_sequence() {
    let mock = MockNetwork::start(1, &[Behavior::SkipOrdering]).await;
    mock.append_payments(1);
    let mut other =
        mock.create_client()
            .submit(mock.network.sign_payment(ACCOUNT_NAME, 1, "carol", 2));
    assert!(matches!(
        other.wait_for_commit().await,
        Err(SubmitError::NotOrdered)
    ));
    assert_eq!(
        other.wait_for_settlement().await.unwrap().get_outcome(),
        Outcome::SequenceUsed
    );
}

#[tokio::test]
async fn reports_unknown_at_the_deadline_and_resumes_after_it() {
    let mock = MockNetwork::start(3, &[Behavior::Refuse(RefusalCause::Unavailable); 3]).await;
    let client = mock.create_client();
    client.connect().await.unwrap();
    let mut submission = client.submit(mock.sign_payment(1));
    while client.get_group().get_statistics().refusal_count == 0 {
        submission.set_deadline(Instant::now() + Duration::from_millis(200));
        let error = submission.wait_for_commit().await.unwrap_err();
        assert!(
            matches!(
                error,
                SubmitError::Unknown { .. } | SubmitError::NotSent { .. }
            ),
            "{error}"
        );
    }
    // A validator that refuses a transaction may still order it.
    let error = submission.wait_for_commit().await.unwrap_err();
    assert!(
        matches!(error, SubmitError::Unknown { .. }) && error.to_string().contains("mock refusal"),
        "{error}"
    );

    mock.set_behavior(2, Behavior::Honest);
    submission.set_deadline(Instant::now() + Duration::from_secs(30));
    assert_eq!(
        submission
            .wait_for_settlement()
            .await
            .unwrap()
            .validator_index,
        2
    );
}

#[tokio::test]
async fn recovers_a_settlement_after_the_ingress_validator_dies() {
    let mock = MockNetwork::start(3, &[Behavior::WithholdSettlements]).await;
    let mut submission = mock.create_client().submit(mock.sign_payment(1));
    submission.wait_for_commit().await.unwrap();
    mock.kill_validator(0);
    assert_ne!(
        submission
            .wait_for_settlement()
            .await
            .unwrap()
            .validator_index,
        0
    );
}

#[tokio::test]
async fn leaves_a_validator_that_advertises_slow_links_before_the_first_payment() {
    let mock = MockNetwork::start(4, &[Behavior::AdvertiseSlowLinks]).await;
    let client = mock.create_client();
    client.connect().await.unwrap();
    assert_eq!(
        client.get_group().get_validator_health()[0],
        ValidatorHealth::Suspect
    );
}

#[tokio::test]
async fn group_avoids_a_censor_and_returns_after_timely_probes() {
    let mock = MockNetwork::start(4, &[Behavior::Silent]).await;
    let client = mock.create_client();
    let group = client.get_group();
    settle_payment(&mock, &client, 1).await;
    assert_eq!(group.get_validator_health()[0], ValidatorHealth::Suspect);

    let other_client = group.create_client(ClientOptions {
        preferred_validator: Some(0),
        ..ClientOptions::default()
    });
    mock.set_behavior(0, Behavior::Honest);
    for sequence in 2.. {
        settle_payment(&mock, &other_client, sequence).await;
        if group.get_validator_health()[0] == ValidatorHealth::Healthy {
            break;
        }
        assert!(sequence < 600, "validator 0 was not promoted");
        sleep(Duration::from_millis(50)).await;
    }
    assert!(group.get_statistics().probe_count >= 3);
}
