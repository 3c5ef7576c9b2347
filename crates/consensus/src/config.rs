//! The configuration, and every threshold and timeout that derives from it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatrena_types::{CommitRule, Committee, Parameters, VoteSetting};

/// An idle leader proposes an empty block this often.
pub(crate) const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);

/// Safety waits are lengthened by this fraction, which covers clocks that run up to 1.5% fast.
const DRIFT_MARGIN_DIVISOR: u32 = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Config {
    /// From the genesis file.
    pub parameters: Parameters,
    /// The write-ahead log is rewritten after this many appends. A block appends two records, about
    /// 5 KB in all for 64 validators. Default: 2,048.
    pub checkpoint_record_count: usize,
    /// Default: to the leader.
    pub vote_routing: VoteRouting,
    /// The longest that the driver delays a lazy message. The forecast of early announcements
    /// subtracts the acknowledgements' share of it. Default: zero.
    pub lazy_delay: Duration,
    /// Makes the protocol unsafe. Default: none.
    #[cfg(feature = "simulation")]
    pub removed_rule: Option<RemovedRule>,
}

/// Who receives a validator's votes. Validators need not agree on it.
///
/// Each broadcast saves one message delay per block, once a quorum uses it, and costs every validator
/// n - 1 more messages each way per block. It pays off in a small committee or on long links; with
/// many validators the added packets slow every other message. See `journal/ordering-latency.md`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VoteRouting {
    #[default]
    Leader,
    BroadcastCommitVotes,
    BroadcastAll,
}

impl VoteRouting {
    pub(crate) fn broadcasts_votes(self) -> bool {
        self == Self::BroadcastAll
    }

    pub(crate) fn broadcasts_commit_votes(self) -> bool {
        self != Self::Leader
    }
}

/// A safety rule that the simulator removes, to show that it can find the resulting fork.
#[cfg(feature = "simulation")]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RemovedRule {
    /// The wait of C2, or AlterBFT's wait before the commit vote.
    CommitWait,
    /// The 2Δ before a view becomes active (C5).
    ViewChangeWait,
    /// The comparison of round 0's parent with the lock (C1).
    Lock,
}

impl Config {
    pub fn new(parameters: Parameters) -> Self {
        Self {
            parameters,
            checkpoint_record_count: 2_048,
            vote_routing: VoteRouting::default(),
            lazy_delay: Duration::ZERO,
            #[cfg(feature = "simulation")]
            removed_rule: None,
        }
    }
}

/// The values that the rules use. `docs/protocol.md` derives each timeout.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Settings {
    pub commit_rule: CommitRule,
    pub vote_routing: VoteRouting,
    pub lazy_delay: Duration,
    pub validator_count: usize,
    pub fault_limit: usize,
    pub quorum: usize,
    /// W.
    pub window_rounds: u64,
    pub delta: Duration,
    pub block_interval: Duration,
    pub startup_timeout: Duration,
    pub availability_ttl_ms: u64,
    pub max_clock_skew_ms: u64,
    /// Δ plus the drift margin: the unit of the waits before a vote or a commit vote.
    pub commit_wait_unit: Duration,
    /// 2Δ plus the drift margin.
    pub view_change_wait: Duration,
    pub enforces_lock: bool,
}

