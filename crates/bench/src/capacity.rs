//! Measures one validator's throughput, without clients.
//!
//! The network has two validators, so every certificate needs both. The *source* runs in this process, and
//! appends presigned payments directly to its lane. The *measured* validator is an unmodified `vatrena node` on
//! cores of its own, which receives, hashes, syncs, verifies, executes and indexes every one of them.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::Serialize;
use vatrena_lanes::OWN_LANE_QUOTA_BYTES;
use vatrena_node::config::read_genesis;
use vatrena_node::{Hooks, Node};
use vatrena_types::Height;

use crate::host::{ChildProcess, StatusClient, is_ready};
use crate::load::{PresignedBatch, sign_batches};
use crate::plan::{Plan, RunDirectory};
use crate::schedule::ScheduledFault;
use crate::system::{Hardware, UsageMeter, read_rss_bytes};
use crate::workload::Workload;

const MEASURED_INDEX: usize = 0;
const SOURCE_INDEX: usize = 1;
/// The source waits while this many transactions are not settled, which is enough to keep every stage busy.
const MAX_UNSETTLED_COUNT: u64 = 500_000;
/// Each takes 4 bytes per account.
const MAX_CLIENT_COUNT: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_micros(500);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(20);
const READY_TIMEOUT: Duration = Duration::from_secs(600);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
const STOP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct CapacityOptions {
    /// The cores of the measured validator; the source has the others [default: three quarters]
    #[arg(long)]
    pub cores: Option<usize>,
    /// The measured program [default: `vatrena` next to this one, or else the node inside this one]
    #[arg(long)]
    pub node_program: Option<PathBuf>,
}

/// The figures of the measured validator.
#[derive(Serialize)]
pub struct CapacityReport {
    pub hardware: Hardware,
    pub core_count: usize,
    /// From the start of the process until it has loaded the accounts.
    pub start_s: f64,
    pub start_rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub payment_count: usize,
    /// From the first batch until the last one has certified results.
    pub duration_s: f64,
    pub settled_per_second: f64,
    /// The time from appending a batch until its results are certified.
    pub settle_p50_ms: f64,
    pub settle_p99_ms: f64,
    pub settle_max_ms: f64,
    /// Whether a snapshot was complete when the load ended.
    pub has_snapshot: bool,
    pub cpu_us_per_payment: f64,
    pub thread_us_per_payment: BTreeMap<String, f64>,
    /// The certified outcomes of all transactions.
    pub outcome_counts: BTreeMap<String, u64>,
}

pub fn check_workload(workload: &Workload) -> Result<()> {
    let traffic = &workload.traffic;
    ensure!(
        workload.get_node_count() == 2
            && workload.clients <= MAX_CLIENT_COUNT
            && workload.faults.is_empty()
            && workload.changes.is_empty()
            && workload.network.is_none()
            && traffic.invalid_percent == 0.0
            && traffic.duplicate_percent == 0.0,
        "a capacity workload needs validators = 2 and at most {MAX_CLIENT_COUNT} clients, and has no [network], fault, change, invalid_percent or duplicate_percent"
    );
    Ok(())
}

