//! Answers peers' requests for blocks. The bulk plane forwards a request only within its serving budget.
//!
//! A peer has at most one waiting request of each kind; a newer one replaces it.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use vatrena_flow::SUBSCRIPTION_TIMEOUT;
use vatrena_types::{FinalizedBlock, Height, PeerIndex, encode};

use super::message::{Message, Query, Request};

/// How soon a waiting request notices a new block.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A tail request gets an empty response after this long without a new block.
const TAIL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
struct Client {
    range: Option<Request>,
    /// With the time at which it expires.
    tail: Option<(Request, Duration)>,
    subscription: Option<Subscription>,
}

#[derive(Debug, Clone, Copy)]
struct Subscription {
    request_id: u64,
    /// The highest block that the peer has, or has been sent.
    sent_height: Height,
    sent_at: Duration,
    expires_at: Duration,
}

impl Subscription {
    /// Returns the request for the blocks that the peer has not been sent.
    fn create_request(self) -> Request {
        Request {
            id: self.request_id,
            query: Query::Subscription {
                after_height: self.sent_height,
            },
        }
    }
}

#[derive(Debug)]
pub struct Server {
    clients: BTreeMap<PeerIndex, Client>,
    chunk_length: u64,
}

impl Server {
    pub fn new(chunk_length: u64) -> Self {
        Self {
            clients: BTreeMap::new(),
            chunk_length,
        }
    }

    pub fn set_chunk_length(&mut self, chunk_length: u64) {
        self.chunk_length = chunk_length;
    }

    pub fn handle_request(&mut self, now: Duration, peer: PeerIndex, request: Request) {
        let client = self.clients.entry(peer).or_default();
        match request.query {
            Query::Range { .. } => client.range = Some(request),
            Query::Tail { .. } => client.tail = Some((request, now + TAIL_TIMEOUT)),
            Query::Subscription { after_height } => {
                // Without a later block, nothing else would reveal that the last answer was lost.
                let active = client.subscription.filter(|previous| {
                    previous.request_id == request.id && now < previous.sent_at + TAIL_TIMEOUT
                });
                client.subscription = Some(Subscription {
                    request_id: request.id,
                    sent_height: active
                        .map_or(after_height, |active| active.sent_height.max(after_height)),
                    sent_at: active.map_or(now, |active| active.sent_at),
                    expires_at: now + SUBSCRIPTION_TIMEOUT,
                });
            }
        }
    }

    /// Returns when to poll again, if a request waits.
    pub fn get_next_deadline(&self, now: Duration) -> Option<Duration> {
        self.has_requests().then_some(now + POLL_INTERVAL)
    }

    /// Returns whether a request waits.
    pub fn has_requests(&self) -> bool {
        self.clients.values().any(|client| {
            client.range.is_some() || client.tail.is_some() || client.subscription.is_some()
        })
    }

    /// Returns the responses to send now. Tails end at or below `assembled_height`, so that a
    /// follower asks for a body only once this node has it.
    pub fn poll_responses(
        &mut self,
        now: Duration,
        assembled_height: Height,
        get_block: impl Fn(Height) -> Option<FinalizedBlock>,
    ) -> Vec<(PeerIndex, Message)> {
        self.poll_with_reader(now, assembled_height, |_, _, heights| {
            Some(Height::iter_range(heights).filter_map(&get_block).collect())
        })
    }

    /// Like [`Self::poll_responses`]. `read_blocks` returns the stored blocks at the heights that a peer's request
    /// needs, or `None` if it has passed that request to another server.
    pub fn poll_with_reader(
        &mut self,
        now: Duration,
        assembled_height: Height,
        read_blocks: impl Fn(PeerIndex, Request, RangeInclusive<Height>) -> Option<Vec<FinalizedBlock>>,
    ) -> Vec<(PeerIndex, Message)> {
        let (mut responses, max_offset) = (Vec::new(), self.chunk_length - 1);
        for (&peer, client) in &mut self.clients {
            let list_tail = |request: Request| {
                let first_height = (assembled_height.saturating_sub(max_offset))
                    .max(*request.query.get_heights().start());
                let mut blocks = read_blocks(peer, request, first_height..=assembled_height)?;
                while blocks.pop_if(|block| block.certificate.is_none()).is_some() {}
                Some(blocks)
            };
            let mut send_blocks = |request_id: u64, blocks: Vec<FinalizedBlock>| {
                let blocks = encode(&blocks).into();
                responses.push((peer, Message::Response { request_id, blocks }));
            };
            if let Some((request, expires_at)) = client.tail.take()
                && let Some(blocks) = list_tail(request)
            {
                match blocks.is_empty() && now < expires_at {
                    true => client.tail = Some((request, expires_at)),
                    false => send_blocks(request.id, blocks),
                }
            }
            if let Some(mut subscription) = client.subscription.take()
                && now < subscription.expires_at
                && let Some(blocks) = list_tail(subscription.create_request())
            {
                if let Some(last) = blocks.last() {
                    (subscription.sent_height, subscription.sent_at) = (last.header.height, now);
                    send_blocks(subscription.request_id, blocks);
                }
                client.subscription = Some(subscription);
            }
            if let Some(request) = client.range.take() {
                let (first_height, last_height) = request.query.get_heights().into_inner();
                let last_height = last_height.min(first_height.saturating_add(max_offset));
                if let Some(blocks) = read_blocks(peer, request, first_height..=last_height) {
                    send_blocks(request.id, blocks);
                }
            }
        }
        responses
    }
}
