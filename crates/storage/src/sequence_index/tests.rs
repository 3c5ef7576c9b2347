use std::collections::BTreeMap;

use proptest::prelude::*;

use vatrena_types::{
    Height, PaymentDetails, PaymentId, Uetr, ValidatorIndex, testing::TestNetwork,
};

use super::{page::PAGE_BYTES, *};

const ENTRIES_PER_BLOCK: u32 = 500;

fn create_entries(height: Height) -> Vec<Entry> {
    let create_entry = |ordinal| Entry {
        key: Key::from_sequence(ordinal % 97, height.0 * 1000 + u64::from(ordinal)),
        position: Position { height, ordinal },
    };
    (0..ENTRIES_PER_BLOCK).map(create_entry).collect()
}

/// Opens an index with one run for each of the heights `1..=run_count`.
fn create_index(directory: &Path, run_count: u64) -> SequenceIndex {
    let index = SequenceIndex::open(directory.to_owned(), Height(run_count + 1)).unwrap();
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

fn assert_indexed(index: &SequenceIndex, heights: RangeInclusive<Height>) {
    for entry in Height::iter_range(heights)
        .flat_map(create_entries)
        .step_by(7)
    {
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
    assert_indexed(&index, Height(1)..=Height(74));
}

#[test]
fn finds_entries_in_active_and_frozen_tables() {
    let directory = tempfile::tempdir().unwrap();
    let index = SequenceIndex::open(directory.path().to_owned(), Height(1)).unwrap();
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

    let reopened =
        SequenceIndex::open(directory.path().to_owned(), Height(table_block_count + 5)).unwrap();
    assert_eq!(
        reopened.find_gap(),
        Some(Height(table_block_count + 1)..=Height(table_block_count + 4))
    );
}

#[test]
fn ignores_replayed_blocks() {
    let directory = tempfile::tempdir().unwrap();
    drop(create_index(directory.path(), 3));
    let index = SequenceIndex::open(directory.path().to_owned(), Height(2)).unwrap();
    (2..=5).for_each(|height| index.insert_block(Height(height), &create_entries(Height(height))));
    assert_eq!(index.contents.lock().active.first_height, 4);
    assert_indexed(&index, Height(1)..=Height(5));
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

    let reopened = SequenceIndex::open(directory.path().to_owned(), Height(17)).unwrap();
    assert_eq!(list_paths(directory.path()).len(), 9);
    assert_indexed(&reopened, Height(1)..=Height(16));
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

        let index = SequenceIndex::open(directory.path().to_owned(), Height(4)).unwrap();
        assert_eq!(
            index
                .find_position(create_entries(Height(2))[0].key)
                .unwrap(),
            Lookup::Unknown
        );
        assert_eq!(index.find_gap(), Some(Height(2)..=Height(2)));
        index
            .add_run(Height(2)..=Height(2), create_entries(Height(2)))
            .unwrap();
        assert_eq!(index.find_gap(), None);
        assert_indexed(&index, Height(1)..=Height(3));
    }
}

fn create_uetr(number: u32) -> Uetr {
    Uetr(u128::from(number).to_le_bytes())
}

/// Returns the entries of the UETRs `numbers`.
fn create_id_entries(height: Height, numbers: std::ops::Range<u32>) -> Vec<Entry> {
    let create_entry = |ordinal| Entry {
        key: Key::from_id(PaymentId::Uetr(create_uetr(ordinal)).compute_digest(ValidatorIndex(0))),
        position: Position { height, ordinal },
    };
    numbers.map(create_entry).collect()
}

/// Returns whether the UETR `number` was used below `height`.
fn is_id_used(index: &SequenceIndex, number: u32, height: Height) -> Option<bool> {
    let details = PaymentDetails {
        uetr: Some(create_uetr(number)),
        ..PaymentDetails::default()
    };
    let payment = TestNetwork::new(1).sign_detailed_payment("alice", "bob", 1, &details);
    let used_ids = index.find_used_ids(&[payment], height).unwrap()?;
    Some(!used_ids.is_empty())
}

#[test]
fn finds_ids_through_resident_and_stored_filters() {
    let directory = tempfile::tempdir().unwrap();
    let index = SequenceIndex::open(directory.path().to_owned(), Height(10)).unwrap();
    let create_block = |height: Height| {
        create_id_entries(height, 400 * height.0 as u32..400 * (height.0 as u32 + 1))
    };
    for height in 1..=9 {
        index
            .add_run(
                Height(height)..=Height(height),
                [create_block(Height(height)), create_entries(Height(height))].concat(),
            )
            .unwrap();
    }
    assert!(index.merge_runs(|| false).unwrap());
    index.insert_block(Height(10), &create_block(Height(10)));
    assert_indexed(&index, Height(1)..=Height(9));
    for entry in (1..=10).map(Height).flat_map(create_block) {
        assert_eq!(
            index.find_position(entry.key).unwrap(),
            Lookup::Found(entry.position)
        );
    }
    let runs = index.contents.lock().runs.clone();
    let absent_entries = create_id_entries(Height(0), 10_000..30_000);
    for run in &runs {
        let passed = absent_entries
            .iter()
            .filter(|entry| run.may_contain_id(entry.key).unwrap());
        assert!(passed.count() < absent_entries.len() / 100);
        assert!(
            absent_entries
                .iter()
                .all(|entry| run.find_position(entry.key).unwrap().is_none())
        );
    }
    // A replay of block 5 must not see the ids of that block or of later ones.
    assert_eq!(
        [1999, 2000, 3600].map(|number| is_id_used(&index, number, Height(5))),
        [true, false, false].map(Some)
    );
    assert_eq!(
        [3600, 4000, 4400].map(|number| is_id_used(&index, number, Height(11))),
        [true, true, false].map(Some)
    );
}

#[test]
fn a_lost_filter_bit_never_makes_a_used_id_look_unused() {
    for id_count in [100, 1000] {
        let directory = tempfile::tempdir().unwrap();
        let open_index = || SequenceIndex::open(directory.path().to_owned(), Height(2)).unwrap();
        open_index()
            .add_run(
                Height(1)..=Height(1),
                create_id_entries(Height(1), 0..id_count),
            )
            .unwrap();
        let path = &list_paths(directory.path())[0];
        let mut bytes = fs::read(path).unwrap();
        bytes[..PAGE_BYTES].fill(0);
        fs::write(path, bytes).unwrap();

        let index = open_index();
        assert_eq!(is_id_used(&index, 7, Height(2)), None);
        assert_eq!(index.find_gap(), Some(Height(1)..=Height(1)));
        index
            .add_run(
                Height(1)..=Height(1),
                create_id_entries(Height(1), 0..id_count),
            )
            .unwrap();
        assert_eq!(is_id_used(&index, 7, Height(2)), Some(true));
    }
}

#[test]
fn a_gap_around_the_replayed_height_shrinks_to_the_executed_blocks() {
    let directory = tempfile::tempdir().unwrap();
    let index = SequenceIndex::open(directory.path().to_owned(), Height(10)).unwrap();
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
        let index = SequenceIndex::open(directory.path().to_owned(), Height(2)).unwrap();
        let inserted = expected.iter().map(|(&key, &position)| Entry { key, position });
        index.add_run(Height(1)..=Height(1), inserted.collect()).unwrap();
        for (key, _) in entries {
            prop_assert_eq!(index.find_position(key).unwrap(), expected.get(&key).copied().map_or(Lookup::Absent, Lookup::Found));
        }
    }
}
