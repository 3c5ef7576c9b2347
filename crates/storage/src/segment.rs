//! The segment file format, shared by every store.
//!
//! ```text
//! segment = magic "VTRS" | version: u32 | marker: u64 | CRC-32C of these 16 bytes | record*
//! record  = marker: u64 | record size: u32 | CRC-32C of the payload | payload
//! ```
//!
//! Integers are little-endian. The marker is random per segment and never leaves the host. After
//! a damaged region the scanner searches for it, so bytes that a client chose cannot pass for a
//! record, and neither can recycled disk blocks. The record size includes the 16 header bytes, so
//! zeroed bytes are never a valid record either.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};

use crate::archive_timeout::call_with_timeout;
use crate::bad_sector::{PAGE_BYTES, PageReader, ReadExactAt, iter_page_parts};
use crate::cached_file::CachedFile;
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{IoContext, Result, StorageError, is_bad_sector};
use crate::files::{check_version, replace_file};
use crate::open_syncs::track_sync;

/// The largest payload of one record.
pub const MAX_RECORD_BYTES: usize = 256 << 20;

pub(crate) const SEGMENT_HEADER_BYTES: u64 = 20;
pub(crate) const RECORD_HEADER_BYTES: u64 = 16;
const MAGIC: [u8; 4] = *b"VTRS";
const FORMAT_VERSION: u32 = 1;
const SCAN_BUFFER_BYTES: u64 = 1 << 20;

type Marker = [u8; 8];

/// Where a record is in its segment, and the checksum of its payload.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Extent {
    /// The offset of the record's header.
    pub(crate) offset: u64,
    pub(crate) length: u32,
    pub(crate) checksum: u32,
}

/// Appends records to one segment file.
#[derive(Debug)]
pub(crate) struct SegmentWriter {
    pub(crate) file: Arc<dyn DiskFile>,
    pub(crate) path: DiskPath,
    pub(crate) end_offset: u64,
    marker: Marker,
}

impl SegmentWriter {
    /// Atomically and durably replaces the file at `path` with a segment that holds `records`.
    pub(crate) fn create_file(
        path: &DiskPath,
        records: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Self> {
        let marker: Marker = path.get_disk().generate_random().to_le_bytes();
        let mut header = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &marker].concat();
        header.extend(crc32_iscsi(&header).to_le_bytes());
        replace_file(path, |temporary_path| {
            let file = track_sync(path, || temporary_path.open_file(OpenMode::Truncate))
                .with_path("create", path)?;
            track_sync(path, || file.write_all_at(&header, 0)).with_path("write", path)?;
            let mut segment = Self {
                file: Arc::from(file),
                path: path.to_owned(),
                end_offset: SEGMENT_HEADER_BYTES,
                marker,
            };
            for record in records {
                segment.append_record(&[record.as_ref()])?;
            }
            segment.sync_file().map(|()| segment)
        })
    }

    /// Reopens a scanned segment after its last intact record, and truncates the torn tail.
    ///
    /// It syncs the file, because the records that a killed process left in the page cache look
    /// intact but are not durable. Returns `None` if the segment cannot take further records.
    pub(crate) fn resume_file(path: &DiskPath, scan: &SegmentScan) -> Result<Option<Self>> {
        let file = path.open_file(OpenMode::Write).with_path("open", path)?;
        // An unreadable page may hold intact records, and a write into it may fail.
        let marker = (scan.marker)
            .filter(|_| scan.end_offset <= scan.file_bytes && !scan.has_unreadable_page);
        if marker.is_some() {
            file.set_size(scan.end_offset).with_path("truncate", path)?;
        }
        track_sync(path, || file.sync_data()).with_path("sync", path)?;
        let (file, path) = (Arc::from(file), path.to_owned());
        Ok(marker.map(|marker| Self {
            file,
            path,
            end_offset: scan.end_offset,
            marker,
        }))
    }

    /// Writes the concatenation of `parts` as one record, with one system call and no copy.
    pub(crate) fn append_record(&mut self, parts: &[&[u8]]) -> Result<Extent> {
        let size_bytes = parts.iter().map(|part| part.len()).sum();
        if size_bytes > MAX_RECORD_BYTES {
            return Err(StorageError::RecordTooLarge { size_bytes });
        }
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        parts.iter().for_each(|part| digest.update(part));
        let extent = Extent {
            offset: self.end_offset,
            length: size_bytes as u32,
            checksum: digest.finalize() as u32,
        };
        let record_bytes = RECORD_HEADER_BYTES as u32 + extent.length;
        let header = [
            &self.marker[..],
            &record_bytes.to_le_bytes(),
            &extent.checksum.to_le_bytes(),
        ]
        .concat();
        let slices = [&[&header[..]], parts].concat();
        track_sync(&self.path, || {
            self.file.write_parts_at(&slices, self.end_offset)
        })
        .with_path("write", &self.path)?;
        self.end_offset += u64::from(record_bytes);
        Ok(extent)
    }

