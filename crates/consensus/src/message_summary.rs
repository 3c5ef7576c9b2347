//! What safety needs of a peer's messages that a validator could not keep (E8 of `docs/epochs.md`).

use std::sync::Arc;

use crate::{BlameCertificate, Message, SignedProposal, VoteCertificate};

/// The highest blame certificate, lock and echo of one peer. Nothing is verified, so a peer can falsify only its own.
#[derive(Debug, Default)]
pub struct MessageSummary {
    blames: Option<Arc<BlameCertificate>>,
    lock: Option<VoteCertificate>,
    echoed_proposal: Option<SignedProposal>,
}

impl MessageSummary {
    pub fn add_message(&mut self, message: Message) {
        match message {
            Message::BlameCertificate(blames) => {
                self.blames
                    .take_if(|known| known.statement.view < blames.statement.view);
                self.blames.get_or_insert(blames);
            }
            Message::Lock(lock)
            | Message::Status {
                lock: Some(lock), ..
            } if lock.supersedes(self.lock.as_ref()) => {
                self.lock = Some(lock);
            }
            Message::Echo { proposal, .. } => {
                self.echoed_proposal
                    .take_if(|known| known.block < proposal.block);
                self.echoed_proposal.get_or_insert(proposal);
            }
            _ => {}
        }
    }

    /// The blames come first, because they select the view of the others.
    pub fn into_messages(self) -> impl Iterator<Item = Message> {
        [
            self.blames.map(Message::BlameCertificate),
            self.lock.map(Message::Lock),
            self.echoed_proposal.map(Message::FarProposal),
        ]
        .into_iter()
        .flatten()
    }
}
