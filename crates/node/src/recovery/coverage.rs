//! The parts of a [`Report`] on what a node has outside its own chain, or has lost.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use vatrena_recovery::{AbsentStores, BlockCertificate, Omission, Report};
use vatrena_storage::{Manifest, NodeDirectory, StoreInspection, has_segments};
use vatrena_types::Height;

use super::{NodeFiles, stored_log::StoredLog};

fn add_omission(report: &mut Report, last_height: Height, description: String) {
    report.omissions.push(Omission {
        last_height,
        description,
    });
}

/// In the order of [`AbsentStores`].
const STORE_PATHS: [fn(&NodeDirectory) -> PathBuf; 3] = [
    NodeDirectory::get_blocks_directory,
    NodeDirectory::get_batches_directory,
    NodeDirectory::get_results_directory,
];

/// Returns the stores of the log that the manifest lists, and that have no segment.
fn find_absent_stores(files: &NodeFiles) -> Result<AbsentStores> {
    let manifest = Manifest::open(files.get_path(NodeDirectory::get_data_directory))?;
    let mut absent = AbsentStores::default();
    for (is_absent, select_path) in absent.iter_mut().zip(STORE_PATHS) {
        let path = files.get_path(select_path);
        *is_absent = manifest.lists_store(&path) && !has_segments(&path)?;
    }
    Ok(absent)
}

fn describe_absent_store(files: &NodeFiles, index: usize) -> String {
    format!(
        "the segments of {} are missing; if that is a volume, mount it",
        files.get_path(STORE_PATHS[index]).display()
    )
}

/// Describes each store of the log that is absent now, and not in `reported`.
pub(super) fn describe_new_absences(
    files: &NodeFiles,
    reported: AbsentStores,
) -> Result<Vec<String>> {
    let absent = find_absent_stores(files)?;
    let indexes = (0..absent.len()).filter(|&index| absent[index] && !reported[index]);
    Ok(indexes
        .map(|index| describe_absent_store(files, index))
        .collect())
}

pub(super) fn add_disk_omissions(
    report: &mut Report,
    files: &NodeFiles,
    log: &StoredLog,
) -> Result<()> {
    let highest_height =
        (report.headers.iter().map(|header| header.height)).fold(log.highest_height, Height::max);
    let absent = find_absent_stores(files)?;
    report.member = (report.member).map(|member| member.bind_absent_stores(absent));
    for (index, last_height) in [Height::MAX, highest_height, highest_height]
        .into_iter()
        .enumerate()
    {
        if absent[index] {
            add_omission(report, last_height, describe_absent_store(files, index));
        }
    }
    if log.highest_height > 0 && report.highest_hash.is_none() {
        let description = format!(
            "the header of its last block, {}, is damaged or missing",
            log.highest_height
        );
        add_omission(report, log.highest_height, description);
    }
    Ok(())
}

/// Adds what `log` lacks of the store. Fails if only the store has anything, since a restore then loses nothing, and
/// spares the node the execution of the whole log.
pub(super) fn add_store(
    report: &mut Report,
    log: &StoredLog,
    store: StoreInspection,
) -> Result<()> {
    let sealed_height = store.get_last_block().height;
    let has_local_header =
        (log.blocks.iter()).any(|blocks| blocks.get_heights().get_highest_height() > 0);
    ensure!(
        log.adopted.is_none()
            || has_local_header
            || !log.unassembled_batches.is_empty()
            || report
                .headers
                .iter()
                .any(|header| header.height > sealed_height),
        "the store has the blocks up to {sealed_height}, and data/ has none; rename data/, run `vatrena restore`, and \
         repeat this command"
    );
    if let Some(fork) = &log.forked_store {
        let mut description = format!(
            "the chain has forked: the store has another block {} than data/, and its chain ends at block {sealed_height}",
            fork.height
        );
        if store.get_recovery_number() >= report.recovery_number {
            description += ". If the members choose that chain, rename data/, run `vatrena restore`, and begin again";
            report.has_fork_evidence = true;
            report.forked_store_hash = fork.blocks.last().map(|block| block.header.get_hash());
            for block in &fork.blocks {
                report.headers.push(block.header.clone());
                (report.certificates)
                    .extend(block.certificate.clone().map(BlockCertificate::Commit));
            }
        }
        add_omission(report, Height(0), description);
    }
    report.recovery_number = report.recovery_number.max(store.get_recovery_number());
    (report.change_lists).extend(Some(store.changes).filter(|changes| !changes.is_empty()));
    for warning in store.warnings {
        add_omission(report, Height(0), warning);
    }
    for blocks in store.unreadable {
        add_omission(report, blocks.last_height, blocks.cause);
    }
    Ok(())
}
