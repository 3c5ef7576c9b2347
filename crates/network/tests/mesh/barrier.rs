//! Barriers, receive budgets across own stalls, and interruptions of the input.

use std::io::Write;
use std::thread::sleep;
use std::time::{Duration, Instant};

use vatrena_network::{Event, MeshConfig, Plane, Priority, ReceiveLimit, SendWindow};
use vatrena_types::Digest;

use crate::raw_peer::connect_peer;
use crate::support::*;

const FRAME_BYTES: usize = 88;

/// Starts control meshes whose polls handle a few frames each.
fn start_control_nodes(configure: impl Fn(&mut MeshConfig)) -> Vec<Node> {
    start_connected_nodes(3, |_, config, _| {
        config.plane = Plane::Control;
        (config.turn_budget_bytes, config.poll_budget_bytes) = (2 << 10, 8 << 10);
        config.idle_timeout = 4 * TEST_TIMEOUT;
        configure(config);
    })
}

/// Writes frames to node 0. On loopback they are in its kernel buffer when the write returns.
fn send_frames(node: &mut Node, frame_count: usize) {
    for _ in 0..frame_count {
        let frame = create_frame(0, FRAME_BYTES);
        node.mesh.send_frame(0, Priority::Live, frame).unwrap();
    }
    node.mesh.flush_or_disconnect();
}

/// Polls only `node` until the barrier has passed, and discards the events after it.
fn pass_barrier(node: &mut Node, id: u64) {
    let find_event =
        |node: &Node| (node.events.iter()).position(|event| *event == Event::BarrierPassed(id));
    poll_until(std::slice::from_mut(node), |nodes| {
        find_event(&nodes[0]).is_some()
    });
    node.events.truncate(find_event(node).unwrap());
}

#[test]
fn barriers_of_an_idle_mesh_pass_in_order_in_one_poll() {
    let mut nodes = start_control_nodes(|_| {});
    let ids = [(); 3].map(|()| nodes[0].mesh.begin_barrier());
    assert!(ids.is_sorted_by(|earlier, later| earlier < later));
    assert!(nodes[0].mesh.has_pending_input());
    let mut events = Vec::new();
    nodes[0].mesh.poll_events(TEST_TIMEOUT, &mut events);
    assert_eq!(events, ids.map(Event::BarrierPassed));
}

#[test]
fn barrier_follows_every_earlier_frame_and_disconnection() {
    let mut nodes = start_control_nodes(|_| {});
    send_frames(&mut nodes[1], 400);
    send_frames(&mut nodes[2], 300);
    nodes[2].mesh.disconnect_peer(0);
    let id = nodes[0].mesh.begin_barrier();
    pass_barrier(&mut nodes[0], id);
    assert_eq!(
        [1, 2].map(|peer| nodes[0].list_messages(peer).len()),
        [400, 300]
    );
    assert!(nodes[0].events.contains(&Event::Disconnected(2)));
}

#[test]
fn later_frames_do_not_extend_a_barrier() {
    let mut nodes = start_control_nodes(|_| {});
    send_frames(&mut nodes[1], 200);
    let id = nodes[0].mesh.begin_barrier();
    let (receiver, senders) = nodes.split_first_mut().unwrap();
    while !receiver.events.contains(&Event::BarrierPassed(id)) {
        assert!(receiver.list_messages(1).len() < 250);
        receiver
            .mesh
            .poll_events(Duration::ZERO, &mut receiver.events);
        send_frames(&mut senders[0], 100);
    }
    assert!(receiver.list_messages(1).len() >= 200 && receiver.mesh.has_pending_input());
}

