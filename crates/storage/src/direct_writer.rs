//! Appends to a segment that bypass the page cache, which takes half of the CPU time; see `journal/bulk-data-path.md`.
//!
//! A direct write covers whole pages. So each one repeats the used part of the last page, and pads the rest with the
//! beginning of a record that ends beyond the file. Every release takes that for a torn tail, and truncates it.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use crc_fast::crc32_iscsi;

use crate::direct_reader::ALIGNMENT_BYTES;
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::segment::{Extent, MAX_RECORD_BYTES, Marker, encode_record_header};

/// The largest single write.
const BUFFER_BYTES: usize = 1 << 20;

/// Dropping it removes the padding from the file.
pub(crate) struct DirectWriter {
    file: Arc<dyn DiskFile>,
    /// `None` if the file system refuses direct IO. Writes then go to `file`.
    direct_file: Option<Box<dyn DiskFile>>,
    padding_header: Vec<u8>,
    /// Has an aligned buffer of `BUFFER_BYTES` at `buffer_start`.
    allocation: Vec<u8>,
    buffer_start: usize,
    /// The aligned offset in the file of the buffer's first byte.
    buffer_offset: u64,
    buffered_bytes: usize,
    /// The file's size without the padding, unless the last write has failed.
    written_end_offset: Option<u64>,
}

impl DirectWriter {
    /// `file` is the segment at `path`, and ends at `end_offset`.
    pub(crate) fn open(
        file: Arc<dyn DiskFile>,
        path: &DiskPath,
        marker: Marker,
        end_offset: u64,
    ) -> io::Result<Self> {
        let inode = file.read_metadata()?.inode;
        let direct_file = (path.open_file(OpenMode::WriteDirect).ok())
            .filter(|other| other.read_metadata().is_ok_and(|own| own.inode == inode));
        let mut allocation = vec![0; BUFFER_BYTES + ALIGNMENT_BYTES];
        let buffer_start = allocation.as_ptr().addr().wrapping_neg() % ALIGNMENT_BYTES;
        let buffered_bytes = end_offset as usize % ALIGNMENT_BYTES;
        let buffer_offset = end_offset - buffered_bytes as u64;
        file.read_exact_at(
            &mut allocation[buffer_start..][..buffered_bytes],
            buffer_offset,
        )?;
        // A power loss can leave a client's bytes after this header, so a client must not know its checksum.
        let padding_extent = Extent {
            offset: 0,
            length: MAX_RECORD_BYTES as u32,
            checksum: crc32_iscsi(&marker),
        };
        Ok(Self {
            file,
            direct_file,
            padding_header: encode_record_header(marker, padding_extent),
            allocation,
            buffer_start,
            buffer_offset,
            buffered_bytes,
            written_end_offset: Some(end_offset),
        })
    }

    /// Appends `bytes`. They are in the file after the next [`Self::flush_buffer`] at the latest.
    pub(crate) fn append_bytes(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let byte_count = bytes.len().min(BUFFER_BYTES - self.buffered_bytes);
            self.allocation[self.buffer_start + self.buffered_bytes..][..byte_count]
                .copy_from_slice(&bytes[..byte_count]);
            self.buffered_bytes += byte_count;
            bytes = &bytes[byte_count..];
            if self.buffered_bytes == BUFFER_BYTES {
                self.flush_buffer()?;
            }
        }
        Ok(())
    }

    /// Writes the appended bytes with one system call. It does not sync them.
    pub(crate) fn flush_buffer(&mut self) -> io::Result<()> {
        let end_offset = self.buffer_offset + self.buffered_bytes as u64;
        if self.written_end_offset == Some(end_offset) {
            return Ok(());
        }
        self.written_end_offset = None;
        let padded_bytes = self.buffered_bytes.next_multiple_of(ALIGNMENT_BYTES);
        let pages = &mut self.allocation[self.buffer_start..][..padded_bytes];
        let padding = &mut pages[self.buffered_bytes..];
        let header_bytes = padding.len().min(self.padding_header.len());
        padding.fill(0);
        padding[..header_bytes].copy_from_slice(&self.padding_header[..header_bytes]);

        let file = self.direct_file.as_deref().unwrap_or(&*self.file);
        match file.write_all_at(pages, self.buffer_offset) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                self.direct_file = None;
                self.file.write_all_at(pages, self.buffer_offset)?;
            }
            result => result?,
        }

        let full_page_bytes = self.buffered_bytes - self.buffered_bytes % ALIGNMENT_BYTES;
        pages.copy_within(full_page_bytes..self.buffered_bytes, 0);
        self.buffer_offset += full_page_bytes as u64;
        self.buffered_bytes -= full_page_bytes;
        self.written_end_offset = Some(end_offset);
        Ok(())
    }

    /// Truncates the file after the last written byte. It does not sync that.
    pub(crate) fn remove_padding(&mut self) -> io::Result<()> {
        let Some(end_offset) = self.written_end_offset.take() else {
            return Ok(());
        };
        // Zeros must not replace an end that something else has removed.
        match self.file.read_metadata()?.size_bytes > end_offset {
            true => self.file.set_size(end_offset),
            false => Ok(()),
        }
    }
}

impl Drop for DirectWriter {
    fn drop(&mut self) {
        // After a failure, the next opening of the log truncates the padding.
        _ = self.remove_padding();
    }
}

impl std::fmt::Debug for DirectWriter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("DirectWriter"))
            .field("written_end_offset", &self.written_end_offset)
            .finish_non_exhaustive()
    }
}
