//! Installation, supervision and closing of connections.

use std::time::Instant;

use mio::Token;
use tracing::{debug, info};

use super::{Event, Mesh};
use crate::connection::Connection;
use crate::connector::{HandshakeOutcome, SOCKET_INTEREST};
use crate::error::ConnectionError;
use crate::handshake::Authenticated;
use crate::preface::{ACCEPTED, Refusal};

impl Mesh {
    /// Closes the connection to `peer` and drops its queued frames. The dialing side reconnects.
    pub fn disconnect_peer(&mut self, peer: usize) {
        if self.is_connected(peer) {
            self.close_connection(peer, ConnectionError::ClosedLocally);
        }
    }

    pub(super) fn close_connection(&mut self, peer: usize, error: ConnectionError) {
        if self.peers[peer].close_connection(&error) {
            info!(plane = %self.shared.config.plane, peer, %error, "peer disconnected");
            self.pending_events.push(Event::Disconnected(peer));
        }
        self.deadlines[peer] = None;
        self.barriers.release_peer(peer);
        self.connector.schedule_dial(peer, &error, Instant::now());
    }

    pub(super) fn maintain_connections(&mut self, now: Instant) {
        for peer in 0..self.peers.len() {
            self.resume_writes(peer, now);
            let (has_input, config) = (self.read_queue.contains(peer), &self.shared.config);
            if let Err(error) = self.peers[peer].check_timeouts(self.idle_at, has_input, config) {
                self.close_connection(peer, error);
            }
        }
    }

    pub(super) fn advance_handshakes(&mut self, now: Instant, is_maintenance_due: bool) {
        let (config, registry) = (&self.shared.config, self.poll.registry());
        for outcome in self
            .connector
            .advance_connections(now, is_maintenance_due, config, registry)
        {
            match outcome {
                HandshakeOutcome::Authenticated(stream) if self.is_key_in_use(stream.peer, now) => {
                    self.refuse_duplicate(stream);
                }
                HandshakeOutcome::Authenticated(stream) => {
                    let peer = stream.peer;
                    if let Err(error) = self.install_connection(stream, now) {
                        self.close_connection(peer, error);
                    }
                }
                HandshakeOutcome::DialFailed { peer, error } => {
                    self.peers[peer].statistics.last_error = Some(error.to_string());
                }
            }
        }
    }

    fn is_key_in_use(&self, peer: usize, now: Instant) -> bool {
        let silence = self.shared.config.replacement_silence;
        self.get_connection(peer)
            .is_some_and(|current| now < current.last_received_at + silence)
    }

    fn refuse_duplicate(&mut self, mut stream: Authenticated) {
        self.peers[stream.peer].statistics.duplicate_count += 1;
        // The verdict only explains the refusal. The connection closes in either case.
        let _ = stream.send_verdict(Refusal::DuplicateKey as u8);
        self.connector.log_failure(
            &self.shared.config,
            Some(stream.peer),
            stream.transport.remote_address,
            &ConnectionError::Refused(Refusal::DuplicateKey),
        );
    }

    fn install_connection(
        &mut self,
        mut stream: Authenticated,
        now: Instant,
    ) -> Result<(), ConnectionError> {
        let peer = stream.peer;
        if self.is_connected(peer) {
            self.close_connection(peer, ConnectionError::Replaced);
        }
        if stream.is_inbound() {
            stream.send_verdict(ACCEPTED)?;
        }
        let socket = stream.transport.get_stream();
        self.poll
            .registry()
            .reregister(socket, Token(peer), SOCKET_INTEREST)?;
        let mut connection = Connection::new(stream, now, &self.shared);
        connection.issued_grant.set_rate(self.get_initial_grant());
        self.peers[peer].connection = Some(connection);
        self.peers[peer].statistics.connection_count += 1;
        self.pending_events.push(Event::Connected(peer));
        self.schedule_read(peer);
        self.write_queue.push_index(peer);
        debug!(plane = %self.shared.config.plane, peer, "peer connected");
        Ok(())
    }
}
