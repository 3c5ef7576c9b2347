//! Whom the status page names for an outage, a delay or a pause.

use std::sync::atomic::Ordering::Relaxed;

use vatrena_node::operator::FindingCode as Code;

use crate::browser::Browser;
use crate::faults::FaultyValidator;
use crate::harness::cluster::Cluster;
use crate::harness::{Signal, wait_until};
use crate::network::DELTA_MS;

#[test]
#[ignore = "needs chromium and chromedriver"]
fn calls_of_validators_in_an_outage_are_no_refused_clients() {
    let mut cluster = Cluster::create_monitored(4, DELTA_MS);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.anonymous_access = false);
    }
    cluster.start_validators();
    cluster.wait_until_healthy();
    for name in ["validator-2", "validator-3"] {
        cluster.stop_node(name, Signal::KILL);
    }
    cluster.wait_for_report("validator-0", "a halt", |report| {
        report.finality_age_ms > report.get_progress_timeout_ms()
    });
    let browser = Browser::start_session(&cluster.get_path("."));
    browser.open_page(&cluster, "validator-0");
    browser.wait_for_text("#findings", "Only 2 of 4 validators are reachable");
    assert!(!browser.read_text("#findings").contains("clients_refused"));
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn late_majority_is_named_and_listed_before_the_timely_peer() {
    let mut cluster = Cluster::create_monitored(5, DELTA_MS);
    let late_peers = [2, 3, 4].map(|index| FaultyValidator::start_node(&cluster, index));
    ["validator-0", "validator-1"]
        .iter()
        .for_each(|name| cluster.start_node(name));
    cluster.wait_until_healthy();
    for peer in &late_peers {
        peer.control.delay_ms.store(3 * DELTA_MS, Relaxed);
    }
    let browser = Browser::start_session(&cluster.get_path("."));
    browser.open_page(&cluster, "validator-0");
    cluster.wait_for_finding("validator-0", Code::DeltaBreach, &[2, 3, 4]);
    wait_until(
        "the page names the late peers, and lists them first",
        || {
            let parties = browser.read_text("[data-key=delta_breach] ul");
            let rows = browser.read_text("#members");
            ["member-2", "member-3", "member-4"]
                .iter()
                .all(|name| parties.contains(name) && rows.find(name) < rows.find("member-1"))
        },
    );
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn validator_that_is_killed_during_a_pause_is_reported_as_stopped() {
    let mut cluster = Cluster::start_healthy(3);
    let browser = Browser::start_session(&cluster.get_path("."));
    // Validator 0 dials no peer.
    browser.open_page(&cluster, "validator-0");
    cluster.processes["validator-2"].send_signal(Signal::STOP);
    browser.wait_for_text("[data-key=validator_stall]", "its connection timed out");
    let error = browser.read_text("#members [data-key=member-2] .error");
    assert_eq!(error, "its connection timed out");

    cluster.stop_node("validator-2", Signal::KILL);
    browser.wait_for_text("[data-key=validators_absent]", "start their validators");
    cluster.wait_for_finding("validator-0", Code::ValidatorsAbsent, &[2]);
}
