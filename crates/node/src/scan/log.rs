//! The scan of the log: for each height the header, the results and the batches, each through its index.

use std::{
    collections::VecDeque,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::Result;
use vatrena_runtime::STOP_CHECK_INTERVAL;
use vatrena_storage::{DirectReader, KnownDamage, LanePosition, RecordKey};
use vatrena_types::{BlockHeader, Height};

use super::{DataKind, PositionFile, ScanContext};

/// The pass waits while this many records await their repair.
const MAX_UNREPAIRED_COUNT: usize = 4_096;
/// After this long without a repair it continues, and requests further repairs without tracking them.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);
const RECHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A round of checks ends after this many records that are still damaged.
const RECHECK_COUNT: usize = 128;

fn get_data_kind(record: RecordKey) -> DataKind {
    match record {
        RecordKey::Header(_) => DataKind::Header,
        RecordKey::Results(_) => DataKind::Results,
        RecordKey::Batch(_) => DataKind::Batch,
    }
}

/// Counts the saved records as unrepaired, until [`run_scan`] has read them successfully.
pub(super) fn load_damage(context: &ScanContext) -> KnownDamage {
    let mut records = context.log.get_batch_reader().get_manifest().get_damage();
    // A header that the store does not list is missing, not damaged, and the ledger may not have its height.
    let heights = context.log.get_block_store().get_heights();
    records.retain(|record, _| match record {
        RecordKey::Header(height) => heights.contains_height(*height),
        RecordKey::Results(_) | RecordKey::Batch(_) => true,
    });
    for &record in records.keys() {
        context.record_damage(get_data_kind(record), 1);
    }
    records
}

struct LogScan<'a> {
    context: &'a ScanContext,
    reader: DirectReader,
    unrepaired: KnownDamage,
    /// Whether a member of `unrepaired` was added or removed since the last save.
    has_unsaved_changes: bool,
    /// The members of `unrepaired`, in the order in which they are checked again.
    rechecks: VecDeque<RecordKey>,
    rechecked_at: Instant,
    /// When a member of `unrepaired` was last added or removed.
    progressed_at: Instant,
    /// Whether the pass has found damage since it last saw spare disk space.
    has_new_damage: bool,
}

