//! A leader that grows rival chains for different audiences, on stale parents, with unavailable
//! batches and with extreme field values.

use std::time::Duration;

use vatrena_consensus::{Attestation, Message, Poll, SignedAttestation, SignedProposal};
use vatrena_types::{
    BatchId, BlockFields, BlockHeader, BlockRef, Digest, Height, LaneEntry, Proposal, Signature,
    ValidatorIndex, ValidatorSet, VoteSetting,
};

use super::AdversaryEvent;
use crate::simulation::{Mark, World, clock::get_true_wall_ms, event::Event};

const MAX_BRANCH_COUNT: usize = 3;
/// Attestations in one `Availability` message, which keeps it within the size limit.
const MAX_ATTESTATIONS_PER_MESSAGE: usize = 40;

#[derive(Clone, Default)]
struct Branch {
    /// `None` before round 0.
    tip: Option<BlockHeader>,
    audience: ValidatorSet,
    /// The leader's messages so far, for validators that join the audience later.
    history: Vec<Message>,
}

/// The forged chains of one view.
pub(super) struct Forgery {
    view: u64,
    branches: Vec<Branch>,
    remaining_round_count: u64,
    /// The probability that a branch forks in a round.
    fork_percent: u64,
}

/// A poll of a forging leader, with the honest answers.
pub(super) struct KnownPoll {
    poll: Poll,
    digest: Digest,
    attestations: Vec<SignedAttestation>,
}

/// Returns the fields of an empty child of `parent` in `view`, dated no earlier than `timestamp_ms`.
pub(super) fn build_child_fields(
    parent: &BlockHeader,
    view: u64,
    timestamp_ms: u64,
) -> BlockFields {
    let is_same_view = parent.view == view && parent.height > 0;
    BlockFields {
        view,
        round: if is_same_view {
            parent.round.saturating_add(1)
        } else {
            0
        },
        height: parent.height.saturating_add(1),
        parent: parent.get_hash(),
        timestamp_ms: timestamp_ms.max(parent.timestamp_ms.saturating_add(1)),
        child_setting: VoteSetting::Narrow,
        lanes: parent.lanes.iter().map(LaneEntry::repeat_tip).collect(),
    }
}

impl World {
    pub(super) fn start_forgery(&mut self, view: u64) {
        let max_round_count = self.random.choose_item(&[2, 4, 24]);
        self.adversary.forgery = Some(Forgery {
            view,
            branches: vec![Branch::default()],
            remaining_round_count: 1 + self.random.draw_below(max_round_count),
            fork_percent: self.random.choose_item(&[0, 15, 50, 100]),
        });
        let delay = self.delta * self.random.choose_item(&[0, 0, 2, 4]);
        self.schedule_forging(view, delay);
    }

    pub(super) fn schedule_forging(&mut self, view: u64, delay: Duration) {
        let event = Event::Adversary(AdversaryEvent::Forge(view));
        self.queue.push_event(self.now + delay, event);
    }

    pub(super) fn extend_forgery(&mut self, view: u64) {
        let forgery = (self.adversary.forgery).take_if(|forgery| forgery.view == view);
        let Some(mut forgery) = forgery else { return };
        self.extend_audiences(&mut forgery);
        if forgery.remaining_round_count == 0 {
            // The leader resigns to a few validators, or else falls silent.
            if self.random.draw_percent(80) {
                let (targets, delay) = (
                    self.random.choose_members(self.honest, 1),
                    self.draw_edge_delay(),
                );
                self.inject_blames(view, targets, delay);
            }
        } else {
            forgery.remaining_round_count -= 1;
            self.fork_branch(&mut forgery);
            for branch in &mut forgery.branches {
                self.extend_branch(view, branch);
            }
            self.send_poll(view);
            let delay = self.random.draw_scaled_duration(5 * self.delta, 3);
            self.schedule_forging(view, delay);
        }
        self.adversary.forgery = Some(forgery);
    }

    /// Adds the validators that have entered the view since the last round to random audiences.
    fn extend_audiences(&mut self, forgery: &mut Forgery) {
        let leader = self.committee.get_leader(forgery.view);
        for validator in self.list_validators_in_view(forgery.view).iter() {
            if !(forgery.branches.iter()).any(|branch| branch.audience.contains(validator)) {
                let index = self.random.draw_index(forgery.branches.len());
                let branch = &mut forgery.branches[index];
                branch.audience.insert(validator);
                for message in &branch.history {
                    let target = ValidatorSet::from_iter([validator]);
                    self.inject_message(leader, target, Duration::ZERO, message);
                }
            }
        }
    }

