//! Exhaustive model check of the consensus rules, with stalls of honest validators.
//!
//! The model shares no code with `vatrena-consensus`. It restates the rules over abstract blocks,
//! and [`check_model`] visits every reachable state in search of two conflicting commit
//! certificates.
//!
//! # Time
//!
//! Time is dense and needs no clock. Every bound is a multiple of Δ, so deadlines expire in the
//! order of their creation and one FIFO queue represents them exactly. The last write of a broadcast
//! appends its arrival deadline. A timer appends an entry behind the broadcasts of the same step,
//! which is the timer's margin, and a timer of 2Δ passes through the queue twice. The adversary
//! interleaves the expiry of the oldest entry with all other steps.
//!
//! # Stalls
//!
//! Δ bounds the time from a write until the bytes are in the receiver's socket, and nothing else. No
//! step of an honest validator has a deadline, so each can be stalled before any step for any time.
//! An arrived message stays unread, except during a barrier; even then it only decides the
//! signature that the barrier precedes, as if it were read just before the barrier's end. The first
//! and the last write of an echo, which carries the fast vote, are separate steps. A partly
//! written lock or blame certificate needs no step, because the adversary has both already.
//!
//! # The send budget
//!
//! A frame that waits for the sender's budget holds back the barriers behind it, so it is a write that
//! has not happened yet. Without that budget, the adversary makes one honest validator exceed its peers'
//! receive budgets, and their barriers skip it: see [`ModelMutation::NoSendBudget`].
//!
//! # The adversary
//!
//! Each abstraction gives the adversary at least the power that it has in the real protocol:
//!
//! - If any validator is Byzantine, one of them leads every view. Otherwise a leader signs one block
//!   per round.
//! - Byzantine validators contribute every signature that the adversary can use.
//! - A certificate exists as soon as enough honest validators have signed, and the adversary shows
//!   it to any validator at any time, or never. That covers broadcast votes, and a stall after the
//!   write to the first Byzantine validator.
//! - A blame certificate for any view is available at any time.
//! - A message that enables a step can arrive at its first write. A message that prevents a step
//!   (an echo of a rival, a blame certificate, a lock) arrives Δ after its last write.
//! - The adversary decides every election. Its view has no rounds, and a blame certificate leads from
//!   it to any later view, so validators can enter different views of one term.
//! - Every voter set has all Byzantine validators, since each adds a fast vote and raises the threshold by only a
//!   half. So the model names a set by its honest members, and the narrow setting by the empty set.
//! - There is no window W, no timestamp check, no availability check and no wait for q statuses.
//!
//! Disks, restarts, reconnection and progress are left to the simulator.

mod fingerprint;
mod lock;
mod mutation;
mod rules;
mod search;
mod state;
mod steps;
mod votes;

use std::fmt;

pub use mutation::ModelMutation;
pub use search::{ModelReport, check_model};
use state::{NARROW, ValidatorSet, contains_validator, count_validators};

/// Upper bound on honest validators. Symmetry reduction enumerates their permutations.
pub const MAX_HONEST_COUNT: usize = 5;
/// Upper bound on the length of [`ModelConfig::round_counts`].
pub const MAX_VIEW_COUNT: usize = 4;
/// Upper bound on each entry of [`ModelConfig::round_counts`].
pub const MAX_ROUND_COUNT: usize = 4;

/// The bounds and the protocol variant of one search.
#[derive(Clone, Debug, clap::Args)]
pub struct ModelConfig {
    /// Committee size n.
    #[arg(long = "validators")]
    pub validator_count: usize,
    /// Number of validators that the adversary controls.
    #[arg(long = "byzantine")]
    pub byzantine_count: usize,
    /// Number of rounds in each view, such as 2,1 for two views. A view of 0 rounds is an election.
    #[arg(long = "rounds", value_delimiter = ',', required = true)]
    pub round_counts: Vec<usize>,
    /// The first round is wide, as one that follows a committed block of its view may be. Round 0 of
    /// every later view is narrow.
    #[arg(long = "wide-start")]
    pub has_wide_start: bool,
    /// A wide round, the first one included, may have any voter set (L1).
    #[arg(long = "voter-sets")]
    pub has_voter_sets: bool,
    /// Honest validators read every message on arrival, and write every broadcast at once.
    #[arg(long = "no-stalls", action = clap::ArgAction::SetFalse)]
    pub has_stalls: bool,
    /// No validator echoes before its activation (C11). A search then has far fewer states.
    #[arg(long = "no-early-echoes", action = clap::ArgAction::SetFalse)]
    pub has_early_echoes: bool,
    /// Messages between honest validators may take any time.
    #[arg(long = "unbounded-delays")]
    pub has_unbounded_delays: bool,
    /// Rule to remove or weaken.
    #[arg(long, value_enum)]
    pub mutation: Option<ModelMutation>,
}

/// A [`ModelConfig`] outside the bounds of the state representation.
#[derive(Debug, thiserror::Error)]
pub enum ModelConfigError {
    #[error(
        "{validator_count} validators with {byzantine_count} Byzantine must leave 1 to {MAX_HONEST_COUNT} honest validators, and fewer Byzantine ones than a quorum"
    )]
    Committee {
        validator_count: usize,
        byzantine_count: usize,
    },
    #[error("rounds {0:?} must list 1 to {MAX_VIEW_COUNT} views of 0 to {MAX_ROUND_COUNT} rounds")]
    RoundCounts(Vec<usize>),
}

