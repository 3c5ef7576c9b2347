//! The lookup on which execution depends: which payment ids are used. It never answers from a partial index.

use std::sync::Arc;
use std::thread;

use vatrena_types::{Height, IdDigest, Transaction};

use super::{Contents, IndexError, Key, SequenceIndex, Table, remove_file, run::Run};

/// Reading this many filter blocks from a file takes longer than starting a thread.
const MIN_PARALLEL_ID_COUNT: usize = if cfg!(test) { 1 } else { 256 };

impl SequenceIndex {
    /// Returns the ids of `transactions` that blocks below `height` have consumed, or `None` while a gap
    /// may hide one. `height` is that of the next block to be inserted.
    pub fn find_used_ids<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Transaction>,
        height: Height,
    ) -> Result<Option<Vec<IdDigest>>, IndexError> {
        let digests = transactions
            .into_iter()
            .flat_map(Transaction::get_id_digests);
        let digests: Vec<_> = digests.copied().collect();
        if digests.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let mut contents = self.contents.lock();
        if !contents.covers_heights_below(height) {
            discard_runs_ahead(&mut contents, height)?;
            return Ok(None);
        }
        let is_in_tables =
            |digest: &IdDigest| contents.find_in_tables(Key::from_id(*digest)).is_some();
        let mut used_ids: Vec<_> = digests.iter().copied().filter(is_in_tables).collect();
        let mut runs = contents.runs.clone();
        drop(contents);
        // After a restart, the runs can be ahead of execution.
        runs.retain(|run| run.get_id_count() > 0 && *run.get_heights().start() < height);
        for result in search_runs(&runs, &digests, height) {
            let Some(found) = self.discard_if_corrupt(result)? else {
                return Ok(None);
            };
            used_ids.extend(found);
        }
        Ok(Some(used_ids))
    }
}

/// Gives each run with a stored filter a thread, so the time does not grow with the number of such runs.
fn search_runs(
    runs: &[Arc<Run>],
    digests: &[IdDigest],
    height: Height,
) -> Vec<Result<Vec<IdDigest>, IndexError>> {
    let needs_thread =
        |run: &&Arc<Run>| run.has_stored_filter() && digests.len() >= MIN_PARALLEL_ID_COUNT;
    let search_run = |run: &Arc<Run>| run.find_used_ids(digests, height);
    thread::scope(|scope| {
        let threads: Vec<_> = (runs.iter().filter(needs_thread))
            .map(|run| scope.spawn(move || search_run(run)))
            .collect();
        let mut results: Vec<_> = runs
            .iter()
            .filter(|run| !needs_thread(run))
            .map(search_run)
            .collect();
        let joined = threads.into_iter().map(|thread| thread.join());
        results.extend(
            joined.map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))),
        );
        results
    })
}

impl Contents {
    /// Tells whether the runs and the tables cover every height below `height`.
    fn covers_heights_below(&self, height: Height) -> bool {
        let first_table_height = self.frozen.as_deref().unwrap_or(&self.active).first_height;
        let mut first_uncovered = Height(1);
        for heights in self.runs.iter().map(|run| run.get_heights()) {
            if *heights.start() == first_uncovered {
                first_uncovered = *heights.end() + 1;
            }
        }
        first_uncovered >= height.min(first_table_height)
    }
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
    contents.active = Table::new(height.max(Height(u64::from(covered_height + 1))));
    discarded
        .iter()
        .try_for_each(|run| remove_file(run.get_path()))
}
