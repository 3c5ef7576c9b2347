//! Lookups, balance reads and log readers, each checked against what its client saw before.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use rand::RngExt;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use vatrena_client::{LogContent, NodeError, ReadError};
use vatrena_types::Outcome;

use super::LoadContext;
use super::clients::{KnownOutcome, READ_TIMEOUT, TrackedClient, create_client};
use super::dispatch::dispatch_tasks;
use super::traffic::{Arrivals, ZipfIndex};
use crate::history::{BalanceRead, ReadMonitor, get_hash_prefix, list_tracked_accounts};
use crate::identity::{create_client_group, format_account_id};
use crate::random::{Stream, create_generator};
use crate::workload::Phase;

const VALIDATOR_SWITCH_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_BALANCE_READS: usize = 32;

/// Runs one shard's share of the lookups: half payment lookups, half balance reads.
pub async fn run_lookups(context: Arc<LoadContext>, shard_index: usize) {
    let workload = &context.plan.workload;
    let phase = Phase {
        duration_s: context.run_duration.as_secs_f64(),
        rate: workload.traffic.lookups_per_second,
        end_rate: None,
    };
    let share = context.pool.clients.len() as f64 / workload.clients as f64;
    let [arrival_generator, mut generator] = [Stream::LookupArrivals, Stream::Lookups]
        .map(|stream| create_generator(workload.seed, stream, context.process as u64));
    let accounts = ZipfIndex::new(workload.accounts, workload.traffic.payer_zipf);
    let tasks = Arrivals::new(&[phase], share, arrival_generator).filter_map(|time| {
        let client_index = generator.random_range(0..context.pool.clients.len());
        let (account, is_payment_lookup) =
            (accounts.draw_index(&mut generator), generator.random());
        if context.pool.clients[client_index].shard_index != shard_index {
            return None;
        }
        let context = context.clone();
        let task = async move {
            let tracked = &context.pool.clients[client_index];
            let known = tracked
                .last_outcome
                .lock()
                .clone()
                .filter(|_| is_payment_lookup);
            let lag = context.clock.get_elapsed(time.as_secs_f64());
            let read = async {
                match &known {
                    Some(known) => look_up_payment(&context, tracked, known).await,
                    None => read_balance(&context, tracked, account).await.map(drop),
                }
            };
            let result = timeout(READ_TIMEOUT, read).await;
            let latency = context.clock.get_elapsed(time.as_secs_f64());
            let statistics = &mut context.records.lock().statistics;
            statistics.lookup_scheduling_lag.record_latency(lag);
            let counter_name = match &result {
                Ok(Ok(())) => "lookups_answered",
                Ok(Err(error)) if matches!(error.last_error, NodeError::TooManyReads { .. }) => {
                    "lookups_refused"
                }
                _ => "lookup_timeouts",
            };
            statistics.counters.add_count(counter_name, 1);
            let latencies = match known {
                Some(_) => &mut statistics.payment_lookup,
                None => &mut statistics.balance_lookup,
            };
            let is_answered = matches!(result, Ok(Ok(())));
            latencies.record_read(time, is_answered.then_some(latency));
        };
        Some((time, task))
    });
    dispatch_tasks(&context.clock, stream::iter(tasks)).await;
}

/// Looks up a payment whose receipt the client holds.
async fn look_up_payment(
    context: &LoadContext,
    tracked: &TrackedClient,
    known: &KnownOutcome,
) -> Result<(), ReadError> {
    let claim = known.claim.clone();
    let answer = tracked.client.get_settlement_by_claim(claim).await?;
    let is_resolved = answer.as_ref().is_some_and(|settled| {
        known.outcome == Outcome::Reserved
            && settled.receipt.is_resolution()
            && settled.get_height() >= known.height
    });
    let actual = answer.map(|settled| (settled.get_height(), settled.get_outcome()));
    if !is_resolved && actual != Some((known.height, known.outcome)) {
        let message = format!(
            "client {} holds {known:?}, but a lookup gave {actual:?}",
            tracked.index
        );
        context.records.lock().history.add_violation("P3", message);
    }
    Ok(())
}

