//! The evidence of a fork, and the recovery from it.

use std::fs;

use vatrena_node::evidence_file::{Evidence, EvidenceFile};
use vatrena_node::setup::PortBlock;
use vatrena_storage::BlockStore;
use vatrena_types::{Batch, Digest, testing::TestNetwork};

use super::harness::{run_command, wait_until};
use super::recovery::{
    MAJORITY as RESTORED, SURVIVOR, assert_network_continues, decide_recovery,
    start_recovered_nodes,
};
use super::*;

const EVIDENCE: &str = "data/evidence/chain-fork.evidence";

/// Restores two whole node directories to before `extend_chain`, and lets them finalize a longer chain.
/// Returns the balance of bob on the chain of the stopped survivor.
fn create_fork(cluster: &mut Cluster, extend_chain: impl FnOnce(&Cluster)) -> String {
    stop_nodes(cluster);
    for name in RESTORED {
        copy_directory(
            &cluster.get_path(name),
            &cluster.get_path(format!("backup-{name}")),
        );
    }
    cluster.start_validators();
    cluster.run_command(PAY).assert_exit(0);
    extend_chain(cluster);
    let balance = read_balance(cluster);
    let report = cluster.wait_for_report(RESTORED[0], "its height", |_| true);
    let height = report.finalized.height;
    cluster.wait_for_report(SURVIVOR, "every block", |report| {
        report.certified_height > height
    });
    stop_nodes(cluster);
    for name in RESTORED {
        copy_directory(
            &cluster.get_path(format!("backup-{name}")),
            &cluster.get_path(name),
        );
        cluster.start_node(name);
    }
    for name in RESTORED {
        cluster.wait_for_report(name, "a longer chain", |report| {
            report.certified_height > height + 20
        });
    }
    balance
}

/// Starts the survivor, and waits until a node halts with evidence that the first genesis file verifies.
fn detect_fork(cluster: &mut Cluster) -> String {
    cluster.start_node(SURVIVOR);
    let mut halted_name = None;
    wait_until("a validator exits", || {
        let mut processes = cluster.processes.iter_mut();
        halted_name =
            processes.find_map(|(name, process)| (!process.is_running()).then(|| name.clone()));
        halted_name.is_some()
    });
    let name = halted_name.unwrap();
    let status = cluster.processes.get_mut(&name).unwrap().wait_for_exit();
    assert_eq!(status.code(), Some(5));
    cluster.processes.clear();
    fs::copy(
        cluster.get_path(&name).join(EVIDENCE),
        cluster.get_path("sent.evidence"),
    )
    .unwrap();
    (cluster
        .run_command("evidence --genesis genesis.toml sent.evidence")
        .assert_exit(0))
    .assert_contains("valid: two blocks are finalized");
    name
}

/// Continues the survivor's chain, which is in `epoch`.
fn recover_network(cluster: &mut Cluster, epoch: u64, expected_balance: &str) {
    let names = cluster.list_validators();
    let refusal = decide_recovery(cluster, &names, "")
        .assert_exit(1)
        .assert_contains("the chain has forked");
    let line = refusal
        .stderr
        .lines()
        .find(|line| line.ends_with("on member-2"))
        .unwrap();
    let (hash, _) = line.trim().split_once(':').unwrap();
    decide_recovery(cluster, &names, &format!("--chain {hash}"))
        .assert_exit(0)
        .assert_contains("ABANDONS");
    start_recovered_nodes(cluster, &names);
    assert_network_continues(cluster, epoch, expected_balance);
}

#[test]
fn fork_after_a_change_has_valid_evidence_and_the_minority_chain_continues() {
    let mut cluster = start_cluster(3);
    apply_change(&cluster, "--quota member-0=32");
    for name in cluster.list_validators() {
        wait_for_voter(&cluster, &name, 1);
    }
    let balance = create_fork(&mut cluster, |_| ());
    detect_fork(&mut cluster);
    // Which node halts first is a race, so give the survivor all that it can have adopted by then.
    let [other, own] = [RESTORED[0], SURVIVOR].map(|name| cluster.get_path(name).join("data"));
    copy_directory(&other.join("wal"), &own.join("wal"));
    {
        let [other, own] = [other, own].map(|data| BlockStore::open(&data.join("blocks")).unwrap());
        let height = other.get_heights().get_highest_height();
        own.put_block(&other.get_block(height).unwrap().unwrap())
            .unwrap();
    }
    recover_network(&mut cluster, 1, &balance);
}

