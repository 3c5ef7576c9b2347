//! Damage that a node has found stays reported until the record is readable again.

use std::fs;

use vatrena_node::operator::FindingCode;
use vatrena_node::scan::DataKind;
use vatrena_storage::{
    HeightStore, KnownDamage, Manifest, NodeDirectory, RecordKey, write_checksummed,
};
use vatrena_types::Height;

use super::*;
use crate::harness::cluster::overwrite_range;

const NODE: &str = "validator-0";
const BATCH_SEGMENT: &str = "validator-0/data/batches/segments/0000000000.segment";
const HEADER_SEGMENT: &str = "validator-0/data/blocks/segments/0000000000.segment";
const DAMAGE_BYTES: usize = 17;

/// A stopped validator with a damaged record, which no peer can repair and no start-up reads.
struct DamagedNode {
    cluster: Cluster,
    kind: DataKind,
    path: std::path::PathBuf,
    offset: u64,
    intact_bytes: Vec<u8>,
}

impl DamagedNode {
    fn new(kind: DataKind, segment: &str, offset: u64) -> Self {
        Self::create_in_cluster(Cluster::create_stopped(1), kind, segment, offset)
    }

    /// The other validators of `cluster` keep running, and can repair the record.
    fn create_in_cluster(mut cluster: Cluster, kind: DataKind, segment: &str, offset: u64) -> Self {
        cluster.edit_config(NODE, |config| config.scan_interval_s = 1);
        cluster.start_validators();
        cluster.send_payments(200);
        // A status request reads the ten newest headers, which must not include the damaged one.
        while cluster.read_status(NODE).unwrap().finalized.height <= 10 {
            cluster.send_payments(1);
        }
        cluster.cover_payments(NODE);
        // A start-up reads the headers after the last checkpoint, so have the scan write one.
        let checkpoint_path = cluster.get_path("validator-0/data/blocks/checkpoint");
        fs::write(&checkpoint_path, "damaged").unwrap();
        harness::wait_until("the checkpoint is rewritten", || {
            fs::read(&checkpoint_path).unwrap() != b"damaged"
        });
        cluster.stop_node(NODE, Signal::TERM);
        cluster.edit_config(NODE, |config| config.scan_interval_s = 3_600);
        let path = cluster.get_path(segment);
        let intact_bytes = fs::read(&path).unwrap()[offset as usize..][..DAMAGE_BYTES].to_vec();
        overwrite_range(&path, offset, DAMAGE_BYTES);
        Self {
            cluster,
            kind,
            path,
            offset,
            intact_bytes,
        }
    }

    /// `u64::MAX` skips the next pass, which on a long log would reach the record only after hours.
    fn set_scan_position(&self, height: u64) {
        let directory = NodeDirectory(self.cluster.get_path(NODE)).get_scan_directory();
        fs::create_dir_all(&directory).unwrap();
        write_checksummed(&directory.join("log"), 1, &height).unwrap();
    }

    #[track_caller]
    fn wait_for_damage(&self, description: &str) {
        self.cluster.wait_for_report(NODE, description, |report| {
            report.scan.pass_count > 0
                && report.scan.damage[&self.kind].unrepaired_count > 0
                && report.get_finding(FindingCode::DamagedData).is_some()
        });
    }

    fn assert_reports_damage_until_repair(mut self) {
        self.wait_for_damage("the damage");
        self.cluster.stop_node(NODE, Signal::TERM);
        self.set_scan_position(u64::MAX);
        self.cluster.start_node(NODE);
        self.wait_for_damage("the damage after a restart");

        let position_path = self.cluster.get_path("validator-0/data/scan/log");
        harness::wait_until("the scan has saved the end of its pass", || {
            vatrena_storage::read_checksummed(&position_path, 1).unwrap() == Some(0_u64)
        });
        self.set_scan_position(u64::MAX);
        apply_change(&self.cluster, "--set delta_ms=60", 1).assert_exit(0);
        self.cluster.run_command(PAY).assert_exit(0);
        self.wait_for_damage("the damage after a change");

        self.cluster.stop_node(NODE, Signal::KILL);
        let file = fs::File::options().write(true).open(&self.path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, &self.intact_bytes, self.offset).unwrap();
        self.set_scan_position(u64::MAX);
        self.cluster.start_node(NODE);
        self.cluster.wait_for_report(NODE, "the repair", |report| {
            let counts = report.scan.damage[&self.kind];
            counts.found_count > 0
                && counts.unrepaired_count == 0
                && report.get_finding(FindingCode::DamagedData).is_none()
        });
    }

