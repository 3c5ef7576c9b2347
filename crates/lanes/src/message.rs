//! The messages of the lanes channel. A batch travels after the encoded head, and is never copied.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_types::{
    BatchId, DecodeError, Height, MAX_VALIDATORS, SignedBatchHeader, ValidatorIndex,
};

/// The maximum number of ranges in one `Fetch`, and of heights in one `Delivered`.
pub(crate) const MAX_LIST_LENGTH: usize = 256;

/// A batch and its ancestors down to `first_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchRange {
    pub tip: BatchId,
    pub first_height: u64,
}

/// Why a peer wants batches, from most to least pressing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Demand {
    /// A recent block orders them.
    Urgent,
    CatchUp,
    /// No block is known to order them.
    Ancestor,
    Subscription,
}

impl From<BatchId> for BatchRange {
    fn from(tip: BatchId) -> Self {
        Self {
            tip,
            first_height: tip.height,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A new batch, from its owner or a relay. The owner may name validators to forward it to.
    Batch {
        relay_targets: Vec<ValidatorIndex>,
        #[borsh(skip)]
        bytes: Bytes,
    },
    /// Asks for each range, tip first, so that every batch matches an already known digest.
    Fetch {
        ranges: Vec<BatchRange>,
        demand: Demand,
    },
    /// One batch of a requested range.
    Fetched {
        #[borsh(skip)]
        bytes: Bytes,
    },
    /// The sender does not store this requested batch.
    Missing(BatchId),
    /// The highest batch of the receiver's lane that the sender holds. Sent on every connection.
    Tip(Option<Box<SignedBatchHeader>>),
    /// Relays delivered the batches at these heights of the receiver's lane. Acknowledgements cannot
    /// tell the owner that, because one lost batch withholds all later ones.
    Delivered(Vec<u64>),
    /// The sender stores the bodies of all blocks up to this height.
    Assembled(Height),
    /// Asks for each new batch of this lane, for a short time, since its owner does not deliver them.
    Subscribe(ValidatorIndex),
    /// Like `Fetched`, from a busy source. The receiver serves the other validators that wait for it.
    Delegated {
        waiting_peers: Vec<ValidatorIndex>,
        #[borsh(skip)]
        bytes: Bytes,
    },
}

impl Message {
    /// Appends the head to `buffer`, and returns the bytes that follow it on the wire.
    pub fn encode_parts(self, buffer: &mut Vec<u8>) -> Bytes {
        self.serialize(buffer)
            .expect("writing to a vector succeeds");
        match self {
            Self::Batch { bytes, .. } | Self::Fetched { bytes } | Self::Delegated { bytes, .. } => {
                bytes
            }
            _ => Bytes::new(),
        }
    }

    pub fn decode(frame: Bytes) -> Result<Self, DecodeError> {
        let mut remainder = &frame[..];
        let mut message = Self::deserialize(&mut remainder).map_err(DecodeError::new::<Self>)?;
        match &mut message {
            Self::Batch { relay_targets, .. }
            | Self::Delegated {
                waiting_peers: relay_targets,
                ..
            } if relay_targets.len() > MAX_VALIDATORS => {
                return Err(DecodeError::new::<Self>(format!(
                    "{} relay targets",
                    relay_targets.len()
                )));
            }
            Self::Fetch { ranges, .. } if ranges.len() > MAX_LIST_LENGTH => {
                return Err(DecodeError::new::<Self>(format!("{} ranges", ranges.len())));
            }
            Self::Delivered(heights) if heights.len() > MAX_LIST_LENGTH => {
                return Err(DecodeError::new::<Self>(format!(
                    "{} heights",
                    heights.len()
                )));
            }
            Self::Batch { bytes, .. } | Self::Fetched { bytes } | Self::Delegated { bytes, .. } => {
                *bytes = frame.slice_ref(remainder)
            }
            _ if !remainder.is_empty() => {
                return Err(DecodeError::new::<Self>(format!(
                    "{} trailing bytes",
                    remainder.len()
                )));
            }
            _ => {}
        }
        Ok(message)
    }
}
