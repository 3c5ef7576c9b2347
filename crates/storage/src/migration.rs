//! Imports what the manifest does not list: the data of releases up to 0.5.0, and segments that were created just
//! before a crash.
//!
//! Those releases replaced an archived segment with a symbolic link. Each old file is removed only after the
//! commit that replaces it, and an import can be repeated, so a crash at any step loses nothing.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;

use crate::disk::DiskPath;
use crate::error::{IoContext, Result};
use crate::files::{read_checksummed, remove_durably, sync_directory};
use crate::manifest::{
    ArchivedCopy, Edit, KnownDamage, MAX_COMMIT_EDIT_COUNT, Manifest, StoreEdit, StoredPath,
};
use crate::node_directory::LOG_DIRECTORIES;
use crate::segment_store::SegmentStore;
use crate::{DirectoryLock, has_segments};

const INCOMPLETE_SEGMENTS_FILE: &str = "incomplete-segments";
const RESERVE_FILE: &str = "reserve";
const UNREPAIRED_FILE: &str = "scan/unrepaired";
const FILE_VERSION: u32 = 1;
/// This many of the first and of the last copies are probed in an archive without an identity.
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
    for number in store.files.list_numbers()? {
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
    Ok(edits)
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
    for edit in &edits {
        if let StoreEdit::ArchiveSegment(number, _) = edit {
            let path = store.files.get_path(*number);
            path.remove_file().with_path("delete", &path)?;
        }
    }
    sync_directory(store.files.get_directory())?;
    import_known_damage(&store.manifest)
}

/// Returns the manifest, after importing each store that is not in it. That fails while an earlier release runs,
/// which could not follow the manifest.
pub(crate) fn import_stopped_node(data_directory: &DiskPath) -> Result<Manifest> {
    let manifest = Manifest::open(data_directory)?;
    for name in LOG_DIRECTORIES {
        let directory = data_directory.join(name);
        let is_imported = manifest.get_state().stores.contains_key(name);
        if !is_imported && has_segments(&directory)? {
            let _lock = DirectoryLock::acquire_exclusive(&directory)?;
            SegmentStore::open_writable(&directory)?;
        }
    }
    manifest.refresh_state().map(|()| manifest)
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

/// Returns the files of which any shows that an archive without an identity is mounted: the marker that 0.5.0
/// wrote beside `copy`, and other copies of this node.
pub(crate) fn list_mount_evidence(manifest: &Manifest, copy: &ArchivedCopy) -> Vec<DiskPath> {
    let get_path = |copy| crate::archive::get_copy_path(manifest, copy);
    let state = manifest.get_state();
    let iter_copies = || state.iter_copies_in(&copy.directory);
    let others = iter_copies()
        .take(PROBED_COPY_COUNT)
        .chain(iter_copies().rev().take(PROBED_COPY_COUNT));
    let mut paths = vec![get_path(copy).with_extension("marker")];
    paths.extend(others.map(|(_, _, other)| get_path(other)));
    paths
}
