//! The control thread's sockets, queues, clock and reports, for [`vatrena_replica::control_plane`].

use std::{
    collections::VecDeque,
    fmt::Display,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, anyhow};
use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use tracing::{error, info, warn};
use vatrena_api::FreshnessInput;
use vatrena_consensus::{
    Action, Config, ConsensusStatus, DiskCheck, Event, Now, get_message_limit,
};
use vatrena_network::{
    BulkShares, Event as MeshEvent, Mesh, MeshConfig, MeshHooks, RateController, ReceiveLimit,
};
use vatrena_replica::{
    Membership,
    control_plane::{
        ControlEvent, ControlFrame, ControlIo, ControlPlane, EpochEntry, ReceiveBudget,
    },
    fork_evidence::FinalityProof,
    routing::{BulkInput, ChainInput, ControlInput, ExecutionInput},
};
use vatrena_runtime::{STOP_CHECK_INTERVAL, SharedWatch, get_unix_time_ms};
use vatrena_types::{CertifiedChange, FinalizedBlock, Height, ValidatorIndex, ValidatorSet};

use super::{
    BlameReport, ControlContext, ControlReport, Phase, StartupWait, StorageFaults, TimingBounds,
    create_mesh_config,
    forwarder::Forwarder,
    links::Links,
    report::is_wal_blocked,
    wal_thread::{self, WalCommand, WalHandle},
};
use crate::{latency::LatencyStatistics, lost_disk::track_lost_disk};

/// Inputs from other threads that are taken between two polls of the sockets.
const MAX_INPUTS_PER_POLL: usize = 512;
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// The least time between two groups of messages for another thread, in the mesh's wake intervals.
const FORWARDING_WAKE_INTERVALS: u32 = 4;

pub(super) struct Driver {
    plane: ControlPlane,
    host: Host,
    rate_controller: RateController,
    shares_updated_at: Instant,
    /// The shares that the bulk thread was last given.
    bulk_shares: BulkShares,
    reported_at: Instant,
    /// The budget of the current epoch. After a change, the mesh also admits that of the previous one until
    /// `budget_lowered_at`, since peers switch at other times.
    receive_budget: ReceiveBudget,
    budget_lowered_at: Option<Instant>,
    /// What the plane was last told.
    disk_check: DiskCheck,
    has_published_stored_certificate: bool,
}

struct Host {
    context: Arc<ControlContext>,
    updates: SharedWatch<Membership>,
    membership: Arc<Membership>,
    /// Replaces `membership` once the plane has handled the events of the previous epoch.
    next_membership: Option<Arc<Membership>>,
    /// Set once the node has entered an epoch in which it does not vote.
    is_retired: bool,
    links: Links,
    receive_limit: Option<ReceiveLimit>,
    wal: WalHandle,
    delta: Duration,
    /// The latest reading of the state machine's clock, and the mesh's clock at that moment.
    last_reading: (Duration, Instant),
    /// The wall clock at `last_reading`.
    wall_ms: u64,
    has_pending_inputs: bool,
    mesh_events: Vec<MeshEvent>,
    result_signatures: Forwarder<ExecutionInput>,
    freshness_messages: Forwarder<FreshnessInput>,
    /// The first error of this iteration. It stops the node.
    failure: Option<anyhow::Error>,
    last_blame: Option<BlameReport>,
    startup_wait: Option<StartupWait>,
    /// When the block that ends this epoch was finalized.
    boundary_finalized_at: Option<Instant>,
    /// The monitoring message that the next iteration sends to the peers.
    pending_fault_message: Option<Vec<u8>>,
    has_reported_faults: bool,
    finality: LatencyStatistics,
    wal_sync: LatencyStatistics,
}

