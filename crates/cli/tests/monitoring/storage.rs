//! Storage faults that leave a validator's messages timely.

use vatrena_node::operator::{FindingCode as Code, MemberState};

use crate::faults::HungThread;
use crate::harness::Signal;
use crate::harness::cluster::Cluster;
use crate::network::DELTA_MS;

#[track_caller]
fn wait_for_state(cluster: &Cluster, observer: &str, index: usize, expected: MemberState) {
    cluster.wait_for_report(
        observer,
        &format!("member-{index} as {expected}"),
        |report| report.members[index].state == expected,
    );
}

#[test]
fn blocked_write_ahead_log_counts_as_a_fault_on_every_validator() {
    let cluster = Cluster::start_healthy(4);
    let wal_thread = HungThread::stop_thread(&cluster.processes["validator-1"], "wal");
    wal_thread.advance_to_sync();
    cluster.wait_for_finding("validator-1", Code::SlowDisk, &[]);
    cluster.wait_for_finding("validator-0", Code::ValidatorStorage, &[1]);
    for observer in ["validator-0", "validator-1"] {
        cluster.wait_for_report(observer, "one fault", |report| {
            report.tolerance.as_ref().unwrap().summary == "1 faulty, 1 tolerated: no more may fail"
                && report.members[1].state == MemberState::StorageFault
        });
    }
    drop(wal_thread);
    wait_for_state(&cluster, "validator-0", 1, MemberState::Timely);
}

#[test]
fn blocked_sync_of_the_blocks_is_reported_with_its_path() {
    let cluster = Cluster::start_healthy(3);
    let sync_thread = HungThread::stop_thread(&cluster.processes["validator-1"], "chain-fsync");
    sync_thread.advance_to_sync();
    cluster.wait_for_report("validator-1", "the blocked file", |report| {
        (report.get_finding(Code::SlowDisk))
            .is_some_and(|finding| finding.message.contains("data/blocks"))
    });
    for observer in ["validator-0", "validator-1"] {
        wait_for_state(&cluster, observer, 1, MemberState::StorageFault);
    }
}

#[test]
fn validator_that_lost_its_disk_counts_as_a_fault_until_it_has_the_log() {
    const WIPED: &str = "validator-0";
    let mut cluster = Cluster::create_monitored(3, DELTA_MS);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.snapshot_interval_blocks = 1);
    }
    // The older log is not fetched while the disk seems nearly full.
    cluster.edit_config(WIPED, |config| config.min_free_disk_mib = Some(1 << 30));
    std::fs::remove_dir_all(cluster.get_path(WIPED).join("data")).unwrap();
    let peers = ["validator-1", "validator-2"];
    peers.iter().for_each(|name| cluster.start_node(name));
    cluster.send_payments(1);
    for name in peers {
        cluster.wait_for_report(name, "a snapshot", |report| report.snapshot_height > 0);
    }
    cluster.start_node(WIPED);
    cluster.wait_for_finding(WIPED, Code::IncompleteLog, &[]);
    for observer in [WIPED, "validator-1"] {
        wait_for_state(&cluster, observer, 0, MemberState::StorageFault);
    }

    cluster.stop_node(WIPED, Signal::TERM);
    cluster.edit_config(WIPED, |config| config.min_free_disk_mib = Some(1));
    cluster.start_node(WIPED);
    wait_for_state(&cluster, "validator-1", 0, MemberState::Timely);
}
