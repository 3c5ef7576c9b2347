//! Durable file system operations: directories, locks and atomically replaced files.

use std::fmt::Debug;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::crc32_iscsi;

use crate::disk::{DiskFile, DiskPath, LockMode, OpenMode};
use crate::error::{IoContext, Result, StorageError, is_bad_sector};
use crate::open_syncs::track_sync;

/// Creates `directory` and its missing ancestors, and syncs each new directory entry.
pub fn create_directory(directory: impl Into<DiskPath>) -> Result<()> {
    let directory = &directory.into();
    let is_directory = || {
        directory
            .read_metadata()
            .is_ok_and(|metadata| metadata.is_directory)
    };
    if is_directory() {
        return Ok(());
    }
    let parent = directory.get_parent();
    if parent != *directory {
        create_directory(&parent)?;
    }
    match directory.get_disk().create_directory(directory) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && is_directory() => {}
        result => result.with_path("create directory", directory)?,
    }
    sync_directory(parent)
}

/// Makes the creations, renames and removals in `directory` durable.
pub fn sync_directory(directory: impl Into<DiskPath>) -> Result<()> {
    let directory = &directory.into();
    track_sync(directory, || directory.get_disk().sync_directory(directory))
        .with_path("sync directory", directory)
}

/// Makes the names on the path to `directory` durable, which a killed process may have created without a sync.
/// That process cannot have written to an ancestor that this one cannot open.
pub(crate) fn sync_ancestors(directory: &DiskPath) {
    for path in directory.ancestors() {
        _ = sync_directory(directory.replace_path(path).get_parent());
    }
}

/// Deletes the file at `path` if it exists, and syncs its directory.
pub(crate) fn remove_durably(path: &DiskPath) -> Result<()> {
    path.remove_file().with_path("delete", path)?;
    sync_directory(path.get_parent())
}

/// Syncs `file` and drops its cached pages, so that the next read shows what is on the disk.
///
/// After a failed sync, Linux keeps the unwritten pages cached and marks them clean. A restarted
/// process would read them as intact records, and its own sync would succeed without writing them.
pub(crate) fn discard_cached_pages(file: &dyn DiskFile, path: &Path) -> Result<()> {
    file.sync_data().with_path("sync", path)?;
    file.evict_pages();
    Ok(())
}

/// Advises the kernel to drop the clean cached pages of the file at `path`, if it can be opened.
pub(crate) fn evict_file(path: &DiskPath) {
    _ = path
        .open_file(OpenMode::Read)
        .map(|file| file.evict_pages());
}

/// Replaces the file at `path`. After a crash it has either the old or the new `contents`. Of concurrent
/// writers, the last one wins.
pub fn write_atomically(path: impl Into<DiskPath>, contents: &[u8]) -> Result<()> {
    let path = &path.into();
    replace_shared_file(path, |temporary_path| {
        write_synced(temporary_path, contents)
    })
}

fn write_synced(path: &DiskPath, contents: &[u8]) -> Result<()> {
    let file = path
        .open_file(OpenMode::Truncate)
        .with_path("create", path)?;
    file.write_all_at(contents, 0).with_path("write", path)?;
    file.sync_data().with_path("sync", path)
}

/// Has `create` write and sync a temporary file, then durably renames that file to `path`. The caller must
/// be the only writer of `path`, so that the temporary file of a crash is replaced by the next one.
pub(crate) fn replace_file<T>(
    path: &DiskPath,
    create: impl FnOnce(&DiskPath) -> Result<T>,
) -> Result<T> {
    let temporary_path = path.with_added_extension("tmp");
    // If removal fails for another reason than absence, so does `create`.
    let _ = temporary_path.remove_file();
    create_and_rename(temporary_path, path, create)
}

/// Like [`replace_file`], for a `path` that other processes may write: the temporary name is unique.
fn replace_shared_file<T>(
    path: &DiskPath,
    create: impl FnOnce(&DiskPath) -> Result<T>,
) -> Result<T> {
    let extension = format!("{:016x}.tmp", path.get_disk().generate_random());
    create_and_rename(path.with_added_extension(extension), path, create)
}

fn create_and_rename<T>(
    temporary_path: DiskPath,
    path: &DiskPath,
    create: impl FnOnce(&DiskPath) -> Result<T>,
) -> Result<T> {
    let created = create(&temporary_path).inspect_err(|_| {
        let _ = temporary_path.remove_file();
    })?;
    temporary_path
        .rename_file(path)
        .with_path("rename a file to", path)?;
    sync_directory(path.get_parent())?;
    Ok(created)
}

