//! What the manifest says, and the edits that change it. There is no IO here.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{Digest, Height, SignedBatchHeader};

use crate::recovery::Recovery;
use crate::segment::{Marker, copy_array};
use crate::tier::TierState;
use crate::{LanePosition, Location, LogCursor};

/// A path, which need not be UTF-8.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredPath(Box<[u8]>);

impl StoredPath {
    pub fn new(path: impl AsRef<OsStr>) -> Self {
        Self(path.as_ref().as_bytes().into())
    }

    pub fn as_path(&self) -> &Path {
        OsStr::from_bytes(&self.0).as_ref()
    }
}

/// Where a release up to 0.5.0 has archived a segment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ArchivedCopy {
    pub directory: StoredPath,
    pub file_name: StoredPath,
    /// The CRC-64/NVME of the file, unless it was imported under a name without one.
    pub checksum: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SegmentEntry {
    /// `None` until the segment is sealed, and for an imported archived one.
    pub size_bytes: Option<u64>,
    /// Without one, the segment belongs in its store's directory.
    pub copy: Option<ArchivedCopy>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct StoreState {
    pub segments: BTreeMap<u32, SegmentEntry>,
    /// An unlisted segment below this number was evicted, and is not missing.
    pub deleted_end_number: u32,
    /// The segments from which an eviction has removed all but a few records.
    pub compacted_numbers: BTreeSet<u32>,
    /// The segments that may have records which the index lacks.
    pub unindexed_numbers: BTreeSet<u32>,
    /// The store has had the records of every block up to this height, so an absent one is damage.
    pub complete_height: Height,
    pub quarantined_batches: BTreeMap<Location, SignedBatchHeader>,
    /// By segment: the markers that `marker_seeds` does not yield.
    markers: BTreeMap<u32, Marker>,
    /// By the first segment that uses the seed, so a marker is durable before its segment exists.
    marker_seeds: BTreeMap<u32, u64>,
}

/// Names a record of the finalized log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum RecordKey {
    Header(Height),
    Results(Height),
    Batch(LanePosition),
}

impl RecordKey {
    /// Returns the stream and the height of the record in its location index.
    pub(crate) fn get_index_key(self) -> (usize, u64) {
        match self {
            Self::Header(height) | Self::Results(height) => (0, height.0),
            Self::Batch((lane, height)) => (lane.into(), height),
        }
    }
}

/// Each record with the height of its block, which is unknown if only a read has found it.
pub type KnownDamage = BTreeMap<RecordKey, Option<Height>>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ManifestState {
    /// By the name of the store's directory.
    pub stores: BTreeMap<String, StoreState>,
    pub damage: KnownDamage,
    pub recoveries: BTreeMap<u32, Recovery>,
    pub tier: TierState,
    /// The last block that the local segments need not have, since the object store does.
    pub evicted: LogCursor,
}

/// Each edit sets a value, so applying it again changes nothing. Only an eviction removes a segment.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Edit {
    Store(String, StoreEdit),
    AddDamage(RecordKey, Option<Height>),
    RemoveDamage(RecordKey),
    SetRecovery(u32, Recovery),
    SetTierState(TierState),
    SetEvicted(LogCursor),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum StoreEdit {
    AddSegment(u32),
    SealSegment {
        number: u32,
        size_bytes: u64,
    },
    ArchiveSegment(u32, ArchivedCopy),
    MarkUnindexed(u32),
    MarkIndexed(u32),
    SetCompleteHeight(Height),
    QuarantineBatch(Location, SignedBatchHeader),
    SetMarker(u32, Marker),
    SetMarkerSeed {
        first_number: u32,
        seed: u64,
    },
    /// Removes the segments below `end_number`, except for `retained_numbers`.
    DeleteSegments {
        end_number: u32,
        retained_numbers: BTreeSet<u32>,
    },
    MarkCompacted(u32),
    ForgetCopy(u32),
}

pub(crate) fn derive_marker(seed: u64, number: u32) -> Marker {
    copy_array(
        &Digest::hash_value("vatrena/6/marker", &(seed, number)).0,
        0,
    )
}

impl StoreState {
    pub fn get_marker(&self, number: u32) -> Option<Marker> {
        self.markers.get(&number).copied().or_else(|| {
            let (_, &seed) = self.marker_seeds.range(..=number).next_back()?;
            Some(derive_marker(seed, number))
        })
    }

    pub fn is_evicted(&self, number: u32) -> bool {
        number < self.deleted_end_number && !self.segments.contains_key(&number)
    }

    pub fn get_copy(&self, number: u32) -> Option<&ArchivedCopy> {
        self.segments.get(&number)?.copy.as_ref()
    }

    pub fn iter_copies(&self) -> impl DoubleEndedIterator<Item = (u32, &ArchivedCopy)> {
        let entries = self.segments.iter();
        entries.filter_map(|(&number, entry)| Some((number, entry.copy.as_ref()?)))
    }

    /// Returns the edit that removes `numbers`, and restates the earlier removals.
    pub fn create_deletion_edit(&self, numbers: impl IntoIterator<Item = u32>) -> StoreEdit {
        let numbers = BTreeSet::from_iter(numbers);
        let end_number = self
            .deleted_end_number
            .max(numbers.last().map_or(0, |last| last + 1));
        let listed_numbers = self.segments.range(..end_number).map(|(&number, _)| number);
        StoreEdit::DeleteSegments {
            end_number,
            retained_numbers: listed_numbers
                .filter(|number| !numbers.contains(number))
                .collect(),
        }
    }

