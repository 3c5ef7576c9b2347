//! Reads of the sealed segments, through a bounded cache in memory.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use bytes::Bytes;
use crc_fast::crc32_iscsi;
use hashlink::LruCache;
use parking_lot::{Mutex, RwLock};
use vatrena_types::{Digest, FinalizedBlock, Height, ResultCertificate, decode};

use super::catalog::{
    CATALOG_DIRECTORY, CatalogStore, Entry, SegmentName, SegmentRef, Target, truncate_entries,
};
use super::deferral::is_read_deferred;
use super::evicted_run::RunCache;
use super::failed_reads::{FailedReads, ReadKey};
use super::remote_store::{ObjectClient, RemoteStore};
use super::sealed_segment::{SIZE_BYTES, SegmentIndex, verify_segment};
use crate::disk::DiskPath;
use crate::result_store::decode_result_record;
use crate::{LogCursor, Manifest, RecordKey, Result};

/// The unit of reads from a segment, and of the cache.
const CHUNK_BYTES: u64 = 256 << 10;
const CACHED_CHUNK_COUNT: usize = 256;
/// A read fetches as many chunks as are cached before it, up to this many.
const MAX_READ_AHEAD_COUNT: usize = 32;
const CACHED_INDEX_COUNT: usize = 16;
const CACHED_CATALOG_COUNT: usize = 128;

#[derive(Debug)]
struct Cache {
    chunks: LruCache<(Digest, u64), Bytes>,
    indexes: LruCache<Digest, Arc<SegmentIndex>>,
    catalogs: LruCache<Digest, Arc<Vec<Entry>>>,
    failed_reads: FailedReads,
}

impl Default for Cache {
    fn default() -> Self {
        Self {
            chunks: LruCache::new(CACHED_CHUNK_COUNT),
            indexes: LruCache::new(CACHED_INDEX_COUNT),
            catalogs: LruCache::new(CACHED_CATALOG_COUNT),
            failed_reads: FailedReads::default(),
        }
    }
}

/// The deepest entry of the tree that is known to cover a record.
pub(super) struct Leaf {
    pub heights: RangeInclusive<Height>,
    /// An error if the entry is a catalog that cannot be read.
    pub segment: Result<SegmentRef>,
    catalog_digests: Vec<Digest>,
}

/// The part of a node's log that its object store has. The staging logs fall back on it, once it is attached to them.
#[derive(Debug)]
pub struct SealedLog {
    pub(super) store: RemoteStore,
    root: RwLock<Arc<Vec<Entry>>>,
    cache: Mutex<Cache>,
    pub(super) run_cache: RunCache,
    /// The first height of the lowest entry in which a read has failed.
    failed_height: Mutex<Option<Height>>,
    /// Set while the store is known to have another owner or another chain.
    pub(super) is_foreign: AtomicBool,
    /// See [`Self::get_repair_window`].
    pub(super) repair_window: Mutex<Option<Range<Height>>>,
}

impl SealedLog {
    /// Reads only the manifest. The store counts as unavailable until [`Self::check_store`] succeeds.
    pub fn open(
        data_directory: impl Into<DiskPath>,
        client: Arc<dyn ObjectClient>,
        chain_id: Digest,
    ) -> Result<Arc<Self>> {
        let state = Manifest::open(data_directory)?.get_state().tier.clone();
        Ok(Arc::new(Self {
            store: RemoteStore::new(client, chain_id, state.store_id),
            root: RwLock::new(Arc::new(state.contents.root)),
            cache: Mutex::default(),
            run_cache: RunCache::default(),
            failed_height: Mutex::default(),
            is_foreign: AtomicBool::new(false),
            repair_window: Mutex::default(),
        }))
    }

    /// Fails unless the store answers, and is this node's.
    pub fn check_store(&self) -> Result<()> {
        self.store.check_identity().map(drop)
    }

    /// Returns whether the last check of the store, or a read since then, has found it unavailable.
    pub fn is_store_unavailable(&self) -> bool {
        self.store.get_failure().is_some()
    }

    /// While segments are being written again, returns the blocks that this needs next, and for which the disk has space.
    pub fn get_repair_window(&self) -> Option<Range<Height>> {
        self.repair_window.lock().clone()
    }

    /// Returns the height of the last sealed block.
    pub fn get_sealed_height(&self) -> Height {
        let root = self.root.read();
        root.last().map_or(Height(0), |entry| entry.last.height)
    }

    pub fn contains_record(&self, key: RecordKey) -> bool {
        self.root
            .read()
            .last()
            .is_some_and(|entry| entry.last.covers_record(key))
    }

    /// Returns the payload of a batch, or the value of a header or of results.
    pub fn read_record(&self, key: RecordKey) -> Result<Bytes> {
        let leaf = self.find_leaf(key).ok_or_else(|| {
            self.store
                .create_unavailable(format!("it does not have {key:?}"))
        })?;
        let was_available = self.store.get_failure().is_none();
        let result = leaf
            .segment
            .and_then(|segment| self.read_from_segment(&segment, key));
        if result.is_err() && was_available && !is_read_deferred() {
            let mut failed_height = self.failed_height.lock();
            *failed_height = Some(
                failed_height
                    .unwrap_or(Height::MAX)
                    .min(*leaf.heights.start()),
            );
        }
        result
    }

