//! Moves sealed segments to another directory and leaves symbolic links in their place.
//!
//! Readers follow the links, so the log stays complete for clients, peers and `audit`. Sealed
//! segments are immutable and each link replaces its file atomically, so the node can keep running.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use crc_fast::{CrcAlgorithm, Digest};

use crate::archive_loss::{get_marker_path, is_archived_segment_lost};
use crate::bad_sector::check_file_readable;
use crate::disk::{DiskPath, OpenMode};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{create_directory, replace_file, replace_shared_file, sync_directory};
use crate::record_log::RecordReader;
use crate::restart_set::RestartSet;
use crate::{NodeDirectory, SEGMENT_DIRECTORY};

/// A file in each store's directory, whose blocks a link takes if the disk is full.
const RESERVE_FILE: &str = "reserve";
/// For the link's target, and for the growth of its directory.
const RESERVE_BYTES: u64 = 64 << 10;
/// Two modifications of a directory within this interval may have the same timestamp.
pub(crate) const TIMESTAMP_GRANULARITY: Duration = Duration::from_secs(2);
const COMPARISON_BUFFER_BYTES: u64 = 1 << 20;
/// Opening all segments in one check could take hours on a network file system.
const MAX_SAMPLED_SEGMENTS: usize = 256;

/// A sealed segment that is still in its store's directory.
#[derive(Clone, Debug)]
pub struct SealedSegment {
    pub number: u32,
    pub path: PathBuf,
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
    let list_segments = |directory: PathBuf| match directory.exists() {
        true => list_sealed_segments(&directory, keep_count),
        false => Ok(Vec::new()),
    };
    let stores = node.list_log_directories().map(list_segments);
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
        let files = RecordReader::new(&directory.join(SEGMENT_DIRECTORY)).files;
        let mut numbers = files.list_numbers()?;
        numbers.retain(|&number| files.get_path(number).is_symlink());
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
pub fn list_sealed_segments(directory: &Path, keep_count: usize) -> Result<Vec<SealedSegment>> {
    let files = RecordReader::new(&directory.join(SEGMENT_DIRECTORY)).files;
    let mut numbers = files.list_numbers()?;
    numbers.truncate(numbers.len().saturating_sub(keep_count.saturating_add(1)));
    let mut segments = Vec::new();
    for number in numbers {
        let path = files.get_path(number);
        let metadata = match path.symlink_metadata() {
            // The running node has removed the link to a lost file.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result.with_path("inspect", &path)?,
        };
        if metadata.is_file() {
            segments.push(SealedSegment {
                number,
                path: path.to_path_buf(),
                size_bytes: metadata.len(),
            });
        }
    }
    Ok(segments)
}

/// Lists the archive directories of the store in `directory` with a segment that cannot be read,
/// each with the error. It blocks for as long as an archive's file system does.
///
/// It probes the newest segment of each, and some older ones from `next_number`, which it advances
/// up to the first failure. An older one that is missing is left to the scan, which repairs it.
pub fn list_unavailable_archives(
    directory: &Path,
    next_number: &mut u32,
) -> Result<Vec<(PathBuf, io::Error)>> {
    let files = RecordReader::new(&directory.join(SEGMENT_DIRECTORY)).files;
    let read_target = |number| read_archive_link(&files.get_path(number), number);
    let (mut newest_targets, mut sample) = (BTreeMap::new(), Vec::new());
    for (number, archive, target) in files.list_numbers()?.into_iter().filter_map(read_target) {
        if number >= *next_number && sample.len() < MAX_SAMPLED_SEGMENTS {
            sample.push((number, archive.clone(), target.clone()));
        }
        newest_targets.insert(archive, target);
    }
    let mut failures: BTreeMap<_, _> = newest_targets
        .into_iter()
        .filter_map(find_archive_error)
        .collect();
    *next_number = match sample.get(MAX_SAMPLED_SEGMENTS - 1) {
        Some((number, ..)) => number + 1,
        None => 0,
    };
    for (number, archive, target) in sample {
        if let Some((archive, error)) = find_archive_error((archive, target))
            && error.kind() != io::ErrorKind::NotFound
        {
            failures.entry(archive).or_insert(error);
            *next_number = number;
            break;
        }
    }
    Ok(failures.into_iter().collect())
}

/// Returns `number`, the archive directory and the target, if the segment at `path` is archived.
fn read_archive_link(path: &Path, number: u32) -> Option<(u32, PathBuf, PathBuf)> {
    let target = fs::read_link(path).ok()?;
    Some((number, target.parent()?.to_owned(), target))
}

fn find_archive_error((archive, target): (PathBuf, PathBuf)) -> Option<(PathBuf, io::Error)> {
    let result = DiskPath::from(target)
        .open_file(OpenMode::Read)
        .and_then(|file| check_file_readable(&*file));
    Some((archive, result.err()?))
}

/// Probes only the newest segment of each archive of a store. It lists the segments only after their
/// directory has changed, so other calls take no time in proportion to the log.
pub struct ArchiveMonitor {
    directory: PathBuf,
    newest_numbers: BTreeSet<u32>,
    /// No segment below this one can become a link.
    first_local_number: u32,
    /// That of `directory` at the last listing, or `None` if a later change could have the same time.
    modified_at: Option<SystemTime>,
}

impl ArchiveMonitor {
    pub fn new(store_directory: &Path) -> Self {
        Self {
            directory: store_directory.join(SEGMENT_DIRECTORY),
            newest_numbers: BTreeSet::new(),
            first_local_number: 0,
            modified_at: None,
        }
    }

