//! An append-only log of checksummed records in numbered segment files.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::archive_loss::check_segment_skippable;
use crate::archive_timeout::call_with_timeout;
use crate::disk::{DiskFile, DiskPath};
use crate::error::{FailureLatch, IoContext, Result, StorageError};
use crate::file_cache::FileCache;
use crate::files::{DirectoryLock, discard_cached_pages, evict_file, sync_directory};
use crate::incomplete_segments::{IncompleteSegments, ScanSummary, is_scan_complete};
use crate::open_syncs::track_sync;
use crate::segment::{Extent, SegmentScan, SegmentWriter, read_payload, scan_segment};

/// The size at which a segment is sealed: 1.7 s of batches at 77 MB/s.
pub const DEFAULT_SEGMENT_BYTES: u32 = 128 << 20;

/// With one more record of the largest size, offsets still fit in 32 bits.
const MAX_SEGMENT_BYTES: u32 = 2 << 30;

pub(crate) const SEGMENT_EXTENSION: &str = "segment";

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
    latch: FailureLatch,
    /// Linux reports a write-back error to only one of several concurrent `fsync` calls.
    sync_mutex: Arc<Mutex<()>>,
    _lock: DirectoryLock,
}

impl RecordLog {
    /// Opens or creates the log in `directory`, and passes the records from `replay_from` on to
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
        Self::open_with_tracking(directory, segment_bytes, replay_from, false, visit)
    }

    /// Like [`Self::open`]. If `tracks_incomplete_segments`, the archived segments that were read incompletely
    /// are listed in a file beside `directory`.
    pub(crate) fn open_with_tracking(
        directory: &DiskPath,
        segment_bytes: u32,
        replay_from: Position,
        tracks_incomplete_segments: bool,
        visit: impl FnMut(Location, &[u8]) -> Result<()>,
    ) -> Result<(Self, Vec<Damage>)> {
        let lock = DirectoryLock::acquire_exclusive(directory)?;
        let reader = RecordReader::new(directory);
        let last_number = reader.files.list_numbers()?.last().copied();
        // An archived segment is last only if the later ones were lost. It is never written again.
        let writable_number = last_number.filter(|&number| !reader.is_archived(number));
        if let Some(number) = writable_number {
            discard_cached_pages(
                reader.files.open_file(number)?.as_ref().as_ref(),
                &reader.files.get_path(number),
            )?;
        }
        let LogScan {
            damage,
            last_segment,
            incomplete_segments,
        } = reader.scan_segments(replay_from, tracks_incomplete_segments, visit)?;
        if tracks_incomplete_segments {
            IncompleteSegments::read_file(&directory.get_parent())?
                .record_scan(replay_from, incomplete_segments)?;
        }
        let last_segment = last_segment.filter(|(number, _)| Some(*number) == writable_number);
        let (segment_number, resumed) = match last_segment {
            Some((number, scan)) => {
                match SegmentWriter::resume_file(&reader.files.get_path(number), &scan)? {
                    Some(segment) => (number, Some(segment)),
                    None => (number + 1, None),
                }
            }
            None if replay_from == Position::START && last_number.is_none() => (0, None),
            // The segment of `replay_from` is missing. Its number is not reused.
            None => (replay_from.segment.max(last_number.unwrap_or(0)) + 1, None),
        };
        let segment = match resumed {
            Some(segment) => segment,
            None => create_segment(&reader.files.get_path(segment_number))?,
        };
        // A process killed during a roll may have left the last directory entry unsynced.
        sync_directory(directory)?;
        let log = Self {
            // Nothing would close the scan's descriptors, which keep archived segments allocated.
            reader: RecordReader::new(directory),
            segment,
            segment_number,
            segment_bytes: segment_bytes.min(MAX_SEGMENT_BYTES),
            latch: FailureLatch::default(),
            sync_mutex: Arc::default(),
            _lock: lock,
        };
        Ok((log, damage))
    }

    /// Appends a record. It is readable at once, and durable after the next [`Self::sync_records`].
    pub fn append_record(&mut self, payload: &[u8]) -> Result<Location> {
        self.append_parts(&[payload])
    }

    /// Appends the concatenation of `parts` as one record, without copying them.
    pub fn append_parts(&mut self, parts: &[&[u8]]) -> Result<Location> {
        if self.segment.end_offset >= u64::from(self.segment_bytes) || self.segment.is_deleted() {
            self.seal_segment()?;
        }
        let extent = self
            .latch
            .guard_write(|| self.segment.append_record(parts))?;
        Ok(Location::from_extent(self.segment_number, extent))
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
        self.sync_records()?;
        let path = self.reader.files.get_path(self.segment_number + 1);
        self.segment = self.latch.guard_write(|| create_segment(&path))?;
        self.segment_number += 1;
        Ok(())
    }
}

