//! What a node concludes from its store: whose it is, whether the disk is old, and which objects are missing.

use std::{io::ErrorKind, sync::Arc};

use vatrena_storage::{StoreOwner, TierReport, inspect_store, write_atomically};
use vatrena_testkit::{MemoryDisk, MemoryStore};
use vatrena_types::{CommitVote, FinalizedBlock, Height, ValidatorIndex, testing::TestNetwork};

use crate::memory_node::{BLOCK_COUNT, Node, create_chain, create_disk};
use crate::tiering::{
    Worker, cover_blocks, create_owner, open_node, open_sealed_log, restore_disk, run_worker,
};

fn is_disk_outdated(disk: &MemoryDisk, store: &Arc<MemoryStore>) -> bool {
    let mut worker = Worker::start(&disk.copy_disk(0), store, create_owner(None, "node")).unwrap();
    worker.run_rounds(1);
    worker.worker.is_disk_outdated().unwrap()
}

fn seal_small_segments(disk: &MemoryDisk, store: &Arc<MemoryStore>) {
    let mut worker = Worker::start(disk, store, create_owner(None, "node")).unwrap();
    assert_is_healthy(worker.run_rounds(40));
}

fn copy_store(store: &MemoryStore) -> Arc<MemoryStore> {
    Arc::new(MemoryStore {
        objects: store.objects.lock().clone().into(),
        ..MemoryStore::default()
    })
}

fn assert_is_healthy(report: TierReport) {
    assert_eq!((report.failure, report.damage), (None, None));
}

#[test]
fn a_disk_is_old_exactly_if_its_store_has_a_later_block() {
    let (blocks, first_store) = (create_chain(0), Arc::<MemoryStore>::default());
    let disk = create_disk(&blocks[..1]);
    let before_store = disk.copy_disk(1);
    for block in &blocks[1..8] {
        Node::open(&disk)
            .unwrap()
            .store_blocks(std::slice::from_ref(block))
            .unwrap();
        run_worker(&disk, &first_store).unwrap();
    }
    let one_checkpoint_behind = disk.copy_disk(2);
    Node::open(&disk)
        .unwrap()
        .store_blocks(&blocks[8..9])
        .unwrap();
    run_worker(&disk, &first_store).unwrap();
    // This store has fewer checkpoints than the first one.
    let second_store = Arc::default();
    Node::open(&disk)
        .unwrap()
        .store_blocks(&blocks[9..])
        .unwrap();
    run_worker(&disk, &second_store).unwrap();

    // Only its segment then shows the last block.
    let damaged_store = copy_store(&first_store);
    damaged_store.damage_object(damaged_store.list_names("checkpoints/").last().unwrap(), 9);
    for store in [&first_store, &second_store, &damaged_store] {
        assert!(is_disk_outdated(&before_store, store));
        assert!(is_disk_outdated(&one_checkpoint_behind, store));
        assert!(!is_disk_outdated(&disk, store));
    }
}

#[test]
fn an_old_disk_gets_the_newest_readable_certificate_of_its_store() {
    let (blocks, store) = (create_chain(0), Arc::<MemoryStore>::default());
    let network = TestNetwork::new(1);
    let disk = create_disk(&blocks[..1]);
    let old_disk = disk.copy_disk(0);
    let certificates = [1, 2, 3].map(|index| {
        let header = blocks[index].0.clone();
        let certificate = Arc::new(network.certify_statement(CommitVote(header.get_ref())));
        let block = FinalizedBlock {
            header,
            certificate: (index < 3).then(|| certificate.clone()),
        };
        let worker = Worker::start(&disk, &store, create_owner(None, "node")).unwrap();
        worker.log.get_block_store().put_block(&block).unwrap();
        worker.log.get_block_store().sync_blocks().unwrap();
        drop(worker);
        Node::open(&disk)
            .unwrap()
            .store_blocks(&blocks[index..=index])
            .unwrap();
        run_worker(&disk, &store).unwrap();
        certificate
    });
    let find_certificate = |disk: &MemoryDisk| {
        let mut worker =
            Worker::start(&disk.copy_disk(0), &store, create_owner(None, "node")).unwrap();
        worker.run_rounds(1);
        worker.worker.get_later_certificate().cloned()
    };
    assert_eq!(find_certificate(&disk), None);
    assert_eq!(find_certificate(&old_disk).as_ref(), Some(&certificates[1]));
    let names = store.list_names("log/");
    store.damage_object(&names[names.len() - 2], 9);
    assert_eq!(find_certificate(&old_disk).as_ref(), Some(&certificates[0]));
}

