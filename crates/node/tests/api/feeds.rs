//! Feeds and absences, which validators certify on demand.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tonic::{Code, Status};
use vatrena_api::ApiFilter;
use vatrena_client::{
    Client, ClientGroup, ClientOptions, FeedReader, Scope,
    proto::{
        GetFeedRequest, GetFeedResponse, GetSettlementRequest, GetSettlementResponse, Settlement,
    },
};
use vatrena_node::Hooks;
use vatrena_storage::feed_index::{BlockPostings, FeedIndex};
use vatrena_types::{
    Assertion, Certificate, Change, ChangeAction, FeedCursor, FeedPartition, FeedSubject, Genesis,
    Height, Outcome, Predicate, SettlementReceipt, Transaction, ValidatorIndex, decode, encode,
    testing::{derive_key, parse_account},
};

use crate::{
    access::start_with_two_banks,
    cluster::{Cluster, VALIDATOR_COUNT, wait_for_value},
    harness::get_node_directory,
};

pub fn select_account(name: &str) -> FeedSubject {
    FeedSubject::Account(parse_account(name))
}

pub fn open_feed(client: &Client, subject: FeedSubject, position: FeedCursor) -> FeedReader {
    client.read_feed(
        subject,
        client.get_group().get_genesis().save_cursor(position),
    )
}

/// Reads a feed up to its head, and returns its entries and the page count.
async fn read_entries(
    client: &Client,
    subject: FeedSubject,
    cursor: FeedCursor,
) -> (Vec<SettlementReceipt>, usize) {
    let (mut reader, mut entries) = (open_feed(client, subject, cursor), Vec::new());
    for page_count in 1.. {
        let page = reader.read_page().await.unwrap();
        entries.extend_from_slice(&page.entries);
        if page.is_at_head() {
            return (entries, page_count);
        }
    }
    unreachable!("the range has no end")
}

pub fn describe_entries(entries: &[SettlementReceipt]) -> Vec<String> {
    let bodies = entries.iter().map(|entry| entry.transaction.get_body());
    (bodies.map(|body| format!("{} {}", body.payer, body.sequence))).collect()
}

/// Returns a client that reads only from the last validator, as it would from a follower.
pub fn create_single_node_client(cluster: &Cluster, timeout: Duration) -> Client {
    let node = cluster.network.genesis.validators.last().unwrap();
    ClientGroup::with_nodes(&cluster.network.genesis, &[(node.key, &node.api_address)])
        .with_credential(cluster.issue_credential("member-0", &Scope::ALL))
        .create_client(ClientOptions {
            timeout,
            high_water_mark: cluster.client.get_high_water_mark(),
            ..ClientOptions::default()
        })
}

async fn restart_last_node_with(cluster: &mut Cluster, filter: Arc<dyn ApiFilter>) {
    cluster.nodes.pop().unwrap().stop_threads().unwrap();
    cluster.start_next_node_with(Hooks {
        api_filter: Some(filter),
        ..Hooks::default()
    });
    cluster.wait_for_validator(VALIDATOR_COUNT as u16 - 1).await;
}

#[tokio::test]
async fn a_feed_has_what_its_subject_signed_or_received_and_resumes_after_any_entry() {
    let cluster = start_with_two_banks().await;
    let member_0 = [
        "member-0 1",
        "member-0 2",
        "issuer-eur 1",
        "alice 1",
        "alice 2",
        "alice 3",
    ];
    for (subject, expected) in [
        (FeedSubject::Member(ValidatorIndex(0)), &member_0[..]),
        // The third payment was rejected, so only its payer sees it.
        (
            FeedSubject::Member(ValidatorIndex(1)),
            &["member-1 1", "alice 2"],
        ),
        (FeedSubject::Member(ValidatorIndex(2)), &[]),
        (select_account("bob"), &["member-0 2", "alice 1"]),
        (select_account("issuer-eur"), &["issuer-eur 1"]),
        (select_account("nobody"), &[]),
    ] {
        let (entries, _) = read_entries(&cluster.client, subject, FeedCursor::default()).await;
        assert_eq!(describe_entries(&entries), expected, "{subject}");
        for (index, entry) in entries.iter().enumerate() {
            entry.verify_receipt(&cluster.network.committee).unwrap();
            let cursor = FeedCursor::from_proof(&entry.proof).get_successor();
            let (remainder, _) = read_entries(&cluster.client, subject, cursor).await;
            assert_eq!(describe_entries(&remainder), expected[index + 1..]);
        }
    }
    let mut reader = open_feed(
        &cluster.client,
        select_account("alice"),
        FeedCursor::default(),
    );
    let page = reader.read_page().await.unwrap();
    assert_eq!(page.iter_settled_payments().count(), 2);
}