fn read_system_clock(id: ClockId) -> Duration {
    let time = clock_gettime(id);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Reads the clock that safety waits use. A time daemon may slew `CLOCK_MONOTONIC` by 8%.
fn read_raw_clock() -> Duration {
    read_system_clock(ClockId::MonotonicRaw)
}

fn create_consensus_config(
    context: &ControlContext,
    membership: &Membership,
    mesh_config: &MeshConfig,
) -> Config {
    let defaults = Config::new(membership.timing);
    Config {
        hop: context.config.hop_ms.map_or(defaults.hop, |hop_ms| {
            Duration::from_millis(hop_ms.get().into())
        }),
        lazy_delay: Duration::from_millis(context.config.acknowledgement_delay_ms),
        staggers_locks: context.config.staggered_locks,
        long_stall: mesh_config.get_max_stall(),
        ..defaults
    }
}

impl Driver {
    /// Binds the control port and replays the write-ahead log. Returns `None`, and leaves `hooks`, on a follower.
    pub fn start_validator(
        context: &Arc<ControlContext>,
        updates: &SharedWatch<Membership>,
        membership: &Arc<Membership>,
        hooks: &mut MeshHooks,
    ) -> Result<Option<Self>> {
        let Some(signer) = membership.role.get_signer().cloned() else {
            return Ok(None);
        };
        track_lost_disk(
            &context.supervisor,
            &context.directory,
            context.status.clone(),
        )?;
        context.status.reset_view(membership.get_epoch());
        context.finality.set_finality_restored(false);
        let mesh_config = create_mesh_config(context, membership);
        let config = create_consensus_config(context, membership, &mesh_config);
        let mesh =
            Mesh::bind(mesh_config, std::mem::take(hooks)).context("cannot use control_listen")?;
        *context.waker.lock() = Some(mesh.get_waker());
        let (wal, records) = wal_thread::start_thread(context, mesh.get_waker())?;
        let block_store = context.log.get_block_store();
        let contiguous_height = block_store.get_contiguous_height();
        block_store.sync_blocks()?;

        let delta = Duration::from_millis(membership.timing.delta_ms);
        let mut host = Host {
            context: context.clone(),
            updates: updates.clone(),
            membership: membership.clone(),
            next_membership: None,
            is_retired: false,
            links: Links::new(mesh, delta),
            receive_limit: None,
            wal,
            delta,
            last_reading: (read_raw_clock(), Instant::now()),
            wall_ms: get_unix_time_ms(),
            has_pending_inputs: false,
            mesh_events: Vec::new(),
            result_signatures: Forwarder::new(Instant::now()),
            freshness_messages: Forwarder::new(Instant::now()),
            failure: None,
            last_blame: None,
            startup_wait: None,
            boundary_finalized_at: None,
            pending_fault_message: None,
            has_reported_faults: false,
            finality: LatencyStatistics::default(),
            wal_sync: LatencyStatistics::default(),
        };
        let now = host.read_clock();
        let plane = ControlPlane::new(
            config,
            signer,
            records,
            rand::random(),
            contiguous_height,
            now,
        );
        let mut driver = Self {
            receive_budget: plane.get_receive_budget(),
            budget_lowered_at: None,
            disk_check: DiskCheck::Passed,
            has_published_stored_certificate: false,
            plane,
            host,
            rate_controller: RateController::new(context.config.bulk_mbit_s),
            shares_updated_at: Instant::now(),
            bulk_shares: BulkShares::default(),
            reported_at: Instant::now(),
        };
        driver.apply_receive_budget();
        driver.publish_report();
        Ok(Some(driver))
    }

    /// Runs until the node stops or ceases to vote, and returns the hooks of the mesh.
    pub fn run_loop(mut self) -> Result<MeshHooks> {
        let supervisor = self.host.context.supervisor.clone();
        while !supervisor.is_stopping() && !self.host.is_retired {
            self.run_iteration()?;
        }
        // The signatures on an epoch's last results may be among them.
        (self.host).flush_forwarders(Instant::now() + self.host.delta);
        let hooks = self.host.links.mesh.close();
        self.host.wal.close_log(&supervisor)?;
        Ok(hooks)
    }

    fn apply_receive_budget(&mut self) {
        let budget = self.plane.get_receive_budget();
        let previous = std::mem::replace(&mut self.receive_budget, budget);
        let overlap = Duration::from_millis(self.host.membership.timing.startup_timeout_ms);
        self.budget_lowered_at = (previous != budget).then(|| Instant::now() + overlap);
        let limit = ReceiveLimit {
            bytes_per_second: budget.bytes_per_second.max(previous.bytes_per_second),
            burst_bytes: budget.burst_bytes.max(previous.burst_bytes),
            handling_cost_bytes: ReceiveBudget::HANDLING_COST_BYTES,
        };
        self.host.receive_limit = Some(limit);
        let mesh = &mut self.host.links.mesh;
        (0..mesh.get_peer_count()).for_each(|peer| mesh.set_receive_limit(peer, Some(limit)));
    }

    fn forward_disk_check(&mut self) {
        let check = self.host.context.status.disk_check.get_value();
        if check != self.disk_check {
            if std::mem::replace(&mut self.disk_check, check) == DiskCheck::Passed {
                (self.plane).set_disk_check(&mut self.host, DiskCheck::Pending);
            }
            self.plane.set_disk_check(&mut self.host, check);
        }
        if check == DiskCheck::Outdated
            && !self.has_published_stored_certificate
            && let Some(certificate) = self.host.context.status.disk_check.get_certificate()
        {
            self.has_published_stored_certificate = true;
            (self.plane).publish_stored_certificate(&mut self.host, certificate);
        }
    }

    fn run_iteration(&mut self) -> Result<()> {
        self.forward_disk_check();
        self.plane.run_iteration(&mut self.host);
        let (_, now) = self.host.last_reading;
        self.host.flush_forwarders(now);
        if self.plane.get_receive_budget() != self.receive_budget
            || self.budget_lowered_at.is_some_and(|time| now >= time)
        {
            self.apply_receive_budget();
        }
        if now >= self.shares_updated_at + RateController::UPDATE_INTERVAL {
            self.update_bulk_shares(now);
        }
        if now >= self.reported_at + REPORT_INTERVAL {
            self.reported_at = now;
            self.publish_report();
        }
        self.host.failure.take().map_or(Ok(()), Err)
    }

    fn update_bulk_shares(&mut self, now: Instant) {
        let context = &self.host.context;
        let shares = self.rate_controller.update_shares(
            self.host.delta,
            now - std::mem::replace(&mut self.shares_updated_at, now),
            &self.host.links.mesh.take_delay_samples(),
            context.bulk_usage.get_usage(),
        );
        if shares.egress_percent < self.bulk_shares.egress_percent
            || shares.ingress_percent < self.bulk_shares.ingress_percent
        {
            info!(
                ?shares,
                "control messages are queueing; reducing the rate of live bulk data"
            );
        }
        if shares != self.bulk_shares && context.queues.bulk_shares.try_push(shares, 0).is_ok() {
            self.bulk_shares = shares;
        }
    }

    fn publish_report(&mut self) {
        let (host, status) = (&mut self.host, self.plane.get_status());
        let (_, now) = host.last_reading;
        let wal_wait = (host.links.own_stalls).subtract_stalls(host.wal.get_sync_wait(now), now);
        let timing = host.membership.timing;
        let wal_wait_ms = wal_wait.as_millis() as u64;
        let storage_faults = StorageFaults {
            is_wal_blocked: is_wal_blocked(wal_wait_ms, timing.delta_ms, timing.block_interval_ms),
            is_recovering: status.is_recovering,
            is_lagging: host.context.status.is_lagging.load(Ordering::Relaxed),
            lacks_disk_space: host.context.status.lacks_disk_space.load(Ordering::Relaxed),
            is_store_blocked: (host.context.status.is_store_blocked).load(Ordering::Relaxed),
            is_log_incomplete: (host.context.status.is_log_incomplete).load(Ordering::Relaxed),
        };
        let raised_bounds = TimingBounds::find_raised(&timing, &host.membership.genesis.parameters);
        if let Some(unlinked_indexes) = host.context.status.unlinked_indexes.try_lock() {
            let peer_count = host.links.mesh.get_peer_count();
            let message =
                storage_faults.encode_message(&unlinked_indexes, raised_bounds, peer_count);
            // One empty report ends the last one, which the peers would otherwise apply for seconds.
            let had_faults = std::mem::replace(&mut host.has_reported_faults, message.is_some());
            host.pending_fault_message = message.or_else(|| had_faults.then(|| vec![0]));
        }
        host.context.status.view.set(status.view);
        let (links, bytes_sent, bytes_received) =
            host.links.build_reports(&status, host.last_reading.1);
        let report = Arc::new(ControlReport {
            updated_at_ms: get_unix_time_ms(),
            phase: convert_phase(&status),
            bytes_sent,
            bytes_received,
            traffic: host.links.build_traffic_report(),
            stalls: host.links.own_stalls.statistics.clone(),
            last_blame: host.last_blame.clone(),
            startup_wait: host.startup_wait,
            finalized_height: Height(host.context.status.finalized_height.get()),
            boundary_age_ms: (host.boundary_finalized_at)
                .map(|time| time.elapsed().as_millis() as u64),
            finality: host.finality.clone(),
            wal_sync: host.wal_sync.clone(),
            wal_wait_ms,
            storage_faults,
            raised_bounds,
            bulk_egress_percent: self.bulk_shares.egress_percent,
            bulk_ingress_percent: self.bulk_shares.ingress_percent,
            links,
        });
        if let Some(mut slot) = host.context.status.control.try_lock() {
            *slot = Some(report);
        }
    }
}

fn convert_phase(status: &ConsensusStatus) -> Phase {
    match status.phase {
        vatrena_consensus::Phase::Starting => Phase::Starting,
        _ if !status.is_view_active => Phase::ChangingView,
        vatrena_consensus::Phase::Abstaining => Phase::Abstaining,
        vatrena_consensus::Phase::Voting => Phase::Voting,
    }
}

impl Host {
    /// Closes the connections that the change ends, and appends the events that take the plane to its epoch.
    fn enter_epoch(
        &mut self,
        membership: Arc<Membership>,
        events: &mut VecDeque<ControlEvent>,
    ) -> Result<()> {
        let Some(signer) = membership.role.get_signer().cloned() else {
            self.is_retired = true;
            return Ok(());
        };
        let identify_node = |membership: &Membership| {
            let validator = &membership.genesis.validators[signer.get_index()];
            (
                validator.get_transport_key(),
                validator.control_address.clone(),
            )
        };
        let is_reconnecting = identify_node(&membership) != identify_node(&self.membership);
        let mesh_config = MeshConfig {
            receive_limit: self.receive_limit,
            ..create_mesh_config(&self.context, &membership)
        };
        let config = create_consensus_config(&self.context, &membership, &mesh_config);
        self.delta = Duration::from_millis(membership.timing.delta_ms);
        self.next_membership = Some(membership);
        self.links.reconfigure(mesh_config, self.delta)?;
        self.links.mesh.take_events(&mut self.mesh_events);
        self.convert_mesh_events(events);
        let entry = EpochEntry {
            config,
            signer,
            nonce: rand::random(),
            is_reconnecting,
        };
        events.push_back(ControlEvent::EnterEpoch(entry.into()));
        Ok(())
    }

    fn convert_mesh_events(&mut self, events: &mut VecDeque<ControlEvent>) {
        for event in self.mesh_events.drain(..) {
            let convert_peer = ValidatorIndex::from_usize;
            let event = match event {
                MeshEvent::Message(peer, frame) => ControlEvent::Frame(convert_peer(peer), frame),
                MeshEvent::Connected(peer) => ControlEvent::Connected(convert_peer(peer)),
                MeshEvent::Disconnected(peer) if self.links.mesh.is_closed_by_peer(peer) => {
                    events.push_back(ControlEvent::Disconnected(convert_peer(peer)));
                    match self.links.was_timely_at_closure(peer) {
                        true => ControlEvent::TimelyLinkClosedByPeer(convert_peer(peer)),
                        false => ControlEvent::ClosedByPeer(convert_peer(peer)),
                    }
                }
                MeshEvent::Disconnected(peer) => ControlEvent::Disconnected(convert_peer(peer)),
                MeshEvent::BarrierPassed(id) => ControlEvent::BarrierPassed(id),
                MeshEvent::InputInterrupted => ControlEvent::InputInterrupted,
            };
            events.push_back(event);
        }
    }

    fn flush_forwarders(&mut self, now: Instant) {
        let (config, queues) = (&self.context.config, &self.context.queues);
        let interval =
            FORWARDING_WAKE_INTERVALS * config.get_wake_interval(&self.membership.genesis);
        (self.result_signatures).flush_items(&queues.execution, now, interval);
        (self.freshness_messages).flush_items(&queues.freshness, now, interval);
    }

    /// Converts a time of the state machine to one of the mesh.
    fn convert_time(&self, time: Duration) -> Instant {
        let (reading, instant) = self.last_reading;
        instant + time.saturating_sub(reading)
    }

    fn log_event(&mut self, event: Event) {
        self.startup_wait = StartupWait::apply_event(self.startup_wait, event);
        match event {
            Event::DataLost => warn!(
                required_peer_count = self.membership.committee.get_fault_limit() + 1,
                "the data directory has no write-ahead log, or an incomplete one, so this validator waits \
                 for peers that have theirs; check that its volume is mounted, or for the first start of a network \
                 run `vatrena member join --first-start`"
            ),
            Event::ClockUnconfirmed { gap_ms, wait } => warn!(
                gap_s = gap_ms / 1_000,
                wait_s = wait.as_secs(),
                "the wall clock is far ahead of the last block, so start-up waits; correct the clock, \
                 or if it is right, stop the node and run `vatrena member confirm-clock`"
            ),
            Event::StartupFinished {
                view,
                first_votable_round,
            } => {
                self.context
                    .status
                    .disk_check
                    .update_value(DiskCheck::Passed);
                info!(view, first_votable_round, "start-up finished");
            }
            Event::RecoveryStarted => warn!(
                "peers may have given up on this validator; not voting until they have answered"
            ),
            Event::RecoveryFinished => info!("the peers have answered; voting again"),
            Event::ViewEntered { view, leader } => {
                self.context.status.view.set(view);
                info!(view, leader = leader.0, "entered a view");
            }
            Event::ViewActivated { view } => info!(view, "the view is active"),
            Event::Blamed { view, reason } => {
                warn!(view, %reason, "blaming the leader");
                self.last_blame = Some(BlameReport {
                    view,
                    leader: self.membership.committee.get_leader(view),
                    reason: reason.to_string(),
                });
            }
            Event::PeerMuted { .. } => {}
        }
    }
}

impl ControlIo for Host {
    fn read_clock(&mut self) -> Now {
        let monotonic = read_raw_clock();
        let (previous, _) = std::mem::replace(&mut self.last_reading, (monotonic, Instant::now()));
        // A poll waits for at most Δ/2, which the kernel rounds up to whole milliseconds.
        if monotonic > previous + self.delta + Duration::from_millis(2) {
            (self.links.own_stalls).record_stall(
                monotonic - previous,
                self.last_reading.1,
                get_unix_time_ms(),
            );
            warn!(
                stall_ms = (monotonic - previous).as_millis(),
                "the control thread stalled"
            );
        }
        self.wall_ms = get_unix_time_ms();
        Now {
            monotonic,
            // A stall between the two readings can only make this too small.
            suspended: read_system_clock(ClockId::Boottime)
                .saturating_sub(read_system_clock(ClockId::Monotonic)),
            wall_ms: self.wall_ms,
        }
    }

    fn poll_events(&mut self, timeout: Duration, events: &mut VecDeque<ControlEvent>) {
        let timeout = if self.has_pending_inputs {
            Duration::ZERO
        } else {
            let (_, now) = self.last_reading;
            (timeout.min(STOP_CHECK_INTERVAL))
                .min(self.result_signatures.get_timeout(now))
                .min(self.freshness_messages.get_timeout(now))
        };
        self.links.mesh.poll_events(timeout, &mut self.mesh_events);
        // A poll is answered with what is held, so the other threads' inputs go first.
        while let Some(completion) = self.wal.pop_completion() {
            (self.wal_sync).record_sample(completion.duration, self.delta, get_unix_time_ms());
            events.push_back(ControlEvent::Synced(completion.token));
        }
        if let Some(message) = self.pending_fault_message.take() {
            let input = ControlInput::BroadcastFaults(message.into());
            events.push_back(ControlEvent::Input(input));
        }
        let queue = &self.context.queues.control;
        let inputs =
            Vec::from_iter(std::iter::from_fn(|| queue.try_pop()).take(MAX_INPUTS_PER_POLL));
        self.has_pending_inputs = inputs.len() == MAX_INPUTS_PER_POLL;
        if let Some(membership) = self.updates.take_update()
            && let Err(error) = self.enter_epoch(membership, events)
        {
            (self.failure, self.is_retired) = (Some(error), true);
        }
        if !self.is_retired {
            events.extend(inputs.into_iter().map(ControlEvent::Input));
        }
        self.convert_mesh_events(events);
    }

    fn send_frame(
        &mut self,
        recipients: ValidatorSet,
        frame: ControlFrame,
        deadline: Option<Duration>,
    ) {
        let deadline = deadline.map(|deadline| self.convert_time(deadline));
        self.links.send_frame(recipients, frame, deadline);
    }

    fn flush_output(&mut self) {
        if let Err(error) = self.wal.submit_commands() {
            self.failure.get_or_insert(error);
        }
        self.links.mesh.flush_or_disconnect();
    }

    fn begin_barrier(&mut self) -> u64 {
        self.links.mesh.begin_barrier()
    }

    fn get_round_trip(&mut self, peer: ValidatorIndex) -> Option<Duration> {
        self.links
            .get_fresh_round_trip(peer.into(), self.last_reading.1)
    }

    fn disconnect_peer(&mut self, peer: ValidatorIndex) {
        self.links.mesh.disconnect_peer(peer.into());
    }

    fn publish_block(&mut self, block: &FinalizedBlock) -> bool {
        if block.header.ends_epoch() {
            self.boundary_finalized_at.get_or_insert_with(Instant::now);
        }
        let unix_time_ms = get_unix_time_ms();
        // The timestamp of a log that is dated ahead does not show when the block was proposed.
        if block.header.timestamp_ms <= unix_time_ms + self.membership.timing.max_clock_skew_ms {
            let latency =
                Duration::from_millis(unix_time_ms.saturating_sub(block.header.timestamp_ms));
            self.finality
                .record_sample(latency, Duration::MAX, unix_time_ms);
        }
        self.context.finality.publish_block(block)
    }

    fn forward_result_signatures(&mut self, peer: ValidatorIndex, payload: Bytes) {
        let heap_bytes = payload.len();
        let input = ExecutionInput::Signatures(peer, payload);
        self.result_signatures.push_item(input, heap_bytes);
    }

    fn forward_freshness_message(&mut self, peer: ValidatorIndex, payload: Bytes) {
        let heap_bytes = payload.len();
        let input = FreshnessInput::Control(peer, payload);
        self.freshness_messages.push_item(input, heap_bytes);
    }

    fn forward_change(&mut self, change: CertifiedChange) {
        let heap_bytes = get_message_limit(self.membership.committee.get_size());
        self.context.queues.changes.push_or_drop(change, heap_bytes);
    }

    fn publish_read_index(&mut self, number: u64, height: Height) {
        let queue = &self.context.queues.freshness;
        queue.push_or_drop(FreshnessInput::ReadIndex(number, height), 0);
    }

    fn publish_immediate_read_index(&mut self, number: u64, height: Height) {
        let queue = &self.context.queues.freshness;
        queue.push_or_drop(FreshnessInput::ImmediateReadIndex(number, height), 0);
    }

    fn execute_action(&mut self, action: Action) {
        let queues = &self.context.queues;
        match action {
            Action::Send { .. } | Action::StartBarrier(_) | Action::Finalized(_) => {
                unreachable!("the control plane executes {action:?} itself")
            }
            Action::FinalityRestored => self.context.finality.set_finality_restored(true),
            Action::AppendWal(record) => self.wal.push_command(WalCommand::Append(record)),
            Action::RewriteWal(records) => self.wal.push_command(WalCommand::Rewrite(records)),
            Action::SyncWal(token) => self.wal.push_command(WalCommand::Sync(token)),
            Action::HeaderRecovered(header) => {
                let heap_bytes = size_of_val(&header.lanes[..]);
                queues
                    .chain
                    .push_or_drop(ChainInput::Header(header), heap_bytes);
            }
            Action::Acknowledged { peer, batch } => {
                // The bulk thread reads its queue before it acts on acknowledgements.
                let (epoch, height) = (self.membership.get_epoch(), batch.height);
                _ = (queues.bulk).try_push_without_waking(
                    BulkInput::Acknowledged {
                        epoch,
                        peer,
                        height,
                    },
                    0,
                );
            }
            Action::Equivocation(evidence) => {
                let view = evidence.get_view();
                let leader = self.membership.committee.get_leader(view);
                error!(view, leader = leader.0, "the leader equivocated");
                self.wal.push_command(WalCommand::StoreEvidence(
                    evidence,
                    self.membership.committee.clone(),
                ));
            }
            Action::SafetyViolation {
                finalized,
                certificate,
                headers,
            } => {
                // The chain thread writes the evidence and stops the node.
                let (height, conflicting) = (finalized.height, certificate.statement.0);
                let proof = FinalityProof {
                    headers,
                    certificate,
                };
                if queues
                    .chain
                    .try_push(ChainInput::SafetyViolation { height, proof }, 0)
                    .is_err()
                {
                    self.failure.get_or_insert(anyhow!(
                        "a commit certificate for {conflicting:?} contradicts the finalized block \
                         {finalized:?}; more than f validators are faulty"
                    ));
                }
            }
            Action::CheckCertificate(certificate) => {
                let heap_bytes = size_of_val(&certificate.signatures[..]);
                queues
                    .chain
                    .push_or_drop(ChainInput::CheckCertificate(certificate), heap_bytes);
            }
            Action::Report(event) => self.log_event(event),
        }
    }

    fn record_epoch_entry(&mut self) {
        if let Some(membership) = self.next_membership.take() {
            self.context.status.reset_view(membership.get_epoch());
            self.membership = membership;
        }
        (self.last_blame, self.boundary_finalized_at) = (None, None);
        self.context.finality.set_finality_restored(false);
    }

    fn convert_timestamp(&mut self, time: Duration) -> u64 {
        self.links.mesh.get_timestamp_us(self.convert_time(time))
    }

    fn record_message(&mut self, peer: ValidatorIndex, timestamp_us: u64) {
        let ((_, now), unix_time_ms) = (self.last_reading, self.wall_ms);
        (self.links).record_message(peer.into(), timestamp_us, now, unix_time_ms);
    }

    fn record_faults(&mut self, peer: ValidatorIndex, payload: &[u8]) {
        (self.links).record_faults(peer.into(), payload, self.last_reading.1);
    }

    fn record_invalid_message(&mut self, peer: ValidatorIndex, error: &dyn Display) {
        self.links.record_invalid_message(peer.into(), error);
    }
}
