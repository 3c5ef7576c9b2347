//! The bulk thread: connects the mesh, the bulk plane's state machine and the workers.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use anyhow::Result;
use vatrena_lanes::{Config, PacedRates, Recovered};
use vatrena_network::{
    BulkShares, Event, Frame, Mesh, MeshConfig, MeshHooks, PeerConfig, Priority,
};
use vatrena_replica::{
    Membership,
    bulk_plane::{Action, BulkPlane, Input, is_answer_frame},
    change_sync::{self, ChangeSync},
    header_sync::{HeaderStore as _, find_change_conflict},
    routing::{ChainInput, ControlInput, ExecutionInput, HeapSize, PeerEvent},
};
use vatrena_runtime::{
    QueueSender, SharedWatch,
    stages::Stage,
    watch::{BulkRoundTripMicros, ConnectedValidatorCount, OwnUncertifiedBytes, OwnWindowBytes},
};
use vatrena_storage::{BatchWriter, LocalSegmentMeter, Location, TierReport};
use vatrena_types::{BlockHeader, MemberStatus, PeerIndex, SignedBatchHeader};

use super::{
    BulkContext, BulkQueues, BulkWatches,
    pipeline::Pipeline,
    quarantine::list_quarantined,
    read_delay::ReadDelayMeter,
    writer::{IndexedBlock, WriteJob},
};
use crate::{chain::StoredHeaders, fork::record_fork, status::BulkLinkStatus};

/// How often round trips, watches and gauges are refreshed.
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
    let mut updates = context.membership.clone();
    let membership = updates.take_value();
    let mesh = Mesh::bind(create_mesh_config(context, &membership, &watches), hooks)?;

    context
        .status
        .assembled_height
        .set(u64::from(recovered.assembled_height));
    let vatrena_storage::Recovered {
        assembled_height,
        lane_heights,
        pending,
    } = recovered;
    let indexed = IndexedBlock {
        height: assembled_height,
        lane_heights: lane_heights.clone(),
    };
    let headers = StoredHeaders(context.log.get_block_store().clone());
    let mut plane = BulkPlane::new(
        create_lanes_config(context, &membership),
        membership.committee.clone(),
        Recovered {
            assembled_height,
            lane_heights,
            pending,
        },
    );
    plane.handle_input(Duration::ZERO, list_quarantined(context));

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
        mesh,
        plane,
        change_sync: ChangeSync::new(membership.genesis.clone(), membership.peers.len()),
        updates,
        membership,
        headers,
        pipeline,
        started_at: Instant::now(),
        next_maintenance: Duration::ZERO,
        received_bytes: 0,
        segment_meter: LocalSegmentMeter::new(&context.directory.get_batches_directory()),
    };
    context
        .supervisor
        .spawn_responsive_thread("bulk", |_| driver.run_loop())
}

fn create_mesh_config(
    context: &BulkContext,
    membership: &Membership,
    watches: &BulkWatches,
) -> MeshConfig {
    let Membership {
        committee,
        transport_key,
        peers,
        ..
    } = membership;
    let peers = peers.iter().map(|peer| PeerConfig {
        key: peer.key,
        dial_address: peer.bulk_address.clone(),
    });
    let network_id = committee.derive_peer_network_id(committee.get_chain_id());
    MeshConfig {
        usage_meter: watches.usage.clone(),
        flow_relay: Some(watches.flow_relay.clone()),
        wake_interval: context.config.get_wake_interval(&membership.genesis),
        ..MeshConfig::new_bulk(
            network_id,
            transport_key,
            Some(context.config.bulk_listen),
            peers.collect(),
        )
    }
}

fn create_lanes_config(context: &BulkContext, membership: &Membership) -> Config {
    Config {
        signer: membership.role.get_signer().cloned(),
        sources: membership.list_sources(),
        link_bytes_per_second: context.config.get_link_bytes_per_second(),
    }
}

struct Driver {
    context: Arc<BulkContext>,
    updates: SharedWatch<Membership>,
    membership: Arc<Membership>,
    queues: BulkQueues,
    watches: BulkWatches,
    mesh: Mesh,
    plane: BulkPlane<Location>,
    change_sync: ChangeSync,
    headers: StoredHeaders,
    pipeline: Pipeline,
    started_at: Instant,
    next_maintenance: Duration,
    received_bytes: u64,
    /// The size of the batch store's sealed segments at start-up, on the local disk.
    segment_meter: LocalSegmentMeter,
}

