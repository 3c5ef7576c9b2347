//! The index from a (payer, sequence) or a payment id to the position of the transaction that consumed
//! it. For ids it is also the ledger's record of which ones are used.
//!
//! An entry never changes, so the index needs neither a write-ahead log nor tombstones. The executor
//! inserts into a hash table. A full table is frozen, sorted and written as an immutable run that
//! covers a range of heights, and adjacent runs are merged. A range of heights that nothing covers
//! (after a crash, or after a run that is damaged beyond its parity was deleted) is a *gap*, which is
//! rebuilt from the log while the index stays in service.

mod entry;
mod filter;
mod filter_budget;
mod merge;
mod migration;
pub mod page;
mod paged_file;
mod read_pool;
mod restoration;
mod run;
mod run_writer;
mod scan;
mod table;
#[cfg(test)]
mod tests;
mod used_ids;

use std::cmp::Reverse;
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};
use vatrena_types::{Day, Height};

pub use self::entry::{Entry, Key, Position};
use self::filter::LAYER_COUNT;
use self::merge::Merge;
pub use self::paged_file::PAGE_BYTES;
use self::paged_file::Repairs;
use self::read_pool::ReadPool;
pub use self::restoration::Restoration;
use self::run::{RUN_EXTENSION, Run};
use self::run_writer::TEMPORARY_EXTENSION;
pub use self::run_writer::{RunHeader, RunWriter};
pub(crate) use self::scan::read_covered_height;
pub use self::scan::{ScanPosition, ScanStep};
use self::table::Table;
pub use self::used_ids::IdSearch;
use crate::disk::DiskPath;

