//! The index from a (payer, sequence) or a payment id to the position of the transaction that consumed
//! it. For ids it is also the ledger's record of which ones are used.
//!
//! A key is written once and never changes, so the index needs neither a write-ahead log nor
//! tombstones. The executor inserts into a hash table. A full table is frozen, sorted and written as an
//! immutable [`Run`] that covers a range of heights, and adjacent runs of one tier are merged into a
//! run of the next tier. A range of heights that nothing covers (after a crash, or after a corrupt run
//! was deleted) is a *gap*, which is rebuilt from the log while the index stays in service.

mod filter;
pub mod page;
pub mod run;
mod scan;
#[cfg(test)]
mod tests;
mod used_ids;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use vatrena_types::{Height, IdDigest, Transaction};

use self::run::{RUN_EXTENSION, Run, RunCursor, RunWriter};
pub(crate) use self::scan::read_covered_height;
pub use self::scan::{ScanPosition, ScanStep};

/// Entries per table: below the 458,752 that fit in 2^19 buckets (13 MiB). Two tables exist at most.
pub const TABLE_ENTRY_COUNT: usize = 400_000;
/// Blocks per table. It bounds the gap after a crash when most blocks are empty.
const TABLE_BLOCK_COUNT: u64 = 16_384;
/// Runs per merge.
const MERGE_RUN_COUNT: usize = 8;
const CANCELLATION_CHECK_ENTRIES: u64 = 1024;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Key {
    high: u64,
    low: u64,
}

impl Key {
    const ID_FLAG: u64 = 1 << 63;

    /// `account` is the payer's index in the ledger.
    pub fn from_sequence(account: u32, sequence: u64) -> Self {
        Self {
            high: account.into(),
            low: sequence,
        }
    }

    pub fn from_id(IdDigest(digest): IdDigest) -> Self {
        Self {
            high: (digest >> u64::BITS) as u64 | Self::ID_FLAG,
            low: digest as u64,
        }
    }

    /// Iterates over the keys that `transaction` consumes, whose payer has the index `account`.
    pub fn iter_consumed(transaction: &Transaction, account: u32) -> impl Iterator<Item = Self> {
        let digests = transaction.get_id_digests();
        let sequence_key = Self::from_sequence(account, transaction.get_body().sequence);
        (digests.iter().copied().map(Self::from_id))
            .chain(digests.is_empty().then_some(sequence_key))
    }

    fn is_id(self) -> bool {
        self.high & Self::ID_FLAG != 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub height: Height,
    /// The transaction's index among all transactions of the block, in execution order.
    pub ordinal: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub key: Key,
    pub position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    Found(Position),
    Absent,
    /// The key was not found, but it may be in a gap.
    Unknown,
}

#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error("cannot access index path {path}")]
    Io { path: PathBuf, source: io::Error },
    #[error("index run {path} is corrupt")]
    Corrupt { path: PathBuf },
}

impl IndexError {
    fn wrap_io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io {
            path: path.to_owned(),
            source,
        }
    }
}

/// The entries of heights `first_height..next_height`.
struct Table {
    first_height: Height,
    next_height: Height,
    positions: HashMap<Key, Position>,
}

impl Table {
    fn new(first_height: Height) -> Self {
        Self {
            first_height,
            next_height: first_height,
            positions: HashMap::default(),
        }
    }
}

/// Tells whether `entry_count` entries from `block_count` blocks are enough for one run.
pub fn is_run_complete(entry_count: usize, block_count: u64) -> bool {
    entry_count >= TABLE_ENTRY_COUNT || block_count >= TABLE_BLOCK_COUNT
}

struct Contents {
    active: Table,
    frozen: Option<Arc<Table>>,
    /// Disjoint, in ascending order of height.
    runs: Vec<Arc<Run>>,
}

impl Contents {
    fn find_gap(&self) -> Option<RangeInclusive<Height>> {
        let mut first_covered = self.frozen.as_deref().unwrap_or(&self.active).first_height;
        for run in self.runs.iter().rev() {
            let (first_height, last_height) = run.get_heights().into_inner();
            if last_height + 1 < first_covered {
                return Some(last_height + 1..=first_covered - 1);
            }
            first_covered = first_height;
        }
        (first_covered > 1).then(|| Height(1)..=first_covered - 1)
    }

    fn find_in_tables(&self, key: Key) -> Option<Position> {
        let mut tables = std::iter::once(&self.active).chain(self.frozen.as_deref());
        tables.find_map(|table| table.positions.get(&key)).copied()
    }

    fn insert_run(&mut self, run: Run) {
        let heights = run.get_heights();
        self.runs
            .retain(|other| !heights.contains(other.get_heights().start()));
        let index = self
            .runs
            .partition_point(|other| other.get_heights().end() < heights.start());
        self.runs.insert(index, Arc::new(run));
    }
}