async fn read_balance(
    context: &LoadContext,
    tracked: &TrackedClient,
    account: u32,
) -> Result<Option<BalanceRead>, ReadError> {
    let seen_height = tracked.get_seen_height();
    let answer = tracked
        .client
        .get_account(format_account_id(account))
        .await?;
    let history = &mut context.records.lock().history;
    let Some(proof) = answer else {
        history.add_violation(
            "P3",
            format!("genesis account {account} was reported as absent"),
        );
        return Ok(None);
    };
    let height = proof.certificate.statement.height;
    history.record_read(tracked.index, seen_height, u64::from(height));
    tracked.raise_seen_height(u64::from(height));
    Ok(Some(BalanceRead {
        account,
        height: u64::from(height),
        balance: proof.account.balance,
    }))
}

/// Reads the tracked accounts at a state that includes every payment of this process.
pub async fn read_final_balances(context: &LoadContext) {
    let clients = &context.pool.clients;
    let Some(tracked) = clients
        .iter()
        .max_by_key(|tracked| tracked.get_seen_height())
    else {
        return;
    };
    let read_account = |account| async move {
        if let Ok(Some(read)) = read_balance(context, tracked, account).await {
            context.records.lock().history.record_balance(read);
        }
    };
    let accounts = stream::iter(list_tracked_accounts(context.plan.workload.accounts));
    // The report shows how many balances were compared.
    _ = timeout(
        READ_TIMEOUT,
        accounts.for_each_concurrent(MAX_CONCURRENT_BALANCE_READS, read_account),
    )
    .await;
}

/// Runs this process's log readers during the phases.
pub async fn run_log_readers(context: Arc<LoadContext>) {
    sleep(context.clock.get_remaining(0.0)).await;
    let indexes = context.plan.list_log_readers(context.process);
    let readers: JoinSet<_> = indexes
        .into_iter()
        .map(|index| follow_log(context.clone(), index))
        .collect();
    readers.join_all().await;
}

async fn follow_log(context: Arc<LoadContext>, index: usize) {
    let client = create_client(
        &create_client_group(
            &context.genesis,
            context.plan.workload.seed,
            context.plan.workload.select_member(index),
        ),
        index % context.plan.workload.validators,
    );
    let mut reader = client.read_log(1, LogContent::Transactions);
    let mut monitor = ReadMonitor::default();
    let mut switched_at = Instant::now();
    let end_s = context.run_duration.as_secs_f64();
    let deadline = Instant::now() + context.clock.get_remaining(end_s);
    let mut read_until_s = 0.0;
    while Instant::now() < deadline {
        if switched_at.elapsed() >= VALIDATOR_SWITCH_INTERVAL {
            reader.switch_validator();
            switched_at = Instant::now();
        }
        let Ok(block) = timeout_at(deadline, reader.read_block()).await else {
            break;
        };
        let mut records = context.records.lock();
        let Ok(block) = block else {
            records
                .statistics
                .counters
                .add_count("log_read_timeouts", 1);
            continue;
        };
        let header = &block.header;
        let [hash, parent] =
            [header.get_hash(), header.parent].map(|digest| get_hash_prefix(&digest.0));
        records
            .history
            .record_log_block(&mut monitor, u64::from(header.height), hash, parent);
        let statistics = &mut records.statistics;
        statistics.counters.add_count("log_blocks_read", 1);
        let batch_sizes = block.batches.iter().map(|batch| batch.get_bytes().len());
        (statistics.counters).add_count("log_bytes_read", batch_sizes.sum::<usize>() as u64);
        read_until_s = context.clock.convert_timestamp(header.timestamp_ms);
        if let Ok(block_time) = Duration::try_from_secs_f64(read_until_s) {
            let lag = context.clock.get_elapsed(read_until_s);
            statistics.log_read_lag.record_read(block_time, Some(lag));
        }
    }
    // The blocks that the reader has not reached count with their lag so far. Otherwise a reader that
    // falls behind would report only its early blocks.
    let statistics = &mut context.records.lock().statistics;
    let block_interval = Duration::from_millis(context.genesis.parameters.block_interval_ms);
    let mut block_time = Duration::from_secs_f64(f64::max(read_until_s, 0.0)) + block_interval;
    while let Some(lag) = context.run_duration.checked_sub(block_time) {
        statistics.log_read_lag.record_read(block_time, Some(lag));
        block_time += block_interval;
    }
    let connection_count = client.get_group().get_statistics().connection_count;
    (statistics.counters).add_count("log_connections", connection_count);
}
