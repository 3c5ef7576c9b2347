//! Paused processes and wrong clocks.

use std::fs;
use std::process::Command;
use std::time::Duration;

use vatrena_node::operator::{FindingCode as Code, MemberState};

use crate::faults::HungThread;
use crate::harness::cluster::Cluster;
use crate::harness::{Signal, wait_until};
use crate::network::{DELTA_MS, LARGE_DELTA_MS, get_node_name};

/// Longer than the idle timeout of 20Δ, so that the connections are closed.
const LONG_PAUSE: Duration = Duration::from_millis(25 * DELTA_MS);

#[test]
fn pause_is_charged_to_the_paused_validator_by_itself_and_by_its_peers() {
    let cluster = Cluster::start_healthy(4);
    cluster.pause_node("validator-0", LONG_PAUSE);
    cluster.wait_for_finding("validator-0", Code::OwnStall, &[]);
    // Until it has reconnected, its report can predate the pause, and its peers see it as down.
    cluster.wait_for_finding("validator-1", Code::ValidatorStall, &[0]);
    cluster.wait_for_report("validator-0", "timely peers", |report| {
        let max_ms = LONG_PAUSE.as_millis() as u64 / 2;
        for member in &report.members[1..] {
            assert!(member.recent_gap_ms < max_ms, "{member:?}");
            assert!(member.recent_delay_us < Some(1_000 * max_ms), "{member:?}");
        }
        report.members[1..]
            .iter()
            .all(|member| member.state == MemberState::Timely)
    });

    // The validator is named while it is paused, disconnected, reconnecting and running.
    std::thread::scope(|scope| {
        cluster.processes["validator-0"].send_signal(Signal::STOP);
        cluster.wait_for_finding("validator-1", Code::ValidatorStall, &[0]);
        let pauses = scope.spawn(|| {
            for _ in 0..2 {
                cluster.pause_node("validator-0", LONG_PAUSE);
                std::thread::sleep(Duration::from_secs(1));
            }
        });
        cluster.wait_for_report("validator-1", "the paused validator throughout", |report| {
            assert!(
                report.members[0].state.is_faulty(),
                "{:?}",
                report.members[0]
            );
            pauses.is_finished()
        });
    });
}

#[test]
fn stalls_of_most_peers_exceed_the_tolerance_and_are_not_charged_to_the_observer() {
    let mut cluster = Cluster::create_monitored(5, LARGE_DELTA_MS);
    cluster.start_validators();
    cluster.wait_until_healthy();
    for name in ["validator-1", "validator-2", "validator-3"] {
        cluster.processes[name].send_signal(Signal::STOP);
    }
    let report = cluster.wait_for_finding("validator-0", Code::ValidatorStall, &[1, 2, 3]);
    assert_eq!(report.members[0].state, MemberState::Timely);
    assert_eq!(report.get_finding(Code::OwnDeltaBreach), None);
    let tolerance = report.tolerance.unwrap();
    assert!(
        tolerance.quorum_delay_us > Some(1_000 * LARGE_DELTA_MS),
        "{tolerance:?}"
    );
    (cluster.run_command("status --dir validator-0"))
        .assert_contains("3 faulty, 2 tolerated: exceeded\nfaults: 0 down, 3 untimely");
}

#[test]
fn leader_churn_and_a_hung_control_thread_are_reported() {
    let mut cluster = Cluster::create_monitored(3, DELTA_MS);
    cluster.create_admitted_follower("follower");
    cluster.start_validators();
    cluster.start_node("follower");
    cluster.wait_until_healthy();
    // The follower is never paused, so it sees every change.
    for _ in 0..3 {
        let previous = cluster.read_status("follower").unwrap();
        let leader_name = get_node_name(previous.leader.unwrap().into());
        cluster.processes[&leader_name].send_signal(Signal::STOP);
        let report = cluster.wait_for_report("follower", "one more leader change", |report| {
            report.recent_counts.view_changes > previous.recent_counts.view_changes
        });
        let is_reported = report.get_finding(Code::LeaderChurn).is_some();
        assert_eq!(is_reported, report.recent_counts.view_changes >= 3);
        cluster.processes[&leader_name].send_signal(Signal::CONT);
        cluster.wait_for_report(&leader_name, "the new view", |own_report| {
            own_report.view >= report.view && own_report.verdict.is_ready()
        });
    }
    cluster.wait_for_finding("follower", Code::LeaderChurn, &[]);

    let hung_thread = HungThread::stop_thread(&cluster.processes["validator-0"], "control");
    cluster.wait_for_finding("validator-0", Code::ControlHung, &[]);
    assert_eq!(cluster.fetch_status_code("validator-0", "/health"), 503);
    drop(hung_thread);
    cluster.wait_for_report("validator-0", "no hang", |report| {
        report.get_finding(Code::ControlHung).is_none()
    });
    assert_eq!(cluster.fetch_status_code("validator-0", "/health"), 200);
}

