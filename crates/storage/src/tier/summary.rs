//! What a staging file holds, in enough detail to tell whether the sealed log replaces it. There is no IO here.

use vatrena_types::Height;

use crate::{LogCursor, RecordKey};

/// A record extends a run of its lane whose heights are at most this far from its own.
const MAX_RUN_GAP: u64 = 64;

/// Records of one lane, or headers or results, with nearby heights.
#[derive(Clone, Debug)]
pub(super) struct Run {
    pub first: RecordKey,
    pub last: RecordKey,
    size_bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct FileSummary {
    pub(super) runs: Vec<Run>,
    /// Of the records that a recovery has set aside, which are never evicted.
    pinned_bytes: u64,
    /// Set if a part of the file could not be read. Whatever ordered record that held, this block covers it.
    pub(super) unreadable_bound: Option<Height>,
}

/// The blocks above `after`, up to `last`.
#[derive(Clone, Debug)]
pub(super) struct BlockRange {
    pub after: LogCursor,
    /// `None` if the range has no end.
    pub last: Option<LogCursor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Removal {
    Delete,
    /// Only the records that are still needed stay, at their offsets in a sparse file. Otherwise one batch that
    /// is never ordered would keep a whole file.
    Compact,
}

impl FileSummary {
    /// `key` is `None` for a record that must stay.
    pub fn add_record(&mut self, key: Option<RecordKey>, size_bytes: u64) {
        let Some(key) = key else {
            self.pinned_bytes += size_bytes;
            return;
        };
        let (stream, height) = key.get_index_key();
        let is_near = |run: &&mut Run| {
            let [(run_stream, first), (_, last)] =
                [run.first, run.last].map(RecordKey::get_index_key);
            run_stream == stream
                && (first.saturating_sub(MAX_RUN_GAP)..=last.saturating_add(MAX_RUN_GAP))
                    .contains(&height)
        };
        match self.runs.iter_mut().find(is_near) {
            Some(run) => {
                (run.first, run.last) = (run.first.min(key), run.last.max(key));
                run.size_bytes += size_bytes;
            }
            None => self.runs.push(Run {
                first: key,
                last: key,
                size_bytes,
            }),
        }
    }

    pub(super) fn get_size_bytes(&self) -> u64 {
        self.pinned_bytes + self.runs.iter().map(|run| run.size_bytes).sum::<u64>()
    }

    /// Returns whether the file may have a record of a block in `range`.
    pub(super) fn overlaps_blocks(&self, range: &BlockRange) -> bool {
        let is_in_range = |run: &Run| {
            !range.after.covers_record(run.last)
                && (range.last.as_ref()).is_none_or(|last| last.covers_record(run.first))
        };
        self.unreadable_bound.is_some() || self.runs.iter().any(is_in_range)
    }

    /// Returns how the file is removed once the blocks up to `evicted` are, and how many bytes that frees. A batch
    /// at a covered lane height is sealed, or is a fork that no block can order any more.
    pub(super) fn plan_removal(&self, evicted: &LogCursor) -> Option<(Removal, u64)> {
        let covered_runs = self
            .runs
            .iter()
            .filter(|run| evicted.covers_record(run.last));
        let freed_bytes: u64 = covered_runs.map(|run| run.size_bytes).sum();
        let retained_bytes = self.get_size_bytes() - freed_bytes;
        match self.unreadable_bound {
            Some(bound) if bound > evicted.height || retained_bytes > 0 => None,
            _ if retained_bytes == 0 => Some((Removal::Delete, freed_bytes)),
            _ => (freed_bytes >= 3 * retained_bytes).then_some((Removal::Compact, freed_bytes)),
        }
    }
}
