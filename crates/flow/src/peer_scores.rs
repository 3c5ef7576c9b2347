//! What a node knows about its peers as sources of data.

use vatrena_types::PeerIndex;

use std::{sync::OnceLock, time::Duration};

/// Assumed until a connection is measured.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A peer reports part of each measurement, so it is capped before any arithmetic.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(60);
const SMOOTHING_DIVISOR: u32 = 8;
/// Added to a round trip for the time to read and send an answer.
const SERVICE_TIME: Duration = Duration::from_millis(5);
/// A penalty is the time until it has expired. Each of these intervals doubles the peer's cost.
const PENALTY_POINT: Duration = Duration::from_secs(5);
const MAX_PENALTY_POINTS: u32 = 10;
/// One failure outweighs this many answers, so alternating between them gains a peer nothing.
const ANSWERS_PER_POINT: u32 = 8;
/// Requests that fail within this interval count as one failure.
const FAILURE_INTERVAL: Duration = Duration::from_millis(100);

/// How a request ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Answered,
    /// The peer denied data that it should have.
    Incomplete,
    TimedOut,
    Invalid,
}

#[derive(Debug, Clone, Default)]
struct Peer {
    is_source: bool,
    is_connected: bool,
    /// Smoothed, since one sample includes jitter; `None` until the connection is measured.
    round_trip: Option<Duration>,
    penalized_until: Duration,
    next_failure_at: Duration,
}

/// Ranks the sources by round trip and by the outcomes of requests. A penalty outlasts a connection.
#[derive(Debug, Clone)]
pub struct PeerScores {
    peers: Vec<Peer>,
    /// Of the connected sources. Empty after a change, until it is needed again.
    sorted_round_trips: OnceLock<Vec<Duration>>,
}

impl PeerScores {
    /// `sources` has, for each peer, whether it may be asked for data.
    pub fn new(sources: &[bool]) -> Self {
        let create_peer = |&is_source| Peer {
            is_source,
            ..Peer::default()
        };
        Self {
            peers: sources.iter().map(create_peer).collect(),
            sorted_round_trips: OnceLock::new(),
        }
    }

    /// Replaces the argument of [`Self::new`] with one that is at least as long.
    pub fn set_sources(&mut self, sources: &[bool]) {
        self.peers.resize(sources.len(), Peer::default());
        for (peer, &is_source) in self.peers.iter_mut().zip(sources) {
            peer.is_source = is_source;
        }
        self.sorted_round_trips.take();
    }

    /// Returns a copy for a machine with another time origin, at which `now` is `other_now`.
    pub fn copy_for_origin(&self, now: Duration, other_now: Duration) -> Self {
        let mut copy = self.clone();
        for peer in &mut copy.peers {
            for time in [&mut peer.penalized_until, &mut peer.next_failure_at] {
                *time = other_now + time.saturating_sub(now);
            }
        }
        copy
    }

    pub fn set_connected(&mut self, peer: PeerIndex, is_connected: bool) {
        self.peers[peer].is_connected = is_connected;
        self.sorted_round_trips.take();
    }

    pub fn record_round_trip(&mut self, peer: PeerIndex, round_trip: Duration) {
        let round_trip = round_trip.min(MAX_ROUND_TRIP);
        let smoothed = self.peers[peer].round_trip.get_or_insert(round_trip);
        *smoothed = (*smoothed * (SMOOTHING_DIVISOR - 1) + round_trip) / SMOOTHING_DIVISOR;
        // Jitter does not halve a round trip, but the end of a queue does.
        *smoothed = (*smoothed).min(2 * round_trip);
        self.sorted_round_trips.take();
    }

    pub fn record_outcome(&mut self, now: Duration, peer: PeerIndex, outcome: Outcome) {
        let peer = &mut self.peers[peer];
        let points = match outcome {
            Outcome::Answered => {
                let credit = PENALTY_POINT / ANSWERS_PER_POINT;
                peer.penalized_until = peer.penalized_until.saturating_sub(credit);
                return;
            }
            Outcome::Invalid => MAX_PENALTY_POINTS,
            _ if now < peer.next_failure_at => return,
            Outcome::Incomplete => 1,
            Outcome::TimedOut => 3,
        };
        peer.next_failure_at = now + FAILURE_INTERVAL;
        peer.penalized_until = (peer.penalized_until.max(now) + points * PENALTY_POINT)
            .min(now + MAX_PENALTY_POINTS * PENALTY_POINT);
    }

