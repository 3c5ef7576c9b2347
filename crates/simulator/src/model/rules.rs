//! Rules C0-C5 as a transition relation.

use super::state::{
    Block, BlockIndex, Deadline, GENESIS, State, Step, Validator, ValidatorSet, contains_validator,
    count_validators,
};
use super::{MAX_ROUND_COUNT, ModelCommitRule, ModelConfig, ModelMutation};

impl State {
    /// Returns every step that the adversary can take.
    pub fn list_steps(&self, config: &ModelConfig) -> Vec<Step> {
        let mut steps = Vec::new();
        for validator in self.list_validators() {
            let current = self.get_validator(validator);
            if current.is_signing_in(current.view) {
                self.list_certificate_steps(config, validator, &mut steps);
                self.list_accept_steps(config, validator, &mut steps);
            }
            let later_views = current.view + 1..config.round_counts.len() as u8;
            steps.extend(later_views.map(|view| Step::EnterView { validator, view }));
        }
        let can_expire = match self.deadlines.first() {
            None => false,
            // The blame certificate must be delivered, by `EnterView`, before its deadline.
            Some(&Deadline::Status { view, .. }) => {
                self.validators.iter().all(|peer| peer.view >= view)
            }
            Some(_) => true,
        };
        if can_expire {
            steps.push(Step::ExpireOldestDeadline);
        }
        steps
    }

    fn list_certificate_steps(&self, config: &ModelConfig, validator: u8, steps: &mut Vec<Step>) {
        for index in self.list_proposed_blocks() {
            let block = self.get_block(index);
            if block.view == self.get_validator(validator).view
                && self.has_quorum_certificate(config, index)
                && !contains_validator(block.certificate_held_by, validator)
            {
                steps.push(Step::ReceiveQuorumCertificate {
                    validator,
                    block: index,
                });
            }
        }
    }

    fn list_accept_steps(&self, config: &ModelConfig, validator: u8, steps: &mut Vec<Step>) {
        let current = self.get_validator(validator);
        let round_count = config.round_counts[usize::from(current.view)] as u8;
        for round in 0..round_count {
            let seen_block = current.seen_blocks[usize::from(round)];
            let mut is_round_proposed = false;
            for index in self.list_proposed_blocks() {
                let block = self.get_block(index);
                if (block.view, block.round) != (current.view, round) {
                    continue;
                }
                is_round_proposed = true;
                if seen_block.is_none_or(|seen| seen == index)
                    && !contains_validator(block.echoed_by, validator)
                    && self.is_acceptable_parent(config, validator, round, block.parent)
                {
                    steps.push(Step::AcceptBlock {
                        validator,
                        block: index,
                    });
                }
            }
            if seen_block.is_some() || (is_round_proposed && config.liar_count == 0) {
                continue;
            }
            let has_choice = match config.commit_rule {
                ModelCommitRule::ParentSelected => round + 1 < round_count,
                ModelCommitRule::SelfSelected => true,
                _ => false,
            };
            for parent in GENESIS..self.blocks.len() as BlockIndex {
                if !self.is_acceptable_parent(config, validator, round, parent) {
                    continue;
                }
                for &selects_narrow in &[false, true][..=usize::from(has_choice)] {
                    steps.push(Step::AcceptNewBlock {
                        validator,
                        round,
                        parent,
                        selects_narrow,
                    });
                }
            }
        }
    }

    /// C1: the condition on a proposal's parent.
    fn is_acceptable_parent(
        &self,
        config: &ModelConfig,
        validator: u8,
        round: u8,
        parent: BlockIndex,
    ) -> bool {
        let current = self.get_validator(validator);
        let parent_rank = self.get_rank(parent);
        let is_certified = self.has_quorum_certificate(config, parent);
        if round > 0 {
            return parent_rank == Some((current.view, round - 1))
                && (is_certified
                    || contains_validator(self.get_block(parent).echoed_by, validator));
        }
        is_certified
            && parent_rank < Some((current.view, 0))
            && (parent_rank >= self.get_rank(current.lock)
                || config.has_mutation(ModelMutation::NoLockRule))
    }

