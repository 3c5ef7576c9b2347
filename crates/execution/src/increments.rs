//! When [increments](vatrena_storage::snapshot_store::write_increment) are taken, and the thread that writes them.
//!
//! A snapshot of millions of accounts takes too long to be written every few seconds. The increments bound the
//! replay at a restart instead, whatever the number of accounts. Like a snapshot, each is a cursor of execution.

use std::sync::{Arc, atomic::Ordering};

use anyhow::Result;
use crossbeam_channel::{Sender, TrySendError};
use vatrena_ledger::{AccountIndex, AccountState, AccountVersions};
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

struct IncrementJob {
    base_height: Height,
    end: IncrementEnd,
    patches: AccountPatches,
}

/// Collects the changes of the complete checkpoints, and hands them to the writer thread.
pub struct IncrementScheduler {
    writer: Sender<IncrementJob>,
    interval_transactions: u64,
    patches: AccountPatches,
    last_height: Height,
    last_transaction_count: u64,
}

impl IncrementScheduler {
    /// Adds the next checkpoint. `changes` are its accounts in ascending order, and `versions` has them as they
    /// were at the previous checkpoint, which had `earlier_count` accounts.
    pub fn add_checkpoint(
        &mut self,
        changes: &[(AccountIndex, AccountState)],
        versions: &AccountVersions,
        earlier_count: u32,
    ) {
        let mut earlier_accounts = Vec::from_iter(versions.iter_range(0..earlier_count));
        earlier_accounts.sort_unstable_by_key(|(index, _)| *index);
        let mut earlier_accounts = earlier_accounts.into_iter().peekable();
        for (index, account) in changes {
            let earlier = earlier_accounts.next_if(|(earlier_index, _)| earlier_index == index);
            (self.patches).add_change(*index, earlier.map(|(_, earlier)| earlier), account);
        }
    }

    /// Ends an increment at the last added checkpoint if one is due and none waits for the writer. `transaction_count`
    /// counts the transactions from the start of the process up to that checkpoint.
    pub fn offer_state(&mut self, end: IncrementEnd, transaction_count: u64) {
        if transaction_count - self.last_transaction_count < self.interval_transactions {
            return;
        }
        let height = end.certificate.statement.height;
        let job = IncrementJob {
            base_height: self.last_height,
            end,
            patches: std::mem::take(&mut self.patches),
        };
        match self.writer.try_send(job) {
            Ok(()) => (self.last_height, self.last_transaction_count) = (height, transaction_count),
            Err(TrySendError::Full(job) | TrySendError::Disconnected(job)) => {
                self.patches = job.patches
            }
        }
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
        patches: AccountPatches::default(),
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
