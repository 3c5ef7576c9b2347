//! Durable file system operations: directories, locks and atomically replaced files.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::crc32_iscsi;

use crate::archive_timeout::call_with_timeout;
use crate::error::{IoContext, Result, StorageError, is_bad_sector};
use crate::open_syncs::track_sync;

/// Creates `directory` and its missing ancestors, and syncs each new directory entry.
pub fn create_directory(directory: &Path) -> Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    let parent = get_parent(directory);
    create_directory(parent)?;
    fs::create_dir_all(directory).with_path("create directory", directory)?;
    sync_directory(parent)
}

/// Makes the creations, renames and removals in `directory` durable.
pub fn sync_directory(directory: &Path) -> Result<()> {
    File::open(directory)
        .and_then(|file| track_sync(directory, || file.sync_all()))
        .with_path("sync directory", directory)
}

/// Deletes the file at `path` if it exists, and syncs its directory.
pub(crate) fn remove_durably(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        result => result.with_path("delete", path)?,
    }
    sync_directory(get_parent(path))
}

/// Syncs `file` and drops its cached pages, so that the next read shows what is on the disk.
///
/// After a failed sync, Linux keeps the unwritten pages cached and marks them clean. A restarted
/// process would read them as intact records, and its own sync would succeed without writing them.
pub(crate) fn discard_cached_pages(file: &File, path: &Path) -> Result<()> {
    file.sync_data().with_path("sync", path)?;
    evict_pages(file);
    Ok(())
}

/// Advises the kernel to drop the clean cached pages of the file at `path`, if it can be opened.
pub(crate) fn evict_file(path: &Path) {
    let opened_path = path.to_owned();
    _ = call_with_timeout(path, || {
        File::open(opened_path).map(|file| evict_pages(&file))
    });
}

/// Advises the kernel to drop the clean cached pages of `file`.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(crate) fn evict_pages(file: &File) {
    #[cfg(target_os = "linux")]
    {
        use std::os::fd::AsRawFd;
        // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    }
}

/// Replaces the file at `path`. After a crash it has either the old or the new `contents`. Of concurrent
/// writers, the last one wins.
pub fn write_atomically(path: &Path, contents: &[u8]) -> Result<()> {
    replace_shared_file(path, |temporary_path| {
        write_synced(temporary_path, contents)
    })
}

fn write_synced(path: &Path, contents: &[u8]) -> Result<()> {
    let mut file = File::create(path).with_path("create", path)?;
    file.write_all(contents).with_path("write", path)?;
    file.sync_data().with_path("sync", path)
}

/// Has `create` write and sync a temporary file, then durably renames that file to `path`. The caller must
/// be the only writer of `path`, so that the temporary file of a crash is replaced by the next one.
pub(crate) fn replace_file<T>(path: &Path, create: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    let temporary_path = path.with_added_extension("tmp");
    // If removal fails for another reason than absence, so does `create`.
    let _ = fs::remove_file(&temporary_path);
    create_and_rename(temporary_path, path, create)
}

/// Like [`replace_file`], for a `path` that other processes may write: the temporary name is unique.
pub(crate) fn replace_shared_file<T>(
    path: &Path,
    create: impl FnOnce(&Path) -> Result<T>,
) -> Result<T> {
    let extension = format!("{:016x}.tmp", rand::random::<u64>());
    create_and_rename(path.with_added_extension(extension), path, create)
}

fn create_and_rename<T>(
    temporary_path: PathBuf,
    path: &Path,
    create: impl FnOnce(&Path) -> Result<T>,
) -> Result<T> {
    let created = create(&temporary_path).inspect_err(|_| {
        let _ = fs::remove_file(&temporary_path);
    })?;
    fs::rename(&temporary_path, path).with_path("rename a file to", path)?;
    sync_directory(get_parent(path))?;
    Ok(created)
}

