//! What validators store and disclose for payments with ids.

use tonic::Code;
use vatrena_client::{
    Scope,
    proto::{GetSettlementRequest, RefusalCause, get_settlement_response, submit_response::Event},
};
use vatrena_types::{
    Day, FeedSubject, Outcome, PaymentDetails, SavedCursor, Transaction,
    testing::{derive_key, parse_account, sign_legacy_payment},
};

use crate::cluster::{Cluster, VALIDATOR_COUNT, submit_directly};

fn sign_payment(
    cluster: &Cluster,
    [reference, instruction_id]: [&str; 2],
    payee: &str,
    amount: u64,
) -> Transaction {
    let details = PaymentDetails {
        reference: reference.parse().ok(),
        instruction_id: instruction_id.parse().ok(),
        business_date: Some(Day(20_000)),
        ..PaymentDetails::default()
    };
    cluster
        .network
        .sign_detailed_payment("alice", payee, amount, &details)
}

/// Submits `transaction` to one validator, and returns once all have executed it.
async fn order_transaction(cluster: &Cluster, transaction: &Transaction) {
    submit_directly(
        &mut cluster.connect_directly(0).await,
        std::slice::from_ref(transaction),
    )
    .await;
    cluster.client.get_head_height().await.unwrap();
    for index in 0..VALIDATOR_COUNT as u16 {
        cluster.wait_for_validator(index).await;
    }
}

#[tokio::test]
async fn a_transaction_with_an_own_receipt_is_answered_and_not_stored() {
    let cluster = Cluster::start().await;
    let [first, resending] =
        [["X", ""], ["Y", "X"]].map(|ids| sign_payment(&cluster, ids, "bob", 7));
    order_transaction(&cluster, &first).await;
    order_transaction(&cluster, &resending).await;
    for (original, expected_holders) in [(&first, vec![]), (&resending, vec![&first])] {
        // The second one has expired.
        for expires_at_ms in [u64::MAX, 1] {
            let void = original.sign_cancellation(expires_at_ms, [1; 16], &derive_key("alice"));
            let mut submission = cluster.client.submit(void.unwrap());
            let settled = submission.wait_for_settlement().await.unwrap();
            assert_eq!(settled.get_transaction(), original);
            assert_eq!(
                Vec::from_iter(settled.holders.iter().map(|holder| &holder.transaction)),
                expected_holders
            );
        }
    }
    assert_eq!(cluster.get_balance("bob").await, 7);
    assert_eq!(cluster.count_stored_transactions("alice").await, 2);
}

#[tokio::test]
async fn the_payees_member_sees_only_the_settled_payment() {
    let cluster = Cluster::start().await;
    cluster.open_account("member-1", 1, "carol").await;
    let [first, resending] =
        [["X", ""], ["Y", "X"]].map(|ids| sign_payment(&cluster, ids, "carol", 7));
    order_transaction(&cluster, &first).await;
    order_transaction(&cluster, &resending).await;
    let client = cluster
        .create_client(&cluster.issue_credential("member-1", &[Scope::Submit, Scope::ReadOwn]));
    let settled = client
        .get_settlement_by_claim(first.get_claim())
        .await
        .unwrap();
    assert_eq!(settled.unwrap().get_transaction(), &first);
    let error = client
        .get_settlement_by_claim(resending.get_claim())
        .await
        .unwrap_err();
    assert!(error.is_access_denied(), "{error}");
    let mut feed = client.read_feed(
        FeedSubject::Account(parse_account("carol")),
        SavedCursor::default(),
    );
    let page = feed.wait_for_page().await.unwrap();
    let payments = page
        .entries
        .iter()
        .filter(|entry| entry.transaction.has_ids());
    assert_eq!(
        Vec::from_iter(payments.map(|entry| entry.proof.outcome)),
        [Outcome::Settled]
    );
}

#[tokio::test]
async fn a_lookup_with_a_transaction_returns_its_own_receipt_or_none() {
    let cluster = Cluster::start().await;
    for ids in [["X", ""], ["X", "Y"]] {
        order_transaction(&cluster, &sign_payment(&cluster, ids, "bob", 7)).await;
    }
    let mut rpc_client = cluster
        .connect_with(0, &cluster.issue_credential("member-0", &[Scope::Submit]))
        .await;
    // The expected number of holders, or an absence.
    for (ids, expected) in [
        (["X", ""], Ok(Some(0))),
        (["X", "Y"], Ok(Some(1))),
        (["X", "Z"], Err(Code::NotFound)),
        (["Z", ""], Ok(None)),
    ] {
        let transaction = sign_payment(&cluster, ids, "bob", 8);
        let request = GetSettlementRequest {
            transaction: transaction.get_bytes().clone(),
            answers_transaction: true,
            ..GetSettlementRequest::from_claim(&transaction.get_claim(), 0)
        };
        let result = rpc_client
            .get_settlement(request)
            .await
            .map_err(|status| status.code());
        let result = result.map(|response| match response.into_inner().result.unwrap() {
            get_settlement_response::Result::Settlement(settlement) => {
                Some(settlement.holders.len())
            }
            get_settlement_response::Result::Absence(_) => None,
        });
        assert_eq!(result, expected, "{ids:?}");
    }
}

#[tokio::test]
async fn an_older_version_with_ids_is_refused_with_the_upgrade_step() {
    let cluster = Cluster::start().await;
    let payment = sign_payment(&cluster, ["X", ""], "bob", 7);
    let legacy = sign_legacy_payment(
        *payment.get_body(),
        payment.get_details().unwrap(),
        &[],
        &derive_key("alice"),
    );
    let answers = submit_directly(&mut cluster.connect_directly(0).await, &[legacy]).await;
    let [Event::Refusal(refusal)] = &answers[0][..] else {
        panic!("expected a refusal: {answers:?}");
    };
    assert_eq!(refusal.cause(), RefusalCause::Malformed);
    assert!(
        refusal.message.contains("upgrade the client"),
        "{refusal:?}"
    );
}
