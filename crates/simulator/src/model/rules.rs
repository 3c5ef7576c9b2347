//! The effect of each step: the consensus rules as a transition relation.

use super::lock::Lock;
use super::state::{Block, BlockIndex, Deadline, GENESIS, State, Step, contains_validator};
use super::{MAX_ROUND_COUNT, ModelConfig, ModelMutation};

impl State {
    /// Returns `false` if the step gains the adversary nothing, so that its result can be skipped.
    pub fn apply_step(&mut self, config: &ModelConfig, step: Step) -> bool {
        match step {
            Step::AcceptNewBlock {
                validator,
                round,
                parent,
                child_members,
            } => {
                self.blocks.push(Block {
                    view: self.get_validator(validator).view,
                    round,
                    parent,
                    child_members,
                    ..Block::default()
                });
                self.accept_block(config, validator, self.blocks.len() as BlockIndex - 1);
            }
            Step::AcceptBlock { validator, block } => self.accept_block(config, validator, block),
            Step::FinishEcho { validator, block } => self.finish_echo(config, validator, block),
            Step::WriteLock { validator, lock } => {
                self.write_lock(config, validator, lock);
                self.raise_lock(config, validator, lock);
            }
            Step::Confirm { validator, lock } => {
                if config.has_lock_first() {
                    self.write_lock(config, validator, lock);
                }
                self.cast_commit_votes(config, validator, lock);
            }
            Step::ConfirmAndStall { validator, lock } => {
                if config.has_mutation(ModelMutation::NoResynchronization) {
                    self.expire_deadlines(config, self.deadlines.len());
                }
                self.cast_commit_votes(config, validator, lock);
                let stalled = self.get_validator_mut(validator);
                (stalled.view, stalled.is_active) = (config.round_counts.len() as u8, false);
            }
            Step::ExceedBudget { validator } => {
                self.get_validator_mut(validator).is_throttled = true
            }
            Step::EnterView { validator, view } => self.enter_view(config, validator, view),
            Step::ExpireOldestTimer => {
                self.expire_deadlines(config, self.get_next_deadlines().len())
            }
        }
        while self.accept_echoed_blocks(config) | self.cast_votes(config) {}
        let mut index = 0;
        while let Some(&deadline) = self.deadlines.get(index) {
            if self.can_have_effect(config, deadline)
                && !self.deadlines[..index].contains(&deadline)
            {
                index += 1;
            } else {
                self.deadlines.remove(index);
            }
        }
        self.is_useful_step(config, step)
    }

    /// An echo that leads to no signature only prevents steps. A validator that can no longer vote
    /// need not accept a block before the moment of its fast vote.
    fn is_useful_step(&self, config: &ModelConfig, step: Step) -> bool {
        let (validator, block) = match step {
            Step::AcceptNewBlock { validator, .. } => (validator, self.blocks.len() as u8 - 1),
            Step::AcceptBlock { validator, block } => (validator, block),
            _ => return true,
        };
        (self.may_vote(config, validator)
            && self.is_above_lock(config, block, self.get_validator(validator).lock))
            || contains_validator(self.get_block(block).fast_voted_by, validator)
            || config.has_mutation(ModelMutation::PreviousRules)
    }

    fn expire_deadlines(&mut self, config: &ModelConfig, count: usize) {
        for _ in 0..count {
            let deadline = self.deadlines.remove(0);
            self.handle_deadline(config, deadline);
        }
    }

    /// Returns whether a barrier that begins now leaves `validator` signing in its view: its sockets
    /// hold no blame certificate of that view, and no rival of a block that it knows.
    pub fn passes_barrier(&self, validator: u8) -> bool {
        let view = self.get_validator(validator).view;
        let mut is_round_known = [false; MAX_ROUND_COUNT];
        let mut known_blocks = self.blocks[1..].iter().filter(|block| {
            block.view == view
                && (block.has_echo_arrived || contains_validator(block.echoed_by, validator))
        });
        self.arrived_view <= view
            && !known_blocks
                .any(|block| std::mem::replace(&mut is_round_known[usize::from(block.round)], true))
    }

    /// Returns whether `validator` may still cast an ordinary vote in its view. A barrier that fails
    /// once fails ever after.
    pub fn may_vote(&self, config: &ModelConfig, validator: u8) -> bool {
        self.passes_barrier(validator) || config.has_mutation(ModelMutation::NoVoteBarrier)
    }

