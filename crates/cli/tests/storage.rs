//! Damaged, full, lost and archived disks under real validator processes.

mod harness;

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use harness::cluster::Cluster;
use harness::{Process, Signal};
use rustix::fs::{CWD, Mode};
use vatrena_node::config::read_genesis;

const DAMAGED: &str = "validator-0";

/// Starts three validators, which each store about three segments.
fn start_loaded_cluster() -> Cluster {
    let mut cluster = Cluster::create_stopped(3);
    cluster.start_validators();
    cluster.send_payments(400);
    cluster.assert_serves_payments(DAMAGED);
    cluster
}

fn overwrite_range(path: &Path, offset: u64, length: usize) {
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&vec![0x5a; length], offset).unwrap();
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
fn indexes_that_every_validator_lost_are_rebuilt() {
    let mut cluster = start_loaded_cluster();
    for name in cluster.list_validators() {
        cluster.stop_node(&name, Signal::TERM);
    }
    fs::remove_file(cluster.get_path("validator-0/data/batches/0000000000.index")).unwrap();
    overwrite_range(
        &cluster.get_path("validator-1/data/batches/0000000000.index"),
        0,
        3 * 4096,
    );
    overwrite_range(
        &cluster.get_path("validator-2/data/batches/checkpoint"),
        10,
        4,
    );

    cluster.start_validators();
    cluster.send_payments(10);
    for name in cluster.list_validators() {
        cluster.assert_serves_payments(&name);
    }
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
        cluster.assert_serves_payments(name);
        let command = format!("archive --dir {name} --to archive/{name} --keep 0");
        cluster.run_command(&command).assert_exit(0);
        cluster
            .run_command(&command)
            .assert_exit(0)
            .assert_contains("archived 0 segments");
        let segments = cluster.list_files(&format!("{name}/data/batches/segments"));
        assert!(
            segments.len() > 2
                && segments[..segments.len() - 1]
                    .iter()
                    .all(|path| path.is_symlink())
        );
        // A restart empties the cache of recent batches.
        cluster.stop_node(name, Signal::TERM);
        cluster.start_node(name);
    }
    cluster
        .run_command("archive --dir validator-0 --to archive/validator-1 --keep 0")
        .assert_exit(1)
        .assert_contains("is not a copy");

    cluster.stop_node(DAMAGED, Signal::KILL);
    fs::remove_dir_all(cluster.get_path("validator-0/data")).unwrap();
    cluster.start_node(DAMAGED);
    cluster.send_payments(10);
    cluster.assert_serves_payments(DAMAGED);
    cluster.assert_passes_audit(DAMAGED);
    cluster.assert_passes_audit("validator-1");

    fs::rename(cluster.get_path("archive"), cluster.get_path("unmounted")).unwrap();
    cluster
        .run_command("audit --genesis genesis.toml validator-1")
        .assert_exit(1)
        .assert_contains("mount the archive");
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