#[test]
fn barrier_skips_a_peer_above_its_limit_but_no_backlog_of_an_own_stall() {
    let mut nodes = start_control_nodes(|_| {});
    for (peer, bytes_per_second) in [(1, 1_000_000), (2, 1)] {
        let limit = ReceiveLimit {
            bytes_per_second,
            burst_bytes: 10_000,
            handling_cost_bytes: 0,
        };
        nodes[0].mesh.set_receive_limit(peer, Some(limit));
    }
    poll_for(&mut nodes[..1], Duration::from_millis(10));
    send_frames(&mut nodes[2], 200);
    // Peer 1 stays within its rate, and sends twelve times its burst while node 0 does not poll.
    for _ in 0..20 {
        send_frames(&mut nodes[1], 10);
        sleep(Duration::from_millis(10));
    }
    let id = nodes[0].mesh.begin_barrier();
    pass_barrier(&mut nodes[0], id);
    assert_eq!(nodes[0].list_messages(1).len(), 200);
    assert!(nodes[0].list_messages(2).len() < 20);
}

#[test]
fn stall_interrupts_the_input_only_if_a_peer_within_its_limit_filled_its_window() {
    let threshold = Duration::from_millis(20);
    let low_limit = ReceiveLimit {
        bytes_per_second: 1_000,
        burst_bytes: 10_000,
        handling_cost_bytes: 0,
    };
    for (frame_bytes, limit, is_interruption_expected) in [
        (100, None, false),
        (2 << 20, Some(low_limit), false),
        (2 << 20, None, true),
    ] {
        let mut nodes = start_control_nodes(|config| {
            config.stall_threshold = Some(threshold);
            config.control_receive_buffer_bytes = 256 << 10;
        });
        nodes[0].mesh.set_receive_limit(1, limit);
        let frame = create_frame(0, frame_bytes);
        nodes[1].mesh.send_frame(0, Priority::Live, frame).unwrap();
        poll_for(&mut nodes[1..], 10 * threshold);
        let id = nodes[0].mesh.begin_barrier();
        pass_barrier(&mut nodes[0], id);
        assert_eq!(
            nodes[0].events.contains(&Event::InputInterrupted),
            is_interruption_expected
        );
    }
}

/// The limit is that of 64 validators at Δ = 100 ms, frozen at the end of a stall of Δ. The smallest
/// default of `net.ipv4.tcp_rmem` suffices for it.
#[test]
fn no_amount_of_input_turns_a_short_stall_into_an_interruption() {
    let threshold = Duration::from_millis(20);
    let limit = ReceiveLimit {
        bytes_per_second: 1,
        burst_bytes: 4_150_000,
        handling_cost_bytes: 0,
    };
    for frame_count in [1, 2, 3, 4, 5, 8] {
        let mut nodes = start_control_nodes(|config| {
            config.stall_threshold = Some(threshold);
            config.control_receive_buffer_bytes = 6 << 20;
        });
        nodes[0].mesh.set_receive_limit(1, Some(limit));
        for _ in 0..frame_count {
            let frame = create_frame(0, 1_000_000);
            nodes[1].mesh.send_frame(0, Priority::Live, frame).unwrap();
        }
        poll_for(&mut nodes[1..], 10 * threshold);
        let id = nodes[0].mesh.begin_barrier();
        pass_barrier(&mut nodes[0], id);
        assert!(
            !nodes[0].events.contains(&Event::InputInterrupted),
            "{frame_count} MB"
        );
    }
}

#[test]
fn stall_near_the_idle_timeout_interrupts_the_input() {
    let mut config = create_config(0, &[]);
    config.stall_threshold = Some(Duration::from_millis(10));
    config.idle_timeout = Duration::from_millis(100);
    let max_stall = config.get_max_stall();
    let mut node = start_node(config, Default::default());
    sleep(max_stall);
    let id = node.mesh.begin_barrier();
    pass_barrier(&mut node, id);
    assert!(node.events.contains(&Event::InputInterrupted));
}

