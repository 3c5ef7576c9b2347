//! The threads that maintain the feed index, and the reads of feeds. One thread writes new runs; the
//! other merges them and rebuilds gaps, which can take minutes and must not hold up the first.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use anyhow::Result;
use vatrena_ledger::SettledBlock;
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::feed_index::{BlockPostings, FeedIndex, FeedKey, is_run_complete};
use vatrena_types::{Batch, FeedCursor, FeedSubject, Height, SettlementProof};

use crate::{ExecutionContext, LookupError, Settlements};

/// A page ends after this many runs of the index, with or without an entry.
pub(crate) const MAX_PAGE_RUN_COUNT: usize = 32;

/// The entries of a feed that are in one batch.
pub struct BatchEntries {
    pub block: Arc<SettledBlock>,
    pub batch: Arc<Batch>,
    /// `result_path.index` is the index of the transaction in `batch`.
    pub proofs: Vec<SettlementProof>,
}

impl Settlements {
    /// For the background scan.
    pub fn get_feed_index(&self) -> &FeedIndex {
        &self.shared.feed_index
    }

    /// Returns how far into `range` one page may reach.
    pub fn find_page_end(&self, range: Range<FeedCursor>) -> FeedCursor {
        (self.shared.feed_index).find_prefix_end(range, MAX_PAGE_RUN_COUNT)
    }

    /// Returns the first `max_count` positions in `range` of the feed of `subject`. The range must end within
    /// the executed log. Blocks.
    pub fn list_feed_positions(
        &self,
        subject: FeedSubject,
        range: Range<FeedCursor>,
        max_count: usize,
    ) -> Result<Vec<FeedCursor>, LookupError> {
        let Some(key) = self.read_ledger(|ledger| FeedKey::find_subject(ledger, subject)) else {
            return Ok(Vec::new());
        };
        (self.shared.feed_index.list_positions(key, range, max_count))
            .map_err(|error| LookupError::Internal(error.into()))?
            .ok_or(LookupError::Unavailable("feed index"))
    }

    /// Proves the entries at `positions`, which are in one batch. `recent_block` saves a read if it has
    /// their height. Blocks.
    pub fn prove_entries(
        &self,
        positions: &[FeedCursor],
        recent_block: Option<Arc<SettledBlock>>,
    ) -> Result<BatchEntries, LookupError> {
        let first = positions[0];
        let report_mismatch = || {
            LookupError::Internal(anyhow::anyhow!(
                "the feed index, the results and the log disagree at position {first}"
            ))
        };
        let block = match recent_block.filter(|block| block.get_height() == first.height) {
            Some(block) => block,
            None => self.get_block(first.height)?.ok_or_else(report_mismatch)?,
        };
        let results =
            (block.get_batches().get(first.batch_index as usize)).ok_or_else(report_mismatch)?;
        let batch = self.read_batch((results.lane, results.lane_height))?;
        let prover = block.create_prover(&batch).ok_or_else(report_mismatch)?;
        let proofs = (positions.iter())
            .map(|position| prover.prove_outcome(position.transaction_index as usize))
            .collect::<Option<_>>()
            .ok_or_else(report_mismatch)?;
        Ok(BatchEntries {
            block,
            batch,
            proofs,
        })
    }

    /// Returns `None` if this node lacks the block's results or one of its batches.
    pub(crate) fn read_postings(&self, height: Height) -> Option<BlockPostings> {
        let mut postings = BlockPostings::default();
        for results in self.get_block(height).ok()??.get_batches() {
            let batch = (self
                .log
                .read_batch_for_index(results.lane, results.lane_height))
            .ok()?;
            self.read_ledger(|ledger| {
                postings.add_batch(ledger, batch.get_transactions(), &results.outcomes)
            });
        }
        Some(postings)
    }
}

pub fn start_threads(context: &Arc<ExecutionContext>, settlements: &Settlements) -> Result<()> {
    let shared = settlements.shared.clone();
    context.spawn_thread("feed-flush", move |context| {
        while !context.is_stopping() {
            if !shared.feed_index.flush_blocks()? {
                std::thread::sleep(STOP_CHECK_INTERVAL);
            }
        }
        Ok(())
    })?;
    let settlements = settlements.clone();
    context.spawn_thread("feed-merge", move |context| {
        let index = &settlements.shared.feed_index;
        while !context.is_stopping() {
            let mut has_progressed = index.merge_runs(|| context.is_stopping())?;
            for gap in index.list_gaps().into_iter().rev() {
                has_progressed = has_progressed || rebuild_run(context, &settlements, gap)?;
            }
            if !has_progressed {
                std::thread::sleep(STOP_CHECK_INTERVAL);
            }
        }
        Ok(())
    })
}

/// Writes one run for the newest blocks of `gap`, which readers need first. Returns whether any block
/// was available.
fn rebuild_run(
    context: &ExecutionContext,
    settlements: &Settlements,
    gap: RangeInclusive<Height>,
) -> Result<bool> {
    let (mut blocks, mut transaction_count, last_height) = (Vec::new(), 0, *gap.end());
    for height in Height::iter_range(gap.clone()).rev() {
        if is_run_complete(transaction_count, blocks.len()) || context.is_stopping() {
            break;
        }
        let Some(block) = settlements.read_postings(height) else {
            break;
        };
        transaction_count += block.count_transactions();
        blocks.push(block);
    }
    if blocks.is_empty() {
        return Ok(false);
    }
    blocks.reverse();
    let first_height = last_height + 1 - blocks.len() as u64;
    (settlements.shared.feed_index).fill_gap(first_height, &blocks)?;
    let missing_block_count = first_height - *gap.start();
    tracing::info!(
        first_height = first_height.0,
        missing_block_count,
        "indexed the feeds of earlier blocks"
    );
    Ok(true)
}
