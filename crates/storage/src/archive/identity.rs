//! The file that identifies an archive. An empty mount point, or another volume, does not have it.

use std::io;
use std::time::Duration;

use crate::disk::DiskPath;
use crate::error::{Result, StorageError};
use crate::files::{DirectoryLock, create_directory, read_checksummed, write_checksummed};
use crate::manifest::ArchivedCopy;
use crate::migration::list_mount_evidence;
use crate::segment_store::SegmentStore;

const IDENTITY_FILE: &str = "vatrena-archive";
const FORMAT_VERSION: u32 = 1;
const LOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns `None` if the identity is absent or damaged.
pub(super) fn read_identity(directory: &DiskPath) -> Result<Option<u64>> {
    match read_checksummed(directory.join(IDENTITY_FILE), FORMAT_VERSION) {
        Err(error) if error.is_corruption() => Ok(None),
        result => result,
    }
}

/// Returns the identity of `directory`, and first creates both if necessary.
pub(super) fn create_identity(directory: &DiskPath) -> Result<u64> {
    create_directory(directory)?;
    // Several nodes may share the archive. Some network file systems cannot lock a directory.
    let _lock = match DirectoryLock::wait_for_exclusive(directory, LOCK_TIMEOUT) {
        Err(error @ StorageError::Locked { .. }) => return Err(error),
        result => result.ok(),
    };
    if let Some(identity) = read_identity(directory)? {
        return Ok(identity);
    }
    let identity = directory.get_disk().generate_random();
    write_checksummed(directory.join(IDENTITY_FILE), FORMAT_VERSION, &identity)?;
    Ok(identity)
}

/// Fails unless the directory of `copy` is the archive that received it.
pub(super) fn check_mounted(store: &SegmentStore, copy: &ArchivedCopy) -> io::Result<()> {
    let manifest = &store.manifest;
    let expected = manifest
        .get_state()
        .archive_identities
        .get(&copy.directory)
        .copied();
    let is_mounted = if expected.is_some() {
        store
            .archive_workers
            .call_with_timeout(&super::get_copy_path(manifest, copy), |path| {
                read_identity(&path.get_parent()).map_err(io::Error::other)
            })?
            == expected
    } else {
        let mut paths = list_mount_evidence(manifest, copy).into_iter();
        paths.any(|path| {
            store
                .archive_workers
                .call_with_timeout(&path, DiskPath::read_metadata)
                .is_ok()
        })
    };
    is_mounted.then_some(()).ok_or_else(|| {
        io::Error::other(format!(
            "the archive's identity file, {IDENTITY_FILE}, is absent or differs"
        ))
    })
}
