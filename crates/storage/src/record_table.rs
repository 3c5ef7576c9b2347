//! The record table of a staging file: a second copy of the header of each of its records.
//!
//! ```text
//! table = entry*
//! entry = marker: u64 | offset: u32 | payload length: u32 | checksum of the payload | checksum of these 20 bytes
//! ```
//!
//! A record's entry is durable before its index entry is, so a rebuild finds every intact payload that the lost
//! index had. The table is a file of its own because the end of a staging file may be bytes that a client chose.

use std::collections::BTreeMap;

use crc_fast::crc32_iscsi;

use crate::disk::{DiskPath, OpenMode, write_over_bad_sectors};
use crate::error::{IoContext, Result};
use crate::segment::{Extent, Marker, copy_array, iter_page_parts};
use crate::sync_directory;

const ENTRY_BYTES: usize = 24;

fn encode_entry(marker: Marker, extent: Extent) -> Vec<u8> {
    let fields = (marker, extent.offset as u32, extent.length, extent.checksum);
    let mut entry = vatrena_types::encode(&fields);
    entry.extend(crc32_iscsi(&entry).to_le_bytes());
    entry
}

fn decode_entry(entry: &[u8]) -> Option<(Marker, Extent)> {
    let [offset, length, checksum] =
        [8, 12, 16].map(|index| u32::from_le_bytes(copy_array(entry, index)));
    let (marker, offset) = (copy_array(entry, 0), offset.into());
    let extent = Extent {
        offset,
        length,
        checksum,
    };
    (encode_entry(marker, extent) == entry).then_some((marker, extent))
}

/// Durably appends the entries of `extents` to the table at `path`.
pub(crate) fn append_entries(path: &DiskPath, marker: Marker, extents: &[Extent]) -> Result<()> {
    let entries = extents
        .iter()
        .flat_map(|&extent| encode_entry(marker, extent));
    let file = path
        .open_file(OpenMode::WriteOrCreate)
        .with_path("open", path)?;
    let size_bytes = file.read_metadata().with_path("inspect", path)?.size_bytes;
    let offset = size_bytes.next_multiple_of(ENTRY_BYTES as u64);
    write_over_bad_sectors(&*file, &Vec::from_iter(entries), offset).with_path("write", path)?;
    file.sync_data().with_path("sync", path)?;
    match size_bytes {
        0 => sync_directory(path.get_parent()),
        _ => Ok(()),
    }
}

/// The intact entries of one table. Some may be stale, so a reader verifies each payload.
#[derive(Default)]
pub(crate) struct RecordTable {
    extents: BTreeMap<(Marker, u64), Extent>,
    /// That of the newest entry.
    pub marker: Option<Marker>,
}

impl RecordTable {
    /// The table is redundant, so any part that cannot be read is skipped.
    pub fn read_file(path: &DiskPath) -> Self {
        let mut table = Self::default();
        let Ok(file) = path.open_file(OpenMode::Read) else {
            return table;
        };
        let size_bytes = file
            .read_metadata()
            .map_or(0, |metadata| metadata.size_bytes);
        let mut contents = vec![0; size_bytes as usize];
        for (part, offset) in iter_page_parts(&mut contents, 0) {
            _ = file.read_exact_at(part, offset);
        }
        for (marker, extent) in contents.chunks_exact(ENTRY_BYTES).filter_map(decode_entry) {
            table.marker = Some(marker);
            table.extents.insert((marker, extent.offset), extent);
        }
        table
    }

    /// Returns the offsets of the records with `marker`, in ascending order.
    pub fn list_offsets(&self, marker: Marker) -> Vec<u32> {
        let extents = self.extents.range((marker, 0)..=(marker, u64::MAX));
        extents.map(|(&(_, offset), _)| offset as u32).collect()
    }

    /// Returns the first record with `marker` at or after `offset`.
    pub fn find_extent(&self, marker: Marker, offset: u64) -> Option<Extent> {
        let mut extents = self.extents.range((marker, offset)..=(marker, u64::MAX));
        extents.next().map(|(_, &extent)| extent)
    }
}
