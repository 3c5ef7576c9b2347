//! The write-ahead log of consensus: one segment file, replaced whole at each checkpoint.
//!
//! Each replacement increments the segment's marker. A second file has a recent marker, from which a scan finds
//! the current one if the segment's first page is bad.

use std::io::ErrorKind;
use std::path::Path;

use bytes::Bytes;

use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{FailureLatch, IoContext, Result};
use crate::files::{
    DirectoryLock, discard_cached_pages, read_checksummed, sync_directory, write_checksummed,
};
use crate::record_log::Damage;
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
    damage: Vec<Damage>,
    latch: FailureLatch,
    _lock: DirectoryLock,
}

impl Wal {
    /// Opens or creates the log in `directory`, and returns its intact records, oldest first.
    ///
    /// A torn tail is truncated. Other damage is skipped and logged; see [`Self::get_damage`].
    pub fn open(directory: impl Into<DiskPath>) -> Result<(Self, Vec<Bytes>)> {
        let directory = &directory.into();
        let lock = DirectoryLock::acquire_exclusive(directory)?;
        let path = directory.join(FILE_NAME);
        let base_marker = read_base_marker(directory)?;
        let (mut records, mut damage, mut resumed) = (Vec::new(), Vec::new(), None);
        if path.try_exists().with_path("inspect", &path)? {
            let file = path.open_file(OpenMode::Read).with_path("open", &path)?;
            discard_cached_pages(&*file, &path)?;
            let scan;
            (records, scan) = scan_file(&*file, &path, base_marker)?;
            resumed = SegmentWriter::resume_file(&path, &scan)?;
            damage.extend(
                scan.damaged
                    .into_iter()
                    .map(|range| Damage::report_range(&path, range)),
            );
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
            damage,
            latch: FailureLatch::default(),
            _lock: lock,
        };
        wal.reserve_next_marker()?;
        Ok((wal, records))
    }

    /// Returns the intact records of the log in `directory`, if it has one. It modifies no file.
    pub fn read_records(directory: impl Into<DiskPath>) -> Result<Vec<Bytes>> {
        let directory = &directory.into();
        let path = directory.join(FILE_NAME);
        match path.open_file(OpenMode::Read) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            file => {
                let file = file.with_path("open", &path)?;
                Ok(scan_file(&*file, &path, read_base_marker(directory)?)?.0)
            }
        }
    }

    /// Appends a record, which is durable after the next [`Self::sync_records`].
    pub fn append_record(&mut self, record: &[u8]) -> Result<()> {
        self.latch.clone().guard_write(|| {
            self.segment.append_record(&[record])?;
            self.preallocate_tail()
        })
    }

    /// Makes every appended record durable.
    pub fn sync_records(&mut self) -> Result<()> {
        self.latch.guard_write(|| self.segment.sync_file())
    }

    /// Atomically and durably replaces the whole log with `records`.
    pub fn rewrite_records(
        &mut self,
        records: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<()> {
        self.segment = self.latch.clone().guard_write(|| {
            let marker = self.reserve_next_marker()?.to_le_bytes();
            SegmentWriter::create_with_marker(&self.path, marker, records)
        })?;
        self.allocated_bytes = 0;
        Ok(())
    }

    /// Returns the size of the records, from which the owner decides when to rewrite the log.
    pub fn get_size_bytes(&self) -> u64 {
        self.segment.end_offset
    }

    /// Returns the regions that [`Self::open`] skipped. Their records are lost, as on an old disk.
    pub fn get_damage(&self) -> &[Damage] {
        &self.damage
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

/// Returns `None` if the marker file is missing or corrupt.
fn read_base_marker(directory: &DiskPath) -> Result<Option<u64>> {
    match read_checksummed(directory.join(MARKER_FILE_NAME), MARKER_FILE_VERSION) {
        Err(error) if error.is_corruption() => Ok(None),
        result => result,
    }
}

fn scan_file(
    file: &dyn DiskFile,
    path: &Path,
    base_marker: Option<u64>,
) -> Result<(Vec<Bytes>, SegmentScan)> {
    let marker = match base_marker {
        Some(base) => find_newest_marker(file, path, base, MAX_MARKER_OFFSET)?,
        None => None,
    };
    let mut records = Vec::new();
    let scan = scan_segment(file, path, 0, marker, |_, payload| {
        records.push(Bytes::copy_from_slice(payload));
        Ok(())
    })?;
    Ok((records, scan))
}
