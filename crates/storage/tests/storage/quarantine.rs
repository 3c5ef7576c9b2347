//! A recovery sets the abandoned chain aside atomically, and deletes none of it.

use vatrena_storage::{
    LogCursor, RecoveryPlan, commit_recovery, create_directory, list_recoveries, write_atomically,
};
use vatrena_testkit::MemoryDisk;
use vatrena_types::{Batch, Height};

use crate::memory_node::{
    Block, LANE, Node, STORE_NAMES, crash_at_every_write, create_chain, create_disk,
};

const KEPT_COUNT: usize = 8;

fn create_plan(chain: &[Block]) -> RecoveryPlan {
    let header = &chain[KEPT_COUNT - 1].0;
    RecoveryPlan {
        agreed_height: header.height,
        agreed_hash: header.get_hash(),
        kept: LogCursor::from(header),
        decision: vec![7],
    }
}

#[track_caller]
fn assert_is_set_aside(node: &Node, chain: &[Block]) {
    let (kept, abandoned) = chain.split_at(KEPT_COUNT);
    let (kept_height, reader) = (Height(KEPT_COUNT as u64), node.log.get_batch_reader());
    assert!(node.has_blocks(kept));
    assert_eq!(node.get_highest_height(), kept_height);
    assert_eq!(node.results.get_heights().get_highest_height(), kept_height);
    assert_eq!(node.recovered.assembled_height, kept_height);
    assert_eq!(node.recovered.pending, []);
    assert_eq!(
        reader.read_ordered(LANE, 2 * kept_height.0 + 1).unwrap(),
        None
    );
    let blocks = node.log.get_block_store().read_set_aside_blocks().unwrap();
    assert!(
        blocks
            .iter()
            .map(|block| &block.header)
            .eq(abandoned.iter().map(|(header, _)| header))
    );
    let quarantined = reader.list_quarantined().into_iter();
    let expected = abandoned
        .iter()
        .flat_map(|(_, batches)| batches)
        .map(Batch::get_bytes);
    assert!(
        quarantined
            .map(|(_, location)| reader.read_batch(location).unwrap())
            .eq(expected)
    );
}

#[test]
fn a_crash_at_any_write_applies_all_of_a_recovery_or_none() {
    let chain = create_chain(0);
    let (disk, plan) = (create_disk(&chain), create_plan(&chain));
    create_directory(disk.get_path("/data/feed-index")).unwrap();
    for name in ["1-8-0.run", "9-12-0.run"] {
        write_atomically(disk.get_path("/data/feed-index").join(name), b"").unwrap();
    }
    crash_at_every_write(
        &disk,
        |disk| commit_recovery(disk.get_path("/data"), &plan),
        |disk, result| {
            let node = Node::open(disk).unwrap();
            let exists = |name: &&str| {
                let directory = disk.get_path("/data/feed-index");
                directory.join(name).try_exists().unwrap()
            };
            let run_count = ["1-8-0.run", "9-12-0.run"]
                .into_iter()
                .filter(exists)
                .count();
            if list_recoveries(disk.get_path("/data")).unwrap().is_empty() {
                assert!(result.is_err() && node.has_blocks(&chain) && run_count == 2);
                assert_eq!(node.log.get_batch_reader().list_quarantined(), []);
            } else {
                assert_is_set_aside(&node, &chain);
                assert_eq!(run_count, 1);
            }
        },
    );
}

#[test]
fn index_volume_that_was_unmounted_during_a_recovery_keeps_no_abandoned_run() {
    let chain = create_chain(0);
    let disk = create_disk(&chain);
    commit_recovery(disk.get_path("/data"), &create_plan(&chain)).unwrap();
    for name in ["/data/feed-index", "/data/sequence-index"] {
        // The mount hides the files of the mount point.
        let directory = disk.get_path(name);
        create_directory(&directory).unwrap();
        disk.remove_tree(name).unwrap();
        create_directory(&directory).unwrap();
        let [kept, later] = ["1-8-0.run", "9-12-0.run"].map(|name| directory.join(name));
        write_atomically(&kept, b"").unwrap();
        write_atomically(&later, b"").unwrap();
        Node::open(&disk).unwrap();
        assert!(
            !later.try_exists().unwrap(),
            "a run of the abandoned chain remains"
        );
        write_atomically(&later, b"").unwrap();
        Node::open(&disk).unwrap();
        assert!(
            kept.try_exists().unwrap() && later.try_exists().unwrap(),
            "a run of the agreed chain was removed"
        );
    }
}

