//! Chooses between the project's [`BatchVerifier`] and the Ed25519 library, and has the library check the former.
//!
//! Only the library decides that a signature is invalid. It also verifies a random sample of the signatures that the
//! batch verifier has accepted. If the two disagree, the node stops before it executes any of them.

use anyhow::{Context as _, Result, ensure};
use rand::{CryptoRng, RngExt as _};
use serde::{Deserialize, Serialize};
use vatrena_batch_verifier::{Backend, BatchVerifier, Check};
use vatrena_types::{
    SignatureCheck, find_invalid_signatures, isolate_invalid_signatures, verify_signatures,
};

/// The library is as fast for fewer signatures.
const MIN_SIMD_SIGNATURE_COUNT: usize = 128;
/// The sample consists of runs of this many signatures, which the library verifies in about 1 ms, or 4 without AVX-512.
const SAMPLE_RUN_LENGTH: usize = 256;
/// One in this many runs is sampled, which adds about 4% to the cost.
const SAMPLE_INTERVAL: u32 = 64;

const REMEDY: &str = "Set signature_verifier = \"library\" in node.toml, and report this defect";

/// The value of `signature_verifier` in `node.toml`. All of them accept the same signatures.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum VerifierSetting {
    /// The fastest backend of the batch verifier that this CPU supports, or else the library.
    #[default]
    Auto,
    /// The batch verifier with AVX2, even on a CPU with AVX-512. For benchmarks.
    Avx2,
    /// The library alone, at up to twice the CPU time; see `journal/batch-verifier.md`.
    Library,
}

impl VerifierSetting {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Debug, Clone, Copy)]
pub struct SignatureVerifier {
    simd: Option<BatchVerifier>,
}

impl SignatureVerifier {
    pub const LIBRARY: Self = Self { simd: None };

    /// Fails if `setting` names a backend that this CPU does not support.
    pub fn new(setting: VerifierSetting) -> Result<Self> {
        let simd = match setting {
            VerifierSetting::Auto => BatchVerifier::list_supported().next(),
            VerifierSetting::Avx2 => Some(
                BatchVerifier::new(Backend::Avx2)
                    .context("signature_verifier is \"avx2\", but this CPU lacks AVX2")?,
            ),
            VerifierSetting::Library => None,
        };
        Ok(Self { simd })
    }