impl Driver {
    fn run_loop(mut self) -> Result<()> {
        super::pipeline::prioritize_live_path(&self.context);
        let (mut events, mut inputs) = (Vec::new(), Vec::new());
        let mut read_meter = ReadDelayMeter::default();
        self.apply_shares(Duration::ZERO, BulkShares::default());
        while !self.context.is_stopping() {
            let now = self.started_at.elapsed();
            let read_delay = read_meter.measure_delay(now, &mut self.mesh, &events);
            self.plane.handle_input(now, Input::ReadDelay(read_delay));
            for event in events.drain(..) {
                self.handle_event(now, event);
                self.perform_change_actions(now)?;
            }
            while let Some(shares) = self.queues.shares.try_pop() {
                self.apply_shares(now, shares);
            }
            self.handle_own_batches(now);
            let local_inputs = self.queues.input.drain_items().map(Input::Local);
            inputs.extend(local_inputs.chain(self.pipeline.completions.drain_items()));
            self.follow_membership(now)?;
            self.perform_change_actions(now)?;
            for input in inputs.drain(..) {
                self.plane.handle_input(now, input);
            }
            if now >= self.next_maintenance {
                self.next_maintenance = now + MAINTENANCE_INTERVAL;
                self.run_maintenance(now);
            }
            self.plane.handle_timers(now, &self.headers, |peer| {
                self.mesh.get_queued_bytes(usize::from(peer))
            });
            while let Some(action) = self.plane.poll_action() {
                self.perform_action(now, action)?;
            }
            if let Some(usage) = self.plane.get_lanes().get_own_window_usage() {
                (self.watches.own_window).set_value(OwnWindowBytes(usage.window_bytes));
                (self.watches.own_uncertified)
                    .set_value(OwnUncertifiedBytes(usage.uncertified_bytes));
            }
            // Frames must not wait for the round.
            self.mesh.flush_frames();
            let verifier = &mut self.pipeline.verifier;
            verifier.run_due_round(self.mesh.has_pending_input())?;

            let deadline = self.plane.get_next_deadline(now);
            let timeout =
                (deadline.saturating_sub(self.started_at.elapsed())).min(verifier.get_timeout());
            self.mesh.poll_events(timeout, &mut events);
        }
        Ok(())
    }

    fn handle_event(&mut self, now: Duration, event: Event) {
        match &event {
            Event::Connected(peer) => self.change_sync.handle_connection(now, PeerIndex(*peer)),
            Event::Disconnected(peer) => self.change_sync.handle_disconnection(PeerIndex(*peer)),
            Event::Message(peer, frame) if ChangeSync::owns_frame(frame) => {
                return self.change_sync.handle_frame(now, PeerIndex(*peer), frame);
            }
            _ => {}
        }
        let event = match event {
            Event::Connected(peer) | Event::Message(peer, _)
                if self.is_expelled(PeerIndex(peer)) =>
            {
                return;
            }
            // A removed member may still be a source, which hands its data over but gets none.
            Event::Message(peer, frame)
                if self.is_removed(PeerIndex(peer)) && !is_answer_frame(&frame) =>
            {
                return;
            }
            Event::Connected(peer) => PeerEvent::Connected(PeerIndex(peer)),
            Event::Disconnected(peer) => PeerEvent::Disconnected(PeerIndex(peer)),
            Event::Message(peer, frame) => {
                self.received_bytes += frame.len() as u64;
                PeerEvent::Message(PeerIndex(peer), frame)
            }
            // Only consensus depends on the completeness of its input.
            Event::BarrierPassed(_) | Event::InputInterrupted => return,
        };
        self.plane.handle_input(now, Input::Peer(event));
    }

    /// A removed member learns of its removal, but gets no data.
    fn is_expelled(&self, peer: PeerIndex) -> bool {
        self.is_removed(peer) && !self.membership.peers[peer].is_source
    }

