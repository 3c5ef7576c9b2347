//! The threads that run the certifier and the result server.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use crossbeam_utils::sync::Parker;
use vatrena_ledger::{BatchResults, Certificates, ResultRecord};
use vatrena_replica::{
    Membership,
    certification::{
        Action, Certifier, CertifierError, Config, Input, LogProgress, OrderedLog, RecordStore,
        Request, ResultServer, validity::ValidityMessage,
    },
    routing::{BulkInput, ChainInput, ExecutionInput, HeapSize},
};
use vatrena_runtime::{
    QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, SharedWatch, stages::Stage,
};
use vatrena_storage::{Deferral, FinalizedLog, ResultStore, StorageError, spawn_log_server};
use vatrena_types::{Batch, BlockHeader, Height, PeerIndex, ValidatorIndex};

use crate::{ExecutionContext, ExecutionQueues, Shared, state::StateInput, validity::Validity};

/// Bounds one pass, so that a flood of messages cannot delay the node's own results.
const MAX_INPUTS_PER_PASS: usize = 1024;
/// While no payment waits for the peers' signatures, they are collected for this long per wake-up.
const COALESCING_INTERVAL: Duration = Duration::from_millis(4);
const REQUEST_QUEUE_BYTES: usize = 64 << 20;

/// The result store, as the state machines use it.
pub struct StoredRecords<'a>(pub &'a ResultStore);

impl RecordStore for StoredRecords<'_> {
    type Error = StorageError;

    fn read_record(&self, height: Height) -> Result<Option<ResultRecord>, StorageError> {
        self.0.read_record(height)
    }

    fn write_record(
        &mut self,
        certificates: &Certificates,
        batches: &[BatchResults],
    ) -> Result<(), StorageError> {
        self.0.write_record(certificates, batches)
    }

    fn get_stored_height(&self) -> Height {
        self.0.get_stored_height()
    }
}

/// The log, as the state machines use it.
pub struct StoredLog<'a>(pub &'a FinalizedLog);

impl OrderedLog for StoredLog<'_> {
    fn get_header(&self, height: Height) -> Option<BlockHeader> {
        self.0.get_header(height).ok()?
    }

    fn read_batch(&self, lane: ValidatorIndex, lane_height: u64) -> Option<Arc<Batch>> {
        self.0.read_batch(lane, lane_height).ok()
    }
}

struct CertifierThread {
    shared: Arc<Shared>,
    membership: SharedWatch<Membership>,
    certifier: Certifier,
    queues: ExecutionQueues,
    /// What this node computed. It has a queue of its own, so that no peer can displace it.
    local_inputs: QueueReceiver<Input>,
    state_hasher: QueueSender<StateInput>,
    server: QueueSender<(PeerIndex, Request)>,
    validity: Arc<Validity>,
}

pub fn start_threads(
    context: &Arc<ExecutionContext>,
    shared: &Arc<Shared>,
    queues: ExecutionQueues,
    local_inputs: QueueReceiver<Input>,
    state_hasher: QueueSender<StateInput>,
    validity: Arc<Validity>,
) -> Result<()> {
    let mut membership = context.membership.clone();
    let config = Config::from(&*membership.take_value());
    let (server_context, server_shared, bulk) =
        (context.clone(), shared.clone(), queues.bulk.clone());
    let request_sender = spawn_log_server(
        (&context.supervisor, &context.log),
        [
            ("result-server", "result_requests"),
            ("store-results", "evicted_result_requests"),
        ],
        REQUEST_QUEUE_BYTES,
        move |requests, deferral| {
            run_server(
                &server_context,
                &server_shared.results,
                requests,
                deferral,
                &bulk,
            )
        },
    )?;
    let mut thread = CertifierThread {
        shared: shared.clone(),
        membership,
        certifier: Certifier::new(config.clone(), shared.results.get_certified_height())
            .with_recertification(config.role.get_signer()),
        queues,
        local_inputs,
        state_hasher,
        server: request_sender,
        validity,
    };
    context.spawn_responsive_thread("certifier", move |context| {
        let result = thread.run_loop(context);
        match thread.certifier.find_foreign_results() {
            // The chain thread writes the evidence and stops the node.
            Some(certificate) => Ok(thread
                .queues
                .chain
                .try_push(ChainInput::ForeignResults(certificate), 0)?),
            None => result,
        }
    })
}

