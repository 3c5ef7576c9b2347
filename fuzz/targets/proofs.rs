//! What a client reads: receipts, account proofs and blocks. Only the published vectors may verify.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use serde_json::Value;
use vatrena_fuzz::{BLOCKS, decode_canonical, write_seeds};
use vatrena_types::{AccountProof, Committee, FinalizedBlock, Genesis, Receipt, encode};

static VECTORS: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("../../test-vectors/v1.json")).unwrap());

static COMMITTEE: LazyLock<Committee> = LazyLock::new(|| {
    let text = VECTORS["genesis"]["toml"].as_str().unwrap();
    Genesis::parse_toml(text).unwrap().build_committee()
});

static VALID_PROOFS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let sections = ["receipts", "account_proofs"].map(|name| VECTORS[name].as_array().unwrap());
    (sections.into_iter().flatten())
        .filter(|vector| vector["is_valid"] == true)
        .map(|vector| hex::decode(vector["bytes"].as_str().unwrap()).unwrap())
        .collect()
});

fn list_seeds() -> Vec<Vec<u8>> {
    [VALID_PROOFS.clone(), vec![encode(&BLOCKS[1])]].concat()
}

fuzz_target!(init: write_seeds(list_seeds()), |input: &[u8]| {
    if let Ok(receipt) = Receipt::decode_file(input) {
        assert_eq!(receipt.encode_file(), input);
        if receipt.verify_receipt(&COMMITTEE).is_ok() {
            assert!(VALID_PROOFS.iter().any(|valid| valid == input));
        }
    }
    if let Some(proof) = decode_canonical::<AccountProof>(input)
        && proof.verify_proof(&COMMITTEE).is_ok()
    {
        // The sequences are optional, so a valid proof has two forms.
        let mut valid_proofs = VALID_PROOFS.iter().filter_map(|valid| decode_canonical::<AccountProof>(valid));
        assert!(valid_proofs.any(|valid| valid.account == proof.account));
    }
    if let Some(block) = decode_canonical::<FinalizedBlock>(input) {
        _ = block.header.extends_header(&BLOCKS[0].header);
        _ = block.header.iter_batches().take(64).count();
    }
});
