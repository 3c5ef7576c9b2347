//! Replacement of the peer list and the settings of a running mesh.

use std::collections::HashMap;
use std::time::Instant;

use mio::Events;
use vatrena_flow::RateLimiter;

use super::{CONNECTION_LIMIT, Event, Mesh};
use crate::config::MeshConfig;
use crate::error::BindError;
use crate::frame::MAX_WIRE_FRAME_BYTES;
use crate::hooks::MeshHooks;
use crate::peer::Peer;

pub(super) fn check_config(config: &MeshConfig) -> Result<(), BindError> {
    if config.max_frame_bytes > MAX_WIRE_FRAME_BYTES {
        return Err(BindError::FrameLimit(config.max_frame_bytes));
    }
    let mut key_indexes = HashMap::new();
    for (second_index, peer) in config.peers.iter().enumerate() {
        let entry = (peer.key.0, peer.dial_address.is_some());
        if let Some(first_index) = key_indexes.insert(entry, second_index)
            && peer.key != config.identity.get_public_key()
        {
            return Err(BindError::DuplicateKey {
                first_index,
                second_index,
            });
        }
    }
    Ok(())
}

impl Mesh {
    /// Continues with `config`, which has the same plane, chain id and listener, and at least as many peers.
    /// A connection stays open unless its entry or the own key differs.
    pub fn reconfigure(&mut self, config: MeshConfig) -> Result<(), BindError> {
        check_config(&config)?;
        self.flush_frames();
        let previous = std::mem::replace(&mut self.shared.config, config);
        let config = &self.shared.config;
        let has_new_key = config.identity.get_public_key() != previous.identity.get_public_key();
        // Earlier frames may be in flight to a peer that does not know the lower timeout.
        if config.idle_timeout < previous.idle_timeout {
            for connection in self.peers.iter_mut().flat_map(|peer| &mut peer.connection) {
                connection.last_received_at = Instant::now();
            }
        }
        // The connector has a copy of these.
        if !has_new_key
            && config.peers == previous.peers
            && config.published_addresses == previous.published_addresses
            && config.handshake_timeout == previous.handshake_timeout
        {
            return Ok(());
        }
        for (peer, entry) in previous.peers.iter().enumerate() {
            if has_new_key || *entry != self.shared.config.peers[peer] {
                self.disconnect_peer(peer);
                self.pending_dials.retain(|dial| dial.stream.peer != peer);
            }
        }
        self.add_peers();
        let needs_dial = |peer: usize| {
            self.peers[peer].connection.is_none()
                && self
                    .pending_dials
                    .iter()
                    .all(|dial| dial.stream.peer != peer)
        };
        self.connector
            .restart(&self.shared.config, self.waker.clone(), needs_dial)
    }

    /// Appends the events that the next poll would report first, such as the disconnections of [`Self::reconfigure`].
    pub fn take_events(&mut self, events: &mut Vec<Event>) {
        events.append(&mut self.pending_events);
    }

    /// Closes the listener and every connection, and returns the hooks for a later mesh.
    pub fn close(mut self) -> MeshHooks {
        MeshHooks {
            link_layer: self.connector.stop_thread().link_layer,
            frame_filter: self.frame_filter,
        }
    }

    fn add_peers(&mut self) {
        let peer_count = self.shared.config.peers.len();
        self.peers.resize_with(peer_count, || {
            let mut peer = Peer::default();
            peer.set_receive_limit(
                self.shared.config.receive_limit,
                &self.shared,
                Instant::now(),
            );
            peer
        });
        self.readiness_events = Events::with_capacity(2 * peer_count + 1);
        self.connection_limiters
            .resize(peer_count, RateLimiter::new(CONNECTION_LIMIT));
        self.deadlines.resize(peer_count, None);
        self.read_queue.set_index_count(peer_count);
        self.write_queue.set_index_count(peer_count);
    }
}
