//! Scripted faults at the boundaries of epochs.

use std::{path::Path, time::Duration};

use anyhow::{Context as _, Result, bail, ensure};
use rand::{random, seq::SliceRandom as _};
use tracing::info;
use vatrena_simulated_kernel::{Crash, Host, access_kernel, get_elapsed_time};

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
const MAX_PAUSE: Duration = Duration::from_millis(500);
const SLOW_SYNC_DELAY: Duration = Duration::from_millis(10);
const DOWNTIME: Duration = Duration::from_millis(100);

pub fn apply_change(cluster: &mut Cluster, kind: ChangeKind, member: usize) -> Result<()> {
    let change = PlannedChange::new(cluster, kind, member).context("the change is invalid")?;
    let approval = change.start_approval(&cluster.genesis)?;
    wait_for_change(cluster, approval)
}

pub fn crash_at_boundaries(cluster: &mut Cluster, seed: u64) -> Result<()> {
    let first_step = seed.wrapping_mul(CHANGES_PER_SEED) % STEP_COUNT;
    for step in first_step..first_step + CHANGES_PER_SEED {
        let mut victims = Vec::from_iter(0..cluster.nodes.len());
        victims.shuffle(&mut rand::rng());
        arm_crash(&victims, ("", step..=step), DOWNTIME);
        let change = match cluster.coalition {
            Some(coalition) => PlannedChange::generate(cluster, coalition.members.len()),
            None => {
                let kind = choose_value(&[ChangeKind::Parameter, ChangeKind::VotingKey]);
                PlannedChange::new(cluster, kind, choose_value(&victims))
                    .context("the change is invalid")?
            }
        };
        let approval = change.start_approval(&cluster.genesis)?;
        wait_for_change(cluster, approval).with_context(|| format!("step {step}"))?;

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

/// With `has_absent_validators`, f of five validators are down. The leader's disk is slow, so it enters last.
pub fn change_without_pause(cluster: &mut Cluster, has_absent_validators: bool) -> Result<()> {
    use ChangeKind::{Parameter, Suspension, TransportKey, VotingKey};
    let (running_count, kinds) = match has_absent_validators {
        true => (3, &[Parameter, Parameter][..]),
        false => (5, &[Parameter, VotingKey, TransportKey, Suspension][..]),
    };
    (running_count..5).for_each(|member| cluster.stop_node(member));
    for &kind in kinds {
        cluster.run_for(Duration::from_secs(3));
        let leader = read_status(0)?.leader.context("there is no leader")?;
        let set_delays = |delays| {
            access_kernel(|kernel| {
                kernel.get_host(get_node_host(leader.into())).sync_delays = delays
            })
        };
        set_delays(SLOW_SYNC_DELAY..=SLOW_SYNC_DELAY);
        let change = PlannedChange::new(cluster, kind, 4).context("the change is invalid")?;
        let approval = change.start_approval(&cluster.genesis)?;
        let pause = measure_pause(cluster)?;
        wait_for_change(cluster, approval)?;
        set_delays(Host::DEFAULT_SYNC_DELAYS);
        let (status, first_view) = (
            read_status(0)?,
            cluster.genesis.build_committee().get_first_view(),
        );
        ensure!(
            pause <= MAX_PAUSE && Some(status.view) == first_view,
            "{kind:?}: the first commit took {pause:?}, and the view is {}, expected {first_view:?}",
            status.view
        );
    }
    (running_count..5).for_each(|member| cluster.start_node(member));
    wait_for_recovery(cluster)
}

/// Returns the time from the entry of node 0 into the next epoch until it finalizes a block that a leader has proposed there.
fn measure_pause(cluster: &mut Cluster) -> Result<Duration> {
    let (deadline, mut entered_at) = (get_elapsed_time() + Duration::from_secs(30), None);
    while get_elapsed_time() < deadline {
        let status = read_status(0)?;
        if status.epoch > cluster.genesis.get_epoch() {
            let entered_at = *entered_at.get_or_insert_with(get_elapsed_time);
            if !status.is_entering_epoch {
                return Ok(get_elapsed_time() - entered_at);
            }
        }
        cluster.run_for(Duration::from_millis(10));
    }
    bail!("the next epoch has finalized no block")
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