    /// Returns true if the file has no name any more, so that no reader could find a new record.
    pub(crate) fn is_deleted(&self) -> bool {
        self.file
            .read_metadata()
            .is_ok_and(|metadata| metadata.is_deleted)
            && matches!(self.path.try_exists(), Ok(false))
    }

    pub(crate) fn sync_file(&self) -> Result<()> {
        track_sync(&self.path, || self.file.sync_data()).with_path("sync", &self.path)
    }
}

/// Reads the payload at `extent` of the segment at `path`. Returns `None` if it is truncated or altered, or has
/// a bad sector.
pub(crate) fn read_payload(
    file: &Arc<CachedFile>,
    path: &Path,
    extent: Extent,
) -> io::Result<Option<Bytes>> {
    if extent.length as usize > MAX_RECORD_BYTES {
        return Ok(None);
    }
    let (offset, length) = (extent.offset + RECORD_HEADER_BYTES, extent.length as usize);
    let payload = match read_range(file, path, offset, length) {
        Err(cause) if is_bad_sector(&cause) => read_range_by_page(file, path, offset, length),
        result => result.map(Some),
    };
    match payload {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
        result => Ok(result?
            .filter(|payload| crc32_iscsi(payload) == extent.checksum)
            .map(Bytes::from)),
    }
}

fn read_range(
    file: &Arc<CachedFile>,
    path: &Path,
    offset: u64,
    length: usize,
) -> io::Result<Vec<u8>> {
    let file = file.clone();
    call_with_timeout(path, move || {
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    })?
}

fn fill_buffer(
    file: &Arc<CachedFile>,
    path: &Path,
    buffer: &mut [u8],
    offset: u64,
) -> io::Result<()> {
    read_range(file, path, offset, buffer.len()).map(|bytes| buffer.copy_from_slice(&bytes))
}

fn measure_file(file: &Arc<CachedFile>, path: &Path) -> io::Result<u64> {
    let file = file.clone();
    Ok(call_with_timeout(path, move || file.read_metadata())??.size_bytes)
}

/// Returns `None` if the range has a bad sector.
fn read_range_by_page(
    file: &Arc<CachedFile>,
    path: &Path,
    offset: u64,
    length: usize,
) -> io::Result<Option<Vec<u8>>> {
    let pages = PageReader {
        read_exact_at: &|part, offset| fill_buffer(file, path, part, offset),
        path,
        file_bytes: measure_file(file, path)?,
    };
    let mut bytes = vec![0; length];
    for (part, offset) in iter_page_parts(&mut bytes, offset) {
        if !pages.read_page_part(part, offset)? {
            return Ok(None);
        }
    }
    Ok(Some(bytes))
}

/// What a scan found in one segment, besides the records.
#[derive(Debug)]
pub(crate) struct SegmentScan {
    /// `None` if the header and the first record are both damaged, so no record was recognized.
    marker: Option<Marker>,
    /// The end of the last intact record, or the start of the scan if there was none.
    pub(crate) end_offset: u64,
    pub(crate) file_bytes: u64,
    /// The skipped regions, except a torn tail.
    pub(crate) damaged: Vec<Range<u64>>,
    /// Whether the bytes after `end_offset` are anything but the beginning of a record.
    pub(crate) has_damaged_tail: bool,
    has_unreadable_page: bool,
}

/// Passes every intact record of `file` at or after `start_offset` to `visit`.
pub(crate) fn scan_segment(
    file: &dyn DiskFile,
    path: &Path,
    start_offset: u64,
    visit: impl FnMut(Extent, &[u8]) -> Result<()>,
) -> Result<SegmentScan> {
    let metadata = file.read_metadata();
    let metadata = metadata.map_err(|cause| StorageError::from_failed_read(path, cause))?;
    let read_exact_at = |buffer: &mut [u8], offset| file.read_exact_at(buffer, offset);
    scan_contents(
        &read_exact_at,
        metadata.size_bytes,
        path,
        start_offset,
        visit,
    )
}

