//! Batches of all lanes, in arrival order, with an index of the ordered ones.
//!
//! A batch is written once, before anyone knows whether a block will order it. Until a checkpoint
//! covers its lane height it is *pending*. A checkpoint records the assembled height, the pending
//! batches and the end of the log, so a restart reads only those and the records appended since.

mod checkpointer;
mod quarantine;
mod rebuild;
mod reindex;
mod search;

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use vatrena_types::{Batch, Height, SignedBatchHeader, ValidatorIndex};

use self::checkpointer::Checkpointer;
use self::quarantine::apply_cuts;
pub(crate) use self::quarantine::quarantine_batches;
pub use self::reindex::BatchReindexer;
pub use self::search::BatchSearch;
use crate::SegmentMonitor;
use crate::disk::DiskPath;
use crate::error::{Result, StorageError};
use crate::files::{DirectoryLock, read_checkpoint, write_checksummed};
use crate::index::LocationIndex;
use crate::manifest::{Manifest, StoreEdit};
use crate::record_log::{
    DEFAULT_SEGMENT_BYTES, Damage, Location, Position, RecordLog, RecordReader,
};
use crate::recovery::Cut;
use crate::segment_store::SegmentStore;
use crate::{CHECKPOINT_FILE, DirectReader, LanePosition, LogCursor, LogGap, RecordKey, SealedLog};

