//! Drops, rewrites and delays what the Byzantine validators' state machines send and receive.

use bytes::Bytes;
use vatrena_consensus::{Message, Phase};
use vatrena_types::{SignedBatchHeader, ValidatorIndex, ValidatorSet};

use crate::simulation::{
    Behavior, LeaderStrategy, World, event::LinkEvent, host::HostIndex, network::Plane,
};

/// Returns what a Byzantine validator that only keeps its connection alive sends in place of `message`.
fn reduce_to_heartbeat(message: &Message) -> Option<Message> {
    match *message {
        Message::Heartbeat { .. } | Message::StateRequest { .. } | Message::StateEnd { .. } => {
            Some(message.clone())
        }
        Message::Echo {
            proposal,
            finalized_height,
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
        Message::StateEnd { nonce, .. } => Message::StateEnd { nonce, phase },
        Message::StateRequest { nonce } => Message::StateRequest { nonce },
        Message::Heartbeat { .. } => Message::Status {
            view: 0,
            lock: None,
        },
        _ => Message::Heartbeat {
            view: 0,
            finalized_height: 0,
            phase,
        },
    }
}

impl World {
    /// Returns whether a Byzantine validator that leads ignores `message`.
    pub(in crate::simulation) fn is_censored(
        &mut self,
        host: HostIndex,
        message: &Message,
    ) -> bool {
        let lane = match message {
            Message::Announce(batch) | Message::AnnounceEarly(batch) => Some(batch.lane),
            Message::Complaint(complaint) => complaint.poll.candidates.first().map(|tip| tip.lane),
            _ => None,
        };
        lane.is_some_and(|lane| self.adversary.victims.contains(lane)) && {
            let view = self.get_process(host).consensus.get_status().view;
            (self.get_plan(view)).is_some_and(|plan| plan.strategy == LeaderStrategy::Censor)
        }
    }

    pub(in crate::simulation) fn send_as_byzantine(
        &mut self,
        host: HostIndex,
        recipients: ValidatorSet,
        message: &Message,
    ) {
        let attacker = self.hosts[host].get_validator();
        let status = self.get_process(host).consensus.get_status();
        let plan = self.get_plan(status.view);
        let is_silent = match plan.map(|plan| plan.strategy) {
            // The forger speaks for all Byzantine validators.
            Some(LeaderStrategy::Equivocate | LeaderStrategy::Silent) => true,
            Some(_) => false,
            None => self.scenario.has_behavior(Behavior::Silent),
        };
        let message = if is_silent {
            reduce_to_heartbeat(message)
        } else {
            Some(self.overstate_holdings(host, message))
        };
        let Some(message) = message else { return };
        let leader_delay = plan
            .filter(|plan| plan.strategy == LeaderStrategy::SlowLeader && status.leader == attacker)
            .filter(|_| reduce_to_heartbeat(&message).is_none())
            .map(|plan| plan.delay);
        for peer in recipients.iter() {
            let Some(message) = self.filter_control_message(peer, &message) else {
                continue;
            };
            match leader_delay {
                Some(delay) => {
                    self.inject_message(attacker, ValidatorSet::from_iter([peer]), delay, &message);
                }
                None => {
                    self.send_link_event(
                        host,
                        Plane::Control,
                        peer,
                        0,
                        LinkEvent::Control(message),
                    );
                }
            }
        }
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

    fn filter_control_message(
        &mut self,
        peer: ValidatorIndex,
        message: &Message,
    ) -> Option<Message> {
        if self.byzantine.contains(peer) {
            return Some(message.clone());
        }
        let is_starting = (self.hosts[usize::from(peer)].process.as_ref())
            .is_some_and(|process| process.consensus.get_status().phase == Phase::Starting);
        if is_starting && self.scenario.has_behavior(Behavior::UnderstateHistory) {
            return Some(deny_history(message));
        }
        let drop_percent = if self.adversary.victims.contains(peer) {
            50
        } else {
            3
        };
        let is_dropped = self.scenario.has_behavior(Behavior::DropMessages)
            && self.random.draw_percent(drop_percent);
        (!is_dropped).then(|| message.clone())
    }

    pub(in crate::simulation) fn filter_bulk_message(
        &mut self,
        peer: ValidatorIndex,
        mut message: vatrena_lanes::Message,
    ) -> Option<vatrena_lanes::Message> {
        use vatrena_lanes::Message::{Batch, Fetched, Missing, Tip};
        if self.byzantine.contains(peer) {
            return Some(message);
        }
        if self.scenario.has_behavior(Behavior::WithholdBody) {
            match &mut message {
                Batch { relay_targets, .. } if self.adversary.body_holders.contains(peer) => {
                    relay_targets.clear();
                }
                Fetched { bytes } if self.random.draw_percent(50) => {
                    let signed = SignedBatchHeader::decode_prefix(bytes).ok()?;
                    return Some(Missing(signed.header.compute_id()));
                }
                Batch { .. } | Fetched { .. } => return None,
                Tip(tip) => *tip = None,
                _ => {}
            }
        }
        if let Batch { bytes, .. } | Fetched { bytes } = &mut message
            && self.scenario.has_behavior(Behavior::VaryBody)
            && self.random.draw_percent(15)
        {
            let mut altered = bytes.to_vec();
            altered[self.random.draw_index(bytes.len())] ^= 1;
            *bytes = Bytes::from(altered);
        }
        Some(message)
    }
}
