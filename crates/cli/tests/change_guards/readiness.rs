//! Changes whose next quorum needs a validator with a wrong clock or a closed link.

use std::fs;

use super::*;

/// Restarts the node `name` with a clock that is `offset_s` ahead.
fn restart_with_clock_offset(cluster: &mut Cluster, name: &str, offset_s: i64) {
    cluster.stop_node(name, Signal::TERM);
    let path = cluster.get_path("clock-offset");
    fs::write(&path, offset_s.to_string()).unwrap();
    cluster.start_node(name);
    fs::remove_file(path).unwrap();
}

/// Asserts that every attempt is refused, until one is for `expected_reason`.
#[track_caller]
fn wait_for_refusal(cluster: &Cluster, options: &str, expected_reason: &str) {
    let submit = prepare_approved_change(cluster, options, 2);
    harness::wait_until(expected_reason, || {
        let output = cluster.run_command(&submit).assert_exit(1);
        output.stderr.contains(expected_reason)
    });
}

#[test]
fn change_whose_quorum_needs_a_skewed_clock_is_refused_unless_it_raises_the_bound() {
    let mut cluster = start_cluster(3);
    restart_with_clock_offset(&mut cluster, "validator-1", 2);
    cluster.wait_for_report("validator-1", "that it is current", |report| {
        report.certified_height > 0 && report.api.read_refusal.is_none()
    });
    cluster.run_command(PAY).assert_exit(0);
    let reason = "member-1 has a clock within max_clock_skew_ms = 1000 of too few of them";
    wait_for_refusal(&cluster, "--suspend member-2", reason);
    let options = "--suspend member-2 --set max_clock_skew_ms=2500";
    apply_change(&cluster, options, 2);
    cluster.run_command(PAY).assert_exit(0);
}

#[test]
fn change_whose_quorum_needs_a_closed_bulk_link_is_refused() {
    let mut cluster = start_cluster(3);
    let path = cluster.get_path("validator-1/genesis.toml");
    let mut genesis = read_genesis(&path).unwrap();
    genesis.validators[0].bulk_address = format!("127.0.0.1:{}", reserve_ports(1));
    fs::write(path, genesis.format_toml()).unwrap();
    restart_nodes(&mut cluster);
    let reason = "member-0 has bulk links to too few of them";
    wait_for_refusal(&cluster, "--suspend member-2", reason);
    cluster.run_command(PAY).assert_exit(0);
}

/// The clock of the suspended member is ahead of the log whoever leads, as that of a validator is
/// under a leader with a slower clock.
#[test]
fn node_with_a_fast_clock_counts_under_a_lower_bound_on_the_skew() {
    let mut cluster = start_cluster(3);
    apply_change(&cluster, "--suspend member-2", 2);
    for name in cluster.list_validators() {
        cluster.wait_for_report(&name, "epoch 1", |report| report.epoch == 1);
        cluster.edit_config(&name, |config| config.min_clock_skew_ms = Some(10_000));
    }
    restart_nodes(&mut cluster);
    restart_with_clock_offset(&mut cluster, "validator-2", 7);
    // A revocation waits only for the age limit of the ledger's parameters, so reads stay refused.
    cluster.wait_for_report("validator-2", "that its state is too old", |report| {
        (report.api.read_refusal.as_ref()).is_some_and(|text| text.contains("is behind"))
    });
    let options = "--resume member-2 --suspend member-1 --set max_clock_skew_ms=10000 \
                   --set availability_ttl_ms=100000";
    let submit = prepare_approved_change(&cluster, options, 2);
    submit_change(&cluster.get_path(""), &submit);
    cluster.run_command(PAY).assert_exit(0);
}

/// Follows "A bound that the network cannot meet" in `docs/epochs.md`.
#[test]
fn network_whose_clocks_all_differ_recovers_with_a_lower_bound() {
    let mut cluster = start_cluster(3);
    for name in cluster.list_validators() {
        cluster.edit_config(&name, |config| config.min_clock_skew_ms = Some(12_000));
    }
    restart_nodes(&mut cluster);
    restart_with_clock_offset(&mut cluster, "validator-1", 7);
    restart_with_clock_offset(&mut cluster, "validator-2", 9);
    let options = "--set max_clock_skew_ms=12000 --set availability_ttl_ms=100000 --timeout 100";
    apply_change(&cluster, options, 2);
    cluster.run_command(PAY).assert_exit(0);
}
