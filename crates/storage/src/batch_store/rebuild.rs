//! Rebuilds the index of the ordered batches from the segments and the stored headers.
//!
//! Assembly could do that too, from a store in which every batch is pending. But it would keep every
//! batch's header in memory, and it skips the blocks below a transferred snapshot. Here the headers
//! wait in temporary files, and a block's digests alone select its batches.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use vatrena_types::{
    BatchId, BlockHeader, Committee, Digest, Height, SignedBatchHeader, Statement, ValidatorIndex,
};

use super::{BatchStore, Checkpoint, PendingBatch, read_plausible_checkpoint, write_checkpoint};
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{DirectoryLock, remove_durably};
use crate::index::LocationIndex;
use crate::record_log::{DEFAULT_SEGMENT_BYTES, Location, Position, RecordLog};
use crate::{BlockStore, CHECKPOINT_FILE, LogGap, SEGMENT_DIRECTORY};

/// The index entries that wait in memory.
const MAX_UNFLUSHED_COUNT: usize = 1 << 16;
/// Up to this many absent batches count as damage, which is repaired in the background. More of them
/// end the rebuild, and the node catches up from there.
const MAX_ABSENT_COUNT: usize = 1 << 16;
const CANDIDATE_BYTES: usize = 80;

impl BatchStore {
    /// Rebuilds the index and the checkpoint of the store in `directory` if either is lost, as far as
    /// `blocks` has the headers. [`Self::open`] then finds only the later batches pending.
    pub fn rebuild_lost_index(
        directory: impl Into<DiskPath>,
        committee: &Committee,
        blocks: &BlockStore,
    ) -> Result<()> {
        let directory = &directory.into();
        let lane_count = committee.get_size();
        let _lock = DirectoryLock::acquire_exclusive(directory)?;
        let gap = LogGap::read_file(directory)?;
        if gap == LogGap::Undecided
            || read_plausible_checkpoint(directory, lane_count, &gap)?.is_some()
        {
            return Ok(());
        }
        let highest_height = blocks.get_heights().get_highest_height();
        let Some(last_header) = read_header(blocks, highest_height)? else {
            return Ok(());
        };
        let mut candidates = CandidateTable::create(directory, lane_count, &last_header)?;
        let (log, _) = RecordLog::open(
            &directory.join(SEGMENT_DIRECTORY),
            DEFAULT_SEGMENT_BYTES,
            Position::START,
            |location, record| candidates.insert_batch(committee, location, record),
        )?;
        // It must not describe the new index, whose layout may differ.
        remove_durably(&directory.join(CHECKPOINT_FILE))?;

        let index = LocationIndex::new(directory, lane_count);
        let mut checkpoint = Checkpoint {
            replay_from: log.get_end(),
            lane_heights: vec![0; lane_count],
            ..Checkpoint::default()
        };
        index_blocks(blocks, &gap, &candidates, &index, &mut checkpoint)?;
        checkpoint.pending = candidates.list_pending(&checkpoint.lane_heights)?;
        write_checkpoint(&index, &checkpoint)?;
        let height = checkpoint.assembled_height.0;
        tracing::info!(height, "rebuilt the index of the ordered batches");
        Ok(())
    }
}

