//! Applies a [`Decision`] to a stopped node.
//!
//! Storing the decision commits the node to it. Every later step is idempotent, and the node finishes them before
//! it starts. No step deletes anything: the stores keep what they set aside, and a file is copied before it is replaced.

use anyhow::{Context as _, Result, ensure};
use vatrena_consensus::{VoteCertificate, WalRecord};
use vatrena_recovery::{Decision, MemberDirectory, NodePlan};
use vatrena_storage::{
    BlockStore, DirectoryLock, LogCursor, NodeDirectory, RecoveryPlan, Wal, commit_recovery,
    create_directory, disk::DiskPath, sync_directory, write_atomically, write_checksummed,
};
use vatrena_types::{Height, RecoveryPoint, encode, get_recovery_number};

use super::{
    BACKUP_PREFIX, FILE_VERSION, NodeFiles, StoredDecision, read_wal_records, stored_log::StoredLog,
};
use crate::{epochs::CHANGES_FILE_VERSION, fork};

const WAL_FILE: &str = "wal.segment";

#[derive(Debug, PartialEq, Eq)]
pub enum Application {
    /// The node has set aside whatever it stored above this height.
    KeptUpTo(Height),
    /// An earlier call had committed the node to the decision.
    Repeated,
}

/// Applies `decision` to the node in `directory`, which is that of `member`. Unless `abandons_unreported`, it
/// refuses a node with blocks that the decision abandons without the members' knowledge.
pub fn apply_decision(
    directory: DiskPath,
    member: Option<MemberDirectory>,
    decision: Decision,
    abandons_unreported: bool,
) -> Result<Application> {
    let files = NodeFiles(directory);
    decision.verify_blocks(&files.read_genesis()?)?;
    let point = decision.compute_point();
    if let Some(last) = resume_recovery(files.0.clone())?.filter(|last| last.number >= point.number)
    {
        ensure!(
            last == point,
            "this node has applied recovery {} with id {}, and the decision is recovery {} with id {}; nothing was \
             changed. A further recovery needs new reports",
            last.number,
            last.id,
            point.number,
            point.id
        );
        return Ok(Application::Repeated);
    }
    let _lock = DirectoryLock::acquire_exclusive(&files.0)?;
    let plan = plan_node(&files, &decision)?;
    ensure!(
        abandons_unreported || !plan.has_unreported_blocks,
        "this node has finalized blocks that no report had, and that the decision abandons; nothing was changed. If \
         the network has not continued, inspect every node and decide again. Otherwise pass --abandon-unreported"
    );
    let stored = StoredDecision {
        has_reported: member.is_some_and(|member| decision.members.contains(&member)),
        decision,
        is_finished: false,
    };
    write_checksummed(files.get_decision_path(), FILE_VERSION, &stored)?;
    finish_application(&files, stored)?;
    Ok(Application::KeptUpTo(
        plan.kept.map_or(Height(0), |header| header.height),
    ))
}

/// Returns the last recovery of the node in `directory`. It first finishes an interrupted [`apply_decision`], and
/// applies the stored decision to a data directory that has been replaced or restored since, or whose write-ahead
/// log has.
pub fn resume_recovery(directory: DiskPath) -> Result<Option<RecoveryPoint>> {
    let files = NodeFiles(directory);
    let point = apply_stored_decision(&files)?;
    if let Some(point) = &point {
        discard_abandoned_wal(&files, point)?;
    }
    Ok(point)
}

fn apply_stored_decision(files: &NodeFiles) -> Result<Option<RecoveryPoint>> {
    let committed = files.read_committed_point()?;
    let Some(stored) = files.read_decision()? else {
        return Ok(committed);
    };
    let point = stored.decision.compute_point();
    let is_current = |committed: &RecoveryPoint| {
        committed.number > point.number || (*committed == point && stored.is_finished)
    };
    if committed.as_ref().is_some_and(is_current) {
        return Ok(committed);
    }
    let _lock = DirectoryLock::acquire_exclusive(&files.0)?;
    tracing::info!(
        number = point.number,
        "applying the stored decision of a recovery"
    );
    match stored.is_finished {
        // The validator may have voted since the recovery, so it starts as after any lost disk.
        true => reset_data_directory(files, &stored.decision, WalRecord::DataLost)?,
        false => finish_application(files, stored)?,
    }
    Ok(Some(point))
}

