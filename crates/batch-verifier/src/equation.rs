//! The batch equation. With a random coefficient z per signature, it requires that this is the identity:
//!
//! ```text
//! [8]( sum of [z]R  +  sum over the distinct keys of [sum of z h]A  +  [sum of z s](-B) )
//! ```
//!
//! The factor 8 removes every component of small order, so the scalars may be reduced modulo the group order.

use commonware_cryptography::{Hasher as _, Sha512};
use commonware_parallel::Sequential;
use foldhash::{HashMap, HashMapExt as _};
use rand::CryptoRng;
use sha2::Digest as _;

use crate::{
    Check,
    curve::{Encoding, PreparedPoints},
    field::Field,
    multiscalar::{Terms, double_point, sum_terms},
    scalar::{Coefficient, Digits, ProductSum, is_below_group_order, read_words},
};

/// y = 4 / 5, with an odd x.
const NEGATED_BASEPOINT: Encoding = {
    let mut bytes = [0x66; 32];
    (bytes[0], bytes[31]) = (0x58, 0xe6);
    bytes
};
const COFACTOR_BITS: usize = 3;
/// The messages of this many signatures are hashed together.
const HASH_GROUP_LENGTH: usize = 64;
/// The libraries encode the length of a domain as a variable-length integer, which has one byte up to this value.
const MAX_DOMAIN_BYTES: usize = 127;

/// Returns the SHA-512 digest of each input, in words.
pub type HashFunction = fn(&[&[u8]]) -> Vec<[u64; 8]>;

/// Hashes eight inputs at a time if the CPU has AVX-512.
pub fn hash_in_lanes(inputs: &[&[u8]]) -> Vec<[u64; 8]> {
    let digests = Sha512::hash_many(inputs, &Sequential);
    Vec::from_iter(digests.iter().map(|digest| read_words(&digest.0)))
}

pub fn hash_singly(inputs: &[&[u8]]) -> Vec<[u64; 8]> {
    Vec::from_iter((inputs.iter()).map(|input| read_words(&sha2::Sha512::digest(input))))
}

pub struct Equation<'a> {
    /// Every R, then every distinct key, and then the negated basepoint.
    encodings: Vec<&'a Encoding>,
    /// The scalar of each R.
    coefficients: Vec<Digits<16>>,
    /// The scalars of the other points.
    scalars: Vec<Digits<32>>,
}

impl<'a> Equation<'a> {
    /// Returns `None` if the s of a signature is not below the group order.
    pub fn new(
        checks: &[Check<'a>],
        hash_inputs: HashFunction,
        random: &mut dyn CryptoRng,
    ) -> Option<Self> {
        let mut encodings = Vec::with_capacity(2 * checks.len() + 1);
        encodings.extend(checks.iter().map(|check| split_signature(check).0));
        let mut coefficients = Vec::with_capacity(checks.len());
        let mut key_indexes = HashMap::with_capacity(checks.len());
        let mut key_sums = Vec::<ProductSum>::with_capacity(checks.len());
        let (mut basepoint_sum, mut buffer) = (ProductSum::default(), Vec::new());
        for group in checks.chunks(HASH_GROUP_LENGTH) {
            let challenges = hash_inputs(&concatenate_hash_inputs(group, &mut buffer));
            for (index, check) in group.iter().enumerate() {
                let response = read_words(split_signature(check).1);
                if !is_below_group_order(&response) {
                    return None;
                }
                let key_index = *key_indexes.entry(check.key).or_insert_with(|| {
                    encodings.push(check.key);
                    key_sums.push(ProductSum::default());
                    key_sums.len() - 1
                });
                let coefficient = Coefficient::draw_random(random);
                coefficients.push(coefficient.get_digits());
                key_sums[key_index].add_product(coefficient, &challenges[index]);
                basepoint_sum.add_product(coefficient, &response);
            }
        }
        encodings.push(&NEGATED_BASEPOINT);
        let sums = key_sums.iter().chain([&basepoint_sum]);
        Some(Self {
            encodings,
            coefficients,
            scalars: sums.map(ProductSum::compute_digits).collect(),
        })
    }

    /// Returns whether every encoding is that of a point, and the equation holds.
    #[inline(always)]
    pub fn is_satisfied<F: Field>(&self) -> bool {
        let Some(points) = PreparedPoints::decompress_encodings::<F>(&self.encodings) else {
            return false;
        };
        let (nonce_rows, other_rows) = points.rows.split_at(self.coefficients.len());
        let groups = [
            Terms::new(nonce_rows, &self.coefficients),
            Terms::new(other_rows, &self.scalars),
        ];
        // One copy of the inner loop serves both groups.
        let sum = sum_terms::<F>(std::hint::black_box(&groups[..]));
        double_point(sum, COFACTOR_BITS).is_identity()
    }
}

/// Returns R and s.
fn split_signature<'a>(check: &Check<'a>) -> (&'a Encoding, &'a [u8; 32]) {
    let (halves, _) = check.signature.as_chunks();
    (&halves[0], &halves[1])
}

/// Returns R, A and the signed bytes of each check, as slices of `buffer`.
fn concatenate_hash_inputs<'a>(checks: &[Check<'_>], buffer: &'a mut Vec<u8>) -> Vec<&'a [u8]> {
    buffer.clear();
    let ranges = Vec::from_iter(checks.iter().map(|check| {
        let (start, domain_bytes) = (buffer.len(), check.domain.len());
        assert!(
            domain_bytes <= MAX_DOMAIN_BYTES,
            "a domain has {domain_bytes} bytes, and the limit is {MAX_DOMAIN_BYTES}"
        );
        buffer.extend_from_slice(split_signature(check).0);
        buffer.extend_from_slice(check.key);
        buffer.push(domain_bytes as u8);
        buffer.extend_from_slice(check.domain);
        buffer.extend_from_slice(check.message);
        start..buffer.len()
    }));
    ranges.into_iter().map(|range| &buffer[range]).collect()
}
