//! Gives the lanes the stored batches that only a finalized header may select: those that a recovery has
//! quarantined, and those of segments that were restored after an index rebuild.

use std::time::{Duration, Instant};

use anyhow::Result;
use vatrena_replica::bulk_plane::Input;
use vatrena_runtime::{QueueSender, STOP_CHECK_INTERVAL};
use vatrena_storage::BatchReindexer;

use super::{BulkContext, pipeline::Completion};

const MIN_PASS_INTERVAL: Duration = Duration::from_secs(1);
/// The next pass over the unindexed segments waits this many times the duration of the last one.
const INTERVAL_MULTIPLE: u32 = 20;

/// Returns the quarantined batches above the assembled blocks.
pub(super) fn list_quarantined(context: &BulkContext) -> Completion {
    let reader = context.log.get_batch_reader();
    let (mut batches, lane_heights) = (
        reader.list_quarantined(),
        reader.get_assembled_lane_heights(),
    );
    batches.retain(|(signed, _)| {
        let lane_height = lane_heights.get(usize::from(signed.header.lane));
        // A change may have retired the key.
        lane_height.is_some_and(|height| signed.header.height > *height)
            && (context.get_committee().get_epoch() == 0
                || signed.verify_signature(&context.get_committee()))
    });
    Input::Quarantined(batches)
}

pub(super) fn run_reindexer(
    context: &BulkContext,
    completions: &QueueSender<Completion>,
) -> Result<()> {
    let mut reindexer = BatchReindexer::new(&context.log);
    while !context.is_stopping() {
        let started_at = Instant::now();
        let batches =
            reindexer.index_segments(&context.get_committee(), || context.is_stopping())?;
        if !batches.is_empty() {
            let heap_bytes = size_of_val(&batches[..]);
            completions.try_push(Input::Quarantined(batches), heap_bytes)?;
        }
        let due_at =
            Instant::now() + MIN_PASS_INTERVAL.max(INTERVAL_MULTIPLE * started_at.elapsed());
        while Instant::now() < due_at && !context.is_stopping() {
            std::thread::sleep(STOP_CHECK_INTERVAL);
        }
    }
    Ok(())
}
