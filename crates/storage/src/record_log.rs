//! An append-only log of checksummed records in numbered segment files.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::archive::compute_checksum;
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{FailureLatch, IoContext, Result, StorageError};
use crate::files::{DirectoryLock, discard_cached_pages};
use crate::manifest::{StoreEdit, derive_marker};
use crate::open_syncs::track_sync;
use crate::record_table::RecordTable;
use crate::segment::{
    Extent, RECORD_HEADER_BYTES, SegmentScan, SegmentWriter, read_payload, scan_with_table,
};
use crate::segment_store::SegmentStore;
use crate::tier::FileSummary;

/// The size at which a segment is sealed: 1.7 s of batches at 77 MB/s.
pub const DEFAULT_SEGMENT_BYTES: u32 = 128 << 20;

/// With one more record of the largest size, offsets still fit in 32 bits.
const MAX_SEGMENT_BYTES: u32 = 2 << 30;

/// Of a gap in the numbers that the manifest does not list, this many segments are awaited.
const MAX_UNLISTED_COUNT: usize = 1 << 12;

const NO_RECORDS: [&[u8]; 0] = [];

/// A byte position in a log. Later records have greater positions.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Position {
    pub segment: u32,
    pub offset: u32,
}

impl Position {
    /// The position before the first record.
    pub const START: Self = Self {
        segment: 0,
        offset: 0,
    };
}

/// Identifies one record. It includes the checksum, so a stale location never reads other data.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Location {
    pub position: Position,
    /// The size of the payload in bytes.
    pub length: u32,
    /// The CRC-32C of the payload.
    pub checksum: u32,
}

impl Location {
    pub(crate) fn to_extent(self) -> Extent {
        Extent {
            offset: self.position.offset.into(),
            length: self.length,
            checksum: self.checksum,
        }
    }

    pub(crate) fn from_extent(segment: u32, extent: Extent) -> Self {
        let position = Position {
            segment,
            offset: extent.offset as u32,
        };
        Self {
            position,
            length: extent.length,
            checksum: extent.checksum,
        }
    }
}

/// A region that a scan skipped because it holds no intact record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    pub path: PathBuf,
    /// Empty if the whole file is missing.
    pub byte_range: Range<u64>,
}

impl Damage {
    /// Logs and returns the damage in `byte_range` of the file at `path`.
    pub(crate) fn report_range(path: &Path, byte_range: Range<u64>) -> Self {
        tracing::warn!(path = %path.display(), ?byte_range, "skipping a corrupt region");
        Self {
            path: path.to_owned(),
            byte_range,
        }
    }

    pub(crate) fn to_error(&self) -> StorageError {
        if self.byte_range.is_empty() {
            return StorageError::new_corrupt(&self.path, "the file is missing");
        }
        let Range { start, end } = self.byte_range;
        let reason = format!("bytes {start} to {end} hold no intact record");
        StorageError::new_corrupt(&self.path, reason)
    }
}

/// The writing half of a log. It locks the directory, and its first failure is permanent.
#[derive(Debug)]
pub struct RecordLog {
    reader: RecordReader,
    segment: SegmentWriter,
    segment_number: u32,
    segment_bytes: u32,
    marker_seed: u64,
    /// That of the active segment, if this process has written all of it and the node has an object store.
    summary: Option<FileSummary>,
    latch: FailureLatch,
    /// Linux reports a write-back error to only one of several concurrent `fsync` calls.
    sync_mutex: Arc<Mutex<()>>,
    /// `None` if the owner has locked the directory.
    _lock: Option<DirectoryLock>,
}

impl RecordLog {
    /// Opens or creates the log of the store in `directory`, and passes the records from `replay_from` on to
    /// `visit`. A torn tail is truncated; other damage is skipped and returned. An unavailable
    /// archive is an error, since the caller's next checkpoint would omit its records for good.
    ///
    /// `replay_from` is [`Position::START`] or a saved result of [`Self::get_end`] that was synced.
    /// Every visited record is durable when this returns.
    pub fn open(
        directory: impl Into<DiskPath>,
        segment_bytes: u32,
        replay_from: Position,
        visit: impl FnMut(Location, &[u8]) -> Result<()>,
    ) -> Result<(Self, Vec<Damage>)> {
        let directory = &directory.into();
        let lock = DirectoryLock::acquire_exclusive(directory)?;
        let reader = RecordReader::new(SegmentStore::open_writable(directory)?);
        let (mut log, damage) = Self::open_segments(reader, segment_bytes, replay_from, visit)?;
        log._lock = Some(lock);
        Ok((log, damage))
    }

