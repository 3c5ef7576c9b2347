//! Damaged, full, lost and archived disks under real validator processes.

mod harness;

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;
use std::time::{Duration, Instant};

use harness::changes::prepare_change;
use harness::cluster::{Cluster, overwrite_range};
use harness::{Process, Signal};
use rustix::fs::{CWD, Mode};
use vatrena_node::config::read_genesis;
use vatrena_node::key_file::read_secret_key;
use vatrena_node::operator::FindingCode;
use vatrena_storage::BatchStore;
use vatrena_types::{
    Batch, Digest, Signer, Transaction, TransactionBody, ValidatorIndex, testing::TestNetwork,
};

const DAMAGED: &str = "validator-0";

/// Starts three validators, which each store about three segments.
fn start_loaded_cluster() -> Cluster {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    cluster.send_payments(400);
    cluster.assert_serves_payments(DAMAGED);
    cluster
}

#[test]
fn corrupt_and_missing_segments_are_fetched_again() {
    let mut cluster = start_loaded_cluster();
    cluster.stop_node(DAMAGED, Signal::TERM);
    let segments = cluster.list_files("validator-0/data/batches/segments");
    overwrite_range(&segments[0], 100_000, 500_000);
    fs::remove_file(&segments[1]).unwrap();
    overwrite_range(
        &cluster.list_files("validator-0/data/blocks/segments")[0],
        100,
        600,
    );

    cluster.start_node(DAMAGED);
    cluster.assert_serves_payments(DAMAGED);
    cluster.assert_passes_audit(DAMAGED);
}

#[test]
fn full_disk_stops_the_validator_until_it_restarts_with_space() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_node("validator-1");
    cluster.start_node("validator-2");
    // Beyond 512 KiB a write is cut short and the next one fails, as on a full file system.
    let script = "trap '' XFSZ; ulimit -f 1024; exec \"$0\" node --dir validator-0";
    let directory = cluster.get_path("");
    let mut command = Command::new("sh");
    command
        .args(["-c", script, env!("CARGO_BIN_EXE_vatrena")])
        .current_dir(&directory);
    let mut process = Process::spawn_prepared(&directory, command);

    cluster.send_payments(200);
    assert_eq!(process.wait_for_exit().code(), Some(1));
    let output = process.read_output();
    assert!(
        output.contains("disk full: cannot write validator-0/data/batches/segments/"),
        "{output}"
    );

    cluster.start_node(DAMAGED);
    cluster.assert_serves_payments(DAMAGED);
    // The recovered validator is now needed for every quorum.
    cluster.stop_node("validator-1", Signal::KILL);
    cluster.send_payments(10);
    cluster.assert_serves_payments(DAMAGED);
    cluster.assert_passes_audit(DAMAGED);
}

#[test]
fn wiped_validator_gets_the_whole_log_from_archived_segments() {
    let mut cluster = start_loaded_cluster();
    for name in ["validator-1", "validator-2"] {
        cluster.cover_payments(name);
        cluster.archive_segments(name, "archive");
        let segments = cluster.list_files(&format!("{name}/data/batches/segments"));
        assert!(segments.len() == 1 && cluster.is_first_segment_archived(name));
    }
    cluster.cover_payments(DAMAGED);
    cluster.archive_segments(DAMAGED, "archive");

    cluster.stop_node(DAMAGED, Signal::KILL);
    fs::remove_dir_all(cluster.get_path("validator-0/data")).unwrap();
    cluster.start_node(DAMAGED);
    cluster.send_payments(10);
    cluster.assert_serves_payments(DAMAGED);
    // A node that starts from a snapshot serves before it has the blocks below it.
    cluster.wait_for_report(DAMAGED, "its whole log", |report| {
        report.missing_heights.is_none()
    });
    cluster.assert_passes_audit(DAMAGED);
    cluster.assert_passes_audit("validator-1");

    fs::rename(cluster.get_path("archive"), cluster.get_path("unmounted")).unwrap();
    cluster
        .run_command("audit --genesis genesis.toml validator-1")
        .assert_exit(1)
        .assert_contains("mount the archive");
}

