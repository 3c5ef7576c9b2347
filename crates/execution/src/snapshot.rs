//! When snapshots are taken, and the thread that writes them.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use anyhow::Result;
use crossbeam_channel::Sender;
use vatrena_ledger::{AccountState, StateTree};
use vatrena_storage::snapshot_store::{encode_snapshot, free_snapshot_space, write_snapshot};
use vatrena_types::{Height, StateCertificate, StateHeader};

use crate::{ExecutionContext, Shared, receive_item};

/// A snapshot is due after this many transactions per account, so writing snapshots costs about 40
/// bytes per transaction, and the replay takes a few times as long as loading the snapshot.
const INTERVAL_TRANSACTIONS_PER_ACCOUNT: u64 = 3;
const MIN_INTERVAL_TRANSACTIONS: u64 = 1_000_000;

/// Decides when to take a snapshot, and hands it to the writer thread.
pub struct SnapshotScheduler {
    /// Takes the checkpoint and the contents.
    writer: Sender<(StateHeader, Vec<u8>)>,
    shared: Arc<Shared>,
    is_writing: Arc<AtomicBool>,
    last_height: Height,
    last_transaction_count: u64,
}

impl SnapshotScheduler {
    /// Takes a snapshot of a complete checkpoint if one is due and the writer is idle.
    /// `transaction_count` counts the transactions from the start of the process up to the checkpoint.
    pub fn offer_state(
        &mut self,
        context: &ExecutionContext,
        certificate: &StateCertificate,
        (accounts, tree): (&[AccountState], &StateTree),
        transaction_count: u64,
    ) {
        let height = certificate.statement.height;
        let interval_transactions = (accounts.len() as u64 * INTERVAL_TRANSACTIONS_PER_ACCOUNT)
            .max(MIN_INTERVAL_TRANSACTIONS);
        // All nodes start an interval at the same checkpoint, and count transactions from there. So their
        // snapshots have the same heights, and a state transfer can draw on all of them.
        let get_interval = |height: Height| height.0 / context.snapshot_interval_blocks;
        let is_due = transaction_count - self.last_transaction_count >= interval_transactions
            || get_interval(height) > get_interval(self.last_height)
            || self.shared.is_snapshot_requested.load(Ordering::Relaxed);
        if is_due && !self.is_writing.swap(true, Ordering::Relaxed) {
            (self.shared.is_snapshot_requested).store(false, Ordering::Relaxed);
            (self.last_height, self.last_transaction_count) = (height, transaction_count);
            // The receiver is gone only when the node stops.
            _ = self.writer.send((
                certificate.statement,
                encode_snapshot(certificate, accounts, tree),
            ));
        }
    }
}

pub fn start_thread(
    context: &Arc<ExecutionContext>,
    shared: &Arc<Shared>,
) -> Result<SnapshotScheduler> {
    let disk_budget = context.log.get_disk_budget();
    let directory = disk_budget.limit_path(context.directory.get_snapshot_directory());
    let (writer, snapshots) = crossbeam_channel::bounded(1);
    let (shared, is_writing) = (shared.clone(), Arc::new(AtomicBool::new(false)));
    let last_height = shared.results.get_certified_height();
    let scheduler = SnapshotScheduler {
        writer,
        shared: shared.clone(),
        is_writing: is_writing.clone(),
        last_height,
        last_transaction_count: 0,
    };
    context.metrics.snapshot_height.set(u64::from(last_height));
    context.spawn_thread("snapshot-writer", move |context| {
        let mut previous_horizon = shared
            .certified_state
            .read()
            .get_horizon(&context.get_genesis());
        while let Some((header, contents)) = receive_item(context, &snapshots) {
            if !free_snapshot_space(&directory, contents.len() as u64)? {
                let (height, size_bytes) = (header.height.0, contents.len());
                tracing::warn!(
                    height,
                    size_bytes,
                    "skipping a snapshot that does not fit the disk"
                );
                is_writing.store(false, Ordering::Relaxed);
                continue;
            }
            // The snapshot is the cursor, so the records up to its height become durable first.
            shared.results.sync_records()?;
            write_snapshot(&directory, &contents, || context.is_stopping())?;
            // A restart may fall back on the previous snapshot, and then needs the claims of its horizon.
            shared.index.release_expired_entries(
                context.get_genesis().find_holder_horizon(previous_horizon),
            );
            previous_horizon = context
                .get_genesis()
                .find_horizon(header.height, header.timestamp_ms);
            context
                .metrics
                .snapshot_height
                .set(u64::from(header.height));
            is_writing.store(false, Ordering::Relaxed);
        }
        Ok(())
    })?;
    Ok(scheduler)
}
