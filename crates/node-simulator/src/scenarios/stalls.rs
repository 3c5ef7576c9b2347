//! Stalls of single threads across changes, after which a thread finds inputs of ended epochs, or skips an epoch.

use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use rand::random_bool;
use tracing::info;
use vatrena_node::control::Phase;
use vatrena_simulated_kernel::{access_kernel, get_elapsed_time};
use vatrena_types::MemberStatus;

use super::{epochs::apply_change, lost_files::wait_for_status};
use crate::{
    changes::{ChangeKind, PlannedChange, wait_for_change},
    clients::spawn_client,
    cluster::Cluster,
    holding_probe::HoldingProbe,
    inspection::{read_status, wait_for_recovery, wait_until},
    network::{CLIENT_COUNT, choose_value},
};

/// The threads that keep something of an epoch, or whose queues do.
pub const EPOCH_THREADS: [&str; 12] = [
    "control",
    "bulk",
    "chain",
    "wal",
    "batch-check",
    "batch-writer",
    "executor",
    "certifier",
    "freshness",
    "commits",
    "ingress",
    "collector",
];
/// Exceeds the time of one change in which no leader is replaced.
const STALL_PER_CHANGE: Duration = Duration::from_millis(1_500);
/// In this time and with these further clients, more inputs arrive for the control thread than it takes in one poll.
const QUEUEING_TIME: Duration = Duration::from_secs(12);
const ADDITIONAL_CLIENT_COUNT: usize = 30;

fn stall_thread(cluster: &Cluster, member: usize, name: &str, duration: Duration) -> Result<()> {
    let process = cluster.nodes[member].process.context("the node is down")?;
    info!(member, name, ?duration, "fault: StallAcrossChanges");
    access_kernel(|kernel| {
        let names = kernel.list_thread_names(process);
        ensure!(
            names.iter().any(|other| other == name),
            "no thread is named {name}"
        );
        kernel.stall_threads(process, name, duration);
        Ok(())
    })
}

/// Stalls the thread `name` of the last voter across its suspension, the replacement of a key, and perhaps its
/// resumption. A change that the members would refuse is left out.
pub fn stall_across_changes(cluster: &mut Cluster, name: &str) -> Result<()> {
    let mut voters = cluster.list_honest_members();
    voters.retain(|&member| cluster.get_member_status(member) == MemberStatus::Active);
    let victim = *voters.last().context("there is no voter")?;
    let key_owner = choose_value(&[victim, choose_value(&voters)]);
    let key_kind = choose_value(&[ChangeKind::VotingKey, ChangeKind::TransportKey]);
    let changes = [
        (ChangeKind::Suspension, victim),
        (key_kind, key_owner),
        (ChangeKind::Resumption, victim),
    ];
    let stall = STALL_PER_CHANGE * if random_bool(0.5) { 2 } else { 3 };
    stall_thread(cluster, victim, name, stall)?;
    for (kind, member) in changes {
        if let Some(change) = PlannedChange::new(cluster, kind, member) {
            let approval = change.start_approval(&cluster.genesis)?;
            wait_for_change(cluster, approval)?;
            cluster.run_for(STALL_PER_CHANGE / 3);
        }
    }
    wait_for_recovery(cluster)
}

/// The last of five validators holds an unordered batch, and is suspended while its control thread is stalled.
/// The owner's key is replaced, so every node discards the batch. Then that validator is resumed.
pub fn resume_with_stale_holding(cluster: &mut Cluster) -> Result<()> {
    let (holder, history) = (cluster.nodes.len() - 1, cluster.history.clone());
    let stall = QUEUEING_TIME + 3 * STALL_PER_CHANGE;
    let stall_end = get_elapsed_time() + stall;
    stall_thread(cluster, holder, "control", stall)?;
    let clients = Vec::from_iter(
        (0..ADDITIONAL_CLIENT_COUNT)
            .map(|index| spawn_client(index % CLIENT_COUNT, &cluster.genesis, &history)),
    );
    cluster.run_for(QUEUEING_TIME);
    access_kernel(|kernel| {
        clients
            .iter()
            .for_each(|&client| kernel.kill_process(client))
    });
    history.lock().holding_probe = HoldingProbe::AwaitingBatch { holder };
    let batch = wait_until(cluster, "a batch is withheld", |_| {
        match history.lock().holding_probe {
            HoldingProbe::Withheld(batch) => Ok(batch),
            probe => bail!("the probe is {probe:?}"),
        }
    })?;
    let owner = usize::from(batch.lane);
    cluster.stop_node(owner);
    apply_change(cluster, ChangeKind::Suspension, holder)?;
    apply_change(cluster, ChangeKind::VotingKey, owner)?;
    cluster.run_for(stall_end.saturating_sub(get_elapsed_time()) + STALL_PER_CHANGE);
    ensure!(
        (read_status(holder)?.queues.iter())
            .any(|queue| queue.name == "control" && queue.queued_bytes > 0),
        "the control thread of node {holder} has drained its queue"
    );
    apply_change(cluster, ChangeKind::Resumption, holder)?;
    wait_for_status(cluster, holder, "the holder has started", |status| {
        (status.control.as_ref()).is_some_and(|control| control.phase != Phase::Starting)
    })?;

    history.lock().holding_probe = HoldingProbe::AwaitingPoll { holder, batch };
    let is_held = wait_until(cluster, "the poll is answered", |_| {
        match history.lock().holding_probe {
            HoldingProbe::Answered { is_held } => Ok(is_held),
            probe => bail!("the probe is {probe:?}"),
        }
    })?;
    ensure!(
        !is_held,
        "node {holder} attests {batch:?}, whose key is retired"
    );
    cluster.start_node(owner);
    wait_for_recovery(cluster)
}
