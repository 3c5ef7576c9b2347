//! Runs that move to the object store.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use vatrena_types::Digest;

use super::*;
use crate::manifest::Edit;
use crate::tier::TierState;
use crate::{Manifest, ObjectClient, PutMode, initialize_store};

const RUN_COUNT: u64 = 20;
const BLOCKS_PER_RUN: u64 = 30;
const LAST_HEIGHT: u64 = RUN_COUNT * BLOCKS_PER_RUN;

#[derive(Debug)]
struct MemoryStore {
    objects: Mutex<BTreeMap<String, Bytes>>,
    /// Every call fails once this is 0.
    remaining_call_count: AtomicU64,
}

impl MemoryStore {
    fn begin_call(&self) -> io::Result<()> {
        let decrement = |count: u64| count.checked_sub(1);
        let result = (self.remaining_call_count).try_update(Relaxed, Relaxed, decrement);
        result
            .map(drop)
            .or(Err(ErrorKind::ConnectionRefused.into()))
    }
}

impl ObjectClient for MemoryStore {
    fn get_location(&self) -> &str {
        "memory"
    }

    fn put_object(&self, name: &str, contents: Bytes, _: PutMode) -> io::Result<()> {
        self.begin_call()?;
        self.objects.lock().insert(name.to_owned(), contents);
        Ok(())
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.begin_call()?;
        let contents = self.objects.lock().get(name).cloned();
        let (contents, range) = (
            contents.ok_or(ErrorKind::NotFound)?,
            range.unwrap_or(0..u64::MAX),
        );
        let [start, end] =
            [range.start, range.end].map(|offset| contents.len().min(offset as usize));
        Ok(contents.slice(start..end))
    }

    fn list_objects(&self, _: &str) -> io::Result<Vec<String>> {
        Err(ErrorKind::Unsupported.into())
    }

    fn delete_object(&self, _: &str) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}

struct Fixture {
    directory: tempfile::TempDir,
    client: Arc<MemoryStore>,
}

impl Fixture {
    fn new() -> Self {
        let fixture = Self {
            directory: tempfile::tempdir().unwrap(),
            client: Arc::new(MemoryStore {
                objects: Mutex::default(),
                remaining_call_count: u64::MAX.into(),
            }),
        };
        let state = TierState {
            store_id: Some(1),
            ..TierState::default()
        };
        let manifest = Manifest::open(fixture.directory.path()).unwrap();
        manifest.commit_edits(&[Edit::SetTierState(state)]).unwrap();
        let index = fixture.open_index();
        for first in (1..LAST_HEIGHT).step_by(BLOCKS_PER_RUN as usize) {
            fill_heights(&index, first..=first + BLOCKS_PER_RUN - 1);
        }
        fixture
    }

    fn get_index_directory(&self) -> std::path::PathBuf {
        self.directory.path().join("feed-index")
    }

    /// Opens the index with an empty cache, and ends any outage.
    fn open_index(&self) -> FeedIndex {
        self.client.remaining_call_count.store(u64::MAX, Relaxed);
        let store =
            SealedLog::open(self.directory.path(), self.client.clone(), Digest::ZERO).unwrap();
        initialize_store(&store).unwrap();
        FeedIndex::open_with_store(
            self.get_index_directory(),
            Height(LAST_HEIGHT + 1),
            Some(&store),
        )
        .unwrap()
    }

    fn measure_local_bytes(&self) -> u64 {
        let entries = fs::read_dir(self.get_index_directory()).unwrap();
        entries
            .map(|entry| entry.unwrap().metadata().unwrap().len())
            .sum()
    }
}

fn evict_runs(index: &FeedIndex, budget_bytes: u64) {
    while index.evict_run(budget_bytes, || false).unwrap() {}
}

fn list_first_run(index: &FeedIndex) -> Result<Option<FeedListing>> {
    let (partition, range) = (
        FeedPartition::new(0, 1).unwrap(),
        create_range(1, BLOCKS_PER_RUN),
    );
    index.list_positions(FeedKey(0), partition, range, usize::MAX)
}

