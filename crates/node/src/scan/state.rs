//! The scan of the files that the node can write again by itself: snapshots, the sequence and feed indexes,
//! checkpoints, the changes and the chain id.

use std::mem::take;

use anyhow::Result;
use vatrena_storage::{
    DirectReader, read_checksummed,
    sequence_index::{ScanPosition, ScanStep},
    snapshot_store::{SnapshotFaults, verify_snapshots},
    write_checksummed,
};
use vatrena_types::{Digest, Height};

use super::{DataKind, PositionFile, ScanContext, restart_window::RestartWindow};
use crate::node::CHAIN_ID_FILE_VERSION;

struct StateScan<'a> {
    context: &'a ScanContext,
    reader: DirectReader,
    restart_window: RestartWindow,
    unrepaired_run_count: u64,
    /// The last height of each run of the feed index that awaits its rebuild.
    unrepaired_feed_heights: Vec<Height>,
    unrepaired_snapshot_count: u64,
    /// The height of the newest snapshot when one was last found damaged.
    damaged_snapshot_height: Height,
}

pub(super) fn run_scan(context: &ScanContext, reader: DirectReader) -> Result<()> {
    let (mut file, mut position) = PositionFile::open::<ScanPosition>(context, "sequence-index");
    let (_, index) = context.settlements.get_stores();
    let mut scan = StateScan {
        context,
        reader,
        restart_window: RestartWindow::new(context),
        unrepaired_run_count: 0,
        unrepaired_feed_heights: Vec::new(),
        unrepaired_snapshot_count: 0,
        damaged_snapshot_height: Height(0),
    };
    while !context.supervisor.is_stopping() {
        scan.repair_metadata()?;
        scan.verify_snapshots();
        while !context.supervisor.is_stopping() {
            match index.scan_pages(&mut position, &mut scan.reader)? {
                ScanStep::Verified { repaired_count } => {
                    context.record_damage(DataKind::SequenceIndex, repaired_count);
                    context.record_repair(DataKind::SequenceIndex, repaired_count);
                }
                ScanStep::Discarded => {
                    scan.unrepaired_run_count += 1;
                    context.record_damage(DataKind::SequenceIndex, 1);
                }
                ScanStep::Finished => {
                    position = ScanPosition::default();
                    break;
                }
            }
            scan.poll_repairs();
            if file.is_save_due() {
                file.save_position(&position);
            }
        }
        file.save_position(&position);
        scan.verify_feed_index()?;
        context.wait_for_next_pass(|| false, || scan.poll_repairs());
    }
    Ok(())
}

impl StateScan<'_> {
    fn repair_metadata(&self) -> Result<()> {
        let context = self.context;
        let path = context.directory.get_chain_id_path();
        let stored_id = read_checksummed::<Digest>(&path, CHAIN_ID_FILE_VERSION);
        let is_id_damaged = stored_id.map_or_else(
            |error| error.is_corruption(),
            |id| id != Some(context.chain_id),
        );
        if is_id_damaged {
            write_checksummed(&path, CHAIN_ID_FILE_VERSION, &context.chain_id)?;
        }
        let (results, _) = context.settlements.get_stores();
        let count = u64::from(is_id_damaged)
            + u64::from(
                context
                    .log
                    .get_batch_reader()
                    .get_manifest()
                    .repair_copies()?,
            )
            + context.epochs.repair_files()?
            + u64::from(context.log.get_block_store().repair_checkpoint()?)
            + u64::from(results.get_height_store().repair_checkpoint()?);
        if count > 0 {
            tracing::warn!(
                count,
                "the scan wrote damaged manifest, checkpoint, changes or chain id files again"
            );
            context.record_damage(DataKind::Metadata, count);
            context.record_repair(DataKind::Metadata, count);
        }
        Ok(())
    }

    fn verify_snapshots(&mut self) {
        let context = self.context;
        // Before the first snapshot there is none to miss.
        let expects_current = context.status.snapshot_height.get() > 0;
        let directory = context.directory.get_snapshot_directory();
        let is_cancelled = || context.supervisor.is_stopping();
        let mut faults = verify_snapshots(&directory, &mut self.reader, is_cancelled);
        faults.lacks_current &= expects_current && self.unrepaired_snapshot_count == 0;
        if faults != SnapshotFaults::default() {
            let count = faults.corrupt_count + u64::from(faults.lacks_current);
            self.unrepaired_snapshot_count += count;
            self.damaged_snapshot_height = Height(context.status.snapshot_height.get());
            context.record_damage(DataKind::Snapshot, count);
            context.settlements.request_snapshot();
        }
    }

    fn verify_feed_index(&mut self) -> Result<()> {
        let (context, index) = (self.context, self.context.settlements.get_feed_index());
        let (mut file, mut position) = PositionFile::open::<(Height, u64)>(context, "feed-index");
        while !context.supervisor.is_stopping() {
            match index.scan_pages(&mut position, &mut self.reader)? {
                ScanStep::Verified { .. } => {}
                ScanStep::Discarded => {
                    self.unrepaired_feed_heights.push(position.0 - 1);
                    context.record_damage(DataKind::FeedIndex, 1);
                }
                ScanStep::Finished => {
                    position = Default::default();
                    break;
                }
            }
            self.poll_repairs();
            if file.is_save_due() {
                file.save_position(&position);
            }
        }
        file.save_position(&position);
        Ok(())
    }

    fn poll_repairs(&mut self) {
        let context = self.context;
        let (results, index) = context.settlements.get_stores();
        self.restart_window.advance_if_due(context);
        results.get_height_store().close_expired_files();
        context.log.get_block_store().close_expired_files();
        self.unrepaired_feed_heights.retain(|height| {
            let gaps = context.settlements.get_feed_index().list_gaps();
            let is_missing = gaps.iter().any(|gap| gap.contains(height));
            context.record_repair(DataKind::FeedIndex, u64::from(!is_missing));
            is_missing
        });
        if self.unrepaired_run_count > 0 && index.find_gap().is_none() {
            context.record_repair(
                DataKind::SequenceIndex,
                take(&mut self.unrepaired_run_count),
            );
        }
        if self.unrepaired_snapshot_count > 0
            && context.status.snapshot_height.get() > self.damaged_snapshot_height
        {
            context.record_repair(
                DataKind::Snapshot,
                take(&mut self.unrepaired_snapshot_count),
            );
        }
    }
}
