//! A derived index from (stream, height) to a record's location.
//!
//! Heights are dense within a stream, so an entry's address is computed and nothing is searched.
//! All streams share one sparse file, which one `fdatasync` covers. The pages of the streams with
//! which the index was created are interleaved. Each later stream has a region of its own after them,
//! so adding a stream moves no entry:
//!
//! ```text
//! file  = page 0 of every interleaved stream | page 1 of each | ... | pages of an added stream | ...
//! page  = 204 entries, padded to 4,096 bytes
//! entry = location: 16 bytes | CRC-32C of (format version, stream, height, location)
//! ```
//!
//! New entries stay in memory, visible to readers, until the owner's checkpoint flushes them.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crc_fast::crc32_iscsi;
use parking_lot::Mutex;

use crate::disk::{DiskPath, OpenMode, write_over_bad_sectors};
use crate::error::{IoContext, Result, StorageError};
use crate::file_cache::FileCache;
use crate::files::sync_directory;
use crate::record_log::{Location, Position};

const FORMAT_VERSION: u32 = 1;
pub(crate) const ENTRY_BYTES: usize = 20;
const PAGE_BYTES: u64 = 4096;
pub(crate) const ENTRIES_PER_PAGE: u64 = PAGE_BYTES / ENTRY_BYTES as u64;
/// Per stream and file.
const STREAM_PAGE_COUNT: u64 = 4096;
const HEIGHTS_PER_FILE: u64 = ENTRIES_PER_PAGE * STREAM_PAGE_COUNT;

/// The entry of a record whose location is unknown. No record is at offset 0.
const ERASED: Location = Location {
    position: Position::START,
    length: 0,
    checksum: 0,
};

/// How far from a damaged entry its intact neighbors may be.
const MAX_NEIGHBOR_DISTANCE: usize = 4 * ENTRIES_PER_PAGE as usize;

/// Consecutive damaged entries of one stream.
pub(crate) struct DamagedRange {
    pub heights: RangeInclusive<u64>,
    /// The segments from one intact neighbor to the other, and one more on each side.
    pub segments: RangeInclusive<u32>,
}

/// (stream, height)
pub(crate) type Key = (usize, u64);

/// Encoded entries for consecutive offsets of one file.
struct Run {
    offset: u64,
    bytes: Vec<u8>,
}

#[derive(Debug)]
pub(crate) struct LocationIndex {
    pub(crate) files: FileCache,
    stream_count: AtomicUsize,
    interleaved_count: usize,
    unflushed: Mutex<BTreeMap<Key, Location>>,
}

impl LocationIndex {
    pub(crate) fn new(directory: impl Into<DiskPath>, stream_count: usize) -> Self {
        let directory = &directory.into();
        Self {
            files: FileCache::new(directory, "index"),
            stream_count: stream_count.into(),
            interleaved_count: stream_count,
            unflushed: Mutex::default(),
        }
    }

    /// Adds streams up to `stream_count` to the interleaved ones of [`Self::new`].
    pub(crate) fn set_stream_count(&self, stream_count: usize) {
        self.stream_count.store(stream_count, Relaxed);
    }

    /// Returns the `stream_count` of [`Self::new`], which the owner stores since it defines the layout.
    pub(crate) fn get_interleaved_count(&self) -> usize {
        self.interleaved_count
    }

    pub(crate) fn insert_entry(&self, stream: usize, height: u64, location: Location) {
        assert!(
            stream < self.stream_count.load(Relaxed),
            "stream {stream} is not below {}",
            self.stream_count.load(Relaxed)
        );
        self.unflushed.lock().insert((stream, height), location);
    }

    /// Makes reads of the entry fail like those of a damaged one, although the index remains plausible.
    pub(crate) fn erase_entry(&self, stream: usize, height: u64) {
        self.unflushed.lock().insert((stream, height), ERASED);
    }

    pub(crate) fn get_unflushed_count(&self) -> usize {
        self.unflushed.lock().len()
    }

    pub(crate) fn has_unflushed(&self, stream: usize, last_height: u64) -> bool {
        let unflushed = self.unflushed.lock();
        unflushed
            .range((stream, 0)..=(stream, last_height))
            .next()
            .is_some()
    }

    pub(crate) fn get_unflushed(&self, key: Key) -> Option<Location> {
        self.unflushed.lock().get(&key).copied()
    }

    /// Returns the entry, or [`StorageError::Corrupt`] if it is damaged or was never inserted.
    pub(crate) fn get_entry(&self, stream: usize, height: u64) -> Result<Location> {
        let location = self.read_entry(stream, height)?;
        if location == ERASED {
            let reason = format!("the location for stream {stream}, height {height} is unknown");
            return Err(StorageError::new_corrupt(
                self.files.get_directory(),
                reason,
            ));
        }
        Ok(location)
    }

