//! Selects the segments to archive.

use super::restart_set::RestartSet;
use crate::NodeDirectory;
use crate::disk::DiskPath;
use crate::error::{IoContext, Result};
use crate::migration::is_link;
use crate::segment_store::SegmentStore;

/// A sealed segment that is still in its store's directory.
#[derive(Clone, Debug)]
pub struct SealedSegment {
    pub number: u32,
    pub path: DiskPath,
    pub size_bytes: u64,
}

/// The sealed segments that are not archived, oldest first in each store.
#[derive(Debug)]
pub struct ArchivePlan {
    pub segments: Vec<SealedSegment>,
    /// The number of further segments that stay because a restart would read them.
    pub required_count: usize,
}

/// Selects the segments to archive: neither the newest `keep_count` sealed ones of each store, nor any
/// that a restart would read. The node may be running.
pub fn plan_archive(node: &NodeDirectory, keep_count: usize) -> Result<ArchivePlan> {
    let mut plan = ArchivePlan {
        segments: Vec::new(),
        required_count: 0,
    };
    // A node that has never executed has no results.
    let list_segments = |directory: DiskPath| match directory.try_exists() {
        Ok(false) => Ok(Vec::new()),
        _ => list_sealed_segments(directory, keep_count),
    };
    let stores = node
        .list_log_directories()
        .map(DiskPath::from)
        .map(list_segments);
    for (segments, restart_set) in stores.into_iter().zip(RestartSet::read_directory(node)?) {
        for segment in segments? {
            if restart_set.contains_segment(segment.number) {
                plan.required_count += 1;
            } else {
                plan.segments.push(segment);
            }
        }
    }
    Ok(plan)
}

/// Returns whether a restart would read an archived segment, as after a replay that no snapshot covers yet.
pub fn is_archive_read_at_restart(node: &NodeDirectory) -> Result<bool> {
    let mut archived_numbers = Vec::new();
    for directory in node.list_log_directories() {
        let store = SegmentStore::open_read_only(&directory.into())?;
        let numbers =
            store.read_state(|state| Vec::from_iter(state.iter_copies().map(|(number, _)| number)));
        archived_numbers.push(numbers);
    }
    if archived_numbers.iter().all(Vec::is_empty) {
        return Ok(false);
    }
    let mut stores = archived_numbers
        .into_iter()
        .zip(RestartSet::read_directory(node)?);
    Ok(stores.any(|(numbers, set)| {
        numbers
            .into_iter()
            .any(|number| set.contains_segment(number))
    }))
}

/// Lists the sealed segments of the store in `directory` that are not archived, oldest first,
/// without the newest `keep_count` sealed ones.
pub fn list_sealed_segments(
    directory: impl Into<DiskPath>,
    keep_count: usize,
) -> Result<Vec<SealedSegment>> {
    let store = SegmentStore::open_read_only(&directory.into())?;
    let mut numbers = store.files.list_numbers()?;
    numbers.retain(|&number| !is_link(&store.files.get_path(number)));
    numbers.truncate(numbers.len().saturating_sub(keep_count.saturating_add(1)));
    let describe_segment = |number| {
        let path = store.files.get_path(number);
        let size_bytes = path.read_metadata().with_path("inspect", &path)?.size_bytes;
        Ok(SealedSegment {
            number,
            path,
            size_bytes,
        })
    };
    numbers.into_iter().map(describe_segment).collect()
}
