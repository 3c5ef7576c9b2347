//! Queueing, scheduling and pacing of outgoing frames.

use std::time::{Duration, Instant};

use super::Mesh;
use crate::error::{ConnectionError, SendError};
use crate::frame::{Frame, Priority};
use crate::hooks::FilterOutput;
use crate::pacer::Rates;

/// Bytes written to one peer before the next peer is served.
const WRITE_QUANTUM_BYTES: usize = 256 << 10;

impl Mesh {
    /// Queues `frame` for the next [`Mesh::flush_frames`]. Peers are served in the order of their first
    /// queued frame.
    pub fn send_frame(
        &mut self,
        peer: usize,
        priority: Priority,
        frame: Frame,
    ) -> Result<(), SendError> {
        self.filter_frame(peer, priority, frame, None)
    }

    /// Queues `frame` without causing a write before `deadline`. It leaves earlier if anything else
    /// is written to the peer.
    pub fn send_lazily(
        &mut self,
        peer: usize,
        priority: Priority,
        frame: Frame,
        deadline: Instant,
    ) -> Result<(), SendError> {
        self.filter_frame(peer, priority, frame, Some(deadline))
    }

    /// Writes queued frames, with one system call per peer. What exceeds the socket, the write
    /// quantum or the egress rate is written by later calls, which [`Mesh::poll_events`] makes.
    pub fn flush_frames(&mut self) {
        if self.write_queue.is_empty() {
            return;
        }
        let now = Instant::now();
        if self
            .egress_pacer
            .get_burst_bytes(Priority::CatchUp)
            .is_some()
        {
            return self.flush_paced(now);
        }
        for _ in 0..self.write_queue.get_length() {
            let Some(peer) = self.write_queue.pop_index() else {
                break;
            };
            self.write_to_peer(peer, now, Priority::CatchUp, WRITE_QUANTUM_BYTES);
        }
    }

    /// Writes all queued frames regardless of pacing, except lazy ones to otherwise idle peers, and
    /// closes each connection whose socket cannot take them.
    pub fn flush_or_disconnect(&mut self) {
        let now = Instant::now();
        while let Some(peer) = self.write_queue.pop_index() {
            self.write_to_peer(peer, now, Priority::CatchUp, usize::MAX);
        }
        for peer in 0..self.peers.len() {
            if let Some(since) = self
                .get_connection(peer)
                .and_then(|connection| connection.write_blocked_since)
            {
                self.close_connection(
                    peer,
                    ConnectionError::WriteStall(now.saturating_duration_since(since)),
                );
            }
        }
    }

    /// Paces the sum of the output to all peers.
    pub fn set_egress_rates(&mut self, rates: Rates) {
        self.egress_pacer.set_rates(rates, Instant::now());
    }

    /// Returns the frame bytes that wait in all of the peer's send queues.
    pub fn get_queued_bytes(&self, peer: usize) -> usize {
        Priority::ALL
            .into_iter()
            .map(|priority| self.get_queued_bytes_at(peer, priority))
            .sum()
    }

    /// Returns the frame bytes that wait in the peer's send queue of `priority`.
    pub fn get_queued_bytes_at(&self, peer: usize, priority: Priority) -> usize {
        self.get_connection(peer)
            .map_or(0, |entry| entry.send_queue.get_queued_bytes(priority))
    }

    fn filter_frame(
        &mut self,
        peer: usize,
        priority: Priority,
        frame: Frame,
        deadline: Option<Instant>,
    ) -> Result<(), SendError> {
        let Some(filter) = &mut self.frame_filter else {
            return self.enqueue_frame(peer, priority, frame, deadline);
        };
        let mut output = FilterOutput::default();
        filter.filter_outbound(Instant::now(), peer, priority, frame, &mut output);
        let mut result = Ok(());
        for (_, priority, frame) in output.outbound.extract_if(.., |entry| entry.0 == peer) {
            result = result.and(self.enqueue_frame(peer, priority, frame, deadline));
        }
        self.apply_filter_output(output);
        result
    }

