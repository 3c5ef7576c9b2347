//! Spreads the requests for a set of keys over the sources, of which some may be silent or lie.

use std::{collections::BTreeSet, ops::RangeInclusive, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use vatrena_flow::{Outcome, PeerScores, RequestTracker};
use vatrena_types::PeerIndex;

use crate::{Peer, routing::PeerEvent, sources::Sources};

/// The requests that one peer has outstanding at one source. A source drops further ones.
pub const MAX_PEER_REQUESTS: usize = 4;
/// Added to a source's response timeout to give the time after which another source is asked.
const HEDGE_MARGIN: Duration = Duration::from_secs(1);
/// Added to it to give the time after which a request counts as lost, and its source is asked again.
const EXPIRY_MARGIN: Duration = Duration::from_secs(5);
/// The pause before the next request to a source that lacked the data. It doubles on each repeat.
const BACKOFFS: RangeInclusive<Duration> = Duration::from_millis(10)..=Duration::from_secs(1);
const INVALID_ANSWER_BACKOFF: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Default)]
struct Source {
    /// The answers that are still examined. An expired request may yet be answered, on a slow link.
    unanswered_count: usize,
    /// Whether its last request expired or got an invalid answer.
    has_failed: bool,
    backoff: Duration,
    allowed_at: Duration,
}

#[derive(Debug)]
pub(super) struct Requests {
    table: Sources,
    sources: Vec<Source>,
    /// The requests that have not expired.
    outstanding: RequestTracker<u64>,
    /// Those of them that are not overdue.
    expected: RequestTracker<u64>,
    random: StdRng,
}

impl Requests {
    pub fn new(peers: &[Peer], seed: u64) -> Self {
        let sources: Vec<_> = peers.iter().map(|peer| peer.is_source).collect();
        Self {
            table: Sources::new(&sources),
            sources: vec![Source::default(); peers.len()],
            outstanding: RequestTracker::new(peers.len()),
            expected: RequestTracker::new(peers.len()),
            random: StdRng::seed_from_u64(seed),
        }
    }

    /// Begins a new epoch. That ends every back-off, since an invalid answer may only have been of this epoch.
    pub fn set_sources(&mut self, sources: &[bool]) {
        self.table.set_sources(sources);
        self.sources.resize(sources.len(), Source::default());
        for source in &mut self.sources {
            source.allowed_at = Duration::ZERO;
        }
        self.outstanding.set_peer_count(sources.len());
        self.expected.set_peer_count(sources.len());
    }

    pub fn get_scores(&self) -> &PeerScores {
        self.table.get_scores()
    }

    /// Forgets the requests of a previous connection. A back-off outlasts a reconnection.
    pub fn handle_event(&mut self, now: Duration, event: &PeerEvent) {
        self.table.handle_event(now, event);
        if let &(PeerEvent::Connected(peer) | PeerEvent::Disconnected(peer)) = event {
            self.expected.remove_peer(peer);
            self.sources[peer].has_failed |= !self.outstanding.remove_peer(peer).is_empty();
        }
    }

    /// Returns whether `peer` owes an answer, so that its answer for `key` is worth examining.
    pub fn accept_answer(&mut self, peer: PeerIndex, key: u64) -> bool {
        self.expected.remove_request(peer, key);
        self.outstanding.remove_request(peer, key);
        let count = &mut self.sources[peer].unanswered_count;
        count.checked_sub(1).map(|rest| *count = rest).is_some()
    }

    pub fn record_outcome(&mut self, now: Duration, peer: PeerIndex, outcome: Outcome) {
        let source = &mut self.sources[peer];
        match outcome {
            Outcome::Answered => (source.has_failed, source.backoff) = (false, Duration::ZERO),
            Outcome::TimedOut => source.has_failed = true,
            Outcome::Incomplete => {
                source.backoff = (2 * source.backoff).clamp(*BACKOFFS.start(), *BACKOFFS.end());
                source.allowed_at = source.allowed_at.max(now + source.backoff);
            }
            Outcome::Invalid => {
                tracing::warn!(peer = peer.0, "a peer sent invalid state or results");
                (source.has_failed, source.unanswered_count) = (true, 0);
                source.allowed_at = now + INVALID_ANSWER_BACKOFF;
                self.expected.remove_peer(peer);
                self.outstanding.remove_peer(peer);
            }
        }
    }

    /// Returns the requests to send now. Overdue keys come after new ones: on a slow link all requests
    /// are overdue, and a duplicate would only add to the queue.
    pub fn assign_keys(
        &mut self,
        now: Duration,
        keys: impl Iterator<Item = u64> + Clone,
        is_holder: impl Fn(PeerIndex) -> bool,
    ) -> Vec<(PeerIndex, u64)> {
        while self.expected.pop_expired(now).is_some() {}
        while let Some((peer, _)) = self.outstanding.pop_expired(now) {
            self.record_outcome(now, peer, Outcome::TimedOut);
        }
        let [outstanding, expected] = [&self.outstanding, &self.expected].map(|tracker| {
            let peers = PeerIndex::iter_below(self.sources.len());
            BTreeSet::from_iter(peers.flat_map(|peer| tracker.iter_keys(peer)))
        });
        let new_keys = keys.clone().filter(|key| !outstanding.contains(key));
        let overdue_keys = keys.filter(|key| outstanding.contains(key) && !expected.contains(key));
        let assign_key = |key| {
            let peer = self.select_source(now, &is_holder)?;
            let answered_at = now + self.get_scores().get_response_timeout(peer);
            (self.expected).add_request(peer, key, answered_at + HEDGE_MARGIN, 1);
            (self.outstanding).add_request(peer, key, answered_at + EXPIRY_MARGIN, 1);
            let count = &mut self.sources[peer].unanswered_count;
            *count = (*count + 1).min(4 * MAX_PEER_REQUESTS);
            Some((peer, key))
        };
        new_keys.chain(overdue_keys).map_while(assign_key).collect()
    }

    /// Draws uniformly, so that no source attracts requests by claiming a short round trip.
    fn select_source(
        &mut self,
        now: Duration,
        is_holder: impl Fn(PeerIndex) -> bool,
    ) -> Option<PeerIndex> {
        let is_available = |&peer: &PeerIndex| {
            let request_count = self.outstanding.get_peer_weight(peer);
            is_holder(peer)
                && self.sources[peer].allowed_at <= now
                && request_count < MAX_PEER_REQUESTS as u64
                && request_count == self.expected.get_peer_weight(peer)
        };
        let peers = self.table.get_scores().iter_sources().filter(is_available);
        peers.min_by_key(|&peer| (self.sources[peer].has_failed, self.random.random::<u32>()))
    }
}
