//! The queues between the bulk thread and its workers, and the thread that reads for peers.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use vatrena_lanes::{Input, ReadRequest};
use vatrena_storage::{BatchWriter, Location};

use super::{
    verifier::{VerificationJob, run_verifier},
    writer::{IndexedBlock, WriteJob, run_writer},
};
use crate::{
    context::{Context, STOP_CHECK_INTERVAL},
    log::LogError,
    queue::Queue,
};

/// A worker's result, and the batch bytes that left the pipeline with it.
pub(super) type Completion = (Input<Location>, usize);

/// These queues never drop an item. The bulk thread bounds their total: it stops reading from its
/// peers while too many bytes are between [`Pipeline::live_batches`] and [`Pipeline::completions`].
pub(super) struct Pipeline {
    pub live_batches: Queue<VerificationJob>,
    /// Has its own threads, so that catch-up does not delay acknowledgements.
    pub catch_up_batches: Queue<VerificationJob>,
    pub writes: Queue<WriteJob>,
    pub reads: Queue<ReadRequest<Location>>,
    pub completions: Queue<Completion>,
}

impl Pipeline {
    pub fn start_workers(
        context: &Arc<Context>,
        batch_writer: BatchWriter,
        indexed: IndexedBlock,
    ) -> Result<Arc<Self>> {
        let pipeline = Arc::new(Self {
            live_batches: Queue::new_unbounded(),
            catch_up_batches: Queue::new_unbounded(),
            writes: Queue::new_unbounded(),
            reads: Queue::new_unbounded(),
            completions: Queue::new_unbounded(),
        });
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        for (name, thread_count, is_catch_up) in [
            ("verify", (core_count / 2).clamp(1, 4), false),
            ("verify-catch-up", (core_count / 4).clamp(1, 2), true),
        ] {
            let pool_lock = Arc::new(parking_lot::Mutex::new(()));
            for _ in 0..thread_count {
                let (pipeline, pool_lock) = (pipeline.clone(), pool_lock.clone());
                context.spawn_thread(name, move |context| {
                    let jobs = if is_catch_up {
                        &pipeline.catch_up_batches
                    } else {
                        &pipeline.live_batches
                    };
                    run_verifier(context, &pipeline, jobs, &pool_lock);
                    Ok(())
                })?;
            }
        }
        let (for_writer, for_reader) = (pipeline.clone(), pipeline.clone());
        context.spawn_thread("batch-writer", move |context| {
            run_writer(context, &for_writer, batch_writer, indexed)
        })?;
        context.spawn_thread("batch-reader", move |context| {
            run_reader(context, &for_reader)
        })?;
        context.spawn_thread("batch-repair", |context| {
            super::repair::run_repairer(context);
            Ok(())
        })?;
        Ok(pipeline)
    }
}

fn run_reader(context: &Context, pipeline: &Pipeline) -> Result<()> {
    while !context.is_stopping() {
        if let Some(request) = pipeline.reads.pop_with_timeout(STOP_CHECK_INTERVAL) {
            let bytes = read_batch(context, &request).unwrap_or_else(|error| {
                tracing::warn!(batch = ?request.range.tip, %error, "cannot read a batch for a peer");
                None
            });
            pipeline.completions.push((Input::Read(request, bytes), 0));
        }
    }
    Ok(())
}

fn read_batch(
    context: &Context,
    request: &ReadRequest<Location>,
) -> Result<Option<Bytes>, LogError> {
    let id = request.range.tip;
    let result = match request.location {
        Some(location) => context.log.read_unordered_bytes(id, location),
        None => context.log.read_batch_bytes(id.lane, id.height),
    };
    match result {
        Err(LogError::Unavailable { .. }) => Ok(None),
        result => result.map(Some),
    }
}
