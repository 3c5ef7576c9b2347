use std::collections::BTreeMap;

use proptest::prelude::*;

use super::*;

const ENTRIES_PER_BLOCK: u32 = 500;

fn create_entries(height: u64) -> Vec<Entry> {
    let create_entry = |ordinal| Entry {
        key: Key::from_sequence(ordinal % 97, height * 1000 + u64::from(ordinal)),
        position: Position { height, ordinal },
    };
    (0..ENTRIES_PER_BLOCK).map(create_entry).collect()
}

/// Opens an index with one run for each of the heights `1..=run_count`.
fn create_index(directory: &Path, run_count: u64) -> SequenceIndex {
    let index = SequenceIndex::open(directory.to_owned(), run_count + 1).unwrap();
    for height in 1..=run_count {
        index
            .add_run(height..=height, create_entries(height))
            .unwrap();
    }
    index
}

fn assert_indexed(index: &SequenceIndex, heights: RangeInclusive<u64>) {
    for entry in heights.flat_map(create_entries).step_by(7) {
        assert_eq!(
            index.find_position(entry.key).unwrap(),
            Lookup::Found(entry.position)
        );
    }
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    paths
}

#[test]
fn merges_runs_by_tier() {
    let directory = tempfile::tempdir().unwrap();
    let index = create_index(directory.path(), 74);
    while index.merge_runs(|| false).unwrap() {}
    let tiers: Vec<_> = index
        .contents
        .lock()
        .runs
        .iter()
        .map(|run| run.get_tier())
        .collect();
    assert_eq!(tiers, [2, 1, 0, 0]);
    assert_eq!(list_paths(directory.path()).len(), 4);
    assert_eq!(index.find_gap(), None);
    assert_indexed(&index, 1..=74);
}

#[test]
fn finds_entries_in_active_and_frozen_tables() {
    let directory = tempfile::tempdir().unwrap();
    let index = SequenceIndex::open(directory.path().to_owned(), 1).unwrap();
    let table_block_count = TABLE_ENTRY_COUNT as u64 / u64::from(ENTRIES_PER_BLOCK);
    for height in 1..=2 * table_block_count {
        assert!(!index.is_full());
        index.insert_block(height, &create_entries(height));
    }
    assert!(index.is_full());
    assert_indexed(&index, table_block_count - 1..=table_block_count + 1);
    index.flush_frozen_table(Duration::ZERO).unwrap();
    assert!(!index.is_full());
    assert_indexed(&index, table_block_count - 1..=table_block_count + 1);

    let reopened = SequenceIndex::open(directory.path().to_owned(), table_block_count + 5).unwrap();
    assert_eq!(
        reopened.find_gap(),
        Some(table_block_count + 1..=table_block_count + 4)
    );
}

#[test]
fn ignores_replayed_blocks() {
    let directory = tempfile::tempdir().unwrap();
    drop(create_index(directory.path(), 3));
    let index = SequenceIndex::open(directory.path().to_owned(), 2).unwrap();
    (2..=5).for_each(|height| index.insert_block(height, &create_entries(height)));
    assert_eq!(index.contents.lock().active.first_height, 4);
    assert_indexed(&index, 1..=5);
}

#[test]
fn removes_the_files_of_an_interrupted_merge() {
    let directory = tempfile::tempdir().unwrap();
    let index = create_index(directory.path(), 16);
    let inputs = index.select_merge_inputs().unwrap();
    write_merged_run(directory.path(), &inputs, || false)
        .unwrap()
        .unwrap();
    let second_inputs = index.contents.lock().runs[8..].to_vec();
    assert!(
        write_merged_run(directory.path(), &second_inputs, || true)
            .unwrap()
            .is_none()
    );

    let reopened = SequenceIndex::open(directory.path().to_owned(), 17).unwrap();
    assert_eq!(list_paths(directory.path()).len(), 9);
    assert_indexed(&reopened, 1..=16);
}

#[test]
fn corrupt_page_or_footer_becomes_a_gap() {
    for is_footer in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        drop(create_index(directory.path(), 3));
        let path = &list_paths(directory.path())[1];
        let mut bytes = fs::read(path).unwrap();
        let offset = if is_footer { bytes.len() - 12 } else { 100 };
        bytes[offset] ^= 1;
        fs::write(path, bytes).unwrap();

        let index = SequenceIndex::open(directory.path().to_owned(), 4).unwrap();
        assert_eq!(
            index.find_position(create_entries(2)[0].key).unwrap(),
            Lookup::Unknown
        );
        assert_eq!(index.find_gap(), Some(2..=2));
        index.add_run(2..=2, create_entries(2)).unwrap();
        assert_eq!(index.find_gap(), None);
        assert_indexed(&index, 1..=3);
    }
}

fn generate_integer() -> impl Strategy<Value = u64> {
    prop_oneof![0..4u64, any::<u64>(), u64::MAX - 3..]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn run_agrees_with_a_map(
        rows in prop::collection::vec([generate_integer(), generate_integer(), generate_integer(), generate_integer()], 0..3000),
    ) {
        let entries = rows.iter().map(|&[high, low, height, ordinal]| {
            (Key { high, low }, Position { height, ordinal: ordinal as u32 })
        });
        let expected: BTreeMap<_, _> = entries.clone().step_by(2).collect();
        let directory = tempfile::tempdir().unwrap();
        let index = SequenceIndex::open(directory.path().to_owned(), 2).unwrap();
        let inserted = expected.iter().map(|(&key, &position)| Entry { key, position });
        index.add_run(1..=1, inserted.collect()).unwrap();
        for (key, _) in entries {
            prop_assert_eq!(index.find_position(key).unwrap(), expected.get(&key).copied().map_or(Lookup::Absent, Lookup::Found));
        }
    }
}