pub struct SequenceIndex {
    directory: PathBuf,
    contents: Mutex<Contents>,
    /// Notified when a table is frozen.
    table_frozen: Condvar,
}

impl SequenceIndex {
    /// Opens the runs in `directory`. Execution resumes at `next_height`.
    pub fn open(directory: PathBuf, next_height: Height) -> Result<Self, IndexError> {
        fs::create_dir_all(&directory).map_err(IndexError::wrap_io(&directory))?;
        let mut candidates = Vec::new();
        for entry in fs::read_dir(&directory).map_err(IndexError::wrap_io(&directory))? {
            let path = entry.map_err(IndexError::wrap_io(&directory))?.path();
            let extension = path.extension().unwrap_or_default();
            if extension == "tmp" {
                remove_file(&path)?;
            }
            // Other entries, such as `lost+found`, belong to the file system.
            if extension != RUN_EXTENSION {
                continue;
            }
            match Run::open(path) {
                Ok(run) => candidates.push(run),
                Err(IndexError::Corrupt { path }) => remove_corrupt_file(&path)?,
                Err(error) => return Err(error),
            }
        }
        // A crash can leave both the output of a merge and its inputs; the output sorts first.
        candidates.sort_by_key(|run| {
            (
                *run.get_heights().start(),
                Reverse(*run.get_heights().end()),
            )
        });
        let mut runs = Vec::new();
        let mut covered_height = Height(0);
        for run in candidates {
            if *run.get_heights().start() > covered_height {
                covered_height = *run.get_heights().end();
                runs.push(Arc::new(run));
            } else {
                remove_file(run.get_path())?;
            }
        }
        let active = Table::new(next_height.max(covered_height + 1));
        Ok(Self {
            directory,
            contents: Mutex::new(Contents {
                active,
                frozen: None,
                runs,
            }),
            table_frozen: Condvar::new(),
        })
    }

    /// Tells whether both tables are full, so that the executor must wait before the next block.
    pub fn is_full(&self) -> bool {
        let contents = self.contents.lock();
        contents.frozen.is_some() && contents.active.positions.len() >= TABLE_ENTRY_COUNT
    }

    /// Inserts the entries of the block at `height`. Heights must be consecutive; a replayed block
    /// that precedes the active table is ignored.
    pub fn insert_block(&self, height: Height, entries: &[Entry]) {
        let mut contents = self.contents.lock();
        let Contents { active, frozen, .. } = &mut *contents;
        if height < active.first_height {
            return;
        }
        assert_eq!(height, active.next_height, "the index skipped a height");
        let block_count = height - active.first_height;
        if frozen.is_none() && is_run_complete(active.positions.len(), block_count) {
            let mut next = Table::new(height);
            next.positions
                .reserve(active.positions.len().min(TABLE_ENTRY_COUNT));
            *frozen = Some(Arc::new(std::mem::replace(active, next)));
            self.table_frozen.notify_one();
        }
        active
            .positions
            .extend(entries.iter().map(|entry| (entry.key, entry.position)));
        active.next_height += 1;
    }

    /// Searches the tables, then the runs from the newest to the oldest. A corrupt run becomes a gap.
    pub fn find_position(&self, key: Key) -> Result<Lookup, IndexError> {
        let (runs, mut has_gap) = {
            let contents = self.contents.lock();
            if let Some(position) = contents.find_in_tables(key) {
                return Ok(Lookup::Found(position));
            }
            (contents.runs.clone(), contents.find_gap().is_some())
        };
        for run in runs.iter().rev() {
            match self.discard_if_corrupt(run.find_position(key))? {
                Some(Some(position)) => return Ok(Lookup::Found(position)),
                Some(None) => {}
                None => has_gap = true,
            }
        }
        Ok(if has_gap {
            Lookup::Unknown
        } else {
            Lookup::Absent
        })
    }

    /// Waits up to `timeout` for a frozen table and writes it as a run.
    pub fn flush_frozen_table(&self, timeout: Duration) -> Result<(), IndexError> {
        let table = {
            let mut contents = self.contents.lock();
            if contents.frozen.is_none() {
                self.table_frozen.wait_for(&mut contents, timeout);
            }
            contents.frozen.clone()
        };
        if let Some(table) = table {
            let entries = table
                .positions
                .iter()
                .map(|(&key, &position)| Entry { key, position });
            self.add_run(
                table.first_height..=table.next_height - 1,
                entries.collect(),
            )?;
            self.contents.lock().frozen = None;
        }
        Ok(())
    }

