//! The order of the control loop's calls to its host, on which S1 and S3 rest.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use vatrena_consensus::{Action, Config, Message, Now};
use vatrena_replica::control_plane::{
    ControlChannel, ControlEvent, ControlFrame, ControlIo, ControlPlane, ReceiveBudget,
};
use vatrena_types::{FinalizedBlock, Height, ValidatorIndex, ValidatorSet, testing::TestNetwork};

#[derive(Debug, PartialEq, Eq)]
enum Call {
    ReadClock,
    Poll,
    Send(Box<Message>),
    Flush,
    BeginBarrier,
    ForwardSignatures,
}

/// Each reading of the clock advances it by `step`.
#[derive(Default)]
struct RecordingHost {
    time: Duration,
    step: Duration,
    events: Vec<ControlEvent>,
    barrier_count: u64,
    calls: Vec<Call>,
}

impl ControlIo for RecordingHost {
    fn read_clock(&mut self) -> Now {
        self.calls.push(Call::ReadClock);
        self.time += self.step;
        Now {
            monotonic: self.time,
            wall_ms: 1_800_000_000_000,
        }
    }

    fn poll_events(&mut self, _: Duration, events: &mut VecDeque<ControlEvent>) {
        self.calls.push(Call::Poll);
        events.extend(self.events.drain(..));
    }

    fn send_frame(&mut self, _: ValidatorSet, frame: ControlFrame, _: Option<Duration>) {
        let message = Message::decode_bounded(&frame.payload, 4).unwrap();
        self.calls.push(Call::Send(Box::new(message)));
    }

    fn flush_output(&mut self) {
        self.calls.push(Call::Flush);
    }

    fn begin_barrier(&mut self) -> u64 {
        self.calls.push(Call::BeginBarrier);
        self.barrier_count += 1;
        self.barrier_count
    }

    fn get_round_trip(&mut self, _: ValidatorIndex) -> Option<Duration> {
        None
    }

    fn set_receive_budget(&mut self, _: ValidatorIndex, _: ReceiveBudget) {}

    fn publish_block(&mut self, _: &FinalizedBlock) -> bool {
        true
    }

    fn forward_result_signatures(&mut self, _: ValidatorIndex, _: Bytes) {
        self.calls.push(Call::ForwardSignatures);
    }

    fn execute_action(&mut self, _: Action) {}
}

impl RecordingHost {
    fn run_iteration(&mut self, plane: &mut ControlPlane, events: Vec<ControlEvent>) -> Vec<Call> {
        self.events = events;
        plane.run_iteration(self);
        std::mem::take(&mut self.calls)
    }
}

/// Returns validator 0, which is connected to validator 1 and has no open barrier.
fn start_plane() -> (ControlPlane, RecordingHost) {
    let network = TestNetwork::new(4);
    let mut host = RecordingHost::default();
    let config = Config::new(network.genesis.parameters);
    let signer = network.signers[0].clone();
    let mut plane = ControlPlane::new(config, signer, Vec::new(), 0, Height(0), host.read_clock());
    host.run_iteration(&mut plane, Vec::new());
    host.run_iteration(
        &mut plane,
        vec![
            ControlEvent::Connected(ValidatorIndex(1)),
            ControlEvent::BarrierPassed(1),
        ],
    );
    (plane, host)
}

fn build_frame(channel: ControlChannel, payload: Vec<u8>) -> ControlEvent {
    let frame = ControlFrame {
        channel,
        timestamp_us: 0,
        payload: payload.into(),
    };
    ControlEvent::Frame(ValidatorIndex(1), frame.encode())
}

fn has_sent(calls: &[Call], predicate: fn(&Message) -> bool) -> bool {
    calls
        .iter()
        .any(|call| matches!(call, Call::Send(message) if predicate(message)))
}

#[test]
fn a_barrier_begins_after_the_write_and_passes_only_when_the_transport_says_so() {
    let (mut plane, mut host) = start_plane();
    let request = Message::StateRequest { nonce: 5 }
        .encode_bounded(4)
        .unwrap();
    let calls = host.run_iteration(
        &mut plane,
        vec![build_frame(ControlChannel::Consensus, request)],
    );
    assert!(
        calls.ends_with(&[Call::Flush, Call::ReadClock, Call::BeginBarrier]),
        "{calls:?}"
    );
    let is_answer = |message: &Message| matches!(message, Message::StateEnd { nonce: 5, .. });
    assert!(!has_sent(
        &host.run_iteration(&mut plane, Vec::new()),
        is_answer
    ));
    let passed = ControlEvent::BarrierPassed(host.barrier_count);
    assert!(has_sent(
        &host.run_iteration(&mut plane, vec![passed]),
        is_answer
    ));
}

#[test]
fn a_backlog_is_handled_in_slices_with_a_write_after_each() {
    let (mut plane, mut host) = start_plane();
    host.step = Duration::from_micros(250);
    let mut backlog: Vec<_> = (0..12)
        .map(|_| build_frame(ControlChannel::Execution, vec![0]))
        .collect();
    for expects_poll in [true, false, false] {
        let calls = host.run_iteration(&mut plane, std::mem::take(&mut backlog));
        assert_eq!(
            calls
                .iter()
                .filter(|call| **call == Call::ForwardSignatures)
                .count(),
            4
        );
        assert_eq!(
            (calls.contains(&Call::Poll), calls.contains(&Call::Flush)),
            (expects_poll, true)
        );
    }
}

#[test]
fn an_interruption_or_a_long_stall_asks_for_the_peers_state_again() {
    for is_interruption in [true, false] {
        let (mut plane, mut host) = start_plane();
        let events = Vec::from_iter(is_interruption.then_some(ControlEvent::InputInterrupted));
        host.time += Duration::from_secs(u64::from(!is_interruption));
        let calls = host.run_iteration(&mut plane, events);
        assert!(
            has_sent(&calls, |message| *message
                == Message::StateRequest { nonce: 1 }),
            "{calls:?}"
        );
    }
}
