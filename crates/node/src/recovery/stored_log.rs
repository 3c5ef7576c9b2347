//! A read-only view of the headers and batches of a stopped node's disk and object store, any part of which may be lost.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use vatrena_recovery::list_batches;
use vatrena_storage::{
    BatchReader, BatchSearch, BatchStore, BlockStore, LanePosition, Location, LogCursor, LogGap,
    Manifest, NodeDirectory, RecordKey, SealedLog, StorageError, StoreInspection,
};
use vatrena_types::{
    BatchHeader, BatchId, BlockHeader, Digest, FinalizedBlock, Height, HeightSet, MAX_VALIDATORS,
    SignedBatchHeader, ValidatorIndex,
};

use super::NodeFiles;

/// The last blocks of a chain are always listed: after a fork, the other chain may need one as its end.
pub(super) const RECENT_BLOCK_COUNT: u64 = 256;

pub(super) struct StoredLog {
    pub blocks: Option<BlockStore>,
    batches: Option<BatchReader>,
    pub sealed_log: Option<Arc<SealedLog>>,
    /// The heights of the headers.
    pub heights: HeightSet,
    /// The ordered batches up to this block are read by their lane heights.
    pub assembled: LogCursor,
    /// The batches above `assembled`, which a block may order.
    pub unassembled_batches: Vec<BatchHeader>,
    pub gap: LogGap,
    /// The last block that only the store has, if the manifest does not count that as evicted yet.
    pub adopted: Option<LogCursor>,
    /// The unassembled batches that blocks up to `adopted` order. The store may have lost its copies of them.
    adopted_entries: Vec<(LanePosition, Location)>,
    /// Set if the store has another chain than the disk. The other fields then describe only the disk's.
    pub forked_store: Option<ForkedStore>,
    pub highest_height: Height,
    /// The end of the node's own chain. A block above it is not linked, and may be of another chain.
    pub own_height: Height,
    /// The damaged entries of the indexes whose records have been searched for.
    searched_records: RefCell<BTreeSet<RecordKey>>,
}

pub(super) struct ForkedStore {
    /// A height at which the two chains differ.
    pub height: Height,
    /// The last intact blocks of the store, in ascending height.
    pub blocks: Vec<FinalizedBlock>,
}

/// Treats a corrupt record as absent. Any other failure says nothing about the record, and stays an error.
pub(super) fn ignore_corruption<T>(
    result: vatrena_storage::Result<Option<T>>,
) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_corruption() => Ok(None),
        result => Ok(result?),
    }
}

