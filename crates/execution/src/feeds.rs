//! The threads that maintain the feed index, and the reads of feeds. One thread writes new runs; the
//! other merges them and rebuilds gaps, which can take minutes and must not hold up the first.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use vatrena_ledger::SettledBlock;
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::feed_index::{
    BlockPostings, FeedIndex, FeedKey, FeedListing, is_run_complete,
};
use vatrena_types::{
    FeedCursor, FeedSubject, Height, MAX_FEED_PAGE_ENTRIES, SettlementProof, Transaction,
};

use crate::{ExecutionContext, LookupError, ReserveReader, Settlements};

/// A page ends after this many runs of the index, with or without an entry.
pub(crate) const MAX_PAGE_RUN_COUNT: usize = 32;
/// The time from an attempt that has evicted no run to the next one.
const EVICTION_INTERVAL: Duration = Duration::from_secs(5);

/// One call proves resolutions until the batches of their transactions reach this size.
const MAX_RESERVE_READ_BYTES: usize = 4 << 20;

/// The entries of a feed that are in one batch, or in one group of resolutions.
pub struct BatchEntries {
    pub block: Arc<SettledBlock>,
    pub entries: Vec<(Transaction, SettlementProof)>,
    /// The size of the batches that were read.
    pub read_bytes: usize,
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

    /// Lists as much of `range` of the feed of `subject` as one page may have. Fails if the range ends
    /// beyond the executed log, since only the ledger shows which accounts exist. Blocks.
    pub fn list_feed_positions(
        &self,
        subject: FeedSubject,
        range: Range<FeedCursor>,
    ) -> Result<FeedListing, LookupError> {
        let next_height = self.get_executed_height() + 1;
        if range.end > FeedCursor::from_height(next_height) {
            return Err(LookupError::Uncertified(next_height));
        }
        // The executor has the ledger's lock for most of the time on a busy node, and a member's key needs no ledger.
        let key = (subject.get_member().map(FeedKey::from_member))
            .or_else(|| self.read_ledger(|ledger| FeedKey::find_subject(ledger, subject)));
        let Some(key) = key else {
            let (positions, end) = (Vec::new(), range.end);
            return Ok(FeedListing { positions, end });
        };
        let index = &self.shared.feed_index;
        index
            .list_positions(key, subject.get_partition(), range, MAX_FEED_PAGE_ENTRIES)
            .map_err(|error| match error.is_archive_unavailable() {
                true => LookupError::Unavailable("object store"),
                false => LookupError::Internal(error.into()),
            })?
            .ok_or(LookupError::Unavailable("feed index"))
    }

    /// Proves the entries at `positions`, which are in one batch. Of resolutions, it may prove only the first
    /// ones. `recent_block` saves a read if it has their height. Blocks.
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
            None => self
                .get_shared_block(first.height)?
                .ok_or_else(report_mismatch)?,
        };
        let batch_index = first.batch_index as usize;
        let results = block
            .get_batches_and_groups()
            .get(batch_index)
            .ok_or_else(report_mismatch)?;
        let indexes = positions
            .iter()
            .map(|position| position.transaction_index as usize);
        let mut entries = Vec::with_capacity(positions.len());
        let read_bytes = if let Some(group) = results.get_resolutions() {
            let prover = block
                .create_group_prover(batch_index)
                .ok_or_else(report_mismatch)?;
            let mut reader = ReserveReader::new(self);
            for index in indexes {
                let proof = prover.prove_outcome(index).ok_or_else(report_mismatch)?;
                entries.push((reader.read_transaction(&group[index].origin)?, proof));
                if reader.read_bytes >= MAX_RESERVE_READ_BYTES {
                    break;
                }
            }
            reader.read_bytes
        } else {
            let batch = self.read_batch((results.lane, results.lane_height))?;
            let prover = block.create_prover(&batch).ok_or_else(report_mismatch)?;
            for index in indexes {
                let proof = prover.prove_outcome(index).ok_or_else(report_mismatch)?;
                entries.push((batch.get_transactions()[index].clone(), proof));
            }
            batch.get_bytes().len()
        };
        Ok(BatchEntries {
            block,
            entries,
            read_bytes,
        })
    }

    /// Returns `None` if this node lacks the block's results or one of its batches.
    pub(crate) fn read_postings(&self, height: Height) -> Option<BlockPostings> {
        let mut postings = BlockPostings::default();
        let block = self.get_block(height).ok()??;
        for results in block.get_batches() {
            let batch = (self
                .log
                .read_batch_for_index(results.lane, results.lane_height))
            .ok()?;
            self.read_ledger(|ledger| {
                postings.add_batch(ledger, batch.get_transactions(), &results.outcomes)
            });
        }
        for group in block.iter_resolution_groups() {
            self.read_ledger(|ledger| postings.add_resolutions(ledger, group));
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
        let mut evict_at = Instant::now();
        while !context.is_stopping() {
            let mut has_progressed = index.merge_runs(|| context.is_stopping())?;
            if Instant::now() >= evict_at {
                match evict_run(context, index) {
                    true => has_progressed = true,
                    false => evict_at = Instant::now() + EVICTION_INTERVAL,
                }
            }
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

/// Returns whether a run has moved to the object store. A failure only delays that.
fn evict_run(context: &ExecutionContext, index: &FeedIndex) -> bool {
    let Ok(space) = context.log.get_disk_budget().measure_space() else {
        return false;
    };
    index
        .evict_run(space.total_bytes, || context.is_stopping())
        .inspect_err(|error| tracing::warn!(%error, "cannot evict a run of the feed index"))
        .unwrap_or(false)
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