fn remove_checkpoints(disk: &MemoryDisk) {
    for name in STORE_NAMES {
        disk.remove_tree(format!("/data/{name}/checkpoint"))
            .unwrap();
    }
}

#[test]
fn an_index_rebuild_does_not_restore_the_abandoned_chain() {
    let (chain, agreed_chain) = (create_chain(0), create_chain(KEPT_COUNT as u64 + 1));
    let disk = create_disk(&chain);
    let summary = commit_recovery(disk.get_path("/data"), &create_plan(&chain)).unwrap();
    assert_eq!(
        (
            summary.set_aside_header_count,
            summary.quarantined_batch_count
        ),
        (4, 8)
    );
    remove_checkpoints(&disk);
    assert_is_set_aside(&Node::open(&disk).unwrap(), &chain);

    Node::open(&disk)
        .unwrap()
        .store_blocks(&agreed_chain[KEPT_COUNT..10])
        .unwrap();
    for _ in 0..2 {
        let node = Node::open(&disk).unwrap();
        assert!(node.has_blocks(&agreed_chain[..10]));
        assert_eq!(
            (node.get_highest_height(), node.recovered.pending.len()),
            (Height(10), 0)
        );
        remove_checkpoints(&disk);
    }
}

/// Neither the index nor the checkpoint lists a batch beside which the abandoned chain has ordered another.
#[test]
fn unordered_batches_at_assembled_heights_are_quarantined() {
    let (chain, agreed_chain) = (create_chain(0), create_chain(KEPT_COUNT as u64 + 1));
    let (disk, sibling) = (
        create_disk(&chain[..KEPT_COUNT]),
        &agreed_chain[KEPT_COUNT].1[0],
    );
    let mut node = Node::open(&disk).unwrap();
    let location = node.writer.append_batch(sibling).unwrap();
    node.store_blocks(&chain[KEPT_COUNT..]).unwrap();
    drop(node);
    commit_recovery(disk.get_path("/data"), &create_plan(&chain)).unwrap();
    let quarantined = Node::open(&disk)
        .unwrap()
        .log
        .get_batch_reader()
        .list_quarantined();
    assert!(quarantined.contains(&(*sibling.get_signed_header(), location)));
}

#[test]
fn a_lost_or_old_manifest_does_not_restore_the_abandoned_chain() {
    let chain = create_chain(0);
    for is_old in [false, true] {
        let disk = create_disk(&chain);
        let copy_path = disk.get_path("/data/manifest/first.log");
        let old_contents = copy_path.read_file(u64::MAX).unwrap();
        commit_recovery(disk.get_path("/data"), &create_plan(&chain)).unwrap();
        disk.remove_tree("/data/manifest").unwrap();
        if is_old {
            create_directory(copy_path.get_parent()).unwrap();
            write_atomically(&copy_path, &old_contents).unwrap();
        }
        assert_is_set_aside(&Node::open(&disk).unwrap(), &chain);
        // The first start has made the manifest complete again.
        disk.remove_tree("/data/recovery-1.manifest").unwrap();
        remove_checkpoints(&disk);
        assert_is_set_aside(&Node::open(&disk).unwrap(), &chain);
    }
}

#[test]
fn a_node_whose_recovery_is_damaged_in_every_copy_refuses_to_start() {
    let chain = create_chain(0);
    let disk = create_disk(&chain);
    commit_recovery(disk.get_path("/data"), &create_plan(&chain)).unwrap();
    disk.remove_tree("/data/manifest").unwrap();
    write_atomically(disk.get_path("/data/recovery-1.manifest"), b"damaged").unwrap();
    let error = Node::open(&disk).err().unwrap().to_string();
    assert!(error.contains("lacks the recovery"), "{error}");
}