/// Runs the network that has been generated in `directory`.
pub fn measure_capacity(
    directory: &RunDirectory,
    options: &CapacityOptions,
) -> Result<CapacityReport> {
    let workload = Plan::read_file(directory)?.workload;
    let hardware = Hardware::detect_hardware(&directory.0)?;
    let (measured_cores, source_cores) = split_cores(options.cores)?;
    let chain_id = read_genesis(&directory.get_genesis_path())?.compute_chain_id();
    let (payment_count, batches) = sign_batches(&workload, chain_id);
    ensure!(payment_count > 0, "the workload has no payment");

    // A process or a thread inherits the affinity of the thread that starts it.
    sched_setaffinity(None, &measured_cores)?;
    let spawned_at = Instant::now();
    let mut measured = start_measured_node(directory, options)?;
    sched_setaffinity(None, &source_cores)?;
    let source_directory = directory.get_node_directory(SOURCE_INDEX);
    let source = Node::start_threads(&source_directory.0, Hooks::default())?;
    // A node without data loads the accounts once its peer has answered that it has no snapshot.
    wait_for_log_line(&mut measured, directory, "execution resumes")?;
    let start_s = spawned_at.elapsed().as_secs_f64();
    let start_rss_bytes = read_rss_bytes(measured.get_id());
    let measured_directory = directory.get_node_directory(MEASURED_INDEX);
    let status = StatusClient::new(&measured_directory)?;
    wait_until(&mut measured, || {
        source.get_own_lane().is_ready()
            && source.get_status().certified_height.get() > 0
            && status.fetch_status().is_ok_and(|report| is_ready(&report))
    })?;

    let mut meter = UsageMeter::default();
    meter.sample_process(measured.get_id(), false);
    let started_at = Instant::now();
    let mut latencies = append_batches(&source, batches)?;
    let duration_s = started_at.elapsed().as_secs_f64();
    meter.sample_process(measured.get_id(), true);
    let has_snapshot = status.fetch_status()?.snapshot_height > 0;

    let outcome_counts = count_outcomes(&source)?;
    measured.terminate_process(STOP_TIMEOUT)?;
    source.stop_threads()?;

    latencies.sort_unstable();
    let get_latency_ms =
        |percent: usize| 1e3 * latencies[(latencies.len() - 1) * percent / 100].as_secs_f64();
    let convert_to_us = |seconds: f64| (1e9 * seconds / payment_count as f64).round() / 1e3;
    let usage = meter.usage;
    Ok(CapacityReport {
        hardware,
        core_count: measured_cores.count() as usize,
        start_s,
        start_rss_bytes,
        peak_rss_bytes: usage.peak_rss_bytes,
        payment_count,
        duration_s,
        settled_per_second: (payment_count as f64 / duration_s).round(),
        settle_p50_ms: get_latency_ms(50),
        settle_p99_ms: get_latency_ms(99),
        settle_max_ms: get_latency_ms(100),
        has_snapshot,
        cpu_us_per_payment: convert_to_us(usage.cpu_seconds),
        thread_us_per_payment: (usage.thread_cpu_seconds.into_iter())
            .map(|(name, seconds)| (name, convert_to_us(seconds)))
            .collect(),
        outcome_counts,
    })
}

/// Returns the cores of the measured validator, and those of the source. A single core is shared.
fn split_cores(measured_count: Option<usize>) -> Result<(CpuSet, CpuSet)> {
    let allowed = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    let max_count = (cores.len() - 1).max(1);
    let measured_count = measured_count.unwrap_or((cores.len() * 3 / 4).max(1));
    ensure!(
        (1..=max_count).contains(&measured_count),
        "--cores is {measured_count}, expected 1 to {max_count} on this machine"
    );
    let create_set = |cores: &[usize]| {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        set
    };
    Ok((
        create_set(&cores[..measured_count]),
        create_set(&cores[measured_count.min(cores.len() - 1)..]),
    ))
}

/// Returns the process once it listens.
fn start_measured_node(
    directory: &RunDirectory,
    options: &CapacityOptions,
) -> Result<ChildProcess> {
    let default_program = std::env::current_exe()?.with_file_name("vatrena");
    let program =
        (options.node_program.clone()).or(default_program.exists().then_some(default_program));
    let mut command;
    if let Some(program) = &program {
        command = Command::new(program);
        command
            .args(["node", "--dir"])
            .arg(directory.get_node_directory(MEASURED_INDEX).0);
    } else {
        command = Command::new(std::env::current_exe()?);
        command
            .args(["validator", "--index", &MEASURED_INDEX.to_string(), "--dir"])
            .arg(&directory.0);
    }
    let log_path = directory.get_log_path(MEASURED_INDEX);
    let mut process = ChildProcess::spawn_with_log(command, &log_path)?;
    if program.is_none() {
        process.send_message(&Vec::<ScheduledFault>::new())?;
    }
    wait_for_log_line(&mut process, directory, "the node has started")?;
    Ok(process)
}

fn wait_for_log_line(
    measured: &mut ChildProcess,
    directory: &RunDirectory,
    text: &str,
) -> Result<()> {
    let log_path = directory.get_log_path(MEASURED_INDEX);
    wait_until(measured, || {
        std::fs::read_to_string(&log_path).is_ok_and(|log| log.contains(text))
    })
    .with_context(|| format!("see {}", log_path.display()))
}

