//! The rules of `deploy/alerts.yml`, evaluated by `promtool` on what real nodes export.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::json;
use vatrena_node::operator::{FindingCode as Code, RECENT_SECONDS, StatusReport};

use crate::faults::HungThread;
use crate::harness::cluster::Cluster;
use crate::harness::{Output, Signal, wait_until};
use crate::network::{DELTA_MS, LARGE_DELTA_MS};

const RULES: &str = include_str!("../../../../deploy/alerts.yml");
const NODE: &str = "validator-0";
const SCRAPE_INTERVAL_S: u64 = 15;
/// Longer than any rule waits.
const SCRAPE_COUNT: u64 = 40;

struct Scrape {
    time: Instant,
    values: BTreeMap<String, f64>,
}

/// Returns the series that the rules use, with the `up` that Prometheus would add.
fn scrape_node(cluster: &Cluster, name: &str) -> Scrape {
    let response = cluster.fetch_path(name, "/metrics");
    let mut values = BTreeMap::from([(
        r#"up{job="vatrena"}"#.to_owned(),
        f64::from(response.is_some()),
    )]);
    for line in response.iter().flat_map(|(_, text)| text.lines()) {
        if let Some((series, value)) = line.rsplit_once(' ')
            && line.starts_with("vatrena_")
            && RULES.contains(series.split('{').next().unwrap())
        {
            values.insert(series.to_owned(), value.parse().unwrap());
        }
    }
    Scrape {
        time: Instant::now(),
        values,
    }
}

/// Evaluates the rules as if the gauges stayed as in `last`, and the counters kept their rate since
/// `first`. Asserts that the `expected` alerts fire; if there are none, that no alert fires.
#[track_caller]
fn assert_alerts(cluster: &Cluster, first: &Scrape, last: &Scrape, expected: &[&str]) {
    let interval_count = (last.time - first.time).as_secs_f64() / SCRAPE_INTERVAL_S as f64;
    let input_series = last.values.iter().map(|(series, value)| {
        let step = match series.contains("_total") {
            true => (value - first.values[series]) / interval_count,
            false => 0.0,
        };
        json!({ "series": series, "values": format!("{value}+{step}x{SCRAPE_COUNT}") })
    });
    let pattern = if expected.is_empty() {
        ".+".to_owned()
    } else {
        expected.join("|")
    };
    let samples = (expected.iter())
        .map(|name| json!({ "labels": format!("{{alertname=\"{name}\"}}"), "value": 1 }));
    let specification = json!({
        "rule_files": ["alerts.yml"],
        "tests": [{
            "interval": format!("{SCRAPE_INTERVAL_S}s"),
            "input_series": input_series.collect::<Vec<_>>(),
            "promql_expr_test": [{
                "expr": format!("group by (alertname) (ALERTS{{alertstate=\"firing\", alertname=~\"{pattern}\"}})"),
                "eval_time": format!("{}s", SCRAPE_COUNT * SCRAPE_INTERVAL_S),
                "exp_samples": samples.collect::<Vec<_>>(),
            }],
        }],
    });
    fs::write(cluster.get_path("alerts.yml"), RULES).unwrap();
    fs::write(
        cluster.get_path("alerts.test.yml"),
        specification.to_string(),
    )
    .unwrap();
    let mut command = Command::new("promtool");
    command
        .args(["test", "rules", "alerts.test.yml"])
        .current_dir(cluster.get_path("."));
    Output::capture_command(&mut command).assert_exit(0);
}

#[test]
#[ignore = "needs promtool"]
fn healthy_network_has_no_finding_in_any_sample_and_raises_no_alert() {
    let mut cluster = Cluster::create_monitored(4, LARGE_DELTA_MS);
    cluster.create_admitted_follower("follower");
    cluster.start_validators();
    cluster.start_node("follower");
    cluster.wait_until_healthy();
    let names = Vec::from_iter(cluster.processes.keys());
    let first_scrapes = Vec::from_iter(names.iter().map(|name| scrape_node(&cluster, name)));
    let end_time = Instant::now() + Duration::from_secs(RECENT_SECONDS);
    for index in (0..4).cycle().take_while(|_| Instant::now() < end_time) {
        let mut payment = cluster.start_payment(index);
        wait_until("the payment ends", || {
            for name in &names {
                assert_eq!(cluster.read_status(name).unwrap().findings, [], "{name}");
            }
            !payment.is_running()
        });
        assert!(
            payment.wait_for_exit().success(),
            "{}",
            payment.read_output()
        );
    }
    for (name, first) in names.iter().zip(&first_scrapes) {
        assert_alerts(&cluster, first, &scrape_node(&cluster, name), &[]);
    }
}

