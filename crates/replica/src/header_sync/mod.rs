//! The chain of finalized headers: storing it, completing it from peers, and serving it.
//!
//! Consensus reports finalized blocks but may skip heights, and a follower has no consensus at all.
//! [`HeaderSync`] keeps the block store complete, and [`Server`] answers the peers from it. The store
//! is the only durable state, so catch-up resumes wherever a restart interrupted it.
//!
//! A block is used as soon as it is stored. Until the sync, write-ahead logs keep it durable.

mod conflict;
mod fetcher;
pub mod message;
mod server;
#[cfg(test)]
pub(crate) mod tests;
pub mod verify;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use vatrena_flow::Outcome;
use vatrena_types::{
    BlockHeader, BlockRef, CommitCertificate, Committee, Digest, FinalizedBlock, Height, HeightSet,
    PeerIndex,
};

use self::{
    conflict::{create_evidence, find_conflict, find_finalized_hash},
    fetcher::Fetcher,
    message::{Message, Query, Request, get_chunk_length},
    verify::{MAX_UNCERTIFIED_RUN, ResponseError, verify_response},
};
pub use self::{
    conflict::{find_change_conflict, find_state_conflict},
    server::Server,
};
use crate::{
    Membership, Peer, Role,
    fork_evidence::{ConflictingProof, FinalityProof, ForkEvidence},
    routing::{BulkInput, ChainInput, ControlInput, PeerEvent},
};

/// The resolution of the fetcher's hedge delays and back-offs.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SYNC_INTERVAL: Duration = Duration::from_millis(500);
/// After this long without progress on the lowest gap, the peers' write-ahead logs are asked too.
/// After a power loss on every validator, only those may hold a finalized header.
const HEADER_REQUEST_DELAY: Duration = Duration::from_millis(500);
/// The headers below a transferred snapshot are fetched this far ahead of their bodies. A long log's
/// headers alone would fill a disk, and can be evicted only behind the bodies.
const BACKFILL_LOOKAHEAD_BLOCKS: u64 = 8_192;
/// Certificates that wait for the block store to reach their heights.
const MAX_UNCHECKED_CERTIFICATES: usize = 256;

/// The finalized blocks from height 1 on, possibly with gaps.
pub trait HeaderStore {
    type Error;

    /// Returns `None` if the block is absent or unreadable.
    fn get_block(&self, height: Height) -> Option<FinalizedBlock>;

    /// Returns every stored height, including the corrupt ones.
    fn get_heights(&self) -> HeightSet;

    /// Returns the height of the transferred snapshot below which blocks are missing, or else 0. Returns
    /// `None` while a node without data has not decided where its execution starts.
    fn get_base_height(&self) -> Option<Height> {
        Some(Height(0))
    }

    /// Returns the height up to which the node has fetched the log below the base height.
    fn get_filled_height(&self) -> Height {
        Height(0)
    }

    /// Returns the height up to which [`Self::get_block`] may wait for an object store.
    fn get_evicted_height(&self) -> Height {
        Height(0)
    }

    /// Returns the height of each lane up to which a read of a batch may wait for an object store.
    fn get_evicted_lane_heights(&self) -> Vec<u64> {
        Vec::new()
    }

    /// Returns the greatest `h` for which all heights above the base height and up to `h` are stored.
    fn get_contiguous_height(&self) -> Height;

    /// Returns the heights at which a read found a corrupt record.
    fn get_corrupt_heights(&self) -> BTreeSet<Height>;

    /// Stores `block` if its height is empty or corrupt, or if it adds a certificate, and returns
    /// whether it did. It is readable at once, and durable after the next [`Action::SyncStore`].
    fn put_block(&mut self, block: &FinalizedBlock) -> Result<bool, Self::Error>;
}

#[derive(Debug)]
pub enum Action {
    Bulk(BulkInput),
    Control(ControlInput),
    /// For [`Server::handle_request`].
    Serve(PeerIndex, Request),
    /// A follower has learned of a new finalized block.
    Finalized(FinalizedBlock),
    /// Make every stored block durable, and only then deliver the input, if any, to the control plane.
    SyncStore(Option<ControlInput>),
    /// Write the evidence durably and stop the node. The machine emits nothing after this.
    Halt(Box<ForkEvidence>),
}

pub struct HeaderSync {
    committee: Arc<Committee>,
    is_validator: bool,
    fetcher: Fetcher,
    /// The first and last height of the lowest gap, and when to request its last header.
    stalled_gap: Option<((Height, Height), Duration)>,
    /// A write-ahead log just supplied a header, so its parent is requested without delay.
    is_walking_back: bool,
    /// The last block from consensus that was stored.
    received_height: Height,
    /// The contiguous height of which the bulk plane was last told.
    announced_height: Height,
    next_sync_at: Duration,
    /// Valid certificates of this epoch for heights at which the store proves no block yet.
    unchecked_certificates: BTreeMap<(Height, Digest), Arc<CommitCertificate>>,
    /// The height at which consensus contradicts the store, and the headers that it has finalized
    /// since. The certificate that proves them follows.
    conflicting_run: Option<(Height, Vec<BlockHeader>)>,
    is_halted: bool,
    actions: VecDeque<Action>,
}

