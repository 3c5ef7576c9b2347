//! Archived files that are restored after an index rebuild.

use std::fs;
use std::path::{Path, PathBuf};

use vatrena_storage::{HeightStore, archive_segment, list_sealed_segments};
use vatrena_types::Height;

const HEIGHT_COUNT: u64 = 100;
const VALUE: [u8; 76] = [7; 76];
const SEGMENT_HEADER_BYTES: usize = 20;
const RECORD_BYTES: usize = 100;

/// Archives every sealed segment of a store. Returns the path and the contents of the second copy.
fn archive_and_read_copy(directory: &Path, archive: &Path) -> (PathBuf, Vec<u8>) {
    let segments = list_sealed_segments(directory, 0).unwrap();
    (segments.iter()).for_each(|segment| archive_segment(segment, archive).unwrap());
    let link_path = &segments[1].path;
    (link_path.read_link().unwrap(), fs::read(link_path).unwrap())
}

/// Creates an archived store without a checkpoint, and returns like [`archive_and_read_copy`].
fn create_archived_store(directory: &Path) -> (PathBuf, Vec<u8>) {
    let store = HeightStore::open_with_segment_bytes(directory, 1_000).unwrap();
    (1..=HEIGHT_COUNT).for_each(|height| store.put_record(Height(height), &VALUE).unwrap());
    archive_and_read_copy(directory, &directory.join("archive"))
}

fn read_contiguous_height(directory: &Path) -> u64 {
    HeightStore::open(directory)
        .unwrap()
        .get_contiguous_height()
        .0
}

#[test]
fn a_copy_is_indexed_at_each_stage_of_its_restore() {
    for is_preallocated in [false, true] {
        // The second size is a record boundary.
        for first_bytes in [0, SEGMENT_HEADER_BYTES + RECORD_BYTES, 150] {
            let root = tempfile::tempdir().unwrap();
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
fn a_restored_copy_is_indexed_after_an_unmount_and_damage_to_the_list() {
    let root = tempfile::tempdir().unwrap();
    let [archive, unmounted] = ["archive", "unmounted"].map(|name| root.path().join(name));
    let (path, contents) = create_archived_store(root.path());
    fs::remove_file(&path).unwrap();
    assert_eq!(read_contiguous_height(root.path()), 10);
    fs::write(&path, contents).unwrap();
    fs::write(root.path().join("incomplete-segments"), "damaged").unwrap();
    fs::rename(&archive, &unmounted).unwrap();
    assert_eq!(read_contiguous_height(root.path()), 10);
    fs::rename(&unmounted, &archive).unwrap();
    assert_eq!(read_contiguous_height(root.path()), HEIGHT_COUNT);
}

#[test]
fn a_restored_copy_replaces_no_repair() {
    for last_repaired_height in [19, 20] {
        let root = tempfile::tempdir().unwrap();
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
