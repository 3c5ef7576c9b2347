//! Recognizes a validator's old disk by its object store, which has later blocks.
//!
//! Up to f old disks need no recognition. More of them would fork the chain, unless they count as lost. So until the
//! store has answered, consensus does not rely on the disk (C7 of `docs/protocol.md`).

use std::{
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
};

use anyhow::{Result, ensure};
use vatrena_consensus::DiskCheck;
use vatrena_replica::Membership;
use vatrena_runtime::Supervisor;
use vatrena_storage::{
    BlockStore, Manifest, TierReport, TierWorker, disk::DiskPath, read_checksummed, sync_directory,
    write_atomically, write_checksummed,
};
use vatrena_types::{CommitCertificate, Height};

use crate::{
    config::{NodeConfig, NodeDirectory},
    lost_disk::mark_lost_disk,
    status::Status,
};

const HEIGHT_FILE_VERSION: u32 = 1;

const CHECKS: [DiskCheck; 4] = [
    DiskCheck::Passed,
    DiskCheck::Pending,
    DiskCheck::Failed,
    DiskCheck::Outdated,
];

/// A [`DiskCheck`] that the control thread can read without a lock.
#[derive(Debug, Default)]
pub(crate) struct SharedDiskCheck {
    index: AtomicU8,
    /// The store's newest, if the disk is outdated.
    certificate: OnceLock<Arc<CommitCertificate>>,
}

impl SharedDiskCheck {
    pub fn get_value(&self) -> DiskCheck {
        CHECKS[usize::from(self.index.load(Relaxed))]
    }

    pub fn get_certificate(&self) -> Option<Arc<CommitCertificate>> {
        self.certificate.get().cloned()
    }

    fn find_index(check: DiskCheck) -> u8 {
        let index = CHECKS.iter().position(|other| *other == check);
        index.expect("every value is listed") as u8
    }

    /// Returns whether the value has changed. `Passed` is final.
    pub fn update_value(&self, check: DiskCheck) -> bool {
        let (index, passed_index) = (Self::find_index(check), Self::find_index(DiskCheck::Passed));
        let update_index = |old| (old != passed_index && old != index).then_some(index);
        self.index
            .fetch_update(Relaxed, Relaxed, update_index)
            .is_ok()
    }
}

fn get_confirmation_path(directory: &NodeDirectory) -> PathBuf {
    directory.get_data_directory().join("disk-confirmed")
}

/// Records the operator's word that the disk of a running validator, whose store is down, is no old copy.
pub fn confirm_disk(directory: &NodeDirectory) -> Result<()> {
    let path = directory.get_data_directory();
    ensure!(path.try_exists()?, "{} does not exist", path.display());
    Ok(write_atomically(get_confirmation_path(directory), &[])?)
}

/// Deletes the record of [`confirm_disk`], and returns whether there was one. It counts only for the running process,
/// since a copy of the disk may contain it.
fn take_confirmation(directory: &NodeDirectory) -> bool {
    std::fs::remove_file(get_confirmation_path(directory)).is_ok()
}

/// The file with the recovery number and the highest block that the disk had before its first start without a passed
/// check. Later headers come from changes and from peers, and do not show the age of the write-ahead log.
fn get_height_path(directory: &NodeDirectory) -> PathBuf {
    directory.get_data_directory().join("unchecked-height")
}

/// Returns `None` if the last check has passed, or if a recovery has replaced the write-ahead log since.
fn read_unchecked_height(
    directory: &NodeDirectory,
    membership: &Membership,
) -> Result<Option<Height>> {
    match read_checksummed::<(u16, Height)>(get_height_path(directory), HEIGHT_FILE_VERSION) {
        Err(error) if error.is_corruption() => Ok(Some(Height(0))),
        record => Ok(record?
            .filter(|&(number, _)| number == membership.genesis.get_recovery_number())
            .map(|(_, height)| height)),
    }
}