impl StoredLog {
    /// Fails while the node runs. `store` describes `sealed_log`; without it, the store only
    /// supplies what the disk has evicted or damaged.
    pub fn open(
        files: &NodeFiles,
        sealed_log: Option<Arc<SealedLog>>,
        store: Option<&StoreInspection>,
    ) -> Result<Self> {
        let blocks = files.find_store(NodeDirectory::get_blocks_directory)?;
        let blocks = blocks.map(BlockStore::open_read_only).transpose()?;
        // A batch may be of a lane that no known change has added.
        let open_batches = |directory| BatchStore::open_read_only(directory, MAX_VALIDATORS);
        let batches = files
            .find_store(NodeDirectory::get_batches_directory)?
            .map(open_batches)
            .transpose()?;
        let evicted =
            Manifest::open(files.get_path(NodeDirectory::get_data_directory))?.get_evicted_cursor();
        let mut log = Self {
            heights: blocks
                .as_ref()
                .map(BlockStore::get_heights)
                .unwrap_or_default(),
            blocks,
            batches: None,
            sealed_log: None,
            assembled: LogCursor::default(),
            unassembled_batches: Vec::new(),
            gap: LogGap::read_file(files.get_path(NodeDirectory::get_batches_directory))?,
            adopted: None,
            adopted_entries: Vec::new(),
            forked_store: None,
            highest_height: Height(0),
            own_height: Height(0),
            searched_records: RefCell::default(),
        };
        let mut locations = BTreeMap::new();
        if let Some((reader, recovered)) = batches {
            let unassembled = recovered
                .pending
                .into_iter()
                .chain(reader.list_quarantined());
            for (SignedBatchHeader { header, .. }, location) in unassembled {
                locations.insert(header.compute_id(), (header.parent, location));
                log.unassembled_batches.push(header);
            }
            log.assembled = LogCursor {
                height: recovered.assembled_height,
                lane_heights: recovered.lane_heights,
            };
            log.batches = Some(reader);
        }
        log.advance_assembled(&evicted);
        if let Some((sealed_log, store)) = sealed_log.as_ref().zip(store) {
            log.forked_store =
                log.find_fork(sealed_log, evicted.height, store.get_last_block().height)?;
            if log.forked_store.is_some() {
                sealed_log.hide_blocks_after(&evicted);
            }
        }
        (log.blocks.iter()).for_each(|store| {
            store
                .get_height_store()
                .attach_sealed_log(sealed_log.as_ref())
        });
        (log.batches.iter()).for_each(|reader| reader.attach_sealed_log(sealed_log.as_ref()));
        log.sealed_log = sealed_log;
        if let Some(store) = store.filter(|_| log.forked_store.is_none()) {
            log.adopted = log.find_last_lacking_block(evicted.height, store)?;
            log.index_adopted_batches(&locations)?;
            log.advance_assembled(&log.adopted.clone().unwrap_or_default());
        }
        log.find_own_height()?;
        Ok(log)
    }

    /// Indexes in memory the unassembled batches of the adopted blocks, which the node then never assembles.
    /// `locations` has the parent and the location of each.
    fn index_adopted_batches(
        &mut self,
        locations: &BTreeMap<BatchId, (Digest, Location)>,
    ) -> Result<()> {
        let (Some(adopted), Some(blocks), Some(reader)) =
            (&self.adopted, &self.blocks, &self.batches)
        else {
            return Ok(());
        };
        // Without a checkpoint, the next start builds another index.
        if !reader.has_checkpoint() {
            return Ok(());
        }
        let (heights, mut entries) = (blocks.get_heights(), Vec::new());
        let last_height = adopted.height.min(heights.get_highest_height());
        for height in Height::iter_range(self.assembled.height + 1..=last_height) {
            let header = (heights.contains_height(height)).then(|| self.read_header(height));
            let Some(header) = header.transpose()?.flatten() else {
                continue;
            };
            for (lane, entry) in header.iter_advanced_lanes() {
                let mut id = entry.get_tip_id(lane);
                while entry.get_heights().contains(&id.height)
                    && let Some(&(parent, location)) = locations.get(&id)
                {
                    reader.mark_ordered(lane, id.height, location);
                    entries.push(((lane, id.height), location));
                    (id.height, id.digest) = (id.height - 1, parent);
                }
            }
        }
        self.adopted_entries = entries;
        Ok(())
    }

    /// Durably indexes the unassembled batches of the adopted blocks up to `kept`.
    pub fn store_adopted_entries(&self, kept: &LogCursor) -> Result<()> {
        let entries = (self.adopted_entries.iter().copied())
            .filter(|&((lane, height), _)| height <= kept.get_lane_height(lane.into()));
        Ok((self.batches.as_ref()).map_or(Ok(()), |reader| reader.write_entries(entries))?)
    }

    /// Takes the blocks up to `evicted` from the store, as a node does whose manifest has that cursor.
    fn advance_assembled(&mut self, evicted: &LogCursor) {
        self.heights.insert_prefix(evicted.height);
        if evicted.height > self.assembled.height {
            self.assembled = evicted.clone();
            (self.unassembled_batches)
                .retain(|batch| batch.height > evicted.get_lane_height(batch.lane.into()));
        }
        match &mut self.gap {
            LogGap::Open { base, .. } if base.height <= evicted.height => self.gap = LogGap::Absent,
            LogGap::Open { filled, .. } if filled.height < evicted.height => {
                *filled = evicted.clone()
            }
            _ => {}
        }
    }

