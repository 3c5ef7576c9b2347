//! Feed readers, and lookups of payments that have not settled yet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use vatrena_client::{Client, FeedPage};
use vatrena_types::{Claim, FeedCursor, FeedPartition, FeedSubject, SavedCursor, ValidatorIndex};

use super::clients::{READ_TIMEOUT, create_client};
use super::signing::SignedPayment;
use super::traffic::PlannedPayment;
use super::{LoadContext, describe_payment};
use crate::history::{
    AbsenceRead, FeedHistory, FeedOwner, PaymentRecord, Verdict, is_sampled_payment,
};
use crate::identity::{create_client_group, format_account_id};

/// Runs this process's feed readers during the phases.
pub async fn run_feed_readers(context: Arc<LoadContext>) {
    let reader_count = context.plan.workload.traffic.feed_readers;
    let indexes = context.plan.list_readers(context.process, reader_count);
    let readers: JoinSet<_> = (indexes.into_iter())
        .map(|index| follow_feed(context.clone(), index))
        .collect();
    readers.join_all().await;
}

/// Records the entries of all partitions of one feed in log order, so the history check also shows that the
/// partitions are disjoint and complete.
pub struct MergedFeed {
    pub history: FeedHistory,
    /// By partition.
    cursors: Vec<FeedCursor>,
    /// Those beyond the cursor of some partition, by position and partition.
    pending_entries: BTreeMap<(FeedCursor, u8), (PaymentRecord, Verdict)>,
}

impl MergedFeed {
    pub fn add_page(&mut self, partition: FeedPartition, page: &FeedPage) {
        for entry in &page.entries {
            // The replay expects the first copy of each payment. A later copy with ids is a duplicate.
            if let Some(payment) = describe_payment(&entry.transaction)
                && !entry.proof.outcome.is_duplicate()
            {
                let key = (FeedCursor::from_proof(&entry.proof), partition.get_index());
                let verdict = Verdict::from_outcome(entry.proof.outcome);
                self.pending_entries.insert(key, (payment, verdict));
            }
        }
        self.cursors[usize::from(partition.get_index())] = *page.next_cursor;
        let end = *self.cursors.iter().min().expect("a feed has a partition");
        let later_entries = self.pending_entries.split_off(&(end, 0));
        for ((position, _), (payment, verdict)) in
            std::mem::replace(&mut self.pending_entries, later_entries)
        {
            self.history
                .record_entry(&payment, position.height.0, verdict);
        }
        self.history.next_height = end.height.0;
    }
}

/// Returns a client for each partition of the feed of reader `index`, and the record that they share.
pub fn create_readers(
    context: &LoadContext,
    index: usize,
) -> (Vec<(Client, FeedSubject)>, Arc<Mutex<MergedFeed>>) {
    let workload = &context.plan.workload;
    let owner = FeedOwner::select_for_reader(index, workload.validators, workload.accounts);
    let subjects = match owner {
        FeedOwner::Member(_) => {
            let count = workload
                .traffic
                .feed_partitions
                .get(index)
                .map_or(1, |&count| count.into());
            let partitions = (0..count).map(|partition_index| {
                FeedPartition::new(partition_index, count).expect("the workload is validated")
            });
            Vec::from_iter(partitions.map(|partition| {
                FeedSubject::from_partition(ValidatorIndex::from_usize(index), partition)
            }))
        }
        FeedOwner::Account(index) => vec![FeedSubject::Account(format_account_id(index))],
    };
    let feed = Arc::new(Mutex::new(MergedFeed {
        history: FeedHistory::new(owner),
        cursors: vec![FeedCursor::default(); subjects.len()],
        pending_entries: BTreeMap::new(),
    }));
    // The partitions are read from different validators.
    let stride = (workload.validators / subjects.len()).max(1);
    let create_reader = |(partition_index, subject)| {
        let group = create_client_group(
            &context.genesis,
            workload.seed,
            workload.select_member(index),
        );
        (
            create_client(
                &group,
                (index + partition_index * stride) % workload.validators,
            ),
            subject,
        )
    };
    (
        subjects
            .into_iter()
            .enumerate()
            .map(create_reader)
            .collect(),
        feed,
    )
}

