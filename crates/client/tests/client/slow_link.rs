//! The log and feed readers behind a slow downlink, and timeouts at their extremes, in virtual time.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Mutex,
    time::{Instant, sleep},
};
use vatrena_client::{Client, ClientGroup, ClientOptions, FeedPage, NodeError};
use vatrena_types::{FeedCursor, FeedSubject, SavedCursor, ValidatorIndex, testing::parse_account};

use crate::{
    mock::{ACCOUNT_NAME, Behavior, MockNetwork},
    reads::{assert_large_log, start_with_large_blocks},
};

/// It exceeds the delay of a hedge.
const PAGE_LATENCY: Duration = Duration::from_secs(3);

/// Forwards the connections of `listener` to `address`. The responses of all proxies share `link`.
async fn run_proxy(listener: TcpListener, address: String, link: Arc<Mutex<u32>>) {
    while let Ok((client, _)) = listener.accept().await {
        let (server, link) = (TcpStream::connect(&address).await.unwrap(), link.clone());
        for stream in [&client, &server] {
            stream.set_nodelay(true).unwrap();
        }
        let ((mut requests, mut to_client), (mut responses, mut to_server)) =
            (client.into_split(), server.into_split());
        tokio::spawn(async move {
            let forward_responses = async {
                let mut buffer = [0; 4_096];
                while let Ok(length @ 1..) = responses.read(&mut buffer).await {
                    let bytes_per_s = link.lock().await;
                    sleep(Duration::from_secs(length as u64) / *bytes_per_s).await;
                    drop(bytes_per_s);
                    if to_client.write_all(&buffer[..length]).await.is_err() {
                        break;
                    }
                }
            };
            tokio::select! {
                () = forward_responses => {}
                _ = tokio::io::copy(&mut requests, &mut to_server) => {}
            }
        });
    }
}

async fn connect_slowly(mock: &MockNetwork, bytes_per_s: u32, timeout: Duration) -> Client {
    let (mut genesis, link) = (
        mock.network.genesis.clone(),
        Arc::new(Mutex::new(bytes_per_s)),
    );
    for validator in &mut genesis.validators {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let address = std::mem::replace(&mut validator.api_address, address);
        tokio::spawn(run_proxy(listener, address, link.clone()));
    }
    (ClientGroup::new(&genesis).with_seed(1)).create_client(ClientOptions {
        timeout,
        max_answer_age: Some(Duration::MAX),
        ..ClientOptions::default()
    })
}

#[tokio::test(start_paused = true)]
async fn feed_reader_advances_on_a_slow_link() {
    for bytes_per_s in [400_000, 100_000] {
        let mock = start_with_large_blocks(&[]).await;
        let client = connect_slowly(&mock, bytes_per_s, ClientOptions::default().timeout).await;
        read_pages(&mock, &client).await;
    }
}

#[tokio::test(start_paused = true)]
async fn feed_stream_advances_on_a_slow_link_and_past_silent_nodes() {
    let silent = Behavior::DelayPages(Duration::from_secs(3_600));
    for (bytes_per_s, behaviors) in [
        (400_000, &[][..]),
        (100_000, &[]),
        (100_000_000, &[silent; 2]),
    ] {
        let mock = start_with_large_blocks(behaviors).await;
        let client = connect_slowly(&mock, bytes_per_s, ClientOptions::default().timeout).await;
        let subject = FeedSubject::Account(parse_account(ACCOUNT_NAME));
        let (mut reader, mut positions) = (
            client.read_feed(subject, SavedCursor::default()),
            Vec::new(),
        );
        let expected = Vec::from_iter(
            mock.ledger
                .lock()
                .list_feed_entries()
                .into_iter()
                .map(|(position, _)| position),
        );
        while positions.len() < expected.len() {
            let page = reader.wait_for_page().await.unwrap();
            positions.extend(
                page.entries
                    .iter()
                    .map(|entry| FeedCursor::from_proof(&entry.proof)),
            );
        }
        assert_eq!(positions, expected);
    }
}