    /// Compares with the store each local header above the assembled height, and the last one below that.
    fn find_fork(
        &self,
        sealed_log: &SealedLog,
        evicted_height: Height,
        sealed_height: Height,
    ) -> Result<Option<ForkedStore>> {
        let read_sealed = |height| ignore_corruption(sealed_log.read_block(height).map(Some));
        let last_height = self.heights.get_highest_height().min(sealed_height + 1);
        for height in Height::iter_range(evicted_height + 1..=last_height).rev() {
            let Some(header) = self.read_header(height)? else {
                continue;
            };
            let (height, hash) = match height > sealed_height {
                true => (sealed_height, header.parent),
                false => (height, header.get_hash()),
            };
            let Some(sealed) = (height > 0)
                .then(|| read_sealed(height))
                .transpose()?
                .flatten()
            else {
                continue;
            };
            if sealed.header.get_hash() != hash {
                let heights = sealed_height.saturating_sub(RECENT_BLOCK_COUNT) + 1..=sealed_height;
                let blocks = Height::iter_range(heights)
                    .filter_map(|height| read_sealed(height).transpose());
                let blocks = blocks.collect::<Result<_>>()?;
                return Ok(Some(ForkedStore { height, blocks }));
            } else if header.height <= self.assembled.height {
                break;
            }
        }
        Ok(None)
    }

    /// Returns the last block up to `end` whose header or batches the disk lacks. Below the assembled height, reads of
    /// damaged records fall back on the store anyway, if a checkpoint lists them.
    fn find_last_lacking_block(
        &self,
        evicted_height: Height,
        store: &StoreInspection,
    ) -> Result<Option<LogCursor>> {
        let end = store.get_last_block();
        let gaps = self
            .heights
            .iter_gaps(end.height)
            .chain(self.gap.get_missing_heights());
        let gaps = gaps.filter(|gap| *gap.start() <= end.height);
        let mut lacking_height = gaps
            .map(|gap| end.height.min(*gap.end()))
            .max()
            .unwrap_or_default();
        if self.assembled.height.min(end.height) > store.get_listed_height() {
            lacking_height = lacking_height.max(self.assembled.height.min(end.height));
        }
        let parents = BTreeMap::from_iter(
            (self.unassembled_batches.iter()).map(|batch| (batch.compute_id(), batch.parent)),
        );
        for height in
            Height::iter_range(lacking_height.max(self.assembled.height) + 1..=end.height).rev()
        {
            let header = self.read_header(height)?;
            if header
                .and_then(|header| list_batches(&header, |id| parents.get(id).copied()))
                .is_none()
            {
                lacking_height = height;
                break;
            }
        }
        if lacking_height <= evicted_height {
            return Ok(None);
        }
        for height in Height::iter_range(lacking_height..end.height) {
            let sealed =
                self.read_sealed(RecordKey::Header(height), |log| log.read_block(height))?;
            if let Some(header) = sealed
                .map(|block| block.header)
                .or(self.read_header(height)?)
            {
                return Ok(Some(LogCursor::from(&header)));
            }
        }
        Ok(Some(end))
    }

    fn find_own_height(&mut self) -> Result<()> {
        self.highest_height = self.heights.get_highest_height();
        self.own_height = self.assembled.height.min(self.highest_height);
        let mut parent_hash = self
            .read_header(self.own_height)?
            .map(|header| header.get_hash());
        while let Some(child) = self.read_header(self.own_height + 1)?
            && (self.own_height == 0 || parent_hash == Some(child.parent))
        {
            (self.own_height, parent_hash) = (child.height, Some(child.get_hash()));
        }
        Ok(())
    }

