//! What the bulk plane and its driver exchange. `L` is the driver's storage location of a batch.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use vatrena_lanes::{PacedRates, Priority, ReadRequest};
use vatrena_types::{Batch, BatchId, BlockHeader, PeerIndex, SignedBatchHeader};

use crate::routing::{BulkInput, ControlInput, PeerEvent};

/// Identifies one copy of a batch from its arrival until it is held or rejected.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchToken(pub(super) u64);

/// Whether the transactions of a batch must be checked. The bulk plane waives the check once the batch's
/// lane height is finalized: an honest holder has checked the ordered batch, and nobody attests another.
#[derive(Debug, Clone)]
pub struct TransactionCheck(Arc<AtomicBool>);

impl TransactionCheck {
    pub fn new(is_required: bool) -> Self {
        Self(Arc::new(is_required.into()))
    }

    pub fn is_required(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub(super) fn waive_check(&self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

/// A received batch. The driver handles it in this order:
///
/// 1. [`authenticate_batches`](super::authenticate_batches). A failure ends the job as [`Verdict::Malformed`].
/// 2. If `stores_early`, start to store the batch.
/// 3. If `check` is still required, [`check_transactions`](super::check_transactions). Report the verdict.
/// 4. If the batch is valid and was not stored early, store it.
///
/// Every store ends with [`Input::Synced`], before or after the verdict.
#[derive(Debug, Clone)]
pub struct VerificationJob {
    pub token: BatchToken,
    pub id: BatchId,
    /// The driver shares its CPU time fairly among senders.
    pub sender: PeerIndex,
    pub bytes: Bytes,
    pub check: TransactionCheck,
    pub stores_early: bool,
    pub is_catch_up: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Valid,
    /// The body does not match the header, or the lane's owner has not signed the header.
    Malformed,
    /// The owner signed a batch with a transaction that no honest validator admits.
    InvalidTransaction,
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
    PacedRates(PacedRates),
    DiskSpace(vatrena_lanes::DiskSpace),
    Verified(BatchToken, Verdict),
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
