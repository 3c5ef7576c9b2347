//! Installation, supervision and closing of connections.

use std::time::Instant;

use mio::Token;
use tracing::{debug, info};

use super::{Event, FIRST_DATAGRAM_TOKEN, Mesh};
use crate::connection::Connection;
use crate::connector::{Authenticated, HandshakeOutcome};
use crate::error::ConnectionError;
use crate::preface::{ACCEPTED, Refusal};
use crate::socket::SOCKET_INTEREST;

/// Each can cost a few system calls.
const MAX_OUTCOMES_PER_POLL: usize = 8;

/// A dialed stream whose acceptor has not yet sent its final verdict.
pub(super) struct PendingDial {
    pub(super) stream: Authenticated,
    expires_at: Instant,
}

impl Mesh {
    /// Closes the connection to `peer` and drops its queued frames. The dialing side reconnects.
    pub fn disconnect_peer(&mut self, peer: usize) {
        if self.is_connected(peer) {
            self.close_connection(peer, ConnectionError::ClosedLocally);
        }
    }

    pub(super) fn close_connection(&mut self, peer: usize, error: ConnectionError) {
        if let Some(connection) = &self.peers[peer].connection {
            let age = (connection.prober).get_estimate_age(Instant::now(), self.shared.clock);
            self.peers[peer].estimate_at_closure = connection.prober.get_round_trip().zip(age);
        }
        if self.peers[peer].close_connection(&error) {
            info!(plane = %self.shared.config.plane, peer, %error, "peer disconnected");
            self.pending_events.push(Event::Disconnected(peer));
        }
        self.deadlines[peer] = None;
        self.barriers.release_peer(peer);
        let permitted_at =
            (self.shared.clock).get_instant(self.connection_limiters[peer].get_ready_time(1));
        let now = Instant::now();
        let dial_at =
            permitted_at.max(now + error.get_redial_delay(self.shared.clock.get_elapsed(now)));
        self.connector.schedule_dial(peer, dial_at);
    }

    pub(super) fn maintain_connections(&mut self, now: Instant) {
        for peer in 0..self.peers.len() {
            self.resume_writes(peer, now);
            let (has_input, config) = (self.read_queue.contains(peer), &self.shared.config);
            let state = &mut self.peers[peer];
            state.restart_input_period();
            let result = (state.check_timeouts(self.idle_at, has_input, config))
                .and_then(|()| state.check_excess_input(config.max_excess_input_bytes));
            if let Err(error) = result {
                self.close_connection(peer, error);
            }
        }
    }

    /// Takes over the streams that the handshake thread has authenticated.
    pub(super) fn adopt_streams(&mut self, now: Instant) {
        for _ in 0..MAX_OUTCOMES_PER_POLL {
            match self.connector.pop_outcome() {
                None => return,
                Some(HandshakeOutcome::DialFailed { peer, error }) => {
                    self.peers[peer].statistics.record_error(&error);
                }
                Some(HandshakeOutcome::Authenticated(stream)) => {
                    let peer = stream.peer;
                    if let Err(error) = self.adopt_stream(stream, now) {
                        self.close_connection(peer, error);
                    }
                }
            }
        }
        self.waker.wake();
    }

    /// Installs the dialed streams whose verdict has arrived.
    pub(super) fn advance_pending_dials(&mut self, now: Instant) {
        for mut dial in std::mem::take(&mut self.pending_dials) {
            let error = match dial.stream.receive_verdict(now) {
                Ok(true) => {
                    self.install_connection(dial.stream, now);
                    continue;
                }
                Ok(false) if self.idle_at < dial.expires_at => {
                    self.pending_dials.push(dial);
                    continue;
                }
                Ok(false) => {
                    ConnectionError::HandshakeTimeout(self.shared.config.handshake_timeout)
                }
                Err(error) => error,
            };
            if let ConnectionError::RefusedByPeer(refusal) = error {
                (self.connector).log_failure(&dial.stream, ConnectionError::RefusedByPeer(refusal));
            }
            self.close_connection(dial.stream.peer, error);
        }
    }

    fn adopt_stream(
        &mut self,
        mut stream: Authenticated,
        now: Instant,
    ) -> Result<(), ConnectionError> {
        let peer = stream.peer;
        if stream.is_inbound()
            && let Some(refusal) = self.check_inbound_stream(peer, now)
        {
            // The verdict only explains the refusal. The connection closes in either case.
            _ = stream.send_verdict(refusal as u8);
            (self.connector).log_failure(&stream, ConnectionError::Refused(refusal));
            return Ok(());
        }
        if self.is_connected(peer) {
            self.close_connection(peer, ConnectionError::Replaced);
        }
        let socket = stream.transport.get_stream();
        (self.poll.registry()).register(socket, Token(peer), SOCKET_INTEREST)?;
        if stream.is_inbound() {
            stream.send_verdict(ACCEPTED)?;
            self.install_connection(stream, now);
        } else {
            let expires_at = now + self.shared.config.handshake_timeout;
            self.pending_dials.push(PendingDial { stream, expires_at });
        }
        Ok(())
    }

    fn check_inbound_stream(&mut self, peer: usize, now: Instant) -> Option<Refusal> {
        let silence = self.shared.config.replacement_silence;
        let current = self.get_connection(peer);
        if current.is_some_and(|current| self.idle_at < current.last_received_at + silence) {
            self.peers[peer].statistics.duplicate_count += 1;
            return Some(Refusal::DuplicateKey);
        }
        let is_permitted =
            self.connection_limiters[peer].has_tokens(self.shared.clock.get_elapsed(now));
        (!is_permitted).then_some(Refusal::TooFrequent)
    }

    fn install_connection(&mut self, stream: Authenticated, now: Instant) {
        let peer = stream.peer;
        self.connection_limiters[peer].consume_tokens(self.shared.clock.get_elapsed(now), 1);
        let mut connection = Connection::new(stream, now, &self.shared);
        let token = Token(FIRST_DATAGRAM_TOKEN + peer);
        if let Err(error) = connection.start_repair(&self.shared, self.poll.registry(), token) {
            info!(peer, %error, "cannot open a UDP socket, so only TCP repairs lost control packets");
        }
        self.peers[peer].statistics.transport_version = Some(connection.transport_version);
        self.peers[peer].connection = Some(connection);
        self.is_allocation_due = true;
        self.peers[peer].statistics.connection_count += 1;
        self.pending_events.push(Event::Connected(peer));
        self.schedule_read(peer);
        self.write_queue.push_index(peer);
        debug!(plane = %self.shared.config.plane, peer, "peer connected");
    }
}
