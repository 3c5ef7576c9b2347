//! A credential ends on time, also at a node that does not know of its revocation yet.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures_util::stream;
use tonic::{Code, Result};
use vatrena_client::{
    Credential, Grant, Scope, get_revocation_delay,
    proto::{
        CertificateKind, GetCertificateRequest, GetHeadRequest, GetStatusRequest, SubmitRequest,
        submit_response::Event,
    },
    transport::RpcClient,
};
use vatrena_network::{FilterOutput, FrameFilter};
use vatrena_node::Hooks;
use vatrena_runtime::get_unix_time_ms;
use vatrena_types::{Operation, Transaction, testing::derive_key};

use crate::cluster::{Cluster, VALIDATOR_COUNT, submit_directly, wait_for_value};

const WITHHELD_REMITTANCE: [u8; 64] = [0xa5; 64];

/// While it is enabled, its validator finalizes blocks but cannot execute past one payment.
struct BatchWithholder(Arc<AtomicBool>);

impl FrameFilter for BatchWithholder {
    fn filter_inbound(
        &mut self,
        _: Instant,
        peer: usize,
        frame: bytes::Bytes,
        output: &mut FilterOutput,
    ) {
        let mut windows = frame.windows(WITHHELD_REMITTANCE.len());
        if !(self.0.load(Relaxed) && windows.any(|bytes| bytes == WITHHELD_REMITTANCE)) {
            output.deliver_frame(peer, frame);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_lags_or_restarts_accepts_no_payment_of_a_revoked_credential() {
    let mut cluster = Cluster::start().await;
    let (index, is_withholding) = (VALIDATOR_COUNT as u16 - 1, Arc::new(AtomicBool::new(true)));
    let restart_validator = |cluster: &mut Cluster| {
        cluster.nodes.pop().unwrap().stop_threads().unwrap();
        let mut hooks = Hooks::default();
        hooks.bulk.frame_filter = Some(Box::new(BatchWithholder(is_withholding.clone())));
        cluster.start_next_node_with(hooks);
    };
    restart_validator(&mut cluster);
    let credential = cluster.issue_credential("member-0", &Scope::ALL);
    let mut rpc_client = cluster.connect_with(index, &credential).await;
    let body = *cluster
        .network
        .sign_payment("alice", 1, "bob", 9)
        .get_body();
    let withheld = Transaction::sign_body(body, &WITHHELD_REMITTANCE, &derive_key("alice"));
    let serial = credential.get_grant().serial;
    let operation = Operation::RevokeCredential { serial };
    let revocation = cluster.network.sign_operation("member-0", 3, operation);
    for transaction in [withheld.unwrap(), revocation] {
        let events = submit_directly(&mut cluster.connect_directly(0).await, &[transaction]).await;
        assert!(
            matches!(events[0][..], [_, Event::Settlement(_)]),
            "{events:?}"
        );
    }

    tokio::time::sleep(get_revocation_delay(&cluster.network.genesis.parameters)).await;
    let payment = [cluster.network.sign_payment("bob", 1, "alice", 1)];
    for expected in ["is behind", "has not caught up"] {
        let head_height = cluster.client.get_head_height().await.unwrap();
        wait_for_value("the validator finalizes new blocks", async || {
            let status = rpc_client.get_status(GetStatusRequest {}).await.unwrap();
            (status.get_ref().finalized_height > head_height).then_some(())
        })
        .await;
        let answers = submit_directly(&mut rpc_client, &payment);
        let events = tokio::time::timeout(Duration::from_secs(30), answers).await;
        assert!(
            matches!(&events.expect("the payment is refused")[0][..], [Event::Refusal(refusal)] if refusal.message.contains(expected))
        );
        let request = GetCertificateRequest {
            kind: CertificateKind::Result.into(),
            height: 1,
        };
        let status = rpc_client.get_certificate(request).await.unwrap_err();
        assert!(status.message().contains(expected), "{status}");
        restart_validator(&mut cluster);
        let endpoint = cluster.create_endpoint(index, Some(&credential));
        rpc_client = endpoint.connect().await.unwrap();
    }
    is_withholding.store(false, Relaxed);
    wait_for_value("the validator executes the revocation", async || {
        let status = rpc_client
            .get_head(GetHeadRequest::default())
            .await
            .unwrap_err();
        status.message().contains("has revoked").then_some(())
    })
    .await;
    assert_eq!(cluster.count_stored_transactions("bob").await, 0);
}

/// Returns the first answer to `transaction`, other than an expected delay.
async fn read_first_answer(rpc_client: &mut RpcClient, transaction: &Transaction) -> Result<Event> {
    let request = SubmitRequest {
        tag: 0,
        transaction: transaction.get_bytes().clone(),
    };
    let mut responses = rpc_client.submit(stream::iter([request])).await?;
    while let Some(response) = responses.get_mut().message().await? {
        match response.event.unwrap() {
            Event::ExpectedDelayMs(_) => {}
            event => return Ok(event),
        }
    }
    panic!("the stream has ended without an answer");
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_commit_and_revocations_apply_while_the_quorum_lacks_result_certificates() {
    let mut cluster = Cluster::start().await;
    let is_withholding = Arc::new(AtomicBool::new(true));
    cluster.nodes.pop().unwrap().stop_threads().unwrap();
    let mut hooks = Hooks::default();
    hooks.bulk.frame_filter = Some(Box::new(BatchWithholder(is_withholding.clone())));
    cluster.start_next_node_with(hooks);
    cluster.wait_for_validator(2).await;
    cluster.wait_for_validator(0).await;
    let mut rpc_client = cluster.connect_directly(0).await;
    let credential = cluster.issue_credential("member-0", &Scope::ALL);
    let mut revoked_client = cluster.connect_with(0, &credential).await;
    let network = cluster.network.clone();
    let body = *network.sign_payment("alice", 1, "bob", 9).get_body();
    let withheld = Transaction::sign_body(body, &WITHHELD_REMITTANCE, &derive_key("alice"));
    let events = submit_directly(&mut rpc_client, &[withheld.unwrap()]).await;
    assert!(
        matches!(events[0][..], [_, Event::Settlement(_)]),
        "{events:?}"
    );

    // Every certificate now needs the validator that cannot execute.
    cluster.nodes.remove(1).stop_threads().unwrap();
    let mut commit_transaction = async |transaction: Transaction| {
        wait_for_value("the transaction is committed", async || {
            let answer = read_first_answer(&mut rpc_client, &transaction).await;
            matches!(answer, Ok(Event::Commit(_))).then_some(())
        })
        .await;
    };
    wait_for_value("the lease of the certified state ends", async || {
        let answer = revoked_client.get_head(GetHeadRequest::default()).await;
        answer
            .err()
            .filter(|status| status.message().contains("is behind"))
    })
    .await;
    commit_transaction(network.sign_payment("alice", 2, "bob", 1)).await;
    // A stream omits a certificate that another stream of its group has got, and its client may fetch that.
    let request = GetCertificateRequest {
        kind: CertificateKind::Result.into(),
        height: 1,
    };
    revoked_client.get_certificate(request).await.unwrap();

    let serial = credential.get_grant().serial;
    let operation = Operation::RevokeCredential { serial };
    commit_transaction(network.sign_operation("member-0", 3, operation)).await;
    tokio::time::sleep(get_revocation_delay(&network.genesis.parameters)).await;
    // Admission is open, so only the revocation explains the following refusal.
    commit_transaction(network.sign_payment("alice", 3, "bob", 2)).await;
    let payment = network.sign_payment("bob", 1, "alice", 1);
    let answer = read_first_answer(&mut revoked_client, &payment).await;
    assert!(
        matches!(answer, Ok(Event::Refusal(_)) | Err(_)),
        "{answer:?}"
    );
    revoked_client.get_certificate(request).await.unwrap_err();

    is_withholding.store(false, Relaxed);
    cluster.wait_for_validator(0).await;
    assert_eq!(cluster.get_balance("bob").await, 12);
}

#[tokio::test]
async fn a_credential_is_reported_until_it_expires_and_is_refused_from_that_millisecond() {
    let cluster = Cluster::start().await;
    cluster.wait_for_validator(0).await;
    let issue_credential = |validity_ms: u64| {
        let grant = Grant {
            expires_at_ms: get_unix_time_ms() + validity_ms,
            ..cluster
                .issue_credential("member-1", &Scope::ALL)
                .get_grant()
                .clone()
        };
        Credential::issue_in_memory(grant, &[derive_key("member-1")])
    };
    let credentials = [7_200_000, 3_600_000].map(issue_credential);
    let mut rpc_clients = Vec::new();
    for credential in &credentials {
        rpc_clients.push(cluster.connect_with(0, credential).await);
    }
    for credential in credentials.iter().rev() {
        let grant = credential.get_grant();
        wait_for_value("the first expiry is reported", async || {
            let expiry = cluster
                .get_report(0)
                .credential_expiries
                .remove("member-1")?;
            ((expiry.serial, expiry.expires_at_ms) == (grant.serial, grant.expires_at_ms))
                .then_some(())
        })
        .await;
        rpc_clients.pop();
    }

    for validity_ms in [300, 400, 500] {
        let credential = issue_credential(validity_ms);
        let endpoint = cluster.create_endpoint(0, Some(&credential));
        let mut rpc_client = endpoint.connect().await.unwrap();
        while get_unix_time_ms() < credential.get_grant().expires_at_ms {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let status = rpc_client
            .get_head(GetHeadRequest::default())
            .await
            .unwrap_err();
        assert_eq!(status.code(), Code::Unauthenticated, "{status}");
    }
}
