//! Encrypts the *payload* of a payment, which is everything that the ledger does not enforce, so that only
//! the members of its payer and its payee can read it.

mod envelope;
mod keyring;
mod plaintext;

use vatrena_types::{AccountId, EncryptionKey};

pub use envelope::{Encryptor, exceeds_expansion_limit};
pub use keyring::{DigestKey, Keyring};
pub use plaintext::{
    MAX_ATTRIBUTE_COUNT, MAX_EXPANSION_FACTOR, MAX_PLAINTEXT_BYTES, Payload, is_content_attribute,
};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PayloadError {
    #[error("malformed block {0:?}: expected 32 bytes in base64, and a member's name")]
    MalformedKey(String),
    #[error("encryption key {0} is not a usable X25519 key")]
    InvalidEncryptionKey(EncryptionKey),
    #[error(
        "{0} has no encryption key, so no payment from or to it can have a remittance or details; that member runs `vatrena member new-encryption-key`"
    )]
    NoEncryptionKey(AccountId),
    #[error("no member has index {0}")]
    UnknownMember(vatrena_types::ValidatorIndex),
    #[error(
        "this client has no digest key; use a credential that was issued from a key directory with the member's keyring, or copy that keyring to this key directory"
    )]
    NoDigestKey,
    #[error("the payload has {0} bytes, the maximum is {MAX_PLAINTEXT_BYTES}")]
    TooLarge(usize),
    #[error("the payload has {0} attributes, the maximum is {MAX_ATTRIBUTE_COUNT}")]
    TooManyAttributes(usize),
    #[error("the payload is encrypted to no key that this client has")]
    NoDecryptionKey,
    #[error("the payload cannot be decrypted or parsed")]
    Malformed,
}
