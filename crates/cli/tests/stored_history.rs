//! Networks of released versions with several segments, archives, damage, changes and gaps, which
//! every later version must open whole. See `fixtures/README.md`.

mod harness;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use harness::{Devnet, Output, Process, Signal, reserve_ports, run_command, wait_until};
use serde_json::Value;
use tempfile::TempDir;
use vatrena_node::config::{NodeConfig, NodeDirectory};
use vatrena_node::key_file::read_secret_key;

const VALIDATOR_COUNT: u16 = 5;
/// The validators that need no peer: the intact, the archived and the killed one.
const COMPLETE_VALIDATORS: [u16; 3] = [0, 1, 3];
const ARCHIVED_VALIDATORS: [u16; 2] = [1, 2];
/// It exists while the node needs its archive.
const IMPORT_BACKUP: &str = "data/batches/archived.manifest";

macro_rules! test_releases {
    ($store_test:ident: $assert_stores:ident, $($module:ident: $version:literal),*) => {$(
        mod $module {
            #[test]
            fn nodes_keep_their_logs_without_peers() {
                super::assert_nodes_keep_their_logs($version);
            }

            #[test]
            fn every_node_serves_the_whole_history() {
                super::assert_every_node_serves_the_history($version);
            }

            #[test]
            fn $store_test() {
                super::$assert_stores($version);
            }
        }
    )*};
}

test_releases!(
    stores_replace_the_archives_despite_a_kill_at_each_step: assert_stores_replace_the_archives,
    v0_1_0: "0.1.0", v0_2_0: "0.2.0", v0_3_0: "0.3.0", v0_4_0: "0.4.0", v0_5_0: "0.5.0"
);
test_releases!(
    node_is_restored_from_its_store: assert_store_restores_a_node,
    v0_6_0: "0.6.0", v0_7_0: "0.7.0"
);

/// Runs each complete validator alone, since peers would repair whatever a migration loses.
fn assert_nodes_keep_their_logs(version: &str) {
    let network = extract_network(version);
    let directory = network.path();
    for index in COMPLETE_VALIDATORS {
        let expected = read_expected(directory, &format!("audit-{index}.json"));
        let expected: Value = serde_json::from_str(&expected).unwrap();
        assert_has_fields(&audit_node(directory, index), &expected);

        // The second start reads what the first one has written.
        for _ in 0..2 {
            run_node_alone(directory, index, expected["height"].as_u64().unwrap());
        }
        let audit = audit_node(directory, index);
        assert!(audit["height"].as_u64() >= expected["height"].as_u64());
        for field in ["size_bytes", "transaction_count", "settled_count"] {
            assert_eq!(audit[field], expected[field], "{field} of node {index}");
        }
        // The write-ahead log can complete further blocks, which are empty.
        if audit["height"] == expected["height"] {
            assert_eq!(audit["block_hash"], expected["block_hash"]);
            assert_eq!(audit["state_root"], expected["state_root"]);
        }
    }
}

fn assert_every_node_serves_the_history(version: &str) {
    let network = extract_network(version);
    let archived_files = read_archived_files(network.path());
    let mut devnet = Devnet::start_in(network, VALIDATOR_COUNT);
    let directory = &devnet.get_directory().to_owned();
    for index in 0..VALIDATOR_COUNT {
        select_node(directory, index);
        assert_log_is_equal(directory);
        assert_feeds_are_equal(directory);
        assert_receipts_are_equal(directory);
    }
    let balance = devnet.read_balance("bob");
    let repetition = "pay --from bob --to alice --amount 2.50 --sequence 1";
    devnet.run_command(repetition).assert_exit(0);
    assert_eq!(devnet.read_balance("bob"), balance);
    let payment = "pay --from bob --to alice --amount 2.50 --sequence 1000";
    devnet.run_command(payment).assert_exit(0);
    assert_ne!(devnet.read_balance("bob"), balance);

    for index in 0..VALIDATOR_COUNT {
        select_node(directory, index);
        read_from_node(directory, "lookup --payer bob --sequence 1000");
        wait_until("the backfill has ended", || {
            read_status(directory, index).is_some_and(|status| status["missing_heights"].is_null())
        });
    }
    assert!(devnet.process.stop_with(Signal::TERM).success());
    let old_audit: Value = serde_json::from_str(&read_expected(directory, "audit-0.json")).unwrap();
    let settled_count = old_audit["settled_count"].as_u64().unwrap() + 1;
    for index in 0..VALIDATOR_COUNT {
        assert!(audit_node(directory, index)["settled_count"].as_u64() >= Some(settled_count));
    }
    let current_files = read_archived_files(directory);
    for (name, content) in &archived_files {
        assert!(current_files.get(name) == Some(content), "{name} changed");
    }
}

