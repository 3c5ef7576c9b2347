//! The changes that a node has stored, and their comparison with its log.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, Result, ensure};
use vatrena_replica::header_sync::{HeaderStore as _, find_change_conflict};
use vatrena_storage::{
    BlockStore, StorageError, read_checksummed, sync_directory, write_checksummed,
};
use vatrena_types::{
    BlockHeader, CertifiedChange, Committee, Digest, FinalizedBlock, Genesis, Height,
};

use crate::{
    chain::StoredHeaders,
    config::{NodeConfig, NodeDirectory, read_genesis},
    fork::record_fork,
};

pub(crate) use vatrena_storage::CHANGES_FILE_VERSION;

/// The node needs a change that none of its files has.
#[derive(Debug, thiserror::Error)]
#[error(
    "the known changes end in epoch {known_epoch}, and the node needs a later one; if no validator \
     supplies it, replace genesis.toml with the output of `vatrena change export`"
)]
pub(crate) struct MissingChange {
    pub known_epoch: u64,
}

/// Returns the node's genesis file, advanced through its stored changes and its last recovery.
pub(crate) fn read_known_genesis(directory: &NodeDirectory) -> Result<Genesis> {
    let recovery = crate::recovery::resume_recovery(directory.0.clone().into())?;
    let mut genesis = read_genesis(&directory.get_genesis_path())?;
    let (applied_id, listed_id) = (
        recovery.as_ref().map(|point| point.id),
        genesis.recoveries.last().map(|record| record.id),
    );
    if applied_id != listed_id {
        genesis = crate::recovery::restore_records(directory, &genesis, recovery.as_ref())?;
    }
    apply_stored_changes(directory, &mut genesis)?;
    if let Some(point) = recovery {
        genesis.set_recovery(point);
    }
    Ok(genesis)
}

/// Advances `genesis` through the changes that the node in `directory` has stored, and verifies them.
pub fn apply_stored_changes(directory: &NodeDirectory, genesis: &mut Genesis) -> Result<()> {
    for path in list_changes_paths(directory) {
        (genesis.apply_changes(&read_changes(&path)?))
            .with_context(|| format!("cannot use {}", path.display()))?;
    }
    Ok(genesis.check_protocol()?)
}

/// Fails if the node cannot run the epoch of `genesis`.
pub(crate) fn check_protocol(config: &NodeConfig, genesis: &Genesis) -> Result<()> {
    genesis.check_protocol()?;
    let version = genesis.get_rules().protocol_version;
    let epochs = genesis
        .iter_epochs()
        .take_while(|epoch| epoch.get_rules().protocol_version == version);
    ensure!(
        version.is_supported(config.test_protocol),
        "epoch {} requires protocol {version}, which is the test version; set test_protocol = true in node.toml",
        epochs.last().map_or(0, Genesis::get_epoch)
    );
    Ok(())
}

/// Renames `known-changes` if it is of another network than `chain_id`, and returns its new path.
pub fn move_foreign_changes(
    directory: &NodeDirectory,
    chain_id: Digest,
) -> Result<Option<PathBuf>> {
    let path = directory.get_known_changes_path();
    let other_id = (read_changes(&path)?.first()).map(|certified| certified.change.chain_id);
    let Some(other_id) = other_id.filter(|&other_id| other_id != chain_id) else {
        return Ok(None);
    };
    let new_path = path.with_extension(other_id.to_string());
    std::fs::rename(&path, &new_path)
        .with_context(|| format!("cannot rename {}", path.display()))?;
    sync_directory(&directory.0)?;
    Ok(Some(new_path))
}

fn list_changes_paths(directory: &NodeDirectory) -> [PathBuf; 2] {
    [
        directory.get_changes_path(),
        directory.get_known_changes_path(),
    ]
}

/// An absent, damaged or unreadable file has no change.
fn read_changes(path: &Path) -> Result<Vec<Arc<CertifiedChange>>> {
    match read_checksummed(path, CHANGES_FILE_VERSION) {
        Ok(changes) => Ok(changes.unwrap_or_default()),
        Err(error @ StorageError::UnsupportedVersion { .. }) => Err(error.into()),
        Err(error) => {
            tracing::warn!(%error, "ignoring a copy of the stored changes");
            Ok(Vec::new())
        }
    }
}

/// Writes each copy that differs from the changes of `genesis`, and returns how many it wrote. The
/// directory may be read-only outside `data/`; see [`ensure_changes_recorded`].
pub(crate) fn store_changes(directory: &NodeDirectory, genesis: &Genesis) -> Result<u64> {
    let changes = genesis.list_changes(0);
    let [data_result, record_result] = list_changes_paths(directory).map(|path| {
        let is_outdated = read_changes(&path)? != changes;
        if is_outdated {
            write_checksummed(&path, CHANGES_FILE_VERSION, &changes)?;
        }
        anyhow::Ok(u64::from(is_outdated))
    });
    let record_count = record_result.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot record the changes outside the data directory");
        0
    });
    Ok(data_result? + record_count)
}