/// Like [`scan_segment`] from offset 0. Each system call has the timeout of [`crate::set_archive_timeout`].
pub(crate) fn scan_segment_with_timeout(
    file: &Arc<CachedFile>,
    path: &Path,
    visit: impl FnMut(Extent, &[u8]) -> Result<()>,
) -> Result<SegmentScan> {
    let file_bytes =
        measure_file(file, path).map_err(|cause| StorageError::from_failed_read(path, cause))?;
    let read_exact_at = |buffer: &mut [u8], offset| fill_buffer(file, path, buffer, offset);
    scan_contents(&read_exact_at, file_bytes, path, 0, visit)
}

fn scan_contents(
    read_exact_at: &ReadExactAt<'_>,
    file_bytes: u64,
    path: &Path,
    start_offset: u64,
    mut visit: impl FnMut(Extent, &[u8]) -> Result<()>,
) -> Result<SegmentScan> {
    let mut scanner = Scanner {
        read_exact_at,
        path,
        file_bytes,
        buffer: Vec::new(),
        buffer_offset: 0,
        unreadable_pages: BTreeSet::new(),
    };
    let mut offset = start_offset.max(SEGMENT_HEADER_BYTES);
    let mut scan = SegmentScan {
        marker: scanner.read_marker()?,
        end_offset: offset,
        file_bytes,
        damaged: Vec::new(),
        has_damaged_tail: false,
        has_unreadable_page: false,
    };
    let Some(marker) = scan.marker else {
        if offset < file_bytes {
            scan.damaged.push(offset..file_bytes);
            scan.end_offset = file_bytes;
        }
        return Ok(scan);
    };
    while offset < file_bytes {
        let Some((extent, payload)) = scanner.read_record(marker, offset)? else {
            offset = scanner.find_marker(marker, offset + 1)?;
            continue;
        };
        if scan.end_offset < offset {
            scan.damaged.push(scan.end_offset..offset);
        }
        visit(extent, payload)?;
        offset += RECORD_HEADER_BYTES + u64::from(extent.length);
        scan.end_offset = offset;
    }
    scan.has_damaged_tail = !scanner.is_partial_record(marker, scan.end_offset)?;
    scan.has_unreadable_page = !scanner.unreadable_pages.is_empty();
    Ok(scan)
}

struct Scanner<'a> {
    read_exact_at: &'a ReadExactAt<'a>,
    path: &'a Path,
    file_bytes: u64,
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// By index. They read as zeros, which are never a record.
    unreadable_pages: BTreeSet<u64>,
}

