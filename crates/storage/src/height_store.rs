//! A durable map from heights to byte strings, for data that grows with the chain.

mod reindex;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use vatrena_types::{Height, HeightSet};

use crate::disk::DiskPath;
use crate::error::{Result, StorageError};
use crate::files::{
    DirectoryLock, evict_file, read_checkpoint, read_checksummed, write_checksummed,
};
use crate::index::LocationIndex;
use crate::manifest::StoreEdit;
use crate::record_log::{
    DEFAULT_SEGMENT_BYTES, Damage, Location, Position, RecordLog, RecordReader,
};
use crate::recovery::Cut;
use crate::segment_store::SegmentStore;
use crate::{CHECKPOINT_FILE, DirectReader, LogCursor, SealedLog, SegmentMonitor};

const CHECKPOINT_VERSION: u32 = 1;

/// A sync writes a checkpoint after this many values, which bounds the scan at the next start.
const CHECKPOINT_INTERVAL_COUNT: usize = 1024;

/// Corrupt heights remembered for repair. Any further one is found again by a later read.
const MAX_CORRUPT_HEIGHTS: usize = 4096;

/// The values of an unavailable archive that are requested together.
pub(crate) const REPAIR_WINDOW_COUNT: u64 = 256;

const HEIGHT_BYTES: usize = size_of::<u64>();

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Checkpoint {
    /// The index and `heights` cover every record before this position.
    replay_from: Position,
    heights: HeightSet,
}

/// Values by height, written in any order. The last value written for a height wins.
///
/// Every method takes `&self`, and neither reads nor writes wait for a sync in progress.
#[derive(Debug)]
pub struct HeightStore {
    directory: DiskPath,
    /// `None` if the store is read-only.
    log: Option<Mutex<RecordLog>>,
    reader: RecordReader,
    index: LocationIndex,
    heights: Mutex<HeightSet>,
    cuts: Vec<Cut>,
    /// How far [`Self::is_complete_beyond`] has checked the index.
    indexed_height: Mutex<Height>,
    /// See [`LogGap::get_base_height`](crate::LogGap::get_base_height).
    base_height: Mutex<Option<Height>>,
    corrupt_heights: Mutex<BTreeSet<Height>>,
    /// The corrupt heights for which [`Self::request_repair`] was called.
    required_heights: Mutex<BTreeSet<Height>>,
    /// The regions that the opening skipped, in the order of the log.
    damage: Vec<Damage>,
    /// See [`Self::checkpoint_after_damage`].
    has_new_damage: AtomicBool,
    checkpoint_mutex: Mutex<()>,
    _lock: Option<DirectoryLock>,
}

impl HeightStore {
    /// Opens or creates the store. A missing or damaged index is rebuilt from the segments.
    pub fn open(directory: impl Into<DiskPath>) -> Result<Self> {
        Self::open_with_segment_bytes(directory, DEFAULT_SEGMENT_BYTES)
    }

    pub fn open_with_segment_bytes(
        directory: impl Into<DiskPath>,
        segment_bytes: u32,
    ) -> Result<Self> {
        let directory = &directory.into();
        let lock = DirectoryLock::acquire_exclusive(directory)?;
        let (mut store, replay_from) =
            Self::load_checkpoint(SegmentStore::open_writable(directory)?, Some(lock))?;
        let (log, damage) = RecordLog::open_segments(
            store.reader.clone(),
            segment_bytes,
            replay_from,
            |location, record| store.replay_record(location, record),
        )?;
        // The owner may not sync for hours, and a scan of sealed segments may need the archive.
        let has_rebuilt_index = replay_from == Position::START && log.get_end().segment > 0;
        let has_new_cut = store
            .cuts
            .iter()
            .any(|cut| replay_from.segment < cut.first_segment);
        store.log = Some(Mutex::new(log));
        if has_rebuilt_index {
            store.list_absent_as_damaged(&damage);
        }
        store.damage = damage;
        if has_rebuilt_index || has_new_cut {
            store.sync_log(0)?;
        }
        let height = store.heights.lock().get_contiguous_height();
        store
            .reader
            .segments
            .try_commit([StoreEdit::SetCompleteHeight(height)])?;
        store.index_restored_records()?;
        Ok(store)
    }

    /// Opens the store of a stopped node without modifying any file.
    pub fn open_read_only(directory: impl Into<DiskPath>) -> Result<Self> {
        let directory = &directory.into();
        let store = Self::scan_tail(directory, Some(DirectoryLock::acquire_shared(directory)?))?;
        store.index_restored_records().map(|()| store)
    }

