//! The banks of a workload of instant payments.
//!
//! Each follows its member's feed. As the creditor's bank it answers each reservation, and as the debtor's bank it
//! measures the time to the final status. A payment carries its scheduled submit time, so any load process can
//! have submitted it.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tokio::runtime::Runtime;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout_at};
use vatrena_client::{Client, FeedPage, SubmitError};
use vatrena_types::{
    FeedSubject, Operation, ReasonCode, ReservationKey, SavedCursor, SettlementReceipt, Transaction,
};

use super::feeds::{MergedFeed, create_readers};
use super::signing::{PaymentSigner, get_submit_time};
use super::{LoadContext, LoadStatistics, RECEIPT_TIMEOUT, build_runtime, describe_payment};
use crate::history::{PaymentRecord, Verdict};
use crate::random::{Stream, create_generator};
use crate::workload::InstantTraffic;

/// After the phases, a bank without open reservations stops once its feed has had no entry for this long.
pub const FEED_IDLE_S: f64 = 2.0;

/// What the banks of one load process share.
struct BankContext {
    load: Arc<LoadContext>,
    traffic: InstantTraffic,
    signer: PaymentSigner,
    deadline: Instant,
}

/// The reader of one partition of a member's feed. A payment and its resolution are in the same one.
struct Bank {
    context: Arc<BankContext>,
    member: usize,
    /// The reservations in the feed that have no resolution yet.
    open_count: u64,
    /// The time in the run of the last entry's block, or the end of the phases if that is later.
    idle_since_s: f64,
}

/// Starts this process's share of the banks, unless the workload has no instant payments.
pub fn start_banks(
    load: &Arc<LoadContext>,
    core_count: usize,
) -> Result<Option<(Runtime, JoinHandle<()>)>> {
    let workload = &load.plan.workload;
    let members = load
        .plan
        .list_process_share(load.process, workload.validators);
    let Some(traffic) = workload.traffic.instant.filter(|_| !members.is_empty()) else {
        return Ok(None);
    };
    let context = Arc::new(BankContext {
        load: load.clone(),
        traffic,
        signer: PaymentSigner::new(workload, load.genesis.compute_chain_id()),
        deadline: Instant::now()
            + load
                .clock
                .get_remaining((load.run_duration + RECEIPT_TIMEOUT).as_secs_f64()),
    });
    let runtime = build_runtime("bank", core_count)?;
    let banks = runtime.spawn(async move {
        let banks = members
            .into_iter()
            .map(|member| run_bank(context.clone(), member));
        JoinSet::from_iter(banks).join_all().await;
    });
    Ok(Some((runtime, banks)))
}

async fn run_bank(context: Arc<BankContext>, member: usize) {
    let (readers, feed) = create_readers(&context.load, member);
    let readers = readers.into_iter().map(|(client, subject)| {
        let bank = Bank {
            context: context.clone(),
            member,
            open_count: 0,
            idle_since_s: context.load.run_duration.as_secs_f64(),
        };
        follow_partition(bank, client, subject, feed.clone())
    });
    JoinSet::from_iter(readers).join_all().await;
    let history = feed.lock().history.clone();
    context.load.records.lock().history.record_feed(history);
}

async fn follow_partition(
    mut bank: Bank,
    client: Client,
    subject: FeedSubject,
    feed: Arc<Mutex<MergedFeed>>,
) {
    let (load, deadline) = (bank.context.load.clone(), bank.context.deadline);
    // This reveals whether the preferred validator has slow links.
    _ = timeout_at(deadline, client.connect()).await;
    sleep(load.clock.get_remaining(0.0)).await;
    let mut reader = client.read_feed(subject, SavedCursor::default());
    while let Ok(result) = timeout_at(deadline, reader.wait_for_page()).await {
        let Ok(page) = result else {
            load.records
                .lock()
                .statistics
                .counters
                .add_count("feed_timeouts", 1);
            continue;
        };
        bank.handle_page(&page);
        feed.lock().add_page(subject.get_partition(), &page);
        if bank.is_finished(&page) {
            break;
        }
    }
}

impl Bank {
    fn handle_page(&mut self, page: &FeedPage) {
        // A later copy of a payment is a duplicate. The bank's own answers are no payments.
        let entries = page
            .entries
            .iter()
            .filter(|entry| !entry.proof.outcome.is_duplicate());
        let payments = Vec::from_iter(
            entries.filter_map(|entry| Some((entry, describe_payment(&entry.transaction)?))),
        );
        for &(entry, payment) in &payments {
            self.handle_entry(entry, payment);
        }
        let statistics = &mut self.context.load.records.lock().statistics;
        statistics.counters.add_count("feed_pages", 1);
        statistics
            .counters
            .add_count("feed_entries", page.entries.len() as u64);
        for (entry, payment) in &payments {
            self.record_latency(statistics, entry, payment);
        }
    }

