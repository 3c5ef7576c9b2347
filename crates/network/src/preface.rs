//! The plaintext that precedes TLS, so that a refusal can name its cause.
//!
//! The dialer sends magic (7 bytes), wire version (1), plane (1), chain id (32) and its key (32).
//! The acceptor answers with one verdict byte. The preface is not trusted: TLS proves the key, and
//! the other fields are authenticated as the start of the ALPN protocol name.
//!
//! The preface is the same in all releases from 0.6.0 on. What follows the handshake has a transport
//! version, which is the last byte of the ALPN name. The acceptor selects the highest common one.

use thiserror::Error;
use vatrena_types::{Digest, PublicKey};

use crate::config::{MeshConfig, Plane};

const MAGIC: &[u8; 7] = b"VATRENA";
/// Version of the preface and of the handshake. Changing it prevents a rolling upgrade.
const WIRE_VERSION: u8 = 5;
const PROTOCOL_NAME_BYTES: usize = MAGIC.len() + 2 + 32;
pub(crate) const PREFACE_BYTES: usize = PROTOCOL_NAME_BYTES + 32;
/// The verdict byte that accepts a connection. Any other value is a [`Refusal`].
pub(crate) const ACCEPTED: u8 = 0;

#[derive(Clone, Copy, Debug, Error, PartialEq, Eq)]
pub(crate) enum Refusal {
    #[error("one side does not speak the Vatrena peer protocol")]
    WrongProtocol = 1,
    #[error(
        "the wire versions differ; this node has version {WIRE_VERSION}, and releases before 0.6.0 have lower ones"
    )]
    WrongVersion = 2,
    #[error("the control and bulk addresses are swapped")]
    WrongPlane = 3,
    #[error(
        "the chain ids differ, so the genesis files differ, or one side has not applied a recovery"
    )]
    WrongChain = 4,
    #[error("the dialer's key is not among the peers that may dial the acceptor")]
    UnknownKey = 5,
    #[error("another live connection uses the dialer's key")]
    DuplicateKey = 6,
    #[error("the dialer reconnects too often")]
    TooFrequent = 7,
}

/// Interprets a verdict byte.
pub(crate) fn decode_verdict(verdict: u8) -> Result<(), Refusal> {
    use Refusal::*;
    if verdict == ACCEPTED {
        return Ok(());
    }
    let refusals = [
        WrongVersion,
        WrongPlane,
        WrongChain,
        UnknownKey,
        DuplicateKey,
        TooFrequent,
    ];
    Err(refusals
        .into_iter()
        .find(|&refusal| refusal as u8 == verdict)
        .unwrap_or(WrongProtocol))
}

/// Returns one ALPN name per transport version, the highest first.
pub(crate) fn list_alpn_names(config: &MeshConfig) -> Vec<Vec<u8>> {
    let prefix = encode_protocol_name(config);
    let versions = config.transport_versions.clone().rev();
    versions
        .map(|version| [&prefix[..], &[version]].concat())
        .collect()
}

/// Returns the preface without the key.
pub(crate) fn encode_protocol_name(config: &MeshConfig) -> Vec<u8> {
    encode_preface(config)[..PROTOCOL_NAME_BYTES].to_vec()
}

pub(crate) fn encode_preface(config: &MeshConfig) -> Vec<u8> {
    encode_dialer_preface(
        config.plane,
        config.chain_id,
        &config.identity.get_public_key(),
    )
}

/// Returns the preface of a dialer that claims `key`.
pub fn encode_dialer_preface(plane: Plane, chain_id: Digest, key: &PublicKey) -> Vec<u8> {
    [
        &MAGIC[..],
        &[WIRE_VERSION, plane as u8],
        &chain_id.0,
        &key.0,
    ]
    .concat()
}

/// Returns the index of the peer that `preface` claims to come from.
pub(crate) fn check_preface(
    config: &MeshConfig,
    preface: &[u8; PREFACE_BYTES],
) -> Result<usize, Refusal> {
    let expected_name = encode_protocol_name(config);
    match expected_name
        .iter()
        .zip(preface)
        .position(|(expected, actual)| expected != actual)
    {
        None => {}
        Some(offset) if offset < MAGIC.len() => return Err(Refusal::WrongProtocol),
        Some(offset) if offset == MAGIC.len() => return Err(Refusal::WrongVersion),
        Some(offset) if offset == MAGIC.len() + 1 => return Err(Refusal::WrongPlane),
        Some(_) => return Err(Refusal::WrongChain),
    }
    let key = PublicKey(*preface.last_chunk().expect("the preface ends with a key"));
    let index = config
        .peers
        .iter()
        .position(|peer| peer.key == key && peer.dial_address.is_none());
    index
        .filter(|_| key != config.identity.get_public_key())
        .ok_or(Refusal::UnknownKey)
}
