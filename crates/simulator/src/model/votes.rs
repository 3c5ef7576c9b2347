//! The conditions for votes and fast votes.

use super::state::{BlockIndex, GENESIS, NARROW, State, ValidatorSet, count_validators};
use super::{ModelConfig, ModelMutation};

impl State {
    /// Returns the voter set of a block's round.
    pub fn get_members(&self, config: &ModelConfig, index: BlockIndex) -> ValidatorSet {
        let block = self.get_block(index);
        match config.mutation {
            Some(ModelMutation::SelfSelectedSetting) => block.child_members,
            _ if block.round > 0 => self.get_block(block.parent).child_members,
            Some(ModelMutation::PreviousRules) => config.get_honest_validators(),
            _ if block.view > 0 => NARROW,
            _ => self.get_block(GENESIS).child_members,
        }
    }

    /// Returns the validators that may fast-vote for a block, and how many of them complete a certificate.
    pub fn get_fast_rule(&self, config: &ModelConfig, index: BlockIndex) -> (ValidatorSet, usize) {
        let all = config.get_honest_validators();
        let (voters, members) = match (self.get_members(config, index), config.mutation) {
            (NARROW, Some(ModelMutation::FastVoteForNarrowBlock)) => (all, all),
            (NARROW, _) => (NARROW, all),
            (members, Some(ModelMutation::NonMemberFastVote)) => (all, members),
            (members, _) => (members, members),
        };
        (voters, config.get_honest_fast_quorum(members))
    }

    /// Casts every permitted vote and fast vote, and returns whether there was one. They disable
    /// nothing, so a later one is never more dangerous.
    pub fn cast_votes(&mut self, config: &ModelConfig) -> bool {
        let mut has_changed = false;
        for index in self.list_proposed_blocks() {
            let block = *self.get_block(index);
            let signers = self.select_validators(|validator| {
                validator.is_signing_in(block.view)
                    && self.is_above_lock(config, index, validator.lock)
            }) & !block.pending_acceptors;
            let fast_voters = signers & self.select_fast_voters(config, index);
            let voters = signers & self.select_voters(config, index);
            has_changed |= (fast_voters & !block.fast_voted_by) | (voters & !block.voted_by) != 0;
            self.get_block_mut(index).fast_voted_by |= fast_voters;
            self.get_block_mut(index).voted_by |= voters;
        }
        has_changed
    }

    /// Returns the validators for which the parent of `index` needs no vote of their own.
    fn select_parent_confirmers(&self, config: &ModelConfig, index: BlockIndex) -> ValidatorSet {
        let block = self.get_block(index);
        let accepts_certified = config.has_mutation(ModelMutation::UnconfirmedParent)
            || config.has_mutation(ModelMutation::PreviousRules);
        if block.round == 0
            || self.is_committed(config, block.parent)
            || (accepts_certified && self.is_certified(config, block.parent))
        {
            ValidatorSet::MAX
        } else {
            self.get_block(block.parent).commit_voted_by
        }
    }

    fn select_fast_voters(&self, config: &ModelConfig, index: BlockIndex) -> ValidatorSet {
        let block = self.get_block(index);
        let parent = self.get_block(block.parent);
        let (voters, _) = self.get_fast_rule(config, index);
        if voters == NARROW || config.has_mutation(ModelMutation::PreviousRules) {
            return 0;
        }
        let needs_confirmation = config.has_voter_sets
            && self.get_members(config, index) != self.get_members(config, block.parent)
            && !config.has_mutation(ModelMutation::UnconfirmedVoterSetChange);
        let parent_voters = match config.mutation {
            Some(ModelMutation::FastVoteOutOfOrder) => ValidatorSet::MAX,
            _ if needs_confirmation => 0,
            Some(ModelMutation::NoFastVoteBarrier) => parent.fast_voted_by,
            _ => parent.fast_voted_by & parent.echo_barrier_passed_by,
        };
        voters & block.echoed_by & (parent_voters | self.select_parent_confirmers(config, index))
    }

    fn select_voters(&self, config: &ModelConfig, index: BlockIndex) -> ValidatorSet {
        let block = self.get_block(index);
        let parent = self.get_block(block.parent);
        let mut voters = block.wait_barrier_passed_by;
        if config.has_mutation(ModelMutation::PreviousRules)
            && count_validators(block.echoed_by)
                >= config.get_honest_echo_threshold(self.get_members(config, index) == NARROW)
        {
            voters |= block.echo_barrier_passed_by;
        }
        let parent_voters = match config.mutation {
            Some(ModelMutation::VoteOutOfOrder) => ValidatorSet::MAX,
            Some(ModelMutation::VoteAfterParentFastVote) => parent.voted_by | parent.fast_voted_by,
            _ => parent.voted_by,
        };
        voters & (parent_voters | self.select_parent_confirmers(config, index))
    }
}
