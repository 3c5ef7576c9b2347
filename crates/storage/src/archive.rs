//! Moves sealed segments to another directory and leaves symbolic links in their place.
//!
//! Readers follow the links, so the log stays complete for clients, peers and `audit`. Sealed
//! segments are immutable and each link replaces its file atomically, so the node can keep running.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use crate::SEGMENT_DIRECTORY;
use crate::error::{IoContext, Result, StorageError};
use crate::files::{create_directory, replace_file, sync_directory};
use crate::record_log::RecordReader;

const COMPARISON_BUFFER_BYTES: u64 = 1 << 20;

/// A sealed segment that is still in its store's directory.
#[derive(Clone, Debug)]
pub struct SealedSegment {
    pub path: PathBuf,
    pub size_bytes: u64,
}

/// Lists the sealed segments of the store in `directory` that are not archived, oldest first,
/// without the newest `keep_count` sealed ones.
pub fn list_sealed_segments(directory: &Path, keep_count: usize) -> Result<Vec<SealedSegment>> {
    let files = RecordReader::new(&directory.join(SEGMENT_DIRECTORY)).files;
    let mut numbers = files.list_numbers()?;
    numbers.truncate(numbers.len().saturating_sub(keep_count.saturating_add(1)));
    let mut segments = Vec::new();
    for path in numbers.into_iter().map(|number| files.get_path(number)) {
        let metadata = path.symlink_metadata().with_path("inspect", &path)?;
        if metadata.is_file() {
            segments.push(SealedSegment {
                path,
                size_bytes: metadata.len(),
            });
        }
    }
    Ok(segments)
}

/// Lists the archive directories of the store in `directory` in which the newest archived segment
/// cannot be found. It blocks for as long as an archive's file system does.
pub fn list_unavailable_archives(directory: &Path) -> Result<Vec<PathBuf>> {
    let files = RecordReader::new(&directory.join(SEGMENT_DIRECTORY)).files;
    let targets = (files.list_numbers()?.into_iter())
        .filter_map(|number| fs::read_link(files.get_path(number)).ok());
    let mut newest_targets: BTreeMap<_, _> = targets
        .filter_map(|target| Some((target.parent()?.to_owned(), target)))
        .collect();
    newest_targets.retain(|_, target| !target.exists());
    Ok(newest_targets.into_keys().collect())
}

/// Copies `segment` into `archive_directory`, compares the copy, and replaces the segment with a
/// link to it. It can be repeated after a crash, and never overwrites a file in the archive.
pub fn archive_segment(segment: &SealedSegment, archive_directory: &Path) -> Result<()> {
    create_directory(archive_directory)?;
    let archive_directory = archive_directory
        .canonicalize()
        .with_path("resolve", archive_directory)?;
    let target = archive_directory.join(segment.path.file_name().unwrap_or_default());
    if target
        == segment
            .path
            .canonicalize()
            .with_path("resolve", &segment.path)?
    {
        return Err(StorageError::ArchiveConflict {
            path: segment.path.clone(),
            target,
        });
    }
    if !target.try_exists().with_path("inspect", &target)? {
        replace_file(&target, |temporary_path| {
            fs::copy(&segment.path, temporary_path)
                .with_path("copy a segment to", temporary_path)?;
            File::open(temporary_path)
                .and_then(|file| file.sync_all())
                .with_path("sync", temporary_path)
        })?;
    }
    if !compare_files(&segment.path, &target)? {
        return Err(StorageError::ArchiveConflict {
            path: segment.path.clone(),
            target,
        });
    }
    // An interrupted earlier run may have renamed the copy without syncing the directory.
    sync_directory(&archive_directory)?;
    replace_file(&segment.path, |link_path| {
        symlink(&target, link_path).with_path("create link", link_path)
    })
}

/// Returns true if the files have the same contents.
fn compare_files(left_path: &Path, right_path: &Path) -> Result<bool> {
    let left = File::open(left_path).with_path("open", left_path)?;
    let right = File::open(right_path).with_path("open", right_path)?;
    let read_chunk = |file: &File, path: &Path| {
        let mut chunk = Vec::with_capacity(COMPARISON_BUFFER_BYTES as usize);
        file.take(COMPARISON_BUFFER_BYTES)
            .read_to_end(&mut chunk)
            .with_path("read", path)
            .map(|_| chunk)
    };
    loop {
        let chunk = read_chunk(&left, left_path)?;
        if chunk != read_chunk(&right, right_path)? {
            return Ok(false);
        }
        if chunk.is_empty() {
            return Ok(true);
        }
    }
}
