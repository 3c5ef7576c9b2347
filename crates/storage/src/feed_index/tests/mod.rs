mod eviction;

use std::fs;

use std::path::Path;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use vatrena_types::PartitionKey;

use super::{postings::Entry, *};

const KEY_COUNT: u32 = 40;

/// Deterministic in `height`. Low keys are frequent, and some blocks and batches are empty.
fn create_block(height: Height) -> BlockPostings {
    let mut random = StdRng::seed_from_u64(height.0);
    let batches = (0..random.random_range(0..5)).map(|_| {
        let transactions = (0..random.random_range(0..300)).map(|_| {
            let limit = random.random_range(1..=KEY_COUNT / 4);
            Entry {
                feed_keys: [0, 1, 2, 3]
                    .map(|offset| FeedKey(4 * random.random_range(0..limit) + offset)),
                partition_key: random
                    .random_bool(0.3)
                    .then(|| PartitionKey(random.random_range(0..600))),
            }
        });
        transactions.collect()
    });
    BlockPostings {
        member_entries: Default::default(),
        batches: batches.collect(),
    }
}

fn fill_heights(index: &FeedIndex, heights: RangeInclusive<u64>) {
    let blocks: Vec<_> = heights.clone().map(Height).map(create_block).collect();
    index.fill_gap(Height(*heights.start()), &blocks).unwrap();
}

fn create_range(first: u64, last: u64) -> Range<FeedCursor> {
    FeedCursor::from_height(Height(first))..FeedCursor::from_height(Height(last + 1))
}

/// Compares random queries with a scan of the blocks up to `last_height`.
fn check_queries(index: &FeedIndex, last_height: u64) {
    let blocks: Vec<_> = (1..=last_height).map(Height).map(create_block).collect();
    let mut random = StdRng::seed_from_u64(last_height);
    for _ in 0..150 {
        let key = FeedKey(random.random_range(0..=KEY_COUNT));
        let mut bounds = [(); 2].map(|()| FeedCursor {
            height: Height(random.random_range(0..=last_height)),
            batch_index: random.random_range(0..5),
            transaction_index: random.random_range(0..300),
        });
        bounds.sort();
        let (range, max_count) = (bounds[0]..bounds[1], 1 << random.random_range(0..16));
        let count = random.random_range(1..=5);
        let partition = FeedPartition::new(random.random_range(0..count), count).unwrap();
        let listing = index
            .list_positions(key, partition, range.clone(), max_count)
            .unwrap()
            .unwrap();
        let postings: Vec<_> = (Height::iter_range(Height(1)..).zip(&blocks))
            .flat_map(|(height, block)| block.iter_postings(height, key))
            .filter(|(_, position, _)| (range.start..listing.end).contains(position))
            .collect();
        let expected = postings.iter().filter_map(|&(_, position, key)| {
            let key = key.unwrap_or(PartitionKey::from_position(position));
            partition.contains_key(key).then_some(position)
        });
        assert_eq!(listing.positions, Vec::from_iter(expected));
        assert!(listing.positions.len() <= max_count && listing.end <= range.end);
        assert!(listing.end == range.end || postings.len() >= max_count);
        // A witness lists the range of a page with the same limit.
        let repeated = index.list_positions(key, partition, range.start..listing.end, max_count);
        assert_eq!(repeated.unwrap(), Some(listing));
    }
}

#[test]
fn search_in_an_empty_partition_is_bounded_and_completes_its_first_block() {
    let directory = tempfile::tempdir().unwrap();
    let index = FeedIndex::open(directory.path(), Height(1)).unwrap();
    let entry = Entry {
        feed_keys: [0, 1, 2, 3].map(FeedKey),
        partition_key: Some(PartitionKey(0)),
    };
    for height in 1..=3 {
        let batches = vec![vec![entry; 100]];
        index.insert_block(
            Height(height),
            BlockPostings {
                batches,
                ..BlockPostings::default()
            },
        );
    }
    let partition = FeedPartition::new(1, 2).unwrap();
    let listing = index.list_positions(FeedKey(0), partition, create_range(1, 3), 10);
    let expected = FeedListing {
        positions: Vec::new(),
        end: "2.0.20".parse().unwrap(),
    };
    assert_eq!(listing.unwrap(), Some(expected));
}

/// Performs one pass of the scan.
fn count_discarded_runs(index: &FeedIndex) -> usize {
    let (mut position, reader) = ((Height(0), 0), &mut DirectReader::new(|_| {}));
    let steps = std::iter::repeat_with(|| index.scan_pages(&mut position, reader).unwrap());
    (steps.take_while(|step| !matches!(step, ScanStep::Finished)))
        .filter(|step| matches!(step, ScanStep::Discarded))
        .count()
}

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names: Vec<_> = entries
        .map(|entry| entry.unwrap().file_name().into_string().unwrap())
        .collect();
    names.sort();
    names
}