    fn is_removed(&self, peer: PeerIndex) -> bool {
        let genesis = &self.membership.genesis;
        match peer.to_validator(genesis.validators.len()) {
            Some(member) => genesis.get_member_status(member) == MemberStatus::Removed,
            // A node with a retired transport key.
            None => (genesis.find_key_owner(&self.membership.peers[peer].key)).is_some(),
        }
    }

    /// None of them is of a later epoch, since this thread takes the own lane there.
    fn handle_own_batches(&mut self, now: Duration) {
        for batch in self.queues.own_batches.drain_items() {
            self.plane.handle_input(now, Input::OwnBatch(batch));
        }
    }

    fn follow_membership(&mut self, now: Duration) -> Result<()> {
        let Some(membership) = self.updates.take_update() else {
            return Ok(());
        };
        // A peer whose connection the change closes learns of it first.
        self.change_sync
            .enter_epoch(now, membership.genesis.clone(), membership.peers.len());
        self.perform_change_actions(now)?;
        self.mesh.reconfigure(create_mesh_config(
            &self.context,
            &membership,
            &self.watches,
        ))?;
        self.context.own_lane.enter_epoch(membership.clone());
        if !membership.role.is_validator() {
            // The lane continues above the last sealed batch if the member is resumed.
            self.handle_own_batches(now);
        }
        let config = create_lanes_config(&self.context, &membership);
        self.plane
            .enter_epoch(now, config, membership.committee.clone());
        self.membership = membership;
        Ok(())
    }

    fn perform_change_actions(&mut self, now: Duration) -> Result<()> {
        while let Some(action) = self.change_sync.poll_action() {
            self.perform_change_action(now, action)?;
        }
        Ok(())
    }

    fn perform_change_action(&mut self, now: Duration, action: change_sync::Action) -> Result<()> {
        match action {
            change_sync::Action::Send(peer, body) => {
                let head = Default::default();
                // The announcement is repeated until the peer is in this epoch.
                _ = (self.mesh).send_frame(peer.into(), Priority::Live, Frame { head, body });
            }
            change_sync::Action::EnterEpoch(genesis) => {
                self.context.epochs.enter_epoch(*genesis);
                self.follow_membership(now)?;
            }
            change_sync::Action::CheckConflict(committee) => {
                let get_stored = |height| self.headers.get_block(height);
                if let Some(evidence) = find_change_conflict(&committee, get_stored) {
                    // The proof of the own block may need the own changes.
                    let context = &self.context;
                    return Err(record_fork(
                        &context.directory,
                        &self.membership.committee,
                        *evidence,
                    ));
                }
            }
        }
        Ok(())
    }

    fn apply_shares(&mut self, now: Duration, shares: BulkShares) {
        let config = &self.context.config;
        shares.apply_to(&mut self.mesh, config.bulk_mbit_s);
        let get_rate = |percent: u64| config.get_link_bytes_per_second() * percent as f64 / 100.0;
        let rates = PacedRates {
            egress: get_rate(shares.egress_percent),
            ingress: get_rate(shares.ingress_percent),
            catch_up_egress: get_rate(shares.background_egress_percents[1]),
            catch_up_ingress: get_rate(shares.background_ingress_percents[1]),
        };
        self.plane.handle_input(now, Input::PacedRates(rates));
    }

