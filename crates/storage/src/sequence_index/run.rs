//! An immutable file that holds the index entries of a range of heights, sorted by key.
//!
//! Layout: the pages, a Borsh [`Footer`], the footer's length and the footer's CRC-32C.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::crc32_iscsi;

use super::page::{PAGE_BYTES, PageEncoder, decode_page};
use super::{Entry, IndexError, Key, Position};

pub const RUN_EXTENSION: &str = "run";
const FORMAT_VERSION: u16 = 1;
const TRAILER_BYTES: u64 = 8;
/// Bounds the memory of an open run to 128 KiB, whatever its size. Tests use a low bound, so
/// that small runs exercise the binary search between fences.
const MAX_FENCE_COUNT: usize = if cfg!(test) { 4 } else { 8192 };
/// A writer syncs at this interval, so that it never delays another file's sync by a large flush.
const SYNC_INTERVAL_BYTES: usize = 1 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
struct Footer {
    version: u16,
    first_height: u64,
    last_height: u64,
    tier: u8,
    page_count: u64,
    fence_stride: u64,
    /// The first key of every `fence_stride`-th page.
    fences: Vec<Key>,
}

pub struct Run {
    path: PathBuf,
    file: File,
    footer: Footer,
}

impl Run {
    pub fn open(path: PathBuf) -> Result<Self, IndexError> {
        let file = File::open(&path).map_err(IndexError::wrap_io(&path))?;
        match read_footer(&file) {
            Some(footer) => Ok(Self { path, file, footer }),
            None => Err(IndexError::Corrupt { path }),
        }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_heights(&self) -> RangeInclusive<u64> {
        self.footer.first_height..=self.footer.last_height
    }

    /// Returns the number of merges that the entries went through.
    pub fn get_tier(&self) -> u8 {
        self.footer.tier
    }

    pub fn find_position(&self, key: Key) -> Result<Option<Position>, IndexError> {
        let Some(page_index) = self.find_page(key)? else {
            return Ok(None);
        };
        let entries = self.read_page(page_index)?;
        let found = entries.binary_search_by_key(&key, |entry| entry.key);
        Ok(found.ok().map(|index| entries[index].position))
    }

    /// Returns the last page whose first key is at most `key`.
    fn find_page(&self, key: Key) -> Result<Option<u64>, IndexError> {
        let Footer {
            fences,
            fence_stride,
            page_count,
            ..
        } = &self.footer;
        let Some(fence_index) = fences.partition_point(|fence| *fence <= key).checked_sub(1) else {
            return Ok(None);
        };
        let mut low = fence_index as u64 * fence_stride;
        let mut high = (low + fence_stride).min(*page_count);
        while low + 1 < high {
            let middle = low.midpoint(high);
            if self.read_page(middle)?[0].key <= key {
                low = middle;
            } else {
                high = middle;
            }
        }
        Ok(Some(low))
    }

    fn read_page(&self, page_index: u64) -> Result<Vec<Entry>, IndexError> {
        let mut page = [0; PAGE_BYTES];
        let read = self
            .file
            .read_exact_at(&mut page, page_index * PAGE_BYTES as u64);
        read.ok()
            .and_then(|()| decode_page(&page))
            .ok_or_else(|| IndexError::Corrupt {
                path: self.path.clone(),
            })
    }
}

fn read_footer(file: &File) -> Option<Footer> {
    let trailer_offset = file.metadata().ok()?.len().checked_sub(TRAILER_BYTES)?;
    let mut trailer = [0; TRAILER_BYTES as usize];
    file.read_exact_at(&mut trailer, trailer_offset).ok()?;
    let (footer_bytes, checksum): (u32, u32) = borsh::from_slice(&trailer).ok()?;
    if footer_bytes as usize > size_of::<Footer>() + MAX_FENCE_COUNT * size_of::<Key>() {
        return None;
    }
    let footer_offset = trailer_offset.checked_sub(footer_bytes.into())?;
    let mut encoded = vec![0; footer_bytes as usize];
    file.read_exact_at(&mut encoded, footer_offset).ok()?;
    let footer: Footer = borsh::from_slice(&encoded).ok()?;
    let is_valid = crc32_iscsi(&encoded) == checksum
        && footer.version == FORMAT_VERSION
        && footer.page_count.checked_mul(PAGE_BYTES as u64) == Some(footer_offset);
    is_valid.then_some(footer)
}

/// Reads all entries of a run in key order.
pub struct RunCursor<'a> {
    run: &'a Run,
    next_page_index: u64,
    entries: std::vec::IntoIter<Entry>,
}

