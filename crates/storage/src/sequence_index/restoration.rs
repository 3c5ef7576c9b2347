//! Restores the entries of sequences that releases up to 0.4.0 dropped under `id_retention_days`.
//!
//! The incomplete run stays in service, since execution needs its ids. The sequences of its blocks are read
//! from the log into temporary runs, which one merge then combines with it. A restart begins again.

use std::ops::RangeInclusive;
use std::sync::Arc;

use vatrena_types::{Day, Height};

use super::{
    Entry, IndexError, Merge, Run, RunHeader, SequenceIndex, TABLE_ENTRY_COUNT, merge::contains_run,
};

/// The restoration of one run.
pub struct Restoration {
    run: Arc<Run>,
    temporary_runs: Vec<Arc<Run>>,
    /// The sequences of the blocks from the end of `temporary_runs` up to `next_height`.
    entries: Vec<Entry>,
    next_height: Height,
}

impl Restoration {
    /// Returns the heights that [`SequenceIndex::restore_blocks`] still needs.
    pub fn get_missing_heights(&self) -> RangeInclusive<Height> {
        self.next_height..=*self.run.get_heights().end()
    }
}

impl SequenceIndex {
    /// Returns the restoration of a run that may lack sequences, unless its merge has begun.
    pub fn start_restoration(&self) -> Option<Restoration> {
        let busy_runs = Vec::from_iter(
            self.merges
                .lock()
                .iter()
                .flat_map(Merge::iter_inputs)
                .cloned(),
        );
        let contents = self.contents.lock();
        let mut runs = contents.runs.iter();
        let run = runs.find(|run| !run.has_all_sequences() && !contains_run(&busy_runs, run))?;
        Some(Restoration {
            next_height: *run.get_heights().start(),
            run: run.clone(),
            temporary_runs: Vec::new(),
            entries: Vec::new(),
        })
    }

    /// Adds `entries`, all those of the next `block_count` missing blocks. Returns the restoration unless
    /// those were the last.
    pub fn restore_blocks(
        &self,
        mut restoration: Restoration,
        block_count: u64,
        entries: Vec<Entry>,
    ) -> Result<Option<Restoration>, IndexError> {
        restoration
            .entries
            .extend(entries.into_iter().filter(|entry| !entry.key.is_id()));
        restoration.next_height += block_count;
        let is_finished = restoration.get_missing_heights().is_empty();
        if is_finished || restoration.entries.len() >= TABLE_ENTRY_COUNT {
            self.write_temporary_run(&mut restoration)?;
        }
        if !is_finished {
            return Ok(Some(restoration));
        }
        let merge = Merge::start(
            self,
            &[restoration.run],
            &restoration.temporary_runs,
            Day::MIN,
        );
        let merge = self.discard_if_corrupt(merge)?;
        self.merges.lock().extend(merge);
        Ok(None)
    }

    fn write_temporary_run(&self, restoration: &mut Restoration) -> Result<(), IndexError> {
        let first_height = match restoration.temporary_runs.last() {
            Some(run) => *run.get_heights().end() + 1,
            None => *restoration.run.get_heights().start(),
        };
        let header = RunHeader {
            heights: first_height..=restoration.next_height - 1,
            tier: 0,
            id_count: 0,
            first_complete_day: Day::MIN,
        };
        let mut writer = self.create_writer(header)?;
        restoration.entries.sort_unstable();
        restoration
            .entries
            .drain(..)
            .try_for_each(|entry| writer.push_entry(entry))?;
        let run = self.open_run(writer.finish_temporary_run()?)?;
        restoration.temporary_runs.push(Arc::new(run));
        Ok(())
    }
}
