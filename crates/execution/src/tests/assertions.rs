//! Validators sign exactly the true assertions, and the feed index is rebuilt from the log.

use std::{
    cell::RefCell,
    fs,
    pin::pin,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use vatrena_runtime::watch::{FinalizedHeight, IsFinalityRestored};
use vatrena_storage::feed_index::{BlockPostings, FeedIndex};
use vatrena_types::{
    Assertion, Claim, Day, FeedCursor, FeedSubject, Height, Outcome, Predicate, ValidatorIndex,
    testing::parse_account,
};

use super::{append_payments, cluster::Cluster};
use crate::{Settlements, assertions::MAX_WITNESS_RUN_COUNT};

const BLOCK_COUNT: u64 = 40;
const FOLLOWER: usize = 3;

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(FOLLOWER);
    cluster.snapshot_interval_blocks = 20;
    append_payments(&mut cluster, BLOCK_COUNT);
    cluster.start_nodes(0..=FOLLOWER);
    cluster.run_until_complete();
    cluster
}

fn create_assertion(cluster: &Cluster, height: u64, predicate: Predicate) -> Assertion {
    Assertion {
        height: Height(height),
        timestamp_ms: cluster.blocks[height as usize - 1].0.header.timestamp_ms,
        predicate,
    }
}

fn assert_unused(sequence: u64) -> Predicate {
    Predicate::ClaimUnused {
        nonce: [1; 16],
        claim: Claim::Sequence {
            payer: parse_account("bob"),
            sequence,
        },
        business_date: Day(0),
    }
}

fn list_feed(settlements: &Settlements, subject: FeedSubject) -> Option<Vec<FeedCursor>> {
    let range = FeedCursor::default()..FeedCursor::from_height(Height(BLOCK_COUNT + 1));
    (settlements.list_feed_positions(subject, range))
        .ok()
        .map(|listing| listing.positions)
}

/// Finds the feed of `name` by a scan of the log.
fn scan_feed(settlements: &Settlements, name: &str) -> Vec<FeedCursor> {
    let (name, mut positions) = (parse_account(name), Vec::new());
    for height in (1..=BLOCK_COUNT).map(Height) {
        let block = settlements.get_block(height).unwrap().unwrap();
        for (batch_index, results) in (0..).zip(block.get_batches()) {
            let batch = (settlements.read_batch((results.lane, results.lane_height))).unwrap();
            let entries = batch.get_transactions().iter().zip(&results.outcomes);
            for (transaction_index, (transaction, &outcome)) in (0..).zip(entries) {
                let body = transaction.get_body();
                if (body.payer == name && outcome.consumes_sequence())
                    || (body.operation.get_target() == Some(&name) && outcome == Outcome::Settled)
                {
                    positions.push(FeedCursor {
                        height,
                        batch_index,
                        transaction_index,
                    });
                }
            }
        }
    }
    positions
}

#[test]
fn validator_agrees_only_with_true_assertions() {
    let cluster = start_cluster();
    let settlements = &cluster.get_node(0).settlements;
    let positions = scan_feed(settlements, "bob");
    let head = FeedCursor::from_height(Height(BLOCK_COUNT + 1));
    let assert_range = |start, end, positions: &[FeedCursor]| Predicate::FeedRange {
        subject: FeedSubject::Account(parse_account("bob")),
        start,
        end,
        positions_digest: FeedCursor::hash_positions(positions),
    };
    let assert_absent = |name| Predicate::AccountAbsent {
        nonce: [1; 16],
        name: parse_account(name),
    };
    let (second, fifth) = (positions[1], positions[4]);
    for (height, predicate, expected) in [
        (40, assert_absent("nobody"), true),
        (40, assert_absent("bob"), false),
        (40, assert_unused(999), true),
        (40, assert_unused(400), false),
        // The sequence was unused at that height, but the answer would be outdated.
        (1, assert_unused(400), false),
        (
            40,
            assert_range(FeedCursor::default(), head, &positions),
            true,
        ),
        (40, assert_range(second, fifth, &positions[1..4]), true),
        (40, assert_range(second, fifth, &positions[2..4]), false),
        (40, assert_range(second, fifth, &positions[1..5]), false),
        (40, assert_range(fifth, second, &[]), false),
        (
            39,
            assert_range(FeedCursor::default(), head, &positions),
            false,
        ),
    ] {
        let assertion = create_assertion(&cluster, height, predicate);
        let verdict = settlements.check_assertion(&assertion).unwrap();
        assert_eq!(verdict, expected, "{assertion:?}");
        for (height, timestamp_ms) in [
            (assertion.height, assertion.timestamp_ms + 1),
            (Height(0), 0),
            (Height::MAX, assertion.timestamp_ms),
        ] {
            let altered = Assertion {
                height,
                timestamp_ms,
                ..assertion.clone()
            };
            assert!(!settlements.check_assertion(&altered).unwrap());
        }
    }
}

fn publish_finality(cluster: &Cluster, is_restored: bool) {
    for node in (0..FOLLOWER).map(|index| cluster.get_node(index)) {
        (node.finalized_height).set_value(FinalizedHeight(cluster.get_height()));
        (node.is_finality_restored).set_value(IsFinalityRestored(is_restored));
    }
}