    /// Like [`Self::open`], for segments that the caller has locked. The manifest lists those that were read
    /// incompletely, so the caller's next checkpoint omits no record for good.
    pub(crate) fn open_segments(
        reader: RecordReader,
        segment_bytes: u32,
        replay_from: Position,
        mut visit: impl FnMut(Location, &[u8]) -> Result<()>,
    ) -> Result<(Self, Vec<Damage>)> {
        let segments = &reader.segments;
        let last_number = segments.list_numbers()?.last().copied();
        let local_numbers = segments.files.list_numbers()?;
        let last_local_number = last_number.filter(|number| local_numbers.last() == Some(number));
        if let Some(number) = last_local_number {
            discard_cached_pages(
                &*segments.open_segment(number)?,
                &segments.files.get_path(number),
            )?;
        }
        let log_scan = reader.scan_segments(replay_from, |location, record| {
            // A table is complete before the manifest has the size of its segment.
            let number = location.position.segment;
            if Some(number) == last_local_number
                || replay_from != Position::START && segments.get_sealed_bytes(number).is_none()
            {
                segments.defer_table_entry(location);
            }
            visit(location, record)
        })?;
        let resumed = match log_scan.last_segment {
            Some((number, scan)) if Some(number) == last_local_number => {
                SegmentWriter::resume_file(&segments.files.get_path(number), &scan)?
                    .zip(Some(number))
            }
            _ => None,
        };
        let min_number = segments
            .list_cuts()
            .last()
            .map_or(0, |cut| cut.first_segment);
        let (segment, segment_number) = match resumed.filter(|(_, number)| *number >= min_number) {
            Some(resumed) => resumed,
            None => {
                // The number of a missing segment is not reused.
                let replayed_number =
                    (replay_from != Position::START).then_some(replay_from.segment);
                let number = last_number
                    .max(replayed_number)
                    .map_or(0, |last| last + 1)
                    .max(min_number);
                let path = segments.files.get_path(number);
                (SegmentWriter::create_file(&path, NO_RECORDS)?, number)
            }
        };
        let mut edits = list_seal_edits(segments, &local_numbers, segment_number);
        edits.extend(list_marker_edits(segments, &local_numbers, segment_number));
        if segments.get_marker(segment_number) != Some(segment.marker) {
            edits.push(StoreEdit::SetMarker(segment_number, segment.marker));
        }
        // With a new seed, a restored disk that reuses a segment number does not reuse its marker.
        let marker_seed = segment.path.get_disk().generate_random();
        edits.push(StoreEdit::SetMarkerSeed {
            first_number: segment_number.saturating_add(1),
            seed: marker_seed,
        });
        let unindexed_numbers = segments.list_unindexed();
        let incomplete_numbers = log_scan.incomplete_numbers.into_iter();
        edits.extend(
            incomplete_numbers
                .filter(|number| !unindexed_numbers.contains(number))
                .map(StoreEdit::MarkUnindexed),
        );
        segments.commit_edits(edits)?;
        // The scan's descriptors would keep the space of a segment allocated after its eviction.
        segments.files.close_all();
        let log = Self {
            reader,
            segment,
            segment_number,
            segment_bytes: segment_bytes.min(MAX_SEGMENT_BYTES),
            marker_seed,
            summary: None,
            latch: FailureLatch::default(),
            sync_mutex: Arc::default(),
            _lock: None,
        };
        Ok((log, log_scan.damage))
    }

    /// Appends a record. It is readable at once, and durable after the next [`Self::sync_records`].
    pub fn append_record(&mut self, payload: &[u8]) -> Result<Location> {
        self.append_parts(&[payload])
    }