    fn handle_entry(&mut self, entry: &SettlementReceipt, payment: PaymentRecord) {
        let (header, verdict) = (
            &entry.proof.header,
            Verdict::from_outcome(entry.proof.outcome),
        );
        self.idle_since_s = self.idle_since_s.max(
            self.context
                .load
                .clock
                .convert_timestamp(header.timestamp_ms),
        );
        self.open_count = self.open_count.saturating_sub(entry.is_resolution().into());
        if verdict == Verdict::Reserved {
            self.open_count += 1;
            if self.has_account(payment.payee)
                && let Some(key) = ReservationKey::from_transaction(&entry.transaction)
            {
                start_answer(&self.context, payment, key);
            }
        }
    }

    fn record_latency(
        &self,
        statistics: &mut LoadStatistics,
        entry: &SettlementReceipt,
        payment: &PaymentRecord,
    ) {
        let verdict = Verdict::from_outcome(entry.proof.outcome);
        let (account, latencies) = match verdict {
            Verdict::Reserved => (payment.payee, &mut statistics.creditor_notice),
            _ => (payment.payer, &mut statistics.final_status),
        };
        let Some(submit_time) =
            get_submit_time(&entry.transaction).filter(|_| self.has_account(account))
        else {
            return;
        };
        let latency = self
            .context
            .load
            .clock
            .get_elapsed(submit_time.as_secs_f64());
        latencies.record_read(submit_time, Some(latency));
        let counter_name = match verdict {
            Verdict::Settled => "instant_settled",
            Verdict::Declined => "instant_declined",
            Verdict::TimedOut => "instant_timed_out",
            _ => return,
        };
        statistics.counters.add_count(counter_name, 1);
    }

    fn has_account(&self, account: u32) -> bool {
        account as usize % self.context.load.plan.workload.validators == self.member
    }

    fn is_finished(&self, page: &FeedPage) -> bool {
        let head_time_s = self
            .context
            .load
            .clock
            .convert_timestamp(page.get_last_assertion().timestamp_ms);
        page.is_at_head() && self.open_count == 0 && head_time_s >= self.idle_since_s + FEED_IDLE_S
    }
}

/// Returns the answer of `payee` to the payment with `key`, unless `traffic` has its creditor ignore it.
pub fn sign_creditor_answer(
    signer: &PaymentSigner,
    generator: &mut ChaCha8Rng,
    traffic: &InstantTraffic,
    payee: u32,
    key: ReservationKey,
) -> Option<Transaction> {
    let operation = match generator.random_range(0.0..100.0) - traffic.ignore_percent {
        ..0.0 => return None,
        percent if percent < traffic.reject_percent => Operation::Reject {
            payment: key,
            reason: ReasonCode::NARRATIVE,
        },
        _ => Operation::Accept { payment: key },
    };
    Some(signer.sign_answer(payee, operation, generator.random()))
}

/// Sends the creditor's answer on the shard of a random client.
fn start_answer(context: &Arc<BankContext>, payment: PaymentRecord, key: ReservationKey) {
    let LoadContext { plan, pool, .. } = &*context.load;
    let mut generator =
        create_generator(plan.workload.seed, Stream::Answers, payment.tag.to_number());
    let client_index = generator.random_range(0..pool.clients.len());
    let answer = send_answer(context.clone(), (payment, key), client_index, generator);
    pool.shards[pool.clients[client_index].shard_index].spawn(answer);
}

/// Submits the creditor's answer, if the workload has one for `payment`, until it has an outcome.
async fn send_answer(
    context: Arc<BankContext>,
    (payment, key): (PaymentRecord, ReservationKey),
    client_index: usize,
    mut generator: ChaCha8Rng,
) {
    let BankContext {
        load,
        traffic,
        signer,
        ..
    } = &*context;
    let Some(answer) = sign_creditor_answer(signer, &mut generator, traffic, payment.payee, key)
    else {
        return;
    };
    let tracked = &load.pool.clients[client_index];
    let repeat_until_settled = async {
        loop {
            match tracked
                .client
                .submit(answer.clone())
                .wait_for_settlement()
                .await
            {
                Ok(settled) => return tracked.raise_seen_height(settled.get_height()),
                Err(SubmitError::NotSent { .. } | SubmitError::Unknown { .. }) => {
                    load.records
                        .lock()
                        .statistics
                        .counters
                        .add_count("answers_repeated", 1);
                }
                Err(error) => {
                    let message =
                        format!("the answer to payment {:?} failed: {error}", payment.tag);
                    return load.records.lock().history.add_violation("P6", message);
                }
            }
        }
    };
    _ = timeout_at(context.deadline, repeat_until_settled).await;
}
