//! The scan of the log: for each height the header, the results and the batches, each through its index.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::Result;
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::{DirectReader, LanePosition};
use vatrena_types::{BlockHeader, Height};

use super::{DataKind, PositionFile, ScanContext};
use crate::disk_space::measure_spare_bytes;

/// The pass waits while this many records await their repair.
const MAX_UNREPAIRED_COUNT: usize = 4_096;
/// After this long without a repair it continues, and requests further repairs without tracking them.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);
const RECHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A round of checks ends after this many records that are still damaged.
const RECHECK_COUNT: usize = 128;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Record {
    Header,
    Results,
    Batch(LanePosition),
}

impl Record {
    fn get_kind(self) -> DataKind {
        match self {
            Self::Header => DataKind::Header,
            Self::Results => DataKind::Results,
            Self::Batch(_) => DataKind::Batch,
        }
    }
}

struct LogScan<'a> {
    context: &'a ScanContext,
    reader: DirectReader,
    /// By block height.
    unrepaired: BTreeSet<(Height, Record)>,
    /// The members of `unrepaired`, in the order in which they are checked again.
    rechecks: VecDeque<(Height, Record)>,
    rechecked_at: Instant,
    /// When a member of `unrepaired` was last added or removed.
    progressed_at: Instant,
    /// Whether the pass has found damage since it last saw spare disk space.
    has_new_damage: bool,
}

pub(super) fn run_scan(context: &ScanContext, reader: DirectReader) -> Result<()> {
    let (mut file, mut height) = PositionFile::open::<Height>(context, "log");
    if height > 0 {
        tracing::info!("the scan of the log resumes after height {height}");
    }
    let mut scan = LogScan {
        context,
        reader,
        unrepaired: BTreeSet::new(),
        rechecks: VecDeque::new(),
        rechecked_at: Instant::now(),
        progressed_at: Instant::now(),
        has_new_damage: false,
    };
    while !context.supervisor.is_stopping() {
        let stored_height = context.log.get_block_store().get_contiguous_height();
        let end_height = context.log.get_assembled_height().min(stored_height);
        scan.reader.clear_windows();
        context.status.scan.lock().unavailable_batch_count = 0;
        loop {
            let mut report = context.status.scan.lock();
            (report.height, report.end_height) = (height.min(end_height), end_height);
            if height >= end_height {
                report.pass_count += 1;
                height = Height(0);
                break;
            }
            drop(report);
            if context.supervisor.is_stopping() {
                break;
            }
            if file.is_save_due() {
                file.save_position(&scan.get_resume_height(height));
            }
            scan.recheck_records();
            if scan.lacks_disk_space()
                || (scan.unrepaired.len() >= MAX_UNREPAIRED_COUNT && !scan.is_stalled())
            {
                std::thread::sleep(STOP_CHECK_INTERVAL);
            } else {
                scan.verify_height(height + 1);
                // A stop may have cut the block short.
                height += u64::from(!context.supervisor.is_stopping());
            }
        }
        file.save_position(&scan.get_resume_height(height));
        let is_requested = || context.is_pass_requested.swap(false, Relaxed);
        context.wait_for_next_pass(is_requested, || scan.recheck_records());
    }
    Ok(())
}

/// Peers may still repair the record, and a failed write stops the store's next writer.
pub(super) fn report_search_failure(result: vatrena_storage::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot restore an index entry from the segments");
    }
}

