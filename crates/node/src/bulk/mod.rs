//! The bulk plane: dissemination, verification, storage and retrieval of batches.
//!
//! The `bulk` thread drives the mesh and the lanes state machine, and touches no batch body. Bodies
//! pass through the `verify` threads to the `batch-writer`; the `batch-reader` loads them for peers.

mod driver;
mod own_lane;
mod pipeline;
mod repair;
mod verifier;
mod writer;

use std::sync::Arc;

use bytes::Bytes;
use vatrena_lanes::BatchRange;
use vatrena_network::BulkShares;
use vatrena_types::{Batch, BlockHeader, ValidatorIndex};

pub(crate) use self::driver::start_bulk;
pub use self::own_lane::{AppendError, LaneBacklog, OwnLane, TARGET_BATCH_BYTES};
use crate::context::{Context, PeerIndex};

/// The protocols that share a bulk connection. The first byte of a frame selects one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Channel {
    Lanes = 0,
    Chain = 1,
    Execution = 2,
}

#[derive(Debug)]
pub enum BulkInput {
    OwnBatch(Arc<Batch>),
    /// The newest finalized header.
    Finalized(BlockHeader),
    /// The block store's contiguous height has risen.
    BlocksStored,
    /// The stored copies of these ordered batches are corrupt.
    Repair(BatchRange),
    /// The validator holds the own lane up to `height`.
    Acknowledged {
        peer: ValidatorIndex,
        height: u64,
    },
    /// The shares of the link that leave room for control messages.
    SetShares(BulkShares),
    Send {
        peer: PeerIndex,
        channel: Channel,
        payload: Bytes,
    },
}

impl Channel {
    fn from_tag(tag: u8) -> Option<Self> {
        [Self::Lanes, Self::Chain, Self::Execution]
            .into_iter()
            .find(|&channel| channel as u8 == tag)
    }
}

impl Context {
    /// Sends `payload`, of at most 2 MiB, at repair priority. It is lost if the peer is disconnected
    /// or a queue is full. The receiver's thread for `channel` gets it as a `PeerEvent::Message`.
    pub fn send_bulk(&self, peer: PeerIndex, channel: Channel, payload: Bytes) {
        let heap_bytes = payload.len();
        _ = self.queues.bulk.try_push(
            BulkInput::Send {
                peer,
                channel,
                payload,
            },
            heap_bytes,
        );
    }
}
