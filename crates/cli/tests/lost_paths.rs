//! Lost files of a validator without peers, disk space or its archive. The node simulator has the other cases.

mod harness;

use std::{fs, path::PathBuf, time::SystemTime};

use harness::Signal;
use harness::changes::{prepare_change, submit_change};
use harness::cluster::{Cluster, overwrite_range};
use vatrena_node::operator::{FindingCode, MemberState};
use vatrena_node::{control::Phase, scan::DataKind};
use vatrena_storage::{BatchStore, NodeDirectory, write_checksummed};
use vatrena_types::ValidatorIndex;

const DAMAGED: &str = "validator-0";
const ENTRY_BYTES: usize = 20;
const OLD_PAYMENT: &str = "pay --from alice --to member-0.EUR --amount 10 --reference OLD";

/// The paths under `data/` that are deleted together.
const DERIVED_LOSSES: [&[&str]; 3] = [
    &["results"],
    &["snapshots", "sequence-index", "feed-index"],
    &["changes", "chain-id", "scan", "batches/reserve"],
];

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::create_stopped(3);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.snapshot_interval_blocks = 2);
    }
    cluster.start_validators();
    cluster.run_command(OLD_PAYMENT).assert_exit(0);
    cluster.send_payments(150);
    let members = ["member-0", "member-1"].map(|member| (member, "client.toml".to_owned()));
    let directory = cluster.get_path("");
    let submit = prepare_change(&directory, "--quota member-0=32", &members);
    submit_change(&directory, &submit);
    wait_for_execution(&mut cluster);
    cluster
}

/// Settles a payment, and waits until the damaged validator votes and has certified it.
fn wait_for_execution(cluster: &mut Cluster) {
    cluster.send_payments(1);
    let report = cluster.wait_for_report("validator-1", "its height", |_| true);
    cluster.wait_for_report(DAMAGED, "the payment is certified", |own| {
        own.certified_height >= report.finalized.height
            && (own.control.as_ref()).is_some_and(|control| control.phase != Phase::Starting)
    });
}

/// Kills the validator, deletes `paths`, and waits until it executes again.
fn restart_with_loss(cluster: &mut Cluster, paths: &[&str]) {
    eprintln!("deleting {paths:?}");
    cluster.stop_node(DAMAGED, Signal::KILL);
    let data_directory = cluster.get_path(DAMAGED).join("data");
    for path in paths {
        match data_directory.join(path) {
            path if path.is_dir() => fs::remove_dir_all(path).unwrap(),
            path if path.exists() => fs::remove_file(path).unwrap(),
            _ => {}
        }
    }
    cluster.start_node(DAMAGED);
    cluster.wait_for_report(DAMAGED, "its start", |_| true);
    let has_mark = data_directory.join("lost-disk").exists();
    assert!(!has_mark, "the mark after the loss of {paths:?}");
    wait_for_execution(cluster);
}

/// Asserts that the damaged validator alone proves every payment, and the first one by its reference.
fn assert_serves_log(cluster: &Cluster) {
    cluster.assert_serves_payments(DAMAGED);
    let lookup = format!("lookup --config {DAMAGED}.toml --payer alice --reference OLD");
    cluster.run_command(&lookup).assert_exit(0);
}

#[test]
fn each_derived_file_is_rebuilt_without_the_archive() {
    let mut cluster = start_cluster();
    cluster.cover_payments(DAMAGED);
    cluster.archive_segments(DAMAGED, "archive");
    assert!(cluster.is_first_segment_archived("validator-0"));
    fs::rename(cluster.get_path("archive"), cluster.get_path("unmounted")).unwrap();
    for loss in DERIVED_LOSSES {
        restart_with_loss(&mut cluster, loss);
        let pay = OLD_PAYMENT.replace("OLD", loss[0]);
        cluster.run_command(&pay).assert_exit(0);
    }
    fs::rename(cluster.get_path("unmounted"), cluster.get_path("archive")).unwrap();
    assert_serves_log(&cluster);
    cluster.assert_passes_audit(DAMAGED);
}