#[test]
#[ignore = "needs promtool and a user namespace"]
fn every_alert_fires_on_its_fault() {
    let mut cluster = Cluster::create_monitored(3, DELTA_MS);
    cluster.start_on_small_disk(NODE, 512);
    cluster.start_node("validator-1");
    cluster.start_node("validator-2");
    cluster.wait_until_healthy();

    let mut fired_names = BTreeSet::new();
    let mut assert_fired =
        |cluster: &Cluster, name: &str, first: &Scrape, expected: &[&'static str]| {
            assert_alerts(cluster, first, &scrape_node(cluster, name), expected);
            fired_names.extend(expected.iter().copied());
        };
    let first = scrape_node(&cluster, NODE);
    let count_gaps =
        |report: &StatusReport| report.control.as_ref().unwrap().links[1].message_gaps.count;
    // A gap from before the first scrape does not increase the counter between the scrapes.
    let initial_gap_count = count_gaps(&cluster.read_status(NODE).unwrap());
    cluster.send_payments(500);
    assert_fired(&cluster, NODE, &first, &["VatrenaDiskFillingUp"]);

    let peer_first = scrape_node(&cluster, "validator-1");
    let executor = HungThread::stop_thread(&cluster.processes["validator-2"], "executor");
    cluster.pause_node("validator-1", Duration::from_millis(5 * DELTA_MS));
    cluster.wait_for_report(NODE, "a new gap", |report| {
        count_gaps(report) > initial_gap_count
    });
    assert_fired(&cluster, NODE, &first, &["VatrenaDeltaBreach"]);
    assert_fired(&cluster, "validator-1", &peer_first, &["VatrenaNodePaused"]);
    let peer_first = scrape_node(&cluster, "validator-2");
    cluster.wait_for_finding("validator-2", Code::ExecutionLag, &[]);
    assert_fired(
        &cluster,
        "validator-2",
        &peer_first,
        &["VatrenaNodeNotServing"],
    );
    drop(executor);

    cluster.stop_node("validator-2", Signal::TERM);
    cluster.wait_for_finding(NODE, Code::ValidatorsAbsent, &[2]);
    assert_fired(
        &cluster,
        NODE,
        &first,
        &[
            "VatrenaDegraded",
            "VatrenaSafetyAtRisk",
            "VatrenaValidatorFaulty",
        ],
    );
    assert_fired(&cluster, "validator-2", &peer_first, &["VatrenaNodeDown"]);
    cluster.stop_node("validator-1", Signal::TERM);
    cluster.wait_for_finding(NODE, Code::NoQuorum, &[1, 2]);
    assert_fired(&cluster, NODE, &first, &["VatrenaPaymentsStopped"]);

    let rule_names = RULES
        .lines()
        .filter_map(|line| line.trim().strip_prefix("- alert: "));
    assert_eq!(fired_names, rule_names.collect());
}

#[test]
#[ignore = "needs promtool"]
fn dashboard_queries_are_valid() {
    let text =
        include_str!("../../../../deploy/grafana-dashboard.json").replace("$__rate_interval", "1m");
    let dashboard: serde_json::Value = serde_json::from_str(&text).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let targets = panels
        .iter()
        .flat_map(|panel| panel["targets"].as_array().unwrap());
    let rules: Vec<_> = (targets.enumerate())
        .map(
            |(index, target)| json!({ "record": format!("query_{index}"), "expr": target["expr"] }),
        )
        .collect();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(
        &file,
        json!({ "groups": [{ "name": "dashboard", "rules": rules }] }).to_string(),
    )
    .unwrap();
    Output::capture_command(
        Command::new("promtool")
            .args(["check", "rules"])
            .arg(file.path()),
    )
    .assert_exit(0)
    .assert_contains(&format!("{} rules found", rules.len()));
}
