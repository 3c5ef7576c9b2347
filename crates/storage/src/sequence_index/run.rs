//! An immutable file that holds the index entries of a range of heights, sorted by key.
//!
//! Its [sections](super::paged_file) are the layers of the [filter], the entries, the
//! Borsh [`Metadata`], and one page with the format version, the metadata's length, whether the run has
//! all sequences, and the salt of the other sections. Versions up to 0.4.0 left the byte before the salt at zero.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use memmap2::MmapMut;
use parking_lot::{Mutex, RwLock};
use vatrena_types::{Day, Height};

use super::filter::{self, LAYER_COUNT, SEGMENT_PAGE_COUNT};
use super::page::decode_page;
use super::paged_file::{
    CHECKSUM_BYTES, GROUP_PAGE_COUNT, NO_SALT, PAGE_BYTES, Page, PagedFile, Repairs, Salt, Section,
};
use super::read_pool::ReadPool;
use super::{Entry, IndexError, Key};
use crate::disk::DiskPath;

pub const RUN_EXTENSION: &str = "run";
pub const FORMAT_VERSION: u16 = 4;
/// The same format, with [`NO_SALT`].
pub const UNSALTED_FORMAT_VERSION: u16 = 3;
pub const METADATA_BYTES_PER_PAGE: usize = PAGE_BYTES - CHECKSUM_BYTES;
/// A search bisects after this many reads, since a member can choose ids whose keys are not uniform.
const MAX_INTERPOLATED_READS: usize = 3;

/// The entries of a run that expire after one day.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct DayCount {
    pub last_day: Day,
    pub entry_count: u64,
    pub id_count: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Metadata {
    pub first_height: Height,
    pub last_height: Height,
    /// The number of merges of equal runs that the entries went through.
    pub tier: u8,
    /// Entries that expired before this day may have been dropped.
    pub first_complete_day: Day,
    pub layer_page_count: u64,
    pub entry_page_count: u64,
    pub fence_stride: u64,
    /// The first key of every `fence_stride`-th page.
    pub fences: Vec<Key>,
    pub day_counts: Vec<DayCount>,
}

impl Metadata {
    fn get_entry_section(&self, salt: Salt) -> Section {
        Section {
            offset: filter::get_layer_section(LAYER_COUNT, self.layer_page_count, salt).offset,
            salt,
            page_count: self.entry_page_count,
        }
    }
}

pub struct Run {
    file: PagedFile,
    metadata: Metadata,
    has_all_sequences: bool,
    sections: Vec<Section>,
    /// A prefix of the segments of all layers.
    filter_segments: RwLock<Vec<MmapMut>>,
}

impl Run {
    /// Reads the metadata, and nothing of the filter.
    pub fn open(path: DiskPath, repairs: Arc<Mutex<Repairs>>) -> Result<Self, IndexError> {
        let file = PagedFile::open(path, repairs)?;
        let read_section_before = |end_offset: u64, page_count, salt| {
            let offset = end_offset.checked_sub(Section::compute_size(page_count));
            let offset = offset.ok_or_else(|| file.report_corruption())?;
            let section = Section {
                offset,
                page_count,
                salt,
            };
            let mut pages = vec![[0; PAGE_BYTES]; page_count as usize];
            file.read_pages(section, 0, &mut pages)?;
            let contents: Vec<_> = pages.iter().map(|page| &page[CHECKSUM_BYTES..]).collect();
            Ok((section, contents.concat()))
        };
        let (trailer_section, trailer) = read_section_before(file.read_size()?, 1, NO_SALT)?;
        let Ok((UNSALTED_FORMAT_VERSION | FORMAT_VERSION, length, has_all_sequences, salt)) =
            <(u16, u32, bool, Salt)>::deserialize(&mut &trailer[..])
        else {
            return Err(file.report_corruption());
        };
        let page_count = u64::from(length).div_ceil(METADATA_BYTES_PER_PAGE as u64);
        let (metadata_section, encoded) =
            read_section_before(trailer_section.offset, page_count, salt)?;
        let metadata = borsh::from_slice::<Metadata>(&encoded[..length as usize])
            .ok()
            .filter(|metadata| {
                metadata.get_entry_section(salt).get_end_offset() == metadata_section.offset
            })
            .ok_or_else(|| file.report_corruption())?;
        let layers = (0..LAYER_COUNT).map(|layer_index| {
            filter::get_layer_section(layer_index, metadata.layer_page_count, salt)
        });
        let other_sections = [
            metadata.get_entry_section(salt),
            metadata_section,
            trailer_section,
        ];
        Ok(Self {
            sections: layers.chain(other_sections).collect(),
            file,
            has_all_sequences: has_all_sequences || metadata.first_complete_day == Day::MIN,
            metadata,
            filter_segments: RwLock::default(),
        })
    }

