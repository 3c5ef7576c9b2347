//! Adds the entries that the index of a height store lacks, from the store's own segments.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use parking_lot::Mutex;
use vatrena_types::Height;

use super::HeightStore;
use crate::error::Result;
use crate::index::DamagedRange;
use crate::manifest::StoreEdit;
use crate::record_log::Damage;

/// The records of damaged index entries are sought in this many segments at each end of their range.
const SEARCHED_SEGMENT_COUNT: usize = 3;

/// Bounds the time of one check of the index for completeness.
const MAX_CHECKED_ENTRY_COUNT: usize = 1 << 18;

impl HeightStore {
    /// After a rebuild that has skipped a damaged region or an archived file, makes the absent values count as damaged.
    /// Unlike absent ones, those are reported, and are fetched only into spare disk space.
    pub(super) fn list_absent_as_damaged(&self, damage: &[Damage]) {
        let has_damaged_region = damage.iter().any(|damage| !damage.byte_range.is_empty());
        let complete_height = self.reader.segments.read_state(|state| {
            let mut numbers = state.unindexed_numbers.iter();
            (has_damaged_region || numbers.any(|&number| state.get_copy(number).is_some()))
                .then_some(state.complete_height)
        });
        let heights = self.get_heights();
        for height in heights
            .iter_gaps(complete_height.unwrap_or_default())
            .flat_map(Height::iter_range)
        {
            self.index.erase_entry(0, height.0);
            self.heights.lock().insert_height(height);
        }
    }

    /// Reads the segments that were absent, partial or damaged when the index was built, and indexes the records
    /// that it lacks. It replaces no entry, and does nothing if the manifest lists no such segment.
    pub fn index_restored_records(&self) -> Result<()> {
        let (mut edits, mut has_new_entries) = (Vec::new(), false);
        for number in self.reader.segments.list_unindexed() {
            let index_if_absent = |location, record: &[u8]| {
                // The lock excludes `put_record`, whose newer entry must stay.
                let _log = self.log.as_ref().map(Mutex::lock);
                if let Some(height) = self.read_kept_height(location, record)?
                    && !self.is_indexed(height)
                {
                    self.index_record(height, location);
                    self.corrupt_heights.lock().remove(&height);
                    has_new_entries = true;
                }
                Ok(())
            };
            // The status reports an unavailable archive, and the next call tries again.
            if self.is_complete_beyond(number)
                || self
                    .reader
                    .scan_single_segment(number, index_if_absent)
                    .unwrap_or(false)
            {
                edits.push(StoreEdit::MarkIndexed(number));
            }
        }
        if self.log.is_some() && (has_new_entries || !edits.is_empty()) {
            self.sync_log(0)?;
            self.reader.segments.try_commit(edits)?;
        }
        Ok(())
    }

    fn is_indexed(&self, height: Height) -> bool {
        height <= self.get_evicted_height() || matches!(self.find_segment(height), Ok(Some(_)))
    }

    /// Returns whether every height is known to be indexed, up to a value more than one segment after `number`.
    fn is_complete_beyond(&self, number: u32) -> bool {
        let highest_height = self.heights.lock().get_highest_height();
        let mut indexed_height = self.indexed_height.lock();
        *indexed_height = self.get_evicted_height().max(*indexed_height);
        let next_heights =
            Height::iter_range(*indexed_height + 1..=highest_height).take(MAX_CHECKED_ENTRY_COUNT);
        *indexed_height += next_heights
            .take_while(|&height| self.is_indexed(height))
            .count() as u64;
        *indexed_height == highest_height
            && self
                .find_segment(highest_height)
                .is_ok_and(|segment| segment > Some(number + 1))
    }

    /// Returns the consecutive damaged index entries around `height`, or `None` if that entry is intact or
    /// [`Self::restore_entries`] cannot locate their records. It reads no segment.
    pub fn find_damaged_entries(&self, height: Height) -> Option<RangeInclusive<Height>> {
        let heights = self.find_damaged_range(height).ok()??.heights;
        Some(Height(*heights.start())..=Height(*heights.end()))
    }

    fn find_damaged_range(&self, height: Height) -> Result<Option<DamagedRange>> {
        if height <= self.get_evicted_height() {
            return Ok(None);
        }
        let last_segment = match self.log {
            Some(_) => self.get_active_segment()?,
            None => self.reader.segments.list_numbers()?.pop().unwrap_or(0),
        };
        let last_height = self.heights.lock().get_highest_height();
        Ok((self.index).find_damaged_range((0, height.0), last_height.0, last_segment))
    }

    /// Restores the damaged index entries that begin at `first_height` from the segments near their
    /// neighbors' records. It does nothing for a later one of them, so a caller in ascending height
    /// reads those segments once. If one cannot be read, it restores the entries of the others, and fails.
    /// A read-only store restores them in memory.
    pub fn restore_entries(&self, first_height: Height) -> Result<()> {
        let range = self.find_damaged_range(first_height)?;
        let Some(range) = range.filter(|range| *range.heights.start() == first_height.0) else {
            return Ok(());
        };
        let numbers = (range.segments.clone().take(SEARCHED_SEGMENT_COUNT))
            .chain(range.segments.rev().take(SEARCHED_SEGMENT_COUNT));
        let (mut locations, mut search_result) = (BTreeMap::new(), Ok(()));
        for number in BTreeSet::from_iter(numbers) {
            let result = self.reader.scan_single_segment(number, |location, record| {
                let height = self.read_kept_height(location, record)?.map(u64::from);
                if let Some(height) = height.filter(|height| range.heights.contains(height)) {
                    locations.insert(height, location);
                }
                Ok(())
            });
            search_result = search_result.and(result.map(drop));
        }
        // The lock excludes `put_record`, whose newer entry must stay.
        let log = self.log.as_ref().map(Mutex::lock);
        for (height, location) in locations {
            if self.index.get_entry(0, height).is_err() {
                self.index.insert_entry(0, height, location);
                self.corrupt_heights.lock().remove(&Height(height));
            }
        }
        match log.map(drop) {
            Some(()) => self.sync_log(0).and(search_result),
            None => search_result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DirectReader;

    #[test]
    fn a_record_whose_entry_is_erased_in_memory_fails_the_scan() {
        let directory = tempfile::tempdir().unwrap();
        let store = HeightStore::open(directory.path()).unwrap();
        store.put_record(Height(1), b"value").unwrap();
        store.index.erase_entry(0, 1);
        assert!(!store.verify_record(&mut DirectReader::new(drop), Height(1)));
    }
}