    /// C1.2: the certificate of round 0's parent becomes the lock.
    fn lock_parent(&mut self, config: &ModelConfig, validator: u8, index: BlockIndex) {
        let block = *self.get_block(index);
        if block.round == 0
            && let Some(lock) = self.find_parent_lock(config, validator, block.parent)
        {
            self.raise_lock(config, validator, lock);
        }
    }

    /// C11: accepts each early block that meets C1 in an active view, and returns whether there was one.
    /// An echo without an acceptance only prevents steps, so the adversary gains nothing by a delay.
    fn accept_echoed_blocks(&mut self, config: &ModelConfig) -> bool {
        let mut has_changed = false;
        for index in self.list_proposed_blocks() {
            let block = *self.get_block(index);
            let active = self.select_validators(|validator| validator.is_signing_in(block.view));
            for validator in self.list_validators() {
                if contains_validator(block.pending_acceptors & active, validator)
                    && self.is_acceptable_parent(config, validator, 0, block.parent)
                {
                    self.get_block_mut(index).pending_acceptors &= !(1 << validator);
                    self.lock_parent(config, validator, index);
                    has_changed = true;
                }
            }
        }
        has_changed
    }

    /// C1 and C11: begins to write the echo.
    fn accept_block(&mut self, config: &ModelConfig, validator: u8, index: BlockIndex) {
        self.get_block_mut(index).echoed_by |= 1 << validator;
        if self.get_validator(validator).is_active
            || config.has_mutation(ModelMutation::NoSecondLockCheck)
        {
            self.lock_parent(config, validator, index);
        } else {
            self.get_block_mut(index).pending_acceptors |= 1 << validator;
        }
        // Without a fast vote, a partly written echo enables nothing, so it may as well begin later.
        let needs_partial_write =
            contains_validator(self.get_fast_rule(config, index).0, validator)
                || matches!(
                    config.mutation,
                    Some(ModelMutation::VoteWaitBeforeWrite | ModelMutation::PreviousRules)
                );
        if !config.has_stalls || !needs_partial_write {
            self.finish_echo(config, validator, index);
        }
        if config.has_mutation(ModelMutation::FastVoteBarrierBeforeWrite) {
            self.run_echo_barrier(config, validator, index);
        }
        if config.has_mutation(ModelMutation::VoteWaitBeforeWrite) {
            self.start_vote_wait(config, validator, index);
        }
    }

    fn finish_echo(&mut self, config: &ModelConfig, validator: u8, block: BlockIndex) {
        self.get_block_mut(block).echo_written_by |= 1 << validator;
        self.write_message(validator, Deadline::Echo { block });
        self.run_echo_barrier(config, validator, block);
        if !config.has_mutation(ModelMutation::VoteWaitBeforeWrite) {
            self.start_vote_wait(config, validator, block);
        }
    }

    fn run_echo_barrier(&mut self, config: &ModelConfig, validator: u8, block: BlockIndex) {
        // The barrier matters only to the fast vote for a child, or to an early vote.
        let has_effect =
            config.has_mutation(ModelMutation::PreviousRules) || self.can_be_parent(config, block);
        if has_effect && self.passes_barrier(validator) {
            self.get_block_mut(block).echo_barrier_passed_by |= 1 << validator;
        }
    }

    fn start_vote_wait(&mut self, config: &ModelConfig, validator: u8, block: BlockIndex) {
        let wait = config.get_vote_wait(self.get_members(config, block), validator);
        self.continue_vote_wait(config, validator, block, wait);
    }

    fn continue_vote_wait(
        &mut self,
        config: &ModelConfig,
        validator: u8,
        block: BlockIndex,
        remaining: u8,
    ) {
        if remaining > 0 {
            self.deadlines.push(Deadline::VoteWait {
                validator,
                block,
                remaining,
            });
        } else if (self.passes_barrier(validator)
            && self.is_above_lock(config, block, self.get_validator(validator).unread_lock))
            || config.has_mutation(ModelMutation::NoVoteBarrier)
        {
            self.get_block_mut(block).wait_barrier_passed_by |= 1 << validator;
        }
    }

    /// C3: commit-votes for `lock` and for its ancestors of the same view.
    fn cast_commit_votes(&mut self, config: &ModelConfig, validator: u8, lock: Lock) {
        self.raise_lock(config, validator, lock);
        let (mut index, view) = (lock.block, self.get_block(lock.block).view);
        while index != GENESIS && self.get_block(index).view == view {
            self.get_block_mut(index).commit_voted_by |= 1 << validator;
            index = self.get_block(index).parent;
        }
    }

