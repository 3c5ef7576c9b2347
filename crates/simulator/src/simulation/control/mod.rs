//! The control thread: runs the real [`ControlPlane`] over a model of its mesh, and charges its CPU
//! time.

mod cost;
mod io;
mod mesh;
mod traffic;

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use vatrena_consensus::{Action, Message};
use vatrena_replica::{
    control_plane::{ControlChannel, ControlEvent, ControlFrame, ControlPlane},
    routing::{BulkInput, ChainInput, ControlInput, ExecutionInput},
};
use vatrena_types::{FinalizedBlock, ValidatorIndex, ValidatorSet};

pub use self::{cost::CpuModel, traffic::ControlTraffic};
use self::{
    io::{Effect, IterationIo},
    mesh::{ControlMesh, Delivery, SocketBuffers},
};
use super::{
    Failure, Mark, PaymentStage, Scenario, World,
    disk::WalWrite,
    event::{LinkEvent, ProcessEvent},
    host::HostIndex,
    network::Plane,
};

/// An effect this close to the present is applied at once, which saves an event per iteration. The
/// arrival of a write still counts from the write's own time.
const MAX_EFFECT_LEAD: Duration = Duration::from_millis(1);

pub(super) struct ControlThread {
    plane: ControlPlane,
    mesh: ControlMesh,
    /// Of the last iteration, with their true times.
    effects: VecDeque<(Duration, Effect)>,
    /// The end of the last iteration.
    busy_until: Duration,
    /// The time of the scheduled [`ProcessEvent::ControlWakeUp`].
    wake_up_at: Duration,
    wal_busy_until: Duration,
}

impl ControlThread {
    pub fn new(plane: ControlPlane, scenario: &Scenario) -> Box<Self> {
        let buffers = SocketBuffers {
            capacity_bytes: scenario.socket_buffer_bytes,
            stall_threshold: scenario.get_delta() / 2,
        };
        Box::new(Self {
            mesh: ControlMesh::new(
                scenario.validator_count,
                plane.get_receive_budget(),
                buffers,
            ),
            plane,
            effects: VecDeque::new(),
            busy_until: Duration::ZERO,
            wake_up_at: Duration::MAX,
            wal_busy_until: Duration::ZERO,
        })
    }
}

/// Returns the consensus message of a control frame, if it has one.
pub(super) fn decode_frame(frame: &Bytes, validator_count: usize) -> Option<Message> {
    let frame = ControlFrame::decode(frame.clone())
        .filter(|frame| frame.channel == ControlChannel::Consensus)?;
    Message::decode_bounded(&frame.payload, validator_count).ok()
}

pub(super) fn encode_frame(channel: ControlChannel, payload: &Bytes) -> Bytes {
    let frame = ControlFrame {
        channel,
        timestamp_us: 0,
        payload: payload.clone(),
    };
    frame.encode()
}

impl World {
    fn get_control_thread(&mut self, host: HostIndex) -> &mut ControlThread {
        (self.get_process(host).control.as_mut()).expect("no iteration is running")
    }

    /// Returns the counters, if the traffic of `host` counts at this time.
    fn find_traffic_counters(&mut self, host: HostIndex) -> Option<&mut ControlTraffic> {
        (self.now >= ControlTraffic::START_TIME && !self.hosts[host].is_byzantine)
            .then_some(&mut self.control_traffic)
    }

    /// Returns the frame of `message`, or `None` if the mesh would refuse its size.
    pub fn encode_message(&self, message: &Message) -> Option<Bytes> {
        let payload = message.encode_bounded(self.scenario.validator_count).ok()?;
        Some(encode_frame(ControlChannel::Consensus, &payload.into()))
    }

    pub fn push_control_event(&mut self, host: HostIndex, event: ControlEvent) {
        if let ControlEvent::Input(ControlInput::Held { batch, .. }) = event {
            self.record_held_batch(host, batch);
        }
        self.get_control_thread(host).mesh.push_event(event);
        self.wake_control_thread(host, self.now);
    }

    /// Puts a packet into the socket if that has room, whether or not the thread runs.
    pub fn receive_control_packet(
        &mut self,
        host: HostIndex,
        peer: ValidatorIndex,
        mut frames: Vec<Bytes>,
    ) {
        if self.hosts[host].is_byzantine {
            frames.retain(|frame| !self.intercept_frame(host, peer, frame));
        }
        if frames.is_empty() {
            return;
        }
        let clock = &self.hosts[host].clock;
        let (now, is_suspended) = (
            clock.read_monotonic_time(self.now),
            clock.is_suspended(self.now),
        );
        match (self.get_control_thread(host).mesh).offer_packet(peer, frames, now, is_suspended) {
            Delivery::Received => self.wake_control_thread(host, self.now),
            Delivery::Blocked => self.block_window(host),
            Delivery::Refused => self.refuse_peer(host, peer),
        }
    }