/// Returns a network of one stopped validator, three inner entries of each of whose indexes are damaged.
fn damage_inner_index_entries() -> Cluster {
    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    cluster.run_command(OLD_PAYMENT).assert_exit(0);
    (0..4).for_each(|_| cluster.send_payments(50));
    cluster.stop_node(DAMAGED, Signal::TERM);
    let data_directory = cluster.get_path(DAMAGED).join("data");
    for name in ["blocks", "results"] {
        // The repair of a checkpoint writes the index entries.
        let directory = data_directory.join(name);
        let store = vatrena_storage::HeightStore::open(&directory).unwrap();
        fs::write(directory.join("checkpoint"), "damaged").unwrap();
        assert!(store.repair_checkpoint().unwrap());
    }
    for name in ["batches", "blocks", "results"] {
        let path = data_directory.join(name).join("0000000000.index");
        overwrite_range(&path, ENTRY_BYTES as u64, 3 * ENTRY_BYTES);
    }
    cluster
}

/// Makes the scan of a stopped node resume at the end of its pass, an hour before the next one.
fn skip_scan_pass(cluster: &Cluster) {
    cluster.edit_config(DAMAGED, |config| config.scan_interval_s = 3_600);
    let directory = NodeDirectory(cluster.get_path(DAMAGED)).get_scan_directory();
    fs::create_dir_all(&directory).unwrap();
    write_checksummed(&directory.join("log"), 1, &u64::MAX).unwrap();
}

/// No peer has a copy, so the segments are the only source.
#[test]
fn inner_index_entries_of_a_single_validator_are_restored() {
    let mut cluster = damage_inner_index_entries();
    cluster.start_node(DAMAGED);
    cluster.send_payments(1);
    assert_serves_log(&cluster);
    cluster.assert_passes_audit(DAMAGED);
}

#[test]
fn index_entries_that_execution_needs_are_restored_without_the_scan() {
    let mut cluster = damage_inner_index_entries();
    skip_scan_pass(&cluster);
    cluster.start_node(DAMAGED);
    cluster.send_payments(1);
    assert_serves_log(&cluster);
    let report = cluster.read_status(DAMAGED).unwrap();
    assert_eq!(report.scan.damage[&DataKind::Header].found_count, 0);
    cluster.assert_passes_audit(DAMAGED);
}

#[test]
fn last_batch_entry_of_a_single_validator_is_restored_without_a_rebuild() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    cluster.run_command(OLD_PAYMENT).assert_exit(0);
    cluster.send_payments(1);
    cluster.stop_node(DAMAGED, Signal::TERM);
    let path = cluster.get_path("validator-0/data/batches/0000000000.index");
    let offset = path.metadata().unwrap().len() - ENTRY_BYTES as u64;
    overwrite_range(&path, offset, ENTRY_BYTES);
    skip_scan_pass(&cluster);
    cluster.start_node(DAMAGED);
    cluster.send_payments(1);
    assert_serves_log(&cluster);
    let log = cluster.processes[DAMAGED].read_output();
    assert!(!log.contains("rebuilt the index"), "{log}");
    cluster.assert_passes_audit(DAMAGED);
}

fn wait_for_storage_fault(cluster: &Cluster, is_expected: bool) {
    for name in [DAMAGED, "validator-1"] {
        cluster.wait_for_report(name, "the state of the damaged validator", |report| {
            let code = match name {
                DAMAGED => FindingCode::IncompleteLog,
                _ => FindingCode::ValidatorStorage,
            };
            report.has_finalized
                && report.get_finding(code).is_some() == is_expected
                && (report.members[0].state == MemberState::StorageFault) == is_expected
        });
    }
}

/// Returns a network whose damaged validator is stopped, and reads none of its old batches at a restart.
/// That validator fetches none of them until `min_free_disk_mib` is lowered.
fn stop_before_segment_loss() -> (Cluster, Vec<PathBuf>) {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    cluster.send_payments(400);
    cluster.cover_payments(DAMAGED);
    cluster.stop_node(DAMAGED, Signal::TERM);
    cluster.edit_config(DAMAGED, |config| config.min_free_disk_mib = Some(1 << 30));
    let segments = cluster.list_files("validator-0/data/batches/segments");
    (cluster, segments)
}