/// Follows the upgrade steps of `docs/object-store.md` on the intact and on the damaged archive.
fn assert_stores_replace_the_archives(version: &str) {
    let network = extract_network(version);
    let directory = &network.path().to_owned();
    let archived_files = read_archived_files(directory);
    let start_node =
        |index| Process::spawn_command(directory, &format!("node --dir validator-{index}"));
    // Kills the node once each path has appeared or disappeared.
    let kill_at_steps = |index, steps: &[(&str, bool)]| {
        for &(name, is_expected) in steps {
            let (mut process, path) = (
                start_node(index),
                locate_node(directory, index).0.join(name),
            );
            wait_until(&format!("{name} exists: {is_expected}"), || {
                assert!(process.is_running(), "{}", process.read_output());
                path.exists() == is_expected
            });
            process.stop_with(Signal::KILL);
        }
    };
    for index in ARCHIVED_VALIDATORS {
        assign_free_ports(&locate_node(directory, index));
        kill_at_steps(
            index,
            &[("data/manifest/first.log", true), (IMPORT_BACKUP, true)],
        );
    }
    // This gives the nodes each other's addresses.
    let mut devnet = Devnet::start_in(network, VALIDATOR_COUNT);
    assert!(devnet.process.stop_with(Signal::TERM).success());

    let mut processes =
        BTreeMap::from_iter((0..VALIDATOR_COUNT).map(|index| (index, start_node(index))));
    for index in ARCHIVED_VALIDATORS {
        processes.remove(&index).unwrap().stop_with(Signal::KILL);
        edit_config(&locate_node(directory, index), |config| {
            let store = toml::toml! {
                location = "store"
                seal_interval_s = 1
                backup_interval_s = 1
            };
            config.insert("store".into(), store.into());
        });
        run_command(directory, &format!("store init --dir validator-{index}")).assert_exit(0);
        let steps = [
            ("store/log", true),
            ("store/checkpoints", true),
            ("store/parts", true),
            ("store/backups", true),
            (IMPORT_BACKUP, false),
        ];
        kill_at_steps(index, &steps);
        processes.insert(index, start_node(index));
    }
    drop(processes);
    assert!(archived_files == read_archived_files(directory));

    for index in ARCHIVED_VALIDATORS {
        fs::remove_dir_all(directory.join(format!("archive-{index}"))).unwrap();
    }
    devnet.restart_network();
    for index in ARCHIVED_VALIDATORS {
        select_node(directory, index);
        assert_log_is_equal(directory);
        assert_feeds_are_equal(directory);
        assert_receipts_are_equal(directory);
    }
    assert!(devnet.process.stop_with(Signal::TERM).success());
    let old_audit: Value = serde_json::from_str(&read_expected(directory, "audit-0.json")).unwrap();
    for index in ARCHIVED_VALIDATORS {
        let audit = audit_node(directory, index);
        assert!(audit["settled_count"].as_u64() >= old_audit["settled_count"].as_u64());
    }
}

