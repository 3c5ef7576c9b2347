//! Batch verification of Ed25519 signatures. Under ZIP-215 it agrees with single verification.

use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;

use crate::crypto::{PublicKey, Signature, convert_bytes};

/// One signature to verify as part of a batch.
#[derive(Clone, Copy)]
pub struct SignatureCheck<'a> {
    pub key: &'a PublicKey,
    pub domain: &'static str,
    pub message: &'a [u8],
    pub signature: &'a Signature,
}

/// Below this count, [`BatchBackend::Commonware`] is slower than verifying signatures one by one.
const MIN_BATCH_SIGNATURES: usize = 5;
/// A failed batch is split into this many parts, which bounds the total cost of isolating any
/// number of invalid signatures at a small multiple of verifying all of them one by one.
const SPLIT_PART_COUNT: usize = 4;

/// The library that evaluates the batch equation. Both accept exactly the same signatures, so
/// validators on different CPUs agree. `journal/signature-pooling.md` has the measurements.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BatchBackend {
    /// Vectorized for AVX-512 IFMA and NEON.
    Commonware,
    /// Vectorized for AVX2, where it is twice as fast as Commonware's portable code.
    Zebra,
}

impl BatchBackend {
    /// Returns the faster backend on this CPU.
    pub fn select_for_cpu() -> Self {
        #[cfg(target_arch = "x86_64")]
        if !is_x86_feature_detected!("avx512ifma") {
            return Self::Zebra;
        }
        Self::Commonware
    }

    /// Returns whether every signature is valid.
    #[must_use]
    pub fn verify_signatures(self, checks: &[SignatureCheck<'_>]) -> bool {
        match self {
            Self::Commonware if checks.len() >= MIN_BATCH_SIGNATURES => {
                verify_with_commonware(checks)
            }
            Self::Zebra if checks.len() > 1 => verify_with_zebra(checks),
            _ => checks.iter().all(|check| {
                check
                    .key
                    .verify_message(check.domain, check.message, check.signature)
            }),
        }
    }
}

fn verify_with_commonware(checks: &[SignatureCheck<'_>]) -> bool {
    let entries: Vec<(signing::VerifyingKey, signing::Signature)> = checks
        .iter()
        .map(|check| {
            (
                convert_bytes(&check.key.0),
                convert_bytes(&check.signature.0),
            )
        })
        .collect();
    signing::VerifyingKey::verify_batch(
        &mut rand::rng(),
        &entries,
        |index, (public_key, signature)| BatchEntry {
            namespace: checks[index].domain.as_bytes(),
            message: checks[index].message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

fn verify_with_zebra(checks: &[SignatureCheck<'_>]) -> bool {
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    let mut signed_bytes = Vec::new();
    for check in checks {
        // Commonware writes the length as a varint, which is one byte below 128.
        let domain_length = i8::try_from(check.domain.len()).expect("a domain is a short constant");
        signed_bytes.clear();
        signed_bytes.push(domain_length.cast_unsigned());
        signed_bytes.extend_from_slice(check.domain.as_bytes());
        signed_bytes.extend_from_slice(check.message);
        verifier.queue((check.key.0.into(), check.signature.0.into(), &signed_bytes));
    }
    verifier.verify(rand::rng()).is_ok()
}

/// Returns whether every signature is valid.
#[must_use]
pub fn verify_signatures(checks: &[SignatureCheck<'_>]) -> bool {
    BatchBackend::select_for_cpu().verify_signatures(checks)
}

/// Returns the indexes of the invalid signatures in ascending order.
pub fn find_invalid_signatures(checks: &[SignatureCheck<'_>]) -> Vec<usize> {
    if verify_signatures(checks) {
        return Vec::new();
    }
    if checks.len() == 1 {
        return vec![0];
    }
    let part_length = match checks.len().div_ceil(SPLIT_PART_COUNT) {
        length if length < MIN_BATCH_SIGNATURES => 1,
        length => length,
    };
    let mut invalid_indexes = Vec::new();
    for (part_index, part) in checks.chunks(part_length).enumerate() {
        let offset = part_index * part_length;
        invalid_indexes.extend(
            find_invalid_signatures(part)
                .iter()
                .map(|index| offset + index),
        );
    }
    invalid_indexes
}
