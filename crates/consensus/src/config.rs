//! The configuration, and the thresholds and waits that derive from it.

use std::time::Duration;

use vatrena_types::{BlockRef, Committee, Parameters, ValidatorIndex, ValidatorSet, VoteSetting};

use crate::get_fast_quorum;

/// An idle leader proposes an empty block this often.
pub const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// It proposes the first one this long after the last batches. That is the ledger's window between
/// checkpoints, so the block is one, and no balance waits for the next idle block.
pub(crate) const CHECKPOINT_BLOCK_DELAY: Duration = Duration::from_millis(100);

/// The least time between two complaints of one lane, for its owner and for the leader.
pub(crate) const COMPLAINT_INTERVAL: Duration = Duration::from_millis(100);

/// The longest stall of a correct validator (P8).
pub const MAX_STALL: Duration = Duration::from_secs(60);

/// Safety waits are lengthened by this fraction, which covers clocks that run up to 1.5% fast.
const DRIFT_MARGIN_DIVISOR: u32 = 64;
/// The timestamps of a log that is dated ahead advance at this fraction of the elapsed time.
const AHEAD_RATE_DIVISOR: u64 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Config {
    /// From the genesis file.
    pub parameters: Parameters,
    /// The write-ahead log is rewritten after this many appends. A block appends two records, about
    /// 6 KB in all for 64 validators. Default: 2,048.
    pub checkpoint_record_count: usize,
    /// h before its back-off: the time that the deadlines allow for one message or sync. It counts up to Δ. Default: 0.4Δ.
    pub hop: Duration,
    /// The longest that the driver delays a lazy message. Default: zero.
    pub lazy_delay: Duration,
    /// Whether about a third of the validators wait with each lock, and usually need not send it. Default: false.
    pub staggers_locks: bool,
    /// The shortest time without an input after which a peer may have closed its connection (S4).
    /// Must exceed Δ, and the driver must close a connection that is silent for twice as long. Default: 15Δ.
    pub long_stall: Duration,
    /// The longest stall of a correct validator. Must be equal on all. Default: [`MAX_STALL`].
    pub max_stall: Duration,
    /// Reintroduces faults. Default: none.
    #[cfg(feature = "simulation")]
    pub removed_rules: &'static [RemovedRule],
    /// Ranks the tickets of term t like the leaders of the views t, t + 1..., as if the adversary
    /// could predict the lottery. Default: false.
    #[cfg(feature = "simulation")]
    pub is_lottery_rigged: bool,
}

/// A rule that the simulator removes, to show that it can find the resulting fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RemovedRule {
    /// The wait of C2.
    CommitWait,
    /// The 2Δ before a view becomes active (C5).
    ViewChangeWait,
    /// The comparison of round 0's parent with the lock (C1).
    Lock,
    /// Writing the lock to every peer before the commit vote (S2).
    LockFirst,
    /// The bound on the certificates that one input verifies (S3).
    VerificationLimit,
    /// Timing each proposal and complaint until its finalization, the window above the finalized height, and
    /// complaining about a batch that is proposed but not accepted.
    FinalityBound,
    /// The leader's limit on the complaints that it verifies per lane (A5).
    ComplaintLimit,
    /// Repeating a complaint, and monitoring one while an earlier one is open (A5).
    ComplaintRenewal,
    /// Waiting [`Config::max_stall`] for a peer that may be stalled (S4).
    StallTimeout,
    /// Fetching availability certificates from peers, and requiring them for a delivery (C6, C8).
    CertificateRelay,
    /// The confirmed parent that a fast vote needs if the voter set changes (L4).
    VoterSetChange,
    /// The sustained budget for complaints (C6).
    SustainedBudget,
}

