//! The control connections, and the measurement of every delay on them.

use std::time::{Duration, Instant};

use tracing::warn;
use vatrena_consensus::ConsensusStatus;
use vatrena_network::{BindError, Frame, Mesh, MeshConfig, Priority, SendError};
use vatrena_replica::control_plane::{ControlFrame, MessageCounts};
use vatrena_types::{ValidatorIndex, ValidatorSet};

use super::{ControlLinkReport, TimingBounds, own_stalls::OwnStalls};
use crate::TrafficReport;

/// How long, beyond Δ, a peer's report of its faults applies. The peer repeats it four times a second.
const FAULT_REPORT_LIFETIME: Duration = Duration::from_secs(2);

pub(super) struct Links {
    pub mesh: Mesh,
    delta: Duration,
    reports: Vec<ControlLinkReport>,
    pub own_stalls: OwnStalls,
    created_at: Instant,
    sent_messages: MessageCounts,
    /// When the last consensus message of each peer was handled, on any connection.
    last_message_times: Vec<Option<Instant>>,
    /// The last faults that each peer has reported, and when.
    fault_reports: Vec<Option<(Vec<u8>, Instant)>>,
}

impl Links {
    pub fn new(mesh: Mesh, delta: Duration) -> Self {
        let peer_count = mesh.get_peer_count();
        Self {
            mesh,
            delta,
            reports: vec![ControlLinkReport::default(); peer_count],
            own_stalls: OwnStalls::default(),
            created_at: Instant::now(),
            sent_messages: MessageCounts::default(),
            last_message_times: vec![None; peer_count],
            fault_reports: vec![None; peer_count],
        }
    }

    pub fn reconfigure(&mut self, config: MeshConfig, delta: Duration) -> Result<(), BindError> {
        self.mesh.reconfigure(config)?;
        let peer_count = self.mesh.get_peer_count();
        self.delta = delta;
        self.reports
            .resize(peer_count, ControlLinkReport::default());
        self.last_message_times
            .resize(peer_count, Some(Instant::now()));
        self.fault_reports.resize(peer_count, None);
        Ok(())
    }

    pub fn send_frame(
        &mut self,
        recipients: ValidatorSet,
        frame: ControlFrame,
        deadline: Option<Instant>,
    ) {
        let connected = (recipients.iter()).filter(|&peer| self.mesh.is_connected(peer.into()));
        self.sent_messages.record_frame(&frame, connected.count());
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

    pub fn build_traffic_report(&mut self) -> TrafficReport {
        TrafficReport::new(self.mesh.read_packet_counts(), &self.sent_messages)
    }

    /// Records the delay of a message that is handled at `now`, and the gap before it.
    pub fn record_message(
        &mut self,
        peer: usize,
        timestamp_us: u64,
        now: Instant,
        unix_time_ms: u64,
    ) {
        let (report, delta) = (&mut self.reports[peer], self.delta);
        if timestamp_us != 0
            && let Some(delay) = self.mesh.get_one_way_delay(peer, timestamp_us, now)
        {
            report.delay.record_sample(delay, delta, unix_time_ms);
            let delay = self.own_stalls.subtract_stalls(delay, now);
            if (report.sender_delay).record_sample(delay, delta, unix_time_ms) {
                let (delay_ms, delta_ms) = (delay.as_micros().div_ceil(1_000), delta.as_millis());
                warn!(
                    peer,
                    delay_ms, delta_ms, "a control message breached the delay bound"
                );
            }
        }
        // The messages of a stalled sender show no delay, since it dates them when it runs again. A
        // sender whose clock is younger than the gap has restarted instead.
        if let Some(previous) = self.last_message_times[peer].replace(now)
            && Duration::from_micros(timestamp_us) > now - previous
            && let gap = self.own_stalls.subtract_stalls(now - previous, now)
            && gap > 2 * delta
        {
            (report.message_gaps).record_sample(gap, 2 * delta, unix_time_ms);
        }
    }

    pub fn record_faults(&mut self, peer: usize, payload: &[u8], now: Instant) {
        let max_bytes = 1 + self.fault_reports.len() + TimingBounds::ENCODED_BYTES;
        let message = payload.iter().copied().take(max_bytes);
        self.fault_reports[peer] = Some((message.collect(), now));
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

    /// Returns whether [`Self::get_fresh_round_trip`] was at most 2Δ when the last connection to `peer` closed.
    pub fn was_timely_at_closure(&self, peer: usize) -> bool {
        self.mesh.was_timely_at_closure(peer, 2 * self.delta)
    }

    /// Returns the state of each link, and the total bytes sent and received.
    pub fn build_reports(
        &self,
        status: &ConsensusStatus,
        now: Instant,
    ) -> (Vec<ControlLinkReport>, u64, u64) {
        let (mut reports, mut sent_bytes, mut received_bytes) = (self.reports.clone(), 0, 0);
        for (peer, report) in reports.iter_mut().enumerate() {
            let statistics = self.mesh.get_statistics(peer);
            report.is_connected = self.mesh.is_connected(peer);
            report.round_trip_us = self
                .mesh
                .get_round_trip(peer)
                .map(|time| time.as_micros() as u64);
            let silence = now - self.last_message_times[peer].unwrap_or(self.created_at);
            report.silence_ms = self.own_stalls.subtract_stalls(silence, now).as_millis() as u64;
            let validator = ValidatorIndex::from_usize(peer);
            report.is_live = status.live_peers.contains(validator);
            report.is_abstaining = status.abstaining_peers.contains(validator);
            report.clock_offset_ms = self.mesh.get_clock_offset_ms(peer);
            report.loss_permille = self.mesh.get_loss_permille(peer);
            report.duplicate_connection_count = statistics.duplicate_count;
            report.connection_count = statistics.connection_count;
            report.last_error = statistics.last_error;
            report.has_timed_out = statistics.has_timed_out;
            if let Some((ref message, received_at)) = self.fault_reports[peer]
                && now < received_at + self.delta + FAULT_REPORT_LIFETIME
            {
                report.apply_fault_message(message);
            }
            sent_bytes += statistics.sent_bytes;
            received_bytes += statistics.received_bytes;
        }
        (reports, sent_bytes, received_bytes)
    }
}
