//! The backup of a node's manifest in its archive, from which a lost or old manifest regains the archived segments.

use crate::disk::DiskPath;
use crate::error::Result;
use crate::files::{read_checksummed, write_checksummed};
use crate::has_segments;
use crate::manifest::{Edit, MAX_COMMIT_EDIT_COUNT, Manifest, ManifestState, StoreEdit};
use crate::node_directory::LOG_DIRECTORIES;
use crate::segment_store::SegmentStore;

/// It names the backup, so each store has a copy, outside the manifest.
const BACKUP_ID_FILE: &str = "backup-id";
const FORMAT_VERSION: u32 = 1;

/// Returns the file name of the node's backup, which it chooses at the first call.
pub(super) fn establish_backup_name(data_directory: &DiskPath) -> Result<String> {
    let (mut stored_id, mut absent_paths) = (None, Vec::new());
    for directory in list_stores(data_directory)? {
        let path = directory.join(BACKUP_ID_FILE);
        match read_checksummed::<u64>(&path, FORMAT_VERSION) {
            Ok(Some(id)) => stored_id = stored_id.or(Some(id)),
            Err(error) if !error.is_corruption() => return Err(error),
            _ => absent_paths.push(path),
        }
    }
    let id = stored_id.unwrap_or_else(|| data_directory.get_disk().generate_random());
    for path in absent_paths {
        // A full disk must not stop the archiving. The call after that tries again.
        _ = write_checksummed(path, FORMAT_VERSION, &id);
    }
    Ok(format!("manifest-{id:016x}.log"))
}

/// Commits the copies that `backup` has of the segments for which the node knows no location.
pub(super) fn restore_entries(manifest: &Manifest, backup: &ManifestState) -> Result<()> {
    let mut edits = Vec::new();
    for directory in list_stores(&manifest.get_data_directory())? {
        let store = SegmentStore::open_read_only(&directory)?;
        for number in store.list_absent_numbers()? {
            let backup_store = backup.stores.get(&store.name);
            if let Some(copy) = backup_store.and_then(|state| state.get_copy(number)) {
                let edit = StoreEdit::ArchiveSegment(number, copy.clone());
                edits.push(Edit::Store(store.name.clone(), edit));
            }
        }
    }
    for (directory, &identity) in &backup.archive_identities {
        if !manifest
            .get_state()
            .archive_identities
            .contains_key(directory)
        {
            edits.push(Edit::SetArchiveIdentity(directory.clone(), identity));
        }
    }
    let mut chunks = edits.chunks(MAX_COMMIT_EDIT_COUNT);
    chunks.try_for_each(|chunk| manifest.commit_edits(chunk))
}

fn list_stores(data_directory: &DiskPath) -> Result<Vec<DiskPath>> {
    let mut directories = Vec::new();
    for directory in LOG_DIRECTORIES.map(|name| data_directory.join(name)) {
        if has_segments(&directory)? {
            directories.push(directory);
        }
    }
    Ok(directories)
}
