//! Finds the digest from which a corrupt ordered batch can be fetched again.

use vatrena_lanes::BatchRange;
use vatrena_storage::StorageError;

use crate::log::{LanePosition, Log};

/// Returns the range from the tip of the block that orders the batch down to the batch, or `None`
/// if the batch is not assembled or a header that the search needs is itself being repaired.
pub(super) fn find_repair_range(
    log: &Log,
    (lane, lane_height): LanePosition,
) -> Result<Option<BatchRange>, StorageError> {
    let (mut low, mut high) = (1, log.get_assembled_height());
    while low <= high {
        let middle = low.midpoint(high);
        let Some(block) = log.get_block(middle)? else {
            break;
        };
        let entry = block.header.lanes[usize::from(lane)];
        if entry.get_heights().contains(&lane_height) {
            return Ok(Some(BatchRange {
                tip: entry.get_tip_id(lane),
                first_height: lane_height,
            }));
        } else if entry.height < lane_height {
            low = middle + 1;
        } else {
            high = middle - 1;
        }
    }
    Ok(None)
}
