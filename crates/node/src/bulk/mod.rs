//! The bulk plane: dissemination, verification, storage and retrieval of batches.

mod own_lane;

use std::sync::Arc;

use bytes::Bytes;
use vatrena_types::{Batch, BlockHeader};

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
    Send {
        peer: PeerIndex,
        channel: Channel,
        payload: Bytes,
    },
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
