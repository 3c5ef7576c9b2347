//! The own batches with their tickets, while they wait for finality and then for certified outcomes.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::Notify;
use vatrena_types::{Batch, Committee, Height};

use crate::state::session::Ticket;

/// An own batch, with one ticket per transaction, or with none if the node itself is their sender.
pub(crate) struct OwnBatch {
    pub batch: Arc<Batch>,
    pub tickets: Vec<Ticket>,
}

/// Every own batch that waits for finality, in ascending height. The lane's quota bounds their size.
#[derive(Default)]
pub(crate) struct SealedBatches {
    batches: Mutex<VecDeque<OwnBatch>>,
    invalid_batches: Mutex<Vec<InvalidBatch>>,
}

/// An own batch whose signature a change has invalidated.
pub(crate) struct InvalidBatch {
    pub own: OwnBatch,
    /// Otherwise a resumption of the member can make it valid again.
    pub is_key_replaced: bool,
}

impl SealedBatches {
    /// Lists `own` if `publish_batch` succeeds, and otherwise returns its tickets.
    pub fn push_batch(
        &self,
        own: OwnBatch,
        publish_batch: impl FnOnce() -> bool,
    ) -> Result<(), Vec<Ticket>> {
        // Locked first, so that the batch cannot be finalized before it is listed.
        let mut batches = self.batches.lock();
        if !publish_batch() {
            return Err(own.tickets);
        }
        batches.push_back(own);
        Ok(())
    }

    /// Moves the batches that are invalid in the epoch of `committee` to [`Self::take_invalid_batches`].
    pub fn remove_invalid_batches(&self, committee: &Committee, is_key_replaced: bool) {
        let mut batches = self.batches.lock();
        let invalid: VecDeque<_>;
        (*batches, invalid) = batches
            .drain(..)
            .partition(|own| own.batch.get_signed_header().verify_signature(committee));
        let invalid = invalid.into_iter().map(|own| InvalidBatch {
            own,
            is_key_replaced,
        });
        self.invalid_batches.lock().extend(invalid);
    }

    pub fn take_invalid_batches(&self) -> Vec<InvalidBatch> {
        std::mem::take(&mut self.invalid_batches.lock())
    }

    pub fn has_batch_up_to(&self, lane_height: u64) -> bool {
        self.batches
            .lock()
            .front()
            .is_some_and(|own| own.batch.get_id().height <= lane_height)
    }

    pub fn take_batches_up_to(&self, lane_height: u64) -> Vec<OwnBatch> {
        let mut batches = self.batches.lock();
        std::iter::from_fn(|| batches.pop_front_if(|own| own.batch.get_id().height <= lane_height))
            .collect()
    }
}

/// The own batches that wait for certified outcomes. Their tickets bound their size.
#[derive(Default)]
pub(crate) struct CommittedBatches {
    blocks: Mutex<VecDeque<CommittedBlock>>,
    block_added: Notify,
}

pub(crate) struct CommittedBlock {
    pub height: Height,
    pub batches: Vec<OwnBatch>,
}

impl CommittedBatches {
    pub fn push_batches(&self, height: Height, mut batches: Vec<OwnBatch>) {
        batches.retain(|own| !own.tickets.is_empty());
        if !batches.is_empty() {
            self.blocks
                .lock()
                .push_back(CommittedBlock { height, batches });
            self.block_added.notify_one();
        }
    }

    pub fn pop_oldest(&self) -> Option<CommittedBlock> {
        self.blocks.lock().pop_front()
    }

    pub async fn wait_for_oldest_height(&self) -> Height {
        loop {
            if let Some(block) = self.blocks.lock().front() {
                return block.height;
            }
            self.block_added.notified().await;
        }
    }
}
