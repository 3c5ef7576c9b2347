//! Retrieval of absent batches by digest, from many peers of which any minority may lie or stall.
//!
//! A request waits until it is *due*, since the batch is usually still in flight; is then *ready*,
//! in order of block height, until the byte window has room; and is then *pending* at some peers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatrena_flow::RateMeter;
use vatrena_types::{BatchId, ValidatorIndex};

use crate::{BatchRange, Message, PeerIndex, message::MAX_LIST_LENGTH, peers::Peers};

/// The estimated bytes that may be requested and not yet received: the median round trip plus this
/// margin at the ingress rate, within these bounds.
const WINDOW_MARGIN: Duration = Duration::from_millis(150);
/// Admits a full range of batches while their size is still the initial estimate.
const MIN_WINDOW_BYTES: f64 = MAX_BATCHES_PER_RANGE as f64 * INITIAL_MEAN_BATCH_BYTES;
const MAX_WINDOW_BYTES: f64 = 24e6;
const INITIAL_MEAN_BATCH_BYTES: f64 = 65_536.0;
/// While this share of the ingress rate is in use, a late answer is probably queued on the way here,
/// and asking again would add a duplicate to that queue. Its timeout restarts, a few times at most.
const SATURATED_INGRESS_SHARE: f64 = 0.75;
const MAX_TIMEOUT_RESTARTS: u32 = 16;
const MAX_PENDING_BATCHES: u64 = 8_192;
const MAX_BATCHES_PER_RANGE: u64 = 32;
/// The share of the ingress rate that live and fetched batches together may fill during catch-up.
const CATCH_UP_INGRESS_SHARE: f64 = 0.94;
/// The share of the ingress rate that catch-up gets whatever the live rate.
const MIN_CATCH_UP_INGRESS_SHARE: f64 = 0.1;
const URGENT_TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
const CATCH_UP_TIMEOUT_MARGIN: Duration = Duration::from_millis(600);
/// After every source has failed, the request pauses; the pause doubles up to the maximum.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// An ancestor may not exist at all, so one attempt asks only this many peers, the owner included.
const MAX_ANCESTOR_SOURCES: usize = 3;
/// Each point of a source's penalty doubles its cost. One point expires per interval.
const MAX_PENALTY: u32 = 10;
const PENALTY_DECAY_INTERVAL: Duration = Duration::from_secs(2);

/// Why a batch is needed, from least to most binding.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    /// A stored batch cannot be held without it. It counts toward the lane's quota.
    Ancestor,
    /// The finalized block at this height orders it.
    Ordered {
        block_height: u64,
        is_catch_up: bool,
    },
    /// It is ordered, and its stored copy is corrupt.
    Repair,
}

/// A batch is needed together with its ancestors down to `first_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Need {
    pub purpose: Purpose,
    pub first_height: u64,
}

impl Need {
    /// Returns the more binding need.
    pub fn merge_with(self, other: Option<Self>) -> Self {
        match other {
            Some(other) if other.purpose > self.purpose => other,
            Some(other) if other.purpose == self.purpose => Self {
                first_height: self.first_height.min(other.first_height),
                ..self
            },
            _ => self,
        }
    }

    pub fn is_catch_up(&self) -> bool {
        matches!(
            self.purpose,
            Purpose::Ordered {
                is_catch_up: true,
                ..
            }
        )
    }

