//! The control connections: envelopes, receive limits, and the measurement of every delay.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tracing::warn;
use vatrena_consensus::{Urgency, get_message_limit};
use vatrena_network::{Frame, Mesh, Priority, ReceiveLimit, SendError};
use vatrena_types::{Parameters, ValidatorIndex};

use super::{
    ControlLinkReport,
    wire::{ControlChannel, ControlFrame},
};

/// Execution signatures wait at most this long for another message to the same peer.
const EXECUTION_DELAY: Duration = Duration::from_millis(30);
/// The allowance of a peer, in messages of maximum size per block interval. An honest leader needs
/// about 5 and any other validator less than one, but liars can make it send far more: the limit
/// must cover the table "Honest traffic that liars can cause" in `docs/protocol.md`.
const LEADER_MESSAGES_PER_BLOCK: u64 = 20;
const PEER_MESSAGES_PER_BLOCK: u64 = 6;
/// The allowance for traffic that does not depend on the block interval, such as acknowledgements.
const BASE_BYTES_PER_SECOND: u64 = 512 << 10;
/// Covers a state exchange, and a new leader that this validator does not know as such yet.
const BURST_MESSAGE_COUNT: u64 = 128;
/// Per round of the window: the echo and both votes of each of the 2W acceptances of one burst.
const BURST_BYTES_PER_ROUND: u64 = 2 * 3 * (ReceiveLimit::FRAME_COST_BYTES as u64 + 256);

pub(super) struct Links {
    pub mesh: Mesh,
    parameters: Parameters,
    delta: Duration,
    leader: ValidatorIndex,
    lazy_delay: Duration,
    /// Shared by all lazy messages until it passes, so that one wake-up sends them all.
    lazy_deadline: Instant,
    reports: Vec<ControlLinkReport>,
    /// When the last consensus message of each peer's current connection was handled.
    last_message_times: Vec<Option<Instant>>,
}

impl Links {
    pub fn new(mesh: Mesh, parameters: Parameters, lazy_delay: Duration) -> Self {
        let delta = Duration::from_millis(parameters.delta_ms);
        let peer_count = mesh.get_peer_count();
        let mut links = Self {
            mesh,
            parameters,
            delta,
            lazy_delay,
            leader: 0,
            lazy_deadline: Instant::now(),
            reports: vec![ControlLinkReport::default(); peer_count],
            last_message_times: vec![None; peer_count],
        };
        (0..peer_count).for_each(|peer| links.update_receive_limit(peer));
        links
    }

    /// Moves the leader's higher receive limit to `leader`.
    pub fn set_leader(&mut self, leader: ValidatorIndex) {
        let previous_leader = std::mem::replace(&mut self.leader, leader);
        if previous_leader != leader {
            self.update_receive_limit(previous_leader.into());
            self.update_receive_limit(leader.into());
        }
    }

    fn update_receive_limit(&mut self, peer: usize) {
        let message_bytes = get_message_limit(self.reports.len()) as u64;
        let message_count = match peer == usize::from(self.leader) {
            true => LEADER_MESSAGES_PER_BLOCK,
            false => PEER_MESSAGES_PER_BLOCK,
        };
        // A leader polls early to retry, so a long block interval does not lower the allowance.
        let interval_ms = self
            .parameters
            .block_interval_ms
            .min(Parameters::MIN_RECOMMENDED_INTERVAL_MS)
            .min((self.parameters.delta_ms / 2).max(1));
        let limit = ReceiveLimit {
            bytes_per_second: BASE_BYTES_PER_SECOND
                + message_count * message_bytes * 1_000 / interval_ms,
            burst_bytes: BURST_MESSAGE_COUNT * message_bytes
                + BURST_BYTES_PER_ROUND * self.parameters.window_rounds,
        };
        self.mesh.set_receive_limit(peer, Some(limit));
    }

    /// Queues a consensus message, dated `decided_at`.
    pub fn send_consensus(
        &mut self,
        recipients: impl Iterator<Item = ValidatorIndex>,
        payload: Bytes,
        urgency: Urgency,
        decided_at: Instant,
    ) {
        let timestamp_us = self.mesh.get_timestamp_us(decided_at);
        let frame = ControlFrame {
            channel: ControlChannel::Consensus,
            timestamp_us,
            payload,
        }
        .encode();
        if urgency == Urgency::Lazy && self.lazy_deadline <= decided_at {
            self.lazy_deadline = decided_at + self.lazy_delay;
        }
        let deadline = (urgency == Urgency::Lazy).then_some(self.lazy_deadline);
        recipients.for_each(|peer| self.send_frame(peer.into(), frame.clone(), deadline));
    }