async fn follow_feed(context: Arc<LoadContext>, index: usize) {
    let (readers, feed) = create_readers(&context, index);
    let readers = readers
        .into_iter()
        .map(|(client, subject)| follow_subject(context.clone(), client, subject, feed.clone()));
    let readers = JoinSet::from_iter(readers);
    readers.join_all().await;
    let history = feed.lock().history.clone();
    context.records.lock().history.record_feed(history);
}

async fn follow_subject(
    context: Arc<LoadContext>,
    client: Client,
    subject: FeedSubject,
    feed: Arc<Mutex<MergedFeed>>,
) {
    let deadline = Instant::now()
        + context
            .clock
            .get_remaining(context.run_duration.as_secs_f64());
    // This reveals whether the preferred validator has slow links.
    _ = timeout_at(deadline, client.connect()).await;
    sleep(context.clock.get_remaining(0.0)).await;
    let (mut reader, mut read_until_s) = (client.read_feed(subject, SavedCursor::default()), 0.0);
    while let Ok(result) = timeout_at(deadline, reader.wait_for_page()).await {
        match result {
            Ok(page) => {
                read_until_s = record_lags(&context, subject, &page);
                feed.lock().add_page(subject.get_partition(), &page);
            }
            Err(_) => context
                .records
                .lock()
                .statistics
                .counters
                .add_count("feed_timeouts", 1),
        }
    }
    // Otherwise a reader that falls behind would report only its early entries.
    let unread_duration = context.clock.get_elapsed(read_until_s);
    context
        .records
        .lock()
        .statistics
        .feed_backlog
        .record_latency(unread_duration);
}

/// Returns the time in the run up to which the feed is now read.
fn record_lags(context: &LoadContext, subject: FeedSubject, page: &FeedPage) -> f64 {
    let statistics = &mut context.records.lock().statistics;
    let lags = match subject.get_member() {
        Some(_) => &mut statistics.feed_lag,
        None => &mut statistics.account_feed_lag,
    };
    let mut block_time_s = 0.0;
    for entry in &page.entries {
        block_time_s = context
            .clock
            .convert_timestamp(entry.proof.header.timestamp_ms);
        if let Ok(block_time) = Duration::try_from_secs_f64(block_time_s) {
            lags.record_read(block_time, Some(context.clock.get_elapsed(block_time_s)));
        }
    }
    statistics.counters.add_count("feed_pages", 1);
    statistics
        .counters
        .add_count("feed_entries", page.entries.len() as u64);
    if page.is_at_head() {
        context
            .clock
            .convert_timestamp(page.get_last_assertion().timestamp_ms)
    } else {
        block_time_s
    }
}

/// In a workload with feed readers, starts to look a sampled payment up until it is found. The last
/// lookup thus races with the settlement.
pub fn start_absence_lookups(context: &Arc<LoadContext>, payment: &SignedPayment) {
    if context.plan.workload.traffic.feed_readers > 0 && is_sampled_payment(payment.planned.tag) {
        let claim = payment.transaction.get_claim();
        tokio::spawn(poll_payment(context.clone(), payment.planned, claim));
    }
}

async fn poll_payment(context: Arc<LoadContext>, planned: PlannedPayment, claim: Claim) {
    let (tag, client) = (
        planned.tag,
        &context.pool.clients[planned.client_index].client,
    );
    let poll_claim = async {
        while let Ok(height) = client.get_head_height().await {
            let started_at = Instant::now();
            let Ok(None) = client.get_settlement_by_claim(claim.clone()).await else {
                break;
            };
            let records = &mut *context.records.lock();
            let latency = Some(started_at.elapsed());
            (records.statistics.absence_lookup).record_read(planned.submit_time, latency);
            records.history.record_absence(AbsenceRead {
                process: tag.process,
                serial: tag.serial,
                height,
            });
        }
    };
    _ = timeout(READ_TIMEOUT, poll_claim).await;
}
