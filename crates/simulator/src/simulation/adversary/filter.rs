//! Drops, rewrites and delays what the Byzantine validators' state machines send and receive.

use std::time::Duration;

use bytes::Bytes;
use vatrena_consensus::{Message, Phase, StateSource};
use vatrena_types::{Height, ValidatorIndex, ValidatorSet};

use crate::simulation::{
    Behavior, LeaderStrategy, Mark, World,
    bulk::{decode_lanes_frame, encode_lanes_frame},
    control::decode_frame,
    event::LinkEvent,
    host::HostIndex,
    network::Plane,
};

/// Returns what a Byzantine validator that only keeps its connection alive sends in place of `message`.
fn reduce_to_heartbeat(message: &Message) -> Option<Message> {
    match *message {
        Message::Heartbeat { .. }
        | Message::StateRequest { .. }
        | Message::StateEnd { .. }
        | Message::Ticket { .. }
        | Message::Nomination { .. } => Some(message.clone()),
        Message::Echo {
            proposal,
            finalized_height,
            ..
        } => Some(Message::Heartbeat {
            view: proposal.block.view,
            finalized_height,
            phase: Phase::Voting,
        }),
        _ => None,
    }
}

/// Returns what a Byzantine validator that denies all history sends in place of `message`.
fn deny_history(message: &Message) -> Message {
    let phase = Phase::Voting;
    match *message {
        Message::StateEnd { nonce, .. } => Message::StateEnd {
            nonce,
            source: StateSource::Current,
        },
        Message::StateRequest { nonce } => Message::StateRequest { nonce },
        Message::Heartbeat { .. } => Message::Status {
            view: 0,
            lock: None,
        },
        _ => Message::Heartbeat {
            view: 0,
            finalized_height: Height(0),
            phase,
        },
    }
}

impl World {
    /// Returns whether a Byzantine validator keeps `frame` from its state machine.
    pub(in crate::simulation) fn intercept_frame(
        &mut self,
        host: HostIndex,
        peer: ValidatorIndex,
        frame: &Bytes,
    ) -> bool {
        use LeaderStrategy::{Censor, CensorUntilComplaint};
        let status = self.get_process(host).status;
        let Some(strategy @ (Censor | CensorUntilComplaint)) = self.get_strategy(status.view)
        else {
            return false;
        };
        let victims = self.adversary.victims;
        match decode_frame(frame, self.scenario.validator_count) {
            Some(Message::Announce(batch) | Message::AnnounceEarly(batch)) => {
                victims.contains(batch.lane)
            }
            Some(Message::Complaint(complaint))
                if complaint
                    .poll
                    .candidates
                    .iter()
                    .any(|tip| victims.contains(tip.lane)) =>
            {
                let leader = ValidatorSet::from_iter([status.leader]);
                if strategy == CensorUntilComplaint
                    && host == usize::from(status.leader)
                    && self.honest.contains(peer)
                {
                    let digest = complaint.certificate.statement.poll;
                    let monitors = self.adversary.complaint_monitors.entry(digest).or_default();
                    if monitors.insert(peer) && monitors.len() == self.committee.get_quorum() {
                        self.coverage.add_mark(Mark::ComplaintReleased);
                        self.inject_frames(
                            peer,
                            leader,
                            Duration::ZERO,
                            std::slice::from_ref(frame),
                        );
                    }
                }
                true
            }
            _ => false,
        }
    }

