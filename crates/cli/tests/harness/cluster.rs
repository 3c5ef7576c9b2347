//! Nodes that a test starts, stops and damages one by one.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};

use rand::distr::{Alphanumeric, SampleString};
use vatrena_node::config::{NodeConfig, NodeDirectory};
use vatrena_node::key_file::read_secret_key;
use vatrena_node::operator::StatusReport;
use vatrena_types::PublicKey;

use super::{Devnet, Output, Process, Signal, wait_until};

const OPENING_BALANCE: usize = 1_000_000;
const REMITTANCE_BYTES: usize = 8_000;

/// A devnet's directory with a `vatrena node` per running node. Nodes are named by directory.
pub struct Cluster {
    pub processes: BTreeMap<String, Process>,
    payment_count: usize,
    devnet: Devnet,
}

impl Cluster {
    /// Creates a network whose validators are stopped and seal segments at 1 MiB.
    pub fn create_stopped(validator_count: u16) -> Self {
        let mut devnet = Devnet::start(validator_count);
        devnet.process.stop_with(Signal::TERM);
        let cluster = Self {
            processes: BTreeMap::new(),
            payment_count: 0,
            devnet,
        };
        for name in cluster.list_validators() {
            cluster.edit_config(&name, |config| config.segment_mib = 1);
        }
        cluster
    }

    pub fn start_validators(&mut self) {
        self.list_validators()
            .iter()
            .for_each(|name| self.start_node(name));
    }

    pub fn list_validators(&self) -> Vec<String> {
        (0..self.devnet.validator_count)
            .map(|index| format!("validator-{index}"))
            .collect()
    }

    pub fn get_path(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        self.devnet.get_directory().join(relative_path)
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.devnet.run_command(arguments)
    }

    pub fn read_config(&self, name: &str) -> NodeConfig {
        NodeConfig::read_file(&NodeDirectory(self.get_path(name)).get_config_path()).unwrap()
    }

    pub fn edit_config(&self, name: &str, edit: impl FnOnce(&mut NodeConfig)) {
        let mut config = self.read_config(name);
        edit(&mut config);
        self.devnet.write_file(
            &format!("{name}/node.toml"),
            toml::to_string(&config).unwrap(),
        );
    }

    /// Returns the key with which the node authenticates its connections.
    pub fn read_key(&self, name: &str) -> PublicKey {
        let directory = NodeDirectory(self.get_path(name));
        let path = Some(directory.get_transport_key_path()).filter(|path| path.exists());
        read_secret_key(&path.unwrap_or_else(|| directory.get_key_path()))
            .unwrap()
            .get_public_key()
    }

    pub fn start_node(&mut self, name: &str) {
        let process =
            Process::spawn_command(self.devnet.get_directory(), &format!("node --dir {name}"));
        assert!(
            self.processes.insert(name.to_owned(), process).is_none(),
            "{name} is running"
        );
    }

    /// Stops a node, and returns its log.
    pub fn stop_node(&mut self, name: &str, signal: Signal) -> String {
        let mut process = self.processes.remove(name).unwrap();
        assert!(
            process.is_running(),
            "{name} exited: {}",
            process.read_output()
        );
        process.stop_with(signal);
        process.read_output()
    }

    /// Settles `count` large payments of 1.00 from alice to bob. 128 of them fill a segment.
    pub fn send_payments(&mut self, count: usize) {
        let mut rows = "payer,payee,amount,remittance\n".to_owned();
        for _ in 0..count {
            // Compression leaves three quarters of such a text.
            let remittance = Alphanumeric.sample_string(&mut rand::rng(), REMITTANCE_BYTES * 4 / 3);
            writeln!(rows, "alice,bob,1.00,{remittance}").unwrap();
        }
        self.devnet.write_file("payments.csv", rows);
        self.payment_count += count;
        self.run_command(&format!(
            "pay-file payments.csv --batch-id {}",
            self.payment_count
        ))
        .assert_exit(0);
    }

    /// Returns the node's `/status`, or `None` if it does not run yet.
    pub fn read_status(&self, name: &str) -> Option<StatusReport> {
        let mut stream = TcpStream::connect(self.read_config(name).operator_listen).ok()?;
        stream
            .write_all(b"GET /status HTTP/1.0\r\nHost: localhost\r\n\r\n")
            .ok()?;
        let mut response = String::new();
        stream.read_to_string(&mut response).ok()?;
        let (head, body) = response.split_once("\r\n\r\n")?;
        (!head.starts_with("HTTP/1.0 503")).then(|| serde_json::from_str(body).unwrap())
    }

