//! Followers whose upstreams move, fail or replace their keys.

use std::{
    fs,
    time::{Duration, Instant},
};

use super::*;

/// Creates a follower of `validator-INDEX`, which admits it from its next start.
pub(super) fn create_follower(cluster: &Cluster, name: &str, index: usize) {
    let port = reserve_ports(PORTS_PER_NODE);
    let init = format!(
        "follower init --dir {name} --genesis genesis.toml --base-port {port} --upstream member-{index}"
    );
    cluster.run_command(&init).assert_exit(0);
    cluster.edit_config(&format!("validator-{index}"), |config| {
        config.followers.push(cluster.read_key(name))
    });
}

/// Waits until the follower has a block that is finalized after this call.
#[track_caller]
fn wait_for_new_block(cluster: &Cluster, name: &str) {
    cluster.run_command(PAY).assert_exit(0);
    let height = cluster.read_status("validator-0").unwrap().finalized.height;
    cluster.wait_for_report(name, "a new block", |report| {
        report.certified_height > height + 1
    });
}

#[test]
fn follower_dials_the_new_address_of_a_moved_upstream() {
    let mut cluster = Cluster::create_stopped(3);
    create_follower(&cluster, "follower", 2);
    cluster.start_validators();
    cluster.start_node("follower");
    wait_for_new_block(&cluster, "follower");
    let port = reserve_ports(PORTS_PER_NODE);
    apply_change(&cluster, &format!("--address member-2=127.0.0.1:{port}"), 2);
    cluster.wait_for_report("follower", "the change", |report| report.epoch == 1);
    let (key, address) = (
        cluster.read_key("validator-2"),
        cluster.read_config("validator-2").api_listen,
    );
    cluster.stop_node("validator-2", Signal::TERM);
    cluster.edit_config("validator-2", |config| {
        config.control_listen.set_port(port);
        config.bulk_listen.set_port(port + 1);
        config.api_listen.set_port(port + 2);
    });
    cluster.start_node("validator-2");
    wait_for_new_block(&cluster, "follower");

    // So does a client that lists the validator under its first address.
    cluster
        .run_command("change export --output current.toml")
        .assert_exit(0);
    let config = format!(
        "genesis = \"current.toml\"\nfollowers = [{{ key = \"{key}\", api_address = \"{address}\" }}]"
    );
    fs::write(cluster.get_path("single.toml"), config).unwrap();
    (cluster.run_command("balance bob --config single.toml --timeout 100")).assert_exit(0);
}

#[test]
fn followers_that_list_each_other_replace_each_others_validator() {
    let mut cluster = Cluster::create_stopped(3);
    let followers = [("first", "second", 1), ("second", "first", 2)];
    (followers.iter()).for_each(|&(name, _, index)| create_follower(&cluster, name, index));
    cluster.start_validators();
    for (name, other, _) in followers {
        let upstream = vatrena_node::config::Upstream {
            key: cluster.read_key(other),
            bulk_address: cluster.read_config(other).bulk_listen.to_string(),
        };
        cluster.edit_config(name, |config| {
            config.followers.push(upstream.key);
            config.upstreams.push(upstream);
        });
        cluster.start_node(name);
    }
    for (name, _, index) in followers {
        let validator = format!("validator-{index}");
        cluster.wait_for_report(&validator, "a block", |report| report.has_finalized);
        cluster.stop_node(&validator, Signal::TERM);
        wait_for_new_block(&cluster, name);
        cluster.start_node(&validator);
    }
}

#[test]
fn follower_learns_the_change_that_replaces_the_key_of_its_only_upstream() {
    let mut cluster = Cluster::create_stopped(3);
    create_follower(&cluster, "follower", 2);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.anonymous_access = false);
    }
    cluster.start_validators();
    let key = generate_key(&cluster, "validator-2/transport-2.key");
    apply_change(&cluster, &format!("--transport-key member-2={key}"), 2);
    cluster.start_node("follower");
    wait_for_new_block(&cluster, "follower");
}

