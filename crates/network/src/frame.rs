//! Frames and their wire format.
//!
//! The TLS stream is a sequence of chunks. Each starts with a kind byte and a 24-bit little-endian
//! value:
//!
//! | Kind | Value | Payload |
//! |---|---|---|
//! | `0x00` + priority | Frame length | The frame's first `MAX_CHUNK_BYTES`, or all of it |
//! | `0x10` + priority | 0 | The next `MAX_CHUNK_BYTES` of that priority's frame, or the rest |
//! | `0x20` | 0 | A [`Probe`](crate::probe::Probe) |
//!
//! Every transaction names the chain id, which the connection already implies. With `0x40` added to its
//! kind, a chunk's payload is *packed*: runs of a 16-bit little-endian length and that many bytes. The
//! chain id stands between each two runs.

use bytes::{Bytes, BytesMut};
use vatrena_types::Digest;

/// Largest frame on the bulk plane.
pub const MAX_BULK_FRAME_BYTES: usize = 4 << 20;

/// Largest frame length that a chunk header can express.
pub(crate) const MAX_WIRE_FRAME_BYTES: usize = (1 << 24) - 1;
pub(crate) const CHUNK_HEADER_BYTES: usize = 4;
/// With its header, a full chunk fills exactly two TLS records.
pub(crate) const MAX_CHUNK_BYTES: usize = (32 << 10) - CHUNK_HEADER_BYTES;
pub(crate) const PRIORITY_COUNT: usize = 3;
/// The least length of a run that the chain id follows, so unpacking at most doubles the bytes.
pub(crate) const MIN_RUN_BYTES: usize = size_of::<Digest>();
const PACKED_FLAG: u8 = 0x40;

/// The order in which queued frames are sent. Order is kept only within one priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// Control messages and new batches.
    Live = 0,
    /// Data that a peer lacks to follow the head of the log.
    Repair = 1,
    /// History for a peer that is behind.
    CatchUp = 2,
}

impl Priority {
    /// Every priority, highest first.
    pub const ALL: [Self; PRIORITY_COUNT] = [Self::Live, Self::Repair, Self::CatchUp];
}

/// One message. The receiver gets `head` followed by `body`, so that a sender can prefix a shared
/// body without copying it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frame {
    pub head: Bytes,
    pub body: Bytes,
}

impl Frame {
    pub fn get_size_bytes(&self) -> usize {
        self.head.len() + self.body.len()
    }

    /// Returns the message as the receiver gets it. Copies unless `head` is empty.
    pub fn to_bytes(&self) -> Bytes {
        if self.head.is_empty() {
            return self.body.clone();
        }
        let mut message = BytesMut::with_capacity(self.get_size_bytes());
        message.extend_from_slice(&self.head);
        message.extend_from_slice(&self.body);
        message.freeze()
    }
}

impl From<Bytes> for Frame {
    fn from(body: Bytes) -> Self {
        Self {
            head: Bytes::new(),
            body,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChunkHeader {
    Start {
        priority: Priority,
        frame_bytes: usize,
        is_packed: bool,
    },
    Continuation {
        priority: Priority,
        is_packed: bool,
    },
    Probe,
}

impl ChunkHeader {
    pub(crate) fn encode(self) -> [u8; CHUNK_HEADER_BYTES] {
        let (kind, value, is_packed) = match self {
            Self::Start {
                priority,
                frame_bytes,
                is_packed,
            } => (priority as u8, frame_bytes as u32, is_packed),
            Self::Continuation {
                priority,
                is_packed,
            } => (0x10 + priority as u8, 0, is_packed),
            Self::Probe => (0x20, 0, false),
        };
        (value << 8 | u32::from(kind + u8::from(is_packed) * PACKED_FLAG)).to_le_bytes()
    }

    pub(crate) fn decode(bytes: [u8; CHUNK_HEADER_BYTES]) -> Option<Self> {
        let value = (u32::from_le_bytes(bytes) >> 8) as usize;
        let priority = *Priority::ALL.get(usize::from(bytes[0] & 0x0f))?;
        let is_packed = bytes[0] & PACKED_FLAG != 0;
        match (bytes[0] & !PACKED_FLAG, value) {
            (0x00..=0x0f, frame_bytes) => Some(Self::Start {
                priority,
                frame_bytes,
                is_packed,
            }),
            (0x10..=0x1f, 0) => Some(Self::Continuation {
                priority,
                is_packed,
            }),
            (0x20, 0) if !is_packed => Some(Self::Probe),
            _ => None,
        }
    }
}
