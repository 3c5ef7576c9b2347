//! The limits of a node whose store is down, or whose index has a volume of its own.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use vatrena_node::operator::FindingCode;
use vatrena_node::store::StoreConfig;

use crate::harness::{Process, cluster::Cluster, wait_until};
use crate::{FIRST, configure_stores, initialize_stores, wait_for_finding};

fn create_with_directories(validator_count: u16) -> Cluster {
    let cluster = Cluster::create_stopped(validator_count);
    let template = StoreConfig {
        location: "../store-".into(),
        ..StoreConfig::default()
    };
    configure_stores(&cluster, &template);
    initialize_stores(&cluster);
    cluster
}

/// A file that is deleted meanwhile counts as empty.
fn measure_tree_bytes(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => (entries
            .flatten()
            .map(|entry| measure_tree_bytes(&entry.path())))
        .sum(),
        Err(_) => (path.metadata()).map_or(0, |metadata| {
            512 * std::os::unix::fs::MetadataExt::blocks(&metadata)
        }),
    }
}

#[test]
#[should_panic(expected = "data/ exceeds disk_budget_mib")]
fn the_disk_budget_bounds_the_data_directory_while_the_store_is_down() {
    const MAX_GROWTH_MIB: u64 = 4;
    let mut cluster = create_with_directories(3);
    let [mounted, unmounted] =
        ["store-validator-0", "unmounted"].map(|name| cluster.get_path(name));
    fs::rename(mounted, unmounted).unwrap();
    cluster.start_validators();
    wait_for_finding(&cluster, FindingCode::StoreUnavailable, true);
    // This file stands for the blocks of a long outage.
    let data_directory = cluster.get_path("validator-0/data");
    let budget_mib = cluster.read_config(FIRST).disk_budget_mib.unwrap();
    let filler = vec![1; (budget_mib as usize) << 20];
    fs::write(data_directory.join("filler"), filler).unwrap();
    wait_for_finding(&cluster, FindingCode::DiskSpace, true);
    let initial_bytes = measure_tree_bytes(&data_directory);

    // These payments take 8 MB.
    cluster.send_payments(1_000);
    let deadline = Instant::now() + Duration::from_secs(45);
    wait_until("the node has had time to fetch the batches", || {
        let growth_mib = measure_tree_bytes(&data_directory).saturating_sub(initial_bytes) >> 20;
        assert!(
            growth_mib <= MAX_GROWTH_MIB,
            "data/ exceeds disk_budget_mib by {growth_mib} MiB, expected at most {MAX_GROWTH_MIB}"
        );
        Instant::now() > deadline
    });
}

#[test]
#[ignore = "needs a user namespace"]
#[should_panic(expected = "payments settle while the index volume is below min_free_disk_mib")]
fn a_nearly_full_index_volume_makes_the_node_refuse_payments() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.edit_config(FIRST, |config| config.min_free_disk_mib = Some(32));
    let script = "index=validator-0/data/sequence-index && mv $index seed && mkdir $index \
        && mount -t tmpfs -o size=48m tmpfs $index && cp -a seed/. $index \
        && head -c 32M /dev/zero > $index/filler && exec \"$@\"";
    let mut command = Command::new("unshare");
    command
        .args(["--map-root-user", "--mount", "sh", "-c", script, "sh"])
        .args([env!("CARGO_BIN_EXE_vatrena"), "node", "--dir", FIRST])
        .current_dir(cluster.get_path(""));
    let process = Process::spawn_prepared(&cluster.get_path(""), command);
    cluster.processes.insert(FIRST.to_owned(), process);
    cluster.wait_for_report(FIRST, "its start", |_| true);
    cluster.run_command("balance bob").assert_exit(0);

    let deadline = Instant::now() + Duration::from_secs(2);
    wait_until("a payment is refused", || {
        let is_overdue = Instant::now() > deadline;
        let output =
            cluster.run_command("pay --from alice --to bob --amount 1 --timeout 10 --json");
        assert!(
            !(is_overdue && output.exit_code == Some(0)),
            "payments settle while the index volume is below min_free_disk_mib"
        );
        format!("{}{}", output.stdout, output.stderr).contains("nearly full")
    });
    cluster.run_command("balance bob").assert_exit(0);
}