#[test]
fn a_start_that_has_adopted_the_checkpoint_does_not_hide_an_old_disk_from_the_next() {
    let (blocks, store) = (create_chain(0), Arc::default());
    run_worker(&create_disk(&blocks), &store).unwrap();
    let old_disk = create_disk(&blocks[..4]);
    run_worker(&old_disk, &store).unwrap();
    assert!(is_disk_outdated(&old_disk, &store));
}

#[test]
fn an_eviction_before_the_start_does_not_hide_an_old_disk() {
    let (blocks, store) = (create_chain(0), Arc::default());
    run_worker(&create_disk(&blocks), &store).unwrap();
    // An unchecked start has fetched the later blocks, and the eviction compares them with the store.
    let old_disk = create_disk(&blocks[..4]);
    (Node::open(&old_disk).unwrap().store_blocks(&blocks[4..])).unwrap();
    run_worker(&old_disk, &store).unwrap();
    let mut worker = Worker::start(&old_disk, &store, create_owner(None, "node")).unwrap();
    worker.worker.ignore_later_blocks(blocks[3].0.height);
    worker.run_rounds(1);
    assert_eq!(worker.worker.is_disk_outdated(), Some(true));
}

#[test]
fn a_power_loss_after_an_upload_leaves_no_old_disk() {
    let (blocks, store) = (create_chain(0), Arc::<MemoryStore>::default());
    let disk = create_disk(&blocks[..1]);
    disk.remove_tree("/data/blocks").unwrap();
    disk.remove_tree("/data/manifest").unwrap();
    let mut worker = Worker::start(&disk, &store, create_owner(None, "node")).unwrap();
    let block = FinalizedBlock {
        header: blocks[0].0.clone(),
        certificate: None,
    };
    worker.log.get_block_store().put_block(&block).unwrap();
    *store.unmounting_prefix.lock() = Some("checkpoints/");
    worker.run_rounds(20);
    store.mount_volume();
    assert!(!store.list_names("log/").is_empty());
    for seed in 0..8 {
        let disk = disk.copy_disk(seed);
        disk.lose_power();
        assert!(!is_disk_outdated(&disk, &store), "seed {seed}");
    }
}

#[test]
fn an_earlier_store_that_lacks_evicted_segments_is_reported_as_damaged() {
    let (blocks, [first_store, second_store]) =
        (create_chain(0), <[Arc<MemoryStore>; 2]>::default());
    let disk = create_disk(&blocks[..6]);
    run_worker(&disk, &first_store).unwrap();
    Node::open(&disk)
        .unwrap()
        .store_blocks(&blocks[6..])
        .unwrap();
    cover_blocks(&disk, &blocks);
    seal_small_segments(&disk, &second_store);
    // The first store has the oldest blocks only in another segment, which the node no longer lists.
    let names = second_store.list_names("log/");
    for name in &names[1..] {
        let contents = second_store.objects.lock()[name].clone();
        first_store.objects.lock().insert(name.clone(), contents);
    }
    let mut worker = Worker::start(&disk, &first_store, create_owner(None, "node")).unwrap();
    assert!(worker.run_rounds(20).damage.unwrap().contains(&names[0]));
}

