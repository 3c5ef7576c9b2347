//! The index from a feed to the positions of its entries.
//!
//! The executor appends each block to a list in memory, which is written as a sorted run once it is long
//! enough. Adjacent runs are merged. A range of heights that nothing covers is a *gap*: after a restart, after a
//! damaged run was deleted, or on a node whose log predates the index. It is rebuilt from the log.
//!
//! On a node with an object store, the oldest runs are *evicted* to that store, so the index takes a bounded share of
//! the disk.

mod listing;
mod postings;
mod run;
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::VecDeque,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use parking_lot::Mutex;
use vatrena_types::{FeedCursor, FeedPartition, Height};

pub use self::{
    listing::FeedListing,
    postings::{BlockPostings, FeedKey},
};
use self::{
    listing::ListingBuilder,
    postings::sort_postings,
    run::{Posting, Run},
};
use crate::disk::DiskPath;
use crate::{
    DirectReader, Result, SealedLog, StorageError, create_directory, error::IoContext,
    files::measure_merge_limit, sequence_index::ScanStep,
};

/// A new run ends with the block that reaches either count. The first bounds the memory, and the second
/// the gap after a restart when most blocks are empty.
const RUN_TRANSACTION_COUNT: usize = 1 << 19;
const RUN_BLOCK_COUNT: usize = 1 << 12;
/// The executor waits while memory has the transactions of this many runs.
const MAX_UNWRITTEN_RUN_COUNT: usize = 4;
/// Runs per merge.
const MERGE_WIDTH: usize = 16;
/// A posting is written three times at most, and a damaged run takes minutes to rebuild.
const MAX_TIER: u8 = 2;
/// The local runs take up to this fraction of the disk budget, if the others can be evicted.
const DISK_SHARE_DIVISOR: u64 = 8;
/// The search of an evicted run makes up to 15 requests in a row, and counts as that of this many local runs.
pub const EVICTED_SEARCH_COST: usize = 16;

/// Returns whether `transaction_count` transactions in `block_count` blocks are enough for one run.
pub fn is_run_complete(transaction_count: usize, block_count: usize) -> bool {
    transaction_count >= RUN_TRANSACTION_COUNT || block_count >= RUN_BLOCK_COUNT
}

struct Contents {
    /// Disjoint, below `first_unwritten_height`, and in ascending order of height.
    runs: Vec<Arc<Run>>,
    first_unwritten_height: Height,
    unwritten_blocks: VecDeque<Arc<BlockPostings>>,
    unwritten_transaction_count: usize,
    is_run_requested: bool,
}

impl Contents {
    fn get_next_height(&self) -> Height {
        self.first_unwritten_height + self.unwritten_blocks.len() as u64
    }

    fn list_gaps(&self) -> Vec<RangeInclusive<Height>> {
        let ends = self.runs.iter().map(|run| *run.heights.end());
        let starts = self.runs.iter().map(|run| *run.heights.start());
        (std::iter::once(Height(0)).chain(ends))
            .zip(starts.chain([self.first_unwritten_height]))
            .map(|(end, next_start)| end + 1..=next_start - 1)
            .filter(|gap| !gap.is_empty())
            .collect()
    }

    /// Adds `run` in place of the runs that it covers.
    fn insert_run(&mut self, run: Run) {
        let is_covered = |other: &Run| run.heights.contains(other.heights.start());
        (self.runs.extract_if(.., |other| is_covered(other))).for_each(|other| other.mark_merged());
        let index = (self.runs).partition_point(|other| other.heights.end() < run.heights.start());
        self.runs.insert(index, run.into());
    }
}

/// One thread may call [`Self::flush_blocks`], and one other [`Self::merge_runs`], [`Self::evict_run`] and
/// [`Self::fill_gap`].
pub struct FeedIndex {
    directory: DiskPath,
    store: Option<Arc<SealedLog>>,
    contents: Mutex<Contents>,
}

impl FeedIndex {
    /// Opens the runs in `directory`. Execution resumes at `next_height`.
    pub fn open(directory: impl Into<DiskPath>, next_height: Height) -> Result<Self> {
        Self::open_with_store(directory, next_height, None)
    }

