//! Fixtures that the fuzz targets share.

use std::{
    path::Path,
    sync::{Arc, LazyLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{
    Batch, BlockHeader, CommitVote, Digest, FinalizedBlock, Signer, decode, encode,
    testing::{TestNetwork, derive_key, extend_block},
};

pub const VALIDATOR_COUNT: usize = 3;

/// Validator signatures are simulated, so that their checks do not dominate a run.
pub static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| {
    let genesis = TestNetwork::new(VALIDATOR_COUNT).genesis;
    let committee = Arc::new(genesis.build_committee().with_simulated_signatures());
    let signers = (0..VALIDATOR_COUNT)
        .filter_map(|index| {
            Signer::new(committee.clone(), derive_key(&format!("validator-{index}")))
        })
        .collect();
    TestNetwork {
        genesis,
        committee,
        signers,
    }
});

/// The first three batches of lane 1.
pub static BATCHES: LazyLock<Vec<Batch>> = LazyLock::new(|| {
    let mut parent = Digest::ZERO;
    let seal_batch = |height| {
        let payment = NETWORK.sign_payment("alice", height, "bob", 5);
        let batch = Batch::seal_transactions(&NETWORK.signers[1], height, parent, vec![payment]);
        parent = batch.get_id().digest;
        batch
    };
    (1..=3).map(seal_batch).collect()
});

/// One block for each of [`BATCHES`]. The first has no certificate of its own.
pub static BLOCKS: LazyLock<Vec<FinalizedBlock>> = LazyLock::new(|| {
    let mut header = BlockHeader::create_genesis(&NETWORK.committee);
    let order_batch = |batch: &Batch| {
        header = extend_block(&header, &[batch.get_id()]);
        let certificate = NETWORK.certify_statement(CommitVote(header.get_ref()));
        FinalizedBlock {
            certificate: (header.height > 1).then(|| Arc::new(certificate)),
            header: header.clone(),
        }
    };
    BATCHES.iter().map(order_batch).collect()
});

/// Writes valid inputs to the directory that `SEED_DIRECTORY` names, before the fuzzer reads it.
pub fn write_seeds(seeds: impl IntoIterator<Item = Vec<u8>>) {
    if let Some(directory) = std::env::var_os("SEED_DIRECTORY") {
        for (index, seed) in seeds.into_iter().enumerate() {
            std::fs::write(Path::new(&directory).join(format!("seed-{index}")), seed).unwrap();
        }
    }
}

/// Decodes a `T`, and panics if `bytes` is not its only encoding.
pub fn decode_canonical<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    let value = decode::<T>(bytes).ok()?;
    assert_eq!(encode(&value), bytes);
    Some(value)
}

/// Separates the parts of an input. Unlike a length prefix, it survives insertions and deletions.
const SEPARATOR: &[u8] = b"<part>";

pub fn join_parts(parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    parts.into_iter().collect::<Vec<_>>().join(SEPARATOR)
}

pub fn split_parts(mut input: &[u8]) -> Vec<&[u8]> {
    let mut parts = Vec::new();
    while let Some(offset) = input
        .windows(SEPARATOR.len())
        .position(|window| window == SEPARATOR)
    {
        parts.push(&input[..offset]);
        input = &input[offset + SEPARATOR.len()..];
    }
    parts.push(input);
    parts
}