#[tokio::test]
async fn a_waiting_reader_gets_each_payment_once_across_pages_and_restarts() {
    const PAYMENT_COUNT: u64 = 40;
    let mut cluster = Cluster::start().await;
    let start = FeedCursor::from_height(Height(cluster.client.get_high_water_mark() + 1));
    let mut reader = open_feed(&cluster.client, select_account("bob"), start);
    let empty_page = reader.wait_for_page().await.unwrap();
    assert!(empty_page.entries.is_empty() && *empty_page.next_cursor > start);

    // These exceed the size of one page, possibly within one block.
    let payments = (1..=PAYMENT_COUNT).map(|sequence| {
        let payment = cluster.network.sign_payment("alice", sequence, "bob", 1);
        let payment =
            Transaction::sign_body(*payment.get_body(), &[7; 30_000], &derive_key("alice"));
        cluster.settle_transaction(payment.unwrap())
    });
    let follow_feed = async {
        let mut entries = Vec::new();
        while entries.len() < PAYMENT_COUNT as usize {
            entries.extend(reader.wait_for_page().await.unwrap().entries);
        }
        entries
    };
    let (mut settlements, live_entries) = tokio::join!(join_all(payments), follow_feed);
    settlements.sort_by_key(|settled| FeedCursor::from_proof(&settled.receipt.proof));
    let receipts: Vec<_> = (settlements.into_iter().map(|settled| settled.receipt)).collect();
    let expected = describe_entries(&receipts);
    assert_eq!(describe_entries(&live_entries), expected);

    cluster.restart_nodes();
    let (entries, page_count) = read_entries(&cluster.client, select_account("bob"), start).await;
    assert_eq!(describe_entries(&entries), expected);
    assert!(page_count > 1);
}

#[tokio::test]
async fn a_credential_reads_only_the_feeds_of_its_member() {
    let cluster = start_with_two_banks().await;
    let request_feed = async |scope, subject| {
        let credential = cluster.issue_credential("member-1", &[scope]);
        let mut rpc_client = cluster.connect_with(0, &credential).await;
        let request = GetFeedRequest::from_subject(subject);
        rpc_client.get_feed(request).await
    };
    let [other_member, own_member] = [0, 1].map(|index| FeedSubject::Member(ValidatorIndex(index)));
    for subject in [own_member, select_account("carol")] {
        let page = request_feed(Scope::ReadOwn, subject).await.unwrap();
        assert_eq!(page.get_ref().entries.len(), 2);
        let denial = request_feed(Scope::Submit, subject).await.unwrap_err();
        assert_eq!(denial.code(), Code::PermissionDenied);
    }
    let foreign_accounts = ["alice", "nobody", "issuer-eur", "member-0"].map(select_account);
    for subject in foreign_accounts.into_iter().chain([other_member]) {
        let denial = request_feed(Scope::ReadOwn, subject).await.unwrap_err();
        assert_eq!(denial.code(), Code::PermissionDenied);
        let expected =
            format!("a credential of member-1 with scope read-own cannot read {subject}");
        assert_eq!(denial.message(), expected);
    }
}

