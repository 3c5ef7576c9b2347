//! Peers with slow links, and Byzantine peers. The observer is always a `vatrena node` process.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use vatrena_node::config::NodeConfig;
use vatrena_node::operator::{FindingCode as Code, MemberState};
use vatrena_node::setup::PortBlock;

use crate::faults::{FaultyValidator, HungThread};
use crate::harness::cluster::Cluster;
use crate::harness::{Signal, reserve_ports};
use crate::network::DELTA_MS;

const OBSERVER: &str = "validator-0";

/// Starts the observer, and validators 1 to 3 as the returned peers.
fn start_with_peers(mut cluster: Cluster) -> (Cluster, [FaultyValidator; 3]) {
    cluster.start_node(OBSERVER);
    let peers = [1, 2, 3].map(|index| FaultyValidator::start_node(&cluster, index));
    cluster.wait_until_healthy();
    (cluster, peers)
}

#[test]
fn node_that_lags_names_the_owner_whose_batches_it_has_to_fetch() {
    let (cluster, peers) = start_with_peers(Cluster::create_monitored(4, DELTA_MS));
    *peers[0].bulk.delayed_peers.lock().unwrap() = Some(vec![0]);
    peers[0].bulk.delay_ms.store(3_600_000, Relaxed);
    let _writer = HungThread::stop_thread(&cluster.processes[OBSERVER], "batch-writer");
    // The first block after an idle interval does not count, so each lane gets several payments.
    let payments = Vec::from_iter((0..20).map(|index| {
        std::thread::sleep(Duration::from_millis(DELTA_MS / 2));
        cluster.submit_payment(1 + index % 2)
    }));
    let report = cluster.wait_for_finding(OBSERVER, Code::BatchesWithheld, &[1]);
    assert!(report.members[1].withheld_bytes_per_second > 0);
    for payment in payments {
        payment.join().unwrap();
    }
}

#[test]
fn slow_links_are_named_before_and_after_they_breach_delta() {
    // The margin is a quarter of Δ, which must exceed the jitter of a loaded machine.
    let delta_ms = 2 * DELTA_MS;
    let (cluster, peers) = start_with_peers(Cluster::create_monitored(4, delta_ms));
    peers[0]
        .control
        .delay_ms
        .store(delta_ms * 76 / 100, Relaxed);
    peers[1].bulk.delay_ms.store(11 * delta_ms, Relaxed);
    peers[2].bulk.is_cut.store(true, Relaxed);
    let report = cluster.wait_for_finding(OBSERVER, Code::DeltaMargin, &[1]);
    assert!(report.tolerance.unwrap().worst_delay_us > Some(750 * delta_ms));
    cluster.wait_for_finding(OBSERVER, Code::BulkAbsent, &[3]);
    cluster.wait_for_finding(OBSERVER, Code::SlowBulk, &[2]);

    peers[0].control.delay_ms.store(delta_ms * 3 / 2, Relaxed);
    let report = cluster.wait_for_finding(OBSERVER, Code::DeltaBreach, &[1]);
    assert_eq!(report.members[1].state, MemberState::Late);
    assert!(report.tolerance.unwrap().worst_delay_us > Some(1_000 * delta_ms));

    for peer in &peers {
        peer.control.delay_ms.store(2 * delta_ms, Relaxed);
    }
    // The peers also report each other, so this node's link is not the cause.
    cluster.wait_for_report(OBSERVER, "three late peers", |report| {
        let tolerance = report.tolerance.as_ref().unwrap();
        assert_eq!(tolerance.spare_count, 0);
        report.members[0].state == MemberState::Timely
            && tolerance.summary == "3 faulty, 1 tolerated: exceeded"
    });
}

#[test]
fn link_that_loses_packets_is_named() {
    let (cluster, peers) = start_with_peers(Cluster::create_monitored(4, DELTA_MS));
    peers[1].control.loses_segments.store(true, Relaxed);
    cluster.wait_for_finding(OBSERVER, Code::PacketLoss, &[2]);
}

