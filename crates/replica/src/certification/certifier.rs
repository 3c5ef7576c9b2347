//! Signs this node's results, collects the certificates and completes the blocks.

use std::{collections::VecDeque, fmt::Debug, sync::Arc, time::Duration};

use bytes::Bytes;
use vatrena_flow::{Outcome, RateLimit, RateLimiter, Subscribers};
use vatrena_ledger::{BlockResults, Certificates, SettledBlock, create_result_header};
use vatrena_types::{
    Certificate, Committee, Height, PeerIndex, ResultHeader, Signature, Signer, StateHeader,
    Statement,
};

use super::{
    Action, CertifierError, Config, Divergence, Input, LogProgress, MAX_BACKLOG_BLOCKS,
    RecordStore, Request,
    certified_height::CertifiedHeight,
    fetcher::{Fetcher, HeightRange, MissingHeight},
    messages::{
        BulkMessage, HeaderSignature, MAX_BROADCAST_SIGNATURES, MAX_RESPONSE_BLOCKS,
        MAX_RESPONSE_SIGNATURES, Subject, decode_message, encode_message,
    },
    rounds::Rounds,
    subscription::Subscription,
};
use crate::routing::{BulkInput, ControlInput, ExecutionInput, PeerEvent};

/// Signatures and certificates are kept for this many heights above the complete height: at most
/// 17 MB with 64 validators.
const WINDOW_BLOCKS: u64 = 2 * MAX_BACKLOG_BLOCKS as u64;
/// If the log is this far ahead of a block, its signatures were probably broadcast before this node
/// listened, so its certificates are fetched at once.
const CATCH_UP_DISTANCE_BLOCKS: u64 = 32;
/// How often the log's progress is examined while no certificate is missing.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A peer that requests more often than this gets certificates, but none of this node's signatures.
const SIGNATURE_LIST_LIMIT: RateLimit = RateLimit::per_second(100, 16);
/// Limits the broadcast to 73 KB a second per peer.
const SIGNATURE_INTERVAL: Duration = Duration::from_millis(1);
const FOLLOWER_RETRY_DELAY: Duration = Duration::from_millis(20);
const VALIDATOR_RETRY_DELAY: Duration = Duration::from_millis(200);
/// After this long without a certificate for a block of an earlier epoch, the node signs such blocks
/// itself. Each source has been asked by then, so the original certificates stay wherever they exist.
const RECERTIFICATION_DELAY: Duration = Duration::from_secs(3);

/// The certification, by the current committee, of the earlier epochs' blocks that no peer has.
struct Recertification {
    signer: Signer,
    /// The complete height, and since when the next block has waited for a certificate.
    stall: Option<(Height, Duration)>,
    is_active: bool,
}

impl Recertification {
    fn new(signer: &Signer) -> Self {
        Self {
            signer: signer.extend_to_earlier_blocks(),
            stall: None,
            is_active: false,
        }
    }
}

fn get_retry_delay(config: &Config) -> Duration {
    match config.role.is_validator() {
        true => VALIDATOR_RETRY_DELAY,
        false => FOLLOWER_RETRY_DELAY,
    }
}

fn create_broadcast_limiter(config: &Config) -> RateLimiter {
    let block_interval = Duration::from_millis(config.parameters.block_interval_ms);
    RateLimiter::new(RateLimit::per_interval(
        (block_interval / 8).min(SIGNATURE_INTERVAL),
        1,
    ))
}

struct PendingBlock<Results> {
    results: Results,
    is_checkpoint: bool,
    /// Whether the result store has its record from before a restart.
    is_stored: bool,
}

pub struct Certifier {
    config: Config,
    fetcher: Fetcher,
    subscription: Subscription,
    subscribers: Subscribers,
    result_rounds: Rounds<ResultHeader>,
    state_rounds: Rounds<StateHeader>,
    certified_height: CertifiedHeight,
    complete_height: Height,
    /// The blocks that follow `complete_height`.
    certified_blocks: VecDeque<PendingBlock<Arc<SettledBlock>>>,
    /// The blocks that follow `certified_blocks`.
    executed_blocks: VecDeque<PendingBlock<BlockResults>>,
    unsent_signatures: Vec<HeaderSignature>,
    broadcast_limiter: RateLimiter,
    lacks_certificate: bool,
    signature_list_limiters: Vec<RateLimiter>,
    recertification: Option<Recertification>,
    /// Signs the rest of the epoch that has just ended, since other validators may still need a quorum on it.
    previous_signer: Option<Signer>,
    actions: VecDeque<Action>,
}