pub(super) fn run_scan(
    context: &ScanContext,
    reader: DirectReader,
    saved_damage: KnownDamage,
) -> Result<()> {
    let (mut file, mut height) = PositionFile::open::<Height>(context, "log");
    if height > 0 {
        tracing::info!("the scan of the log resumes after height {height}");
    }
    let mut scan = LogScan {
        context,
        reader,
        rechecks: saved_damage.keys().copied().collect(),
        unrepaired: saved_damage,

        has_unsaved_changes: false,
        rechecked_at: Instant::now(),
        progressed_at: Instant::now(),
        has_new_damage: false,
    };
    scan.clear_restored_headers();
    while !context.supervisor.is_stopping() {
        let stored_height = context.log.get_block_store().get_contiguous_height();
        let end_height = context.log.get_assembled_height().min(stored_height);
        scan.reader.clear_windows();
        context.status.scan.lock().unavailable_batch_count = 0;
        loop {
            // The thread `tiering` verifies the object store.
            height = height.max(
                context
                    .log
                    .get_block_store()
                    .get_height_store()
                    .get_evicted_height(),
            );
            let mut report = context.status.scan.lock();
            (report.height, report.end_height) = (height.min(end_height), end_height);
            if height >= end_height {
                drop(report);
                scan.checkpoint_damaged_stores()?;
                context.status.scan.lock().pass_count += 1;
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
    scan.save_damage();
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
        self.has_new_damage = self.has_new_damage && !self.context.check_spare_disk_space();
        self.has_new_damage
    }

    /// Untracked damage may follow the unrepaired records, so the pass resumes below them.
    fn get_resume_height(&self, height: Height) -> Height {
        let lowest_height = self.unrepaired.values().flatten().min();
        lowest_height.map_or(height, |lowest| height.min(*lowest - 1))
    }

    fn checkpoint_damaged_stores(&self) -> Result<()> {
        let (results, _) = self.context.settlements.get_stores();
        (self.context.log.get_block_store().get_height_store()).checkpoint_after_damage()?;
        Ok(results.get_height_store().checkpoint_after_damage()?)
    }

    /// The repairs become durable before their records leave the manifest. The next call retries a failure.
    fn save_damage(&mut self) {
        if !self.has_unsaved_changes {
            return;
        }
        let (log, (results, _)) = (&self.context.log, self.context.settlements.get_stores());
        let manifest = log.get_batch_reader().get_manifest();
        let result = log
            .get_block_store()
            .sync_blocks()
            .and_then(|()| results.sync_records())
            .and_then(|()| manifest.store_damage(&self.unrepaired));
        match result {
            Ok(()) => self.has_unsaved_changes = false,
            Err(error) => tracing::warn!(%error, "cannot save the known damage"),
        }
    }

    /// Returns whether a damaged batch is readable, also after a crash. If not, it renews the request, even if the
    /// damaged copy is in an unavailable archive.
    fn recheck_batch(&self, (lane, lane_height): LanePosition) -> bool {
        let log = &self.context.log;
        let result = self.confirm_batch((lane, lane_height));
        if result
            .as_ref()
            .is_err_and(|error| error.is_archive_unavailable())
        {
            log.request_repair(lane, lane_height);
        }
        result.is_ok() && log.get_batch_reader().is_entry_durable(lane, lane_height)
    }

    fn verify_height(&mut self, height: Height) {
        let (results, _) = self.context.settlements.get_stores();
        if !results
            .get_height_store()
            .verify_record(&mut self.reader, height)
        {
            self.report_damage(height, RecordKey::Results(height));
            report_search_failure(results.get_height_store().restore_entries(height));
        }
        let blocks = self.context.log.get_block_store();
        match blocks.verify_block(&mut self.reader, height) {
            Ok(block) => block
                .iter()
                .for_each(|block| self.verify_batches(&block.header)),
            Err(error) if error.is_corruption() => {
                self.report_damage(height, RecordKey::Header(height));
                report_search_failure(blocks.restore_entries(height));
            }
            // It says nothing about the record, which the next pass verifies.
            Err(_) => {}
        }
        // The payloads are intact, so nothing is left to fetch.
        let framing_count = self.reader.take_framing_damage_count();
        if framing_count > 0 {
            self.context
                .record_damage(DataKind::Metadata, framing_count);
            self.context
                .record_repair(DataKind::Metadata, framing_count);
        }
    }

    fn verify_batches(&mut self, header: &BlockHeader) {
        let batches = self.context.log.get_batch_reader();
        for (lane, lane_height) in header.iter_batches() {
            if !self.context.supervisor.is_stopping()
                && !batches.verify_ordered(&mut self.reader, lane, lane_height)
            {
                match self.confirm_batch((lane, lane_height)) {
                    Err(error) if error.is_archive_unavailable() => {
                        self.context.status.scan.lock().unavailable_batch_count += 1;
                    }
                    Err(error) if error.is_corruption() => {
                        self.report_damage(header.height, RecordKey::Batch((lane, lane_height)));
                    }
                    // Any other failure says nothing about the batch.
                    _ => {}
                }
            }
        }
    }

    /// Performs an ordinary read of the batch, and requests the repair if it is damaged.
    fn confirm_batch(&self, (lane, lane_height): LanePosition) -> vatrena_storage::Result<()> {
        let log = &self.context.log;
        let result = log.get_batch_reader().read_ordered(lane, lane_height);
        if result.as_ref().is_err_and(|error| error.is_corruption()) {
            log.request_repair(lane, lane_height);
        }
        result.map(drop)
    }

    fn report_damage(&mut self, height: Height, record: RecordKey) {
        self.has_new_damage = true;
        if self.unrepaired.is_empty() {
            tracing::warn!(
                height = height.0,
                ?record,
                "corrupt record; repair requested"
            );
        }
        if !self.is_stalled() {
            self.track_record(record, Some(height));
        }
    }

    fn track_record(&mut self, record: RecordKey, height: Option<Height>) {
        if self.unrepaired.insert(record, height).is_none() {
            self.has_unsaved_changes = true;
            self.progressed_at = Instant::now();
            self.rechecks.push_back(record);
            self.context.record_damage(get_data_kind(record), 1);
        }
    }

    /// Tracks the headers and batches that other readers have found corrupt, if they still are.
    fn track_failed_reads(&mut self) {
        let log = &self.context.log;
        let blocks = log.get_block_store();
        for height in blocks.get_corrupt_heights() {
            self.track_if_corrupt(RecordKey::Header(height), |_| {
                blocks.get_block(height).map(drop)
            });
        }
        for position in log.take_failed_reads() {
            self.track_if_corrupt(RecordKey::Batch(position), |scan| {
                scan.confirm_batch(position)
            });
        }
    }

    fn track_if_corrupt(
        &mut self,
        record: RecordKey,
        read_record: impl Fn(&Self) -> vatrena_storage::Result<()>,
    ) {
        // The repair of the store's segments fetches evicted records in their order, and reports that.
        if self.unrepaired.len() < MAX_UNREPAIRED_COUNT
            && !self.context.log.is_evicted(record)
            && !self.unrepaired.contains_key(&record)
            && !self.context.supervisor.is_stopping()
            && read_record(self).is_err_and(|error| error.is_corruption())
        {
            self.track_record(record, None);
        }
    }

    fn untrack_record(&mut self, record: RecordKey) {
        self.unrepaired.remove(&record);
        self.has_unsaved_changes = true;
        self.progressed_at = Instant::now();
        self.context.record_repair(get_data_kind(record), 1);
    }

    /// Clears the saved headers that are readable, before it verifies their batches at `scan_mib_s`.
    fn clear_restored_headers(&mut self) {
        let blocks = self.context.log.get_block_store();
        let mut headers = Vec::new();
        for record in std::mem::take(&mut self.rechecks) {
            if let RecordKey::Header(height) = record
                && !self.context.supervisor.is_stopping()
                && !blocks.is_corrupt(height)
                && let Ok(Some(block)) = blocks.get_block(height)
            {
                self.untrack_record(record);
                headers.push(block.header);
            } else {
                self.rechecks.push_back(record);
            }
        }
        for header in &headers {
            self.verify_batches(header);
            self.recheck_records();
        }
    }

    /// Reads some of the unrepaired records as any other reader would, which renews their requests.
    /// Without spare disk space, it requests no header or result record.
    fn recheck_records(&mut self) {
        if self.rechecked_at.elapsed() < RECHECK_INTERVAL {
            return;
        }
        let context = self.context;
        let blocks = context.log.get_block_store();
        let (results, _) = context.settlements.get_stores();
        let results = results.get_height_store();
        let is_disk_low = !self.rechecks.is_empty() && !self.context.check_spare_disk_space();
        let mut damaged = Vec::new();
        while damaged.len() < RECHECK_COUNT
            && let Some(record) = self.rechecks.pop_front()
        {
            let is_repaired = match record {
                _ if context.log.is_evicted(record) => true,
                RecordKey::Header(height) if is_disk_low && blocks.is_corrupt(height) => false,
                RecordKey::Results(height) if is_disk_low && results.is_corrupt(height) => false,
                RecordKey::Header(height) => {
                    let block = context.log.get_block(height).ok().flatten();
                    if block.is_none() && !is_disk_low && !blocks.is_corrupt(height) {
                        blocks.request_repair(height);
                    }
                    block
                        .inspect(|block| self.verify_batches(&block.header))
                        .is_some()
                }
                // `None` for a stored height means that its archive is unavailable.
                RecordKey::Results(height) => results
                    .get_record(height)
                    .is_ok_and(|value| value.is_some() || !results.contains_height(height)),
                RecordKey::Batch(position) => self.recheck_batch(position),
            };
            if is_repaired {
                self.untrack_record(record);
            } else {
                damaged.push(record);
            }
        }
        self.rechecks.extend(damaged);
        self.track_failed_reads();
        self.save_damage();
        self.rechecked_at = Instant::now();
    }
}
