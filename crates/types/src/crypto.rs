//! SHA-256 and Ed25519. Verification follows ZIP-215.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography_curve25519::signing;
use curve25519_dalek::edwards::CompressedEdwardsY;
use sha2::{Digest as _, Sha256};

use crate::{
    encoding::{DecodeError, encode},
    parallel_hash::hash_encodings,
    short_hash::hash_short_input,
};

/// Defines a fixed-size byte string whose text form is hexadecimal.
macro_rules! define_byte_string {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(&self.0[..6]))
            }
        }

        impl FromStr for $name {
            type Err = DecodeError;

            fn from_str(text: &str) -> Result<Self, DecodeError> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes).map_err(|error| {
                    DecodeError::new::<Self>(format!("expected {} hexadecimal digits ({error})", 2 * $length))
                })?;
                Ok(Self(bytes))
            }
        }

        crate::crypto::implement_serde_as_text!($name);
    };
}

/// Implements Serde through `Display` and `FromStr`.
macro_rules! implement_serde_as_text {
    ($name:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = <String as serde::Deserialize>::deserialize(deserializer)?;
                text.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(crate) use implement_serde_as_text;

define_byte_string!(
    /// A SHA-256 digest.
    #[derive(Default)]
    Digest, 32
);
define_byte_string!(
    /// A compressed Ed25519 point. It is validated when a signature is verified.
    PublicKey, 32
);
define_byte_string!(
    /// The public X25519 key to which the payloads of a member's payments are encrypted.
    EncryptionKey, 32
);
define_byte_string!(
    /// An Ed25519 signature.
    Signature, 64
);

impl Digest {
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes the concatenation of `parts`.
    #[inline]
    pub fn hash_parts(parts: &[&[u8]]) -> Self {
        if let Some(digest) = hash_short_input(parts) {
            return Self(digest);
        }
        let mut hasher = Sha256::new();
        parts.iter().for_each(|part| hasher.update(part));
        Self(hasher.finalize().into())
    }

    /// Hashes `domain`, prefixed with its length in one byte, and then `bytes`.
    pub fn hash_bytes(domain: &str, bytes: &[u8]) -> Self {
        let domain_length = u8::try_from(domain.len()).expect("a domain is a short constant");
        Self::hash_parts(&[&[domain_length], domain.as_bytes(), bytes])
    }

    /// Hashes the canonical encoding of `value` under `domain`.
    pub fn hash_value(domain: &str, value: &impl BorshSerialize) -> Self {
        Self::hash_bytes(domain, &encode(value))
    }

    /// Returns [`Self::hash_value`] of each value.
    pub(crate) fn hash_values<T: BorshSerialize>(
        domain: &str,
        values: impl IntoIterator<Item = T>,
    ) -> Vec<Self> {
        let domain_length = u8::try_from(domain.len()).expect("a domain is a short constant");
        hash_encodings(&[&[domain_length], domain.as_bytes()].concat(), values)
    }
}

/// An Ed25519 signing key. `Debug` shows only the public key.
#[derive(Clone)]
pub struct SecretKey {
    signing_key: signing::SigningKey,
    public_key: PublicKey,
}

impl SecretKey {
    /// Draws a key from the operating system's entropy.
    #[expect(clippy::disallowed_methods, reason = "a key must be unpredictable")]
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// Expands the 32-byte private key of RFC 8032.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let signing_key: signing::SigningKey = convert_bytes(&seed);
        let public_key = signing_key.verifying_key().as_ref().try_into();
        Self {
            public_key: PublicKey(public_key.expect("a public key has 32 bytes")),
            signing_key,
        }
    }

    /// Returns the 32-byte private key of RFC 8032.
    pub fn get_seed(&self) -> [u8; 32] {
        let bytes = commonware_codec::Encode::encode(&self.signing_key);
        bytes[..].try_into().expect("a seed has 32 bytes")
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs `domain`, prefixed with its length in one byte, and then `message`.
    pub fn sign_message(&self, domain: &str, message: &[u8]) -> Signature {
        #[cfg(feature = "simulation")]
        if crate::simulation::record_work(|work| work.signing_count += 1) {
            return crate::simulation::compute_signature(&self.public_key, domain, message);
        }
        let signature = self.signing_key.sign(domain.as_bytes(), message);
        Signature(
            signature
                .as_ref()
                .try_into()
                .expect("a signature has 64 bytes"),
        )
    }
}

/// A key that signs, wherever its secret is: in memory or, with `vatrena-keys`, in a PKCS#11 token.
pub trait MessageSigner: fmt::Debug + Send + Sync {
    fn get_public_key(&self) -> PublicKey;

    /// Returns what [`SecretKey::sign_message`] would. It may block for as long as a token does.
    fn try_sign_message(&self, domain: &str, message: &[u8]) -> Result<Signature, SigningError>;
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("cannot sign with key {key}: {cause}")]
pub struct SigningError {
    pub key: PublicKey,
    pub cause: String,
}

impl MessageSigner for SecretKey {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn try_sign_message(&self, domain: &str, message: &[u8]) -> Result<Signature, SigningError> {
        Ok(self.sign_message(domain, message))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey(public key {:?})", self.public_key)
    }
}

/// Every encoding, without the sign bit, of the eight points of small order. A comparison is three
/// orders of magnitude faster than curve arithmetic, which matters for a million opening accounts.
const SMALL_ORDER_Y_COORDINATES: [[u8; 32]; 7] = {
    const fn fill_bytes(first: u8, middle: u8, last: u8) -> [u8; 32] {
        let mut bytes = [middle; 32];
        (bytes[0], bytes[31]) = (first, last);
        bytes
    }
    [
        // 0, 1, p - 1, and the non-canonical p and p + 1.
        fill_bytes(0, 0, 0),
        fill_bytes(1, 0, 0),
        fill_bytes(0xec, 0xff, 0x7f),
        fill_bytes(0xed, 0xff, 0x7f),
        fill_bytes(0xee, 0xff, 0x7f),
        // The points of order 8.
        [
            0x26, 0xe8, 0x95, 0x8f, 0xc2, 0xb2, 0x27, 0xb0, 0x45, 0xc3, 0xf4, 0x89, 0xf2, 0xef,
            0x98, 0xf0, 0xd5, 0xdf, 0xac, 0x05, 0xd3, 0xc6, 0x33, 0x39, 0xb1, 0x38, 0x02, 0x88,
            0x6d, 0x53, 0xfc, 0x05,
        ],
        [
            0xc7, 0x17, 0x6a, 0x70, 0x3d, 0x4d, 0xd8, 0x4f, 0xba, 0x3c, 0x0b, 0x76, 0x0d, 0x10,
            0x67, 0x0f, 0x2a, 0x20, 0x53, 0xfa, 0x2c, 0x39, 0xcc, 0xc6, 0x4e, 0xc7, 0xfd, 0x77,
            0x92, 0xac, 0x03, 0x7a,
        ],
    ]
};

impl PublicKey {
    /// Verifies a signature made by [`SecretKey::sign_message`].
    #[must_use]
    pub fn verify_message(&self, domain: &str, message: &[u8], signature: &Signature) -> bool {
        #[cfg(feature = "simulation")]
        if crate::simulation::record_work(|work| work.single_check_count += 1) {
            return *signature == crate::simulation::compute_signature(self, domain, message);
        }
        let key: signing::VerifyingKey = convert_bytes(&self.0);
        key.verify(domain.as_bytes(), message, &convert_bytes(&signature.0))
    }

    /// Returns whether the key encodes a point of the curve. No signature is valid under any other.
    pub fn is_on_curve(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some()
    }

    /// Returns whether the key is a point of small order, for which anyone can sign.
    pub fn has_small_order(&self) -> bool {
        let mut y_coordinate = self.0;
        y_coordinate[31] &= 0x7f;
        SMALL_ORDER_Y_COORDINATES.contains(&y_coordinate)
    }
}

/// Converts bytes to a library type that accepts every byte string of that length.
pub(crate) fn convert_bytes<T: commonware_codec::Read<Cfg = ()>>(bytes: &[u8]) -> T {
    T::decode(Copying(bytes)).expect("the length is fixed and no validation happens here")
}

#[cfg(test)]
mod small_order_tests {
    use super::*;

    /// With R = identity and s = 0, the cofactored equation reduces to [8][h]A = identity.
    fn accepts_forgery(key: PublicKey) -> bool {
        let mut forgery = [0; 64];
        forgery[0] = 1;
        key.verify_message("vatrena/1/small-order", &[], &Signature(forgery))
    }

    #[test]
    fn table_agrees_with_the_verification_equation() {
        for y_coordinate in SMALL_ORDER_Y_COORDINATES {
            for (first_byte, sign_bit) in (0..=255).flat_map(|byte| [(byte, 0), (byte, 0x80)]) {
                let mut key = PublicKey(y_coordinate);
                (key.0[0], key.0[31]) = (first_byte, key.0[31] | sign_bit);
                assert_eq!(key.has_small_order(), accepts_forgery(key), "{key}");
            }
            assert!(accepts_forgery(PublicKey(y_coordinate)));
        }
    }
}
