//! The order in which a validator answers queries. Peers share its time equally, since a query that reads the
//! disk costs a thousand times as much as another. The members that ask through one peer take turns.

use std::time::Duration;

use vatrena_flow::FairScheduler;
use vatrena_types::{Height, PeerIndex, Predicate, ValidatorIndex};

use super::{MAX_PEER_REQUESTS, Message, Query, REQUEST_TIMEOUT, Request, quota::RequestQuota};

/// How often waiting requests are checked for their timeout while the node makes no progress.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A peer that has used less than its share may catch up by this much, so it goes first.
const MAX_TIME_CREDIT: Duration = Duration::from_millis(100);

/// How far this node has processed the log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    pub executed_height: Height,
    pub certified_height: Height,
}

struct Entry {
    request: Request,
    received_at: Duration,
    /// This node's finalized height at that time.
    finalized_height: Height,
}

impl Entry {
    /// An absence also waits for the blocks that were finalized before the request, so that it is as
    /// current as this node.
    fn is_ready(&self, progress: Progress) -> bool {
        let (certified_height, assertion) = match &self.request.query {
            Query::Block { height, .. } => return progress.executed_height >= *height,
            Query::Check(assertion) => (progress.certified_height, assertion),
        };
        certified_height >= assertion.height
            && (certified_height >= self.finalized_height
                || matches!(assertion.predicate, Predicate::FeedRange { .. }))
    }
}

struct PeerQueue {
    /// Those for which this node has not processed enough blocks.
    waiting: Vec<Entry>,
    ready: FairScheduler<ValidatorIndex, Entry>,
    quota: RequestQuota,
    used_time: Duration,
}

pub struct WitnessQueue {
    /// By validator.
    peers: Vec<PeerQueue>,
    /// The greatest `used_time` with which a peer has had its turn.
    virtual_time: Duration,
    progress: Progress,
    released_at: Duration,
}

impl WitnessQueue {
    pub fn new(validator_count: usize) -> Self {
        let mut queue = Self {
            peers: Vec::new(),
            virtual_time: Duration::ZERO,
            progress: Progress::default(),
            released_at: Duration::ZERO,
        };
        queue.set_validator_count(validator_count);
        queue
    }

    /// `validator_count` must not decrease.
    pub fn set_validator_count(&mut self, validator_count: usize) {
        self.peers.resize_with(validator_count, || PeerQueue {
            waiting: Vec::new(),
            ready: FairScheduler::default(),
            quota: RequestQuota::new(MAX_PEER_REQUESTS),
            used_time: Duration::ZERO,
        });
    }

    /// Queues the requests of an encoded [`Message::Sign`], unless `peer` is no validator or has too many.
    pub fn push_requests(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        payload: &[u8],
        finalized_height: Height,
    ) {
        if let Some(queue) = self.peers.get(usize::from(peer))
            && !queue.quota.is_full()
            && let Some(Message::Sign(requests)) = Message::decode_payload(payload)
        {
            for request in requests {
                let quota = &mut self.peers[peer].quota;
                if !quota.has_slot(request.requester) {
                    continue;
                }
                quota.acquire_slot(request.requester);
                let entry = Entry {
                    request,
                    received_at: now,
                    finalized_height,
                };
                self.place_entry(now, peer, entry);
            }
        }
    }

    /// Releases the waiting requests that `progress` has made ready, and drops those that have timed out.
    pub fn release_requests(&mut self, now: Duration, progress: Progress) {
        if progress == self.progress && now < self.released_at + EXPIRY_CHECK_INTERVAL {
            return;
        }
        (self.progress, self.released_at) = (progress, now);
        for peer in PeerIndex::iter_below(self.peers.len()) {
            for entry in std::mem::take(&mut self.peers[peer].waiting) {
                self.place_entry(now, peer, entry);
            }
        }
    }

    /// Returns the next request to answer, and the peer that asked. Call [`Self::charge_time`] after it.
    pub fn pop_query(&mut self, now: Duration) -> Option<(PeerIndex, Request)> {
        loop {
            let peer = PeerIndex::iter_below(self.peers.len())
                .filter(|&peer| !self.peers[peer].ready.is_empty())
                .min_by_key(|&peer| self.peers[peer].used_time)?;
            let queue = &mut self.peers[peer];
            self.virtual_time = self.virtual_time.max(queue.used_time);
            let entry = queue.ready.pop_item().expect("the peer has a ready entry");
            queue.quota.release_slot(entry.request.requester);
            if now < entry.received_at + REQUEST_TIMEOUT {
                return Some((peer, entry.request));
            }
        }
    }

    pub fn charge_time(&mut self, peer: PeerIndex, elapsed: Duration) {
        self.peers[peer].used_time += elapsed;
    }

    pub fn is_empty(&self) -> bool {
        self.peers.iter().all(|queue| queue.quota.is_empty())
    }

    fn place_entry(&mut self, now: Duration, peer: PeerIndex, entry: Entry) {
        let queue = &mut self.peers[peer];
        if now >= entry.received_at + REQUEST_TIMEOUT {
            queue.quota.release_slot(entry.request.requester);
        } else if entry.is_ready(self.progress) {
            queue.used_time =
                (queue.used_time).max(self.virtual_time.saturating_sub(MAX_TIME_CREDIT));
            queue.ready.push_item(entry.request.requester, 1, entry);
        } else {
            queue.waiting.push(entry);
        }
    }
}