fn plan_node(files: &NodeFiles, decision: &Decision) -> Result<NodePlan> {
    let log = StoredLog::open(files)?;
    decision.plan_node(log.read_header(log.highest_height)?.as_ref(), |height| {
        log.read_own_header(height)
    })
}

fn finish_application(files: &NodeFiles, mut stored: StoredDecision) -> Result<()> {
    let decision = &stored.decision;
    // Without the recovery's id, the validator could not connect to a peer that has it. So it has signed nothing
    // on the continued chain, and an empty write-ahead log is complete. A node without a report may be a later
    // replacement of one that has signed.
    let mark = match stored.has_reported {
        true => WalRecord::Joined,
        false => WalRecord::DataLost,
    };
    reset_data_directory(files, decision, mark)?;
    replace_changes(
        files,
        decision,
        files.get_path(NodeDirectory::get_known_changes_path),
    )?;
    rewrite_genesis(files, decision)?;
    if stored.has_reported {
        store_agreed_blocks(files, decision)?;
    }
    stored.is_finished = true;
    Ok(write_checksummed(
        files.get_decision_path(),
        FILE_VERSION,
        &stored,
    )?)
}

/// Sets aside what the decision abandons, and starts a write-ahead log with `mark`. The stores' commit comes
/// last, so it shows that all of this is done.
fn reset_data_directory(files: &NodeFiles, decision: &Decision, mark: WalRecord) -> Result<()> {
    let point = decision.compute_point();
    if files.read_committed_point()?.as_ref() == Some(&point) {
        return Ok(());
    }
    let kept = match plan_node(files, decision)?.kept {
        Some(header) => LogCursor::from(&header),
        None => LogCursor {
            height: Height(0),
            lane_heights: Vec::new(),
        },
    };
    replace_wal(files, decision, mark)?;
    replace_changes(
        files,
        decision,
        files.get_path(NodeDirectory::get_changes_path),
    )?;
    // The scan's files may name damage in abandoned blocks.
    let scan_paths = files
        .find_path(NodeDirectory::get_scan_directory)?
        .map(|path| path.list_directory());
    for path in scan_paths
        .transpose()?
        .into_iter()
        .flatten()
        .chain(files.find_path(fork::get_path)?)
    {
        back_up_file(files, decision, &path)?;
        path.remove_file()
            .with_context(|| format!("cannot move {}", path.display()))?;
        sync_directory(path.get_parent())?;
    }
    let plan = RecoveryPlan {
        agreed_height: point.agreed.height,
        agreed_hash: point.agreed.get_hash(),
        kept,
        decision: encode(&point),
    };
    commit_recovery(files.get_path(NodeDirectory::get_data_directory), &plan)?;
    Ok(())
}

/// Copies the file at `path`, if there is one, unless an interrupted attempt has done so.
fn back_up_file(files: &NodeFiles, decision: &Decision, path: &DiskPath) -> Result<()> {
    copy_to_backup(files, &decision.number.to_string(), path)
}

fn copy_to_backup(files: &NodeFiles, suffix: &str, path: &DiskPath) -> Result<()> {
    let directory = files
        .get_path(NodeDirectory::get_data_directory)
        .join(format!("{BACKUP_PREFIX}{suffix}"));
    let backup_path = directory.join(path.file_name().expect("the path names a file"));
    let copy_file = || {
        if path.try_exists()? {
            create_directory(&directory)?;
            if !backup_path.try_exists()? {
                write_atomically(&backup_path, &path.read_file(u32::MAX.into())?)?;
            }
            // A killed attempt may have left either name unsynced.
            sync_directory(&directory)?;
            sync_directory(directory.get_parent())?;
        }
        anyhow::Ok(())
    };
    copy_file()
        .with_context(|| format!("cannot copy {} to {}", path.display(), directory.display()))
}

fn replace_wal(files: &NodeFiles, decision: &Decision, mark: WalRecord) -> Result<()> {
    let directory = files.get_path(NodeDirectory::get_wal_directory);
    back_up_file(files, decision, &directory.join(WAL_FILE))?;
    let records = [mark, WalRecord::Epoch(decision.changes.len() as u64)];
    reset_wal(&directory, &decision.compute_point(), &records)
}

