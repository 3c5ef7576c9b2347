//! Sealing and eviction, with crashes at every write and with a store that fails.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use vatrena_storage::{
    BatchWriter, DiskSpace, FinalizedLog, HeightStore, ObjectClient, PutMode, RestoreSummary,
    Result, SealedLog, StoreOwner, TierConfig, TierReport, TierWorker, create_directory,
    initialize_store, inspect_store, restore_node, write_atomically,
};
use vatrena_testkit::{MemoryDisk, MemoryStore};
use vatrena_types::{Batch, Digest, Height, ValidatorIndex, testing::derive_key};

use crate::memory_node::{
    BLOCK_COUNT, Block, NETWORK, Node, archive_segments, crash_at_every_write, create_chain,
    create_disk,
};

const FIRST_SEGMENT: &str = "/data/batches/segments/0000000000.segment";
const EVICTED_RUN: &str = "/data/feed-index/1-2-0-1-0123456789abcdef.run";

pub fn open_sealed_log(disk: &MemoryDisk, store: &Arc<MemoryStore>) -> Result<Arc<SealedLog>> {
    let sealed_log = SealedLog::open(disk.get_path("/data"), store.clone(), Digest::ZERO)?;
    initialize_store(&sealed_log).map(|_| sealed_log)
}

pub fn open_node(disk: &MemoryDisk, store: &Arc<MemoryStore>) -> Result<Node> {
    let (node, sealed_log) = (Node::open(disk)?, open_sealed_log(disk, store)?);
    node.log.attach_sealed_log(Some(&sealed_log));
    node.results.attach_sealed_log(Some(&sealed_log));
    Ok(node)
}

/// Makes a restart begin at the last block. Eviction reads only the heights of these files.
pub fn cover_blocks(disk: &MemoryDisk, blocks: &[Block]) {
    let header = vatrena_ledger::create_state_header(&blocks.last().unwrap().0, Digest::ZERO);
    let snapshot = vatrena_types::encode(&(0_u8, NETWORK.certify_statement(header)));
    for name in [
        "snapshots/current".to_owned(),
        format!("sequence-index/1-{BLOCK_COUNT}.run"),
        format!("feed-index/3-{BLOCK_COUNT}-0.run"),
    ] {
        let path = disk.get_path("/data").join(name);
        create_directory(path.get_parent()).unwrap();
        write_atomically(path, &snapshot).unwrap();
    }
    create_directory(disk.get_path(EVICTED_RUN).get_parent()).unwrap();
    write_atomically(disk.get_path(EVICTED_RUN), &[]).unwrap();
}

pub fn create_owner(member: Option<ValidatorIndex>, key_name: &str) -> StoreOwner {
    let key = derive_key(key_name).get_public_key();
    StoreOwner { member, key }
}

/// A node without free space, which evicts all that it may.
pub struct Worker {
    pub worker: TierWorker,
    pub log: Arc<FinalizedLog>,
    results: HeightStore,
    now: Duration,
    _writer: BatchWriter,
}

impl Worker {
    const INTERVAL: Duration = Duration::from_secs(1);

    /// The worker seals small segments, and verifies no random one.
    pub fn start(disk: &MemoryDisk, store: &Arc<MemoryStore>, owner: StoreOwner) -> Result<Self> {
        Self::start_with(disk, store, owner, (1_200, 1_000 * Self::INTERVAL))
    }

    fn start_with(
        disk: &MemoryDisk,
        store: &Arc<MemoryStore>,
        owner: StoreOwner,
        (segment_bytes, verify_interval): (u64, Duration),
    ) -> Result<Self> {
        let node = open_node(disk, store)?;
        let config = TierConfig {
            owner,
            segment_bytes,
            seal_interval: Self::INTERVAL,
            backup_interval: Self::INTERVAL,
            verify_interval,
        };
        let log = Arc::new(node.log);
        let mut worker = TierWorker::new(log.clone(), config).unwrap();
        worker.set_snapshot_height(Height(BLOCK_COUNT));
        Ok(Self {
            worker,
            log,
            results: node.results,
            now: Duration::ZERO,
            _writer: node.writer,
        })
    }

    pub fn run_rounds(&mut self, round_count: usize) -> TierReport {
        self.run_rounds_every(Self::INTERVAL, round_count)
    }

    pub fn run_rounds_every(&mut self, interval: Duration, round_count: usize) -> TierReport {
        for _ in 0..round_count {
            (self.worker).run_round(self.now, Some(&self.results), DiskSpace::default());
            self.now += interval;
        }
        self.worker.create_report(self.now)
    }
}