    /// C5: broadcasts the blame certificate, and starts the view-change wait.
    fn enter_view(&mut self, config: &ModelConfig, validator: u8, view: u8) {
        let current = self.get_validator_mut(validator);
        let has_waited = config.has_mutation(ModelMutation::WaitDuringElection)
            && config.round_counts[usize::from(current.view)] == 0
            && current.is_active;
        let wait = config.get_view_change_wait() * u8::from(!has_waited);
        (current.view, current.is_active) = (view, false);
        if !config.has_mutation(ModelMutation::ViewChangeWaitBeforeWrite) {
            self.write_view_change(config, validator);
        }
        self.continue_view_change_wait(config, validator, wait);
    }

    fn write_view_change(&mut self, config: &ModelConfig, validator: u8) {
        let current = *self.get_validator(validator);
        self.write_message(validator, Deadline::Blames { view: current.view });
        if !config.has_lock_first() {
            self.write_lock(config, validator, current.lock);
        }
    }

    fn write_lock(&mut self, config: &ModelConfig, validator: u8, lock: Lock) {
        let receivers = self.select_validators(|_| true) & !self.select_skipped_peers(config, lock);
        self.write_message(validator, Deadline::Lock { lock, receivers });
    }

    fn write_message(&mut self, validator: u8, arrival: Deadline) {
        if !self.get_validator(validator).is_throttled {
            self.deadlines.push(arrival);
        }
    }

    fn continue_view_change_wait(&mut self, config: &ModelConfig, validator: u8, remaining: u8) {
        let current = *self.get_validator(validator);
        if remaining > 0 {
            return self.deadlines.push(Deadline::ViewChangeWait {
                validator,
                view: current.view,
                remaining,
            });
        }
        if config.has_mutation(ModelMutation::ViewChangeWaitBeforeWrite) {
            self.write_view_change(config, validator);
        }
        if !config.has_mutation(ModelMutation::NoActivationBarrier) {
            self.raise_lock(config, validator, current.unread_lock);
        }
        let current = self.get_validator_mut(validator);
        (current.is_active, current.unread_lock) = (true, Lock::GENESIS);
    }

    fn handle_deadline(&mut self, config: &ModelConfig, deadline: Deadline) {
        match deadline {
            Deadline::Echo { block } => self.get_block_mut(block).has_echo_arrived = true,
            Deadline::Blames { view } => self.arrived_view = view,
            Deadline::Lock { lock, receivers } => {
                for receiver in self.list_validators() {
                    if contains_validator(receivers, receiver)
                        && self.is_new_lock(config, receiver, lock)
                    {
                        self.deliver_lock(receiver, lock);
                    }
                }
            }
            Deadline::VoteWait {
                validator,
                block,
                remaining,
            } => self.continue_vote_wait(config, validator, block, remaining - 1),
            Deadline::ViewChangeWait {
                validator,
                remaining,
                ..
            } => self.continue_view_change_wait(config, validator, remaining - 1),
        }
    }

    fn can_be_parent(&self, config: &ModelConfig, index: BlockIndex) -> bool {
        let block = self.get_block(index);
        usize::from(block.round) + 1 < config.round_counts[usize::from(block.view)]
    }

    /// Returns `false` if the expiry of `deadline` can no longer change or constrain anything.
    fn can_have_effect(&self, config: &ModelConfig, deadline: Deadline) -> bool {
        if config.has_unbounded_delays {
            return false;
        }
        match deadline {
            Deadline::Echo { block } => {
                let block = self.get_block(block);
                let receivers = self.select_validators(|peer| peer.may_sign_in(block.view));
                !block.has_echo_arrived && receivers & !block.echoed_by != 0
            }
            Deadline::Blames { view } => {
                self.arrived_view < view && self.validators.iter().any(|peer| peer.view < view)
            }
            Deadline::Lock { lock, .. } => {
                (self.list_validators()).any(|receiver| self.is_new_lock(config, receiver, lock))
            }
            Deadline::VoteWait {
                validator, block, ..
            } => {
                self.get_validator(validator).view == self.get_block(block).view
                    && self.is_above_lock(config, block, self.get_validator(validator).lock)
                    && self.is_above_lock(config, block, self.get_validator(validator).unread_lock)
                    && self.may_vote(config, validator)
                    && !contains_validator(self.get_block(block).voted_by, validator)
            }
            Deadline::ViewChangeWait {
                validator, view, ..
            } => self.get_validator(validator).view == view,
        }
    }
}
