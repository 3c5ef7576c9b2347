mod damage;
mod ids;

use std::fs;

use std::collections::BTreeMap;

use proptest::prelude::*;

use vatrena_types::{Height, IdDigest, PaymentId, Uetr, ValidatorIndex};

use super::*;

const ENTRIES_PER_BLOCK: u32 = 500;

fn create_entries(height: Height) -> Vec<Entry> {
    let create_entry = |ordinal| Entry {
        key: Key::from_sequence(ordinal % 97, height.0 * 1000 + u64::from(ordinal)),
        position: Position { height, ordinal },
        last_day: Day::MAX,
    };
    (0..ENTRIES_PER_BLOCK).map(create_entry).collect()
}

fn open_index(directory: &Path, next_height: Height) -> SequenceIndex {
    SequenceIndex::open(directory.to_owned(), (next_height, Day::MIN), u64::MAX).unwrap()
}

fn finish_maintenance(index: &SequenceIndex) {
    while index.perform_maintenance(|| false).unwrap() {}
}

/// Opens an index with one run for each of the heights `1..=run_count`.
fn create_index(directory: &Path, run_count: u64) -> SequenceIndex {
    let index = open_index(directory, Height(run_count + 1));
    for height in 1..=run_count {
        index
            .add_run(
                Height(height)..=Height(height),
                create_entries(Height(height)),
            )
            .unwrap();
    }
    index
}

/// Also returns whether the list is complete.
fn list_positions(index: &SequenceIndex, key: Key, day: Day) -> (Vec<Position>, bool) {
    let lookup = index.find_entries(key, day).unwrap();
    (
        lookup.entries.iter().map(|entry| entry.position).collect(),
        lookup.is_complete,
    )
}

fn assert_indexed(index: &SequenceIndex, heights: RangeInclusive<Height>) {
    for entry in Height::iter_range(heights)
        .flat_map(create_entries)
        .step_by(7)
    {
        assert_eq!(
            index.find_entries(entry.key, Day::MIN).unwrap().entries,
            [entry]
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
    finish_maintenance(&index);
    let tiers: Vec<_> = index
        .contents
        .lock()
        .runs
        .iter()
        .map(|run| run.get_metadata().tier)
        .collect();
    assert_eq!(tiers, [2, 1, 0, 0]);
    assert_eq!(list_paths(directory.path()).len(), 4);
    assert_eq!(index.find_gap(), None);
    assert_indexed(&index, Height(1)..=Height(74));
}

#[test]
fn a_merge_includes_the_smaller_runs_of_a_rebuilt_gap() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path(), Height(66));
    let add_run = |height| {
        index
            .add_run(height..=height, create_entries(height))
            .unwrap()
    };
    (2..=60).map(Height).for_each(add_run);
    finish_maintenance(&index);
    [1, 61, 62, 63, 64, 65]
        .map(Height)
        .into_iter()
        .for_each(add_run);
    finish_maintenance(&index);
    assert_eq!(list_paths(directory.path()).len(), 1);
    assert_indexed(&index, Height(1)..=Height(65));
}

#[test]
fn finds_entries_in_active_and_frozen_tables() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path(), Height(1));
    let table_block_count = TABLE_ENTRY_COUNT as u64 / u64::from(ENTRIES_PER_BLOCK);
    for height in 1..=2 * table_block_count {
        assert!(!index.is_full());
        index.insert_block(Height(height), &create_entries(Height(height)));
    }
    assert!(index.is_full());
    assert_indexed(
        &index,
        Height(table_block_count - 1)..=Height(table_block_count + 1),
    );
    index.flush_frozen_table(Duration::ZERO).unwrap();
    assert!(!index.is_full());
    assert_indexed(
        &index,
        Height(table_block_count - 1)..=Height(table_block_count + 1),
    );

    let reopened = open_index(directory.path(), Height(table_block_count + 5));
    assert_eq!(
        reopened.find_gap(),
        Some(Height(table_block_count + 1)..=Height(table_block_count + 4))
    );
}

#[test]
fn ignores_replayed_blocks() {
    let directory = tempfile::tempdir().unwrap();
    drop(create_index(directory.path(), 3));
    let index = open_index(directory.path(), Height(2));
    (2..=5).for_each(|height| index.insert_block(Height(height), &create_entries(Height(height))));
    assert_eq!(index.contents.lock().active.first_height, 4);
    assert_indexed(&index, Height(1)..=Height(5));
}

