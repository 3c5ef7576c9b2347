//! The number of requests that a node sends to its object store.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use vatrena_storage::feed_index::{BlockPostings, FeedIndex};
use vatrena_storage::write_atomically;
use vatrena_testkit::{MemoryDisk, MemoryStore};
use vatrena_types::Height;

use crate::memory_node::{BLOCK_COUNT, Node, create_chain, create_disk};
use crate::tiering::{
    Worker, assert_evicts_blocks, cover_blocks, create_owner, restore_disk, run_worker,
};

#[test]
fn a_commit_does_not_retry_every_refused_deletion() {
    const OLD_CHECKPOINT_COUNT: usize = 500;
    const MAX_DELETIONS_PER_CHECKPOINT: usize = 32;
    let store = Arc::new(MemoryStore {
        refuses_deletions: true,
        ..MemoryStore::default()
    });
    let blocks = create_chain(0);
    let disk = create_disk(&blocks[..2]);
    run_worker(&disk, &store).unwrap();
    let newest_name = store.list_names("checkpoints/").pop().unwrap();
    let contents = store.objects.lock()[&newest_name].clone();
    for number in 1..=OLD_CHECKPOINT_COUNT {
        let name = format!("checkpoints/{number:020}");
        store.objects.lock().insert(name, contents.clone());
    }
    let mut node = Node::open(&disk).unwrap();
    node.store_blocks(&blocks[2..]).unwrap();
    drop(node);

    store.deletion_count.store(0, Relaxed);
    let report = run_worker(&disk, &store).unwrap();
    assert_eq!(report.sealed_height, BLOCK_COUNT, "{report:?}");
    let checkpoint_count = store.list_names("checkpoints/").len() - OLD_CHECKPOINT_COUNT;
    let deletion_count = store.deletion_count.load(Relaxed) / checkpoint_count;
    assert!(
        deletion_count <= MAX_DELETIONS_PER_CHECKPOINT,
        "{deletion_count} refused deletions per checkpoint, expected at most {MAX_DELETIONS_PER_CHECKPOINT}"
    );
}

/// Publishes a backup whose snapshot file differs from the previous one.
fn run_backup(worker: &mut Worker, disk: &MemoryDisk, store: &MemoryStore, version: u32) {
    let path = disk.get_path("/data/snapshots/current");
    let contents = [
        &path.read_file(u64::MAX).unwrap()[..],
        &version.to_le_bytes(),
    ]
    .concat();
    write_atomically(path, &contents).unwrap();
    let names = store.list_names("backups/");
    worker.worker.set_snapshot_height(Height::MAX);
    for _ in 0..20 {
        if store
            .list_names("backups/")
            .iter()
            .all(|name| names.contains(name))
        {
            worker.run_rounds(1);
        }
    }
    worker.worker.set_snapshot_height(Height(0));
    worker.run_rounds(5);
    assert_ne!(store.list_names("backups/"), names);
}

fn start_backed_up_worker(store: &Arc<MemoryStore>) -> (Worker, MemoryDisk) {
    let blocks = create_chain(0);
    let disk = create_disk(&blocks);
    cover_blocks(&disk, &blocks);
    let mut worker = Worker::start(&disk, store, create_owner(None, "node")).unwrap();
    assert_eq!(worker.run_rounds(50).backup_height, BLOCK_COUNT);
    (worker, disk)
}

#[test]
fn the_requests_of_a_backup_do_not_grow_with_the_age_of_the_store() {
    for refuses_deletions in [false, true] {
        let store = Arc::new(MemoryStore {
            refuses_deletions,
            ..MemoryStore::default()
        });
        let (mut worker, disk) = start_backed_up_worker(&store);
        let costs = Vec::from_iter((0..60).map(|version| {
            run_backup(&mut worker, &disk, &store, version);
            [&store.deletion_count, &store.listed_count].map(|count| count.swap(0, Relaxed))
        }));
        let sum_costs = |range: Range<usize>, index: usize| -> usize {
            costs[range].iter().map(|cost| cost[index]).sum()
        };
        for index in 0..2 {
            assert!(
                sum_costs(50..60, index) <= sum_costs(20..30, index) + 20,
                "{costs:?}"
            );
        }
        let object_count =
            store.list_names("parts/").len() + store.list_names("checkpoints/").len();
        assert_eq!(object_count > 10, refuses_deletions, "{object_count}");
    }
}

#[test]
fn failed_reads_of_the_lists_of_backups_delete_no_part() {
    let store = Arc::<MemoryStore>::default();
    let (mut worker, disk) = start_backed_up_worker(&store);
    *store.unreadable_prefix.lock() = Some("backups/");
    run_backup(&mut worker, &disk, &store, 0);
    *store.unreadable_prefix.lock() = None;
    let summary = restore_disk(&MemoryDisk::new(1), &store).unwrap();
    assert_eq!(summary.warnings, Vec::<String>::new());
    assert_eq!(summary.snapshot_height, BLOCK_COUNT);
}

#[test]
fn the_repair_of_an_unreadable_evicted_segment_backs_off() {
    const ROUNDS_PER_SECOND: u32 = 50;
    const DURATION_S: usize = 20;
    const MAX_REQUESTS_PER_SECOND: usize = 10;
    let (blocks, store) = (create_chain(0), Arc::<MemoryStore>::default());
    let disk = create_disk(&blocks);
    cover_blocks(&disk, &blocks);
    assert_evicts_blocks(&disk, &store, &blocks);
    let first_name = store.list_names("log/").remove(0);
    (store.unreadable_objects.lock()).insert(first_name, ErrorKind::Other);
    let mut worker = Worker::start(&disk, &store, create_owner(None, "node")).unwrap();
    worker.run_rounds(1);
    let sealed_log = worker.log.get_sealed_log().unwrap();
    sealed_log.read_block(Height(1)).unwrap_err();

    store.call_count.store(0, Relaxed);
    let report = worker.run_rounds_every(
        Duration::from_secs(1) / ROUNDS_PER_SECOND,
        DURATION_S * ROUNDS_PER_SECOND as usize,
    );
    assert!(report.damage.is_some(), "{report:?}");
    let request_rate = store.call_count.load(Relaxed) / DURATION_S;
    assert!(
        request_rate <= MAX_REQUESTS_PER_SECOND,
        "{request_rate} requests per second for a repair without progress, expected at most {MAX_REQUESTS_PER_SECOND}"
    );
}

#[test]
fn a_restart_needs_no_evicted_block_for_the_feed_index() {
    const DIRECTORY: &str = "/data/feed-index";
    let (blocks, store) = (create_chain(0), Arc::<MemoryStore>::default());
    let disk = create_disk(&blocks);
    cover_blocks(&disk, &blocks);
    disk.remove_tree(DIRECTORY).unwrap();
    let open_index = || FeedIndex::open(disk.get_path(DIRECTORY), Height(BLOCK_COUNT + 1)).unwrap();
    // The postings of the later blocks are only in memory.
    let written_blocks = [(); 4].map(|()| BlockPostings::default());
    open_index().fill_gap(Height(1), &written_blocks).unwrap();

    let evicted_height = run_worker(&disk, &store).unwrap().evicted_height;
    assert!(evicted_height > 0);
    let gaps = open_index().list_gaps();
    assert!(
        gaps.iter().all(|gap| *gap.start() > evicted_height),
        "a restart rebuilds the feed index from evicted blocks: gaps are {gaps:?}, evicted_height is {evicted_height}"
    );
}
