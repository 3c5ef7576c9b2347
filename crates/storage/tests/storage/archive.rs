//! Archived headers and results.

use std::{fs, os::unix::fs::symlink};

use vatrena_storage::{
    DirectReader, HeightStore, NodeDirectory, SEGMENT_DIRECTORY, SealedSegment,
    archive_readable_segments, archive_segment, list_sealed_segments, list_unavailable_archives,
};
use vatrena_types::Height;

const HEIGHT_COUNT: u64 = 3_000;

fn create_value(height: Height) -> Vec<u8> {
    height.0.to_le_bytes().repeat(8)
}

#[test]
fn an_unavailable_value_is_missing_and_is_fetched_only_on_request() {
    let root = tempfile::tempdir().unwrap();
    let directory = NodeDirectory(root.path().to_owned()).get_blocks_directory();
    let open_store = || HeightStore::open_with_segment_bytes(&directory, 1 << 16).unwrap();
    let heights = || Height::iter_range(Height(1)..=Height(HEIGHT_COUNT));
    let store = open_store();
    heights().for_each(|height| store.put_record(height, &create_value(height)).unwrap());
    store.sync_records().unwrap();
    let (archive, unmounted) = (root.path().join("archive"), root.path().join("unmounted"));
    for segment in list_sealed_segments(&directory, 0).unwrap() {
        archive_segment(&segment, &archive).unwrap();
    }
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
fn successive_checks_find_any_unreadable_segment_and_report_it_until_it_is_readable() {
    let root = tempfile::tempdir().unwrap();
    let (archive, segments) = (
        root.path().join("archive"),
        root.path().join(SEGMENT_DIRECTORY),
    );
    fs::create_dir(&archive).unwrap();
    fs::create_dir(&segments).unwrap();
    let get_target = |number: u32| archive.join(number.to_string());
    for number in 0..700 {
        fs::write(get_target(number), []).unwrap();
        symlink(
            get_target(number),
            segments.join(format!("{number:010}.segment")),
        )
        .unwrap();
    }
    let mut next_number = 0;
    let mut count_failures = || {
        let failures = list_unavailable_archives(root.path(), &mut next_number);
        failures.unwrap().len()
    };
    // The scan repairs a missing segment.
    fs::remove_file(get_target(5)).unwrap();
    for (number, expected) in [(600, [0, 0, 1, 1]), (0, [1; 4])] {
        // Unlike a mode of 0, a loop of links also stops root.
        fs::remove_file(get_target(number)).unwrap();
        symlink(get_target(number), get_target(number)).unwrap();
        assert_eq!([(); 4].map(|()| count_failures()), expected);
        fs::remove_file(get_target(number)).unwrap();
        assert_eq!(count_failures(), 0);
    }
}

/// Two nodes with a common origin have equal segments, whose copies have one name.
#[test]
fn concurrent_copies_of_equal_segments_are_complete() {
    let root = tempfile::tempdir().unwrap();
    let (archive, contents) = (root.path().join("archive"), vec![7; 4 << 20]);
    for number in 0..10 {
        std::thread::scope(|scope| {
            for node_index in 0..4 {
                let segment = SealedSegment {
                    number,
                    path: root.path().join(format!("{node_index}-{number}.segment")),
                    size_bytes: contents.len() as u64,
                };
                let (archive, contents) = (&archive, &contents);
                scope.spawn(move || {
                    fs::write(&segment.path, contents).unwrap();
                    archive_segment(&segment, archive).unwrap();
                    assert!(fs::read(&segment.path).unwrap() == *contents);
                });
            }
        });
    }
    // Each copy has a marker.
    assert_eq!(fs::read_dir(&archive).unwrap().count(), 2 * 10);
}

#[test]
fn a_value_that_is_readable_again_needs_no_repair() {
    let root = tempfile::tempdir().unwrap();
    let store = HeightStore::open(root.path()).unwrap();
    store.put_record(Height(1), &[7]).unwrap();
    let path = crate::get_segment_path(&root.path().join(SEGMENT_DIRECTORY), 0);
    let last_offset = crate::get_file_bytes(&path) - 1;
    crate::flip_byte(&path, last_offset);
    assert!(store.get_record(Height(1)).unwrap_err().is_corruption());
    assert_eq!(store.get_corrupt_heights().len(), 1);
    // The same state results if the failed read ends after the repair.
    crate::flip_byte(&path, last_offset);
    assert!(store.get_record(Height(1)).unwrap().is_some());
    assert_eq!(store.get_corrupt_heights().len(), 0);
}

/// A read at offset 0 of `/proc/self/mem` fails with `EIO`, as that of a bad sector does.
#[cfg(target_os = "linux")]
#[test]
fn a_segment_with_a_bad_sector_does_not_stop_the_later_ones() {
    let root = tempfile::tempdir().unwrap();
    let paths = ["/proc/self/mem".into(), root.path().join("1.segment")];
    fs::write(&paths[1], [7]).unwrap();
    let segments = paths.map(|path| SealedSegment {
        number: 1,
        path,
        size_bytes: 1,
    });
    let failures = archive_readable_segments(&segments, &root.path().join("archive")).unwrap();
    assert_eq!(
        Vec::from_iter(failures.iter().map(|(segment, _)| &segment.path)),
        [&segments[0].path]
    );
    assert!(segments[1].path.is_symlink());
}

#[test]
fn the_scan_of_a_lost_segment_is_charged_little_more_than_its_size() {
    use std::sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    };

    let root = tempfile::tempdir().unwrap();
    let store = HeightStore::open_with_segment_bytes(root.path(), 1 << 16).unwrap();
    let heights = || Height::iter_range(Height(1)..=Height(HEIGHT_COUNT));
    heights().for_each(|height| store.put_record(height, &create_value(height)).unwrap());
    store.sync_records().unwrap();
    fs::remove_file(crate::get_segment_path(
        &root.path().join(SEGMENT_DIRECTORY),
        0,
    ))
    .unwrap();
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

/// Every read at a low offset of `/proc/self/mem` fails with `EIO`, as after a timeout of a soft mount.
#[cfg(target_os = "linux")]
#[test]
fn an_archive_that_opens_but_fails_every_read_is_unavailable() {
    let root = tempfile::tempdir().unwrap();
    let store = HeightStore::open_with_segment_bytes(root.path(), 1 << 16).unwrap();
    for height in Height::iter_range(Height(1)..=Height(HEIGHT_COUNT)) {
        store.put_record(height, &create_value(height)).unwrap();
    }
    let path = crate::get_segment_path(&root.path().join(SEGMENT_DIRECTORY), 0);
    fs::remove_file(&path).unwrap();
    symlink("/proc/self/mem", &path).unwrap();
    let is_unavailable = store.is_archive_unavailable(Height(1));
    let failures = list_unavailable_archives(root.path(), &mut 0).unwrap();
    assert_eq!(
        (
            is_unavailable,
            store.get_corrupt_heights().len(),
            failures.len()
        ),
        (true, 0, 1)
    );
}

/// Fails the first read of more than one byte from a file named `archived`, as a timeout of a soft mount does.
#[cfg(target_os = "linux")]
const READ_TIMEOUT_LIBRARY_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *data, size_t length, off64_t offset) {
    static int failure_count;
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (length > 1 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/archived")
        && failure_count++ == 0) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, data, length, offset);
}
"#;

