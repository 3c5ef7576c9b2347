//! Which banks can be the sender and the receiver of the transaction that a message quotes.
//!
//! A routing id stands for every member that has had it, since a message does not show when its transaction was sent.

use vatrena_payment_file::Reference;
use vatrena_types::{IdNamespace, RoutingId, ValidatorIndex, ValidatorSet};

use super::Agent;
use super::inquiry::is_sent_by_debtor;

/// The pairs of banks that include this one, and agree with the agents of a message.
///
/// There is none if those contradict each other, as in an invalid payment or after a move that the ledger has not
/// recorded. Then only the agents that a payment has signed can confirm it.
#[derive(Debug, Clone, Copy)]
pub(super) struct Routes {
    pub senders: ValidatorSet,
    /// Whether this bank can have sent the transaction to another one.
    pub may_be_outgoing: bool,
    /// Whether `OrgnlTxRef` has an agent. If not, the transaction is taken to be this bank's own.
    pub is_quoted: bool,
    /// Whether this bank can be the sender if it has had the sender's ids, which no member has now. Before protocol
    /// version 3, the ledger records no such owner.
    pub may_be_unrecorded_sender: bool,
}

impl Routes {
    pub fn has_other_sender(&self, member: ValidatorIndex) -> bool {
        self.senders.iter().any(|sender| sender != member)
    }
}

impl Agent<'_> {
    pub(super) fn find_routes(self, reference: &Reference, namespace: IdNamespace) -> Routes {
        let (agents, own) = (&reference.agents, self.member);
        let is_quoted = !agents.debtor.is_empty()
            || !agents.creditor.is_empty()
            || reference.debtor_member.is_some();
        if !is_quoted {
            return Routes {
                senders: ValidatorSet::from_iter([own]),
                may_be_outgoing: true,
                is_quoted,
                may_be_unrecorded_sender: false,
            };
        }
        let debtors =
            match (reference.debtor_member).and_then(|name| self.genesis.find_member(&name)) {
                Some(member) => ValidatorSet::from_iter([member]),
                None => self.find_named_members(&agents.debtor),
            };
        let creditors = self.find_named_members(&agents.creditor);
        let (senders, receivers, sender_ids) = match is_sent_by_debtor(namespace) {
            true => (debtors, creditors, &agents.debtor),
            false => (creditors, debtors, &agents.creditor),
        };
        // `InstdAgt` is the other bank in either direction, unless the message is addressed to this bank's gateway.
        let other_ids = (reference.counterparty.iter())
            .filter(|id| self.iter_all_owners(id).all(|owner| owner != own));
        let other_banks = self.find_named_members(other_ids);
        let is_route = |sender, receiver| senders.contains(sender) && receivers.contains(receiver);
        let may_be_outgoing = other_banks
            .iter()
            .any(|other| other != own && is_route(own, other));
        let incoming_senders = other_banks.iter().filter(|&other| is_route(other, own));
        Routes {
            senders: incoming_senders
                .chain(may_be_outgoing.then_some(own))
                .collect(),
            may_be_outgoing,
            is_quoted,
            may_be_unrecorded_sender: !sender_ids.is_empty()
                && sender_ids.iter().all(|id| self.find_agent(id).is_none())
                && other_banks.iter().any(|other| receivers.contains(other)),
        }
    }

    /// Returns the members that can be the agent with `ids`. If no member is known to have had one, that is all of them.
    fn find_named_members<'a>(self, ids: impl IntoIterator<Item = &'a RoutingId>) -> ValidatorSet {
        let owners =
            ValidatorSet::from_iter(ids.into_iter().flat_map(|id| self.iter_all_owners(id)));
        match owners.is_empty() {
            true => (0..self.genesis.validators.len())
                .map(ValidatorIndex::from_usize)
                .collect(),
            false => owners,
        }
    }

    /// Iterates over the present owners of `id`, its head office or its branches, and the members that may have had one.
    pub(super) fn iter_all_owners(self, id: &RoutingId) -> impl Iterator<Item = ValidatorIndex> {
        let present_owners = self.directory.members.iter().filter(move |profile| {
            (profile.routing_ids.iter()).any(|own| own.covers_agent(id) || id.covers_agent(own))
        });
        (present_owners.map(|profile| profile.name))
            .chain(self.former_ids.iter_owners(id))
            .filter_map(move |name| self.genesis.find_member(&name))
    }
}
