//! The thread that signs this node's results, collects the certificates and completes the blocks.

use std::{
    collections::VecDeque,
    fmt::Debug,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use vatrena_ledger::create_result_header;
use vatrena_ledger::{BlockResults, Certificates, SettledBlock};
use vatrena_replica::{
    PeerIndex,
    routing::{BulkInput, ControlInput, ExecutionInput, PeerEvent},
};
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, stages::Stage};
use vatrena_types::{
    BlockHeader, Certificate, Committee, ResultHeader, StateHeader, Statement, ValidatorIndex,
};

use super::{
    ExecutionContext, Shared,
    executor::MAX_BACKLOG_BLOCKS,
    fetcher::{Fetcher, MissingHeight},
    messages::{
        BulkMessage, HeaderSignature, MAX_BROADCAST_SIGNATURES, MAX_RESPONSE_BLOCKS,
        MAX_RESPONSE_SIGNATURES, Subject, decode_message, encode_message,
    },
    rounds::Rounds,
    server::{Request, RequestSender, send_bulk},
    state::StateInput,
};

/// Signatures and certificates are kept for this many heights above the complete height: at most
/// 17 MB with 64 validators.
const WINDOW_BLOCKS: u64 = 2 * MAX_BACKLOG_BLOCKS as u64;
/// If the log is this far ahead of a block, its signatures were probably broadcast before this node
/// listened, so its certificates are fetched at once.
const CATCH_UP_DISTANCE_BLOCKS: u64 = 32;
/// The pause after each pass. It turns a wake-up per signature into one per several signatures.
const COALESCING_INTERVAL: Duration = Duration::from_millis(2);
/// Bounds one pass, so that a flood of messages cannot delay the node's own results.
const MAX_INPUTS_PER_PASS: usize = 1024;
/// Limits the broadcast to 73 KB a second per peer.
const SIGNATURE_INTERVAL: Duration = Duration::from_millis(1);
const FOLLOWER_RETRY_DELAY: Duration = Duration::from_millis(20);
const VALIDATOR_RETRY_DELAY: Duration = Duration::from_millis(200);

/// What this node computed. Each kind arrives in order of height.
pub enum LocalInput {
    Executed {
        block: BlockHeader,
        results: BlockResults,
        is_checkpoint: bool,
    },
    StateHashed(StateHeader),
}

/// Local inputs have their own channel, because the execution queue drops items when it is full.
#[derive(Clone)]
pub struct LocalSender(Sender<LocalInput>, QueueSender<ExecutionInput>);

impl LocalSender {
    pub fn send_input(&self, input: LocalInput) {
        // The receiver is gone only when the node stops, and a full queue needs no wake-up.
        _ = self.0.send(input);
        self.1.push_or_drop(ExecutionInput::WakeUp, 0);
    }
}

pub fn create_channel(
    wake_ups: QueueSender<ExecutionInput>,
) -> (LocalSender, Receiver<LocalInput>) {
    let (sender, receiver) = crossbeam_channel::bounded(2 * MAX_BACKLOG_BLOCKS);
    (LocalSender(sender, wake_ups), receiver)
}

struct PendingBlock<Results> {
    results: Results,
    is_checkpoint: bool,
    /// Whether the result store has its record from before a restart.
    is_stored: bool,
}

struct Certifier {
    context: Arc<ExecutionContext>,
    shared: Arc<Shared>,
    state_hasher: Sender<StateInput>,
    server: RequestSender,
    control: QueueSender<ControlInput>,
    bulk: QueueSender<BulkInput>,
    fetcher: Fetcher,
    result_rounds: Rounds<ResultHeader>,
    state_rounds: Rounds<StateHeader>,
    complete_height: u64,
    /// The blocks that follow `complete_height`.
    certified_blocks: VecDeque<PendingBlock<Arc<SettledBlock>>>,
    /// The blocks that follow `certified_blocks`.
    executed_blocks: VecDeque<PendingBlock<BlockResults>>,
    unsent_signatures: Vec<HeaderSignature>,
    next_broadcast_at: Instant,
}

