//! The bulk thread: connects the mesh, the lanes state machine and the pipeline.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use vatrena_lanes::{Action, Config, Input, Lanes, Message, Recovered};
use vatrena_network::{
    BulkShares, Event, Frame, Mesh, MeshConfig, MeshHooks, PeerConfig, Priority,
};
use vatrena_replica::{
    PeerIndex,
    routing::{BulkInput, ChainInput, Channel, ControlInput, ExecutionInput, PeerEvent},
};
use vatrena_runtime::watch::{BulkRoundTripMicros, ConnectedValidatorCount};
use vatrena_storage::{BatchWriter, Location};
use vatrena_types::{SignedBatchHeader, ValidatorIndex};

use super::{
    BulkContext, BulkQueues, BulkWatches, ReceivedBytes, SentBytes,
    pipeline::Pipeline,
    verifier::VerificationJob,
    writer::{IndexedBlock, WriteJob},
};

/// While this many received bytes await verification or a sync, TCP pushes back on the peers.
const MAX_PIPELINE_BYTES: usize = 96 << 20;
/// Peers' frames may fill only half of another thread's queue, so that they cannot displace local input.
const MAX_FORWARDED_BYTES: usize = 32 << 20;
/// The frames of one peer that are passed to other threads per [`MAINTENANCE_INTERVAL`]. Without this
/// limit, half a million tiny frames would queue in front of finalized blocks and result signatures.
const MAX_FORWARDED_FRAMES: u32 = 400;
/// No batch is read for a peer whose send queue is this long.
const CONGESTED_QUEUE_BYTES: usize = 2 << 20;
/// How often a congested send queue is checked.
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How often round trips and gauges are refreshed.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

/// Binds the bulk port, and starts the bulk thread and its workers.
pub(crate) fn start_threads(
    context: BulkContext,
    queues: BulkQueues,
    watches: BulkWatches,
    (batch_writer, recovered): (BatchWriter, vatrena_storage::Recovered),
    hooks: MeshHooks,
) -> Result<()> {
    let context = &Arc::new(context);
    let own_lane = context.role.get_validator_index();
    // Of two validators, the one with the higher index dials. A follower dials its upstreams.
    let peers = context
        .peers
        .iter()
        .enumerate()
        .map(|(index, peer)| PeerConfig {
            key: peer.key,
            dial_address: peer
                .bulk_address
                .clone()
                .filter(|_| own_lane.is_none_or(|own| index < own.into())),
        });
    let (chain_id, listen_address) = (
        context.committee.get_chain_id(),
        Some(context.config.bulk_listen),
    );
    let mesh = Mesh::bind(
        MeshConfig::new_bulk(
            chain_id,
            &context.secret_key,
            listen_address,
            peers.collect(),
        ),
        hooks,
    )?;

    context
        .status
        .assembled_height
        .set(recovered.assembled_height);
    let config = Config {
        own_lane,
        sources: context.peers.iter().map(|peer| peer.is_source).collect(),
        link_bytes_per_second: context.config.get_link_bytes_per_second(),
        dissemination: context.config.dissemination,
    };
    let vatrena_storage::Recovered {
        assembled_height,
        lane_heights,
        pending,
    } = recovered;
    let indexed = IndexedBlock {
        height: assembled_height,
        lane_heights: lane_heights.clone(),
    };
    let lanes = Lanes::new(
        config,
        context.committee.clone(),
        Recovered {
            assembled_height,
            lane_heights,
            pending,
        },
    );

    let pipeline = Pipeline::start_workers(context, batch_writer, indexed, queues.repairs.clone())?;
    let create_waker = || {
        let waker = mesh.get_waker();
        move || waker.wake()
    };
    queues.input.set_waker(create_waker());
    queues.own_batches.set_waker(create_waker());
    queues.shares.set_waker(create_waker());
    pipeline.completions.set_waker(create_waker());

    let driver = Driver {
        context: context.clone(),
        queues,
        watches,
        received_bytes: 0,
        forked_lanes: BTreeSet::new(),
        mesh,
        lanes,
        pipeline,
        own_lane,
        started_at: Instant::now(),
        next_maintenance: Duration::ZERO,
        pipeline_bytes: 0,
        is_paused: false,
        congested_peers: BTreeSet::new(),
        forwarded_counts: vec![0; context.peers.len()],
    };
    context.spawn_thread("bulk", |_| driver.run_loop())
}

