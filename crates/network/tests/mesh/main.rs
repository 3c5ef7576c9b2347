//! Meshes connected over loopback, driven from the test's thread.

mod barrier;
mod floods;
mod handshakes;
mod link_budget;
mod lost_packets;
mod pacing;
mod raw_peer;
mod repair_costs;
mod support;

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use vatrena_network::{
    Event, FilterOutput, Frame, FrameFilter, Link, LinkLayer, MAX_BULK_FRAME_BYTES, MeshConfig,
    MeshHooks, Plane, Priority, ReceiveLimit, SendError, Socket,
};
use vatrena_types::Digest;

use self::support::*;

#[test]
fn frames_of_every_size_arrive_intact_in_both_directions() {
    let mut nodes = start_connected_nodes(2, |_, _, _| {});
    let frames = [1, 100, 32_764, 32_765, MAX_BULK_FRAME_BYTES].map(|size| create_frame(0, size));
    for frame in &frames {
        nodes[0]
            .mesh
            .send_frame(1, Priority::Live, frame.clone())
            .unwrap();
        nodes[1]
            .mesh
            .send_frame(0, Priority::Repair, frame.clone())
            .unwrap();
    }
    poll_until(&mut nodes, |nodes| {
        nodes.iter().all(|node| node.events.len() > frames.len())
    });
    let expected = frames.map(|frame| frame.to_bytes());
    assert!(nodes[0].list_messages(1) == expected && nodes[1].list_messages(0) == expected);
    assert!(nodes[0].mesh.get_sent_bytes() > MAX_BULK_FRAME_BYTES as u64);
    assert_eq!(nodes[0].mesh.get_queued_bytes(1), 0);
}

#[test]
fn send_errors_name_the_cause() {
    let mut nodes =
        start_connected_nodes(2, |_, config, _| config.queue_capacity_bytes = [1000; 3]);
    let mut send = |peer, priority, size| {
        nodes[0]
            .mesh
            .send_frame(peer, priority, create_frame(0, size))
    };
    assert_eq!(send(2, Priority::Live, 1), Err(SendError::NotConnected));
    assert_eq!(
        send(1, Priority::Live, MAX_BULK_FRAME_BYTES + 1),
        Err(SendError::TooLarge)
    );
    assert_eq!(send(1, Priority::CatchUp, 2000), Ok(()));
    assert_eq!(send(1, Priority::CatchUp, 1), Err(SendError::QueueFull));
    assert_eq!(send(1, Priority::Live, 1), Ok(()));
}

#[test]
fn misconfigured_dialer_learns_the_cause() {
    type Misconfiguration = fn(&mut MeshConfig);
    let cases: [(Misconfiguration, &str); 4] = [
        (
            |config| config.chain_id = Digest([8; 32]),
            "genesis files differ",
        ),
        (
            |config| config.plane = Plane::Control,
            "addresses are swapped",
        ),
        (
            |config| config.identity = create_config(9, &[]).identity,
            "not among the peers",
        ),
        (
            |config| config.peers[0].key = create_key(9).get_public_key(),
            "not the expected",
        ),
    ];
    for (misconfigure, expected_text) in cases {
        let mut nodes = start_nodes(2, |index, config, _| {
            if index == 1 {
                misconfigure(config);
            }
        });
        poll_until(&mut nodes, |nodes| nodes[1].has_error(0, expected_text));
        assert!(nodes.iter().all(|node| node.events.is_empty()));
    }
}

#[test]
fn silent_and_malformed_dialers_are_closed() {
    let mut nodes = start_nodes(1, |_, config, _| {
        config.handshake_timeout = Duration::from_millis(100)
    });
    for request in [&[][..], &[0xff; 73]] {
        let mut stream = TcpStream::connect(nodes[0].mesh.get_local_address().unwrap()).unwrap();
        stream.write_all(request).unwrap();
        stream.set_nonblocking(true).unwrap();
        poll_until(&mut nodes, |_| matches!(stream.read(&mut [0; 16]), Ok(0)));
    }
    assert!(nodes[0].events.is_empty());
}

#[test]
fn dialer_resolves_a_host_name_and_reconnects() {
    let mut nodes = start_connected_nodes(2, |_, config, _| {
        let address = &mut config.peers[0].dial_address;
        *address = address
            .as_ref()
            .map(|address| address.replace("127.0.0.1", "localhost"));
    });
    nodes[0].mesh.disconnect_peer(1);
    poll_until(&mut nodes, |nodes| {
        nodes.iter().all(|node| node.events.len() == 3)
    });
    assert_eq!(
        nodes[1].events,
        [
            Event::Connected(0),
            Event::Disconnected(0),
            Event::Connected(0)
        ]
    );
}