#[test]
fn follower_gets_a_certificate_through_its_upstream_while_f_validators_are_silent() {
    let mut cluster = start_cluster();
    publish_finality(&cluster, true);
    cluster.bulk_filter = Box::new(|sender, bytes| (sender.0 != 2).then_some(bytes));
    let assertion = create_assertion(&cluster, BLOCK_COUNT, assert_unused(999));
    let settlements = cluster.get_node(FOLLOWER).settlements.clone();
    let call = pin!(settlements.certify_assertion(ValidatorIndex(0), assertion.clone()));
    let (call, result) = (RefCell::new(call), RefCell::new(Poll::Pending));
    cluster.run_until(|_| {
        _ = result
            .replace((call.borrow_mut().as_mut()).poll(&mut Context::from_waker(Waker::noop())));
        result.borrow().is_ready()
    });
    let Poll::Ready(Some(certificate)) = result.into_inner() else {
        panic!("the collection has timed out");
    };
    assert_eq!(certificate.statement, assertion);
    (certificate.verify_quorum(&cluster.network.committee)).unwrap();
}

/// Its log, its certified height and its finalized height may all be below what it had finalized before its restart.
#[test]
fn validator_signs_no_assertion_until_its_finality_is_restored() {
    let mut cluster = start_cluster();
    let settlements = cluster.get_node(0).settlements.clone();
    let mut is_certified = |sequence, is_restored, timeout| {
        publish_finality(&cluster, is_restored);
        let assertion = create_assertion(&cluster, BLOCK_COUNT, assert_unused(sequence));
        let call = RefCell::new(Box::pin(
            settlements.certify_assertion(ValidatorIndex(0), assertion),
        ));
        let (started_at, result) = (Instant::now(), RefCell::new(Poll::Pending));
        cluster.run_until(|_| {
            _ = result.replace(
                (call.borrow_mut().as_mut()).poll(&mut Context::from_waker(Waker::noop())),
            );
            result.borrow().is_ready() || started_at.elapsed() >= timeout
        });
        matches!(result.into_inner(), Poll::Ready(Some(_)))
    };
    assert!(
        !is_certified(998, false, Duration::from_secs(1)),
        "a validator has signed before its finality was restored"
    );
    assert!(is_certified(999, true, Duration::MAX));
}

#[test]
fn lost_or_damaged_feed_index_is_rebuilt_from_the_log() {
    let mut cluster = start_cluster();
    let subject = FeedSubject::Account(parse_account("bob"));
    let expected = scan_feed(&cluster.get_node(0).settlements, "bob");
    cluster.run_until(|cluster| cluster.get_node(0).snapshot_height.get() >= 20);
    let directory = cluster.get_directory(0).get_feed_index_directory();
    for is_deleted in [true, false] {
        cluster.stop_nodes().unwrap();
        if is_deleted {
            fs::remove_dir_all(&directory).unwrap();
        } else {
            fs::write(&super::list_files(&directory)[0], [0; 4_096]).unwrap();
        }
        cluster.start_nodes(0..=FOLLOWER);
        cluster.run_until_complete();
        cluster.run_until(|cluster| {
            let positions = list_feed(&cluster.get_node(0).settlements, subject);
            (positions.inspect(|positions| assert_eq!(*positions, expected))).is_some()
        });
    }
}

#[test]
fn validator_refuses_a_range_that_would_read_too_many_runs() {
    let run_count = MAX_WITNESS_RUN_COUNT as u64 + 1;
    let mut cluster = Cluster::new(1);
    (0..run_count).for_each(|_| cluster.append_block(Vec::new()));
    let directory = cluster.get_directory(0).get_feed_index_directory();
    let index = FeedIndex::open(directory.clone(), Height(run_count + 1)).unwrap();
    for height in 1..=run_count {
        (index.fill_gap(Height(height), &[BlockPostings::default()])).unwrap();
        // Runs of the highest tier are not merged.
        let [source, target] = [0, 2].map(|tier| format!("{height}-{height}-{tier}.run"));
        fs::rename(directory.join(source), directory.join(target)).unwrap();
    }
    cluster.start_nodes([0]);
    cluster.run_until_complete();
    for (first_height, expected) in [(1, false), (2, true)] {
        let predicate = Predicate::FeedRange {
            subject: FeedSubject::Account(parse_account("bob")),
            start: FeedCursor::from_height(Height(first_height)),
            end: FeedCursor::from_height(Height(run_count + 1)),
            positions_digest: FeedCursor::hash_positions(&[]),
        };
        let assertion = create_assertion(&cluster, run_count, predicate);
        let verdict = cluster.get_node(0).settlements.check_assertion(&assertion);
        assert_eq!(verdict.unwrap(), expected, "from height {first_height}");
    }
}

/// The log ends before the index does, so the node stays in the state of an unfinished replay.
#[test]
fn feed_is_not_listed_from_an_index_that_is_ahead_of_execution() {
    let mut cluster = Cluster::new(1);
    cluster.append_block(Vec::new());
    let directory = cluster.get_directory(0).get_feed_index_directory();
    let index = FeedIndex::open(directory, Height(3)).unwrap();
    (index.fill_gap(Height(1), &[(); 2].map(|()| BlockPostings::default()))).unwrap();
    cluster.start_nodes([0]);
    cluster.run_until_complete();
    let list_block = |height| {
        let [start, end] =
            [height, height + 1].map(|height| FeedCursor::from_height(Height(height)));
        let subject = FeedSubject::Account(parse_account("opened-later"));
        (cluster.get_node(0).settlements).list_feed_positions(subject, start..end)
    };
    assert!(list_block(1).is_ok());
    assert!(
        list_block(2).is_err(),
        "an unknown account has an empty feed in an unexecuted block"
    );
}