/// Reads the feed of the mock's account up to its head, and checks the number of entries.
async fn read_pages(mock: &MockNetwork, client: &Client) -> Vec<FeedPage> {
    let subject = FeedSubject::Account(parse_account(ACCOUNT_NAME));
    let (mut reader, mut pages) = (
        client.read_feed(subject, SavedCursor::default()),
        Vec::new(),
    );
    while !pages.last().is_some_and(FeedPage::is_at_head) {
        pages.push(reader.read_page().await.unwrap());
    }
    let entry_count: usize = pages.iter().map(|page| page.entries.len()).sum();
    assert_eq!(entry_count, mock.ledger.lock().list_feed_entries().len());
    pages
}

/// A node's rate for reads grows only while it is used.
#[tokio::test(start_paused = true)]
async fn feed_reader_that_is_behind_stays_at_each_node_for_a_bounded_time() {
    let behavior = Behavior::ServeSingleEntries(Duration::from_secs(1));
    let mock = start_with_large_blocks(&[behavior; 20]).await;
    let pages = read_pages(&mock, &mock.create_client()).await;
    let runs = pages.chunk_by(|left, right| left.validator_index == right.validator_index);
    let run_lengths = Vec::from_iter(runs.map(<[_]>::len));
    let longest = run_lengths.iter().max().unwrap();
    assert!((10..=22).contains(longest), "{run_lengths:?}");
}

#[tokio::test(start_paused = true)]
async fn a_read_up_to_the_present_streams_its_backlog_and_proves_its_end() {
    let behavior = Behavior::ServeSingleEntries(Duration::from_millis(10));
    let mock = start_with_large_blocks(&[behavior; 20]).await;
    let pages = read_pages(&mock, &mock.create_client()).await;
    assert!(pages.len() > 10);
    // One for the first page, and one for the last.
    assert_eq!(mock.pipeline.head_count.load(Ordering::Relaxed), 2);
}

#[tokio::test(start_paused = true)]
async fn latency_alone_does_not_shrink_the_pages_of_a_feed() {
    let mock = start_with_large_blocks(&[Behavior::ServeSingleEntries(PAGE_LATENCY); 20]).await;
    let subject = FeedSubject::Account(parse_account(ACCOUNT_NAME));
    let mut reader = mock
        .create_client()
        .read_feed(subject, SavedCursor::default());
    for _ in 0..4 {
        reader.read_page().await.unwrap();
    }
    (0..20).for_each(|index| mock.set_behavior(index, Behavior::DelayPages(PAGE_LATENCY)));
    assert!(reader.read_page().await.unwrap().is_at_head());
}

#[tokio::test(start_paused = true)]
async fn log_reader_advances_on_a_slow_link() {
    for bytes_per_s in [400_000, 100_000, 25_000] {
        let mock = start_with_large_blocks(&[]).await;
        let client = connect_slowly(&mock, bytes_per_s, Duration::from_secs(300)).await;
        let started_at = Instant::now();
        assert_large_log(&mock, &client).await;
        let log_bytes: usize = (mock.ledger.lock().blocks.iter())
            .flat_map(|block| &block.batches)
            .map(|batch| batch.get_bytes().len())
            .sum();
        let (elapsed, ideal) = (
            started_at.elapsed(),
            Duration::from_secs(log_bytes as u64) / bytes_per_s,
        );
        println!("{bytes_per_s} B/s: {elapsed:?}, at least {ideal:?}");
        assert!(elapsed < 5 * ideal, "{elapsed:?} at {bytes_per_s} B/s");
    }
}

#[tokio::test]
async fn extreme_arguments_cause_no_panic() {
    let mock = MockNetwork::start(3, &[]).await;
    let client = mock.create_group().create_client(ClientOptions {
        timeout: Duration::MAX,
        ..ClientOptions::default()
    });
    let mut submission = client.submit(mock.sign_payment(1));
    submission.wait_for_settlement().await.unwrap();
    client.get_head_height().await.unwrap();
    let status = client.get_status(ValidatorIndex(3)).await;
    assert!(matches!(status, Err(NodeError::Connection(_))));
}

#[tokio::test(start_paused = true)]
async fn a_feed_soon_leaves_the_first_node_that_holds_it_back() {
    let behavior = Behavior::ServeSingleEntries(Duration::from_millis(1_400));
    let mock = start_with_large_blocks(&[behavior]).await;
    let pages = read_pages(&mock, &mock.create_client()).await;
    let indexes = Vec::from_iter(pages.iter().map(|page| page.validator_index));
    assert!(indexes.len() <= 3, "{indexes:?}");
}
