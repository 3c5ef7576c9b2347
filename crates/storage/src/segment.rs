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

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};

use crate::direct_writer::DirectWriter;
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{IoContext, Result, StorageError, is_bad_sector};
use crate::files::{check_version, replace_file};
use crate::open_syncs::track_sync;
use crate::record_table::RecordTable;

/// The largest payload of one record.
pub const MAX_RECORD_BYTES: usize = 256 << 20;

pub(crate) const SEGMENT_HEADER_BYTES: u64 = 20;
pub(crate) const RECORD_HEADER_BYTES: u64 = 16;
/// The unit in which a bad sector makes a file unreadable.
pub(crate) const PAGE_BYTES: u64 = 4096;
const MAGIC: [u8; 4] = *b"VTRS";
const FORMAT_VERSION: u32 = 1;
/// A damaged record header must have this many bytes of its marker, which tells it from a stale page of another file.
const MIN_INTACT_MARKER_BYTES: usize = 4;
const SCAN_BUFFER_BYTES: u64 = 1 << 20;

pub(crate) type Marker = [u8; 8];

pub(crate) fn encode_segment_header(marker: Marker) -> Vec<u8> {
    let mut header = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &marker].concat();
    header.extend(crc32_iscsi(&header).to_le_bytes());
    header
}

/// Returns the marker of `header`, if that is an intact segment header of the current version.
pub(crate) fn decode_segment_header(header: &[u8]) -> Option<Marker> {
    let marker = *header.get(8..)?.first_chunk()?;
    (header == encode_segment_header(marker)).then_some(marker)
}

pub(crate) fn encode_record_header(marker: Marker, extent: Extent) -> Vec<u8> {
    let record_bytes = RECORD_HEADER_BYTES as u32 + extent.length;
    [
        &marker[..],
        &record_bytes.to_le_bytes(),
        &extent.checksum.to_le_bytes(),
    ]
    .concat()
}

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
    pub(crate) marker: Marker,
    direct_writer: Option<DirectWriter>,
}