/// The test runs itself in a child process that preloads the library.
#[cfg(target_os = "linux")]
#[test]
fn one_failed_read_of_an_intact_archive_is_not_damage() {
    use std::process::Command;

    const CHILD_VARIABLE: &str = "VATRENA_TEST_HAS_READ_TIMEOUT";
    let root = tempfile::tempdir().unwrap();
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        fs::write(root.path().join("timeout.c"), READ_TIMEOUT_LIBRARY_SOURCE).unwrap();
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o", "timeout.so", "timeout.c"]);
        assert!(
            compiler
                .current_dir(root.path())
                .status()
                .unwrap()
                .success()
        );
        let output = Command::new(std::env::current_exe().unwrap())
            .args([
                "one_failed_read_of_an_intact_archive_is_not_damage",
                "--nocapture",
            ])
            .env(CHILD_VARIABLE, "1")
            .env("LD_PRELOAD", root.path().join("timeout.so"))
            .output()
            .unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(!errors.contains("panicked"), "{errors}");
        return;
    }
    let store = HeightStore::open_with_segment_bytes(root.path(), 1 << 16).unwrap();
    for height in Height::iter_range(Height(1)..=Height(HEIGHT_COUNT)) {
        store.put_record(height, &create_value(height)).unwrap();
    }
    let path = crate::get_segment_path(&root.path().join(SEGMENT_DIRECTORY), 0);
    let archived_path = root.path().join("archived");
    fs::rename(&path, &archived_path).unwrap();
    symlink(&archived_path, &path).unwrap();
    let is_unavailable = store.is_archive_unavailable(Height(1));
    assert!(
        store.get_corrupt_heights().is_empty(),
        "an intact record is reported as corrupt (is_unavailable = {is_unavailable})"
    );
}