    /// Returns the relative cost of asking `peer`: its response time, doubled for each penalty point.
    pub fn get_cost(&self, now: Duration, peer: PeerIndex) -> f64 {
        let penalty = self.peers[peer].penalized_until.saturating_sub(now);
        // Claiming a round trip of zero attracts no more requests than half the median does.
        let round_trip = self
            .get_round_trip(peer)
            .max(self.get_median_round_trip() / 2);
        (round_trip + SERVICE_TIME).as_secs_f64() * penalty.div_duration_f64(PENALTY_POINT).exp2()
    }

    /// Returns the time in which `peer` should answer, before the transfer itself. A peer cannot
    /// extend it by inflating its own round trip beyond twice the median.
    pub fn get_response_timeout(&self, peer: PeerIndex) -> Duration {
        2 * self
            .get_round_trip(peer)
            .min(2 * self.get_median_round_trip())
    }

    pub fn is_source(&self, peer: PeerIndex) -> bool {
        self.peers[peer].is_source
    }

    pub fn is_connected(&self, peer: PeerIndex) -> bool {
        self.peers[peer].is_connected
    }

    pub fn get_round_trip(&self, peer: PeerIndex) -> Duration {
        self.peers[peer].round_trip.unwrap_or(INITIAL_ROUND_TRIP)
    }

    /// Iterates over the connected sources.
    pub fn iter_sources(&self) -> impl Iterator<Item = PeerIndex> {
        PeerIndex::iter_below(self.peers.len())
            .filter(|&peer| self.peers[peer].is_source && self.peers[peer].is_connected)
    }

    /// Returns the lower median over the connected sources.
    pub fn get_median_round_trip(&self) -> Duration {
        let round_trips = self.list_round_trips();
        let nearest = &round_trips[..round_trips.len().div_ceil(2)];
        nearest.last().copied().unwrap_or(INITIAL_ROUND_TRIP)
    }

    fn list_round_trips(&self) -> &[Duration] {
        self.sorted_round_trips.get_or_init(|| {
            let sources = self.iter_sources();
            let mut round_trips: Vec<_> = sources.map(|peer| self.get_round_trip(peer)).collect();
            round_trips.sort_unstable();
            round_trips
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_answers_nine_of_ten_requests_becomes_expensive_and_recovers() {
        let (mut scores, mut now) = (PeerScores::new(&[true; 2]), Duration::ZERO);
        for serial in 1..=100 {
            now += Duration::from_millis(20);
            let outcome = [Outcome::TimedOut, Outcome::Answered][usize::from(serial % 10 != 0)];
            scores.record_outcome(now, PeerIndex(0), outcome);
        }
        assert!(scores.get_cost(now, PeerIndex(0)) > 500.0 * scores.get_cost(now, PeerIndex(1)));
        now += MAX_PENALTY_POINTS * PENALTY_POINT;
        assert_eq!(
            scores.get_cost(now, PeerIndex(0)),
            scores.get_cost(now, PeerIndex(1))
        );
    }

    #[test]
    fn a_false_round_trip_has_a_bounded_effect() {
        let mut scores = PeerScores::new(&[true; 3]);
        for (peer, round_trip_ms) in [0, 100, u64::MAX].into_iter().enumerate() {
            scores.set_connected(PeerIndex(peer), true);
            scores.record_round_trip(PeerIndex(peer), Duration::from_millis(round_trip_ms));
        }
        assert!(
            2.0 * scores.get_cost(Duration::ZERO, PeerIndex(0))
                > scores.get_cost(Duration::ZERO, PeerIndex(1))
        );
        assert_eq!(
            scores.get_response_timeout(PeerIndex(2)),
            Duration::from_millis(400)
        );
    }
}