    /// Returns the indexes of the invalid signatures in ascending order. Fails if the two verifiers disagree.
    pub fn find_invalid_signatures(self, checks: &[SignatureCheck<'_>]) -> Result<Vec<usize>> {
        match self.select_simd(checks) {
            Some(simd) => confirm_with_context(simd, checks, verify_with_simd(simd, checks)),
            None => Ok(find_invalid_signatures(checks)),
        }
    }

    /// Returns true only if every signature is valid. A rejection is not confirmed, so it must decide no outcome.
    pub(crate) fn accepts_all(self, checks: &[SignatureCheck<'_>]) -> Result<bool> {
        match self.select_simd(checks) {
            Some(simd) => Ok(verify_with_simd(simd, checks)
                && confirm_with_context(simd, checks, true)?.is_empty()),
            None => Ok(verify_signatures(checks)),
        }
    }

    fn select_simd(self, checks: &[SignatureCheck<'_>]) -> Option<BatchVerifier> {
        (self.simd).filter(|_| checks.len() >= MIN_SIMD_SIGNATURE_COUNT)
    }
}

fn verify_with_simd(simd: BatchVerifier, checks: &[SignatureCheck<'_>]) -> bool {
    let simd_checks = Vec::from_iter(checks.iter().map(|check| Check {
        key: &check.key.0,
        domain: check.domain.as_bytes(),
        message: check.message,
        signature: &check.signature.0,
    }));
    simd.verify_batch(&simd_checks, &mut rand::rng())
}

fn confirm_with_context(
    simd: BatchVerifier,
    checks: &[SignatureCheck<'_>],
    is_accepted: bool,
) -> Result<Vec<usize>> {
    let backend = simd.get_backend();
    confirm_verdict(checks, is_accepted, &mut rand::rng())
        .with_context(|| format!("the batch verifier for {backend:?} is faulty. {REMEDY}"))
}

/// Returns the indexes of the invalid signatures, unless the library contradicts `is_accepted`.
fn confirm_verdict(
    checks: &[SignatureCheck<'_>],
    is_accepted: bool,
    random: &mut impl CryptoRng,
) -> Result<Vec<usize>> {
    if !is_accepted {
        let invalid_indexes = isolate_invalid_signatures(checks);
        ensure!(
            !invalid_indexes.is_empty(),
            "it rejected {} signatures that the library accepts, the first of which is {}",
            checks.len(),
            describe_check(&checks[0])
        );
        return Ok(invalid_indexes);
    }
    for run in checks.chunks(SAMPLE_RUN_LENGTH) {
        ensure!(
            !random.random_ratio(1, SAMPLE_INTERVAL) || verify_signatures(run),
            "it accepted a signature that the library rejects: {}",
            (isolate_invalid_signatures(run).first())
                .map_or_else(String::new, |&index| describe_check(&run[index]))
        );
    }
    Ok(Vec::new())
}

/// Omits the message, which is a customer's data.
fn describe_check(check: &SignatureCheck<'_>) -> String {
    format!("{} of key {}", check.signature, check.key)
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng as _, rngs::StdRng};
    use vatrena_types::{Transaction, testing::TestNetwork};

    use super::*;
    use crate::tests::forgeries::forge_signature;

    fn sign_payments(payment_count: u64, forged_indexes: &[usize]) -> Vec<Transaction> {
        let network = TestNetwork::new(1);
        let sign_payment = |sequence| network.sign_payment("alice", sequence, "bob", 1);
        let mut payments = Vec::from_iter((0..payment_count).map(sign_payment));
        for &index in forged_indexes {
            payments[index] = forge_signature(&payments[index]);
        }
        payments
    }

    fn list_checks(payments: &[Transaction]) -> Vec<SignatureCheck<'_>> {
        payments
            .iter()
            .map(Transaction::get_signature_check)
            .collect()
    }

    #[test]
    fn every_verifier_finds_exactly_the_forgeries() {
        let backends = BatchVerifier::list_supported().map(Some).chain([None]);
        for verifier in backends.map(|simd| SignatureVerifier { simd }) {
            for (payment_count, forged_indexes) in [
                (0, vec![]),
                (127, vec![126]),
                (128, vec![]),
                (128, vec![0]),
                (600, vec![]),
                (600, vec![1, 2, 300, 599]),
                (200, Vec::from_iter(0..200)),
            ] {
                let payments = sign_payments(payment_count, &forged_indexes);
                let is_accepted = verifier.accepts_all(&list_checks(&payments)).unwrap();
                assert_eq!(is_accepted, forged_indexes.is_empty(), "{verifier:?}");
                let found = verifier.find_invalid_signatures(&list_checks(&payments));
                assert_eq!(found.unwrap(), forged_indexes, "{verifier:?}");
            }
        }
    }

    #[test]
    fn a_false_rejection_is_an_error() {
        let payments = sign_payments(200, &[]);
        let result = confirm_verdict(&list_checks(&payments), false, &mut rand::rng());
        let error = result.unwrap_err().to_string();
        assert!(
            error.contains("rejected 200 signatures that the library accepts"),
            "{error}"
        );
    }

    #[test]
    fn the_sample_finds_a_false_acceptance_at_any_index_at_its_stated_rate() {
        let mut random = StdRng::seed_from_u64(1);
        for forged_index in [0, 299] {
            let payments = sign_payments(300, &[forged_index]);
            let checks = list_checks(&payments);
            let results =
                (0..40 * SAMPLE_INTERVAL).map(|_| confirm_verdict(&checks, true, &mut random));
            let errors = Vec::from_iter(results.filter_map(Result::err));
            assert!((20..=60).contains(&errors.len()), "{} errors", errors.len());
            let expected = checks[forged_index].signature.to_string();
            assert!(errors[0].to_string().contains(&expected), "{}", errors[0]);
        }
    }
}
