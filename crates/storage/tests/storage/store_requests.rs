//! The number of requests that a node sends to its object store.

use std::io::ErrorKind;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use vatrena_storage::feed_index::{BlockPostings, FeedIndex};
use vatrena_testkit::MemoryStore;
use vatrena_types::Height;

use crate::memory_node::{BLOCK_COUNT, Node, create_chain, create_disk};
use crate::tiering::{Worker, assert_evicts_blocks, cover_blocks, create_owner, run_worker};

#[test]
#[should_panic(expected = "refused deletions per checkpoint")]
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

#[test]
#[should_panic(expected = "requests per second for a repair without progress")]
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
#[should_panic(expected = "a restart rebuilds the feed index from evicted blocks")]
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
