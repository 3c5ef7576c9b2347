//! Drives the real [`BulkPlane`], and does the work of its verifier, writer and reader threads.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use vatrena_lanes::{Priority, Recovered};
use vatrena_replica::{
    bulk_plane::{Action, BatchToken, BulkPlane, Input, VerificationJob, authenticate_batches},
    routing::{ChainInput, Channel, ControlInput, ExecutionInput},
};
use vatrena_types::{Batch, BatchId, Height, ValidatorIndex};

use super::{
    Mark, Scenario, World,
    disk::Location,
    event::{LinkEvent, Machine, ProcessEvent},
    host::{Host, HostIndex},
    network::Plane,
};

pub(super) struct BulkThread {
    pub plane: BulkPlane<Location>,
    ordered_batches: BTreeMap<(ValidatorIndex, u64), Location>,
    /// `None` until start-up has found the tip of the own lane.
    pub own_tip: Option<BatchId>,
}

impl BulkThread {
    pub fn recover(host: &mut Host, scenario: &Scenario) -> Self {
        // Opening the batch store syncs it.
        host.disk.batches.sync_all();
        let (disk, committee) = (&host.disk, host.signer.get_committee());
        let mut recovered = Recovered {
            assembled_height: Height(0),
            lane_heights: vec![0; scenario.validator_count],
            pending: Vec::new(),
        };
        let mut ordered_batches = BTreeMap::new();
        for (header, locations) in disk.assembled.iter_entries() {
            recovered.assembled_height = header.height;
            recovered.lane_heights = header.lanes.iter().map(|entry| entry.height).collect();
            for &location in locations {
                let id = disk.batches.get_entry(location).get_id();
                ordered_batches.insert((id.lane, id.height), location);
            }
        }
        for (location, batch) in disk.batches.iter_entries().enumerate() {
            let id = batch.get_id();
            if id.height > recovered.lane_heights[id.lane] {
                recovered
                    .pending
                    .push((*batch.get_signed_header(), location));
            }
        }
        let config = vatrena_lanes::Config {
            signer: Some(host.signer.clone()),
            sources: host
                .list_peers()
                .iter()
                .map(|peer| peer.is_source)
                .collect(),
            link_bytes_per_second: scenario.link_bytes_per_second,
        };
        let mut plane = BulkPlane::new(config, committee.clone(), recovered);
        (scenario.removed_lane_rules.iter()).for_each(|&rule| plane.remove_rule(rule));
        Self {
            plane,
            ordered_batches,
            own_tip: None,
        }
    }
}

impl World {
    pub fn apply_bulk_input(&mut self, host: HostIndex, input: Input<Location>) {
        let now = self.read_monotonic_time(host);
        self.get_process(host).bulk.plane.handle_input(now, input);
        self.run_bulk_plane(host);
    }

    pub fn run_bulk_plane(&mut self, host: HostIndex) {
        let now = self.read_monotonic_time(host);
        let process = (self.hosts[host].process.as_mut()).expect("the bulk plane is running");
        let links = self.traffic.as_ref().map(|traffic| &traffic.links);
        (process.bulk.plane).handle_timers(now, &process.chain.blocks, |peer| {
            links.map_or(0, |links| links.get_queued_bytes(host, peer.into()))
        });
        while let Some(action) = self.get_process(host).bulk.plane.poll_action() {
            self.perform_bulk_action(host, action);
        }
        let deadline = self.get_process(host).bulk.plane.get_next_deadline(now);
        self.schedule_timer(host, Machine::Bulk, deadline);
    }

