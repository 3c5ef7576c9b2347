//! A file of checksummed pages with parity, in which one damaged page per group is repaired in place.
//!
//! The file is a sequence of [`Section`]s, and a section is a sequence of groups. A group is the XOR of
//! its data pages, followed by those pages. A data page starts with a checksum of its other bytes, of
//! its offset and of its section's salt.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use crc_fast::crc32_iscsi;
use parking_lot::Mutex;

use super::IndexError;
use crate::DirectReader;
use crate::disk::{DiskFile, DiskPath, OpenMode};

pub const PAGE_BYTES: usize = 4096;
pub const CHECKSUM_BYTES: usize = 4;
/// Data pages per group. Only the last group of a section has fewer.
pub const GROUP_PAGE_COUNT: u64 = 32;
/// A writer syncs at this interval, so that it never delays another file's sync by a large flush.
const SYNC_INTERVAL_BYTES: usize = 1 << 20;

pub type Page = [u8; PAGE_BYTES];

/// A random value per file. After a lost write, a page has the content of a deleted file, often at the same offset.
pub type Salt = u32;
/// The salt of the files of format version 3, and of the page that states a file's version.
pub const NO_SALT: Salt = 0;

/// Returns the checksum of `page` at the file offset `offset`: a bijection of its CRC-32C.
///
/// A CRC is affine, so the XOR of an odd number of pages has a valid one. That XOR is what a group whose
/// parity page reads as zeros would be repaired to, hence the mixing that is not linear.
fn compute_checksum(page: &Page, offset: u64, salt: Salt) -> [u8; CHECKSUM_BYTES] {
    let mut checksum =
        crc32_iscsi(&page[CHECKSUM_BYTES..]) ^ (offset / PAGE_BYTES as u64) as u32 ^ salt;
    // The finalizer of MurmurHash3.
    checksum = (checksum ^ checksum >> 16).wrapping_mul(0x85eb_ca6b);
    checksum = (checksum ^ checksum >> 13).wrapping_mul(0xc2b2_ae35);
    (checksum ^ checksum >> 16).to_le_bytes()
}

/// Returns the index of the first damaged one of the consecutive data `pages` that start at `offset`.
fn find_damaged_page(pages: &[Page], offset: u64, salt: Salt) -> Option<usize> {
    (pages.iter().zip((offset..).step_by(PAGE_BYTES)))
        .position(|(page, offset)| page[..CHECKSUM_BYTES] != compute_checksum(page, offset, salt))
}

/// Returns the index in `group`, which starts at `offset`, of its first damaged data page.
fn find_damage_in_group(group: &[Page], offset: u64, salt: Salt) -> Option<usize> {
    find_damaged_page(&group[1..], offset + PAGE_BYTES as u64, salt).map(|index| index + 1)
}

fn compute_parity(pages: &[Page]) -> Page {
    let mut parity = [0; PAGE_BYTES];
    for page in pages {
        (parity.iter_mut().zip(page)).for_each(|(target, byte)| *target ^= byte);
    }
    parity
}

/// Returns whether the parity of `group` disagrees with its data pages as it would if one were of another
/// file: in the checksum and in the rest. A flipped bit or a parity page of zeros does not.
fn may_have_foreign_page(group: &[Page]) -> bool {
    let is_zero = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
    let difference = compute_parity(group);
    let (checksum, contents) = difference.split_at(CHECKSUM_BYTES);
    ![&group[0][..], checksum, contents].into_iter().any(is_zero)
}

#[derive(Clone, Copy, Debug)]
pub struct Section {
    /// In bytes from the start of the file.
    pub offset: u64,
    /// Without the parity pages.
    pub page_count: u64,
    pub salt: Salt,
}

impl Section {
    /// Returns the size of a section with `page_count` data pages.
    pub fn compute_size(page_count: u64) -> u64 {
        (page_count.saturating_add(page_count.div_ceil(GROUP_PAGE_COUNT)))
            .saturating_mul(PAGE_BYTES as u64)
    }