impl Certifier {
    /// Creates the certifier of a node that resumes execution after `complete_height`.
    pub fn new(config: Config, complete_height: Height) -> Self {
        let rotation = config.role.get_validator_index().map_or(0, usize::from);
        let sources: Vec<_> = config.peers.iter().map(|peer| peer.is_source).collect();
        let signers = Arc::new(config.committee.extend_to_earlier_blocks());
        Self {
            recertification: None,
            previous_signer: None,
            subscription: Subscription::default(),
            subscribers: Subscribers::default(),
            fetcher: Fetcher::new(&sources, rotation, get_retry_delay(&config)),
            result_rounds: Rounds::new(signers.clone()),
            state_rounds: Rounds::new(signers),
            certified_height: CertifiedHeight::default(),
            complete_height,
            certified_blocks: VecDeque::new(),
            executed_blocks: VecDeque::new(),
            unsent_signatures: Vec::new(),
            broadcast_limiter: create_broadcast_limiter(&config),
            lacks_certificate: false,
            signature_list_limiters: vec![
                RateLimiter::new(SIGNATURE_LIST_LIMIT);
                config.peers.len()
            ],
            actions: VecDeque::new(),
            config,
        }
    }

    /// Lets `signer` certify the blocks of earlier epochs again, whatever the node's role.
    #[must_use]
    pub fn with_recertification(self, signer: Option<&Signer>) -> Self {
        Self {
            recertification: signer.map(Recertification::new),
            ..self
        }
    }

    pub fn enter_epoch(&mut self, config: Config) -> Result<(), Divergence> {
        let sources: Vec<_> = config.peers.iter().map(|peer| peer.is_source).collect();
        self.fetcher.set_sources(&sources, get_retry_delay(&config));
        self.signature_list_limiters
            .resize(sources.len(), RateLimiter::new(SIGNATURE_LIST_LIMIT));
        let signers = Arc::new(config.committee.extend_to_earlier_blocks());
        self.result_rounds.enter_epoch(signers.clone());
        self.state_rounds.enter_epoch(signers);
        self.certified_height.enter_epoch();
        self.recertification = config.role.get_signer().map(Recertification::new);
        let is_next = config.committee.get_epoch() == self.config.committee.get_epoch() + 1;
        self.previous_signer = self.config.role.get_signer().filter(|_| is_next).cloned();
        self.broadcast_limiter = create_broadcast_limiter(&config);
        self.config = config;
        self.add_boundary_certificates()
    }

    /// A change has the certificate of its boundary block, which no peer need have stored.
    fn add_boundary_certificates(&mut self) -> Result<(), Divergence> {
        let committee = self.config.committee.clone();
        for change in committee
            .iter_epochs()
            .filter_map(Committee::get_last_change)
        {
            if self.is_in_window(change.boundary.height) {
                self.result_rounds
                    .add_certificate(change.boundary.height, change.certificate.clone())?;
            }
        }
        Ok(())
    }

    fn find_block_signer(&self, height: Height) -> Option<Signer> {
        let mut signers = self
            .config
            .role
            .get_signer()
            .into_iter()
            .chain(&self.previous_signer);
        signers
            .find(|signer| height >= signer.get_committee().get_first_height())
            .cloned()
    }

    pub fn handle_input<S: RecordStore>(
        &mut self,
        now: Duration,
        input: Input,
        store: &S,
    ) -> Result<(), CertifierError<S::Error>> {
        match input {
            Input::Executed {
                block,
                results,
                is_checkpoint,
            } => {
                let record = store
                    .read_record(block.height)
                    .map_err(CertifierError::Store)?;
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
                if block.ends_epoch() {
                    self.add_boundary_certificates()?;
                }
                let header = create_result_header(&block, results.get_root());
                self.executed_blocks.push_back(PendingBlock {
                    results,
                    is_checkpoint,
                    is_stored,
                });
                let signer = self.find_block_signer(block.height);
                let signature =
                    self.result_rounds
                        .set_own_header(block.height, header, signer.as_ref())?;
                self.queue_signature(Subject::Results, block.height, signature);
            }
            Input::StateHashed(header) => {
                let signer = self.find_block_signer(header.height);
                let signature =
                    self.state_rounds
                        .set_own_header(header.height, header, signer.as_ref())?;
                self.queue_signature(Subject::State, header.height, signature);
            }
            Input::Peer(ExecutionInput::Signatures(sender, bytes)) => {
                self.add_signatures(
                    sender.into(),
                    &decode_message::<Vec<_>>(&bytes).unwrap_or_default(),
                );
            }
            Input::Peer(ExecutionInput::Peer(PeerEvent::Message(peer, bytes))) => {
                self.handle_bulk_message(now, peer, bytes)?
            }
            Input::Peer(ExecutionInput::Peer(event)) => self.fetcher.handle_event(now, &event),
        }
        Ok(())
    }

