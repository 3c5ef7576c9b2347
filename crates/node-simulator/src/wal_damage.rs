//! Damage to one record of a write-ahead log.

use std::{ops::Range, path::PathBuf};

use anyhow::Result;
use rand::random_range;
use tracing::info;

use crate::{
    faults::list_record_offsets,
    network::{DATA_DIRECTORY, DISK_BYTES, choose_value, get_disk},
};

#[derive(Clone, Copy, Debug)]
enum Damage {
    InvertedByte,
    Zeros,
    BadSector,
    Truncation,
}

fn get_segment_path() -> PathBuf {
    PathBuf::from(DATA_DIRECTORY).join("wal/wal.segment")
}

/// Returns the bytes of each record that the log of `member` has now.
pub fn list_wal_records(member: usize) -> Vec<Range<u64>> {
    const SIZE_OFFSET: usize = 8;
    let path = get_disk(member).get_path(get_segment_path());
    let content = path.read_file(u64::MAX).unwrap_or_default();
    let get_range = |offset: u64| {
        let size = content
            .get(offset as usize + SIZE_OFFSET..)?
            .first_chunk()?;
        let end = offset + u64::from(u32::from_le_bytes(*size));
        (offset < end && end <= content.len() as u64).then_some(offset..end)
    };
    // The first marker is that of the segment's header.
    let offsets = list_record_offsets(&content).into_iter().skip(1);
    offsets.filter_map(get_range).collect()
}

/// `member` must be stopped.
pub fn damage_wal_record(member: usize, record: Range<u64>) -> Result<()> {
    use Damage::*;
    let (disk, path) = (get_disk(member), get_segment_path());
    let damage = choose_value(&[InvertedByte, Zeros, BadSector, Truncation]);
    info!(member, ?record, "damage to the write-ahead log: {damage:?}");
    let offset = random_range(record.clone());
    match damage {
        InvertedByte => disk.corrupt_range(path, offset..offset + 1),
        BadSector => disk.fail_reads(path, offset..offset + 1),
        Zeros | Truncation => {
            let mut content = disk.get_path(&path).read_file(u64::MAX)?;
            match damage {
                Zeros => content[record.start as usize..record.end as usize].fill(0),
                _ => content.truncate(offset as usize),
            }
            // The temporary copy must fit even during a `FullDisk` fault.
            let capacity_bytes = disk.get_capacity_bytes();
            disk.set_capacity(disk.measure_used_bytes() + DISK_BYTES);
            vatrena_storage::write_atomically(disk.get_path(path), &content)?;
            disk.set_capacity(capacity_bytes);
        }
    }
    Ok(())
}
