//! Restores damaged entries of the batch index from the segments between their intact neighbors.

use std::collections::HashMap;

use vatrena_types::{
    BatchHeader, BatchId, Committee, LaneEntry, SignedBatchHeader, ValidatorIndex,
};

use super::{BatchReader, rebuild::has_retired_signature};
use crate::index::DamagedRange;
use crate::{LanePosition, Location, Result};

/// The search for the batches of consecutive damaged entries. It reads one segment per step.
pub struct BatchSearch {
    reader: BatchReader,
    lane: ValidatorIndex,
    range: DamagedRange,
    /// The location and the parent of each batch found at a damaged height, ordered or not.
    candidates: HashMap<BatchId, (Location, BatchId)>,
}

impl BatchSearch {
    /// Returns `None` if the entry of the batch is intact, or no entry near it is.
    pub fn start_around(reader: &BatchReader, (lane, lane_height): LanePosition) -> Option<Self> {
        let shared = &reader.shared;
        let last_height = *shared
            .assembled_lane_heights
            .lock()
            .get(usize::from(lane))?;
        let last_segment = *shared.records.segments.files.list_numbers().ok()?.last()?;
        let key = (lane.into(), lane_height);
        Some(Self {
            range: (shared.index).find_damaged_range(key, last_height, last_segment)?,
            reader: reader.clone(),
            lane,
            candidates: HashMap::new(),
        })
    }

    /// Iterates over the entries that were damaged at the start, and are not restored.
    pub fn iter_damaged(&self) -> impl Iterator<Item = LanePosition> {
        (self.range.heights.clone().map(|height| (self.lane, height)))
            .filter(|&(lane, height)| !self.reader.is_indexed(lane, height))
    }

    /// Collects the candidates of the next segment. Returns false if no segment is left.
    pub fn scan_next_segment(&mut self, committee: &Committee) -> Result<bool> {
        let Some(number) = self.range.segments.next() else {
            return Ok(false);
        };
        let shared = &self.reader.shared;
        shared
            .records
            .scan_single_segment(number, |location, record| {
                let signed @ SignedBatchHeader { header, .. } = shared.decode_header(record)?;
                if header.lane == self.lane
                    && self.range.heights.contains(&header.height)
                    && !has_retired_signature(committee, &signed)
                {
                    (self.candidates)
                        .insert(header.compute_id(), (location, header.get_parent_id()));
                }
                Ok(())
            })?;
        Ok(true)
    }

    /// Reads all segments of the search, and returns the header of each batch at a damaged height, ordered or not.
    pub fn read_candidates(&self) -> Result<Vec<BatchHeader>> {
        let (shared, mut headers) = (&self.reader.shared, Vec::new());
        for number in self.range.segments.clone() {
            shared.records.scan_single_segment(number, |_, record| {
                let header = shared.decode_header(record)?.header;
                let is_damaged =
                    header.lane == self.lane && self.range.heights.contains(&header.height);
                headers.extend(is_damaged.then_some(header));
                Ok(())
            })?;
        }
        Ok(headers)
    }

    /// Indexes the candidates that `entry`, the lane's entry in a finalized block, orders. Only the
    /// digests from its tip down select them, so no fork is indexed. The next checkpoint writes the entries.
    pub fn restore_entries(&self, entry: &LaneEntry) {
        let mut id = entry.get_tip_id(self.lane);
        for _ in entry.get_heights() {
            id = if let Some(&(location, parent_id)) = self.candidates.get(&id) {
                if !self.reader.is_indexed(id.lane, id.height) {
                    self.reader.mark_ordered(id.lane, id.height, location);
                }
                parent_id
            } else if let Ok(Some(bytes)) = self.reader.read_ordered(id.lane, id.height)
                && let Ok(signed) = SignedBatchHeader::decode_prefix(&bytes)
                && signed.header.compute_id() == id
            {
                signed.header.get_parent_id()
            } else {
                return;
            };
        }
    }
}