    fn perform_action(&mut self, now: Duration, action: Action<Location>) -> Result<()> {
        let (context, pipeline) = (&self.context, &self.pipeline);
        match action {
            Action::Send { peer, .. } if self.is_expelled(peer) => {}
            Action::Send {
                peer,
                priority,
                head,
                body,
            } => {
                let priority = match priority {
                    vatrena_lanes::Priority::Live => Priority::Live,
                    vatrena_lanes::Priority::Repair => Priority::Repair,
                    vatrena_lanes::Priority::CatchUp => Priority::CatchUp,
                };
                // The receiver requests whatever is lost here again.
                _ = self
                    .mesh
                    .send_frame(usize::from(peer), priority, Frame { head, body });
            }
            Action::PauseReception(is_paused) => {
                for peer in 0..self.mesh.get_peer_count() {
                    self.mesh.set_receive_paused(peer, is_paused);
                }
            }
            Action::Verify(job) => (self.pipeline.verifier).add_job(job, self.started_at + now),
            Action::Store(token, batch) => {
                let heap_bytes = batch.get_memory_bytes();
                pipeline
                    .writes
                    .try_push(WriteJob::Append(vec![(token, batch)]), heap_bytes)?;
            }
            Action::Read(request) => pipeline.reads.try_push(request, 0)?,
            Action::Assembled(header, batches) => self.publish_block(header, &batches)?,
            Action::Repaired(id, location) => pipeline
                .writes
                .try_push(WriteJob::Repaired(id, location), 0)?,
            Action::LaneForked { headers, is_first } => {
                let (lane, height) = (headers[0].header.lane, headers[0].header.height);
                context.status.lanes[lane].fork_count.add(1);
                if is_first {
                    tracing::warn!(
                        lane = lane.0,
                        height,
                        "the owner of a lane signed two batches for one height"
                    );
                    pipeline.writes.try_push(WriteJob::Fork(headers), 0)?;
                }
            }
            Action::OwnTip(tip) => context.own_lane.raise_tip(tip),
            Action::OwnDisseminated(height) => context.own_lane.mark_disseminated(height),
            Action::OwnFinalized(height) => context.own_lane.release_finalized(height),
            Action::Control(input @ ControlInput::Held { batch, .. }) => {
                // The control thread reads its queue before it answers a poll, and acknowledges lazily.
                let result = match Some(batch.lane) == self.membership.role.get_validator_index() {
                    true => self.queues.control.try_push(input, 0),
                    false => self.queues.control.try_push_without_waking(input, 0),
                };
                if result.is_err() {
                    self.plane.defer_held_batch(batch);
                }
            }
            Action::Control(input) => self.queues.control.push_or_drop(input, 0),
            Action::Chain(event) => forward_event(&self.queues.chain, event, ChainInput::Peer),
            Action::Transfer(event) => forward_event(&self.queues.transfer, event, |event| event),
            Action::Assertions(peer, payload) => {
                let heap_bytes = payload.len();
                let input = vatrena_execution::AssertionInput::Peer(peer, payload);
                self.queues.assertions.push_within_half(input, heap_bytes);
            }
            Action::Freshness(peer, payload) => {
                let heap_bytes = payload.len();
                let input = vatrena_api::FreshnessInput::Bulk(peer, payload);
                self.queues.freshness.push_within_half(input, heap_bytes);
            }
            Action::Execution(event) => {
                forward_event(&self.queues.execution, event, ExecutionInput::Peer)
            }
        }
        Ok(())
    }

    /// Makes a complete block visible to readers, and lets the writer cover it with its next checkpoint.
    fn publish_block(
        &self,
        header: BlockHeader,
        batches: &[(SignedBatchHeader, Location)],
    ) -> Result<()> {
        self.context.log.publish_block(&header, batches);
        let status = &self.context.status;
        for (SignedBatchHeader { header, .. }, _) in batches {
            status
                .assembled_transaction_count
                .add(header.transaction_count.into());
            status.assembled_bytes.add(header.size_bytes.into());
        }
        let counts = batches
            .iter()
            .map(|(signed, _)| u64::from(signed.header.transaction_count));
        (status.throughput).record_block(header.timestamp_ms, counts.sum());
        status.assembled_height.set(u64::from(header.height));
        status.assembled_timestamp_ms.set(header.timestamp_ms);
        status
            .stages
            .record_block_age(Stage::Assembly, header.timestamp_ms);
        let indexed = IndexedBlock {
            height: header.height,
            lane_heights: header.lanes.iter().map(|entry| entry.height).collect(),
        };
        let heap_bytes = size_of_val(&indexed.lane_heights[..]);
        Ok(self
            .pipeline
            .writes
            .try_push(WriteJob::Indexed(indexed), heap_bytes)?)
    }

