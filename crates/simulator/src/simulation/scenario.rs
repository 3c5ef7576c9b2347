//! What one run consists of. A seed enables a random subset of the faults and Byzantine behaviors, because a run
//! with few kinds reaches deeper states than one with all of them.

use std::time::Duration;

use vatrena_consensus::{RemovedRule, VoteRouting};
use vatrena_types::{CommitRule, Parameters};

use super::random::Random;

/// One seed in this many has 64 validators.
const LARGE_COMMITTEE_PERIOD: u64 = 500;
/// One seed without Byzantine validators in this many loses its quorum for [`QUORUM_OUTAGE`].
const QUORUM_OUTAGE_PERIOD: u64 = 100;
const QUORUM_OUTAGE: Duration = Duration::from_secs(600);

/// The assumption under which the promises must hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FaultModel {
    /// At most f validators are faulty at a time, Byzantine validators included. All may lose power at once.
    Hybrid,
    /// P7: any number of validators is down, paused, slow or cut off. There is no Byzantine validator and no lost
    /// disk, except for one of either in an even committee.
    Asynchronous,
}

/// How a timely control link chooses the delay of each message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DelayProfile {
    /// Uniform up to Δ/10.
    Fast,
    /// Uniform up to a maximum that is drawn for each link.
    Uniform,
    /// Either zero or Δ.
    Extreme,
    /// Always Δ.
    Maximal,
    /// Zero within each of two groups, and Δ between them. Rival chains go to the same groups.
    Grouped,
}

/// A fault of an honest validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultKind {
    /// The process dies. Unsynced writes stay in the page cache.
    Crash,
    /// A suffix of the unsynced writes of each file is lost.
    PowerLoss,
    /// Every honest validator loses power at the same instant.
    TotalPowerLoss,
    /// The validator restarts from a backup.
    OldDisk,
    EmptyDisk,
    Pause,
    /// Connections to the other side close.
    Partition,
    /// Control messages to and from some peers take longer than Δ.
    SlowControl,
    /// One control connection closes, and loses messages.
    ControlReset,
    /// The wall clock jumps beyond `max_clock_skew`, and later back.
    ClockJump,
    /// One bulk connection closes, and loses messages. This and the following kinds are unlimited.
    BulkReset,
    /// The validator's bulk messages take up to 3 s.
    SlowBulk,
    /// A sync takes up to 20Δ.
    SlowDisk,
    /// One validator receives a blame certificate without cause. Safety must not depend on why a
    /// view ends, and otherwise the first honest leader would keep the Byzantine validators out of office.
    ForcedViewChange,
}

/// A behavior of all Byzantine validators, which collude.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    /// Two machines run with one key. Each honest validator is connected to one of them at a time.
    Twins,
    /// Only heartbeats are sent, except by a leader.
    Silent,
    /// Control messages are dropped at random.
    DropMessages,
    /// Every view is blamed.
    Blame,
    /// Certificates are shown to chosen validators around their timer edges.
    TimeCertificates,
    /// Every batch is acknowledged at once, and every candidate attested.
    FalseAck,
    /// Batches go to as few honest validators as a quorum needs, and none is served.
    WithholdBody,
    /// Bodies differ from their headers, or hold a transaction with an invalid signature.
    VaryBody,
    /// A starting validator is told that nothing has happened.
    UnderstateHistory,
    /// Earlier messages of any validator are sent again, some with altered bytes.
    ReplayMessages,
}

/// What the Byzantine validators do in a view that one of them leads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LeaderStrategy {
    /// Runs the real state machine.
    Genuine,
    /// Signs rival chains for different audiences, and shows their certificates selectively.
    Equivocate,
    /// Ignores the announcements and complaints of some lanes.
    Censor,
    /// Delays every message but heartbeats by up to 5Δ.
    SlowLeader,
    /// Sends only heartbeats.
    Silent,
}

/// The complete input of a run.
#[derive(Debug, Clone)]
pub struct Scenario {
    pub seed: u64,
    pub validator_count: usize,
    pub byzantine_count: usize,
    pub parameters: Parameters,
    pub checkpoint_record_count: usize,
    pub vote_routing: VoteRouting,
    /// What the lanes assume. Links have no capacity in the simulation.
    pub link_bytes_per_second: f64,
    pub transactions_per_batch: usize,
    pub removed_rule: Option<RemovedRule>,