    /// Emits the signatures, the certified and the complete blocks, and the requests that are due.
    pub fn handle_timers<S: RecordStore>(
        &mut self,
        now: Duration,
        progress: LogProgress,
        store: &mut S,
    ) -> Result<(), S::Error> {
        self.recertify_blocks(now, progress);
        self.broadcast_signatures(now);
        self.publish_certified_blocks();
        self.report_certified_height();
        let certificates = self.complete_blocks(store)?;
        self.push_certificates(now, certificates, progress);
        if !self.config.role.is_validator() && self.subscription.poll_renewal(now) {
            let sources = self.fetcher.table.get_scores().iter_sources();
            self.actions.extend(
                sources.map(|peer| Action::Bulk(BulkMessage::Subscription.address_to(peer))),
            );
        }
        if self.complete_height + 1 >= self.config.committee.get_first_height() {
            self.previous_signer = None;
        }
        let missing = self.find_missing_height(progress, store.get_stored_height());
        self.request_certificates(now, missing);
        Ok(())
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn get_next_deadline(&self, now: Duration) -> Duration {
        if !self.unsent_signatures.is_empty() {
            self.broadcast_limiter.get_ready_time(1)
        } else if self.lacks_certificate {
            now + FOLLOWER_RETRY_DELAY
        } else {
            now + IDLE_POLL_INTERVAL
        }
    }

    /// Returns whether a peer's input could certify a block. If not, no payment waits for one.
    pub fn has_uncertified_block(&self) -> bool {
        !self.executed_blocks.is_empty()
    }

    /// After a [`Divergence`], returns the certificate if it is on the results of another block. Then
    /// the chain has forked, and the certificate goes to header sync as `ChainInput::ForeignResults`.
    pub fn find_foreign_results(&self) -> Option<Arc<Certificate<ResultHeader>>> {
        self.result_rounds
            .iter_certified()
            .find(|(own, certificate)| own.block_hash != certificate.statement.block_hash)
            .map(|(_, certificate)| certificate.clone())
    }

    /// Signs the executed blocks of earlier epochs once one has stalled. Peers fetch these signatures.
    fn recertify_blocks(&mut self, now: Duration, progress: LogProgress) {
        let (first_height, height) = (
            self.config.committee.get_first_height(),
            self.complete_height,
        );
        // Retired keys can certify any block, so the chain must be linked to the last boundary.
        let Some(state) = (self.recertification.as_mut())
            .filter(|_| height + 1 < first_height && progress.assembled_height >= first_height)
        else {
            return;
        };
        if !state.is_active {
            let is_waiting = self.result_rounds.awaits_signatures(height + 1)
                || self.state_rounds.awaits_signatures(height + 1);
            state
                .stall
                .take_if(|stall| stall.0 != height || !is_waiting);
            if now < state.stall.get_or_insert((height, now)).1 + RECERTIFICATION_DELAY {
                return;
            }
            state.is_active = true;
            self.previous_signer = None;
            self.result_rounds.restart_earlier_rounds();
            self.state_rounds.restart_earlier_rounds();
            tracing::warn!(
                height = height.0 + 1,
                "no peer has the certificates of an earlier epoch, so this committee signs them again"
            );
        }
        (self.result_rounds).sign_earlier_headers(first_height, &state.signer);
        (self.state_rounds).sign_earlier_headers(first_height, &state.signer);
    }

    fn queue_signature(&mut self, subject: Subject, height: Height, signature: Option<Signature>) {
        self.unsent_signatures
            .extend(signature.map(|signature| HeaderSignature {
                subject,
                height,
                signature,
            }));
    }

    fn handle_bulk_message(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        bytes: Bytes,
    ) -> Result<(), Divergence> {
        if bytes.starts_with(BulkMessage::CERTIFICATE_RESPONSE_PREFIX)
            && self.fetcher.accept_response(peer, now).is_none()
        {
            return Ok(());
        }
        if bytes.starts_with(BulkMessage::CERTIFICATE_PUSH_PREFIX) && !self.admits_push(now, peer) {
            return Ok(());
        }
        match decode_message(&bytes) {
            Some(BulkMessage::Subscription) => self.subscribers.renew_subscription(now, peer),
            Some(BulkMessage::CertificatePush(certificates)) => {
                let last_height = certificates
                    .last()
                    .map(|last| last.results.statement.height);
                if !self.add_certificates(peer, certificates)? {
                    self.subscription.record_invalid_push(now, peer);
                } else if let Some(height) =
                    last_height.filter(|&height| self.result_rounds.has_certificate(height))
                {
                    self.subscription.record_push(height);
                }
            }
            Some(BulkMessage::CertificateRequest {
                first_height,
                block_count,
            }) => {
                let signatures = if self.signature_list_limiters[peer].try_consume_tokens(now, 1) {
                    self.list_own_signatures(first_height)
                } else {
                    Vec::new()
                };
                self.actions.push_back(Action::Serve(
                    peer,
                    Request {
                        first_height,
                        block_count,
                        signatures,
                    },
                ));
            }
            Some(BulkMessage::CertificateResponse {
                certificates,
                signatures,
            }) => {
                let is_empty = certificates.is_empty();
                if !self.add_certificates(peer, certificates)? {
                    self.fetcher
                        .table
                        .record_outcome(now, peer, Outcome::Invalid);
                } else if !is_empty {
                    self.fetcher
                        .table
                        .record_outcome(now, peer, Outcome::Answered);
                }
                self.add_signatures(peer, &signatures);
            }
            None => tracing::debug!(
                peer = peer.0,
                size_bytes = bytes.len(),
                "malformed execution message"
            ),
        }
        Ok(())
    }

    fn admits_push(&self, now: Duration, peer: PeerIndex) -> bool {
        !self.config.role.is_validator()
            && self
                .config
                .peers
                .get(peer.0)
                .is_some_and(|peer| peer.is_source)
            && self.subscription.admits_push(now, peer)
    }

    /// A node that catches up pushes only its recent blocks.
    fn push_certificates(
        &mut self,
        now: Duration,
        mut certificates: Vec<Certificates>,
        progress: LogProgress,
    ) {
        let newest_height = progress.assembled_height.max(progress.finalized_height);
        certificates.retain(|entry| {
            entry.results.statement.height + CATCH_UP_DISTANCE_BLOCKS > newest_height
        });
        if !certificates.is_empty() {
            let (message, peers) = (
                BulkMessage::CertificatePush(certificates),
                self.subscribers.list_peers(now),
            );
            self.actions.extend(
                peers
                    .into_iter()
                    .map(|peer| Action::Bulk(message.address_to(peer))),
            );
        }
    }

    fn is_in_window(&self, height: Height) -> bool {
        height > self.complete_height && height <= self.complete_height + WINDOW_BLOCKS
    }

    fn add_signatures(&mut self, sender: PeerIndex, signatures: &[HeaderSignature]) {
        let Some(validator) = sender.to_validator(self.config.committee.get_size()) else {
            return;
        };
        for &HeaderSignature {
            subject,
            height,
            signature,
        } in signatures.iter().take(MAX_RESPONSE_SIGNATURES)
        {
            if subject == Subject::Results {
                (self.certified_height).record_signature(&self.config.committee, validator, height);
            }
            match subject {
                _ if !self.is_in_window(height) => {}
                Subject::Results => self
                    .result_rounds
                    .add_signature(height, validator, signature),
                Subject::State => self
                    .state_rounds
                    .add_signature(height, validator, signature),
            }
        }
    }

    /// Adds the certificates of a response up to the first invalid one, and returns whether all are valid.
    fn add_certificates(
        &mut self,
        peer: PeerIndex,
        certificates: Vec<Certificates>,
    ) -> Result<bool, Divergence> {
        let committee = self.config.committee.clone();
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
                tracing::debug!(
                    peer = peer.0,
                    height = height.0,
                    "peer sent an invalid execution certificate"
                );
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn list_own_signatures(&self, first_height: Height) -> Vec<HeaderSignature> {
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
    fn broadcast_signatures(&mut self, now: Duration) {
        if self.unsent_signatures.len() > MAX_BROADCAST_SIGNATURES {
            // Whoever still needs one of these can fetch the certificate.
            self.unsent_signatures
                .retain(|signature| signature.height > self.complete_height);
        }
        let count = self.unsent_signatures.len().min(MAX_BROADCAST_SIGNATURES);
        if count == 0 || !self.broadcast_limiter.has_tokens(now) {
            return;
        }
        self.broadcast_limiter.consume_tokens(now, count as u64);
        let payload = encode_message(self.unsent_signatures.drain(..count).as_slice());
        // A peer that misses the broadcast fetches the signature or the certificate.
        self.actions
            .push_back(Action::Control(ControlInput::BroadcastExecution(payload)));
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
            self.actions.push_back(Action::Certified {
                block: block.clone(),
                complete_height: self.complete_height,
            });
            self.certified_blocks.push_back(PendingBlock {
                results: block,
                is_checkpoint,
                is_stored,
            });
            height += 1;
        }
    }

    fn report_certified_height(&mut self) {
        let height = self.result_rounds.find_certified_height();
        (self.certified_height).record_certificate(height.unwrap_or(self.complete_height));
        let quorum = self.config.committee.get_quorum();
        let height = (self.certified_height).poll_height(quorum, self.get_executed_height());
        (self.actions).extend(height.map(BulkInput::Certified).map(Action::Bulk));
    }

    fn get_executed_height(&self) -> Height {
        self.complete_height + (self.certified_blocks.len() + self.executed_blocks.len()) as u64
    }

    /// Returns the certificates of the blocks that it has completed.
    fn complete_blocks<S: RecordStore>(
        &mut self,
        store: &mut S,
    ) -> Result<Vec<Certificates>, S::Error> {
        let mut completed = Vec::new();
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
                store.write_record(&certificates, pending.results.get_batches_and_groups())?;
            }
            self.actions
                .push_back(Action::Complete(certificates.state.clone()));
            completed.push(certificates);
            self.certified_blocks.pop_front();
            self.result_rounds.remove_round(height);
            self.state_rounds.remove_round(height);
            self.complete_height = height;
        }
        Ok(completed)
    }

