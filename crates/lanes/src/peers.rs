//! The state of the bulk connections.

use std::time::Duration;

use crate::PeerIndex;

/// Assumed until a connection is measured.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);

#[derive(Debug, Clone)]
struct Peer {
    is_source: bool,
    is_connected: bool,
    round_trip: Duration,
}

#[derive(Debug)]
pub(crate) struct Peers {
    peers: Vec<Peer>,
    /// `None` after a change, until it is needed again.
    median_round_trip: std::cell::Cell<Option<Duration>>,
}

impl Peers {
    pub fn new(sources: &[bool]) -> Self {
        let create_peer = |&is_source| Peer {
            is_source,
            is_connected: false,
            round_trip: INITIAL_ROUND_TRIP,
        };
        Self {
            peers: sources.iter().map(create_peer).collect(),
            median_round_trip: None.into(),
        }
    }

    pub fn set_connected(&mut self, peer: PeerIndex, is_connected: bool) {
        self.peers[peer].is_connected = is_connected;
        self.median_round_trip.set(None);
    }

    pub fn set_round_trip(&mut self, peer: PeerIndex, round_trip: Duration) {
        self.peers[peer].round_trip = round_trip;
        self.median_round_trip.set(None);
    }

    pub fn is_source(&self, peer: PeerIndex) -> bool {
        self.peers[peer].is_source
    }

    pub fn get_round_trip(&self, peer: PeerIndex) -> Duration {
        self.peers[peer].round_trip
    }

    /// Iterates over the connected sources. On a validator, those are the other validators.
    pub fn iter_sources(&self) -> impl Iterator<Item = PeerIndex> {
        (0..self.peers.len())
            .filter(|&peer| self.peers[peer].is_source && self.peers[peer].is_connected)
    }

    /// Returns the lower median over the connected sources.
    pub fn get_median_round_trip(&self) -> Duration {
        let median = self.median_round_trip.get().unwrap_or_else(|| {
            let mut round_trips: Vec<_> = self
                .iter_sources()
                .map(|peer| self.get_round_trip(peer))
                .collect();
            round_trips.sort_unstable();
            round_trips
                .get(round_trips.len().saturating_sub(1) / 2)
                .copied()
                .unwrap_or(INITIAL_ROUND_TRIP)
        });
        self.median_round_trip.set(Some(median));
        median
    }
}
