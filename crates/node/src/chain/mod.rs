//! The chain of finalized headers: storing it, completing it from peers, and serving it.
//!
//! Consensus reports finalized blocks but may skip heights, and a follower has no consensus at all.
//! Three threads keep the block store complete, and none of them waits for another:
//!
//! | Thread | Job |
//! |---|---|
//! | `chain` | Stores finalized blocks, and fetches and verifies the missing and corrupt ones |
//! | `chain-server` | Reads and encodes the blocks that peers ask for |
//! | `chain-sync` | Syncs the store, and tells consensus which headers its log can drop |
//!
//! A block is used as soon as it is stored. Until the sync, write-ahead logs keep it durable.

mod fetcher;
pub mod message;
mod server;
mod synchronizer;
#[cfg(test)]
mod tests;
pub mod verify;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;

use self::{
    fetcher::Fetcher,
    message::{Message, Request, get_chunk_length},
    server::Server,
    synchronizer::{Synchronizer, read_block},
};
use crate::{
    bulk::{BulkInput, Channel},
    context::{ChainInput, Context, ControlInput, PeerEvent, PeerIndex, STOP_CHECK_INTERVAL},
    queue::Queue,
};

/// The resolution of the fetcher's hedge delays and back-offs.
const FETCH_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How soon the server notices a new block or a renewed budget while a request waits.
const SERVE_POLL_INTERVAL: Duration = Duration::from_millis(5);
const SYNC_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_QUEUE_BYTES: usize = 1 << 20;

type RequestQueue = Queue<(PeerIndex, Request)>;

/// Starts the three threads.
pub(crate) fn start_threads(context: &Arc<Context>) -> Result<()> {
    let requests = Arc::new(RequestQueue::new(REQUEST_QUEUE_BYTES));
    let server_requests = requests.clone();
    context.spawn_thread("chain", move |context| run_synchronizer(context, &requests))?;
    context.spawn_thread("chain-server", move |context| {
        run_server(context, &server_requests);
        Ok(())
    })?;
    context.spawn_thread("chain-sync", |context| run_sync_loop(context))
}

fn run_synchronizer(context: &Context, requests: &RequestQueue) -> Result<()> {
    let store = context.log.get_block_store();
    let is_follower = context.signer.is_none();
    let sources = (0..context.peers.len()).filter(|&peer| context.peers[peer].is_source);
    let chunk_length = get_chunk_length(&context.committee);
    let fetcher = Fetcher::new(
        Instant::now(),
        sources,
        chunk_length,
        is_follower,
        rand::random(),
    );
    let mut synchronizer = Synchronizer::new(context.committee.clone(), store.clone(), fetcher);
    let mut published_height = 0;
    while !context.is_stopping() {
        match context.queues.chain.pop_with_timeout(FETCH_POLL_INTERVAL) {
            Some(ChainInput::Finalized(block)) if block.header.height > 0 => {
                store.put_block(&block)?;
                context
                    .status
                    .chain_received_height
                    .set(block.header.height);
            }
            Some(ChainInput::Header(header)) => synchronizer.handle_header(header)?,
            Some(ChainInput::Peer(event)) => {
                handle_peer_event(context, &mut synchronizer, requests, event)?
            }
            Some(ChainInput::Finalized(_)) | None => {}
        }
        let contiguous_height = store.get_contiguous_height();
        if contiguous_height > published_height
            && context
                .queues
                .bulk
                .try_push(BulkInput::BlocksStored, 0)
                .is_ok()
        {
            published_height = contiguous_height;
        }
        let now = Instant::now();
        for (peer, request) in synchronizer.poll_requests(now) {
            context.send_bulk(peer, Channel::Chain, Message::Request(request).encode());
        }
        if !is_follower && let Some((height, hash)) = synchronizer.poll_header_request(now) {
            _ = context
                .queues
                .control
                .try_push(ControlInput::RequestHeader { height, hash }, 0);
        }
    }
    Ok(store.sync_blocks()?)
}

fn handle_peer_event(
    context: &Context,
    synchronizer: &mut Synchronizer,
    requests: &RequestQueue,
    event: PeerEvent,
) -> Result<()> {
    match event {
        PeerEvent::Connected(peer) => synchronizer.handle_connection(peer, true),
        PeerEvent::Disconnected(peer) => synchronizer.handle_connection(peer, false),
        PeerEvent::Message(peer, payload) => match Message::decode(&payload) {
            Ok(Message::Request(request)) => _ = requests.try_push((peer, request), 0),
            Ok(Message::Response { request_id, blocks }) => {
                let new_blocks =
                    synchronizer.handle_response(Instant::now(), peer, request_id, &blocks)?;
                // On a validator, only consensus publishes finality.
                if context.signer.is_none() {
                    new_blocks
                        .iter()
                        .for_each(|block| _ = context.publish_finalized(block));
                }
            }
            Err(error) => tracing::debug!(peer, %error, "dropping a chain message"),
        },
    }
    Ok(())
}

fn run_server(context: &Context, requests: &RequestQueue) {
    let store = context.log.get_block_store();
    let mut server = Server::new(Instant::now(), get_chunk_length(&context.committee));
    while !context.is_stopping() {
        let timeout = if server.has_requests() {
            SERVE_POLL_INTERVAL
        } else {
            STOP_CHECK_INTERVAL
        };
        let first_request = requests.pop_with_timeout(timeout);
        let now = Instant::now();
        for (peer, request) in first_request
            .into_iter()
            .chain(requests.drain_items().take(context.peers.len()))
        {
            server.handle_request(now, peer, request);
        }
        let assembled_height = context.log.get_assembled_height();
        for (peer, response) in
            server.poll_responses(now, assembled_height, |height| read_block(store, height))
        {
            context.send_bulk(peer, Channel::Chain, response.encode());
        }
    }
}

fn run_sync_loop(context: &Context) -> Result<()> {
    let store = context.log.get_block_store();
    let mut synced_at = Instant::now();
    while !context.is_stopping() {
        std::thread::sleep(STOP_CHECK_INTERVAL);
        if synced_at.elapsed() < SYNC_INTERVAL {
            continue;
        }
        synced_at = Instant::now();
        let contiguous_height = store.get_contiguous_height();
        let received_height = context.status.chain_received_height.get();
        store.sync_blocks()?;
        if context.signer.is_some() {
            _ = context.queues.control.try_push(
                ControlInput::LogStored {
                    contiguous_height,
                    received_height,
                },
                0,
            );
        }
    }
    Ok(())
}
