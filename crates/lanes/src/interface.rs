//! What the state machine and its driver exchange. `L` is the driver's storage location of a batch.

use std::time::Duration;

use bytes::Bytes;
use vatrena_types::{
    BatchId, BlockHeader, Height, PeerIndex, SignedBatchHeader, Signer, ValidatorIndex,
};

use crate::{BatchRange, Message, Ticket, uplink::Transfer};

/// A liveness rule that the simulator removes, to show that it can find the resulting halt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[cfg_attr(not(feature = "simulation"), expect(dead_code))]
pub enum RemovedRule {
    /// Only a verified batch causes a request for an ancestor.
    AuthenticatedAncestors,
    /// Requests for ancestors cannot keep ordered batches from being requested.
    SeparateAncestorBudget,
    /// A lane's batches are held only while its window has room.
    LaneWindow,
}

#[derive(Debug, Clone)]
pub struct Config {
    /// `None` on a follower.
    pub signer: Option<Signer>,
    /// For each peer, whether it may be asked for batches.
    pub sources: Vec<bool>,
    /// The rate of the bulk link in each direction.
    pub link_bytes_per_second: f64,
}

impl Config {
    pub fn get_own_lane(&self) -> Option<ValidatorIndex> {
        self.signer.as_ref().map(Signer::get_index)
    }
}

/// What the disk holds at start-up.
#[derive(Debug, Clone)]
pub struct Recovered<L> {
    /// The last block whose body is complete.
    pub assembled_height: Height,
    /// Each lane's height in that block.
    pub lane_heights: Vec<u64>,
    /// The stored batches above those heights.
    pub pending: Vec<(SignedBatchHeader, L)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    Live,
    Repair,
    CatchUp,
}

/// The bytes per second to which the mesh paces a link.
#[derive(Debug, Clone, Copy)]
pub struct PacedRates {
    pub egress: f64,
    pub ingress: f64,
    /// The parts of them that [`Priority::CatchUp`] may take.
    pub catch_up_egress: f64,
    pub catch_up_ingress: f64,
}

impl PacedRates {
    pub fn from_link_rate(bytes_per_second: f64) -> Self {
        Self {
            egress: bytes_per_second,
            ingress: bytes_per_second,
            catch_up_egress: bytes_per_second,
            catch_up_ingress: bytes_per_second,
        }
    }
}

/// The space of the disk that stores the batches.
#[derive(Debug, Clone, Copy)]
pub struct DiskSpace {
    /// What the log takes. `None` if no segment was added or evicted since the previous input.
    pub local_log_bytes: Option<u64>,
    pub free_bytes: u64,
    /// The free space below which the node refuses payments.
    pub min_free_bytes: u64,
}

/// A batch to read for a peer: `range.tip`.
#[derive(Debug, Clone)]
pub struct ReadRequest<L> {
    pub range: BatchRange,
    /// `None` if the batch can only be among the ordered ones.
    pub location: Option<L>,
    pub(crate) ticket: Ticket,
    pub(crate) transfer: Box<Transfer>,
}

#[derive(Debug, Clone)]
pub enum Input<L> {
    Connected(PeerIndex),
    Disconnected(PeerIndex),
    RoundTrip(PeerIndex, Duration),
    /// Messages that have reached this host within this time may still be unread. Initially 0.
    ReadDelay(Duration),
    /// Initially the whole link rate.
    PacedRates(PacedRates),
    /// Initially unlimited.
    DiskSpace(DiskSpace),
    /// While it is true, the node requests and stores no batch of a peer. It still serves its batches.
    DiskFull(bool),
    /// The largest quota of a member, in bytes per second. Initially unlimited.
    MemberQuota(u64),
    /// Whether the send queue to the peer is too long to add batches.
    Congested(PeerIndex, bool),
    Message(PeerIndex, Message),
    /// The owner sealed this batch. The driver stores it and reports [`Input::Stored`].
    OwnBatch(SignedBatchHeader, Bytes),
    /// The peer holds the own lane up to this height.
    Acknowledged(ValidatorIndex, u64),
    /// The newest finalized header. Heights may be skipped.
    Finalized(BlockHeader),
    /// The finalized header at [`crate::Lanes::get_next_block_height`].
    NextBlock(BlockHeader),
    /// The results of the block at this height have a certificate. This node may not know the block yet.
    Certified(Height),
    /// The batch passed [`Action::Verify`], and is synced to disk.
    Stored(BatchId, L),
    /// The batch failed [`Action::Verify`].
    Invalid(BatchId),
    /// The result of [`Action::Read`]: the stored bytes, if any.
    Read(ReadRequest<L>, Option<Bytes>),
    /// The block with `timestamp_ms` orders `batch`, which has a transaction with an invalid signature.
    Forgery {
        batch: BatchId,
        timestamp_ms: u64,
    },
    /// These ordered batches are corrupt on disk.
    Repair(BatchRange),
    /// Like `Repair`, for batches that [`Lanes::skip_blocks`](crate::Lanes::skip_blocks) has skipped. All other requests go first.
    Backfill(BatchRange),
    /// Stored batches that are served by digest and assembled if a block orders them, but never held.
    Quarantined(Vec<(SignedBatchHeader, L)>),
}

#[derive(Debug, Clone)]
pub enum Action<L> {
    Send(PeerIndex, Priority, Message),
    /// Check the body against the header, its network, and the owner's signature; then store the batch.
    Verify {
        id: BatchId,
        /// The peer that delivered it. The driver shares its CPU time fairly among senders.
        sender: PeerIndex,
        bytes: Bytes,
        is_catch_up: bool,
    },
    /// The batch and its ancestors above the lane's finalized height are verified and synced. It is
    /// repeated for the tip of a forked lane.
    Held(BatchId),
    /// The body of the next block is complete.
    Assembled(BlockHeader, Vec<(SignedBatchHeader, L)>),
    /// A corrupt ordered batch has been stored again.
    Repaired(BatchId, L),
    Read(ReadRequest<L>),
    /// The owner must continue its lane from this batch, unless its lane is already as long.
    OwnTip(BatchId),
    /// A quorum, the owner included, has acknowledged the own lane up to this height.
    Disseminated(u64),
    /// The owner signed two batches for one height.
    Fork(Box<[SignedBatchHeader; 2]>),
}