impl CertifierThread {
    fn run_loop(&mut self, context: &ExecutionContext) -> Result<()> {
        let parker = Parker::new();
        let create_waker = || {
            let unparker = parker.unparker().clone();
            move || unparker.unpark()
        };
        self.queues.input.set_waker(create_waker());
        self.local_inputs.set_waker(create_waker());
        let shared = self.shared.clone();
        let mut store = StoredRecords(&shared.results);
        let origin = Instant::now();
        let (mut first_input, mut inputs) = (None, Vec::new());
        while !context.is_stopping() {
            let now = origin.elapsed();
            inputs.extend(
                self.queues
                    .input
                    .drain_items()
                    .take(MAX_INPUTS_PER_PASS)
                    .map(Input::Peer),
            );
            let peer_input_count = inputs.len();
            inputs.extend(
                first_input
                    .take()
                    .into_iter()
                    .chain(self.local_inputs.drain_items()),
            );
            if let Some(membership) = self.membership.take_update() {
                let result = self.certifier.enter_epoch(Config::from(&*membership));
                result.map_err(CertifierError::<StorageError>::from)?;
            }
            for input in inputs.drain(..) {
                if let Input::Peer(ExecutionInput::Signatures(sender, bytes)) = &input
                    && let Some(message) = ValidityMessage::decode(bytes)
                {
                    self.validity.lock_tracker().add_message(*sender, message);
                } else {
                    self.certifier.handle_input(now, input, &store)?;
                }
            }
            let progress = LogProgress {
                assembled_height: context.log.get_assembled_height(),
                finalized_height: context.finalized_height.get_value().0,
            };
            self.certifier.handle_timers(now, progress, &mut store)?;
            while let Some(action) = self.certifier.poll_action() {
                self.perform_action(context, action)?;
            }

            self.validity.update_blocks();

            let timeout = self
                .certifier
                .get_next_deadline(now)
                .saturating_sub(origin.elapsed());
            if peer_input_count == MAX_INPUTS_PER_PASS {
                continue;
            } else if peer_input_count > 0 && !self.certifier.has_uncertified_block() {
                first_input = self
                    .local_inputs
                    .pop_with_timeout(timeout.min(COALESCING_INTERVAL));
            } else {
                parker.park_timeout(timeout);
            }
        }
        Ok(())
    }

    fn perform_action(&self, context: &ExecutionContext, action: Action) -> Result<()> {
        match action {
            Action::Control(input) => {
                let heap_bytes = input.get_heap_bytes();
                self.queues.control.push_or_drop(input, heap_bytes);
            }
            // The windows hold seconds of the load, and the next report replaces a dropped one.
            Action::Bulk(input @ BulkInput::Certified(_)) => {
                _ = self.queues.bulk.try_push_without_waking(input, 0);
            }
            Action::Bulk(input) => push_bulk(&self.queues.bulk, input),
            Action::Serve(peer, request) => {
                let heap_bytes = request.get_heap_bytes();
                self.server.push_or_drop((peer, request), heap_bytes);
            }
            Action::Certified {
                block,
                complete_height,
            } => {
                let header = block.get_certificate().statement;
                self.shared.results.publish_block(block, complete_height);
                context
                    .metrics
                    .certified_height
                    .set(u64::from(header.height));
                context
                    .metrics
                    .stages
                    .record_block_age(Stage::Certification, header.timestamp_ms);
            }
            Action::Complete(state_certificate) => {
                if let Some(certificate) = state_certificate {
                    self.state_hasher
                        .try_push(StateInput::Complete(certificate), 0)?;
                }
                self.shared.backlog.release_oldest_block();
            }
        }
        Ok(())
    }
}

fn run_server(
    context: &ExecutionContext,
    results: &ResultStore,
    requests: &QueueReceiver<(PeerIndex, Request)>,
    deferral: &Deferral<(PeerIndex, Request)>,
    bulk: &QueueSender<BulkInput>,
) -> Result<()> {
    let mut server = ResultServer::default();
    while !context.is_stopping() {
        let first_request = (!server.has_waiting_requests())
            .then(|| requests.pop_with_timeout(STOP_CHECK_INTERVAL))
            .flatten();
        for (peer, request) in first_request
            .into_iter()
            .chain(requests.drain_items().take(MAX_INPUTS_PER_PASS))
        {
            server.handle_request(peer, request);
        }
        if let Some((peer, request)) = server.pop_request()
            && let Some(response) = deferral.read_or_defer(
                || request.create_response(peer, &StoredRecords(results)),
                || ((peer, request.clone()), request.get_heap_bytes()),
            )
        {
            push_bulk(bulk, response?);
        }
    }
    Ok(())
}

fn push_bulk(bulk: &QueueSender<BulkInput>, input: BulkInput) {
    let heap_bytes = input.get_heap_bytes();
    bulk.push_or_drop(input, heap_bytes);
}

/// Returns whether `error` is that a quorum certified other results than this node computed. A restart
/// would hide that, and serve clients from the same faulty software or memory.
pub fn is_divergence(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(CertifierError::<StorageError>::Divergence(_))
    )
}
