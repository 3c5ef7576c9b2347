//! The choice of checkpoints: the blocks after which validators hash and sign the state.

use vatrena_types::{BlockFields, BlockHeader, Genesis, Height};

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

/// Returns the verdict of a [`CheckpointSchedule`] on `block` without following the log from a known
/// checkpoint. It reads back one window at most, and returns `None` if a read fails.
pub fn is_checkpoint(
    genesis: &Genesis,
    block: &BlockHeader,
    get_header: impl Fn(Height) -> Option<BlockHeader>,
    count_transactions: impl Fn(&BlockHeader) -> Option<u64>,
) -> Option<bool> {
    if block.ends_epoch() {
        return Some(false);
    }
    let window_ms = genesis.get_checkpoint_window_ms();
    let window = block.timestamp_ms / window_ms;
    // The earlier blocks of the window, in descending height. The first of a window is a checkpoint.
    let (mut earlier_blocks, mut previous_timestamp_ms) = (Vec::new(), 0);
    for height in Height::iter_range(Height(1)..block.height).rev() {
        let header = get_header(height)?;
        if header.ends_epoch() {
            continue;
        } else if header.timestamp_ms / window_ms < window {
            previous_timestamp_ms = header.timestamp_ms;
            break;
        } else if earlier_blocks.is_empty()
            && !(1..=MAX_EAGER_TRANSACTIONS).contains(&count_transactions(block)?)
        {
            // This spares a busy network's reads of the earlier blocks.
            return Some(false);
        }
        earlier_blocks.push(header);
    }
    let mut schedule = CheckpointSchedule::start_after(genesis, previous_timestamp_ms);
    for header in earlier_blocks.iter().rev() {
        schedule.record_block(header, count_transactions(header)?);
    }
    Some(schedule.record_block(block, count_transactions(block)?))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use vatrena_types::{
        Digest, VoteSetting,
        testing::{TestNetwork, extend_block},
    };

    use super::*;

    proptest! {
        #[test]
        fn verdict_without_a_schedule_equals_that_of_the_schedule(
            steps in prop::collection::vec((1..400u64, 0..7u64, 0..8u8), 1..30),
        ) {
            let network = TestNetwork::new(1);
            let mut schedule = CheckpointSchedule::start_after(&network.genesis, 0);
            let mut blocks = vec![(BlockHeader::create_genesis(&network.committee), 0)];
            for (interval_ms, transaction_count, kind) in steps {
                let parent = &blocks.last().unwrap().0;
                let mut fields = BlockFields::clone(&extend_block(parent, &[]));
                fields.timestamp_ms = parent.timestamp_ms + interval_ms;
                if kind == 0 {
                    let (height, change) = (fields.height, Digest::ZERO);
                    fields.child_setting = VoteSetting::EndOfEpoch { height, change };
                }
                let block = BlockHeader::new(fields);
                blocks.push((block.clone(), transaction_count));
                let verdict = is_checkpoint(
                    &network.genesis,
                    &block,
                    |height| Some(blocks[height.0 as usize].0.clone()),
                    |header| Some(blocks[header.height.0 as usize].1),
                );
                prop_assert_eq!(verdict, Some(schedule.record_block(&block, transaction_count)));
            }
        }
    }
}