    fn read_log_without_scan(&mut self) {
        self.set_scan_position(u64::MAX);
        self.cluster.start_node(NODE);
        self.cluster.run_command(PAY).assert_exit(0);
        let (key, address) = (
            self.cluster.read_key(NODE),
            self.cluster.read_config(NODE).api_listen,
        );
        let config = format!(
            "timeout_s = 3\nfollowers = [{{ key = \"{key}\", api_address = \"{address}\" }}]"
        );
        fs::write(self.cluster.get_path("reader.toml"), config).unwrap();
        harness::wait_until("the node reports what the read has found", || {
            self.cluster
                .run_command("log --transactions --config reader.toml");
            let report = self.cluster.read_status(NODE).unwrap();
            report.scan.damage[&self.kind].found_count > 0
        });
    }
}

#[test]
fn batch_that_the_scan_found_damaged_is_reported_until_its_repair() {
    let mut node = DamagedNode::new(DataKind::Batch, BATCH_SEGMENT, 300_000);
    node.set_scan_position(0);
    node.cluster.start_node(NODE);
    node.assert_reports_damage_until_repair();
}

#[test]
fn batch_that_a_read_found_damaged_is_reported_until_its_repair() {
    let mut node = DamagedNode::new(DataKind::Batch, BATCH_SEGMENT, 300_000);
    node.read_log_without_scan();
    node.assert_reports_damage_until_repair();
}

#[test]
fn header_that_a_read_found_damaged_is_reported_until_its_repair() {
    let mut node = DamagedNode::new(DataKind::Header, HEADER_SEGMENT, 50);
    node.read_log_without_scan();
    node.assert_reports_damage_until_repair();
}

fn open_manifest(cluster: &Cluster) -> Manifest {
    Manifest::open(cluster.get_path("validator-0/data")).unwrap()
}

fn write_saved_damage(cluster: &Cluster, records: impl IntoIterator<Item = RecordKey>) {
    let damage = records.into_iter().map(|record| (record, None)).collect();
    open_manifest(cluster).store_damage(&damage).unwrap();
}

#[test]
fn saved_damage_is_not_requested_without_spare_disk_space() {
    let mut node = DamagedNode::new(DataKind::Header, HEADER_SEGMENT, 50);
    node.set_scan_position(u64::MAX);
    let cluster = &mut node.cluster;
    // The intact result record is checked after the damaged header.
    write_saved_damage(
        cluster,
        [RecordKey::Header(Height(1)), RecordKey::Results(Height(1))],
    );
    cluster.edit_config(NODE, |config| config.min_free_disk_mib = Some(1 << 30));
    cluster.start_node(NODE);
    let report = cluster.wait_for_report(NODE, "the first recheck", |report| {
        let counts = report.scan.damage[&DataKind::Results];
        counts.found_count > 0 && counts.unrepaired_count == 0
    });
    assert_eq!(report.scan.damage[&DataKind::Header].unrepaired_count, 1);
    // The store logs this when it lists a height for fetching.
    let output = cluster.stop_node(NODE, Signal::TERM);
    assert!(!output.contains("a stored value is corrupt"), "{output}");
}

#[test]
fn restored_headers_are_cleared_before_their_batches_are_verified() {
    let mut node = DamagedNode::new(DataKind::Batch, BATCH_SEGMENT, 20_000);
    node.set_scan_position(u64::MAX);
    let cluster = &mut node.cluster;
    write_saved_damage(
        cluster,
        (1..=4_096).map(|height| RecordKey::Header(Height(height))),
    );
    cluster.edit_config(NODE, |config| config.scan_mib_s = 1);
    cluster.start_node(NODE);
    let report = cluster.wait_for_report(NODE, "the damaged batch", |report| {
        report.scan.damage[&DataKind::Batch].unrepaired_count > 0
    });
    let counts = report.scan.damage[&DataKind::Header];
    assert!(counts.found_count > 0);
    assert_eq!(counts.unrepaired_count, 0);
}

