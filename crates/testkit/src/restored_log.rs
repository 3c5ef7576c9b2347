//! A log whose first block is only in an object store.

use std::{sync::Arc, time::Duration};

use vatrena_storage::{
    BatchStore, BlockStore, DiskSpace, FinalizedLog, HeightStore, SealedLog, StoreOwner,
    TierConfig, TierWorker, initialize_store, inspect_store, restore_node,
};
use vatrena_types::{
    BlockHeader, CommitVote, Digest, FinalizedBlock, Height,
    testing::{TestNetwork, derive_key, extend_block},
};

use crate::{MemoryDisk, MemoryStore};

fn open_sealed_log(disk: &MemoryDisk, store: &Arc<MemoryStore>) -> Arc<SealedLog> {
    let sealed_log = SealedLog::open(disk.get_path("/data"), store.clone(), Digest::ZERO).unwrap();
    initialize_store(&sealed_log).unwrap();
    sealed_log
}

fn open_log(disk: &MemoryDisk, store: &Arc<MemoryStore>, assembled_height: Height) -> FinalizedLog {
    let blocks = BlockStore::open(disk.get_path("/data/blocks")).unwrap();
    let (_, batches, _) = BatchStore::open(disk.get_path("/data/batches"), 1).unwrap();
    let log = FinalizedLog::new(blocks, batches, assembled_height, 0);
    log.attach_sealed_log(Some(&open_sealed_log(disk, store)));
    log
}

/// Returns a log whose block 1 is only in `store`, and the blocks 2 to 4, which it lacks. Its assembled height is 2.
pub fn create_restored_log(
    network: &TestNetwork,
    store: &Arc<MemoryStore>,
) -> (FinalizedLog, [FinalizedBlock; 3]) {
    let mut header = BlockHeader::create_genesis(&network.committee);
    let [old_block, new_blocks @ ..] = [(); 4].map(|()| {
        header = extend_block(&header, &[]);
        let certificate = network.certify_statement(CommitVote(header.get_ref()));
        FinalizedBlock {
            header: header.clone(),
            certificate: Some(certificate.into()),
        }
    });
    let (disk, interval) = (MemoryDisk::new(0), Duration::from_secs(1));
    let results = HeightStore::open(disk.get_path("/data/results")).unwrap();
    results.put_record(Height(1), b"results").unwrap();
    let config = TierConfig {
        owner: StoreOwner {
            member: None,
            key: derive_key("node").get_public_key(),
        },
        segment_bytes: 1 << 20,
        seal_interval: interval,
        backup_interval: interval,
        verify_interval: interval,
    };
    let log = open_log(&disk, store, Height(1));
    log.get_block_store().put_block(&old_block).unwrap();
    let mut worker = TierWorker::new(log.into(), config).unwrap();
    for round in 0..10 {
        worker.run_round(round * interval, Some(&results), DiskSpace::default());
    }

    let disk = MemoryDisk::new(1);
    let (directory, sealed_log) = (disk.get_path("/data"), open_sealed_log(&disk, store));
    let inspection = inspect_store(&directory, &sealed_log).unwrap();
    let summary = restore_node(&directory, &sealed_log, inspection).unwrap();
    assert_eq!(summary.sealed_height, Height(1));
    (open_log(&disk, store, Height(2)), new_blocks)
}
