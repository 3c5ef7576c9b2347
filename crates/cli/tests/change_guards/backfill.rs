//! Members that have replaced their disks, before and after a change.

use std::fs;

use vatrena_node::operator::StatusReport;

use super::*;

/// Restarts a node on an empty disk, from its peers' snapshot. It seems to be short of disk space,
/// and so never fetches the older log.
fn start_without_older_log(cluster: &mut Cluster, name: &str) {
    cluster.stop_node(name, Signal::KILL);
    fs::remove_dir_all(cluster.get_path(name).join("data")).unwrap();
    cluster.edit_config(name, |config| config.min_free_disk_mib = Some(1 << 30));
    let height = cluster.read_status("validator-0").unwrap().finalized.height;
    for peer in cluster.processes.keys() {
        cluster.wait_for_report(peer, "a snapshot", |report| {
            report.snapshot_height > height + 4
        });
    }
    cluster.start_node(name);
    cluster.wait_for_report(name, "a transferred state", |report| {
        report.certified_height > height && report.missing_heights.is_some()
    });
}

fn has_finished_startup(report: &StatusReport) -> bool {
    let control = report.control.as_ref();
    control.is_some_and(|control| control.phase != vatrena_node::control::Phase::Starting)
}

#[test]
fn change_whose_quorum_needs_a_backfilling_validator_is_refused() {
    let mut cluster = start_cluster(3);
    start_without_older_log(&mut cluster, "validator-1");
    cluster.wait_for_report("validator-1", "that it votes", has_finished_startup);
    let submit = prepare_approved_change(&cluster, "--suspend member-2", 2);
    harness::wait_until("the refusal names the backfill", || {
        let output = cluster.run_command(&submit).assert_exit(1);
        output.stderr.contains("member-1 is still fetching the log")
    });
    cluster.run_command(PAY).assert_exit(0);
}

#[test]
fn change_that_leaves_only_a_validator_with_a_lost_segment_is_refused() {
    const DAMAGED: &str = "validator-0";
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    cluster.send_payments(400);
    cluster.cover_payments(DAMAGED);
    cluster.stop_node(DAMAGED, Signal::TERM);
    fs::remove_file(&cluster.list_files("validator-0/data/batches/segments")[0]).unwrap();
    // The repair waits while the disk seems nearly full.
    cluster.edit_config(DAMAGED, |config| config.min_free_disk_mib = Some(1 << 30));
    cluster.start_node(DAMAGED);
    cluster.wait_for_report(DAMAGED, "the loss", |report| {
        report.has_lost_records && has_finished_startup(report)
    });
    let submit = prepare_approved_change(&cluster, "--remove member-1 --remove member-2", 2);
    harness::wait_until("the refusal names the loss", || {
        let output = cluster.run_command(&submit).assert_exit(1);
        output
            .stderr
            .contains("member-0 cannot read a part of its log")
    });
    // The damaged validator also reports a full disk.
    let submit = format!("{submit} --allow-unreadable-blocks --allow-full-disks");
    submit_change(&cluster.get_path(""), &submit).assert_exit(0);
}

#[test]
fn backfilling_validator_votes_and_proves_absences_after_a_change() {
    let mut cluster = start_cluster(3);
    apply_change(&cluster, "--set delta_ms=60", 2);
    start_without_older_log(&mut cluster, "validator-1");
    cluster.wait_for_report("validator-1", "that it votes", has_finished_startup);
    cluster.stop_node("validator-2", Signal::KILL);
    cluster.run_command(PAY).assert_exit(0);

    let (key, config) = (
        cluster.read_key("validator-1"),
        cluster.read_config("validator-1"),
    );
    let address = config.api_listen;
    let text = format!("followers = [{{ key = \"{key}\", api_address = \"{address}\" }}]");
    fs::write(cluster.get_path("single.toml"), text).unwrap();
    (cluster.run_command("balance nobody --config single.toml --timeout 100"))
        .assert_contains("does not exist");
}

#[test]
fn members_that_replace_their_disks_while_suspended_vote_when_resumed() {
    let mut cluster = start_cluster(3);
    apply_change(&cluster, "--suspend member-1 --suspend member-2", 2);
    for name in ["validator-1", "validator-2"] {
        cluster.stop_node(name, Signal::KILL);
        fs::remove_dir_all(cluster.get_path(name).join("data")).unwrap();
        cluster.start_node(name);
    }
    let key = generate_key(&cluster, "validator-0/node-2.key");
    let options = format!("--resume member-1 --resume member-2 --validator-key member-0={key}");
    apply_change(&cluster, &options, 1);
    cluster.run_command(PAY).assert_exit(0);
}