struct Driver {
    context: Arc<BulkContext>,
    queues: BulkQueues,
    watches: BulkWatches,
    received_bytes: u64,
    forked_lanes: BTreeSet<ValidatorIndex>,
    mesh: Mesh,
    lanes: Lanes<Location>,
    pipeline: Pipeline,
    own_lane: Option<ValidatorIndex>,
    started_at: Instant,
    next_maintenance: Duration,
    pipeline_bytes: usize,
    is_paused: bool,
    congested_peers: BTreeSet<PeerIndex>,
    /// Per peer, the frames passed to other threads since the last maintenance.
    forwarded_counts: Vec<u32>,
}

impl Driver {
    fn run_loop(mut self) -> Result<()> {
        let context = self.context.clone();
        let mut events = Vec::new();
        self.apply_shares(Duration::ZERO, BulkShares::default());
        while !context.is_stopping() {
            let now = self.started_at.elapsed();
            for event in events.drain(..) {
                self.handle_event(now, event);
            }
            while let Some(batch) = self.queues.own_batches.try_pop() {
                self.lanes.handle_input(
                    now,
                    Input::OwnBatch(*batch.get_signed_header(), batch.get_bytes().clone()),
                );
                let heap_bytes = batch.get_memory_bytes();
                self.pipeline.writes.try_push(
                    WriteJob::Append {
                        batch,
                        pipeline_bytes: 0,
                    },
                    heap_bytes,
                )?;
            }
            while let Some(shares) = self.queues.shares.try_pop() {
                self.apply_shares(now, shares);
            }
            while let Some(input) = self.queues.input.try_pop() {
                self.handle_input(now, input);
            }
            for (input, pipeline_bytes) in self.pipeline.completions.drain_items() {
                self.pipeline_bytes -= pipeline_bytes;
                self.lanes.handle_input(now, input);
            }
            if now >= self.next_maintenance {
                self.next_maintenance = now + MAINTENANCE_INTERVAL;
                self.run_maintenance(now);
            }
            self.release_congested_peers(now);
            let has_more_blocks = self.add_stored_blocks(now)?;
            self.lanes.handle_timers(now);
            while let Some(action) = self.lanes.poll_action() {
                self.perform_action(now, action)?;
            }
            self.apply_backpressure();

            let mut timeout = self.lanes.get_next_deadline(now).saturating_sub(now);
            if has_more_blocks && self.lanes.get_next_block_height().is_some() {
                timeout = Duration::ZERO;
            } else if !self.congested_peers.is_empty() {
                timeout = timeout.min(CONGESTION_POLL_INTERVAL);
            }
            self.mesh.poll_events(timeout, &mut events);
        }
        Ok(())
    }

    fn handle_event(&mut self, now: Duration, event: Event) {
        match event {
            Event::BarrierPassed(_) | Event::InputInterrupted => {}
            Event::Connected(peer) => {
                self.lanes.handle_input(now, Input::Connected(peer));
                self.forward_event(Channel::Chain, PeerEvent::Connected(peer), 0);
                self.forward_event(Channel::Execution, PeerEvent::Connected(peer), 0);
            }
            Event::Disconnected(peer) => {
                self.lanes.handle_input(now, Input::Disconnected(peer));
                self.forward_event(Channel::Chain, PeerEvent::Disconnected(peer), 0);
                self.forward_event(Channel::Execution, PeerEvent::Disconnected(peer), 0);
            }
            Event::Message(peer, frame) => {
                self.received_bytes += frame.len() as u64;
                match frame.first().copied().and_then(Channel::from_tag) {
                    Some(Channel::Lanes) => self.handle_lanes_message(now, peer, frame.slice(1..)),
                    Some(channel) => self.forward_event(
                        channel,
                        PeerEvent::Message(peer, frame.slice(1..)),
                        frame.len(),
                    ),
                    None => tracing::debug!(peer, "ignoring a bulk frame with an unknown channel"),
                }
            }
        }
    }

    fn handle_lanes_message(&mut self, now: Duration, peer: PeerIndex, payload: Bytes) {
        match Message::decode(payload) {
            Ok(message) => self.lanes.handle_input(now, Input::Message(peer, message)),
            Err(error) => tracing::debug!(peer, %error, "ignoring a bulk frame"),
        }
    }

