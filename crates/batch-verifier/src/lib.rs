//! Verification of large batches of Ed25519 signatures under [ZIP-215](https://zips.z.cash/zip-0215).
//!
//! A signature (R, s) of the key A is valid if both points are on the curve, s is below the group order, and
//! `[8](R + [h]A - [s]B)` is the identity, where h is the hash of R, A and the message. For a batch, that sum is
//! weighted with a random 127-bit coefficient per signature. So a batch of valid signatures is always accepted, and any
//! other with a probability of at most 2^-127. All inputs are public, so nothing runs in constant time.
//!
//! | Module | Job |
//! |---|---|
//! | `equation` | Turns the signatures into points and scalars, and evaluates their weighted sum |
//! | `scalar` | Arithmetic modulo the group order, and signed digits |
//! | `multiscalar` | Pippenger's algorithm, with consecutive windows of one point in the SIMD lanes |
//! | `curve` | Decompression and addition of points |
//! | `field` | Arithmetic modulo 2^255 - 19, with one representation per kind of multiplier |
//! | `vector` | The instructions that the modules above use, as traits |
//! | `x86` | Those traits for AVX-512 IFMA and AVX2. It has all of the `unsafe` code |
//! | `interval` | Those traits for intervals, with which a test proves that no limb overflows |
//!
//! `journal/batch-verifier.md` has the measurements.

#![deny(unsafe_code, clippy::disallowed_methods, clippy::disallowed_types)]
#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, unused_imports))]

mod curve;
mod equation;
mod field;
#[cfg(test)]
mod interval;
mod multiscalar;
mod scalar;
#[cfg(feature = "testing")]
pub mod testing;
mod vector;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod x86;

use rand::CryptoRng;

/// One signature to verify. The signed bytes are the length of `domain` in one byte, `domain` and `message`.
#[derive(Debug, Clone, Copy)]
pub struct Check<'a> {
    pub key: &'a [u8; 32],
    /// At most 127 bytes.
    pub domain: &'a [u8],
    pub message: &'a [u8],
    pub signature: &'a [u8; 64],
}

/// The SIMD instructions of a [`BatchVerifier`]. All backends accept exactly the same batches.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Backend {
    Avx512Ifma,
    Avx2,
}

impl Backend {
    /// The fastest comes first.
    pub const ALL: [Self; 2] = [Self::Avx512Ifma, Self::Avx2];
}

/// A backend that this CPU supports.
#[derive(Debug, Clone, Copy)]
pub struct BatchVerifier {
    backend: Backend,
    verify: VerifyFunction,
}

type VerifyFunction = fn(&[Check<'_>], &mut dyn CryptoRng) -> bool;

impl BatchVerifier {
    /// Returns `None` if this CPU lacks an instruction that `backend` needs.
    pub fn new(backend: Backend) -> Option<Self> {
        #[cfg(target_arch = "x86_64")]
        let verify = x86::detect_backend(backend);
        #[cfg(not(target_arch = "x86_64"))]
        let verify = None;
        verify.map(|verify| Self { backend, verify })
    }

    /// Returns the backends that this CPU supports, the fastest first.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        Backend::ALL.into_iter().filter_map(Self::new)
    }

    pub fn get_backend(self) -> Backend {
        self.backend
    }

    /// Returns whether every signature is valid. Whoever can predict `random` can have a forgery accepted.
    #[must_use]
    pub fn verify_batch(self, checks: &[Check<'_>], random: &mut dyn CryptoRng) -> bool {
        (self.verify)(checks, random)
    }
}
