//! The CPU time that 31 flooding peers take from the thread of a control mesh.
//!
//! With `-- --nocapture`, this prints the figures of `docs/network.md`.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustls::ClientConnection;
use vatrena_network::{
    CONTROL_POLL_BUDGET_BYTES, Event, MeshConfig, MeshHooks, PeerConfig, Plane, Priority,
    ReceiveLimit,
};
use vatrena_types::Digest;

use crate::raw_peer::{connect_peer, take_records};
use crate::support::*;

const FLOODER_COUNT: usize = 31;
const HONEST_PEER: usize = FLOODER_COUNT + 1;
const LIMIT: ReceiveLimit = ReceiveLimit {
    bytes_per_second: 1_500_000,
    burst_bytes: 100_000,
    handling_cost_bytes: 0,
};
const FLOOD_DURATION: Duration = Duration::from_millis(500);
const EMPTY_FRAME: [u8; 4] = [0; 4];

#[derive(Clone, Copy, Debug)]
enum Flood {
    EmptyFrames,
    FramePerSegment,
    Probes,
    OneByteRecords,
    KeyUpdates,
    OneByteSegments,
}

struct Flooder {
    tls: ClientConnection,
    socket: TcpStream,
    output: bytes::Bytes,
}

impl Flooder {
    fn encrypt_more(&mut self, flood: Flood) -> Vec<u8> {
        let tls = &mut self.tls;
        match flood {
            Flood::EmptyFrames => tls.writer().write_all(&EMPTY_FRAME.repeat(4_000)).unwrap(),
            Flood::FramePerSegment | Flood::OneByteSegments => {
                tls.writer().write_all(&EMPTY_FRAME).unwrap()
            }
            Flood::Probes => {
                let probe = [&[0x20][..], &[0; 59]].concat();
                tls.writer().write_all(&probe.repeat(400)).unwrap();
            }
            Flood::OneByteRecords => (0..400).for_each(|_| tls.writer().write_all(&[0]).unwrap()),
            Flood::KeyUpdates => {
                // TLS permits only 32 key updates between two records with data.
                (0..30).for_each(|_| tls.refresh_traffic_keys().unwrap());
                tls.writer().write_all(&EMPTY_FRAME).unwrap();
            }
        }
        take_records(tls)
    }

    fn write_segment(&mut self, flood: Flood) {
        if self.output.is_empty() {
            self.output = self.encrypt_more(flood).into();
        }
        let segment = match flood {
            Flood::OneByteSegments => &self.output[..1],
            _ => &self.output,
        };
        let byte_count = self.socket.write(segment).unwrap_or(0);
        self.output = self.output.slice(byte_count..);
    }
}

fn start_control_node(index: usize, acceptor: Option<&Node>) -> Node {
    let create_peer = |peer| PeerConfig {
        key: create_key(peer).get_public_key(),
        dial_address: (acceptor.filter(|_| peer == 0))
            .map(|node| node.mesh.get_local_address().unwrap().to_string()),
    };
    let mut config = MeshConfig::new_control(
        Digest([7; 32]),
        &create_key(index),
        "127.0.0.1:0".parse().ok(),
        (0..=HONEST_PEER).map(create_peer).collect(),
        4_105,
        Duration::from_secs(5),
    );
    config.receive_limit = Some(LIMIT);
    // A flooder can keep its backlog just below any such limit.
    config.max_excess_input_bytes = usize::MAX;
    start_node(config, MeshHooks::default())
}

fn connect_flooders(nodes: &mut [Node]) -> Vec<Flooder> {
    let address = nodes[0].mesh.get_local_address().unwrap();
    let connect_flooder = move |peer| {
        let (tls, socket) = connect_peer(address, Plane::Control, peer).0.into_parts();
        socket.set_nonblocking(true).unwrap();
        Flooder {
            tls,
            socket,
            output: bytes::Bytes::new(),
        }
    };
    let dialer = std::thread::spawn(move || (1..=FLOODER_COUNT).map(connect_flooder).collect());
    poll_until(nodes, |nodes| {
        dialer.is_finished() && nodes[1].mesh.is_connected(0)
    });
    dialer.join().unwrap()
}

