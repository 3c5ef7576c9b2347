//! The requests that peers have not answered yet.

use vatrena_types::PeerIndex;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// Unanswered requests by peer and key, each with its own deadline and weight. Only the caller moves
/// a deadline, so nothing that a peer sends can postpone one.
#[derive(Debug)]
pub struct RequestTracker<K> {
    /// For each peer, the deadline and weight of its requests.
    requests: Vec<BTreeMap<K, (Duration, u64)>>,
    deadlines: BTreeSet<(Duration, PeerIndex, K)>,
    peer_weights: Vec<u64>,
    total_weight: u64,
}

impl<K: Ord + Copy> RequestTracker<K> {
    pub fn new(peer_count: usize) -> Self {
        Self {
            requests: vec![BTreeMap::new(); peer_count],
            deadlines: BTreeSet::new(),
            peer_weights: vec![0; peer_count],
            total_weight: 0,
        }
    }

    /// `peer_count` must not decrease.
    pub fn set_peer_count(&mut self, peer_count: usize) {
        self.requests.resize_with(peer_count, BTreeMap::new);
        self.peer_weights.resize(peer_count, 0);
    }

    /// Adds a request, and replaces any of `peer` for `key`.
    pub fn add_request(&mut self, peer: PeerIndex, key: K, deadline: Duration, weight: u64) {
        self.remove_request(peer, key);
        self.requests[peer].insert(key, (deadline, weight));
        self.deadlines.insert((deadline, peer, key));
        self.peer_weights[peer] += weight;
        self.total_weight += weight;
    }

    /// Returns the deadline of the request, or `None` if `peer` owes no answer for `key`.
    pub fn remove_request(&mut self, peer: PeerIndex, key: K) -> Option<Duration> {
        let (deadline, weight) = self.requests[peer].remove(&key)?;
        self.deadlines.remove(&(deadline, peer, key));
        self.peer_weights[peer] -= weight;
        self.total_weight -= weight;
        Some(deadline)
    }

    /// Removes the requests of a disconnected peer, and returns their keys.
    pub fn remove_peer(&mut self, peer: PeerIndex) -> Vec<K> {
        let keys: Vec<_> = self.iter_keys(peer).collect();
        for &key in &keys {
            self.remove_request(peer, key);
        }
        keys
    }

    /// Removes and returns a request whose deadline has passed.
    pub fn pop_expired(&mut self, now: Duration) -> Option<(PeerIndex, K)> {
        let &(_, peer, key) = self.deadlines.first().filter(|first| first.0 <= now)?;
        self.remove_request(peer, key);
        Some((peer, key))
    }

    pub fn iter_keys(&self, peer: PeerIndex) -> impl Iterator<Item = K> {
        self.requests[peer].keys().copied()
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.deadlines.first().map(|first| first.0)
    }

    pub fn get_peer_weight(&self, peer: PeerIndex) -> u64 {
        self.peer_weights[peer]
    }

    pub fn get_total_weight(&self) -> u64 {
        self.total_weight
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_request_ends_once_and_releases_its_weight() {
        let (mut tracker, second) = (RequestTracker::new(3), Duration::from_secs(1));
        for (peer, key, weight) in [(0, 'a', 9), (0, 'a', 1), (1, 'a', 2), (2, 'b', 4)] {
            tracker.add_request(PeerIndex(peer), key, (peer as u32 + 1) * second, weight);
        }
        assert_eq!(tracker.get_total_weight(), 7);
        assert_eq!(tracker.remove_request(PeerIndex(1), 'b'), None);
        assert_eq!(tracker.pop_expired(second), Some((PeerIndex(0), 'a')));
        assert_eq!(tracker.pop_expired(second), None);
        assert_eq!(tracker.remove_peer(PeerIndex(2)), ['b']);
        assert_eq!(tracker.remove_request(PeerIndex(1), 'a'), Some(2 * second));
        assert_eq!(tracker.get_total_weight(), 0);
        assert_eq!(tracker.get_next_deadline(), None);
    }
}
