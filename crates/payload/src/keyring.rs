//! The secrets of members, and their PEM blocks in key files and credentials.

use std::fmt;

use aws_lc_rs::{agreement, hmac};
use base64::prelude::{BASE64_STANDARD, Engine};
use vatrena_types::{AccountId, Digest, EncryptionKey};

use crate::PayloadError;
use crate::envelope::SessionCache;

const DIGEST_KEY_LABEL: &str = "VATRENA DIGEST KEY";
const DECRYPTION_KEY_LABEL: &str = "VATRENA DECRYPTION KEY";

/// A member's secret for digests that must confirm no guess of their input. It is never rotated.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct DigestKey([u8; 32]);

impl DigestKey {
    /// Returns the HMAC-SHA256 of `domain`, a zero byte and `parts`.
    pub fn compute_digest(&self, domain: &str, parts: &[&[u8]]) -> Digest {
        let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, &self.0));
        [domain.as_bytes(), &[0]]
            .iter()
            .chain(parts)
            .for_each(|part| context.update(part));
        Digest(
            context
                .sign()
                .as_ref()
                .try_into()
                .expect("SHA-256 has 32 bytes"),
        )
    }

    /// Returns eight hexadecimal digits that tell this key from others.
    pub fn compute_fingerprint(&self) -> String {
        self.compute_digest("vatrena/6/digest-key", &[]).to_string()[..8].to_owned()
    }
}

impl fmt::Debug for DigestKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DigestKey")
    }
}

pub(crate) struct DecryptionKey {
    member: AccountId,
    pub secret: [u8; 32],
    pub public_key: EncryptionKey,
}

impl DecryptionKey {
    fn new(member: AccountId, secret: [u8; 32]) -> Self {
        let key = agreement::PrivateKey::from_private_key(&agreement::X25519, &secret);
        let point = key
            .ok()
            .and_then(|key| key.compute_public_key().ok()?.as_ref().try_into().ok());
        Self {
            member,
            secret,
            public_key: EncryptionKey(point.expect("any 32 bytes are an X25519 key")),
        }
    }
}

/// The digest keys and the decryption keys that a client has, of any number of members.
#[derive(Default)]
pub struct Keyring {
    digest_keys: Vec<(AccountId, DigestKey)>,
    pub(crate) decryption_keys: Vec<DecryptionKey>,
    pub(crate) sessions: SessionCache,
}

impl Keyring {
    /// Adds the keys in `text`, and ignores its other blocks. Errors never quote it.
    pub fn add_pem(&mut self, text: &str) -> Result<(), PayloadError> {
        for (member, secret) in parse_blocks(text, DIGEST_KEY_LABEL)? {
            self.digest_keys.push((member, DigestKey(secret)));
        }
        for (member, secret) in parse_blocks(text, DECRYPTION_KEY_LABEL)? {
            self.decryption_keys
                .push(DecryptionKey::new(member, secret));
        }
        Ok(())
    }

    /// Returns the blocks of the digest keys and, with `has_decryption_keys`, of those too.
    pub fn format_pem(&self, has_decryption_keys: bool) -> String {
        let digest_blocks = self
            .digest_keys
            .iter()
            .map(|(member, key)| format_block(DIGEST_KEY_LABEL, *member, &key.0));
        let decryption_keys = self.decryption_keys.iter().filter(|_| has_decryption_keys);
        digest_blocks
            .chain(
                decryption_keys
                    .map(|key| format_block(DECRYPTION_KEY_LABEL, key.member, &key.secret)),
            )
            .collect()
    }

    /// Adds a new decryption key of `member`, and a digest key if the keyring has none. Returns the public key.
    pub fn generate_key(&mut self, member: AccountId) -> EncryptionKey {
        self.add_key(member, rand::random(), rand::random())
    }

    /// Like [`Self::generate_key`], with secrets from the caller.
    pub fn add_key(
        &mut self,
        member: AccountId,
        digest_secret: [u8; 32],
        decryption_secret: [u8; 32],
    ) -> EncryptionKey {
        if self.digest_keys.is_empty() {
            self.digest_keys.push((member, DigestKey(digest_secret)));
        }
        let key = DecryptionKey::new(member, decryption_secret);
        let public_key = key.public_key;
        self.decryption_keys.push(key);
        public_key
    }

    /// Iterates over the public keys of the decryption keys, oldest first.
    pub fn iter_encryption_keys(&self) -> impl Iterator<Item = EncryptionKey> {
        self.decryption_keys.iter().map(|key| key.public_key)
    }

    pub fn iter_digest_keys(&self) -> impl Iterator<Item = DigestKey> {
        self.digest_keys.iter().map(|&(_, key)| key)
    }

    /// Returns the digest key of `member` or, for a client that sends for another member's customers, its own.
    pub fn select_digest_key(&self, member: AccountId) -> Result<DigestKey, PayloadError> {
        let entry = self.digest_keys.iter().find(|(owner, _)| *owner == member);
        Ok(entry
            .or(self.digest_keys.first())
            .ok_or(PayloadError::NoDigestKey)?
            .1)
    }
}

fn format_block(label: &str, member: AccountId, secret: &[u8; 32]) -> String {
    let bytes = [secret, member.as_bytes()].concat();
    let lines = String::from_iter(
        bytes
            .chunks(48)
            .map(|chunk| BASE64_STANDARD.encode(chunk) + "\n"),
    );
    format!("-----BEGIN {label}-----\n{lines}-----END {label}-----\n")
}

fn parse_blocks(text: &str, label: &str) -> Result<Vec<(AccountId, [u8; 32])>, PayloadError> {
    let parse_block = |block: &str| {
        let digits = String::from_iter(block.split_once("-----END")?.0.split_whitespace());
        let bytes = BASE64_STANDARD.decode(digits).ok()?;
        let (secret, name) = bytes.split_first_chunk()?;
        Some((str::from_utf8(name).ok()?.parse().ok()?, *secret))
    };
    let keys: Option<_> = text
        .split(&format!("-----BEGIN {label}-----"))
        .skip(1)
        .map(parse_block)
        .collect();
    keys.ok_or_else(|| PayloadError::MalformedKey(label.to_owned()))
}
