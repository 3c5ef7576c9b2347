//! Which source to ask for a batch.

use std::{collections::BTreeSet, time::Duration};

use vatrena_flow::{RateLimit, RateLimiter};
use vatrena_types::{BatchId, PeerIndex};

use super::{Environment, Fetcher, Request};
use crate::{
    intake::Sender,
    need::{Need, Purpose},
};

/// An ancestor may not exist at all, so one attempt asks at most this many peers before the owner.
const MAX_ANCESTOR_SOURCES: usize = 2;
/// The unanswered requests for a lane's ancestors that go to others than its owner.
const ANCESTOR_REQUEST_LIMIT: RateLimit = RateLimit::per_second(8, 32);
/// Outstanding requests for this many bytes double the cost of a source.
const LOAD_UNIT_BYTES: f64 = 512e3;
/// Factors of a source's cost, by what is known about the batches that it has.
const LIKELY_HOLDER_FACTOR: f64 = 0.25;
const UNLIKELY_HOLDER_FACTOR: f64 = 16.0;
/// For each time that a source was asked for the batch. A busy holder is asked again before a peer
/// that never answers, and every source is reached in the end.
const REPETITION_FACTOR: f64 = 64.0;

/// What the answers for one lane have shown.
#[derive(Debug, Clone)]
pub(super) struct LaneSources {
    /// The peer that last answered: a likely holder of what the owner withholds.
    pub recent_holder: Option<PeerIndex>,
    /// The peers whose last answer was that they lack the batch.
    lacking_peers: BTreeSet<PeerIndex>,
    ancestor_requests: RateLimiter,
}

impl Default for LaneSources {
    fn default() -> Self {
        Self {
            recent_holder: None,
            lacking_peers: BTreeSet::new(),
            ancestor_requests: RateLimiter::new(ANCESTOR_REQUEST_LIMIT),
        }
    }
}

impl LaneSources {
    pub fn record_answer(&mut self, now: Duration, peer: PeerIndex) {
        self.recent_holder = Some(peer);
        self.lacking_peers.remove(&peer);
        self.ancestor_requests.refund_tokens(now, 1);
    }

    pub fn record_missing(&mut self, peer: PeerIndex) {
        self.recent_holder.take_if(|holder| *holder == peer);
        self.lacking_peers.insert(peer);
    }
}

/// Returns whether `peer` has reported the body of the block that causes `need`.
pub(super) fn has_reported(environment: &Environment, peer: PeerIndex, need: Need) -> bool {
    matches!(need.purpose, Purpose::Ordered { block_height, .. }
        if environment.reported_heights[peer] >= Some(block_height))
}

impl Fetcher {
    /// Returns the source with the lowest product of score, load and likelihood.
    pub(super) fn select_source(
        &mut self,
        environment: &Environment,
        id: BatchId,
        request: &Request,
    ) -> Option<PeerIndex> {
        let (now, peers, owner) = (environment.now, &*environment.peers, usize::from(id.lane));
        let lane = &mut self.lanes[owner];
        let mut candidates = peers.iter_sources().filter(|peer| {
            let sender = Sender {
                peer: *peer,
                serves_ordered_batch: false,
            };
            !request.pending_peers.contains(peer)
                && (request.need.is_ordered()
                    || !(request.ask_counts.contains_key(peer)
                        || environment.intake.is_banned(now, sender, id.lane)))
        });
        if !request.need.is_ordered()
            && (request.ask_counts.len() >= MAX_ANCESTOR_SOURCES
                || !lane.ancestor_requests.try_consume_tokens(now, 1))
        {
            return candidates.find(|&peer| peer == owner);
        }
        let get_cost = |peer: PeerIndex| {
            let has_reported = has_reported(environment, peer, request.need);
            let likelihood = if request.need.is_catch_up() {
                let is_behind = !has_reported && environment.reported_heights[peer].is_some();
                if is_behind {
                    UNLIKELY_HOLDER_FACTOR
                } else {
                    1.0
                }
            } else if peer == owner {
                // Its uplink or its honesty is why a recent batch is absent.
                UNLIKELY_HOLDER_FACTOR
            } else if has_reported || lane.recent_holder == Some(peer) {
                LIKELY_HOLDER_FACTOR
            } else if lane.lacking_peers.contains(&peer) {
                UNLIKELY_HOLDER_FACTOR
            } else {
                1.0
            };
            let ask_count = request.ask_counts.get(&peer).copied().unwrap_or(0);
            let load = 1.0 + self.pending.get_peer_weight(peer) as f64 / LOAD_UNIT_BYTES;
            (
                peer,
                peers.get_cost(now, peer) * load * likelihood * REPETITION_FACTOR.powi(ask_count),
            )
        };
        let cheapest = candidates
            .map(get_cost)
            .min_by(|left, right| left.1.total_cmp(&right.1));
        cheapest.map(|(peer, _)| peer)
    }
}
