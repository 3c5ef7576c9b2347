//! The inputs that the machines of one node send to each other.
//!
//! They travel through bounded queues. A full queue drops the item, and every protocol recovers from that.

use bytes::Bytes;
use vatrena_lanes::BatchRange;
use vatrena_types::{BatchId, BlockHeader, Digest, FinalizedBlock, ValidatorIndex};

use crate::PeerIndex;

/// What the bulk thread reports about one channel of the bulk plane.
#[derive(Debug)]
pub enum PeerEvent {
    Connected(PeerIndex),
    Disconnected(PeerIndex),
    Message(PeerIndex, Bytes),
}

#[derive(Debug)]
pub enum ControlInput {
    /// The batch and its ancestors above the lane's finalized height are verified and synced.
    Held(BatchId),
    /// The block store durably holds every header up to `contiguous_height`, and every
    /// [`ChainInput::Finalized`] up to `received_height`.
    LogStored {
        contiguous_height: u64,
        received_height: u64,
    },
    /// No peer's block store has this finalized header; ask their write-ahead logs. The answer is a
    /// [`ChainInput::Header`].
    RequestHeader { height: u64, hash: Digest },
    /// Signatures on execution results for all other validators, at most 3,000 bytes, sent lazily.
    BroadcastExecution(Bytes),
}

#[derive(Debug)]
pub enum ChainInput {
    /// In ascending height, possibly with gaps.
    Finalized(FinalizedBlock),
    Header(BlockHeader),
    Peer(PeerEvent),
}

#[derive(Debug)]
pub enum ExecutionInput {
    /// A peer's [`ControlInput::BroadcastExecution`].
    Signatures(ValidatorIndex, Bytes),
    /// Another execution thread has a result for the certifier.
    WakeUp,
    Peer(PeerEvent),
}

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
    /// The newest finalized header.
    Finalized(BlockHeader),
    /// The block store's contiguous height has risen.
    BlocksStored,
    /// The stored copies of these ordered batches are corrupt.
    Repair(BatchRange),
    /// The validator holds the own lane up to `height`.
    Acknowledged { peer: ValidatorIndex, height: u64 },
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
        [Self::Lanes, Self::Chain, Self::Execution]
            .into_iter()
            .find(|&channel| channel as u8 == tag)
    }
}
