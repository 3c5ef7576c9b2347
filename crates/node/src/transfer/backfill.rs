//! Fills the gap below a transferred snapshot, in ascending height.
//!
//! Header sync supplies a block's header. The lanes then fetch its batches by digest, and last the record
//! fetcher verifies its results against those. The gap shrinks once all three are durable.

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use anyhow::Result;
use vatrena_lanes::BatchRange;
use vatrena_replica::routing::BulkInput;
use vatrena_storage::{FinalizedLog, LogCursor, LogGap, ResultStore};
use vatrena_types::{BlockHeader, Height, MAX_BATCH_BYTES};

use super::TransferContext;

/// The look-ahead: at most this many blocks, and this many of their batches. The lanes pace the requests.
const MAX_WINDOW_BLOCKS: usize = 2_048;
const MAX_WINDOW_BATCHES: u64 = 32_768;
/// A full queue may drop a request, so the window is requested again after this long without progress.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Backfill<'a> {
    context: &'a TransferContext,
    results: &'a ResultStore,
    base: LogCursor,
    /// Headers, batches and results are stored up to here.
    filled_height: Height,
    /// Headers and batches are stored up to here.
    assembled_height: Height,
    /// The blocks after `assembled_height` whose batches were requested.
    window: VecDeque<BlockHeader>,
    window_batch_count: usize,
    progressed_at: Instant,
    /// A past `filled_height` that waits for the checkpoint of the batch store.
    unsaved: Option<LogCursor>,
    saved_height: Height,
    saved_at: Instant,
}

impl<'a> Backfill<'a> {
    /// Returns `None` if the log has no gap.
    pub fn resume_from_log(
        context: &'a TransferContext,
        results: &'a ResultStore,
    ) -> Result<Option<Self>> {
        rewind_gap(&context.log, results)?;
        let LogGap::Open { filled, base } = context.log.get_gap() else {
            return Ok(None);
        };
        Ok(Some(Self {
            context,
            results,
            base,
            filled_height: filled.height,
            assembled_height: filled.height,
            window: VecDeque::new(),
            window_batch_count: 0,
            progressed_at: Instant::now(),
            unsaved: None,
            saved_height: filled.height,
            saved_at: Instant::now(),
        }))
    }

    /// Returns the heights whose results can be verified, and may be absent.
    pub fn get_assembled_heights(&self) -> RangeInclusive<Height> {
        self.filled_height + 1..=self.assembled_height
    }

    /// Returns whether the gap is closed.
    pub fn advance_window(&mut self) -> Result<bool> {
        let log = &self.context.log;
        // Until assembly has passed the base, the lanes accept no request below it.
        if log.get_assembled_height() < self.base.height {
            return Ok(false);
        }
        let evicted_height = log.get_evicted_cursor().height.min(self.base.height);
        if evicted_height > self.assembled_height {
            (self.assembled_height, self.window_batch_count) = (evicted_height, 0);
            self.window.clear();
        }
        while let Some(header) = (self.window).pop_front_if(|header| {
            let mut batches = header.iter_batches();
            batches.all(|(lane, height)| log.get_batch_reader().is_indexed(lane, height))
        }) {
            self.window_batch_count -= header.iter_batches().count();
            (self.assembled_height, self.progressed_at) = (header.height, Instant::now());
        }
        let records = self.results.get_height_store().get_heights();
        self.filled_height =
            (records.get_contiguous_height_above(self.filled_height)).min(self.assembled_height);
        if self.progressed_at.elapsed() >= RETRY_INTERVAL {
            self.progressed_at = Instant::now();
            self.window
                .iter()
                .for_each(|header| self.request_batches(header));
        }
        self.extend_window()?;
        self.save_progress()
    }

    fn extend_window(&mut self) -> Result<()> {
        // A header does not state the sizes of its batches.
        let spare_bytes = self.context.log.get_disk_budget().measure_spare_bytes();
        let max_batch_count = spare_bytes
            .div_ceil(MAX_BATCH_BYTES as u64)
            .min(MAX_WINDOW_BATCHES);
        while self.window.len() < MAX_WINDOW_BLOCKS
            && (self.window_batch_count as u64) < max_batch_count
            && let height = self.assembled_height + self.window.len() as u64 + 1
            && height <= self.base.height
            && let Some(block) = self.context.log.get_required_block(height)?
        {
            self.request_batches(&block.header);
            self.window_batch_count += block.header.iter_batches().count();
            self.window.push_back(block.header);
        }
        Ok(())
    }

    fn request_batches(&self, header: &BlockHeader) {
        let batches = self.context.log.get_batch_reader();
        for (lane, entry) in header.iter_advanced_lanes() {
            let mut heights = entry.get_heights();
            if let Some(first_height) = heights.find(|&height| !batches.is_indexed(lane, height)) {
                let tip = entry.get_tip_id(lane);
                (self.context).push_bulk(BulkInput::Backfill(BatchRange { tip, first_height }));
            }
        }
    }

    /// Returns whether the gap is closed.
    fn save_progress(&mut self) -> Result<bool> {
        let log = &self.context.log;
        let is_due =
            self.saved_at.elapsed() >= SAVE_INTERVAL || self.filled_height == self.base.height;
        if is_due && self.filled_height > self.saved_height && self.unsaved.is_none() {
            let block = log.get_required_block(self.filled_height)?;
            self.unsaved = block.map(|block| LogCursor::from(&block.header));
        }
        let is_durable = |cursor: &mut LogCursor| {
            log.get_batch_reader()
                .is_index_durable(&cursor.lane_heights)
        };
        let Some(filled) = self.unsaved.take_if(is_durable) else {
            return Ok(false);
        };
        log.get_block_store().sync_blocks()?;
        self.results.sync_records()?;
        (self.saved_height, self.saved_at) = (filled.height, Instant::now());
        let (is_closed, base) = (filled == self.base, self.base.clone());
        if is_closed {
            tracing::info!(
                height = base.height.0,
                "fetched the whole log below the transferred snapshot"
            );
            log.store_gap(LogGap::Absent)?;
        } else {
            log.store_gap(LogGap::Open { filled, base })?;
        }
        Ok(is_closed)
    }
}

/// Extends the gap down to the first absent result record. The operator may have deleted the results, or
/// start-up skipped a corrupt one, and no replay covers the heights below a transferred snapshot.
fn rewind_gap(log: &FinalizedLog, results: &ResultStore) -> Result<()> {
    let stored_height = results
        .get_height_store()
        .get_heights()
        .get_contiguous_height();
    if let LogGap::Open { filled, base } = log.get_gap()
        && stored_height < filled.height
    {
        tracing::warn!(
            height = stored_height.0,
            "the backfill resumes after the last stored result record"
        );
        log.store_gap(match log.get_block(stored_height)? {
            Some(block) => LogGap::Open {
                filled: LogCursor::from(&block.header),
                base,
            },
            None => LogGap::create_unfilled(base),
        })?;
    }
    Ok(())
}
