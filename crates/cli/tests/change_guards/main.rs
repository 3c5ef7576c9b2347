//! First starts, and changes that could stop the network or misdirect a payment.

#[path = "../harness/mod.rs"]
mod harness;

mod backfill;
mod first_start;
mod known_damage;
mod names;
mod readiness;
mod submit;
mod timing;
mod upstreams;

use harness::changes::{prepare_change, submit_change};
use harness::cluster::Cluster;
use harness::{Output, PORTS_PER_NODE, Signal, reserve_ports};
use vatrena_node::config::read_genesis;

const PAY: &str = "pay --from alice --to bob --amount 1 --timeout 100";

fn start_cluster(validator_count: u16) -> Cluster {
    let mut cluster = Cluster::create_stopped(validator_count);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| {
            config.anonymous_access = false;
            config.snapshot_interval_blocks = 2;
        });
    }
    cluster.start_validators();
    cluster.run_command(PAY).assert_exit(0);
    cluster
}

/// Returns the command that submits a change with the approvals of the first `approver_count` members.
#[track_caller]
fn prepare_approved_change(cluster: &Cluster, options: &str, approver_count: usize) -> String {
    let members = ["member-0", "member-1", "member-2"].map(|name| (name, "client.toml".to_owned()));
    prepare_change(&cluster.get_path(""), options, &members[..approver_count])
}

#[track_caller]
fn apply_change(cluster: &Cluster, options: &str, approver_count: usize) -> Output {
    let submit = prepare_approved_change(cluster, options, approver_count);
    submit_change(&cluster.get_path(""), &submit)
}

fn generate_key(cluster: &Cluster, path: &str) -> String {
    let output = cluster.run_command(&format!("key generate {path}"));
    output.assert_exit(0).stdout.trim().to_owned()
}

fn restart_nodes(cluster: &mut Cluster) {
    let names = Vec::from_iter(cluster.processes.keys().cloned());
    for name in &names {
        cluster.stop_node(name, Signal::TERM);
    }
    names.iter().for_each(|name| cluster.start_node(name));
}
