//! The threads that keep the block store complete. None of them waits for another.
//!
//! | Thread | Job |
//! |---|---|
//! | `chain` | Runs [`HeaderSync`] |
//! | `chain-server` | Reads and encodes the blocks that peers ask for |
//! | `store-headers` | The same, for the requests that need the object store |
//! | `store-compare` | Reads the evicted blocks with which `chain` compares a response |
//! | `chain-fsync` | Syncs the store, and then tells consensus which headers its log can drop |

mod prefetch;

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use vatrena_replica::{
    Membership,
    header_sync::{
        Action, HeaderStore, HeaderSync, Server,
        message::{Request, get_chunk_length},
    },
    routing::{BulkInput, ChainInput, ControlInput, HeapSize},
};
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, SharedWatch, Supervisor};
use vatrena_storage::{
    BlockStore, Deferral, FinalizedLog, NodeDirectory, StorageError, spawn_log_server,
};
use vatrena_types::{FinalizedBlock, Height, HeightSet, PeerIndex};

use self::prefetch::PrefetchedHeaders;
use crate::{finality::FinalityPublisher, fork::record_fork};

const SMALL_QUEUE_BYTES: usize = 1 << 20;

/// What the node gives to the chain threads.
pub(crate) struct ChainContext {
    pub supervisor: Supervisor,
    pub directory: NodeDirectory,
    pub membership: SharedWatch<Membership>,
    pub log: Arc<FinalizedLog>,
}

pub(crate) struct ChainQueues {
    pub input: QueueReceiver<ChainInput>,
    pub control: QueueSender<ControlInput>,
    pub bulk: QueueSender<BulkInput>,
}

pub(crate) struct StoredHeaders(pub BlockStore);

impl HeaderStore for StoredHeaders {
    type Error = StorageError;

    fn get_block(&self, height: Height) -> Option<FinalizedBlock> {
        self.0.get_block(height).unwrap_or_else(|error| {
            // The store lists a corrupt block for repair, and has logged it.
            if !error.is_corruption() {
                tracing::warn!(height = height.0, %error, "cannot read a block");
            }
            None
        })
    }

    fn get_heights(&self) -> HeightSet {
        self.0.get_heights()
    }

    fn get_base_height(&self) -> Option<Height> {
        self.0.get_base_height()
    }

    fn get_filled_height(&self) -> Height {
        self.0.get_filled_height()
    }

    fn get_evicted_height(&self) -> Height {
        self.0.get_height_store().get_evicted_height()
    }

    fn get_evicted_lane_heights(&self) -> Vec<u64> {
        self.0.get_height_store().get_evicted_cursor().lane_heights
    }

    fn get_contiguous_height(&self) -> Height {
        self.0.get_contiguous_height()
    }

    fn get_corrupt_heights(&self) -> BTreeSet<Height> {
        self.0.list_repair_heights()
    }

    fn put_block(&mut self, block: &FinalizedBlock) -> Result<bool, StorageError> {
        self.0.put_block(block)
    }
}

struct ChainThread {
    context: Arc<ChainContext>,
    queues: ChainQueues,
    server: QueueSender<(PeerIndex, Request)>,
    syncer: QueueSender<Option<ControlInput>>,
    finality: Arc<FinalityPublisher>,
}

/// Starts the threads. Only a follower uses `finality`; on a validator, consensus does.
pub(crate) fn start_threads(
    context: ChainContext,
    queues: ChainQueues,
    finality: Arc<FinalityPublisher>,
) -> Result<()> {
    let supervisor = context.supervisor.clone();
    let context = Arc::new(context);
    let server = start_server(&context, queues.bulk.clone())?;
    let (syncer, syncs) = supervisor.create_queue("header_syncs", SMALL_QUEUE_BYTES);
    let (store, control) = (
        context.log.get_block_store().clone(),
        queues.control.clone(),
    );
    supervisor.spawn_thread("chain-fsync", move |supervisor| {
        run_syncer(supervisor, &store, &syncs, &control)
    })?;
    let thread = ChainThread {
        context,
        queues,
        server,
        syncer,
        finality,
    };
    supervisor.spawn_thread("chain", move |_| thread.run_loop())
}

