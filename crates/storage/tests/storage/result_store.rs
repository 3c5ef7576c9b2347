//! The results that a node has of its certified blocks.

use std::sync::Arc;

use vatrena_ledger::{BlockResults, SettledBlock};
use vatrena_storage::ResultStore;
use vatrena_types::{Digest, Height, ResultHeader, testing::TestNetwork};

use crate::StoreDirectory;

fn create_block(height: Height) -> Arc<SettledBlock> {
    let results = BlockResults::new(Vec::new());
    let certificate = TestNetwork::new(1).certify_statement(ResultHeader {
        height,
        block_hash: Digest::ZERO,
        timestamp_ms: 0,
        results_root: results.get_root(),
    });
    Arc::new(SettledBlock::new(results, certificate.into()))
}

#[test]
fn certified_block_whose_record_is_not_written_yet_is_no_gap() {
    let directory = StoreDirectory::new();
    let results = ResultStore::open(directory.path()).unwrap();
    // A snapshot has replaced block 1, whose record arrives later.
    results.resume_after(Height(1));
    assert!(!results.contains_certified_blocks());
    results.publish_block(create_block(Height(2)), Height(1));
    assert!(!results.contains_certified_blocks());
    let records = results.get_height_store();
    records.put_record(Height(1), b"results").unwrap();
    assert!(results.contains_certified_blocks());

    // Block 2 is complete, so its record is required.
    results.publish_block(create_block(Height(3)), Height(2));
    assert!(!results.contains_certified_blocks());
    records.put_record(Height(2), b"results").unwrap();
    assert!(results.contains_certified_blocks());
}
