//! Seeded randomness. Every host derives the same values from the workload's seed.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// The purpose of a random stream. Streams are independent of each other.
#[derive(Clone, Copy)]
pub enum Stream {
    ValidatorKey = 1,
    AdminKey,
    IssuerKey,
    AccountKey,
    LinkDelay,
    LinkJitter,
    FaultTarget,
    Ingress,
    Arrivals,
    Payments,
    Remittance,
    LookupArrivals,
    Lookups,
    RegionDelay,
    OldIds,
    TransportKey,
    Answers,
    Keyring,
}

/// Returns generator number `index` of `stream` under `seed`.
pub fn create_generator(seed: u64, stream: Stream, index: u64) -> ChaCha8Rng {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&seed.to_le_bytes());
    key[8..16].copy_from_slice(&index.to_le_bytes());
    key[16] = stream as u8;
    ChaCha8Rng::from_seed(key)
}
