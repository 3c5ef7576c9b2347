//! A node answers no read from the past.

use tonic::{Code, Status};
use vatrena_client::{
    LogContent, Scope,
    proto::{
        GetAccountRequest, GetHeadRequest, GetSettlementRequest, GetStatusRequest, ReadLogRequest,
        get_account_response, get_settlement_response,
    },
    transport::RpcClient,
};
use vatrena_runtime::get_unix_time_ms;
use vatrena_types::{AccountProof, decode};

use crate::cluster::{Cluster, VALIDATOR_COUNT, wait_for_value};

async fn read_balance(rpc_client: &mut RpcClient, name: &str) -> Result<i64, Status> {
    let request = GetAccountRequest {
        name: name.to_owned(),
        ..GetAccountRequest::default()
    };
    match rpc_client
        .get_account(request)
        .await?
        .into_inner()
        .result
        .unwrap()
    {
        get_account_response::Result::Proof(proof) => {
            Ok(decode::<AccountProof>(&proof).unwrap().account.balance)
        }
        absence => panic!("account {name} is reported as {absence:?}"),
    }
}

async fn look_up_sequence(
    rpc_client: &mut RpcClient,
    sequence: u64,
) -> Result<get_settlement_response::Result, Status> {
    let request = GetSettlementRequest {
        payer: "alice".to_owned(),
        sequence,
        ..GetSettlementRequest::default()
    };
    Ok(rpc_client
        .get_settlement(request)
        .await?
        .into_inner()
        .result
        .unwrap())
}

#[tokio::test]
async fn a_node_that_replays_refuses_until_its_answers_are_current() {
    let mut cluster = Cluster::start().await;
    let credential = cluster.issue_credential("member-0", &Scope::ALL);
    for (sequence, keeps_data) in [(1, true), (2, false)] {
        cluster.nodes.pop().unwrap().stop_threads().unwrap();
        cluster
            .settle_transaction(cluster.network.sign_payment("alice", sequence, "bob", 1))
            .await;
        assert_eq!(cluster.get_balance("bob").await, sequence as i64);
        cluster.start_next_node(keeps_data);
        let index = VALIDATOR_COUNT as u16 - 1;
        let mut rpc_client = cluster.connect_after_transfer(index, &credential).await;
        let assert_retryable =
            |status: &Status| assert_eq!(status.code(), Code::Unavailable, "{status}");
        let (balance, result) = wait_for_value("the node answers", async || {
            let balance = read_balance(&mut rpc_client, "bob")
                .await
                .inspect_err(assert_retryable);
            let result = look_up_sequence(&mut rpc_client, sequence)
                .await
                .inspect_err(assert_retryable);
            assert!(!matches!(
                result,
                Ok(get_settlement_response::Result::Absence(_))
            ));
            Some((balance.ok()?, result.ok()?))
        })
        .await;
        assert_eq!(balance, sequence as i64, "{result:?}");
    }
}

#[tokio::test]
async fn a_client_that_a_node_refuses_during_its_state_transfer_reconnects_after_it() {
    let mut cluster = Cluster::start().await;
    let credential = cluster.issue_credential("member-0", &Scope::ALL);
    cluster.stop_nodes();
    // Without a peer, the transfer cannot end.
    cluster.start_next_node(false);
    wait_for_value("the node reports its transfer", async || {
        let error = cluster.client.get_status(0).await.unwrap_err();
        error.to_string().contains("transferring").then_some(())
    })
    .await;
    let endpoint = cluster.create_endpoint(0, Some(&credential));
    let status = wait_for_value("the node refuses a read", async || {
        let mut rpc_client = endpoint.connect().await.ok()?;
        let status = read_balance(&mut rpc_client, "bob").await.unwrap_err();
        status.message().contains("transferring").then_some(status)
    })
    .await;
    assert_eq!(status.code(), Code::Unavailable, "{status}");

    (1..VALIDATOR_COUNT).for_each(|_| cluster.start_next_node(true));
    let mut rpc_client = cluster.connect_after_transfer(0, &credential).await;
    cluster.wait_for_validator(0).await;
    // The connection is that of the API, so it has outlasted the transfer.
    rpc_client.get_status(GetStatusRequest {}).await.unwrap();
}

#[tokio::test]
async fn a_node_that_is_cut_off_refuses_reads_and_ends_its_log_streams() {
    let mut cluster = Cluster::start().await;
    let mut rpc_client = cluster.connect_directly(0).await;
    let get_settlement_response::Result::Absence(absence) =
        look_up_sequence(&mut rpc_client, 1).await.unwrap()
    else {
        panic!("sequence 1 is unused");
    };
    let block = cluster
        .client
        .read_log(absence.height, LogContent::Headers)
        .read_block()
        .await
        .unwrap();
    assert!(absence.height >= 3 && absence.timestamp_ms == block.header.timestamp_ms);
    let request = ReadLogRequest {
        from_height: 1,
        content: LogContent::Headers.into(),
        ..ReadLogRequest::default()
    };
    let mut log = rpc_client.read_log(request).await.unwrap().into_inner();

    cluster
        .nodes
        .drain(1..)
        .for_each(|node| node.stop_threads().unwrap());
    let log_status = wait_for_value("the stream ends", async || log.message().await.err()).await;
    assert!(get_unix_time_ms() > absence.timestamp_ms + 5_000);
    for status in [
        log_status,
        read_balance(&mut rpc_client, "alice").await.unwrap_err(),
        look_up_sequence(&mut rpc_client, 1).await.unwrap_err(),
        rpc_client
            .get_head(GetHeadRequest::default())
            .await
            .unwrap_err(),
        rpc_client.read_log(request).await.unwrap_err(),
    ] {
        assert!(
            status.code() == Code::Unavailable && status.message().contains("is behind"),
            "{status}"
        );
    }
    cluster.start_next_node(true);
    wait_for_value("the node answers again", async || {
        read_balance(&mut rpc_client, "alice").await.ok()
    })
    .await;
}
