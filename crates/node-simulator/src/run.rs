//! One run: rounds of faults and changes under load, and then the checks.
//!
//! A round stays within the fault model, and ends when every honest node is correct again.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use rand::{random, random_bool, random_range, seq::SliceRandom as _};
use rustix::process::{Resource, Rlimit, setrlimit};
use tracing::info;
use vatrena_bench::workload::Behavior;
use vatrena_simulated_kernel::{access_kernel, get_elapsed_time, start_kernel};
use vatrena_testkit::MemoryDisk;
use vatrena_types::{Genesis, ValidatorIndex};

use crate::{
    changes::PlannedChange,
    clients::spawn_client,
    cluster::{Cluster, Coalition},
    faults::{Fault, arm_crash, disarm_crashes},
    inspection::{
        POLL_INTERVAL, RECOVERY_TIMEOUT, audit_nodes, check_served_data, wait_for_recovery,
    },
    network::{
        CLIENT_COUNT, choose_value, create_hosts, create_runtime, generate_genesis, get_disk,
    },
    report::install_handlers,
};

/// Ten seconds before a midnight, so that every run has two business days.
const START_UNIX_TIME: Duration = Duration::from_secs(21_000 * 86_400 - 10);
/// Ends a run in which a thread loops without a system call.
const CPU_LIMIT_S: u64 = 300;
const ROUND_COUNT: usize = 4;
/// Below `startup_timeout_ms`, within which all validators must return from a common power loss.
const MAX_COMMON_DOWNTIME: Duration = Duration::from_secs(1);

pub fn run_seed(seed: u64) -> Result<()> {
    setrlimit(
        Resource::Cpu,
        Rlimit {
            current: Some(CPU_LIMIT_S),
            maximum: Some(CPU_LIMIT_S),
        },
    )?;
    start_kernel(seed, START_UNIX_TIME).expect("Linux supports Syscall User Dispatch");
    install_handlers();
    // The first runtime opens the descriptors that all later ones share, so its process must never end.
    let runtime = create_runtime();
    create_hosts();
    let genesis = generate_genesis()?;
    let mut cluster = Cluster::new(genesis.clone(), generate_coalition(&genesis))?;
    let clients = Vec::from_iter(
        (0..CLIENT_COUNT).map(|index| spawn_client(index, &genesis, &cluster.history)),
    );
    wait_for_recovery(&mut cluster).context("launch")?;

    let mut backups = Vec::new();
    for round in 0..ROUND_COUNT {
        update_backups(&mut backups, cluster.nodes.len());
        cluster.run_for(draw_duration());
        run_round(&mut cluster, &backups).with_context(|| format!("round {round}"))?;
    }

    access_kernel(|kernel| {
        clients
            .iter()
            .for_each(|&client| kernel.kill_process(client))
    });
    let height = runtime.block_on(check_served_data(&cluster))?;
    cluster
        .history
        .lock()
        .votes
        .check_consistency(&cluster.genesis.build_committee())?;
    let statistics = access_kernel(|kernel| kernel.get_statistics());
    if statistics.triggered_crash_count > 0 && statistics.torn_inode_count > 0 {
        info!("a crash was triggered, and a power loss has dropped writes");
    }
    info!(?statistics, height = height.0, "the history is correct");
    audit_nodes(&mut cluster, height)
}

fn generate_coalition(genesis: &Genesis) -> Option<Coalition> {
    use Behavior::*;
    let validator_count = genesis.validators.len();
    info!(?genesis.parameters, "validators: {validator_count}");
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
        let deadline = get_elapsed_time() + RECOVERY_TIMEOUT;
        while !approval.is_finished() {
            ensure!(
                get_elapsed_time() < deadline,
                "the change is not in force after {RECOVERY_TIMEOUT:?}"
            );
            cluster.run_for(POLL_INTERVAL);
        }
        cluster.genesis = approval.join().expect("a panic ends the run")?;
        cluster.install_new_members()?;
    }
    wait_for_recovery(cluster)?;
    if has_data_loss {
        // A validator is faulty until the acknowledgements that it may have lost have expired.
        cluster.run_for(Duration::from_millis(
            cluster.genesis.parameters.availability_ttl_ms,
        ));
        wait_for_recovery(cluster)?;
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
        let duration = draw_duration();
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
        ("changes", 8)
    } else {
        ("", 150)
    };
    info!(has_change, "fault: CrashOfAll");
    arm_crash(
        &victims,
        crash_point,
        draw_duration().min(MAX_COMMON_DOWNTIME),
    );
    cluster.run_for(Duration::from_secs(2));
}
