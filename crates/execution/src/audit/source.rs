//! Reads the stores of a stopped node as a sequence of steps.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Context as _, Result, bail, ensure};
use bytes::Bytes;
use vatrena_ledger::ResultRecord;
use vatrena_storage::{
    BatchReader, BatchStore, BlockStore, HeightStore, Location, LogGap, NodeDirectory, RecordKey,
    SEGMENT_DIRECTORY, SealedLog, read_result_record,
};
use vatrena_types::{BatchId, BlockHeader, Committee, FinalizedBlock, Height, ValidatorIndex};

/// A node executes a block before it has stored its header, so a killed one may lack this many.
const MAX_UNSTORED_HEADER_COUNT: u64 = 16;
const INCOMPLETE_ADVICE: &str = "run the node until it has fetched what it lacks";

/// A block is its header and then, if its body is stored, its batches and `EndOfBody`.
pub enum Step<B> {
    Header(FinalizedBlock),
    Batch(B),
    /// With the block's record in the result store, if there is one.
    EndOfBody(Option<ResultRecord>),
}

pub struct StoredBatch {
    pub lane: ValidatorIndex,
    pub height: u64,
    pub bytes: Bytes,
}

pub struct StoredLog {
    blocks: BlockStore,
    batches: BatchReader,
    sealed_log: Option<Arc<SealedLog>>,
    /// Absent if the operator deleted it, since it is derived data.
    results: Option<HeightStore>,
    /// The batch store indexes the bodies up to this height by lane height.
    indexed_height: Height,
    /// The parent and the location of every later batch.
    unindexed_batches: HashMap<BatchId, (BatchId, Location)>,
    /// The height of the last result record. The node has had every body up to it.
    executed_height: Height,
    finalized_height: Height,
}

impl StoredLog {
    pub fn open(
        directory: &NodeDirectory,
        sealed_log: Option<&Arc<SealedLog>>,
        committee: &Committee,
    ) -> Result<Self> {
        let gap = LogGap::read_file(&directory.get_batches_directory())?;
        if let Some(heights) = gap.get_missing_heights() {
            bail!(
                "the node started from a snapshot and lacks the blocks {} to {}; run it until it has fetched them",
                heights.start(),
                heights.end()
            );
        }
        ensure!(
            gap != LogGap::Undecided,
            "the node started without data, and has not fetched the log yet; {INCOMPLETE_ADVICE}"
        );
        let blocks = BlockStore::open_read_only(&directory.get_blocks_directory())?;
        blocks.get_height_store().attach_sealed_log(sealed_log);
        // A node stores the two blocks around the boundary of every change that it learns of.
        let boundary_heights: Vec<_> = (committee.iter_epochs())
            .filter_map(Committee::get_last_change)
            .flat_map(|change| [change.boundary.height, change.boundary.height + 1])
            .collect();
        (blocks.check_completeness(&boundary_heights))
            .with_context(|| format!("the headers are incomplete; {INCOMPLETE_ADVICE}"))?;
        let (batches, recovered) =
            BatchStore::open_read_only(&directory.get_batches_directory(), committee.get_size())?;
        let results_directory = directory.get_results_directory();
        let results = (results_directory.join(SEGMENT_DIRECTORY).try_exists())
            .with_context(|| format!("cannot inspect {}", results_directory.display()))?
            .then(|| HeightStore::open_read_only(&results_directory))
            .transpose()?;
        if let Some(store) = &results {
            store.attach_sealed_log(sealed_log);
            store
                .check_completeness(&[])
                .with_context(|| format!("the results are incomplete; {INCOMPLETE_ADVICE}"))?;
        }
        batches.attach_sealed_log(sealed_log);
        let executed_height =
            (results.as_ref()).map_or(Height(0), HeightStore::get_contiguous_height);
        let (header_height, body_height) = (
            blocks.get_contiguous_height(),
            executed_height.max(recovered.assembled_height),
        );
        ensure!(
            body_height <= header_height + MAX_UNSTORED_HEADER_COUNT,
            "the headers end at block {header_height}, but the node has had the blocks up to {body_height}; {INCOMPLETE_ADVICE}"
        );
        let mut finalized_height = header_height;
        while finalized_height > 0 && read_block(&blocks, finalized_height)?.certificate.is_none() {
            finalized_height -= 1;
        }
        let unindexed_batches = recovered.pending.iter().map(|(signed, location)| {
            (
                signed.header.compute_id(),
                (signed.header.get_parent_id(), *location),
            )
        });
        Ok(Self {
            unindexed_batches: unindexed_batches.collect(),
            indexed_height: recovered.assembled_height,
            executed_height,
            sealed_log: sealed_log.cloned(),
            blocks,
            batches,
            results,
            finalized_height,
        })
    }

