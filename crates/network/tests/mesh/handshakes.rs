//! The limits on handshakes and reconnections.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};
use vatrena_network::{Challenge, Event, MeshHooks, Plane};
use vatrena_types::Digest;

use crate::raw_peer::{connect_peer, create_dialer, take_records};
use crate::support::*;

/// Returns the preface and ClientHello that anyone can send in the name of peer 1.
fn create_stranger_hello(extra_name_count: usize) -> Vec<u8> {
    let (preface, mut tls) = create_dialer(Plane::Bulk, 1, 9, extra_name_count);
    [preface, take_records(&mut tls)].concat()
}

/// Connects from another loopback address than the members'.
fn connect_stranger(node: &Node, request: &[u8]) -> TcpStream {
    connect_from([127, 0, 0, 2], node, request)
}

fn connect_from(source: [u8; 4], node: &Node, request: &[u8]) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((source, 0)).into()).unwrap();
    socket
        .connect(&node.mesh.get_local_address().unwrap().into())
        .unwrap();
    let mut stream = TcpStream::from(socket);
    stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    stream.write_all(request).unwrap();
    stream
}

/// Returns the count of bytes that the stream delivers before it ends.
fn read_until_closed(stream: &mut TcpStream) -> usize {
    let mut response = Vec::new();
    if let Err(error) = stream.read_to_end(&mut response) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
    response.len()
}

#[test]
fn simultaneous_client_hellos_cost_the_thread_of_the_mesh_nothing() {
    let mut nodes = start_nodes(1, |_, _, _| {});
    let hello = create_stranger_hello(0);
    let (prefix, last_byte) = hello.split_at(hello.len() - 1);
    let mut streams: Vec<_> = (0..250)
        .map(|_| connect_stranger(&nodes[0], prefix))
        .collect();
    for stream in &mut streams {
        stream.write_all(last_byte).unwrap();
    }
    // Every ServerHello arrives although the mesh has never been polled.
    for stream in &mut streams {
        stream.read_exact(&mut [0; 100]).unwrap();
    }
    let started_at = get_thread_cpu_time();
    nodes[0].mesh.poll_events(Duration::ZERO, &mut Vec::new());
    assert!(get_thread_cpu_time() - started_at < Duration::from_millis(10));
}

#[test]
fn long_client_hello_gets_no_answer() {
    let nodes = start_nodes(1, |_, config, _| {
        config.handshake_timeout = 2 * TEST_TIMEOUT
    });
    let mut stream = connect_stranger(&nodes[0], &create_stranger_hello(6_000));
    assert!(read_until_closed(&mut stream) <= 1);
}

#[test]
fn handshake_timeout_follows_a_reconfiguration() {
    let mut nodes = start_nodes(1, |_, config, _| {
        config.handshake_timeout = 2 * TEST_TIMEOUT
    });
    let mut config = create_config(0, &[]);
    config.handshake_timeout = Duration::from_millis(100);
    nodes[0].mesh.reconfigure(config).unwrap();
    let (preface, _) = create_dialer(Plane::Bulk, 1, 1, 0);
    read_until_closed(&mut connect_stranger(&nodes[0], &preface));
}

#[test]
fn strangers_evict_only_their_own_handshakes() {
    let mut nodes = start_nodes(1, |_, config, _| {
        config.handshake_timeout = 2 * TEST_TIMEOUT
    });
    let (preface, mut tls) = create_dialer(Plane::Bulk, 1, 1, 0);
    let mut member = TcpStream::connect(nodes[0].mesh.get_local_address().unwrap()).unwrap();
    member.write_all(&preface).unwrap();
    member.read_exact(&mut [0]).unwrap();

    let mut strangers: Vec<_> = (0..300)
        .map(|_| connect_stranger(&nodes[0], &preface))
        .collect();
    for stream in &mut strangers[..40] {
        read_until_closed(stream);
    }
    tls.complete_io(&mut member).unwrap();
    nodes.push(start_node(create_config(2, &nodes), MeshHooks::default()));
    poll_until(&mut nodes, |nodes| {
        nodes[0].mesh.is_connected(1) && nodes[0].mesh.is_connected(2)
    });
}

