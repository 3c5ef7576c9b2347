//! The order in which a validator checks assertions: in turns by peer, and within a peer's turns by
//! the member that asks. So neither a Byzantine validator nor one member's clients starve the others.

use std::{collections::VecDeque, time::Duration};

use vatrena_flow::FairScheduler;
use vatrena_types::{Height, PeerIndex, Predicate, ValidatorIndex};

use super::{MAX_PEER_REQUESTS, Message, Query, REQUEST_TIMEOUT, Request};

/// How long an absence waits for this node to execute the blocks that it has finalized.
const MAX_EXECUTION_WAIT: Duration = Duration::from_secs(1);

/// How far this node has processed the log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    pub indexed_height: Height,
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
    /// current as this node. If execution lags for long, the asserted height suffices.
    fn is_ready(&self, now: Duration, progress: Progress) -> bool {
        let (certified_height, assertion) = match &self.request.query {
            Query::Block { height, .. } => return progress.indexed_height >= *height,
            Query::Check(assertion) => (progress.certified_height, assertion),
        };
        certified_height >= assertion.height
            && (certified_height >= self.finalized_height
                || matches!(assertion.predicate, Predicate::FeedRange { .. })
                || now >= self.received_at + MAX_EXECUTION_WAIT)
    }
}

#[derive(Default)]
struct PeerQueue {
    /// Those for which this node has not processed enough blocks.
    waiting: Vec<Entry>,
    ready: FairScheduler<ValidatorIndex, Entry>,
    entry_count: usize,
}

pub struct WitnessQueue {
    /// By validator.
    peers: Vec<PeerQueue>,
    /// The peers that have ready entries, in the order of their turns.
    turns: VecDeque<PeerIndex>,
    progress: Progress,
    released_at: Duration,
}

impl WitnessQueue {
    pub fn new(validator_count: usize) -> Self {
        Self {
            peers: (0..validator_count).map(|_| PeerQueue::default()).collect(),
            turns: VecDeque::new(),
            progress: Progress::default(),
            released_at: Duration::ZERO,
        }
    }

    /// Queues the requests of an encoded [`Message::Sign`], unless `peer` is no validator or has too many.
    pub fn push_requests(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        payload: &[u8],
        finalized_height: Height,
    ) {
        if let Some(queue) = self.peers.get_mut(usize::from(peer))
            && queue.entry_count < MAX_PEER_REQUESTS
            && let Some(Message::Sign(requests)) = Message::decode_payload(payload)
        {
            queue.entry_count += requests.len();
            for request in requests {
                let entry = Entry {
                    request,
                    received_at: now,
                    finalized_height,
                };
                self.place_entry(now, peer, entry);
            }
        }
    }

    /// Releases the waiting requests that `progress` or the time has made ready.
    pub fn release_requests(&mut self, now: Duration, progress: Progress) {
        if progress == self.progress && now < self.released_at + MAX_EXECUTION_WAIT {
            return;
        }
        (self.progress, self.released_at) = (progress, now);
        for peer in PeerIndex::iter_below(self.peers.len()) {
            for entry in std::mem::take(&mut self.peers[peer].waiting) {
                self.place_entry(now, peer, entry);
            }
        }
    }

    /// Returns the next query to answer, and the peer that asked.
    pub fn pop_query(&mut self, now: Duration) -> Option<(PeerIndex, Query)> {
        loop {
            let peer = self.turns.pop_front()?;
            let queue = &mut self.peers[peer];
            let entry = queue.ready.pop_item().expect("the peer has a ready entry");
            queue.entry_count -= 1;
            if !queue.ready.is_empty() {
                self.turns.push_back(peer);
            }
            if now < entry.received_at + REQUEST_TIMEOUT {
                return Some((peer, entry.request.query));
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.peers.iter().all(|queue| queue.entry_count == 0)
    }

    fn place_entry(&mut self, now: Duration, peer: PeerIndex, entry: Entry) {
        let queue = &mut self.peers[peer];
        if now >= entry.received_at + REQUEST_TIMEOUT {
            queue.entry_count -= 1;
        } else if entry.is_ready(now, self.progress) {
            if queue.ready.is_empty() {
                self.turns.push_back(peer);
            }
            queue.ready.push_item(entry.request.requester, 1, entry);
        } else {
            queue.waiting.push(entry);
        }
    }
}
