//! A value of `delta_ms` that the links cannot meet.

use std::{
    fs,
    io::{Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{OnceLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use super::*;

const LINK_DELAY: Duration = Duration::from_millis(130);

fn forward_with_delay(
    mut source: TcpStream,
    mut destination: TcpStream,
    get_delay: fn() -> Duration,
) {
    destination.set_nodelay(true).unwrap();
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; 65_536];
        while let Ok(length @ 1..) = source.read(&mut buffer) {
            _ = sender.send((Instant::now() + get_delay(), buffer[..length].to_vec()));
        }
    });
    thread::spawn(move || {
        _ = receiver.iter().try_for_each(|(due_at, bytes)| {
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            destination.write_all(&bytes)
        });
        thread::sleep(get_delay());
        _ = destination.shutdown(Shutdown::Both);
    });
}

/// Returns an address whose connections reach `target` with [`LINK_DELAY`] in each direction.
pub(super) fn start_delay_proxy(target: SocketAddr) -> SocketAddr {
    start_variable_delay_proxy(target, || LINK_DELAY)
}

fn start_variable_delay_proxy(target: SocketAddr, get_delay: fn() -> Duration) -> SocketAddr {
    let listener = TcpListener::bind(("127.0.0.1", reserve_ports(1))).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            if let Ok(server) = TcpStream::connect(target) {
                forward_with_delay(
                    client.try_clone().unwrap(),
                    server.try_clone().unwrap(),
                    get_delay,
                );
                forward_with_delay(server, client, get_delay);
            }
        }
    });
    address
}

/// Restarts the validators with [`LINK_DELAY`] on every control link.
fn delay_control_links(cluster: &mut Cluster) {
    let mut genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    for validator in &mut genesis.validators {
        let target = validator.control_address.parse().unwrap();
        validator.control_address = start_delay_proxy(target).to_string();
    }
    for name in cluster.list_validators() {
        fs::write(
            cluster.get_path(name).join("genesis.toml"),
            genesis.format_toml(),
        )
        .unwrap();
    }
    restart_nodes(cluster);
}

#[test]
fn delta_below_the_measured_delay_is_refused() {
    let mut cluster = start_cluster(3);
    apply_change(&cluster, "--set delta_ms=240", 2);
    delay_control_links(&mut cluster);
    cluster.run_command(PAY).assert_exit(0);
    let submit = prepare_approved_change(&cluster, "--set delta_ms=120", 2);
    harness::wait_until("the refusal names the delay", || {
        let output = cluster.run_command(&submit).assert_exit(1);
        output
            .stderr
            .contains("lowers delta_ms to 120, but member-")
    });
}

/// Follows "A bound that the network cannot meet" in `docs/epochs.md`.
#[test]
fn network_that_cannot_meet_delta_recovers_with_a_lower_bound() {
    let mut cluster = start_cluster(3);
    let read_balance = |cluster: &Cluster| {
        let output = cluster.run_command("balance --json --timeout 100 bob");
        output.assert_exit(0).parse_json()["balance"].clone()
    };
    let set_lower_bounds = |cluster: &mut Cluster, delta_ms: Option<u64>| {
        for name in cluster.list_validators() {
            cluster.edit_config(&name, |config| {
                config.min_delta_ms = delta_ms;
                config.min_clock_skew_ms = delta_ms.map(|_| 2_000);
            });
        }
        restart_nodes(cluster);
    };
    let balance = read_balance(&cluster);
    delay_control_links(&mut cluster);
    // An idle network finalizes a block every second. This one finalizes a block only now and then.
    let read_height = || {
        let report = cluster.wait_for_report("validator-0", "a block", |report| {
            report.finalized.height > 0
        });
        report.finalized.height
    };
    thread::sleep(Duration::from_secs(1));
    let first_height = read_height();
    thread::sleep(Duration::from_secs(6));
    assert!(read_height() <= first_height + 3);

    set_lower_bounds(&mut cluster, Some(240));
    cluster.wait_for_report("validator-0", "the bounds", |report| {
        (report.delta_ms, report.max_clock_skew_ms) == (240, 2_000)
    });
    assert_eq!(read_balance(&cluster), balance);
    apply_change(&cluster, "--set delta_ms=240", 2);
    set_lower_bounds(&mut cluster, None);
    cluster.run_command(PAY).assert_exit(0);
    cluster.assert_passes_audit("validator-0");
}

#[test]
fn follower_with_a_fast_clock_is_current() {
    let mut cluster = Cluster::create_stopped(1);
    upstreams::create_follower(&cluster, "follower", 0);
    cluster.start_validators();
    fs::write(cluster.get_path("clock-offset"), "12").unwrap();
    cluster.start_node("follower");
    cluster.wait_for_report("follower", "that it is current", |report| {
        report.api.read_refusal.is_none()
    });
}

