//! The write-ahead log of consensus: one segment file, replaced whole at each checkpoint.
//!
//! Each replacement increments the segment's marker. A second file has a recent marker, from which a scan finds
//! the current one if the segment's first page is bad. A third tells damage from a torn tail.

mod watermark;

use std::io::ErrorKind;
use std::ops::Range;

use borsh::BorshDeserialize;
use bytes::Bytes;
use vatrena_consensus::WalRecord;

use self::watermark::{Watermark, WatermarkFile, find_lost_range};
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{FailureLatch, IoContext, Result};
use crate::files::{
    DirectoryLock, discard_cached_pages, read_checksummed, sync_directory, write_checksummed,
};
use crate::segment::{SegmentScan, SegmentWriter, find_newest_marker, scan_segment};

const FILE_NAME: &str = "wal.segment";
const MARKER_FILE_NAME: &str = "base-marker";
const MARKER_FILE_VERSION: u32 = 1;

/// The segment's marker exceeds the stored one by at most this much.
const MAX_MARKER_OFFSET: u64 = 1 << 10;

/// The file is extended with zeros in steps of this size. A sync inside a step changes no file
/// system metadata, so it does not wait for a journal commit that includes bulk data.
const PREALLOCATION_BYTES: u64 = 256 << 10;

const PAGE_BYTES: u64 = 4096;

/// A write-ahead log. It locks its directory, and its first failure is permanent.
#[derive(Debug)]
pub struct Wal {
    path: DiskPath,
    segment: SegmentWriter,
    /// The content of the marker file.
    base_marker: Option<u64>,
    allocated_bytes: u64,
    /// Is created before the first write, so that a log on a full disk can be read.
    watermark_file: Option<WatermarkFile>,
    latch: FailureLatch,
    _lock: DirectoryLock,
}

impl Wal {
    /// Opens or creates the log in `directory`, and returns its intact records, oldest first.
    ///
    /// A torn tail is truncated. If a synced record is lost, [`WalRecord::DataLost`] follows the others,
    /// and is written together with the removal of the damage.
    pub fn open(directory: impl Into<DiskPath>) -> Result<(Self, Vec<Bytes>)> {
        let directory = &directory.into();
        let lock = DirectoryLock::acquire_exclusive(directory)?;
        let path = directory.join(FILE_NAME);
        let base_marker = read_hint(directory, MARKER_FILE_NAME, MARKER_FILE_VERSION)?;
        let (mut records, mut resumed) = (Vec::new(), None);
        if path.try_exists().with_path("inspect", &path)? {
            let file = path.open_file(OpenMode::Read).with_path("open", &path)?;
            discard_cached_pages(&*file, &path)?;
            let (scan, lost_range);
            (records, scan, lost_range) = scan_file(&*file, &path)?;
            if let Some(byte_range) = lost_range {
                tracing::warn!(
                    path = %path.display(),
                    ?byte_range,
                    "the write-ahead log is damaged, so the validator starts as after a lost disk"
                );
            } else if scan.damaged.is_empty() {
                // The gaps of a torn tail must not get below a later watermark.
                resumed = SegmentWriter::resume_file(&path, &scan)?;
            }
            // A process killed during a rewrite may have left the rename unsynced.
            sync_directory(directory)?;
        }
        let segment = match resumed {
            Some(segment) => segment,
            None => SegmentWriter::create_file(&path, &records)?,
        };
        let mut wal = Self {
            path,
            segment,
            base_marker,
            allocated_bytes: 0,
            watermark_file: None,
            latch: FailureLatch::default(),
            _lock: lock,
        };
        wal.reserve_next_marker()?;
        Ok((wal, records))
    }