pub fn start_thread(
    context: &Arc<ExecutionContext>,
    shared: &Arc<Shared>,
    local_inputs: Receiver<LocalInput>,
    state_hasher: Sender<StateInput>,
    server: RequestSender,
    (queue, control, bulk): (
        QueueReceiver<ExecutionInput>,
        QueueSender<ControlInput>,
        QueueSender<BulkInput>,
    ),
) -> Result<()> {
    let sources = (0..context.peers.len()).filter(|&peer| context.peers[peer].is_source);
    let (rotation, retry_delay) = match context.role.get_signer() {
        Some(signer) => (signer.get_index().into(), VALIDATOR_RETRY_DELAY),
        None => (0, FOLLOWER_RETRY_DELAY),
    };
    let mut certifier = Certifier {
        context: context.clone(),
        shared: shared.clone(),
        state_hasher,
        server,
        control,
        bulk,
        fetcher: Fetcher::new(sources, rotation, retry_delay),
        result_rounds: Rounds::new(context.committee.clone()),
        state_rounds: Rounds::new(context.committee.clone()),
        complete_height: shared.results.get_certified_height(),
        certified_blocks: VecDeque::new(),
        executed_blocks: VecDeque::new(),
        unsent_signatures: Vec::new(),
        next_broadcast_at: Instant::now(),
    };
    context.spawn_thread("certifier", move |context| {
        let mut timeout = Duration::ZERO;
        while !context.is_stopping() {
            let first_input = queue.pop_with_timeout(timeout);
            for input in first_input
                .into_iter()
                .chain(queue.drain_items())
                .take(MAX_INPUTS_PER_PASS)
            {
                certifier.handle_peer_input(input)?;
            }
            for input in local_inputs.try_iter() {
                certifier.handle_local_input(input)?;
            }
            certifier.broadcast_signatures();
            certifier.publish_certified_blocks();
            certifier.complete_blocks()?;
            let is_waiting = certifier.request_certificates();
            timeout = if !certifier.unsent_signatures.is_empty() {
                Duration::ZERO
            } else if is_waiting {
                FOLLOWER_RETRY_DELAY
            } else {
                STOP_CHECK_INTERVAL
            };
            std::thread::sleep(COALESCING_INTERVAL);
        }
        Ok(())
    })
}

impl Certifier {
    fn handle_local_input(&mut self, input: LocalInput) -> Result<()> {
        let signer = self.context.role.get_signer();
        let (subject, height, signature) = match input {
            LocalInput::Executed {
                block,
                results,
                is_checkpoint,
            } => {
                let record = self.shared.results.read_record(block.height)?;
                let mut is_stored = false;
                if let Some(Certificates { results, state }) =
                    record.map(|record| record.certificates)
                {
                    is_stored = state.is_some() == is_checkpoint;
                    self.result_rounds.add_certificate(block.height, results)?;
                    if let Some(state) = state {
                        self.state_rounds.add_certificate(block.height, state)?;
                    }
                }
                let header = create_result_header(&block, results.get_root());
                self.executed_blocks.push_back(PendingBlock {
                    results,
                    is_checkpoint,
                    is_stored,
                });
                (
                    Subject::Results,
                    block.height,
                    self.result_rounds
                        .set_own_header(block.height, header, signer)?,
                )
            }
            LocalInput::StateHashed(header) => (
                Subject::State,
                header.height,
                self.state_rounds
                    .set_own_header(header.height, header, signer)?,
            ),
        };
        self.unsent_signatures
            .extend(signature.map(|signature| HeaderSignature {
                subject,
                height,
                signature,
            }));
        Ok(())
    }

    fn handle_peer_input(&mut self, input: ExecutionInput) -> Result<()> {
        match input {
            ExecutionInput::WakeUp => {}
            ExecutionInput::Signatures(sender, bytes) => {
                self.add_signatures(
                    sender.into(),
                    &decode_message::<Vec<_>>(&bytes).unwrap_or_default(),
                );
            }
            ExecutionInput::Peer(PeerEvent::Connected(peer)) => {
                self.fetcher.set_connected(peer, true)
            }
            ExecutionInput::Peer(PeerEvent::Disconnected(peer)) => {
                self.fetcher.set_connected(peer, false)
            }
            ExecutionInput::Peer(PeerEvent::Message(peer, bytes)) => {
                self.handle_bulk_message(peer, bytes)?
            }
        }
        Ok(())
    }

