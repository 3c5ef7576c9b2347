//! The thread that owns the batch store: group commit and checkpoints.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use vatrena_replica::bulk_plane::{BatchToken, Input};
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, stages::Stage};
use vatrena_storage::{BatchWriter, Location};
use vatrena_types::{Batch, BatchId, Height, SignedBatchHeader};

use super::{BulkContext, pipeline::Completion};
use crate::evidence_file::{Evidence, EvidenceFile};

/// Bounds what a restart scans.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// A group is synced once it has this many bytes, even if more batches are waiting.
const MAX_GROUP_BYTES: usize = 8 << 20;

pub(super) enum WriteJob {
    /// The batches of one job share a sync.
    Append(Vec<(BatchToken, Arc<Batch>)>),
    Indexed(IndexedBlock),
    Repaired(BatchId, Location),
    Fork(Box<[SignedBatchHeader; 2]>),
}

/// The last block whose batches are all in the ordered index.
pub(super) struct IndexedBlock {
    pub height: Height,
    pub lane_heights: Vec<u64>,
}

/// `indexed` starts as the recovered block, so that a repair is checkpointed even if no block follows.
pub(super) fn run_writer(
    context: &BulkContext,
    jobs: &QueueReceiver<WriteJob>,
    completions: &QueueSender<Completion>,
    mut writer: BatchWriter,
    mut indexed: IndexedBlock,
) -> Result<()> {
    let mut has_new_entries = false;
    let mut last_checkpoint = Instant::now();
    let (mut tokens, mut batches) = (Vec::new(), Vec::new());
    loop {
        let mut group_bytes = 0;
        let first_job = jobs.pop_with_timeout(STOP_CHECK_INTERVAL);
        let now = Instant::now();
        for job in first_job.into_iter().chain(jobs.drain_items()) {
            match job {
                WriteJob::Append(entries) => {
                    for (token, batch) in entries {
                        group_bytes += batch.get_bytes().len();
                        tokens.push(token);
                        batches.push(batch);
                    }
                }
                WriteJob::Indexed(block) => {
                    indexed = block;
                    has_new_entries = true;
                }
                WriteJob::Repaired(id, location) => {
                    if !(context.log.get_batch_reader()).is_in_gap(id.lane, id.height) {
                        tracing::info!(
                            lane = id.lane.0,
                            height = id.height,
                            "stored a corrupt batch again"
                        );
                    }
                    writer.mark_ordered(id.lane, id.height, location);
                    has_new_entries = true;
                }
                WriteJob::Fork(headers) => store_fork(context, &headers)?,
            }
            if group_bytes >= MAX_GROUP_BYTES {
                break;
            }
        }
        let locations = writer.append_batches(&batches)?;
        writer.sync_batches()?;
        for batch in &batches {
            context.log.cache_batch(batch.clone(), now);
        }
        if !tokens.is_empty() {
            context
                .status
                .stages
                .record_latency(Stage::BatchSync, now.elapsed());
        }
        for (token, location) in tokens.drain(..).zip(locations) {
            completions.try_push(Input::Synced(token, location), 0)?;
        }
        context.verification_queue.offer_batches(&batches);
        batches.clear();

        let is_stopping = context.is_stopping();
        // The reindexer adds entries without a job.
        let reader = context.log.get_batch_reader();
        if (is_stopping || now - last_checkpoint >= CHECKPOINT_INTERVAL)
            && (has_new_entries || !reader.is_index_durable(&indexed.lane_heights))
        {
            writer.write_checkpoint(indexed.height, &indexed.lane_heights)?;
            (last_checkpoint, has_new_entries) = (now, false);
        }
        if is_stopping {
            return Ok(());
        }
    }
}

/// Writes the evidence of a lane fork, replacing any earlier one of that lane.
fn store_fork(context: &BulkContext, headers: &[SignedBatchHeader; 2]) -> Result<()> {
    let name = format!("lane-{}.fork", headers[0].header.lane);
    let file = EvidenceFile::new(
        &context.get_committee(),
        Evidence::LaneFork(Box::new(*headers)),
    );
    Ok(file.write_file(&context.directory.get_evidence_directory(), &name)?)
}
