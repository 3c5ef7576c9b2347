//! Execution's messages, result records, snapshots and index files.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use vatrena_execution::fuzzing;
use vatrena_fuzz::{BLOCKS, NETWORK, join_parts, split_parts, write_seeds};
use vatrena_ledger::{Ledger, StateTree, create_result_header, create_state_header};
use vatrena_types::{Digest, encode};

static SNAPSHOT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let ledger = Ledger::create_genesis(&NETWORK.genesis, None).unwrap();
    let root = StateTree::new(ledger.get_accounts()).get_root();
    let certificate = NETWORK.certify_statement(create_state_header(&BLOCKS[0].header, root));
    let snapshot = encode(&(2_u8, certificate, ledger.get_accounts()));
    assert!(fuzzing::accepts_snapshot(&NETWORK.committee, &snapshot));
    snapshot
});

fn list_seeds() -> [Vec<u8>; 4] {
    let results = NETWORK.certify_statement(create_result_header(&BLOCKS[0].header, Digest::ZERO));
    let (version, record_tag, no_state) = (1_u8, 3_u8, 0_u8);
    // One whole record of one batch.
    let answer = [
        encode(&(0_u8, 1_u32, results, no_state, 1_u32)),
        vec![0; 46],
    ]
    .concat();
    let footer = encode(&(1_u16, [1_u64; 8]));
    // Heights, tier, no page, stride, no fence, and one id, whose filter is the file's only page.
    let filter_footer = encode(&(2_u16, [1_u64; 2], 0_u8, [0_u64, 1], 0_u32, 1_u64));
    [
        join_parts([Vec::new(), filter_footer]),
        SNAPSHOT.clone(),
        encode(&(version, record_tag, 1_u64, answer)),
        join_parts([vec![2, 0, 1, 1, 1, 1, 1, 1, 1, 1], footer]),
    ]
}

fuzz_target!(init: write_seeds(list_seeds()), |input: &[u8]| {
    fuzzing::check_message(&NETWORK.committee, input);
    assert!(!fuzzing::accepts_snapshot(&NETWORK.committee, input) || input[1..] == SNAPSHOT[1..]);
    if let [page_content, footer] = split_parts(input)[..] {
        fuzzing::check_run_file(page_content, footer);
    }
});
