//! Start-up from an intact, old or empty disk, and the state exchange on every connection (C7).

use std::time::Duration;

use vatrena_types::{ValidatorIndex, ValidatorSet};

use super::Consensus;
use crate::{BlameReason, Event, Message, Phase, Urgency, peers::Work};

#[derive(Debug)]
pub(super) struct Startup {
    nonce: u64,
    started_at: Duration,
    next_request_at: Duration,
    responders: ValidatorSet,
    /// The responders that had finished their own start-up.
    started_responders: ValidatorSet,
    /// When the answers became sufficient.
    informed_at: Option<Duration>,
}

impl Startup {
    pub fn new(nonce: u64, now: Duration) -> Self {
        Self {
            nonce,
            started_at: now,
            next_request_at: now,
            responders: ValidatorSet::default(),
            started_responders: ValidatorSet::default(),
            informed_at: None,
        }
    }
}

impl Consensus {
    pub(super) fn handle_connection(&mut self, peer: ValidatorIndex) {
        self.peers.mark_connected(peer);
        self.withdraw_candidates(peer);
        self.send_state(peer);
        if let Some(startup) = &self.startup {
            self.send_message(
                peer,
                Message::StateRequest {
                    nonce: startup.nonce,
                },
            );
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
            self.build_status()
                .or_else(|| self.lock.clone().map(Message::QuorumCertificate)),
            Some(self.build_heartbeat()),
            self.view
                .equivocation
                .map(|evidence| Message::Equivocation(Box::new(evidence))),
            self.build_new_view().filter(|_| is_to_leader),
            self.holdings
                .get_latest_batch(peer)
                .map(Message::Acknowledge),
            self.view
                .own_lane
                .announced
                .filter(|_| is_to_leader)
                .map(Message::Announce),
        ];
        for message in messages.into_iter().flatten() {
            self.send_message(peer, message);
        }
        self.resend_blames(peer);
        self.resend_proposals(peer);
        self.resend_rounds(peer);
        if is_to_leader {
            if let Some(block) = self.view.last_commit_voted {
                self.send_message(peer, self.build_commit_vote(block));
            }
            self.forward_complaints();
        }
    }

    pub(super) fn handle_state_request(&mut self, sender: ValidatorIndex, nonce: u64) {
        if self.peers.admit_work(sender, Work::State, self.clock.now) {
            self.send_state(sender);
            self.send_message(
                sender,
                Message::StateEnd {
                    nonce,
                    phase: self.get_phase(),
                },
            );
        }
    }

    pub(super) fn handle_state_end(&mut self, sender: ValidatorIndex, nonce: u64, phase: Phase) {
        if let Some(startup) = &mut self.startup
            && startup.nonce == nonce
        {
            startup.responders.insert(sender);
            if phase != Phase::Starting {
                startup.started_responders.insert(sender);
            }
        }
    }

    pub(super) fn advance_startup(&mut self) {
        let (settings, now) = (self.settings, self.clock.now);
        let Some(startup) = &mut self.startup else {
            return;
        };
        let answer_count = startup.responders.len();
        if startup.informed_at.is_none()
            && answer_count + 1 >= settings.quorum
            && (answer_count + 1 == settings.validator_count
                || startup.started_responders.len() > settings.fault_limit
                || self
                    .clock
                    .has_expired(startup.started_at + settings.startup_timeout))
        {
            startup.informed_at = Some(now);
        }
        if let Some(informed_at) = startup.informed_at {
            if self.has_waited(informed_at, settings.view_change_wait) {
                self.finish_startup();
            }
        } else if self.clock.has_passed(startup.next_request_at) {
            // Asks again those that have not answered, or have finished start-up since they did.
            startup.next_request_at = now + 4 * settings.delta;
            let live = self.peers.get_live();
            let recipients = (self.peers.get_connected().iter())
                .filter(|&peer| {
                    !startup.responders.contains(peer)
                        || (live.contains(peer) && !startup.started_responders.contains(peer))
                })
                .collect();
            let request = Message::StateRequest {
                nonce: startup.nonce,
            };
            self.multicast_message(recipients, request, Urgency::Urgent);
        }
    }

    fn finish_startup(&mut self) {
        self.startup = None;
        self.monitors_restarted_at = self.clock.now;
        // An earlier instance voted at most W past its lock, and some responder's lock is at most W
        // behind that one.
        let first_safe_round = self.view.get_uncertified_round() + 2 * self.settings.window_rounds;
        self.view.first_votable_round = self.view.first_votable_round.max(first_safe_round);
        self.report_event(Event::StartupFinished {
            view: self.view.number,
            first_votable_round: self.view.first_votable_round,
        });
        if self.view.leader == self.index {
            self.blame_leader(BlameReason::Restart);
        }
    }
}
