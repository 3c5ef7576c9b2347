//! Links that are late only in bursts, so that most samples of them are timely.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use vatrena_node::operator::{FindingCode as Code, MemberState, StatusReport};
use vatrena_node::planned_stop::check_planned_stop;

use crate::faults::FaultyValidator;
use crate::harness::cluster::Cluster;
use crate::network::DELTA_MS;

const OBSERVER: &str = "validator-0";
const BURST_PERIOD: Duration = Duration::from_secs(5);
const BURST_COUNT: u32 = 4;

/// Delays the control output of `senders` by `delay_ms` for `burst_duration` of each period.
/// Passes each report of the observer from the second period on to `check_report`.
fn run_bursts(
    cluster: &Cluster,
    senders: &[FaultyValidator],
    (delay_ms, burst_duration): (u64, Duration),
    check_report: impl Fn(&StatusReport),
) {
    for burst_index in 0..BURST_COUNT {
        let started_at = Instant::now();
        while started_at.elapsed() < BURST_PERIOD {
            let delay_ms = delay_ms * u64::from(started_at.elapsed() < burst_duration);
            for sender in senders {
                sender.control.delay_ms.store(delay_ms, Relaxed);
            }
            if burst_index > 0 {
                check_report(&cluster.read_status(OBSERVER).unwrap());
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

#[test]
fn validator_whose_output_is_late_in_bursts_counts_itself_as_faulty() {
    let mut cluster = Cluster::create_monitored(4, DELTA_MS);
    let senders = [FaultyValidator::start_node(&cluster, 0)];
    for name in ["validator-1", "validator-2", "validator-3"] {
        cluster.start_node(name);
    }
    cluster.wait_until_healthy();
    let burst = (3 * DELTA_MS, Duration::from_secs(2));
    run_bursts(&cluster, &senders, burst, |report| {
        let tolerance = report.tolerance.as_ref().unwrap();
        assert_eq!(tolerance.spare_count, 0, "{}", tolerance.summary);
    });

    senders[0].control.delay_ms.store(4 * DELTA_MS, Relaxed);
    cluster.wait_for_finding(OBSERVER, Code::OwnDeltaBreach, &[]);
    cluster.wait_for_report(OBSERVER, "that only it is faulty", |report| {
        let (own, peers) = report.members.split_first().unwrap();
        own.state.is_faulty()
            && peers.iter().all(|peer| peer.state == MemberState::Timely)
            && (report.findings.iter()).all(|finding| finding.parties.is_empty())
    });
}

#[test]
fn links_among_all_peers_that_are_late_in_bursts_leave_no_spare_validator() {
    let mut cluster = Cluster::create_monitored(5, DELTA_MS);
    let senders = [1, 2, 3, 4].map(|index| FaultyValidator::start_node(&cluster, index));
    cluster.start_node(OBSERVER);
    cluster.wait_until_healthy();
    for sender in &senders {
        *sender.control.delayed_peers.lock().unwrap() = Some(vec![1, 2, 3, 4]);
    }
    let burst = (8 * DELTA_MS, Duration::from_secs(3));
    run_bursts(&cluster, &senders, burst, |report| {
        let tolerance = report.tolerance.as_ref().unwrap();
        assert_eq!(tolerance.spare_count, 0, "{}", tolerance.summary);
        assert!(check_planned_stop(report).is_err());
    });
    cluster.wait_for_finding(OBSERVER, Code::ToleranceExceeded, &[]);
}