    pub fn apply_step(&mut self, config: &ModelConfig, step: Step) {
        match step {
            Step::AcceptNewBlock {
                validator,
                round,
                parent,
                selects_narrow,
            } => {
                self.blocks.push(Block {
                    view: self.get_validator(validator).view,
                    round,
                    parent,
                    selects_narrow,
                    ..Block::default()
                });
                self.accept_block(config, validator, self.blocks.len() as BlockIndex - 1);
            }
            Step::AcceptBlock { validator, block } => self.accept_block(config, validator, block),
            Step::ReceiveQuorumCertificate { validator, block } => {
                self.raise_lock(validator, block);
                self.blocks[usize::from(block)].certificate_held_by |= 1 << validator;
                if config.commit_rule == ModelCommitRule::Baseline {
                    self.continue_commit_wait(validator, block, config.get_commit_wait(false));
                }
            }
            Step::EnterView { validator, view } => self.enter_view(config, validator, view),
            Step::ExpireOldestDeadline => {
                let deadline = self.deadlines.remove(0);
                self.handle_deadline(deadline);
            }
        }
        while self.cast_votes(config) {}
        let mut deadlines = std::mem::take(&mut self.deadlines);
        deadlines.retain(|&deadline| self.can_have_effect(config, deadline));
        self.deadlines = deadlines;
    }

    /// C1: echoes the block and starts the wait of C2.
    fn accept_block(&mut self, config: &ModelConfig, validator: u8, index: BlockIndex) {
        let block = *self.get_block(index);
        self.blocks[usize::from(index)].echoed_by |= 1 << validator;
        self.validators[usize::from(validator)].seen_blocks[usize::from(block.round)] = Some(index);
        if block.round == 0 {
            self.raise_lock(validator, block.parent);
        }
        self.deadlines.push(Deadline::Echo { block: index });
        if config.commit_rule != ModelCommitRule::Baseline {
            let wait = config.get_commit_wait(self.is_narrow(config, index));
            self.continue_commit_wait(validator, index, wait);
        }
    }

    /// C5: broadcasts the blame certificate and a status, and starts the view-change wait.
    fn enter_view(&mut self, config: &ModelConfig, validator: u8, view: u8) {
        let current = &mut self.validators[usize::from(validator)];
        let lock = current.lock;
        current.view = view;
        current.is_active = false;
        current.has_evidence = false;
        current.seen_blocks = [None; MAX_ROUND_COUNT];
        self.deadlines.push(Deadline::Status { view, lock });
        self.continue_view_change_wait(validator, view, config.get_view_change_wait());
    }

    fn handle_deadline(&mut self, deadline: Deadline) {
        match deadline {
            Deadline::Echo { block } => self.deliver_echo(block),
            Deadline::Evidence { view } => {
                for receiver in &mut self.validators {
                    receiver.has_evidence |= receiver.view == view;
                }
            }
            Deadline::Status { lock, .. } => {
                for receiver in self.list_validators() {
                    if !self.get_validator(receiver).is_active {
                        self.raise_lock(receiver, lock);
                    }
                }
            }
            Deadline::CommitWait {
                validator,
                block,
                remaining,
            } => self.continue_commit_wait(validator, block, remaining - 1),
            Deadline::ViewChangeWait {
                validator,
                view,
                remaining,
            } => self.continue_view_change_wait(validator, view, remaining - 1),
        }
    }

    /// C0: records the leader's signature; a second one for a round is evidence.
    fn deliver_echo(&mut self, index: BlockIndex) {
        let Block { view, round, .. } = *self.get_block(index);
        let mut is_detected = false;
        for receiver in &mut self.validators {
            if receiver.view == view
                && !receiver.has_evidence
                && *receiver.seen_blocks[usize::from(round)].get_or_insert(index) != index
            {
                receiver.has_evidence = true;
                is_detected = true;
            }
        }
        if is_detected {
            self.deadlines.push(Deadline::Evidence { view });
        }
    }

