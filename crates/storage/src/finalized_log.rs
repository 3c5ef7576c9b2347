//! Read access to the finalized log: block headers, and the batches that they order.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;
use vatrena_types::{
    Batch, BatchId, BlockHeader, Committee, FinalizedBlock, Height, LaneEntry, SignedBatchHeader,
    ValidatorIndex,
};

use crate::{
    BatchReader, BlockStore, DiskBudget, Location, LogCursor, LogGap, RecordKey, SealedLog,
    StorageError, batch_cache::BatchCache,
};

const CACHED_HEADER_COUNT: u64 = 64;
const MAX_PENDING_REPAIRS: usize = 4_096;

/// A lane and a height in it.
pub type LanePosition = (ValidatorIndex, u64);

/// Decides how much of the free disk space the repair of a batch may take.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum RepairPriority {
    /// A client or the scan has read the batch. See also [`FinalizedLog::read_batch_for_rebuild`].
    #[default]
    Optional,
    /// See [`FinalizedLog::read_batch_for_index`].
    Index,
    /// See [`FinalizedLog::read_required_batch`].
    Required,
}

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// The batch is not assembled yet, or it was corrupt and is being fetched again. Retry later.
    #[error("the batch at height {height} of lane {lane} is not available yet")]
    Unavailable { lane: ValidatorIndex, height: u64 },
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// The log of one node. Reads of recent data come from memory; the others block on the disk.
pub struct FinalizedLog {
    blocks: BlockStore,
    batches: BatchReader,
    disk_budget: DiskBudget,
    cache: Mutex<BatchCache>,
    /// The most recently assembled blocks, in ascending height.
    recent_headers: Mutex<VecDeque<BlockHeader>>,
    corrupt_batches: Mutex<BTreeMap<LanePosition, RepairPriority>>,
    failed_reads: Mutex<BTreeSet<LanePosition>>,
    assembled_height: Mutex<Height>,
    assembled_condition: Condvar,
    assembled_watch: watch::Sender<Height>,
}

impl FinalizedLog {
    pub fn new(
        blocks: BlockStore,
        batches: BatchReader,
        assembled_height: Height,
        cache_bytes: usize,
    ) -> Self {
        blocks.set_gap(&batches.get_gap());
        let data_directory = batches.get_manifest().get_data_directory().to_path_buf();
        Self {
            disk_budget: DiskBudget::new(data_directory, None, None),
            blocks,
            batches,
            cache: Mutex::new(BatchCache::new(cache_bytes)),
            recent_headers: Mutex::default(),
            corrupt_batches: Mutex::default(),
            failed_reads: Mutex::default(),
            assembled_height: Mutex::new(assembled_height),
            assembled_condition: Condvar::new(),
            assembled_watch: watch::Sender::new(assembled_height),
        }
    }

    /// Replaces the default budget, which is the whole volume.
    pub fn with_disk_budget(self, disk_budget: DiskBudget) -> Self {
        Self {
            disk_budget,
            ..self
        }
    }

    /// Makes the reads of headers and batches fall back on `sealed_log`.
    pub fn attach_sealed_log(&self, sealed_log: Option<&Arc<SealedLog>>) {
        self.blocks.get_height_store().attach_sealed_log(sealed_log);
        self.batches.attach_sealed_log(sealed_log);
    }

    pub fn get_sealed_log(&self) -> Option<&Arc<SealedLog>> {
        self.batches.get_files().0.sealed_log.get()
    }

    /// Returns whether the object store replaces a lost local copy of the record.
    pub fn is_sealed(&self, key: RecordKey) -> bool {
        self.get_sealed_log()
            .is_some_and(|log| log.contains_record(key))
    }

    /// Returns whether only the object store need have the record.
    pub fn is_evicted(&self, key: RecordKey) -> bool {
        self.batches.get_files().0.is_evicted(key)
    }

    /// Returns the last block that only the object store need have.
    pub fn get_evicted_cursor(&self) -> LogCursor {
        self.batches.get_files().0.get_evicted_cursor()
    }

