//! Applies a [`Decision`] to a stopped node.
//!
//! Storing the decision commits the node to it. Every later step is idempotent, and the node finishes them before
//! it starts. No step deletes anything: the stores keep what they set aside, and a file is copied before it is replaced.

use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use vatrena_consensus::WalRecord;
use vatrena_recovery::{AbsentStores, Decision, MemberDirectory, NodePlan};
use vatrena_storage::{
    BlockStore, DirectoryLock, LogCursor, NodeDirectory, RecoveryPlan, Wal, commit_recovery,
    create_directory, disk::DiskPath, read_checksummed, sync_directory, write_atomically,
    write_checksummed,
};
use vatrena_types::{
    CertifiedChange, Genesis, Height, RecoveryPoint, SignedBatchHeader, ValidatorIndex, encode,
    get_recovery_number,
};

use super::{
    BACKUP_PREFIX, FILE_VERSION, NodeFiles, StoppedNode, StoredDecision,
    coverage::describe_new_absences,
    read_wal_records,
    stored_log::{StoredLog, ignore_corruption},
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

/// Applies `decision` to `node`, which is that of `member`. Unless `abandons_unreported`, it
/// refuses a node with blocks that the decision abandons without the members' knowledge, and one that lacks a
/// directory of its log unless its report did too.
pub fn apply_decision(
    node: &StoppedNode,
    member: Option<MemberDirectory>,
    decision: Decision,
    abandons_unreported: bool,
) -> Result<Application> {
    let files = NodeFiles(node.directory.clone());
    let genesis = files.read_genesis()?;
    decision.verify_blocks(&genesis)?;
    let point = decision.compute_point();
    // Applying an earlier decision again would hide blocks that the node has reported.
    let last = match files.read_decision()? {
        Some(stored) if stored.is_finished && stored.decision.number < decision.number => {
            files.read_committed_point()?
        }
        _ => resume_recovery(files.0.clone())?,
    };
    if let Some(last) = last.filter(|last| last.number >= point.number) {
        ensure!(
            last == point,
            "this node has applied recovery {} with id {}, and the decision is recovery {} with id {}; nothing was \
             changed. A further recovery needs new reports",
            last.number,
            last.id,
            point.number,
            point.id
        );
        // After a restore, only data/ knows of the recovery.
        if (files.read_decision()?).is_none_or(|stored| stored.decision != decision) {
            let _lock = DirectoryLock::acquire_exclusive(&files.0)?;
            store_decision(&files, decision, false)?;
        }
        return Ok(Application::Repeated);
    }
    let _lock = DirectoryLock::acquire_exclusive(&files.0)?;
    let reported_absences = member.and_then(|member| decision.find_reported_stores(member));
    let kept = prepare_log(
        node,
        &genesis,
        (&decision, reported_absences),
        abandons_unreported,
    )?;
    store_decision(&files, decision, reported_absences.is_some())?;
    Ok(Application::KeptUpTo(kept.height))
}

/// Decides what the node keeps of its disk and its store, and records that. The later steps do not read the store.
fn prepare_log(
    node: &StoppedNode,
    genesis: &Genesis,
    (decision, reported_absences): (&Decision, Option<AbsentStores>),
    abandons_unreported: bool,
) -> Result<LogCursor> {
    let files = NodeFiles(node.directory.clone());
    let (sealed_log, store) = node.inspect_store(genesis)?.unzip();
    // A store that knows of the recovery has only blocks of the continued chain.
    let store = store.filter(|store| store.get_recovery_number() < decision.number);
    let log = StoredLog::open(&files, sealed_log, store.as_ref())?;
    let plan = plan_node(&log, decision)?;
    let last_number = files
        .read_committed_point()?
        .map_or(0, |point| point.number);
    let forked_end = (log.forked_store.as_ref())
        .filter(|_| {
            store
                .as_ref()
                .is_some_and(|store| store.get_recovery_number() >= last_number)
        })
        .and_then(|fork| fork.blocks.last());
    // The node's report may have had what an unmounted volume hides now, and a commit would set that aside.
    let mut refusals = describe_new_absences(&files, reported_absences.unwrap_or_default())?;
    // `decide` has listed these for a node with a report.
    let unreadable = store.iter().flat_map(|store| &store.unreadable);
    refusals.extend(
        unreadable
            .filter(|blocks| {
                reported_absences.is_none() && blocks.last_height > decision.agreed.height
            })
            .map(|blocks| {
                format!(
                    "the store may have later blocks that no report had: {}; repair that object",
                    blocks.cause
                )
            }),
    );
    if plan.has_unreported_blocks
        || forked_end.is_some_and(|block| !decision.is_reported(&block.header))
    {
        refusals.push(
            "this node or its store has finalized blocks that no report had, and that the decision abandons; if the \
             network has not continued, inspect every node and decide again"
                .to_owned(),
        );
    }
    ensure!(
        abandons_unreported || refusals.is_empty(),
        "{}. Otherwise pass --abandon-unreported; nothing was changed",
        refusals.join(", and ")
    );
    let kept = plan.kept.as_ref().map(LogCursor::from).unwrap_or_default();
    log.store_adopted_entries(&kept)?;
    if let Some(store) = store.filter(|_| log.forked_store.is_none()) {
        store.adopt_blocks(
            files.get_path(NodeDirectory::get_data_directory),
            log.adopted.as_ref(),
        )?;
    }
    write_kept_block(&files, decision, &kept)?;
    Ok(kept)
}

fn store_decision(files: &NodeFiles, decision: Decision, has_reported: bool) -> Result<()> {
    let stored = StoredDecision {
        has_reported,
        decision,
        is_finished: false,
    };
    write_checksummed(files.get_decision_path(), FILE_VERSION, &stored)?;
    finish_application(files, stored)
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
        true => reset_data_directory(files, &stored, WalRecord::DataLost)?,
        false => finish_application(files, stored)?,
    }
    Ok(Some(point))
}