#[test]
fn saved_damage_is_rechecked_while_batches_of_restored_headers_are_verified() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    // Each iteration adds blocks whose verification takes about 0.8 s at `scan_mib_s = 1`.
    for _ in 0..6 {
        cluster.send_payments(100);
    }
    cluster.cover_payments(NODE);
    cluster.stop_node(NODE, Signal::TERM);
    let path = cluster.get_path("validator-0/data/batches/segments/0000000001.segment");
    overwrite_range(&path, fs::metadata(&path).unwrap().len() / 2, DAMAGE_BYTES);
    let headers = (1..=4_096).map(|height| RecordKey::Header(Height(height)));
    write_saved_damage(&cluster, headers.chain([RecordKey::Results(Height(1))]));
    cluster.edit_config(NODE, |config| config.scan_mib_s = 1);
    cluster.start_node(NODE);
    let report = cluster.wait_for_report(NODE, "the damaged batch", |report| {
        report.scan.damage[&DataKind::Batch].unrepaired_count > 0
    });
    let counts = report.scan.damage[&DataKind::Results];
    assert_eq!((counts.found_count, counts.unrepaired_count), (1, 0));
}

/// Rewrites the result record of height 1 into a sealed segment of its own, and returns that path.
fn isolate_first_result_record(cluster: &Cluster) -> std::path::PathBuf {
    let directory = cluster.get_path("validator-0/data/results");
    let store = HeightStore::open_with_segment_bytes(&directory, 1).unwrap();
    for height in [Height(1), Height(2)] {
        let record = store.get_record(height).unwrap().unwrap();
        store.put_record(height, &record).unwrap();
    }
    // A start-up reads the segments after the last checkpoint.
    fs::write(directory.join("checkpoint"), "damaged").unwrap();
    assert!(store.repair_checkpoint().unwrap());
    let number = store.find_segment(Height(1)).unwrap().unwrap();
    assert_eq!(store.find_segment(Height(2)).unwrap(), Some(number + 1));
    directory.join(format!("segments/{number:010}.segment"))
}

#[test]
fn damaged_result_record_stays_reported_while_its_archive_is_unmounted() {
    const ABSENT_HEIGHT: u64 = 1 << 40;

    let mut cluster = Cluster::create_stopped(1);
    cluster.start_validators();
    cluster.send_payments(200);
    cluster.cover_payments(NODE);
    cluster.stop_node(NODE, Signal::TERM);
    let path = isolate_first_result_record(&cluster);
    fs::create_dir(cluster.get_path("unmounted")).unwrap();
    fs::rename(&path, cluster.get_path("unmounted/results.segment")).unwrap();
    std::os::unix::fs::symlink(cluster.get_path("mount/results.segment"), &path).unwrap();
    write_saved_damage(
        &cluster,
        [1, 2, ABSENT_HEIGHT].map(|height| RecordKey::Results(Height(height))),
    );
    cluster.start_node(NODE);
    harness::wait_until("the first recheck is saved", || {
        open_manifest(&cluster).get_damage().len() < 3
    });
    assert_eq!(
        open_manifest(&cluster).get_damage(),
        KnownDamage::from([(RecordKey::Results(Height(1)), None)])
    );

    // The archived copy is intact.
    fs::rename(cluster.get_path("unmounted"), cluster.get_path("mount")).unwrap();
    cluster.wait_for_report(NODE, "the repair", |report| {
        let counts = report.scan.damage[&DataKind::Results];
        counts.found_count > 0 && counts.unrepaired_count == 0
    });
}

