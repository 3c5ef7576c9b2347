//! Assembly of a [`StatusReport`] from what the other threads publish.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use vatrena_replica::Role;
use vatrena_runtime::{Supervisor, get_unix_time_ms};
use vatrena_storage::FinalizedLog;
use vatrena_types::{Committee, Genesis};

use super::{
    diagnosis::diagnose_status,
    report::{
        BlockReport, EvidenceReport, LogPosition, MemberReport, STATUS_VERSION, StatusReport,
    },
};
use crate::{
    config::{NodeConfig, NodeDirectory},
    control::evidence,
    status::{Gauge, Status},
};

const THROUGHPUT_SAMPLE_COUNT: usize = 60;
const RECENT_BLOCK_COUNT: usize = 10;

/// What the node gives to the operator thread.
pub(crate) struct OperatorContext {
    pub supervisor: Supervisor,
    pub directory: NodeDirectory,
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub committee: Arc<Committee>,
    pub role: Role,
    pub log: Arc<FinalizedLog>,
    pub status: Arc<Status>,
}

/// The values that need more than one observation.
struct Trends {
    sampled_at: Instant,
    transaction_count: u64,
    throughput_history: VecDeque<u64>,
    finalized_height: u64,
    finalized_at: Instant,
}

/// Produces the status of one node.
pub struct StatusCollector {
    context: Arc<OperatorContext>,
    started_at: Instant,
    trends: Mutex<Trends>,
}

impl StatusCollector {
    pub(crate) fn new(context: Arc<OperatorContext>) -> Self {
        let now = Instant::now();
        let trends = Trends {
            sampled_at: now,
            transaction_count: context.status.assembled_transaction_count.get(),
            throughput_history: VecDeque::new(),
            finalized_height: context.status.finalized_height.get(),
            finalized_at: now,
        };
        Self {
            context,
            started_at: now,
            trends: Mutex::new(trends),
        }
    }

    /// Extends the throughput history. Called once a second.
    pub(super) fn sample_throughput(&self) {
        self.measure_finality_age_ms();
        let (mut trends, now) = (self.trends.lock(), Instant::now());
        let count = self.context.status.assembled_transaction_count.get();
        let new_count =
            count.saturating_sub(std::mem::replace(&mut trends.transaction_count, count));
        let elapsed = now - std::mem::replace(&mut trends.sampled_at, now);
        if trends.throughput_history.len() == THROUGHPUT_SAMPLE_COUNT {
            trends.throughput_history.pop_front();
        }
        trends
            .throughput_history
            .push_back((new_count as f64 / elapsed.as_secs_f64()).round() as u64);
    }

    /// Collects and diagnoses the current status. Reads a few recent block headers from the disk.
    pub fn collect_report(&self) -> Result<StatusReport> {
        let OperatorContext {
            genesis,
            committee,
            status,
            ..
        } = &*self.context;
        let get_position = |height: &Gauge, timestamp_ms: &Gauge| LogPosition {
            height: height.get(),
            timestamp_ms: timestamp_ms.get(),
        };
        let data_directory = self.context.directory.get_data_directory();
        let disk = rustix::fs::statvfs(&data_directory).with_context(|| {
            format!("cannot get the free space of {}", data_directory.display())
        })?;
        let evidence_files =
            evidence::list_files(&self.context.directory.get_evidence_directory())?;
        let to_evidence = |(validator, file_name)| EvidenceReport {
            validator,
            file_name,
        };
        let (view, finality_age_ms) = (status.view.get(), self.measure_finality_age_ms());
        let throughput_history = self.trends.lock().throughput_history.clone().into();
        let control = status.control.lock().clone();
        let mut report = StatusReport {
            version: STATUS_VERSION,
            network_name: genesis.name.clone(),
            chain_id: committee.get_chain_id(),
            own_index: self.context.role.get_validator_index(),
            unix_time_ms: get_unix_time_ms(),
            uptime_ms: self.started_at.elapsed().as_millis() as u64,
            delta_ms: genesis.parameters.delta_ms,
            block_interval_ms: genesis.parameters.block_interval_ms,
            max_clock_skew_ms: genesis.parameters.max_clock_skew_ms,
            quorum: committee.get_quorum(),
            view,
            leader: committee.get_leader(view),
            finalized: get_position(&status.finalized_height, &status.finalized_timestamp_ms),
            assembled: get_position(&status.assembled_height, &status.assembled_timestamp_ms),
            executed: get_position(&status.executed_height, &status.executed_timestamp_ms),
            certified_height: status.certified_height.get(),
            snapshot_height: status.snapshot_height.get(),
            finality_age_ms,
            assembled_transaction_count: status.assembled_transaction_count.get(),
            assembled_bytes: status.assembled_bytes.get(),
            throughput_history,
            bulk_bytes_sent: status.bulk_bytes_sent.get(),
            bulk_bytes_received: status.bulk_bytes_received.get(),
            disk_available_bytes: disk.f_bavail.saturating_mul(disk.f_frsize),
            disk_total_bytes: disk.f_blocks.saturating_mul(disk.f_frsize),
            stages: status.stages.copy_statistics(),
            queues: self.context.supervisor.list_queue_statistics(),
            control: control.as_deref().cloned(),
            members: self.list_members(),
            recent_blocks: self.list_recent_blocks()?,
            evidence: evidence_files.into_iter().map(to_evidence).collect(),
            findings: Vec::new(),
        };
        report.findings = diagnose_status(&report);
        Ok(report)
    }

    /// Uses the monotonic clock, so that a wrong wall clock is not reported as a stall.
    fn measure_finality_age_ms(&self) -> u64 {
        let (mut trends, height) = (
            self.trends.lock(),
            self.context.status.finalized_height.get(),
        );
        if std::mem::replace(&mut trends.finalized_height, height) != height {
            trends.finalized_at = Instant::now();
        }
        trends.finalized_at.elapsed().as_millis() as u64
    }

    fn list_members(&self) -> Vec<MemberReport> {
        let members = self
            .context
            .genesis
            .validators
            .iter()
            .zip(&self.context.status.lanes);
        members
            .map(|(validator, lane)| {
                let finalized_height = lane.finalized_height.get();
                let stored_height = lane.held_height.get().max(lane.assembled_height.get());
                MemberReport {
                    name: validator.name.to_string(),
                    is_bulk_connected: lane.is_connected.load(Ordering::Relaxed),
                    bulk_round_trip_us: Some(lane.round_trip_us.get()).filter(|&value| value > 0),
                    lane_held_height: lane.held_height.get(),
                    lane_finalized_height: finalized_height,
                    lane_lag: finalized_height.saturating_sub(stored_height),
                    lane_fork_count: lane.fork_count.get(),
                }
            })
            .collect()
    }

    fn list_recent_blocks(&self) -> Result<Vec<BlockReport>> {
        let heights = (1..=self.context.status.finalized_height.get()).rev();
        let mut blocks = Vec::new();
        for height in heights.take(RECENT_BLOCK_COUNT) {
            let Some(block) = self.context.log.get_block(height)? else {
                continue;
            };
            blocks.push(BlockReport {
                height,
                hash: block.header.get_hash(),
                view: block.header.view,
                timestamp_ms: block.header.timestamp_ms,
                batch_count: block
                    .header
                    .lanes
                    .iter()
                    .map(|lane| u64::from(lane.batch_count))
                    .sum(),
            });
        }
        Ok(blocks)
    }
}