    pub fn get_disk_budget(&self) -> &DiskBudget {
        &self.disk_budget
    }

    pub fn get_block_store(&self) -> &BlockStore {
        &self.blocks
    }

    pub fn get_gap(&self) -> LogGap {
        self.batches.get_gap()
    }

    /// Replaces the gap durably. Everything that it no longer covers must be durable.
    pub fn store_gap(&self, gap: LogGap) -> Result<(), StorageError> {
        self.batches.store_gap(gap)?;
        self.blocks.set_gap(&self.get_gap());
        Ok(())
    }

    /// Returns the heights below a transferred snapshot that the node has yet to fetch.
    pub fn get_missing_heights(&self) -> Option<RangeInclusive<Height>> {
        self.get_gap().get_missing_heights()
    }

    /// Returns the finalized block at `height`, or `None` while it is missing or being repaired.
    /// After a crash, that can be the case even below the assembled height.
    pub fn get_block(&self, height: Height) -> Result<Option<FinalizedBlock>, StorageError> {
        match self.blocks.get_block(height) {
            Err(error) if error.is_corruption() => Ok(None),
            result => result,
        }
    }

    /// Like [`Self::get_block`], for a block without which the node cannot proceed. If its archive is
    /// unavailable, it is fetched from peers.
    pub fn get_required_block(
        &self,
        height: Height,
    ) -> Result<Option<FinalizedBlock>, StorageError> {
        let block = self.get_block(height)?;
        if block.is_none() {
            self.blocks.request_repair(height);
        }
        Ok(block)
    }

    /// Like [`Self::get_block`], but it also finds a block that was assembled before it was stored.
    pub fn get_header(&self, height: Height) -> Result<Option<BlockHeader>, StorageError> {
        let cached = self
            .recent_headers
            .lock()
            .iter()
            .rfind(|header| header.height == height)
            .cloned();
        match cached {
            Some(header) => Ok(Some(header)),
            None => Ok(self.get_block(height)?.map(|block| block.header)),
        }
    }

    /// Returns the height up to which the body of every block is stored, except for
    /// [`Self::get_missing_heights`].
    pub fn get_assembled_height(&self) -> Height {
        *self.assembled_height.lock()
    }

    /// Blocks until the assembled height reaches `height` or `timeout` passes, and returns it.
    pub fn wait_for_height(&self, height: Height, timeout: Duration) -> Height {
        let mut assembled_height = self.assembled_height.lock();
        self.assembled_condition.wait_while_for(
            &mut assembled_height,
            |assembled| *assembled < height,
            timeout,
        );
        *assembled_height
    }

    pub fn subscribe_height(&self) -> watch::Receiver<Height> {
        self.assembled_watch.subscribe()
    }

    /// Returns the batch that the log orders at `height` of `lane`.
    pub fn read_batch(&self, lane: ValidatorIndex, height: u64) -> Result<Arc<Batch>, LogError> {
        if let Some(batch) = self.cache.lock().get_ordered((lane, height)) {
            return Ok(batch);
        }
        match Batch::decode(self.read_stored_bytes(lane, height)?) {
            Ok(batch) if (batch.get_id().lane, batch.get_id().height) == (lane, height) => {
                Ok(Arc::new(batch))
            }
            _ => Err(self.request_repair(lane, height)),
        }
    }

    /// Like [`Self::read_batch`], for a batch without which the node cannot proceed. If its archive is
    /// unavailable, it is fetched from peers. A client's read never causes that, since it could fill the disk.
    pub fn read_required_batch(
        &self,
        lane: ValidatorIndex,
        height: u64,
    ) -> Result<Arc<Batch>, LogError> {
        let result = match self.read_batch(lane, height) {
            Err(LogError::Storage(error)) if error.is_archive_unavailable() => {
                Err(self.request_repair(lane, height))
            }
            result => result,
        };
        result.inspect_err(|_| self.raise_priority((lane, height), RepairPriority::Required))
    }

