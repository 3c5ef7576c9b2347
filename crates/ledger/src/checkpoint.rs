//! The choice of checkpoints: the blocks after which validators hash and sign the state.

use vatrena_types::BlockFields;

/// The first block whose timestamp enters a new window of this length is a checkpoint.
const CHECKPOINT_WINDOW_MS: u64 = 500;

/// A block is also a checkpoint if it brings the transactions since the last checkpoint to between one
/// and this many. On a quiet network, a balance then reflects a payment as soon as it has settled.
const MAX_EAGER_TRANSACTIONS: u64 = 4;

/// A function of the log alone, so all validators sign the same heights.
#[derive(Debug, Clone)]
pub struct CheckpointSchedule {
    checkpoint_timestamp_ms: u64,
    transaction_count: u64,
}

impl CheckpointSchedule {
    /// Starts after the checkpoint whose block has `timestamp_ms`; 0 for the genesis block.
    pub fn start_after(timestamp_ms: u64) -> Self {
        Self {
            checkpoint_timestamp_ms: timestamp_ms,
            transaction_count: 0,
        }
    }

    /// Records the next block and returns whether it is a checkpoint.
    pub fn record_block(&mut self, block: &BlockFields, transaction_count: u64) -> bool {
        self.transaction_count += transaction_count;
        let is_checkpoint = (1..=MAX_EAGER_TRANSACTIONS).contains(&self.transaction_count)
            || block.timestamp_ms / CHECKPOINT_WINDOW_MS
                > self.checkpoint_timestamp_ms / CHECKPOINT_WINDOW_MS;
        if is_checkpoint {
            *self = Self::start_after(block.timestamp_ms);
        }
        is_checkpoint
    }
}
