//! Signatures with edge cases, and their comparison with `ed25519-zebra`, for the tests and the fuzz target.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use rand::CryptoRng;
use sha2::{Digest as _, Sha512};

use crate::{BatchVerifier, Check};

const DOMAIN: &[u8] = b"vatrena/1/test";

#[derive(Debug, Clone)]
pub struct SignedMessage {
    pub key: [u8; 32],
    pub message: Vec<u8>,
    pub signature: [u8; 64],
}

/// The secret scalar of a key or a nonce, and the encoding that the signer publishes for it.
#[derive(Debug, Clone, Copy)]
pub struct SecretPoint {
    scalar: Scalar,
    encoding: [u8; 32],
}

impl SecretPoint {
    /// The point has one of the eight components of small order. That of `torsion_index` 0 is the identity.
    pub fn derive_from_seed(seed: &[u8], torsion_index: usize) -> Self {
        let scalar = Scalar::from_bytes_mod_order_wide(&Sha512::digest(seed).into());
        let point = EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion_index];
        let encoding = point.compress().0;
        Self { scalar, encoding }
    }

    /// The scalar is zero, so a signature with it is valid only if `encoding` is that of a point of small order.
    pub fn create_with_zero_scalar(encoding: [u8; 32]) -> Self {
        let scalar = Scalar::ZERO;
        Self { scalar, encoding }
    }
}

impl SignedMessage {
    /// Returns an ordinary valid signature.
    pub fn sign_message(key_seed: u64, message: &[u8]) -> Self {
        let key_seed = key_seed.to_le_bytes();
        let nonce = SecretPoint::derive_from_seed(&[b"nonce", &key_seed[..], message].concat(), 0);
        Self::sign_with_points(SecretPoint::derive_from_seed(&key_seed, 0), nonce, message)
    }

    pub fn sign_with_points(key: SecretPoint, nonce: SecretPoint, message: &[u8]) -> Self {
        let input = [&nonce.encoding[..], &key.encoding, &frame_message(message)].concat();
        let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(input).into());
        let response = nonce.scalar + challenge * key.scalar;
        let mut signature = [0; 64];
        signature.copy_from_slice([nonce.encoding, response.to_bytes()].as_flattened());
        Self {
            key: key.encoding,
            message: message.to_vec(),
            signature,
        }
    }

    /// Adds `offset` to s, modulo the group order.
    pub fn add_to_response(&mut self, offset: Scalar) {
        let response = &mut self.signature.as_chunks_mut().0[1];
        *response = (Scalar::from_bytes_mod_order(*response) + offset).to_bytes();
    }

    /// Adds the group order to s, modulo 2^256. The equation still holds, but s is no longer canonical.
    pub fn add_group_order(&mut self) {
        let mut carry = 1;
        for (byte, addend) in self.signature[32..]
            .iter_mut()
            .zip((-Scalar::ONE).to_bytes())
        {
            [*byte, carry] =
                (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_le_bytes();
        }
    }

    pub fn get_check(&self) -> Check<'_> {
        Check {
            key: &self.key,
            domain: DOMAIN,
            message: &self.message,
            signature: &self.signature,
        }
    }

    pub fn verify_with_zebra(&self) -> bool {
        let message = frame_message(&self.message);
        ed25519_zebra::VerificationKey::try_from(self.key)
            .is_ok_and(|key| key.verify(&self.signature.into(), &message).is_ok())
    }
}

fn frame_message(message: &[u8]) -> Vec<u8> {
    [&[DOMAIN.len() as u8], DOMAIN, message].concat()
}

/// The length of a recipe of [`build_messages`].
pub const RECIPE_BYTES: usize = 40;

/// Builds one signature from each [`RECIPE_BYTES`] of `input`. Most recipes give a valid one, so that a batch often
/// has no invalid signature or only one, which no other can hide.
pub fn build_messages(input: &[u8]) -> Vec<SignedMessage> {
    let special_encodings = list_special_encodings();
    let mut messages = Vec::<SignedMessage>::new();
    for recipe in input.as_chunks::<RECIPE_BYTES>().0 {
        let [
            key_kind,
            key_seed,
            nonce_kind,
            nonce_seed,
            length,
            alteration,
            low,
            high,
            bytes @ ..,
        ] = *recipe;
        let build_point = |kind: u8, seed: u8| match kind {
            0..240 => SecretPoint::derive_from_seed(&[seed], usize::from(kind % 8)),
            240..255 => SecretPoint::create_with_zero_scalar(
                special_encodings[usize::from(seed) % special_encodings.len()],
            ),
            255 => SecretPoint::create_with_zero_scalar(bytes),
        };
        let (key, nonce) = (
            build_point(key_kind, key_seed),
            build_point(nonce_kind, nonce_seed),
        );
        let mut signed = SignedMessage::sign_with_points(key, nonce, &vec![low; length.into()]);
        let index = usize::from(u16::from_le_bytes([low, high]));
        match alteration {
            0..244 => {}
            244..248 => {
                let mut bytes = signed.key.iter_mut().chain(&mut signed.signature);
                *bytes.nth(index / 8 % 96).expect("they have 96 bytes") ^= 1 << (index % 8);
            }
            248..250 => signed.message.push(0),
            250..252 => signed.add_group_order(),
            252..254 => signed.signature[32..].copy_from_slice(&bytes),
            254.. => {
                let (offset, message_count) = (Scalar::from_bytes_mod_order(bytes), messages.len());
                signed.add_to_response(offset);
                if let Some(earlier) = messages.get_mut(index % message_count.max(1)) {
                    earlier.add_to_response(-offset);
                }
            }
        }
        messages.push(signed);
    }
    messages
}

/// Returns the points of small order and every y from p - 1 to 2^255 - 1, each with both sign bits.
pub fn list_special_encodings() -> Vec<[u8; 32]> {
    let large_ys = (0xec..=0xff).map(|first_byte| {
        let mut encoding = [0xff; 32];
        encoding[0] = first_byte;
        encoding
    });
    let small_orders = EIGHT_TORSION.iter().map(|point| point.compress().0);
    let mut encodings = Vec::new();
    for mut encoding in small_orders.chain(large_ys) {
        for sign_bit in [0, 0x80] {
            encoding[31] = encoding[31] & 0x7f | sign_bit;
            encodings.push(encoding);
        }
    }
    encodings.sort_unstable();
    encodings.dedup();
    encodings
}

/// Returns whether `ed25519-zebra` accepts each of `messages`. Panics if a backend of this CPU disagrees.
pub fn compare_backends(messages: &[SignedMessage], random: &mut dyn CryptoRng) -> bool {
    let expected = messages.iter().all(SignedMessage::verify_with_zebra);
    let checks = Vec::from_iter(messages.iter().map(SignedMessage::get_check));
    for verifier in BatchVerifier::list_supported() {
        let (backend, is_valid) = (
            verifier.get_backend(),
            verifier.verify_batch(&checks, random),
        );
        assert_eq!(is_valid, expected, "{backend:?} on {messages:02x?}");
    }
    expected
}
