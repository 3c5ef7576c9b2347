//! Selects the checkpoints of which a node takes a snapshot.
//!
//! A state transfer needs a height that most sources offer. So the schedule is a function of the log alone, and
//! a node whose writer is busy omits a snapshot instead of postponing it.

use vatrena_types::{Height, StateHeader};

/// A snapshot is due after this many transactions per account, so writing snapshots costs about 40
/// bytes per transaction, and its increments are at most about twice its size.
const INTERVAL_TRANSACTIONS_PER_ACCOUNT: u64 = 3;
const MIN_INTERVAL_TRANSACTIONS: u64 = 1_000_000;
/// A *window* of block time has at most one scheduled snapshot, and lasts at least 1 ms per this many accounts.
/// Scheduled snapshots are at least half a window apart, which is 1.5 times what the paced writer needs.
const WINDOW_ACCOUNTS_PER_MS: u64 = 250;

#[derive(Clone, Copy)]
pub struct Checkpoint {
    pub height: Height,
    pub timestamp_ms: u64,
    pub epoch_start_height: Height,
    pub account_count: u32,
    /// From the start of the process up to this checkpoint.
    pub transaction_count: u64,
}

pub struct Schedule {
    interval_blocks: u64,
    /// The index of the interval of the last checkpoint.
    interval_index: u64,
    /// Of the last checkpoint at which a snapshot was due, whether or not this node took it.
    due_height: Height,
    due_transaction_count: u64,
    /// The transactions between that checkpoint and the start of the process.
    carried_transaction_count: u64,
    /// Of the first due checkpoint of the last window that had one.
    window_timestamp_ms: u64,
    /// Whether this node needs a snapshot as soon as its writer is idle.
    is_requested: bool,
}

impl Schedule {
    /// `snapshot` is the loaded one, and its increments end at `resumed_height`.
    pub fn new(
        interval_blocks: u64,
        snapshot: Option<StateHeader>,
        resumed_height: Height,
        carried_transaction_count: u64,
    ) -> Self {
        Self {
            interval_blocks,
            interval_index: resumed_height.0 / interval_blocks,
            due_height: snapshot.map_or(Height(0), |header| header.height),
            due_transaction_count: 0,
            carried_transaction_count,
            window_timestamp_ms: snapshot.map_or(0, |header| header.timestamp_ms),
            is_requested: false,
        }
    }

    /// Returns the transactions since a snapshot was last due, given those since the start of the process.
    pub fn count_since_due(&self, transaction_count: u64) -> u64 {
        self.carried_transaction_count + transaction_count - self.due_transaction_count
    }

    /// Adds a snapshot of this node alone, which moves none of the scheduled ones.
    pub fn request_snapshot(&mut self) {
        self.is_requested = true;
    }

    /// Returns whether the writer starts a snapshot of `checkpoint`. Call it for each checkpoint, in order.
    pub fn select_checkpoint(&mut self, checkpoint: Checkpoint, is_writing: bool) -> bool {
        let is_scheduled = self.advance_to(checkpoint);
        !is_writing && (std::mem::take(&mut self.is_requested) || is_scheduled)
    }

