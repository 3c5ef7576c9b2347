//! Filters, merges and expiry of payment ids.

use super::*;

const IDS_PER_BLOCK: u32 = 2_500;

/// Adds one run per height, whose ids expire on the day `height + retention_days`.
fn add_id_runs(index: &SequenceIndex, heights: RangeInclusive<u16>, retention_days: u16) {
    for number in heights {
        let (height, first_id) = (Height(number.into()), u32::from(number) * IDS_PER_BLOCK);
        let mut entries = create_id_entries(height, first_id..first_id + IDS_PER_BLOCK);
        (entries.iter_mut())
            .for_each(|entry| entry.last_day = Day(number).add_days(retention_days));
        index.add_run(height..=height, entries).unwrap();
    }
}

/// Returns the blocks up to 100 whose ids are used at `height` on `day`.
fn list_used_blocks(index: &SequenceIndex, height: u64, day: u16) -> Vec<u32> {
    let is_used = |block: &u32| {
        let numbers = (block * IDS_PER_BLOCK..(block + 1) * IDS_PER_BLOCK).step_by(250);
        let digests: Vec<_> = numbers.map(create_digest).collect();
        let used_ids = search_ids(index, &digests, Height(height), Day(day))
            .unwrap()
            .unwrap();
        assert!(used_ids.is_empty() || used_ids == digests, "block {block}");
        !used_ids.is_empty()
    };
    (0..=100).filter(is_used).collect()
}

#[test]
fn the_filter_budget_changes_the_number_of_reads_and_no_answer() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path(), Height(51));
    add_id_runs(&index, 1..=48, u16::MAX);
    finish_maintenance(&index);
    add_id_runs(&index, 49..=50, u16::MAX);
    let absent_keys: Vec<_> = (1 << 30..(1 << 30) + 20_000)
        .map(create_digest)
        .map(Key::from_id)
        .collect();
    let mut previous_count = usize::MAX;
    for budget_bytes in [0, 40 << 10, 100 << 10, 200 << 10, 1 << 20] {
        let index = SequenceIndex::open(
            directory.path().to_owned(),
            (Height(51), Day::MIN),
            budget_bytes,
        )
        .unwrap();
        finish_maintenance(&index);
        assert_eq!(list_used_blocks(&index, 51, 0), Vec::from_iter(1..=50));
        // A replay of block 20 must not see the ids of that block or of later ones.
        assert_eq!(list_used_blocks(&index, 20, 0), Vec::from_iter(1..=19));
        let runs = index.contents.lock().runs.clone();
        let read_count: usize = runs
            .iter()
            .map(|run| run.select_candidates(&absent_keys).len())
            .sum();
        assert!(read_count < previous_count);
        previous_count = read_count;
        // A forecast reads no run that lacks its filter.
        let known_ids = index
            .find_known_ids(IdSearch::new(
                [create_digest(IDS_PER_BLOCK)],
                Height::MAX,
                Day::MIN,
            ))
            .unwrap();
        assert_eq!(known_ids.is_empty(), budget_bytes < 1 << 20);
        let report = index.get_report();
        assert!(report.filter_bytes <= budget_bytes);
        assert!(
            read_count as u64 / 20 <= report.reads_per_thousand_ids * 11 / 10 + 1,
            "{read_count}, {report:?}"
        );
    }
    assert!(
        previous_count < absent_keys.len() / 2_000,
        "{previous_count} reads"
    );
}

#[test]
fn large_runs_shrink_geometrically_and_yield_to_small_merges() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path(), Height(101));
    for height in 1..=80 {
        add_id_runs(&index, height..=height, u16::MAX);
        finish_maintenance(&index);
        let runs = index.contents.lock().runs.clone();
        assert!(
            runs.iter()
                .filter(|run| run.count_ids(Day::MIN) >= 20_000)
                .count()
                <= 3
        );
    }
    let mut height = 80;
    while index.merges.lock().is_empty() {
        height += 1;
        add_id_runs(&index, height..=height, u16::MAX);
        index.perform_maintenance(|| false).unwrap();
    }
    let run_count = index.contents.lock().runs.len();
    for number in 1..=8 {
        let height = Height(u64::from(height) + number);
        index.add_run(height..=height, Vec::new()).unwrap();
    }
    index.perform_maintenance(|| false).unwrap();
    assert_eq!(index.contents.lock().runs.len(), run_count + 1);
    assert_eq!(index.merges.lock().len(), 1);
    finish_maintenance(&index);
    assert_eq!(
        list_used_blocks(&index, height.into(), 0),
        Vec::from_iter(1..height.into())
    );
}