    fn fork_branch(&mut self, forgery: &mut Forgery) {
        let index = self.random.draw_index(forgery.branches.len());
        let audience = forgery.branches[index].audience;
        if audience.len() < 2
            || forgery.branches.len() == MAX_BRANCH_COUNT
            || !self.random.draw_percent(forgery.fork_percent)
        {
            return;
        }
        self.coverage.add_mark(Mark::RivalBlocksSigned);
        let count = 1 + self.random.draw_index(audience.len() - 1);
        let mut rival = forgery.branches[index].clone();
        let is_in_group = |&validator: &ValidatorIndex| self.hosts[validator].group;
        rival.audience = audience.iter().filter(is_in_group).collect();
        if rival.audience.is_empty() || rival.audience == audience || self.random.draw_percent(25) {
            rival.audience = self.random.choose_members(audience, count);
        }
        for validator in rival.audience.iter() {
            forgery.branches[index].audience.remove(validator);
        }
        forgery.branches.push(rival);
    }

    /// Offers a restarted validator rivals of the blocks that it may have signed and forgotten.
    pub(super) fn offer_rivals(&mut self, view: u64, audience: ValidatorSet) {
        if self.get_forging_plan(view).is_none() {
            return;
        }
        let mut certified = self
            .transcript
            .list_certified_blocks(view + 1, 8)
            .into_iter();
        let parent = certified.find(|block| block.view == view && self.random.draw_percent(60));
        let mut branch = Branch {
            tip: parent.map(|block| self.transcript.headers[&block.hash].clone()),
            audience,
            history: Vec::new(),
        };
        if let Some(block) = parent {
            self.reveal_quorum_certificate(block, audience, 100);
        }
        for _ in 0..2 {
            self.extend_branch(view, &mut branch);
        }
    }

    fn extend_branch(&mut self, view: u64, branch: &mut Branch) {
        let leader = self.committee.get_leader(view);
        let mut messages = Vec::new();
        let parent = (branch.tip.clone())
            .unwrap_or_else(|| self.choose_first_parent(view, branch.audience, &mut messages));
        let now_ms = get_true_wall_ms(self.now) + self.random.draw_below(16);
        let mut fields = BlockFields {
            child_setting: self.choose_child_setting(&parent, branch.audience),
            ..build_child_fields(&parent, view, now_ms)
        };
        self.forge_end_marker(&mut fields, &parent);
        if self.random.draw_percent(40) {
            self.order_polled_tips(&mut fields, &mut messages);
        }
        if self.random.draw_percent(4) {
            self.falsify_field(&mut fields);
        }
        let header = BlockHeader::new(fields);
        let proposal = self.sign_header(&header);
        messages.push(self.sign_proposal(&header));
        branch.tip = Some(header);

        let common_delay = self.draw_edge_delay();
        let echo = Message::Echo {
            proposal,
            finalized_height: Height(0),
            fast_vote: None,
        };
        for target in branch
            .audience
            .iter()
            .map(|index| ValidatorSet::from_iter([index]))
        {
            let is_separate = self.random.draw_percent(30);
            let delay = if is_separate {
                self.draw_edge_delay()
            } else {
                common_delay
            };
            self.inject_messages(leader, target, delay, &messages);
            if self.random.draw_percent(80) {
                self.inject_from_all_byzantine(target, delay, &echo);
            }
        }
        branch.history.append(&mut messages);
    }

    /// A voter set has all Byzantine validators, and few honest ones, from `audience` if possible. It sometimes
    /// has one too few.
    fn choose_child_setting(
        &mut self,
        parent: &BlockHeader,
        audience: ValidatorSet,
    ) -> VoteSetting {
        if !self.scenario.has_voter_sets || self.random.draw_percent(30) {
            return (self.random).choose_item(&[VoteSetting::Wide, VoteSetting::Narrow]);
        }
        if parent.child_setting.get_voter_set().is_some() && self.random.draw_percent(40) {
            return parent.child_setting;
        }
        let min_count = self.committee.get_quorum() - usize::from(self.random.draw_percent(4));
        let member_count = min_count + self.random.choose_item(&[0, 0, 0, 1, 2]);
        let mut members = self.byzantine;
        for candidates in [audience, self.honest] {
            let missing_count = member_count.saturating_sub(members.len());
            members = members.union(
                &self
                    .random
                    .choose_members(candidates.subtract(&members), missing_count),
            );
        }
        match members == self.committee.get_voters() {
            true => VoteSetting::Wide,
            false => VoteSetting::VoterSet(members),
        }
    }

    fn sign_header(&mut self, header: &BlockHeader) -> SignedProposal {
        self.transcript.record_header(header);
        let (block, leader) = (header.get_ref(), self.committee.get_leader(header.view));
        let signature = (self.hosts[leader].signer).sign_statement(&Proposal(block));
        SignedProposal { block, signature }
    }

    pub(super) fn sign_proposal(&mut self, header: &BlockHeader) -> Message {
        Message::Proposal {
            header: header.clone(),
            signature: self.sign_header(header).signature,
        }
    }

    pub(super) fn find_lowest_lock(&self, validators: ValidatorSet) -> Option<BlockRef> {
        let statuses = validators
            .iter()
            .filter_map(|validator| self.find_status(validator));
        statuses.map(|status| status.lock).min().flatten()
    }

