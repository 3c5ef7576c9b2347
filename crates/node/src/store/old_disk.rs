//! Recognizes a validator's old disk by its object store, which is ahead of it.
//!
//! Up to f old disks need no recognition. More of them would fork the chain, unless they count as lost.

use std::{sync::mpsc, time::Duration};

use anyhow::Result;
use vatrena_consensus::WalRecord;
use vatrena_network::LinkBudget;
use vatrena_runtime::{Supervisor, spawn_thread};
use vatrena_storage::{Wal, is_disk_outdated};
use vatrena_types::ValidatorIndex;

use super::{create_sealed_log, read_chain_id};
use crate::config::{NodeConfig, NodeDirectory};

/// A store that does not answer delays the start by this much.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// Makes the validator start as after a lost disk if its store answers in time, and is ahead of its disk.
pub(super) fn mark_old_disk(
    directory: &NodeDirectory,
    config: &NodeConfig,
    member: ValidatorIndex,
) -> Result<()> {
    let (supervisor, budget) = (Supervisor::default(), LinkBudget::default());
    let chain_id = read_chain_id(directory)?;
    let config = NodeConfig {
        // The check transfers a few kilobytes, before the link budget exists.
        store: (config.store.clone()).map(|store| super::StoreConfig {
            separate_link: true,
            ..store
        }),
        ..config.clone()
    };
    let Some(sealed_log) = create_sealed_log(directory, &config, chain_id, &budget, &supervisor)?
    else {
        return Ok(());
    };
    let ((sender, receiver), data_directory) =
        (mpsc::sync_channel(1), directory.get_data_directory());
    let thread = spawn_thread("store-check", move || {
        _ = sender.send(is_disk_outdated(data_directory, member, &sealed_log));
    })?;
    let result = receiver.recv_timeout(CHECK_TIMEOUT);
    supervisor.request_stop();
    _ = thread.join();
    if let Ok(Ok(true)) = result {
        tracing::warn!(
            "the object store is ahead of the data directory, so the validator starts as after a lost disk"
        );
        let (mut wal, records) = Wal::open(directory.get_wal_directory())?;
        if !records.is_empty() {
            wal.append_record(&WalRecord::DataLost.encode_record())?;
            wal.sync_records()?;
        }
    }
    Ok(())
}
