//! Archives: crashes, full disks, missing mounts and missing files.

use std::fs;

use vatrena_storage::{
    Archive, DirectReader, HeightStore, NodeDirectory, SegmentMonitor, StorageError,
    create_directory, list_sealed_segments, write_atomically,
};
use vatrena_testkit::MemoryDisk;
use vatrena_types::Height;

use crate::memory_node::{
    LANE, Node, archive_segments, crash_at_every_write, create_chain, create_disk,
};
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

fn open_archive(disk: &MemoryDisk, path: &str) -> vatrena_storage::Result<Archive> {
    Archive::open(disk.get_path("/data"), disk.get_path(path))
}

#[test]
fn archiving_loses_nothing_in_a_crash_at_any_write_and_resumes() {
    let chain = &create_chain(0)[..6];
    crash_at_every_write(&create_disk(chain), archive_segments, |disk, _| {
        assert!(Node::open(&disk.copy_disk(1)).unwrap().has_blocks(chain));
        archive_segments(disk).unwrap();
        assert_eq!(disk.list_files("/data/batches/segments").len(), 1);
        assert!(Node::open(&disk.copy_disk(1)).unwrap().has_blocks(chain));
    });
}

#[test]
fn a_killed_run_leaves_no_partial_copy_after_the_next() {
    let disk = create_disk(&create_chain(0));
    let path = archive_segments(&disk.copy_disk(1)).unwrap()[0][0].with_added_extension("0123.tmp");
    let path = disk.get_path(&*path);
    create_directory(path.get_parent()).unwrap();
    write_atomically(&path, b"partial").unwrap();
    archive_segments(&disk).unwrap();
    assert!(!path.try_exists().unwrap());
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
    let copies = archive_segments(&disk).unwrap().remove(0);
    assert_eq!(count_faults(), (0, 0));
    assert!(node.has_blocks(&chain[4..]));

    disk.remove_tree(&*copies[0]).unwrap();
    assert!(read_error().is_corruption());
    assert_eq!(count_faults(), (1, 0));

    disk.remove_tree("/mount/archive").unwrap();
    create_directory(disk.get_path("/mount/archive")).unwrap();
    assert!(read_error().is_archive_unavailable());
    assert_eq!(count_faults(), (0, 1));

    // The operator declares that the archive is lost.
    archive_segments(&disk).unwrap();
    assert_eq!(count_faults(), (copies.len(), 0));
    assert!(read_error().is_corruption());
}

#[test]
fn nothing_is_written_below_a_mount_point() {
    let disk = create_disk(&create_chain(0));
    let assert_refused = || {
        for path in ["/mount", "/mount/archive", "/mount/other"] {
            let result = open_archive(&disk, path);
            assert!(
                matches!(result, Err(StorageError::UnknownArchive { .. })),
                "{path}"
            );
        }
    };
    create_directory(disk.get_path("/mount/archive")).unwrap();
    assert_refused();

    let archive =
        Archive::initialize(disk.get_path("/data"), disk.get_path("/mount/archive")).unwrap();
    disk.remove_tree("/mount/archive/vatrena-archive").unwrap();
    let segments = list_sealed_segments(disk.get_path("/data/batches"), 0).unwrap();
    archive.move_segment(&segments[0]).unwrap_err();
    assert!(disk.list_files("/mount").is_empty());

    // Another node's operator has initialized the empty mount point.
    Archive::initialize(disk.get_path("/other"), disk.get_path("/mount/archive")).unwrap();
    assert_refused();
}

#[test]
fn a_moved_archive_is_recognized_by_its_identity() {
    let root = StoreDirectory::new();
    let [directory, old_path, new_path] =
        ["blocks", "old", "new"].map(|name| root.path().join(name));
    let store = HeightStore::open_with_segment_bytes(&directory, 30).unwrap();
    (1..=3).for_each(|height| store.put_record(Height(height), &[7]).unwrap());
    archive_store(&directory, &old_path);
    fs::rename(old_path, &new_path).unwrap();
    assert!(store.is_archive_unavailable(Height(1)));
    Archive::open(root.path(), new_path).unwrap();
    assert_eq!(*store.get_record(Height(1)).unwrap().unwrap(), [7]);
}

#[test]
fn a_segment_with_a_bad_sector_does_not_stop_the_later_ones() {
    let disk = create_disk(&create_chain(0));
    let segments = list_sealed_segments(disk.get_path("/data/batches"), 0).unwrap();
    disk.fail_reads(&*segments[0].path, 0..1);
    let archive = Archive::initialize(disk.get_path("/data"), disk.get_path("/mount")).unwrap();
    let failures = archive.move_readable_segments(&segments).unwrap();
    assert_eq!(
        Vec::from_iter(failures.iter().map(|(segment, _)| segment.number)),
        [0]
    );
    assert_eq!(disk.list_files("/data/batches/segments").len(), 2);
}

/// Nodes with a common origin have equal segments, whose copies have one name.
#[test]
fn concurrent_copies_of_equal_segments_are_complete() {
    let (archive, contents) = (StoreDirectory::new(), vec![7; 4 << 20]);
    let archive_node = || {
        let directory = StoreDirectory::new();
        for number in 0..10 {
            fs::write(crate::get_segment_path(directory.path(), number), &contents).unwrap();
        }
        let copies = archive_store(directory.path(), archive.path());
        assert!(
            copies
                .iter()
                .all(|path| fs::read(path).unwrap() == contents)
        );
    };
    std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(archive_node)));
}
