//! The input is a seed for the coefficients, and then one recipe per signature.

#![no_main]

use libfuzzer_sys::fuzz_target;
use rand::{SeedableRng as _, rngs::StdRng};
use vatrena_batch_verifier::testing::{RECIPE_BYTES, build_messages, compare_backends};
use vatrena_fuzz::write_seeds;

/// Two groups of hashes, and several chunks of square roots.
const MAX_SIGNATURE_COUNT: usize = 80;

fuzz_target!(
    init: write_seeds([(1, 0), (1, 244), (2, 254), (3, 240), (17, 1), (70, 9)].map(
        |(signature_count, byte)| vec![byte; 8 + signature_count * RECIPE_BYTES]
    )),
    |input: &[u8]| {
        let Some((seed, recipes)) = input.split_first_chunk() else {
            return;
        };
        let recipes = &recipes[..recipes.len().min(MAX_SIGNATURE_COUNT * RECIPE_BYTES)];
        let mut random = StdRng::seed_from_u64(u64::from_le_bytes(*seed));
        compare_backends(&build_messages(recipes), &mut random);
    }
);
