//! A node that meets a second finalized chain stops with the evidence, and stays stopped.

mod harness;

use std::fs;

use harness::cluster::Cluster;
use harness::{Signal, wait_until};

const EVIDENCE_PATH: &str = "validator-0/data/evidence/chain-fork.evidence";

fn wait_for_height(cluster: &Cluster, name: &str, height: u64) -> u64 {
    let read_height = || {
        cluster
            .read_status(name)
            .map_or(0, |status| status.assembled.height)
    };
    wait_until("the node reaches the height", || read_height() >= height);
    read_height()
}

#[test]
fn validator_halts_when_a_majority_with_lost_disks_finalizes_another_chain() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    cluster.send_payments(1);
    let height = wait_for_height(&cluster, "validator-0", 3);
    for name in cluster.list_validators() {
        cluster.stop_node(&name, Signal::TERM);
    }
    // Without validator 0, the other two begin again at the genesis block after `startup_timeout_ms`.
    for name in ["validator-1", "validator-2"] {
        fs::remove_dir_all(cluster.get_path(name).join("data")).unwrap();
        cluster.start_node(name);
    }
    wait_for_height(&cluster, "validator-1", height);

    cluster
        .run_command("node --dir validator-0")
        .assert_exit(5)
        .assert_contains("two blocks are finalized at height");
    cluster
        .run_command(&format!("evidence --genesis genesis.toml {EVIDENCE_PATH}"))
        .assert_exit(0)
        .assert_contains("valid: two blocks are finalized");

    for name in ["validator-1", "validator-2"] {
        cluster.stop_node(name, Signal::TERM);
    }
    cluster
        .run_command("node --dir validator-0")
        .assert_exit(5)
        .assert_contains("chain-fork.evidence");

    let service = include_str!("../../../deploy/vatrena.service");
    assert!(
        service
            .lines()
            .any(|line| line == "RestartPreventExitStatus=5")
    );
}
