//! [`LeaderStrategy::StallVoters`](crate::simulation::LeaderStrategy::StallVoters): the attack that
//! forks the chain if a commit voter can be kept too busy to send its lock.

use std::time::Duration;

use vatrena_consensus::{Message, SignedAttestation};
use vatrena_types::{BlockHeader, BlockRef, ValidatorSet};

use super::forger::build_child_fields;
use crate::simulation::{Mark, World, clock::get_true_wall_ms};

pub(super) struct VoterStall {
    block: BlockRef,
    voters: ValidatorSet,
    /// The proposals that make the voters verify the hoard, the first one last.
    children: Vec<Message>,
}

impl World {
    /// Proposes a block to as few validators as a certificate needs. Until the hoard is full, the
    /// leader's real state machine keeps the view alive.
    pub(super) fn start_voter_stall(&mut self, view: u64) {
        if view < self.checker.highest_view {
            return;
        }
        let voters = self.choose_stall_voters(view);
        if !self.is_hoard_full() || voters.len() < self.get_honest_quorum() {
            return self.schedule_forging(view, self.delta / 2);
        }
        self.coverage.add_mark(Mark::StallAttackLaunched);
        self.adversary.scripted_view = Some(view);
        let mut messages = Vec::new();
        let own_tip = (self.adversary.last_proposal.clone()).filter(|header| header.view == view);
        let parent = own_tip.unwrap_or_else(|| {
            let lock = self.find_lowest_lock(voters);
            self.justify_parent(lock, &mut messages)
        });
        let header = BlockHeader::new(build_child_fields(
            &parent,
            view,
            get_true_wall_ms(self.now),
        ));
        let children = self.build_costly_children(&header, &mut messages);
        messages.push(self.sign_proposal(&header));
        self.inject_messages(
            self.committee.get_leader(view),
            voters,
            Duration::ZERO,
            &messages,
        );
        self.adversary.voter_stall = Some(VoterStall {
            block: header.get_ref(),
            voters,
            children,
        });
    }

    /// Prefers those that lack the hoarded batches, and in a new view those with the lowest locks.
    fn choose_stall_voters(&self, view: u64) -> ValidatorSet {
        let holders = self.list_hoard_holders();
        let mut voters: Vec<_> = self.list_validators_in_view(view).iter().collect();
        voters.sort_by_key(|voter| {
            let lock = self.find_status(*voter).and_then(|status| status.lock);
            (
                lock.filter(|lock| lock.view < view),
                holders.contains(voter),
            )
        });
        voters.into_iter().take(self.get_honest_quorum()).collect()
    }

    /// Returns a chain of proposals in which each lane tip needs a certificate of its own, and adds
    /// as many certificates to `messages` as a validator caches.
    fn build_costly_children(
        &mut self,
        parent: &BlockHeader,
        messages: &mut Vec<Message>,
    ) -> Vec<Message> {
        let parameters = &self.scenario.parameters;
        let capacity = 2 * (parameters.window_rounds as usize + self.scenario.validator_count);
        let mut lanes: Vec<_> = self.adversary.hoard.iter_lanes().collect();
        let mut headers = vec![parent.clone()];
        for _ in 0..capacity / lanes.len().max(1) {
            let tip = &headers[headers.len() - 1];
            let mut fields = build_child_fields(tip, tip.view, 0);
            for complaints in &mut lanes {
                let advance_lane = |complaint: &'_ std::sync::Arc<vatrena_consensus::Complaint>| {
                    let batch = complaint.poll.candidates[0];
                    let entry = fields.lanes.get_mut(usize::from(batch.lane))?;
                    *entry = entry.advance_tip(&batch)?;
                    Some(complaint.clone())
                };
                let Some(complaint) = complaints.find_map(advance_lane) else {
                    continue;
                };
                let statement = &complaint.certificate.statement;
                let convert_signature = |&(signer, signature)| SignedAttestation {
                    signer,
                    held: statement.held.clone(),
                    signature,
                };
                messages.push(Message::CertifiedPoll(complaint.poll.clone()));
                messages.push(Message::Availability {
                    poll: statement.poll,
                    attestations: complaint
                        .certificate
                        .signatures
                        .iter()
                        .map(convert_signature)
                        .collect(),
                });
            }
            headers.push(BlockHeader::new(fields));
        }
        drop(lanes);
        headers[1..]
            .iter()
            .rev()
            .map(|header| self.sign_proposal(header))
            .collect()
    }

    /// Shows the certificate to the voters alone. Returns whether `block` is the attack's.
    pub(super) fn certify_stall_block(&mut self, block: BlockRef) -> bool {
        let Some(stall) =
            (self.adversary.voter_stall.as_ref()).filter(|stall| stall.block == block)
        else {
            return false;
        };
        if let Some(certificate) = self.transcript.build_vote_certificate(block, false) {
            let leader = self.committee.get_leader(block.view);
            self.inject_message(
                leader,
                stall.voters,
                Duration::ZERO,
                &Message::Lock(certificate),
            );
        }
        true
    }

    /// Once the block is committed, keeps its voters busy and ends the view for everyone else.
    pub(super) fn stall_commit_voters(&mut self, block: BlockRef) {
        if let Some(stall) = (self.adversary.voter_stall).take_if(|stall| stall.block == block) {
            let leader = self.committee.get_leader(block.view);
            self.inject_messages(leader, stall.voters, Duration::ZERO, &stall.children);
            self.inject_blames(
                block.view,
                self.honest.subtract(&stall.voters),
                Duration::ZERO,
            );
        }
    }
}
