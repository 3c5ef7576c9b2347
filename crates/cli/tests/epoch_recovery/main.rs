//! Ended epochs, lost files and forks in a network that has made changes.

#[path = "../harness/mod.rs"]
mod harness;

mod ended_epochs;
mod forks;
mod handover;
mod lost_files;
mod recovery;

use std::{fs, path::Path, process::Command};

use harness::changes::{prepare_change, submit_change};
use harness::cluster::Cluster;
use harness::{Output, Signal};

const PAY: &str = "pay --from alice --to bob --amount 1 --timeout 100";

/// Starts validators that require credentials.
fn start_cluster(validator_count: u16) -> Cluster {
    let mut cluster = Cluster::create_stopped(validator_count);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.anonymous_access = false);
    }
    cluster.start_validators();
    cluster.run_command(PAY).assert_exit(0);
    cluster
}

/// Makes a change with the approvals of `member-0` and `member-1`.
#[track_caller]
fn apply_change(cluster: &Cluster, options: &str) -> Output {
    let members = ["member-0", "member-1"].map(|member| (member, "client.toml".to_owned()));
    let directory = cluster.get_path("");
    submit_change(&directory, &prepare_change(&directory, options, &members))
}

fn generate_key(cluster: &Cluster, path: &str) -> String {
    let output = cluster.run_command(&format!("key generate {path}"));
    output.assert_exit(0).stdout.trim().to_owned()
}

/// Waits until the node votes in `epoch`, and has executed a block since its start.
#[track_caller]
fn wait_for_voter(cluster: &Cluster, name: &str, epoch: u64) {
    cluster.wait_for_report(name, "that it votes", |report| {
        report.epoch == epoch && report.control.is_some() && report.has_finalized
    });
}

fn stop_nodes(cluster: &mut Cluster) {
    for name in Vec::from_iter(cluster.processes.keys().cloned()) {
        cluster.stop_node(&name, Signal::TERM);
    }
}

/// Replaces the directory `destination` with a copy of `source`.
fn copy_directory(source: &Path, destination: &Path) {
    if destination.exists() {
        fs::remove_dir_all(destination).unwrap();
    }
    let mut command = Command::new("cp");
    assert!(
        command
            .arg("-a")
            .args([source, destination])
            .status()
            .unwrap()
            .success()
    );
}

fn read_balance(cluster: &Cluster) -> String {
    let output = cluster.run_command("balance --json --timeout 100 bob");
    let json = output.assert_exit(0).parse_json();
    json["balance"].as_str().unwrap().to_owned()
}
