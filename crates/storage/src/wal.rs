//! The write-ahead log of consensus: one segment file, replaced whole at each checkpoint.

use std::io::ErrorKind;
use std::path::Path;

use bytes::Bytes;

use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{FailureLatch, IoContext, Result};
use crate::files::{DirectoryLock, discard_cached_pages, sync_directory};
use crate::record_log::Damage;
use crate::segment::{SegmentScan, SegmentWriter, scan_segment};

const FILE_NAME: &str = "wal.segment";

/// The file is extended with zeros in steps of this size. A sync inside a step changes no file
/// system metadata, so it does not wait for a journal commit that includes bulk data.
const PREALLOCATION_BYTES: u64 = 256 << 10;

const PAGE_BYTES: u64 = 4096;

/// A write-ahead log. It locks its directory, and its first failure is permanent.
#[derive(Debug)]
pub struct Wal {
    path: DiskPath,
    segment: SegmentWriter,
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
        let (mut records, mut damage, mut resumed) = (Vec::new(), Vec::new(), None);
        if path.try_exists().with_path("inspect", &path)? {
            let file = path.open_file(OpenMode::Read).with_path("open", &path)?;
            discard_cached_pages(&*file, &path)?;
            let scan;
            (records, scan) = scan_file(&*file, &path)?;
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
        let latch = FailureLatch::default();
        Ok((
            Self {
                path,
                segment,
                allocated_bytes: 0,
                damage,
                latch,
                _lock: lock,
            },
            records,
        ))
    }

    /// Returns the intact records of the log in `directory`, if it has one. It modifies no file.
    pub fn read_records(directory: impl Into<DiskPath>) -> Result<Vec<Bytes>> {
        let directory = &directory.into();
        let path = directory.join(FILE_NAME);
        match path.open_file(OpenMode::Read) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            file => Ok(scan_file(&*file.with_path("open", &path)?, &path)?.0),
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
        self.segment = self
            .latch
            .guard_write(|| SegmentWriter::create_file(&self.path, records))?;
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

fn scan_file(file: &dyn DiskFile, path: &Path) -> Result<(Vec<Bytes>, SegmentScan)> {
    let mut records = Vec::new();
    let scan = scan_segment(file, path, 0, None, |_, payload| {
        records.push(Bytes::copy_from_slice(payload));
        Ok(())
    })?;
    Ok((records, scan))
}
