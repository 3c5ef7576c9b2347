//! The loop around the consensus state machine. It meets the four obligations that the
//! documentation of `vatrena_consensus` lists.

use std::{
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use bytes::Bytes;
use tracing::{error, info, warn};
use vatrena_consensus::{
    Action, Config, Consensus, Event, FlushToken, Input, Message, Now, WalRecord,
};
use vatrena_network::{BulkBackoff, BulkShares, BulkUsage, Event as MeshEvent, Mesh};
use vatrena_replica::routing::{BulkInput, ChainInput, ControlInput, ExecutionInput};
use vatrena_runtime::{STOP_CHECK_INTERVAL, get_unix_time_ms};
use vatrena_types::{FinalizedBlock, Signer, ValidatorIndex, ValidatorSet};

use super::{
    ControlContext, ControlReport, Phase,
    links::Links,
    wal_thread::{WalCommand, WalHandle},
    wire::{ControlChannel, ControlFrame},
};
use crate::latency::LatencyStatistics;

/// Read budgets that each peer gets before a timer acts. An honest backlog is far smaller.
const MAX_POLLS_BEFORE_TICK: usize = 16;
/// Inputs from other threads that are handled between two polls of the sockets.
const MAX_INPUTS_PER_ITERATION: usize = 512;

pub(super) struct Driver {
    context: Arc<ControlContext>,
    consensus: Consensus,
    links: Links,
    wal: WalHandle,
    delta: Duration,
    /// The zero of the state machine's monotonic time.
    origin: Instant,
    iteration_started_at: Instant,
    has_pending_inputs: bool,
    pending_flush: Option<FlushToken>,
    mesh_events: Vec<MeshEvent>,
    /// The peers whose last reported round trip was at most 2Δ.
    timely_peers: ValidatorSet,
    links_checked_at: Instant,
    /// Spans the finalized blocks that the chain thread's queue refused and its store still lacks.
    dropped_heights: Option<RangeInclusive<u64>>,
    backoff: BulkBackoff,
    /// The shares that the bulk thread was last given.
    bulk_shares: BulkShares,
    reported_at: Instant,
    stall_count: u64,
    finality: LatencyStatistics,
    wal_sync: LatencyStatistics,
}

impl Driver {
    pub fn new(
        context: Arc<ControlContext>,
        signer: Signer,
        mesh: Mesh,
        wal: WalHandle,
        records: Vec<WalRecord>,
    ) -> Result<Self> {
        let block_store = context.log.get_block_store();
        let contiguous_height = block_store.get_contiguous_height();
        block_store.sync_blocks()?;

        let parameters = context.genesis.parameters;
        let (origin, delta) = (Instant::now(), Duration::from_millis(parameters.delta_ms));
        let now = Now {
            monotonic: Duration::ZERO,
            wall_ms: get_unix_time_ms(),
        };
        let config = Config {
            vote_routing: context.config.vote_routing,
            lazy_delay: Duration::from_millis(context.config.acknowledgement_delay_ms)
                .min(delta / 2),
            ..Config::new(parameters)
        };
        let mut driver = Self {
            consensus: Consensus::new(config, signer, records, rand::random(), now),
            links: Links::new(mesh, parameters, config.lazy_delay),
            backoff: BulkBackoff::new(delta, context.config.bulk_mbit_s),
            context,
            wal,
            delta,
            origin,
            iteration_started_at: origin,
            has_pending_inputs: false,
            pending_flush: None,
            mesh_events: Vec::new(),
            timely_peers: ValidatorSet::default(),
            links_checked_at: origin,
            dropped_heights: None,

            bulk_shares: BulkShares::default(),
            reported_at: origin,
            stall_count: 0,
            finality: LatencyStatistics::default(),
            wal_sync: LatencyStatistics::default(),
        };
        driver.handle_input(Input::LogStored {
            contiguous_height,
            emitted_height: 0,
        })?;
        driver.publish_report();
        Ok(driver)
    }

    /// Waits for input or the next deadline, and handles everything that is due.
    pub fn run_iteration(&mut self) -> Result<()> {
        let started_at = Instant::now();
        self.detect_stall(started_at)?;
        let deadline = self.origin
            + self
                .consensus
                .get_next_deadline()
                .min(started_at - self.origin + self.delta / 2);
        let timeout = match self.has_pending_inputs {
            true => Duration::ZERO,
            false => deadline
                .saturating_duration_since(started_at)
                .min(STOP_CHECK_INTERVAL),
        };
        self.receive_messages(timeout)?;
        self.handle_thread_inputs()?;
        if deadline <= started_at {
            for _ in 1..MAX_POLLS_BEFORE_TICK {
                if self.links.mesh.has_pending_input() {
                    self.receive_messages(Duration::ZERO)?;
                }
            }
            // The tick is dated before the polls: whatever had arrived by then is now handled.
            self.handle_input_at(started_at, Input::Tick)?;
        }
        self.check_links()?;
        self.flush_output()
    }

    /// An iteration waits for at most Δ/2, so a much longer one means that the thread did not run.
    fn detect_stall(&mut self, now: Instant) -> Result<()> {
        let elapsed = now - std::mem::replace(&mut self.iteration_started_at, now);
        // The kernel rounds a timeout up to whole milliseconds, which matters for a tiny Δ.
        if elapsed > self.delta + Duration::from_millis(2) {
            self.stall_count += 1;
            warn!(
                stall_ms = elapsed.as_millis(),
                "the control thread stalled; restarting its waits"
            );
            self.handle_input(Input::Stalled)?;
        }
        Ok(())
    }

    fn receive_messages(&mut self, timeout: Duration) -> Result<()> {
        let mut events = std::mem::take(&mut self.mesh_events);
        self.links.mesh.poll_events(timeout, &mut events);
        for event in events.drain(..) {
            match event {
                MeshEvent::Message(peer, message) => self.handle_frame(peer, message)?,
                MeshEvent::BarrierPassed(_) | MeshEvent::InputInterrupted => {}
                MeshEvent::Connected(peer) => {
                    self.handle_input(Input::Connected(peer as ValidatorIndex))?
                }
                MeshEvent::Disconnected(peer) => {
                    self.links.handle_disconnection(peer);
                    self.timely_peers.remove(peer as ValidatorIndex);
                    self.handle_input(Input::Disconnected(peer as ValidatorIndex))?;
                }
            }
        }
        self.mesh_events = events;
        Ok(())
    }

    fn handle_frame(&mut self, peer_index: usize, message: Bytes) -> Result<()> {
        let (peer, frame_bytes) = (peer_index as ValidatorIndex, message.len());
        let Some(ControlFrame {
            channel,
            timestamp_us,
            payload,
        }) = ControlFrame::decode(message)
        else {
            self.links
                .record_invalid_message(peer_index, &"malformed envelope");
            return Ok(());
        };
        if channel == ControlChannel::Execution {
            _ = self
                .context
                .queues
                .execution
                .try_push(ExecutionInput::Signatures(peer, payload), frame_bytes);
            return Ok(());
        }
        match Message::decode_bounded(&payload, self.context.committee.get_size()) {
            Ok(message) => {
                let (now, unix_time_ms) = (Instant::now(), get_unix_time_ms());
                self.links
                    .record_delay(peer_index, timestamp_us, now, unix_time_ms);
                self.links.record_gap(peer_index, now, unix_time_ms);
                self.handle_input_at(now, Input::Message { peer, message })?;
            }
            Err(error) => self.links.record_invalid_message(peer_index, &error),
        }
        Ok(())
    }

    fn handle_thread_inputs(&mut self) -> Result<()> {
        while let Some(completion) = self.wal.pop_completion() {
            self.wal_sync
                .record_sample(completion.duration, self.delta, get_unix_time_ms());
            self.handle_input(Input::Synced(completion.token))?;
        }
        self.has_pending_inputs = true;
        for _ in 0..MAX_INPUTS_PER_ITERATION {
            match self.context.queues.control.try_pop() {
                Some(ControlInput::Held(batch)) => self.handle_input(Input::Held(batch))?,
                Some(ControlInput::RequestHeader { hash, .. }) => {
                    self.handle_input(Input::RequestHeader(hash))?
                }
                Some(ControlInput::BroadcastExecution(payload)) => {
                    self.links.broadcast_execution(payload)
                }
                Some(ControlInput::LogStored {
                    contiguous_height,
                    received_height,
                }) => {
                    self.dropped_heights
                        .take_if(|heights| *heights.end() <= contiguous_height);
                    let first_dropped = self
                        .dropped_heights
                        .as_ref()
                        .map_or(u64::MAX, |heights| *heights.start());
                    let emitted_height = received_height.min(first_dropped - 1);
                    self.handle_input(Input::LogStored {
                        contiguous_height,
                        emitted_height,
                    })?;
                }
                None => {
                    self.has_pending_inputs = false;
                    break;
                }
            }
        }
        Ok(())
    }

    /// Reports a change in a link's timeliness within Δ/2, and all round trips with each report.
    fn check_links(&mut self) -> Result<()> {
        let now = Instant::now();
        let is_report_due = now >= self.reported_at + BulkBackoff::UPDATE_INTERVAL;
        if !is_report_due && now < self.links_checked_at + self.delta / 2 {
            return Ok(());
        }
        self.links_checked_at = now;
        for peer in self.context.committee.iter_validators() {
            let round_trip = self.links.get_fresh_round_trip(peer.into(), now);
            let is_timely = round_trip.is_some_and(|round_trip| round_trip <= 2 * self.delta);
            if is_timely != self.timely_peers.contains(peer) || (is_timely && is_report_due) {
                match is_timely {
                    true => _ = self.timely_peers.insert(peer),
                    false => self.timely_peers.remove(peer),
                }
                self.handle_input(Input::LinkMeasured { peer, round_trip })?;
            }
        }
        if is_report_due {
            self.reported_at = now;
            self.update_bulk_shares();
            self.publish_report();
        }
        Ok(())
    }

    fn update_bulk_shares(&mut self) {
        let usage = BulkUsage {
            sent_bytes: self.context.bulk_sent_bytes.get_value().0,
            received_bytes: self.context.bulk_received_bytes.get_value().0,
        };
        let shares = self.backoff.update_shares(&mut self.links.mesh, usage);
        let BulkShares {
            egress_percent,
            ingress_percent,
        } = shares;
        if egress_percent < self.bulk_shares.egress_percent
            || ingress_percent < self.bulk_shares.ingress_percent
        {
            info!(
                egress_percent,
                ingress_percent, "control messages are queueing; reducing the bulk rate"
            );
        }
        if shares != self.bulk_shares && self.context.queues.bulk_shares.try_push(shares, 0).is_ok()
        {
            self.bulk_shares = shares;
        }
    }

    /// Starts the pending disk writes, and writes the pending messages with one call per peer.
    fn flush_output(&mut self) -> Result<()> {
        self.wal.submit_commands()?;
        while let Some(token) = self.pending_flush.take() {
            self.links.mesh.flush_or_disconnect();
            self.handle_input(Input::Flushed(token))?;
            self.wal.submit_commands()?;
        }
        self.links.mesh.flush_frames();
        Ok(())
    }

    fn handle_input(&mut self, input: Input) -> Result<()> {
        self.handle_input_at(Instant::now(), input)
    }

    fn handle_input_at(&mut self, time: Instant, input: Input) -> Result<()> {
        let now = Now {
            monotonic: time - self.origin,
            wall_ms: get_unix_time_ms(),
        };
        self.consensus.handle_input(now, input);
        while let Some(action) = self.consensus.poll_action() {
            self.execute_action(action, time)?;
        }
        Ok(())
    }

    fn execute_action(&mut self, action: Action, decided_at: Instant) -> Result<()> {
        let ControlContext {
            committee, queues, ..
        } = &*self.context;
        match action {
            Action::Send {
                recipients,
                message,
                urgency,
            } => {
                let payload = message.encode_bounded(committee.get_size())?;
                self.links
                    .send_consensus(recipients.iter(), payload.into(), urgency, decided_at);
            }
            Action::AwaitFlush(token) => self.pending_flush = Some(token),
            Action::AppendWal(record) => self.wal.push_command(WalCommand::Append(record)),
            Action::RewriteWal(records) => self.wal.push_command(WalCommand::Rewrite(records)),
            Action::SyncWal(token) => self.wal.push_command(WalCommand::Sync(token)),
            Action::Finalized(block) => self.publish_block(&block),
            Action::HeaderRecovered(header) => {
                let heap_bytes = size_of_val(&header.lanes[..]);
                _ = queues
                    .chain
                    .try_push(ChainInput::Header(header), heap_bytes);
            }
            Action::Acknowledged { peer, batch } => {
                // The bulk thread reads its queue before it acts on acknowledgements.
                _ = queues.bulk.try_push_without_waking(
                    BulkInput::Acknowledged {
                        peer,
                        height: batch.height,
                    },
                    0,
                );
            }
            Action::Equivocation(evidence) => {
                let view = evidence.get_view();
                error!(
                    view,
                    leader = committee.get_leader(view),
                    "the leader equivocated"
                );
                self.wal.push_command(WalCommand::StoreEvidence(evidence));
            }
            Action::SafetyViolation {
                finalized,
                conflicting,
            } => bail!(
                "a commit certificate for {conflicting:?} contradicts the finalized block \
                 {finalized:?}; more than f validators are faulty"
            ),
            Action::Report(event) => self.log_event(event),
        }
        Ok(())
    }

    fn publish_block(&mut self, block: &FinalizedBlock) {
        let height = block.header.height;
        if !self.context.finality.publish_block(block) {
            let first_height = self
                .dropped_heights
                .take()
                .map_or(height, |heights| *heights.start());
            self.dropped_heights = Some(first_height..=height);
        }
        let unix_time_ms = get_unix_time_ms();
        let latency = Duration::from_millis(unix_time_ms.saturating_sub(block.header.timestamp_ms));
        self.finality
            .record_sample(latency, Duration::MAX, unix_time_ms);
    }

    fn log_event(&mut self, event: Event) {
        match event {
            Event::StartupFinished {
                view,
                first_votable_round,
            } => info!(view, first_votable_round, "start-up finished"),
            Event::ViewEntered { view, leader } => info!(view, leader, "entered a view"),
            Event::ViewActivated { view } => info!(view, "the view is active"),
            Event::Blamed { view, reason } => warn!(view, %reason, "blaming the leader"),
            Event::PeerMuted { peer, violation } => {
                self.links.record_invalid_message(peer.into(), &violation)
            }
        }
        self.update_view();
    }

    fn update_view(&mut self) {
        let status = self.consensus.get_status();
        self.context.status.view.set(status.view);
        self.links.set_leader(status.leader);
    }

    fn publish_report(&mut self) {
        self.update_view();
        let status = self.consensus.get_status();
        let phase = match status.phase {
            vatrena_consensus::Phase::Starting => Phase::Starting,
            _ if !status.is_view_active => Phase::ChangingView,
            vatrena_consensus::Phase::Abstaining => Phase::Abstaining,
            vatrena_consensus::Phase::Voting => Phase::Voting,
        };
        let (links, bytes_sent, bytes_received) = self.links.build_reports();
        let report = Arc::new(ControlReport {
            updated_at_ms: get_unix_time_ms(),
            phase,
            bytes_sent,
            bytes_received,
            stall_count: self.stall_count,
            finality: self.finality.clone(),
            wal_sync: self.wal_sync.clone(),
            bulk_egress_percent: self.bulk_shares.egress_percent,
            bulk_ingress_percent: self.bulk_shares.ingress_percent,
            links,
        });
        if let Some(mut slot) = self.context.status.control.try_lock() {
            *slot = Some(report);
        }
    }
}