    fn request_certificates(&mut self, now: Duration, missing: Option<MissingHeight>) {
        self.lacks_certificate = missing.is_some();
        for (
            peer,
            HeightRange {
                first_height,
                block_count,
            },
        ) in self.fetcher.poll_requests(missing, now)
        {
            let request = BulkMessage::CertificateRequest {
                first_height,
                block_count,
            };
            self.actions
                .push_back(Action::Bulk(request.address_to(peer)));
        }
        self.actions
            .extend(self.fetcher.table.drain_reports().map(Action::Bulk));
    }

    /// Looks ahead of the executor, so that catch-up does not wait a round trip for each response.
    fn find_missing_height(
        &self,
        progress: LogProgress,
        stored_height: Height,
    ) -> Option<MissingHeight> {
        let assembled_height = progress.assembled_height;
        let window_height = self.complete_height + WINDOW_BLOCKS - u64::from(MAX_RESPONSE_BLOCKS);
        let last_height = assembled_height.min(window_height);
        let height =
            Height::iter_range(self.complete_height + 1..=last_height).find(|&height| {
                // During a replay, the certificates are read from the result store when the block is executed.
                let expects_stored = height <= stored_height && height > self.get_executed_height();
                (self.result_rounds.lacks_quorum(height) && !expects_stored)
                    || self.state_rounds.awaits_signatures(height)
            })?;
        let newest_height = assembled_height.max(progress.finalized_height);
        let expects_signatures =
            self.config.role.is_validator() && height + CATCH_UP_DISTANCE_BLOCKS > newest_height;
        let signature_timeout = 4 * self.config.get_delta();
        // A prefetched range must end within the window, or its certificates would be dropped.
        let prefetch_height = newest_height
            .saturating_sub(CATCH_UP_DISTANCE_BLOCKS)
            .min(window_height);
        Some(MissingHeight {
            height,
            prefetch_height: if height > stored_height {
                prefetch_height
            } else {
                Height(0)
            },
            initial_delay: if expects_signatures || self.subscription.expects_push(height) {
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
    height: Height,
    certificate: Arc<Certificate<T>>,
) -> Result<bool, Divergence> {
    if !rounds.has_certificate(height) {
        if certificate.verify_quorum(committee).is_err() {
            return Ok(false);
        }
        rounds.add_certificate(height, certificate)?;
    }
    Ok(true)
}