    /// Appends the concatenation of `parts` as one record, without copying them.
    pub fn append_parts(&mut self, parts: &[&[u8]]) -> Result<Location> {
        if self.is_segment_full() || self.segment.is_deleted() {
            self.seal_segment()?;
        }
        let location = self.append_to_segment(parts)?;
        self.latch.guard_write(|| self.segment.flush_records())?;
        Ok(location)
    }

    /// Like [`Self::append_record`] for each of `payloads`, with few writes, which bypass the page cache. Until the
    /// segment is sealed or the log is dropped, the file may end with padding that looks like a torn tail.
    pub fn append_group<'a>(
        &mut self,
        payloads: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<Vec<Location>> {
        let mut locations = Vec::new();
        for payload in payloads {
            if self.is_segment_full() || locations.is_empty() && self.segment.is_deleted() {
                self.seal_segment()?;
            }
            self.latch
                .guard_write(|| self.segment.start_direct_writes())?;
            // The records before an oversized one must not stay in the buffer, where no sync reaches them.
            locations.push(self.append_to_segment(&[payload]));
        }
        self.latch.guard_write(|| self.segment.flush_records())?;
        locations.into_iter().collect()
    }

    fn is_segment_full(&self) -> bool {
        self.segment.end_offset >= u64::from(self.segment_bytes)
    }

    fn append_to_segment(&mut self, parts: &[&[u8]]) -> Result<Location> {
        let extent = self
            .latch
            .guard_write(|| self.segment.append_record(parts))?;
        let location = Location::from_extent(self.segment_number, extent);
        self.reader.segments.defer_table_entry(location);
        if let Some(summary) = &mut self.summary {
            let key = self
                .reader
                .segments
                .identify_record(&[], self.segment_number, parts[0]);
            summary.add_record(key, RECORD_HEADER_BYTES + u64::from(extent.length));
        }
        Ok(location)
    }

    /// Makes every appended record durable.
    pub fn sync_records(&self) -> Result<()> {
        self.prepare_sync().complete_sync()
    }

    /// Returns a sync of the records appended so far, which can run while more are appended.
    pub fn prepare_sync(&self) -> PendingSync {
        PendingSync {
            file: self.segment.file.clone(),
            path: self.segment.path.clone(),
            latch: self.latch.clone(),
            sync_mutex: self.sync_mutex.clone(),
        }
    }

    /// Returns the position after the last record.
    pub fn get_end(&self) -> Position {
        Position {
            segment: self.segment_number,
            offset: self.segment.end_offset as u32,
        }
    }

    pub fn get_reader(&self) -> RecordReader {
        self.reader.clone()
    }

    /// Returns the latch, so that a failure in the owner's other files stops this log too.
    pub(crate) fn get_latch(&self) -> FailureLatch {
        self.latch.clone()
    }

    /// Syncs the current segment before it starts the next, so only the last can have a torn tail.
    fn seal_segment(&mut self) -> Result<()> {
        self.latch
            .guard_write(|| self.segment.finish_direct_writes())?;
        self.sync_records()?;
        let segments = &self.reader.segments;
        let (number, size_bytes) = (self.segment_number, self.segment.end_offset);
        let path = segments.files.get_path(number + 1);
        let marker = derive_marker(self.marker_seed, number + 1);
        self.segment = self
            .latch
            .guard_write(|| SegmentWriter::create_with_marker(&path, marker, NO_RECORDS))?;
        self.segment_number += 1;
        let next_summary = segments.sealed_log.get().map(|_| FileSummary::default());
        if let Some(summary) = std::mem::replace(&mut self.summary, next_summary) {
            segments.summaries.lock().insert(number, Arc::new(summary));
        }
        segments.defer_edit(StoreEdit::SealSegment { number, size_bytes });
        segments.defer_edit(StoreEdit::AddSegment(number + 1));
        Ok(())
    }
}

/// Returns the edits that list `active_number`, and seal the other local segments, unless the manifest has them.
fn list_seal_edits(
    segments: &SegmentStore,
    local_numbers: &[u32],
    active_number: u32,
) -> Vec<StoreEdit> {
    let mut edits = Vec::new();
    if local_numbers.last() != Some(&active_number) {
        edits.push(StoreEdit::AddSegment(active_number));
    }
    for &number in local_numbers {
        if number < active_number
            && segments.get_sealed_bytes(number).is_none()
            && let Ok(metadata) = segments.files.get_path(number).read_metadata()
        {
            let size_bytes = metadata.size_bytes;
            edits.push(StoreEdit::SealSegment { number, size_bytes });
        }
    }
    edits
}

