//! Tells a bad sector of a segment from a failure of its file system.
//!
//! A network file system reports a timeout as `EIO` too. So a page of an archived segment is bad only if its
//! reads keep failing while those of another page keep succeeding.

use std::io;
use std::ops::Range;
use std::path::Path;

use crate::disk::DiskFile;
use crate::error::is_bad_sector;
use crate::files::evict_file;

/// The unit in which a bad sector makes a file unreadable.
pub(crate) const PAGE_BYTES: u64 = 4096;
/// Independent timeouts imitate a bad sector with a probability of at most 4 to the power of minus this.
const CONFIRMATION_COUNT: usize = 8;

pub(crate) type ReadExactAt<'a> = dyn Fn(&mut [u8], u64) -> io::Result<()> + 'a;

/// Fails if no probed page of `file` can be read.
pub(crate) fn check_file_readable(file: &dyn DiskFile) -> io::Result<()> {
    file.evict_pages();
    let [first, middle, last] = list_probe_offsets(file.read_metadata()?.size_bytes);
    let read_byte = |offset| file.read_at(&mut [0], offset).map(drop);
    read_byte(first)
        .or_else(|_| read_byte(middle))
        .or_else(|_| read_byte(last))
}

fn list_probe_offsets(file_bytes: u64) -> [u64; 3] {
    [0, file_bytes / 2, file_bytes.saturating_sub(1)]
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

/// Reads a segment one page at a time, after a larger read has failed with `EIO`.
pub(crate) struct PageReader<'a> {
    pub(crate) read_exact_at: &'a ReadExactAt<'a>,
    pub(crate) path: &'a Path,
    pub(crate) file_bytes: u64,
}

impl PageReader<'_> {
    /// Fills `part`, which is within one page. Returns false if that page is bad. An error says nothing about it.
    pub(crate) fn read_page_part(&self, part: &mut [u8], offset: u64) -> io::Result<bool> {
        let mut try_read = || match (self.read_exact_at)(part, offset) {
            Err(cause) if is_bad_sector(&cause) => Ok(false),
            result => result.map(|()| true),
        };
        if try_read()? {
            return Ok(true);
        } else if !self.path.is_symlink() {
            return Ok(false);
        }
        let page_offset = offset - offset % PAGE_BYTES;
        let probe_offset = self.find_readable_offset(page_offset..page_offset + PAGE_BYTES)?;
        for _ in 0..CONFIRMATION_COUNT {
            if try_read()? {
                return Ok(true);
            }
            self.probe_offset(probe_offset)?;
        }
        Ok(false)
    }

    fn find_readable_offset(&self, excluded: Range<u64>) -> io::Result<u64> {
        (list_probe_offsets(self.file_bytes).into_iter())
            .find(|offset| !excluded.contains(offset) && self.probe_offset(*offset).is_ok())
            .ok_or_else(|| io::Error::from_raw_os_error(libc::EIO))
    }

    fn probe_offset(&self, offset: u64) -> io::Result<()> {
        evict_file(&self.path.into());
        (self.read_exact_at)(&mut [0], offset)
    }
}
