//! Nodes without data start from their peers' snapshot, and fetch the older log later.

mod harness;

use std::fs;

use harness::cluster::Cluster;
use harness::{PORTS_PER_NODE, Process, Signal, reserve_ports, wait_until};
use vatrena_node::control::Phase;
use vatrena_node::operator::{FindingCode, StatusReport};
use vatrena_storage::{
    BlockStore, HeightStore, LogCursor, LogGap, NodeDirectory, write_checksummed,
};
use vatrena_types::Height;

const WIPED: &str = "validator-0";
const FOLLOWER: &str = "follower";
const OLD_PAYMENT: &str = "pay --from alice --to member-0.EUR --amount 10 --reference OLD";

/// Starts the validators, whose snapshots cover a payment with an id, and some without.
fn start_with_history(cluster: &mut Cluster) {
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.snapshot_interval_blocks = 2);
    }
    cluster.start_validators();
    cluster.run_command(OLD_PAYMENT).assert_exit(0);
    cluster.send_payments(150);
    let height = cluster.read_status(WIPED).unwrap().finalized.height;
    for name in cluster.list_validators() {
        // The second snapshot replaces every older one.
        let is_above = |height| move |report: &StatusReport| report.snapshot_height > height;
        let report = cluster.wait_for_report(&name, "a snapshot", is_above(height));
        cluster.wait_for_report(&name, "another snapshot", is_above(report.snapshot_height));
    }
}

/// A node that seems to be short of disk space does not fetch the older log.
fn set_backfill_paused(cluster: &Cluster, name: &str, is_paused: bool) {
    cluster.edit_config(name, |config| {
        config.min_free_disk_mib = is_paused.then_some(1 << 30)
    });
}

fn wait_for_execution(cluster: &Cluster, name: &str) -> StatusReport {
    let height = cluster.read_status("validator-1").unwrap().finalized.height;
    cluster.wait_for_report(name, "the newest block is certified", |report| {
        report.certified_height >= height
    })
}

#[test]
fn wiped_validator_executes_without_the_old_log_and_then_completes_it() {
    let mut cluster = Cluster::create_stopped(3);
    start_with_history(&mut cluster);
    cluster.stop_node(WIPED, Signal::KILL);
    fs::remove_dir_all(cluster.get_path("validator-0/data")).unwrap();
    set_backfill_paused(&cluster, WIPED, true);
    cluster.start_node(WIPED);
    let report = wait_for_execution(&cluster, WIPED);
    let missing_heights = report.missing_heights.clone().unwrap();
    assert_eq!(*missing_heights.start(), Height(1));
    assert!((report.findings.iter()).any(|finding| finding.code == FindingCode::IncompleteLog));

    cluster.stop_node(WIPED, Signal::KILL);
    cluster
        .run_command(&format!("audit --genesis genesis.toml {WIPED}"))
        .assert_exit(1)
        .assert_contains("lacks the blocks 1 to");
    cluster.start_node(WIPED);
    cluster.send_payments(10);
    cluster
        .run_command("pay --from alice --to member-0.EUR --amount 7 --reference NEW")
        .assert_exit(0);
    let report = wait_for_execution(&cluster, WIPED);
    assert_eq!(report.missing_heights, Some(missing_heights));

    cluster.send_payments(300);
    wait_for_execution(&cluster, WIPED);
    cluster.stop_node(WIPED, Signal::TERM);
    set_backfill_paused(&cluster, WIPED, false);
    cluster.start_node(WIPED);
    cluster.wait_for_report(WIPED, "the log and the index are complete", |report| {
        report.certified_height > 0
            && report.missing_heights.is_none()
            && report.index.missing_block_count == 0
    });
    cluster.assert_serves_payments(WIPED);
    // The wiped validator is now needed for every quorum.
    cluster.stop_node("validator-2", Signal::KILL);
    cluster
        .run_command(&(OLD_PAYMENT.replace("10", "11") + " --json"))
        .assert_exit(3)
        .assert_contains("id_used");
    cluster
        .run_command("pay --from alice --to member-0.EUR --amount 7 --reference LAST")
        .assert_exit(0);
    cluster.assert_passes_audit(WIPED);
}

