//! The order of the control loop's calls to its host, on which S1, S3 and S5 rest.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use vatrena_consensus::{Action, Config, Message, Now};
use vatrena_replica::control_plane::{
    ControlChannel, ControlEvent, ControlFrame, ControlIo, ControlPlane, ReceiveBudget,
};
use vatrena_replica::routing::ControlInput;
use vatrena_types::{
    BatchId, ChangeAction, Digest, FinalizedBlock, Height, ParameterName, ValidatorIndex,
    ValidatorSet, testing::TestNetwork,
};

const LAZY_DELAY: Duration = Duration::from_millis(10);
const SET_INTERVAL: ChangeAction = ChangeAction::SetParameter {
    name: ParameterName::BlockIntervalMs,
    value: 60,
};

#[derive(Debug, PartialEq, Eq)]
enum Call {
    ReadClock,
    Poll,
    Send(Box<Message>),
    Flush,
    BeginBarrier,
    Disconnect,
    SendSignatures,
    SendApproval,
    ForwardSignatures,
}

/// Each reading of the clock advances it by `step`.
#[derive(Default)]
struct RecordingHost {
    time: Duration,
    step: Duration,
    events: Vec<ControlEvent>,
    barrier_count: u64,
    /// What receivers charge for the frames so far.
    sent_cost: u64,
    /// Of the frames that may wait for another.
    send_deadlines: Vec<Duration>,
    calls: Vec<Call>,
}

impl ControlIo for RecordingHost {
    fn read_clock(&mut self) -> Now {
        self.calls.push(Call::ReadClock);
        self.time += self.step;
        Now {
            monotonic: self.time,
            suspended: Duration::ZERO,
            wall_ms: 1_800_000_000_000 + self.time.as_millis() as u64,
        }
    }

    fn poll_events(&mut self, _: Duration, events: &mut VecDeque<ControlEvent>) {
        self.calls.push(Call::Poll);
        events.extend(self.events.drain(..));
    }