    pub(super) fn enqueue_frame(
        &mut self,
        peer: usize,
        priority: Priority,
        frame: Frame,
        deadline: Option<Instant>,
    ) -> Result<(), SendError> {
        if frame.get_size_bytes() > self.shared.config.max_frame_bytes {
            return Err(SendError::TooLarge);
        }
        let state = &mut self.peers[peer];
        let connection = state.connection.as_mut().ok_or(SendError::NotConnected)?;
        connection.send_queue.push_frame(priority, frame)?;
        match deadline {
            Some(deadline) => {
                for earliest in [&mut state.write_deadline, &mut self.deadlines[peer]] {
                    *earliest = Some(earliest.map_or(deadline, |time| time.min(deadline)));
                }
            }
            None if connection.write_blocked_since.is_none() => self.write_queue.push_index(peer),
            None => {}
        }
        Ok(())
    }

    /// Spends the egress budget on the highest priority first, round robin among its peers.
    fn flush_paced(&mut self, now: Instant) {
        for priority in Priority::ALL {
            let quantum_bytes = (self.egress_pacer.get_burst_bytes(priority))
                .map_or(WRITE_QUANTUM_BYTES, |burst_bytes| {
                    burst_bytes.min(WRITE_QUANTUM_BYTES)
                });
            loop {
                if self.get_egress_resume_time(priority, now).is_some() {
                    return;
                }
                let peers = &self.peers;
                let is_eligible = |peer: usize| peers[peer].get_next_priority() <= priority;
                let Some(peer) = self.write_queue.remove_first(is_eligible) else {
                    break;
                };
                self.write_to_peer(peer, now, priority, quantum_bytes);
            }
        }
    }

    pub(super) fn write_to_peer(
        &mut self,
        peer: usize,
        now: Instant,
        lowest_priority: Priority,
        budget_bytes: usize,
    ) {
        let state = &mut self.peers[peer];
        let Some(connection) = &mut state.connection else {
            return;
        };
        match connection.write_frames(now, lowest_priority, budget_bytes, &mut self.shared) {
            Ok(byte_counts) => {
                for (priority, byte_count) in Priority::ALL.into_iter().zip(byte_counts) {
                    self.egress_pacer.consume_bytes(priority, now, byte_count);
                }
                state.write_deadline = None;
                if connection.write_blocked_since.is_none()
                    && let Some(priority) = connection.send_queue.get_next_priority()
                {
                    state.write_deadline = connection
                        .received_grant
                        .pacer
                        .get_resume_time(priority, now);
                    if state.write_deadline.is_none() {
                        self.write_queue.push_index(peer);
                    }
                }
                self.deadlines[peer] = state.get_next_deadline();
            }
            Err(error) => {
                self.read_remaining_input(peer, now);
                self.close_connection(peer, error.into());
            }
        }
    }

    /// Retries a blocked socket, applies a new grant, and sends a probe that cannot wait for other output.
    pub(super) fn resume_writes(&mut self, peer: usize, now: Instant) {
        if let Some(connection) = self.get_connection(peer)
            && (connection.write_blocked_since.is_some()
                || connection.received_grant.has_changed()
                || connection.prober.is_due(now, self.get_max_probe_interval()))
        {
            self.write_to_peer(peer, now, Priority::Live, 0);
        }
    }

    /// Returns how long a probe may wait for other output before it is written alone.
    pub(super) fn get_max_probe_interval(&self) -> Duration {
        2 * self.shared.config.probe_interval
    }

    /// Returns when [`Mesh::flush_frames`] can next make progress.
    pub(super) fn get_next_write_time(&self, now: Instant) -> Option<Instant> {
        let peers = self.write_queue.iter_indexes();
        let priority = peers
            .map(|peer| self.peers[peer].get_next_priority())
            .min()?;
        Some(self.get_egress_resume_time(priority, now).unwrap_or(now))
    }

    /// Returns when both the mesh's own rates and the link's budget admit `priority`, or `None` if they do at `now`.
    fn get_egress_resume_time(&self, priority: Priority, now: Instant) -> Option<Instant> {
        self.egress_pacer.get_burst_bytes(priority)?;
        let link_time = self.get_link_budget().get_peer_resume_time();
        self.egress_pacer
            .get_resume_time(priority, now)
            .max(link_time)
    }
}
