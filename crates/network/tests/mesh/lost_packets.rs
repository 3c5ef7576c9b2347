//! Control connections whose TCP segments are lost, and the datagrams that repair them.

use std::io::{self, Read};
use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use socket2::{Domain, SockFilter, Type};
use vatrena_network::{Event, Link, LinkLayer, Plane, Priority, Socket, TRANSPORT_VERSION};

use crate::support::{Node, create_frame, poll_for, poll_until, start_connected_nodes};

/// Δ. It is long, so that a loaded machine does not miss the repetitions.
const REPAIR_DURATION: Duration = Duration::from_secs(1);

/// Has a duplicate of the descriptor of node 0's connection.
#[derive(Clone, Default)]
struct SocketCapture(Arc<Mutex<Option<socket2::Socket>>>);

impl LinkLayer for SocketCapture {
    fn open_link(&mut self, _: Instant, _: Plane, _: usize) -> Option<Box<dyn Link>> {
        Some(Box::new(self.clone()))
    }
}

impl Link for SocketCapture {
    fn read(&mut self, _: Instant, socket: &mut Socket, buffer: &mut [u8]) -> io::Result<usize> {
        let duplicate_socket = || socket.as_fd().try_clone_to_owned().unwrap().into();
        self.0.lock().unwrap().get_or_insert_with(duplicate_socket);
        socket.read(buffer)
    }
}

/// Returns two connected nodes, and the TCP socket of node 0, which has at most `max_version`.
fn start_pair(max_version: u8) -> (Vec<Node>, socket2::Socket) {
    let capture = SocketCapture::default();
    let nodes = start_connected_nodes(2, |index, config, hooks| {
        (config.plane, config.repair_duration) = (Plane::Control, Some(REPAIR_DURATION));
        if index == 0 {
            config.transport_versions = 2..=max_version;
            hooks.link_layer = Some(Box::new(capture.clone()));
        }
    });
    let socket = capture.0.lock().unwrap().take().unwrap();
    (nodes, socket)
}

/// Makes the kernel drop every segment that arrives for `socket`.
fn drop_segments(socket: &socket2::Socket) {
    let accept_no_bytes = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    socket.attach_filter(&[accept_no_bytes]).unwrap();
}

/// Queues frames of `sizes` from node 1 to node 0, and appends them to `messages`.
fn send_frames(nodes: &mut [Node], sizes: &[usize], messages: &mut Vec<Bytes>) {
    for &size_bytes in sizes {
        let frame = create_frame(messages.len() as u8, size_bytes);
        messages.push(frame.to_bytes());
        nodes[1].mesh.send_frame(0, Priority::Live, frame).unwrap();
        nodes[1].mesh.flush_frames();
    }
}

fn wait_for_messages(nodes: &mut [Node], expected: &[Bytes]) {
    poll_until(nodes, |nodes| {
        nodes[0].list_messages(1).len() >= expected.len()
    });
    assert_eq!(nodes[0].list_messages(1), expected);
    assert!(!nodes[0].events.contains(&Event::Disconnected(1)));
}

#[test]
fn frames_in_lost_segments_arrive_once_and_in_order() {
    let ((mut nodes, socket), mut messages) = (start_pair(TRANSPORT_VERSION), Vec::new());
    for _ in 0..2 {
        drop_segments(&socket);
        send_frames(&mut nodes, &[100, 20_000, 1], &mut messages);
        wait_for_messages(&mut nodes, &messages);
        // TCP now delivers the same bytes, followed by a frame that no datagram can precede.
        socket.detach_filter().unwrap();
        send_frames(&mut nodes, &[300_000], &mut messages);
        wait_for_messages(&mut nodes, &messages);
    }
    assert!(nodes[0].mesh.read_packet_counts().useful_datagram_count >= 2);
    poll_until(&mut nodes, |nodes| nodes[1].mesh.get_loss_permille(0) > 0);
}

#[test]
fn peer_of_transport_version_2_gets_no_datagram() {
    let ((mut nodes, socket), mut messages) = (start_pair(2), Vec::new());
    drop_segments(&socket);
    send_frames(&mut nodes, &[100], &mut messages);
    poll_for(&mut nodes, REPAIR_DURATION / 2);
    assert_eq!(nodes[1].mesh.read_packet_counts().datagram_count, 0);
    assert!(nodes[0].list_messages(1).is_empty());
    socket.detach_filter().unwrap();
    wait_for_messages(&mut nodes, &messages);
}

#[test]
fn forged_datagrams_change_nothing() {
    let ((mut nodes, socket), mut messages) = (start_pair(TRANSPORT_VERSION), Vec::new());
    let forger = socket2::Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
    forger.set_reuse_address(true).unwrap();
    forger.bind(&socket.peer_addr().unwrap()).unwrap();
    forger.connect(&socket.local_addr().unwrap()).unwrap();
    let forger = UdpSocket::from(forger);
    for size_bytes in [0, 7, 39, 40, 41, 1_000, 60_000] {
        let mut datagram = vec![0; size_bytes];
        let offset = nodes[0].mesh.get_statistics(1).received_bytes.to_le_bytes();
        datagram
            .iter_mut()
            .zip(offset)
            .for_each(|(byte, value)| *byte = value);
        forger.send(&datagram).unwrap();
        poll_for(&mut nodes, Duration::from_millis(5));
        send_frames(&mut nodes, &[100], &mut messages);
        wait_for_messages(&mut nodes, &messages);
    }
}

#[test]
fn reading_short_segments_sends_no_acknowledgement() {
    const ROUND_COUNT: u64 = 50;
    let ((mut nodes, _), mut messages) = (start_pair(TRANSPORT_VERSION), Vec::new());
    // The kernel acknowledges the first segments of a connection at once, and any segment after 40 ms.
    let mut silent_round_count = 0;
    poll_until(&mut nodes, |nodes| {
        nodes[0]
            .mesh
            .send_frame(1, Priority::Live, create_frame(0, 100))
            .unwrap();
        nodes[0].mesh.flush_frames();
        let previous_count = nodes[0].mesh.read_packet_counts().ack_segment_count;
        send_frames(nodes, &[100, 120], &mut messages);
        wait_for_messages(nodes, &messages);
        let count = nodes[0].mesh.read_packet_counts().ack_segment_count;
        silent_round_count += u64::from(count == previous_count);
        silent_round_count == ROUND_COUNT
    });
}
