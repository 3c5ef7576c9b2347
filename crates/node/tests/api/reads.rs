//! What a read costs on the wire.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};
use vatrena_client::{ClientGroup, ClientOptions, Scope};
use vatrena_types::testing::parse_account;

use crate::cluster::Cluster;

/// The TLS records in one direction of all connections.
#[derive(Default)]
struct Traffic {
    record_count: AtomicUsize,
    size_bytes: AtomicUsize,
}

async fn forward_records(
    mut source: OwnedReadHalf,
    mut target: OwnedWriteHalf,
    traffic: Arc<Traffic>,
) -> std::io::Result<()> {
    loop {
        let mut record = vec![0; 5];
        source.read_exact(&mut record).await?;
        record.resize(
            5 + usize::from(u16::from_be_bytes([record[3], record[4]])),
            0,
        );
        source.read_exact(&mut record[5..]).await?;
        traffic.record_count.fetch_add(1, Relaxed);
        traffic.size_bytes.fetch_add(record.len(), Relaxed);
        target.write_all(&record).await?;
    }
}

/// Returns the address of a proxy to `address`, and its requests and responses.
async fn start_proxy(address: String) -> (String, [Arc<Traffic>; 2]) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    let traffic: [Arc<Traffic>; 2] = Default::default();
    let [requests, responses] = traffic.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let node = TcpStream::connect(&address).await.unwrap();
            let [client, node] = [client, node].map(|stream| {
                stream.set_nodelay(true).unwrap();
                stream.into_split()
            });
            tokio::spawn(forward_records(client.0, node.1, requests.clone()));
            tokio::spawn(forward_records(node.0, client.1, responses.clone()));
        }
    });
    (proxy_address, traffic)
}

#[tokio::test]
async fn a_read_is_one_record_each_way_and_repeats_no_signatures() {
    const READ_COUNT: usize = 40;
    let cluster = Cluster::start().await;
    let payment = cluster.network.sign_payment("alice", 1, "bob", 1);
    let height = cluster.settle_transaction(payment).await.get_height();
    let genesis = &cluster.network.genesis;
    let validator = &genesis.validators[0];
    let (address, [requests, responses]) = start_proxy(validator.api_address.clone()).await;
    let group = ClientGroup::with_nodes(genesis, &[(validator.get_transport_key(), &address)])
        .with_credential(cluster.issue_credential("member-0", &[Scope::ReadAll]));
    let create_client = || {
        group.create_client(ClientOptions {
            high_water_mark: height,
            ..ClientOptions::default()
        })
    };
    let alice = parse_account("alice");
    let look_up = async || {
        let settled = create_client().get_settlement(alice, 1).await.unwrap();
        settled.expect("the payment has settled").receipt
    };
    // These wait until the node has the payment, and open the connection.
    create_client().get_recent_account(alice).await.unwrap();
    let first_receipt = look_up().await;
    for traffic in [&requests, &responses] {
        traffic.record_count.store(0, Relaxed);
        traffic.size_bytes.store(0, Relaxed);
    }
    for _ in 0..READ_COUNT {
        assert_eq!(look_up().await, first_receipt);
    }
    let receipt_bytes = vatrena_types::encode(&first_receipt).len();
    let response_bytes = responses.size_bytes.load(Relaxed) / READ_COUNT;
    assert!(
        response_bytes < receipt_bytes,
        "{response_bytes} bytes for a receipt of {receipt_bytes}"
    );
    for _ in 0..READ_COUNT {
        let proof = create_client()
            .get_recent_account(alice)
            .await
            .unwrap()
            .unwrap();
        proof
            .certificate
            .verify_quorum(group.get_committee())
            .unwrap();
    }
    // HTTP/2 sends an occasional control frame.
    let record_counts = [requests, responses].map(|traffic| traffic.record_count.load(Relaxed));
    assert!(
        record_counts
            .iter()
            .all(|count| (2 * READ_COUNT..5 * READ_COUNT / 2).contains(count)),
        "{record_counts:?} records for {} reads",
        2 * READ_COUNT
    );
    assert_eq!(group.get_statistics().connection_count, 1);
}
