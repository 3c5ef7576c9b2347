//! Only a proof or a quorum yields a final answer.

use vatrena_client::{SubmitError, proto::RefusalCause};
use vatrena_types::{Outcome, testing::parse_account};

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
