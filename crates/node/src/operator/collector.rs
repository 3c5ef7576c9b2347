//! Assembly of a [`StatusReport`] from what the other threads publish.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use anyhow::Result;
use parking_lot::Mutex;
use vatrena_api::OwnLane;
use vatrena_replica::Membership as NodeMembership;
use vatrena_runtime::{SharedWatch, Supervisor, get_unix_time_ms};
use vatrena_storage::{FinalizedLog, find_oldest_sync};
use vatrena_types::{Height, MemberStatus, ValidatorIndex};

use super::{
    archive_check::ArchiveCheck,
    control_probe::ControlProbe,
    diagnosis::diagnose_status,
    disk_reader::DiskReader,
    log_recovery::LogRecovery,
    port_probe::PortProbe,
    report::{
        LogPosition, MemberReport, Membership, OpenSync, STATUS_VERSION, Standing, StatusReport,
        UpstreamReport,
    },
    trends::Trends,
};
use crate::{
    config::{NodeConfig, NodeDirectory},
    protocol::ProtocolReport,
    status::{BulkLinkStatus, Gauge, Status},
};

/// A second's throughput is reported this long after its end, when its blocks are stored.
const THROUGHPUT_DELAY_MS: u64 = 500;

/// What the node gives to the operator thread.
pub(crate) struct OperatorContext {
    pub supervisor: Supervisor,
    pub directory: NodeDirectory,
    pub config: NodeConfig,
    pub membership: SharedWatch<NodeMembership>,
    pub log: Arc<FinalizedLog>,
    pub own_lane: Arc<OwnLane>,
    pub link_budget: vatrena_network::LinkBudget,
    pub status: Arc<Status>,
}

impl OperatorContext {
    /// Includes the blocks that were finalized before this process started.
    pub(super) fn get_finalized_height(&self) -> Height {
        let stored_height = self.log.get_block_store().get_contiguous_height();
        Height(self.status.finalized_height.get()).max(stored_height)
    }
}

/// What the collector keeps for one epoch.
pub(crate) struct EpochStatus {
    pub membership: Arc<NodeMembership>,
    entered_at: Instant,
    trends: Mutex<Trends>,
    pub control_probe: ControlProbe,
}

impl EpochStatus {
    fn new(config: &NodeConfig, membership: Arc<NodeMembership>) -> Arc<Self> {
        Arc::new(Self {
            control_probe: ControlProbe::new(config, &membership),
            membership,
            entered_at: Instant::now(),
            trends: Mutex::default(),
        })
    }

    /// The indexes of a report are positions among the active members.
    fn get_position(&self, member: ValidatorIndex) -> ValidatorIndex {
        ValidatorIndex::from_usize(self.membership.committee.count_voters_below(member))
    }

    fn retain_voters(&self, report: &mut StatusReport) {
        let voters = self.membership.committee.get_voters();
        report.members = (voters.iter().map(|voter| report.members[voter].clone())).collect();
        report.own_index = report.own_index.map(|member| self.get_position(member));
        if let Some(control) = &mut report.control {
            control.links = (voters.iter().map(|voter| control.links[voter].clone())).collect();
            if let Some(blame) = &mut control.last_blame {
                blame.leader = self.get_position(blame.leader);
            }
        }
    }

