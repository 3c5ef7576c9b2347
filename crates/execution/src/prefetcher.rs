//! The threads that read and decode batches for an executor that lags.
//!
//! Decoding hashes every transaction, which costs more than executing it. On one thread, a node whose
//! batches have left the cache would catch up little faster than the ledger grows. The jobs span blocks, so the
//! slowest read of a block does not leave the other threads idle.

use std::{collections::VecDeque, sync::Arc};

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender};
use vatrena_storage::FinalizedLog;
use vatrena_types::{Batch, BlockHeader, Height, ValidatorIndex};

use crate::ExecutionContext;

/// A job has this size if its batches are like the recent ones.
const TARGET_JOB_BYTES: usize = 384 << 10;
/// A job ends early with the batch that reaches this size.
const MAX_JOB_BYTES: usize = 1 << 20;
const MAX_JOB_BATCH_COUNT: usize = 32;
/// Bounds the prefetched batches to 64 MiB.
const MAX_PENDING_JOBS: usize = 32;
const MAX_THREAD_COUNT: usize = 16;
/// The threads mostly wait for the disk, if the batches have left the page cache too.
const THREADS_PER_CORE: usize = 2;
/// A block closer to the assembled height is in the cache.
const MIN_LAG_BLOCKS: u64 = 4;
/// Bounds the search for uncached batches.
const MAX_LEAD_BLOCKS: u64 = 32;

/// The lane and the height of a batch.
type BatchPosition = (ValidatorIndex, u64);
/// Those of a prefix of the job, up to the first batch that could not be read.
type Batches = Vec<Arc<Batch>>;

/// The `execution-parse` threads, which end when it is dropped.
pub struct Prefetcher {
    log: Arc<FinalizedLog>,
    jobs: Sender<(Vec<BatchPosition>, Sender<Batches>)>,
    /// The block that is being read.
    height: Height,
    /// The last block whose uncached batches have been added to `positions`.
    listed_height: Height,
    /// In execution order: the rest of the received job, those of `pending_jobs`, and those without a job.
    positions: VecDeque<BatchPosition>,
    /// How many of `positions` have a job.
    requested_count: usize,
    /// Each with its number of positions.
    pending_jobs: VecDeque<(usize, Receiver<Batches>)>,
    received: VecDeque<Option<Arc<Batch>>>,
    mean_batch_bytes: usize,
}

impl Prefetcher {
    pub fn start_threads(context: &Arc<ExecutionContext>) -> Result<Self> {
        let (sender, jobs) = crossbeam_channel::unbounded();
        let prefetcher = Self {
            log: context.log.clone(),
            jobs: sender,
            height: Height(0),
            listed_height: Height(0),
            positions: VecDeque::new(),
            requested_count: 0,
            pending_jobs: VecDeque::new(),
            received: VecDeque::new(),
            mean_batch_bytes: TARGET_JOB_BYTES,
        };
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        for _ in 0..(THREADS_PER_CORE * core_count).min(MAX_THREAD_COUNT) {
            let jobs = jobs.clone();
            context.spawn_thread("execution-parse", move |context| {
                while let Ok((positions, reply)) = jobs.recv() {
                    // The receiver is gone only when the node stops.
                    _ = reply.send(read_batches(&context.log, positions));
                }
                Ok(())
            })?;
        }
        Ok(prefetcher)
    }

    /// Call it for consecutive blocks, and then [`Self::take_batch`] for each batch of `block` in order.
    pub fn begin_block(&mut self, block: &BlockHeader) {
        self.height = block.height;
        if self.listed_height < block.height {
            self.listed_height = block.height;
            if self.is_lagging(block.height) {
                self.list_batches(block);
            }
        }
        self.start_jobs();
    }

    /// Returns `None` if the caller must read the batch. Handing a cached one to another thread and back would only
    /// add two waits for a core.
    pub fn take_batch(&mut self, position: BatchPosition) -> Option<Arc<Batch>> {
        if self.positions.front() != Some(&position) {
            return None;
        }
        if self.received.is_empty() {
            self.start_jobs();
            let (position_count, reply) =
                (self.pending_jobs.pop_front()).expect("the first position has a job");
            let batches = reply.recv().unwrap_or_default();
            self.received.extend(batches.into_iter().map(Some));
            self.received.resize(position_count, None);
        }
        self.positions.pop_front();
        self.requested_count -= 1;
        let batch = self.received.pop_front().flatten()?;
        self.mean_batch_bytes = (7 * self.mean_batch_bytes + batch.get_bytes().len()).div_ceil(8);
        Some(batch)
    }

    fn is_lagging(&self, height: Height) -> bool {
        self.log.get_assembled_height() >= height + MIN_LAG_BLOCKS
    }

    fn list_batches(&mut self, block: &BlockHeader) {
        let positions = block.iter_batches();
        (self.positions).extend(positions.filter(|&position| !self.log.is_cached(position)));
    }

    /// Returns false if there is no further block to prefetch yet.
    fn list_next_block(&mut self) -> bool {
        let height = self.listed_height + 1;
        if height > self.height + MAX_LEAD_BLOCKS || !self.is_lagging(height) {
            return false;
        }
        // The reader handles a failure when it reaches that block.
        let Ok(Some(block)) = self.log.get_header(height) else {
            return false;
        };
        self.listed_height = height;
        self.list_batches(&block);
        true
    }

    fn start_jobs(&mut self) {
        let job_length = (TARGET_JOB_BYTES / self.mean_batch_bytes).clamp(1, MAX_JOB_BATCH_COUNT);
        while self.pending_jobs.len() < MAX_PENDING_JOBS {
            while self.positions.len() < self.requested_count + job_length && self.list_next_block()
            {
            }
            let unrequested = self.positions.range(self.requested_count..);
            let positions = Vec::from_iter(unrequested.take(job_length).copied());
            if positions.is_empty() {
                break;
            }
            let (reply, batches) = crossbeam_channel::bounded(1);
            self.requested_count += positions.len();
            self.pending_jobs.push_back((positions.len(), batches));
            // The threads end only after the sender is dropped.
            _ = self.jobs.send((positions, reply));
        }
    }
}

fn read_batches(log: &FinalizedLog, positions: Vec<BatchPosition>) -> Batches {
    let mut size_bytes = 0;
    let read_batch = |(lane, height)| {
        let batch = (size_bytes < MAX_JOB_BYTES)
            .then(|| log.read_batch(lane, height))?
            .ok()?;
        size_bytes += batch.get_bytes().len();
        Some(batch)
    };
    positions.into_iter().map_while(read_batch).collect()
}
