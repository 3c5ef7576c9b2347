//! The rows of "The data directory" in `docs/storage.md`, in each state of one of three validators.

use std::{path::Path, time::Duration};

use anyhow::{Context as _, Result, ensure};
use vatrena_node::{
    control::Phase,
    operator::{FindingCode, StatusReport},
};
use vatrena_simulated_kernel::Crash;

use super::epochs::apply_change;
use crate::{
    changes::ChangeKind,
    cluster::Cluster,
    faults::{LOW_FREE_BYTES, delete_path, list_record_offsets, set_free_bytes},
    inspection::{check_served_data, read_status, wait_for_recovery, wait_until},
    network::{DATA_DIRECTORY, DISK_BYTES, choose_value, get_disk},
    wal_damage::{damage_wal_record, list_wal_records},
};

const VICTIM: usize = 0;
const PEERS: [usize; 2] = [1, 2];

/// The paths under `data/` that are deleted together, and whether the validator then counts as faulty.
type Loss = (&'static [&'static str], bool);

const DERIVED_LOSSES: [Loss; 3] = [
    (&["results"], false),
    (&["snapshots", "sequence-index", "feed-index"], false),
    (&["changes", "chain-id", "scan", "manifest/reserve"], false),
];
const INDEX_LOSSES: [Loss; 2] = [
    (&["batches/0000000000.index", "blocks/checkpoint"], false),
    (&["batches/checkpoint", "blocks/0000000000.index"], false),
];
const LOG_LOSSES: [Loss; 5] = [
    (&["batches"], true),
    (&["blocks"], true),
    (&["batches/segments"], true),
    (&["blocks/segments"], true),
    (&["wal"], true),
];

pub fn lose_log(cluster: &mut Cluster, has_change: bool) -> Result<()> {
    check_losses(cluster, has_change, &LOG_LOSSES)
}

pub fn lose_derived_files(cluster: &mut Cluster) -> Result<()> {
    check_losses(
        cluster,
        true,
        &[&DERIVED_LOSSES[..], &INDEX_LOSSES].concat(),
    )
}

pub fn lose_files_during_backfill(cluster: &mut Cluster) -> Result<()> {
    for path in ["snapshots", "batches/gap"] {
        start_paused_backfill(cluster)?;
        set_free_bytes(VICTIM, DISK_BYTES);
        delete_paths(cluster, VICTIM, &[path])?;
        wait_for_recovery(cluster)?;
        check_served_data(cluster)?;
    }
    apply_change(cluster, ChangeKind::Parameter, VICTIM)?;
    wait_for_recovery(cluster)?;
    start_paused_backfill(cluster)?;
    for loss in INDEX_LOSSES.into_iter().chain(LOG_LOSSES.into_iter().rev()) {
        restart_with_loss(cluster, loss)?;
    }
    set_free_bytes(VICTIM, DISK_BYTES);
    wait_for_recovery(cluster)
}

pub fn lose_all_indexes(cluster: &mut Cluster) -> Result<()> {
    const INDEX: &str = "batches/0000000000.index";
    let data_directory = Path::new(DATA_DIRECTORY);
    // The first checkpoint follows after a second.
    cluster.run_for(Duration::from_secs(3));
    for member in PEERS {
        cluster.crash_node(member, Crash::Kill, Duration::ZERO);
    }
    delete_paths(cluster, VICTIM, &[INDEX])?;
    get_disk(PEERS[0]).corrupt_range(data_directory.join(INDEX), 0..3 * 4_096);
    get_disk(PEERS[1]).corrupt_range(data_directory.join("batches/checkpoint"), 10..14);
    wait_for_recovery(cluster)?;
    check_served_data(cluster)?;

    for member in 0..cluster.nodes.len() {
        apply_change(cluster, ChangeKind::VotingKey, member)?;
        wait_for_recovery(cluster)?;
    }
    (0..cluster.nodes.len()).try_for_each(|member| delete_paths(cluster, member, &[INDEX]))?;
    wait_for_recovery(cluster)
}

pub fn corrupt_framing(cluster: &mut Cluster) -> Result<()> {
    const FIRST_SIZE_OFFSET: u64 = 28;
    const PAGE_BYTES: u64 = 4_096;
    const RECORD_HEADER_BYTES: u64 = 16;
    let path = Path::new(DATA_DIRECTORY).join("blocks/segments/0000000000.segment");
    get_disk(VICTIM).corrupt_range(path, FIRST_SIZE_OFFSET..FIRST_SIZE_OFFSET + 1);
    // The payload of this record is intact, so no peer is asked for it.
    let path = Path::new(DATA_DIRECTORY).join("results/segments/0000000000.segment");
    let offset = wait_until(cluster, "a record header ends a page", |_| {
        let content = get_disk(VICTIM).get_path(&path).read_file(u64::MAX)?;
        let mut offsets = list_record_offsets(&content).into_iter();
        let offset = offsets.find(|offset| offset % PAGE_BYTES + RECORD_HEADER_BYTES >= PAGE_BYTES);
        offset.context("no such record")
    })?;
    get_disk(VICTIM).fail_reads(path, offset..offset + 1);
    cluster.nodes[VICTIM].has_corrupt_files = true;
    wait_for_recovery(cluster)
}