    pub fn read_block(&self, height: Height) -> Result<FinalizedBlock> {
        self.decode_block(height, &self.read_record(RecordKey::Header(height))?)
    }

    pub(super) fn read_block_of(
        &self,
        segment: &SegmentRef,
        height: Height,
    ) -> Result<FinalizedBlock> {
        self.decode_block(
            height,
            &self.read_from_segment(segment, RecordKey::Header(height))?,
        )
    }

    fn decode_block(&self, height: Height, bytes: &[u8]) -> Result<FinalizedBlock> {
        decode(bytes).map_err(|error| {
            self.store
                .create_corrupt("log", &format!("block {height}: {error}"))
        })
    }

    /// Returns `None` if the record is of an unknown format.
    pub fn read_result_certificate(
        &self,
        height: Height,
    ) -> Result<Option<Arc<ResultCertificate>>> {
        let bytes = self.read_record(RecordKey::Results(height))?;
        let record = decode_result_record("log".as_ref(), height, &bytes);
        Ok(record.ok().map(|record| record.certificates.results))
    }

    /// Reads from the first index of a segment what its name does not state.
    pub(super) fn read_segment_ref(&self, name: &SegmentName) -> Result<SegmentRef> {
        let object_name = name.format_name();
        let create_error = || {
            self.store
                .create_corrupt(&object_name, "its first index is damaged")
        };
        let size = self
            .store
            .read_object(&object_name, Some(0..SIZE_BYTES as u64))?;
        let index_bytes = u32::from_le_bytes(*size.first_chunk().ok_or_else(create_error)?)
            .saturating_add(2 * SIZE_BYTES as u32);
        let bytes = self
            .store
            .read_object(&object_name, Some(0..index_bytes.into()))?;
        let index = SegmentIndex::decode(&bytes, name.index_digest).ok_or_else(create_error)?;
        Ok(SegmentRef {
            first_height: name.first_height,
            last_height: name.last_height,
            size_bytes: index.get_end_offset() + u64::from(index_bytes),
            index_bytes,
            index_digest: name.index_digest,
        })
    }

    /// Makes the blocks after `end` absent for the readers of this instance.
    pub fn hide_blocks_after(&self, end: &LogCursor) {
        truncate_entries(Arc::make_mut(&mut self.root.write()), end);
    }

    /// Returns heights that include the block of the record, if that is sealed.
    pub(crate) fn find_heights(&self, key: RecordKey) -> Option<RangeInclusive<Height>> {
        self.find_leaf(key).map(|leaf| leaf.heights)
    }

    pub(super) fn set_root(&self, root: Vec<Entry>) {
        *self.root.write() = Arc::new(root);
    }

    pub(super) fn take_failed_height(&self) -> Option<Height> {
        self.failed_height.lock().take()
    }

    pub(super) fn clear_cache(&self) {
        let _previous = std::mem::take(&mut *self.cache.lock());
    }

    pub(super) fn find_leaf(&self, key: RecordKey) -> Option<Leaf> {
        let mut entries = self.root.read().clone();
        let (mut first_height, mut last_height) = (Height(1), Height::MAX);
        let mut catalog_digests = Vec::new();
        let segment = loop {
            let index = entries.partition_point(|entry| !entry.last.covers_record(key));
            let entry = entries.get(index)?;
            last_height = last_height.min(entry.last.height);
            if let Some(previous) = entries[..index].last() {
                first_height = first_height.max(previous.last.height + 1);
            }
            match entry.target {
                Target::Segment(segment) => break Ok(segment),
                Target::Catalog { digest, .. } => {
                    catalog_digests.push(digest);
                    match self.load_catalog(digest) {
                        Ok(children) => entries = children,
                        Err(error) => break Err(error),
                    }
                }
            }
        };
        Some(Leaf {
            heights: first_height..=last_height,
            segment,
            catalog_digests,
        })
    }

    /// Reads the whole segment of `leaf`, and restores a damaged copy of each catalog above it.
    pub(super) fn verify_leaf(&self, leaf: &Leaf) -> Result<()> {
        for &digest in &leaf.catalog_digests {
            if self.store.repair_duplicated(CATALOG_DIRECTORY, digest)? {
                tracing::warn!(%digest, "wrote a damaged copy of a catalog again");
            }
        }
        let segment = leaf.segment.clone()?;
        let name = segment.get_name();
        let contents = self
            .store
            .read_replaceable(&name, || self.store.read_object(&name, None))?;
        match verify_segment(&segment, &contents) {
            true => Ok(()),
            false => Err(self
                .store
                .create_corrupt(&name, "a record or an index fails its checksum")),
        }
    }

