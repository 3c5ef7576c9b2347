//! Decides which peer to ask for which blocks. It performs no IO and reads no clock.
//!
//! Missing heights are requested in chunks, lowest first, from the fastest idle peers. A peer has
//! one range request outstanding, which bounds the memory for responses. A chunk that is not
//! answered in time is requested from a further peer, so a slow or silent one costs one hedge delay.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use vatrena_types::HeightSet;

use super::message::{Query, Request};
use crate::PeerIndex;

/// Chunks that are being fetched at one time, not counting hedged duplicates.
const WINDOW_CHUNK_COUNT: usize = 8;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The response time assumed of a peer that has not been measured.
const INITIAL_RESPONSE_TIME: Duration = Duration::from_millis(150);
const HEDGE_DELAYS: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(2);
/// The pause before the next request to a peer that lacked blocks. It doubles on each repeat.
const BACKOFFS: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(2);
/// The pause before the next request to a peer that sent invalid blocks.
const INVALID_RESPONSE_BACKOFF: Duration = Duration::from_secs(30);
/// A validator asks a peer for the tail after this long without a new block.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// How a peer answered a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ResponseOutcome {
    /// It proved every block of a range, or at least one block of the tail.
    Complete,
    /// It lacks blocks, or withholds them.
    Incomplete,
    Invalid,
}

/// A request that has not been answered.
#[derive(Debug, Clone, Copy)]
pub struct Outstanding {
    pub request: Request,
    sent_at: Duration,
}

#[derive(Debug)]
struct Source {
    /// Only a hint, because a full queue can drop the event that reports a connection.
    is_connected: bool,
    response_time: Duration,
    backoff: Duration,
    range_allowed_at: Duration,
    tail_allowed_at: Duration,
    range: Option<Outstanding>,
    tail: Option<Outstanding>,
}

impl Source {
    /// Returns whether the peer is still expected to deliver the block at `height`.
    fn is_fetching(&self, now: Duration, height: u64) -> bool {
        let hedge_delay =
            (2 * self.response_time).clamp(*HEDGE_DELAYS.start(), *HEDGE_DELAYS.end());
        self.range.is_some_and(|outstanding| {
            self.is_connected
                && now < outstanding.sent_at + hedge_delay
                && outstanding.request.query.get_heights().contains(&height)
        })
    }
}

#[derive(Debug)]
pub struct Fetcher {
    sources: BTreeMap<PeerIndex, Source>,
    chunk_length: u64,
    /// A follower has no consensus, so it keeps a tail request outstanding at every source.
    is_follower: bool,
    highest_height: u64,
    stall_deadline: Duration,
    random: StdRng,
}

impl Fetcher {
    pub fn new(
        now: Duration,
        sources: impl IntoIterator<Item = PeerIndex>,
        chunk_length: u64,
        is_follower: bool,
        seed: u64,
    ) -> Self {
        let create_source = || Source {
            is_connected: false,
            response_time: INITIAL_RESPONSE_TIME,
            backoff: Duration::ZERO,
            range_allowed_at: now,
            tail_allowed_at: now,
            range: None,
            tail: None,
        };
        Self {
            sources: sources
                .into_iter()
                .map(|peer| (peer, create_source()))
                .collect(),
            chunk_length,
            is_follower,
            highest_height: 0,
            stall_deadline: now + STALL_TIMEOUT,
            random: StdRng::seed_from_u64(seed),
        }
    }

    /// Forgets the requests of the previous connection. A back-off outlasts a reconnection.
    pub fn handle_connection(&mut self, peer: PeerIndex, is_connected: bool) {
        if let Some(source) = self.sources.get_mut(&peer) {
            if source.range.is_some() && !is_connected {
                source.response_time = REQUEST_TIMEOUT;
            }
            (source.is_connected, source.range, source.tail) = (is_connected, None, None);
        }
    }

    /// Returns the request that a response answers, or `None` if the response is unsolicited.
    pub fn take_request(&mut self, peer: PeerIndex, request_id: u64) -> Option<Outstanding> {
        let source = self.sources.get_mut(&peer)?;
        source.is_connected = true;
        let is_answered = |outstanding: &mut Outstanding| outstanding.request.id == request_id;
        source
            .range
            .take_if(is_answered)
            .or_else(|| source.tail.take_if(is_answered))
    }

    /// Ranks `peer` by how it answered a request from [`Self::take_request`].
    pub fn record_outcome(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        answered: Outstanding,
        outcome: ResponseOutcome,
    ) {
        let Some(source) = self.sources.get_mut(&peer) else {
            return;
        };
        match (outcome, answered.request.query) {
            (ResponseOutcome::Invalid, _) => {
                source.response_time = REQUEST_TIMEOUT;
                source.range_allowed_at = now + INVALID_RESPONSE_BACKOFF;
                source.tail_allowed_at = source.range_allowed_at;
                (source.range, source.tail) = (None, None);
            }
            (ResponseOutcome::Complete, Query::Range { .. }) => {
                (source.response_time, source.backoff) = (now - answered.sent_at, Duration::ZERO);
            }
            (ResponseOutcome::Incomplete, Query::Range { .. }) => {
                source.backoff = (2 * source.backoff).clamp(*BACKOFFS.start(), *BACKOFFS.end());
                source.response_time =
                    (now - answered.sent_at).max(INITIAL_RESPONSE_TIME + source.backoff);
                source.range_allowed_at = now + source.backoff;
            }
            (ResponseOutcome::Complete, Query::Tail { .. }) => {}
            (ResponseOutcome::Incomplete, Query::Tail { .. }) => {
                source.tail_allowed_at = answered.sent_at + *BACKOFFS.start();
            }
        }
    }