    /// Returns and blocks like [`list_unavailable_archives`].
    pub fn list_failures(&mut self) -> Result<Vec<(PathBuf, io::Error)>> {
        let targets = self.update_newest_targets()?.into_iter();
        Ok(targets.filter_map(find_archive_error).collect())
    }

    /// Returns the numbers of the newest segments of each mounted archive, down to the first that it has not
    /// lost. Each access to an archive has the timeout of [`crate::set_archive_timeout`].
    pub fn list_lost_segments(&mut self) -> Result<BTreeSet<u32>> {
        self.update_newest_targets()?;
        let reader = RecordReader::new(&self.directory);
        let is_lost = |number: &u32| is_archived_segment_lost(&reader, *number);
        let mut lost_numbers = BTreeSet::new();
        for newest_number in self.newest_numbers.iter().copied().filter(is_lost) {
            let mut numbers = reader.files.list_numbers()?;
            numbers.retain(|&number| number <= newest_number);
            lost_numbers.extend(numbers.into_iter().rev().take_while(is_lost));
        }
        Ok(lost_numbers)
    }

    /// Returns each archive directory with the target of its newest link.
    fn update_newest_targets(&mut self) -> Result<Vec<(PathBuf, PathBuf)>> {
        let files = RecordReader::new(&self.directory).files;
        let read_target = |number| read_archive_link(&files.get_path(number), number);
        let is_local = |number: &u32| read_target(*number).is_none();
        let metadata = self.directory.metadata();
        let modified_at = (metadata.and_then(|metadata| metadata.modified()).ok())
            .filter(|time| time.elapsed().is_ok_and(|age| age > TIMESTAMP_GRANULARITY));
        let mut numbers = Vec::from_iter(self.newest_numbers.iter().copied());
        let has_lost_link = numbers.iter().any(is_local);
        if has_lost_link || modified_at.is_none() || modified_at != self.modified_at {
            numbers = files.list_numbers()?;
            numbers.retain(|number| {
                has_lost_link
                    || *number >= self.first_local_number
                    || self.newest_numbers.contains(number)
            });
            self.first_local_number = numbers.iter().copied().find(is_local).unwrap_or(0);
            self.modified_at = modified_at;
        }
        let links = numbers.into_iter().filter_map(read_target);
        let newest_links =
            BTreeMap::from_iter(links.map(|(number, archive, target)| (archive, (number, target))));
        self.newest_numbers = newest_links.values().map(|(number, _)| *number).collect();
        Ok((newest_links.into_iter())
            .map(|(archive, (_, target))| (archive, target))
            .collect())
    }
}

/// Measures the segments of a store that are not archived.
pub struct LocalSegmentMeter {
    directory: PathBuf,
    modified_at: Option<SystemTime>,
}

impl LocalSegmentMeter {
    pub fn new(store_directory: &Path) -> Self {
        Self {
            directory: store_directory.join(SEGMENT_DIRECTORY),
            modified_at: None,
        }
    }

    /// Returns their size in bytes, or `None` if no segment was added or archived since the last call.
    pub fn measure_after_change(&mut self) -> io::Result<Option<u64>> {
        let modified_at = self.directory.metadata()?.modified()?;
        if self.modified_at == Some(modified_at) {
            return Ok(None);
        }
        let mut size_bytes = 0;
        for entry in self.directory.read_dir()? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                size_bytes += entry.metadata()?.len();
            }
        }
        self.modified_at = Some(modified_at);
        Ok(Some(size_bytes))
    }
}