#[tokio::test]
async fn a_member_at_the_head_gets_a_range_per_block_and_none_can_be_dropped() {
    struct RangeDropper;
    impl ApiFilter for RangeDropper {
        fn filter_feed(&self, result: &mut Result<GetFeedResponse, Status>) {
            if let Ok(page) = result
                && page.ranges.len() > 1
            {
                page.ranges.remove(0);
                page.entries.remove(0);
            }
        }
    }
    let mut cluster = start_with_two_banks().await;
    restart_last_node_with(&mut cluster, Arc::new(RangeDropper)).await;
    let subject = FeedSubject::Member(ValidatorIndex(0));
    for sequence in (4..100).step_by(2) {
        let mut heights = Vec::new();
        for sequence in [sequence, sequence + 1] {
            let payment = cluster.network.sign_payment("alice", sequence, "carol", 1);
            heights.push(cluster.settle_transaction(payment).await.get_height());
        }
        let start = FeedCursor::from_height(Height(heights[0]));
        let client = create_single_node_client(&cluster, Duration::from_secs(1));
        let result = open_feed(&client, subject, start).wait_for_page().await;
        let page = open_feed(&cluster.client, subject, start)
            .wait_for_page()
            .await
            .unwrap();
        let expected = [sequence, sequence + 1].map(|sequence| format!("alice {sequence}"));
        assert_eq!(describe_entries(&page.entries), expected);
        // On a slow machine, the reader may be too far behind for one range per block.
        match result {
            Ok(page) => assert_eq!(describe_entries(&page.entries), expected),
            Err(error) if error.to_string().contains("not certified as complete") => {
                if page.get_certificates().len() as u64 == page.next_cursor.height - start.height {
                    return;
                }
            }
            Err(_) => {}
        }
    }
    panic!("no page had one range per block");
}

#[tokio::test]
async fn followed_partitions_have_each_payment_once_despite_cancelled_calls() {
    const PAYMENT_COUNT: u64 = 60;
    const PARTITION_COUNT: u32 = 3;
    let cluster = Cluster::start().await;
    let client = create_single_node_client(&cluster, ClientOptions::default().timeout);
    cluster
        .settle_transaction(cluster.network.sign_payment("alice", 1, "bob", 1))
        .await;
    let start = *client.get_latest_cursor().await.unwrap();
    let (end_sender, end) = tokio::sync::watch::channel(FeedCursor::from_height(Height::MAX));
    let follow_partition = async |index| {
        let partition = FeedPartition::new(index, PARTITION_COUNT).unwrap();
        let mut reader = open_feed(
            &client,
            FeedSubject::from_partition(ValidatorIndex(0), partition),
            start,
        );
        let mut entries = reader.wait_for_page().await.unwrap().entries;
        while *reader.get_cursor() < *end.borrow() {
            // Most calls are cancelled.
            if let Ok(page) =
                tokio::time::timeout(Duration::from_millis(2), reader.wait_for_page()).await
            {
                entries.extend(page.unwrap().entries);
            }
        }
        entries
    };
    let send_payments = async {
        let mut receipts = Vec::new();
        for first_sequence in (2..2 + PAYMENT_COUNT).step_by(6) {
            let payments = (first_sequence..first_sequence + 6).map(|sequence| {
                cluster
                    .settle_transaction(cluster.network.sign_payment("alice", sequence, "bob", 1))
            });
            receipts.extend(
                join_all(payments)
                    .await
                    .into_iter()
                    .map(|settled| settled.receipt),
            );
        }
        receipts.sort_by_key(|receipt| FeedCursor::from_proof(&receipt.proof));
        end_sender
            .send_replace(FeedCursor::from_proof(&receipts.last().unwrap().proof).get_successor());
        receipts
    };
    let (partitions, receipts) = tokio::join!(
        join_all((0..PARTITION_COUNT).map(follow_partition)),
        send_payments
    );
    assert!(partitions.iter().all(|entries| !entries.is_empty()));
    let mut entries = partitions.concat();
    entries.sort_by_key(|entry| FeedCursor::from_proof(&entry.proof));
    assert_eq!(describe_entries(&entries), describe_entries(&receipts));
    let call_counts = cluster.get_report(VALIDATOR_COUNT - 1).call_counts;
    assert!(call_counts.contains_key("FollowFeed"));
}

