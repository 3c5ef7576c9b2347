//! The messages that execution exchanges with peers, each prefixed with a version byte.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_ledger::Certificates;
use vatrena_types::{Height, PeerIndex, Signature, decode, encode};

use crate::routing::{BulkInput, Channel};

const FORMAT_VERSION: u8 = 1;

/// Signatures per control message: 2,925 bytes.
pub const MAX_BROADCAST_SIGNATURES: usize = 40;
/// Blocks per response: 290 KB of certificates with 64 validators.
pub const MAX_RESPONSE_BLOCKS: u16 = 128;
pub const MAX_RESPONSE_SIGNATURES: usize = 512;
/// Below the limit of a bulk message.
pub const MAX_RESPONSE_BYTES: usize = 3 << 19;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    Results,
    State,
}

/// The sender's signature on its header for `height`. The header is not sent: a signature is useful
/// only if it is on the header that the receiver computes itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderSignature {
    pub subject: Subject,
    pub height: Height,
    pub signature: Signature,
}

/// The messages of the bulk plane. A control message is a `Vec<HeaderSignature>`.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum BulkMessage {
    CertificateRequest {
        first_height: Height,
        block_count: u16,
    },
    /// The certificates of consecutive complete blocks, and the sender's own signatures for the blocks
    /// that it has not completed.
    CertificateResponse {
        certificates: Vec<Certificates>,
        signatures: Vec<HeaderSignature>,
    },
    /// From a follower, repeatedly: asks for a push for each block that the receiver completes from now on.
    Subscription,
    CertificatePush(Vec<Certificates>),
}

impl BulkMessage {
    /// Responses are large, so the receiver looks at the tag and decodes only those that it asked for.
    pub const CERTIFICATE_RESPONSE_PREFIX: &[u8] = &[FORMAT_VERSION, 1];
    pub(crate) const CERTIFICATE_PUSH_PREFIX: &[u8] = &[FORMAT_VERSION, 3];

    pub(crate) fn is_request(payload: &[u8]) -> bool {
        matches!(payload, [FORMAT_VERSION, 0 | 2, ..])
    }

    /// Returns the input that makes the bulk plane send the message to `peer`.
    pub fn address_to(&self, peer: PeerIndex) -> BulkInput {
        BulkInput::Send {
            peer,
            channel: Channel::Execution,
            payload: encode_message(self),
        }
    }
}

pub fn encode_message(message: &(impl BorshSerialize + ?Sized)) -> Bytes {
    encode(&(FORMAT_VERSION, message)).into()
}

/// Returns `None` for a malformed message or another version.
pub fn decode_message<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes.strip_prefix(&[FORMAT_VERSION])?).ok()
}
