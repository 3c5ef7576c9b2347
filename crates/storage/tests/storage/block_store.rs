use std::path::Path;
use std::sync::Arc;

use vatrena_storage::{BlockStore, StorageError};
use vatrena_types::testing::{TestNetwork, extend_block};
use vatrena_types::{BlockFields, BlockHeader, CommitVote, FinalizedBlock, Height};

use crate::{StoreDirectory, damage_derived_files, flip_byte, get_segment_path};

/// More than one checkpoint interval, and more than the cache holds.
const BLOCK_COUNT: usize = 1500;

fn create_blocks(block_count: usize) -> Vec<FinalizedBlock> {
    let genesis = BlockHeader::create_genesis(&TestNetwork::new(3).committee);
    std::iter::successors(Some(genesis), |parent| Some(extend_block(parent, &[])))
        .skip(1)
        .take(block_count)
        .map(|header| FinalizedBlock {
            header,
            certificate: None,
        })
        .collect()
}

fn write_store(directory: &Path) {
    let store = BlockStore::open(directory).unwrap();
    for blocks in create_blocks(BLOCK_COUNT).chunks(400) {
        blocks
            .iter()
            .for_each(|block| assert!(store.put_block(block).unwrap()));
        store.sync_blocks().unwrap();
    }
}

fn assert_complete(store: &BlockStore) {
    assert_eq!(store.get_contiguous_height(), BLOCK_COUNT as u64);
    for block in create_blocks(BLOCK_COUNT) {
        assert_eq!(store.get_block(block.header.height).unwrap(), Some(block));
    }
}

#[test]
fn blocks_in_any_order_and_a_later_certificate_survive_a_restart() {
    let directory = StoreDirectory::new();
    let blocks = create_blocks(4);
    let certificate = TestNetwork::new(3).certify_statement(CommitVote(blocks[3].header.get_ref()));
    let certified = FinalizedBlock {
        certificate: Some(Arc::new(certificate)),
        ..blocks[3].clone()
    };
    let store = BlockStore::open(directory.path()).unwrap();
    let results = [
        &blocks[3], &blocks[0], &blocks[0], &certified, &blocks[3], &blocks[2],
    ]
    .map(|block| store.put_block(block).unwrap());
    assert_eq!(results, [true, true, false, true, false, true]);
    store.sync_blocks().unwrap();
    drop(store);

    let store = BlockStore::open(directory.path()).unwrap();
    assert_eq!(
        (
            store.get_contiguous_height(),
            store.get_block(Height(2)).unwrap()
        ),
        (Height(1), None)
    );
    assert_eq!(store.get_block(Height(4)).unwrap(), Some(certified));
    store.put_block(&blocks[1]).unwrap();
    assert_eq!(store.get_contiguous_height(), 4);
}

#[test]
fn conflicting_block_is_refused() {
    let directory = StoreDirectory::new();
    let block = create_blocks(1).remove(0);
    let header = BlockHeader::new(BlockFields {
        view: 9,
        ..(*block.header).clone()
    });
    let store = BlockStore::open(directory.path()).unwrap();
    store.put_block(&block).unwrap();
    let result = store.put_block(&FinalizedBlock {
        header,
        certificate: None,
    });
    assert!(matches!(
        result,
        Err(StorageError::ConflictingBlock {
            height: Height(1),
            ..
        })
    ));
    assert_eq!(store.get_block(Height(1)).unwrap(), Some(block));
}

#[test]
fn corrupt_block_is_listed_until_it_is_stored_again() {
    let directory = StoreDirectory::new();
    write_store(directory.path());
    flip_byte(&get_segment_path(directory.path(), 0), 60);
    let store = BlockStore::open(directory.path()).unwrap();
    assert!(store.get_block(Height(1)).unwrap_err().is_corruption());
    assert_eq!(store.get_corrupt_heights(), [Height(1)].into());
    assert!(store.put_block(&create_blocks(1)[0]).unwrap());
    assert!(store.get_corrupt_heights().is_empty());
    drop(store);

    let store = BlockStore::open_read_only(directory.path()).unwrap();
    assert_complete(&store);
    assert!(matches!(
        store.sync_blocks(),
        Err(StorageError::ReadOnly { .. })
    ));
}

#[test]
fn lost_index_or_checkpoint_is_rebuilt() {
    damage_derived_files(write_store, |directory| {
        for _ in 0..2 {
            let store = BlockStore::open(directory).unwrap();
            assert_complete(&store);
            store.sync_blocks().unwrap();
        }
    });
}
