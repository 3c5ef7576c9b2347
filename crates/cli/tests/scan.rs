//! The background scan under real validator processes. No client reads what these tests damage.

mod harness;

use std::fs;
use std::time::Instant;

use harness::Signal;
use harness::cluster::{Cluster, overwrite_range};
use vatrena_node::config::read_genesis;
use vatrena_node::key_file::read_secret_key;
use vatrena_node::operator::{FindingCode, StatusReport};
use vatrena_node::scan::DataKind;
use vatrena_storage::{BatchStore, HeightStore};
use vatrena_testkit::{archive_segment, list_closed_segments};
use vatrena_types::{Batch, Digest, Height, Signer, testing::TestNetwork};

const NODE: &str = "validator-0";

/// Starts a network in which no restart or execution of [`NODE`] reads the stored payments again.
fn start_cluster(validator_count: u16, payment_count: usize) -> Cluster {
    let mut cluster = Cluster::create_stopped(validator_count);
    cluster.edit_config(NODE, |config| config.scan_interval_s = 1);
    cluster.start_validators();
    cluster.send_payments(payment_count);
    cluster.cover_payments(NODE);
    cluster
}

fn count_damage(report: &StatusReport) -> u64 {
    report
        .scan
        .damage
        .values()
        .map(|counts| counts.found_count)
        .sum()
}

#[track_caller]
fn wait_for_repair(cluster: &Cluster, kind: DataKind, earlier_count: u64) {
    cluster.wait_for_report(
        NODE,
        &format!("damage of kind {kind} is repaired"),
        |report| {
            let counts = report.scan.damage[&kind];
            counts.found_count > earlier_count && counts.unrepaired_count == 0
        },
    );
}

/// Waits until a whole pass has found nothing new, and nothing is unrepaired.
#[track_caller]
fn wait_for_clean_pass(cluster: &Cluster) -> StatusReport {
    let mut start = cluster.wait_for_report(NODE, "the node listens", |_| true);
    harness::wait_until("a pass finds no damage", || {
        let report = cluster.read_status(NODE).unwrap();
        let is_repaired = report
            .scan
            .damage
            .values()
            .all(|counts| counts.unrepaired_count == 0);
        let is_clean = is_repaired && count_damage(&report) == count_damage(&start);
        let has_passed = report.scan.pass_count >= start.scan.pass_count + 2;
        if !is_clean {
            start = report;
        }
        is_clean && has_passed
    });
    start
}

#[test]
fn each_kind_of_file_is_repaired_in_a_running_node() {
    let mut cluster = start_cluster(3, 400);
    cluster.archive_segments(NODE, "archive");
    assert_eq!(count_damage(&wait_for_clean_pass(&cluster)), 0);

    let assert_repaired = |kind, damage_file: &dyn Fn()| {
        let earlier_count = cluster.read_status(NODE).unwrap().scan.damage[&kind].found_count;
        damage_file();
        wait_for_repair(&cluster, kind, earlier_count);
    };
    let get_path = |name| cluster.get_path(format!("{NODE}/data/{name}"));
    let archived = cluster.list_archived_segments("archive");
    // A repair also stores the later batches of that block and lane again, whatever their segment. So
    // only the first damage to a segment is sure to hit a batch in use. A record's framing has 16 bytes.
    assert_repaired(DataKind::Batch, &|| {
        overwrite_range(&archived[0], 300_000, 17)
    });
    let run_path = &cluster.list_files("validator-0/data/sequence-index")[0];
    assert_repaired(DataKind::SequenceIndex, &|| overwrite_range(run_path, 8, 8));
    let mut feed_runs = cluster.list_files("validator-0/data/feed-index");
    feed_runs.retain(|path| path.extension() == Some("run".as_ref()));
    assert_repaired(DataKind::FeedIndex, &|| {
        overwrite_range(&feed_runs[0], 8, 8)
    });
    // Repairing a checkpoint also writes that store's index.
    for name in ["blocks/checkpoint", "results/checkpoint", "chain-id"] {
        assert_repaired(DataKind::Metadata, &|| {
            fs::write(get_path(name), "damaged").unwrap()
        });
    }
    for (kind, name, offset, length) in [
        (
            DataKind::Header,
            "blocks/segments/0000000000.segment",
            50,
            8,
        ),
        (DataKind::Header, "blocks/0000000000.index", 40, 8),
        (
            DataKind::Results,
            "results/segments/0000000000.segment",
            50,
            8,
        ),
        (DataKind::Results, "results/0000000000.index", 40, 8),
        (
            DataKind::Batch,
            "batches/0000000000.index",
            0,
            2 * 4096 + 40,
        ),
        (DataKind::Snapshot, "snapshots/current", 200, 8),
        (DataKind::Snapshot, "snapshots/previous", 200, 8),
    ] {
        assert_repaired(kind, &|| overwrite_range(&get_path(name), offset, length));
    }
    // The newest headers are also in memory.
    assert_repaired(DataKind::Header, &|| {
        let height = cluster.read_status(NODE).unwrap().assembled.height;
        cluster.wait_for_report(NODE, "blocks follow", |report| {
            report.assembled.height > height + 1
        });
        let path = get_path("blocks/segments/0000000000.segment");
        overwrite_range(&path, path.metadata().unwrap().len() - 8, 8);
    });
    wait_for_clean_pass(&cluster);
    cluster.assert_passes_audit(NODE);
}

