//! The operator's commands, following `docs/monitoring.md`.

mod harness;

use std::path::Path;

use harness::{Devnet, PORTS_PER_NODE, reserve_ports, run_command};

const DESCRIPTORS: &str = "bank-a/descriptor.toml bank-b/descriptor.toml";

fn initialize_members(directory: &Path) {
    let base_port = reserve_ports(2 * PORTS_PER_NODE);
    for (name, port) in [
        ("bank-a", base_port),
        ("bank-b", base_port + PORTS_PER_NODE),
    ] {
        let arguments =
            format!("member init --dir {name} --name {name} --host 127.0.0.1 --base-port {port}");
        run_command(directory, &arguments).assert_exit(0);
    }
}

#[test]
fn members_get_the_same_probe_result() {
    let directory = tempfile::tempdir().unwrap();
    initialize_members(directory.path());
    let run_probe = |name| {
        let arguments =
            format!("probe --dir {name} --duration-s 1 --wait-s 30 --json {DESCRIPTORS}");
        run_command(directory.path(), &arguments)
            .assert_exit(0)
            .parse_json()
    };
    let (first, second) = std::thread::scope(|scope| {
        let first = scope.spawn(|| run_probe("bank-a"));
        let second = run_probe("bank-b");
        (first.join().unwrap(), second)
    });
    assert_eq!(first, second);
    for member in first["members"].as_array().unwrap() {
        assert!(member["message_count"].as_u64() > Some(0));
        assert!(member["bulk_received_mbit_s"].as_u64() > Some(0));
        assert!(
            2 * member["max_us"].as_u64().unwrap()
                < 1_000 * first["recommended_delta_ms"].as_u64().unwrap()
        );
    }
}

#[test]
fn probe_names_the_missing_member() {
    let directory = tempfile::tempdir().unwrap();
    initialize_members(directory.path());
    run_command(
        directory.path(),
        &format!("probe --dir bank-b --wait-s 1 {DESCRIPTORS}"),
    )
    .assert_exit(1)
    .assert_contains("bank-a (Connection refused");
}

#[test]
fn evidence_refuses_another_kind_of_file() {
    let devnet = Devnet::start(1);
    devnet
        .run_command("evidence --genesis genesis.toml client.toml")
        .assert_exit(1)
        .assert_contains("client.toml");
}
