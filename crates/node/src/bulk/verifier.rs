//! Authenticates rounds of received batches, and hands them to the writer.
//!
//! The workers get the catch-up batches, and the [rounds](super::rounds) for which the bulk thread has no time. One
//! worker runs while it keeps up, and another joins whenever it leaves work behind.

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

use super::{
    BulkContext,
    pipeline::{Completion, QUEUE_CAPACITY_BYTES, prioritize_live_path},
    rounds::{ROUND_COST_BYTES, RoundPool},
    writer::WriteJob,
};

/// The cost of a header's signature, in hashed bytes.
const HEADER_COST_BYTES: usize = 8 << 10;
/// Authentication takes about a tenth of a validator's CPU time.
const CORES_PER_WORKER: usize = 6;

/// With the time of its arrival.
type ReceivedBatch = (VerificationJob, Instant);

fn compute_authentication_cost(job: &VerificationJob) -> usize {
    job.bytes.len() + HEADER_COST_BYTES
}

/// The bulk thread's end.
pub(super) struct Verifier {
    origin: Instant,
    pool: RoundPool<ReceivedBatch>,
    authenticator: Authenticator,
    live_rounds: QueueSender<Vec<ReceivedBatch>>,
    /// Has its own workers, so that catch-up does not delay acknowledgements.
    catch_up_rounds: QueueSender<Vec<ReceivedBatch>>,
}

impl Verifier {
    pub fn start_workers(
        context: &Arc<BulkContext>,
        writes: QueueSender<WriteJob>,
        completions: QueueSender<Completion>,
    ) -> Result<Self> {
        let authenticator = Authenticator {
            context: context.clone(),
            writes,
            completions,
        };
        Ok(Self {
            origin: Instant::now(),
            pool: RoundPool::new(Duration::from_micros(context.config.verification_pool_us)),
            live_rounds: authenticator.start_workers(false)?,
            catch_up_rounds: authenticator.start_workers(true)?,
            authenticator,
        })
    }

    pub fn add_job(&mut self, job: VerificationJob, received_at: Instant) {
        let cost_bytes = compute_authentication_cost(&job);
        self.pool.add_item((job, received_at), cost_bytes);
    }

    /// Returns the time until [`Self::run_due_round`] must be called.
    pub fn get_timeout(&self) -> Duration {
        let deadline = self.pool.find_deadline().unwrap_or(Duration::MAX);
        deadline.saturating_sub(self.origin.elapsed())
    }

    /// Authenticates the pooled batches if they are due, or has the workers do that.
    pub fn run_due_round(&mut self, has_unread_input: bool) -> Result<()> {
        let start = self.origin.elapsed();
        let Some(round) = self.pool.take_due_round(start) else {
            return Ok(());
        };
        let (catch_up_jobs, live_jobs) =
            (round.items.into_iter()).partition(|(job, _)| job.is_catch_up);
        push_round(&self.catch_up_rounds, catch_up_jobs)?;
        if !round.is_inline || has_unread_input {
            return push_round(&self.live_rounds, live_jobs);
        }
        self.authenticator.authenticate_jobs(live_jobs)?;
        self.pool.charge_inline_time(start, self.origin.elapsed());
        Ok(())
    }
}

fn push_round(queue: &QueueSender<Vec<ReceivedBatch>>, jobs: Vec<ReceivedBatch>) -> Result<()> {
    if !jobs.is_empty() {
        let heap_bytes =
            jobs.iter().map(|(job, _)| job.bytes.len()).sum::<usize>() + size_of_val(&jobs[..]);
        queue.try_push(jobs, heap_bytes)?;
    }
    Ok(())
}

/// What the workers of one queue share.
struct Arrivals {
    rounds: QueueReceiver<Vec<ReceivedBatch>>,
    /// What `rounds` brought faster than it is authenticated. No sender's backlog delays another's batches.
    backlog: FairScheduler<PeerIndex, ReceivedBatch>,
}

impl Arrivals {
    /// Returns a round's worth of batches in fair order. It waits only without a backlog.
    fn take_jobs(&mut self) -> Vec<ReceivedBatch> {
        let first_round =
            (self.backlog.is_empty()).then(|| self.rounds.pop_with_timeout(STOP_CHECK_INTERVAL));
        let rounds = first_round
            .flatten()
            .into_iter()
            .chain(self.rounds.drain_items());
        for received in rounds.flatten() {
            let (sender, cost_bytes) =
                (received.0.sender, compute_authentication_cost(&received.0));
            self.backlog.push_item(sender, cost_bytes as u64, received);
        }
        let (mut jobs, mut cost_bytes) = (Vec::new(), 0);
        while cost_bytes < ROUND_COST_BYTES
            && let Some(received) = self.backlog.pop_item()
        {
            cost_bytes += compute_authentication_cost(&received.0);
            jobs.push(received);
        }
        jobs
    }
}

#[derive(Clone)]
struct Authenticator {
    context: Arc<BulkContext>,
    writes: QueueSender<WriteJob>,
    completions: QueueSender<Completion>,
}

impl Authenticator {
    fn start_workers(&self, is_catch_up: bool) -> Result<QueueSender<Vec<ReceivedBatch>>> {
        let (thread_name, queue_name) = match is_catch_up {
            false => ("batch-check", "live_batches"),
            true => ("catch-up-check", "catch_up_batches"),
        };
        let supervisor = &self.context.supervisor;
        let (sender, rounds) = supervisor.create_queue(queue_name, QUEUE_CAPACITY_BYTES);
        let backlog = FairScheduler::default();
        let arrivals = Arc::new(Mutex::new(Arrivals { rounds, backlog }));
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        for _ in 0..core_count.div_ceil(CORES_PER_WORKER) {
            let (worker, arrivals) = (self.clone(), arrivals.clone());
            supervisor.spawn_responsive_thread(thread_name, move |_| {
                if !is_catch_up {
                    prioritize_live_path(&worker.context);
                }
                worker.run_worker(&arrivals)
            })?;
        }
        Ok(sender)
    }

    /// The worker that takes the next jobs holds the lock, and the idle ones wait for it.
    fn run_worker(&self, arrivals: &Mutex<Arrivals>) -> Result<()> {
        let mut arrivals = arrivals.lock();
        while !self.context.is_stopping() {
            let jobs = arrivals.take_jobs();
            if arrivals.backlog.is_empty() {
                self.authenticate_jobs(jobs)?;
            } else {
                MutexGuard::unlocked(&mut arrivals, || self.authenticate_jobs(jobs))?;
            }
        }
        Ok(())
    }

    fn authenticate_jobs(&self, jobs: Vec<ReceivedBatch>) -> Result<()> {
        let context = &self.context;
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
