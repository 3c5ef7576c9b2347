//! Damaged run files.

use super::*;
use crate::DirectReader;

const ID_COUNT: u32 = 9_000;

/// Writes a run whose entries take two groups of pages, and returns its path and contents.
fn write_run(directory: &Path) -> (PathBuf, Vec<u8>) {
    let entries = create_id_entries(Height(1), 0..ID_COUNT);
    (open_index(directory, Height(2)).add_run(Height(1)..=Height(1), entries)).unwrap();
    let path = list_paths(directory).remove(0);
    (path.clone(), fs::read(path).unwrap())
}

/// Looks up ids in every page, and returns whether all are used.
fn are_ids_used(index: &SequenceIndex) -> Option<bool> {
    let digests: Vec<_> = (0..ID_COUNT).step_by(20).map(create_digest).collect();
    let used_ids = search_ids(index, &digests, Height(2), Day::MIN).unwrap()?;
    Some(used_ids == digests)
}

fn scan_index(index: &SequenceIndex) -> Vec<ScanStep> {
    let (mut position, mut reader) = (ScanPosition::default(), DirectReader::new(|_| {}));
    std::iter::repeat_with(|| index.scan_pages(&mut position, &mut reader).unwrap())
        .take_while(|step| *step != ScanStep::Finished)
        .filter(|step| *step != ScanStep::Verified { repaired_count: 0 })
        .collect()
}

#[test]
fn a_flipped_bit_in_any_page_is_repaired_without_a_gap() {
    let directory = tempfile::tempdir().unwrap();
    let (path, original) = write_run(directory.path());
    for offset in (0..original.len()).step_by(PAGE_BYTES) {
        let mut damaged = original.clone();
        damaged[offset + offset / PAGE_BYTES * 61 % PAGE_BYTES] ^= 1;
        fs::write(&path, damaged).unwrap();
        let index = open_index(directory.path(), Height(2));
        finish_maintenance(&index);
        assert_eq!(are_ids_used(&index), Some(true), "offset {offset}");
        // Only the scan reads the parity pages.
        scan_index(&index);
        assert!(fs::read(&path).unwrap() == original, "offset {offset}");
        let report = index.get_report();
        assert_eq!(
            (report.repaired_page_count, report.missing_block_count),
            (1, 0)
        );
    }
}

#[test]
fn the_scan_restores_a_zeroed_page() {
    let directory = tempfile::tempdir().unwrap();
    let (path, original) = write_run(directory.path());
    let index = open_index(directory.path(), Height(2));
    assert_eq!(scan_index(&index), []);
    let mut damaged = original.clone();
    damaged[PAGE_BYTES..2 * PAGE_BYTES].fill(0);
    fs::write(&path, damaged).unwrap();
    assert_eq!(
        scan_index(&index),
        [ScanStep::Verified { repaired_count: 1 }]
    );
    assert!(fs::read(&path).unwrap() == original);
}

#[test]
fn damage_beyond_the_parity_becomes_a_gap_and_never_an_unused_id() {
    let directory = tempfile::tempdir().unwrap();
    let (path, original) = write_run(directory.path());
    let page_count = original.len() / PAGE_BYTES;
    // In the filter, in the entries, and in the trailer.
    for page_index in [1, page_count / 2, page_count - 2] {
        let mut damaged = original.clone();
        damaged[page_index * PAGE_BYTES..][..2 * PAGE_BYTES].fill(0);
        fs::write(&path, damaged).unwrap();
        let index = open_index(directory.path(), Height(2));
        finish_maintenance(&index);
        assert_eq!(are_ids_used(&index), None, "page {page_index}");
        let lookup = list_positions(&index, Key::from_id(create_digest(0)), Day::MIN);
        assert_eq!(lookup, (vec![], false));
        assert_eq!(index.get_report().missing_block_count, 1);
        let entries = create_id_entries(Height(1), 0..ID_COUNT);
        index.add_run(Height(1)..=Height(1), entries).unwrap();
        assert_eq!(are_ids_used(&index), Some(true));
    }
}

#[test]
fn a_merge_with_a_corrupt_input_leaves_the_other_runs() {
    let directory = tempfile::tempdir().unwrap();
    let index = create_index(directory.path(), 8);
    let path = &list_paths(directory.path())[3];
    let mut damaged = fs::read(path).unwrap();
    damaged[..2 * PAGE_BYTES].fill(0);
    fs::write(path, damaged).unwrap();
    finish_maintenance(&index);
    assert_eq!(index.find_gap(), Some(Height(4)..=Height(4)));
    assert_eq!(list_paths(directory.path()).len(), 7);
    assert_indexed(&index, Height(5)..=Height(8));
}

/// The XOR of an odd number of pages has a valid CRC, so a plain CRC would accept a wrong repair.
#[test]
fn two_lost_pages_or_a_misplaced_one_never_hide_an_id() {
    let directory = tempfile::tempdir().unwrap();
    let (path, original) = write_run(directory.path());
    for offset in (0..original.len() - PAGE_BYTES).step_by(PAGE_BYTES) {
        let (mut zeroed, mut misplaced) = (original.clone(), original.clone());
        zeroed[offset..][..2 * PAGE_BYTES].fill(0);
        misplaced.copy_within(offset..offset + PAGE_BYTES, offset + PAGE_BYTES);
        for (name, damaged) in [("zeroed", zeroed), ("misplaced", misplaced)] {
            fs::write(&path, damaged).unwrap();
            let index = open_index(directory.path(), Height(2));
            finish_maintenance(&index);
            assert_ne!(are_ids_used(&index), Some(false), "{name} at {offset}");
            scan_index(&index);
            let contents = fs::read(&path).ok();
            assert_eq!(contents.is_none(), index.find_gap().is_some());
            assert!(
                contents.is_none_or(|contents| contents == original),
                "{name} at {offset}"
            );
        }
    }
}

/// After a lost write, a page has what a deleted run had at that offset.
#[test]
fn a_page_of_another_run_never_hides_an_id() {
    for uses_salts in [true, false] {
        let write_ids = |directory: &Path, first_id: u32| {
            let index = open_index(directory, Height(2));
            if uses_salts {
                index.enable_salts();
            }
            let entries = create_id_entries(Height(1), first_id..first_id + ID_COUNT);
            index.add_run(Height(1)..=Height(1), entries).unwrap();
            let path = list_paths(directory).remove(0);
            (path.clone(), fs::read(path).unwrap())
        };
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (path, original) = write_ids(directories[0].path(), 0);
        let (_, other) = write_ids(directories[1].path(), ID_COUNT);
        for offset in (0..original.len().min(other.len())).step_by(PAGE_BYTES) {
            let mut damaged = original.clone();
            damaged[offset..][..PAGE_BYTES].copy_from_slice(&other[offset..][..PAGE_BYTES]);
            fs::write(&path, damaged).unwrap();
            let index = open_index(directories[0].path(), Height(2));
            finish_maintenance(&index);
            // Without a salt, only the scan can tell.
            if uses_salts {
                assert_ne!(are_ids_used(&index), Some(false), "offset {offset}");
            }
            scan_index(&index);
            let contents = fs::read(&path).ok();
            assert_eq!(contents.is_none(), index.find_gap().is_some());
            assert!(
                contents.is_none_or(|contents| contents == original),
                "offset {offset}, uses_salts {uses_salts}"
            );
        }
    }
}
