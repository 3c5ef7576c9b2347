//! The count of validators that may still fail must be safe to act on.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use vatrena_node::operator::{FindingCode as Code, MemberState};
use vatrena_node::planned_stop::check_planned_stop;

use crate::faults::FaultyValidator;
use crate::harness::cluster::Cluster;
use crate::harness::{Signal, reserve_ports};
use crate::network::{DELTA_MS, get_node_name};

const VALIDATOR_COUNT: usize = 5;
/// All other validators dial this one.
const FAULTY_INDEX: usize = 0;
const OBSERVER: &str = "validator-4";

/// Stops as many timely validators as the status allows once one is in `state`, and makes a payment.
fn assert_spare_count_is_safe(cluster: &mut Cluster, state: MemberState) {
    let report = cluster.wait_for_report(OBSERVER, "only that fault", |report| {
        let (faulty, others) = report.members.split_first().unwrap();
        faulty.state == state
            && others
                .iter()
                .all(|member| member.state == MemberState::Timely)
    });
    let spare_count = report.tolerance.unwrap().spare_count;
    assert_eq!(spare_count, 1);
    for index in 1..=spare_count {
        cluster.stop_node(&get_node_name(index), Signal::TERM);
    }
    let mut payment = cluster.start_payment(VALIDATOR_COUNT - 1);
    assert!(
        payment.wait_for_exit().success(),
        "{}",
        payment.read_output()
    );
}

#[test]
fn payments_settle_after_the_allowed_stops_beside_a_stopped_validator() {
    let mut cluster = Cluster::start_healthy(VALIDATOR_COUNT as u16);
    cluster.stop_node(&get_node_name(FAULTY_INDEX), Signal::KILL);
    assert_spare_count_is_safe(&mut cluster, MemberState::Down);
}

#[test]
fn payments_settle_after_the_allowed_stops_beside_a_validator_without_a_bulk_link() {
    let (mut cluster, name) = (
        Cluster::start_healthy(VALIDATOR_COUNT as u16),
        get_node_name(FAULTY_INDEX),
    );
    cluster.stop_node(&name, Signal::TERM);
    cluster.edit_config(&name, |config| {
        config.bulk_listen.set_port(reserve_ports(1))
    });
    cluster.start_node(&name);
    assert_spare_count_is_safe(&mut cluster, MemberState::BulkDown);
}

#[test]
fn payments_settle_after_the_allowed_stops_beside_a_lagging_validator() {
    let (mut cluster, name) = (
        Cluster::start_healthy(VALIDATOR_COUNT as u16),
        get_node_name(FAULTY_INDEX),
    );
    cluster.stop_node(&name, Signal::TERM);
    cluster.send_payments(5_000);
    cluster.edit_config(&name, |config| config.bulk_mbit_s = 1);
    cluster.start_node(&name);
    cluster.wait_for_finding(OBSERVER, Code::ValidatorLag, &[FAULTY_INDEX]);
    assert_spare_count_is_safe(&mut cluster, MemberState::Lagging);
}

#[test]
fn broken_link_between_two_other_validators_lowers_the_spare_count() {
    let mut cluster = Cluster::start_healthy(VALIDATOR_COUNT as u16);
    // Only validator 4 dials validator 3.
    cluster.stop_node("validator-3", Signal::TERM);
    cluster.edit_config("validator-3", |config| {
        config.bulk_listen.set_port(reserve_ports(1))
    });
    cluster.start_node("validator-3");
    cluster.wait_for_finding("validator-0", Code::PeerLinkDown, &[3, 4]);
    cluster.wait_for_report("validator-0", "one fault", |report| {
        let spare_count = report.tolerance.as_ref().unwrap().spare_count;
        assert!(spare_count <= 1);
        spare_count == 1
    });
    // The worst choice leaves both ends of the link running.
    cluster.stop_node("validator-1", Signal::TERM);
    cluster.wait_for_report("validator-0", "two faults", |report| {
        report.tolerance.as_ref().unwrap().summary == "2 faulty, 2 tolerated: no more may fail"
    });
    let mut payment = cluster.start_payment(0);
    assert!(
        payment.wait_for_exit().success(),
        "{}",
        payment.read_output()
    );
}

