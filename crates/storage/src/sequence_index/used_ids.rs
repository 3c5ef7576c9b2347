//! The lookup on which execution depends: which payment ids are used. It never answers from a partial index.

use std::sync::Arc;

use vatrena_types::{Day, Height, IdDigest};

use super::{Contents, Entry, IndexError, Key, SequenceIndex, Table, remove_file, run::Run};

/// With this many layers, one new id in 200 costs a read.
const FORECAST_LAYER_COUNT: u64 = 3;

/// Finds those of some ids that blocks below a height have consumed, and that are not expired on a day.
pub struct IdSearch {
    keys: Vec<Key>,
    height: Height,
    day: Day,
    /// `used_ids` is complete for the heights below this one.
    first_unsearched: Height,
    used_ids: Vec<Entry>,
}

impl IdSearch {
    pub fn new(digests: impl IntoIterator<Item = IdDigest>, height: Height, day: Day) -> Self {
        Self {
            keys: digests.into_iter().map(Key::from_id).collect(),
            height,
            day,
            first_unsearched: Height(0),
            used_ids: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    fn add_entries(&mut self, entries: impl IntoIterator<Item = Entry>) {
        // After a restart, the runs can be ahead of execution.
        let is_in_force =
            |entry: &Entry| entry.position.height < self.height && entry.last_day >= self.day;
        let entries = entries.into_iter().filter(is_in_force);
        self.used_ids.extend(entries);
    }

    fn search_tables(&mut self, contents: &Contents) {
        self.add_entries(contents.search_tables(&self.keys));
    }
}

impl SequenceIndex {
    /// Does the part of `search` that does not depend on the blocks just before its height, so any thread
    /// can do it ahead of execution.
    pub fn start_search(&self, search: &mut IdSearch) -> Result<(), IndexError> {
        let mut runs = self.contents.lock().runs.clone();
        let first_uncovered = find_first_uncovered(&runs);
        runs.retain(|run| *run.get_heights().end() < first_uncovered);
        if self.search_runs(&runs, search)? {
            search.first_unsearched = first_uncovered;
        }
        Ok(())
    }

    /// Returns the entries of the used ids, or `None` while a gap may hide one. The height of `search` is that of the
    /// next block to be inserted.
    pub fn finish_search(&self, search: &mut IdSearch) -> Result<Option<Vec<Entry>>, IndexError> {
        if search.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let mut contents = self.contents.lock();
        let first_table_height = contents
            .frozen
            .as_deref()
            .unwrap_or(&contents.active)
            .first_height;
        if find_first_uncovered(&contents.runs) < search.height.min(first_table_height) {
            discard_runs_ahead(&mut contents, search.height)?;
            return Ok(None);
        }
        search.search_tables(&contents);
        let runs = contents.runs.clone();
        drop(contents);
        Ok(self
            .search_runs(&runs, search)?
            .then(|| std::mem::take(&mut search.used_ids)))
    }

    /// Like [`Self::finish_search`], for a forecast. It omits the ids in a gap, and those
    /// of runs whose filter is too incomplete to keep the caller from waiting for the disk.
    pub fn find_known_ids(&self, mut search: IdSearch) -> Result<Vec<Entry>, IndexError> {
        if !search.is_empty() {
            let contents = self.contents.lock();
            search.search_tables(&contents);
            let mut runs = contents.runs.clone();
            drop(contents);
            runs.retain(|run| {
                run.count_loaded_pages()
                    >= FORECAST_LAYER_COUNT * run.get_metadata().layer_page_count
            });
            self.search_runs(&runs, &mut search)?;
        }
        Ok(search.used_ids)
    }

    /// Returns false if one of `runs` is corrupt, and is now a gap.
    fn search_runs(&self, runs: &[Arc<Run>], search: &mut IdSearch) -> Result<bool, IndexError> {
        let mut reads = Vec::new();
        for run in runs {
            let heights = run.get_heights();
            if *heights.start() < search.height && *heights.end() >= search.first_unsearched {
                reads.extend(
                    run.select_candidates(&search.keys)
                        .into_iter()
                        .map(|key| (run, key)),
                );
            }
        }
        for result in self
            .read_pool
            .map_reads(reads, |(run, key)| run.read_entries(key))
        {
            match self.discard_if_corrupt(result)? {
                Some(entries) => search.add_entries(entries),
                None => return Ok(false),
            }
        }
        Ok(true)
    }
}

/// Returns the lowest height of a block that none of `runs` covers.
fn find_first_uncovered(runs: &[Arc<Run>]) -> Height {
    let mut first_uncovered = Height(1);
    for heights in runs.iter().map(|run| run.get_heights()) {
        if *heights.start() <= first_uncovered {
            first_uncovered = *heights.end() + 1;
        }
    }
    first_uncovered
}

/// A gap is rebuilt only from executed blocks. If execution, which is at `height`, waits for a gap that
/// reaches beyond that, this hands the later heights back to the active table.
fn discard_runs_ahead(contents: &mut Contents, height: Height) -> Result<(), IndexError> {
    if contents.find_gap().is_none_or(|gap| *gap.end() < height) {
        return Ok(());
    }
    let kept_count = (contents.runs).partition_point(|run| *run.get_heights().start() < height);
    let discarded = contents.runs.split_off(kept_count);
    let covered_height = contents
        .runs
        .last()
        .map_or(Height(0), |run| *run.get_heights().end());
    contents.active = Table::new(height.max(covered_height + 1));
    discarded
        .iter()
        .try_for_each(|run| remove_file(run.get_path()))
}
