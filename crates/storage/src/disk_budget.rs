//! The one measurement of a node's disk space, from which every writer derives its limit.

use std::ffi::OsString;
use std::fmt::Debug;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;

use crate::disk::{Disk, DiskFile, DiskPath, FileMetadata, LockMode, OpenMode, SystemDisk};
use crate::node_directory::{
    BATCHES_DIRECTORY, BLOCKS_DIRECTORY, FEED_INDEX_DIRECTORY, LOG_DIRECTORIES, RESULTS_DIRECTORY,
    SEQUENCE_INDEX_DIRECTORY, SNAPSHOT_DIRECTORY,
};
use crate::{RepairPriority, SEGMENT_DIRECTORY};

/// The free space at which payments are refused, unless `min_free_disk_mib` is set: this many
/// bytes, or this fraction of a small budget. It takes what other validators still order.
const DEFAULT_MIN_FREE_BYTES: u64 = 2 << 30;
const DEFAULT_MIN_FREE_DIVISOR: u64 = 10;
/// The directories that grow with payments, beginning with that of the batches.
const GROWING_DIRECTORIES: [&str; 6] = [
    BATCHES_DIRECTORY,
    BLOCKS_DIRECTORY,
    RESULTS_DIRECTORY,
    SEQUENCE_INDEX_DIRECTORY,
    FEED_INDEX_DIRECTORY,
    SNAPSHOT_DIRECTORY,
];
/// The margin covers the rest of a requested block, and other writes.
const MAX_REPAIR_MARGIN_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// Below this, the node refuses payments.
    pub min_free_bytes: u64,
}

impl DiskSpace {
    /// Measures the file system of `path`, with the default `min_free_bytes`.
    pub fn measure_volume(path: &Path) -> io::Result<Self> {
        let volume = rustix::fs::statvfs(path)?;
        let [total_bytes, free_bytes] =
            [volume.f_blocks, volume.f_bavail].map(|count| count.saturating_mul(volume.f_frsize));
        Ok(Self::new(total_bytes, free_bytes, None))
    }

    fn new(total_bytes: u64, free_bytes: u64, min_free_bytes: Option<u64>) -> Self {
        let default_bytes = DEFAULT_MIN_FREE_BYTES.min(total_bytes / DEFAULT_MIN_FREE_DIVISOR);
        Self {
            total_bytes,
            free_bytes,
            min_free_bytes: min_free_bytes.unwrap_or(default_bytes),
        }
    }

    /// Returns the free space above the level at which the node refuses payments.
    pub fn get_usable_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.min_free_bytes)
    }

    /// Returns the space that repairs of `priority` may take.
    pub fn get_repair_bytes(self, priority: RepairPriority) -> u64 {
        let margin_bytes = (self.min_free_bytes / 2).min(MAX_REPAIR_MARGIN_BYTES);
        self.free_bytes.saturating_sub(match priority {
            RepairPriority::Optional => self.min_free_bytes.saturating_mul(2),
            RepairPriority::Index => self.min_free_bytes.saturating_add(margin_bytes),
            RepairPriority::Required => margin_bytes,
        })
    }
}

/// The space of a data directory: that of the volume of its batches, up to a configured size. Clones share it.
///
/// As a [`Disk`], it is the [`SystemDisk`] with no more free space than the budget has left.
#[derive(Clone, Debug)]
pub struct DiskBudget {
    data_directory: PathBuf,
    max_bytes: Option<u64>,
    min_free_bytes: Option<u64>,
    used_bytes: Arc<AtomicU64>,
}

impl DiskBudget {
    pub fn new(data_directory: PathBuf, max_mib: Option<u64>, min_free_mib: Option<u64>) -> Self {
        let budget = Self {
            data_directory,
            max_bytes: max_mib.map(|mib| mib << 20),
            min_free_bytes: min_free_mib.map(|mib| mib << 20),
            used_bytes: Arc::default(),
        };
        budget.refresh_usage();
        budget
    }

    /// Adds up the files of the data directory, if the budget has a configured size.
    pub fn refresh_usage(&self) {
        if self.max_bytes.is_some() {
            let used_bytes = measure_allocated_bytes(&self.data_directory);
            self.used_bytes.store(used_bytes, Relaxed);
        }
    }

    /// Costs one system call. The usage is that of the last [`Self::refresh_usage`].
    pub fn measure_space(&self) -> io::Result<DiskSpace> {
        let volume = DiskSpace::measure_volume(&self.data_directory.join(BATCHES_DIRECTORY))?;
        Ok(DiskSpace::new(
            volume.total_bytes.min(self.max_bytes.unwrap_or(u64::MAX)),
            volume.free_bytes.min(self.get_unused_bytes()),
            self.min_free_bytes,
        ))
    }