    pub delay_profile: DelayProfile,
    pub max_bulk_delay: Duration,
    /// Added to every bulk link of validator 0.
    pub slow_link_delay: Duration,
    /// The mean time between two batches of the whole committee.
    pub batch_interval: Duration,
    /// Whether the load continues after `fault_period`. Without load, a lost wake-up stays visible.
    pub has_final_load: bool,

    pub fault_model: FaultModel,
    pub fault_kinds: Vec<FaultKind>,
    /// The mean time between two attempts to inject a fault.
    pub fault_interval: Duration,
    /// The probability that a validator that has just signed something suffers a short fault.
    pub reactive_fault_percent: u64,
    /// Whether more than f clocks may jump, one after another. That can commit a future timestamp.
    pub has_rolling_clock_jumps: bool,
    /// Faults start before this time. Byzantine validators never stop.
    pub fault_period: Duration,
    /// After `fault_period`, more than f validators are down for this long.
    pub quorum_outage: Option<Duration>,
    pub behaviors: Vec<Behavior>,
    /// One is drawn for each view that a Byzantine validator leads.
    pub leader_strategies: Vec<LeaderStrategy>,
}

impl FaultKind {
    pub const ALL: [Self; 14] = [
        Self::Crash,
        Self::PowerLoss,
        Self::TotalPowerLoss,
        Self::OldDisk,
        Self::EmptyDisk,
        Self::Pause,
        Self::Partition,
        Self::SlowControl,
        Self::ControlReset,
        Self::ClockJump,
        Self::BulkReset,
        Self::SlowBulk,
        Self::SlowDisk,
        Self::ForcedViewChange,
    ];
}

impl Behavior {
    pub const ALL: [Self; 10] = [
        Self::Twins,
        Self::Silent,
        Self::DropMessages,
        Self::Blame,
        Self::TimeCertificates,
        Self::FalseAck,
        Self::WithholdBody,
        Self::VaryBody,
        Self::UnderstateHistory,
        Self::ReplayMessages,
    ];
}

impl Scenario {
    /// Derives every setting from `seed`.
    pub fn generate(seed: u64) -> Self {
        let random = &mut Random::new(seed, 0);
        let scenario = Self::generate_mixture(seed, random);
        if scenario.byzantine_count > 0
            && scenario.quorum_outage.is_none()
            && random.draw_percent(50)
        {
            scenario.focus_on_forks(random)
        } else {
            scenario
        }
    }

    /// Removes whatever keeps forging leaders out of office or honest validators from voting.
    fn focus_on_forks(mut self, random: &mut Random) -> Self {
        use FaultKind::*;
        self.fault_kinds = random.choose_items(
            &[
                PowerLoss,
                TotalPowerLoss,
                OldDisk,
                EmptyDisk,
                Pause,
                Partition,
                SlowControl,
                ControlReset,
            ],
            30,
        );
        let count = self.fault_kinds.len().max(1);
        self.fault_kinds.extend(vec![ForcedViewChange; count]);
        self.behaviors
            .retain(|behavior| !matches!(behavior, Behavior::Twins | Behavior::ReplayMessages));
        self.leader_strategies = vec![LeaderStrategy::Equivocate];
        self.fault_interval = self.get_delta() * random.choose_item(&[3, 6]);
        self.delay_profile = random.choose_item(&[
            DelayProfile::Extreme,
            DelayProfile::Maximal,
            DelayProfile::Grouped,
            DelayProfile::Grouped,
        ]);
        self
    }

