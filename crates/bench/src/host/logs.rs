//! Reads the stopped validators' logs from their disks.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use vatrena_execution::audit::audit_log;
use vatrena_storage::{BatchReader, BatchStore, BlockStore, Location};
use vatrena_types::{
    Batch, BatchId, BlockHeader, Committee, Digest, Genesis, Height, LaneEntry, ValidatorIndex,
};

use super::HostState;
use crate::history::{LogSummary, PaymentRecord, Replay, Replayer, Violations, get_hash_prefix};
use crate::load::describe_payment;

/// Blocks whose bodies are verified in parallel before they are replayed in order.
const WINDOW_BLOCK_COUNT: usize = 128;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct LogSizes {
    /// The median encoded size of the bodies that are not empty.
    pub block_bytes_p50: u64,
    pub block_bytes_max: u64,
    pub ledger_bytes: u64,
}

/// What a host found on the disks of its validators that never lied.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct LogInspection {
    pub summaries: Vec<LogSummary>,
    /// Of the longest complete log.
    pub replay: Option<(Replay, LogSizes)>,
    pub audited_validators: Vec<usize>,
    pub violations: Violations,
}

struct BlockBody {
    payments: Vec<Option<PaymentRecord>>,
    size_bytes: u64,
}

/// The outcome of reading one log.
struct LogScan {
    summary: LogSummary,
    replay: Option<(Replay, LogSizes)>,
}

pub(super) fn inspect_logs(
    host: &HostState,
    validators: Range<usize>,
    genesis: &Genesis,
) -> LogInspection {
    let committee = genesis.build_committee();
    let mut inspection = LogInspection::default();
    let mut logs = Vec::new();
    let honest: Vec<_> = validators
        .filter(|&v| !host.schedule.read().is_byzantine(v))
        .collect();
    let opened: Vec<_> = (honest.par_iter())
        .map(|&validator| StoredLog::open_log(host, validator, &committee))
        .collect();
    for (&validator, log) in honest.iter().zip(opened) {
        match log {
            Ok(log) => logs.push(log),
            // A validator that was left down may have no data at all.
            Err(_) if host.is_left_down(validator) => {}
            Err(error) => {
                let message = format!("cannot read the log of validator {validator}: {error:#}");
                inspection.violations.add_violation("P1", message);
            }
        }
    }
    // Only the longest log is replayed; equal block hashes extend the result to the others.
    logs.sort_by_key(|log| std::cmp::Reverse((log.assembled_height, log.headers.len())));
    let scans: Vec<_> = (logs.par_iter().enumerate())
        .map(|(index, log)| log.scan_bodies(host, index == 0))
        .collect();
    for scan in scans {
        inspection.summaries.push(scan.summary);
        inspection.replay = inspection.replay.or(scan.replay);
    }
    drop(logs);
    for validator in honest {
        if host.plan.workload.audit.contains(&validator) {
            inspection.audited_validators.push(validator);
            if let Err(error) = audit_validator(host, validator, genesis) {
                let message = format!("the audit of validator {validator} failed: {error:#}");
                inspection.violations.add_violation("P5", message);
            }
        }
    }
    inspection
}

/// Runs the product's own audit, which also verifies every signature and state root.
fn audit_validator(host: &HostState, validator: usize, genesis: &Genesis) -> Result<()> {
    let directory = host.directory.get_node_directory(validator);
    audit_log(
        genesis,
        &directory,
        std::thread::available_parallelism()?,
        |_| {},
    )
    .map(drop)
}

struct StoredLog {
    validator: usize,
    /// Heights 1 and up, each extending the previous one.
    headers: Vec<BlockHeader>,
    /// The height up to which the last checkpoint indexes the batches.
    assembled_height: u64,
    batches: BatchReader,
    /// The batches that are not indexed.
    pending: HashMap<Digest, Location>,
}

