//! Rounds of random faults and changes.
//!
//! A round stays within the fault model, and ends when every honest node is correct again.

use std::time::Duration;

use anyhow::{Context as _, Result};
use rand::{random, random_bool, random_range, seq::SliceRandom as _};
use tracing::info;
use vatrena_bench::workload::Behavior;
use vatrena_simulated_kernel::get_elapsed_time;
use vatrena_testkit::MemoryDisk;
use vatrena_types::ValidatorIndex;

use super::stalls::{EPOCH_THREADS, stall_across_changes};
use crate::{
    changes::{PlannedChange, wait_for_change},
    cluster::{Cluster, Coalition},
    faults::{Fault, arm_crash, disarm_crashes},
    inspection::{wait_for_expired_acknowledgements, wait_for_recovery},
    network::{choose_value, get_disk},
};

const ROUND_COUNT: usize = 4;
/// Below `startup_timeout_ms`, within which all validators must return from a common power loss.
const MAX_COMMON_DOWNTIME: Duration = Duration::from_secs(1);

pub fn run_rounds(cluster: &mut Cluster) -> Result<()> {
    let mut backups = Vec::new();
    for round in 0..ROUND_COUNT {
        update_backups(&mut backups, cluster.nodes.len());
        cluster.run_for(draw_duration());
        match cluster.coalition.is_none() && random_bool(0.1) {
            true => stall_across_changes(cluster, choose_value(&EPOCH_THREADS)),
            false => run_round(cluster, &backups),
        }
        .with_context(|| format!("round {round}"))?;
    }
    Ok(())
}

pub fn generate_coalition(validator_count: usize) -> Option<Coalition> {
    use Behavior::*;

    let mut members = Vec::from_iter((0..validator_count).map(ValidatorIndex::from_usize));
    members.shuffle(&mut rand::rng());
    members.truncate(random_range(1..=(validator_count - 1) / 2));
    // The floods are left to the protocol simulator, since computation takes no time here.
    let behavior = choose_value(&[
        Equivocate,
        Equivocate,
        WithholdBody,
        VaryBody,
        Silent,
        Censor,
        FalseAck,
        BadSync,
        StaleRead,
        FailAsLeader,
    ]);
    random_bool(0.1 * validator_count as f64 - 0.1).then(|| {
        info!(?members, "behavior: {behavior:?}");
        Coalition {
            behavior,
            members: members.into_iter().collect(),
        }
    })
}

fn draw_duration() -> Duration {
    Duration::from_millis(random_range(0..choose_value(&[100, 1_000, 3_000])))
}

fn update_backups(backups: &mut Vec<MemoryDisk>, member_count: usize) {
    if random_bool(0.5) {
        backups.clear();
    }
    backups
        .extend((backups.len()..member_count).map(|member| get_disk(member).copy_disk(random())));
}

fn run_round(cluster: &mut Cluster, backups: &[MemoryDisk]) -> Result<()> {
    let byzantine_count = (0..cluster.nodes.len())
        .filter(|&member| cluster.is_byzantine(member))
        .count();
    let change = random_bool(0.4).then(|| PlannedChange::generate(cluster, byzantine_count));
    let fault_limit = match &change {
        Some(change) => change.fault_limit,
        None => cluster.genesis.build_committee().get_fault_limit(),
    };
    let approval = change
        .map(|change| change.start_approval(&cluster.genesis))
        .transpose()?;
    let spare_count = fault_limit - byzantine_count;
    let has_data_loss = spare_count > 0 && random_bool(0.5);
    if has_data_loss {
        let faults = [Fault::DATA_LOSSES, Fault::DATA_LOSSES, Fault::BENIGN].concat();
        let victims = choose_victims(cluster, spare_count);
        inject_faults(
            cluster,
            choose_value(Fault::DATA_LOSSES),
            &faults,
            |_| victims.clone(),
            backups,
        )?;
    } else if byzantine_count == 0 && random_bool(0.7) {
        let choose_any = |cluster: &Cluster| choose_victims(cluster, cluster.nodes.len() + 1);
        inject_faults(
            cluster,
            choose_value(Fault::BENIGN),
            Fault::BENIGN,
            choose_any,
            backups,
        )?;
    } else if spare_count > 0 && byzantine_count > 0 && random_bool(0.5) {
        let victims = choose_victims(cluster, spare_count);
        inject_faults(
            cluster,
            choose_value(Fault::BENIGN),
            Fault::BENIGN,
            |_| victims.clone(),
            backups,
        )?;
    } else {
        crash_all_nodes(cluster, approval.is_some());
    }
    disarm_crashes();

    if let Some(approval) = approval {
        wait_for_change(cluster, approval)?;
    }
    wait_for_recovery(cluster)?;
    if has_data_loss {
        wait_for_expired_acknowledgements(cluster)?;
    }
    info!("every honest node has recovered");
    Ok(())
}

fn choose_victims(cluster: &Cluster, max_count: usize) -> Vec<usize> {
    let mut victims = cluster.list_honest_members();
    victims.shuffle(&mut rand::rng());
    victims.truncate(random_range(1..=max_count));
    victims
}

/// Injects `first_fault` and up to three of `later_faults`, which overlap it or the recovery from it.
fn inject_faults(
    cluster: &mut Cluster,
    first_fault: Fault,
    later_faults: &[Fault],
    choose_victims: impl Fn(&Cluster) -> Vec<usize>,
    backups: &[MemoryDisk],
) -> Result<()> {
    let later_faults = (0..random_range(0..=3)).map(|_| choose_value(later_faults));
    let mut end = Duration::ZERO;
    for fault in std::iter::once(first_fault).chain(later_faults) {
        let duration = match fault {
            // These matter only if another fault follows while they last.
            Fault::LowDiskSpace | Fault::UnmountedStore => Duration::from_secs(3),
            _ => draw_duration(),
        };
        end = end.max(get_elapsed_time() + duration);
        fault.inject(cluster, &choose_victims(cluster), duration, backups)?;
        let remaining = end.saturating_sub(get_elapsed_time());
        cluster.run_for(choose_value(&[Duration::ZERO, remaining]) + draw_duration());
    }
    cluster.run_for(end.saturating_sub(get_elapsed_time()));
    Ok(())
}

/// Crashes every node at one step of one node, which during a change is a step of the epoch's end.
fn crash_all_nodes(cluster: &mut Cluster, has_change: bool) {
    let mut victims = Vec::from_iter(0..cluster.nodes.len());
    victims.shuffle(&mut rand::rng());
    let crash_point = if has_change && random_bool(0.4) {
        ("changes", 0..=8)
    } else {
        ("", 0..=150)
    };
    info!(has_change, "fault: CrashOfAll");
    arm_crash(
        &victims,
        crash_point,
        draw_duration().min(MAX_COMMON_DOWNTIME),
    );
    cluster.run_for(Duration::from_secs(2));
}
