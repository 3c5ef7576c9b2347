//! The Byzantine validators. Each runs the real state machines, whose output passes through a filter. In addition,
//! one coordinator holds all their keys, sees the state of every honest validator, and sends any
//! message that those keys and the honest signatures so far make possible.
//!
//! Its one blind spot is the votes sent only to an honest leader, until that leader's view has ended.

mod certificates;
mod filter;
mod forger;

use std::{collections::BTreeMap, time::Duration};

use vatrena_consensus::{Blame, Message};
use vatrena_types::{BatchId, Committee, ValidatorIndex, ValidatorSet};

use self::forger::{Forgery, KnownPoll};
use super::{
    Behavior, LeaderStrategy, Mark, World,
    event::{Event, ProcessEvent},
    host::HostIndex,
    random::Random,
};

/// The messages kept for [`Behavior::ReplayMessages`].
const MAX_RECORDED_MESSAGES: usize = 256;

#[derive(Debug)]
pub(super) enum AdversaryEvent {
    /// Extends the forged chains of this view.
    Forge(u64),
    /// Replays a message, or moves an honest validator to the other twins.
    Disturb,
}

/// The Byzantine validators' choices for a view that one of them leads.
#[derive(Clone, Copy)]
struct ViewPlan {
    strategy: LeaderStrategy,
    /// The delay of a slow leader.
    delay: Duration,
    /// The probability that a forging leader shows a certificate to a validator.
    reveal_percent: u64,
}

pub(super) struct Adversary {
    plans: BTreeMap<u64, ViewPlan>,
    forgery: Option<Forgery>,
    polls: Vec<KnownPoll>,
    recorded_messages: Vec<Message>,
    /// The honest validators that are censored, and whose messages are dropped most.
    victims: ValidatorSet,
    /// The probability that an injected message is aimed at a timer edge, and not sent at once.
    edge_percent: u64,
    /// The only honest validators that receive withheld bodies.
    body_holders: ValidatorSet,
}

impl Adversary {
    pub fn new(committee: &Committee, honest: ValidatorSet, random: &mut Random) -> Self {
        let honest_quorum = committee.get_quorum() - (committee.get_size() - honest.len());
        let victim_count = 1 + random.draw_index(honest.len());
        Self {
            plans: BTreeMap::new(),
            forgery: None,
            polls: Vec::new(),
            recorded_messages: Vec::new(),
            victims: random.choose_members(honest, victim_count),
            edge_percent: random.choose_item(&[5, 30, 100]),
            body_holders: random.choose_members(honest, honest_quorum),
        }
    }
}

impl World {
    pub fn start_adversary(&mut self) {
        if !self.byzantine.is_empty() {
            self.handle_adversary_event(AdversaryEvent::Disturb);
        }
    }

    pub fn handle_adversary_event(&mut self, event: AdversaryEvent) {
        match event {
            AdversaryEvent::Forge(view) => self.extend_forgery(view),
            AdversaryEvent::Disturb => {
                let time = self.now + self.random.draw_duration(2 * self.delta);
                self.queue.push_event(time, Event::Adversary(event));
                if self.scenario.has_behavior(Behavior::ReplayMessages) {
                    self.replay_message();
                }
                if self.scenario.has_behavior(Behavior::Twins) && self.random.draw_percent(10) {
                    let host = self.choose_member(self.honest).into();
                    self.switch_group(host);
                }
            }
        }
    }

    fn switch_group(&mut self, host: HostIndex) {
        self.hosts[host].group ^= true;
        self.reconcile_links(host);
    }

    /// Returns `None` if the leader of `view` is honest.
    fn get_plan(&mut self, view: u64) -> Option<ViewPlan> {
        if !self.byzantine.contains(self.committee.get_leader(view)) {
            return None;
        }
        Some(*self.adversary.plans.entry(view).or_insert_with(|| {
            let strategy = self.random.choose_item(&self.scenario.leader_strategies);
            self.coverage.add_mark(Mark::ByzantineLed(strategy));
            ViewPlan {
                strategy,
                delay: self.random.draw_duration(5 * self.delta),
                reveal_percent: self.random.choose_item(&[0, 30, 60, 100, 100]),
            }
        }))
    }

    fn get_forging_plan(&mut self, view: u64) -> Option<ViewPlan> {
        self.get_plan(view)
            .filter(|plan| plan.strategy == LeaderStrategy::Equivocate)
    }

    fn choose_member(&mut self, set: ValidatorSet) -> ValidatorIndex {
        let index = self.random.draw_index(set.len());
        set.iter().nth(index).expect("the set is not empty")
    }