/// The restored node runs alone, so that its store is the only source of its log and its state.
fn assert_store_restores_a_node(version: &str) {
    let (network, index) = (extract_network(version), ARCHIVED_VALIDATORS[0]);
    let directory = network.path();
    fs::remove_dir_all(locate_node(directory, index).0.join("data")).unwrap();
    let summary = run_command(
        directory,
        &format!("restore --json --dir validator-{index}"),
    );
    let snapshot_height = summary.assert_exit(0).parse_json()["snapshot_height"].as_u64();
    assert!(snapshot_height > Some(0));
    run_node_alone(directory, index, snapshot_height.unwrap());

    let audit = audit_node(directory, index);
    let expected = read_expected(directory, &format!("audit-{index}.json"));
    let expected: Value = serde_json::from_str(&expected).unwrap();
    for field in ["transaction_count", "settled_count"] {
        assert_eq!(audit[field], expected[field], "{field}");
    }
}

fn assert_log_is_equal(directory: &Path) {
    let log = parse_lines(&read_from_node(directory, "log --transactions --json"));
    let expected_log = parse_lines(&read_expected(directory, "log.jsonl"));
    assert!(log.len() >= expected_log.len());
    for (block, expected) in log.iter().zip(&expected_log) {
        assert_has_fields(block, expected);
    }
}

fn assert_feeds_are_equal(directory: &Path) {
    assert_has_fields(
        &parse_statement(&read_from_node(directory, "statement bob")),
        &parse_statement(&read_expected(directory, "statement.csv")),
    );
    if directory.join("expected/feed.jsonl").exists() {
        let feed = read_from_node(directory, "feed --account bob --include-rejected --json");
        let expected = parse_lines(&read_expected(directory, "feed.jsonl"));
        assert_has_fields(&parse_lines(&feed).into(), &expected.into());
    }
}

/// A receipt's file name is the option that looks its payment up.
fn assert_receipts_are_equal(directory: &Path) {
    let verify_receipt = |path: &str| {
        let arguments = format!("verify --genesis genesis.toml {path}");
        run_command(directory, &arguments).assert_exit(0).stdout
    };
    let mut receipt_count = 0;
    for entry in fs::read_dir(directory.join("expected")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        if let Some(option) = name.strip_suffix(".receipt") {
            let lookup = format!("lookup --payer bob --{option} --receipt new.receipt");
            read_from_node(directory, &lookup);
            let expected = verify_receipt(&format!("expected/{name}"));
            assert!(expected.contains("bob pays"), "{expected}");
            assert_eq!(verify_receipt("new.receipt"), expected);
            fs::remove_file(directory.join("new.receipt")).unwrap();
            receipt_count += 1;
        }
    }
    assert!(receipt_count >= 34);
}

/// Asserts that `actual` equals `expected`, apart from fields that a later version has added.
#[track_caller]
fn assert_has_fields(actual: &Value, expected: &Value) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            for (name, value) in fields {
                let is_present = value.is_null() || !actual[name].is_null();
                assert!(is_present, "{name} = {value} is absent from {actual}");
                assert_has_fields(&actual[name], value);
            }
        }
        (Value::Array(items), Value::Array(expected_items)) => {
            assert_eq!(items.len(), expected_items.len());
            for (item, expected_item) in items.iter().zip(expected_items) {
                assert_has_fields(item, expected_item);
            }
        }
        _ => assert_eq!(actual, expected),
    }
}

/// Extracts the fixture, and makes its archive links absolute, as the release wrote them.
fn extract_network(version: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    Output::capture_command(
        Command::new("tar")
            .args(["--extract", "--no-same-owner", "--file"])
            .arg(fixtures.join(version).join("history.tar.xz"))
            .current_dir(directory.path()),
    )
    .assert_exit(0);
    for index in 0..VALIDATOR_COUNT {
        for store in ["batches", "blocks", "results"] {
            let segments = format!("validator-{index}/data/{store}/segments");
            for entry in fs::read_dir(directory.path().join(segments)).unwrap() {
                let path = entry.unwrap().path();
                if path.is_symlink() {
                    let target = path.canonicalize().unwrap();
                    fs::remove_file(&path).unwrap();
                    std::os::unix::fs::symlink(target, path).unwrap();
                }
            }
        }
    }
    directory
}

