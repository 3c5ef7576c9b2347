//! Quorum certificates, their ranks, and the locks that they become.

use super::state::{BlockIndex, GENESIS, State, ValidatorSet, count_validators};
use super::{ModelConfig, ModelMutation};

/// A quorum certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Lock {
    pub block: BlockIndex,
    /// Whether it consists of fast votes.
    pub is_fast: bool,
}

impl Lock {
    pub const GENESIS: Self = Self {
        block: GENESIS,
        is_fast: false,
    };
}

impl State {
    /// Returns the quorum certificates that the adversary can assemble for `block`, lowest first.
    pub fn list_certificates(
        &self,
        config: &ModelConfig,
        block: BlockIndex,
    ) -> impl Iterator<Item = Lock> + use<> {
        let votes = self.get_block(block);
        let has_fast = votes.fast_voted_by != 0
            && count_validators(votes.fast_voted_by) >= self.get_fast_rule(config, block).1;
        let has_ordinary =
            block == GENESIS || count_validators(votes.voted_by) >= config.get_honest_quorum();
        [(true, has_fast), (false, has_ordinary)]
            .into_iter()
            .filter_map(move |(is_fast, exists)| exists.then_some(Lock { block, is_fast }))
    }

    /// Returns whether `block` has a certificate of any kind.
    pub fn is_certified(&self, config: &ModelConfig, block: BlockIndex) -> bool {
        self.list_certificates(config, block).next().is_some() || self.is_committed(config, block)
    }

    /// Returns whether `lock` replaces `other`. A certificate for the locked block does not.
    pub fn outranks(&self, config: &ModelConfig, lock: Lock, other: Lock) -> bool {
        let has_tie_break = !config.has_mutation(ModelMutation::NoTieBreak);
        let get_rank = |lock: Lock| (self.get_rank(lock.block), has_tie_break && !lock.is_fast);
        lock.block != other.block && get_rank(lock) > get_rank(other)
    }

    /// Returns whether `block` is in a round above that of `lock`.
    pub fn is_above_lock(&self, config: &ModelConfig, block: BlockIndex, lock: Lock) -> bool {
        self.get_rank(block) > self.get_rank(lock.block)
            || config.has_mutation(ModelMutation::VoteInCertifiedRound)
            || config.has_mutation(ModelMutation::PreviousRules)
    }

    /// C1: returns the lowest certificate of `parent` that permits `validator` to accept round 0.
    pub fn find_parent_lock(
        &self,
        config: &ModelConfig,
        validator: u8,
        parent: BlockIndex,
    ) -> Option<Lock> {
        let own_lock = self.get_validator(validator).lock;
        (self.list_certificates(config, parent))
            .find(|&lock| !self.outranks(config, own_lock, lock))
    }

    /// Returns the peers to which `lock` is not written although it outranks theirs. Skipping any
    /// other peer has no effect.
    pub fn select_skipped_peers(&self, config: &ModelConfig, lock: Lock) -> ValidatorSet {
        self.select_validators(|peer| {
            config.has_mutation(ModelMutation::SkipPeerOfSameRound)
                && self.get_rank(peer.lock.block) == self.get_rank(lock.block)
                && self.outranks(config, lock, peer.lock)
        })
    }

    pub fn is_new_lock(&self, config: &ModelConfig, validator: u8, lock: Lock) -> bool {
        let current = self.get_validator(validator);
        self.outranks(config, lock, current.lock)
            && self.outranks(config, lock, current.unread_lock)
    }

    /// Puts `lock` into the socket. A validator drops a lock of an earlier view once its own view is
    /// active, so the adversary has it read such a lock at once.
    pub fn deliver_lock(&mut self, validator: u8, lock: Lock) {
        let view = self.get_block(lock.block).view;
        let receiver = self.get_validator_mut(validator);
        if !(receiver.is_active && view < receiver.view) {
            receiver.unread_lock = lock;
        }
    }

    pub fn raise_lock(&mut self, config: &ModelConfig, validator: u8, lock: Lock) {
        let mut current = *self.get_validator(validator);
        if self.outranks(config, lock, current.lock) {
            current.lock = lock;
        }
        if !self.outranks(config, current.unread_lock, current.lock) {
            current.unread_lock = Lock::GENESIS;
        }
        *self.get_validator_mut(validator) = current;
    }
}
