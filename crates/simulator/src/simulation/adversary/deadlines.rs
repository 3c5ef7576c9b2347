//! [`LeaderStrategy::UseDeadlines`] and [`LeaderStrategy::SignAbsentHeaders`].

use std::{sync::Arc, time::Duration};

use vatrena_consensus::{Complaint, Message, SignedProposal};
use vatrena_types::{BlockHeader, BlockRef, Digest, Height, Proposal, ValidatorIndex, VoteSetting};

use super::forger::build_child_fields;
use crate::simulation::{LeaderStrategy, Mark, World, clock::get_true_wall_ms};

impl World {
    pub(super) fn record_complaint(&mut self, sender: ValidatorIndex, complaint: &Arc<Complaint>) {
        let tip = complaint.poll.candidates[0];
        let strategies = &self.scenario.leader_strategies;
        if tip.lane == sender && strategies.contains(&LeaderStrategy::UseDeadlines) {
            self.adversary
                .open_complaints
                .push_back((self.now, complaint.clone()));
        }
    }

    /// Proposes a block, as often as validators accept one, so that no complaint is ordered early.
    pub(super) fn propose_due_complaints(&mut self, view: u64) {
        if view < self.checker.highest_view {
            return;
        }
        let interval = Duration::from_millis(self.scenario.parameters.block_interval_ms);
        self.schedule_forging(view, interval.min(self.delta / 2) / 2);
        let mut messages = Vec::new();
        let own_tip = (self.adversary.last_proposal.clone()).filter(|header| header.view == view);
        let parent = own_tip.unwrap_or_else(|| {
            let block = self.transcript.list_certified_blocks(view, 1).pop();
            self.justify_parent(block, &mut messages)
        });
        let attack = self.scenario.attack;
        let acceptance_delay = attack.release_interval * u32::from(parent.view == view);
        let acceptable_at_ms = get_true_wall_ms(self.now + acceptance_delay);
        let mut fields = build_child_fields(&parent, view, acceptable_at_ms);
        fields.child_setting = VoteSetting::Wide;
        while let Some((_, complaint)) = (self.adversary.open_complaints)
            .pop_front_if(|(time, _)| *time + attack.leader_delay <= self.now)
        {
            let tip = complaint.poll.candidates[0];
            if let Some(entry) = parent.lanes[tip.lane].advance_tip(&tip) {
                fields.lanes[tip.lane] = entry;
                messages.push(Message::CertifiedComplaint(complaint));
            }
        }
        let header = BlockHeader::new(fields);
        messages.push(self.sign_proposal(&header));
        self.adversary.last_proposal = Some(header);
        let leader = self.committee.get_leader(view);
        self.inject_messages(leader, self.honest, Duration::ZERO, &messages);
    }

    pub(super) fn sign_absent_headers(&mut self, view: u64) {
        let leader = self.committee.get_leader(view);
        let build_echo = |round| {
            let block = BlockRef {
                view,
                round,
                height: Height(1),
                hash: Digest::hash_value("absent", &(view, round)),
            };
            let signature = self.hosts[leader].signer.sign_statement(&Proposal(block));
            Message::Echo {
                proposal: SignedProposal { block, signature },
                finalized_height: Height(0),
                fast_vote: None,
            }
        };
        let echoes: Vec<_> = (0..self.scenario.parameters.window_rounds)
            .map(build_echo)
            .collect();
        self.coverage.add_mark(Mark::AbsentHeadersSigned);
        self.inject_messages(leader, self.adversary.victims, Duration::ZERO, &echoes);
        self.inject_blames(view, self.honest, Duration::ZERO);
    }
}
