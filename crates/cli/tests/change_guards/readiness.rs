//! Changes whose next quorum needs a validator with a wrong clock, a closed link or a full disk.

use std::{
    fs,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    thread,
};

use vatrena_network::Challenge;
use vatrena_node::operator::FindingCode;
use vatrena_types::Validator;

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
    wait_for_submit_refusal(cluster, &submit, expected_reason);
}

#[track_caller]
fn wait_for_submit_refusal(cluster: &Cluster, submit: &str, expected_reason: &str) {
    harness::wait_until(expected_reason, || {
        let output = cluster.run_command(submit).assert_exit(1);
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
    cluster.wait_for_report("validator-2", "that it is current", |report| {
        report.api.read_refusal.is_none()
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

/// Restarts the node `name` with an edited entry for the member `peer_index` in its genesis file.
fn restart_with_peer_entry(
    cluster: &mut Cluster,
    name: &str,
    peer_index: usize,
    edit: impl FnOnce(&mut Validator),
) {
    let mut genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    edit(&mut genesis.validators[peer_index]);
    cluster.stop_node(name, Signal::TERM);
    let path = cluster.get_path(name).join("genesis.toml");
    fs::write(path, genesis.format_toml()).unwrap();
    cluster.start_node(name);
}

fn reserve_closed_address() -> String {
    format!("127.0.0.1:{}", reserve_ports(1))
}

/// Returns a cluster of three members, whose nodes have all applied the change of `options`.
fn start_changed_cluster(options: &str) -> Cluster {
    let cluster = start_cluster(3);
    apply_change(&cluster, options, 2);
    for name in cluster.list_validators() {
        cluster.wait_for_report(&name, "epoch 1", |report| report.epoch == 1);
    }
    cluster
}

/// Returns the command that resumes member-1 and suspends member-2.
fn prepare_swap(cluster: &Cluster) -> String {
    let members = ["member-0", "member-2"].map(|name| (name, "client.toml".to_owned()));
    let options = "--resume member-1 --suspend member-2";
    prepare_change(&cluster.get_path(""), options, &members)
}

#[test]
fn resumed_member_counts_only_if_it_can_dial_the_control_port_of_a_validator() {
    let mut cluster = start_changed_cluster("--suspend member-1");
    restart_with_peer_entry(&mut cluster, "validator-1", 0, |entry| {
        entry.control_address = reserve_closed_address();
    });
    let reason = "member-1 has control links to too few of them";
    let submit = prepare_swap(&cluster);
    wait_for_submit_refusal(&cluster, &submit, reason);
    restart_with_peer_entry(&mut cluster, "validator-1", 0, |_| {});
    submit_change(&cluster.get_path(""), &submit);
    cluster.run_command(PAY).assert_exit(0);
}

#[test]
fn resumed_member_with_a_control_delay_above_delta_does_not_count() {
    let mut cluster = start_changed_cluster("--suspend member-1");
    restart_with_peer_entry(&mut cluster, "validator-1", 0, |entry| {
        let target = entry.control_address.parse().unwrap();
        entry.control_address = timing::start_delay_proxy(target).to_string();
    });
    let reason = "member-1 has delays within delta_ms";
    let submit = prepare_swap(&cluster);
    wait_for_submit_refusal(&cluster, &submit, reason);
}

#[test]
fn resumed_member_that_cannot_bind_its_control_port_does_not_count() {
    let mut cluster = start_changed_cluster("--suspend member-1");
    cluster.stop_node("validator-1", Signal::TERM);
    let listener = TcpListener::bind(("127.0.0.1", reserve_ports(1))).unwrap();
    let address = listener.local_addr().unwrap();
    cluster.edit_config("validator-1", |config| config.control_listen = address);
    cluster.start_node("validator-1");
    let reason = "member-1 has control links to too few of them";
    let submit = prepare_swap(&cluster);
    wait_for_submit_refusal(&cluster, &submit, reason);
    drop(listener);
    submit_change(&cluster.get_path(""), &submit);
    cluster.run_command(PAY).assert_exit(0);
}

/// The growth from one to three, in which the two resumed members are the whole untouched quorum.
#[test]
fn two_resumed_members_need_links_to_each_other_on_both_planes() {
    let mut cluster = start_changed_cluster("--suspend member-1 --suspend member-2");
    let key = generate_key(&cluster, "validator-0/node-2.key");
    let options = format!("--resume member-1 --resume member-2 --validator-key member-0={key}");
    let submit = prepare_approved_change(&cluster, &options, 1);
    restart_with_peer_entry(&mut cluster, "validator-2", 1, |entry| {
        entry.control_address = reserve_closed_address();
    });
    wait_for_submit_refusal(&cluster, &submit, "member-2 has control links to too few");
    restart_with_peer_entry(&mut cluster, "validator-2", 1, |entry| {
        entry.bulk_address = reserve_closed_address();
    });
    wait_for_submit_refusal(&cluster, &submit, "member-2 has bulk links to too few");
    restart_with_peer_entry(&mut cluster, "validator-2", 1, |_| {});
    submit_change(&cluster.get_path(""), &submit);
    cluster.run_command(PAY).assert_exit(0);
}

#[test]
fn resumed_member_behind_a_proxy_without_a_backend_does_not_count() {
    let cluster = start_changed_cluster("--suspend member-1");
    let proxy = TcpListener::bind(("127.0.0.1", reserve_ports(1))).unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    thread::spawn(move || proxy.incoming().for_each(drop));
    assert_swap_is_refused(cluster, address);
}

#[test]
fn resumed_member_that_dials_another_validator_does_not_count() {
    let cluster = start_changed_cluster("--suspend member-1");
    let address = cluster.read_config("validator-2").control_listen;
    assert_swap_is_refused(cluster, address.to_string());
}

/// Asserts that member-1 does not count while it dials `address` for the control port of member-0.
fn assert_swap_is_refused(mut cluster: Cluster, address: String) {
    restart_with_peer_entry(&mut cluster, "validator-1", 0, |entry| {
        entry.control_address = address;
    });
    let submit = prepare_swap(&cluster).replace("--timeout 100", "--timeout 10");
    // The same refusal precedes the first probe, so only a lasting one is the right behavior.
    let mut refusal_count = 0;
    let mut is_sent = false;
    harness::wait_until("the change is sent, or refused 100 times", || {
        let output = cluster.run_command(&submit);
        refusal_count += usize::from(
            output
                .stderr
                .contains("member-1 has control links to too few"),
        );
        is_sent = output.exit_code != Some(1);
        is_sent || refusal_count == 100
    });
    // The repair of the link is the whole recovery.
    restart_with_peer_entry(&mut cluster, "validator-1", 0, |_| {});
    cluster.run_command(PAY).assert_exit(0);
    assert!(
        !is_sent,
        "submit counted a member whose control connections reach no validator"
    );
}

/// The proxy forwards only probes, like a link that fails between the check and the change.
#[test]
fn network_that_a_resumed_member_has_stopped_recovers_when_its_link_is_repaired() {
    let mut cluster = start_changed_cluster("--suspend member-1");
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    let dialer_key = genesis.validators[1].get_transport_key();
    let target = cluster.read_config("validator-0").control_listen;
    let forward_probe = move |mut client: TcpStream| {
        let mut preface = [0; Challenge::REQUEST_BYTES];
        client.read_exact(&mut preface)?;
        if preface.ends_with(&dialer_key.0) {
            return Ok(0);
        }
        let mut server = TcpStream::connect(target)?;
        server.write_all(&preface)?;
        io::copy(&mut server, &mut client)
    };
    let proxy = TcpListener::bind(("127.0.0.1", reserve_ports(1))).unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    thread::spawn(move || proxy.incoming().flatten().map(forward_probe).for_each(drop));
    restart_with_peer_entry(&mut cluster, "validator-1", 0, |entry| {
        entry.control_address = address;
    });
    let submit = prepare_swap(&cluster).replace("--timeout 100", "--timeout 10");
    harness::wait_until("the change is sent", || {
        cluster.run_command(&submit).exit_code != Some(1)
    });
    cluster.wait_for_report("validator-0", "no quorum in epoch 2", |report| {
        report.epoch == 2 && report.get_finding(FindingCode::NoQuorum).is_some()
    });
    restart_with_peer_entry(&mut cluster, "validator-1", 0, |_| {});
    cluster.run_command(PAY).assert_exit(0);
}

#[test]
fn only_validator_with_disk_space_is_suspended_only_on_request() {
    let mut cluster = start_cluster(3);
    for name in ["validator-0", "validator-1"] {
        cluster.edit_config(name, |config| config.min_free_disk_mib = Some(1 << 30));
    }
    restart_nodes(&mut cluster);
    cluster.run_command(PAY).assert_exit(0);
    let submit = prepare_approved_change(&cluster, "--suspend member-2", 2);
    wait_for_submit_refusal(&cluster, &submit, "report disk space for them: member-2;");
    submit_change(
        &cluster.get_path(""),
        &format!("{submit} --allow-full-disks"),
    );
    // Every validator refuses payments now, and a change is the remedy.
    apply_change(&cluster, "--resume member-2", 2);
    cluster.run_command(PAY).assert_exit(0);
}