    fn run_maintenance(&mut self, now: Duration) {
        self.change_sync.handle_timers(now);
        // The operator's thread reports a failure of this call.
        if let Ok(disk) = self.context.log.get_disk_budget().measure_space() {
            let space = vatrena_lanes::DiskSpace {
                // The next call repeats a listing that has failed.
                local_log_bytes: self.segment_meter.measure_after_change().unwrap_or(None),
                free_bytes: disk.free_bytes,
                min_free_bytes: disk.min_free_bytes,
            };
            self.plane.handle_input(now, Input::DiskSpace(space));
        }
        let is_store_behind =
            (self.context.status.store.lock().as_ref()).is_some_and(TierReport::is_store_behind);
        let is_disk_full = is_store_behind && self.context.log.get_disk_budget().is_exhausted();
        self.plane.handle_input(now, Input::DiskFull(is_disk_full));
        if let Some(rate) = find_largest_quota(&self.context.config, &self.membership.genesis) {
            self.plane.handle_input(now, Input::MemberQuota(rate));
        }
        let is_exhausted = self.plane.get_lanes().is_disk_share_exhausted();
        self.context.own_lane.set_disk_share_exhausted(is_exhausted);
        let status = &self.context.status;
        for peer in 0..self.mesh.get_peer_count() {
            let round_trip = self.mesh.get_round_trip(peer);
            if let Some(round_trip) = round_trip {
                self.plane
                    .handle_input(now, Input::RoundTrip(PeerIndex(peer), round_trip));
            }
            if let Some(lane) = PeerIndex(peer).to_validator(self.membership.committee.get_size()) {
                let lane_status = &status.lanes[lane];
                let progress = self.plane.get_lanes().get_lane_progress(lane);
                lane_status
                    .is_connected
                    .store(self.mesh.is_connected(peer), Ordering::Relaxed);
                lane_status
                    .round_trip_us
                    .set(round_trip.unwrap_or_default().as_micros() as u64);
                let withheld_rate = self.plane.get_lanes().get_withheld_rate(now, lane);
                (lane_status.withheld_bytes_per_second).set(withheld_rate as u64);
                lane_status.held_height.set(progress.held_height);
                lane_status.finalized_height.set(progress.finalized_height);
                lane_status.assembled_height.set(progress.assembled_height);
            }
        }
        let links = (0..self.mesh.get_peer_count()).map(|peer| BulkLinkStatus {
            is_connected: self.mesh.is_connected(peer),
            is_silent: self.mesh.get_round_trip(peer).is_some_and(|round_trip| {
                (self.mesh).is_probe_overdue(peer, Instant::now(), 2 * round_trip)
            }),
            clock_offset_ms: self.mesh.get_clock_offset_ms(peer),
            last_error: self.mesh.get_statistics(peer).last_error,
        });
        if let Some(mut slot) = status.bulk_links.try_lock() {
            *slot = links.collect();
        }
        if let Some(mut slot) = status.batch_traffic.try_lock() {
            *slot = self.plane.get_lanes().get_traffic();
        }
        let connected_count = (self.membership.committee.get_voters().iter())
            .filter(|&peer| self.mesh.is_connected(peer.into()))
            .count()
            + usize::from(self.membership.role.is_validator());
        let round_trip_us = self.plane.get_lanes().get_median_round_trip().as_micros() as u64;
        self.watches
            .connected_count
            .set_value(ConnectedValidatorCount(connected_count));
        self.watches
            .round_trip
            .set_value(BulkRoundTripMicros(round_trip_us));
        status.bulk_bytes_received.set(self.received_bytes);
        status.bulk_bytes_sent.set(self.mesh.get_sent_bytes());
        *status.bulk_packets.lock() = self.mesh.read_packet_counts();
    }
}

/// Returns the largest quota of a member in bytes per second, unless the node applies no quotas.
fn find_largest_quota(
    config: &crate::config::NodeConfig,
    genesis: &vatrena_types::Genesis,
) -> Option<u64> {
    let members = vatrena_types::ValidatorIndex::iter_below(genesis.validators.len());
    let quotas = members.filter_map(|member| genesis.get_quota_mib_s(member));
    let quota_mib_s = quotas
        .map(u64::from)
        .fold(config.member_quota_mib_s, u64::max);
    (!config.anonymous_access).then_some(quota_mib_s << 20)
}

fn forward_event<T>(queue: &QueueSender<T>, event: PeerEvent, create_input: fn(PeerEvent) -> T) {
    let heap_bytes = event.get_heap_bytes();
    match event {
        PeerEvent::Message(..) => queue.push_within_half(create_input(event), heap_bytes),
        _ => queue.push_or_drop(create_input(event), heap_bytes),
    }
}