#[test]
fn validator_counts_as_faulty_until_it_has_fetched_a_lost_segment() {
    let (mut cluster, segments) = stop_before_segment_loss();
    fs::remove_file(&segments[0]).unwrap();
    // The scan must not be what notices the loss, since a pass can take days.
    skip_scan_pass(&cluster);
    cluster.start_node(DAMAGED);
    wait_for_storage_fault(&cluster, true);
    assert!(!cluster.get_path("validator-0/data/lost-disk").exists());

    cluster.stop_node(DAMAGED, Signal::TERM);
    cluster.edit_config(DAMAGED, |config| config.min_free_disk_mib = Some(1));
    skip_scan_pass(&cluster);
    cluster.start_node(DAMAGED);
    let directory = NodeDirectory(cluster.get_path(DAMAGED)).get_batches_directory();
    harness::wait_until("every batch is stored again", || {
        let (reader, _) = BatchStore::open_checkpointed(&directory, 3).unwrap();
        ValidatorIndex::enumerate(reader.get_assembled_lane_heights()).all(|(lane, last_height)| {
            (1..=last_height).all(|height| reader.read_ordered(lane, height).is_ok())
        })
    });
    wait_for_storage_fault(&cluster, false);
    cluster.assert_passes_audit(DAMAGED);
}

#[test]
fn validator_counts_as_faulty_while_a_truncated_segment_is_unrepaired() {
    let (mut cluster, segments) = stop_before_segment_loss();
    let file = fs::File::options().write(true).open(&segments[0]).unwrap();
    file.set_len(100).unwrap();
    fs::remove_dir_all(cluster.get_path("validator-0/data/scan")).unwrap();
    cluster.start_node(DAMAGED);
    wait_for_storage_fault(&cluster, true);
}

/// That segment may have held batches that the validator has attested, and that no block has ordered yet.
#[test]
fn loss_of_the_last_segment_of_batches_is_marked() {
    let (mut cluster, segments) = stop_before_segment_loss();
    fs::remove_file(segments.last().unwrap()).unwrap();
    cluster.start_node(DAMAGED);
    wait_for_storage_fault(&cluster, true);
    assert!(cluster.get_path("validator-0/data/lost-disk").exists());
}

/// No peer has the archived log, so the restart succeeds only if the rebuilt state was written.
#[test]
fn rebuilt_state_needs_no_archive_at_the_next_restart() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    cluster.run_command(OLD_PAYMENT).assert_exit(0);
    cluster.send_payments(300);
    cluster.cover_payments(DAMAGED);
    cluster.archive_segments(DAMAGED, "archive");
    let directory = NodeDirectory(cluster.get_path(DAMAGED));
    let [archive, unmounted] = ["archive", "unmounted"].map(|name| cluster.get_path(name));
    for name in ["results", "snapshots", "sequence-index"] {
        eprintln!("deleting {name}");
        cluster.stop_node(DAMAGED, Signal::TERM);
        fs::remove_dir_all(directory.get_data_directory().join(name)).unwrap();
        let started_at = SystemTime::now();
        cluster.start_node(DAMAGED);
        cluster.send_payments(1);
        assert_serves_log(&cluster);
        let read_time = |path: PathBuf| path.metadata().and_then(|file| file.modified()).ok();
        harness::wait_until("both snapshots and then a run are written", || {
            let snapshot_time = read_time(directory.get_snapshot_directory().join("previous"));
            let mut runs = cluster.list_files("validator-0/data/sequence-index");
            runs.retain(|path| path.extension() == Some("run".as_ref()));
            snapshot_time > Some(started_at)
                && runs.into_iter().map(read_time).max() > Some(snapshot_time)
        });
        cluster.stop_node(DAMAGED, Signal::KILL);
        fs::rename(&archive, &unmounted).unwrap();
        cluster.start_node(DAMAGED);
        let pay = OLD_PAYMENT.replace("OLD", name) + " --timeout 100";
        cluster.run_command(&pay).assert_exit(0);
        fs::rename(&unmounted, &archive).unwrap();
    }
}
