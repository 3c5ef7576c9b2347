//! The outcomes and certificates of executed blocks.

use std::{collections::VecDeque, ops::RangeInclusive, path::Path, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::watch;
use vatrena_ledger::{BatchResults, Certificates, ResultRecord, SettledBlock};
use vatrena_types::{Height, decode, encode};

use crate::disk::DiskPath;
use crate::files::remove_durably;
use crate::{HeightStore, Result, StorageError, read_checksummed, write_checksummed};

/// The first byte of a record.
const FORMAT_VERSION: u8 = 1;

/// Has the height of [`ResultStore::require_record`].
const REQUIRED_RECORD_FILE: &str = "required-record";
const REQUIRED_RECORD_VERSION: u32 = 1;

/// Complete blocks stay in memory up to both of these bounds. Only resolutions reach the second one. It covers the
/// timeout of instant payments, since the receipt of each resolution needs the block of its `Reserve`.
const MAX_RECENT_BLOCKS: usize = 512;
const MAX_RECENT_BYTES: usize = 192 << 20;
/// The same for the blocks that [`ResultStore::get_shared_block`] has read from the disk.
const MAX_LOADED_BLOCKS: usize = 256;
const MAX_LOADED_BYTES: usize = 64 << 20;

/// Reads the record at `height` of a result store's `store`.
pub fn read_result_record(store: &HeightStore, height: Height) -> Result<Option<ResultRecord>> {
    let bytes = store.get_record(height)?;
    (bytes.map(|bytes| decode_result_record(store.get_directory(), height, &bytes))).transpose()
}

/// `path` is only for the errors.
pub(crate) fn decode_result_record(
    path: &Path,
    height: Height,
    bytes: &[u8],
) -> Result<ResultRecord> {
    let Some(encoding) = bytes.strip_prefix(&[FORMAT_VERSION]) else {
        return Err(StorageError::UnsupportedVersion {
            path: path.to_owned(),
            found: bytes.first().copied().unwrap_or(0).into(),
            expected: FORMAT_VERSION.into(),
        });
    };
    decode(encoding)
        .map_err(|error| StorageError::new_corrupt(path, format!("height {height}: {error}")))
}

#[derive(Default)]
struct RecentBlocks {
    /// Consecutive heights, with the memory of each.
    blocks: VecDeque<(Arc<SettledBlock>, usize)>,
    size_bytes: usize,
    /// The records up to this height have been written. Every later certified block is in `blocks`.
    complete_height: Height,
}

/// The certified blocks: the recent ones in memory, and the complete ones on disk.
pub struct ResultStore {
    store: HeightStore,
    required_record_path: DiskPath,
    recent: Mutex<RecentBlocks>,
    /// In the order of their reads, with the memory of each.
    loaded_blocks: Mutex<VecDeque<(Arc<SettledBlock>, usize)>>,
    certified_height: watch::Sender<Height>,
}

impl ResultStore {
    pub fn open(directory: impl Into<DiskPath>) -> Result<Self> {
        Self::open_with_segment_bytes(directory, crate::DEFAULT_SEGMENT_BYTES)
    }

    pub fn open_with_segment_bytes(
        directory: impl Into<DiskPath>,
        segment_bytes: u32,
    ) -> Result<Self> {
        let directory = directory.into();
        Ok(Self {
            required_record_path: directory.join(REQUIRED_RECORD_FILE),
            store: HeightStore::open_with_segment_bytes(directory, segment_bytes)?,
            recent: Mutex::default(),
            loaded_blocks: Mutex::default(),
            certified_height: watch::Sender::new(Height(0)),
        })
    }

    pub fn get_height_store(&self) -> &HeightStore {
        &self.store
    }

    /// Makes the next starts resume below the corrupt record at `height`, until it is stored again.
    pub fn require_record(&self, height: Height) -> Result<()> {
        write_checksummed(&self.required_record_path, REQUIRED_RECORD_VERSION, &height)
    }

    /// The file is derived data: after a failed read, the node detects the halt again.
    fn find_required_record(&self) -> Option<Height> {
        let path = &self.required_record_path;
        let height = read_checksummed(path, REQUIRED_RECORD_VERSION).ok()??;
        if self.store.is_corrupt(height) {
            return Some(height);
        }
        _ = remove_durably(path);
        None
    }

    /// Returns the highest block after which execution may resume. It computes the later records again.
    pub fn get_resumable_height(&self) -> Height {
        let stored_height = self.get_stored_height();
        (self.find_required_record()).map_or(stored_height, |height| stored_height.min(height - 1))
    }

    /// Returns the heights up to `snapshot_height` whose records the opening has skipped as damaged, and the required
    /// one. They were synced before the snapshot, and execution resumes from it only if they are stored again.
    pub fn list_skipped_heights(&self, snapshot_height: Height) -> Vec<RangeInclusive<Height>> {
        let required_height =
            (self.find_required_record()).filter(|&height| height <= snapshot_height);
        let mut ranges = Vec::from_iter(required_height.map(|height| height..=height));
        if self.store.has_skipped_damage() {
            let (heights, stored_height) = (self.store.get_heights(), self.get_stored_height());
            let gaps = heights.iter_gaps(snapshot_height.min(heights.get_highest_height()));
            ranges.extend(gaps.filter(|gap| *gap.start() > stored_height));
        }
        ranges
    }

    /// Declares the blocks up to the snapshot at `height` certified.
    pub fn resume_after(&self, height: Height) {
        self.recent.lock().complete_height = height;
        self.certified_height.send_replace(height);
    }

    /// Returns whether the results of every certified block are stored, or in memory until their record is written.
    pub fn contains_certified_blocks(&self) -> bool {
        let complete_height = self.recent.lock().complete_height;
        self.store.contains_prefix(complete_height)
    }

    /// Returns the height up to which every record was stored.
    pub fn get_stored_height(&self) -> Height {
        self.store.get_contiguous_height()
    }

    pub fn get_certified_height(&self) -> Height {
        *self.certified_height.borrow()
    }

    pub fn subscribe_height(&self) -> watch::Receiver<Height> {
        self.certified_height.subscribe()
    }

    /// Makes the next certified block visible, and evicts old blocks up to `complete_height`.
    pub fn publish_block(&self, block: Arc<SettledBlock>, complete_height: Height) {
        let (height, block_bytes) = (block.get_height(), block.get_memory_bytes());
        let mut recent = self.recent.lock();
        recent.blocks.push_back((block, block_bytes));
        recent.size_bytes += block_bytes;
        recent.complete_height = complete_height;
        while (recent.blocks.len() > MAX_RECENT_BLOCKS || recent.size_bytes > MAX_RECENT_BYTES)
            && let Some((_, evicted_bytes)) = recent
                .blocks
                .pop_front_if(|(oldest, _)| oldest.get_height() <= complete_height)
        {
            recent.size_bytes -= evicted_bytes;
        }
        drop(recent);
        self.certified_height.send_replace(height);
    }

    fn get_recent_block(&self, height: Height) -> Option<Arc<SettledBlock>> {
        let recent = self.recent.lock();
        let offset = height.checked_sub(recent.blocks.front()?.0.get_height())?;
        Some(recent.blocks.get(usize::try_from(offset).ok()?)?.0.clone())
    }

    /// Returns `None` if the block is not certified, or if its record is corrupt and awaits repair.
    pub fn get_block(&self, height: Height) -> Result<Option<Arc<SettledBlock>>> {
        if height > self.get_certified_height() {
            return Ok(None);
        }
        match self.get_recent_block(height) {
            Some(block) => Ok(Some(block)),
            None => Ok(self
                .read_record(height)?
                .map(|record| Arc::new(record.into_block()))),
        }
    }

    /// Like [`Self::get_block`], and keeps a block from the disk for the next calls. A feed needs each block for
    /// the resolutions of many later ones, and decoding it hashes all of its own resolutions.
    pub fn get_shared_block(&self, height: Height) -> Result<Option<Arc<SettledBlock>>> {
        let find_loaded_block = || {
            let blocks = self.loaded_blocks.lock();
            let (block, _) = blocks
                .iter()
                .rfind(|(block, _)| block.get_height() == height)?;
            Some(block.clone())
        };
        if let Some(block) = self.get_recent_block(height).or_else(find_loaded_block) {
            return Ok(Some(block));
        }
        let block = self.get_block(height)?;
        if let Some(block) = &block {
            let mut blocks = self.loaded_blocks.lock();
            blocks.push_back((block.clone(), block.get_memory_bytes()));
            let mut size_bytes: usize = blocks.iter().map(|(_, size_bytes)| size_bytes).sum();
            while blocks.len() > MAX_LOADED_BLOCKS || size_bytes > MAX_LOADED_BYTES {
                size_bytes -= blocks.pop_front().map_or(0, |(_, size_bytes)| size_bytes);
            }
        }
        Ok(block)
    }

    /// Returns `None` if the record is missing or corrupt.
    pub fn read_record(&self, height: Height) -> Result<Option<ResultRecord>> {
        match read_result_record(&self.store, height) {
            Err(error) if error.is_corruption() => Ok(None),
            result => result,
        }
    }

    pub fn write_record(
        &self,
        certificates: &Certificates,
        batches: &[BatchResults],
    ) -> Result<()> {
        let record = encode(&(FORMAT_VERSION, certificates, batches));
        self.store
            .put_record(certificates.results.statement.height, &record)
    }

    pub fn sync_records(&self) -> Result<()> {
        self.store.sync_records()
    }
}