/// The memory for filters unless a node sets another: all layers for 2.5 billion ids.
pub const DEFAULT_FILTER_MIB: u64 = 6_144;
/// Entries per table, which take 20 MiB. Two tables exist, or three if writing them takes as long as filling them.
pub const TABLE_ENTRY_COUNT: usize = 400_000;
/// Blocks per table. It bounds the gap after a crash when most blocks are empty.
const TABLE_BLOCK_COUNT: u64 = 16_384;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lookup {
    /// In log order.
    pub entries: Vec<Entry>,
    /// False if a further entry may be in a gap, or have been dropped since the requested day.
    pub is_complete: bool,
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexReport {
    /// The payment ids on disk, including expired ones that no merge has dropped yet.
    pub id_count: u64,
    /// The payment ids that are only in memory so far.
    #[serde(default)]
    pub unflushed_id_count: u64,
    /// The memory of the loaded filters.
    pub filter_bytes: u64,
    /// The disk reads for a thousand new ids, once the filters that fit in memory are loaded.
    pub reads_per_thousand_ids: u64,
    /// The damaged pages that were restored from their parity since the process started.
    pub repaired_page_count: u64,
    /// The Unix time of the last of those repairs, or 0.
    pub last_repair_ms: u64,
    /// The blocks of the gap that is being rebuilt from the log.
    pub missing_block_count: u64,
    /// The free space of the index's volume, or 0 if it cannot be measured.
    #[serde(default)]
    pub free_bytes: u64,
}

/// Tells whether `entry_count` entries from `block_count` blocks are enough for one run.
pub fn is_run_complete(entry_count: usize, block_count: u64) -> bool {
    entry_count >= TABLE_ENTRY_COUNT || block_count >= TABLE_BLOCK_COUNT
}

struct Contents {
    active: Table,
    frozen: Option<Arc<Table>>,
    /// Empty, with the memory of the last frozen table.
    spare: Table,
    /// Disjoint, in ascending order of height.
    runs: Vec<Arc<Run>>,
    /// Merges drop the entries that expired before this day.
    first_kept_day: Day,
    is_run_requested: bool,
    uses_salts: bool,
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

    fn search_tables(&self, keys: &[Key]) -> Vec<Entry> {
        let mut entries = Vec::new();
        for table in std::iter::once(&self.active).chain(self.frozen.as_deref()) {
            table.copy_entries(keys, &mut entries);
        }
        entries
    }

    fn insert_run(&mut self, run: Arc<Run>) {
        let heights = run.get_heights();
        self.runs
            .retain(|other| !heights.contains(other.get_heights().start()));
        let index = self
            .runs
            .partition_point(|other| other.get_heights().end() < heights.start());
        self.runs.insert(index, run);
    }
}

pub struct SequenceIndex {
    directory: DiskPath,
    contents: Mutex<Contents>,
    /// Notified when a table is frozen.
    table_frozen: Condvar,
    /// Its lock also admits one thread at a time to the filters of `contents.runs`.
    merges: Mutex<Vec<Merge>>,
    filter_budget_bytes: u64,
    read_pool: ReadPool,
    repairs: Arc<Mutex<Repairs>>,
}

impl SequenceIndex {
    /// Opens the runs in `directory`. Execution resumes at `next_height`, after a block of `day`.
    /// [`Self::perform_maintenance`] loads up to `filter_budget_bytes` of their filters.
    pub fn open(
        directory: impl Into<DiskPath>,
        (next_height, day): (Height, Day),
        filter_budget_bytes: u64,
    ) -> Result<Self, IndexError> {
        let directory = directory.into();
        crate::create_directory(&directory)
            .map_err(io::Error::other)
            .map_err(IndexError::wrap_io(&directory))?;
        let paths = directory
            .list_directory()
            .map_err(IndexError::wrap_io(&directory))?;
        let repairs = Arc::<Mutex<Repairs>>::default();
        let mut candidates = Vec::new();
        for path in paths {
            let extension = path.extension().unwrap_or_default();
            if extension == TEMPORARY_EXTENSION {
                remove_file(&path)?;
            }
            // Other entries, such as `lost+found`, belong to the file system.
            if extension != RUN_EXTENSION {
                continue;
            }
            match migration::migrate_run(&path)
                .and_then(|()| Run::open(path.clone(), repairs.clone()))
            {
                // Execution resumes on a day for which the run has dropped entries.
                Ok(run) if run.get_metadata().first_complete_day > day => {
                    remove_file(run.get_path())?
                }
                Ok(run) => candidates.push(run),
                Err(IndexError::Corrupt { .. }) => remove_corrupt_file(&path)?,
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
        let mut first_uncovered = Height(0);
        for run in candidates {
            if *run.get_heights().start() >= first_uncovered {
                first_uncovered = *run.get_heights().end() + 1;
                runs.push(Arc::new(run));
            } else {
                remove_file(run.get_path())?;
            }
        }
        let active = Table::new(next_height.max(first_uncovered));
        Ok(Self {
            read_pool: ReadPool::new(directory.get_disk().allows_threads()),
            directory,
            contents: Mutex::new(Contents {
                active,
                frozen: None,
                spare: Table::default(),
                runs,
                first_kept_day: Day::MIN,
                is_run_requested: false,
                uses_salts: false,
            }),
            table_frozen: Condvar::new(),
            merges: Mutex::default(),
            filter_budget_bytes,

            repairs,
        })
    }

    pub fn get_report(&self) -> IndexReport {
        let (runs, allocations) = self.allocate_filters(None);
        let read_counts = (runs.iter().zip(allocations)).map(|(run, page_count)| {
            filter::estimate_pass_rate(run.get_metadata().layer_page_count, page_count)
        });
        let repairs = *self.repairs.lock();
        let unflushed_id_count = {
            let contents = self.contents.lock();
            contents.active.id_count + contents.frozen.as_ref().map_or(0, |table| table.id_count)
        };
        IndexReport {
            id_count: runs.iter().map(|run| run.count_ids(Day::MIN)).sum(),
            filter_bytes: runs
                .iter()
                .map(|run| run.count_loaded_pages() * PAGE_BYTES as u64)
                .sum(),
            reads_per_thousand_ids: (1e3 * read_counts.sum::<f64>()) as u64,
            unflushed_id_count,
            free_bytes: self.directory.measure_free_bytes().unwrap_or(0),
            repaired_page_count: repairs.page_count,
            last_repair_ms: repairs.last_time_ms,
            missing_block_count: self
                .find_gap()
                .map_or(0, |gap| *gap.end() - *gap.start() + 1),
        }
    }

    /// Tells whether both tables are full, so that the executor must wait before the next block.
    pub fn is_full(&self) -> bool {
        let contents = self.contents.lock();
        contents.frozen.is_some() && contents.active.count_entries() >= TABLE_ENTRY_COUNT
    }

    /// Has the entries in memory written as a run at the next block, however few they are.
    pub fn request_run(&self) {
        self.contents.lock().is_run_requested = true;
    }

    /// Inserts the entries of the block at `height`. Heights must be consecutive; a replayed block
    /// that precedes the active table is ignored.
    pub fn insert_block(&self, height: Height, entries: &[Entry]) {
        let mut contents = self.contents.lock();
        let Contents {
            active,
            frozen,
            spare,
            is_run_requested,
            ..
        } = &mut *contents;
        if height < active.first_height {
            return;
        }
        assert_eq!(height, active.next_height, "the index skipped a height");
        let block_count = height - active.first_height;
        let is_due = is_run_complete(active.count_entries(), block_count)
            || *is_run_requested && block_count > 0;
        if frozen.is_none() && is_due {
            *is_run_requested = false;
            let next = std::mem::take(spare)
                .start_at(height, active.count_entries().min(TABLE_ENTRY_COUNT));
            *frozen = Some(Arc::new(std::mem::replace(active, next)));
            self.table_frozen.notify_one();
        }
        active.insert_block(entries);
    }

    /// Returns the entries of `key`. Those of an id must have a date from `day` on. A corrupt run becomes a gap.
    pub fn find_entries(&self, key: Key, day: Day) -> Result<Lookup, IndexError> {
        let contents = self.contents.lock();
        let (mut entries, runs) = (contents.search_tables(&[key]), contents.runs.clone());
        let mut is_complete = contents.find_gap().is_none();
        drop(contents);
        for run in runs.iter().rev() {
            if key.is_id() {
                is_complete &= run.get_metadata().first_complete_day <= day;
                if run.select_candidates(&[key]).is_empty() {
                    continue;
                }
            } else if entries.is_empty() {
                is_complete &= run.has_all_sequences();
            } else {
                break;
            }
            match self.discard_if_corrupt(run.read_entries(key))? {
                Some(run_entries) => entries.extend(run_entries),
                None => is_complete = false,
            }
        }
        entries.retain(|entry| entry.last_day >= day || !key.is_id());
        entries.sort_unstable();
        Ok(Lookup {
            entries,
            is_complete,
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
            self.add_run(
                table.first_height..=table.next_height - 1,
                table.list_entries(),
            )?;
            self.contents.lock().frozen = None;
            if let Some(spare) = Arc::into_inner(table).map(Table::into_empty) {
                self.contents.lock().spare = spare;
            }
        }
        Ok(())
    }

    /// Writes `entries`, all those of `heights`, as a run of the lowest tier.
    pub fn add_run(
        &self,
        heights: RangeInclusive<Height>,
        mut entries: Vec<Entry>,
    ) -> Result<(), IndexError> {
        entries.sort_unstable();
        let mut filter = entry::RepetitionFilter::default();
        entries.retain(|entry| filter.admit_entry(entry));
        let header = RunHeader {
            heights,
            tier: 0,
            id_count: entries.iter().filter(|entry| entry.key.is_id()).count() as u64,
            first_complete_day: Day::MIN,
        };
        let mut writer = self.create_writer(header)?;
        entries
            .into_iter()
            .try_for_each(|entry| writer.push_entry(entry))?;
        let run = self.open_run(writer.finish_run()?)?;
        // This filter is small. The next maintenance step restores the budget.
        while run.count_loaded_pages() < LAYER_COUNT as u64 * run.get_metadata().layer_page_count {
            run.load_filter_segment(&self.read_pool)?;
        }
        self.contents.lock().insert_run(Arc::new(run));
        Ok(())
    }

    /// Has all further runs written with a salt. Release 0.6.0 would rebuild such a run from the log, so call
    /// this once no node can return to that release.
    pub fn enable_salts(&self) {
        self.contents.lock().uses_salts = true;
    }

    fn create_writer(&self, header: RunHeader) -> Result<RunWriter, IndexError> {
        let uses_salts = self.contents.lock().uses_salts;
        let salt = match uses_salts {
            true => (self.directory.get_disk().generate_random() as u32).max(1),
            false => paged_file::NO_SALT,
        };
        RunWriter::create_with_salt(&self.directory, header, salt)
    }

    fn open_run(&self, path: DiskPath) -> Result<Run, IndexError> {
        Run::open(path, self.repairs.clone())
    }

    /// Returns the highest range of heights that neither a run nor a table covers.
    pub fn find_gap(&self) -> Option<RangeInclusive<Height>> {
        self.contents.lock().find_gap()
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
        if let Some(index) = contents
            .runs
            .iter()
            .position(|run| **run.get_path() == path)
        {
            remove_corrupt_file(contents.runs.remove(index).get_path())?;
        }
        Ok(None)
    }
}

fn remove_corrupt_file(path: &DiskPath) -> Result<(), IndexError> {
    tracing::warn!(path = %path.display(), "index run is damaged beyond its parity and will be rebuilt from the log");
    remove_file(path)
}

fn remove_file(path: &DiskPath) -> Result<(), IndexError> {
    path.remove_file().map_err(IndexError::wrap_io(path))
}
