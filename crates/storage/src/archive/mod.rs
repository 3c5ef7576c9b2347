//! Archives: directories on other file systems, to which sealed segments move.
//!
//! A segment is copied, read back, committed to the manifest, and only then removed from the node's disk. A reader
//! that misses the local file consults the manifest, so the node can keep running.

mod backup;
mod file;
mod identity;
mod monitor;
mod plan;
mod restart_set;
mod workers;

use std::io;

use crc_fast::{CrcAlgorithm, Digest};

use self::backup::{establish_backup_name, restore_entries};
pub(crate) use self::file::{ArchiveFailure, get_copy_path, open_copy};
use self::identity::{create_identity, read_identity};
pub use self::monitor::{SegmentMonitor, SegmentReport};
pub use self::plan::{
    ArchivePlan, SealedSegment, is_archive_read_at_restart, list_sealed_segments, plan_archive,
};
pub(crate) use self::restart_set::RestartSet;
pub(crate) use self::workers::ArchiveWorkers;
pub use self::workers::set_archive_timeout;
use crate::disk::{DiskPath, OpenMode};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{remove_durably, replace_shared_file, sync_ancestors, sync_directory};
use crate::manifest::{ArchivedCopy, Edit, MAX_COMMIT_EDIT_COUNT, Manifest, StoreEdit, StoredPath};
use crate::migration::import_stopped_node;

const COPY_BUFFER_BYTES: usize = 1 << 20;

/// A mounted archive, open for the segments of one node.
#[derive(Debug)]
pub struct Archive {
    directory: DiskPath,
    identity: u64,
    manifest: Manifest,
    /// The partial copies of runs that were killed, or that other nodes are writing.
    temporary_paths: Vec<DiskPath>,
}

impl Archive {
    /// Declares that `directory`, an absolute path, is mounted. From then on, a segment that it should have and
    /// lacks is fetched from peers.
    pub fn initialize(
        data_directory: impl Into<DiskPath>,
        directory: impl Into<DiskPath>,
    ) -> Result<Self> {
        let (manifest, directory) = (
            import_stopped_node(&data_directory.into())?,
            directory.into(),
        );
        Self::bind_identity(manifest, create_identity(&directory)?, directory)
    }

    /// Opens the archive at the absolute path `directory`, unless that may be an empty mount point or another volume.
    pub fn open(
        data_directory: impl Into<DiskPath>,
        directory: impl Into<DiskPath>,
    ) -> Result<Self> {
        let (manifest, directory) = (
            import_stopped_node(&data_directory.into())?,
            directory.into(),
        );
        let key = StoredPath::new(&*directory);
        let expected = manifest.get_state().archive_identities.get(&key).copied();
        let copies = list_copies(&manifest, &key);
        let identity = match read_identity(&directory)? {
            found if expected.is_some() => found.filter(|_| found == expected),
            found if copies.is_empty() => found,
            // An earlier release wrote to it, and only the copies show that it is mounted.
            _ if has_copies(&directory, &copies) => Some(create_identity(&directory)?),
            _ => None,
        };
        let identity = identity.ok_or_else(|| StorageError::UnknownArchive {
            path: directory.to_path_buf(),
        })?;
        Self::bind_identity(manifest, identity, directory)
    }

    fn bind_identity(manifest: Manifest, identity: u64, directory: DiskPath) -> Result<Self> {
        // A killed run may have created the directory or its identity without syncing the name.
        sync_directory(&directory)?;
        sync_ancestors(&directory);
        let backup_name = establish_backup_name(&manifest.get_data_directory())?;
        restore_entries(
            &manifest,
            &Manifest::read_backup(directory.join(backup_name))?,
        )?;
        let key = StoredPath::new(&*directory);
        let identities = manifest.get_state().archive_identities.clone();
        let mut edits = Vec::new();
        if identities.get(&key) != Some(&identity) {
            edits.push(Edit::SetArchiveIdentity(key.clone(), identity));
        }
        // The archive may have moved here.
        for (former_key, _) in identities
            .iter()
            .filter(|entry| *entry.0 != key && *entry.1 == identity)
        {
            let copies = list_copies(&manifest, former_key);
            let former_identity = read_identity(&directory.replace_path(former_key.as_path()));
            if former_identity.ok() != Some(Some(identity)) && has_copies(&directory, &copies) {
                edits.extend(copies.into_iter().map(|(store, number, mut copy)| {
                    copy.directory = key.clone();
                    Edit::Store(store, StoreEdit::ArchiveSegment(number, copy))
                }));
            }
        }
        for chunk in edits.chunks(MAX_COMMIT_EDIT_COUNT) {
            manifest.commit_edits(chunk)?;
        }
        let mut temporary_paths = directory.list_directory().with_path("list", &directory)?;
        temporary_paths.retain(|path| path.extension().is_some_and(|extension| extension == "tmp"));
        Ok(Self {
            directory,
            identity,
            manifest,
            temporary_paths,
        })
    }

