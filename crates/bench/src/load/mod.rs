//! A load process: open-loop payments and reads through the client library.
//!
//! It writes [`LoadReady`] and later [`LoadResult`] to its standard output, and reads the Unix
//! start time from its standard input, each as one line of JSON.

mod change;
mod clients;
mod dispatch;
mod feeds;
mod instant;
mod payments;
mod presigned;
mod reads;
mod signing;
mod statistics;
mod tail;
mod traffic;

use std::cell::Cell;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;
use tokio::sync::{oneshot, watch};
use vatrena_node::config::read_genesis;
use vatrena_runtime::spawn_thread;
use vatrena_types::Genesis;

pub use instant::FEED_IDLE_S;
pub use presigned::{PresignedBatch, sign_batches};
pub use signing::{describe_entry, describe_payment};
pub use statistics::{LoadStatistics, PaymentLatencies};
pub use tail::TailReport;

use self::clients::ClientPool;
use self::signing::PaymentSigner;
use crate::clock::RunClock;
use crate::history::{ClientHistory, ClientRecorder};
use crate::plan::{Plan, RunDirectory};
use crate::system::{
    ResourceUsage, USAGE_INTERVAL, UsageMeter, raise_session_priority, read_rss_bytes,
};

/// A payment without a receipt this long after the last phase is unresolved.
pub const RECEIPT_TIMEOUT: Duration = Duration::from_secs(30);

/// A payment costs about 0.1 ms of client CPU time, half of it in the kernel. Clients that share no
/// certificates need several times that, and get every core.
const MAX_CLIENT_THREADS: usize = 4;
const MIN_CLIENT_THREADS: usize = 2;
/// Each further thread costs wake-ups. This rate leaves a thread room for the receipts of a block.
const RATE_PER_CLIENT_THREAD: f64 = 4_000.0;
const WAKE_INTERVAL: Duration = Duration::from_millis(1);

/// Signals that the clients are connected and the first payments are signed.
#[derive(Deserialize, Serialize)]
pub struct LoadReady;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct LoadResult {
    pub statistics: LoadStatistics,
    pub history: ClientHistory,
    pub usage: ResourceUsage,
}

impl LoadResult {
    pub fn merge_with(mut self, other: Self) -> Self {
        self.statistics.merge_from(&other.statistics);
        self.history.merge_from(&other.history);
        self.usage.merge_from(&other.usage);
        self
    }
}

#[derive(Default)]
struct Records {
    statistics: LoadStatistics,
    history: ClientRecorder,
}

/// What the tasks of a load process share.
struct LoadContext {
    plan: Plan,
    process: usize,
    genesis: Genesis,
    clock: RunClock,
    run_duration: Duration,
    pool: ClientPool,
    records: Mutex<Records>,
}

