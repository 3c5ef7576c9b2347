//! Execution's messages, result records, snapshots and index files.
#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::fuzz_target;
use tempfile::NamedTempFile;
use vatrena_fuzz::{BLOCKS, NETWORK, join_parts, split_parts, write_seeds};
use vatrena_ledger::{Ledger, StateTree, create_result_header, create_state_header};
use vatrena_execution::fuzzing;
use vatrena_types::{Digest, encode};

static RUN_FILE: LazyLock<NamedTempFile> = LazyLock::new(|| NamedTempFile::new().unwrap());

static SNAPSHOT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let ledger = Ledger::create_genesis(&NETWORK.genesis, None).unwrap();
    let root = StateTree::new(ledger.get_accounts()).get_root();
    let certificate = NETWORK.certify_statement(create_state_header(&BLOCKS[0].header, root));
    let snapshot = encode(&(1_u8, certificate, ledger.get_accounts()));
    assert!(fuzzing::accepts_snapshot(&NETWORK.committee, &snapshot));
    snapshot
});

fn list_seeds() -> [Vec<u8>; 3] {
    let results = NETWORK.certify_statement(create_result_header(&BLOCKS[0].header, Digest::ZERO));
    let (version, record_tag, no_state) = (1_u8, 3_u8, 0_u8);
    let record_prefix = encode(&(version, record_tag, results, no_state, 1_u32));
    let footer = encode(&(1_u16, [1_u64; 8]));
    [
        SNAPSHOT.clone(),
        [record_prefix, vec![0; 46]].concat(),
        join_parts([vec![2, 0, 1, 1, 1, 1, 1, 1, 1, 1], footer]),
    ]
}

fuzz_target!(init: write_seeds(list_seeds()), |input: &[u8]| {
    fuzzing::check_message(&NETWORK.committee, input);
    assert!(!fuzzing::accepts_snapshot(&NETWORK.committee, input) || input == *SNAPSHOT);
    if let [page_content, footer] = split_parts(input)[..] {
        fuzzing::check_run_file(RUN_FILE.path(), page_content, footer);
    }
});
