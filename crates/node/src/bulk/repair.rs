//! The thread that has corrupt ordered batches fetched again.
//!
//! Damage rarely ends at one record. From each batch that a reader reports, the thread examines
//! the following blocks, so that a lost segment is fetched in parallel and not one read at a time.
//! Of an unavailable archive, it requests only the blocks around one that execution needs. Without spare
//! disk space, it requests nothing else either. A damaged index entry that no peer repairs is restored from
//! the node's own segments.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use vatrena_lanes::BatchRange;
use vatrena_replica::routing::BulkInput;
use vatrena_runtime::{QueueSender, STOP_CHECK_INTERVAL};
use vatrena_storage::{BatchSearch, FinalizedLog, LanePosition, RepairPriority};
use vatrena_types::{Height, LaneEntry, MAX_BATCH_BYTES, ValidatorIndex};

use super::BulkContext;

/// The scan pauses while this many batches are being fetched.
const MAX_REQUESTED_BATCHES: usize = 512;
/// The scan ends after this many consecutive intact batches.
const INTACT_RUN_LENGTH: usize = 256;
/// Bounds the headers read between two checks of the stop signal.
const MAX_BLOCKS_PER_STEP: usize = 4_096;
/// With a batch of an unavailable archive, those of this many later blocks are requested too.
const ARCHIVE_WINDOW_BLOCKS: u64 = 128;
/// The time between two passes while batches arrive. With little free space, a pass requests only one block.
const ACTIVE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// After this long, a batch that is still corrupt may be requested again.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(5);
/// After this long, the segments may be searched again for the batch of a damaged index entry.
const SEARCH_RETRY_INTERVAL: Duration = Duration::from_secs(600);

struct Scan {
    next_height: Height,
    intact_count: usize,
}

struct Repairer<'a> {
    context: &'a BulkContext,
    bulk: QueueSender<BulkInput>,
    requested: BTreeMap<LanePosition, Instant>,
    scan: Option<Scan>,
    search: Option<BatchSearch>,
    searched: BTreeMap<LanePosition, Instant>,
}

pub(super) fn run_repairer(context: &BulkContext, bulk: QueueSender<BulkInput>) {
    let mut repairer = Repairer {
        context,
        bulk,
        requested: BTreeMap::new(),
        scan: None,
        search: None,
        searched: BTreeMap::new(),
    };
    let mut active_until = Instant::now();
    while !context.is_stopping() {
        std::thread::sleep(match Instant::now() < active_until {
            true => ACTIVE_POLL_INTERVAL,
            false => STOP_CHECK_INTERVAL,
        });
        repairer.start_search();
        repairer.advance_search();
        repairer.requested.retain(|&position, requested_at| {
            let is_pending = requested_at.elapsed() < REPAIR_TIMEOUT;
            let has_arrived = is_pending && !is_unreadable(&context.log, position);
            if has_arrived {
                active_until = Instant::now() + 2 * STOP_CHECK_INTERVAL;
            }
            is_pending && !has_arrived
        });
        repairer.request_reported();
        repairer.advance_scan();
    }
}

