//! The key of the transaction that a message is about: its sender and its ids.
//!
//! | Message | The sender of the transaction is |
//! |---|---|
//! | camt.056 | This bank |
//! | pacs.002, pacs.004, camt.029 | `OrgnlTxRef/DbtrAgt`, or else `InstdAgt` or `Assgne` |
//! | pacs.028 | `OrgnlTxRef/DbtrAgt`, or else this bank. For a return or a refusal, `CdtrAgt` replaces `DbtrAgt` |
//!
//! No ledger state can show which transaction a hub means, since the other candidate may be absent, forgotten or
//! unreadable. So the key follows from the message alone, and a message that leaves a choice is not looked up.

use vatrena_payment_file::{MessageType, Reference};
use vatrena_types::{Day, IdNamespace, RoutingId, Rules, ValidatorIndex};

use super::{Agent, Inquiry, Side};

/// No payment has a business date that is this many days after its block.
const MAX_DATE_LEAD_DAYS: u16 = 3;

/// What a message must state to leave no choice.
pub(super) type MissingField = String;

/// Returns the side of a payment whose bank sends the transactions in `namespace`.
pub(super) fn get_sending_side(namespace: IdNamespace) -> Side {
    match namespace {
        IdNamespace::Payment | IdNamespace::Recall => Side::Debtor,
        _ => Side::Creditor,
    }
}