    /// Opens a read-only view of the values that a possibly running node has stored so far.
    pub(crate) fn open_unlocked(directory: impl Into<DiskPath>) -> Result<Self> {
        let directory = &directory.into();
        Self::scan_tail(directory, None)
    }

    fn scan_tail(directory: &DiskPath, lock: Option<DirectoryLock>) -> Result<Self> {
        let (mut store, replay_from) =
            Self::load_checkpoint(SegmentStore::open_read_only(directory)?, lock)?;
        store.damage = store.reader.scan_records(replay_from, |location, record| {
            store.replay_record(location, record)
        })?;
        Ok(store)
    }

    /// Fails if a read-only store lacks a height below its highest one, or if damage may hide a higher one.
    /// Other damage is what a repair has left behind. A value at one of `independent_heights` is stored
    /// whether or not the lower ones are, so it is no evidence of their loss.
    pub fn check_completeness(&self, independent_heights: &[Height]) -> Result<()> {
        let heights = self.get_heights();
        let mut highest_height = heights.get_highest_height();
        while independent_heights.contains(&highest_height)
            && let Some(gap) = heights.iter_gaps(highest_height).last()
        {
            highest_height = match *gap.end() + 1 == highest_height {
                true => *gap.start() - 1,
                false => highest_height - 1,
            };
        }
        if let Some(gap) = heights.iter_gaps(highest_height).next() {
            let cause = self
                .damage
                .first()
                .map(|damage| format!("; {}", damage.to_error()));
            let reason = format!(
                "it has height {highest_height}, but lacks the heights {} to {}{}",
                gap.start(),
                gap.end(),
                cause.unwrap_or_default()
            );
            return Err(StorageError::new_corrupt(&self.directory, reason));
        }
        let Some(damage) = self.damage.last() else {
            return Ok(());
        };
        let is_before_highest = self
            .index
            .get_entry(0, highest_height.0)
            .is_ok_and(|location| {
                let Position { segment, offset } = location.position;
                (&*damage.path, damage.byte_range.start)
                    < (
                        &*self.reader.segments.files.get_path(segment),
                        offset.into(),
                    )
            });
        is_before_highest
            .then_some(())
            .ok_or_else(|| damage.to_error())
    }

    /// Returns whether the opening has skipped a damaged region or a missing segment, whose values are absent.
    pub fn has_skipped_damage(&self) -> bool {
        !self.damage.is_empty()
    }

    pub fn create_monitor(&self) -> SegmentMonitor {
        SegmentMonitor::new(self.reader.segments.clone())
    }

    /// Closes the cached descriptors that may keep the space of an evicted segment allocated.
    pub fn close_expired_files(&self) {
        self.reader.segments.files.close_expired();
    }

    /// Stores `value`. It is readable at once, and durable after the next [`Self::sync_records`].
    pub fn put_record(&self, height: Height, value: &[u8]) -> Result<()> {
        let mut log = self.lock_log()?;
        let location = log.append_parts(&[&height.0.to_le_bytes(), value])?;
        self.index_record(height, location);
        self.corrupt_heights.lock().remove(&height);
        Ok(())
    }

    /// Returns the value at `height`. A corrupt one is an error, and is listed by
    /// [`Self::get_corrupt_heights`] until it is stored again or read intact. One in an unavailable
    /// archive is `None`, unless the store is read-only.
    pub fn get_record(&self, height: Height) -> Result<Option<Bytes>> {
        if !self.contains_height(height) {
            return Ok(None);
        }
        match self.read_value(height) {
            Ok(value) => {
                // A failed read may have listed the height after its repair, or an archive is back.
                self.corrupt_heights.lock().remove(&height);
                Ok(Some(value))
            }
            Err(error) if error.is_archive_unavailable() && self.log.is_some() => Ok(None),
            Err(error) => {
                let mut corrupt_heights = self.corrupt_heights.lock();
                if error.is_corruption()
                    && corrupt_heights.len() < MAX_CORRUPT_HEIGHTS
                    && corrupt_heights.insert(height)
                {
                    tracing::warn!(height = height.0, %error, "a stored value is corrupt");
                }
                Err(error)
            }
        }
    }

    fn read_value(&self, height: Height) -> Result<Bytes> {
        let segments = &self.reader.segments;
        (self.read_local_value(height))
            .or_else(|error| segments.read_sealed(segments.create_height_key(height), error))
    }