    /// Moves `segments` in order, and returns those that stay because they are damaged, each with the error.
    /// A copy without the unreadable bytes could lose records that a later read would get.
    pub fn move_readable_segments<'a>(
        &self,
        segments: impl IntoIterator<Item = &'a SealedSegment>,
    ) -> Result<Vec<(&'a SealedSegment, StorageError)>> {
        let mut failures = Vec::new();
        for segment in segments {
            match self.move_segment(segment) {
                Err(error) if matches!(&error, StorageError::Corrupt { path, .. } if **path == *segment.path) =>
                {
                    failures.push((segment, error));
                }
                result => _ = result?,
            }
        }
        Ok(failures)
    }

    /// Moves `segment` into the archive, and returns the path of the copy. It can be repeated after a crash or a
    /// full disk.
    ///
    /// The copy is named by number and content, so the segments of another node or of an earlier disk never
    /// collide with it, and a file of that name with other content is a damaged copy.
    pub fn move_segment(&self, segment: &SealedSegment) -> Result<DiskPath> {
        let SealedSegment { number, path, .. } = segment;
        let checksum = read_chunks(path, |_, _| Ok(()))?;
        let store_directory = path.get_parent().get_parent();
        let store = store_directory
            .file_name()
            .unwrap_or_default()
            .to_string_lossy();
        let earlier_checksum = self
            .manifest
            .get_state()
            .stores
            .get(&*store)
            .and_then(|state| state.get_copy(*number)?.checksum);
        if earlier_checksum.is_some_and(|earlier| earlier != checksum) {
            return Err(StorageError::new_corrupt(
                path,
                "it differs from its archived copy",
            ));
        }
        let file_name = format!("{number:010}-{checksum:016x}.segment");
        let target = self.directory.join(&file_name);
        self.check_identity()?;
        write_copy(path, &target, checksum).or_else(|error| {
            // Another node with an equal segment may have finished first, and removed the partial copy.
            verify_copy(&target, checksum).map_err(|_| error)?;
            sync_directory(&self.directory)
        })?;
        self.check_identity()?;
        target.read_metadata().with_path("inspect", &target)?;
        let copy = ArchivedCopy {
            directory: StoredPath::new(&*self.directory),
            file_name: StoredPath::new(&file_name),
            checksum: Some(checksum),
        };
        let edit = StoreEdit::ArchiveSegment(*number, copy);
        self.manifest
            .commit_edits(&[Edit::Store(store.into_owned(), edit)])?;
        for temporary_path in &self.temporary_paths {
            if temporary_path.with_extension("").with_extension("") == target {
                _ = temporary_path.remove_file();
            }
        }
        remove_durably(path).map(|()| target)
    }

    /// Replaces the archive's backup of the node's manifest. Every opening restores from it what the manifest lacks.
    pub fn back_up_manifest(&self) -> Result<()> {
        let name = establish_backup_name(&self.manifest.get_data_directory())?;
        self.check_identity()?;
        self.manifest.write_backup(self.directory.join(name))
    }

    fn check_identity(&self) -> Result<()> {
        match read_identity(&self.directory)? == Some(self.identity) {
            true => Ok(()),
            false => Err(StorageError::UnknownArchive {
                path: self.directory.to_path_buf(),
            }),
        }
    }
}

fn list_copies(manifest: &Manifest, directory: &StoredPath) -> Vec<(String, u32, ArchivedCopy)> {
    let state = manifest.get_state();
    let copies = state.iter_copies_in(directory);
    copies
        .map(|(store, number, copy)| (store.to_owned(), number, copy.clone()))
        .collect()
}

fn has_copies(directory: &DiskPath, copies: &[(String, u32, ArchivedCopy)]) -> bool {
    let mut paths = copies
        .iter()
        .map(|(.., copy)| directory.join(copy.file_name.as_path()));
    paths.all(|path| path.read_metadata().is_ok())
}

fn write_copy(source: &DiskPath, target: &DiskPath, checksum: u64) -> Result<()> {
    replace_shared_file(target, |path| {
        let copy = path
            .open_file(OpenMode::Truncate)
            .with_path("create", path)?;
        path.get_disk()
            .copy_permissions(source, path)
            .with_path("set the permissions of", path)?;
        read_chunks(source, |chunk, offset| {
            copy.write_all_at(chunk, offset)
                .with_path("copy a segment to", path)
        })?;
        copy.sync_data().with_path("sync", path)?;
        // The verification must read the archive's disk, and must not leave the copy in the cache.
        copy.evict_pages();
        verify_copy(path, checksum).inspect(|()| copy.evict_pages())
    })
}

fn verify_copy(path: &DiskPath, expected_checksum: u64) -> Result<()> {
    match read_chunks(path, |_, _| Ok(()))? == expected_checksum {
        true => Ok(()),
        false => Err(StorageError::new_corrupt(
            path,
            "the copy differs from the segment",
        )),
    }
}

/// Passes each chunk of a file, with its offset, to `visit`, and returns the file's CRC-64/NVME.
fn read_chunks(path: &DiskPath, visit: impl FnMut(&[u8], u64) -> Result<()>) -> Result<u64> {
    let file = path.open_file(OpenMode::Read);
    let file = file.map_err(|cause| StorageError::from_failed_read(path, cause))?;
    compute_checksum(&*file, path, visit)
}

/// Like [`read_chunks`], for a file that is open.
pub(crate) fn compute_checksum(
    file: &dyn crate::disk::DiskFile,
    path: &DiskPath,
    mut visit: impl FnMut(&[u8], u64) -> Result<()>,
) -> Result<u64> {
    let classify_error = |cause: io::Error| StorageError::from_failed_read(path, cause);
    let size_bytes = file.read_metadata().map_err(classify_error)?.size_bytes;
    let (mut digest, mut chunk) = (Digest::new(CrcAlgorithm::Crc64Nvme), Vec::new());
    for offset in (0..size_bytes).step_by(COPY_BUFFER_BYTES) {
        chunk.resize(COPY_BUFFER_BYTES.min((size_bytes - offset) as usize), 0);
        file.read_exact_at(&mut chunk, offset)
            .map_err(classify_error)?;
        digest.update(&chunk);
        visit(&chunk, offset)?;
    }
    Ok(digest.finalize())
}