    fn handle_bulk_message(&mut self, peer: PeerIndex, bytes: Bytes) -> Result<()> {
        if bytes.starts_with(BulkMessage::RECORD_RESPONSE_PREFIX) {
            if self.shared.results.find_corrupt_height().is_some() {
                self.server.submit_request(peer, || Request::Repair(bytes));
            }
            return Ok(());
        }
        if bytes.starts_with(BulkMessage::CERTIFICATE_RESPONSE_PREFIX)
            && !self.fetcher.accept_response(peer, Instant::now())
        {
            return Ok(());
        }
        match decode_message(&bytes) {
            Some(BulkMessage::CertificateRequest {
                first_height,
                block_count,
            }) => self.server.submit_request(peer, || Request::Certificates {
                first_height,
                block_count,
                signatures: self.list_own_signatures(first_height),
            }),
            Some(BulkMessage::CertificateResponse {
                certificates,
                signatures,
            }) => {
                self.add_certificates(peer, certificates)?;
                self.add_signatures(peer, &signatures);
            }
            Some(BulkMessage::RecordRequest { height }) => self
                .server
                .submit_request(peer, || Request::Record { height }),
            _ => tracing::debug!(
                peer,
                size_bytes = bytes.len(),
                "malformed execution message"
            ),
        }
        Ok(())
    }

    fn is_in_window(&self, height: u64) -> bool {
        height > self.complete_height && height <= self.complete_height + WINDOW_BLOCKS
    }

    fn add_signatures(&mut self, sender: PeerIndex, signatures: &[HeaderSignature]) {
        if sender >= self.context.committee.get_size() {
            return;
        }
        for &HeaderSignature {
            subject,
            height,
            signature,
        } in signatures.iter().take(MAX_RESPONSE_SIGNATURES)
        {
            match subject {
                _ if !self.is_in_window(height) => {}
                Subject::Results => {
                    self.result_rounds
                        .add_signature(height, sender as ValidatorIndex, signature)
                }
                Subject::State => {
                    self.state_rounds
                        .add_signature(height, sender as ValidatorIndex, signature)
                }
            }
        }
    }

    /// Adds the certificates of a response up to the first invalid one.
    fn add_certificates(&mut self, peer: PeerIndex, certificates: Vec<Certificates>) -> Result<()> {
        let committee = self.context.committee.clone();
        for Certificates { results, state } in
            certificates.into_iter().take(MAX_RESPONSE_BLOCKS.into())
        {
            let height = results.statement.height;
            if !self.is_in_window(height) {
                continue;
            }
            let is_valid = verify_and_add(&mut self.result_rounds, &committee, height, results)?
                && match state {
                    Some(state) => {
                        state.statement.height == height
                            && verify_and_add(&mut self.state_rounds, &committee, height, state)?
                    }
                    None => true,
                };
            if !is_valid {
                tracing::debug!(peer, height, "peer sent an invalid execution certificate");
                break;
            }
        }
        Ok(())
    }

    fn list_own_signatures(&self, first_height: u64) -> Vec<HeaderSignature> {
        let tag_signature = |subject| {
            move |(height, signature)| HeaderSignature {
                subject,
                height,
                signature,
            }
        };
        let results = self
            .result_rounds
            .iter_own_signatures(first_height)
            .map(tag_signature(Subject::Results));
        let states = self
            .state_rounds
            .iter_own_signatures(first_height)
            .map(tag_signature(Subject::State));
        results
            .take(MAX_RESPONSE_SIGNATURES / 2)
            .chain(states.take(MAX_RESPONSE_SIGNATURES / 2))
            .collect()
    }

    /// Sends the oldest unsent signatures, at a pace that keeps catch-up from loading the control plane.
    fn broadcast_signatures(&mut self) {
        if self.unsent_signatures.len() > MAX_BROADCAST_SIGNATURES {
            // Whoever still needs one of these can fetch the certificate.
            self.unsent_signatures
                .retain(|signature| signature.height > self.complete_height);
        }
        let (count, now) = (
            self.unsent_signatures.len().min(MAX_BROADCAST_SIGNATURES),
            Instant::now(),
        );
        if count == 0 || now < self.next_broadcast_at {
            return;
        }
        let block_interval =
            Duration::from_millis(self.context.genesis.parameters.block_interval_ms);
        self.next_broadcast_at = now + (block_interval / 8).min(SIGNATURE_INTERVAL) * count as u32;
        let payload = encode_message(self.unsent_signatures.drain(..count).as_slice());
        let heap_bytes = payload.len();
        // A peer that misses the broadcast fetches the signature or the certificate.
        _ = self
            .control
            .try_push_without_waking(ControlInput::BroadcastExecution(payload), heap_bytes);
    }