    fn send_frame(&mut self, _: ValidatorSet, frame: ControlFrame, deadline: Option<Duration>) {
        self.send_deadlines.extend(deadline);
        self.sent_cost += frame.encode().len() as u64 + 1_024 + ReceiveBudget::HANDLING_COST_BYTES;
        if frame.channel == ControlChannel::Execution {
            return self.calls.push(Call::SendSignatures);
        }
        if frame.channel == ControlChannel::Change {
            return self.calls.push(Call::SendApproval);
        }
        if frame.channel == ControlChannel::Epoch {
            return;
        }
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

    fn disconnect_peer(&mut self, _: ValidatorIndex) {
        self.calls.push(Call::Disconnect);
    }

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
    start_plane_in(&TestNetwork::new(4))
}

fn start_plane_in(network: &TestNetwork) -> (ControlPlane, RecordingHost) {
    let mut host = RecordingHost::default();
    let config = Config {
        lazy_delay: LAZY_DELAY,
        ..Config::new(network.genesis.parameters)
    };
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
fn approval_is_sent_once_and_again_on_a_new_connection() {
    let (mut plane, mut host) = start_plane();
    let approve = || {
        ControlEvent::Input(ControlInput::ChangeApproved {
            epoch: 1,
            digest: Digest::ZERO,
        })
    };
    for (event, is_sent) in [
        (approve(), true),
        (approve(), false),
        (ControlEvent::Connected(ValidatorIndex(2)), true),
    ] {
        let calls = host.run_iteration(&mut plane, vec![event]);
        assert_eq!(calls.contains(&Call::SendApproval), is_sent, "{calls:?}");
    }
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

/// Each connection makes the validator send its state, whatever the rate.
fn list_connections(count: usize) -> Vec<ControlEvent> {
    let connect = |_| ControlEvent::Connected(ValidatorIndex(1));
    (0..count).map(connect).collect()
}

#[test]
fn frames_beyond_the_budget_wait_and_the_barrier_waits_behind_them() {
    const REQUEST_COUNT: u64 = 1_000;
    let (mut plane, mut host) = start_plane();
    let budget = plane.get_receive_budget();
    let request_header = |index: u64| {
        let (hash, height) = (Digest::hash_value("absent", &index), Height(1));
        ControlEvent::Input(ControlInput::RequestHeader { hash, height })
    };
    let mut calls =
        host.run_iteration(&mut plane, (0..REQUEST_COUNT).map(request_header).collect());
    let request = Message::StateRequest { nonce: 5 }
        .encode_bounded(4)
        .unwrap();
    let request = build_frame(ControlChannel::Consensus, request);
    calls.extend(host.run_iteration(&mut plane, vec![request]));
    while !calls.contains(&Call::BeginBarrier) {
        let earned_bytes = budget.bytes_per_second as f64 * host.time.as_secs_f64();
        assert!(host.sent_cost <= budget.burst_bytes / 2 + earned_bytes as u64);
        assert!(host.time < Duration::from_secs(1));
        host.time = plane.get_next_deadline().max(host.time);
        calls.extend(host.run_iteration(&mut plane, Vec::new()));
    }
    let is_request = |call: &&Call| matches!(call, Call::Send(message) if matches!(**message, Message::HeaderRequest(_)));
    assert_eq!(
        calls.iter().filter(is_request).count() as u64,
        REQUEST_COUNT
    );
    assert!(host.sent_cost > budget.burst_bytes);
}

#[test]
fn result_signatures_beyond_the_budget_are_dropped_and_delay_no_message() {
    let (mut plane, mut host) = start_plane();
    let broadcast = |_| ControlEvent::Input(ControlInput::BroadcastExecution(Bytes::new()));
    let mut events: Vec<_> = (0..1_000).map(broadcast).collect();
    events.extend(list_connections(1));
    let calls = host.run_iteration(&mut plane, events);
    assert!(calls.contains(&Call::SendSignatures));
    assert!(host.sent_cost < plane.get_receive_budget().burst_bytes / 2);
    assert!(has_sent(&calls, |message| matches!(
        message,
        Message::Heartbeat { .. }
    )));
}

#[test]
fn an_overflowing_queue_closes_its_connection_and_starts_a_recovery() {
    let (mut plane, mut host) = start_plane();
    let calls = host.run_iteration(&mut plane, list_connections(3_000));
    assert!(calls.contains(&Call::Disconnect));
    host.time += Duration::from_millis(10);
    assert!(has_sent(
        &host.run_iteration(&mut plane, Vec::new()),
        |message| { *message == Message::StateRequest { nonce: 1 } }
    ));
}

#[test]
fn each_acknowledgement_may_wait_the_whole_delay_for_another_frame() {
    let (mut plane, mut host) = start_plane();
    host.send_deadlines.clear();
    for height in 1..=2 {
        host.time += Duration::from_millis(3);
        let batch = BatchId {
            lane: ValidatorIndex(1),
            height,
            digest: Digest::ZERO,
        };
        host.run_iteration(
            &mut plane,
            vec![ControlEvent::Input(ControlInput::Held { epoch: 0, batch })],
        );
    }
    let expected = [3, 6].map(|time_ms| Duration::from_millis(time_ms) + LAZY_DELAY);
    assert_eq!(host.send_deadlines, expected);
}

/// The queue of a suspended member's control thread keeps the reports from before the suspension.
#[test]
fn resumed_validator_acknowledges_only_the_holdings_of_its_epoch() {
    let mut network = TestNetwork::new(4);
    network.apply_change(vec![SET_INTERVAL], Height(5), 0);
    let (mut plane, mut host) = start_plane_in(&network);
    for (epoch, is_acknowledged) in [(0, false), (1, true)] {
        let batch = BatchId {
            lane: ValidatorIndex(1),
            height: 1,
            digest: Digest::ZERO,
        };
        let held = ControlEvent::Input(ControlInput::Held { epoch, batch });
        let calls = host.run_iteration(&mut plane, vec![held]);
        let is_acknowledgement = |message: &Message| matches!(message, Message::Acknowledge(_));
        assert_eq!(has_sent(&calls, is_acknowledgement), is_acknowledged);
    }
}