#[test]
fn evicted_blocks_stay_readable_only_below_the_fork_of_a_store() {
    for (fork_height, is_readable) in [(9, true), (2, false)] {
        let (blocks, store) = (create_chain(0), Arc::<MemoryStore>::default());
        let disk = create_disk(&blocks[..10]);
        cover_blocks(&disk, &blocks[..7]);
        let evicted_height = run_worker(&disk, &store).unwrap().evicted_height;
        assert!(evicted_height > 2);
        // The other chain has other segments, so the manifest verifies none of them.
        store.objects.lock().retain(|name, _| name == "identity");
        seal_small_segments(&create_disk(&create_chain(fork_height)), &store);
        let mut worker = Worker::start(&disk, &store, create_owner(None, "node")).unwrap();
        let report = worker.run_rounds(3);
        assert!(worker.worker.get_fork().is_some());
        assert_eq!(report.damage.is_none(), is_readable, "{report:?}");
        assert_eq!(
            worker.log.get_sealed_log().unwrap().get_sealed_height(),
            if is_readable {
                evicted_height
            } else {
                Height(0)
            }
        );
    }
}

#[test]
fn the_repair_of_the_last_segment_ends_the_damage() {
    let (disk, store) = (create_disk(&create_chain(0)), Arc::<MemoryStore>::default());
    seal_small_segments(&disk, &store);
    let name = store.list_names("log/").pop().unwrap();
    store.objects.lock().remove(&name);
    let mut worker = Worker::start(&disk, &store, create_owner(None, "node")).unwrap();
    worker.run_rounds(1);
    let sealed_log = worker.log.get_sealed_log().unwrap();
    sealed_log.read_block(Height(BLOCK_COUNT)).unwrap_err();
    assert_is_healthy(worker.run_rounds(20));
}

#[test]
fn a_restored_node_finds_each_segment_that_its_store_lacks() {
    let (blocks, store) = (create_chain(0), Arc::<MemoryStore>::default());
    seal_small_segments(&create_disk(&blocks), &store);
    for name in store.list_names("log/") {
        let (store, disk) = (copy_store(&store), MemoryDisk::new(0));
        store.objects.lock().remove(&name);
        restore_disk(&disk, &store).unwrap();
        let mut worker = Worker::start(&disk, &store, create_owner(None, "node")).unwrap();
        assert!(worker.run_rounds(20).damage.unwrap().contains(&name));
    }
}

#[test]
fn the_repair_continues_after_an_intact_segment() {
    let (blocks, store) = (create_chain(0), Arc::<MemoryStore>::default());
    let disk = create_disk(&blocks);
    seal_small_segments(&disk, &store);
    let names = store.list_names("log/");
    assert!(names.len() >= 3);
    for name in names.iter().step_by(2) {
        store.objects.lock().remove(name);
    }
    let mut worker = Worker::start(&disk, &store, create_owner(None, "node")).unwrap();
    worker.run_rounds(1);
    worker
        .log
        .get_sealed_log()
        .unwrap()
        .read_block(Height(1))
        .unwrap_err();
    assert_is_healthy(worker.run_rounds(20));
    assert_eq!(store.list_names("log/"), names);
}

#[test]
fn a_backup_has_no_object_that_was_written_to_an_empty_mount_point() {
    let blocks = create_chain(0);
    for prefix in ["parts/", "backups/"] {
        let (disk, store) = (create_disk(&blocks), Arc::<MemoryStore>::default());
        cover_blocks(&disk, &blocks);
        // No later part has the content of this first one.
        write_atomically(
            disk.get_path(format!("/data/sequence-index/1-{BLOCK_COUNT}.run")),
            b"ids",
        )
        .unwrap();
        *store.unmounting_prefix.lock() = Some(prefix);
        let mut worker = Worker::start(&disk, &store, create_owner(None, "node")).unwrap();
        while store.unmounting_prefix.lock().is_some() {
            worker.run_rounds(1);
        }
        store.mount_volume();
        assert_is_healthy(worker.run_rounds(20));
        let summary = restore_disk(&MemoryDisk::new(1), &store).unwrap();
        assert_eq!(
            (summary.snapshot_height, summary.warnings),
            (Height(BLOCK_COUNT), Vec::new())
        );
    }
}