    /// Like [`Self::read_required_batch`], but a batch of an unavailable archive is fetched only into spare
    /// disk space. A rebuild reads the whole log, which may exceed the disk.
    pub fn read_batch_for_rebuild(
        &self,
        lane: ValidatorIndex,
        height: u64,
    ) -> Result<Arc<Batch>, LogError> {
        self.request_if_unreadable((lane, height), self.read_batch(lane, height))
    }

    /// Like [`Self::read_batch_for_rebuild`], without parsing the batch. Only sealing it frees disk space.
    pub(crate) fn read_bytes_for_sealing(
        &self,
        lane: ValidatorIndex,
        height: u64,
    ) -> Result<Bytes, LogError> {
        self.request_if_unreadable((lane, height), self.read_batch_bytes(lane, height))
    }

    fn request_if_unreadable<T>(
        &self,
        (lane, height): LanePosition,
        result: Result<T, LogError>,
    ) -> Result<T, LogError> {
        match result {
            Err(LogError::Storage(error)) if error.is_archive_unavailable() => {
                Err(self.request_repair(lane, height))
            }
            result => result
                .inspect_err(|_| self.raise_priority((lane, height), RepairPriority::Required)),
        }
    }

    /// Like [`Self::read_batch`], for an index that can wait for an unavailable archive. A corrupt batch is
    /// fetched from peers even without spare disk space.
    pub fn read_batch_for_index(
        &self,
        lane: ValidatorIndex,
        height: u64,
    ) -> Result<Arc<Batch>, LogError> {
        (self.read_batch(lane, height))
            .inspect_err(|_| self.raise_priority((lane, height), RepairPriority::Index))
    }

    /// Has no effect unless a repair of the batch is pending.
    fn raise_priority(&self, position: LanePosition, priority: RepairPriority) {
        if let Some(pending) = self.corrupt_batches.lock().get_mut(&position) {
            *pending = priority.max(*pending);
        }
    }

    /// Returns the encoding of [`FinalizedLog::read_batch`], without parsing or hashing it.
    pub fn read_batch_bytes(&self, lane: ValidatorIndex, height: u64) -> Result<Bytes, LogError> {
        let cached = self.cache.lock().get_ordered((lane, height));
        cached.map_or_else(
            || self.read_stored_bytes(lane, height),
            |batch| Ok(batch.get_bytes().clone()),
        )
    }