    fn read_entry(&self, stream: usize, height: u64) -> Result<Location> {
        if let Some(location) = self.get_unflushed((stream, height)) {
            return Ok(location);
        }
        let (number, offset) = self.get_address((stream, height));
        let mut entry = [0; ENTRY_BYTES];
        match self
            .files
            .open_file(number)?
            .read_exact_at(&mut entry, offset)
        {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {}
            Err(cause) => {
                return Err(StorageError::from_failed_read(
                    &self.files.get_path(number),
                    cause,
                ));
            }
            Ok(()) => {}
        }
        decode_stored_entry((stream, height), &entry).ok_or_else(|| {
            let reason =
                format!("the entry for stream {stream}, height {height} fails its checksum");
            StorageError::new_corrupt(&self.files.get_path(number), reason)
        })
    }

    /// Returns the damaged entries around `height`, in a stream that ends at `last_height` and a log that ends
    /// with `last_segment`. Returns `None` if that entry is intact, or an intact neighbor is too far away.
    pub(crate) fn find_damaged_range(
        &self,
        (stream, height): Key,
        last_height: u64,
        last_segment: u32,
    ) -> Option<DamagedRange> {
        if !self
            .get_entry(stream, height)
            .is_err_and(|error| error.is_corruption())
        {
            return None;
        }
        let read_segment = |height| match height {
            0 => Some((height, 0)),
            _ if height > last_height => Some((height, last_segment)),
            _ => Some((
                height,
                self.get_entry(stream, height).ok()?.position.segment,
            )),
        };
        let (lower_height, lower_segment) =
            ((0..height).rev().take(MAX_NEIGHBOR_DISTANCE)).find_map(read_segment)?;
        let (upper_height, upper_segment) =
            ((height + 1..).take(MAX_NEIGHBOR_DISTANCE)).find_map(read_segment)?;
        let first_segment = lower_segment.min(upper_segment).saturating_sub(1);
        Some(DamagedRange {
            heights: lower_height + 1..=upper_height - 1,
            segments: first_segment..=last_segment.min(lower_segment.max(upper_segment) + 1),
        })
    }