#[test]
fn lost_disk_counts_after_a_restart_until_the_log_is_complete() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    cluster.send_payments(1);
    cluster.stop_node(DAMAGED, Signal::KILL);
    fs::remove_dir_all(cluster.get_path("validator-0/data")).unwrap();
    let wait_for_finding = |cluster: &Cluster, expected: bool| {
        cluster.wait_for_report(DAMAGED, "the state of its log", |report| {
            let mut codes = report.findings.iter().map(|finding| finding.code);
            report.has_finalized && codes.any(|code| code == FindingCode::IncompleteLog) == expected
        })
    };
    cluster.start_node(DAMAGED);
    wait_for_finding(&cluster, true);
    cluster.stop_node(DAMAGED, Signal::TERM);
    cluster.start_node(DAMAGED);
    wait_for_finding(&cluster, true);
    wait_for_finding(&cluster, false);
    let mark_path = cluster.get_path("validator-0/data/lost-disk");
    harness::wait_until("the mark is deleted", || !mark_path.exists());
}

#[test]
fn lone_validator_restarts_without_its_archive() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    cluster.send_payments(300);
    cluster.cover_payments(DAMAGED);
    cluster.archive_segments(DAMAGED, "archive");
    cluster.send_payments(300);
    assert!(cluster.is_first_segment_archived("validator-0"));

    cluster.stop_node(DAMAGED, Signal::KILL);
    fs::rename(cluster.get_path("archive"), cluster.get_path("unmounted")).unwrap();
    fs::create_dir(cluster.get_path("archive")).unwrap();
    cluster.start_node(DAMAGED);
    cluster.send_payments(10);
    let report = cluster.wait_for_report(DAMAGED, "the scan ends", |report| {
        report.scan.pass_count > 0
    });
    assert!(report.scan.unavailable_batch_count > 0);
    assert!(
        report
            .scan
            .damage
            .values()
            .all(|counts| counts.found_count == 0)
    );

    fs::rename(cluster.get_path("unmounted"), cluster.get_path("archive")).unwrap();
    cluster.assert_serves_payments(DAMAGED);
    cluster.assert_passes_audit(DAMAGED);
}

#[test]
fn lost_archive_is_fetched_only_into_spare_disk_space() {
    assert_repair_waits_for_space(false);
}

#[test]
fn feed_rebuild_after_a_lost_archive_waits_for_disk_space() {
    assert_repair_waits_for_space(true);
}

/// Returns the size of the batch segments, without the archived copies.
fn measure_segments(cluster: &Cluster) -> u64 {
    let segments = cluster.list_files("validator-0/data/batches/segments");
    (segments.iter())
        .map(|path| path.metadata().unwrap().len())
        .sum()
}

#[test]
fn sequence_index_rebuild_fetches_an_unmounted_archive_only_into_spare_disk_space() {
    let mut cluster = start_loaded_cluster();
    cluster.cover_payments(DAMAGED);
    cluster.archive_segments(DAMAGED, "archive");
    cluster.stop_node(DAMAGED, Signal::TERM);
    fs::rename(cluster.get_path("archive"), cluster.get_path("unmounted")).unwrap();
    fs::remove_dir_all(cluster.get_path("validator-0/data/sequence-index")).unwrap();
    cluster.edit_config(DAMAGED, |config| config.min_free_disk_mib = Some(1 << 30));
    let initial_bytes = measure_segments(&cluster);
    cluster.start_node(DAMAGED);
    let report = cluster.wait_for_report(DAMAGED, "the rebuild is reported", |report| {
        report.get_finding(FindingCode::IndexRebuild).is_some()
    });
    cluster.wait_for_report(DAMAGED, "blocks follow", |later| {
        later.finalized.timestamp_ms > report.finalized.timestamp_ms + 3_000
    });
    assert_eq!(measure_segments(&cluster), initial_bytes);

    cluster.stop_node(DAMAGED, Signal::TERM);
    cluster.edit_config(DAMAGED, |config| config.min_free_disk_mib = Some(1));
    cluster.start_node(DAMAGED);
    cluster.wait_for_report(DAMAGED, "the rebuild ends", |later| {
        later.finalized.height > report.finalized.height
            && later.get_finding(FindingCode::IndexRebuild).is_none()
            && measure_segments(&cluster) > initial_bytes
    });
}

