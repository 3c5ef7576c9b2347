//! The host of one iteration of the real control loop.
//!
//! An iteration runs at one instant of the simulation, on a local clock that CPU time and stalls
//! advance. What it does to the world is recorded as effects with their local times.

use std::{collections::VecDeque, fmt::Display, time::Duration};

use bytes::Bytes;
use vatrena_consensus::{Action, Now};
use vatrena_replica::control_plane::{ControlChannel, ControlEvent, ControlFrame, ControlIo};
use vatrena_types::{FinalizedBlock, ValidatorIndex, ValidatorSet};

use super::{
    cost::{CpuMeter, CpuModel},
    mesh::ControlMesh,
};
use crate::simulation::{Failure, Mark, World, host::HostIndex, network::Plane, queues::Queue};

#[derive(Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "only the effects of one iteration are queued"
)]
pub(in crate::simulation) enum Effect {
    /// The first write of a flush begins, so the adversary may know the payload from now on. A
    /// Byzantine validator's message is sent by this effect.
    Disclose(ValidatorSet, ControlChannel, Bytes),
    Write(ValidatorIndex, Vec<Bytes>),
    Disconnect(ValidatorIndex),
    Action(Action),
    ResultSignatures(ValidatorIndex, Bytes),
    /// The blocks up to one with a certificate, each with whether the block store's queue took it.
    Finalize(Vec<(FinalizedBlock, bool)>),
}

pub(super) struct IterationIo<'a> {
    world: &'a mut World,
    host: HostIndex,
    mesh: &'a mut ControlMesh,
    effects: &'a mut VecDeque<(Duration, Effect)>,
    /// The effects that wait for the flush: messages, and commands of the write-ahead log.
    unflushed: Vec<Effect>,
    finalized_blocks: Vec<(FinalizedBlock, bool)>,
    meter: CpuMeter,
    stalled_time: Duration,
}

impl<'a> IterationIo<'a> {
    pub fn new(
        world: &'a mut World,
        host: HostIndex,
        mesh: &'a mut ControlMesh,
        effects: &'a mut VecDeque<(Duration, Effect)>,
    ) -> Self {
        let model = match world.hosts[host].is_byzantine {
            true => CpuModel::Counted { slowdown: 0 },
            false => world.scenario.cpu_model,
        };
        Self {
            world,
            host,
            mesh,
            effects,
            unflushed: Vec::new(),
            finalized_blocks: Vec::new(),
            meter: CpuMeter::start(model),
            stalled_time: Duration::ZERO,
        }
    }

    /// Returns the CPU time of the iteration, and the true time of its end.
    pub fn finish_iteration(mut self) -> (Duration, Duration) {
        assert_eq!(
            self.finalized_blocks,
            [],
            "a run of blocks ends without a certificate"
        );
        (self.meter.read_cpu_time(), self.read_true_time())
    }

    fn read_true_time(&mut self) -> Duration {
        self.world.now + self.meter.read_cpu_time() + self.stalled_time
    }

    /// Marks a point at which the thread can stall, and returns the true time after it.
    fn pass_stall_point(&mut self) -> Duration {
        let time = self.read_true_time();
        let stall = self.world.take_due_stall(self.host, time);
        self.stalled_time += stall;
        time + stall
    }

    fn read_monotonic_time(&mut self) -> Duration {
        let time = self.pass_stall_point();
        self.world.hosts[self.host].clock.read_monotonic_time(time)
    }

    fn record_effect(&mut self, effect: Effect) {
        let time = self.pass_stall_point();
        self.effects.push_back((time, effect));
    }
}