    /// Returns the requests to send now, given the `stored` heights and the `corrupt` ones of them.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        stored: &HeightSet,
        corrupt: &BTreeSet<u64>,
    ) -> Vec<(PeerIndex, Request)> {
        self.expire_requests(now);
        let mut requests = self.request_tails(now, stored.get_highest_height());
        for chunk in self.list_chunks(stored, corrupt) {
            let (first_height, last_height) = chunk.into_inner();
            if self
                .sources
                .values()
                .any(|source| source.is_fetching(now, last_height))
            {
                continue;
            }
            let mut peers =
                self.list_peers(|source| source.range.is_none() && source.range_allowed_at <= now);
            // The jitter spreads the requests of many nodes over peers that are about equally fast.
            peers.sort_by_cached_key(|peer| {
                self.sources[peer]
                    .response_time
                    .mul_f32(self.random.random_range(1.0..2.0))
            });
            let Some(&peer) = peers.first() else { break };
            requests.push(self.create_request(
                now,
                peer,
                Query::Range {
                    first_height,
                    last_height,
                },
            ));
        }
        requests
    }

    fn expire_requests(&mut self, now: Duration) {
        let is_expired =
            |outstanding: &mut Outstanding| outstanding.sent_at + REQUEST_TIMEOUT <= now;
        for source in self.sources.values_mut() {
            source.tail.take_if(is_expired);
            if source.range.take_if(is_expired).is_some() {
                source.response_time = REQUEST_TIMEOUT;
            }
        }
    }

    fn request_tails(&mut self, now: Duration, highest_height: u64) -> Vec<(PeerIndex, Request)> {
        if highest_height > self.highest_height {
            (self.highest_height, self.stall_deadline) = (highest_height, now + STALL_TIMEOUT);
        }
        if !self.is_follower && now < self.stall_deadline {
            return Vec::new();
        }
        let mut peers =
            self.list_peers(|source| source.tail.is_none() && source.tail_allowed_at <= now);
        if !self.is_follower && !peers.is_empty() {
            peers = vec![peers[self.random.random_range(..peers.len())]];
            self.stall_deadline = now + STALL_TIMEOUT / 3;
        }
        let query = Query::Tail {
            after_height: highest_height,
        };
        peers
            .into_iter()
            .map(|peer| self.create_request(now, peer, query))
            .collect()
    }

    /// Returns the window of chunks to fetch. Chunks are aligned, so that they stay the same while
    /// their neighbors arrive.
    fn list_chunks(&self, stored: &HeightSet, corrupt: &BTreeSet<u64>) -> Vec<RangeInclusive<u64>> {
        let (length, highest_height) = (self.chunk_length, stored.get_highest_height());
        let clip_chunk = |index: u64, bounds: &RangeInclusive<u64>| {
            (index * length).max(*bounds.start())..=(index * length + length - 1).min(*bounds.end())
        };
        // Damage rarely ends at one record, so a repair fetches the whole chunk around it.
        let corrupt_indexes: BTreeSet<u64> = corrupt.iter().map(|height| height / length).collect();
        let repairs = corrupt_indexes
            .into_iter()
            .rev()
            .map(|index| clip_chunk(index, &(1..=highest_height)));
        let gaps = stored.iter_gaps(highest_height).flat_map(|gap| {
            // The top chunk has a stored child, so it can be proven even if it has no certificate.
            let top_index = gap.end() / length;
            std::iter::once(top_index)
                .chain(gap.start() / length..top_index)
                .map(move |index| clip_chunk(index, &gap))
        });
        repairs
            .take(WINDOW_CHUNK_COUNT / 2)
            .chain(gaps)
            .take(WINDOW_CHUNK_COUNT)
            .collect()
    }

    /// Returns the sources that are `is_idle` and connected, unless none is known to be connected.
    fn list_peers(&self, is_idle: impl Fn(&Source) -> bool) -> Vec<PeerIndex> {
        let has_connection = self.sources.values().any(|source| source.is_connected);
        let sources = self
            .sources
            .iter()
            .filter(|(_, source)| source.is_connected == has_connection && is_idle(source));
        sources.map(|(peer, _)| *peer).collect()
    }

    fn create_request(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        query: Query,
    ) -> (PeerIndex, Request) {
        let request = Request {
            id: self.random.random(),
            query,
        };
        let source = self
            .sources
            .get_mut(&peer)
            .expect("the peer was selected from the sources");
        let slot = match query {
            Query::Range { .. } => &mut source.range,
            Query::Tail { .. } => &mut source.tail,
        };
        *slot = Some(Outstanding {
            request,
            sent_at: now,
        });
        (peer, request)
    }
}