    pub fn broadcast_execution(&mut self, payload: Bytes) {
        let frame = ControlFrame {
            channel: ControlChannel::Execution,
            timestamp_us: 0,
            payload,
        }
        .encode();
        let deadline = Some(Instant::now() + EXECUTION_DELAY);
        (0..self.reports.len()).for_each(|peer| self.send_frame(peer, frame.clone(), deadline));
    }

    fn send_frame(&mut self, peer: usize, frame: Frame, deadline: Option<Instant>) {
        let result = match deadline {
            Some(deadline) => self.mesh.send_lazily(peer, Priority::Live, frame, deadline),
            None => self.mesh.send_frame(peer, Priority::Live, frame),
        };
        // Consensus requires that a message is lost only together with its connection.
        if let Err(error @ (SendError::QueueFull | SendError::TooLarge)) = result {
            warn!(peer, %error, "closing a control connection");
            self.mesh.disconnect_peer(peer);
        }
    }

    /// Records the delay of a message that is handled at `now`, and logs a breach of Δ.
    pub fn record_delay(
        &mut self,
        peer: usize,
        timestamp_us: u64,
        now: Instant,
        unix_time_ms: u64,
    ) {
        if timestamp_us != 0
            && let Some(delay) = self.mesh.get_one_way_delay(peer, timestamp_us, now)
            && self.reports[peer]
                .delay
                .record_sample(delay, self.delta, unix_time_ms)
        {
            let (delay_ms, delta_ms) =
                (delay.as_micros().div_ceil(1_000), self.parameters.delta_ms);
            warn!(
                peer,
                delay_ms, delta_ms, "a control message breached the delay bound"
            );
        }
    }

    /// Records a gap of over 2Δ since the previous message of `peer`. The messages of a stalled
    /// sender show no delay, since it dates them when it runs again.
    pub fn record_gap(&mut self, peer: usize, now: Instant, unix_time_ms: u64) {
        let max_gap = 2 * self.delta;
        if let Some(previous) = self.last_message_times[peer].replace(now)
            && now - previous > max_gap
        {
            let gaps = &mut self.reports[peer].message_gaps;
            gaps.record_sample(now - previous, max_gap, unix_time_ms);
        }
    }

    pub fn handle_disconnection(&mut self, peer: usize) {
        self.last_message_times[peer] = None;
    }

    /// Counts an invalid message. The log gets the 1st, 2nd, 4th, 8th... of each peer.
    pub fn record_invalid_message(&mut self, peer: usize, error: &dyn std::fmt::Display) {
        let count = &mut self.reports[peer].invalid_message_count;
        *count += 1;
        if count.is_power_of_two() {
            warn!(peer, count, %error, "a peer sent an invalid control message");
        }
    }

    /// Returns the latest round trip, or `None` if no probe has returned for too long.
    pub fn get_fresh_round_trip(&self, peer: usize, now: Instant) -> Option<Duration> {
        self.mesh
            .get_round_trip(peer)
            .filter(|_| !self.mesh.is_probe_overdue(peer, now, 2 * self.delta))
    }

    /// Returns the state of each link, and the total bytes sent and received.
    pub fn build_reports(&self) -> (Vec<ControlLinkReport>, u64, u64) {
        let (mut reports, mut sent_bytes, mut received_bytes) = (self.reports.clone(), 0, 0);
        for (peer, report) in reports.iter_mut().enumerate() {
            let statistics = self.mesh.get_statistics(peer);
            report.is_connected = self.mesh.is_connected(peer);
            report.round_trip_us = self
                .mesh
                .get_round_trip(peer)
                .map(|time| time.as_micros() as u64);
            report.duplicate_connection_count = statistics.duplicate_count;
            report.last_error = statistics.last_error;
            sent_bytes += statistics.sent_bytes;
            received_bytes += statistics.received_bytes;
        }
        (reports, sent_bytes, received_bytes)
    }
}