#[test]
fn growing_queue_on_a_link_with_bulk_data_is_reported() {
    let cluster = Cluster::create_monitored(4, DELTA_MS);
    // One payment is a considerable share of this link.
    cluster.edit_config(OBSERVER, |config| config.bulk_mbit_s = 2);
    let (cluster, peers) = start_with_peers(cluster);
    cluster.submit_payment(1).join().unwrap();
    for peer in &peers {
        *peer.control.queue_start_time.lock().unwrap() = Some(Instant::now());
    }
    cluster.wait_for_finding(OBSERVER, Code::BulkBackoff, &[]);
}

#[test]
fn byzantine_peers_are_named() {
    let (mut cluster, peers) = start_with_peers(Cluster::create_monitored(4, DELTA_MS));
    peers[0]
        .messages
        .sends_invalid_messages
        .store(true, Relaxed);
    cluster.wait_for_finding(OBSERVER, Code::InvalidMessages, &[1]);
    peers[0]
        .messages
        .sends_invalid_messages
        .store(false, Relaxed);

    peers[1].messages.forks_lane.store(true, Relaxed);
    cluster.wait_for_report("validator-2", "readiness", |report| {
        report.verdict.is_ready()
    });
    cluster.submit_payment(2).join().unwrap();
    cluster.wait_for_finding(OBSERVER, Code::LaneFork, &[2]);

    let certifier = HungThread::stop_thread(&cluster.processes[OBSERVER], "certifier");
    peers[0].messages.floods_execution.store(true, Relaxed);
    let report = cluster.wait_for_finding(OBSERVER, Code::QueueOverflow, &[]);
    assert_eq!(
        report.get_finding(Code::QueueOverflow).unwrap().parties[0].name,
        "execution"
    );
    peers[0].messages.floods_execution.store(false, Relaxed);
    drop(certifier);

    fs::create_dir(cluster.get_path("twin")).unwrap();
    for file_name in [
        "node.key",
        "transport.key",
        "node.toml",
        "genesis.toml",
        "accounts.csv",
    ] {
        let [source, target] =
            ["validator-3", "twin"].map(|name| cluster.get_path(name).join(file_name));
        fs::copy(source, target).unwrap();
    }
    let ports = PortBlock::select_block(reserve_ports(PortBlock::PORT_COUNT), 0).unwrap();
    cluster.edit_config("twin", |config| {
        *config = ports.create_config([127, 0, 0, 1].into(), NodeConfig::LOOPBACK_MBIT_S);
    });
    cluster.start_node("twin");
    cluster.wait_for_finding(OBSERVER, Code::DuplicateKey, &[3]);
    cluster.stop_node("twin", Signal::KILL);

    if cluster.read_status(OBSERVER).unwrap().leader.unwrap() == 0 {
        cluster.stop_node(OBSERVER, Signal::TERM);
        cluster.start_node(OBSERVER);
    }
    let report = cluster.wait_for_report(OBSERVER, "another leader", |report| {
        report.leader.unwrap() != 0 && report.verdict.is_ready()
    });
    let leader = usize::from(report.leader.unwrap());
    peers[leader - 1].messages.equivocates.store(true, Relaxed);
    let report = cluster.wait_for_finding(OBSERVER, Code::Equivocation, &[leader]);
    assert_eq!(report.tolerance.as_ref().unwrap().byzantine_count, 1);
    let path = &report.get_finding(Code::Equivocation).unwrap().parties[0].detail;
    (cluster.run_command(&format!(
        "evidence --genesis genesis.toml {OBSERVER}/{path}"
    )))
    .assert_exit(0)
    .assert_contains(&format!("member-{leader}"));
    cluster.edit_genesis(|genesis| genesis.name = "another".to_owned());
    (cluster.run_command(&format!(
        "evidence --genesis genesis.toml {OBSERVER}/{path}"
    )))
    .assert_exit(1);
}