/// Otherwise peers could cause the stall that, with a full window, interrupts the input.
#[test]
fn certificates_of_one_control_poll_take_less_than_the_stall_threshold() {
    // A certificate of 33 signatures, and its verification on a CPU without AVX-512 IFMA.
    let (certificate_bytes, verification_time) = (2_200, Duration::from_millis(1));
    let (key, delta) = (create_key(0), Duration::from_millis(50));
    let defaults = MeshConfig::new_control(Digest::ZERO, &key, None, Vec::new(), 4_096, delta);
    let mut nodes = start_control_nodes(|config| {
        config.turn_budget_bytes = defaults.turn_budget_bytes;
        config.poll_budget_bytes = defaults.poll_budget_bytes;
    });
    for node in &mut nodes[1..] {
        for _ in 0..30 {
            let frame = create_frame(0, certificate_bytes);
            node.mesh.send_frame(0, Priority::Live, frame).unwrap();
        }
        node.mesh.flush_or_disconnect();
    }
    let mut events = Vec::new();
    nodes[0].mesh.poll_events(TEST_TIMEOUT, &mut events);
    let is_message = |event: &&Event| matches!(event, Event::Message(..));
    let frame_count = events.iter().filter(is_message).count() as u32;
    assert!(frame_count > 0);
    assert!(
        Some(frame_count * verification_time) < defaults.stall_threshold,
        "{frame_count} frames"
    );
}

/// The receiver never stalls, but each poll handles less than the sender has written since the last.
#[test]
fn slow_receiver_keeps_its_window_open_and_its_barrier_complete() {
    const FRAME_COUNT: usize = 6_000;
    let threshold = Duration::from_millis(20);
    let mut nodes = start_control_nodes(|config| {
        config.stall_threshold = Some(threshold);
        config.receive_limit = Some(ReceiveLimit {
            bytes_per_second: 1_000_000,
            burst_bytes: 16 << 20,
            handling_cost_bytes: 0,
        });
    });
    for _ in 0..FRAME_COUNT / 20 {
        for _ in 0..20 {
            let frame = create_frame(0, 1_000);
            nodes[1].mesh.send_frame(0, Priority::Live, frame).unwrap();
        }
        nodes[1].mesh.flush_or_disconnect();
        sleep(threshold / 10);
        let receiver = &mut nodes[0];
        (receiver.mesh).poll_events(Duration::ZERO, &mut receiver.events);
    }
    assert!(nodes[0].list_messages(1).len() < FRAME_COUNT / 2);
    let id = nodes[0].mesh.begin_barrier();
    pass_barrier(&mut nodes[0], id);
    assert!(nodes[1].mesh.is_connected(0));
    assert_eq!(nodes[0].list_messages(1).len(), FRAME_COUNT);
}

#[test]
fn backlog_that_outlasts_the_accrual_of_its_budget_interrupts_the_input() {
    let (threshold, idle_timeout) = (Duration::from_millis(200), Duration::from_secs(1));
    let mut nodes = start_control_nodes(|config| {
        (config.stall_threshold, config.idle_timeout) = (Some(threshold), idle_timeout);
        config.receive_limit = Some(ReceiveLimit {
            bytes_per_second: 100 << 20,
            burst_bytes: 1 << 20,
            handling_cost_bytes: 0,
        });
    });
    send_frames(&mut nodes[1], 2_000);
    let receiver = &mut nodes[0];
    while !receiver.events.contains(&Event::InputInterrupted) {
        assert!(receiver.list_messages(1).len() < 2_000);
        sleep(threshold / 4);
        (receiver.mesh).poll_events(Duration::ZERO, &mut receiver.events);
    }
}

#[test]
fn only_the_end_that_did_not_close_a_connection_reports_it_closed_by_the_peer() {
    let mut nodes = start_control_nodes(|_| {});
    nodes[1].mesh.disconnect_peer(0);
    poll_until(&mut nodes[..1], |nodes| {
        nodes[0].events.contains(&Event::Disconnected(1))
    });
    assert!(nodes[0].mesh.is_closed_by_peer(1) && !nodes[1].mesh.is_closed_by_peer(0));
}

#[test]
fn timeliness_at_a_closure_includes_the_own_stall_before_it() {
    let mut nodes = start_control_nodes(|config| config.probe_interval = Duration::from_millis(10));
    let round_trip = nodes[0].mesh.get_round_trip(1).unwrap();
    assert!(!nodes[0].mesh.was_timely_at_closure(1, TEST_TIMEOUT));
    nodes[1].mesh.disconnect_peer(0);
    sleep(round_trip + Duration::from_millis(300));
    poll_until(&mut nodes[..1], |nodes| {
        nodes[0].events.contains(&Event::Disconnected(1))
    });
    assert!(nodes[0].mesh.was_timely_at_closure(1, TEST_TIMEOUT));
    assert!(!nodes[0].mesh.was_timely_at_closure(1, round_trip));
}

