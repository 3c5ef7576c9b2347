//! The threads that read and decode batches for an executor that lags.
//!
//! Decoding hashes every transaction, which costs more than executing it. On one thread, a node whose
//! batches have left the cache would catch up little faster than the ledger grows.

use std::{collections::VecDeque, sync::Arc};

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender};
use vatrena_types::{Batch, BlockHeader, ValidatorIndex};

use crate::ExecutionContext;

const JOB_BATCH_COUNT: usize = 4;
/// Bounds the prefetched batches to 64 MiB.
const MAX_PENDING_JOBS: usize = 16;
/// The threads mostly wait for the disk, if the batches have left the page cache too.
const THREADS_PER_CORE: usize = 2;

/// The lane and the height of a batch.
type BatchPosition = (ValidatorIndex, u64);
/// `None` for a batch that could not be read.
type Batches = Vec<Option<Arc<Batch>>>;

/// The `execution-parse` threads, which end when it is dropped.
pub struct Prefetcher(Sender<(Vec<BatchPosition>, Sender<Batches>)>);

impl Prefetcher {
    pub fn start_threads(context: &Arc<ExecutionContext>) -> Result<Self> {
        let (sender, jobs) = crossbeam_channel::unbounded();
        let prefetcher = Self(sender);
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        for _ in 0..(THREADS_PER_CORE * core_count).min(MAX_PENDING_JOBS) {
            let jobs = jobs.clone();
            context.spawn_thread("execution-parse", move |context| {
                while let Ok((positions, reply)) = jobs.recv() {
                    let read_batch = |(lane, height)| context.log.read_batch(lane, height).ok();
                    // The receiver is gone only when the node stops.
                    _ = reply.send(positions.into_iter().map(read_batch).collect());
                }
                Ok(())
            })?;
        }
        Ok(prefetcher)
    }

    /// Yields one item for each batch of `block`, in the order of its `iter_batches`.
    pub fn iter_batches(&self, block: &BlockHeader) -> impl Iterator<Item = Option<Arc<Batch>>> {
        let mut positions = block.iter_batches();
        let mut pending_jobs = VecDeque::<Receiver<Batches>>::new();
        let receive_job = move || {
            while pending_jobs.len() < MAX_PENDING_JOBS {
                let job_positions = Vec::from_iter(positions.by_ref().take(JOB_BATCH_COUNT));
                if job_positions.is_empty() {
                    break;
                }
                let (reply, batches) = crossbeam_channel::bounded(1);
                self.0.send((job_positions, reply)).ok()?;
                pending_jobs.push_back(batches);
            }
            pending_jobs.pop_front()?.recv().ok()
        };
        std::iter::from_fn(receive_job).fuse().flatten()
    }
}
