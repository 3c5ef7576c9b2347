//! Heartbeats, and the fetching and serving of certificates and headers (C8).
//!
//! Echoes and heartbeats carry the finalized height. A validator that peers have been ahead of for h/2 asks 1, 4,
//! then 16 of them for their commit certificate, preferring those that have delivered. It fetches a missing
//! header by hash in the same way. If an ancestor is not found within 2Δ, or the gap exceeds 16 blocks, it
//! finalizes without it, and the node fills the gap over the bulk plane.

use std::time::Duration;

use vatrena_types::{BlockHeader, Digest, Height, ValidatorIndex, ValidatorSet};

use super::Consensus;
use crate::{
    Action, Message, Phase, Urgency,
    fetcher::Purpose,
    peers::{Work, set_membership},
};

/// A peer's unproven finalized height.
#[derive(Debug, Clone, Copy, Default)]
struct HeightClaim {
    height: Height,
    claimed_at: Duration,
    /// Requests since the peer last delivered a certificate. Peers with fewer are asked first.
    unanswered_count: u32,
}

#[derive(Debug)]
pub(super) struct CatchUp {
    claims: Vec<HeightClaim>,
    next_request_at: Duration,
    /// The requests since the last certificate. Each asks four times as many peers.
    attempt_count: u32,
    next_heartbeat_at: Duration,
    advertised_phase: Phase,
}

impl CatchUp {
    pub fn new(validator_count: usize) -> Self {
        Self {
            claims: vec![HeightClaim::default(); validator_count],
            next_request_at: Duration::ZERO,
            attempt_count: 0,
            next_heartbeat_at: Duration::ZERO,
            advertised_phase: Phase::Starting,
        }
    }

    pub fn record_delivery(&mut self, peer: ValidatorIndex) {
        self.attempt_count = 0;
        self.claims[peer].unanswered_count = 0;
    }
}

impl Consensus {
    pub(super) fn build_heartbeat(&self) -> Message {
        Message::Heartbeat {
            view: self.view.number,
            finalized_height: self.finality.tip.height,
            phase: self.get_phase(),
        }
    }

    pub(super) fn send_heartbeat(&mut self) {
        let phase = self.get_phase();
        let has_changed = phase != self.catch_up.advertised_phase;
        if has_changed || self.clock.has_passed(self.catch_up.next_heartbeat_at) {
            self.catch_up.advertised_phase = phase;
            let urgency = if has_changed {
                Urgency::Urgent
            } else {
                Urgency::Lazy
            };
            self.multicast_message(self.peers.get_connected(), self.build_heartbeat(), urgency);
            self.postpone_heartbeat();
        }
    }

    pub(super) fn postpone_heartbeat(&mut self) {
        self.catch_up.next_heartbeat_at = self.clock.now + self.settings.delta;
        self.clock.schedule_tick(self.catch_up.next_heartbeat_at);
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        sender: ValidatorIndex,
        view: u64,
        finalized_height: Height,
        phase: Phase,
    ) {
        self.peers.record_phase(sender, phase);
        self.record_peer_height(sender, finalized_height);
        let is_abstaining = view == self.view.number && phase == Phase::Abstaining;
        set_membership(&mut self.view.abstaining_peers, sender, is_abstaining);
        // The heartbeat may have crossed the certificate's broadcast during the first 2Δ.
        if view < self.view.number
            && self.clock.now >= self.view.entered_at + 2 * self.settings.delta
            && self.admit_work(sender, Work::ViewRepair)
        {
            self.send_state(sender);
        }
    }

    pub(super) fn record_peer_height(&mut self, peer: ValidatorIndex, height: Height) {
        let own_height = self.finality.get_committed_block().height;
        let claim = &mut self.catch_up.claims[peer];
        // An outstanding claim keeps its age, so that a peer who stays ahead is noticed.
        if claim.height <= own_height && height > own_height {
            claim.height = height;
            claim.claimed_at = self.clock.now;
            self.clock
                .schedule_tick(self.clock.now + self.settings.hop / 4);
        }
    }