pub(super) fn delete_unchecked_height(directory: &NodeDirectory) -> Result<()> {
    let path = get_height_path(directory);
    if path.try_exists()? {
        DiskPath::from(path).remove_file()?;
        sync_directory(directory.get_data_directory())?;
    }
    Ok(())
}

/// Records the height that the check compares with the store. It must precede every write to `blocks`.
pub(crate) fn record_unchecked_height(
    (directory, config): (&NodeDirectory, &NodeConfig),
    membership: &Membership,
    blocks: &BlockStore,
) -> Result<()> {
    if config.store.is_none() || membership.member.is_none() {
        return delete_unchecked_height(directory);
    }
    if read_unchecked_height(directory, membership)?.is_none() {
        let height = Manifest::open(directory.get_data_directory())?.compute_disk_height(blocks);
        let record = (membership.genesis.get_recovery_number(), height);
        write_checksummed(get_height_path(directory), HEIGHT_FILE_VERSION, &record)?;
    }
    Ok(())
}

/// Makes `worker` compare the store with the recorded height, if there is one.
pub(super) fn apply_unchecked_height(
    directory: &NodeDirectory,
    membership: &Membership,
    worker: &mut TierWorker,
) -> Result<()> {
    if let Some(height) = read_unchecked_height(directory, membership)? {
        worker.ignore_later_blocks(height);
    }
    Ok(())
}

/// Starts the check of a validator's disk, before the first round of `worker`.
pub(super) fn start_check(
    directory: &NodeDirectory,
    membership: &Membership,
    status: &Status,
    worker: &mut TierWorker,
) -> Result<()> {
    apply_unchecked_height(directory, membership, worker)?;
    take_confirmation(directory);
    let index = SharedDiskCheck::find_index(DiskCheck::Pending);
    status.disk_check.index.store(index, Relaxed);
    Ok(())
}

/// Publishes the state of the check, and adds its consequence to the failure in `report`. Returns whether the check
/// has passed, and needs no further call.
pub(super) fn advance_check(
    (supervisor, directory): (&Supervisor, &NodeDirectory),
    status: &Arc<Status>,
    worker: &TierWorker,
    report: &mut TierReport,
) -> Result<bool> {
    if status.disk_check.get_value() != DiskCheck::Passed {
        publish_check((supervisor, directory), status, worker, report)?;
    }
    let has_passed = status.disk_check.get_value() == DiskCheck::Passed;
    if has_passed {
        // The next rounds upload later blocks, which must not make this disk look old.
        delete_unchecked_height(directory)?;
    }
    Ok(has_passed)
}

fn publish_check(
    (supervisor, directory): (&Supervisor, &NodeDirectory),
    status: &Arc<Status>,
    worker: &TierWorker,
    report: &mut TierReport,
) -> Result<()> {
    if let Some(certificate) = worker.get_later_certificate() {
        (status.disk_check.certificate).get_or_init(|| certificate.clone());
    }
    let check = match (worker.is_disk_outdated(), &mut report.failure) {
        (Some(true), _) => DiskCheck::Outdated,
        (Some(false), _) => DiskCheck::Passed,
        (None, None) => DiskCheck::Pending,
        (None, Some(_)) if take_confirmation(directory) => {
            tracing::warn!("the operator has confirmed that the data directory is no old copy");
            DiskCheck::Passed
        }
        (None, Some(failure)) => {
            failure.push_str(
                ". Only the store can show that data/ is no old copy, so this validator waits for it, or for peers \
                 whose stores have answered. If you are sure, run `vatrena store confirm-disk`",
            );
            DiskCheck::Failed
        }
    };
    if status.disk_check.update_value(check) && check == DiskCheck::Outdated {
        tracing::warn!(
            "the object store is ahead of the data directory, so the validator starts as after a lost disk"
        );
        mark_lost_disk(supervisor, directory, status.clone())?;
    }
    Ok(())
}
