//! The record of how much of the write-ahead log is durable.
//!
//! A power loss keeps any subset of the unsynced sectors, so the segment alone cannot show whether a missing record
//! was synced. The watermark is written after the sync that it describes, so it never overstates.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{IoContext, Result};
use crate::files::{encode_checksummed, write_checksummed};
use crate::open_syncs::track_sync;
use crate::segment::SegmentScan;

pub(super) const FILE_NAME: &str = "watermark";
pub(super) const FILE_VERSION: u32 = 1;

/// A rewrite increments the marker. One that is lower by more than this is a random one of a later segment.
const MAX_MARKER_DISTANCE: u64 = 1 << 32;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Watermark {
    pub marker: u64,
    pub synced_bytes: u64,
}

/// Returns the first region of the scanned segment that has lost synced records.
///
/// Without a `watermark` for that segment, as in the log of an earlier release, every gap between records counts.
pub(super) fn find_lost_range(
    scan: &SegmentScan,
    watermark: Option<Watermark>,
) -> Option<Range<u64>> {
    let first_gap = scan.damaged.first().cloned();
    let Some((watermark, marker)) = watermark.zip(scan.get_marker()) else {
        return first_gap;
    };
    match watermark.marker.wrapping_sub(u64::from_le_bytes(marker)) {
        0 => Some(first_gap.unwrap_or(scan.end_offset..watermark.synced_bytes))
            .filter(|range| range.start < watermark.synced_bytes),
        1..=MAX_MARKER_DISTANCE => Some(0..scan.file_bytes),
        _ => first_gap,
    }
}

/// Is overwritten in place, within one sector.
#[derive(Debug)]
pub(super) struct WatermarkFile {
    path: DiskPath,
    file: Box<dyn DiskFile>,
    is_synced: bool,
}

impl WatermarkFile {
    /// Durably replaces the file in `directory`, which may be on a bad sector.
    pub fn create_file(directory: &DiskPath, watermark: Watermark) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        track_sync(&path, || write_checksummed(&path, FILE_VERSION, &watermark))?;
        Ok(Self {
            file: path.open_file(OpenMode::Write).with_path("open", &path)?,
            path,
            is_synced: true,
        })
    }

    pub fn write_watermark(&mut self, watermark: Watermark) -> Result<()> {
        self.is_synced = false;
        let contents = encode_checksummed(FILE_VERSION, &watermark);
        track_sync(&self.path, || self.file.write_all_at(&contents, 0))
            .with_path("write", &self.path)
    }

    pub fn sync_file(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.is_synced, true) {
            track_sync(&self.path, || self.file.sync_data()).with_path("sync", &self.path)?;
        }
        Ok(())
    }
}
