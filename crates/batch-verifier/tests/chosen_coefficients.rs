//! The batch equation with extreme coefficients and coordinates, which random inputs never have.
//!
//! The test chooses every coefficient. It can then balance any signatures with one more, whose R it computes with
//! `curve25519-dalek`. So a backend accepts the batch only if its sum equals that of the library.

use std::convert::Infallible;

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY,
};
use rand::{
    RngExt as _, SeedableRng as _, TryCryptoRng, TryRng, rngs::StdRng, seq::IndexedRandom as _,
};
use sha2::{Digest as _, Sha512};
use vatrena_batch_verifier::{BatchVerifier, Check};

/// The first bit of each limb of 26 or 25 bits. Every second one starts a limb of 51 bits.
const LIMB_STARTS: [usize; 11] = [0, 26, 51, 77, 102, 128, 153, 179, 204, 230, 255];

/// Yields one coefficient per call.
struct ChosenCoefficients<'a>(std::slice::Iter<'a, u128>);

impl TryRng for ChosenCoefficients<'_> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        panic!("the verifier must draw each coefficient as 16 bytes")
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        panic!("the verifier must draw each coefficient as 16 bytes")
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        let coefficient = self.0.next().expect("each signature needs one coefficient");
        bytes.copy_from_slice(&(coefficient << 1).to_le_bytes());
        Ok(())
    }
}

impl TryCryptoRng for ChosenCoefficients<'_> {}

/// Returns a point in whose y each limb is zero, all ones, or one bit away from those.
fn draw_extreme_point(random: &mut StdRng) -> ([u8; 32], EdwardsPoint) {
    loop {
        let mut encoding = [0; 32];
        for limb in LIMB_STARTS.windows(2) {
            let is_set = random.random_bool(0.7);
            for bit in limb[0]..limb[1] {
                let is_flipped = bit < limb[0] + 5 && random.random_bool(0.1);
                encoding[bit / 8] |= u8::from(is_set != is_flipped) << (bit % 8);
            }
        }
        encoding[31] |= u8::from(random.random_bool(0.5)) << 7;
        if let Some(point) = CompressedEdwardsY(encoding).decompress() {
            return (encoding, point);
        }
    }
}

/// Returns bytes at which a signed digit changes its sign or carries.
fn draw_extreme_digits<const COUNT: usize>(random: &mut StdRng) -> [u8; COUNT] {
    let mut draw_byte = || *[0, 1, 0x7f, 0x80, 0x81, 0xff].choose(random).unwrap();
    let repeated = draw_byte();
    match draw_byte() {
        0 | 1 => [repeated; COUNT],
        _ => std::array::from_fn(|_| draw_byte()),
    }
}

fn draw_response(random: &mut StdRng) -> Scalar {
    let mut bytes = draw_extreme_digits(random);
    bytes[31] &= 0x0f;
    let responses = [Scalar::from_bytes_mod_order(bytes), -Scalar::ONE];
    *responses.choose(random).unwrap()
}

fn join_signature(nonce: [u8; 32], response: Scalar) -> [u8; 64] {
    let halves = [nonce, response.to_bytes()];
    halves.as_flattened().try_into().unwrap()
}

#[test]
fn sum_of_extreme_points_with_extreme_coefficients_equals_that_of_the_library() {
    let mut random = StdRng::seed_from_u64(1);
    for batch_index in 0..400 {
        let keys =
            Vec::from_iter((0..1 + batch_index % 9).map(|_| draw_extreme_point(&mut random)));
        let (mut entries, mut coefficients) = (Vec::new(), Vec::new());
        let mut sum = EdwardsPoint::default();
        for _ in 0..1 + batch_index % 41 {
            let (key, key_point) = *keys.choose(&mut random).unwrap();
            let (nonce, nonce_point) = draw_extreme_point(&mut random);
            let response = draw_response(&mut random);
            let coefficient =
                u128::from_le_bytes(draw_extreme_digits(&mut random)) & u128::MAX >> 1;
            // The domain and the message are empty, so only the length of the domain follows the points.
            let digest = Sha512::digest([&nonce[..], &key, &[0]].concat());
            let challenge = Scalar::from_bytes_mod_order_wide(&digest.into());
            let error = nonce_point + key_point * challenge - EdwardsPoint::mul_base(&response);
            sum += error * Scalar::from(coefficient);
            entries.push((key, join_signature(nonce, response)));
            coefficients.push(coefficient);
        }
        coefficients.push(1);
        let identity = EdwardsPoint::default().compress().0;
        for (last_nonce, expected) in [(-sum, true), (ED25519_BASEPOINT_POINT - sum, false)] {
            let last = (
                identity,
                join_signature(last_nonce.compress().0, Scalar::ZERO),
            );
            let checks =
                Vec::from_iter(entries.iter().chain([&last]).map(|(key, signature)| Check {
                    key,
                    domain: &[],
                    message: &[],
                    signature,
                }));
            for verifier in BatchVerifier::list_supported() {
                let is_accepted =
                    verifier.verify_batch(&checks, &mut ChosenCoefficients(coefficients.iter()));
                assert_eq!(is_accepted, expected, "{verifier:?}, batch {batch_index}");
            }
        }
    }
}