fn read_archived_files(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    ["archive-1", "archive-2"]
        .iter()
        .map(|name| directory.join(name))
        // Since 0.6.0, a network has stores instead.
        .filter(|_| !directory.join("store-1").exists())
        .flat_map(|path| fs::read_dir(path).unwrap())
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.is_file())
        .map(|path| (path.display().to_string(), fs::read(path).unwrap()))
        .collect()
}

fn locate_node(directory: &Path, index: u16) -> NodeDirectory {
    NodeDirectory(directory.join(format!("validator-{index}")))
}

fn edit_config(node: &NodeDirectory, edit: impl FnOnce(&mut toml::Table)) {
    let path = node.get_config_path();
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    edit(&mut config);
    fs::write(path, config.to_string()).unwrap();
}

fn assign_free_ports(node: &NodeDirectory) {
    edit_config(node, |config| {
        for plane in ["control", "bulk", "api", "operator"] {
            config[&format!("{plane}_listen")] = format!("127.0.0.1:{}", reserve_ports(1)).into();
        }
    });
}

fn run_node_alone(directory: &Path, index: u16, height: u64) {
    assign_free_ports(&locate_node(directory, index));
    let mut node = Process::spawn_command(directory, &format!("node --dir validator-{index}"));
    wait_until("the node has executed its log", || {
        assert!(node.is_running(), "{}", node.read_output());
        read_status(directory, index)
            .is_some_and(|status| status["executed"]["height"].as_u64() >= Some(height))
    });
    let status = node.stop_with(Signal::TERM);
    assert!(status.success(), "{}", node.read_output());
}

fn read_status(directory: &Path, index: u16) -> Option<Value> {
    let output = run_command(directory, &format!("status --json --dir validator-{index}"));
    serde_json::from_str(&output.stdout).ok()
}

fn audit_node(directory: &Path, index: u16) -> Value {
    let arguments = format!("audit --json --genesis genesis.toml validator-{index}");
    let output = run_command(directory, &arguments).assert_exit(0);
    output.parse_json()
}

/// Makes [`read_from_node`] ask only this validator.
fn select_node(directory: &Path, index: u16) {
    let node = locate_node(directory, index);
    let key_path = Some(node.get_transport_key_path()).filter(|path| path.exists());
    let key = read_secret_key(&key_path.unwrap_or_else(|| node.get_key_path())).unwrap();
    let config = NodeConfig::read_file(&node.get_config_path()).unwrap();
    let (key, address) = (key.get_public_key(), config.api_listen);
    let content = format!("followers = [{{ key = \"{key}\", api_address = \"{address}\" }}]");
    fs::write(directory.join("selected.toml"), content).unwrap();
}

/// Repeats a read until it has a final answer: a node refuses it during a repair or a backfill.
fn read_from_node(directory: &Path, arguments: &str) -> String {
    let mut stdout = String::new();
    wait_until(&format!("the node answers `{arguments}`"), || {
        let output = run_command(directory, &format!("{arguments} --config selected.toml"));
        eprint!("{}", output.stderr);
        stdout = output.stdout;
        match output.exit_code {
            Some(0 | 3) => true,
            Some(1) => false,
            code => panic!("`{arguments}` exited with {code:?}: {stdout}"),
        }
    });
    stdout
}

fn read_expected(directory: &Path, name: &str) -> String {
    let content = fs::read_to_string(directory.join("expected").join(name)).unwrap();
    assert!(!content.is_empty());
    content
}

fn parse_lines(text: &str) -> Vec<Value> {
    let parse_line = |line| serde_json::from_str(line).unwrap();
    text.lines().map(parse_line).collect()
}

fn parse_statement(text: &str) -> Value {
    csv::Reader::from_reader(text.as_bytes())
        .deserialize::<BTreeMap<String, String>>()
        .map(|row| Value::from_iter(row.unwrap()))
        .collect()
}