impl SegmentWriter {
    /// Atomically and durably replaces the file at `path` with a segment that holds `records`.
    pub(crate) fn create_file(
        path: &DiskPath,
        records: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Self> {
        let marker = path.get_disk().generate_random().to_le_bytes();
        Self::create_with_marker(path, marker, records)
    }

    /// Like [`Self::create_file`]. `marker` must be unpredictable, and unused by any other file.
    pub(crate) fn create_with_marker(
        path: &DiskPath,
        marker: Marker,
        records: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Self> {
        let header = encode_segment_header(marker);
        replace_file(path, |temporary_path| {
            let file = track_sync(path, || temporary_path.open_file(OpenMode::Truncate))
                .with_path("create", path)?;
            track_sync(path, || file.write_all_at(&header, 0)).with_path("write", path)?;
            let mut segment = Self {
                file: Arc::from(file),
                path: path.to_owned(),
                end_offset: SEGMENT_HEADER_BYTES,
                marker,
                direct_writer: None,
            };
            for record in records {
                segment.append_record(&[record.as_ref()])?;
            }
            segment.sync_file().map(|()| segment)
        })
    }

    /// Reopens a scanned segment after its last intact record, and truncates the torn tail.
    ///
    /// The caller has synced the file before its scan. Returns `None` if the segment cannot take further records.
    pub(crate) fn resume_file(path: &DiskPath, scan: &SegmentScan) -> Result<Option<Self>> {
        let segment = Self::reopen_file(path, scan)?;
        segment
            .as_ref()
            .map_or(Ok(()), Self::sync_file)
            .map(|()| segment)
    }

    /// Like [`Self::resume_file`], without the sync.
    pub(crate) fn reopen_file(path: &DiskPath, scan: &SegmentScan) -> Result<Option<Self>> {
        let Some(marker) = scan.marker.filter(|_| scan.can_append()) else {
            return Ok(None);
        };
        let file = path.open_file(OpenMode::Write).with_path("open", path)?;
        file.set_size(scan.end_offset).with_path("truncate", path)?;
        Ok(Some(Self {
            file: file.into(),
            path: path.clone(),
            end_offset: scan.end_offset,
            marker,
            direct_writer: None,
        }))
    }

    /// Makes appends bypass the page cache, and wait in a buffer for [`Self::flush_records`].
    pub(crate) fn start_direct_writes(&mut self) -> Result<()> {
        if self.direct_writer.is_none() {
            let open_writer =
                || DirectWriter::open(self.file.clone(), &self.path, self.marker, self.end_offset);
            self.direct_writer =
                Some(track_sync(&self.path, open_writer).with_path("read", &self.path)?);
        }
        Ok(())
    }

    pub(crate) fn flush_records(&mut self) -> Result<()> {
        let Some(writer) = &mut self.direct_writer else {
            return Ok(());
        };
        track_sync(&self.path, || writer.flush_buffer()).with_path("write", &self.path)
    }

    /// Makes the file end with the last appended record.
    pub(crate) fn finish_direct_writes(&mut self) -> Result<()> {
        self.flush_records()?;
        let Some(mut writer) = self.direct_writer.take() else {
            return Ok(());
        };
        track_sync(&self.path, || writer.remove_padding()).with_path("truncate", &self.path)
    }

    /// Writes the concatenation of `parts` as one record. Without direct writes, that takes one system call and no copy.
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
        let header = encode_record_header(self.marker, extent);
        let slices = [&[&header[..]], parts].concat();
        track_sync(&self.path, || match &mut self.direct_writer {
            Some(writer) => (slices.iter()).try_for_each(|slice| writer.append_bytes(slice)),
            None => self.file.write_parts_at(&slices, self.end_offset),
        })
        .with_path("write", &self.path)?;
        self.end_offset += RECORD_HEADER_BYTES + u64::from(extent.length);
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

/// Reads the payload at `extent`. Returns `None` if it is truncated or altered, or has a bad sector.
pub(crate) fn read_payload(file: &dyn DiskFile, extent: Extent) -> io::Result<Option<Bytes>> {
    if extent.length as usize > MAX_RECORD_BYTES {
        return Ok(None);
    }
    let mut payload = vec![0; extent.length as usize];
    match file.read_exact_at(&mut payload, extent.offset + RECORD_HEADER_BYTES) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof || is_bad_sector(&error) => Ok(None),
        result => {
            result.map(|()| (crc32_iscsi(&payload) == extent.checksum).then(|| payload.into()))
        }
    }
}

/// Splits `buffer`, which is to receive the bytes from `offset` on, at the page boundaries. Yields each part
/// with its offset.
pub(crate) fn iter_page_parts(
    buffer: &mut [u8],
    offset: u64,
) -> impl Iterator<Item = (&mut [u8], u64)> {
    let first_length = buffer
        .len()
        .min((PAGE_BYTES - offset % PAGE_BYTES) as usize);
    let (first, rest) = buffer.split_at_mut(first_length);
    let rest_offsets = (offset + first_length as u64..).step_by(PAGE_BYTES as usize);
    std::iter::once((first, offset)).chain(rest.chunks_mut(PAGE_BYTES as usize).zip(rest_offsets))
}

/// What a scan found in one segment, besides the records.
#[derive(Debug)]
pub(crate) struct SegmentScan {
    /// `None` if neither the caller, the header nor the first scanned record supplies one, so no record was recognized.
    marker: Option<Marker>,
    /// The end of the last intact record, or the start of the scan if there was none.
    pub(crate) end_offset: u64,
    pub(crate) file_bytes: u64,
    /// The skipped regions, except a torn tail.
    pub(crate) damaged: Vec<Range<u64>>,
    /// Whether the bytes after `end_offset` are anything but the beginning of a record.
    pub(crate) has_damaged_tail: bool,
    has_unreadable_page: bool,
    /// Whether the beginning of the file lacks `marker`.
    has_damaged_header: bool,
}

impl SegmentScan {
    pub(crate) fn get_marker(&self) -> Option<Marker> {
        self.marker
    }

    /// An unreadable page may hold intact records, and a write into it may fail.
    pub(crate) fn can_append(&self) -> bool {
        !self.has_damaged_header && self.end_offset <= self.file_bytes && !self.has_unreadable_page
    }

    pub(crate) fn has_damaged_start(&self) -> bool {
        let first_range = self.damaged.first();
        self.marker.is_none()
            || first_range.is_some_and(|range| range.start == SEGMENT_HEADER_BYTES)
    }
}

/// Passes every intact record of `file` at or after `start_offset` to `visit`.
///
/// If any intact record has `expected_marker`, that overrides the first page, which may be damaged or stale.
pub(crate) fn scan_segment(
    file: &dyn DiskFile,
    path: &Path,
    start_offset: u64,
    expected_marker: Option<Marker>,
    visit: impl FnMut(Extent, &[u8]) -> Result<()>,
) -> Result<SegmentScan> {
    scan_with_table(file, path, start_offset, expected_marker, || None, visit)
}

/// Like [`scan_segment`]. If it meets damage, it takes the marker and the records' headers from `read_table`. If
/// that table lacks a record, the next marker shows its size. A file whose markers may resemble each other has no table.
pub(crate) fn scan_with_table(
    file: &dyn DiskFile,
    path: &Path,
    start_offset: u64,
    expected_marker: Option<Marker>,
    read_table: impl FnOnce() -> Option<RecordTable>,
    mut visit: impl FnMut(Extent, &[u8]) -> Result<()>,
) -> Result<SegmentScan> {
    let table = LazyCell::new(read_table);
    let find_extent = |marker, offset| table.as_ref()?.find_extent(marker, offset);
    let expected_marker = expected_marker.or_else(|| table.as_ref()?.marker);
    let mut scanner = Scanner::new(file, path)?;
    let file_bytes = scanner.file_bytes;
    let mut offset = start_offset.max(SEGMENT_HEADER_BYTES);
    let first_marker = scanner.read_marker()?;
    let marker = match expected_marker {
        Some(marker) if first_marker != expected_marker && scanner.has_record(marker)? => {
            Some(marker)
        }
        // The caller knows that a record starts at `offset`.
        _ if first_marker.is_none() => scanner.read_record_marker(offset)?,
        _ => first_marker,
    };
    let mut scan = SegmentScan {
        marker,
        has_damaged_header: first_marker.is_none() || first_marker != marker,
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
        let (extent, payload) = if let Some(record) = scanner.read_record(marker, offset)? {
            record
        } else if let Some(extent) = find_extent(marker, offset)
            && extent.offset == offset
            && let Some(payload) = scanner.read_payload(extent)?
        {
            (extent, payload)
        } else {
            let next_extent = find_extent(marker, offset + 1);
            let end_offset = next_extent.map_or(file_bytes, |extent| extent.offset);
            let range = offset..scanner.find_marker(marker, offset + 1..end_offset)?;
            // Only after an intact record is it certain that no client has chosen the bytes at `offset`.
            if offset == scan.end_offset
                && table.is_some()
                && let Some(record) = scanner.recover_record(marker, range.clone())?
            {
                record
            } else {
                offset = range.end;
                continue;
            }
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

/// Returns the last of the markers `base..=base + max_offset` that an intact record of `file` has. It reads the
/// whole file into memory.
pub(crate) fn find_newest_marker(
    file: &dyn DiskFile,
    path: &Path,
    base: u64,
    max_offset: u64,
) -> Result<Option<Marker>> {
    let mut scanner = Scanner::new(file, path)?;
    let contents = scanner
        .read_range(0, scanner.file_bytes)?
        .unwrap_or_default();
    let offsets: BTreeSet<u64> = contents
        .array_windows()
        .map(|window| u64::from_le_bytes(*window).wrapping_sub(base))
        .filter(|&offset| offset <= max_offset)
        .collect();
    for offset in offsets.into_iter().rev() {
        let marker = base.wrapping_add(offset).to_le_bytes();
        if scanner.has_record(marker)? {
            return Ok(Some(marker));
        }
    }
    Ok(None)
}

struct Scanner<'a> {
    file: &'a dyn DiskFile,
    path: &'a Path,
    file_bytes: u64,
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// By index. They read as zeros, which are never a record.
    unreadable_pages: BTreeSet<u64>,
}

impl<'a> Scanner<'a> {
    fn new(file: &'a dyn DiskFile, path: &'a Path) -> Result<Self> {
        let metadata = file
            .read_metadata()
            .map_err(|cause| StorageError::from_failed_read(path, cause))?;
        Ok(Self {
            file,
            path,
            file_bytes: metadata.size_bytes,
            buffer: Vec::new(),
            buffer_offset: 0,
            unreadable_pages: BTreeSet::new(),
        })
    }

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
            match self.file.read_exact_at(&mut self.buffer, offset) {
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
        for (part, offset) in iter_page_parts(&mut self.buffer, self.buffer_offset) {
            let page_index = offset / PAGE_BYTES;
            let is_unreadable = self.unreadable_pages.contains(&page_index)
                || match self.file.read_exact_at(part, offset) {
                    Ok(()) => false,
                    Err(cause) if is_bad_sector(&cause) => true,
                    Err(cause) => return Err(StorageError::from_failed_read(self.path, cause)),
                };
            if is_unreadable {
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
        self.read_record_marker(SEGMENT_HEADER_BYTES)
    }

    fn read_record_marker(&mut self, offset: u64) -> Result<Option<Marker>> {
        let Some(marker) = self.read_range(offset, 8)? else {
            return Ok(None);
        };
        let marker = copy_array(marker, 0);
        Ok(self.read_record(marker, offset)?.map(|_| marker))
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
        Ok(self.read_payload(extent)?.map(|payload| (extent, payload)))
    }

    /// Returns the record that fills `range`, if only its size or a part of its marker is damaged.
    fn recover_record(
        &mut self,
        marker: Marker,
        range: Range<u64>,
    ) -> Result<Option<(Extent, &[u8])>> {
        let Some(header) = self.read_range(range.start, RECORD_HEADER_BYTES)? else {
            return Ok(None);
        };
        let intact_bytes = header
            .iter()
            .zip(marker)
            .filter(|(own, expected)| **own == *expected);
        let length = (range.end - range.start).wrapping_sub(RECORD_HEADER_BYTES);
        if intact_bytes.count() < MIN_INTACT_MARKER_BYTES || length > MAX_RECORD_BYTES as u64 {
            return Ok(None);
        }
        let extent = Extent {
            offset: range.start,
            length: length as u32,
            checksum: u32::from_le_bytes(copy_array(header, 12)),
        };
        Ok(self.read_payload(extent)?.map(|payload| (extent, payload)))
    }

    fn read_payload(&mut self, extent: Extent) -> Result<Option<&[u8]>> {
        let payload = self.read_range(extent.offset + RECORD_HEADER_BYTES, extent.length.into())?;
        Ok(payload.filter(|payload| crc32_iscsi(payload) == extent.checksum))
    }

    /// Returns whether the file has an intact record with `marker`.
    fn has_record(&mut self, marker: Marker) -> Result<bool> {
        let mut offset = SEGMENT_HEADER_BYTES;
        while offset < self.file_bytes && self.read_record(marker, offset)?.is_none() {
            offset = self.find_marker(marker, offset + 1..self.file_bytes)?;
        }
        Ok(offset < self.file_bytes)
    }

    /// Returns the first of `offsets` at which `marker` begins, or else their end.
    fn find_marker(&mut self, marker: Marker, offsets: Range<u64>) -> Result<u64> {
        const STEP_BYTES: u64 = 4096;
        let mut offset = offsets.start;
        while offset < offsets.end && offset + RECORD_HEADER_BYTES <= self.file_bytes {
            let length = STEP_BYTES.min(self.file_bytes - offset);
            let bytes = self.read_range(offset, length)?.unwrap_or_default();
            if let Some(index) = bytes.array_windows().position(|window| *window == marker) {
                return Ok(offsets.end.min(offset + index as u64));
            }
            offset += length - (marker.len() as u64 - 1);
        }
        Ok(offsets.end)
    }
}

/// Copies the `N` bytes at `offset` of a header whose size the caller has checked.
pub(crate) fn copy_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    std::array::from_fn(|index| bytes[offset + index])
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    const RECORD_COUNT: u8 = 20;
    const RECORD_BYTES: u64 = 1024;

    pub(crate) fn create_segment(directory: &Path) -> DiskPath {
        let path = DiskPath::from(directory).join("segment");
        let payload_bytes = (RECORD_BYTES - RECORD_HEADER_BYTES) as usize;
        let records = (0..RECORD_COUNT).map(|number| vec![number; payload_bytes]);
        SegmentWriter::create_file(&path, records).unwrap();
        path
    }

    /// A read-only file whose reads of some ranges fail with `EIO`.
    pub(crate) struct FailingFile {
        path: DiskPath,
        file: Box<dyn DiskFile>,
        is_failing: Box<dyn Fn(Range<u64>) -> bool + Send + Sync>,
    }

    impl FailingFile {
        pub(crate) fn new(
            path: &DiskPath,
            is_failing: impl Fn(Range<u64>) -> bool + Send + Sync + 'static,
        ) -> Self {
            Self {
                path: path.clone(),
                file: path.open_file(OpenMode::Read).unwrap(),
                is_failing: Box::new(is_failing),
            }
        }

        pub(crate) fn with_bad_range(path: &DiskPath, bad: Range<u64>) -> Self {
            Self::new(path, move |range| {
                range.start < bad.end && range.end > bad.start
            })
        }
    }

    impl std::fmt::Debug for FailingFile {
        fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            self.path.fmt(formatter)
        }
    }

    impl DiskFile for FailingFile {
        fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
            match (self.is_failing)(offset..offset + buffer.len() as u64) {
                true => Err(io::Error::from_raw_os_error(libc::EIO)),
                false => self.file.read_at(buffer, offset),
            }
        }

        /// Its error names the open write in the file's directory.
        fn write_parts_at(&self, _: &[&[u8]], _: u64) -> io::Result<()> {
            let open_path = crate::find_oldest_sync(&self.path.get_parent()).map(|(path, _)| path);
            Err(io::Error::other(format!("{open_path:?}")))
        }

        fn sync_data(&self) -> io::Result<()> {
            self.file.sync_data()
        }

        fn set_size(&self, size_bytes: u64) -> io::Result<()> {
            self.file.set_size(size_bytes)
        }

        fn read_metadata(&self) -> io::Result<crate::disk::FileMetadata> {
            self.file.read_metadata()
        }
    }

    /// Returns the first byte of each record. A read that overlaps `bad_range` fails with `EIO`.
    fn scan_with_bad_range(
        path: &DiskPath,
        bad_range: Range<u64>,
    ) -> Result<(Vec<u8>, SegmentScan)> {
        let (file, mut numbers) = (FailingFile::with_bad_range(path, bad_range), Vec::new());
        let scan = scan_segment(&file, path, 0, None, |_, payload| {
            numbers.push(payload[0]);
            Ok(())
        })?;
        Ok((numbers, scan))
    }

    #[test]
    fn a_bad_sector_costs_only_its_records_and_ends_the_segment() {
        let directory = tempfile::tempdir().unwrap();
        let path = create_segment(directory.path());
        let contents = std::fs::read(&*path).unwrap();
        for (page_index, lost_numbers) in [(1, 3..=7), (5, 19..=19)] {
            let offset = page_index * PAGE_BYTES;
            let (numbers, scan) = scan_with_bad_range(&path, offset..offset + PAGE_BYTES).unwrap();
            let expected = (0..RECORD_COUNT).filter(|number| !lost_numbers.contains(number));
            assert_eq!(numbers, Vec::from_iter(expected));
            assert!(SegmentWriter::resume_file(&path, &scan).unwrap().is_none());
            assert!(std::fs::read(&*path).unwrap() == contents);
        }
    }

    #[test]
    fn a_write_in_progress_is_listed_as_open() {
        let directory = tempfile::tempdir().unwrap();
        let path = DiskPath::from(directory.path()).join("segment");
        let mut segment = SegmentWriter::create_file(&path, [[0]]).unwrap();
        segment.file = Arc::new(FailingFile::with_bad_range(&path, 0..0));
        let error = segment.append_record(&[&[0]]).unwrap_err().to_string();
        assert!(error.ends_with(&format!("{:?}", Some(path))), "{error}");
    }

    #[test]
    fn only_a_truncated_record_is_a_torn_tail() {
        let directory = tempfile::tempdir().unwrap();
        let path = create_segment(directory.path());
        let contents = std::fs::read(&*path).unwrap();
        let has_damaged_tail = |contents: &[u8]| {
            std::fs::write(&*path, contents).unwrap();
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