#[test]
fn validator_with_another_delta_counts_as_faulty() {
    let mut cluster = Cluster::create_monitored(4, DELTA_MS);
    cluster.edit_config("validator-2", |config| config.min_delta_ms = Some(300));
    cluster.start_validators();
    for name in ["validator-0", "validator-2"] {
        let report = cluster.wait_for_finding(name, Code::TimingMismatch, &[2]);
        let finding = report.get_finding(Code::TimingMismatch).unwrap();
        assert!(
            finding.parties[0].detail.contains("Δ = 300 ms"),
            "{finding}"
        );
        assert_eq!(report.tolerance.unwrap().spare_count, 0);
    }
}

#[test]
fn only_validator_with_disk_space_may_not_fail() {
    let mut cluster = Cluster::create_monitored(3, DELTA_MS);
    for name in ["validator-1", "validator-2"] {
        cluster.edit_config(name, |config| config.min_free_disk_mib = Some(1 << 30));
    }
    cluster.start_validators();
    let report = cluster.wait_for_finding("validator-0", Code::ValidatorDisksFull, &[1, 2]);
    assert_eq!(report.tolerance.unwrap().spare_count, 0);
    cluster
        .run_command("status --dir validator-0 --check-stop")
        .assert_exit(1);
    // An operator must be able to stop a full validator to enlarge its disk.
    cluster.wait_for_report("validator-1", "a safe stop", |report| {
        report.api.lacks_disk_space && check_planned_stop(report).is_ok()
    });
}

/// Starts a healthy network whose validator 1 has links with faults.
fn start_with_faulty_links() -> (Cluster, FaultyValidator) {
    let mut cluster = Cluster::create_monitored(VALIDATOR_COUNT as u16, DELTA_MS);
    let faulty = FaultyValidator::start_node(&cluster, 1);
    for index in [0, 2, 3, 4] {
        cluster.start_node(&get_node_name(index));
    }
    cluster.wait_until_healthy();
    (cluster, faulty)
}

#[test]
fn late_link_between_two_other_validators_lowers_the_spare_count() {
    let (cluster, faulty) = start_with_faulty_links();
    *faulty.control.delayed_peers.lock().unwrap() = Some(vec![2]);
    faulty.control.delay_ms.store(4 * DELTA_MS, Relaxed);
    cluster.wait_for_report("validator-0", "the late link", |report| {
        let finding = report.get_finding(Code::PeerLinkDown);
        finding.is_some_and(|finding| finding.parties.iter().any(|party| party.name == "member-2"))
            && report.tolerance.as_ref().unwrap().spare_count < 2
    });
}

#[test]
fn bulk_link_that_drops_everything_is_counted_before_it_is_closed() {
    let (cluster, faulty) = start_with_faulty_links();
    faulty.bulk.delay_ms.store(3_600_000, Relaxed);
    cluster.wait_for_report("validator-0", "the silent link", |report| {
        let member = &report.members[1];
        member.is_bulk_connected && member.is_bulk_silent && member.state == MemberState::Unknown
    });
}

#[test]
fn validators_that_recover_from_a_stall_are_not_spare() {
    let mut cluster = Cluster::start_healthy(VALIDATOR_COUNT as u16);
    let send_signal = |indexes: &[usize], signal| {
        for &index in indexes {
            cluster.processes[&get_node_name(index)].send_signal(signal);
        }
    };
    send_signal(&[1, 2, 3], Signal::STOP);
    cluster.wait_for_finding("validator-0", Code::NoQuorum, &[1, 2, 3]);
    // The recovery is short if the pause has closed no connection.
    std::thread::sleep(Duration::from_secs(2));
    send_signal(&[1, 2], Signal::CONT);
    // Their recovery waits for validator 3, also after their stall is no longer recent.
    let report = cluster.wait_for_finding("validator-0", Code::Abstaining, &[1, 2]);
    assert!(check_planned_stop(&report).is_err());
    let report = cluster.wait_for_report("validator-0", "the end of the recent stall", |report| {
        report.members[1..3]
            .iter()
            .all(|member| member.state == MemberState::Abstaining)
    });
    assert_eq!(report.tolerance.unwrap().spare_count, 0);

    // The advice for the halt names the validator whose restart ends it.
    for name in ["validator-0", "validator-1"] {
        let report = cluster.wait_for_finding(name, Code::NoFinality, &[1, 2]);
        let action = &report.get_finding(Code::NoFinality).unwrap().action;
        assert!(
            action.starts_with("Have member-3 resumed or restarted"),
            "{action}"
        );
    }
    cluster.stop_node("validator-3", Signal::KILL);
    cluster.start_node("validator-3");
    cluster.wait_for_report("validator-0", "the end of the halt", |report| {
        report.verdict.is_ready()
    });
}
