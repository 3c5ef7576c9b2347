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

use super::{
    BatchStore, Checkpoint, PendingBatch, create_empty_checkpoint, read_plausible_checkpoint,
    write_checkpoint,
};
use crate::disk::{DiskFile, DiskPath, OpenMode};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{DirectoryLock, remove_durably};
use crate::index::LocationIndex;
use crate::manifest::StoreEdit;
use crate::record_log::{DEFAULT_SEGMENT_BYTES, Location, Position, RecordLog, RecordReader};
use crate::segment_store::SegmentStore;
use crate::{BlockStore, CHECKPOINT_FILE, LogCursor, LogGap};

/// The index entries that wait in memory.
const MAX_UNFLUSHED_COUNT: usize = 1 << 16;
/// Above the height that the manifest calls assembled, up to this many absent batches count as damage. More of
/// them end the rebuild, and the node catches up from there.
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
        let segments = SegmentStore::open_writable(directory)?;
        let gap = LogGap::read_file(directory)?;
        if gap == LogGap::Undecided
            || read_plausible_checkpoint(&segments, lane_count, &gap)?.is_some()
        {
            return Ok(());
        }
        let Some(last_header) = read_last_header(blocks)? else {
            return Ok(());
        };
        let mut candidates = CandidateTable::create(directory, lane_count, &last_header)?;
        let known_height = read_known_height(&segments)?;
        let (log, _) = RecordLog::open_segments(
            RecordReader::new(segments.clone()),
            DEFAULT_SEGMENT_BYTES,
            Position::START,
            |location, record| candidates.insert_batch(committee, location, record),
        )?;
        // It must not describe the new index, whose layout may differ.
        remove_durably(&directory.join(CHECKPOINT_FILE))?;

        let (index, mut checkpoint) = create_empty_checkpoint(&segments, lane_count)?;
        checkpoint.replay_from = log.get_end();
        if !index_blocks(
            blocks,
            &gap,
            known_height,
            &candidates,
            &index,
            &mut checkpoint,
        )? {
            let numbers = erase_absent_entries(
                &gap,
                &segments.get_evicted_cursor(),
                &candidates,
                &index,
                &checkpoint,
            )?;
            segments.commit_edits(numbers.into_iter().map(StoreEdit::MarkUnindexed))?;
        }
        checkpoint.pending = candidates.list_pending(&checkpoint.lane_heights)?;
        write_checkpoint(&index, &checkpoint)?;
        let height = checkpoint.assembled_height.0;
        tracing::info!(height, "rebuilt the index of the ordered batches");
        Ok(())
    }
}

/// Returns the height up to which an absent batch is damage. A store that has lost every segment catches up instead.
fn read_known_height(segments: &SegmentStore) -> Result<Height> {
    let has_local_segments = !segments.files.list_numbers()?.is_empty();
    Ok(segments.read_state(|state| {
        match has_local_segments || state.iter_copies().next().is_some() {
            true => state.complete_height,
            false => Height(0),
        }
    }))
}

/// Indexes the batches that the stored headers order, and returns whether no batch or header was absent.
///
/// Advances `checkpoint` to the last block after which the store has the tip of every lane. Anything up to
/// `known_height` or the base of `gap` may be absent.
fn index_blocks(
    blocks: &BlockStore,
    gap: &LogGap,
    known_height: Height,
    candidates: &CandidateTable<'_>,
    index: &LocationIndex,
    checkpoint: &mut Checkpoint,
) -> Result<bool> {
    let base_height = gap.get_base_height().unwrap_or_default();
    let (mut parent_hash, mut absent_count, mut is_complete) = (None, 0, true);
    let mut lanes_without_tip = BTreeSet::new();
    for height in Height::iter_range(
        checkpoint.assembled_height + 1..=blocks.get_heights().get_highest_height(),
    ) {
        let is_known = height <= known_height.max(base_height);
        let header = match read_header(blocks, height)? {
            Some(header) => header,
            None if is_known => {
                (parent_hash, is_complete) = (None, false);
                continue;
            }
            None => break,
        };
        if parent_hash.is_some_and(|hash| hash != header.parent)
            || header.lanes.len() > checkpoint.lane_heights.len()
        {
            break;
        }
        parent_hash = Some(header.get_hash());
        for (lane, entry) in header.iter_advanced_lanes() {
            let (mut id, mut found_count) = (entry.get_tip_id(lane), 0);
            while found_count < entry.batch_count
                && let Some(candidate) = candidates.find_batch(id)?
            {
                index.insert_entry(lane.into(), id.height, candidate.location);
                (id.height, id.digest) = (id.height - 1, candidate.parent);
                found_count += 1;
            }
            is_complete &= found_count == entry.batch_count;
            if !is_known {
                absent_count += (entry.batch_count - found_count) as usize;
            }
            if found_count == 0 && !is_known {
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
        flush_if_full(index, checkpoint)?;
    }
    Ok(is_complete)
}

/// Marks the assembled batches without an entry as absent. Returns the segments that have a batch at such a
/// height: its child or its header is absent, and will tell whether it is the ordered one.
fn erase_absent_entries(
    gap: &LogGap,
    evicted: &LogCursor,
    candidates: &CandidateTable<'_>,
    index: &LocationIndex,
    checkpoint: &Checkpoint,
) -> Result<BTreeSet<u32>> {
    let mut numbers = BTreeSet::new();
    for (lane, &last_height) in ValidatorIndex::enumerate(&checkpoint.lane_heights) {
        for height in (evicted.get_lane_height(lane.into()) + 1..=last_height)
            .filter(|&height| !gap.contains_batch(lane.into(), height))
        {
            match index.get_entry(lane.into(), height) {
                Err(error) if error.is_corruption() => index.erase_entry(lane.into(), height),
                Err(error) => return Err(error),
                Ok(_) => continue,
            }
            let candidate = candidates.read_slot(lane, height)?;
            numbers.extend(candidate.map(|candidate| candidate.location.position.segment));
            flush_if_full(index, checkpoint)?;
        }
    }
    for (id, fork) in &candidates.overflow {
        if Some(&id.height) <= checkpoint.lane_heights.get(usize::from(id.lane))
            && index.get_entry(id.lane.into(), id.height).is_err()
        {
            numbers.insert(fork.location.position.segment);
        }
    }
    Ok(numbers)
}

fn flush_if_full(index: &LocationIndex, checkpoint: &Checkpoint) -> Result<()> {
    match index.get_unflushed_count() >= MAX_UNFLUSHED_COUNT {
        true => index.flush_entries(checkpoint.replay_from),
        false => Ok(()),
    }
}

fn read_last_header(blocks: &BlockStore) -> Result<Option<BlockHeader>> {
    let evicted_height = blocks.get_height_store().get_evicted_height();
    let mut heights = (evicted_height.0 + 1..=blocks.get_heights().get_highest_height().0).rev();
    heights
        .find_map(|height| read_header(blocks, Height(height)).transpose())
        .transpose()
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