#[test]
fn expired_ids_leave_the_disk_and_no_answer_depends_on_when() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path(), Height(101));
    for day in 1..=60 {
        add_id_runs(&index, day..=day, 10);
        let expected = Vec::from_iter(u32::from(day).saturating_sub(10).max(1)..=day.into());
        assert_eq!(list_used_blocks(&index, u64::from(day) + 1, day), expected);
        index.release_expired_entries(Day(day));
        finish_maintenance(&index);
        assert_eq!(list_used_blocks(&index, u64::from(day) + 1, day), expected);
        assert!(index.get_report().id_count <= u64::from(15 * IDS_PER_BLOCK));
    }
    // Execution that resumes before the dropped ids expired must not miss them.
    let open_on =
        |day| SequenceIndex::open(directory.path().to_owned(), (Height(61), Day(day)), 0).unwrap();
    assert_eq!(open_on(60).find_gap(), None);
    assert_eq!(
        search_ids(&open_on(30), &[create_digest(0)], Height(61), Day(30)).unwrap(),
        None
    );
}

/// Writes the run of block 1 as version 0.4.0 did, with sequences that expire after day 1.
fn write_legacy_run(directory: &Path, first_complete_day: Day) -> Vec<Entry> {
    let mut entries = create_entries(Height(1));
    entries.sort_unstable();
    let header = RunHeader {
        heights: Height(1)..=Height(1),
        tier: 0,
        id_count: 0,
        first_complete_day,
    };
    let mut writer = RunWriter::create(directory, header).unwrap();
    writer.has_all_sequences = false;
    for entry in &mut entries {
        entry.last_day = Day(1);
        writer.push_entry(*entry).unwrap();
    }
    writer.finish_run().unwrap();
    entries
}

#[test]
fn sequences_of_an_earlier_version_are_kept_and_complete_unless_it_has_dropped_entries() {
    for first_complete_day in [Day::MIN, Day(1)] {
        let directory = tempfile::tempdir().unwrap();
        let entries = write_legacy_run(directory.path(), first_complete_day);
        let open_on =
            |day| SequenceIndex::open(directory.path().to_owned(), (Height(11), day), 0).unwrap();
        let check_index = |index: &SequenceIndex| {
            for entry in &entries {
                let expected = (vec![entry.position], first_complete_day == Day::MIN);
                assert_eq!(list_positions(index, entry.key, Day(30)), expected);
            }
        };
        let index = open_on(Day(1));
        add_id_runs(&index, 2..=10, 1);
        check_index(&index);
        index.release_expired_entries(Day(30));
        finish_maintenance(&index);
        assert_eq!(index.get_report().id_count, 0);
        check_index(&open_on(Day(30)));
    }
}

#[test]
fn an_id_that_is_consumed_again_keeps_each_entry() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path(), Height(1));
    let (digest, key) = (create_digest(0), Key::from_id(create_digest(0)));
    // Each lasts for one day, and together they span several pages.
    for day in 1..=1_000 {
        let position = Position {
            height: Height(day.into()),
            ordinal: 0,
        };
        index.insert_block(
            position.height,
            &[Entry {
                key,
                position,
                last_day: Day(day),
            }],
        );
    }
    let entries = index.contents.lock().active.list_entries();
    index.add_run(Height(1)..=Height(1_000), entries).unwrap();
    let index = open_index(directory.path(), Height(1));
    for day in 1..=1_000 {
        let find_used_ids =
            |height: u16| search_ids(&index, &[digest], Height(height.into()), Day(day)).unwrap();
        assert_eq!(
            [find_used_ids(day), find_used_ids(day + 1)],
            [Some(vec![]), Some(vec![digest])]
        );
    }
    let count_entries = |day| index.find_entries(key, Day(day)).unwrap().entries.len();
    assert_eq!([0, 1_000, 1_001].map(count_entries), [1_000, 1, 0]);
}

