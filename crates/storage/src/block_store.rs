//! Finalized block headers and their commit certificates, by height.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use vatrena_types::{FinalizedBlock, Height, HeightSet, decode, encode};

use crate::disk::DiskPath;
use crate::error::{Result, StorageError};
use crate::height_store::HeightStore;
use crate::{DirectReader, LogGap, SegmentMonitor};

/// The highest blocks that stay decoded in memory: 6.4 s of blocks, 1.3 MB with 64 validators.
const CACHED_BLOCK_COUNT: usize = 256;

#[derive(Debug)]
struct Shared {
    store: HeightStore,
    recent_blocks: Mutex<BTreeMap<Height, FinalizedBlock>>,
    put_mutex: Mutex<()>,
    filled_height: Mutex<Height>,
    deferred_height: Mutex<Height>,
}

/// The blocks from height 1 on; the genesis block is not stored. Clones share one store.
///
/// It does not verify certificates: the caller stores only what it knows to be finalized.
#[derive(Clone, Debug)]
pub struct BlockStore(Arc<Shared>);

impl BlockStore {
    /// Opens or creates the store. A missing or damaged index is rebuilt from the segments.
    pub fn open(directory: impl Into<DiskPath>) -> Result<Self> {
        HeightStore::open(directory).map(Self::wrap_store)
    }

    pub fn open_with_segment_bytes(
        directory: impl Into<DiskPath>,
        segment_bytes: u32,
    ) -> Result<Self> {
        HeightStore::open_with_segment_bytes(directory, segment_bytes).map(Self::wrap_store)
    }

    /// Opens the store of a stopped node without modifying any file.
    pub fn open_read_only(directory: impl Into<DiskPath>) -> Result<Self> {
        HeightStore::open_read_only(directory).map(Self::wrap_store)
    }

    /// Stores `block` if its height is empty or corrupt, or if it adds a certificate, and returns
    /// whether it did. The block is readable at once, and durable after the next [`Self::sync_blocks`].
    ///
    /// Another header at a stored height is [`StorageError::ConflictingBlock`].
    pub fn put_block(&self, block: &FinalizedBlock) -> Result<bool> {
        let _guard = self.0.put_mutex.lock();
        let height = block.header.height;
        match self.get_block(height) {
            Ok(Some(stored)) if stored.header.get_hash() != block.header.get_hash() => {
                let (stored, offered) = (stored.header.get_hash(), block.header.get_hash());
                return Err(StorageError::ConflictingBlock {
                    height,
                    stored,
                    offered,
                });
            }
            Ok(Some(stored)) if stored.certificate.is_some() || block.certificate.is_none() => {
                return Ok(false);
            }
            Err(error) if !error.is_corruption() => return Err(error),
            _ => {}
        }
        self.0.store.put_record(height, &encode(block))?;
        let mut recent_blocks = self.0.recent_blocks.lock();
        recent_blocks.insert(height, block.clone());
        if recent_blocks.len() > CACHED_BLOCK_COUNT {
            recent_blocks.pop_first();
        }
        Ok(true)
    }

    /// Returns the block at `height`. A corrupt one is an error, and is listed by
    /// [`Self::get_corrupt_heights`] until it is stored again.
    pub fn get_block(&self, height: Height) -> Result<Option<FinalizedBlock>> {
        if let Some(block) = self.0.recent_blocks.lock().get(&height) {
            return Ok(Some(block.clone()));
        }
        let block = self
            .0
            .store
            .get_record(height)?
            .map(|bytes| decode(&bytes))
            .transpose();
        block.map_err(|error| {
            StorageError::new_corrupt(
                self.0.store.get_directory(),
                format!("height {height}: {error}"),
            )
        })
    }

    /// Returns the block at `height` as the disk has it. A damaged one is an error: it is written again
    /// at once if memory has it, and is otherwise listed by [`Self::get_corrupt_heights`].
    pub fn verify_block(
        &self,
        reader: &mut DirectReader,
        height: Height,
    ) -> Result<Option<FinalizedBlock>> {
        let store = &self.0.store;
        let bytes = store.read_direct(reader, height);
        if let Some(block) = bytes.and_then(|bytes| decode(&bytes).ok()) {
            return Ok(Some(block));
        }
        if let Err(error) = store.get_record(height) {
            self.rewrite_cached(height)?;
            return Err(error);
        }
        self.get_block(height)
    }

    /// [`Self::put_block`] would compare a peer's copy with the cached block, and not store it.
    fn rewrite_cached(&self, height: Height) -> Result<()> {
        let _guard = self.0.put_mutex.lock();
        let block = self.0.recent_blocks.lock().get(&height).cloned();
        block.map_or(Ok(()), |block| {
            self.0.store.put_record(height, &encode(&block))
        })
    }

