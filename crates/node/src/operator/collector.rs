//! Assembly of a [`StatusReport`] from what the other threads publish.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use vatrena_api::OwnLane;
use vatrena_replica::{Peer, Role};
use vatrena_runtime::{Supervisor, get_unix_time_ms};
use vatrena_storage::FinalizedLog;
use vatrena_types::{Committee, Genesis, Height};

use super::{
    archive_check::ArchiveCheck,
    diagnosis::diagnose_status,
    report::{
        BlockReport, EvidenceReport, LogPosition, MemberReport, STATUS_VERSION, StatusReport,
        UpstreamReport,
    },
    trends::Trends,
};
use crate::{
    config::{NodeConfig, NodeDirectory},
    control::evidence,
    status::{BulkLinkStatus, Gauge, Status},
};

const RECENT_BLOCK_COUNT: usize = 10;
/// A second's throughput is reported this long after its end, when its blocks are stored.
const THROUGHPUT_DELAY_MS: u64 = 500;
/// Free space is reported below this multiple of `min_free_disk_mib`, or else this share of the disk.
const DISK_WARNING_MULTIPLE: u64 = 2;
const DISK_WARNING_PERCENT: u64 = 10;

/// What the node gives to the operator thread.
pub(crate) struct OperatorContext {
    pub supervisor: Supervisor,
    pub directory: NodeDirectory,
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub committee: Arc<Committee>,
    pub role: Role,
    pub peers: Arc<[Peer]>,
    pub log: Arc<FinalizedLog>,
    pub own_lane: Arc<OwnLane>,
    pub status: Arc<Status>,
}

/// Produces the status of one node.
pub(super) struct StatusCollector {
    context: Arc<OperatorContext>,
    started_at: Instant,
    trends: Mutex<Trends>,
    archive_check: ArchiveCheck,
}

impl StatusCollector {
    pub fn new(context: Arc<OperatorContext>) -> Result<Self> {
        Ok(Self {
            archive_check: ArchiveCheck::start_thread(context.directory.get_batches_directory())?,
            context,
            started_at: Instant::now(),
            trends: Mutex::default(),
        })
    }

    /// Collects and diagnoses the whole status. Reads a few recent block headers from the disk.
    pub fn collect_report(&self) -> StatusReport {
        let mut report = self.sample_status();
        // A failing disk is a finding, and must not hide the others.
        let results = [
            self.add_disk_space(&mut report),
            self.add_evidence(&mut report),
            self.add_recent_blocks(&mut report),
        ];
        let errors = results.into_iter().filter_map(Result::err);
        report.disk_errors = errors.map(|error| format!("{error:#}")).collect();
        report.leader = self.context.committee.get_leader(report.view);
        diagnose_status(&mut report);
        report
    }

    /// Diagnoses only what is in memory.
    pub fn diagnose_memory(&self) -> StatusReport {
        let mut report = self.sample_status();
        diagnose_status(&mut report);
        report
    }

    /// Copies what the other threads have published, and advances the trends.
    pub fn sample_status(&self) -> StatusReport {
        let context = &*self.context;
        let (status, parameters) = (&context.status, context.genesis.parameters);
        let get_position = |height: &Gauge, timestamp_ms: &Gauge| LogPosition {
            height: Height(height.get()),
            timestamp_ms: timestamp_ms.get(),
        };
        let control = status.control.lock().clone();
        let (view, unix_time_ms) = (status.view.get(), get_unix_time_ms());
        let mut report = StatusReport {
            version: STATUS_VERSION,
            network_name: context.genesis.name.clone(),
            chain_id: context.committee.get_chain_id(),
            own_index: context.role.get_validator_index(),
            unix_time_ms,
            uptime_ms: self.started_at.elapsed().as_millis() as u64,
            delta_ms: parameters.delta_ms,
            block_interval_ms: parameters.block_interval_ms,
            max_clock_skew_ms: parameters.max_clock_skew_ms,
            quorum: context.committee.get_quorum(),
            view,
            finalized: get_position(&status.finalized_height, &status.finalized_timestamp_ms),
            assembled: get_position(&status.assembled_height, &status.assembled_timestamp_ms),
            executed: get_position(&status.executed_height, &status.executed_timestamp_ms),
            certified_height: Height(status.certified_height.get()),
            snapshot_height: Height(status.snapshot_height.get()),
            assembled_transaction_count: status.assembled_transaction_count.get(),
            assembled_bytes: status.assembled_bytes.get(),
            throughput_history: (status.throughput)
                .list_rates(unix_time_ms.saturating_sub(THROUGHPUT_DELAY_MS)),
            bulk_bytes_sent: status.bulk_bytes_sent.get(),
            bulk_bytes_received: status.bulk_bytes_received.get(),
            scan: status.scan.lock().clone(),
            unavailable_archives: self.archive_check.list_failures(),
            api: status.api.get_report(),
            queues: context.supervisor.list_queue_statistics(),
            stages: status.stages.copy_statistics(),
            control: control.as_deref().cloned(),
            ..StatusReport::default()
        };
        // The gauge stays 0 until a block is finalized in this run.
        let stored_height = context.log.get_block_store().get_contiguous_height();
        report.has_finalized = report.finalized.height > 0;
        report.finalized.height = report.finalized.height.max(stored_height);

        let mut bulk_links = status.bulk_links.lock().clone();
        bulk_links.resize_with(context.peers.len(), BulkLinkStatus::default);
        report.members = (0..status.lanes.len())
            .map(|index| self.describe_member(&report, index, &bulk_links[index]))
            .collect();
        if !context.role.is_validator() {
            report.upstreams = self.list_upstreams(&bulk_links);
        }
        self.trends.lock().apply_trends(&mut report, Instant::now());
        report
    }

