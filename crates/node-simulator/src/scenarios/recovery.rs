//! The steps of `docs/recovery.md` after a majority has lost its data, with crashes during `apply`.

use std::{path::Path, time::Duration};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use rand::{random_bool, random_range};
use tracing::info;
use vatrena_node::recovery::{StoppedNode, apply_decision, inspect_node};
use vatrena_recovery::{Decision, MemberDirectory, decide_recovery};
use vatrena_simulated_kernel::Crash;
use vatrena_types::{Digest, Genesis, RecoveryRecord};

use super::VALIDATOR_COUNT;
use crate::{
    changes::{ChangeKind, PlannedChange, wait_for_change},
    cluster::Cluster,
    faults::{arm_crash, delete_path, disarm_crashes},
    inspection::wait_for_recovery,
    network::{
        DATA_DIRECTORY, choose_value, format_member_name, get_disk, get_node_directory,
        get_node_host, run_on_host, try_run_on_host,
    },
};

const SURVIVOR: usize = 0;
const WIPED_MEMBER: usize = 1;
const LAGGING_MEMBER: usize = 2;

static PUBLISHED_RECORDS: Mutex<Vec<RecoveryRecord>> = Mutex::new(Vec::new());

pub fn recover_network(cluster: &mut Cluster) -> Result<()> {
    // From here on, the survivor is in every quorum, so it has every confirmed payment.
    cluster.stop_node(LAGGING_MEMBER);
    cluster.run_for(Duration::from_secs(2));
    let kind = choose_value(&[ChangeKind::Parameter, ChangeKind::VotingKey]);
    let change = PlannedChange::new(cluster, kind, SURVIVOR).filter(|_| random_bool(0.5));
    let approval = change
        .map(|change| change.start_approval(&cluster.genesis))
        .transpose()?;
    cluster.run_for(Duration::from_millis(random_range(
        0..choose_value(&[1_000, 6_000]),
    )));

    for member in 0..VALIDATOR_COUNT {
        cluster.crash_node(
            member,
            Crash::PowerLoss {
                downtime: Duration::ZERO,
            },
            Duration::ZERO,
        );
    }
    delete_path(&get_disk(WIPED_MEMBER), Path::new(DATA_DIRECTORY))?;
    if random_bool(0.5) {
        delete_path(&get_disk(LAGGING_MEMBER), Path::new(DATA_DIRECTORY))?;
    }

    let records = run_recovery_steps(cluster)?;
    approval.map_or(Ok(()), |approval| wait_for_change(cluster, approval))?;
    cluster.genesis = cluster.genesis.with_recoveries(&records);
    wait_for_recovery(cluster)
}

/// Inspects the stopped nodes, decides and applies. Returns the records that the clients get.
pub fn run_recovery_steps(cluster: &Cluster) -> Result<Vec<RecoveryRecord>> {
    let inspect_member = |member| {
        run_on_host(get_node_host(member), move |root| {
            inspect_node(
                &StoppedNode::open(&get_node_directory(&root).0)?,
                Some(identify_directory(member)),
                u64::MAX,
                &[],
            )
        })
    };
    let reports = (0..VALIDATOR_COUNT)
        .map(inspect_member)
        .collect::<Result<Vec<_>>>()
        .context("inspect")?;
    let first_genesis = cluster
        .genesis
        .iter_epochs()
        .last()
        .expect("there is an epoch");
    let (decision, abandoned_chains) = decide_recovery(first_genesis, &reports, None)?;
    info!(
        height = decision.agreed.height.0,
        abandoned_count = abandoned_chains.len(),
        "the members have agreed on a block"
    );
    for member in 0..VALIDATOR_COUNT {
        apply_with_crashes(member, &decision).with_context(|| format!("apply on node {member}"))?;
    }
    let records = decision.list_records();
    PUBLISHED_RECORDS.lock().clone_from(&records);
    Ok(records)
}

/// Runs `run_client` with `genesis`. Whenever the members publish a recovery, it cancels that and runs it again with
/// the updated file, as the operator of a client does.
pub async fn restart_at_recovery<T>(
    genesis: &Genesis,
    run_client: impl AsyncFn(&Genesis) -> T,
) -> T {
    let mut genesis = genesis.clone();
    loop {
        let wait_for_records = async {
            loop {
                let records = PUBLISHED_RECORDS.lock().clone();
                match records == *genesis.recoveries {
                    true => tokio::time::sleep(Duration::from_secs(1)).await,
                    false => return records,
                }
            }
        };
        let records = tokio::select! {
            records = wait_for_records => records,
            result = run_client(&genesis) => return result,
        };
        genesis = genesis.with_recoveries(&records);
    }
}

fn apply_with_crashes(member: usize, decision: &Decision) -> Result<()> {
    loop {
        arm_crash(&[member], ("", 0..=100), Duration::ZERO);
        let decision = decision.clone();
        let result = try_run_on_host(get_node_host(member), move |root| {
            apply_decision(
                &StoppedNode::open(&get_node_directory(&root).0)?,
                Some(identify_directory(member)),
                decision,
                false,
            )
            .map(drop)
        });
        disarm_crashes();
        match result {
            Some(result) => return result,
            None => info!(
                member,
                "a crash has interrupted the application of a decision"
            ),
        }
    }
}

fn identify_directory(member: usize) -> MemberDirectory {
    MemberDirectory {
        name: format_member_name(member),
        directory_id: Digest::ZERO,
    }
}
