//! Indexes the batches of segments that were absent, partial or damaged when the index was built.
//!
//! The manifest lists those segments until nothing is missing, so a file that is restored at any later time is
//! used. The index stays in service, and only entries that it lacks are added.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use vatrena_types::{BatchId, Committee, Height, SignedBatchHeader, ValidatorIndex};

use super::rebuild::has_retired_signature;
use crate::manifest::StoreEdit;
use crate::{FinalizedLog, Location, Result};

/// Batches this far above a lane's assembled height are returned by a later pass.
const MAX_LEAD_COUNT: u64 = 4_096;

pub struct BatchReindexer<'a> {
    log: &'a FinalizedLog,
    /// The highest stored header at the start. The listed segments may have the batches of any block up to it.
    target_height: Height,
    /// The index is known to have each lane up to these heights.
    indexed_heights: Vec<u64>,
}

impl<'a> BatchReindexer<'a> {
    pub fn new(log: &'a FinalizedLog) -> Self {
        Self {
            log,
            target_height: log.get_block_store().get_heights().get_highest_height(),
            indexed_heights: vec![0; log.get_batch_reader().get_assembled_lane_heights().len()],
        }
    }

    /// Reads the listed segments once, and indexes the batches that assembled blocks order. Returns the batches
    /// above the assembled blocks, which the caller treats like quarantined ones.
    pub fn index_segments(
        &mut self,
        committee: &Committee,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<Vec<(SignedBatchHeader, Location)>> {
        let reader = self.log.get_batch_reader();
        let segments = &reader.shared.records.segments;
        let (numbers, mut unassembled) = (segments.list_unindexed(), Vec::new());
        if numbers.is_empty() {
            return Ok(unassembled);
        }
        let lane_heights = reader.get_assembled_lane_heights();
        let is_complete = self.is_index_complete(&lane_heights, &is_cancelled);
        let mut indexed_numbers = Vec::new();
        // A batch is selected by its child, which is usually in the same segment or a later one.
        for &number in numbers.iter().rev().take_while(|_| !is_cancelled()) {
            if is_complete || self.index_segment(committee, number, &lane_heights, &mut unassembled)
            {
                indexed_numbers.push(number);
            }
        }
        if !indexed_numbers.is_empty() && reader.is_index_durable(&lane_heights) {
            segments.try_commit(indexed_numbers.into_iter().map(StoreEdit::MarkIndexed))?;
        }
        Ok(unassembled)
    }

    /// Until a block above `target_height` is assembled, the network may be waiting for one of these batches.
    fn is_index_complete(&mut self, lane_heights: &[u64], is_cancelled: impl Fn() -> bool) -> bool {
        let reader = self.log.get_batch_reader();
        self.indexed_heights.resize(lane_heights.len(), 0);
        for (lane, &last_height) in ValidatorIndex::enumerate(lane_heights) {
            let height = &mut self.indexed_heights[lane];
            *height = self
                .log
                .get_evicted_cursor()
                .get_lane_height(lane.into())
                .clamp(*height, last_height.max(*height));
            while *height < last_height && !is_cancelled() && reader.is_indexed(lane, *height + 1) {
                *height += 1;
            }
        }
        self.indexed_heights == lane_heights && self.log.get_assembled_height() > self.target_height
    }

    /// Returns whether the segment was read completely, and has no batch that may still be needed.
    fn index_segment(
        &self,
        committee: &Committee,
        number: u32,
        lane_heights: &[u64],
        unassembled: &mut Vec<(SignedBatchHeader, Location)>,
    ) -> bool {
        let reader = self.log.get_batch_reader();
        let mut batches = Vec::new();
        let result = reader
            .shared
            .records
            .scan_single_segment(number, |location, record| {
                let signed @ SignedBatchHeader { header, .. } =
                    reader.shared.decode_header(record)?;
                if usize::from(header.lane) < lane_heights.len()
                    && !reader.is_indexed(header.lane, header.height)
                    && !has_retired_signature(committee, &signed)
                {
                    batches.push((signed, location));
                }
                Ok(())
            });
        // The status reports an unavailable archive, and the next pass tries again.
        let mut is_complete = result.unwrap_or(false);
        batches.sort_by_key(|(signed, _)| Reverse(signed.header.height));
        let mut ordered_parents = BTreeSet::new();
        for (signed, location) in batches {
            let id = signed.header.compute_id();
            let assembled_height = lane_heights[id.lane];
            if id.height <= assembled_height && (ordered_parents.remove(&id) || self.is_ordered(id))
            {
                reader.mark_ordered(id.lane, id.height, location);
                ordered_parents.insert(signed.header.get_parent_id());
                continue;
            }
            is_complete = false;
            if (assembled_height + 1..=assembled_height + MAX_LEAD_COUNT).contains(&id.height) {
                unassembled.push((signed, location));
            }
        }
        is_complete
    }

    /// Returns whether an ordered child or a finalized header names `id`, so no fork is indexed.
    fn is_ordered(&self, id: BatchId) -> bool {
        let reader = self.log.get_batch_reader();
        match self.log.find_ordering_block((id.lane, id.height)) {
            Some((_, entry)) if entry.height == id.height => entry.get_tip_id(id.lane) == id,
            Some(_) => reader
                .read_ordered(id.lane, id.height + 1)
                .ok()
                .flatten()
                .is_some_and(|child| {
                    SignedBatchHeader::decode_prefix(&child)
                        .is_ok_and(|child| child.header.get_parent_id() == id)
                }),
            None => false,
        }
    }
}
