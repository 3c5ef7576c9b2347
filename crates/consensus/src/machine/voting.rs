//! Equivocation (C0), acceptance (C1) and votes (C2).

use std::{sync::Arc, time::Duration};

use vatrena_types::{
    BlockHeader, BlockRef, CommitRule, CommitVote, Digest, QuorumCertificate, Signature,
    SignatureCollector, ValidatorIndex, ValidatorSet, Vote, VoteSetting,
};

use super::{Consensus, Verdict, get_rank};
use crate::{
    Action, BlameReason, Equivocation, FlushToken, Message, SignedAttestation, SignedProposal,
    SyncToken, Violation, fetcher::Purpose, peers::Work,
};

/// Leader signatures are recorded up to this many windows past the highest certified round.
const RECORDED_WINDOW_COUNT: u64 = 32;

/// A round for which a leader signature has been verified.
#[derive(Debug)]
pub(super) struct Round {
    pub proposal: SignedProposal,
    pub echoes: ValidatorSet,
    pub votes: SignatureCollector<Vote>,
    pub commit_votes: SignatureCollector<CommitVote>,
    pub received: Option<ReceivedHeader>,
    acceptance: Option<Acceptance>,
    /// When the quorum certificate arrived.
    pub certified_at: Option<Duration>,
}

#[derive(Debug)]
pub(super) struct ReceivedHeader {
    pub header: BlockHeader,
    pub received_at: Duration,
    received_at_wall_ms: u64,
}

#[derive(Debug, Clone, Copy)]
struct Acceptance {
    parent: Digest,
    setting: VoteSetting,
    header_sync: SyncToken,
    echo_flush: FlushToken,
}

impl Consensus {
    /// C0: records a leader signature. Returns whether `proposal` is the only one of a retained round.
    fn record_proposal(
        &mut self,
        sender: ValidatorIndex,
        proposal: SignedProposal,
    ) -> Result<bool, Violation> {
        let BlockRef { view, round, .. } = proposal.block;
        if view != self.view.number
            || round < self.view.first_retained_round
            || self.view.equivocation.is_some()
        {
            return Ok(false);
        }
        let recorded = self.view.rounds.get(&round).map(|state| state.proposal);
        if recorded.is_some_and(|recorded| recorded.block == proposal.block) {
            return Ok(true);
        }
        let distance = round.saturating_sub(self.view.get_uncertified_round());
        let is_too_far = distance >= RECORDED_WINDOW_COUNT * self.settings.window_rounds;
        if is_too_far && round < self.view.first_votable_round {
            return Ok(false);
        }
        if sender != self.index && !proposal.verify_signature(&self.committee) {
            return Err(Violation::LeaderSignature);
        }
        if let Some(first) = recorded {
            self.record_equivocation(Equivocation {
                first,
                second: proposal,
            });
            return Ok(false);
        }
        if is_too_far {
            // The signature may reveal a rival later, so a validator that drops it must never vote
            // in that round. Doubling the distance bounds the number of such verifications.
            self.view.first_votable_round = round.saturating_add(distance);
            return Ok(false);
        }
        let state = Round {
            proposal,
            echoes: ValidatorSet::default(),
            votes: SignatureCollector::new(Vote(proposal.block)),
            commit_votes: SignatureCollector::new(CommitVote(proposal.block)),
            received: None,
            acceptance: None,
            certified_at: None,
        };
        self.view.rounds.insert(round, state);
        Ok(true)
    }

    pub(super) fn handle_evidence(&mut self, evidence: Equivocation) -> Verdict {
        if evidence.get_view() == self.view.number && self.view.equivocation.is_none() {
            evidence
                .verify_evidence(&self.committee)
                .map_err(|_| Violation::Evidence)?;
            self.record_equivocation(evidence);
        }
        Ok(())
    }

    fn record_equivocation(&mut self, evidence: Equivocation) {
        self.view.equivocation = Some(evidence);
        self.broadcast_message(Message::Equivocation(Box::new(evidence)));
        self.outbox
            .push_action(Action::Equivocation(Box::new(evidence)));
        self.blame_leader(BlameReason::Equivocation);
    }

    pub(super) fn handle_proposal(
        &mut self,
        sender: ValidatorIndex,
        header: &BlockHeader,
        signature: Signature,
    ) -> Verdict {
        let proposal = SignedProposal {
            block: header.get_ref(),
            signature,
        };
        let is_recorded = self.record_proposal(sender, proposal)?;
        self.handle_header(header);
        if is_recorded && self.view.last_proposed_round < Some(header.round) {
            self.view.last_proposed_round = Some(header.round);
            self.view.first_proposed_at.get_or_insert(self.clock.now);
            self.observe_proposal(header);
        }
        Ok(())
    }