/// One peer lags and the other is down, so the victim's log has the only lock on the last blocks.
pub fn damage_wal(cluster: &mut Cluster, has_change: bool) -> Result<()> {
    let [lagging_peer, late_peer] = PEERS;
    let startup_timeout = Duration::from_millis(cluster.genesis.parameters.startup_timeout_ms);
    cluster.nodes[VICTIM].may_have_damaged_wal = true;
    if has_change {
        apply_change(cluster, ChangeKind::Parameter, VICTIM)?;
        wait_for_recovery(cluster)?;
    }
    // The mark, the epoch if there is one, the last record, and any.
    for round in 0..4 {
        cluster.stop_node(lagging_peer);
        let height = read_status(VICTIM)?.finalized.height;
        wait_for_status(cluster, VICTIM, "blocks are finalized", |status| {
            status.finalized.height > height + 3
        })?;
        cluster.stop_node(late_peer);
        let records = list_wal_records(VICTIM);
        let record = match round {
            0 | 1 => records[round].clone(),
            2 => records[records.len() - 1].clone(),
            _ => choose_value(&records),
        };
        cluster.run_for(Duration::from_secs(1));
        let downtime = Duration::ZERO;
        cluster.crash_node(
            VICTIM,
            choose_value(&[Crash::Kill, Crash::PowerLoss { downtime }]),
            downtime,
        );
        damage_wal_record(VICTIM, record.clone())?;
        cluster.start_node(lagging_peer);
        cluster.run_for(startup_timeout + Duration::from_secs(1));
        let status = read_status(VICTIM)?;
        ensure!(
            status.get_finding(FindingCode::DataLost).is_some()
                && (status.control).is_some_and(|control| control.phase == Phase::Starting),
            "the validator does not wait for its peers after damage to the bytes {record:?} of its write-ahead log"
        );
        cluster.start_node(late_peer);
        wait_for_recovery(cluster)?;
    }
    Ok(())
}

fn check_losses(cluster: &mut Cluster, has_change: bool, losses: &[Loss]) -> Result<()> {
    if has_change {
        apply_change(cluster, ChangeKind::Parameter, VICTIM)?;
        wait_for_recovery(cluster)?;
    }
    losses.iter().try_for_each(|&loss| {
        restart_with_loss(cluster, loss)?;
        wait_for_recovery(cluster)?;
        check_served_data(cluster).map(drop)
    })
}

fn delete_paths(cluster: &mut Cluster, member: usize, paths: &[&str]) -> Result<()> {
    cluster.crash_node(member, Crash::Kill, Duration::ZERO);
    paths
        .iter()
        .try_for_each(|path| delete_path(&get_disk(member), &Path::new(DATA_DIRECTORY).join(path)))
}

fn restart_with_loss(cluster: &mut Cluster, (paths, is_faulty): Loss) -> Result<()> {
    // An earlier loss may have left the mark.
    delete_paths(cluster, VICTIM, &[paths, &["lost-disk"]].concat())?;
    wait_until(cluster, "the node has started", |_| read_status(VICTIM))?;
    let has_mark = get_disk(VICTIM)
        .get_path(DATA_DIRECTORY)
        .join("lost-disk")
        .try_exists()?;
    ensure!(
        has_mark == is_faulty,
        "after the loss of {paths:?}, has_mark is {has_mark}"
    );
    if is_faulty {
        wait_for_status(
            cluster,
            VICTIM,
            "the log is reported as incomplete",
            |status| status.get_finding(FindingCode::IncompleteLog).is_some(),
        )?;
    }
    wait_for_execution(cluster).map(drop)
}

/// Empties the victim's disk, and waits until it executes from a snapshot without the log below that.
fn start_paused_backfill(cluster: &mut Cluster) -> Result<()> {
    cluster.stop_node(VICTIM);
    delete_path(&get_disk(VICTIM), Path::new(DATA_DIRECTORY))?;
    set_free_bytes(VICTIM, LOW_FREE_BYTES);
    let height = read_status(PEERS[0])?.finalized.height;
    for peer in PEERS {
        wait_for_status(cluster, peer, "the peer has a snapshot", |status| {
            status.snapshot_height > height + 2
        })?;
    }
    cluster.start_node(VICTIM);
    ensure!(
        wait_for_execution(cluster)?.missing_heights.is_some(),
        "the node has replayed the log"
    );
    Ok(())
}

/// Waits until the victim has finished its start-up, and has certified a new block.
fn wait_for_execution(cluster: &mut Cluster) -> Result<StatusReport> {
    let height = read_status(PEERS[0])?.finalized.height;
    wait_for_status(cluster, VICTIM, "the node executes", |status| {
        status.certified_height > height
            && status
                .control
                .as_ref()
                .is_some_and(|control| control.phase != Phase::Starting)
    })
}

pub fn wait_for_status(
    cluster: &mut Cluster,
    member: usize,
    description: &str,
    is_expected: impl Fn(&StatusReport) -> bool,
) -> Result<StatusReport> {
    wait_until(cluster, description, |_| {
        Some(read_status(member)?)
            .filter(&is_expected)
            .context("the status differs")
    })
}
