//! Echoes, fast votes and votes (C2, L2 to L4). They go to everyone, and everyone assembles the certificates.

use std::sync::Arc;

use vatrena_types::{
    BlockRef, Certificate, Signature, SignatureCollector, Statement, ValidatorIndex, ValidatorSet,
    Vote, VoteSetting,
};

use super::{Consensus, Verdict, acceptance::Acceptance};
use crate::{
    BarrierToken, FastVote, Message, SignedFastVote, SignedProposal, Violation, VoteCertificate,
    VoterSetVote,
    config::{RemovedRule, Settings},
    get_fast_threshold,
};

/// The votes for the recorded proposal of one round.
#[derive(Debug)]
pub(super) struct RoundVotes {
    fast: SignatureCollector<FastVote>,
    /// An echo can overtake the header that names the voter set, so each validator may vote under any one set.
    by_voter_set: Vec<SignatureCollector<VoterSetVote>>,
    ordinary: SignatureCollector<Vote>,
    /// The barrier after the own echo, once that is sent.
    echo_barrier: Option<BarrierToken>,
    own_fast_vote: Option<SignedFastVote>,
    own_vote: Option<Signature>,
}

impl RoundVotes {
    pub fn new(block: BlockRef, settings: &Settings) -> Self {
        Self {
            fast: SignatureCollector::with_threshold(FastVote(block), settings.fast_quorum),
            by_voter_set: Vec::new(),
            ordinary: SignatureCollector::new(Vote(block)),
            echo_barrier: None,
            own_fast_vote: None,
            own_vote: None,
        }
    }

    pub fn has_echoed(&self) -> bool {
        self.echo_barrier.is_some()
    }

    /// Returns the validators that have sent a fast vote under `voter_set`, valid or not.
    pub fn get_fast_voters(&self, voter_set: Option<ValidatorSet>) -> ValidatorSet {
        let Some(members) = voter_set else {
            return self.fast.get_senders();
        };
        (self.by_voter_set.iter())
            .find(|collector| collector.get_statement().members == members)
            .map_or_else(ValidatorSet::default, SignatureCollector::get_senders)
    }

    /// Returns `None` if `sender` has already voted under any voter set.
    fn select_collector(
        &mut self,
        sender: ValidatorIndex,
        vote: VoterSetVote,
        threshold: usize,
    ) -> Option<&mut SignatureCollector<VoterSetVote>> {
        let collectors = &mut self.by_voter_set;
        if (collectors.iter()).any(|collector| collector.get_senders().contains(sender)) {
            return None;
        }
        let index = (collectors.iter())
            .position(|collector| *collector.get_statement() == vote)
            .unwrap_or_else(|| {
                collectors.push(SignatureCollector::with_threshold(vote, threshold));
                collectors.len() - 1
            });
        collectors.get_mut(index)
    }
}

/// A block that this validator has fast-voted for.
#[derive(Debug, Clone, Copy)]
pub(super) struct OwnFastVote {
    block: BlockRef,
    setting: VoteSetting,
    /// The one after the vote.
    barrier: BarrierToken,
}

impl Consensus {
    pub(super) fn handle_echo(
        &mut self,
        sender: ValidatorIndex,
        proposal: SignedProposal,
        fast_vote: Option<SignedFastVote>,
    ) -> Verdict {
        let block = proposal.block;
        if self.record_proposal(sender, proposal)?
            && let Some(state) = self.view.rounds.get_mut(&block.round)
        {
            let needs_header = state.echoes.insert(sender) && state.received.is_none();
            if let Some(leadership) = &mut self.view.leadership {
                let has_quorum = state.echoes.len() >= self.settings.quorum;
                (leadership.voter_monitor).record_echo(
                    sender,
                    block.round,
                    fast_vote.is_some(),
                    has_quorum,
                    self.clock.now,
                );
            }
            if needs_header {
                self.fetch_echoed_header(sender, block);
            }
        }
        fast_vote.map_or(Ok(()), |vote| self.handle_fast_vote(sender, block, vote))
    }

    fn handle_fast_vote(
        &mut self,
        sender: ValidatorIndex,
        block: BlockRef,
        vote: SignedFastVote,
    ) -> Verdict {
        let certificate = match vote.voter_set {
            None => self
                .collect_vote(sender, block, vote.signature, |votes| Some(&mut votes.fast))
                .map(VoteCertificate::Fast),
            Some(members)
                if members.contains(sender) && self.committee.is_valid_voter_set(members) =>
            {
                let threshold = get_fast_threshold(&self.committee, members.len());
                self.collect_vote(sender, block, vote.signature, |votes| {
                    votes.select_collector(sender, VoterSetVote { block, members }, threshold)
                })
                .map(VoteCertificate::VoterSet)
            }
            Some(_) => return Err(Violation::Vote),
        };
        certificate.map_or(Ok(()), |certificate| {
            self.handle_lock(self.index, certificate)
        })
    }