impl ModelConfig {
    fn validate_fields(&self) -> Result<(), ModelConfigError> {
        let honest_count = self.validator_count.saturating_sub(self.byzantine_count);
        if !(1..=MAX_HONEST_COUNT).contains(&honest_count)
            || self.byzantine_count >= self.get_quorum()
        {
            return Err(ModelConfigError::Committee {
                validator_count: self.validator_count,
                byzantine_count: self.byzantine_count,
            });
        }
        let is_valid_count = |count: &usize| *count <= MAX_ROUND_COUNT;
        if !(1..=MAX_VIEW_COUNT).contains(&self.round_counts.len())
            || !self.round_counts.iter().all(is_valid_count)
        {
            return Err(ModelConfigError::RoundCounts(self.round_counts.clone()));
        }
        Ok(())
    }

    fn get_honest_count(&self) -> usize {
        self.validator_count - self.byzantine_count
    }

    fn get_quorum(&self) -> usize {
        self.validator_count / 2 + 1
    }

    /// Returns the number of honest signatures that complete a certificate.
    fn get_honest_quorum(&self) -> usize {
        self.get_quorum() - self.byzantine_count
    }

    fn get_fault_limit(&self) -> usize {
        (self.validator_count - 1) / 2
    }

    fn get_honest_validators(&self) -> ValidatorSet {
        (1 << self.get_honest_count()) - 1
    }

    /// L1: returns the honest members of each voter set that a leader may name.
    fn iter_voter_sets(&self) -> impl Iterator<Item = ValidatorSet> + use<> {
        let min_count = match self.mutation {
            _ if !self.has_voter_sets => self.get_honest_count(),
            Some(ModelMutation::SmallVoterSet) => {
                (self.get_fault_limit() + 1).saturating_sub(self.byzantine_count)
            }
            _ => self.get_honest_quorum(),
        };
        let sets = (1..=self.get_honest_validators()).rev();
        sets.filter(move |&members| count_validators(members) >= min_count)
    }

    /// L3: returns the number of honest fast votes that complete a quorum certificate of a set with the honest `members`.
    fn get_honest_fast_quorum(&self, members: ValidatorSet) -> usize {
        let member_count = match self.mutation {
            Some(ModelMutation::UnsignedVoterSet) => self.get_quorum(),
            _ => count_validators(members) + self.byzantine_count,
        };
        let threshold = (member_count + self.get_fault_limit()) / 2 + 1;
        let is_reduced = match self.mutation {
            Some(ModelMutation::LowVoterSetThreshold) => member_count < self.validator_count,
            mutation => mutation == Some(ModelMutation::LowFastQuorum),
        };
        // The model has only blocks that an honest validator has echoed.
        (threshold.saturating_sub(self.byzantine_count + usize::from(is_reduced))).max(1)
    }

    /// Returns the number of honest echoes that permitted an early vote under the previous rules.
    fn get_honest_echo_threshold(&self, is_narrow: bool) -> usize {
        if is_narrow {
            let threshold = self.validator_count + self.get_fault_limit() - self.get_quorum() + 1;
            threshold - self.byzantine_count
        } else {
            self.get_honest_fast_quorum(self.get_honest_validators())
        }
    }

    /// Returns the wait before a vote in multiples of Δ.
    fn get_vote_wait(&self, members: ValidatorSet, validator: u8) -> u8 {
        let is_narrow = members == NARROW;
        match self.mutation {
            _ if self.has_unbounded_delays => 0,
            Some(ModelMutation::ShortNonMemberWait) if !contains_validator(members, validator) => 1,
            Some(ModelMutation::NoNarrowWait) if is_narrow => 0,
            Some(ModelMutation::ShortWideWait) => 1,
            _ if is_narrow => 1,
            _ => 2,
        }
    }

    /// Returns the view-change wait in multiples of Δ.
    fn get_view_change_wait(&self) -> u8 {
        match self.mutation {
            _ if self.has_unbounded_delays => 0,
            Some(ModelMutation::ShortViewChangeWait) => 1,
            _ => 2,
        }
    }

    /// Returns whether a lock is written before its confirmation, and not on entering a view.
    fn has_lock_first(&self) -> bool {
        !self.has_mutation(ModelMutation::NoLockFirst)
            && !self.has_mutation(ModelMutation::PreviousRules)
    }

    fn has_mutation(&self, mutation: ModelMutation) -> bool {
        self.mutation == Some(mutation)
    }
}

impl fmt::Display for ModelConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "n = {}, Byzantine = {}, rounds {:?}",
            self.validator_count, self.byzantine_count, self.round_counts
        )?;
        if self.has_wide_start {
            write!(formatter, ", wide start")?;
        }
        if self.has_voter_sets {
            write!(formatter, ", voter sets")?;
        }
        if !self.has_stalls {
            write!(formatter, ", no stalls")?;
        }
        if !self.has_early_echoes {
            write!(formatter, ", no early echoes")?;
        }
        if self.has_unbounded_delays {
            write!(formatter, ", unbounded delays")?;
        }
        if let Some(mutation) = self.mutation {
            write!(formatter, ", {mutation:?}")?;
        }
        Ok(())
    }
}
