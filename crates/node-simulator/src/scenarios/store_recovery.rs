//! Every validator loses its disk or returns to an old one, and the members recover the network from their stores.

use std::{path::Path, time::Duration};

use anyhow::{Context as _, Result, ensure};
use rand::{random, random_bool, random_range};
use tracing::info;
use vatrena_node::{operator::FindingCode, store::restore_node};
use vatrena_simulated_kernel::{Crash, access_kernel, get_elapsed_time};
use vatrena_storage::{create_directory, write_atomically};
use vatrena_testkit::MemoryDisk;

use super::{VALIDATOR_COUNT, epochs::apply_change, recovery::run_recovery_steps};
use crate::{
    changes::ChangeKind,
    cluster::Cluster,
    faults::{delete_path, restore_data_directory},
    inspection::{read_status, wait_for_recovery, wait_until},
    network::{
        CLIENT_COUNT, DATA_DIRECTORY, NODE_DIRECTORY, choose_value, get_client_host, get_disk,
        get_node_directory, get_node_host, run_on_host,
    },
    store_volume::{MOUNT_POINT, unmount_store},
};

/// By then, the network has finalized every payment that it has accepted.
const DRAIN_TIME: Duration = Duration::from_secs(3);
const CLIENT_PAUSE: Duration = Duration::from_secs(10);

pub fn recover_from_stores(cluster: &mut Cluster, has_old_disks: bool) -> Result<()> {
    let backups =
        Vec::from_iter((0..VALIDATOR_COUNT).map(|member| get_disk(member).copy_disk(random())));
    for _ in 0..random_range(0..=2) {
        apply_change(
            cluster,
            choose_value(&[ChangeKind::Parameter, ChangeKind::VotingKey]),
            0,
        )?;
    }
    cluster.run_for(Duration::from_millis(random_range(
        0..choose_value(&[300, 3_000, 10_000]),
    )));
    let blocked_until = get_elapsed_time() + CLIENT_PAUSE;
    block_clients(blocked_until);
    seal_all_payments(cluster)?;
    ensure!(
        get_elapsed_time() < blocked_until,
        "the sealing has taken over {CLIENT_PAUSE:?}"
    );
    for member in 0..VALIDATOR_COUNT {
        let downtime = Duration::ZERO;
        cluster.crash_node(member, Crash::PowerLoss { downtime }, downtime);
        cluster.stop_node(member);
        damage_newest_checkpoints(&get_disk(member));
    }
    match has_old_disks {
        true => start_from_old_disks(cluster, &backups)?,
        false => (0..VALIDATOR_COUNT).try_for_each(replace_host)?,
    }
    let records = run_recovery_steps(cluster)?;
    cluster.genesis = cluster.genesis.with_recoveries(&records);
    (0..VALIDATOR_COUNT).for_each(|member| cluster.start_node(member));
    wait_for_recovery(cluster)
}

fn block_clients(end: Duration) {
    for client in (0..CLIENT_COUNT).map(get_client_host) {
        for node in (0..VALIDATOR_COUNT).map(get_node_host) {
            access_kernel(|kernel| kernel.get_link(client, node).blocked_until = end);
        }
    }
}

/// Waits until every store has every payment, so that a correct recovery loses none.
fn seal_all_payments(cluster: &mut Cluster) -> Result<()> {
    cluster.run_for(DRAIN_TIME);
    let height = wait_until(cluster, "the node answers", |_| read_status(0))?
        .finalized
        .height;
    wait_until(cluster, "every store has the payments", |_| {
        for member in 0..VALIDATOR_COUNT {
            let report = read_status(member)?
                .store
                .context("the node has no store")?;
            ensure!(
                report.sealed_height > height,
                "node {member} has {report:?}"
            );
        }
        Ok(())
    })
}

fn damage_newest_checkpoints(disk: &MemoryDisk) {
    let mut paths = disk.list_files(Path::new(MOUNT_POINT).join("store/checkpoints"));
    paths.sort();
    for path in paths.iter().rev().take(choose_value(&[0, 1, 4])) {
        info!(?path, "damaged a checkpoint");
        disk.corrupt_range(path, 9..10);
    }
}

/// Leaves only the keys, the configuration and the store, and runs `vatrena restore`.
fn replace_host(member: usize) -> Result<()> {
    let disk = get_disk(member);
    delete_path(&disk, Path::new(DATA_DIRECTORY))?;
    delete_path(&disk, &Path::new(NODE_DIRECTORY).join("known-changes"))?;
    run_on_host(get_node_host(member), |root| {
        restore_node(&get_node_directory(&root))
    })?;
    Ok(())
}

/// Starts every validator from its disk in `backups` while its store is down for a while, and stops it again.
fn start_from_old_disks(cluster: &mut Cluster, backups: &[MemoryDisk]) -> Result<()> {
    for (member, backup) in backups.iter().enumerate() {
        let current = get_disk(member);
        restore_data_directory(member, backup)?;
        let restored = get_disk(member);
        delete_path(&restored, Path::new(MOUNT_POINT))?;
        for path in current.list_files(MOUNT_POINT) {
            let destination = restored.get_path(&path);
            create_directory(destination.get_parent())?;
            write_atomically(destination, &current.get_path(&path).read_file(u64::MAX)?)?;
        }
        if random_bool(0.8) {
            unmount_store(
                cluster,
                member,
                Duration::from_millis(random_range(0..10_000)),
            );
        }
        cluster.start_node(member);
    }
    wait_until(cluster, "every validator counts its disk as lost", |_| {
        for member in 0..VALIDATOR_COUNT {
            let is_lost = read_status(member)?
                .get_finding(FindingCode::DataLost)
                .is_some();
            ensure!(is_lost, "node {member} has no such finding");
        }
        Ok(())
    })?;
    (0..VALIDATOR_COUNT).for_each(|member| cluster.stop_node(member));
    Ok(())
}