    /// Reads the staging files, without the fallback on the sealed log.
    pub(crate) fn read_local_value(&self, height: Height) -> Result<Bytes> {
        let location = self.index.get_entry(0, height.0)?;
        Ok(self.reader.read_record(location)?.slice(HEIGHT_BYTES..))
    }

    /// Makes reads fall back on `sealed_log`. A node repairs no record that this fallback replaces, so a read-only
    /// store also takes from it the heights that damage has hidden.
    pub fn attach_sealed_log(&self, sealed_log: Option<&Arc<SealedLog>>) {
        let segments = &self.reader.segments;
        segments.attach_sealed_log(sealed_log);
        if let Some(sealed_log) = sealed_log.filter(|_| self.log.is_none()) {
            let mut heights = self.heights.lock();
            let gaps = heights.iter_gaps(heights.get_highest_height());
            let sealed_heights = gaps.flat_map(Height::iter_range).take_while(|&height| {
                sealed_log.contains_record(segments.create_height_key(height))
            });
            if let Some(height) = sealed_heights.last() {
                heights.insert_prefix(height);
            }
        }
    }

    /// Returns the height up to which only the object store need have the values.
    pub fn get_evicted_height(&self) -> Height {
        self.reader.segments.manifest.get_state().evicted.height
    }

    /// Returns the last block that only the object store need have.
    pub fn get_evicted_cursor(&self) -> LogCursor {
        self.reader.segments.get_evicted_cursor()
    }

    /// Takes note of an eviction that another store has committed.
    pub(crate) fn apply_eviction(&self) -> Result<()> {
        self.reader.segments.manifest.refresh_state()?;
        let evicted_height = self.get_evicted_height();
        self.heights.lock().insert_prefix(evicted_height);
        Ok(())
    }

    pub(crate) fn write_checkpoint(&self) -> Result<()> {
        self.sync_log(0)
    }

    pub(crate) fn get_files(&self) -> (&Arc<SegmentStore>, &LocationIndex) {
        (&self.reader.segments, &self.index)
    }

    pub(crate) fn get_active_segment(&self) -> Result<u32> {
        Ok(self.lock_log()?.get_end().segment)
    }

    /// Returns whether the value at `height` is corrupt. Unlike [`Self::get_record`], it does not list
    /// `height` for fetching.
    pub fn is_corrupt(&self, height: Height) -> bool {
        self.contains_height(height)
            && self
                .read_value(height)
                .is_err_and(|error| error.is_corruption())
    }

    /// Returns the segment that the index names for `height`, or `None` if the value is absent or evicted.
    pub fn find_segment(&self, height: Height) -> Result<Option<u32>> {
        if !self.contains_height(height) || height <= self.get_evicted_height() {
            return Ok(None);
        }
        Ok(Some(self.index.get_entry(0, height.0)?.position.segment))
    }

    /// Returns whether the value at `height` is stored in an archive that cannot be read.
    pub fn is_archive_unavailable(&self, height: Height) -> bool {
        self.contains_height(height) && matches!(self.get_record(height), Ok(None))
    }

    /// If the value at `height` is in an unavailable archive, has it and the next ones there fetched like
    /// corrupt values. A client's read never causes that, since it could fill the disk.
    pub fn request_repair(&self, height: Height) {
        self.list_unavailable_values(height);
        let corrupt_heights = self.corrupt_heights.lock();
        let mut required_heights = self.required_heights.lock();
        required_heights.insert(height);
        required_heights.retain(|height| corrupt_heights.contains(height));
    }

    /// Returns the lowest height of [`Self::request_repair`] that still awaits its repair.
    pub fn find_required_height(&self) -> Option<Height> {
        let corrupt_heights = self.corrupt_heights.lock();
        let required_heights = self.required_heights.lock();
        required_heights
            .intersection(&corrupt_heights)
            .next()
            .copied()
    }

    /// Returns whether the node cannot proceed without the repair of `height`.
    pub(crate) fn is_repair_required(&self, height: Height) -> bool {
        self.required_heights.lock().contains(&height)
    }

    /// Has up to `count` unreadable values from `height` on fetched, into spare disk space.
    pub(crate) fn request_window(&self, height: Height, count: u64) {
        self.list_unavailable_values(height);
        // A failed read lists its height.
        _ = Height::iter_range(height..height + count)
            .all(|height| self.get_record(height).is_err());
    }