#[tokio::test]
async fn a_stream_cannot_omit_an_entry_of_a_later_page() {
    let mut cluster = Cluster::start().await;
    let editor = Arc::new(PageEditor(Mutex::new(|_| {})));
    restart_last_node_with(&mut cluster, editor.clone()).await;
    let client = create_single_node_client(&cluster, Duration::from_secs(5));
    let subject = FeedSubject::Member(ValidatorIndex(0));
    let mut reader = open_feed(&client, subject, *client.get_latest_cursor().await.unwrap());
    reader.wait_for_page().await.unwrap();
    *editor.0.lock() = Vec::clear;
    let payment = cluster.network.sign_payment("alice", 1, "bob", 1);
    let height = cluster.settle_transaction(payment).await.get_height();
    while reader.wait_for_page().await.is_ok() {
        assert!(reader.get_cursor().height <= height);
    }
    *editor.0.lock() = |_| {};
    let page = reader.wait_for_page().await.unwrap();
    assert_eq!(describe_entries(&page.entries), ["alice 1"]);
}

type PageEdit = fn(&mut Vec<Settlement>);

struct PageEditor(Mutex<PageEdit>);

impl ApiFilter for PageEditor {
    fn filter_feed(&self, result: &mut Result<GetFeedResponse, Status>) {
        if let Ok(page) = result {
            self.0.lock()(&mut page.entries);
        }
    }
}

#[tokio::test]
async fn a_single_node_cannot_omit_repeat_reorder_or_alter_an_entry() {
    let mut cluster = start_with_two_banks().await;
    let editor = Arc::new(PageEditor(Mutex::new(|_| {})));
    restart_last_node_with(&mut cluster, editor.clone()).await;
    let (subject, start) = (select_account("alice"), FeedCursor::default());
    let client = create_single_node_client(&cluster, ClientOptions::default().timeout);
    let expected = describe_entries(&read_entries(&client, subject, start).await.0);
    assert_eq!(expected.len(), 5);

    let incomplete = "not certified as complete";
    let edits: [(PageEdit, _); 7] = [
        (|entries| drop(entries.remove(2)), incomplete),
        (|entries| drop(entries.pop()), incomplete),
        (Vec::clear, incomplete),
        (|entries| entries.push(entries[4].clone()), incomplete),
        (|entries| entries.swap(1, 2), incomplete),
        (
            |entries| entries[2].transaction = entries[3].transaction.clone(),
            "does not prove the outcome",
        ),
        (
            |entries| {
                let mut bytes = entries[2].transaction.to_vec();
                *bytes.last_mut().unwrap() ^= 1;
                entries[2].transaction = bytes.into();
            },
            "signature is not valid",
        ),
    ];
    let client = create_single_node_client(&cluster, Duration::from_millis(300));
    for (edit_entries, cause) in edits {
        *editor.0.lock() = edit_entries;
        wait_for_value("the error names the cause", async || {
            let error = open_feed(&client, subject, start)
                .read_page()
                .await
                .unwrap_err();
            error.to_string().contains(cause).then_some(())
        })
        .await;
        let failover_client = cluster.client.get_group().create_client(ClientOptions {
            preferred_validator: Some(VALIDATOR_COUNT as u16 - 1),
            ..ClientOptions::default()
        });
        let (entries, _) = read_entries(&failover_client, subject, start).await;
        assert_eq!(describe_entries(&entries), expected);
    }
}