/// Fails if tolerated faults can form a quorum of an ended epoch, and only the data directory records
/// its end. A restore of that directory would then suffice to continue the epoch.
pub(crate) fn ensure_changes_recorded(directory: &NodeDirectory, genesis: &Genesis) -> Result<()> {
    let Some(exposed) = genesis.iter_exposed_epochs(genesis).next() else {
        return Ok(());
    };
    let (epoch, path) = (exposed.get_epoch(), directory.get_known_changes_path());
    ensure!(
        read_changes(&path)?.len() as u64 > epoch
            || read_genesis(&directory.get_genesis_path())?.get_epoch() > epoch,
        "cannot write {}, so a restore of the data directory could continue epoch {epoch}; let the \
         node write that file, or replace genesis.toml with the output of `vatrena change export`",
        path.display()
    );
    Ok(())
}

/// A running node passes the epoch that it is in as `known_epoch`, since only the object store may have the earlier
/// boundaries. A start passes 0, before it attaches that store.
fn iter_later_epochs(committee: &Committee, known_epoch: u64) -> impl Iterator<Item = &Committee> {
    (committee.iter_epochs()).take_while(move |epoch| epoch.get_epoch() > known_epoch)
}

/// Records a fork, and fails, if a change of `committee` after `known_epoch` contradicts the node's chain.
pub(crate) fn check_boundary_blocks(
    directory: &NodeDirectory,
    store: &BlockStore,
    committee: &Committee,
    known_epoch: u64,
) -> Result<()> {
    let headers = StoredHeaders(store.clone());
    let conflicts = iter_later_epochs(committee, known_epoch)
        .filter_map(|epoch| find_change_conflict(epoch, |height| headers.get_block(height)));
    match conflicts.last() {
        Some(evidence) => Err(record_fork(directory, committee, *evidence)),
        None => Ok(()),
    }
}

/// Fails with [`MissingChange`] if the highest intact header has more lanes than `committee`. Only a
/// change adds a lane, and a node stores it before any such header.
pub(crate) fn check_stored_lane_count(store: &BlockStore, committee: &Committee) -> Result<()> {
    let highest_height = store.get_heights().get_highest_height();
    let highest_block = (1..=highest_height.0)
        .rev()
        .map(Height)
        .take_while(|&height| !store.is_archive_unavailable(height))
        .map(|height| store.get_block(height))
        .find(|result| !result.as_ref().is_err_and(StorageError::is_corruption));
    if let Some(Ok(Some(block))) = highest_block {
        let known_epoch = committee.get_epoch();
        ensure!(
            block.header.lanes.len() <= committee.get_size(),
            MissingChange { known_epoch }
        );
    }
    Ok(())
}

/// Stores the two blocks around each boundary after `known_epoch`. A change proves them, and a commit certificate may not.
pub(crate) fn store_boundary_blocks(
    store: &BlockStore,
    committee: &Committee,
    known_epoch: u64,
) -> Result<()> {
    iter_later_epochs(committee, known_epoch)
        .try_for_each(|epoch| store_last_boundary(store, epoch))
}

/// Stores the boundary block that precedes the epoch of `committee`, and the epoch's first block.
pub(crate) fn store_last_boundary(store: &BlockStore, committee: &Committee) -> Result<()> {
    let Some(change) = committee.get_last_change() else {
        return Ok(());
    };
    for header in [
        change.boundary.clone(),
        BlockHeader::create_genesis(committee),
    ] {
        // A stored block may be in an archive that is not mounted.
        if !store.is_archive_unavailable(header.height) {
            store.put_block(&FinalizedBlock {
                header,
                certificate: None,
            })?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use vatrena_testkit::{MemoryStore, create_restored_log};
    use vatrena_types::{ChangeAction, ParameterName, testing::TestNetwork};

    use super::*;

    #[test]
    fn a_new_epoch_needs_no_evicted_boundary() {
        let (mut network, store) = (TestNetwork::new(1), Arc::<MemoryStore>::default());
        let (log, _) = create_restored_log(&network, &store);
        for height in [1, 10] {
            let action = ChangeAction::SetParameter {
                name: ParameterName::BlockIntervalMs,
                value: 60 + height,
            };
            network.apply_change(vec![action], Height(height), height);
        }
        let temporary = tempfile::tempdir().unwrap();
        let (directory, blocks) = (
            NodeDirectory(temporary.path().into()),
            log.get_block_store(),
        );
        store.call_count.store(0, Relaxed);
        check_boundary_blocks(&directory, blocks, &network.committee, 1).unwrap();
        store_boundary_blocks(blocks, &network.committee, 1).unwrap();
        assert_eq!(store.call_count.load(Relaxed), 0);
        assert!(blocks.get_block(Height(11)).unwrap().is_some());
        // The evicted block 1 is not the first boundary, which only the store shows.
        check_boundary_blocks(&directory, blocks, &network.committee, 0).unwrap_err();
        assert!(store.call_count.load(Relaxed) > 0);
    }
}
