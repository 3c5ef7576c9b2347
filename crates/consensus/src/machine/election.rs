//! The lottery that selects the next leader (C9). No safety property depends on this module: it only
//! decides which view the validators' blames skip to.

use std::{collections::BTreeMap, time::Duration};

use vatrena_types::{Ticket, ValidatorIndex, ValidatorSet};

use super::{Consensus, Verdict};
use crate::{Message, Phase, Violation};

#[derive(Debug)]
struct Entry {
    ticket: Ticket,
    value: u64,
    is_verified: bool,
}

/// The tickets of an election view.
#[derive(Debug, Default)]
pub(super) struct Election {
    entries: BTreeMap<ValidatorIndex, Entry>,
    senders: ValidatorSet,
}

impl Consensus {
    pub(super) fn handle_ticket(
        &mut self,
        sender: ValidatorIndex,
        view: u64,
        ticket: Ticket,
    ) -> Verdict {
        if let Some(election) = (self.view.election.as_mut()).filter(|_| view == self.view.number)
            && election.senders.insert(sender)
        {
            let value = (self.committee.compute_ticket_value(&ticket)).ok_or(Violation::Ticket)?;
            let entry = Entry {
                ticket,
                value: (self.settings.rig_ticket(&self.committee, view, sender)).unwrap_or(value),
                is_verified: sender == self.index,
            };
            election.entries.insert(sender, entry);
            // The heartbeat that ends its sender's start-up may follow.
            if sender != self.index {
                self.peers.record_phase(sender, Phase::Voting);
            }
        }
        Ok(())
    }

    pub(super) fn build_ticket(&self) -> Option<Message> {
        let ticket = self
            .view
            .election
            .as_ref()?
            .entries
            .get(&self.index)?
            .ticket;
        let view = self.view.number;
        Some(Message::Ticket { view, ticket })
    }

    /// Returns whether the leader is likely to fail, so that it wins only without other candidates.
    fn is_unfit_to_lead(&self, validator: ValidatorIndex) -> bool {
        // Validators can disagree on these two for good, so they do not count after a failed election.
        self.last_leader.is_some_and(|last_leader| {
            validator == last_leader
                || (validator != self.index && self.peers.is_passive(validator))
        }) || self.peers.equivocators.contains(validator)
    }

    /// Draws the own ticket, and then votes for the view of the live validator with the lowest one. If
    /// that changes, it votes again, so that a late ticket does not split the votes for good.
    pub(super) fn advance_election(&mut self) {
        let Some(election) = (self.view.election.as_ref()).filter(|_| !self.is_starting()) else {
            return;
        };
        let (view, senders) = (self.view.number, election.senders);
        if !senders.contains(self.index) {
            let ticket = self.signer.draw_ticket(view);
            return self.publish_message(Message::Ticket { view, ticket });
        }
        // Byzantine validators can use any vote, so none is cast before the honest tickets are in.
        let missing_peers = self.peers.get_live_or_starting().subtract(&senders);
        let round_trip = self.peers.find_longest_round_trip(missing_peers);
        let timeout = self.timeouts.get_ticket_timeout(round_trip);
        if self.recovery.is_some()
            || senders.len() < self.settings.quorum
            || !(missing_peers.is_empty() || self.has_timed_out(self.view.entered_at, timeout))
        {
            return;
        }
        if let Some(winner) = self.find_winner() {
            let term = self.committee.get_term(view);
            self.sign_blame(self.committee.find_led_view(term, winner) - 1);
        }
    }

    /// Returns when the election of the current term must have ended.
    pub(super) fn get_election_deadline(&self) -> Duration {
        let round_trip = self.peers.get_longest_round_trip();
        let timeout = self.timeouts.get_election_timeout(round_trip);
        self.get_deadline(self.view.term_entered_at, timeout)
    }

    /// Verifies at most one ticket.
    fn find_winner(&mut self) -> Option<ValidatorIndex> {
        let live = self.peers.get_live();
        let (&winner, _) = (self.view.election.as_ref()?.entries.iter())
            .filter(|(validator, _)| **validator == self.index || live.contains(**validator))
            .min_by_key(|(validator, entry)| (self.is_unfit_to_lead(**validator), entry.value))?;
        let entries = &mut self.view.election.as_mut()?.entries;
        let entry = entries.get_mut(&winner)?;
        entry.is_verified = entry.is_verified
            || (self.committee).verify_ticket(winner, self.view.number, &entry.ticket);
        if !entry.is_verified {
            entries.remove(&winner);
            self.mute_peer(winner, Violation::Ticket);
            self.clock.schedule_tick(self.clock.now);
            return None;
        }
        Some(winner)
    }
}
