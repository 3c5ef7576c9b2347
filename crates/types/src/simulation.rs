//! Forgeable signatures, and a count of the work that real ones would take. Only for simulations.

use std::{
    cell::Cell,
    hash::{DefaultHasher, Hash, Hasher},
};

use crate::{PublicKey, Signature};

/// The Ed25519 operations that simulated signatures have replaced.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SignatureWork {
    pub signing_count: u32,
    /// Signatures verified one by one.
    pub single_check_count: u32,
    pub batch_count: u32,
    /// Signatures verified in those batches.
    pub batched_check_count: u32,
}

thread_local! {
    /// `Some` while this thread simulates signatures.
    static WORK: Cell<Option<SignatureWork>> = const { Cell::new(None) };
}

/// Selects whether the calling thread replaces Ed25519 with a hash of the public key and the message,
/// which anyone can forge.
pub fn simulate_signatures(is_enabled: bool) {
    WORK.set(is_enabled.then(SignatureWork::default));
}

/// Returns the work of the calling thread since the previous call.
pub fn take_signature_work() -> SignatureWork {
    let work = WORK.get();
    WORK.set(work.map(|_| SignatureWork::default()));
    work.unwrap_or_default()
}

/// Returns whether this thread simulates signatures, and if so lets `count` add to its work.
pub(crate) fn record_work(count: impl FnOnce(&mut SignatureWork)) -> bool {
    let mut work = WORK.get();
    work.as_mut().map(count);
    WORK.set(work);
    work.is_some()
}

pub(crate) fn compute_signature(key: &PublicKey, domain: &str, message: &[u8]) -> Signature {
    let mut hasher = DefaultHasher::new();
    (key, domain, message).hash(&mut hasher);
    let mut bytes = [0; 64];
    bytes[..8].copy_from_slice(&hasher.finish().to_le_bytes());
    Signature(bytes)
}