    fn forward_event(&mut self, channel: Channel, event: PeerEvent, heap_bytes: usize) {
        if let PeerEvent::Message(peer, _) = event {
            if self.forwarded_counts[peer] == MAX_FORWARDED_FRAMES {
                return;
            }
            self.forwarded_counts[peer] += 1;
        }
        let queues = &self.queues;
        let has_room = |queued_bytes| heap_bytes == 0 || queued_bytes < MAX_FORWARDED_BYTES;
        if channel == Channel::Chain && has_room(queues.chain.get_queued_bytes()) {
            queues
                .chain
                .push_or_drop(ChainInput::Peer(event), heap_bytes);
        } else if channel == Channel::Execution && has_room(queues.execution.get_queued_bytes()) {
            queues
                .execution
                .push_or_drop(ExecutionInput::Peer(event), heap_bytes);
        }
    }

    fn handle_input(&mut self, now: Duration, input: BulkInput) {
        match input {
            BulkInput::Finalized(header) => {
                if let Some(own_lane) = self.own_lane {
                    self.context
                        .own_lane
                        .release_finalized(header.lanes[usize::from(own_lane)].height);
                }
                self.lanes.handle_input(now, Input::Finalized(header));
            }
            // Every iteration of the loop looks for new blocks.
            BulkInput::BlocksStored => {}
            BulkInput::Repair(range) => self.lanes.handle_input(now, Input::Repair(range)),
            BulkInput::Acknowledged { peer, height } => self
                .lanes
                .handle_input(now, Input::Acknowledged(peer, height)),
            BulkInput::Send {
                peer,
                channel,
                payload,
            } => {
                let frame = Frame {
                    head: vec![channel as u8].into(),
                    body: payload,
                };
                _ = self.mesh.send_frame(peer, Priority::Repair, frame);
            }
        }
    }

    fn apply_shares(&mut self, now: Duration, shares: BulkShares) {
        let config = &self.context.config;
        shares.apply_to(&mut self.mesh, config.bulk_mbit_s);
        let [egress, ingress] = [shares.egress_percent, shares.ingress_percent]
            .map(|percent| config.get_link_bytes_per_second() * percent as f64 / 100.0);
        self.lanes
            .handle_input(now, Input::PacedRates { egress, ingress });
    }

    /// Feeds stored headers to the state machine, and returns whether its look-ahead filled up.
    fn add_stored_blocks(&mut self, now: Duration) -> Result<bool> {
        let contiguous_height = self.context.log.get_block_store().get_contiguous_height();
        while let Some(height) = self.lanes.get_next_block_height() {
            let block = if height <= contiguous_height {
                self.context.log.get_block(height)?
            } else {
                None
            };
            let Some(block) = block else { return Ok(false) };
            self.lanes.handle_input(now, Input::NextBlock(block.header));
        }
        Ok(true)
    }

    fn perform_action(&mut self, now: Duration, action: Action<Location>) -> Result<()> {
        match action {
            Action::Send(peer, priority, message) => {
                self.send_message(now, peer, priority, message)
            }
            Action::Verify {
                id,
                bytes,
                checks_transactions,
                is_catch_up,
            } => {
                let size_bytes = bytes.len();
                self.pipeline_bytes += size_bytes;
                let jobs = if is_catch_up {
                    &self.pipeline.catch_up_batches
                } else {
                    &self.pipeline.live_batches
                };
                jobs.try_push(
                    VerificationJob {
                        id,
                        bytes,
                        checks_transactions,
                        received_at: self.started_at + now,
                    },
                    size_bytes,
                )?;
            }
            Action::Held(id) if self.own_lane.is_some() => {
                self.queues.control.push_or_drop(ControlInput::Held(id), 0)
            }
            Action::Held(_) => {}
            Action::Assembled(header, batches) => self
                .pipeline
                .writes
                .try_push(WriteJob::Assembled(header, batches), 0)?,
            Action::Repaired(id, location) => self
                .pipeline
                .writes
                .try_push(WriteJob::Repaired(id, location), 0)?,
            Action::Read(request) => self.pipeline.reads.try_push(request, 0)?,
            Action::OwnTip(tip) => self.context.own_lane.raise_tip(tip),
            Action::Disseminated(height) => self.context.own_lane.mark_disseminated(height),
            Action::Fork(headers) => self.report_fork(*headers)?,
        }
        Ok(())
    }