impl Scanner<'_> {
    /// Returns `length` bytes at `offset`, or `None` if the file ends before them.
    fn read_range(&mut self, offset: u64, length: u64) -> Result<Option<&[u8]>> {
        if offset + length > self.file_bytes {
            return Ok(None);
        }
        let buffer_end = self.buffer_offset + self.buffer.len() as u64;
        if offset < self.buffer_offset || offset + length > buffer_end {
            let fill_bytes = length.max(SCAN_BUFFER_BYTES).min(self.file_bytes - offset);
            self.buffer.resize(fill_bytes as usize, 0);
            self.buffer_offset = offset;
            match (self.read_exact_at)(&mut self.buffer, offset) {
                Err(cause) if is_bad_sector(&cause) => self.fill_buffer_by_page()?,
                result => {
                    result.map_err(|cause| StorageError::from_failed_read(self.path, cause))?
                }
            }
        }
        let start = (offset - self.buffer_offset) as usize;
        Ok(Some(&self.buffer[start..start + length as usize]))
    }

    fn fill_buffer_by_page(&mut self) -> Result<()> {
        let pages = PageReader {
            read_exact_at: self.read_exact_at,
            path: self.path,
            file_bytes: self.file_bytes,
        };
        for (part, offset) in iter_page_parts(&mut self.buffer, self.buffer_offset) {
            let page_index = offset / PAGE_BYTES;
            if self.unreadable_pages.contains(&page_index)
                || !(pages.read_page_part(part, offset))
                    .map_err(|cause| StorageError::from_failed_read(self.path, cause))?
            {
                self.unreadable_pages.insert(page_index);
                part.fill(0);
            }
        }
        Ok(())
    }

    /// Returns whether the bytes from `offset` on are a proper prefix of a record.
    fn is_partial_record(&mut self, marker: Marker, offset: u64) -> Result<bool> {
        let Some(header) = self.read_range(offset, RECORD_HEADER_BYTES)? else {
            return Ok(true);
        };
        let [record_bytes, checksum] =
            [8, 12].map(|index| u32::from_le_bytes(copy_array(header, index)));
        if header[..8] != marker || offset + u64::from(record_bytes) <= self.file_bytes {
            return Ok(false);
        }
        // The record may be complete, and its size damaged.
        let payload_offset = offset + RECORD_HEADER_BYTES;
        let payload = self.read_range(payload_offset, self.file_bytes - payload_offset)?;
        Ok(payload.map(crc32_iscsi) != Some(checksum))
    }

    /// Takes the marker from the segment header or, if that is damaged, from the first record.
    fn read_marker(&mut self) -> Result<Option<Marker>> {
        let path = self.path;
        if let Some(header) = self.read_range(0, SEGMENT_HEADER_BYTES)?
            && header[..4] == MAGIC
            && crc32_iscsi(&header[..16]) == u32::from_le_bytes(copy_array(header, 16))
        {
            check_version(
                path,
                u32::from_le_bytes(copy_array(header, 4)),
                FORMAT_VERSION,
            )?;
            return Ok(Some(copy_array(header, 8)));
        }
        let Some(marker) = self.read_range(SEGMENT_HEADER_BYTES, 8)? else {
            return Ok(None);
        };
        let marker = copy_array(marker, 0);
        Ok(self
            .read_record(marker, SEGMENT_HEADER_BYTES)?
            .map(|_| marker))
    }

    fn read_record(&mut self, marker: Marker, offset: u64) -> Result<Option<(Extent, &[u8])>> {
        let Some(header) = self.read_range(offset, RECORD_HEADER_BYTES)? else {
            return Ok(None);
        };
        let length =
            u32::from_le_bytes(copy_array(header, 8)).wrapping_sub(RECORD_HEADER_BYTES as u32);
        if header[..8] != marker || length as usize > MAX_RECORD_BYTES {
            return Ok(None);
        }
        let extent = Extent {
            offset,
            length,
            checksum: u32::from_le_bytes(copy_array(header, 12)),
        };
        let payload = self.read_range(offset + RECORD_HEADER_BYTES, extent.length.into())?;
        Ok(payload
            .filter(|payload| crc32_iscsi(payload) == extent.checksum)
            .map(|payload| (extent, payload)))
    }

    /// Returns the offset of the next marker at or after `offset`, or the size of the file.
    fn find_marker(&mut self, marker: Marker, mut offset: u64) -> Result<u64> {
        const STEP_BYTES: u64 = 4096;
        while offset + RECORD_HEADER_BYTES <= self.file_bytes {
            let length = STEP_BYTES.min(self.file_bytes - offset);
            let bytes = self.read_range(offset, length)?.unwrap_or_default();
            if let Some(index) = bytes.array_windows().position(|window| *window == marker) {
                return Ok(offset + index as u64);
            }
            offset += length - (marker.len() as u64 - 1);
        }
        Ok(self.file_bytes)
    }
}