    fn publish_certified_blocks(&mut self) {
        let mut height = self.complete_height + self.certified_blocks.len() as u64 + 1;
        while let Some(certificate) = self.result_rounds.get_agreed_certificate(height)
            && let Some(PendingBlock {
                results,
                is_checkpoint,
                is_stored,
            }) = self.executed_blocks.pop_front()
        {
            let block = Arc::new(SettledBlock::new(results, certificate.clone()));
            self.shared
                .results
                .publish_block(block.clone(), self.complete_height);
            self.context.metrics.certified_height.set(height);
            self.context
                .metrics
                .stages
                .record_block_age(Stage::Certification, certificate.statement.timestamp_ms);
            self.certified_blocks.push_back(PendingBlock {
                results: block,
                is_checkpoint,
                is_stored,
            });
            height += 1;
        }
    }

    fn complete_blocks(&mut self) -> Result<()> {
        while let Some(pending) = self.certified_blocks.front() {
            let height = self.complete_height + 1;
            let state = self.state_rounds.get_agreed_certificate(height).cloned();
            if pending.is_checkpoint && state.is_none() {
                break;
            }
            let certificates = Certificates {
                results: pending.results.get_certificate().clone(),
                state,
            };
            if !pending.is_stored {
                self.shared
                    .results
                    .write_record(&certificates, pending.results.get_batches())?;
            }
            if let Some(certificate) = certificates.state {
                // The receiver is gone only when the node stops.
                _ = self.state_hasher.send(StateInput::Complete(certificate));
            }
            self.certified_blocks.pop_front();
            self.result_rounds.remove_round(height);
            self.state_rounds.remove_round(height);
            self.shared.backlog.release_oldest_block();
            self.complete_height = height;
        }
        Ok(())
    }

    /// Sends the requests that are due, and returns whether a certificate is missing.
    fn request_certificates(&mut self) -> bool {
        let missing = self.find_missing_height();
        if let Some(attempt) = self.fetcher.poll_attempt(missing, Instant::now()) {
            let request = BulkMessage::CertificateRequest {
                first_height: attempt.first_height,
                block_count: attempt.block_count,
            };
            let payload = encode_message(&request);
            for peer in attempt.peers {
                send_bulk(&self.bulk, peer, payload.clone());
            }
        }
        missing.is_some()
    }

    /// Looks ahead of the executor, so that catch-up does not wait a round trip for each response.
    fn find_missing_height(&self) -> Option<MissingHeight> {
        let assembled_height = self.context.log.get_assembled_height();
        let executed_count = self.certified_blocks.len() + self.executed_blocks.len();
        let stored_height = self.shared.results.get_stored_height();
        let last_height = assembled_height
            .min(self.complete_height + WINDOW_BLOCKS - u64::from(MAX_RESPONSE_BLOCKS));
        let height = (self.complete_height + 1..=last_height).find(|&height| {
            // During a replay, the certificates are read from the result store when the block is executed.
            let expects_stored =
                height <= stored_height && height > self.complete_height + executed_count as u64;
            (self.result_rounds.lacks_quorum(height) && !expects_stored)
                || self.state_rounds.awaits_signatures(height)
        })?;
        let newest_height = assembled_height.max(self.context.finalized_height.get_value().0);
        let expects_signatures =
            self.context.role.is_validator() && height + CATCH_UP_DISTANCE_BLOCKS > newest_height;
        let signature_timeout = Duration::from_millis(4 * self.context.genesis.parameters.delta_ms);
        Some(MissingHeight {
            height,
            initial_delay: if expects_signatures {
                signature_timeout
            } else {
                Duration::ZERO
            },
        })
    }
}

/// Returns false if the certificate is needed and is not valid.
fn verify_and_add<T: Statement + Clone + PartialEq + Debug>(
    rounds: &mut Rounds<T>,
    committee: &Committee,
    height: u64,
    certificate: Arc<Certificate<T>>,
) -> Result<bool> {
    if !rounds.has_certificate(height) {
        if certificate.verify_quorum(committee).is_err() {
            return Ok(false);
        }
        rounds.add_certificate(height, certificate)?;
    }
    Ok(true)
}