    /// Asserts that this node alone proves every payment so far: by its log and by the balance.
    #[track_caller]
    pub fn assert_serves_payments(&self, name: &str) {
        let (key, address) = (self.read_key(name), self.read_config(name).api_listen);
        let config = format!(
            "timeout_s = 100\nfollowers = [{{ key = \"{key}\", api_address = \"{address}\" }}]"
        );
        self.devnet.write_file(&format!("{name}.toml"), config);
        let expected_balance = format!("{}.00", OPENING_BALANCE + self.payment_count);
        wait_until("the node proves the final balance", || {
            let output = self.run_command(&format!("balance --config {name}.toml --json bob"));
            output.assert_exit(0).parse_json()["balance"] == *expected_balance
        });
        let statement = self
            .run_command(&format!("statement --config {name}.toml bob"))
            .assert_exit(0);
        assert_eq!(
            statement
                .stdout
                .lines()
                .filter(|line| line.contains("alice"))
                .count(),
            self.payment_count
        );
    }

    #[track_caller]
    pub fn wait_for_report(
        &self,
        name: &str,
        description: &str,
        mut condition: impl FnMut(&StatusReport) -> bool,
    ) -> StatusReport {
        let mut last_report = LastReport(None);
        wait_until(&format!("{name} reports {description}"), || {
            last_report.0 = self.read_status(name);
            last_report.0.as_ref().is_some_and(&mut condition)
        });
        last_report.0.take().unwrap()
    }

    /// Restarts a node until both snapshots and a run of the sequence index cover every payment so far.
    pub fn cover_payments(&mut self, name: &str) {
        self.assert_serves_payments(name);
        let mut height = self.read_status(name).unwrap().assembled.height;
        let interval_blocks = self.read_config(name).snapshot_interval_blocks;
        self.stop_node(name, Signal::TERM);
        self.edit_config(name, |config| config.snapshot_interval_blocks = 1);
        self.start_node(name);
        for _ in 0..2 {
            let is_newer = |report: &StatusReport| report.snapshot_height > height;
            height = self
                .wait_for_report(name, "a snapshot is taken", is_newer)
                .snapshot_height;
        }
        self.stop_node(name, Signal::TERM);
        self.edit_config(name, |config| {
            config.snapshot_interval_blocks = interval_blocks
        });
        self.start_node(name);
        wait_until("the sequence index has a run", || {
            let paths = self.list_files(&format!("{name}/data/sequence-index"));
            paths
                .iter()
                .any(|path| path.extension() == Some("run".as_ref()))
        });
    }

    /// Archives, as 0.5.0 did, every closed segment of a running node whose payments are
    /// [covered](Self::cover_payments), and restarts the node.
    pub fn archive_segments(&mut self, name: &str, archive_directory: &str) {
        self.wait_for_report(name, "its start", |_| true);
        self.stop_node(name, Signal::TERM);
        for directory in NodeDirectory(self.get_path(name)).list_log_directories() {
            for path in vatrena_testkit::list_closed_segments(directory) {
                vatrena_testkit::archive_segment(&path, &self.get_path(archive_directory));
            }
        }
        self.start_node(name);
        self.wait_for_report(name, "its start", |_| true);
    }

    pub fn is_first_segment_archived(&self, name: &str) -> bool {
        !self
            .get_path(name)
            .join("data/batches/segments/0000000000.segment")
            .exists()
    }

    /// Returns the copies of segments in an archive, in the order of their numbers.
    pub fn list_archived_segments(&self, archive_directory: &str) -> Vec<PathBuf> {
        let mut paths = self.list_files(archive_directory);
        paths.retain(|path| path.extension().is_some_and(|name| name == "segment"));
        paths
    }

    /// Stops a node and audits its whole log.
    #[track_caller]
    pub fn assert_passes_audit(&mut self, name: &str) {
        self.stop_node(name, Signal::TERM);
        self.run_command(&format!("audit --genesis genesis.toml {name}"))
            .assert_exit(0);
    }

    /// Returns the files of a directory in the order of their names.
    pub fn list_files(&self, relative_path: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.get_path(relative_path)).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }
}

/// Prints the last report if a wait fails.
struct LastReport(Option<StatusReport>);

impl Drop for LastReport {
    fn drop(&mut self) {
        if let Some(report) = self.0.as_ref().filter(|_| std::thread::panicking()) {
            eprintln!("last findings: {:#?}", report.findings);
        }
    }
}

/// Changes every byte of the range.
pub fn overwrite_range(path: &Path, offset: u64, length: usize) {
    use std::os::unix::fs::FileExt as _;
    let file = fs::File::options()
        .read(true)
        .write(true)
        .open(path)
        .unwrap();
    let mut bytes = vec![0; length];
    _ = file.read_at(&mut bytes, offset).unwrap();
    for byte in &mut bytes {
        *byte = if *byte == 0x5a { 0xa5 } else { 0x5a };
    }
    file.write_all_at(&bytes, offset).unwrap();
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for (name, process) in &self.processes {
                eprintln!("{name}:\n{}", process.read_output());
            }
        }
    }
}
