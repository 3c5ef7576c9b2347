//! The part of the log that a node lacks because it started from a transferred snapshot.
//!
//! The file is an optimization. Without it the node takes the absent batches for corrupt ones, and
//! executes from height 1.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{BlockHeader, Height};

use crate::disk::DiskPath;
use crate::file_cache::FileCache;
use crate::{
    NodeDirectory, RecordKey, Result, SEGMENT_DIRECTORY, create_directory,
    error::IoContext,
    files::{read_checkpoint, remove_durably, write_checksummed},
};

const FILE_NAME: &str = "gap";
const FORMAT_VERSION: u32 = 1;

/// A block, and the height of each lane in it.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogCursor {
    pub height: Height,
    pub lane_heights: Vec<u64>,
}

impl LogCursor {
    pub fn get_lane_height(&self, lane: usize) -> u64 {
        self.lane_heights.get(lane).copied().unwrap_or(0)
    }

    /// Returns whether the record belongs to this block or an earlier one.
    pub(crate) fn covers_record(&self, key: RecordKey) -> bool {
        match key {
            RecordKey::Header(height) | RecordKey::Results(height) => height <= self.height,
            RecordKey::Batch((lane, height)) => height <= self.get_lane_height(lane.into()),
        }
    }
}

impl From<&BlockHeader> for LogCursor {
    fn from(header: &BlockHeader) -> Self {
        Self {
            height: header.height,
            lane_heights: header.lanes.iter().map(|entry| entry.height).collect(),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LogGap {
    /// The log starts at height 1.
    Absent,
    /// The data directory was empty, and the node has not chosen yet where execution starts.
    Undecided,
    /// The node may lack the headers, batches and results above `filled`, up to and including `base`.
    Open { filled: LogCursor, base: LogCursor },
}

impl LogGap {
    /// Returns the gap of a node that has nothing up to `base`.
    pub fn create_unfilled(base: LogCursor) -> Self {
        let filled = LogCursor {
            height: Height(0),
            lane_heights: vec![0; base.lane_heights.len()],
        };
        Self::Open { filled, base }
    }

    /// Marks the data directory as [`Self::Undecided`] if no store of its log has a segment. An empty
    /// directory proves nothing: it may be a mount point, or left by an interrupted call.
    pub fn mark_if_empty(node: &NodeDirectory) -> Result<()> {
        for directory in node.list_log_directories() {
            if has_segments(&directory)? {
                return Ok(());
            }
        }
        create_directory(&node.get_batches_directory())?;
        Self::Undecided.write_file(&node.get_batches_directory().into())
    }

    /// Reads the gap of the batch store in `directory`.
    pub fn read_file(directory: impl Into<DiskPath>) -> Result<Self> {
        let directory = &directory.into();
        Ok(read_checkpoint(&get_path(directory), FORMAT_VERSION)?.unwrap_or(Self::Absent))
    }

    pub(crate) fn write_file(&self, directory: &DiskPath) -> Result<()> {
        let path = get_path(directory);
        if *self != Self::Absent {
            return write_checksummed(&path, FORMAT_VERSION, self);
        }
        remove_durably(&path)
    }

    /// Returns the height above which the node stores every block, or `None` while that is undecided.
    pub fn get_base_height(&self) -> Option<Height> {
        match self {
            Self::Absent => Some(Height(0)),
            Self::Undecided => None,
            Self::Open { base, .. } => Some(base.height),
        }
    }

    pub fn get_missing_heights(&self) -> Option<RangeInclusive<Height>> {
        match self {
            Self::Open { filled, base } => Some(filled.height + 1..=base.height),
            Self::Absent | Self::Undecided => None,
        }
    }

    pub(crate) fn contains_batch(&self, lane: usize, lane_height: u64) -> bool {
        let is_covered = |cursor: &LogCursor| cursor.lane_heights.get(lane) >= Some(&lane_height);
        matches!(self, Self::Open { filled, base } if !is_covered(filled) && is_covered(base))
    }
}

fn get_path(directory: &DiskPath) -> DiskPath {
    directory.join(FILE_NAME)
}

/// Returns whether the store in `store_directory` has a segment, as it does once it has been opened.
pub fn has_segments(store_directory: impl Into<DiskPath>) -> Result<bool> {
    let store_directory = &store_directory.into();
    let directory = store_directory.join(SEGMENT_DIRECTORY);
    Ok(directory.try_exists().with_path("inspect", &directory)?
        && !FileCache::new(&directory, "segment")
            .list_numbers()?
            .is_empty())
}
