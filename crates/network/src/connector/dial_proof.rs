//! A signature in the ClientHello that attributes an unfinished handshake to a peer's key.
//!
//! It only decides which handshakes are served first and evicted last; TLS authenticates the peer.
//! The proof is an additional ALPN name: a serial number (8 bytes, little-endian), and a signature on
//! the protocol name, the acceptor's key and that number.

use std::time::SystemTime;

use rustls::server::Acceptor;
use vatrena_types::{PublicKey, Signature};

use crate::config::MeshConfig;
use crate::preface::encode_protocol_name;

const DOMAIN: &str = "vatrena/1/dial";

pub(super) struct DialProof {
    /// Ascends with the dialer's attempts, so that a replayed proof outranks nothing.
    pub(super) serial_number: u64,
    signature: Signature,
}

fn encode_message(config: &MeshConfig, acceptor_key: &PublicKey, serial_number: u64) -> Vec<u8> {
    [
        &encode_protocol_name(config)[..],
        &acceptor_key.0,
        &serial_number.to_le_bytes(),
    ]
    .concat()
}

/// Returns the ALPN name that proves this node's key to `peer`. Its serial number is the Unix time in
/// microseconds, which ascends across restarts.
pub(super) fn encode_dial_proof(config: &MeshConfig, peer: usize) -> Vec<u8> {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let serial_number = unix_time.as_micros() as u64;
    let message = encode_message(config, &config.peers[peer].key, serial_number);
    let signature = config.identity.secret_key.sign_message(DOMAIN, &message);
    [&serial_number.to_le_bytes()[..], &signature.0].concat()
}

/// The start of a dialer's TLS stream.
pub(super) enum HelloState {
    Incomplete,
    /// A malformed ClientHello has no proof, and fails in TLS.
    Complete(Option<DialProof>),
}

pub(super) fn parse_client_hello(mut bytes: &[u8]) -> HelloState {
    let mut acceptor = Acceptor::default();
    match acceptor.read_tls(&mut bytes).map(|_| acceptor.accept()) {
        Ok(Ok(None)) => HelloState::Incomplete,
        Ok(Ok(Some(accepted))) => HelloState::Complete(
            (accepted.client_hello().alpn())
                .and_then(|mut names| names.find_map(DialProof::decode_name)),
        ),
        _ => HelloState::Complete(None),
    }
}

impl DialProof {
    fn decode_name(name: &[u8]) -> Option<Self> {
        let (serial_number, signature) = name.split_first_chunk()?;
        Some(Self {
            serial_number: u64::from_le_bytes(*serial_number),
            signature: Signature(signature.try_into().ok()?),
        })
    }

    /// Returns whether `peer` has signed this proof for this node.
    pub(super) fn verify_signature(&self, config: &MeshConfig, peer: usize) -> bool {
        let own_key = config.identity.get_public_key();
        let message = encode_message(config, &own_key, self.serial_number);
        (config.peers[peer].key).verify_message(DOMAIN, &message, &self.signature)
    }
}
