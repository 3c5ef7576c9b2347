//! The messages of the lanes channel. A batch travels after the encoded head, and is never copied.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_types::{
    BatchId, DecodeError, Height, MAX_VALIDATORS, SignedBatchHeader, ValidatorIndex,
};

use crate::Routes;

/// The maximum number of ranges in one `Fetch`, and of items in each list of a `Status`.
pub(crate) const MAX_LIST_LENGTH: usize = 256;
const _: () = assert!(MAX_VALIDATORS <= MAX_LIST_LENGTH);

/// A batch and its ancestors down to `first_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchRange {
    pub tip: BatchId,
    pub first_height: u64,
}

impl From<BatchId> for BatchRange {
    fn from(tip: BatchId) -> Self {
        Self {
            tip,
            first_height: tip.height,
        }
    }
}

/// Chosen by the requester of a range, and repeated in the answers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Ticket(pub u64);

impl Ticket {
    /// The ticket of a batch that its owner sends again unasked.
    pub const NONE: Self = Self(0);
    /// The ticket of an ordered batch that is sent to a subscriber.
    pub const SUBSCRIBED: Self = Self(u64::MAX);
    /// The bits of a request's serial number. A source that ignores the flags above them still answers.
    const SERIAL_MASK: u64 = (1 << 61) - 1;
    /// The answers are to be sent at [`crate::Priority::Live`], with or without credit.
    const LIVE_FLAG: u64 = 1 << 62;
    /// The request may wait as long as one that is not urgent.
    const DEFERRABLE_FLAG: u64 = 1 << 61;

    pub(crate) fn new(serial: u64, is_live: bool, is_deferrable: bool) -> Self {
        let live_flag = u64::from(is_live) * Self::LIVE_FLAG;
        Self(serial | live_flag | (u64::from(is_deferrable) * Self::DEFERRABLE_FLAG))
    }

    pub(crate) fn get_serial(self) -> u64 {
        self.0 & Self::SERIAL_MASK
    }

    pub(crate) fn is_live(self) -> bool {
        self != Self::SUBSCRIBED && self.0 & Self::LIVE_FLAG != 0
    }

    pub(crate) fn is_deferrable(self) -> bool {
        self != Self::SUBSCRIBED && self.0 & Self::DEFERRABLE_FLAG != 0
    }
}

/// The first eight bytes of a batch's digest. It only guides the choice of a source.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ShortId(u64);

impl From<BatchId> for ShortId {
    fn from(id: BatchId) -> Self {
        let prefix = id.digest.0.first_chunk().expect("a digest has 32 bytes");
        Self(u64::from_le_bytes(*prefix))
    }
}

/// What a node tells a peer about itself, several times a second.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// The sender stores the bodies of all blocks up to this height.
    pub assembled_height: Height,
    /// What the sender could relay in addition.
    pub spare_bytes_per_second: u64,
    /// The lanes whose batches the sender has to fetch.
    pub fetched_lanes: Vec<ValidatorIndex>,
    /// The batches that the sender has stored since its last status, of the receiver's `fetched_lanes`.
    pub stored_ids: Vec<ShortId>,
    /// The heights of the receiver's lane that the sender had to fetch since its last status.
    pub missed_heights: Vec<u64>,
    /// The lanes whose batches the sender discards if the receiver relays them.
    pub refused_lanes: Vec<ValidatorIndex>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A new batch, from its owner or a relay. The owner's relays forward it with its routes.
    Batch {
        routes: Option<Arc<Routes>>,
        #[borsh(skip)]
        bytes: Bytes,
    },
    /// Asks for each range, tip first, so that every batch matches an already known digest.
    Fetch {
        ranges: Vec<(Ticket, BatchRange)>,
        /// Whether few validators may have the batches. Unless a ticket says otherwise, the sender would
        /// then rather ask another source than wait.
        is_urgent: bool,
    },
    /// One batch of a requested range.
    Fetched {
        ticket: Ticket,
        #[borsh(skip)]
        bytes: Bytes,
    },
    /// The sender will not send the remainder of a range: it lacks the batch, or the capacity.
    Declined {
        ticket: Ticket,
        /// The validators to which the sender has served the batch.
        holders: Vec<ValidatorIndex>,
    },
    /// The highest batch of the receiver's lane that the sender holds. Sent on every connection.
    Tip(Option<Box<SignedBatchHeader>>),
    Status(Status),
    /// From a follower, repeatedly: asks for the batches of each block that the receiver assembles from now on.
    Subscription,
    /// Accompanies each status while the sender's disk has little room left for the receiver's lane.
    DiskShareExhausted,
}

impl Message {
    /// Appends the head to `buffer`, and returns the bytes that follow it on the wire.
    pub fn encode_parts(self, buffer: &mut Vec<u8>) -> Bytes {
        self.serialize(buffer)
            .expect("writing to a vector succeeds");
        match self {
            Self::Batch { bytes, .. } | Self::Fetched { bytes, .. } => bytes,
            _ => Bytes::new(),
        }
    }

    pub fn decode(frame: Bytes) -> Result<Self, DecodeError> {
        let mut remainder = &frame[..];
        let mut message = Self::deserialize(&mut remainder).map_err(DecodeError::new::<Self>)?;
        let length = message.list_lengths().into_iter().max().unwrap_or(0);
        if length > MAX_LIST_LENGTH {
            return Err(DecodeError::new::<Self>(format!(
                "a list has {length} items, and the maximum is {MAX_LIST_LENGTH}"
            )));
        }
        match &mut message {
            Self::Batch { bytes, .. } | Self::Fetched { bytes, .. } => {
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

    pub(crate) fn list_lengths(&self) -> [usize; 4] {
        match self {
            Self::Batch {
                routes: Some(routes),
                ..
            } => [routes.entries.len(), 0, 0, 0],
            Self::Fetch { ranges, .. } => [ranges.len(), 0, 0, 0],
            Self::Status(status) => [
                status.fetched_lanes.len(),
                status.stored_ids.len(),
                status.missed_heights.len(),
                status.refused_lanes.len(),
            ],
            Self::Declined { holders, .. } => [holders.len(), 0, 0, 0],
            Self::Batch { .. }
            | Self::Fetched { .. }
            | Self::Tip(_)
            | Self::Subscription
            | Self::DiskShareExhausted => [0; 4],
        }
    }
}