    fn list_unavailable_values(&self, height: Height) {
        let is_unavailable = |&height: &Height| {
            !self.corrupt_heights.lock().contains(&height) && self.is_archive_unavailable(height)
        };
        let heights = Height::iter_range(height..height + REPAIR_WINDOW_COUNT);
        for height in heights.take_while(is_unavailable) {
            let mut corrupt_heights = self.corrupt_heights.lock();
            if corrupt_heights.len() >= MAX_CORRUPT_HEIGHTS {
                return;
            }
            corrupt_heights.insert(height);
        }
    }

    /// Makes every value stored before this call durable.
    pub fn sync_records(&self) -> Result<()> {
        self.sync_log(CHECKPOINT_INTERVAL_COUNT)
    }

    /// Writes a checkpoint if a direct read has met damage since the last call. A start and an audit find the records
    /// after the last checkpoint by their headers, which the scan can neither verify nor overwrite on a bad sector.
    pub fn checkpoint_after_damage(&self) -> Result<()> {
        match self.has_new_damage.swap(false, Relaxed) {
            true => self.sync_log(1),
            false => Ok(()),
        }
    }

    /// Returns whether the disk has the value at `height` and its index entry intact, or no value is
    /// stored. A corrupt one is listed by [`Self::get_corrupt_heights`].
    pub fn verify_record(&self, reader: &mut DirectReader, height: Height) -> bool {
        self.read_direct(reader, height).is_some()
            || !self
                .get_record(height)
                .is_err_and(|error| error.is_corruption())
    }

    pub(crate) fn read_direct(&self, reader: &mut DirectReader, height: Height) -> Option<Bytes> {
        self.contains_height(height).then_some(())?;
        let framing_count = reader.get_framing_damage_count();
        let record = reader.read_indexed(&self.index, &self.reader, (0, u64::from(height)));
        if record.is_none() || reader.get_framing_damage_count() > framing_count {
            self.has_new_damage.store(true, Relaxed);
        }
        Some(Bytes::from(record?).slice(HEIGHT_BYTES..))
    }

    /// Writes the checkpoint again if it is corrupt, and returns whether it was.
    pub fn repair_checkpoint(&self) -> Result<bool> {
        let path = self.directory.join(CHECKPOINT_FILE);
        evict_file(&path);
        let is_corrupt = read_checksummed::<Checkpoint>(&path, CHECKPOINT_VERSION)
            .is_err_and(|error| error.is_corruption());
        if is_corrupt {
            self.sync_log(0)?;
        }
        Ok(is_corrupt)
    }

    /// Syncs the log, and writes a checkpoint if at least `min_unflushed_count` entries await one.
    fn sync_log(&self, min_unflushed_count: usize) -> Result<()> {
        let _guard = self.checkpoint_mutex.lock();
        let log = self.lock_log()?;
        let (pending_sync, latch) = (log.prepare_sync(), log.get_latch());
        let checkpoint =
            (self.index.get_unflushed_count() >= min_unflushed_count).then(|| Checkpoint {
                replay_from: log.get_end(),
                heights: self.get_heights(),
            });
        let edit = StoreEdit::SetCompleteHeight(self.heights.lock().get_contiguous_height());
        drop(log);
        pending_sync.complete_sync()?;
        latch.guard_write(|| self.reader.segments.commit_deferred(Some(edit)))?;
        latch.guard_write(|| self.reader.segments.flush_closed_tables())?;
        let Some(checkpoint) = checkpoint else {
            return Ok(());
        };
        latch.guard_write(|| {
            self.reader.segments.flush_tables()?;
            self.index.flush_entries(checkpoint.replay_from)?;
            write_checksummed(
                &self.directory.join(CHECKPOINT_FILE),
                CHECKPOINT_VERSION,
                &checkpoint,
            )
        })
    }

    pub fn contains_height(&self, height: Height) -> bool {
        self.heights.lock().contains_height(height)
    }

    /// Returns the greatest `h` for which all heights above the base height and up to `h` are stored.
    pub fn get_contiguous_height(&self) -> Height {
        let base_height = self.get_base_height().unwrap_or_default();
        self.heights.lock().get_contiguous_height_above(base_height)
    }

    /// Returns whether all heights from 1 to `height` are stored, whatever the base height.
    pub fn contains_prefix(&self, height: Height) -> bool {
        self.heights.lock().get_contiguous_height() >= height
    }

    pub fn get_base_height(&self) -> Option<Height> {
        *self.base_height.lock()
    }

