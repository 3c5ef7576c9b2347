//! The stored batches that no block has ordered yet, and those among them whose signatures are all valid.
//!
//! A batch's id covers every signature in it, so the result holds for any batch with that id.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    sync::{Arc, Weak},
};

use vatrena_types::{Batch, BatchId, ValidatorIndex};

/// A smaller round would cost more per signature than the verification of the block does.
const MIN_ROUND_SIGNATURE_COUNT: usize = 2_048;
const MAX_ROUND_SIGNATURE_COUNT: usize = 4_096;
/// Of the waiting batches, and of the valid ones: several seconds of a large committee, in under 1 MB each.
const MAX_BATCH_COUNT: usize = 8_192;

struct WaitingBatch {
    id: BatchId,
    signature_count: usize,
    /// The batch cache decides how long it stays in memory.
    batch: Weak<Batch>,
}

#[derive(Default)]
pub struct EarlyChecks {
    /// Oldest first.
    waiting_batches: VecDeque<WaitingBatch>,
    waiting_signature_count: usize,
    /// The batches of the round that is being verified.
    round_ids: Option<BTreeSet<BatchId>>,
    valid_ids: BTreeSet<BatchId>,
    /// For each lane, the last batch that execution has read.
    read_heights: HashMap<ValidatorIndex, u64>,
}

impl EarlyChecks {
    pub fn add_batch(&mut self, batch: &Arc<Batch>) {
        if !batch.is_verified()
            && !self.is_read(batch.get_id())
            && self.waiting_batches.len() < MAX_BATCH_COUNT
        {
            let signature_count = batch.get_transactions().len();
            self.waiting_signature_count += signature_count;
            self.waiting_batches.push_back(WaitingBatch {
                id: batch.get_id(),
                signature_count,
                batch: Arc::downgrade(batch),
            });
        }
    }

    /// One round runs at a time.
    pub fn is_round_due(&self) -> bool {
        self.round_ids.is_none() && self.waiting_signature_count >= MIN_ROUND_SIGNATURE_COUNT
    }

    /// Takes the newest batches, since execution is the least likely to need those before their round has ended.
    pub fn take_round(&mut self) -> Vec<Arc<Batch>> {
        let (mut batches, mut signature_count) = (Vec::new(), 0);
        while signature_count < MAX_ROUND_SIGNATURE_COUNT
            && let Some(waiting) = self.waiting_batches.pop_back()
        {
            signature_count += waiting.signature_count;
            batches.extend(waiting.batch.upgrade());
        }
        self.waiting_signature_count -= signature_count;
        self.round_ids = Some(batches.iter().map(|batch| batch.get_id()).collect());
        batches
    }

    /// `is_valid` says whether every signature of the round is.
    pub fn finish_round(&mut self, is_valid: bool) {
        if self.valid_ids.len() >= MAX_BATCH_COUNT {
            // Batches that no block orders would otherwise stay.
            self.valid_ids.clear();
        }
        (self.valid_ids).extend(
            self.round_ids
                .take()
                .filter(|_| is_valid)
                .unwrap_or_default(),
        );
    }

    pub fn is_in_round(&self, id: &BatchId) -> bool {
        (self.round_ids.as_ref()).is_some_and(|ids| ids.contains(id))
    }

    /// Returns whether the batch is known to be valid, and forgets it.
    pub fn take_validity(&mut self, id: &BatchId) -> bool {
        self.valid_ids.remove(id)
    }

    /// Records that execution has read these batches, so that no later round has them.
    pub fn mark_read(&mut self, ids: &[BatchId]) {
        (self.read_heights).extend(ids.iter().map(|id| (id.lane, id.height)));
        let mut waiting_batches = std::mem::take(&mut self.waiting_batches);
        waiting_batches
            .retain(|waiting| !self.is_read(waiting.id) && waiting.batch.strong_count() > 0);
        self.waiting_signature_count = waiting_batches
            .iter()
            .map(|waiting| waiting.signature_count)
            .sum();
        self.waiting_batches = waiting_batches;
    }

    fn is_read(&self, id: BatchId) -> bool {
        (self.read_heights.get(&id.lane)).is_some_and(|&height| id.height <= height)
    }
}
