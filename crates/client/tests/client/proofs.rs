//! Only a proof or a quorum yields a final answer.

use vatrena_client::{
    SubmitError,
    proto::{RefusalCause, encode_signatures},
};
use vatrena_types::{
    Assertion, Certificate, Day, Height, IdRetention, Outcome, PaymentDetails, Predicate, Signer,
    Transaction, TransactionBody, decode,
    testing::{TestNetwork, derive_key, parse_account},
};

use crate::mock::{ACCOUNT_NAME, Behavior, MockNetwork, get_unix_time_ms};

/// Two of four validators may be faulty once a fifth has joined, of which the client need not know.
#[tokio::test]
async fn half_of_the_committee_cannot_prove_an_absence() {
    let mock = MockNetwork::start(4, &[Behavior::ClaimAbsence; 2]).await;
    mock.append_payments(1);
    let name = parse_account(ACCOUNT_NAME);
    let find_settlement = async |sequence| {
        mock.create_client()
            .get_settlement(name, sequence)
            .await
            .unwrap()
    };
    assert!(find_settlement(1).await.is_some());
    assert!(find_settlement(2).await.is_none());
    assert!(
        mock.create_client()
            .get_account(name)
            .await
            .unwrap()
            .is_some()
    );
}

#[tokio::test]
async fn half_of_the_committee_cannot_end_a_submission() {
    for behavior in [
        Behavior::Report(Outcome::IdUsed),
        Behavior::Refuse(RefusalCause::NotPermitted),
        Behavior::Refuse(RefusalCause::ExpectedRejection),
    ] {
        let overloaded = Behavior::Refuse(RefusalCause::Overloaded);
        let mock = MockNetwork::start(4, &[behavior, behavior, overloaded, overloaded]).await;
        let mut submission = mock.create_client().submit(mock.sign_payment(1));
        submission.send_copy_to(vatrena_types::ValidatorIndex(1));
        submission.set_deadline(tokio::time::Instant::now() + std::time::Duration::from_secs(2));
        let error = submission.wait_for_settlement().await.unwrap_err();
        assert!(
            matches!(
                error,
                SubmitError::Unknown { .. } | SubmitError::NotSent { .. }
            ),
            "{behavior:?}: {error}"
        );
    }
}

#[test]
fn first_field_has_the_signatures_that_version_0_4_0_requires() {
    for validator_count in 1..=6 {
        let network = TestNetwork::new(validator_count);
        let certificate = network.certify_statement(Assertion {
            height: Height(1),
            timestamp_ms: 1,
            predicate: Predicate::AccountAbsent {
                nonce: [1; 16],
                name: parse_account("nobody"),
            },
        });
        let (first, remaining) = encode_signatures(&certificate, &network.committee);
        let old_certificate = Certificate {
            signatures: decode(&first).unwrap(),
            ..certificate
        };
        (old_certificate.verify_signers(&network.committee, validator_count.div_ceil(2))).unwrap();
        assert_eq!(remaining.is_empty(), validator_count % 2 == 1);
    }
}

fn create_forgetting_network() -> TestNetwork {
    let mut genesis = TestNetwork::new(3).genesis;
    genesis.parameters.id_retention_days = IdRetention(Some(2));
    let committee = std::sync::Arc::new(genesis.build_committee());
    let create_signer =
        |index| Signer::new(committee.clone(), derive_key(&format!("validator-{index}")));
    TestNetwork {
        signers: (0..3).filter_map(create_signer).collect(),
        genesis,
        committee,
    }
}

#[tokio::test]
async fn lookup_returns_only_the_newest_remembered_use_of_an_id() {
    // An id is remembered for 6 days, and can be used again under a date 4 days later.
    for (ages_in_days, expected_height) in [
        (&[4, 0][..], Some(2)),
        (&[20, 10, 4], Some(3)),
        (&[4], Some(1)),
        (&[20, 10], None),
    ] {
        let mock =
            MockNetwork::start_network(create_forgetting_network(), &[Behavior::ServeFirstBlock])
                .await;
        let mut claim = None;
        for day_count in ages_in_days {
            let mut ledger = mock.ledger.lock();
            ledger.clock_lag_ms = Day(*day_count).get_start_ms();
            let details = PaymentDetails {
                reference: Some("INV-17".parse().unwrap()),
                business_date: Some(Day::from_timestamp_ms(
                    get_unix_time_ms() - ledger.clock_lag_ms,
                )),
                ..PaymentDetails::default()
            };
            let payment = (mock.network).sign_detailed_payment(ACCOUNT_NAME, "bob", 1, &details);
            claim = Some(payment.get_claim());
            ledger.append_transaction(0, payment);
        }
        let settled = mock
            .create_client()
            .get_settlement_by_claim(claim.unwrap())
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
async fn expired_repetition_with_an_added_id_finds_the_first_payment() {
    let mock = MockNetwork::start(1, &[Behavior::Report(Outcome::Expired)]).await;
    let mut details = PaymentDetails {
        reference: Some("INV-17".parse().unwrap()),
        ..PaymentDetails::default()
    };
    let first = (mock.network).sign_detailed_payment(ACCOUNT_NAME, "bob", 1, &details);
    mock.ledger.lock().append_transaction(0, first.clone());

    details.uetr = Some("7f1c2a9e-3b4d-4e5f-8a6b-9c0d1e2f3a4b".parse().unwrap());
    let body = TransactionBody {
        expires_at_ms: 1,
        ..*first.get_body()
    };
    let key = derive_key(ACCOUNT_NAME);
    let repetition =
        Transaction::sign_with_nonce(body, Some(&details), Default::default(), &[], &key);
    let mut submission = mock.create_client().submit(repetition.unwrap());
    let settled = submission.wait_for_final_outcome().await.unwrap();
    assert_eq!(settled.get_transaction().get_id(), first.get_id());
}
