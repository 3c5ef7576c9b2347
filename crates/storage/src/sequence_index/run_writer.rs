//! Writes a [run](super::run) under a temporary name, and renames it when it is complete and synced.

use std::io;
use std::ops::RangeInclusive;

use vatrena_types::{Day, Height};

use super::filter::{self, FilterWriter, LAYER_COUNT};
use super::page::PageEncoder;
use super::paged_file::{CHECKSUM_BYTES, NO_SALT, PAGE_BYTES, Salt, SectionWriter};
use super::run::{
    DayCount, FORMAT_VERSION, METADATA_BYTES_PER_PAGE, Metadata, RUN_EXTENSION,
    UNSALTED_FORMAT_VERSION,
};
use super::{Entry, IndexError, Key};
use crate::disk::{DiskFile, DiskPath, OpenMode};

pub(super) const TEMPORARY_EXTENSION: &str = "tmp";
/// Bounds the memory of a run's fences to 8 MiB. Tests use a low bound, so that small runs exercise the
/// search between fences.
const MAX_FENCE_COUNT: usize = if cfg!(test) { 4 } else { 1 << 19 };

/// What is known about a run before its entries.
pub struct RunHeader {
    pub heights: RangeInclusive<Height>,
    pub tier: u8,
    /// An upper bound on the number of entries that will have a payment id as their key.
    pub id_count: u64,
    /// The run lacks no entry whose `last_day` is this day or later.
    pub first_complete_day: Day,
}

pub struct RunWriter {
    temporary_path: DiskPath,
    file: Box<dyn DiskFile>,
    filter: FilterWriter,
    encoder: PageEncoder,
    pages: SectionWriter,
    metadata: Metadata,
    /// Tests clear it to write a run of release 0.4.0.
    pub(super) has_all_sequences: bool,
    /// The numbers of entries and of ids, indexed by `last_day`.
    day_counts: Vec<(u64, u64)>,
}

impl RunWriter {
    /// Starts a run without a salt.
    pub fn create(directory: impl Into<DiskPath>, header: RunHeader) -> Result<Self, IndexError> {
        Self::create_with_salt(&directory.into(), header, NO_SALT)
    }

    pub(super) fn create_with_salt(
        directory: &DiskPath,
        header: RunHeader,
        salt: Salt,
    ) -> Result<Self, IndexError> {
        let (first_height, last_height) = header.heights.into_inner();
        let name = format!("{first_height:020}-{last_height:020}.{TEMPORARY_EXTENSION}");
        let temporary_path = directory.join(name);
        let layer_page_count = filter::count_layer_pages(header.id_count);
        Ok(Self {
            file: temporary_path
                .open_file(OpenMode::Truncate)
                .map_err(IndexError::wrap_io(&temporary_path))?,
            temporary_path,
            filter: FilterWriter::new(layer_page_count, salt),
            encoder: PageEncoder::new(),
            pages: SectionWriter::new(
                filter::get_layer_section(LAYER_COUNT, layer_page_count, salt).offset,
                salt,
            ),
            metadata: Metadata {
                first_height,
                last_height,
                tier: header.tier,
                first_complete_day: header.first_complete_day,
                layer_page_count,
                entry_page_count: 0,
                fence_stride: 1,
                fences: Vec::new(),
                day_counts: Vec::new(),
            },
            has_all_sequences: true,
            day_counts: vec![(0, 0); 1 << u16::BITS],
        })
    }

    /// Appends `entry`. Entries must be in ascending order.
    #[inline]
    pub fn push_entry(&mut self, entry: Entry) -> Result<(), IndexError> {
        self.write_entry(entry)
            .map_err(IndexError::wrap_io(&self.temporary_path))
    }

    /// Returns the path of the run. It replaces a run with the same heights.
    pub fn finish_run(self) -> Result<DiskPath, IndexError> {
        self.finish_file(RUN_EXTENSION)
    }

    /// Like [`Self::finish_run`], for a run that is no part of the index. The next start deletes it.
    pub(super) fn finish_temporary_run(self) -> Result<DiskPath, IndexError> {
        self.finish_file(&format!("sequences.{TEMPORARY_EXTENSION}"))
    }

    fn finish_file(mut self, extension: &str) -> Result<DiskPath, IndexError> {
        let path = self.temporary_path.with_extension(extension);
        self.write_remainder()
            .and_then(|()| self.temporary_path.rename_file(&path))
            .and_then(|()| path.get_disk().sync_directory(&path.get_parent()))
            .map_err(IndexError::wrap_io(&self.temporary_path))?;
        Ok(path)
    }

    pub(super) fn abandon_run(self) -> Result<(), IndexError> {
        super::remove_file(&self.temporary_path)
    }

    #[inline]
    fn write_entry(&mut self, entry: Entry) -> io::Result<()> {
        let (entry_count, id_count) = &mut self.day_counts[usize::from(entry.last_day.0)];
        *entry_count += 1;
        if entry.key.is_id() {
            *id_count += 1;
            self.filter.push_key(&*self.file, entry.key)?;
        }
        if self.encoder.is_empty() {
            self.start_page(entry.key);
        }
        self.encoder.push_entry(entry);
        if self.encoder.is_full() {
            self.pages
                .push_page(&*self.file, self.encoder.take_page())?;
        }
        Ok(())
    }

    fn start_page(&mut self, first_key: Key) {
        let metadata = &mut self.metadata;
        if metadata
            .entry_page_count
            .is_multiple_of(metadata.fence_stride)
        {
            if metadata.fences.len() == MAX_FENCE_COUNT {
                metadata.fences = metadata.fences.iter().step_by(2).copied().collect();
                metadata.fence_stride *= 2;
            }
            metadata.fences.push(first_key);
        }
        metadata.entry_page_count += 1;
    }

    fn write_remainder(&mut self) -> io::Result<()> {
        self.filter.finish_filter(&*self.file)?;
        if !self.encoder.is_empty() {
            self.pages
                .push_page(&*self.file, self.encoder.take_page())?;
        }
        self.pages.flush_buffer(&*self.file)?;
        self.metadata.day_counts = (self.day_counts.iter().zip(0..=u16::MAX))
            .filter(|((entry_count, _), _)| *entry_count > 0)
            .map(|(&(entry_count, id_count), day)| DayCount {
                last_day: Day(day),
                entry_count,
                id_count,
            })
            .collect();
        let metadata = borsh::to_vec(&self.metadata)?;
        let salt = self.pages.get_section().salt;
        let trailer = borsh::to_vec(&(
            if salt == NO_SALT {
                UNSALTED_FORMAT_VERSION
            } else {
                FORMAT_VERSION
            },
            metadata.len() as u32,
            self.has_all_sequences,
            salt,
        ))?;
        let mut offset = self.pages.get_section().get_end_offset();
        for (contents, salt) in [(metadata, salt), (trailer, NO_SALT)] {
            let mut writer = SectionWriter::new(offset, salt);
            for part in contents.chunks(METADATA_BYTES_PER_PAGE) {
                let mut page = [0; PAGE_BYTES];
                page[CHECKSUM_BYTES..][..part.len()].copy_from_slice(part);
                writer.push_page(&*self.file, page)?;
            }
            writer.flush_buffer(&*self.file)?;
            offset = writer.get_section().get_end_offset();
        }
        self.file.sync_data()
    }
}