#[test]
fn only_the_owner_writes_to_a_store_or_restores_it() {
    let blocks = create_chain(0);
    let [validator, follower] =
        [Some(ValidatorIndex(0)), None].map(|member| create_owner(member, "node"));
    let create_other = |member: Option<u16>| create_owner(member.map(ValidatorIndex), "other");
    let cases: [(StoreOwner, StoreOwner, bool); 6] = [
        (validator, create_other(None), false),
        (validator, create_other(Some(1)), false),
        (follower, create_other(None), false),
        (follower, create_other(Some(0)), false),
        (validator, create_other(Some(0)), true),
        (follower, validator, true),
    ];
    for (owner, newcomer, is_accepted) in cases {
        let store = Arc::<MemoryStore>::default();
        Worker::start(&create_disk(&blocks[..4]), &store, owner)
            .unwrap()
            .run_rounds(20);
        let empty_disk = MemoryDisk::new(0);
        let sealed_log = open_sealed_log(&empty_disk, &store).unwrap();
        let inspection = inspect_store(empty_disk.get_path("/data"), &sealed_log).unwrap();
        assert_eq!(
            inspection.check_owner(&sealed_log, &newcomer).is_ok(),
            is_accepted
        );
        let objects = store.objects.lock().clone();
        let report = Worker::start(&create_disk(&blocks), &store, newcomer)
            .unwrap()
            .run_rounds(20);
        assert_eq!(
            report.failure.is_none(),
            is_accepted,
            "{owner:?} and {newcomer:?}"
        );
        assert_eq!(*store.objects.lock() != objects, is_accepted);
    }
}

#[test]
fn a_failed_read_of_the_owner_admits_no_other_node() {
    let blocks = create_chain(0);
    let [validator, follower] =
        [Some(ValidatorIndex(0)), None].map(|member| create_owner(member, "node"));
    for (owner, newcomer, is_accepted) in [
        (follower, create_owner(None, "other"), false),
        (validator, create_owner(None, "other"), false),
        (validator, validator, true),
    ] {
        let store = Arc::<MemoryStore>::default();
        Worker::start(&create_disk(&blocks[..4]), &store, owner)
            .unwrap()
            .run_rounds(20);
        (store.unreadable_objects.lock()).insert("owner".to_owned(), ErrorKind::Other);
        let objects = store.objects.lock().clone();
        let report = Worker::start(&create_disk(&blocks), &store, newcomer)
            .unwrap()
            .run_rounds(20);
        assert_eq!(
            (report.failure.is_none(), *store.objects.lock() != objects),
            (is_accepted, is_accepted),
            "{owner:?} and {newcomer:?}"
        );
    }
}

#[test]
fn a_validator_takes_over_copies_of_the_disk_and_the_store_of_a_follower() {
    let (blocks, store) = (create_chain(0), Arc::<MemoryStore>::default());
    let disk = create_disk(&blocks[..8]);
    run_worker(&disk, &store).unwrap();
    Node::open(&disk)
        .unwrap()
        .store_blocks(&blocks[8..])
        .unwrap();
    let run_validator = || {
        let owner = create_owner(Some(ValidatorIndex(0)), "validator");
        Worker::start(&disk, &store, owner).unwrap().run_rounds(20)
    };
    let mut worker = Worker::start(&disk, &store, create_owner(None, "other")).unwrap();
    worker.run_rounds(1);
    assert!(
        !worker.log.get_sealed_log().unwrap().is_writable(),
        "feed runs would go to this store"
    );
    drop(worker);
    assert!(
        run_validator()
            .failure
            .unwrap()
            .contains("delete the object `owner` in the copy")
    );
    store.objects.lock().remove("owner");
    assert_eq!(run_validator().sealed_height, Height(BLOCK_COUNT));
}

