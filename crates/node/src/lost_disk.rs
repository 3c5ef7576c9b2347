//! The mark by which a validator still counts as faulty after a lost disk and a restart.

use std::{fs, sync::Arc, sync::atomic::Ordering::Relaxed};

use anyhow::Result;
use vatrena_consensus::WalRecord;
use vatrena_runtime::{STOP_CHECK_INTERVAL, Supervisor};
use vatrena_storage::{BatchStore, has_segments, write_atomically};

use crate::{
    config::NodeDirectory, identity::read_wal_records, status::Status, transfer::is_first_start,
};

/// Writes the mark if a validator that has run keeps its write-ahead log, but has lost an unordered batch
/// or all its headers. It must precede the opening of those stores, which creates their segments.
pub(crate) fn mark_lost_stores(directory: &NodeDirectory) -> Result<()> {
    let has_stores = has_segments(&directory.get_batches_directory())?
        && has_segments(&directory.get_blocks_directory())?
        && !BatchStore::lacks_pending_batch(&directory.get_batches_directory())?;
    if !has_stores
        && !is_first_start(directory)?
        && !WalRecord::shows_lost_data(&read_wal_records(directory)?)
    {
        write_atomically(&directory.get_lost_disk_path(), &[])?;
    }
    Ok(())
}

/// Writes the mark if the write-ahead log is lost, so it must precede consensus. If there is a mark, it starts a
/// thread that deletes it once the log is complete.
pub(crate) fn track_lost_disk(
    supervisor: &Supervisor,
    directory: &NodeDirectory,
    status: Arc<Status>,
) -> Result<()> {
    if WalRecord::shows_lost_data(&read_wal_records(directory)?)
        || directory.get_lost_disk_path().try_exists()?
    {
        mark_lost_disk(supervisor, directory, status)?;
    }
    Ok(())
}

/// Writes the mark, and starts the thread that deletes it.
pub(crate) fn mark_lost_disk(
    supervisor: &Supervisor,
    directory: &NodeDirectory,
    status: Arc<Status>,
) -> Result<()> {
    let path = directory.get_lost_disk_path();
    if !path.try_exists()? {
        write_atomically(&path, &[])?;
    }
    status.has_lost_data.store(true, Relaxed);
    status.is_log_incomplete.store(true, Relaxed);
    supervisor.spawn_thread("lost-disk", move |supervisor| {
        while status.is_log_incomplete.load(Relaxed) {
            if supervisor.is_stopping() {
                return Ok(());
            }
            std::thread::sleep(STOP_CHECK_INTERVAL);
        }
        if let Err(error) = fs::remove_file(&path) {
            tracing::warn!(%error, "cannot delete {}", path.display());
        }
        Ok(())
    })
}
