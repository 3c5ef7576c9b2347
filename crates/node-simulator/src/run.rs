//! One run: a scenario under load, and then the checks.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use rustix::process::{Resource, Rlimit, setrlimit};
use tracing::info;
use vatrena_simulated_kernel::{access_kernel, start_kernel};

use crate::{
    clients::spawn_client,
    inspection::{audit_nodes, check_served_data, wait_for_recovery},
    network::{CLIENT_COUNT, create_hosts, create_runtime},
    report::{has_logged, install_handlers},
    scenarios::Scenario,
};

/// Ten seconds before a midnight, so that every run has two business days.
const START_UNIX_TIME: Duration = Duration::from_secs(21_000 * 86_400 - 10);
/// Ends a run in which a thread loops without a system call.
const CPU_LIMIT_S: u64 = 300;

pub fn run_seed(scenario: Scenario, seed: u64) -> Result<()> {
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
    let _runtime = create_runtime();
    create_hosts();
    let mut cluster = scenario.create_cluster()?;
    let clients = Vec::from_iter(
        (0..CLIENT_COUNT).map(|index| spawn_client(index, &cluster.genesis, &cluster.history)),
    );
    wait_for_recovery(&mut cluster).context("launch")?;
    scenario.run_steps(&mut cluster, seed)?;

    access_kernel(|kernel| {
        clients
            .iter()
            .for_each(|&client| kernel.kill_process(client))
    });
    let log = check_served_data(&cluster)?;
    log.check_history(&cluster.history.lock())?;
    cluster
        .history
        .lock()
        .votes
        .check_consistency(&cluster.genesis.build_committee())?;
    ensure!(
        !has_logged("the write-ahead log is damaged")
            || cluster.nodes.iter().any(|node| node.may_have_damaged_wal),
        "an intact write-ahead log has counted as damaged"
    );
    let statistics = access_kernel(|kernel| kernel.get_statistics());
    if statistics.triggered_crash_count > 0 && statistics.torn_inode_count > 0 {
        info!("a crash was triggered, and a power loss has dropped writes");
    }
    info!(?statistics, "the history is correct");
    audit_nodes(&mut cluster, log.get_height())
}
