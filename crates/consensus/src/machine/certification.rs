//! Turning votes and commit votes into certificates (C3, C4).
//!
//! Every validator collects the votes that reach it; only the leader broadcasts the result.

use std::sync::Arc;

use vatrena_types::{
    BlockRef, Certificate, CommitVote, Signature, SignatureCollector, Statement, ValidatorIndex,
    Vote,
};

use super::{Consensus, voting::Round};
use crate::{Message, Violation};

impl Consensus {
    pub(super) fn handle_vote(
        &mut self,
        sender: ValidatorIndex,
        block: BlockRef,
        signature: Signature,
    ) {
        if Some(block) > self.view.certified
            && let Some(certificate) =
                self.collect_signature(sender, block, signature, |round| &mut round.votes)
        {
            self.adapt_vote_setting(block.round);
            self.distribute_certificate(Message::QuorumCertificate(certificate));
        }
    }

    pub(super) fn handle_commit_vote(
        &mut self,
        sender: ValidatorIndex,
        block: BlockRef,
        signature: Signature,
    ) {
        if let Some(certificate) =
            self.collect_signature(sender, block, signature, |round| &mut round.commit_votes)
        {
            self.distribute_certificate(Message::CommitCertificate(certificate));
        }
    }

    fn collect_signature<T: Statement + Clone>(
        &mut self,
        sender: ValidatorIndex,
        block: BlockRef,
        signature: Signature,
        get_collector: fn(&mut Round) -> &mut SignatureCollector<T>,
    ) -> Option<Arc<Certificate<T>>> {
        let round = self
            .view
            .rounds
            .get_mut(&block.round)
            .filter(|round| round.proposal.block == block)?;
        let collector = get_collector(round);
        let certificate = collector.add_signature(&self.committee, sender, signature)?;
        // The senders that the certificate omits sent invalid signatures, each of which makes a
        // batch verification fail.
        let mut offenders = collector.get_senders();
        for (signer, _) in &certificate.signatures {
            offenders.remove(*signer);
        }
        for offender in offenders.iter() {
            self.mute_peer(offender, Violation::Vote);
        }
        Some(Arc::new(certificate))
    }

    fn distribute_certificate(&mut self, message: Message) {
        if self.view.leader == self.index {
            self.publish_message(message);
        } else {
            self.send_message(self.index, message);
        }
    }

    /// Spreads a new certificate of the current view that did not come from the leader. Where votes
    /// are broadcast, liars can complete one for a single validator, which then withholds the vote
    /// that the others need, or for the leader, which then never assembles it.
    pub(super) fn share_certificate(
        &mut self,
        sender: ValidatorIndex,
        block: BlockRef,
        last_signed: Option<BlockRef>,
        message: Message,
    ) {
        if block.view != self.view.number || sender == self.view.leader {
            return;
        }
        if self.view.leader == self.index {
            self.broadcast_message(message);
        } else if last_signed < Some(block) {
            self.send_message(self.view.leader, message);
        }
    }

    pub(super) fn send_vote(&mut self, block: BlockRef) {
        self.route_vote(
            self.build_vote(block),
            self.settings.vote_routing.broadcasts_votes(),
        );
    }

    pub(super) fn send_commit_vote(&mut self, block: BlockRef) {
        self.route_vote(
            self.build_commit_vote(block),
            self.settings.vote_routing.broadcasts_commit_votes(),
        );
    }

    fn route_vote(&mut self, message: Message, is_broadcast: bool) {
        if is_broadcast {
            self.publish_message(message);
        } else {
            self.send_message(self.view.leader, message);
        }
    }

    pub(super) fn build_vote(&self, block: BlockRef) -> Message {
        Message::Vote {
            block,
            signature: self.signer.sign_statement(&Vote(block)),
        }
    }

    pub(super) fn build_commit_vote(&self, block: BlockRef) -> Message {
        Message::CommitVote {
            block,
            signature: self.signer.sign_statement(&CommitVote(block)),
        }
    }
}