impl Repairer<'_> {
    /// Returns whether there is space for `priority` beyond what the requested batches may take.
    fn has_disk_space(&self, priority: RepairPriority) -> bool {
        let requested_bytes = (self.requested.len() * MAX_BATCH_BYTES) as u64;
        self.context
            .log
            .get_disk_budget()
            .measure_space()
            .map_or(priority == RepairPriority::Required, |space| {
                space.get_repair_bytes(priority) > requested_bytes
            })
    }

    /// Returns whether the batches of the block at `height` may be fetched before the node needs them. While sealed
    /// segments are being written again, an evicted block outside their window would be evicted again before its use.
    fn can_prefetch(&self, height: Height) -> bool {
        let log = &self.context.log;
        match log.get_sealed_log().and_then(|log| log.get_repair_window()) {
            Some(window) if height <= log.get_evicted_cursor().height => {
                window.contains(&height) && self.has_disk_space(RepairPriority::Required)
            }
            _ => self.has_disk_space(RepairPriority::Optional),
        }
    }

    /// Starts to search the segments for one unindexed batch whose request has timed out.
    fn start_search(&mut self) {
        let reader = self.context.log.get_batch_reader();
        (self.searched).retain(|_, searched_at| searched_at.elapsed() < SEARCH_RETRY_INTERVAL);
        let is_due = |&(position, requested_at): &(&LanePosition, &Instant)| {
            requested_at.elapsed() >= REPAIR_TIMEOUT
                && !self.searched.contains_key(position)
                && !reader.is_indexed(position.0, position.1)
        };
        if self.search.is_none()
            && let Some((&position, _)) = self.requested.iter().find(is_due)
        {
            self.search = BatchSearch::start_around(reader, position);
            let positions = self.search.iter().flat_map(BatchSearch::iter_damaged);
            let now = Instant::now();
            (self.searched).extend(positions.chain([position]).map(|position| (position, now)));
        }
    }

    fn advance_search(&mut self) {
        let Some(mut search) = self.search.take() else {
            return;
        };
        match search.scan_next_segment(&self.context.get_committee()) {
            Ok(true) => {}
            Ok(false) => return,
            Err(error) => tracing::warn!(%error, "cannot search a segment for an unindexed batch"),
        }
        for position in search.iter_damaged() {
            if let Some((_, entry)) = self.context.log.find_ordering_block(position) {
                search.restore_entries(&entry);
            }
        }
        if search.iter_damaged().next().is_some() {
            self.search = Some(search);
        }
    }

    fn request_reported(&mut self) {
        let log = &self.context.log;
        for ((lane, lane_height), priority) in log.take_corrupt_batches() {
            if !self.requested.contains_key(&(lane, lane_height))
                && self.has_disk_space(priority)
                && let Some((next_height, entry)) = log.find_ordering_block((lane, lane_height))
            {
                if is_corrupt(log, (lane, lane_height)) {
                    self.request_batches(lane, &entry, is_corrupt);
                    // A paused scan must not delay this one.
                    if (self.scan.as_ref()).is_some_and(|scan| !self.can_prefetch(scan.next_height))
                        && self.can_prefetch(next_height)
                    {
                        self.scan = None;
                    }
                    self.scan.get_or_insert(Scan {
                        next_height,
                        intact_count: 0,
                    });
                } else if self.request_batches(lane, &entry, is_unreadable) {
                    self.request_archive_window(next_height, priority);
                }
            }
        }
    }

    fn request_archive_window(&mut self, first_height: Height, priority: RepairPriority) {
        let log = &self.context.log;
        let heights = Height::iter_range(first_height..=first_height + ARCHIVE_WINDOW_BLOCKS);
        for block in heights.filter_map(|height| log.get_required_block(height).ok()?) {
            if self.requested.len() >= MAX_REQUESTED_BATCHES || !self.has_disk_space(priority) {
                return;
            }
            for (lane, entry) in block.header.iter_advanced_lanes() {
                self.request_batches(lane, entry, is_unreadable);
            }
        }
    }

    fn advance_scan(&mut self) {
        let log = &self.context.log;
        for _ in 0..MAX_BLOCKS_PER_STEP {
            let has_room = (self.scan.as_ref())
                .is_some_and(|scan| self.can_prefetch(scan.next_height))
                && self.requested.len() < MAX_REQUESTED_BATCHES;
            let Some(mut scan) = self.scan.take_if(|_| has_room) else {
                return;
            };
            if scan.intact_count >= INTACT_RUN_LENGTH
                || scan.next_height > log.get_assembled_height()
            {
                return;
            }
            // The reader of a later batch starts a new scan once this header is repaired.
            let Ok(Some(block)) = log.get_block(scan.next_height) else {
                return;
            };
            for (lane, entry) in block.header.iter_advanced_lanes() {
                scan.intact_count += entry.batch_count as usize;
                if self.request_batches(lane, entry, is_corrupt) {
                    scan.intact_count = 0;
                }
            }
            scan.next_height += 1;
            self.scan = Some(scan);
        }
    }

    /// Requests the batches of `entry` from its tip, whose digest is known, down to the lowest
    /// one for which `needs_copy` holds. Returns whether there is one.
    fn request_batches(
        &mut self,
        lane: ValidatorIndex,
        entry: &LaneEntry,
        needs_copy: fn(&FinalizedLog, LanePosition) -> bool,
    ) -> bool {
        let log = &self.context.log;
        let Some(first_height) = entry
            .get_heights()
            .find(|&height| needs_copy(log, (lane, height)))
        else {
            return false;
        };
        if !self.requested.contains_key(&(lane, first_height)) {
            let now = Instant::now();
            self.requested
                .extend((first_height..=entry.height).map(|height| ((lane, height), now)));
            let range = BatchRange {
                tip: entry.get_tip_id(lane),
                first_height,
            };
            self.bulk.push_or_drop(BulkInput::Repair(range), 0);
        }
        true
    }
}

fn is_corrupt(log: &FinalizedLog, (lane, height): LanePosition) -> bool {
    let result = log.get_batch_reader().read_ordered(lane, height);
    result.is_err_and(|error| error.is_corruption())
}

fn is_unreadable(log: &FinalizedLog, (lane, height): LanePosition) -> bool {
    let result = log.get_batch_reader().read_ordered(lane, height);
    result.is_err_and(|error| error.is_corruption() || error.is_archive_unavailable())
}

#[cfg(test)]
mod tests {
    use vatrena_storage::LogGap;
    use vatrena_storage::{BatchStore, BlockStore, LogCursor};
    use vatrena_types::{
        BatchId, BlockHeader, Digest, FinalizedBlock,
        testing::{TestNetwork, extend_block},
    };

    use super::*;

    #[test]
    fn finds_the_block_of_a_batch_on_either_side_of_the_absent_headers() {
        let (directory, lane) = (tempfile::tempdir().unwrap(), ValidatorIndex(0));
        let blocks = BlockStore::open(&directory.path().join("blocks")).unwrap();
        let (_writer, reader, _) = BatchStore::open(&directory.path().join("batches"), 1).unwrap();
        let log = FinalizedLog::new(blocks.clone(), reader, Height(100), 0);
        let mut header = BlockHeader::create_genesis(&TestNetwork::new(1).committee);
        let stored_heights = || (1..=10).chain(91..=100);
        for height in 1..=100 {
            let digest = Digest::ZERO;
            header = extend_block(
                &header,
                &[BatchId {
                    lane,
                    height,
                    digest,
                }],
            );
            if height == 90 {
                (log.store_gap(LogGap::create_unfilled(LogCursor::from(&header)))).unwrap();
            }
            if stored_heights().any(|stored| stored == height) {
                let (header, certificate) = (header.clone(), None);
                blocks
                    .put_block(&FinalizedBlock {
                        header,
                        certificate,
                    })
                    .unwrap();
            }
        }
        for height in stored_heights() {
            let block_height = log
                .find_ordering_block((lane, height))
                .map(|(height, _)| height);
            assert_eq!(block_height, Some(Height(height)));
        }
    }
}