    /// Returns each other volume than that of the batches, with the first of its directories that grows with payments.
    /// `min_free_disk_mib` applies to it too, unless that exceeds its size.
    #[expect(clippy::disallowed_methods, reason = "a `Disk` reports no device")]
    pub fn measure_other_volumes(&self) -> Vec<(PathBuf, DiskSpace)> {
        let (mut devices, mut volumes) = (Vec::new(), Vec::new());
        for name in GROWING_DIRECTORIES {
            let path = self.data_directory.join(name);
            // The stores report a file system that fails.
            let Ok(device) = path.metadata().map(|metadata| metadata.dev()) else {
                continue;
            };
            if name != BATCHES_DIRECTORY
                && !devices.contains(&device)
                && let Ok(volume) = DiskSpace::measure_volume(&path)
            {
                let min_free_bytes =
                    (self.min_free_bytes).filter(|&bytes| bytes < volume.total_bytes);
                volumes.push((
                    path,
                    DiskSpace::new(volume.total_bytes, volume.free_bytes, min_free_bytes),
                ));
            }
            devices.push(device);
        }
        volumes
    }

    /// Returns the space by which the log is evicted. It has none free while a separate volume of the headers or the
    /// results nears its limit.
    pub fn measure_eviction_space(&self) -> io::Result<DiskSpace> {
        let mut space = self.measure_space()?;
        for (path, volume) in self.measure_other_volumes() {
            if LOG_DIRECTORIES.iter().any(|name| path.ends_with(name))
                && volume.get_repair_bytes(RepairPriority::Optional) == 0
            {
                space.free_bytes = 0;
            }
        }
        Ok(space)
    }

    /// Returns whether the budget or any volume has less than half of its `min_free_bytes` free.
    pub fn is_exhausted(&self) -> bool {
        let other_volumes = self
            .measure_other_volumes()
            .into_iter()
            .map(|(_, space)| space);
        let mut volumes = other_volumes.chain(self.measure_space());
        volumes.any(|space| space.free_bytes <= space.min_free_bytes / 2)
    }

    /// Returns the space that a backfill or an optional repair may take, or 0 if that is unknown. The old log
    /// must not be what makes the node refuse payments.
    pub fn measure_spare_bytes(&self) -> u64 {
        self.measure_space()
            .map_or(0, |space| space.get_repair_bytes(RepairPriority::Optional))
    }

    /// Returns `path` for a writer that sizes its files by [`DiskPath::measure_free_bytes`].
    pub fn limit_path(&self, path: PathBuf) -> DiskPath {
        DiskPath::new(Arc::new(self.clone()), path)
    }

    fn get_unused_bytes(&self) -> u64 {
        let max_bytes = self.max_bytes.unwrap_or(u64::MAX);
        max_bytes.saturating_sub(self.used_bytes.load(Relaxed))
    }
}

/// Follows symbolic links. A file that cannot be inspected has usually just been deleted, and counts as empty.
#[expect(clippy::disallowed_methods, reason = "a `Disk` reports no allocation")]
fn measure_allocated_bytes(path: &Path) -> u64 {
    const BLOCK_BYTES: u64 = 512;
    match path.metadata() {
        Ok(metadata) if metadata.is_dir() => {
            let entries = path.read_dir().into_iter().flatten().flatten();
            entries
                .map(|entry| measure_allocated_bytes(&entry.path()))
                .sum()
        }
        Ok(metadata) => metadata.blocks() * BLOCK_BYTES,
        Err(_) => 0,
    }
}

impl Disk for DiskBudget {
    fn measure_free_bytes(&self, path: &Path) -> io::Result<u64> {
        let free_bytes = SystemDisk.measure_free_bytes(path)?;
        Ok(free_bytes.min(self.get_unused_bytes()))
    }

    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        SystemDisk.open_file(path, mode)
    }

    fn read_metadata(&self, path: &Path) -> io::Result<FileMetadata> {
        SystemDisk.read_metadata(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<OsString>> {
        SystemDisk.list_directory(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        SystemDisk.create_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        SystemDisk.sync_directory(path)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        SystemDisk.rename_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        SystemDisk.remove_file(path)
    }

    fn lock_directory(
        &self,
        path: &Path,
        mode: LockMode,
    ) -> io::Result<Box<dyn Debug + Send + Sync>> {
        SystemDisk.lock_directory(path, mode)
    }

    fn generate_random(&self) -> u64 {
        SystemDisk.generate_random()
    }

    fn allows_threads(&self) -> bool {
        true
    }
}

/// Measures the segments of a store that are on the local disk.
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

    /// Returns their size in bytes, or `None` if no segment was added or evicted since the last call.
    #[expect(clippy::disallowed_methods, reason = "a disk has no clock")]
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_writer_sees_what_the_budget_has_left() {
        let directory = tempfile::tempdir().unwrap();
        let batches_directory = directory.path().join(BATCHES_DIRECTORY);
        std::fs::create_dir(&batches_directory).unwrap();
        let budget = DiskBudget::new(directory.path().to_owned(), Some(10), None);
        let contents = Vec::from_iter(std::iter::repeat_with(rand::random::<u8>).take(4 << 20));
        std::fs::write(batches_directory.join("file"), contents).unwrap();
        budget.refresh_usage();
        let expected = DiskSpace {
            total_bytes: 10 << 20,
            free_bytes: 6 << 20,
            min_free_bytes: 1 << 20,
        };
        assert_eq!(budget.measure_space().unwrap(), expected);
        let path = budget.limit_path(batches_directory);
        assert_eq!(path.measure_free_bytes().unwrap(), expected.free_bytes);
    }
}
