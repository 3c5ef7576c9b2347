//! The thread that restarts the node's threads once a restored archived file has records that an index lacks.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use vatrena_execution::Settlements;
use vatrena_runtime::{STOP_CHECK_INTERVAL, Supervisor};
use vatrena_storage::{FinalizedLog, RestoreMonitor};
use vatrena_types::Genesis;

use crate::epochs::Restart;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) fn start_restore_monitor(
    supervisor: &Supervisor,
    restart: Restart,
    genesis: Arc<Genesis>,
    log: Arc<FinalizedLog>,
    settlements: Settlements,
) -> Result<()> {
    supervisor.spawn_thread("archive-restore", move |supervisor| {
        let (mut monitor, mut checked_at) = (RestoreMonitor::default(), Instant::now());
        while !supervisor.is_stopping() {
            if checked_at.elapsed() < CHECK_INTERVAL {
                std::thread::sleep(STOP_CHECK_INTERVAL);
                continue;
            }
            match monitor.has_restored_records(
                log.get_batch_reader(),
                log.get_block_store(),
                settlements.get_stores().0.get_height_store(),
                &|| supervisor.is_stopping(),
            ) {
                Ok(true) if !supervisor.is_stopping() => {
                    tracing::warn!("restarting to index the records of a restored archived file");
                    restart.request_restart(Genesis::clone(&genesis));
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "cannot check for restored archived files"),
            }
            checked_at = Instant::now();
        }
        Ok(())
    })
}
