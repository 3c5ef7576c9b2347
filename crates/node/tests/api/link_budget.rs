//! Clients share the budget of the node's link.

use std::{
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
};
use vatrena_client::{
    LogContent, Scope,
    proto::{GetFeedRequest, ReadLogRequest, submit_response::Event},
};
use vatrena_node::config::NodeConfig;
use vatrena_types::{
    FeedSubject, Transaction,
    testing::{derive_key, parse_account},
};

use crate::{
    cluster::{Cluster, VALIDATOR_COUNT, submit_directly, wait_for_value},
    harness::get_node_directory,
};

const LINK_MBIT_S: u64 = 8;
const LINK_BYTES_PER_SECOND: f64 = LINK_MBIT_S as f64 * 1e6 / 8.0;

/// Starts validators of which the first has a slow link, and accepts peers from other hosts.
async fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start().await;
    cluster.stop_nodes();
    cluster.edit_config(0, |config| {
        config.bulk_mbit_s = LINK_MBIT_S;
        config.bulk_listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
    });
    (0..VALIDATOR_COUNT).for_each(|_| cluster.start_next_node(true));
    cluster.wait_for_validator(0).await;
    cluster
}

fn assert_within_link_rate(byte_count: usize, started_at: Instant) {
    let rate = byte_count as f64 / started_at.elapsed().as_secs_f64();
    assert!(
        rate < 0.85 * LINK_BYTES_PER_SECOND,
        "the node sent {rate:.0} bytes a second on a link of {LINK_BYTES_PER_SECOND}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn log_readers_stay_within_the_link_rate_and_starve_nobody() {
    let cluster = start_cluster().await;
    let request = ReadLogRequest {
        from_height: 1,
        content: LogContent::Transactions.into(),
        ..ReadLogRequest::default()
    };
    let credential = cluster.issue_credential("member-1", &Scope::ALL);
    let mut rpc_clients = Vec::new();
    for _ in 0..32 {
        rpc_clients.push(cluster.connect_with(0, &credential).await);
    }
    let (received_bytes, started_at) = (Arc::<AtomicUsize>::default(), Instant::now());
    let mut readers = JoinSet::new();
    for mut rpc_client in rpc_clients.into_iter().cycle().take(256) {
        let received_bytes = received_bytes.clone();
        readers.spawn(async move {
            loop {
                let mut log = rpc_client.read_log(request).await.unwrap().into_inner();
                for _ in 0..4 {
                    let item = log.message().await.unwrap().unwrap().item.unwrap();
                    received_bytes.fetch_add(item.encoded_len(), Relaxed);
                }
            }
        });
    }
    wait_for_value("the readers have received 200 kB", async || {
        (received_bytes.load(Relaxed) > 200_000).then_some(())
    })
    .await;
    assert_within_link_rate(received_bytes.load(Relaxed), started_at);

    let mut rpc_client = cluster.connect_directly(0).await;
    let mut log = rpc_client.read_log(request).await.unwrap().into_inner();
    assert!(log.message().await.unwrap().is_some());
    let payment = cluster.network.sign_payment("alice", 1, "bob", 1);
    let answers = submit_directly(&mut rpc_client, &[payment]).await;
    assert!(
        matches!(answers[0].last(), Some(Event::Settlement(_))),
        "{answers:?}"
    );
    assert!(readers.try_join_next().is_none());
}

#[tokio::test]
async fn operator_port_stays_within_the_link_rate() {
    let cluster = start_cluster().await;
    let config_path = get_node_directory(cluster.directory.path(), 0).get_config_path();
    let address = NodeConfig::read_file(&config_path).unwrap().operator_listen;
    let (mut received, started_at) = (Vec::new(), Instant::now());
    while received.len() < 200_000 {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let request = b"GET /page.js HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
        stream.write_all(request).await.unwrap();
        stream.read_to_end(&mut received).await.unwrap();
    }
    assert!(received.starts_with(b"HTTP/1.1 200"));
    assert_within_link_rate(received.len(), started_at);
}

#[tokio::test(flavor = "multi_thread")]
async fn first_feed_page_is_limited_by_the_initial_read_rate() {
    const PAYMENT_COUNT: u64 = 20;
    let cluster = start_cluster().await;
    let payments = (1..=PAYMENT_COUNT).map(|sequence| {
        let payment = cluster.network.sign_payment("alice", sequence, "bob", 1);
        let payment =
            Transaction::sign_body(*payment.get_body(), &[7; 10_000], &derive_key("alice"));
        cluster.settle_transaction(payment.unwrap())
    });
    futures_util::future::join_all(payments).await;
    let request = GetFeedRequest {
        minimum_height: cluster.client.get_high_water_mark(),
        ..GetFeedRequest::from_subject(FeedSubject::Account(parse_account("bob")))
    };
    let page = wait_for_value("the first validator serves a page", async || {
        let mut rpc_client = cluster.connect_directly(0).await;
        rpc_client.get_feed(request.clone()).await.ok()
    })
    .await;
    // Reads start at 50 kB/s, which is 5 payments per second.
    let entry_count = page.get_ref().entries.len() as u64;
    assert!(
        (1..PAYMENT_COUNT).contains(&entry_count),
        "the page has {entry_count} entries, expected 1 to {}",
        PAYMENT_COUNT - 1
    );
}