#[test]
fn queries_agree_with_a_scan_across_memory_runs_merges_and_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let index = FeedIndex::open(directory.path(), Height(52)).unwrap();
    (0..17).for_each(|run| fill_heights(&index, 3 * run + 1..=3 * run + 3));
    for height in (52..=60).map(Height) {
        index.insert_block(height, create_block(height));
    }
    check_queries(&index, 60);

    assert!(!index.merge_runs(|| true).unwrap());
    assert_eq!(list_names(directory.path()).len(), 17);
    let input = fs::read(directory.path().join("4-6-0.run")).unwrap();
    assert!(index.merge_runs(|| false).unwrap());
    assert!(!index.merge_runs(|| false).unwrap());
    assert_eq!(list_names(directory.path()), ["1-48-1.run", "49-51-0.run"]);
    check_queries(&index, 60);

    // A crash left an input of the merge, and execution resumes below the last run.
    drop(index);
    fs::write(directory.path().join("4-6-0.run"), input).unwrap();
    let index = FeedIndex::open(directory.path(), Height(50)).unwrap();
    assert_eq!(list_names(directory.path()).len(), 2);
    for height in (50..=55).map(Height) {
        index.insert_block(height, create_block(height));
    }
    check_queries(&index, 55);
}

#[test]
fn flush_moves_the_oldest_blocks_to_a_run() {
    let directory = tempfile::tempdir().unwrap();
    let index = FeedIndex::open(directory.path(), Height(1)).unwrap();
    let mut height = Height(0);
    while !index.flush_blocks().unwrap() {
        for _ in 0..100 {
            height += 1;
            index.insert_block(height, create_block(height));
        }
    }
    assert_eq!(list_names(directory.path()).len(), 1);
    assert!((1..100).contains(&index.contents.lock().unwritten_blocks.len()));
    check_queries(&index, height.0);
}

#[test]
fn range_with_an_uncovered_height_has_no_answer() {
    let directory = tempfile::tempdir().unwrap();
    let index = FeedIndex::open(directory.path(), Height(10)).unwrap();
    fill_heights(&index, 3..=5);
    index.insert_block(Height(10), create_block(Height(10)));
    let expected_gaps = [Height(1)..=Height(2), Height(6)..=Height(9)];
    assert_eq!(index.list_gaps(), expected_gaps);
    for first in 1..=11 {
        for last in first..=11 {
            let positions = index.list_positions(
                FeedKey(0),
                FeedPartition::WHOLE,
                create_range(first, last),
                usize::MAX,
            );
            let is_covered = (first >= 3 && last <= 5) || (first, last) == (10, 10);
            assert_eq!(positions.unwrap().is_some(), is_covered, "{first}..={last}");
        }
    }
}

#[test]
fn damaged_run_is_never_an_answer_and_becomes_a_gap() {
    let damages: [fn(&mut Vec<u8>); 5] = [
        |bytes| bytes[100] ^= 1,
        |bytes| bytes.truncate(bytes.len() - 4_096),
        |bytes| bytes.truncate(bytes.len() - 1),
        |bytes| bytes.copy_within(..4_096, 4_096),
        Vec::clear,
    ];
    for (damage_file, is_scanned) in damages
        .into_iter()
        .flat_map(|damage| [(damage, false), (damage, true)])
    {
        let directory = tempfile::tempdir().unwrap();
        let open_index = || FeedIndex::open(directory.path(), Height(21)).unwrap();
        let list_feeds = |index: &FeedIndex| -> Vec<_> {
            (0..KEY_COUNT)
                .map(|key| {
                    index.list_positions(
                        FeedKey(key),
                        FeedPartition::WHOLE,
                        create_range(1, 20),
                        usize::MAX,
                    )
                })
                .map(Result::unwrap)
                .collect()
        };
        fill_heights(&open_index(), 1..=20);
        let expected = list_feeds(&open_index());
        let path = directory.path().join("1-20-0.run");
        let mut bytes = fs::read(&path).unwrap();
        damage_file(&mut bytes);
        fs::write(&path, bytes).unwrap();

        let index = open_index();
        if is_scanned {
            assert_eq!(count_discarded_runs(&index), 1);
        }
        for (actual, expected) in list_feeds(&index).iter().zip(&expected) {
            assert!(actual.is_none() || actual == expected);
        }
        assert_eq!(index.list_gaps(), [Height(1)..=Height(20)]);
        fill_heights(&index, 1..=20);
        assert_eq!(count_discarded_runs(&index), 0);
        assert_eq!(list_feeds(&index), expected);
    }
}

#[test]
fn a_merge_waits_for_free_space() {
    let directory = tempfile::tempdir().unwrap();
    let index = FeedIndex::open(directory.path(), Height(17)).unwrap();
    (1..=16).for_each(|height| fill_heights(&index, height..=height));
    let entries = fs::read_dir(directory.path()).unwrap();
    let size_bytes: u64 = (entries.map(|entry| entry.unwrap().metadata().unwrap().len())).sum();
    assert!(!index.merge_runs_within(size_bytes - 1, || false).unwrap());
    assert_eq!(list_names(directory.path()).len(), 16);
    assert!(index.merge_runs_within(size_bytes, || false).unwrap());
    assert_eq!(list_names(directory.path()), ["1-16-1.run"]);
}

#[test]
fn a_requested_run_has_the_blocks_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let index = FeedIndex::open(directory.path(), Height(1)).unwrap();
    index.request_run();
    assert!(!index.flush_blocks().unwrap());
    for (height, is_written) in [(Height(1), true), (Height(2), false)] {
        index.insert_block(height, create_block(height));
        assert_eq!(index.flush_blocks().unwrap(), is_written);
    }
    let reopened = FeedIndex::open(directory.path(), Height(3)).unwrap();
    assert_eq!(reopened.list_gaps(), [Height(2)..=Height(2)]);
}