    fn add_disk_space(&self, report: &mut StatusReport) -> Result<()> {
        let context = &*self.context;
        let data_directory = context.directory.get_data_directory();
        let disk = rustix::fs::statvfs(&data_directory).with_context(|| {
            format!("cannot get the free space of {}", data_directory.display())
        })?;
        report.disk_available_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
        report.disk_total_bytes = disk.f_blocks.saturating_mul(disk.f_frsize);
        report.disk_warning_bytes = match context.config.min_free_disk_mib {
            Some(min_free_mib) => DISK_WARNING_MULTIPLE * (min_free_mib << 20),
            None => report.disk_total_bytes / 100 * DISK_WARNING_PERCENT,
        };
        Ok(())
    }

    fn add_evidence(&self, report: &mut StatusReport) -> Result<()> {
        let evidence_files =
            evidence::list_files(&self.context.directory.get_evidence_directory())?;
        report.evidence = (evidence_files.into_iter())
            .map(|(validator, file_name)| EvidenceReport {
                validator,
                file_name,
            })
            .collect();
        Ok(())
    }

    fn add_recent_blocks(&self, report: &mut StatusReport) -> Result<()> {
        report.recent_blocks = self.list_recent_blocks(report.finalized.height)?;
        if let Some(block) = report.recent_blocks.first() {
            report.view = report.view.max(block.view);
            report.finalized.timestamp_ms = report.finalized.timestamp_ms.max(block.timestamp_ms);
        }
        Ok(())
    }

    fn describe_member(
        &self,
        report: &StatusReport,
        index: usize,
        bulk_link: &BulkLinkStatus,
    ) -> MemberReport {
        let lane = &self.context.status.lanes[index];
        let finalized_height = lane.finalized_height.get();
        let stored_height = lane.held_height.get().max(lane.assembled_height.get());
        let mut member = MemberReport {
            name: self.context.genesis.validators[index].name.to_string(),
            clock_offset_ms: bulk_link.clock_offset_ms,
            last_error: bulk_link
                .last_error
                .clone()
                .filter(|_| !bulk_link.is_connected),
            is_bulk_connected: lane.is_connected.load(Ordering::Relaxed),
            bulk_round_trip_us: Some(lane.round_trip_us.get()).filter(|&value| value > 0),
            lane_held_height: lane.held_height.get(),
            lane_finalized_height: finalized_height,
            lane_lag: finalized_height.saturating_sub(stored_height),
            lane_fork_count: lane.fork_count.get(),
            ..MemberReport::default()
        };
        if report.is_own_index(index) {
            member.ordering_wait_ms =
                self.context.own_lane.get_backlog().oldest_age.as_millis() as u64;
        } else if let Some(link) = report.control.as_ref().map(|control| &control.links[index]) {
            let delay = report.summarize_recent(&link.sender_delay);
            member.recent_delay_us = (delay.count > 0).then_some(delay.max_us);
            member.recent_gap_ms = report.summarize_recent(&link.message_gaps).max_us / 1_000;
            if link.silence_ms > 2 * report.delta_ms {
                member.recent_gap_ms = member.recent_gap_ms.max(link.silence_ms);
            }
            member.clock_offset_ms = link.clock_offset_ms;
            if !link.is_connected {
                member.last_error = link.last_error.clone();
            }
        }
        member
    }

    fn list_upstreams(&self, bulk_links: &[BulkLinkStatus]) -> Vec<UpstreamReport> {
        let peers = self.context.peers.iter().zip(bulk_links).enumerate();
        peers
            .filter_map(|(index, (peer, link))| {
                let validator = self.context.genesis.validators.get(index);
                Some(UpstreamReport {
                    address: peer.bulk_address.clone()?,
                    name: validator.map_or_else(
                        || peer.key.to_string(),
                        |validator| validator.name.to_string(),
                    ),
                    is_connected: link.is_connected,
                    last_error: link.last_error.clone().filter(|_| !link.is_connected),
                })
            })
            .collect()
    }

    fn list_recent_blocks(&self, finalized_height: Height) -> Result<Vec<BlockReport>> {
        let heights = Height::iter_range(Height(1)..=finalized_height).rev();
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
