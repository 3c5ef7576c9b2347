//! The time of a denial does not show whether its lookup read a receipt.

use std::time::{Duration, Instant};

use tonic::Code;
use vatrena_client::{
    Scope,
    proto::{GetSettlementRequest, submit_response::Event},
};
use vatrena_types::{
    Outcome, Transaction, TransactionBody,
    testing::{derive_key, parse_account},
};

use crate::cluster::{Cluster, submit_directly};

/// A lookup takes far less. The test asserts only lower bounds, which a loaded machine cannot break.
const MIN_DENIAL_TIME: Duration = Duration::from_millis(100);

#[tokio::test(flavor = "multi_thread")]
async fn denials_of_used_and_unused_sequences_wait_for_the_same_deadline() {
    let cluster = Cluster::start().await;
    let payment = cluster.network.sign_payment("alice", 1, "bob", 1);
    let mut rpc_client = cluster.connect_directly(0).await;
    submit_directly(&mut rpc_client, std::slice::from_ref(&payment)).await;
    let credential = cluster.issue_credential("member-2", &[Scope::Submit]);
    let mut rpc_client = cluster.connect_with(0, &credential).await;
    let mut times = Vec::new();
    for (payer, sequence) in [("alice", 1), ("alice", 9), ("nobody", 1)].repeat(3) {
        let key = derive_key("mallory");
        let body = TransactionBody {
            payer: parse_account(payer),
            sequence,
            key: key.get_public_key(),
            ..*payment.get_body()
        };
        let forgery = Transaction::sign_body(body, &[], &key).unwrap();
        let started_at = Instant::now();
        let answers = submit_directly(&mut rpc_client, &[forgery]).await;
        times.push(started_at.elapsed());
        let expected = Event::NonFinalOutcome(u32::from(Outcome::WrongKey.to_code()));
        assert_eq!(answers[0].last(), Some(&expected));

        let request = GetSettlementRequest {
            payer: payer.to_owned(),
            sequence,
            ..GetSettlementRequest::default()
        };
        let started_at = Instant::now();
        let status = rpc_client.get_settlement(request).await.unwrap_err();
        times.push(started_at.elapsed());
        assert_eq!(status.code(), Code::PermissionDenied);
    }
    assert!(
        times.iter().all(|time| *time >= MIN_DENIAL_TIME),
        "a denial was sent as soon as its lookup ended: {times:?}"
    );
}