#[test]
fn every_directory_that_the_next_mount_would_hide_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let get_path = |name: &str| root.path().join(name);
    let directory = get_path("blocks");
    let store = HeightStore::open_with_segment_bytes(&directory, 1).unwrap();
    (1..=3).for_each(|height| store.put_record(Height(height), &[7]).unwrap());
    for segment in list_sealed_segments(&directory, 0).unwrap() {
        archive_segment(&segment, &get_path("mount/node")).unwrap();
    }
    let is_refused =
        |name| vatrena_storage::check_archive_mounted(&directory, &get_path(name)).is_err();
    let names = [
        "mount/node",
        "mount/node/new",
        "mount/new",
        "mount",
        "other",
    ];
    assert_eq!(names.map(is_refused), [false; 5]);

    fs::rename(get_path("mount"), get_path("unmounted")).unwrap();
    fs::create_dir(get_path("mount")).unwrap();
    assert_eq!(names.map(is_refused), [true, true, true, true, false]);
    // The archive directory itself is the mount point.
    fs::create_dir_all(get_path("mount/node/new")).unwrap();
    assert_eq!(names.map(is_refused), [true, true, false, false, false]);
}

/// Creates a store with one record per segment, and returns its sealed segments.
fn create_sealed_segments(directory: &std::path::Path) -> Vec<SealedSegment> {
    let store = HeightStore::open_with_segment_bytes(directory, 1).unwrap();
    let value = directory.as_os_str().as_encoded_bytes();
    (1..=5).for_each(|height| store.put_record(Height(height), value).unwrap());
    list_sealed_segments(directory, 0).unwrap()
}

#[test]
fn only_a_file_of_the_same_node_shows_that_an_archive_is_mounted() {
    let root = tempfile::tempdir().unwrap();
    let [node, other_node] = ["0", "1"].map(|name| NodeDirectory(root.path().join(name)));
    let [archive, unmounted] = ["archive", "unmounted"].map(|name| root.path().join(name));
    let archive_one_segment = |directory| {
        let segment = create_sealed_segments(directory).remove(1);
        archive_segment(&segment, &archive).unwrap();
        segment.path
    };
    let [_, blocks, results] = node.list_log_directories();
    let other_blocks = other_node.get_blocks_directory();
    let link_path = archive_one_segment(&blocks);
    archive_one_segment(&results);
    fs::rename(&archive, &unmounted).unwrap();
    archive_one_segment(&other_blocks);
    let error = vatrena_storage::check_archive_mounted(&blocks, &archive).unwrap_err();
    assert!(error.is_archive_unavailable(), "{error}");

    fs::remove_dir_all(&archive).unwrap();
    fs::rename(&unmounted, &archive).unwrap();
    fs::remove_file(link_path.read_link().unwrap()).unwrap();
    vatrena_storage::check_archive_mounted(&blocks, &archive).unwrap();
}

#[test]
fn the_monitor_probes_every_archive_after_the_deletion_of_a_link() {
    let root = tempfile::tempdir().unwrap();
    let [directory, old_archive, new_archive] =
        ["blocks", "old", "new"].map(|name| root.path().join(name));
    let segments = create_sealed_segments(&directory);
    for segment in &segments[..2] {
        archive_segment(segment, &old_archive).unwrap();
    }
    let mut monitor = vatrena_storage::ArchiveMonitor::new(&directory);
    let mut count_failures = || monitor.list_failures().unwrap().len();
    assert_eq!(count_failures(), 0);
    fs::remove_file(&segments[1].path).unwrap();
    fs::remove_dir_all(&old_archive).unwrap();
    assert_eq!(count_failures(), 1);

    fs::remove_file(&segments[2].path).unwrap();
    archive_segment(&segments[3], &new_archive).unwrap();
    fs::remove_dir_all(&new_archive).unwrap();
    assert_eq!(count_failures(), 2);
}

#[test]
fn the_monitor_probes_a_first_archive_above_a_missing_segment() {
    let root = tempfile::tempdir().unwrap();
    let [directory, archive] = ["blocks", "archive"].map(|name| root.path().join(name));
    let segments = create_sealed_segments(&directory);
    let mut monitor = vatrena_storage::ArchiveMonitor::new(&directory);
    assert!(monitor.list_failures().unwrap().is_empty());
    fs::remove_file(&segments[0].path).unwrap();
    archive_segment(&segments[1], &archive).unwrap();
    fs::remove_dir_all(&archive).unwrap();
    assert_eq!(monitor.list_failures().unwrap().len(), 1);
}

