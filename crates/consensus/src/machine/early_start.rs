//! Round 0 during the wait of a view change (C11). Its echo starts the wait before a vote, so the two waits overlap.
//! Nothing here votes or accepts: C1 runs again at the activation, against the final lock.

use std::collections::BTreeMap;

use vatrena_types::{BlockRef, Digest, ValidatorIndex, ValidatorSet};

use super::Consensus;
use crate::Message;

/// What the validators have told a new leader about their votes in earlier views.
#[derive(Debug, Default)]
pub(super) struct VoteReports {
    highest_votes: BTreeMap<ValidatorIndex, Option<BlockRef>>,
}

impl VoteReports {
    fn get_senders(&self) -> ValidatorSet {
        self.highest_votes.keys().copied().collect()
    }

    /// Returns whether no certificate with a vote of a sender is for a block that outranks `parent`.
    fn are_covered_by(&self, parent: BlockRef) -> bool {
        let mut blocks = self.highest_votes.values().flatten();
        blocks.all(|block| {
            *block == parent || (block.view, block.round) < (parent.view, parent.round)
        })
    }
}

impl Consensus {
    pub(super) fn record_own_vote(&mut self, block: BlockRef) {
        self.highest_vote = self.highest_vote.max(Some(block));
    }

    /// Call at the end of a start-up. By Lemma 5, an earlier process voted below the first votable round.
    pub(super) fn record_forgotten_votes(&mut self) {
        self.record_own_vote(BlockRef {
            view: self.view.number,
            round: self.view.first_votable_round,
            height: self.finality.tip.height,
            hash: Digest::ZERO,
        });
    }

    /// Returns the message that follows the own status on the link to the leader.
    pub(super) fn build_vote_report(&self) -> Option<Message> {
        let is_due = self.view.statuses.contains(self.index)
            && self.view.activated_at.is_none()
            && !self.is_starting();
        is_due.then_some(Message::HighestVote {
            view: self.view.number,
            block: self.highest_vote,
        })
    }

    pub(super) fn handle_vote_report(
        &mut self,
        sender: ValidatorIndex,
        view: u64,
        block: Option<BlockRef>,
    ) {
        if view == self.view.number
            && let Some(leadership) = &mut self.view.leadership
        {
            leadership.vote_reports.highest_votes.insert(sender, block);
        }
    }

    /// Returns whether the view has the statuses that Lemma 5 needs, and still waits for its activation.
    fn awaits_activation(&self) -> bool {
        let view = &self.view;
        view.activated_at.is_none()
            && view.equivocation.is_none()
            && self.recovery.is_none()
            && view.statuses.contains(self.index)
            && view.statuses.len() >= self.settings.quorum
    }

    /// Returns whether the leader's own lock is final already. Every certificate has a correct voter, so
    /// Byzantine validators can hide no higher one if no report names a higher block.
    pub(super) fn may_propose_early(&mut self) -> bool {
        let Some(leadership) = self
            .view
            .leadership
            .as_ref()
            .filter(|_| self.awaits_activation())
        else {
            return false;
        };
        let (reports, deadline) = (
            &leadership.vote_reports,
            self.view.entered_at + self.timeouts.get_new_view_timeout(),
        );
        let senders = reports.get_senders();
        senders.contains(self.index)
            && senders.len() >= self.settings.quorum
            && reports.are_covered_by(self.get_highest_certified_block())
            && (senders.contains_all(&self.peers.get_live()) || self.clock.has_expired(deadline))
    }

    /// Echoes a round 0 that would be acceptable if the view were active with the present lock.
    pub(super) fn echo_early_proposal(&mut self) {
        if self.awaits_activation()
            && !self.has_epoch_ended()
            && self
                .view
                .rounds
                .get(&0)
                .is_some_and(|state| !state.votes.has_echoed())
            && let Some((header, _)) = self.find_acceptable_proposal()
            && header.round == 0
        {
            self.log_header(&header);
            self.publish_echo(0, None);
        }
    }
}
