//! Drives the lanes state machine, as the node's bulk thread does, and generates the load.

use std::{sync::LazyLock, time::Duration};

use bytes::Bytes;
use vatrena_lanes::{Action, Input, Message, OWN_LANE_QUOTA_BYTES, Priority, get_quota_charge};
use vatrena_types::{Batch, BatchId, Transaction, ValidatorIndex, testing::TestNetwork};

use super::{
    Behavior, Mark, World,
    disk::{Location, StoredBatch},
    event::{LinkEvent, ProcessEvent},
    host::HostIndex,
    network::Plane,
};

/// How long the load continues without a quorum. The client API refuses sooner, for lack of finality.
const OUTAGE_ADMISSION_TIME: Duration = Duration::from_secs(10);

/// Batches draw from these, because signing a transaction costs more than a simulated block. The
/// first stands for a transaction whose signature is invalid.
static TRANSACTIONS: LazyLock<Vec<Transaction>> = LazyLock::new(|| {
    let network = TestNetwork::new(1);
    (0..64)
        .map(|sequence| network.sign_payment("alice", sequence, "bob", 1))
        .collect()
});

pub(super) fn has_invalid_transaction(batch: &Batch) -> bool {
    let invalid_bytes = TRANSACTIONS[0].get_bytes();
    (batch.get_transactions().iter()).any(|transaction| transaction.get_bytes() == invalid_bytes)
}

impl World {
    pub fn schedule_next_batch(&mut self, host: HostIndex) {
        let mean_interval = self.scenario.batch_interval * self.scenario.validator_count as u32;
        let time = self.now + self.random.draw_duration(2 * mean_interval);
        self.schedule_process_event(host, time, ProcessEvent::SealBatch);
    }

    pub fn handle_batch_timer(&mut self, host: HostIndex) {
        if self.scenario.has_final_load || self.now < self.scenario.fault_period {
            let is_in_long_outage = self.scenario.quorum_outage.is_some()
                && self.now > self.scenario.fault_period + OUTAGE_ADMISSION_TIME;
            let live_count = self
                .get_process(host)
                .consensus
                .get_status()
                .live_peers
                .len()
                + 1;
            if !is_in_long_outage || live_count >= self.committee.get_quorum() {
                self.seal_batch(host);
            }
            self.schedule_next_batch(host);
        }
    }

    /// Appends a batch to the lane of `host`, unless the lane is not ready or is full.
    pub fn seal_batch(&mut self, host: HostIndex) -> Option<BatchId> {
        let parent = self.get_process(host).own_tip?;
        let varies_bodies =
            self.hosts[host].is_byzantine && self.scenario.has_behavior(Behavior::VaryBody);
        let index = if varies_bodies && self.random.draw_percent(10) {
            0
        } else {
            1 + self.random.draw_index(TRANSACTIONS.len() - 1)
        };
        let batch = Batch::seal_transactions(
            &self.hosts[host].signer,
            parent.height + 1,
            parent.digest,
            vec![TRANSACTIONS[index].clone(); self.scenario.transactions_per_batch],
        );
        let (id, process) = (batch.get_id(), self.get_process(host));
        let finalized_height = process.lanes.get_lane_progress(id.lane).finalized_height;
        let backlog_count = parent.height.saturating_sub(finalized_height) as usize;
        if backlog_count * get_quota_charge(batch.get_header()) >= OWN_LANE_QUOTA_BYTES {
            return None;
        }
        process.own_tip = Some(id);
        self.coverage.add_mark(Mark::BatchSealed);
        self.transcript.record_batch(&batch);
        self.react_to_batch(id);
        let input = Input::OwnBatch(*batch.get_signed_header(), batch.get_bytes().clone());
        self.apply_lanes_input(host, input);
        self.store_batch(host, &batch);
        Some(id)
    }

    pub fn apply_lanes_input(&mut self, host: HostIndex, input: Input<Location>) {
        let now = self.hosts[host].clock.read_time(self.now).monotonic;
        self.get_process(host).lanes.handle_input(now, input);
        self.run_lanes(host);
    }

    pub fn handle_lanes_timer(&mut self, host: HostIndex) {
        let now = self.hosts[host].clock.read_time(self.now).monotonic;
        let process = self.get_process(host);
        if process.lanes_deadline <= now {
            process.lanes_deadline = Duration::MAX;
            self.run_lanes(host);
        }
    }

