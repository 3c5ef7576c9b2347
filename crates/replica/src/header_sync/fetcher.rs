//! Decides which peer to ask for which blocks. It performs no IO and reads no clock.
//!
//! Missing heights are requested in chunks, lowest first, from the cheapest idle peers. A peer has
//! one range request outstanding, which bounds the memory for responses. A chunk that is not
//! answered in time is requested from a further peer, so a slow or silent one costs one hedge delay.

use std::{collections::BTreeSet, ops::RangeInclusive, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use vatrena_flow::{Outcome, RequestTracker, SUBSCRIPTION_RENEWAL_INTERVAL};
use vatrena_types::{Height, PeerIndex};

use super::message::{Query, Request};
use crate::{routing::PeerEvent, sources::Sources};

/// Chunks that are being fetched at one time, not counting hedged duplicates.
const WINDOW_CHUNK_COUNT: usize = 8;
/// Added to a peer's response timeout to give the time after which it may be asked again.
/// A full queue can drop an answer, so for a range this starts low, and doubles on each expiry.
const EXPIRY_MARGINS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(10);
/// The pause before the next request to a peer that lacked blocks. It doubles on each repeat.
const BACKOFFS: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(2);
/// The longest pause before the next request to a peer whose response was rejected.
const INVALID_RESPONSE_BACKOFF: Duration = Duration::from_secs(30);
/// A validator asks a peer for the tail after this long without a new block.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// A request that has not been answered.
#[derive(Debug, Clone, Copy)]
pub struct Outstanding {
    pub request: Request,
    sent_at: Duration,
}

#[derive(Debug, Clone, Default)]
struct Source {
    backoff: Duration,
    /// Twice the time for which the last range request was outstanding.
    expiry_margin: Duration,
    range_allowed_at: Duration,
    tail_allowed_at: Duration,
    range: Option<Outstanding>,
    /// The last range request that has expired. On a narrow link, its answer may still be the first to arrive.
    expired_range: Option<Outstanding>,
    tail: Option<Outstanding>,
}

#[derive(Debug)]
pub struct Fetcher {
    pub(super) table: Sources,
    sources: Vec<Source>,
    /// The heights that a peer is still expected to deliver in time.
    expected_ranges: RequestTracker<(Height, Height)>,
    chunk_length: u64,
    /// A follower has no consensus, so it subscribes to the tail at every source.
    is_follower: bool,
    highest_height: Height,
    stall_deadline: Duration,
    random: StdRng,
}

impl Fetcher {
    /// `sources` has, for each peer, whether it may be asked.
    pub fn new(
        now: Duration,
        sources: &[bool],
        chunk_length: u64,
        is_follower: bool,
        seed: u64,
    ) -> Self {
        Self {
            table: Sources::new(sources),
            sources: vec![Source::default(); sources.len()],
            expected_ranges: RequestTracker::new(sources.len()),
            chunk_length,
            is_follower,
            highest_height: Height(0),
            stall_deadline: now + STALL_TIMEOUT,
            random: StdRng::seed_from_u64(seed),
        }
    }

    /// Replaces those arguments of [`Self::new`] in a new epoch. That ends every back-off, since a rejected
    /// response may only have been of this epoch.
    pub fn set_sources(&mut self, sources: &[bool], chunk_length: u64, is_follower: bool) {
        self.table.set_sources(sources);
        self.sources.resize(sources.len(), Source::default());
        for source in &mut self.sources {
            (source.range_allowed_at, source.tail_allowed_at) = (Duration::ZERO, Duration::ZERO);
        }
        self.expected_ranges.set_peer_count(sources.len());
        (self.chunk_length, self.is_follower) = (chunk_length, is_follower);
    }

    /// Forgets the requests of a previous connection. A back-off outlasts a reconnection.
    pub fn handle_event(&mut self, now: Duration, event: &PeerEvent) {
        self.table.handle_event(now, event);
        if let &(PeerEvent::Connected(peer) | PeerEvent::Disconnected(peer)) = event {
            if !self.expected_ranges.remove_peer(peer).is_empty() {
                self.table.record_outcome(now, peer, Outcome::TimedOut);
            }
            let source = &mut self.sources[peer];
            (source.range, source.expired_range, source.tail) = (None, None, None);
        }
    }

    /// Returns the request that a response answers, or `None` if the response is unsolicited.
    pub fn take_request(&mut self, peer: PeerIndex, request_id: u64) -> Option<Outstanding> {
        let source = &mut self.sources[peer];
        let is_answered = |outstanding: &mut Outstanding| outstanding.request.id == request_id;
        let range = source.range.take_if(is_answered);
        if range.is_some() {
            self.expected_ranges.remove_peer(peer);
        }
        let mut tail = source.tail;
        let tail = tail.take_if(is_answered);
        if tail.is_some_and(|tail| matches!(tail.request.query, Query::Tail { .. })) {
            source.tail = None;
        }
        range.or(tail).or(source.expired_range.take_if(is_answered))
    }

    /// Returns the heights of the unanswered range request of `peer` that has `request_id`.
    pub fn find_range(&self, peer: PeerIndex, request_id: u64) -> Option<RangeInclusive<Height>> {
        let source = &self.sources[peer];
        let mut ranges = source.range.iter().chain(&source.expired_range);
        let range = ranges.find(|range| range.request.id == request_id)?;
        Some(range.request.query.get_heights())
    }

    /// Makes the next back-off of `peer` the shortest of `BACKOFFS`.
    pub fn reset_backoff(&mut self, peer: PeerIndex) {
        self.sources[peer].backoff = Duration::ZERO;
    }

    /// Asks `peer` nothing for [`INVALID_RESPONSE_BACKOFF`] or until the next epoch, and ranks it by `outcome`.
    pub fn reject_response(&mut self, now: Duration, peer: PeerIndex, outcome: Outcome) {
        let source = &mut self.sources[peer];
        source.range_allowed_at = now + INVALID_RESPONSE_BACKOFF;
        source.tail_allowed_at = source.range_allowed_at;
        (source.range, source.expired_range, source.tail) = (None, None, None);
        self.expected_ranges.remove_peer(peer);
        self.table.record_outcome(now, peer, outcome);
    }

    /// Ranks `peer` by how it answered a request from [`Self::take_request`]. An answer is complete if
    /// it proves every block of a range, or at least one block of the tail.
    pub fn record_outcome(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        answered: Outstanding,
        outcome: Outcome,
    ) {
        let source = &mut self.sources[peer];
        if matches!(answered.request.query, Query::Range { .. }) {
            source.expiry_margin = 2 * (now - answered.sent_at);
            self.table.record_answer_time(peer, now - answered.sent_at);
        }
        match (outcome, answered.request.query) {
            (Outcome::Answered, Query::Range { .. }) => source.backoff = Duration::ZERO,
            (_, Query::Range { .. }) => {
                source.backoff = (2 * source.backoff).clamp(*BACKOFFS.start(), *BACKOFFS.end());
                source.range_allowed_at = now + source.backoff;
            }
            (Outcome::Answered, Query::Tail { .. }) | (_, Query::Subscription { .. }) => return,
            // An honest peer has no tail while the ledger stands still.
            (_, Query::Tail { .. }) => {
                return source.tail_allowed_at = answered.sent_at + *BACKOFFS.start();
            }
        }
        self.table.record_outcome(now, peer, outcome);
    }

    /// Returns the requests to send now, given the `gaps` below the highest stored height, most urgent
    /// first, and the `corrupt` stored heights.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        highest_height: Height,
        gaps: &[RangeInclusive<Height>],
        corrupt: &BTreeSet<Height>,
    ) -> Vec<(PeerIndex, Request)> {
        self.expire_requests(now);
        let mut requests = self.request_tails(now, highest_height);
        for chunk in self.list_chunks(gaps, corrupt) {
            let (first_height, last_height) = chunk.into_inner();
            let mut expected = PeerIndex::iter_below(self.sources.len())
                .flat_map(|peer| self.expected_ranges.iter_keys(peer));
            if expected.any(|(first, last)| (first..=last).contains(&last_height)) {
                continue;
            }
            drop(expected);
            let peers =
                self.list_peers(|source| source.range.is_none() && source.range_allowed_at <= now);
            let scores = self.table.get_scores();
            // The jitter spreads the requests of many nodes over peers that are about equally fast.
            let costs = peers.into_iter().map(|peer| {
                (
                    peer,
                    scores.get_cost(now, peer) * self.random.random_range(1.0..2.0),
                )
            });
            let Some((peer, _)) = costs.min_by(|left, right| left.1.total_cmp(&right.1)) else {
                break;
            };
            let deadline = now + scores.get_response_timeout(peer) + self.table.get_hedge_margin();
            self.expected_ranges
                .add_request(peer, (first_height, last_height), deadline, 1);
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
        while let Some((peer, _)) = self.expected_ranges.pop_expired(now) {
            self.table.record_outcome(now, peer, Outcome::TimedOut);
        }
        for (peer, source) in PeerIndex::enumerate(&mut self.sources) {
            let timeout = self.table.get_scores().get_response_timeout(peer);
            let (min_margin, max_margin) = EXPIRY_MARGINS.into_inner();
            (source.tail).take_if(|tail| tail.sent_at + timeout + max_margin <= now);
            let margin = source.expiry_margin.clamp(min_margin, max_margin);
            if let Some(range) =
                (source.range).take_if(|range| range.sent_at + timeout + margin <= now)
            {
                source.expiry_margin = 2 * (now - range.sent_at);
                source.expired_range = Some(range);
            }
        }
    }

    fn request_tails(
        &mut self,
        now: Duration,
        highest_height: Height,
    ) -> Vec<(PeerIndex, Request)> {
        if highest_height > self.highest_height {
            (self.highest_height, self.stall_deadline) = (highest_height, now + STALL_TIMEOUT);
        }
        let after_height = highest_height;
        if self.is_follower {
            let is_due = |source: &Source| {
                source.tail_allowed_at <= now
                    && source
                        .tail
                        .is_none_or(|tail| tail.sent_at + SUBSCRIPTION_RENEWAL_INTERVAL <= now)
            };
            let peers = self.list_peers(is_due).into_iter();
            return peers
                .map(|peer| self.renew_subscription(now, peer, after_height))
                .collect();
        }
        if now < self.stall_deadline {
            return Vec::new();
        }
        let peers =
            self.list_peers(|source| source.tail.is_none() && source.tail_allowed_at <= now);
        if peers.is_empty() {
            return Vec::new();
        }
        let peer = peers[self.random.random_range(..peers.len())];
        self.stall_deadline = now + STALL_TIMEOUT / 3;
        vec![self.create_request(now, peer, Query::Tail { after_height })]
    }

    /// Answers stay valid from the height of the first request on, since they cross the renewals.
    fn renew_subscription(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        after_height: Height,
    ) -> (PeerIndex, Request) {
        let query = Query::Subscription { after_height };
        match &mut self.sources[peer].tail {
            Some(tail) if matches!(tail.request.query, Query::Subscription { .. }) => {
                tail.sent_at = now;
                (
                    peer,
                    Request {
                        query,
                        ..tail.request
                    },
                )
            }
            _ => self.create_request(now, peer, query),
        }
    }

    /// Returns the window of chunks to fetch. Chunks are aligned, so that they stay the same while
    /// their neighbors arrive.
    fn list_chunks(
        &self,
        gaps: &[RangeInclusive<Height>],
        corrupt: &BTreeSet<Height>,
    ) -> Vec<RangeInclusive<Height>> {
        let (length, highest_height) = (self.chunk_length, self.highest_height);
        let clip_chunk = |index: u64, bounds: &RangeInclusive<Height>| {
            let first_height = Height(index * length);
            first_height.max(*bounds.start())..=(first_height + length - 1).min(*bounds.end())
        };
        // Damage rarely ends at one record, so a repair fetches the whole chunk around it.
        let corrupt_indexes: BTreeSet<u64> =
            corrupt.iter().map(|height| height.0 / length).collect();
        let repairs = corrupt_indexes
            .into_iter()
            .rev()
            .map(|index| clip_chunk(index, &(Height(1)..=highest_height)));
        let gaps = gaps.iter().flat_map(|gap| {
            // The top chunk has a stored child, so it can be proven even if it has no certificate.
            let top_index = gap.end().0 / length;
            std::iter::once(top_index)
                .chain(gap.start().0 / length..top_index)
                .map(move |index| clip_chunk(index, gap))
        });
        repairs
            .take(WINDOW_CHUNK_COUNT / 2)
            .chain(gaps)
            .take(WINDOW_CHUNK_COUNT)
            .collect()
    }

    /// Returns the connected sources that are `is_idle`.
    fn list_peers(&self, is_idle: impl Fn(&Source) -> bool) -> Vec<PeerIndex> {
        let peers = self.table.get_scores().iter_sources();
        peers.filter(|&peer| is_idle(&self.sources[peer])).collect()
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
        let source = &mut self.sources[peer];
        let slot = match query {
            Query::Range { .. } => &mut source.range,
            Query::Tail { .. } | Query::Subscription { .. } => &mut source.tail,
        };
        *slot = Some(Outstanding {
            request,
            sent_at: now,
        });
        (peer, request)
    }
}