/// Atomically writes `version: u32`, the Borsh encoding of `value`, and their CRC-32C. The caller
/// must be the only writer of `path`.
pub fn write_checksummed(path: &Path, version: u32, value: &impl BorshSerialize) -> Result<()> {
    let mut contents = borsh::to_vec(&(version, value)).with_path("encode", path)?;
    contents.extend(crc32_iscsi(&contents).to_le_bytes());
    replace_file(path, |temporary_path| {
        write_synced(temporary_path, &contents)
    })
}

/// Far above any file that a node writes. It bounds the read of a file that a user names.
const MAX_CHECKSUMMED_BYTES: u64 = 256 << 20;

/// Reads a file of [`write_checksummed`]. Returns `None` if it does not exist.
pub fn read_checksummed<T: BorshDeserialize>(path: &Path, version: u32) -> Result<Option<T>> {
    let contents = match crate::read_bounded(path, MAX_CHECKSUMMED_BYTES) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(error) if is_bad_sector(&error) => {
            return Err(StorageError::new_corrupt(path, error.to_string()));
        }
        contents => contents.with_path("read", path)?,
    };
    let (found, encoding) = contents
        .split_last_chunk()
        .filter(|(body, checksum)| crc32_iscsi(body) == u32::from_le_bytes(**checksum))
        .and_then(|(body, _)| body.split_first_chunk())
        .ok_or_else(|| StorageError::new_corrupt(path, "checksum mismatch"))?;
    check_version(path, u32::from_le_bytes(*found), version)?;
    borsh::from_slice(encoding)
        .map(Some)
        .map_err(|error| StorageError::new_corrupt(path, error.to_string()))
}

/// Reads a checkpoint, which is derived data: a corrupt one is reported and treated as missing.
pub(crate) fn read_checkpoint<T: BorshDeserialize>(path: &Path, version: u32) -> Result<Option<T>> {
    match read_checksummed(path, version) {
        Err(error) if error.is_corruption() => {
            tracing::warn!(%error, "ignoring the checkpoint and scanning every segment");
            Ok(None)
        }
        result => result,
    }
}

/// Returns the bytes that the file system of `directory` has free for an ordinary user.
pub(crate) fn measure_free_bytes(directory: &Path) -> std::io::Result<u64> {
    let disk = rustix::fs::statvfs(directory)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// Returns the size up to which a merge in `directory` may write. All validators merge at about the same
/// time, so a merge must not be what fills their disks.
pub(crate) fn measure_merge_limit(directory: &Path) -> std::io::Result<u64> {
    Ok(measure_free_bytes(directory)? / 2)
}

pub(crate) fn check_version(path: &Path, found: u32, expected: u32) -> Result<()> {
    if found == expected {
        return Ok(());
    }
    Err(StorageError::UnsupportedVersion {
        path: path.to_owned(),
        found,
        expected,
    })
}

pub(crate) fn get_parent(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

/// An advisory lock (`flock`) on a directory. It ends on drop or when the process exits.
#[derive(Debug)]
pub struct DirectoryLock(File);

impl DirectoryLock {
    /// Creates `directory` if necessary and locks it against every other reader and writer.
    pub fn acquire_exclusive(directory: &Path) -> Result<Self> {
        create_directory(directory)?;
        Self::acquire_with(directory, File::try_lock)
    }

    /// Locks the existing `directory` against writers.
    pub fn acquire_shared(directory: &Path) -> Result<Self> {
        Self::acquire_with(directory, File::try_lock_shared)
    }

    fn acquire_with(
        directory: &Path,
        try_lock: fn(&File) -> Result<(), TryLockError>,
    ) -> Result<Self> {
        let file = File::open(directory).with_path("open directory", directory)?;
        match try_lock(&file) {
            Ok(()) => Ok(Self(file)),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked {
                path: PathBuf::from(directory),
            }),
            Err(TryLockError::Error(error)) => Err(error).with_path("lock", directory),
        }
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing is not enough: a child process shares the descriptor between fork and exec.
        let _ = self.0.unlock();
    }
}