    /// Asks the peers that have been ahead for a while, as happens when Byzantine validators
    /// complete a certificate for them alone.
    pub(super) fn request_commit_certificate(&mut self) {
        let finalized_height = self.finality.get_committed_block().height;
        let delay = self.settings.hop / 4;
        let catch_up = &mut self.catch_up;
        let mut peers: Vec<_> = (self.peers.get_connected().iter())
            .filter(|&peer| {
                let claim = catch_up.claims[peer];
                claim.height > finalized_height && self.clock.has_expired(claim.claimed_at + delay)
            })
            .collect();
        if peers.is_empty() || !self.clock.has_expired(catch_up.next_request_at) {
            return;
        }
        peers.sort_by_key(|&peer| catch_up.claims[peer].unanswered_count);
        peers.truncate(1 << (2 * catch_up.attempt_count.min(2)));
        for &peer in &peers {
            let claim = &mut catch_up.claims[peer];
            claim.height = Height(0);
            claim.unanswered_count = claim.unanswered_count.saturating_add(1);
        }
        catch_up.attempt_count = catch_up.attempt_count.saturating_add(1);
        catch_up.next_request_at = self.clock.now + self.timeouts.hop / 2;
        self.clock.schedule_tick(catch_up.next_request_at);
        let request = Message::CommitRequest { finalized_height };
        self.multicast_message(ValidatorSet::from_iter(peers), request, Urgency::Urgent);
    }

    pub(super) fn handle_commit_request(
        &mut self,
        sender: ValidatorIndex,
        finalized_height: Height,
    ) {
        if finalized_height < self.finality.tip.height
            && self.admit_work(sender, Work::CommitRequest)
        {
            self.send_commit_certificate(sender);
        }
    }

    /// Sends the highest commit certificate, and its header if known.
    pub(super) fn send_commit_certificate(&mut self, peer: ValidatorIndex) {
        if let Some(certificate) = self.finality.get_highest_certificate().cloned() {
            let header = self.find_header(&certificate.statement.0.hash);
            self.send_message(peer, Message::CommitCertificate(certificate));
            if let Some(header) = header {
                self.send_message(peer, Message::Header(header));
            }
        }
    }

    /// Looks among the stored headers, the finalized tip and the buffered proposals.
    pub(super) fn find_header(&self, hash: &Digest) -> Option<BlockHeader> {
        let buffered = self
            .view
            .rounds
            .values()
            .filter_map(|state| state.received.as_ref());
        let mut others = [&self.finality.tip]
            .into_iter()
            .chain(buffered.map(|received| &received.header));
        (self.headers.get_header(hash))
            .or_else(|| others.find(|header| header.get_hash() == *hash))
            .cloned()
    }

    /// Returns the header of a certified block or of its ancestor, or else starts to fetch it.
    pub(super) fn require_header(
        &mut self,
        hash: Digest,
        likely_holder: Option<ValidatorIndex>,
    ) -> Option<BlockHeader> {
        let header = self.find_header(&hash);
        match &header {
            Some(header) => self.headers.insert_header(header),
            None => {
                // The header often follows its certificate on the same connection.
                let due_at = self.clock.now + self.settings.hop / 32;
                self.fetcher
                    .start_fetch(hash, Purpose::Certified, likely_holder, due_at);
            }
        }
        header
    }

    pub(super) fn recover_header(&mut self, hash: Digest) {
        match self.find_header(&hash) {
            Some(header) => self.actions.push_back(Action::HeaderRecovered(header)),
            None => self
                .fetcher
                .start_fetch(hash, Purpose::Recovery, None, self.clock.now),
        }
    }

    pub(super) fn send_header_requests(&mut self) {
        let connected = self.peers.get_connected();
        for (hash, recipients) in
            self.fetcher
                .take_due_requests(&mut self.clock, connected, self.settings.delta)
        {
            self.multicast_message(recipients, Message::HeaderRequest(hash), Urgency::Urgent);
        }
    }

    pub(super) fn handle_header_request(&mut self, sender: ValidatorIndex, hash: Digest) {
        if self.admit_work(sender, Work::HeaderRequest)
            && let Some(header) = self.find_header(&hash)
        {
            self.send_message(sender, Message::Header(header));
        }
    }

    /// Drops a header that cannot have been requested before it is hashed. Hashing a receive budget
    /// of headers from each Byzantine peer would delay a barrier by more than 2Δ.
    pub(super) fn handle_requested_header(&mut self, header: &BlockHeader) {
        if self.fetcher.is_fetching() {
            self.handle_header(header);
        }
    }

    /// Keeps `header` if something already known names its hash.
    pub(super) fn handle_header(&mut self, header: &BlockHeader) {
        self.buffer_header(header);
        if let Some(fetch) = self.fetcher.finish_fetch(&header.get_hash()) {
            if fetch.is_certified {
                self.headers.insert_header(header);
            }
            if fetch.is_recovery {
                self.actions
                    .push_back(Action::HeaderRecovered(header.clone()));
            }
        }
    }
}