/// Fails if the store in `directory` has an archive that is not there, and whose mount point may contain
/// `archive_directory`. New copies would then fill the mount point's own file system, and be hidden by the
/// next mount.
pub fn check_archive_mounted(directory: &Path, archive_directory: &Path) -> Result<()> {
    let files = RecordReader::new(&directory.join(SEGMENT_DIRECTORY)).files;
    let archive_directory = resolve_existing_prefix(archive_directory)?;
    let read_archive = |number| {
        let target = files.get_path(number).read_link().ok()?;
        Some((target.parent()?.to_owned(), number))
    };
    let newest_numbers =
        BTreeMap::from_iter(files.list_numbers()?.into_iter().filter_map(read_archive));
    for (archive, number) in newest_numbers {
        if may_share_mount_point(&archive, &archive_directory)
            && let Err(error) = files.open_file(number)
            && !error.is_corruption()
        {
            return Err(error);
        }
    }
    Ok(())
}

/// Returns whether the longest existing prefix of `archive` contains `path`, on the same device. It accesses
/// only prefixes of `path`, since the file system of `archive` may not answer.
fn may_share_mount_point(archive: &Path, path: &Path) -> bool {
    let Some(common_prefix) = archive.ancestors().find(|prefix| path.starts_with(prefix)) else {
        return false;
    };
    let mut entries = common_prefix.read_dir().into_iter().flatten().flatten();
    let get_device = |path: &Path| {
        path.ancestors()
            .find_map(|prefix| Some(prefix.metadata().ok()?.dev()))
    };
    !entries.any(|entry| archive.starts_with(entry.path()))
        && get_device(path) == get_device(common_prefix)
}

/// Returns the canonical form of `path`, whose last components need not exist.
fn resolve_existing_prefix(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path).with_path("resolve", path)?;
    let resolved = path.ancestors().find_map(|ancestor| {
        let suffix = path.strip_prefix(ancestor).ok()?;
        Some(ancestor.canonicalize().ok()?.join(suffix))
    });
    Ok(resolved.unwrap_or(path))
}

/// Archives `segments` in order, and returns those that stay because they cannot be read, each with the
/// error. A copy without the unreadable bytes could lose records that a later read would get.
pub fn archive_readable_segments<'a>(
    segments: impl IntoIterator<Item = &'a SealedSegment>,
    archive_directory: &Path,
) -> Result<Vec<(&'a SealedSegment, StorageError)>> {
    let mut failures = Vec::new();
    for segment in segments {
        match archive_segment(segment, archive_directory) {
            Err(error) if matches!(&error, StorageError::Corrupt { path, .. } if *path == segment.path) =>
            {
                failures.push((segment, error));
            }
            result => result?,
        }
    }
    Ok(failures)
}

/// Copies `segment` into `archive_directory`, compares the copy, and replaces the segment with a
/// link to it. It can be repeated after a crash or a full disk.
///
/// The copy is named by number and content, so the segments of another node or of an earlier disk
/// never collide with it, and a file of that name with other content is a damaged copy.
pub fn archive_segment(segment: &SealedSegment, archive_directory: &Path) -> Result<()> {
    create_directory(archive_directory)?;
    let archive_directory = archive_directory
        .canonicalize()
        .with_path("resolve", archive_directory)?;
    let checksum = compute_checksum(&segment.path, u64::MAX)
        .map_err(|cause| StorageError::from_failed_read(&segment.path, cause))?;
    let target = archive_directory.join(format!("{:010}-{checksum:016x}.segment", segment.number));
    replace_shared_file(&target.as_path().into(), |temporary_path| {
        let mut source = File::open(&segment.path).with_path("open", &segment.path)?;
        let mut copy = File::create_new(&**temporary_path).with_path("create", temporary_path)?;
        // The lock only keeps `remove_abandoned_copies` away. Without it, the rename may fail.
        _ = copy.try_lock();
        (source.metadata())
            .and_then(|metadata| copy.set_permissions(metadata.permissions()))
            .and_then(|()| io::copy(&mut source, &mut copy))
            .with_path("copy a segment to", temporary_path)?;
        copy.sync_all().with_path("sync", temporary_path)?;
        // The comparison must read the archive's disk, and must not leave the copy in the cache.
        crate::files::evict_file(temporary_path);
        let is_equal = compare_files(&segment.path, temporary_path)?;
        crate::files::evict_file(temporary_path);
        is_equal.then_some(copy).ok_or_else(|| {
            StorageError::new_corrupt(temporary_path, "the copy differs from the segment")
        })
    })?;
    // It may exist already. Without it, only the node's other files show that the archive is mounted.
    _ = File::create_new(get_marker_path(&target));
    let create_link = || {
        replace_file(&segment.path.as_path().into(), |link_path| {
            symlink(&target, &**link_path).with_path("create link", link_path)
        })
    };
    match segment.path.ancestors().nth(2) {
        Some(store_directory) => write_with_reserve(store_directory, create_link),
        None => create_link(),
    }
}

