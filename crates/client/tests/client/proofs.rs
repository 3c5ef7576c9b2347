//! Only a proof or a quorum yields a final answer.

use vatrena_client::{ClientGroup, ClientOptions, SubmitError, proto::RefusalCause};
use vatrena_types::{Digest, Height, Outcome, RecoveryRecord, testing::parse_account};

use crate::mock::{ACCOUNT_NAME, Behavior, MockNetwork};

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

/// Every validator lies, so only the certificate can show that the block is abandoned.
#[tokio::test]
async fn client_with_the_record_of_a_recovery_accepts_no_receipt_of_an_abandoned_block() {
    let mock = MockNetwork::start(3, &[Behavior::ClaimRecovery; 3]).await;
    mock.append_payments(1);
    let above_agreed_block = RecoveryRecord {
        number: 1,
        id: Digest([1; 32]),
        agreed_height: Height(0),
        agreed_hash: Digest::ZERO,
        disputed_ranges: Vec::new(),
        kept_blocks: Vec::new(),
    };
    let outside_dispute = RecoveryRecord {
        agreed_height: Height(100),
        ..above_agreed_block.clone()
    };
    let on_other_branch = RecoveryRecord {
        disputed_ranges: vec![(Height(1), Height(99))],
        kept_blocks: Vec::from_iter((1..100).map(|height| (Height(height), Digest::ZERO))),
        ..outside_dispute.clone()
    };
    for (record, is_kept) in [
        (outside_dispute, true),
        (above_agreed_block, false),
        (on_other_branch, false),
    ] {
        let group = ClientGroup::new(&mock.network.genesis.with_recoveries(&[record]));
        let client = group.create_client(ClientOptions {
            timeout: std::time::Duration::from_secs(if is_kept { 100 } else { 2 }),
            ..ClientOptions::default()
        });
        let result = client.get_settlement(parse_account(ACCOUNT_NAME), 1).await;
        assert_eq!(
            result.ok().map(|settled| settled.is_some()),
            is_kept.then_some(true)
        );
    }
}