/// Otherwise each Byzantine peer occupies a whole receive buffer for good. Together they can reach
/// `net.ipv4.tcp_mem`, above which the kernel drops the segments of honest peers.
#[test]
fn backlog_in_the_kernel_closes_the_connection_only_of_a_peer_above_its_limit() {
    const FRAME_COUNT: usize = 3;
    let mut nodes = start_control_nodes(|config| config.max_excess_input_bytes = 500_000);
    for (peer, burst_bytes) in [(1, 16 << 20), (2, 1_000)] {
        let limit = ReceiveLimit {
            bytes_per_second: 1,
            burst_bytes,
            handling_cost_bytes: 0,
        };
        nodes[0].mesh.set_receive_limit(peer, Some(limit));
        for _ in 0..FRAME_COUNT {
            let frame = create_frame(0, 1_000_000);
            (nodes[peer].mesh.send_frame(0, Priority::Live, frame)).unwrap();
        }
    }
    poll_for(&mut nodes[1..], Duration::from_millis(200));
    poll_until(&mut nodes, |nodes| {
        nodes[0].events.contains(&Event::Disconnected(2))
            && nodes[0].list_messages(1).len() == FRAME_COUNT
    });
    assert!(nodes[0].has_error(2, "beyond the receive limit"));
    assert!(!nodes[0].events.contains(&Event::Disconnected(1)));
}

/// The bytes of these frames are far below the budget, so only their segments show that they exceed it.
#[test]
fn more_segments_than_the_budget_covers_do_not_interrupt_the_input() {
    const BUFFER_BYTES: usize = 512 << 10;
    let threshold = Duration::from_millis(20);
    let mut nodes = start_nodes(1, |_, config, _| {
        config.plane = Plane::Control;
        config.idle_timeout = 4 * TEST_TIMEOUT;
        config.stall_threshold = Some(threshold);
        config.control_receive_buffer_bytes = BUFFER_BYTES;
        config.receive_limit = Some(ReceiveLimit {
            bytes_per_second: 1,
            burst_bytes: BUFFER_BYTES as u64 / 2,
            handling_cost_bytes: 4_096,
        });
    });
    let address = nodes[0].mesh.get_local_address().unwrap();
    let dialer = std::thread::spawn(move || connect_peer(address, Plane::Control, 1).0);
    poll_until(&mut nodes, |nodes| {
        nodes[0].mesh.is_connected(1) && dialer.is_finished()
    });
    let mut stream = dialer.join().unwrap();
    // Each frame leaves in a segment of its own, unless the window has closed.
    let send_segment = |_| {
        stream.write_all(&[0, 1, 0, 0, 7]).unwrap();
        (0..1_000).any(|_| {
            sleep(Duration::from_micros(100));
            let window = SendWindow::read_from_socket(&stream.sock).unwrap();
            window.unsent_bytes == 0
        })
    };
    _ = (0..1_200).all(send_segment);
    sleep(2 * threshold);
    let id = nodes[0].mesh.begin_barrier();
    pass_barrier(&mut nodes[0], id);
    assert!(!nodes[0].events.contains(&Event::InputInterrupted));
}

/// Returns the receiver after a barrier, before which a peer has filled its socket with large segments.
/// The small buffer stands for over 16 KiB of memory per segment.
fn fill_socket_without_stall(page_bytes: usize) -> Node {
    let mut nodes = start_control_nodes(|config| {
        config.stall_threshold = Some(4 * TEST_TIMEOUT);
        config.control_receive_buffer_bytes = 256 << 10;
        config.page_bytes = page_bytes;
    });
    let frame = create_frame(0, 2 << 20);
    nodes[1].mesh.send_frame(0, Priority::Live, frame).unwrap();
    poll_for(&mut nodes[1..], Duration::from_millis(200));
    let id = nodes[0].mesh.begin_barrier();
    pass_barrier(&mut nodes[0], id);
    nodes.swap_remove(0)
}

