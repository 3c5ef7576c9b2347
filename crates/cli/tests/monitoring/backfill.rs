//! A backfill on a disk that is smaller than the log.

use std::fs;

use crate::{
    harness::{Signal, cluster::Cluster},
    network::DELTA_MS,
};

const NODE: &str = "validator-2";
const DISK_MIB: u64 = 20;

#[test]
#[ignore = "needs a user namespace"]
fn backfill_pauses_before_the_disk_is_full() {
    let mut cluster = Cluster::create_monitored(3, DELTA_MS);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.snapshot_interval_blocks = 2);
    }
    cluster.start_validators();
    // Each of these has 0.8 MB.
    (0..30).for_each(|_| cluster.send_payments(100));
    cluster.stop_node(NODE, Signal::KILL);
    fs::remove_dir_all(cluster.get_path(NODE).join("data")).unwrap();
    let report = cluster.wait_for_report("validator-0", "its height", |_| true);
    for name in cluster.processes.keys() {
        cluster.wait_for_report(name, "later snapshots", |later| {
            later.snapshot_height > report.finalized.height + 4
        });
    }

    cluster.start_on_small_disk(NODE, DISK_MIB);
    let paused = cluster.wait_for_report(NODE, "little free space", |report| {
        report.disk_available_bytes < 2 * report.disk_refusal_bytes
    });
    let report = cluster.wait_for_report(NODE, "later blocks", |report| {
        report.certified_height > paused.finalized.height + 2
    });
    assert!(report.missing_heights.is_some());
    assert!(report.disk_available_bytes > report.disk_refusal_bytes);
}