    fn continue_commit_wait(&mut self, validator: u8, block: BlockIndex, remaining: u8) {
        if remaining == 0 {
            self.blocks[usize::from(block)].wait_expired_for |= 1 << validator;
        } else {
            self.deadlines.push(Deadline::CommitWait {
                validator,
                block,
                remaining,
            });
        }
    }

    fn continue_view_change_wait(&mut self, validator: u8, view: u8, remaining: u8) {
        if remaining == 0 {
            self.validators[usize::from(validator)].is_active = true;
        } else {
            self.deadlines.push(Deadline::ViewChangeWait {
                validator,
                view,
                remaining,
            });
        }
    }

    fn raise_lock(&mut self, validator: u8, block: BlockIndex) {
        if self.get_rank(block) > self.get_rank(self.get_validator(validator).lock) {
            self.validators[usize::from(validator)].lock = block;
        }
    }

    fn is_narrow(&self, config: &ModelConfig, index: BlockIndex) -> bool {
        let block = self.get_block(index);
        match config.commit_rule {
            ModelCommitRule::Baseline | ModelCommitRule::Wide => false,
            ModelCommitRule::Narrow => true,
            ModelCommitRule::ParentSelected => {
                block.round > 0 && self.get_block(block.parent).selects_narrow
            }
            ModelCommitRule::SelfSelected => block.selects_narrow,
        }
    }

    /// C2 and C3: casts every permitted vote and commit vote, and returns whether there was one.
    /// They go to the leader only and disable nothing, so a later one is never more dangerous.
    fn cast_votes(&mut self, config: &ModelConfig) -> bool {
        let mut has_changed = false;
        for index in self.list_proposed_blocks() {
            let block = *self.get_block(index);
            let signers = self.select_validators(|validator| validator.is_signing_in(block.view));
            let mut voters = block.echoed_by & signers;
            let mut commit_voters = block.certificate_held_by & signers;
            if !self.has_quorum_certificate(config, block.parent) {
                voters &= self.get_block(block.parent).voted_by;
            }
            if config.commit_rule == ModelCommitRule::Baseline {
                if count_validators(block.voted_by) < config.get_honest_count() {
                    commit_voters &= block.wait_expired_for;
                }
            } else if count_validators(block.echoed_by)
                < config.get_honest_echo_threshold(self.is_narrow(config, index))
            {
                voters &= block.wait_expired_for;
            }
            has_changed |=
                (voters & !block.voted_by) | (commit_voters & !block.commit_voted_by) != 0;
            self.blocks[usize::from(index)].voted_by |= voters;
            self.blocks[usize::from(index)].commit_voted_by |= commit_voters;
        }
        has_changed
    }

    pub fn select_validators(&self, predicate: impl Fn(&Validator) -> bool) -> ValidatorSet {
        self.list_validators()
            .filter(|&index| predicate(self.get_validator(index)))
            .fold(0, |set, index| set | 1 << index)
    }

    /// Returns `false` if the expiry of `deadline` can no longer change or constrain anything.
    fn can_have_effect(&self, config: &ModelConfig, deadline: Deadline) -> bool {
        if config.has_unbounded_delays {
            return false;
        }
        match deadline {
            Deadline::Echo { block: index } => {
                let block = self.get_block(index);
                self.validators.iter().any(|receiver| {
                    receiver.may_sign_in(block.view)
                        && receiver.seen_blocks[usize::from(block.round)] != Some(index)
                })
            }
            Deadline::Evidence { view } => {
                self.validators.iter().any(|peer| peer.may_sign_in(view))
            }
            Deadline::Status { view, lock } => self.validators.iter().any(|receiver| {
                receiver.view < view || self.get_rank(receiver.lock) < self.get_rank(lock)
            }),
            Deadline::CommitWait {
                validator, block, ..
            } => {
                let block = self.get_block(block);
                let finished = if config.commit_rule == ModelCommitRule::Baseline {
                    block.commit_voted_by
                } else {
                    block.voted_by
                };
                self.get_validator(validator).is_signing_in(block.view)
                    && !contains_validator(finished, validator)
            }
            Deadline::ViewChangeWait {
                validator, view, ..
            } => self.get_validator(validator).view == view,
        }
    }
}