    fn delete_segments(&mut self, end_number: u32, retained_numbers: &BTreeSet<u32>) {
        let markers = retained_numbers
            .iter()
            .filter_map(|&number| Some((number, self.get_marker(number)?)));
        self.markers.extend(Vec::from_iter(markers));
        if let Some((&first_number, _)) = self.marker_seeds.range(..=end_number).next_back() {
            self.marker_seeds = self.marker_seeds.split_off(&first_number);
        }
        let is_retained = |number: &u32| *number >= end_number || retained_numbers.contains(number);
        self.segments.retain(|number, _| is_retained(number));
        self.markers.retain(|number, _| is_retained(number));
        self.unindexed_numbers.retain(is_retained);
        self.compacted_numbers.retain(is_retained);
        self.deleted_end_number = self.deleted_end_number.max(end_number);
    }

    fn apply_edit(&mut self, edit: StoreEdit) {
        match edit {
            StoreEdit::DeleteSegments {
                end_number,
                retained_numbers,
            } => self.delete_segments(end_number, &retained_numbers),
            StoreEdit::MarkCompacted(number) => _ = self.compacted_numbers.insert(number),
            StoreEdit::ForgetCopy(number) => self.segments.entry(number).or_default().copy = None,
            StoreEdit::AddSegment(number) => _ = self.segments.entry(number).or_default(),
            StoreEdit::SealSegment { number, size_bytes } => {
                self.segments.entry(number).or_default().size_bytes = Some(size_bytes);
            }
            StoreEdit::ArchiveSegment(number, copy) => {
                self.segments.entry(number).or_default().copy = Some(copy);
            }
            StoreEdit::MarkUnindexed(number) => _ = self.unindexed_numbers.insert(number),
            StoreEdit::MarkIndexed(number) => _ = self.unindexed_numbers.remove(&number),
            StoreEdit::SetCompleteHeight(height) => self.complete_height = height,
            StoreEdit::QuarantineBatch(location, header) => {
                self.quarantined_batches.insert(location, header);
            }
            StoreEdit::SetMarker(number, marker) => _ = self.markers.insert(number, marker),
            StoreEdit::SetMarkerSeed { first_number, seed } => {
                self.marker_seeds.insert(first_number, seed);
            }
        }
    }

    fn list_edits(&self) -> Vec<StoreEdit> {
        let mut edits = vec![
            StoreEdit::SetCompleteHeight(self.complete_height),
            self.create_deletion_edit([]),
        ];
        for (&number, entry) in &self.segments {
            edits.push(match entry.size_bytes {
                Some(size_bytes) => StoreEdit::SealSegment { number, size_bytes },
                None => StoreEdit::AddSegment(number),
            });
        }
        let copies = self.iter_copies();
        edits.extend(copies.map(|(number, copy)| StoreEdit::ArchiveSegment(number, copy.clone())));
        let numbers = self.unindexed_numbers.iter().copied();
        edits.extend(numbers.map(StoreEdit::MarkUnindexed));
        let numbers = self.compacted_numbers.iter().copied();
        edits.extend(numbers.map(StoreEdit::MarkCompacted));
        for (&location, &header) in &self.quarantined_batches {
            edits.push(StoreEdit::QuarantineBatch(location, header));
        }
        for (&number, &marker) in &self.markers {
            edits.push(StoreEdit::SetMarker(number, marker));
        }
        for (&first_number, &seed) in &self.marker_seeds {
            edits.push(StoreEdit::SetMarkerSeed { first_number, seed });
        }
        edits
    }
}

impl ManifestState {
    pub fn apply_edit(&mut self, edit: Edit) {
        match edit {
            Edit::Store(name, edit) => self.stores.entry(name).or_default().apply_edit(edit),
            Edit::AddDamage(record, height) => _ = self.damage.insert(record, height),
            Edit::RemoveDamage(record) => _ = self.damage.remove(&record),
            Edit::SetTierState(state) => self.tier = state,
            Edit::SetEvicted(cursor) => self.evicted = cursor,
            Edit::SetRecovery(index, recovery) => _ = self.recoveries.insert(index, recovery),
        }
    }

    /// Returns edits that produce this state from the empty one.
    pub fn list_edits(&self) -> Vec<Edit> {
        let mut edits = vec![
            Edit::SetTierState(self.tier.clone()),
            Edit::SetEvicted(self.evicted.clone()),
        ];
        for (name, store) in &self.stores {
            let store_edits = store.list_edits().into_iter();
            edits.extend(store_edits.map(|edit| Edit::Store(name.clone(), edit)));
        }
        for (&record, &height) in &self.damage {
            edits.push(Edit::AddDamage(record, height));
        }
        for (&index, recovery) in &self.recoveries {
            edits.push(Edit::SetRecovery(index, recovery.clone()));
        }
        edits
    }

    /// Iterates over the copies of all stores in the archive `directory`.
    pub fn iter_copies_in(
        &self,
        directory: &StoredPath,
    ) -> impl DoubleEndedIterator<Item = &ArchivedCopy> {
        let copies = self.stores.values().flat_map(StoreState::iter_copies);
        copies
            .map(|(_, copy)| copy)
            .filter(move |copy| copy.directory == *directory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rewrite_keeps_the_marks_of_a_segment() {
        let (mut state, mut rewritten) = (StoreState::default(), StoreState::default());
        let edits = [
            StoreEdit::AddSegment,
            StoreEdit::MarkUnindexed,
            StoreEdit::MarkCompacted,
        ];
        edits
            .into_iter()
            .for_each(|create_edit| state.apply_edit(create_edit(3)));
        (state.list_edits().into_iter()).for_each(|edit| rewritten.apply_edit(edit));
        assert_eq!(rewritten, state);
    }
}