fn assert_repair_waits_for_space(is_feed_index_lost: bool) {
    let mut cluster = start_loaded_cluster();
    cluster.cover_payments(DAMAGED);
    cluster.archive_segments(DAMAGED, "archive");
    cluster.stop_node(DAMAGED, Signal::TERM);
    if is_feed_index_lost {
        fs::remove_dir_all(cluster.get_path("validator-0/data/feed-index")).unwrap();
    }
    for path in cluster.list_archived_segments("archive") {
        fs::remove_file(path).unwrap();
    }
    fs::remove_dir_all(cluster.get_path("validator-0/data/scan")).unwrap();
    cluster.edit_config(DAMAGED, |config| config.min_free_disk_mib = Some(1 << 30));
    let initial_bytes = measure_segments(&cluster);
    cluster.start_node(DAMAGED);
    let report = cluster.wait_for_report(DAMAGED, "the scan finds the loss", |report| {
        (report.scan.damage.values()).any(|counts| counts.found_count > 0)
    });
    cluster.wait_for_report(DAMAGED, "blocks follow", |later| {
        later.finalized.timestamp_ms > report.finalized.timestamp_ms + 3_000
    });
    assert_eq!(measure_segments(&cluster), initial_bytes);

    cluster.stop_node(DAMAGED, Signal::TERM);
    cluster.edit_config(DAMAGED, |config| config.min_free_disk_mib = Some(1));
    cluster.start_node(DAMAGED);
    cluster.assert_serves_payments(DAMAGED);
    cluster.assert_passes_audit(DAMAGED);
}

/// Starts one validator whose scan is blocked in a read of the first file of `segment_directory`.
fn start_with_blocked_scan(segment_directory: &str) -> Cluster {
    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    cluster.send_payments(300);
    cluster.cover_payments(DAMAGED);
    cluster.archive_segments(DAMAGED, "archive");
    cluster.stop_node(DAMAGED, Signal::TERM);
    // The scan blocks when it opens this FIFO, as on a hard mount whose server is down.
    let copy_path = cluster.list_archived_segments("archive").remove(0);
    fs::remove_file(&copy_path).unwrap();
    let path = match segment_directory {
        "archive" => copy_path,
        _ => cluster
            .get_path(segment_directory)
            .join("0000000000.segment"),
    };
    rustix::fs::mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR).unwrap();
    fs::remove_dir_all(cluster.get_path("validator-0/data/scan")).unwrap();
    cluster.start_node(DAMAGED);
    let report = cluster.wait_for_report(DAMAGED, "the scan starts", |report| {
        report.scan.end_height > 0
    });
    cluster.wait_for_report(DAMAGED, "blocks follow", |later| {
        later.finalized.height > report.finalized.height + 1
    });
    cluster
}

#[test]
fn read_of_an_archive_that_never_returns_does_not_prevent_the_exit() {
    // This fails unless the process exits.
    start_with_blocked_scan("archive").stop_node(DAMAGED, Signal::TERM);
}

#[test]
fn read_of_a_local_segment_that_never_returns_does_not_prevent_the_exit() {
    // This fails unless the process exits.
    start_with_blocked_scan("validator-0/data/batches/segments").stop_node(DAMAGED, Signal::TERM);
}

#[test]
fn read_of_an_archive_that_never_returns_does_not_prevent_a_change() {
    const RESTART_TIMEOUT: Duration = Duration::from_secs(20);
    let cluster = start_with_blocked_scan("archive");
    let (directory, members) = (cluster.get_path(""), [("member-0", "client.toml".into())]);
    let submit = prepare_change(&directory, "--quota member-0=10", &members);
    let _submitter = Process::spawn_command(&directory, &submit);
    let (started_at, mut has_restarted) = (Instant::now(), false);
    harness::wait_until("the node restarts or the timeout expires", || {
        let report = cluster.read_status(DAMAGED);
        has_restarted = report.is_some_and(|report| report.epoch == 1 && report.has_finalized);
        has_restarted || started_at.elapsed() > RESTART_TIMEOUT
    });
    assert!(
        has_restarted,
        "the node does not finalize blocks in epoch 1"
    );
}