    /// Like [`Self::open`], for a node that may have an object store. It does not access `store`.
    pub fn open_with_store(
        directory: impl Into<DiskPath>,
        next_height: Height,
        store: Option<&Arc<SealedLog>>,
    ) -> Result<Self> {
        let directory = directory.into();
        create_directory(&directory)?;
        let mut candidates = Vec::new();
        for path in directory.list_directory().with_path("list", &directory)? {
            if path.extension() == Some("tmp".as_ref()) {
                path.remove_file().with_path("remove", &path)?;
            } else {
                candidates.extend(Run::open(path, store)?);
            }
        }
        // A crash can leave both the output of a merge or an eviction and its inputs; the output sorts first.
        candidates.sort_by_key(|run| {
            (
                *run.heights.start(),
                Reverse((*run.heights.end(), run.is_evicted())),
            )
        });
        let (mut runs, mut first_uncovered) = (Vec::new(), Height(1));
        for run in candidates {
            if *run.heights.start() >= first_uncovered && !run.heights.is_empty() {
                first_uncovered = run.heights.end().saturating_add(1);
                runs.push(Arc::new(run));
            } else {
                run.mark_merged();
            }
        }
        let contents = Contents {
            runs,
            first_unwritten_height: next_height.max(first_uncovered),
            unwritten_blocks: VecDeque::new(),
            unwritten_transaction_count: 0,
            is_run_requested: false,
        };
        Ok(Self {
            directory,
            store: store.cloned(),
            contents: Mutex::new(contents),
        })
    }

    /// Appends the block at `height`. A replayed block that a run covers is ignored.
    pub fn insert_block(&self, height: Height, block: BlockPostings) {
        let mut contents = self.contents.lock();
        if height >= contents.first_unwritten_height {
            assert_eq!(height, contents.get_next_height(), "a height was skipped");
            contents.unwritten_transaction_count += block.count_transactions();
            contents.unwritten_blocks.push_back(block.into());
        }
    }

    /// Returns whether the executor must wait for [`Self::flush_blocks`].
    pub fn is_full(&self) -> bool {
        let transaction_count = self.contents.lock().unwritten_transaction_count;
        transaction_count >= MAX_UNWRITTEN_RUN_COUNT * RUN_TRANSACTION_COUNT
    }

    /// Returns the end of the longest prefix of `range` that has at most `max_run_count` runs, each of which
    /// costs [`Self::list_positions`] a search on the disk. It has fewer if they are evicted.
    pub fn find_prefix_end(&self, range: Range<FeedCursor>, max_run_count: usize) -> FeedCursor {
        let runs = &self.contents.lock().runs;
        let first_index = runs.partition_point(|run| *run.heights.end() < range.start.height);
        let mut cost = 0;
        let mut remaining_runs = runs[first_index..].iter().skip_while(|run| {
            let is_included = cost < max_run_count;
            cost += if run.is_evicted() {
                EVICTED_SEARCH_COST
            } else {
                1
            };
            is_included
        });
        remaining_runs.next().map_or(range.end, |run| {
            FeedCursor::from_height(*run.heights.start()).min(range.end)
        })
    }

    /// Lists a prefix of `range` in `partition` of the feed with `key`, with at most `max_count` positions.
    /// Returns `None` if the index does not cover that prefix. A damaged run becomes a gap.
    pub fn list_positions(
        &self,
        key: FeedKey,
        partition: FeedPartition,
        range: Range<FeedCursor>,
        max_count: usize,
    ) -> Result<Option<FeedListing>> {
        let mut next_height = range.start.height.max(Height(1));
        let is_needed = |height| FeedCursor::from_height(height) < range.end;
        let (runs, blocks): (Vec<_>, Vec<_>) = {
            let contents = self.contents.lock();
            let runs = (contents.runs.iter())
                .filter(|run| *run.heights.end() >= next_height && is_needed(*run.heights.start()));
            let heights = Height::iter_range(
                next_height.max(contents.first_unwritten_height)..contents.get_next_height(),
            );
            let blocks = heights
                .take_while(|&height| is_needed(height))
                .map(|height| {
                    let index = (height - contents.first_unwritten_height) as usize;
                    (height, contents.unwritten_blocks[index].clone())
                });
            (runs.cloned().collect(), blocks.collect())
        };
        let mut builder = ListingBuilder::new(partition, range.clone(), max_count);
        let has_ended = |builder: &ListingBuilder| builder.listing.end < range.end;
        for run in runs {
            if *run.heights.start() > next_height || has_ended(&builder) {
                break;
            }
            let mut read_run = || {
                for posting in run.iter_postings((key, range.start, None))? {
                    let posting = posting?;
                    if posting.0 != key || !builder.add_posting(posting) {
                        break;
                    }
                }
                Ok(())
            };
            if self.discard_if_corrupt(read_run())?.is_none() {
                return Ok(None);
            }
            next_height = *run.heights.end() + 1;
        }
        for (height, block) in blocks {
            if height > next_height || has_ended(&builder) {
                break;
            }
            block
                .iter_postings(height, key)
                .all(|posting| builder.add_posting(posting));
            next_height = height + 1;
        }
        Ok((has_ended(&builder) || !is_needed(next_height)).then_some(builder.listing))
    }