    pub(in crate::simulation) fn send_as_byzantine(
        &mut self,
        host: HostIndex,
        mut recipients: ValidatorSet,
        message: &Message,
    ) {
        let sender = self.hosts[host].get_validator();
        let status = self.get_process(host).status;
        let strategy = self.get_strategy(status.view);
        let is_silent = match strategy {
            // The coordinator speaks for all of them.
            _ if self.adversary.scripted_view == Some(status.view) => true,
            Some(LeaderStrategy::Equivocate | LeaderStrategy::Silent) => true,
            Some(_) => false,
            None if self.awaits_incident() && status.leader == sender => false,
            None => self.scenario.has_behavior(Behavior::Silent),
        };
        // A ticket that does not win only shortens the election.
        if let Message::Ticket { term, .. } = *message
            && self.scenario.has_behavior(Behavior::Silent)
            && self.scenario.first_byzantine_view.is_some()
            && self.committee.get_leader(term) != sender
        {
            return;
        }
        // This makes the sender eligible although it withholds its votes.
        if let Message::Ticket { term, ticket } = *message
            && self.scenario.has_behavior(Behavior::Blame)
        {
            let nomination = Message::Nomination {
                term,
                owner: sender,
                ticket,
            };
            self.send_as_byzantine(host, recipients, &nomination);
        }
        if matches!(message, Message::Announce(_)) && self.scenario.hoards_certificates() {
            return;
        }
        let message = if is_silent {
            reduce_to_heartbeat(message)
        } else {
            Some(self.overstate_holdings(host, message))
        };
        let Some(message) = message.filter(|message| !self.ends_own_view(message)) else {
            return;
        };
        if let Message::Proposal { header, .. } = &message
            && (self.adversary.last_proposal.as_ref())
                .is_none_or(|last| last.get_ref() < header.get_ref())
        {
            self.adversary.last_proposal = Some(header.clone());
        }
        let mut delay = None;
        if strategy == Some(LeaderStrategy::CensorUntilComplaint)
            && self.speeds_up_victims_block(&message)
        {
            let others = recipients.intersect(&self.honest.subtract(&self.adversary.victims));
            recipients = recipients.subtract(&others);
            let attack = self.scenario.attack;
            match message {
                Message::Proposal { .. } => {
                    self.inject_message(sender, others, attack.leader_delay, &message);
                    delay = Some(Duration::ZERO);
                }
                Message::Vote { .. } | Message::Lock(_) => delay = Some(attack.release_interval),
                _ => {}
            }
        } else if strategy == Some(LeaderStrategy::SlowLeader)
            && status.leader == sender
            && reduce_to_heartbeat(&message).is_none()
        {
            delay = Some(self.scenario.attack.leader_delay);
        }
        let frame = self.encode_message(&message);
        for peer in recipients.iter() {
            let Some(frame) = self.filter_control_frame(peer, &message, &frame) else {
                continue;
            };
            if let Some(delay) = delay.filter(|_| self.honest.contains(peer)) {
                self.inject_frames(sender, ValidatorSet::from_iter([peer]), delay, &[frame]);
            } else {
                let event = LinkEvent::Control(vec![frame]);
                self.send_link_event(host, self.now, Plane::Control, peer, 0, event);
            }
        }
    }

    /// Returns whether `message` could help a validator to finalize a batch of a censored lane.
    fn speeds_up_victims_block(&self, message: &Message) -> bool {
        let orders_victim = |hash| {
            let header = self.transcript.headers.get(&hash);
            let mut lanes = header
                .into_iter()
                .flat_map(|header| header.iter_advanced_lanes());
            lanes.any(|(lane, _)| self.adversary.victims.contains(lane))
        };
        match message {
            Message::Proposal { header, .. } | Message::Header(header) => {
                orders_victim(header.get_hash())
            }
            Message::Echo { proposal, .. } => orders_victim(proposal.block.hash),
            Message::Vote { .. }
            | Message::Lock(_)
            | Message::CommitVote { .. }
            | Message::CommitCertificate(_) => true,
            _ => false,
        }
    }

    /// Returns whether `message` would help to replace a Byzantine leader that is still in office.
    fn ends_own_view(&mut self, message: &Message) -> bool {
        let view = match message {
            Message::Blame { view, .. } => *view,
            Message::BlameCertificate(certificate) => certificate.statement.view,
            _ => return false,
        };
        let current_view = self.checker.highest_view;
        view >= current_view
            && self
                .get_strategy(current_view)
                .is_some_and(|strategy| strategy != LeaderStrategy::Genuine)
    }