#[test]
fn change_whose_quorum_needs_a_closed_control_link_is_refused() {
    let mut cluster = start_cluster(3);
    let path = cluster.get_path("validator-1/genesis.toml");
    let mut genesis = read_genesis(&path).unwrap();
    genesis.validators[0].control_address = format!("127.0.0.1:{}", reserve_ports(1));
    fs::write(path, genesis.format_toml()).unwrap();
    restart_nodes(&mut cluster);
    cluster.run_command(PAY).assert_exit(0);
    let submit = prepare_approved_change(&cluster, "--suspend member-2", 2);
    harness::wait_until("the refusal names the link", || {
        let output = cluster.run_command(&submit).assert_exit(1);
        (output.stderr).contains("member-1 has control links to too few of them")
    });
    cluster.run_command(PAY).assert_exit(0);
}

/// The follower's clock is behind the log, so the timestamps alone keep its state current for a minute.
#[test]
fn detached_follower_with_a_slow_clock_refuses_reads_under_a_lower_bound_on_the_skew() {
    let mut cluster = Cluster::create_stopped(1);
    upstreams::create_follower(&cluster, "follower", 0);
    cluster.edit_config("follower", |config| config.min_clock_skew_ms = Some(60_000));
    cluster.start_validators();
    fs::write(cluster.get_path("clock-offset"), "-55").unwrap();
    cluster.start_node("follower");
    cluster.wait_for_report("follower", "that it is current", |report| {
        report.api.read_refusal.is_none()
    });
    cluster.stop_node("validator-0", Signal::KILL);
    let stopped_at = Instant::now();
    let genesis = read_genesis(&cluster.get_path("genesis.toml")).unwrap();
    // This is the lease duration plus the skew, which also covers the age of the status report.
    std::thread::sleep(vatrena_client::get_revocation_delay(&genesis.parameters));
    let duration = stopped_at.elapsed();
    let report = cluster.wait_for_report("follower", "its status", |_| true);
    assert!(
        report.api.read_refusal.is_some(),
        "the follower served reads for {duration:?} without an upstream"
    );
}

#[test]
fn restarted_follower_with_a_slow_clock_is_not_current_without_an_upstream() {
    let mut cluster = Cluster::create_stopped(1);
    upstreams::create_follower(&cluster, "follower", 0);
    cluster.start_validators();
    fs::write(cluster.get_path("clock-offset"), "-10").unwrap();
    cluster.start_node("follower");
    cluster.wait_for_report("follower", "that it is current", |report| {
        report.api.read_refusal.is_none()
    });
    cluster.stop_node("validator-0", Signal::KILL);
    cluster.stop_node("follower", Signal::TERM);
    cluster.start_node("follower");
    cluster.wait_for_report("follower", "that its clock has passed its log", |report| {
        assert!(
            report.api.read_refusal.is_some(),
            "the follower is current, although it has received no block since its start"
        );
        report.finalized.timestamp_ms > 0
            && report.unix_time_ms > report.finalized.timestamp_ms + 2_000
    });
}

/// The old blocks that the follower fetches are dated ahead of its clock, so they seem new. An attempt
/// does not show that if the validator stops before the state of its last block is certified.
#[test]
fn follower_with_a_slow_clock_is_not_current_behind_a_detached_upstream() {
    const ATTEMPT_COUNT: usize = 8;
    const OBSERVATION_MS: u64 = 4_000;
    let mut cluster = Cluster::create_stopped(1);
    upstreams::create_follower(&cluster, "relay", 0);
    let (key, address) = (
        cluster.read_key("relay"),
        cluster.read_config("relay").bulk_listen,
    );
    let port = reserve_ports(PORTS_PER_NODE);
    let init = format!("follower init --dir follower --genesis genesis.toml --base-port {port}");
    (cluster.run_command(&format!("{init} --upstream {key}@{address}"))).assert_exit(0);
    let key = cluster.read_key("follower");
    cluster.edit_config("relay", |config| config.followers.push(key));
    cluster.start_node("relay");
    let (offset_path, mut height) = (cluster.get_path("clock-offset"), vatrena_types::Height(0));
    for _ in 0..ATTEMPT_COUNT {
        cluster.start_validators();
        let report = cluster.wait_for_report("relay", "a new certified block", |report| {
            report.certified_height > height + 1
                && report.certified_height == report.finalized.height
                && report.api.read_refusal.is_none()
        });
        height = report.certified_height;
        cluster.stop_node("validator-0", Signal::TERM);
        fs::write(&offset_path, "-300").unwrap();
        cluster.start_node("follower");
        let report = cluster.wait_for_report("follower", "the relay's blocks", |report| {
            report.certified_height >= height
        });
        let end_time_ms = report.unix_time_ms + OBSERVATION_MS;
        cluster.wait_for_report("follower", "the end of the observation", |report| {
            assert!(
                report.api.read_refusal.is_some(),
                "the follower is current, although no validator has run since its start"
            );
            report.unix_time_ms > end_time_ms
        });
        cluster.stop_node("follower", Signal::TERM);
        fs::remove_file(&offset_path).unwrap();
    }
}

