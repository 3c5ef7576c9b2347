//! The clients' load: each validator seals batches of payments at random times.

use std::{sync::Arc, time::Duration};

use vatrena_lanes::{OWN_LANE_QUOTA_BYTES, get_quota_charge};
use vatrena_replica::bulk_plane::Input;
use vatrena_types::{
    Batch, BatchId, Digest, Transaction, TransactionBody,
    testing::{TestNetwork, derive_key},
};

use super::{Behavior, DelayProfile, Mark, World, event::ProcessEvent, host::HostIndex};

/// How long the load continues without a quorum. The client API refuses sooner, for lack of finality.
const OUTAGE_ADMISSION_TIME: Duration = Duration::from_secs(10);
/// Rival batches of one lane height differ only in their choice among these.
const PAYMENT_COUNT: u64 = 16;

/// The transactions that batches draw from.
pub(super) struct Load {
    pub payments: Vec<Transaction>,
    /// For another network, so no correct validator holds a batch with it.
    foreign_payment: Transaction,
}

impl Load {
    pub fn new(network: &TestNetwork) -> Self {
        let sign_payment = |sequence| network.sign_payment("alice", sequence, "bob", 1);
        let foreign_body = TransactionBody {
            chain_id: Digest::ZERO,
            ..*sign_payment(PAYMENT_COUNT).get_body()
        };
        Self {
            payments: (0..PAYMENT_COUNT).map(sign_payment).collect(),
            foreign_payment: Transaction::sign_body(foreign_body, &[], &derive_key("alice"))
                .expect("the remittance is empty"),
        }
    }
}

impl World {
    pub fn schedule_next_batch(&mut self, host: HostIndex) {
        let mean_interval = self.scenario.batch_interval * self.scenario.validator_count as u32;
        let start = (self.scenario.outage_start).map_or(self.now, |time| time.max(self.now));
        let interval = match self.scenario.delay_profile {
            // The rates fall with the square root of the index, and a lane's interval with that of its rate.
            DelayProfile::Main { .. } => {
                let rank = (host + 1) as f64 / self.scenario.validator_count as f64;
                let interval = mean_interval.mul_f64(1.3 * rank.sqrt().sqrt());
                interval + self.random.draw_duration(interval / 4)
            }
            _ => self.random.draw_duration(2 * mean_interval),
        };
        let time = start + interval;
        self.schedule_process_event(host, time, ProcessEvent::SealBatch);
    }

    pub fn handle_batch_timer(&mut self, host: HostIndex) {
        let is_hoarding = self.hosts[host].is_byzantine && self.scenario.hoards_certificates();
        if self.traffic.is_none()
            && !is_hoarding
            && (self.scenario.has_final_load || self.now < self.scenario.fault_period)
        {
            let is_in_long_outage = self.scenario.quorum_outage.is_some()
                && self.now > self.scenario.fault_period + OUTAGE_ADMISSION_TIME;
            let live_count = self.get_process(host).status.live_peers.len() + 1;
            if !is_in_long_outage || live_count >= self.committee.get_quorum() {
                self.submit_batch(host);
            }
            self.schedule_next_batch(host);
        }
    }

    /// Returns a new child of `parent` in the lane of `host`.
    pub fn seal_batch(&mut self, host: HostIndex, parent: BatchId, is_valid: bool) -> Batch {
        self.seal_transactions(host, parent, is_valid, self.scenario.transactions_per_batch)
    }

    fn seal_transactions(
        &mut self,
        host: HostIndex,
        parent: BatchId,
        is_valid: bool,
        count: usize,
    ) -> Batch {
        let transaction = match is_valid {
            true => self.random.choose_item(&self.load.payments),
            false => self.load.foreign_payment.clone(),
        };
        let transactions = vec![transaction; count];
        let signer = &self.hosts[host].signer;
        let batch =
            Batch::seal_transactions(signer, parent.height + 1, parent.digest, transactions);
        self.transcript.record_batch(&batch, is_valid, self.now);
        batch
    }

    /// Appends a batch to the lane of `host`, unless the lane is not ready or is full.
    pub fn submit_batch(&mut self, host: HostIndex) -> Option<BatchId> {
        self.submit_transactions(host, self.scenario.transactions_per_batch)
    }

    pub fn submit_transactions(&mut self, host: HostIndex, count: usize) -> Option<BatchId> {
        let bulk = &self.hosts[host].process.as_ref()?.bulk;
        let parent = bulk.own_tip?;
        let finalized_height = bulk
            .plane
            .get_lanes()
            .get_lane_progress(parent.lane)
            .finalized_height;
        let backlog_count = parent.height.saturating_sub(finalized_height) as usize;
        if let Some(record) = self.transcript.batches.get(&parent)
            && backlog_count * get_quota_charge(&record.header) >= OWN_LANE_QUOTA_BYTES
        {
            return None;
        }
        let is_byzantine = self.hosts[host].is_byzantine;
        let is_forged = is_byzantine
            && self.scenario.has_behavior(Behavior::VaryBody)
            && self.random.draw_percent(10);
        let batch = self.seal_transactions(host, parent, !is_forged, count);
        let id = batch.get_id();
        self.get_process(host).bulk.own_tip = Some(id);
        self.coverage.add_mark(Mark::BatchSealed);
        if !is_byzantine {
            self.payments.record_batch(host, id.height, self.now);
        }
        self.react_to_batch(id);
        self.apply_bulk_input(host, Input::OwnBatch(Arc::new(batch)));
        Some(id)
    }
}
