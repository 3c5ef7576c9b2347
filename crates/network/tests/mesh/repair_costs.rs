//! The bounds on what datagrams and delayed acknowledgements cost.

use std::io::Write;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use aws_lc_rs::hmac;
use socket2::{Domain, SockFilter, SockRef, Type};
use vatrena_network::{MeshHooks, Plane, Priority};

use crate::raw_peer::{connect_peer, take_records};
use crate::support::{
    Node, create_config, create_frame, poll_for, poll_until, start_connected_nodes, start_node,
};

const DELTA: Duration = Duration::from_millis(100);

/// Returns node 0, and the TLS session and both sockets of peer 1.
fn start_with_raw_peer() -> (
    Vec<Node>,
    rustls::ClientConnection,
    std::net::TcpStream,
    UdpSocket,
) {
    let mut config = create_config(0, &[]);
    (config.plane, config.repair_duration) = (Plane::Control, Some(DELTA));
    let mut nodes = vec![start_node(config, MeshHooks::default())];
    let address = nodes[0].mesh.get_local_address().unwrap();
    let dialer = std::thread::spawn(move || connect_peer(address, Plane::Control, 1).0);
    poll_until(&mut nodes, |_| dialer.is_finished());
    let (tls, stream) = dialer.join().unwrap().into_parts();
    let socket = socket2::Socket::new(Domain::IPV4, Type::DGRAM.nonblocking(), None).unwrap();
    socket.set_recv_buffer_size(4 << 20).unwrap();
    socket.bind(&stream.local_addr().unwrap().into()).unwrap();
    socket.connect(&address.into()).unwrap();
    (nodes, tls, stream, socket.into())
}

fn encrypt_empty_frames(tls: &mut rustls::ClientConnection, frame_count: usize) -> Vec<u8> {
    tls.writer().write_all(&vec![0; 4 * frame_count]).unwrap();
    take_records(tls)
}

/// Returns a datagram of peer 1 that continues its stream with `frame_count` frames, and its TLS records.
fn create_datagram(
    node: &Node,
    tls: &mut rustls::ClientConnection,
    frame_count: usize,
) -> (Vec<u8>, Vec<u8>) {
    let records = encrypt_empty_frames(tls, frame_count);
    let secret =
        (tls.export_keying_material([0; 64], b"EXPERIMENTAL vatrena/3/repair", None)).unwrap();
    let offset = node.mesh.get_statistics(1).received_bytes;
    let mut datagram = [&offset.to_le_bytes()[..], &records].concat();
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &secret[32..]), &datagram);
    datagram.extend(tag.as_ref());
    (datagram, records)
}

#[test]
fn segments_that_repeat_a_datagram_are_charged_to_the_limit_on_datagrams() {
    const FRAME_COUNT: usize = 1_500;
    let (mut nodes, mut tls, mut stream, socket) = start_with_raw_peer();
    let (datagram, records) = create_datagram(&nodes[0], &mut tls, FRAME_COUNT);
    socket.send(&datagram).unwrap();
    poll_until(&mut nodes, |nodes| {
        nodes[0].list_messages(1).len() == FRAME_COUNT
    });
    // The limit covers a burst of 64 reads, and 1,024 a second. A segment may still be in transit when it is read.
    let (started_at, read_count) = (Instant::now(), records.len() as u32 / 2);
    for byte in records {
        stream.write_all(&[byte]).unwrap();
        // The frame carries the acknowledgement, without which the next bytes would share a segment.
        let node = &mut nodes[0];
        (node.mesh.send_frame(1, Priority::Live, create_frame(0, 1))).unwrap();
        node.mesh.poll_events(Duration::ZERO, &mut node.events);
    }
    let (datagram, _) = create_datagram(&nodes[0], &mut tls, 1);
    poll_until(&mut nodes, |nodes| {
        socket.send(&datagram).unwrap();
        nodes[0].list_messages(1).len() > FRAME_COUNT
    });
    let elapsed = started_at.elapsed();
    assert!(
        elapsed > (read_count - 64) * Duration::from_secs(1) / 1_024,
        "{elapsed:?}"
    );
}

#[test]
fn peer_that_withholds_acknowledgements_gets_a_limited_rate_of_datagrams() {
    let (mut nodes, _tls, stream, socket) = start_with_raw_peer();
    let accept_no_bytes = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    SockRef::from(&stream)
        .attach_filter(&[accept_no_bytes])
        .unwrap();
    let (started_at, mut buffer, mut datagram_bytes) = (Instant::now(), vec![0; 1 << 16], 0);
    for _ in 0..100 {
        (nodes[0]
            .mesh
            .send_frame(1, Priority::Live, create_frame(0, 3_000)))
        .unwrap();
        poll_for(&mut nodes, Duration::from_millis(4));
        datagram_bytes += std::iter::from_fn(|| socket.recv(&mut buffer).ok()).sum::<usize>();
    }
    // The burst and the rate, and the datagrams' own bytes.
    let max_bytes = (1.0 + started_at.elapsed().as_secs_f64()) * 1.05 * f64::from(128 << 10);
    assert!(
        (1.0..max_bytes).contains(&(datagram_bytes as f64)),
        "{datagram_bytes}"
    );
}

/// Otherwise the sender's congestion window would close until the delayed acknowledgement.
#[test]
fn every_fourth_short_segment_in_one_direction_is_acknowledged() {
    let mut nodes = start_connected_nodes(2, |_, config, _| config.plane = Plane::Control);
    let deliver_frame = |nodes: &mut [Node], sender: usize, size_bytes| {
        let (receiver, frame) = (1 - sender, create_frame(0, size_bytes));
        let count = nodes[receiver].list_messages(sender).len();
        (nodes[sender]
            .mesh
            .send_frame(receiver, Priority::Live, frame))
        .unwrap();
        nodes[sender].mesh.flush_frames();
        poll_until(nodes, |nodes| {
            nodes[receiver].list_messages(sender).len() > count
        });
    };
    // The answers make the kernel of node 0 delay its acknowledgements.
    for sender in [1, 0].repeat(20) {
        deliver_frame(&mut nodes, sender, 3_200);
    }
    let count_segments = |node: &mut Node| {
        let counts = node.mesh.read_packet_counts();
        counts.ack_segment_count + counts.data_segment_count
    };
    for _ in 0..5 {
        let previous_count = count_segments(&mut nodes[0]);
        (0..4).for_each(|_| deliver_frame(&mut nodes, 1, 130));
        assert!(count_segments(&mut nodes[0]) > previous_count);
    }
}