fn plan_node(log: &StoredLog, decision: &Decision) -> Result<NodePlan> {
    decision.plan_node(log.read_header(log.highest_height)?.as_ref(), |height| {
        log.read_own_header(height)
    })
}

/// The file with the last block that this data directory has kept under `decision`.
fn get_kept_path(files: &NodeFiles, decision: &Decision) -> DiskPath {
    let name = format!(
        "{BACKUP_PREFIX}{}/kept-{}",
        decision.number,
        decision.compute_point().id
    );
    files.get_path(NodeDirectory::get_data_directory).join(name)
}

fn write_kept_block(files: &NodeFiles, decision: &Decision, kept: &LogCursor) -> Result<()> {
    let path = get_kept_path(files, decision);
    create_directory(path.get_parent())?;
    Ok(write_checksummed(path, FILE_VERSION, kept)?)
}

/// Returns the last block that the node keeps. Once the agreed headers are stored, they no longer show which batches
/// are abandoned, so the result exceeds that of the first application only if the node has continued the chain.
fn find_kept_block(files: &NodeFiles, stored: &StoredDecision) -> Result<LogCursor> {
    let decision = &stored.decision;
    let recorded: Option<LogCursor> = ignore_corruption(read_checksummed(
        get_kept_path(files, decision),
        FILE_VERSION,
    ))?;
    if let Some(kept) = recorded.clone().filter(|_| !stored.is_finished) {
        return Ok(kept);
    }
    let sealed_log = crate::store::open_listed_log(&NodeDirectory(files.0.to_path_buf()))?;
    let log = StoredLog::open(files, sealed_log, None)?;
    if let Some(continued) = find_continued_block(&log, decision)? {
        return Ok(continued);
    }
    let planned = plan_node(&log, decision)?
        .kept
        .as_ref()
        .map(LogCursor::from)
        .unwrap_or_default();
    let kept = recorded
        .filter(|kept| kept.height < planned.height)
        .unwrap_or(planned);
    write_kept_block(files, decision, &kept).map(|()| kept)
}

/// Returns the last assembled block if it was proposed after the recovery, and the index has its batches. Then only
/// the manifest has lost the recovery.
fn find_continued_block(log: &StoredLog, decision: &Decision) -> Result<Option<LogCursor>> {
    let height = log.assembled.height.min(log.highest_height);
    let [Some(header), parent] = [
        log.read_header(height)?,
        log.read_header(height.saturating_sub(1))?,
    ] else {
        return Ok(None);
    };
    // The first block of an epoch has no view.
    let view = parent.map_or(0, |parent| parent.view).max(header.view);
    if get_recovery_number(view) != decision.number {
        return Ok(None);
    }
    for (lane, entry) in
        ValidatorIndex::enumerate(&header.lanes).filter(|(_, entry)| entry.height > 0)
    {
        if entry.height > log.assembled.get_lane_height(lane.into()) {
            return Ok(None);
        } else if let Some(bytes) = log.read_ordered_batch(lane, entry.height)?
            && SignedBatchHeader::decode_prefix(&bytes)?
                .header
                .compute_id()
                != entry.get_tip_id(lane)
        {
            return Ok(None);
        }
    }
    Ok(Some(LogCursor::from(&header)))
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
    reset_data_directory(files, &stored, mark)?;
    let (genesis, known_path) = (
        files.read_genesis()?,
        files.get_path(NodeDirectory::get_known_changes_path),
    );
    // A genesis file that lists the recovery was exported after it, so its later changes are of the continued chain.
    let is_continued = genesis.recoveries.last() == decision.list_records().last();
    if !(is_continued && has_continued_changes(&genesis, decision, &known_path)?) {
        replace_changes(files, decision, known_path)?;
    }
    rewrite_genesis(
        files,
        decision,
        &match is_continued {
            true => genesis,
            false => decision.build_genesis(&genesis)?,
        },
    )?;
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
fn reset_data_directory(files: &NodeFiles, stored: &StoredDecision, mark: WalRecord) -> Result<()> {
    let (decision, point) = (&stored.decision, stored.decision.compute_point());
    if files.read_committed_point()?.as_ref() == Some(&point) {
        return Ok(());
    }
    let kept = find_kept_block(files, stored)?;
    replace_wal(files, decision, mark)?;
    if kept.height <= point.agreed.height {
        replace_abandoned_files(files, decision)?;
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

fn replace_abandoned_files(files: &NodeFiles, decision: &Decision) -> Result<()> {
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
                write_atomically(&backup_path, &path.read_intact_pages()?)?;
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
        _ => record.get_lock().map(|lock| lock.get_block()),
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

/// Returns whether the file at `path` has the changes of `decision`, and only valid later ones.
fn has_continued_changes(genesis: &Genesis, decision: &Decision, path: &DiskPath) -> Result<bool> {
    let changes: Vec<Arc<CertifiedChange>> =
        ignore_corruption(read_checksummed(path, CHANGES_FILE_VERSION))?.unwrap_or_default();
    let mut continued = genesis.clone();
    continued.set_recovery(decision.compute_point());
    Ok(changes.len() > decision.changes.len() && continued.apply_changes(&changes).is_ok())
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
fn rewrite_genesis(files: &NodeFiles, decision: &Decision, genesis: &Genesis) -> Result<()> {
    let path = files.get_path(NodeDirectory::get_genesis_path);
    back_up_file(files, decision, &path)?;
    Ok(write_atomically(path, genesis.format_toml().as_bytes())?)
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