fn wait_until(measured: &mut ChildProcess, condition: impl Fn() -> bool) -> Result<()> {
    let deadline = Instant::now() + READY_TIMEOUT;
    while !condition() {
        if let Some(status) = measured.poll_exit()? {
            bail!("the measured validator ended with {status}");
        }
        ensure!(
            Instant::now() < deadline,
            "the validators are not ready after {READY_TIMEOUT:?}"
        );
        std::thread::sleep(READY_POLL_INTERVAL);
    }
    Ok(())
}

/// Appends each batch when it is due and the window has room. Returns the time until each was settled.
fn append_batches(source: &Node, batches: Vec<PresignedBatch>) -> Result<Vec<Duration>> {
    let (status, lane) = (source.get_status(), source.get_own_lane());
    let (started_at, mut progressed_at) = (Instant::now(), Instant::now());
    let mut batches = batches.into_iter().peekable();
    let mut appended_count = status.executed_transaction_count.get();
    let mut settled_count = appended_count;
    // The count of appended transactions after each unsettled batch, and the time of its append.
    let mut unsettled = VecDeque::<(u64, Instant)>::new();
    // A height, and at most the count of executed transactions up to it.
    let mut executed = VecDeque::<(u64, u64)>::new();
    let mut latencies = Vec::new();
    while batches.peek().is_some() || !unsettled.is_empty() {
        let executed_count = status.executed_transaction_count.get();
        executed.push_back((status.executed_height.get(), executed_count));
        let certified_height = status.certified_height.get();
        while let Some((_, count)) = executed.pop_front_if(|entry| entry.0 <= certified_height) {
            settled_count = count;
        }
        while let Some((_, appended_at)) = unsettled.pop_front_if(|entry| entry.0 <= settled_count)
        {
            latencies.push(appended_at.elapsed());
            progressed_at = Instant::now();
        }
        if appended_count < settled_count + MAX_UNSETTLED_COUNT
            && lane.get_charged_bytes() < OWN_LANE_QUOTA_BYTES
            && let Some(batch) = batches.next_if(|batch| batch.due_time <= started_at.elapsed())
        {
            if unsettled.is_empty() {
                progressed_at = Instant::now();
            }
            appended_count += batch.transactions.len() as u64;
            unsettled.push_back((appended_count, Instant::now()));
            lane.append_batch(batch.transactions)?;
        } else {
            ensure!(
                unsettled.is_empty() || progressed_at.elapsed() < PROGRESS_TIMEOUT,
                "no batch was settled for {PROGRESS_TIMEOUT:?}"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(latencies)
}

/// The certificates have the measured validator's signature, so these are its outcomes too.
fn count_outcomes(source: &Node) -> Result<BTreeMap<String, u64>> {
    let settlements = source
        .get_settlements()
        .context("execution has not started")?;
    let mut counts = foldhash::HashMap::default();
    for height in Height::iter_range(Height(1)..=settlements.get_certified_height()) {
        let block = settlements.get_block(height)?;
        let block = block.with_context(|| format!("no results at height {height}"))?;
        for outcome in block.iter_outcomes() {
            *counts.entry(outcome).or_default() += 1;
        }
    }
    let counts = counts.into_iter();
    Ok(counts
        .map(|(outcome, count)| (outcome.to_string(), count))
        .collect())
}

impl std::fmt::Display for CapacityReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(
            formatter,
            "start {:.1} s, {} MiB; peak {} MiB; snapshot: {}; outcomes {:?}",
            self.start_s,
            self.start_rss_bytes >> 20,
            self.peak_rss_bytes >> 20,
            self.has_snapshot,
            self.outcome_counts
        )?;
        let mut threads = Vec::from_iter(&self.thread_us_per_payment);
        threads.sort_by(|left, right| right.1.total_cmp(left.1));
        write!(formatter, "{:.2} µs per payment", self.cpu_us_per_payment)?;
        for (name, cost_us) in threads.into_iter().filter(|thread| *thread.1 >= 0.02) {
            write!(formatter, ", {name} {cost_us:.2}")?;
        }
        writeln!(
            formatter,
            "\n{} settled per second on {} cores; settle p50 {:.0} ms, p99 {:.0}, max {:.0}",
            self.settled_per_second,
            self.core_count,
            self.settle_p50_ms,
            self.settle_p99_ms,
            self.settle_max_ms
        )
    }
}