    /// Has the blocks in memory written as a run, however few they are.
    pub fn request_run(&self) {
        self.contents.lock().is_run_requested = true;
    }

    /// Writes the oldest blocks in memory as a run if they are enough for one or a run is requested, and returns
    /// whether it did.
    pub fn flush_blocks(&self) -> Result<bool> {
        let (mut blocks, mut transaction_count) = (Vec::new(), 0);
        let first_height = {
            let mut contents = self.contents.lock();
            let block_count = contents.unwritten_blocks.len();
            if !(is_run_complete(contents.unwritten_transaction_count, block_count)
                || block_count > 0 && std::mem::take(&mut contents.is_run_requested))
            {
                return Ok(false);
            }
            while blocks.len() < block_count && !is_run_complete(transaction_count, blocks.len()) {
                let block = contents.unwritten_blocks[blocks.len()].clone();
                transaction_count += block.count_transactions();
                blocks.push(block);
            }
            contents.first_unwritten_height
        };
        let run = self.write_blocks(first_height, blocks.iter().map(Arc::as_ref))?;
        let mut contents = self.contents.lock();
        contents.insert_run(run);
        contents.unwritten_blocks.drain(..blocks.len());
        contents.unwritten_transaction_count -= transaction_count;
        contents.first_unwritten_height += blocks.len() as u64;
        Ok(true)
    }

    /// Returns the gaps in ascending order.
    pub fn list_gaps(&self) -> Vec<RangeInclusive<Height>> {
        self.contents.lock().list_gaps()
    }

    /// Adds consecutive `blocks` of one gap, from `first_height` on. There must be at least one.
    pub fn fill_gap(&self, first_height: Height, blocks: &[BlockPostings]) -> Result<()> {
        let run = self.write_blocks(first_height, blocks.iter())?;
        self.contents.lock().insert_run(run);
        Ok(())
    }

    /// Performs one merge if any is due, and returns whether it did. It gives up once `is_cancelled`.
    /// A merge waits while it needs more than half of the free space.
    pub fn merge_runs(&self, is_cancelled: impl Fn() -> bool) -> Result<bool> {
        let max_bytes = measure_merge_limit(&self.directory)
            .with_path("measure the free space of", &self.directory)?;
        self.merge_runs_within(max_bytes, is_cancelled)
    }

    fn merge_runs_within(&self, max_bytes: u64, is_cancelled: impl Fn() -> bool) -> Result<bool> {
        let is_mergeable = |runs: &&[Arc<Run>]| {
            let size_bytes: u64 = runs.iter().map(|run| run.get_size_bytes()).sum();
            size_bytes <= max_bytes
                && !runs.iter().any(|run| run.is_evicted())
                && runs.windows(2).all(|pair| {
                    pair[0].tier < MAX_TIER
                        && pair[0].tier == pair[1].tier
                        && *pair[0].heights.end() + 1 == *pair[1].heights.start()
                })
        };
        let runs = self.contents.lock().runs.clone();
        let Some(inputs) = runs.windows(MERGE_WIDTH).find(is_mergeable) else {
            return Ok(false);
        };
        let heights = *inputs[0].heights.start()..=*inputs[MERGE_WIDTH - 1].heights.end();
        let write_output = || {
            let postings = merge_postings(inputs)?.map(|posting| {
                if is_cancelled() {
                    let cause = std::io::ErrorKind::Interrupted.into();
                    return Err::<Posting, std::io::Error>(cause)
                        .with_path("merge", &self.directory);
                }
                posting
            });
            Run::write_postings(&self.directory, heights, inputs[0].tier + 1, postings)
        };
        let output = write_output();
        if is_cancelled() {
            return Ok(false);
        }
        if let Some(output) = self.discard_if_corrupt(output)? {
            self.contents.lock().insert_run(output);
        }
        Ok(true)
    }

