//! A feed's reader beside nodes that are behind. It compares block timestamps, so these tests run in real time.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::sleep;
use vatrena_client::NodeIndex;
use vatrena_types::{FeedSubject, SavedCursor, testing::parse_account};

use crate::mock::{ACCOUNT_NAME, Behavior, MockNetwork};

const BLOCK_INTERVAL: Duration = Duration::from_millis(40);
const PAYMENT_COUNT: u64 = 100;
const ONSET_SEQUENCE: u64 = 20;

/// Follows the feed from node 0, while the nodes take on `lags_ms` after [`ONSET_SEQUENCE`]. With `kills_first_node`,
/// node 0 fails a little later. Checks that the reader has each payment once, and returns the node of the last page
/// and the most blocks by which an entry was late.
async fn follow_feed(lags_ms: [u64; 4], kills_first_node: bool) -> (NodeIndex, u64) {
    let mock = MockNetwork::start(4, &[Behavior::LagFeed(Duration::ZERO); 4]).await;
    mock.append_payments(1);
    let append_payments = async {
        for sequence in 2..=PAYMENT_COUNT {
            sleep(BLOCK_INTERVAL).await;
            (mock.ledger.lock()).append_transaction(0, mock.sign_payment(sequence));
            if kills_first_node && sequence == ONSET_SEQUENCE + 5 {
                mock.kill_validator(0);
            }
            for (index, &lag_ms) in lags_ms.iter().enumerate() {
                // A node's height never falls.
                let elapsed = BLOCK_INTERVAL * sequence.saturating_sub(ONSET_SEQUENCE) as u32;
                let lag = elapsed.min(Duration::from_millis(lag_ms));
                mock.set_behavior(index, Behavior::LagFeed(lag));
            }
        }
    };
    let read_payments = async {
        let subject = FeedSubject::Account(parse_account(ACCOUNT_NAME));
        let mut reader = (mock.create_client()).read_feed(subject, SavedCursor::default());
        let (mut sequences, mut max_lag_count) = (Vec::new(), 0);
        loop {
            let page = reader.wait_for_page().await.unwrap();
            let block_count = mock.ledger.lock().blocks.len() as u64;
            max_lag_count = max_lag_count.max(block_count - sequences.len() as u64);
            let entries = page.entries.iter();
            sequences.extend(entries.map(|entry| entry.transaction.get_body().sequence));
            if sequences.last() == Some(&PAYMENT_COUNT) {
                assert_eq!(sequences, Vec::from_iter(1..=PAYMENT_COUNT));
                return (page.validator_index, max_lag_count);
            }
        }
    };
    tokio::join!(append_payments, read_payments).1
}

#[tokio::test]
async fn a_reader_leaves_a_node_that_stays_a_second_behind() {
    assert_ne!(follow_feed([1_000, 0, 0, 0], false).await.0, 0);
}

#[tokio::test]
async fn a_reader_stays_at_a_late_node_while_the_others_are_later() {
    assert_eq!(follow_feed([600, 1_500, 1_500, 1_500], false).await.0, 0);
}

#[tokio::test]
async fn a_reader_whose_node_fails_does_not_wait_for_a_stalled_one() {
    let runs = [
        [0, 9_000, 9_000, 0],
        [0, 9_000, 0, 9_000],
        [0, 0, 9_000, 9_000],
    ];
    for (_, max_lag_count) in join_all(runs.map(|lags_ms| follow_feed(lags_ms, true))).await {
        // The hedge of a single page comes after 50 blocks.
        assert!(max_lag_count < 35, "max_lag_count is {max_lag_count}");
    }
}