    /// Returns whether all nodes have a snapshot scheduled at `checkpoint`.
    fn advance_to(&mut self, checkpoint: Checkpoint) -> bool {
        let account_count = u64::from(checkpoint.account_count);
        let interval_transactions =
            (account_count * INTERVAL_TRANSACTIONS_PER_ACCOUNT).max(MIN_INTERVAL_TRANSACTIONS);
        // Intervals and windows are aligned, so a restarted node has the others' schedule from the next interval on.
        let interval_index = checkpoint.height.0 / self.interval_blocks;
        // The power of two keeps the windows aligned while accounts are opened.
        let window_ms = (account_count / WINDOW_ACCOUNTS_PER_MS).next_power_of_two();
        // A state transfer accepts no snapshot from before a recovery, and one from before a change only from a majority.
        let is_outdated = checkpoint.epoch_start_height > 0
            && (self.due_height..checkpoint.height).contains(&checkpoint.epoch_start_height);
        self.is_requested |= is_outdated;
        let is_due = is_outdated
            || self.count_since_due(checkpoint.transaction_count) >= interval_transactions
            || interval_index > self.interval_index;
        if !is_due {
            return false;
        }
        self.interval_index = interval_index;
        self.due_height = checkpoint.height;
        self.due_transaction_count = checkpoint.transaction_count;
        self.carried_transaction_count = 0;
        if checkpoint.timestamp_ms / window_ms <= self.window_timestamp_ms / window_ms {
            return false;
        }
        // The previous snapshot may have begun at the end of its window.
        let previous_ms = std::mem::replace(&mut self.window_timestamp_ms, checkpoint.timestamp_ms);
        checkpoint.timestamp_ms - previous_ms >= window_ms / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_MS: u64 = 50;
    const INTERVAL_BLOCKS: u64 = 4_096;
    const LAST_HEIGHT: u64 = 100 * INTERVAL_BLOCKS;

    #[derive(Clone, Copy)]
    struct Node {
        account_count: u32,
        block_transaction_count: u64,
        write_time_s: u64,
        resumed_height: Height,
        request_height: Option<u64>,
        epoch_start_height: Height,
    }

    /// The paced writer needs 262 s, and an interval lasts 205 s.
    const LARGE_NODE: Node = Node {
        account_count: 200_000_000,
        block_transaction_count: 50,
        write_time_s: 262,
        resumed_height: Height(0),
        request_height: None,
        epoch_start_height: Height(0),
    };
    /// At 150,000 transactions a second, a snapshot is due every 20 s.
    const BUSY_NODE: Node = Node {
        account_count: 1_000_000,
        block_transaction_count: 7_500,
        write_time_s: 1,
        ..LARGE_NODE
    };

    fn list_snapshot_heights(node: Node) -> Vec<u64> {
        let mut schedule = Schedule::new(INTERVAL_BLOCKS, None, node.resumed_height, 0);
        let mut idle_at_ms = 0;
        let is_selected = |&height: &u64| {
            let checkpoint = Checkpoint {
                height: Height(height),
                timestamp_ms: 1_800_000_000_000 + height * BLOCK_MS,
                epoch_start_height: node.epoch_start_height,
                account_count: node.account_count,
                transaction_count: height * node.block_transaction_count,
            };
            if node.request_height == Some(height) {
                schedule.request_snapshot();
            }
            let is_writing = checkpoint.timestamp_ms < idle_at_ms;
            let is_selected = schedule.select_checkpoint(checkpoint, is_writing);
            if is_selected {
                idle_at_ms = checkpoint.timestamp_ms + 1_000 * node.write_time_s;
            }
            is_selected
        };
        (node.resumed_height.0 + 1..=LAST_HEIGHT)
            .filter(is_selected)
            .collect()
    }

    #[test]
    fn writers_that_outlast_the_interval_take_the_same_snapshots() {
        let expected = list_snapshot_heights(LARGE_NODE);
        assert!(expected.len() >= 19, "{expected:?}");
        for write_time_s in [200, 270, 420, 520] {
            let heights = list_snapshot_heights(Node {
                write_time_s,
                ..LARGE_NODE
            });
            assert_eq!(heights, expected, "write_time_s={write_time_s}");
        }
    }

    #[test]
    fn slow_writer_takes_only_snapshots_that_the_others_take() {
        for (node, write_time_s) in [(LARGE_NODE, 1_500), (BUSY_NODE, 33)] {
            let shared_heights = list_snapshot_heights(node);
            let heights = list_snapshot_heights(Node {
                write_time_s,
                ..node
            });
            for height in &heights {
                assert!(shared_heights.contains(height), "height={height}");
            }
            assert!(3 * heights.len() >= shared_heights.len());
        }
    }

    #[test]
    fn restarted_node_resumes_at_the_start_of_an_interval() {
        let expected = list_snapshot_heights(LARGE_NODE);
        let resumed_height = Height(expected[3] - 100);
        let heights = list_snapshot_heights(Node {
            resumed_height,
            ..LARGE_NODE
        });
        assert_eq!(heights, expected[3..]);
    }

    #[test]
    fn requested_snapshot_waits_for_the_writer_and_moves_no_other() {
        let mut expected = list_snapshot_heights(BUSY_NODE);
        let request_height = Some(expected[0] + 1);
        expected.insert(1, expected[0] + 1_000 / BLOCK_MS);
        assert_eq!(
            list_snapshot_heights(Node {
                request_height,
                ..BUSY_NODE
            }),
            expected
        );
    }

    #[test]
    fn first_snapshot_of_an_epoch_waits_for_the_writer_but_for_no_window() {
        let epoch_start_height = Height(INTERVAL_BLOCKS + 1);
        let heights = list_snapshot_heights(Node {
            epoch_start_height,
            ..LARGE_NODE
        });
        let idle_height = INTERVAL_BLOCKS + 1_000 * LARGE_NODE.write_time_s / BLOCK_MS;
        assert_eq!(heights[..2], [INTERVAL_BLOCKS, idle_height]);
    }
}