impl HeaderSync {
    pub fn new(
        now: Duration,
        committee: Arc<Committee>,
        role: &Role,
        peers: &[Peer],
        seed: u64,
    ) -> Self {
        let sources: Vec<_> = peers.iter().map(|peer| peer.is_source).collect();
        let fetcher = Fetcher::new(
            now,
            &sources,
            get_chunk_length(&committee),
            !role.is_validator(),
            seed,
        );
        Self::with_fetcher(now, committee, role.is_validator(), fetcher)
    }

    fn with_fetcher(
        now: Duration,
        committee: Arc<Committee>,
        is_validator: bool,
        fetcher: Fetcher,
    ) -> Self {
        Self {
            committee,
            is_validator,
            fetcher,
            stalled_gap: None,
            is_walking_back: false,
            received_height: Height(0),
            announced_height: Height(0),
            next_sync_at: now + SYNC_INTERVAL,
            unchecked_certificates: BTreeMap::new(),
            conflicting_run: None,
            is_halted: false,
            actions: VecDeque::new(),
        }
    }

    pub fn enter_epoch(&mut self, membership: &Membership) {
        self.committee = membership.committee.clone();
        self.unchecked_certificates.clear();
        self.is_validator = membership.role.is_validator();
        let chunk_length = get_chunk_length(&self.committee);
        self.fetcher
            .set_sources(&membership.list_sources(), chunk_length, !self.is_validator);
    }

    pub fn handle_input<S: HeaderStore>(
        &mut self,
        now: Duration,
        input: ChainInput,
        store: &mut S,
    ) -> Result<(), S::Error> {
        match input {
            _ if self.is_halted => {}
            ChainInput::Finalized(block) => self.store_finalized(block, store)?,
            ChainInput::Header(header) => self.store_recovered(header, store)?,
            ChainInput::CheckCertificate(certificate) => self.check_certificate(certificate, store),
            ChainInput::SafetyViolation { height, proof } => {
                self.report_conflict(height, proof, store)
            }
            // Results state no view, so after a recovery they may be those of an abandoned block.
            // A new fork still shows in its commit certificates.
            ChainInput::ForeignResults(certificate)
                if self.committee.precedes_recovery(&BlockRef {
                    view: 0,
                    round: 0,
                    height: certificate.statement.height,
                    hash: certificate.statement.block_hash,
                }) => {}
            ChainInput::ForeignResults(certificate) => {
                let height = certificate.statement.height;
                self.halt_with(create_evidence(
                    height,
                    ConflictingProof::Results(certificate),
                    |height| store.get_block(height),
                ));
            }
            ChainInput::Peer(PeerEvent::Message(peer, payload)) => {
                match Message::decode(&payload) {
                    Ok(Message::Request(request)) => {
                        self.actions.push_back(Action::Serve(peer, request))
                    }
                    Ok(Message::Response { request_id, blocks }) => {
                        self.handle_response(now, peer, request_id, &blocks, store)?
                    }
                    Err(error) => {
                        tracing::debug!(peer = peer.0, %error, "dropping a chain message")
                    }
                }
            }
            ChainInput::Peer(event) => self.fetcher.handle_event(now, &event),
        }
        Ok(())
    }

    /// If `input` answers an outstanding range request, returns the heights at which [`Self::handle_input`]
    /// compares it with the store.
    pub fn find_compared_heights(&self, input: &ChainInput) -> Option<RangeInclusive<Height>> {
        let ChainInput::Peer(PeerEvent::Message(peer, payload)) = input else {
            return None;
        };
        let Ok(Message::Response { request_id, .. }) = Message::decode(payload) else {
            return None;
        };
        let (first, last) = self.fetcher.find_range(*peer, request_id)?.into_inner();
        Some((first - 1).max(Height(1))..=last.saturating_add(1))
    }