    /// Writes `entries`, all those of `heights`, as a run of the lowest tier.
    pub fn add_run(
        &self,
        heights: RangeInclusive<Height>,
        mut entries: Vec<Entry>,
    ) -> Result<(), IndexError> {
        entries.sort_unstable_by_key(|entry| entry.key);
        let id_count = entries.iter().filter(|entry| entry.key.is_id()).count();
        let mut writer = RunWriter::create(&self.directory, heights, 0, id_count as u64)?;
        entries
            .into_iter()
            .try_for_each(|entry| writer.push_entry(entry))?;
        let run = writer.finish_run()?;
        self.contents.lock().insert_run(run);
        Ok(())
    }

    /// Returns the highest range of heights that neither a run nor a table covers.
    pub fn find_gap(&self) -> Option<RangeInclusive<Height>> {
        self.contents.lock().find_gap()
    }

    /// Performs one merge, if any is due, and tells whether it did. `is_cancelled` abandons it.
    pub fn merge_runs(&self, is_cancelled: impl Fn() -> bool) -> Result<bool, IndexError> {
        let Some(inputs) = self.select_merge_inputs() else {
            return Ok(false);
        };
        let merged = write_merged_run(&self.directory, &inputs, is_cancelled);
        let Some(output) = self.discard_if_corrupt(merged)?.flatten() else {
            return Ok(false);
        };
        let mut contents = self.contents.lock();
        let is_current = |input| contents.runs.iter().any(|run| Arc::ptr_eq(run, input));
        if !inputs.iter().all(is_current) {
            // An input was discarded meanwhile, so execution may be inserting its heights again.
            return remove_file(output.get_path()).map(|()| false);
        }
        contents.insert_run(output);
        drop(contents);
        inputs
            .iter()
            .try_for_each(|run| remove_file(run.get_path()))?;
        Ok(true)
    }

    fn select_merge_inputs(&self) -> Option<Vec<Arc<Run>>> {
        let can_merge = |left: &Run, right: &Run| {
            left.get_tier() == right.get_tier()
                && *left.get_heights().end() + 1 == *right.get_heights().start()
        };
        let contents = self.contents.lock();
        let mut groups = contents.runs.chunk_by(|left, right| can_merge(left, right));
        groups
            .rfind(|group| group.len() >= MERGE_RUN_COUNT)
            .map(|group| group[..MERGE_RUN_COUNT].to_vec())
    }

    /// Deletes the run that `result` reports as corrupt and returns `None`; passes any other result on.
    fn discard_if_corrupt<T>(
        &self,
        result: Result<T, IndexError>,
    ) -> Result<Option<T>, IndexError> {
        let Err(IndexError::Corrupt { path }) = result else {
            return result.map(Some);
        };
        let mut contents = self.contents.lock();
        if let Some(index) = contents.runs.iter().position(|run| run.get_path() == path) {
            contents.runs.remove(index);
            remove_corrupt_file(&path)?;
        }
        Ok(None)
    }
}

fn write_merged_run(
    directory: &Path,
    inputs: &[Arc<Run>],
    is_cancelled: impl Fn() -> bool,
) -> Result<Option<Run>, IndexError> {
    let (first, last) = (&inputs[0], &inputs[inputs.len() - 1]);
    let heights = *first.get_heights().start()..=*last.get_heights().end();
    let id_count = inputs.iter().map(|run| run.get_id_count()).sum();
    let mut writer = RunWriter::create(directory, heights, first.get_tier() + 1, id_count)?;
    let mut cursors: Vec<_> = inputs.iter().map(|run| RunCursor::new(run)).collect();
    let mut heads = BinaryHeap::new();
    for (cursor_index, cursor) in cursors.iter_mut().enumerate() {
        heads.extend(
            cursor
                .read_entry()?
                .map(|entry| Reverse((entry, cursor_index))),
        );
    }
    let mut merged_count = 0;
    while let Some(mut head) = heads.peek_mut() {
        merged_count += 1;
        if merged_count % CANCELLATION_CHECK_ENTRIES == 0 && is_cancelled() {
            return Ok(None);
        }
        let Reverse((entry, cursor_index)) = *head;
        writer.push_entry(entry)?;
        match cursors[cursor_index].read_entry()? {
            Some(next) => *head = Reverse((next, cursor_index)),
            None => drop(PeekMut::pop(head)),
        }
    }
    writer.finish_run().map(Some)
}

fn remove_corrupt_file(path: &Path) -> Result<(), IndexError> {
    tracing::warn!(path = %path.display(), "index run is corrupt and will be rebuilt from the log");
    remove_file(path)
}

fn remove_file(path: &Path) -> Result<(), IndexError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(IndexError::wrap_io(path)(error))
        }
        _ => Ok(()),
    }
}
