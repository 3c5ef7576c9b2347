//! Feed readers, and lookups of payments that have not settled yet.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use vatrena_client::FeedPage;
use vatrena_types::{Claim, FeedCursor, FeedSubject, ValidatorIndex};

use super::clients::{READ_TIMEOUT, create_client};
use super::signing::SignedPayment;
use super::traffic::PlannedPayment;
use super::{LoadContext, describe_payment};
use crate::history::{AbsenceRead, FeedHistory, FeedOwner, Verdict, is_sampled_payment};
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

async fn follow_feed(context: Arc<LoadContext>, index: usize) {
    let workload = &context.plan.workload;
    let owner = FeedOwner::select_for_reader(index, workload.validators, workload.accounts);
    let subject = match owner {
        FeedOwner::Member(index) => FeedSubject::Member(ValidatorIndex::from_usize(index as usize)),
        FeedOwner::Account(index) => FeedSubject::Account(format_account_id(index)),
    };
    let group = create_client_group(&context.genesis, workload.seed, index);
    let client = create_client(&group, index % workload.validators);
    let deadline = Instant::now()
        + context
            .clock
            .get_remaining(context.run_duration.as_secs_f64());
    // This reveals whether the preferred validator has slow links.
    _ = timeout_at(deadline, client.connect()).await;
    sleep(context.clock.get_remaining(0.0)).await;
    let mut reader = client.read_feed(subject, FeedCursor::default());
    let (mut history, mut read_until_s) = (FeedHistory::new(owner), 0.0);
    while let Ok(result) = timeout_at(deadline, reader.wait_for_page()).await {
        match result {
            Ok(page) => read_until_s = record_page(&context, &page, &mut history),
            Err(_) => (context.records.lock().statistics.counters).add_count("feed_timeouts", 1),
        }
    }
    // Otherwise a reader that falls behind would report only its early entries.
    let records = &mut *context.records.lock();
    let unread_duration = context.clock.get_elapsed(read_until_s);
    records
        .statistics
        .feed_backlog
        .record_latency(unread_duration);
    records.history.record_feed(history);
}

/// Returns the time in the run up to which the feed is now read.
fn record_page(context: &LoadContext, page: &FeedPage, history: &mut FeedHistory) -> f64 {
    let records = &mut *context.records.lock();
    let mut block_time_s = 0.0;
    for entry in &page.entries {
        let header = &entry.proof.header;
        // The replay expects the first copy of each payment. A later copy with ids is a duplicate.
        if let Some(payment) = describe_payment(&entry.transaction)
            && !entry.proof.outcome.is_duplicate()
        {
            let verdict = Verdict::from_outcome(entry.proof.outcome);
            history.record_entry(&payment, header.height.0, verdict);
        }
        block_time_s = context.clock.convert_timestamp(header.timestamp_ms);
        if let Ok(block_time) = Duration::try_from_secs_f64(block_time_s) {
            let lag = context.clock.get_elapsed(block_time_s);
            let lags = match history.owner {
                FeedOwner::Member(_) => &mut records.statistics.feed_lag,
                FeedOwner::Account(_) => &mut records.statistics.account_feed_lag,
            };
            lags.record_read(block_time, Some(lag));
        }
    }
    history.next_height = page.next_cursor.height.0;
    let counters = &mut records.statistics.counters;
    counters.add_count("feed_pages", 1);
    counters.add_count("feed_entries", page.entries.len() as u64);
    if page.is_at_head() {
        (context.clock).convert_timestamp(page.get_last_assertion().timestamp_ms)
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
