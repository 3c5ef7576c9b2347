//! What passes between the state machine and its driver.

use std::{sync::Arc, time::Duration};

use vatrena_types::{
    BatchId, BlockHeader, BlockRef, CommitCertificate, Digest, FinalizedBlock, Height,
    ValidatorIndex, ValidatorSet,
};

use crate::{Equivocation, Message, Phase, WalRecord};

/// Identifies an [`Action::StartBarrier`]. Tokens increase, and reporting one reports all earlier ones.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BarrierToken(pub u64);

/// Identifies an [`Action::SyncWal`]. Tokens increase, and reporting one reports all earlier ones.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncToken(pub u64);

/// An event for the state machine. A `peer` is another member of the committee.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Input {
    /// A message arrived on the authenticated control connection of `peer`.
    Message {
        peer: ValidatorIndex,
        message: Message,
    },
    /// A control connection to the peer was established or replaced.
    Connected(ValidatorIndex),
    Disconnected(ValidatorIndex),
    /// Follows [`Self::Disconnected`] if the peer's host ended the connection. If the link was timely,
    /// that shows that the peer is not merely stalled.
    ClosedByPeer(ValidatorIndex),
    /// Replaces [`Self::ClosedByPeer`] if the driver measured the link once it had seen the closure, and found it timely.
    TimelyLinkClosedByPeer(ValidatorIndex),
    /// The latest round trip to `peer`, or `None` if a probe is overdue. A link is timely while its
    /// round trip is at most 2Δ; after a long time without timely links to a quorum, no vote is cast
    /// on a timer.
    LinkMeasured {
        peer: ValidatorIndex,
        round_trip: Option<Duration>,
    },
    /// The time of [`crate::Consensus::get_next_deadline`] has come.
    Tick,
    /// Peers may have been unable to send to this validator, because it did not read (S4).
    InputInterrupted,
    /// The driver is closing the connection to the peer, since its send queue is full (S5). That is an interruption too.
    OutputOverflowed(ValidatorIndex),
    /// Every message that had reached this host by `started_at` has been handled. At that time,
    /// every urgent message before the token was in the kernel, or its connection was closed.
    BarrierPassed {
        token: BarrierToken,
        started_at: Duration,
    },
    /// Every write-ahead log action that preceded the token is durable.
    Synced(SyncToken),
    /// The batch and its unordered ancestors are verified and durable. Reported for every batch of
    /// every lane, the own lane included, and again after a restart for every unordered batch.
    Held(BatchId),
    /// Progress of the block store. Should be the first input, or stored blocks are emitted again.
    LogStored {
        /// Every block up to this height is durable.
        contiguous_height: Height,
        /// Every block that this instance emitted up to this height is durable; initially 0.
        emitted_height: Height,
    },
    /// Searches the own and the peers' write-ahead logs for a header that the block store lacks.
    /// The search ends silently after 5Δ if no one has it.
    RequestHeader(Digest),
    /// Execution has found the change with this digest approved, so the epoch must end.
    ChangeApproved(Digest),
    /// The node durably holds the log up to the boundary block at this height.
    HandoverFinished(Height),
    /// Asks for the read index (C10). The numbers ascend; `Consensus::take_read_index` has the answer.
    RequestReadIndex(u64),
    /// Hands over to another leader, if this validator leads the view and a quorum of peers is live.
    Resign,
    /// `Pending` must be the first input of a validator whose disk is being checked. The others count until the
    /// check has passed, or the start-up has ended.
    DiskChecked(DiskCheck),
    /// The newest commit certificate of the object store, unverified, after [`DiskCheck::Outdated`].
    StoredCertificate(Arc<CommitCertificate>),
}

/// The comparison of a starting validator's disk with its object store (C7).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum DiskCheck {
    /// The store has no block that the disk lacks, or there is no store.
    #[default]
    Passed,
    Pending,
    /// The store is down. The check is being repeated.
    Failed,
    /// The disk is an old copy, and counts as lost.
    Outdated,
}

/// Whether a message may wait for others to the same peer. Either way, each link stays FIFO.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Urgent,
    /// May be delayed by a small fraction of Δ.
    Lazy,
}

