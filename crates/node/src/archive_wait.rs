//! The wait of a start that must read an unavailable archive, since it rebuilds an index.

use std::time::Duration;

use anyhow::Result;
use tokio::{runtime::Runtime, time::timeout};
use vatrena_storage::StorageError;

use crate::signals::StopSignals;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The start is repeated at least this often: it logs the cause, and sees that a mounted archive lost the file.
const MAX_POLL_COUNT: usize = 30;

/// Repeats `start_node` while it fails for an unavailable archive. Returns `None` after a stop signal.
pub(crate) fn start_with_archive<T>(
    runtime: &Runtime,
    signals: &mut StopSignals,
    start_node: impl Fn() -> Result<T>,
) -> Result<Option<T>> {
    loop {
        let error = match start_node() {
            Ok(node) => return Ok(Some(node)),
            Err(error) => error,
        };
        let Some(StorageError::ArchiveUnavailable { target, .. }) = error.downcast_ref() else {
            return Err(error);
        };
        tracing::warn!("the rebuild of an index waits for the archive: {error:#}");
        for _ in 0..MAX_POLL_COUNT {
            let signal = async { timeout(POLL_INTERVAL, signals.wait_for_signal()).await };
            if runtime.block_on(signal).is_ok() {
                return Ok(None);
            }
            if target.exists() {
                break;
            }
        }
    }
}