    /// Buffers `header` if it is the recorded proposal of a round near the window.
    pub(super) fn buffer_header(&mut self, header: &BlockHeader) {
        if header.round < self.view.get_uncertified_round() + 2 * self.settings.window_rounds
            && let Some(state) = self.view.rounds.get_mut(&header.round)
            && state.proposal.block == header.get_ref()
        {
            state.received.get_or_insert_with(|| ReceivedHeader {
                header: header.clone(),
                received_at: self.clock.now,
                received_at_wall_ms: self.clock.wall_ms,
            });
        }
    }

    pub(super) fn handle_echo(
        &mut self,
        sender: ValidatorIndex,
        proposal: SignedProposal,
    ) -> Verdict {
        let block = proposal.block;
        if self.record_proposal(sender, proposal)?
            && let Some(state) = self.view.rounds.get_mut(&block.round)
            && state.echoes.insert(sender)
            && state.received.is_none()
            && block.round < self.view.get_uncertified_round() + self.settings.window_rounds
        {
            // An echo often overtakes the proposal by a little.
            let due_at = self.clock.now + self.settings.delta / 2;
            self.fetcher
                .start_fetch(block.hash, Purpose::Echoed, Some(sender), due_at);
        }
        Ok(())
    }

    pub(super) fn handle_parent_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: Arc<QuorumCertificate>,
    ) -> Verdict {
        if sender == self.view.leader
            && certificate.statement.0.view < self.view.number
            && self.get_locked_block() != Some(certificate.statement.0)
            && (sender == self.index
                || self
                    .peers
                    .admit_work(sender, Work::ParentCertificate, self.clock.now))
        {
            self.verify_certificate(sender, &certificate)?;
            self.view.parent_certificate = Some(certificate);
        }
        Ok(())
    }

    pub(super) fn handle_availability(
        &mut self,
        sender: ValidatorIndex,
        poll: Digest,
        attestations: Vec<SignedAttestation>,
    ) -> Verdict {
        if sender != self.view.leader {
            return Ok(());
        }
        self.view.availability.insert_attestations(
            &self.committee,
            poll,
            attestations,
            sender == self.index,
        )
    }

    /// C1: accepts and echoes buffered proposals in round order.
    pub(super) fn accept_proposals(&mut self) {
        while self.view.is_open() && self.accept_next_proposal().is_some() {}
    }

    fn accept_next_proposal(&mut self) -> Option<()> {
        let round = self.view.get_round_after(self.view.last_accepted);
        let window_end = self.view.get_uncertified_round() + self.settings.window_rounds;
        if !(self.view.first_votable_round..window_end).contains(&round) {
            return None;
        }
        let state = self.view.rounds.get(&round)?;
        let received = state.received.as_ref()?;
        let (proposal, header) = (state.proposal, received.header.clone());
        let min_timestamp_ms = received
            .received_at_wall_ms
            .saturating_sub(self.settings.get_max_proposal_age_ms());
        if header.timestamp_ms < min_timestamp_ms || !self.has_justified_parent(&header) {
            return None;
        }
        let parent = self.require_header(header.parent, Some(self.view.leader))?;
        if !header.extends_header(&parent)
            || self.defers_timestamp(&header, &parent)
            || !self.is_available(&header)
            || !self.admit_acceptance()
        {
            return None;
        }

        if let Some(certificate) = self.view.parent_certificate.take()
            && round == 0
            && certificate.statement.0.hash == header.parent
        {
            self.set_lock(certificate);
        }
        self.broadcast_echo(proposal);
        let acceptance = Acceptance {
            parent: header.parent,
            setting: self
                .settings
                .select_vote_setting((round > 0).then_some(parent.child_setting)),
            echo_flush: self.outbox.request_flush(),
            header_sync: self.log_header(&header),
        };
        self.view.last_accepted = Some(proposal.block);
        let state = self.view.rounds.get_mut(&round)?;
        state.acceptance = Some(acceptance);
        state.echoes.insert(self.index);
        Some(())
    }

    /// Returns whether the leader is within its rate of proposals, and if so charges it.
    fn admit_acceptance(&mut self) -> bool {
        let now = self.clock.now;
        let is_admitted = self
            .peers
            .admit_work(self.view.leader, Work::Acceptance, now);
        if !is_admitted {
            self.clock
                .schedule_tick(now + self.settings.get_acceptance_interval());
        }
        is_admitted
    }

    fn has_justified_parent(&self, header: &BlockHeader) -> bool {
        let is_parent = |block: &BlockRef| block.hash == header.parent;
        if let Some(parent_round) = header.round.checked_sub(1) {
            return [self.view.last_accepted, self.view.certified]
                .iter()
                .flatten()
                .any(|block| is_parent(block) && block.round == parent_round);
        }
        let own_blocks = [
            self.get_locked_block(),
            Some(self.finality.get_committed_block()),
        ];
        let min_rank = own_blocks.iter().flatten().filter_map(get_rank).max();
        let leader_block = self
            .view
            .parent_certificate
            .as_ref()
            .map(|certificate| certificate.statement.0);
        own_blocks
            .iter()
            .chain([&leader_block])
            .flatten()
            .any(|block| {
                is_parent(block)
                    && get_rank(block) < Some((self.view.number, 0))
                    && (get_rank(block) >= min_rank || !self.settings.enforces_lock)
            })
    }

    /// Returns whether the timestamp is too far in the future as yet.
    fn defers_timestamp(&mut self, header: &BlockHeader, parent: &BlockHeader) -> bool {
        let max_timestamp_ms = self
            .clock
            .wall_ms
            .saturating_add(self.settings.max_clock_skew_ms);
        let is_deferred = header.timestamp_ms > max_timestamp_ms.max(parent.timestamp_ms + 1);
        if is_deferred {
            let delay = Duration::from_millis(header.timestamp_ms - max_timestamp_ms);
            self.clock
                .schedule_tick(self.clock.now + delay.min(self.settings.delta));
        }
        is_deferred
    }

    /// Returns whether each new lane tip is held or has an unexpired availability certificate.
    fn is_available(&mut self, header: &BlockHeader) -> bool {
        let min_timestamp_ms = header
            .timestamp_ms
            .saturating_sub(self.settings.availability_ttl_ms);
        for (lane, entry) in header.iter_advanced_lanes() {
            let tip = entry.get_tip_id(lane);
            if self.holdings.holds_batch(&tip) {
                continue;
            }
            match self.view.availability.verify_availability(
                &self.committee,
                &tip,
                min_timestamp_ms,
            ) {
                Ok(true) => {}
                Ok(false) => return false,
                Err(violation) => {
                    self.mute_peer(self.view.leader, violation);
                    return false;
                }
            }
        }
        true
    }

    /// C2: votes for accepted blocks in round order.
    pub(super) fn cast_votes(&mut self) {
        while self.view.is_open()
            && let Some(block) = self.find_votable_block()
        {
            self.view.last_voted = Some(block);
            self.send_vote(block);
        }
    }

    fn find_votable_block(&mut self) -> Option<BlockRef> {
        let round = self.view.get_round_after(self.view.last_voted);
        let state = self.view.rounds.get(&round)?;
        let (block, echo_count, acceptance) =
            (state.proposal.block, state.echoes.len(), state.acceptance?);
        let is_in_order = round == 0
            || [self.view.last_voted, self.view.certified]
                .iter()
                .flatten()
                .any(|block| block.hash == acceptance.parent);
        if !is_in_order
            || round < self.view.first_votable_round
            || !self.wal.is_synced(acceptance.header_sync)
        {
            return None;
        }
        // Every proof assumes that a voter's echo is on its way to all peers.
        let flushed_at = self.outbox.get_flush_time(acceptance.echo_flush)?;
        let may_vote = self.settings.commit_rule == CommitRule::AlterBft
            || echo_count >= self.settings.get_echo_threshold(acceptance.setting)
            || (self.peers.has_timely_quorum()
                && self.has_waited(flushed_at, self.settings.get_vote_wait(acceptance.setting)));
        may_vote.then_some(block)
    }

    /// Repeats to a reconnected peer the own echoes and, if it leads, the votes that it still needs.
    pub(super) fn resend_rounds(&mut self, peer: ValidatorIndex) {
        let finalized_height = self.finality.tip.height;
        let mut messages = Vec::new();
        for state in self
            .view
            .rounds
            .values()
            .filter(|state| state.acceptance.is_some())
        {
            let block = Some(state.proposal.block);
            messages.push(Message::Echo {
                proposal: state.proposal,
                finalized_height,
            });
            // Votes are consecutive above the certified round, so each of these was cast.
            if peer == self.view.leader
                && block > self.view.certified
                && block <= self.view.last_voted
            {
                messages.push(self.build_vote(state.proposal.block));
            }
        }
        for message in messages {
            self.send_message(peer, message);
        }
    }
}