    pub fn run_lanes(&mut self, host: HostIndex) {
        let now = self.hosts[host].clock.read_time(self.now).monotonic;
        let process = self.get_process(host);
        while let Some(height) = process.lanes.get_next_block_height()
            && height <= process.contiguous_height
        {
            let header = process.blocks[&height].clone();
            process.lanes.handle_input(now, Input::NextBlock(header));
        }
        process.lanes.handle_timers(now);
        while let Some(action) = self.get_process(host).lanes.poll_action() {
            self.trace_item(host, &action);
            self.perform_lanes_action(host, action);
        }
        let process = self.get_process(host);
        let deadline = process.lanes.get_next_deadline(now);
        if deadline < process.lanes_deadline {
            process.lanes_deadline = deadline;
            self.schedule_timer(host, deadline, ProcessEvent::LanesTimer);
        }
    }

    fn perform_lanes_action(&mut self, host: HostIndex, action: Action<Location>) {
        match action {
            Action::Disseminated(_) => {}
            Action::Send(peer, priority, message) => {
                self.send_bulk_message(host, peer as ValidatorIndex, priority, message);
            }
            Action::Verify {
                id,
                bytes,
                checks_transactions,
                ..
            } => self.verify_batch(host, id, bytes, checks_transactions),
            Action::Held(id) => {
                let input = vatrena_consensus::Input::Held(id);
                self.post_process_event(host, ProcessEvent::ConsensusInput(input));
            }
            Action::Assembled(header, batches) => {
                let locations: Vec<_> = batches.iter().map(|&(_, location)| location).collect();
                if !self.hosts[host].is_byzantine {
                    self.check_assembled_block(host, &header, &locations);
                }
                for (signed, location) in batches {
                    let key = (signed.header.lane, signed.header.height);
                    self.get_process(host).ordered_batches.insert(key, location);
                }
                let assembled = &mut self.hosts[host].disk.assembled;
                assembled.append_entry(self.now, (header, locations));
            }
            Action::Repaired(..) => unreachable!("the simulator corrupts no batch"),
            Action::Read(request) => {
                let key = (request.range.tip.lane, request.range.tip.height);
                let ordered_location = self.get_process(host).ordered_batches.get(&key).copied();
                let batches = &self.hosts[host].disk.batches;
                let bytes = (request.location.or(ordered_location))
                    .map(|location| batches.get_entry(location).bytes.clone());
                let input = Input::Read(request, bytes);
                self.post_process_event(host, ProcessEvent::LanesInput(input));
            }
            Action::OwnTip(tip) => {
                let own_tip = &mut self.get_process(host).own_tip;
                if own_tip.is_none_or(|own_tip| own_tip.height < tip.height) {
                    *own_tip = Some(tip);
                }
            }
            Action::Fork(_) => self.coverage.add_mark(Mark::LaneForked),
        }
    }

    fn send_bulk_message(
        &mut self,
        host: HostIndex,
        peer: ValidatorIndex,
        priority: Priority,
        message: Message,
    ) {
        match &message {
            Message::Batch { relay_targets, .. } if !relay_targets.is_empty() => {
                self.coverage.add_mark(Mark::BatchRelayed);
            }
            Message::Fetched { .. } => self.coverage.add_mark(Mark::BatchFetched),
            _ => {}
        }
        if peer == 0 && matches!(message, Message::Batch { .. } | Message::Fetched { .. }) {
            self.coverage.add_mark(Mark::BatchSentToFirstValidator);
        }
        let message = if self.hosts[host].is_byzantine {
            self.filter_bulk_message(peer, message)
        } else {
            Some(message)
        };
        if let Some(message) = message {
            let event = LinkEvent::Bulk(message);
            self.send_link_event(host, Plane::Bulk, peer, priority as usize, event);
        }
    }

    fn verify_batch(
        &mut self,
        host: HostIndex,
        id: BatchId,
        bytes: Bytes,
        checks_transactions: bool,
    ) {
        let checks_transactions = checks_transactions && !self.hosts[host].is_byzantine;
        match Batch::decode(bytes) {
            Ok(batch)
                if batch.get_signed_header().verify_signature(&self.committee)
                    && !(checks_transactions && has_invalid_transaction(&batch)) =>
            {
                self.store_batch(host, &batch);
            }
            _ => {
                self.coverage.add_mark(Mark::BatchRejected);
                self.post_process_event(host, ProcessEvent::LanesInput(Input::Invalid(id)));
            }
        }
    }

    fn store_batch(&mut self, host: HostIndex, batch: &Batch) {
        let id = batch.get_id();
        let stored = StoredBatch {
            id,
            signed_header: *batch.get_signed_header(),
            bytes: batch.get_bytes().clone(),
        };
        let location = self.hosts[host].disk.batches.append_entry(self.now, stored);
        let time = self.now + self.draw_sync_latency(host);
        self.schedule_process_event(host, time, ProcessEvent::BatchSynced(id, location));
    }
}