    /// Live voting and repairs go first, then the blocks in order.
    fn get_rank(&self) -> u64 {
        match self.purpose {
            Purpose::Ordered { block_height, .. } => block_height,
            Purpose::Ancestor | Purpose::Repair => 0,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Request {
    pub need: Need,
    /// The lowest height that `pending_peers` were asked for.
    requested_height: u64,
    /// `None` while the request is ready.
    deadline: Option<Duration>,
    pending_peers: Vec<PeerIndex>,
    /// The peers asked since the last pause.
    asked_peers: Vec<PeerIndex>,
    retry_delay: Duration,
    timeout_restart_count: u32,
}

impl Request {
    /// Returns the number of batches that each pending peer has yet to send.
    fn get_batch_count(&self, id: &BatchId) -> u64 {
        id.height.saturating_sub(self.requested_height) + 1
    }
}

#[derive(Debug, Clone, Default)]
struct Source {
    pending_batch_count: u64,
    penalty: u32,
    /// The ranges not yet sent: for catch-up, and urgent.
    outbox: [Vec<BatchRange>; 2],
}

#[derive(Debug)]
pub(crate) struct Fetcher {
    requests: BTreeMap<BatchId, Request>,
    timers: BTreeSet<(Duration, BatchId)>,
    ready: BTreeSet<(u64, BatchId)>,
    sources: Vec<Source>,
    /// Per lane, the peer that last answered: a likely holder of what the owner withholds.
    recent_holders: BTreeMap<ValidatorIndex, PeerIndex>,
    pending_batch_count: u64,
    mean_batch_bytes: f64,
    fetch_rate: RateMeter,
    ingress_bytes_per_second: f64,
    next_decay: Duration,
}

impl Fetcher {
    pub fn new(peer_count: usize, ingress_bytes_per_second: f64) -> Self {
        Self {
            requests: BTreeMap::new(),
            timers: BTreeSet::new(),
            ready: BTreeSet::new(),
            sources: vec![Source::default(); peer_count],
            recent_holders: BTreeMap::new(),
            pending_batch_count: 0,
            mean_batch_bytes: INITIAL_MEAN_BATCH_BYTES,
            fetch_rate: RateMeter::default(),
            ingress_bytes_per_second,
            next_decay: Duration::ZERO,
        }
    }

    pub fn get_need(&self, id: &BatchId) -> Option<Need> {
        self.requests.get(id).map(|request| request.need)
    }

    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.timers.first().map(|(deadline, _)| *deadline)
    }

    /// Returns whether requests are waiting for the window or the rate limit.
    pub fn has_ready_requests(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Fetches `id` from time `due` on, unless it is already being fetched.
    pub fn add_need(&mut self, id: BatchId, need: Need, due: Duration) {
        let mut request = self.take_request(&id).unwrap_or(Request {
            need,
            requested_height: id.height,
            deadline: Some(due),
            pending_peers: Vec::new(),
            asked_peers: Vec::new(),
            retry_delay: MIN_RETRY_DELAY,
            timeout_restart_count: 0,
        });
        request.need = need.merge_with(Some(request.need));
        if request.pending_peers.is_empty() {
            request.deadline = request.deadline.map(|deadline| deadline.min(due));
        }
        self.put_request(id, request);
    }

    /// Returns the number of ancestor requests in `lane`.
    pub fn count_ancestors(&self, lane: ValidatorIndex) -> usize {
        self.iter_ancestors(lane).count()
    }

    /// Drops the ancestor requests that finality has made unnecessary.
    pub fn cancel_ancestors(&mut self, lane: ValidatorIndex, finalized_height: u64) {
        let obsolete: Vec<_> = self
            .iter_ancestors(lane)
            .take_while(|id| id.height <= finalized_height)
            .collect();
        for id in obsolete {
            self.take_request(&id);
        }
    }

    fn iter_ancestors(&self, lane: ValidatorIndex) -> impl Iterator<Item = BatchId> {
        let requests = self.requests.range(
            BatchId {
                lane,
                height: 0,
                digest: Default::default(),
            }..,
        );
        requests
            .take_while(move |(id, _)| id.lane == lane)
            .filter(|(_, request)| request.need.purpose == Purpose::Ancestor)
            .map(|(id, _)| *id)
    }

    pub fn set_ingress_rate(&mut self, bytes_per_second: f64) {
        self.ingress_bytes_per_second = bytes_per_second;
    }

    /// Counts a fetched batch, needed or not, toward the ingress rate.
    pub fn count_bytes(&mut self, now: Duration, size_bytes: usize) {
        self.fetch_rate.add_bytes(now, size_bytes);
    }

    /// Credits `peer` with a fetched batch that was still needed.
    pub fn record_answer(&mut self, peer: PeerIndex, id: &BatchId, size_bytes: usize) {
        self.mean_batch_bytes += (size_bytes as f64 - self.mean_batch_bytes) / 64.0;
        self.sources[peer].penalty /= 2;
        self.recent_holders.insert(id.lane, peer);
    }

    /// Moves a request whose batch has arrived on to `next_id`, its highest absent ancestor.
    pub fn continue_request(
        &mut self,
        now: Duration,
        next_id: BatchId,
        mut request: Request,
        peers: &Peers,
    ) {
        if self.requests.contains_key(&next_id) {
            return self.add_need(next_id, request.need, request.deadline.unwrap_or(now));
        }
        if !request.pending_peers.is_empty() {
            if next_id.height >= request.requested_height {
                request.deadline = Some(now + get_timeout(&request, peers));
            } else {
                request.pending_peers.clear();
                request.asked_peers.clear();
                request.deadline = None;
            }
        }
        self.put_request(next_id, request);
    }

    pub fn penalize_source(&mut self, peer: PeerIndex, points: u32) {
        self.sources[peer].penalty = (self.sources[peer].penalty + points).min(MAX_PENALTY);
    }

    /// Handles a peer's answer that it lacks `id`. Each such answer to an urgent request causes two
    /// new ones, so the only two honest holders are found in a logarithmic number of round trips.
    pub fn handle_missing(&mut self, now: Duration, peer: PeerIndex, id: BatchId, peers: &Peers) {
        if !self
            .requests
            .get(&id)
            .is_some_and(|request| request.pending_peers.contains(&peer))
        {
            return;
        }
        let mut request = self.take_request(&id).expect("the request was just found");
        request.pending_peers.retain(|&pending| pending != peer);
        self.penalize_source(peer, u32::from(request.need.purpose != Purpose::Ancestor));
        self.ask_sources(now, id, request, peers);
    }

    pub fn handle_disconnection(&mut self, peer: PeerIndex) {
        let is_affected = |request: &Request| request.pending_peers.contains(&peer);
        let affected: Vec<_> = self
            .requests
            .iter()
            .filter(|(_, request)| is_affected(request))
            .map(|(id, _)| *id)
            .collect();
        for id in affected {
            let mut request = self.take_request(&id).expect("the request was just found");
            request.pending_peers.retain(|&pending| pending != peer);
            request.deadline = request
                .deadline
                .filter(|_| !request.pending_peers.is_empty());
            self.put_request(id, request);
        }
    }

    /// Fires timers and returns the `Fetch` messages that the window allows. `get_gap` narrows a
    /// range to the batches that are absent.
    pub fn issue_requests(
        &mut self,
        now: Duration,
        peers: &Peers,
        live_bytes_per_second: f64,
        get_gap: impl Fn(BatchId, u64) -> BatchRange,
    ) -> Vec<(PeerIndex, Message)> {
        let used_rate = live_bytes_per_second + self.fetch_rate.get_rate(now);
        let is_saturated = used_rate > SATURATED_INGRESS_SHARE * self.ingress_bytes_per_second;
        self.fire_timers(now, peers, is_saturated);
        // On a saturated link the round trip includes the queue, which a larger window would extend.
        let window = if is_saturated {
            WINDOW_MARGIN
        } else {
            WINDOW_MARGIN + peers.get_median_round_trip()
        };
        let window_bytes = (window.as_secs_f64() * self.ingress_bytes_per_second)
            .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        let catch_up_limit = (CATCH_UP_INGRESS_SHARE * self.ingress_bytes_per_second
            - live_bytes_per_second)
            .max(MIN_CATCH_UP_INGRESS_SHARE * self.ingress_bytes_per_second);
        let is_rate_limited = self.fetch_rate.get_rate(now) > catch_up_limit;
        while let Some(&(_, id)) = self.ready.first()
            && self.pending_batch_count < MAX_PENDING_BATCHES
            && self.pending_batch_count as f64 * self.mean_batch_bytes < window_bytes
            && !(is_rate_limited && self.requests[&id].need.is_catch_up())
        {
            let mut request = self.take_request(&id).expect("a ready request exists");
            let first_height = request
                .need
                .first_height
                .max(id.height.saturating_sub(MAX_BATCHES_PER_RANGE - 1));
            // Gap by gap, a long ordered range with many gaps would take a round trip for each.
            let is_long = first_height > request.need.first_height;
            request.requested_height = if is_long && request.need.purpose != Purpose::Ancestor {
                first_height
            } else {
                get_gap(id, first_height).first_height
            };
            self.ask_sources(now, id, request, peers);
        }

        let mut messages = Vec::new();
        for (peer, source) in self.sources.iter_mut().enumerate() {
            for (ranges, is_urgent) in source.outbox.iter_mut().zip([false, true]) {
                let chunks = ranges.chunks(MAX_LIST_LENGTH);
                messages.extend(chunks.map(|ranges| {
                    (
                        peer,
                        Message::Fetch {
                            ranges: ranges.to_vec(),
                            is_urgent,
                        },
                    )
                }));
                ranges.clear();
            }
        }
        messages
    }

    fn fire_timers(&mut self, now: Duration, peers: &Peers, is_saturated: bool) {
        if now >= self.next_decay {
            self.next_decay = now + PENALTY_DECAY_INTERVAL;
            self.sources
                .iter_mut()
                .for_each(|source| source.penalty = source.penalty.saturating_sub(1));
        }
        while let Some(&(deadline, id)) = self.timers.first()
            && deadline <= now
        {
            let mut request = self.take_request(&id).expect("a timer has a request");
            if is_saturated
                && !request.pending_peers.is_empty()
                && request.timeout_restart_count < MAX_TIMEOUT_RESTARTS
            {
                request.timeout_restart_count += 1;
                request.deadline = Some(now + get_timeout(&request, peers));
            } else {
                for peer in request.pending_peers.drain(..) {
                    self.penalize_source(peer, 2);
                }
                (request.deadline, request.timeout_restart_count) = (None, 0);
            }
            self.put_request(id, request);
        }
    }

    /// Sends the request to the cheapest sources not asked yet, or pauses it if there is none.
    fn ask_sources(&mut self, now: Duration, id: BatchId, mut request: Request, peers: &Peers) {
        let is_urgent = !request.need.is_catch_up();
        let is_first_attempt = request.asked_peers.is_empty();
        for _ in 0..if is_urgent && !is_first_attempt { 2 } else { 1 } {
            let Some(peer) = self.select_source(&id, &request, peers) else {
                break;
            };
            request.asked_peers.push(peer);
            request.pending_peers.push(peer);
            self.sources[peer].outbox[usize::from(is_urgent)].push(BatchRange {
                tip: id,
                first_height: request.requested_height,
            });
            request.deadline = Some(now + get_timeout(&request, peers));
        }
        if request.pending_peers.is_empty() {
            request.asked_peers.clear();
            request.deadline = Some(now + request.retry_delay);
            request.retry_delay = (request.retry_delay * 2).min(MAX_RETRY_DELAY);
        }
        self.put_request(id, request);
    }

    /// Returns the source not asked yet with the lowest product of delay, load and penalty.
    fn select_source(&self, id: &BatchId, request: &Request, peers: &Peers) -> Option<PeerIndex> {
        let owner = usize::from(id.lane);
        let mut candidates = peers
            .iter_sources()
            .filter(|peer| !request.asked_peers.contains(peer));
        if request.need.purpose == Purpose::Ancestor {
            match request.asked_peers.len() + 1 {
                ..MAX_ANCESTOR_SOURCES => {}
                MAX_ANCESTOR_SOURCES => return candidates.find(|&peer| peer == owner),
                _ => return None,
            }
        }
        let is_urgent = !request.need.is_catch_up();
        let recent_holder = self
            .recent_holders
            .get(&id.lane)
            .copied()
            .filter(|_| is_urgent);
        candidates.min_by_key(|&peer| {
            let source = &self.sources[peer];
            // The owner comes last: its uplink or its honesty is why a recent batch is absent.
            let penalty = source.penalty + if is_urgent && peer == owner { 4 } else { 0 };
            let preference = if recent_holder == Some(peer) { 1 } else { 4 };
            let delay_us = peers.get_round_trip(peer).as_micros() + 5_000;
            (delay_us * u128::from(16 + source.pending_batch_count) * preference) << penalty
        })
    }

    /// Removes a request together with its timer and its share of the window.
    pub fn take_request(&mut self, id: &BatchId) -> Option<Request> {
        let request = self.requests.remove(id)?;
        match request.deadline {
            Some(deadline) => self.timers.remove(&(deadline, *id)),
            None => self.ready.remove(&(request.need.get_rank(), *id)),
        };
        for &peer in &request.pending_peers {
            self.sources[peer].pending_batch_count -= request.get_batch_count(id);
            self.pending_batch_count -= request.get_batch_count(id);
        }
        Some(request)
    }

    fn put_request(&mut self, id: BatchId, request: Request) {
        match request.deadline {
            Some(deadline) => self.timers.insert((deadline, id)),
            None => self.ready.insert((request.need.get_rank(), id)),
        };
        for &peer in &request.pending_peers {
            self.sources[peer].pending_batch_count += request.get_batch_count(&id);
            self.pending_batch_count += request.get_batch_count(&id);
        }
        self.requests.insert(id, request);
    }
}

/// A peer cannot extend the timeout by inflating its own round trip beyond twice the median.
fn get_timeout(request: &Request, peers: &Peers) -> Duration {
    let round_trip = request
        .pending_peers
        .last()
        .map(|&peer| peers.get_round_trip(peer))
        .unwrap_or_default();
    let margin = if request.need.is_catch_up() {
        CATCH_UP_TIMEOUT_MARGIN
    } else {
        URGENT_TIMEOUT_MARGIN
    };
    2 * round_trip.min(2 * peers.get_median_round_trip()) + margin
}