#[test]
fn second_connection_is_refused_until_the_first_is_silent() {
    let mut nodes = start_connected_nodes(2, |_, config, _| {
        config.probe_interval = Duration::from_millis(10);
        config.replacement_silence = Duration::from_secs(1);
    });
    let twin = start_node(create_config(1, &nodes[..1]), MeshHooks::default());
    nodes.push(twin);
    poll_until(&mut nodes, |nodes| {
        nodes[2].has_error(0, "another live connection")
    });
    assert!(nodes[0].mesh.get_statistics(1).duplicate_count > 0);
    assert_eq!(nodes[0].events, [Event::Connected(1)]);

    let _paused_node = nodes.remove(1);
    poll_until(&mut nodes, |nodes| nodes[1].mesh.is_connected(0));
    assert_eq!(
        nodes[0].events,
        [
            Event::Connected(1),
            Event::Disconnected(1),
            Event::Connected(1)
        ]
    );
}

#[test]
fn oversized_frame_closes_the_connection() {
    let mut nodes =
        start_connected_nodes(2, |index, config, _| config.max_frame_bytes = 4096 + index);
    nodes[1]
        .mesh
        .send_frame(0, Priority::Live, create_frame(0, 4097))
        .unwrap();
    poll_until(&mut nodes, |nodes| {
        nodes[0].has_error(1, "4097 bytes exceeds the limit of 4096")
    });
}

#[test]
fn peer_that_stops_reading_is_disconnected() {
    let mut nodes = start_connected_nodes(2, |_, config, _| {
        config.write_stall_timeout = Some(Duration::from_millis(50));
    });
    nodes[1].mesh.set_receive_paused(0, true);
    let frame = create_frame(0, 1 << 20);
    poll_until(&mut nodes, |nodes| {
        let _ = nodes[0].mesh.send_frame(1, Priority::Live, frame.clone());
        nodes[0].has_error(1, "stayed full")
    });
    assert!(nodes[1].list_messages(0).is_empty());
}

#[test]
fn flush_closes_a_full_socket_and_spares_the_others() {
    let mut nodes = start_connected_nodes(3, |_, _, _| {});
    let frame = create_frame(0, 1 << 20);
    while nodes[0]
        .mesh
        .send_frame(1, Priority::Live, frame.clone())
        .is_ok()
    {}
    nodes[0]
        .mesh
        .send_frame(2, Priority::Live, create_frame(0, 10))
        .unwrap();
    nodes[0].mesh.flush_or_disconnect();
    assert!(nodes[0].has_error(1, "stayed full") && !nodes[0].mesh.is_connected(1));
    // The frame is in the kernel, so it arrives without another poll of its sender.
    poll_until(&mut nodes[2..], |nodes| {
        nodes[0].list_messages(0).len() == 1
    });
}

#[test]
fn probe_is_overdue_after_silence_and_without_a_connection() {
    let start = Instant::now();
    let nodes = start_connected_nodes(2, |_, _, _| {});
    let is_overdue = |peer, time| {
        nodes[0]
            .mesh
            .is_probe_overdue(peer, time, Duration::from_millis(100))
    };
    assert!(!is_overdue(1, start));
    assert!(is_overdue(1, Instant::now() + Duration::from_secs(3)));
    assert!(is_overdue(2, start));
}

#[test]
fn lazy_frame_waits_for_other_output_or_its_deadline() {
    let mut nodes = start_connected_nodes(2, |_, config, _| config.probe_interval = TEST_TIMEOUT);
    poll_for(&mut nodes, Duration::from_millis(50));
    let (frame, far_deadline) = (create_frame(0, 10), Instant::now() + 2 * TEST_TIMEOUT);
    nodes[0]
        .mesh
        .send_lazily(1, Priority::Live, frame.clone(), far_deadline)
        .unwrap();
    poll_for(&mut nodes, Duration::from_millis(120));
    assert!(nodes[1].list_messages(0).is_empty());
    nodes[0]
        .mesh
        .send_frame(1, Priority::Live, frame.clone())
        .unwrap();
    poll_until(&mut nodes, |nodes| nodes[1].list_messages(0).len() == 2);

    let near_deadline = Instant::now() + Duration::from_millis(20);
    nodes[0]
        .mesh
        .send_lazily(1, Priority::Live, frame, near_deadline)
        .unwrap();
    poll_until(&mut nodes, |nodes| nodes[1].list_messages(0).len() == 3);
    assert!(Instant::now() >= near_deadline);
}

