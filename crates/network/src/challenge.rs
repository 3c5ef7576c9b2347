//! A listener's proof of its key, for a dialer that is not among its peers.
//!
//! A challenge is a preface with [`CHALLENGE_TAG`] and a nonce instead of the dialer's key. The listener
//! answers with the accepting verdict and its signature on the challenge, and closes the connection.

use vatrena_types::{Digest, PublicKey, SecretKey, Signature};

use crate::config::Plane;
use crate::preface::{ACCEPTED, PREFACE_BYTES, encode_dialer_preface};

const DOMAIN: &str = "vatrena/1/listener";
const CHALLENGE_TAG: [u8; 16] = *b"listener-proof-1";
const NONCE_BYTES: usize = 16;

/// The encoded request for a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Challenge([u8; PREFACE_BYTES]);

impl Challenge {
    pub const REQUEST_BYTES: usize = PREFACE_BYTES;
    pub const RESPONSE_BYTES: usize = 1 + size_of::<Signature>();

    /// `nonce` must be unpredictable.
    pub fn new(plane: Plane, chain_id: Digest, nonce: [u8; NONCE_BYTES]) -> Self {
        let key = [CHALLENGE_TAG, nonce].as_flattened().try_into();
        let key = PublicKey(key.expect("the tag and the nonce have the length of a key"));
        let preface = encode_dialer_preface(plane, chain_id, &key).try_into();
        Self(preface.expect("a preface has PREFACE_BYTES"))
    }

    /// Returns `None` unless `request` is a challenge for a listener of `plane` and `chain_id`.
    pub fn decode_request(
        plane: Plane,
        chain_id: Digest,
        request: &[u8; Self::REQUEST_BYTES],
    ) -> Option<Self> {
        let challenge = Self::new(plane, chain_id, *request.last_chunk()?);
        (challenge.0 == *request).then_some(challenge)
    }

    pub fn get_request(&self) -> &[u8] {
        &self.0
    }

    pub fn sign_response(&self, key: &SecretKey) -> Vec<u8> {
        [&[ACCEPTED][..], &key.sign_message(DOMAIN, &self.0).0].concat()
    }

    /// Returns whether the listener has `expected_key`, and the plane and the chain id of the challenge.
    #[must_use]
    pub fn verify_response(&self, expected_key: &PublicKey, response: &[u8]) -> bool {
        let signature = response
            .strip_prefix(&[ACCEPTED])
            .and_then(|bytes| bytes.try_into().ok());
        signature
            .is_some_and(|bytes| expected_key.verify_message(DOMAIN, &self.0, &Signature(bytes)))
    }
}
