//! A run: an immutable file with the sorted postings of a range of heights.
//!
//! ```text
//! name    = FIRST_HEIGHT "-" LAST_HEIGHT "-" TIER ["-" PAGE_COUNT "-" CHECKSUM] ".run"
//! page    = checksum: u32 | posting count: u16 | is last: u8 | posting* | padding
//! posting = [0x00 | partition key: u16] | varint(increase << 2 | index of the first field that differs) | varint(later field)*
//! ```
//!
//! The fields are the key, the height above `FIRST_HEIGHT`, the batch index and the transaction index. Each
//! page starts from zeros, so a lookup is a binary search of the file, and a run takes no memory. Only the
//! last field can have an increase of 0, so no varint is mistaken for the marker of a partition key.
//!
//! A file with the long name is empty. The object store has the pages of such an *evicted* run.

use std::{
    io::ErrorKind,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use crc_fast::crc32_iscsi;
use prost::encoding::{decode_varint, encode_varint};
use vatrena_types::{FeedCursor, Height, PartitionKey, encode};

use super::FeedKey;
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::{
    DirectReader, Result, SealedLog, StorageError, direct_reader::WINDOW_BYTES, error::IoContext,
    files::replace_file, tier::RUN_PART_BYTES, write_atomically,
};

/// Part of each checksum, so a run of another version is corrupt, and is rebuilt.
const FORMAT_VERSION: u32 = 1;
const PAGE_BYTES: usize = 4_096;
const HEADER_BYTES: usize = 7;
/// A partition key, and four varints: of 35, 64, 32 and 32 bits.
const MAX_POSTING_BYTES: usize = 28;
const PARTITION_KEY_MARKER: u8 = 0;
/// A run is synced in steps of this size, so it never holds up the write-ahead log's sync.
const WRITE_STEP_BYTES: usize = 1 << 20;

/// It has a partition key only in the feed of a member, and only if that does not follow from the position.
pub(super) type Posting = (FeedKey, FeedCursor, Option<PartitionKey>);
type Fields = [u64; 4];

#[derive(Debug)]
pub(super) struct Run {
    pub path: DiskPath,
    pub heights: RangeInclusive<Height>,
    /// How often its postings have been merged.
    pub tier: u8,
    page_count: u64,
    /// The store that has the pages, if the run is evicted.
    store: Option<Arc<SealedLog>>,
    /// The file is deleted when its last reader has finished.
    is_merged: AtomicBool,
}

impl Run {
    /// Returns `None` if `path` does not have the name of a run, or names an evicted one and there is no `store`. It
    /// verifies no page.
    pub fn open(path: DiskPath, store: Option<&Arc<SealedLog>>) -> Result<Option<Self>> {
        let parse_name = || {
            let stem = path.file_name()?.to_str()?.strip_suffix(".run")?;
            let (first, last, tier, eviction) = match stem.split('-').collect::<Vec<_>>()[..] {
                [first, last, tier] => (first, last, tier, None),
                [first, last, tier, page_count, _] => (
                    first,
                    last,
                    tier,
                    Some((page_count.parse().ok()?, store?.clone())),
                ),
                _ => return None,
            };
            let heights: RangeInclusive<Height> = first.parse().ok()?..=last.parse().ok()?;
            Some((heights, tier.parse().ok()?, eviction))
        };
        let Some((heights, tier, eviction)) = parse_name() else {
            return Ok(None);
        };
        let (evicted_page_count, store) = eviction.unzip();
        let file_bytes = path.read_metadata().with_path("read", &path)?.size_bytes;
        Ok(Some(Self {
            page_count: (evicted_page_count.unwrap_or(file_bytes.div_ceil(PAGE_BYTES as u64)))
                .max(1),
            path,
            heights,
            tier,
            store,
            is_merged: false.into(),
        }))
    }

    pub fn is_evicted(&self) -> bool {
        self.store.is_some()
    }

    /// Verifies and uploads the pages of a local run, and returns the evicted run that replaces it. Returns `None`
    /// once `is_cancelled`.
    pub fn upload_pages(
        &self,
        store: &Arc<SealedLog>,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<Option<Self>> {
        let file = self.open_file()?;
        let classify_error = |error| self.classify_read_error(0, error);
        let checksum = crate::archive::compute_checksum(&*file).map_err(classify_error)?;
        let (first, last) = (self.heights.start(), self.heights.end());
        let name = format!(
            "{first}-{last}-{}-{}-{checksum:016x}",
            self.tier, self.page_count
        );
        for offset in (0..self.get_size_bytes()).step_by(RUN_PART_BYTES as usize) {
            if is_cancelled() {
                return Ok(None);
            }
            let mut part = vec![0; RUN_PART_BYTES.min(self.get_size_bytes() - offset) as usize];
            file.read_exact_at(&mut part, offset)
                .map_err(classify_error)?;
            for (index, page) in (offset / PAGE_BYTES as u64..).zip(part.chunks(PAGE_BYTES)) {
                self.verify_page(index, page)?;
            }
            store.upload_run_part(&name, offset, part.into())?;
        }
        let path = self.path.get_parent().join(format!("{name}.run"));
        write_atomically(&path, &[])?;
        Self::open(path, Some(store))
    }

    fn open_file(&self) -> Result<Box<dyn DiskFile>> {
        let file = self.path.open_file(OpenMode::Read);
        file.map_err(|error| StorageError::from_failed_read(&self.path, error))
    }

    fn classify_read_error(&self, index: u64, error: std::io::Error) -> StorageError {
        match error.kind() {
            ErrorKind::UnexpectedEof => self.describe_damage(index, "the file is truncated"),
            _ => StorageError::from_failed_read(&self.path, error),
        }
    }

    /// Reads the page at `index` from `file`, or from the store if the run is evicted, and verifies it.
    fn load_page(&self, file: &dyn DiskFile, index: u64) -> Result<[u8; PAGE_BYTES]> {
        let (mut page, offset) = ([0; PAGE_BYTES], index * PAGE_BYTES as u64);
        let Some(store) = &self.store else {
            file.read_exact_at(&mut page, offset)
                .map_err(|error| self.classify_read_error(index, error))?;
            return self.verify_page(index, &page).map(|()| page);
        };
        let name = self.path.file_stem().unwrap_or_default().to_string_lossy();
        let bytes = store
            .read_run_range(&name, offset..offset + PAGE_BYTES as u64)
            .map_err(|error| match error {
                StorageError::Corrupt { reason, .. } => self.describe_damage(index, &reason),
                error => error,
            })?;
        page[..bytes.len()].copy_from_slice(&bytes);
        let result = self.verify_page(index, &page);
        result
            .map(|()| page)
            .inspect_err(|_| store.clear_run_cache())
    }

    /// Durably writes `postings`, which are sorted. The first error among them cancels the file.
    pub fn write_postings(
        directory: &DiskPath,
        heights: RangeInclusive<Height>,
        tier: u8,
        postings: impl Iterator<Item = Result<Posting>>,
    ) -> Result<Self> {
        let mut run = Self {
            path: directory.join(format!("{}-{}-{tier}.run", heights.start(), heights.end())),
            heights,
            tier,
            page_count: 0,
            store: None,
            is_merged: false.into(),
        };
        replace_file(&run.path.clone(), |path| {
            let file = path
                .open_file(OpenMode::Truncate)
                .with_path("create", path)?;
            let mut postings = postings.peekable();
            let mut buffer = Vec::with_capacity(WRITE_STEP_BYTES);
            loop {
                let page_start = buffer.len();
                buffer.resize(page_start + HEADER_BYTES, 0);
                let (mut previous, mut count) = (Fields::default(), 0_u16);
                while buffer.len() + MAX_POSTING_BYTES <= page_start + PAGE_BYTES
                    && let Some(posting) = postings.next()
                {
                    let (key, position, partition_key) = posting?;
                    if let Some(PartitionKey(partition_key)) = partition_key {
                        buffer.push(PARTITION_KEY_MARKER);
                        buffer.extend(partition_key.to_le_bytes());
                    }
                    let fields = run.to_fields(key, position);
                    encode_posting(previous, fields, &mut buffer);
                    (previous, count) = (fields, count + 1);
                }
                let is_last = postings.peek().is_none();
                buffer.resize(page_start + PAGE_BYTES, 0);
                let page = &mut buffer[page_start..];
                page[4..6].copy_from_slice(&count.to_le_bytes());
                page[6] = is_last.into();
                let checksum = run.compute_checksum(run.page_count, page);
                page[..4].copy_from_slice(&checksum);
                run.page_count += 1;
                if is_last || buffer.len() >= WRITE_STEP_BYTES {
                    let offset = run.get_size_bytes() - buffer.len() as u64;
                    file.write_all_at(&buffer, offset)
                        .with_path("write", path)?;
                    file.sync_data().with_path("sync", path)?;
                    buffer.clear();
                }
                if is_last {
                    return Ok(());
                }
            }
        })?;
        Ok(run)
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.page_count * PAGE_BYTES as u64
    }

    pub fn mark_merged(&self) {
        self.is_merged.store(true, Ordering::Relaxed);
    }

    /// Iterates over the postings from `first` on.
    pub fn iter_postings(&self, first: Posting) -> Result<impl Iterator<Item = Result<Posting>>> {
        let file = self.open_file()?;
        // Finds the last page that starts at or before `first`.
        let (mut low, mut high) = (0, self.page_count);
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.read_page(&*file, middle, 1)?.first() <= Some(&first) {
                low = middle;
            } else {
                high = middle;
            }
        }
        let postings = (low..self.page_count).flat_map(move |index| {
            let (postings, error) = match self.read_page(&*file, index, usize::MAX) {
                Ok(postings) => (postings, None),
                Err(error) => (Vec::new(), Some(error)),
            };
            postings.into_iter().map(Ok).chain(error.map(Err))
        });
        Ok(postings.skip_while(move |posting| posting.as_ref().is_ok_and(|&own| own < first)))
    }

    /// Verifies the page at `index`, and decodes its first `max_count` postings.
    fn read_page(&self, file: &dyn DiskFile, index: u64, max_count: usize) -> Result<Vec<Posting>> {
        let page = self.load_page(file, index)?;
        let count = usize::from(u16::from_le_bytes([page[4], page[5]])).min(max_count);
        let (mut input, mut fields) = (&page[HEADER_BYTES..], Fields::default());
        let postings = (0..count).map(|_| {
            let partition_key = decode_partition_key(&mut input);
            decode_posting(&mut fields, &mut input)?;
            self.to_posting(fields, partition_key)
        });
        (postings.collect::<Option<_>>())
            .ok_or_else(|| self.describe_damage(index, "malformed posting"))
    }

    /// Verifies one window of pages on the disk, from `first_index` on. Returns the index that follows
    /// it, or `None` at the end of the file. Of an evicted run, it verifies one random page.
    pub fn scan_pages(&self, first_index: u64, reader: &mut DirectReader) -> Result<Option<u64>> {
        if self.is_evicted() {
            let index = self.path.get_disk().generate_random() % self.page_count;
            return match self
                .open_file()
                .and_then(|file| self.load_page(&*file, index))
            {
                Err(error) if error.is_corruption() => Err(error),
                // The status reports an unavailable store.
                _ => Ok(None),
            };
        }
        let end_index = (first_index + (WINDOW_BYTES / PAGE_BYTES) as u64).min(self.page_count);
        for index in first_index..end_index {
            // After a failure that says nothing about the file, the next pass verifies the page.
            let Ok(page) = reader.read_range(&self.path, index * PAGE_BYTES as u64, PAGE_BYTES)
            else {
                break;
            };
            self.verify_page(
                index,
                &page.ok_or_else(|| self.describe_damage(index, "unreadable"))?,
            )?;
        }
        Ok((end_index < self.page_count).then_some(end_index))
    }

    fn verify_page(&self, index: u64, page: &[u8]) -> Result<()> {
        if page[..4] != self.compute_checksum(index, page) {
            return Err(self.describe_damage(index, "checksum mismatch"));
        }
        if (page[6] == 1) != (index + 1 == self.page_count) {
            return Err(self.describe_damage(index, "the file has the wrong length"));
        }
        Ok(())
    }

    fn describe_damage(&self, index: u64, reason: &str) -> StorageError {
        StorageError::new_corrupt(&self.path, format!("page {index}: {reason}"))
    }

    /// Also covers where the page belongs, so a misplaced page or a renamed file is corrupt.
    fn compute_checksum(&self, index: u64, page: &[u8]) -> [u8; 4] {
        let (first, last) = self.heights.clone().into_inner();
        let content_checksum = crc32_iscsi(&page[4..]);
        crc32_iscsi(&encode(&(
            FORMAT_VERSION,
            first,
            last,
            index,
            content_checksum,
        )))
        .to_le_bytes()
    }

    fn to_fields(&self, FeedKey(key): FeedKey, position: FeedCursor) -> Fields {
        [
            key.into(),
            position.height - *self.heights.start(),
            position.batch_index.into(),
            position.transaction_index.into(),
        ]
    }

    fn to_posting(
        &self,
        [key, height, batch_index, transaction_index]: Fields,
        partition_key: Option<PartitionKey>,
    ) -> Option<Posting> {
        let position = FeedCursor {
            height: self.heights.start().checked_add(height)?,
            batch_index: batch_index.try_into().ok()?,
            transaction_index: transaction_index.try_into().ok()?,
        };
        Some((FeedKey(key.try_into().ok()?), position, partition_key))
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if *self.is_merged.get_mut() {
            // If the file stays, the next start deletes it.
            _ = self.path.remove_file();
        }
    }
}

fn encode_posting(previous: Fields, fields: Fields, output: &mut Vec<u8>) {
    let index = (0..3)
        .find(|&index| fields[index] != previous[index])
        .unwrap_or(3);
    encode_varint(
        (fields[index] - previous[index]) << 2 | index as u64,
        output,
    );
    for &field in &fields[index + 1..] {
        encode_varint(field, output);
    }
}

fn decode_partition_key(input: &mut &[u8]) -> Option<PartitionKey> {
    let [
        PARTITION_KEY_MARKER,
        low_byte,
        high_byte,
        ref remainder @ ..,
    ] = **input
    else {
        return None;
    };
    *input = remainder;
    Some(PartitionKey(u16::from_le_bytes([low_byte, high_byte])))
}

/// Replaces the previous posting in `fields` with the next one.
fn decode_posting(fields: &mut Fields, input: &mut &[u8]) -> Option<()> {
    let prefix = decode_varint(input).ok()?;
    let index = (prefix & 3) as usize;
    fields[index] = fields[index].checked_add(prefix >> 2)?;
    for field in &mut fields[index + 1..] {
        *field = decode_varint(input).ok()?;
    }
    Some(())
}
