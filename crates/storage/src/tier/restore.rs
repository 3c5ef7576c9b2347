//! The offline operations: giving a store its identity, and building a data directory from a store.

use serde::Serialize;
use vatrena_types::Height;

use super::backup::read_backup;
use super::changes::{read_changes_file, read_sealed_changes};
use super::checkpoint::{BackupRef, TierState};
use super::inspection::StoreInspection;
use super::remote_store::{Identity, RemoteStore};
use crate::disk::DiskPath;
use crate::files::remove_durably;
use crate::manifest::Edit;
use crate::node_directory::{
    BATCHES_DIRECTORY, BLOCKS_DIRECTORY, CHANGES_FILE, LOG_DIRECTORIES, RESULTS_DIRECTORY,
    WAL_DIRECTORY,
};
use crate::record_log::RecordReader;
use crate::recovery::Recovery;
use crate::segment_store::SegmentStore;
use crate::{
    CHANGES_FILE_VERSION, DirectoryLock, HeightStore, LogGap, Manifest, Result, SealedLog,
    StorageError, has_segments, write_checksummed,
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

/// Returns whether the node in `data_directory` has written anything of its own to its log.
fn has_own_log(data_directory: &DiskPath) -> Result<bool> {
    // The write-ahead log of a first start, or an old one, would let the validator vote twice.
    let wal_paths = data_directory
        .join(WAL_DIRECTORY)
        .list_directory()
        .unwrap_or_default();
    if (wal_paths.iter()).any(|path| {
        path.extension()
            .is_some_and(|extension| extension == "segment")
    }) {
        return Ok(true);
    }
    // The last step of a restore creates empty segments.
    let is_restored = Manifest::open(data_directory)?.get_state().evicted.height > 0;
    for directory in LOG_DIRECTORIES.map(|name| data_directory.join(name)) {
        if has_segments(&directory)? && (!is_restored || has_records(&directory)?) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has_records(directory: &DiskPath) -> Result<bool> {
    let segments = SegmentStore::open_read_only(directory)?;
    if segments.list_numbers()? != [0] {
        return Ok(true);
    }
    let mut has_record = false;
    RecordReader::new(segments).scan_single_segment(0, |_, _| {
        has_record = true;
        Ok(())
    })?;
    Ok(has_record)
}

/// Fills a data directory that has no log from the store, of which `inspection` is the state. It can be repeated.
pub fn restore_node(
    data_directory: impl Into<DiskPath>,
    sealed_log: &SealedLog,
    inspection: StoreInspection,
) -> Result<RestoreSummary> {
    let (data_directory, store) = (&data_directory.into(), &sealed_log.store);
    let locks =
        LOG_DIRECTORIES.map(|name| DirectoryLock::acquire_exclusive(data_directory.join(name)));
    let locks = locks.into_iter().collect::<Result<Vec<_>>>()?;
    if has_own_log(data_directory)? {
        return Err(StorageError::LogExists {
            path: data_directory.to_path_buf(),
        });
    }
    let evicted = inspection.get_last_block();
    if evicted.height == 0 {
        return Err(store.create_unavailable(
            "it has no sealed block; start the node, which fetches the log from its peers",
        ));
    }
    let mut summary = RestoreSummary {
        sealed_height: evicted.height,
        warnings: inspection.warnings,
        ..RestoreSummary::default()
    };
    (summary.warnings).extend(inspection.unreadable.into_iter().map(|blocks| blocks.cause));
    for backup in &inspection.state.contents.backups {
        match download_backup(store, backup, data_directory, &mut summary) {
            Ok(()) => break,
            Err(error) if error.is_corruption() => summary.warnings.push(error.to_string()),
            Err(error) => return Err(error),
        }
    }
    // A repeated restore may have changes that the store has lost since.
    let backup_changes = read_changes_file(data_directory).unwrap_or_default();
    let changes = read_sealed_changes(sealed_log, backup_changes, &mut Vec::new())?;
    match changes.is_empty() {
        true => remove_durably(&data_directory.join(CHANGES_FILE))?,
        false => write_checksummed(
            data_directory.join(CHANGES_FILE),
            CHANGES_FILE_VERSION,
            &changes,
        )?,
    }
    let state = TierState {
        verified_height: evicted.height,
        adopted_height: Height(0),
        ..inspection.state
    };
    let mut edits = vec![Edit::SetTierState(state), Edit::SetEvicted(evicted)];
    edits.extend(
        (0..)
            .zip(inspection.recoveries)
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
