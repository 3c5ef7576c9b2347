//! The state exchange on every connection, and the wait for the peers' states: at start-up from an
//! intact, old or empty disk (C7), and after a long stall (S4).

use std::time::Duration;

use vatrena_types::{ValidatorIndex, ValidatorSet};

use super::Consensus;
use crate::{BarrierToken, BlameReason, Event, Message, Phase, Urgency, peers::Work};

/// A validator that may have missed messages signs nothing about blocks until this ends.
#[derive(Debug)]
pub(super) struct Recovery {
    /// Whether the validator has also lost its memory.
    is_startup: bool,
    nonce: u64,
    /// From then on, q - 1 answers suffice.
    timeout_at: Duration,
    next_request_at: Duration,
    /// The peers whose answers end the wait before its timeout.
    expected_peers: ValidatorSet,
    responders: ValidatorSet,
    /// The responders that had finished their own start-up.
    started_responders: ValidatorSet,
    /// The first barrier after the answers became sufficient.
    informed_barrier: Option<BarrierToken>,
}

impl Recovery {
    pub fn new(
        is_startup: bool,
        nonce: u64,
        expected_peers: ValidatorSet,
        timeout_at: Duration,
    ) -> Self {
        Self {
            is_startup,
            nonce,
            timeout_at,
            next_request_at: Duration::ZERO,
            expected_peers,
            responders: ValidatorSet::default(),
            started_responders: ValidatorSet::default(),
            informed_barrier: None,
        }
    }
}

/// A peer's request, which is answered after a barrier (S1).
#[derive(Debug)]
pub(super) struct StateRequest {
    peer: ValidatorIndex,
    nonce: u64,
    barrier: BarrierToken,
}

impl Consensus {
    pub(super) fn is_starting(&self) -> bool {
        (self.recovery.as_ref()).is_some_and(|recovery| recovery.is_startup)
    }

    /// Returns whether the validator may vote, confirm and commit-vote.
    pub(super) fn may_sign_blocks(&self) -> bool {
        self.view.is_open() && self.recovery.is_none()
    }

    /// S4: asks again for the state of every peer that may have given up on this validator.
    pub(super) fn restart_recovery(&mut self) {
        // A Byzantine peer can turn a short stall into an interruption and then not answer, so the
        // timeout is in proportion. An honest one that did not give up needs one round trip.
        let recent_start = self.clock.now.saturating_sub(self.settings.long_stall);
        let timeout = (4 * self.settings.delta + 4 * self.clock.get_stalled_time(recent_start))
            .min(self.settings.startup_timeout);
        let mut timeout_at = self.clock.now + timeout;
        let mut expected_peers = self.peers.get_connected();
        if let Some(earlier) = &self.recovery {
            timeout_at = timeout_at.max(earlier.timeout_at);
            expected_peers = expected_peers
                .iter()
                .chain(earlier.expected_peers.iter())
                .collect();
        }
        self.nonce = self.nonce.wrapping_add(1);
        let recovery = Recovery::new(self.is_starting(), self.nonce, expected_peers, timeout_at);
        self.recovery = Some(recovery);
        self.report_event(Event::RecoveryStarted);
    }

    pub(super) fn handle_connection(&mut self, peer: ValidatorIndex) {
        self.peers.mark_connected(peer);
        self.view.locks.forget_peer(peer);
        self.withdraw_candidates(peer);
        if peer == self.view.leader {
            self.view.poll_prefix.clear();
        }
        self.send_state(peer);
        if let Some(nonce) = self.recovery.as_ref().map(|recovery| recovery.nonce) {
            self.send_message(peer, Message::StateRequest { nonce });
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
            self.build_new_view().filter(|_| is_to_leader),
            (self.holdings.get_latest_batch(peer)).map(Message::Acknowledge),
            (self.view.own_lane.announced)
                .filter(|_| is_to_leader)
                .map(Message::Announce),
        ];
        for message in messages.into_iter().flatten() {
            self.send_message(peer, message);
        }
        self.resend_blames(peer);
        self.resend_proposals(peer);
        self.resend_votes(peer);
        self.resend_commit_votes(peer);
        if is_to_leader {
            self.forward_complaints();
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
            let phase = self.get_phase();
            self.send_message(peer, Message::StateEnd { nonce, phase });
            if !self.state_requests.is_empty() {
                self.clock.schedule_tick(self.clock.now);
            }
        }
    }

    pub(super) fn handle_state_end(&mut self, sender: ValidatorIndex, nonce: u64, phase: Phase) {
        if let Some(recovery) = &mut self.recovery
            && recovery.nonce == nonce
        {
            recovery.responders.insert(sender);
            if phase != Phase::Starting {
                recovery.started_responders.insert(sender);
            }
        }
    }

    pub(super) fn advance_recovery(&mut self) {
        let (settings, now) = (self.settings, self.clock.now);
        let Some(recovery) = &mut self.recovery else {
            return;
        };
        if recovery.informed_barrier.is_none()
            && recovery.responders.len() + 1 >= settings.quorum
            && (recovery.responders.contains_all(&recovery.expected_peers)
                || (recovery.is_startup
                    && recovery.started_responders.len() > settings.fault_limit)
                || (self.clock).has_expired(recovery.timeout_at))
        {
            recovery.informed_barrier = Some(self.clock.request_barrier());
        }
        if let Some(barrier) = recovery.informed_barrier {
            if self
                .clock
                .has_waited(barrier, settings.get_view_change_wait())
            {
                self.finish_recovery();
            }
        } else if self.clock.has_passed(recovery.next_request_at) {
            // Asks again those that have not answered, or have finished start-up since they did.
            recovery.next_request_at = now + 4 * settings.delta;
            let live = self.peers.get_live();
            let recipients = (self.peers.get_connected().iter())
                .filter(|&peer| {
                    !recovery.responders.contains(peer)
                        || (live.contains(peer) && !recovery.started_responders.contains(peer))
                })
                .collect();
            let nonce = recovery.nonce;
            self.multicast_message(recipients, Message::StateRequest { nonce }, Urgency::Urgent);
        }
    }

    fn finish_recovery(&mut self) {
        let was_starting = self.is_starting();
        self.recovery = None;
        // A Byzantine peer can provoke a recovery, so one restarts no blame timer.
        if !was_starting {
            self.report_event(Event::RecoveryFinished);
            return;
        }
        self.monitors_restarted_at = self.clock.now;
        // An earlier instance voted at most W past its lock, and some responder's lock is at most W
        // behind that one.
        self.view.first_votable_round = self.view.first_votable_round.max(self.get_buffer_end());
        self.report_event(Event::StartupFinished {
            view: self.view.number,
            first_votable_round: self.view.first_votable_round,
        });
        if self.view.leader == self.index {
            self.blame_leader(BlameReason::Restart);
        }
    }
}
