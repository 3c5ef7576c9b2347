//! The thread that writes snapshots, at the checkpoints that the [`Schedule`] selects.
//!
//! The writer copies a few thousand accounts at a time from the running ledger, so a snapshot pauses nothing, and is
//! never in memory as a whole.

use std::{
    borrow::Cow,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::Result;
use crossbeam_channel::Sender;
use vatrena_ledger::{
    AccountIndex, AccountState, AccountVersions, ChangedExtents, Ledger, MAX_CHUNK_ACCOUNTS,
};
use vatrena_storage::{
    SnapshotEncoder,
    disk::DiskPath,
    snapshot_store::{
        SnapshotWriter, estimate_snapshot_bytes, free_snapshot_space, remove_increments,
    },
};
use vatrena_types::{Day, Height, StateCertificate, StateHeader, merkle::MerklePath};

use self::schedule::{Checkpoint, Schedule};
use crate::{ExecutionContext, Shared, receive_item};

mod schedule;

/// Less is not worth a sync.
const MIN_WRITE_BYTES: usize = 512 << 10;

/// The accounts that have changed since the checkpoint of the snapshot in progress, as they were then.
#[derive(Default)]
pub struct SnapshotVersions {
    account_count: u32,
    /// By chunk; `None` once that is written. It is empty between two snapshots.
    chunks: Vec<Option<AccountVersions>>,
    extents: ChangedExtents,
}

impl SnapshotVersions {
    /// Starts at the ledger's retained state, which has `account_count` accounts.
    fn new(account_count: u32) -> Self {
        let chunks = vec![
            Some(AccountVersions::default());
            account_count.div_ceil(MAX_CHUNK_ACCOUNTS) as usize
        ];
        Self {
            account_count,
            chunks,
            extents: ChangedExtents::default(),
        }
    }

    /// Returns the accounts of the chunk that starts at `first_index`. Call it once for each chunk.
    fn copy_chunk(&mut self, ledger: &Ledger, first_index: AccountIndex) -> Vec<AccountState> {
        let end = self
            .account_count
            .min(first_index.saturating_add(MAX_CHUNK_ACCOUNTS));
        let versions = self.chunks[(first_index / MAX_CHUNK_ACCOUNTS) as usize].take();
        let indexes = Vec::from_iter(first_index..end);
        let accounts = ledger.iter_retained_accounts(&indexes, versions.as_ref());
        accounts.map(Cow::into_owned).collect()
    }

    /// Call it with the versions of each checkpoint that the ledger releases.
    pub fn retain_versions(&mut self, versions: &AccountVersions) {
        if !self.chunks.is_empty() {
            versions.merge_into((&mut self.chunks, MAX_CHUNK_ACCOUNTS), &mut self.extents);
        }
    }
}

struct SnapshotJob {
    certificate: Arc<StateCertificate>,
    /// The path of the first account of each chunk.
    paths: Vec<MerklePath>,
}

/// Hands the snapshots that are due to the writer thread.
pub struct SnapshotScheduler {
    writer: Sender<SnapshotJob>,
    shared: Arc<Shared>,
    is_writing: Arc<AtomicBool>,
    schedule: Schedule,
}

impl SnapshotScheduler {
    /// Returns the transactions since a snapshot was last due, given those since the start of the process.
    pub fn count_since_snapshot(&self, transaction_count: u64) -> u64 {
        self.schedule.count_since_due(transaction_count)
    }

    /// Takes a snapshot of the newest complete checkpoint if one is due and the writer is idle.
    /// `transaction_count` counts the transactions from the start of the process up to the checkpoint.
    pub fn offer_state(
        &mut self,
        context: &ExecutionContext,
        certificate: Arc<StateCertificate>,
        transaction_count: u64,
    ) {
        let account_count = self.shared.certified_state.read().count_accounts();
        let committee = &context.membership.get_value().committee;
        let checkpoint = Checkpoint {
            height: certificate.statement.height,
            timestamp_ms: certificate.statement.timestamp_ms,
            epoch_start_height: committee.get_start_block().height,
            account_count,
            transaction_count,
        };
        if (self.shared.is_snapshot_requested).swap(false, Ordering::Relaxed) {
            self.schedule.request_snapshot();
        }
        let is_writing = self.is_writing.load(Ordering::Relaxed);
        if self.schedule.select_checkpoint(checkpoint, is_writing) {
            self.is_writing.store(true, Ordering::Relaxed);
            let first_indexes = (0..account_count).step_by(MAX_CHUNK_ACCOUNTS as usize);
            *self.shared.snapshot_versions.lock() = SnapshotVersions::new(account_count);
            let state = self.shared.certified_state.read();
            let paths = first_indexes
                .filter_map(|index| state.find_path(index))
                .collect();
            // The receiver is gone only when the node stops.
            _ = self.writer.send(SnapshotJob { certificate, paths });
        }
    }
}

/// `snapshot` is the loaded one, which began `carried_transaction_count` transactions before the resumed height.
pub fn start_thread(
    context: &Arc<ExecutionContext>,
    shared: &Arc<Shared>,
    snapshot: Option<StateHeader>,
    carried_transaction_count: u64,
) -> Result<SnapshotScheduler> {
    let path = context.directory.get_snapshot_directory();
    // A node with an object store frees its space by eviction, which needs a new snapshot.
    let directory = match context.log.get_sealed_log() {
        Some(_) => path.into(),
        None => context.log.get_disk_budget().limit_path(path),
    };
    let (writer, snapshots) = crossbeam_channel::bounded(1);
    let (shared, is_writing) = (shared.clone(), Arc::new(AtomicBool::new(false)));
    let last_height = snapshot.map_or(Height(0), |header| header.height);
    let scheduler = SnapshotScheduler {
        writer,
        shared: shared.clone(),
        is_writing: is_writing.clone(),
        schedule: Schedule::new(
            context.snapshot_interval_blocks,
            snapshot,
            shared.resumed_height,
            carried_transaction_count,
        ),
    };
    context.metrics.snapshot_height.set(u64::from(last_height));
    context.spawn_thread("snapshot-writer", move |context| {
        let find_horizon = |header: StateHeader| {
            (context.get_genesis()).find_horizon(header.height, header.timestamp_ms)
        };
        let mut previous_horizon = snapshot.map_or(Day::MIN, find_horizon);
        while let Some(job) = receive_item(context, &snapshots) {
            let (header, is_written) = (
                job.certificate.statement,
                write_snapshot(context, &shared, &directory, &job)?,
            );
            // The versions are freed after the lock is released.
            let _versions = std::mem::take(&mut *shared.snapshot_versions.lock());
            if !is_written {
                tracing::warn!(
                    height = header.height.0,
                    "skipping a snapshot that does not fit the disk"
                );
                is_writing.store(false, Ordering::Relaxed);
                continue;
            }
            // A restart may fall back on the previous snapshot, and then needs the claims of its horizon.
            shared.index.release_expired_entries(
                context.get_genesis().find_holder_horizon(previous_horizon),
            );
            previous_horizon = find_horizon(header);
            remove_increments(&directory, |height| height <= header.height)?;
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

/// Returns false if the snapshot does not fit the disk.
fn write_snapshot(
    context: &ExecutionContext,
    shared: &Shared,
    directory: &DiskPath,
    job: &SnapshotJob,
) -> Result<bool> {
    let account_count = job.paths[0].leaf_count;
    if !free_snapshot_space(
        directory.clone(),
        estimate_snapshot_bytes(directory, account_count),
    )? {
        return Ok(false);
    }
    // The snapshot is the cursor, so the records up to its height become durable first.
    shared.results.sync_records()?;
    let mut writer = SnapshotWriter::create_file(directory.clone())?;
    let mut write_bytes = |bytes: Vec<u8>| match writer.check_space(bytes.len())? {
        true => writer
            .append_bytes(&bytes, || context.is_stopping())
            .map(|()| true),
        false => Ok(false),
    };
    let mut encoder = SnapshotEncoder::new(&job.certificate, account_count, 0);
    for path in &job.paths {
        let accounts = shared
            .snapshot_versions
            .lock()
            .copy_chunk(&shared.ledger.read(), path.index);
        encoder.append_accounts(&accounts, path);
        if let Some(bytes) = encoder.take_bytes(MIN_WRITE_BYTES)
            && !write_bytes(bytes)?
        {
            return Ok(false);
        }
    }
    if !write_bytes(encoder.finish_contents())? {
        return Ok(false);
    }
    writer.replace_current().map(|()| true)
}

#[cfg(test)]
mod tests {
    use vatrena_ledger::UsedIds;
    use vatrena_types::{
        Operation, Outcome, Role, ValidatorIndex,
        testing::{TestNetwork, derive_key, get_euro, parse_account},
    };

    use super::*;

    #[test]
    fn chunks_are_those_of_the_first_checkpoint_while_the_ledger_advances() {
        const ACCOUNT_COUNT: u32 = 2 * MAX_CHUNK_ACCOUNTS + 9;
        let (network, key) = (TestNetwork::new(1), derive_key("any").get_public_key());
        let mut expected = Ledger::create_genesis(&network.genesis, None)
            .unwrap()
            .get_accounts()
            .to_vec();
        let role = Role::Customer {
            member: ValidatorIndex(0),
            currency: get_euro(),
        };
        let format_name = |index: u32| parse_account(&format!("a{index}"));
        expected.extend(
            (2..ACCOUNT_COUNT).map(|index| AccountState::new(format_name(index), role, key)),
        );
        let (mut ledger, mut sequences) = (Ledger::from_accounts(expected.clone()).unwrap(), 1..);
        let mut change_accounts = |ledger: &mut Ledger, indexes: &[u32]| {
            let opening = Operation::OpenAccount {
                account: format_name(ledger.count_accounts() as u32),
                currency: get_euro(),
                key,
            };
            let issues = indexes.iter().map(|&index| {
                (
                    "issuer-eur",
                    Operation::Issue {
                        account: format_name(index),
                        amount: 1,
                    },
                )
            });
            for (signer, operation) in issues.chain([("member-0", opening)]) {
                let transaction =
                    network.sign_operation(signer, sequences.next().unwrap(), operation);
                assert_eq!(
                    ledger
                        .execute_transaction(&transaction, 1, &mut UsedIds::default())
                        .outcome,
                    Outcome::Settled
                );
            }
        };
        let (mut versions, mut copied) = (SnapshotVersions::new(ACCOUNT_COUNT), Vec::new());
        for first_index in (0..ACCOUNT_COUNT).step_by(MAX_CHUNK_ACCOUNTS as usize) {
            // Each chunk has changes in released checkpoints, in an unreleased one, and after that.
            for is_released in [true, true, false] {
                change_accounts(
                    &mut ledger,
                    &[5, 5_000, 8_200, first_index + 3 + u32::from(is_released)],
                );
                ledger.end_checkpoint();
                if is_released {
                    versions.retain_versions(&ledger.release_checkpoint());
                }
            }
            change_accounts(&mut ledger, &[first_index + 2]);
            copied.extend(versions.copy_chunk(&ledger, first_index));
        }
        assert!(copied == expected);
    }
}