    pub(super) fn handle_vote(
        &mut self,
        sender: ValidatorIndex,
        block: BlockRef,
        signature: Signature,
    ) -> Verdict {
        match self.collect_vote(sender, block, signature, |votes| Some(&mut votes.ordinary)) {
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
        get_collector: impl FnOnce(&mut RoundVotes) -> Option<&mut SignatureCollector<T>>,
    ) -> Option<Arc<Certificate<T>>> {
        if block.round < self.view.get_uncertified_round() {
            return None;
        }
        let state = (self.view.rounds.get_mut(&block.round))
            .filter(|state| state.proposal.block == block)?;
        let collection =
            get_collector(&mut state.votes)?.collect_signature(&self.committee, sender, signature);
        self.finish_collection(collection, Violation::Vote)
    }

    /// Records the acceptance of `round`, and echoes it unless a fast vote is about to carry the echo.
    pub(super) fn start_voting(&mut self, round: u64, acceptance: Acceptance) {
        let is_parent_ready = round.checked_sub(1).is_none_or(|parent_round| {
            parent_round < self.view.get_uncertified_round()
                || (self.view.rounds.get(&parent_round)).is_some_and(|parent| {
                    (parent.votes.own_fast_vote.is_some() || !parent.votes.has_echoed())
                        && (parent.acceptance)
                            .is_none_or(|parent| parent.setting == acceptance.setting)
                })
        });
        let Some(state) = self.view.rounds.get_mut(&round) else {
            return;
        };
        state.acceptance = Some(acceptance);
        let awaits_fast_vote = acceptance.is_fast_voter && is_parent_ready;
        if !state.votes.has_echoed() && !awaits_fast_vote {
            self.publish_echo(round, None);
        }
    }

    /// Sends the echo of `round`, which doubles as a heartbeat, and returns the barrier after it.
    pub(super) fn publish_echo(
        &mut self,
        round: u64,
        fast_vote: Option<SignedFastVote>,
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

    /// Returns the lowest uncertified block above `last_signed`, if it is accepted and synced, and its parent is
    /// confirmed, or is `last_signed` and that vote suffices according to `may_follow`.
    fn find_next_block(
        &self,
        last_signed: Option<BlockRef>,
        may_follow: impl FnOnce(VoteSetting) -> bool,
    ) -> Option<(BlockRef, Acceptance)> {
        let round = self.view.get_round_after(last_signed);
        let state = self.view.rounds.get(&round)?;
        let acceptance = state.acceptance?;
        let is_parent =
            |block: Option<BlockRef>| block.is_some_and(|block| block.hash == acceptance.parent);
        let is_in_order = round == 0
            || is_parent(self.view.confirmed)
            || (is_parent(last_signed) && may_follow(acceptance.setting));
        let is_ready = is_in_order
            && self.may_sign_blocks()
            && round >= self.view.first_votable_round
            && self.wal.is_synced(acceptance.header_sync);
        is_ready.then_some((state.proposal.block, acceptance))
    }

    /// C2: fast-votes for the next block whose voter set has this validator. The one after it waits for a barrier,
    /// so that a validator that stalls before the write holds one such vote at most. If the set changes, it waits
    /// for the parent's confirmation (L4).
    pub(super) fn cast_fast_vote(&mut self) {
        let last = self.view.last_fast_vote;
        let may_follow = |setting| {
            last.is_some_and(|last| {
                (last.setting == setting || self.settings.is_removed(RemovedRule::VoterSetChange))
                    && self.clock.has_barrier_passed(last.barrier)
            })
        };
        if let Some((block, acceptance)) =
            self.find_next_block(last.map(|last| last.block), may_follow)
            && acceptance.is_fast_voter
        {
            let setting = acceptance.setting;
            let vote = SignedFastVote::sign_block(&self.signer, block, setting.get_voter_set());
            let barrier = self.publish_echo(block.round, Some(vote));
            self.view.last_fast_vote = Some(OwnFastVote {
                block,
                setting,
                barrier,
            });
            self.record_own_vote(block);
        }
    }

    /// C2: votes, in round order, for the blocks whose wait has revealed no rival.
    pub(super) fn cast_votes(&mut self) {
        while let Some((block, acceptance)) =
            self.find_next_block(self.view.last_voted, |_| true)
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