/// Version 2 puts the index's number of interleaved lanes before the [`Checkpoint`]. Version 3 has the same
/// layout. It stops the releases without a manifest, to which the archived segments would seem lost.
const CHECKPOINT_VERSION: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct PendingBatch {
    location: Location,
    lane: ValidatorIndex,
    height: u64,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
struct Checkpoint {
    replay_from: Position,
    assembled_height: Height,
    lane_heights: Vec<u64>,
    pending: BTreeSet<PendingBatch>,
}

impl Checkpoint {
    /// The evicted blocks count as assembled, whatever is lost locally.
    fn advance_to(&mut self, evicted: LogCursor) {
        if self.assembled_height < evicted.height {
            let lane_count = self.lane_heights.len().max(evicted.lane_heights.len());
            (self.assembled_height, self.lane_heights) = (evicted.height, evicted.lane_heights);
            self.lane_heights.resize(lane_count, 0);
        }
    }

    /// A change can add lanes, so only a greater count is an error.
    fn check_lane_count(&self, segments: &SegmentStore, expected: usize) -> Result<()> {
        let (found, path) = (
            self.lane_heights.len(),
            segments
                .get_store_directory()
                .join(CHECKPOINT_FILE)
                .to_path_buf(),
        );
        match found > expected {
            true => Err(StorageError::LaneCountMismatch {
                path,
                found,
                expected,
            }),
            false => Ok(()),
        }
    }
}

/// Returns the checkpoint of the store after its recoveries, and the index that it describes.
fn read_indexed_checkpoint(segments: &SegmentStore) -> Result<Option<(LocationIndex, Checkpoint)>> {
    let directory = &segments.get_store_directory();
    let path = directory.join(CHECKPOINT_FILE);
    let contents: Option<(u32, Checkpoint)> = match read_checkpoint(&path, CHECKPOINT_VERSION) {
        Err(StorageError::UnsupportedVersion { found: 2, .. }) => read_checkpoint(&path, 2)?,
        // With version 1, all lanes of the checkpoint are interleaved.
        Err(StorageError::UnsupportedVersion { found: 1, .. }) => read_checkpoint(&path, 1)?
            .map(|checkpoint: Checkpoint| (checkpoint.lane_heights.len() as u32, checkpoint)),
        result => result?,
    };
    Ok(contents.map(|(interleaved_count, mut checkpoint)| {
        let index = LocationIndex::new(directory, interleaved_count as usize);
        apply_cuts(segments, &index, &mut checkpoint);
        (index, checkpoint)
    }))
}

/// Like [`read_indexed_checkpoint`], for `lane_count` lanes. Returns `None` if the index is lost.
fn read_plausible_checkpoint(
    segments: &SegmentStore,
    lane_count: usize,
    gap: &LogGap,
) -> Result<Option<(LocationIndex, Checkpoint)>> {
    let Some((index, mut checkpoint)) = read_indexed_checkpoint(segments)? else {
        return Ok(None);
    };
    let evicted = segments.get_evicted_cursor();
    checkpoint.advance_to(evicted.clone());
    checkpoint.check_lane_count(segments, lane_count)?;
    checkpoint.lane_heights.resize(lane_count, 0);
    index.set_stream_count(lane_count);
    for (lane, &lane_height) in checkpoint.lane_heights.iter().enumerate() {
        // A single damaged entry is restored by a `BatchSearch` from its predecessor's segment on.
        let may_be_absent = |height| {
            height <= evicted.get_lane_height(lane)
                || gap.contains_batch(lane, height)
                || index.get_entry(lane, height - 1).is_ok()
        };
        if !index.is_plausible(lane, lane_height, may_be_absent)? {
            return Ok(None);
        }
    }
    Ok(Some((index, checkpoint)))
}

/// Returns the index and the checkpoint of a store in which only the evicted blocks are assembled.
fn create_empty_checkpoint(
    segments: &SegmentStore,
    lane_count: usize,
) -> Result<(LocationIndex, Checkpoint)> {
    let index = LocationIndex::new(segments.get_store_directory(), lane_count);
    apply_cuts(segments, &index, &mut Checkpoint::default());
    let mut checkpoint = Checkpoint {
        lane_heights: vec![0; lane_count],
        ..Checkpoint::default()
    };
    checkpoint.advance_to(segments.get_evicted_cursor());
    checkpoint.check_lane_count(segments, lane_count)?;
    Ok((index, checkpoint))
}

/// Durably writes the entries of `index` that `checkpoint` covers, and then the checkpoint.
fn write_checkpoint(index: &LocationIndex, checkpoint: &Checkpoint) -> Result<()> {
    index.flush_entries(checkpoint.replay_from)?;
    let path = index.files.get_directory().join(CHECKPOINT_FILE);
    let contents = (index.get_interleaved_count() as u32, checkpoint);
    write_checksummed(&path, CHECKPOINT_VERSION, &contents)
}

/// The state of a batch store when it was opened.
#[derive(Debug)]
pub struct Recovered {
    /// Every batch of the blocks up to this height is in the ordered index. It is 0 after the
    /// index or the checkpoint was lost, unless [`BatchStore::rebuild_lost_index`] has run; then every stored batch is pending.
    pub assembled_height: Height,
    /// Each lane's height in the block at `assembled_height`.
    pub lane_heights: Vec<u64>,
    /// The intact, durable batches above `lane_heights`, in the order in which they were appended.
    /// It can contain forks and duplicates, and lacks any batch whose record is corrupt.
    pub pending: Vec<(SignedBatchHeader, Location)>,
}

/// Opens the batches in a directory.
#[derive(Debug)]
pub struct BatchStore;

impl BatchStore {
    /// Opens or creates the store with segments of [`DEFAULT_SEGMENT_BYTES`].
    pub fn open(
        directory: impl Into<DiskPath>,
        lane_count: usize,
    ) -> Result<(BatchWriter, BatchReader, Recovered)> {
        Self::open_with_segment_bytes(directory, lane_count, DEFAULT_SEGMENT_BYTES)
    }

    /// Opens or creates the store. Segments are sealed once they reach `segment_bytes`. A rebuild of the
    /// index fails with [`StorageError::ArchiveUnavailable`] while an archive is not mounted.
    pub fn open_with_segment_bytes(
        directory: impl Into<DiskPath>,
        lane_count: usize,
        segment_bytes: u32,
    ) -> Result<(BatchWriter, BatchReader, Recovered)> {
        let directory = &directory.into();
        let lock = DirectoryLock::acquire_exclusive(directory)?;
        let segments = SegmentStore::open_writable(directory)?;
        let (shared, mut recovered, replay_from) =
            Shared::load_checkpoint(segments.clone(), lane_count)?;
        // Assembly skips the blocks up to the gap's base, so only the backfill can index their batches.
        if recovered.assembled_height == segments.get_evicted_cursor().height {
            let mut gap = shared.gap.lock();
            if let LogGap::Open { base, .. } = &*gap {
                *gap = LogGap::create_unfilled(base.clone());
                gap.write_file(directory)?;
            }
        }
        let (log, _) = RecordLog::open_segments(
            shared.records.clone(),
            segment_bytes,
            replay_from,
            |location, record| shared.recover_batch(&mut recovered, location, record),
        )?;
        segments.defer_edit(StoreEdit::SetCompleteHeight(recovered.assembled_height));
        segments.commit_deferred(None)?;
        let shared = Arc::new(shared);
        let pending = recovered
            .pending
            .iter()
            .map(|(signed, location)| PendingBatch {
                location: *location,
                lane: signed.header.lane,
                height: signed.header.height,
            });
        let writer = BatchWriter {
            checkpointer: Checkpointer::new(shared.clone(), log.get_latch(), log.get_end())?,
            synced_end: log.get_end(),
            pending: pending.collect(),
            shared: shared.clone(),
            log,
            _lock: lock,
        };
        Ok((
            writer,
            BatchReader {
                shared,
                _lock: None,
            },
            recovered,
        ))
    }

    /// Returns whether an unordered batch of the store in `directory` is corrupt, or may be in a missing segment.
    /// It must precede the opening of the store, whose next checkpoint forgets those batches.
    pub fn lacks_pending_batch(directory: impl Into<DiskPath>) -> Result<bool> {
        let directory = &directory.into();
        let segments = SegmentStore::open_read_only(directory)?;
        let contents = read_indexed_checkpoint(&segments)?;
        let checkpoint = contents.map_or_else(Checkpoint::default, |(_, checkpoint)| checkpoint);
        let first_scanned = checkpoint.replay_from.segment;
        let pending = checkpoint.pending.iter();
        let mut numbers = BTreeSet::from_iter(pending.map(|batch| batch.location.position.segment));
        segments.read_state(|state| {
            for (location, SignedBatchHeader { header, .. }) in &state.quarantined_batches {
                if Some(&header.height) > checkpoint.lane_heights.get(usize::from(header.lane)) {
                    numbers.insert(location.position.segment);
                }
            }
        });
        let is_needed = |number: &u32| *number >= first_scanned || numbers.contains(number);
        let records = RecordReader::new(segments.clone());
        let is_corrupt = |batch: &PendingBatch| {
            (records.read_record(batch.location)).is_err_and(|error| error.is_corruption())
        };
        Ok(segments.list_numbers()?.last() < Some(&first_scanned)
            || segments.list_absent_numbers()?.iter().any(is_needed)
            || checkpoint.pending.iter().any(is_corrupt))
    }

    /// Opens the ordered batches of a possibly running node, up to the returned height of its last checkpoint.
    pub fn open_checkpointed(
        directory: impl Into<DiskPath>,
        lane_count: usize,
    ) -> Result<(BatchReader, Height)> {
        let directory = &directory.into();
        let (shared, recovered, _) =
            Shared::load_checkpoint(SegmentStore::open_read_only(directory)?, lane_count)?;
        let reader = BatchReader {
            shared: Arc::new(shared),
            _lock: None,
        };
        Ok((reader, recovered.assembled_height))
    }

    /// Opens the store of a stopped node without modifying any file.
    pub fn open_read_only(
        directory: impl Into<DiskPath>,
        lane_count: usize,
    ) -> Result<(BatchReader, Recovered)> {
        let directory = &directory.into();
        let lock = Arc::new(DirectoryLock::acquire_shared(directory)?);
        let (mut shared, mut recovered, replay_from) =
            Shared::load_checkpoint(SegmentStore::open_read_only(directory)?, lane_count)?;
        let damage = shared
            .records
            .scan_records(replay_from, |location, record| {
                shared.recover_batch(&mut recovered, location, record)
            })?;
        shared.first_damage = shared.first_damage.or(damage.first().map(Damage::to_error));
        Ok((
            BatchReader {
                shared: Arc::new(shared),
                _lock: Some(lock),
            },
            recovered,
        ))
    }
}

#[derive(Debug)]
struct Shared {
    directory: DiskPath,
    records: RecordReader,
    index: LocationIndex,
    /// The lane heights of the last checkpoint: up to them, a missing index entry is corruption.
    assembled_lane_heights: Mutex<Vec<u64>>,
    gap: Mutex<LogGap>,
    cuts: Vec<Cut>,
    first_damage: Option<StorageError>,
    has_checkpoint: bool,
}

impl Shared {
    fn load_checkpoint(
        segments: Arc<SegmentStore>,
        lane_count: usize,
    ) -> Result<(Self, Recovered, Position)> {
        let directory = &segments.get_store_directory();
        let gap = LogGap::read_file(directory)?;
        let stored = read_plausible_checkpoint(&segments, lane_count, &gap)?;
        let has_checkpoint = stored.is_some();
        let (index, checkpoint) =
            stored.map_or_else(|| create_empty_checkpoint(&segments, lane_count), Ok)?;
        let Checkpoint {
            replay_from,
            assembled_height,
            lane_heights,
            pending,
        } = checkpoint;
        let mut shared = Self {
            directory: directory.to_owned(),
            cuts: segments.list_cuts(),
            records: RecordReader::new(segments.clone()),
            index,
            assembled_lane_heights: Mutex::new(lane_heights.clone()),
            gap: Mutex::new(gap),
            first_damage: None,
            has_checkpoint,
        };
        let mut recovered = Recovered {
            assembled_height,
            lane_heights,
            pending: Vec::new(),
        };
        for PendingBatch {
            location,
            lane,
            height,
        } in pending
        {
            if shared.is_quarantined(location, lane, height) {
                continue;
            }
            match shared.records.read_record(location) {
                Ok(record) => shared.recover_batch(&mut recovered, location, &record)?,
                Err(error) if error.is_corruption() => {
                    tracing::warn!(lane = lane.0, height, %error, "dropping a corrupt pending batch");
                    shared.first_damage.get_or_insert(error);
                    segments.defer_edit(StoreEdit::MarkUnindexed(location.position.segment));
                }
                Err(error) => return Err(error),
            }
        }
        Ok((shared, recovered, replay_from))
    }

    fn recover_batch(
        &self,
        recovered: &mut Recovered,
        location: Location,
        record: &[u8],
    ) -> Result<()> {
        let signed = self.decode_header(record)?;
        if self.is_quarantined(location, signed.header.lane, signed.header.height) {
            return Ok(());
        }
        let lane = usize::from(signed.header.lane);
        let lane_height =
            recovered
                .lane_heights
                .get(lane)
                .ok_or_else(|| StorageError::LaneCountMismatch {
                    path: self.directory.to_path_buf(),
                    found: lane + 1,
                    expected: recovered.lane_heights.len(),
                })?;
        if signed.header.height > *lane_height {
            recovered.pending.push((signed, location));
        }
        Ok(())
    }

    fn is_quarantined(&self, location: Location, lane: ValidatorIndex, lane_height: u64) -> bool {
        let mut cuts = self.cuts.iter();
        cuts.any(|cut| cut.excludes_batch(location.position.segment, lane.into(), lane_height))
    }

    fn decode_header(&self, record: &[u8]) -> Result<SignedBatchHeader> {
        SignedBatchHeader::decode_prefix(record)
            .map_err(|error| StorageError::new_corrupt(&self.directory, error.to_string()))
    }
}

/// The writing half of the store. Its first failure, a checkpoint's too, is permanent.
#[derive(Debug)]
pub struct BatchWriter {
    // Dropped first: the thread finishes its checkpoint while the directory is still locked.
    checkpointer: Checkpointer,
    log: RecordLog,
    synced_end: Position,
    pending: BTreeSet<PendingBatch>,
    shared: Arc<Shared>,
    _lock: DirectoryLock,
}

impl BatchWriter {
    /// Appends `batch`. It is readable at once, and durable after the next [`Self::sync_batches`].
    pub fn append_batch(&mut self, batch: &Batch) -> Result<Location> {
        Ok(self.append_batches(&[batch])?[0])
    }

    /// Like [`Self::append_batch`] for each of `batches`, with one write for all.
    pub fn append_batches(&mut self, batches: &[impl Borrow<Batch>]) -> Result<Vec<Location>> {
        let batches = batches.iter().map(Borrow::<Batch>::borrow);
        let payloads = batches.clone().map(|batch| &batch.get_bytes()[..]);
        let locations = self.log.append_group(payloads)?;
        for (id, &location) in batches.map(Batch::get_id).zip(&locations) {
            self.pending.insert(PendingBatch {
                location,
                lane: id.lane,
                height: id.height,
            });
        }
        Ok(locations)
    }

    /// Makes every appended batch durable with one `fdatasync`, or none if there is no new batch.
    pub fn sync_batches(&mut self) -> Result<()> {
        if self.synced_end == self.log.get_end() {
            return self.log.get_latch().guard_write(|| Ok(()));
        }
        self.log.sync_records()?;
        self.synced_end = self.log.get_end();
        Ok(())
    }

    /// Records that a finalized block orders the batch at `location`, or replaces the location of a
    /// repaired batch. It performs no IO, and readers see the entry at once.
    pub fn mark_ordered(&mut self, lane: ValidatorIndex, lane_height: u64, location: Location) {
        self.shared
            .index
            .insert_entry(lane.into(), lane_height, location);
    }

    /// Starts a checkpoint in the background, after syncing any unsynced batches.
    ///
    /// Every batch up to `lane_heights`, the lanes' heights in the block at `assembled_height`,
    /// must have been marked as ordered. Dropping the writer waits for the checkpoint.
    pub fn write_checkpoint(
        &mut self,
        assembled_height: Height,
        lane_heights: &[u64],
    ) -> Result<()> {
        self.sync_batches()?;
        let lane_heights = {
            let mut all_heights = self.shared.assembled_lane_heights.lock();
            // A block of an earlier epoch may have fewer lanes.
            all_heights[..lane_heights.len()].copy_from_slice(lane_heights);
            all_heights.clone()
        };
        self.pending
            .retain(|batch| batch.height > lane_heights[batch.lane]);
        self.checkpointer.submit_checkpoint(Checkpoint {
            replay_from: self.synced_end,
            assembled_height,
            lane_heights,
            pending: self.pending.clone(),
        });
        Ok(())
    }
}

/// The reading half of the store. It is cheap to clone, and never waits for a write or a sync.
#[derive(Clone, Debug)]
pub struct BatchReader {
    shared: Arc<Shared>,
    /// Held only by a read-only store; otherwise the writer holds the lock.
    _lock: Option<Arc<DirectoryLock>>,
}

impl BatchReader {
    /// Like [`BatchWriter::mark_ordered`], for a thread that must not wait for the writer's sync.
    pub fn mark_ordered(&self, lane: ValidatorIndex, lane_height: u64, location: Location) {
        self.shared
            .index
            .insert_entry(lane.into(), lane_height, location);
    }

    /// Returns whether the store was opened from a checkpoint, which defines the layout of its index.
    pub fn has_checkpoint(&self) -> bool {
        self.shared.has_checkpoint
    }

    /// Durably writes index entries of ordered batches. It requires [`Self::has_checkpoint`], and no writer may exist.
    pub fn write_entries(
        &self,
        entries: impl Iterator<Item = (LanePosition, Location)>,
    ) -> Result<()> {
        let index = LocationIndex::new(
            &self.shared.directory,
            self.shared.index.get_interleaved_count(),
        );
        index.set_stream_count(self.get_assembled_lane_heights().len());
        entries.for_each(|((lane, height), location)| {
            index.insert_entry(lane.into(), height, location)
        });
        index.flush_entries(Position {
            segment: u32::MAX,
            offset: 0,
        })
    }

    /// Returns whether the disk has the ordered batch and its index entry intact. If not,
    /// [`Self::read_ordered`] reads the disk too, and tells what is wrong.
    pub fn verify_ordered(
        &self,
        reader: &mut DirectReader,
        lane: ValidatorIndex,
        lane_height: u64,
    ) -> bool {
        let Shared { index, records, .. } = &*self.shared;
        reader
            .read_indexed(index, records, (lane.into(), lane_height))
            .is_some()
    }

    /// Returns the encoded batch at `location`, or [`StorageError::Corrupt`].
    pub fn read_batch(&self, location: Location) -> Result<Bytes> {
        self.shared.records.read_record(location)
    }

    /// Returns the encoded batch that is ordered at `lane_height`, `None` if none is known to be,
    /// or [`StorageError::Corrupt`] if its record or its index entry is damaged.
    pub fn read_ordered(&self, lane: ValidatorIndex, lane_height: u64) -> Result<Option<Bytes>> {
        let assembled_height = self
            .shared
            .assembled_lane_heights
            .lock()
            .get(usize::from(lane))
            .copied();
        let Some(assembled_height) = assembled_height.filter(|_| lane_height > 0) else {
            return Ok(None);
        };
        let (segments, key) = (
            &self.shared.records.segments,
            RecordKey::Batch((lane, lane_height)),
        );
        let location = self.shared.index.get_entry(lane.into(), lane_height);
        if location.as_ref().is_err_and(StorageError::is_corruption)
            && (lane_height > assembled_height || self.is_in_gap(lane, lane_height))
        {
            return Ok(None);
        }
        let bytes = location.and_then(|location| self.read_batch(location));
        bytes
            .or_else(|error| segments.read_sealed(key, error))
            .map(Some)
    }

    /// Makes reads fall back on `sealed_log`.
    pub fn attach_sealed_log(&self, sealed_log: Option<&Arc<SealedLog>>) {
        self.shared.records.segments.attach_sealed_log(sealed_log);
    }

    /// Returns whether a read of the ordered batch may wait for the object store. It performs no IO.
    pub fn is_evicted(&self, lane: ValidatorIndex, lane_height: u64) -> bool {
        lane_height > 0
            && self
                .shared
                .records
                .segments
                .is_evicted(RecordKey::Batch((lane, lane_height)))
    }

    pub(crate) fn get_files(&self) -> (&Arc<SegmentStore>, &LocationIndex) {
        (&self.shared.records.segments, &self.shared.index)
    }

    /// Returns the assembled height of the durable checkpoint, and the first segment that a restart scans.
    pub(crate) fn read_checkpoint_position(&self) -> Result<(Height, u32)> {
        let contents = read_indexed_checkpoint(&self.shared.records.segments)?;
        let checkpoint = contents
            .map(|(_, checkpoint)| checkpoint)
            .unwrap_or_default();
        Ok((checkpoint.assembled_height, checkpoint.replay_from.segment))
    }

    /// Returns whether the ordered batch is evicted, or has an index entry. It reads no segment.
    pub fn is_indexed(&self, lane: ValidatorIndex, lane_height: u64) -> bool {
        self.is_evicted(lane, lane_height)
            || self
                .shared
                .index
                .get_entry(lane.into(), lane_height)
                .is_ok()
    }

    /// `lane_count` must not decrease.
    pub(crate) fn set_lane_count(&self, lane_count: usize) {
        self.shared.index.set_stream_count(lane_count);
        self.shared
            .assembled_lane_heights
            .lock()
            .resize(lane_count, 0);
    }

    /// Returns each lane's height at the last checkpoint.
    pub fn get_assembled_lane_heights(&self) -> Vec<u64> {
        self.shared.assembled_lane_heights.lock().clone()
    }

    /// Returns the batches that recoveries have quarantined, in the order in which they were appended.
    pub fn list_quarantined(&self) -> Vec<(SignedBatchHeader, Location)> {
        let mut batches = self.shared.records.segments.read_state(|state| {
            let batches = state.quarantined_batches.iter();
            Vec::from_iter(batches.map(|(&location, &signed)| (signed, location)))
        });
        batches.retain(|(signed, location)| {
            self.shared
                .is_quarantined(*location, signed.header.lane, signed.header.height)
        });
        batches
    }

    pub fn create_monitor(&self) -> SegmentMonitor {
        SegmentMonitor::new(self.shared.records.segments.clone())
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.shared.records.segments.manifest
    }

    /// Returns whether a restart would find the batch's present index entry.
    pub fn is_entry_durable(&self, lane: ValidatorIndex, lane_height: u64) -> bool {
        self.shared
            .index
            .get_unflushed((lane.into(), lane_height))
            .is_none()
    }

    /// Returns the segment that the index names for an assembled batch, or `None` if that is evicted or in the [`LogGap`].
    pub fn find_segment(&self, lane: ValidatorIndex, lane_height: u64) -> Result<Option<u32>> {
        if self.is_in_gap(lane, lane_height) || self.is_evicted(lane, lane_height) {
            return Ok(None);
        }
        let location = self.shared.index.get_entry(lane.into(), lane_height)?;
        Ok(Some(location.position.segment))
    }

    /// Returns whether the batch is in the [`LogGap`], so that its absence is no damage.
    pub fn is_in_gap(&self, lane: ValidatorIndex, lane_height: u64) -> bool {
        !self.is_evicted(lane, lane_height)
            && self
                .shared
                .gap
                .lock()
                .contains_batch(lane.into(), lane_height)
    }

    /// Returns whether every index entry up to `lane_heights` is durable.
    pub fn is_index_durable(&self, lane_heights: &[u64]) -> bool {
        let mut lanes = lane_heights.iter().enumerate();
        !lanes.any(|(lane, &height)| self.shared.index.has_unflushed(lane, height))
    }

    /// Returns the first damage that the opening of a read-only store met. It may be why a batch is not pending.
    pub fn get_first_damage(&self) -> Option<&StorageError> {
        self.shared.first_damage.as_ref()
    }

    pub(crate) fn get_gap(&self) -> LogGap {
        self.shared.gap.lock().clone()
    }

    pub(crate) fn store_gap(&self, gap: LogGap) -> Result<()> {
        gap.write_file(&self.shared.directory)?;
        *self.shared.gap.lock() = gap;
        Ok(())
    }
}