    pub fn get_end_offset(self) -> u64 {
        self.offset
            .saturating_add(Self::compute_size(self.page_count))
    }

    pub fn count_groups(self) -> u64 {
        self.page_count.div_ceil(GROUP_PAGE_COUNT)
    }

    fn get_page_offset(self, page_index: u64) -> u64 {
        self.offset + (page_index + page_index / GROUP_PAGE_COUNT + 1) * PAGE_BYTES as u64
    }

    /// Returns the offset of a group, and its number of pages with the parity page.
    fn locate_group(self, group_index: u64) -> (u64, usize) {
        let first_index = group_index * GROUP_PAGE_COUNT;
        let page_count = (self.page_count - first_index).min(GROUP_PAGE_COUNT) + 1;
        (
            self.offset + Self::compute_size(first_index),
            page_count as usize,
        )
    }
}

/// The pages that were restored from their parity since the process started.
#[derive(Clone, Copy, Default)]
pub struct Repairs {
    pub page_count: u64,
    pub last_time_ms: u64,
}

pub struct PagedFile {
    path: DiskPath,
    file: Box<dyn DiskFile>,
    /// Lets the first of several readers of a damaged page repair it.
    repair_lock: Mutex<()>,
    repairs: Arc<Mutex<Repairs>>,
}

impl PagedFile {
    pub fn open(path: DiskPath, repairs: Arc<Mutex<Repairs>>) -> Result<Self, IndexError> {
        let file = path.open_file(OpenMode::Write);
        Ok(Self {
            file: file.map_err(IndexError::wrap_io(&path))?,
            path,
            repair_lock: Mutex::new(()),
            repairs,
        })
    }

    pub fn get_path(&self) -> &DiskPath {
        &self.path
    }

    pub fn read_size(&self) -> Result<u64, IndexError> {
        let metadata = self.file.read_metadata();
        Ok(metadata
            .map_err(IndexError::wrap_io(&self.path))?
            .size_bytes)
    }

    pub fn report_corruption(&self) -> IndexError {
        IndexError::Corrupt {
            path: self.path.to_path_buf(),
        }
    }

    /// Fills `pages` with the data pages of `section` from `first_index`, with one read per group.
    pub fn read_pages(
        &self,
        section: Section,
        first_index: u64,
        mut pages: &mut [Page],
    ) -> Result<(), IndexError> {
        let mut page_index = first_index;
        while !pages.is_empty() {
            let start = (page_index % GROUP_PAGE_COUNT) as usize;
            let count = pages.len().min(GROUP_PAGE_COUNT as usize - start);
            let (part, remainder) = pages.split_at_mut(count);
            let offset = section.get_page_offset(page_index);
            let read_part = |part: &mut [Page]| {
                self.file
                    .read_exact_at(part.as_flattened_mut(), offset)
                    .is_ok()
                    && find_damaged_page(part, offset, section.salt).is_none()
            };
            if !read_part(part) {
                let _guard = self.repair_lock.lock();
                if !read_part(part) {
                    let group = self.repair_group(section, page_index / GROUP_PAGE_COUNT)?;
                    part.copy_from_slice(&group[1 + start..][..count]);
                }
            }
            page_index += count as u64;
            pages = remainder;
        }
        Ok(())
    }

    /// Verifies groups of `section` on the disk, bypassing the page cache, and returns how many it repaired.
    pub fn scan_groups(
        &self,
        section: Section,
        group_indexes: Range<u64>,
        reader: &mut DirectReader,
    ) -> Result<u64, IndexError> {
        let mut repaired_count = 0;
        for group_index in group_indexes {
            let (offset, page_count) = section.locate_group(group_index);
            // After a failure that says nothing about the file, the next pass verifies the group.
            let Ok(bytes) = reader.read_range(&self.path, offset, page_count * PAGE_BYTES) else {
                continue;
            };
            let is_intact = bytes.is_some_and(|bytes| {
                let (group, _) = bytes.as_chunks();
                find_damage_in_group(group, offset, section.salt).is_none()
                    && group[0] == compute_parity(&group[1..])
            });
            // `reader` opens the path, whose file a merge may have deleted or replaced.
            if !is_intact && self.is_at_path() {
                let _guard = self.repair_lock.lock();
                self.repair_group(section, group_index)?;
                repaired_count += 1;
            }
        }
        Ok(repaired_count)
    }