#[test]
fn follower_drops_a_removed_upstream_an_epoch_later() {
    let mut cluster = Cluster::create_stopped(3);
    create_follower(&cluster, "follower", 2);
    let upstream = vatrena_node::config::Upstream {
        key: cluster.read_key("validator-0"),
        bulk_address: cluster.read_config("validator-0").bulk_listen.to_string(),
    };
    cluster.edit_config("follower", |config| config.upstreams.push(upstream));
    cluster.edit_config("validator-0", |config| {
        config.followers.push(cluster.read_key("follower"))
    });
    cluster.start_validators();
    cluster.start_node("follower");
    apply_change(&cluster, "--remove member-2", 2);
    apply_change(&cluster, "--set delta_ms=60", 2);
    let report = cluster.wait_for_report("follower", "both changes", |report| {
        report.epoch == 2 && !report.upstreams.is_empty()
    });
    let names = report
        .upstreams
        .iter()
        .map(|upstream| upstream.name.as_str());
    assert_eq!(Vec::from_iter(names), ["member-0"]);
}

#[test]
fn first_status_of_a_follower_without_an_upstream_reports_refused_reads() {
    let mut cluster = Cluster::create_stopped(1);
    create_follower(&cluster, "follower", 0);
    cluster.start_node("follower");
    let report = cluster.wait_for_report("follower", "its status", |_| true);
    assert!(report.api.read_refusal.is_some());
}

#[test]
fn upstream_without_its_new_voting_key_and_its_follower_stay_current() {
    let mut cluster = Cluster::create_stopped(3);
    create_follower(&cluster, "follower", 2);
    cluster.start_validators();
    cluster.start_node("follower");
    wait_for_new_block(&cluster, "follower");
    let key = generate_key(&cluster, "next.key");
    apply_change(&cluster, &format!("--validator-key member-2={key}"), 2);
    for name in ["validator-2", "follower"] {
        cluster.wait_for_report(name, "that it is current in epoch 1", |report| {
            report.epoch == 1 && report.api.read_refusal.is_none()
        });
    }
}

#[test]
fn member_feed_does_not_lag_behind_an_upstream_without_its_new_voting_key() {
    /// Half of the collector's `REQUEST_TIMEOUT`.
    const MAX_LAG: Duration = Duration::from_secs(5);
    let mut cluster = Cluster::create_stopped(3);
    create_follower(&cluster, "follower", 2);
    cluster.edit_config("follower", |config| config.anonymous_access = false);
    cluster.start_validators();
    cluster.start_node("follower");
    wait_for_new_block(&cluster, "follower");
    let issue = "credential issue reader --scope read-own --member member-0";
    cluster.run_command(issue).assert_exit(0);
    let voting_key = generate_key(&cluster, "next.key");
    apply_change(
        &cluster,
        &format!("--validator-key member-2={voting_key}"),
        2,
    );
    cluster.wait_for_report("follower", "that it is current in epoch 1", |report| {
        report.epoch == 1 && report.api.read_refusal.is_none()
    });

    let config = format!(
        "credential = 'reader.pem'\n[[followers]]\nkey = '{}'\napi_address = '{}'\n",
        cluster.read_key("follower"),
        cluster.read_config("follower").api_listen,
    );
    fs::write(cluster.get_path("reader.toml"), config).unwrap();
    let arguments = "feed --follow --config reader.toml";
    let reader = harness::Process::spawn_command(&cluster.get_path(""), arguments);
    let count_payments = || reader.read_output().matches("settled: alice pays").count();
    // The first page starts in epoch 0, so it needs no `Query::Block`.
    harness::wait_until("the feed has the first payment", || count_payments() == 1);
    for expected_count in 2..=5 {
        cluster.run_command(PAY).assert_exit(0);
        let settled_at = Instant::now();
        harness::wait_until("the feed has the next payment", || {
            assert!(
                settled_at.elapsed() <= MAX_LAG,
                "the member feed lags by more than {MAX_LAG:?} at payment {expected_count}:\n{}",
                reader.read_output()
            );
            count_payments() == expected_count
        });
    }
}