    pub fn get_finalized_height(&self) -> Height {
        self.finalized_height
    }

    /// Passes every step to `handle_step`. Bodies end before the first one that is not fully stored,
    /// which is a defect unless the node may never have had it.
    pub fn read_steps(
        &self,
        mut handle_step: impl FnMut(Step<StoredBatch>) -> Result<()>,
    ) -> Result<()> {
        let mut has_bodies = true;
        for height in Height::iter_range(Height(1)..=self.finalized_height) {
            let block = read_block(&self.blocks, height)?;
            let header = block.header.clone();
            handle_step(Step::Header(block))?;
            let locations =
                (height > self.indexed_height && has_bodies).then(|| self.locate_batches(&header));
            // Without the manifest, nothing shows that the block is evicted.
            let is_sealed =
                (self.sealed_log.as_ref()).is_some_and(|log| height <= log.get_sealed_height());
            if matches!(locations, Some(None)) && !is_sealed {
                self.check_never_stored(height)?;
                has_bodies = false;
            }
            if !has_bodies {
                continue;
            }
            let mut locations = locations.flatten().into_iter().flatten();
            for (lane, lane_height) in header.iter_batches() {
                let bytes = self
                    .read_batch(lane, lane_height, locations.next())
                    .with_context(|| format!("cannot read the batch at height {lane_height} of lane {lane}, in block {height}"))?;
                handle_step(Step::Batch(StoredBatch {
                    lane,
                    height: lane_height,
                    bytes,
                }))?;
            }
            let record = self
                .results
                .as_ref()
                .map_or(Ok(None), |results| read_result_record(results, height));
            handle_step(Step::EndOfBody(record.with_context(|| {
                format!("cannot read the results of block {height}")
            })?))?;
        }
        Ok(())
    }

    fn check_never_stored(&self, height: Height) -> Result<()> {
        let description = format!("a batch of block {height} is missing; {INCOMPLETE_ADVICE}");
        if let Some(damage) = self.batches.get_first_damage() {
            return Err(damage.clone()).context(description);
        }
        ensure!(height > self.executed_height, description);
        Ok(())
    }

    fn read_batch(
        &self,
        lane: ValidatorIndex,
        height: u64,
        location: Option<Location>,
    ) -> Result<Bytes> {
        if let Some(location) = location {
            return Ok(self.batches.read_batch(location)?);
        }
        let key = RecordKey::Batch((lane, height));
        match (self.batches.read_ordered(lane, height)?, &self.sealed_log) {
            (None, Some(log)) if log.contains_record(key) => Ok(log.read_record(key)?),
            (bytes, _) => bytes.context("it is not in the index"),
        }
    }

    /// Finds the batches of a block above the indexed height by walking back from each tip.
    fn locate_batches(&self, header: &BlockHeader) -> Option<Vec<Location>> {
        let mut locations = Vec::new();
        for (lane, entry) in header.iter_advanced_lanes() {
            let (first_index, mut id) = (locations.len(), entry.get_tip_id(lane));
            for _ in entry.get_heights() {
                let &(parent, location) = self.unindexed_batches.get(&id)?;
                locations.push(location);
                id = parent;
            }
            locations[first_index..].reverse();
        }
        Some(locations)
    }
}

fn read_block(blocks: &BlockStore, height: Height) -> Result<FinalizedBlock> {
    let block = blocks
        .get_block(height)
        .with_context(|| format!("cannot read block {height}"))?;
    block.with_context(|| format!("block {height} is missing"))
}