/// Asserts that the first handshake of peer 1, which publishes `published_address`, outlasts 300 from
/// the addresses that `get_source` returns.
fn assert_handshake_survives(published_address: &str, get_source: impl Fn(u16) -> [u8; 4]) {
    let mut nodes = start_nodes(1, |_, config, _| {
        config.handshake_timeout = 2 * TEST_TIMEOUT;
        config.published_addresses = vec![(1, published_address.to_owned())];
    });
    let (preface, mut tls) = create_dialer(Plane::Bulk, 1, 1, 0);
    let mut member = connect_from([127, 0, 0, 1], &nodes[0], &preface);
    member.read_exact(&mut [0]).unwrap();
    let connect = |index| {
        let mut stream = connect_from(get_source(index), &nodes[0], &preface);
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let _strangers: Vec<_> = (0..300).map(connect).collect();
    let result = tls.complete_io(&mut member);
    assert!(result.is_ok(), "the member was evicted: {result:?}");
    poll_until(&mut nodes, |nodes| nodes[0].mesh.is_connected(1));
}

fn get_distinct_source(index: u16) -> [u8; 4] {
    let [high, low] = index.to_be_bytes();
    [127, 1, high, low]
}

#[test]
fn published_address_outranks_strangers_before_its_first_connection() {
    assert_handshake_survives("127.0.0.1:1", get_distinct_source);
}

const PREFACE_BYTES: usize = 73;
const PROTOCOL_NAME_BYTES: usize = 41;

/// Reads the preface and the record of the ClientHello.
fn read_first_flight(stream: &mut TcpStream) -> Vec<u8> {
    let mut flight = vec![0; PREFACE_BYTES + 5];
    stream.read_exact(&mut flight).unwrap();
    let record_bytes = u16::from_be_bytes(*flight.last_chunk().unwrap());
    (stream.take(record_bytes.into()).read_to_end(&mut flight)).unwrap();
    flight
}

/// Raises the serial number of the dial proof, which is the ALPN name after the protocol name.
fn forge_serial_number(flight: &[u8], increment: u16) -> Vec<u8> {
    let name_offset = memchr::memmem::rfind(flight, &flight[..PROTOCOL_NAME_BYTES]).unwrap();
    let mut forged = flight.to_vec();
    let field = (forged[name_offset + PROTOCOL_NAME_BYTES + 1..].first_chunk_mut()).unwrap();
    *field = (u64::from_le_bytes(*field).wrapping_add(increment.into())).to_le_bytes();
    forged
}

/// Holds the first handshake of node 1 in a proxy while 300 strangers connect from the addresses that
/// `get_source` returns. They replay its first flight, half of them with a higher serial number.
fn assert_proven_handshake_survives(get_source: impl Fn(u16) -> [u8; 4]) {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut nodes = start_nodes(2, |index, config, _| {
        config.handshake_timeout = 2 * TEST_TIMEOUT;
        if index == 1 {
            config.peers[0].dial_address = Some(proxy.local_addr().unwrap().to_string());
        }
    });
    let (mut dialer, _) = proxy.accept().unwrap();
    let flight = read_first_flight(&mut dialer);
    let connect = |source, flight: &[u8]| {
        let stream = connect_from(source, &nodes[0], flight);
        // The second byte is that of the ServerHello.
        while stream.peek(&mut [0; 2]).unwrap() < 2 {
            std::thread::yield_now();
        }
        stream
    };
    let mut member = connect([127, 0, 0, 1], &flight);
    let _strangers: Vec<_> = (0..300)
        .map(|index| {
            connect(
                get_source(index),
                &forge_serial_number(&flight, index % 2 * index),
            )
        })
        .collect();
    let (mut dialer_input, mut member_output) =
        (dialer.try_clone().unwrap(), member.try_clone().unwrap());
    std::thread::spawn(move || std::io::copy(&mut dialer_input, &mut member_output));
    let forwarder = std::thread::spawn(move || std::io::copy(&mut member, &mut dialer));
    poll_until(&mut nodes, |nodes| {
        nodes[0].mesh.is_connected(1) || forwarder.is_finished()
    });
    assert!(nodes[0].mesh.is_connected(1), "the member was evicted");
}

#[test]
fn strangers_at_the_address_of_a_member_do_not_evict_its_handshake() {
    assert_proven_handshake_survives(|_| [127, 0, 0, 1]);
}

#[test]
fn strangers_at_many_addresses_do_not_evict_a_handshake_from_an_unpublished_one() {
    assert_proven_handshake_survives(get_distinct_source);
}

/// Asserts the limit of 4 connections at once and 1 a second.
fn assert_connection_limit(node: &Node, peer: usize, started_at: Instant) {
    let connection_count = node.mesh.get_statistics(peer).connection_count;
    assert!(connection_count <= 4 + started_at.elapsed().as_secs());
}

#[test]
fn acceptor_refuses_a_member_that_reconnects_too_often() {
    let started_at = Instant::now();
    let mut nodes = start_nodes(1, |_, config, _| {
        config.replacement_silence = Duration::ZERO
    });
    let address = nodes[0].mesh.get_local_address().unwrap();
    let dialer =
        std::thread::spawn(move || (0..200).any(|_| connect_peer(address, Plane::Bulk, 1).1 == 7));
    poll_until(&mut nodes, |_| dialer.is_finished());
    assert!(dialer.join().unwrap());
    assert_connection_limit(&nodes[0], 1, started_at);
}

#[test]
fn dialer_slows_down_when_the_acceptor_closes_every_connection() {
    let started_at = Instant::now();
    let mut nodes = start_nodes(2, |_, _, _| {});
    poll_until(&mut nodes, |nodes| {
        nodes[0].mesh.disconnect_peer(1);
        let events = nodes[1].events.iter();
        events
            .filter(|event| **event == Event::Connected(0))
            .count()
            == 5
    });
    assert_connection_limit(&nodes[1], 0, started_at);
}

fn fetch_response(node: &Node, challenge: &Challenge) -> Vec<u8> {
    let mut response = Vec::new();
    let mut stream = connect_stranger(node, challenge.get_request());
    stream.read_to_end(&mut response).unwrap();
    response
}

#[test]
fn response_to_a_challenge_proves_the_key_the_plane_the_chain_and_the_nonce() {
    let nodes = start_nodes(1, |_, _, _| {});
    let chain_id = create_config(0, &[]).chain_id;
    let [key, other_key] = [0, 1].map(|index| create_key(index).get_public_key());
    let challenge = Challenge::new(Plane::Bulk, chain_id, [1; 16]);
    let response = fetch_response(&nodes[0], &challenge);
    assert!(challenge.verify_response(&key, &response));
    assert!(!challenge.verify_response(&other_key, &response));
    let later_challenge = Challenge::new(Plane::Bulk, chain_id, [2; 16]);
    assert!(!later_challenge.verify_response(&key, &response));
    for (plane, chain_id) in [
        (Plane::Control, chain_id),
        (Plane::Bulk, Digest([0xab; 32])),
    ] {
        let challenge = Challenge::new(plane, chain_id, [1; 16]);
        for response in [&response, &fetch_response(&nodes[0], &challenge)] {
            assert!(!challenge.verify_response(&key, response));
        }
    }
}

#[test]
fn challenges_have_the_rate_limit_of_handshakes_and_never_reach_the_mesh() {
    let mut nodes = start_nodes(1, |_, _, _| {});
    let challenge = Challenge::new(Plane::Bulk, create_config(0, &[]).chain_id, [1; 16]);
    let started_at = Instant::now();
    // The limit is a burst of 64, and 500 a second.
    for _ in 0..64 + 260 {
        assert_eq!(
            fetch_response(&nodes[0], &challenge).len(),
            Challenge::RESPONSE_BYTES
        );
    }
    assert!(started_at.elapsed() >= Duration::from_millis(500));
    let mut events = Vec::new();
    nodes[0].mesh.poll_events(Duration::ZERO, &mut events);
    assert!(events.is_empty());
}

#[test]
fn peers_select_their_highest_common_transport_version() {
    let ranges = [1..=3, 1..=2, 2..=4];
    let mut nodes = start_nodes(3, |index, config, _| {
        config.transport_versions = ranges[index].clone()
    });
    wait_until_connected(&mut nodes);
    for (first, second, expected) in [(0, 1, 2), (0, 2, 3), (1, 2, 2)] {
        for (node, peer) in [(first, second), (second, first)] {
            assert_eq!(
                nodes[node].mesh.get_statistics(peer).transport_version,
                Some(expected)
            );
        }
    }
}

#[test]
fn peers_without_a_common_transport_version_name_the_cause() {
    let ranges = [1..=1, 2..=3];
    let mut nodes = start_nodes(2, |index, config, _| {
        config.transport_versions = ranges[index].clone()
    });
    poll_until(&mut nodes, |nodes| {
        nodes[1].has_error(0, "no common transport version")
    });
    assert!(!nodes[0].mesh.is_connected(1));
}

#[test]
fn preface_of_release_0_5_0_is_refused_for_its_version() {
    let nodes = start_nodes(1, |_, _, _| {});
    let (mut preface, _) = create_dialer(Plane::Bulk, 1, 1, 0);
    preface[b"VATRENA".len()] = 4;
    let mut verdict = [0];
    connect_stranger(&nodes[0], &preface)
        .read_exact(&mut verdict)
        .unwrap();
    assert_eq!(verdict, [2]);
}

#[test]
fn new_mesh_soon_dials_again_a_peer_that_is_still_in_the_previous_epoch() {
    const UNKNOWN_KEY: u8 = 5;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut config = create_config(1, &[]);
    config.peers[0].dial_address = Some(listener.local_addr().unwrap().to_string());
    let started_at = Instant::now();
    let _node = start_node(config, MeshHooks::default());
    let refuse_dial = |_| {
        let (mut stream, _) = listener.accept().unwrap();
        stream.write_all(&[UNKNOWN_KEY]).unwrap();
        stream
    };
    let _streams = Vec::from_iter((0..5).map(refuse_dial));
    // The delay after any other rejection is 1 s.
    assert!(started_at.elapsed() < Duration::from_secs(4));
}
