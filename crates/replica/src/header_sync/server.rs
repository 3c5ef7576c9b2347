//! Answers peers' requests for blocks within a budget. It performs no IO and reads no clock.
//!
//! A peer has at most one waiting request of each kind; a newer one replaces it. Responses are
//! paced per peer and in total, and peers take turns, so no peer can starve another.

use std::{collections::BTreeMap, time::Duration};

use vatrena_types::{FinalizedBlock, encode};

use super::message::{Message, Query, Request};
use crate::PeerIndex;

/// 40 times the rate at which 64 validators produce headers.
pub const PEER_BYTES_PER_SECOND: u64 = 8 << 20;
/// For range responses only, so that catch-up never delays the followers' tails.
pub const TOTAL_BYTES_PER_SECOND: u64 = 32 << 20;
/// Charged for every response, so that empty ones are limited too.
const RESPONSE_OVERHEAD_BYTES: u64 = 8 << 10;
/// How soon a waiting request notices a new block or a renewed budget.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A tail request gets an empty response after this long without a new block.
const TAIL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
struct Client {
    range: Option<Request>,
    /// With the time at which it expires.
    tail: Option<(Request, Duration)>,
    allowed_at: Duration,
}

#[derive(Debug)]
pub struct Server {
    clients: BTreeMap<PeerIndex, Client>,
    chunk_length: u64,
    range_allowed_at: Duration,
}

impl Server {
    pub fn new(now: Duration, chunk_length: u64) -> Self {
        Self {
            clients: BTreeMap::new(),
            chunk_length,
            range_allowed_at: now,
        }
    }

    pub fn handle_request(&mut self, now: Duration, peer: PeerIndex, request: Request) {
        let client = self.clients.entry(peer).or_insert(Client {
            range: None,
            tail: None,
            allowed_at: now,
        });
        match request.query {
            Query::Range { .. } => client.range = Some(request),
            Query::Tail { .. } => client.tail = Some((request, now + TAIL_TIMEOUT)),
        }
    }

    /// Returns when to poll again, if a request waits for the budget or for a new block.
    pub fn get_next_deadline(&self, now: Duration) -> Option<Duration> {
        self.has_requests().then_some(now + POLL_INTERVAL)
    }

    /// Returns whether a request waits for the budget or for a new block.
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
        assembled_height: u64,
        get_block: impl Fn(u64) -> Option<FinalizedBlock>,
    ) -> Vec<(PeerIndex, Message)> {
        let mut responses = Vec::new();
        let mut clients: Vec<_> = self
            .clients
            .iter_mut()
            .filter(|(_, client)| client.allowed_at <= now)
            .collect();
        clients.sort_by_key(|(_, client)| client.allowed_at);
        for (&peer, client) in clients {
            let mut charged_bytes = 0;
            let mut send_blocks = |request: Request, blocks: Vec<FinalizedBlock>| {
                let blocks = encode(&blocks);
                let size_bytes = blocks.len() as u64 + RESPONSE_OVERHEAD_BYTES;
                charged_bytes += size_bytes;
                responses.push((
                    peer,
                    Message::Response {
                        request_id: request.id,
                        blocks: blocks.into(),
                    },
                ));
                size_bytes
            };
            if let Some((request, expires_at)) = client.tail {
                let lowest_height = assembled_height.saturating_sub(self.chunk_length - 1);
                let heights =
                    lowest_height.max(*request.query.get_heights().start())..=assembled_height;
                let mut blocks: Vec<_> = heights.filter_map(&get_block).collect();
                while blocks.pop_if(|block| block.certificate.is_none()).is_some() {}
                if !blocks.is_empty() || expires_at <= now {
                    client.tail = None;
                    send_blocks(request, blocks);
                }
            }
            if let Some(request) = client.range.take_if(|_| self.range_allowed_at <= now) {
                let heights = request.query.get_heights().take(self.chunk_length as usize);
                let size_bytes = send_blocks(request, heights.filter_map(&get_block).collect());
                self.range_allowed_at = now + get_transfer_time(size_bytes, TOTAL_BYTES_PER_SECOND);
            }
            if charged_bytes > 0 {
                client.allowed_at = now + get_transfer_time(charged_bytes, PEER_BYTES_PER_SECOND);
            }
        }
        responses
    }
}

fn get_transfer_time(size_bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_micros(size_bytes * 1_000_000 / bytes_per_second)
}