impl<'a> RunCursor<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self {
            run,
            next_page_index: 0,
            entries: Vec::new().into_iter(),
        }
    }

    pub fn read_entry(&mut self) -> Result<Option<Entry>, IndexError> {
        if self.entries.len() == 0 && self.next_page_index < self.run.footer.page_count {
            self.entries = self.run.read_page(self.next_page_index)?.into_iter();
            self.next_page_index += 1;
        }
        Ok(self.entries.next())
    }
}

/// Writes a run under a temporary name, and renames it when it is complete and synced.
pub struct RunWriter {
    temporary_path: PathBuf,
    file: File,
    encoder: PageEncoder,
    buffer: Vec<u8>,
    footer: Footer,
}

impl RunWriter {
    pub fn create(
        directory: &Path,
        heights: RangeInclusive<u64>,
        tier: u8,
    ) -> Result<Self, IndexError> {
        let (first_height, last_height) = heights.into_inner();
        let temporary_path = directory.join(format!("{first_height:020}-{last_height:020}.tmp"));
        Ok(Self {
            file: File::create(&temporary_path).map_err(IndexError::wrap_io(&temporary_path))?,
            temporary_path,
            encoder: PageEncoder::new(),
            buffer: Vec::with_capacity(SYNC_INTERVAL_BYTES),
            footer: Footer {
                version: FORMAT_VERSION,
                first_height,
                last_height,
                tier,
                page_count: 0,
                fence_stride: 1,
                fences: Vec::new(),
            },
        })
    }

    /// Appends `entry`. Keys must be in ascending order.
    pub fn push_entry(&mut self, entry: Entry) -> Result<(), IndexError> {
        if self.encoder.is_empty() {
            self.start_page(entry.key);
        }
        self.encoder.push_entry(entry);
        if self.encoder.is_full() {
            self.buffer.extend(self.encoder.take_page());
            if self.buffer.len() >= SYNC_INTERVAL_BYTES {
                self.flush_buffer()
                    .map_err(IndexError::wrap_io(&self.temporary_path))?;
            }
        }
        Ok(())
    }

    pub fn finish_run(mut self) -> Result<Run, IndexError> {
        let path = self.temporary_path.with_extension(RUN_EXTENSION);
        self.write_footer()
            .and_then(|()| fs::rename(&self.temporary_path, &path))
            .map_err(IndexError::wrap_io(&self.temporary_path))?;
        Run::open(path)
    }

    fn start_page(&mut self, first_key: Key) {
        let footer = &mut self.footer;
        if footer.page_count.is_multiple_of(footer.fence_stride) {
            if footer.fences.len() == MAX_FENCE_COUNT {
                footer.fences = footer.fences.iter().step_by(2).copied().collect();
                footer.fence_stride *= 2;
            }
            footer.fences.push(first_key);
        }
        footer.page_count += 1;
    }

    fn write_footer(&mut self) -> io::Result<()> {
        if !self.encoder.is_empty() {
            self.buffer.extend(self.encoder.take_page());
        }
        let footer = borsh::to_vec(&self.footer)?;
        self.buffer.extend_from_slice(&footer);
        (footer.len() as u32, crc32_iscsi(&footer)).serialize(&mut self.buffer)?;
        self.flush_buffer()
    }

    fn flush_buffer(&mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer)?;
        self.buffer.clear();
        self.file.sync_data()
    }
}