    /// Moves the oldest local run to the object store if the local runs exceed their share of `budget_bytes`, and
    /// returns whether it did. It gives up once `is_cancelled`. After a failure, the run is still local.
    pub fn evict_run(&self, budget_bytes: u64, is_cancelled: impl Fn() -> bool) -> Result<bool> {
        let Some(store) = self.store.as_ref().filter(|store| store.is_writable()) else {
            return Ok(false);
        };
        let oldest_run = {
            let contents = self.contents.lock();
            let mut local_runs = contents.runs.iter().filter(|run| !run.is_evicted());
            let size_bytes: u64 = local_runs.clone().map(|run| run.get_size_bytes()).sum();
            (local_runs.next().cloned()).filter(|_| size_bytes > budget_bytes / DISK_SHARE_DIVISOR)
        };
        let Some(run) = oldest_run else {
            return Ok(false);
        };
        let evicted_run = self.discard_if_corrupt(run.upload_pages(store, is_cancelled))?;
        let Some(evicted_run) = evicted_run.flatten() else {
            return Ok(false);
        };
        tracing::info!(heights = ?run.heights, "evicted a run of the feed index");
        self.contents.lock().insert_run(evicted_run);
        Ok(true)
    }

    /// Verifies some pages on the disk, and advances `position`: a run's first height and a page's index.
    /// A damaged run becomes a gap.
    pub fn scan_pages(
        &self,
        position: &mut (Height, u64),
        reader: &mut DirectReader,
    ) -> Result<ScanStep> {
        let runs = self.contents.lock().runs.clone();
        let Some(run) = runs.iter().find(|run| *run.heights.start() >= position.0) else {
            return Ok(ScanStep::Finished);
        };
        let (first_height, last_height) = run.heights.clone().into_inner();
        let page_index = if first_height == position.0 {
            position.1
        } else {
            0
        };
        reader.clear_windows();
        let result = self.discard_if_corrupt(run.scan_pages(page_index, reader))?;
        *position = (result.flatten()).map_or((last_height + 1, 0), |index| (first_height, index));
        Ok(result.map_or(ScanStep::Discarded, |_| ScanStep::Verified {
            repaired_count: 0,
        }))
    }

    fn write_blocks<'a>(
        &self,
        first_height: Height,
        blocks: impl ExactSizeIterator<Item = &'a BlockPostings>,
    ) -> Result<Run> {
        let heights = first_height..=first_height + (blocks.len() as u64 - 1);
        let postings = sort_postings(first_height, blocks).map(Ok);
        Run::write_postings(&self.directory, heights, 0, postings)
    }

    /// Deletes the run that `result` reports as corrupt and returns `None`; passes any other result on.
    fn discard_if_corrupt<T>(&self, result: Result<T>) -> Result<Option<T>> {
        let Err(StorageError::Corrupt { path, reason }) = result else {
            return result.map(Some);
        };
        let mut contents = self.contents.lock();
        if let Some(index) = contents.runs.iter().position(|run| *run.path == path) {
            tracing::warn!(path = %path.display(), reason, "a run of the feed index is damaged and will be rebuilt from the log");
            // The rebuilt run may get the same name, so this does not wait for the last reader.
            _ = contents.runs.remove(index).path.remove_file();
        }
        Ok(None)
    }
}

/// Merges runs of ascending heights, whose postings of one key therefore follow each other.
fn merge_postings(runs: &[Arc<Run>]) -> Result<impl Iterator<Item = Result<Posting>>> {
    let mut inputs = (runs.iter())
        .map(|run| Ok(run.iter_postings(Posting::default())?.peekable()))
        .collect::<Result<Vec<_>>>()?;
    // An error has no key, so it sorts first.
    let get_key = |posting: &Result<Posting>| Some(posting.as_ref().ok()?.0);
    let (mut input_index, mut key) = (0, None);
    Ok(std::iter::from_fn(move || {
        loop {
            if let Some(input) = inputs.get_mut(input_index) {
                match input.next_if(|posting| get_key(posting) <= key) {
                    Some(posting) => return Some(posting),
                    None => input_index += 1,
                }
            } else {
                let keys = inputs.iter_mut().filter_map(|input| input.peek());
                (input_index, key) = (0, keys.map(get_key).min()?);
            }
        }
    }))
}