#[test]
fn missing_archived_segment_is_repaired_in_a_running_node() {
    let mut cluster = start_cluster(3, 400);
    cluster.archive_segments(NODE, "archive");
    assert_eq!(count_damage(&wait_for_clean_pass(&cluster)), 0);
    fs::remove_file(&cluster.list_archived_segments("archive")[1]).unwrap();
    wait_for_repair(&cluster, DataKind::Batch, 0);
    wait_for_clean_pass(&cluster);
    cluster.assert_passes_audit(NODE);
}

#[test]
fn loss_of_the_newest_archived_segment_is_reported_only_until_its_repair() {
    let mut cluster = start_cluster(3, 400);
    cluster.archive_segments(NODE, "archive");
    let peers = ["validator-1", "validator-2"];
    for name in peers {
        cluster.stop_node(name, Signal::TERM);
    }
    fs::remove_file(cluster.list_archived_segments("archive").last().unwrap()).unwrap();
    let is_reported = |report: &StatusReport| report.has_lost_records;
    let start = cluster.wait_for_report(NODE, "the loss is reported", is_reported);
    cluster.wait_for_report(NODE, "three passes have ended", |report| {
        assert!(is_reported(report), "the report ended before the repair");
        report.scan.pass_count >= start.scan.pass_count + 3
    });

    for name in peers {
        cluster.start_node(name);
    }
    wait_for_repair(&cluster, DataKind::Batch, 0);
    cluster.wait_for_report(NODE, "the loss is repaired", |report| !is_reported(report));
    fs::rename(cluster.get_path("archive"), cluster.get_path("unmounted")).unwrap();
    cluster.wait_for_report(NODE, "the unmounted archive is reported", |report| {
        !report.unavailable_archives.is_empty()
    });
    fs::rename(cluster.get_path("unmounted"), cluster.get_path("archive")).unwrap();
    cluster.assert_passes_audit(NODE);
}

#[test]
fn repair_of_a_lost_copy_is_durable_when_it_is_reported() {
    let mut cluster = start_cluster(3, 400);
    cluster.archive_segments(NODE, "archive");
    fs::remove_file(cluster.list_archived_segments("archive").last().unwrap()).unwrap();
    wait_for_repair(&cluster, DataKind::Batch, 0);
    cluster.stop_node(NODE, Signal::KILL);
    let command = format!("audit --genesis genesis.toml {NODE}");
    cluster.run_command(&command).assert_exit(0);
}

/// Starts [`NODE`] without peers, and without the index and the newest archived file of `store_name`.
fn assert_fetches_copy_lost_before_a_rebuild(store_name: &str, kind: DataKind) {
    let mut cluster = start_cluster(3, 10);
    cluster.wait_for_report(NODE, "five blocks", |report| report.certified_height >= 5);
    for name in cluster.list_validators() {
        cluster.stop_node(&name, Signal::TERM);
    }
    let path = cluster.get_path(NODE).join("data").join(store_name);
    fs::rename(&path, cluster.get_path("original")).unwrap();
    let original = HeightStore::open(&cluster.get_path("original")).unwrap();
    fs::remove_dir_all(path.with_file_name("manifest")).unwrap();
    // The copy has one record per segment, and no checkpoint.
    let copy = HeightStore::open_with_segment_bytes(&path, 1).unwrap();
    for height in Height::iter_range(Height(1)..=original.get_contiguous_height()) {
        let value = original.get_record(height).unwrap().unwrap();
        copy.put_record(height, &value).unwrap();
    }
    copy.sync_records().unwrap();
    drop(copy);
    let segments = list_closed_segments(&path);
    let copies =
        [0, 1, 2].map(|index| archive_segment(&segments[index], &cluster.get_path("archive")));
    copies[2].remove_file().unwrap();
    // The write-ahead log has a second copy of the headers of so short a chain.
    fs::remove_dir_all(cluster.get_path(NODE).join("data/wal")).unwrap();

    cluster.start_node(NODE);
    let is_reported = |report: &StatusReport| report.scan.damage[&kind].unrepaired_count > 0;
    cluster.wait_for_report(NODE, "the loss", is_reported);
    cluster.wait_for_report(NODE, "five passes have ended", |report| {
        assert!(is_reported(report), "the report ended before the repair");
        report.scan.pass_count >= 5
    });
    cluster.start_node("validator-1");
    cluster.start_node("validator-2");
    cluster.wait_for_report(NODE, "the repair", |report| !is_reported(report));
    cluster.send_payments(1);
    cluster.assert_serves_payments(NODE);
    cluster.assert_passes_audit(NODE);
}

#[test]
fn lost_headers_are_fetched_after_an_index_rebuild() {
    assert_fetches_copy_lost_before_a_rebuild("blocks", DataKind::Header);
}

#[test]
fn lost_results_are_fetched_after_an_index_rebuild() {
    assert_fetches_copy_lost_before_a_rebuild("results", DataKind::Results);
}