#[test]
fn a_resent_id_keeps_only_the_first_entry_of_each_date() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path(), Height(1));
    let key = Key::from_id(create_digest(0));
    let create_entry = |height, ordinal, day| Entry {
        key,
        position: Position {
            height: Height(height),
            ordinal,
        },
        last_day: Day(day),
    };
    for height in 1..=9 {
        index.request_run();
        let entries =
            (0..1_000).map(|ordinal| create_entry(height, ordinal, 7 - ordinal as u16 % 2));
        index.insert_block(Height(height), &Vec::from_iter(entries));
        index.flush_frozen_table(Duration::ZERO).unwrap();
    }
    assert_eq!(index.get_report().id_count, 16);
    finish_maintenance(&index);
    // The last block is still in memory.
    let expected = [(1, 0, 7), (1, 1, 6), (9, 0, 7), (9, 1, 6)]
        .map(|(height, ordinal, day)| create_entry(height, ordinal, day));
    assert_eq!(index.find_entries(key, Day::MIN).unwrap().entries, expected);
}

#[test]
fn the_entries_of_an_id_are_incomplete_while_there_is_a_gap() {
    let key = Key::from_id(create_digest(IDS_PER_BLOCK));
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path(), Height(3));
    for (height, is_complete) in [(1, false), (2, true)] {
        add_id_runs(&index, height..=height, 10);
        let lookup = index.find_entries(key, Day::MIN).unwrap();
        assert_eq!((lookup.entries.len(), lookup.is_complete), (1, is_complete));
    }
}

#[test]
fn a_search_finds_what_was_inserted_flushed_and_merged_after_its_start() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path(), Height(10));
    add_id_runs(&index, 1..=6, u16::MAX);
    let digests = [1, 7, 9, 10, 11].map(|block| create_digest(block * IDS_PER_BLOCK));
    let mut search = IdSearch::new(digests, Height(11), Day::MIN);
    index.start_search(&mut search).unwrap();
    add_id_runs(&index, 7..=9, u16::MAX);
    finish_maintenance(&index);
    index.insert_block(
        Height(10),
        &create_id_entries(Height(10), 10 * IDS_PER_BLOCK..11 * IDS_PER_BLOCK),
    );
    let used_ids = index.finish_search(&mut search).unwrap().unwrap();
    assert_eq!(
        digests.map(|digest| used_ids
            .iter()
            .any(|entry| entry.key == Key::from_id(digest))),
        [true, true, true, true, false]
    );
}

#[test]
fn a_merge_that_exceeds_the_free_space_gives_way_to_a_smaller_one() {
    let directory = tempfile::tempdir().unwrap();
    let index = open_index(directory.path(), Height(101));
    add_id_runs(&index, 1..=8, u16::MAX);
    finish_maintenance(&index);
    add_id_runs(&index, 9..=16, u16::MAX);
    let runs = index.contents.lock().runs.clone();
    let total_bytes: u64 = (list_paths(directory.path()).iter())
        .map(|path| path.metadata().unwrap().len())
        .sum();
    let select_within = |max_bytes| merge::select_inputs(&runs, Day::MIN, max_bytes);
    assert_eq!(
        [total_bytes, total_bytes - 1, total_bytes / 4].map(select_within),
        [Some(0..9), Some(1..9), None]
    );
}

#[test]
fn a_reopened_index_loads_enough_of_its_filters_for_the_first_search() {
    let directory = tempfile::tempdir().unwrap();
    add_id_runs(&open_index(directory.path(), Height(7)), 1..=6, u16::MAX);
    let absent_keys = Vec::from_iter(
        (1 << 30..(1 << 30) + 1_000)
            .map(create_digest)
            .map(Key::from_id),
    );
    let count_reads = |budget_bytes| {
        let index =
            SequenceIndex::open(directory.path(), (Height(7), Day::MIN), budget_bytes).unwrap();
        index.load_first_layers(|| false).unwrap();
        let runs = index.contents.lock().runs.clone();
        runs.iter()
            .map(|run| run.select_candidates(&absent_keys).len())
            .sum::<usize>()
    };
    assert_eq!(count_reads(0), 6_000);
    assert!(count_reads(1 << 20) < 100);
}
