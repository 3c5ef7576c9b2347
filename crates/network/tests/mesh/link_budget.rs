//! The bulk mesh within the link's budget. The tests assert upper bounds, which a loaded machine cannot break.

use std::io::Write;
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use rustls::{ClientConnection, StreamOwned};
use vatrena_network::{
    BulkShares, ClientClass, ClientKey, ClientRequest, Direction, Plane, Priority,
};

use crate::raw_peer::connect_peer;
use crate::support::*;

const LINK_MBIT_S: u64 = 80;
const LINK_BYTES_PER_SECOND: f64 = LINK_MBIT_S as f64 * 1e6 / 8.0;
const FRAME_BYTES: usize = 16 << 10;

/// Returns node 0, and a connection to it on which peer 1 neither reads nor obeys its grant.
fn start_node_with_raw_peer() -> (Vec<Node>, StreamOwned<ClientConnection, TcpStream>) {
    let mut nodes = start_nodes(1, |_, _, _| {});
    BulkShares::default().apply_to(&mut nodes[0].mesh, LINK_MBIT_S);
    let address = nodes[0].mesh.get_local_address().unwrap();
    let dialer = thread::spawn(move || connect_peer(address, Plane::Bulk, 1).0);
    poll_until(&mut nodes, |nodes| {
        nodes[0].mesh.is_connected(1) && dialer.is_finished()
    });
    (nodes, dialer.join().unwrap())
}

fn fill_send_queue(node: &mut Node) {
    while node.mesh.get_queued_bytes(1) < 64 * FRAME_BYTES {
        let frame = create_frame(0, FRAME_BYTES);
        node.mesh.send_frame(1, Priority::Live, frame).unwrap();
    }
}

#[test]
fn peers_and_clients_together_stay_below_the_link_rate() {
    let mut nodes = start_connected_nodes(2, |_, _, _| {});
    BulkShares::default().apply_to(&mut nodes[0].mesh, LINK_MBIT_S);
    let budget = nodes[0].usage_meter.get_link_budget().clone();
    let mut request = ClientRequest {
        direction: Direction::Egress,
        class: ClientClass::Payments,
        key: ClientKey {
            member: 0,
            credential: 0,
        },
        byte_count: FRAME_BYTES,
    };
    let (started_at, mut client_bytes) = (Instant::now(), 0);
    while client_bytes < 2 << 20 {
        fill_send_queue(&mut nodes[0]);
        while budget.try_charge_request(&mut request) {
            client_bytes += request.byte_count as u64;
        }
        for node in &mut nodes {
            node.mesh
                .poll_events(Duration::from_micros(100), &mut Vec::new());
        }
    }
    let peer_bytes = nodes[0].usage_meter.get_usage().sent_bytes[0];
    let rate = (peer_bytes + client_bytes) as f64 / started_at.elapsed().as_secs_f64();
    assert!(peer_bytes > client_bytes / 2, "peer_bytes is {peer_bytes}");
    assert!(rate < 0.9 * LINK_BYTES_PER_SECOND, "the rate is {rate}");
}

#[test]
fn peer_with_a_closed_window_can_release_only_one_chunk_at_once() {
    let (mut nodes, stream) = start_node_with_raw_peer();
    let (mut sent_bytes, mut progressed_at) = (0, Instant::now());
    poll_until(&mut nodes, |nodes| {
        fill_send_queue(&mut nodes[0]);
        let current_bytes = nodes[0].usage_meter.get_usage().sent_bytes[0];
        if std::mem::replace(&mut sent_bytes, current_bytes) != current_bytes {
            progressed_at = Instant::now();
        }
        sent_bytes > 0 && progressed_at.elapsed() > Duration::from_millis(300)
    });
    let arrived_bytes = rustix::io::ioctl_fionread(&stream.sock).unwrap();
    let waiting_bytes = sent_bytes.saturating_sub(arrived_bytes);
    assert!(waiting_bytes < 48 << 10, "waiting_bytes is {waiting_bytes}");
}

#[test]
fn peer_that_ignores_its_grant_is_read_below_the_link_rate() {
    let (mut nodes, mut stream) = start_node_with_raw_peer();
    let chunk = [
        &((FRAME_BYTES as u32) << 8).to_le_bytes()[..],
        &[0; FRAME_BYTES],
    ]
    .concat();
    let started_at = Instant::now();
    let sender = thread::spawn(move || while stream.write_all(&chunk).is_ok() {});
    let mut received_bytes = 0;
    poll_until(&mut nodes, |nodes| {
        nodes[0].events.clear();
        received_bytes = nodes[0].usage_meter.get_usage().received_bytes[0];
        received_bytes > 20 << 20
    });
    let rate = received_bytes as f64 / started_at.elapsed().as_secs_f64();
    assert!(rate < LINK_BYTES_PER_SECOND, "the rate is {rate}");
    drop(nodes);
    sender.join().unwrap();
}
