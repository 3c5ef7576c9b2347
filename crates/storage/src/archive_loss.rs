//! Distinguishes a file that a mounted archive has lost from an archive that is not mounted.
//!
//! Only a file to which this node links, or its marker, shows that the archive is mounted. A node without links
//! cannot detect a missing mount, so its files may be below the mount point.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::error::{IoContext, Result, StorageError};
use crate::record_log::RecordReader;
use crate::{NodeDirectory, SEGMENT_DIRECTORY};

/// Returns the path of the empty file that accompanies the copy at `target`. Copies before 0.5.0 have none.
pub(crate) fn get_marker_path(target: &Path) -> PathBuf {
    target.with_extension("marker")
}

/// Returns whether `target`, to which `link_path` links, is missing from a mounted archive.
pub(crate) fn is_target_lost(link_path: &Path, target: &Path) -> bool {
    // The archive may have been mounted since the caller's failed open, or unmounted since the listing.
    Some(get_marker_path(target))
        .filter(|marker| marker.exists())
        .or_else(|| find_linked_sibling(link_path, target))
        .is_some_and(|sibling| matches!(target.try_exists(), Ok(false)) && sibling.exists())
}

/// Fails if `link_path` links to an archive that has no copy of this node, even if it has the markers, as
/// during a restore. A node that skipped the whole archive would fetch it from peers, which can fill its disk.
pub(crate) fn check_segment_skippable(link_path: &Path) -> Result<()> {
    match link_path.read_link() {
        Ok(target) if find_linked_sibling(link_path, &target).is_none() || target.exists() => {
            Err(StorageError::ArchiveUnavailable {
                path: link_path.to_owned(),
                target,
                cause: Arc::new(ErrorKind::NotFound.into()),
            })
        }
        _ => Ok(()),
    }
}

/// Returns a file beside `target` to which the node of `link_path` links. It lists the archive and not the
/// links, so that a read of an unmounted archive takes no time in proportion to the node's log.
fn find_linked_sibling(link_path: &Path, target: &Path) -> Option<PathBuf> {
    let stores = list_sibling_stores(link_path.ancestors().nth(2)?);
    let create_reader = |store: &PathBuf| RecordReader::new(&store.join(SEGMENT_DIRECTORY));
    let readers = Vec::from_iter(stores.iter().map(create_reader));
    let is_linked = |path: &PathBuf| {
        parse_segment_number(path).is_some_and(|number| {
            let mut links = readers.iter().map(|reader| reader.files.get_path(number));
            links.any(|link| link.read_link().is_ok_and(|target| target == *path))
        })
    };
    let entries = target.parent()?.read_dir().ok()?;
    (entries.map_while(|entry| Some(entry.ok()?.path()))).find(is_linked)
}

/// Lists the stores of the node that has `store_directory`, or only that store if it is not a node's.
fn list_sibling_stores(store_directory: &Path) -> Vec<PathBuf> {
    (store_directory.ancestors().nth(2))
        .map(|root| NodeDirectory(root.to_owned()).list_log_directories())
        .filter(|stores| stores.iter().any(|store| store == store_directory))
        .map_or_else(|| vec![store_directory.to_owned()], Vec::from)
}

fn parse_segment_number(archived_path: &Path) -> Option<u32> {
    let stem = archived_path.file_stem()?.to_str()?;
    stem.split('-').next()?.parse().ok()
}

/// Returns whether the segment `number` is a link to a file that a mounted archive has lost.
pub(crate) fn is_archived_segment_lost(reader: &RecordReader, number: u32) -> bool {
    reader.is_archived(number)
        && !reader.has_segment(number)
        && (reader.files.open_file(number)).is_err_and(|error| error.is_corruption())
}

/// Deletes the link of the segment `number` if a mounted archive has lost its file. The caller has
/// verified that no index entry names the segment.
pub fn remove_lost_link(store_directory: &Path, number: u32) -> Result<()> {
    let reader = RecordReader::new(&store_directory.join(SEGMENT_DIRECTORY));
    if is_archived_segment_lost(&reader, number) {
        let path = reader.files.get_path(number);
        path.remove_file().with_path("remove", &path)?;
        tracing::info!(path = %path.display(), "removed the link to a lost file, whose records are repaired");
    }
    Ok(())
}