/// Two of four validators are no quorum. The attempts are repeated as for a follower.
#[test]
fn validator_is_not_current_behind_a_detached_peer_while_the_log_is_dated_ahead() {
    const ATTEMPT_COUNT: usize = 8;
    const OBSERVATION_MS: u64 = 6_000;
    let mut cluster = Cluster::create_stopped(4);
    let offset_path = cluster.get_path("clock-offset");
    fs::write(&offset_path, "300").unwrap();
    cluster.start_validators();
    let mut report = cluster.wait_for_report("validator-3", "that it is current", |report| {
        report.api.read_refusal.is_none()
    });
    for _ in 0..ATTEMPT_COUNT {
        cluster.stop_node("validator-3", Signal::TERM);
        let height = report.finalized.height;
        cluster.wait_for_report("validator-2", "new certified blocks", |report| {
            report.certified_height > height + 3
                && report.certified_height == report.finalized.height
        });
        let stopped_names = ["validator-0", "validator-1"];
        for name in stopped_names {
            cluster.stop_node(name, Signal::TERM);
        }
        fs::write(&offset_path, "0").unwrap();
        cluster.start_node("validator-3");
        report = cluster.wait_for_report("validator-3", "the end of the observation", |report| {
            assert!(
                report.api.read_refusal.is_some(),
                "the validator is current, although no quorum has run since its start"
            );
            report.uptime_ms > OBSERVATION_MS
        });
        fs::write(&offset_path, "300").unwrap();
        stopped_names
            .iter()
            .for_each(|name| cluster.start_node(name));
    }
}

/// Asserts that a follower is current once every proof from before `link_delay` has reached the age limit.
fn start_follower_behind_proxy(delta_ms: u64, get_delay: fn() -> Duration) -> Cluster {
    let mut cluster = Cluster::create_stopped(1);
    upstreams::create_follower(&cluster, "follower", 0);
    cluster.edit_config("follower", |config| {
        let address = &mut config.upstreams[0].bulk_address;
        *address = start_variable_delay_proxy(address.parse().unwrap(), get_delay).to_string();
    });
    cluster.start_validators();
    cluster.start_node("follower");
    apply_change(
        &cluster,
        &format!("--set delta_ms={delta_ms} --set availability_ttl_ms=60000"),
        1,
    );
    cluster.wait_for_report("follower", "that it is current", |report| {
        report.epoch == 1 && report.api.read_refusal.is_none()
    });
    cluster
}

/// `get_delay` returns the value of `delay_cell`, or zero.
fn assert_follower_is_current_with_delay(
    delta_ms: u64,
    link_delay: Duration,
    (delay_cell, get_delay): (&OnceLock<Duration>, fn() -> Duration),
) {
    let cluster = start_follower_behind_proxy(delta_ms, get_delay);
    let report = cluster.wait_for_report("follower", "a report", |_| true);
    delay_cell.set(link_delay).unwrap();
    // A proof is valid for the age limit plus `max_clock_skew_ms`.
    let validity = Duration::from_millis(1_000 + 40 * delta_ms + 3 * report.max_clock_skew_ms);
    thread::sleep(validity + Duration::from_secs(1));
    let deadline = Instant::now() + Duration::from_secs(20);
    cluster.wait_for_report("follower", "that it is current", |report| {
        let is_current = report.api.read_refusal.is_none();
        assert!(
            is_current || Instant::now() < deadline,
            "the follower refuses reads, although two round trips are below the age limit"
        );
        is_current
    });
}

#[test]
fn follower_is_current_while_a_round_trip_exceeds_the_request_timeout() {
    static DELAY: OnceLock<Duration> = OnceLock::new();
    let get_delay = || DELAY.get().copied().unwrap_or_default();
    assert_follower_is_current_with_delay(700, Duration::from_millis(5_100), (&DELAY, get_delay));
}

/// The lease lasts 24 s at Δ = 500 ms. Requests for bodies and certificates would add a round trip each.
#[test]
fn follower_stays_current_under_payments_at_a_round_trip_of_nearly_half_its_lease() {
    static DELAY: OnceLock<Duration> = OnceLock::new();
    let (link_delay, get_delay) = (Duration::from_millis(5_500), || {
        DELAY.get().copied().unwrap_or_default()
    });
    let cluster = start_follower_behind_proxy(500, get_delay);
    DELAY.set(link_delay).unwrap();
    // The follower must first measure the round trip, subscribe, and fetch the blocks of that time.
    let (started_at, transition) = (Instant::now(), Duration::from_secs(60));
    while started_at.elapsed() < transition + Duration::from_secs(25) {
        cluster
            .run_command("pay --from alice --to bob --amount 1")
            .assert_exit(0);
        let refusal = cluster
            .wait_for_report("follower", "a report", |_| true)
            .api
            .read_refusal;
        assert!(
            refusal.is_none() || started_at.elapsed() < transition,
            "{refusal:?} after {:?}",
            started_at.elapsed()
        );
        thread::sleep(Duration::from_millis(200));
    }
}
