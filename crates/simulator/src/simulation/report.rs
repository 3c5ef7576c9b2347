//! The outcome of a run.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use vatrena_consensus::BlameReason;
use vatrena_types::{BatchId, BlockRef, Digest, Height, ValidatorIndex};

use super::{BatchCommit, FaultKind, LeaderStrategy, PaymentDelays, PaymentStage, RoundStatement};

/// A broken promise or invariant. Every validator that is named is honest.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("fork: {0:?} and {1:?} are both committed")]
    Fork(BlockRef, BlockRef),
    #[error("{0:?} and {1:?} conflict, and both have quorum certificates that should exclude that")]
    RivalQuorumCertificates(BlockRef, BlockRef),
    #[error("validator {signer} sent a {kind:?} for {block:?} before syncing its header or lock")]
    UnsyncedSignature {
        signer: ValidatorIndex,
        kind: RoundStatement,
        block: BlockRef,
    },
    #[error("validator {0} finalized {1:?} without a valid commit certificate")]
    UnprovenFinality(ValidatorIndex, BlockRef),
    #[error("the height or the lane ranges of committed {0:?} do not continue its parent")]
    BrokenChain(BlockRef),
    #[error("committed {block:?} has timestamp {timestamp_ms}, expected {expected:?}")]
    Timestamp {
        block: BlockRef,
        timestamp_ms: u64,
        expected: RangeInclusive<u64>,
    },
    #[error("committed {block:?} orders {batch:?}, which is invalid or does not exist")]
    InvalidBatch { block: BlockRef, batch: BatchId },
    #[error("committed {0:?} is neither the boundary block of the approved change nor its padding")]
    InvalidEpochEnd(BlockRef),
    #[error("validator {0} finalized the padding block {1:?}")]
    FinalizedPadding(ValidatorIndex, BlockRef),
    #[error("validator {0} has not settled the boundary block {1:?} after the last fault")]
    NoHandover(ValidatorIndex, Duration),
    #[error("no honest disk has the header of committed {0:?}")]
    LostHeader(BlockRef),
    #[error("no honest disk has {batch:?} of committed {block:?}")]
    LostBatch { block: BlockRef, batch: BatchId },
    #[error("validator {0} assembled {1:?} out of order or from the wrong batches")]
    WrongBody(ValidatorIndex, BlockRef),
    #[error(
        "validator {0} fast-voted for {1:?} without being a member of a valid voter set that the parent names"
    )]
    WrongVoterSet(ValidatorIndex, BlockRef),
    #[error("validator {signer} sent a {kind:?} for each of {blocks:?}")]
    Contradiction {
        signer: ValidatorIndex,
        kind: RoundStatement,
        blocks: [BlockRef; 2],
    },
    #[error("validator {signer} sent a {kind:?} for {block:?} after its status of a later view")]
    SignatureInEndedView {
        signer: ValidatorIndex,
        kind: RoundStatement,
        block: BlockRef,
    },
    #[error("the equivocation evidence for {0:?} is invalid or names an honest leader")]
    FalseEvidence(BlockRef),
    #[error("validator {0} halted with evidence of a fork at height {1}")]
    Halted(ValidatorIndex, Height),
    #[error("validator {0} stopped executing: {1}")]
    Divergence(ValidatorIndex, String),
    #[error("validator {0} settled block {1} without a valid certificate of its results")]
    UnprovenSettlement(ValidatorIndex, Height),
    #[error("validator {validator} rejected a message of validator {peer}: {error}")]
    HonestPeerRejected {
        validator: ValidatorIndex,
        peer: ValidatorIndex,
        error: String,
    },
    #[error("validator {peer} exhausted its receive budget at validator {validator}")]
    HonestPeerThrottled {
        validator: ValidatorIndex,
        peer: ValidatorIndex,
    },
    #[error("an iteration of the control thread of validator {0} took {1:?} of CPU time")]
    LongIteration(ValidatorIndex, Duration),
    #[error("batch {height} of lane {lane} did not reach {stage:?} within {bound:?}")]
    LatePayment {
        stage: PaymentStage,
        lane: ValidatorIndex,
        height: u64,
        bound: Duration,
    },
    #[error("timely validator {validator} blamed the timely leader of view {view}: {reason}")]
    HonestLeaderBlamed {
        validator: ValidatorIndex,
        view: u64,
        reason: BlameReason,
    },
    #[error(
        "validator {validator} has not settled a new batch of lane {lane} {timeout:?} after the last fault"
    )]
    NoProgress {
        validator: ValidatorIndex,
        lane: ValidatorIndex,
        timeout: Duration,
    },
    #[error("the run exceeded {0} events")]
    EventLimit(u64),
}