#[test]
fn damaged_header_is_not_fetched_without_spare_disk_space() {
    use std::time::{Duration, Instant};

    let mut node = DamagedNode::create_in_cluster(
        Cluster::create_stopped(3),
        DataKind::Header,
        HEADER_SEGMENT,
        50,
    );
    let cluster = &mut node.cluster;
    cluster.edit_config(NODE, |config| config.min_free_disk_mib = Some(1 << 30));
    start_with_full_pass(cluster);
    cluster.wait_for_report(NODE, "the damaged header", |report| {
        report.scan.damage[&DataKind::Header].found_count > 0
    });
    let deadline = Instant::now() + Duration::from_secs(50);
    cluster.wait_for_report(NODE, "the damaged header for 50 s", |report| {
        assert!(
            report.scan.damage[&DataKind::Header].unrepaired_count > 0,
            "the header was fetched without spare disk space"
        );
        Instant::now() >= deadline
    });
}

/// Damages a batch of the stopped `NODE`, and starts it until it reports the damage.
fn start_with_damaged_batch(path: &std::path::Path, cluster: &mut Cluster) {
    overwrite_range(path, 300_000, DAMAGE_BYTES);
    start_with_full_pass(cluster);
    cluster.wait_for_report(NODE, "the damaged batch", |report| {
        report.scan.damage[&DataKind::Batch].unrepaired_count > 0
    });
}

#[test]
fn known_damage_is_fetched_while_its_archive_is_unmounted() {
    use std::time::{Duration, Instant};

    let mut cluster = Cluster::create_stopped(3);
    cluster.edit_config(NODE, |config| config.scan_interval_s = 1);
    cluster.start_validators();
    while cluster
        .list_files("validator-0/data/batches/segments")
        .len()
        < 3
    {
        cluster.send_payments(200);
    }
    cluster.cover_payments(NODE);
    cluster.archive_segments(NODE, "mount/archive");
    for name in cluster.list_validators() {
        cluster.stop_node(&name, Signal::TERM);
    }
    start_with_damaged_batch(
        &cluster.list_archived_segments("mount/archive")[0],
        &mut cluster,
    );
    cluster.stop_node(NODE, Signal::TERM);
    fs::rename(cluster.get_path("mount"), cluster.get_path("unmounted")).unwrap();
    fs::create_dir(cluster.get_path("mount")).unwrap();
    for name in cluster.list_validators() {
        cluster.start_node(&name);
    }
    cluster.send_payments(1);
    let deadline = Instant::now() + Duration::from_secs(10);
    cluster.wait_for_report(NODE, "the repair", |report| {
        assert!(
            Instant::now() < deadline,
            "the archived batch is not fetched within 10 s"
        );
        report.scan.damage[&DataKind::Batch].unrepaired_count == 0
    });
}

#[test]
fn repair_is_durable_when_its_record_leaves_the_saved_damage() {
    // A checkpoint may precede the SIGKILL, so one attempt is not enough.
    for _ in 0..20 {
        let mut cluster = Cluster::create_stopped(3);
        cluster.start_validators();
        cluster.send_payments(200);
        cluster.cover_payments(NODE);
        for name in cluster.list_validators() {
            cluster.stop_node(&name, Signal::TERM);
        }
        start_with_damaged_batch(&cluster.get_path(BATCH_SEGMENT), &mut cluster);
        let has_saved_damage = |cluster: &Cluster| !open_manifest(cluster).get_damage().is_empty();
        harness::wait_until("the damage is saved", || has_saved_damage(&cluster));
        cluster.start_node("validator-1");
        cluster.start_node("validator-2");
        harness::wait_until("the repair is saved", || !has_saved_damage(&cluster));
        for name in cluster.list_validators() {
            cluster.stop_node(&name, Signal::KILL);
        }
        start_with_full_pass(&mut cluster);
        let report = cluster.wait_for_report(NODE, "a pass", |report| report.scan.pass_count > 0);
        let found_count = report.scan.damage[&DataKind::Batch].found_count;
        assert_eq!(found_count, 0, "the crash undid the repair");
    }
}

fn start_with_full_pass(cluster: &mut Cluster) {
    write_checksummed(&cluster.get_path("validator-0/data/scan/log"), 1, &0_u64).unwrap();
    cluster.start_node(NODE);
}