    pub fn open_windows(&mut self, host: HostIndex) {
        let now = self.read_monotonic_time(host);
        self.get_control_thread(host).mesh.open_windows(now);
        self.wake_control_thread(host, self.now);
    }

    /// Puts frames of the adversary into the socket, ahead of those in transit.
    pub fn inject_packet(&mut self, host: HostIndex, peer: ValidatorIndex, frames: Vec<Bytes>) {
        if !frames.is_empty() && self.get_connection(host, Plane::Control, peer).is_some() {
            let now = self.hosts[host].clock.read_monotonic_time(self.now);
            (self.get_control_thread(host).mesh).receive_packet(peer, frames, now);
            self.wake_control_thread(host, self.now);
        }
    }

    /// Has the thread run soon after `time`, or as soon as its last iteration has ended.
    pub fn wake_control_thread(&mut self, host: HostIndex, time: Duration) {
        let scheduling_delay = self.hosts[host].scheduling_delay;
        let time = self.hosts[host].skip_stolen_time(time);
        let thread = self.get_control_thread(host);
        let time = match time <= thread.busy_until {
            true => thread.busy_until,
            false => time + scheduling_delay,
        };
        if time < thread.wake_up_at {
            thread.wake_up_at = time;
            self.schedule_process_event(host, time, ProcessEvent::ControlWakeUp);
        }
    }

    /// Replaces the wake-up that a pause has swallowed.
    pub fn resume_control_thread(&mut self, host: HostIndex) {
        self.get_control_thread(host).wake_up_at = Duration::MAX;
        self.wake_control_thread(host, self.now);
    }

    pub fn handle_control_wake_up(&mut self, host: HostIndex) {
        let wake_up_at = self.get_control_thread(host).wake_up_at;
        if wake_up_at != self.now {
            return;
        }
        self.apply_control_effects(host);
        let mut thread = (self.get_process(host).control.take()).expect("no iteration is running");
        let mut io = IterationIo::new(self, host, &mut thread.mesh, &mut thread.effects);
        thread.plane.run_iteration(&mut io);
        let (cpu_time, ended_at) = io.finish_iteration();
        (thread.busy_until, thread.wake_up_at) = (ended_at, Duration::MAX);
        let deadline = (thread.plane.get_next_deadline()).min(thread.mesh.get_next_deadline());
        let process = self.get_process(host);
        process.status = thread.plane.get_status();
        process.control = Some(thread);

        if let Some(traffic) = self.find_traffic_counters(host) {
            traffic.iteration_count += 1;
        }
        self.check_iteration_time(host, cpu_time);
        let time = self.hosts[host].clock.convert_deadline(deadline);
        self.wake_control_thread(host, time.max(self.now));
        self.apply_control_effects(host);
    }

    /// Applies the effects that are due, and schedules the rest.
    pub fn apply_control_effects(&mut self, host: HostIndex) {
        let due_until = self.now + MAX_EFFECT_LEAD;
        while let Some((time, effect)) =
            (self.get_control_thread(host).effects).pop_front_if(|(time, _)| *time <= due_until)
        {
            self.apply_control_effect(host, time.max(self.now), effect);
        }
        if let Some(&(time, _)) = self.get_control_thread(host).effects.front() {
            self.schedule_process_event(host, time, ProcessEvent::ControlEffects);
        }
    }