/// Atomically writes `version: u32`, the Borsh encoding of `value`, and their CRC-32C. The caller
/// must be the only writer of `path`.
pub fn write_checksummed(
    path: impl Into<DiskPath>,
    version: u32,
    value: &impl BorshSerialize,
) -> Result<()> {
    let path = &path.into();
    let contents = encode_checksummed(version, value);
    replace_file(path, |temporary_path| {
        write_synced(temporary_path, &contents)
    })
}

pub(crate) fn encode_checksummed(version: u32, value: &impl BorshSerialize) -> Vec<u8> {
    let mut contents = vatrena_types::encode(&(version, value));
    contents.extend(crc32_iscsi(&contents).to_le_bytes());
    contents
}

/// Far above any file that a node writes. It bounds the read of a file that a user names.
pub const MAX_CHECKSUMMED_BYTES: u64 = 256 << 20;

/// Reads a file of [`write_checksummed`]. Returns `None` if it does not exist.
pub fn read_checksummed<T: BorshDeserialize>(
    path: impl Into<DiskPath>,
    version: u32,
) -> Result<Option<T>> {
    let path = &path.into();
    let contents = match path.read_file(MAX_CHECKSUMMED_BYTES) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(error) if is_bad_sector(&error) => {
            return Err(StorageError::new_corrupt(path, error.to_string()));
        }
        contents => contents.with_path("read", path)?,
    };
    decode_checksummed(path, &contents, version).map(Some)
}

/// Decodes the `contents` of a file of [`write_checksummed`]. Errors name `path`.
pub fn decode_checksummed<T: BorshDeserialize>(
    path: &DiskPath,
    contents: &[u8],
    version: u32,
) -> Result<T> {
    let (found, encoding) = contents
        .split_last_chunk()
        .filter(|(body, checksum)| crc32_iscsi(body) == u32::from_le_bytes(**checksum))
        .and_then(|(body, _)| body.split_first_chunk())
        .ok_or_else(|| StorageError::new_corrupt(path, "checksum mismatch"))?;
    check_version(path, u32::from_le_bytes(*found), version)?;
    borsh::from_slice(encoding).map_err(|error| StorageError::new_corrupt(path, error.to_string()))
}

/// Reads a checkpoint, which is derived data: a corrupt one is reported and treated as missing.
pub(crate) fn read_checkpoint<T: BorshDeserialize>(
    path: &DiskPath,
    version: u32,
) -> Result<Option<T>> {
    match read_checksummed(path, version) {
        Err(error) if error.is_corruption() => {
            tracing::warn!(%error, "ignoring the checkpoint and scanning every segment");
            Ok(None)
        }
        result => result,
    }
}

/// Returns the size up to which a merge in `directory` may write. All validators merge at about the same
/// time, so a merge must not be what fills their disks.
pub(crate) fn measure_merge_limit(directory: &DiskPath) -> std::io::Result<u64> {
    Ok(directory.measure_free_bytes()? / 2)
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

/// An advisory lock (`flock`) on a directory. It ends on drop or when the process exits.
#[derive(Debug)]
pub struct DirectoryLock {
    _guard: Box<dyn Debug + Send + Sync>,
}

impl DirectoryLock {
    /// Creates `directory` if necessary and locks it against every other reader and writer.
    pub fn acquire_exclusive(directory: impl Into<DiskPath>) -> Result<Self> {
        let directory = &directory.into();
        create_directory(directory)?;
        Self::acquire_lock(directory, LockMode::Exclusive)
    }

    /// Like [`Self::acquire_exclusive`], but it waits up to `timeout` for another holder.
    pub(crate) fn wait_for_exclusive(directory: &DiskPath, mut timeout: Duration) -> Result<Self> {
        const POLL_INTERVAL: Duration = Duration::from_millis(2);
        loop {
            match Self::acquire_exclusive(directory) {
                Err(StorageError::Locked { .. })
                    if !timeout.is_zero() && directory.get_disk().allows_threads() => {}
                result => return result,
            }
            std::thread::sleep(POLL_INTERVAL);
            timeout = timeout.saturating_sub(POLL_INTERVAL);
        }
    }

    /// Locks the existing `directory` against writers.
    pub fn acquire_shared(directory: impl Into<DiskPath>) -> Result<Self> {
        Self::acquire_lock(&directory.into(), LockMode::Shared)
    }

    fn acquire_lock(directory: &DiskPath, mode: LockMode) -> Result<Self> {
        match directory.get_disk().lock_directory(directory, mode) {
            Ok(guard) => Ok(Self { _guard: guard }),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Err(StorageError::Locked {
                path: directory.to_path_buf(),
            }),
            Err(error) => Err(error).with_path("open directory", directory),
        }
    }
}
