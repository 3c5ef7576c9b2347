//! Damage that a node has found stays reported until the record is readable again.

use std::fs;

use vatrena_node::operator::FindingCode;
use vatrena_node::scan::DataKind;
use vatrena_storage::{NodeDirectory, write_checksummed};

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
        let mut cluster = Cluster::create_stopped(1);
        cluster.edit_config(NODE, |config| config.scan_interval_s = 1);
        cluster.start_validators();
        cluster.send_payments(200);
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
