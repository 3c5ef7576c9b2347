//! Prints the time per signature of each backend: `cargo run --release --example batch_costs`.

use std::time::Instant;

use rand::RngExt as _;
use vatrena_batch_verifier::{BatchVerifier, testing::SignedMessage};

const BATCH_LENGTHS: [usize; 7] = [16, 32, 64, 128, 512, 2_048, 8_192];
const KEY_COUNT: f64 = 1e6;

fn main() {
    let mut random = rand::rng();
    // The keys have a Zipf distribution with exponent 1, and a message is a transaction's id.
    let messages = Vec::from_iter((0..1 << 15).map(|_| {
        let key_seed = KEY_COUNT.powf(random.random()) as u64;
        SignedMessage::sign_message(key_seed, &random.random::<[u8; 32]>())
    }));
    let checks = Vec::from_iter(messages.iter().map(SignedMessage::get_check));
    println!("The median µs per signature, in batches of {BATCH_LENGTHS:?}");
    for verifier in BatchVerifier::list_supported() {
        let costs_us = BATCH_LENGTHS.map(|length| {
            let batches = checks.chunks_exact(length).cycle().take(41);
            let mut durations = Vec::from_iter(batches.map(|batch| {
                let start = Instant::now();
                assert!(verifier.verify_batch(batch, &mut random));
                start.elapsed()
            }));
            durations.sort_unstable();
            durations[durations.len() / 2].as_secs_f64() * 1e6 / length as f64
        });
        println!("{:?}: {costs_us:.2?}", verifier.get_backend());
    }
}
