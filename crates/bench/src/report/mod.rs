//! The JSON report of a run. The crate's `README.md` defines every field.

mod merge;
mod minutes;
mod summary;
mod timeliness;
mod views;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub use merge::merge_results;
pub use minutes::MinuteEntry;
pub use views::ViewChange;

use crate::counters::Counters;
use crate::histogram::Percentiles;
use crate::history::CheckCoverage;
use crate::load::TailReport;
use crate::schedule::FaultSchedule;
use crate::stages::StagePercentiles;
use crate::system::{CpuShares, Hardware};
use crate::workload::Workload;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Report {
    pub name: String,
    pub submitted: u64,
    pub committed: u64,
    pub unresolved: u64,
    pub offered_per_second: f64,
    pub committed_per_second: f64,
    pub commit_ms: Percentiles,
    pub settle_ms: Percentiles,
    pub steady_commit_ms: Percentiles,
    pub steady_settle_ms: Percentiles,
    pub block_to_receipt_ms: Percentiles,
    pub slowest_payments: TailReport,
    pub slowest_warm_up_payments: TailReport,
    /// Over the honest validators without slow bulk links, by their own measurement.
    pub stages_ms: BTreeMap<String, StagePercentiles>,
    pub block_bytes: BlockBytes,
    pub ledger_bytes: u64,
    pub view_changes: u64,
    pub view_change_times_s: Vec<f64>,
    pub ended_views: Vec<ViewChange>,
    pub control_delay_max_ms: f64,
    pub delta_breaches: u64,
    pub control_messages: u64,
    pub violations: Vec<String>,
    pub checked: CheckCoverage,
    /// Lies that Byzantine validators sent, by kind.
    pub lies: Counters,
    pub faults: FaultSchedule,
    /// Hosts that started after the first phase did.
    pub restarted_hosts: Vec<String>,
    pub load: LoadReport,
    pub hardware: Vec<HardwareGroup>,
    /// By host name.
    pub hosts: BTreeMap<String, CpuShares>,
    /// The program in which the validators ran.
    pub validator_program: String,
    pub workload: Workload,
    #[serde(default)]
    pub minutes: Vec<MinuteEntry>,
    pub timeline: Vec<TimelineEntry>,
    pub validators: Vec<ValidatorReport>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct BlockBytes {
    pub p50: u64,
    pub max: u64,
}

/// The payments scheduled in one second.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct TimelineEntry {
    pub second: usize,
    pub submitted: u64,
    pub commit_p50_ms: Option<f64>,
    pub commit_p99_ms: Option<f64>,
    pub commit_max_ms: Option<f64>,
    pub settle_p99_ms: Option<f64>,
    pub settle_max_ms: Option<f64>,
    pub control_delay_max_ms: f64,
    /// The validators that the breaches of Δ are attributed to.
    pub untimely_count: usize,
    /// Those, and the validators with a fault.
    pub faulty_count: usize,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ValidatorReport {
    pub index: usize,
    pub host: String,
    pub cpu_seconds: f64,
    pub cpu_cores: f64,
    pub run_queue_cores: f64,
    pub thread_cpu_cores: BTreeMap<String, f64>,
    /// How often its threads were given a core, after a wake-up or a preemption.
    #[serde(default)]
    pub thread_switches_per_second: BTreeMap<String, f64>,
    pub stages_ms: BTreeMap<String, StagePercentiles>,
    pub peak_rss_bytes: u64,
    pub bytes_sent: u64,
    pub control_bytes_sent: u64,
    /// The bytes of batches that it sent or received, by cause.
    pub batch_bytes: BTreeMap<String, u64>,
    /// Its segments and wake-ups on each plane, and its control messages by type.
    #[serde(default)]
    pub traffic_per_second: BTreeMap<String, f64>,
    pub control_delay_max_ms: f64,
    pub delta_breaches: u64,
    /// The shares of the control messages that it received, and of those that it sent, over Δ.
    pub late_received_percent: f64,
    pub late_sent_percent: f64,
    /// The number of seconds in which breaches of Δ are attributed to it.
    pub untimely_seconds: usize,
    pub catch_up_s: Option<f64>,
    #[serde(default)]
    pub execute_s: Option<f64>,
    pub rejoin_s: Option<f64>,
    /// Also a violation, unless the validator was Byzantine.
    pub unexpected_exit: Option<String>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct LoadReport {
    pub process_count: usize,
    /// Summed over all load processes.
    pub cpu_cores: f64,
    pub run_queue_cores: f64,
    pub thread_cpu_cores: BTreeMap<String, f64>,
    /// Set if the generator's own delay is a substantial part of the latencies.
    pub is_generator_limited: bool,
    pub scheduling_lag_ms: Percentiles,
    pub lookup_scheduling_lag_ms: Percentiles,
    pub payment_lookup_ms: Percentiles,
    pub steady_payment_lookup_ms: Percentiles,
    pub balance_lookup_ms: Percentiles,
    pub steady_balance_lookup_ms: Percentiles,
    pub log_read_lag_ms: Percentiles,
    pub steady_log_read_lag_ms: Percentiles,
    #[serde(default)]
    pub feeds: Option<FeedReport>,
    #[serde(default)]
    pub instant: Option<InstantReport>,
    pub counters: Counters,
}

/// The figures of a workload with feed readers. A lag runs from the block's timestamp.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct FeedReport {
    /// That of the members' feeds.
    pub lag_ms: Percentiles,
    pub steady_lag_ms: Percentiles,
    pub account_lag_ms: Percentiles,
    pub steady_account_lag_ms: Percentiles,
    /// That of the payers' settlement receipts, which no feed can beat.
    pub settlement_lag_ms: Percentiles,
    pub steady_settlement_lag_ms: Percentiles,
    /// How far the readers are behind when the phases end.
    pub backlog_ms: Percentiles,
    pub absence_lookup_ms: Percentiles,
    pub steady_absence_lookup_ms: Percentiles,
}

/// The figures of a workload of instant payments. A latency runs from the scheduled submit time.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct InstantReport {
    /// The payments whose final status the debtor's bank has not seen. They count as infinitely slow.
    pub unresolved: u64,
    /// Until the debtor's bank has verified the final status in its feed.
    pub final_status_ms: Percentiles,
    pub steady_final_status_ms: Percentiles,
    /// Until the creditor's bank has verified the reservation in its feed.
    pub creditor_ms: Percentiles,
    pub steady_creditor_ms: Percentiles,
}

/// Hosts with identical hardware.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct HardwareGroup {
    pub host_count: usize,
    #[serde(flatten)]
    pub hardware: Hardware,
}

impl Report {
    pub fn write_file(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_string_pretty(self)? + "\n")
            .with_context(|| format!("cannot write report {}", path.display()))
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        std::fs::read(path)
            .map_err(anyhow::Error::from)
            .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
            .with_context(|| format!("cannot read report {}", path.display()))
    }
}