#[test]
fn local_runs_stay_within_their_share_and_evicted_ones_answer_queries() {
    let fixture = Fixture::new();
    let (index, share_bytes) = (fixture.open_index(), fixture.measure_local_bytes() / 2);
    evict_runs(&index, DISK_SHARE_DIVISOR * share_bytes);
    assert!((share_bytes * 3 / 4..=share_bytes).contains(&fixture.measure_local_bytes()));
    assert!(
        !index.merge_runs(|| false).unwrap(),
        "evicted runs were merged"
    );
    check_queries(&index, LAST_HEIGHT);
    let index = fixture.open_index();
    check_queries(&index, LAST_HEIGHT);
    assert_eq!(count_discarded_runs(&index), 0);
    let page_end = index.find_prefix_end(create_range(1, LAST_HEIGHT), 2 * EVICTED_SEARCH_COST);
    assert_eq!(page_end.height, 2 * BLOCKS_PER_RUN + 1);
}

#[test]
fn an_outage_at_any_call_of_an_eviction_loses_no_run() {
    let fixture = Fixture::new();
    let (local_bytes, expected) = (
        fixture.measure_local_bytes(),
        list_first_run(&fixture.open_index()).unwrap(),
    );
    for call_count in 0.. {
        let index = fixture.open_index();
        (fixture.client.remaining_call_count).store(call_count, Relaxed);
        if index.evict_run(0, || false).is_ok() {
            assert!(call_count > 3);
            break;
        }
        assert_eq!(fixture.measure_local_bytes(), local_bytes);
        assert_eq!(list_first_run(&index).unwrap(), expected);
    }
    let index = fixture.open_index();
    fixture.client.remaining_call_count.store(0, Relaxed);
    assert!(list_first_run(&index).unwrap_err().is_archive_unavailable());
    assert_eq!(
        (count_discarded_runs(&index), index.list_gaps()),
        (0, Vec::new())
    );
    assert_eq!(list_first_run(&fixture.open_index()).unwrap(), expected);
}

#[test]
fn a_start_finishes_an_eviction_that_has_not_deleted_its_local_file() {
    let fixture = Fixture::new();
    let path = fixture
        .get_index_directory()
        .join(format!("1-{BLOCKS_PER_RUN}-0.run"));
    let contents = fs::read(&path).unwrap();
    assert!(fixture.open_index().evict_run(0, || false).unwrap());
    fs::write(&path, contents).unwrap();
    check_queries(&fixture.open_index(), LAST_HEIGHT);
    assert!(!path.exists());
}

#[test]
fn a_missing_truncated_or_altered_object_is_never_an_answer_and_becomes_a_gap() {
    let faults: [fn(Bytes) -> Option<Bytes>; 3] = [
        |_| None,
        |contents| Some(contents.slice(..100)),
        |contents| Some(contents.iter().map(|byte| byte ^ 1).collect()),
    ];
    for apply_fault in faults {
        let fixture = Fixture::new();
        assert!(fixture.open_index().evict_run(0, || false).unwrap());
        let mut objects = fixture.client.objects.lock();
        let (name, contents) = objects.pop_first().unwrap();
        assert!(name.starts_with("feeds/"), "{name}");
        objects.extend(apply_fault(contents).map(|contents| (name, contents)));
        drop(objects);

        let index = fixture.open_index();
        assert_eq!(list_first_run(&index).unwrap(), None);
        assert_eq!(index.list_gaps(), [Height(1)..=Height(BLOCKS_PER_RUN)]);
        fill_heights(&index, 1..=BLOCKS_PER_RUN);
        evict_runs(&index, 0);
        check_queries(&index, LAST_HEIGHT);
    }
}

#[test]
fn a_damaged_local_run_is_not_uploaded() {
    let fixture = Fixture::new();
    let path = fixture
        .get_index_directory()
        .join(format!("1-{BLOCKS_PER_RUN}-0.run"));
    let mut contents = fs::read(&path).unwrap();
    contents[100] ^= 1;
    fs::write(&path, contents).unwrap();
    let index = fixture.open_index();
    assert!(!index.evict_run(0, || false).unwrap());
    assert_eq!(index.list_gaps(), [Height(1)..=Height(BLOCKS_PER_RUN)]);
    assert_eq!(
        Vec::from_iter(fixture.client.objects.lock().keys()),
        ["identity"]
    );
}