/// Once `is_replaying` is set, answers every lookup with its last correct answer.
#[derive(Default)]
struct AnswerReplayer {
    last_response: Mutex<GetSettlementResponse>,
    is_replaying: Mutex<bool>,
}

impl ApiFilter for AnswerReplayer {
    fn filter_settlement(
        &self,
        _: &GetSettlementRequest,
        result: &mut Result<GetSettlementResponse, Status>,
    ) {
        if let Ok(response) = result {
            match *self.is_replaying.lock() {
                true => *response = self.last_response.lock().clone(),
                false => *self.last_response.lock() = response.clone(),
            }
        }
    }
}

#[tokio::test]
async fn an_absence_comes_from_one_node_and_cannot_be_replayed() {
    let mut cluster = Cluster::start().await;
    let replayer = Arc::new(AnswerReplayer::default());
    restart_last_node_with(&mut cluster, replayer.clone()).await;
    let (client, alice) = (
        create_single_node_client(&cluster, ClientOptions::default().timeout),
        parse_account("alice"),
    );
    assert!(client.get_settlement(alice, 1).await.unwrap().is_none());
    assert!((client.get_account(parse_account("nobody")).await.unwrap()).is_none());
    for index in 0..VALIDATOR_COUNT - 1 {
        assert!(
            !cluster
                .get_report(index)
                .call_counts
                .contains_key("GetAccount")
        );
    }

    *replayer.is_replaying.lock() = true;
    // This client has seen no block with the payment, and accepts an answer of any age.
    let client = client.get_group().create_client(ClientOptions {
        timeout: Duration::from_millis(300),
        max_answer_age: Some(Duration::MAX),
        ..ClientOptions::default()
    });
    let payment = cluster.network.sign_payment("alice", 1, "bob", 1);
    cluster.settle_transaction(payment).await;
    wait_for_value("the error names the cause", async || {
        let error = client.get_settlement(alice, 1).await.unwrap_err();
        error.to_string().contains("signature").then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_read_all_credential_has_no_blocks_of_other_members_signed_in_advance() {
    let cluster = Cluster::start().await;
    let mut start = FeedCursor::default();
    for sequence in 1..=2 {
        start = FeedCursor::from_height(Height(cluster.client.get_high_water_mark()));
        let payment = cluster.network.sign_payment("alice", sequence, "bob", 1);
        cluster.settle_transaction(payment).await;
    }
    for member in [1, u16::MAX] {
        let subject = FeedSubject::Member(ValidatorIndex(member));
        let mut reader = open_feed(&cluster.client, subject, start);
        let page = reader.wait_for_page().await.unwrap();
        assert_eq!(page.get_certificates().len(), 1, "{subject}");
    }
}

#[tokio::test]
async fn a_long_history_without_entries_is_read_in_several_pages() {
    const RUN_COUNT: u64 = 40;
    let mut cluster = Cluster::start().await;
    let first_height = cluster.client.get_high_water_mark() + 1;
    for sequence in 1..=RUN_COUNT + 1 {
        let payee = if sequence > RUN_COUNT { "bob" } else { "alice" };
        let payment = cluster.network.sign_payment("alice", sequence, payee, 1);
        cluster.settle_transaction(payment).await;
    }
    cluster.stop_nodes();
    for node_index in 0..VALIDATOR_COUNT {
        let directory = get_node_directory(cluster.directory.path(), node_index);
        let directory = directory.get_feed_index_directory();
        std::fs::remove_dir_all(&directory).unwrap();
        let index = FeedIndex::open(directory.clone(), Height::MAX).unwrap();
        // These blocks have no entry of the subject. Runs of the highest tier are not merged.
        for height in first_height..first_height + RUN_COUNT {
            (index.fill_gap(Height(height), &[BlockPostings::default()])).unwrap();
            let [source, target] = [0, 2].map(|tier| format!("{height}-{height}-{tier}.run"));
            std::fs::rename(directory.join(source), directory.join(target)).unwrap();
        }
    }
    cluster.restart_nodes();
    let start = FeedCursor::from_height(Height(first_height));
    let (entries, page_count) = read_entries(&cluster.client, select_account("bob"), start).await;
    assert_eq!(describe_entries(&entries), ["alice 41"]);
    assert_eq!(page_count, 2);
}

/// Returns whether `page`, which starts the feed of `subject`, is certified as the committee of `epoch` signs it.
fn is_valid_in_epoch(page: &GetFeedResponse, subject: FeedSubject, epoch: &Genesis) -> bool {
    let (committee, proofs) = (epoch.build_committee(), page.decode_proofs().unwrap());
    let [range] = &page.ranges[..] else {
        panic!("the page has {} ranges", page.ranges.len());
    };
    let positions = Vec::from_iter(proofs.iter().map(FeedCursor::from_proof));
    let mut results = Vec::from_iter(proofs.iter().map(|proof| proof.header));
    results.retain(|header| header.height < committee.get_first_height());
    results.dedup();
    let statement = Assertion {
        height: Height(range.height),
        timestamp_ms: range.timestamp_ms,
        predicate: Predicate::FeedRange {
            subject,
            start: FeedCursor::default(),
            end: range.end.unwrap().into(),
            positions_digest: FeedCursor::hash_entries(&positions, &results),
        },
    };
    let signatures = decode(&range.signatures).unwrap();
    Certificate {
        statement,
        signatures,
    }
    .verify_quorum(&committee)
    .is_ok()
}

/// Some pages are read in one epoch and signed in the next, whose digest also covers the results of the first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_that_are_in_progress_at_a_change_are_valid_in_one_epoch() {
    const READER_COUNT: usize = 16;
    const CHANGE_COUNT: u64 = 4;
    let (cluster, subject) = (Cluster::start().await, select_account("alice"));
    let (connection, pages) = (cluster.connect_directly(0).await, Mutex::new(Vec::new()));
    let read_pages = (0..READER_COUNT).map(|_| async {
        loop {
            match connection
                .clone()
                .get_feed(GetFeedRequest::from_subject(subject))
                .await
            {
                Ok(response) => pages.lock().push(response.into_inner()),
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    });
    let get_genesis = || cluster.client.get_group().get_genesis();
    let settle_transaction = async |transaction| {
        let mut submission = cluster.client.submit(transaction);
        assert_eq!(
            submission
                .wait_for_settlement()
                .await
                .unwrap()
                .get_outcome(),
            Outcome::Settled
        );
    };
    let make_changes = async {
        for epoch in 1..=CHANGE_COUNT {
            settle_transaction(cluster.network.sign_payment("alice", epoch, "bob", 1)).await;
            let action = ChangeAction::SetQuota {
                member: parse_account("member-0"),
                mib_s: 100 + epoch as u32,
            };
            let change = Change {
                epoch,
                ..cluster.network.create_change(vec![action])
            };
            for member in ["member-0", "member-1"] {
                let template =
                    cluster
                        .network
                        .sign_operation(member, 100 + epoch, change.select_operation());
                let approval = Transaction::sign_body(
                    *template.get_body(),
                    &encode(&change),
                    &derive_key(member),
                );
                settle_transaction(approval.unwrap()).await;
            }
            wait_for_value("a page has a block of the next epoch", async || {
                cluster.client.get_head_height().await.ok()?;
                let change = get_genesis()
                    .get_last_change()
                    .filter(|last| last.change.epoch == epoch)?;
                (change.boundary.height < pages.lock().last()?.ranges[0].height).then_some(())
            })
            .await;
        }
    };
    tokio::select! {
        _ = join_all(read_pages) => {}
        () = make_changes => {}
    }
    for page in pages.into_inner() {
        assert!(
            get_genesis()
                .iter_epochs()
                .any(|epoch| is_valid_in_epoch(&page, subject, epoch)),
            "no committee has signed the page at height {}",
            page.ranges[0].height
        );
    }
}
