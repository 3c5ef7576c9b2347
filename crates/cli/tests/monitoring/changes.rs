//! The status during and after a change of the committee.

use vatrena_node::operator::{FindingCode as Code, MemberState, Verdict};

use crate::browser::Browser;
use crate::harness::Signal;
use crate::harness::changes::{prepare_change, submit_change};
use crate::harness::cluster::Cluster;

/// Approves the change of `options` as the first `approver_count` members, and returns the command that submits it.
fn approve_change(cluster: &Cluster, options: &str, approver_count: usize) -> String {
    let names = Vec::from_iter((0..approver_count).map(|index| format!("member-{index}")));
    let members =
        Vec::from_iter((names.iter()).map(|name| (name.as_str(), "client.toml".to_owned())));
    prepare_change(&cluster.get_path(""), options, &members)
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn removed_member_reports_its_removal_and_no_halt() {
    let cluster = Cluster::start_healthy(4);
    submit_change(
        &cluster.get_path(""),
        &approve_change(&cluster, "--remove member-3", 3),
    );
    let report = cluster.wait_for_report(
        "validator-3",
        "no block for the progress timeout",
        |report| report.epoch == 1 && report.finality_age_ms > report.get_progress_timeout_ms(),
    );
    assert_eq!((report.verdict, report.leader), (Verdict::NotServing, None));
    assert_eq!(report.get_finding(Code::NoFinality), None);
    cluster.wait_for_finding("validator-3", Code::NodeRetired, &[]);
    let expected = "member-3 was removed from the network, so this node gets no more blocks";
    let (status_code, body) = cluster.fetch_path("validator-3", "/ready").unwrap();
    assert!(
        status_code == 503 && body.contains(expected),
        "{status_code}: {body}"
    );

    let browser = Browser::start_session(&cluster.get_path("."));
    browser.open_page(&cluster, "validator-3");
    browser.wait_for_text("#findings li", expected);
    assert_eq!(browser.read_text("#verdict"), "This node is not serving");
    assert_eq!(browser.read_text("#leader"), "Unknown");
}

#[test]
fn node_whose_voting_key_is_replaced_reports_that_it_does_not_vote() {
    let cluster = Cluster::start_healthy(3);
    let output = cluster.run_command("key generate next.key").assert_exit(0);
    let options = format!("--validator-key member-2={}", output.stdout.trim());
    submit_change(
        &cluster.get_path(""),
        &approve_change(&cluster, &options, 2),
    );
    let report = cluster.wait_for_finding("validator-2", Code::NodeRetired, &[]);
    let message = &report.get_finding(Code::NodeRetired).unwrap().message;
    assert!(
        message.contains("a key of member-2, so this node does not vote"),
        "{message}"
    );
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn suspended_member_reports_its_name_and_its_suspension() {
    let mut cluster = Cluster::start_healthy(4);
    submit_change(
        &cluster.get_path(""),
        &approve_change(&cluster, "--suspend member-3", 3),
    );
    let browser = Browser::start_session(&cluster.get_path("."));
    cluster.wait_for_report("validator-3", "the change", |report| report.epoch == 1);
    browser.open_page(&cluster, "validator-3");
    browser.wait_for_text("#identity", "member-3");
    browser.wait_for_text("#findings", "member-3 is suspended");
    browser.wait_for_text("#findings", "cannot judge the fault tolerance");
    cluster.wait_for_finding("validator-3", Code::MemberSuspended, &[]);
    (cluster.run_command("status --dir validator-3")).assert_contains("\" is suspended\n");

    cluster.stop_node("validator-2", Signal::KILL);
    browser.wait_for_text("[data-key=upstreams_absent]", "start their validators");
    assert!(!browser.read_text("#findings").contains("followers"));
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn start_of_an_epoch_counts_only_the_validator_that_is_down() {
    // With Δ = 500 ms, the first commit of the epoch takes a second without the absent validator.
    let mut cluster = Cluster::create_monitored(6, 500);
    cluster.start_validators();
    cluster.wait_until_healthy();
    let submit = approve_change(&cluster, "--suspend member-5", 4);
    let browser = Browser::start_session(&cluster.get_path("."));
    browser.open_page(&cluster, "validator-0");
    cluster.stop_node("validator-4", Signal::KILL);
    std::thread::scope(|scope| {
        scope.spawn(|| submit_change(&cluster.get_path(""), &submit));
        cluster.wait_for_report("validator-0", "the first commit of epoch 1", |report| {
            let has_alarm = report.get_finding(Code::ToleranceExceeded).is_some();
            assert!(report.epoch == 0 || !has_alarm, "{:?}", report.findings);
            assert_ne!(
                report.get_phase(),
                Some(vatrena_node::control::Phase::Starting)
            );
            report.epoch == 1
                && !report.is_entering_epoch
                && report.members[4].state == MemberState::Down
        });
        crate::harness::wait_until("the page shows one fault", || {
            let text = browser.read_text("main");
            text.contains("1 faulty, 2 tolerated: 1 more may fail")
        });
    });
}
