//! Leader signatures and equivocation (C0), and the acceptance of proposals (C1).

use std::time::Duration;

use vatrena_types::{
    BlockHeader, BlockRef, Digest, Height, Signature, ValidatorIndex, ValidatorSet, VoteSetting,
};

use super::{Consensus, Verdict, certificate_relay::CertificateFetch, voting::RoundVotes};
use crate::{
    Action, BlameReason, Equivocation, Message, Phase, SignedProposal, SyncToken, Violation,
    VoteCertificate,
    config::{RemovedRule, list_fast_voters, select_vote_setting},
    fetcher::Purpose,
    peers::Work,
    vote_certificate::Rank,
};

/// Leader signatures are recorded up to this many windows past the highest certified round.
const RECORDED_WINDOW_COUNT: u64 = 32;

/// A round for which a leader signature has been verified.
#[derive(Debug)]
pub(super) struct Round {
    pub proposal: SignedProposal,
    pub recorded_at: Duration,
    pub echoes: ValidatorSet,
    pub received: Option<ReceivedHeader>,
    pub acceptance: Option<Acceptance>,
    pub votes: RoundVotes,
    pub certificate_fetch: CertificateFetch,
}

#[derive(Debug)]
pub(super) struct ReceivedHeader {
    pub header: BlockHeader,
    /// By how much its timestamp preceded its receipt, in ledger time.
    pub age_ms: u64,
    /// How many of the header's new lane tips, in execution order, are known to be available.
    available_tip_count: usize,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Acceptance {
    pub parent: Digest,
    pub setting: VoteSetting,
    /// Whether this validator is in the round's voter set.
    pub is_fast_voter: bool,
    pub header_sync: SyncToken,
}

impl Consensus {
    /// C0: records a leader signature. Returns whether `proposal` is the only one of a retained round.
    pub(super) fn record_proposal(
        &mut self,
        sender: ValidatorIndex,
        proposal: SignedProposal,
    ) -> Result<bool, Violation> {
        let BlockRef { view, round, .. } = proposal.block;
        if view != self.view.number
            || !self.view.has_leader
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
        if distance >= RECORDED_WINDOW_COUNT * self.settings.window_rounds {
            let highest = self.view.far_proposals.entry(sender).or_insert(proposal);
            if highest.block.round < round {
                *highest = proposal;
            }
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
        let state = Round {
            proposal,
            recorded_at: self.clock.now,
            echoes: ValidatorSet::default(),
            received: None,
            acceptance: None,
            votes: RoundVotes::new(proposal.block, &self.settings),
            certificate_fetch: CertificateFetch::default(),
        };
        self.view.rounds.insert(round, state);
        Ok(true)
    }

    /// C0: abstains up to each leader signature that was too far ahead to record, since it may have a
    /// rival. One is verified only when it could matter, which bounds the verifications by progress.
    pub(super) fn verify_far_proposals(&mut self) {
        while self.view.first_recorded_round <= self.get_buffer_end()
            && let Some((sender, proposal)) = self.view.far_proposals.pop_first()
        {
            let view = &mut self.view;
            if proposal.block.round < view.first_recorded_round {
                continue;
            }
            if proposal.verify_signature(&self.committee) {
                view.skip_rounds(proposal.block.round.saturating_add(1));
                view.delivery.far_signature = Some((proposal.block.round, self.clock.now));
                self.broadcast_message(Message::FarProposal(proposal));
            } else {
                self.mute_peer(sender, Violation::LeaderSignature);
            }
        }
    }

    /// Verifies evidence if it is the first of this view, or the first against its leader.
    pub(super) fn handle_evidence(&mut self, evidence: Equivocation) -> Verdict {
        let leader = self.committee.get_leader(evidence.get_view());
        if self.closes_view(&evidence) || !self.evidence.contains_key(&leader) {
            evidence
                .verify_evidence(&self.committee)
                .map_err(|_| Violation::Evidence)?;
            self.record_equivocation(evidence);
        }
        Ok(())
    }

    fn closes_view(&self, evidence: &Equivocation) -> bool {
        evidence.get_view() == self.view.number
            && self.view.has_leader
            && self.view.equivocation.is_none()
    }

    fn record_equivocation(&mut self, evidence: Equivocation) {
        self.evidence
            .insert(self.committee.get_leader(evidence.get_view()), evidence);
        self.broadcast_message(Message::Equivocation(Box::new(evidence)));
        if self.closes_view(&evidence) {
            self.view.equivocation = Some(evidence);
            self.actions
                .push_back(Action::Equivocation(Box::new(evidence)));
            self.blame_leader(BlameReason::Equivocation);
        }
    }

    pub(super) fn handle_proposal(
        &mut self,
        sender: ValidatorIndex,
        header: &BlockHeader,
        signature: Signature,
    ) -> Verdict {
        if sender != self.view.leader {
            return Ok(());
        }
        let proposal = SignedProposal {
            block: header.get_ref(),
            signature,
        };
        self.record_proposal(sender, proposal)?;
        self.handle_header(header);
        Ok(())
    }

    /// L1. A header that fails this is not even served to peers, since those of an earlier release cannot decode it.
    fn has_valid_setting(&self, header: &BlockHeader) -> bool {
        (header.child_setting.get_voter_set())
            .is_none_or(|members| self.committee.is_valid_voter_set(members))
    }

    /// Buffers `header` if it is the recorded proposal of a round near the window.
    pub(super) fn buffer_header(&mut self, header: &BlockHeader) {
        let age_ms = self
            .read_ledger_time_ms()
            .saturating_sub(header.timestamp_ms);
        if header.round < self.get_buffer_end()
            && self.has_valid_setting(header)
            && let Some(state) = self.view.rounds.get_mut(&header.round)
            && state.proposal.block == header.get_ref()
            && state.received.is_none()
        {
            state.received = Some(ReceivedHeader {
                header: header.clone(),
                age_ms,
                available_tip_count: 0,
            });
            // A validator that accepts nothing cannot tell whether the others can.
            if self.get_phase() != Phase::Voting {
                self.record_delivery(header);
            }
            if self.settings.is_removed(RemovedRule::FinalityBound) {
                self.record_delivery(header);
                self.observe_ordered_height(header);
            }
        }
    }

    /// Returns the lowest round for which neither headers nor commit votes are kept.
    pub(super) fn get_buffer_end(&self) -> u64 {
        self.view.get_uncertified_round() + 2 * self.settings.window_rounds
    }

    /// Fetches the header of a block that `sender` has echoed, unless the proposal follows soon.
    pub(super) fn fetch_echoed_header(&mut self, sender: ValidatorIndex, block: BlockRef) {
        if block.round < self.view.get_uncertified_round() + self.settings.window_rounds {
            let due_at = self.clock.now + self.settings.hop / 4;
            self.fetcher
                .start_fetch(block.hash, Purpose::Echoed, Some(sender), due_at);
        }
    }

    pub(super) fn handle_parent_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: VoteCertificate,
    ) -> Verdict {
        if sender == self.view.leader
            && certificate.get_rank().precedes_view(self.view.number)
            && self.get_locked_block() != Some(certificate.get_block())
            && (sender == self.index || self.admit_work(sender, Work::ParentCertificate))
        {
            self.verify_votes(sender, &certificate)?;
            self.view.parent_certificate = Some(certificate);
        }
        Ok(())
    }

