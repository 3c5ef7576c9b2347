//! Which runs are merged, and the merges in progress.
//!
//! Merging equal runs writes each entry rarely, but leaves several runs of each size. That suits
//! sequences, which are looked up only on request. Every new id is looked up in every run, so a run with
//! many ids instead absorbs the later ones, and each such run is several times the size of the next.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;

use vatrena_types::Day;

use super::entry::RepetitionFilter;
use super::run::{Run, RunCursor};
use super::{Entry, IndexError, Key, RunHeader, RunWriter, SequenceIndex, remove_file};
use crate::files::measure_merge_limit;

/// Runs per merge of one tier.
const TIER_RUN_COUNT: usize = 8;
/// From this size a run absorbs later runs. The filters of smaller ones are cheap to keep whole.
const MIN_LEVELED_ID_COUNT: u64 = if cfg!(test) { 20_000 } else { 16_000_000 };
/// A run is rewritten once the later ids, or its own expired entries, are this fraction of it.
const REWRITE_DIVISOR: u64 = 4;
/// A merge yields to smaller ones after this many entries.
const STEP_ENTRY_COUNT: usize = if cfg!(test) { 1_000 } else { 400_000 };

pub(super) struct Merge {
    /// Those of the inputs, and then those of the temporary runs of a [restoration](super::Restoration).
    cursors: Vec<RunCursor>,
    input_count: usize,
    filter: RepetitionFilter,
    /// The next entry of each cursor that has one.
    heads: Vec<Entry>,
    /// The key and the index of each head. Of equal keys, that of the older run comes first.
    order: BinaryHeap<Reverse<(Key, usize)>>,
    writer: RunWriter,
    /// Entries that expired before this day are dropped.
    first_kept_day: Day,
    entry_count: u64,
}

impl Merge {
    pub fn start(
        index: &SequenceIndex,
        inputs: &[Arc<Run>],
        temporary_runs: &[Arc<Run>],
        first_kept_day: Day,
    ) -> Result<Self, IndexError> {
        let count_entries = |day| inputs.iter().map(|run| run.count_entries(day)).sum::<u64>();
        let entry_count = count_entries(Day::MIN);
        let metadata = inputs.iter().map(|run| run.get_metadata());
        let first_complete_days = (metadata.clone().map(|metadata| metadata.first_complete_day))
            .chain((count_entries(first_kept_day) < entry_count).then_some(first_kept_day));
        let max_tier = metadata.map(|metadata| metadata.tier).max().unwrap_or(0);
        let header = RunHeader {
            heights: *inputs[0].get_heights().start()
                ..=*inputs[inputs.len() - 1].get_heights().end(),
            tier: max_tier.saturating_add(
                inputs
                    .last_chunk::<TIER_RUN_COUNT>()
                    .is_some_and(|runs| is_full_tier(runs))
                    .into(),
            ),
            id_count: inputs.iter().map(|run| run.count_ids(first_kept_day)).sum(),
            first_complete_day: first_complete_days.max().unwrap_or(Day::MIN),
        };
        let mut cursors: Vec<_> = inputs
            .iter()
            .chain(temporary_runs)
            .cloned()
            .map(RunCursor::new)
            .collect();
        let (mut heads, mut order) = (vec![Entry::default(); cursors.len()], BinaryHeap::new());
        for (index, cursor) in cursors.iter_mut().enumerate() {
            if let Some(entry) = cursor.read_entry()? {
                heads[index] = entry;
                order.push(Reverse((entry.key, index)));
            }
        }
        let writer = index.create_writer(header)?;
        Ok(Self {
            input_count: inputs.len(),
            filter: RepetitionFilter::default(),
            cursors,
            heads,
            order,
            writer,
            first_kept_day,
            entry_count,
        })
    }

    pub fn iter_inputs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.cursors[..self.input_count]
            .iter()
            .map(RunCursor::get_run)
    }

    fn remove_temporary_runs(&self) -> Result<(), IndexError> {
        let mut cursors = self.cursors[self.input_count..].iter();
        cursors.try_for_each(|cursor| remove_file(cursor.get_run().get_path()))
    }

    fn abandon_output(self) -> Result<(), IndexError> {
        self.remove_temporary_runs()?;
        self.writer.abandon_run()
    }

    /// Merges [`STEP_ENTRY_COUNT`] entries, and returns whether none remains.
    fn merge_entries(&mut self) -> Result<bool, IndexError> {
        for _ in 0..STEP_ENTRY_COUNT {
            let Some(mut first) = self.order.peek_mut() else {
                break;
            };
            let Reverse((_, index)) = *first;
            // Versions up to 0.4.0 gave the entry of a sequence a last day.
            if !self.heads[index].key.is_id() {
                self.heads[index].last_day = Day::MAX;
            }
            if self.heads[index].last_day >= self.first_kept_day
                && self.filter.admit_entry(&self.heads[index])
            {
                self.writer.push_entry(self.heads[index])?;
            }
            match self.cursors[index].read_entry()? {
                Some(entry) => (self.heads[index], *first) = (entry, Reverse((entry.key, index))),
                None => drop(PeekMut::pop(first)),
            }
        }
        Ok(self.order.is_empty())
    }
}

fn is_full_tier(runs: &[Arc<Run>]) -> bool {
    (runs.iter()).all(|run| run.get_metadata().tier == runs[0].get_metadata().tier)
}

