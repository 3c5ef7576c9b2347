//! The batches that a [recovery](crate::recovery) sets aside.

use std::sync::Arc;

use vatrena_types::{MAX_VALIDATORS, SignedBatchHeader};

use super::{Checkpoint, read_plausible_checkpoint};
use crate::error::Result;
use crate::index::LocationIndex;
use crate::manifest::{MAX_COMMIT_EDIT_COUNT, StoreEdit};
use crate::record_log::RecordReader;
use crate::recovery::Cut;
use crate::segment_store::SegmentStore;
use crate::{LogCursor, LogGap};

/// Lists every stored batch above `kept` in the manifest, and returns their number. The list has no effect before
/// the recovery's commit. A segment that cannot be read completely now is searched again later.
pub(crate) fn quarantine_batches(segments: &Arc<SegmentStore>, kept: &LogCursor) -> Result<u64> {
    let cut = Cut {
        first_segment: u32::MAX,
        kept: kept.clone(),
    };
    let is_excluded = |SignedBatchHeader { header, .. }: &SignedBatchHeader| {
        cut.excludes_batch(0, header.lane.into(), header.height)
    };
    let first_number = find_first_segment(segments, &cut)?;
    let (reader, mut edits) = (RecordReader::new(segments.clone()), Vec::new());
    let numbers = segments.list_numbers()?.into_iter();
    for number in numbers.filter(|number| *number >= first_number) {
        let result = reader.scan_single_segment(number, |location, record| {
            let header = SignedBatchHeader::decode_prefix(record).ok();
            edits.extend(
                header
                    .filter(is_excluded)
                    .map(|header| StoreEdit::QuarantineBatch(location, header)),
            );
            Ok(())
        });
        match result {
            Ok(true) => {}
            Err(error) if !error.is_archive_unavailable() => return Err(error),
            _ => edits.push(StoreEdit::MarkUnindexed(number)),
        }
    }
    for chunk in edits.chunks(MAX_COMMIT_EDIT_COUNT) {
        segments.commit_edits(chunk.to_vec())?;
    }
    Ok(segments.read_state(|state| {
        let headers = state.quarantined_batches.values();
        headers.filter(|header| is_excluded(header)).count() as u64
    }))
}

/// Returns a segment before which no unlisted batch is above `cut`. If the node has assembled abandoned blocks, the
/// agreed ones may order other batches of the same heights, which only the segments have.
fn find_first_segment(segments: &SegmentStore, cut: &Cut) -> Result<u32> {
    let gap = LogGap::read_file(segments.get_store_directory())?;
    let Some((index, checkpoint)) = read_plausible_checkpoint(segments, MAX_VALIDATORS, &gap)?
    else {
        return Ok(0);
    };
    let lanes = checkpoint.lane_heights.iter().enumerate();
    let kept_tips = lanes.filter_map(|(lane, &height)| {
        let kept_height = cut.get_kept_lane_height(lane);
        // A repair may have moved any one of these batches to a later segment.
        let entries = (kept_height..=height).map(|height| index.get_entry(lane, height));
        let numbers = entries.map(|entry| entry.map_or(0, |location| location.position.segment));
        numbers.min().filter(|_| height > kept_height)
    });
    let pending = checkpoint.pending.iter();
    let numbers = kept_tips.chain(pending.map(|batch| batch.location.position.segment));
    Ok(numbers
        .fold(checkpoint.replay_from.segment, u32::min)
        .saturating_sub(1))
}

/// Applies the recoveries that were committed after `checkpoint` was written. The next one makes that durable.
pub(super) fn apply_cuts(
    segments: &SegmentStore,
    index: &LocationIndex,
    checkpoint: &mut Checkpoint,
) {
    for cut in segments.list_cuts() {
        if checkpoint.replay_from.segment >= cut.first_segment {
            continue;
        }
        checkpoint.assembled_height = checkpoint.assembled_height.min(cut.kept.height);
        for (lane, height) in checkpoint.lane_heights.iter_mut().enumerate() {
            let kept_height = cut.get_kept_lane_height(lane).min(*height);
            (kept_height + 1..=*height).for_each(|height| index.erase_entry(lane, height));
            *height = kept_height;
        }
        // The index may have entries above the checkpoint's heights.
        segments.read_state(|state| {
            for SignedBatchHeader { header, .. } in state.quarantined_batches.values() {
                if header.height > cut.get_kept_lane_height(header.lane.into()) {
                    index.erase_entry(header.lane.into(), header.height);
                }
            }
        });
        // An abandoned change may have added lanes.
        checkpoint
            .lane_heights
            .truncate(cut.kept.lane_heights.len());
    }
}