    /// See [`HeightStore::is_corrupt`].
    pub fn is_corrupt(&self, height: Height) -> bool {
        self.0.store.is_corrupt(height)
    }

    /// See [`HeightStore::index_restored_records`].
    pub fn index_restored_records(&self) -> Result<()> {
        self.0.store.index_restored_records()
    }

    /// See [`HeightStore::read_set_aside_records`].
    pub fn read_set_aside_blocks(&self) -> Result<Vec<FinalizedBlock>> {
        let values = self.0.store.read_set_aside_records()?;
        Ok(values
            .iter()
            .filter_map(|value| decode(value).ok())
            .collect())
    }

    /// Defers the repair of the corrupt blocks up to `height`, except those passed to [`Self::request_repair`].
    pub fn defer_repairs(&self, height: Height) {
        *self.0.deferred_height.lock() = height;
    }

    /// Returns the corrupt heights that are to be fetched now.
    pub fn list_repair_heights(&self) -> BTreeSet<Height> {
        let (mut heights, deferred_height) =
            (self.get_corrupt_heights(), *self.0.deferred_height.lock());
        heights
            .retain(|&height| height > deferred_height || self.0.store.is_repair_required(height));
        heights
    }

    pub fn get_height_store(&self) -> &HeightStore {
        &self.0.store
    }

    pub fn create_monitor(&self) -> SegmentMonitor {
        self.0.store.create_monitor()
    }

    /// See [`HeightStore::find_segment`].
    pub fn find_segment(&self, height: Height) -> Result<Option<u32>> {
        self.0.store.find_segment(height)
    }

    /// See [`HeightStore::is_archive_unavailable`].
    pub fn is_archive_unavailable(&self, height: Height) -> bool {
        self.0.store.is_archive_unavailable(height)
    }

    /// See [`HeightStore::check_completeness`].
    pub fn check_completeness(&self, independent_heights: &[Height]) -> Result<()> {
        self.0.store.check_completeness(independent_heights)
    }

    /// See [`HeightStore::close_expired_files`].
    pub fn close_expired_files(&self) {
        self.0.store.close_expired_files();
    }

    /// See [`HeightStore::request_repair`].
    pub fn request_repair(&self, height: Height) {
        self.0.store.request_repair(height);
    }

    /// See [`HeightStore::find_damaged_entries`].
    pub fn find_damaged_entries(&self, height: Height) -> Option<RangeInclusive<Height>> {
        self.0.store.find_damaged_entries(height)
    }

    /// See [`HeightStore::restore_entries`].
    pub fn restore_entries(&self, first_height: Height) -> Result<()> {
        self.0.store.restore_entries(first_height)
    }

    /// See [`HeightStore::repair_checkpoint`].
    pub fn repair_checkpoint(&self) -> Result<bool> {
        self.0.store.repair_checkpoint()
    }

    /// Makes every block stored before this call durable. It blocks neither reads nor writes.
    pub fn sync_blocks(&self) -> Result<()> {
        self.0.store.sync_records()
    }

    /// See [`LogGap::get_base_height`].
    pub fn get_base_height(&self) -> Option<Height> {
        self.0.store.get_base_height()
    }

    /// Returns the height up to which the [`LogGap`] is filled, or 0 if the log has none.
    pub fn get_filled_height(&self) -> Height {
        *self.0.filled_height.lock()
    }

    pub(crate) fn set_gap(&self, gap: &LogGap) {
        self.0.store.set_base_height(gap.get_base_height());
        *self.0.filled_height.lock() =
            (gap.get_missing_heights()).map_or(Height(0), |heights| *heights.start() - 1);
    }

    /// See [`HeightStore::get_contiguous_height`].
    pub fn get_contiguous_height(&self) -> Height {
        self.0.store.get_contiguous_height()
    }

    /// Returns every stored height, including those whose records were found corrupt.
    pub fn get_heights(&self) -> HeightSet {
        self.0.store.get_heights()
    }

    /// Returns the heights at which a read found a corrupt record.
    pub fn get_corrupt_heights(&self) -> BTreeSet<Height> {
        self.0.store.get_corrupt_heights()
    }

    fn wrap_store(store: HeightStore) -> Self {
        Self(Arc::new(Shared {
            store,
            recent_blocks: Mutex::default(),
            put_mutex: Mutex::default(),
            filled_height: Mutex::default(),
            deferred_height: Mutex::default(),
        }))
    }
}