#[test]
fn rebuild_of_an_index_waits_for_the_archive() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    cluster.send_payments(300);
    cluster.cover_payments(DAMAGED);
    cluster.archive_segments(DAMAGED, "archive");
    cluster.stop_node(DAMAGED, Signal::TERM);
    fs::remove_file(cluster.get_path("validator-0/data/batches/0000000000.index")).unwrap();
    fs::rename(cluster.get_path("archive"), cluster.get_path("unmounted")).unwrap();
    let start_waiting = |cluster: &mut Cluster| {
        cluster.start_node(DAMAGED);
        harness::wait_until("the node waits for the archive", || {
            (cluster.processes[DAMAGED].read_output()).contains("waits for the archive")
        });
    };
    start_waiting(&mut cluster);
    let mut process = cluster.processes.remove(DAMAGED).unwrap();
    assert_eq!(process.stop_with(Signal::TERM).code(), Some(0));

    start_waiting(&mut cluster);
    fs::rename(cluster.get_path("unmounted"), cluster.get_path("archive")).unwrap();
    cluster.send_payments(10);
    cluster.assert_serves_payments(DAMAGED);
    cluster.assert_passes_audit(DAMAGED);
}

/// Archives the log of the damaged validator, stops it, and deletes its batch index and its archived batches.
/// Returns the path and the contents of each deleted copy.
fn remove_batch_index_and_copies(cluster: &mut Cluster) -> Vec<(std::path::PathBuf, Vec<u8>)> {
    cluster.cover_payments(DAMAGED);
    cluster.archive_segments(DAMAGED, "archive");
    cluster.stop_node(DAMAGED, Signal::TERM);
    fs::remove_file(cluster.get_path("validator-0/data/batches/0000000000.index")).unwrap();
    let mut copies = Vec::new();
    for path in cluster.list_archived_segments("archive") {
        let contents = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        copies.push((path, contents));
    }
    assert!(!copies.is_empty());
    copies
}

#[test]
fn running_node_indexes_batches_that_are_restored_after_a_rebuild() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    cluster.send_payments(400);
    let copies = remove_batch_index_and_copies(&mut cluster);
    let (first_path, first_contents) = &copies[0];
    fs::write(first_path, &first_contents[..first_contents.len() / 2]).unwrap();
    cluster.start_node(DAMAGED);
    cluster.wait_for_report(DAMAGED, "its start", |_| true);
    for (path, contents) in copies {
        fs::write(path, contents).unwrap();
    }
    cluster.send_payments(10);
    cluster.assert_serves_payments(DAMAGED);
    cluster.assert_passes_audit(DAMAGED);
}

/// No block follows the restore, so only the restored entries can cause a checkpoint.
#[test]
fn index_entries_of_restored_batches_are_written_without_a_later_block() {
    let mut cluster = start_loaded_cluster();
    let copies = remove_batch_index_and_copies(&mut cluster);
    for name in ["validator-1", "validator-2"] {
        cluster.stop_node(name, Signal::TERM);
    }
    cluster.start_node(DAMAGED);
    cluster.wait_for_report(DAMAGED, "a scan", |report| report.scan.end_height > 0);
    for (path, contents) in copies {
        fs::write(path, contents).unwrap();
    }
    let directory = cluster.get_path("validator-0/data/batches");
    harness::wait_until("the index file has every entry", || {
        let (reader, _) = BatchStore::open_checkpointed(&directory, 3).unwrap();
        let mut lanes = ValidatorIndex::enumerate(reader.get_assembled_lane_heights());
        lanes.all(|(lane, height)| (1..=height).all(|height| reader.is_indexed(lane, height)))
    });
    cluster.assert_passes_audit(DAMAGED);
}

#[test]
fn peers_repair_a_node_that_lost_its_index_and_its_archived_batches() {
    let mut cluster = start_loaded_cluster();
    let copies = remove_batch_index_and_copies(&mut cluster);
    // A rebuild waits for an archive that has only markers.
    fs::write(&copies[0].0, []).unwrap();
    cluster.start_node(DAMAGED);
    cluster.wait_for_report(DAMAGED, "its start", |_| true);
    cluster.send_payments(10);
    cluster.assert_serves_payments(DAMAGED);
    cluster.assert_passes_audit(DAMAGED);
}

#[test]
fn validator_that_needs_its_unmounted_archive_fetches_from_peers() {
    let mut cluster = start_loaded_cluster();
    cluster.cover_payments(DAMAGED);
    cluster.archive_segments(DAMAGED, "archive");
    cluster.stop_node(DAMAGED, Signal::KILL);
    fs::rename(cluster.get_path("archive"), cluster.get_path("unmounted")).unwrap();
    fs::remove_dir_all(cluster.get_path("validator-0/data/snapshots")).unwrap();

    cluster.start_node(DAMAGED);
    cluster.send_payments(10);
    cluster.assert_serves_payments(DAMAGED);
    cluster.assert_passes_audit(DAMAGED);
}