/// Indexes the batches of consecutive blocks. Advances `checkpoint` to the last of those blocks after which
/// the store has the tip of every lane. Whatever `gap` covers may be absent. So may a header, if the store has
/// all its batches: the lane tips of the next header select them.
fn index_blocks(
    blocks: &BlockStore,
    gap: &LogGap,
    candidates: &CandidateTable<'_>,
    index: &LocationIndex,
    checkpoint: &mut Checkpoint,
) -> Result<()> {
    let (lane_count, base_height) = (
        checkpoint.lane_heights.len(),
        gap.get_base_height().unwrap_or_default(),
    );
    let (mut parent_hash, mut absent_count) = (None, 0);
    let mut lanes_without_tip = BTreeSet::new();
    // Those of the last header that was read, unless the gap covers its successor.
    let mut indexed_heights = (base_height == 0).then(|| vec![0; lane_count]);
    for height in Height::iter_range(Height(1)..=blocks.get_heights().get_highest_height()) {
        let is_in_gap = (gap.get_missing_heights()).is_some_and(|gap| gap.contains(&height));
        let header = match read_header(blocks, height)? {
            Some(header) => header,
            None if height <= base_height || indexed_heights.is_some() => {
                parent_hash = None;
                continue;
            }
            None => break,
        };
        if parent_hash.is_some_and(|hash| hash != header.parent) || header.lanes.len() > lane_count
        {
            break;
        }
        if parent_hash.is_none()
            && height > 1
            && let Some(first_heights) = &indexed_heights
        {
            let replay_from = checkpoint.replay_from;
            if !index_lane_ranges(candidates, index, replay_from, first_heights, &header)? {
                break;
            }
        }
        parent_hash = Some(header.get_hash());
        indexed_heights = (height >= base_height).then(|| {
            let lanes = ValidatorIndex::iter_below(lane_count);
            lanes
                .map(|lane| header.get_lane_entry(lane).height)
                .collect()
        });
        for (lane, entry) in header.iter_advanced_lanes() {
            let (mut id, mut found_count) = (entry.get_tip_id(lane), 0);
            while found_count < entry.batch_count
                && let Some(candidate) = candidates.find_batch(id)?
            {
                index.insert_entry(lane.into(), id.height, candidate.location);
                (id.height, id.digest) = (id.height - 1, candidate.parent);
                found_count += 1;
            }
            if !is_in_gap {
                absent_count += (entry.batch_count - found_count) as usize;
            }
            if found_count == 0 && height > base_height {
                lanes_without_tip.insert(lane);
            } else {
                lanes_without_tip.remove(&lane);
            }
        }
        if absent_count > MAX_ABSENT_COUNT {
            break;
        }
        if lanes_without_tip.is_empty() && height >= base_height {
            checkpoint.assembled_height = height;
            for (lane_height, entry) in checkpoint.lane_heights.iter_mut().zip(&header.lanes) {
                *lane_height = entry.height;
            }
        }
        if index.get_unflushed_count() >= MAX_UNFLUSHED_COUNT {
            index.flush_entries(checkpoint.replay_from)?;
        }
    }
    Ok(())
}

/// Indexes the batches above `indexed_heights`, up to the lane tips of `header`. Returns false if one is absent.
fn index_lane_ranges(
    candidates: &CandidateTable<'_>,
    index: &LocationIndex,
    synced_end: Position,
    indexed_heights: &[u64],
    header: &BlockHeader,
) -> Result<bool> {
    for (lane, &indexed_height) in ValidatorIndex::enumerate(indexed_heights) {
        let mut id = header.get_lane_entry(lane).get_tip_id(lane);
        while id.height > indexed_height {
            let Some(candidate) = candidates.find_batch(id)? else {
                return Ok(false);
            };
            index.insert_entry(lane.into(), id.height, candidate.location);
            (id.height, id.digest) = (id.height - 1, candidate.parent);
            if index.get_unflushed_count() >= MAX_UNFLUSHED_COUNT {
                index.flush_entries(synced_end)?;
            }
        }
    }
    Ok(true)
}

/// Returns whether a change retired the key of `signed` before a block ordered its height. The owner may have
/// signed the same header again, and an id does not cover the signature. No batch is stored with any other
/// invalid signature, so only the lanes whose key has changed cost a verification.
pub(super) fn has_retired_signature(committee: &Committee, signed: &SignedBatchHeader) -> bool {
    let (lane, epoch) = (
        signed.header.lane,
        committee.select_epoch(signed.header.get_scope()),
    );
    let mut later_key = epoch.get_key(lane);
    epoch.iter_epochs().any(|earlier| {
        let key = earlier.get_key(lane);
        std::mem::replace(&mut later_key, key) != key
            && key.is_some()
            && key != epoch.get_key(lane)
            && signed.verify_signature(earlier)
    })
}

/// Returns `None` if the header is absent, corrupt, or in an unavailable archive.
fn read_header(blocks: &BlockStore, height: Height) -> Result<Option<BlockHeader>> {
    match blocks.get_block(height) {
        Err(error) if error.is_corruption() => Ok(None),
        result => Ok(result?.map(|block| block.header)),
    }
}

/// A stored batch, which a block may order. It has [`CANDIDATE_BYTES`], which are not all zero.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Candidate {
    location: Location,
    digest: Digest,
    parent: Digest,
}