    fn read_from_segment(&self, segment: &SegmentRef, key: RecordKey) -> Result<Bytes> {
        let create_error = |reason| {
            self.store
                .create_corrupt(&segment.get_name(), &format!("{key:?} {reason}"))
        };
        let (range, checksum) = self
            .load_index(segment)?
            .get_record(key)
            .ok_or_else(|| create_error("is absent"))?;
        let mut payload = Vec::with_capacity((range.end - range.start) as usize);
        let chunk_indexes = range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES);
        for index in chunk_indexes.clone() {
            let chunk = self.load_chunk(segment, index..chunk_indexes.end)?;
            let [start, end] = [range.start, range.end].map(|offset| {
                chunk
                    .len()
                    .min(offset.saturating_sub(index * CHUNK_BYTES) as usize)
            });
            payload.extend_from_slice(&chunk[start..end]);
        }
        match payload.len() as u64 == range.end - range.start && crc32_iscsi(&payload) == checksum {
            true => Ok(payload.into()),
            false => Err(create_error("fails its checksum")),
        }
    }

    /// Returns the first chunk of `indexes`. If that is not cached, it fetches the others too.
    fn load_chunk(&self, segment: &SegmentRef, indexes: Range<u64>) -> Result<Bytes> {
        let (digest, mut cache) = (segment.index_digest, self.cache.lock());
        if let Some(chunk) = cache.chunks.get(&(digest, indexes.start)) {
            return Ok(chunk.clone());
        }
        let earlier_indexes = (0..indexes.start).rev().take(MAX_READ_AHEAD_COUNT);
        let cached_count = earlier_indexes
            .take_while(|&index| cache.chunks.contains_key(&(digest, index)))
            .count();
        drop(cache);
        let end_index = indexes.end.max(indexes.start + cached_count as u64);
        let range = indexes.start * CHUNK_BYTES..segment.size_bytes.min(end_index * CHUNK_BYTES);
        let read_chunks = || self.store.read_object(&segment.get_name(), Some(range));
        // If the whole object is unreadable, the backoff of its index then covers all its chunks.
        let bytes =
            self.read_with_backoff((digest, Some(indexes.start)), read_chunks, |cache| {
                cache.indexes.remove(&digest);
            })?;
        // A slice would keep the whole response in memory.
        let chunks = Vec::from_iter(
            bytes
                .chunks(CHUNK_BYTES as usize)
                .map(Bytes::copy_from_slice),
        );
        let mut cache = self.cache.lock();
        for (index, chunk) in (indexes.start..).zip(&chunks) {
            cache.chunks.insert((digest, index), chunk.clone());
        }
        Ok(chunks.first().cloned().unwrap_or_default())
    }

    fn load_index(&self, segment: &SegmentRef) -> Result<Arc<SegmentIndex>> {
        self.load_object(
            |cache| &mut cache.indexes,
            segment.index_digest,
            || {
                let name = segment.get_name();
                for range in segment.list_index_ranges() {
                    let bytes = self.store.read_object(&name, Some(range))?;
                    if let Some(index) = SegmentIndex::decode(&bytes, segment.index_digest) {
                        return Ok(index);
                    }
                }
                Err(self.store.create_corrupt(&name, "both indexes are damaged"))
            },
        )
    }

    fn load_catalog(&self, digest: Digest) -> Result<Arc<Vec<Entry>>> {
        self.load_object(
            |cache| &mut cache.catalogs,
            digest,
            || self.store.read_duplicated(CATALOG_DIRECTORY, digest),
        )
    }

    fn load_object<T>(
        &self,
        select_cache: impl Fn(&mut Cache) -> &mut LruCache<Digest, Arc<T>>,
        digest: Digest,
        read_object: impl FnOnce() -> Result<T>,
    ) -> Result<Arc<T>> {
        if let Some(value) = select_cache(&mut self.cache.lock()).get(&digest) {
            return Ok(value.clone());
        }
        let value = Arc::new(self.read_with_backoff((digest, None), read_object, |_| {})?);
        select_cache(&mut self.cache.lock()).insert(digest, value.clone());
        Ok(value)
    }

    /// Calls `read_object` unless `key` has failed recently, and then `handle_failure` if the object is at fault.
    fn read_with_backoff<T>(
        &self,
        key: ReadKey,
        read_object: impl FnOnce() -> Result<T>,
        handle_failure: impl FnOnce(&mut Cache),
    ) -> Result<T> {
        (self.cache.lock().failed_reads).check_attempt(key, Instant::now())?;
        let result = read_object();
        // The worker has a backoff for the whole store.
        if !is_read_deferred() && !self.is_store_unavailable() {
            let mut cache = self.cache.lock();
            (cache.failed_reads).record_attempt(key, Instant::now(), result.as_ref().err());
            if result.is_err() {
                handle_failure(&mut cache);
            }
        }
        result
    }
}

impl CatalogStore for SealedLog {
    fn read_catalog(&self, digest: Digest) -> Result<Vec<Entry>> {
        Ok(self.load_catalog(digest)?.to_vec())
    }

    fn write_catalog(&self, entries: &[Entry]) -> Result<Digest> {
        self.store.upload_duplicated(CATALOG_DIRECTORY, &entries)
    }
}