impl ControlIo for IterationIo<'_> {
    fn read_clock(&mut self) -> Now {
        let time = self.pass_stall_point();
        let now = self.world.hosts[self.host].clock.read_time(time);
        self.pass_stall_point();
        now
    }

    fn poll_events(&mut self, _: Duration, events: &mut VecDeque<ControlEvent>) {
        let now = self.read_monotonic_time();
        let result = self.mesh.poll_events(now, events);
        self.meter.count_system_calls(1 + result.read_count);
        self.meter.count_event(result.size_bytes);
        for peer in result.throttled_peers.iter() {
            self.world.check_throttled_peer(self.host, peer);
        }
    }

    fn send_frame(
        &mut self,
        recipients: ValidatorSet,
        frame: ControlFrame,
        deadline: Option<Duration>,
    ) {
        self.meter.count_event(frame.payload.len());
        let honest_count = recipients.intersect(&self.world.honest).len();
        if let Some(traffic) = self.world.find_traffic_counters(self.host) {
            traffic.messages.record_frame(&frame, honest_count);
        }
        if !self.world.hosts[self.host].is_byzantine {
            if frame.channel == ControlChannel::Consensus {
                self.world
                    .plan_stall_near_message(self.host, &frame.payload);
            }
            let bytes = super::encode_frame(frame.channel, &frame.payload);
            for peer in recipients.iter() {
                if self
                    .world
                    .get_connection(self.host, Plane::Control, peer)
                    .is_some()
                {
                    self.mesh
                        .queue_frame(peer, bytes.clone(), deadline.unwrap_or_default());
                }
            }
        }
        self.unflushed
            .push(Effect::Disclose(recipients, frame.channel, frame.payload));
    }

    fn flush_output(&mut self) {
        for effect in std::mem::take(&mut self.unflushed) {
            self.record_effect(effect);
        }
        let now = self.read_monotonic_time();
        let writers = self.mesh.list_due_writers(now);
        // A stall between two writes is most dangerous if the Byzantine validators come first.
        let byzantine_writers = writers.intersect(&self.world.byzantine);
        let honest_writers = writers.subtract(&byzantine_writers);
        for peer in byzantine_writers.iter().chain(honest_writers.iter()) {
            self.meter.count_system_calls(1);
            let (stalled_time, frames) = (self.stalled_time, self.mesh.take_unwritten_frames(peer));
            self.record_effect(Effect::Write(peer, frames));
            if self.stalled_time > stalled_time {
                self.world.coverage.add_mark(Mark::StalledBetweenWrites);
            }
        }
    }

    fn begin_barrier(&mut self) -> u64 {
        self.mesh.begin_barrier()
    }

    fn get_round_trip(&mut self, peer: ValidatorIndex) -> Option<Duration> {
        self.world.measure_round_trip(self.host, peer)
    }

    fn disconnect_peer(&mut self, peer: ValidatorIndex) {
        self.record_effect(Effect::Disconnect(peer));
    }

    fn publish_block(&mut self, block: &FinalizedBlock) -> bool {
        let is_accepted = !self.world.drops_queue_item(self.host, Queue::Chain);
        self.finalized_blocks.push((block.clone(), is_accepted));
        // The certificate of a boundary block may be that of its padding.
        if block.certificate.is_some() || block.header.ends_epoch() {
            let blocks = std::mem::take(&mut self.finalized_blocks);
            self.record_effect(Effect::Finalize(blocks));
        }
        is_accepted
    }

    fn execute_action(&mut self, action: Action) {
        // A node only sets a flag for its witness thread, which is not simulated.
        if action == Action::FinalityRestored {
            return;
        }
        self.meter.count_event(0);
        match action {
            Action::AppendWal(_) | Action::RewriteWal(_) | Action::SyncWal(_) => {
                self.unflushed.push(Effect::Action(action));
            }
            _ => self.record_effect(Effect::Action(action)),
        }
    }

    fn forward_result_signatures(&mut self, peer: ValidatorIndex, payload: Bytes) {
        self.meter.count_event(0);
        self.record_effect(Effect::ResultSignatures(peer, payload));
    }

    fn record_message(&mut self, _: ValidatorIndex, _: u64) {
        self.meter.count_event(0);
    }

    fn record_invalid_message(&mut self, peer: ValidatorIndex, error: &dyn Display) {
        self.meter.count_event(0);
        let validator = self.world.hosts[self.host].get_validator();
        if self.world.honest.contains(validator) && self.world.honest.contains(peer) {
            let error = error.to_string();
            (self.world).report_failure(Failure::HonestPeerRejected {
                validator,
                peer,
                error,
            });
        }
    }
}
