//! Scripted faults at the boundaries of epochs, among three validators.

use std::{path::Path, time::Duration};

use anyhow::{Context as _, Result, ensure};
use rand::{random, seq::SliceRandom as _};
use tracing::info;
use vatrena_simulated_kernel::{Crash, access_kernel};

use crate::{
    changes::{ChangeKind, PlannedChange, wait_for_change},
    cluster::Cluster,
    faults::{arm_crash, delete_path, disarm_crashes, restore_data_directory},
    inspection::{read_status, wait_for_recovery, wait_until},
    network::{DATA_DIRECTORY, choose_value, get_disk, get_node_host},
};

const CHANGES_PER_SEED: u64 = 8;
/// Exceeds the disk operations of one node from the approval of a change to the first answer in the next epoch.
const STEP_COUNT: u64 = 384;
const DOWNTIME: Duration = Duration::from_millis(100);

pub fn apply_change(cluster: &mut Cluster, kind: ChangeKind, member: usize) -> Result<()> {
    let change = PlannedChange::new(cluster, kind, member).context("the change is invalid")?;
    let approval = change.start_approval(&cluster.genesis)?;
    wait_for_change(cluster, approval)
}

pub fn crash_at_boundaries(cluster: &mut Cluster, seed: u64) -> Result<()> {
    let first_step = seed.wrapping_mul(CHANGES_PER_SEED) % STEP_COUNT;
    for step in first_step..first_step + CHANGES_PER_SEED {
        let mut victims = [0, 1, 2];
        victims.shuffle(&mut rand::rng());
        arm_crash(&victims, ("", step..=step), DOWNTIME);
        let kind = choose_value(&[ChangeKind::Parameter, ChangeKind::VotingKey]);
        apply_change(cluster, kind, choose_value(&victims))
            .with_context(|| format!("step {step}"))?;

        if access_kernel(|kernel| {
            kernel
                .get_host(get_node_host(victims[0]))
                .crash_trigger
                .is_some()
        }) {
            info!(step, "the change has ended before the step of the crash");
        }
        wait_for_recovery(cluster).with_context(|| format!("step {step}"))?;
        disarm_crashes();
    }
    wait_for_recovery(cluster)
}

pub fn miss_change(cluster: &mut Cluster, earlier_change_count: u64) -> Result<()> {
    for _ in 0..earlier_change_count {
        apply_change(cluster, ChangeKind::Parameter, 0)?;
    }
    cluster.stop_node(2);
    apply_change(cluster, ChangeKind::Parameter, 0)?;
    cluster.start_node(2);
    wait_for_recovery(cluster)?;
    cluster.crash_node(2, Crash::Kill, DOWNTIME);
    delete_path(&get_disk(2), Path::new(DATA_DIRECTORY))?;
    wait_for_recovery(cluster)
}

pub fn restore_quorum(cluster: &mut Cluster) -> Result<()> {
    let backups = [0, 1].map(|member| get_disk(member).copy_disk(random()));
    apply_change(cluster, ChangeKind::Parameter, 0)?;
    wait_for_recovery(cluster)?;
    cluster.stop_node(2);
    for (member, backup) in backups.iter().enumerate() {
        cluster.crash_node(member, Crash::Kill, DOWNTIME);
        restore_data_directory(member, backup)?;
    }
    for member in 0..backups.len() {
        let status = wait_until(cluster, "the node has started", |_| read_status(member))?;
        ensure!(
            status.epoch == 1,
            "node {member} has reopened an ended epoch"
        );
    }
    cluster.start_node(2);
    wait_for_recovery(cluster)
}