#[test]
fn fork_across_a_change_has_valid_evidence_and_the_minority_chain_continues() {
    let mut cluster = start_cluster(3);
    let balance = create_fork(&mut cluster, |cluster| {
        apply_change(cluster, "--quota member-0=32");
        wait_for_voter(cluster, SURVIVOR, 1);
    });
    let name = detect_fork(&mut cluster);
    assert!(
        !cluster.get_path(name).join("data/changes").exists(),
        "the other chain's change is stored"
    );
    recover_network(&mut cluster, 1, &balance);
}

#[test]
fn fork_with_two_changes_on_each_chain_has_valid_evidence() {
    let mut cluster = start_cluster(3);
    stop_nodes(&mut cluster);
    for name in RESTORED {
        copy_directory(
            &cluster.get_path(name),
            &cluster.get_path(format!("backup-{name}")),
        );
        cluster.start_node(name);
    }
    let apply_changes = |cluster: &Cluster, member: &str| {
        for epoch in 1..=2 {
            cluster.run_command(PAY).assert_exit(0);
            apply_change(cluster, &format!("--quota {member}={}", 30 + epoch));
            (cluster.processes.keys()).for_each(|name| wait_for_voter(cluster, name, epoch));
        }
    };
    apply_changes(&cluster, "member-0");
    stop_nodes(&mut cluster);
    let [own, other] = [RESTORED[0], "other-chain"].map(|name| cluster.get_path(name));
    copy_directory(&own, &other);
    let store = BlockStore::open(&other.join("data/blocks")).unwrap();
    let height = store.get_heights().get_highest_height();
    drop(store);

    for name in ["client.toml.state", "client.toml.changes"] {
        _ = fs::remove_file(cluster.get_path(name));
    }
    for name in RESTORED {
        copy_directory(
            &cluster.get_path(format!("backup-{name}")),
            &cluster.get_path(name),
        );
    }
    cluster.start_validators();
    apply_changes(&cluster, "member-1");
    cluster.wait_for_report(SURVIVOR, "a longer chain", |report| {
        report.certified_height > height + 5
    });
    stop_nodes(&mut cluster);
    copy_directory(&other, &own);
    cluster.start_node(RESTORED[0]);
    detect_fork(&mut cluster);
}

#[test]
fn lane_fork_is_verified_in_both_formats() {
    let (network, directory) = (TestNetwork::new(3), tempfile::tempdir().unwrap());
    let path = directory.path();
    // The chain id does not cover the addresses.
    let mut genesis = network.genesis.clone();
    for (index, entry) in genesis.validators.iter_mut().enumerate() {
        let ports = PortBlock::select_block(7400, index).unwrap();
        [entry.control_address, entry.bulk_address, entry.api_address] =
            ports.list_addresses("127.0.0.1");
    }
    fs::write(path.join("genesis.toml"), genesis.format_toml()).unwrap();
    let sign_header = |sequence| {
        let transactions = vec![network.sign_payment("alice", sequence, "bob", 1)];
        let batch = Batch::seal_transactions(&network.signers[1], 1, Digest::ZERO, transactions);
        *batch.get_signed_header()
    };
    let headers = [1, 2].map(sign_header);
    vatrena_storage::write_checksummed(&path.join("old.fork"), 1, &headers).unwrap();
    let mut forged = headers;
    forged[1].signature = forged[0].signature;
    for (name, headers) in [
        ("new.fork", headers),
        ("same.fork", [headers[0]; 2]),
        ("forged.fork", forged),
    ] {
        let file = EvidenceFile::new(&network.committee, Evidence::LaneFork(Box::new(headers)));
        file.write_file(path, name).unwrap();
    }
    for (name, exit_code, expected) in [
        ("old.fork", 0, "signed two batches for height 1"),
        ("new.fork", 0, "signed two batches for height 1"),
        ("same.fork", 1, "not two different ones"),
        ("forged.fork", 1, "not signed by the owner"),
    ] {
        let output = run_command(path, &format!("evidence --genesis genesis.toml {name}"));
        output.assert_exit(exit_code).assert_contains(expected);
    }
}
