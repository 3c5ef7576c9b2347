//! Round-robin reading of the peers, within a budget per poll.

use std::time::{Duration, Instant};

use super::{Event, Mesh};
use crate::Plane;
use crate::budget::ReceiveLimit;
use crate::error::ConnectionError;
use crate::hooks::FilterOutput;
use crate::peer::Turn;

impl Mesh {
    /// Whether the next poll has work without waiting: input that the last one left, or a barrier.
    pub fn has_pending_input(&self) -> bool {
        !self.read_queue.is_empty()
            || !self.pending_events.is_empty()
            || self.barriers.is_any_open()
    }

    pub fn set_receive_limit(&mut self, peer: usize, limit: Option<ReceiveLimit>) {
        self.schedule_read(peer);
        self.peers[peer].set_receive_limit(limit, &self.shared, self.idle_at);
    }

    /// Stops or resumes reading from `peer`, so that TCP flow control pushes back on it. The
    /// setting outlives connections.
    pub fn set_receive_paused(&mut self, peer: usize, is_paused: bool) {
        if std::mem::replace(&mut self.peers[peer].is_receive_paused, is_paused) != is_paused {
            self.schedule_read(peer);
        }
    }

    pub(super) fn schedule_read(&mut self, peer: usize) {
        if !self.read_queue.contains(peer) {
            self.peers[peer].cap_receive_budget(self.idle_at);
            self.read_queue.push_index(peer);
        }
    }

    fn run_turn(&mut self, peer: usize, now: Instant) -> Result<Turn, ConnectionError> {
        if self.has_window_closed(peer, now) {
            self.pending_events.push(Event::InputInterrupted);
        }
        let mut filter_output = FilterOutput::default();
        let deliver = |message| match &mut self.frame_filter {
            Some(filter) => filter.filter_inbound(now, peer, message, &mut filter_output),
            None => self.pending_events.push(Event::Message(peer, message)),
        };
        let state = &mut self.peers[peer];
        let result = (state.receive_frames(now, &mut self.shared, deliver)).and_then(|turn| {
            state.update_interest(self.poll.registry(), peer)?;
            Ok(turn)
        });
        self.apply_filter_output(filter_output);
        result
    }

    /// Delivers what a control connection has received before its write failed, within the receive limit. A peer with
    /// a lower idle timeout may have closed it in a stall that is no interruption for this node.
    pub(super) fn read_remaining_input(&mut self, peer: usize, now: Instant) {
        if self.shared.config.plane == Plane::Control
            && let Some(connection) = &mut self.peers[peer].connection
        {
            connection.transport.socket.input.is_readable = true;
            // The peer may have met a full socket in a stall. That interruption must precede the disconnection.
            self.detect_stall(Duration::ZERO);
            while (self.run_turn(peer, now)).is_ok_and(|turn| turn.has_more_input) {}
        }
    }

    /// Gives turns to the peers with input until the poll budget is spent. The next call continues
    /// with the next peer.
    pub(super) fn read_from_peers(&mut self) {
        let mut spent_bytes = 0;
        while spent_bytes < self.shared.config.poll_budget_bytes && !self.read_queue.is_empty() {
            let now = self.detect_stall(Duration::ZERO);
            let peer = self.read_queue.pop_index().expect("the queue has a peer");
            match self.run_turn(peer, now) {
                Ok(turn) if turn.has_more_input => {
                    spent_bytes += turn.get_work_bytes();
                    self.read_queue.push_index(peer);
                    if let Some(connection) = &self.peers[peer].connection {
                        self.barriers
                            .record_progress(peer, connection.receiver.handled_bytes);
                    }
                }
                Ok(turn) => {
                    spent_bytes += turn.get_work_bytes();
                    self.barriers.release_peer(peer);
                }
                Err(error) => {
                    // The cost of a failed turn is unknown.
                    spent_bytes += self.shared.config.poll_budget_bytes / 4;
                    self.close_connection(peer, error);
                }
            }
            self.resume_writes(peer, now);
            self.deadlines[peer] = self.peers[peer].get_next_deadline();
        }
        self.spool_backlog();
    }
}