    /// Returns the records that [`Self::open`] would, if `directory` has a log. It modifies no file.
    pub fn read_records(directory: impl Into<DiskPath>) -> Result<Vec<Bytes>> {
        let directory = &directory.into();
        let path = directory.join(FILE_NAME);
        match path.open_file(OpenMode::Read) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            file => {
                let file = file.with_path("open", &path)?;
                Ok(scan_file(&*file, &path)?.0)
            }
        }
    }

    /// Appends a record, which is durable after the next [`Self::sync_records`].
    pub fn append_record(&mut self, record: &[u8]) -> Result<()> {
        self.latch.clone().guard_write(|| {
            if self.watermark_file.is_none() {
                self.write_watermark()?;
            }
            self.segment.append_record(&[record])?;
            self.preallocate_tail()
        })
    }

    /// Makes every appended record durable.
    pub fn sync_records(&mut self) -> Result<()> {
        self.latch.clone().guard_write(|| {
            self.segment.sync_file()?;
            self.write_watermark()
        })
    }

    /// Makes damage to the records that are synced by now detectable even after a power loss. No vote waits for it.
    pub fn sync_watermark(&mut self) -> Result<()> {
        let file = self.watermark_file.as_mut();
        self.latch
            .guard_write(|| file.map_or(Ok(()), WatermarkFile::sync_file))
    }

    /// Atomically and durably replaces the whole log with `records`.
    pub fn rewrite_records(
        &mut self,
        records: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<()> {
        self.latch.clone().guard_write(|| {
            let marker = self.reserve_next_marker()?.to_le_bytes();
            self.segment = SegmentWriter::create_with_marker(&self.path, marker, records)?;
            self.allocated_bytes = 0;
            self.write_watermark()
        })?;
        // Without a watermark for the new marker, a torn tail would count as damage.
        self.sync_watermark()
    }

    /// Returns the size of the records, from which the owner decides when to rewrite the log.
    pub fn get_size_bytes(&self) -> u64 {
        self.segment.end_offset
    }

    /// Every record must be synced.
    fn write_watermark(&mut self) -> Result<()> {
        let watermark = Watermark {
            marker: u64::from_le_bytes(self.segment.marker),
            synced_bytes: self.segment.end_offset,
        };
        match &mut self.watermark_file {
            Some(file) => file.write_watermark(watermark)?,
            file => {
                *file = Some(WatermarkFile::create_file(
                    &self.path.get_parent(),
                    watermark,
                )?)
            }
        }
        Ok(())
    }

    /// Returns the marker of the next rewrite, once the marker file leads to both it and the current one.
    fn reserve_next_marker(&mut self) -> Result<u64> {
        let marker = u64::from_le_bytes(self.segment.marker);
        let is_exhausted = |base: u64| marker.wrapping_sub(base) >= MAX_MARKER_OFFSET;
        if self.base_marker.is_none_or(is_exhausted) {
            let path = self.path.get_parent().join(MARKER_FILE_NAME);
            write_checksummed(path, MARKER_FILE_VERSION, &marker)?;
            self.base_marker = Some(marker);
        }
        Ok(marker.wrapping_add(1))
    }

    fn preallocate_tail(&mut self) -> Result<()> {
        let mut offset = self.segment.end_offset;
        if offset <= self.allocated_bytes {
            return Ok(());
        }
        self.allocated_bytes = offset.next_multiple_of(PREALLOCATION_BYTES);
        // One large write could create a large folio, which every later sync would write whole.
        while offset < self.allocated_bytes {
            let zeros = &[0; PAGE_BYTES as usize][(offset % PAGE_BYTES) as usize..];
            self.segment
                .file
                .write_all_at(zeros, offset)
                .with_path("write", &self.path)?;
            offset += zeros.len() as u64;
        }
        Ok(())
    }
}

/// Returns `None` if the file is missing or corrupt.
fn read_hint<T: BorshDeserialize>(
    directory: &DiskPath,
    name: &str,
    version: u32,
) -> Result<Option<T>> {
    match read_checksummed(directory.join(name), version) {
        Err(error) if error.is_corruption() => Ok(None),
        result => result,
    }
}

/// Returns the records for [`Wal::open`], and the first region that has lost synced ones.
fn scan_file(
    file: &dyn DiskFile,
    path: &DiskPath,
) -> Result<(Vec<Bytes>, SegmentScan, Option<Range<u64>>)> {
    let directory = &path.get_parent();
    let watermark = read_hint(directory, watermark::FILE_NAME, watermark::FILE_VERSION)?;
    let marker = match read_hint(directory, MARKER_FILE_NAME, MARKER_FILE_VERSION)? {
        Some(base) => find_newest_marker(file, path, base, MAX_MARKER_OFFSET)?,
        None => None,
    };
    let mut records = Vec::new();
    let scan = scan_segment(file, path, 0, marker, |_, payload| {
        records.push(Bytes::copy_from_slice(payload));
        Ok(())
    })?;
    let lost_range = find_lost_range(&scan, watermark);
    if lost_range.is_some() {
        records.push(WalRecord::DataLost.encode_record().into());
    }
    Ok((records, scan, lost_range))
}
