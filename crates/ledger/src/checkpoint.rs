//! The choice of checkpoints: the blocks after which validators hash and sign the state.

use vatrena_types::{BlockFields, BlockHeader, Genesis, Height, Rules};

/// A block is also a checkpoint if it brings the transactions since the last checkpoint to between one
/// and this many. On a quiet network, a balance then reflects a payment as soon as it has settled.
const MAX_EAGER_TRANSACTIONS: u64 = 4;

/// The window from protocol version 2 on. A current balance waits half of it on average, and a shorter one
/// hashes the busy accounts more often; see `journal/current-balances.md`.
const WINDOW_MS: u64 = 100;

/// `initial_window_ms` is that of protocol version 1.
fn get_window_ms(initial_window_ms: u64, rules: &Rules, height: Height) -> u64 {
    match rules.has_payment_ids() && Some(height) >= rules.activation_height {
        true => WINDOW_MS,
        false => initial_window_ms,
    }
}

/// A function of the log alone, so all validators sign the same heights.
#[derive(Debug, Clone)]
pub struct CheckpointSchedule {
    initial_window_ms: u64,
    checkpoint_timestamp_ms: u64,
    transaction_count: u64,
}

impl CheckpointSchedule {
    /// Starts after the checkpoint whose block has `timestamp_ms`; 0 for the genesis block.
    pub fn start_after(genesis: &Genesis, timestamp_ms: u64) -> Self {
        Self {
            initial_window_ms: genesis.get_checkpoint_window_ms(),
            checkpoint_timestamp_ms: timestamp_ms,
            transaction_count: 0,
        }
    }

    /// Records the next block and returns whether it is a checkpoint. `rules` are of its epoch or a later one.
    pub fn record_block(
        &mut self,
        rules: &Rules,
        block: &BlockFields,
        transaction_count: u64,
    ) -> bool {
        // The certificate of its results ends the epoch, so no one would sign its state.
        if block.ends_epoch() {
            return false;
        }
        self.transaction_count += transaction_count;
        let window_ms = get_window_ms(self.initial_window_ms, rules, block.height);
        let is_checkpoint = rules.activation_height == Some(block.height)
            || (1..=MAX_EAGER_TRANSACTIONS).contains(&self.transaction_count)
            || block.timestamp_ms / window_ms > self.checkpoint_timestamp_ms / window_ms;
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
    is_checkpoint_under_rules(
        genesis,
        &genesis.get_rules(),
        block,
        get_header,
        count_transactions,
    )
}

fn is_checkpoint_under_rules(
    genesis: &Genesis,
    rules: &Rules,
    block: &BlockHeader,
    get_header: impl Fn(Height) -> Option<BlockHeader>,
    count_transactions: impl Fn(&BlockHeader) -> Option<u64>,
) -> Option<bool> {
    if block.ends_epoch() {
        return Some(false);
    }
    let window_ms = get_window_ms(genesis.get_checkpoint_window_ms(), rules, block.height);
    // The first block with the shorter window is a checkpoint, so no earlier one matters.
    let first_height = rules
        .activation_height
        .filter(|&height| height <= block.height);
    let window = block.timestamp_ms / window_ms;
    // The earlier blocks of the window, in descending height. The first of a window is a checkpoint.
    let (mut earlier_blocks, mut previous_timestamp_ms) = (Vec::new(), 0);
    for height in Height::iter_range(first_height.unwrap_or(Height(1))..block.height).rev() {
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
        schedule.record_block(rules, header, count_transactions(header)?);
    }
    Some(schedule.record_block(rules, block, count_transactions(block)?))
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
            steps in prop::collection::vec((prop_oneof![1..40u64, 1..400u64], 0..7u64, 0..8u8), 1..30),
            activation_height in prop::option::of(1..30u64),
        ) {
            let network = TestNetwork::new(1);
            let activation_height = activation_height.map(Height);
            let rules = Rules { activation_height, ..network.genesis.get_rules() };
            let mut schedule = CheckpointSchedule::start_after(&network.genesis, 0);
            let mut blocks = vec![(BlockHeader::create_genesis(&network.committee), 0)];
            for (interval_ms, transaction_count, kind) in steps {
                let parent = &blocks.last().unwrap().0;
                let mut fields = BlockFields::clone(&extend_block(parent, &[]));
                fields.timestamp_ms = parent.timestamp_ms + interval_ms;
                if kind == 0 && Some(fields.height) != activation_height {
                    let (height, change) = (fields.height, Digest::ZERO);
                    fields.child_setting = VoteSetting::EndOfEpoch { height, change };
                }
                let block = BlockHeader::new(fields);
                blocks.push((block.clone(), transaction_count));
                let verdict = is_checkpoint_under_rules(
                    &network.genesis,
                    &rules,
                    &block,
                    |height| Some(blocks[height.0 as usize].0.clone()),
                    |header| Some(blocks[header.height.0 as usize].1),
                );
                prop_assert_eq!(verdict, Some(schedule.record_block(&rules, &block, transaction_count)));
            }
        }
    }
}