/// Returns the indexes of those of the adjacent `runs` that are due for a merge, and have at most
/// `max_bytes` together.
pub(super) fn select_inputs(
    runs: &[Arc<Run>],
    first_kept_day: Day,
    max_bytes: u64,
) -> Option<Range<usize>> {
    let id_counts: Vec<_> = runs.iter().map(|run| run.count_ids(Day::MIN)).collect();
    let leveled = (0..runs.len()).filter_map(|index| {
        let later_id_count: u64 = id_counts[index + 1..].iter().sum();
        (id_counts[index] >= MIN_LEVELED_ID_COUNT
            && later_id_count >= id_counts[index] / REWRITE_DIVISOR)
            .then_some(index..runs.len())
    });
    let windows = runs.windows(TIER_RUN_COUNT).enumerate();
    let tiered = windows
        .filter(|(_, window)| is_full_tier(window))
        .map(|(index, window)| {
            // Smaller runs before these, which a rebuilt gap leaves, would never be merged otherwise.
            let tier = window[0].get_metadata().tier;
            let previous_index = runs[..index]
                .iter()
                .rposition(|run| run.get_metadata().tier >= tier);
            previous_index.map_or(0, |index| index + 1)..index + TIER_RUN_COUNT
        });
    let expired = runs.iter().enumerate().filter_map(|(index, run)| {
        let entry_count = run.count_entries(Day::MIN);
        (entry_count - run.count_entries(first_kept_day) > entry_count / REWRITE_DIVISOR)
            .then_some(index..index + 1)
    });
    leveled.chain(tiered).chain(expired).find(|indexes| {
        let sizes = runs[indexes.clone()]
            .iter()
            .map(|run| run.estimate_bytes(first_kept_day));
        sizes.sum::<u64>() <= max_bytes
    })
}

impl SequenceIndex {
    /// Lets merges drop the entries that expired before `day`. No later lookup may be for an earlier day.
    pub fn release_expired_entries(&self, day: Day) {
        self.contents.lock().first_kept_day = day;
    }

    /// Does a few milliseconds of background work, and tells whether there was any: it loads a part of
    /// a filter, or else advances the smallest merge.
    pub fn perform_maintenance(&self, is_cancelled: impl Fn() -> bool) -> Result<bool, IndexError> {
        if is_cancelled() {
            return Ok(false);
        }
        let mut merges = self.merges.lock();
        let result = match self.balance_filters(None) {
            Ok(false) => self.advance_merges(&mut merges, is_cancelled),
            result => result,
        };
        Ok(self.discard_if_corrupt(result)?.unwrap_or(true))
    }

    fn advance_merges(
        &self,
        merges: &mut Vec<Merge>,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<bool, IndexError> {
        let (runs, first_kept_day) = {
            let contents = self.contents.lock();
            (contents.runs.clone(), contents.first_kept_day)
        };
        for merge in merges.extract_if(.., |merge| !are_inputs_current(merge, &runs)) {
            merge.abandon_output()?;
        }
        let busy_runs: Vec<_> = merges.iter().flat_map(Merge::iter_inputs).collect();
        let mut idle_runs = runs;
        // A run that lacks sequences waits for its restoration.
        idle_runs.retain(|run| {
            run.has_all_sequences() && !busy_runs.iter().any(|busy| Arc::ptr_eq(busy, run))
        });
        let are_adjacent = |left: &Arc<Run>, right: &Arc<Run>| {
            *left.get_heights().end() + 1 == *right.get_heights().start()
        };
        let max_bytes =
            measure_merge_limit(&self.directory).map_err(IndexError::wrap_io(&self.directory))?;
        for group in idle_runs.chunk_by(are_adjacent) {
            if let Some(indexes) = select_inputs(group, first_kept_day, max_bytes) {
                merges.push(Merge::start(self, &group[indexes], &[], first_kept_day)?);
            }
        }
        merges.sort_by_key(|merge| {
            Reverse((
                merge.entry_count,
                *merge.cursors[0].get_run().get_heights().start(),
            ))
        });
        let Some(mut merge) = merges.pop() else {
            return Ok(false);
        };
        match merge.merge_entries() {
            Ok(true) => self.finish_merge(merge, is_cancelled)?,
            Ok(false) => merges.push(merge),
            Err(error) => return merge.abandon_output().and(Err(error)),
        }
        Ok(true)
    }

    fn finish_merge(
        &self,
        merge: Merge,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<(), IndexError> {
        let inputs: Vec<_> = merge.iter_inputs().cloned().collect();
        merge.remove_temporary_runs()?;
        let output = Arc::new(self.open_run(merge.writer.finish_run()?)?);
        // Without its filter, the output would cost every new id a read.
        while !is_cancelled() && self.balance_filters(Some(&output))? {}
        let mut contents = self.contents.lock();
        if !(inputs.iter()).all(|input| contains_run(&contents.runs, input)) {
            // An input was discarded meanwhile, so execution may be inserting its heights again.
            return remove_file(output.get_path());
        }
        contents.insert_run(output.clone());
        drop(contents);
        let paths = inputs.iter().map(|input| input.get_path());
        (paths.filter(|path| *path != output.get_path())).try_for_each(remove_file)
    }
}

fn are_inputs_current(merge: &Merge, runs: &[Arc<Run>]) -> bool {
    merge.iter_inputs().all(|input| contains_run(runs, input))
}

pub(super) fn contains_run(runs: &[Arc<Run>], run: &Arc<Run>) -> bool {
    runs.iter().any(|other| Arc::ptr_eq(other, run))
}