/// Returns the edits that import the markers which the manifest lacks for the local segments below `active_number`.
fn list_marker_edits(
    segments: &SegmentStore,
    local_numbers: &[u32],
    active_number: u32,
) -> Vec<StoreEdit> {
    local_numbers
        .iter()
        .filter(|&&number| number < active_number && segments.get_marker(number).is_none())
        .filter_map(|&number| Some(StoreEdit::SetMarker(number, segments.read_marker(number)?)))
        .collect()
}

/// A sync from [`RecordLog::prepare_sync`].
#[derive(Debug)]
#[must_use = "nothing is durable before `complete_sync` returns"]
pub struct PendingSync {
    file: Arc<dyn DiskFile>,
    path: DiskPath,
    latch: FailureLatch,
    sync_mutex: Arc<Mutex<()>>,
}

impl PendingSync {
    /// Blocks until the records are durable.
    pub fn complete_sync(self) -> Result<()> {
        let _guard = self.sync_mutex.lock();
        self.latch.guard_write(|| {
            track_sync(&self.path, || self.file.sync_data()).with_path("sync", &self.path)
        })
    }
}

#[derive(Default)]
struct LogScan {
    damage: Vec<Damage>,
    last_segment: Option<(u32, SegmentScan)>,
    /// The segments that may have further records after a restore.
    incomplete_numbers: Vec<u32>,
}

/// The reading half of a log. Clones share a bounded cache of descriptors and never modify a file.
#[derive(Clone, Debug)]
pub struct RecordReader {
    pub(crate) segments: Arc<SegmentStore>,
}

impl RecordReader {
    /// Returns a reader of the log of the store in `directory`, without locking it.
    pub fn open(directory: impl Into<DiskPath>) -> Result<Self> {
        SegmentStore::open_read_only(&directory.into()).map(Self::new)
    }

    pub(crate) fn new(segments: Arc<SegmentStore>) -> Self {
        Self { segments }
    }

    /// Returns the payload at `location`, or [`StorageError::Corrupt`] if it is missing or altered.
    pub fn read_record(&self, location: Location) -> Result<Bytes> {
        let (Position { segment, offset }, length) = (location.position, location.length);
        let file = self.segments.open_segment(segment)?;
        let extent = location.to_extent();
        let classify_error =
            |cause| StorageError::from_failed_read(&self.segments.files.get_path(segment), cause);
        if let Some(payload) = read_payload(&*file, extent).map_err(classify_error)? {
            return Ok(payload);
        }
        let path = self.segments.locate_segment(segment);
        let reason = format!("the record of {length} bytes at offset {offset} fails its checksum");
        Err(StorageError::new_corrupt(&path, reason))
    }

    /// Passes the intact records from `start` on to `visit`, and returns the damaged regions. Those
    /// include the tail, unless it is the beginning of a record, which a killed process may leave.
    pub fn scan_records(
        &self,
        start: Position,
        visit: impl FnMut(Location, &[u8]) -> Result<()>,
    ) -> Result<Vec<Damage>> {
        let mut log_scan = self.scan_segments(start, visit)?;
        if let Some((number, scan)) = log_scan.last_segment
            && scan.has_damaged_tail
        {
            let (path, range) = (
                self.segments.files.get_path(number),
                scan.end_offset..scan.file_bytes,
            );
            log_scan.damage.push(Damage::report_range(&path, range));
        }
        Ok(log_scan.damage)
    }

    /// Passes the intact records of the segment `number` to `visit`, and returns whether it is sealed and has no
    /// others. A missing file has none.
    pub(crate) fn scan_single_segment(
        &self,
        number: u32,
        visit: impl FnMut(Location, &[u8]) -> Result<()>,
    ) -> Result<bool> {
        // A restore may have replaced the file of a cached descriptor.
        self.segments.files.close_all();
        let scan = self.scan_file(number, 0, visit)?;
        Ok(scan.is_some_and(|(_, is_complete)| is_complete))
    }

