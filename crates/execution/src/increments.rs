//! When [increments](vatrena_storage::snapshot_store::write_increment) are taken, and the thread that writes them.
//!
//! A snapshot of millions of accounts takes too long to be written every few seconds. The increments bound the
//! replay at a restart instead, whatever the number of accounts. Like a snapshot, each is a cursor of execution.

use std::sync::{Arc, atomic::Ordering};

use anyhow::Result;
use crossbeam_channel::Sender;
use vatrena_ledger::{AccountVersions, ChangedExtents};
use vatrena_storage::snapshot_store::{
    AccountPatches, IncrementEnd, estimate_snapshot_bytes, measure_increment_bytes, write_increment,
};
use vatrena_types::Height;

use crate::{ExecutionContext, Shared};

/// An increment is due after this many transactions, which a replay executes in about a second.
pub const INTERVAL_TRANSACTIONS: u64 = 500_000;
/// A snapshot is requested once the increments exceed both this size and [`MAX_SNAPSHOT_MULTIPLE`] snapshots.
/// Payments alone stay below that until the next regular snapshot.
const MIN_COMPACTED_BYTES: u64 = 256 << 20;
const MAX_SNAPSHOT_MULTIPLE: u64 = 2;
/// The executor waits while this many accounts are copied, which takes under a millisecond.
const LOCKED_ACCOUNT_COUNT: usize = 16_384;

struct IncrementJob {
    base_height: Height,
    end: IncrementEnd,
    patches: AccountPatches,
}

/// Collects the changes of the complete checkpoints, and hands them to the writer thread.
pub struct IncrementScheduler {
    writer: Sender<IncrementJob>,
    shared: Arc<Shared>,
    interval_transactions: u64,
    /// Those since the last increment.
    changes: ChangedExtents,
    last_height: Height,
    last_transaction_count: u64,
}

impl IncrementScheduler {
    /// Call it with the versions of each checkpoint that the ledger releases.
    pub fn add_checkpoint(&mut self, versions: &AccountVersions) {
        versions.record_extents(&mut self.changes);
    }

    /// Ends an increment at the ledger's retained state if one is due and none waits for the writer. `transaction_count`
    /// counts the transactions from the start of the process up to that checkpoint.
    pub fn offer_state(&mut self, end: IncrementEnd, transaction_count: u64) {
        if transaction_count - self.last_transaction_count < self.interval_transactions
            || self.writer.is_full()
        {
            return;
        }
        // Only this thread releases checkpoints, so the retained state is the same under each lock.
        let mut patches = AccountPatches::default();
        for changes in self.changes.take_changes().chunks(LOCKED_ACCOUNT_COUNT) {
            patches.add_changes(&self.shared.ledger.read(), changes);
        }
        let base_height =
            std::mem::replace(&mut self.last_height, end.certificate.statement.height);
        self.last_transaction_count = transaction_count;
        // The receiver is gone only when the node stops.
        _ = self.writer.send(IncrementJob {
            base_height,
            end,
            patches,
        });
    }
}

pub fn start_thread(
    context: &Arc<ExecutionContext>,
    shared: &Arc<Shared>,
    interval_transactions: u64,
) -> Result<IncrementScheduler> {
    let (writer, jobs) = crossbeam_channel::bounded::<IncrementJob>(1);
    let scheduler = IncrementScheduler {
        writer,
        interval_transactions,
        shared: shared.clone(),
        changes: ChangedExtents::default(),
        last_height: shared.resumed_height,
        last_transaction_count: 0,
    };
    let shared = shared.clone();
    context.spawn_thread("increment-writer", move |context| {
        let path = context.directory.get_snapshot_directory();
        let directory = context.log.get_disk_budget().limit_path(path);
        // The requested snapshot replaces the increments only when it is complete.
        let mut has_requested_snapshot = false;
        for job in jobs {
            shared.results.sync_records()?;
            let is_urgent = || context.is_stopping();
            if let Err(error) =
                write_increment(&directory, job.base_height, job.end, job.patches, is_urgent)
            {
                tracing::warn!("skipping an increment of the snapshot: {error:#}");
            }
            let account_count = shared.certified_state.read().count_accounts();
            let max_bytes =
                MAX_SNAPSHOT_MULTIPLE * estimate_snapshot_bytes(&directory, account_count);
            let needs_snapshot =
                measure_increment_bytes(&directory) > max_bytes.max(MIN_COMPACTED_BYTES);
            if needs_snapshot && !has_requested_snapshot {
                shared.is_snapshot_requested.store(true, Ordering::Relaxed);
            }
            has_requested_snapshot = needs_snapshot;
        }
        Ok(())
    })?;
    Ok(scheduler)
}
