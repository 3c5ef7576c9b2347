//! The certified changes, without which the sealed blocks of a later epoch cannot be verified.
//!
//! Each is stored before any block of its epoch, and is never deleted. Those of an abandoned chain stay too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use vatrena_types::{CertifiedChange, Digest};

use super::remote_store::{RemoteStore, encode_value, hash_object, list_copy_names};
use crate::disk::DiskPath;
use crate::node_directory::CHANGES_FILE;
use crate::{CHANGES_FILE_VERSION, Result, SealedLog, read_checksummed};

const DIRECTORY: &str = "changes";

pub(super) type Changes = Vec<Arc<CertifiedChange>>;

pub(super) fn read_changes_file(data_directory: &DiskPath) -> Result<Changes> {
    let changes = read_checksummed(data_directory.join(CHANGES_FILE), CHANGES_FILE_VERSION)?;
    Ok(changes.unwrap_or_default())
}

/// Uploads the changes of the node's file that the store lacks.
#[derive(Default)]
pub(super) struct ChangeUploader {
    /// The size of the file when the store had all of it. A running node only appends changes.
    uploaded_bytes: Option<u64>,
}

impl ChangeUploader {
    pub fn upload_changes(&mut self, store: &RemoteStore, data_directory: &DiskPath) -> Result<()> {
        let metadata = data_directory.join(CHANGES_FILE).read_metadata();
        let size_bytes = metadata.ok().map(|metadata| metadata.size_bytes);
        if size_bytes.is_some() && size_bytes == self.uploaded_bytes {
            return Ok(());
        }
        let changes = read_changes_file(data_directory)?;
        if !changes.is_empty() {
            let names = BTreeSet::from_iter(store.list_objects(DIRECTORY)?);
            for change in changes {
                let copy_names = list_copy_names(DIRECTORY, hash_object(&encode_value(&change)));
                if !copy_names.iter().all(|name| names.contains(name)) {
                    store.check_identity()?;
                    store.upload_duplicated(DIRECTORY, &change)?;
                }
            }
            store.check_identity()?;
        }
        self.uploaded_bytes = size_bytes;
        Ok(())
    }
}

/// Writes the change that `random` selects again if a copy of it is damaged or missing.
pub(super) fn repair_change(
    store: &RemoteStore,
    data_directory: &DiskPath,
    random: u64,
) -> Result<()> {
    // The scan repairs a damaged file.
    let changes = read_changes_file(data_directory).unwrap_or_default();
    let Some(change) = changes.get(random as usize % changes.len().max(1)) else {
        return Ok(());
    };
    let digest = hash_object(&encode_value(change));
    for name in list_copy_names(DIRECTORY, digest) {
        match store.read_replaceable(&name, || store.read_by_digest(&name, digest)) {
            Err(error) if error.is_corruption() => {
                tracing::warn!(%error, "writing a change again");
                return store.upload_duplicated(DIRECTORY, change).map(drop);
            }
            result => result?,
        };
    }
    Ok(())
}

/// Returns the consecutive changes of the sealed chain, from the store and from `candidates`. It adds a warning for
/// each damaged one.
pub(super) fn read_sealed_changes(
    sealed_log: &SealedLog,
    mut candidates: Changes,
    warnings: &mut Vec<String>,
) -> Result<Changes> {
    let store = &sealed_log.store;
    let parse_digest = |name: &String| -> Option<Digest> {
        let (digest, _) = name.rsplit('/').next()?.split_once('.')?;
        digest.parse().ok()
    };
    for digest in BTreeSet::from_iter(
        store
            .list_objects(DIRECTORY)?
            .iter()
            .filter_map(parse_digest),
    ) {
        match store.read_replaceable(DIRECTORY, || store.read_duplicated(DIRECTORY, digest)) {
            Err(error) if error.is_corruption() => warnings.push(error.to_string()),
            result => candidates.push(result?),
        }
    }
    store.check_identity()?;

    let mut changes = BTreeMap::new();
    for change in candidates {
        let (boundary, epoch) = (&change.boundary, change.change.epoch);
        if boundary.height > sealed_log.get_sealed_height() {
            continue;
        }
        match sealed_log.read_block(boundary.height) {
            Ok(block) if block.header == *boundary => _ = changes.insert(epoch, change),
            Ok(_) => {}
            // Its certificate is verified wherever the change is applied.
            Err(error) if error.is_corruption() => _ = changes.entry(epoch).or_insert(change),
            Err(error) => return Err(error),
        }
    }
    Ok((1..).map_while(|epoch| changes.remove(&epoch)).collect())
}
