//! Changes and results that one node, or every node, has lost.

use std::fs;

use vatrena_client::{Credential, Grant, proto::GetChangesRequest, transport::Endpoint};
use vatrena_keys::file::read_secret_key;
use vatrena_node::config::read_genesis;

use super::harness::{PORTS_PER_NODE, cluster::overwrite_range, reserve_ports, wait_until};
use super::*;

const CHANGES_FILES: [&str; 2] = ["data/changes", "known-changes"];

fn remove_changes(directory: &Path) {
    let paths = CHANGES_FILES.map(|name| directory.join(name));
    (paths.iter().filter(|path| path.exists())).for_each(|path| fs::remove_file(path).unwrap());
}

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
    for path in [
        "0/data/results",
        "1/data/results",
        "2/data/results/segments",
    ] {
        fs::remove_dir_all(cluster.get_path(format!("validator-{path}"))).unwrap();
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
    remove_changes(&cluster.get_path("validator-2"));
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
        remove_changes(&directory);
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
fn second_process_exits_although_it_can_ask_its_peers_for_changes() {
    let cluster = start_cluster(3);
    cluster.wait_for_report("validator-2", "its start", |report| report.has_finalized);
    (cluster.run_command("node --dir validator-2").assert_exit(1)).assert_contains("is locked");
}

/// A refusal would appear as `clients_refused` whenever finality stalls.
#[test]
fn transport_key_may_ask_for_changes_before_the_first_one() {
    let cluster = start_cluster(3);
    cluster.wait_for_report("validator-0", "its readiness", |report| {
        report.verdict.is_ready()
    });
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    let key = read_secret_key(&cluster.get_path("validator-1/transport.key")).unwrap();
    let grant = Grant::create_unrestricted(genesis.compute_chain_id(), genesis.validators[1].name);
    let peer = &genesis.validators[0];
    let mut endpoint = Endpoint::new(peer.get_transport_key(), &peer.api_address);
    endpoint.set_credential(Credential::issue_in_memory(grant, &[key]));
    let response = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut rpc_client = endpoint.connect().await.unwrap();
        (rpc_client.get_changes(GetChangesRequest { after_epoch: 0 })).await
    });
    assert!(response.unwrap().get_ref().changes.is_empty());
}

#[test]
fn follower_without_its_changes_starts_after_an_admission() {
    restart_follower_without_changes(&["follower"], None);
}

/// It knows no API address of its upstream, and no validator admits its key.
#[test]
fn follower_of_a_follower_without_its_changes_starts_after_an_admission() {
    restart_follower_without_changes(&["relay", "follower"], None);
}

/// Only its stored headers show the added lane.
#[test]
fn follower_without_its_changes_and_its_batch_checkpoint_starts_after_an_admission() {
    restart_follower_without_changes(&["follower"], Some("data/batches/checkpoint"));
}

/// Each of `names` follows the one before it, and the first follows `validator-0`.
fn restart_follower_without_changes(names: &[&str], other_lost_file: Option<&str>) {
    let mut cluster = start_cluster(3);
    let port = reserve_ports(PORTS_PER_NODE);
    let init = format!("member init --dir added --name added --host 127.0.0.1 --base-port {port}");
    cluster.run_command(&init).assert_exit(0);
    cluster.stop_node("validator-0", Signal::TERM);
    let mut upstream = "validator-0";
    for &name in names {
        let (key, address) = (
            cluster.read_key(upstream),
            cluster.read_config(upstream).bulk_listen,
        );
        let port = reserve_ports(PORTS_PER_NODE);
        let init = format!("follower init --dir {name} --genesis genesis.toml --base-port {port}");
        (cluster.run_command(&format!("{init} --upstream {key}@{address}"))).assert_exit(0);
        let key = cluster.read_key(name);
        cluster.edit_config(upstream, |config| config.followers.push(key));
        cluster.start_node(upstream);
        upstream = name;
    }
    cluster.start_node("follower");
    apply_change(
        &cluster,
        "--add-member added/descriptor.toml --suspend added",
    );
    let wait_for_follower = |cluster: &Cluster| {
        cluster.run_command(PAY).assert_exit(0);
        let report = cluster.wait_for_report("validator-1", "its height", |_| true);
        cluster.wait_for_report("follower", "a later block of epoch 1", |own| {
            own.epoch == 1 && own.certified_height > report.finalized.height
        });
    };
    wait_for_follower(&cluster);
    cluster.stop_node("follower", Signal::TERM);
    remove_changes(&cluster.get_path("follower"));
    if let Some(name) = other_lost_file {
        fs::remove_file(cluster.get_path("follower").join(name)).unwrap();
    }
    cluster.start_node("follower");
    wait_until("the follower starts", || {
        let process = cluster.processes.get_mut("follower").unwrap();
        assert!(process.is_running(), "the follower has exited");
        process.read_output().contains("the node has started")
    });
    wait_for_follower(&cluster);
}

#[test]
fn node_with_empty_store_directories_starts_from_a_snapshot_after_a_change() {
    const WIPED: &str = "validator-2";
    let mut cluster = Cluster::create_stopped(3);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.snapshot_interval_blocks = 2);
    }
    cluster.start_validators();
    apply_change(&cluster, "--quota member-0=32");
    for name in cluster.list_validators() {
        wait_for_voter(&cluster, &name, 1);
        let height = cluster.read_status(&name).unwrap().finalized.height;
        cluster.wait_for_report(&name, "a snapshot", |report| {
            report.snapshot_height > height
        });
    }
    cluster.stop_node(WIPED, Signal::KILL);
    let data_directory = cluster.get_path(WIPED).join("data");
    fs::remove_dir_all(&data_directory).unwrap();
    // `recovery apply` leaves this on an empty node.
    fs::create_dir_all(data_directory.join("results/segments")).unwrap();
    cluster.start_node(WIPED);
    let read_output =
        |cluster: &mut Cluster| cluster.processes.get_mut(WIPED).unwrap().read_output();
    wait_until("execution resumes", || {
        read_output(&mut cluster).contains("execution resumes")
    });
    let output = read_output(&mut cluster);
    assert!(
        output.contains("stored the transferred snapshot"),
        "{output}"
    );
}