    /// Emits the requests and the sync that are due.
    pub fn handle_timers(&mut self, now: Duration, store: &impl HeaderStore) {
        let heights = store.get_heights();
        let comparable = self
            .unchecked_certificates
            .extract_if(.., |&(height, _), _| heights.contains_height(height));
        for (_, certificate) in comparable.collect::<Vec<_>>() {
            self.check_certificate(certificate, store);
        }
        if self.is_halted {
            return;
        }
        let contiguous_height = store.get_contiguous_height();
        let gaps = list_gaps(&heights, store);
        if contiguous_height > self.announced_height {
            self.announced_height = contiguous_height;
            self.actions
                .push_back(Action::Bulk(BulkInput::BlocksStored));
        }
        for (peer, request) in self.fetcher.poll_requests(
            now,
            heights.get_highest_height(),
            &gaps,
            &store.get_corrupt_heights(),
        ) {
            self.actions
                .push_back(Action::Bulk(Message::Request(request).address_to(peer)));
        }
        self.actions
            .extend(self.fetcher.table.drain_reports().map(Action::Bulk));
        if self.is_validator
            && let Some(request) = self.poll_header_request(now, &gaps, store)
        {
            self.actions.push_back(Action::Control(request));
        }
        if now >= self.next_sync_at {
            self.next_sync_at = now + SYNC_INTERVAL;
            let report = ControlInput::LogStored {
                contiguous_height,
                received_height: self.received_height,
            };
            self.actions
                .push_back(Action::SyncStore(self.is_validator.then_some(report)));
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn get_next_deadline(&self, now: Duration) -> Duration {
        now + POLL_INTERVAL
    }

    fn store_finalized<S: HeaderStore>(
        &mut self,
        block: FinalizedBlock,
        store: &mut S,
    ) -> Result<(), S::Error> {
        let run = self.conflicting_run.take().or_else(|| {
            let height = find_conflict(&block.header, |height| store.get_block(height))?;
            Some((height, Vec::new()))
        });
        if let Some((height, mut headers)) = run {
            headers.push(block.header);
            match block.certificate {
                Some(certificate) => self.report_conflict(
                    height,
                    FinalityProof {
                        headers,
                        certificate,
                    },
                    store,
                ),
                None => self.conflicting_run = Some((height, headers)),
            }
        } else if block.header.height > 0 {
            store.put_block(&block)?;
            self.received_height = block.header.height;
        }
        Ok(())
    }

    /// Stores an unverified header from a peer's write-ahead log, if a stored child proves it.
    fn store_recovered<S: HeaderStore>(
        &mut self,
        header: BlockHeader,
        store: &mut S,
    ) -> Result<(), S::Error> {
        let height = header.height;
        // No such height is a gap, and a peer must not make this thread wait for the object store.
        if height <= store.get_evicted_height() {
            return Ok(());
        }
        let child = height
            .checked_add(1)
            .and_then(|height| store.get_block(height));
        if child.is_none_or(|child| child.header.parent != header.get_hash()) {
            return Ok(());
        }
        let block = FinalizedBlock {
            header,
            certificate: None,
        };
        let Some(conflict_height) = find_conflict(&block.header, |height| store.get_block(height))
        else {
            self.is_walking_back |= store.put_block(&block)?;
            return Ok(());
        };
        let get_block = |other| {
            if other == height {
                Some(block.clone())
            } else {
                store.get_block(other)
            }
        };
        if let Some(proof) = FinalityProof::collect_blocks(height, get_block) {
            self.report_conflict(conflict_height, proof, store);
        }
        Ok(())
    }

    /// Halts only with a commit certificate for the own block too. Another thread stores the first block of the next
    /// epoch, which has none, at a height at which this epoch may have certified padding.
    fn check_certificate(&mut self, certificate: Arc<CommitCertificate>, store: &impl HeaderStore) {
        let block = certificate.statement.0;
        // Retired keys may sign anything, and the epoch's genesis block fixes all earlier ones. A peer can replay
        // any certificate, and must not make this thread wait for the object store.
        if block.height <= (self.committee.get_first_height()).max(store.get_evicted_height()) {
            return;
        }
        let get_stored = |height| store.get_block(height);
        let own_hash = find_finalized_hash(block.height, get_stored);
        let key = (block.height, block.hash);
        let can_wait = self.unchecked_certificates.len() < MAX_UNCHECKED_CERTIFICATES
            && !self.unchecked_certificates.contains_key(&key);
        if !own_hash.map_or(can_wait, |own_hash| own_hash != block.hash)
            || self.committee.precedes_recovery(&block)
            || certificate.verify_quorum(&self.committee).is_err()
        {
            return;
        }
        let proof = ConflictingProof::Commit(FinalityProof {
            headers: Vec::new(),
            certificate: certificate.clone(),
        });
        let evidence = own_hash.map(|_| create_evidence(block.height, proof, get_stored));
        match evidence.filter(|evidence| evidence.own.is_some()) {
            Some(evidence) => self.halt_with(evidence),
            None if can_wait => _ = self.unchecked_certificates.insert(key, certificate),
            None => {}
        }
    }

    /// Stores the proven blocks of a response.
    fn handle_response<S: HeaderStore>(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        request_id: u64,
        encoded_blocks: &[u8],
        store: &mut S,
    ) -> Result<(), S::Error> {
        let Some(answered) = self.fetcher.take_request(peer, request_id) else {
            return Ok(());
        };
        let query = answered.request.query;
        let get_stored = |height| store.get_block(height);
        let blocks = match verify_response(
            &self.committee,
            query.get_heights(),
            encoded_blocks,
            get_stored,
        ) {
            Ok(blocks) => blocks,
            // As in `check_certificate`, the response may have the certificate of padding.
            Err(ResponseError::Fork(evidence)) if evidence.own.is_some() => {
                self.halt_with(evidence);
                return Ok(());
            }
            Err(error) if error.may_be_of_later_epoch(&self.committee) => {
                tracing::warn!(peer = peer.0, %error, "cannot verify a peer's blocks, which may be of a later epoch");
                self.fetcher.reject_response(now, peer, Outcome::Incomplete);
                return Ok(());
            }
            Err(error) => {
                tracing::warn!(peer = peer.0, %error, "a peer sent invalid blocks");
                self.fetcher.reject_response(now, peer, Outcome::Invalid);
                return Ok(());
            }
        };
        let is_complete = match query {
            Query::Range { .. } => blocks.len() == Height::iter_range(query.get_heights()).count(),
            Query::Tail { .. } | Query::Subscription { .. } => !blocks.is_empty(),
        };
        let outcome = if is_complete {
            Outcome::Answered
        } else {
            // In a long uncertified run, an honest peer can contribute no more than this. The shortest
            // back-off remains, so that other peers get the next request if this one strips certificates.
            let new_blocks =
                (blocks.iter()).filter(|block| get_stored(block.header.height).is_none());
            if new_blocks.count() >= MAX_UNCERTIFIED_RUN {
                self.fetcher.reset_backoff(peer);
            }
            Outcome::Incomplete
        };
        self.fetcher.record_outcome(now, peer, answered, outcome);

        let highest_height = store.get_heights().get_highest_height();
        for block in &blocks {
            store.put_block(block)?;
        }
        // On a validator, only consensus publishes finality.
        if !self.is_validator {
            let new_blocks = blocks
                .into_iter()
                .rev()
                .filter(|block| block.header.height > highest_height);
            self.actions.extend(new_blocks.map(Action::Finalized));
        }
        Ok(())
    }

    /// Returns the request for a header that is due on the control plane.
    fn poll_header_request(
        &mut self,
        now: Duration,
        gaps: &[RangeInclusive<Height>],
        store: &impl HeaderStore,
    ) -> Option<ControlInput> {
        let is_walking_back = std::mem::take(&mut self.is_walking_back);
        let gap = gaps.first()?.clone().into_inner();
        let due_at = match self.stalled_gap {
            _ if is_walking_back => now,
            Some((stalled_gap, due_at)) if stalled_gap == gap => due_at,
            _ => now + HEADER_REQUEST_DELAY,
        };
        if now < due_at {
            self.stalled_gap = Some((gap, due_at));
            return None;
        }
        self.stalled_gap = Some((gap, now + HEADER_REQUEST_DELAY));
        Some(ControlInput::RequestHeader {
            height: gap.1,
            hash: store.get_block(gap.1 + 1)?.header.parent,
        })
    }

    fn report_conflict(&mut self, height: Height, proof: FinalityProof, store: &impl HeaderStore) {
        self.halt_with(create_evidence(
            height,
            ConflictingProof::Commit(proof),
            |height| store.get_block(height),
        ));
    }

    fn halt_with(&mut self, mut evidence: Box<ForkEvidence>) {
        // Two certificates can contradict each other before the block of either is stored.
        let mut unchecked = self.unchecked_certificates.iter();
        evidence.own = evidence.own.take().or_else(|| {
            let (_, certificate) = unchecked.find(|((height, _), _)| *height == evidence.height)?;
            Some(FinalityProof {
                headers: Vec::new(),
                certificate: certificate.clone(),
            })
        });
        if !std::mem::replace(&mut self.is_halted, true) {
            self.actions.clear();
            self.actions.push_back(Action::Halt(evidence));
        }
    }
}

/// Returns the gaps below the highest block, most urgent first: the lowest, unless execution starts from
/// a transferred snapshot.
fn list_gaps(heights: &HeightSet, store: &impl HeaderStore) -> Vec<RangeInclusive<Height>> {
    let mut gaps = Vec::from_iter(heights.iter_gaps(heights.get_highest_height()));
    match store.get_base_height() {
        Some(base_height)
            if heights.get_contiguous_height()
                >= store.get_filled_height() + BACKFILL_LOOKAHEAD_BLOCKS =>
        {
            gaps.retain(|gap| *gap.end() > base_height)
        }
        Some(base_height) => gaps.sort_by_key(|gap| *gap.end() < base_height),
        None => gaps.reverse(),
    }
    gaps
}
