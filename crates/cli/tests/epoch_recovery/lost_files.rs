//! Changes and results that one node, or every node, has lost.

use std::fs;

use super::harness::{cluster::overwrite_range, wait_until};
use super::*;

const CHANGES_FILES: [&str; 2] = ["data/changes", "known-changes"];

#[test]
fn results_that_every_node_has_lost_are_certified_again_by_new_keys() {
    let mut cluster = start_cluster(3);
    let pay = format!("{PAY} --reference first --receipt original.receipt");
    cluster.run_command(&pay).assert_exit(0);
    // No quorum of epoch 0 can sign afterwards.
    for index in [1, 2] {
        let name = format!("validator-{index}");
        let key = generate_key(&cluster, &format!("{name}/node-2.key"));
        apply_change(&cluster, &format!("--validator-key member-{index}={key}"));
        wait_for_voter(&cluster, &name, index);
        fs::remove_file(cluster.get_path(name).join("node.key")).unwrap();
    }
    let expected_balance = read_balance(&cluster);
    stop_nodes(&mut cluster);
    for name in cluster.list_validators() {
        fs::remove_dir_all(cluster.get_path(name).join("data/results")).unwrap();
    }
    // An emptied mount point.
    fs::create_dir(cluster.get_path("validator-0/data/results")).unwrap();
    cluster.start_validators();
    for name in cluster.list_validators() {
        wait_for_voter(&cluster, &name, 2);
    }
    assert_eq!(read_balance(&cluster), expected_balance);
    let lookup = "lookup --payer alice --reference first --receipt new.receipt";
    cluster.run_command(lookup).assert_exit(0);
    for name in ["original.receipt", "new.receipt"] {
        (cluster.run_command(&format!("verify --genesis genesis.toml {name}"))).assert_exit(0);
    }
    cluster.run_command(PAY).assert_exit(0);
    cluster.assert_passes_audit("validator-0");
}

#[test]
fn node_without_its_changes_waits_for_a_validator_that_has_them() {
    let mut cluster = start_cluster(3);
    apply_change(&cluster, "--quota member-0=32");
    for name in cluster.list_validators() {
        wait_for_voter(&cluster, &name, 1);
    }
    stop_nodes(&mut cluster);
    for name in CHANGES_FILES {
        fs::remove_file(cluster.get_path("validator-2").join(name)).unwrap();
    }
    cluster.start_node("validator-2");
    wait_until("the node waits for the change", || {
        let process = cluster.processes.get_mut("validator-2").unwrap();
        assert!(process.is_running(), "the node has exited");
        process.read_output().contains("waiting for a change")
    });
    cluster.start_node("validator-0");
    wait_for_voter(&cluster, "validator-2", 1);
}

#[test]
fn current_keys_and_the_first_genesis_file_replace_a_lost_disk() {
    let mut cluster = start_cluster(3);
    let options = format!(
        "--validator-key member-2={} --transport-key member-2={}",
        generate_key(&cluster, "validator-2/node-2.key"),
        generate_key(&cluster, "validator-2/transport-2.key")
    );
    apply_change(&cluster, &options);
    wait_for_voter(&cluster, "validator-2", 1);
    let directory = cluster.get_path("validator-2");
    for stem in ["node", "transport"] {
        fs::remove_file(directory.join(format!("{stem}.key"))).unwrap();
    }
    for has_first_names in [false, true] {
        cluster.stop_node("validator-2", Signal::KILL);
        fs::remove_dir_all(directory.join("data")).unwrap();
        fs::remove_file(directory.join("known-changes")).unwrap();
        for stem in ["node", "transport"].iter().filter(|_| has_first_names) {
            let [old, new] = ["-2", ""].map(|suffix| directory.join(format!("{stem}{suffix}.key")));
            fs::rename(old, new).unwrap();
        }
        cluster.start_node("validator-2");
        wait_for_voter(&cluster, "validator-2", 1);
    }
}

#[test]
fn scan_repairs_both_copies_of_the_changes() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.edit_config("validator-2", |config| config.scan_interval_s = 1);
    cluster.start_validators();
    apply_change(&cluster, "--quota member-0=32");
    wait_for_voter(&cluster, "validator-2", 1);
    for name in CHANGES_FILES {
        let path = cluster.get_path("validator-2").join(name);
        let expected = fs::read(&path).unwrap();
        overwrite_range(&path, 20, 8);
        wait_until("the file is repaired", || {
            fs::read(&path).unwrap() == expected
        });
    }
}

#[test]
fn node_that_cannot_write_outside_its_data_directory_follows_a_change() {
    let mut cluster = start_cluster(3);
    // No file can be renamed to this path, even by root.
    fs::create_dir(cluster.get_path("validator-2/known-changes")).unwrap();
    apply_change(&cluster, "--quota member-0=32");
    wait_for_voter(&cluster, "validator-2", 1);
    let log = cluster.stop_node("validator-2", Signal::TERM);
    assert!(log.contains("cannot record the changes"), "{log}");
}

#[test]
fn validators_that_ask_for_changes_are_not_counted_as_refused_clients() {
    let cluster = start_cluster(3);
    // This start fails, after it has asked every validator for changes.
    (cluster.run_command("node --dir validator-2").assert_exit(1)).assert_contains("is locked");
    let address = cluster.read_config("validator-0").operator_listen;
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    let request = b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n";
    std::io::Write::write_all(&mut stream, request).unwrap();
    let metrics = std::io::read_to_string(stream).unwrap();
    assert!(metrics.contains("Submit"), "{metrics}");
    let mut calls = metrics.lines().filter(|line| line.contains("GetChanges"));
    let refusal = calls.find(|line| line.to_lowercase().contains("unauthenticated"));
    assert_eq!(refusal, None);
}