impl LogScan<'_> {
    fn is_stalled(&self) -> bool {
        self.unrepaired.len() >= MAX_UNREPAIRED_COUNT
            && self.progressed_at.elapsed() >= REPAIR_TIMEOUT
    }

    /// Finding a damaged header or result record has it fetched, so the pass itself must wait.
    fn lacks_disk_space(&mut self) -> bool {
        let ScanContext {
            directory, config, ..
        } = self.context;
        self.has_new_damage =
            self.has_new_damage && measure_spare_bytes(directory, config.min_free_disk_mib) == 0;
        self.has_new_damage
    }

    /// A restart forgets the unrepaired records, so the pass resumes below them.
    fn get_resume_height(&self, height: Height) -> Height {
        (self.unrepaired.first()).map_or(height, |(lowest, _)| height.min(*lowest - 1))
    }

    fn verify_height(&mut self, height: Height) {
        let (results, _) = self.context.settlements.get_stores();
        if !results
            .get_height_store()
            .verify_record(&mut self.reader, height)
        {
            self.report_damage(height, Record::Results);
            report_search_failure(results.get_height_store().restore_entries(height));
        }
        let blocks = self.context.log.get_block_store();
        match blocks.verify_block(&mut self.reader, height) {
            Ok(block) => block
                .iter()
                .for_each(|block| self.verify_batches(&block.header)),
            Err(error) if error.is_corruption() => {
                self.report_damage(height, Record::Header);
                report_search_failure(blocks.restore_entries(height));
            }
            // It says nothing about the record, which the next pass verifies.
            Err(_) => {}
        }
    }

    fn verify_batches(&mut self, header: &BlockHeader) {
        let batches = self.context.log.get_batch_reader();
        for (lane, lane_height) in header.iter_batches() {
            if !self.context.supervisor.is_stopping()
                && !batches.verify_ordered(&mut self.reader, lane, lane_height)
                && self.confirm_batch((lane, lane_height)) == Some(false)
            {
                self.report_damage(header.height, Record::Batch((lane, lane_height)));
            }
        }
    }

    /// Returns false, and requests the repair, if an ordinary read finds the batch damaged. Returns
    /// `None` after a failure that says nothing about the batch.
    fn confirm_batch(&self, (lane, lane_height): LanePosition) -> Option<bool> {
        let log = &self.context.log;
        match log.get_batch_reader().read_ordered(lane, lane_height) {
            Ok(_) => Some(true),
            Err(error) if error.is_archive_unavailable() => {
                self.context.status.scan.lock().unavailable_batch_count += 1;
                Some(true)
            }
            Err(error) if error.is_corruption() => {
                log.request_repair(lane, lane_height);
                Some(false)
            }
            Err(_) => None,
        }
    }

    fn report_damage(&mut self, height: Height, record: Record) {
        self.has_new_damage = true;
        if self.unrepaired.is_empty() {
            tracing::warn!(
                height = height.0,
                ?record,
                "the scan found damage, and has it repaired"
            );
        }
        if !self.is_stalled() && self.unrepaired.insert((height, record)) {
            self.progressed_at = Instant::now();
            self.rechecks.push_back((height, record));
            self.context.record_damage(record.get_kind(), 1);
        }
    }

    /// Reads some of the unrepaired records as any other reader would, which renews their requests.
    fn recheck_records(&mut self) {
        if self.rechecks.is_empty() || self.rechecked_at.elapsed() < RECHECK_INTERVAL {
            return;
        }
        let context = self.context;
        let mut damaged = Vec::new();
        while damaged.len() < RECHECK_COUNT
            && let Some((height, record)) = self.rechecks.pop_front()
        {
            let is_repaired = match record {
                Record::Header => {
                    let block = context.log.get_block(height).ok().flatten();
                    block
                        .inspect(|block| self.verify_batches(&block.header))
                        .is_some()
                }
                Record::Results => {
                    let (results, _) = context.settlements.get_stores();
                    results.get_height_store().get_record(height).is_ok()
                }
                Record::Batch(position) => self.confirm_batch(position) == Some(true),
            };
            if is_repaired {
                self.unrepaired.remove(&(height, record));
                self.progressed_at = Instant::now();
                context.record_repair(record.get_kind(), 1);
            } else {
                damaged.push((height, record));
            }
        }
        self.rechecks.extend(damaged);
        self.rechecked_at = Instant::now();
    }
}