#[derive(Default, Debug)]
struct Measurement {
    cpu_time: Duration,
    max_poll_cpu_time: Duration,
    /// From the write of an honest frame to the barrier after it.
    max_barrier_cpu_time: Duration,
    /// From that write to the frame's delivery.
    max_delivery_poll_count: usize,
    max_event_count: usize,
}

/// Sends an honest frame, and polls until it has arrived and a barrier has passed.
fn measure_barrier(receiver: &mut Node, sender: &mut Node, measurement: &mut Measurement) {
    sender
        .mesh
        .send_frame(0, Priority::Live, create_frame(0, 100))
        .unwrap();
    sender.mesh.flush_frames();
    let (id, started_at) = (receiver.mesh.begin_barrier(), get_thread_cpu_time());
    let (mut delivery_poll_count, mut poll_count, mut has_passed) = (None, 0, false);
    while !has_passed {
        poll_count += 1;
        for event in measure_poll(receiver, measurement) {
            match event {
                Event::Message(HONEST_PEER, _) => delivery_poll_count = Some(poll_count),
                Event::BarrierPassed(passed_id) => has_passed = passed_id == id,
                _ => {}
            }
        }
    }
    let Measurement {
        max_barrier_cpu_time,
        max_delivery_poll_count,
        ..
    } = measurement;
    *max_barrier_cpu_time = (*max_barrier_cpu_time).max(get_thread_cpu_time() - started_at);
    *max_delivery_poll_count = (*max_delivery_poll_count).max(delivery_poll_count.unwrap());
}

fn measure_poll(node: &mut Node, measurement: &mut Measurement) -> Vec<Event> {
    let (started_at, mut events) = (get_thread_cpu_time(), Vec::new());
    node.mesh.poll_events(Duration::from_millis(5), &mut events);
    let cpu_time = get_thread_cpu_time() - started_at;
    measurement.cpu_time += cpu_time;
    measurement.max_poll_cpu_time = measurement.max_poll_cpu_time.max(cpu_time);
    measurement.max_event_count = measurement.max_event_count.max(events.len());
    assert!(
        !events
            .iter()
            .any(|event| matches!(event, Event::Disconnected(_) | Event::InputInterrupted))
    );
    events
}

#[test]
fn no_flood_delays_an_honest_frame_or_holds_a_barrier_open() {
    use Flood::*;
    for flood in [
        EmptyFrames,
        FramePerSegment,
        Probes,
        OneByteRecords,
        KeyUpdates,
        OneByteSegments,
    ] {
        let receiver = start_control_node(0, None);
        let sender = start_control_node(HONEST_PEER, Some(&receiver));
        let mut nodes = [receiver, sender];
        let mut flooders = connect_flooders(&mut nodes);
        let [receiver, sender] = &mut nodes;
        let (is_stopped, mut measurement) = (AtomicBool::new(false), Measurement::default());
        let started_at = Instant::now();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_stopped.load(Ordering::Relaxed) && started_at.elapsed() < TEST_TIMEOUT {
                    flooders
                        .iter_mut()
                        .for_each(|flooder| flooder.write_segment(flood));
                }
            });
            while started_at.elapsed() < FLOOD_DURATION {
                let next_barrier_at = Instant::now() + Duration::from_millis(10);
                measure_barrier(receiver, sender, &mut measurement);
                while Instant::now() < next_barrier_at {
                    measure_poll(receiver, &mut measurement);
                }
            }
            is_stopped.store(true, Ordering::Relaxed);
        });
        let elapsed = started_at.elapsed();
        let cpu_percent = 100.0 * measurement.cpu_time.div_duration_f64(elapsed);
        println!("{flood:?}: {cpu_percent:.0}% of a core, {measurement:?}");
        assert!(
            elapsed < TEST_TIMEOUT,
            "{flood:?} held a barrier open until it ended"
        );
        assert!(
            measurement.max_delivery_poll_count * CONTROL_POLL_BUDGET_BYTES <= 768 << 10,
            "{flood:?}: {measurement:?}"
        );
        assert!(
            measurement.max_event_count <= 120,
            "{flood:?}: {measurement:?}"
        );
    }
}