/// Runs load process `process` of the plan in `directory`.
pub fn run_load_process(directory: &RunDirectory, process: usize) -> Result<()> {
    let plan = Plan::read_file(directory)?;
    let genesis = read_genesis(&directory.get_genesis_path())?;
    let host = (plan
        .hosts
        .iter()
        .find(|host| host.load_processes.contains(&process)))
    .with_context(|| format!("the plan has no load process {process}"))?;
    let core_count = std::thread::available_parallelism()?
        .get()
        .div_ceil(host.load_processes.len());
    let client_thread_count = match plan.workload.share_certificates {
        true => ((plan.get_process_rate() / RATE_PER_CLIENT_THREAD).ceil() as usize)
            .clamp(MIN_CLIENT_THREADS, MAX_CLIENT_THREADS)
            .min(core_count),
        false => core_count,
    };
    let runtimes = (0..client_thread_count).map(|_| build_shard(plan.get_process_rate()));
    let runtimes = runtimes.collect::<Result<Vec<_>>>()?;
    let runtime = &runtimes[0];
    let start = spawn_start_reader();

    let shards = runtimes.iter().map(|runtime| runtime.handle().clone());
    let pool = ClientPool::new(&plan, process, &genesis, shards.collect());
    let (signed_sender, signed_receiver) = oneshot::channel();
    let payments = PaymentSigner::new(&plan.workload, genesis.compute_chain_id()).spawn_pipeline(
        plan.workload.clone(),
        process as u16,
        &pool,
        core_count,
        move || _ = signed_sender.send(()),
    )?;
    let prepare_clients = async {
        clients::wait_for_validators(&genesis, plan.workload.seed, &start).await;
        pool.connect_clients(plan.load_process_count).await;
        _ = signed_receiver.await;
    };
    // Lateness is charged to the payments: their latency runs from the agreed schedule.
    runtime.block_on(run_until_start(&start, 0.0, prepare_clients));
    println!("{}", serde_json::to_string(&LoadReady)?);
    let clock = runtime
        .block_on(wait_for_clock(&start))
        .context("no start time on standard input")?;

    raise_session_priority();
    let mut records = Records::default();
    records
        .statistics
        .counters
        .add_count("connections_before_start", pool.get_connection_count());
    let context = Arc::new(LoadContext {
        run_duration: plan.workload.get_duration(),
        records: Mutex::new(records),
        plan,
        process,
        genesis,
        clock,
        pool,
    });
    let usage = runtime.spawn(measure_usage(context.clone()));
    // Verifying whole blocks must not delay the payments' receipts.
    let feed_reader_count = context
        .plan
        .list_readers(process, context.plan.workload.traffic.feed_readers)
        .len();
    let reader_runtime = build_runtime("log-reader", core_count.min(2 + feed_reader_count))?;
    let log_readers = reader_runtime.spawn(reads::run_log_readers(context.clone()));
    let feed_readers = reader_runtime.spawn(feeds::run_feed_readers(context.clone()));
    let change = reader_runtime.spawn(change::run_change(context.clone()));
    let mut banks = instant::start_banks(&context, core_count)?;
    let mut dispatchers = Vec::new();
    for ((shard_index, shard), payments) in runtimes.iter().enumerate().zip(payments) {
        dispatchers.push(shard.spawn(reads::run_lookups(context.clone(), shard_index)));
        dispatchers.push(shard.spawn(payments::submit_payments(context.clone(), payments)));
    }
    let usage = runtime.block_on(async {
        futures_util::future::try_join_all(dispatchers).await?;
        log_readers.await?;
        feed_readers.await?;
        if let Some((_, banks)) = &mut banks {
            banks.await?;
        }
        reads::read_final_balances(&context).await;
        change.await?.context("the [change] has failed")?;
        anyhow::Ok(usage.await?)
    })?;

    let Records {
        mut statistics,
        history,
    } = std::mem::take(&mut *context.records.lock());
    statistics.reserve_seconds(context.run_duration.as_secs_f64().ceil() as usize);
    statistics.record_unresolved();
    context.pool.add_counters(&mut statistics.counters);
    let history = history.build_history();
    println!(
        "{}",
        serde_json::to_string(&LoadResult {
            statistics,
            history,
            usage
        })?
    );
    // A handshake that is still running would race the exit handlers of the TLS library.
    drop((runtimes, reader_runtime, banks));
    Ok(())
}

/// Returns a runtime with one thread. At a high `process_rate`, it handles the events of each [`WAKE_INTERVAL`]
/// together. Their wait counts as latency.
fn build_shard(process_rate: f64) -> Result<Runtime> {
    thread_local!(static WOKEN_AT: Cell<Instant> = Cell::new(Instant::now()));
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("client").enable_all();
    if process_rate >= RATE_PER_CLIENT_THREAD {
        builder.on_thread_unpark(|| WOKEN_AT.set(Instant::now()));
        builder.on_thread_park(|| sleep(WAKE_INTERVAL.saturating_sub(WOKEN_AT.get().elapsed())));
    }
    Ok(builder.build()?)
}

fn build_runtime(thread_name: &str, thread_count: usize) -> Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    Ok(builder
        .worker_threads(thread_count)
        .thread_name(thread_name)
        .enable_all()
        .build()?)
}

type StartSignal = watch::Receiver<Option<RunClock>>;

fn spawn_start_reader() -> StartSignal {
    let (sender, receiver) = watch::channel(None);
    spawn_thread("start-reader", move || {
        let line = std::io::stdin().lines().next().and_then(Result::ok);
        sender.send_replace(line.and_then(|line| line.parse().ok()).map(RunClock::new));
    })
    .expect("the process can start a thread");
    receiver
}

async fn wait_for_clock(start: &StartSignal) -> Option<RunClock> {
    *start.clone().wait_for(Option::is_some).await.ok()?
}

/// Runs `task`, but not beyond `lead_s` seconds before the start, once that is known.
async fn run_until_start(start: &StartSignal, lead_s: f64, task: impl Future<Output = ()>) {
    let wait_for_start = async {
        if let Some(clock) = wait_for_clock(start).await {
            tokio::time::sleep(clock.get_remaining(-lead_s)).await;
        }
    };
    tokio::select! {
        () = task => {}
        () = wait_for_start => {}
    }
}

/// Returns this process's resource usage during the phases.
async fn measure_usage(context: Arc<LoadContext>) -> ResourceUsage {
    let mut meter = UsageMeter::default();
    for (time_s, counts_cpu) in [(0.0, false), (context.run_duration.as_secs_f64(), true)] {
        while let remaining = context.clock.get_remaining(time_s)
            && !remaining.is_zero()
        {
            (meter.usage.rss_bytes)
                .record_value(&context.clock, read_rss_bytes(std::process::id()));
            tokio::time::sleep(remaining.min(USAGE_INTERVAL)).await;
        }
        meter.sample_process(std::process::id(), counts_cpu);
    }
    meter.usage
}
