//! Name resolution that never blocks the handshake thread.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};
use vatrena_runtime::{ThreadHandle, spawn_thread};

/// Minimum time between two lookups of one name.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);

/// A `host:port` to dial. A host name is looked up again while dialing continues, so a peer may
/// change its IP address.
pub(crate) struct DialAddress {
    text: String,
    resolved: Vec<SocketAddr>,
    attempt_count: usize,
    lookup: Option<ThreadHandle<io::Result<Vec<SocketAddr>>>>,
    next_lookup_at: Option<Instant>,
}

impl DialAddress {
    pub(crate) fn new(text: String) -> Self {
        Self {
            text,
            resolved: Vec::new(),
            attempt_count: 0,
            lookup: None,
            next_lookup_at: None,
        }
    }

    /// Returns each resolved address in turn, or `None` while none is known.
    pub(crate) fn poll_address(&mut self, now: Instant) -> io::Result<Option<SocketAddr>> {
        if let Ok(literal) = self.text.parse() {
            return Ok(Some(literal));
        }
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) {
            self.resolved = lookup.join().expect("name resolution does not panic")?;
        }
        if self.lookup.is_none() && self.next_lookup_at.is_none_or(|time| time <= now) {
            self.next_lookup_at = Some(now + LOOKUP_INTERVAL);
            let text = self.text.clone();
            let resolve = move || Ok(text.to_socket_addrs()?.collect());
            self.lookup = Some(spawn_thread("resolver", resolve)?);
        }
        self.attempt_count += 1;
        Ok(self
            .attempt_count
            .checked_rem(self.resolved.len())
            .map(|index| self.resolved[index]))
    }
}