#[test]
fn a_late_checkpoint_of_the_previous_process_is_adopted() {
    let (blocks, store) = (create_chain(0), Arc::<MemoryStore>::default());
    let disk = create_disk(&blocks[..2]);
    run_worker(&disk, &store).unwrap();
    Node::open(&disk)
        .unwrap()
        .store_blocks(&blocks[2..])
        .unwrap();
    let later_store = copy_store(&store);
    run_worker(&disk.copy_disk(1), &later_store).unwrap();
    let mut worker = Worker::start(&disk, &store, create_owner(None, "node")).unwrap();
    worker.run_rounds(1);
    *store.objects.lock() = later_store.objects.lock().clone();
    let report = worker.run_rounds(20);
    assert_eq!(report.sealed_height, BLOCK_COUNT);
    assert_is_healthy(report);
}

#[test]
fn a_restore_has_the_segments_that_no_intact_checkpoint_lists() {
    let (blocks, store) = (create_chain(0), Arc::<MemoryStore>::default());
    run_worker(&create_disk(&blocks), &store).unwrap();
    for name in store.list_names("checkpoints/").iter().rev() {
        store.damage_object(name, 9);
        let disk = MemoryDisk::new(0);
        let summary = restore_disk(&disk, &store).unwrap();
        assert!(
            summary
                .warnings
                .iter()
                .any(|warning| warning.contains(name))
        );
        assert!(open_node(&disk, &store).unwrap().has_blocks(&blocks));
        assert_is_healthy(run_worker(&disk, &copy_store(&store)).unwrap());
    }
}

#[test]
fn a_repeated_restore_downloads_no_part_again_and_replaces_no_log() {
    let (blocks, store) = (create_chain(0), Arc::<MemoryStore>::default());
    let (disk, restored) = (create_disk(&blocks[..8]), MemoryDisk::new(0));
    cover_blocks(&disk, &blocks[..8]);
    run_worker(&disk, &store).unwrap();
    let summary = restore_disk(&restored, &store).unwrap();
    assert!(summary.snapshot_height > 0);
    store
        .objects
        .lock()
        .retain(|name, _| !name.starts_with("parts/"));
    assert_eq!(restore_disk(&restored, &store).unwrap(), summary);
    Node::open(&restored)
        .unwrap()
        .store_blocks(&blocks[8..])
        .unwrap();
    assert!(
        restore_disk(&restored, &store)
            .unwrap_err()
            .to_string()
            .contains("already has a log")
    );
}

#[test]
fn no_single_unreadable_object_stops_the_uploads_or_a_restore() {
    let (blocks, original_store) = (create_chain(0), Arc::<MemoryStore>::default());
    let original_disk = create_disk(&blocks[..8]);
    cover_blocks(&original_disk, &blocks[..8]);
    run_worker(&original_disk, &original_store).unwrap();
    Node::open(&original_disk)
        .unwrap()
        .store_blocks(&blocks[8..])
        .unwrap();
    let names = original_store.list_names("");
    for kind in [
        ErrorKind::InvalidData,
        ErrorKind::TimedOut,
        ErrorKind::Other,
    ] {
        for name in names
            .iter()
            .filter(|name| *name != "identity" || kind == ErrorKind::InvalidData)
        {
            let (disk, [store, restored_store]) = (
                original_disk.copy_disk(0),
                [(); 2].map(|()| copy_store(&original_store)),
            );
            for store in [&store, &restored_store] {
                store.unreadable_objects.lock().insert(name.clone(), kind);
            }
            let summary = restore_disk(&MemoryDisk::new(0), &restored_store);
            assert_eq!(summary.unwrap().sealed_height, Height(8), "{name}, {kind}");
            let report = run_worker(&disk, &store).unwrap();
            assert_eq!(
                (report.sealed_height.0, report.failure),
                (BLOCK_COUNT, None),
                "{name}, {kind}"
            );
        }
    }
}