    /// Returns the running honest validators that are in `view`.
    fn list_validators_in_view(&self, view: u64) -> ValidatorSet {
        let is_in_view = |&validator: &ValidatorIndex| {
            (self.hosts[usize::from(validator)].process.as_ref())
                .is_some_and(|process| process.consensus.get_status().view == view)
        };
        self.honest.iter().filter(is_in_view).collect()
    }

    /// Returns zero, or a delay close to a multiple of Δ, where the timers of honest validators end.
    fn draw_edge_delay(&mut self) -> Duration {
        if !self.random.draw_percent(self.adversary.edge_percent) {
            return Duration::ZERO;
        }
        let edge = self.delta * self.random.choose_item(&[0, 0, 1, 1, 2]);
        let offset = self.random.draw_scaled_duration(self.delta, 10);
        match self.random.draw_below(3) {
            0 => edge,
            1 => edge + offset,
            _ => edge.saturating_sub(offset),
        }
    }

    /// Delivers `message` from `Byzantine validator` to the running `targets` after `delay`.
    fn inject_message(
        &mut self,
        attacker: ValidatorIndex,
        targets: ValidatorSet,
        delay: Duration,
        message: &Message,
    ) {
        for host in targets.iter().map(usize::from) {
            if self.hosts[host].process.is_some() {
                let event = ProcessEvent::Injection {
                    sender: attacker,
                    message: message.clone(),
                };
                self.schedule_process_event(host, self.now + delay, event);
            }
        }
    }

    fn inject_from_all_byzantine(
        &mut self,
        targets: ValidatorSet,
        delay: Duration,
        message: &Message,
    ) {
        for attacker in self.byzantine.iter() {
            self.inject_message(attacker, targets, delay, message);
        }
    }

    fn inject_blames(&mut self, view: u64, targets: ValidatorSet, delay: Duration) {
        for attacker in self.byzantine.iter() {
            let signature =
                (self.hosts[usize::from(attacker)].signer).sign_statement(&Blame { view });
            self.inject_message(
                attacker,
                targets,
                delay,
                &Message::Blame { view, signature },
            );
        }
    }

    /// Reacts to a message of an honest validator.
    pub fn react_to_message(
        &mut self,
        host: HostIndex,
        recipients: ValidatorSet,
        message: &Message,
    ) {
        let sender = self.hosts[host].get_validator();
        let Some(attacker) = self
            .byzantine
            .iter()
            .find(|&attacker| recipients.contains(attacker))
        else {
            return;
        };
        match message {
            Message::Heartbeat { .. } => return,
            Message::Attest {
                attestation,
                signature,
            } => self.record_attestation(sender, attestation, *signature),
            Message::HeaderRequest(hash) if self.random.draw_percent(70) => {
                if let Some(header) = self.transcript.headers.get(hash).cloned() {
                    let target = ValidatorSet::from_iter([sender]);
                    self.inject_message(attacker, target, Duration::ZERO, &Message::Header(header));
                }
            }
            _ => {}
        }
        if self.scenario.has_behavior(Behavior::ReplayMessages) {
            let recorded = &mut self.adversary.recorded_messages;
            if recorded.len() == MAX_RECORDED_MESSAGES {
                recorded.swap_remove(self.random.draw_index(MAX_RECORDED_MESSAGES));
            }
            recorded.push(message.clone());
        }
    }

    /// Reacts to a new batch of any lane.
    pub fn react_to_batch(&mut self, batch: BatchId) {
        if self.scenario.has_behavior(Behavior::FalseAck) && self.honest.contains(batch.lane) {
            let owner = ValidatorSet::from_iter([batch.lane]);
            self.inject_from_all_byzantine(owner, Duration::ZERO, &Message::Acknowledge(batch));
        }
    }

    fn replay_message(&mut self) {
        if self.adversary.recorded_messages.is_empty() {
            return;
        }
        let validator_count = self.scenario.validator_count;
        let mut message = self.random.choose_item(&self.adversary.recorded_messages);
        if self.random.draw_percent(10)
            && let Ok(mut bytes) = message.encode_bounded(validator_count)
        {
            // Runs of 0x00 and 0xff produce the extreme values of integer fields.
            let start = self.random.draw_index(bytes.len().min(64));
            let end = (start + self.random.choose_item(&[1, 2, 8])).min(bytes.len());
            bytes[start..end].fill(self.random.choose_item(&[0, 1, 0xff, 0xff]));
            message = Message::decode_bounded(&bytes, validator_count).unwrap_or(message);
        }
        let (attacker, target) = (
            self.choose_member(self.byzantine),
            self.choose_member(self.honest),
        );
        self.inject_message(
            attacker,
            ValidatorSet::from_iter([target]),
            Duration::ZERO,
            &message,
        );
    }
}