#[test]
fn new_follower_proves_balances_and_names_the_heights_that_it_lacks() {
    let mut cluster = Cluster::create_stopped(3);
    let base_port = reserve_ports(PORTS_PER_NODE);
    cluster
        .run_command(&format!(
            "follower init --dir {FOLLOWER} --genesis genesis.toml --base-port {base_port} --upstream member-1"
        ))
        .assert_exit(0);
    let key = cluster.read_key(FOLLOWER);
    cluster.edit_config("validator-1", |config| config.followers.push(key));
    start_with_history(&mut cluster);
    set_backfill_paused(&cluster, FOLLOWER, true);
    cluster.start_node(FOLLOWER);
    cluster.send_payments(10);
    let report = wait_for_execution(&cluster, FOLLOWER);
    let last_height = *report.missing_heights.unwrap().end();

    let address = cluster.read_config(FOLLOWER).api_listen;
    let config =
        format!("timeout_s = 2\nfollowers = [{{ key = \"{key}\", api_address = \"{address}\" }}]");
    fs::write(cluster.get_path("reader.toml"), config).unwrap();
    wait_until("the follower proves the final balance", || {
        let output = cluster.run_command("balance --config reader.toml bob");
        output.stdout.contains("1000160.00")
    });
    cluster
        .run_command("log --config reader.toml --from 1")
        .assert_contains(&format!("still fetching the blocks 1 to {last_height}"));
    // It reports neither an old payment as absent, nor a feed that starts in the gap as complete.
    let read_feed = |cluster: &Cluster, height| {
        cluster.run_command(&format!(
            "feed --config reader.toml --account bob --from {height}"
        ))
    };
    for (command, cause) in [
        ("lookup --member member-0 --reference OLD", "sequence index"),
        ("feed --account bob", "feed index"),
    ] {
        wait_until("the follower names what it lacks", || {
            let output = cluster.run_command(&format!("{command} --config reader.toml"));
            output.assert_exit(1).stderr.contains(cause)
        });
    }
    wait_until("the follower serves the later entries", || {
        read_feed(&cluster, last_height + 1).exit_code == Some(0)
    });

    cluster.stop_node(FOLLOWER, Signal::KILL);
    set_backfill_paused(&cluster, FOLLOWER, false);
    cluster.start_node(FOLLOWER);
    cluster.wait_for_report(FOLLOWER, "the log is complete", |report| {
        report.certified_height > 0 && report.missing_heights.is_none()
    });
    wait_until("the follower serves the whole feed", || {
        let output = read_feed(&cluster, Height(1));
        let is_complete = output.exit_code == Some(0);
        assert!(
            !is_complete || output.stdout.lines().count() == 160,
            "{output:?}"
        );
        is_complete
    });
    cluster.assert_serves_payments(FOLLOWER);
    cluster.assert_passes_audit(FOLLOWER);
}

/// No quorum has an index of ids until the two have fetched the whole log from the third.
#[test]
fn an_id_stays_used_after_a_quorum_has_started_by_transfer() {
    let mut cluster = Cluster::create_stopped(3);
    start_with_history(&mut cluster);
    let names = [WIPED, "validator-2"];
    for name in names {
        cluster.stop_node(name, Signal::KILL);
        fs::remove_dir_all(cluster.get_path(format!("{name}/data"))).unwrap();
        set_backfill_paused(&cluster, name, true);
        cluster.start_node(name);
        assert!(wait_for_execution(&cluster, name).missing_heights.is_some());
        // A validator counts as a lost disk until its start-up ends, and three tolerate only one.
        cluster.wait_for_report(name, "the start-up has finished", |report| {
            (report.control.as_ref()).is_some_and(|control| control.phase != Phase::Starting)
        });
    }
    for name in names {
        cluster.stop_node(name, Signal::KILL);
        set_backfill_paused(&cluster, name, false);
        cluster.start_node(name);
    }
    cluster.send_payments(5);
    for name in names {
        cluster.wait_for_report(name, "the log and the index are complete", |report| {
            report.certified_height > 0
                && report.missing_heights.is_none()
                && report.index.missing_block_count == 0
        });
    }
    cluster.stop_node("validator-1", Signal::KILL);
    (cluster.run_command(&(OLD_PAYMENT.replace("10", "11") + " --json")))
        .assert_exit(3)
        .assert_contains("id_used");
    cluster.send_payments(5);
    cluster.assert_serves_payments(WIPED);
    cluster.assert_passes_audit(WIPED);
}

/// Returns a network whose validator [`WIPED`] is stopped, and has no data directory.
fn create_wiped_cluster() -> Cluster {
    let mut cluster = Cluster::create_stopped(3);
    start_with_history(&mut cluster);
    cluster.stop_node(WIPED, Signal::KILL);
    fs::remove_dir_all(cluster.get_path("validator-0/data")).unwrap();
    cluster
}

