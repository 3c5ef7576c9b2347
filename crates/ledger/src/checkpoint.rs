//! The choice of checkpoints: the blocks after which validators hash and sign the state.

use vatrena_types::{BlockFields, Genesis};

/// A block is also a checkpoint if it brings the transactions since the last checkpoint to between one
/// and this many. On a quiet network, a balance then reflects a payment as soon as it has settled.
const MAX_EAGER_TRANSACTIONS: u64 = 4;

/// A function of the log alone, so all validators sign the same heights.
#[derive(Debug, Clone)]
pub struct CheckpointSchedule {
    window_ms: u64,
    checkpoint_timestamp_ms: u64,
    transaction_count: u64,
}

impl CheckpointSchedule {
    /// Starts after the checkpoint whose block has `timestamp_ms`; 0 for the genesis block.
    pub fn start_after(genesis: &Genesis, timestamp_ms: u64) -> Self {
        Self {
            window_ms: genesis.get_checkpoint_window_ms(),
            checkpoint_timestamp_ms: timestamp_ms,
            transaction_count: 0,
        }
    }

    /// Records the next block and returns whether it is a checkpoint.
    pub fn record_block(&mut self, block: &BlockFields, transaction_count: u64) -> bool {
        // The certificate of its results ends the epoch, so no one would sign its state.
        if block.ends_epoch() {
            return false;
        }
        self.transaction_count += transaction_count;
        let is_checkpoint = (1..=MAX_EAGER_TRANSACTIONS).contains(&self.transaction_count)
            || block.timestamp_ms / self.window_ms > self.checkpoint_timestamp_ms / self.window_ms;
        if is_checkpoint {
            (self.checkpoint_timestamp_ms, self.transaction_count) = (block.timestamp_ms, 0);
        }
        is_checkpoint
    }
}