impl StoredLog {
    fn open_log(host: &HostState, validator: usize, committee: &Committee) -> Result<Self> {
        let directory = host.directory.get_node_directory(validator);
        let blocks = BlockStore::open_read_only(&directory.get_blocks_directory())?;
        let mut headers = Vec::new();
        let mut parent = BlockHeader::create_genesis(committee);
        for height in Height::iter_range(Height(1)..=blocks.get_contiguous_height()) {
            let block = blocks
                .get_block(height)?
                .with_context(|| format!("block {height} is missing"))?;
            ensure!(
                block.header.extends_header(&parent),
                "block {height} does not extend its parent"
            );
            parent = block.header.clone();
            headers.push(block.header);
        }
        let (batches, recovered) =
            BatchStore::open_read_only(&directory.get_batches_directory(), committee.get_size())?;
        let pending = (recovered.pending.into_iter())
            .map(|(signed, location)| (signed.header.compute_id().digest, location));
        Ok(Self {
            validator,
            headers,
            assembled_height: u64::from(recovered.assembled_height),
            batches,
            pending: pending.collect(),
        })
    }

    /// Verifies bodies against their headers, up to the first that is missing or damaged.
    fn scan_bodies(&self, host: &HostState, is_replayed: bool) -> LogScan {
        let mut replayer = is_replayed.then(|| Replayer::new(host.plan.workload.accounts));
        let mut block_sizes = Vec::new();
        'windows: for window in self.headers.chunks(WINDOW_BLOCK_COUNT) {
            let bodies: Vec<_> = (window.par_iter())
                .map(|header| self.read_body(header, is_replayed))
                .collect();
            for body in bodies {
                let Some(body) = body else { break 'windows };
                block_sizes.push(body.size_bytes);
                if let Some(replayer) = &mut replayer {
                    replayer.apply_block(body.payments);
                }
            }
        }
        let hashes = self
            .headers
            .iter()
            .map(|header| get_hash_prefix(&header.get_hash().0));
        LogScan {
            summary: LogSummary {
                validator: self.validator,
                block_hashes: hashes.collect(),
                complete_height: block_sizes.len() as u64,
                is_left_down: host.is_left_down(self.validator),
            },
            replay: replayer.map(|replayer| {
                (
                    replayer.build_replay(self.validator),
                    summarize_sizes(block_sizes),
                )
            }),
        }
    }

    fn read_body(&self, header: &BlockHeader, keeps_payments: bool) -> Option<BlockBody> {
        let mut body = BlockBody {
            payments: Vec::new(),
            size_bytes: 0,
        };
        for (lane, entry) in header.iter_advanced_lanes() {
            for batch in self.read_lane_range(lane, entry)?.iter().rev() {
                body.size_bytes += batch.get_bytes().len() as u64;
                if keeps_payments {
                    body.payments
                        .extend(batch.get_transactions().iter().map(describe_payment));
                }
            }
        }
        Some(body)
    }

    /// Returns the batches that `entry` orders, from its tip backward.
    fn read_lane_range(&self, lane: ValidatorIndex, entry: &LaneEntry) -> Option<Vec<Batch>> {
        let mut id = entry.get_tip_id(lane);
        let read_next = |_| {
            let batch = self.read_batch(id)?;
            id = batch.get_header().get_parent_id();
            Some(batch)
        };
        (0..entry.batch_count).map(read_next).collect()
    }

    fn read_batch(&self, id: BatchId) -> Option<Batch> {
        let bytes = match self.pending.get(&id.digest) {
            Some(&location) => self.batches.read_batch(location).ok()?,
            None => self.batches.read_ordered(id.lane, id.height).ok()??,
        };
        Batch::decode(bytes)
            .ok()
            .filter(|batch| batch.get_id() == id)
    }
}

fn summarize_sizes(mut block_sizes: Vec<u64>) -> LogSizes {
    block_sizes.retain(|&size_bytes| size_bytes > 0);
    block_sizes.sort_unstable();
    LogSizes {
        block_bytes_p50: block_sizes.get(block_sizes.len() / 2).copied().unwrap_or(0),
        block_bytes_max: block_sizes.last().copied().unwrap_or(0),
        ledger_bytes: block_sizes.iter().sum(),
    }
}