/// A request to the driver. Actions must be executed in order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// Sends to connected peers, never to the validator itself. A connection that cannot take the
    /// message must be closed.
    Send {
        recipients: ValidatorSet,
        message: Message,
        urgency: Urgency,
    },
    /// Asks for [`Input::BarrierPassed`] (S1).
    StartBarrier(BarrierToken),
    AppendWal(WalRecord),
    /// Atomically replaces the whole write-ahead log with these records.
    RewriteWal(Vec<WalRecord>),
    /// Asks for [`Input::Synced`].
    SyncWal(SyncToken),
    /// A block is final. Heights ascend, and skip blocks whose headers this validator lacks. The last
    /// block of each consecutive run has a certificate.
    Finalized(FinalizedBlock),
    /// No block that was committed before this instance started is above the last [`Action::Finalized`].
    /// Emitted once.
    FinalityRestored,
    /// Answers [`Input::RequestHeader`].
    HeaderRecovered(BlockHeader),
    /// `peer` claims to hold `batch`, of the own lane, and its ancestors.
    Acknowledged {
        peer: ValidatorIndex,
        batch: BatchId,
    },
    /// Verified evidence against a leader, to be stored and reported. At most one per view.
    Equivocation(Box<Equivocation>),
    /// A commit certificate contradicts the finalized chain, so the fault model was exceeded. The
    /// machine ignores all further input, and the validator must stop.
    SafetyViolation {
        finalized: BlockRef,
        certificate: Arc<CommitCertificate>,
        /// From the child of another block at the finalized height up to the certified block. Empty
        /// if the certificate itself is for that height.
        headers: Vec<BlockHeader>,
    },
    /// A valid commit certificate for a height too old for this machine to remember. The node must
    /// compare it with its log.
    CheckCertificate(Arc<CommitCertificate>),
    /// For logs and metrics only.
    Report(Event),
}

/// A notable transition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Event {
    /// There is no write-ahead log, so start-up waits for f + 1 peers that have theirs.
    DataLost,
    /// The wall clock is `gap_ms` past the last known block, so start-up takes `wait`.
    ClockUnconfirmed {
        gap_ms: u64,
        wait: Duration,
    },
    StartupFinished {
        view: u64,
        first_votable_round: u64,
    },
    /// After a long stall, the validator does not vote until it has the peers' states again.
    RecoveryStarted,
    RecoveryFinished,
    ViewEntered {
        view: u64,
        leader: ValidatorIndex,
    },
    ViewActivated {
        view: u64,
    },
    Blamed {
        view: u64,
        reason: BlameReason,
    },
    /// The peer sent something that no honest validator sends, and is ignored for a while.
    PeerMuted {
        peer: ValidatorIndex,
        violation: Violation,
    },
}

/// Why a validator blames a leader (C6).
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BlameReason {
    #[error("the leader signed two proposals for one round")]
    Equivocation,
    #[error("the leader is disconnected, silent or starting")]
    Silence,
    #[error("the leader blamed itself")]
    Resignation,
    #[error("this validator leads the view in which it started")]
    Restart,
    #[error("too many validators abstain to form a quorum")]
    Abstention,
    #[error("the leader delivered no block in time")]
    NoProposal,
    #[error("no block was finalized in time")]
    NoProgress,
    #[error("the leader did not order a complaint of lane {0} in time")]
    Censorship(ValidatorIndex),
    #[error("the term has already had a leader")]
    SecondLeader,
    #[error("this validator is about to stop")]
    Handover,
    #[error("the leader did not end the epoch in time")]
    NoBoundary,
    #[error("this validator dated an uncertified proposal before its clock was corrected")]
    StaleTimestamp,
}

/// A message that proves, to its receiver, that the sender is not honest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("invalid certificate")]
    Certificate,
    #[error("invalid vote or commit vote")]
    Vote,
    #[error("invalid blame")]
    Blame,
    #[error("invalid leader signature")]
    LeaderSignature,
    #[error("invalid equivocation evidence")]
    Evidence,
    #[error("invalid attestation")]
    Attestation,
    #[error("malformed poll")]
    Poll,
    #[error("invalid complaint")]
    Complaint,
    #[error("invalid ticket")]
    Ticket,
    #[error("batch of another lane")]
    Lane,
}

/// A snapshot for operators and tests.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ConsensusStatus {
    pub phase: Phase,
    pub view: u64,
    /// Has no role in the first view of a term.
    pub leader: ValidatorIndex,
    pub is_view_active: bool,
    /// Whether it signs nothing about blocks because its input was interrupted (S4).
    pub is_recovering: bool,
    pub lock: Option<BlockRef>,
    pub finalized_height: Height,
    /// The peers that have finished start-up and were heard within 3Δ.
    pub live_peers: ValidatorSet,
    pub timely_peers: ValidatorSet,
    /// The peers whose last heartbeat said that they abstain in this view.
    pub abstaining_peers: ValidatorSet,
    /// The leaders that this instance has seen equivocate.
    pub equivocators: ValidatorSet,
    /// Whether a block has confirmed the clock since start-up. Until then, larger steps are followed.
    pub is_ledger_time_confirmed: bool,
    /// The number of headers in memory.
    pub header_count: usize,
}
