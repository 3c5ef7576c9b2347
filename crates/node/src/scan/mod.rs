//! The background scan, which finds damaged files before they are needed and starts their repair.
//!
//! `scan-log` walks the log by height, and `scan-state` the files that execution derives from it. They
//! are two threads because a pass over a long log takes far longer than one over the state.

mod index_repair;
mod log;
mod lost_segments;
mod restart_window;
mod state;

use std::{
    collections::BTreeMap,
    fmt,
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vatrena_execution::Settlements;
use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_runtime::{STOP_CHECK_INTERVAL, Supervisor};
use vatrena_storage::{
    DirectReader, FinalizedLog, NodeDirectory, create_directory, lower_io_priority,
    read_checksummed, write_checksummed,
};
use vatrena_types::{Digest, Height};

use crate::{config::NodeConfig, status::Status};

const POSITION_FILE_VERSION: u32 = 1;
/// A crash repeats at most this much of a pass.
const SAVE_INTERVAL: Duration = Duration::from_secs(30);
/// Not the lowest priority: the scan briefly holds locks that the threads of a payment's path take.
const NICENESS: i32 = 10;

/// A kind of stored data. The first three include their index entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DataKind {
    Batch,
    Header,
    Results,
    SequenceIndex,
    FeedIndex,
    Snapshot,
    /// The manifest, the checkpoints of headers and results, the chain id, and the framing of segments.
    Metadata,
}

impl fmt::Display for DataKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamageCounts {
    pub found_count: u64,
    pub unrepaired_count: u64,
}

/// What the scan has done since the process started.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanReport {
    /// The height up to which the current or the last pass has verified the log.
    pub height: Height,
    /// The height at which that pass ends.
    pub end_height: Height,
    /// The completed passes over the log.
    pub pass_count: u64,
    /// As charged to `scan_mib_s`.
    pub read_bytes: u64,
    /// The batches that the current or the last pass skipped because their archive is unavailable.
    pub unavailable_batch_count: u64,
    pub damage: BTreeMap<DataKind, DamageCounts>,
}

impl ScanReport {
    /// Returns whether the scan has found a batch or a header that the node cannot yet serve again.
    pub(crate) fn has_unrepaired_blocks(&self) -> bool {
        let mut counts = [DataKind::Batch, DataKind::Header]
            .iter()
            .filter_map(|kind| self.damage.get(kind));
        counts.any(|counts| counts.unrepaired_count > 0)
    }
}

impl Default for ScanReport {
    fn default() -> Self {
        use DataKind::*;
        let kinds = [
            Batch,
            Header,
            Results,
            SequenceIndex,
            FeedIndex,
            Snapshot,
            Metadata,
        ];
        Self {
            height: Height(0),
            end_height: Height(0),
            pass_count: 0,
            read_bytes: 0,
            unavailable_batch_count: 0,
            damage: kinds.map(|kind| (kind, DamageCounts::default())).into(),
        }
    }
}

/// What the node gives to the scan threads.
pub(crate) struct ScanContext {
    pub supervisor: Supervisor,
    pub directory: NodeDirectory,
    pub config: NodeConfig,
    pub chain_id: Digest,
    pub epochs: Arc<crate::epoch_switch::EpochSwitch>,
    pub log: Arc<FinalizedLog>,
    pub settlements: Settlements,
    pub status: Arc<Status>,
    /// Starts the next pass over the log without the wait for `scan_interval_s`.
    pub is_pass_requested: AtomicBool,
}

type ScanFunction = Box<dyn FnOnce(&ScanContext, DirectReader) -> Result<()> + Send>;