/// Makes the wall clock of one validator `offset_s` fast.
fn set_clock_offset(cluster: &Cluster, index: usize, offset_s: i64) {
    let path = cluster.get_path(format!("clock-{index}"));
    fs::write(path.with_extension("tmp"), format!("{offset_s:+}\n")).unwrap();
    fs::rename(path.with_extension("tmp"), path).unwrap();
}

/// Starts a validator whose clock follows [`set_clock_offset`].
pub fn start_with_clock_offset(cluster: &mut Cluster, index: usize, offset_s: i64) {
    set_clock_offset(cluster, index, offset_s);
    let mut wrapper = Command::new("env");
    wrapper
        .arg(format!("LD_PRELOAD={}", *crate::harness::clock::LIBRARY))
        .arg(format!("FAKETIME_TIMESTAMP_FILE=clock-{index}"))
        .args([
            "FAKETIME_CACHE_DURATION=1",
            "FAKETIME_DISABLE_SHM=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
        ]);
    cluster.start_wrapped(&get_node_name(index), wrapper);
}

#[test]
#[ignore = "needs faketime"]
fn clock_that_delays_startup_is_reported_until_it_is_corrected() {
    let mut cluster = Cluster::start_healthy(1);
    cluster.stop_node("validator-0", Signal::TERM);
    start_with_clock_offset(&mut cluster, 0, 86_400);
    let report = cluster.wait_for_finding("validator-0", Code::ClockUnconfirmed, &[]);
    assert!(
        report.findings[0].action.contains("confirm-clock"),
        "{}",
        report.findings[0]
    );
    set_clock_offset(&cluster, 0, 0);
    cluster.wait_until_healthy();
}

#[test]
#[ignore = "needs faketime"]
fn wrong_clocks_are_named_and_fail_no_health_check() {
    let mut cluster = Cluster::create_monitored(4, DELTA_MS);
    (0..4).for_each(|index| start_with_clock_offset(&mut cluster, index, 0));
    cluster.wait_until_healthy();

    set_clock_offset(&cluster, 3, 3);
    let report = cluster.wait_for_finding("validator-0", Code::ClockOffset, &[3]);
    assert!(report.members[3].state.is_faulty());
    let report = cluster.wait_for_finding("validator-3", Code::OwnClockOffset, &[]);
    assert_eq!(report.get_finding(Code::ClockOffset), None);

    set_clock_offset(&cluster, 2, 3);
    cluster.wait_for_finding("validator-0", Code::ClockOffset, &[2, 3]);
    cluster.wait_for_finding("validator-2", Code::ClockOffset, &[0, 1]);

    set_clock_offset(&cluster, 2, 0);
    set_clock_offset(&cluster, 3, 3_600);
    cluster.wait_for_report(
        "validator-3",
        "that its clock keeps it from serving",
        |report| {
            assert_eq!(cluster.fetch_status_code("validator-3", "/health"), 200);
            !report.verdict.is_ready() && report.findings[0].message.contains("This node's clock")
        },
    );
    cluster.submit_payment(0).join().unwrap();
    cluster.wait_for_report("validator-3", "the payment in its rate", |report| {
        report.throughput_history.iter().sum::<u64>() == 1
    });
}

/// Voters accept a timestamp that is `max_clock_skew_ms` + 14Δ old, which is 8 s here.
#[test]
#[ignore = "needs faketime"]
fn a_leader_that_backdates_its_blocks_stops_no_node_from_serving() {
    let mut cluster = Cluster::create_monitored(3, 500);
    (0..3).for_each(|index| start_with_clock_offset(&mut cluster, index, 0));
    cluster.wait_until_healthy();
    let mut backdating_index = 0;
    wait_until("another node serves a balance that is 6 s old", || {
        let leader_index = cluster
            .read_status("validator-0")
            .unwrap()
            .leader
            .unwrap()
            .into();
        if std::mem::replace(&mut backdating_index, leader_index) != leader_index {
            (0..3).for_each(|index| set_clock_offset(&cluster, index, 0));
        }
        set_clock_offset(&cluster, leader_index, -7);
        let min_age = jiff::SignedDuration::from_secs(6);
        let max_timestamp = jiff::Timestamp::now() - min_age;
        let output = cluster.run_command("balance alice --json --timeout 1");
        let is_backdated =
            serde_json::from_str::<serde_json::Value>(&output.stdout).is_ok_and(|balance| {
                balance["time"]
                    .as_str()
                    .unwrap()
                    .parse::<jiff::Timestamp>()
                    .unwrap()
                    < max_timestamp
            });
        let other_name = get_node_name((leader_index + 1) % 3);
        is_backdated
            && cluster
                .read_status(&other_name)
                .unwrap()
                .api
                .read_refusal
                .is_none()
    });
}