    /// Returns `None` for a missing file. Otherwise it also tells whether the scan has reached the end of the
    /// sealed segment without damage. A partial copy may end at a record boundary, so only the manifest shows that.
    fn scan_file(
        &self,
        number: u32,
        start_offset: u64,
        mut visit: impl FnMut(Location, &[u8]) -> Result<()>,
    ) -> Result<Option<(SegmentScan, bool)>> {
        let path = self.segments.files.get_path(number);
        let file = self.segments.open_uncached(number, OpenMode::Read);
        let file = match file.map_err(|cause| StorageError::from_failed_read(&path, cause)) {
            Err(error) if error.is_corruption() => return Ok(None),
            result => result?,
        };
        let marker = self.segments.get_marker(number);
        let read_table = || {
            Some(RecordTable::read_file(
                &self.segments.get_table_path(number),
            ))
        };
        let mut scan = scan_with_table(
            &*file,
            &path,
            start_offset,
            marker,
            read_table,
            |extent, payload| visit(Location::from_extent(number, extent), payload),
        )?;
        if self
            .segments
            .read_state(|state| state.compacted_numbers.contains(&number))
        {
            scan.damaged.clear();
            return Ok(Some((scan, true)));
        }
        let has_sealed_size = || match self.segments.get_sealed_bytes(number) {
            Some(size_bytes) => size_bytes <= scan.file_bytes,
            None => self.segments.get_copy(number).is_some_and(|copy| {
                compute_checksum(&*file).is_ok_and(|checksum| Some(checksum) == copy.checksum)
                    && file
                        .read_metadata()
                        .is_ok_and(|now| now.size_bytes == scan.file_bytes)
            }),
        };
        let is_complete =
            scan.damaged.is_empty() && scan.end_offset == scan.file_bytes && has_sealed_size();
        Ok(Some((scan, is_complete)))
    }

    fn scan_segments(
        &self,
        start: Position,
        mut visit: impl FnMut(Location, &[u8]) -> Result<()>,
    ) -> Result<LogScan> {
        let mut numbers = self.segments.list_numbers()?;
        numbers.retain(|number| *number >= start.segment);
        let mut log_scan = LogScan::default();
        let get_path = |number| self.segments.files.get_path(number);
        let mut expected_number = start.segment;
        for (index, &number) in numbers.iter().enumerate() {
            expected_number =
                expected_number.max(self.segments.read_state(|state| state.deleted_end_number));
            if number > expected_number {
                log_scan
                    .damage
                    .push(Damage::report_range(&get_path(expected_number), 0..0));
                log_scan
                    .incomplete_numbers
                    .extend((expected_number..number).take(MAX_UNLISTED_COUNT));
            }
            expected_number = number.saturating_add(1);
            let start_offset = if number == start.segment {
                start.offset.into()
            } else {
                0
            };
            let report_range = |range| Damage::report_range(&get_path(number), range);
            let Some((mut scan, is_complete)) = self.scan_file(number, start_offset, &mut visit)?
            else {
                log_scan.damage.push(report_range(0..0));
                log_scan.incomplete_numbers.push(number);
                log_scan.last_segment = None;
                continue;
            };
            let is_sealed = index + 1 < numbers.len() || self.segments.get_copy(number).is_some();
            if is_sealed && scan.end_offset < scan.file_bytes {
                scan.damaged.push(scan.end_offset..scan.file_bytes);
            }
            if (is_sealed && !is_complete) || !scan.damaged.is_empty() {
                log_scan.incomplete_numbers.push(number);
            }
            log_scan
                .damage
                .extend(scan.damaged.drain(..).map(report_range));
            log_scan.last_segment = (!is_sealed).then_some((number, scan));
        }
        Ok(log_scan)
    }

    /// Drops the cached pages of `segment`. Failure costs only memory.
    pub(crate) fn evict_segment(&self, segment: u32) {
        let file = self.segments.open_uncached(segment, OpenMode::Read);
        _ = file.map(|file| file.evict_pages());
    }
}