struct LaneFile {
    /// Has one [`Candidate`] per lane height.
    file: Box<dyn DiskFile>,
    /// The lane's height in the last stored block. Only its owner vouches for a greater height.
    max_height: u64,
    last_height: u64,
}

/// Every stored batch, by id.
struct CandidateTable<'a> {
    directory: &'a Path,
    lanes: Vec<LaneFile>,
    /// The forks of the batches in `lanes`, and the batches above their `max_height`.
    overflow: HashMap<BatchId, Candidate>,
}

impl<'a> CandidateTable<'a> {
    fn create(
        directory: &'a DiskPath,
        lane_count: usize,
        last_header: &BlockHeader,
    ) -> Result<Self> {
        let lanes = ValidatorIndex::iter_below(lane_count).map(|lane| {
            let path = directory.join("candidates.tmp");
            let file = path
                .open_file(OpenMode::Truncate)
                .with_path("create", &path)?;
            path.remove_file().with_path("delete", &path)?;
            Ok(LaneFile {
                file,
                max_height: last_header.get_lane_entry(lane).height,
                last_height: 0,
            })
        });
        Ok(Self {
            directory,
            lanes: lanes.collect::<Result<_>>()?,
            overflow: HashMap::new(),
        })
    }

    fn insert_batch(
        &mut self,
        committee: &Committee,
        location: Location,
        record: &[u8],
    ) -> Result<()> {
        let signed @ SignedBatchHeader { header, .. } = SignedBatchHeader::decode_prefix(record)
            .map_err(|error| StorageError::new_corrupt(self.directory, error.to_string()))?;
        if has_retired_signature(committee, &signed) {
            return Ok(());
        }
        let id = header.compute_id();
        let candidate = Candidate {
            location,
            digest: id.digest,
            parent: header.parent,
        };
        let stored = self.read_slot(id.lane, id.height)?;
        let is_fork = stored.is_some_and(|stored| stored.digest != id.digest);
        match self.lanes.get_mut(usize::from(id.lane)) {
            Some(lane) if id.height <= lane.max_height && !is_fork => {
                lane.last_height = lane.last_height.max(id.height);
                let offset = id.height * CANDIDATE_BYTES as u64;
                borsh::to_vec(&candidate)
                    .and_then(|bytes| lane.file.write_all_at(&bytes, offset))
                    .with_path("write a temporary file in", self.directory)
            }
            _ => {
                self.overflow.insert(id, candidate);
                Ok(())
            }
        }
    }

    fn find_batch(&self, id: BatchId) -> Result<Option<Candidate>> {
        let stored = self.read_slot(id.lane, id.height)?;
        Ok((stored.filter(|stored| stored.digest == id.digest))
            .or_else(|| self.overflow.get(&id).copied()))
    }

    /// Returns the batches above `lane_heights`.
    fn list_pending(&self, lane_heights: &[u64]) -> Result<BTreeSet<PendingBatch>> {
        let mut pending = BTreeSet::new();
        let mut add_batch = |lane, height, Candidate { location, .. }| {
            pending.insert(PendingBatch {
                location,
                lane,
                height,
            });
        };
        for lane in ValidatorIndex::iter_below(self.lanes.len()) {
            let index = usize::from(lane);
            for height in lane_heights[index] + 1..=self.lanes[index].last_height {
                if let Some(candidate) = self.read_slot(lane, height)? {
                    add_batch(lane, height, candidate);
                }
            }
        }
        for (id, &candidate) in &self.overflow {
            if Some(&id.height) > lane_heights.get(usize::from(id.lane)) {
                add_batch(id.lane, id.height, candidate);
            }
        }
        Ok(pending)
    }

    fn read_slot(&self, lane: ValidatorIndex, height: u64) -> Result<Option<Candidate>> {
        let lane = self.lanes.get(usize::from(lane));
        let Some(lane) = lane.filter(|lane| (1..=lane.last_height).contains(&height)) else {
            return Ok(None);
        };
        let mut bytes = [0; CANDIDATE_BYTES];
        (lane
            .file
            .read_exact_at(&mut bytes, height * CANDIDATE_BYTES as u64))
        .and_then(|()| borsh::from_slice(&bytes))
        .map(|candidate| (bytes != [0; CANDIDATE_BYTES]).then_some(candidate))
        .with_path("read a temporary file in", self.directory)
    }
}
