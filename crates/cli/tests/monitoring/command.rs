//! `vatrena status` at a port where another node or another version answers, and on a log that is dated ahead.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use serde_json::{Value, json};
use vatrena_node::operator::{FindingCode as Code, Verdict};

use crate::harness::cluster::Cluster;

#[test]
fn report_of_another_node_is_refused() {
    let cluster = Cluster::start_healthy(1);
    let address = cluster.read_config("validator-0").operator_listen;
    cluster.create_follower("follower", &[0]);
    cluster.edit_config("follower", |config| config.operator_listen = address);
    (cluster.run_command("status --dir follower").assert_exit(1))
        .assert_contains("another node answers there: member-0 has the key");
    cluster
        .run_command("status --dir validator-0")
        .assert_exit(0);

    // The same keys in another network.
    cluster.edit_genesis(|genesis| genesis.name = "another".to_owned());
    (cluster
        .run_command("status --dir validator-0 --json")
        .assert_exit(1))
    .assert_contains("another node answers there: it has the chain id");
}

#[test]
fn finding_and_state_of_a_later_version_are_accepted() {
    let cluster = Cluster::start_healthy(1);
    let (_, text) = cluster.fetch_path("validator-0", "/status").unwrap();
    let mut document: Value = serde_json::from_str(&text).unwrap();
    document["verdict"] = json!("degraded");
    document["members"][0]["state"] = json!("later_state");
    document["findings"] = json!([
        { "code": "later_code", "impact": "degraded", "message": "Text.", "parties": [], "action": "Act." }
    ]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, body) = (listener.local_addr().unwrap(), document.to_string());
    std::thread::spawn(move || {
        for stream in listener.incoming().take(2) {
            let mut stream = stream.unwrap();
            BufReader::new(&stream)
                .lines()
                .find(|line| line.as_ref().unwrap().is_empty());
            let length = body.len();
            write!(
                stream,
                "HTTP/1.1 200 OK\r\nContent-Length: {length}\r\n\r\n{body}"
            )
            .unwrap();
        }
    });
    let command = format!("status --address {address}");
    (cluster.run_command(&command).assert_exit(0)).assert_contains("later_code: Text.");
    let output = cluster
        .run_command(&format!("{command} --json"))
        .assert_exit(0);
    assert_eq!(output.parse_json(), document);
}

#[test]
fn follower_without_a_block_names_no_leader() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.create_follower("follower", &[0]);
    cluster.start_node("follower");
    assert_eq!(
        cluster
            .wait_for_report("follower", "anything", |_| true)
            .leader,
        None
    );
}

#[test]
#[ignore = "needs faketime"]
fn payments_of_a_log_that_is_dated_ahead_count_as_throughput() {
    let mut cluster = Cluster::create_monitored(1, crate::network::DELTA_MS);
    crate::timing::start_with_clock_offset(&mut cluster, 0, 7_200);
    cluster.wait_for_report("validator-0", "a block", |report| {
        report.certified_height > 0
    });
    cluster.stop_node("validator-0", crate::harness::Signal::TERM);

    cluster.start_node("validator-0");
    cluster.wait_for_finding("validator-0", Code::LogDatedAhead, &[]);
    cluster.wait_for_report("validator-0", "readiness", |report| {
        report.verdict == Verdict::Degraded
    });
    (cluster
        .run_command("status --dir validator-0")
        .assert_exit(0))
    .assert_contains("log_dated_ahead: ");
    cluster.submit_payment(0).join().unwrap();
    cluster.wait_for_report("validator-0", "the payment's second", |report| {
        report.throughput_history.iter().sum::<u64>() == 1
    });
    cluster.wait_for_report("validator-0", "a control report", |report| {
        let finality_count = report
            .control
            .as_ref()
            .map(|control| control.finality.count);
        assert!(
            finality_count.is_none_or(|count| count == 0),
            "{finality_count:?} blocks that are dated ahead have a finality time"
        );
        finality_count.is_some()
    });
}

#[test]
fn status_is_served_only_under_known_host_names() {
    let mut cluster = Cluster::create_monitored(1, crate::network::DELTA_MS);
    cluster.edit_config("validator-0", |config| {
        config.operator_hosts = vec!["node.example".to_owned()]
    });
    cluster.start_validators();
    cluster.wait_until_healthy();
    let address = cluster.read_config("validator-0").operator_listen;
    for (path, host, expected) in [
        ("/status", "node.example:7403", 200),
        ("/status", "other.example", 421),
        ("/metrics", "other.example", 421),
        ("/health", "other.example", 200),
    ] {
        let request = crate::network::create_agent().get(format!("http://{address}{path}"));
        let response = request.header("Host", host).call().unwrap();
        assert_eq!(response.status(), expected, "{host}{path}");
    }
}
