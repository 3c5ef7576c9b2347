//! Reads for the background scan. They bypass the page cache, so they see what the disk has and
//! displace nothing.

mod framing;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use crc_fast::crc32_iscsi;

use self::framing::FramingVerifier;
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::is_bad_sector;
use crate::files::evict_file;
use crate::index::{ENTRY_BYTES, Key, LocationIndex, decode_entry};
use crate::record_log::{Location, RecordReader};
use crate::segment::{RECORD_HEADER_BYTES, SEGMENT_HEADER_BYTES};

/// `O_DIRECT` needs the offset, the length and the buffer aligned to the device's block.
pub(crate) const ALIGNMENT_BYTES: usize = 4096;
/// The size of one read of a file that is read mostly in order. It bounds the delay of other IO.
pub(crate) const WINDOW_BYTES: usize = 128 << 10;
/// A smaller read is charged this size, so that a limit on bytes also limits the operations.
const MIN_CHARGED_BYTES: usize = 32 << 10;
/// One index page for each lane of a large committee, and the segments around them.
const MAX_WINDOW_COUNT: usize = 192;
const MAX_CACHED_BYTES: usize = 4 << 20;

type OpenFile<'a> = dyn Fn(OpenMode) -> io::Result<Box<dyn DiskFile>> + 'a;

struct Window {
    path: PathBuf,
    offset: u64,
    requested_bytes: usize,
    /// Shorter than requested at the end of the file, and empty if the file or a sector is lost.
    bytes: Vec<u8>,
}

/// Reads files in aligned windows, and keeps the most recently used ones.
pub struct DirectReader {
    windows: VecDeque<Window>,
    cached_bytes: usize,
    charge_bytes: Box<dyn FnMut(u64) + Send>,
    framing: FramingVerifier,
}

impl DirectReader {
    /// `charge_bytes` is called after each read, and may block to limit the rate.
    pub fn new(charge_bytes: impl FnMut(u64) + Send + 'static) -> Self {
        Self {
            windows: VecDeque::new(),
            cached_bytes: 0,
            charge_bytes: Box::new(charge_bytes),
            framing: FramingVerifier::new(),
        }
    }

    /// Returns the number of damaged segment headers and record headers that were found since the last call. Those
    /// in local files have been written again. Their payloads are intact.
    pub fn take_framing_damage_count(&mut self) -> u64 {
        std::mem::take(&mut self.framing.damage_count)
    }

    pub(crate) fn get_framing_damage_count(&self) -> u64 {
        self.framing.damage_count
    }

    /// Makes the following reads see the present content of the files.
    pub fn clear_windows(&mut self) {
        self.windows.clear();
        self.cached_bytes = 0;
    }

    /// Returns `length` bytes at `offset` of an immutable file, or `None` if the disk has lost them.
    /// An error says nothing about the file.
    pub(crate) fn read_range(
        &mut self,
        path: &DiskPath,
        offset: u64,
        length: usize,
    ) -> io::Result<Option<Vec<u8>>> {
        self.read_windows(path, offset, length, WINDOW_BYTES, &|mode| {
            path.open_file(mode)
        })
    }

    /// Returns the record that `index` has for `key`, if the entry and the record are intact. If not, it
    /// drops the cached pages of both files, so that ordinary reads, which start repairs, fail too.
    pub(crate) fn read_indexed(
        &mut self,
        index: &LocationIndex,
        records: &RecordReader,
        key: Key,
    ) -> Option<Vec<u8>> {
        // A record that is intact costs none of the locks that the node's other threads take.
        let stored = self.read_entry(index, key);
        if let Some(record) = stored.and_then(|location| self.read_record(records, location)) {
            return Some(record);
        }
        // An erased entry names no record.
        let unflushed = (index.get_unflushed(key)).and_then(|_| index.get_entry(key.0, key.1).ok());
        if let Some(record) = unflushed.and_then(|location| self.read_record(records, location)) {
            return Some(record);
        }
        // Otherwise each record of a lost segment would cost new windows.
        if (unflushed.or(stored)).is_some_and(|location| {
            records
                .segments
                .open_uncached(location.position.segment, OpenMode::Read)
                .is_err()
        }) {
            return None;
        }
        // A window may predate the entry or the record.
        self.clear_windows();
        let Some(location) = unflushed.or_else(|| self.read_entry(index, key)) else {
            evict_file(&index.files.get_path(index.get_address(key).0));
            return None;
        };
        let record = self.read_record(records, location);
        if record.is_none() {
            records.evict_segment(location.position.segment);
        }
        record
    }

    fn read_entry(&mut self, index: &LocationIndex, key: Key) -> Option<Location> {
        let (number, offset) = index.get_address(key);
        let path = index.files.get_path(number);
        let entry = self
            .read_windows(&path, offset, ENTRY_BYTES, ALIGNMENT_BYTES, &|mode| {
                path.open_file(mode)
            })
            .ok()??;
        decode_entry(key, &entry)
    }