/// Replaces the write-ahead log in `directory` with `new_records` and its confirmations of the clock.
fn reset_wal(directory: &DiskPath, point: &RecoveryPoint, new_records: &[WalRecord]) -> Result<()> {
    let mut records = read_wal_records(directory)?;
    records.retain(|record| matches!(record, WalRecord::ClockConfirmed { .. }));
    records.extend_from_slice(new_records);
    let (mut wal, _) = Wal::open(directory)?;
    wal.rewrite_records(records.iter().map(WalRecord::encode_record))?;
    Ok(write_atomically(get_stamp_path(directory, point), &[])?)
}

/// Returns the path of the empty file which shows that the write-ahead log in `directory` was reset for `point`.
fn get_stamp_path(directory: &DiskPath, point: &RecoveryPoint) -> DiskPath {
    directory.join(format!("recovery-{}", point.id))
}

/// Resets a write-ahead log from before the recovery at `point`. It may be on a volume that was not mounted when the
/// decision was applied, or have been restored from a backup.
fn discard_abandoned_wal(files: &NodeFiles, point: &RecoveryPoint) -> Result<()> {
    let directory = files.get_path(NodeDirectory::get_wal_directory);
    let (records, stamp_path) = (
        read_wal_records(&directory)?,
        get_stamp_path(&directory, point),
    );
    if is_wal_current(&records, stamp_path.try_exists()?, point) {
        return Ok(());
    } else if records.is_empty() {
        create_directory(&directory)?;
        return Ok(write_atomically(stamp_path, &[])?);
    }
    let _lock = DirectoryLock::acquire_exclusive(&files.0)?;
    tracing::warn!(
        number = point.number,
        "the write-ahead log does not belong to the last recovery, so the node starts as after a lost disk"
    );
    let suffix = format!("{}-wal", point.number);
    copy_to_backup(files, &suffix, &directory.join(WAL_FILE))?;
    reset_wal(&directory, point, &[WalRecord::DataLost])
}

/// Returns whether the write-ahead log with `records` was written after the recovery at `point`. Its blocks show that
/// if it has any above the agreed one.
fn is_wal_current(records: &[WalRecord], has_stamp: bool, point: &RecoveryPoint) -> bool {
    let blocks = records.iter().filter_map(|record| match record {
        WalRecord::Header(header) => Some(header.get_ref()),
        WalRecord::Finalized(commit) => Some(commit.statement.0),
        WalRecord::Lock(lock) => Some(VoteCertificate::Ordinary(lock.clone()).get_block()),
        WalRecord::FastLock(lock) => Some(VoteCertificate::Fast(lock.clone()).get_block()),
        _ => None,
    });
    let later_blocks = blocks.filter(|block| block.height > point.agreed.height);
    match later_blocks
        .map(|block| get_recovery_number(block.view))
        .max()
    {
        Some(number) => number >= point.number,
        None => has_stamp,
    }
}

fn replace_changes(files: &NodeFiles, decision: &Decision, path: DiskPath) -> Result<()> {
    if path.try_exists()? || !decision.changes.is_empty() {
        back_up_file(files, decision, &path)?;
        write_checksummed(path, CHANGES_FILE_VERSION, &decision.changes)?;
    }
    Ok(())
}

/// Adds the recovery to the genesis file, which the member's clients read too, and removes the abandoned changes.
/// The file is replaced, so that the directory never matches its report again.
fn rewrite_genesis(files: &NodeFiles, decision: &Decision) -> Result<()> {
    let path = files.get_path(NodeDirectory::get_genesis_path);
    let text = decision
        .build_genesis(&files.read_genesis()?)?
        .format_toml();
    back_up_file(files, decision, &path)?;
    Ok(write_atomically(path, text.as_bytes())?)
}

/// Stores the decision's headers, some of which may be in no block store. The node then fetches the others.
fn store_agreed_blocks(files: &NodeFiles, decision: &Decision) -> Result<()> {
    let store = BlockStore::open(files.get_path(NodeDirectory::get_blocks_directory))?;
    for block in decision.verify_blocks(&files.read_genesis()?)? {
        if !store.is_archive_unavailable(block.header.height) {
            store.put_block(&block)?;
        }
    }
    Ok(store.sync_blocks()?)
}
