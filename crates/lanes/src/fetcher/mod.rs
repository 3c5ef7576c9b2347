//! Retrieval of absent batches by digest, from many peers of which any minority may be Byzantine.
//!
//! A request *waits* until it is due, since the batch is usually still in flight; is then *ready*, in
//! order of block height, until the window has room; and is then *pending* at some peers. Requests
//! for ancestors, which any owner can cause, bypass the window and have a budget per lane instead.

mod pacing;
mod selection;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatrena_flow::{Outcome, PeerScores, RequestTracker};
use vatrena_types::{BatchId, Height, PeerIndex, ValidatorIndex};

use self::{pacing::Pacer, selection::LaneSources};
use crate::{
    BatchRange, Demand, Message,
    intake::Intake,
    message::MAX_LIST_LENGTH,
    need::{Need, Purpose},
};

/// The requests for ancestors in one lane. The lowest ones take precedence.
pub(crate) const MAX_ANCESTOR_REQUESTS: usize = 32;
/// A range has this many batches, or as many ordered ones as are expected to fit the bytes. The ranges
/// of one lane in one block take a round trip each, since only a child names the next digest.
const RANGE_BATCH_COUNT: u64 = 32;
const RANGE_BYTES: u64 = 2 << 20;
/// This many sources that reported the block are asked one at a time. Reports can be false.
const TRUSTED_REPORTER_COUNT: usize = 2;
const URGENT_TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
const CATCH_UP_TIMEOUT_MARGIN: Duration = Duration::from_millis(600);
/// While the ingress is saturated and a source delivers, its late answer is probably queued on the
/// way here, and asking another would lengthen that queue. The timeout restarts this many times.
const MAX_TIMEOUT_RESTARTS: u32 = 4;
/// After every source has failed, the request pauses; the pause doubles up to the maximum.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What the fetcher reads of the rest of the node.
pub(crate) struct Environment<'a> {
    pub now: Duration,
    pub peers: &'a mut PeerScores,
    pub intake: &'a Intake,
    /// For each peer, the assembled height that it reported.
    pub reported_heights: &'a [Option<Height>],
}

#[derive(Debug)]
struct Request {
    need: Need,
    /// The lowest height that `pending_peers` were asked for.
    requested_height: u64,
    /// `Some` while the request waits.
    due: Option<Duration>,
    pending_peers: Vec<PeerIndex>,
    /// How often each peer was asked, since all were.
    ask_counts: BTreeMap<PeerIndex, i32>,
    asks_since_pause: usize,
    retry_delay: Duration,
    timeout_restart_count: u32,
}

#[derive(Debug, Clone, Default)]
struct Source {
    answered_at: Duration,
    /// When it last said that it lacks a batch.
    denied_at: Duration,
    /// The ranges not yet sent.
    outbox: BTreeMap<Demand, Vec<BatchRange>>,
}

#[derive(Debug)]
pub(crate) struct Fetcher {
    requests: BTreeMap<BatchId, Request>,
    waiting: BTreeSet<(Duration, BatchId)>,
    ready: BTreeSet<(u64, BatchId)>,
    /// The weight of a request is the estimate of the ordered bytes that it will bring.
    pending: RequestTracker<BatchId>,
    /// For each lane, its requests for ancestors.
    ancestors: Vec<BTreeSet<BatchId>>,
    lanes: Vec<LaneSources>,
    sources: Vec<Source>,
    pub pacer: Pacer,
    /// The blocks up to this height have spread, so any source will do and none is urgent any more.
    pub spread_height: Height,
    /// The block that assembly waits for. Its requests go out whatever the window.
    pub next_block_height: Height,
    window_bytes: u64,
    /// The highest median round trip on which a waiting request may have been based.
    peak_round_trip: Duration,
    /// True unless the simulator has removed the rule.
    pub separates_ancestors: bool,
}

impl Fetcher {
    pub fn new(lane_count: usize, peer_count: usize, ingress_bytes_per_second: f64) -> Self {
        Self {
            requests: BTreeMap::new(),
            waiting: BTreeSet::new(),
            ready: BTreeSet::new(),
            pending: RequestTracker::new(peer_count),
            ancestors: vec![BTreeSet::new(); lane_count],
            lanes: vec![LaneSources::default(); lane_count],
            sources: vec![Source::default(); peer_count],
            pacer: Pacer::new(lane_count, ingress_bytes_per_second),
            spread_height: Height(0),
            next_block_height: Height(0),
            window_bytes: 0,
            peak_round_trip: Duration::ZERO,
            separates_ancestors: true,
        }
    }