    fn generate_mixture(seed: u64, random: &mut Random) -> Self {
        let validator_count = if seed % LARGE_COMMITTEE_PERIOD == LARGE_COMMITTEE_PERIOD - 1 {
            64
        } else {
            random.choose_item(&[3, 3, 4, 4, 5, 5, 5, 5, 6, 7, 7, 8, 9])
        };
        let fault_limit = (validator_count - 1) / 2;
        let (fault_model, byzantine_count) = match random.draw_below(10) {
            0..2 => (
                FaultModel::Asynchronous,
                random.draw_index(2 - validator_count % 2),
            ),
            2..6 => (FaultModel::Hybrid, fault_limit),
            6..9 => (FaultModel::Hybrid, fault_limit - 1),
            _ => (FaultModel::Hybrid, random.draw_index(fault_limit)),
        };
        let parameters = generate_parameters(random);
        let delta = Duration::from_millis(parameters.delta_ms);
        let has_outage = fault_model == FaultModel::Asynchronous
            && validator_count < 64
            && random.draw_below(QUORUM_OUTAGE_PERIOD) == 0;
        let (fault_percent, behavior_percent) = (
            random.choose_item(&[15, 40, 100]),
            random.choose_item(&[15, 40, 70]),
        );
        let mut leader_strategies = random.choose_items(
            &[
                LeaderStrategy::Genuine,
                LeaderStrategy::Censor,
                LeaderStrategy::SlowLeader,
                LeaderStrategy::Silent,
            ],
            30,
        );
        if leader_strategies.is_empty() || random.draw_percent(50) {
            leader_strategies.extend([LeaderStrategy::Equivocate; 2]);
        }
        let mut fault_kinds = random.choose_items(&FaultKind::ALL, fault_percent);
        if random.draw_percent(50) {
            let count = fault_kinds.len().div_ceil(3).max(1);
            fault_kinds.extend(vec![FaultKind::ForcedViewChange; count]);
        }
        // Narrow links make owners use relays, and servers queue requests.
        let has_narrow_links = random.draw_percent(12) && validator_count < 64 && !has_outage;
        let max_fault_period = if validator_count == 64 { 40 } else { 160 } * delta;
        Self {
            seed,
            validator_count,
            byzantine_count,
            parameters,
            checkpoint_record_count: random.choose_item(&[4, 32, 2_048]),
            vote_routing: random.choose_item(&[
                VoteRouting::Leader,
                VoteRouting::Leader,
                VoteRouting::BroadcastCommitVotes,
                VoteRouting::BroadcastAll,
            ]),
            link_bytes_per_second: if has_narrow_links { 2e5 } else { 1e8 },
            transactions_per_batch: if has_narrow_links { 16 } else { 1 },
            removed_rule: None,
            delay_profile: random.choose_item(&[
                DelayProfile::Fast,
                DelayProfile::Uniform,
                DelayProfile::Extreme,
                DelayProfile::Maximal,
                DelayProfile::Grouped,
            ]),
            max_bulk_delay: random.draw_scaled_duration(8 * delta, 5),
            slow_link_delay: delta * random.choose_item(&[0, 0, 0, 0, 0, 0, 0, 10]),
            batch_interval: delta * random.choose_item(&[1, 2, 4, 4, 16]),
            has_rolling_clock_jumps: false,
            has_final_load: random.draw_percent(50) && !has_narrow_links,
            fault_model,
            fault_kinds,
            fault_interval: delta * random.choose_item(&[2, 6, 16]),
            reactive_fault_percent: random.choose_item(&[0, 0, 3, 20]),
            fault_period: 10 * delta + random.draw_duration(max_fault_period),
            quorum_outage: has_outage.then_some(QUORUM_OUTAGE),
            behaviors: random.choose_items(&Behavior::ALL, behavior_percent),
            leader_strategies,
        }
    }

    /// Returns Δ.
    pub fn get_delta(&self) -> Duration {
        Duration::from_millis(self.parameters.delta_ms)
    }

    pub(super) fn has_behavior(&self, behavior: Behavior) -> bool {
        self.behaviors.contains(&behavior)
    }
}

/// Draws parameters that are small in proportion to Δ, so that a short run crosses every limit.
fn generate_parameters(random: &mut Random) -> Parameters {
    let delta_ms = random.choose_item(&[20, 50, 50]);
    let block_interval_ms = delta_ms * random.choose_item(&[1, 2, 4]) / 2;
    let max_clock_skew_ms = delta_ms * random.choose_item(&[2, 4]);
    Parameters {
        delta_ms,
        block_interval_ms,
        window_rounds: random.choose_item(&[2, 4, 8, 8, 16, 32]),
        startup_timeout_ms: delta_ms * random.choose_item(&[10, 20, 40]),
        availability_ttl_ms: 36 * delta_ms + 2 * block_interval_ms + 2 * max_clock_skew_ms,
        max_clock_skew_ms,
        commit_rule: random.choose_item(&[
            CommitRule::Adaptive,
            CommitRule::Adaptive,
            CommitRule::Adaptive,
            CommitRule::Wide,
            CommitRule::Narrow,
            CommitRule::AlterBft,
        ]),
    }
}
