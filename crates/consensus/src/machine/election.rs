//! The choice of the next leader, and the blames that name it (C9). No safety property depends on this
//! module: it only decides which view the blames skip to.

use std::{collections::BTreeMap, time::Duration};

use vatrena_types::{Signature, SignatureCollector, Ticket, ValidatorIndex, ValidatorSet};

use super::{Consensus, Verdict};
use crate::{Blame, Message, Phase, Violation, peers::Work};

/// Tickets are sent this many terms ahead, so that a term that fails at once does not wait for them.
const TICKET_TERM_COUNT: u64 = 2;

#[derive(Debug)]
struct Candidate {
    ticket: Ticket,
    value: u64,
    /// Whether any validator has nominated the ticket. Only then has it been verified.
    is_nominated: bool,
}

/// The tickets and the blames that select the leader of one term.
#[derive(Debug, Default)]
pub(super) struct Election {
    candidates: BTreeMap<ValidatorIndex, Candidate>,
    ticket_senders: ValidatorSet,
    own_ticket_sent_at: Option<Duration>,
    /// By the view that they end.
    blames: BTreeMap<u64, SignatureCollector<Blame>>,
    blamers: ValidatorSet,
    /// Since when a quorum that includes this validator has blamed, without agreeing on a successor.
    split_since: Option<Duration>,
    /// By nominee, the own nomination and blame.
    own_messages: BTreeMap<ValidatorIndex, [Message; 2]>,
}

impl Consensus {
    pub(super) fn get_next_term(&self) -> u64 {
        self.committee.get_term(self.view.number) + 1
    }

    fn get_next_election(&mut self) -> &mut Election {
        self.elections.entry(self.get_next_term()).or_default()
    }

    fn build_candidate(
        &self,
        term: u64,
        owner: ValidatorIndex,
        ticket: Ticket,
    ) -> Result<Candidate, Violation> {
        let value = self
            .committee
            .compute_ticket_value(&ticket)
            .ok_or(Violation::Ticket)?;
        Ok(Candidate {
            ticket,
            value: self
                .settings
                .rig_ticket(&self.committee, term, owner)
                .unwrap_or(value),
            is_nominated: false,
        })
    }

    pub(super) fn handle_ticket(
        &mut self,
        sender: ValidatorIndex,
        term: u64,
        ticket: Ticket,
    ) -> Verdict {
        let next_term = self.get_next_term();
        if (next_term..next_term + TICKET_TERM_COUNT).contains(&term)
            && self
                .elections
                .entry(term)
                .or_default()
                .ticket_senders
                .insert(sender)
        {
            let candidate = self.build_candidate(term, sender, ticket)?;
            let election = self.elections.entry(term).or_default();
            election.candidates.entry(sender).or_insert(candidate);
            // The heartbeat that ends its sender's start-up may follow.
            if sender != self.index {
                self.peers.record_phase(sender, Phase::Voting);
            }
        }
        Ok(())
    }

    /// Makes `owner` eligible in a split election, so that all agree on the lowest ticket.
    pub(super) fn handle_nomination(
        &mut self,
        sender: ValidatorIndex,
        term: u64,
        owner: ValidatorIndex,
        ticket: Ticket,
    ) -> Verdict {
        if term != self.get_next_term() {
            return Ok(());
        }
        if let Some(&evidence) = self.evidence.get(&owner)
            && self.admit_work(sender, Work::Evidence)
        {
            self.send_message(sender, Message::Equivocation(Box::new(evidence)));
        }
        self.nominate_ticket(owner, ticket)
    }

    fn nominate_ticket(&mut self, owner: ValidatorIndex, ticket: Ticket) -> Verdict {
        let known = self.get_next_election().candidates.get(&owner);
        if known.is_some_and(|candidate| candidate.is_nominated) {
            return Ok(());
        }
        let term = self.get_next_term();
        if !self.committee.verify_ticket(owner, term, &ticket) {
            return Err(Violation::Ticket);
        }
        let candidate = Candidate {
            is_nominated: true,
            ..self.build_candidate(term, owner, ticket)?
        };
        self.get_next_election().candidates.insert(owner, candidate);
        Ok(())
    }

    /// Counts a blame that leads to a view of the next term. A correct sender is in no later term, since
    /// its blame certificate would have arrived first.
    pub(super) fn handle_blame(&mut self, sender: ValidatorIndex, view: u64, signature: Signature) {
        let term = self.get_next_term();
        if self.committee.get_term(view) != term {
            return;
        }
        self.view.has_leader_blamed |=
            self.view.has_leader_entered && sender == self.view.leader && sender != self.index;
        let election = self.elections.entry(term).or_default();
        election.blamers.insert(sender);
        if election.blamers.len() >= self.settings.quorum && election.blamers.contains(self.index) {
            election.split_since.get_or_insert(self.clock.now);
        }
        let collector = election
            .blames
            .entry(view)
            .or_insert_with(|| SignatureCollector::new(Blame { view }));
        let collection = collector.collect_signature(&self.committee, sender, signature);
        if let Some(certificate) = self.finish_collection(collection, Violation::Blame) {
            self.local_messages
                .push_back(Message::BlameCertificate(certificate));
        }
    }

