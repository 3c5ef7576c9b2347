//! The content of one file: what a read returns, and what is durable.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::Arc,
};

use rand::RngExt as _;
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

pub(super) const PAGE_BYTES: u64 = 4_096;
/// The unit that the device writes atomically.
const SECTOR_BYTES: usize = 512;

type Page = Arc<[u8; PAGE_BYTES as usize]>;

#[derive(Clone, Default)]
pub(super) struct Content {
    pub size_bytes: u64,
    /// By page index. An absent page reads as zeros.
    pages: BTreeMap<u64, Page>,
    synced_size_bytes: u64,
    /// The durable version of each page that has changed since the last sync.
    synced_pages: BTreeMap<u64, Option<Page>>,
    pub unreadable_pages: BTreeSet<u64>,
}

/// Splits `range` into the index of each page, and the range within that page.
fn split_range(range: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let indexes = range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES);
    let parts = indexes.map(move |index| {
        let start = range.start.saturating_sub(index * PAGE_BYTES);
        let end = PAGE_BYTES.min(range.end - index * PAGE_BYTES);
        (index, start as usize..end as usize)
    });
    parts.filter(|(_, part)| !part.is_empty())
}

fn create_page() -> Page {
    Arc::new([0; PAGE_BYTES as usize])
}

impl Content {
    pub fn get_allocated_bytes(&self) -> u64 {
        self.pages.len() as u64 * PAGE_BYTES
    }

    pub fn read_bytes(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let end = self.size_bytes.min(offset + buffer.len() as u64);
        let mut read_bytes = 0;
        for (index, part) in split_range(offset..end.max(offset)) {
            if self.unreadable_pages.contains(&index) {
                return match read_bytes {
                    0 => Err(Errno::IO.into()),
                    _ => Ok(read_bytes),
                };
            }
            let destination = &mut buffer[read_bytes..][..part.len()];
            read_bytes += part.len();
            match self.pages.get(&index) {
                Some(page) => destination.copy_from_slice(&page[part]),
                None => destination.fill(0),
            }
        }
        Ok(read_bytes)
    }

    /// If the new pages exceed `free_bytes`, it writes a prefix and fails.
    ///
    /// A write to part of a page reads that page first, so it fails for an unreadable one among `uncached_pages`.
    pub fn write_bytes(
        &mut self,
        mut bytes: &[u8],
        offset: u64,
        mut free_bytes: u64,
        uncached_pages: &BTreeSet<u64>,
    ) -> io::Result<()> {
        for (index, part) in split_range(offset..offset + bytes.len() as u64) {
            let is_bad = uncached_pages.contains(&index) && self.unreadable_pages.contains(&index);
            if is_bad && part.len() < PAGE_BYTES as usize {
                return Err(Errno::IO.into());
            }
            if !self.pages.contains_key(&index) {
                free_bytes = free_bytes.checked_sub(PAGE_BYTES).ok_or(Errno::NOSPC)?;
            }
            self.size_bytes = self.size_bytes.max(index * PAGE_BYTES + part.end as u64);
            let source;
            (source, bytes) = bytes.split_at(part.len());
            self.modify_page(index)[part].copy_from_slice(source);
        }
        Ok(())
    }

    fn modify_page(&mut self, index: u64) -> &mut [u8] {
        self.unreadable_pages.remove(&index);
        let synced_page = self.synced_pages.entry(index);
        synced_page.or_insert_with(|| self.pages.get(&index).cloned());
        Arc::make_mut(self.pages.entry(index).or_insert_with(create_page)).as_mut_slice()
    }

    pub fn set_size(&mut self, size_bytes: u64) {
        let truncated_pages = self.pages.range(size_bytes / PAGE_BYTES..);
        for index in Vec::from_iter(truncated_pages.map(|(&index, _)| index)) {
            let kept_bytes = size_bytes.saturating_sub(index * PAGE_BYTES);
            self.modify_page(index)[kept_bytes as usize..].fill(0);
            if kept_bytes == 0 {
                self.pages.remove(&index);
            }
        }
        self.size_bytes = size_bytes;
    }

    pub fn sync_pages(&mut self) {
        self.synced_size_bytes = self.size_bytes;
        self.synced_pages.clear();
    }

    /// Keeps none, all, a prefix or a subset of the unsynced sectors. Returns whether it lost any.
    pub fn lose_unsynced_sectors(&mut self, random: &mut ChaCha8Rng) -> bool {
        let sectors_per_page = PAGE_BYTES as usize / SECTOR_BYTES;
        let sector_count = self.synced_pages.len() * sectors_per_page;
        let sizes = [self.synced_size_bytes, self.size_bytes];
        let torn_size_bytes = random.random_range(sizes[0].min(sizes[1])..=sizes[1]);
        let any_size_bytes = [sizes[0], sizes[1], torn_size_bytes][random.random_range(0..3)];
        let (prefix_count, keep_probability, size_bytes) = match random.random_range(0..4) {
            0 => (0, 0.0, sizes[0]),
            1 => (sector_count, 1.0, sizes[1]),
            2 => (random.random_range(0..=sector_count), 1.0, any_size_bytes),
            _ => (sector_count, 0.5, any_size_bytes),
        };
        let mut has_lost_data = size_bytes != self.size_bytes;
        let synced_pages = std::mem::take(&mut self.synced_pages);
        for (ordinal, (index, synced_page)) in synced_pages.into_iter().enumerate() {
            let synced_page = synced_page.unwrap_or_else(create_page);
            let page = Arc::make_mut(self.pages.entry(index).or_insert_with(create_page));
            let sectors = page
                .chunks_mut(SECTOR_BYTES)
                .zip(synced_page.chunks(SECTOR_BYTES));
            for (number, (sector, synced_sector)) in (ordinal * sectors_per_page..).zip(sectors) {
                if number >= prefix_count || !random.random_bool(keep_probability) {
                    has_lost_data |= sector != synced_sector;
                    sector.copy_from_slice(synced_sector);
                }
            }
        }
        if has_lost_data {
            self.set_size(size_bytes);
        }
        self.pages.split_off(&size_bytes.div_ceil(PAGE_BYTES));
        self.sync_pages();
        has_lost_data
    }

    pub fn invert_bytes(&mut self, range: Range<u64>) {
        let end = range.end.min(self.size_bytes).max(range.start);
        for (index, part) in split_range(range.start..end) {
            let page = self.pages.entry(index).or_insert_with(create_page);
            let synced_page = self.synced_pages.get_mut(&index).and_then(Option::as_mut);
            for page in synced_page.into_iter().chain([page]) {
                let bytes = &mut Arc::make_mut(page)[part.clone()];
                bytes.iter_mut().for_each(|byte| *byte = !*byte);
            }
        }
    }

    pub fn mark_unreadable(&mut self, range: Range<u64>) {
        let end = range.end.min(self.size_bytes).max(range.start);
        let indexes = split_range(range.start..end).map(|(index, _)| index);
        self.unreadable_pages.extend(indexes);
    }

    /// Returns each page's range up to its last nonzero byte.
    pub fn list_written_ranges(&self) -> Vec<Range<u64>> {
        let find_range = |(index, page): (&u64, &Page)| {
            let last_offset = page.iter().rposition(|&byte| byte != 0)? as u64;
            Some(index * PAGE_BYTES..index * PAGE_BYTES + last_offset + 1)
        };
        self.pages.iter().filter_map(find_range).collect()
    }
}