    fn apply_control_effect(&mut self, host: HostIndex, time: Duration, effect: Effect) {
        match effect {
            Effect::Disclose(recipients, ControlChannel::Consensus, payload) => {
                let message = Message::decode_bounded(&payload, self.scenario.validator_count);
                self.disclose_message(host, recipients, message.expect("an own message decodes"));
            }
            Effect::Disclose(recipients, channel, payload) => {
                if self.hosts[host].is_byzantine {
                    self.send_result_signatures(host, recipients, encode_frame(channel, &payload));
                }
            }
            Effect::Write(peer, frames) => {
                if self.honest.contains(peer)
                    && let Some(traffic) = self.find_traffic_counters(host)
                {
                    traffic.write_count += 1;
                }
                let event = LinkEvent::Control(frames);
                self.send_link_event(host, time, Plane::Control, peer, 0, event);
            }
            Effect::Disconnect(peer) => {
                if let Some(connection) = self.get_connection(host, Plane::Control, peer) {
                    self.close_link(Plane::Control, [host, connection.peer_host]);
                    self.dial_link(Plane::Control, [host, connection.peer_host]);
                }
            }
            Effect::Action(action) => {
                self.trace_item(host, &action);
                self.perform_consensus_action(host, time, action);
            }
            Effect::ResultSignatures(peer, payload) => {
                self.post_execution_input(host, ExecutionInput::Signatures(peer, payload));
            }
            Effect::Finalize(blocks) => self.publish_blocks(host, blocks),
        }
    }

    fn publish_blocks(&mut self, host: HostIndex, blocks: Vec<(FinalizedBlock, bool)>) {
        self.get_process(host).finalized_at = self.now;
        if (blocks.last()).is_some_and(|(block, _)| block.certificate.is_none()) {
            let plane = &self.get_control_thread(host).plane;
            let certificate = plane.get_commit_certificate().cloned();
            self.check_padding_certificate(host, &certificate.expect("a block is finalized"));
        }
        for (block, _) in blocks.iter().rev() {
            self.check_finalized_block(host, block);
        }
        for (block, is_accepted) in blocks {
            self.trace_item(host, &("finalized", block.header.get_ref()));
            if !self.hosts[host].is_byzantine {
                (self.payments).record_block(PaymentStage::Commit, host, &block.header, self.now);
            }
            self.post_bulk_input(host, BulkInput::Finalized(block.header.clone()));
            if is_accepted {
                self.post_process_event(host, ProcessEvent::Chain(ChainInput::Finalized(block)));
            }
        }
    }

    fn disclose_message(&mut self, host: HostIndex, recipients: ValidatorSet, message: Message) {
        self.trace_item(host, &("sends", recipients, &message));
        if let Message::Proposal { header, .. } = &message {
            self.transcript.record_header(header);
        }
        if self.hosts[host].is_byzantine {
            return self.send_as_byzantine(host, recipients, &message);
        }
        self.check_message(host, &message);
        self.react_to_message(host, recipients, &message);
        self.schedule_reactive_fault(host, &message);
    }

    fn perform_consensus_action(&mut self, host: HostIndex, time: Duration, action: Action) {
        let (now, is_honest) = (self.now, !self.hosts[host].is_byzantine);
        match action {
            Action::Send { .. } | Action::StartBarrier(_) | Action::Finalized(_) => {
                unreachable!("the control plane performs these itself")
            }
            Action::AppendWal(record) => {
                let wal = &mut self.hosts[host].disk.wal;
                wal.append_entry(now, WalWrite::Append(record));
            }
            Action::RewriteWal(records) => {
                self.coverage.add_mark(Mark::WalRewritten);
                let wal = &mut self.hosts[host].disk.wal;
                wal.append_entry(now, WalWrite::Rewrite(records));
            }
            Action::SyncWal(token) => {
                let length = self.hosts[host].disk.wal.get_length();
                let latency = self.draw_sync_latency(host);
                let thread = self.get_control_thread(host);
                let time = thread.wal_busy_until.max(time + latency);
                thread.wal_busy_until = time;
                self.schedule_process_event(host, time, ProcessEvent::WalSynced { token, length });
            }
            Action::HeaderRecovered(header) => {
                self.coverage.add_mark(Mark::HeaderRecoveredFromWal);
                self.post_chain_input(host, ChainInput::Header(header));
            }
            Action::Acknowledged { peer, batch } => {
                let height = batch.height;
                self.post_bulk_input(
                    host,
                    BulkInput::Acknowledged {
                        epoch: 0,
                        peer,
                        height,
                    },
                );
            }
            Action::FinalityRestored => unreachable!("`execute_action` drops it"),
            _ if !is_honest => {}
            Action::CheckCertificate(certificate) => {
                self.post_chain_input(host, ChainInput::CheckCertificate(certificate));
            }
            Action::Equivocation(evidence) => self.check_evidence(&evidence),
            Action::SafetyViolation {
                finalized,
                certificate,
                ..
            } => self.report_failure(Failure::Fork(finalized, certificate.statement.0)),
            Action::Report(event) => {
                self.check_report(host, event);
                self.react_to_report(host, event);
            }
        }
    }
}
