//! Reads the validators' logs from their disks.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use vatrena_execution::audit::audit_log;
use vatrena_storage::{
    BatchReader, BatchStore, BlockStore, Location, LogGap, NodeDirectory, RecordKey, SealedLog,
};
use vatrena_types::{
    Batch, BatchId, BlockHeader, Committee, Digest, FinalizedBlock, Genesis, Height, LaneEntry,
    Operation, ValidatorIndex, ValidatorSet, decode,
};

use super::HostState;
use crate::history::{
    HashPrefix, LogEntry, LogSummary, PaymentClass, Replay, Replayer, StoredState, Violations,
    get_hash_prefix,
};
use crate::load::describe_entry;
use crate::workload::FaultKind;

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
    timestamp_ms: u64,
    payments: Vec<LogEntry>,
    size_bytes: u64,
}

/// Finishes the scans of `scanners`, and reads the logs of the other `validators` from their start.
pub(super) fn inspect_logs(
    host: &HostState,
    validators: Range<usize>,
    genesis: &Genesis,
    mut scanners: Vec<LogScanner>,
) -> LogInspection {
    let committee = genesis.build_committee();
    let mut inspection = LogInspection::default();
    let mut logs = Vec::new();
    let honest: Vec<_> = validators
        .filter(|&v| !host.schedule.read().is_byzantine(v))
        .collect();
    let mut states = read_transferred_states(host, &honest, &mut inspection.violations);
    let has_gap = |validator| {
        let directory = host
            .directory
            .get_node_directory(validator)
            .get_batches_directory();
        LogGap::read_file(&directory).ok() != Some(LogGap::Absent)
    };
    let opened: Vec<_> = (honest.par_iter())
        .map(|&validator| {
            let (directory, mut genesis) = (
                host.directory.get_node_directory(validator),
                genesis.clone(),
            );
            vatrena_node::epochs::apply_stored_changes(&directory, &mut genesis)?;
            StoredLog::open_stopped(&directory, genesis.validators.len())
        })
        .collect();
    let mut report_failure = |validator, error: anyhow::Error| {
        // A validator that was left down may have no data at all.
        if !host.is_left_down(validator) {
            let message = format!("cannot read the log of validator {validator}: {error:#}");
            inspection.violations.add_violation("P1", message);
        }
    };
    for (&validator, log) in honest.iter().zip(opened) {
        match log {
            Ok(log) => logs.push((validator, log)),
            Err(error) => report_failure(validator, error),
        }
    }
    // Only the longest log is replayed; equal block hashes extend the result to the others.
    logs.sort_by_key(|(validator, log)| {
        Reverse((
            !has_gap(*validator),
            log.assembled_height,
            log.blocks.get_contiguous_height(),
        ))
    });
    let has_replay = !scanners.is_empty();
    let scans: Vec<_> = (logs.into_iter().enumerate())
        .map(|(index, (validator, log))| {
            let mut scanner = match scanners
                .iter()
                .position(|scanner| scanner.validator == validator)
            {
                Some(position) => scanners.swap_remove(position),
                None => LogScanner::new(host, validator, &committee, index == 0 && !has_replay),
            };
            if let Some(replayer) = &mut scanner.replayer {
                replayer.add_states(std::mem::take(&mut states));
            }
            (scanner, log)
        })
        .collect();
    let scans: Vec<_> = (scans.into_par_iter())
        .map(|(mut scanner, log)| {
            (
                scanner.scan_blocks(&log, log.blocks.get_contiguous_height()),
                scanner,
            )
        })
        .collect();
    for (result, scanner) in scans {
        let validator = scanner.validator;
        if let Err(error) = result {
            report_failure(validator, error);
            continue;
        }
        inspection.summaries.push(LogSummary {
            validator,
            block_hashes: scanner.block_hashes,
            complete_height: scanner.block_sizes.len() as u64,
            has_gap: has_gap(validator),
            is_left_down: host.is_left_down(validator),
        });
        if let Some(replayer) = scanner.replayer {
            let sizes = summarize_sizes(scanner.block_sizes);
            inspection.replay = Some((replayer.build_replay(validator), sizes));
        }
    }
    if let Some((replay, _)) = &inspection.replay {
        (inspection.violations).merge_from(&replay.snapshot_violations);
    }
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

/// Reads the snapshots of those `validators` that lost their disks.
fn read_transferred_states(
    host: &HostState,
    validators: &[usize],
    violations: &mut Violations,
) -> Vec<StoredState> {
    let is_wiped = |&&validator: &&usize| {
        (host.schedule.read().faults.iter())
            .any(|fault| fault.kind == FaultKind::WipeDisk && fault.affects_validator(validator))
    };
    let mut states = Vec::new();
    for &validator in validators.iter().filter(is_wiped) {
        let directory = host
            .directory
            .get_node_directory(validator)
            .get_snapshot_directory();
        for contents in ["current", "previous"]
            .into_iter()
            .flat_map(|name| std::fs::read(directory.join(name)))
        {
            match StoredState::parse_snapshot(validator, &contents) {
                Ok(state) => states.push(state),
                Err(error) => violations.add_violation(
                    "P5",
                    format!("cannot read a snapshot of validator {validator}: {error:#}"),
                ),
            }
        }
    }
    states
}

/// Runs the product's own audit, which also verifies every signature and state root.
fn audit_validator(host: &HostState, validator: usize, genesis: &Genesis) -> Result<()> {
    let directory = host.directory.get_node_directory(validator);
    let mut genesis = genesis.clone();
    vatrena_node::epochs::apply_stored_changes(&directory, &mut genesis)?;
    audit_log(
        &genesis,
        &directory,
        vatrena_node::store::open_sealed_log(&directory)?.as_ref(),
        std::thread::available_parallelism()?,
        |_| {},
    )
    .map(drop)
}

/// Reads one log in order, in any number of steps, and keeps 12 bytes per block.
pub(super) struct LogScanner {
    validator: usize,
    last_header: BlockHeader,
    /// Heights 1 and up, each extending the previous one.
    block_hashes: Vec<HashPrefix>,
    /// Up to the first body that is missing or damaged.
    block_sizes: Vec<u64>,
    replayer: Option<Replayer>,
    /// Only their lanes may have forged payments, which the replay skips.
    byzantine_lanes: ValidatorSet,
}

impl LogScanner {
    pub fn new(
        host: &HostState,
        validator: usize,
        committee: &Committee,
        is_replayed: bool,
    ) -> Self {
        Self {
            validator,
            last_header: BlockHeader::create_genesis(committee),
            block_hashes: Vec::new(),
            block_sizes: Vec::new(),
            byzantine_lanes: committee
                .iter_validators()
                .filter(|&lane| host.schedule.read().is_byzantine(lane.into()))
                .collect(),
            replayer: is_replayed.then(|| {
                let workload = &host.plan.workload;
                Replayer::new(
                    workload.accounts,
                    workload.validators,
                    workload.get_instant_timeout_ms(),
                )
            }),
        }
    }

    /// Reads the blocks that a running node has sealed, and fails if one is incomplete.
    pub fn scan_sealed_log(&mut self, sealed_log: Arc<SealedLog>) -> Result<()> {
        self.scan_blocks(&*sealed_log, sealed_log.get_sealed_height())?;
        ensure!(
            self.block_sizes.len() == self.block_hashes.len(),
            "the body of sealed block {} cannot be read",
            self.block_sizes.len() + 1
        );
        Ok(())
    }

    /// Verifies the links of the headers up to `last_height`, and the bodies against them.
    fn scan_blocks(&mut self, log: &impl LogSource, last_height: Height) -> Result<()> {
        while self.last_header.height < last_height {
            let is_complete = self.block_sizes.len() == self.block_hashes.len();
            let heights = Height::iter_range(self.last_header.height + 1..=last_height);
            let mut headers = Vec::new();
            for height in heights.take(WINDOW_BLOCK_COUNT) {
                let block = (log.read_block(height)?)
                    .with_context(|| format!("block {height} is missing"))?;
                ensure!(
                    block.header.extends_header(&self.last_header),
                    "block {height} does not extend its parent"
                );
                self.block_hashes
                    .push(get_hash_prefix(&block.header.get_hash().0));
                self.last_header = block.header.clone();
                headers.push(block.header);
            }
            if !is_complete {
                continue;
            }
            let bodies: Vec<_> = (headers.par_iter())
                .map(|header| log.read_body(header, self.replayer.is_some(), &self.byzantine_lanes))
                .collect();
            for body in bodies.into_iter().map_while(|body| body) {
                self.block_sizes.push(body.size_bytes);
                if let Some(replayer) = &mut self.replayer {
                    replayer.apply_block(body.timestamp_ms, body.payments);
                }
            }
        }
        Ok(())
    }
}

struct StoredLog {
    blocks: BlockStore,
    /// The height up to which the last checkpoint indexes the batches.
    assembled_height: Height,
    batches: BatchReader,
    /// The batches that are not indexed.
    pending: HashMap<Digest, Location>,
}

impl StoredLog {
    fn open_stopped(directory: &NodeDirectory, lane_count: usize) -> Result<Self> {
        let (batches, recovered) =
            BatchStore::open_read_only(&directory.get_batches_directory(), lane_count)?;
        let pending = (recovered.pending.into_iter())
            .map(|(signed, location)| (signed.header.compute_id().digest, location));
        let blocks = BlockStore::open_read_only(&directory.get_blocks_directory())?;
        let sealed_log = vatrena_node::store::open_sealed_log(directory)?;
        (blocks.get_height_store()).attach_sealed_log(sealed_log.as_ref());
        batches.attach_sealed_log(sealed_log.as_ref());
        Ok(Self {
            blocks,
            assembled_height: recovered.assembled_height,
            batches,
            pending: pending.collect(),
        })
    }
}

impl LogSource for StoredLog {
    fn read_block(&self, height: Height) -> Result<Option<FinalizedBlock>> {
        Ok(self.blocks.get_block(height)?)
    }

    fn read_batch_bytes(&self, id: BatchId) -> Option<Bytes> {
        match self.pending.get(&id.digest) {
            Some(&location) => self.batches.read_batch(location).ok(),
            None => self.batches.read_ordered(id.lane, id.height).ok()?,
        }
    }
}

impl LogSource for SealedLog {
    fn read_block(&self, height: Height) -> Result<Option<FinalizedBlock>> {
        Ok(Some(decode(&self.read_record(RecordKey::Header(height))?)?))
    }

    fn read_batch_bytes(&self, id: BatchId) -> Option<Bytes> {
        (self.read_record(RecordKey::Batch((id.lane, id.height)))).ok()
    }
}

/// A stopped node's files, or a node's object store.
trait LogSource: Sync {
    fn read_block(&self, height: Height) -> Result<Option<FinalizedBlock>>;

    fn read_batch_bytes(&self, id: BatchId) -> Option<Bytes>;

    fn read_body(
        &self,
        header: &BlockHeader,
        keeps_payments: bool,
        byzantine_lanes: &ValidatorSet,
    ) -> Option<BlockBody> {
        let mut body = BlockBody {
            timestamp_ms: header.timestamp_ms,
            payments: Vec::new(),
            size_bytes: 0,
        };
        for (lane, entry) in header.iter_advanced_lanes() {
            for batch in self.read_lane_range(lane, entry)?.iter().rev() {
                body.size_bytes += batch.get_bytes().len() as u64;
                if keeps_payments {
                    // The approvals of the workload's change move no money.
                    let payments = (batch.get_transactions().iter()).filter(|transaction| {
                        transaction.get_body().operation != Operation::ApproveChange
                    });
                    let is_skipped = |entry: &LogEntry| {
                        matches!(entry, LogEntry::Payment(payment) | LogEntry::Reserve(payment, _)
                            if payment.tag.class == PaymentClass::InvalidSignature)
                            && byzantine_lanes.contains(lane)
                    };
                    let records = payments.map(describe_entry);
                    body.payments
                        .extend(records.filter(|record| !is_skipped(record)));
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
        Batch::decode(self.read_batch_bytes(id)?)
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