pub(crate) fn start_threads(context: ScanContext) -> Result<()> {
    let context = Arc::new(context);
    context.check_spare_disk_space();
    // Without a burst, the reads are evenly spaced.
    let limit = RateLimit::per_second(context.config.scan_mib_s << 20, 1);
    let (limiter, origin) = (
        Arc::new(Mutex::new(RateLimiter::new(limit))),
        Instant::now(),
    );
    let spawn_thread = |name, run_scan: ScanFunction| {
        let (pacer_context, limiter) = (context.clone(), limiter.clone());
        let reader = DirectReader::new(move |size_bytes| {
            pacer_context.status.scan.lock().read_bytes += size_bytes;
            let ready_time = {
                let mut limiter = limiter.lock();
                limiter.consume_tokens(origin.elapsed(), size_bytes);
                limiter.get_ready_time(1)
            };
            if !pacer_context.supervisor.is_stopping() {
                std::thread::sleep(ready_time.saturating_sub(origin.elapsed()));
            }
        });
        let thread_context = context.clone();
        context.supervisor.spawn_thread(name, move |_| {
            lower_io_priority();
            // It fails only if the process already has a lower priority.
            _ = rustix::process::setpriority_process(None, NICENESS);
            run_scan(&thread_context, reader)
        })
    };
    let repair_context = context.clone();
    context.supervisor.spawn_thread("index-repair", move |_| {
        index_repair::run_repairs(&repair_context)
    })?;
    spawn_thread(
        "scan-segments",
        Box::new(|context, _| {
            lost_segments::run_checks(context);
            Ok(())
        }),
    )?;
    // The API starts after this function, and so never reports readiness without the saved damage.
    let saved_damage = log::load_damage(&context);
    spawn_thread(
        "scan-log",
        Box::new(|context, reader| log::run_scan(context, reader, saved_damage)),
    )?;
    spawn_thread("scan-state", Box::new(state::run_scan))
}

impl ScanContext {
    /// Returns whether the disk has space for repairs for which nothing waits. If not, it defers those of headers.
    fn check_spare_disk_space(&self) -> bool {
        let has_space = self.log.get_disk_budget().measure_spare_bytes() > 0;
        // The newest blocks are needed to assemble and to vote.
        let old_height = self.log.get_assembled_height().checked_sub(1);
        let deferred_height = old_height.filter(|_| !has_space).unwrap_or_default();
        self.log.get_block_store().defer_repairs(deferred_height);
        has_space
    }

    fn record_damage(&self, kind: DataKind, count: u64) {
        let mut report = self.status.scan.lock();
        let counts = report.damage.entry(kind).or_default();
        counts.found_count += count;
        counts.unrepaired_count += count;
    }

    fn record_repair(&self, kind: DataKind, count: u64) {
        let mut report = self.status.scan.lock();
        report.damage.entry(kind).or_default().unrepaired_count -= count;
    }

    /// Calls `poll_repairs` regularly until the next pass is due, `is_requested` holds or the node stops.
    fn wait_for_next_pass(&self, is_requested: impl Fn() -> bool, mut poll_repairs: impl FnMut()) {
        let due_at = Instant::now() + Duration::from_secs(self.config.scan_interval_s);
        while Instant::now() < due_at && !self.supervisor.is_stopping() && !is_requested() {
            poll_repairs();
            std::thread::sleep(STOP_CHECK_INTERVAL);
        }
    }
}

/// A file from which the scan resumes. Its loss costs only a repeated pass, so no failure is fatal.
struct PositionFile {
    directory: PathBuf,
    name: &'static str,
    saved_at: Instant,
}

impl PositionFile {
    fn open<T: BorshDeserialize + Default>(context: &ScanContext, name: &'static str) -> (Self, T) {
        let directory = context.directory.get_scan_directory();
        let position = read_checksummed(&directory.join(name), POSITION_FILE_VERSION);
        let file = Self {
            directory,
            name,
            saved_at: Instant::now(),
        };
        (file, position.ok().flatten().unwrap_or_default())
    }

    fn is_save_due(&self) -> bool {
        self.saved_at.elapsed() >= SAVE_INTERVAL
    }

    fn save_position(&mut self, position: &impl BorshSerialize) {
        self.saved_at = Instant::now();
        let path = self.directory.join(self.name);
        let result = create_directory(&self.directory)
            .and_then(|()| write_checksummed(&path, POSITION_FILE_VERSION, position));
        if let Err(error) = result {
            tracing::warn!(%error, "cannot save the position of the scan");
        }
    }
}