#[test]
fn empty_directories_do_not_prevent_a_transfer() {
    let mut cluster = create_wiped_cluster();
    let data_directory = cluster.get_path("validator-0/data");
    // Mount points, or what a kill during the first start has left.
    for name in ["batches", "blocks", "results", "wal"] {
        fs::create_dir_all(data_directory.join(name)).unwrap();
    }
    (cluster.run_command(&format!("member confirm-clock --dir {WIPED}"))).assert_exit(0);
    set_backfill_paused(&cluster, WIPED, true);
    cluster.start_node(WIPED);
    let report = wait_for_execution(&cluster, WIPED);
    assert!(report.missing_heights.is_some(), "the node replays the log");
}

#[test]
fn founder_whose_first_start_is_late_starts_from_a_snapshot() {
    let mut cluster = create_wiped_cluster();
    let directory = NodeDirectory(cluster.get_path(WIPED));
    vatrena_node::setup::confirm_first_start(&directory).unwrap();
    set_backfill_paused(&cluster, WIPED, true);
    cluster.start_node(WIPED);
    let report = wait_for_execution(&cluster, WIPED);
    assert!(report.missing_heights.is_some(), "the node replays the log");
}

#[test]
fn results_that_are_deleted_during_a_backfill_are_fetched_again() {
    let mut cluster = create_wiped_cluster();
    let data_directory = cluster.get_path("validator-0/data");
    cluster.edit_config(WIPED, |config| config.snapshot_interval_blocks = 1 << 20);
    set_backfill_paused(&cluster, WIPED, true);
    cluster.start_node(WIPED);
    let missing_heights = wait_for_execution(&cluster, WIPED).missing_heights;
    let base_height = *missing_heights
        .expect("the node starts from a snapshot")
        .end();
    cluster.stop_node(WIPED, Signal::TERM);
    set_backfill_paused(&cluster, WIPED, false);
    cluster.start_node(WIPED);
    cluster.wait_for_report(WIPED, "the log is complete", |report| {
        report.certified_height > 0 && report.missing_heights.is_none()
    });
    cluster.stop_node(WIPED, Signal::TERM);

    // The gap is that of a node that stopped one block before the end of its backfill.
    let blocks = BlockStore::open_read_only(&data_directory.join("blocks")).unwrap();
    let [filled, base] = [base_height - 1, base_height]
        .map(|height| LogCursor::from(&blocks.get_block(height).unwrap().unwrap().header));
    drop(blocks);
    write_checksummed(
        &data_directory.join("batches/gap"),
        1,
        &LogGap::Open { filled, base },
    )
    .unwrap();
    for name in ["results", "sequence-index", "feed-index"] {
        fs::remove_dir_all(data_directory.join(name)).unwrap();
    }
    cluster.start_node(WIPED);
    cluster.wait_for_report(WIPED, "the log and the index are complete", |report| {
        report.certified_height > 0
            && report.missing_heights.is_none()
            && report.index.missing_block_count == 0
    });
    cluster.assert_serves_payments(WIPED);
    cluster.assert_passes_audit(WIPED);
}

/// Stops the node, and flips a bit in a result record below both of its snapshots. That record is after the last
/// checkpoint of its store, so the next start skips it.
fn corrupt_result_record(cluster: &mut Cluster, name: &str, height: Height) {
    cluster.stop_node(name, Signal::TERM);
    flip_record_bit(cluster, name, height);
}

fn flip_record_bit(cluster: &Cluster, name: &str, height: Height) {
    let directory = NodeDirectory(cluster.get_path(name)).get_results_directory();
    let record = HeightStore::open_read_only(&directory)
        .unwrap()
        .get_record(height);
    let record = record.unwrap().unwrap();
    let path = directory.join("segments/0000000000.segment");
    let mut contents = fs::read(&path).unwrap();
    let offset = contents
        .windows(record.len())
        .position(|window| window == record);
    contents[offset.unwrap() + record.len() / 2] ^= 1;
    fs::write(path, contents).unwrap();
}

#[test]
fn restart_resumes_at_the_snapshot_above_a_corrupt_result_record() {
    let mut cluster = Cluster::create_stopped(3);
    start_with_history(&mut cluster);
    corrupt_result_record(&mut cluster, WIPED, Height(2));
    cluster.start_node(WIPED);
    let mut read_output = || cluster.processes.get_mut(WIPED).unwrap().read_output();
    wait_until("execution resumes", || {
        read_output().contains("execution resumes")
    });
    let output = read_output();
    assert!(
        output.contains("skipping a corrupt region") && !output.contains("ignoring the snapshot"),
        "{output}"
    );
    wait_for_execution(&cluster, WIPED);
}