#[test]
fn damage_in_a_stopped_node_is_reported_until_a_peer_repairs_it() {
    let mut cluster = start_cluster(3, 400);
    for name in cluster.list_validators() {
        cluster.stop_node(&name, Signal::TERM);
    }
    let segments = cluster.list_files("validator-0/data/batches/segments");
    overwrite_range(&segments[0], 300_000, 1);
    fs::remove_file(&segments[1]).unwrap();

    cluster.start_node(NODE);
    let report = cluster.wait_for_report(NODE, "the damage is reported", |report| {
        report.get_finding(FindingCode::DamagedData).is_some() && report.scan.pass_count > 1
    });
    let counts = report.scan.damage[&DataKind::Batch];
    assert!(counts.found_count >= 2 && counts.unrepaired_count == counts.found_count);

    cluster.start_node("validator-1");
    cluster.start_node("validator-2");
    let report = wait_for_clean_pass(&cluster);
    assert_eq!(count_damage(&report), counts.found_count);
    cluster.assert_passes_audit(NODE);
}

#[test]
fn scan_keeps_its_rate_and_resumes_after_a_restart() {
    let mut cluster = start_cluster(1, 1_500);
    cluster.stop_node(NODE, Signal::TERM);
    fs::remove_dir_all(cluster.get_path("validator-0/data/scan")).unwrap();
    cluster.edit_config(NODE, |config| config.scan_mib_s = 1);
    let started_at = Instant::now();
    cluster.start_node(NODE);
    let report = cluster.wait_for_report(NODE, "the scan advances", |report| {
        report.scan.read_bytes > 2 << 20 && report.scan.height > 0
    });
    let read_mib = report.scan.read_bytes as f64 / f64::from(1 << 20);
    assert!(read_mib < started_at.elapsed().as_secs_f64() + 0.5);

    cluster.stop_node(NODE, Signal::TERM);
    cluster.start_node(NODE);
    cluster.wait_for_report(NODE, "the scan starts", |report| report.scan.end_height > 0);
    let log = cluster.stop_node(NODE, Signal::TERM);
    let (_, suffix) = log.split_once("resumes after height ").expect(&log);
    let height: u64 = suffix.split_whitespace().next().unwrap().parse().unwrap();
    assert!(height >= report.scan.height);
}

/// `archive` frees the space of a segment only once the node has closed it.
#[test]
fn idle_descriptors_of_segments_are_closed() {
    let mut cluster = start_cluster(1, 10);
    cluster.stop_node(NODE, Signal::TERM);
    cluster.edit_config(NODE, |config| config.scan_interval_s = 3_600);
    cluster.start_node(NODE);
    cluster.assert_serves_payments(NODE);
    // The writer of each store keeps one descriptor.
    let directory = format!("/proc/{}/fd", cluster.processes[NODE].get_pid());
    harness::wait_until("the readers have closed their segments", || {
        let entries = fs::read_dir(&directory).unwrap().flatten();
        let paths: Vec<_> = entries
            .filter_map(|entry| fs::read_link(entry.path()).ok())
            .collect();
        ["blocks", "results"].iter().all(|store| {
            let suffix = format!("{store}/segments/0000000000.segment");
            paths.iter().filter(|path| path.ends_with(&suffix)).count() == 1
        })
    });
}

#[test]
fn a_pass_ends_although_thousands_of_records_cannot_be_repaired() {
    const BATCH_COUNT: u64 = 5_000;
    let mut cluster = Cluster::create_stopped(1);
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    let network = TestNetwork {
        committee: genesis.build_committee().into(),
        genesis,
        signers: Vec::new(),
    };
    let key = read_secret_key(&cluster.get_path("validator-0/node.key")).unwrap();
    let owner = Signer::new(network.committee.clone(), key).unwrap();
    let (mut writer, ..) =
        BatchStore::open(&cluster.get_path("validator-0/data/batches"), 1).unwrap();
    let (payment, mut parent) = (network.sign_payment("nobody", 1, "nobody", 1), Digest::ZERO);
    for height in 1..=BATCH_COUNT {
        let batch = Batch::seal_transactions(&owner, height, parent, vec![payment.clone()]);
        writer.append_batch(&batch).unwrap();
        parent = batch.get_id().digest;
    }
    writer.sync_batches().unwrap();
    drop(writer);
    cluster.start_validators();
    cluster.wait_for_report(NODE, "the batches are ordered", |report| {
        (report.members.first()).is_some_and(|member| member.lane_finalized_height == BATCH_COUNT)
    });
    cluster.send_payments(1);
    cluster.cover_payments(NODE);
    cluster.stop_node(NODE, Signal::TERM);
    fs::remove_file(&cluster.list_files("validator-0/data/batches/segments")[0]).unwrap();
    fs::remove_dir_all(cluster.get_path("validator-0/data/scan")).unwrap();

    cluster.start_node(NODE);
    let report =
        cluster.wait_for_report(NODE, "the pass ends", |report| report.scan.pass_count > 0);
    assert!(report.scan.damage[&DataKind::Batch].unrepaired_count >= 4_096);
}
