//! Barriers over the input, and detection of own stalls that a barrier cannot make up for.
//!
//! The first poll after [`Mesh::begin_barrier`] asks the kernel for the ready sockets and reads them.
//! Usually that drains them all, and the barrier has passed. Only for a peer with input left does it
//! record a position in the peer's stream, which later polls must reach.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::{Event, Mesh};

/// The barriers that one poll has found new.
struct BarrierGroup {
    ids: Range<u64>,
    /// Each awaited peer, with the count of bytes of its connection that must be handled.
    targets: Vec<(usize, u64)>,
}

#[derive(Default)]
pub(super) struct Barriers {
    /// Begun since the last poll.
    new_ids: Range<u64>,
    groups: VecDeque<BarrierGroup>,
    /// When a poll last left no input in the sockets.
    drained_at: Option<Instant>,
}

impl Barriers {
    pub(super) fn is_any_open(&self) -> bool {
        !self.new_ids.is_empty() || !self.groups.is_empty()
    }

    /// Stops waiting for the first `handled_bytes` of the connection to `peer`.
    pub(super) fn record_progress(&mut self, peer: usize, handled_bytes: u64) {
        for group in &mut self.groups {
            (group.targets).retain(|&(index, target)| index != peer || target > handled_bytes);
        }
    }

    pub(super) fn release_peer(&mut self, peer: usize) {
        self.record_progress(peer, u64::MAX);
    }
}

impl Mesh {
    /// Begins a barrier and returns its id; ids ascend. [`Mesh::poll_events`] reports
    /// [`Event::BarrierPassed`] after every event that stems from bytes that have reached this host by
    /// now. Bytes that arrive after the next poll do not delay it.
    ///
    /// It skips only a peer that has exhausted its [`ReceiveLimit`](crate::ReceiveLimit), which a stall
    /// of this node cannot cause, or that [`Mesh::set_receive_paused`] has paused.
    pub fn begin_barrier(&mut self) -> u64 {
        self.barriers.new_ids.end += 1;
        self.barriers.new_ids.end - 1
    }

    /// Must follow a readiness check, so that every peer with input is in the read queue.
    pub(super) fn advance_barriers(&mut self) {
        let end = self.barriers.new_ids.end;
        let ids = std::mem::replace(&mut self.barriers.new_ids, end..end);
        if !ids.is_empty() {
            let targets = (self.read_queue.iter_indexes())
                .filter_map(|peer| Some((peer, self.get_connection(peer)?.get_arrived_bytes())))
                .collect();
            (self.barriers.groups).push_back(BarrierGroup { ids, targets });
        }
        let groups = &mut self.barriers.groups;
        while let Some(group) = groups.pop_front_if(|group| group.targets.is_empty()) {
            (self.pending_events).extend(group.ids.map(Event::BarrierPassed));
        }
    }

    /// Whether the peer's host ended the last connection to it.
    pub fn is_closed_by_peer(&self, peer: usize) -> bool {
        self.peers[peer].is_closed_by_peer
    }

    /// Returns whether `peer` may have met a closed window without a stall of this node. Must precede
    /// every read of its socket, which reopens the window.
    pub(super) fn has_window_closed(&self, peer: usize, now: Instant) -> bool {
        let config = &self.shared.config;
        config.stall_threshold.is_some()
            && self.peers[peer].is_window_at_risk_between_polls(now, config)
    }

    /// Empties the sockets of a backlog that outlasts a quarter of the stall threshold. A barrier
    /// cannot see behind a closed window, and Byzantine peers can slow every turn. Reporting an
    /// interruption instead would let them keep this validator from signing.
    pub(super) fn spool_backlog(&mut self) {
        let (Some(threshold), now) = (self.shared.config.stall_threshold, self.last_run_at) else {
            return;
        };
        let drained_at = self.barriers.drained_at.get_or_insert(now);
        if !self.read_queue.is_empty() && now < *drained_at + threshold / 4 {
            return;
        }
        *drained_at = now;
        let mut is_interrupted = false;
        for peer in self.read_queue.iter_indexes() {
            is_interrupted |= self.has_window_closed(peer, now);
            is_interrupted |= self.peers[peer].spool_input(now);
        }
        if is_interrupted {
            self.pending_events.push(Event::InputInterrupted);
        }
    }

    /// Returns the current time. If the mesh has not run for long, apart from a wait of `timeout`,
    /// reports whether input may be missing.
    pub(super) fn detect_stall(&mut self, timeout: Duration) -> Instant {
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut self.last_run_at, now);
        let threshold = self.shared.config.stall_threshold;
        if threshold.is_some_and(|threshold| gap > timeout + threshold) {
            // The budgets of peers whose readiness is not yet known must not count idle time.
            (0..self.peers.len()).for_each(|peer| self.schedule_read(peer));
            for connection in self.peers.iter_mut().flat_map(|peer| &mut peer.connection) {
                connection.transport.handle_stall(gap);
            }
            let is_interrupted = gap > self.shared.config.get_max_stall()
                || (self.peers.iter()).any(|peer| peer.is_window_at_risk(now, &self.shared.config));
            if is_interrupted {
                self.pending_events.push(Event::InputInterrupted);
                // A suspended host drops its input, so the silence proves nothing. A peer takes a closed connection
                // for a crash (S4).
                for connection in self.peers.iter_mut().flat_map(|peer| &mut peer.connection) {
                    connection.last_received_at = now;
                }
            }
        }
        now
    }
}
