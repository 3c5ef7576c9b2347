//! The state of the bulk connections.

use std::time::Duration;

use crate::PeerIndex;

/// Assumed until a connection is measured.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A peer reports part of each measurement, so it is capped before any arithmetic.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(60);
const SMOOTHING_DIVISOR: u32 = 8;

#[derive(Debug, Clone)]
struct Peer {
    is_source: bool,
    is_connected: bool,
    /// Smoothed, since one sample includes jitter; `None` until the connection is measured.
    round_trip: Option<Duration>,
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
            round_trip: None,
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
        let round_trip = round_trip.min(MAX_ROUND_TRIP);
        let smoothed = self.peers[peer].round_trip.get_or_insert(round_trip);
        *smoothed = (*smoothed * (SMOOTHING_DIVISOR - 1) + round_trip) / SMOOTHING_DIVISOR;
        self.median_round_trip.set(None);
    }

    pub fn is_source(&self, peer: PeerIndex) -> bool {
        self.peers[peer].is_source
    }

    pub fn get_round_trip(&self, peer: PeerIndex) -> Duration {
        self.peers[peer].round_trip.unwrap_or(INITIAL_ROUND_TRIP)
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