    /// C1.1: returns whether a block at `round` and `height` is near enough to the certified round
    /// and the committed height. Round 0 always is, so that a new view can commit its ancestors.
    pub(super) fn is_within_window(&self, round: u64, height: Height) -> bool {
        let window = self.settings.window_rounds;
        round < self.view.get_uncertified_round() + window
            && (round == 0
                || height <= self.finality.get_committed_block().height + 2 * window
                || self.settings.is_removed(RemovedRule::FinalityBound))
    }

    /// C1: accepts buffered proposals in round order.
    pub(super) fn accept_proposals(&mut self) {
        while self.view.is_open()
            && !self.has_epoch_ended()
            && let Some((header, parent)) = self.find_acceptable_proposal()
        {
            if let Some(certificate) = self.view.parent_certificate.take()
                && header.round == 0
                && certificate.get_block().hash == header.parent
            {
                self.set_lock(certificate);
            }
            let setting =
                select_vote_setting(&self.committee, header.get_ref(), parent.child_setting);
            let acceptance = Acceptance {
                parent: header.parent,
                setting,
                is_fast_voter: list_fast_voters(&self.committee, setting).contains(self.index),
                header_sync: self.log_header(&header),
            };
            self.view.last_accepted = Some(header.get_ref());
            self.start_voting(header.round, acceptance);
            self.observe_ordered_height(&header);
        }
    }

