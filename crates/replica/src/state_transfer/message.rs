//! The messages of the transfer channel: a version byte, then the Borsh encoding of a [`Message`].

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_ledger::{AccountIndex, RecordPart, ResultRecord, StateChunk};
use vatrena_types::{BlockHeader, Height, PeerIndex, StateCertificate, decode, encode};

use crate::{
    certification::RecordStore,
    routing::{BulkInput, Channel, HeapSize},
};

const PROTOCOL_VERSION: u8 = 1;

/// The most records in one answer.
pub const MAX_RECORD_COUNT: u64 = 32;
/// The size of the whole records in one answer. A larger record is sent in parts of about this size.
pub const MAX_RECORD_BYTES: usize = 1 << 20;
/// A node stores this many snapshots.
pub(super) const MAX_OFFER_COUNT: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Offers,
    /// The chunk with the account at `index` of the snapshot at `height`.
    Chunk {
        height: Height,
        index: AccountIndex,
    },
    Records(RecordRange),
}

/// The stored records from `first_height` on, up to the first absent one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordRange {
    pub first_height: Height,
    pub last_height: Height,
    /// Where the part starts if the first record exceeds [`MAX_RECORD_BYTES`].
    pub first_batch_index: u32,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum RecordAnswer {
    Whole(Vec<ResultRecord>),
    Part(RecordPart),
}

impl RecordAnswer {
    /// Also returns the size of the records that were read, which can far exceed the answer's.
    pub fn read_range(store: &impl RecordStore, range: RecordRange) -> (Self, usize) {
        let (mut records, mut size_bytes) = (Vec::new(), 0);
        let heights = Height::iter_range(range.first_height..=range.last_height);
        for height in heights.take(MAX_RECORD_COUNT as usize) {
            let Ok(Some(record)) = store.read_record(height) else {
                break;
            };
            size_bytes += borsh::object_length(&record).expect("a record is encodable");
            if size_bytes <= MAX_RECORD_BYTES {
                records.push(record);
            } else if records.is_empty() {
                let first_batch_index = range.first_batch_index as usize;
                let part = record.into_part(first_batch_index, MAX_RECORD_BYTES);
                return (Self::Part(part), size_bytes);
            } else {
                break;
            }
        }
        (Self::Whole(records), size_bytes)
    }

    /// Returns the inputs that answer `peer`, and that charge it for all that was read.
    pub fn answer_request(
        store: &impl RecordStore,
        peer: PeerIndex,
        range: RecordRange,
    ) -> Vec<BulkInput> {
        let (answer, read_bytes) = Self::read_range(store, range);
        let send = answer.into_message(range.first_height).address_to(peer);
        let size_bytes = read_bytes.saturating_sub(send.get_heap_bytes());
        let charge = (size_bytes > 0).then_some(BulkInput::ChargeRead { peer, size_bytes });
        std::iter::once(send).chain(charge).collect()
    }

    pub fn into_message(self, first_height: Height) -> Message {
        Message::Records {
            first_height,
            records: encode(&self).into(),
        }
    }
}

/// A stored snapshot, and the block after which it was taken.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub certificate: StateCertificate,
    pub header: BlockHeader,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Request(Request),
    /// Encodes a `Vec<Offer>`. It is decoded, which hashes the headers, only if it was requested.
    Offers(Bytes),
    Chunk {
        height: Height,
        index: AccountIndex,
        chunk: Option<StateChunk>,
    },
    /// `records` encodes a [`RecordAnswer`].
    Records {
        first_height: Height,
        records: Bytes,
    },
}

impl Message {
    pub fn is_request(payload: &[u8]) -> bool {
        payload.starts_with(&[PROTOCOL_VERSION, 0])
    }

    pub fn encode(&self) -> Bytes {
        encode(&(PROTOCOL_VERSION, self)).into()
    }

    /// Returns `None` for a malformed message or another version.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        decode(payload.strip_prefix(&[PROTOCOL_VERSION])?).ok()
    }

    /// Returns the input that makes the bulk plane send the message to `peer`.
    pub fn address_to(&self, peer: PeerIndex) -> BulkInput {
        BulkInput::Send {
            peer,
            channel: Channel::Transfer,
            payload: self.encode(),
        }
    }
}
