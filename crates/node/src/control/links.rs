//! The control connections, and the measurement of every delay on them.

use std::time::{Duration, Instant};

use tracing::warn;
use vatrena_network::{Frame, Mesh, Priority, SendError};
use vatrena_replica::control_plane::ControlFrame;
use vatrena_types::ValidatorSet;

use super::ControlLinkReport;

pub(super) struct Links {
    pub mesh: Mesh,
    delta: Duration,
    reports: Vec<ControlLinkReport>,
    /// When the last consensus message of each peer's current connection was handled.
    last_message_times: Vec<Option<Instant>>,
}

impl Links {
    pub fn new(mesh: Mesh, delta: Duration) -> Self {
        let peer_count = mesh.get_peer_count();
        Self {
            mesh,
            delta,
            reports: vec![ControlLinkReport::default(); peer_count],
            last_message_times: vec![None; peer_count],
        }
    }

    pub fn send_frame(
        &mut self,
        recipients: ValidatorSet,
        frame: ControlFrame,
        deadline: Option<Instant>,
    ) {
        let frame = Frame {
            head: frame.encode_head(),
            body: frame.payload,
        };
        for peer in recipients.iter().map(usize::from) {
            let result = match deadline {
                Some(deadline) => {
                    self.mesh
                        .send_lazily(peer, Priority::Live, frame.clone(), deadline)
                }
                None => self.mesh.send_frame(peer, Priority::Live, frame.clone()),
            };
            // Consensus requires that a message is lost only together with its connection.
            if let Err(error @ (SendError::QueueFull | SendError::TooLarge)) = result {
                warn!(peer, %error, "closing a control connection");
                self.mesh.disconnect_peer(peer);
            }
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
            let (delay_ms, delta_ms) = (delay.as_micros().div_ceil(1_000), self.delta.as_millis());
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
