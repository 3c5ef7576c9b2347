//! Validators and upstreams that stop and return.

use vatrena_node::operator::{FindingCode as Code, MemberState, Verdict};

use crate::harness::Signal;
use crate::harness::cluster::Cluster;
use crate::network::{DELTA_MS, get_node_name};

#[test]
fn outage_names_the_stopped_validators_and_no_other() {
    let mut cluster = Cluster::create_monitored(7, DELTA_MS);
    let all_indexes: Vec<_> = (0..7).collect();
    cluster.create_admitted_follower("follower");
    cluster.start_validators();
    cluster.start_node("follower");
    cluster.wait_until_healthy();
    let output = cluster.run_command("status --dir validator-0");
    output.assert_contains("faulty, 3 tolerated: ");

    let leader = usize::from(cluster.read_status("validator-0").unwrap().leader.unwrap());
    let indexes = all_indexes
        .iter()
        .map(|offset| (leader + offset) % 7)
        .collect::<Vec<_>>();
    let (stopped, observer) = (&indexes[..4], &get_node_name(indexes[4]));
    cluster.stop_node(&get_node_name(leader), Signal::KILL);
    cluster.wait_for_finding(observer, Code::ValidatorsAbsent, &stopped[..1]);
    cluster.wait_for_finding("follower", Code::UpstreamsAbsent, &stopped[..1]);
    cluster.wait_for_report("follower", "the new leader", |report| {
        let expected = cluster.read_status(observer).unwrap();
        (report.view, report.leader) == (expected.view, expected.leader)
            && report.leader.map(usize::from) != Some(leader)
            && report.verdict == Verdict::Degraded
    });
    cluster.send_payments(50);

    cluster.stop_node(&get_node_name(stopped[1]), Signal::TERM);
    cluster.wait_for_finding(observer, Code::ToleranceLow, &[]);
    cluster.wait_for_report(observer, "a risk", |report| {
        report.verdict == Verdict::AtRisk
    });

    for &index in &stopped[2..] {
        cluster.stop_node(&get_node_name(index), Signal::TERM);
    }
    cluster.wait_for_finding(observer, Code::NoQuorum, stopped);
    cluster.wait_for_finding(observer, Code::ToleranceExceeded, &[]);
    let report = cluster.wait_for_finding(observer, Code::NoFinality, stopped);
    assert_eq!(
        (report.verdict, report.tolerance.unwrap().down_count),
        (Verdict::Stopped, 4)
    );
    assert!(
        stopped
            .iter()
            .all(|&index| report.members[index].state == MemberState::Down)
    );
    assert_eq!(cluster.fetch_status_code(observer, "/ready"), 503);
    assert_eq!(cluster.fetch_status_code(observer, "/health"), 200);
    (cluster
        .run_command(&format!("status --dir {observer}"))
        .assert_exit(1))
    .assert_contains("payments have stopped")
    .assert_contains("Action: Ask these members to start their validators");
    cluster.wait_for_finding("follower", Code::NoFinality, &indexes[4..]);

    cluster.stop_node(observer, Signal::TERM);
    cluster.start_node(observer);
    let restarted = cluster.wait_for_finding(observer, Code::Starting, stopped);
    assert_eq!(restarted.finalized, report.finalized);
    assert_eq!(restarted.recent_blocks, report.recent_blocks);
    cluster.wait_for_finding(observer, Code::Abstaining, &indexes[4..5]);

    for &index in stopped {
        cluster.start_node(&get_node_name(index));
    }
    cluster.wait_for_report(&get_node_name(leader), "its catch-up", |report| {
        assert_eq!(report.throughput_history.last(), Some(&0));
        report.assembled_transaction_count >= 50 && report.verdict.is_ready()
    });
    // The leader may have changed three times by now.
    for name in cluster.processes.keys() {
        cluster.wait_for_report(name, "the end of the outage", |report| {
            (report.findings.iter()).all(|finding| finding.code == Code::LeaderChurn)
        });
    }
}

