//! The offline operations: giving a store its identity, and building a data directory from a store.

use serde::Serialize;
use vatrena_types::{Height, ValidatorIndex};

use super::backup::read_backup;
use super::checkpoint::{self, BackupRef, TierState};
use super::remote_store::{Identity, RemoteStore};
use crate::disk::DiskPath;
use crate::manifest::Edit;
use crate::node_directory::{
    BATCHES_DIRECTORY, BLOCKS_DIRECTORY, LOG_DIRECTORIES, RESULTS_DIRECTORY, WAL_DIRECTORY,
};
use crate::recovery::Recovery;
use crate::{
    DirectoryLock, HeightStore, LogCursor, LogGap, Manifest, Result, SealedLog, StorageError,
    has_segments,
};

/// Declares that the store is mounted, and returns whether it lacked its identity. If the node has used a store, this
/// one takes its place, and the node uploads what it lacks.
pub fn initialize_store(sealed_log: &SealedLog) -> Result<bool> {
    let store = &sealed_log.store;
    let is_new = store.read_identity()?.is_none();
    if is_new {
        let store_id = store.store_id.lock().unwrap_or_else(rand::random);
        store.write_identity(Identity {
            chain_id: store.chain_id,
            store_id,
        })?;
    }
    sealed_log.check_store().map(|()| is_new)
}

/// Returns the last block that the store has, and the validator that has written it. Later reads of `sealed_log`
/// see the blocks up to that one.
pub fn inspect_store(sealed_log: &SealedLog) -> Result<(LogCursor, Option<ValidatorIndex>)> {
    sealed_log.check_store()?;
    let (_, newest) = checkpoint::read_newest(&sealed_log.store)?;
    let last_entry = newest
        .as_ref()
        .and_then(|newest| newest.contents.root.last());
    (newest.iter()).for_each(|newest| sealed_log.set_root(newest.contents.root.clone()));
    let last_block = last_entry.map(|entry| entry.last.clone());
    Ok((
        last_block.unwrap_or_default(),
        newest.and_then(|newest| newest.member),
    ))
}

/// Returns whether the store shows that `data_directory` is an old copy of the disk of `member`. A crash leaves its
/// manifest at most one checkpoint behind the store.
pub fn is_disk_outdated(
    data_directory: impl Into<DiskPath>,
    member: ValidatorIndex,
    sealed_log: &SealedLog,
) -> Result<bool> {
    let manifest = Manifest::open(data_directory)?;
    let state = manifest.get_state().tier.clone();
    if state.store_id.is_none() {
        return Ok(false);
    }
    sealed_log.check_store()?;
    let (number, newest) = checkpoint::read_newest(&sealed_log.store)?;
    // A recovery that the store does not know yet has abandoned whatever the disk lacks.
    let recovery_count = manifest.list_recovery_plans().len();
    Ok(number > state.checkpoint_number + 1
        && newest.is_some_and(|newest| {
            newest.member == Some(member) && newest.recoveries.len() >= recovery_count
        }))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RestoreSummary {
    /// The node fetches the blocks above this height from its peers.
    pub sealed_height: Height,
    /// Execution resumes here. It is 0 if the store has no intact snapshot.
    pub snapshot_height: Height,
    pub downloaded_bytes: u64,
    /// The damaged objects that the restore did without.
    pub warnings: Vec<String>,
}

/// Fills a data directory that has no log from the store. It can be repeated after a failure.
pub fn restore_node(
    data_directory: impl Into<DiskPath>,
    sealed_log: &SealedLog,
) -> Result<RestoreSummary> {
    let (data_directory, store) = (&data_directory.into(), &sealed_log.store);
    let mut locks = Vec::new();
    for directory in LOG_DIRECTORIES.map(|name| data_directory.join(name)) {
        locks.push(DirectoryLock::acquire_exclusive(&directory)?);
        // The write-ahead log of a first start, or an old one, would let the validator vote twice.
        if has_segments(&directory)?
            || data_directory
                .join(WAL_DIRECTORY)
                .list_directory()
                .is_ok_and(|paths| {
                    paths.iter().any(|path| {
                        path.extension()
                            .is_some_and(|extension| extension == "segment")
                    })
                })
        {
            return Err(StorageError::LogExists {
                path: data_directory.to_path_buf(),
            });
        }
    }
    let store_id = store.check_identity()?;
    let (checkpoint_number, newest) = checkpoint::read_newest(store)?;
    let Some((evicted, newest)) =
        newest.and_then(|newest| Some((newest.contents.root.last()?.last.clone(), newest)))
    else {
        return Err(store.create_unavailable(
            "it has no sealed block; start the node, which fetches the log from its peers",
        ));
    };
    let mut summary = RestoreSummary {
        sealed_height: evicted.height,
        ..RestoreSummary::default()
    };
    for backup in &newest.contents.backups {
        match download_backup(store, backup, data_directory, &mut summary) {
            Ok(()) => break,
            Err(error) if error.is_corruption() => summary.warnings.push(error.to_string()),
            Err(error) => return Err(error),
        }
    }
    let state = TierState {
        verified_height: evicted.height,
        store_id: Some(store_id),
        checkpoint_number,
        contents: newest.contents,
        ..TierState::default()
    };
    let mut edits = vec![Edit::SetTierState(state), Edit::SetEvicted(evicted)];
    edits.extend(
        (0..)
            .zip(newest.recoveries)
            .map(|(index, plan)| Edit::SetRecovery(index, Recovery::create_applied(plan))),
    );
    LogGap::Absent.write_file(&data_directory.join(BATCHES_DIRECTORY))?;
    Manifest::open(data_directory)?.commit_edits(&edits)?;
    drop(locks);
    // With a segment, the node does not start by state transfer.
    for name in [RESULTS_DIRECTORY, BLOCKS_DIRECTORY] {
        HeightStore::open(data_directory.join(name))?;
    }
    crate::RecordLog::open(
        data_directory.join(BATCHES_DIRECTORY),
        crate::DEFAULT_SEGMENT_BYTES,
        crate::Position::START,
        |_, _| Ok(()),
    )?;
    Ok(summary)
}

/// The runs follow the snapshot, so those of a backup with a damaged one are not mixed with an older backup's.
fn download_backup(
    store: &RemoteStore,
    backup: &BackupRef,
    data_directory: &DiskPath,
    summary: &mut RestoreSummary,
) -> Result<()> {
    for file in read_backup(store, backup)?.iter().rev() {
        match file.download_file(store, data_directory) {
            Ok(()) => summary.downloaded_bytes += file.size_bytes,
            // The node rebuilds the run from the log.
            Err(error) if error.is_corruption() && file.is_index_run() => {
                summary.warnings.push(error.to_string())
            }
            Err(error) => return Err(error),
        }
    }
    summary.snapshot_height = backup.snapshot_height;
    Ok(())
}
