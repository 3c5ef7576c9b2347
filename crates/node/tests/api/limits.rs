//! No client takes all connections, log streams or reads.

use futures_util::future::{join_all, select_all};
use tokio::net::TcpStream;
use tonic::Code;
use vatrena_client::{
    LogContent, Scope,
    proto::{
        GetSettlementRequest, GetStatusRequest, ReadLogRequest, get_settlement_response,
        submit_response::Event,
    },
};
use vatrena_node::config::NodeConfig;
use vatrena_types::Outcome;

use crate::cluster::{Cluster, submit_directly, wait_for_value};

#[tokio::test]
async fn idle_connections_lock_out_no_client() {
    let cluster = Cluster::start_with_config(NodeConfig {
        max_api_connections: 16,
        ..NodeConfig::default()
    })
    .await;
    cluster.wait_for_validator(0).await;
    let [hoarder, other_member] = ["member-1", "member-2"].map(|member| {
        cluster.create_endpoint(0, Some(&cluster.issue_credential(member, &Scope::ALL)))
    });
    let (mut sockets, mut connections) = (Vec::new(), Vec::new());
    for _ in 0..100 {
        let address = &cluster.network.genesis.validators[0].api_address;
        sockets.push(TcpStream::connect(address).await.unwrap());
        connections.push(hoarder.connect().await);
    }
    let mut rpc_client = other_member.connect().await.unwrap();
    rpc_client.get_status(GetStatusRequest {}).await.unwrap();
    wait_for_value(
        "an idle connection yields to its own credential",
        async || {
            hoarder
                .connect()
                .await
                .ok()?
                .get_status(GetStatusRequest {})
                .await
                .ok()
        },
    )
    .await;
    rpc_client.get_status(GetStatusRequest {}).await.unwrap();
    // An eviction is counted by the task of the evicted connection, which may not have run yet.
    wait_for_value("both evictions are counted", async || {
        let report = cluster.get_report(0);
        assert!(report.connection_count <= 16, "{report:?}");
        (report.closed_connection_counts.get("evicted") >= Some(&2)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nine_connections_cannot_keep_all_log_streams() {
    let cluster = Cluster::start().await;
    let credential = cluster.issue_credential("member-1", &Scope::ALL);
    let request = ReadLogRequest {
        from_height: u64::MAX,
        content: LogContent::Headers.into(),
        ..ReadLogRequest::default()
    };
    let mut streams = Vec::new();
    for _ in 0..8 {
        let rpc_client = cluster.connect_with(0, &credential).await;
        let open_stream = async |_| {
            rpc_client
                .clone()
                .read_log(request)
                .await
                .unwrap()
                .into_inner()
        };
        streams.extend(join_all((0..1_024).map(&open_stream)).await);
    }
    let other_credential = cluster.issue_credential("member-2", &Scope::ALL);
    for credential in [&credential, &other_credential] {
        let mut rpc_client = cluster.connect_with(0, credential).await;
        let request = ReadLogRequest {
            from_height: 1,
            ..request
        };
        let mut log = rpc_client.read_log(request).await.unwrap().into_inner();
        assert!(log.message().await.unwrap().is_some());
    }
    let (result, ..) =
        select_all(streams.iter_mut().map(|stream| Box::pin(stream.message()))).await;
    assert_eq!(result.unwrap_err().code(), Code::ResourceExhausted);
}

fn request_settlement() -> GetSettlementRequest {
    GetSettlementRequest {
        payer: "member-0".to_owned(),
        sequence: 1,
        ..GetSettlementRequest::default()
    }
}

#[tokio::test]
async fn one_connection_carries_1024_concurrent_lookups() {
    let cluster = Cluster::start().await;
    let rpc_client = cluster.connect_directly(0).await;
    for _ in 0..3 {
        let look_up = async |_| {
            rpc_client
                .clone()
                .get_settlement(request_settlement())
                .await
        };
        for response in join_all((0..1_024).map(&look_up)).await {
            let result = response.unwrap().into_inner().result;
            assert!(matches!(
                result,
                Some(get_settlement_response::Result::Settlement(_))
            ));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_and_other_readers_proceed_during_a_flood_of_reads() {
    let cluster = Cluster::start().await;
    let credential = cluster.issue_credential("member-1", &Scope::ALL);
    let mut readers = tokio::task::JoinSet::new();
    for _ in 0..8 {
        let rpc_client = cluster.connect_with(0, &credential).await;
        for mut rpc_client in vec![rpc_client; 1_000] {
            readers.spawn(async move {
                loop {
                    match rpc_client.get_settlement(request_settlement()).await {
                        Err(status) if status.code() != Code::ResourceExhausted => return status,
                        _ => {}
                    }
                }
            });
        }
    }
    let mut rpc_client = cluster.connect_directly(0).await;
    for sequence in 1..=5 {
        // Only the flooded validator gets the payment, since a client would fail over to another.
        let payment = cluster.network.sign_payment("alice", sequence, "bob", 1);
        let answers = submit_directly(&mut rpc_client, std::slice::from_ref(&payment)).await;
        assert!(
            matches!(answers[0].last(), Some(Event::Settlement(_))),
            "{answers:?}"
        );
        let settled = cluster.settle_transaction(payment).await;
        assert_eq!(settled.get_outcome(), Outcome::Settled);
        rpc_client
            .get_settlement(request_settlement())
            .await
            .unwrap();
    }
    let failure = readers.try_join_next();
    assert!(failure.is_none(), "{failure:?}");
}