fn assert_no_frame_is_skipped(receiver: &Node) {
    assert!(
        receiver.events.contains(&Event::InputInterrupted) || receiver.list_messages(1).len() == 1,
        "the barrier skipped a written frame"
    );
}

#[test]
fn window_that_closes_in_a_stall_below_the_threshold_is_detected() {
    assert_no_frame_is_skipped(&fill_socket_without_stall(16 << 10));
}

/// The large segments stand for those that a Byzantine peer sends in IP fragments.
#[test]
fn oversized_segments_do_not_interrupt_the_input_of_a_host_with_small_pages() {
    let receiver = fill_socket_without_stall(4 << 10);
    assert!(!receiver.events.contains(&Event::InputInterrupted));
}

/// Open bug: see `journal/bugs/bug-fragments-force-recovery.md`.
#[test]
#[should_panic(expected = "the barrier skipped a written frame")]
fn window_that_a_driver_with_several_pages_per_packet_closes_is_detected() {
    assert_no_frame_is_skipped(&fill_socket_without_stall(4 << 10));
}

/// Open bug: see `journal/bugs/bug-fragments-force-recovery.md`. The large segments stand for IP fragments.
#[test]
#[should_panic(expected = "a peer interrupted the input without a stall")]
fn oversized_segments_do_not_interrupt_the_input_of_a_host_with_large_pages() {
    let receiver = fill_socket_without_stall(16 << 10);
    assert!(
        !receiver.events.contains(&Event::InputInterrupted),
        "a peer interrupted the input without a stall"
    );
}

/// A peer whose idle timeout a change has lowered closes the connection in a stall that is no interruption.
#[test]
fn failed_write_discards_no_frame_that_has_arrived() {
    let mut nodes = start_control_nodes(|_| {});
    send_frames(&mut nodes[1], 300);
    nodes[1].mesh.disconnect_peer(0);
    // The first write causes a reset at the latest, and a later one fails.
    while nodes[0].mesh.is_connected(1) {
        let frame = create_frame(0, FRAME_BYTES);
        nodes[0].mesh.send_frame(1, Priority::Live, frame).unwrap();
        nodes[0].mesh.flush_or_disconnect();
    }
    let id = nodes[0].mesh.begin_barrier();
    pass_barrier(&mut nodes[0], id);
    assert_eq!(nodes[0].list_messages(1).len(), 300);
    assert_eq!(nodes[0].events.last(), Some(&Event::Disconnected(1)));
    assert!(nodes[0].mesh.is_closed_by_peer(1));
}

/// The frames from before the change may be in flight to a peer that does not know the lower timeout.
#[test]
fn lower_idle_timeout_counts_from_the_reconfiguration() {
    let mut nodes = start_control_nodes(|_| {});
    let idle_timeout = Duration::from_millis(200);
    poll_for(&mut nodes[..1], 2 * idle_timeout);
    let config = MeshConfig {
        plane: Plane::Control,
        idle_timeout,
        ..create_config(0, &[])
    };
    let started_at = Instant::now();
    nodes[0].mesh.reconfigure(config).unwrap();
    poll_until(&mut nodes[..1], |nodes| !nodes[0].mesh.is_connected(1));
    assert!(started_at.elapsed() >= idle_timeout);
}

/// A suspended host drops its input, which the peer retransmits only later. If this node closed the connection, the
/// peer would conclude that it has crashed.
#[test]
fn idle_timeout_counts_from_the_end_of_an_interrupting_stall() {
    let mut nodes = start_control_nodes(|_| {});
    let idle_timeout = Duration::from_millis(600);
    poll_for(&mut nodes[..1], idle_timeout / 2);
    let config = MeshConfig {
        plane: Plane::Control,
        idle_timeout,
        stall_threshold: Some(idle_timeout / 2),
        ..create_config(0, &[])
    };
    nodes[0].mesh.reconfigure(config).unwrap();
    sleep(2 * idle_timeout);
    let resumed_at = Instant::now();
    poll_until(&mut nodes[..1], |nodes| !nodes[0].mesh.is_connected(1));
    assert!(resumed_at.elapsed() >= idle_timeout);
}
