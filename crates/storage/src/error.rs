//! Storage errors, and the latch that makes a write failure permanent.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use vatrena_types::{Digest, Height};

use crate::archive::ArchiveFailure;

/// The result of a storage operation.
pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// A failed storage operation. The message includes the path and the cause.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StorageError {
    /// The file system, a quota or a file size limit refused a write.
    #[error("disk full: cannot {operation} {path}: {cause}; free disk space and restart")]
    DiskFull {
        operation: &'static str,
        path: PathBuf,
        cause: Arc<io::Error>,
    },
    /// Any other failed system call.
    #[error("cannot {operation} {path}: {cause}")]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: Arc<io::Error>,
    },
    /// Stored bytes are missing or fail their checksum. The caller can fetch them again.
    #[error("corrupt data in {path}: {reason}")]
    Corrupt { path: PathBuf, reason: String },
    /// The file is intact, but another release wrote it.
    #[error("{path} has format version {found}, expected {expected}")]
    UnsupportedVersion {
        path: PathBuf,
        found: u32,
        expected: u32,
    },
    /// The store is intact, but has another lane count than the genesis file.
    #[error("{path} was written for {found} lanes, expected {expected}")]
    LaneCountMismatch {
        path: PathBuf,
        found: usize,
        expected: usize,
    },
    /// Two finalized blocks at one height: more than f validators are faulty.
    #[error(
        "safety violation: block {offered} was finalized at height {height}, where block {stored} is stored"
    )]
    ConflictingBlock {
        height: Height,
        stored: Digest,
        offered: Digest,
    },
    /// Another process, or another handle in this one, has the directory open.
    #[error("{path} is locked by another process; stop the node that uses it")]
    Locked { path: PathBuf },
    /// A later release has converted the data directory.
    #[error(
        "{path} has storage version {version}, which needs release {oldest_release} or a later one"
    )]
    NewerStorage {
        path: PathBuf,
        version: u32,
        oldest_release: String,
    },
    #[error(
        "both copies of the manifest in {path} are damaged; move that directory away, and the node lists its segments again"
    )]
    ManifestDamaged { path: PathBuf },
    /// Nothing tells the records that a recovery has set aside from the others.
    #[error(
        "the manifest lacks the recovery that wrote {path}, and that backup is damaged; restore either one or, if peers have the log, move the data directory away"
    )]
    RecoveryLost { path: PathBuf },
    /// A segment is in an archive that is not mounted or does not work.
    #[error("{path} is archived at {target}, which cannot be read: {cause}; mount the archive")]
    ArchiveUnavailable {
        path: PathBuf,
        target: PathBuf,
        cause: Arc<io::Error>,
    },
    /// It says nothing about the data, which a later attempt may read.
    #[error("the store {location} is unavailable: {cause}")]
    StoreUnavailable { location: String, cause: String },
    #[error("{path} already has a log; to replace it with the store's, move that directory away")]
    LogExists { path: PathBuf },
    /// The payload exceeds [`MAX_RECORD_BYTES`](crate::MAX_RECORD_BYTES).
    #[error(
        "record of {size_bytes} bytes exceeds the limit of {} bytes",
        crate::MAX_RECORD_BYTES
    )]
    RecordTooLarge { size_bytes: usize },
    /// A write to a store that was opened read-only.
    #[error("{path} is open read-only")]
    ReadOnly { path: PathBuf },
}

impl StorageError {
    /// Returns true if fetching the data again from a peer resolves the error.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    /// Returns true if the data is in an archive that is not mounted or does not work.
    pub fn is_archive_unavailable(&self) -> bool {
        matches!(
            self,
            Self::ArchiveUnavailable { .. } | Self::StoreUnavailable { .. }
        )
    }

    /// Classifies the failure to open or read the numbered file at `path`, which may be archived.
    pub(crate) fn from_failed_read(path: &Path, cause: io::Error) -> Self {
        let is_missing = cause.kind() == ErrorKind::NotFound;
        let (path, cause) = (path.to_owned(), Arc::new(cause));
        match cause.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(ArchiveFailure { target, cause }) => Self::ArchiveUnavailable {
                path,
                target: target.clone(),
                cause: cause.clone(),
            },
            _ if is_missing => Self::new_corrupt(&path, "the file is missing"),
            _ if is_bad_sector(&cause) => Self::new_corrupt(&path, cause.to_string()),
            _ => Self::Io {
                operation: "read",
                path,
                cause,
            },
        }
    }

    pub(crate) fn new_corrupt(path: &Path, reason: impl Into<String>) -> Self {
        Self::Corrupt {
            path: path.to_owned(),
            reason: reason.into(),
        }
    }
}

/// Returns whether a failed read shows that the disk has lost the bytes. Other failures, such as a lack
/// of descriptors, say nothing about the file.
pub fn is_bad_sector(cause: &io::Error) -> bool {
    // A direct read returns the block layer's own codes for a medium error and for a failed integrity check.
    matches!(
        cause.raw_os_error(),
        Some(libc::EIO | libc::ENODATA | libc::EILSEQ)
    )
}

/// Adds the operation and the path to an [`io::Error`].
pub(crate) trait IoContext<T> {
    fn with_path(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_path(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| {
            let (path, cause) = (path.to_owned(), Arc::new(cause));
            match cause.kind() {
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                    StorageError::DiskFull {
                        operation,
                        path,
                        cause,
                    }
                }
                _ => StorageError::Io {
                    operation,
                    path,
                    cause,
                },
            }
        })
    }
}

/// Remembers a store's first write failure and refuses every later write with it.
///
/// After a failed `fsync`, Linux marks the dirty pages clean, so a retry would succeed without
/// having written them. Only reopening, which verifies the tail again, clears the failure.
#[derive(Clone, Debug, Default)]
pub(crate) struct FailureLatch(Arc<OnceLock<StorageError>>);

impl FailureLatch {
    /// Runs `write` unless an earlier write failed, and records its failure.
    pub(crate) fn guard_write<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        if let Some(failure) = self.0.get() {
            return Err(failure.clone());
        }
        write().inspect_err(|error| {
            // An oversized record is refused before any byte is written.
            if !matches!(error, StorageError::RecordTooLarge { .. }) {
                self.0.get_or_init(|| error.clone());
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn medium_error_of_a_direct_read_is_corruption() {
        for (code, expected) in [
            (libc::ENODATA, true),
            (libc::EILSEQ, true),
            (libc::EMFILE, false),
        ] {
            let error =
                StorageError::from_failed_read("a".as_ref(), io::Error::from_raw_os_error(code));
            assert_eq!(error.is_corruption(), expected, "{error}");
        }
    }

    #[test]
    fn first_failure_is_returned_by_every_later_write() {
        let latch = FailureLatch::default();
        let failure =
            || Err::<(), _>(ErrorKind::StorageFull.into()).with_path("sync", "a".as_ref());
        assert!(latch.guard_write(|| Ok(())).is_ok());
        assert!(latch.guard_write(failure).is_err());
        let error = latch
            .guard_write::<()>(|| unreachable!("the latch is set"))
            .unwrap_err();
        assert!(
            error.to_string().starts_with("disk full: cannot sync a"),
            "{error}"
        );
    }
}