impl Settings {
    pub fn new(config: &Config, committee: &Committee) -> Self {
        let parameters = &config.parameters;
        let delta = Duration::from_millis(parameters.delta_ms);
        let padded_delta = delta + delta / DRIFT_MARGIN_DIVISOR;
        let settings = Self {
            commit_rule: parameters.commit_rule,
            vote_routing: config.vote_routing,
            lazy_delay: config.lazy_delay,
            validator_count: committee.get_size(),
            fault_limit: committee.get_fault_limit(),
            quorum: committee.get_quorum(),
            window_rounds: parameters.window_rounds,
            delta,
            block_interval: Duration::from_millis(parameters.block_interval_ms),
            startup_timeout: Duration::from_millis(parameters.startup_timeout_ms),
            availability_ttl_ms: parameters.availability_ttl_ms,
            max_clock_skew_ms: parameters.max_clock_skew_ms,
            commit_wait_unit: padded_delta,
            view_change_wait: 2 * padded_delta,
            enforces_lock: true,
        };
        #[cfg(feature = "simulation")]
        let settings = match config.removed_rule {
            None => settings,
            Some(RemovedRule::CommitWait) => Self {
                commit_wait_unit: Duration::ZERO,
                ..settings
            },
            Some(RemovedRule::ViewChangeWait) => Self {
                view_change_wait: Duration::ZERO,
                ..settings
            },
            Some(RemovedRule::Lock) => Self {
                enforces_lock: false,
                ..settings
            },
        };
        settings
    }

    /// Returns the setting of a round. `parent_choice` is `None` for round 0.
    pub fn select_vote_setting(&self, parent_choice: Option<VoteSetting>) -> VoteSetting {
        match self.commit_rule {
            CommitRule::Adaptive => parent_choice.unwrap_or(VoteSetting::Wide),
            CommitRule::Narrow => VoteSetting::Narrow,
            CommitRule::Wide | CommitRule::AlterBft => VoteSetting::Wide,
        }
    }

    /// Returns E of C2.
    pub fn get_echo_threshold(&self, setting: VoteSetting) -> usize {
        let size_with_faults = self.validator_count + self.fault_limit;
        match setting {
            VoteSetting::Wide => size_with_faults / 2 + 1,
            VoteSetting::Narrow => size_with_faults + 1 - self.quorum,
        }
    }

    /// Returns T of C2.
    pub fn get_vote_wait(&self, setting: VoteSetting) -> Duration {
        match setting {
            VoteSetting::Wide => 2 * self.commit_wait_unit,
            VoteSetting::Narrow => self.commit_wait_unit,
        }
    }

    /// Returns how many certified but unfinalized rounds of a view are remembered.
    pub fn get_history_rounds(&self) -> u64 {
        4 * self.window_rounds
    }

    /// Returns the least time from a proposal to a next one that concludes no poll.
    pub fn get_min_block_interval(&self) -> Duration {
        self.block_interval.min(self.delta / 2)
    }

    /// Returns the sustained interval between acceptances (C1). An honest leader proposes at most
    /// twice per [`Self::get_min_block_interval`]: with a poll, and without one.
    pub fn get_acceptance_interval(&self) -> Duration {
        self.get_min_block_interval() / 3
    }

    pub fn get_silence_timeout(&self) -> Duration {
        3 * self.delta
    }

    /// Returns how long after entering its view a leader waits for `NewView` messages.
    pub fn get_new_view_timeout(&self) -> Duration {
        5 * self.delta
    }

    /// Returns how long after activation a validator waits for round 0.
    pub fn get_first_proposal_timeout(&self) -> Duration {
        8 * self.delta
    }

    /// Returns how long after an announcement its sender waits for any proposal.
    pub fn get_proposal_timeout(&self) -> Duration {
        self.block_interval + 5 * self.delta
    }

    /// Returns how long a validator that has an unfinalized proposal waits for any commit certificate.
    pub fn get_commit_timeout(&self, slack: Duration, sync_latency: Duration) -> Duration {
        9 * self.delta + slack + 4 * sync_latency
    }

    pub fn get_progress_timeout(&self) -> Duration {
        IDLE_BLOCK_INTERVAL + 14 * self.delta
    }

    /// Returns how long an announced tip stays unproposed before its owner complains.
    pub fn get_complaint_delay(&self) -> Duration {
        self.block_interval + 6 * self.delta
    }

    pub fn get_complaint_timeout(&self) -> Duration {
        self.block_interval + 14 * self.delta
    }

    /// Returns by how much a proposal's timestamp may precede its receipt.
    pub fn get_max_proposal_age_ms(&self) -> u64 {
        self.max_clock_skew_ms + 14 * self.delta.as_millis() as u64
    }
}
