//! What the bulk plane and its driver exchange. `L` is the driver's storage location of a batch.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use vatrena_lanes::{PacedRates, Priority, ReadRequest};
use vatrena_types::{Batch, BatchId, BlockHeader, PeerIndex, SignedBatchHeader};

use crate::routing::{BulkInput, ControlInput, PeerEvent};

/// Identifies one copy of a batch from its arrival until it is held or rejected.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchToken(pub(super) u64);

/// A received batch. If it passes [`authenticate_batches`](super::authenticate_batches), the driver stores
/// it and reports [`Input::Synced`]. Otherwise it reports [`Input::Rejected`].
#[derive(Debug, Clone)]
pub struct VerificationJob {
    pub token: BatchToken,
    pub id: BatchId,
    /// The driver shares its CPU time fairly among senders.
    pub sender: PeerIndex,
    pub bytes: Bytes,
    pub is_catch_up: bool,
}

#[derive(Debug)]
pub enum Input<L> {
    /// From the mesh. A message is a whole frame, which starts with its channel.
    Peer(PeerEvent),
    /// From another machine of this node.
    Local(BulkInput),
    /// The client API has sealed the next batch of the own lane.
    OwnBatch(Arc<Batch>),
    RoundTrip(PeerIndex, Duration),
    /// See [`vatrena_lanes::Input::ReadDelay`].
    ReadDelay(Duration),
    PacedRates(PacedRates),
    DiskSpace(vatrena_lanes::DiskSpace),
    /// See [`vatrena_lanes::Input::DiskFull`].
    DiskFull(bool),
    /// See [`vatrena_lanes::Input::MemberQuota`].
    MemberQuota(u64),
    /// The batch is not authentic.
    Rejected(BatchToken),
    /// The batch is durable at this location.
    Synced(BatchToken, L),
    /// See [`vatrena_lanes::Input::Quarantined`].
    Quarantined(Vec<(SignedBatchHeader, L)>),
    /// The result of [`Action::Read`]: the stored bytes, if any.
    Read(ReadRequest<L>, Option<Bytes>),
}

#[derive(Debug)]
pub enum Action<L> {
    /// Send the concatenation of `head` and `body` as one frame. It may be lost.
    Send {
        peer: PeerIndex,
        priority: Priority,
        head: Bytes,
        body: Bytes,
    },
    /// Stop or resume reading from every peer, so that TCP pushes back on them.
    PauseReception(bool),
    Verify(VerificationJob),
    /// Store an own batch, and report [`Input::Synced`].
    Store(BatchToken, Arc<Batch>),
    Read(ReadRequest<L>),
    /// The body of the next block is complete and durable. The block store may still lack the header.
    Assembled(BlockHeader, Vec<(SignedBatchHeader, L)>),
    /// A corrupt ordered batch has been stored again.
    Repaired(BatchId, L),
    /// An owner signed two batches for one height. `is_first` holds once per lane and process.
    LaneForked {
        headers: Box<[SignedBatchHeader; 2]>,
        is_first: bool,
    },
    /// The owner must continue its lane from this batch, unless its lane is already as long.
    OwnTip(BatchId),
    /// A quorum has acknowledged the own lane up to this height.
    OwnDisseminated(u64),
    /// The own lane is finalized up to this height.
    OwnFinalized(u64),
    Control(ControlInput),
    /// For [`ChainInput::Peer`](crate::routing::ChainInput::Peer).
    Chain(PeerEvent),
    /// For [`ExecutionInput::Peer`](crate::routing::ExecutionInput::Peer).
    Execution(PeerEvent),
    /// For the machines of [`state_transfer`](crate::state_transfer).
    Transfer(PeerEvent),
    /// An encoded [`Message`](crate::assertions::Message) about assertions.
    Assertions(PeerIndex, Bytes),
    /// A message for [`FreshnessMachine`](crate::freshness::FreshnessMachine).
    Freshness(PeerIndex, Bytes),
}
