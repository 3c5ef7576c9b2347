//! Certification of assertions: absences, and the completeness of feeds.
//!
//! ```text
//! client --call--> follower --Collect--> validator --Sign--> every validator
//!                           <-Certificate-         <-Signatures-
//! ```
//!
//! [`Collector`] gathers f + 1 signatures, and [`WitnessQueue`] orders a validator's checks. Nothing is
//! stored or sent again: a validator that disagrees stays silent, and after a timeout the client asks anew.

mod collector;
#[cfg(test)]
mod tests;
mod witness_queue;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_types::{Assertion, Digest, PeerIndex, Signature, ValidatorIndex, decode, encode};

pub use self::{
    collector::{Action, Collector},
    witness_queue::WitnessQueue,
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
/// The unanswered requests that a node keeps for one peer, or for its own clients.
const MAX_PEER_REQUESTS: usize = 4_096;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// The member whose credential asks. It only divides the sending node's share of a witness's time.
    pub requester: ValidatorIndex,
    pub assertion: Assertion,
}

/// A digest is that of [`Assertion::compute_digest`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From one validator to another.
    Sign(Vec<Request>),
    Signatures(Vec<(Digest, Signature)>),
    /// From a follower to its upstreams.
    Collect(Vec<Request>),
    Certificate(Digest, Vec<(ValidatorIndex, Signature)>),
}

impl Message {
    /// Returns whether `payload` is for the witness, without decoding it.
    pub fn is_signing_request(payload: &[u8]) -> bool {
        payload.starts_with(&[FORMAT_VERSION, 0])
    }

    pub fn encode_payload(&self) -> Bytes {
        encode(&(FORMAT_VERSION, self)).into()
    }

    /// Returns `None` for a malformed message or another version.
    pub fn decode_payload(payload: &[u8]) -> Option<Self> {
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
