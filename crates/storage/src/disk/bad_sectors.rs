//! Access to files whose unreadable pages may count as zeros.

use std::io;

use super::{DiskFile, DiskPath, OpenMode};
use crate::is_bad_sector;
use crate::segment::{PAGE_BYTES, iter_page_parts};

impl DiskPath {
    /// Returns the content of the file, with zeros for each page on a bad sector.
    pub fn read_intact_pages(&self) -> io::Result<Vec<u8>> {
        let file = self.open_file(OpenMode::Read)?;
        let mut contents = vec![0; file.read_metadata()?.size_bytes as usize];
        for (page, offset) in iter_page_parts(&mut contents, 0) {
            match file.read_exact_at(page, offset) {
                Err(error) if is_bad_sector(&error) => page.fill(0),
                result => result?,
            }
        }
        Ok(contents)
    }
}

/// Writes `bytes` at `offset`. A write to part of a page reads that page first, and so fails on a bad sector. Such a
/// page is written whole, with zeros around `bytes`, which can extend the file.
pub(crate) fn write_over_bad_sectors(
    file: &dyn DiskFile,
    bytes: &[u8],
    offset: u64,
) -> io::Result<()> {
    match file.write_all_at(bytes, offset) {
        Err(error) if is_bad_sector(&error) => {}
        result => return result,
    }
    for (part, offset) in iter_page_parts(&mut bytes.to_vec(), offset) {
        let (mut page, index) = ([0; PAGE_BYTES as usize], offset % PAGE_BYTES);
        if (file.read_at(&mut page, offset - index)).is_err_and(|error| is_bad_sector(&error)) {
            page.fill(0);
            page[index as usize..][..part.len()].copy_from_slice(part);
            file.write_all_at(&page, offset - index)?;
        } else {
            file.write_all_at(part, offset)?;
        }
    }
    Ok(())
}