    pub fn get_path(&self) -> &DiskPath {
        self.file.get_path()
    }

    pub fn get_file(&self) -> (&PagedFile, &[Section]) {
        (&self.file, &self.sections)
    }

    pub fn get_heights(&self) -> RangeInclusive<Height> {
        self.metadata.first_height..=self.metadata.last_height
    }

    pub fn get_metadata(&self) -> &Metadata {
        &self.metadata
    }

    /// Returns `false` if a merge of a version up to 0.4.0 may have dropped the entry of a sequence.
    pub fn has_all_sequences(&self) -> bool {
        self.has_all_sequences
    }

    /// Returns the number of entries that are not expired on `day`.
    pub fn count_entries(&self, day: Day) -> u64 {
        self.iter_counts(day).map(|count| count.entry_count).sum()
    }

    /// Estimates the size of the file without the entries that are expired on `day`.
    pub fn estimate_bytes(&self, day: Day) -> u64 {
        let file_bytes = self
            .sections
            .last()
            .map_or(0, |section| section.get_end_offset());
        let share = self.count_entries(day) as f64 / self.count_entries(Day::MIN).max(1) as f64;
        (file_bytes as f64 * share) as u64
    }

    /// Returns the number of payment ids that are not expired on `day`.
    pub fn count_ids(&self, day: Day) -> u64 {
        self.iter_counts(day).map(|count| count.id_count).sum()
    }

    fn iter_counts(&self, day: Day) -> impl Iterator<Item = &DayCount> {
        (self.metadata.day_counts.iter()).filter(move |count| count.last_day >= day)
    }

    /// Returns those of the payment ids `keys` that pass the loaded part of the filter.
    pub fn select_candidates(&self, keys: &[Key]) -> Vec<Key> {
        let page_count = self.metadata.layer_page_count;
        if page_count == 0 {
            return Vec::new();
        }
        let mut candidates = keys.to_vec();
        filter::retain_candidates(&self.filter_segments.read(), page_count, &mut candidates);
        candidates
    }

    /// Returns the entries with `key`, oldest first. For an id, that usually takes one read.
    pub fn read_entries(&self, key: Key) -> Result<Vec<Entry>, IndexError> {
        let Some((page_index, mut entries)) = self.find_page(key)? else {
            return Ok(Vec::new());
        };
        // Entries with one key can span pages.
        for earlier_index in (0..page_index).rev() {
            if entries[0].key != key {
                break;
            }
            entries.splice(..0, self.read_page(earlier_index)?);
        }
        for later_index in page_index + 1..self.metadata.entry_page_count {
            if entries[entries.len() - 1].key != key {
                break;
            }
            entries.extend(self.read_page(later_index)?);
        }
        entries.retain(|entry| entry.key == key);
        Ok(entries)
    }

    /// Returns the index and the entries of a page whose range of keys includes `key`.
    fn find_page(&self, key: Key) -> Result<Option<(u64, Vec<Entry>)>, IndexError> {
        let (fences, stride) = (&self.metadata.fences, self.metadata.fence_stride);
        let Some(fence_index) = fences.partition_point(|fence| *fence <= key).checked_sub(1) else {
            return Ok(None);
        };
        let start = fence_index as u64 * stride;
        let mut page_indexes = start..(start + stride).min(self.metadata.entry_page_count);
        let mut lower_key = fences[fence_index];
        let mut upper_high = fences
            .get(fence_index + 1)
            .map_or(u64::MAX, |fence| fence.high);
        let mut read_count = 0;
        while !page_indexes.is_empty() {
            let page_count = page_indexes.end - page_indexes.start;
            let offset = if lower_key.is_id() && read_count < MAX_INTERPOLATED_READS {
                let span = u128::from(upper_high - lower_key.high) + 1;
                (u128::from(key.high - lower_key.high) * u128::from(page_count) / span) as u64
            } else {
                page_count / 2
            };
            let page_index = page_indexes.start + offset;
            let entries = self.read_page(page_index)?;
            let (first_key, last_key) = (entries[0].key, entries[entries.len() - 1].key);
            if key < first_key {
                (page_indexes.end, upper_high) = (page_index, first_key.high);
            } else if key > last_key {
                (page_indexes.start, lower_key) = (page_index + 1, last_key);
            } else {
                return Ok(Some((page_index, entries)));
            }
            read_count += 1;
        }
        Ok(None)
    }

