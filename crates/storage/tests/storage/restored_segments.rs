//! Archived files that are restored after an index rebuild.

use std::fs;
use std::path::{Path, PathBuf};

use vatrena_storage::{BatchReindexer, HeightStore, write_atomically};
use vatrena_types::Height;

use crate::StoreDirectory;
use crate::memory_node::{
    BLOCK_COUNT, LANE, NETWORK, Node, archive_segments, create_chain, create_disk,
};

const HEIGHT_COUNT: u64 = 100;
const VALUE: [u8; 76] = [7; 76];
const SEGMENT_HEADER_BYTES: usize = 20;
const RECORD_BYTES: usize = 100;

/// Creates an archived store without a checkpoint, and returns the path and the contents of its second copy.
fn create_archived_store(directory: &Path) -> (PathBuf, Vec<u8>) {
    let store = HeightStore::open_with_segment_bytes(directory, 1_000).unwrap();
    (1..=HEIGHT_COUNT).for_each(|height| store.put_record(Height(height), &VALUE).unwrap());
    let path = crate::archive_store(directory, &directory.join("archive")).remove(1);
    let contents = fs::read(&path).unwrap();
    (path, contents)
}

/// Returns the height up to which the index locates every value.
fn read_contiguous_height(directory: &Path) -> u64 {
    let store = HeightStore::open(directory).unwrap();
    (1..)
        .take_while(|&height| matches!(store.find_segment(Height(height)), Ok(Some(_))))
        .count() as u64
}

#[test]
fn a_copy_is_indexed_at_each_stage_of_its_restore() {
    for is_preallocated in [false, true] {
        // The second size is a record boundary.
        for first_bytes in [0, SEGMENT_HEADER_BYTES + RECORD_BYTES, 150] {
            let root = StoreDirectory::new();
            let (path, contents) = create_archived_store(root.path());
            for (size_bytes, expected_height) in [
                (first_bytes, 10 + u64::from(first_bytes > 0)),
                (550, 15),
                (contents.len(), HEIGHT_COUNT),
            ] {
                let mut partial_contents = contents[..size_bytes].to_vec();
                if is_preallocated {
                    partial_contents.resize(contents.len(), 0);
                }
                fs::write(&path, partial_contents).unwrap();
                assert_eq!(read_contiguous_height(root.path()), expected_height);
            }
            fs::remove_dir_all(root.path().join("archive")).unwrap();
            assert_eq!(read_contiguous_height(root.path()), HEIGHT_COUNT);
        }
    }
}

#[test]
fn a_restored_copy_is_indexed_after_an_unmount() {
    let root = StoreDirectory::new();
    let [archive, unmounted] = ["archive", "unmounted"].map(|name| root.path().join(name));
    let (path, contents) = create_archived_store(root.path());
    fs::remove_file(&path).unwrap();
    assert_eq!(read_contiguous_height(root.path()), 10);
    fs::write(&path, contents).unwrap();
    fs::rename(&archive, &unmounted).unwrap();
    assert_eq!(read_contiguous_height(root.path()), 10);
    fs::rename(&unmounted, &archive).unwrap();
    assert_eq!(read_contiguous_height(root.path()), HEIGHT_COUNT);
}

#[test]
fn a_restored_copy_replaces_no_repair() {
    for last_repaired_height in [19, 20] {
        let root = StoreDirectory::new();
        let results = root.path().join("results");
        let (path, contents) = create_archived_store(&results);
        fs::write(&path, &contents[..550]).unwrap();
        let store = HeightStore::open(&results).unwrap();
        (11..=last_repaired_height)
            .for_each(|height| store.put_record(Height(height), &[8]).unwrap());
        fs::write(&path, contents).unwrap();

        drop(store);
        let store = HeightStore::open(&results).unwrap();
        assert_eq!(store.get_contiguous_height(), HEIGHT_COUNT);
        assert_eq!(*store.get_record(Height(19)).unwrap().unwrap(), [8]);
    }
}

/// Each archived file in turn, and then all of them, is absent or partial while the indexes are rebuilt.
#[test]
fn files_that_are_restored_after_a_rebuild_are_indexed_without_a_restart() {
    let chain = create_chain(0);
    let original = create_disk(&chain);
    let copies = archive_segments(&original);
    Node::open(&original).unwrap();
    let batch_copies = copies[0].clone();
    let copies = copies.concat();
    for (lost_copies, is_partial) in copies
        .chunks(1)
        .chain([&batch_copies[..], &copies])
        .flat_map(|paths| [(paths, false), (paths, true)])
    {
        let disk = original.copy_disk(1);
        let restore_copies = |divisor| {
            for path in lost_copies {
                let contents = path.read_file(u64::MAX).unwrap();
                write_atomically(
                    disk.get_path(&**path),
                    &contents[..contents.len() / divisor],
                )
                .unwrap();
            }
        };
        lost_copies
            .iter()
            .for_each(|path| disk.remove_tree(&**path).unwrap());
        if is_partial {
            restore_copies(2);
        }
        for name in ["batches", "blocks", "results"] {
            disk.remove_tree(format!("/data/{name}/0000000000.index"))
                .unwrap();
        }
        // The second opening must not need another rebuild, which would wait for an unmounted archive.
        Node::open(&disk).unwrap();
        let unmounted = disk.copy_disk(2);
        unmounted.remove_tree("/mount").unwrap();
        Node::open(&unmounted).unwrap();

        let node = Node::open(&disk).unwrap();
        // So the absent batches are repaired within the free disk space, and none waits in memory.
        assert_eq!(
            (
                node.recovered.assembled_height.0,
                node.recovered.pending.len()
            ),
            (BLOCK_COUNT, 0)
        );
        // Likewise, absent headers are damage, and no gap that catch-up would fill at any cost.
        assert_eq!(
            node.log.get_block_store().get_contiguous_height(),
            BLOCK_COUNT
        );
        assert!(!node.has_blocks(&chain));
        let mut reindexer = BatchReindexer::new(&node.log);
        reindexer
            .index_segments(&NETWORK.committee, || false)
            .unwrap();
        restore_copies(1);
        node.log.get_block_store().index_restored_records().unwrap();
        node.results.index_restored_records().unwrap();
        reindexer
            .index_segments(&NETWORK.committee, || false)
            .unwrap();
        assert!(
            node.has_blocks(&chain),
            "{lost_copies:?}, is_partial = {is_partial}"
        );
    }
}

#[test]
fn a_restored_fork_is_not_indexed() {
    let (chain, disk) = (create_chain(0), create_disk(&[]));
    let mut node = Node::open(&disk).unwrap();
    node.store_blocks(&chain[..1]).unwrap();
    for fork in &create_chain(1)[0].1 {
        node.writer.append_batch(fork).unwrap();
    }
    node.store_blocks(&chain[1..]).unwrap();
    drop(node);
    let path = disk.get_path("/data/batches/segments/0000000000.segment");
    // Damage to the two ordered batches leaves only their forks.
    let record_bytes = 16 + chain[0].1[0].get_bytes().len() as u64;
    disk.corrupt_range(&*path, 20..20 + 2 * record_bytes);
    path.rename_file(&path.with_extension("backup")).unwrap();
    disk.remove_tree("/data/batches/0000000000.index").unwrap();
    let node = Node::open(&disk).unwrap();
    path.with_extension("backup").rename_file(&path).unwrap();
    BatchReindexer::new(&node.log)
        .index_segments(&NETWORK.committee, || false)
        .unwrap();
    assert!((1..=2).all(|height| !node.log.get_batch_reader().is_indexed(LANE, height)));
}