impl Config {
    pub fn new(parameters: Parameters) -> Self {
        Self {
            parameters,
            checkpoint_record_count: 2_048,
            hop: Duration::from_millis(parameters.delta_ms) * 2 / 5,
            lazy_delay: Duration::ZERO,
            staggers_locks: false,
            long_stall: 15 * Duration::from_millis(parameters.delta_ms),
            max_stall: MAX_STALL,
            #[cfg(feature = "simulation")]
            removed_rules: &[],
            #[cfg(feature = "simulation")]
            is_lottery_rigged: false,
        }
    }
}

/// The values that the rules use. `docs/protocol.md` derives each of them.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Settings {
    pub long_stall: Duration,
    max_stall: Duration,
    pub validator_count: usize,
    pub fault_limit: usize,
    pub quorum: usize,
    pub fast_quorum: usize,
    pub window_rounds: u64,
    pub delta: Duration,
    pub hop: Duration,
    pub block_interval: Duration,
    pub startup_timeout: Duration,
    pub availability_ttl_ms: u64,
    pub staggers_locks: bool,
    pub max_clock_skew_ms: u64,
    #[cfg(feature = "simulation")]
    removed_rules: &'static [RemovedRule],
    #[cfg(feature = "simulation")]
    is_lottery_rigged: bool,
}

impl Settings {
    pub fn new(config: &Config, committee: &Committee) -> Self {
        let parameters = &config.parameters;
        Self {
            long_stall: config.long_stall,
            max_stall: config.max_stall,
            validator_count: committee.get_size(),
            fault_limit: committee.get_fault_limit(),
            quorum: committee.get_quorum(),
            fast_quorum: get_fast_quorum(committee),
            window_rounds: parameters.window_rounds,
            delta: Duration::from_millis(parameters.delta_ms),
            hop: config.hop.min(Duration::from_millis(parameters.delta_ms)),
            block_interval: Duration::from_millis(parameters.block_interval_ms),
            startup_timeout: Duration::from_millis(parameters.startup_timeout_ms),
            availability_ttl_ms: parameters.availability_ttl_ms,
            staggers_locks: config.staggers_locks,
            max_clock_skew_ms: parameters.max_clock_skew_ms,
            #[cfg(feature = "simulation")]
            removed_rules: config.removed_rules,
            #[cfg(feature = "simulation")]
            is_lottery_rigged: config.is_lottery_rigged,
        }
    }

    #[cfg(feature = "simulation")]
    pub fn is_removed(&self, rule: RemovedRule) -> bool {
        self.removed_rules.contains(&rule)
    }

    #[cfg(not(feature = "simulation"))]
    pub fn is_removed(&self, _: RemovedRule) -> bool {
        false
    }

    /// Returns the value that replaces that of the ticket of `validator` for `term`.
    #[cfg(feature = "simulation")]
    pub fn rig_ticket(
        &self,
        committee: &Committee,
        term: u64,
        validator: ValidatorIndex,
    ) -> Option<u64> {
        (self.is_lottery_rigged)
            .then(|| (0..).find(|offset| committee.get_leader(term + offset) == validator))?
    }

    #[cfg(not(feature = "simulation"))]
    pub fn rig_ticket(&self, _: &Committee, _: u64, _: ValidatorIndex) -> Option<u64> {
        None
    }

    /// Returns `delta_count` times Δ plus the drift margin.
    fn get_safety_wait(&self, rule: RemovedRule, delta_count: u32) -> Duration {
        if self.is_removed(rule) {
            return Duration::ZERO;
        }
        delta_count * (self.delta + self.delta / DRIFT_MARGIN_DIVISOR)
    }

    /// Returns T of C2.
    pub fn get_vote_wait(&self, setting: VoteSetting) -> Duration {
        let delta_count = match setting {
            VoteSetting::Wide | VoteSetting::VoterSet(_) => 2,
            VoteSetting::Narrow | VoteSetting::EndOfEpoch { .. } => 1,
        };
        self.get_safety_wait(RemovedRule::CommitWait, delta_count)
    }