#[test]
fn removes_the_files_of_an_interrupted_merge() {
    let directory = tempfile::tempdir().unwrap();
    let index = create_index(directory.path(), 16);
    let files: Vec<_> = (list_paths(directory.path()).into_iter())
        .map(|path| (fs::read(&path).unwrap(), path))
        .collect();
    while index.contents.lock().runs.len() == 16 {
        index.perform_maintenance(|| false).unwrap();
    }
    // The first merge has not deleted its inputs, and the second is incomplete.
    files
        .iter()
        .for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    index.perform_maintenance(|| false).unwrap();
    assert_eq!(list_paths(directory.path()).len(), 18);

    let reopened = open_index(directory.path(), Height(17));
    assert_eq!(list_paths(directory.path()).len(), 9);
    assert_indexed(&reopened, Height(1)..=Height(16));
}

fn create_digest(number: u32) -> IdDigest {
    PaymentId::Uetr(Uetr(u128::from(number).to_le_bytes())).compute_digest(ValidatorIndex(0))
}

/// Returns the entries of the UETRs `numbers`.
fn create_id_entries(height: Height, numbers: std::ops::Range<u32>) -> Vec<Entry> {
    let create_entry = |ordinal| Entry {
        key: Key::from_id(create_digest(ordinal)),
        position: Position { height, ordinal },
        last_day: Day::MAX,
    };
    numbers.map(create_entry).collect()
}

/// Checks that a search has the same result with and without its optional first part.
fn search_ids(
    index: &SequenceIndex,
    digests: &[IdDigest],
    height: Height,
    day: Day,
) -> Result<Option<Vec<IdDigest>>, IndexError> {
    let [mut whole, mut split] =
        [(); 2].map(|()| IdSearch::new(digests.iter().copied(), height, day));
    index.start_search(&mut split)?;
    let used_ids = index.finish_search(&mut split)?;
    assert_eq!(index.finish_search(&mut whole)?, used_ids);
    Ok(used_ids.map(|ids| ids.into_iter().map(|entry| entry.key.to_digest()).collect()))
}

/// Returns whether the UETR `number` was used below `height`.
fn is_id_used(index: &SequenceIndex, number: u32, height: Height) -> Option<bool> {
    let used_ids = search_ids(index, &[create_digest(number)], height, Day::MIN);
    Some(!used_ids.unwrap()?.is_empty())
}

#[test]
fn converts_a_run_of_format_version_2() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(format!("{:020}-{:020}.run", 1, 2));
    let original = include_bytes!("../../../tests/fixtures/index-version-2.run");
    fs::write(&path, original).unwrap();
    // What a power loss in the middle of the conversion leaves.
    fs::write(path.with_extension("tmp"), [0xa5; 100 * PAGE_BYTES + 1]).unwrap();
    for _ in 0..2 {
        let index = open_index(directory.path(), Height(3));
        finish_maintenance(&index);
        assert_eq!(index.find_gap(), None);
        // Its entries never expire.
        for entry in [
            create_id_entries(Height(1), 0..600),
            create_entries(Height(2)),
        ]
        .concat()
        {
            let lookup = index.find_entries(entry.key, Day::MAX).unwrap();
            assert_eq!(lookup.entries, [entry]);
        }
        assert_eq!(
            [599, 600].map(|number| is_id_used(&index, number, Height(3))),
            [Some(true), Some(false)]
        );
    }

    let mut damaged = original.to_vec();
    damaged[2 * PAGE_BYTES + 10] ^= 1;
    fs::write(&path, damaged).unwrap();
    let index = open_index(directory.path(), Height(3));
    assert_eq!(index.find_gap(), Some(Height(1)..=Height(2)));
    assert!(list_paths(directory.path()).is_empty());
}

#[test]
fn a_gap_around_the_replayed_height_shrinks_to_the_executed_blocks() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path(), Height(10));
    index.add_run(Height(1)..=Height(2), Vec::new()).unwrap();
    index
        .add_run(Height(8)..=Height(9), create_id_entries(Height(8), 0..1))
        .unwrap();
    assert_eq!(is_id_used(&index, 0, Height(3)), Some(false));
    assert_eq!(is_id_used(&index, 0, Height(5)), None);
    assert_eq!(index.find_gap(), Some(Height(3)..=Height(4)));
    index.add_run(Height(3)..=Height(4), Vec::new()).unwrap();
    index.insert_block(Height(5), &create_id_entries(Height(5), 1..2));
    assert_eq!(
        [0, 1].map(|number| is_id_used(&index, number, Height(6))),
        [Some(false), Some(true)]
    );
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
            (Key { high, low }, Position { height: Height(height), ordinal: ordinal as u32 })
        });
        let expected: BTreeMap<_, _> = entries.clone().step_by(2).collect();
        let directory = tempfile::tempdir().unwrap();
        let index = open_index(directory.path(), Height(2));
        let inserted = expected.iter().map(|(&key, &position)| Entry { key, position, last_day: Day::MAX });
        index.add_run(Height(1)..=Height(1), inserted.collect()).unwrap();
        for (key, _) in entries {
            prop_assert_eq!(list_positions(&index, key, Day::MIN), (Vec::from_iter(expected.get(&key).copied()), true));
        }
    }
}