#[test]
fn stored_batch_with_a_forged_transaction_pays_nothing_after_a_restart() {
    const LANE: u16 = 1;
    let mut cluster = Cluster::create_stopped(3);
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    let network = TestNetwork {
        committee: genesis.build_committee().into(),
        genesis,
        signers: Vec::new(),
    };
    let owner_key = read_secret_key(&cluster.get_path("validator-1/node.key")).unwrap();
    let owner = Signer::new(network.committee.clone(), owner_key).unwrap();
    let payer_key = read_secret_key(&cluster.get_path("keys/alice.key")).unwrap();
    let sign_payment = |sequence| {
        let body = TransactionBody {
            key: payer_key.get_public_key(),
            ..*network.sign_payment("alice", sequence, "bob", 1).get_body()
        };
        Transaction::sign_body(body, &[], &payer_key).unwrap()
    };
    let mut forged_bytes = sign_payment(1).get_bytes().to_vec();
    *forged_bytes.iter_mut().nth_back(40).unwrap() ^= 1;
    let forged = Transaction::decode(forged_bytes.into()).unwrap();
    let genuine = sign_payment(0);
    let first = Batch::seal_transactions(&owner, 1, Digest::ZERO, vec![genuine]);
    let second = Batch::seal_transactions(&owner, 2, first.get_id().digest, vec![forged]);

    // A quorum stored both batches, and crashed before it had checked their transactions.
    let quorum = ["validator-0", "validator-2"];
    for name in quorum {
        let directory = cluster.get_path(format!("{name}/data/batches"));
        let (mut writer, ..) = BatchStore::open(&directory, 3).unwrap();
        writer.append_batch(&first).unwrap();
        writer.append_batch(&second).unwrap();
        writer.sync_batches().unwrap();
    }
    quorum.iter().for_each(|name| cluster.start_node(name));
    // The owner continues its lane from what the others hold.
    cluster.start_node("validator-1");
    let lane = usize::from(LANE);
    cluster.wait_for_report(DAMAGED, "both batches are ordered", |report| {
        (report.members.get(lane)).is_some_and(|member| member.lane_finalized_height >= 2)
    });
    cluster.send_payments(10);
    // Ten payments of 1.00, and the genuine one of 0.01.
    assert_eq!(
        cluster
            .run_command("balance --json bob")
            .assert_exit(0)
            .parse_json()["balance"],
        "1000010.01"
    );
    cluster.assert_passes_audit(DAMAGED);
}

#[test]
fn second_process_on_one_directory_is_refused() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    cluster.assert_serves_payments(DAMAGED);
    for command in [
        "node --dir validator-0",
        "audit --genesis genesis.toml validator-0",
    ] {
        cluster
            .run_command(command)
            .assert_exit(1)
            .assert_contains("is locked by another process");
    }
}

#[test]
fn sigterm_during_start_up_stops_the_node_cleanly() {
    let cluster = Cluster::create_stopped(1);
    // Start-up blocks on this FIFO until the test writes the configuration.
    let config_path = cluster.get_path("validator-0/node.toml");
    let config = fs::read(&config_path).unwrap();
    fs::remove_file(&config_path).unwrap();
    rustix::fs::mkfifoat(CWD, &config_path, Mode::RUSR | Mode::WUSR).unwrap();
    let mut process = Process::spawn_command(&cluster.get_path(""), "node --dir validator-0");

    let mut fifo = File::options().write(true).open(&config_path).unwrap();
    process.send_signal(Signal::TERM);
    fifo.write_all(&config).unwrap();
    drop(fifo);
    let exit_code = process.wait_for_exit().code();
    assert_eq!(exit_code, Some(0), "{}", process.read_output());
}

#[test]
fn data_directory_of_another_network_is_refused() {
    let cluster = Cluster::create_stopped(1);
    let genesis_path = cluster.get_path("validator-0/genesis.toml");
    let mut genesis = read_genesis(&genesis_path).unwrap();
    genesis.parameters.delta_ms += 1;
    fs::write(genesis_path, genesis.format_toml()).unwrap();
    cluster
        .run_command("node --dir validator-0")
        .assert_exit(1)
        .assert_contains("validator-0/data belongs to the network with chain id");
}