fn create_segment(path: &DiskPath) -> Result<SegmentWriter> {
    SegmentWriter::create_file(path, std::iter::empty::<&[u8]>())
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

struct LogScan {
    damage: Vec<Damage>,
    last_segment: Option<(u32, SegmentScan)>,
    /// The archived segments that may have further records after a restore.
    incomplete_segments: BTreeMap<u32, ScanSummary>,
}

/// The reading half of a log. Clones share a bounded cache of descriptors and never modify a file.
#[derive(Clone, Debug)]
pub struct RecordReader {
    pub(crate) files: Arc<FileCache>,
}

impl RecordReader {
    /// Returns a reader of the log in `directory`, without locking it.
    pub fn new(directory: impl Into<DiskPath>) -> Self {
        let directory = &directory.into();
        Self {
            files: Arc::new(FileCache::new(directory, SEGMENT_EXTENSION)),
        }
    }

    /// Returns the payload at `location`, or [`StorageError::Corrupt`] if it is missing or altered.
    pub fn read_record(&self, location: Location) -> Result<Bytes> {
        let Location {
            position: Position { segment, offset },
            length,
            checksum,
        } = location;
        let (file, path) = (self.files.open_file(segment)?, self.files.get_path(segment));
        let extent = Extent {
            offset: offset.into(),
            length,
            checksum,
        };
        let payload = read_payload(&file, &path, extent);
        if let Some(payload) =
            payload.map_err(|cause| StorageError::from_failed_read(&path, cause))?
        {
            return Ok(payload);
        }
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
        let mut log_scan = self.scan_segments(start, false, visit)?;
        if let Some((number, scan)) = log_scan.last_segment
            && scan.has_damaged_tail
        {
            let (path, range) = (
                self.files.get_path(number),
                scan.end_offset..scan.file_bytes,
            );
            log_scan.damage.push(Damage::report_range(&path, range));
        }
        Ok(log_scan.damage)
    }

    /// Passes the intact records of the segment `number` to `visit`. A missing file has none.
    pub(crate) fn scan_single_segment(
        &self,
        number: u32,
        mut visit: impl FnMut(Location, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let file = match self.files.open_file(number) {
            Err(error) if error.is_corruption() => return Ok(()),
            file => file?,
        };
        scan_segment(
            &***file,
            &self.files.get_path(number),
            0,
            |extent, payload| visit(Location::from_extent(number, extent), payload),
        )
        .map(drop)
    }

    /// Returns false if the file is missing, or in an archive that is not mounted or does not answer.
    pub(crate) fn has_segment(&self, number: u32) -> bool {
        let path = self.files.get_path(number);
        call_with_timeout(&path.clone(), move || path.exists()).unwrap_or(false)
    }

    /// Returns whether `entry`, the result of an index lookup, is damaged or names a segment that has neither a
    /// file nor a link. It does not access the archive.
    pub(crate) fn is_entry_lost(&self, entry: Result<Location>) -> bool {
        match entry {
            Ok(location) => self
                .files
                .get_directory()
                .get_disk()
                .read_link(&self.files.get_path(location.position.segment))
                .is_err_and(|error| error.kind() == ErrorKind::NotFound),
            Err(error) => error.is_corruption(),
        }
    }

    pub(crate) fn is_archived(&self, number: u32) -> bool {
        self.files.get_path(number).is_symlink()
    }

    fn scan_segments(
        &self,
        start: Position,
        tracks_incomplete_segments: bool,
        mut visit: impl FnMut(Location, &[u8]) -> Result<()>,
    ) -> Result<LogScan> {
        let mut numbers = self.files.list_numbers()?;
        numbers.retain(|number| *number >= start.segment);
        let mut log_scan = LogScan {
            damage: Vec::new(),
            last_segment: None,
            incomplete_segments: BTreeMap::new(),
        };
        let mut expected_number = start.segment;
        for (index, &number) in numbers.iter().enumerate() {
            let path = self.files.get_path(number);
            if number > expected_number {
                let missing_path = self.files.get_path(expected_number);
                (log_scan.damage).push(Damage::report_range(&missing_path, 0..0));
            }
            expected_number = number.saturating_add(1);
            let start_offset = if number == start.segment {
                start.offset.into()
            } else {
                0
            };
            let is_tracked = tracks_incomplete_segments && self.is_archived(number);
            let mut summary = match is_tracked && start_offset == 0 {
                true => ScanSummary::start_scan(&path),
                false => ScanSummary::default(),
            };
            let file = match self.files.open_file(number) {
                Err(error) if error.is_corruption() => {
                    check_segment_skippable(&path)?;
                    log_scan.damage.push(Damage::report_range(&path, 0..0));
                    if is_tracked {
                        (log_scan.incomplete_segments).insert(number, ScanSummary::default());
                    }
                    continue;
                }
                file => file?,
            };
            let mut scan = scan_segment(&***file, &path, start_offset, |extent, payload| {
                let location = Location::from_extent(number, extent);
                summary.add_record(location);
                visit(location, payload)
            })?;
            if is_tracked && !is_scan_complete(&path, &scan) {
                log_scan.incomplete_segments.insert(number, summary);
            }
            let is_sealed = index + 1 < numbers.len();
            if is_sealed && scan.end_offset < scan.file_bytes {
                scan.damaged.push(scan.end_offset..scan.file_bytes);
            }
            log_scan.damage.extend(
                scan.damaged
                    .drain(..)
                    .map(|range| Damage::report_range(&path, range)),
            );
            log_scan.last_segment = Some((number, scan));
        }
        Ok(log_scan)
    }

    /// Advises the kernel to drop the cached pages of `segment`. Failure costs only memory.
    pub(crate) fn evict_segment(&self, segment: u32) {
        evict_file(&self.files.get_path(segment));
    }
}
