//! The threads that authenticate received batches, in rounds, and hand them to the writer.
//!
//! One thread runs the rounds while it keeps up, so the pools of the owners' signatures grow with the
//! load. Another joins whenever a round leaves work behind.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use vatrena_flow::FairScheduler;
use vatrena_replica::bulk_plane::{Input, VerificationJob, authenticate_batches};
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, stages::Stage};
use vatrena_types::PeerIndex;

use super::{BulkContext, pipeline::Completion, writer::WriteJob};

/// A round ends with the batch that reaches this cost, which is 1 to 2 ms of work.
const POOL_BYTES: usize = 512 << 10;
/// The cost of a header's signature, in hashed bytes.
const HEADER_COST_BYTES: usize = 8 << 10;

/// With the time of its arrival.
pub(super) type ReceivedBatch = (VerificationJob, Instant);

struct Arrivals {
    jobs: QueueReceiver<ReceivedBatch>,
    /// What `jobs` brought faster than it is authenticated. No sender's backlog delays another's batches.
    backlog: FairScheduler<PeerIndex, ReceivedBatch>,
    last_round_at: Instant,
}

impl Arrivals {
    /// Waits until a batch has arrived and `pool_time` has passed since the last round. Batches that arrive
    /// during that time wake no thread.
    fn wait_for_round(&mut self, pool_time: Duration) {
        if self.jobs.get_queued_bytes() < POOL_BYTES {
            std::thread::sleep(pool_time.saturating_sub(self.last_round_at.elapsed()));
        }
        if let Some(received) = self.jobs.pop_with_timeout(STOP_CHECK_INTERVAL) {
            self.add_job(received);
        }
    }

    fn add_job(&mut self, received: ReceivedBatch) {
        let (sender, cost) = (received.0.sender, compute_authentication_cost(&received.0));
        self.backlog.push_item(sender, cost as u64, received);
    }

    /// Returns a pool's worth of batches in fair order.
    fn take_jobs(&mut self) -> Vec<ReceivedBatch> {
        while let Some(received) = self.jobs.try_pop() {
            self.add_job(received);
        }
        if !self.backlog.is_empty() {
            self.last_round_at = Instant::now();
        }
        let (mut pool, mut cost) = (Vec::new(), 0);
        while cost < POOL_BYTES
            && let Some(received) = self.backlog.pop_item()
        {
            cost += compute_authentication_cost(&received.0);
            pool.push(received);
        }
        pool
    }
}

fn compute_authentication_cost(job: &VerificationJob) -> usize {
    job.bytes.len() + HEADER_COST_BYTES
}

/// What the threads of one queue share.
pub(super) struct Verifier {
    /// Held by the thread that runs the next round. The idle threads wait for this lock.
    arrivals: Mutex<Arrivals>,
    writes: QueueSender<WriteJob>,
    completions: QueueSender<Completion>,
}

impl Verifier {
    pub fn new(
        jobs: QueueReceiver<ReceivedBatch>,
        writes: QueueSender<WriteJob>,
        completions: QueueSender<Completion>,
    ) -> Self {
        Self {
            arrivals: Mutex::new(Arrivals {
                jobs,
                backlog: FairScheduler::default(),
                last_round_at: Instant::now(),
            }),
            writes,
            completions,
        }
    }

    pub fn run_loop(&self, context: &BulkContext) -> Result<()> {
        let pool_time = Duration::from_micros(context.config.verification_pool_us);
        let mut arrivals = self.arrivals.lock();
        while !context.is_stopping() {
            if arrivals.backlog.is_empty() {
                arrivals.wait_for_round(pool_time);
            }
            let jobs = arrivals.take_jobs();
            if arrivals.backlog.is_empty() {
                self.authenticate_jobs(context, jobs)?;
            } else {
                MutexGuard::unlocked(&mut arrivals, || self.authenticate_jobs(context, jobs))?;
            }
        }
        Ok(())
    }

    fn authenticate_jobs(&self, context: &BulkContext, jobs: Vec<ReceivedBatch>) -> Result<()> {
        let (jobs, arrival_times): (Vec<_>, Vec<_>) = jobs.into_iter().unzip();
        let batches = authenticate_batches(&context.get_committee(), &jobs);
        let (mut entries, mut heap_bytes) = (Vec::new(), 0);
        for ((job, received_at), batch) in jobs.iter().zip(arrival_times).zip(batches) {
            match batch {
                Some(batch) => {
                    heap_bytes += job.bytes.len();
                    entries.push((job.token, Arc::new(batch)));
                }
                None => self.completions.try_push(Input::Rejected(job.token), 0)?,
            }
            let stages = &context.status.stages;
            stages.record_latency(Stage::Verification, received_at.elapsed());
        }
        if !entries.is_empty() {
            self.writes
                .try_push(WriteJob::Append(entries), heap_bytes)?;
        }
        Ok(())
    }
}
