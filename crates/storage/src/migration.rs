//! Imports what the manifest does not list: the data of releases up to 0.5.0, and segments that were created just
//! before a crash.
//!
//! Those releases replaced an archived segment with a symbolic link. Each old file is removed only after the
//! commit that replaces it, and an import can be repeated, so a crash at any step loses nothing.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::disk::DiskPath;
use crate::error::{IoContext, Result};
use crate::files::{read_checksummed, remove_durably, sync_directory};
use crate::manifest::{
    ArchivedCopy, Edit, KnownDamage, MAX_COMMIT_EDIT_COUNT, Manifest, StoreEdit, StoredPath,
};
use crate::segment_store::SegmentStore;

/// A backup of the manifest from the import of a store's links. It replaces them if the manifest is lost.
const IMPORT_BACKUP_FILE: &str = "archived.manifest";
const INCOMPLETE_SEGMENTS_FILE: &str = "incomplete-segments";
const RESERVE_FILE: &str = "reserve";
const UNREPAIRED_FILE: &str = "scan/unrepaired";
const FILE_VERSION: u32 = 1;
/// This many of the first and of the last copies are probed to tell whether an archive is mounted.
const PROBED_COPY_COUNT: usize = 4;

/// The size and the times of a file, and a digest of its records.
type IncompleteSegment = (Option<[u64; 5]>, u64);

/// Returns whether `path` is a link, which a read-only store has imported but not removed.
pub(crate) fn is_link(path: &DiskPath) -> bool {
    path.get_disk().read_link(path).is_ok()
}

/// Returns the edits that add the store's unlisted files to the manifest. It accesses no archive.
pub(crate) fn list_import_edits(store: &SegmentStore) -> Result<Vec<StoreEdit>> {
    let (mut edits, mut linked_numbers) = (Vec::new(), Vec::new());
    let local_numbers = store.files.list_numbers()?;
    for &number in &local_numbers {
        let path = store.files.get_path(number);
        match path.get_disk().read_link(&path) {
            Ok(target) => {
                let target = std::path::absolute(&*path.get_parent().join(target));
                let copy = describe_copy(&target.with_path("resolve", &path)?);
                edits.push(StoreEdit::ArchiveSegment(number, copy));
                linked_numbers.push(number);
            }
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::NotFound) => {
                if !store.read_state(|state| state.segments.contains_key(&number)) {
                    edits.push(StoreEdit::AddSegment(number));
                }
            }
            Err(error) => return Err(error).with_path("inspect", &path),
        }
    }
    let path = store.get_store_directory().join(INCOMPLETE_SEGMENTS_FILE);
    let incomplete_numbers =
        match read_checksummed::<BTreeMap<u32, IncompleteSegment>>(path, FILE_VERSION) {
            Err(error) if error.is_corruption() => linked_numbers,
            result => result?.unwrap_or_default().into_keys().collect(),
        };
    edits.extend(incomplete_numbers.into_iter().map(StoreEdit::MarkUnindexed));
    edits.extend(list_lost_copies(store, &local_numbers)?);
    Ok(edits)
}

fn get_backup_path(store: &SegmentStore) -> DiskPath {
    store.get_store_directory().join(IMPORT_BACKUP_FILE)
}

/// Returns the edits that restore the copies which the backup of the import has, and the manifest has lost.
fn list_lost_copies(store: &SegmentStore, local_numbers: &[u32]) -> Result<Vec<StoreEdit>> {
    let mut backup = Manifest::read_backup(get_backup_path(store))?;
    let backup = backup.stores.remove(&store.name).unwrap_or_default();
    Ok(store.read_state(|state| {
        let is_lost = |(number, _): &(u32, _)| {
            local_numbers.binary_search(number).is_err()
                && state.get_copy(*number).is_none()
                && !state.is_evicted(*number)
        };
        let copies = backup.iter_copies().filter(is_lost);
        copies
            .map(|(number, copy)| StoreEdit::ArchiveSegment(number, copy.clone()))
            .collect()
    }))
}

/// Deletes the backup of the import once the store needs no archive.
pub(crate) fn remove_unused_backup(store: &SegmentStore) -> Result<()> {
    match store.read_state(|state| state.iter_copies().next().is_none()) {
        true => remove_if_present(&get_backup_path(store)),
        false => Ok(()),
    }
}

fn describe_copy(target: &Path) -> ArchivedCopy {
    let parse_checksum = || {
        let (_, digits) = target.file_stem()?.to_str()?.split_once('-')?;
        u64::from_str_radix(digits, 16).ok()
    };
    ArchivedCopy {
        directory: StoredPath::new(target.parent().unwrap_or(target)),
        file_name: StoredPath::new(target.file_name().unwrap_or_default()),
        checksum: parse_checksum(),
    }
}

/// Commits the store's unlisted files, and removes the files that the manifest replaces.
pub(crate) fn import_store(store: &SegmentStore) -> Result<()> {
    let directory = store.get_store_directory();
    // On a full disk, this makes space for the manifest.
    remove_if_present(&directory.join(RESERVE_FILE))?;
    let edits = list_import_edits(store)?;
    store.commit_edits([])?;
    for chunk in edits.chunks(MAX_COMMIT_EDIT_COUNT) {
        store.commit_edits(chunk.to_vec())?;
    }
    remove_if_present(&directory.join(INCOMPLETE_SEGMENTS_FILE))?;
    let link_paths = Vec::from_iter(edits.iter().filter_map(|edit| match edit {
        StoreEdit::ArchiveSegment(number, _) => Some(store.files.get_path(*number)),
        _ => None,
    }));
    match link_paths.is_empty() {
        true => remove_unused_backup(store)?,
        false => store.manifest.write_backup(get_backup_path(store))?,
    }
    for path in link_paths {
        path.remove_file().with_path("delete", &path)?;
    }
    sync_directory(store.files.get_directory())?;
    import_known_damage(&store.manifest)
}

fn remove_if_present(path: &DiskPath) -> Result<()> {
    match path.try_exists().with_path("inspect", path)? {
        true => remove_durably(path),
        false => Ok(()),
    }
}

fn import_known_damage(manifest: &Manifest) -> Result<()> {
    let path = manifest.get_data_directory().join(UNREPAIRED_FILE);
    // Without the file, the next scan finds the damage again.
    let Ok(Some(damage)) = read_checksummed::<KnownDamage>(&path, FILE_VERSION) else {
        return Ok(());
    };
    let add_damage = |(record, height)| Edit::AddDamage(record, height);
    manifest.commit_edits(&Vec::from_iter(damage.into_iter().map(add_damage)))?;
    remove_durably(&path)
}

/// Fails unless the archive of `copy` is mounted. It is if it has the marker that 0.5.0 wrote beside `copy`, or
/// another copy of this node.
pub(crate) fn check_mounted(store: &SegmentStore, copy: &ArchivedCopy) -> io::Result<()> {
    let get_path = |copy: &_| crate::archive::get_copy_path(&store.manifest, copy);
    let mut paths = vec![get_path(copy).with_extension("marker")];
    {
        let state = store.manifest.get_state();
        let iter_copies = || state.iter_copies_in(&copy.directory);
        paths.extend(iter_copies().take(PROBED_COPY_COUNT).map(get_path));
        paths.extend(iter_copies().rev().take(PROBED_COPY_COUNT).map(get_path));
    }
    let is_present = |path| {
        let workers = &store.archive_workers;
        workers
            .call_with_timeout(path, DiskPath::read_metadata)
            .is_ok()
    };
    match paths.iter().any(is_present) {
        true => Ok(()),
        false => Err(io::Error::other("the archive has no file of this node")),
    }
}