    pub fn get_need(&self, id: &BatchId) -> Option<Need> {
        self.requests.get(id).map(|request| request.need)
    }

    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        let due = self.waiting.first().map(|(due, _)| *due);
        due.into_iter()
            .chain(self.pending.get_next_deadline())
            .min()
    }

    /// Returns whether requests are waiting for the window or the rate limit.
    pub fn has_ready_requests(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn is_ancestor_budget_full(&self, lane: ValidatorIndex) -> bool {
        self.ancestors[lane].len() >= MAX_ANCESTOR_REQUESTS
    }

    /// Fetches `id` from time `due` on, unless it is already being fetched.
    pub fn add_need(&mut self, id: BatchId, need: Need, due: Duration) {
        let mut request = self.take_request(&id).unwrap_or(Request {
            need,
            requested_height: id.height,
            due: Some(due),
            pending_peers: Vec::new(),
            ask_counts: BTreeMap::new(),
            asks_since_pause: 0,
            retry_delay: MIN_RETRY_DELAY,
            timeout_restart_count: 0,
        });
        if need.is_ordered() && !request.need.is_ordered() {
            request.retry_delay = MIN_RETRY_DELAY;
        }
        request.need = need.merge_with(Some(request.need));
        request.due = request.due.map(|previous_due| previous_due.min(due));
        self.put_request(id, request);
        let ancestors = &self.ancestors[id.lane];
        if ancestors.len() > MAX_ANCESTOR_REQUESTS
            && let Some(&highest) = ancestors.last()
        {
            self.cancel_request(highest);
        }
    }

    /// Drops the ancestor requests that finality has made unnecessary.
    pub fn cancel_ancestors(&mut self, lane: ValidatorIndex, finalized_height: u64) {
        while let Some(&id) = self.ancestors[lane].first()
            && id.height <= finalized_height
        {
            self.cancel_request(id);
        }
    }

    /// Credits `peer` with a needed batch that has passed verification.
    pub fn record_answer(&mut self, environment: &mut Environment, peer: PeerIndex, id: BatchId) {
        let now = environment.now;
        environment
            .peers
            .record_outcome(now, peer, Outcome::Answered);
        self.sources[peer].answered_at = now;
        self.lanes[id.lane].record_answer(now, peer);
    }

    /// Notes that `peer` claims to have batches of `lane`.
    pub fn record_holder(&mut self, lane: ValidatorIndex, peer: PeerIndex) {
        self.lanes[lane].recent_holder = Some(peer);
    }

    /// Ends the request for `id`, which `sender` has delivered, and moves it on to `next_id`, the
    /// highest absent ancestor. The sender's timeout grows only by the time to transfer `size_bytes`.
    pub fn continue_request(
        &mut self,
        environment: &Environment,
        (id, size_bytes, sender): (BatchId, usize, PeerIndex),
        next: Option<(BatchId, Need)>,
    ) {
        let Some(mut request) = self.take_request(&id) else {
            return;
        };
        let pending_peers = std::mem::take(&mut request.pending_peers).into_iter();
        let deadlines: Vec<_> = pending_peers
            .filter_map(|peer| Some((peer, self.pending.remove_request(peer, id)?)))
            .collect();
        let Some((next_id, need)) = next else { return };
        if self.requests.contains_key(&next_id) {
            return self.add_need(next_id, need, request.due.unwrap_or(environment.now));
        }
        request.need = need;
        if next_id.height < request.requested_height && !deadlines.is_empty() {
            (request.ask_counts, request.asks_since_pause) = Default::default();
        } else {
            for (peer, mut deadline) in deadlines {
                if peer == sender {
                    deadline = (deadline + self.pacer.get_transfer_time(size_bytes))
                        .min(get_deadline(environment, &request, peer));
                }
                self.add_pending_peer(next_id, &mut request, peer, deadline);
            }
        }
        self.put_request(next_id, request);
    }

    /// Handles a peer's answer that it lacks `id`. Each such answer to an urgent request causes two
    /// new ones, so the only two honest holders are found in a logarithmic number of round trips.
    pub fn handle_missing(&mut self, environment: &mut Environment, peer: PeerIndex, id: BatchId) {
        if self.pending.remove_request(peer, id).is_none() {
            return;
        }
        let mut request = self.take_request(&id).expect("a pending request exists");
        request.pending_peers.retain(|&pending| pending != peer);
        if request.need.is_catch_up() || selection::has_reported(environment, peer, request.need) {
            (environment.peers).record_outcome(environment.now, peer, Outcome::Incomplete);
        }
        self.lanes[id.lane].record_missing(peer);
        self.sources[peer].denied_at = environment.now;
        if self.is_lightly_loaded() || !self.is_in_window(request.need) {
            self.ask_sources(environment, id, request);
        } else {
            self.put_request(id, request);
        }
    }

    pub fn handle_disconnection(&mut self, peer: PeerIndex) {
        for id in self.pending.remove_peer(peer) {
            let mut request = self.take_request(&id).expect("a pending request exists");
            request.pending_peers.retain(|&pending| pending != peer);
            self.put_request(id, request);
        }
    }

    /// Fires timers and returns the `Fetch` messages that the window allows. `unverified_bytes` have
    /// been fetched and await a verdict. `get_gap` narrows a range to the batches that are absent.
    pub fn issue_requests(
        &mut self,
        environment: &mut Environment,
        unverified_bytes: usize,
        get_gap: impl Fn(BatchId, u64) -> BatchRange,
    ) -> Vec<(PeerIndex, Message)> {
        let now = environment.now;
        self.shorten_waits(now, environment.peers.get_median_round_trip());
        self.expire_requests(environment);
        self.window_bytes = self
            .pacer
            .renew_window(now, environment.peers, unverified_bytes);
        while let Some(&(_, id)) = self.ready.first() {
            let mut need = self.requests[&id].need;
            if let Purpose::Ordered {
                block_height,
                is_catch_up,
            } = &mut need.purpose
            {
                *is_catch_up |= *block_height <= self.spread_height;
            }
            if self.is_in_window(need)
                && (self.pending.get_total_weight() >= self.window_bytes
                    || !self.pacer.admits_request(now))
            {
                break;
            }
            let mut request = self.take_request(&id).expect("a ready request exists");
            request.need = need;
            let batch_count = if need.is_ordered() {
                RANGE_BATCH_COUNT.max(RANGE_BYTES / self.pacer.get_batch_bytes(id.lane))
            } else {
                RANGE_BATCH_COUNT
            };
            let first_height = (need.first_height).max(id.height.saturating_sub(batch_count - 1));
            // Gap by gap, a long ordered range with many gaps would take a round trip for each.
            let is_long = id.height.saturating_sub(need.first_height) >= RANGE_BATCH_COUNT;
            request.requested_height = if is_long && need.is_ordered() {
                first_height
            } else {
                get_gap(id, first_height).first_height
            };
            if request.ask_counts.is_empty() {
                (self.pacer).charge_request(now, self.get_weight(id, &request));
            }
            self.ask_sources(environment, id, request);
        }

        let mut messages = Vec::new();
        for (peer, source) in PeerIndex::enumerate(&mut self.sources) {
            for (demand, ranges) in std::mem::take(&mut source.outbox) {
                for ranges in ranges.chunks(MAX_LIST_LENGTH).map(<[_]>::to_vec) {
                    messages.push((peer, Message::Fetch { ranges, demand }));
                }
            }
        }
        messages
    }

    /// When the links have become much faster, a batch that is still absent is no longer in flight.
    fn shorten_waits(&mut self, now: Duration, round_trip: Duration) {
        self.peak_round_trip = self.peak_round_trip.max(round_trip);
        if self.peak_round_trip > 2 * round_trip {
            self.peak_round_trip = round_trip;
            let ids: Vec<_> = self.waiting.iter().map(|&(_, id)| id).collect();
            for id in ids {
                self.add_need(id, self.requests[&id].need, now + round_trip);
            }
        }
    }

    fn expire_requests(&mut self, environment: &mut Environment) {
        let now = environment.now;
        while let Some(&(due, id)) = self.waiting.first()
            && due <= now
        {
            let mut request = self.take_request(&id).expect("a waiting request exists");
            request.due = None;
            self.put_request(id, request);
        }
        while let Some((peer, id)) = self.pending.pop_expired(now) {
            let mut request = self.take_request(&id).expect("a pending request exists");
            request.pending_peers.retain(|&pending| pending != peer);
            let deadline = get_deadline(environment, &request, peer);
            let is_delivering = now - self.sources[peer].answered_at < deadline - now;
            // An honest source is late under load, and serves ancestors last.
            let is_at_fault = if request.need.is_ordered() {
                !is_delivering || self.is_lightly_loaded()
            } else {
                !is_delivering && now - self.sources[peer].denied_at >= deadline - now
            };
            if is_delivering
                && self.pacer.is_saturated(now)
                && request.timeout_restart_count < MAX_TIMEOUT_RESTARTS
            {
                request.timeout_restart_count += 1;
                self.add_pending_peer(id, &mut request, peer, deadline);
            } else if is_at_fault {
                (environment.peers).record_outcome(now, peer, Outcome::TimedOut);
            }
            self.put_request(id, request);
        }
    }

    /// Sends the request to the cheapest sources, or pauses it after as many failures as there are sources.
    fn ask_sources(&mut self, environment: &Environment, id: BatchId, mut request: Request) {
        let is_urgent = !request.need.is_catch_up();
        let demand = match request.need.purpose {
            Purpose::Ancestor if self.separates_ancestors => Demand::Ancestor,
            _ if is_urgent => Demand::Urgent,
            _ => Demand::CatchUp,
        };
        let is_hedged = is_urgent
            && !request.ask_counts.is_empty()
            && (self.is_lightly_loaded() || !self.is_in_window(request.need));
        let source_count = environment.peers.iter_sources().count();
        // Silent sources time out together, so the number that were asked doubles with each timeout.
        let is_widened = is_hedged
            && request.need.is_ordered()
            && request.asks_since_pause >= TRUSTED_REPORTER_COUNT
            && self.is_lightly_loaded();
        let ask_count = if is_widened && request.pending_peers.is_empty() {
            request.asks_since_pause
        } else {
            1 + usize::from(is_hedged)
        };
        for _ in 0..ask_count {
            if request.asks_since_pause >= source_count {
                break;
            }
            let Some(peer) = self.select_source(environment, id, &request) else {
                break;
            };
            *request.ask_counts.entry(peer).or_default() += 1;
            request.asks_since_pause += 1;
            self.sources[peer]
                .outbox
                .entry(demand)
                .or_default()
                .push(BatchRange {
                    tip: id,
                    first_height: request.requested_height,
                });
            let deadline = get_deadline(environment, &request, peer);
            self.add_pending_peer(id, &mut request, peer, deadline);
            if !is_widened && selection::has_reported(environment, peer, request.need) {
                break;
            }
        }
        if request.pending_peers.is_empty() {
            if request.ask_counts.len() >= source_count || !request.need.is_ordered() {
                request.ask_counts.clear();
            }
            request.asks_since_pause = 0;
            request.due = Some(environment.now + request.retry_delay);
            request.retry_delay = (request.retry_delay * 2).min(MAX_RETRY_DELAY);
        }
        self.put_request(id, request);
    }

    fn is_in_window(&self, need: Need) -> bool {
        match need.purpose {
            _ if !self.separates_ancestors => true,
            Purpose::Ordered { block_height, .. } => block_height > self.next_block_height,
            Purpose::Repair => true,
            Purpose::Ancestor => false,
        }
    }

    /// Returns whether so little is outstanding that a second copy of a batch would delay nothing.
    fn is_lightly_loaded(&self) -> bool {
        self.pending.get_total_weight() < self.window_bytes / 4
    }

    fn get_weight(&self, id: BatchId, request: &Request) -> u64 {
        let batch_count = id.height.saturating_sub(request.requested_height) + 1;
        u64::from(request.need.is_ordered() || self.is_in_window(request.need))
            * batch_count
            * self.pacer.get_batch_bytes(id.lane)
    }

    fn add_pending_peer(
        &mut self,
        id: BatchId,
        request: &mut Request,
        peer: PeerIndex,
        deadline: Duration,
    ) {
        request.pending_peers.push(peer);
        let weight = self.get_weight(id, request);
        self.pending.add_request(peer, id, deadline, weight);
    }

    pub fn cancel_request(&mut self, id: BatchId) {
        for peer in self
            .take_request(&id)
            .into_iter()
            .flat_map(|request| request.pending_peers)
        {
            self.pending.remove_request(peer, id);
        }
    }

    /// Removes a request from every index but `pending`.
    fn take_request(&mut self, id: &BatchId) -> Option<Request> {
        let request = self.requests.remove(id)?;
        self.ancestors[id.lane].remove(id);
        match request.due {
            Some(due) => self.waiting.remove(&(due, *id)),
            None => self.ready.remove(&(request.need.get_rank(), *id)),
        };
        Some(request)
    }

    fn put_request(&mut self, id: BatchId, request: Request) {
        if request.need.purpose == Purpose::Ancestor {
            self.ancestors[id.lane].insert(id);
        }
        match request.due {
            Some(due) => _ = self.waiting.insert((due, id)),
            None if request.pending_peers.is_empty() => {
                self.ready.insert((request.need.get_rank(), id));
            }
            None => {}
        }
        self.requests.insert(id, request);
    }
}

fn get_deadline(environment: &Environment, request: &Request, peer: PeerIndex) -> Duration {
    let margin = if request.need.is_catch_up() {
        CATCH_UP_TIMEOUT_MARGIN
    } else {
        URGENT_TIMEOUT_MARGIN
    };
    environment.now + environment.peers.get_response_timeout(peer) + margin
}
