//! Exhaustive model check of consensus rules C0-C5.
//!
//! The model shares no code with `vatrena-consensus`. It restates the rules over abstract blocks,
//! and [`check_model`] visits every reachable state in search of two conflicting commit
//! certificates.
//!
//! # Time
//!
//! Time is dense and needs no clock. Every bound is a multiple of Δ, so deadlines expire in the
//! order of their creation and one FIFO queue represents them exactly. A broadcast appends its
//! delivery deadline. A timer appends an entry behind the broadcasts of the same step, which is
//! the timer's margin, and a timer of 2Δ passes through the queue twice. The adversary interleaves
//! the expiry of the oldest entry with all other steps.
//!
//! # The adversary
//!
//! Each abstraction gives the adversary at least the power that it has in the real protocol:
//!
//! - If there is a liar, a liar leads every view. Without one, a leader signs one block per round.
//! - Liars contribute every signature that the adversary can use.
//! - Votes and commit votes go to the leader only. A certificate exists as soon as enough honest
//!   validators have signed, and the adversary shows it to any validator at any time, or never.
//! - A blame certificate for any view is available at any time.
//! - A message that enables a step can arrive as soon as it is sent. A message that prevents a
//!   step (an echo of a rival, evidence, a lock) arrives at its deadline.
//! - There is no window W, no timestamp check, no availability check and no wait for q statuses.
//!
//! Disks, restarts (C7) and progress (C6) are left to the simulator.

mod fingerprint;
mod rules;
mod search;
mod state;

use std::fmt;

pub use search::{ModelReport, check_model};

/// Upper bound on honest validators. Symmetry reduction enumerates their permutations.
pub const MAX_HONEST_COUNT: usize = 5;
/// Upper bound on the length of [`ModelConfig::round_counts`].
pub const MAX_VIEW_COUNT: usize = 4;
/// Upper bound on each entry of [`ModelConfig::round_counts`].
pub const MAX_ROUND_COUNT: usize = 4;

/// The rule that decides when a validator votes and commit-votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ModelCommitRule {
    /// Vote with the echo; commit-vote 2Δ after the quorum certificate, or on n votes.
    Baseline,
    /// Vote on (n + f) / 2 + 1 echoes or after 2Δ.
    Wide,
    /// Vote on n + f - q + 1 echoes or after Δ.
    Narrow,
    /// The parent's header selects wide or narrow, and round 0 is wide.
    ParentSelected,
    /// Each block selects its own setting. This rule is unsafe; the protocol does not offer it.
    SelfSelected,
}

/// A rule to leave out, in order to show that the search finds the resulting fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ModelMutation {
    /// The wait of C2, or of the baseline rule, has length zero.
    NoCommitWait,
    /// The wait of C2, or of the baseline rule, is shorter by Δ.
    ShortCommitWait,
    /// One echo fewer permits an early vote.
    LowEchoThreshold,
    /// A view becomes active without the wait of 2Δ.
    NoViewChangeWait,
    /// The wait before a view becomes active is Δ.
    ShortViewChangeWait,
    /// A proposal of round 0 is accepted whatever the rank of its parent.
    NoLockRule,
}

/// The bounds and the protocol variant of one search.
#[derive(Clone, Debug, clap::Args)]
pub struct ModelConfig {
    /// Committee size n.
    #[arg(long = "validators")]
    pub validator_count: usize,
    /// Number of validators that the adversary controls.
    #[arg(long = "liars")]
    pub liar_count: usize,
    /// Number of rounds in each view, such as 2,1 for two views.
    #[arg(long = "rounds", value_delimiter = ',', required = true)]
    pub round_counts: Vec<usize>,
    #[arg(long, value_enum, default_value = "parent-selected")]
    pub commit_rule: ModelCommitRule,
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
        "{validator_count} validators with {liar_count} liars must leave 1 to {MAX_HONEST_COUNT} honest validators and fewer liars than a quorum"
    )]
    Committee {
        validator_count: usize,
        liar_count: usize,
    },
    #[error("rounds {0:?} must list 1 to {MAX_VIEW_COUNT} views of 1 to {MAX_ROUND_COUNT} rounds")]
    RoundCounts(Vec<usize>),
}

impl ModelConfig {
    fn validate_fields(&self) -> Result<(), ModelConfigError> {
        let honest_count = self.validator_count.saturating_sub(self.liar_count);
        if !(1..=MAX_HONEST_COUNT).contains(&honest_count) || self.liar_count >= self.get_quorum() {
            return Err(ModelConfigError::Committee {
                validator_count: self.validator_count,
                liar_count: self.liar_count,
            });
        }
        let is_valid_count = |count: &usize| (1..=MAX_ROUND_COUNT).contains(count);
        if !(1..=MAX_VIEW_COUNT).contains(&self.round_counts.len())
            || !self.round_counts.iter().all(is_valid_count)
        {
            return Err(ModelConfigError::RoundCounts(self.round_counts.clone()));
        }
        Ok(())
    }

    fn get_honest_count(&self) -> usize {
        self.validator_count - self.liar_count
    }

    fn get_quorum(&self) -> usize {
        self.validator_count / 2 + 1
    }

    /// Returns the number of honest signatures that complete a certificate.
    fn get_honest_quorum(&self) -> usize {
        self.get_quorum() - self.liar_count
    }

    /// Returns the number of honest echoes that permit an early vote.
    fn get_honest_echo_threshold(&self, is_narrow: bool) -> usize {
        let fault_limit = (self.validator_count - 1) / 2;
        let threshold = if is_narrow {
            self.validator_count + fault_limit - self.get_quorum() + 1
        } else {
            (self.validator_count + fault_limit) / 2 + 1
        };
        let reduction = usize::from(self.has_mutation(ModelMutation::LowEchoThreshold));
        threshold.saturating_sub(self.liar_count + reduction)
    }

    /// Returns the commit wait in multiples of Δ.
    fn get_commit_wait(&self, is_narrow: bool) -> u8 {
        let wait = if is_narrow { 1 } else { 2 };
        match self.mutation {
            _ if self.has_unbounded_delays => 0,
            Some(ModelMutation::NoCommitWait) => 0,
            Some(ModelMutation::ShortCommitWait) => wait - 1,
            _ => wait,
        }
    }

    /// Returns the view-change wait in multiples of Δ.
    fn get_view_change_wait(&self) -> u8 {
        match self.mutation {
            _ if self.has_unbounded_delays => 0,
            Some(ModelMutation::NoViewChangeWait) => 0,
            Some(ModelMutation::ShortViewChangeWait) => 1,
            _ => 2,
        }
    }

    fn has_mutation(&self, mutation: ModelMutation) -> bool {
        self.mutation == Some(mutation)
    }
}

impl fmt::Display for ModelConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "n = {}, liars = {}, rounds {:?}, {:?}",
            self.validator_count, self.liar_count, self.round_counts, self.commit_rule
        )?;
        if self.has_unbounded_delays {
            write!(formatter, ", unbounded delays")?;
        }
        if let Some(mutation) = self.mutation {
            write!(formatter, ", {mutation:?}")?;
        }
        Ok(())
    }
}
