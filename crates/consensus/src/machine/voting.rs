//! Echoes, fast votes and votes (C2). They go to everyone, and everyone assembles the certificates.

use std::sync::Arc;

use vatrena_types::{
    BlockRef, Certificate, Signature, SignatureCollector, Statement, ValidatorIndex, Vote,
    VoteSetting,
};

use super::{Consensus, Verdict, acceptance::Acceptance};
use crate::{
    BarrierToken, FastVote, Message, SignedProposal, Violation, VoteCertificate, config::Settings,
};

/// The votes for the recorded proposal of one round.
#[derive(Debug)]
pub(super) struct RoundVotes {
    fast: SignatureCollector<FastVote>,
    ordinary: SignatureCollector<Vote>,
    /// The barrier after the own echo, once that is sent.
    echo_barrier: Option<BarrierToken>,
    own_fast_vote: Option<Signature>,
    own_vote: Option<Signature>,
}

impl RoundVotes {
    pub fn new(block: BlockRef, settings: &Settings) -> Self {
        Self {
            fast: SignatureCollector::with_threshold(FastVote(block), settings.fast_quorum),
            ordinary: SignatureCollector::new(Vote(block)),
            echo_barrier: None,
            own_fast_vote: None,
            own_vote: None,
        }
    }

    pub fn has_echoed(&self) -> bool {
        self.echo_barrier.is_some()
    }
}

impl Consensus {
    pub(super) fn handle_echo(
        &mut self,
        sender: ValidatorIndex,
        proposal: SignedProposal,
        fast_vote: Option<Signature>,
    ) -> Verdict {
        let block = proposal.block;
        if self.record_proposal(sender, proposal)?
            && let Some(state) = self.view.rounds.get_mut(&block.round)
            && state.echoes.insert(sender)
            && state.received.is_none()
        {
            self.fetch_echoed_header(sender, block);
        }
        if let Some(signature) = fast_vote
            && let Some(certificate) =
                self.collect_vote(sender, block, signature, |votes| &mut votes.fast)
        {
            self.handle_lock(self.index, VoteCertificate::Fast(certificate))?;
        }
        Ok(())
    }

    pub(super) fn handle_vote(
        &mut self,
        sender: ValidatorIndex,
        block: BlockRef,
        signature: Signature,
    ) -> Verdict {
        match self.collect_vote(sender, block, signature, |votes| &mut votes.ordinary) {
            Some(certificate) => {
                self.handle_lock(self.index, VoteCertificate::Ordinary(certificate))
            }
            None => Ok(()),
        }
    }

    fn collect_vote<T: Statement + Clone>(
        &mut self,
        sender: ValidatorIndex,
        block: BlockRef,
        signature: Signature,
        get_collector: fn(&mut RoundVotes) -> &mut SignatureCollector<T>,
    ) -> Option<Arc<Certificate<T>>> {
        if block.round < self.view.get_uncertified_round() {
            return None;
        }
        let state = (self.view.rounds.get_mut(&block.round))
            .filter(|state| state.proposal.block == block)?;
        let collection =
            get_collector(&mut state.votes).collect_signature(&self.committee, sender, signature);
        self.finish_collection(collection, Violation::Vote)
    }

    /// Records the acceptance of `round`, and echoes it unless a fast vote is about to carry the echo.
    pub(super) fn start_voting(&mut self, round: u64, acceptance: Acceptance) {
        let is_parent_ready = round.checked_sub(1).is_none_or(|parent_round| {
            parent_round < self.view.get_uncertified_round()
                || (self.view.rounds.get(&parent_round)).is_some_and(|parent| {
                    parent.votes.own_fast_vote.is_some() || parent.votes.echo_barrier.is_none()
                })
        });
        let Some(state) = self.view.rounds.get_mut(&round) else {
            return;
        };
        state.acceptance = Some(acceptance);
        if !state.votes.has_echoed()
            && (acceptance.setting == VoteSetting::Narrow || !is_parent_ready)
        {
            self.publish_echo(round, None);
        }
    }