#[test]
fn burst_of_wake_ups_is_paced_but_a_barrier_is_not() {
    let interval = Duration::from_secs(2);
    let mut config = create_config(0, &[]);
    config.wake_interval = interval;
    let Node { mesh, events, .. } = &mut start_node(config, MeshHooks::default());
    // The first poll finds the maintenance due, and does not wait.
    mesh.poll_events(Duration::ZERO, events);
    let start = Instant::now();
    mesh.get_waker().wake();
    mesh.poll_events(TEST_TIMEOUT, events);
    let id = mesh.begin_barrier();
    mesh.poll_events(TEST_TIMEOUT, events);
    assert_eq!(*events, [Event::BarrierPassed(id)]);
    assert!(start.elapsed() < interval);
    let mut poll_count = 0;
    while start.elapsed() < interval {
        mesh.get_waker().wake();
        mesh.poll_events(TEST_TIMEOUT, events);
        poll_count += 1;
    }
    assert!(poll_count < 50, "{poll_count} polls");
}

#[test]
fn flooding_peer_does_not_delay_another() {
    let mut nodes = start_connected_nodes(3, |_, config, _| {
        (config.turn_budget_bytes, config.poll_budget_bytes) = (4 << 10, 16 << 10)
    });
    for (sender, frame_count) in [(1, 2000), (2, 1)] {
        for _ in 0..frame_count {
            nodes[sender]
                .mesh
                .send_frame(0, Priority::Live, create_frame(0, 10))
                .unwrap();
        }
        nodes[sender].mesh.flush_frames();
    }
    poll_until(&mut nodes, |nodes| !nodes[0].list_messages(2).is_empty());
    assert!(nodes[0].list_messages(1).len() < 1000);
    poll_until(&mut nodes, |nodes| nodes[0].list_messages(1).len() == 2000);
}

#[test]
fn receive_limit_delays_frames_and_loses_none() {
    let mut nodes = start_connected_nodes(2, |_, _, _| {});
    let start = Instant::now();
    let limit = ReceiveLimit {
        bytes_per_second: 500_000,
        burst_bytes: 1000,
        handling_cost_bytes: 0,
    };
    nodes[1].mesh.set_receive_limit(0, Some(limit));
    for _ in 0..100 {
        nodes[0]
            .mesh
            .send_frame(1, Priority::Live, create_frame(0, 1000))
            .unwrap();
    }
    poll_until(&mut nodes, |nodes| nodes[1].list_messages(0).len() == 100);
    assert!(start.elapsed() >= Duration::from_millis(190));
}

#[test]
fn handling_cost_limits_the_rate_of_small_frames() {
    let mut nodes = start_connected_nodes(2, |_, _, _| {});
    let start = Instant::now();
    let limit = ReceiveLimit {
        bytes_per_second: 10_000_000,
        burst_bytes: 1000,
        handling_cost_bytes: 20_000,
    };
    nodes[1].mesh.set_receive_limit(0, Some(limit));
    for _ in 0..100 {
        let frame = create_frame(0, 8);
        nodes[0].mesh.send_frame(1, Priority::Live, frame).unwrap();
    }
    poll_until(&mut nodes, |nodes| nodes[1].list_messages(0).len() == 100);
    assert!(start.elapsed() >= Duration::from_millis(190));
}

#[test]
fn pacing_limits_the_rate_and_serves_live_frames_first() {
    let mut nodes = start_connected_nodes(3, |_, _, _| {});
    let start = Instant::now();
    nodes[0].mesh.set_egress_rates([Some(8 << 20), None, None]);
    nodes[0]
        .mesh
        .send_frame(1, Priority::CatchUp, create_frame(2, 1 << 20))
        .unwrap();
    nodes[0]
        .mesh
        .send_frame(2, Priority::Live, create_frame(0, 1 << 20))
        .unwrap();
    poll_until(&mut nodes, |nodes| {
        nodes[0].mesh.get_queued_bytes_at(1, Priority::CatchUp) < 1 << 20
    });
    assert_eq!(nodes[0].mesh.get_queued_bytes(2), 0);
    poll_until(&mut nodes, |nodes| {
        nodes[1..]
            .iter()
            .all(|node| node.list_messages(0).len() == 1)
    });
    assert!(start.elapsed() >= Duration::from_millis(220));
}