/// `archive` skips a segment that has a bad sector, or that a restart reads.
#[test]
fn the_monitor_probes_the_archives_above_and_below_a_skipped_segment() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("blocks");
    let segments = create_sealed_segments(&directory);
    let mut monitor = vatrena_storage::ArchiveMonitor::new(&directory);
    for (failure_count, index) in [2, 0].into_iter().enumerate() {
        // Without a recent modification, the monitor caches its listing.
        let file = fs::File::open(directory.join("segments")).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        assert_eq!(monitor.list_failures().unwrap().len(), failure_count);
        let archive = root.path().join(format!("archive-{index}"));
        archive_segment(&segments[index], &archive).unwrap();
        fs::remove_dir_all(&archive).unwrap();
        assert_eq!(monitor.list_failures().unwrap().len(), failure_count + 1);
    }
}

#[test]
fn the_loss_of_the_only_archived_file_differs_from_an_unmounted_archive() {
    let root = tempfile::tempdir().unwrap();
    let [directory, archive] = ["blocks", "archive"].map(|name| root.path().join(name));
    let segment = create_sealed_segments(&directory).remove(1);
    let store = HeightStore::open(&directory).unwrap();
    archive_segment(&segment, &archive).unwrap();
    fs::remove_file(segment.path.read_link().unwrap()).unwrap();
    vatrena_storage::check_archive_mounted(&directory, &archive).unwrap();
    (1..=5).for_each(|height| drop(store.get_record(Height(height))));
    assert_eq!(store.get_corrupt_heights().len(), 1);

    fs::rename(&archive, root.path().join("unmounted")).unwrap();
    fs::create_dir(&archive).unwrap();
    let error = vatrena_storage::check_archive_mounted(&directory, &archive).unwrap_err();
    assert!(error.is_archive_unavailable(), "{error}");
}

/// Opens a store without its index while `absent_count` of two archived copies are absent, and restores them.
/// Asserts that they are read then, and returns whether the rebuild waited for them.
fn rebuild_and_restore_copies(absent_count: usize) -> bool {
    let root = tempfile::tempdir().unwrap();
    let [directory, archive] = ["blocks", "archive"].map(|name| root.path().join(name));
    let segments = create_sealed_segments(&directory);
    let expected = HeightStore::open(&directory).unwrap().get_heights();
    for segment in &segments[..2] {
        archive_segment(segment, &archive).unwrap();
    }
    let absent_segments = segments[..2].iter().rev().take(absent_count);
    let targets = Vec::from_iter(absent_segments.map(|segment| segment.path.read_link().unwrap()));
    for target in &targets {
        fs::rename(target, target.with_extension("backup")).unwrap();
    }
    fs::remove_file(directory.join("checkpoint")).unwrap();
    let error = HeightStore::open(&directory).err();
    if let Some(error) = &error {
        assert!(error.is_archive_unavailable(), "{error}");
    }
    for target in &targets {
        fs::rename(target.with_extension("backup"), target).unwrap();
    }
    let heights = HeightStore::open(&directory).unwrap().get_heights();
    assert_eq!(heights, expected, "the index omits a restored segment");
    error.is_some()
}

#[test]
fn an_index_rebuild_waits_for_an_archive_that_has_only_markers() {
    assert!(rebuild_and_restore_copies(2));
}

/// An open bug: see `journal/bug-rebuild-waits-for-emptied-archive.md`. Its fix replaces the previous test.
#[test]
#[should_panic(expected = "the rebuild waits for a mounted archive")]
fn an_archive_that_has_only_markers_neither_stops_a_rebuild_nor_is_forgotten() {
    assert!(
        !rebuild_and_restore_copies(2),
        "the rebuild waits for a mounted archive"
    );
}

#[test]
fn a_copy_that_is_restored_after_an_index_rebuild_is_read() {
    assert!(!rebuild_and_restore_copies(1));
}

/// An open bug: see `journal/bug-first-archive-defeats-mount-check.md`.
#[test]
#[should_panic(expected = "the unmounted archive is accepted")]
fn the_files_of_a_copied_node_do_not_show_that_an_archive_is_mounted() {
    let root = tempfile::tempdir().unwrap();
    let [directory, archive, unmounted] =
        ["blocks", "archive", "unmounted"].map(|name| root.path().join(name));
    let segment = create_sealed_segments(&directory).remove(0);
    let copied_segment = SealedSegment {
        path: root.path().join("copy.segment"),
        ..segment
    };
    fs::copy(&segment.path, &copied_segment.path).unwrap();
    archive_segment(&segment, &archive).unwrap();
    fs::rename(&archive, unmounted).unwrap();
    archive_segment(&copied_segment, &archive).unwrap();
    let result = vatrena_storage::check_archive_mounted(&directory, &archive);
    assert!(result.is_err(), "the unmounted archive is accepted");
}