    fn is_at_path(&self) -> bool {
        let metadata = self
            .file
            .read_metadata()
            .ok()
            .zip(self.path.read_metadata().ok());
        metadata.is_some_and(|(open, named)| open.inode == named.inode)
    }

    /// Restores the pages of a group, writes all of them again, and returns them.
    fn repair_group(&self, section: Section, group_index: u64) -> Result<Vec<Page>, IndexError> {
        let (offset, page_count) = section.locate_group(group_index);
        let mut group = vec![[0; PAGE_BYTES]; page_count];
        for (page, page_offset) in group.iter_mut().zip((offset..).step_by(PAGE_BYTES)) {
            // An unreadable page fails its checksum below.
            _ = self.file.read_exact_at(page, page_offset);
        }
        let damaged_index = match find_damage_in_group(&group, offset, section.salt) {
            None if section.salt == NO_SALT && may_have_foreign_page(&group) => {
                return Err(self.report_corruption());
            }
            index => index.unwrap_or(0),
        };
        group[damaged_index].fill(0);
        group[damaged_index] = compute_parity(&group);
        if find_damage_in_group(&group, offset, section.salt).is_some() {
            return Err(self.report_corruption());
        }
        (self.file.write_all_at(group.as_flattened(), offset))
            .and_then(|()| self.file.sync_data())
            .map_err(IndexError::wrap_io(&self.path))?;
        let mut repairs = self.repairs.lock();
        repairs.page_count += 1;
        repairs.last_time_ms = SystemTime::UNIX_EPOCH
            .elapsed()
            .map_or(0, |time| time.as_millis() as u64);
        tracing::warn!(path = %self.path.display(), offset, "repaired a page of the index from its parity");
        Ok(group)
    }
}

/// Writes one section from start to end.
pub struct SectionWriter {
    section: Section,
    /// Whole groups, and then the current one, whose parity page is not computed yet.
    buffer: Vec<Page>,
    buffer_offset: u64,
}

impl SectionWriter {
    pub fn new(offset: u64, salt: Salt) -> Self {
        Self {
            section: Section {
                offset,
                page_count: 0,
                salt,
            },
            buffer: Vec::new(),
            buffer_offset: offset,
        }
    }

    pub fn get_section(&self) -> Section {
        self.section
    }

    /// Appends `page`, whose first [`CHECKSUM_BYTES`] are replaced.
    pub fn push_page(&mut self, file: &dyn DiskFile, mut page: Page) -> io::Result<()> {
        if self.section.page_count.is_multiple_of(GROUP_PAGE_COUNT) {
            if self.buffer.len() * PAGE_BYTES >= SYNC_INTERVAL_BYTES {
                self.flush_buffer(file)?;
                file.sync_data()?;
            }
            self.buffer.push([0; PAGE_BYTES]);
        }
        let offset = self.section.get_page_offset(self.section.page_count);
        let checksum = compute_checksum(&page, offset, self.section.salt);
        page[..CHECKSUM_BYTES].copy_from_slice(&checksum);
        self.buffer.push(page);
        self.section.page_count += 1;
        Ok(())
    }

    /// Writes the buffered pages. Unless they end a group, no page may follow.
    pub fn flush_buffer(&mut self, file: &dyn DiskFile) -> io::Result<()> {
        for group in self.buffer.chunks_mut(GROUP_PAGE_COUNT as usize + 1) {
            group[0] = compute_parity(&group[1..]);
        }
        file.write_all_at(self.buffer.as_flattened(), self.buffer_offset)?;
        self.buffer_offset += (self.buffer.len() * PAGE_BYTES) as u64;
        self.buffer.clear();
        Ok(())
    }
}
