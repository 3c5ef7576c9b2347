//! The steps that the adversary can choose in a state.

use super::lock::Lock;
use super::state::{BlockIndex, Deadline, GENESIS, NARROW, State, Step, contains_validator};
use super::{ModelConfig, ModelMutation};

impl State {
    /// Returns every step that the adversary can take.
    pub fn list_steps(&self, config: &ModelConfig) -> Vec<Step> {
        let mut steps = Vec::new();
        for validator in self.list_validators() {
            let current = self.get_validator(validator);
            let unwritten_echoes = self.list_proposed_blocks().filter(|&index| {
                let block = self.get_block(index);
                contains_validator(block.echoed_by & !block.echo_written_by, validator)
            });
            let step_count = steps.len();
            steps.extend(unwritten_echoes.map(|block| Step::FinishEcho { validator, block }));
            // Links are FIFO, so the last write of a later broadcast follows those of all echoes.
            let can_finish_broadcast = steps.len() == step_count;
            let is_in_last_view = usize::from(current.view) + 1 >= config.round_counts.len();
            if is_in_last_view && !self.may_vote(config, validator) && config.mutation.is_none() {
                // No barrier will pass, so the remaining writes could only prevent steps.
                steps.truncate(step_count);
            }
            if config.has_mutation(ModelMutation::NoSendBudget)
                && self.select_validators(|peer| peer.is_throttled) == 0
            {
                steps.push(Step::ExceedBudget { validator });
            }
            self.list_accept_steps(config, validator, &mut steps);
            if can_finish_broadcast {
                self.list_lock_steps(config, validator, &mut steps);
                let later_views = current.view + 1..config.round_counts.len() as u8;
                steps.extend(later_views.map(|view| Step::EnterView { validator, view }));
            }
        }
        let deadlines = self.get_next_deadlines();
        // Without stalls, `EnterView` reads a blame certificate no later than its deadline.
        let can_expire = |deadline: &Deadline| match *deadline {
            Deadline::Blames { view } if !config.has_stalls => {
                self.validators.iter().all(|peer| peer.view >= view)
            }
            _ => true,
        };
        if !deadlines.is_empty() && deadlines.iter().all(can_expire) {
            steps.push(Step::ExpireOldestTimer);
        }
        steps
    }

    fn list_lock_steps(&self, config: &ModelConfig, validator: u8, steps: &mut Vec<Step>) {
        let current = self.get_validator(validator);
        let locks = self.list_proposed_blocks().filter(|&index| {
            let block = self.get_block(index);
            current.is_signing_in(block.view)
                && !contains_validator(block.commit_voted_by, validator)
        });
        for lock in locks.flat_map(|block| self.list_certificates(config, block)) {
            let is_higher = self.outranks(config, lock, current.lock);
            if !is_higher && lock != current.lock {
                continue;
            }
            let can_confirm = self.can_confirm(config, validator, lock);
            if can_confirm {
                steps.push(Step::Confirm { validator, lock });
            }
            match config.mutation {
                Some(ModelMutation::ConfirmationBeforeWrite) if can_confirm => {
                    steps.push(Step::ConfirmAndStall { validator, lock });
                }
                // A stall that closes connections outlasts every pending timer.
                Some(ModelMutation::NoResynchronization)
                    if self.get_next_deadlines().is_empty() =>
                {
                    steps.push(Step::ConfirmAndStall { validator, lock });
                }
                Some(ModelMutation::SkipPeerOfSameRound) if is_higher && !can_confirm => {
                    steps.push(Step::WriteLock { validator, lock });
                }
                _ => {}
            }
        }
    }

    /// Returns whether `validator` confirms `lock` after a barrier that begins now.
    fn can_confirm(&self, config: &ModelConfig, validator: u8, lock: Lock) -> bool {
        let has_barrier = !config.has_mutation(ModelMutation::NoConfirmationBarrier);
        let has_rival_check = lock.is_fast && !config.has_mutation(ModelMutation::NoRivalCheck);
        // A peer is skipped after its lock was read, and so were the echoes before that.
        let readers = 1 << validator | self.select_skipped_peers(config, lock);
        let knows_rival = self.list_proposed_blocks().any(|index| {
            let block = self.get_block(index);
            index != lock.block
                && self.get_rank(index) == self.get_rank(lock.block)
                && (block.echoed_by & readers != 0 || (has_barrier && block.has_echo_arrived))
        });
        (!has_barrier || self.passes_barrier(validator)) && !(has_rival_check && knows_rival)
    }

    fn list_accept_steps(&self, config: &ModelConfig, validator: u8, steps: &mut Vec<Step>) {
        let view = self.get_validator(validator).view;
        if !config.has_stalls && !self.passes_barrier(validator) {
            return;
        }
        let Some(round_count) = config
            .round_counts
            .get(usize::from(view))
            .map(|count| *count as u8)
        else {
            return;
        };
        let is_active = self.get_validator(validator).is_active;
        let end_round = match is_active {
            true => round_count,
            false
                if !config.has_early_echoes
                    || config.has_mutation(ModelMutation::PreviousRules) =>
            {
                0
            }
            false => round_count.min(1),
        };
        for round in 0..end_round {
            let proposals = (self.list_proposed_blocks())
                .filter(|&index| self.get_rank(index) == Some((view, round)));
            let is_echoed = |index| contains_validator(self.get_block(index).echoed_by, validator);
            if proposals.clone().any(is_echoed) {
                continue;
            }
            let read_block = (proposals.clone())
                .find(|&index| !config.has_stalls && self.get_block(index).has_echo_arrived);
            for block in proposals.clone() {
                let parent = self.get_block(block).parent;
                if read_block.is_none_or(|read| read == block)
                    && self.is_acceptable_parent(config, validator, round, parent)
                {
                    steps.push(Step::AcceptBlock { validator, block });
                }
            }
            if read_block.is_some() || (proposals.count() > 0 && config.byzantine_count == 0) {
                continue;
            }
            let has_choice =
                round + 1 < round_count || config.has_mutation(ModelMutation::SelfSelectedSetting);
            for parent in GENESIS..self.blocks.len() as BlockIndex {
                if !self.is_acceptable_parent(config, validator, round, parent) {
                    continue;
                }
                let choices = config.iter_voter_sets().chain([NARROW]);
                for child_members in choices.take(if has_choice { usize::MAX } else { 1 }) {
                    steps.push(Step::AcceptNewBlock {
                        validator,
                        round,
                        parent,
                        child_members,
                    });
                }
            }
        }
    }

    /// C1: the condition on a proposal's parent.
    pub fn is_acceptable_parent(
        &self,
        config: &ModelConfig,
        validator: u8,
        round: u8,
        parent: BlockIndex,
    ) -> bool {
        let current = self.get_validator(validator);
        let parent_rank = self.get_rank(parent);
        if round > 0 {
            let acceptors =
                self.get_block(parent).echoed_by & !self.get_block(parent).pending_acceptors;
            return parent_rank == Some((current.view, round - 1))
                && (self.is_certified(config, parent) || contains_validator(acceptors, validator));
        }
        let is_high_enough = parent == current.lock.block
            || (self.is_committed(config, parent)
                && parent_rank >= self.get_rank(current.lock.block))
            || self.find_parent_lock(config, validator, parent).is_some()
            || config.has_mutation(ModelMutation::NoLockRule);
        self.is_certified(config, parent) && parent_rank < Some((current.view, 0)) && is_high_enough
    }
}