    pub fn lacks_segments(&self) -> bool {
        let blocks = self.blocks.iter().map(BlockStore::create_monitor);
        let mut monitors = blocks.chain(self.batches.iter().map(BatchReader::create_monitor));
        monitors.any(|monitor| monitor.has_absent_segment())
    }

    /// Reads a record that the disk could not supply. A local read hides a failure of the store behind its own error.
    pub fn read_sealed<T>(
        &self,
        key: RecordKey,
        read_record: impl FnOnce(&SealedLog) -> vatrena_storage::Result<T>,
    ) -> Result<Option<T>> {
        let sealed_log = self
            .sealed_log
            .as_deref()
            .filter(|log| log.contains_record(key));
        ignore_corruption(sealed_log.map(read_record).transpose())
    }

    pub fn read_block(&self, height: Height) -> Result<Option<FinalizedBlock>> {
        if height == 0 {
            return Ok(None);
        }
        if let Some(store) = &self.blocks {
            ensure!(
                !store.is_archive_unavailable(height),
                "block {height} is archived, and cannot be read; mount the archive"
            );
            let mut result = store.get_block(height);
            // The index is derived data, so its damage says nothing about the record.
            if result.as_ref().is_err_and(StorageError::is_corruption)
                && !self
                    .searched_records
                    .borrow()
                    .contains(&RecordKey::Header(height))
                && let Some(heights) = store.find_damaged_entries(height)
            {
                ignore_corruption(store.restore_entries(*heights.start()).map(Some))?;
                (self.searched_records.borrow_mut())
                    .extend(Height::iter_range(heights).map(RecordKey::Header));
                result = store.get_block(height);
            }
            if let Some(block) = ignore_corruption(result)? {
                return Ok(Some(block));
            }
        }
        match self.heights.contains_height(height) {
            true => self.read_sealed(RecordKey::Header(height), |log| log.read_block(height)),
            false => Ok(None),
        }
    }

    pub fn read_ordered_batch(&self, lane: ValidatorIndex, height: u64) -> Result<Option<Bytes>> {
        let (key, local) = (RecordKey::Batch((lane, height)), self.batches.as_ref());
        match ignore_corruption(local.map_or(Ok(None), |reader| reader.read_ordered(lane, height)))?
        {
            Some(bytes) => Ok(Some(bytes)),
            None => self.read_sealed(key, |log| log.read_record(key)),
        }
    }

    /// Returns the batches that may be those of the damaged index entries around an unreadable batch, unless an earlier
    /// call has. The started node restores those entries.
    pub fn search_unindexed_batches(
        &self,
        lane: ValidatorIndex,
        height: u64,
    ) -> Result<Vec<BatchHeader>> {
        let mut searched_records = self.searched_records.borrow_mut();
        let search = (self.batches.as_ref())
            .filter(|reader| {
                !reader.is_evicted(lane, height)
                    && !searched_records.contains(&RecordKey::Batch((lane, height)))
            })
            .and_then(|reader| BatchSearch::start_around(reader, (lane, height)));
        let Some(search) = search else {
            return Ok(Vec::new());
        };
        searched_records.extend(search.iter_damaged().map(RecordKey::Batch));
        // At and below the adopted block, the node reads only indexed batches and the store.
        let adopted_height =
            (self.adopted.as_ref()).map_or(0, |adopted| adopted.get_lane_height(lane.into()));
        let mut batches =
            ignore_corruption(search.read_candidates().map(Some))?.unwrap_or_default();
        batches.retain(|batch| batch.height > adopted_height);
        Ok(batches)
    }

    pub fn read_header(&self, height: Height) -> Result<Option<BlockHeader>> {
        Ok(self.read_block(height)?.map(|block| block.header))
    }

    pub fn read_own_header(&self, height: Height) -> Result<Option<BlockHeader>> {
        match height <= self.own_height {
            true => self.read_header(height),
            false => Ok(None),
        }
    }
}