    /// Chooses the lowest lock in the audience, which is the most dangerous valid parent, or any
    /// recently certified block.
    fn choose_first_parent(
        &mut self,
        view: u64,
        audience: ValidatorSet,
        messages: &mut Vec<Message>,
    ) -> BlockHeader {
        let block = if self.random.draw_percent(40) {
            self.find_lowest_lock(audience)
        } else {
            self.choose_certified_block(view)
        };
        self.justify_parent(block, messages)
    }

    /// Returns the header of `block`, or the genesis block, and adds its certificate to `messages`.
    pub(super) fn justify_parent(
        &mut self,
        block: Option<BlockRef>,
        messages: &mut Vec<Message>,
    ) -> BlockHeader {
        let Some(block) = block else {
            return self.transcript.genesis.clone();
        };
        let certificate = self.transcript.build_vote_certificate(block, false);
        messages.extend(certificate.map(Message::ParentCertificate));
        self.transcript.headers[&block.hash].clone()
    }

    /// Polls for recent batches, whoever holds them, and for some that do not exist.
    fn send_poll(&mut self, view: u64) {
        let mut candidates = Vec::new();
        for lane in self.committee.iter_validators() {
            let index = self.random.draw_index(3);
            match self.transcript.iter_lane_batches(lane).nth(index) {
                Some((id, _)) if self.random.draw_percent(5) => candidates.push(BatchId {
                    digest: Digest::ZERO,
                    ..*id
                }),
                Some((id, _)) => candidates.push(*id),
                None => {}
            }
        }
        if candidates.is_empty() {
            return;
        }
        let skew_ms = self.scenario.parameters.max_clock_skew_ms;
        let poll = Poll {
            timestamp_ms: get_true_wall_ms(self.now) + self.random.draw_below(skew_ms),
            candidates,
        };
        self.adversary.polls.push(KnownPoll {
            digest: poll.compute_digest(),
            poll: poll.clone(),
            attestations: Vec::new(),
        });
        let leader = self.committee.get_leader(view);
        self.inject_message(leader, self.honest, Duration::ZERO, &Message::Poll { poll });
    }

    pub(super) fn record_attestation(
        &mut self,
        signer: ValidatorIndex,
        attestation: &Attestation,
        signature: Signature,
    ) {
        if let Some(known) = self.adversary.polls.last_mut()
            && known.digest == attestation.poll
        {
            known.attestations.push(SignedAttestation {
                signer,
                held: attestation.held.clone(),
                signature,
            });
        }
    }

    /// Orders the candidates of a recent or an expired poll, sometimes those without q bits too.
    fn order_polled_tips(&mut self, fields: &mut BlockFields, messages: &mut Vec<Message>) {
        let polls = &self.adversary.polls;
        let max_age = if self.random.draw_percent(75) {
            2
        } else {
            polls.len()
        };
        let Some(known) = polls.iter().rev().nth(self.random.draw_index(max_age)) else {
            return;
        };
        let statement = Attestation::attest_all(&known.poll);
        let mut attestations = known.attestations.clone();
        attestations.extend(self.transcript.byzantine_signers.iter().map(|attacker| {
            SignedAttestation {
                signer: attacker.get_index(),
                held: statement.held.clone(),
                signature: attacker.sign_statement(&statement),
            }
        }));
        let missing_bit_count = usize::from(self.random.draw_percent(10));
        for (index, tip) in known.poll.candidates.iter().enumerate() {
            let bit_count = (attestations.iter())
                .filter(|signed| signed.held.get_bit(index))
                .count();
            if bit_count + missing_bit_count >= self.committee.get_quorum()
                && let Some(entry) = fields.lanes.get_mut(usize::from(tip.lane))
            {
                *entry = entry.advance_tip(tip).unwrap_or(*entry);
            }
        }
        messages.push(Message::CertifiedPoll(known.poll.clone()));
        messages.extend(
            attestations
                .chunks(MAX_ATTESTATIONS_PER_MESSAGE)
                .map(|part| Message::Availability {
                    poll: known.digest,
                    attestations: part.to_vec(),
                }),
        );
    }

    fn falsify_field(&mut self, fields: &mut BlockFields) {
        let skew_ms = self.scenario.parameters.max_clock_skew_ms;
        let offset = self
            .random
            .choose_item(&[1, 2, 100, skew_ms, 4 * skew_ms, 1 << 40, u64::MAX]);
        let is_raised = self.random.draw_percent(70);
        let lane = self.random.draw_index(fields.lanes.len());
        let value = match self.random.draw_below(6) {
            0 => &mut fields.round,
            1 => &mut fields.height.0,
            2 => &mut fields.lanes[lane].height,
            3 => return fields.lanes.push(LaneEntry::default()),
            _ => &mut fields.timestamp_ms,
        };
        *value = if is_raised {
            value.saturating_add(offset)
        } else {
            value.saturating_sub(offset)
        };
    }
}
