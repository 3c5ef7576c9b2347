//! Answers peers' requests for blocks. The bulk plane forwards a request only within its serving budget.
//!
//! A peer has at most one waiting request of each kind; a newer one replaces it.

use std::{collections::BTreeMap, time::Duration};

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
        let (mut responses, chunk_length) = (Vec::new(), self.chunk_length);
        let list_tail = |first_height: Height| {
            let heights = assembled_height
                .saturating_sub(chunk_length - 1)
                .max(first_height)..=assembled_height;
            let mut blocks: Vec<_> = Height::iter_range(heights).filter_map(&get_block).collect();
            while blocks.pop_if(|block| block.certificate.is_none()).is_some() {}
            blocks
        };
        for (&peer, client) in &mut self.clients {
            let mut send_blocks = |request_id: u64, blocks: Vec<FinalizedBlock>| {
                let blocks = encode(&blocks).into();
                responses.push((peer, Message::Response { request_id, blocks }));
            };
            if let Some((request, expires_at)) = client.tail {
                let blocks = list_tail(*request.query.get_heights().start());
                if !blocks.is_empty() || expires_at <= now {
                    client.tail = None;
                    send_blocks(request.id, blocks);
                }
            }
            client
                .subscription
                .take_if(|subscription| subscription.expires_at <= now);
            if let Some(subscription) = &mut client.subscription {
                let blocks = list_tail(subscription.sent_height.saturating_add(1));
                if let Some(last) = blocks.last() {
                    (subscription.sent_height, subscription.sent_at) = (last.header.height, now);
                    send_blocks(subscription.request_id, blocks);
                }
            }
            if let Some(request) = client.range.take() {
                let heights = Height::iter_range(request.query.get_heights())
                    .take(self.chunk_length as usize);
                send_blocks(request.id, heights.filter_map(&get_block).collect());
            }
        }
        responses
    }
}