    pub fn set_base_height(&self, height: Option<Height>) {
        *self.base_height.lock() = height;
    }

    /// Returns every stored height, including those whose values were found corrupt.
    pub fn get_heights(&self) -> HeightSet {
        self.heights.lock().clone()
    }

    /// Returns the heights at which a read found a corrupt value.
    pub fn get_corrupt_heights(&self) -> BTreeSet<Height> {
        self.corrupt_heights.lock().clone()
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    fn load_checkpoint(
        segments: Arc<SegmentStore>,
        lock: Option<DirectoryLock>,
    ) -> Result<(Self, Position)> {
        let (directory, cuts) = (&segments.get_store_directory(), segments.list_cuts());
        let index = LocationIndex::new(directory, 1);
        let mut checkpoint: Checkpoint =
            read_checkpoint(&directory.join(CHECKPOINT_FILE), CHECKPOINT_VERSION)?
                .unwrap_or_default();
        for cut in &cuts {
            if checkpoint.replay_from.segment < cut.first_segment {
                let heights = cut.kept.height.0 + 1..=checkpoint.heights.get_highest_height().0;
                heights.for_each(|height| index.erase_entry(0, height));
                checkpoint.heights.remove_above(cut.kept.height);
            }
        }
        let (heights, evicted_height) = (&checkpoint.heights, segments.get_evicted_cursor().height);
        let is_plausible = |last_height: Height| {
            index.is_plausible(0, last_height.0, |height| {
                !heights.contains_height(Height(height)) || evicted_height >= height
            })
        };
        if !is_plausible(heights.get_contiguous_height())?
            || !is_plausible(heights.get_highest_height())?
        {
            checkpoint = Checkpoint::default();
        }
        checkpoint.heights.insert_prefix(evicted_height);
        let store = Self {
            directory: directory.to_owned(),
            log: None,
            reader: RecordReader::new(segments),
            cuts,
            index,
            heights: Mutex::new(checkpoint.heights),
            base_height: Mutex::new(Some(Height(0))),
            corrupt_heights: Mutex::default(),
            required_heights: Mutex::default(),
            indexed_height: Mutex::default(),
            damage: Vec::new(),
            has_new_damage: AtomicBool::new(false),
            checkpoint_mutex: Mutex::default(),
            _lock: lock,
        };
        Ok((store, checkpoint.replay_from))
    }

    fn replay_record(&self, location: Location, record: &[u8]) -> Result<()> {
        if let Some(height) = self.read_kept_height(location, record)? {
            self.index_record(height, location);
        }
        Ok(())
    }

    /// Returns the height of `record`, unless a recovery has set it aside.
    fn read_kept_height(&self, location: Location, record: &[u8]) -> Result<Option<Height>> {
        let height = record.first_chunk().ok_or_else(|| {
            StorageError::new_corrupt(
                &self.directory,
                format!("the record at {location:?} has no height"),
            )
        })?;
        let height = Height(u64::from_le_bytes(*height));
        let is_excluded = |cut: &Cut| cut.excludes_height(location.position.segment, height);
        Ok((!self.cuts.iter().any(is_excluded)).then_some(height))
    }

    /// Returns the values that recoveries have set aside, oldest first. It reads every available earlier segment.
    pub fn read_set_aside_records(&self) -> Result<Vec<Bytes>> {
        let end_number = self.cuts.last().map_or(0, |cut| cut.first_segment);
        let (numbers, mut values) = (self.reader.segments.list_numbers()?, Vec::new());
        for number in numbers.into_iter().filter(|number| *number < end_number) {
            let result = self.reader.scan_single_segment(number, |location, record| {
                if self.read_kept_height(location, record)?.is_none() {
                    values.push(Bytes::copy_from_slice(&record[HEIGHT_BYTES..]));
                }
                Ok(())
            });
            if !result
                .as_ref()
                .is_err_and(StorageError::is_archive_unavailable)
            {
                result?;
            }
        }
        Ok(values)
    }

    fn index_record(&self, height: Height, location: Location) {
        self.index.insert_entry(0, u64::from(height), location);
        self.heights.lock().insert_height(height);
    }

    fn lock_log(&self) -> Result<MutexGuard<'_, RecordLog>> {
        let log = self.log.as_ref().ok_or_else(|| StorageError::ReadOnly {
            path: self.directory.to_path_buf(),
        })?;
        Ok(log.lock())
    }
}