impl ChainThread {
    fn run_loop(&self) -> Result<()> {
        let ChainContext {
            supervisor, log, ..
        } = &*self.context;
        let mut updates = self.context.membership.clone();
        let mut store = PrefetchedHeaders::start_thread(supervisor, log)?;
        let origin = Instant::now();
        let mut machine = {
            let Membership {
                committee,
                role,
                peers,
                ..
            } = &*updates.take_value();
            HeaderSync::new(
                Duration::ZERO,
                committee.clone(),
                role,
                peers,
                rand::random(),
            )
        };
        while !supervisor.is_stopping() {
            let now = origin.elapsed();
            let input = self
                .queues
                .input
                .pop_with_timeout(machine.get_next_deadline(now).saturating_sub(now));
            if let Some(membership) = updates.take_update() {
                machine.enter_epoch(&membership);
            }
            if let Some(input) = input.and_then(|input| store.defer_input(&machine, input)) {
                machine.handle_input(origin.elapsed(), input, &mut store)?;
            }
            if let Some(input) = store.pop_prefetched_input() {
                machine.handle_input(origin.elapsed(), input, &mut store)?;
            }
            machine.handle_timers(origin.elapsed(), &store);
            while let Some(action) = machine.poll_action() {
                self.perform_action(action)?;
            }
        }
        Ok(log.get_block_store().sync_blocks()?)
    }

    fn perform_action(&self, action: Action) -> Result<()> {
        match action {
            Action::Bulk(input) => push_bulk(&self.queues.bulk, input),
            Action::Control(input) => self.queues.control.push_or_drop(input, 0),
            Action::Serve(peer, request) => self.server.push_or_drop((peer, request), 0),
            Action::Finalized(block) => _ = self.finality.publish_block(&block),
            Action::SyncStore(report) => self.syncer.push_or_drop(report, 0),
            Action::Halt(evidence) => {
                // The other threads stop first: nothing more may be signed or answered.
                self.context.supervisor.request_stop();
                let (directory, committee) = (
                    &self.context.directory,
                    &self.context.membership.get_value().committee,
                );
                return Err(record_fork(directory, committee, *evidence));
            }
        }
        Ok(())
    }
}

/// Returns the queue of the peers' requests.
fn start_server(
    context: &Arc<ChainContext>,
    bulk: QueueSender<BulkInput>,
) -> Result<QueueSender<(PeerIndex, Request)>> {
    let names = [
        ("chain-server", "header_requests"),
        ("store-headers", "evicted_header_requests"),
    ];
    let server_context = context.clone();
    let serve_requests = move |requests: &_, deferral: &_| {
        run_server(&server_context, requests, deferral, &bulk);
        Ok(())
    };
    let node = (&context.supervisor, &*context.log);
    spawn_log_server(node, names, SMALL_QUEUE_BYTES, serve_requests)
}

fn run_server(
    context: &ChainContext,
    requests: &QueueReceiver<(PeerIndex, Request)>,
    deferral: &Deferral<(PeerIndex, Request)>,
    bulk: &QueueSender<BulkInput>,
) {
    let store = StoredHeaders(context.log.get_block_store().clone());
    let origin = Instant::now();
    let mut server = Server::new(get_chunk_length(&context.membership.get_value().committee));
    while !context.supervisor.is_stopping() {
        let now = origin.elapsed();
        let timeout = server
            .get_next_deadline(now)
            .map_or(STOP_CHECK_INTERVAL, |deadline| deadline.saturating_sub(now));
        let first_request = requests.pop_with_timeout(timeout);
        let now = origin.elapsed();
        let membership = context.membership.get_value();
        server.set_chunk_length(get_chunk_length(&membership.committee));
        for (peer, request) in first_request
            .into_iter()
            .chain(requests.drain_items().take(membership.peers.len()))
        {
            server.handle_request(now, peer, request);
        }
        let assembled_height = context.log.get_assembled_height();
        let read_blocks = |peer, request, heights| {
            let blocks = Height::iter_range(heights).filter_map(|height| store.get_block(height));
            deferral.read_or_defer(|| blocks.collect(), || ((peer, request), 0))
        };
        for (peer, response) in server.poll_with_reader(now, assembled_height, read_blocks) {
            push_bulk(bulk, response.address_to(peer));
        }
    }
}

fn run_syncer(
    supervisor: &Supervisor,
    store: &BlockStore,
    syncs: &QueueReceiver<Option<ControlInput>>,
    control: &QueueSender<ControlInput>,
) -> Result<()> {
    while !supervisor.is_stopping() {
        let first_sync = syncs.pop_with_timeout(STOP_CHECK_INTERVAL);
        if let Some(report) = first_sync.into_iter().chain(syncs.drain_items()).last() {
            store.sync_blocks()?;
            if let Some(report) = report {
                control.push_or_drop(report, 0);
            }
        }
    }
    Ok(())
}

fn push_bulk(bulk: &QueueSender<BulkInput>, input: BulkInput) {
    let heap_bytes = input.get_heap_bytes();
    bulk.push_or_drop(input, heap_bytes);
}

#[cfg(test)]
mod tests;