#[test]
fn result_record_that_is_corrupt_on_every_node_is_computed_again() {
    let mut cluster = Cluster::create_stopped(3);
    start_with_history(&mut cluster);
    for name in cluster.list_validators() {
        corrupt_result_record(&mut cluster, &name, Height(2));
    }
    cluster.start_validators();
    let pay = "pay --from alice --to member-0.EUR --amount 7 --reference NEW --timeout 100";
    cluster.run_command(pay).assert_exit(0);
}

/// Stops the node, and corrupts the record of `height` below the checkpoint at which its next start scans.
fn corrupt_old_result_record(cluster: &mut Cluster, name: &str, height: Height) {
    cluster.stop_node(name, Signal::TERM);
    let directory = NodeDirectory(cluster.get_path(name));
    let results_directory = directory.get_results_directory();
    // An opening that rebuilds the index writes a checkpoint, so no later start scans the corrupt record.
    let store = HeightStore::open_with_segment_bytes(&results_directory, 4096).unwrap();
    let record = store.get_record(Height(1)).unwrap().unwrap();
    for _ in 0..=4096 / record.len() {
        store.put_record(Height(1), &record).unwrap();
    }
    store.sync_records().unwrap();
    drop(store);
    _ = fs::remove_file(results_directory.join("checkpoint"));
    drop(HeightStore::open(&results_directory).unwrap());
    flip_record_bit(cluster, name, height);
    let store = HeightStore::open(&results_directory).unwrap();
    assert!(store.is_corrupt(height));
}

#[test]
fn old_result_record_that_every_index_needs_and_no_node_has_is_computed_again() {
    let mut cluster = Cluster::create_stopped(3);
    start_with_history(&mut cluster);
    let names = cluster.list_validators();
    for name in &names {
        corrupt_old_result_record(&mut cluster, name, Height(2));
        let directory = NodeDirectory(cluster.get_path(name));
        fs::remove_dir_all(directory.get_sequence_index_directory()).unwrap();
    }
    for name in &names {
        cluster.start_node(name);
    }
    let pay = "pay --from alice --to member-0.EUR --amount 7 --reference NEW --timeout 120";
    let mut payment = Process::spawn_command(&cluster.get_path(""), pay);
    while payment.is_running() {
        // As the service does.
        for name in &names {
            if !cluster.processes.get_mut(name).unwrap().is_running() {
                cluster.processes.remove(name);
                cluster.start_node(name);
            }
        }
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    assert!(
        payment.wait_for_exit().success(),
        "{}",
        payment.read_output()
    );
}

/// A known issue: a node computes such a record again only if its execution waits for it.
#[test]
#[should_panic(expected = "no node has the result record")]
fn old_result_record_that_only_a_lookup_needs_and_no_node_has_is_computed_again() {
    let mut cluster = Cluster::create_stopped(1);
    start_with_history(&mut cluster);
    let lookup = "lookup --payer alice --reference OLD --json";
    let receipt = cluster.run_command(lookup).assert_exit(0).parse_json();
    let height = Height(receipt["height"].as_u64().unwrap());
    // Otherwise the next start indexes the record's ids again, which halts execution.
    cluster.cover_payments("validator-0");
    corrupt_old_result_record(&mut cluster, "validator-0", height);
    cluster.start_validators();
    let output = cluster.run_command(&format!("{lookup} --timeout 5"));
    assert!(
        output.exit_code == Some(0),
        "no node has the result record of height {height}: {}",
        output.stderr
    );
}

/// A known issue: a node serves no result record while it waits for one.
#[test]
#[should_panic(expected = "a node has replayed its log")]
fn nodes_that_each_lack_another_result_record_resume_at_their_snapshots() {
    let mut cluster = Cluster::create_stopped(3);
    start_with_history(&mut cluster);
    let names = cluster.list_validators();
    for (name, height) in names.iter().zip([2, 3, 3]) {
        corrupt_result_record(&mut cluster, name, Height(height));
    }
    cluster.start_validators();
    for name in names {
        let read_output = || cluster.processes[&name].read_output();
        wait_until("execution resumes", || {
            read_output().contains("execution resumes")
        });
        let is_replaying = read_output().contains("no peer has supplied");
        assert!(!is_replaying, "a node has replayed its log: {name}");
    }
}