    fn list_upstreams(&self, bulk_links: &[BulkLinkStatus]) -> Vec<UpstreamReport> {
        let peers = self.membership.peers.iter().zip(bulk_links).enumerate();
        peers
            .filter(|(_, (peer, _))| peer.is_source)
            .filter_map(|(index, (peer, link))| {
                let validator = self.membership.genesis.validators.get(index);
                Some(UpstreamReport {
                    address: (peer.bulk_address.clone())
                        .or(validator.map(|entry| entry.bulk_address.clone()))?,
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

    /// Returns the first height that a leader of this epoch proposes. The block after a boundary needs no vote.
    fn get_first_proposed_height(&self) -> Height {
        (self.membership.committee.get_last_change())
            .map_or(Height(1), |change| change.boundary.height + 2)
    }

    fn list_suspended_members(&self) -> Vec<String> {
        ValidatorIndex::enumerate(&self.membership.genesis.validators)
            .filter(|&(member, _)| {
                self.membership.genesis.get_member_status(member) == MemberStatus::Suspended
            })
            .map(|(_, validator)| validator.name.to_string())
            .collect()
    }

    fn describe_membership(&self) -> Option<Membership> {
        let member = self.membership.member?;
        Some(Membership {
            name: self.membership.genesis.validators[member].name.to_string(),
            standing: match self.membership.genesis.get_member_status(member) {
                MemberStatus::Removed => Standing::Removed,
                _ if !self.membership.has_current_keys() => Standing::Replaced,
                MemberStatus::Suspended => Standing::Suspended,
                MemberStatus::Active => Standing::Active,
            },
        })
    }
}

/// Produces the status of one node.
pub(crate) struct StatusCollector {
    context: Arc<OperatorContext>,
    started_at: Instant,
    epoch: Mutex<Arc<EpochStatus>>,
    log_recovery: Mutex<LogRecovery>,
    archive_check: ArchiveCheck,
    disk_reader: DiskReader,
    port_probe: PortProbe,
}

impl StatusCollector {
    pub fn new(context: Arc<OperatorContext>) -> Result<Self> {
        Ok(Self {
            archive_check: ArchiveCheck::start_thread(
                context.directory.list_log_directories(),
                &context.log,
            )?,
            disk_reader: DiskReader::start_thread(Arc::downgrade(&context))?,
            epoch: EpochStatus::new(&context.config, context.membership.get_value()).into(),
            context,
            started_at: Instant::now(),
            log_recovery: Mutex::default(),
            port_probe: PortProbe::default(),
        })
    }

    pub fn get_epoch_status(&self) -> Arc<EpochStatus> {
        let mut epoch = self.epoch.lock();
        let membership = self.context.membership.get_value();
        if membership.get_epoch() > epoch.membership.get_epoch() {
            *epoch = EpochStatus::new(&self.context.config, membership);
        }
        epoch.clone()
    }

    /// Never returns.
    pub async fn probe_suspended_members(&self) {
        let mut updates = self.context.membership.clone();
        loop {
            let epoch = self.get_epoch_status();
            tokio::select! {
                () = epoch.control_probe.run_probes() => {}
                _ = updates.wait_for_update() => {}
            }
        }
    }

    /// Never returns.
    pub async fn probe_silent_peers(&self) {
        self.port_probe.run_probes(&self.context).await;
    }

    /// Collects and diagnoses the whole status.
    pub async fn collect_report(&self) -> StatusReport {
        let disk_status = self.disk_reader.read_status().await;
        let epoch = self.get_epoch_status();
        let mut report = self.sample_status(&epoch);
        disk_status.fill_report(&mut report);
        let committee = &epoch.membership.committee;
        // Views start again in each epoch, so a block of an earlier one names no present leader.
        let block_view = (report.recent_blocks.first())
            .filter(|block| block.height >= epoch.get_first_proposed_height())
            .map(|block| block.view);
        report.view = report.view.max(block_view.unwrap_or(0));
        let is_leader_known =
            report.control.is_some() || (block_view.is_some() && !report.is_detached());
        report.leader =
            is_leader_known.then(|| epoch.get_position(committee.get_leader(report.view)));
        report
            .evidence
            .retain(|evidence| committee.get_key(evidence.validator).is_some());
        for evidence in &mut report.evidence {
            evidence.validator = epoch.get_position(evidence.validator);
        }
        diagnose_status(&mut report);
        report
    }

    /// Diagnoses only what is in memory.
    pub fn diagnose_memory(&self, epoch: &EpochStatus) -> StatusReport {
        let mut report = self.sample_status(epoch);
        diagnose_status(&mut report);
        report
    }

    pub fn has_recent_archive_check(&self) -> bool {
        self.archive_check.has_recent_result()
    }

    /// Returns the state of the bulk connection to the node of `member`, which may be suspended.
    pub fn get_bulk_link(&self, member: ValidatorIndex) -> BulkLinkStatus {
        let links = self.context.status.bulk_links.lock();
        links.get(usize::from(member)).cloned().unwrap_or_default()
    }

    /// Copies what the other threads have published, and advances the trends.
    pub fn sample_status(&self, epoch: &EpochStatus) -> StatusReport {
        let context = &*self.context;
        let status = &context.status;
        let (membership, parameters) = (&epoch.membership, epoch.membership.timing);
        let get_position = |height: &Gauge, timestamp_ms: &Gauge| LogPosition {
            height: Height(height.get()),
            timestamp_ms: timestamp_ms.get(),
        };
        let control = status.control.lock().clone();
        let mut control = control.as_deref().cloned();
        if let Some(control) = &mut control {
            // The report may be of the previous epoch.
            control
                .links
                .resize_with(membership.committee.get_size(), Default::default);
            self.port_probe.update_links(&mut control.links);
        }
        // A follower knows only the view of its newest block.
        let is_in_epoch =
            Height(status.finalized_height.get()) >= epoch.get_first_proposed_height();
        let first_view = membership.committee.get_first_view().unwrap_or(0);
        let view = status
            .find_view(membership.get_epoch())
            .unwrap_or(0)
            .max(first_view)
            .max(if is_in_epoch {
                status.finalized_view.get()
            } else {
                0
            });
        let open_sync = find_oldest_sync(&context.directory.get_data_directory());
        let traffic = *status.batch_traffic.lock();
        let mut report = StatusReport {
            version: STATUS_VERSION,
            network_name: membership.genesis.name.clone(),
            chain_id: membership.committee.get_chain_id(),
            epoch: membership.committee.get_epoch(),
            own_index: membership.role.get_validator_index(),
            suspended_members: epoch.list_suspended_members(),
            membership: epoch.describe_membership(),
            transport_key: Some(membership.transport_key.get_public_key()),
            open_sync: open_sync.map(|(path, wait)| OpenSync {
                path: path.display().to_string(),
                wait_ms: wait.as_millis() as u64,
            }),
            unix_time_ms: get_unix_time_ms(),
            uptime_ms: self.started_at.elapsed().as_millis() as u64,
            epoch_age_ms: epoch.entered_at.elapsed().as_millis() as u64,
            delta_ms: parameters.delta_ms,
            block_interval_ms: parameters.block_interval_ms,
            max_clock_skew_ms: parameters.max_clock_skew_ms,
            quorum: membership.committee.get_quorum(),
            view,
            finalized: get_position(&status.finalized_height, &status.finalized_timestamp_ms),
            assembled: get_position(&status.assembled_height, &status.assembled_timestamp_ms),
            executed: get_position(&status.executed_height, &status.executed_timestamp_ms),
            skipped_signature_count: status.skipped_signature_count.get(),
            certified_height: Height(status.certified_height.get()),
            snapshot_height: Height(status.snapshot_height.get()),
            has_lost_records: status.has_lost_records.load(Ordering::Relaxed),
            transfer: *status.transfer.lock(),
            protocol: ProtocolReport {
                validators: status.protocol.lock().validators.clone(),
                ..ProtocolReport::new(&context.config, &membership.genesis)
            },
            missing_heights: context.log.get_missing_heights(),
            assembled_transaction_count: status.assembled_transaction_count.get(),
            assembled_bytes: status.assembled_bytes.get(),
            batch_bytes: (traffic.iter_causes())
                .map(|(cause, size_bytes)| (cause.to_owned(), size_bytes))
                .collect(),
            fetch_waits_ms: (traffic.iter_wait_times())
                .map(|(limit, time)| (limit.to_owned(), time.as_millis() as u64))
                .collect(),
            pending_fetch_count: traffic.pending_request_count as u64,
            bulk_bytes_sent: status.bulk_bytes_sent.get(),
            bulk_bytes_received: status.bulk_bytes_received.get(),
            bulk_traffic: crate::TrafficReport::new(
                *status.bulk_packets.lock(),
                &Default::default(),
            ),
            index: *status.index.lock(),
            id_window_days: membership.genesis.get_rules().id_window_days,
            scan: status.scan.lock().clone(),
            store: status.store.lock().clone(),
            unavailable_archives: self.archive_check.list_failures(),
            api: status.api.get_report(),
            queues: context.supervisor.list_queue_statistics(),
            stages: status.stages.copy_statistics(),
            control,
            ..StatusReport::default()
        };
        // The gauge stays 0 until a block is finalized in this run.
        report.has_finalized = report.finalized.height > 0;
        report.finalized.height = context.get_finalized_height();
        report.detect_epoch_entry(
            epoch.get_first_proposed_height(),
            parameters.startup_timeout_ms,
        );

        let mut bulk_links = status.bulk_links.lock().clone();
        bulk_links.resize_with(membership.peers.len(), BulkLinkStatus::default);
        report.members = (0..membership.committee.get_size())
            .map(|index| self.describe_member(epoch, &report, index, &bulk_links[index]))
            .collect();
        epoch.retain_voters(&mut report);
        let network_time_ms = estimate_network_time_ms(&report);
        let is_log_incomplete = self.log_recovery.lock().is_log_incomplete(
            &report,
            status.has_lost_data.load(Ordering::Relaxed),
            parameters.availability_ttl_ms,
        ) || report.has_lost_records
            || report.scan.has_unrepaired_blocks();
        (status.is_log_incomplete).store(is_log_incomplete, Ordering::Relaxed);
        let clock_offset_ms = network_time_ms
            .wrapping_sub(report.unix_time_ms)
            .cast_signed();
        (status.throughput.clock_offset_ms).store(clock_offset_ms, Ordering::Relaxed);
        report.throughput_history =
            (status.throughput).list_rates(network_time_ms.saturating_sub(THROUGHPUT_DELAY_MS));
        if !membership.role.is_validator() {
            report.upstreams = epoch.list_upstreams(&bulk_links);
        }
        epoch
            .trends
            .lock()
            .apply_trends(&mut report, Instant::now());
        status
            .is_lagging
            .store(!report.can_certify_results(), Ordering::Relaxed);
        status
            .lacks_disk_space
            .store(report.api.lacks_disk_space, Ordering::Relaxed);
        let breached_indexes = report.iter_own_breaches().flat_map(u8::try_from);
        *status.unlinked_indexes.lock() = breached_indexes.collect();
        (status.is_store_blocked).store(report.find_blocked_sync().is_some(), Ordering::Relaxed);
        report
    }

    fn describe_member(
        &self,
        epoch: &EpochStatus,
        report: &StatusReport,
        index: usize,
        bulk_link: &BulkLinkStatus,
    ) -> MemberReport {
        let lane = &self.context.status.lanes[index];
        let finalized_height = lane.finalized_height.get();
        let stored_height = lane.held_height.get().max(lane.assembled_height.get());
        let mut member = MemberReport {
            name: epoch.membership.genesis.validators[index].name.to_string(),
            clock_offset_ms: bulk_link.clock_offset_ms,
            last_error: bulk_link
                .last_error
                .clone()
                .filter(|_| !bulk_link.is_connected),
            is_bulk_connected: lane.is_connected.load(Ordering::Relaxed),
            is_bulk_silent: bulk_link.is_silent,
            bulk_round_trip_us: Some(lane.round_trip_us.get()).filter(|&value| value > 0),
            lane_held_height: lane.held_height.get(),
            lane_finalized_height: finalized_height,
            lane_lag: finalized_height.saturating_sub(stored_height),
            lane_fork_count: lane.fork_count.get(),
            withheld_bytes_per_second: lane.withheld_bytes_per_second.get(),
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
}

/// Returns the network's time, with which blocks are dated: this node's clock may be wrong.
pub(super) fn estimate_network_time_ms(report: &StatusReport) -> u64 {
    let mut offsets_ms: Vec<_> = (report.members.iter())
        .filter_map(|member| member.clock_offset_ms)
        .chain(report.own_index.map(|_| 0))
        .collect();
    offsets_ms.sort_unstable();
    let median_ms = offsets_ms.get(offsets_ms.len() / 2).copied().unwrap_or(0);
    report.unix_time_ms.saturating_add_signed(median_ms)
}
