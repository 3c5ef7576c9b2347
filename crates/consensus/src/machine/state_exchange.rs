//! The state that a validator sends on every new connection, and on request (C7).

use vatrena_types::ValidatorIndex;

use super::Consensus;
use crate::{BarrierToken, Message, peers::Work};

/// A peer's request, which is answered after a barrier (S1).
#[derive(Debug)]
pub(super) struct StateRequest {
    peer: ValidatorIndex,
    nonce: u64,
    barrier: BarrierToken,
}

impl Consensus {
    pub(super) fn handle_connection(&mut self, peer: ValidatorIndex) {
        self.peers.mark_connected(peer);
        self.view.locks.forget_peer(peer);
        self.withdraw_candidates(peer);
        if let Some(cache) = self.view.certificates.get_mut(&peer) {
            cache.poll_prefix.clear();
        }
        self.send_state(peer);
        if let Some(nonce) = self.recovery.as_ref().map(|recovery| recovery.nonce) {
            self.send_message(peer, Message::StateRequest { nonce });
        }
    }

    pub(super) fn handle_disconnection(&mut self, peer: ValidatorIndex) {
        self.peers.mark_disconnected(peer, self.clock.now);
        self.own_lane.acknowledgements.forget_peer(peer);
        match &mut self.recovery {
            Some(recovery) => recovery.record_disconnection(peer),
            None => self.peers.mark_departed(peer),
        }
    }

    /// Sends everything that `peer` may have missed and that still matters, as ordinary messages.
    /// The certificates come first, because the peer needs them to place the rest.
    pub(super) fn send_state(&mut self, peer: ValidatorIndex) {
        if let Some(certificate) = self.view.entry_certificate.clone() {
            self.send_message(peer, Message::BlameCertificate(certificate));
        }
        self.send_commit_certificate(peer);
        let is_to_leader = peer == self.view.leader;
        let messages = [
            (self.build_status()).or_else(|| self.lock.clone().map(Message::Lock)),
            Some(self.build_heartbeat()),
            (self.view.equivocation).map(|evidence| Message::Equivocation(Box::new(evidence))),
            self.build_vote_report().filter(|_| is_to_leader),
            self.build_new_view().filter(|_| is_to_leader),
            (self.holdings.get_latest_batch(peer)).map(Message::Acknowledge),
            (self.view.own_lane.announced)
                .filter(|_| is_to_leader)
                .map(Message::Announce),
        ];
        for message in messages
            .into_iter()
            .flatten()
            .chain(self.list_election_messages())
        {
            self.send_message(peer, message);
        }

        self.resend_proposals(peer);
        self.resend_votes(peer);
        self.resend_commit_votes(peer);
        if is_to_leader {
            self.repeat_complaint_notices();
        }
    }

    pub(super) fn handle_state_request(&mut self, peer: ValidatorIndex, nonce: u64) {
        if self.admit_work(peer, Work::State) {
            self.state_requests.retain(|request| request.peer != peer);
            self.state_requests.push_back(StateRequest {
                peer,
                nonce,
                barrier: self.clock.request_barrier(),
            });
        }
    }

    /// Answers one request per input, since an answer can be long.
    pub(super) fn answer_state_request(&mut self) {
        if let Some(StateRequest { peer, nonce, .. }) = (self.state_requests)
            .pop_front_if(|request| self.clock.has_barrier_passed(request.barrier))
        {
            self.send_state(peer);
            let source = self.get_state_source();
            self.send_message(peer, Message::StateEnd { nonce, source });
            if !self.state_requests.is_empty() {
                self.clock.schedule_tick(self.clock.now);
            }
        }
    }
}