impl Agent<'_> {
    /// Returns the member that has sent the transaction of `inquiry`.
    pub(super) fn find_sender(self, inquiry: &Inquiry) -> Result<ValidatorIndex, MissingField> {
        let (reference, side) = (&inquiry.reference, get_sending_side(inquiry.namespace));
        match inquiry.message_type {
            MessageType::Recall => Ok(self.member),
            MessageType::StatusRequest if !side.is_quoted(reference) => {
                match self.may_mean_incoming_transaction(inquiry) {
                    true => Err(format!(
                        "the request may be about a transaction of this bank or of another one; quote its sender as {}",
                        side.get_quotation_path()
                    )),
                    false => Ok(self.member),
                }
            }
            _ => (self.find_quoted_member(reference, side))
                .or_else(|| self.find_named_member(&reference.agents.instructing, reference))
                .ok_or_else(|| describe_missing_sender(inquiry, side)),
        }
    }

    /// Returns whether a status request that quotes no sender states that another bank may be the sender.
    fn may_mean_incoming_transaction(self, inquiry: &Inquiry) -> bool {
        let reference = &inquiry.reference;
        let receiving_side = get_sending_side(inquiry.namespace).get_opposite();
        let has_receiver = receiving_side.has_member_name(reference)
            || (receiving_side.get_quoted_ids(reference).iter()).any(|id| self.is_known_id(id));
        let may_be_receiver = has_receiver
            && (self.find_quoted_member(reference, receiving_side))
                .is_none_or(|receiver| receiver == self.member);
        may_be_receiver || self.addresses_other_bank(reference) && !inquiry.has_uuid()
    }

    /// Returns whether the `InstdAgt` of a status request may be another member. It is the other bank of a payment in
    /// either direction. An id that no member has had is a clearing system's.
    pub(super) fn addresses_other_bank(self, reference: &Reference) -> bool {
        reference.counterparty.iter().any(|id| {
            self.is_known_id(id) && self.find_only_owner(id, reference) != Some(self.member)
        })
    }

    fn is_known_id(self, id: &RoutingId) -> bool {
        self.iter_all_owners(id).next().is_some()
    }

    /// Fails if the sender can have used the ids of `inquiry` on several days.
    pub(super) fn check_period(self, inquiry: &Inquiry) -> Result<(), MissingField> {
        let is_unique = inquiry.has_uuid()
            || inquiry.sequence.is_some()
            || !inquiry.reference.dates.is_empty()
            || self
                .genesis
                .find_first_remembered_day(self.now_ms)
                .is_none();
        is_unique.then_some(()).ok_or_else(|| {
            "a bank can use an id again after the id window; quote the date as OrgnlTxRef/IntrBkSttlmDt, or the \
             OrgnlUETR of a payment"
                .to_owned()
        })
    }

    /// Returns the member that `OrgnlTxRef` names on `side`.
    fn find_quoted_member(self, reference: &Reference, side: Side) -> Option<ValidatorIndex> {
        match reference.debtor_member.filter(|_| side == Side::Debtor) {
            Some(name) => self.genesis.find_member(&name),
            None => self.find_named_member(side.get_quoted_ids(reference), reference),
        }
    }

    /// Returns the member that one agent with `ids` is, unless they name none or several.
    fn find_named_member(self, ids: &[RoutingId], reference: &Reference) -> Option<ValidatorIndex> {
        let mut members = (ids.iter()).filter_map(|id| self.find_only_owner(id, reference));
        let member = members.next()?;
        members.all(|other| other == member).then_some(member)
    }

    /// Returns the member that has `id`, if no other one can have had it at the time of the quoted payment.
    pub(super) fn find_only_owner(
        self,
        id: &RoutingId,
        reference: &Reference,
    ) -> Option<ValidatorIndex> {
        let (owner, genesis) = (self.find_agent(id)?, self.genesis);
        let name = genesis.validators[owner].name;
        let first_date = if self.former_ids.iter_owners(id).any(|other| other != name) {
            self.find_first_date(Rules::has_permanent_routing_ids)?
        } else if (genesis.members.iter())
            .any(|profile| profile.name == name && profile.is_agent(id))
        {
            Day::MIN
        } else {
            // The ledger has recorded no move before protocol version 3.
            self.find_first_date(Rules::has_version_3)?
        };
        // A request about a follow-up quotes the date of that, and the agents of its earlier payment.
        let date = (reference.dates.iter().copied().min())
            .filter(|_| reference.original_type == MessageType::CreditTransfer);
        (date.unwrap_or(Day::MIN) >= first_date).then_some(owner)
    }

    /// Returns the first business date that no payment from before the rule `has_rule` can have.
    fn find_first_date(self, has_rule: fn(&Rules) -> bool) -> Option<Day> {
        let epochs = self.genesis.iter_epochs();
        let first_epoch = epochs
            .take_while(|epoch| has_rule(&epoch.get_rules()))
            .last()?;
        Some(first_epoch.get_last_change().map_or(Day::MIN, |change| {
            Day::from_timestamp_ms(change.boundary.timestamp_ms).add_days(MAX_DATE_LEAD_DAYS)
        }))
    }

    /// Iterates over the present owners of `id`, its head office or its branches, and the members that may have had one.
    pub(super) fn iter_all_owners(self, id: &RoutingId) -> impl Iterator<Item = ValidatorIndex> {
        (self.directory.iter_owners(id))
            .chain(self.former_ids.iter_owners(id))
            .filter_map(move |name| self.genesis.find_member(&name))
    }
}

fn describe_missing_sender(inquiry: &Inquiry, side: Side) -> MissingField {
    let (reference, path) = (&inquiry.reference, side.get_quotation_path());
    let mut ids = (side.get_quoted_ids(reference).iter()).chain(&reference.agents.instructing);
    let remedy = match side {
        Side::Debtor if inquiry.message_type != MessageType::StatusRequest => {
            "give it only the member name in FinInstnId/Nm, or add an InstdAgt or Assgne that has never moved"
        }
        Side::Debtor => "give it only the member name in FinInstnId/Nm",
        Side::Creditor => "quote an id that has never moved, or resend the message",
    };
    match (
        reference.debtor_member.filter(|_| side == Side::Debtor),
        ids.next(),
    ) {
        (Some(name), _) => format!("{path} names {name}, which is not a member of the network"),
        (None, Some(id)) => format!(
            "{id} names no single sender, since it is no member's id, may have moved between members, or contradicts another agent; quote {path}, and {remedy}"
        ),
        (None, None) => format!("the sender of the payment is missing; quote it as {path}"),
    }
}
