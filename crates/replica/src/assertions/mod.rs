//! Certification of assertions: absences, and the completeness of feeds.
//!
//! ```text
//! client --call--> follower --Collect--> validator --Sign--> every validator
//!                           <-Certificate-         <-Signatures-
//! ```
//!
//! [`Collector`] gathers q signatures, and [`WitnessQueue`] orders a validator's checks. Nothing is
//! stored or sent again: a validator that disagrees stays silent, and after a timeout the client asks anew.

mod collector;
mod quota;
#[cfg(test)]
mod tests;
mod witness_queue;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_types::{
    Assertion, AssertionCertificate, Digest, FeedCursor, FeedSubject, Height, PeerIndex, Predicate,
    Signature, ValidatorIndex, decode, encode,
};

pub use self::{
    collector::{Action, Collector},
    witness_queue::{Progress, WitnessQueue},
};
use crate::routing::{BulkInput, Channel};

const FORMAT_VERSION: u8 = 1;

/// A request is dropped this long after its arrival. It allows for validators on very slow links.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The bulk plane drops a longer message.
pub const MAX_MESSAGE_BYTES: usize = 16 << 10;
/// This many requests of the largest size fit a message.
pub const MAX_MESSAGE_ITEMS: usize = 64;
/// The least time between two sends to one peer. It keeps the channel within the bulk plane's limit on frames.
pub const SEND_INTERVAL: Duration = Duration::from_millis(2);
/// The unanswered requests that a witness keeps for one validator.
const MAX_PEER_REQUESTS: usize = 4_096;
/// Those that a node keeps for one follower. They count toward the node's own limit at each witness.
const MAX_FOLLOWER_REQUESTS: usize = MAX_PEER_REQUESTS / 4;

/// What a validator is asked to sign.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// This assertion, if it is true.
    Check(Assertion),
    /// The true assertion on a feed's entries in one block. It can be sent before that block exists,
    /// so a reader at the head waits only for the signatures' way back.
    Block {
        subject: FeedSubject,
        height: Height,
    },
}

impl Query {
    /// Identifies the query in messages.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("vatrena/4/assertion-query", self)
    }

    fn is_answered_by(&self, assertion: &Assertion) -> bool {
        match (self, &assertion.predicate) {
            (Self::Check(expected), _) => assertion == expected,
            (
                &Self::Block {
                    subject: expected_subject,
                    height,
                },
                &Predicate::FeedRange {
                    subject,
                    start,
                    end,
                    ..
                },
            ) => {
                let bounds = [height, height.saturating_add(1)].map(FeedCursor::from_height);
                (assertion.height, subject, [start, end]) == (height, expected_subject, bounds)
            }
            (Self::Block { .. }, _) => false,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// The member whose credential asks, or the peer index of the follower that does. It only divides the
    /// sending node's share of the recipient's time and memory.
    pub requester: ValidatorIndex,
    pub query: Query,
}

/// A digest is that of [`Query::compute_digest`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From one validator to another.
    Sign(Vec<Request>),
    Signatures(Vec<(Digest, Signature)>),
    /// From a follower to its upstreams.
    Collect(Vec<Request>),
    Certificate(Digest, AssertionCertificate),
}

impl Message {
    /// Returns whether `payload` is for the witness, without decoding it.
    pub fn is_signing_request(payload: &[u8]) -> bool {
        payload.starts_with(&[FORMAT_VERSION, 0])
    }

    pub fn encode_payload(&self) -> Bytes {
        encode(&(FORMAT_VERSION, self)).into()
    }

    /// Returns `None` for a malformed message, another version, or a list of more than [`MAX_MESSAGE_ITEMS`].
    pub fn decode_payload(payload: &[u8]) -> Option<Self> {
        // The length is checked first, since a frame can hold twenty times as many small items.
        if let [_, 0..=2, list @ ..] = payload
            && u32::from_le_bytes(*list.first_chunk()?) as usize > MAX_MESSAGE_ITEMS
        {
            return None;
        }
        decode(payload.strip_prefix(&[FORMAT_VERSION])?).ok()
    }
}

/// Returns the input that makes the bulk plane send `payload` to `peer`.
pub fn address_payload(peer: PeerIndex, payload: Bytes) -> BulkInput {
    BulkInput::Send {
        peer,
        channel: Channel::Assertions,
        payload,
    }
}
