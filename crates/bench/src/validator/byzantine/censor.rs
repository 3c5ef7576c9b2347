//! `censor`: as leader, orders none of the victims' lanes. As ingress, ignores half of the payers.
//!
//! Members also ignore the victims' polls and complaints, so that those need every other validator.

use vatrena_consensus::Message;
use vatrena_types::Transaction;

use super::Coalition;
use super::filter::{Disposition, Outbox, Strategy};
use super::wire::ControlMessage;
use crate::identity::parse_account_index;

pub struct LaneCensor;

impl Strategy<ControlMessage> for LaneCensor {
    fn filter_inbound(
        &mut self,
        _peer: usize,
        message: &ControlMessage,
        outbox: &mut Outbox<ControlMessage>,
    ) -> Disposition<ControlMessage> {
        let ControlMessage::Consensus(message) = message else {
            return Disposition::Forward;
        };
        let (name, tip) = match message {
            Message::Announce(tip) | Message::AnnounceEarly(tip) => {
                ("ignored_announcements", Some(tip))
            }
            Message::OwnerPoll(poll) => ("ignored_owner_polls", poll.candidates.first()),
            Message::Complaint(complaint) => {
                ("ignored_complaints", complaint.poll.candidates.first())
            }
            _ => return Disposition::Forward,
        };
        match tip.is_some_and(|tip| outbox.coalition.is_victim(tip.lane.into())) {
            true => Disposition::Discard(name),
            false => Disposition::Forward,
        }
    }
}

/// Serving the other half keeps the validator looking healthy to the clients.
pub fn filter_submission(transaction: Transaction, coalition: &Coalition) -> Option<Transaction> {
    if parse_account_index(&transaction.get_body().payer).is_some_and(|index| index % 2 == 1) {
        return Some(transaction);
    }
    coalition.count_lie("ignored_submissions");
    None
}