    fn read_stored_bytes(&self, lane: ValidatorIndex, height: u64) -> Result<Bytes, LogError> {
        match self.batches.read_ordered(lane, height) {
            Ok(bytes) => bytes.ok_or(LogError::Unavailable { lane, height }),
            Err(error) if error.is_corruption() => {
                let mut failed_reads = self.failed_reads.lock();
                if failed_reads.len() < MAX_PENDING_REPAIRS {
                    failed_reads.insert((lane, height));
                }
                drop(failed_reads);
                Err(self.request_repair(lane, height))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Has the batch fetched from peers if its stored copy is unreadable.
    pub fn request_repair(&self, lane: ValidatorIndex, height: u64) -> LogError {
        let mut corrupt_batches = self.corrupt_batches.lock();
        if corrupt_batches.len() < MAX_PENDING_REPAIRS {
            corrupt_batches.entry((lane, height)).or_default();
        }
        LogError::Unavailable { lane, height }
    }

    /// Returns the ordered batches that reads found corrupt since the last call, each with the highest
    /// priority among its readers.
    pub fn take_corrupt_batches(&self) -> BTreeMap<LanePosition, RepairPriority> {
        std::mem::take(&mut self.corrupt_batches.lock())
    }

    /// Returns the batches whose stored copies reads found corrupt since the last call. The scan tracks
    /// their repair, whereas [`Self::take_corrupt_batches`] is for the thread that fetches them.
    pub fn take_failed_reads(&self) -> BTreeSet<LanePosition> {
        std::mem::take(&mut self.failed_reads.lock())
    }

    /// Returns the height and the lane entry of the block that orders the batch, or `None` if the batch
    /// is not assembled or a header that the search needs is itself unreadable.
    pub fn find_ordering_block(
        &self,
        (lane, lane_height): LanePosition,
    ) -> Option<(Height, LaneEntry)> {
        let (mut low, mut high) = (Height(1), self.get_assembled_height());
        // The headers that a backfill has not reached are absent, and so are their batches.
        if let LogGap::Open { base, .. } = self.get_gap() {
            if base.lane_heights.get(usize::from(lane)) >= Some(&lane_height) {
                let heights = self.get_block_store().get_heights();
                high = base.height.min(heights.get_contiguous_height());
            } else {
                low = base.height + 1;
            }
        }
        let (evicted, key) = (
            self.get_evicted_cursor(),
            RecordKey::Batch((lane, lane_height)),
        );
        if !evicted.covers_record(key) {
            low = low.max(evicted.height + 1);
        } else if let Some(heights) = self.get_sealed_log().and_then(|log| log.find_heights(key)) {
            (low, high) = heights.into_inner();
        }
        while low <= high {
            let middle = low + (high - low) / 2;
            let entry = self
                .get_required_block(middle)
                .ok()??
                .header
                .get_lane_entry(lane);
            if entry.get_heights().contains(&lane_height) {
                return Some((middle, entry));
            } else if entry.height < lane_height {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        None
    }

    pub fn get_batch_reader(&self) -> &BatchReader {
        &self.batches
    }

    /// Returns the encoding of a stored batch that may not be ordered.
    pub fn read_unordered_bytes(&self, id: BatchId, location: Location) -> Result<Bytes, LogError> {
        let cached = self.cache.lock().get_batch((id.lane, id.height));
        match cached.filter(|batch| batch.get_id() == id) {
            Some(batch) => Ok(batch.get_bytes().clone()),
            None => Ok(self.batches.read_batch(location)?),
        }
    }

    /// Adds the new lanes of `committee`, and evicts the cached batches that need another key than in `previous`:
    /// their owner may sign the same content again.
    pub fn enter_epoch(&self, previous: &Committee, committee: &Committee) {
        self.batches.set_lane_count(committee.get_size());
        self.cache.lock().retain_batches(|(lane, height)| {
            committee
                .find_key_replacement(previous, lane)
                .is_none_or(|last_height| height <= last_height)
        });
    }

    /// Returns whether [`Self::read_batch`] would find the batch in memory.
    pub fn is_cached(&self, position: LanePosition) -> bool {
        self.cache.lock().get_ordered(position).is_some()
    }

    /// Tells the cache that execution has read every batch up to `header`.
    pub fn release_executed(&self, header: &BlockHeader, now: Instant) {
        let lane_heights = header.lanes.iter().map(|entry| entry.height).collect();
        let _evicted = self.cache.lock().release_executed(lane_heights, now);
    }

    pub fn cache_batch(&self, batch: Arc<Batch>, now: Instant) {
        // The evicted batches are freed after the lock is released.
        let _evicted = self.cache.lock().insert_batch(batch, now);
    }

    /// Indexes the synced batches of the next block, and makes the block visible to readers. It performs
    /// no IO. The block store need not have the header yet.
    pub fn publish_block(&self, header: &BlockHeader, batches: &[(SignedBatchHeader, Location)]) {
        for (SignedBatchHeader { header, .. }, location) in batches {
            self.batches
                .mark_ordered(header.lane, header.height, *location);
        }
        let mut cache = self.cache.lock();
        batches
            .iter()
            .for_each(|(signed, _)| cache.mark_ordered(signed));
        drop(cache);
        let mut headers = self.recent_headers.lock();
        headers.pop_front_if(|oldest| oldest.height + CACHED_HEADER_COUNT <= header.height);
        headers.push_back(header.clone());
        drop(headers);
        *self.assembled_height.lock() = header.height;
        self.assembled_condition.notify_all();
        self.assembled_watch.send_replace(header.height);
    }
}
