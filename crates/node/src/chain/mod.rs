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
use vatrena_replica::{
    Peer, PeerIndex, Role,
    routing::{BulkInput, ChainInput, Channel, ControlInput, PeerEvent},
};
use vatrena_runtime::{
    QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, Supervisor, WatchReader, WatchWriter,
    watch::create_watch,
};
use vatrena_storage::FinalizedLog;
use vatrena_types::Committee;

use self::{
    fetcher::Fetcher,
    message::{Message, Request, get_chunk_length},
    server::Server,
    synchronizer::{Synchronizer, read_block},
};
use crate::finality::FinalityPublisher;

/// The resolution of the fetcher's hedge delays and back-offs.
const FETCH_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How soon the server notices a new block or a renewed budget while a request waits.
const SERVE_POLL_INTERVAL: Duration = Duration::from_millis(5);
const SYNC_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_QUEUE_BYTES: usize = 1 << 20;

/// What the node gives to the chain threads.
pub(crate) struct ChainContext {
    pub supervisor: Supervisor,
    pub committee: Arc<Committee>,
    pub role: Role,
    pub peers: Arc<[Peer]>,
    pub log: Arc<FinalizedLog>,
}

pub(crate) struct ChainQueues {
    pub input: QueueReceiver<ChainInput>,
    pub control: QueueSender<ControlInput>,
    pub bulk: QueueSender<BulkInput>,
}

/// The last block from consensus that was written to the block store.
#[derive(Clone, Copy, Default)]
struct ReceivedHeight(u64);

/// Starts the three threads. A follower passes `finality`; on a validator, only consensus publishes it.
pub(crate) fn start_threads(
    context: ChainContext,
    queues: ChainQueues,
    finality: Option<FinalityPublisher>,
) -> Result<()> {
    let supervisor = context.supervisor.clone();
    let (request_sender, requests) =
        supervisor.create_queue("header_requests", REQUEST_QUEUE_BYTES);
    let (received_writer, received_height) = create_watch();
    let context = Arc::new(context);
    let (server_context, bulk) = (context.clone(), queues.bulk.clone());
    supervisor.spawn_thread("chain-server", move |_| {
        run_server(&server_context, &requests, &bulk);
        Ok(())
    })?;
    let (sync_context, control) = (context.clone(), queues.control.clone());
    supervisor.spawn_thread("chain-sync", move |_| {
        run_sync_loop(&sync_context, &received_height, &control)
    })?;
    supervisor.spawn_thread("chain", move |_| {
        run_synchronizer(
            &context,
            &queues,
            &request_sender,
            &received_writer,
            finality.as_ref(),
        )
    })
}

fn send_message(bulk: &QueueSender<BulkInput>, peer: PeerIndex, message: &Message) {
    let payload = message.encode();
    let heap_bytes = payload.len();
    bulk.push_or_drop(
        BulkInput::Send {
            peer,
            channel: Channel::Chain,
            payload,
        },
        heap_bytes,
    );
}

fn run_synchronizer(
    context: &ChainContext,
    queues: &ChainQueues,
    requests: &QueueSender<(PeerIndex, Request)>,
    received_height: &WatchWriter<ReceivedHeight>,
    finality: Option<&FinalityPublisher>,
) -> Result<()> {
    let store = context.log.get_block_store();
    let is_follower = !context.role.is_validator();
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
    while !context.supervisor.is_stopping() {
        match queues.input.pop_with_timeout(FETCH_POLL_INTERVAL) {
            Some(ChainInput::Finalized(block)) if block.header.height > 0 => {
                store.put_block(&block)?;
                received_height.set_value(ReceivedHeight(block.header.height));
            }
            Some(ChainInput::Header(header)) => synchronizer.handle_header(header)?,
            Some(ChainInput::Peer(event)) => {
                handle_peer_event(finality, &mut synchronizer, requests, event)?
            }
            Some(ChainInput::Finalized(_)) | None => {}
        }
        let contiguous_height = store.get_contiguous_height();
        if contiguous_height > published_height
            && queues.bulk.try_push(BulkInput::BlocksStored, 0).is_ok()
        {
            published_height = contiguous_height;
        }
        let now = Instant::now();
        for (peer, request) in synchronizer.poll_requests(now) {
            send_message(&queues.bulk, peer, &Message::Request(request));
        }
        if !is_follower && let Some((height, hash)) = synchronizer.poll_header_request(now) {
            queues
                .control
                .push_or_drop(ControlInput::RequestHeader { height, hash }, 0);
        }
    }
    Ok(store.sync_blocks()?)
}

fn handle_peer_event(
    finality: Option<&FinalityPublisher>,
    synchronizer: &mut Synchronizer,
    requests: &QueueSender<(PeerIndex, Request)>,
    event: PeerEvent,
) -> Result<()> {
    match event {
        PeerEvent::Connected(peer) => synchronizer.handle_connection(peer, true),
        PeerEvent::Disconnected(peer) => synchronizer.handle_connection(peer, false),
        PeerEvent::Message(peer, payload) => match Message::decode(&payload) {
            Ok(Message::Request(request)) => requests.push_or_drop((peer, request), 0),
            Ok(Message::Response { request_id, blocks }) => {
                let new_blocks =
                    synchronizer.handle_response(Instant::now(), peer, request_id, &blocks)?;
                if let Some(finality) = finality {
                    new_blocks
                        .iter()
                        .for_each(|block| _ = finality.publish_block(block));
                }
            }
            Err(error) => tracing::debug!(peer, %error, "dropping a chain message"),
        },
    }
    Ok(())
}

fn run_server(
    context: &ChainContext,
    requests: &QueueReceiver<(PeerIndex, Request)>,
    bulk: &QueueSender<BulkInput>,
) {
    let store = context.log.get_block_store();
    let mut server = Server::new(Instant::now(), get_chunk_length(&context.committee));
    while !context.supervisor.is_stopping() {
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
            send_message(bulk, peer, &response);
        }
    }
}

fn run_sync_loop(
    context: &ChainContext,
    received_height: &WatchReader<ReceivedHeight>,
    control: &QueueSender<ControlInput>,
) -> Result<()> {
    let store = context.log.get_block_store();
    let mut synced_at = Instant::now();
    while !context.supervisor.is_stopping() {
        std::thread::sleep(STOP_CHECK_INTERVAL);
        if synced_at.elapsed() < SYNC_INTERVAL {
            continue;
        }
        synced_at = Instant::now();
        let contiguous_height = store.get_contiguous_height();
        let received_height = received_height.get_value().0;
        store.sync_blocks()?;
        if context.role.is_validator() {
            control.push_or_drop(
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