/// Something that happened in a run. Tests assert that the rare paths were taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    FaultInjected(FaultKind),
    QuorumOutage,
    ByzantineLed(LeaderStrategy),
    RivalBlocksSigned,
    ForgedBlockCommitted,
    /// A fast certificate has become possible in a round that lacks some voter.
    VoterSetCertified,
    StallAttackLaunched,
    AbsentHeadersSigned,
    ComplaintsFlooded,
    JunkHeadersSent,
    ComplaintReleased,
    StalledBetweenWrites,
    StallClosedConnections,
    StallOutlastedStartupTimeout,
    HostSuspended,
    WindowClosed,
    FullSocketClosedConnection,
    /// After a long stall (S4).
    RecoveryStarted,
    QueueItemDropped,
    ByzantineThrottled,
    HeaderFetched,
    /// After the first commit. Start-up itself takes at least one view change.
    ViewChanged,
    EquivocationDetected,
    ByzantineBlamed,
    CensorshipBlamed,
    LateCommitBlamed,
    ByzantineMuted,
    WalRewritten,
    HeaderRecoveredFromWal,
    LaneForked,
    BatchSealed,
    /// A copy of a batch was sent to validator 0, whose link may be slow.
    BatchSentToFirstValidator,
    BatchRelayed,
    BatchFetched,
    BatchRejected,
    BoundaryCommitted,
    PaddingCommitted,
    MissingBoundaryBlamed,
}

/// How often each [`Mark`] occurred.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Coverage(pub BTreeMap<Mark, u64>);

impl Coverage {
    pub fn get_count(&self, mark: Mark) -> u64 {
        self.0.get(&mark).copied().unwrap_or(0)
    }

    pub fn add_coverage(&mut self, other: &Self) {
        for (&mark, count) in &other.0 {
            *self.0.entry(mark).or_default() += count;
        }
    }

    pub(super) fn add_mark(&mut self, mark: Mark) {
        *self.0.entry(mark).or_default() += 1;
    }

    pub(super) fn add_blame(&mut self, reason: BlameReason) {
        match reason {
            BlameReason::Censorship(_) => self.add_mark(Mark::CensorshipBlamed),
            BlameReason::NoProgress => self.add_mark(Mark::LateCommitBlamed),
            BlameReason::NoBoundary => self.add_mark(Mark::MissingBoundaryBlamed),
            _ => {}
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    /// The first failure, or else the time from the end of the last fault until every honest
    /// validator had settled a later batch of every honest lane.
    pub outcome: Result<Duration, Failure>,
    pub max_payment_delays: PaymentDelays,
    /// Every committed batch of an honest lane, in the order of the commits.
    pub commits: Vec<BatchCommit>,
    /// When the first honest validator entered each term after the first.
    pub term_starts: Vec<Duration>,
    /// The longest CPU time of an iteration of an honest control thread.
    pub max_iteration_time: Duration,
    /// The total CPU time of the busiest honest control thread.
    pub max_control_cpu_time: Duration,
    pub simulated_time: Duration,
    pub event_count: u64,
    pub committed_height: Height,
    /// The hash of the last committed block. Through its timestamps, it depends on the whole run.
    pub committed_hash: Digest,
    pub coverage: Coverage,
    pub control_traffic: super::ControlTraffic,
}

impl Report {
    /// Returns a percentile of the commit delays of the batches that were sealed from `start` on, in
    /// one `lane` or in all.
    pub fn get_commit_percentile(
        &self,
        percent: usize,
        start: Duration,
        lane: Option<ValidatorIndex>,
    ) -> Duration {
        let mut delays: Vec<_> = (self.commits.iter())
            .filter(|commit| {
                commit.sealed_at >= start && lane.is_none_or(|lane| lane == commit.lane)
            })
            .map(|commit| commit.delay)
            .collect();
        delays.sort_unstable();
        delays
            .get(delays.len() * percent / 100)
            .copied()
            .unwrap_or_default()
    }

    /// Returns the median commit delay of the worst lane in the second half of the run.
    pub fn get_sustained_delay(&self) -> Duration {
        let lanes: BTreeSet<_> = self.commits.iter().map(|commit| commit.lane).collect();
        let get_median = |lane| self.get_commit_percentile(50, self.simulated_time / 2, Some(lane));
        lanes.into_iter().map(get_median).max().unwrap_or_default()
    }
}
