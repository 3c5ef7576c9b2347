//! The scheduler in virtual time, in front of a link whose queue is measured.

use proptest::prelude::*;

use super::*;

/// 100 Mbit/s, in bytes per second.
const LINK_RATE: u64 = 12_500_000;
const TOTAL_RATE: u64 = LINK_RATE * 85 / 100;
const PEER_WRITE_BYTES: u64 = 32 << 10;
const DURATION: Duration = Duration::from_secs(2);

/// Connections that always have output.
#[derive(Clone, Copy, Debug)]
struct Group {
    class: ClientClass,
    key: ClientKey,
    connection_count: usize,
}

fn create_group(
    class: ClientClass,
    member: u64,
    credential: u64,
    connection_count: usize,
) -> Group {
    Group {
        class,
        key: ClientKey { member, credential },
        connection_count,
    }
}

#[derive(Default)]
struct Scenario {
    has_peer_backlog: bool,
    groups: Vec<Group>,
    ceiling_rate: Option<u64>,
    /// While it lasts, the threads of the clients use no permit.
    stall: std::ops::Range<Duration>,
}

/// The shares are of `TOTAL_RATE`.
struct Outcome {
    max_queue_ms: f64,
    peer_share: f64,
    group_shares: Vec<f64>,
}

fn simulate_scenario(scenario: &Scenario) -> Outcome {
    let mut scheduler = Scheduler::default();
    let ceiling_rate = scenario.ceiling_rate.unwrap_or(TOTAL_RATE);
    scheduler.set_rates(Duration::ZERO, TOTAL_RATE, [ceiling_rate; 2]);
    let mut ready_connections: Vec<_> = (scenario.groups.iter().enumerate())
        .flat_map(|(index, group)| vec![index; group.connection_count])
        .collect();
    let mut permits = Vec::new();
    let (mut peer_bytes, mut group_bytes) = (0, vec![0; scenario.groups.len()]);
    let (mut now, mut queue_bytes, mut max_queue_bytes) = (Duration::ZERO, 0_u64, 0);
    while now < DURATION {
        let previous_bytes = peer_bytes + group_bytes.iter().sum::<u64>();
        permits.extend(std::iter::from_fn(|| scheduler.pop_request(now)));
        if !scenario.stall.contains(&now) {
            for (request, index) in permits.drain(..) {
                scheduler.release_permit(now, request);
                group_bytes[index] += request.byte_count as u64;
                ready_connections.push(index);
            }
        }
        for index in ready_connections.drain(..) {
            let Group { class, key, .. } = scenario.groups[index];
            let request = ClientRequest {
                direction: Direction::Egress,
                class,
                key,
                byte_count: scheduler.get_quantum_bytes(class),
            };
            while scheduler.try_charge_request(now, request) {
                group_bytes[index] += request.byte_count as u64;
            }
            scheduler.push_request(request, index);
        }
        while scenario.has_peer_backlog && scheduler.get_peer_ready_time() <= now {
            scheduler.charge_peers(now, PEER_WRITE_BYTES);
            peer_bytes += PEER_WRITE_BYTES;
        }
        queue_bytes += peer_bytes + group_bytes.iter().sum::<u64>() - previous_bytes;
        max_queue_bytes = max_queue_bytes.max(queue_bytes);
        let drained_bytes = LINK_RATE as f64 * DISPATCH_INTERVAL.as_secs_f64();
        queue_bytes = queue_bytes.saturating_sub(drained_bytes as u64);
        now += DISPATCH_INTERVAL;
    }
    let compute_share = |bytes: u64| bytes as f64 / DURATION.as_secs_f64() / TOTAL_RATE as f64;
    Outcome {
        max_queue_ms: 1e3 * max_queue_bytes as f64 / LINK_RATE as f64,
        peer_share: compute_share(peer_bytes),
        group_shares: group_bytes.into_iter().map(compute_share).collect(),
    }
}

