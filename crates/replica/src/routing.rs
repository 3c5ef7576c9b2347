//! The inputs that the machines of one node send to each other.
//!
//! They travel through bounded queues. A full queue drops the item, and every protocol recovers from that.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use vatrena_flow::{Outcome, PeerScores};
use vatrena_lanes::BatchRange;
use vatrena_types::{
    BatchId, BlockHeader, CommitCertificate, Digest, FinalizedBlock, Height, PeerIndex,
    ResultCertificate, ValidatorIndex, ValidatorSet,
};

use crate::fork_evidence::FinalityProof;

/// What the bulk thread reports about one channel of the bulk plane.
#[derive(Debug, Clone)]
pub enum PeerEvent {
    Connected(PeerIndex),
    Disconnected(PeerIndex),
    Message(PeerIndex, Bytes),
    /// The bulk plane's table of sources, and the time of this copy on the bulk plane's clock.
    Scores(Arc<PeerScores>, Duration),
}

#[derive(Debug)]
pub enum ControlInput {
    /// The batch and its ancestors above the lane's finalized height are verified and synced. If the queue
    /// is full, the bulk plane repeats it. A change may invalidate the batch, so each epoch reports it again.
    Held { epoch: u64, batch: BatchId },
    /// The node durably holds the log up to this boundary block, or has certified results of the next epoch.
    HandoverFinished(Height),
    /// The node is about to stop, so it hands its leadership over.
    Resign,
    /// The block store durably holds every header up to `contiguous_height`, and every
    /// [`ChainInput::Finalized`] up to `received_height`.
    LogStored {
        contiguous_height: Height,
        received_height: Height,
    },
    /// No peer's block store has this finalized header; ask their write-ahead logs. The answer is a
    /// [`ChainInput::Header`].
    RequestHeader { height: Height, hash: Digest },
    /// Signatures on execution results for all other validators, at most 3,000 bytes, sent lazily.
    BroadcastExecution(Bytes),
    /// The faults that this validator has found in itself, for the monitoring of its peers.
    BroadcastFaults(Bytes),
    /// The digest of the change that a quorum of members has approved, and the epoch that it begins.
    ChangeApproved { epoch: u64, digest: Digest },
    /// A message of [`freshness`](crate::freshness).
    SendFreshness(ValidatorSet, Bytes, vatrena_consensus::Urgency),
    /// The answer goes to [`ControlIo::publish_read_index`](crate::control_plane::ControlIo).
    RequestReadIndex(u64),
    /// The answer, if there is one, goes to `ControlIo::publish_immediate_read_index`.
    RequestImmediateReadIndex(u64),
}

#[derive(Debug)]
pub enum ChainInput {
    /// In ascending height, possibly with gaps.
    Finalized(FinalizedBlock),
    /// An unverified answer to [`ControlInput::RequestHeader`].
    Header(BlockHeader),
    /// A certificate, not necessarily valid, to compare with the stored chain.
    CheckCertificate(Arc<CommitCertificate>),
    /// Consensus has verified that `proof` contradicts the block that it finalized at `height`.
    SafetyViolation {
        height: Height,
        proof: FinalityProof,
    },
    /// A verified certificate on the results of another block than this node has at that height.
    ForeignResults(Arc<ResultCertificate>),
    Peer(PeerEvent),
}

#[derive(Debug)]
pub enum ExecutionInput {
    /// A peer's [`ControlInput::BroadcastExecution`].
    Signatures(ValidatorIndex, Bytes),
    Peer(PeerEvent),
}

/// The protocols that share a bulk connection. The first byte of a frame selects one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Channel {
    Lanes = 0,
    Chain = 1,
    Execution = 2,
    Transfer = 3,
    Assertions = 4,
    Freshness = 5,
}

#[derive(Debug)]
pub enum BulkInput {
    /// The newest finalized header.
    Finalized(BlockHeader),
    /// The newest block whose results have a certificate.
    Certified(Height),
    /// The block store's contiguous height has risen.
    BlocksStored,
    /// The block with `timestamp_ms` orders `batch`, which has a transaction with an invalid signature.
    Forgery { batch: BatchId, timestamp_ms: u64 },
    /// The stored copies of these ordered batches are corrupt.
    Repair(BatchRange),
    /// These ordered batches are below a transferred snapshot, and were never stored.
    Backfill(BatchRange),
    /// The validator holds the own lane up to `height`. After `epoch`, that height may be sealed again.
    Acknowledged {
        epoch: u64,
        peer: ValidatorIndex,
        height: u64,
    },
    /// How a request of another machine ended, for the table in [`PeerEvent::Scores`].
    Outcome(PeerIndex, Outcome),
    /// Charges the serving budget for data that a request of `peer` made this node read, but not send.
    ChargeRead { peer: PeerIndex, size_bytes: usize },
    /// Sends `payload`, of at most 2 MiB, at repair priority. It is lost if the peer is disconnected
    /// or a queue is full. The receiver's machine for `channel` gets it as a [`PeerEvent::Message`].
    Send {
        peer: PeerIndex,
        channel: Channel,
        payload: Bytes,
    },
}

impl Channel {
    pub fn from_tag(tag: u8) -> Option<Self> {
        [
            Self::Lanes,
            Self::Chain,
            Self::Execution,
            Self::Transfer,
            Self::Assertions,
            Self::Freshness,
        ]
        .into_iter()
        .find(|&channel| channel as u8 == tag)
    }
}

/// The memory that a queued input keeps allocated beyond its own size.
pub trait HeapSize {
    fn get_heap_bytes(&self) -> usize;
}

impl HeapSize for BlockHeader {
    fn get_heap_bytes(&self) -> usize {
        size_of_val(&self.lanes[..])
    }
}

impl HeapSize for CommitCertificate {
    fn get_heap_bytes(&self) -> usize {
        size_of_val(&self.signatures[..])
    }
}

impl HeapSize for FinalizedBlock {
    fn get_heap_bytes(&self) -> usize {
        self.header.get_heap_bytes()
            + self
                .certificate
                .as_deref()
                .map_or(0, HeapSize::get_heap_bytes)
    }
}

impl HeapSize for PeerEvent {
    fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Message(_, payload) => payload.len(),
            Self::Connected(_) | Self::Disconnected(_) | Self::Scores(..) => 0,
        }
    }
}

impl HeapSize for BulkInput {
    fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Finalized(header) => header.get_heap_bytes(),
            Self::Send { payload, .. } => payload.len(),
            _ => 0,
        }
    }
}

impl HeapSize for ControlInput {
    fn get_heap_bytes(&self) -> usize {
        match self {
            Self::BroadcastExecution(payload) | Self::SendFreshness(_, payload, _) => payload.len(),
            _ => 0,
        }
    }
}
