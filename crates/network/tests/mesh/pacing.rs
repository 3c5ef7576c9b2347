//! Egress pacing and grants. The tests compare byte counts, which a loaded machine does not distort.

use std::time::{Duration, Instant};

use vatrena_network::{Event, FlowRelay, Plane, Priority};

use crate::support::*;

const MIB: u64 = 1 << 20;
const FRAME_BYTES: usize = 256 << 10;

/// Keeps four frames queued for each `(sender, receiver, priority)` until `condition` holds, and
/// discards the received frames.
#[track_caller]
fn saturate_until(
    nodes: &mut [Node],
    flows: &[(usize, usize, Priority)],
    mut condition: impl FnMut(&[Node]) -> bool,
) {
    let frame = create_frame(0, FRAME_BYTES);
    poll_until(nodes, |nodes| {
        for &(sender, receiver, priority) in flows {
            let mesh = &mut nodes[sender].mesh;
            while mesh.get_queued_bytes_at(receiver, priority) < 4 * FRAME_BYTES {
                mesh.send_frame(receiver, priority, frame.clone()).unwrap();
            }
        }
        for node in nodes.iter_mut() {
            (node.events).retain(|event| !matches!(event, Event::Message(..)));
        }
        condition(nodes)
    });
}

fn get_sent_bytes(node: &Node, peer: usize) -> u64 {
    node.mesh.get_statistics(peer).sent_bytes
}

#[test]
fn peer_that_stops_reading_takes_no_egress_from_a_lower_priority() {
    let mut nodes = start_connected_nodes(3, |_, _, _| {});
    nodes[0].mesh.set_egress_rates([Some(64 * MIB), None, None]);
    nodes[2].mesh.set_receive_paused(0, true);
    let flows = [(0, 2, Priority::Live), (0, 1, Priority::CatchUp)];
    saturate_until(&mut nodes, &flows, |nodes| {
        get_sent_bytes(&nodes[0], 1) > MIB
    });
    let stalled_bytes = get_sent_bytes(&nodes[0], 2);
    saturate_until(&mut nodes, &flows, |nodes| {
        get_sent_bytes(&nodes[0], 1) > 16 * MIB
    });
    assert!(get_sent_bytes(&nodes[0], 2) - stalled_bytes < MIB);
}

#[test]
fn peer_that_grants_nothing_takes_no_egress_from_a_lower_priority() {
    let mut nodes = start_nodes(3, |_, _, _| {});
    nodes[2].mesh.set_ingress_rates([Some(0); 3]);
    wait_until_connected(&mut nodes);
    nodes[0].mesh.set_egress_rates([Some(64 * MIB), None, None]);
    let flows = [(0, 2, Priority::Live), (0, 1, Priority::CatchUp)];
    saturate_until(&mut nodes, &flows, |nodes| {
        get_sent_bytes(&nodes[0], 1) > 16 * MIB
    });
    assert!(get_sent_bytes(&nodes[0], 2) < MIB);
}

#[test]
fn catch_up_rates_limit_catch_up_alone() {
    for is_egress in [true, false] {
        let mut nodes = start_nodes(3, |_, _, _| {});
        let rates = [Some(64 * MIB), Some(64 * MIB), Some(MIB / 16)];
        match is_egress {
            true => nodes[0].mesh.set_egress_rates(rates),
            false => nodes[1].mesh.set_ingress_rates(rates),
        }
        let start = Instant::now();
        wait_until_connected(&mut nodes);
        saturate_until(&mut nodes, &[(0, 1, Priority::CatchUp)], |nodes| {
            nodes[1].usage_meter.get_usage().received_bytes[2] > 48 << 10
        });
        let flows = [(0, 1, Priority::Repair), (0, 1, Priority::CatchUp)];
        saturate_until(&mut nodes, &flows, |nodes| {
            get_sent_bytes(&nodes[0], 1) > 8 * MIB
        });
        let catch_up_bytes = nodes[0].usage_meter.get_usage().sent_bytes[2];
        let max_bytes = (1.0 + start.elapsed().as_secs_f64()) * (MIB / 16) as f64;
        assert!((catch_up_bytes as f64) < max_bytes, "{catch_up_bytes}");
    }
}

#[test]
fn flooding_peer_leaves_another_its_equal_share_of_the_ingress() {
    let mut nodes = start_nodes(3, |_, _, _| {});
    nodes[0].mesh.set_ingress_rates([Some(8 * MIB); 3]);
    wait_until_connected(&mut nodes);
    let flows = [(1, 0, Priority::Live), (2, 0, Priority::CatchUp)];
    saturate_until(&mut nodes, &flows[..1], |nodes| {
        get_sent_bytes(&nodes[1], 0) > 2 * MIB
    });
    let flooded_bytes = get_sent_bytes(&nodes[1], 0);
    let start = Instant::now();
    saturate_until(&mut nodes, &flows, |nodes| {
        get_sent_bytes(&nodes[2], 0) > 2 * MIB
    });
    // The flooder may use its half, its advance, and the other half until the new grant arrives.
    let max_bytes = (start.elapsed() + Duration::from_millis(250)).as_secs_f64() * 4.0 * MIB as f64;
    let new_bytes = get_sent_bytes(&nodes[1], 0) - flooded_bytes;
    assert!((new_bytes as f64) < max_bytes, "{new_bytes}");
}

/// Returns the bulk meshes of `count` validators, followed by their control meshes.
fn start_validators(count: usize, has_relay: bool, ingress_rate: u64) -> Vec<Node> {
    let relays: Vec<_> = (0..count).map(|_| FlowRelay::default()).collect();
    let start_plane = |plane| {
        let mut nodes = start_nodes(count, |index, config, _| {
            config.plane = plane;
            config.flow_relay = (has_relay || index > 0).then(|| relays[index].clone());
            config.probe_interval = Duration::from_millis(20);
        });
        if plane == Plane::Bulk {
            nodes[0].mesh.set_ingress_rates([Some(ingress_rate); 3]);
        }
        wait_until_connected(&mut nodes);
        nodes
    };
    [Plane::Bulk, Plane::Control]
        .into_iter()
        .flat_map(start_plane)
        .collect()
}

#[test]
fn grant_overtakes_a_delayed_bulk_connection() {
    let mut nodes = start_validators(2, true, 0);
    nodes[1].mesh.set_receive_paused(0, true);
    nodes[0].mesh.set_ingress_rates([Some(64 * MIB); 3]);
    let flows = [(1, 0, Priority::Live)];
    saturate_until(&mut nodes, &flows, |nodes| {
        get_sent_bytes(&nodes[1], 0) > 8 * MIB
    });
}

#[test]
fn grant_stays_on_the_bulk_connection_without_a_flow_relay() {
    let mut nodes = start_validators(2, false, 0);
    nodes[1].mesh.set_receive_paused(0, true);
    nodes[0].mesh.set_ingress_rates([Some(64 * MIB); 3]);
    let (flows, start) = ([(1, 0, Priority::Live)], Instant::now());
    saturate_until(&mut nodes, &flows, |_| {
        start.elapsed() > Duration::from_millis(300)
    });
    assert!(get_sent_bytes(&nodes[1], 0) < MIB);
    nodes[1].mesh.set_receive_paused(0, false);
    saturate_until(&mut nodes, &flows, |nodes| {
        get_sent_bytes(&nodes[1], 0) > 8 * MIB
    });
}