    fn perform_bulk_action(&mut self, host: HostIndex, action: Action<Location>) {
        self.trace_item(host, &action);
        match action {
            Action::Send {
                peer,
                priority,
                head,
                body,
            } => self.send_bulk_frame(
                host,
                (peer.to_validator(self.scenario.validator_count))
                    .expect("the simulator has no followers"),
                priority,
                [head, body].concat().into(),
            ),
            Action::Verify(job) => self.verify_batch(host, job),
            Action::Store(token, batch) => self.store_batch(host, token, batch),
            Action::Read(request) => {
                let key = (request.range.tip.lane, request.range.tip.height);
                let ordered_location = self
                    .get_process(host)
                    .bulk
                    .ordered_batches
                    .get(&key)
                    .copied();
                let batches = &self.hosts[host].disk.batches;
                let bytes = (request.location.or(ordered_location))
                    .map(|location| batches.get_entry(location).get_bytes().clone());
                self.post_process_event(host, ProcessEvent::Bulk(Input::Read(request, bytes)));
            }
            Action::Assembled(header, batches) => {
                let locations: Vec<_> = batches.iter().map(|&(_, location)| location).collect();
                if !self.hosts[host].is_byzantine {
                    self.check_assembled_block(host, &header, &locations);
                }
                for (signed, location) in batches {
                    let key = (signed.header.lane, signed.header.height);
                    self.get_process(host)
                        .bulk
                        .ordered_batches
                        .insert(key, location);
                }
                let assembled = &mut self.hosts[host].disk.assembled;
                assembled.append_entry(self.now, (header, locations));
                self.schedule_timer(host, Machine::Execution, Duration::ZERO);
            }
            Action::OwnTip(tip) => {
                let own_tip = &mut self.get_process(host).bulk.own_tip;
                if own_tip.is_none_or(|own_tip| own_tip.height < tip.height) {
                    *own_tip = Some(tip);
                }
            }
            Action::LaneForked { .. } => self.coverage.add_mark(Mark::LaneForked),
            Action::Control(ControlInput::Held { epoch, batch }) => {
                self.post_held_batch(host, epoch, batch)
            }
            Action::Control(input) => self.post_control_input(host, input),
            Action::Chain(event) => self.post_chain_input(host, ChainInput::Peer(event)),
            Action::Execution(event) => {
                self.post_execution_input(host, ExecutionInput::Peer(event))
            }
            // No simulated node has a snapshot to transfer.
            Action::Transfer(_) => {}
            Action::Repaired(..) => unreachable!("the simulator corrupts no batch"),
            Action::PauseReception(_) => {
                unreachable!("the simulated batches are too small for that")
            }
            Action::OwnDisseminated(height) => self.record_dissemination(host, height),
            Action::OwnFinalized(_) | Action::Assertions(..) | Action::Freshness(..) => {}
        }
    }

    fn send_bulk_frame(
        &mut self,
        host: HostIndex,
        peer: ValidatorIndex,
        priority: Priority,
        frame: Bytes,
    ) {
        let frame = if self.hosts[host].is_byzantine {
            self.filter_bulk_frame(peer, frame)
        } else {
            self.count_bulk_frame(peer, &frame);
            Some(frame)
        };
        if let (Some(frame), Some(traffic)) = (&frame, &mut self.traffic) {
            (traffic.links).push_frame(host, peer.into(), priority as usize, frame.clone());
        } else if let Some(frame) = frame {
            let event = LinkEvent::Bulk(frame);
            self.send_link_event(host, self.now, Plane::Bulk, peer, priority as usize, event);
        }
    }

    fn count_bulk_frame(&mut self, peer: ValidatorIndex, frame: &Bytes) {
        use vatrena_lanes::Message::{Batch, Fetched};
        match decode_lanes_frame(frame) {
            Some(Batch { routes: None, .. }) => {}
            Some(Batch { .. }) => self.coverage.add_mark(Mark::BatchRelayed),
            Some(Fetched { .. }) => self.coverage.add_mark(Mark::BatchFetched),
            _ => return,
        }
        if peer == 0 {
            self.coverage.add_mark(Mark::BatchSentToFirstValidator);
        }
    }

    fn verify_batch(&mut self, host: HostIndex, job: VerificationJob) {
        match authenticate_batches(&self.committee, std::slice::from_ref(&job)).remove(0) {
            Some(batch) => self.store_batch(host, job.token, Arc::new(batch)),
            None => {
                self.coverage.add_mark(Mark::BatchRejected);
                self.post_process_event(host, ProcessEvent::Bulk(Input::Rejected(job.token)));
            }
        }
    }

    fn store_batch(&mut self, host: HostIndex, token: BatchToken, batch: Arc<Batch>) {
        let batch = self.share_batch(batch);
        let location = self.hosts[host].disk.batches.append_entry(self.now, batch);
        let time = self.now + self.draw_sync_latency(host);
        self.schedule_process_event(host, time, ProcessEvent::BatchSynced(token, location));
    }
}

/// Returns the message of a bulk frame, if it is one of the lanes.
pub(super) fn decode_lanes_frame(frame: &Bytes) -> Option<vatrena_lanes::Message> {
    let is_lanes_frame = frame.first() == Some(&(Channel::Lanes as u8));
    is_lanes_frame.then(|| vatrena_lanes::Message::decode(frame.slice(1..)).ok())?
}

pub(super) fn encode_lanes_frame(message: vatrena_lanes::Message) -> Bytes {
    let mut frame = vec![Channel::Lanes as u8];
    let body = message.encode_parts(&mut frame);
    frame.extend_from_slice(&body);
    frame.into()
}