#[test]
fn paused_and_stopped_validators_get_different_actions() {
    let mut cluster = Cluster::start_healthy(3);
    cluster.processes["validator-1"].send_signal(Signal::STOP);
    // Validator 2 dials the paused one, and validator 0 is dialed by it.
    for observer in ["validator-0", "validator-2"] {
        cluster.wait_for_report(observer, "a timeout", |report| {
            report.members[1].state == MemberState::Down
        });
        let report = cluster.wait_for_finding(observer, Code::ValidatorStall, &[1]);
        let action = &report.get_finding(Code::ValidatorStall).unwrap().action;
        assert!(action.contains("paused process"), "{action}");
        assert_eq!(report.get_finding(Code::ValidatorsAbsent), None);
    }

    cluster.stop_node("validator-2", Signal::KILL);
    let report = cluster.wait_for_finding("validator-0", Code::NoQuorum, &[1, 2]);
    let finding = report.get_finding(Code::NoQuorum).unwrap();
    assert!(
        finding
            .action
            .contains("timed out to check for a paused process"),
        "{finding}"
    );
    for party in &finding.parties {
        assert_eq!(
            party.detail.contains("timed out"),
            party.name == "member-1",
            "{finding}"
        );
    }
}

#[test]
fn wiped_validator_reports_its_state_transfer_and_then_its_incomplete_log() {
    const WIPED: &str = "validator-0";
    let mut cluster = Cluster::create_monitored(3, crate::network::DELTA_MS);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.snapshot_interval_blocks = 1);
    }
    // The older log is not fetched while the disk seems nearly full.
    cluster.edit_config(WIPED, |config| config.min_free_disk_mib = Some(1 << 30));
    std::fs::remove_dir_all(cluster.get_path(WIPED).join("data")).unwrap();
    cluster.start_node(WIPED);
    cluster.wait_for_finding(WIPED, Code::StateTransfer, &[]);
    cluster.stop_node(WIPED, Signal::TERM);

    let peers = ["validator-1", "validator-2"];
    peers.iter().for_each(|name| cluster.start_node(name));
    cluster.send_payments(1);
    for name in peers {
        cluster.wait_for_report(name, "a snapshot", |report| report.snapshot_height > 0);
    }
    cluster.start_node(WIPED);
    cluster.wait_for_finding(WIPED, Code::IncompleteLog, &[]);
}

#[test]
fn majority_with_unmounted_volumes_is_told_to_mount_them() {
    let mut cluster = Cluster::start_healthy(3);
    let names = ["validator-1", "validator-2"];
    for name in names {
        cluster.stop_node(name, Signal::TERM);
    }
    for name in names {
        let [data, volume] = ["data", "volume"].map(|leaf| cluster.get_path(name).join(leaf));
        std::fs::rename(data, volume).unwrap();
        cluster.start_node(name);
    }
    cluster.wait_for_finding("validator-1", Code::DataLost, &[]);
    let report = cluster.wait_for_finding("validator-1", Code::NoFinality, &[]);
    assert!(
        report.findings[0].action.contains("volume is mounted"),
        "{}",
        report.findings[0]
    );
    cluster.wait_for_finding("validator-0", Code::Abstaining, &[1, 2]);
}

#[test]
fn follower_names_the_upstream_that_refuses_it_or_is_down() {
    let mut cluster = Cluster::start_healthy(1);
    cluster.create_follower("stranger", &[0]);
    cluster.start_node("stranger");
    let wait_for_error = |cluster: &Cluster, expected: &str| {
        cluster.wait_for_report("stranger", expected, |report| {
            let finding = report.get_finding(Code::UpstreamsAbsent).unwrap();
            finding.parties[0].detail.contains(expected)
        })
    };
    wait_for_error(&cluster, "refused by the peer");
    cluster.stop_node("validator-0", Signal::TERM);
    wait_for_error(&cluster, "Connection refused");
    let report = cluster.wait_for_finding("stranger", Code::NoFinality, &[0]);
    assert_eq!(report.verdict, Verdict::NotServing);
    assert!(report.findings[0].message.contains("none of its upstreams"));
}
