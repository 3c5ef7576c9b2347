//! The own batches with their tickets, while they wait for finality and then for certified outcomes.

use std::{collections::VecDeque, sync::Arc};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::sync::Notify;
use vatrena_types::{Batch, Committee, Height, Transaction};

use crate::{
    own_lane::{AppendError, OwnLane},
    state::session::Ticket,
};

/// An own batch, with one ticket per transaction.
pub(crate) struct OwnBatch {
    pub batch: Arc<Batch>,
    pub tickets: Vec<Ticket>,
}

/// The own batches that wait for finality, in ascending height. Their tickets bound their size.
#[derive(Default)]
pub(crate) struct SealedBatches(Mutex<VecDeque<OwnBatch>>);

impl SealedBatches {
    /// Appends a batch to the own lane, or returns the tickets.
    pub fn append_batch(
        &self,
        own_lane: &OwnLane,
        transactions: Vec<Transaction>,
        tickets: Vec<Ticket>,
    ) -> Result<(), (AppendError, Vec<Ticket>)> {
        // Locked first, so that the batch cannot be finalized before it is listed.
        let mut batches = self.0.lock();
        match own_lane.append_batch(transactions) {
            Ok(batch) => batches.push_back(OwnBatch { batch, tickets }),
            Err(error) => return Err((error, tickets)),
        }
        Ok(())
    }

    /// Removes the batches whose signatures a change has invalidated.
    pub fn take_invalid_batches(&self, committee: &Committee) -> VecDeque<OwnBatch> {
        let mut batches = self.0.lock();
        let invalid;
        (*batches, invalid) = batches
            .drain(..)
            .partition(|own| own.batch.get_signed_header().verify_signature(committee));
        invalid
    }

    pub fn has_batch_up_to(&self, lane_height: u64) -> bool {
        self.0
            .lock()
            .front()
            .is_some_and(|own| own.batch.get_id().height <= lane_height)
    }

    pub fn take_batches_up_to(&self, lane_height: u64) -> Vec<OwnBatch> {
        let mut batches = self.0.lock();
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
    pub fn push_batches(&self, height: Height, batches: Vec<OwnBatch>) {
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