    /// Returns false if a file that holds heights `1..=last_height` of `stream` is missing,
    /// truncated or overwritten. It reads the last entry of each file, unless that `may_be_absent`.
    pub(crate) fn is_plausible(
        &self,
        stream: usize,
        last_height: u64,
        may_be_absent: impl Fn(u64) -> bool,
    ) -> Result<bool> {
        let file_ends = (HEIGHTS_PER_FILE - 1..last_height).step_by(HEIGHTS_PER_FILE as usize);
        for height in file_ends.chain((last_height > 0).then_some(last_height)) {
            match self.read_entry(stream, height) {
                Ok(_) => {}
                Err(error) if error.is_corruption() && may_be_absent(height) => {}
                Err(error) if error.is_corruption() => {
                    tracing::warn!(%error, "rebuilding the index from the segments");
                    return Ok(false);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    /// Durably writes the entries of the records before `synced_end`. Calls must not overlap.
    pub(crate) fn flush_entries(&self, synced_end: Position) -> Result<()> {
        let mut entries = self.unflushed.lock().clone();
        entries.retain(|_, location| location.position < synced_end);
        let mut runs_by_file = BTreeMap::<u32, Vec<Run>>::new();
        for (&key, &location) in &entries {
            let (number, offset) = self.get_address(key);
            let runs = runs_by_file.entry(number).or_default();
            let bytes = encode_entry(key, location);
            match runs.last_mut() {
                Some(run) if run.offset + run.bytes.len() as u64 == offset => {
                    run.bytes.extend(bytes)
                }
                _ => runs.push(Run { offset, bytes }),
            }
        }
        for (number, runs) in runs_by_file {
            self.write_runs(number, &runs)?;
        }
        self.unflushed
            .lock()
            .retain(|key, location| entries.get(key) != Some(location));
        Ok(())
    }

    fn write_runs(&self, number: u32, runs: &[Run]) -> Result<()> {
        let path = self.files.get_path(number);
        let is_new = !path.try_exists().with_path("inspect", &path)?;
        let file = path
            .open_file(OpenMode::WriteOrCreate)
            .with_path("open", &path)?;
        for run in runs {
            write_over_bad_sectors(&*file, &run.bytes, run.offset).with_path("write", &path)?;
        }
        file.sync_data().with_path("sync", &path)?;
        if is_new {
            sync_directory(self.files.get_directory())?;
        }
        Ok(())
    }

    /// Frees the pages from that of `first_height` up to the last one that ends by `last_height`. No entry of the
    /// stream up to `last_height` may be needed.
    pub(crate) fn discard_entries(&self, (stream, first_height): Key, last_height: u64) {
        for page in first_height / ENTRIES_PER_PAGE..(last_height + 1) / ENTRIES_PER_PAGE {
            let (number, offset) = self.get_address((stream, page * ENTRIES_PER_PAGE));
            if let Ok(file) = self.files.get_path(number).open_file(OpenMode::Write) {
                file.discard_range(offset..offset + PAGE_BYTES);
            }
        }
    }

    /// Returns the number of the entry's file and its offset there.
    pub(crate) fn get_address(&self, (stream, height): Key) -> (u32, u64) {
        let number = u32::try_from(height / HEIGHTS_PER_FILE).unwrap_or(u32::MAX);
        let stream_page = height % HEIGHTS_PER_FILE / ENTRIES_PER_PAGE;
        let page = if stream < self.interleaved_count {
            stream_page * self.interleaved_count as u64 + stream as u64
        } else {
            stream as u64 * STREAM_PAGE_COUNT + stream_page
        };
        (
            number,
            page * PAGE_BYTES + height % ENTRIES_PER_PAGE * ENTRY_BYTES as u64,
        )
    }
}

pub(crate) fn decode_entry(key: Key, entry: &[u8]) -> Option<Location> {
    decode_stored_entry(key, entry).filter(|location| *location != ERASED)
}

fn decode_stored_entry(key: Key, entry: &[u8]) -> Option<Location> {
    borsh::from_slice(entry.get(..ENTRY_BYTES - 4)?)
        .ok()
        .filter(|location| encode_entry(key, *location) == entry)
}

fn encode_entry((stream, height): Key, location: Location) -> Vec<u8> {
    let covered = borsh::to_vec(&(FORMAT_VERSION, stream as u32, height, location))
        .expect("encoding integers into a vector cannot fail");
    [
        &covered[covered.len() - (ENTRY_BYTES - 4)..],
        &crc32_iscsi(&covered).to_le_bytes(),
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_location(offset: u32) -> Location {
        Location {
            position: Position { segment: 0, offset },
            length: 7,
            checksum: offset,
        }
    }

    #[test]
    fn entries_survive_across_page_and_file_boundaries() {
        let directory = tempfile::tempdir().unwrap();
        let heights = [
            1,
            203,
            204,
            205,
            HEIGHTS_PER_FILE - 1,
            HEIGHTS_PER_FILE,
            HEIGHTS_PER_FILE + 1,
        ];
        let keys: Vec<Key> = (0..3)
            .flat_map(|stream| heights.map(|height| (stream, height)))
            .collect();
        let index = LocationIndex::new(directory.path(), 3);
        for (offset, &(stream, height)) in (0..).zip(&keys) {
            index.insert_entry(stream, height, create_location(offset));
        }
        index
            .flush_entries(Position {
                segment: 1,
                offset: 0,
            })
            .unwrap();
        assert_eq!(index.get_unflushed_count(), 0);

        let index = LocationIndex::new(directory.path(), 3);
        for (offset, &(stream, height)) in (0..).zip(&keys) {
            assert_eq!(
                index.get_entry(stream, height).unwrap(),
                create_location(offset)
            );
        }
        assert!(index.get_entry(0, 2).unwrap_err().is_corruption());
        assert!(index.get_entry(0, u64::MAX).unwrap_err().is_corruption());
        assert!(
            index
                .is_plausible(2, HEIGHTS_PER_FILE + 1, |_| false)
                .unwrap()
        );

        index.files.get_path(0).remove_file().unwrap();
        let index = LocationIndex::new(directory.path(), 3);
        assert!(
            !index
                .is_plausible(2, HEIGHTS_PER_FILE + 1, |_| false)
                .unwrap()
        );
    }

    #[test]
    fn entry_of_an_unsynced_record_is_not_flushed() {
        let directory = tempfile::tempdir().unwrap();
        let index = LocationIndex::new(directory.path(), 1);
        index.insert_entry(0, 1, create_location(100));
        index.insert_entry(0, 2, create_location(200));
        index.flush_entries(create_location(200).position).unwrap();
        assert_eq!(index.get_entry(0, 2).unwrap(), create_location(200));
        assert!(
            LocationIndex::new(directory.path(), 1)
                .get_entry(0, 2)
                .is_err()
        );
    }
}