    /// Sends the echo of `round`, which doubles as a heartbeat, and returns the barrier after it.
    pub(super) fn publish_echo(
        &mut self,
        round: u64,
        fast_vote: Option<Signature>,
    ) -> BarrierToken {
        let barrier = self.clock.request_barrier();
        if let Some(state) = self.view.rounds.get_mut(&round) {
            state.votes.echo_barrier.get_or_insert(barrier);
            state.votes.own_fast_vote = fast_vote;
            let message = Message::Echo {
                proposal: state.proposal,
                finalized_height: self.finality.tip.height,
                fast_vote,
            };
            self.publish_message(message);
            self.postpone_heartbeat();
        }
        barrier
    }

    /// Returns the lowest uncertified block above `last_signed`, if it is accepted and synced, and
    /// its parent is confirmed or is `endorsed_parent`.
    fn find_next_block(
        &self,
        last_signed: Option<BlockRef>,
        endorsed_parent: Option<BlockRef>,
    ) -> Option<(BlockRef, Acceptance)> {
        let round = self.view.get_round_after(last_signed);
        let state = self.view.rounds.get(&round)?;
        let acceptance = state.acceptance?;
        let is_in_order = round == 0
            || [endorsed_parent, self.view.confirmed]
                .iter()
                .flatten()
                .any(|block| block.hash == acceptance.parent);
        let is_ready = is_in_order
            && self.may_sign_blocks()
            && round >= self.view.first_votable_round
            && self.wal.is_synced(acceptance.header_sync);
        is_ready.then_some((state.proposal.block, acceptance))
    }

    /// C2: fast-votes for the next block of the wide setting. The one after it waits for a barrier,
    /// so that a validator that stalls before the write holds one such vote at most.
    pub(super) fn cast_fast_vote(&mut self) {
        let last = self.view.last_fast_voted;
        let endorsed_parent = last.filter(|(_, barrier)| self.clock.has_barrier_passed(*barrier));
        let get_block = |(block, _)| block;
        if let Some((block, acceptance)) =
            self.find_next_block(last.map(get_block), endorsed_parent.map(get_block))
            && acceptance.setting == VoteSetting::Wide
        {
            let signature = self.signer.sign_statement(&FastVote(block));
            let barrier = self.publish_echo(block.round, Some(signature));
            self.view.last_fast_voted = Some((block, barrier));
            self.record_own_vote(block);
        }
    }

    /// C2: votes, in round order, for the blocks whose wait has revealed no rival.
    pub(super) fn cast_votes(&mut self) {
        while let Some((block, acceptance)) =
            self.find_next_block(self.view.last_voted, self.view.last_voted)
            // One late probe must not stop a network in which every certificate needs this vote.
            && (self.timely_at).is_some_and(|time| self.clock.now < time + self.settings.long_stall)
            && let Some(state) = self.view.rounds.get_mut(&block.round)
            && let Some(barrier) = state.votes.echo_barrier
            && (self.clock).has_waited(barrier, self.settings.get_vote_wait(acceptance.setting))
        {
            let signature = self.signer.sign_statement(&Vote(block));
            state.votes.own_vote = Some(signature);
            self.view.last_voted = Some(block);
            self.record_own_vote(block);
            self.publish_message(Message::Vote { block, signature });
        }
    }

    /// Repeats the own echoes and votes of the unfinalized rounds to a reconnected peer.
    pub(super) fn resend_votes(&mut self, peer: ValidatorIndex) {
        let mut messages = Vec::new();
        for state in self.view.rounds.values() {
            let block = state.proposal.block;
            messages.extend(state.votes.echo_barrier.map(|_| Message::Echo {
                proposal: state.proposal,
                finalized_height: self.finality.tip.height,
                fast_vote: state.votes.own_fast_vote,
            }));
            messages
                .extend((state.votes.own_vote).map(|signature| Message::Vote { block, signature }));
        }
        for message in messages {
            self.send_message(peer, message);
        }
    }
}