    /// Settlement must not depend on the Byzantine validators' signatures.
    pub(in crate::simulation) fn send_result_signatures(
        &mut self,
        host: HostIndex,
        recipients: ValidatorSet,
        frame: Bytes,
    ) {
        let sender = self.hosts[host].get_validator();
        let withholds = [Behavior::Silent, Behavior::BadSync, Behavior::JunkHeaders];
        let targets = match withholds
            .iter()
            .any(|&behavior| self.scenario.has_behavior(behavior))
        {
            true => recipients.subtract(&self.honest),
            false => recipients,
        };
        self.inject_frames(sender, targets, Duration::ZERO, &[frame]);
    }

    fn overstate_holdings(&self, host: HostIndex, message: &Message) -> Message {
        let mut message = message.clone();
        if let Message::Attest {
            attestation,
            signature,
        } = &mut message
            && self.scenario.has_behavior(Behavior::FalseAck)
        {
            attestation.held.0.fill(u8::MAX);
            *signature = self.hosts[host].signer.sign_statement(attestation);
        }
        message
    }

    /// Returns what `peer` is sent in place of `message`, whose encoding is `frame`.
    fn filter_control_frame(
        &mut self,
        peer: ValidatorIndex,
        message: &Message,
        frame: &Option<Bytes>,
    ) -> Option<Bytes> {
        if self.byzantine.contains(peer) {
            return frame.clone();
        }
        if matches!(message, Message::Attest { .. })
            && self.scenario.has_behavior(Behavior::WithholdAttestations)
        {
            return None;
        }
        let awaits_states = self.hosts[peer].process.as_ref().is_some_and(|process| {
            process.status.phase == Phase::Starting || process.recovering_since.is_some()
        });
        if awaits_states && self.scenario.has_behavior(Behavior::UnderstateHistory) {
            return self.encode_message(&deny_history(message));
        }
        let drop_percent = if self.adversary.victims.contains(peer) {
            50
        } else {
            3
        };
        let is_dropped = self.scenario.has_behavior(Behavior::DropMessages)
            && self.random.draw_percent(drop_percent);
        frame.clone().filter(|_| !is_dropped)
    }

    pub(in crate::simulation) fn filter_bulk_frame(
        &mut self,
        peer: ValidatorIndex,
        frame: Bytes,
    ) -> Option<Bytes> {
        if self.byzantine.contains(peer) {
            return Some(frame);
        }
        match decode_lanes_frame(&frame) {
            Some(message) => self
                .filter_lanes_message(peer, message)
                .map(encode_lanes_frame),
            None if self.scenario.has_behavior(Behavior::BadSync) => self
                .random
                .draw_percent(50)
                .then(|| self.alter_bytes(&frame)),
            None => Some(frame),
        }
    }

    fn alter_bytes(&mut self, bytes: &Bytes) -> Bytes {
        let mut altered = bytes.to_vec();
        altered[self.random.draw_index(bytes.len())] ^= 1;
        altered.into()
    }

    fn filter_lanes_message(
        &mut self,
        peer: ValidatorIndex,
        mut message: vatrena_lanes::Message,
    ) -> Option<vatrena_lanes::Message> {
        use vatrena_lanes::Message::{Batch, Declined, Fetched, Tip};
        if self.scenario.has_behavior(Behavior::WithholdBody) {
            match &mut message {
                Batch { routes, .. } if self.adversary.body_holders.contains(peer) => {
                    *routes = None;
                }
                Fetched { ticket, .. } if self.random.draw_percent(50) => {
                    return Some(Declined {
                        ticket: *ticket,
                        holders: Vec::new(),
                    });
                }
                Batch { .. } | Fetched { .. } => return None,
                Tip(tip) => *tip = None,
                _ => {}
            }
        }
        if let Batch { bytes, .. } | Fetched { bytes, .. } = &mut message
            && self.scenario.has_behavior(Behavior::VaryBody)
            && self.random.draw_percent(15)
        {
            *bytes = self.alter_bytes(bytes);
        }
        Some(message)
    }
}
