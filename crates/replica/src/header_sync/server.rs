//! Answers peers' requests for blocks. The bulk plane forwards a request only within its serving budget.
//!
//! A peer has at most one waiting request of each kind; a newer one replaces it.

use std::{collections::BTreeMap, time::Duration};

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
        }
    }

    /// Returns when to poll again, if a request waits.
    pub fn get_next_deadline(&self, now: Duration) -> Option<Duration> {
        self.has_requests().then_some(now + POLL_INTERVAL)
    }

    /// Returns whether a request waits.
    pub fn has_requests(&self) -> bool {
        self.clients
            .values()
            .any(|client| client.range.is_some() || client.tail.is_some())
    }

    /// Returns the responses to send now. Tails end at or below `assembled_height`, so that a
    /// follower asks for a body only once this node has it.
    pub fn poll_responses(
        &mut self,
        now: Duration,
        assembled_height: Height,
        get_block: impl Fn(Height) -> Option<FinalizedBlock>,
    ) -> Vec<(PeerIndex, Message)> {
        let mut responses = Vec::new();
        for (&peer, client) in &mut self.clients {
            let mut send_blocks = |request: Request, blocks: Vec<FinalizedBlock>| {
                let (request_id, blocks) = (request.id, encode(&blocks).into());
                responses.push((peer, Message::Response { request_id, blocks }));
            };
            if let Some((request, expires_at)) = client.tail {
                let lowest_height = assembled_height.saturating_sub(self.chunk_length - 1);
                let heights =
                    lowest_height.max(*request.query.get_heights().start())..=assembled_height;
                let mut blocks: Vec<_> =
                    Height::iter_range(heights).filter_map(&get_block).collect();
                while blocks.pop_if(|block| block.certificate.is_none()).is_some() {}
                if !blocks.is_empty() || expires_at <= now {
                    client.tail = None;
                    send_blocks(request, blocks);
                }
            }
            if let Some(request) = client.range.take() {
                let heights = Height::iter_range(request.query.get_heights())
                    .take(self.chunk_length as usize);
                send_blocks(request, heights.filter_map(&get_block).collect());
            }
        }
        responses
    }
}
