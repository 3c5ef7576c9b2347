//! A credential ends on time, also at a node that does not know of its revocation yet.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tonic::Code;
use vatrena_client::{
    Credential, Grant, Scope, get_revocation_delay,
    proto::{
        CertificateKind, GetCertificateRequest, GetHeadRequest, GetStatusRequest,
        submit_response::Event,
    },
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