fn assert_shares(actual_shares: &[f64], expected_shares: &[f64]) {
    let mut pairs = actual_shares.iter().zip(expected_shares);
    assert!(
        pairs.all(|(actual, expected)| (actual - expected).abs() < 0.02),
        "the shares are {actual_shares:?}, expected {expected_shares:?}"
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn link_queue_stays_short_from_the_first_byte_for_any_demand(
        has_peer_backlog: bool,
        groups in prop::collection::vec((0..2_usize, 0..8_u64, 0..3_u64, 1..2_000_usize), 1..12),
        stall_ms in 0..500_u64,
    ) {
        let groups = groups.into_iter().map(|(class, member, credential, connection_count)| {
            create_group(ClientClass::ALL[class], member, credential, connection_count)
        });
        let outcome = simulate_scenario(&Scenario {
            has_peer_backlog,
            groups: groups.collect(),
            stall: DURATION / 2..DURATION / 2 + Duration::from_millis(stall_ms),
            ..Scenario::default()
        });
        prop_assert!(outcome.max_queue_ms < 20.0, "max_queue_ms is {}", outcome.max_queue_ms);
        let total_share = outcome.peer_share + outcome.group_shares.iter().sum::<f64>();
        prop_assert!((0.74..1.01).contains(&total_share), "total_share is {total_share}");
    }
}

#[test]
fn each_class_keeps_its_assured_share() {
    let outcome = simulate_scenario(&Scenario {
        has_peer_backlog: true,
        groups: vec![
            create_group(ClientClass::Payments, 0, 0, 1),
            create_group(ClientClass::Reads, 0, 0, 5_000),
        ],
        ..Scenario::default()
    });
    assert_shares(&[outcome.peer_share], &[0.65]);
    assert_shares(&outcome.group_shares, &[0.25, 0.1]);
}

#[test]
fn reads_borrow_only_what_peers_and_payments_leave() {
    let reads = create_group(ClientClass::Reads, 0, 0, 5_000);
    let payments = create_group(ClientClass::Payments, 1, 0, 10);
    for (has_peer_backlog, groups, expected_shares) in [
        (false, vec![reads], vec![1.0]),
        (true, vec![reads], vec![0.1]),
        (false, vec![reads, payments], vec![0.1, 0.9]),
    ] {
        let outcome = simulate_scenario(&Scenario {
            has_peer_backlog,
            groups,
            ..Scenario::default()
        });
        assert_shares(&outcome.group_shares, &expected_shares);
    }
}

#[test]
fn members_and_their_credentials_share_equally_whatever_their_connection_counts() {
    let outcome = simulate_scenario(&Scenario {
        groups: vec![
            create_group(ClientClass::Reads, 0, 0, 5_000),
            create_group(ClientClass::Reads, 0, 1, 2),
            create_group(ClientClass::Reads, 1, 2, 1),
        ],
        ..Scenario::default()
    });
    assert_shares(&outcome.group_shares, &[0.25, 0.25, 0.5]);
}

#[test]
fn ceiling_limits_a_class_below_its_assured_share() {
    let outcome = simulate_scenario(&Scenario {
        groups: vec![create_group(ClientClass::Payments, 0, 0, 100)],
        ceiling_rate: Some(TOTAL_RATE / 20),
        ..Scenario::default()
    });
    assert_shares(&outcome.group_shares, &[0.05]);
}

/// The thread of a connection runs once in 20 ms, as on a host that is short of CPU time.
#[test]
fn reads_reach_their_initial_limit_on_a_thread_that_waits_for_a_core() {
    let (mut scheduler, ceiling_rate) = (Scheduler::<()>::default(), LINK_RATE / 20);
    scheduler.set_rates(Duration::ZERO, TOTAL_RATE, [ceiling_rate; 2]);
    let Group { class, key, .. } = create_group(ClientClass::Reads, 0, 0, 1);
    let request = ClientRequest {
        direction: Direction::Egress,
        class,
        key,
        byte_count: scheduler.get_quantum_bytes(class),
    };
    let mut sent_bytes = 0;
    for time_ms in (0..10_000).step_by(20) {
        while scheduler.try_charge_request(Duration::from_millis(time_ms), request) {
            sent_bytes += request.byte_count;
        }
    }
    assert_shares(&[sent_bytes as f64 / (10 * ceiling_rate) as f64], &[1.0]);
}

#[test]
fn loopback_clients_are_exempt_only_without_remote_peers() {
    let addresses = ["127.0.0.1", "::ffff:127.0.0.1", "192.0.2.1"];
    for (has_remote_peers, expected) in [(true, [true; 3]), (false, [false, false, true])] {
        let budget = LinkBudget::new(has_remote_peers);
        let results = addresses.map(|address| budget.is_client_paced(address.parse().unwrap()));
        assert_eq!(results, expected);
    }
}