/// Copies the `N` bytes at `offset` of a header whose size the caller has checked.
pub(crate) fn copy_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    std::array::from_fn(|index| bytes[offset + index])
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;
    use std::path::PathBuf;

    use super::*;

    const RECORD_COUNT: u8 = 20;
    const RECORD_BYTES: u64 = 1024;

    fn create_segment(directory: &Path) -> PathBuf {
        let path = directory.join("segment");
        let payload_bytes = (RECORD_BYTES - RECORD_HEADER_BYTES) as usize;
        let records = (0..RECORD_COUNT).map(|number| vec![number; payload_bytes]);
        SegmentWriter::create_file(&path.as_path().into(), records).unwrap();
        path
    }

    /// Returns the first byte of each record. A read that overlaps `bad_range` fails with `EIO`.
    fn scan_with_bad_range(path: &Path, bad_range: Range<u64>) -> Result<(Vec<u8>, SegmentScan)> {
        let (file, mut numbers) = (File::open(path).unwrap(), Vec::new());
        let read_exact_at = |buffer: &mut [u8], offset: u64| {
            if offset < bad_range.end && offset + buffer.len() as u64 > bad_range.start {
                return Err(io::Error::from_raw_os_error(libc::EIO));
            }
            file.read_exact_at(buffer, offset)
        };
        let file_bytes = file.metadata().unwrap().len();
        let scan = scan_contents(&read_exact_at, file_bytes, path, 0, |_, payload| {
            numbers.push(payload[0]);
            Ok(())
        })?;
        Ok((numbers, scan))
    }

    #[test]
    fn a_bad_sector_costs_only_its_records_and_ends_the_segment() {
        let directory = tempfile::tempdir().unwrap();
        let path = create_segment(directory.path());
        let contents = std::fs::read(&path).unwrap();
        for (page_index, lost_numbers) in [(1, 3..=7), (5, 19..=19)] {
            let offset = page_index * PAGE_BYTES;
            let (numbers, scan) = scan_with_bad_range(&path, offset..offset + PAGE_BYTES).unwrap();
            let expected = (0..RECORD_COUNT).filter(|number| !lost_numbers.contains(number));
            assert_eq!(numbers, Vec::from_iter(expected));
            assert!(
                SegmentWriter::resume_file(&path.as_path().into(), &scan)
                    .unwrap()
                    .is_none()
            );
            assert!(std::fs::read(&path).unwrap() == contents);
        }
    }

    #[test]
    fn an_archive_that_fails_every_read_is_unavailable() {
        let directory = tempfile::tempdir().unwrap();
        let link = directory.path().join("link");
        std::os::unix::fs::symlink(create_segment(directory.path()), &link).unwrap();
        let error = scan_with_bad_range(&link, 0..u64::MAX).unwrap_err();
        assert!(error.is_archive_unavailable(), "{error}");
        let (numbers, _) = scan_with_bad_range(&link, PAGE_BYTES..2 * PAGE_BYTES).unwrap();
        assert_eq!(numbers.len(), 15);
    }

    #[test]
    fn random_timeouts_of_an_archive_cost_no_record() {
        let directory = tempfile::tempdir().unwrap();
        let link = directory.path().join("link");
        std::os::unix::fs::symlink(create_segment(directory.path()), &link).unwrap();
        let (file, random) = (
            File::open(&link).unwrap(),
            std::cell::RefCell::new(<rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(0)),
        );
        let read_exact_at = |buffer: &mut [u8], offset: u64| {
            if rand::RngExt::random_bool(&mut *random.borrow_mut(), 0.3) {
                return Err(io::Error::from_raw_os_error(libc::EIO));
            }
            file.read_exact_at(buffer, offset)
        };
        let file_bytes = file.metadata().unwrap().len();
        for _ in 0..1_000 {
            match scan_contents(&read_exact_at, file_bytes, &link, 0, |_, _| Ok(())) {
                Ok(scan) => assert!(!scan.has_unreadable_page, "{scan:?}"),
                Err(error) => assert!(error.is_archive_unavailable(), "{error}"),
            }
        }
    }

    /// Fails every call. A write's error names the open write below the directory.
    #[derive(Debug)]
    struct ProbingFile(PathBuf);

    impl DiskFile for ProbingFile {
        fn write_parts_at(&self, _: &[&[u8]], _: u64) -> io::Result<()> {
            let open_path = crate::find_oldest_sync(&self.0).map(|(path, _)| path);
            Err(io::Error::other(format!("{open_path:?}")))
        }

        fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<usize> {
            Err(ErrorKind::Unsupported.into())
        }

        fn sync_data(&self) -> io::Result<()> {
            Err(ErrorKind::Unsupported.into())
        }

        fn set_size(&self, _: u64) -> io::Result<()> {
            Err(ErrorKind::Unsupported.into())
        }

        fn read_metadata(&self) -> io::Result<crate::disk::FileMetadata> {
            Err(ErrorKind::Unsupported.into())
        }
    }

    #[test]
    fn a_write_in_progress_is_listed_as_open() {
        let directory = tempfile::tempdir().unwrap();
        let path = DiskPath::from(directory.path()).join("segment");
        let mut segment = SegmentWriter::create_file(&path, [[0]]).unwrap();
        segment.file = Arc::new(ProbingFile(directory.path().to_owned()));
        let error = segment.append_record(&[&[0]]).unwrap_err().to_string();
        assert!(error.ends_with(&format!("{:?}", Some(path))), "{error}");
    }

    #[test]
    fn only_a_truncated_record_is_a_torn_tail() {
        let directory = tempfile::tempdir().unwrap();
        let path = create_segment(directory.path());
        let contents = std::fs::read(&path).unwrap();
        let has_damaged_tail = |contents: &[u8]| {
            std::fs::write(&path, contents).unwrap();
            scan_with_bad_range(&path, 0..0).unwrap().1.has_damaged_tail
        };
        for offset in contents.len() - RECORD_BYTES as usize..contents.len() {
            assert!(!has_damaged_tail(&contents[..offset]), "offset {offset}");
            let mut changed = contents.clone();
            changed[offset] ^= 4;
            assert!(has_damaged_tail(&changed), "offset {offset}");
        }
    }
}