    /// Call it on entering a view. The blames of an earlier view of this term still count, but the own ones are
    /// sent again only for a new reason, since peers take a leader's for its resignation.
    pub(super) fn prune_elections(&mut self) {
        let term = self.get_next_term();
        self.elections = self.elections.split_off(&term);
        if let Some(election) = self.elections.get_mut(&term)
            && self.committee.has_version_3()
        {
            election.own_messages.clear();
        }
    }

    /// Before version 3, that includes a blame which the leader has sent in an earlier view of this term.
    pub(super) fn has_leader_resigned(&self) -> bool {
        if self.committee.has_version_3() {
            return self.view.has_leader_blamed;
        }
        self.elections
            .get(&self.get_next_term())
            .is_some_and(|election| election.blamers.contains(self.view.leader))
    }

    /// Sends the own tickets. Once this validator wants the term to end, it also blames, and does so again
    /// whenever its choice of a successor changes.
    pub(super) fn advance_election(&mut self) {
        if self.is_starting() {
            return;
        }
        self.send_tickets();
        let needs_leader = self.view.blame_reason.is_some()
            || (!self.view.has_leader && self.peers.has_live_quorum());
        // A recovering validator does not know which peers are live.
        if needs_leader
            && self.recovery.is_none()
            && self.has_enough_tickets()
            && let Some((owner, ticket)) = self.find_successor()
            && !self.get_next_election().own_messages.contains_key(&owner)
        {
            self.send_blame(owner, ticket);
        }
    }

    fn send_tickets(&mut self) {
        let next_term = self.get_next_term();
        for term in next_term..next_term + TICKET_TERM_COUNT {
            let election = self.elections.entry(term).or_default();
            if election.own_ticket_sent_at.is_none() {
                election.own_ticket_sent_at = Some(self.clock.now);
                let ticket = self.signer.draw_ticket(term);
                self.publish_message(Message::Ticket { term, ticket });
            }
        }
    }

    /// Byzantine validators can use any blame, so none is signed before the correct tickets have arrived.
    fn has_enough_tickets(&mut self) -> bool {
        let Election {
            ticket_senders,
            own_ticket_sent_at,
            ..
        } = *self.get_next_election();
        ticket_senders.contains(self.index)
            && (ticket_senders.contains_all(&self.peers.get_live_or_starting())
                || own_ticket_sent_at
                    .is_some_and(|time| self.has_timed_out(time, 2 * self.settings.delta)))
    }

    /// Returns the lowest eligible ticket. Equivocators and the present leader rank last.
    ///
    /// Every validator nominates itself if its ticket is the lowest, even one that does not vote. So nominations
    /// count only once the correct validators have had the time to agree without them.
    fn find_successor(&mut self) -> Option<(ValidatorIndex, Ticket)> {
        let split_since = self.get_next_election().split_since;
        let is_split =
            split_since.is_some_and(|time| self.clock.has_expired(time + 2 * self.timeouts.hop));
        let participants = self.peers.get_participants();
        let leader = self.view.has_leader.then_some(self.view.leader);
        let candidates = self.elections.get(&self.get_next_term())?.candidates.iter();
        candidates
            .filter(|&(&owner, candidate)| {
                (is_split && candidate.is_nominated)
                    || owner == self.index
                    || participants.contains(owner)
            })
            .min_by_key(|&(owner, candidate)| {
                (
                    self.evidence.contains_key(owner),
                    leader == Some(*owner),
                    candidate.value,
                )
            })
            .map(|(&owner, candidate)| (owner, candidate.ticket))
    }

    /// Blames every view before the one that `owner` leads in the next term, if its ticket is valid.
    fn send_blame(&mut self, owner: ValidatorIndex, ticket: Ticket) {
        if let Err(violation) = self.nominate_ticket(owner, ticket) {
            self.get_next_election().candidates.remove(&owner);
            self.mute_peer(owner, violation);
            return self.clock.schedule_tick(self.clock.now);
        }
        let term = self.get_next_term();
        let view = self.committee.find_led_view(term, owner) - 1;
        let signature = self.signer.sign_statement(&Blame { view });
        let messages = [
            Message::Nomination {
                term,
                owner,
                ticket,
            },
            Message::Blame { view, signature },
        ];
        self.get_next_election()
            .own_messages
            .insert(owner, messages.clone());
        for message in messages {
            self.publish_message(message);
        }
    }

    /// Returns the own tickets, nominations and blames.
    pub(super) fn list_election_messages(&self) -> Vec<Message> {
        let mut messages = Vec::new();
        for (&term, election) in &self.elections {
            if election.own_ticket_sent_at.is_some()
                && let Some(&Candidate { ticket, .. }) = election.candidates.get(&self.index)
            {
                messages.push(Message::Ticket { term, ticket });
            }
            messages.extend(election.own_messages.values().flatten().cloned());
        }
        messages
    }
}