    /// Returns the next round's header and its parent, if every condition of C1 holds.
    pub(super) fn find_acceptable_proposal(&mut self) -> Option<(BlockHeader, BlockHeader)> {
        let round = self.view.get_round_after(self.view.last_accepted);
        let state = self.view.rounds.get(&round)?;
        let (received, echo_count) = (state.received.as_ref()?, state.echoes.len());
        let header = received.header.clone();
        let is_recent = received.age_ms <= self.settings.get_max_proposal_age_ms();
        if round < self.view.first_votable_round
            || !self.is_within_window(round, header.height)
            || !self.has_justified_parent(&header)
        {
            return None;
        }
        let parent = self.require_header(header.parent, Some(self.view.leader))?;
        // A correct validator has accepted this timestamp, which proves as much as a finalized block.
        if echo_count > self.settings.fault_limit {
            self.trust_block_time(header.timestamp_ms);
        }
        let is_acceptable = header.extends_in_epoch(&parent)
            && self.has_justified_end(&header, &parent)
            && is_recent
            && !self.defers_timestamp(&header, &parent)
            && self.is_available(&header)
            && self.admit_paced_work(self.view.leader, Work::Acceptance);
        is_acceptable.then_some((header, parent))
    }

    /// C1.2.
    fn has_justified_parent(&self, header: &BlockHeader) -> bool {
        if let Some(parent_round) = header.round.checked_sub(1) {
            return [self.view.last_accepted, self.view.certified]
                .iter()
                .flatten()
                .any(|block| block.hash == header.parent && block.round == parent_round);
        }
        let describe = |lock: &VoteCertificate| (lock.get_rank(), lock.get_block());
        let committed = self.finality.get_committed_block();
        let committed = (Rank::from_committed_block(committed), committed);
        let lock = self.lock.as_ref().map(describe);
        let own = lock.map_or(committed, |lock| lock.max(committed));
        let offered = (self.view.parent_certificate.as_ref().map(describe))
            .filter(|(rank, _)| *rank >= own.0 || self.settings.is_removed(RemovedRule::Lock));
        let unlocked = Some(committed).filter(|_| self.settings.is_removed(RemovedRule::Lock));
        [Some(own), offered, unlocked]
            .iter()
            .flatten()
            .any(|(rank, block)| {
                block.hash == header.parent && rank.precedes_view(self.view.number)
            })
    }

    /// C1.4: returns whether the timestamp is too far in the future as yet.
    fn defers_timestamp(&mut self, header: &BlockHeader, parent: &BlockHeader) -> bool {
        let time_ms = self.read_ledger_time_ms();
        let max_timestamp_ms = time_ms.saturating_add(self.settings.max_clock_skew_ms);
        let step_ms =
            match parent.timestamp_ms > time_ms + self.settings.get_max_ledger_time_lag_ms() {
                true => self.settings.get_ahead_step_ms(),
                false => 1,
            };
        let is_deferred = header.timestamp_ms > max_timestamp_ms.max(parent.timestamp_ms + step_ms);
        if is_deferred {
            let delay = Duration::from_millis(header.timestamp_ms - max_timestamp_ms);
            self.clock
                .schedule_tick(self.clock.now + delay.min(self.settings.delta));
        }
        is_deferred
    }

    /// C1.5: returns whether each new lane tip is held or has an unexpired availability certificate.
    fn is_available(&mut self, header: &BlockHeader) -> bool {
        let mut count = self
            .get_received_header(header.round)
            .map_or(0, |received| received.available_tip_count);
        let is_available = header
            .iter_advanced_lanes()
            .skip(count)
            .all(|(lane, entry)| {
                let tip = entry.get_tip_id(lane);
                let is_available = self.holdings.holds_batch(&tip) || self.has_certificate(&tip);
                count += usize::from(is_available);
                is_available
            });
        if let Some(received) = self.get_received_header(header.round) {
            received.available_tip_count = count;
        }
        is_available
    }

    fn get_received_header(&mut self, round: u64) -> Option<&mut ReceivedHeader> {
        self.view.rounds.get_mut(&round)?.received.as_mut()
    }
}