#[test]
fn grants_limit_the_sum_of_all_senders() {
    let mut nodes = start_nodes(3, |_, _, _| {});
    nodes[0].mesh.set_ingress_rates([Some(8 << 20), None, None]);
    wait_until_connected(&mut nodes);
    let start = Instant::now();
    for sender in [1, 2] {
        nodes[sender]
            .mesh
            .send_frame(0, Priority::CatchUp, create_frame(2, 2 << 20))
            .unwrap();
    }
    poll_until(&mut nodes, |nodes| {
        [1, 2]
            .iter()
            .all(|&sender| nodes[0].list_messages(sender).len() == 1)
    });
    assert!(start.elapsed() >= Duration::from_millis(350));
}

#[test]
fn one_way_delay_is_measured_across_unrelated_clocks() {
    let mut nodes =
        start_connected_nodes(2, |_, _, _| std::thread::sleep(Duration::from_millis(100)));
    let round_trip = nodes[1].mesh.get_round_trip(0).unwrap();
    let (sent_at, expected) = (Instant::now(), Duration::from_secs(5));
    let timestamp_us = nodes[0].mesh.get_timestamp_us(sent_at);
    let delay = nodes[1]
        .mesh
        .get_one_way_delay(0, timestamp_us, sent_at + expected)
        .unwrap();
    assert!(delay.abs_diff(expected) <= round_trip / 2 + Duration::from_millis(1));
    nodes[0].mesh.get_waker().wake();
    nodes[0].mesh.poll_events(TEST_TIMEOUT, &mut Vec::new());
}

/// A link that blocks writes while the flag is set.
#[derive(Clone, Default)]
struct Partition(Arc<AtomicBool>);

impl LinkLayer for Partition {
    fn open_link(&mut self, _now: Instant, _plane: Plane, _peer: usize) -> Option<Box<dyn Link>> {
        Some(Box::new(self.clone()))
    }
}

impl Link for Partition {
    fn write(
        &mut self,
        _: Instant,
        socket: &mut Socket,
        buffers: &[IoSlice<'_>],
    ) -> io::Result<usize> {
        match self.0.load(Ordering::Relaxed) {
            true => Err(ErrorKind::WouldBlock.into()),
            false => socket.write_vectored(buffers),
        }
    }
}

#[test]
fn partitioned_peer_times_out_and_reconnects() {
    let partition = Partition::default();
    let mut nodes = start_connected_nodes(2, |index, config, hooks| {
        if index == 0 {
            config.probe_interval = Duration::from_millis(10);
            hooks.link_layer = Some(Box::new(partition.clone()));
        } else {
            config.idle_timeout = Duration::from_millis(300);
        }
    });
    partition.0.store(true, Ordering::Relaxed);
    poll_until(&mut nodes, |nodes| {
        nodes[1].has_error(0, "nothing received")
    });
    partition.0.store(false, Ordering::Relaxed);
    poll_until(&mut nodes, |nodes| {
        nodes
            .iter()
            .zip([1, 0])
            .all(|(node, peer)| node.mesh.is_connected(peer))
    });
}

/// Sends each outbound frame twice, the second time from its timer.
struct Repeater(Option<(Instant, usize, Frame)>);

impl FrameFilter for Repeater {
    fn filter_outbound(
        &mut self,
        now: Instant,
        peer: usize,
        priority: Priority,
        frame: Frame,
        output: &mut FilterOutput,
    ) {
        self.0 = Some((now + Duration::from_millis(5), peer, frame.clone()));
        output.send_frame(peer, priority, frame);
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        self.0.as_ref().map(|(deadline, ..)| *deadline)
    }

    fn handle_timeout(&mut self, _now: Instant, output: &mut FilterOutput) {
        let (_, peer, frame) = self.0.take().unwrap();
        output.send_frame(peer, Priority::Live, frame);
    }
}

#[test]
fn frame_filter_injects_frames() {
    let mut nodes = start_connected_nodes(2, |_, _, hooks| {
        hooks.frame_filter = Some(Box::new(Repeater(None)))
    });
    nodes[0]
        .mesh
        .send_frame(1, Priority::Live, create_frame(0, 10))
        .unwrap();
    poll_until(&mut nodes, |nodes| nodes[1].list_messages(0).len() == 2);
}
