//! The messages of the transfer channel: a version byte, then the Borsh encoding of a [`Message`].

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_ledger::{AccountIndex, StateChunk};
use vatrena_types::{BlockHeader, Height, PeerIndex, StateCertificate, decode, encode};

use crate::routing::{BulkInput, Channel};

const PROTOCOL_VERSION: u8 = 1;

/// The most records in one answer.
pub const MAX_RECORD_COUNT: u64 = 32;
/// An answer has no further record that would take it beyond this size.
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
    /// The stored records from `first_height` on, up to the first absent one.
    Records {
        first_height: Height,
        last_height: Height,
    },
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
    /// `records` encodes a `Vec<ResultRecord>`.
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