    fn read_page(&self, page_index: u64) -> Result<Vec<Entry>, IndexError> {
        let mut pages = [[0; PAGE_BYTES]];
        (self.file).read_pages(self.sections[LAYER_COUNT], page_index, &mut pages)?;
        decode_page(&pages[0]).ok_or_else(|| self.file.report_corruption())
    }

    /// Returns the number of filter pages in memory, of all layers.
    pub fn count_loaded_pages(&self) -> u64 {
        let segments = self.filter_segments.read();
        (segments
            .iter()
            .map(|segment| (segment.len() / PAGE_BYTES) as u64))
        .sum()
    }

    /// Drops the last filter segments until at most `page_count` pages remain.
    pub fn truncate_filter(&self, page_count: u64) {
        while self.count_loaded_pages() > page_count {
            let _unmapped_outside_the_lock = self.filter_segments.write().pop();
        }
    }

    /// Loads the next segment of the filter. Only one thread may load and truncate a run's filter.
    pub fn load_filter_segment(&self, pool: &ReadPool) -> Result<(), IndexError> {
        let (loaded_count, layer_page_count) =
            (self.count_loaded_pages(), self.metadata.layer_page_count);
        let section = self.sections[..LAYER_COUNT][(loaded_count / layer_page_count) as usize];
        let first_index = loaded_count % layer_page_count;
        let page_count = SEGMENT_PAGE_COUNT.min(layer_page_count - first_index);
        let mut segment =
            filter::allocate_segment(page_count).map_err(IndexError::wrap_io(self.get_path()))?;
        let parts = segment
            .as_chunks_mut()
            .0
            .chunks_mut(8 * GROUP_PAGE_COUNT as usize);
        let parts = (first_index..)
            .step_by(8 * GROUP_PAGE_COUNT as usize)
            .zip(parts);
        let results = pool.map_reads(parts.collect(), |(page_index, pages)| {
            self.file.read_pages(section, page_index, pages)
        });
        results.into_iter().collect::<Result<(), _>>()?;
        self.filter_segments.write().push(segment);
        Ok(())
    }
}

/// Reads all entries of a run in key order.
pub struct RunCursor {
    run: Arc<Run>,
    next_page_index: u64,
    pages: std::vec::IntoIter<Page>,
    entries: std::vec::IntoIter<Entry>,
}

impl RunCursor {
    pub fn new(run: Arc<Run>) -> Self {
        Self {
            run,
            next_page_index: 0,
            pages: Default::default(),
            entries: Default::default(),
        }
    }

    pub fn get_run(&self) -> &Arc<Run> {
        &self.run
    }

    #[inline]
    pub fn read_entry(&mut self) -> Result<Option<Entry>, IndexError> {
        if self.entries.len() == 0 {
            self.decode_next_page()?;
        }
        Ok(self.entries.next())
    }

    fn decode_next_page(&mut self) -> Result<(), IndexError> {
        let (file, section) = (&self.run.file, self.run.sections[LAYER_COUNT]);
        if self.pages.len() == 0 {
            let page_count = GROUP_PAGE_COUNT.min(section.page_count - self.next_page_index);
            let mut pages = vec![[0; PAGE_BYTES]; page_count as usize];
            file.read_pages(section, self.next_page_index, &mut pages)?;
            self.next_page_index += page_count;
            self.pages = pages.into_iter();
        }
        if let Some(page) = self.pages.next() {
            let entries = decode_page(&page).ok_or_else(|| file.report_corruption())?;
            self.entries = entries.into_iter();
        }
        Ok(())
    }
}
