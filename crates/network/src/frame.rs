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

use bytes::{Bytes, BytesMut};

/// Largest frame on the bulk plane.
pub const MAX_BULK_FRAME_BYTES: usize = 4 << 20;

/// Largest frame length that a chunk header can express.
pub(crate) const MAX_WIRE_FRAME_BYTES: usize = (1 << 24) - 1;
pub(crate) const CHUNK_HEADER_BYTES: usize = 4;
/// With its header, a full chunk fills exactly two TLS records.
pub(crate) const MAX_CHUNK_BYTES: usize = (32 << 10) - CHUNK_HEADER_BYTES;
pub(crate) const PRIORITY_COUNT: usize = 3;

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
    },
    Continuation {
        priority: Priority,
    },
    Probe,
}

impl ChunkHeader {
    pub(crate) fn encode(self) -> [u8; CHUNK_HEADER_BYTES] {
        let (kind, value) = match self {
            Self::Start {
                priority,
                frame_bytes,
            } => (priority as u32, frame_bytes as u32),
            Self::Continuation { priority } => (0x10 + priority as u32, 0),
            Self::Probe => (0x20, 0),
        };
        (value << 8 | kind).to_le_bytes()
    }

    pub(crate) fn decode(bytes: [u8; CHUNK_HEADER_BYTES]) -> Option<Self> {
        let value = (u32::from_le_bytes(bytes) >> 8) as usize;
        let priority = *Priority::ALL.get(usize::from(bytes[0] & 0x0f))?;
        match (bytes[0], value) {
            (0x00..=0x0f, frame_bytes) => Some(Self::Start {
                priority,
                frame_bytes,
            }),
            (0x10..=0x1f, 0) => Some(Self::Continuation { priority }),
            (0x20, 0) => Some(Self::Probe),
            _ => None,
        }
    }
}