pub fn run_worker(disk: &MemoryDisk, store: &Arc<MemoryStore>) -> Result<TierReport> {
    Ok(Worker::start_with(
        disk,
        store,
        create_owner(None, "node"),
        (3_000, Worker::INTERVAL),
    )?
    .run_rounds(20))
}

pub fn restore_disk(disk: &MemoryDisk, store: &Arc<MemoryStore>) -> Result<RestoreSummary> {
    let (directory, sealed_log) = (disk.get_path("/data"), open_sealed_log(disk, store)?);
    restore_node(
        &directory,
        &sealed_log,
        inspect_store(&directory, &sealed_log)?,
    )
}

pub fn assert_evicts_blocks(disk: &MemoryDisk, store: &Arc<MemoryStore>, blocks: &[Block]) {
    let report = run_worker(disk, store).unwrap();
    // Evicting the last allowed block frees no further file.
    assert!(
        (BLOCK_COUNT - 2..BLOCK_COUNT).contains(&report.evicted_height.0),
        "{report:?}"
    );
    assert_eq!((report.failure, report.damage), (None, None));
    assert!(open_node(disk, store).unwrap().has_blocks(blocks));
}

#[test]
fn a_crash_at_any_write_of_tiering_loses_no_block_of_the_disk_or_of_an_archive() {
    let blocks = create_chain(0);
    for is_archived in [false, true] {
        let disk = create_disk(&blocks);
        cover_blocks(&disk, &blocks);
        if is_archived {
            archive_segments(&disk);
        }
        let run = |disk: &MemoryDisk| {
            let store = Arc::default();
            _ = run_worker(disk, &store);
            store
        };
        crash_at_every_write(&disk, run, |disk, store| {
            assert!(open_node(disk, store).unwrap().has_blocks(&blocks));
            assert_evicts_blocks(disk, store, &blocks);
            assert!(!disk.get_path(FIRST_SEGMENT).try_exists().unwrap());
            _ = disk.remove_tree("/mount");
            let backup_path = disk.get_path("/data/batches/archived.manifest");
            assert!(!backup_path.try_exists().unwrap());
            assert!(open_node(disk, store).unwrap().has_blocks(&blocks));
        });
    }
}

#[test]
fn the_store_replaces_a_lost_index_manifest_or_disk() {
    let (blocks, store) = (create_chain(0), Arc::default());
    let disk = create_disk(&blocks);
    cover_blocks(&disk, &blocks);
    assert_evicts_blocks(&disk, &store, &blocks);
    for name in [
        "batches/checkpoint",
        "batches/0000000000.index",
        "blocks/checkpoint",
        "manifest",
    ] {
        disk.remove_tree(format!("/data/{name}")).unwrap();
        assert_evicts_blocks(&disk, &store, &blocks);
    }
    let restore = |disk: &MemoryDisk| restore_disk(disk, &store);
    crash_at_every_write(&MemoryDisk::new(1), restore, |disk, _| {
        restore(disk).unwrap();
        assert!(open_node(disk, &store).unwrap().has_blocks(&blocks));
        for path in ["/data/snapshots/current", EVICTED_RUN] {
            assert!(disk.get_path(path).try_exists().unwrap(), "{path}");
        }
    });
}

#[test]
fn a_read_only_store_takes_a_damaged_record_from_the_object_store() {
    const SEGMENT: &str = "/data/results/segments/0000000000.segment";
    let (blocks, store) = (create_chain(0), Arc::default());
    let disk = create_disk(&blocks);
    run_worker(&disk, &store).unwrap();
    // Without a checkpoint, only the segments show which heights are stored.
    _ = disk.remove_tree("/data/results/checkpoint");
    let mut hidden_count = 0;
    for offset in (0..disk.list_written_ranges(SEGMENT)[0].end.min(400)).step_by(23) {
        let disk = disk.copy_disk(0);
        disk.corrupt_range(SEGMENT, offset..offset + 1);
        let Ok(results) = HeightStore::open_read_only(disk.get_path("/data/results")) else {
            continue;
        };
        hidden_count += usize::from(results.check_completeness(&[]).is_err());
        results.attach_sealed_log(Some(&open_sealed_log(&disk, &store).unwrap()));
        results.check_completeness(&[]).unwrap();
        for (header, _) in &blocks {
            let record = results.get_record(header.height).unwrap().unwrap();
            assert_eq!(record[..], header.get_hash().0);
        }
    }
    assert!(hidden_count > 0);
}