    pub fn get_view_change_wait(&self) -> Duration {
        self.get_safety_wait(RemovedRule::ViewChangeWait, 2)
    }

    /// Returns how many rounds of a view are remembered below the highest certified one.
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

    /// Returns the time within which a correct peer ends a stall, reconnects and answers (S4).
    pub fn get_absence_timeout(&self) -> Duration {
        self.max_stall + self.max_stall / DRIFT_MARGIN_DIVISOR + self.startup_timeout
    }

    /// Returns the time within which a correct peer reconnects, unless a stall interrupts it (S4).
    pub fn get_reconnection_timeout(&self) -> Duration {
        self.startup_timeout + self.long_stall
    }

    /// Returns the shortest stall that S does not cover as part of a reconnection (S4).
    pub fn get_min_stall(&self) -> Duration {
        self.long_stall / 10
    }

    /// Returns the time that contains S in which two validators both run, unless the stalls of one add up to
    /// `long_stall` within it (S4).
    pub fn get_stall_window(&self) -> Duration {
        self.startup_timeout + 2 * self.long_stall
    }

    /// Returns the longest wait for the input of a connection that seems open (S4). If the peer has closed it and
    /// was then suspended, only the driver's idle timeout shows that, after twice `long_stall`.
    pub fn get_max_drain_time(&self) -> Duration {
        self.startup_timeout.max(3 * self.long_stall)
    }

    /// Returns how long the answers to a poll count at least: a round trip, and Δ for handling. It must
    /// not depend on the hop allowance, which Byzantine validators can keep below the honest delays.
    pub fn get_poll_retention(&self) -> Duration {
        3 * self.delta
    }

    pub fn get_silence_timeout(&self) -> Duration {
        3 * self.delta
    }

    /// Returns by how much a proposal's timestamp may precede its receipt.
    pub fn get_max_proposal_age_ms(&self) -> u64 {
        self.max_clock_skew_ms + 14 * self.delta.as_millis() as u64
    }

    /// Returns by how much the time that a new commit proves can be behind the true time: the age of
    /// its proposal, the skew of its timestamp, and as many Δ again for the commit.
    pub fn get_max_ledger_time_lag_ms(&self) -> u64 {
        2 * self.get_max_proposal_age_ms()
    }

    /// Returns by how much a block advances the timestamp of a log that is dated ahead. At the highest
    /// rate of acceptances (C1), ledger time is still slower than the clocks.
    pub fn get_ahead_step_ms(&self) -> u64 {
        (self.get_min_block_interval().as_millis() as u64 / AHEAD_RATE_DIVISOR).max(1)
    }

    /// Returns the time between idle blocks while the log is dated ahead.
    pub fn get_ahead_block_interval(&self) -> Duration {
        (self.get_min_block_interval()).max(Duration::from_millis(AHEAD_RATE_DIVISOR))
    }
}

/// Returns the setting of `block`, whose parent has chosen `parent_choice`. Rival blocks of round 0 can have
/// different parents, so its setting is fixed. In an epoch's first view they cannot (E9).
pub(crate) fn select_vote_setting(
    committee: &Committee,
    block: BlockRef,
    parent_choice: VoteSetting,
) -> VoteSetting {
    if block.round == 0 && committee.get_first_view() == Some(block.view) {
        VoteSetting::Wide
    } else if block.round == 0 || matches!(parent_choice, VoteSetting::EndOfEpoch { .. }) {
        VoteSetting::Narrow
    } else {
        parent_choice
    }
}

/// Returns the validators that cast fast votes under `setting`.
pub(crate) fn list_fast_voters(committee: &Committee, setting: VoteSetting) -> ValidatorSet {
    match setting {
        VoteSetting::Wide => committee.get_voters(),
        VoteSetting::VoterSet(members) => members,
        VoteSetting::Narrow | VoteSetting::EndOfEpoch { .. } => ValidatorSet::default(),
    }
}