    fn send_message(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        priority: vatrena_lanes::Priority,
        message: Message,
    ) {
        let priority = match priority {
            vatrena_lanes::Priority::Live => Priority::Live,
            vatrena_lanes::Priority::Repair => Priority::Repair,
            vatrena_lanes::Priority::CatchUp => Priority::CatchUp,
        };
        let mut head = vec![Channel::Lanes as u8];
        let body = message.encode_parts(&mut head);
        // The receiver fetches whatever is lost here.
        _ = self.mesh.send_frame(
            peer,
            priority,
            Frame {
                head: head.into(),
                body,
            },
        );
        if priority != Priority::Live
            && self.is_congested(peer)
            && self.congested_peers.insert(peer)
        {
            self.lanes.handle_input(now, Input::Congested(peer, true));
        }
    }

    fn is_congested(&self, peer: PeerIndex) -> bool {
        self.mesh.get_queued_bytes(peer) >= CONGESTED_QUEUE_BYTES
    }

    fn release_congested_peers(&mut self, now: Duration) {
        let released: Vec<_> = self
            .congested_peers
            .iter()
            .copied()
            .filter(|&peer| !self.is_congested(peer))
            .collect();
        for peer in released {
            self.congested_peers.remove(&peer);
            self.lanes.handle_input(now, Input::Congested(peer, false));
        }
    }

    fn apply_backpressure(&mut self) {
        let limit = if self.is_paused {
            MAX_PIPELINE_BYTES / 2
        } else {
            MAX_PIPELINE_BYTES
        };
        if self.is_paused != (self.pipeline_bytes > limit) {
            self.is_paused = !self.is_paused;
            (0..self.mesh.get_peer_count())
                .for_each(|peer| self.mesh.set_receive_paused(peer, self.is_paused));
        }
    }

    /// Counts every fork, and stores the first of each lane since start-up.
    fn report_fork(&mut self, headers: [SignedBatchHeader; 2]) -> Result<()> {
        let (lane, height) = (headers[0].header.lane, headers[0].header.height);
        let fork_count = &self.context.status.lanes[usize::from(lane)].fork_count;
        if self.forked_lanes.insert(lane) {
            tracing::warn!(
                lane,
                height,
                "the owner of a lane signed two batches for one height"
            );
            self.pipeline
                .writes
                .try_push(WriteJob::Fork(Box::new(headers)), 0)?;
        }
        fork_count.add(1);
        Ok(())
    }

    fn run_maintenance(&mut self, now: Duration) {
        self.forwarded_counts.fill(0);
        let status = &self.context.status;
        for peer in 0..self.mesh.get_peer_count() {
            let round_trip = self.mesh.get_round_trip(peer);
            if let Some(round_trip) = round_trip {
                self.lanes
                    .handle_input(now, Input::RoundTrip(peer, round_trip));
            }
            if let Some(lane_status) = status.lanes.get(peer) {
                let progress = self.lanes.get_lane_progress(peer as ValidatorIndex);
                lane_status
                    .is_connected
                    .store(self.mesh.is_connected(peer), Ordering::Relaxed);
                lane_status
                    .round_trip_us
                    .set(round_trip.unwrap_or_default().as_micros() as u64);
                lane_status.held_height.set(progress.held_height);
                lane_status.finalized_height.set(progress.finalized_height);
                lane_status.assembled_height.set(progress.assembled_height);
            }
        }
        let connected_count = (0..status.lanes.len())
            .filter(|&peer| self.mesh.is_connected(peer))
            .count()
            + usize::from(self.own_lane.is_some());
        let round_trip_us = self.lanes.get_median_round_trip().as_micros() as u64;
        self.watches
            .connected_count
            .set_value(ConnectedValidatorCount(connected_count));
        self.watches
            .round_trip
            .set_value(BulkRoundTripMicros(round_trip_us));
        self.watches
            .sent_bytes
            .set_value(SentBytes(self.mesh.get_sent_bytes()));
        self.watches
            .received_bytes
            .set_value(ReceivedBytes(self.received_bytes));
        status.bulk_bytes_received.set(self.received_bytes);
        status.bulk_bytes_sent.set(self.mesh.get_sent_bytes());
    }
}
