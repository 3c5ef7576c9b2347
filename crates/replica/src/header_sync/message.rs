//! The messages of the chain channel: a version byte, then the Borsh encoding of a [`Message`].
//!
//! No message advertises a height. A peer can claim a tip only by sending its commit certificate.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_types::{
    Committee, DecodeError, Height, LaneEntry, PeerIndex, Signature, ValidatorIndex, decode, encode,
};

use crate::routing::{BulkInput, Channel};

const PROTOCOL_VERSION: u8 = 1;

/// The maximum encoded size of the blocks in one response.
pub const MAX_RESPONSE_BYTES: usize = 512 << 10;

/// Bounds the certificates that one response makes the chain thread verify.
pub(super) const MAX_RESPONSE_BLOCKS: usize = 256;

/// An upper bound on a block's encoding without its lane entries and signatures.
const BLOCK_OVERHEAD_BYTES: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// The stored blocks from `first_height` to `last_height`. Answered at once.
    Range {
        first_height: Height,
        last_height: Height,
    },
    /// The newest blocks above `after_height` whose bodies the peer stores, ending with a certified
    /// one. The peer delays its answer until there is such a block, or a timeout passes.
    Tail { after_height: Height },
    /// Like `Tail`, with a further answer for each later block. It lasts while the request is repeated.
    Subscription { after_height: Height },
}

impl Query {
    /// Returns the heights that an answer may contain.
    pub fn get_heights(&self) -> RangeInclusive<Height> {
        match *self {
            Self::Range {
                first_height,
                last_height,
            } => first_height.max(Height(1))..=last_height,
            Self::Tail { after_height } | Self::Subscription { after_height } => {
                after_height.saturating_add(1)..=Height::MAX
            }
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub id: u64,
    pub query: Query,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Request(Request),
    /// `blocks` encodes a `Vec<FinalizedBlock>` in ascending height. It is decoded, which hashes
    /// every header, only if `request_id` is outstanding.
    Response {
        request_id: u64,
        blocks: Bytes,
    },
}

impl Message {
    pub(crate) fn is_request(payload: &[u8]) -> bool {
        payload.starts_with(&[PROTOCOL_VERSION, 0])
    }

    pub fn encode(&self) -> Bytes {
        encode(&(PROTOCOL_VERSION, self)).into()
    }

    /// Returns the input that makes the bulk plane send the message to `peer`.
    pub fn address_to(&self, peer: PeerIndex) -> BulkInput {
        BulkInput::Send {
            peer,
            channel: Channel::Chain,
            payload: self.encode(),
        }
    }

    pub fn decode(payload: &[u8]) -> Result<Self, DecodeError> {
        match payload.split_first() {
            Some((&PROTOCOL_VERSION, encoding)) => decode(encoding),
            other => Err(DecodeError::new::<Self>(format!(
                "version {:?}, expected {PROTOCOL_VERSION}",
                other.map(|(version, _)| version)
            ))),
        }
    }
}

/// Returns the maximum number of blocks in one response, for which [`MAX_RESPONSE_BYTES`] suffices.
pub fn get_chunk_length(committee: &Committee) -> u64 {
    // The blocks may be of an earlier epoch, in which every member voted.
    let max_quorum = committee.get_size() / 2 + 1;
    let block_bytes = BLOCK_OVERHEAD_BYTES
        + committee.get_size() * encode(&LaneEntry::default()).len()
        + max_quorum * size_of::<(ValidatorIndex, Signature)>();
    (MAX_RESPONSE_BYTES / block_bytes).min(MAX_RESPONSE_BLOCKS) as u64
}