/// Runs `write`, which frees more space than it needs. On a full disk it lends it the store's reserve.
fn write_with_reserve(store_directory: &Path, write: impl Fn() -> Result<()>) -> Result<()> {
    match write() {
        Err(StorageError::DiskFull { .. })
            if fs::remove_file(store_directory.join(RESERVE_FILE)).is_ok() =>
        {
            let result = sync_directory(store_directory).and_then(|()| write());
            create_reserve(store_directory);
            result
        }
        result => result,
    }
}

/// Allocates the space that [`archive_segment`] needs on a full disk. Nothing else depends on it, and a
/// failure is retried when the store is next opened.
pub(crate) fn create_reserve(store_directory: impl Into<DiskPath>) {
    let store_directory = &store_directory.into();
    let path = store_directory.join(RESERVE_FILE);
    if !path
        .read_metadata()
        .is_ok_and(|metadata| metadata.size_bytes == RESERVE_BYTES)
    {
        // A file system that compresses would allocate nothing for zeros.
        let contents: Vec<u8> = rand::random_iter().take(RESERVE_BYTES as usize).collect();
        _ = path
            .open_file(OpenMode::Truncate)
            .and_then(|file| file.write_all_at(&contents, 0));
    }
}

/// Deletes the partial copies that killed runs have left in `archive_directory`, as far as it can.
pub fn remove_abandoned_copies(archive_directory: &Path) {
    for entry in archive_directory.read_dir().into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(|first: char| first.is_ascii_digit())
            && name.contains(".segment.")
            && name.ends_with(".tmp")
            && File::open(entry.path()).is_ok_and(|file| file.try_lock_shared().is_ok())
        {
            _ = fs::remove_file(entry.path());
        }
    }
}

/// Returns whether the first `size_bytes` of the copy to which `link_path` links have the checksum in its name.
pub(crate) fn is_copy_complete(link_path: &Path, size_bytes: u64) -> bool {
    link_path.read_link().is_ok_and(|target| {
        let name = target.file_stem().unwrap_or_default().to_string_lossy();
        compute_checksum(link_path, size_bytes)
            .is_ok_and(|checksum| name.ends_with(&format!("-{checksum:016x}")))
    })
}

fn compute_checksum(path: &Path, max_bytes: u64) -> io::Result<u64> {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    let file = File::open(path)?.take(max_bytes);
    let mut reader = BufReader::with_capacity(COMPARISON_BUFFER_BYTES as usize, file);
    io::copy(&mut reader, &mut digest)?;
    Ok(digest.finalize())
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BatchStore, HeightStore};

    #[test]
    fn a_link_on_a_full_disk_takes_the_space_of_the_reserve() {
        let open_stores: [fn(&Path); 2] = [
            |directory| drop(BatchStore::open(directory, 1).unwrap()),
            |directory| drop(HeightStore::open(directory).unwrap()),
        ];
        for open_store in open_stores {
            let directory = tempfile::tempdir().unwrap();
            open_store(directory.path());
            let measure_used_bytes = || -> u64 {
                let entries = directory.path().read_dir().unwrap();
                (entries.map(|entry| entry.unwrap().metadata().unwrap().len())).sum()
            };
            let capacity_bytes = measure_used_bytes();
            let create_link = || match measure_used_bytes() + 4096 <= capacity_bytes {
                true => Ok(()),
                false => Err(io::ErrorKind::StorageFull.into()).with_path("link", directory.path()),
            };
            write_with_reserve(directory.path(), create_link).unwrap();
            assert_eq!(measure_used_bytes(), capacity_bytes);
        }
    }
}
