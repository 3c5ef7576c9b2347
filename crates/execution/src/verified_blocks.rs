//! The blocks whose signatures this node has found [valid](crate::validity), so that a replay does not verify them.
//!
//! A stored result is no such proof, since the node may have fetched it from a peer. The file is derived data:
//! without it, or if the log lacks its last block, a replay verifies everything.

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::{FinalizedLog, read_checksummed, write_checksummed};
use vatrena_types::{Digest, Height};

use crate::{ExecutionContext, Shared, signatures::CheckedBatch};

const FILE_VERSION: u32 = 1;
/// The file is written after this many transactions, which take about a second of one core to verify.
const WRITE_TRANSACTION_COUNT: usize = 100_000;
const MAX_FORGED_BLOCKS: usize = 4_096;

/// Consecutive blocks in which every signature is valid, except in those at `forged_heights`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct VerifiedRange {
    first_height: Height,
    last_height: Height,
    forged_heights: BTreeSet<Height>,
}

impl VerifiedRange {
    fn create_empty(next_height: Height) -> Self {
        Self {
            first_height: next_height,
            last_height: next_height - 1,
            forged_heights: BTreeSet::new(),
        }
    }

    fn is_block_valid(&self, height: Height) -> bool {
        (self.first_height..=self.last_height).contains(&height)
            && !self.forged_heights.contains(&height)
    }

    fn add_forgery(&mut self, height: Height) {
        self.forged_heights.insert(height);
        if self.forged_heights.len() > MAX_FORGED_BLOCKS
            && let Some(oldest_height) = self.forged_heights.pop_first()
        {
            self.first_height = self.first_height.max(oldest_height + 1);
        }
    }
}

pub struct VerifiedBlocks {
    range: Mutex<VerifiedRange>,
    unwritten_transaction_count: AtomicUsize,
}

impl VerifiedBlocks {
    /// Execution resumes above `resumed_height`, so it extends only a range that reaches that height.
    pub fn read_file(path: &Path, log: &FinalizedLog, resumed_height: Height) -> Self {
        let stored = read_checksummed::<(VerifiedRange, Digest)>(path, FILE_VERSION)
            .inspect_err(|error| tracing::warn!(%error, "ignoring the verified blocks"));
        let range = stored.ok().flatten().filter(|(range, last_hash)| {
            range.last_height >= resumed_height
                && find_block_hash(log, range.last_height) == Some(*last_hash)
        });
        let create_empty = || VerifiedRange::create_empty(resumed_height + 1);
        Self {
            range: Mutex::new(range.map_or_else(create_empty, |(range, _)| range)),
            unwritten_transaction_count: AtomicUsize::new(0),
        }
    }

    /// Returns whether this node has found every signature of the block at `height` valid.
    pub fn is_block_valid(&self, height: Height) -> bool {
        self.range.lock().is_block_valid(height)
    }

    /// The executor calls it for every batch, before the block at `height` can be certified.
    pub fn add_batch(&self, height: Height, checked: &CheckedBatch) {
        if checked.get_forged_count() > 0 {
            self.range.lock().add_forgery(height);
        }
        let transaction_count = checked.get_batch().get_transactions().len();
        (self.unwritten_transaction_count).fetch_add(transaction_count, Ordering::Relaxed);
    }

    /// Extends the range to `certified_height`, which this node has executed. A failure only costs a replay time.
    fn write_file(&self, path: &Path, log: &FinalizedLog, certified_height: Height) {
        let Some(last_hash) = find_block_hash(log, certified_height) else {
            return;
        };
        let range = {
            let mut range = self.range.lock();
            if certified_height <= range.last_height {
                return;
            }
            range.last_height = certified_height;
            range.clone()
        };
        self.unwritten_transaction_count.store(0, Ordering::Relaxed);
        if let Err(error) = write_checksummed(path, FILE_VERSION, &(range, last_hash)) {
            tracing::debug!(%error, "cannot record the verified blocks");
        }
    }
}

/// The hash covers the signatures of all transactions up to that block.
pub fn find_block_hash(log: &FinalizedLog, height: Height) -> Option<Digest> {
    Some(log.get_header(height).ok()??.get_hash())
}

pub fn start_thread(context: &Arc<ExecutionContext>, shared: &Arc<Shared>) -> Result<()> {
    let shared = shared.clone();
    context.spawn_thread("verified-blocks", move |context| {
        let (blocks, path) = (
            &shared.verified_blocks,
            context.directory.get_verified_blocks_path(),
        );
        let write_file = |min_transaction_count| {
            if blocks.unwritten_transaction_count.load(Ordering::Relaxed) >= min_transaction_count {
                blocks.write_file(&path, &context.log, shared.results.get_certified_height());
            }
        };
        while !context.is_stopping() {
            write_file(WRITE_TRANSACTION_COUNT);
            std::thread::sleep(STOP_CHECK_INTERVAL);
        }
        write_file(1);
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forged_block_never_counts_as_valid_after_the_list_has_overflowed() {
        let mut range = VerifiedRange::create_empty(Height(1));
        let forged_heights = (1..=MAX_FORGED_BLOCKS as u64 + 2).map(|number| Height(2 * number));
        forged_heights
            .clone()
            .for_each(|height| range.add_forgery(height));
        range.last_height = Height(10_000);
        assert_eq!(range.forged_heights.len(), MAX_FORGED_BLOCKS);
        assert!(
            !forged_heights
                .clone()
                .any(|height| range.is_block_valid(height))
        );
        assert_eq!(
            [3, 5, 10_000, 10_001].map(|height| range.is_block_valid(Height(height))),
            [false, true, true, false]
        );
    }
}