#[test]
fn a_store_with_another_chain_gets_no_write_and_causes_no_eviction() {
    let (stored_chain, own_chain) = (create_chain(0), create_chain(3));
    // The store ends below the node's chain, and then at the same height.
    for stored_count in [8, BLOCK_COUNT as usize] {
        let (disk, store) = (
            create_disk(&stored_chain[..2]),
            Arc::<MemoryStore>::default(),
        );
        run_worker(&disk, &store).unwrap();
        let old_disk = disk.copy_disk(1);
        Node::open(&disk)
            .unwrap()
            .store_blocks(&stored_chain[2..stored_count])
            .unwrap();
        run_worker(&disk, &store).unwrap();
        let objects = store.objects.lock().clone();

        Node::open(&old_disk)
            .unwrap()
            .store_blocks(&own_chain[2..])
            .unwrap();
        cover_blocks(&old_disk, &own_chain);
        // The second start begins with the store's checkpoint in the manifest.
        for _ in 0..2 {
            let report = run_worker(&old_disk, &store).unwrap();
            assert!(report.evicted_height <= 2, "{report:?}");
            assert!(report.failure.unwrap().contains("the chain has forked"));
        }
        assert!(*store.objects.lock() == objects);
        assert!(open_node(&old_disk, &store).unwrap().has_blocks(&own_chain));
    }
}

#[test]
fn a_store_that_corrupts_uploads_causes_no_eviction() {
    let blocks = create_chain(0);
    let disk = create_disk(&blocks);
    cover_blocks(&disk, &blocks);
    let store = Arc::new(MemoryStore {
        truncates_segments: true,
        ..MemoryStore::default()
    });
    let report = run_worker(&disk, &store).unwrap();
    assert!(
        report
            .failure
            .unwrap()
            .contains("differs from what was written")
    );
    assert!(Node::open(&disk).unwrap().has_blocks(&blocks));
}

#[test]
fn an_unordered_batch_outlives_the_eviction_of_its_segment() {
    let (blocks, disk, store) = (create_chain(0), MemoryDisk::new(0), Arc::default());
    let unordered = Batch::seal_transactions(&NETWORK.signers[1], 1, Digest::ZERO, Vec::new());
    let (mut writer, ..) =
        vatrena_storage::BatchStore::open(disk.get_path("/data/batches"), 2).unwrap();
    let location = writer.append_batch(&unordered).unwrap();
    for batch in blocks[..4].iter().flat_map(|(_, batches)| batches) {
        writer.append_batch(batch).unwrap();
    }
    drop(writer);
    Node::open(&disk).unwrap().store_blocks(&blocks).unwrap();
    cover_blocks(&disk, &blocks);
    assert_evicts_blocks(&disk, &store, &blocks);
    assert!(
        disk.get_path(FIRST_SEGMENT)
            .read_metadata()
            .unwrap()
            .size_bytes
            < 2 * u64::from(location.length)
    );
    disk.remove_tree("/data/batches/checkpoint").unwrap();
    let node = open_node(&disk, &store).unwrap();
    assert_eq!(
        Vec::from_iter(node.recovered.pending.iter().map(|batch| batch.1)),
        [location]
    );
}

/// Every write times out, and reaches the store only with [`Self::deliver_writes`].
#[derive(Debug, Default)]
struct DelayingClient {
    store: Arc<MemoryStore>,
    writes: Mutex<Vec<(String, Bytes, PutMode)>>,
}

impl DelayingClient {
    fn deliver_writes(&self) {
        for (name, contents, mode) in self.writes.lock().drain(..) {
            _ = self.store.put_object(&name, contents, mode);
        }
    }
}

impl ObjectClient for DelayingClient {
    fn get_location(&self) -> &str {
        self.store.get_location()
    }

    fn put_object(&self, name: &str, contents: Bytes, mode: PutMode) -> io::Result<()> {
        self.writes.lock().push((name.to_owned(), contents, mode));
        Err(ErrorKind::TimedOut.into())
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.store.read_object(name, range)
    }

    fn list_objects(&self, directory: &str) -> io::Result<Vec<String>> {
        self.store.list_objects(directory)
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.store.delete_object(name)
    }
}

#[test]
fn late_write_of_a_failed_initialization_keeps_the_identity() {
    let blocks = create_chain(0);
    let disk = create_disk(&blocks);
    cover_blocks(&disk, &blocks);
    let client = Arc::new(DelayingClient::default());
    let sealed_log = SealedLog::open(disk.get_path("/data"), client.clone(), Digest::ZERO).unwrap();
    initialize_store(&sealed_log).unwrap_err();
    drop(sealed_log);
    assert_evicts_blocks(&disk, &client.store, &blocks);
    client.deliver_writes();
    let node = open_node(&disk, &client.store).unwrap();
    assert!(node.has_blocks(&blocks));
}