    fn read_record(&mut self, records: &RecordReader, location: Location) -> Option<Vec<u8>> {
        let (segments, number) = (&records.segments, location.position.segment);
        let offset = u64::from(location.position.offset);
        // A direct read holds the file's lock until the disk answers, which would delay appends.
        let open_file = |mode| {
            let is_sealed =
                segments.read_state(|state| state.segments.range(number + 1..).next().is_some());
            segments.open_uncached(number, if is_sealed { mode } else { OpenMode::Read })
        };
        let path = segments.files.get_path(number);
        let mut read_bytes = |offset, length: u64, window_bytes| {
            self.read_windows(&path, offset, length as usize, window_bytes, &open_file)
                .ok()
        };
        let payload = read_bytes(
            offset + RECORD_HEADER_BYTES,
            location.length.into(),
            WINDOW_BYTES,
        )?
        .filter(|payload| crc32_iscsi(payload) == location.checksum)?;
        // The first window of the file has the segment header too.
        let header_window_bytes = if offset < WINDOW_BYTES as u64 {
            WINDOW_BYTES
        } else {
            ALIGNMENT_BYTES
        };
        if let Some(record_header) = read_bytes(offset, RECORD_HEADER_BYTES, WINDOW_BYTES)
            && let Some(segment_header) = read_bytes(0, SEGMENT_HEADER_BYTES, header_window_bytes)
        {
            let headers = [segment_header, record_header].map(Option::unwrap_or_default);
            if self.framing.verify_headers(segments, location, &headers) {
                self.clear_windows();
            }
        }
        Some(payload)
    }

    fn read_windows(
        &mut self,
        path: &DiskPath,
        offset: u64,
        length: usize,
        window_bytes: usize,
        open_file: &OpenFile<'_>,
    ) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = Vec::new();
        while bytes.len() < length {
            let position = offset + bytes.len() as u64;
            let start = (position % window_bytes as u64) as usize;
            let end = window_bytes.min(start + length - bytes.len());
            let window =
                self.load_window(path, position - start as u64, window_bytes, open_file)?;
            let Some(part) = window.get(start..end) else {
                return Ok(None);
            };
            bytes.extend_from_slice(part);
        }
        Ok(Some(bytes))
    }

    fn load_window(
        &mut self,
        path: &DiskPath,
        offset: u64,
        window_bytes: usize,
        open_file: &OpenFile<'_>,
    ) -> io::Result<&[u8]> {
        let is_match = |window: &Window| {
            window.offset == offset
                && window.requested_bytes == window_bytes
                && window.path.as_os_str() == path.as_os_str()
        };
        let cached_index = self.windows.iter().position(is_match);
        let cached = cached_index.and_then(|index| self.windows.remove(index));
        let window = match cached {
            Some(window) => window,
            None => {
                let result = read_window(open_file, offset, window_bytes);
                let read_bytes = result.as_ref().map_or(0, Vec::len);
                (self.charge_bytes)(read_bytes.max(MIN_CHARGED_BYTES) as u64);
                self.cached_bytes += read_bytes;
                let bytes = match result {
                    Err(error) if error.kind() == ErrorKind::NotFound || is_bad_sector(&error) => {
                        Vec::new()
                    }
                    result => result?,
                };
                Window {
                    path: path.to_path_buf(),
                    offset,
                    requested_bytes: window_bytes,
                    bytes,
                }
            }
        };
        while (self.cached_bytes > MAX_CACHED_BYTES || self.windows.len() >= MAX_WINDOW_COUNT)
            && let Some(oldest) = self.windows.pop_back()
        {
            self.cached_bytes -= oldest.bytes.len();
        }
        self.windows.push_front(window);
        Ok(&self.windows[0].bytes)
    }
}

fn read_window(open_file: &OpenFile<'_>, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    match open_file(OpenMode::ReadDirect).and_then(|file| read_aligned(&*file, offset, length)) {
        // The file system has no direct IO.
        Err(error) if error.kind() == ErrorKind::InvalidInput => {
            let file = open_file(OpenMode::Read)?;
            read_aligned(&*file, offset, length).inspect(|_| file.evict_pages())
        }
        result => result,
    }
}

/// Returns up to `length` bytes at `offset`, which it reads into a buffer that suits direct IO.
pub(crate) fn read_aligned(file: &dyn DiskFile, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut allocation = vec![0; length + ALIGNMENT_BYTES];
    let padding = allocation.as_ptr().addr().wrapping_neg() % ALIGNMENT_BYTES;
    let buffer = &mut allocation[padding..padding + length];
    let read_bytes = file.read_at(buffer, offset)?;
    Ok(buffer[..read_bytes].to_vec())
}

/// Puts the calling thread into the idle IO class. Schedulers without classes ignore it.
pub fn lower_io_priority() {
    const IOPRIO_WHO_PROCESS: libc::c_int = 1;
    const IDLE_PRIORITY: libc::c_int = 3 << 13;
    // SAFETY: the call takes no pointer. Thread id 0 is the caller.
    unsafe { libc::syscall(libc::SYS_ioprio_set, IOPRIO_WHO_PROCESS, 0, IDLE_PRIORITY) };
}
