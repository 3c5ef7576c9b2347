//! The archives of earlier releases: missing mounts and missing files.

use std::fs;

use vatrena_storage::{DirectReader, HeightStore, NodeDirectory, SegmentMonitor, create_directory};
use vatrena_types::Height;

use crate::memory_node::{LANE, Node, archive_segments, create_chain, create_disk};
use crate::{StoreDirectory, archive_store};

const HEIGHT_COUNT: u64 = 3_000;

fn create_value(height: Height) -> Vec<u8> {
    height.0.to_le_bytes().repeat(8)
}

#[test]
fn an_unavailable_value_is_missing_and_is_fetched_only_on_request() {
    let root = StoreDirectory::new();
    let directory = NodeDirectory(root.path().to_owned()).get_blocks_directory();
    let open_store = || HeightStore::open_with_segment_bytes(&directory, 1 << 16).unwrap();
    let heights = || Height::iter_range(Height(1)..=Height(HEIGHT_COUNT));
    let store = open_store();
    heights().for_each(|height| store.put_record(height, &create_value(height)).unwrap());
    store.sync_records().unwrap();
    let (archive, unmounted) = (root.path().join("archive"), root.path().join("unmounted"));
    archive_store(&directory, &archive);
    drop(store);
    let store = open_store();
    assert!(
        heights().all(|height| store.get_record(height).unwrap().unwrap() == create_value(height))
    );
    drop(store);

    fs::rename(&archive, &unmounted).unwrap();
    let error = HeightStore::open_read_only(&directory)
        .unwrap()
        .get_record(Height(1))
        .unwrap_err();
    assert!(error.is_archive_unavailable(), "{error}");
    let store = open_store();
    assert_eq!(store.get_contiguous_height(), HEIGHT_COUNT);
    assert_eq!(store.get_record(Height(1)).unwrap(), None);
    let is_unavailable = |height| store.is_archive_unavailable(Height(height));
    assert_eq!(
        [1, HEIGHT_COUNT, HEIGHT_COUNT + 1].map(is_unavailable),
        [true, false, false]
    );
    assert!(store.get_corrupt_heights().is_empty());
    [1, HEIGHT_COUNT, HEIGHT_COUNT + 1]
        .into_iter()
        .for_each(|height| store.request_repair(Height(height)));
    assert_eq!(store.get_corrupt_heights(), heights().take(256).collect());
    store
        .put_record(Height(1), &create_value(Height(1)))
        .unwrap();
    assert!(store.get_record(Height(1)).unwrap().is_some());

    fs::rename(&unmounted, &archive).unwrap();
    assert!(
        heights().all(|height| store.get_record(height).unwrap().unwrap() == create_value(height))
    );
}

#[test]
fn a_value_that_is_readable_again_needs_no_repair() {
    let root = StoreDirectory::new();
    let store = HeightStore::open(root.path()).unwrap();
    store.put_record(Height(1), &[7]).unwrap();
    let path = crate::get_segment_path(root.path(), 0);
    let last_offset = crate::get_file_bytes(&path) - 1;
    crate::flip_byte(&path, last_offset);
    assert!(store.get_record(Height(1)).unwrap_err().is_corruption());
    assert_eq!(store.get_corrupt_heights().len(), 1);
    // The same state results if the failed read ends after the repair.
    crate::flip_byte(&path, last_offset);
    assert!(store.get_record(Height(1)).unwrap().is_some());
    assert_eq!(store.get_corrupt_heights().len(), 0);
}

#[test]
fn the_scan_of_a_lost_segment_is_charged_little_more_than_its_size() {
    use std::sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    };

    let root = StoreDirectory::new();
    let store = HeightStore::open_with_segment_bytes(root.path(), 1 << 16).unwrap();
    let heights = || Height::iter_range(Height(1)..=Height(HEIGHT_COUNT));
    heights().for_each(|height| store.put_record(height, &create_value(height)).unwrap());
    store.sync_records().unwrap();
    fs::remove_file(crate::get_segment_path(root.path(), 0)).unwrap();
    let charged_bytes = Arc::<AtomicU64>::default();
    let counter = charged_bytes.clone();
    let mut reader =
        DirectReader::new(move |size_bytes| _ = counter.fetch_add(size_bytes, Relaxed));
    let damaged_count = heights()
        .filter(|&height| !store.verify_record(&mut reader, height))
        .count();
    assert!(damaged_count > 700, "{damaged_count}");
    assert_eq!(store.get_corrupt_heights().len(), damaged_count);
    assert!(charged_bytes.load(Relaxed) < 1 << 20, "{charged_bytes:?}");
}

#[test]
fn a_commit_on_a_full_disk_takes_the_space_of_the_reserve() {
    let disk = create_disk(&[]);
    disk.set_capacity(disk.measure_used_bytes());
    let records =
        (1..1_000).map(|height| (vatrena_storage::RecordKey::Header(Height(height)), None));
    let manifest = vatrena_storage::Manifest::open(disk.get_path("/data")).unwrap();
    manifest.store_damage(&records.collect()).unwrap();
}

#[test]
fn a_running_node_tells_a_lost_file_from_an_unmounted_archive() {
    let chain = create_chain(0);
    let disk = create_disk(&chain);
    let [copies, ..] = archive_segments(&disk);
    let node = Node::open(&disk).unwrap();
    let mut monitor = SegmentMonitor::open(disk.get_path("/data/batches")).unwrap();
    let mut count_faults = || {
        let report = monitor.check_segments().unwrap();
        (
            report.missing_numbers.len(),
            report.unavailable_archives.len(),
        )
    };
    let read_error = || {
        node.log
            .get_batch_reader()
            .read_ordered(LANE, 1)
            .unwrap_err()
    };
    assert_eq!(count_faults(), (0, 0));
    assert!(node.has_blocks(&chain[4..]));

    disk.remove_tree(&*copies[0]).unwrap();
    assert!(read_error().is_corruption());
    assert_eq!(count_faults(), (1, 0));

    disk.remove_tree("/mount/archive").unwrap();
    create_directory(disk.get_path("/mount/archive")).unwrap();
    assert!(read_error().is_archive_unavailable());
    assert_eq!(count_faults(), (0, 1));
}
